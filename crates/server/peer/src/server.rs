//! The receiving half of the peer network.

use std::collections::VecDeque;
use std::io;
use std::iter::{from_fn, once};
use std::net::SocketAddr;
use std::sync::Arc;

use bytes::Bytes;
use roost_types::CallError::{self, NotDelivered};
use roost_types::{Env, Instant, Service};
use rustix::process::{Resource, getrlimit};
use tokio::io::AsyncWriteExt;
use tokio::net::{TcpListener, TcpStream, UdpSocket};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc, oneshot};
use tokio_rustls::{TlsAcceptor, server::TlsStream};

use crate::connection::{Connection, IncomingRequest};
use crate::datagram::Channel;
use crate::exchange::Exchange;
use crate::frame::{Envelope, PROTOCOL_VERSION, Purpose};
use crate::tuning::{
    ACCEPTED_HANDSHAKE_TIMEOUT, DESCRIPTORS_PER_HANDSHAKE, GOSSIP_TURN, MAX_BIND_ATTEMPTS,
    MAX_CALL_BYTES, MAX_CONCURRENT_CALLS, MAX_CONNECTIONS, MAX_HANDSHAKES, MAX_WAITING_DATAGRAMS,
    RECEIVE_BUFFER_BYTES,
};
use crate::{Content, Keys, Message, PeerClient, Receipt, count_dropped, socket};

/// What a host does with whatever its peers send. Deadlines are on its own clock, and not yet past.
pub trait Handler: Send + Sync + 'static {
    /// A datagram of gossip has arrived.
    fn on_datagram(&self, datagram: &[u8]);

    /// A liveness datagram has arrived. This is called on the liveness thread.
    fn on_liveness_datagram(&self, datagram: &[u8]);

    /// Responses a call. The future is run to its end, even if the caller goes away.
    fn on_call(
        &self,
        service: Service,
        request: Bytes,
        deadline: Instant,
    ) -> impl Future<Output = Bytes> + Send;

    /// Responses a client's request. The future is dropped if the client goes away, or if the
    /// deadline passes before the `receipt` has been sent.
    fn on_forward(
        &self,
        request: Message,
        deadline: Instant,
        receipt: Receipt<'_>,
    ) -> impl Future<Output = Message> + Send;
}

/// A host's peer port, TCP and UDP.
pub struct PeerPort {
    peer_client: Arc<PeerClient>,
    address: SocketAddr,
    tls: TlsAcceptor,
    tcp: TcpListener,
    udp: std::net::UdpSocket,
}

/// A peer port that is bound, for a host that has yet to learn its fleet and so its keys.
pub struct PeerSockets {
    address: SocketAddr,
    tcp: TcpListener,
    udp: std::net::UdpSocket,
}

impl PeerSockets {
    /// Listens on `listen`, for a host that the others know by `advertise` if that differs.
    pub fn bind(listen: SocketAddr, advertise: Option<SocketAddr>) -> io::Result<Self> {
        let attempts = if listen.port() == 0 { MAX_BIND_ATTEMPTS } else { 1 };
        let (tcp, udp) = (1..attempts)
            .fold(bind_both(listen), |bound, _| bound.or_else(|_| bind_both(listen)))?;
        udp.set_nonblocking(true)?;
        rustix::net::sockopt::set_socket_recv_buffer_size(&udp, RECEIVE_BUFFER_BYTES)?;
        Ok(Self { address: advertise.unwrap_or(tcp.local_addr()?), tcp, udp })
    }

    /// The address that other hosts know this one by.
    pub fn address(&self) -> SocketAddr {
        self.address
    }

    /// Makes the port, which speaks only to holders of `keys`.
    pub fn with_keys(self, env: Env, keys: &Keys) -> io::Result<PeerPort> {
        let Self { address, tcp, udp } = self;
        let peer_client = Arc::new(PeerClient::new(env, keys, udp.try_clone()?, address));
        let tls = keys.server_config().into();
        Ok(PeerPort { peer_client, address, tls, tcp, udp })
    }
}

impl PeerPort {
    /// [`PeerSockets::bind`] and [`PeerSockets::with_keys`] in one step.
    pub fn bind(
        env: Env,
        keys: &Keys,
        listen: SocketAddr,
        advertise: Option<SocketAddr>,
    ) -> io::Result<Self> {
        PeerSockets::bind(listen, advertise)?.with_keys(env, keys)
    }

