//! One persistent connection to a guest. In HTTP/1.1 it has no task of its own, and is driven by the
//! request that is using it.

use std::future::poll_fn;
use std::io;
use std::pin::Pin;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use bytes::{Buf, Bytes, BytesMut};
use futures::FutureExt;
use roost_agent::protocol::{CONFIRMATION, DOUBT, SWITCHED};
use roost_driver::Stream;
use roost_driver::panics::contain;
use roost_listener::guessing::Hearer;
use roost_peer::{Broken, Content, ContentStream, Piece};
use roost_types::Instant;
use tokio::io::AsyncWrite;
use tokio_util::task::AbortOnDropHandle;

use super::forward::Framing;
use super::guest_socket::Socket;
use super::http1::{Head, InvalidResponse, Rest};
use super::http2::{self, Http2};
use crate::tuning::{BODY_READ_BYTES, CLIENT_STALL_TIMEOUT, HALF_CLOSE_TIMEOUT, HEAD_READ_BYTES};

/// Why there is no response.
pub enum Failure {
    /// Not one byte was written.
    NotDelivered,
    /// The guest ended the connection before its response began.
    HungUp,
    /// The request was cut off at this end.
    Unanswered,
    InvalidResponse(InvalidResponse),
}

/// How an upload stands whose response has ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum UploadState {
    /// Its client is sending, or its guest has yet to take what has been sent.
    UnderWay,
    /// Its guest has all that has been sent, and its client has sent nothing lately.
    Silent,
    /// Its guest has taken all of it.
    Whole,
    /// It has broken or stalled, or its guest has hung up on it.
    Cut,
}

pub struct GuestConnection {
    pub opened: Instant,
    socket: Socket,
    input: BytesMut,
    /// What is still to come of the current response.
    rest: Rest,
    may_keep: bool,
    may_be_spoilt: bool,
    is_dated: bool,
    /// Whether the current response is a 2xx. Any other says that no more of the body is wanted.
    is_accepted: bool,
    is_tunnel: bool,
    /// The task that writes what could not be written at once, since a guest may respond before it
    /// has read everything. It returns whether the guest took all of it.
    upload: Option<AbortOnDropHandle<Result<bool, Broken>>>,
    is_upload_cut: bool,
    /// For how long it has not moved, since the response ended.
    still_for: Duration,
    http2: Option<Box<Http2>>,
}

impl GuestConnection {
    pub fn new(stream: Stream, opened: Instant) -> Self {
        let socket = Socket::new(stream);
        let (input, rest, still_for) = (BytesMut::new(), Rest::NOTHING, Duration::ZERO);
        Self {
            opened,
            socket,
            input,
            rest,
            may_keep: true,
            may_be_spoilt: false,
            is_dated: false,
            is_accepted: false,
            is_tunnel: false,
            upload: None,
            is_upload_cut: false,
            still_for,
            http2: None,
        }
    }

    /// Whether a careless server may be unfit for another request here. It may have left a body unread,
    /// or be about to close after an error without having said so.
    pub fn may_be_spoilt(&self) -> bool {
        self.may_be_spoilt
    }

    /// Whether its server has shown that it expects a connection to end with no request, as any kept one does.
    /// A few lines on a socket may say that they keep connections, but fail at the first empty one.
    pub fn bears_empty_connections(&self) -> bool {
        self.may_keep && self.is_dated
    }

    /// Returns a function that tells whether the guest has yet to read any of the current request.
    pub fn is_unread(&self) -> impl Fn() -> bool + use<> {
        let socket = self.socket.clone();
        move || socket.0.lock().is_unread()
    }

    /// Returns a function that resets it.
    pub fn resetter(&self) -> impl Fn() + use<> {
        let socket = self.socket.clone();
        move || socket.0.lock().reset()
    }

