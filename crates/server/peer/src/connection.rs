//! One connection between two hosts, and the state of the exchanges that share it.
//!
//! Exchanges put frames in the outbox, and one task writes whatever has gathered there. That task
//! also reads, and never waits for an exchange to take what it has read. A sender may be only one
//! window ahead of its reader, so a slow client delays nobody else.

use std::collections::{BTreeMap, VecDeque};
use std::future::poll_fn;
use std::io;
use std::sync::Arc;
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use parking_lot::Mutex;
use roost_types::{CallError, Env, Instant};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::sync::Notify;

use crate::Piece;
use crate::clock::PeerClock;
use crate::frame::{Envelope, Frame, Id, MAX_FRAME_BYTES, Malformed, Opening};
use crate::socket::SocketHandle;
use crate::tuning::{
    BUSY_EXCHANGES, IDLE_BUFFER_BYTES, MAX_MISSED_PINGS, MAX_PIECE_BYTES, PIECE_OVERHEAD_BYTES,
    PING_AFTER_SILENCE, PING_TIMEOUT, WINDOW_BYTES,
};

pub struct Connection {
    pub env: Env,
    pub state: Mutex<State>,
    /// Notified when the peer is heard from after a ping, and when the connection ends.
    pub heard_or_ended: Notify,
    /// Notified when an exchange begins a stream.
    pub new_stream: Notify,
}

#[derive(Default)]
pub struct State {
    pub exchanges: BTreeMap<Id, ExchangeState>,
    pub next_id: Id,
    pub outbox: Vec<u8>,
    /// How many times the outbox has been taken to be written.
    pub batches: u64,
    writer: Option<Waker>,
    /// A retired connection takes no more exchanges, and ends with the last of those that it has.
    pub is_retired: bool,
    pub has_ended: bool,
    pub last_heard: Instant,
    /// When the peer was sent the first request or ping since it was last heard from.
    pub silent_since: Option<Instant>,
    pinged: Option<Instant>,
    /// How much has been read since this end last sent a frame.
    unanswered_bytes: usize,
    /// The peer's clock, which only the end that dialled knows.
    pub clock: Option<PeerClock>,
    /// How many exchanges have a stream.
    pub streams: usize,
}

/// What has arrived for one exchange, and who is waiting for it.
#[derive(Default)]
pub struct ExchangeState {
    pub response: Option<Result<Opening, CallError>>,
    pub pieces: VecDeque<Piece>,
    /// How much of the window the queued pieces take.
    pub queued_bytes: usize,
    pub has_all_pieces: bool,
    /// Whether the pieces' reader has been dropped, so that none is kept.
    pub is_unwanted: bool,
    /// How many more bytes this end may send.
    pub credit: i64,
    /// Until this time, the requester cannot have told its client that the request failed. After
    /// it, no more of the body is read until the requester confirms that it is still waiting. This
    /// is None at the requester's end, and once the response has begun.
    pub wanted_until: Option<Instant>,
    /// When [`Frame::StillWanted`] was sent, if it has not been answered.
    pub queried_at: Option<Instant>,
    /// Whether [`Frame::Wanted`] has come since `Requester::confirm` last asked for it.
    pub is_confirmed: bool,
    /// Whether the request is known to have reached its guest. Only the requester's end sets this.
    pub has_receipt: bool,
    /// Whether the requester has said that it has lost whoever it passed the response on to.
    pub is_recipient_lost: bool,
    /// Whether the requester has given credit for all that it will ever pass on.
    pub has_last_credit: bool,
    /// Whether the response has a `Recipient`, who must be asked before any of it is confirmed.
    pub is_passed_on: bool,
    pub has_response_begun: bool,
    /// How many queued pieces came before a request for confirmation that is yet to be passed on.
    pub pieces_before_question: Option<usize>,
    /// The other end has given up, or the connection has ended.
    pub is_broken: bool,
    /// The waiting tasks, one for each [`Role`].
    pub wakers: [Option<Waker>; 3],
}

/// What a task waits for: input, room in the window, or only for a receipt or the exchange's end.
#[derive(Clone, Copy)]
pub enum Role {
    Reader,
    Writer,
    Watcher,
}

/// How much of a window `piece` takes.
pub fn cost(piece: &Piece) -> usize {
    let (Piece::Data(bytes) | Piece::Trailers(bytes)) = piece;
    bytes.len() + PIECE_OVERHEAD_BYTES
}

