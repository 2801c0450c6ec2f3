//! The host's one handle on the bucket: timeouts, and the retries that are safe.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use futures::future::{BoxFuture, join_all, select_ok};
use roost_types::Env;
use tokio::sync::Notify;

use crate::budget::{Budget, Slot};
use crate::clock::Clock;
use crate::health::Health;
use crate::meters::{Meters, Operation};
use crate::sluice::Distance;
use crate::{
    Backend, Class, Condition, ETag, Inflow, Listed, MAX_PAGE_OBJECTS, Object, Page, Part, Sluice,
    StoreError, Widths,
};

const LEASE_TIMEOUT: Duration = Duration::from_secs(1);
/// A read that times out is simply made again, with twice the time.
const READ_TIMEOUT: Duration = Duration::from_millis(1500);
/// A write that times out leaves its caller in doubt, so it gets longer.
const WRITE_TIMEOUT: Duration = Duration::from_secs(3);
/// A transfer slower than this, a mebibyte a second, is taken for a dead one.
const TIMEOUT_PER_KIB: Duration = Duration::from_millis(1);
/// But a read that is watched goes on for as long as it brings this much in each [`READ_TIMEOUT`].
const LEAST_PROGRESS_BYTES: u64 = 16 << 10;
/// A call in flight for this long makes room for another, so calls that hung in an outage do not
/// hold up those made after it.
const OVERDUE: Duration = Duration::from_secs(1);
/// So many lease calls in a row without an answer mean that the bucket is away.
const AWAY_AFTER: u32 = 2;
/// A call up to this size that is overdue when the bucket comes back was lost, not slow.
const SMALL_CALL_BYTES: u64 = 512 << 10;
/// Larger writes take turns. How far one has got cannot be seen, so it must not be left to time out.
const UPLOAD_BYTES: Widths = Widths {
    target: Duration::from_secs(1),
    narrowest: 2 << 20,
    first: 16 << 20,
    widest: 512 << 20,
};
/// No larger write is sent twice.
const TWICE_BYTES: usize = 64 << 10;
/// Attempts at a call that fails for any reason but a busy store.
const MAX_FAILURES: u32 = 3;
const PAUSE_AFTER_FAILURE: Duration = Duration::from_millis(50);
const PAUSE_AFTER_BUSY: Duration = Duration::from_millis(5);

/// For how long a call may queue and be retried. An attempt under way is not cut short.
fn patience(class: Class) -> Duration {
    Duration::from_secs(match class {
        Class::Lease => 0,
        Class::Waiting => 8,
        Class::Suspend | Class::Background => 15,
    })
}

/// The host's one handle on the bucket. Clones share one budget, and any call may be dropped.
///
/// Reads, lists and deletes are retried for a bounded time. A write is retried only after
/// [`StoreError::Busy`], so a refusal is never caused by an earlier attempt of the same call.
#[derive(Clone)]
pub struct Bucket {
    pub(crate) env: Env,
    backend: Arc<dyn Backend>,
    for_leases: Arc<dyn Backend>,
    budget: Arc<Budget>,
    uploads: Arc<Sluice>,
    distance: Arc<Distance>,
    meters: Arc<Meters>,
    outage: Arc<Outage>,
    clock: Arc<Clock>,
    health: Arc<Health>,
}

/// Tells from the lease calls, which never cease, when the bucket has come back.
#[derive(Default)]
struct Outage {
    unanswered: AtomicU32,
    ended: Notify,
}

impl Outage {
    fn note<T>(&self, lease_call: &Result<T, StoreError>) {
        if matches!(lease_call, Err(StoreError::Unknown(_) | StoreError::Unreachable(_))) {
            self.unanswered.fetch_add(1, Relaxed);
        } else if self.unanswered.swap(0, Relaxed) >= AWAY_AFTER {
            self.ended.notify_waiters();
        }
    }
}

#[derive(Clone, Copy)]
struct Call<'a> {
    operation: Operation,
    class: Class,
    /// How much it will move, if that is known.
    size_bytes: u64,
    /// Shows how far it has got, if that can be seen.
    inflow: Option<&'a Inflow>,
}

impl Call<'_> {
    fn new(operation: Operation, class: Class, size_bytes: u64) -> Self {
        Self { operation, class, size_bytes, inflow: None }
    }

    fn progress_bytes(self) -> u64 {
        self.inflow.map_or(0, Inflow::bytes)
    }

    fn timeout(self, failures: u32) -> Duration {
        let base = match self.operation {
            _ if self.class == Class::Lease => return LEASE_TIMEOUT,
            Operation::Get | Operation::List => READ_TIMEOUT,
            Operation::Put | Operation::Delete => WRITE_TIMEOUT,
        };
        let size_kib = u32::try_from(self.size_bytes >> 10).unwrap_or(u32::MAX);
        base * (1 << failures) + TIMEOUT_PER_KIB * size_kib
    }
}

type Attempt<'a, T> = BoxFuture<'a, Result<T, StoreError>>;

