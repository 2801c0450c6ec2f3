//! The limit on clients' open connections, which keeps them from using up the host's descriptors.
//!
//! A connection counts for as long as its socket is open: in a TLS handshake, as a WebSocket, and
//! while it lingers. Asking one to finish is not enough, because its client can put that off. So at
//! the limit, whoever holds the most connections has its oldest closed at once. A connection
//! belongs to the first genuine token that it shows, and all that have shown none count as one
//! holder. A project's tokens count together, since it can make as many as it likes.
//!
//! A token earns no more than that, because it may be hostile, or belong to a deleted sandbox.

use std::io;
use std::pin::Pin;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::task::{Context, Poll};

use futures::task::AtomicWaker;
use http::Extensions;
use http_body_util::BodyExt;
use parking_lot::Mutex;
use roost_peer::socket::tcp_info;
use roost_types::Name;
use rustix::net::sockopt::set_socket_linger;
use tokio::net::TcpStream;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use super::guessing::Unflushed;
use super::holder::{ANONYMOUS, Holder, Identity, holder_of, in_order_of_loss};
use crate::body::Body;
use crate::tuning::RANKINGS_PER_TURNOVER;

/// Every open connection of a listener.
pub struct Connections {
    limit: usize,
    room: Arc<Semaphore>,
    /// The open connections, oldest first, among some that have closed.
    all: Vec<Weak<Connection>>,
    /// The next connections to evict, the first of them last, each with its holder when ranked.
    victims: Vec<(Weak<Connection>, Holder)>,
}

/// A client's socket, which can be closed under the tasks that use it.
pub struct Connection {
    socket: Mutex<Option<(TcpStream, OwnedSemaphorePermit)>>,
    holder: AtomicU64,
    is_unfinished: AtomicBool,
    ends_in_reset: AtomicBool,
    pub(super) unflushed: Mutex<Unflushed>,
    /// A WebSocket is read by one task and written by another. Both must hear of a close.
    reader: AtomicWaker,
    writer: AtomicWaker,
}

impl Connections {
    pub fn new(limit: usize) -> Self {
        assert!(limit > 0, "no eviction could make room");
        Self { limit, room: Arc::new(Semaphore::new(limit)), all: Vec::new(), victims: Vec::new() }
    }

    /// How many sockets are open.
    pub fn count(&self) -> usize {
        self.limit - self.room.available_permits()
    }

    /// The open connections, among some that have closed.
    pub fn list(&self) -> Vec<Weak<Connection>> {
        self.all.clone()
    }

    /// Takes a new socket in, and evicts another if there is no room.
    pub fn admit(&mut self, stream: TcpStream) -> Arc<Connection> {
        // Every admission uses up a victim, even if there is room, so that no ranking grows stale.
        let mut victim = self.victims.pop();
        let permit = loop {
            if let Ok(permit) = self.room.clone().try_acquire_owned() {
                break permit;
            }
            match victim.take().or_else(|| self.victims.pop()) {
                Some((connection, holder)) => evict(&connection, holder),
                None => self.rank_victims(),
            }
        };
        if self.all.len() > 2 * self.count() {
            self.all.retain(|connection| connection.strong_count() > 0);
        }
        let connection = Arc::new(Connection {
            socket: Mutex::new(Some((stream, permit))),
            holder: AtomicU64::new(ANONYMOUS),
            is_unfinished: AtomicBool::new(false),
            ends_in_reset: AtomicBool::new(false),
            unflushed: Mutex::default(),
            reader: AtomicWaker::new(),
            writer: AtomicWaker::new(),
        });
        self.all.push(Arc::downgrade(&connection));
        connection
    }

