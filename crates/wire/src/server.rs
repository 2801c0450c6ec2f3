//! The receiving half of the peer network.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use http::{Request, Response, StatusCode};
use http_body_util::{BodyExt, Limited};
use hyper::body::Incoming;
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper::upgrade::OnUpgrade;
use hyper_util::rt::TokioIo;
use roost_model::CallError::{self, NotDelivered, Unanswered};
use roost_model::{Env, Instant, Service};
use tokio::io::AsyncWriteExt;
use tokio::net::{TcpListener, TcpStream, UdpSocket};
use tokio::sync::{Semaphore, oneshot};
use tokio_rustls::{TlsAcceptor, server::TlsStream};

use crate::client::{MAX_CALL_BYTES, count_dropped};
use crate::envelope::{Envelope, PROTOCOL_VERSION, Purpose, Receipt};
use crate::link::MAX_BUFFER_BYTES;
use crate::{Body, Keys, Parcel, Wire, boxed, socket, whole};

const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(2);
/// Past this many the oldest handshake is dropped, so that silent strangers cannot lock peers out.
const MAX_HANDSHAKES: usize = 1024;
const MAX_CONNECTIONS: usize = 32_768;
const MAX_CALLS: usize = 8192;
const RECEIVE_BUFFER_BYTES: usize = 4 << 20;
/// How many free TCP ports are tried in search of one whose UDP twin is free too.
const MAX_BIND_ATTEMPTS: usize = 16;

/// What a host does with whatever its peers send. Deadlines are on its own clock, and not yet past.
pub trait Handler: Send + Sync + 'static {
    /// A datagram has arrived.
    fn on_datagram(&self, datagram: &[u8]);

    /// Answers a call. The future is run to its end, even if the caller goes away.
    fn on_call(
        &self,
        service: Service,
        request: Bytes,
        deadline: Instant,
    ) -> impl Future<Output = Bytes> + Send;

    /// Answers a client's request. The sender holds a streamed body back until it is first read.
    fn on_forward(
        &self,
        request: Request<Incoming>,
        deadline: Instant,
    ) -> impl Future<Output = Response<Body>> + Send;
}

/// A host's peer port, TCP and UDP.
pub struct PeerPort {
    wire: Arc<Wire>,
    address: SocketAddr,
    tls: TlsAcceptor,
    tcp: TcpListener,
    udp: UdpSocket,
}

impl PeerPort {
    /// Listens on `listen`, for a host that the others know by `advertise` if that differs.
    pub fn bind(
        env: Env,
        keys: &Keys,
        listen: SocketAddr,
        advertise: Option<SocketAddr>,
    ) -> io::Result<Self> {
        let attempts = if listen.port() == 0 { MAX_BIND_ATTEMPTS } else { 1 };
        let (tcp, udp) = (1..attempts)
            .fold(bind_both(listen), |bound, _| bound.or_else(|_| bind_both(listen)))?;
        udp.set_nonblocking(true)?;
        rustix::net::sockopt::set_socket_recv_buffer_size(&udp, RECEIVE_BUFFER_BYTES)?;
        let address = advertise.unwrap_or(tcp.local_addr()?);
        let wire = Arc::new(Wire::new(env, keys, udp.try_clone()?, address));
        let tls = keys.server_config().into();
        Ok(Self { wire, address, tls, tcp, udp: UdpSocket::from_std(udp)? })
    }

    /// The address that other hosts know this one by.
    pub fn address(&self) -> SocketAddr {
        self.address
    }

    /// The way out.
    pub fn wire(&self) -> Arc<Wire> {
        self.wire.clone()
    }

    /// Hands what arrives to `handler`, for ever.
    pub async fn serve<H: Handler>(self, handler: Arc<H>) {
        for kind in ["datagram", "replay", "handshake"] {
            metrics::counter!("roost_peer_dropped_total", "kind" => kind).increment(0);
        }
        let server = Arc::new(Server {
            wire: self.wire,
            tls: self.tls,
            handler,
            connections: Semaphore::new(MAX_CONNECTIONS),
            calls: Arc::new(Semaphore::new(MAX_CALLS)),
        });
        tokio::join!(server.receive_datagrams(self.udp), server.accept_connections(self.tcp));
    }
}

fn bind_both(address: SocketAddr) -> io::Result<(TcpListener, std::net::UdpSocket)> {
    let tcp = socket::listen(address)?;
    let udp = std::net::UdpSocket::bind(tcp.local_addr()?)?;
    Ok((tcp, udp))
}

struct Server<H> {
    wire: Arc<Wire>,
    tls: TlsAcceptor,
    handler: Arc<H>,
    connections: Semaphore,
    calls: Arc<Semaphore>,
}

impl<H: Handler> Server<H> {
    async fn receive_datagrams(&self, socket: UdpSocket) {
        let mut buffer = [0; 1500];
        loop {
            if let Ok(length) = socket.recv(&mut buffer).await
                && let Some(payload) = self.wire.open(&buffer[..length])
            {
                self.handler.on_datagram(&payload);
            }
        }
    }

