//! What each request and command does in each phase of its machine. There is no I/O here.

use roost_types::Instant;

use super::phase::{End, EndStep, Next, Phase, SaveFor, SaveStep, StartStep};
use crate::calls::{Command, Priority};

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Disposition {
    Run,
    /// It runs once no other message would.
    RunLast,
    /// It is carried out while the step that is under way goes on.
    RunBeside,
    /// It gets the outcome of the work that has just been done.
    Join,
    /// It stays in the mailbox.
    Queue,
    /// Unless it is sure to be refused, it cuts the step short and is begun.
    Preempt,
    /// It cuts the step short, and stays in the mailbox.
    Interrupt,
    Discard,
}

/// Messages of one kind are treated alike in every phase.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Kind {
    Wake,
    /// It is answered from the record.
    Read,
    /// It changes the record, and needs nothing of the guest.
    Edit,
    Timeout,
    Save,
    Snapshot,
    Move {
        even_if_awake: bool,
    },
    /// It drops the guest's memory.
    Kill,
}

/// What else a message's disposition depends on.
#[derive(Clone, Copy, Default)]
pub(super) struct Facts {
    pub priority: Option<Priority>,
    pub call: Option<u64>,
    pub arrived: Instant,
    /// Whether nobody wants it any more.
    pub is_stale: bool,
    /// Whether it is a save that has no room for its pages, or too little time left.
    pub cannot_save_yet: bool,
    /// Whether it is a restore whose checkpoint a queued commit may make or drop.
    pub is_checkpoint_in_doubt: bool,
    /// Whether it needs the sync that the guest owes, and has time to wait for that.
    pub awaits_owed_sync: bool,
    /// Whether the machine or its volume has yet to be claimed.
    pub is_unclaimed: bool,
    pub has_failed_start: bool,
    /// Whether the step that is under way has had time enough for a quick one.
    pub is_step_slow: bool,
}

impl Kind {
    /// A message that has no `command` is a request.
    pub fn of(command: Option<&Command>) -> Self {
        use Command::*;
        match command.unwrap_or(&Wake) {
            Wake => Self::Wake,
            Create(_) | Take { .. } | ListCheckpoints => Self::Read,
            // No client is waiting for these, so they cut no start short.
            KeepSuperseded { .. } | Expire | AwaitSuperseded { .. } => Self::Read,
            DropCheckpoint { .. } | Share { checkpoint: Some(_) } | ForkCleanup(_) => Self::Edit,
            Update(_) | SetService(_) | AcceptGoingBack { .. } => Self::Edit,
            SetTimeout(_) => Self::Timeout,
            Suspend | Pause | Flush => Self::Save,
            Checkpoint { .. } | Share { checkpoint: None } => Self::Snapshot,
            ShareWithVolume { .. } => Self::Snapshot,
            &Release { even_if_awake } => Self::Move { even_if_awake },
            Restore { .. } | Reboot | Delete | Kill => Self::Kill,
        }
    }
}

#[deny(clippy::wildcard_enum_match_arm)]
pub(super) fn disposition(phase: &Phase, command: Option<&Command>, facts: Facts) -> Disposition {
    use Disposition::*;
    use Kind::*;
    if facts.is_stale {
        return Discard;
    }
    let kind = Kind::of(command);
    let when = |holds: bool, then| if holds { then } else { Queue };
    let preempt_if = |holds: bool| when(holds && !facts.is_checkpoint_in_doubt, Preempt);
    match phase {
        Phase::Asleep | Phase::Paused | Phase::Running => match kind {
            // Each would begin another start, so commands that need no guest go first.
            Wake if facts.has_failed_start => RunLast,
            Save | Snapshot | Move { .. } if *phase == Phase::Running => {
                when(!facts.cannot_save_yet, Run)
            }
            Wake | Read | Edit | Timeout | Save | Snapshot | Move { .. } | Kill => Run,
        },
        // Such a boot must not keep the machine from being repaired or moved.
        Phase::Starting(_, StartStep::Booting { is_futile: true }) => match kind {
            Edit | Timeout | Save | Snapshot | Kill => preempt_if(true),
            Move { even_if_awake } => preempt_if(even_if_awake),
            Wake | Read => Queue,
        },
        Phase::Starting(..) => preempt_if(kind == Kill && !facts.awaits_owed_sync),
        Phase::Saving(_, SaveStep::Captured { sync_began }) => {
            when(kind == Snapshot && facts.arrived < *sync_began, Join)
        }
        Phase::Saving(
            SaveFor::Idleness,
            SaveStep::Staging
            | SaveStep::Syncing
            | SaveStep::SyncingAgain
            | SaveStep::AwaitingVolume,
        ) if facts.is_step_slow => Interrupt,
        // An upload can take minutes, and the old timeout would then kill the machine.
        Phase::Saving(_, SaveStep::Staging) if kind == Timeout => {
            when(facts.is_step_slow && !facts.is_unclaimed, RunBeside)
        }
        Phase::Saving(..) => preempt_if(kind == Kill),
        // A full bucket takes a tombstone, and never that upload.
        Phase::Ending(End::Release, _) if matches!(command, Some(Command::Delete)) => {
            preempt_if(facts.is_step_slow)
        }
        Phase::Ending(End::Release, _) => when(kind == Timeout && !facts.is_unclaimed, RunBeside),
        Phase::Ending(end, step) => {
            let is_repeat = || command.and_then(End::of).as_ref() == Some(end);
            match *step {
                EndStep::AwaitingCommits | EndStep::Syncing => {
                    preempt_if(kind == Kill && facts.priority > Some(end.priority()))
                }
                // A long call has been sent again meanwhile, and must not begin its wait afresh.
                EndStep::Unsynced { call } => when(is_repeat() && facts.call == call, Join),
                EndStep::Synced => when(is_repeat(), Join),
            }
        }
        // After a long sync or upload, the machine's taker has asked again.
        Phase::Ended(Next::Release) => when(matches!(kind, Move { .. }), Join),
        Phase::Ended(_) | Phase::Unowned => Queue,
    }
}

