//! The kept connections to one peer.

use std::collections::VecDeque;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use http::Response;
use hyper::body::Incoming;
use parking_lot::Mutex;
use roost_model::CallError::{self, NotDelivered, Unanswered};
use roost_model::{Env, Instant};
use tokio::io::AsyncReadExt;
use tokio::sync::oneshot;
use tokio::time::timeout;
use tokio_rustls::TlsConnector;

use crate::clock::PeerClock;
use crate::envelope::{Envelope, PROTOCOL_VERSION, Purpose, Receipt};
use crate::socket::{Dialled, Patience};
use crate::{Link, Parcel};

const CONNECT_TIMEOUT: Duration = Duration::from_millis(500);
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(1);
const PING_TIMEOUT: Duration = Duration::from_secs(1);
/// After a connection attempt has timed out, forwards fail at once for this long, while further
/// attempts go on in the background. So only the first of them waits to learn of a partition.
/// Calls always get an attempt of their own: a host may lose its lease because one has failed.
const SHUN: Duration = Duration::from_secs(1);
/// A herd shares the connections that come free, rather than each paying for a handshake.
const MAX_DIALS: usize = 16;
const MAX_WAITING: usize = 16_384;
const MAX_IDLE: usize = 256;
/// How long a connection beyond the warm ones stays open unused.
const SURPLUS_LIFE: Duration = Duration::from_secs(20);
/// An idle connection's clock is read again when it has lost this much to drift: every 90 s.
const MAX_IDLE_ALLOWANCE: Duration = Duration::from_millis(900);
/// How many times a request is offered that each time is shown never to have been delivered.
const MAX_OFFERS: usize = 3;

struct Connection {
    link: Link,
    clock: PeerClock,
    patience: Patience,
    used: Instant,
}

#[derive(Default)]
struct State {
    /// The most recently used is last, and is used next, so that a surplus ages.
    idle: Vec<Connection>,
    /// Who is waiting for a connection, and since when.
    waiting: VecDeque<(oneshot::Sender<Connection>, Instant)>,
    dials: usize,
    shunned_until: Instant,
    heard: Instant,
}

/// Another host, as something to send requests to.
pub struct Peer {
    env: Env,
    tls: TlsConnector,
    address: SocketAddr,
    state: Mutex<State>,
    /// Lets one ping stand for all the requests that are wondering about this peer.
    pinging: tokio::sync::Mutex<()>,
}

impl Peer {
    pub fn new(env: Env, tls: TlsConnector, address: SocketAddr) -> Arc<Self> {
        Arc::new(Self { env, tls, address, state: Mutex::default(), pinging: Default::default() })
    }

    /// Delivers `parcel` at most once, and waits for the head of the answer for as long as it takes.
    /// `so_far` is kept up to date with what it would mean to drop the future.
    pub async fn exchange(
        self: &Arc<Self>,
        envelope: Envelope,
        parcel: &Parcel,
        so_far: &mut CallError,
    ) -> Result<Response<Incoming>, CallError> {
        for _ in 0..MAX_OFFERS {
            let mut connection = self.connection(envelope).await?;
            *so_far = Unanswered;
            let deadline = connection.clock.translate(envelope.deadline);
            let outcome =
                self.send(&mut connection, Envelope { deadline, ..envelope }, parcel).await;
            let Connection { link, clock, patience, .. } = connection;
            let peer = self.clone();
            link.when_free(move |link| {
                peer.keep(Connection { link, clock, patience, used: peer.env.now() });
            });
            // The connection had closed, or the peer's clock is further on than was known. A
            // relay has made its own attempts.
            if !matches!(outcome, Err(NotDelivered)) || envelope.onward.is_some() {
                return outcome;
            }
            *so_far = NotDelivered;
        }
        Err(NotDelivered)
    }

    async fn send(
        &self,
        connection: &mut Connection,
        envelope: Envelope,
        parcel: &Parcel,
    ) -> Result<Response<Incoming>, CallError> {
        let mut request = parcel.offer();
        envelope.put(request.headers_mut());
        connection.patience.expect_stream(parcel.is_stream());
        let mut response = connection.link.send(request).await.inspect_err(|error| {
            // Whatever broke this connection has probably broken the idle ones too. A new one
            // fails before anything is sent, which leaves the next request free to go elsewhere.
            if *error == Unanswered && !parcel.is_stream() {
                self.state.lock().idle.clear();
            }
        })?;
        let receipt = Receipt::take(response.headers_mut()).ok_or(Unanswered)?;
        connection.clock.observe(receipt.clock, self.env.now());
        receipt.failure.map_or(Ok(response), Err)
    }

    /// A connection whose clock is known well enough for the envelope's deadline.
    async fn connection(self: &Arc<Self>, envelope: Envelope) -> Result<Connection, CallError> {
        let Envelope { purpose, deadline, .. } = envelope;
        let now = self.env.now();
        if now >= deadline {
            return Err(NotDelivered);
        }
        let connection = async {
            let connection = self.take(purpose, now).await?;
            if connection.clock.allowance(now) > (deadline - now) / 4 {
                return Box::pin(self.ping(connection)).await;
            }
            Some(connection)
        };
        self.env.timeout_at(deadline, connection).await.ok().flatten().ok_or(NotDelivered)
    }

