//! Accepts clients' connections and serves HTTP/1.1 and HTTP/2 on them, until they are slow or
//! idle.
//!
//! Give [`serve`] a socket and a [`Handler`]. Each request's extensions have its [`TraceId`], and lead
//! to its [`Connection`].
//!
//! This crate leans on behaviour that hyper does not document. `protocols` finds the end of a request
//! with a false timer, `pings` and `goaway` write frames that are not hyper's, `cut_uploads` changes one byte of
//! hyper's, and `meter` and `header_table` estimate hyper's memory. So hyper and h2 are pinned. Add no more of this,
//! and none in any other crate.

pub mod body;
mod closing;
mod connection;
mod cut_uploads;
mod goaway;
mod half_close;
mod header_table;
mod http1_turn;
#[cfg(test)]
mod http2_tests;
mod idle;
mod kept_bodies;
mod meter;
mod pings;
mod protocols;
mod proxy_protocol;
mod records;
mod remainder;
mod repoll;
mod shutdown;
pub mod tls;
mod tuning;

use std::convert::Infallible;
use std::future::poll_fn;
use std::hash::{BuildHasher, RandomState};
use std::net::IpAddr;
use std::pin::pin;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Weak};

use http::{Request, Response, Version};
use ipnet::IpNet;
use roost_peer::STREAM_ACK_TIMEOUT_MS;
use roost_types::{Instant, TraceId};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::TcpListener;
use tokio::sync::watch;
use tokio_rustls::TlsAcceptor;
use tokio_util::sync::CancellationToken;

pub use self::closing::Closing;
use self::closing::{Generation, Notices, dismiss_while_unhealthy};
pub use self::connection::{
    Connection, Identity, PollClock, SEND_BUFFERS, guessing, request_bytes,
};
pub use self::cut_uploads::Acceptance;
pub use self::half_close::ClientBody;
use self::half_close::{Exchange, HalfClosable};
use self::http1_turn::Http1Turn;
use self::idle::ClientState;
use self::meter::Meter;
pub use self::pings::Pings;
use self::records::RecordByRecord;
use self::repoll::repoll_on_self_wake;
use self::shutdown::ShutdownQueue;
pub use self::tuning::{
    BODY_READ_BYTES, CONFIRM_TIMEOUT, HALF_CLOSE_TIMEOUT, HEAD_READ_BYTES, MAX_HEAD_BYTES,
    UPSTREAM_BYTES,
};
use crate::body::Body;
use crate::connection::{
    BufferAccount, ClientStream, Connections, PausedReader, RECEIVE_BUFFERS, SocketAge,
    WatchedClient, WatchedStream,
};
use crate::tuning::{OPENING_TIMEOUT, READER_CHECK_INTERVAL};

/// What answers clients' requests.
pub trait Handler: Send + Sync + 'static {
    /// The clock by which requests are dated.
    fn poll_clock(&self) -> &Arc<PollClock>;

    /// Whether it will soon stop. Each connection in HTTP/1 then ends with its next response, since to
    /// close one between two requests could cross with the second.
    fn is_leaving(&self) -> bool;

    /// Whether a balancer should send it requests. If not, its clients are soon made to connect again.
    fn is_healthy(&self) -> bool;

    /// Responds to a request that reached this computer `from` that address, at `arrived`.
    fn respond(
        &self,
        request: Request<ClientBody>,
        from: IpAddr,
        arrived: Instant,
    ) -> impl Future<Output = Response<Body>> + Send;
}

/// Serves clients until its port is closed, and then until their requests are answered. A connection from
/// one of the `balancers` must begin with a header of the PROXY protocol, and counts as from the client in that.
pub async fn serve(
    listener: TcpListener,
    tls: Option<TlsAcceptor>,
    balancers: Vec<IpNet>,
    handler: Arc<impl Handler>,
    max_connections: usize,
    Closing { earlier, later }: Closing,
) {
    let dismissals = watch::Sender::new(());
    let mut port = Port {
        listener,
        tls,
        balancers,
        unaccepted: SocketAge::of_listener(handler.poll_clock()),
        handler: handler.clone(),
        max_connections,
        connections: Connections::new(max_connections),
        dismissals: dismissals.clone(),
        closed: later.stop.clone(),
    };
    let accepting = async {
        port.accept(&earlier).await;
        if port.closed.is_cancelled() {
            return &earlier;
        }
        let told = port.connections.list();
        port.accept(&later).await;
        if !earlier.tasks.is_empty() {
            told.iter().filter_map(Weak::upgrade).for_each(|connection| connection.close());
        }
        &later
    };
    let last = tokio::select! {
        last = accepting => last,
        never = dismiss_while_unhealthy(|| handler.is_healthy(), &dismissals) => match never {},
    };
    drop(port);
    last.finish().await;
}