impl ExchangeState {
    pub fn wake(&mut self, role: Role) {
        self.wakers[role as usize].take().into_iter().for_each(Waker::wake);
    }

    pub fn break_off(&mut self) {
        self.is_broken = true;
        self.wakers.iter_mut().filter_map(Option::take).for_each(Waker::wake);
    }
}

impl State {
    pub fn send(&mut self, frame: &Frame) {
        frame.write(&mut self.outbox);
        self.unanswered_bytes = 0;
        self.wake_writer();
    }

    pub fn wake_writer(&mut self) {
        self.writer.take().into_iter().for_each(Waker::wake);
    }

    /// Confirms at once, unless the response is passed on. Its reader then asks the recipient first.
    fn confirm(&mut self, id: Id) {
        match self.exchanges.get_mut(&id).filter(|exchange| !exchange.is_broken) {
            Some(exchange) if exchange.is_passed_on && exchange.has_response_begun => {
                exchange.pieces_before_question = Some(exchange.pieces.len());
                exchange.wake(Role::Reader);
            }
            Some(_) => self.send(&Frame::Wanted(id)),
            None => {}
        }
    }

    /// Acts on a frame, and returns the request that it begins, if any. Frames for an exchange that
    /// this end has finished are dropped, because the peer sent them before it knew.
    fn handle_frame(
        &mut self,
        frame: Frame,
        now: Instant,
    ) -> Result<Option<IncomingRequest>, Malformed> {
        let mut tell = |id, role, change: &mut dyn FnMut(&mut ExchangeState)| {
            if let Some(exchange) =
                self.exchanges.get_mut(&id).filter(|exchange| !exchange.is_broken)
            {
                change(exchange);
                exchange.wake(role);
            }
        };
        match frame {
            Frame::Request(id, envelope, opening) => {
                if self.clock.is_some() || id < self.next_id {
                    return Err(Malformed);
                }
                self.next_id = id.checked_add(1).ok_or(Malformed)?;
                let (credit, wanted_until) = (WINDOW_BYTES.into(), Some(envelope.deadline));
                self.exchanges
                    .insert(id, ExchangeState { credit, wanted_until, ..ExchangeState::default() });
                return Ok(Some(IncomingRequest { id, envelope, opening }));
            }
            Frame::Response(id, reading, response) => {
                self.clock.as_mut().ok_or(Malformed)?.observe(reading, now);
                let mut response = Some(response);
                tell(id, Role::Reader, &mut |exchange| {
                    (exchange.response, exchange.has_response_begun) = (response.take(), true);
                });
            }
            Frame::Piece(id, piece) => {
                let Some(exchange) = self.exchanges.get_mut(&id) else { return Ok(None) };
                exchange.queued_bytes += cost(&piece);
                if exchange.queued_bytes > WINDOW_BYTES as usize + MAX_FRAME_BYTES {
                    return Err(Malformed);
                }
                exchange.pieces.extend((!exchange.is_unwanted).then_some(piece));
                exchange.wake(Role::Reader);
            }
            Frame::End(id) => {
                tell(id, Role::Reader, &mut |exchange| exchange.has_all_pieces = true)
            }
            Frame::Credit(id, bytes) => tell(id, Role::Writer, &mut |exchange| {
                exchange.credit = exchange.credit.saturating_add(bytes.into());
                exchange.has_last_credit |= bytes == 0;
            }),
            Frame::Reset(id) => tell(id, Role::Watcher, &mut ExchangeState::break_off),
            Frame::Receipt(id) if self.clock.is_none() => {
                tell(id, Role::Watcher, &mut |exchange| exchange.is_recipient_lost = true)
            }
            Frame::Receipt(id) => {
                tell(id, Role::Watcher, &mut |exchange| exchange.has_receipt = true)
            }
            // Only a guest reads a body, so this is a receipt too. Were it not, the requester might
            // give up just after it had confirmed.
            Frame::StillWanted(id) => {
                tell(id, Role::Watcher, &mut |exchange| exchange.has_receipt = true);
                self.confirm(id);
            }
            // The confirmation counts from when it was asked for, since it too may have been
            // delayed.
            Frame::Wanted(id) => tell(id, Role::Reader, &mut |exchange| {
                if let Some((until, at)) =
                    exchange.wanted_until.as_mut().zip(exchange.queried_at.take())
                {
                    *until = at + PING_TIMEOUT;
                }
                exchange.is_confirmed = true;
            }),
            Frame::Ping => self.send(&Frame::Pong(now)),
            Frame::Pong(reading) => self.clock.as_mut().ok_or(Malformed)?.observe(reading, now),
        }
        Ok(None)
    }
}

