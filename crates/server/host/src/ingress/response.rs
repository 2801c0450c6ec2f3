//! Turns an owner's response into the one that the client gets.

use std::io;
use std::pin::Pin;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use bytes::Bytes;
use futures::{Stream, StreamExt, TryStreamExt};
use http::header::CONTENT_LENGTH;
use http::{HeaderMap, HeaderValue, Response, StatusCode};
use http_body::Frame;
use http_body_util::StreamBody;
use roost_driver::panics::contain;
use roost_listener::{Acceptance, ClientBody, SEND_BUFFERS};
use roost_peer::{Broken, Content, ContentStream, Piece};
use roost_types::{Code, Result};
use tokio::io::AsyncWriteExt;
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;

use super::forward::{GuestResponse, ResponseHead};
use super::headers::{self, EPOCH, OWNER, SERVER_TIMING, WAKE};
use super::in_flight::InFlightGuard;
use super::request_body::{Upgrade, is_rpc};
use crate::body::{Body, boxed, whole};
use crate::tuning::UPSTREAM_BYTES;

/// Builds the client's response, with Roost's own headers in place of any that the guest forged.
/// The request keeps its `guard` until the response has ended, and its `upload` too.
pub fn to_client(
    GuestResponse { head, content }: GuestResponse,
    waited: Duration,
    guard: InFlightGuard,
    upgrade: Option<Upgrade>,
    upload: Option<Upload>,
) -> Result<Response<Body>> {
    let unreadable = || Code::Interrupted.because("the guest's answer cannot be passed on");
    let read = contain(|| headers::read_response_head(&head.bytes)).ok().flatten();
    let (status, mut fields) = read.ok_or_else(unreadable)?;
    add_own_headers(&mut fields, &head, waited);
    let upload = upload.filter(|_| status.is_success());
    upload.iter().flat_map(|it| &it.acceptance).for_each(Acceptance::accept);
    let body = match (content, upgrade) {
        (content, Some(upgrade)) if status == StatusCode::SWITCHING_PROTOCOLS => {
            // Either end learns of a failure by the close that follows.
            tokio::spawn(async move { drop((relay(content, upgrade).await, guard)) });
            Body::default()
        }
        (Content::Whole(bytes), _) => whole(bytes),
        (Content::Stream(pieces), _) => {
            let mut pieces = guard.attach_to(pieces);
            if let Some(upload) = upload {
                let stated = || fields.get(CONTENT_LENGTH)?.to_str().ok()?.parse().ok();
                let left = if status == StatusCode::NO_CONTENT { Some(0) } else { stated() };
                pieces = AheadOfUpload { pieces: Some(pieces), left, upload }.boxed();
            }
            boxed(StreamBody::new(pieces.map(|piece| frame(piece?))))
        }
    };
    let mut response = Response::new(body);
    (*response.status_mut(), *response.headers_mut()) = (status, fields);
    Ok(response)
}

/// Adds what the owner vouches for.
pub fn add_own_headers(fields: &mut HeaderMap, head: &ResponseHead, waited: Duration) {
    fields.insert(OWNER, head.host.as_str().try_into().expect("a host's name is checked"));
    fields.insert(EPOCH, head.epoch.0.into());
    fields.insert(WAKE, HeaderValue::from_static(head.wake.as_str()));
    let guests = Vec::from_iter(fields.get_all(SERVER_TIMING).iter().cloned());
    fields.insert(SERVER_TIMING, timing(head, waited));
    for value in guests {
        fields.append(SERVER_TIMING, value);
    }
}

/// A request's body, which goes on if a 2xx ends before it does.
pub struct Upload {
    /// Ends it. In HTTP/2 its unread frames are in this host's memory, and count as its connection's.
    cut: Option<CancellationToken>,
    /// Has a client of HTTP/2 told if it is cut.
    acceptance: Option<Acceptance>,
    /// The tasks that keep such bodies going, which a host that exits waits for.
    tasks: TaskTracker,
}

impl Upload {
    pub fn of(body: &ClientBody, headers: &HeaderMap, tasks: &TaskTracker) -> Self {
        let acceptance = body.acceptance().filter(|_| !is_rpc(headers));
        Self { cut: body.cut(), acceptance, tasks: tasks.clone() }
    }
}

