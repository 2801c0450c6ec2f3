//! Another host, as something to ask: which line to use, and when to make another.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::OptionFuture;
use parking_lot::Mutex;
use roost_types::CallError::{self, NotDelivered, Unanswered};
use roost_types::{Env, Instant};
use tokio::io::AsyncReadExt;
use tokio::sync::Notify;
use tokio::time::timeout;
use tokio_rustls::TlsConnector;

use crate::clock::PeerClock;
use crate::exchange::Exchange;
use crate::frame::{Envelope, PROTOCOL_VERSION, Purpose};
use crate::line::Line;
use crate::socket::Dialled;
use crate::{Message, Parcel};

const CONNECT_TIMEOUT: Duration = Duration::from_millis(500);
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(1);
/// When a ping has been out for this long, a new line is tried too. TCP backs off in a partition,
/// so the old one could be silent for long after that has healed.
const REDIAL_AFTER: Duration = Duration::from_millis(100);
/// After a connection attempt has timed out, forwards fail at once for this long, while further
/// attempts go on in the background. So only the first of them waits to learn of a partition.
/// Calls always wait for an attempt: a host may lose its lease because one has failed.
const SHUN: Duration = Duration::from_secs(1);
/// How long a line stays open unused, if its host is not among the live ones.
const UNUSED_LIFE: Duration = Duration::from_secs(20);
/// An idle line's clock is read again when it has lost this much to drift: every 90 s.
const MAX_IDLE_ALLOWANCE: Duration = Duration::from_millis(900);
/// How many times a question is offered that each time is shown never to have been delivered.
const MAX_OFFERS: usize = 3;
/// How long before a forwarded request's deadline its silence starts to be looked into. The peer
/// has as long to answer a ping.
const DOUBT_AHEAD: Duration = Duration::from_secs(1);
/// For a request that was sent later than that, it has until the deadline, and at least this long.
const LEAST_DOUBT: Duration = Duration::from_millis(250);
/// How often the peer must then show that it is still there.
const DOUBT_INTERVAL: Duration = Duration::from_secs(2);

#[derive(Default)]
struct State {
    line: Option<Arc<Line>>,
    is_dialling: bool,
    /// When the last attempt that failed had begun.
    failed_dial: Option<Instant>,
    shunned_until: Instant,
}

pub struct Peer {
    env: Env,
    tls: TlsConnector,
    address: SocketAddr,
    state: Mutex<State>,
    dialled: Notify,
}

impl Peer {
    pub fn new(env: Env, tls: TlsConnector, address: SocketAddr) -> Arc<Self> {
        Arc::new(Self { env, tls, address, state: Mutex::default(), dialled: Notify::new() })
    }

    /// Delivers a question at most once, and waits for the beginning of the answer.
    pub async fn exchange(
        self: &Arc<Self>,
        envelope: Envelope,
        head: &Bytes,
        parcel: &Parcel,
    ) -> Result<Message, CallError> {
        for _ in 0..MAX_OFFERS {
            let line = self.line(envelope).await.ok_or(NotDelivered)?;
            let question = Message { head: head.clone(), content: parcel.offer() };
            let Ok(exchange) = Exchange::ask(&line, envelope, question) else { continue };
            let outcome = tokio::select! {
                biased;
                outcome = exchange.answer() => outcome,
                () = give_up(&line, envelope) => Err(Unanswered),
            };
            // The line had closed, or the peer's clock is further on than was known. A relay has
            // made its own attempts.
            if !matches!(outcome, Err(NotDelivered)) || envelope.onward.is_some() {
                return outcome;
            }
        }
        Err(NotDelivered)
    }

    /// A line whose other end seems to be there, with a clock that is known well enough.
    async fn line(self: &Arc<Self>, envelope: Envelope) -> Option<Arc<Line>> {
        let asked = self.env.now();
        if asked >= envelope.deadline {
            return None;
        }
        match self.current() {
            Some(line) if line.check(asked, envelope.deadline).is_ok() => Some(line),
            _ => {
                metrics::counter!("roost_peer_connection_waits_total").increment(1);
                let waiting = self.await_line(asked, envelope);
                Box::pin(self.env.timeout_at(envelope.deadline, waiting)).await.ok()?
            }
        }
    }

    /// The old line if it is heard again, or else a new one.
    async fn await_line(self: &Arc<Self>, asked: Instant, envelope: Envelope) -> Option<Arc<Line>> {
        loop {
            let dialled = self.dialled.notified();
            let line = self.current();
            let news = line.as_ref().map(|line| line.news.notified());
            let redial_at = match line.as_ref().map(|line| line.check(asked, envelope.deadline)) {
                Some(Ok(())) => return line.clone(),
                Some(Err(pinged)) => Some(pinged + REDIAL_AFTER).filter(|at| self.env.now() < *at),
                None => None,
            };
            if redial_at.is_none() && !self.dial_for(asked, envelope.purpose) {
                return None;
            }
            tokio::select! {
                () = dialled => {}
                Some(()) = OptionFuture::from(news) => {}
                Some(()) = OptionFuture::from(redial_at.map(|at| self.env.sleep_until(at))) => {}
            }
        }
    }

    fn current(&self) -> Option<Arc<Line>> {
        self.state.lock().line.clone().filter(|line| !line.is_retired())
    }

    /// Sees to it that a line is being made. False if that is not worth waiting for.
    fn dial_for(self: &Arc<Self>, asked: Instant, purpose: Purpose) -> bool {
        let state = self.state.lock();
        // An attempt that began before someone asked says nothing of the network since.
        if state.failed_dial.is_some_and(|began| began >= asked) {
            return false;
        }
        let is_shunned = purpose == Purpose::Forward && self.env.now() < state.shunned_until;
        drop(state);
        self.start_dial();
        !is_shunned
    }

