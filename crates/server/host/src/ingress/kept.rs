//! Which connections to a guest are kept, and which requests they may carry next.
//!
//! A user's server may leave a body unread, write more than it announced, close after an error, or serve
//! one connection at a time. Called directly, it then troubles only the client whose connection that is.
//! So a connection in HTTP/1.1 to such a server is private: it carries only the requests of one client's
//! connection. Those to Roost's own servers are shared, as are those in HTTP/2, which frames every byte.

use std::convert::Infallible;
use std::future::pending;

use parking_lot::Mutex;
use roost_driver::GuestError;
use roost_node::{GuestConnections, Permit};
use roost_types::{Env, Instant};

use super::agent;
use super::forward::{Framing, RequestHead};
use super::guest_connection::GuestConnection;
use crate::tuning::{CLOSE_IDLE_EVERY, RETIRE_OLDER_AFTER};

/// The requests that a connection may carry.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Kind {
    port: Option<u16>,
    protocol: Protocol,
    /// The client's connection to which it is private, if it is.
    client: Option<u64>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Protocol {
    Http1,
    Http2,
    Tunnel,
}

impl Kind {
    pub fn of(request: &RequestHead, permit: &Permit) -> Self {
        let protocol = match request.framing {
            Framing::Length(_) | Framing::Chunked | Framing::WebSocket => Protocol::Http1,
            Framing::Http2 => Protocol::Http2,
            Framing::Tunnel => Protocol::Tunnel,
        };
        let is_private = protocol != Protocol::Http2
            && request.port != agent::PORT
            && permit.guest().runs_any_server();
        Self { port: request.port, protocol, client: is_private.then(|| request.id.connection()) }
    }

    pub fn is_private(self) -> bool {
        self.client.is_some()
    }
}

/// One guest's connections that carry no request just now.
#[derive(Default)]
pub struct KeptConnections {
    idle: GuestConnections<Kind, GuestConnection>,
    /// A private connection that was opened before this carries no further request.
    retired_before: Mutex<Instant>,
}

impl KeptConnections {
    /// Gives a connection, and whether it is new.
    pub async fn take(
        &self,
        env: &Env,
        permit: &Permit,
        kind: Kind,
        needs_new: bool,
    ) -> Result<(GuestConnection, bool), GuestError> {
        let connect = async {
            let stream = permit.guest().connect(kind.port).await?;
            Ok(GuestConnection::new(stream, env.now()))
        };
        if kind.protocol == Protocol::Tunnel && kind.is_private() {
            // Nothing shows whether a tunnel's server has accepted it.
            self.retire(env.now());
        }
        if needs_new { Ok((connect.await?, true)) } else { self.idle.take_or(kind, connect).await }
    }

    /// Takes back a connection whose response has ended, unless it is unfit for another request.
    pub fn put(&self, env: &Env, permit: &Permit, kind: Kind, connection: GuestConnection) {
        let is_http1 = kind.protocol == Protocol::Http1;
        if kind.is_private() && is_http1 && connection.bears_empty_connections() {
            permit.guest().open_ahead(kind.port);
        }
        // A balancer that hosts have not been told of may bring many clients on one connection.
        let is_unfit = kind.is_private()
            && (connection.may_be_spoilt() || connection.opened < *self.retired_before.lock());
        if !is_unfit && let Some(connection) = connection.into_idle() {
            self.idle.put(env, kind, connection, permit.guest().idle_connection_limit());
        }
    }

    /// Runs while a connection that was `opened` then has had no answer. Its server may accept it only
    /// once an older one is closed, so those give way: first the idle ones, and then all as they come free.
    pub async fn make_way(&self, env: &Env, opened: Instant) -> Infallible {
        while env.now() < opened + RETIRE_OLDER_AFTER {
            env.sleep(CLOSE_IDLE_EVERY).await;
            self.close_idle(opened);
        }
        self.retire(opened);
        pending().await
    }

    fn retire(&self, before: Instant) {
        let mut retired_before = self.retired_before.lock();
        *retired_before = before.max(*retired_before);
        self.close_idle(before);
    }

    fn close_idle(&self, before: Instant) {
        self.idle.close_idle(|kind, it| kind.is_private() && it.opened < before);
    }
}
