//! The agent: what runs commands and moves files inside a Linux guest. It speaks the protocol of
//! E2B's `envd`, so that E2B's SDKs can use it.
//!
//! | module | does |
//! | --- | --- |
//! | [`protocol`] | the messages and their framing, which Roost's command line uses too |
//! | `server` | takes connections, and sorts their requests |
//! | `commands` | starts processes and terminals, and keeps their output for whoever attaches |
//! | `files` | reads, writes, lists and watches |
//! | [`archive`] | reads and writes tar files, for builds |
//! | [`ssh`] | serves SSH and SFTP, in a process for each connection |
//! | `usage` | measures the guest's processors, memory and root disk |
//! | `messages` | reads a call's message, and decodes input as it comes |
//! | `remembered` | keeps what stops a call from taking effect twice |
//! | `spool` | keeps data in memory while there is room, and on the root disk otherwise |
//! | `connection`, `window` | limit how much of each connection's data is in the guest |
//! | `guessing` | guesses what E2B's SDKs have read of a command's output; it is frozen |
//!
//! Init keeps some memory from the commands for the agent, which lives within that whatever its
//! clients send or leave unread: data is either in a spool or within a window.
//!
//! It checks no token: the host does, and the agent takes connections from nobody else. It has
//! no timer while nobody is attached, so an idle guest changes no memory on its account.

pub mod archive;
mod commands;
mod connection;
mod files;
mod guessing;
mod messages;
pub mod protocol;
mod remembered;
mod server;
mod spool;
pub mod ssh;
mod tuning;
mod usage;
mod window;
pub mod yielding;

use std::os::fd::{AsFd, OwnedFd};

use tokio::io::unix::AsyncFd;

pub use self::files::batches::replace_with_link;
pub use self::files::staging::Staged;
pub use crate::tuning::{KEEPALIVE_S, MAX_OUTPUT_BYTES, MAX_RUNNING, RETURN_TIMEOUT};
use crate::tuning::{MAX_FILE_THREADS, SPOOL_THREADS};

/// Becomes the agent, on the listening socket that is this process's standard input.
pub fn run() -> std::io::Result<std::convert::Infallible> {
    // The agent refuses to run outside a guest, where it would give a shell to anyone who can reach
    // the port.
    if !std::path::Path::new(roost_init::AWAKE_LOCK).exists() {
        return Err(std::io::Error::other("this is not one of Roost's guests"));
    }
    // Without this, commands that fill the memory would push the agent's code out of it.
    roost_init::keep_code_resident()?;
    files::overwrites::hold_back_the_guests_end();
    // Init owns the port, so that it stays taken while there is no agent.
    let listener = std::net::TcpListener::from(std::io::stdin().as_fd().try_clone_to_owned()?);
    listener.set_nonblocking(true)?;
    window::make_narrow(&listener)?;
    let reserve_bytes = roost_init::cgroups::agent_reserve_bytes(memory_bytes()) as usize;
    let mut runtime = tokio::runtime::Builder::new_current_thread();
    runtime.enable_all().max_blocking_threads(MAX_FILE_THREADS + SPOOL_THREADS).build()?.block_on(
        async {
            Ok(server::serve(tokio::net::TcpListener::from_std(listener)?, reserve_bytes).await)
        },
    )
}

/// How much memory the guest has.
fn memory_bytes() -> u64 {
    let memory = rustix::system::sysinfo();
    memory.totalram * u64::from(memory.mem_unit)
}

#[allow(unsafe_code)]
fn pollable(descriptor: OwnedFd) -> std::io::Result<AsyncFd<OwnedFd>> {
    // SAFETY: an `OwnedFd` stays open, and the same, for as long as it is owned.
    Ok(unsafe { AsyncFd::register(descriptor) }?)
}
