//! Reading a call's message, which may be far larger than the agent's memory should be.
//!
//! A message is read to its end even if the disk is full, so that the client hears why it is refused.

use std::io;
use std::ops::Range;
use std::pin::pin;

use base64::Engine;
use bytes::Bytes;
use futures::{Stream, TryStreamExt};
use serde::de::DeserializeOwned;
use tokio::sync::Mutex;

use crate::protocol::process::{Input, SendInput, StreamInput};
use crate::protocol::{BASE64, Code, MAX_MESSAGE_BYTES, RpcError, parse};
use crate::spool::{Room, Spool};
use crate::tuning::{MAX_BESIDE_INPUT_BYTES, MAX_CALL_BYTES, PAGE_BYTES};

pub struct Messages {
    room: Room,
    /// A message is parsed in memory, so those of over a page take turns.
    turn: Mutex<()>,
}

/// A message that may carry input.
pub trait Carrier: DeserializeOwned {
    /// The keys that lead to its [`Input`].
    const PATH: &[&[u8]];

    fn input(&self) -> Option<&Input>;
}

impl Carrier for SendInput {
    const PATH: &[&[u8]] = &[b"input"];

    fn input(&self) -> Option<&Input> {
        Some(&self.input)
    }
}

impl Carrier for StreamInput {
    const PATH: &[&[u8]] = &[b"data", b"input"];

    fn input(&self) -> Option<&Input> {
        match self {
            Self::Data { input } => Some(input),
            Self::Start(_) | Self::Keepalive(_) => None,
        }
    }
}

impl Messages {
    pub fn new(room: Room) -> Self {
        Self { room, turn: Mutex::default() }
    }

    /// Reads a message that carries no input.
    pub async fn receive<T: DeserializeOwned>(
        &self,
        pieces: impl Stream<Item = Result<Bytes, RpcError>>,
    ) -> Result<T, RpcError> {
        let json = self.spool(pieces, MAX_CALL_BYTES, Ok).await?;
        let length = json.length() as usize;
        let _turn = if length > PAGE_BYTES { Some(self.turn.lock().await) } else { None };
        parse(&json.read_exactly(0, length).await.map_err(cannot_keep)?)
    }

    /// Reads a message, and gives its input apart from the rest.
    pub async fn receive_input<T: Carrier>(
        &self,
        pieces: impl Stream<Item = Result<Bytes, RpcError>>,
    ) -> Result<(T, Spool), RpcError> {
        let mut sieve = Sieve { wanted: T::PATH, ..Sieve::default() };
        let input = self.spool(pieces, MAX_MESSAGE_BYTES, |piece| sieve.sift(&piece)).await?;
        let message: T = parse(&sieve.rest)?;
        // The sieve does not know a key that is spelt with escapes.
        if let Some(Input::Stdin(missed) | Input::Pty(missed)) = message.input() {
            input.push(&missed.0);
        }
        Ok((message, input))
    }

    async fn spool(
        &self,
        pieces: impl Stream<Item = Result<Bytes, RpcError>>,
        max_bytes: usize,
        mut convert: impl FnMut(Bytes) -> Result<Bytes, RpcError>,
    ) -> Result<Spool, RpcError> {
        let (mut pieces, mut length, mut outcome) = (pin!(pieces), 0, Ok(self.room.spool()));
        while let Some(piece) = pieces.try_next().await.map_err(malformed)? {
            length += piece.len();
            if length > max_bytes {
                return Err(too_long(max_bytes));
            }
            let Ok(spool) = &outcome else { continue };
            let kept = match convert(piece).map(|bytes| spool.push(&bytes)) {
                Ok(()) => spool.settle().await.map_err(cannot_keep),
                Err(error) => Err(error),
            };
            outcome = kept.and(outcome);
        }
        outcome
    }
}

/// The SDKs would take `unavailable` to mean that the sandbox has gone.
pub fn malformed(error: RpcError) -> RpcError {
    match error.code {
        Code::Unavailable => Code::InvalidArgument.because(error.message),
        _ => error,
    }
}

fn too_long(max_bytes: usize) -> RpcError {
    Code::InvalidArgument.because(format!("a message may have {max_bytes} bytes"))
}

pub fn cannot_keep(error: io::Error) -> RpcError {
    RpcError::own("cannot keep the call's data on the root disk", error)
}

