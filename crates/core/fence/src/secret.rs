//! Projects' secrets. Nothing here can read their values.
//!
//! A secret's record is emptied and never removed, since a delete has no condition, and could land late.

use futures::{StreamExt, TryStreamExt, stream};
use roost_store::Class;
use roost_types::egress::Domain;
use roost_types::{Code, Error, Instant, Name, Pairs};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::document::{Contents, Version};
use crate::tuning::SECRET_CALLS_AT_ONCE;
use crate::{Fence, FenceError};

/// What the keys of secrets' records begin with.
pub const PREFIX: &str = "secrets/of/";
/// The most characters in a secret's name.
pub const MAX_NAME_CHARS: usize = 128;
/// An emptied record is shorter than this, and any other is longer.
const EMPTY_RECORD_BYTES: u64 = 96;

/// A value that hosts put into guests' requests. `M` is what its metadata is read as.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Secret<M = Pairs> {
    /// As its creator wrote it. Its record's key has it in lower case.
    pub name: String,
    /// Tells it from other secrets that have had the name.
    pub id: String,
    /// If its create had an idempotency key, the hash of what that asked for, encrypted as the value is.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub request: Option<String>,
    /// The value, encrypted and in hex.
    pub value: String,
    /// Counts its values, from 1.
    pub version: u64,
    /// The only domains that it may be sent to, if it is limited.
    pub domains: Option<Vec<Domain>>,
    /// Who gave its value, for as long as it awaits its domains. Until then those are empty, so it is
    /// sent nowhere even if an earlier build drops this.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub giver: Option<String>,
    /// Its first rules are being set. Calls for other domains wait to see whether those are refused.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub hold: Option<Hold>,
    /// If it has this, a rule must give it, and the name is not enough.
    pub handle: Option<String>,
    /// Whatever its creator wants to keep with it.
    pub metadata: M,
    /// When it was made, by the bucket's clock.
    pub created_unix_ms: u64,
    /// When it was last changed.
    pub updated_unix_ms: u64,
}

/// The turn of the calls that would give a secret the same first domains.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Hold {
    /// The call that may end it. There is none once several rely on it.
    pub call: Option<u64>,
    /// Those domains, in order.
    #[serde(default)]
    pub domains: Vec<Domain>,
    /// When it counts as ended, if its host has not said so by then.
    pub until_unix_ms: u64,
}

#[derive(Clone, Serialize, Deserialize)]
struct SecretRecord<M = Pairs> {
    /// Tells each write from every other, so that its writer can see whether it has landed.
    write: u64,
    secret: Option<Secret<M>>,
    /// Makes the record of a secret that is about to be made long enough to be listed.
    #[serde(default, skip_serializing_if = "String::is_empty")]
    padding: String,
}

impl<M> Contents for SecretRecord<M> {
    const WHAT: &'static str = "a secret's record";
}

/// Whether a secret's name may have `letter`.
pub fn is_in_names(letter: char) -> bool {
    letter.is_ascii_alphanumeric() || "-_".contains(letter)
}

fn folder(project: Option<&Name>) -> String {
    format!("{PREFIX}{}/", project.map_or("_operator", Name::as_str))
}

/// The key of the record of a secret of `project`, or else of the operator's.
pub fn key_of(project: Option<&Name>, name: &str) -> String {
    folder(project) + &name.to_ascii_lowercase()
}

#[roost_types::boxed]
impl Fence {
    /// The secret whose record is at `key`, if there is one.
    pub async fn read_secret(&self, key: &str, class: Class) -> Result<Option<Secret>, FenceError> {
        self.read_secret_as(key, class).await
    }

    /// The same, for a reader that may skip the metadata, whose thousands of keys take long to decode.
    pub async fn read_secret_as<M: DeserializeOwned>(
        &self,
        key: &str,
        class: Class,
    ) -> Result<Option<Secret<M>>, FenceError> {
        Ok(self.read_secret_record(key, class).await?.and_then(|(record, _)| record.secret))
    }

    /// Whether there has been a secret at `key`, and is none now.
    pub async fn is_secret_deleted(&self, key: &str) -> Result<bool, FenceError> {
        let read = self.read_secret_record::<Pairs>(key, Class::Waiting).await?;
        Ok(read.is_some_and(|(record, _)| record.secret.is_none() && record.padding.is_empty()))
    }

    async fn read_secret_record<M: DeserializeOwned>(
        &self,
        key: &str,
        class: Class,
    ) -> Result<Option<(SecretRecord<M>, Version)>, FenceError> {
        self.document(key.into(), class).read().await
    }