/// The listening socket, and what its connections share.
struct Port<H> {
    listener: TcpListener,
    tls: Option<TlsAcceptor>,
    balancers: Vec<IpNet>,
    unaccepted: Arc<SocketAge>,
    handler: Arc<H>,
    max_connections: usize,
    connections: Connections,
    dismissals: watch::Sender<()>,
    closed: CancellationToken,
}

impl<H: Handler> Port<H> {
    /// Accepts the connections of one generation, until that is told to stop.
    async fn accept(&mut self, Generation { stop, tasks }: &Generation) {
        // The generation must not seem finished while it can still grow.
        let (_growing, mut shutdown_queue) = (tasks.token(), ShutdownQueue::default());
        while let Some((stream, age)) =
            stop.run_until_cancelled(self.unaccepted.accept(&self.listener)).await
        {
            // A connection that finishes when it is asked to loses no response, so that is tried first.
            if self.connections.count() >= self.max_connections / 8 * 7 {
                shutdown_queue.shut_down_oldest();
            }
            // A socket that has no peer has been reset already.
            let Ok(from) = stream.peer_addr().map(|it| it.ip().to_canonical()) else { continue };
            let socket = self.connections.admit(stream);
            let account = SEND_BUFFERS.open_account_of(Arc::downgrade(&socket));
            let received = RECEIVE_BUFFERS.open_account_of(Arc::downgrade(&socket));
            let stream = ClientStream::new(socket.clone(), age.clone(), &received);
            let notices = Notices {
                shutdown: shutdown_queue.register(&socket, stop, tasks.len()),
                dismissals: self.dismissals.subscribe(),
                port_closed: self.closed.clone(),
            };
            let handler = self.handler.clone();
            let accepted = Accepted { socket, from, account, received, age, notices, handler };
            match &self.tls {
                tls if self.balancers.iter().any(|range| range.contains(&from)) => {
                    tasks.spawn(serve_proxied(tls.clone(), stream, accepted))
                }
                None => tasks.spawn(serve_http(stream, accepted)),
                Some(tls) => tasks.spawn(serve_https(tls.clone(), stream, accepted)),
            };
        }
    }
}

/// What the task that serves one connection needs, beside its byte stream.
struct Accepted<H> {
    socket: Arc<Connection>,
    from: IpAddr,
    /// What the client has yet to read.
    account: Arc<BufferAccount>,
    /// The connection itself, and what the client has sent.
    received: Arc<BufferAccount>,
    age: Arc<SocketAge>,
    notices: Notices,
    handler: Arc<H>,
}

async fn serve_proxied(
    tls: Option<TlsAcceptor>,
    mut stream: ClientStream,
    mut accepted: Accepted<impl Handler>,
) {
    let header =
        Box::pin(tokio::time::timeout(OPENING_TIMEOUT, proxy_protocol::read_client(&mut stream)));
    let header = accepted.received.unless_cut(header);
    match accepted.notices.shutdown.token().run_until_cancelled(header).await.flatten() {
        Some(Ok(Ok(client))) => accepted.from = client.unwrap_or(accepted.from),
        _ => return metrics::counter!("roost_proxy_headers_failed_total").increment(1),
    }
    match tls {
        None => Box::pin(serve_http(stream, accepted)).await,
        Some(tls) => Box::pin(serve_https(tls, stream, accepted)).await,
    }
}

async fn serve_https(tls: TlsAcceptor, mut stream: ClientStream, accepted: Accepted<impl Handler>) {
    stream.mark_decrypted();
    let handshake = Box::pin(tokio::time::timeout(OPENING_TIMEOUT, tls.accept(stream)));
    let handshake = accepted.received.unless_cut(handshake);
    match accepted.notices.shutdown.token().run_until_cancelled(handshake).await.flatten() {
        Some(Ok(Ok(stream))) => serve_http(RecordByRecord(stream), accepted).await,
        _ => metrics::counter!("roost_tls_handshakes_failed_total").increment(1),
    }
}

