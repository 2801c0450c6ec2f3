//! What must hold in every state, and what must be seen in some so that this means anything.

use stateright::Property;

use crate::host::{Host, SetAside};
use crate::record::{Birth, Deeds, Machine, Name, Record, Share, State};
use crate::{Fleet, Safeguard, World};

const MACHINES: [Name; 3] = [Name::A, Name::B, Name::C];

/// What clients have been told, and what has been seen to go wrong.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Ledger {
    acknowledged: [Deeds; 4],
    /// The latest share that an owner has handed out for a fork.
    pub offered: Option<Share>,
    /// The last machine with a volume whose tombstone has been cleared.
    pub cleared_holder: Option<Birth>,
    pub told_of_the_volumes_tombstone: bool,
    pub resumed_with_other_disks: bool,
    pub has_thawed: bool,
    pub has_overtaken: bool,
    pub thawed_another_state: bool,
    pub refused_a_birth_that_landed: bool,
    pub refused_the_owners_volume: bool,
    pub killed_needlessly: bool,
    /// The latest guest that a host offers to its machine's owner.
    pub set_aside: Option<SetAside>,
    /// The latest epoch of which anybody has seen an effect.
    pub seen_epoch: u8,
    pub has_kept_superseded: bool,
    pub has_taken_back: bool,
    pub undid_what_was_seen: bool,
}

impl Ledger {
    pub fn acknowledge(&mut self, log: Name, deeds: Deeds) {
        self.acknowledged[log as usize] |= deeds;
    }
}

/// Something that must hold in every state.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Promise {
    /// At most one host would release an answer for a name. This needs good clocks.
    OneAnsweringOwner,
    /// That host has the latest epoch and every acknowledged volume write. This needs them too.
    NoStaleAnswer,
    /// The end of each log is built on every acknowledged birth, commit and volume write.
    NothingAcknowledgedIsLost,
    /// Every pack that a living machine or volume refers to is there, and nobody means to delete
    /// it.
    NoNeededPackIsDeleted,
    /// A living machine with a volume is the holder in that volume's record.
    OneMachinePerVolume,
    /// The bucket never refuses a volume write from the host that owns the machine.
    OwnerKeepsItsVolume,
    /// A second claim is refused only if another host has written to the log.
    NoNeedlessKill,
    /// An owner restores a superseded guest unasked only if nobody has seen a later epoch.
    NothingSeenIsUndone,
    /// Memory is resumed only with the root disk and the volume that it was saved with.
    MemoryOnlyWithItsDisks,
    /// A thaw gives what a resume of the owner's last commit would, in the epoch of the freeze.
    ThawIsAResume,
    /// A creator that is told that it lost the name has not created the machine.
    RefusedCreateHadNoEffect,
    /// One call makes one machine, however many hosts it went to. So what was deleted stays so.
    OneBirthPerCall,
    /// If the volume is deleted, the replicas have been told, or the index will lead an audit
    /// there.
    DeletedVolumeIsFound,
    /// Once a machine's tombstone is cleared, it has no garbage in its volume that nobody means to
    /// delete.
    ClearedTombstoneLeavesNothing,
}

impl Promise {
    pub(crate) const ON_ANSWERS: [Self; 2] = [Self::OneAnsweringOwner, Self::NoStaleAnswer];
    pub(crate) const ON_STORED_DATA: [Self; 12] = [
        Self::NothingAcknowledgedIsLost,
        Self::NoNeededPackIsDeleted,
        Self::OneMachinePerVolume,
        Self::OwnerKeepsItsVolume,
        Self::NoNeedlessKill,
        Self::NothingSeenIsUndone,
        Self::MemoryOnlyWithItsDisks,
        Self::ThawIsAResume,
        Self::RefusedCreateHadNoEffect,
        Self::OneBirthPerCall,
        Self::DeletedVolumeIsFound,
        Self::ClearedTombstoneLeavesNothing,
    ];

