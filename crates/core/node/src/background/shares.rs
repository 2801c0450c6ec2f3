//! Letting go of what living machines keep for their forks, and of what they keep of their parents.

use std::sync::Arc;
use std::time::Duration;

use roost_fence::FenceError;
use roost_fence::record::Machine;
use roost_types::{LogName, Name};

use crate::REQUEST_DEADLINE;
use crate::local::LocalIncarnation;
use crate::machine::{Command, Epochs, Tidy};

/// A host with many shares looks at each less often, but within the 5 minutes promised for space.
const PAUSE_PER_SHARE: Duration = Duration::from_millis(400);
const SHORTEST_PAUSE: Duration = Duration::from_secs(15);
const LONGEST_PAUSE: Duration = Duration::from_secs(120);

pub async fn let_go(local: Arc<LocalIncarnation>) {
    let mut pause = SHORTEST_PAUSE;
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
        pause = (PAUSE_PER_SHARE * shares).clamp(SHORTEST_PAUSE, LONGEST_PAUSE);
    }
}

/// `machine` is a committed record. It may be out of date: all that is concluded from it stays true.
async fn tidy(
    local: &Arc<LocalIncarnation>,
    name: &Name,
    machine: &Machine,
) -> Result<(), FenceError> {
    let commit = async |step| {
        let outcome = local
            .order(name, Command::Tidy(step), Epochs::default(), local.env.now() + REQUEST_DEADLINE)
            .await;
        matches!(outcome, Ok(crate::calls::Answer::Report(_)))
    };
    let log = LogName::machine(name);
    for share in &machine.shares {
        // Only a listing made after the share was closed shows every pin that it will ever have.
        let is_closed = !share.open
            || !local.fence.is_pinned(&log, share.id).await?
                && commit(Tidy::CloseShare(share.id)).await;
        if is_closed && !local.fence.is_pinned(&log, share.id).await? {
            commit(Tidy::DropShare(share.id)).await;
        }
    }
    if let Some(origin) = &machine.origin
        && !machine.inherits(&log)
    {
        local.fence.unpin(origin, name, machine.birth).await?;
        commit(Tidy::ForgetOrigin(machine.birth.position)).await;
    }
    Ok(())
}
