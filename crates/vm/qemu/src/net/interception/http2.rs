//! HTTP/2. The guest's header blocks are checked and written anew, a few [settings](super::settings) are
//! narrowed, and other frames pass as they are.
//!
//! So streams, windows, pings, resets and `GOAWAY` are between the guest and the server. The server
//! never learns of a stream that is refused: the host answers it, and drops what else comes for it.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::io;

use parking_lot::Mutex;
use roost_types::Error;
use tokio::sync::mpsc;

use super::Interception;
use super::flow::{Flow, malformed};
use super::frames::*;
use super::request::{self, content_length, unclear, values};
use super::settings::{GuestSettings, MAX_TABLE_BYTES, narrow_servers};
use crate::tuning::{MAX_INTERCEPTED_REQUESTS, MAX_REFUSAL_DEBT_BYTES};

/// With a stream's number, this makes the ping that follows the host's own reset of it. The guest is
/// told when the ping comes back, since no frame of that stream may reach it afterwards.
const RESET_MARK: [u8; 4] = *b"\xffrst";

/// The streams on which the guest may still send.
type Uploads = Mutex<BTreeMap<u32, Upload>>;

enum Upload {
    /// The server has the request. This much is left of its `Content-Length`, if it has one.
    Passed(Option<u64>),
    /// The host has answered the request.
    Refused,
}

/// What the host itself sends to the guest.
enum Own {
    /// How this is written depends on which of the server's frames have gone before it.
    Head(Block),
    Frames(Vec<u8>),
}

/// What becomes of a piece of a body.
#[derive(PartialEq)]
enum Fate {
    Pass,
    /// It is dropped, and more may come. Many clients heed no answer until they have sent all.
    Drain,
    /// It is dropped, since its stream has ended.
    Ignore,
    /// It belies the `Content-Length`, so its stream is reset in its place.
    Reset,
}

/// Carries both directions to their ends.
pub async fn serve(own: &Interception, out: Flow<'_>, mut back: Flow<'_>) -> io::Result<()> {
    let ((to_guest, own_frames), uploads) = (mpsc::channel(16), &Uploads::default());
    let settings = &Mutex::default();
    let mut requests = Requests {
        own,
        out,
        to_guest,
        uploads,
        settings,
        table: Table::new(MAX_TABLE_BYTES),
        last_begun: 0,
        last_passed: 0,
        debt_bytes: 0,
    };
    let unless_ended = |Err(error): io::Result<Infallible>| match error.kind() {
        io::ErrorKind::UnexpectedEof => Ok(()),
        _ => Err(error),
    };
    let outward = async {
        unless_ended(requests.pass().await)?;
        requests.out.end().await
    };
    let inward = async {
        unless_ended(pass_answers(&mut back, own_frames, uploads, settings).await)?;
        back.pass_rest().await
    };
    tokio::try_join!(outward, inward).map(drop)
}

/// Passes the server's frames, and puts the host's own between them.
async fn pass_answers(
    back: &mut Flow<'_>,
    mut own_frames: mpsc::Receiver<Own>,
    uploads: &Uploads,
    settings: &Mutex<GuestSettings>,
) -> io::Result<Infallible> {
    // Nothing may come before the server's settings, or within a header block.
    let mut may_insert = false;
    loop {
        let next = tokio::select! {
            biased;
            Some(own) = own_frames.recv(), if may_insert => {
                let frames = match own {
                    Own::Head(head) => head.written(settings.lock().unconfirmed_table_bytes.take())?,
                    Own::Frames(frames) => frames,
                };
                back.send(&frames).await;
                continue;
            }
            next = Frame::peek(back) => next?,
        };
        may_insert = !matches!(next.kind, HEADERS | CONTINUATION) || next.has(END_HEADERS);
        match next.kind {
            HEADERS => settings.lock().unconfirmed_table_bytes = None,
            SETTINGS if next.has(ACK) => settings.lock().note_acknowledgement(),
            SETTINGS => {
                let mut payload = next.take(back).await?;
                narrow_servers(&mut payload);
                back.send(&frame(SETTINGS, next.flags, next.stream, &payload)).await;
                continue;
            }
            PUSH_PROMISE => return Err(malformed("its server pushes, though it was told not to")),
            RST_STREAM => _ = uploads.lock().remove(&next.stream),
            PING if next.has(ACK) && next.length == 8 => {
                let payload = &back.peek(HEAD_BYTES + 8).await?[HEAD_BYTES..];
                if let [RESET_MARK, stream] = *payload.as_chunks().0 {
                    let stream = u32::from_be_bytes(stream);
                    back.send(&frame(RST_STREAM, 0, stream, &PROTOCOL_ERROR)).await;
                    back.skip(next.whole_bytes()).await?;
                    continue;
                }
            }
            _ => {}
        }
        back.pass(next.whole_bytes()).await?;
    }
}