    pub(crate) fn property(self) -> Property<World> {
        match self {
            Self::OneAnsweringOwner => Property::always("one answering owner", one_answering_owner),
            Self::NoStaleAnswer => Property::always("no stale answer", no_stale_answer),
            Self::NothingAcknowledgedIsLost => {
                Property::always("nothing acknowledged is lost", |_, fleet: &Fleet| {
                    MACHINES.into_iter().chain([Name::Volume]).all(|log| {
                        let kept = fleet.bucket.last(log).map_or(0, |last| last.deeds);
                        fleet.ledger.acknowledged[log as usize] & !kept == 0
                    })
                })
            }
            Self::NoNeededPackIsDeleted => {
                Property::always("no needed pack is deleted", no_needed_pack_is_deleted)
            }
            Self::OneMachinePerVolume => {
                Property::always("one machine per volume", |_, fleet: &Fleet| {
                    let volume = fleet.bucket.last(Name::Volume).and_then(|last| last.volume());
                    let holder = volume.and_then(|volume| volume.holder);
                    living(fleet)
                        .all(|machine| !machine.has_volume || holder == Some(machine.birth))
                })
            }
            Self::OwnerKeepsItsVolume => {
                Property::always("an owner keeps its volume", |_, fleet: &Fleet| {
                    !fleet.ledger.refused_the_owners_volume
                })
            }
            Self::NoNeedlessKill => Property::always("no needless kill", |_, fleet: &Fleet| {
                !fleet.ledger.killed_needlessly
            }),
            Self::NothingSeenIsUndone => {
                Property::always("nothing seen is undone", |_, fleet: &Fleet| {
                    !fleet.ledger.undid_what_was_seen
                })
            }
            Self::MemoryOnlyWithItsDisks => {
                Property::always("memory only with its disks", |_, fleet: &Fleet| {
                    !fleet.ledger.resumed_with_other_disks
                })
            }
            Self::ThawIsAResume => Property::always("a thaw is a resume", |_, fleet: &Fleet| {
                !fleet.ledger.thawed_another_state
            }),
            Self::RefusedCreateHadNoEffect => {
                Property::always("a refused create had no effect", |_, fleet: &Fleet| {
                    !fleet.ledger.refused_a_birth_that_landed
                })
            }
            Self::OneBirthPerCall => Property::always("one birth per call", one_birth_per_call),
            Self::DeletedVolumeIsFound => {
                Property::always("a deleted volume is found", deleted_volume_is_found)
            }
            Self::ClearedTombstoneLeavesNothing => Property::always(
                "a cleared tombstone leaves nothing",
                cleared_tombstone_leaves_nothing,
            ),
        }
    }
}

/// The record and the volume of each host that would release an answer now.
fn answering(world: &World, fleet: &Fleet) -> impl Iterator<Item = (Record, Option<Deeds>)> {
    let checks = world.upholds(Safeguard::LeaseCheck);
    let is_own_claim = world.upholds(Safeguard::AnswerUnderTheClaim);
    let is_ready = |host: &&Host| host.is_open && host.volume.is_none_or(|it| it.is_claimed());
    fleet.hosts.iter().filter(is_ready).filter_map(move |host| {
        let record = host.owned?;
        let lease = host.new_lease.filter(|_| !is_own_claim).or(record.machine()?.owner)?;
        let may_answer = fleet.leases[usize::from(lease)].is_live() || !checks;
        may_answer.then_some((record, host.volume.map(|volume| volume.contents)))
    })
}

fn living(fleet: &Fleet) -> impl Iterator<Item = Machine> {
    MACHINES.into_iter().filter_map(|log| fleet.bucket.last(log)?.machine())
}

fn one_answering_owner(world: &World, fleet: &Fleet) -> bool {
    let owners = |log| answering(world, fleet).filter(|(record, _)| record.key.log == log).count();
    MACHINES.into_iter().all(|log| owners(log) <= 1)
}

fn no_stale_answer(world: &World, fleet: &Fleet) -> bool {
    let written = fleet.ledger.acknowledged[Name::Volume as usize];
    answering(world, fleet).all(|(record, volume)| {
        let is_current = |last: Record| last.epoch == record.epoch && last.has_writer();
        fleet.bucket.last(record.key.log).is_some_and(is_current)
            && volume.is_none_or(|contents| written & !contents == 0)
    })
}

