//! The headers in a machine's egress rules. Their values are encrypted, since a client may well write a
//! key there and not make a secret of it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use async_trait::async_trait;
use futures::future::try_join_all;
use http::{HeaderMap, HeaderName, HeaderValue};
use parking_lot::Mutex;
use roost_fence::secret::{Secret, key_of};
use roost_node::Node;
use roost_qemu::{Authority, Secrets};
use roost_types::egress::{Domain, Egress, Headers};
use roost_types::{Code, Encrypted, Error, Name, Pairs, Result};

use super::Vault;
use super::first_uses::{DomainsByKey, FirstUses};
use super::store::{check_domain, check_giver};
use super::template::{self, Part};
use crate::tuning::{MAX_RULE_HEADER_BYTES, MAX_SECRETS_IN_RULES};

/// Headers by domain, as a client writes them.
pub type PlainHeaders = BTreeMap<String, Pairs>;

/// These say where a request goes or ends, and are the host's to keep true.
const FRAMING: [&str; 8] = [
    "connection",
    "content-length",
    "host",
    "keep-alive",
    "te",
    "trailer",
    "transfer-encoding",
    "upgrade",
];

/// Why a header is filled in.
#[derive(Clone, Copy)]
enum Use {
    /// To check a rule that a call sets.
    Trial,
    /// To send it for a guest.
    Request,
}

fn purpose(domain: &Domain, name: &str) -> String {
    format!("the header {name} of {domain}")
}

fn bad(why: impl std::fmt::Display) -> Error {
    Code::BadRequest.because(format!("in `headers`, {why}"))
}

/// Refuses what is malformed. No error shows a value, which may be a key.
fn check(plain: &PlainHeaders) -> Result<BTreeMap<Domain, &Pairs>> {
    let (mut checked, mut bytes, mut secrets) = (BTreeMap::new(), 0, 0);
    for (domain, headers) in plain {
        let (domain, mut names) = (domain.parse::<Domain>().map_err(bad)?, BTreeSet::new());
        for (name, value) in headers {
            let unfit = |why| bad(format!("{:?} of {domain} {why}", format!("{name:.80}")));
            let name = HeaderName::try_from(name).map_err(|_| unfit("is not a header's name"))?;
            if FRAMING.contains(&name.as_str()) {
                return Err(unfit("cannot be set by a rule"));
            } else if !names.insert(name.to_string()) {
                return Err(unfit("is given twice"));
            } else if !template::fits_a_header(value) {
                return Err(unfit("must have a value in printable ASCII, with no line ending"));
            }
            let parts = template::parse(value)
                .ok_or_else(|| unfit("has a malformed placeholder: write ${secret.NAME}"))?;
            (bytes, secrets) =
                (bytes + name.as_str().len() + value.len(), secrets + parts.len() / 2);
        }
        bytes += domain.as_str().len();
        if !headers.is_empty() && checked.insert(domain.clone(), headers).is_some() {
            return Err(bad(format!("{domain} is given twice")));
        }
    }
    if bytes > MAX_RULE_HEADER_BYTES || secrets > MAX_SECRETS_IN_RULES {
        return Err(bad(format!(
            "there may be {MAX_RULE_HEADER_BYTES} bytes and {MAX_SECRETS_IN_RULES} placeholders"
        )));
    }
    Ok(checked)
}

impl Vault {
    /// Checks the headers that the caller of `node` sets on a machine of `project`, and the secrets that they
    /// name, and encrypts them. Each secret that awaits its domains is held until [`Vault::bind_after`].
    pub async fn encrypt_headers(
        &self,
        node: &Node,
        project: Option<&Name>,
        plain: &PlainHeaders,
        first_uses: &FirstUses,
    ) -> Result<BTreeMap<Domain, Headers>> {
        let checked = check(plain)?;
        let found = Mutex::new(DomainsByKey::new());
        let (mut encrypted, mut trials) = (BTreeMap::<_, Headers>::new(), Vec::new());
        for (domain, headers) in &checked {
            for (name, value) in *headers {
                let rule = self.keyring.encrypt(&purpose(domain, name), value.trim()).await?;
                encrypted.entry(domain.clone()).or_default().insert(name.clone(), rule.clone());
                let admit = |key: &str, secret: &Secret| {
                    check_giver(node, secret)?;
                    if secret.giver.is_none() {
                        return check_domain(secret, domain);
                    }
                    found.lock().entry(key.into()).or_default().insert(domain.clone());
                    Ok(())
                };
                trials
                    .push(async move { self.fill(project, value, &rule, Use::Trial, admit).await });
            }
        }
        try_join_all(trials).await?;
        self.hold_all(node, first_uses, found.into_inner()).await?;
        Ok(encrypted)
    }

