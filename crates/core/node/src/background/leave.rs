//! How a host shuts down without losing what its guests hold.

use std::collections::BTreeSet;
use std::ops::ControlFlow::{self, Break, Continue};
use std::sync::{Arc, OnceLock};

use futures::future::join_all;
use roost_types::tuning::{REQUEST_DEADLINE, SHORT_PAUSE};
use roost_types::{Instant, Name};
use tokio_util::sync::CancellationToken;

use super::drain::offer_all;
use crate::calls::Command;
use crate::local::LocalIncarnation;
use crate::machine::Preconditions;
use crate::tuning::background::{
    ANNOUNCE_FOR, HAND_OVER_FOR, HAND_OVER_IF_SIGNALLED_FOR, LEAVE_STEP_FOR, LOG_WAIT_AFTER,
    RESIGN_FOR, SAME_SIGNAL_WITHIN, SAVE_FOR,
};
use crate::tuning::machine::FINISH_REQUESTS_FOR;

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

/// Hands over every machine that another host will take, and saves the rest.
pub async fn vacate(local: &Arc<LocalIncarnation>, stop: &StopWaiting) -> Result<(), Unsaved> {
    let since = *stop.leaving_since.get_or_init(|| local.env.now());
    local.machines.begin_leaving();
    local.machines.advertise();
    let at_first: BTreeSet<_> = local.machines.owned().into_iter().map(|(name, ..)| name).collect();
    let told_to_stop = async {
        stop.told.cancelled().await;
        local.env.sleep_until(since + HAND_OVER_IF_SIGNALLED_FOR).await;
    };
    tokio::select! {
        biased;
        () = hand_over_all(local) => {}
        () = told_to_stop => {}
    }
    local.machines.close();
    await_transfers(local).await;
    let (unsaved, never_paused) = loop {
        if save_all(local, stop).await.is_break() {
            let never_paused = save_disks(local, stop).await;
            await_transfers(local).await;
            break (local.machines.unsaved().len(), never_paused);
        }
        // A machine may arrive meanwhile, and the commands that wait for it may begin commits.
        await_transfers(local).await;
        if local.machines.unsaved().is_empty() {
            hand_over_latecomers(local, &at_first).await;
            break (0, 0);
        }
    };
    let _ = local.env.timeout(LEAVE_STEP_FOR, local.machines.await_answers()).await;
    let failed = local.machines.unsaved_while_leaving();
    match (unsaved, local.machines.taken_while_leaving()) {
        (0, 0) if never_paused > 0 => Err(Unsaved::NeverPaused(never_paused)),
        (0, 0) if failed > 0 => Err(Unsaved::Failed(failed)),
        (0, 0) => Ok(()),
        (0, taken) => Err(Unsaved::Taken(taken)),
        (machines, _) => Err(Unsaved::OutOfTime(machines)),
    }
}

/// Ends the lease, and tells the fleet.
pub async fn resign(local: &Arc<LocalIncarnation>) {
    if local.env.timeout(RESIGN_FOR, local.lease.resign()).await.is_ok() {
        local.gossip().announce_ended(local.id());
        local.host.parts.env.sleep(ANNOUNCE_FOR).await;
    }
}

/// Drains until a pass neither moves a machine nor waits for its requests, or time is up.
async fn hand_over_all(local: &Arc<LocalIncarnation>) {
    let (env, began) = (&local.env, local.env.now());
    let mut passes = Box::pin(async {
        loop {
            let (owned, began) = (local.machines.owned(), env.now());
            let before = owned.len();
            offer_all(local, owned).await;
            if was_put_off(local, began) {
                env.sleep(SHORT_PAUSE).await;
            } else if local.machines.owned().len() >= before {
                return;
            }
        }
    });
    if env.timeout(HAND_OVER_FOR, &mut passes).await.is_err() && was_put_off(local, began) {
        let _ = env.timeout(FINISH_REQUESTS_FOR, passes).await;
    }
}

/// Offers the machines that were still being made or taken when this host began to leave.
/// The passes may have ended before they arrived, and only a release shows that nothing was lost.
async fn hand_over_latecomers(local: &Arc<LocalIncarnation>, at_first: &BTreeSet<Name>) {
    let mut late = local.machines.owned();
    late.retain(|(name, ..)| !at_first.contains(name));
    if !late.is_empty() {
        let _ = local.env.timeout(LEAVE_STEP_FOR, offer_all(local, late)).await;
    }
}

