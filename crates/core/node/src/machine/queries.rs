//! What the rest of the host can ask about its machines. Nothing here disturbs an actor, or starts one.

use std::sync::Arc;

use roost_fence::record::Record;
use roost_types::tuning::SHORT_PAUSE;
use roost_types::{Drivers, Instant, Life, LogName, Name, Position, Row};

use super::dormant::{CleanupDue, Dormant, Storage};
use super::phase::{Next, Phase};
use super::status::Status;
use super::superseded;
use super::table::{HostPhase, Inner, Machines};
use crate::calls::{Detail, FreeSlots, Report};

impl Inner {
    /// The machines that are not dormant.
    fn active(&self) -> impl Iterator<Item = (&Name, Status)> {
        let actors = self.actors.iter().filter(|(name, _)| !self.dormant.contains_key(*name));
        actors.map(|(name, handle)| (name, handle.status.get()))
    }
}

/// A machine in the table.
enum Entry {
    Active(Status),
    Dormant(Arc<Dormant>),
}

impl Entry {
    fn unpack(self) -> Status {
        match self {
            Self::Active(status) => status,
            Self::Dormant(it) => {
                let record = Some(Arc::new(it.writer.last()));
                Status { record, suspended_in: it.suspended_in, ..Status::default() }
            }
        }
    }
}

impl Machines {
    /// Whether `record` names the host's latest incarnation as the owner.
    fn is_claimed(&self, record: &Record) -> bool {
        let owner = record.machine().and_then(|machine| machine.owner.as_ref());
        owner.is_some_and(|owner| owner.id == self.services.lease.read().incarnation().id)
    }

    /// Whether the replica shows that another host has written to the log of `name` after `record`,
    /// or this host has resigned so that another should.
    pub(super) fn is_superseded(&self, name: &Name, record: &Record) -> bool {
        let owner = record.machine().and_then(|machine| Some(machine.owner.as_ref()?.id));
        // A later row may be of this host's own commit, whose answer has yet to come. A takeover's
        // row names another owner, so while the row names this one, only the fence can tell.
        let is_anothers = |row: Row| {
            let named = row.machine().and_then(|machine| machine.owner);
            let claimant = || self.status(name).and_then(|status| status.claimant);
            let is_ours = named == owner || named.is_some() && named == claimant();
            row.stamp > record.position && !is_ours
        };
        owner.is_some_and(|owner| self.has_given_up(owner))
            || self.gossip().get(&LogName::machine(name)).is_some_and(is_anothers)
    }

    fn entry(&self, name: &Name) -> Option<Entry> {
        let inner = self.inner.lock();
        match inner.dormant.get(name) {
            Some((dormant, _)) => Some(Entry::Dormant(dormant.clone())),
            None => Some(Entry::Active(inner.actors.get(name)?.status.get())),
        }
    }

    pub fn record(&self, name: &Name) -> Option<Arc<Record>> {
        self.entry(name)?.unpack().record
    }

    /// The last commit of the machine's volume, if this host has claimed one.
    pub fn record_of_volume(&self, name: &Name) -> Option<Arc<Record>> {
        match self.entry(name)? {
            Entry::Active(status) => Some(status.volume.upgrade()?.record()),
            Entry::Dormant(it) => Some(it.volume.as_ref()?.last().into()),
        }
    }

    /// Whether this host still has the machine's state. Unlike [`Machines::owns`] this takes no
    /// hint from the replica.
    pub fn has_state_of(&self, name: &Name) -> bool {
        self.dormant(name).is_some() || self.record(name).is_some()
    }

    /// Whether this host owns the machine, or did under an earlier lease and may yet keep it.
    pub fn owns(&self, name: &Name) -> bool {
        let record = match self.entry(name) {
            Some(Entry::Dormant(it)) if it.lease.is_live() => return true,
            entry => entry.and_then(|it| it.unpack().record),
        };
        record.is_some_and(|it| self.is_claimed(&it) || !self.is_superseded(name, &it))
    }

