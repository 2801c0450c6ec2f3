//! One connection between two hosts, and the state of the exchanges that share it.
//!
//! Exchanges put frames in the outbox, and one task writes whatever has gathered there. That task
//! also reads, and never waits for an exchange to take what it has read: a sender may be only a
//! window ahead of its reader, so a slow client holds up nobody else.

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
use crate::socket::Patience;

/// How far the sender of a flow may be ahead of its reader, give or take a piece.
pub const WINDOW_BYTES: u32 = 256 << 10;
/// What a piece costs beside its bytes, so that tiny ones are bounded too.
const PIECE_OVERHEAD_BYTES: usize = 64;
/// What is sent to a host that has died or been cut off may have to be refused as perhaps done. So
/// nothing more is sent to a peer that has been silent for this long since it was asked something,
/// until it has answered a ping.
const DOUBT_AFTER: Duration = Duration::from_millis(20);
/// An asker gives up on a request only at its deadline, and after hearing nothing for twice this long.
const WANTED_FOR: Duration = Duration::from_secs(1);
/// A ping may be queued behind megabytes of questions. So a host that has read this much of them in
/// silence answers as if it had been pinged.
const PONG_EVERY_BYTES: usize = 64 << 10;
/// How often a line that carries a flow pings a peer that has said nothing.
const KEEPALIVE_EVERY: Duration = Duration::from_secs(1);
/// The line ends when the peer has been silent through this many of those intervals. That is longer
/// than a lease's term, so a pause that a host's lease survives does not break its answers. They are
/// counted rather than timed, so that a stall of this host is not held against the peer.
const MAX_SILENT_INTERVALS: u32 = 5;
/// With this many exchanges, tasks that are ready to run get to add their frames to a write.
const BUSY_EXCHANGES: usize = 8;
/// A line that has nothing to do keeps buffers of this size.
const IDLE_BUFFER_BYTES: usize = 2 << 10;

pub struct Line {
    pub env: Env,
    pub state: Mutex<State>,
    /// Tells that the peer has been heard after a ping, or that the line has ended.
    pub news: Notify,
    /// Tells that an exchange has begun a flow.
    pub new_flow: Notify,
}

#[derive(Default)]
pub struct State {
    pub exchanges: BTreeMap<Id, Slot>,
    pub next_id: Id,
    pub outbox: Vec<u8>,
    /// How many times the outbox has been taken to be written.
    pub batches: u64,
    writer: Option<Waker>,
    /// It takes no more exchanges, and ends with the last of those that it has.
    pub is_retired: bool,
    pub has_ended: bool,
    pub heard: Instant,
    /// When the peer was first asked something that it has said nothing since.
    pub owed_since: Option<Instant>,
    pinged: Option<Instant>,
    /// How much has been read since this end last had something to say.
    unanswered_bytes: usize,
    /// Known only to the end that dialled.
    pub clock: Option<PeerClock>,
    /// How many exchanges have a flow.
    pub flows: usize,
}

/// What has arrived for one exchange, and who is waiting for it.
#[derive(Default)]
pub struct Slot {
    pub answer: Option<Result<Opening, CallError>>,
    pub pieces: VecDeque<Piece>,
    /// What those cost.
    pub queued_bytes: usize,
    pub has_all_pieces: bool,
    /// How many more bytes this end may send.
    pub credit: i64,
    /// Until when the asker cannot have told its client that the request failed. After that no more
    /// of the body is read without asking. None at the asker's end, and once the answer has begun.
    pub wanted_until: Option<Instant>,
    /// When the asker was asked that, unless it has said.
    pub doubted_at: Option<Instant>,
    /// The other end has given up, or the line has ended.
    pub is_broken: bool,
    /// Its reader, its writer, and whoever wants to know only that it is broken.
    pub wakers: [Option<Waker>; 3],
}

/// A place in [`Slot::wakers`].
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

impl Slot {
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

