//! The host's client for the bucket: timeouts, and the retries that are safe.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use futures::future::{BoxFuture, join_all, select_ok};
use roost_types::{Env, Instant};

use crate::admission::{Admission, Permits};
use crate::call::Call;
use crate::clock::Clock;
use crate::health::{Health, Outage};
use crate::limiter::Folder;
use crate::meters::{Meters, Operation};
use crate::queue_ahead::QueueAhead;
use crate::relay::{Relay, Routed, Routes, Traffic};
use crate::timeouts::Allowances;
use crate::tuning::{
    LEASE_CALL_TIMEOUT, MAX_FAILURES, MAX_HEDGED_WRITE_BYTES, MIN_PROGRESS_BYTES, READ_TIMEOUT,
    RETRY_BACKOFF, SLOW_CALL, SMALL_CALL_BYTES,
};
use crate::{
    Backend, Class, Condition, ETag, Limiter, Listed, MAX_PAGE_OBJECTS, Object, Page, Part,
    PartialBody, Progress, StoreError, Work,
};

/// A host's client for the bucket. Clones share one limiter, and any call may be dropped.
///
/// Reads, lists, deletes and uploads with no condition are retried for a bounded time. Any other
/// write is retried only after [`StoreError::Busy`] or a conflict, so a refusal is never caused by an earlier
/// attempt of the same call.
#[derive(Clone)]
pub struct Bucket {
    pub(crate) env: Env,
    pub(crate) backend: Arc<dyn Backend>,
    for_leases: Arc<dyn Backend>,
    /// The same, but never through a peer.
    pub(crate) direct_for_leases: Arc<dyn Backend>,
    pub(crate) routes: Arc<Routes>,
    limiter: Limiter,
    pub(crate) meters: Arc<Meters>,
    outage: Arc<Outage>,
    clock: Arc<Clock>,
    health: Arc<Health>,
    /// How long the last write of a lease took to be acknowledged.
    lease_latency_nanos: Arc<AtomicU64>,
    /// Of reads, and of writes.
    allowances: Arc<[Allowances; 2]>,
    queue_ahead: Arc<QueueAhead>,
}

type Attempt<'a, T> = BoxFuture<'a, Result<T, StoreError>>;

#[roost_types::boxed]
impl Bucket {
    /// A bucket reached through `backend`. It works for as long as `env`'s scope lasts.
    pub fn new(env: Env, backend: Arc<dyn Backend>) -> Self {
        let (meters, clock, health, lease_latency_nanos, allowances) = Default::default();
        let outage = Arc::<Outage>::default();
        let routes = Arc::new(Routes::new(env.clone(), outage.clone()));
        Self {
            backend: Routed::wrap(&routes, backend.clone(), Traffic::Data),
            for_leases: Routed::wrap(&routes, backend.clone(), Traffic::Leases),
            direct_for_leases: backend,
            routes,
            limiter: Limiter::new(env.clone()),
            env,
            meters,
            outage,
            clock,
            health,
            lease_latency_nanos,
            allowances,
            queue_ahead: Arc::default(),
        }
    }

    /// Sends the calls of [`Class::Lease`] through another client of the same store. They then keep
    /// a connection of their own, and need no new one just when a burst of other calls has taken
    /// all.
    pub fn with_leases_through(self, direct_for_leases: Arc<dyn Backend>) -> Self {
        let for_leases = Routed::wrap(&self.routes, direct_for_leases.clone(), Traffic::Leases);
        Self { for_leases, direct_for_leases, ..self }
    }

    /// Lets this host's calls go through a peer, while its own way to the bucket is late. Only the
    /// first `relay` counts.
    pub fn set_relay(&self, relay: Arc<dyn Relay>) {
        self.routes.set_relay(relay);
    }

    /// The client through which a host renews its own lease. Its calls of [`Class::Lease`] may be
    /// sent by two ways at once. So a refusal may be caused by the other copy, and an error proves
    /// nothing.
    pub fn for_own_lease(&self) -> Self {
        let direct = self.direct_for_leases.clone();
        Self { for_leases: Routed::wrap(&self.routes, direct, Traffic::OwnLease), ..self.clone() }
    }

    /// Whether a renewal that is sent now goes through a peer too. The liveness thread may ask.
    pub fn doubles_renewals(&self) -> bool {
        self.routes.is_late()
    }

    /// For how long only peers have got this host's renewals through in time, if that is so now.
    /// The liveness thread may ask.
    pub fn relayed_for(&self) -> Option<Duration> {
        self.routes.relayed_for()
    }