    /// The address that other hosts know this one by.
    pub fn address(&self) -> SocketAddr {
        self.address
    }

    /// The client that sends from this port.
    pub fn peer_client(&self) -> Arc<PeerClient> {
        self.peer_client.clone()
    }

    /// Hands what arrives to `handler`, for ever.
    pub async fn serve<H: Handler>(self, handler: Arc<H>) {
        for kind in ["datagram", "replay", "handshake"] {
            metrics::counter!("roost_peer_dropped_total", "kind" => kind).increment(0);
        }
        let server = Arc::new(Server {
            peer_client: self.peer_client,
            tls: self.tls,
            handler,
            connections: Semaphore::new(MAX_CONNECTIONS),
            calls: Semaphore::new(MAX_CONCURRENT_CALLS),
            relays: Semaphore::new(MAX_CONCURRENT_CALLS),
        });
        let (sender, gossip) = mpsc::channel(MAX_WAITING_DATAGRAMS);
        let liveness = server.peer_client.env.liveness();
        let _receiving = liveness.spawn_owned(server.clone().receive_datagrams(self.udp, sender));
        tokio::join!(server.handle_gossip(gossip), server.accept_connections(self.tcp));
    }
}

fn bind_both(address: SocketAddr) -> io::Result<(TcpListener, std::net::UdpSocket)> {
    let tcp = socket::listen_for_peers(address)?;
    let udp = std::net::UdpSocket::bind(tcp.local_addr()?)?;
    Ok((tcp, udp))
}

struct Server<H> {
    peer_client: Arc<PeerClient>,
    tls: TlsAcceptor,
    handler: Arc<H>,
    connections: Semaphore,
    calls: Semaphore,
    relays: Semaphore,
}

impl<H: Handler> Server<H> {
    /// Runs on the liveness thread, which handles its own datagrams and passes the rest on unread.
    /// So however far gossip falls behind, no heartbeat waits behind it in the socket's buffer.
    async fn receive_datagrams(
        self: Arc<Self>,
        socket: std::net::UdpSocket,
        gossip: mpsc::Sender<Vec<u8>>,
    ) {
        let socket = UdpSocket::from_std(socket).expect("the runtime can watch one more socket");
        let mut buffer = [0; 1500];
        loop {
            let Ok(()) = socket.readable().await else { continue };
            let turn_ends = self.peer_client.env.now() + GOSSIP_TURN;
            while let Ok(length) = socket.try_recv(&mut buffer) {
                let datagram = &buffer[..length];
                if datagram.first() != Some(&(Channel::Liveness as u8)) {
                    gossip
                        .try_send(datagram.to_vec())
                        .unwrap_or_else(|_| count_dropped("overload"));
                } else if let Some(payload) = self.peer_client.decrypt(Channel::Liveness, datagram)
                {
                    self.handler.on_liveness_datagram(&payload);
                }
                // On a starved computer a backlog takes seconds, and a renewal must not wait for it.
                if self.peer_client.env.now() > turn_ends {
                    tokio::task::yield_now().await;
                    break;
                }
            }
        }
    }

    async fn handle_gossip(&self, mut datagrams: mpsc::Receiver<Vec<u8>>) {
        let env = &self.peer_client.env;
        while let Some(first) = datagrams.recv().await {
            let turn_ends = env.now() + GOSSIP_TURN;
            for datagram in once(first).chain(from_fn(|| datagrams.try_recv().ok())) {
                if let Some(payload) = self.peer_client.decrypt(Channel::Gossip, &datagram) {
                    self.handler.on_datagram(&payload);
                }
                if env.now() > turn_ends {
                    tokio::task::yield_now().await;
                    break;
                }
            }
        }
    }

    async fn accept_connections(self: &Arc<Self>, listener: TcpListener) {
        let descriptors = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
        let most = (descriptors / DESCRIPTORS_PER_HANDSHAKE).clamp(1, MAX_HANDSHAKES) as usize;
        let room = Arc::new(Semaphore::new(most));
        let mut handshakes = VecDeque::<oneshot::Sender<()>>::new();
        loop {
            let (stream, _) = socket::accept(&listener).await;
            if handshakes.len() == most {
                handshakes.retain(|handshake| !handshake.is_closed());
            }
            if handshakes.len() == most {
                handshakes.pop_front();
            }
            // No more is accepted until the evicted handshake has closed its socket.
            let permit = room.clone().acquire_owned().await.expect("it is never closed");
            let (place, evicted) = oneshot::channel();
            handshakes.push_back(place);
            tokio::spawn(self.clone().serve_connection(stream, evicted, permit));
        }
    }