/// The guest's direction.
struct Requests<'a> {
    own: &'a Interception,
    out: Flow<'a>,
    to_guest: mpsc::Sender<Own>,
    uploads: &'a Uploads,
    settings: &'a Mutex<GuestSettings>,
    table: Table,
    last_begun: u32,
    last_passed: u32,
    /// How much of the guest's window the host's own answers have used, unknown to the server.
    debt_bytes: u32,
}

impl Requests<'_> {
    async fn pass(&mut self) -> io::Result<Infallible> {
        if self.out.peek(PREFACE.len()).await? != PREFACE {
            return Err(bad_frame());
        }
        self.out.pass(PREFACE.len() as u64).await?;
        loop {
            let next = Frame::peek(&mut self.out).await?;
            if next.kind == RST_STREAM {
                self.uploads.lock().remove(&next.stream);
            }
            match next.kind {
                DATA => self.pass_data(next).await?,
                HEADERS => self.pass_headers(next).await?,
                CONTINUATION | PUSH_PROMISE => return Err(bad_frame()),
                SETTINGS if !next.has(ACK) => self.pass_settings(next).await?,
                WINDOW_UPDATE if next.stream == 0 && self.debt_bytes > 0 => {
                    self.repay(next).await?
                }
                // To the server that stream is yet to begin.
                RST_STREAM | WINDOW_UPDATE if next.stream > self.last_passed => {
                    self.out.skip(next.whole_bytes()).await?;
                }
                _ => self.out.pass(next.whole_bytes()).await?,
            }
        }
    }

    async fn pass_settings(&mut self, next: Frame) -> io::Result<()> {
        let given = next.take(&mut self.out).await?;
        let payload = self.settings.lock().note(&given)?;
        self.out.send(&frame(SETTINGS, next.flags, next.stream, &payload)).await;
        Ok(())
    }

    async fn repay(&mut self, next: Frame) -> io::Result<()> {
        let given = next.take(&mut self.out).await?.try_into().map_err(|_| bad_frame())?;
        let given = u32::from_be_bytes(given);
        let left = given.saturating_sub(self.debt_bytes);
        self.debt_bytes -= given - left;
        if left > 0 {
            self.out.send(&frame(WINDOW_UPDATE, 0, 0, &left.to_be_bytes())).await;
        }
        Ok(())
    }

    /// Counts `bytes` of a body. A server that passes a request on in HTTP/1 may go by its
    /// `Content-Length`, so that must be true.
    fn count_upload(&self, stream: u32, bytes: usize, is_last: bool) -> Fate {
        let mut uploads = self.uploads.lock();
        let fate = match uploads.get_mut(&stream) {
            None => Fate::Ignore,
            Some(Upload::Refused) => Fate::Drain,
            Some(Upload::Passed(None)) => Fate::Pass,
            Some(Upload::Passed(Some(left))) => match left.checked_sub(bytes as u64) {
                Some(rest) if rest == 0 || !is_last => {
                    *left = rest;
                    Fate::Pass
                }
                _ => Fate::Reset,
            },
        };
        if is_last || fate == Fate::Reset {
            uploads.remove(&stream);
        }
        fate
    }

    /// Resets one stream for both sides, and leaves the others alone.
    async fn reset(&mut self, stream: u32) {
        let ping = frame(PING, 0, 0, [RESET_MARK, stream.to_be_bytes()].as_flattened());
        self.out.send(&[frame(RST_STREAM, 0, stream, &CANCEL), ping].concat()).await;
    }

    async fn pass_data(&mut self, next: Frame) -> io::Result<()> {
        let padding = match next.has(PADDED) {
            true => 1 + usize::from(self.out.peek(HEAD_BYTES + 1).await?[HEAD_BYTES]),
            false => 0,
        };
        let bytes = next.length.checked_sub(padding).ok_or_else(bad_frame)?;
        let fate = self.count_upload(next.stream, bytes, next.has(END_STREAM));
        match fate {
            Fate::Pass => return self.out.pass(next.whole_bytes()).await,
            Fate::Reset => self.reset(next.stream).await,
            Fate::Drain | Fate::Ignore => {}
        }
        if next.length > 0 {
            let goes_on = fate == Fate::Drain && !next.has(END_STREAM);
            let windows = goes_on.then_some(next.stream).into_iter().chain([0]);
            let refund = |it| frame(WINDOW_UPDATE, 0, it, &(next.length as u32).to_be_bytes());
            let _ = self.to_guest.send(Own::Frames(windows.flat_map(refund).collect())).await;
        }
        self.out.skip(next.whole_bytes()).await
    }

    async fn pass_headers(&mut self, first: Frame) -> io::Result<()> {
        let mut block = Block::take(first, &mut self.out, &mut self.table).await?;
        if block.stream <= self.last_begun {
            super::check_trailers(&block.fields)?;
            let fate = self.count_upload(block.stream, 0, true);
            if fate == Fate::Reset {
                self.reset(block.stream).await;
            }
            if fate != Fate::Pass {
                return Ok(());
            }
        } else {
            self.last_begun = block.stream;
            let prepared = prepare(self.own, &mut block).await;
            if !block.ends_stream {
                let mut uploads = self.uploads.lock();
                if uploads.len() >= MAX_INTERCEPTED_REQUESTS {
                    return Err(malformed("it has too many unfinished requests"));
                }
                let upload = prepared.as_ref().map_or(Upload::Refused, |it| Upload::Passed(*it));
                uploads.insert(block.stream, upload);
            }
            if let Err(refused) = prepared {
                return self.refuse(&block, &refused).await;
            }
            self.last_passed = block.stream;
        }
        let frames = block.written(self.table.take_new_size())?;
        self.out.send(&frames).await;
        Ok(())
    }

    async fn refuse(&mut self, asked: &Block, refused: &Error) -> io::Result<()> {
        self.own.clearance.refuse(refused);
        let (stream, (mut fields, body)) = (asked.stream, request::refusal(refused));
        fields.insert(0, (":status".into(), refused.code.status().to_string().into()));
        let debt_bytes = self.debt_bytes + body.len() as u32;
        let has_body = debt_bytes <= MAX_REFUSAL_DEBT_BYTES
            && self.settings.lock().has_window_for(&body)
            && values(&asked.fields, ":method").all(|it| it != b"HEAD");
        let head = Block { stream, ends_stream: !has_body, priority: Vec::new(), fields };
        let _ = self.to_guest.send(Own::Head(head)).await;
        if has_body {
            self.debt_bytes = debt_bytes;
            let _ = self.to_guest.send(Own::Frames(frame(DATA, END_STREAM, stream, &body))).await;
        }
        Ok(())
    }
}

