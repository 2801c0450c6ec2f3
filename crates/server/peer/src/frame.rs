//! What is written on a connection. After the greeting come frames, each a length and then
//! postcard.

use std::net::SocketAddr;

use bytes::Bytes;
use roost_types::{CallError, Instant, Service};
use serde::{Deserialize, Serialize};

use crate::{MAX_WHOLE_BYTES, Piece};

/// The first byte that a host sends on a connection that it has accepted. Its clock follows.
pub const PROTOCOL_VERSION: u8 = 3;
/// A head, a whole body, and room for the rest.
pub const MAX_FRAME_BYTES: usize = 2 * MAX_WHOLE_BYTES + 1024;
const LENGTH_BYTES: usize = size_of::<u32>();

/// Numbers the exchanges on one connection. Only the host that dialled begins any.
pub type Id = u64;

/// Why a request was sent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Purpose {
    /// A client's request for a machine's address.
    Forward,
    /// One host's call on another.
    Call(Service),
}

/// The purpose, deadline and route of a request.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Envelope {
    pub purpose: Purpose,
    /// The deadline is on the clock of the host that holds the envelope. In a frame, it is on the
    /// receiver's.
    pub deadline: Instant,
    /// If set, the receiver only relays the request to this host.
    pub onward: Option<SocketAddr>,
}

/// What the first frame of a message holds.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Opening {
    pub head: Bytes,
    /// The whole body, or None if it follows in pieces.
    pub whole: Option<Bytes>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Frame {
    Request(Id, Envelope, Opening),
    /// Begins a response, and gives the sender's time. An error says that the request had expired,
    /// or could not be relayed.
    Response(Id, Instant, Result<Opening, CallError>),
    Piece(Id, Piece),
    /// There are no more pieces.
    End(Id),
    /// The sender has room for this many more bytes of pieces. From the requester, just before a reset,
    /// a credit of 0 says that it has given credit for every piece that it has passed on. An earlier
    /// build never sends that, and it does one no harm.
    Credit(Id, u32),
    /// The sender has given the exchange up.
    Reset(Id),
    Ping,
    /// Answers a ping with the sender's time.
    Pong(Instant),
    /// Asks whether the requester is still waiting, when a request's body has outlasted its
    /// deadline. During a response, it asks whether all that was sent before has arrived.
    StillWanted(Id),
    /// Confirms that the requester is still waiting.
    Wanted(Id),
    /// The request has reached its guest, so the response is worth waiting for past the deadline.
    /// From the requester, just before a reset, it is a negative receipt: some of the response was
    /// lost on its way. An earlier build ignores that.
    Receipt(Id),
}

/// Bytes that are not a frame, or a frame that the protocol forbids here. The connection must end.
#[derive(Debug, PartialEq, thiserror::Error)]
#[error("the peer broke the protocol")]
pub struct Malformed;

impl Frame {
    pub fn write(&self, out: &mut Vec<u8>) {
        let start = out.len();
        out.extend([0; LENGTH_BYTES]);
        postcard::to_io(self, &mut *out).expect("encoding into memory cannot fail");
        let length = (out.len() - start - LENGTH_BYTES) as u32;
        out[start..][..LENGTH_BYTES].copy_from_slice(&length.to_le_bytes());
    }

    /// Takes a frame from the front of `input`, if all of one is there.
    pub fn read(input: &mut &[u8]) -> Result<Option<Self>, Malformed> {
        let Some((length, rest)) = input.split_first_chunk() else { return Ok(None) };
        let length = u32::from_le_bytes(*length) as usize;
        if length > MAX_FRAME_BYTES {
            return Err(Malformed);
        }
        let Some((bytes, rest)) = rest.split_at_checked(length) else { return Ok(None) };
        let Ok((frame, [])) = postcard::take_from_bytes(bytes) else { return Err(Malformed) };
        *input = rest;
        Ok(Some(frame))
    }
}

#[cfg(test)]
pub mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    /// Any frame about the first few exchanges.
    pub fn frame() -> impl Strategy<Value = Frame> {
        (0..13, 0..4u64, any::<u64>(), vec(any::<u8>(), 0..20), any::<bool>()).prop_map(
            |(kind, id, number, bytes, flag)| {
                let (bytes, time) = (Bytes::from(bytes), Instant::from_nanos(number));
                let opening = Opening { head: bytes.clone(), whole: flag.then(|| bytes.clone()) };
                let onward = flag.then(|| ([10, 0, 0, 1], number as u16).into());
                let envelope = Envelope { purpose: Purpose::Forward, deadline: time, onward };
                match kind {
                    0 => Frame::Request(id, envelope, opening),
                    1 => Frame::Response(id, time, Ok(opening)),
                    2 => Frame::Response(id, time, Err(CallError::NotDelivered)),
                    3 => Frame::Piece(id, Piece::Data(bytes)),
                    4 => Frame::Piece(id, Piece::Trailers(bytes)),
                    5 => Frame::End(id),
                    6 => Frame::Credit(id, number as u32),
                    7 => Frame::Reset(id),
                    8 => Frame::Ping,
                    9 => Frame::StillWanted(id),
                    10 => Frame::Wanted(id),
                    11 => Frame::Receipt(id),
                    _ => Frame::Pong(time),
                }
            },
        )
    }

    fn read_all(mut input: &[u8]) -> Result<Vec<Frame>, Malformed> {
        std::iter::from_fn(|| Frame::read(&mut input).transpose()).collect()
    }

    proptest! {
        #[test]
        fn frames_arrive_whole_or_not_yet_and_damage_never_panics(
            frames in vec(frame(), 1..6),
            cut: prop::sample::Index,
            damage in vec(any::<(prop::sample::Index, u8)>(), 1..6),
            junk: Vec<u8>,
        ) {
            let mut bytes = Vec::new();
            frames.iter().for_each(|frame| frame.write(&mut bytes));
            prop_assert_eq!(&read_all(&bytes).unwrap(), &frames);
            let some = read_all(&bytes[..cut.index(bytes.len())]).unwrap();
            prop_assert!(some.len() < frames.len() && frames.starts_with(&some));
            for (at, byte) in damage {
                *at.get_mut(&mut bytes) = byte;
            }
            drop((read_all(&bytes), read_all(&junk)));
        }
    }

    #[test]
    fn a_frame_that_is_too_long_is_not_waited_for() {
        assert_eq!(read_all(&u32::MAX.to_le_bytes()), Err(Malformed));
    }

    #[test]
    fn fixtures() {
        let write = |frame: &Frame, _| {
            let mut bytes = vec![PROTOCOL_VERSION];
            frame.write(&mut bytes);
            Some(bytes)
        };
        let read =
            |bytes: &[u8]| Frame::read(&mut bytes.strip_prefix(&[PROTOCOL_VERSION])?).ok()?;
        roost_fixtures::check("frame", roost_fixtures::Kept::Sent, write, read);
    }
}
