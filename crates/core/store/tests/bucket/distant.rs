//! A store in memory, behind a delay, a limit on calls, and faults.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::{Mutex, MutexGuard};
use roost_store::{
    Backend, Bucket, Condition, ETag, MemoryBackend, Object, Page, Part, StoreError,
};
use roost_types::{Env, Instant, TokioTimeRuntime};

pub fn ms(count: u64) -> Duration {
    Duration::from_millis(count)
}

#[derive(Clone, Default)]
pub enum Fault {
    #[default]
    None,
    Hangs,
    Answers(StoreError),
    /// Calls take effect, and their answers are lost.
    LosesAnswers,
    IgnoresAbsent,
    IgnoresMatches,
    /// Conditions are checked, and the write follows a little later.
    ChecksThenWrites,
    /// `If-Match` holds for a key that has no object.
    MatchesMissingKeys,
    /// A listing gets the answer that the first of its prefix got.
    CachesListings,
    ListsBackwards,
    IgnoresStartAfter,
}

#[derive(Default)]
pub struct Behaviour {
    pub fault: Fault,
    /// The time that each call uses up, and how much of it can be saved.
    pub limit: Option<(Duration, Duration)>,
    spent_until: Instant,
    /// What every read takes beyond the usual.
    pub slower_reads: Duration,
    /// The key of every call that arrived.
    pub arrivals: Vec<String>,
    pub slow_downs: usize,
    first_listings: BTreeMap<String, Page>,
}

#[derive(Clone)]
pub struct Distant {
    pub env: Env,
    pub objects: MemoryBackend,
    behaviour: Arc<Mutex<Behaviour>>,
}

impl Distant {
    pub fn new(seed: u64) -> Self {
        let env = Env::new(TokioTimeRuntime::seeded(seed));
        Self { env, objects: MemoryBackend::default(), behaviour: Arc::default() }
    }

    /// One more host's handle.
    pub fn bucket(&self) -> Bucket {
        Bucket::new(self.env.clone(), Arc::new(self.clone()))
    }

    pub fn behaviour(&self) -> MutexGuard<'_, Behaviour> {
        self.behaviour.lock()
    }

    fn arrive(&self, key: &str) -> Fault {
        let (mut behaviour, now) = (self.behaviour(), self.env.now());
        behaviour.arrivals.push(key.into());
        if let Some((cost, burst)) = behaviour.limit {
            let until = behaviour.spent_until.max(now - burst) + cost;
            if until > now {
                behaviour.slow_downs += 1;
                return Fault::Answers(StoreError::Busy);
            }
            behaviour.spent_until = until;
        }
        behaviour.fault.clone()
    }

    async fn call<T>(
        &self,
        key: &str,
        delay: Duration,
        work: impl Future<Output = Result<T, StoreError>>,
    ) -> Result<T, StoreError> {
        let fault = self.arrive(key);
        self.env.sleep(ms(2)).await;
        match fault {
            Fault::Hangs => std::future::pending().await,
            Fault::Answers(error) => Err(error),
            Fault::LosesAnswers => work.await.and(Err(StoreError::Unknown("lost".into()))),
            _ => {
                self.env.sleep(self.env.jitter(delay)).await;
                work.await
            }
        }
    }

    async fn write(
        &self,
        key: &str,
        body: Vec<Bytes>,
        asked: Condition,
    ) -> Result<ETag, StoreError> {
        let fault = self.behaviour().fault.clone();
        let condition = match (fault, asked) {
            (Fault::IgnoresAbsent, Condition::Absent)
            | (Fault::IgnoresMatches, Condition::Matches(_)) => Condition::None,
            (Fault::ChecksThenWrites, asked) => {
                let current = self.objects.get(key, Part::Whole).await;
                if asked != current.map_or(Condition::Absent, |o| Condition::Matches(o.etag)) {
                    return Err(StoreError::Refused);
                }
                self.env.sleep(ms(50)).await;
                Condition::None
            }
            (Fault::MatchesMissingKeys, Condition::Matches(_))
                if self.objects.get(key, Part::Whole).await.is_err() =>
            {
                Condition::None
            }
            (_, asked) => asked,
        };
        self.objects.put(key, body, condition).await
    }
}

#[async_trait]
impl Backend for Distant {
    async fn get(&self, key: &str, part: Part) -> Result<Object, StoreError> {
        let delay = ms(25) + self.behaviour().slower_reads;
        self.call(key, delay, self.objects.get(key, part)).await
    }

    async fn put(&self, key: &str, body: Vec<Bytes>, asked: Condition) -> Result<ETag, StoreError> {
        self.call(key, ms(50), self.write(key, body, asked)).await
    }

    async fn list(&self, prefix: &str, after: Option<&str>) -> Result<Page, StoreError> {
        let fault = self.behaviour().fault.clone();
        let after = after.filter(|_| !matches!(fault, Fault::IgnoresStartAfter));
        let mut page = self.call(prefix, ms(25), self.objects.list(prefix, after)).await?;
        match fault {
            Fault::CachesListings => {
                page = self.behaviour().first_listings.entry(prefix.into()).or_insert(page).clone();
            }
            Fault::ListsBackwards => page.objects.reverse(),
            _ => {}
        }
        Ok(page)
    }

    async fn delete(&self, keys: &[String]) -> Result<(), StoreError> {
        self.call("", ms(50), self.objects.delete(keys)).await
    }
}