    /// For how much of that time its own way has been of no use at all, rather than slow.
    pub fn dependent_for(&self) -> Duration {
        self.routes.dependent_for()
    }

    /// The same bucket one folder up, and the name that this prefix has there. None at the top.
    pub fn parent(&self) -> Option<(Self, String)> {
        let (backend, folder) = self.backend.parent()?;
        Some((Self { for_leases: backend.clone(), backend, ..self.clone() }, folder))
    }

    /// The backend for a call. It counts the call's progress, if there may be much to count.
    fn backend(&self, call: Call<'_>) -> Arc<dyn Backend> {
        let is_long =
            call.is_transfer() || call.size_bytes == 0 && call.operation != Operation::Put;
        match call.progress {
            _ if call.class == Class::Lease && call.operation != Operation::List => {
                self.for_leases.clone()
            }
            Some(progress) if is_long => {
                self.backend.counting_in(progress).unwrap_or_else(|| self.backend.clone())
            }
            _ => self.backend.clone(),
        }
    }

    /// The date by the bucket's clock, to within two seconds however wrong this host's own is.
    /// Whatever ends on a date is set and judged by this. Lease calls keep it up to date, and a
    /// process that has no lease must call [`Bucket::read_clock`] first.
    pub fn unix_time_ms(&self) -> u64 {
        self.clock.unix_time_ms(&self.env)
    }

    /// Takes the bucket's date from its answer to a call that was `sent` then, and has just succeeded.
    pub fn note_date(&self, sent: Instant) {
        if let Some(unix_ms) = self.backend.last_date_unix_ms() {
            self.clock.record(unix_ms, sent, self.env.now());
        }
    }

    /// Takes the bucket's date from its answer to a read of `key`, which must exist.
    pub async fn read_clock(&self, key: &str) -> Result<(), StoreError> {
        let attempt = async || {
            let sent = self.env.now();
            self.backend.get(key, Part::Whole).await?;
            self.note_date(sent);
            Ok(())
        };
        let call = Call::new(Operation::Get, key, Class::Waiting, 0);
        self.call_with_retries(call, || Box::pin(attempt())).await
    }

    /// The limiter that every call passes. Work of several calls takes a permit from it first.
    pub fn limiter(&self) -> &Limiter {
        &self.limiter
    }

    /// Reads part of an object.
    pub async fn get(&self, key: &str, part: Part, class: Class) -> Result<Object, StoreError> {
        let progress = Progress::default();
        let call = Call::new(Operation::Get, key, class, part.size_bytes()).counted_in(&progress);
        let backend = self.backend(call);
        let object = self.call_with_retries(call, || backend.get(key, part.clone())).await?;
        self.meters.of(Operation::Get, class).bytes.increment(object.bytes.len() as u64);
        Ok(object)
    }

    /// Reads a range of an object that never changes, into `received`, which must be empty at
    /// first.
    ///
    /// No byte is fetched twice: an attempt does not time out while it makes progress, and a
    /// retry resumes where it stopped.
    pub async fn stream(
        &self,
        key: &str,
        range: Range<u64>,
        received: &PartialBody,
        class: Class,
    ) -> Result<Bytes, StoreError> {
        let size_bytes = range.end.saturating_sub(range.start);
        received.expect(size_bytes);
        let call =
            Call { received: Some(received), ..Call::new(Operation::Get, key, class, size_bytes) };
        let rest = || match range.start + received.bytes()..range.end {
            rest if rest.is_empty() => Box::pin(async { Ok(()) }),
            rest => self.backend.stream(key, rest, received),
        };
        self.call_with_retries(call, rest).await?;
        self.meters.of(Operation::Get, class).bytes.increment(received.bytes());
        Ok(received.take())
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
        let progress = Progress::default();
        let mut call = Call::new(Operation::Put, key, class, size_bytes).counted_in(&progress);
        call.is_repeatable = call.is_transfer() && condition == Condition::None;
        let backend = self.backend(call);
        let attempt = || backend.put(key, body.clone(), condition.clone());
        let etag = self.call_with_retries(call, attempt).await?;
        self.meters.of(Operation::Put, class).bytes.increment(size_bytes);
        Ok(etag)
    }

