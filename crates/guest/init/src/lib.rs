//! The first process of a Linux guest. It sets the system up, keeps the agent and the machine's
//! service running, and answers the few [`protocol`] calls that the host makes.
//!
//! It is part of a static program that the host supplies at every boot (see `ram_disk`). So it asks
//! nothing of the image's own files, and must work on the disk of an image of any age.

#![deny(clippy::print_stderr, clippy::print_stdout, reason = "see `console`")]

pub mod accounts;
mod activity;
pub mod cgroups;
mod console;
pub mod defaults;
pub mod first_boot;
mod hosts;
mod modules;
mod oom;
pub mod overwriting;
mod parking;
pub mod programs;
pub mod protocol;
mod queue;
mod ram_disk;
mod run_directory;
mod server;
mod service;
mod setup;
mod start_script;
mod supplies;
mod syncing;
mod sys;
mod tuning;
mod volume;

use std::net::{Ipv4Addr, TcpListener};
use std::os::fd::OwnedFd;
use std::os::unix::process::CommandExt;
use std::process::Command;

use anyhow::Context;
use roost_types::Settings;
use rustix::process::Pid;

pub use self::console::report;
use self::first_boot::Unprepared;
use self::service::Supervisor;
pub use self::setup::{AGENT_AWAKE_LOCK, AWAKE_LOCK, USER};
use self::start_script::StartScript;
use self::supplies::Supplies;
pub use self::sys::{become_on_exec, keep_code_resident};
pub use self::volume::MOUNT_POINT as VOLUME_MOUNT_POINT;
use crate::tuning::{AGENT_BACKLOG, AGENT_RESTART_DELAY};

/// The directory in every image that holds Roost's own programs.
pub const HOME: &str = "/.roost";

/// The `PATH` of every program that is started in a guest.
pub const SEARCH_PATH: &str = "/usr/local/sbin:/usr/local/bin:/usr/sbin:/usr/bin:/sbin:/bin";

/// Becomes a guest's init. Only a host of format 6 starts it from the root disk, and not the RAM disk.
pub fn main(is_in_ram_disk: bool) -> ! {
    let Err(error) = run(is_in_ram_disk);
    // The kernel then panics, and the host reports the end of the console.
    report(format_args!("roost-init: {error:#}"));
    std::process::exit(1);
}

fn run(is_in_ram_disk: bool) -> anyhow::Result<std::convert::Infallible> {
    let offer = if is_in_ram_disk { ram_disk::leave()? } else { None };
    sys::survive_traps();
    let unprepared = Unprepared::find();
    setup::system()?;
    let supplies = offer.map(Supplies::expect).transpose()?;
    // Init takes both ports before any other program runs, and never gives them up. So no process
    // can answer in the agent's place, and the host's connections wait while the agent is
    // restarted.
    let calls = server::listen().context("cannot listen for the host")?;
    let listener = TcpListener::bind((Ipv4Addr::UNSPECIFIED, Settings::AGENT_PORT))?;
    rustix::net::listen(&listener, AGENT_BACKLOG)?;
    // The kernel may be a copy of other machines', with their randomness and an old clock.
    let refresher = server::await_refresh(&calls).context("cannot be refreshed")?;
    setup::disks(supplies, unprepared);
    hosts::watch().context("cannot watch /etc/hosts")?;
    oom::watch(cgroups::set_up().context("cannot make the cgroups")?)?;
    let mut script = StartScript::find();
    if script.take_if_due(refresher.name()) {
        start_script::run();
    }
    let mut agent = start_agent(&listener)?;
    let service = Supervisor::start().context("cannot supervise a service")?;
    server::serve(calls, refresher, script, service.clone()).context("cannot answer the host")?;
    loop {
        // Every orphan in the machine is reaped here.
        if service.reap_a_child() == Some(agent) {
            agent = loop {
                std::thread::sleep(AGENT_RESTART_DELAY);
                if let Ok(agent) = start_agent(&listener) {
                    break agent;
                }
            };
        }
    }
}

/// The agent gets its listening socket as its standard input.
fn start_agent(listener: &TcpListener) -> anyhow::Result<Pid> {
    // This depends on no file, so a machine can be put right whatever has become of its own.
    let mut agent = command(programs::RUNNING);
    agent.arg0(format!("{HOME}/{}", programs::AGENT)).stdin(OwnedFd::from(listener.try_clone()?));
    let agent = cgroups::protect(&mut agent).and_then(|()| agent.spawn());
    Ok(Pid::from_child(&agent.context("cannot start the agent")?))
}

fn command(program: &str) -> Command {
    let mut command = Command::new(program);
    command.env_clear().envs([("PATH", SEARCH_PATH), ("HOME", "/root")]).process_group(0);
    command
}