/// A request from the other end. Its receiver must pass it to `Exchange::accept`, or its
/// [`ExchangeState`] is never freed.
pub struct IncomingRequest {
    pub id: Id,
    pub envelope: Envelope,
    pub opening: Opening,
}

/// Ends a connection, however its task ends.
struct EndGuard<'a>(&'a Connection);

impl Drop for EndGuard<'_> {
    fn drop(&mut self) {
        let mut state = self.0.state.lock();
        (state.is_retired, state.has_ended) = (true, true);
        state.exchanges.values_mut().for_each(ExchangeState::break_off);
        self.0.heard_or_ended.notify_waiters();
    }
}

impl Connection {
    /// Makes a connection. One that this host has dialled is given the peer's `clock`, and one that
    /// it has accepted is not.
    pub fn new(env: Env, clock: Option<PeerClock>) -> Arc<Self> {
        let state = Mutex::new(State { clock, last_heard: env.now(), ..State::default() });
        Arc::new(Self { env, state, heard_or_ended: Notify::new(), new_stream: Notify::new() })
    }

    /// Carries the connection's frames until `stream` ends, or the connection has retired.
    pub async fn run(
        &self,
        stream: impl AsyncRead + AsyncWrite,
        socket: Option<SocketHandle>,
        on_request: impl FnMut(IncomingRequest),
    ) {
        let _end_guard = EndGuard(self);
        let (reader, writer) = tokio::io::split(stream);
        // Reading comes first, so that a request is not written to a host that has hung up.
        let outcome = tokio::select! {
            biased;
            outcome = self.read(reader, on_request) => outcome,
            outcome = self.write(writer, socket.as_ref()) => outcome,
            () = self.keepalive_failure(socket.as_ref()) => Err(io::Error::other("the peer does not answer pings")),
        };
        if let Err(error) = outcome {
            tracing::debug!(%error, "a connection to a peer ended");
        }
    }

    /// Completes when the peer has stopped answering while this end waits for its streams. A stream
    /// has no deadline and may be quiet for any time, and the kernel of a stopped host keeps TCP
    /// alive.
    async fn keepalive_failure(&self, socket: Option<&SocketHandle>) {
        let mut missed_pings = 0;
        while missed_pings < MAX_MISSED_PINGS {
            let is_waiting = |state: &State| state.streams > 0 && state.clock.is_some();
            while !is_waiting(&self.state.lock()) {
                missed_pings = 0;
                self.new_stream.notified().await;
            }
            let began = self.env.now();
            self.env.sleep(PING_TIMEOUT).await;
            let mut state = self.state.lock();
            missed_pings = if state.last_heard >= began { 0 } else { missed_pings + 1 };
            // On a starved host, the peer may have been heard in this round and yet long ago.
            if self.env.now() - state.last_heard >= PING_TIMEOUT {
                self.ping(&mut state);
                drop(state);
                if socket.is_some_and(SocketHandle::is_cut) {
                    return;
                }
            }
        }
    }

    async fn read(
        &self,
        mut reader: impl AsyncRead + Unpin,
        mut on_request: impl FnMut(IncomingRequest),
    ) -> io::Result<()> {
        let (mut buffer, mut requests) = (Vec::new(), Vec::new());
        loop {
            buffer.reserve(IDLE_BUFFER_BYTES);
            if reader.read_buf(&mut buffer).await? == 0 {
                return Ok(());
            }
            let mut rest = &buffer[..];
            self.handle_input(&mut rest, &mut requests).map_err(|error| {
                crate::count_dropped("malformed");
                io::Error::other(error)
            })?;
            let taken = buffer.len() - rest.len();
            buffer.drain(..taken);
            requests.drain(..).for_each(&mut on_request);
            if buffer.is_empty() && buffer.capacity() > 16 * IDLE_BUFFER_BYTES {
                buffer = Vec::new();
            }
        }
    }

