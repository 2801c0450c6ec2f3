//! Tells from TCP whether a command's output reaches a client that acknowledges none itself.
//!
//! In HTTP/2 the connection outlives a stream, and so TCP also acknowledges what came after the client
//! had left. There a PING behind each piece shows which came first.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use bytes::{Buf, Bytes};
use futures::future::BoxFuture;
use parking_lot::Mutex;
use roost_peer::socket::tcp_info;
use roost_peer::{Broken, Recipient};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::time::{sleep, timeout};

use crate::Pings;
use crate::connection::Connection;
use crate::tuning::{ACK_CHECK_INTERVAL, CONFIRM_TIMEOUT};

/// The client of one request.
#[derive(Clone)]
pub struct WatchedClient {
    connection: Arc<Connection>,
    pieces: Arc<Mutex<Pieces>>,
    pings: Option<Arc<Pings>>,
}

/// The pieces of a response's body that hyper has been given.
#[derive(Clone, Copy, Default)]
pub struct Pieces {
    given: u64,
    /// How many are in the socket. In HTTP/2 a piece may wait for a window, while other streams flow.
    flushed: u64,
    /// How far into the connection the flush went that had the last of those.
    end_bytes: u64,
    /// The number of the PING behind the last that hyper has read.
    ping: Option<u64>,
}

/// Has an entry for each piece that hyper has read to its end, and that is not yet in the socket.
pub type Unflushed = Vec<Arc<Mutex<Pieces>>>;

/// A piece as hyper is given it. One that is dropped unread, with its stream, never counts as flushed.
pub struct WatchedPiece {
    bytes: Bytes,
    client: Option<WatchedClient>,
    _expected: Option<Arc<()>>,
}

impl WatchedPiece {
    pub fn new(bytes: Bytes, client: Option<&WatchedClient>) -> Self {
        let client = client.filter(|_| !bytes.is_empty()).cloned();
        client.iter().for_each(|it| it.pieces.lock().given += 1);
        let _expected = client.as_ref().and_then(|it| Some(it.pings.as_ref()?.expect_piece()));
        Self { bytes, client, _expected }
    }
}

impl Buf for WatchedPiece {
    fn remaining(&self) -> usize {
        self.bytes.len()
    }

    fn chunk(&self) -> &[u8] {
        &self.bytes
    }

    fn advance(&mut self, count: usize) {
        self.bytes.advance(count);
        if let Some(client) = self.client.take_if(|_| self.bytes.is_empty()) {
            client.pieces.lock().ping = client.pings.map(|pings| pings.follow_piece());
            client.connection.unflushed.lock().push(client.pieces);
        }
    }
}

/// A client's stream, above TLS if it has that, which notes where in the connection each piece ends.
/// hyper flushes it only after it has written all that it has read of any piece.
pub struct WatchedStream<I> {
    io: I,
    connection: Arc<Connection>,
    /// The pieces of the flush that is under way.
    flushing: Unflushed,
}

impl<I: AsyncWrite + Unpin> WatchedStream<I> {
    pub fn new(io: I, connection: Arc<Connection>) -> Self {
        Self { io, connection, flushing: Vec::new() }
    }

    fn poll_finish_flush(&mut self, cx: &mut Context) -> Poll<io::Result<()>> {
        ready!(Pin::new(&mut self.io).poll_flush(cx))?;
        if !self.flushing.is_empty() {
            let info = self.connection.with_socket(tcp_info).flatten();
            for pieces in std::mem::take(&mut self.flushing) {
                let mut pieces = pieces.lock();
                pieces.flushed += 1;
                pieces.end_bytes = info.as_ref().map_or(pieces.end_bytes, written_bytes);
            }
        }
        Poll::Ready(Ok(()))
    }
}

impl<I: AsyncRead + Unpin> AsyncRead for WatchedStream<I> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        cx: &mut Context,
        buffer: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        Pin::new(&mut self.io).poll_read(cx, buffer)
    }
}

