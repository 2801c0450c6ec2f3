//! What the server does with each of a client's requests.

use std::collections::HashMap;
use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::path::PathBuf;

use anyhow::Context;
use roost_init::accounts::{Accounts, User};
use roost_types::Pairs;
use russh::server::{Auth, ChannelOpenHandle, Handler, Msg, Session as Transport};
use russh::{Channel, ChannelId, Disconnect, Pty, Sig};
use tokio::net::UnixStream;

use super::channels::Channels;
use super::forwarding::{self, Listening};
use super::session::{Running, Session, Task};
use crate::protocol::USUAL_SSH_USER;
use crate::protocol::process::{Size, Terminal};

type Outcome<T = ()> = anyhow::Result<T>;

pub struct Connection {
    environment: Pairs,
    channels: Channels,
    user: Option<User>,
    /// The sessions that have yet to say what they are to run.
    opened: HashMap<ChannelId, Session>,
    running: HashMap<ChannelId, Running>,
    /// What listens here on the client's behalf, by its address and port, or its path and 0.
    forwarded: HashMap<(String, u32), Listening>,
    /// The path at which the client's key agent is reached.
    key_agent: Option<(String, Listening)>,
}

impl Connection {
    pub fn new(environment: Pairs, channels: Channels) -> Self {
        let (user, opened, running, forwarded, key_agent) = Default::default();
        Self { environment, channels, user, opened, running, forwarded, key_agent }
    }

    fn user(&self) -> Outcome<&User> {
        self.user.as_ref().context("nobody has logged in")
    }

    fn start(&mut self, id: ChannelId, task: Task, transport: &mut Transport) -> Outcome {
        let Some(session) = self.opened.remove(&id) else {
            return Ok(transport.channel_failure(id)?);
        };
        transport.channel_success(id)?;
        match session.start(
            task,
            self.user()?,
            &self.environment,
            transport.handle(),
            &self.channels,
        ) {
            Ok(running) => drop(self.running.insert(id, running)),
            // A client shows no reason for a request that has failed, so this fails as a shell would.
            Err(error) => {
                transport.extended_data(id, 1, format!("{error:#}\r\n"))?;
                transport.exit_status_request(id, 127)?;
                transport.close(id)?;
            }
        }
        Ok(())
    }
}

fn size(cols: u32, rows: u32) -> Size {
    Size { cols: cols.try_into().unwrap_or(u16::MAX), rows: rows.try_into().unwrap_or(u16::MAX) }
}

impl Handler for Connection {
    type Error = anyhow::Error;

    async fn auth_none(&mut self, name: &str) -> Outcome<Auth> {
        self.user = Accounts::read().user(Some(name).filter(|name| *name != USUAL_SSH_USER));
        Ok(Auth::Accept)
    }

    /// A refused login would only say that permission is denied.
    async fn auth_succeeded(&mut self, transport: &mut Transport) -> Outcome {
        if self.user.is_none() {
            transport.disconnect(
                Disconnect::IllegalUserName,
                "the machine has no such user",
                "",
            )?;
        }
        Ok(())
    }

    async fn channel_open_session(
        &mut self,
        channel: Channel<Msg>,
        reply: ChannelOpenHandle,
        _: &mut Transport,
    ) -> Outcome {
        // russh does not tell of the close of a channel that this side has closed first.
        self.running.retain(|_, running| !running.has_ended());
        self.opened.insert(channel.id(), Session::new(channel));
        reply.accept().await;
        Ok(())
    }

    async fn pty_request(
        &mut self,
        id: ChannelId,
        kind: &str,
        cols: u32,
        rows: u32,
        _: u32,
        _: u32,
        _: &[(Pty, u32)],
        transport: &mut Transport,
    ) -> Outcome {
        let Some(session) = self.opened.get_mut(&id) else {
            return Ok(transport.channel_failure(id)?);
        };
        session.terminal = Some(Terminal { size: size(cols, rows) });
        self.env_request(id, "TERM", kind, transport).await
    }

    async fn env_request(
        &mut self,
        id: ChannelId,
        name: &str,
        value: &str,
        transport: &mut Transport,
    ) -> Outcome {
        // Clients send their own locale, which few images have, and programs would then complain.
        let is_locale = name == "LANG" || name.starts_with("LC_");
        let Some(session) = self.opened.get_mut(&id).filter(|_| !is_locale) else {
            return Ok(transport.channel_failure(id)?);
        };
        session.variables.insert(name.into(), value.into());
        Ok(transport.channel_success(id)?)
    }

