//! Which orphans the rescue leaves with no owner, until they are asked for.
//!
//! An owner does nothing for most sleeping machines, and a request finds one in a few round trips. After a
//! small loss all are claimed anyway, which spares their requests that. After a large one, or while slots are
//! short, each record is only read once, to bring its row up to date and to see what it [`Need`]s.
//! `journal/decisions/unclaimed-sleepers.md` has the reasons.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use roost_fence::FenceError;
use roost_fence::gc::garbage;
use roost_fence::record::Machine;
use roost_store::Class;
use roost_types::{Name, OnTimeout, Position, Row};

use crate::local::LocalIncarnation;
use crate::machine::CleanupDue;
use crate::rate_limit::RateLimit;
use crate::tuning::reconcile::{FLEET_LOOKUPS_PER_S, HOST_SLEEPER_READS_PER_S, RESCUE_ROUND};

/// What a machine needs an owner for though nobody asks for it, the least first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Need {
    Nothing,
    /// What only an owner may delete, or counts for a project.
    Tidying,
    /// To be woken, or to be deleted at its timeout.
    Duty,
}

pub(super) struct Sleepers {
    local: Arc<LocalIncarnation>,
    /// What the records that this host has read need, each with the stamp of its row.
    needs: Mutex<BTreeMap<Name, (Position, Need)>>,
}

impl Sleepers {
    pub fn new(local: Arc<LocalIncarnation>) -> Self {
        Self { local, needs: Mutex::default() }
    }

    /// The least need for which an orphan is claimed just now.
    pub fn least_need_met(&self) -> Need {
        let orphans = self.local.gossip().unowned();
        if orphans == 0 {
            return Need::Nothing;
        }
        let free = self.local.machines.free_slots_in_fleet();
        if orphans > free {
            // Each slot that a sleeper took would be lost to a machine that is asked for.
            Need::Duty
        } else if orphans == free || orphans <= self.local.host.config.max_sleepers_claimed {
            // A create is told that the fleet is full only once every slot is taken.
            Need::Nothing
        } else {
            Need::Tidying
        }
    }

    /// Of all the `orphans` in this host's own rows, those to see to in the next round.
    pub fn next_batch(&self, mut orphans: Vec<Row>, least: Need) -> Vec<Row> {
        let (mut known, mut kept) = (std::mem::take(&mut *self.needs.lock()), Vec::new());
        orphans.retain(|row| {
            let entry = known.remove_entry(row.name()).filter(|(_, it)| it.0 == row.stamp);
            let is_left = entry.as_ref().is_some_and(|(_, (_, need))| *need < least);
            kept.extend(entry);
            !is_left
        });
        *self.needs.lock() = kept.into_iter().collect();
        if least > Need::Nothing {
            orphans = self.most_pressing_first(orphans);
            orphans.truncate(HOST_SLEEPER_READS_PER_S * RESCUE_ROUND.as_secs() as usize);
        }
        orphans
    }

    /// Puts first those that are likeliest to have a duty. A young sandbox is likelier than an old one.
    pub fn most_pressing_first(&self, mut rows: Vec<Row>) -> Vec<Row> {
        rows.sort_by_cached_key(|row| {
            Reverse(row.machine().map(|it| {
                let was_awake =
                    it.owner.is_some_and(|owner| self.local.gossip().is_awake(owner, row.name()));
                (
                    it.wake_every_s > 0,
                    was_awake,
                    it.settings.idle_timeout_ms == 0,
                    it.created_unix_ms,
                )
            }))
        });
        rows
    }

    /// How fast this host may read records.
    pub fn rate_limit(&self) -> RateLimit {
        let fleet_per_s = FLEET_LOOKUPS_PER_S as usize;
        let sharers =
            self.local.membership.live_hosts().max(fleet_per_s / HOST_SLEEPER_READS_PER_S);
        RateLimit::share(fleet_per_s, sharers, 0)
    }

    /// What the orphan in `row` needs. None if that cannot be told just now, or it is no orphan.
    pub async fn need(&self, row: &Row) -> Option<Need> {
        let known = self.needs.lock().get(row.name()).filter(|it| it.0 == row.stamp).map(|it| it.1);
        if known.is_some() {
            return known;
        }
        // The rescue knows what to do about damage.
        self.read(row).await.unwrap_or_else(|error| error.is_damage().then_some(Need::Duty))
    }

    /// Reads the machine's record, and becomes the author of its row, which must outlast its lease.
    async fn read(&self, row: &Row) -> Result<Option<Need>, FenceError> {
        let (local, log) = (&self.local, &row.key);
        let tail = local.fence.log(log.clone()).tail(Class::Background).await?;
        let Some(tail) = tail.filter(|it| it.record.stamp >= row.stamp) else {
            return Ok(Some(Need::Duty));
        };
        let row = local.replica.observe(log, &tail.record);
        let Some(machine) = tail.record.machine() else { return Ok(None) };
        let mut was_handed_over = false;
        if let Some(owner) = &machine.owner {
            let Some(end) = local.fence.lease_end(owner.id, Class::Background).await? else {
                return Ok(None);
            };
            local.gossip().announce_ended(owner.id);
            was_handed_over = end.is_handed_over();
        }
        let was_woken = local.fence.wakes().after(row.name(), &tail.record).is_some();
        let need = if was_woken || has_duty(machine, local.host.parts.bucket.unix_time_ms()) {
            Need::Duty
        } else if may_need_tidying(machine) || CleanupDue::of(log, &tail.record, None).is_now(local.gossip())
            || !garbage(log, &tail.record, &tail.objects).is_empty()
            // Only the lease shows that it lost nothing, and E2B's saves are refused after a loss.
            || was_handed_over && machine.profile.purpose.is_sandbox()
        {
            Need::Tidying
        } else {
            Need::Nothing
        };
        self.needs.lock().insert(row.name().clone(), (row.stamp, need));
        local.gossip().publish(row);
        Ok(Some(need))
    }
}

fn has_duty(machine: &Machine, now_unix_ms: u64) -> bool {
    let is_pending = |timeout_unix_ms| {
        now_unix_ms < timeout_unix_ms
            || machine.profile.on_timeout == OnTimeout::Delete
            || machine.imported_unix_ms().is_some()
    };
    machine.keeps_running
        || machine.profile.wake_every_s > 0
        || machine.profile.timeout_unix_ms.is_some_and(is_pending)
}

fn may_need_tidying(machine: &Machine) -> bool {
    machine.profile.project.is_some()
        || machine.settings.volume.is_some()
        || !machine.held.is_empty()
        || crate::machine::superseded::next_expiry_unix_ms(machine).is_some()
}
