//! The agent: what runs commands and moves files inside a Linux guest. It speaks the protocol of
//! E2B's `envd`, so that E2B's SDKs can use it.
//!
//! | module | does |
//! | --- | --- |
//! | [`protocol`] | the messages and their framing, which Roost's command line uses too |
//! | `server` | takes connections, and sorts their requests |
//! | `commands` | starts processes and terminals, and keeps their output for whoever attaches |
//! | `files` | reads, writes, lists and watches |
//! | `accounts` | the guest's users |
//!
//! It checks no token: the host does, and nothing else can reach it from outside the guest. It has
//! no timer while nobody is attached, so an idle guest changes no memory on its account.

mod accounts;
mod commands;
mod files;
pub mod protocol;
mod server;

use std::net::Ipv4Addr;
use std::os::fd::OwnedFd;

use roost_model::Settings;
use tokio::io::unix::AsyncFd;

/// The first argument with which a guest's init starts the agent.
const ARGUMENT: &str = "guest-agent";
const MAX_FILE_THREADS: usize = 8;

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
    // On a host it would give a shell to anyone who can reach the port.
    if !std::path::Path::new(commands::AWAKE_LOCK).exists() {
        return Err(std::io::Error::other("this is not one of Roost's guests"));
    }
    let mut runtime = tokio::runtime::Builder::new_current_thread();
    runtime.enable_all().max_blocking_threads(MAX_FILE_THREADS).build()?.block_on(async {
        let address = (Ipv4Addr::UNSPECIFIED, Settings::AGENT_PORT);
        Ok(server::serve(tokio::net::TcpListener::bind(address).await?).await)
    })
}

#[allow(unsafe_code)]
fn pollable(descriptor: OwnedFd) -> std::io::Result<AsyncFd<OwnedFd>> {
    // SAFETY: an `OwnedFd` stays open, and the same, for as long as it is owned.
    Ok(unsafe { AsyncFd::register(descriptor) }?)
}