    async fn agent_request(&mut self, id: ChannelId, transport: &mut Transport) -> Outcome<bool> {
        if self.key_agent.is_none() {
            let path = format!("/run/ssh-agent-{}", std::process::id());
            let listening = forwarding::listen_for_key_agent(
                &path,
                self.user()?,
                transport.handle(),
                &self.channels,
            );
            self.key_agent = listening.ok().map(|listening| (path, listening));
        }
        let Some((session, (path, _))) = self.opened.get_mut(&id).zip(self.key_agent.as_ref())
        else {
            return Ok(false);
        };
        session.variables.insert("SSH_AUTH_SOCK".into(), path.clone());
        Ok(true)
    }

    async fn shell_request(&mut self, id: ChannelId, transport: &mut Transport) -> Outcome {
        self.start(id, Task::Shell, transport)
    }

    async fn exec_request(
        &mut self,
        id: ChannelId,
        line: &[u8],
        transport: &mut Transport,
    ) -> Outcome {
        self.start(id, Task::Command(OsStr::from_bytes(line)), transport)
    }

    async fn subsystem_request(
        &mut self,
        id: ChannelId,
        name: &str,
        transport: &mut Transport,
    ) -> Outcome {
        match name {
            "sftp" => self.start(id, Task::Sftp, transport),
            _ => Ok(transport.channel_failure(id)?),
        }
    }

    async fn window_change_request(
        &mut self,
        id: ChannelId,
        cols: u32,
        rows: u32,
        _: u32,
        _: u32,
        _: &mut Transport,
    ) -> Outcome {
        self.running.get(&id).inspect(|running| running.resize(size(cols, rows)));
        Ok(())
    }

    async fn signal(&mut self, id: ChannelId, signal: Sig, _: &mut Transport) -> Outcome {
        self.running.get(&id).inspect(|running| running.signal(&signal));
        Ok(())
    }

    async fn channel_close(&mut self, id: ChannelId, _: &mut Transport) -> Outcome {
        if self.opened.remove(&id).is_none() {
            self.channels.close(id);
        }
        self.running.remove(&id);
        Ok(())
    }

    async fn channel_open_direct_tcpip(
        &mut self,
        channel: Channel<Msg>,
        host: &str,
        port: u32,
        _: &str,
        _: u32,
        reply: ChannelOpenHandle,
        _: &mut Transport,
    ) -> Outcome {
        let connecting = forwarding::connect(host.into(), port);
        tokio::spawn(forwarding::open(channel, reply, connecting, self.channels.clone()));
        Ok(())
    }

    async fn channel_open_direct_streamlocal(
        &mut self,
        channel: Channel<Msg>,
        path: &str,
        reply: ChannelOpenHandle,
        _: &mut Transport,
    ) -> Outcome {
        let connecting = UnixStream::connect(PathBuf::from(path));
        tokio::spawn(forwarding::open(channel, reply, connecting, self.channels.clone()));
        Ok(())
    }

    async fn tcpip_forward(
        &mut self,
        address: &str,
        port: &mut u32,
        transport: &mut Transport,
    ) -> Outcome<bool> {
        let listening =
            forwarding::listen_on_port(address, port, transport.handle(), &self.channels).await;
        Ok(listening.map(|it| self.forwarded.insert((address.into(), *port), it)).is_ok())
    }

    async fn cancel_tcpip_forward(
        &mut self,
        address: &str,
        port: u32,
        _: &mut Transport,
    ) -> Outcome<bool> {
        Ok(self.forwarded.remove(&(address.into(), port)).is_some())
    }

    async fn streamlocal_forward(
        &mut self,
        path: &str,
        transport: &mut Transport,
    ) -> Outcome<bool> {
        let listening =
            forwarding::listen_at_path(path, self.user()?, transport.handle(), &self.channels);
        Ok(listening.map(|it| self.forwarded.insert((path.into(), 0), it)).is_ok())
    }

    async fn cancel_streamlocal_forward(
        &mut self,
        path: &str,
        transport: &mut Transport,
    ) -> Outcome<bool> {
        self.cancel_tcpip_forward(path, 0, transport).await
    }
}
