//! Moving machines between live hosts, with their memory: to drain, and to leave.
//!
//! The new host reserves a slot first, and then asks the old one to release the machine.

use std::ops::ControlFlow::{self, Break, Continue};
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{Fuse, FusedFuture};
use roost_fence::record::Record;
use roost_gossip::Member;
use roost_types::{Instant, Name};

use super::Pace;
use crate::REQUEST_DEADLINE;
use crate::calls::{Answer, Call};
use crate::local::LocalIncarnation;
use crate::machine::{Command, Epochs};
use crate::routing::RouteError;

const LOOK_EVERY: Duration = Duration::from_millis(200);
const DRAIN_PER_S: usize = 150;
const DRAIN_AT_ONCE: usize = 64;
/// How long a host that is leaving tries to hand machines over before it saves the rest.
const HAND_OVER_FOR: Duration = Duration::from_secs(30);
/// How long it then waits for the bucket. For a guest that has not paused it waits without limit.
const SAVE_FOR: Duration = Duration::from_secs(45);
/// How long it has to save the disks of such guests, once it is told to stop waiting.
const KILL_FOR: Duration = Duration::from_secs(5);
const ARRIVE_FOR: Duration = Duration::from_secs(5);
const RESIGN_FOR: Duration = Duration::from_secs(3);
/// Time for the news of its ending to get out.
const LAST_WORD: Duration = Duration::from_millis(100);

type Owned = (Name, Arc<Record>, bool);

pub async fn drain_when_told(local: Arc<LocalIncarnation>) {
    while !local.machines.is_closing() {
        if local.machines.summary().draining {
            drain(&local).await;
        }
        local.env.sleep_coarsely(LOOK_EVERY).await;
    }
}

/// Why a host has left with guests whose state may not be in the bucket.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Unsaved {
    /// So many were still awake when time ran out.
    #[error("the unsaved state of {0} machine(s) is lost: the bucket did not take it in time")]
    OutOfTime(usize),
    /// So many had not paused when the host was told to stop waiting.
    #[error("the memory of {0} machine(s) is lost, but their disks are saved: they never paused")]
    NeverPaused(usize),
    /// Its guests were killed before it had finished.
    #[error("this host's lease was revoked as it left; its guests' unsaved state is lost")]
    Revoked,
}

/// Hands everything over that can be, saves the rest, and ends the lease.
pub async fn leave(local: &Arc<LocalIncarnation>) -> Result<(), Unsaved> {
    let awake = || local.machines.owned().iter().filter(|(_, _, is_awake)| *is_awake).count();
    let had_guests = awake() > 0;
    local.machines.begin_leaving();
    local.advertise();
    let hand_over = async {
        let mut left = usize::MAX;
        while local.machines.owned().len()
            < std::mem::replace(&mut left, local.machines.owned().len())
        {
            drain(local).await;
        }
    };
    let _ = local.env.timeout(HAND_OVER_FOR, hand_over).await;

    local.machines.close();
    await_transfers(local).await;
    let has_stopped_waiting = save_all(local).await.is_break();
    let still_running = local.machines.summary().running;
    if has_stopped_waiting {
        // Guests die with their host. One that is ended here first keeps what it wrote to its disks.
        let (deadline, names) = (local.env.now() + KILL_FOR, awake_names(local));
        order_all(local, &names, Command::Kill, deadline).await;
    }
    await_transfers(local).await;
    let outcome = match awake() {
        0 if had_guests && local.lease.over().now_or_never().is_some() => Err(Unsaved::Revoked),
        0 if still_running > 0 => Err(Unsaved::NeverPaused(still_running as usize)),
        0 => Ok(()),
        machines => Err(Unsaved::OutOfTime(machines)),
    };
    if local.env.timeout(RESIGN_FOR, local.lease.resign()).await.is_ok() {
        local.gossip().announce_ended(local.id());
        local.host.parts.env.sleep(LAST_WORD).await;
    }
    outcome
}

/// Waits for the machines that are being created, taken over, released or deleted, so that their
/// callers are answered. Each of those holds a slot, but is not counted as owned.
async fn await_transfers(local: &LocalIncarnation) {
    let transfers = async {
        while local.machines.summary().machines as usize > local.machines.owned().len() {
            local.env.sleep(LAST_WORD / 10).await;
        }
    };
    let _ = local.env.timeout(ARRIVE_FOR, transfers).await;
}

