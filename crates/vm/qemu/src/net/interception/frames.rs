//! HTTP/2's frames and header blocks, as far as they are read or written here. See RFC 9113.

use std::io;

use httlib_hpack::{Decoder, Encoder};
use roost_driver::panics::contain;

use super::flow::{Flow, malformed};
use super::request::Field;
use crate::tuning::MAX_INTERCEPTED_HEAD_BYTES;

pub const PREFACE: &[u8] = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n";

pub const DATA: u8 = 0;
pub const HEADERS: u8 = 1;
pub const RST_STREAM: u8 = 3;
pub const SETTINGS: u8 = 4;
pub const PUSH_PROMISE: u8 = 5;
pub const PING: u8 = 6;
pub const WINDOW_UPDATE: u8 = 8;
pub const CONTINUATION: u8 = 9;

pub const END_STREAM: u8 = 1;
pub const ACK: u8 = 1;
pub const END_HEADERS: u8 = 4;
pub const PADDED: u8 = 8;
pub const PRIORITY: u8 = 0x20;

pub const PROTOCOL_ERROR: [u8; 4] = [0, 0, 0, 1];
pub const CANCEL: [u8; 4] = [0, 0, 0, 8];

pub const HEAD_BYTES: usize = 9;
/// Every peer takes frames as long as this.
const PAYLOAD_BYTES: usize = 16 << 10;
/// What a header counts for, besides its name and value.
const FIELD_OVERHEAD_BYTES: usize = 32;

/// The start of a frame.
#[derive(Clone, Copy)]
pub struct Frame {
    pub length: usize,
    pub kind: u8,
    pub flags: u8,
    pub stream: u32,
}

impl Frame {
    pub async fn peek(flow: &mut Flow<'_>) -> io::Result<Self> {
        let head = flow.peek(HEAD_BYTES).await?;
        let length = u32::from_be_bytes([0, head[0], head[1], head[2]]) as usize;
        let stream = u32::from_be_bytes([head[5] & 0x7f, head[6], head[7], head[8]]);
        Ok(Self { length, kind: head[3], flags: head[4], stream })
    }

    pub fn has(self, flag: u8) -> bool {
        self.flags & flag != 0
    }

    pub fn whole_bytes(self) -> u64 {
        (HEAD_BYTES + self.length) as u64
    }

    /// Takes the frame out of `flow`, and gives its payload.
    pub async fn take(self, flow: &mut Flow<'_>) -> io::Result<Vec<u8>> {
        check_size(self.length)?;
        let payload = flow.peek(HEAD_BYTES + self.length).await?[HEAD_BYTES..].to_vec();
        flow.skip(self.whole_bytes()).await.map(|()| payload)
    }
}

pub fn bad_frame() -> io::Error {
    malformed("its HTTP/2 is malformed")
}

fn check_size(bytes: usize) -> io::Result<()> {
    let fits = bytes <= MAX_INTERCEPTED_HEAD_BYTES;
    fits.then_some(()).ok_or_else(|| malformed("its request's head is too long"))
}

pub fn frame(kind: u8, flags: u8, stream: u32, payload: &[u8]) -> Vec<u8> {
    let length = (payload.len() as u32).to_be_bytes();
    [&length[1..], &[kind, flags], &stream.to_be_bytes(), payload].concat()
}

/// A `HEADERS` frame with its continuations.
pub struct Block {
    pub stream: u32,
    pub ends_stream: bool,
    /// Empty, if it gives none.
    pub priority: Vec<u8>,
    pub fields: Vec<Field>,
}

/// The host's copy of the table by which a guest compresses its headers.
pub struct Table {
    decoder: Decoder<'static>,
    /// Whether the guest has given it a size since the last block that the server got.
    is_resized: bool,
}

impl Table {
    pub fn new(max_bytes: u32) -> Self {
        let mut decoder = Decoder::default();
        decoder.set_max_dynamic_size(max_bytes);
        Self { decoder, is_resized: false }
    }

    /// The size to give the server, which may be waiting for one. The host puts nothing in the
    /// server's table, and 0 is within any limit.
    pub fn take_new_size(&mut self) -> Option<u32> {
        std::mem::take(&mut self.is_resized).then_some(0)
    }
}

impl Block {
    pub async fn take(first: Frame, flow: &mut Flow<'_>, table: &mut Table) -> io::Result<Self> {
        let payload = first.take(flow).await?;
        let unpadded = match payload.split_first().filter(|_| first.has(PADDED)) {
            Some((&padding, rest)) => {
                rest.len().checked_sub(padding.into()).map(|end| &rest[..end])
            }
            None => Some(&payload[..]),
        };
        let parts =
            unpadded.and_then(|it| it.split_at_checked(5 * usize::from(first.has(PRIORITY))));
        let (priority, block) = parts.ok_or_else(bad_frame)?;
        let (mut block, mut last) = (block.to_vec(), first);
        while !last.has(END_HEADERS) {
            last = Frame::peek(flow).await?;
            if (last.kind, last.stream) != (CONTINUATION, first.stream) {
                return Err(bad_frame());
            }
            check_size(block.len() + last.length)?;
            block.extend(last.take(flow).await?);
        }
        let fields = contain(|| decode(table, block))??;
        Ok(Self {
            stream: first.stream,
            ends_stream: first.has(END_STREAM),
            priority: priority.into(),
            fields,
        })
    }

    /// Nothing is compressed. So nothing enters the receiver's table, and a guest's guesses are never
    /// compressed against a secret.
    pub fn written(self, new_table_bytes: Option<u32>) -> io::Result<Vec<u8>> {
        let mut flags = if self.priority.is_empty() { 0 } else { PRIORITY };
        flags |= if self.ends_stream { END_STREAM } else { 0 };
        let (mut encoder, mut block) = (Encoder::default(), self.priority);
        if let Some(bytes) = new_table_bytes {
            encoder.update_max_dynamic_size(bytes, &mut block).map_err(io::Error::other)?;
        }
        for (name, value) in self.fields {
            let field = (name.to_ascii_lowercase(), value, Encoder::NEVER_INDEXED);
            encoder.encode(field, &mut block).map_err(io::Error::other)?;
        }
        let (mut frames, mut kind, mut rest) = (Vec::new(), HEADERS, &block[..]);
        while rest.len() > PAYLOAD_BYTES {
            frames.extend(frame(kind, flags, self.stream, &rest[..PAYLOAD_BYTES]));
            (kind, flags, rest) = (CONTINUATION, 0, &rest[PAYLOAD_BYTES..]);
        }
        frames.extend(frame(kind, flags | END_HEADERS, self.stream, rest));
        Ok(frames)
    }
}

/// One header is decoded at a time, since a byte may stand for a long one.
fn decode(table: &mut Table, mut block: Vec<u8>) -> io::Result<Vec<Field>> {
    let (mut fields, mut bytes) = (Vec::new(), 0);
    while !block.is_empty() {
        let mut next = Vec::with_capacity(1);
        table.decoder.decode_exact(&mut block, &mut next).map_err(|_| bad_frame())?;
        // Only a new size yields no header.
        table.is_resized |= next.is_empty();
        bytes +=
            FIELD_OVERHEAD_BYTES + next.iter().map(|it| it.0.len() + it.1.len()).sum::<usize>();
        check_size(bytes)?;
        fields.extend(next.into_iter().map(|(name, value, _)| (name, value)));
    }
    Ok(fields)
}
