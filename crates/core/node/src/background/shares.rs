//! Releases the packs that a living machine keeps for its forks (a share) once no fork pins them,
//! and a fork's pin once it uses none of its parent's packs. Garbage collection can then delete
//! them.

use std::sync::Arc;

use futures::{StreamExt, stream};
use roost_fence::FenceError;
use roost_fence::record::Machine;
use roost_types::tuning::REQUEST_DEADLINE;
use roost_types::{LogName, Name, Position};

use crate::calls::{Answer, Command, ForkCleanup};
use crate::local::LocalIncarnation;
use crate::machine::Preconditions;
use crate::tuning::background::{SHARE_ROUND, SHARE_ROUND_PER_SHARE, SHARES_AT_ONCE};

pub async fn release_unused(local: Arc<LocalIncarnation>) {
    let mut pause = SHARE_ROUND.start;
    loop {
        local.env.sleep_coarsely(local.env.jitter(pause)).await;
        let (mut shares, mut has_dropped) = (0, false);
        for (name, record, _) in local.machines.owned() {
            let Some(machine) = record.machine() else { continue };
            shares += machine.shares.len() as u32;
            match tidy(&local, &name, machine).await {
                Ok(dropped) => has_dropped |= dropped,
                Err(error) => tracing::debug!(machine = %name, %error, "cannot look at its forks"),
            }
        }
        // Where forks come and go, shares would pile up during a long pause.
        let rest = SHARE_ROUND_PER_SHARE * if has_dropped { 0 } else { shares };
        pause = rest.clamp(SHARE_ROUND.start, SHARE_ROUND.end);
    }
}

/// Releases what one machine no longer needs, and returns whether that included a share. `machine`
/// is a committed record that may be out of date, which is safe because all that is concluded from
/// it stays true.
async fn tidy(
    local: &Arc<LocalIncarnation>,
    name: &Name,
    machine: &Machine,
) -> Result<bool, FenceError> {
    let commit = async |step| {
        let outcome = local
            .machines
            .send_command(
                name,
                Command::ForkCleanup(step),
                Preconditions::default(),
                local.env.now() + REQUEST_DEADLINE,
            )
            .await;
        matches!(outcome, Ok(Answer::Report(_)))
    };
    let log = LogName::machine(name);
    let ids = |machine: &Machine, open: bool| -> Vec<Position> {
        machine.shares.iter().filter(|share| share.open == open).map(|share| share.id).collect()
    };
    let unused = unpinned(local, &log, ids(machine, true)).await;
    if !unused.is_empty() {
        commit(ForkCleanup::CloseShares(unused)).await;
    }
    // Only a listing made after a share was closed shows every pin that it will ever have.
    let mut has_dropped = false;
    if let Some(record) = local.machines.record(name)
        && let Some(closed) = record.machine().map(|it| ids(it, false)).filter(|it| !it.is_empty())
    {
        local.fence.mark_closed(&log, &record).await?;
        let unused = unpinned(local, &log, closed).await;
        has_dropped = !unused.is_empty() && commit(ForkCleanup::DropShares(unused)).await;
    }
    if let Some(origin) = &machine.origin
        && !machine.inherits(&log)
    {
        local.fence.unpin(origin, name, machine.birth).await?;
        commit(ForkCleanup::ForgetOrigin(machine.birth.position)).await;
    }
    Ok(has_dropped)
}

/// Those of the `shares` of `log` that are found to have no pin, in order. It stops at a failure.
async fn unpinned(local: &LocalIncarnation, log: &LogName, shares: Vec<Position>) -> Vec<Position> {
    let look = |share| async move { (share, local.fence.is_pinned(log, share).await) };
    let mut looks = stream::iter(shares).map(look).buffered(SHARES_AT_ONCE);
    let mut unpinned = Vec::new();
    while let Some((share, is_pinned)) = looks.next().await {
        match is_pinned {
            Ok(is_pinned) => unpinned.extend((!is_pinned).then_some(share)),
            Err(error) => {
                tracing::debug!(%log, %error, "cannot look at its forks");
                break;
            }
        }
    }
    unpinned
}
