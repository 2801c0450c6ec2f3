//! Releases the packs that a living machine keeps for its forks (a share) once no fork pins them,
//! and a fork's pin once it uses none of its parent's packs. Garbage collection can then delete
//! them.

use std::sync::Arc;

use roost_fence::FenceError;
use roost_fence::record::{Machine, Record};
use roost_types::tuning::REQUEST_DEADLINE;
use roost_types::{LogName, Name};

use crate::calls::{Answer, Command, ForkCleanup};
use crate::local::LocalIncarnation;
use crate::machine::Preconditions;
use crate::tuning::background::{SHARE_ROUND, SHARE_ROUND_PER_SHARE};

pub async fn release_unused(local: Arc<LocalIncarnation>) {
    let mut pause = SHARE_ROUND.start;
    loop {
        local.env.sleep_coarsely(local.env.jitter(pause)).await;
        let mut shares = 0;
        for (name, record, _) in local.machines.owned() {
            let Some(machine) = record.machine() else { continue };
            shares += machine.shares.len() as u32;
            if let Err(error) = tidy(&local, &name, machine).await {
                tracing::debug!(machine = %name, %error, "cannot look at its forks");
            }
        }
        pause = (SHARE_ROUND_PER_SHARE * shares).clamp(SHARE_ROUND.start, SHARE_ROUND.end);
    }
}

/// Releases what one machine no longer needs. `machine` is a committed record that may be out of
/// date, which is safe because all that is concluded from it stays true.
async fn tidy(
    local: &Arc<LocalIncarnation>,
    name: &Name,
    machine: &Machine,
) -> Result<(), FenceError> {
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
    for share in &machine.shares {
        // Only a listing made after the share was closed shows every pin that it will ever have.
        let is_closed = !share.open
            || !local.fence.is_pinned(&log, share.id).await?
                && commit(ForkCleanup::CloseShare(share.id)).await;
        let shows_it_closed = |record: &Arc<Record>| {
            record
                .machine()
                .is_some_and(|it| it.shares.iter().any(|it| it.id == share.id && !it.open))
        };
        let Some(record) =
            local.machines.record(name).filter(|it| is_closed && shows_it_closed(it))
        else {
            continue;
        };
        local.fence.mark_closed(&log, &record).await?;
        if !local.fence.is_pinned(&log, share.id).await? {
            commit(ForkCleanup::DropShare(share.id)).await;
        }
    }
    if let Some(origin) = &machine.origin
        && !machine.inherits(&log)
    {
        local.fence.unpin(origin, name, machine.birth).await?;
        commit(ForkCleanup::ForgetOrigin(machine.birth.position)).await;
    }
    Ok(())
}
