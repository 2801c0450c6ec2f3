//! The start-up test of what Roost needs of an object store. docs/internals/store.md says why it
//! needs each.
//!
//! A short test can show that a store is unfit, but not that it is fit: a store that breaks these
//! rules only now and then may pass.

use bytes::Bytes;
use futures::future::{join, join_all, try_join, try_join_all};

use crate::tuning::{LEASE_CALL_TIMEOUT, MAX_FAILURES};
use crate::{Bucket, Class, Condition, ETag, Part, StoreError};

/// How many writers race for one key. They are few, because SeaweedFS may keep each further one
/// waiting for another second.
const RACERS: usize = 3;

/// Why a host must not start on this bucket.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ConditionsError {
    /// The store answers, but wrongly. Trying again will not help.
    #[error(
        "this object store failed the test of conditional writes and listings: {0}. Roost cannot \
         keep machines safe on it. Use a store with atomic If-Match and If-None-Match, and with \
         ordered listings that show every finished write, such as S3 or `roost bucket`"
    )]
    Unfit(&'static str),
    /// The store is away, or will not serve us.
    #[error(
        "{0}. Check the bucket's name and endpoint, AWS_REGION, and AWS_ACCESS_KEY_ID and \
         AWS_SECRET_ACCESS_KEY or whatever else gives its keys"
    )]
    Unavailable(StoreError),
}

use ConditionsError::{Unavailable, Unfit};

impl Bucket {
    /// Tests the store's conditional writes and listings, and leaves nothing behind.
    pub async fn test_conditions(&self) -> Result<(), ConditionsError> {
        let mut rounds = 0;
        loop {
            let wanted_bare_etags = self.backend.wants_bare_etags();
            let prefix = format!("selftest/{:016x}/", self.env.random());
            let keys = ["create", "swap", "gone/0", "log/0", "log/1", "log/2"];
            let keys = keys.map(|it| prefix.clone() + it);
            // Each test is three round trips, and they run side by side: after a whole fleet has
            // been lost, every request waits for this.
            let (create, swap, delete, list) = futures::join!(
                self.test_create(&keys[0]),
                self.test_swap(&keys[1]),
                self.test_delete(prefix.clone() + "gone/", &keys[2]),
                self.test_listings(prefix + "log/", &keys[3..]),
            );
            // Proof that the store is unfit counts for more than a call that failed.
            let errors = [create, swap, delete, list].into_iter().filter_map(Result::err);
            let worst = errors.min_by_key(|error| matches!(error, Unavailable(_)));
            let verdict = worst.map_or(Ok(()), Err);
            let cleaned = self.delete(&keys, Class::Waiting).await;
            rounds += 1;
            match verdict.and(cleaned.map_err(Unavailable)) {
                // A write with no clear answer spoils a round, so the next uses fresh keys.
                Err(Unavailable(StoreError::Unknown(_))) if rounds < MAX_FAILURES => {}
                // That round's conditions were not in the form that the host will send.
                Ok(()) if self.backend.wants_bare_etags() != wanted_bare_etags => {}
                verdict => return verdict,
            }
        }
    }

    /// Whether the store takes an upload that does not match its checksum, and so would acknowledge
    /// a write that was spoilt on its way. Unless it refuses that, every later upload is read back.
    /// The answer counts only if the store takes other writes.
    pub async fn accepts_spoilt_uploads(&self) -> Result<bool, StoreError> {
        let key = format!("selftest/{:016x}", self.env.random());
        let outcome = self.env.timeout(LEASE_CALL_TIMEOUT, self.backend.put_spoilt(&key)).await;
        let verdict = match outcome {
            Ok(None | Some(Err(StoreError::Unreachable(_)))) => return Ok(false),
            Ok(Some(outcome)) => outcome.map(|_| true),
            Err(_) => Err(StoreError::Unknown("a write timed out".into())),
        };
        let cleaned = self.delete(&[key], Class::Waiting).await;
        verdict.and_then(|accepts| cleaned.map(|()| accepts))
    }

    async fn test_create(&self, key: &str) -> Result<(), ConditionsError> {
        match self.race(key, Condition::Absent).await?.len() {
            0 => Err(Unfit("it refused to create an object that did not exist")),
            1 => Ok(()),
            _ => Err(Unfit("it let several writers create one object (If-None-Match)")),
        }
    }

