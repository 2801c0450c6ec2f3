//! A client of one host: its API, and every machine's address through it.
//!
//! It never retries by itself, and it tells a request that was never sent from one that got no
//! answer, because a checker must know which requests may have had an effect.

mod answer;
mod api;
pub mod probe;
mod request;
mod socket;
mod tls;

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
pub use http::{Method, StatusCode};
use http_body_util::{BodyExt, Full, Limited};
use hyper::client::conn::http1::{self, SendRequest};
use hyper::upgrade::OnUpgrade;
use hyper_util::rt::TokioIo;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::TcpStream;
use tokio::time::{Instant, timeout_at};

pub use answer::{Answer, RoostError, Wake};
pub use api::{
    BucketStats, CallError, HostView, Hosts, Machine, MachinePage, Metrics, NewMachine, Replica,
    Token,
};
pub use request::Request;
use socket::WeakSocket;
pub use socket::{Arrival, Socket};
pub use tls::Tls;

/// Roost answers within 10 s; the rest is room for a busy machine.
const DEFAULT_TIMEOUT: Duration = Duration::from_secs(30);
const MAX_IDLE_CONNECTIONS: usize = 256;
const MAX_ANSWER_BYTES: usize = 1 << 30;

struct Connection {
    sender: SendRequest<Full<Bytes>>,
    socket: WeakSocket,
}

/// A connection that no longer speaks HTTP.
pub type Upgraded = TokioIo<hyper::upgrade::Upgraded>;

/// Why there is no [`Answer`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Failure {
    /// Not a byte of the request left, so it had no effect.
    #[error("never sent: {0}")]
    NeverSent(String),
    /// The request may have arrived, and may yet have an effect.
    #[error("no answer: {0}")]
    NoAnswer(String),
}

impl Failure {
    /// Whether the failure is the client's own, because it has as many connections as it may.
    pub fn is_for_want_of_descriptors(&self) -> bool {
        *self == Self::NeverSent(describe(&std::io::Error::from(rustix::io::Errno::MFILE)))
    }
}

/// One request sent once, and what came of it.
#[derive(Clone, Copy, Debug)]
pub struct Attempt<'a> {
    /// The host that it was sent to.
    pub entry: SocketAddr,
    /// What was sent.
    pub request: &'a Request,
    /// The time just before the first byte left.
    pub sent: std::time::Instant,
    /// The time just after the last byte came, or the client gave up.
    pub done: std::time::Instant,
    /// What came back.
    pub outcome: &'a Result<Answer, Failure>,
}

/// What an attempt gives besides its answer.
#[derive(Default)]
pub struct AttemptExtras {
    /// The time that passed before there was a connection to send on.
    pub connecting: Duration,
    /// After [`Failure::NoAnswer`], the socket that the request was written to, still open.
    pub unanswered: Option<Socket>,
    upgrade: Option<OnUpgrade>,
}