    fn handle_input(
        &self,
        input: &mut &[u8],
        requests: &mut Vec<IncomingRequest>,
    ) -> Result<(), Malformed> {
        let mut state = self.state.lock();
        let now = self.env.now();
        (state.last_heard, state.silent_since) = (now, None);
        if state.pinged.take().is_some() {
            self.heard_or_ended.notify_waiters();
        }
        let before = input.len();
        while let Some(frame) = Frame::read(input)? {
            requests.extend(state.handle_frame(frame, now)?);
        }
        state.unanswered_bytes += before - input.len();
        if state.unanswered_bytes >= MAX_PIECE_BYTES && state.clock.is_none() {
            state.send(&Frame::Pong(now));
        }
        Ok(())
    }

    async fn write(
        &self,
        mut writer: impl AsyncWrite + Unpin,
        socket: Option<&SocketHandle>,
    ) -> io::Result<()> {
        let mut batch = Vec::new();
        loop {
            match poll_fn(|context| self.poll_outbox(context, &mut batch)).await {
                None => return writer.shutdown().await,
                Some(0..BUSY_EXCHANGES) => {}
                Some(_) => tokio::task::yield_now().await,
            }
            let has_streams = {
                let mut state = self.state.lock();
                std::mem::swap(&mut state.outbox, &mut batch);
                state.batches += 1;
                state.streams > 0
            };
            socket.iter().for_each(|socket| socket.expect_stream(has_streams));
            writer.write_all(&batch).await?;
            writer.flush().await?;
            batch.clear();
        }
    }

    /// Waits for something to write, and gives the number of exchanges. None if the connection is
    /// done.
    fn poll_outbox(&self, context: &Context<'_>, spare: &mut Vec<u8>) -> Poll<Option<usize>> {
        let mut state = self.state.lock();
        if !state.outbox.is_empty() {
            return Poll::Ready(Some(state.exchanges.len()));
        }
        if state.exchanges.is_empty() {
            if state.is_retired {
                return Poll::Ready(None);
            }
            state.outbox.shrink_to(IDLE_BUFFER_BYTES);
            spare.shrink_to(IDLE_BUFFER_BYTES);
        }
        state.writer = Some(context.waker().clone());
        Poll::Pending
    }

    /// Checks whether a request that has been waiting since `requested` may be sent now. If not,
    /// the peer is pinged, and the error is the time of that ping.
    pub fn check(&self, requested: Instant, deadline: Instant) -> Result<(), Instant> {
        let mut state = self.state.lock();
        let is_trusted =
            state.silent_since.is_none_or(|since| requested - since < PING_AFTER_SILENCE)
                && state.clock.is_some_and(|clock| {
                    clock.drift_margin(requested) <= (deadline - requested) / 4
                });
        if is_trusted || state.last_heard >= requested {
            Ok(())
        } else {
            Err(self.ping(&mut state))
        }
    }

    /// Pings the peer, unless a ping is out already, and says when that was sent.
    pub fn ping(&self, state: &mut State) -> Instant {
        if state.pinged.is_none() {
            state.send(&Frame::Ping);
        }
        let pinged = *state.pinged.get_or_insert_with(|| self.env.now());
        state.silent_since.get_or_insert(pinged);
        pinged
    }

    /// When the oldest ping that has had no answer was sent.
    pub fn pinged(&self) -> Option<Instant> {
        self.state.lock().pinged
    }

    /// Whether the peer has been heard from since `since`, or answers a ping within `limit`.
    pub async fn is_responsive(&self, since: Instant, limit: Duration) -> bool {
        let heard_or_ended = self.heard_or_ended.notified();
        if self.state.lock().last_heard < since {
            self.ping(&mut self.state.lock());
            let _ = self.env.timeout(limit, heard_or_ended).await;
        }
        self.state.lock().last_heard >= since
    }

    pub fn retire(&self) {
        let mut state = self.state.lock();
        state.is_retired = true;
        state.wake_writer();
    }

    pub fn is_retired(&self) -> bool {
        self.state.lock().is_retired
    }
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;
    use futures::{FutureExt, StreamExt};
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;
    use crate::exchange::Exchange;
    use crate::frame::{Purpose, tests::frame};
    use crate::socket::OutboundSocket;