    /// An idle connection, or else the first to be made or to come free.
    async fn take(self: &Arc<Self>, purpose: Purpose, now: Instant) -> Option<Connection> {
        let turn = {
            let mut state = self.state.lock();
            while let Some(connection) = state.idle.pop() {
                if !connection.link.is_closed() {
                    return Some(connection);
                }
            }
            let is_shunned = purpose == Purpose::Forward && now < state.shunned_until;
            if is_shunned || state.waiting.len() >= MAX_WAITING {
                self.dial_up_to(&mut state, 1);
                return None;
            }
            let (sender, turn) = oneshot::channel();
            state.waiting.push_back((sender, now));
            let wanted = state.waiting.len();
            self.dial_up_to(&mut state, wanted);
            turn
        };
        metrics::counter!("roost_peer_connection_waits_total").increment(1);
        turn.await.ok()
    }

    fn keep(&self, mut connection: Connection) {
        let mut state = self.state.lock();
        state.shunned_until = Instant::default();
        state.heard = state.heard.max(connection.used);
        while let Some((waiter, _)) = state.waiting.pop_front() {
            match waiter.send(connection) {
                Ok(()) => return,
                Err(unwanted) => connection = unwanted,
            }
        }
        if state.idle.len() < MAX_IDLE {
            state.idle.push(connection);
        }
    }

    fn dial_up_to(self: &Arc<Self>, state: &mut State, wanted: usize) {
        while state.dials < wanted.min(MAX_DIALS) {
            state.dials += 1;
            let peer = self.clone();
            tokio::spawn(async move { peer.dialled(peer.env.now(), peer.dial().await) });
        }
    }

    fn dialled(self: &Arc<Self>, began: Instant, outcome: io::Result<Connection>) {
        let outcome = outcome.map(|connection| self.keep(connection));
        let mut state = self.state.lock();
        state.dials -= 1;
        let label = if outcome.is_ok() { "made" } else { "failed" };
        metrics::counter!("roost_peer_dials_total", "outcome" => label).increment(1);
        if let Err(error) = outcome {
            tracing::debug!(peer = %self.address, %error, "cannot connect");
            // An attempt that began before someone asked says nothing of the network since.
            state.waiting.retain(|(_, since)| *since > began);
            if error.kind() == io::ErrorKind::TimedOut {
                state.shunned_until = self.env.now() + SHUN;
            }
        }
        let wanted = state.waiting.len();
        self.dial_up_to(&mut state, wanted);
    }

    async fn dial(&self) -> io::Result<Connection> {
        let (stream, patience) = timeout(CONNECT_TIMEOUT, Dialled::connect(self.address)).await??;
        let began = self.env.now();
        let greet = async {
            let mut stream = self.tls.connect(self.address.ip().into(), stream).await?;
            match stream.read_u8().await? {
                PROTOCOL_VERSION => Ok((stream.read_u64_le().await?, stream)),
                other => Err(io::Error::other(format!("it speaks peer protocol {other}"))),
            }
        };
        let (reading, stream) = timeout(HANDSHAKE_TIMEOUT, greet).await?.inspect_err(|error| {
            if matches!(error.kind(), io::ErrorKind::InvalidData | io::ErrorKind::Other) {
                tracing::warn!(peer = %self.address, %error, "a peer has another key or version");
            }
        })?;
        let now = self.env.now();
        if now - began > HANDSHAKE_TIMEOUT {
            return Err(io::Error::other("this host stalled, so the clock's reading is old"));
        }
        let link = Link::open(stream).await.map_err(io::Error::other)?;
        let clock = PeerClock::new(Instant::from_nanos(reading), now);
        Ok(Connection { link, clock, patience, used: now })
    }

    async fn ping(&self, mut connection: Connection) -> Option<Connection> {
        let envelope =
            Envelope { purpose: Purpose::Ping, deadline: Instant::default(), onward: None };
        let parcel = Parcel::message(Bytes::new());
        match timeout(PING_TIMEOUT, self.send(&mut connection, envelope, &parcel)).await {
            Ok(Ok(_)) => connection.link.freed().await.then_some(connection),
            _ => None,
        }
    }

    /// Whether the peer has shown since `since` that it is there, or shows it now.
    pub async fn answers(self: &Arc<Self>, since: Instant) -> bool {
        let _only_one = self.pinging.lock().await;
        if self.state.lock().heard >= since {
            return true;
        }
        let Some(connection) = self.take(Purpose::Ping, self.env.now()).await else { return false };
        let Some(connection) = self.ping(connection).await else { return false };
        self.keep(Connection { used: self.env.now(), ..connection });
        true
    }

    /// Closes what is surplus to `warm` idle connections, keeps the clocks of the rest fresh, and
    /// opens one if they are too few and `may_dial`. Returns whether it did open one.
    pub fn tend(self: &Arc<Self>, warm: usize, may_dial: bool) -> bool {
        let now = self.env.now();
        let mut state = self.state.lock();
        state.idle.retain(|connection| !connection.link.is_closed());
        let mut surplus = state.idle.len().saturating_sub(warm);
        let is_short = state.idle.len() < warm && state.dials == 0 && may_dial;
        state.idle.retain(|connection| {
            let goes = surplus > 0 && now - connection.used > SURPLUS_LIFE;
            surplus -= usize::from(goes);
            !goes
        });
        let is_stale = |idle: &mut Connection| idle.clock.allowance(now) > MAX_IDLE_ALLOWANCE;
        for connection in state.idle.extract_if(.., is_stale) {
            let peer = self.clone();
            tokio::spawn(async move { peer.ping(connection).await.map(|fresh| peer.keep(fresh)) });
        }
        if is_short {
            self.dial_up_to(&mut state, 1);
        }
        is_short
    }

    /// Whether there is nothing here worth remembering.
    pub fn is_unused(self: &Arc<Self>) -> bool {
        Arc::strong_count(self) == 1 && self.state.lock().idle.is_empty()
    }
}