    /// Writes a request, to reach the guest `within` that time, and reads the head of its response.
    pub async fn send(
        &mut self,
        head: Bytes,
        framing: Framing,
        content: Content,
        within: Duration,
    ) -> Result<Head, Failure> {
        if framing == Framing::Http2 {
            return Box::pin(self.send_in_http2(head, content.into_stream(), within)).await;
        }
        if head.is_empty() {
            let head = Head::take(&mut SWITCHED.into(), false).ok().flatten();
            self.begin_tunnel(content.into_stream());
            return Ok(head.expect("it is a whole head"));
        }
        let is_for_head = head.starts_with(b"HEAD ");
        let (body, mut pieces) = match content {
            Content::Whole(body) => (body, None),
            Content::Stream(pieces) => (Bytes::new(), Some(pieces)),
        };
        let after_switch =
            pieces.take_if(|_| matches!(framing, Framing::WebSocket | Framing::Tunnel));
        let mut unsent = head.chain(body);
        self.socket.0.lock().deliver_within(within);
        self.begin(&mut unsent).await?;
        if unsent.has_remaining() || pieces.is_some() {
            self.socket.0.lock().set_unfinished(true);
            self.still_for = Duration::ZERO;
            self.spawn_upload(self.socket.clone().upload(unsent, framing, pieces));
        }
        let head = loop {
            let read = self.fill(HEAD_READ_BYTES).await.map_err(|Broken| Failure::Unanswered)?;
            if !matches!(read, Ok(1..)) {
                return Err(Failure::HungUp);
            }
            let taken = contain(|| Head::take(&mut self.input, is_for_head));
            let taken = taken.unwrap_or(Err(InvalidResponse::Malformed));
            if let Some(head) = taken.map_err(Failure::InvalidResponse)? {
                break head;
            }
        };
        (self.rest, self.may_keep, self.is_dated) = (head.rest, head.may_keep, head.is_dated);
        self.may_be_spoilt |= framing != Framing::Length(0) || head.status >= 400;
        self.is_accepted = (200..300).contains(&head.status);
        if !self.is_accepted && self.upload.is_some() {
            self.socket.0.lock().set_unfinished(false);
        }
        match after_switch.filter(|_| head.switches.is_some()) {
            Some(pieces) if framing == Framing::Tunnel => self.begin_tunnel(pieces),
            Some(pieces) => self.spawn_upload(self.socket.clone().relay_websocket(pieces)),
            None => {}
        }
        Ok(head)
    }

    /// From now on it is a 2xx that ends with the guest's data, and an upload that may outlast that.
    fn begin_tunnel(&mut self, pieces: ContentStream) {
        (self.rest, self.may_keep, self.is_tunnel) = (Rest::UntilClose, false, true);
        self.socket.0.lock().set_unfinished(true);
        self.spawn_upload(self.socket.clone().relay(pieces));
    }

    async fn send_in_http2(
        &mut self,
        head: Bytes,
        pieces: ContentStream,
        within: Duration,
    ) -> Result<Head, Failure> {
        self.socket.0.lock().deliver_within(within);
        let mut http2 = match self.http2.take() {
            Some(kept) => kept,
            None => Http2::start(self.socket.clone()).await.ok_or(Failure::NotDelivered)?,
        };
        let (mut response, body) = http2.begin(&head).ok_or(Failure::NotDelivered)?;
        self.spawn_upload(http2::upload(body, pieces));
        let response = poll_fn(|context| {
            self.poll_upload(context).map_err(|Broken| Failure::Unanswered)?;
            response.poll_unpin(context).map(|response| match response {
                Err(error) if error.is_io() => Err(Failure::HungUp),
                response => Ok(response),
            })
        });
        let head = http2.accept(response.await?).map_err(Failure::InvalidResponse)?;
        (self.rest, self.http2) = (head.rest, Some(http2));
        Ok(head)
    }

    fn poll_http2(&mut self, context: &mut Context<'_>) -> Poll<Result<Option<Piece>, Broken>> {
        self.poll_upload(context)?;
        let piece =
            ready!(self.http2.as_mut().ok_or(Broken)?.poll_piece(context)).map_err(|_| Broken)?;
        if !matches!(piece, Some(Piece::Data(_))) {
            self.rest = Rest::NOTHING;
        }
        Poll::Ready(Ok(piece))
    }

