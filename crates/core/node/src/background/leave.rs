//! How a host leaves without losing what its guests hold.
//!
//! Each machine has a loop of its own, so that none waits for another's guest. The loop asks for a move
//! (`machine/hand_over.rs`), which releases the machine with no taker if none will have it. Any host can
//! then claim it at once, even one that starts later. So the lease guards nothing once the loops
//! have ended, and the host keeps it for as long as it speaks to its peers.
//!
//! A host that exits is usually back within seconds, with its cache. So a machine that can do without
//! an owner for that long is offered to nobody (`reconcile/restarts.rs`). It is served here for as long as
//! others wait for their takers, so that it has no owner only for those seconds.

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use roost_fence::lease::Lease;
use roost_fence::record::Machine;
use roost_types::tuning::{REQUEST_DEADLINE, SHORT_PAUSE};
use roost_types::{Instant, Name};
use tokio_util::sync::CancellationToken;

use crate::calls::Command;
use crate::local::LocalIncarnation;
use crate::machine::{Outcome, Preconditions, Purpose};
use crate::tuning::background::{
    ANNOUNCE_FOR, HAND_OVER_FOR, LEAVE_STEP_FOR, LOG_WAIT_AFTER, RESIGN_FOR, SAME_SIGNAL_WITHIN,
    SAVE_FOR,
};

/// Why a host has left with guests whose state may not be in the bucket.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Unsaved {
    /// The host was told to stop waiting, and even then the bucket did not take so many machines.
    #[error("the unsaved state of {0} machine(s) is lost: the bucket did not take it in time")]
    OutOfTime(usize),
    /// So many guests had not paused when the host was told to stop waiting.
    #[error("the memory of {0} machine(s) is lost, but their disks are saved: they never paused")]
    NeverPaused(usize),
    /// The host's lease was ended, and others took so many machines before it had saved them.
    #[error("the unsaved state of {0} machine(s) is lost: other hosts took them over first")]
    Taken(usize),
    /// So many machines went back to saved state, because a commit of theirs failed for good.
    #[error("the unsaved state of {0} machine(s) is lost: it could not be committed")]
    Failed(usize),
}

/// Whether the operator has told a host that is leaving to wait no longer for its busy guests. This
/// outlasts an incarnation.
#[derive(Default)]
pub struct StopWaiting {
    leaving_since: OnceLock<Instant>,
    was_draining: OnceLock<bool>,
    told: CancellationToken,
}

impl StopWaiting {
    /// Notes a further signal, unless it comes too soon after the first to be meant as another.
    pub fn on_signal(&self, now: Instant) {
        if self.leaving_since.get().is_some_and(|since| now >= *since + SAME_SIGNAL_WITHIN) {
            tracing::warn!(
                "signalled again: once requests and hand-overs have had their time, guests that \
                 have not paused will lose their memory"
            );
            self.told.cancel();
        } else {
            tracing::info!(within = ?SAME_SIGNAL_WITHIN, "ignoring a signal so soon after the first");
        }
    }
}

/// Releases every machine, for however long a guest is busy or the bucket is away. Only machines
/// that are saved are given up on, unless the operator tells the host to `stop` waiting.
pub async fn vacate(local: &Arc<LocalIncarnation>, stop: &StopWaiting) -> Result<(), Unsaved> {
    let (env, machines) = (&local.env, &local.machines);
    stop.leaving_since.get_or_init(|| env.now());
    let departure = Departure {
        local,
        stop,
        is_for_good: *stop.was_draining.get_or_init(|| machines.is_draining()),
        are_prepared: CancellationToken::new(),
        out_of_time: CancellationToken::new(),
        stages: Mutex::default(),
        never_paused: Mutex::default(),
    };
    machines.begin_leaving();
    machines.advertise();
    tokio::select! {
        biased;
        never = departure.see_all_off() => match never {},
        () = departure.until_done() => {}
        () = machines.until_exit_stage(|it| it.saved_by) => machines.close(),
    }
    // Nothing else has the guests whose machines were taken, so this lasts while their owners read them.
    // It is cut short if sleepers are left here, which others can have only once the lease has ended.
    let (began, is_empty) = (env.now(), machines.summary().machines == 0);
    let since = || if is_empty { began.max(*machines.shelf.answered_at.lock()) } else { began };
    let until = || {
        machines
            .exit_plan()
            .map_or(since() + HAND_OVER_FOR, |it| it.saved_by.min(since() + HAND_OVER_FOR))
    };
    let is_given_up = || env.now() >= until() || stop.told.is_cancelled();
    while machines.shelf.count() > 0 && !is_given_up() {
        env.sleep(SHORT_PAUSE).await;
    }
    let (never_paused, failed) = (*departure.never_paused.lock(), machines.unsaved_while_leaving());
    match (machines.unsaved().len(), machines.taken_while_leaving() + machines.shelf.count()) {
        (0, 0) if never_paused > 0 => Err(Unsaved::NeverPaused(never_paused)),
        (0, 0) if failed > 0 => Err(Unsaved::Failed(failed)),
        (0, 0) => Ok(()),
        (0, taken) => Err(Unsaved::Taken(taken)),
        (machines, _) => Err(Unsaved::OutOfTime(machines)),
    }
}

