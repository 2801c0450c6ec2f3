//! Every promise holds in every world, and without any one safeguard some promise does not.
//!
//! `cargo test -p roost-model -- --nocapture` prints the counts and the counterexamples.

mod worlds;

use roost_model::{Promise, Safeguard, World};

macro_rules! every_promise_holds {
    ($($world:ident),* $(,)?) => {
        mod every_promise_holds {$(
            #[test]
            fn $world() {
                println!("{}: {} states", stringify!($world), crate::worlds::$world().check());
            }
        )*}
    };
}

every_promise_holds! {
    leases,
    lease_shortcuts,
    failover,
    second_claim,
    second_claims_and_collection,
    superseded_guests,
    superseded_guests_and_later_owners,
    disks_that_go_ahead,
    paused_guests,
    paused_guests_and_epochs,
    rival_takers,
    padding_before_a_takeover,
    padding_under_a_lease,
    padding_before_a_birth,
    a_delete_overtakes_a_commit,
    a_delete_overtakes_slowly,
    slow_listings,
    slow_listings_and_second_claims,
    slow_listings_of_a_volume,
    a_fork_lists_slowly,
    stale_volume_owners,
    rival_creators,
    a_volume_moves,
    a_tombstone_frees_its_volume,
    a_volume_is_deleted,
    stray_creates,
    tombstones,
    tombstones_of_ancestors,
    checkpoints,
    a_fork_races_its_parent,
    a_fork_grows_up,
    three_generations,
    a_chain_of_forks,
    a_chain_is_collected_at_once,
    a_living_fork_narrows_its_pin,
    everything,
}

/// Each of these worlds is searched whole above, so the missing safeguard is what breaks it.
fn breaks(world: World, safeguard: Safeguard, promise: Promise) {
    let found = World { without: Some(safeguard), ..world }.counterexample(promise);
    let steps = found.unwrap_or_else(|| panic!("{promise:?} holds without {safeguard:?}"));
    let count = steps.len();
    println!("without {safeguard:?}, {count} steps break {promise:?}:\n  {}", steps.join("\n  "));
}

macro_rules! without {
    ($($test:ident: $safeguard:ident in $world:ident breaks $promise:ident;)*) => {
        mod without {
            use super::*;
            $(
                #[test]
                fn $test() {
                    breaks(worlds::$world(), Safeguard::$safeguard, Promise::$promise);
                }
            )*
        }
    };
}