/// Checks a request and sets its headers. Gives its body's length, if it has said that.
async fn prepare(own: &Interception, block: &mut Block) -> Result<Option<u64>, Error> {
    let fields = &mut block.fields;
    let mut headers =
        fields.split_off(fields.iter().take_while(|it| it.0.starts_with(b":")).count());
    let given = [":method", ":scheme", ":authority", ":path", ":protocol"]
        .map(|name| values(fields, name).next());
    let [method, scheme, authority, path, protocol] = given;
    let method = match (method.unwrap_or_default(), protocol) {
        // This is a WebSocket's handshake, and no tunnel.
        (b"CONNECT", Some(b"websocket")) => b"GET",
        (method, None) => method,
        _ => return Err(unclear("protocol")),
    };
    let hosts = Vec::from_iter(values(&headers, "host").chain(authority));
    request::check(&own.name, method, path.unwrap_or_default(), &hosts)?;
    // These would frame the request, if the server passed it on in HTTP/1.
    let framing = ["connection", "transfer-encoding", "upgrade"];
    if given.iter().flatten().count() != fields.len()
        || !matches!(scheme, Some(b"https" | b"http"))
        || framing.iter().any(|name| values(&headers, name).next().is_some())
    {
        return Err(unclear("header"));
    }
    let length = content_length(&headers)?;
    if block.ends_stream && length.is_some_and(|it| it > 0) {
        return Err(unclear("length"));
    }
    own.set_headers(&mut headers).await?;
    fields.extend(headers);
    Ok(length)
}
