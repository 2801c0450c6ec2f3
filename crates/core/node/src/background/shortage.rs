//! Making room on a host whose running guests have grown into its reserve, so that its kernel kills none.
//!
//! `admission/growth.rs` has halted those that were growing, so there is time. Machines give way one by one
//! until the shortage is over. Each is moved if a host has room for its whole size, and is otherwise put to
//! sleep. `journal/decisions/shortage.md` has the reasons.

use std::sync::Arc;

use roost_types::Name;
use roost_types::tuning::{REQUEST_DEADLINE, TICK};

use crate::calls::{Answer, Command};
use crate::local::LocalIncarnation;
use crate::machine::{Outcome, Preconditions, Purpose, Sheddable};
use crate::tuning::admission::MEMORY_SAMPLE_INTERVAL;

pub async fn shed_when_short(local: Arc<LocalIncarnation>) {
    while !local.machines.is_leaving() {
        if is_short(&local) {
            let _shedding = local.machines.guest_memory().begin_shedding();
            // The next readings show who is growing.
            local.env.sleep(MEMORY_SAMPLE_INTERVAL).await;
            shed_one(&local).await;
        }
        move_those_shed(&local).await;
        local.env.sleep_coarsely(TICK).await;
    }
}

fn is_short(local: &LocalIncarnation) -> bool {
    local.machines.guest_memory().left_of_reserve().is_some()
}

/// Tries the running machines in turn, until one has given way.
async fn shed_one(local: &Arc<LocalIncarnation>) {
    let (machines, memory) = (&local.machines, local.machines.guest_memory());
    let is_due = || is_short(local) && local.lease.is_live() && !machines.is_leaving();
    for machine in if is_due() { machines.to_shed() } else { Vec::new() } {
        if is_due() && !machines.is_draining() {
            move_if_room(local, &machine.name).await;
        }
        // A sleep refuses requests, so a guest that is not growing is put to sleep only as a last resort.
        if is_due()
            && machines.is_running(&machine.name)
            && (machine.is_halted || memory.is_running_out())
        {
            put_to_sleep(local, &machine).await;
        }
        if !machines.is_running(&machine.name) {
            return;
        }
    }
}

async fn move_if_room(local: &LocalIncarnation, name: &Name) {
    if local.machines.hand_over(name, Purpose::Shortage).await != Outcome::NoTaker {
        local.env.sleep(MEMORY_SAMPLE_INTERVAL).await;
    }
}

/// Suspends a machine as an exit would: in steps that fit, and without its guest's help if that is halted.
async fn put_to_sleep(local: &Arc<LocalIncarnation>, machine: &Sheddable) {
    let (machines, Sheddable { name, epoch, resident_bytes, .. }) = (&local.machines, machine);
    machines.guest_memory().note_shed(name.clone(), *epoch, *resident_bytes);
    let suspend = || {
        let deadline = local.env.now() + REQUEST_DEADLINE;
        machines.send_command(name, Command::Suspend, Preconditions::default(), deadline)
    };
    while matches!(suspend().await, Ok(Answer::Working)) {}
    if !machines.is_running(name) {
        metrics::counter!("roost_machines_shed_total").increment(1);
        let mib = resident_bytes >> 20;
        tracing::warn!(machine = %name, mib, "put a machine to sleep, since no host has memory for it");
    }
}

/// Moves the machines that wait here for room, as soon as another host has it.
async fn move_those_shed(local: &Arc<LocalIncarnation>) {
    let (machines, memory) = (&local.machines, local.machines.guest_memory());
    for (name, epoch) in memory.shed() {
        let is_running = machines.is_running(&name);
        if machines.record(&name).is_none_or(|it| it.epoch != epoch)
            || is_running && !is_short(local)
        {
            memory.forget_shed(&name);
        } else if !is_running && local.lease.is_live() && !machines.is_draining() {
            move_if_room(local, &name).await;
        }
    }
}
