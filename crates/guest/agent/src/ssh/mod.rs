//! An SSH server, of which the agent starts one for each connection.
//!
//! It listens on no port and asks for no key, since the host has checked a token that could run any
//! command anyway. It is a process of its own, in a command's cgroup, so its buffers are not the agent's,
//! and what it starts is limited as one command is.

mod channels;
mod closed_output;
mod connection;
mod forwarding;
mod hand_over;
mod hang_up;
mod input;
mod output;
mod session;
mod sftp;
mod unix_reset;

use std::ffi::OsStr;
use std::io;
use std::os::fd::AsFd;
use std::sync::Arc;

use roost_init::accounts::Accounts;
use roost_types::Pairs;
use russh::keys::ssh_key::private::Ed25519Keypair;
use russh::{MethodKind, SshId, server};
use rustix::rand::{GetRandomFlags, getrandom};
use tokio::io::{AsyncRead, AsyncWrite, BufReader};
use tokio::net::unix::pipe;
use tokio::signal::unix::{SignalKind, signal};

use self::channels::Channels;
use self::connection::Connection;
pub(crate) use self::hand_over::hand_over;
use crate::tuning::{SSH_KEEPALIVE_INTERVAL, SSH_WINDOW_BYTES, WIDE_PIECE_BYTES};

/// With this argument, the server gets its connection from the agent.
const FOR_AGENT: &str = "for-agent";
/// With this one, it is the subsystem for files.
const SFTP: &str = "sftp";

/// Serves one client, on standard input and output.
pub fn run(argument: Option<&OsStr>) -> anyhow::Result<()> {
    let argument = argument.and_then(OsStr::to_str);
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let outcome = runtime.block_on(async {
        if argument == Some(SFTP) {
            sftp::serve(stdio()?).await;
            return Ok(());
        }
        if argument == Some(FOR_AGENT) {
            let environment = hand_over::take_over()?.unwrap_or_else(machines_environment);
            return serve(config()?, environment).await;
        }
        // A command's input stays open when its client has gone.
        let mut config = config()?;
        config.keepalive_interval = Some(SSH_KEEPALIVE_INTERVAL);
        config.inactivity_timeout = Some(5 * SSH_KEEPALIVE_INTERVAL);
        serve(config, machines_environment()).await
    });
    // A look-up of a name may still be waiting.
    runtime.shutdown_background();
    outcome
}

async fn serve(config: server::Config, environment: Pairs) -> anyhow::Result<()> {
    let channels = Channels::default();
    let connection = Connection::new(environment, channels.clone());
    // To die of a signal would end the commands' input in good order.
    let mut interrupts = signal(SignalKind::interrupt())?;
    let mut terminations = signal(SignalKind::terminate())?;
    let connected =
        async { server::run_stream(Arc::new(config), stdio()?, connection).await?.await };
    let outcome = tokio::select! {
        outcome = connected => outcome,
        _ = interrupts.recv() => Ok(()),
        _ = terminations.recv() => Ok(()),
    };
    // The channels may take long, and an open tunnel keeps its machine awake.
    let _ = rustix::net::shutdown(io::stdout(), rustix::net::Shutdown::Both);
    channels.finish().await;
    outcome
}

fn stdio() -> io::Result<impl AsyncRead + AsyncWrite + Unpin> {
    let (input, output) =
        (io::stdin().as_fd().try_clone_to_owned()?, io::stdout().as_fd().try_clone_to_owned()?);
    rustix::io::ioctl_fionbio(&input, true)?;
    rustix::io::ioctl_fionbio(&output, true)?;
    let input =
        BufReader::with_capacity(WIDE_PIECE_BYTES, pipe::Receiver::from_owned_fd_unchecked(input)?);
    Ok(tokio::io::join(input, pipe::Sender::from_owned_fd_unchecked(output)?))
}

/// The host key is new each time. A lasting one would prove nothing, since every fork would have it.
fn config() -> io::Result<server::Config> {
    let mut seed = [0; 32];
    getrandom(&mut seed, GetRandomFlags::empty())?;
    let mut config = server::Config::default();
    config.server_id = SshId::Standard(closed_output::SERVER_ID.into());
    config.keys = vec![Ed25519Keypair::from_seed(&seed).into()];
    config.methods = [MethodKind::None][..].into();
    config.window_size = SSH_WINDOW_BYTES;
    config.inactivity_timeout = None;
    Ok(config)
}

/// This process's variables, but for root's own, which it has if it was started as a command.
fn machines_environment() -> Pairs {
    let root = Accounts::read().user(Some("root")).expect("there is always a root");
    let variables = std::env::vars_os().filter_map(|(name, value)| {
        let name = name
            .into_string()
            .ok()
            .filter(|name| !root.environment().contains(&(name, value.clone())));
        name.zip(value.into_string().ok())
    });
    variables.collect()
}