    fn start_dial(self: &Arc<Self>) -> bool {
        let is_new = !std::mem::replace(&mut self.state.lock().is_dialling, true);
        if is_new {
            let peer = self.clone();
            tokio::spawn(async move { peer.note(peer.env.now(), peer.dial().await) });
        }
        is_new
    }

    fn note(&self, began: Instant, outcome: io::Result<Arc<Line>>) {
        let label = if outcome.is_ok() { "made" } else { "failed" };
        metrics::counter!("roost_peer_dials_total", "outcome" => label).increment(1);
        let mut state = self.state.lock();
        state.is_dialling = false;
        match outcome {
            Ok(line) => {
                state.shunned_until = Instant::default();
                state.line.replace(line).inspect(|old| old.retire());
            }
            Err(error) => {
                tracing::debug!(peer = %self.address, %error, "cannot connect");
                state.failed_dial = Some(began);
                if error.kind() == io::ErrorKind::TimedOut {
                    state.shunned_until = self.env.now() + SHUN;
                }
            }
        }
        self.dialled.notify_waiters();
    }

    async fn dial(&self) -> io::Result<Arc<Line>> {
        let (stream, patience) = timeout(CONNECT_TIMEOUT, Dialled::connect(self.address)).await??;
        let began = self.env.now();
        let greet = async {
            let mut stream = Box::new(self.tls.connect(self.address.ip().into(), stream).await?);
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
        let clock = PeerClock::new(Instant::from_nanos(reading), now);
        let line = Line::new(self.env.clone(), Some(clock));
        let running = line.clone();
        tokio::spawn(async move { running.run(stream, Some(patience), drop).await });
        Ok(line)
    }

    /// Keeps the line's clock fresh, or makes a line if there is none and it `may_dial`. Returns
    /// whether it did.
    pub fn tend(self: &Arc<Self>, may_dial: bool) -> bool {
        let Some(line) = self.current() else { return may_dial && self.start_dial() };
        let mut state = line.state.lock();
        if state.clock.is_some_and(|clock| clock.allowance(self.env.now()) > MAX_IDLE_ALLOWANCE) {
            line.ping(&mut state);
        }
        false
    }

    /// Whether there is nothing here worth remembering.
    pub fn is_unused(self: &Arc<Self>) -> bool {
        let is_idle = |line: Arc<Line>| self.env.now() - line.state.lock().heard > UNUSED_LIFE;
        Arc::strong_count(self) == 1 && self.current().is_none_or(is_idle)
    }
}

impl Drop for Peer {
    fn drop(&mut self) {
        self.state.get_mut().line.take().inspect(|line| line.retire());
    }
}

/// A call ends at its deadline. A forwarded request outlasts that while its peer is there.
async fn give_up(line: &Line, Envelope { purpose, deadline, .. }: Envelope) {
    let env = &line.env;
    if purpose == Purpose::Forward {
        let sent = env.now();
        env.sleep_until(deadline - DOUBT_AHEAD).await;
        let lately = || sent.max(env.now() - DOUBT_AHEAD);
        let mut limit = (deadline - env.now()).max(LEAST_DOUBT);
        while Box::pin(line.answers(lately(), limit)).await {
            env.sleep(DOUBT_INTERVAL).await;
            limit = DOUBT_AHEAD;
        }
    }
    env.sleep_until(deadline).await;
}

#[cfg(test)]
mod tests {
    use roost_types::TokioTimeRuntime;
    use tokio::io::{AsyncWriteExt, duplex, split};

    use super::*;
    use crate::{Content, MAX_WHOLE_BYTES};

    fn dialled(env: &Env) -> Arc<Line> {
        Line::new(env.clone(), Some(PeerClock::new(env.now(), env.now())))
    }

    fn forward(deadline: Instant) -> Envelope {
        Envelope { purpose: Purpose::Forward, deadline, onward: None }
    }

    #[tokio::test(start_paused = true)]
    async fn a_request_that_is_sent_into_silence_ends_near_its_deadline_however_late_it_left() {
        let env = Env::new(TokioTimeRuntime::seeded(1));
        for left_ms in [9000, 1000, 500, 10] {
            let (line, left) = (dialled(&env), Duration::from_millis(left_ms));
            env.sleep(Duration::from_secs(1)).await;
            let deadline = env.now() + left;
            give_up(&line, forward(deadline)).await;
            let (now, latest) = (env.now(), deadline + Duration::from_millis(250));
            assert!(deadline <= now && now <= latest, "{:?} late", now - deadline);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_peer_is_not_given_up_while_its_ping_waits_behind_large_requests() {
        let env = Env::new(TokioTimeRuntime::seeded(1));
        let (asker, owner) = (dialled(&env), Line::new(env.clone(), None));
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
        let (envelope, body) = (forward(env.now() + 9 * DOUBT_AHEAD), vec![0; MAX_WHOLE_BYTES]);
        let question =
            || Message { head: Bytes::new(), content: Content::Whole(body.clone().into()) };
        let _asked = [(); 200].map(|()| Exchange::ask(&asker, envelope, question()).unwrap());
        tokio::select! {
            () = asker.run(near, None, drop) => panic!("the line ended"),
            () = owner.run(far, None, drop) => panic!("the line ended"),
            _ = async { tokio::join!(a_megabyte_a_second, tokio::io::copy(&mut from_far, &mut to_near)) } => {}
            () = give_up(&asker, envelope) => panic!("it was given up"),
            () = env.sleep(Duration::from_secs(15)) => {}
        }
    }
}
