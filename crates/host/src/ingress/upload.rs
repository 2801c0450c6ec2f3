//! A request's body, as a client sends it.

use std::pin::Pin;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use bytes::Bytes;
use http_body::{Frame, SizeHint};
use roost_wire::BoxError;
use tokio::time::Sleep;

use super::headers::strip_trailers;

/// A client that sends nothing for this long in the middle of a body is taken to have gone. Until
/// then it keeps its machine awake.
const MAX_SILENCE: Duration = Duration::from_secs(60);

/// A body that has none of Roost's headers in its trailers, and that cannot stall for ever.
pub struct Upload<B> {
    body: B,
    silence: Option<Pin<Box<Sleep>>>,
}

impl<B> Upload<B> {
    pub fn new(body: B) -> Self {
        Self { body, silence: None }
    }
}

impl<B> http_body::Body for Upload<B>
where
    B: http_body::Body<Data = Bytes, Error: Into<BoxError>> + Unpin,
{
    type Data = Bytes;
    type Error = BoxError;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, BoxError>>> {
        let polled = Pin::new(&mut self.body).poll_frame(cx);
        if polled.is_ready() {
            self.silence = None;
            return polled.map_ok(strip_trailers).map_err(Into::into);
        }
        let silence = self.silence.get_or_insert_with(|| Box::pin(tokio::time::sleep(MAX_SILENCE)));
        ready!(silence.as_mut().poll(cx));
        Poll::Ready(Some(Err("the client stopped sending the body".into())))
    }

    fn is_end_stream(&self) -> bool {
        self.body.is_end_stream()
    }

    /// This is how a body is known to be small enough to keep.
    fn size_hint(&self) -> SizeHint {
        self.body.size_hint()
    }
}

#[cfg(test)]
mod tests {
    use futures::{StreamExt, stream};
    use http_body_util::{BodyExt, StreamBody};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_body_may_be_slow_but_may_not_stop() {
        let slow = stream::iter(0..3).then(|_| async {
            tokio::time::sleep(MAX_SILENCE * 3 / 4).await;
            Ok::<_, BoxError>(Frame::data(Bytes::from("more")))
        });
        let mut upload = Upload::new(StreamBody::new(slow.chain(stream::pending()).boxed()));
        for _ in 0..3 {
            upload.frame().await.unwrap().unwrap();
        }
        upload.frame().await.unwrap().unwrap_err();
    }
}
