//! Accepts clients' connections and serves HTTP/1.1 and HTTP/2 on them, until they are slow or
//! idle.

mod dispatch;
mod protocols;
mod records;
mod repoll;
mod request_log;
mod shutdown;
pub mod tls;

use std::convert::Infallible;
use std::future::poll_fn;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use http::{Request, Version};
use roost_types::tuning::PROMISED_WAIT;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::TcpListener;
use tokio_rustls::{Accept, TlsAcceptor};
use tokio_util::sync::{CancellationToken, DropGuard};
use tokio_util::task::TaskTracker;

pub use self::dispatch::Dispatcher;
use self::records::RecordByRecord;
use self::repoll::repoll_on_self_wake;
pub use self::request_log::RequestLog;
use self::shutdown::ShutdownQueue;
use crate::connection::{
    BufferAccount, ClientStream, Connection, Connections, SEND_BUFFERS, SocketAge,
};
use crate::tuning::{IDLE_TIMEOUT, OPENING_TIMEOUT};

/// Serves clients until `stop`, and then until their requests are answered.
pub async fn serve(
    listener: TcpListener,
    tls: Option<TlsAcceptor>,
    dispatcher: Arc<Dispatcher>,
    max_connections: usize,
    stop: CancellationToken,
) {
    let (tasks, mut shutdown_queue) = (TaskTracker::new(), ShutdownQueue::default());
    let mut connections = Connections::new(max_connections);
    let unaccepted = SocketAge::of_listener(&dispatcher.poll_clock);
    while let Some((stream, age)) = stop.run_until_cancelled(unaccepted.accept(&listener)).await {
        // A connection that finishes when it is asked to loses no response, so that is tried first.
        if connections.count() >= max_connections / 8 * 7 {
            shutdown_queue.shut_down_oldest();
        }
        let (socket, account) = (connections.admit(stream), SEND_BUFFERS.open_account());
        let stream = ClientStream::new(socket.clone(), age.clone(), account.clone());
        let shutdown = shutdown_queue.register(&socket, &stop, tasks.len());
        let accepted = Accepted { socket, account, age, shutdown, dispatcher: dispatcher.clone() };
        match &tls {
            None => tasks.spawn(serve_http(stream, accepted)),
            Some(tls) => tasks.spawn(serve_https(tls.accept(stream), accepted)),
        };
    }
    drop(listener);
    tasks.close();
    if tokio::time::timeout(PROMISED_WAIT, tasks.wait()).await.is_err() {
        tracing::warn!(connections = tasks.len(), "cutting off unfinished responses");
    }
}

/// What the task that serves one connection needs, beside its byte stream.
struct Accepted {
    socket: Arc<Connection>,
    account: Arc<BufferAccount>,
    age: Arc<SocketAge>,
    /// Its token is cancelled when the connection should finish its responses and close.
    shutdown: DropGuard,
    dispatcher: Arc<Dispatcher>,
}

async fn serve_https(handshake: Accept<ClientStream>, accepted: Accepted) {
    let handshake = tokio::time::timeout(OPENING_TIMEOUT, handshake);
    match accepted.shutdown.token().run_until_cancelled(handshake).await {
        Some(Ok(Ok(stream))) => serve_http(RecordByRecord(stream), accepted).await,
        _ => metrics::counter!("roost_tls_handshakes_failed_total").increment(1),
    }
}

async fn serve_http(
    stream: impl AsyncRead + AsyncWrite + Send + Unpin + 'static,
    accepted: Accepted,
) {
    let Accepted { socket, account, age, shutdown, dispatcher } = accepted;
    let stop = shutdown.token();
    // A flag that is looked at now and then is cheaper than a timer for every request.
    let used = AtomicBool::new(false);
    let respond = |mut request: Request<_>| {
        socket.attach(request.extensions_mut());
        used.store(true, Relaxed);
        let (dispatcher, account) = (dispatcher.clone(), account.clone());
        let arrived = age.arrived_at();
        let unframed = (request.version() < Version::HTTP_11).then(|| socket.clone());
        async move {
            let mut response = dispatcher.respond(request, arrived).await;
            if let Some(socket) = unframed {
                response = response.map(|body| socket.reset_if_broken(body));
            }
            Ok::<_, Infallible>(account.track(response))
        }
    };
    let closing = async {
        stop.run_until_cancelled(tokio::time::sleep(OPENING_TIMEOUT)).await;
        while used.swap(false, Relaxed) && !stop.is_cancelled() {
            stop.run_until_cancelled(tokio::time::sleep(IDLE_TIMEOUT)).await;
        }
    };
    let mut serving = pin!(protocols::serve(stream, respond, closing));
    // Each poll hands every request that it has parsed to `respond` before it returns.
    let serving = poll_fn(|context| {
        age.begin_batch();
        serving.as_mut().poll(context)
    });
    account.unless_cut(repoll_on_self_wake(serving)).await;
}