    /// An idle connection is only ever closed by the host that made it. Were it closed from here,
    /// a request that crossed with the close could not be told from one that had been acted on.
    async fn serve_connection(
        self: Arc<Self>,
        stream: TcpStream,
        evicted: oneshot::Receiver<()>,
        handshake: OwnedSemaphorePermit,
    ) {
        let Ok(_permit) = self.connections.try_acquire() else { return count_dropped("overload") };
        let limit = crate::peer::stretched(&self.peer_client.env, ACCEPTED_HANDSHAKE_TIMEOUT);
        let established = tokio::select! {
            established = Box::pin(self.accept_tls(stream)) => established.ok(),
            () = tokio::time::sleep(limit) => None,
            _ = evicted => None,
        };
        drop(handshake);
        let Some(stream) = established else { return count_dropped("handshake") };
        let connection = Connection::new(self.peer_client.env.clone(), None);
        let accept = |IncomingRequest { id, envelope, opening }| {
            let (exchange, request) = Exchange::accept(connection.clone(), id, opening);
            let server = self.clone();
            // Each kind of request is spawned apart, so that its task is no larger than it needs.
            match envelope {
                Envelope { onward: Some(to), .. } => {
                    tokio::spawn(server.relay(exchange, to, envelope, request))
                }
                Envelope { purpose: Purpose::Call(service), deadline, .. } => {
                    tokio::spawn(async move {
                        exchange.respond(server.call(service, request, deadline).await).await;
                    })
                }
                Envelope { deadline, .. } => {
                    tokio::spawn(server.forward(exchange, request, deadline))
                }
            };
        };
        connection.run(stream, None, accept).await;
    }

    async fn accept_tls(&self, stream: TcpStream) -> io::Result<Box<TlsStream<TcpStream>>> {
        let mut stream = Box::new(self.tls.accept(stream).await?);
        let clock = self.peer_client.env.now().as_nanos().to_le_bytes();
        stream.write_all(&[&[PROTOCOL_VERSION][..], &clock].concat()).await?;
        stream.flush().await?;
        Ok(stream)
    }

    fn check(&self, deadline: Instant) -> Result<(), CallError> {
        if self.peer_client.env.now() < deadline {
            return Ok(());
        }
        count_dropped("expired");
        Err(NotDelivered)
    }

    async fn forward(self: Arc<Self>, exchange: Exchange, request: Message, deadline: Instant) {
        let response = tokio::select! {
            biased;
            () = exchange.broken() => return,
            response = async {
                self.check(deadline)?;
                Ok(self.handler.on_forward(request, deadline, exchange.receipt()).await)
            } => response,
        };
        exchange.respond(response).await;
    }

    async fn call(
        &self,
        service: Service,
        request: Message,
        deadline: Instant,
    ) -> Result<Message, CallError> {
        let _permit = self.calls.try_acquire().map_err(|_| NotDelivered)?;
        let request = request.content.collect(MAX_CALL_BYTES).await.map_err(|_| NotDelivered)?;
        self.check(deadline)?;
        let response = self.handler.on_call(service, request, deadline).await;
        Ok(Message { head: Bytes::new(), content: Content::Whole(response) })
    }

    async fn relay(
        self: Arc<Self>,
        exchange: Exchange,
        to: SocketAddr,
        envelope: Envelope,
        request: Message,
    ) {
        metrics::counter!("roost_peer_relayed_total").increment(1);
        let Ok(_permit) = self.relays.try_acquire() else {
            return exchange.respond(Err(NotDelivered)).await;
        };
        let (envelope, body) = (Envelope { onward: None, ..envelope }, request.content.into());
        let (receipt, requester) = (Some(exchange.receipt()), Some(exchange.receipt().requester()));
        let response = tokio::select! {
            biased;
            () = exchange.broken() => return,
            response = self.peer_client.exchange(to, envelope, &request.head, &body, receipt, requester) => response,
        };
        exchange.respond(response).await;
    }
}