    /// Acts on a frame, and gives back a new question. Frames for an exchange that this end is done
    /// with are dropped: they crossed with the news of that.
    fn take_in(&mut self, frame: Frame, now: Instant) -> Result<Option<Question>, Malformed> {
        let mut tell = |id, role, change: &mut dyn FnMut(&mut Slot)| {
            if let Some(slot) = self.exchanges.get_mut(&id).filter(|slot| !slot.is_broken) {
                change(slot);
                slot.wake(role);
            }
        };
        match frame {
            Frame::Ask(id, envelope, opening) => {
                if self.clock.is_some() || id < self.next_id {
                    return Err(Malformed);
                }
                self.next_id = id.checked_add(1).ok_or(Malformed)?;
                let (credit, wanted_until) = (WINDOW_BYTES.into(), Some(envelope.deadline));
                self.exchanges.insert(id, Slot { credit, wanted_until, ..Slot::default() });
                return Ok(Some(Question { id, envelope, opening }));
            }
            Frame::Answer(id, reading, answer) => {
                self.clock.as_mut().ok_or(Malformed)?.observe(reading, now);
                let mut answer = Some(answer);
                tell(id, Role::Reader, &mut |slot| slot.answer = answer.take());
            }
            Frame::Piece(id, piece) => {
                let Some(slot) = self.exchanges.get_mut(&id) else { return Ok(None) };
                slot.queued_bytes += cost(&piece);
                if slot.queued_bytes > WINDOW_BYTES as usize + MAX_FRAME_BYTES {
                    return Err(Malformed);
                }
                slot.pieces.push_back(piece);
                slot.wake(Role::Reader);
            }
            Frame::End(id) => tell(id, Role::Reader, &mut |slot| slot.has_all_pieces = true),
            Frame::Credit(id, bytes) => tell(id, Role::Writer, &mut |slot| {
                slot.credit = slot.credit.saturating_add(bytes.into());
            }),
            Frame::Reset(id) => tell(id, Role::Watcher, &mut Slot::break_off),
            Frame::StillWanted(id) => {
                if self.exchanges.get(&id).is_some_and(|slot| !slot.is_broken) {
                    self.send(&Frame::Wanted(id));
                }
            }
            // Counted from the asking, since this too may have been held up.
            Frame::Wanted(id) => tell(id, Role::Reader, &mut |slot| {
                if let Some((until, at)) = slot.wanted_until.as_mut().zip(slot.doubted_at.take()) {
                    *until = at + WANTED_FOR;
                }
            }),
            Frame::Ping => self.send(&Frame::Pong(now)),
            Frame::Pong(reading) => self.clock.as_mut().ok_or(Malformed)?.observe(reading, now),
        }
        Ok(None)
    }
}

/// An exchange that the other end has begun. It has a slot, which whoever is given this must free.
pub struct Question {
    pub id: Id,
    pub envelope: Envelope,
    pub opening: Opening,
}

/// Ends a line, however its task ends.
struct Ending<'a>(&'a Line);

impl Drop for Ending<'_> {
    fn drop(&mut self) {
        let mut state = self.0.state.lock();
        (state.is_retired, state.has_ended) = (true, true);
        state.exchanges.values_mut().for_each(Slot::break_off);
        self.0.news.notify_waiters();
    }
}

impl Line {
    /// A line that this host has dialled, if it is given the peer's `clock`, or else accepted.
    pub fn new(env: Env, clock: Option<PeerClock>) -> Arc<Self> {
        let state = Mutex::new(State { clock, heard: env.now(), ..State::default() });
        Arc::new(Self { env, state, news: Notify::new(), new_flow: Notify::new() })
    }

    /// Carries the line's frames until `stream` ends, or the line has retired.
    pub async fn run(
        &self,
        stream: impl AsyncRead + AsyncWrite,
        patience: Option<Patience>,
        on_question: impl FnMut(Question),
    ) {
        let _ending = Ending(self);
        let (reader, writer) = tokio::io::split(stream);
        // Reading comes first, so that a question is not written to a host that has hung up.
        let outcome = tokio::select! {
            biased;
            outcome = self.read(reader, on_question) => outcome,
            outcome = self.write(writer, patience) => outcome,
            () = self.silence() => Err(io::Error::other("the peer does not answer pings")),
        };
        if let Err(error) = outcome {
            tracing::debug!(%error, "a connection to a peer ended");
        }
    }

    /// Completes when the peer has stopped answering while this end waits for its flows. A flow has
    /// no deadline and may be quiet for any time, and the kernel of a stopped host keeps TCP alive.
    async fn silence(&self) {
        let mut silent_intervals = 0;
        while silent_intervals < MAX_SILENT_INTERVALS {
            let is_waiting = |state: &State| state.flows > 0 && state.clock.is_some();
            while !is_waiting(&self.state.lock()) {
                silent_intervals = 0;
                self.new_flow.notified().await;
            }
            let began = self.env.now();
            self.env.sleep(KEEPALIVE_EVERY).await;
            let mut state = self.state.lock();
            if state.heard >= began {
                silent_intervals = 0;
            } else {
                silent_intervals += 1;
                self.ping(&mut state);
            }
        }
    }

    async fn read(
        &self,
        mut reader: impl AsyncRead + Unpin,
        mut on_question: impl FnMut(Question),
    ) -> io::Result<()> {
        let (mut buffer, mut questions) = (Vec::new(), Vec::new());
        loop {
            buffer.reserve(IDLE_BUFFER_BYTES);
            if reader.read_buf(&mut buffer).await? == 0 {
                return Ok(());
            }
            let mut rest = &buffer[..];
            self.hear(&mut rest, &mut questions).map_err(|error| {
                crate::client::count_dropped("malformed");
                io::Error::other(error)
            })?;
            let taken = buffer.len() - rest.len();
            buffer.drain(..taken);
            questions.drain(..).for_each(&mut on_question);
            if buffer.is_empty() && buffer.capacity() > 16 * IDLE_BUFFER_BYTES {
                buffer = Vec::new();
            }
        }
    }

