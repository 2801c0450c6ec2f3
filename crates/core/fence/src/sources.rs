//! Which of a project's keys may have made its machine tokens that name no maker. A *key* is a token for
//! a whole project.
//!
//! Only builds up to `4f9b157d` made such tokens. Each ends with the first to end of the keys that could
//! have made it. Those are listed once, and the record never changes after that. Without it ended tokens
//! would work again, so its loss counts as damage.

use std::collections::BTreeMap;

use roost_store::{Class, Part, StoreError};
use roost_types::Name;
use serde::{Deserialize, Serialize};

use crate::document::{Change, Contents, Document, mark_of};
use crate::tuning::CLAIM_ATTEMPTS;
use crate::{Fence, FenceError};

/// What the keys of these records begin with.
pub const PREFIX: &str = "sources/";
/// Their marks lie apart from the others.
pub const MARKS: &str = "sources/_written/";

/// What is known of one project.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sources {
    /// The keys that may have made such tokens, and when each ends.
    keys: BTreeMap<Name, u64>,
    /// When they were listed.
    listed_unix_ms: u64,
    /// Whether no host that makes such tokens ran then, so that the list is final.
    is_complete: bool,
    /// For each machine token, a date that is after every end which it is known to have followed.
    machine_tokens: BTreeMap<Name, u64>,
    /// The last end of any key, listed or not.
    any_end_unix_ms: u64,
    /// The last end of a key that may have made such tokens.
    end_unix_ms: u64,
    /// The same. Hosts of format 6 go by this one.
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
}

impl Sources {
    /// The keys that must all stand for `token` to, and when each ends. None if it has ended already.
    pub fn makers_of(&self, token: &Name) -> Option<&BTreeMap<Name, u64>> {
        let date = *self.machine_tokens.get(token)?;
        (self.end_unix_ms < date && date <= self.listed_unix_ms).then_some(&self.keys)
    }

    /// Notes that `key` ends at this date. A complete list needs no note, since the key's end shows.
    fn note_end(&mut self, key: &Name, unix_ms: u64) {
        self.any_end_unix_ms = self.any_end_unix_ms.max(unix_ms);
        self.keys.entry(key.clone()).and_modify(|end| *end = unix_ms);
    }

    /// Makes the final list.
    fn complete(&mut self, Census { mut keys, machine_tokens, unix_ms }: Census) {
        let unseen = self.listed_unix_ms.max(self.end_unix_ms) + 1;
        let dated = |id: Name| (id.clone(), *self.machine_tokens.get(&id).unwrap_or(&unseen));
        self.machine_tokens = machine_tokens.into_iter().map(dated).collect();

        let mut last_end = self.end_unix_ms.max(self.any_end_unix_ms);
        for (id, &end) in &self.keys {
            keys.entry(id.clone()).and_modify(|expiry| *expiry = end.min(*expiry));
            if end <= unix_ms || !keys.contains_key(id) {
                // If nobody has noted its revocation, all that is known is that it stood when listed.
                last_end =
                    last_end.max(self.listed_unix_ms).max(if end <= unix_ms { end } else { 0 });
            }
        }
        let expired = keys.extract_if(.., |_, end| *end <= unix_ms);
        last_end = expired.map(|(_, end)| end).fold(last_end, u64::max);
        self.listed_unix_ms = unix_ms.max(unseen);
        self.end_unix_ms = if keys.is_empty() { self.listed_unix_ms } else { last_end };
        (self.keys, self.refused_unix_ms, self.is_complete) = (keys, self.end_unix_ms, true);
    }
}

impl Contents for Sources {
    const WHAT: &'static str = "a list of tokens";
}

