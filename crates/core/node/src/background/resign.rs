//! How a host that is cut off or slow gives up its machines, with their memory.
//!
//! It may be unable to reach those who should have them. So it saves its running machines and ends
//! its lease, which frees them all with one write, and the others take them over without waiting
//! for it to return. A guest that will not pause keeps the lease alive, since its memory would be
//! lost. The other machines are then released one by one.

use std::sync::Arc;

use futures::future::join_all;
use roost_types::Name;
use roost_types::tuning::{REQUEST_DEADLINE, RETRY_INTERVAL};
use tokio::sync::{Semaphore, watch};

use crate::calls::Command;
use crate::local::LocalIncarnation;
use crate::machine::Preconditions;
use crate::standing::Standing;
use crate::tuning::standing::{RELEASE_AFTER, RELEASES_AT_ONCE};

/// Ends the lease of `local` once its host should resign, and all its machines are saved.
pub async fn resign_when_due(local: Arc<LocalIncarnation>) {
    let mut standing = local.host.roll_caller.subscribe();
    loop {
        let now = *standing.borrow_and_update();
        let reason = now.reason_to_resign();
        let stands_aside = reason.is_some() || now == Standing::Relayed;
        metrics::gauge!("roost_standing_aside").set(u8::from(stands_aside));
        local.machines.advertise();
        match reason {
            Some(reason) if has_machines_to_give(&local) => {
                if try_to_resign(&local, &mut standing, reason).await {
                    return;
                }
            }
            // A takeover that began before the host's standing changed may yet land.
            Some(_) => drop(local.env.timeout(RELEASE_AFTER, standing.changed()).await),
            None => drop(standing.changed().await),
        }
    }
}

/// A slow host keeps its machines if one of them needs a driver that no other host has.
fn has_machines_to_give(local: &LocalIncarnation) -> bool {
    let has_taker = |(name, ..): &(Name, _, _)| local.ranking().takers(name).next().is_some();
    let owned = local.machines.owned();
    owned.iter().any(|(name, ..)| local.machines.owns(name))
        && (local.host.roll_caller.standing() != Standing::Slow || owned.iter().all(has_taker))
}

/// Returns false if the reason passes first. The host then keeps what it has not yet released.
async fn try_to_resign(
    local: &Arc<LocalIncarnation>,
    standing: &mut watch::Receiver<Standing>,
    reason: &'static str,
) -> bool {
    let machines = local.machines.summary().machines;
    tracing::warn!(reason, machines, "saving this host's machines, so as to resign");
    local.machines.set_resigning(true);
    let has_passed = async { drop(standing.wait_for(|it| it.reason_to_resign().is_none()).await) };
    let is_saved = tokio::select! {
        biased;
        () = has_passed => false,
        () = save_all(local) => true,
        () = release_while_a_guest_runs(local) => unreachable!("it never ends"),
    };
    if !is_saved {
        tracing::info!("this host need not resign after all");
        local.machines.set_resigning(false);
        return false;
    }
    metrics::counter!("roost_resignations_total", "reason" => reason).increment(1);
    local.machines.give_up();
    local.lease.hand_over().await;
    true
}

/// Returns once every machine is in the bucket, whole. No guest starts while the host is resigning,
/// so a machine that has been suspended once stays so.
async fn save_all(local: &Arc<LocalIncarnation>) {
    local.machines.await_transfers().await;
    let save = async |(name, ..): (Name, _, _)| {
        while local.machines.has_state_of(&name)
            && !local.machines.save_to_resign(&name, local.env.now() + REQUEST_DEADLINE).await
        {
            local.env.sleep(RETRY_INTERVAL).await;
        }
    };
    // The sleeping ones are asked too, in case one was about to wake. That is little work, and all
    // are asked at once, because on a slow host each further step can take a second.
    let mut owned = local.machines.owned();
    owned.sort_by_key(|(_, _, is_awake)| !is_awake);
    join_all(owned.into_iter().map(save)).await;
    // A delete may have killed a guest meanwhile. Unless its tombstone lands before another host's
    // claim, the machine would live on without that guest's state.
    local.machines.await_transfers().await;
}

/// Releases the sleeping machines, if some guest is slow to pause. It never returns.
async fn release_while_a_guest_runs(local: &Arc<LocalIncarnation>) {
    let turns = Semaphore::new(RELEASES_AT_ONCE);
    let release = async |(name, _, is_awake): (Name, _, bool)| {
        let _turn = turns.acquire().await;
        if !is_awake && local.machines.summary().running > 0 {
            let (release, deadline) =
                (Command::Release { even_if_awake: false }, local.env.now() + REQUEST_DEADLINE);
            let _ = local
                .machines
                .send_command(&name, release, Preconditions::default(), deadline)
                .await;
        }
    };
    let mut last_paused = local.env.now();
    loop {
        let running = local.machines.summary().running;
        local.env.sleep(RELEASE_AFTER).await;
        // On a slow host, releases would take the time that its guests need to pause.
        let is_slow = local.host.roll_caller.standing() == Standing::Slow;
        if local.machines.summary().running < running {
            last_paused = local.env.now();
        } else if !is_slow || local.env.now() - last_paused > REQUEST_DEADLINE {
            join_all(local.machines.owned().into_iter().map(release)).await;
        }
    }
}
