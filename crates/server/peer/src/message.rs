//! What hosts send each other. The wire does not look inside.

use std::sync::Arc;

use bytes::Bytes;
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

/// The most that a head or trailers may hold. A larger body than this travels as a [`Flow`].
pub const MAX_WHOLE_BYTES: usize = 128 << 10;

/// A question or an answer.
pub struct Message {
    /// What comes first.
    pub head: Bytes,
    /// The rest.
    pub content: Content,
}

/// The body of a [`Message`].
pub enum Content {
    /// It is all there.
    Whole(Bytes),
    /// It comes at the pace at which it is read. A question's is not sent at all until then.
    Flow(Flow),
}

/// A body that comes piece by piece.
pub type Flow = BoxStream<'static, Result<Piece, Broken>>;

/// A part of a [`Flow`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Piece {
    /// Some of its bytes.
    Data(Bytes),
    /// What follows them all.
    Trailers(Bytes),
}

/// A [`Flow`] was cut off before its end.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the body ended early")]
pub struct Broken;

impl Message {
    /// A message with an empty body.
    pub fn bare(head: impl Into<Bytes>) -> Self {
        Self { head: head.into(), content: Content::Whole(Bytes::new()) }
    }
}

impl Content {
    /// The same bytes, piece by piece.
    pub fn into_flow(self) -> Flow {
        match self {
            Self::Whole(bytes) => stream::iter([Ok(Piece::Data(bytes))]).boxed(),
            Self::Flow(flow) => flow,
        }
    }

    /// All its bytes, unless they are more than `max_bytes`.
    pub async fn collect(self, max_bytes: usize) -> Result<Bytes, Broken> {
        let mut flow = match self {
            Self::Whole(bytes) => return Ok(bytes),
            Self::Flow(flow) => flow,
        };
        let mut all = Vec::new();
        while let Some(Piece::Data(bytes)) = flow.try_next().await? {
            if all.len() + bytes.len() > max_bytes {
                return Err(Broken);
            }
            all.extend_from_slice(&bytes);
        }
        Ok(all.into())
    }
}

/// A question's body, which can be offered to one receiver after another until one begins to read it.
pub enum Parcel {
    /// It can be sent any number of times.
    Kept(Bytes),
    /// The first receiver to read it takes it for good.
    Unread(Arc<Mutex<Option<Flow>>>),
}

impl From<Content> for Parcel {
    fn from(content: Content) -> Self {
        match content {
            Content::Whole(bytes) => Self::Kept(bytes),
            Content::Flow(flow) => Self::Unread(Arc::new(Mutex::new(Some(flow)))),
        }
    }
}

impl Parcel {
    /// Whether all of it is still here to be sent.
    pub fn is_intact(&self) -> bool {
        match self {
            Self::Kept(_) => true,
            Self::Unread(flow) => flow.lock().is_some(),
        }
    }

    /// The body, for one attempt. A flow leaves the parcel only when it is first polled.
    pub fn offer(&self) -> Content {
        match self {
            Self::Kept(bytes) => Content::Whole(bytes.clone()),
            Self::Unread(flow) => {
                let flow = flow.clone();
                let claim = async move { flow.lock().take().ok_or(Broken) };
                Content::Flow(stream::once(claim).try_flatten().boxed())
            }
        }
    }
}
