//! A connection with a guest, as an ordinary stream.

use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use roost_driver::{GuestError, Io};
use smoltcp::iface::SocketHandle;
use smoltcp::socket::tcp::{Socket, State};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::sync::oneshot;

use super::shared_stack::SharedStack;
use super::spare::Unused;
use crate::tuning::{HALF_CLOSED_PROBE_INTERVAL, SYN_RESEND_INTERVAL};

pub struct Connection {
    shared: Arc<SharedStack>,
    handle: SocketHandle,
    /// Whether it has carried a request, or has waited for one.
    is_kept: bool,
    answer_listener: Option<oneshot::Sender<()>>,
}

impl Connection {
    /// Connects to a port of the guest.
    ///
    /// A wake lets all its held requests go at once, and many servers listen with a short queue:
    /// Python's has five places. Linux drops what does not fit, and TCP would try again after 1, 3
    /// and 7 s. So a port gets one handshake at a time, of which only the SYN can then be dropped,
    /// and that is soon sent again. The pauses grow, since a guest that is short of a core could
    /// otherwise spend all its share on the repeats.
    pub(super) async fn open(shared: &Arc<SharedStack>, port: u16) -> Result<Self, GuestError> {
        let _turn = shared.handshakes_on(port).lock_owned().await;
        let handle = shared.change(|stack| match stack.is_closed {
            true => Err(GuestError::Gone),
            false => {
                stack.connect(port).ok_or_else(|| GuestError::unavailable("too many connections"))
            }
        })?;
        let connection =
            Self { shared: shared.clone(), handle, is_kept: false, answer_listener: None };
        let began = tokio::time::Instant::now();
        let is_established = loop {
            let pause = SYN_RESEND_INTERVAL.max(began.elapsed() / 2);
            match tokio::time::timeout(pause, connection.established()).await {
                Ok(is_established) => break is_established,
                Err(_) => shared.change(|stack| stack.resend_syn(handle)),
            }
        };
        match is_established {
            true => Ok(connection),
            false if shared.stack.lock().is_closed => Err(GuestError::Gone),
            false => Err(GuestError::NoSuchPort(port)),
        }
    }

    /// Takes a connection that the guest is opening. It hears nothing until [`Connection::answer`].
    pub(super) fn accepted(shared: Arc<SharedStack>, handle: SocketHandle) -> Self {
        shared.stack.lock().mark_lasting(handle);
        Self { shared, handle, is_kept: false, answer_listener: None }
    }

    /// Completes the guest's handshake, unless the guest has given up.
    pub(super) async fn answer(&self) -> io::Result<()> {
        self.change(|socket| socket.pause_synack(false));
        self.established().await.then_some(()).ok_or(io::ErrorKind::ConnectionAborted.into())
    }

    /// Resets it, so that the guest does not take a failure for the end of the data.
    pub(super) fn abort(&self) {
        self.change(Socket::abort);
    }

    /// Completes when the guest has taken all that was written, or never will.
    pub(super) async fn delivered(&self) {
        std::future::poll_fn(|context| self.poll_delivered(context)).await;
    }

    /// Tells whether the guest has ended its data, though some may be unread. It must not outlive the
    /// connection.
    pub(super) fn has_ended(&self) -> impl Fn() -> bool + use<> {
        use smoltcp::socket::tcp::State::{CloseWait, Closing, LastAck, TimeWait};
        let (shared, handle) = (self.shared.clone(), self.handle);
        move || {
            let state = shared.stack.lock().socket(handle).state();
            matches!(state, CloseWait | LastAck | Closing | TimeWait)
        }
    }