    async fn accept_connections(self: &Arc<Self>, listener: TcpListener) {
        let mut handshakes = VecDeque::<oneshot::Sender<()>>::new();
        loop {
            let (stream, _) = socket::accept(&listener).await;
            if handshakes.len() == MAX_HANDSHAKES {
                handshakes.retain(|handshake| !handshake.is_closed());
            }
            if handshakes.len() == MAX_HANDSHAKES {
                handshakes.pop_front();
            }
            let (place, evicted) = oneshot::channel();
            handshakes.push_back(place);
            tokio::spawn(self.clone().serve_connection(stream, evicted));
        }
    }

    /// An idle connection is only ever closed by the host that made it. Were it closed from here,
    /// a request that crossed with the close could not be told from one that had been acted on.
    async fn serve_connection(self: Arc<Self>, stream: TcpStream, evicted: oneshot::Receiver<()>) {
        let Ok(_place) = self.connections.try_acquire() else { return count_dropped("overload") };
        let greeted = tokio::select! {
            greeted = Box::pin(self.greet(stream)) => greeted.ok(),
            () = tokio::time::sleep(HANDSHAKE_TIMEOUT) => None,
            _ = evicted => None,
        };
        let Some(stream) = greeted else { return count_dropped("handshake") };
        let service = service_fn(|request| self.answer(request));
        let connection = http1::Builder::new()
            .auto_date_header(false)
            .max_buf_size(MAX_BUFFER_BYTES)
            .serve_connection(TokioIo::new(stream), service)
            .with_upgrades();
        if let Err(error) = connection.await {
            tracing::trace!(%error, "a peer's connection ended");
        }
    }

    async fn greet(&self, stream: TcpStream) -> io::Result<Box<TlsStream<TcpStream>>> {
        let mut stream = Box::new(self.tls.accept(stream).await?);
        let clock = self.wire.env.now().as_nanos().to_le_bytes();
        stream.write_all(&[&[PROTOCOL_VERSION][..], &clock].concat()).await?;
        stream.flush().await?;
        Ok(stream)
    }

    async fn answer(&self, request: Request<Incoming>) -> Result<Response<Body>, Infallible> {
        let outcome = self.deliver(request).await;
        let failure = outcome.as_ref().err().copied();
        let mut response = outcome.unwrap_or_default();
        Receipt { clock: self.wire.env.now(), failure }.put(response.headers_mut());
        Ok(response)
    }

    async fn deliver(&self, mut request: Request<Incoming>) -> Result<Response<Body>, CallError> {
        let Some(envelope) = Envelope::take(request.headers_mut()) else {
            count_dropped("malformed");
            return Err(NotDelivered);
        };
        if envelope.purpose == Purpose::Ping {
            return Ok(Response::default());
        }
        self.check(envelope.deadline)?;
        match (envelope.onward, envelope.purpose) {
            (Some(to), _) => Box::pin(self.pass_on(to, envelope, request)).await,
            (None, Purpose::Call(service)) => self.call(service, request, envelope.deadline).await,
            (None, _) => Ok(self.handler.on_forward(request, envelope.deadline).await),
        }
    }

    fn check(&self, deadline: Instant) -> Result<(), CallError> {
        if self.wire.env.now() < deadline {
            return Ok(());
        }
        count_dropped("expired");
        Err(NotDelivered)
    }

    async fn call(
        &self,
        service: Service,
        request: Request<Incoming>,
        deadline: Instant,
    ) -> Result<Response<Body>, CallError> {
        let place = self.calls.clone().try_acquire_owned().map_err(|_| NotDelivered)?;
        let body = Limited::new(request.into_body(), MAX_CALL_BYTES).collect().await;
        let request = body.map_err(|_| NotDelivered)?.to_bytes();
        self.check(deadline)?;
        let handler = self.handler.clone();
        let answer = tokio::spawn(async move {
            let _place = place;
            handler.on_call(service, request, deadline).await
        });
        Ok(Response::new(whole(answer.await.map_err(|_| Unanswered)?)))
    }

    async fn pass_on(
        &self,
        to: SocketAddr,
        envelope: Envelope,
        mut request: Request<Incoming>,
    ) -> Result<Response<Body>, CallError> {
        metrics::counter!("roost_peer_relayed_total").increment(1);
        let sender = hyper::upgrade::on(&mut request);
        let parcel = Parcel::receive(request.map(boxed)).await.map_err(|_| NotDelivered)?;
        let mut response =
            self.wire.exchange(to, None, envelope.purpose, &parcel, envelope.deadline).await?;
        if response.status() == StatusCode::SWITCHING_PROTOCOLS {
            tokio::spawn(splice(sender, hyper::upgrade::on(&mut response)));
        }
        Ok(response.map(boxed))
    }
}

/// Joins two connections that are switching protocols, until both directions end or one breaks.
pub async fn splice(one: OnUpgrade, other: OnUpgrade) {
    if let Ok((one, other)) = tokio::try_join!(one, other) {
        let (mut one, mut other) = (TokioIo::new(one), TokioIo::new(other));
        // Either end learns of a failure by the close that follows.
        drop(tokio::io::copy_bidirectional(&mut one, &mut other).await);
    }
}
