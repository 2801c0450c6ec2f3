//! One request and its response, seen from either end. An exchange ends when its response does.

use std::collections::VecDeque;
use std::future::poll_fn;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};

use bytes::Bytes;
use futures::future::BoxFuture;
use futures::{FutureExt, Stream, StreamExt, TryStreamExt};
use roost_types::CallError::{self, NotDelivered, Unanswered};
use roost_types::Task;

use crate::connection::{Connection, ExchangeState, Role, State, cost};
use crate::frame::{Envelope, Frame, Id, Opening};
use crate::tuning::{MAX_OUTBOX_BYTES, MAX_PIECE_BYTES, WINDOW_BYTES};
use crate::{Broken, Content, ContentStream, MAX_WHOLE_BYTES, Message, Piece, Recipient};

/// Finds an exchange's [`ExchangeState`] in its connection.
#[derive(Clone)]
struct Handle {
    connection: Arc<Connection>,
    id: Id,
}

/// One end of an exchange. Dropping it before the response is complete tells the other end.
pub struct Exchange {
    handle: Handle,
    /// The batch in which the request is written.
    batch: u64,
    has_stream: bool,
    is_complete: bool,
    upload: Option<Task>,
    /// Whoever this end passes the response on to.
    recipient: Option<Arc<dyn Recipient>>,
    /// The credit for the last pieces of the response that were read, which was never sent.
    last_credit: u32,
}

/// Lets a request's receiver tell the requester that the request has reached its guest. Without a
/// receipt, the requester gives up at the deadline.
#[derive(Clone, Copy)]
pub struct Receipt<'a>(&'a Handle);

impl Receipt<'_> {
    /// Tells the requester.
    pub fn send(self) {
        self.0.connection.state.lock().send(&Frame::Receipt(self.0.id));
    }

    /// The host that has sent the request, for as long as the response is being sent.
    pub fn requester(self) -> Arc<dyn Recipient> {
        Arc::new(Requester(self.0.clone()))
    }
}

struct Requester(Handle);

impl Recipient for Requester {
    fn confirm(&self) -> BoxFuture<'static, Result<(), Broken>> {
        let (handle, mut state) = (self.0.clone(), self.0.connection.state.lock());
        state.exchanges.entry(handle.id).and_modify(|it| it.is_confirmed = false);
        state.send(&Frame::StillWanted(handle.id));
        Box::pin(poll_fn(move |context| {
            handle.poll(Role::Reader, context, |it| it.is_confirmed.then_some(()))
        }))
    }

    fn is_lost(&self) -> bool {
        let state = self.0.connection.state.lock();
        let has_lost_some = |it: &ExchangeState| {
            it.is_recipient_lost || it.has_last_credit && it.credit < WINDOW_BYTES.into()
        };
        state.has_ended || state.exchanges.get(&self.0.id).is_some_and(has_lost_some)
    }
}

impl Handle {
    /// Polls until `look` finds something in the exchange's state, or the exchange is broken.
    fn poll<T>(
        &self,
        role: Role,
        context: &Context<'_>,
        look: impl FnOnce(&mut ExchangeState) -> Option<T>,
    ) -> Poll<Result<T, Broken>> {
        let mut state = self.connection.state.lock();
        let Some(exchange) = state.exchanges.get_mut(&self.id) else {
            return Poll::Ready(Err(Broken));
        };
        match look(exchange) {
            Some(found) => Poll::Ready(Ok(found)),
            None if exchange.is_broken => Poll::Ready(Err(Broken)),
            None => {
                let waker = &mut exchange.wakers[role as usize];
                if !waker.as_ref().is_some_and(|waker| waker.will_wake(context.waker())) {
                    *waker = Some(context.waker().clone());
                }
                Poll::Pending
            }
        }
    }

    /// Sends a stream. It is polled only when the window has room, so each piece is sent at once.
    async fn send_stream(&self, mut pieces: ContentStream) -> Result<(), Broken> {
        let mut rest = Bytes::new();
        loop {
            let has_room = |exchange: &mut ExchangeState| {
                (exchange.credit > 0 && !exchange.is_broken).then_some(())
            };
            poll_fn(|context| self.poll(Role::Writer, context, has_room)).await?;
            let piece =
                if rest.is_empty() { pieces.try_next().await? } else { Some(Piece::Data(rest)) };
            let Some(mut piece) = piece else {
                self.connection.state.lock().send(&Frame::End(self.id));
                return Ok(());
            };
            rest = match &mut piece {
                Piece::Data(bytes) => bytes.split_off(bytes.len().min(MAX_PIECE_BYTES)),
                Piece::Trailers(bytes) if bytes.len() > MAX_WHOLE_BYTES => return Err(Broken),
                Piece::Trailers(_) => Bytes::new(),
            };
            let mut state = self.connection.state.lock();
            state.exchanges.get_mut(&self.id).ok_or(Broken)?.credit -= cost(&piece) as i64;
            state.send(&Frame::Piece(self.id, piece));
        }
    }

    fn reset(&self, state: &mut State) {
        if let Some(exchange) = state.exchanges.get_mut(&self.id).filter(|it| !it.is_broken) {
            exchange.break_off();
            state.send(&Frame::Reset(self.id));
        }
    }
}

