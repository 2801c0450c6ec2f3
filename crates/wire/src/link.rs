//! One kept HTTP/1.1 connection, to a peer or to a guest.

use std::future::poll_fn;
use std::pin::pin;
use std::task::{Context, Waker};

use futures::FutureExt;
use futures::future::BoxFuture;
use http::{Request, Response};
use hyper::body::Incoming;
use hyper::client::conn::http1::{Builder, SendRequest};
use hyper_util::rt::TokioIo;
use roost_model::CallError;
use tokio::io::{AsyncRead, AsyncWrite};

use crate::Body;

/// Bounds a message's head, and what a connection buffers of a body.
pub(crate) const MAX_BUFFER_BYTES: usize = 128 << 10;

/// The sending end of a connection that carries one exchange at a time.
///
/// hyper would give the connection a task of its own, so that each request and each answer is
/// handed from one task to another, often across threads. Here whoever sends does the connection's
/// work too, until an answer comes whose body outlasts its head.
pub struct Link {
    sender: SendRequest<Body>,
    /// None once it has a task of its own, or has ended.
    connection: Option<BoxFuture<'static, ()>>,
}

impl Link {
    /// Speaks HTTP/1.1 on `stream`, until it ends or the link is dropped and idle.
    pub async fn open<S>(stream: S) -> Result<Self, CallError>
    where
        S: AsyncRead + AsyncWrite + Send + Unpin + 'static,
    {
        let (sender, connection) = Builder::new()
            .max_buf_size(MAX_BUFFER_BYTES)
            .handshake(TokioIo::new(stream))
            .await
            .map_err(|_| CallError::NotDelivered)?;
        Ok(Self { sender, connection: Some(connection.with_upgrades().map(drop).boxed()) })
    }

    /// Whether the connection is known to have ended.
    pub fn is_closed(&mut self) -> bool {
        self.drive(&mut Context::from_waker(Waker::noop()));
        self.sender.is_closed()
    }

    fn drive(&mut self, context: &mut Context<'_>) {
        self.connection.take_if(|connection| connection.poll_unpin(context).is_ready());
    }

    /// Sends `request` and waits for the head of its answer. `NotDelivered` means that not one
    /// byte was written. Dropping the future, and then the link, closes the connection.
    pub async fn send(&mut self, request: Request<Body>) -> Result<Response<Incoming>, CallError> {
        if self.is_closed() {
            return Err(CallError::NotDelivered);
        }
        let mut answer = pin!(self.sender.try_send_request(request));
        let answer = poll_fn(|context| {
            self.drive(context);
            match self.connection {
                // Only the line above can complete it, so it need not wake anyone.
                Some(_) => answer.poll_unpin(&mut Context::from_waker(Waker::noop())),
                None => answer.poll_unpin(context),
            }
        })
        .await;
        // This also takes back the waker that the connection would use for the next request.
        if !self.is_closed() && !self.sender.is_ready() {
            self.connection.take().map(tokio::spawn);
        }
        answer.map_err(|mut error| match error.take_message() {
            Some(_) => CallError::NotDelivered,
            None => CallError::Unanswered,
        })
    }

    /// Waits until the exchange is over, and tells whether the connection is fit for another.
    pub(crate) async fn freed(&mut self) -> bool {
        self.sender.ready().await.is_ok()
    }

    /// Calls `keep` once the exchange is over, if the connection is then fit for another.
    pub fn when_free(mut self, keep: impl FnOnce(Self) + Send + 'static) {
        if self.sender.is_ready() {
            return keep(self);
        }
        tokio::spawn(async move {
            if self.freed().await {
                keep(self);
            }
        });
    }
}
