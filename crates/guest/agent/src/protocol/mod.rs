//! The Connect protocol in JSON, as far as E2B's SDKs use it. A call is a POST to
//! `/<service>/<method>`. A stream is a row of envelopes, the last of which says how it ended.

pub mod filesystem;
pub mod process;

use std::borrow::Cow;
use std::ffi::OsStr;
use std::fmt::Display;
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::path::Path;

use base64::Engine;
use base64::engine::{DecodePaddingMode, GeneralPurpose, GeneralPurposeConfig};
use bytes::{Buf, Bytes, BytesMut};
use futures::{Stream, stream};
use http_body_util::BodyExt;
use rustix::io::Errno;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

pub use crate::tuning::DELIVERY_TIME;

/// The `Content-Type` of a stream.
pub const STREAM_TYPE: &str = "application/connect+json";
/// The header in which the host gives a machine's environment: JSON, in base64.
pub const ENVIRONMENT_HEADER: &str = "roost-environment";
/// The header in which a machine's owner gives the machine's life, as a number, with each command.
pub const LIFE_HEADER: &str = "roost-life";
/// The query with which a call has the host refuse it, rather than wake the machine.
pub const NO_WAKE: &str = "?wake=false";
/// The call that has the agent forget its keys and its ended commands, before its guest becomes an image.
pub const FORGET_PATH: &str = "/forget";
/// A host sends this byte during a command's stream if that may not be reaching its client. No
/// request begins with it.
pub const DOUBT: u8 = 0;
/// The header with which an agent says that it expects [`DOUBT`] during this answer. An agent from an
/// older image would keep the byte for its next request, and so not notice when its client leaves.
pub const HEARS_DOUBT_HEADER: &str = "roost-hears-doubt";
/// A host sends this byte during a command's stream, and then eight more in big-endian order. They say
/// how many bytes of the answer's body have reached its client's computer. No request begins with it.
pub const CONFIRMATION: u8 = 1;
/// The header with which a host offers to send a [`CONFIRMATION`] for all of an answer, and with which
/// an agent accepts that. An older host makes no offer, and an older agent accepts none.
pub const CONFIRMS_HEADER: &str = "roost-confirms";
/// Its value from a host that sends a last [`CONFIRMATION`] before it closes the connection of a client
/// that has left. An older host says 1, and an older agent does not look at the value.
pub const CONFIRMS_AT_CLOSE: &str = "2";
/// The answer after which a connection is a tunnel, and no longer carries HTTP.
pub const SWITCHED: &str = "HTTP/1.1 101 Switching Protocols\r\n\r\n";
/// SSH always names a user. This name stands for whoever commands run as if they name none.
pub const USUAL_SSH_USER: &str = "_default";
/// The largest message.
pub const MAX_MESSAGE_BYTES: usize = 16 << 20;

/// An envelope begins with a byte of flags and four of length.
const HEAD_BYTES: usize = 5;
const LAST: u8 = 2;

/// Why a call failed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[error("{message}")]
pub struct RpcError {
    /// What kind it is.
    pub code: Code,
    /// What happened, for a person.
    pub message: String,
}

/// The kinds of [`RpcError`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Code {
    /// The request is malformed, or makes no sense.
    InvalidArgument,
    /// There is no such user.
    Unauthenticated,
    /// The guest's kernel refused.
    PermissionDenied,
    /// There is no such process, file or watcher.
    NotFound,
    /// The directory is there already.
    AlreadyExists,
    /// The process is in no state for that.
    FailedPrecondition,
    /// A bound was reached that time may lift. The SDKs advise trying again later.
    ResourceExhausted,
    /// The disk is full. No code of Connect's means that to the SDKs, so only its status tells.
    #[serde(rename = "internal", skip_deserializing)]
    StorageFull,
    /// The time that the client gave has run out.
    DeadlineExceeded,
    /// There is no such call.
    Unimplemented,
    /// The connection broke.
    Unavailable,
    /// Output or events were dropped before they were read.
    DataLoss,
    /// Anything else. A change of files that fails midway has this code, so it is no refusal.
    Internal,
}

impl Code {
    /// A fault of this kind.
    pub fn because(self, message: impl Display) -> RpcError {
        RpcError { code: self, message: message.to_string() }
    }

    /// The HTTP status. The SDKs take 507 to mean a full disk.
    pub fn status(self) -> u16 {
        match self {
            Self::InvalidArgument | Self::FailedPrecondition => 400,
            Self::Unauthenticated => 401,
            Self::PermissionDenied => 403,
            Self::NotFound => 404,
            Self::AlreadyExists => 409,
            Self::ResourceExhausted => 429,
            Self::DataLoss | Self::Internal => 500,
            Self::Unimplemented => 501,
            Self::Unavailable => 503,
            Self::DeadlineExceeded => 504,
            Self::StorageFull => 507,
        }
    }
}

