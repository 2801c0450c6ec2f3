//! The bound on the descriptors that clients' connections may take.
//!
//! A connection counts for as long as its socket is open: in a TLS handshake, as a WebSocket, and
//! while it lingers. Asking one to finish is not enough, because its client can put that off. So when
//! there is no room, the oldest connection that has never shown a good token is closed at once.

use std::collections::VecDeque;
use std::io;
use std::pin::Pin;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::task::{Context, Poll};

use futures::task::AtomicWaker;
use http::Extensions;
use http_body_util::BodyExt;
use parking_lot::Mutex;
use tokio::net::TcpStream;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::access::Caller;
use crate::body::Body;

/// Every open connection of a listener.
pub struct Connections {
    most: usize,
    room: Arc<Semaphore>,
    /// Those that may be closed to make room, the oldest first, among some that no longer may.
    anonymous: VecDeque<Weak<Connection>>,
}

/// A client's socket, which can be closed under the tasks that use it.
pub struct Connection {
    socket: Mutex<Option<(TcpStream, OwnedSemaphorePermit)>>,
    has_shown_token: AtomicBool,
    /// A WebSocket is read by one task and written by another. Both must hear of a close.
    reader: AtomicWaker,
    writer: AtomicWaker,
}

impl Connections {
    pub fn new(most: usize) -> Self {
        Self { most, room: Arc::new(Semaphore::new(most)), anonymous: VecDeque::new() }
    }

    /// How many sockets are open.
    pub fn count(&self) -> usize {
        self.most - self.room.available_permits()
    }

    /// Takes a new socket in, unless the holders of tokens have all the room.
    pub fn admit(&mut self, stream: TcpStream) -> Option<Arc<Connection>> {
        let permit = loop {
            if let Ok(permit) = self.room.clone().try_acquire_owned() {
                break permit;
            }
            if let Some(oldest) = if_anonymous(&self.anonymous.pop_front()?) {
                metrics::counter!("roost_connections_evicted_total").increment(1);
                oldest.close();
            }
        };
        if self.anonymous.len() > 2 * self.count() {
            self.anonymous.retain(|connection| if_anonymous(connection).is_some());
        }
        let connection = Arc::new(Connection {
            socket: Mutex::new(Some((stream, permit))),
            has_shown_token: AtomicBool::new(false),
            reader: AtomicWaker::new(),
            writer: AtomicWaker::new(),
        });
        self.anonymous.push_back(Arc::downgrade(&connection));
        Some(connection)
    }
}

/// The connection, if it is still in use and has never shown a good token.
pub fn if_anonymous(connection: &Weak<Connection>) -> Option<Arc<Connection>> {
    connection.upgrade().filter(|connection| !connection.has_shown_token.load(Relaxed))
}

impl Connection {
    /// Lets whoever judges a request's token [`Connection::note`] that, if it would be news.
    pub fn attach(self: &Arc<Self>, request: &mut Extensions) {
        if !self.has_shown_token.load(Relaxed) {
            request.insert(Arc::downgrade(self));
        }
    }

    /// Notes who has sent a request. A good token keeps its connection from being closed for room.
    pub fn note(request: &Extensions, caller: &Caller) {
        if *caller != Caller::Stranger
            && let Some(connection) = request.get::<Weak<Self>>().and_then(Weak::upgrade)
        {
            connection.has_shown_token.store(true, Relaxed);
        }
    }

    /// Makes the connection end in a reset if `body` breaks off. This is for a client of HTTP/1.0, to
    /// which an orderly close says that the answer is complete.
    pub fn reset_if_broken(self: Arc<Self>, body: Body) -> Body {
        let reset = move |error| {
            self.socket.lock().iter().for_each(|(stream, _)| drop(stream.set_zero_linger()));
            self.close();
            error
        };
        body.map_err(reset).boxed_unsync()
    }

    /// Frees its descriptor now.
    fn close(&self) {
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
