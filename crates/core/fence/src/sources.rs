//! Which of a project's tokens may be behind the credentials that name none, and when those tokens ended.
//!
//! Such a credential ends with the first token to end that could have derived it. That is one which stood
//! beside a host of an earlier release, and which had not ended before the credential could exist.
//!
//! This is an object of its own, since such a host drops the fields that it does not know from a project's
//! record. Without it ended credentials would work again, so its loss counts as damage.

use std::collections::BTreeMap;

use roost_store::{Class, ETag, Part, StoreError};
use roost_types::Name;
use serde::{Deserialize, Serialize};

use crate::document::mark_of;
use crate::tuning::CLAIM_ATTEMPTS;
use crate::{Fence, FenceError};

/// What the keys of these records begin with.
pub const PREFIX: &str = "sources/";
/// Their marks lie apart from the others, where that release's `roost fsck` would take each for a loss.
pub const MARKS: &str = "sources/_written/";

/// A credential that does not name the token which it was derived from.
#[derive(Clone, Copy, Debug)]
pub enum Unattributed<'a> {
    /// One that cannot be older than this date, in milliseconds.
    Since(u64),
    /// The machine token with this id. It has no date.
    Token(&'a Name),
}

/// What is known of one project. A *key* is a token for the whole project.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sources {
    /// The keys that may have derived such credentials, and when each ends.
    pub keys: BTreeMap<Name, u64>,
    /// When they were listed.
    listed_unix_ms: u64,
    /// Whether no host of an earlier release ran then.
    pub is_complete: bool,
    /// For each machine token, a date that is after every end which it is known to have followed.
    machine_tokens: BTreeMap<Name, u64>,
    /// The last end of any key, listed or not.
    any_end_unix_ms: u64,
    /// The last end of a key that may have derived such credentials.
    pub end_unix_ms: u64,
    /// The last such end that has taken effect. That waits until no old host runs, since until then a
    /// program could get no other credential that every host accepts. It is never undone.
    refused_unix_ms: u64,
}

/// A project's tokens that have not been revoked, as a host has just found them.
pub struct Census {
    /// Its keys, and when each expires.
    pub keys: BTreeMap<Name, u64>,
    /// Its other tokens.
    pub machine_tokens: Vec<Name>,
    /// The date.
    pub unix_ms: u64,
    /// Whether a host of an earlier release runs.
    pub has_old_host: bool,
}

impl Sources {
    fn date_of(&self, credential: Unattributed) -> Option<u64> {
        match credential {
            Unattributed::Since(unix_ms) => Some(unix_ms.max(1)),
            Unattributed::Token(id) => self.machine_tokens.get(id).copied(),
        }
    }

    /// Whether `credential` has ended for good.
    pub fn refuses(&self, credential: Unattributed) -> bool {
        self.date_of(credential).is_some_and(|date| date <= self.refused_unix_ms)
    }

    /// Whether the list was made after `credential`. A later one shows that an old host has come back.
    pub fn covers(&self, credential: Unattributed) -> bool {
        self.is_complete && self.date_of(credential).is_some_and(|it| it <= self.listed_unix_ms)
    }

    /// Notes that `key` ends at this date.
    pub fn note_end(&mut self, key: &Name, unix_ms: u64) {
        self.any_end_unix_ms = self.any_end_unix_ms.max(unix_ms);
        self.keys.entry(key.clone()).and_modify(|end| *end = unix_ms);
    }

    /// Takes in `census`, so as to judge the credential that has been `shown`, if any has.
    pub fn update(&mut self, census: &Census, shown: Option<Unattributed>) {
        let is_open = census.has_old_host || !shown.map_or(self.is_complete, |it| self.covers(it));
        let unseen = self.listed_unix_ms.max(self.end_unix_ms) + 1;
        let dated = |id: &Name| (id.clone(), *self.machine_tokens.get(id).unwrap_or(&unseen));
        self.machine_tokens = census.machine_tokens.iter().map(dated).collect();

        let mut last_end = self.end_unix_ms;
        if is_open {
            last_end = last_end.max(self.any_end_unix_ms);
            for (id, &expiry) in &census.keys {
                match expiry <= census.unix_ms {
                    true => last_end = last_end.max(expiry),
                    false => _ = self.keys.entry(id.clone()).or_insert(expiry),
                }
            }
        }
        self.keys.retain(|id, &mut end| {
            let stands = census.unix_ms < end && census.keys.contains_key(id);
            if !stands {
                // An old host notes no revocation, so all that is known is that the key stood when listed.
                let end = if end <= census.unix_ms { end } else { self.any_end_unix_ms };
                last_end = last_end.max(end).max(self.listed_unix_ms);
            }
            stands
        });
        if is_open {
            // Another host's clock may be ahead of this one's.
            let shown = shown.and_then(|it| self.date_of(it)).unwrap_or(0);
            self.listed_unix_ms = self.listed_unix_ms.max(census.unix_ms).max(shown);
            self.is_complete = !census.has_old_host;
        }
        if self.keys.is_empty() {
            last_end = last_end.max(self.listed_unix_ms);
        }
        self.end_unix_ms = last_end;
        if !census.has_old_host {
            self.refused_unix_ms = last_end;
        }
    }
}