/// Splits a message into its first frame and the stream that follows, if any. Returns None if the
/// head is too long for a frame.
fn split_opening(message: Message) -> Option<(Opening, Option<ContentStream>)> {
    let (whole, pieces) = match message.content {
        Content::Whole(bytes) if bytes.len() <= MAX_WHOLE_BYTES => (Some(bytes), None),
        content => (None, Some(content.into_stream())),
    };
    (message.head.len() <= MAX_WHOLE_BYTES)
        .then_some((Opening { head: message.head, whole }, pieces))
}

impl Exchange {
    fn new(connection: Arc<Connection>, id: Id, batch: u64) -> Self {
        Self {
            handle: Handle { connection, id },
            batch,
            has_stream: false,
            is_complete: false,
            upload: None,
            recipient: None,
            last_credit: 0,
        }
    }

    /// Sends a request, on a connection that this host has dialled.
    pub fn start(
        connection: &Arc<Connection>,
        envelope: Envelope,
        request: Message,
        recipient: Option<Arc<dyn Recipient>>,
    ) -> Result<Self, CallError> {
        let (opening, pieces) = split_opening(request).ok_or(NotDelivered)?;
        let mut state = connection.state.lock();
        let is_open = !state.is_retired && state.outbox.len() < MAX_OUTBOX_BYTES;
        let deadline =
            state.clock.filter(|_| is_open).ok_or(NotDelivered)?.translate(envelope.deadline);
        let id = state.next_id;
        state.next_id += 1;
        let is_passed_on = recipient.is_some();
        state.exchanges.insert(id, ExchangeState { is_passed_on, ..ExchangeState::default() });
        state.silent_since.get_or_insert_with(|| connection.env.now());
        state.send(&Frame::Request(id, Envelope { deadline, ..envelope }, opening));
        let mut exchange = Self::new(connection.clone(), id, state.batches);
        drop(state);
        exchange.recipient = recipient;
        if let Some(pieces) = pieces {
            exchange.count_stream();
            let handle = exchange.handle.clone();
            exchange.upload = Some(connection.env.spawn_owned(async move {
                if handle.send_stream(pieces).await.is_err() {
                    handle.reset(&mut handle.connection.state.lock());
                }
            }));
        }
        Ok(exchange)
    }

    /// Waits for the beginning of the response, for as long as the connection lasts.
    pub async fn response(mut self) -> Result<Message, CallError> {
        let take = |exchange: &mut ExchangeState| exchange.response.take();
        let Ok(response) = poll_fn(|context| self.handle.poll(Role::Reader, context, take)).await
        else {
            let state = self.handle.connection.state.lock();
            let was_never_written = state.has_ended && state.batches == self.batch;
            return Err(if was_never_written { NotDelivered } else { Unanswered });
        };
        self.is_complete = !matches!(response, Ok(Opening { whole: None, .. }));
        let Opening { head, whole } = response?;
        let content = whole.map(Content::Whole).unwrap_or_else(|| {
            self.count_stream();
            let handle = self.handle.clone();
            let body = IncomingStream {
                handle,
                unreported_credit: 0,
                requester: Some(self),
                question: None,
            };
            Content::Stream(body.boxed())
        });
        Ok(Message { head, content })
    }

    /// Completes when the receiver has sent a [`Receipt`].
    pub fn receipted(&self) -> impl Future<Output = ()> + use<> {
        let handle = self.handle.clone();
        poll_fn(move |context| {
            match handle.poll(Role::Watcher, context, |it| it.has_receipt.then_some(())) {
                Poll::Ready(Ok(())) => Poll::Ready(()),
                // The wait for the response reports a broken exchange.
                Poll::Ready(Err(Broken)) | Poll::Pending => Poll::Pending,
            }
        })
    }

    /// Begins the receiving end of request `id`, whose first frame held `opening`.
    pub fn accept(connection: Arc<Connection>, id: Id, opening: Opening) -> (Self, Message) {
        let exchange = Self::new(connection, id, 0);
        let content = opening.whole.map(Content::Whole).unwrap_or_else(|| {
            // The sender starts with no credit, so it keeps the body until this is first read.
            let handle = exchange.handle.clone();
            let body = IncomingStream {
                handle,
                unreported_credit: WINDOW_BYTES,
                requester: None,
                question: None,
            };
            Content::Stream(body.boxed())
        });
        (exchange, Message { head: opening.head, content })
    }