    fn with_two_exchanges(has_dialled: bool) -> State {
        let clock = has_dialled.then(|| PeerClock::new(Instant::default(), Instant::default()));
        let exchanges = [(0, ExchangeState::default()), (1, ExchangeState::default())].into();
        State { clock, exchanges, next_id: 2, ..State::default() }
    }

    #[test]
    fn a_peer_that_overruns_its_window_is_cut_off() {
        let mut state = with_two_exchanges(true);
        let mut send =
            || state.handle_frame(Frame::Piece(0, Piece::Data(Bytes::new())), state.last_heard);
        let taken = (0..1 << 20).take_while(|_| send().is_ok()).count();
        assert!((4096..10_000).contains(&taken), "{taken}");
    }

    #[tokio::test(start_paused = true)]
    async fn a_piece_that_comes_after_the_deadline_is_read_only_once_the_requester_has_confirmed() {
        let env = Env::new(roost_types::TokioTimeRuntime::seeded(1));
        let connection = Connection::new(env.clone(), None);
        let arrive = |frame| connection.state.lock().handle_frame(frame, env.now()).unwrap();
        let deadline = env.now() + Duration::from_secs(9);
        let envelope = Envelope { purpose: Purpose::Forward, deadline, onward: None };
        let opening = Opening { head: Bytes::new(), whole: None };
        let request = arrive(Frame::Request(0, envelope, opening)).unwrap();
        let (_exchange, request) = Exchange::accept(connection.clone(), 0, request.opening);
        let mut body = request.content.into_stream();
        let mut is_read = || matches!(body.next().now_or_never(), Some(Some(Ok(_))));
        let piece = || Frame::Piece(0, Piece::Data("page".into()));

        arrive(piece());
        assert!(is_read());
        env.sleep_until(deadline).await;
        arrive(piece());
        assert!(!is_read());
        env.sleep(PING_TIMEOUT).await;
        arrive(Frame::Wanted(0));
        assert!(!is_read(), "that confirmation was delayed too");
        arrive(Frame::Wanted(0));
        assert!(is_read());
    }

    #[tokio::test]
    async fn a_body_that_has_been_dropped_keeps_no_pieces_though_its_exchange_goes_on() {
        let env = Env::new(roost_types::TokioTimeRuntime::seeded(1));
        let connection = Connection::new(env.clone(), None);
        let arrive = |frame| connection.state.lock().handle_frame(frame, env.now()).unwrap();
        let envelope = Envelope { purpose: Purpose::Forward, deadline: env.now(), onward: None };
        let opening = Opening { head: Bytes::new(), whole: None };
        let request = arrive(Frame::Request(0, envelope, opening)).unwrap();
        let (_exchange, request) = Exchange::accept(connection.clone(), 0, request.opening);
        arrive(Frame::Piece(0, Piece::Data("before".into())));
        drop(request);
        arrive(Frame::Piece(0, Piece::Data("after".into())));
        assert!(connection.state.lock().exchanges[&0].pieces.is_empty());
    }

    /// The clock is tokio's, and is moved by hand, so that the host has had only one round by the
    /// time that its kernel knows.
    #[tokio::test(start_paused = true)]
    async fn a_starved_host_ends_its_streams_to_a_peer_that_is_cut_off_but_not_to_a_slow_one() {
        let env = Env::new(roost_types::TokioTimeRuntime::seeded(1));
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let mut ends = Vec::new();
        for is_cut_off in [false, true] {
            let (mut socket, handle) =
                OutboundSocket::connect(listener.local_addr().unwrap()).await.unwrap();
            let peer = socket2::Socket::from(listener.accept().unwrap().0);
            if is_cut_off {
                let drop_all =
                    socket2::SockFilter::new((libc::BPF_RET | libc::BPF_K) as u16, 0, 0, 0);
                peer.attach_filter(&[drop_all]).unwrap();
            }
            handle.expect_stream(true);
            socket.write_all(b"message").await.unwrap();
            ends.push((handle, socket, peer));
        }
        for _ in 0..300 {
            if !ends[1].0.is_cut() {
                std::thread::sleep(Duration::from_millis(100));
            }
        }
        for (is_cut_off, (handle, ..)) in [false, true].into_iter().zip(&ends) {
            let connection =
                Connection::new(env.clone(), Some(PeerClock::new(env.now(), env.now())));
            connection.state.lock().streams = 1;
            let mut failure = std::pin::pin!(connection.keepalive_failure(Some(handle)));
            assert!((&mut failure).now_or_never().is_none());
            tokio::time::advance(Duration::from_secs(6)).await;
            assert_eq!(failure.now_or_never().is_some(), is_cut_off);
            assert!(connection.pinged().is_some());
        }
    }

