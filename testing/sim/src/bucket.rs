//! A bucket that keeps what it acknowledges, and is otherwise as unhelpful as it may be.

use std::pin::pin;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures::FutureExt;
use futures::future::{OptionFuture, maybe_done};
use roost_chunks::PackId;
use roost_store::{
    Backend, Condition, ETag, Object, Page, Part, Relay, Reply, Request, StoreError,
};
use roost_types::LogName;
use tokio::sync::oneshot;

use crate::costs;
use crate::cpu::spend;
use crate::executor::ProcessId;
use crate::oracle::{Hindrance, Trouble};
use crate::world::World;

/// A listing of more pages than this takes so long that a call may run out of time.
const MANY_PAGES: usize = 16;

/// A way in which the bucket is unwell, for one process or for all.
#[derive(Clone, Debug)]
pub struct BucketFault {
    /// The process that sees it, unless all do.
    pub process: Option<ProcessId>,
    /// How many calls it affects.
    pub percent: u64,
    /// Whether lease calls get through all the same, as small ones may.
    pub spares_leases: bool,
    /// What it does to them.
    pub symptom: Symptom,
}

impl BucketFault {
    /// Whether no host gets an answer. Such an outage must cost none of them its lease.
    pub fn is_outage(&self) -> bool {
        let is_mild = self.symptom.is_slowness() || self.symptom.is_of_logs();
        self.process.is_none() && self.percent == 100 && !is_mild
    }
}

/// What happens to a call.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Symptom {
    /// It takes up to this many milliseconds longer.
    Slow(u64),
    /// It takes exactly so many milliseconds longer to arrive, and its answer to come back.
    Delayed(u64, u64),
    /// It gets `SlowDown`.
    Busy,
    /// It cannot be sent.
    Refused,
    /// It vanishes.
    Swallowed,
    /// It has effect, and is reported as a failure.
    AnswerLost,
    /// It is reported as a failure, and has effect up to this many milliseconds later.
    Late(u64),
    /// If it is a write to a log, it cannot be sent.
    NoLogWrites,
    /// If it is a write to a log, it vanishes.
    SwallowedLogWrites,
    /// If it is a listing of a log, it takes this many milliseconds longer.
    SlowLogListings(u64),
}

impl Symptom {
    fn is_of_logs(self) -> bool {
        matches!(self, Self::NoLogWrites | Self::SwallowedLogWrites | Self::SlowLogListings(_))
    }

    fn is_slowness(self) -> bool {
        matches!(self, Self::Slow(_) | Self::Delayed(..))
    }
}

/// A token bucket, holding a second's worth of calls.
#[derive(Default)]
pub struct Throttle {
    /// The limit, if there is one.
    pub calls_per_s: Option<u32>,
    paid_until: Duration,
}

impl Throttle {
    fn admits(&mut self, now: Duration) -> bool {
        let Some(calls_per_s) = self.calls_per_s else { return true };
        let after = self.paid_until.max(now) + Duration::from_secs(1) / calls_per_s;
        let admits = after <= now + Duration::from_secs(1);
        if admits {
            self.paid_until = after;
        }
        admits
    }
}

/// One process's way to the bucket.
pub struct Remote {
    pub world: World,
    pub process: ProcessId,
}

/// Peers that ignore a host's pleas to make its calls.
pub struct NoRelay;

#[async_trait]
impl Relay for NoRelay {
    async fn call_for_lease(&self, _: Request, _: bool) -> Option<Reply> {
        None
    }

    async fn call(&self, _: Request) -> Reply {
        unreachable!("calls go only to a peer that has renewed the lease")
    }
}

/// A call that a host makes for a peer.
pub(crate) struct Relayed {
    pub caller: ProcessId,
    /// The object that the answer shows to be there. The caller knows that only once the answer reaches it.
    pub acknowledged: OnceLock<String>,
}

tokio::task_local! {
    /// The call that this task is answering.
    pub(crate) static RELAYED: Arc<Relayed>;
}

fn at_once<T>(call: impl Future<Output = T>) -> T {
    call.now_or_never().expect("a store in memory never waits")
}

fn is_in_a_log(key: &str) -> bool {
    key.starts_with("machines/") || key.starts_with("volumes/")
}