/// Sees every [`Attempt`] that runs to its end, on the task that made it; so it should be quick.
pub type Observer = Arc<dyn Fn(Attempt<'_>) + Send + Sync>;

/// Talks HTTP/1.1 to one address. Clones share their kept connections.
#[derive(Clone)]
pub struct Client {
    addr: SocketAddr,
    tls: Option<Arc<Tls>>,
    token: Option<Arc<str>>,
    domain: Arc<str>,
    timeout: Duration,
    resets: bool,
    observer: Option<Observer>,
    idle: Arc<Mutex<Vec<Connection>>>,
}

impl Client {
    /// A client with no token, for the domain `localhost`. It connects when first used.
    pub fn new(addr: SocketAddr) -> Self {
        let (idle, observer) = (Arc::default(), None);
        Self {
            addr,
            tls: None,
            token: None,
            domain: "localhost".into(),
            timeout: DEFAULT_TIMEOUT,
            resets: false,
            observer,
            idle,
        }
    }

    /// Speaks HTTPS, on connections of its own.
    pub fn with_tls(&self, tls: Tls) -> Self {
        Self { tls: Some(tls.into()), idle: Arc::default(), ..self.clone() }
    }

    /// How it speaks HTTPS, if it does.
    pub fn tls(&self) -> Option<&Tls> {
        self.tls.as_deref()
    }

    /// Presents this token: as a bearer to the API, and in `Roost-Token` to machines.
    pub fn with_token(&self, token: &str) -> Self {
        Self { token: Some(token.into()), ..self.clone() }
    }

    /// The token that it presents.
    pub fn token(&self) -> Option<&str> {
        self.token.as_deref()
    }

    /// Presents no token.
    pub fn without_token(&self) -> Self {
        Self { token: None, ..self.clone() }
    }

    /// Addresses machines under this domain.
    pub fn with_domain(&self, domain: &str) -> Self {
        Self { domain: domain.into(), ..self.clone() }
    }

    /// Gives up on a request after this long.
    pub fn with_timeout(&self, timeout: Duration) -> Self {
        Self { timeout, ..self.clone() }
    }

    /// Resets the connections that it makes, rather than close them. After a close the kernel goes
    /// on sending, so a request that was given up could arrive minutes later.
    pub fn with_resets(&self) -> Self {
        Self { resets: true, ..self.clone() }
    }

    /// Shows everything sent and received to this observer.
    pub fn with_observer(&self, observer: Observer) -> Self {
        Self { observer: Some(observer), ..self.clone() }
    }

    /// Uses the kept connections of another client of the same address.
    pub fn with_connections_of(&self, other: &Self) -> Self {
        debug_assert_eq!(self.addr, other.addr);
        Self { idle: other.idle.clone(), ..self.clone() }
    }

    /// Closes the kept connections, but for the one that was used last.
    pub fn close_spares(&self) {
        let mut idle = self.idle.lock();
        let spares = idle.len().saturating_sub(1);
        idle.drain(..spares);
    }

    /// Where it connects.
    pub fn addr(&self) -> SocketAddr {
        self.addr
    }

    /// Sends a request once and reads its whole answer, whatever the status.
    pub async fn send(&self, request: &Request) -> Result<Answer, Failure> {
        self.send_with_extras(request).await.0
    }

    /// Like [`Client::send`], and also tells of the connection.
    pub async fn send_with_extras(
        &self,
        request: &Request,
    ) -> (Result<Answer, Failure>, AttemptExtras) {
        let mut extras = AttemptExtras::default();
        (self.attempt(request, &mut extras).await, extras)
    }

    /// Sends a request that asks for another protocol, and gives the connection if that is granted.
    pub async fn upgrade(&self, request: &Request) -> Option<(Answer, Upgraded)> {
        let mut extras = AttemptExtras::default();
        let answer = self.attempt(request, &mut extras).await.ok()?;
        Some((answer, TokioIo::new(extras.upgrade?.await.ok()?)))
    }

    async fn attempt(
        &self,
        request: &Request,
        extras: &mut AttemptExtras,
    ) -> Result<Answer, Failure> {
        let sent = std::time::Instant::now();
        let outcome = self.exchange(request, extras).await;
        extras.unanswered.take_if(|_| !matches!(outcome, Err(Failure::NoAnswer(_))));
        if let Some(observer) = &self.observer {
            let done = std::time::Instant::now();
            observer(Attempt { entry: self.addr, request, sent, done, outcome: &outcome });
        }
        outcome
    }

    async fn exchange(
        &self,
        request: &Request,
        extras: &mut AttemptExtras,
    ) -> Result<Answer, Failure> {
        let began = Instant::now();
        let deadline = began + self.timeout;
        let mut message = request
            .encode(self.addr, &self.domain, self.token.as_deref())
            .map_err(|error| Failure::NeverSent(error.to_string()))?;
        loop {
            let (mut connection, kept) = timeout_at(deadline, self.connection())
                .await
                .map_err(|_| Failure::NeverSent("timed out connecting".into()))??;
            extras.connecting = began.elapsed();
            extras.unanswered = connection.socket.upgrade();
            let sent = timeout_at(deadline, connection.sender.try_send_request(message)).await;
            match sent.map_err(|_| Failure::NoAnswer("timed out".into()))? {
                Ok(mut response) => {
                    extras.upgrade = response.extensions_mut().remove();
                    return self.read(response, connection, deadline).await;
                }
                Err(mut error) => match error.take_message() {
                    // A kept connection had closed, and hyper wrote nothing to it.
                    Some(unsent) if kept => message = unsent,
                    Some(_) => return Err(Failure::NeverSent(describe(&error.into_error()))),
                    None => return Err(Failure::NoAnswer(describe(&error.into_error()))),
                },
            }
        }
    }

    async fn read(
        &self,
        response: http::Response<hyper::body::Incoming>,
        connection: Connection,
        deadline: Instant,
    ) -> Result<Answer, Failure> {
        let (head, body) = response.into_parts();
        let body = timeout_at(deadline, Limited::new(body, MAX_ANSWER_BYTES).collect())
            .await
            .map_err(|_| Failure::NoAnswer("timed out in the body".into()))?
            .map_err(|error| Failure::NoAnswer(describe(&*error)))?;
        let mut idle = self.idle.lock();
        if idle.len() < MAX_IDLE_CONNECTIONS {
            idle.push(connection);
        }
        Ok(Answer { status: head.status, headers: head.headers, body: body.to_bytes() })
    }

    /// The most recently used connection, or a new one; and whether it was a kept one.
    async fn connection(&self) -> Result<(Connection, bool), Failure> {
        loop {
            let Some(mut kept) = self.idle.lock().pop() else { break };
            if kept.sender.ready().await.is_ok() {
                return Ok((kept, true));
            }
        }
        let unsent = |error: &dyn std::error::Error| Failure::NeverSent(describe(error));
        let stream = TcpStream::connect(self.addr).await.map_err(|error| unsent(&error))?;
        stream.set_nodelay(true).map_err(|error| unsent(&error))?;
        if self.resets {
            stream.set_zero_linger().map_err(|error| unsent(&error))?;
        }
        let stream = Socket::new(stream);
        let socket = stream.downgrade();
        let sender = match &self.tls {
            None => speak_http(stream).await,
            Some(tls) => {
                speak_http(Box::pin(tls.connect(stream)).await.map_err(|e| unsent(&e))?).await
            }
        };
        Ok((Connection { sender: sender.map_err(|error| unsent(&error))?, socket }, false))
    }
}

async fn speak_http(
    stream: impl AsyncRead + AsyncWrite + Send + Unpin + 'static,
) -> hyper::Result<SendRequest<Full<Bytes>>> {
    let (connection, driver) = http1::handshake(TokioIo::new(stream)).await?;
    tokio::spawn(driver.with_upgrades());
    Ok(connection)
}

/// hyper keeps the telling part of an error in its source.
fn describe(error: &dyn std::error::Error) -> String {
    match error.source() {
        Some(source) => format!("{error}: {source}"),
        None => error.to_string(),
    }
}

#[cfg(test)]
mod tests {
    use std::io::{Read, Write};
    use std::net::TcpListener;

    use super::*;

    #[tokio::test]
    async fn a_request_that_is_given_up_can_be_taken_back_from_the_kernel() {
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let client = Client::new(listener.local_addr().unwrap()).with_resets();
        let request = Request::machine("vole", Method::POST, "/count");
        let (mut stream, _) = tokio::select! {
            _ = client.send(&request) => panic!("nobody has answered"),
            accepted = async {
                let accepted = listener.accept().await.unwrap();
                accepted.0.peek(&mut [0]).await.unwrap();
                accepted
            } => accepted,
        };
        let end = tokio::io::copy(&mut stream, &mut tokio::io::sink()).await;
        // After a FIN, the reset shows only as the socket's error.
        let give_up = Instant::now() + DEFAULT_TIMEOUT;
        while end.is_ok() && stream.take_error().unwrap().is_none() {
            assert!(Instant::now() < give_up, "it was only closed");
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    }

    #[tokio::test]
    async fn tells_an_answer_from_no_answer_from_never_sent() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let client = Client::new(listener.local_addr().unwrap()).with_token("t");
        let server = std::thread::spawn(move || {
            // One connection only: the second request must reuse it.
            let (mut stream, _) = listener.accept().unwrap();
            let mut buffer = [0; 1024];
            let length = stream.read(&mut buffer).unwrap();
            let first = String::from_utf8_lossy(&buffer[..length]).into_owned();
            let answer = b"HTTP/1.1 200 OK\r\nRoost-Epoch: 3\r\nContent-Length: 2\r\n\r\nhi";
            stream.write_all(answer).unwrap();
            assert!(stream.read(&mut buffer).unwrap() > 0);
            first
        });
        let request = Request::machine("vole", Method::GET, "/");
        let answer = client.send(&request).await.unwrap();
        assert_eq!((answer.epoch(), &answer.body[..]), (Some(3), &b"hi"[..]));
        assert!(matches!(client.send(&request).await, Err(Failure::NoAnswer(_))));
        let first = server.join().unwrap();
        assert!(first.contains("host: vole.localhost") && first.contains("roost-token: t"));
        assert!(matches!(client.send(&request).await, Err(Failure::NeverSent(_))));
    }
}
