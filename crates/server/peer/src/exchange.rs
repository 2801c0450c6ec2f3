//! One question and its answer, from either end. It is over when the answer is.

use std::future::poll_fn;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};

use bytes::Bytes;
use futures::{Stream, StreamExt, TryStreamExt};
use roost_types::CallError::{self, NotDelivered, Unanswered};
use roost_types::Task;

use crate::frame::{Envelope, Frame, Id, Opening};
use crate::line::{Line, Role, Slot, State, WINDOW_BYTES, cost};
use crate::{Broken, Content, Flow, MAX_WHOLE_BYTES, Message, Piece};

/// Small enough for other exchanges to get a word in between.
const MAX_PIECE_BYTES: usize = 64 << 10;
/// A line that has this much waiting to be written takes no more questions.
const MAX_OUTBOX_BYTES: usize = 32 << 20;

/// A way to an exchange's slot.
#[derive(Clone)]
struct Handle {
    line: Arc<Line>,
    id: Id,
}

/// One end of an exchange. Dropping it before the answer is complete tells the other end.
pub struct Exchange {
    handle: Handle,
    /// The batch in which the question is written.
    batch: u64,
    has_flow: bool,
    is_complete: bool,
    upload: Option<Task>,
}

impl Handle {
    /// Polls for what `look` finds in the slot, until the exchange is broken.
    fn poll<T>(
        &self,
        role: Role,
        context: &Context<'_>,
        look: impl FnOnce(&mut Slot) -> Option<T>,
    ) -> Poll<Result<T, Broken>> {
        let mut state = self.line.state.lock();
        let Some(slot) = state.exchanges.get_mut(&self.id) else { return Poll::Ready(Err(Broken)) };
        match look(slot) {
            Some(found) => Poll::Ready(Ok(found)),
            None if slot.is_broken => Poll::Ready(Err(Broken)),
            None => {
                let waker = &mut slot.wakers[role as usize];
                if !waker.as_ref().is_some_and(|waker| waker.will_wake(context.waker())) {
                    *waker = Some(context.waker().clone());
                }
                Poll::Pending
            }
        }
    }

    /// Sends `flow`. It is polled only when there is room, so what it gives is sent at once.
    async fn pour(&self, mut flow: Flow) -> Result<(), Broken> {
        let mut rest = Bytes::new();
        loop {
            let has_room = |slot: &mut Slot| (slot.credit > 0 && !slot.is_broken).then_some(());
            poll_fn(|context| self.poll(Role::Writer, context, has_room)).await?;
            let piece =
                if rest.is_empty() { flow.try_next().await? } else { Some(Piece::Data(rest)) };
            let Some(mut piece) = piece else {
                self.line.state.lock().send(&Frame::End(self.id));
                return Ok(());
            };
            rest = match &mut piece {
                Piece::Data(bytes) => bytes.split_off(bytes.len().min(MAX_PIECE_BYTES)),
                Piece::Trailers(bytes) if bytes.len() > MAX_WHOLE_BYTES => return Err(Broken),
                Piece::Trailers(_) => Bytes::new(),
            };
            let mut state = self.line.state.lock();
            state.exchanges.get_mut(&self.id).ok_or(Broken)?.credit -= cost(&piece) as i64;
            state.send(&Frame::Piece(self.id, piece));
        }
    }

    fn reset(&self, state: &mut State) {
        if let Some(slot) = state.exchanges.get_mut(&self.id).filter(|slot| !slot.is_broken) {
            slot.break_off();
            state.send(&Frame::Reset(self.id));
        }
    }
}

/// What goes in the first frame, and what follows it. None if that frame would be too long.
fn open(message: Message) -> Option<(Opening, Option<Flow>)> {
    let (whole, flow) = match message.content {
        Content::Whole(bytes) if bytes.len() <= MAX_WHOLE_BYTES => (Some(bytes), None),
        content => (None, Some(content.into_flow())),
    };
    (message.head.len() <= MAX_WHOLE_BYTES).then_some((Opening { head: message.head, whole }, flow))
}

impl Exchange {
    fn new(line: Arc<Line>, id: Id, batch: u64) -> Self {
        Self {
            handle: Handle { line, id },
            batch,
            has_flow: false,
            is_complete: false,
            upload: None,
        }
    }

    /// Sends a question, on a line that this host has dialled.
    pub fn ask(line: &Arc<Line>, envelope: Envelope, question: Message) -> Result<Self, CallError> {
        let (opening, flow) = open(question).ok_or(NotDelivered)?;
        let mut state = line.state.lock();
        let is_open = !state.is_retired && state.outbox.len() < MAX_OUTBOX_BYTES;
        let deadline =
            state.clock.filter(|_| is_open).ok_or(NotDelivered)?.translate(envelope.deadline);
        let id = state.next_id;
        state.next_id += 1;
        state.exchanges.insert(id, Slot::default());
        state.owed_since.get_or_insert_with(|| line.env.now());
        state.send(&Frame::Ask(id, Envelope { deadline, ..envelope }, opening));
        let mut exchange = Self::new(line.clone(), id, state.batches);
        drop(state);
        if let Some(flow) = flow {
            exchange.note_flow();
            let handle = exchange.handle.clone();
            exchange.upload = Some(line.env.spawn_owned(async move {
                if handle.pour(flow).await.is_err() {
                    handle.reset(&mut handle.line.state.lock());
                }
            }));
        }
        Ok(exchange)
    }

