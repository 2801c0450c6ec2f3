//! A connection from the host, and what it shows about the fate of a command's output.

use std::io::{self, IoSlice};
use std::os::fd::RawFd;
use std::pin::Pin;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::task::{Context, Poll, ready};

use http::{HeaderMap, HeaderValue};
use http_body_util::BodyExt;
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;

use crate::commands::{Progress, Reset};
use crate::intake::Intake;
use crate::protocol::{
    CONFIRMATION, CONFIRMS_AT_CLOSE, CONFIRMS_HEADER, DOUBT, HEARS_DOUBT_HEADER,
};
use crate::server::Answer;

/// What the calls on a connection share with its socket.
#[derive(Default)]
pub struct Connection {
    pub reset: Reset,
    /// What has come of the host's next report, from a command's stream until the next request.
    report: Mutex<Option<Vec<u8>>>,
    written_bytes: AtomicU64,
}

impl Connection {
    /// The request has been read to its end, and is answered with a command's output.
    pub fn begin_stream(&self, request: &HeaderMap, mut answer: Answer) -> Answer {
        *self.report.lock() = Some(Vec::new());
        answer.headers_mut().insert(HEARS_DOUBT_HEADER, HeaderValue::from_static("1"));
        let Some(offer) = request.get(CONFIRMS_HEADER) else { return answer };
        if offer == CONFIRMS_AT_CLOSE {
            self.reset.expect_last_confirmation();
        }
        answer.headers_mut().insert(CONFIRMS_HEADER, HeaderValue::from_static("1"));
        let (reset, mut sent_bytes) = (self.reset.clone(), 0);
        answer.map(|body| {
            let counted = body.map_frame(move |frame| {
                sent_bytes += frame.data_ref().map_or(0, |data| data.len() as u64);
                reset.expect_confirmation(sent_bytes);
                frame
            });
            counted.boxed_unsync()
        })
    }

    /// Acts on the host's reports at the start of `bytes`, and says how many bytes those were.
    fn take_reports(&self, bytes: &[u8]) -> usize {
        let mut expected = self.report.lock();
        let Some(report) = &mut *expected else { return 0 };
        for (taken, &byte) in bytes.iter().enumerate() {
            report.push(byte);
            match report[..] {
                [DOUBT] => self.reset.set(),
                [CONFIRMATION, ref count @ ..] => match count.try_into() {
                    Ok(count) => self.reset.confirm(u64::from_be_bytes(count)),
                    Err(_) => continue,
                },
                _ => {
                    *expected = None;
                    return taken;
                }
            }
            report.clear();
        }
        bytes.len()
    }

    /// How far the host has got with what was written to `socket`, which is this connection's.
    #[allow(unsafe_code)]
    pub fn progress(&self, socket: RawFd) -> Progress {
        let (written, mut queued) = (self.written_bytes.load(Relaxed), 0 as libc::c_int);
        // SAFETY: The call only writes one integer, to `queued`.
        unsafe { libc::ioctl(socket, libc::TIOCOUTQ, &raw mut queued) };
        Progress { written, acknowledged: written.saturating_sub(queued as u64) }
    }
}

/// A socket that takes each [`DOUBT`] and [`CONFIRMATION`] out of what the host sends.
pub struct Socket<'a>(pub &'a mut TcpStream, pub &'a Connection, pub &'a Intake);

impl AsyncRead for Socket<'_> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        loop {
            let (before, most) = (buffer.filled().len(), self.2.read_bytes());
            ready!(Pin::new(&mut (&mut *self.0).take(most as u64)).poll_read(context, buffer))?;
            let read = &mut buffer.filled_mut()[before..];
            let taken = self.1.take_reports(read);
            let left = read.len() - taken;
            if taken > 0 {
                read.copy_within(taken.., 0);
                buffer.set_filled(before + left);
            }
            if taken == 0 || left > 0 {
                return Poll::Ready(Ok(()));
            }
        }
    }
}

