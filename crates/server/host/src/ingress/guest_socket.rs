//! The stream under a connection to a guest, and the ways in which a request's body is written to it.

use std::future::poll_fn;
use std::io::{self, IoSlice};
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::task::{Context, Poll, ready};

use bytes::{Buf, Bytes, BytesMut};
use futures::{StreamExt, TryStreamExt};
use parking_lot::Mutex;
use roost_driver::Stream;
use roost_peer::{Broken, ContentStream, Piece};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, ReadBuf};

use super::forward::Framing;
use crate::tuning::{HALF_CLOSE_TIMEOUT, TUNNEL_READ_BYTES};

/// The stream, for a reader and a writer that may be two tasks.
#[derive(Clone)]
pub struct Socket(pub Arc<Mutex<Stream>>, Arc<Traffic>);

#[derive(Default)]
struct Traffic {
    writes: AtomicUsize,
    /// What follows the end of a tunnel's data. Its next piece says that the client has closed.
    after_end: Mutex<Option<ContentStream>>,
    /// Whether the client has closed its tunnel. The guest's data ends there, and the rest is discarded.
    has_no_reader: AtomicBool,
}

impl Traffic {
    fn poll_has_no_reader(&self, context: &mut Context<'_>) -> bool {
        let mut after_end = self.after_end.lock();
        if let Some(Poll::Ready(next)) = after_end.as_mut().map(|it| it.poll_next_unpin(context)) {
            *after_end = None;
            self.has_no_reader.store(matches!(next, Some(Ok(_))), Relaxed);
        }
        self.has_no_reader.load(Relaxed)
    }
}

impl Socket {
    pub fn new(stream: Stream) -> Self {
        Self(Arc::new(Mutex::new(stream)), Arc::default())
    }

    pub fn queued_bytes(&self) -> usize {
        self.0.lock().queued_bytes()
    }

    /// Changes whenever something is written, or the guest takes something.
    pub fn progress(&self) -> (usize, usize) {
        (self.1.writes.load(Relaxed), self.queued_bytes())
    }

    pub fn poll_fill(
        &self,
        context: &mut Context<'_>,
        input: &mut BytesMut,
        room: usize,
    ) -> Poll<io::Result<usize>> {
        if input.capacity() - input.len() < room / 2 {
            input.reserve(room);
        }
        let (has_no_reader, mut stream) = (self.1.poll_has_no_reader(context), self.0.lock());
        if !has_no_reader {
            return pin!(stream.read_buf(input)).poll(context);
        }
        let mut discarded = [0; TUNNEL_READ_BYTES];
        while let Poll::Ready(1..) = pin!(stream.read(&mut discarded)).poll(context)? {}
        Poll::Ready(Ok(0))
    }

    /// Writes until nothing is left.
    pub fn poll_write_all(
        &self,
        context: &mut Context<'_>,
        unsent: &mut impl Buf,
    ) -> Poll<io::Result<()>> {
        let mut stream = self.0.lock();
        while unsent.has_remaining() {
            let mut slices = [IoSlice::new(&[]); 3];
            let count = unsent.chunks_vectored(&mut slices);
            match ready!(Pin::new(&mut *stream).poll_write_vectored(context, &slices[..count]))? {
                0 => return Poll::Ready(Err(io::ErrorKind::WriteZero.into())),
                written => unsent.advance(written),
            }
            self.1.writes.fetch_add(1, Relaxed);
        }
        Poll::Ready(Ok(()))
    }

    /// Returns false if the guest takes no more. There may still be a response to read.
    pub async fn write(&self, mut unsent: impl Buf) -> bool {
        poll_fn(|context| self.poll_write_all(context, &mut unsent)).await.is_ok()
    }

    pub async fn upload(
        self,
        unsent: impl Buf,
        framing: Framing,
        pieces: Option<ContentStream>,
    ) -> Result<bool, Broken> {
        let is_whole = match (self.write(unsent).await, pieces, framing) {
            (true, Some(pieces), Framing::Length(length)) => {
                self.write_exactly(pieces, length).await?
            }
            (true, Some(pieces), _) => self.write_chunks(pieces).await?,
            (is_written, ..) => is_written,
        };
        if is_whole {
            self.0.lock().set_unfinished(false);
        }
        Ok(is_whole)
    }

    /// Whatever the stream holds, the guest gets no byte more than the head has promised it.
    async fn write_exactly(
        &self,
        mut pieces: ContentStream,
        mut left: u64,
    ) -> Result<bool, Broken> {
        while left > 0 {
            let Some(Piece::Data(bytes)) = pieces.try_next().await? else { return Err(Broken) };
            left = left.checked_sub(bytes.len() as u64).ok_or(Broken)?;
            if !self.write(bytes).await {
                return Ok(false);
            }
        }
        Ok(true)
    }

    async fn write_chunks(&self, mut pieces: ContentStream) -> Result<bool, Broken> {
        let trailers = loop {
            match pieces.try_next().await? {
                // An empty chunk would be the last.
                Some(Piece::Data(bytes)) if bytes.is_empty() => {}
                Some(Piece::Data(bytes)) => {
                    let line = format!("{:x}\r\n", bytes.len());
                    if !self.write(Buf::chain(line.as_bytes(), bytes).chain(&b"\r\n"[..])).await {
                        return Ok(false);
                    }
                }
                Some(Piece::Trailers(trailers)) => break trailers,
                None => break Bytes::from_static(b"\r\n"),
            }
        };
        Ok(self.write(Buf::chain(&b"0\r\n"[..], trailers)).await)
    }

    /// Writes `pieces` as they are, and then shuts down the sending half. Returns whether all were written.
    pub async fn relay(mut self, mut pieces: ContentStream) -> Result<bool, Broken> {
        self.0.lock().mark_lasting();
        let end = loop {
            match pieces.try_next().await? {
                Some(Piece::Data(bytes)) => {
                    if !self.write(bytes).await {
                        return Ok(false);
                    }
                }
                end => break end,
            }
        };
        self.0.lock().set_unfinished(false);
        drop(poll_fn(|context| Pin::new(&mut self).poll_shutdown(context)).await);
        *self.1.after_end.lock() = end.map(|_| pieces);
        Ok(true)
    }

    pub async fn relay_websocket(self, pieces: ContentStream) -> Result<bool, Broken> {
        self.relay(pieces).await?;
        // The guest may send its last messages, but may not keep itself awake by never closing.
        tokio::time::sleep(HALF_CLOSE_TIMEOUT).await;
        Err(Broken)
    }
}

impl AsyncRead for Socket {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        Pin::new(&mut *self.0.lock()).poll_read(context, buffer)
    }
}

impl AsyncWrite for Socket {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut *self.0.lock()).poll_write(context, bytes)
    }

    /// Nothing is buffered here, and the stream's own flush would wait for the guest's acknowledgement.
    fn poll_flush(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut *self.0.lock()).poll_shutdown(context)
    }
}