    /// Waits for the beginning of the answer, for as long as the line lasts.
    pub async fn answer(mut self) -> Result<Message, CallError> {
        let take = |slot: &mut Slot| slot.answer.take();
        let Ok(answer) = poll_fn(|context| self.handle.poll(Role::Reader, context, take)).await
        else {
            let state = self.handle.line.state.lock();
            let was_never_written = state.has_ended && state.batches == self.batch;
            return Err(if was_never_written { NotDelivered } else { Unanswered });
        };
        self.is_complete = !matches!(answer, Ok(Opening { whole: None, .. }));
        let Opening { head, whole } = answer?;
        let content = whole.map(Content::Whole).unwrap_or_else(|| {
            self.note_flow();
            Content::Flow(
                Inflow { handle: self.handle.clone(), owed: 0, asker: Some(self) }.boxed(),
            )
        });
        Ok(Message { head, content })
    }

    /// Takes up the question `id`, which began with `opening`.
    pub fn take_up(line: Arc<Line>, id: Id, opening: Opening) -> (Self, Message) {
        let exchange = Self::new(line, id, 0);
        let content = opening.whole.map(Content::Whole).unwrap_or_else(|| {
            // The sender starts with no credit, so it keeps the body until this is first read.
            let handle = exchange.handle.clone();
            Content::Flow(Inflow { handle, owed: WINDOW_BYTES, asker: None }.boxed())
        });
        (exchange, Message { head: opening.head, content })
    }

    /// Completes if the asker gives up, or the line ends.
    pub async fn broken(&self) {
        let _ = poll_fn(|context| self.handle.poll(Role::Watcher, context, |_| None::<()>)).await;
    }

    /// Sends all of an answer.
    pub async fn reply(mut self, answer: Result<Message, CallError>) {
        let Handle { line, id } = &self.handle;
        let (opening, flow) = match answer.and_then(|answer| open(answer).ok_or(Unanswered)) {
            Ok((opening, flow)) => (Ok(opening), flow),
            Err(error) => (Err(error), None),
        };
        {
            let mut state = line.state.lock();
            state.send(&Frame::Answer(*id, line.env.now(), opening));
            if let Some(slot) = state.exchanges.get_mut(id) {
                slot.wanted_until = None;
                slot.wake(Role::Reader);
            }
        }
        self.is_complete = match flow {
            None => true,
            Some(flow) => tokio::select! {
                biased;
                () = self.broken() => false,
                poured = self.handle.pour(flow) => poured.is_ok(),
            },
        };
    }

    fn note_flow(&mut self) {
        if !std::mem::replace(&mut self.has_flow, true) {
            self.handle.line.state.lock().flows += 1;
            self.handle.line.new_flow.notify_one();
        }
    }
}

impl Drop for Exchange {
    fn drop(&mut self) {
        let mut state = self.handle.line.state.lock();
        if !self.is_complete {
            self.handle.reset(&mut state);
        }
        state.flows -= usize::from(self.has_flow);
        let slot = state.exchanges.remove(&self.handle.id);
        if state.is_retired {
            state.wake_writer();
        }
        // The question's body may still have a reader, which must not wait for ever.
        slot.into_iter().for_each(|mut slot| slot.wake(Role::Reader));
    }
}

/// The pieces that the other end sends.
struct Inflow {
    handle: Handle,
    /// Room that the other end has not been told of.
    owed: u32,
    /// The exchange lasts for as long as its answer is being read.
    asker: Option<Exchange>,
}

impl Stream for Inflow {
    type Item = Result<Piece, Broken>;

    fn poll_next(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Option<Self::Item>> {
        if self.owed >= WINDOW_BYTES / 2 {
            let credit = Frame::Credit(self.handle.id, std::mem::take(&mut self.owed));
            self.handle.line.state.lock().send(&credit);
        }
        let (mut is_last, mut must_ask, now) = (false, false, self.handle.line.env.now());
        let next = self.handle.poll(Role::Reader, context, |slot| {
            let has_more = !slot.pieces.is_empty() || slot.has_all_pieces;
            if has_more && slot.wanted_until.is_some_and(|until| until <= now) {
                must_ask = slot.doubted_at.is_none();
                slot.doubted_at.get_or_insert(now);
                return None;
            }
            let piece = slot.pieces.pop_front();
            slot.queued_bytes -= piece.as_ref().map_or(0, cost);
            is_last = slot.has_all_pieces;
            (piece.is_some() || slot.has_all_pieces).then_some(piece)
        });
        if must_ask {
            self.handle.line.state.lock().send(&Frame::StillWanted(self.handle.id));
        }
        if let Poll::Ready(Ok(Some(piece))) = &next {
            self.owed += cost(piece) as u32;
        }
        if let Some(asker) = &mut self.asker {
            asker.is_complete |= is_last;
        }
        next.map(Result::transpose)
    }
}