impl Remote {
    /// Whose call this is: the process's own, unless it is relaying a peer's.
    fn author(&self) -> ProcessId {
        RELAYED.try_with(|call| call.caller).unwrap_or(self.process)
    }

    /// Notes that an answer has shown this process that `key` is there.
    fn acknowledge(&self, key: &str) {
        if RELAYED.try_with(|call| call.acknowledged.set(key.to_owned())).is_err() {
            self.world.oracle().was_acknowledged(key, self.process);
        }
    }

    fn symptom_of_logs(&self) -> Option<Symptom> {
        let faults = self.world.bucket_faults.lock();
        let own = faults.values().filter(|it| it.process.is_none_or(|it| it == self.process));
        own.map(|fault| fault.symptom).find(|symptom| symptom.is_of_logs())
    }

    fn symptom(&self, key: &str) -> Option<Symptom> {
        let world = &self.world;
        if !world.throttle.lock().admits(world.now()) {
            self.note_hindrance(key, Hindrance::Failure);
            return Some(Symptom::Busy);
        }
        let faults = world.bucket_faults.lock();
        let mut applying = faults.values().filter(|fault| {
            fault.process.is_none_or(|process| process == self.process)
                && !(fault.spares_leases && key.starts_with("leases/"))
                && !fault.symptom.is_of_logs()
        });
        // An outage is for all, even for a host that had a milder fault before it began.
        let outage = applying.clone().find(|fault| fault.is_outage());
        let drawn = applying.find(|fault| world.chance.percent(fault.percent));
        let fault = drawn.filter(|fault| fault.is_outage()).or(outage).or(drawn)?;
        if !fault.symptom.is_slowness() {
            let hindrance = if fault.is_outage() { Hindrance::Outage } else { Hindrance::Failure };
            self.note_hindrance(key, hindrance);
        }
        Some(fault.symptom)
    }

    fn note_hindrance(&self, key: &str, hindrance: Hindrance) {
        if key.starts_with("leases/") {
            self.world.oracle().lease_call_was_hindered(self.process, hindrance);
        }
    }

    /// Says whether a call gets through the link. The oracle is told how long that takes, if it `is_lease`.
    fn watch_passage(
        &self,
        passage: oneshot::Receiver<()>,
        is_lease: bool,
    ) -> impl Future<Output = bool> + use<> {
        let world = self.world.clone();
        let number = is_lease.then(|| world.oracle().lease_write_waits(self.process));
        passage.map(move |outcome| {
            number.inspect(|&number| world.oracle().lease_write_left_link(number));
            outcome.is_ok()
        })
    }

