//! The bounds. Each world spends its states on one kind of race.

use roost_model::Name::{A, B, C};
use roost_model::Op::*;
use roost_model::Sight::*;
use roost_model::{Clocks, Name, Op, Role, Sight, World};

fn host(name: Name, first: &'static [Op], count: u8, ops: &'static [Op]) -> Role {
    Role { name, first, ops, count }
}

/// With wrong clocks, and one write that times out.
fn world(hosts: &[Role], sights: &'static [Sight]) -> World {
    World {
        hosts: hosts.to_vec(),
        clocks: Clocks::Wrong,
        has_shortcuts: false,
        redacts: false,
        has_slow_listings: false,
        keeps_superseded_guests: false,
        timeouts: 1,
        sights,
        without: None,
    }
}

/// Two leases in fine time, and a machine that passes from one holder to the next.
pub fn leases() -> World {
    let hosts =
        [host(A, &[Create], 0, &[]), host(A, &[], 1, &[TakeOver]), host(A, &[], 1, &[TakeOver])];
    World {
        clocks: Clocks::Good { term: 2, mortal_hosts: 2 },
        timeouts: 0,
        ..world(&hosts, &[Rescue])
    }
}

/// One lease in fine time, which is also listed, slandered by gossip, removed, and ended by its
/// crash monitor, while two hosts want its machine.
pub fn lease_shortcuts() -> World {
    World { clocks: Clocks::Good { term: 3, mortal_hosts: 1 }, has_shortcuts: true, ..leases() }
}

/// Lease, fence, takeover, volume and collection at once: an owner at work, and two who want its
/// machine or its volume.
pub fn failover() -> World {
    let hosts = [
        host(A, &[CreateWithVolume], 2, &[WriteVolume, Sleep, Release, Delete]),
        host(A, &[], 2, &[TakeOver, WriteVolume]),
        host(B, &[], 1, &[CreateWithVolume]),
    ];
    let clocks = Clocks::Good { term: 1, mortal_hosts: 1 };
    World { clocks, ..world(&hosts, &[Rescue, ResumeElsewhere, DoomedClaim, LateWrite]) }
}

/// An owner whose lease has ended claims its machine and its volume again, while another host wants
/// them. The new lease can end too.
pub fn second_claim() -> World {
    let hosts =
        [host(A, &[CreateWithVolume], 2, &[WriteVolume, Reclaim]), host(A, &[], 1, &[TakeOver])];
    let clocks = Clocks::Good { term: 1, mortal_hosts: 1 };
    World { clocks, ..world(&hosts, &[KeptGuest, Rescue]) }
}

/// Second claims among sleeps and collection, while the machine is taken and deleted, and its volume
/// goes to another.
pub fn second_claims_and_collection() -> World {
    let hosts = [
        host(A, &[CreateWithVolume], 2, &[WriteVolume, Sleep, Reclaim]),
        host(A, &[], 2, &[TakeOver, Reclaim, Delete]),
        host(B, &[], 1, &[CreateWithVolume]),
    ];
    world(&hosts, &[KeptGuest, DoomedClaim, LateWrite])
}

/// A guest is set aside with writes to its volume in doubt, while its taker writes, commits and collects.
pub fn superseded_guests() -> World {
    let hosts = [
        host(A, &[CreateWithVolume, Sleep], 2, &[WriteVolume, Sleep, SetAside]),
        host(A, &[], 5, &[TakeOver, WriteVolume, Answer, Sleep, Keep, TakeBack, StopAwaiting]),
    ];
    World { keeps_superseded_guests: true, ..world(&hosts, &[KeptSuperseded, TakenBack]) }
}

/// Its machine moves, is lost again, or is deleted and made anew before that guest has been kept.
pub fn superseded_guests_and_later_owners() -> World {
    let hosts = [
        host(A, &[Create, Sleep], 1, &[SetAside]),
        host(A, &[], 4, &[TakeOver, Answer, Keep, Release, Delete, ClearTombstone(A)]),
        host(A, &[], 3, &[TakeOver, Create, Keep, TakeBack]),
    ];
    let sights = &[KeptSuperseded, TakenBack, ReusedName];
    World { keeps_superseded_guests: true, timeouts: 0, ..world(&hosts, sights) }
}

/// An owner thaws a guest while its lease ends, and claims the machine again or loses it.
pub fn paused_guests() -> World {
    let hosts = [
        host(A, &[CreateWithVolume, Pause], 2, &[Thaw, Evict, Reclaim]),
        host(A, &[], 1, &[TakeOver]),
    ];
    let clocks = Clocks::Good { term: 1, mortal_hosts: 1 };
    World { clocks, timeouts: 0, ..world(&hosts, &[Thawed, KeptGuest, Rescue]) }
}

