//! The first process of a Linux guest. It sets the system up, keeps the agent and the machine's
//! service running, and answers the few [`protocol`] calls that the host makes.
//!
//! It is part of a static program that every image carries in [`HOME`], so it asks nothing of the
//! image's own files.

#![deny(clippy::print_stderr, clippy::print_stdout, reason = "see `console`")]

pub mod accounts;
pub mod cgroups;
mod console;
pub mod defaults;
mod first_boot;
mod hosts;
mod modules;
mod oom;
mod parking;
pub mod programs;
pub mod protocol;
mod run_directory;
mod server;
mod service;
mod setup;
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
use self::service::Supervisor;
pub use self::setup::{AGENT_AWAKE_LOCK, AWAKE_LOCK, USER};
pub use self::sys::{become_on_exec, keep_code_resident};
pub use self::volume::MOUNT_POINT as VOLUME_MOUNT_POINT;
use crate::tuning::{AGENT_BACKLOG, AGENT_RESTART_DELAY};

/// The directory in every image that holds Roost's own programs.
pub const HOME: &str = "/.roost";

/// Run after every boot, if it is there.
const START_SCRIPT: &str = "/etc/rc.local";
/// The `PATH` of every program that is started in a guest.
pub const SEARCH_PATH: &str = "/usr/local/sbin:/usr/local/bin:/usr/sbin:/usr/bin:/sbin:/bin";

/// Becomes a guest's init.
pub fn main() -> ! {
    let Err(error) = run();
    // The kernel then panics, and the host reports the end of the console.
    report(format_args!("roost-init: {error:#}"));
    std::process::exit(1);
}

fn run() -> anyhow::Result<std::convert::Infallible> {
    setup::system()?;
    // Init takes both ports before any other program runs, and never gives them up. So no process
    // can answer in the agent's place, and the host's connections wait while the agent is
    // restarted.
    let calls = server::listen().context("cannot listen for the host")?;
    let listener = TcpListener::bind((Ipv4Addr::UNSPECIFIED, Settings::AGENT_PORT))?;
    rustix::net::listen(&listener, AGENT_BACKLOG)?;
    // The kernel may be a copy of other machines', with their randomness and an old clock.
    let refresher = server::await_refresh(&calls).context("cannot be refreshed")?;
    setup::disks();
    hosts::watch().context("cannot watch /etc/hosts")?;
    oom::watch(cgroups::set_up().context("cannot make the cgroups")?)?;
    // The script starts before the agent, so that the two never make cgroups for commands at once.
    run_start_script();
    let mut agent = start_agent(&listener)?;
    let service = Supervisor::start().context("cannot supervise a service")?;
    server::serve(calls, refresher, service.clone()).context("cannot answer the host")?;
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
    let mut agent = command(&format!("{HOME}/{}", programs::AGENT));
    agent.stdin(OwnedFd::from(listener.try_clone()?));
    let agent = cgroups::protect(&mut agent).and_then(|()| agent.spawn());
    Ok(Pid::from_child(&agent.context("cannot start the agent")?))
}

fn run_start_script() {
    let mut script = command(START_SCRIPT);
    match cgroups::confine(&mut script).and_then(|_| script.spawn()) {
        Err(error) if error.kind() != std::io::ErrorKind::NotFound => {
            report(format_args!("roost-init: cannot run {START_SCRIPT}: {error}"));
        }
        _ => {}
    }
}

fn command(program: &str) -> Command {
    let mut command = Command::new(program);
    command.env_clear().envs([("PATH", SEARCH_PATH), ("HOME", "/root")]).process_group(0);
    command
}
