//! The rules that the protocol rests on. The tests take each out in turn.

/// One rule.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Safeguard {
    /// An entry is written with `If-None-Match`.
    ConditionalWrite,
    /// An entry that changes the writer is never deleted.
    FenceEntriesStay,
    /// A taker lists the log after its claim, to see that the claim is the end.
    TakerConfirms,
    /// So does an owner whose tombstone has raced its own commit.
    OvertakerConfirms,
    /// So does whoever reads a fence entry as the tail.
    ReaderListsAgain,
    /// Each of those lists twice, since one listing can miss a fence entry and all before it.
    ListsTwice,
    /// A writer deletes an entry of its own generation only if its lease outlasted the next commit.
    DeleteUnderTheLease,
    /// A second claim is a fence entry, so that a generation is written under one lease.
    SecondClaimIsAFence,
    /// A parent marks where its share had closed before it lists the pins, and a fork believes no
    /// older record.
    ClosingMark,
    /// A refused write is read back, since an earlier copy of it may be what is in the way.
    ReadBack,
    /// What is read back counts as one's own only if it has one's nonce.
    Nonce,
    /// A log is moved past a replica's row by a claim at every position, and not by one beyond it.
    PaddingSkipsNothing,

    /// No answer leaves without a live lease.
    LeaseCheck,
    /// A machine is taken only from an owner whose lease has ended.
    AwaitLeaseEnd,
    /// The taker reads that end itself, whatever gossip or a listing says.
    TakerReadsTheLease,
    /// So does whoever removes a lease.
    RemoverReadsTheLease,
    /// A term counts from a listing only if the lease is still the version that was listed.
    ListedVersionMatches,
    /// It counts from when the listing came back, and not from when it was sent.
    CountFromListingsAnswer,
    /// The crash monitor ends a lease only once its holder's process has exited.
    MonitorAwaitsExit,
    /// A revoked lease is watched for a whole term before it is ended.
    WaitOutRevocation,
    /// The holder counts its term from before the renewal was sent.
    CountFromSend,
    /// A renewal is written with `If-Match`.
    ConditionalRenewal,
    /// So is the ending of another's lease.
    ConditionalEnding,
    /// A host stops answering before it gives its lease up.
    StopBeforeResigning,
    /// An owner stops answering before it sends a release, a delete or a restore.
    StopBeforeSending,

    /// A host whose lease was ended writes a second claim, and does not merely read that nobody
    /// else has claimed the machine.
    ReclaimByWriting,
    /// It writes that after its own last entry, and not after whatever is the tail.
    ReclaimAtOwnPosition,
    /// An answer needs the lease under which its machine was claimed, and not merely a newer one.
    AnswerUnderTheClaim,

    /// A volume write is acknowledged only after its commit.
    DurableAck,
    /// A taker writes a fence entry in the volume's log, and does not merely read it.
    FenceTheVolume,
    /// It may not if the volume has seen a higher epoch.
    VolumeEpochRule,
    /// Nor if the volume is reserved for another machine.
    VolumeHolderRule,
    /// A reservation is cleared only once the birth that it was for is impossible.
    AbortBirthFirst,
    /// A volume's intent record is written before its tombstone.
    MarkBeforeTombstone,
    /// Whoever clears a machine's tombstone fences its volume, and only then sweeps that.
    TombstoneFencesItsVolume,
    /// But not if the volume has gone to another machine.
    TombstoneFreesOnlyItsOwn,

    /// No host creates on the tombstone of what its own call made.
    CreateKnowsItsTombstone,
    /// For that it reads the name's earlier tombstones too.
    CreateReadsEarlierTombstones,

    /// Memory is committed only once the volume writes that it has seen are durable.
    VolumeBeforeMemory,
    /// It is resumed only if the volume's count of writes is the one that it was saved with.
    CompareVolumeWrites,
    /// A flush that changes the root disk withdraws it.
    FlushWithdrawsMemory,
    /// So does the flush of a staged disk, though its own entry changes no page.
    StagedFlushWithdrawsMemory,
    /// A capture that a later disk has passed is saved with that disk, and so is not to be resumed.
    OvertakenCaptureIsNotResumed,
    /// The record holds a staged disk.
    HoldStagedDisk,
    /// It holds the disk of a capture that is waiting, too.
    HoldCapturedDisk,
    /// A frozen guest is killed when its host ends the epoch, or loses the machine.
    FrozenGuestEnds,

    /// A claim keeps the packs that the last owner's guest pages from.
    HoldTheTakenGuestsPacks,
    /// That guest is committed only while the record still has those.
    KeepOnlyWhileAwaited,
    /// Its memory is handed over only if all its writes to the volume are durable.
    SetAsideOnlyDurableMemory,
    /// It is restored unasked only if nothing has been seen of a later epoch.
    RestoreOnlyIfUnseen,
    /// An owner that was lost may have shown something, though it wrote nothing.
    UnseenEndsWithItsOwner,

    /// A pack is deleted only after the commit that drops it has landed.
    CommitThenDelete,
    /// A fork never deletes an ancestor's pack.
    DeleteOnlyOwnPacks,
    /// A fork writes its pin, and then checks that the share is open.
    PinThenCheck,
    /// A parent closes the share, and then lists the pins.
    CloseThenList,
    /// The pin of a fork that may yet be born holds.
    UnbornForksCount,
    /// A fork removes its pin only when it refers to no pack of an ancestor.
    UnpinLast,
    /// A living fork narrows its pin only while none of its shares has a pack of an ancestor.
    NarrowOnlyWithoutHeirs,
    /// A deleted machine's pinned shares are kept.
    TombstoneKeepsShares,
    /// All of a share is kept for a fork that may yet be born, whatever the other forks read.
    UnbornForksReadAll,
    /// A deleted machine lists in its pin all that its forks inherit through it.
    PinListsAllThatIsInherited,
    /// It keeps that pin while one of its pinned shares needs an ancestor's pack.
    TombstoneKeepsItsPin,
    /// In a chain, a pin counts as gone only if its holder has been deleted.
    OnlyDeletedForksNeedNothing,
    /// A redacted entry is never taken for the end of its log.
    RedactedIsNoTail,
    /// It still tells whose it was, so that the pin of a deleted fork holds for that fork's forks.
    RedactionKeepsTheBirth,
}