async fn serve_http(
    stream: impl AsyncRead + AsyncWrite + Send + Unpin + 'static,
    accepted: Accepted<impl Handler>,
) {
    let Accepted { socket, from, account, received, age, notices, handler } = accepted;
    let stop = notices.shutdown.token();
    let meter = Meter::new(&received, account.clone());
    let (activity, kept_bodies) = (meter.activity(), meter.kept_bodies());
    let exchange = Arc::new(Exchange::default());
    let stream = WatchedStream::new(stream, socket.clone());
    let stream = HalfClosable::new(stream, socket.clone(), account.clone(), exchange.clone());
    let next_id = AtomicU64::new(RandomState::new().hash_one(from));
    let may_be_upgraded = AtomicBool::new(false);
    let respond = |mut request: Request<_>| {
        may_be_upgraded.store(asks_for_websocket(&request), Relaxed);
        socket.attach(request.extensions_mut());
        request.extensions_mut().insert(TraceId(next_id.fetch_add(1, Relaxed)));
        let client = guessing::is_for_output(request.uri().path())
            .then(|| WatchedClient::new(socket.clone(), request.extensions().get().cloned()));
        if let Some(client) = &client {
            request.extensions_mut().insert(Arc::new(client.clone()));
        }
        activity.note_request();
        let (handler, account) = (handler.clone(), account.clone());
        let arrived = age.arrived_at();
        let charge = received.charge(request_bytes(&request));
        let (request, turn) = if request.version() == Version::HTTP_2 {
            activity.note_http2_request(request.headers());
            let mut request = ClientBody::wrap(request, None);
            request.body_mut().count_in(&kept_bodies);
            (request, None)
        } else {
            let (request, turn) = Http1Turn::begin(request, &exchange, socket.clone());
            (request, Some((turn, notices.dismissals.clone())))
        };
        // In a box, this is freed once the response begins, however long that then waits.
        Box::pin(async move {
            let mut response = handler.respond(request, from, arrived).await;
            match turn {
                Some((turn, dismissals)) => {
                    let is_last = handler.is_leaving() || dismissals.has_changed().unwrap_or(true);
                    response = turn.answer(response, is_last).await;
                }
                None => account.track_headers(response.headers_mut()),
            }
            drop(charge);
            let mut response = account.track(response);
            response.body_mut().report_to(client);
            Ok::<_, Infallible>(response)
        })
    };
    let client = || ClientState {
        is_anonymous: socket.is_anonymous(),
        is_receiving: socket.is_delivering(),
    };
    let closing = async {
        notices.time_to_finish(&activity).await;
        activity.ready_for_goaway(&client).await;
        exchange.until_bodies_are_taken().await;
    };
    let mut serving = pin!(protocols::serve(stream, meter, client, respond, closing));
    // Each poll hands every request that it has parsed to `respond` before it returns.
    let serving = poll_fn(|context| {
        age.begin_batch();
        serving.as_mut().poll(context)
    });
    let serving = with_paused_reader(serving, &socket, stop, &may_be_upgraded);
    received.unless_cut(account.unless_cut(kept_bodies.outlast(serving))).await;
    // A WebSocket outlives this task, which alone could cut it. It counts as a request in flight.
    received.close();
}

/// Runs `serving`, and keeps the connection of a client that only pauses, then and afterwards.
async fn with_paused_reader(
    serving: impl Future<Output = ()>,
    socket: &Arc<Connection>,
    stop: &CancellationToken,
    may_be_upgraded: &AtomicBool,
) {
    let mut reader = PausedReader::new(socket, STREAM_ACK_TIMEOUT_MS, READER_CHECK_INTERVAL);
    tokio::select! {
        biased;
        () = repoll_on_self_wake(serving) => {}
        never = reader.watch() => match never {},
    }
    if may_be_upgraded.load(Relaxed) {
        tokio::spawn(reader.watch_until_closed());
    } else {
        stop.run_until_cancelled(reader.finish()).await;
    }
}

fn asks_for_websocket<B>(request: &Request<B>) -> bool {
    let protocol = request.headers().get(http::header::UPGRADE);
    protocol.is_some_and(|it| it.as_bytes().eq_ignore_ascii_case(b"websocket"))
}