/// A paused machine is restored, or leaves its host and comes back.
pub fn paused_guests_and_epochs() -> World {
    let ops = &[Pause, Thaw, Evict, WriteVolume, Restore, Release, TakeOver, Reclaim];
    let hosts = [
        host(A, &[CreateWithVolume, Sleep, Checkpoint, Pause], 4, ops),
        host(A, &[], 2, &[TakeOver, WriteVolume, Sleep]),
    ];
    World { timeouts: 0, ..world(&hosts, &[Thawed, ResumeElsewhere]) }
}

/// An owner commits and collects under two takers, who go on to commit if they win.
pub fn rival_takers() -> World {
    let taker = host(A, &[], 2, &[TakeOver, Flush]);
    world(
        &[host(A, &[Create], 3, &[Flush, Release]), taker, taker],
        &[TwoOwners, DoomedClaim, LateWrite],
    )
}

/// One host moves the log on and then takes the machine, while its owner commits and collects, and
/// a rival that has no such row takes it too.
pub fn padding_before_a_takeover() -> World {
    let hosts = [
        host(A, &[Create], 2, &[Flush, Release]),
        host(A, &[], 2, &[Pad, TakeOver]),
        host(A, &[], 2, &[TakeOver, Flush]),
    ];
    World { has_slow_listings: true, timeouts: 0, ..world(&hosts, &[TwoOwners, DoomedClaim]) }
}

/// The log is moved on while its owner's lease ends, and that owner claims the machine again.
pub fn padding_under_a_lease() -> World {
    let hosts = [host(A, &[Create], 2, &[Flush, Reclaim]), host(A, &[], 1, &[Pad])];
    World { clocks: Clocks::Good { term: 1, mortal_hosts: 1 }, ..world(&hosts, &[KeptGuest]) }
}

/// One host adds tombstones and then creates the machine, while a rival that has no such row creates
/// and deletes it.
pub fn padding_before_a_birth() -> World {
    let hosts = [
        host(A, &[], 2, &[Pad, Create]),
        host(A, &[], 4, &[Create, Flush, Delete, ClearTombstone(A)]),
    ];
    world(&hosts, &[AbortedBirth, ReusedName])
}

/// An owner commits, collects and deletes while two takers' listings are under way.
pub fn slow_listings() -> World {
    let hosts = [
        host(A, &[Create], 4, &[Flush, Delete, ClearTombstone(A)]),
        host(A, &[], 2, &[TakeOver, Flush]),
        host(A, &[], 1, &[TakeOver, Create]),
    ];
    World { has_slow_listings: true, timeouts: 0, ..world(&hosts, &[TwoOwners, DoomedClaim]) }
}

/// An owner's tombstone races its own commit, while others take the machine over and use its name.
pub fn a_delete_overtakes_a_commit() -> World {
    let hosts = [
        host(A, &[Create, Flush], 3, &[Flush, Overtake, ClearTombstone(A)]),
        host(A, &[], 2, &[TakeOver, Flush]),
        host(A, &[], 1, &[TakeOver, Create]),
    ];
    world(&hosts, &[DoomedClaim, LateWrite, ReusedName])
}

/// The same while listings are under way, and a fork is made.
pub fn a_delete_overtakes_slowly() -> World {
    let hosts = [
        host(A, &[Create, Flush, Share], 3, &[Flush, Overtake, ClearTombstone(A)]),
        host(A, &[], 2, &[TakeOver, Flush, Create]),
        host(B, &[], 1, &[Fork]),
    ];
    World { has_slow_listings: true, ..world(&hosts, &[DoomedClaim, OrphanedFork]) }
}

/// An owner claims its machine again, and goes on collecting, while a taker's listings are under way.
pub fn slow_listings_and_second_claims() -> World {
    let hosts = [
        host(A, &[Create, Flush], 6, &[Flush, Reclaim, Delete, ClearTombstone(A)]),
        host(A, &[], 2, &[TakeOver, Flush]),
    ];
    World { has_slow_listings: true, timeouts: 0, ..world(&hosts, &[KeptGuest, DoomedClaim]) }
}

/// A volume's writer commits and collects while others list its log, for its machine or another.
pub fn slow_listings_of_a_volume() -> World {
    let hosts = [
        host(A, &[CreateWithVolume, WriteVolume], 4, &[WriteVolume, Reclaim, Delete]),
        host(A, &[], 2, &[TakeOver, WriteVolume]),
        host(B, &[], 1, &[CreateWithVolume]),
    ];
    World { has_slow_listings: true, timeouts: 0, ..world(&hosts, &[MovedVolume, DoomedClaim]) }
}

