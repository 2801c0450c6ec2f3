//! An owner's answer, as the client gets it.

use std::io;
use std::time::Duration;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt};
use http::{HeaderValue, Response, StatusCode};
use http_body::Frame;
use http_body_util::StreamBody;
use roost_peer::{Broken, Content, Piece};
use roost_types::{Code, Result};
use tokio::io::AsyncWriteExt;

use super::headers::{self, EPOCH, OWNER, SERVER_TIMING, WAKE};
use super::holds::Hold;
use super::ticket::{Answer, Receipt};
use super::upload::Upgrade;
use crate::body::{Body, boxed, whole};
use crate::unread::{BEHIND_BYTES, UNREAD};

/// Replaces whatever the guest said in Roost's name with the truth. The request keeps its `hold`
/// until the answer has ended.
pub fn release(
    Answer { receipt, content }: Answer,
    waited: Duration,
    hold: Hold,
    upgrade: Option<Upgrade>,
) -> Result<Response<Body>> {
    let unreadable = || Code::Interrupted.because("the guest's answer cannot be passed on");
    let (status, mut head) = headers::read_answer(&receipt.head).ok_or_else(unreadable)?;
    head.insert(OWNER, receipt.host.as_str().try_into().expect("a host's name is checked"));
    head.insert(EPOCH, receipt.epoch.0.into());
    head.insert(WAKE, HeaderValue::from_static(receipt.wake.as_str()));
    head.insert(SERVER_TIMING, timing(&receipt, waited));
    let body = match (content, upgrade) {
        (content, Some(upgrade)) if status == StatusCode::SWITCHING_PROTOCOLS => {
            // Either end learns of a failure by the close that follows.
            tokio::spawn(async move { drop((tunnel(content, upgrade).await, hold)) });
            Body::default()
        }
        (Content::Whole(bytes), _) => whole(bytes),
        (Content::Stream(flow), _) => {
            boxed(StreamBody::new(hold.for_the_length_of(flow).map(|piece| frame(piece?))))
        }
    };
    let mut response = Response::new(body);
    (*response.status_mut(), *response.headers_mut()) = (status, head);
    Ok(response)
}

fn frame(piece: Piece) -> Result<Frame<Bytes>, Broken> {
    match piece {
        Piece::Data(bytes) => Ok(Frame::data(bytes)),
        Piece::Trailers(bytes) => headers::read_trailers(&bytes).map(Frame::trailers).ok_or(Broken),
    }
}

async fn tunnel(content: Content, upgrade: Upgrade) -> io::Result<()> {
    let (mut flow, mut client) = (content.into_stream(), upgrade.complete().await?);
    let tab = UNREAD.open_tab();
    while let Ok(Some(Piece::Data(bytes))) = flow.try_next().await {
        let _charge = tab.charge(bytes.len() + BEHIND_BYTES);
        let write = async {
            client.write_all(&bytes).await?;
            client.flush().await
        };
        tab.unless_cut(write).await.ok_or(io::ErrorKind::OutOfMemory)??;
    }
    client.shutdown().await
}

/// What the owner's figures leave of the total was spent in finding it and getting there.
fn timing(receipt: &Receipt, total: Duration) -> HeaderValue {
    let steps = [
        ("wake;dur=", receipt.wake_time),
        (", guest;dur=", receipt.guest_time),
        (", total;dur=", total),
    ];
    let (mut text, mut digits) = (String::with_capacity(64), itoa::Buffer::new());
    for (name, duration) in steps {
        let micros = duration.as_micros() as u64;
        text.extend([name, digits.format(micros / 1000), "."]);
        text.push_str(&digits.format(1000 + micros % 1000)[1..]);
    }
    text.try_into().expect("it is ASCII")
}
