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
use crate::PATIENCE;
use crate::calls::{Answer, Call};
use crate::machine::{Epochs, Order};
use crate::routing::Bounce;
use crate::this_run::ThisRun;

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

pub async fn drain_when_told(run: Arc<ThisRun>) {
    while !run.machines.is_closing() {
        if run.machines.summary().draining {
            drain(&run).await;
        }
        run.env.doze(LOOK_EVERY).await;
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
pub async fn leave(run: &Arc<ThisRun>) -> Result<(), Unsaved> {
    let awake = || run.machines.owned().iter().filter(|(_, _, is_awake)| *is_awake).count();
    let had_guests = awake() > 0;
    run.machines.begin_leaving();
    run.advertise();
    let hand_over = async {
        let mut left = usize::MAX;
        while run.machines.owned().len() < std::mem::replace(&mut left, run.machines.owned().len())
        {
            drain(run).await;
        }
    };
    let _ = run.env.timeout(HAND_OVER_FOR, hand_over).await;

    run.machines.close();
    // A slot that holds no machine yet is for one that is being created or taken over.
    let arrivals = async {
        while run.machines.summary().machines as usize > run.machines.owned().len() {
            run.env.sleep(LAST_WORD / 10).await;
        }
    };
    let _ = run.env.timeout(ARRIVE_FOR, arrivals).await;
    let save = async {
        // Every one, so that a wake or a commit that was already under way is waited for.
        let mut unsaved = run.machines.owned();
        while !unsaved.is_empty() {
            let deadline = run.env.now() + PATIENCE;
            let suspends = unsaved
                .iter()
                .map(|(name, ..)| run.order(name, Order::Suspend, Epochs::default(), deadline));
            futures::future::join_all(suspends).await;
            unsaved = run.machines.owned();
            unsaved.retain(|(_, _, is_awake)| *is_awake);
            run.env.sleep(LAST_WORD / 10).await;
        }
    };
    let _ = run.env.timeout(SAVE_FOR, save).await;
    // Guests die with their host. One that is ended here first keeps what it has written to its disks.
    let (still_running, deadline) = (run.machines.summary().running, run.env.now() + KILL_FOR);
    let mut unsaved = run.machines.owned();
    unsaved.retain(|(_, _, is_awake)| *is_awake);
    let kills =
        unsaved.iter().map(|(name, ..)| run.order(name, Order::Kill, Epochs::default(), deadline));
    futures::future::join_all(kills).await;
    let outcome = match awake() {
        0 if had_guests && run.lease.over().now_or_never().is_some() => Err(Unsaved::Revoked),
        0 if still_running > 0 => Err(Unsaved::NeverPaused(still_running as usize)),
        0 => Ok(()),
        machines => Err(Unsaved::OutOfTime(machines)),
    };
    if run.env.timeout(RESIGN_FOR, run.lease.resign()).await.is_ok() {
        run.gossip().announce_ended(run.id());
        run.host.parts.env.sleep(LAST_WORD).await;
    }
    outcome
}

/// One pass over this host's machines, the sleeping ones first.
async fn drain(run: &Arc<ThisRun>) {
    let mut owned = run.machines.owned();
    owned.retain(|(name, ..)| run.takers(name).next().is_some());
    owned.sort_by_key(|(_, _, is_awake)| *is_awake);
    let hand_on = |machine: Owned| async move {
        let takers: Vec<_> = run.takers(&machine.0).collect();
        for taker in takers {
            if !run.machines.summary().draining || !run.owns(&machine.0) {
                break;
            }
            hand_over(run, &machine.0, &taker, true).await;
        }
    };
    run.paced(owned, Pace::new(run, 0, DRAIN_PER_S), DRAIN_AT_ONCE, hand_on).await;
}

pub(super) async fn hand_over(
    run: &Arc<ThisRun>,
    name: &Name,
    taker: &Member,
    even_if_awake: bool,
) {
    let order = Order::Take { from: Some(run.lease.run().clone()), even_if_awake };
    match run.call_on(&taker.run, Call::order(name, order), run.env.now() + PATIENCE).await {
        Ok(Answer::Report(report)) => run.gossip().learn(report.row),
        Err(Bounce::Unreachable | Bounce::Unanswered) => run.suspect(taker.run.id),
        outcome => tracing::debug!(machine = %name, ?outcome, "cannot hand over"),
    }
}