/// A parent closes and drops its share, or is deleted, while a fork's listing of its log is under way.
pub fn a_fork_lists_slowly() -> World {
    let hosts = [
        host(
            A,
            &[Create, Flush, Share],
            6,
            &[Flush, CloseShare, DropShare, Checkpoint, Delete, ClearTombstone(A)],
        ),
        host(B, &[], 1, &[Fork]),
    ];
    World { has_slow_listings: true, timeouts: 0, ..world(&hosts, &[CollectedShare]) }
}

/// Three owners in a row, each with a guest that writes to the volume.
pub fn stale_volume_owners() -> World {
    let taker = host(A, &[], 2, &[TakeOver, WriteVolume]);
    let hosts = [host(A, &[CreateWithVolume], 2, &[WriteVolume, Sleep]), taker, taker];
    world(&hosts, &[TwoOwners, ResumeElsewhere, DoomedClaim])
}

/// Two hosts want one name, a third wants their volume, and a fourth deletes it.
pub fn rival_creators() -> World {
    let hosts = [
        host(A, &[], 2, &[CreateWithVolume, Delete]),
        host(A, &[], 1, &[CreateWithVolume]),
        host(B, &[], 1, &[CreateWithVolume, DeleteVolume]),
    ];
    world(&hosts, &[AbortedBirth, ReusedName])
}

/// A machine is taken over and deleted, and its volume goes to its name's next life.
pub fn a_volume_moves() -> World {
    let hosts = [
        host(A, &[CreateWithVolume, WriteVolume], 1, &[WriteVolume, Delete]),
        host(A, &[], 2, &[TakeOver, Delete]),
        host(B, &[], 2, &[CreateWithVolume, WriteVolume]),
        host(A, &[], 2, &[TakeOver, CreateWithVolume, WriteVolume]),
    ];
    World { timeouts: 0, ..world(&hosts, &[MovedVolume, ReusedName]) }
}

/// A deleted machine's tombstone is cleared while its old owner still writes to the volume, and
/// another machine wants that.
pub fn a_tombstone_frees_its_volume() -> World {
    let hosts = [
        host(A, &[CreateWithVolume, WriteVolume], 2, &[WriteVolume, Delete]),
        host(A, &[], 3, &[TakeOver, Delete, ClearTombstone(A)]),
        host(B, &[], 2, &[CreateWithVolume, WriteVolume]),
    ];
    world(&hosts, &[FreedVolume, MovedVolume])
}

/// Two hosts delete the volume and die, as a machine wants it and an audit looks into their intent
/// records.
pub fn a_volume_is_deleted() -> World {
    let hosts = [
        host(A, &[], 2, &[CreateWithVolume, Delete]),
        host(B, &[], 1, &[DeleteVolume]),
        host(B, &[], 2, &[DeleteVolume, AuditVolume]),
    ];
    world(&hosts, &[AuditedVolume])
}

/// One create has gone to two hosts, while its name is deleted and used again.
pub fn stray_creates() -> World {
    let hosts = [
        host(A, &[], 4, &[CreateCopy, Create, Delete]),
        host(A, &[], 2, &[CreateCopy, Delete]),
        host(A, &[], 1, &[AbortBirth(A)]),
    ];
    world(&hosts, &[ReusedName, AbortedBirth])
}

/// A machine is deleted and its entries redacted, under hosts that were paused while they read its
/// log to take it over, to use its name, or to get its volume.
pub fn tombstones() -> World {
    let hosts = [
        host(A, &[CreateWithVolume], 3, &[Flush, Delete, ClearTombstone(A)]),
        host(A, &[], 2, &[TakeOver, Create, Flush]),
        host(A, &[], 1, &[CreateWithVolume, AbortBirth(A)]),
    ];
    World { redacts: true, ..world(&hosts, &[Redaction, ReusedName, DoomedClaim]) }
}

/// The entries of a fork and of its parent are redacted while the fork's own fork reads their
/// packs.
pub fn tombstones_of_ancestors() -> World {
    let hosts = [
        host(A, &[Create, Flush, Share], 2, &[Delete, ClearTombstone(A)]),
        host(B, &[Fork, Sleep, Share], 2, &[Delete, ClearTombstone(B)]),
        host(C, &[], 3, &[Fork, Delete, ClearTombstone(C)]),
    ];
    World { redacts: true, ..world(&hosts, &[Redaction, OrphanedFork, CollectedShare]) }
}

/// Checkpoints, restores and lost guests, under a changing volume and a takeover.
pub fn checkpoints() -> World {
    let ops = &[WriteVolume, Sleep, Flush, Checkpoint, DropCheckpoint, Restore, LoseGuest];
    let hosts = [
        host(A, &[CreateWithVolume, Sleep], 3, ops),
        host(A, &[], 2, &[TakeOver, Restore, DropCheckpoint]),
    ];
    world(&hosts, &[ResumeElsewhere, DoomedClaim])
}

