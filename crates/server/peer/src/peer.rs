//! The client's state for one peer: which connection to use, and when to dial another.

use std::io;
use std::net::SocketAddr;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::OptionFuture;
use parking_lot::Mutex;
use roost_types::CallError::{self, NotDelivered, Unanswered};
use roost_types::tuning::MAX_DIAL_STRETCH;
use roost_types::{Env, Instant};
use tokio::io::AsyncReadExt;
use tokio::sync::Notify;
use tokio::time::timeout;
use tokio_rustls::TlsConnector;

use crate::blocked::Blocked;
use crate::clock::PeerClock;
use crate::connection::Connection;
use crate::exchange::Exchange;
use crate::frame::{Envelope, Frame, PROTOCOL_VERSION, Purpose};
use crate::socket::{OutboundSocket, SocketHandle};
use crate::tuning::{
    BEAR_WITH_SLOW_PEER_FOR, CONNECT_TIMEOUT, FAIL_FAST_PERIOD, HANDSHAKE_TIMEOUT, MAX_IDLE_DRIFT,
    MAX_SEND_ATTEMPTS, OVERDUE_PING_INTERVAL, PING_DEAD_PEER_AFTER, PING_TIMEOUT, PONG_DUE_AFTER,
    RECEIPT_GRACE, REQUEST_ACK_TIMEOUT_MS,
};
use crate::{Message, Receipt, Recipient, RequestBody};

#[derive(Default)]
struct State {
    connection: Option<Arc<Connection>>,
    /// The socket of the last connection that was made.
    socket: Option<SocketHandle>,
    is_dialling: bool,
    /// When the last dial that failed had begun.
    failed_dial: Option<Instant>,
    fail_fast_until: Instant,
    /// How many handshakes have timed out since the peer was last reached.
    late_handshakes: u32,
}

pub struct Peer {
    env: Env,
    tls: TlsConnector,
    address: SocketAddr,
    state: Mutex<State>,
    dialled: Notify,
    blocked: Arc<Blocked>,
}

impl Peer {
    pub fn new(
        env: Env,
        tls: TlsConnector,
        address: SocketAddr,
        blocked: Arc<Blocked>,
    ) -> Arc<Self> {
        Arc::new(Self {
            env,
            tls,
            address,
            state: Mutex::default(),
            dialled: Notify::new(),
            blocked,
        })
    }

    /// Delivers a request at most once, and waits for the beginning of the response. A relay
    /// gives the receipt of the request that it has `relayed`, to be sent when the peer sends its own.
    pub async fn exchange(
        self: &Arc<Self>,
        envelope: Envelope,
        head: &Bytes,
        body: &RequestBody,
        relayed: Option<Receipt<'_>>,
        recipient: Option<Arc<dyn Recipient>>,
    ) -> Result<Message, CallError> {
        for _ in 0..MAX_SEND_ATTEMPTS {
            let connection = self.connection(envelope).await.ok_or(NotDelivered)?;
            let request = Message { head: head.clone(), content: body.offer() };
            let Ok(exchange) = Exchange::start(&connection, envelope, request, recipient.clone())
            else {
                continue;
            };
            let receipted =
                exchange.receipted().map(|()| relayed.into_iter().for_each(Receipt::send));
            let outcome = tokio::select! {
                biased;
                outcome = exchange.response() => outcome,
                () = response_timeout(&connection, envelope, receipted) => Err(Unanswered),
            };
            // The connection had closed, or the peer's clock is further on than was known. A relay
            // has made its own attempts.
            if !matches!(outcome, Err(NotDelivered)) || envelope.onward.is_some() {
                return outcome;
            }
        }
        Err(NotDelivered)
    }

    /// Finds a connection whose peer seems to be alive, and whose clock is known well enough.
    async fn connection(self: &Arc<Self>, envelope: Envelope) -> Option<Arc<Connection>> {
        let requested = self.env.now();
        if requested >= envelope.deadline {
            return None;
        }
        match self.current() {
            Some(connection) if connection.check(requested, envelope.deadline).is_ok() => {
                Some(connection)
            }
            _ => {
                metrics::counter!("roost_peer_connection_waits_total").increment(1);
                let waiting = self.await_connection(requested, envelope);
                Box::pin(self.env.timeout_at(envelope.deadline, waiting)).await.ok()?
            }
        }
    }

