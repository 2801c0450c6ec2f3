//! Finds where a guest's response ends (RFC 9112, section 6). It does no I/O, and does not trust
//! the guest.

use std::mem::MaybeUninit;

use bytes::{Buf, Bytes, BytesMut};
use httparse::{Header, Status};
use roost_peer::Piece;

use crate::tuning::{MAX_CHUNK_LINE_BYTES, MAX_HEAD_BYTES, MAX_HEADERS};

/// Why a response cannot be read.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum InvalidResponse {
    #[error("a guest's answer may have {MAX_HEADERS} headers, of {MAX_HEAD_BYTES} bytes in all")]
    TooLarge,
    #[error("the guest's answer is not HTTP/1.1")]
    Malformed,
    #[error("the guest does not speak HTTP/2 without TLS on this port")]
    NotHttp2,
}

/// Room for the headers of one head.
pub fn header_room<'a>() -> [MaybeUninit<Header<'a>>; MAX_HEADERS] {
    [const { MaybeUninit::uninit() }; MAX_HEADERS]
}

/// The items of a header whose value is a list.
pub fn items_of(value: &[u8]) -> impl Iterator<Item = &[u8]> {
    value.split(|&byte| byte == b',').map(<[u8]>::trim_ascii)
}

/// A head, as it lies at the front of some bytes.
pub struct Parsed<'a> {
    pub bytes: usize,
    pub status: u16,
    pub headers: &'a [Header<'a>],
    is_http_10: bool,
}

impl<'a> Parsed<'a> {
    /// Parses the head at the front of `input`. Returns None if more of it is to come.
    pub fn from(
        input: &'a [u8],
        room: &'a mut [MaybeUninit<Header<'a>>],
    ) -> Result<Option<Self>, InvalidResponse> {
        let (mut head, config) =
            (httparse::Response::new(&mut []), httparse::ParserConfig::default());
        let allowed = &input[..input.len().min(MAX_HEAD_BYTES)];
        match config.parse_response_with_uninit_headers(&mut head, allowed, room) {
            Ok(Status::Complete(bytes)) => {
                let status =
                    head.code.filter(|code| *code >= 100).ok_or(InvalidResponse::Malformed)?;
                let is_http_10 = head.version == Some(0);
                Ok(Some(Self { bytes, status, headers: head.headers, is_http_10 }))
            }
            Ok(Status::Partial) if input.len() < MAX_HEAD_BYTES => Ok(None),
            Ok(Status::Partial) | Err(httparse::Error::TooManyHeaders) => {
                Err(InvalidResponse::TooLarge)
            }
            Err(_) => Err(InvalidResponse::Malformed),
        }
    }

    /// The items of every header called `name`.
    pub fn items(&self, name: &'static str) -> impl Iterator<Item = &'a [u8]> + use<'a> {
        let named = self.headers.iter().filter(move |it| it.name.eq_ignore_ascii_case(name));
        named.flat_map(|header| items_of(header.value))
    }

    fn lists(&self, name: &'static str, wanted: &str) -> bool {
        self.items(name).any(|item| item.eq_ignore_ascii_case(wanted.as_bytes()))
    }

    /// The length that the head gives its body. A `Transfer-Encoding` overrides any.
    pub fn length(&self) -> Result<Option<u64>, InvalidResponse> {
        let mut lengths = self.items("content-length").map(|item| {
            let digits = str::from_utf8(item).ok().filter(|_| !item.starts_with(b"+"));
            digits?.parse::<u64>().ok().filter(|length| *length <= i64::MAX as u64)
        });
        match lengths.next() {
            Some(_) if self.items("transfer-encoding").next().is_some() => Ok(None),
            Some(first @ Some(_)) if lengths.all(|other| other == first) => Ok(first),
            Some(_) => Err(InvalidResponse::Malformed),
            None => Ok(None),
        }
    }

    fn body(&self, is_for_head: bool) -> Result<Rest, InvalidResponse> {
        let length = self.length()?;
        Ok(match self.items("transfer-encoding").last() {
            _ if self.status == 101 => Rest::UntilClose,
            _ if is_for_head || matches!(self.status, 204 | 304) => Rest::Bytes(0),
            Some(_) if self.is_http_10 => return Err(InvalidResponse::Malformed),
            Some(last) if last.eq_ignore_ascii_case(b"chunked") => Rest::ChunkLine,
            _ => length.map_or(Rest::UntilClose, Rest::Bytes),
        })
    }
}