    /// Whether this host has the machine from an earlier lease, and has yet to claim it again.
    pub fn is_unclaimed(&self, name: &Name) -> bool {
        self.record(name).is_some_and(|record| !self.is_claimed(&record))
    }

    /// What this host can run, if it has a slot to give.
    pub fn vacancy(&self) -> Option<Drivers> {
        (self.free_slots().soon > 0).then_some(self.drivers)
    }

    /// A slot whose machine is not claimed may yet come free, and a host that is being restarted does not
    /// make the fleet full.
    pub fn free_slots(&self) -> FreeSlots {
        let summary = self.summary();
        let (me, inner) = (self.lease().incarnation().id, self.inner.lock());
        let active =
            inner.active().filter_map(|(_, it)| it.record).filter(|it| self.is_claimed(it));
        let dormant = inner.dormant.values().filter(|(it, _)| it.lease.incarnation().id == me);
        let free = |taken| (self.slots as usize).saturating_sub(taken);
        let unclaimed = free(active.count() + dormant.count());
        FreeSlots {
            now: if summary.draining { 0 } else { free(summary.machines as usize) },
            soon: if inner.phase == HostPhase::Draining { 0 } else { unclaimed },
        }
    }

    /// Until when the last attempt to move the machine waited for its requests, if it did.
    pub fn put_off_until(&self, name: &Name) -> Option<Instant> {
        self.status(name)?.put_off_until
    }

    /// Whether the machine's move has waited for its requests after `then`.
    pub fn was_put_off(&self, name: &Name, then: Instant) -> bool {
        self.put_off_until(name) > Some(then)
    }

    /// Whether the machine has a running guest.
    pub fn is_running(&self, name: &Name) -> bool {
        self.status(name).is_some_and(|status| status.gate.is_some())
    }

    /// Whether a guest of the machine is being started.
    pub fn is_starting(&self, name: &Name) -> bool {
        self.status(name).is_some_and(|status| matches!(status.phase, Phase::Starting(..)))
    }

    /// The machine, if this host owns it.
    pub fn report(&self, name: &Name) -> Option<Report> {
        let status = self.entry(name)?.unpack();
        let record = status.record.as_ref().filter(|record| self.is_claimed(record))?;
        let profile = record.machine()?.profile.clone();
        let detail = match status.transition(record.epoch) {
            None if record.machine()?.keeps_running => Detail::ProfileOfRunning(profile),
            Some(transition) => Detail::Transition(profile, transition),
            None => Detail::Profile(profile),
        };
        Some(status.report(name, record, detail))
    }

    /// Waits while the machine is being created or taken over here, but not past `deadline`.
    pub async fn await_arrival(&self, name: &Name, deadline: Instant) {
        let is_arriving = || match self.entry(name) {
            Some(Entry::Active(status)) => {
                status.phase == Phase::Unowned && status.record.is_none()
            }
            _ => false,
        };
        while is_arriving() && self.env.now() + SHORT_PAUSE < deadline {
            self.env.sleep(SHORT_PAUSE).await;
        }
    }

    /// Whether a delete of the machine, or a client's suspend, is being carried out here.
    pub fn is_stopping(&self, name: &Name) -> bool {
        self.status(name).is_some_and(|status| status.phase.is_stopping())
    }

    /// What the machine has printed, if this host owns it.
    pub fn console(&self, name: &Name, life: Life) -> Option<roost_driver::Console> {
        let record = self.record(name).filter(|record| self.is_claimed(record))?;
        let is_of_life = |it: &Record| it.machine().is_some_and(|it| it.life().unmarked() == life);
        let show = |printed: Option<roost_driver::Console>, exposure: &superseded::Exposure| {
            printed.map_or(Some(Default::default()), |it| exposure.show().then_some(it))
        };
        let inner = self.inner.lock();
        // The name may have passed to another user's machine since, so the record is looked at again.
        if let Some((dormant, _)) = inner.dormant.get(name) {
            let is_same = dormant.position == record.position && is_of_life(&record);
            return is_same.then(|| show(dormant.console.clone(), &dormant.exposure))?;
        }
        let board = &inner.actors.get(name)?.status;
        board
            .last_commit
            .lock()
            .as_deref()
            .filter(|it| is_of_life(it))
            .and_then(|_| show(board.console.copy(), &board.exposure.lock()))
    }