fn no_needed_pack_is_deleted(_: &World, Fleet { bucket, .. }: &Fleet) -> bool {
    let tails = MACHINES.into_iter().chain([Name::Volume]).filter_map(|log| bucket.last(log));
    tails.flat_map(|tail| tail.packs()).all(|pack| {
        bucket.get(pack).is_some_and(|entry| !entry.is_fence)
            && !bucket.delete_queue.contains(&pack)
    })
}

fn one_birth_per_call(_: &World, Fleet { bucket, .. }: &Fleet) -> bool {
    let is_birth = |entry: &&Record| {
        entry.birth().is_some_and(|birth| birth.is_copy && birth.key == entry.key)
    };
    bucket.entries.iter().filter(is_birth).count() <= 1
}

fn deleted_volume_is_found(_: &World, Fleet { bucket, ledger, .. }: &Fleet) -> bool {
    let tombstone = bucket.last(Name::Volume).filter(|last| last.volume().is_none());
    ledger.told_of_the_volumes_tombstone
        || tombstone.is_none_or(|it| bucket.intents.contains(&it.key))
}

fn cleared_tombstone_leaves_nothing(_: &World, Fleet { bucket, ledger, .. }: &Fleet) -> bool {
    let Some(cleared) = ledger.cleared_holder else { return true };
    let entries = || bucket.entries.iter().filter(|entry| entry.key.log == Name::Volume);
    let last_holder = entries().filter_map(|entry| entry.volume()?.holder).next_back();
    // The next holder sweeps the volume for itself, and so does whoever deletes it.
    let tail = entries().next_back().and_then(Record::volume);
    let Some(tail) = tail.filter(|_| last_holder == Some(cleared)) else { return true };
    entries()
        .all(|it| it.is_fence || tail.data == Some(it.key) || bucket.delete_queue.contains(&it.key))
}

/// Something that a world is there to bring about.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Sight {
    /// A host answers for a machine while another still believes that it owns it.
    Rescue,
    /// A guest answers after its machine and its volume have been claimed again.
    KeptGuest,
    /// A guest whose machine was taken has become a checkpoint.
    KeptSuperseded,
    /// Such a guest has been restored unasked.
    TakenBack,
    /// A guest has been thawed.
    Thawed,
    /// A capture has been committed after a later root disk.
    Overtaken,
    /// Two hosts answer for one machine, as they can with wrong clocks.
    TwoOwners,
    /// A host answers from memory that another host saved.
    ResumeElsewhere,
    /// A claim has landed at a position that had been collected.
    DoomedClaim,
    /// A write that timed out is still on its way when its position has been used and collected.
    LateWrite,
    /// A tombstone stands where a birth was to go.
    AbortedBirth,
    /// A name is in its second life.
    ReusedName,
    /// A machine has written to a volume that another had written to.
    MovedVolume,
    /// A machine lives on the packs of one that has been deleted.
    OrphanedFork,
    /// A pack that was shared for a fork has been deleted.
    CollectedShare,
    /// A deleted machine's tombstone has been cleared, and its volume is free with its writes.
    FreedVolume,
    /// An audit has found the volume's tombstone, and removed the intent record.
    AuditedVolume,
    /// An entry has been redacted.
    Redaction,
}