impl RpcError {
    /// What the kernel said of `what`.
    pub fn of(what: impl Display, error: impl Into<io::Error>) -> Self {
        use io::ErrorKind::*;
        let error = error.into();
        let code = match (error.kind(), Errno::from_io_error(&error)) {
            (NotFound, _) | (_, Some(Errno::SRCH)) => Code::NotFound,
            (AlreadyExists, _) => Code::AlreadyExists,
            (PermissionDenied | ReadOnlyFilesystem, _) => Code::PermissionDenied,
            (StorageFull | QuotaExceeded, _) => Code::StorageFull,
            (OutOfMemory | WouldBlock, _) | (_, Some(Errno::MFILE | Errno::NFILE)) => {
                Code::ResourceExhausted
            }
            (InvalidInput | InvalidFilename | IsADirectory | NotADirectory | FileTooLarge, _)
            | (_, Some(Errno::LOOP)) => Code::InvalidArgument,
            (BrokenPipe | DirectoryNotEmpty | CrossesDevices | ResourceBusy, _) => {
                Code::FailedPrecondition
            }
            _ => Code::Internal,
        };
        code.because(format!("{what}: {error}"))
    }

    /// The same, for something of the agent's own. A client would take such a code as `not_found` to
    /// be about the command or the file that it has named.
    pub fn own(what: impl Display, error: impl Into<io::Error>) -> Self {
        match Self::of(what, error) {
            short @ Self { code: Code::StorageFull | Code::ResourceExhausted, .. } => short,
            other => Self { code: Code::Internal, ..other },
        }
    }
}

/// A message with nothing in it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Empty {}

/// Bytes, which JSON carries in base64.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Blob(pub Vec<u8>);

impl Blob {
    /// The bytes of a path.
    pub fn of_path(path: impl AsRef<OsStr>) -> Self {
        Self(path.as_ref().as_bytes().into())
    }

    /// The path that has these bytes.
    pub fn as_path(&self) -> &Path {
        OsStr::from_bytes(&self.0).as_ref()
    }
}

/// Standard base64, read with or without padding.
pub const BASE64: GeneralPurpose = GeneralPurpose::new(
    &base64::alphabet::STANDARD,
    GeneralPurposeConfig::new().with_decode_padding_mode(DecodePaddingMode::Indifferent),
);

impl Serialize for Blob {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_str(&BASE64.encode(&self.0))
    }
}

impl<'de> Deserialize<'de> for Blob {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        /// The text may be most of the largest message, and this way it is not copied.
        #[derive(Deserialize)]
        struct Text<'a>(#[serde(borrow)] Cow<'a, str>);

        let Text(text) = Text::deserialize(deserializer)?;
        BASE64.decode(&*text).map(Self).map_err(serde::de::Error::custom)
    }
}

#[derive(Serialize, Deserialize)]
struct Ending {
    #[serde(skip_serializing_if = "Option::is_none")]
    error: Option<RpcError>,
}

/// Reads one message.
pub fn parse<T: DeserializeOwned>(json: &[u8]) -> Result<T, RpcError> {
    serde_json::from_slice(json).map_err(|error| Code::InvalidArgument.because(error))
}

/// One message of a stream.
pub fn envelope(message: &impl Serialize) -> Bytes {
    seal(0, message)
}

/// The end of a stream.
pub fn last_envelope(error: Option<RpcError>) -> Bytes {
    seal(LAST, &Ending { error })
}

fn seal(flags: u8, message: &impl Serialize) -> Bytes {
    let mut bytes = vec![flags; HEAD_BYTES];
    serde_json::to_writer(&mut bytes, message).expect("a message is plain data");
    let length = (bytes.len() - HEAD_BYTES) as u32;
    bytes[1..HEAD_BYTES].copy_from_slice(&length.to_be_bytes());
    bytes.into()
}

/// The messages in a body. Whoever sent it may be hostile.
pub struct Envelopes<B> {
    body: B,
    unread: BytesMut,
}

impl<B: http_body::Body<Data = Bytes, Error: Display> + Unpin> Envelopes<B> {
    /// Reads nothing yet.
    pub fn new(body: B) -> Self {
        Self { body, unread: BytesMut::new() }
    }

    /// The next message, unless the stream has ended. This is cancel-safe.
    pub async fn next<T: DeserializeOwned>(&mut self) -> Result<Option<T>, RpcError> {
        loop {
            match self.cut()? {
                Some((0, json)) => return parse(&json).map(Some),
                Some((LAST, json)) => return parse::<Ending>(&json)?.error.map_or(Ok(None), Err),
                Some(_) => {
                    return Err(Code::Unimplemented.because("messages may not be compressed"));
                }
                None => {}
            }
            if !self.read_more().await? {
                return if self.unread.is_empty() { Ok(None) } else { Err(cut_short()) };
            }
        }
    }