/// Suspends every machine. Breaks if the operator has told the host to stop waiting for its guests.
async fn save_all(local: &Arc<LocalIncarnation>) -> ControlFlow<()> {
    let env = &local.env;
    // At first every one, so that a wake or a commit that was already under way is waited for.
    let mut unsaved: Vec<_> = local.machines.owned().into_iter().map(|(name, ..)| name).collect();
    let (mut give_up_at, mut warn_at) = (env.now() + SAVE_FOR, env.now() + REQUEST_DEADLINE / 2);
    // A signal counts only once the host has said what it would cost.
    let mut stop_waiting = std::pin::pin!(Fuse::terminated());
    while !unsaved.is_empty() && env.now() < give_up_at {
        let deadline = give_up_at.min(env.now() + REQUEST_DEADLINE);
        let is_waiting = !stop_waiting.is_terminated();
        let round = async {
            order_all(local, &unsaved, Command::Suspend, deadline).await;
            if is_waiting && !awake_names(local).is_empty() {
                // No machine can wake here any more, so none should wait for another's guest.
                let mut asleep = local.machines.owned();
                asleep.retain(|(_, _, is_awake)| !*is_awake);
                let _ = env.timeout(REQUEST_DEADLINE, hand_over_all(local, asleep)).await;
            }
            env.sleep(LAST_WORD / 10).await;
        };
        tokio::select! {
            biased;
            () = &mut stop_waiting => return Break(()),
            () = round => {}
        }
        unsaved = awake_names(local);
        if local.lease.is_live() && local.machines.summary().running > 0 {
            give_up_at = env.now() + SAVE_FOR;
            if env.now() >= warn_at {
                warn_at = env.now() + HAND_OVER_FOR;
                if !is_waiting {
                    stop_waiting.set(local.machines.stop_waiting.notified().fuse());
                }
                let machines: Vec<_> = unsaved.iter().map(Name::as_str).collect();
                tracing::warn!(
                    ?machines,
                    "waiting for guests to pause. Reboot or delete a machine that has hung, or \
                     signal this host again to save their disks and lose their memory"
                );
            }
        }
    }
    Continue(())
}

fn awake_names(local: &LocalIncarnation) -> Vec<Name> {
    let awake = local.machines.owned().into_iter().filter(|(_, _, is_awake)| *is_awake);
    awake.map(|(name, ..)| name).collect()
}

async fn order_all(
    local: &Arc<LocalIncarnation>,
    names: &[Name],
    order: Command,
    deadline: Instant,
) {
    let give = |name| local.order(name, order.clone(), Epochs::default(), deadline);
    futures::future::join_all(names.iter().map(give)).await;
}

async fn drain(local: &Arc<LocalIncarnation>) {
    hand_over_all(local, local.machines.owned()).await;
}

/// One pass over these machines, the sleeping ones first.
async fn hand_over_all(local: &Arc<LocalIncarnation>, mut owned: Vec<Owned>) {
    owned.retain(|(name, ..)| local.takers(name).next().is_some());
    owned.sort_by_key(|(_, _, is_awake)| *is_awake);
    let hand_on = |machine: Owned| async move {
        let takers: Vec<_> = local.takers(&machine.0).collect();
        for taker in takers {
            if !local.machines.summary().draining || !local.owns(&machine.0) {
                break;
            }
            hand_over(local, &machine.0, &taker, true).await;
        }
    };
    local.paced(owned, Pace::new(local, 0, DRAIN_PER_S), DRAIN_AT_ONCE, hand_on).await;
}

pub(super) async fn hand_over(
    local: &Arc<LocalIncarnation>,
    name: &Name,
    taker: &Member,
    even_if_awake: bool,
) {
    let order = Command::Take { from: Some(local.lease.incarnation().clone()), even_if_awake };
    match local
        .call_on(&taker.incarnation, Call::order(name, order), local.env.now() + REQUEST_DEADLINE)
        .await
    {
        Ok(Answer::Report(report)) => local.gossip().learn(report.row),
        Err(RouteError::Unreachable | RouteError::Unanswered) => {
            local.suspect(taker.incarnation.id)
        }
        outcome => tracing::debug!(machine = %name, ?outcome, "cannot hand over"),
    }
}