    /// The headers of `rules` as they were written. Without `shows_values`, only their names are.
    pub async fn show_headers(&self, rules: &Egress, shows_values: bool) -> Result<PlainHeaders> {
        let mut plain = PlainHeaders::new();
        for (domain, headers) in &rules.headers {
            for (name, value) in headers {
                let value = match shows_values {
                    true => self.keyring.decrypt(&purpose(domain, name), value).await?,
                    false => Some("(hidden)".into()),
                };
                plain
                    .entry(domain.to_string())
                    .or_default()
                    .insert(name.clone(), value.unwrap_or("(lost)".into()));
            }
        }
        Ok(plain)
    }

    /// `value` with its secrets in it, if `admit` passes each, with its record's key. It is stored as `rule`.
    async fn fill(
        &self,
        project: Option<&Name>,
        value: &str,
        rule: &Encrypted,
        used_for: Use,
        admit: impl Fn(&str, &Secret) -> Result<()>,
    ) -> Result<String> {
        let (mut filled, refuse) = (String::new(), |why: String| Code::Unprocessable.because(why));
        for part in template::parse(value).unwrap_or_default() {
            let (name, handle) = match part {
                Part::Secret { name, handle } => (name, handle),
                Part::Text(text) => {
                    filled += text;
                    continue;
                }
            };
            let key = key_of(project, name.as_str());
            let missing = || {
                refuse(format!(
                    "there is no secret {name}: create it, or take it out of the machine's headers"
                ))
            };
            let secret = match used_for {
                Use::Trial => self.cache.get(&key, rule).await?,
                Use::Request => self.once_bound(&key, rule).await?,
            };
            let secret = secret.ok_or_else(missing)?;
            if secret.handle.as_deref() != handle {
                return Err(refuse(format!(
                    "the secret {name} has another placeholder: use the one that E2B's API shows"
                )));
            }
            admit(&key, &secret)?;
            let lost = || {
                refuse(format!("the secret {name} was lost with its key: give it its value again"))
            };
            filled += &self.value_of(&key, &secret).await?.ok_or_else(lost)?;
        }
        Ok(filled)
    }
}

#[async_trait]
impl Secrets for Vault {
    /// It stays the same until the rules are set again, so a rotation does not trouble running programs.
    async fn authority(&self, rules: &Egress) -> Result<Arc<Authority>> {
        let first = rules.headers.values().find_map(|it| it.values().next());
        self.keyring.authority(first).await
    }

    async fn set_headers(
        &self,
        project: Option<&Name>,
        rules: &Egress,
        host: &Domain,
        request: &mut HeaderMap,
    ) -> Result<()> {
        let Some((domain, headers)) = rules.headers_for(host) else { return Ok(()) };
        for (name, rule) in headers {
            let lost = || {
                Code::Unprocessable
                    .because("the machine's headers were lost with their key: set its rules again")
            };
            let value =
                self.keyring.decrypt(&purpose(domain, name), rule).await?.ok_or_else(lost)?;
            let name = HeaderName::try_from(name).map_err(bad)?;
            if template::has_handle(&value) && !request.get_all(&name).iter().eq([&value]) {
                request.remove(name);
                continue;
            }
            let admit = |_: &str, secret: &Secret| check_domain(secret, host);
            let filling = self.fill(project, &value, rule, Use::Request, admit);
            let mut value = HeaderValue::try_from(filling.await?).map_err(bad)?;
            // This keeps it out of HTTP/2's table, where the guest's guesses would be compressed against it.
            value.set_sensitive(true);
            request.insert(name, value);
        }
        Ok(())
    }
}
