//! Garbage collection of what was deleted, of births that were cut short, and of expired tokens.
//!
//! The host that deletes something starts to collect it at once, in [`crate::gc`]. The intent
//! record goes last, so if that host fails, an index scan finds it and the [`Collector`] finishes
//! the work.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use roost_fence::index::{BirthOutcome, Intent};
use roost_fence::log::Tail;
use roost_fence::record::{State, Tombstone};
use roost_fence::{Fence, FenceError};
use roost_store::Class;
use roost_types::{Instant, Kind, Row, Value};

use crate::api::tokens;
use crate::gc::collect_with_ancestors;
use crate::local::LocalIncarnation;
use crate::rate_limit::RateLimit;
use crate::tuning::reconcile::{
    BIRTH_TIMEOUT, FLEET_TOKEN_COLLECTIONS_PER_S, LOOKUPS_AT_ONCE, PINNED_RECHECK_INTERVAL,
    SCAVENGE_FOR, SCAVENGE_INTERVAL, SCAVENGE_REST,
};

/// Why an intent record could not be removed.
#[derive(Clone, Copy)]
enum Obstacle {
    /// Its birth has not landed, and still could.
    Pending,
    /// It was deleted, but forks still read its data.
    Pinned,
}

/// Collects the intent records that have nothing alive behind them.
pub(super) struct Collector {
    local: Arc<LocalIncarnation>,
    /// The records that had to be left, with the reason and the time at which it was found.
    deferred: Mutex<BTreeMap<Intent, (Obstacle, Instant)>>,
}

impl Collector {
    pub fn new(local: Arc<LocalIncarnation>) -> Self {
        Self { local, deferred: Mutex::default() }
    }

    /// Forgets the intent records that are not `wanted`.
    pub fn retain(&self, wanted: impl Fn(&Intent) -> bool) {
        self.deferred.lock().retain(|intent, _| wanted(intent));
    }

    /// Whether `intent` was found to be pinned so recently that a lookup would be wasted.
    pub fn is_pinned(&self, intent: &Intent) -> bool {
        let now = self.local.env.now();
        matches!(self.deferred.lock().get(intent),
            Some(&(Obstacle::Pinned, since)) if now - since <= PINNED_RECHECK_INTERVAL)
    }

    /// The intent records that had to be left, and are worth another lookup.
    pub fn unsettled(&self) -> Vec<Intent> {
        let deferred = Vec::from_iter(self.deferred.lock().keys().cloned());
        deferred.into_iter().filter(|intent| !self.is_pinned(intent)).collect()
    }

    /// Makes a birth impossible if it has been pending for too long. A later scan then collects it.
    pub async fn on_pending(&self, intent: &Intent, class: Class) -> Result<(), FenceError> {
        if self.is_overdue(intent) {
            self.local.fence.abort_birth(intent, class).await?;
        }
        Ok(())
    }

    /// Confirms or ends the copy of a volume in `tail`, whose creator has left it provisional.
    pub async fn on_provisional(
        &self,
        intent: &Intent,
        tail: Tail,
        class: Class,
    ) -> Result<(), FenceError> {
        let (log, aborts) = (self.local.fence.log(intent.log.clone()), self.is_overdue(intent));
        if self.local.replica.settle_copy(&log, &tail.record, aborts, class).await? {
            self.deferred.lock().remove(intent);
        }
        Ok(())
    }

    /// Notes that `intent` waits for a birth, and says whether it has done so for too long.
    fn is_overdue(&self, intent: &Intent) -> bool {
        let (mut deferred, now) = (self.deferred.lock(), self.local.env.now());
        now - deferred.entry(intent.clone()).or_insert((Obstacle::Pending, now)).1 > BIRTH_TIMEOUT
    }

    /// Collects what is left of the life that began at `intent`. Its log now ends in `tail`.
    pub async fn on_over(&self, intent: &Intent, tail: Tail) -> Result<(), FenceError> {
        let local = &self.local;
        // A host that is rebuilding its replica is not ready yet, and must not wait for this.
        if !local.gossip().is_caught_up() {
            return Ok(());
        }
        if intent.log.kind != Kind::Machine {
            collect_life_that_ended_at(&local.fence, intent).await?;
        }
        if collect_with_ancestors(&local.env, &local.fence, intent, &tail).await? {
            self.deferred.lock().remove(intent);
        } else {
            self.deferred.lock().insert(intent.clone(), (Obstacle::Pinned, local.env.now()));
        }
        Ok(())
    }
}