impl Bucket {
    /// A bucket reached through `backend`. It works for as long as `env`'s scope lasts.
    pub fn new(env: Env, backend: Arc<dyn Backend>) -> Self {
        let (meters, outage, clock, health) = Default::default();
        let distance = Arc::<Distance>::default();
        let uploads = Arc::new(Sluice::new(env.clone(), UPLOAD_BYTES, distance.clone()));
        let (budget, for_leases) = (Budget::new(env.clone()), backend.clone());
        Self { budget, uploads, distance, env, backend, for_leases, meters, outage, clock, health }
    }

    /// Sends the calls of [`Class::Lease`] through another client of the same store. They then keep a
    /// connection of their own, and need no new one just when a burst of other calls has taken all.
    pub fn with_leases_through(self, for_leases: Arc<dyn Backend>) -> Self {
        Self { for_leases, ..self }
    }

    fn backend(&self, class: Class) -> &dyn Backend {
        if class == Class::Lease { &*self.for_leases } else { &*self.backend }
    }

    /// The date by the bucket's clock, to within two seconds however wrong this host's own is.
    /// Whatever ends on a date is set and judged by this. Only lease calls keep it up to date.
    pub fn unix_time_ms(&self) -> u64 {
        self.clock.unix_time_ms(&self.env)
    }

    /// A queue for one kind of work on this bucket.
    pub fn sluice(&self, widths: Widths) -> Sluice {
        Sluice::new(self.env.clone(), widths, self.distance.clone())
    }

    /// Reads part of an object.
    pub async fn get(&self, key: &str, part: Part, class: Class) -> Result<Object, StoreError> {
        let size_bytes = match &part {
            Part::Whole => 0,
            Part::Range(range) => range.end.saturating_sub(range.start),
            Part::Suffix(length) => *length,
        };
        let call = Call::new(Operation::Get, class, size_bytes);
        let object = self.persist(call, || self.backend(class).get(key, part.clone())).await?;
        self.meters.of(Operation::Get, class).bytes.increment(object.bytes.len() as u64);
        Ok(object)
    }

    /// Reads a range of an object that never changes, by way of an empty `inflow`.
    ///
    /// No byte is fetched twice: an attempt is not given up while it moves, and the next goes on
    /// from where it stopped.
    pub async fn stream(
        &self,
        key: &str,
        range: Range<u64>,
        inflow: &Inflow,
        class: Class,
    ) -> Result<Bytes, StoreError> {
        let size_bytes = range.end.saturating_sub(range.start);
        let call = Call { inflow: Some(inflow), ..Call::new(Operation::Get, class, size_bytes) };
        let rest = || match range.start + inflow.bytes()..range.end {
            rest if rest.is_empty() => Box::pin(async { Ok(()) }),
            rest => self.backend.stream(key, rest, inflow),
        };
        self.persist(call, rest).await?;
        self.meters.of(Operation::Get, class).bytes.increment(inflow.bytes());
        Ok(inflow.take())
    }

    /// Writes the pieces of `body`, end to end, as one object, if `condition` holds.
    pub async fn put(
        &self,
        key: &str,
        body: Vec<Bytes>,
        condition: Condition,
        class: Class,
    ) -> Result<ETag, StoreError> {
        let size_bytes = body.iter().map(|piece| piece.len() as u64).sum();
        let call = Call::new(Operation::Put, class, size_bytes);
        let _turn = match size_bytes > SMALL_CALL_BYTES {
            true => Some(self.uploads.enter_in_the_end(size_bytes, class).await),
            false => None,
        };
        let etag = self
            .persist(call, || self.backend(class).put(key, body.clone(), condition.clone()))
            .await?;
        self.meters.of(Operation::Put, class).bytes.increment(size_bytes);
        Ok(etag)
    }

    /// Like [`Bucket::put`], but a small write is sent twice at once unless the store is busy, and
    /// the first success counts. So an error may be caused by the other copy, and proves nothing.
    pub async fn put_twice(
        &self,
        key: &str,
        body: Vec<Bytes>,
        condition: Condition,
        class: Class,
    ) -> Result<ETag, StoreError> {
        if body.iter().map(Bytes::len).sum::<usize>() > TWICE_BYTES || self.budget.is_limited() {
            return self.put(key, body, condition, class).await;
        }
        let copies = [(); 2].map(|()| {
            let (bucket, key) = (self.clone(), key.to_owned());
            let (body, condition) = (body.clone(), condition.clone());
            Box::pin(async move { bucket.put(&key, body, condition, class).await })
        });
        let (etag, slower) = select_ok(copies).await?;
        // To cancel it now would close its connection.
        let env = self.env.clone();
        self.env.spawn(async move { drop(env.timeout(OVERDUE, join_all(slower)).await) });
        Ok(etag)
    }

    /// Lists a page of the keys under `prefix` that sort after the whole key `after`.
    pub async fn list(
        &self,
        prefix: &str,
        after: Option<&str>,
        class: Class,
    ) -> Result<Page, StoreError> {
        let call = Call::new(Operation::List, class, 0);
        self.persist(call, || self.backend.list(prefix, after)).await
    }

    /// Lists every key under `prefix`.
    pub async fn list_all(&self, prefix: &str, class: Class) -> Result<Vec<Listed>, StoreError> {
        self.list_rest(prefix, None, class).await
    }