    /// Like [`Bucket::put`], but a small write is sent twice at once unless the store is busy, and
    /// the first success counts. So an error may be caused by the other copy, and proves nothing.
    pub async fn put_hedged(
        &self,
        key: &str,
        body: Vec<Bytes>,
        condition: Condition,
        class: Class,
    ) -> Result<ETag, StoreError> {
        let size_bytes: usize = body.iter().map(Bytes::len).sum();
        let is_throttled = self.limiter.is_throttled(Folder::of(Operation::Put, key));
        if size_bytes > MAX_HEDGED_WRITE_BYTES || is_throttled {
            return self.put(key, body, condition, class).await;
        }
        let copies = [(); 2].map(|()| {
            let (bucket, key) = (self.clone(), key.to_owned());
            let (body, condition) = (body.clone(), condition.clone());
            Box::pin(async move { bucket.put(&key, body, condition, class).await })
        });
        let (etag, slower) = select_ok(copies).await?;
        // The slower copy runs on, because cancelling it would close its connection.
        let env = self.env.clone();
        self.env.spawn(async move { drop(env.timeout(SLOW_CALL, join_all(slower)).await) });
        Ok(etag)
    }

    /// Lists a page of the keys under `prefix` that sort after the whole key `after`.
    pub async fn list(
        &self,
        prefix: &str,
        after: Option<&str>,
        class: Class,
    ) -> Result<Page, StoreError> {
        Ok(self.list_page(prefix, after, class).await?.0)
    }