impl<I: AsyncWrite + Unpin> AsyncWrite for WatchedStream<I> {
    fn poll_write(self: Pin<&mut Self>, cx: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(cx, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        cx: &mut Context,
        slices: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        // Another stream could keep the buffer of TLS from ever being empty.
        if !self.flushing.is_empty() {
            ready!(self.poll_finish_flush(cx))?;
        }
        Pin::new(&mut self.io).poll_write_vectored(cx, slices)
    }

    fn is_write_vectored(&self) -> bool {
        self.io.is_write_vectored()
    }

    fn poll_flush(self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        let this = self.get_mut();
        this.flushing.append(&mut this.connection.unflushed.lock());
        this.poll_finish_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.io).poll_shutdown(cx)
    }
}

impl WatchedClient {
    /// Watches one stream of output on this connection, which has `pings` if it is in HTTP/2.
    pub fn new(connection: Arc<Connection>, pings: Option<Arc<Pings>>) -> Self {
        Self { connection, pieces: Arc::default(), pings }
    }

    fn tcp_info(&self) -> Option<libc::tcp_info> {
        self.connection.with_socket(tcp_info).flatten()
    }
}

impl Recipient for WatchedClient {
    fn confirm(&self) -> BoxFuture<'static, Result<(), Broken>> {
        let client = self.clone();
        let acknowledged = async move {
            // hyper has yet to write the last piece that it was given, or the body's end.
            sleep(ACK_CHECK_INTERVAL).await;
            let given = client.pieces.lock().given;
            while client.pieces.lock().flushed < given {
                sleep(ACK_CHECK_INTERVAL).await;
            }
            let written = written_bytes(&client.tcp_info().ok_or(Broken)?);
            while client.tcp_info().ok_or(Broken)?.tcpi_bytes_acked < written {
                sleep(ACK_CHECK_INTERVAL).await;
            }
            Ok(())
        };
        Box::pin(async { timeout(CONFIRM_TIMEOUT, acknowledged).await.unwrap_or(Err(Broken)) })
    }

    /// A client that closes its socket with something unread resets the connection. Any other way of
    /// leaving acknowledges all that its computer has by then, so it will never read the rest.
    fn is_lost(&self) -> bool {
        let Pieces { given, flushed, end_bytes, ping } = *self.pieces.lock();
        flushed < given
            || self.pings.as_ref().zip(ping).is_some_and(|(pings, ping)| pings.has_crossed(ping))
            || self.connection.with_socket(|socket| socket.peer_addr().is_err()) == Some(true)
            || self.tcp_info().is_some_and(|info| info.tcpi_bytes_acked < end_bytes)
    }
}

fn written_bytes(info: &libc::tcp_info) -> u64 {
    info.tcpi_bytes_sent.saturating_sub(info.tcpi_bytes_retrans)
        + u64::from(info.tcpi_notsent_bytes)
}

#[cfg(test)]
mod tests {
    use std::convert::Infallible;
    use std::future::pending;

    use futures::{FutureExt, StreamExt, stream};
    use http::Response;
    use http_body::Frame;
    use http_body_util::{BodyExt, StreamBody};
    use tokio::io::{AsyncReadExt, AsyncWriteExt, duplex, sink};
    use tokio::net::{TcpListener, TcpStream};
    use tokio_util::io::InspectWriter;

    use super::*;
    use crate::body::{boxed, whole};
    use crate::connection::{Connections, RECEIVE_BUFFERS, SEND_BUFFERS};
    use crate::http2_tests::{PREFACE, frame};
    use crate::idle::ClientState;
    use crate::meter::Meter;
    use crate::{pings, protocols};

    async fn connect() -> (TcpStream, Arc<Connection>, WatchedClient) {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let client = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        let (stream, _) = listener.accept().await.unwrap();
        stream.writable().await.unwrap();
        let connection = Connections::new(1).admit(stream);
        let watched = WatchedClient::new(connection.clone(), None);
        (client, connection, watched)
    }