impl AsyncWrite for Socket<'_> {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        let bytes = ready!(Pin::new(&mut *self.0).poll_write_vectored(context, slices))?;
        self.1.written_bytes.fetch_add(bytes as u64, Relaxed);
        Poll::Ready(Ok(bytes))
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut *self.0).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut *self.0).poll_shutdown(context)
    }
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;
    use futures::FutureExt;
    use futures::future::pending;
    use http_body_util::Full;
    use tokio::io::AsyncWriteExt;
    use tokio::net::TcpListener;

    use super::*;
    use crate::tuning::{DELIVERY_TIME, MAX_READ_BYTES, PIECES_PER_CALL};

    /// A connection that has sent an answer of three bytes, some time ago.
    async fn answered(is_offered: bool) -> Connection {
        let (connection, mut request) = (Connection::default(), HeaderMap::new());
        if is_offered {
            request.insert(CONFIRMS_HEADER, HeaderValue::from_static("1"));
        }
        let body = Full::new(Bytes::from("abc")).map_err(|never| match never {});
        let answer = connection.begin_stream(&request, Answer::new(body.boxed_unsync()));
        assert_eq!(answer.headers().contains_key(CONFIRMS_HEADER), is_offered);
        answer.into_body().collect().await.unwrap();
        tokio::time::sleep(DELIVERY_TIME).await;
        connection
    }

    #[tokio::test(start_paused = true)]
    async fn a_close_leaves_in_doubt_what_is_unconfirmed_unless_the_host_is_an_older_one() {
        for (offer, confirmed, is_in_doubt) in
            [(CONFIRMS_AT_CLOSE, 2, true), (CONFIRMS_AT_CLOSE, 3, false), ("1", 2, false)]
        {
            let (connection, mut request) = (Connection::default(), HeaderMap::new());
            request.insert(CONFIRMS_HEADER, HeaderValue::from_static(offer));
            let body = Full::new(Bytes::from("abc")).map_err(|never| match never {});
            let answer = connection.begin_stream(&request, Answer::new(body.boxed_unsync()));
            answer.into_body().collect().await.unwrap();
            connection.take_reports(&confirmation(confirmed));
            connection.reset.close();
            assert_eq!(connection.reset.get().is_some(), is_in_doubt, "{offer}, {confirmed}");
        }
    }

    fn confirmation(bytes: u64) -> Vec<u8> {
        [&[CONFIRMATION][..], &bytes.to_be_bytes()].concat()
    }

    #[tokio::test(start_paused = true)]
    async fn an_older_host_is_not_expected_to_confirm_and_can_still_doubt() {
        let connection = answered(false).await;
        assert!(connection.reset.get().is_none());
        assert_eq!(connection.take_reports(&[DOUBT]), 1);
        assert!(connection.reset.get().is_some());
    }

    #[tokio::test(start_paused = true)]
    async fn an_answer_is_in_doubt_until_all_of_it_is_confirmed_however_that_is_split() {
        let connection = answered(true).await;
        for byte in [confirmation(2), confirmation(3)].concat() {
            assert!(connection.reset.get().is_some());
            assert_eq!(connection.take_reports(&[byte]), 1);
        }
        assert!(connection.reset.get().is_none());
    }

    #[tokio::test]
    async fn the_more_calls_are_receiving_the_less_each_reads_at_a_time() {
        let (connection, intake) = (Connection::default(), Intake::new(16 << 20));
        let mut calls = Vec::from_iter((0..64).map(|_| Box::pin(intake.count(pending::<()>()))));
        assert!(calls.iter_mut().all(|call| call.now_or_never().is_none()));
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let mut host = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        let (mut stream, _) = listener.accept().await.unwrap();
        host.write_all(&[1; 30_000]).await.unwrap();
        let mut socket = Socket(&mut stream, &connection, &intake);
        let length = socket.read(&mut vec![0; 1 << 20]).await.unwrap();
        assert!(length > 0 && 64 * PIECES_PER_CALL * length <= 16 << 20, "{length}");
        drop(calls);
        assert_eq!(intake.read_bytes(), MAX_READ_BYTES);
    }

    #[tokio::test(start_paused = true)]
    async fn a_request_that_follows_a_confirmation_is_read_whole() {
        let connection = answered(true).await;
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let mut host = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        let (mut stream, _) = listener.accept().await.unwrap();
        let intake = Intake::default();
        let mut socket = Socket(&mut stream, &connection, &intake);
        let request = [b'P', DOUBT, CONFIRMATION];
        host.write_all(&[&confirmation(3)[..], &request].concat()).await.unwrap();
        let mut read = [0; 64];
        let length = socket.read(&mut read).await.unwrap();
        assert_eq!(read[..length], request);
        host.write_all(&[DOUBT]).await.unwrap();
        assert_eq!(socket.read_u8().await.unwrap(), DOUBT);
        assert!(connection.reset.get().is_none());
    }
}