    /// One page, and when the attempt that got it was sent.
    #[roost_types::boxed]
    async fn list_page(
        &self,
        prefix: &str,
        after: Option<&str>,
        class: Class,
    ) -> Result<(Page, Instant), StoreError> {
        let progress = Progress::default();
        let call = Call::new(Operation::List, prefix, class, 0).counted_in(&progress);
        let backend = &self.backend(call);
        let attempt = || -> Attempt<'_, _> {
            Box::pin(async move {
                let sent = self.env.now();
                Ok((backend.list(prefix, after).await?, sent))
            })
        };
        self.call_with_retries(call, attempt).await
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
        Ok(self.list_rest_timed(prefix, after, class).await?.0)
    }

    /// The same, and a moment before the store began to list. A listing is of no one instant: it is
    /// sure to show only what existed from then until now.
    pub async fn list_rest_timed(
        &self,
        prefix: &str,
        after: Option<&str>,
        class: Class,
    ) -> Result<(Vec<Listed>, Instant), StoreError> {
        let (mut all, mut began): (Vec<Listed>, _) = (Vec::new(), None);
        loop {
            let after = all.last().map(|last| last.key.as_str()).or(after);
            let (page, sent) = self.list_page(prefix, after, class).await?;
            let began = *began.get_or_insert(sent);
            let done = !page.more || page.objects.is_empty();
            all.extend(page.objects);
            if done {
                return Ok((all, began));
            }
        }
    }

    /// Deletes objects. A missing key is fine. After an error of any kind some may be gone, and an
    /// attempt that timed out may land even after this has succeeded.
    pub async fn delete(&self, keys: &[String], class: Class) -> Result<(), StoreError> {
        let call = Call::new(Operation::Delete, "", class, 0);
        for batch in keys.chunks(MAX_PAGE_OBJECTS) {
            self.call_with_retries(call, || self.backend.delete(batch)).await?;
        }
        Ok(())
    }

    /// Makes attempts, each with a permit, until one is final or the call's deadline passes.
    async fn call_with_retries<'a, T>(
        &self,
        call: Call<'_>,
        attempt: impl Fn() -> Attempt<'a, T>,
    ) -> Result<T, StoreError> {
        if call.class == Class::Lease {
            return self.call_for_lease(call, attempt()).await.map_err(StoreError::for_caller);
        }
        let mut admission = Admission::new(self, call);
        let (mut failures, mut refusals) = (0, 0);
        // Once a write may have landed, no later attempt can say that the call had no effect.
        let mut doubt: Option<StoreError> = None;
        loop {
            let Some(permits) = admission.admit(self, call).await else {
                return Err(doubt.unwrap_or(StoreError::Busy));
            };
            let sent = self.env.now();
            let outcome = self.run_attempt(permits, call, failures, attempt()).await;
            self.record(call, outcome.as_ref().err(), sent, self.env.now());
            if let (Operation::Put, Err(error @ StoreError::Unknown(_))) =
                (call.operation, &outcome)
            {
                doubt = Some(error.clone());
                if call.work() == Some(Work::Upload) {
                    // The link may have narrowed under many uploads, whose repeats would time out together too.
                    let has_timed_out = self.env.now() >= sent + call.timeout(0, 0);
                    if has_timed_out && !self.outage.may_have_begun() {
                        self.limiter.record_upload_timeout();
                        admission.queue_again();
                    }
                    self.await_any_answer(sent + call.timeout(0, 0)).await;
                }
            }
            let give_up = |outcome: Result<T, StoreError>| {
                outcome.map_err(|error| doubt.clone().unwrap_or(error.for_caller()))
            };
            let pause = match &outcome {
                Ok(_) | Err(StoreError::NotFound | StoreError::Refused) => return outcome,
                Err(StoreError::Busy | StoreError::Conflict) => {
                    admission.leave_link();
                    refusals += 1;
                    RETRY_BACKOFF / 10 * (1 << (refusals - 1).min(6))
                }
                Err(error @ (StoreError::Unreachable(_) | StoreError::Unknown(_))) => {
                    tracing::debug!(?call.operation, ?call.class, %error, "a bucket call failed");
                    failures += 1;
                    if !call.is_repeatable || failures == MAX_FAILURES {
                        return give_up(outcome);
                    }
                    // One attempt at a transfer may take longer than any call may wait.
                    if call.work().is_some() {
                        admission.deadline = self.env.now() + call.max_wait();
                    }
                    RETRY_BACKOFF * failures
                }
            };
            let retry_at = self.env.now() + self.env.jitter(pause);
            if retry_at >= admission.deadline {
                return give_up(outcome);
            }
            self.env.sleep_until(retry_at).await;
        }
    }

    /// Waits for as long as the bucket answers no call, but only `until` then. An upload that was broken off
    /// may still lie in the link's buffers, and the lease would wait behind every repeat.
    async fn await_any_answer(&self, until: Instant) {
        while self.limiter.link_state().is_silent && self.env.now() < until {
            self.env.sleep(RETRY_BACKOFF).await;
        }
    }

    /// Makes one attempt, at once. A lease is kept from a thread that must not wait for the others,
    /// so this leaves the logging and most of the bookkeeping to them.
    ///
    /// A late call is recorded as one that got no answer. Its answer is awaited all the same, since
    /// on a slow link there is no other. A caller that cannot wait makes another call meanwhile.
    async fn call_for_lease<T>(
        &self,
        Call { operation, folder, .. }: Call<'_>,
        mut attempt: Attempt<'_, T>,
    ) -> Result<T, StoreError> {
        let late = |limit| Err(StoreError::Unknown(format!("timed out after {limit:?}")));
        let sent = self.env.now();
        let outcome = self.env.timeout(SLOW_CALL, &mut attempt).await;
        let is_late = outcome.is_err();
        let outcome = outcome.unwrap_or_else(|_| late(SLOW_CALL));
        let (bucket, error, now) = (self.clone(), outcome.as_ref().err().cloned(), self.env.now());
        self.learn_from_lease(operation, outcome.is_ok(), sent, SLOW_CALL);
        if error == Some(StoreError::Busy) {
            self.limiter.record_throttling(folder, sent);
        }
        self.env.spawn(async move {
            let call = Call { folder, ..Call::new(operation, "", Class::Lease, 0) };
            bucket.record(call, error.as_ref(), sent, now);
        });
        if !is_late {
            return outcome;
        }
        let outcome = self.env.timeout_at(sent + LEASE_CALL_TIMEOUT, attempt).await;
        let outcome = outcome.unwrap_or_else(|_| late(LEASE_CALL_TIMEOUT));
        if operation == Operation::Put && outcome.is_ok() {
            let (limiter, now) = (self.limiter.clone(), self.env.now());
            self.env.spawn(async move { limiter.record_renewal(sent, now, true) });
        }
        self.learn_from_lease(operation, outcome.is_ok(), sent, LEASE_CALL_TIMEOUT);
        outcome
    }

    /// Learns the bucket's date and its latency from a write of a lease, which has just ended, and
    /// which was awaited for `limit` at the most.
    fn learn_from_lease(&self, operation: Operation, is_ok: bool, sent: Instant, limit: Duration) {
        if operation != Operation::Put || !is_ok {
            return;
        }
        let now = self.env.now();
        // An answer that is seen after the limit has waited for this host, which was not running.
        // That says nothing of the bucket.
        if now - sent <= limit {
            self.lease_latency_nanos.store((now - sent).as_nanos() as u64, Relaxed);
        }
        if let Some(unix_ms) = self.for_leases.last_date_unix_ms() {
            self.clock.record(unix_ms, sent, now);
        }
    }

    /// Learns what there is to learn from the outcome of an attempt, which lasted until `now`.
    fn record(&self, call: Call<'_>, error: Option<&StoreError>, sent: Instant, now: Instant) {
        if call.class == Class::Lease {
            self.outage.record(error);
        }
        let is_silence = error.is_some_and(StoreError::is_silence);
        if (call.operation, call.class) == (Operation::Put, Class::Lease) {
            self.limiter.record_renewal(sent, now, !is_silence);
        }
        if call.is_upload() && matches!(error, None | Some(StoreError::Refused)) {
            self.queue_ahead.record(sent, now);
        }
        self.limiter.record_outcome(call.folder, sent, error);
        match (call.operation, error) {
            (Operation::Put, None) if call.class == Class::Lease => {
                self.limiter.record_latency(true, now - sent);
            }
            // Streamed and large reads are left out of the distance. They are what overloads a
            // bucket, and may have done so ever since this host started.
            (Operation::Get, None) if call.received.is_none() && call.work().is_none() => {
                self.limiter.record_latency(false, now - sent);
            }
            _ => {}
        }
        self.meters.of(call.operation, call.class).called(error, now - sent);
        self.health.record(call.operation, error, now);
    }

    /// Runs one attempt until it ends or times out. A slow attempt gives its permit back early.
    async fn run_attempt<T>(
        &self,
        permits: Permits,
        call: Call<'_>,
        failures: u32,
        mut attempt: Attempt<'_, T>,
    ) -> Result<T, StoreError> {
        // No call is quicker than a write of a lease, so on a slow link a fixed timeout would pass none.
        let least = 2 * Duration::from_nanos(self.lease_latency_nanos.load(Relaxed));
        let allowances = &self.allowances[usize::from(call.operation == Operation::Put)];
        let doublings = if call.is_transfer() { allowances.doublings(call.size_bytes) } else { 0 };
        let (sent, timeout) = (self.env.now(), call.timeout(failures, doublings).max(least));
        let outage_ended = self.outage.ended();
        let (mut permits, progress_bytes) = (Some(permits), call.progress_bytes());
        let mut outcome = self.env.timeout_at(sent + SLOW_CALL.min(timeout), &mut attempt).await;
        if outcome.is_err() {
            permits.take();
            // A call that is still unanswered when an outage ends is lost, not slow, unless it is
            // large. Then it loses only the time that the outage has added to its timeout.
            let is_lost = async {
                outage_ended.await;
                if call.size_bytes > SMALL_CALL_BYTES {
                    let usual_end = sent + call.timeout(0, 0);
                    let until = usual_end.max(self.env.now() + READ_TIMEOUT);
                    self.stall(call, sent, call.progress_bytes(), until, call.timeout(0, 0)).await;
                }
            };
            outcome = tokio::select! {
                biased;
                outcome = &mut attempt => Ok(outcome),
                () = self.stall(call, sent, progress_bytes, sent + timeout, timeout) => outcome,
                () = is_lost => {
                    return Err(StoreError::Unknown("it was sent while the bucket was away".into()));
                }
            };
        }
        if call.is_transfer() && !matches!(outcome, Ok(Err(_))) {
            let used = (self.env.now() - sent).div_duration_f64(timeout);
            allowances.record(call.size_bytes, doublings, used);
        }
        // This comes before the permit is dropped, or the next call would start at the old rate.
        if matches!(outcome, Ok(Err(StoreError::Busy))) {
            self.limiter.record_throttling(call.folder, sent);
        }
        outcome.unwrap_or_else(|_| Err(StoreError::Unknown(format!("timed out after {timeout:?}"))))
    }

    /// Completes at `until`, which is put off for as long as the call gets past `seen_bytes`.
    /// An upload is also given time while those ahead of it land, since a repeat would only queue too.
    async fn stall(
        &self,
        call: Call<'_>,
        sent: Instant,
        mut seen_bytes: u64,
        mut until: Instant,
        timeout: Duration,
    ) {
        // What an upload has handed over may lie in buffers for long yet.
        let grace = if call.received.is_some() { READ_TIMEOUT } else { timeout };
        loop {
            let now = self.env.now();
            if call.progress_bytes() >= seen_bytes + MIN_PROGRESS_BYTES {
                (seen_bytes, until) = (call.progress_bytes(), until.max(now + grace));
            }
            if let Some(moved_at) = self.queue_ahead.moved_at(sent).filter(|_| call.is_upload()) {
                until = until.max(moved_at + grace);
            }
            if now >= until {
                return;
            }
            self.env.sleep_until(until.min(now + SLOW_CALL)).await;
        }
    }
}