/// A response that may end before its request's body does, or before it is confirmed. hyper drops a response as soon as it has
/// all of it, so the stream, with which the upload would end, is then kept by a task.
struct AheadOfUpload {
    pieces: Option<ContentStream>,
    /// How many bytes of the response are to come, if that is known.
    left: Option<u64>,
    upload: Upload,
}

impl Stream for AheadOfUpload {
    type Item = Result<Piece, Broken>;

    fn poll_next(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<Option<Self::Item>> {
        let Some(pieces) = &mut self.pieces else { return Poll::Ready(None) };
        let next = ready!(pieces.poll_next_unpin(context));
        match &next {
            Some(Ok(Piece::Data(bytes))) if bytes.is_empty() => {
                self.left = Some(0);
                return Poll::Ready(None);
            }
            Some(Ok(Piece::Data(bytes))) => {
                self.left = self.left.map(|left| left.saturating_sub(bytes.len() as u64));
            }
            Some(Ok(Piece::Trailers(_))) => self.left = Some(0),
            Some(Err(Broken)) | None => self.pieces = None,
        }
        Poll::Ready(next)
    }
}

impl Drop for AheadOfUpload {
    fn drop(&mut self) {
        if let Some(pieces) = self.pieces.take().filter(|_| self.left == Some(0)) {
            let cut = self.upload.cut.take().unwrap_or_default();
            let rest = pieces.try_for_each(async |_| Ok(()));
            self.upload.tasks.spawn(cut.run_until_cancelled_owned(rest));
        }
    }
}

fn frame(piece: Piece) -> Result<Frame<Bytes>, Broken> {
    match piece {
        Piece::Data(bytes) => Ok(Frame::data(bytes)),
        Piece::Trailers(bytes) => {
            let read = contain(|| headers::read_trailers(&bytes)).ok().flatten();
            read.map(Frame::trailers).ok_or(Broken)
        }
    }
}

async fn relay(content: Content, upgrade: Upgrade) -> io::Result<()> {
    let (mut pieces, mut client) = (content.into_stream(), upgrade.complete().await?);
    let account = SEND_BUFFERS.open_account();
    while let Ok(Some(Piece::Data(bytes))) = pieces.try_next().await {
        let _charge = account.charge(bytes.len() + UPSTREAM_BYTES);
        let write = async {
            client.write_all(&bytes).await?;
            client.flush().await
        };
        account.unless_cut(write).await.ok_or(io::ErrorKind::OutOfMemory)??;
    }
    client.shutdown().await
}

/// The `Server-Timing` header. What `wake` and `guest` leave of `total` was spent in routing.
fn timing(head: &ResponseHead, total: Duration) -> HeaderValue {
    let steps =
        [("wake;dur=", head.wake_time), (", guest;dur=", head.guest_time), (", total;dur=", total)];
    let (mut text, mut digits) = (String::with_capacity(64), itoa::Buffer::new());
    for (name, duration) in steps {
        let micros = duration.as_micros() as u64;
        text.extend([name, digits.format(micros / 1000), "."]);
        text.push_str(&digits.format(1000 + micros % 1000)[1..]);
    }
    text.try_into().expect("it is ASCII")
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn only_an_upload_that_may_go_on_is_kept_after_its_response() {
        for (has_cut, is_cut) in [(false, false), (true, false), (true, true)] {
            let (body, cut) = (Arc::new(()), CancellationToken::new());
            let (held, tasks) = (body.clone(), TaskTracker::new());
            let upload = Upload {
                cut: has_cut.then(|| cut.clone()),
                acceptance: None,
                tasks: tasks.clone(),
            };
            let pieces = futures::stream::pending().inspect(move |_| drop(held.clone())).boxed();
            drop(AheadOfUpload { pieces: Some(pieces), left: Some(0), upload });
            tokio::time::sleep(Duration::from_millis(1)).await;
            if is_cut {
                cut.cancel();
            }
            tokio::time::sleep(Duration::from_millis(1)).await;
            assert_eq!(Arc::strong_count(&body) > 1, !is_cut);
            assert_eq!(tasks.is_empty(), is_cut);
        }
    }
}