    /// Finds the connections that would go if the largest holder lost its oldest, again and again.
    fn rank_victims(&mut self) {
        self.all.retain(|weak| weak.upgrade().is_some_and(|it| it.socket.lock().is_some()));
        let describe = |weak: &Weak<Connection>| {
            let holder = weak.upgrade()?.holder();
            Some((holder, 1, (weak.clone(), holder)))
        };
        let ranked = in_order_of_loss(self.all.iter().rev().filter_map(describe).collect());
        self.victims = ranked.take(self.limit.div_ceil(RANKINGS_PER_TURNOVER)).collect();
        self.victims.reverse();
    }
}

/// Closes `connection`, unless it has shown a token since it was ranked among those of `holder`.
fn evict(connection: &Weak<Connection>, holder: Holder) {
    if let Some(connection) = connection.upgrade().filter(|it| it.holder.load(Relaxed) == holder) {
        metrics::counter!("roost_connections_evicted_total").increment(1);
        connection.close();
    }
}

impl Connection {
    /// Whose it is.
    pub fn holder(&self) -> Holder {
        self.holder.load(Relaxed)
    }

    /// Whether it has yet to show a genuine token.
    pub fn is_anonymous(&self) -> bool {
        self.holder.load(Relaxed) == ANONYMOUS
    }

    /// Lets whoever checks a request's token call [`Connection::attribute`], while that would be
    /// news.
    pub fn attach(self: &Arc<Self>, request: &mut Extensions) {
        if self.is_anonymous() {
            request.insert(Arc::downgrade(self));
        }
    }

    /// Counts the connection of `request` among those of `caller` and its `project`, if it was anonymous.
    pub fn attribute(
        request: &Extensions,
        caller: &impl Identity,
        project: impl FnOnce() -> Option<Name>,
    ) {
        if !caller.is_anonymous()
            && let Some(connection) = request.get::<Weak<Self>>().and_then(Weak::upgrade)
        {
            connection.holder.store(holder_of(caller, project()), Relaxed);
        }
    }

    /// Makes the connection end in a reset, even if this process dies, unless it is shut down after
    /// all of `body`. This is for a client of HTTP/1.0, to which an orderly close says that the
    /// response is complete.
    pub fn reset_unless_complete(self: Arc<Self>, body: Body) -> Body {
        self.socket.lock().iter().for_each(|(stream, _)| drop(stream.set_zero_linger()));
        self.is_unfinished.store(true, Relaxed);
        body.inspect_err(move |_| self.close()).boxed_unsync()
    }

    /// Has it end in a reset once its client has all that was written, or no longer. That is the only
    /// way to tell a client which has had its 2xx that its upload was cut short.
    pub fn set_ends_in_reset(&self, ends_in_reset: bool) {
        self.ends_in_reset.store(ends_in_reset, Relaxed);
    }

    pub(super) fn ends_in_reset(&self) -> bool {
        self.ends_in_reset.load(Relaxed)
    }

    /// Whether a close would be a reset.
    pub(super) fn is_unfinished(&self) -> bool {
        self.is_unfinished.load(Relaxed)
    }

    /// All that was to be written has been, so the close may be orderly.
    pub(super) fn finish(&self) -> io::Result<()> {
        match (self.is_unfinished.swap(false, Relaxed), &*self.socket.lock()) {
            (true, Some((stream, _))) => Ok(set_socket_linger(stream, None)?),
            _ => Ok(()),
        }
    }

    /// Whether the connection has been reset, has timed out, or has been closed here. After the end
    /// of the input, a read does not tell.
    pub fn is_reset(&self) -> bool {
        self.socket.lock().as_ref().is_none_or(|(stream, _)| stream.peer_addr().is_err())
    }

    /// Whether the client has shut down its sending half, though some of its input may be unread.
    pub fn has_input_ended(&self) -> bool {
        const TCP_CLOSE_WAIT: u8 = 8;
        self.with_socket(tcp_info).flatten().is_some_and(|it| it.tcpi_state == TCP_CLOSE_WAIT)
    }

