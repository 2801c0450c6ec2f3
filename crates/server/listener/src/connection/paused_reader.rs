//! Keeps the connection of a client that has a token, and is alive but reads nothing.
//!
//! Linux ends a connection whose data has waited for a minute, whether its client has vanished or
//! merely has no room. So that timeout is lifted for as long as the client answers window probes.
//! The limits on connections and on unread responses still apply.

use std::convert::Infallible;
use std::sync::{Arc, Weak};
use std::time::Duration;

use roost_peer::socket::tcp_info;
use rustix::net::sockopt::set_tcp_user_timeout;

use super::limit::Connection;

/// Watches one connection, and puts its timeout back when it is dropped.
pub struct PausedReader {
    connection: Weak<Connection>,
    timeout_ms: u32,
    interval: Duration,
    is_lifted: bool,
}

impl PausedReader {
    /// The `interval` of the checks must be well under the socket's `timeout_ms`.
    pub fn new(connection: &Arc<Connection>, timeout_ms: u32, interval: Duration) -> Self {
        Self { connection: Arc::downgrade(connection), timeout_ms, interval, is_lifted: false }
    }

    /// Watches while the connection is being served.
    pub async fn watch(&mut self) -> Infallible {
        loop {
            tokio::time::sleep(self.interval).await;
            self.check();
        }
    }

    /// Watches until the kernel has sent the rest of the last response.
    pub async fn finish(&mut self) {
        while self.check() {
            tokio::time::sleep(self.interval).await;
        }
    }

    /// Watches a WebSocket, which other tasks serve, until they are done with it.
    pub async fn watch_until_closed(mut self) {
        while self.connection.strong_count() > 0 {
            self.check();
            tokio::time::sleep(self.interval).await;
        }
    }

    /// Lifts the timeout or puts it back, and says whether anything is still to be sent.
    fn check(&mut self) -> bool {
        let Some(connection) = self.connection.upgrade().filter(|it| !it.is_anonymous()) else {
            return false;
        };
        let Some(info) = connection.with_socket(tcp_info).flatten() else { return false };
        let has_unsent = info.tcpi_notsent_bytes > 0 && !connection.is_reset();
        // With nothing in flight, only a lack of room holds data back. One probe may be on its way.
        let has_no_room = (has_unsent && info.tcpi_unacked == 0) || info.tcpi_snd_wnd == 0;
        self.set_lifted(has_no_room && info.tcpi_probes <= 1);
        has_unsent
    }

    fn set_lifted(&mut self, is_lifted: bool) {
        if std::mem::replace(&mut self.is_lifted, is_lifted) != is_lifted
            && let Some(connection) = self.connection.upgrade()
        {
            let timeout_ms = if is_lifted { 0 } else { self.timeout_ms };
            connection.with_socket(|socket| set_tcp_user_timeout(socket, timeout_ms));
        }
    }
}

impl Drop for PausedReader {
    fn drop(&mut self) {
        self.set_lifted(false);
    }
}

#[cfg(test)]
mod tests {
    use http::Extensions;
    use tokio::net::{TcpListener, TcpStream};
    use tokio::time::{sleep, timeout};

    use super::*;
    use crate::connection::Connections;
    use crate::connection::limit::tests::Caller;

    const TIMEOUT_MS: u32 = 2000;

    /// Whether a connection whose client reads nothing outlasts its timeout.
    async fn survives(caller: Caller, vanishes: bool) -> bool {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let client = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        let (stream, _) = listener.accept().await.unwrap();
        set_tcp_user_timeout(&stream, TIMEOUT_MS).unwrap();
        stream.writable().await.unwrap();
        while stream.try_write(&[0; 1 << 16]).is_ok() {}
        let (connection, mut request) = (Connections::new(1).admit(stream), Extensions::new());
        connection.attach(&mut request);
        Connection::attribute(&request, &caller, || None);
        let mut reader = PausedReader::new(&connection, TIMEOUT_MS, Duration::from_millis(50));
        drop(timeout(Duration::from_millis(500), reader.watch()).await);
        if vanishes {
            let drop_all = [socket2::SockFilter::new(libc::BPF_RET as u16, 0, 0, 0)];
            socket2::SockRef::from(&client).attach_filter(&drop_all).unwrap();
        }
        let ended = async {
            reader.finish().await;
            while !connection.is_reset() {
                sleep(Duration::from_millis(50)).await;
            }
        };
        let is_doomed = vanishes || caller == Caller::Stranger;
        timeout(Duration::from_secs(if is_doomed { 60 } else { 6 }), ended).await.is_err()
    }

    #[tokio::test]
    async fn only_a_client_that_has_a_token_and_is_alive_may_read_nothing_for_long() {
        let survivors = tokio::join!(
            survives(Caller::Operator, false),
            survives(Caller::Operator, true),
            survives(Caller::Stranger, false),
        );
        assert_eq!(survivors, (true, false, false));
    }
}