/// Looks for writes that have landed in deleted lives, and for abandoned imports.
///
/// A living host sweeps up after itself. So a long pass is made only after a host has been lost or a tool
/// has written, or when this host has just come to rank first and cannot know.
pub(super) struct Scavenger {
    /// None while a pass is under way.
    last: Arc<Mutex<Option<Pass>>>,
    /// When there was last a reason for a pass.
    alarmed_at: Instant,
    is_first: bool,
}

struct Pass {
    began: Instant,
    next_due: Instant,
    is_worth_repeating: bool,
}

impl Scavenger {
    pub fn new(now: Instant) -> Self {
        let none = Pass { began: now, next_due: now + SCAVENGE_INTERVAL, is_worth_repeating: true };
        Self { last: Arc::new(Mutex::new(Some(none))), alarmed_at: now, is_first: false }
    }

    /// Whether it makes no further pass without a reason.
    pub fn needs_reasons(&self) -> bool {
        self.is_first && self.last.lock().as_ref().is_some_and(|last| !last.is_worth_repeating)
    }

    pub fn on_alarm(&mut self, now: Instant) {
        self.alarmed_at = now;
    }

    /// Begins a pass if one is due, and this host ranks first for that.
    pub fn begin_if_due(&mut self, local: &Arc<LocalIncarnation>) {
        let (began, last) = (local.env.now(), self.last.clone());
        self.is_first = local.gossip().is_first("scavenge/");
        if !self.is_first {
            self.on_alarm(began);
        }
        let is_due = |last: &mut Pass| {
            last.next_due <= began
                && (last.is_worth_repeating || last.began < self.alarmed_at + SCAVENGE_FOR)
        };
        if !self.is_first || last.lock().take_if(is_due).is_none() {
            return;
        }
        let (env, fence, gossip) = (local.env.clone(), local.fence.clone(), local.gossip().clone());
        local.env.spawn(async move {
            let seems_alive = |log: &_| gossip.get(log).is_some_and(|row| row.value != Value::Gone);
            let note = |error: &_| tracing::debug!(%error, "cannot list the logs");
            let is_worth_repeating =
                fence.scavenge(seems_alive).await.inspect_err(note) != Ok(false);
            let now = env.now();
            let next_due = now + SCAVENGE_INTERVAL.max((now - began) * SCAVENGE_REST);
            *last.lock() = Some(Pass { began, next_due, is_worth_repeating });
        });
    }
}

/// Deletes those of `rows` that are expired tokens. The next scan finds any that this fails on.
pub(super) async fn collect_expired_tokens(local: &Arc<LocalIncarnation>, rows: Vec<Row>) {
    let now_unix_ms = local.host.parts.bucket.unix_time_ms();
    let all = rows.iter().filter_map(tokens::info);
    let expired = Vec::from_iter(all.filter(|token| token.expires_unix_ms < now_unix_ms));
    let collect = |token| async { drop(tokens::collect_token(local.clone(), token).await) };
    let limit = RateLimit::share(FLEET_TOKEN_COLLECTIONS_PER_S, local.membership.live_hosts(), 1);
    limit.for_each(&local.env, expired, LOOKUPS_AT_ONCE, collect).await;
}

/// If `intent` belongs to a delete, clears the life that the delete ended, with that life's intent
/// record. That must go first: if it alone were left, a scan would take a stale row to be right.
async fn collect_life_that_ended_at(fence: &Fence, intent: &Intent) -> Result<(), FenceError> {
    let log = fence.log(intent.log.clone());
    let entry = log.read_if_sound(intent.position, Class::Background).await?;
    if let Some(State::Tombstone(Tombstone { birth: Some(birth), .. })) = entry.map(|it| it.state) {
        let born = Intent { log: intent.log.clone(), position: birth.position };
        if let BirthOutcome::Over(tail) = fence.birth_outcome(&born, Class::Background).await? {
            fence.collect_life(&born, &tail).await?;
        }
    }
    Ok(())
}
