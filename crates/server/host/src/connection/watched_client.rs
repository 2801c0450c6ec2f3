//! Tells from TCP whether a command's output reaches a client that acknowledges none itself.

use std::sync::Arc;

use futures::future::BoxFuture;
use parking_lot::Mutex;
use roost_peer::socket::tcp_info;
use roost_peer::{Broken, Recipient};
use tokio::time::{sleep, timeout};

use super::limit::Connection;
use crate::tuning::{ACK_CHECK_INTERVAL, CONFIRM_TIMEOUT};

/// The client of one request.
#[derive(Clone)]
pub struct WatchedClient {
    connection: Arc<Connection>,
    pieces: Arc<Mutex<Pieces>>,
}

/// The pieces of the response's body that hyper has been given.
#[derive(Clone, Copy, Default)]
struct Pieces {
    given: u64,
    /// How many it has let go of. In HTTP/2 it keeps a piece until the client has a window for all of it.
    released: u64,
    /// How far into the connection the last piece ends, at least. Framing and other streams add to that.
    min_end_bytes: u64,
}

/// Marks a piece as unwritten until this is dropped.
pub struct Unwritten(Arc<Mutex<Pieces>>);

impl Drop for Unwritten {
    fn drop(&mut self) {
        self.0.lock().released += 1;
    }
}

impl WatchedClient {
    pub fn new(connection: Arc<Connection>) -> Self {
        Self { connection, pieces: Arc::default() }
    }

    /// Notes that hyper is about to be given a piece of so many `bytes`, which must own the result.
    pub fn note_piece(&self, bytes: usize) -> Unwritten {
        let written = self.tcp_info().map_or(0, |info| written_bytes(&info));
        let mut pieces = self.pieces.lock();
        pieces.given += 1;
        pieces.min_end_bytes = pieces.min_end_bytes.max(written) + bytes as u64;
        Unwritten(self.pieces.clone())
    }

    fn tcp_info(&self) -> Option<libc::tcp_info> {
        self.connection.with_socket(tcp_info).flatten()
    }
}

impl Recipient for WatchedClient {
    fn confirm(&self) -> BoxFuture<'static, Result<(), Broken>> {
        let client = self.clone();
        let acknowledged = async move {
            // hyper has yet to write the last piece that it was given.
            sleep(ACK_CHECK_INTERVAL).await;
            let Pieces { given, mut released, min_end_bytes } = *client.pieces.lock();
            while released < given {
                // It lets go of a short piece just before it writes that, so the sleep comes last.
                released = client.pieces.lock().released;
                sleep(ACK_CHECK_INTERVAL).await;
            }
            let written = written_bytes(&client.tcp_info().ok_or(Broken)?).max(min_end_bytes);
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
        let min_end_bytes = self.pieces.lock().min_end_bytes;
        self.connection.with_socket(|socket| socket.peer_addr().is_err()) == Some(true)
            || self.tcp_info().is_some_and(|info| info.tcpi_bytes_acked < min_end_bytes)
    }
}

fn written_bytes(info: &libc::tcp_info) -> u64 {
    info.tcpi_bytes_sent.saturating_sub(info.tcpi_bytes_retrans)
        + u64::from(info.tcpi_notsent_bytes)
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;
    use http::Response;
    use http_body_util::BodyExt;
    use tokio::io::AsyncReadExt;
    use tokio::net::{TcpListener, TcpStream};

    use super::*;
    use crate::body::whole;
    use crate::connection::{Connections, SEND_BUFFERS};

    async fn connect() -> (TcpStream, Arc<Connection>, WatchedClient) {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let client = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        let (stream, _) = listener.accept().await.unwrap();
        stream.writable().await.unwrap();
        let connection = Connections::new(1).admit(stream);
        let watched = WatchedClient::new(connection.clone());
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
    async fn piece(watched: &WatchedClient) -> Bytes {
        let mut body = SEND_BUFFERS.open_account().track(Response::new(whole("x"))).into_body();
        body.report_to(Some(watched.clone()));
        body.frame().await.unwrap().unwrap().into_data().unwrap()
    }

    #[tokio::test]
    async fn a_piece_that_waits_for_a_window_is_not_confirmed_though_other_streams_flow() {
        let (_client, connection, watched) = connect().await;
        let waiting = piece(&watched).await;
        send(&connection);
        watched.confirm().await.unwrap_err();
        drop(waiting);
        while watched.confirm().await.is_err() {}
    }

    #[tokio::test]
    async fn a_client_is_lost_if_its_own_output_is_on_its_way_and_not_if_another_streams_is() {
        let (client, connection, watched) = connect().await;
        drop(piece(&watched).await);
        send(&connection);
        while watched.confirm().await.is_err() {}
        let drop_all = [socket2::SockFilter::new(libc::BPF_RET as u16, 0, 0, 0)];
        socket2::SockRef::from(&client).attach_filter(&drop_all).unwrap();
        send(&connection);
        assert!(!watched.is_lost());
        drop(piece(&watched).await);
        send(&connection);
        assert!(watched.is_lost());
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
