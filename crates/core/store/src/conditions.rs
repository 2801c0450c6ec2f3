//! The start-up test of what Roost needs of an object store. docs/internals/store.md says why it
//! needs each.
//!
//! A short test can show that a store is unfit, but not that it is fit: a store that breaks these
//! rules only now and then may pass.

use bytes::Bytes;
use futures::future::{join, join_all, try_join};

use crate::tuning::MAX_FAILURES;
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
        "{0}. Check the bucket's name and endpoint, AWS_ACCESS_KEY_ID, AWS_SECRET_ACCESS_KEY and \
         AWS_REGION"
    )]
    Unavailable(StoreError),
}

use ConditionsError::{Unavailable, Unfit};

impl Bucket {
    /// Tests the store's conditional writes and listings, and leaves nothing behind.
    pub async fn test_conditions(&self) -> Result<(), ConditionsError> {
        let mut rounds = 0;
        loop {
            let prefix = format!("selftest/{:016x}/", self.env.random());
            let keys = ["create", "swap", "log/0", "log/1", "log/2"].map(|it| prefix.clone() + it);
            let (create, swap, list) = futures::join!(
                self.test_create(&keys[0]),
                self.test_swap(&keys[1]),
                self.test_listings(prefix + "log/", &keys[2..]),
            );
            // Proof that the store is unfit counts for more than a call that failed.
            let errors = [create, swap, list].into_iter().filter_map(Result::err);
            let worst = errors.min_by_key(|error| matches!(error, Unavailable(_)));
            let verdict = worst.map_or(Ok(()), Err);
            let cleaned = self.delete(&keys, Class::Waiting).await;
            rounds += 1;
            match verdict.and(cleaned.map_err(Unavailable)) {
                // A write with no clear answer spoils a round, so the next uses fresh keys.
                Err(Unavailable(StoreError::Unknown(_))) if rounds < MAX_FAILURES => {}
                verdict => return verdict,
            }
        }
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

    /// Uses `keys`, which are three under `prefix` in ascending order, as a log's entries are used.
    async fn test_listings(&self, prefix: String, keys: &[String]) -> Result<(), ConditionsError> {
        let put = |key, condition| self.put(key, vec!["entry".into()], condition, Class::Waiting);
        let list = async |after| {
            let listed = self.list_rest(&prefix, after, Class::Waiting).await;
            Ok(listed.map_err(Unavailable)?.into_iter().map(|it| it.key).collect::<Vec<_>>())
        };
        let demand = |holds: bool, why| holds.then_some(()).ok_or(Unfit(why));

        // The first listing gives a store that caches its listings something stale to answer with.
        let last = put(&keys[2], Condition::None).await.map_err(Unavailable)?;
        demand(list(None).await? == keys[2..], "a listing lacked an object just written")?;
        let earlier = try_join(put(&keys[1], Condition::None), put(&keys[0], Condition::None));
        earlier.await.map_err(Unavailable)?;
        let (all, rest) = try_join(list(None), list(Some(&keys[0]))).await?;
        demand(keys.iter().all(|it| all.contains(it)), "a listing lacked an object just written")?;
        demand(all == keys, "a listing was not in ascending order")?;
        demand(rest == keys[1..], "a listing did not begin after the given key (start-after)")?;

        self.delete(&keys[2..], Class::Waiting).await.map_err(Unavailable)?;
        demand(list(None).await? == keys[..2], "a listing showed an object that was deleted")?;
        match put(&keys[2], Condition::Matches(last)).await {
            Ok(_) => Err(Unfit("it brought a deleted object back (If-Match on a missing key)")),
            Err(StoreError::Refused) => Ok(()),
            Err(error) => Err(Unavailable(error)),
        }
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