/// The head of a response, and what it says of the connection.
#[derive(Debug, PartialEq)]
pub struct Head {
    pub bytes: Bytes,
    pub status: u16,
    pub rest: Rest,
    /// Whether the connection may carry another request afterwards.
    pub may_keep: bool,
    /// Whether it has a `Date`, which HTTP's libraries send, and a few lines on a socket do not.
    pub is_dated: bool,
    /// Present if it switches protocols, and true if that is to a WebSocket.
    pub switches: Option<bool>,
}

impl Head {
    /// Takes the final head from the front of `input`, with any interim ones before it.
    pub fn take(input: &mut BytesMut, is_for_head: bool) -> Result<Option<Self>, InvalidResponse> {
        loop {
            let mut room = header_room();
            let Some(head) = Parsed::from(input, &mut room)? else { return Ok(None) };
            let (bytes, status) = (head.bytes, head.status);
            if head.status < 200 && head.status != 101 {
                input.advance(bytes);
                continue;
            }
            let rest = head.body(is_for_head)?;
            let may_keep = !head.is_http_10 && !head.lists("connection", "close");
            let is_dated = head.items("date").next().is_some();
            let switches = (head.status == 101)
                .then(|| head.lists("upgrade", "websocket") && head.lists("connection", "upgrade"));
            return Ok(Some(Self {
                bytes: input.split_to(bytes).freeze(),
                status,
                rest,
                may_keep,
                is_dated,
                switches,
            }));
        }
    }
}

/// What is still to come of a body.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Rest {
    Bytes(u64),
    UntilClose,
    ChunkLine,
    /// So many bytes of a chunk, and the end of its line.
    Chunk(u64),
    Trailers,
}

impl Rest {
    pub const NOTHING: Self = Self::Bytes(0);

    /// Takes the next piece from the front of `input`, if there is one.
    pub fn take(&mut self, input: &mut BytesMut) -> Result<Option<Piece>, InvalidResponse> {
        while !input.is_empty() {
            let most = match self {
                Self::Bytes(0) => break,
                Self::UntilClose => input.len(),
                Self::Bytes(left) | Self::Chunk(left @ 1..) => {
                    let most = (*left).min(input.len() as u64);
                    *left -= most;
                    most as usize
                }
                Self::Trailers => return self.take_trailers(input),
                Self::Chunk(0) | Self::ChunkLine => match self.skip_line(input)? {
                    true => continue,
                    false => break,
                },
            };
            return Ok(Some(Piece::Data(input.split_to(most).freeze())));
        }
        Ok(None)
    }

    /// Consumes a chunk's size line or its final line break. Returns false if the line is
    /// incomplete.
    fn skip_line(&mut self, input: &mut BytesMut) -> Result<bool, InvalidResponse> {
        let (bytes, next) = match (*self, &input[..]) {
            (Self::Chunk(_), b"\r") => return Ok(false),
            (Self::Chunk(_), [b'\r', b'\n', ..]) => (2, Self::ChunkLine),
            (Self::ChunkLine, [first, ..]) if first.is_ascii_hexdigit() => {
                match httparse::parse_chunk_size(&input[..input.len().min(MAX_CHUNK_LINE_BYTES)]) {
                    Ok(Status::Complete((bytes, 0))) => (bytes, Self::Trailers),
                    Ok(Status::Complete((bytes, size))) => (bytes, Self::Chunk(size)),
                    Ok(Status::Partial) if input.len() < MAX_CHUNK_LINE_BYTES => return Ok(false),
                    _ => return Err(InvalidResponse::Malformed),
                }
            }
            _ => return Err(InvalidResponse::Malformed),
        };
        input.advance(bytes);
        *self = next;
        Ok(true)
    }

