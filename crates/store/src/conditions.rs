//! The start-up test of conditional writes, on which all fencing rests.

use bytes::Bytes;
use futures::future::{join, join_all};

use crate::{Bucket, Class, Condition, ETag, Part, StoreError};

/// Few, because SeaweedFS may keep each further racer waiting for another second.
const RACERS: usize = 3;
/// A write with no clear answer spoils a round, and the next uses fresh keys.
const MAX_ROUNDS: usize = 3;

/// Why a host must not start on this bucket.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ConditionsError {
    /// The store answers, but wrongly. Trying again will not help.
    #[error(
        "this object store failed the test of conditional writes: {0}. Roost cannot keep machines \
         safe on it. Use a store with atomic If-Match and If-None-Match, such as S3 or `roost bucket`"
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
    /// Tests the store's conditional writes, in four round trips, and leaves nothing behind.
    pub async fn test_conditions(&self) -> Result<(), ConditionsError> {
        let mut rounds = 0;
        loop {
            let keys = [(); 2].map(|()| format!("selftest/{:016x}", self.env.random()));
            let verdict = match join(self.test_create(&keys[0]), self.test_swap(&keys[1])).await {
                (Err(Unavailable(_)), unfit @ Err(Unfit(_))) => unfit,
                (create, swap) => create.and(swap),
            };
            let cleaned = self.delete(&keys, Class::Waiting).await;
            rounds += 1;
            match verdict.and(cleaned.map_err(Unavailable)) {
                Err(Unavailable(StoreError::Unknown(_))) if rounds < MAX_ROUNDS => {}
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
