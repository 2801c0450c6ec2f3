//! Decides which shards of the index a host lists, and when.
//!
//! A small index takes a call or two, and is listed in every round. A large one is listed only where there
//! is a reason, so that an idle fleet spends no more on a million sleepers than on twenty thousand.
//!
//! | reason | shards | when |
//! | --- | --- | --- |
//! | a host has been lost or cut off, or a tool has posted its notice | all | at once, twice |
//! | a host has posted that an intent record led to no row | all | at the next listing |
//! | a row has changed, the last listing left something open, or the shard is new to this host | that one | likewise |
//! | none, in case the bucket was changed by hand | all | at about a page a second for the fleet |

use std::collections::BTreeSet;
use std::sync::atomic::Ordering::Relaxed;

use roost_fence::Fence;
use roost_fence::index::Shard;
use roost_fence::notice::Notice;
use roost_gossip::{Changes, Status};
use roost_store::ETag;
use roost_types::{IncarnationId, Instant, LogName};

use crate::api::Node;
use crate::local::LocalIncarnation;
use crate::tuning::reconcile::{
    LISTING_INTERVAL_PER_ROW, MAX_LISTING_INTERVAL, REPLICA_WALK_INTERVAL_PER_ROW, SCAN_INTERVAL,
    SCANS_AFTER_A_LOSS,
};

/// The size of the index, by which a host paces its work on it.
pub(super) fn index_rows(local: &LocalIncarnation) -> u32 {
    local.gossip().stats().rows.max(local.fence.least_index_size().load(Relaxed)) as u32
}

impl Node {
    /// Has this host treat the index as if it had so many `rows`, so that a small fleet can be tested
    /// as a large one runs.
    pub fn pretend_index_has(&self, rows: usize) {
        self.fence().least_index_size().store(rows, Relaxed);
    }

    /// This host's handle on the logs. An intent record that is written through it is followed up.
    pub fn fence(&self) -> Fence {
        self.local().fence.clone()
    }
}

/// Whether the index is listed only where there is a reason.
pub(super) fn needs_reasons(local: &LocalIncarnation) -> bool {
    REPLICA_WALK_INTERVAL_PER_ROW * index_rows(local) > SCAN_INTERVAL
}

/// Watches for the events after which anything in the bucket may be unknown to gossip.
#[derive(Default)]
pub(super) struct Alarms {
    /// The members whose leases had not ended at the last look, and the authors whose leases had.
    living: BTreeSet<IncarnationId>,
    ended: BTreeSet<IncarnationId>,
    tools_notice: Option<ETag>,
}

impl Alarms {
    /// Whether a host has been lost since the last look, or is out of reach.
    pub fn host_was_lost(&mut self, local: &LocalIncarnation) -> bool {
        let (statuses, ended) = (local.gossip().statuses(), local.gossip().ended_authors());
        let living = std::mem::replace(&mut self.living, statuses.iter().map(|it| it.0).collect());
        let ended = std::mem::replace(&mut self.ended, ended.into_iter().collect());
        !living.is_subset(&self.living)
            || !self.ended.is_subset(&ended)
            || statuses.iter().any(|it| it.1 == Status::Dead)
    }

    /// Whether a tool has written to the bucket since the last look.
    pub async fn tool_has_written(&mut self, local: &LocalIncarnation) -> bool {
        is_news(local, Notice::Tool, &mut self.tools_notice).await
    }
}

/// Whether `notice` is no longer as it was `seen`. If it cannot be read, the next look will tell.
async fn is_news(local: &LocalIncarnation, notice: Notice, seen: &mut Option<ETag>) -> bool {
    local.fence.read_notice(notice).await.is_ok_and(|now| std::mem::replace(seen, now) != *seen)
}

pub(super) struct Agenda {
    listed_at: Instant,
    /// How many of the next rounds must list every shard.
    owed: u32,
    /// The shards that have been listed, and have given no reason since.
    settled: BTreeSet<Shard>,
    /// None while the index is small.
    changes: Option<Changes>,
    /// The logs of this host's intent records of the last round, whose rows had yet to change.
    awaited: BTreeSet<LogName>,
    owes_notice: bool,
    hosts_notice: Option<ETag>,
}

impl Agenda {
    pub fn new(now: Instant) -> Self {
        let (settled, changes, awaited, owes_notice, hosts_notice) = Default::default();
        Self { listed_at: now, owed: 1, settled, changes, awaited, owes_notice, hosts_notice }
    }

    pub fn on_alarm(&mut self) {
        self.owed = SCANS_AFTER_A_LOSS;
    }

    /// Those of its `own` shards that this host should list in this round, unless none is due yet.
    pub async fn due(
        &mut self,
        local: &LocalIncarnation,
        own: &BTreeSet<Shard>,
    ) -> Option<BTreeSet<Shard>> {
        if needs_reasons(local) {
            self.follow_changes(local).await;
        } else {
            self.changes = None;
            local.fence.take_recent_intents();
        }
        self.settled.retain(|it| own.contains(it) && self.changes.is_some() && self.owed == 0);
        let interval = (LISTING_INTERVAL_PER_ROW * index_rows(local)).min(MAX_LISTING_INTERVAL);
        if self.owed == 0 && local.env.now() - self.listed_at < interval {
            return None;
        }
        if self.changes.is_some()
            && !own.is_empty()
            && is_news(local, Notice::Host, &mut self.hosts_notice).await
        {
            self.settled.clear();
        }
        Some(own - &self.settled)
    }

    async fn follow_changes(&mut self, local: &LocalIncarnation) {
        let mut changes = self.changes.take().unwrap_or_else(|| {
            self.settled.clear();
            local.gossip().changes()
        });
        let (mut settled, mut overdue) =
            (std::mem::take(&mut self.settled), std::mem::take(&mut self.awaited));
        let recent = local.fence.take_recent_intents();
        let follow = move || {
            let mut awaited = BTreeSet::from_iter(recent);
            // Every other host has as many, and lists all its shards too.
            let Some(logs) = changes.take() else {
                return (Some(changes), [].into(), awaited, false);
            };
            for log in logs {
                settled.remove(&Shard::of(&log.name));
                awaited.remove(&log);
                overdue.remove(&log);
            }
            (Some(changes), settled, awaited, !overdue.is_empty())
        };
        let has_overdue;
        (self.changes, self.settled, self.awaited, has_overdue) = local.env.offload(follow).await;
        if self.owes_notice || has_overdue {
            self.owes_notice = local.fence.post(Notice::Host).await.is_err();
        }
    }

    /// Notes that so many shards were `listed`, and which of them left nothing open.
    pub fn note_scan(&mut self, listed: usize, settled: BTreeSet<Shard>, now: Instant) {
        self.owed = self.owed.saturating_sub(1);
        self.settled.extend(settled);
        if listed > 0 {
            self.listed_at = now;
        }
    }

    /// Has every shard listed at the next listing.
    pub fn unsettle_all(&mut self) {
        self.settled.clear();
    }
}