    fn take_trailers(&mut self, input: &mut BytesMut) -> Result<Option<Piece>, InvalidResponse> {
        let allowed = &input[..input.len().min(MAX_HEAD_BYTES)];
        let (bytes, has_any) =
            match httparse::parse_headers(allowed, &mut [httparse::EMPTY_HEADER; MAX_HEADERS]) {
                Ok(Status::Complete((bytes, headers))) => (bytes, !headers.is_empty()),
                Ok(Status::Partial) if input.len() < MAX_HEAD_BYTES => return Ok(None),
                _ => return Err(InvalidResponse::Malformed),
            };
        *self = Self::NOTHING;
        let trailers = input.split_to(bytes).freeze();
        Ok(has_any.then_some(Piece::Trailers(trailers)))
    }
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    const ANSWERS: &[u8] = b"HTTP/1.1 103 Early\r\nLink: x\r\n\r\n\
        HTTP/1.1 200 OK\r\nContent-Length: 5, 5\r\n\r\nhello\
        HTTP/1.1 304 Same\r\nContent-Length: 9\r\n\r\n\
        HTTP/1.1 200\r\nContent-Length: 1\r\nTransfer-Encoding: gzip, Chunked\r\n\r\n\
        2;x=y\r\nab\r\nA\r\n0\r\n\r\ncdefg\r\n0\r\nSum: 1\r\n\r\n\
        HTTP/1.0 200 OK\r\n\r\nHTTP/1.1 200 OK\r\n\r\n";

    /// Each response's body and trailers, as one text.
    fn read_all(bytes: &[u8], at_once: usize) -> Result<Vec<String>, InvalidResponse> {
        let (mut input, mut rest, mut bodies) = (BytesMut::new(), Rest::NOTHING, Vec::new());
        for arrived in bytes.chunks(at_once) {
            input.extend_from_slice(arrived);
            loop {
                if let Some(Piece::Data(bytes) | Piece::Trailers(bytes)) = rest.take(&mut input)? {
                    let body: &mut String = bodies.last_mut().unwrap();
                    body.extend(bytes.iter().map(|&byte| char::from(byte)));
                } else if rest == Rest::NOTHING
                    && let Some(head) = Head::take(&mut input, false)?
                {
                    rest = head.rest;
                    bodies.push(String::new());
                } else {
                    break;
                }
            }
        }
        Ok(bodies)
    }

    #[test]
    fn answers_are_the_same_however_their_bytes_arrive() {
        let expected = ["hello", "", "ab0\r\n\r\ncdefgSum: 1\r\n\r\n", "HTTP/1.1 200 OK\r\n\r\n"];
        for at_once in 1..=ANSWERS.len() {
            assert_eq!(read_all(ANSWERS, at_once).unwrap(), expected, "{at_once} at once");
        }
    }

    #[test]
    fn the_answer_to_a_head_has_no_body_and_a_closing_one_is_the_last() {
        let text = "HTTP/1.1 200 OK\r\nConnection: x, Close\r\nContent-Length: 9\r\n\r\n";
        let head = Head::take(&mut text.into(), true).unwrap().unwrap();
        assert_eq!((head.rest, head.may_keep), (Rest::NOTHING, false));
    }

    #[test]
    fn doubtful_framing_and_endless_lines_are_refused() {
        let (chunked, endless) = ("Transfer-Encoding: chunked\r\n\r\n", "x".repeat(MAX_HEAD_BYTES));
        for rest in [
            "Content-Length: 1\r\nContent-Length: 2\r\n\r\n".into(),
            "Content-Length: +1\r\n\r\n".into(),
            "Content-Length: 18446744073709551615\r\n\r\n".into(),
            "Content-Length : 1\r\n\r\n".into(),
            format!("X: {endless}"),
            format!("{chunked}\r\n"),
            format!("{chunked}1\r\nab\r\n"),
            format!("{chunked}1;{endless}"),
            format!("{chunked}0\r\nX: {endless}"),
        ] {
            let read = read_all(format!("HTTP/1.1 200 OK\r\n{rest}").as_bytes(), 4096);
            assert!(read.is_err(), "{rest:.60}");
        }
    }

    proptest! {
        #[test]
        fn junk_and_mutations_never_panic_and_are_read_in_one_way(
            junk in vec(any::<u8>(), 0..200),
            damage in vec((0..ANSWERS.len(), prop_oneof![any::<u8>(), Just(b'\n'), Just(b'0')]), 1..4),
            at_once in 1..300_usize,
        ) {
            let _ = read_all(&junk, at_once);
            let mut bytes = ANSWERS.to_vec();
            for (at, byte) in damage {
                bytes[at] = byte;
            }
            prop_assert_eq!(read_all(&bytes, at_once), read_all(&bytes, bytes.len()));
        }
    }
}
