//! Moving machines between live hosts, with their memory: to drain, and to leave.
//!
//! The new host reserves a slot first, and then asks the old one to release the machine.

use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use roost_fence::record::Record;
use roost_gossip::Member;
use roost_types::Name;

use super::Pace;
use crate::REQUEST_DEADLINE;
use crate::calls::{Answer, Call};
use crate::local::LocalIncarnation;
use crate::machine::{Command, Epochs};
use crate::routing::RouteError;

const LOOK_EVERY: Duration = Duration::from_millis(200);
const DRAIN_PER_S: usize = 150;
const DRAIN_AT_ONCE: usize = 64;
/// How long a host that is leaving tries to hand machines over, and then to save the rest.
const HAND_OVER_FOR: Duration = Duration::from_secs(30);
const SAVE_FOR: Duration = Duration::from_secs(45);
/// How long it then has to save the disks of guests that never paused.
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
    /// So many had not paused when time ran out.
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
    // A slot that holds no machine yet is for one that is being created or taken over.
    let arrivals = async {
        while local.machines.summary().machines as usize > local.machines.owned().len() {
            local.env.sleep(LAST_WORD / 10).await;
        }
    };
    let _ = local.env.timeout(ARRIVE_FOR, arrivals).await;
    let save = async {
        // Every one, so that a wake or a commit that was already under way is waited for.
        let mut unsaved = local.machines.owned();
        while !unsaved.is_empty() {
            let deadline = local.env.now() + REQUEST_DEADLINE;
            let suspends = unsaved
                .iter()
                .map(|(name, ..)| local.order(name, Command::Suspend, Epochs::default(), deadline));
            futures::future::join_all(suspends).await;
            unsaved = local.machines.owned();
            unsaved.retain(|(_, _, is_awake)| *is_awake);
            local.env.sleep(LAST_WORD / 10).await;
        }
    };
    let _ = local.env.timeout(SAVE_FOR, save).await;
    // Guests die with their host. One that is ended here first keeps what it has written to its disks.
    let (still_running, deadline) = (local.machines.summary().running, local.env.now() + KILL_FOR);
    let mut unsaved = local.machines.owned();
    unsaved.retain(|(_, _, is_awake)| *is_awake);
    let kills = unsaved
        .iter()
        .map(|(name, ..)| local.order(name, Command::Kill, Epochs::default(), deadline));
    futures::future::join_all(kills).await;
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

/// One pass over this host's machines, the sleeping ones first.
async fn drain(local: &Arc<LocalIncarnation>) {
    let mut owned = local.machines.owned();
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
