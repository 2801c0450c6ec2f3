//! Tells from TCP whether a command's output reaches a client that acknowledges none itself.

use std::sync::Arc;

use futures::future::BoxFuture;
use roost_peer::socket::tcp_info;
use roost_peer::{Broken, Recipient};
use tokio::time::{sleep, timeout};

use super::limit::Connection;
use crate::tuning::{ACK_CHECK_INTERVAL, CONFIRM_TIMEOUT};

/// The client of one request.
pub struct WatchedClient(pub Arc<Connection>);

impl Recipient for WatchedClient {
    fn confirm(&self) -> BoxFuture<'static, Result<(), Broken>> {
        let connection = self.0.clone();
        let info = move || connection.with_socket(tcp_info).flatten().ok_or(Broken);
        let acknowledged = async move {
            // hyper has yet to write the last piece that it was given.
            sleep(ACK_CHECK_INTERVAL).await;
            let written = written_bytes(&info()?);
            while info()?.tcpi_bytes_acked < written {
                sleep(ACK_CHECK_INTERVAL).await;
            }
            Ok(())
        };
        Box::pin(async { timeout(CONFIRM_TIMEOUT, acknowledged).await.unwrap_or(Err(Broken)) })
    }

    /// A client that closes its socket with something unread resets the connection.
    fn is_lost(&self) -> bool {
        self.0.with_socket(|socket| socket.peer_addr().is_err()) == Some(true)
    }
}

fn written_bytes(info: &libc::tcp_info) -> u64 {
    info.tcpi_bytes_sent.saturating_sub(info.tcpi_bytes_retrans)
        + u64::from(info.tcpi_notsent_bytes)
}

#[cfg(test)]
mod tests {
    use tokio::io::AsyncReadExt;
    use tokio::net::{TcpListener, TcpStream};

    use super::*;
    use crate::connection::Connections;

    async fn connect() -> (TcpStream, Arc<Connection>, WatchedClient) {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let client = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        let (stream, _) = listener.accept().await.unwrap();
        stream.writable().await.unwrap();
        let connection = Connections::new(1).admit(stream);
        let watched = WatchedClient(connection.clone());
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
