//! How much a host's root disks may hold that is not uploaded. There is no I/O here.
//!
//! A write to a root disk is acknowledged at once, and must be in the bucket within a minute. So the
//! disks may together hold only what the host has landed in the last two seconds. Well before that
//! the fullest are asked to upload, and their own pages then show what the link carries.
//!
//! A link may fall at any moment, so one disk holds no more than the narrowest would carry in time. That
//! slows its writes. So it does not apply while a save, and perhaps the host's exit, waits for them.
//!
//! In an outage no budget would make a write land in time, and machines are to go on answering. So it
//! is lifted while the bucket fails uploads, unless the link has lately shown how little it carries.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use roost_types::Instant;
use tokio::sync::Notify;

use super::Conditions;
use super::landed::Landed;
use crate::tuning::uploads::{
    BUDGET_TIME, DISK_STUCK_AFTER, FULL_LINK_LASTS, MAX_BUDGET_PAGES, MAX_DISK_PAGES,
    MIN_BUDGET_PAGES, QUIET_DISK_PAGES, QUIET_RESERVE_PAGES,
};

pub(super) type DiskId = u64;
/// Tells the logs of machines and volumes apart.
pub(super) type LogId = u64;

#[derive(Clone, Copy, PartialEq)]
enum Standing {
    Unasked,
    /// It was asked to upload then, and has not since.
    Asked(Instant),
    /// That was long ago, so the other disks do not count what it holds.
    Stuck,
    /// The bucket is failing its machine's entries. That is an outage, for this disk at least.
    Failing,
}

/// Whose entries the bucket has failed since it last took anything.
#[derive(Clone, Copy, Default, PartialEq)]
enum Failures {
    #[default]
    None,
    Of(LogId),
    /// Of several logs, or it has fallen silent. That is an outage.
    OfMany,
}

/// A disk that holds some pages.
struct Holder {
    pages: usize,
    standing: Standing,
    asked: Arc<Notify>,
}

/// Whether a write may go ahead.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Room {
    /// It may, before any that are waiting.
    Reserved,
    /// It may, after those that are waiting.
    Shared,
    /// The host's disks hold too much.
    NoneOnHost,
    /// Its own disk alone holds too much.
    NoneOnDisk,
}

#[derive(Default)]
pub(super) struct Budget {
    landed: Landed,
    landed_at: Instant,
    failures: Failures,
    /// When something last landed over a full link, and the limit at that time.
    last_full: Option<(Instant, usize)>,
    holders: BTreeMap<DiskId, Holder>,
    /// The holders that have not been asked to upload, by size.
    unasked: BTreeSet<(usize, DiskId)>,
    unasked_pages: usize,
    asked_pages: usize,
    /// The disks whose guests are making a sync that is waited for.
    pub awaited: BTreeSet<DiskId>,
}

impl Budget {
    pub fn note_landed(&mut self, bytes: usize, conditions: &Conditions) {
        self.landed.record(bytes, conditions.now);
        (self.landed_at, self.failures) = (conditions.now, Failures::None);
        if conditions.link.is_full {
            self.last_full = Some((conditions.now, self.limit(conditions)));
        }
    }

    /// Notes that the bucket has failed a write to `log`, whose machine may have a root `disk`.
    pub fn note_failure(&mut self, log: LogId, disk: Option<DiskId>) {
        let is_alone = [Failures::None, Failures::Of(log)].contains(&self.failures);
        self.failures = if is_alone { Failures::Of(log) } else { Failures::OfMany };
        if let Some(disk) = disk.filter(|disk| self.holders.contains_key(disk)) {
            self.set_standing(disk, Standing::Failing);
        }
    }

    /// How many pages the disks may hold.
    pub fn limit(&self, conditions: &Conditions) -> usize {
        let landed = self.landed.pages_within(conditions.stretch(BUDGET_TIME), conditions.now);
        landed.clamp(MIN_BUDGET_PAGES, MAX_BUDGET_PAGES)
    }

    /// How many they do hold, apart from those that are stuck.
    pub fn pages(&self) -> usize {
        self.unasked_pages + self.asked_pages
    }