    /// Replaces the secret at `key` with what `change` makes of it, and returns that.
    ///
    /// `check` is run between the read and the write, and by then the record exists. So whoever makes
    /// `check` fail, and then writes every record that is listed, has shut this write out.
    pub async fn change_secret<F: Future<Output = Result<(), Error>>>(
        &self,
        key: &str,
        deadline: Instant,
        check: impl Fn() -> F,
        change: impl Fn(Option<Secret>) -> Result<Option<Secret>, Error>,
    ) -> Result<Option<Secret>, Error> {
        let (write, mut attempts, class) = (self.env.random(), 0, Class::Waiting);
        let document = self.document::<SecretRecord>(key.into(), class);
        let changing = async {
            loop {
                let (last, mut etag) = self.read_secret_record(key, class).await?.unzip();
                let is_listed =
                    last.as_ref().is_some_and(|it| it.secret.is_some() || !it.padding.is_empty());
                let last = match last {
                    Some(own) if own.write == write => return Ok(own.secret),
                    last => last.and_then(|it| it.secret),
                };
                check().await?;
                let secret = change(last.clone())?;
                // Many calls may race to make the same change, and would keep each other from landing.
                if secret.is_some() && secret == last {
                    return Ok(secret);
                }
                let next = SecretRecord { write, secret, padding: String::new() };
                attempts += 1;
                if !is_listed && next.secret.is_some() {
                    let padding = " ".repeat(EMPTY_RECORD_BYTES as usize);
                    let intent: SecretRecord =
                        SecretRecord { write: self.env.random(), secret: None, padding };
                    let Ok(written) = document.write(intent, etag).await else {
                        self.back_off(attempts).await;
                        continue;
                    };
                    etag = Some(written);
                    check().await?;
                }
                if document.write(next.clone(), etag).await.is_ok() {
                    return Ok::<_, Error>(next.secret);
                }
                self.back_off(attempts).await;
            }
        };
        let late = |_| Err(Code::Unavailable.because("the bucket did not answer in time"));
        match self.env.timeout_at(deadline, changing).await.unwrap_or_else(late) {
            Err(error) if attempts > 0 && error.code.is_retryable() => {
                Err(error.after_possible_effect())
            }
            outcome => outcome,
        }
    }

    /// The keys of up to `limit` secrets of `project` whose names sort after `after`, in order.
    pub async fn secrets_of(
        &self,
        project: Option<&Name>,
        after: &str,
        limit: usize,
    ) -> Result<Vec<String>, FenceError> {
        // The store might refuse to begin at a key that no name could give.
        let start =
            String::from_iter(after.chars().take_while(|it| is_in_names(*it)).take(MAX_NAME_CHARS));
        let (mut keys, bound, mut after) =
            (Vec::new(), key_of(project, after), key_of(project, &start));
        while keys.len() < limit {
            let mut page = self.bucket.list(&folder(project), Some(&after), Class::Waiting).await?;
            let full =
                page.objects.iter().filter(|it| it.size > EMPTY_RECORD_BYTES && it.key > bound);
            keys.extend(full.take(limit - keys.len()).map(|it| it.key.clone()));
            match page.objects.pop() {
                Some(last) if page.more => after = last.key,
                _ => break,
            }
        }
        Ok(keys)
    }

    /// Deletes the secrets of a project that is closing, so that the next of its name has none.
    pub async fn delete_secrets_of<F: Future<Output = Result<(), Error>>>(
        &self,
        project: &Name,
        deadline: Instant,
        check: impl Fn() -> F + Copy,
    ) -> Result<(), Error> {
        let delete = |key: String| async move {
            self.change_secret(&key, deadline, check, |_| Ok(None)).await.map(drop)
        };
        let keys = self.secrets_of(Some(project), "", usize::MAX).await?;
        stream::iter(keys).map(delete).buffer_unordered(SECRET_CALLS_AT_ONCE).try_collect().await
    }
}

#[cfg(test)]
mod tests {
    #[test]
    fn fixtures() {
        roost_fixtures::check_json::<super::SecretRecord>("secret");
    }

    #[test]
    fn an_emptied_record_is_too_short_to_be_listed_even_with_its_checksum() {
        let emptied: super::SecretRecord =
            super::SecretRecord { write: u64::MAX, secret: None, padding: String::new() };
        assert!((crate::document::encode(&emptied).len() as u64) < super::EMPTY_RECORD_BYTES);
    }
}
