//! Creating, changing, deleting and listing the secrets of a caller's project.

use std::fmt;
use std::str::FromStr;

use futures::{StreamExt, TryStreamExt, stream};
use roost_fence::FenceError;
use roost_fence::secret::{MAX_NAME_CHARS, Secret, is_in_names, key_of};
use roost_fence::tuning::SECRET_CALLS_AT_ONCE;
use roost_node::Node;
use roost_store::Class;
use roost_types::egress::{Domain, parse_list};
use roost_types::tuning::REQUEST_DEADLINE;
use roost_types::{Code, Encrypted, Error, Pairs, Result};
use serde::Deserialize;
use serde::de::DeserializeOwned;

use super::{Vault, cache};
use crate::tuning::{MAX_SECRET_BYTES, MAX_SECRET_METADATA_BYTES};

/// Stands for the operator among the ids of tokens.
const OPERATOR: &str = "operator";

/// A secret's name, which is safe in a key and in a placeholder. Its case does not count.
#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(try_from = "String")]
pub struct SecretName(String);

impl SecretName {
    pub fn as_str(&self) -> &str {
        &self.0
    }

    pub fn not_found(&self) -> Error {
        Code::NotFound.because(format!("there is no secret {self}"))
    }
}

impl TryFrom<String> for SecretName {
    type Error = Error;

    fn try_from(text: String) -> Result<Self> {
        if (1..=MAX_NAME_CHARS).contains(&text.len()) && text.chars().all(is_in_names) {
            return Ok(Self(text));
        }
        Err(Code::BadRequest
            .because("a secret's name must have 1 to 128 letters, digits, hyphens and underscores"))
    }
}

impl FromStr for SecretName {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        text.to_owned().try_into()
    }
}

impl fmt::Display for SecretName {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

/// What a call gives a secret. What is None stays as it is.
#[derive(Default)]
pub struct Changes {
    pub value: Option<String>,
    pub domains: Option<Vec<String>>,
    pub metadata: Option<Pairs>,
}

impl Changes {
    /// Refuses what no secret may have, and gives the domains.
    fn check(&self) -> Result<Option<Vec<Domain>>> {
        let refuse = |why: String| Err(Code::BadRequest.because(why));
        let metadata = self.metadata.iter().flatten().map(|(key, value)| key.len() + value.len());
        match &self.value {
            Some(value) if !(1..=MAX_SECRET_BYTES).contains(&value.len()) => {
                refuse(format!("a secret's value must have 1 to {MAX_SECRET_BYTES} bytes"))
            }
            Some(value) if !super::template::fits_a_header(value) => refuse(
                "a secret's value goes into a header, so it must be printable ASCII: remove any line \
                 ending or byte order mark".into(),
            ),
            _ if metadata.sum::<usize>() > MAX_SECRET_METADATA_BYTES => {
                refuse(format!("a secret's metadata may hold {MAX_SECRET_METADATA_BYTES} bytes"))
            }
            _ => self.domains.as_deref().map(|list| parse_list("domains", list)).transpose(),
        }
    }
}

impl Vault {
    /// Makes a secret. With `has_handle`, only rules that give its random handle can use it.
    #[roost_types::boxed]
    pub async fn create(
        &self,
        node: &Node,
        name: &SecretName,
        changes: Changes,
        has_handle: bool,
        idempotency_key: Option<&str>,
    ) -> Result<Secret> {
        let (key, now_unix_ms) = (key_of(node.project(), name.as_str()), node.unix_time_ms());
        let id =
            idempotency_key.map_or_else(rand::random, |it| *blake3::hash(it.as_bytes()).as_bytes());
        let asked =
            serde_json::json!([idempotency_key, changes.value, changes.domains]).to_string();
        let asked = blake3::hash(asked.as_bytes()).to_string();
        let domains = changes.check()?;
        let awaits_domains = domains.is_none();
        let new = Secret {
            request: match idempotency_key {
                Some(_) => Some(self.encrypt_value(&key, &asked).await?),
                None => None,
            },
            name: name.to_string(),
            id: hex::encode(&id[..8]),
            domains: domains.or(awaits_domains.then(Vec::new)),
            giver: awaits_domains.then(|| caller_of(node)),
            hold: None,
            value: self.encrypt_value(&key, changes.value.as_deref().unwrap_or_default()).await?,
            version: 1,
            handle: has_handle.then(|| hex::encode(rand::random::<[u8; 16]>())),
            metadata: changes.metadata.unwrap_or_default(),
            created_unix_ms: now_unix_ms,
            updated_unix_ms: now_unix_ms,
        };
        let taken = || {
            Code::NameTaken
                .because(format!("there is already a secret {name}: update it, or delete it first"))
        };
        let create =
            |last: Option<Secret>| last.map_or_else(|| Ok(Some(new.clone())), |_| Err(taken()));
        match self.change_and_announce(node, &key, create).await {
            Err(error) if error.code == Code::NameTaken => {
                let now = in_time(self.fence.read_secret(&key, Class::Waiting)).await?;
                let now = now.filter(|it| it.id == new.id).ok_or_else(taken)?;
                let is_repeat = match &now.request {
                    Some(request) => self.decrypt_value(&key, request).await? == Some(asked),
                    None => {
                        now.domains == new.domains
                            && self.value_of(&key, &now).await? == changes.value
                    }
                };
                let Secret { name, handle, created_unix_ms, .. } = now;
                let first = Secret {
                    name,
                    handle,
                    created_unix_ms,
                    updated_unix_ms: created_unix_ms,
                    ..new
                };
                is_repeat.then_some(first).ok_or(error)
            }
            made => made.map(|_| new),
        }
    }

