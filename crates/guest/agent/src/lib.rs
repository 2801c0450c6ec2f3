//! The agent: what runs commands and moves files inside a Linux guest. It speaks the protocol of
//! E2B's `envd`, so that E2B's SDKs can use it.
//!
//! | module | does |
//! | --- | --- |
//! | [`protocol`] | the messages and their framing, which Roost's command line uses too |
//! | `server` | takes connections, and sorts their requests |
//! | `commands` | starts processes and terminals, and keeps their output for whoever attaches |
//! | `connection` | hears from the host whether output has arrived |
//! | `files` | reads, writes, lists and watches |
//! | `intake` | limits how much of uploads and input is on its way |
//!
//! It checks no token: the host does, and the agent takes connections from nobody else. It has
//! no timer while nobody is attached, so an idle guest changes no memory on its account.

mod commands;
mod connection;
mod files;
mod intake;
pub mod protocol;
mod server;
mod tuning;

use std::os::fd::{AsFd, OwnedFd};

use tokio::io::unix::AsyncFd;

pub use self::files::staging::Staged;
pub use crate::tuning::MAX_RUNNING;
use crate::tuning::{MAX_FILE_THREADS, RECEIVE_BUFFER_BYTES};

/// The first argument with which a guest's init starts the agent.
const ARGUMENT: &str = "guest-agent";

/// Becomes the agent, and never returns, if this process was started to be one.
pub fn main_if_agent() {
    if std::env::args_os().nth(1).is_none_or(|argument| argument != ARGUMENT) {
        return;
    }
    let Err(error) = run();
    eprintln!("the agent cannot run: {error}");
    std::process::exit(1);
}

fn run() -> std::io::Result<std::convert::Infallible> {
    // The agent refuses to run outside a guest, where it would give a shell to anyone who can reach
    // the port.
    if !std::path::Path::new(roost_init::AWAKE_LOCK).exists() {
        return Err(std::io::Error::other("this is not one of Roost's guests"));
    }
    // Without this, commands that fill the memory would push the agent's code out of it.
    roost_init::keep_code_resident()?;
    // Init owns the port, so that it stays taken while there is no agent.
    let listener = std::net::TcpListener::from(std::io::stdin().as_fd().try_clone_to_owned()?);
    listener.set_nonblocking(true)?;
    // Connections inherit this. Otherwise a few could grow to all the memory that the guest has for TCP.
    rustix::net::sockopt::set_socket_recv_buffer_size(&listener, RECEIVE_BUFFER_BYTES)?;
    let mut runtime = tokio::runtime::Builder::new_current_thread();
    runtime
        .enable_all()
        .max_blocking_threads(MAX_FILE_THREADS)
        .build()?
        .block_on(async { Ok(server::serve(tokio::net::TcpListener::from_std(listener)?).await) })
}

/// How much memory the guest has.
fn memory_bytes() -> usize {
    let memory = rustix::system::sysinfo();
    memory.totalram as usize * memory.mem_unit as usize
}

#[allow(unsafe_code)]
fn pollable(descriptor: OwnedFd) -> std::io::Result<AsyncFd<OwnedFd>> {
    // SAFETY: an `OwnedFd` stays open, and the same, for as long as it is owned.
    Ok(unsafe { AsyncFd::register(descriptor) }?)
}