    pub fn room_for(&self, disk: DiskId, pages: usize, conditions: &Conditions) -> Room {
        let holder = self.holders.get(&disk);
        let own = pages + holder.map_or(0, |holder| holder.pages);
        let (all, mut limit) = (pages + self.pages(), self.limit(conditions));
        let is_outage = self.failures == Failures::OfMany
            || holder.is_some_and(|holder| holder.standing == Standing::Failing);
        if is_outage {
            match self.last_full.filter(|(at, _)| conditions.now - *at < FULL_LINK_LASTS) {
                Some((_, limit_then)) => limit = limit.max(limit_then),
                None if own <= MAX_BUDGET_PAGES => return Room::Reserved,
                None => return Room::NoneOnDisk,
            }
        }
        // A bucket that has fallen silent may be away, or only behind a narrow link.
        let has_reserve = all <= limit + QUIET_RESERVE_PAGES || conditions.link.is_silent;
        if own <= QUIET_DISK_PAGES && has_reserve {
            Room::Reserved
        } else if own > limit || own > MAX_DISK_PAGES && !is_outage && !self.awaited.contains(&disk)
        {
            Room::NoneOnDisk
        } else if all > limit {
            Room::NoneOnHost
        } else {
            assert!(all <= MAX_BUDGET_PAGES, "the disks that are not quiet keep to the budget");
            Room::Shared
        }
    }

    /// Notes how many `pages` a disk holds after a write. It will be `asked` when it is to upload.
    pub fn note_written(&mut self, disk: DiskId, pages: usize, asked: &Arc<Notify>) {
        let standing = self.remove(disk).map_or(Standing::Unasked, |holder| holder.standing);
        self.insert(disk, Holder { pages, standing, asked: asked.clone() });
    }

    /// Notes that an entry of a disk's machine has landed, so that it is in no outage.
    pub fn note_recovered(&mut self, disk: DiskId) {
        if self.holders.get(&disk).is_some_and(|holder| holder.standing == Standing::Failing) {
            self.set_standing(disk, Standing::Unasked);
        }
    }

    /// Notes how many it holds after an upload, which is all that was asked of it.
    pub fn note_uploaded(&mut self, disk: DiskId, pages: usize) {
        if let Some(holder) = self.remove(disk) {
            self.insert(disk, Holder { pages, standing: Standing::Unasked, ..holder });
        }
    }

    pub fn is_asked(&self, disk: DiskId) -> bool {
        self.holders
            .get(&disk)
            .is_some_and(|holder| matches!(holder.standing, Standing::Asked(_) | Standing::Stuck))
    }

    /// Asks the fullest disks to upload, until the others hold half of what they may, alone and together.
    pub fn ask_for_uploads(&mut self, conditions: &Conditions) {
        if self.unasked_pages <= MIN_BUDGET_PAGES / 2 || self.failures == Failures::OfMany {
            return;
        }
        let most = self.limit(conditions) / 2;
        while let Some(&(pages, fullest)) = self.unasked.last()
            && (self.unasked_pages > most || pages > MAX_DISK_PAGES / 2)
        {
            self.set_standing(fullest, Standing::Asked(conditions.now)).asked.notify_one();
        }
    }

    /// Stops counting the disks that do not upload though the link has room. If the bucket has
    /// answered nothing in that time, not even the lease, it is away.
    pub fn write_off_stuck(&mut self, conditions: &Conditions) {
        let is_late = |at: Instant| conditions.now - at > conditions.stretch(DISK_STUCK_AFTER);
        let is_stuck =
            |holder: &Holder| matches!(holder.standing, Standing::Asked(at) if is_late(at));
        if conditions.link.is_silent
            && is_late(self.landed_at)
            && self.holders.values().any(is_stuck)
        {
            self.failures = Failures::OfMany;
        }
        if self.asked_pages > 0 && !conditions.link.is_queueing {
            let stuck = self.holders.iter().filter(|(_, holder)| is_stuck(holder));
            for disk in stuck.map(|(disk, _)| *disk).collect::<Vec<_>>() {
                self.set_standing(disk, Standing::Stuck);
            }
        }
    }

    fn set_standing(&mut self, disk: DiskId, standing: Standing) -> &Holder {
        let holder = self.remove(disk).expect("only a holder has a standing");
        self.insert(disk, Holder { standing, ..holder });
        &self.holders[&disk]
    }

    fn remove(&mut self, disk: DiskId) -> Option<Holder> {
        let holder = self.holders.remove(&disk)?;
        self.unasked.remove(&(holder.pages, disk));
        match holder.standing {
            Standing::Unasked => self.unasked_pages -= holder.pages,
            Standing::Asked(_) => self.asked_pages -= holder.pages,
            Standing::Stuck | Standing::Failing => {}
        }
        Some(holder)
    }

    fn insert(&mut self, disk: DiskId, holder: Holder) {
        match holder.standing {
            _ if holder.pages == 0 => return,
            Standing::Unasked => {
                self.unasked.insert((holder.pages, disk));
                self.unasked_pages += holder.pages;
            }
            Standing::Asked(_) => self.asked_pages += holder.pages,
            Standing::Stuck | Standing::Failing => {}
        }
        self.holders.insert(disk, holder);
    }
}

#[cfg(test)]
mod tests {
    use roost_store::LinkState;
    use roost_types::PAGE_BYTES;