    fn hear(&self, input: &mut &[u8], questions: &mut Vec<Question>) -> Result<(), Malformed> {
        let mut state = self.state.lock();
        let now = self.env.now();
        (state.heard, state.owed_since) = (now, None);
        if state.pinged.take().is_some() {
            self.news.notify_waiters();
        }
        let before = input.len();
        while let Some(frame) = Frame::read(input)? {
            questions.extend(state.take_in(frame, now)?);
        }
        state.unanswered_bytes += before - input.len();
        if state.unanswered_bytes >= PONG_EVERY_BYTES && state.clock.is_none() {
            state.send(&Frame::Pong(now));
        }
        Ok(())
    }

    async fn write(
        &self,
        mut writer: impl AsyncWrite + Unpin,
        patience: Option<Patience>,
    ) -> io::Result<()> {
        let mut batch = Vec::new();
        loop {
            match poll_fn(|context| self.poll_outbox(context, &mut batch)).await {
                None => return writer.shutdown().await,
                Some(0..BUSY_EXCHANGES) => {}
                Some(_) => tokio::task::yield_now().await,
            }
            let has_flows = {
                let mut state = self.state.lock();
                std::mem::swap(&mut state.outbox, &mut batch);
                state.batches += 1;
                state.flows > 0
            };
            patience.iter().for_each(|patience| patience.expect_stream(has_flows));
            writer.write_all(&batch).await?;
            writer.flush().await?;
            batch.clear();
        }
    }

    /// Waits for something to write, and gives the number of exchanges. None if the line is done.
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

    /// Whether a question that has been waiting since `asked` may be sent now. If not, the peer has
    /// been pinged, and this says when.
    pub fn check(&self, asked: Instant, deadline: Instant) -> Result<(), Instant> {
        let mut state = self.state.lock();
        let is_trusted = state.owed_since.is_none_or(|since| asked - since < DOUBT_AFTER)
            && state.clock.is_some_and(|clock| clock.allowance(asked) <= (deadline - asked) / 4);
        if is_trusted || state.heard >= asked { Ok(()) } else { Err(self.ping(&mut state)) }
    }

    /// Pings the peer, unless a ping is out already, and says when that was sent.
    pub fn ping(&self, state: &mut State) -> Instant {
        if state.pinged.is_none() {
            state.send(&Frame::Ping);
        }
        let pinged = *state.pinged.get_or_insert_with(|| self.env.now());
        state.owed_since.get_or_insert(pinged);
        pinged
    }

    /// Whether the peer has shown since `since` that it is there, or shows it within `limit`.
    pub async fn answers(&self, since: Instant, limit: Duration) -> bool {
        let news = self.news.notified();
        if self.state.lock().heard < since {
            self.ping(&mut self.state.lock());
            let _ = self.env.timeout(limit, news).await;
        }
        self.state.lock().heard >= since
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

    fn with_two_exchanges(has_dialled: bool) -> State {
        let clock = has_dialled.then(|| PeerClock::new(Instant::default(), Instant::default()));
        let exchanges = [(0, Slot::default()), (1, Slot::default())].into();
        State { clock, exchanges, next_id: 2, ..State::default() }
    }

    #[test]
    fn a_peer_that_overruns_its_window_is_cut_off() {
        let mut state = with_two_exchanges(true);
        let mut send = || state.take_in(Frame::Piece(0, Piece::Data(Bytes::new())), state.heard);
        let taken = (0..1 << 20).take_while(|_| send().is_ok()).count();
        assert!((4096..10_000).contains(&taken), "{taken}");
    }

    #[tokio::test(start_paused = true)]
    async fn a_piece_that_comes_after_the_deadline_is_read_only_on_the_askers_fresh_word() {
        let env = Env::new(roost_types::TokioTimeRuntime::seeded(1));
        let line = Line::new(env.clone(), None);
        let arrive = |frame| line.state.lock().take_in(frame, env.now()).unwrap();
        let deadline = env.now() + Duration::from_secs(9);
        let envelope = Envelope { purpose: Purpose::Forward, deadline, onward: None };
        let opening = Opening { head: Bytes::new(), whole: None };
        let question = arrive(Frame::Ask(0, envelope, opening)).unwrap();
        let (_exchange, request) = Exchange::take_up(line.clone(), 0, question.opening);
        let mut body = request.content.into_flow();
        let mut is_read = || matches!(body.next().now_or_never(), Some(Some(Ok(_))));
        let piece = || Frame::Piece(0, Piece::Data("page".into()));

        arrive(piece());
        assert!(is_read());
        env.sleep_until(deadline).await;
        arrive(piece());
        assert!(!is_read());
        env.sleep(WANTED_FOR).await;
        arrive(Frame::Wanted(0));
        assert!(!is_read(), "that word was held up too");
        arrive(Frame::Wanted(0));
        assert!(is_read());
    }

    proptest! {
        #[test]
        fn no_frames_in_any_order_panic_or_begin_an_exchange_twice(
            frames in vec(frame(), 0..40),
            has_dialled: bool,
        ) {
            let (mut state, mut begun) = (with_two_exchanges(has_dialled), vec![1]);
            for frame in frames {
                let question = state.take_in(frame, Instant::from_nanos(7)).ok().flatten();
                begun.extend(question.map(|question| question.id));
            }
            prop_assert!(begun.is_sorted_by(|a, b| a < b) && !(has_dialled && begun.len() > 1));
        }
    }
}
