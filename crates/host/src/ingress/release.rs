//! The way out for a guest's bytes. Each lot is cleared after the guest has produced it and before
//! it leaves, so a host that has lost its lease or the machine says nothing more for it.

use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::BoxFuture;
use http::{Response, StatusCode};
use http_body::{Frame, SizeHint};
use http_body_util::BodyExt;
use hyper::body::Incoming;
use hyper::upgrade::OnUpgrade;
use hyper_util::rt::TokioIo;
use roost_node::Pass;
use roost_wire::{Body, BoxError};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use super::headers::strip_trailers;
use super::holds::Hold;

const TUNNEL_BUFFER_BYTES: usize = 16 << 10;
/// How long a guest may go on sending on a WebSocket that its client has closed.
const LAST_WORDS: Duration = Duration::from_secs(2);

/// A guest's answer whose head has been cleared.
pub struct Answer {
    pub response: Response<Incoming>,
    /// Present if the guest runs here. Otherwise its owner has cleared whatever arrives.
    pub pass: Option<Pass>,
}

impl Answer {
    /// The answer as it goes out. `upgrade` is the asker's side of a WebSocket.
    pub fn release(self, hold: Hold, upgrade: Option<OnUpgrade>) -> Response<Body> {
        let Self { mut response, pass } = self;
        if let Some(asker) = upgrade
            && response.status() == StatusCode::SWITCHING_PROTOCOLS
        {
            let answerer = hyper::upgrade::on(&mut response);
            tokio::spawn(async move {
                let _hold = hold;
                match pass {
                    // Either end learns of a failure by the close that follows.
                    Some(pass) => drop(tunnel(asker, answerer, pass).await),
                    None => roost_wire::splice(asker, answerer).await,
                }
            });
            return response.map(|_| Body::default());
        }
        let pass = pass.map(Arc::new);
        response.map(|body| {
            Outgoing { body, pass, withheld: None, closed: None, _hold: hold }.boxed_unsync()
        })
    }
}

async fn tunnel(client: OnUpgrade, guest: OnUpgrade, pass: Pass) -> io::Result<()> {
    pass.linger();
    let (client, guest) = tokio::try_join!(client, guest).map_err(io::Error::other)?;
    let (mut from_client, mut to_client) = tokio::io::split(TokioIo::new(client));
    let (mut from_guest, mut to_guest) = tokio::io::split(TokioIo::new(guest));
    let inward = async {
        tokio::io::copy(&mut from_client, &mut to_guest).await?;
        to_guest.shutdown().await?;
        // The guest may have last words, but may not keep itself awake by never closing.
        tokio::time::sleep(LAST_WORDS).await;
        Ok(())
    };
    let outward = async {
        let mut buffer = vec![0; TUNNEL_BUFFER_BYTES];
        while let length @ 1.. = from_guest.read(&mut buffer).await? {
            pass.cleared().await.map_err(io::Error::other)?;
            to_client.write_all(&buffer[..length]).await?;
            to_client.flush().await?;
        }
        to_client.shutdown().await
    };
    tokio::select! {
        ended = inward => ended,
        ended = outward => ended,
        () = pass.closed() => Ok(()),
    }
}

type Next = Option<Result<Frame<Bytes>, BoxError>>;

/// An answer's body. While it lives, the request has its place and the machine stays awake.
struct Outgoing {
    body: Incoming,
    pass: Option<Arc<Pass>>,
    /// A frame, or the end, that is waiting to be cleared.
    withheld: Option<BoxFuture<'static, Next>>,
    /// Made only once the guest keeps us waiting, which for most answers is never.
    closed: Option<BoxFuture<'static, ()>>,
    _hold: Hold,
}

impl http_body::Body for Outgoing {
    type Data = Bytes;
    type Error = BoxError;

    fn poll_frame(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<Next> {
        let this = &mut *self;
        if let Some(withheld) = &mut this.withheld {
            let next = ready!(withheld.poll_unpin(cx));
            this.withheld = None;
            return Poll::Ready(next);
        }
        let polled = Pin::new(&mut this.body).poll_frame(cx).map_err(BoxError::from);
        let Some(pass) = &this.pass else { return polled };
        let Poll::Ready(next) = polled.map_ok(strip_trailers) else {
            let closed = this.closed.get_or_insert_with(|| {
                let pass = pass.clone();
                async move { pass.closed().await }.boxed()
            });
            ready!(closed.poll_unpin(cx));
            this.closed = None;
            return Poll::Ready(Some(Err("the guest was stopped".into())));
        };
        if pass.is_clear() {
            return Poll::Ready(next);
        }
        let pass = pass.clone();
        this.withheld = Some(Box::pin(async move {
            pass.cleared().await.map_or_else(|error| Some(Err(error.into())), |()| next)
        }));
        self.poll_frame(cx)
    }

    fn is_end_stream(&self) -> bool {
        self.withheld.is_none() && self.body.is_end_stream()
    }

    fn size_hint(&self) -> SizeHint {
        if self.withheld.is_some() { SizeHint::default() } else { self.body.size_hint() }
    }
}
