//! Clients' connections: HTTP/1.1 and HTTP/2, bounded in number, and closed when slow or unused.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::future::poll_fn;
use std::pin::{Pin, pin};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::task::Context;
use std::time::{Duration, Instant};

use http::{Request, Version};
use hyper::service::service_fn;
use hyper_util::rt::{TokioExecutor, TokioIo, TokioTimer};
use hyper_util::server::conn::auto::Builder;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::TcpListener;
use tokio_rustls::TlsAcceptor;
use tokio_util::sync::{CancellationToken, DropGuard};
use tokio_util::task::TaskTracker;

use crate::connections::{Connection, Connections};
use crate::front::Front;
use crate::ingress::MAX_HEAD_BYTES;
use crate::linger::Lingering;
use crate::stall::SocketAge;
use crate::stir::unstirred;
use crate::unread::{Tab, UNREAD};

const MAX_STREAMS_PER_CONNECTION: u32 = 1024;
const HANDSHAKE: Duration = Duration::from_secs(10);
/// How long a new connection may take over the head of its first request.
const FIRST_REQUEST: Duration = Duration::from_secs(10);
/// A connection that begins no request in one such period is closed, once its answers have ended.
/// It is longer than most load balancers keep theirs, so that they are the ones to close.
const UNUSED: Duration = Duration::from_secs(75);
/// How long requests in flight have to finish when the host stops.
const FINISHING: Duration = Duration::from_secs(10);

/// Serves clients until `stop`, and then until their requests are answered.
pub async fn serve(
    listener: TcpListener,
    tls: Option<TlsAcceptor>,
    front: Arc<Front>,
    max_connections: usize,
    stop: CancellationToken,
) {
    let http = Arc::new(http_settings());
    let (tasks, mut line) = (TaskTracker::new(), Line::default());
    let mut connections = Connections::new(max_connections);
    let unaccepted = SocketAge::of_listener(&front.poll_clock);
    while let Some((stream, age)) = stop.run_until_cancelled(unaccepted.accept(&listener)).await {
        // A connection that finishes when it is asked to loses no answer, so that is tried first.
        if connections.count() >= max_connections / 8 * 7 {
            line.dismiss_oldest();
        }
        let connection = connections.admit(stream);
        let tab = UNREAD.open_tab();
        let (stream, http) =
            (Lingering::new(connection.clone(), age.clone(), tab.clone()), http.clone());
        let (front, place) = (front.clone(), line.join(&connection, &stop, tasks.len()));
        match &tls {
            None => tasks.spawn(converse(stream, connection, http, front, place, tab, age)),
            Some(tls) => {
                let handshake = tokio::time::timeout(HANDSHAKE, tls.accept(stream));
                tasks.spawn(async move {
                    match place.token().run_until_cancelled(handshake).await {
                        Some(Ok(Ok(stream))) => {
                            converse(stream, connection, http, front, place, tab, age).await;
                        }
                        _ => metrics::counter!("roost_tls_handshakes_failed_total").increment(1),
                    }
                })
            }
        };
    }
    drop(listener);
    tasks.close();
    if tokio::time::timeout(FINISHING, tasks.wait()).await.is_err() {
        tracing::warn!(connections = tasks.len(), "cutting off unfinished answers");
    }
}

/// What tells each connection to finish its answers and close, the oldest first.
#[derive(Default)]
struct Line(VecDeque<Place>);

struct Place {
    dismissed: CancellationToken,
    joined: Instant,
    connection: Weak<Connection>,
}

impl Line {
    /// A place for one connection more than the `open` ones, until the guard is dropped.
    fn join(
        &mut self,
        connection: &Arc<Connection>,
        stop: &CancellationToken,
        open: usize,
    ) -> DropGuard {
        if self.0.len() > 2 * open {
            self.0.retain(|place| !place.dismissed.is_cancelled());
        }
        let (dismissed, connection) = (stop.child_token(), Arc::downgrade(connection));
        self.0.push_back(Place {
            dismissed: dismissed.clone(),
            joined: Instant::now(),
            connection,
        });
        dismissed.drop_guard()
    }

    /// Spares a connection that may not have had time to show a token. Strangers who ignore their own
    /// dismissal could otherwise have every newcomer turned away.
    fn dismiss_oldest(&mut self) {
        while self.0.pop_front_if(|place| place.dismissed.is_cancelled()).is_some() {}
        let has_had_its_turn = |place: &mut Place| {
            place.joined.elapsed() >= FIRST_REQUEST
                || !place.connection.upgrade().is_some_and(|it| it.is_anonymous())
        };
        if let Some(oldest) = self.0.pop_front_if(has_had_its_turn) {
            metrics::counter!("roost_connections_dismissed_total").increment(1);
            oldest.dismissed.cancel();
        }
    }
}

fn http_settings() -> Builder<TokioExecutor> {
    let mut builder = Builder::new(TokioExecutor::new());
    builder.http1().max_buf_size(MAX_HEAD_BYTES);
    builder
        .http2()
        .timer(TokioTimer::new())
        .keep_alive_interval(UNUSED)
        .max_header_list_size(MAX_HEAD_BYTES as u32)
        .max_concurrent_streams(MAX_STREAMS_PER_CONNECTION);
    builder
}

async fn converse(
    stream: impl AsyncRead + AsyncWrite + Send + Unpin + 'static,
    socket: Arc<Connection>,
    http: Arc<Builder<TokioExecutor>>,
    front: Arc<Front>,
    place: DropGuard,
    tab: Arc<Tab>,
    age: Arc<SocketAge>,
) {
    let stop = place.token();
    // A flag that is looked at now and then is cheaper than a timer for every request.
    let used = AtomicBool::new(false);
    let service = service_fn(|mut request: Request<_>| {
        socket.attach(request.extensions_mut());
        used.store(true, Relaxed);
        let (front, tab) = (front.clone(), tab.clone());
        let arrived = age.arrival();
        let unframed = (request.version() < Version::HTTP_11).then(|| socket.clone());
        async move {
            let mut answer = front.answer(request, arrived).await;
            if let Some(socket) = unframed {
                answer = answer.map(|body| socket.reset_if_broken(body));
            }
            Ok::<_, Infallible>(tab.meter(answer))
        }
    });
    let mut connection = pin!(http.serve_connection_with_upgrades(TokioIo::new(stream), service));
    let ever_used = async {
        stop.run_until_cancelled(tokio::time::sleep(FIRST_REQUEST)).await;
        let ever_used = used.load(Relaxed);
        while used.swap(false, Relaxed) && !stop.is_cancelled() {
            stop.run_until_cancelled(tokio::time::sleep(UNUSED)).await;
        }
        ever_used
    };
    // Each poll hands every request that it has parsed to `service` before it returns.
    let poll = |connection: Pin<&mut _>, context: &mut Context<'_>| {
        age.begin_batch();
        Future::poll(connection, context).map(drop)
    };
    tokio::select! {
        biased;
        _ = tab.unless_cut(unstirred(poll_fn(|context| poll(connection.as_mut(), context)))) => {}
        ever_used = ever_used => if ever_used {
            connection.as_mut().graceful_shutdown();
            // How a client's connection ends is the client's business.
            tab.unless_cut(poll_fn(|context| poll(connection.as_mut(), context))).await;
        },
    }
}