    fn send(connection: &Connection) {
        connection.with_socket(|socket| socket.try_write(b"x").unwrap());
    }

    #[tokio::test]
    async fn output_is_confirmed_only_if_the_clients_computer_has_acknowledged_it() {
        let (client, connection, watched) = connect().await;
        send(&connection);
        while watched.confirm().await.is_err() {}
        let drop_all = [socket2::SockFilter::new(libc::BPF_RET as u16, 0, 0, 0)];
        socket2::SockRef::from(&client).attach_filter(&drop_all).unwrap();
        send(&connection);
        watched.confirm().await.unwrap_err();
    }

    /// A piece of one byte, as hyper gets it.
    async fn piece(watched: &WatchedClient) -> WatchedPiece {
        let mut body = SEND_BUFFERS.open_account().track(Response::new(whole("x"))).into_body();
        body.report_to(Some(watched.clone()));
        body.frame().await.unwrap().unwrap().into_data().ok().unwrap()
    }

    /// Does with a piece what hyper does once there is a window for it.
    async fn write(connection: &Arc<Connection>, mut piece: WatchedPiece) {
        piece.advance(1);
        send(connection);
        WatchedStream::new(sink(), connection.clone()).flush().await.unwrap();
    }

    #[tokio::test]
    async fn a_piece_that_waits_for_a_window_is_not_confirmed_though_other_streams_flow() {
        let (_client, connection, watched) = connect().await;
        let waiting = piece(&watched).await;
        send(&connection);
        watched.confirm().await.unwrap_err();
        write(&connection, waiting).await;
        while watched.confirm().await.is_err() {}
    }

    #[tokio::test]
    async fn a_client_is_lost_if_its_own_output_is_on_its_way_and_not_if_another_streams_is() {
        let (client, connection, watched) = connect().await;
        write(&connection, piece(&watched).await).await;
        while watched.confirm().await.is_err() {}
        let drop_all = [socket2::SockFilter::new(libc::BPF_RET as u16, 0, 0, 0)];
        socket2::SockRef::from(&client).attach_filter(&drop_all).unwrap();
        send(&connection);
        assert!(!watched.is_lost());
        write(&connection, piece(&watched).await).await;
        assert!(watched.is_lost());
    }

    #[tokio::test]
    async fn a_client_is_lost_if_it_has_only_what_has_overtaken_its_output() {
        for is_written in [false, true] {
            let (client, connection, watched) = connect().await;
            let overtaken = piece(&watched).await;
            send(&connection);
            while WatchedClient::new(connection.clone(), None).confirm().await.is_err() {}
            let drop_all = [socket2::SockFilter::new(libc::BPF_RET as u16, 0, 0, 0)];
            socket2::SockRef::from(&client).attach_filter(&drop_all).unwrap();
            if is_written {
                write(&connection, overtaken).await;
            } else {
                drop(overtaken);
                WatchedStream::new(sink(), connection.clone()).flush().await.unwrap();
            }
            assert!(watched.is_lost(), "{is_written}");
        }
    }