    /// Waits until the old connection is heard from again, or a new one has been made.
    async fn await_connection(
        self: &Arc<Self>,
        requested: Instant,
        envelope: Envelope,
    ) -> Option<Arc<Connection>> {
        loop {
            let dialled = self.dialled.notified();
            let connection = self.current();
            let heard_or_ended =
                connection.as_ref().map(|connection| connection.heard_or_ended.notified());
            let pong_due = match connection
                .as_ref()
                .map(|connection| connection.check(requested, envelope.deadline))
            {
                Some(Ok(())) => return connection.clone(),
                Some(Err(pinged)) => {
                    Some(pinged + PONG_DUE_AFTER).filter(|at| self.env.now() < *at)
                }
                None => None,
            };
            if pong_due.is_none() && !self.dial_for(requested, envelope.purpose) {
                return None;
            }
            tokio::select! {
                () = dialled => {}
                Some(()) = OptionFuture::from(heard_or_ended) => {}
                Some(()) = OptionFuture::from(pong_due.map(|at| self.env.sleep_until(at))) => {}
            }
        }
    }

    fn current(&self) -> Option<Arc<Connection>> {
        self.state.lock().connection.clone().filter(|connection| !connection.is_retired())
    }

    /// Makes sure that a dial is under way. Returns false if the request should not wait for it.
    fn dial_for(self: &Arc<Self>, requested: Instant, purpose: Purpose) -> bool {
        let state = self.state.lock();
        // A dial that began before the request says nothing about the network since then.
        if state.failed_dial.is_some_and(|began| began >= requested) {
            return false;
        }
        let must_fail_fast = purpose == Purpose::Forward && self.env.now() < state.fail_fast_until;
        drop(state);
        self.start_dial();
        !must_fail_fast
    }

    fn start_dial(self: &Arc<Self>) -> bool {
        let is_new = !std::mem::replace(&mut self.state.lock().is_dialling, true);
        if is_new {
            let peer = self.clone();
            tokio::spawn(async move { peer.finish_dial(peer.env.now(), peer.reconnect().await) });
        }
        is_new
    }

    /// Makes a new connection, unless the old one may still work and the peer only be slow. A handshake
    /// would then wait in the same queue as the ping, and with one from every host of the fleet
    /// that queue would never shrink. So the ping is given the time that a dial would have.
    async fn reconnect(&self) -> io::Result<Option<Arc<Connection>>> {
        let now = self.env.now();
        let Some((old, socket)) = self.working_connection() else {
            let outcome = self.dial().await;
            let label = if outcome.is_ok() { "made" } else { "failed" };
            metrics::counter!("roost_peer_dials_total", "outcome" => label).increment(1);
            return outcome.map(Some);
        };
        // If the network has failed since the last ping, this one stays unacknowledged.
        if socket.is_acknowledged() {
            old.state.lock().send(&Frame::Ping);
        }
        let is_settled_within = async |limit| {
            old.is_retired()
                || old.is_responsive(now, stretched(&self.env, limit)).await
                || old.is_retired()
        };
        if is_settled_within(CONNECT_TIMEOUT).await {
            return Ok(None);
        }
        if !socket.is_acknowledged() {
            self.unblock_if_heard();
            self.blocked.on_dial(self.address, false);
        } else if is_settled_within(HANDSHAKE_TIMEOUT - CONNECT_TIMEOUT).await {
            return Ok(None);
        }
        Err(io::ErrorKind::TimedOut.into())
    }

    /// The old connection, unless its ping has been out for so long that a new one may do better.
    fn working_connection(&self) -> Option<(Arc<Connection>, SocketHandle)> {
        let (old, socket) = (self.current()?, self.state.lock().socket.clone()?);
        let patience = match socket.is_acknowledged() {
            true => self.env.jitter(2 * BEAR_WITH_SLOW_PEER_FOR),
            // A kernel is late too when its hypervisor withholds its time. But a connection that has
            // a stream outlasts a cut, and TCP backs off, so it may stay silent long after that.
            false => Duration::from_millis(REQUEST_ACK_TIMEOUT_MS.into()),
        };
        old.pinged().is_none_or(|it| self.env.now() - it < patience).then_some((old, socket))
    }

    /// Takes the outcome of [`Peer::reconnect`], which is None if nothing new was made.
    fn finish_dial(&self, began: Instant, outcome: io::Result<Option<Arc<Connection>>>) {
        let mut state = self.state.lock();
        state.is_dialling = false;
        match outcome {
            Ok(connection) => {
                (state.fail_fast_until, state.late_handshakes) = (Instant::default(), 0);
                connection
                    .and_then(|new| state.connection.replace(new))
                    .inspect(|old| old.retire());
            }
            Err(error) => {
                tracing::debug!(peer = %self.address, %error, "cannot connect");
                self.note_failure(&mut state, began, error.kind() == io::ErrorKind::TimedOut);
            }
        }
        self.dialled.notify_waiters();
    }