    async fn test_swap(&self, key: &str) -> Result<(), ConditionsError> {
        let first = self.put(key, vec!["first".into()], Condition::None, Class::Waiting).await;
        let first = first.map_err(Unavailable)?;
        let second = match &self.race(key, Condition::Matches(first.clone())).await?[..] {
            [winner] => winner.clone(),
            [] => return Err(Unfit("it refused a write with the current ETag (If-Match)")),
            _ => return Err(Unfit("it let several writers replace one version (If-Match)")),
        };
        let stale = self.put(key, vec!["stale".into()], Condition::Matches(first), Class::Waiting);
        match join(stale, self.get(key, Part::Whole, Class::Waiting)).await {
            (Ok(_), _) => Err(Unfit("it accepted a write with a stale ETag (If-Match)")),
            (Err(error), _) if error != StoreError::Refused => Err(Unavailable(error)),
            (_, Ok(read)) if (&read.etag, &read.bytes) == (&second.0, &second.1) => Ok(()),
            (_, Ok(_) | Err(StoreError::NotFound)) => {
                Err(Unfit("a read did not return the write that had won"))
            }
            (_, Err(error)) => Err(Unavailable(error)),
        }
    }

    /// Uses `key`, which is the only one under `prefix`, as a lease that is removed is used.
    async fn test_delete(&self, prefix: String, key: &str) -> Result<(), ConditionsError> {
        let put = |condition| self.put(key, vec!["lease".into()], condition, Class::Waiting);
        let etag = put(Condition::None).await.map_err(Unavailable)?;
        self.delete(&[key.into()], Class::Waiting).await.map_err(Unavailable)?;
        match join(put(Condition::Matches(etag)), self.keys_after(&prefix, None)).await {
            (Ok(_), _) => {
                Err(Unfit("it brought a deleted object back (If-Match on a missing key)"))
            }
            (Err(StoreError::Refused), listed) => {
                demand(listed?.is_empty(), "a listing showed an object that was deleted")
            }
            (Err(error), _) => Err(Unavailable(error)),
        }
    }

    /// Uses `keys`, which are under `prefix` and in ascending order, as a log's entries are used.
    async fn test_listings(&self, prefix: String, keys: &[String]) -> Result<(), ConditionsError> {
        // The first listing gives a store that caches its listings something stale to answer with.
        self.keys_after(&prefix, None).await?;
        let put = |key| self.put(key, vec!["entry".into()], Condition::None, Class::Waiting);
        try_join_all(keys.iter().rev().map(String::as_str).map(put)).await.map_err(Unavailable)?;
        let rest = self.keys_after(&prefix, Some(&keys[0]));
        let (all, rest) = try_join(self.keys_after(&prefix, None), rest).await?;
        demand(keys.iter().all(|it| all.contains(it)), "a listing lacked an object just written")?;
        demand(all == keys, "a listing was not in ascending order")?;
        demand(rest == keys[1..], "a listing did not begin after the given key (start-after)")
    }

    async fn keys_after(
        &self,
        prefix: &str,
        after: Option<&str>,
    ) -> Result<Vec<String>, ConditionsError> {
        let listed = self.list_rest(prefix, after, Class::Waiting).await.map_err(Unavailable)?;
        Ok(listed.into_iter().map(|object| object.key).collect())
    }

    /// Sends different bodies at once under one condition, and returns those that were accepted.
    async fn race(
        &self,
        key: &str,
        condition: Condition,
    ) -> Result<Vec<(ETag, Bytes)>, ConditionsError> {
        let racers = (0..RACERS).map(|racer| {
            let (body, condition) = (Bytes::from(format!("racer {racer}")), condition.clone());
            async move {
                Ok((self.put(key, vec![body.clone()], condition, Class::Waiting).await?, body))
            }
        });
        let (mut winners, mut trouble) = (Vec::new(), None);
        for outcome in join_all(racers).await {
            match outcome {
                Ok(winner) => winners.push(winner),
                Err(StoreError::Refused) => {}
                Err(error) => trouble = Some(error),
            }
        }
        match trouble {
            Some(error) if winners.len() < 2 => Err(Unavailable(error)),
            _ => Ok(winners),
        }
    }
}

fn demand(holds: bool, why: &'static str) -> Result<(), ConditionsError> {
    holds.then_some(()).ok_or(Unfit(why))
}