    use super::super::tests::{FULL, at};
    use super::*;

    const MIB: usize = crate::tuning::uploads::WRITE_PIECE_PAGES;

    /// Disks that hold so many MiB, numbered from 0.
    fn holding(mib: &[usize]) -> Budget {
        let mut budget = Budget::default();
        (0..)
            .zip(mib)
            .for_each(|(disk, mib)| budget.note_written(disk, mib * MIB, &Arc::default()));
        budget
    }

    #[test]
    fn an_unknown_link_is_trusted_with_the_least_budget_and_a_wide_one_only_while_it_is_seen() {
        let mut budget = holding(&[5, 3]);
        assert_eq!(budget.room_for(1, MIB, &at(0, FULL)), Room::NoneOnHost);
        budget.note_landed(20 * MIB * PAGE_BYTES, &at(1, FULL));
        assert_eq!(budget.room_for(1, MIB, &at(3, FULL)), Room::Shared);
        assert_eq!(budget.room_for(1, MIB, &at(4, FULL)), Room::NoneOnHost);
    }

    /// L1063.
    #[test]
    fn one_disk_is_bounded_on_a_wide_link_unless_it_is_awaited() {
        let (mut budget, now) = (holding(&[48, 24]), at(0, LinkState::default()));
        budget.note_landed(500 * MIB * PAGE_BYTES, &now);
        budget.ask_for_uploads(&now);
        let states = [0, 1].map(|disk| (budget.room_for(disk, MIB, &now), budget.is_asked(disk)));
        assert_eq!(states, [(Room::NoneOnDisk, true), (Room::Shared, false)]);
        budget.awaited.insert(0);
        assert_eq!(budget.room_for(0, MIB, &now), Room::Shared);
    }

    #[test]
    fn a_quiet_disk_has_a_reserve_which_only_an_outage_extends() {
        assert_eq!(holding(&[8]).room_for(1, 1, &at(0, FULL)), Room::Reserved);
        assert_eq!(holding(&[8, 2]).room_for(2, 1, &at(0, FULL)), Room::NoneOnHost);
        let outage = at(0, LinkState { is_silent: true, ..FULL });
        assert_eq!(holding(&[8, 2]).room_for(2, 1, &outage), Room::Reserved);
        assert_eq!(holding(&[8, 2]).room_for(1, 1, &outage), Room::NoneOnHost);
    }

    #[test]
    fn failures_lift_the_budget_of_their_own_disk_and_in_an_outage_of_all() {
        let (mut budget, now) = (holding(&[8, 8]), at(0, LinkState::default()));
        let rooms = |budget: &Budget| [0, 1].map(|disk| budget.room_for(disk, MIB, &now));
        budget.note_failure(10, Some(0));
        assert_eq!(rooms(&budget), [Room::Reserved, Room::NoneOnDisk]);
        budget.note_failure(11, None);
        assert_eq!(rooms(&budget), [Room::Reserved; 2]);
        budget.note_landed(0, &now);
        budget.note_recovered(0);
        assert_eq!(rooms(&budget), [Room::NoneOnDisk; 2]);
    }

    #[test]
    fn an_outage_does_not_lift_the_budget_of_a_link_that_was_lately_full() {
        let mut budget = holding(&[8]);
        budget.note_landed(MIB * PAGE_BYTES, &at(0, FULL));
        budget.note_failure(10, Some(0));
        let rooms = [59, 60].map(|second| budget.room_for(0, MIB, &at(second, FULL)));
        assert_eq!(rooms, [Room::NoneOnDisk, Room::Reserved]);
    }

    #[test]
    fn the_fullest_disks_are_asked_to_upload_until_the_rest_hold_half_of_the_budget() {
        let mut budget = holding(&[1, 3, 2, 1]);
        budget.ask_for_uploads(&at(0, FULL));
        assert_eq!([0, 1, 2, 3].map(|disk| budget.is_asked(disk)), [false, true, false, false]);
        budget.note_uploaded(1, 0);
        assert_eq!((budget.is_asked(1), budget.pages()), (false, 4 * MIB));
    }

    #[test]
    fn a_disk_that_cannot_upload_holds_up_its_own_writes_but_not_its_neighbours() {
        let mut budget = holding(&[8]);
        budget.ask_for_uploads(&at(0, FULL));
        budget.write_off_stuck(&at(9, FULL));
        assert_eq!(budget.room_for(1, MIB, &at(9, FULL)), Room::NoneOnHost);
        let with_room = at(9, LinkState::default());
        budget.write_off_stuck(&with_room);
        let rooms = [0, 1].map(|disk| budget.room_for(disk, MIB, &with_room));
        assert_eq!(rooms, [Room::NoneOnDisk, Room::Shared]);
    }
}