#[cfg(test)]
mod tests {
    use super::Disposition::*;
    use super::*;
    use crate::calls::Timeout;
    use crate::machine::phase::WakeFor::Client;

    /// What a request, a new timeout, a suspend, a checkpoint, a reboot and a delete do in `phase`.
    fn row(phase: Phase, facts: Facts) -> [Disposition; 6] {
        use Command::*;
        let checkpoint = Checkpoint { id: "one".into() };
        [Wake, SetTimeout(Timeout::Never), Suspend, checkpoint, Reboot, Delete].map(|it| {
            disposition(&phase, Some(&it), Facts { priority: Some(it.priority()), ..facts })
        })
    }

    const PREEMPTED: [Disposition; 6] = [Queue, Queue, Queue, Queue, Preempt, Preempt];

    #[test]
    fn only_a_running_guests_saves_wait_for_room() {
        let full = Facts { cannot_save_yet: true, ..Facts::default() };
        assert_eq!(row(Phase::Running, full), [Run, Run, Queue, Queue, Run, Run]);
        assert_eq!(row(Phase::Paused, full), [Run; 6]);
    }

    #[test]
    fn a_start_gives_way_to_a_kill_that_needs_no_sync_and_a_futile_one_to_any_change() {
        let (plain, resuming) = (Facts::default(), StartStep::Resuming { owes_sync: true });
        assert_eq!(row(Phase::Starting(Client, resuming), plain), PREEMPTED);
        let owed = Facts { awaits_owed_sync: true, ..plain };
        assert_eq!(row(Phase::Starting(Client, resuming), owed), [Queue; 6]);
        let futile = Phase::Starting(Client, StartStep::Booting { is_futile: true });
        assert_eq!(row(futile, plain), [Queue, Preempt, Preempt, Preempt, Preempt, Preempt]);
    }

    #[test]
    fn a_slow_save_lets_timeouts_by_and_gives_way_to_anything_if_nobody_asked_for_it() {
        let slow = Facts { is_step_slow: true, ..Facts::default() };
        let staging = |save, facts| row(Phase::Saving(save, SaveStep::Staging), facts);
        assert_eq!(staging(SaveFor::Idleness, Facts::default()), PREEMPTED);
        assert_eq!(staging(SaveFor::Idleness, slow), [Interrupt; 6]);
        assert_eq!(
            staging(SaveFor::Move, slow),
            [Queue, RunBeside, Queue, Queue, Preempt, Preempt]
        );
    }

    #[test]
    fn a_capture_serves_only_the_snapshots_that_came_before_its_sync() {
        let sync_began = Instant::default() + std::time::Duration::from_secs(1);
        let captured = Phase::Saving(SaveFor::Snapshot, SaveStep::Captured { sync_began });
        assert_eq!(row(captured.clone(), Facts::default())[2..5], [Queue, Join, Queue]);
        assert_eq!(row(captured, Facts { arrived: sync_began, ..Facts::default() }), [Queue; 6]);
    }

    #[test]
    fn a_reboots_sync_gives_way_to_a_delete_and_its_refusal_goes_to_its_own_call_alone() {
        let kills = |step| row(Phase::Ending(End::Reboot, step), Facts::default())[4..].to_vec();
        assert_eq!(kills(EndStep::Syncing), [Queue, Preempt]);
        assert_eq!(kills(EndStep::Synced), [Join, Queue]);
        assert_eq!(kills(EndStep::Unsynced { call: Some(7) }), [Queue, Queue]);
    }
}
