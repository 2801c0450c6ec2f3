//! A body that counts its bytes as they are taken from it.

use std::pin::Pin;
use std::task::{Context, Poll, ready};

use bytes::Bytes;
use http_body::{Body, Frame, SizeHint};

use crate::Progress;
use crate::tuning::COUNTED_PIECE_BYTES;

pub(super) struct Counted<B> {
    body: B,
    /// What is left of the latest frame. A connection would take a whole pack as one frame.
    rest: Bytes,
    progress: Option<Progress>,
}

impl<B> Counted<B> {
    pub fn new(body: B, progress: Option<Progress>) -> Self {
        Self { body, rest: Bytes::new(), progress }
    }
}

impl<B: Body<Data = Bytes> + Unpin> Body for Counted<B> {
    type Data = Bytes;
    type Error = B::Error;

    fn poll_frame(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, B::Error>>> {
        let Self { body, rest, progress } = self.get_mut();
        let Some(progress) = progress else { return Pin::new(body).poll_frame(context) };
        if rest.is_empty() {
            match ready!(Pin::new(body).poll_frame(context)) {
                Some(Ok(frame)) if frame.is_data() => *rest = frame.into_data().unwrap_or_default(),
                other => return Poll::Ready(other),
            }
        }
        let piece = rest.split_to(rest.len().min(COUNTED_PIECE_BYTES));
        progress.add(piece.len());
        Poll::Ready(Some(Ok(Frame::data(piece))))
    }

    fn is_end_stream(&self) -> bool {
        self.rest.is_empty() && self.body.is_end_stream()
    }

    fn size_hint(&self) -> SizeHint {
        let exact = self.body.size_hint().exact();
        exact.map(|bytes| SizeHint::with_exact(bytes + self.rest.len() as u64)).unwrap_or_default()
    }
}