    /// Whether the kernel has something for the client that is unsent or unacknowledged.
    pub fn is_delivering(&self) -> bool {
        let info = self.with_socket(tcp_info).flatten();
        info.is_some_and(|it| it.tcpi_notsent_bytes > 0 || it.tcpi_unacked > 0) && !self.is_reset()
    }

    /// Looks at the socket, unless that has been closed.
    pub(super) fn with_socket<T>(&self, look: impl FnOnce(&TcpStream) -> T) -> Option<T> {
        self.socket.lock().as_ref().map(|(stream, _)| look(stream))
    }

    /// Frees its descriptor now.
    pub(crate) fn close(&self) {
        drop(self.socket.lock().take());
        self.reader.wake();
        self.writer.wake();
    }

    /// Polls a `read` of the socket, unless that has been closed.
    pub fn poll_read<T>(
        &self,
        cx: &mut Context,
        read: impl FnOnce(Pin<&mut TcpStream>, &mut Context) -> Poll<io::Result<T>>,
    ) -> Poll<io::Result<T>> {
        self.poll(&self.reader, cx, read)
    }

    /// Polls a `write` to the socket, unless that has been closed.
    pub fn poll_write<T>(
        &self,
        cx: &mut Context,
        write: impl FnOnce(Pin<&mut TcpStream>, &mut Context) -> Poll<io::Result<T>>,
    ) -> Poll<io::Result<T>> {
        self.poll(&self.writer, cx, write)
    }

    fn poll<T>(
        &self,
        waiter: &AtomicWaker,
        cx: &mut Context,
        step: impl FnOnce(Pin<&mut TcpStream>, &mut Context) -> Poll<io::Result<T>>,
    ) -> Poll<io::Result<T>> {
        let mut socket = self.socket.lock();
        let (stream, _) = socket.as_mut().ok_or(io::ErrorKind::ConnectionAborted)?;
        let polled = step(Pin::new(stream), cx);
        if polled.is_pending() {
            waiter.register(cx.waker());
        }
        polled
    }
}

#[cfg(test)]
pub(super) mod tests {
    use tokio::net::TcpListener;

    use super::*;

    #[derive(PartialEq, Hash)]
    pub enum Caller {
        Stranger,
        Sandbox(&'static str),
        Operator,
    }

    impl Identity for Caller {
        fn is_anonymous(&self) -> bool {
            *self == Self::Stranger
        }
    }

    #[tokio::test]
    async fn whoever_holds_the_most_connections_loses_its_oldest() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let mut connections = Connections::new(48);
        let mut open = async |caller: Caller, count: usize| {
            let mut opened = Vec::new();
            for _ in 0..count {
                let stream = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
                drop(listener.accept().await.unwrap());
                let (connection, mut request) = (connections.admit(stream), Extensions::new());
                connection.attach(&mut request);
                Connection::attribute(&request, &caller, || None);
                opened.push(connection);
            }
            opened
        };
        let closed = |held: &[Arc<Connection>]| {
            let is_closed = |connection: &Arc<Connection>| connection.socket.lock().is_none();
            assert!(held.is_sorted_by_key(|connection| !is_closed(connection)));
            held.partition_point(is_closed)
        };
        let operator = open(Caller::Operator, 4).await;
        let (neighbour, strangers) =
            (open(Caller::Sandbox("pup"), 4).await, open(Caller::Stranger, 4).await);
        let deleted = open(Caller::Sandbox("vole"), 100).await;
        assert_eq!(
            [&operator, &neighbour, &strangers, &deleted].map(|it| closed(it)),
            [0, 0, 0, 64]
        );

        let flood = open(Caller::Stranger, 100).await;
        assert_eq!([&operator, &neighbour].map(|it| closed(it)), [0, 0]);
        // The two share the 40 that are left, give or take what is admitted between two rankings.
        assert!((100 - closed(&deleted)).abs_diff(20) <= 48 / RANKINGS_PER_TURNOVER);
        assert_eq!(closed(&deleted) + closed(&flood), 160);
    }
}
