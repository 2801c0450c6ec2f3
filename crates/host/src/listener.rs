//! Clients' connections: HTTP/1.1 and HTTP/2, bounded in number, and closed when slow or unused.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::future::poll_fn;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use hyper::service::service_fn;
use hyper_util::rt::{TokioExecutor, TokioIo, TokioTimer};
use hyper_util::server::conn::auto::Builder;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::TcpListener;
use tokio_rustls::TlsAcceptor;
use tokio_util::sync::{CancellationToken, DropGuard};
use tokio_util::task::TaskTracker;

use crate::front::Front;
use crate::ingress::MAX_HEAD_BYTES;
use crate::linger::Lingering;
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
    let (connections, mut line) = (TaskTracker::new(), Line::default());
    while let Some((stream, _)) =
        stop.run_until_cancelled(roost_wire::socket::accept(&listener)).await
    {
        // Or anyone could lock the host, with no token, by sitting on every connection.
        if connections.len() >= max_connections / 8 * 7 {
            line.dismiss_oldest();
        }
        if connections.len() >= max_connections {
            metrics::counter!("roost_connections_refused_total").increment(1);
            continue;
        }
        let tab = UNREAD.open_tab();
        let (stream, http) = (Lingering::new(stream, tab.clone()), http.clone());
        let (front, place) = (front.clone(), line.join(&stop, connections.len()));
        match &tls {
            None => connections.spawn(converse(stream, http, front, place, tab)),
            Some(tls) => {
                let handshake = tokio::time::timeout(HANDSHAKE, tls.accept(stream));
                connections.spawn(async move {
                    match place.token().run_until_cancelled(handshake).await {
                        Some(Ok(Ok(stream))) => converse(stream, http, front, place, tab).await,
                        _ => metrics::counter!("roost_tls_handshakes_failed_total").increment(1),
                    }
                })
            }
        };
    }
    drop(listener);
    connections.close();
    if tokio::time::timeout(FINISHING, connections.wait()).await.is_err() {
        tracing::warn!(connections = connections.len(), "cutting off unfinished answers");
    }
}

/// What tells each connection to finish its answers and close, the oldest first.
#[derive(Default)]
struct Line(VecDeque<CancellationToken>);

impl Line {
    /// A place for one connection more than the `open` ones, until the guard is dropped.
    fn join(&mut self, stop: &CancellationToken, open: usize) -> DropGuard {
        if self.0.len() > 2 * open {
            self.0.retain(|place| !place.is_cancelled());
        }
        let place = stop.child_token();
        self.0.push_back(place.clone());
        place.drop_guard()
    }

    fn dismiss_oldest(&mut self) {
        if let Some(oldest) =
            std::iter::from_fn(|| self.0.pop_front()).find(|it| !it.is_cancelled())
        {
            metrics::counter!("roost_connections_dismissed_total").increment(1);
            oldest.cancel();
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
    http: Arc<Builder<TokioExecutor>>,
    front: Arc<Front>,
    place: DropGuard,
    tab: Arc<Tab>,
) {
    let stop = place.token();
    // A flag that is looked at now and then is cheaper than a timer for every request.
    let used = AtomicBool::new(false);
    let service = service_fn(|request| {
        used.store(true, Relaxed);
        let (front, tab) = (front.clone(), tab.clone());
        async move { Ok::<_, Infallible>(tab.meter(front.answer(request).await)) }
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
    tokio::select! {
        biased;
        _ = tab.unless_cut(unstirred(poll_fn(|context| connection.as_mut().poll(context).map(drop)))) => {}
        ever_used = ever_used => if ever_used {
            connection.as_mut().graceful_shutdown();
            // How a client's connection ends is the client's business.
            drop(tab.unless_cut(connection).await);
        },
    }
}