    /// Writes at least one byte, and then as many as the guest has room for.
    async fn begin(&mut self, unsent: &mut impl Buf) -> Result<(), Failure> {
        let length = unsent.remaining();
        let begun = poll_fn(|context| {
            // If the guest has hung up or sent something unasked, the request's effect would be in
            // doubt.
            if self.socket.poll_fill(context, &mut self.input, HEAD_READ_BYTES).is_ready() {
                return Poll::Ready(false);
            }
            match self.socket.poll_write_all(context, unsent) {
                Poll::Pending if unsent.remaining() == length => Poll::Pending,
                _ => Poll::Ready(unsent.remaining() < length),
            }
        });
        begun.await.then_some(()).ok_or(Failure::NotDelivered)
    }

    fn spawn_upload(
        &mut self,
        upload: impl Future<Output = Result<bool, Broken>> + Send + 'static,
    ) {
        self.upload = Some(AbortOnDropHandle::new(tokio::spawn(upload)));
    }

    /// Reads more, unless the client's side breaks first.
    async fn fill(&mut self, room: usize) -> Result<io::Result<usize>, Broken> {
        poll_fn(|context| {
            self.poll_upload(context)?;
            let read = self.socket.poll_fill(context, &mut self.input, room);
            // A stream or a WebSocket may be quiet for long, and there may be thousands.
            if read.is_pending() && room > HEAD_READ_BYTES {
                self.input = BytesMut::from(&self.input[..]);
            }
            read.map(Ok)
        })
        .await
    }

    fn poll_upload(&mut self, context: &mut Context<'_>) -> Result<(), Broken> {
        if let Some(Poll::Ready(ended)) = self.upload.as_mut().map(|it| it.poll_unpin(context)) {
            self.upload = None;
            self.is_upload_cut = !matches!(ended, Ok(Ok(true)));
            self.may_keep &= ended.unwrap_or(Err(Broken))?;
        }
        Ok(())
    }

    /// Whether the guest has accepted the request, and may not yet have taken all of its body.
    pub fn is_owed_body(&self) -> bool {
        // The queue is looked at last, since the upload may fill it just before it finishes.
        let is_writing = self.upload.as_ref().is_some_and(|upload| !upload.is_finished());
        self.is_tunnel || self.is_accepted && (is_writing || self.socket.queued_bytes() > 0)
    }

    /// Lets the upload go on after the response for a moment, and says how it then stands.
    ///
    /// A guest that has closed shows it only when it is sent something. So the end of its output
    /// ends nothing here.
    pub async fn follow_upload(&mut self) -> UploadState {
        self.socket.0.lock().mark_lasting();
        let before = self.socket.progress();
        let ended = poll_fn(|context| {
            let read = self.socket.poll_fill(context, &mut self.input, HEAD_READ_BYTES);
            // A guest that has only shut down its sending half still reads. One that has closed
            // answers the next byte with a reset.
            let is_sound = self.poll_upload(context).is_ok()
                && !self.is_upload_cut
                && matches!(read, Poll::Pending | Poll::Ready(Ok(0)));
            self.may_keep &= is_sound && read.is_pending();
            match (is_sound, &self.upload) {
                (false, _) => Poll::Ready(false),
                (true, Some(_)) => Poll::Pending,
                (true, None) => {
                    Pin::new(&mut *self.socket.0.lock()).poll_flush(context).map(|it| it.is_ok())
                }
            }
        });
        if let Ok(is_whole) = tokio::time::timeout(HALF_CLOSE_TIMEOUT, ended).await {
            return if is_whole { UploadState::Whole } else { UploadState::Cut };
        }
        let is_still = self.socket.progress() == before;
        self.still_for =
            if is_still { self.still_for + HALF_CLOSE_TIMEOUT } else { Duration::ZERO };
        if self.still_for >= CLIENT_STALL_TIMEOUT {
            self.may_keep = false;
            self.socket.0.lock().reset();
            return UploadState::Cut;
        }
        let has_all_so_far = is_still && self.socket.queued_bytes() == 0;
        if has_all_so_far { UploadState::Silent } else { UploadState::UnderWay }
    }

    /// The response's body, if all of it came with the head.
    pub fn take_whole(&mut self) -> Option<Bytes> {
        let Rest::Bytes(length) = self.rest else { return None };
        (length <= self.input.len() as u64).then(|| {
            self.rest = Rest::NOTHING;
            self.input.split_to(length as usize).freeze()
        })
    }

