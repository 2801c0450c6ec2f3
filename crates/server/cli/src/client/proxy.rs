//! `roost proxy`.

use std::fs::File;
use std::io;
use std::mem::ManuallyDrop;
use std::num::NonZero;
use std::os::fd::AsFd;

use anyhow::Context;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use roost_types::{Name, Settings};
use tokio::net::{TcpListener, TcpStream};

use super::api::Api;
use super::table::Output;
use super::tunnel::Tunnel;
use crate::tuning::MIN_RETRY_PAUSE;

/// The flags of `roost proxy`.
#[derive(clap::Args)]
pub struct Proxy {
    /// The machine's name
    machine: Name,
    /// The guest's port
    port: NonZero<u16>,
    /// Take any number of connections here, as in 127.0.0.1:5432. Whoever can connect needs no token
    /// [default: carry one, on standard input and output]
    #[arg(long, value_name = "ADDR", value_parser = roost_host::resolve)]
    listen: Option<std::net::SocketAddr>,
}

pub async fn proxy(api: &Api, output: Output, flags: Proxy) -> anyhow::Result<()> {
    let Proxy { machine: name, port, listen } = flags;
    let (machine, _) = api.machine(&name).await?;
    let mut path = format!("/v1/machines/{name}/tunnel");
    // A probe's one port is reached only as its default.
    if machine["image"] != Settings::PROBE_IMAGE || machine["port"] != port.get() {
        path += &format!("?port={port}");
    }
    let Some(address) = listen else { return on_stdio(Tunnel::open(api, &path).await?).await };
    let listener = TcpListener::bind(address).await;
    let listener = listener.with_context(|| format!("cannot listen on {address}"))?;
    let address = listener.local_addr()?;
    let text = format!("{address} leads to port {port} of {name}, until Ctrl-C");
    output.say(&serde_json::json!({"listen": address}), text)?;
    let mut connections = FuturesUnordered::new();
    loop {
        tokio::select! {
            accepted = listener.accept() => match accepted {
                Ok((client, _)) => connections.push(serve(api, &path, client)),
                Err(error) => {
                    eprintln!("warning: cannot take a connection: {error}");
                    tokio::time::sleep(MIN_RETRY_PAUSE).await;
                }
            },
            Some(outcome) = connections.next() => {
                if let Err(error) = outcome {
                    eprintln!("warning: {error:#}");
                }
            }
        }
    }
}

/// Until the tunnel has ended well, whatever ends the client's connection resets it, even the end of this
/// process. So the client never takes a part of the guest's data for the whole.
async fn serve(api: &Api, path: &str, mut client: TcpStream) -> anyhow::Result<()> {
    client.set_nodelay(true)?;
    client.set_zero_linger()?;
    let (input, output) = client.split();
    match Tunnel::open(api, path).await?.carry(input, &mut Some(output)).await {
        Ok(()) => Ok(rustix::net::sockopt::set_socket_linger(&client, None)?),
        // Many servers reset a client that has said goodbye, which is not worth a warning.
        Err(_) if matches!(client.try_read(&mut [0]), Ok(0)) => Ok(()),
        broken => broken,
    }
}

/// Joins `tunnel` to this process's input and output.
pub async fn on_stdio(tunnel: Tunnel) -> anyhow::Result<()> {
    let input = File::from(io::stdin().as_fd().try_clone_to_owned()?);
    let output = File::from(io::stdout().as_fd().try_clone_to_owned()?);
    // The reader sees the end of the output only once no descriptor is left for it.
    rustix::stdio::dup2_stdout(File::options().write(true).open("/dev/null")?)?;
    // After a break it stays open until the exit, or OpenSSH would end this before it had said why.
    let mut output = ManuallyDrop::new(Some(tokio::fs::File::from(output)));
    tunnel.carry(tokio::fs::File::from(input), &mut output).await
}