#[roost_types::boxed]
impl Fence {
    /// The record of `project`, and its version. It is empty if there has never been one.
    pub async fn read_sources(
        &self,
        project: &Name,
        class: Class,
    ) -> Result<(Sources, Option<ETag>), FenceError> {
        let key = format!("{PREFIX}{project}");
        let read = || self.read_document(key.clone(), "a list of tokens", class);
        if let Some((sources, etag)) = read().await? {
            return Ok((sources, Some(etag)));
        }
        match self.bucket.get(&mark_of(&key), Part::Whole, class).await {
            Err(StoreError::NotFound) => return Ok(Default::default()),
            mark => mark?,
        };
        // Both may have been written since the first read.
        let (sources, etag) = read().await?.ok_or(FenceError::Missing { key })?;
        Ok((sources, Some(etag)))
    }

    /// Replaces the version that was `read`. After any error the write may have landed.
    pub async fn write_sources(
        &self,
        project: &Name,
        sources: &Sources,
        read: Option<ETag>,
        class: Class,
    ) -> Result<(), StoreError> {
        self.write_document(format!("{PREFIX}{project}"), sources, read, class).await.map(drop)
    }

    /// Notes when a key of `project` ends. Call it before writing the tombstone, which has no date.
    pub async fn note_end_of_key(
        &self,
        project: &Name,
        key: &Name,
        unix_ms: u64,
        class: Class,
    ) -> Result<(), FenceError> {
        for _ in 0..CLAIM_ATTEMPTS {
            let (mut sources, etag) = match self.read_sources(project, class).await {
                // No credential is accepted on the word of a damaged record.
                Err(error) if error.is_damage() => return Ok(()),
                read => read?,
            };
            sources.note_end(key, unix_ms);
            if self.write_sources(project, &sources, etag, class).await.is_ok() {
                return Ok(());
            }
        }
        Err(StoreError::Busy.into())
    }
}

#[cfg(test)]
mod tests {
    use super::Unattributed::{Since, Token};
    use super::*;

    const NEVER: u64 = u64::MAX;

    fn name(text: &str) -> Name {
        text.parse().unwrap()
    }

    fn upgraded(unix_ms: u64, keys: &[(&str, u64)], machine_tokens: &[&str]) -> Census {
        let keys = keys.iter().map(|&(id, expiry)| (name(id), expiry)).collect();
        let machine_tokens = machine_tokens.iter().copied().map(name).collect();
        Census { keys, machine_tokens, unix_ms, has_old_host: false }
    }

    fn mixed(unix_ms: u64, keys: &[(&str, u64)], machine_tokens: &[&str]) -> Census {
        Census { has_old_host: true, ..upgraded(unix_ms, keys, machine_tokens) }
    }

    #[test]
    fn an_expiry_before_the_first_list_counts_whether_or_not_the_key_has_been_collected() {
        let (kept, mut collected) = <(Sources, Sources)>::default();
        collected.note_end(&name("short"), 20);
        let keys = [("lasting", NEVER), ("short", 20)];
        for (mut sources, keys) in [(kept, &keys[..]), (collected, &keys[..1])] {
            sources.update(&upgraded(30, keys, &["child"]), None);
            assert!(sources.refuses(Since(10)) && sources.refuses(Token(&name("child"))));
            assert!(!sources.refuses(Since(25)));
        }
    }

    #[test]
    fn a_rotation_beside_an_old_host_ends_only_what_came_before_it_whoever_revokes() {
        for is_noted in [true, false] {
            let mut sources = Sources::default();
            sources.update(&mixed(15, &[("old", NEVER)], &["early"]), None);
            if is_noted {
                sources.note_end(&name("old"), 20);
                sources.update(&mixed(20, &[("new", NEVER)], &["early"]), None);
            }
            assert!(!sources.refuses(Since(10)));
            sources.update(&upgraded(30, &[("new", NEVER)], &["early", "late"]), None);
            let all = [Since(10), Token(&name("early")), Since(25), Token(&name("late"))];
            assert_eq!(all.map(|it| sources.refuses(it)), [true, true, false, false]);
            sources.update(&upgraded(40, &[("newer", NEVER)], &["early", "late"]), None);
            assert_eq!(all.map(|it| sources.refuses(it)), [true; 4]);
        }
    }

    #[test]
    fn a_roll_back_revives_nothing_and_what_it_derives_ends_with_a_later_key() {
        let mut sources = Sources::default();
        sources.update(&upgraded(20, &[], &[]), None);
        sources.update(&upgraded(40, &[("later", 50)], &[]), Some(Since(30)));
        assert!(sources.refuses(Since(10)) && !sources.refuses(Since(30)));
        sources.update(&upgraded(50, &[("later", 50), ("last", NEVER)], &[]), Some(Since(30)));
        sources.update(&mixed(60, &[("last", NEVER)], &[]), None);
        assert!(sources.refuses(Since(30)));
    }
}
