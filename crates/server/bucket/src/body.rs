//! Bodies on their way in and out, under the cap on bandwidth and a bound on memory.

use std::ops::Range;
use std::sync::Arc;

use base64::prelude::{BASE64_STANDARD, Engine};
use futures::{StreamExt, stream};
use http::HeaderMap;
use md5::{Digest, Md5};
use s3s::dto::StreamingBlob;
use s3s::{S3Result, TrailingHeaders, s3_error};
use tokio::sync::{Semaphore, SemaphorePermit};

use crate::checksums;
use crate::shaping::Shaping;
use crate::stats::Stats;
use crate::store::{Content, Object};
use crate::tuning::{
    CAPPED_PIECE_BYTES, MAX_BUFFERED_BYTES, MAX_OBJECT_BYTES, PIECE_BYTES, SMALL_BYTES,
    STALL_TIMEOUT,
};

/// The room that is left for large bodies.
static BUFFERED_BYTES: Semaphore = Semaphore::const_new(MAX_BUFFERED_BYTES);

/// What a client said about the body that it sends.
pub(crate) struct Declared {
    pub length: Option<i64>,
    pub md5_base64: Option<String>,
    pub headers: HeaderMap,
    /// These arrive after the body.
    pub trailers: Option<TrailingHeaders>,
}

pub(crate) struct Received {
    pub content: Content,
    pub etag: String,
    /// The checksums that it was found to match, as headers.
    pub verified: HeaderMap,
    pub memory: Option<SemaphorePermit<'static>>,
}

/// Waits for room to hold a body. A small one never waits.
pub(crate) async fn reserve(size: u64) -> S3Result<Option<SemaphorePermit<'static>>> {
    match size {
        0..=SMALL_BYTES => Ok(None),
        _ if size <= MAX_OBJECT_BYTES => Ok(BUFFERED_BYTES.acquire_many(size as u32).await.ok()),
        _ => Err(s3_error!(EntityTooLarge, "An object may have 1 GiB at the most.")),
    }
}

/// The network between clients and the store. It counts the bytes of bodies, and paces them.
#[derive(Clone)]
pub(crate) struct Transfers {
    pub shaping: Arc<Shaping>,
    pub stats: Arc<Stats>,
}

impl Transfers {
    /// Reads a whole body, and checks it against the length and checksums that its client declared.
    pub(crate) async fn receive(
        &self,
        body: Option<StreamingBlob>,
        declared: Declared,
    ) -> S3Result<Received> {
        let length = declared.length.and_then(|length| u64::try_from(length).ok());
        let length = length.ok_or_else(|| s3_error!(MissingContentLength))?;
        let memory = reserve(length).await?;
        let (mut content, mut md5) = (Content::default(), Md5::new());
        let mut pieces = stream::iter(body).flatten();
        while let Some(piece) = tokio::time::timeout(STALL_TIMEOUT, pieces.next())
            .await
            .map_err(|_| s3_error!(RequestTimeout))?
        {
            let piece = piece.map_err(|error| s3_error!(IncompleteBody, "{error}"))?;
            self.shaping.transfer(piece.len()).await;
            self.stats.bytes_in.add(piece.len() as u64);
            md5.update(&piece);
            content.push(piece);
            if content.size() > length {
                break;
            }
        }
        if content.size() != length {
            return Err(s3_error!(IncompleteBody));
        }
        let md5 = md5.finalize();
        if declared.md5_base64.is_some_and(|declared| declared != BASE64_STANDARD.encode(md5)) {
            return Err(s3_error!(BadDigest, "The body does not match its Content-MD5."));
        }
        let mut sums = declared.headers;
        sums.extend(declared.trailers.and_then(|trailers| trailers.take()).unwrap_or_default());
        let verified = checksums::verify(content.pieces(), &sums)?;
        Ok(Received { content, etag: hex::encode(md5), verified, memory })
    }

    /// Streams part of an object from the disk.
    pub(crate) fn send(&self, object: Object, range: Range<u64>) -> StreamingBlob {
        let step = if self.shaping.caps_bandwidth() { CAPPED_PIECE_BYTES } else { PIECE_BYTES };
        let (transfers, end) = (self.clone(), range.end);
        StreamingBlob::wrap(stream::iter(range.step_by(step as usize)).then(move |start| {
            let (transfers, object) = (transfers.clone(), object.clone());
            async move {
                let piece = start..end.min(start + step);
                transfers.shaping.transfer((piece.end - piece.start) as usize).await;
                transfers.stats.bytes_out.add(piece.end - piece.start);
                object.read(piece).await
            }
        }))
    }
}