    /// Fails the requests that were waiting when an attempt `began`.
    fn note_failure(&self, state: &mut State, began: Instant, has_timed_out: bool) {
        state.failed_dial = state.failed_dial.max(Some(began));
        if has_timed_out {
            state.fail_fast_until = self.env.now() + FAIL_FAST_PERIOD;
        }
    }

    /// Gives a `handshake` about twice as long as the last that timed out. One that is given up costs a
    /// slow peer as much as one that succeeds, and every host of the fleet makes them.
    /// Requests wait no longer for that: to them, each timeout's worth is a dial that has failed.
    async fn await_handshake<T>(&self, handshake: impl Future<Output = T>) -> io::Result<T> {
        let late = self.state.lock().late_handshakes;
        let extra = HANDSHAKE_TIMEOUT.saturating_mul(2_u32.saturating_pow(late) - 1);
        let extra = self.env.jitter(extra.min(BEAR_WITH_SLOW_PEER_FOR));
        let (mut handshake, mut began) = (pin!(handshake), self.env.now());
        let last_begins = began + extra;
        loop {
            let limit = stretched(&self.env, HANDSHAKE_TIMEOUT);
            match timeout(limit, &mut handshake).await {
                Ok(_) if self.env.now() - began > limit => {
                    return Err(io::Error::other(
                        "this host stalled, so the clock's reading is old",
                    ));
                }
                Ok(outcome) => return Ok(outcome),
                Err(elapsed) if late == 0 || self.env.now() > last_begins + limit / 2 => {
                    self.state.lock().late_handshakes += 1;
                    return Err(elapsed.into());
                }
                Err(_) => self.note_failure(&mut self.state.lock(), began, true),
            }
            began = self.env.now();
            self.dialled.notify_waiters();
        }
    }

    async fn dial(&self) -> io::Result<Arc<Connection>> {
        let connecting = OutboundSocket::connect(self.address);
        let connected = timeout(stretched(&self.env, CONNECT_TIMEOUT), connecting).await;
        self.unblock_if_heard();
        self.blocked.on_dial(self.address, matches!(connected, Ok(Ok(_))));
        let (stream, socket) = connected??;
        let handshake = async {
            let mut stream = Box::new(self.tls.connect(self.address.ip().into(), stream).await?);
            match stream.read_u8().await? {
                PROTOCOL_VERSION => Ok((stream.read_u64_le().await?, stream)),
                other => Err(io::Error::other(format!("it speaks peer protocol {other}"))),
            }
        };
        let (reading, stream) = self.await_handshake(handshake).await?.inspect_err(|error| {
            if matches!(error.kind(), io::ErrorKind::InvalidData | io::ErrorKind::Other) {
                tracing::warn!(peer = %self.address, %error, "a peer has another key or version");
            }
        })?;
        let clock = PeerClock::new(Instant::from_nanos(reading), self.env.now());
        let connection = Connection::new(self.env.clone(), Some(clock));
        let running = connection.clone();
        self.state.lock().socket = Some(socket.clone());
        tokio::spawn(async move { running.run(stream, Some(socket), drop).await });
        Ok(connection)
    }

    /// Forgets the failed dials if the old connection has come back since the last. There may then
    /// never be another dial to show that the peer can be reached.
    fn unblock_if_heard(&self) {
        let Some(failed) = self.state.lock().failed_dial else { return };
        if self.current().is_some_and(|old| old.state.lock().last_heard > failed) {
            self.blocked.clear(self.address);
        }
    }

    /// Refreshes the reading of the peer's clock. Returns whether there is a connection.
    pub fn maintain(&self) -> bool {
        self.unblock_if_heard();
        let Some(connection) = self.current() else { return false };
        let mut state = connection.state.lock();
        if state.clock.is_some_and(|clock| clock.drift_margin(self.env.now()) > MAX_IDLE_DRIFT) {
            connection.ping(&mut state);
        }
        true
    }

    /// Dials unless there is a connection or a dial by now, and waits until that has ended.
    pub async fn dial_ahead(self: &Arc<Self>) {
        let dialled = self.dialled.notified();
        if self.current().is_none() && self.start_dial() {
            dialled.await;
        }
    }