    pub async fn update(&self, node: &Node, name: &SecretName, changes: Changes) -> Result<Secret> {
        let (key, domains) = (key_of(node.project(), name.as_str()), changes.check()?);
        let value = match &changes.value {
            Some(value) => Some(self.encrypt_value(&key, value).await?),
            None => None,
        };
        let update = |last: Option<Secret>| {
            let last = last.ok_or_else(|| name.not_found())?;
            if let (None, Some(new)) = (&value, &domains) {
                check_giver(node, &last)?;
                let old = last.domains.as_ref().filter(|_| last.giver.is_none());
                old.map_or(Ok(()), |old| check_narrows(old, new))?;
            }
            let giver = last.giver.filter(|_| domains.as_ref().is_none_or(Vec::is_empty));
            Ok(Some(Secret {
                version: last.version + u64::from(value.is_some()),
                value: value.clone().unwrap_or(last.value),
                domains: domains.clone().or(last.domains),
                giver: giver.map(|it| if value.is_some() { caller_of(node) } else { it }),
                metadata: changes.metadata.clone().unwrap_or(last.metadata),
                updated_unix_ms: node.unix_time_ms(),
                ..last
            }))
        };
        let updated = self.change(node, &key, update).await?.ok_or_else(|| name.not_found())?;
        confirm(node, &key).await.map(|()| updated).map_err(Error::after_possible_effect)
    }

    /// Deletes the secret that has this `name`, and this `id` if one is given.
    pub async fn delete(&self, node: &Node, name: &SecretName, id: Option<&str>) -> Result<()> {
        let key = key_of(node.project(), name.as_str());
        let is_meant = |secret: &Secret| id.is_none_or(|id| secret.id == id);
        let delete = |last: Option<Secret>| {
            last.filter(is_meant).map(|_| None).ok_or_else(|| name.not_found())
        };
        match self.change(node, &key, delete).await {
            Ok(_) => confirm(node, &key).await.map_err(Error::after_possible_effect),
            // Whoever repeats a delete that was not confirmed takes this answer for its confirmation.
            Err(error) if error.code == Code::NotFound => confirm(node, &key).await.and(Err(error)),
            Err(error) => Err(error),
        }
    }

    /// A secret, as the bucket has it.
    pub async fn get(&self, node: &Node, name: &SecretName) -> Result<Secret> {
        let key = key_of(node.project(), name.as_str());
        in_time(self.fence.read_secret(&key, Class::Waiting)).await?.ok_or_else(|| name.not_found())
    }

    /// Up to `limit` secrets by name, and the next `after` if there are more. Only what is `shown` of each
    /// is kept, since a record with much metadata takes 400 KB.
    pub async fn list<M: DeserializeOwned, T>(
        &self,
        node: &Node,
        after: &str,
        limit: usize,
        shown: fn(Secret<M>) -> T,
    ) -> Result<(Vec<T>, Option<String>)> {
        let listing = async {
            let keys = self.fence.secrets_of(node.project(), after, limit + 1).await?;
            let last = (keys.len() > limit)
                .then(|| keys[limit - 1].rsplit('/').next())
                .flatten()
                .map(String::from);
            let read = |key: String| async move {
                self.fence.read_secret_as(&key, Class::Waiting).await.map(|it| it.map(shown))
            };
            let found: Vec<_> = stream::iter(keys)
                .take(limit)
                .map(read)
                .buffered(SECRET_CALLS_AT_ONCE)
                .try_collect()
                .await?;
            Ok((found.into_iter().flatten().collect(), last))
        };
        in_time(listing).await
    }