    /// The bytes of the next message as they come, unless the stream has ended. They
    /// must all be read before the next call.
    pub(crate) async fn next_in_pieces(
        &mut self,
    ) -> Result<Option<impl Stream<Item = Result<Bytes, RpcError>>>, RpcError> {
        while self.unread.len() < HEAD_BYTES && self.read_more().await? {}
        let Some((0, length)) = self.head()? else {
            return self.next::<Empty>().await.map(|_| None);
        };
        self.unread.advance(HEAD_BYTES);
        let pieces = stream::try_unfold((self, length), async |(this, left)| {
            if left == 0 {
                return Ok(None);
            }
            if this.unread.is_empty() && !this.read_more().await? {
                return Err(cut_short());
            }
            let piece = this.unread.split_to(left.min(this.unread.len()));
            let left = left - piece.len();
            Ok(Some((piece.freeze(), (this, left))))
        });
        Ok(Some(pieces))
    }

    /// Returns false at the end of the body.
    async fn read_more(&mut self) -> Result<bool, RpcError> {
        let Some(frame) = self.body.frame().await else { return Ok(false) };
        self.unread.extend(frame.map_err(|error| Code::Unavailable.because(error))?.into_data());
        Ok(true)
    }

    /// The flags and the length of the next envelope, if they have come.
    fn head(&self) -> Result<Option<(u8, usize)>, RpcError> {
        let Some(&[flags, ref length @ ..]) = self.unread.first_chunk::<HEAD_BYTES>() else {
            return Ok(None);
        };
        let length = u32::from_be_bytes(*length) as usize;
        if length > MAX_MESSAGE_BYTES {
            let why = format!("a message may have {MAX_MESSAGE_BYTES} bytes");
            return Err(Code::InvalidArgument.because(why));
        }
        Ok(Some((flags, length)))
    }

    fn cut(&mut self) -> Result<Option<(u8, BytesMut)>, RpcError> {
        let Some((flags, length)) = self.head()? else { return Ok(None) };
        Ok((self.unread.len() >= HEAD_BYTES + length).then(|| {
            self.unread.advance(HEAD_BYTES);
            (flags, self.unread.split_to(length))
        }))
    }
}

fn cut_short() -> RpcError {
    Code::Unavailable.because("the stream ended in a message")
}

/// The answer to `GET /metrics`, with the names that E2B's API has. Sizes are in bytes.
#[derive(Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
#[allow(missing_docs, reason = "the fields are E2B's")]
pub struct Usage {
    pub cpu_count: u32,
    pub cpu_used_pct: f64,
    pub mem_used: u64,
    pub mem_total: u64,
    pub mem_cache: u64,
    pub disk_used: u64,
    pub disk_total: u64,
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use http_body::Frame;
    use http_body_util::StreamBody;
    use proptest::prelude::*;

    use super::process::{Event, EventMessage, Output};
    use super::*;

    fn read(bytes: &[u8], piece: usize) -> Result<Vec<EventMessage>, RpcError> {
        let frame = |piece| Ok::<_, RpcError>(Frame::data(Bytes::copy_from_slice(piece)));
        let mut envelopes =
            Envelopes::new(StreamBody::new(stream::iter(bytes.chunks(piece).map(frame))));
        std::iter::from_fn(|| envelopes.next().now_or_never().unwrap().transpose()).collect()
    }

    proptest! {
        #[test]
        fn a_stream_arrives_whole_however_it_is_cut_and_junk_never_panics(
            outputs: Vec<Vec<u8>>,
            piece in 1..200usize,
            place: usize,
            junk: Vec<u8>,
        ) {
            let told = |bytes| EventMessage { event: Event::Data(Output::Stdout(Blob(bytes))) };
            let sent: Vec<_> = outputs.into_iter().map(told).collect();
            let mut bytes: Vec<u8> = sent.iter().map(envelope).chain([last_envelope(None)]).flatten().collect();
            prop_assert_eq!(read(&bytes, piece), Ok(sent));
            let place = place % bytes.len();
            bytes.splice(place..=place, junk);
            drop(read(&bytes, piece));
        }
    }

    /// The SDKs make `resource_exhausted` a rate limit, `not_found` a missing file or process, and the
    /// status 507 a full disk.
    #[test]
    fn the_kernels_errors_get_the_codes_that_the_sdks_give_right_advice_for() {
        let told =
            |error: RpcError| (serde_json::to_value(error.code).unwrap(), error.code.status());
        for (errno, code, status) in [
            (Errno::NOSPC, "internal", 507),
            (Errno::NOMEM, "resource_exhausted", 429),
            (Errno::MFILE, "resource_exhausted", 429),
            (Errno::SRCH, "not_found", 404),
        ] {
            assert_eq!(told(RpcError::of("it", errno)), (code.into(), status));
        }
        assert_eq!(RpcError::own("it", Errno::NOENT).code, Code::Internal);
        assert_eq!(parse::<Code>(br#""internal""#), Ok(Code::Internal));
    }

    #[test]
    fn a_huge_message_is_refused_before_it_is_read() {
        assert_eq!(read(&[0, 255, 255, 255, 255], 5).unwrap_err().code, Code::InvalidArgument);
    }
}