    /// Serves one line in HTTP/2, which TCP acknowledges. Its client then sends these `frames` together.
    async fn is_lost_after(line: Bytes, frames: &[&[u8]]) -> bool {
        let (_client, connection, _) = connect().await;
        let (mut far, near) = duplex(64 << 10);
        let (wrote, mut writes) = tokio::sync::mpsc::unbounded_channel();
        let near = InspectWriter::new(near, move |bytes| drop(wrote.send(bytes.to_vec())));
        let stream = WatchedStream::new(near, connection.clone());
        let meter = Meter::new(&RECEIVE_BUFFERS.open_account(), SEND_BUFFERS.open_account());
        let (made, mut watched) = tokio::sync::mpsc::unbounded_channel();
        let expected = [&line[..], pings::FRAME].concat();
        let respond = move |request: http::Request<_>| {
            let client =
                WatchedClient::new(connection.clone(), request.extensions().get().cloned());
            made.send(client.clone()).unwrap();
            let lines = stream::iter([Ok::<_, Infallible>(Frame::data(line.clone()))]);
            let body = boxed(StreamBody::new(lines.chain(stream::pending())));
            let mut response = SEND_BUFFERS.open_account().track(Response::new(body));
            response.body_mut().report_to(Some(client));
            async { Ok(response) }
        };
        tokio::spawn(protocols::serve(stream, meter, ClientState::default, respond, pending()));
        let start = frame(1, 5, 1, b"\x83\x86\x04\x16/process.Process/Start\x01\x01x");
        far.write_all(&[PREFACE, &start].concat()).await.unwrap();
        let one_write = async { while !writes.recv().await.unwrap().ends_with(&expected) {} };
        timeout(CONFIRM_TIMEOUT, one_write).await.expect("no PING was written with the line");
        far.write_all(&frames.concat()).await.unwrap();
        let watched = watched.recv().await.unwrap();
        while watched.confirm().await.is_err() {}
        watched.is_lost()
    }

    #[tokio::test(start_paused = true)]
    async fn output_that_crosses_the_reset_of_its_stream_is_in_doubt_and_no_other() {
        let (reset, answer) = (frame(3, 0, 1, &[0, 0, 0, 8]), frame(6, 1, 0, b"any more"));
        // hyper copies a short piece, and writes a long one from where it is.
        for line in ["short".to_owned(), "long".repeat(2000)].map(Bytes::from) {
            assert!(is_lost_after(line.clone(), &[&reset, &answer]).await, "it is skipped");
            assert!(!is_lost_after(line, &[&answer, &reset]).await, "it comes twice");
        }
    }

    /// In HTTP/2 the connection goes on, and so do its acknowledgements. So without a PING, what crosses
    /// a client's reset of its stream looks like what that client has read.
    #[tokio::test]
    async fn all_output_is_in_doubt_that_comes_after_its_host_has_read_that_the_client_left() {
        const RST_STREAM: &[u8] = b"\0\0\x04\x03\0\0\0\0\x01\0\0\0\x08";
        let (mut client, connection, watched) = connect().await;
        let late = piece(&watched).await;
        client.write_all(RST_STREAM).await.unwrap();
        write(&connection, late).await;
        while watched.confirm().await.is_err() {}
        assert!(!watched.is_lost(), "a client that has all that was sent would get it again");
        // hyper reads the reset, and drops the next piece with its stream.
        drop(piece(&watched).await);
        send(&connection);
        WatchedStream::new(sink(), connection.clone()).flush().await.unwrap();
        watched.confirm().await.unwrap_err();
        assert!(watched.is_lost());
    }

    /// The buffer stands for that of TLS, before a socket that is full.
    #[tokio::test]
    async fn a_piece_is_flushed_before_more_is_put_behind_it() {
        let ((_client, connection, watched), (near, mut far)) = (connect().await, duplex(1));
        let mut stream = WatchedStream::new(tokio::io::BufWriter::new(near), connection);
        stream.write_all(b"-").await.unwrap();
        stream.write_all_buf(&mut piece(&watched).await).await.unwrap();
        assert!(stream.flush().now_or_never().is_none());
        assert!(watched.is_lost());
        far.read_u8().await.unwrap();
        stream.write_all(b"of another stream").await.unwrap();
        assert!(!watched.is_lost());
    }

    #[tokio::test]
    async fn a_client_that_leaves_is_lost_only_if_it_has_not_read_everything() {
        for has_read in [true, false] {
            let (mut client, connection, watched) = connect().await;
            send(&connection);
            client.peek(&mut [0]).await.unwrap();
            if has_read {
                client.read_u8().await.unwrap();
            }
            drop(client);
            let end = |cx: &mut std::task::Context| {
                connection.poll_read(cx, |it, cx| it.poll_read_ready(cx))
            };
            std::future::poll_fn(end).await.unwrap();
            assert_eq!(watched.is_lost(), !has_read);
        }
    }
}