/// Root disks are staged, and pass a capture whose checkpoint a taker may go on to restore.
pub fn disks_that_go_ahead() -> World {
    let ops = &[StageDisk, FlushStaged, Flush, BeginCapture, EndCapture, Restore, LoseGuest];
    let hosts = [host(A, &[Create, Flush, Sleep], 5, ops), host(A, &[], 2, &[TakeOver, Restore])];
    World { timeouts: 0, ..world(&hosts, &[Overtaken, ResumeElsewhere]) }
}

/// A fork is made while its parent, under either of two owners, lets the share go or is deleted.
pub fn a_fork_races_its_parent() -> World {
    let hosts = [
        host(
            A,
            &[Create, Flush, Share, Flush],
            2,
            &[CloseShare, DropShare, Delete, ClearTombstone(A)],
        ),
        host(A, &[], 2, &[TakeOver, DropShare, Delete, ClearTombstone(A)]),
        host(B, &[], 1, &[Fork]),
        host(B, &[], 1, &[Fork, Create]),
    ];
    world(&hosts, &[OrphanedFork, CollectedShare])
}

/// A fork replaces what it inherited and lets go of its parent, under two owners.
pub fn a_fork_grows_up() -> World {
    let hosts = [
        host(A, &[Create, Flush, Share], 3, &[CloseShare, DropShare, Delete, ClearTombstone(A)]),
        host(B, &[Fork], 3, &[Flush, Checkpoint, DropCheckpoint, Unpin]),
        host(B, &[], 2, &[TakeOver, Flush, Unpin]),
    ];
    world(&hosts, &[OrphanedFork, CollectedShare])
}

/// A fork of a fork, which may take its deleted grandparent's name.
pub fn three_generations() -> World {
    let hosts = [
        host(A, &[Create, Flush, Share], 2, &[Delete, Fork, Flush]),
        host(B, &[Fork, Sleep, Share], 1, &[Delete]),
        host(C, &[], 2, &[Fork, Delete]),
        host(C, &[], 3, &[ClearTombstone(A), ClearTombstone(B), ClearTombstone(C), AbortBirth(A)]),
    ];
    world(&hosts, &[OrphanedFork, CollectedShare, ReusedName, AbortedBirth])
}

/// A fork replaces half of what it inherited, and passes the rest on. Its parent's collector then
/// lets go of that half.
pub fn a_chain_of_forks() -> World {
    let hosts = [
        host(A, &[Create, Flush, Sleep, Share], 2, &[Delete, ClearTombstone(A)]),
        host(B, &[Fork], 4, &[Sleep, Share, Delete, ClearTombstone(B)]),
        host(C, &[], 2, &[Fork, ClearTombstone(A)]),
    ];
    World { redacts: true, ..world(&hosts, &[Redaction, OrphanedFork, CollectedShare]) }
}

/// A deleted fork's pin goes while its own fork, deleted or not, still has one.
pub fn a_chain_is_collected_at_once() -> World {
    let hosts = [
        host(A, &[Create, Flush, Share], 2, &[Delete, ClearTombstone(A)]),
        host(B, &[Fork, Sleep, Share], 1, &[Delete]),
        host(C, &[], 2, &[Fork, Delete]),
        host(C, &[], 3, &[UnpinAhead(B), UnpinAhead(C), ClearTombstone(A), ClearTombstone(B)]),
    ];
    world(&hosts, &[OrphanedFork, CollectedShare])
}

/// A fork replaces what it inherited bit by bit, and says so in its pin, while it keeps a checkpoint
/// and is forked in its turn.
pub fn a_living_fork_narrows_its_pin() -> World {
    let hosts = [
        host(A, &[Create, Flush, Sleep, Share], 2, &[Delete, ClearTombstone(A)]),
        host(B, &[Fork], 4, &[Sleep, Flush, Checkpoint, Share, NarrowPin]),
        host(C, &[], 1, &[Fork]),
    ];
    world(&hosts, &[OrphanedFork, CollectedShare])
}

/// Every operation, a few at a time.
pub fn everything() -> World {
    const ALL: &[Op] = &[
        Create,
        CreateWithVolume,
        Fork,
        TakeOver,
        WriteVolume,
        Sleep,
        Flush,
        Checkpoint,
        DropCheckpoint,
        Restore,
        LoseGuest,
        Release,
        Delete,
        Share,
        CloseShare,
        DropShare,
        Unpin,
        DeleteVolume,
        AbortBirth(A),
        ClearTombstone(A),
        ClearTombstone(B),
    ];
    let first = &[CreateWithVolume, Flush, Sleep, Checkpoint, Share];
    let hosts = [host(A, first, 2, ALL), host(A, &[], 1, ALL), host(B, &[], 1, ALL)];
    let sights = &[TwoOwners, ResumeElsewhere, OrphanedFork, ReusedName, AbortedBirth];
    World { timeouts: 0, ..world(&hosts, sights) }
}