    pub(super) async fn change(
        &self,
        node: &Node,
        key: &str,
        change: impl Fn(Option<Secret>) -> Result<Option<Secret>>,
    ) -> Result<Option<Secret>> {
        let check = || async { node.project_life().await.map(drop) };
        let outcome = self.fence.change_secret(key, node.deadline(), check, change).await;
        if outcome.as_ref().is_err_and(|error| error.code == Code::Interrupted) {
            node.announce_secret_change(Some(cache::hash_of(key))).await;
        }
        outcome
    }

    /// For a change that takes nothing away from any rule, and so need not wait for a host that is cut off.
    pub(super) async fn change_and_announce(
        &self,
        node: &Node,
        key: &str,
        change: impl Fn(Option<Secret>) -> Result<Option<Secret>>,
    ) -> Result<Option<Secret>> {
        let changed = self.change(node, key, change).await?;
        node.announce_secret_change(Some(cache::hash_of(key))).await;
        Ok(changed)
    }

    /// A value is tied to its record's `key`, so that it cannot be moved to another project.
    async fn encrypt_value(&self, key: &str, value: &str) -> Result<String> {
        Ok(hex::encode(self.keyring.encrypt(key, value).await?.0))
    }

    /// The value of the secret at `key`, or None if that has been lost.
    pub(super) async fn value_of(&self, key: &str, secret: &Secret) -> Result<Option<String>> {
        self.decrypt_value(key, &secret.value).await
    }

    async fn decrypt_value(&self, key: &str, digits: &str) -> Result<Option<String>> {
        self.keyring.decrypt(key, &Encrypted(hex::decode(digits).unwrap_or_default().into())).await
    }
}

/// Fails while some host may go on using what the secret at `key` was before.
async fn confirm(node: &Node, key: &str) -> Result<()> {
    node.confirm_secret_change(cache::hash_of(key)).await.map_err(|error| {
        Code::Unavailable.because(format!(
            "the secret is as you asked, but some host may still use it as it was, so repeat the \
             call: {}",
            error.message
        ))
    })
}

/// What a record keeps of whoever makes a call.
fn caller_of(node: &Node) -> String {
    node.callers_token().map_or(OPERATOR.into(), ToString::to_string)
}

/// Refuses a caller who may not choose where `secret` goes while it has no domains, since it could then read the value.
pub(super) fn check_giver(node: &Node, secret: &Secret) -> Result<()> {
    let why = match (&secret.giver, &secret.domains) {
        _ if node.callers_token().is_none() => return Ok(()),
        (Some(giver), _) if *giver != caller_of(node) => {
            "has no domains yet, and only the token that gave its value may choose them: use that \
             token, or give the value again"
        }
        // Its record does not say who gave its value.
        (None, None) => {
            "was stored without domains by an earlier release: give its `value` again with all its \
             `domains`, or have the operator give it those"
        }
        _ => return Ok(()),
    };
    Err(Code::Unprocessable.because(format!("the secret {} {why}", secret.name)))
}

/// Refuses to send `secret` to a domain that is not its own. One that an earlier release stored without any
/// goes where its rules say, and [`check_giver`] limits who may add a rule.
pub(super) fn check_domain(secret: &Secret, domain: &Domain) -> Result<()> {
    let why = match &secret.domains {
        _ if secret.giver.is_some() => {
            "has no domains yet: give it some, or set the machine's headers again".into()
        }
        Some(all) if !all.iter().any(|it| it.covers(domain)) => format!(
            "may not be sent to {domain}, which is not among its domains: to add one, give its \
             `value` again with all its `domains`"
        ),
        _ => return Ok(()),
    };
    Err(Code::Unprocessable.because(format!("the secret {} {why}", secret.name)))
}

/// Whoever can send a secret to a server of their choice can read it, so they must know it already.
fn check_narrows(old: &[Domain], new: &[Domain]) -> Result<()> {
    match new.iter().find(|new| !old.iter().any(|old| old.covers(new))) {
        Some(added) => Err(Code::Unprocessable
            .because(format!("to add {added} to a secret's domains, give its value again"))),
        None => Ok(()),
    }
}

async fn in_time<T>(reading: impl Future<Output = Result<T, FenceError>>) -> Result<T> {
    let late = |_| Code::Unavailable.because("the bucket did not answer in time");
    Ok(tokio::time::timeout(REQUEST_DEADLINE / 2, reading).await.map_err(late)??)
}