/// Whether any machine has been kept for its requests after `then`.
fn was_put_off(local: &LocalIncarnation, then: Instant) -> bool {
    local.machines.unsaved().iter().any(|name| local.machines.was_put_off(name, then))
}

/// Lets the callers of creates, takeovers, releases and deletes be answered.
async fn await_transfers(local: &LocalIncarnation) {
    let _ = local.env.timeout(LEAVE_STEP_FOR, local.machines.await_transfers()).await;
}

/// Suspends every machine, for however long a guest is busy or the bucket is away. Breaks if the
/// operator tells the host to stop waiting.
async fn save_all(local: &Arc<LocalIncarnation>, stop: &StopWaiting) -> ControlFlow<()> {
    let env = &local.env;
    // The first round includes sleeping machines, to wait for any wake or commit that is under way.
    let mut unsaved: Vec<_> = local.machines.owned().into_iter().map(|(name, ..)| name).collect();
    // One that is being deleted is no longer owned.
    unsaved.extend(local.machines.unsaved().into_iter().filter(|it| !local.machines.owns(it)));
    let mut warn_at = env.now() + LOG_WAIT_AFTER;
    // A signal takes effect only once every guest has had its chance to pause.
    let mut is_waiting = false;
    while !unsaved.is_empty() {
        let (began, deadline) = (env.now(), env.now() + REQUEST_DEADLINE);
        let round = async {
            command_each(local, &unsaved, Command::Suspend, deadline).await;
            if is_waiting && !local.machines.unsaved().is_empty() {
                // No machine can wake here any more, so none should wait for another's guest.
                let mut asleep = local.machines.owned();
                asleep.retain(|(_, _, is_awake)| !*is_awake);
                let _ = env.timeout(REQUEST_DEADLINE, offer_all(local, asleep)).await;
            }
            env.sleep(SHORT_PAUSE).await;
        };
        tokio::select! {
            biased;
            () = stop.told.cancelled(), if is_waiting => return Break(()),
            () = round => {}
        }
        // A round does nothing while the lease has lapsed, so a guest may still be starting.
        unsaved.retain(|name| local.machines.is_starting(name));
        unsaved.extend(local.machines.unsaved());
        unsaved.sort();
        unsaved.dedup();
        // The wait for requests ends by itself, so no signal should cost a guest its memory for it.
        if was_put_off(local, began) {
            warn_at = env.now() + LOG_WAIT_AFTER;
        }
        if !unsaved.is_empty() && env.now() >= warn_at {
            warn_at = env.now() + HAND_OVER_FOR;
            is_waiting = true;
            let machines: Vec<_> = unsaved.iter().map(Name::as_str).collect();
            tracing::warn!(
                ?machines,
                lease_is_live = local.lease.is_live(),
                "waiting for guests to pause and for the bucket to take their state. Reboot or \
                 delete a machine that has hung, or signal this host again to give up their memory"
            );
        }
    }
    Continue(())
}

/// Ends the guests that have not paused, since they would die with their host and lose what they
/// wrote to disk. Tries until all is saved or time is up, and returns how many guests there were.
async fn save_disks(local: &Arc<LocalIncarnation>, stop: &StopWaiting) -> usize {
    let (env, machines) = (&local.env, &local.machines);
    let (deadline, mut never_paused) = (env.now() + SAVE_FOR, 0);
    loop {
        // Every command is refused during a lapse, so healthy guests have yet to be asked to pause.
        // They get half of the time that is left, and the rest is kept for the disks.
        if !local.lease.is_live() && machines.await_lease(deadline).await {
            let _ = env.timeout((deadline - env.now()) / 2, save_all(local, stop)).await;
        }
        if local.lease.is_live() {
            never_paused = never_paused.max(machines.summary().running as usize);
            command_each(local, &machines.unsaved(), Command::Kill, deadline).await;
        }
        if machines.unsaved().is_empty() || env.now() >= deadline {
            return never_paused;
        }
        env.sleep(SHORT_PAUSE).await;
    }
}

async fn command_each(
    local: &Arc<LocalIncarnation>,
    names: &[Name],
    command: Command,
    deadline: Instant,
) {
    let give = |name| {
        local.machines.send_command(name, command.clone(), Preconditions::default(), deadline)
    };
    join_all(names.iter().map(give)).await;
}