impl Sight {
    pub(crate) fn property(self) -> Property<World> {
        type Condition = fn(&World, &Fleet) -> bool;
        let (name, condition): (_, Condition) = match self {
            Self::Rescue => ("a rescue", |world, fleet| {
                let believers = || fleet.hosts.iter().filter_map(|host| host.owned);
                answering(world, fleet).any(|(new, _)| {
                    believers().any(|old| old.key.log == new.key.log && old.epoch < new.epoch)
                })
            }),
            Self::KeptGuest => ("a guest that is kept", has_kept_guest),
            Self::KeptSuperseded => ("a superseded guest", |_, it| it.ledger.has_kept_superseded),
            Self::TakenBack => ("a guest that is taken back", |_, it| it.ledger.has_taken_back),
            Self::Thawed => ("a thaw", |_, fleet| fleet.ledger.has_thawed),
            Self::Overtaken => ("an overtaken capture", |_, fleet| fleet.ledger.has_overtaken),
            Self::TwoOwners => ("two owners", |world, fleet| !one_answering_owner(world, fleet)),
            Self::ResumeElsewhere => ("a resume elsewhere", |world, fleet| {
                answering(world, fleet).any(|(record, volume)| {
                    let resume = record.machine().and_then(|machine| machine.saved.resume);
                    record.is_fence && resume.is_some_and(|r| r.saved_with.1 == volume.unwrap_or(0))
                })
            }),
            Self::DoomedClaim => ("a doomed claim", |_, Fleet { bucket, .. }| {
                bucket
                    .entries
                    .iter()
                    .any(|entry| entry.is_fence && bucket.delete_queue.contains(&entry.key))
            }),
            Self::LateWrite => ("a late write", |_, Fleet { bucket, .. }| {
                let is_collected =
                    |key| bucket.delete_queue.contains(&key) && bucket.get(key).is_none();
                bucket.late.iter().any(|late| !late.is_fence && is_collected(late.key))
            }),
            Self::AbortedBirth => ("a aborted birth", |_, Fleet { bucket, .. }| {
                let is_bare =
                    |e: &Record| e.key.log != Name::Volume && e.state == State::Tombstone(None);
                bucket.entries.iter().any(is_bare)
            }),
            Self::ReusedName => ("a reused name", |_, fleet| {
                let mut tombstones = fleet
                    .bucket
                    .entries
                    .iter()
                    .filter(|entry| matches!(entry.state, State::Tombstone(Some(_))));
                tombstones.any(|tombstone| {
                    living(fleet).any(|machine| machine.birth.key.log == tombstone.key.log)
                })
            }),
            Self::MovedVolume => ("a volume that moved", volume_has_moved),
            Self::OrphanedFork => ("a fork that outlives its parent", |_, fleet| {
                let is_gone = |log| fleet.bucket.last(log).is_some_and(|l| l.machine().is_none());
                living(fleet)
                    .flat_map(|machine| machine.saved.packs())
                    .any(|pack| is_gone(pack.log))
            }),
            Self::CollectedShare => ("a collected share", |_, Fleet { bucket, ledger, .. }| {
                let mut packs = ledger.offered.into_iter().flat_map(|share| share.snapshot.packs());
                packs.any(|pack| bucket.get(pack).is_none())
            }),
            Self::FreedVolume => ("a freed volume", |_, Fleet { bucket, ledger, .. }| {
                let volume = bucket.last(Name::Volume).and_then(|last| last.volume());
                ledger.cleared_holder.is_some()
                    && volume.is_some_and(|it| it.holder.is_none() && it.writes > 0)
            }),
            Self::AuditedVolume => ("an audited volume", |_, Fleet { bucket, ledger, .. }| {
                ledger.told_of_the_volumes_tombstone && bucket.intents.is_empty()
            }),
            Self::Redaction => ("a redaction", |_, Fleet { bucket, .. }| {
                bucket.entries.iter().any(|entry| matches!(entry.state, State::Redacted(_)))
            }),
        };
        Property::sometimes(name, condition)
    }
}

fn has_kept_guest(world: &World, fleet: &Fleet) -> bool {
    answering(world, fleet).any(|(record, _)| {
        let owner = record.machine().and_then(|machine| machine.owner);
        let before = fleet.bucket.entries.iter().find(|entry| entry.next() == record.key);
        let was_its_own =
            before.and_then(Record::machine).is_some_and(|it| it.owner == Some(record.author));
        was_its_own && owner != Some(record.author)
    })
}

fn volume_has_moved(_: &World, Fleet { bucket, .. }: &Fleet) -> bool {
    let volumes = || bucket.entries.iter().filter_map(Record::volume);
    volumes().any(|old| {
        let wrote_more = |new: crate::record::Volume| new.writes > old.writes;
        old.writes > 0 && volumes().any(|new| new.holder != old.holder && wrote_more(new))
    })
}