    /// Completes when the guest no longer has the connection. It must not outlive the connection.
    ///
    /// A guest that has closed and one that has only shut down its sending half look alike, until
    /// the first's kernel forgets the connection and answers a keepalive with a reset. An end that
    /// waits behind unread data is not seen at all, so that is probed too.
    pub(super) fn forgotten(&self) -> impl Future<Output = ()> + use<> {
        let (shared, handle) = (self.shared.clone(), self.handle);
        async move {
            let mut closed = std::future::poll_fn(|context| {
                let mut stack = shared.stack.lock();
                let socket = stack.socket(handle);
                socket.register_recv_waker(context.waker());
                if socket.is_active() { Poll::Pending } else { Poll::Ready(()) }
            });
            while tokio::time::timeout(HALF_CLOSED_PROBE_INTERVAL, &mut closed).await.is_err() {
                shared.change(|stack| {
                    let socket = stack.socket(handle);
                    let may_have_ended = !socket.may_recv() || socket.can_recv();
                    stack.keep_alive(handle, may_have_ended.then_some(HALF_CLOSED_PROBE_INTERVAL));
                });
            }
        }
    }

    /// Makes a change of which the guest has to hear, even if it is paused.
    fn change(&self, change: impl FnOnce(&mut Socket<'static>)) {
        self.shared.change(|stack| {
            change(stack.socket(self.handle));
            stack.stir(self.handle);
        });
    }

    fn poll_delivered(&self, context: &Context<'_>) -> Poll<()> {
        let mut stack = self.shared.stack.lock();
        let socket = stack.socket(self.handle);
        socket.register_send_waker(context.waker());
        if queued_bytes(socket) > 0 { Poll::Pending } else { Poll::Ready(()) }
    }

    async fn established(&self) -> bool {
        std::future::poll_fn(|context| {
            let mut stack = self.shared.stack.lock();
            let socket = stack.socket(self.handle);
            if matches!(socket.state(), State::SynSent | State::SynReceived) {
                socket.register_send_waker(context.waker());
                return Poll::Pending;
            }
            Poll::Ready(socket.may_send())
        })
        .await
    }
}

/// What the guest has yet to take, and still may.
fn queued_bytes(socket: &Socket) -> usize {
    if socket.is_active() { socket.send_queue() } else { 0 }
}

impl Unused for Connection {
    fn is_untouched(&self) -> bool {
        let mut stack = self.shared.stack.lock();
        let socket = stack.socket(self.handle);
        socket.state() == State::Established && !socket.can_recv()
    }

    fn mark_kept(&mut self) {
        self.is_kept = true;
    }

    fn report_answer(&mut self, listener: oneshot::Sender<()>) {
        self.answer_listener = Some(listener);
    }
}

impl Io for Connection {
    fn queued_bytes(&self) -> usize {
        queued_bytes(self.shared.stack.lock().socket(self.handle))
    }

    fn deliver_within(&mut self, within: Duration) {
        let is_kept = std::mem::replace(&mut self.is_kept, true);
        self.shared.change(|stack| stack.deliver_within(self.handle, within, is_kept));
    }

    fn reset(&self) {
        self.abort();
    }

    fn mark_lasting(&self) {
        self.shared.stack.lock().mark_lasting(self.handle);
    }

    fn set_unfinished(&self, is_unfinished: bool) {
        self.shared.stack.lock().set_unfinished(self.handle, is_unfinished);
    }
}

impl AsyncRead for Connection {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let read = self.shared.contain(|stack| stack.read(self.handle, buffer, context.waker()))?;
        if read.is_ready() {
            // The guest may be waiting for the room.
            self.shared.changed.notify_one();
        }
        if let Some(listener) = self.answer_listener.take_if(|_| !buffer.filled().is_empty()) {
            let _ = listener.send(());
        }
        read
    }
}

impl AsyncWrite for Connection {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        let sent = self.shared.contain(|stack| stack.write(self.handle, bytes, context.waker()))?;
        self.shared.changed.notify_one();
        sent.map(|sent| sent.ok_or_else(|| io::ErrorKind::BrokenPipe.into()))
    }

    fn poll_flush(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        std::task::ready!(self.poll_delivered(context));
        let is_whole = self.shared.stack.lock().socket(self.handle).send_queue() == 0;
        Poll::Ready(is_whole.then_some(()).ok_or(io::ErrorKind::BrokenPipe.into()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.change(Socket::close);
        Poll::Ready(Ok(()))
    }
}

impl Drop for Connection {
    fn drop(&mut self) {
        self.shared.change(|stack| stack.release(self.handle));
    }
}