without! {
    conditional_writes: ConditionalWrite in rival_takers breaks NothingAcknowledgedIsLost;
    keeping_fence_entries: FenceEntriesStay in rival_takers breaks NothingAcknowledgedIsLost;
    the_takers_confirm: TakerConfirms in rival_takers breaks NothingAcknowledgedIsLost;
    the_overtakers_confirm: OvertakerConfirms in a_delete_overtakes_a_commit breaks NothingAcknowledgedIsLost;
    the_readers_second_listing: ReaderListsAgain in rival_takers breaks NothingAcknowledgedIsLost;
    listing_twice: ListsTwice in slow_listings breaks NothingAcknowledgedIsLost;
    deleting_under_the_lease: DeleteUnderTheLease in slow_listings breaks NothingAcknowledgedIsLost;
    a_second_claims_fence: SecondClaimIsAFence in slow_listings_and_second_claims breaks NothingAcknowledgedIsLost;
    the_closing_mark: ClosingMark in a_fork_lists_slowly breaks NoNeededPackIsDeleted;
    nonces: Nonce in rival_takers breaks NothingAcknowledgedIsLost;
    padding_a_machine_without_gaps: PaddingSkipsNothing in padding_before_a_takeover breaks NothingAcknowledgedIsLost;
    padding_a_free_name_without_gaps: PaddingSkipsNothing in padding_before_a_birth breaks NothingAcknowledgedIsLost;
    awaiting_the_leases_end_to_pad: AwaitLeaseEnd in padding_under_a_lease breaks NoStaleAnswer;
    reading_back: ReadBack in rival_creators breaks RefusedCreateHadNoEffect;

    the_lease_check: LeaseCheck in leases breaks OneAnsweringOwner;
    awaiting_the_leases_end: AwaitLeaseEnd in leases breaks OneAnsweringOwner;
    the_takers_own_read: TakerReadsTheLease in lease_shortcuts breaks OneAnsweringOwner;
    the_removers_own_read: RemoverReadsTheLease in lease_shortcuts breaks OneAnsweringOwner;
    comparing_the_listed_version: ListedVersionMatches in lease_shortcuts breaks OneAnsweringOwner;
    counting_from_the_listings_answer: CountFromListingsAnswer in lease_shortcuts breaks OneAnsweringOwner;
    the_monitors_wait: MonitorAwaitsExit in lease_shortcuts breaks OneAnsweringOwner;
    waiting_out_a_revocation: WaitOutRevocation in leases breaks OneAnsweringOwner;
    counting_from_the_send: CountFromSend in leases breaks OneAnsweringOwner;
    conditional_renewals: ConditionalRenewal in leases breaks OneAnsweringOwner;
    conditional_endings: ConditionalEnding in leases breaks OneAnsweringOwner;
    stopping_before_resigning: StopBeforeResigning in leases breaks NoStaleAnswer;
    stopping_before_a_release: StopBeforeSending in failover breaks OneAnsweringOwner;

    writing_the_second_claim: ReclaimByWriting in second_claim breaks OneAnsweringOwner;
    reclaiming_at_ones_own_position: ReclaimAtOwnPosition in second_claim breaks OneAnsweringOwner;
    answering_under_the_claim: AnswerUnderTheClaim in second_claim breaks OneAnsweringOwner;
    reading_a_second_claim_back: ReadBack in second_claim breaks NoNeedlessKill;

    durable_acknowledgements: DurableAck in failover breaks NothingAcknowledgedIsLost;
    fencing_the_volume: FenceTheVolume in stale_volume_owners breaks OwnerKeepsItsVolume;
    the_volumes_epoch_rule: VolumeEpochRule in stale_volume_owners breaks OwnerKeepsItsVolume;
    the_volumes_holder_rule: VolumeHolderRule in a_volume_moves breaks OwnerKeepsItsVolume;
    aborting_births: AbortBirthFirst in rival_creators breaks OneMachinePerVolume;
    marking_a_volumes_tombstone: MarkBeforeTombstone in a_volume_is_deleted breaks DeletedVolumeIsFound;
    a_tombstones_fence: TombstoneFencesItsVolume in a_tombstone_frees_its_volume breaks ClearedTombstoneLeavesNothing;
    a_tombstones_holder_rule: TombstoneFreesOnlyItsOwn in a_tombstone_frees_its_volume breaks OneMachinePerVolume;

    knowing_ones_own_tombstone: CreateKnowsItsTombstone in stray_creates breaks OneBirthPerCall;
    reading_earlier_tombstones: CreateReadsEarlierTombstones in stray_creates breaks OneBirthPerCall;

    the_volume_before_memory: VolumeBeforeMemory in stale_volume_owners breaks MemoryOnlyWithItsDisks;
    comparing_volume_writes: CompareVolumeWrites in checkpoints breaks MemoryOnlyWithItsDisks;
    withdrawing_memory: FlushWithdrawsMemory in checkpoints breaks MemoryOnlyWithItsDisks;
    withdrawing_memory_for_a_staged_disk: StagedFlushWithdrawsMemory in disks_that_go_ahead breaks MemoryOnlyWithItsDisks;
    withdrawing_an_overtaken_capture: OvertakenCaptureIsNotResumed in disks_that_go_ahead breaks MemoryOnlyWithItsDisks;
    holding_a_staged_disk: HoldStagedDisk in disks_that_go_ahead breaks NoNeededPackIsDeleted;
    holding_a_captured_disk: HoldCapturedDisk in disks_that_go_ahead breaks NoNeededPackIsDeleted;
    ending_a_frozen_guest: FrozenGuestEnds in paused_guests_and_epochs breaks ThawIsAResume;
    ending_a_frozen_guest_at_a_second_claim: FrozenGuestEnds in paused_guests breaks ThawIsAResume;
    the_lease_check_after_a_thaw: LeaseCheck in paused_guests breaks NoStaleAnswer;

    holding_a_taken_guests_packs: HoldTheTakenGuestsPacks in superseded_guests breaks NoNeededPackIsDeleted;
    keeping_only_what_is_awaited: KeepOnlyWhileAwaited in superseded_guests breaks NoNeededPackIsDeleted;
    a_superseded_guests_durable_volume: SetAsideOnlyDurableMemory in superseded_guests breaks MemoryOnlyWithItsDisks;
    watching_for_a_first_effect: RestoreOnlyIfUnseen in superseded_guests breaks NothingSeenIsUndone;
    doubting_a_lost_owner: UnseenEndsWithItsOwner in superseded_guests_and_later_owners breaks NothingSeenIsUndone;

    committing_before_deleting: CommitThenDelete in rival_takers breaks NoNeededPackIsDeleted;
    deleting_only_own_packs: DeleteOnlyOwnPacks in a_fork_grows_up breaks NoNeededPackIsDeleted;
    pinning_before_checking: PinThenCheck in a_fork_races_its_parent breaks NoNeededPackIsDeleted;
    closing_before_listing: CloseThenList in a_fork_races_its_parent breaks NoNeededPackIsDeleted;
    counting_unborn_forks: UnbornForksCount in a_fork_races_its_parent breaks NoNeededPackIsDeleted;
    unpinning_last: UnpinLast in a_fork_grows_up breaks NoNeededPackIsDeleted;
    a_tombstones_shares: TombstoneKeepsShares in three_generations breaks NoNeededPackIsDeleted;
    passing_over_a_redacted_entry: RedactedIsNoTail in tombstones breaks NothingAcknowledgedIsLost;
    a_redacted_entrys_birth: RedactionKeepsTheBirth in tombstones_of_ancestors breaks NoNeededPackIsDeleted;
    keeping_all_for_an_unborn_fork: UnbornForksReadAll in a_fork_races_its_parent breaks NoNeededPackIsDeleted;
    a_pins_list: PinListsAllThatIsInherited in a_chain_of_forks breaks NoNeededPackIsDeleted;
    narrowing_only_without_heirs: NarrowOnlyWithoutHeirs in a_living_fork_narrows_its_pin breaks NoNeededPackIsDeleted;
    a_living_heirs_pin: OnlyDeletedForksNeedNothing in a_chain_is_collected_at_once breaks NoNeededPackIsDeleted;
    a_tombstones_pin: TombstoneKeepsItsPin in three_generations breaks NoNeededPackIsDeleted;
}