#[roost_types::boxed]
impl Fence {
    /// The document of `project`.
    pub fn sources(&self, project: &Name, class: Class) -> Document<'_, Sources> {
        self.document(format!("{PREFIX}{project}"), class)
    }

    /// The record of `project`. It is empty if there has never been one.
    pub async fn read_sources(&self, project: &Name, class: Class) -> Result<Sources, FenceError> {
        let found = self.sources(project, class).read().await?;
        self.unless_lost(project, found.map(|it| it.0), class).await
    }

    async fn unless_lost(
        &self,
        project: &Name,
        found: Option<Sources>,
        class: Class,
    ) -> Result<Sources, FenceError> {
        if let Some(sources) = found {
            return Ok(sources);
        }
        let key = format!("{PREFIX}{project}");
        match self.bucket.get(&mark_of(&key), Part::Whole, class).await {
            Err(StoreError::NotFound) => return Ok(Sources::default()),
            mark => mark?,
        };
        // Both may have been written since the first read.
        Ok(self.sources(project, class).read().await?.ok_or(FenceError::Missing { key })?.0)
    }

    /// The complete list of `project`. If there is none yet, it is made from a `census`.
    pub async fn complete_sources<E: From<FenceError>, F: Future<Output = Result<Census, E>>>(
        &self,
        project: &Name,
        census: impl Fn() -> F,
    ) -> Result<Sources, E> {
        let (census, class) = (&census, Class::Waiting);
        let complete = |found| async move {
            let mut sources = self.unless_lost(project, found, class).await?;
            if sources.is_complete {
                return Ok(Change::Keep(sources));
            }
            sources.complete(census().await?);
            Ok(Change::Write(sources.clone(), sources))
        };
        self.sources(project, class).update(complete).await
    }

    /// Notes when a key of `project` ends, and says whether the tokens that name no maker end with it. Call it
    /// before writing the tombstone, which has no date.
    pub async fn note_end_of_key(
        &self,
        project: &Name,
        key: &Name,
        unix_ms: u64,
        class: Class,
    ) -> Result<bool, FenceError> {
        let note = |found| async move {
            let mut sources = self.unless_lost(project, found, class).await?;
            if sources.is_complete {
                return Ok::<_, FenceError>(Change::Keep(sources.keys.contains_key(key)));
            }
            sources.note_end(key, unix_ms);
            Ok(Change::Write(sources, true))
        };
        match self.sources(project, class).with_attempts(CLAIM_ATTEMPTS).update(note).await {
            // No token is accepted on the word of a damaged record.
            Err(error) if error.is_damage() => Ok(false),
            outcome => outcome,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NEVER: u64 = u64::MAX;

    fn name(text: &str) -> Name {
        text.parse().unwrap()
    }

    fn census(unix_ms: u64, keys: &[(&str, u64)], machine_tokens: &[&str]) -> Census {
        let keys = keys.iter().map(|&(id, expiry)| (name(id), expiry)).collect();
        Census { keys, machine_tokens: machine_tokens.iter().copied().map(name).collect(), unix_ms }
    }

    fn makers(sources: &Sources, token: &str) -> Option<Vec<String>> {
        Some(sources.makers_of(&name(token))?.keys().map(Name::to_string).collect())
    }

    #[test]
    fn a_token_rests_on_every_key_that_was_listed_with_it_and_ends_if_there_is_none() {
        let (mut some, mut none) = <(Sources, Sources)>::default();
        some.complete(census(30, &[("a", NEVER), ("b", 40)], &["child"]));
        assert_eq!(makers(&some, "child").unwrap(), ["a", "b"]);
        assert_eq!(makers(&some, "unlisted"), None);
        none.complete(census(30, &[], &["child"]));
        assert_eq!(makers(&none, "child"), None);
    }

    #[test]
    fn an_expiry_before_the_list_counts_whether_or_not_the_key_has_been_collected() {
        let (kept, mut collected) = <(Sources, Sources)>::default();
        collected.note_end(&name("short"), 20);
        let keys = [("lasting", NEVER), ("short", 20)];
        for (mut sources, keys) in [(kept, &keys[..]), (collected, &keys[..1])] {
            sources.complete(census(30, keys, &["child"]));
            assert_eq!(makers(&sources, "child"), None);
        }
    }

    /// Hosts of format 6 left such a list while hosts of `4f9b157d` ran beside them.
    #[test]
    fn a_key_that_has_gone_from_an_incomplete_list_ends_only_the_tokens_that_were_on_it() {
        let mut sources = Sources {
            keys: [(name("old"), NEVER)].into(),
            listed_unix_ms: 15,
            machine_tokens: [(name("early"), 1)].into(),
            ..Sources::default()
        };
        sources.complete(census(30, &[("new", NEVER)], &["early", "late"]));
        assert_eq!(makers(&sources, "early"), None);
        assert_eq!(makers(&sources, "late").unwrap(), ["new"]);
    }
}