    /// The receipt for the request that this end has accepted.
    pub fn receipt(&self) -> Receipt<'_> {
        Receipt(&self.handle)
    }

    /// Completes if the requester gives up, or the connection ends.
    pub async fn broken(&self) {
        let _ = poll_fn(|context| self.handle.poll(Role::Watcher, context, |_| None::<()>)).await;
    }

    /// Sends all of a response.
    pub async fn respond(mut self, response: Result<Message, CallError>) {
        let Handle { connection, id } = &self.handle;
        let (opening, pieces) =
            match response.and_then(|response| split_opening(response).ok_or(Unanswered)) {
                Ok((opening, pieces)) => (Ok(opening), pieces),
                Err(error) => (Err(error), None),
            };
        {
            let mut state = connection.state.lock();
            state.send(&Frame::Response(*id, connection.env.now(), opening));
            if let Some(exchange) = state.exchanges.get_mut(id) {
                exchange.wanted_until = None;
                exchange.wake(Role::Reader);
            }
        }
        self.is_complete = match pieces {
            None => true,
            Some(pieces) => tokio::select! {
                biased;
                () = self.broken() => false,
                sent = self.handle.send_stream(pieces) => sent.is_ok(),
            },
        };
    }

    fn count_stream(&mut self) {
        if !std::mem::replace(&mut self.has_stream, true) {
            self.handle.connection.state.lock().streams += 1;
            self.handle.connection.new_stream.notify_one();
        }
    }
}

impl Drop for Exchange {
    fn drop(&mut self) {
        let is_lost = !self.is_complete && self.recipient.as_ref().is_some_and(|it| it.is_lost());
        let mut state = self.handle.connection.state.lock();
        if is_lost {
            state.send(&Frame::Receipt(self.handle.id));
        } else if !self.is_complete && self.recipient.is_some() {
            // Only the other end knows whether it has sent more than this.
            state.send(&Frame::Credit(self.handle.id, self.last_credit));
            state.send(&Frame::Credit(self.handle.id, 0));
        }
        if !self.is_complete {
            self.handle.reset(&mut state);
        }
        state.streams -= usize::from(self.has_stream);
        let exchange = state.exchanges.remove(&self.handle.id);
        if state.is_retired {
            state.wake_writer();
        }
        // The request's body may still have a reader, which must not wait for ever.
        exchange.into_iter().for_each(|mut exchange| exchange.wake(Role::Reader));
    }
}

/// The pieces that the other end sends.
struct IncomingStream {
    handle: Handle,
    /// Room in the window that the sender has not yet been told of.
    unreported_credit: u32,
    /// The exchange lasts for as long as its response is being read.
    requester: Option<Exchange>,
    /// The confirmation that its recipient has been asked for.
    question: Option<BoxFuture<'static, Result<(), Broken>>>,
}

impl IncomingStream {
    /// Passes a request for confirmation on, and its answer back. The reader has sent on every piece
    /// that it has taken.
    fn consult_recipient(&mut self, context: &mut Context<'_>) {
        let Some(Exchange { recipient: Some(recipient), .. }) = &self.requester else { return };
        let Handle { connection, id } = &self.handle;
        let is_due = |it: &mut ExchangeState| it.pieces_before_question.take_if(|left| *left == 0);
        if connection.state.lock().exchanges.get_mut(id).and_then(is_due).is_some() {
            self.question = Some(recipient.confirm());
        }
        if let Some(Poll::Ready(answer)) = self.question.as_mut().map(|it| it.poll_unpin(context)) {
            self.question = None;
            if answer.is_ok() {
                connection.state.lock().send(&Frame::Wanted(*id));
            }
        }
    }
}

impl Drop for IncomingStream {
    fn drop(&mut self) {
        self.requester.iter_mut().for_each(|it| it.last_credit = self.unreported_credit);
        if let Some(exchange) =
            self.handle.connection.state.lock().exchanges.get_mut(&self.handle.id)
        {
            (exchange.pieces, exchange.is_unwanted) = (VecDeque::new(), true);
        }
    }
}

impl Stream for IncomingStream {
    type Item = Result<Piece, Broken>;

    fn poll_next(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Option<Self::Item>> {
        if self.unreported_credit >= WINDOW_BYTES / 2 {
            let credit = Frame::Credit(self.handle.id, std::mem::take(&mut self.unreported_credit));
            self.handle.connection.state.lock().send(&credit);
        }
        self.consult_recipient(context);
        let (mut is_last, mut must_ask, now) = (false, false, self.handle.connection.env.now());
        let next = self.handle.poll(Role::Reader, context, |exchange| {
            let has_more = !exchange.pieces.is_empty() || exchange.has_all_pieces;
            if has_more && exchange.wanted_until.is_some_and(|until| until <= now) {
                must_ask = exchange.queried_at.is_none();
                exchange.queried_at.get_or_insert(now);
                return None;
            }
            match &mut exchange.pieces_before_question {
                // The question has come since the recipient was consulted.
                Some(0) => {
                    context.waker().wake_by_ref();
                    return None;
                }
                Some(left) => *left -= 1,
                None => {}
            }
            let piece = exchange.pieces.pop_front();
            exchange.queued_bytes -= piece.as_ref().map_or(0, cost);
            is_last = exchange.has_all_pieces;
            (piece.is_some() || exchange.has_all_pieces).then_some(piece)
        });
        if must_ask {
            self.handle.connection.state.lock().send(&Frame::StillWanted(self.handle.id));
        }
        if let Poll::Ready(Ok(Some(piece))) = &next {
            self.unreported_credit += cost(piece) as u32;
        }
        if let Some(requester) = &mut self.requester {
            requester.is_complete |= is_last;
        }
        next.map(Result::transpose)
    }
}