    /// Lists every key under `prefix` that sorts after `after`.
    pub async fn list_rest(
        &self,
        prefix: &str,
        after: Option<&str>,
        class: Class,
    ) -> Result<Vec<Listed>, StoreError> {
        let mut all: Vec<Listed> = Vec::new();
        loop {
            let after = all.last().map(|last| last.key.as_str()).or(after);
            let page = self.list(prefix, after, class).await?;
            let done = !page.more || page.objects.is_empty();
            all.extend(page.objects);
            if done {
                return Ok(all);
            }
        }
    }

    /// Deletes objects. A missing key is fine. After an error of any kind some may be gone, and an
    /// attempt that timed out may land even after this has succeeded.
    pub async fn delete(&self, keys: &[String], class: Class) -> Result<(), StoreError> {
        let call = Call::new(Operation::Delete, class, 0);
        for batch in keys.chunks(MAX_PAGE_OBJECTS) {
            self.persist(call, || self.backend.delete(batch)).await?;
        }
        Ok(())
    }

    /// Makes attempts, each in its turn, until one is final or patience runs out.
    async fn persist<'a, T>(
        &self,
        call: Call<'_>,
        attempt: impl Fn() -> Attempt<'a, T>,
    ) -> Result<T, StoreError> {
        let meter = self.meters.of(call.operation, call.class);
        let give_up_at = self.env.now() + patience(call.class);
        let ticket = self.budget.ticket();
        let mut failures = 0;
        loop {
            let queued = self.env.now();
            let turn = self.env.timeout_at(give_up_at, self.budget.slot(call.class, ticket)).await;
            let sent = self.env.now();
            meter.queued_us.increment((sent - queued).as_micros() as u64);
            let Ok(Ok(slot)) = turn else {
                meter.shed.increment(1);
                return Err(StoreError::Busy);
            };
            let outcome = self.fly(slot, call, failures, attempt()).await;
            if call.class == Class::Lease {
                self.outage.note(&outcome);
            }
            match (call.operation, &outcome) {
                (Operation::Put, Ok(_)) if call.class == Class::Lease => {
                    self.distance.writes.note(self.env.now() - sent);
                    if let Some(unix_ms) = self.for_leases.last_date_unix_ms() {
                        self.clock.note(unix_ms, sent, self.env.now());
                    }
                }
                // Reads of pages are what swamps it, and may have done so since this host began.
                (Operation::Get, Ok(_)) if call.inflow.is_none() => {
                    self.distance.reads.note(self.env.now() - sent);
                }
                _ => {}
            }
            meter.called(outcome.as_ref().err(), self.env.now() - sent);
            self.health.note(call.operation, outcome.as_ref().err(), self.env.now());
            let pause = match &outcome {
                Ok(_) | Err(StoreError::NotFound | StoreError::Refused) => return outcome,
                Err(StoreError::Busy) => PAUSE_AFTER_BUSY,
                Err(error @ (StoreError::Unreachable(_) | StoreError::Unknown(_))) => {
                    tracing::debug!(?call.operation, ?call.class, %error, "a bucket call failed");
                    failures += 1;
                    if call.operation == Operation::Put || failures == MAX_FAILURES {
                        return outcome;
                    }
                    PAUSE_AFTER_FAILURE * failures
                }
            };
            let retry_at = self.env.now() + self.env.jitter(pause);
            if retry_at >= give_up_at {
                return outcome;
            }
            self.env.sleep_until(retry_at).await;
        }
    }

    async fn fly<T>(
        &self,
        slot: Slot<'_>,
        call: Call<'_>,
        failures: u32,
        mut attempt: Attempt<'_, T>,
    ) -> Result<T, StoreError> {
        let (sent, timeout) = (self.env.now(), call.timeout(failures));
        let came_back = self.outage.ended.notified();
        let (mut slot, progress_bytes) = (Some(slot), call.progress_bytes());
        let mut outcome = self.env.timeout_at(sent + OVERDUE.min(timeout), &mut attempt).await;
        if outcome.is_err() {
            slot.take();
            let while_it_moves = async {
                let (mut until, mut before) = (sent + timeout, progress_bytes);
                loop {
                    let outcome = self.env.timeout_at(until, &mut attempt).await;
                    if outcome.is_ok() || call.progress_bytes() < before + LEAST_PROGRESS_BYTES {
                        break outcome;
                    }
                    (until, before) = (self.env.now() + READ_TIMEOUT, call.progress_bytes());
                }
            };
            outcome = tokio::select! {
                biased;
                outcome = while_it_moves => outcome,
                () = came_back, if call.size_bytes <= SMALL_CALL_BYTES => {
                    return Err(StoreError::Unknown("it was sent while the bucket was away".into()));
                }
            };
        }
        // Before the slot is freed, or the next call would take it at the old pace.
        if matches!(outcome, Ok(Err(StoreError::Busy))) {
            self.budget.slow_down(sent);
        }
        outcome.unwrap_or_else(|_| Err(StoreError::Unknown(format!("timed out after {timeout:?}"))))
    }
}