    /// Makes a call. Once it is through the host's link, it has effect whatever becomes of its
    /// caller. It weighs `bytes` at the processors, and its real `body_bytes` on the link.
    async fn call<T: Send + 'static>(
        &self,
        key: &str,
        bytes: u64,
        body_bytes: u64,
        effect: impl FnOnce(&World) -> Result<T, StoreError> + Send + 'static,
    ) -> Result<T, StoreError> {
        let (world, symptom) = (self.world.clone(), self.symptom(key));
        let is_lease = key.starts_with("leases/");
        world.oracle().count(if is_lease { "calls on leases" } else { "other calls" });
        tracing::trace!(key, is_write = body_bytes > 0, ?symptom, "a call is sent");
        world.oracle().add("bytes of bucket calls", bytes);
        // A real call is written, and its answer read, by a connection's task, which must wait its
        // turn both times.
        spend(costs::bucket_call(bytes) / 2).await;
        let leg = || world.chance.millis(0..world.setup.bucket_ms);
        let (mut there, mut back) = (leg(), leg());
        let mut lateness = None;
        match symptom {
            Some(Symptom::Busy | Symptom::Refused) => {
                world.executor.sleep(there).await;
                let refused = StoreError::Unreachable("connection refused".into());
                let is_busy = symptom == Some(Symptom::Busy);
                return Err(if is_busy { StoreError::Busy } else { refused });
            }
            Some(Symptom::Swallowed) => return std::future::pending().await,
            Some(Symptom::Slow(ms)) if world.chance.percent(50) => {
                there += world.chance.millis(0..ms)
            }
            Some(Symptom::Slow(ms)) => back += world.chance.millis(0..ms),
            Some(Symptom::Delayed(there_ms, back_ms)) => {
                there += Duration::from_millis(there_ms);
                back += Duration::from_millis(back_ms);
            }
            Some(Symptom::Late(ms)) => lateness = Some(world.chance.millis(0..ms)),
            Some(Symptom::NoLogWrites | Symptom::SwallowedLogWrites) => {}
            Some(Symptom::AnswerLost | Symptom::SlowLogListings(_)) | None => {}
        }
        if symptom.is_some_and(Symptom::is_slowness) {
            self.note_hindrance(key, Hindrance::Delay { there, back });
        }
        let now = world.now();
        there += world.equipment.queue_call(key, bytes, now).map_or(Duration::ZERO, |at| at - now);
        let answered = world.executor.sleep(there + back);
        let trouble = symptom.map(|_| world.trouble(Trouble::Bucket(Some(self.process))));
        let (sender, outcome) = oneshot::channel();
        let caller = Arc::new(());
        let passage = world.send_over_link(self.process, body_bytes, &caller);
        let waits_for_link = passage.is_some();
        let passage = passage.map(|it| self.watch_passage(it, is_lease));
        self.world.spawn(async move {
            if OptionFuture::from(passage).await == Some(false) {
                return;
            }
            world.executor.sleep(there + lateness.unwrap_or_default()).await;
            let outcome = effect(&world);
            if waits_for_link {
                world.executor.sleep(back).await;
            }
            drop(sender.send(outcome));
            drop(trouble);
        });
        let is_lost = matches!(symptom, Some(Symptom::AnswerLost | Symptom::Late(_)));
        // The caller wakes once either way, since on a starved host each wake takes long.
        let mut outcome = pin!(maybe_done(outcome));
        if waits_for_link && !is_lost {
            outcome.as_mut().await
        } else {
            answered.await
        }
        spend(costs::bucket_call(bytes) / 2).await;
        if !is_lost {
            outcome.as_mut().await;
        }
        let outcome = outcome.take_output().and_then(Result::ok);
        outcome.unwrap_or_else(|| Err(StoreError::Unknown("connection reset".into())))
    }
}

#[async_trait]
impl Backend for Remote {
    async fn get(&self, key: &str, part: Part) -> Result<Object, StoreError> {
        let owned = key.to_owned();
        let bytes = if matches!(part, Part::Range(_)) { costs::CHUNK_READ_BYTES } else { 0 };
        self.call(key, bytes, 0, move |world| {
            if matches!(part, Part::Range(_)) {
                world.oracle().chunks_were_read(&owned);
            } else if owned.starts_with("leases/") {
                world.oracle().count("leases read");
            }
            if world.unreadable_prefixes.lock().iter().any(|prefix| owned.starts_with(prefix)) {
                return Err(StoreError::Unknown("it answered 500".into()));
            }
            if world.throttled_prefixes.lock().iter().any(|prefix| owned.starts_with(prefix)) {
                return Err(StoreError::Busy);
            }
            at_once(world.store.get(&owned, part))
        })
        .await
        // A writer whose answer was lost reads its entry back to find out.
        .inspect(|_| self.acknowledge(key))
    }