/// Takes the string of input out of a message in JSON, and decodes it as it comes.
#[derive(Default)]
struct Sieve {
    wanted: &'static [&'static [u8]],
    /// The message so far, with an empty string for its input.
    rest: Vec<u8>,
    /// Where in `rest` each open object has its latest key. An array has an empty one.
    path: Vec<Range<usize>>,
    /// Where in `rest` the latest string is.
    string: Range<usize>,
    /// Whether a string that began now would be a key's value.
    is_after_colon: bool,
    place: Place,
    /// The base64 that is not decoded yet.
    text: Vec<u8>,
}

#[derive(Default)]
enum Place {
    #[default]
    Outside,
    InString,
    InEscape,
    InInput,
    /// It has the escape so far.
    InInputsEscape(Vec<u8>),
}

impl Sieve {
    /// Gives the input that is known after `piece`.
    fn sift(&mut self, mut piece: &[u8]) -> Result<Bytes, RpcError> {
        while let Some((&byte, rest)) = piece.split_first() {
            if matches!(self.place, Place::InInput) && !b"\"\\".contains(&byte) {
                // `contains` is many times as fast as `position`, and most pieces have neither.
                let has_end = piece.contains(&b'"') || piece.contains(&b'\\');
                let end = has_end.then(|| piece.iter().position(|it| matches!(it, b'"' | b'\\')));
                let plain = piece.split_off(..end.flatten().unwrap_or(piece.len()));
                self.text.extend_from_slice(plain.expect("it is within the piece"));
            } else {
                self.take(byte)?;
                piece = rest;
            }
        }
        // Only the last group may be short or padded.
        let is_open = matches!(self.place, Place::InInput | Place::InInputsEscape(_));
        let ready = if is_open { self.text.len().saturating_sub(1) & !3 } else { self.text.len() };
        let held = self.text.split_off(ready);
        let text = std::mem::replace(&mut self.text, held);
        let bytes = BASE64.decode(&text).ok().filter(|_| !(is_open && text.ends_with(b"=")));
        bytes.map(Bytes::from).ok_or_else(|| Code::InvalidArgument.because("input must be base64"))
    }

    fn take(&mut self, byte: u8) -> Result<(), RpcError> {
        let at = self.rest.len();
        match (&mut self.place, byte) {
            (Place::InInput, b'\\') => {
                self.place = Place::InInputsEscape(vec![b'"', byte]);
                return Ok(());
            }
            (Place::InInputsEscape(escape), _) => {
                escape.push(byte);
                if escape[2] != b'u' || escape.len() == br#""\u0000"#.len() {
                    escape.push(b'"');
                    self.text.extend(parse::<String>(escape)?.bytes());
                    self.place = Place::InInput;
                }
                return Ok(());
            }
            (Place::InInput | Place::InString, b'"') => {
                (self.place, self.string.end) = (Place::Outside, at);
            }
            (Place::InString, b'\\') => self.place = Place::InEscape,
            (Place::InString | Place::InEscape | Place::InInput, _) => self.place = Place::InString,
            (Place::Outside, b'"') => {
                self.place = if self.is_at_input() { Place::InInput } else { Place::InString };
                self.string = at + 1..at + 1;
            }
            (Place::Outside, b'{' | b'[') => self.path.push(0..0),
            (Place::Outside, b'}' | b']') => drop(self.path.pop()),
            (Place::Outside, b':') => {
                self.path.last_mut().into_iter().for_each(|key| *key = self.string.clone());
            }
            (Place::Outside, _) => {}
        }
        self.is_after_colon = byte == b':' || self.is_after_colon && byte.is_ascii_whitespace();
        self.rest.push(byte);
        if at >= MAX_BESIDE_INPUT_BYTES {
            return Err(Code::InvalidArgument.because("the message has too much besides its input"));
        }
        Ok(())
    }

    fn is_at_input(&self) -> bool {
        let Some((last, way)) = self.path.split_last() else { return false };
        self.is_after_colon
            && way.iter().map(|key| &self.rest[key.clone()]).eq(self.wanted.iter().copied())
            && matches!(&self.rest[last.clone()], b"stdin" | b"pty")
    }
}

#[cfg(test)]
mod tests;