    /// The next piece of the response's body.
    pub async fn next(&mut self) -> Result<Option<Piece>, Broken> {
        if self.http2.is_some() {
            return poll_fn(|context| self.poll_http2(context)).await;
        }
        loop {
            let Ok(Ok(piece)) = contain(|| self.rest.take(&mut self.input)) else {
                return Err(Broken);
            };
            if piece.is_some() || self.is_done() {
                return Ok(piece);
            }
            if self.fill(BODY_READ_BYTES).await?.map_err(|_| Broken)? == 0 {
                if self.rest != Rest::UntilClose {
                    return Err(Broken);
                }
                (self.rest, self.may_keep) = (Rest::NOTHING, false);
                return Ok(None);
            }
        }
    }

    /// Whether all of the response has been taken.
    pub fn is_done(&self) -> bool {
        self.rest == Rest::NOTHING
    }

    /// The connection, if it is fit for another request.
    pub fn into_idle(mut self) -> Option<Self> {
        self.poll_upload(&mut Context::from_waker(std::task::Waker::noop())).ok()?;
        if self.input.capacity() > HEAD_READ_BYTES && self.input.is_empty() {
            self.input = BytesMut::new();
        }
        let is_clean = self.is_done() && self.upload.is_none() && self.input.is_empty();
        (is_clean && self.may_keep).then_some(self)
    }
}

impl Hearer for GuestConnection {
    fn send_doubt(&mut self) {
        if std::mem::take(&mut self.may_keep) {
            // The agent has read the whole request, so there is room.
            let _ = self.socket.write(&[DOUBT][..]).now_or_never();
        }
    }