/// Ends this process's last `lease`, which is that of `local` or the one after it, and tells the fleet.
pub async fn resign(local: &Arc<LocalIncarnation>, lease: &Lease) {
    tokio::select! {
        biased;
        () = end_last_lease(local, lease) => {}
        () = local.machines.until_exit_stage(|it| it.gone_by) => {}
    }
}

async fn end_last_lease(local: &Arc<LocalIncarnation>, lease: &Lease) {
    let _ = local.env.timeout(LEAVE_STEP_FOR, local.machines.await_answers()).await;
    lease.mark_as_last();
    let ended = async {
        match local.machines.has_saved_all() {
            true => lease.hand_over().await,
            false => lease.resign().await,
        }
    };
    if local.env.timeout(RESIGN_FOR, ended).await.is_ok() {
        local.gossip().announce_ended(lease.incarnation().id);
        local.host.parts.env.sleep(ANNOUNCE_FOR).await;
    }
}

/// What the loops of a leaving host's machines share.
struct Departure<'a> {
    local: &'a Arc<LocalIncarnation>,
    stop: &'a StopWaiting,
    /// Whether the operator had drained the host, and so wants all its machines elsewhere.
    is_for_good: bool,
    /// Fires the first time that no machine is waiting for its taker.
    are_prepared: CancellationToken,
    /// Fires when the exit's deadline leaves guests no more time to pause.
    out_of_time: CancellationToken,
    /// The machines whose loops are running.
    stages: Mutex<BTreeMap<Name, Stage>>,
    /// How many guests have been ended unsaved.
    never_paused: Mutex<usize>,
}

/// Why a machine is still here.
#[derive(Clone, Copy, PartialEq)]
enum Stage {
    /// It is asleep, or no attempt to release it has ended yet.
    Begun,
    /// Its guest has requests to finish. That wait ends by itself, so it costs no guest its memory.
    FinishingRequests,
    /// The bucket is away or the lease has lapsed, so its guest has not been asked to pause.
    AwaitingBucket,
    /// Its guest has had its chance to pause. That is busy, or the bucket is slow.
    Overdue,
}