    /// Whether a peer that seems dead is worth keeping. A connection that has long been silent is
    /// pinged, which breaks it unless the peer's kernel is there. It is not closed, since a peer
    /// that is only slow would then owe every host a handshake as soon as it was heard again.
    pub fn keep_if_there(self: &Arc<Self>) -> bool {
        let Some(connection) = self.current() else { return Arc::strong_count(self) > 1 };
        let mut state = connection.state.lock();
        if self.env.now() - state.last_heard > PING_DEAD_PEER_AFTER {
            connection.ping(&mut state);
        }
        true
    }
}

impl Drop for Peer {
    fn drop(&mut self) {
        self.state.get_mut().connection.take().inspect(|connection| connection.retire());
    }
}

/// A `limit` on making a connection, which is longer while this host lags. A handshake that is given
/// up has to be made again, and that is the last thing that a host which is short of CPU needs.
pub fn stretched(env: &Env, limit: Duration) -> Duration {
    limit * env.stretch().min(MAX_DIAL_STRETCH)
}

/// Completes when a response is no longer worth waiting for. A call ends at its deadline. So does a
/// forwarded request, unless it has been `receipted`: then it lasts while the peer answers pings.
async fn response_timeout(
    connection: &Connection,
    Envelope { purpose, deadline, .. }: Envelope,
    receipted: impl Future<Output = ()>,
) {
    let env = &connection.env;
    if purpose != Purpose::Forward {
        return env.sleep_until(deadline).await;
    }
    if env.timeout_at(deadline + RECEIPT_GRACE, receipted).await.is_err() {
        return;
    }
    env.sleep_until(deadline - PING_TIMEOUT).await;
    while Box::pin(connection.is_responsive(env.now() - PING_TIMEOUT, PING_TIMEOUT)).await {
        env.sleep(OVERDUE_PING_INTERVAL).await;
    }
}

#[cfg(test)]
mod tests {
    use std::future::{pending, ready};

    use roost_types::TokioTimeRuntime;
    use tokio::io::{AsyncWriteExt, duplex, split};

    use super::*;
    use crate::{Content, MAX_WHOLE_BYTES};

    fn dialled(env: &Env) -> Arc<Connection> {
        Connection::new(env.clone(), Some(PeerClock::new(env.now(), env.now())))
    }

    fn forward(deadline: Instant) -> Envelope {
        Envelope { purpose: Purpose::Forward, deadline, onward: None }
    }

    #[tokio::test(start_paused = true)]
    async fn a_request_that_is_sent_into_silence_ends_near_its_deadline_however_late_it_left() {
        let env = Env::new(TokioTimeRuntime::seeded(1));
        for left_ms in [9000, 1000, 500, 10] {
            let (connection, left) = (dialled(&env), Duration::from_millis(left_ms));
            env.sleep(Duration::from_secs(1)).await;
            let deadline = env.now() + left;
            response_timeout(&connection, forward(deadline), pending()).await;
            let (now, latest) = (env.now(), deadline + Duration::from_millis(250));
            assert!(deadline <= now && now <= latest, "{:?} late", now - deadline);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_peer_is_not_given_up_while_its_ping_waits_behind_large_requests() {
        let env = Env::new(TokioTimeRuntime::seeded(1));
        let (requester, owner) = (dialled(&env), Connection::new(env.clone(), None));
        let ((near, link_in), (link_out, far)) = (duplex(1000), duplex(1000));
        let ((mut from_near, mut to_near), (mut from_far, mut to_far)) =
            (split(link_in), split(link_out));
        let a_megabyte_a_second = async {
            let mut bytes = [0; 1000];
            while let Ok(count @ 1..) = from_near.read(&mut bytes).await {
                to_far.write_all(&bytes[..count]).await.unwrap();
                env.sleep(Duration::from_millis(1)).await;
            }
        };
        // They take 26 s to send, and their guests are in no hurry.
        let (envelope, body) = (forward(env.now() + 9 * PING_TIMEOUT), vec![0; MAX_WHOLE_BYTES]);
        let request =
            || Message { head: Bytes::new(), content: Content::Whole(body.clone().into()) };
        let _asked =
            [(); 200].map(|()| Exchange::start(&requester, envelope, request(), None).unwrap());
        tokio::select! {
            () = requester.run(near, None, drop) => panic!("the connection ended"),
            () = owner.run(far, None, drop) => panic!("the connection ended"),
            _ = async { tokio::join!(a_megabyte_a_second, tokio::io::copy(&mut from_far, &mut to_near)) } => {}
            () = response_timeout(&requester, envelope, ready(())) => panic!("it was given up"),
            () = env.sleep(Duration::from_secs(15)) => {}
        }
    }
}