    /// Each machine that this host owns or has yet to claim again: its name, the position of its last
    /// commit, and whether it is in use. This grows with the sleepers, so no periodic task calls it.
    pub fn owned(&self) -> Vec<(Name, Position, bool)> {
        let inner = self.inner.lock();
        let active = inner.active().filter_map(|(name, status)| {
            Some((name.clone(), status.record.as_ref()?.position, status.is_in_use()))
        });
        let dormant =
            inner.dormant.iter().map(|(name, (it, _))| (name.clone(), it.position, false));
        active.chain(dormant).collect()
    }

    /// The machines that are awake.
    pub fn awake(&self) -> Vec<Name> {
        self.names_where(|it| it.record.is_some() && it.is_awake())
    }

    pub(super) fn names_where(&self, holds: impl Fn(&Status) -> bool) -> Vec<Name> {
        self.inner.lock().active().filter(|it| holds(&it.1)).map(|it| it.0.clone()).collect()
    }

    /// The machines that may have a share to release, or a pin to narrow.
    pub fn due_for_fork_cleanup(&self) -> Vec<Name> {
        let mut dormant = Vec::from_iter(
            self.inner
                .lock()
                .dormant
                .iter()
                .filter(|(_, (it, _))| !matches!(it.fork_cleanup, CleanupDue::Never))
                .map(|(name, (it, _))| (name.clone(), it.clone())),
        );
        dormant.retain(|(_, it)| it.fork_cleanup.is_now(self.gossip()));
        let mut names = self.names_where(|it| it.record.is_some());
        names.extend(dormant.into_iter().map(|(name, _)| name));
        names
    }

    /// The machines that have kept something for a superseded guest for long enough.
    pub fn due_to_expire(&self, now_unix_ms: u64) -> Vec<Name> {
        let is_due = |at_unix_ms: Option<u64>| at_unix_ms.is_some_and(|it| it <= now_unix_ms);
        let mut names = self.names_where(|it| {
            is_due(it.record.as_ref().and_then(|it| superseded::next_expiry_unix_ms(it.machine()?)))
        });
        let inner = self.inner.lock();
        let dormant = inner.dormant.iter().filter(|(_, (it, _))| is_due(it.next_expiry_unix_ms));
        names.extend(dormant.map(|(name, _)| name.clone()));
        names
    }

    /// What each of this host's machines holds in the bucket.
    pub fn storage(&self) -> Vec<Storage> {
        let inner = self.inner.lock();
        let mut all = Vec::from_iter(inner.dormant.values().map(|(it, _)| it.storage));
        let active =
            Vec::from_iter(inner.active().map(|(name, it)| (LogName::machine(name), it.record)));
        drop(inner);
        all.extend(
            active.iter().filter_map(|(log, it)| Some(Storage::of(log, it.as_ref()?.machine()?))),
        );
        all
    }

    /// The machines whose state would go back if this host ended now.
    pub fn unsaved(&self) -> Vec<Name> {
        let deleting = Phase::Ended(Next::Tombstone { drops_state: true });
        self.names_where(|it| it.record.is_some() && it.is_awake() || it.phase == deleting)
    }

    /// Waits for the machines that are being created, taken over, released or deleted. Each of those
    /// holds a slot, but is not counted as owned.
    pub async fn await_transfers(&self) {
        while self.summary().machines as usize > self.owned().len() {
            self.env.sleep(SHORT_PAUSE).await;
        }
    }

    /// The machines whose guests are frozen.
    pub fn frozen(&self) -> Vec<Name> {
        self.names_where(|it| it.is_frozen)
    }

    pub fn count_dormant(&self) -> usize {
        self.inner.lock().dormant.len()
    }
}
