//! `roost ssh-proxy`: a connection to a machine's SSH server, on standard input and output.

use futures::FutureExt;
use http::{Method, StatusCode};
use roost_agent::protocol::Code;
use roost_agent::protocol::process::{Program, Reading, Select, Start, Which};
use roost_image::own_programs::{program, version};
use roost_init::HOME;
use roost_init::programs::SSH_SERVER;
use roost_types::Name;
use serde_json::{Value, json};
use tokio::signal::unix::{SignalKind, signal};

use super::copy::BYTES_TYPE;
use super::session::Session;
use super::{Agent, full, is_fault, whole};
use crate::client::api::Api;
use crate::client::proxy::on_stdio;
use crate::client::tunnel::{Refusal, Tunnel};

/// How the first release of the server names itself. It takes a break for the end of a command's input.
const OUTDATED_SERVER_ID: &[u8] = b"SSH-2.0-russh";

/// A resumed guest may have an older agent, so this may first have to bring it a server.
pub async fn ssh_proxy(api: &Api, machine: Name) -> anyhow::Result<()> {
    let path = format!("/v1/machines/{machine}/ssh");
    let finding = Agent::find(api, machine, Some("root".into()));
    let (tunnel, agent) = tokio::try_join!(async { Ok(Tunnel::open(api, &path).await) }, finding)?;
    let is_too_old = |it: &Refusal| it.status == StatusCode::UNPROCESSABLE_ENTITY;
    let mut tunnel = match tunnel {
        Err(error) if error.downcast_ref().is_some_and(is_too_old) => {
            return run_as_command(agent).await;
        }
        tunnel => tunnel?,
    };
    if tunnel.begins_with(OUTDATED_SERVER_ID).await {
        // The agent starts its next server when this one ends, so the tunnel is kept until then.
        match install(&agent, &format!("{HOME}/{SSH_SERVER}")).await {
            Ok(()) => tunnel = Tunnel::open(api, &path).await?,
            // A machine whose disk is full must still let its user in.
            Err(error) => eprintln!("warning: cannot update the machine's SSH server: {error:#}"),
        }
    }
    on_stdio(tunnel).await
}

fn new_tag() -> String {
    format!("roost-{:016x}", rand::random::<u64>())
}

/// Puts this build's server at `path`. Another client may be doing the same, and must not find half a program.
async fn install(agent: &Agent<'_>, path: &str) -> anyhow::Result<()> {
    let staged = format!("{path}.{}", new_tag());
    let url = agent.file_url(staged.as_ref(), Some(0o755))?;
    whole(agent.send(Method::POST, &url, BYTES_TYPE, || Ok(full(program()))).await?).await?;
    let names = json!({"source": staged, "destination": path});
    agent.call::<Value>("/filesystem.Filesystem/Move", &names).await.map(drop)
}

/// For an agent that starts no SSH server.
async fn run_as_command(agent: Agent<'_>) -> anyhow::Result<()> {
    let (cmd, tag) = (format!("{HOME}/{}/{SSH_SERVER}", hex::encode(&version()[..8])), new_tag());
    match agent.call::<Value>("/filesystem.Filesystem/Stat", &json!({"path": cmd})).await {
        Err(error) if is_fault(&error, Code::NotFound) => install(&agent, &cmd).await?,
        found => drop(found?),
    }
    let (process, reading) = (Program { cmd, ..Program::default() }, Reading::Acknowledged);
    let start =
        Start { process, tag: Some(tag.clone()), stdin: Some(true), reading, ..Start::default() };
    // OpenSSH sends this signal as it exits, when its goodbye has yet to be passed on.
    let mut hang_ups = signal(SignalKind::hangup())?;
    let session = Session::new(agent, Which::Tag(tag.clone()), false);
    let outcome = session.start(start).await;
    if outcome.is_err() && hang_ups.recv().now_or_never().is_some() {
        let end = Select { process: Which::Tag(tag), place: None };
        return session.tell("CloseStdin", &end).await.map(drop);
    }
    outcome.map(drop)
}