    async fn put(
        &self,
        key: &str,
        body: Vec<Bytes>,
        condition: Condition,
    ) -> Result<ETag, StoreError> {
        if is_in_a_log(key) && self.symptom_of_logs() == Some(Symptom::NoLogWrites) {
            return Err(StoreError::Unreachable("connection refused".into()));
        }
        let is_swallowed = |log: &LogName| key.starts_with(&log.prefix());
        if is_in_a_log(key) && self.symptom_of_logs() == Some(Symptom::SwallowedLogWrites)
            || self.world.swallowed_log.lock().as_ref().is_some_and(is_swallowed)
        {
            return std::future::pending().await;
        }
        if let Some(log) = &*self.world.failing_entries.lock()
            && PackId::parse(key).is_some_and(|pack| pack.log == *log && pack.side.is_none())
        {
            return Err(StoreError::Unknown("it answered 500".into()));
        }
        // An entry's last piece is its record, and a side pack has nothing but pages.
        let has_pages = |pack: PackId| body.len() > usize::from(pack.side.is_none());
        if *self.world.is_store_full.lock() && PackId::parse(key).is_some_and(has_pages) {
            return Err(StoreError::Unknown("it answered 500".into()));
        }
        let (owned, writer) = (key.to_owned(), self.author());
        if !key.starts_with("leases/") {
            self.world.next_writer.lock().take().map(|next_writer| next_writer.send(writer));
        }
        self.world.oracle().put_was_sent(key, self.process);
        if body.iter().all(|it| it.is_empty()) && roost_fence::index::Intent::parse(key).is_some() {
            crate::cpu::charge(costs::CREATE);
        }
        let bytes = match self.world.oracle().saves_state(key) {
            true if self.world.setup.has_linux_guests => costs::linux::COMMIT_BYTES,
            true => costs::COMMIT_BYTES,
            false => 0,
        };
        let body_bytes = body.iter().map(|piece| piece.len() as u64).sum();
        self.call(key, bytes, body_bytes, move |world| {
            if world.throttled_log.lock().as_ref().is_some_and(|it| owned.starts_with(&it.prefix()))
            {
                return Err(StoreError::Busy);
            }
            if world.contended_log.lock().as_ref().is_some_and(|it| owned.starts_with(&it.prefix()))
            {
                return Err(StoreError::Conflict);
            }
            let etag = at_once(world.store.put(&owned, body, condition))?;
            world.links.lock().note_arrival(writer, body_bytes, world.now());
            world.oracle().was_put(&owned, body_bytes, writer);
            world.demand_no_answers_under_ended_lease(&owned);
            Ok(etag)
        })
        .await
        .inspect(|_| self.acknowledge(key))
    }

    async fn list(&self, prefix: &str, after: Option<&str>) -> Result<Page, StoreError> {
        let (owned, after) = (prefix.to_owned(), after.map(str::to_owned));
        let lister = self.author();
        let listing = self.call(prefix, 0, 0, move |world| {
            let mut page = at_once(world.store.list(&owned, after.as_deref()))?;
            let unlisted_percent = *world.unlisted_lease_percent.lock();
            if owned == "leases/" && unlisted_percent > 0 {
                let unlisted =
                    page.objects.extract_if(.., |_| world.chance.percent(unlisted_percent));
                let known = world.processes_known_to(lister);
                unlisted.for_each(|lease| world.oracle().lease_was_unlisted(&lease.key, &known));
            }
            if owned == "leases/" {
                world.oracle().add("leases listed", page.objects.len() as u64);
            }
            if page.objects.len() > MANY_PAGES * world.setup.listing_page {
                world.oracle().listing_is_long(&owned);
            }
            Ok(page)
        });
        let (mut page, world) = (listing.await?, &self.world);
        // A store may read the names first and each object's size later. Its listing of a log then
        // misses both an entry that is deleted meanwhile, and the one that is made in its stead.
        // Half of the prompt listings are of one instant instead, and so show what has gone since.
        let has_gaps = match self.symptom_of_logs() {
            _ if !is_in_a_log(prefix) => false,
            Some(Symptom::SlowLogListings(ms)) => {
                world.pass_ms(ms).await;
                true
            }
            _ => world.now().as_nanos().count_ones().is_multiple_of(2),
        };
        if has_gaps {
            page.objects.retain(|it| at_once(world.store.get(&it.key, Part::Whole)).is_ok());
        }
        page.more |= page.objects.len() > world.setup.listing_page;
        page.objects.truncate(world.setup.listing_page);
        Ok(page)
    }

    async fn delete(&self, keys: &[String]) -> Result<(), StoreError> {
        let (owned, deleter) = (keys.to_vec(), self.author());
        self.call("", 0, 0, move |world| {
            owned.iter().for_each(|key| world.oracle().was_deleted(key, deleter));
            at_once(world.store.delete(&owned))
        })
        .await
    }

    fn last_date_unix_ms(&self) -> Option<u64> {
        Some(self.world.unix_time_ms() / 1000 * 1000)
    }
}