impl Departure<'_> {
    /// Runs the loop of each machine, and of each that was still being made or taken at first.
    async fn see_all_off(&self) -> std::convert::Infallible {
        let mut loops = FuturesUnordered::new();
        loop {
            let mut owned = self.local.machines.owned();
            owned.retain(|(name, ..)| !self.stages.lock().contains_key(name));
            // The sleepers must find the moves that they are to wait for.
            owned.sort_by_cached_key(|(name, ..)| !self.local.machines.is_in_demand(name));
            for (name, ..) in owned {
                self.stages.lock().insert(name.clone(), Stage::Begun);
                loops.push(self.see_off(name));
            }
            let run = async {
                while loops.next().await.is_some() {}
                std::future::pending::<()>().await;
            };
            let _ = self.local.env.timeout(SHORT_PAUSE, run).await;
            self.keep_time();
        }
    }

    /// Tells the loops of the stages that have come.
    fn keep_time(&self) {
        let (machines, now) = (&self.local.machines, self.local.env.now());
        if self.stop.told.is_cancelled() {
            machines.hurry_exit();
        }
        if !machines.awaits_takers() {
            self.are_prepared.cancel();
        }
        if machines.exit_plan().is_some_and(|it| now >= it.paused_by) {
            self.out_of_time.cancel();
        }
    }

    /// The loop of one machine.
    async fn see_off(&self, name: Name) {
        let (env, machines) = (&self.local.env, &self.local.machines);
        let mut stage = Stage::Begun;
        while machines.has_state_of(&name) {
            let must_end = async {
                tokio::select! {
                    biased;
                    () = self.stop.told.cancelled(), if stage == Stage::Overdue => {}
                    () = self.out_of_time.cancelled() => {}
                }
                if !machines.is_running(&name) || !self.local.lease.is_live() {
                    std::future::pending().await
                }
            };
            stage = tokio::select! {
                biased;
                () = must_end => self.end_guest(&name).await,
                stage = self.try_to_release(&name) => stage,
            };
            self.stages.lock().insert(name.clone(), stage);
            env.sleep(SHORT_PAUSE).await;
        }
        self.stages.lock().remove(&name);
    }

    /// One attempt to hand the machine over, or else to leave it without an owner.
    async fn try_to_release(&self, name: &Name) -> Stage {
        let local = self.local;
        if !local.lease.is_live() {
            return Stage::AwaitingBucket;
        }
        if self.leave_behind(name).await {
            return Stage::Begun;
        }
        match local.machines.hand_over(name, Purpose::Exit { is_for_good: self.is_for_good }).await
        {
            Outcome::PutOff => Stage::FinishingRequests,
            Outcome::BucketIsAway => Stage::AwaitingBucket,
            _ if local.lease.is_live() => Stage::Overdue,
            _ => Stage::AwaitingBucket,
        }
    }

    /// Tries to release the machine with no taker, if it can wait for this host to restart. Returns
    /// false if it cannot, as when it has been woken meanwhile.
    async fn leave_behind(&self, name: &Name) -> bool {
        let (local, machines) = (self.local, &self.local.machines);
        let has_taker =
            || !machines.summary().is_restarting() && local.ranking().takers(name).next().is_some();
        let can_wait = || {
            let has_duties = |it: &Machine| {
                it.keeps_running
                    || it.profile.timeout_unix_ms.is_some()
                    || it.profile.wake_every_s > 0
            };
            machines.report(name).is_some_and(|report| !report.is_awake)
                && machines.record(name).is_some_and(|it| !it.machine().is_some_and(has_duties))
                && !(machines.is_in_demand(name) && machines.is_costly_to_move(name) && has_taker())
        };
        if self.is_for_good || !can_wait() {
            return false;
        }
        if !machines.summary().is_restarting() {
            self.are_prepared.cancelled().await;
        }
        let _turn = machines.moves.releases.acquire().await;
        if machines.is_bucket_answering().await && can_wait() {
            local.host.left_behind.insert(name.clone(), true, local.env.now());
            self.command(name, Command::Release { even_if_awake: false }).await;
        }
        let waits = !machines.has_state_of(name) || can_wait();
        local.host.left_behind.insert(name.clone(), waits, local.env.now());
        waits
    }

    /// Ends a guest that has not paused, since it would die with its host and lose what it wrote to
    /// disk.
    async fn end_guest(&self, name: &Name) -> Stage {
        self.local.machines.close();
        *self.never_paused.lock() += 1;
        while self.local.machines.is_running(name) {
            self.command(name, Command::Kill).await;
            self.local.env.sleep(SHORT_PAUSE).await;
        }
        Stage::Overdue
    }

    async fn command(&self, name: &Name, command: Command) {
        let (machines, deadline) = (&self.local.machines, self.local.env.now() + REQUEST_DEADLINE);
        let _ = machines.send_command(name, command, Preconditions::default(), deadline).await;
    }

    /// Completes once no machine is left, or the host gives up on those that are. Nothing can be
    /// woken or claimed here afterwards.
    async fn until_done(&self) {
        let (env, machines) = (&self.local.env, &self.local.machines);
        let (mut left, mut moved_at) = (machines.summary().machines, env.now());
        let (mut give_up_at, mut warn_at) = (env.now() + SAVE_FOR, env.now() + LOG_WAIT_AFTER);
        loop {
            let (now, unsaved) = (env.now(), machines.unsaved());
            let was_left = std::mem::replace(&mut left, machines.summary().machines);
            let is_starting = self.stages.lock().keys().any(|name| machines.is_starting(name));
            if left < was_left || is_starting || !unsaved.is_empty() || machines.awaits_takers() {
                moved_at = now;
            }
            // The end of the lease frees saved machines too, so their releases are not worth a
            // long wait. But a wake or a claim may have begun just before the host closed.
            if left == 0 || now >= moved_at + LEAVE_STEP_FOR {
                if machines.is_closing() {
                    return;
                }
                machines.close();
                moved_at = now;
                continue;
            }
            let is_in = |name, stage| self.stages.lock().get(name) == Some(&stage);
            if unsaved.iter().any(|name| is_in(name, Stage::FinishingRequests)) {
                (give_up_at, warn_at) = (now + SAVE_FOR, now + LOG_WAIT_AFTER);
            } else if !self.stop.told.is_cancelled() {
                give_up_at = now + SAVE_FOR;
            } else if now >= give_up_at {
                return machines.close();
            }
            if now >= warn_at && unsaved.iter().any(|name| !is_in(name, Stage::Begun)) {
                warn_at = now + HAND_OVER_FOR;
                self.warn_of(&unsaved);
            }
            env.sleep(SHORT_PAUSE).await;
        }
    }

    fn warn_of(&self, unsaved: &[Name]) {
        tracing::warn!(
            machines = ?Vec::from_iter(unsaved.iter().map(Name::as_str)),
            lease_is_live = self.local.lease.is_live(),
            "waiting for guests to pause and for the bucket to take their state. Reboot or delete \
             a machine that has hung, or signal this host again to give up their memory"
        );
    }
}
