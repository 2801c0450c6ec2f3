//! The messages that hosts send each other. This crate does not look inside them.

use std::sync::Arc;

use bytes::Bytes;
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

/// The most that a head or trailers may hold. A larger body than this travels as a
/// [`ContentStream`].
pub const MAX_WHOLE_BYTES: usize = 128 << 10;

/// A request or a response.
pub struct Message {
    /// The request head or the response head.
    pub head: Bytes,
    /// The body.
    pub content: Content,
}

/// The body of a [`Message`], which RFC 9110 calls its content.
pub enum Content {
    /// A body that is in memory.
    Whole(Bytes),
    /// A body that arrives as fast as it is read. A request's is not sent at all until its receiver
    /// first reads it.
    Stream(ContentStream),
}

/// A body that arrives piece by piece.
pub type ContentStream = BoxStream<'static, Result<Piece, Broken>>;

/// A part of a [`ContentStream`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Piece {
    /// Some of the body's bytes.
    Data(Bytes),
    /// The HTTP trailers, which follow the last of the data.
    Trailers(Bytes),
}

/// A [`ContentStream`] was cut off before its end.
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
    /// The body as a stream, whether or not it is one already.
    pub fn into_stream(self) -> ContentStream {
        match self {
            Self::Whole(bytes) => stream::iter([Ok(Piece::Data(bytes))]).boxed(),
            Self::Stream(pieces) => pieces,
        }
    }

    /// Reads the whole body, and fails if it is longer than `max_bytes`.
    pub async fn collect(self, max_bytes: usize) -> Result<Bytes, Broken> {
        let mut pieces = match self {
            Self::Whole(bytes) => return Ok(bytes),
            Self::Stream(pieces) => pieces,
        };
        let mut all = Vec::new();
        while let Some(Piece::Data(bytes)) = pieces.try_next().await? {
            if all.len() + bytes.len() > max_bytes {
                return Err(Broken);
            }
            all.extend_from_slice(&bytes);
        }
        Ok(all.into())
    }
}

/// A request's body, which can be offered to one receiver after another until one begins to read
/// it.
pub enum RequestBody {
    /// A body in memory, which can be sent any number of times.
    Buffered(Bytes),
    /// A stream, which the first receiver to read it takes for good.
    Streaming(Arc<Mutex<Option<ContentStream>>>),
}

impl From<Content> for RequestBody {
    fn from(content: Content) -> Self {
        match content {
            Content::Whole(bytes) => Self::Buffered(bytes),
            Content::Stream(pieces) => Self::Streaming(Arc::new(Mutex::new(Some(pieces)))),
        }
    }
}

impl RequestBody {
    /// Whether all of the body is still here to be sent.
    pub fn is_intact(&self) -> bool {
        match self {
            Self::Buffered(_) => true,
            Self::Streaming(pieces) => pieces.lock().is_some(),
        }
    }

    /// The body for one attempt to send it. A stream is taken only when it is first polled.
    pub fn offer(&self) -> Content {
        match self {
            Self::Buffered(bytes) => Content::Whole(bytes.clone()),
            Self::Streaming(pieces) => {
                let pieces = pieces.clone();
                let claim = async move { pieces.lock().take().ok_or(Broken) };
                Content::Stream(stream::once(claim).try_flatten().boxed())
            }
        }
    }
}
