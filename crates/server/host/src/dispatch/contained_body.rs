//! A stream's body is made as it is read, after its call has returned.

use std::pin::Pin;
use std::task::{Context, Poll};

use bytes::Bytes;
use http_body::{Body, Frame, SizeHint};
use roost_driver::panics::contain_call;

/// The body of a call's answer, which a panic breaks off.
pub struct ContainedBody(pub axum::body::Body);

impl Body for ContainedBody {
    type Data = Bytes;
    type Error = axum::Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, axum::Error>>> {
        contain_call(|| Pin::new(&mut self.0).poll_frame(context)).map_err(axum::Error::new)?
    }

    fn is_end_stream(&self) -> bool {
        self.0.is_end_stream()
    }

    fn size_hint(&self) -> SizeHint {
        self.0.size_hint()
    }
}
