//! One kept HTTP/1.1 connection, to a peer or to a guest.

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
pub struct Link(SendRequest<Body>);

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
        tokio::spawn(connection.with_upgrades());
        Ok(Self(sender))
    }

    /// Whether the connection is known to have ended.
    pub fn is_closed(&self) -> bool {
        self.0.is_closed()
    }

    /// Sends `request` and waits for the head of its answer. `NotDelivered` means that not one
    /// byte was written. Dropping the future closes the connection.
    pub async fn send(&mut self, request: Request<Body>) -> Result<Response<Incoming>, CallError> {
        self.0.try_send_request(request).await.map_err(|mut error| match error.take_message() {
            Some(_) => CallError::NotDelivered,
            None => CallError::Unanswered,
        })
    }

    /// Waits until the exchange is over, and tells whether the connection is fit for another.
    pub(crate) async fn freed(&mut self) -> bool {
        self.0.ready().await.is_ok()
    }

    /// Calls `keep` once the exchange is over, if the connection is then fit for another.
    pub fn when_free(mut self, keep: impl FnOnce(Self) + Send + 'static) {
        if self.0.is_ready() {
            return keep(self);
        }
        tokio::spawn(async move {
            if self.freed().await {
                keep(self);
            }
        });
    }
}
