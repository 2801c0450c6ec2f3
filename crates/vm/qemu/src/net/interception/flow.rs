//! One direction of an intercepted connection: its bytes, and the way in which they end.

use std::future::{pending, poll_fn};
use std::io;
use std::pin::Pin;
use std::task::{Context, Poll};

use bytes::{Buf, BytesMut};
use parking_lot::Mutex;
use tokio::io::{AsyncBufRead, AsyncWrite, DuplexStream};
use tokio_rustls::TlsStream;

use crate::tuning::MAX_INTERCEPTED_HEAD_BYTES;

type Tls = TlsStream<DuplexStream>;

/// The TLS with one side, which both directions use.
pub type End = Mutex<Tls>;

/// Reads from one side, and writes to the other.
pub struct Flow<'a> {
    from: &'a End,
    to: &'a End,
    /// What has been read, and neither passed on nor dropped.
    pub held: BytesMut,
    /// How the data has ended, once it has. Only TLS's `close_notify` is a success.
    ending: Option<Result<(), io::ErrorKind>>,
}

pub fn malformed(why: &'static str) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, why)
}

impl<'a> Flow<'a> {
    pub fn new(from: &'a End, to: &'a End) -> Self {
        Self { from, to, held: BytesMut::new(), ending: None }
    }

    /// Whether `count` bytes are held, or come before the end. Nothing is lost if this is cancelled.
    pub async fn has(&mut self, count: usize) -> bool {
        // Bytes that are held already take no I/O, which would give other tasks their turn.
        tokio::task::coop::consume_budget().await;
        while self.held.len() < count && self.ending.is_none() {
            poll_fn(|context| self.poll_read(context)).await;
        }
        self.held.len() >= count
    }

    fn poll_read(&mut self, context: &mut Context<'_>) -> Poll<()> {
        let mut from = self.from.lock();
        match std::task::ready!(Pin::new(&mut *from).poll_fill_buf(context)) {
            Ok(bytes @ [_, ..]) => {
                let count = bytes.len();
                self.held.extend_from_slice(bytes);
                Pin::new(&mut *from).consume(count);
            }
            end => self.ending = Some(end.map(drop).map_err(|error| error.kind())),
        }
        Poll::Ready(())
    }

    /// The next `count` bytes, which stay held.
    pub async fn peek(&mut self, count: usize) -> io::Result<&[u8]> {
        self.has(count).await;
        self.held.get(..count).ok_or(io::ErrorKind::UnexpectedEof.into())
    }

    /// The line that begins `at` the held bytes, without its ending, and where the next one begins.
    pub async fn peek_line(&mut self, at: usize) -> io::Result<(&[u8], usize)> {
        let mut searched = at;
        while searched < MAX_INTERCEPTED_HEAD_BYTES {
            self.peek(searched + 1).await?;
            let until = self.held.len().min(MAX_INTERCEPTED_HEAD_BYTES);
            if let Some(found) = memchr::memchr(b'\n', &self.held[searched..until]) {
                let line = &self.held[at..searched + found];
                return Ok((line.strip_suffix(b"\r").unwrap_or(line), searched + found + 1));
            }
            searched = until;
        }
        Err(malformed("its request's head is too long"))
    }

    /// Passes the next `count` bytes on as they come.
    pub async fn pass(&mut self, count: u64) -> io::Result<()> {
        self.consume(count, true).await
    }

    /// Drops the next `count` bytes.
    pub async fn skip(&mut self, count: u64) -> io::Result<()> {
        self.consume(count, false).await
    }

    async fn consume(&mut self, mut count: u64, is_passed: bool) -> io::Result<()> {
        while count > 0 {
            self.peek(1).await?;
            let length = count.min(self.held.len() as u64) as usize;
            if is_passed {
                self.send(&self.held[..length]).await;
            }
            self.held.advance(length);
            count -= length as u64;
        }
        Ok(())
    }

    /// Passes on all that is yet to come, and then its end.
    pub async fn pass_rest(&mut self) -> io::Result<()> {
        let _ = self.pass(u64::MAX).await;
        self.end().await
    }

    /// Writes bytes in place of some that were read.
    pub async fn send(&self, mut bytes: &[u8]) {
        while !bytes.is_empty() {
            let count = self.write(|to, context| to.poll_write(context, bytes)).await;
            bytes = &bytes[count..];
        }
        self.write(Tls::poll_flush).await;
    }

    /// Ends the data as its sender did, since the receiver may judge by that whether it is whole.
    pub async fn end(&self) -> io::Result<()> {
        let bare = |to: Pin<&mut Tls>, context: &mut Context<'_>| {
            Pin::new(to.get_mut().get_mut().0).poll_shutdown(context)
        };
        match self.ending {
            None | Some(Ok(())) => self.write(Tls::poll_shutdown).await,
            Some(Err(io::ErrorKind::UnexpectedEof)) => self.write(bare).await,
            // That was an alert or a spoilt record, and a close might pass for a success.
            Some(Err(_)) => return Err(io::ErrorKind::ConnectionAborted.into()),
        }
        Ok(())
    }

    /// A write fails only if that side has broken off. The relay then resets the other, once it has
    /// had what came before, so this direction just stops.
    async fn write<T>(
        &self,
        mut poll: impl FnMut(Pin<&mut Tls>, &mut Context<'_>) -> Poll<io::Result<T>>,
    ) -> T {
        match poll_fn(|context| poll(Pin::new(&mut *self.to.lock()), context)).await {
            Ok(done) => done,
            Err(_) => pending().await,
        }
    }
}