    fn send_confirmation(&mut self, bytes: u64) {
        if self.may_keep {
            // Nothing may follow a part of one. The agent then doubts the rest by itself.
            let report = [&[CONFIRMATION][..], &bytes.to_be_bytes()].concat();
            self.may_keep = self.socket.write(&report[..]).now_or_never() == Some(true);
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::{StreamExt, stream};
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    use tokio::net::UnixStream;
    use tokio::time::sleep;

    use super::*;

    const OK: &[u8] = b"HTTP/1.1 200 OK\r\nContent-Length: 2\r\n\r\nhi";

    fn pair() -> (GuestConnection, UnixStream) {
        let (near, far) = UnixStream::pair().unwrap();
        (GuestConnection::new(Box::new(near), Instant::default()), far)
    }

    fn streamed(pieces: &[&'static str]) -> Content {
        let pieces: Vec<_> = pieces.iter().map(|text| Ok(Piece::Data((*text).into()))).collect();
        Content::Stream(stream::iter(pieces).boxed())
    }

    async fn send(
        connection: &mut GuestConnection,
        framing: Framing,
        content: Content,
    ) -> Result<Head, Failure> {
        connection.send("head ".into(), framing, content, Duration::MAX).await
    }

    #[tokio::test]
    async fn a_body_cannot_end_early_or_run_over() {
        let (mut connection, mut guest) = pair();
        let expected = b"head 1\r\na\r\n2\r\nbc\r\n0\r\n\r\n";
        let mut seen = expected.map(|_| 0);
        let (sent, ()) = tokio::join!(
            send(&mut connection, Framing::Chunked, streamed(&["a", "", "bc"])),
            async {
                guest.read_exact(&mut seen).await.unwrap();
                guest.write_all(OK).await.unwrap();
            }
        );
        assert!(sent.is_ok() && seen == *expected && connection.take_whole().unwrap() == "hi");

        let mut connection = connection.into_idle().unwrap();
        let sent = send(&mut connection, Framing::Length(2), streamed(&["a", "bc"])).await;
        assert!(matches!(sent, Err(Failure::Unanswered)));
        drop(connection);
        let mut seen = String::new();
        guest.read_to_string(&mut seen).await.unwrap();
        assert_eq!(seen, "head a");
    }

    #[tokio::test]
    async fn a_response_is_read_though_the_guest_reads_no_more_and_is_the_connections_last() {
        let (mut connection, mut guest) = pair();
        let body = Content::Whole(vec![0; 16 << 20].into());
        let (sent, ()) =
            tokio::join!(send(&mut connection, Framing::Length(16 << 20), body), async {
                guest.read_u8().await.unwrap();
                guest.write_all(OK).await.unwrap();
            });
        assert!(
            sent.is_ok() && connection.take_whole().is_some() && connection.into_idle().is_none()
        );
    }

    /// The guest accepts a body and ends its output, and the client `pauses` before each byte.
    /// Returns whether all were written, and how the upload stood after each moment.
    async fn upload_after_the_guests_end(pauses: Vec<Duration>) -> (bool, Vec<UploadState>) {
        let (mut connection, mut guest) = pair();
        let framing = Framing::Length(pauses.len() as u64);
        let bytes = stream::iter(pauses).then(sleep).map(|()| Ok(Piece::Data("x".into())));
        let (sent, ()) =
            tokio::join!(send(&mut connection, framing, Content::Stream(bytes.boxed())), async {
                guest.read_u8().await.unwrap();
                guest.write_all(OK).await.unwrap();
                guest.shutdown().await.unwrap();
            });
        assert!(sent.is_ok() && connection.take_whole().is_some());
        tokio::time::pause();
        let mut states = Vec::new();
        while !matches!(states.last(), Some(UploadState::Whole | UploadState::Cut)) {
            states.push(connection.follow_upload().await);
        }
        (states.last() == Some(&UploadState::Whole), states)
    }

    #[tokio::test]
    async fn an_upload_whose_client_stays_silent_soon_holds_nothing_up_and_is_ended_in_a_minute() {
        let (is_whole, states) = upload_after_the_guests_end(vec![10 * CLIENT_STALL_TIMEOUT]).await;
        assert_eq!((is_whole, states[0]), (false, UploadState::Silent));
        assert_eq!(HALF_CLOSE_TIMEOUT * states.len() as u32, CLIENT_STALL_TIMEOUT);
    }

    #[tokio::test]
    async fn a_guest_that_has_ended_its_output_gets_an_upload_that_keeps_moving() {
        let (is_whole, states) =
            upload_after_the_guests_end(vec![HALF_CLOSE_TIMEOUT / 2; 200]).await;
        assert!(is_whole && !states.contains(&UploadState::Silent));
    }

    #[tokio::test]
    async fn a_guest_that_has_ended_its_output_gets_an_upload_that_pauses() {
        let (is_whole, _) = upload_after_the_guests_end(vec![CLIENT_STALL_TIMEOUT / 2; 5]).await;
        assert!(is_whole, "it was cut short");
    }

    #[tokio::test]
    async fn a_response_that_waits_for_its_guest_keeps_only_what_is_unparsed() {
        let (mut connection, mut guest) = pair();
        connection.rest = Rest::ChunkLine;
        guest.write_all(b"2\r\nhi\r\n3\r").await.unwrap();
        assert!(matches!(connection.next().await, Ok(Some(Piece::Data(bytes))) if bytes == "hi"));
        assert!(connection.next().now_or_never().is_none());
        assert!(connection.input.capacity() < 100);
        guest.write_all(b"\nyou").await.unwrap();
        assert!(matches!(connection.next().await, Ok(Some(Piece::Data(bytes))) if bytes == "you"));
    }

    #[tokio::test]
    async fn an_agent_hears_confirmations_until_a_doubt_and_nothing_after_it() {
        let (near, mut agent) = UnixStream::pair().unwrap();
        near.writable().await.unwrap();
        let mut connection = GuestConnection::new(Box::new(near), Instant::default());
        for bytes in [3, 4] {
            connection.send_confirmation(bytes);
            connection.send_doubt();
        }
        drop(connection);
        let mut heard = Vec::new();
        agent.read_to_end(&mut heard).await.unwrap();
        assert_eq!(heard, [&[CONFIRMATION][..], &3u64.to_be_bytes(), &[DOUBT]].concat());
    }

    #[tokio::test]
    async fn what_a_guest_says_out_of_turn_is_nobodys_answer() {
        let (mut connection, mut guest) = pair();
        guest.write_all(OK).await.unwrap();
        tokio::time::sleep(Duration::from_millis(1)).await;
        let sent = send(&mut connection, Framing::Length(0), Content::Whole(Bytes::new())).await;
        assert!(matches!(sent, Err(Failure::NotDelivered)));
    }
}