    /// L1570. To drop the socket is all that a host does when it gives a peer up, exits or is killed.
    #[tokio::test]
    async fn what_was_sent_to_a_peer_that_was_given_up_does_not_arrive_when_the_cut_ends() {
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        for is_shut_down in [false, true] {
            let (mut socket, handle) =
                OutboundSocket::connect(listener.local_addr().unwrap()).await.unwrap();
            let mut peer = socket2::Socket::from(listener.accept().unwrap().0);
            let drop_all = socket2::SockFilter::new((libc::BPF_RET | libc::BPF_K) as u16, 0, 0, 0);
            peer.attach_filter(&[drop_all]).unwrap();
            handle.expect_stream(true);
            socket.write_all(b"message").await.unwrap();
            if is_shut_down {
                socket.shutdown().await.unwrap();
            }
            drop(socket);

            peer.detach_filter().unwrap();
            // The kernel retransmits after 200 ms.
            let wait = Duration::from_secs(if is_shut_down { 60 } else { 2 });
            peer.set_read_timeout(Some(wait)).unwrap();
            let read = std::io::Read::read(&mut peer, &mut [0; 16]);
            assert_eq!(read.ok(), is_shut_down.then_some(7));
        }
    }

    /// The reset is lost in the cut, so only the kernel's probe can find out.
    #[tokio::test]
    async fn a_peer_soon_notices_a_connection_that_was_given_up_during_a_cut() {
        let listener = crate::socket::listen_for_peers(([127, 0, 0, 1], 0).into()).unwrap();
        let (mut socket, handle) =
            OutboundSocket::connect(listener.local_addr().unwrap()).await.unwrap();
        let mut peer = listener.accept().await.unwrap().0;
        let drop_all = socket2::SockFilter::new((libc::BPF_RET | libc::BPF_K) as u16, 0, 0, 0);
        socket2::SockRef::from(&peer).attach_filter(&[drop_all]).unwrap();
        handle.expect_stream(true);
        socket.write_all(b"message").await.unwrap();
        drop(socket);
        tokio::time::sleep(Duration::from_secs(1)).await;

        socket2::SockRef::from(&peer).detach_filter().unwrap();
        let read = tokio::time::timeout(Duration::from_secs(20), peer.read_u8()).await;
        assert!(read.expect("the connection is still open").is_err());
    }

    /// Whether a stream to a stopped peer ends within so many `turns`, which come 2.5 s apart.
    async fn ends_within(turns: impl Iterator) -> bool {
        let env = Env::new(roost_types::TokioTimeRuntime::seeded(1));
        let connection = Connection::new(env.clone(), Some(PeerClock::new(env.now(), env.now())));
        connection.state.lock().streams = 1;
        let mut failure = std::pin::pin!(connection.keepalive_failure(None));
        for _ in turns {
            if (&mut failure).now_or_never().is_some() {
                return true;
            }
            tokio::time::advance(Duration::from_millis(2500)).await;
        }
        false
    }

    /// The kernel of a stopped peer goes on answering, so only missed pings show it. Each of those takes
    /// a turn of this host's, however late that comes.
    #[tokio::test(start_paused = true)]
    async fn a_starved_host_ends_its_streams_to_a_stopped_peer_after_as_many_turns_as_any_host() {
        assert!(ends_within(0..=MAX_MISSED_PINGS + 1).await, "the stream is still open");
    }

    proptest! {
        #[test]
        fn no_frames_in_any_order_panic_or_begin_an_exchange_twice(
            frames in vec(frame(), 0..40),
            has_dialled: bool,
        ) {
            let (mut state, mut begun) = (with_two_exchanges(has_dialled), vec![1]);
            for frame in frames {
                let request = state.handle_frame(frame, Instant::from_nanos(7)).ok().flatten();
                begun.extend(request.map(|request| request.id));
            }
            prop_assert!(begun.is_sorted_by(|a, b| a < b) && !(has_dialled && begun.len() > 1));
        }
    }
}
