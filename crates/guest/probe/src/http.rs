//! HTTP/1.1 with no I/O: bytes in, whole requests out; and the bytes of an answer.
//!
//! A full server library would bring a runtime with it, which every wake would have to start.

use std::io::Write;

use crate::tuning::{MAX_HEAD_BYTES, MAX_HEADERS};

/// The line that tells a client to send its body.
pub const CONTINUE: &[u8] = b"HTTP/1.1 100 Continue\r\n\r\n";

/// A request, as far as the probe cares.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Request {
    pub method: String,
    /// The path and the query.
    pub target: String,
    /// The body; empty if it was longer than the parser keeps.
    pub body: Vec<u8>,
    /// How long the body was.
    pub body_bytes: u64,
    /// Whether the connection ends with the answer.
    pub last: bool,
    /// The client's key, if it asks for a WebSocket.
    pub websocket_key: Option<Vec<u8>>,
}

/// What the parser found.
#[derive(Debug, PartialEq, Eq)]
pub enum Parsed {
    /// Nothing, until more bytes arrive.
    Incomplete,
    /// The client waits for [`CONTINUE`].
    Expecting,
    Request(Request),
    /// Not HTTP. Where the next request would begin is unknown.
    Malformed,
}

#[derive(Clone, Copy)]
enum Awaiting {
    Head,
    Body { bytes: u64 },
    ChunkSize,
    Chunk { bytes: u64 },
    ChunkEnd,
    Trailers,
}

/// Reads one connection's requests.
pub struct Parser {
    awaiting: Awaiting,
    request: Request,
    max_body_bytes: u64,
}

impl Parser {
    /// A body longer than `max_body_bytes` is counted and thrown away, so that the client gets its
    /// refusal and not a broken connection.
    pub fn new(max_body_bytes: u64) -> Self {
        Self { awaiting: Awaiting::Head, request: Request::default(), max_body_bytes }
    }

    /// Takes from the front of `input` up to the next thing to act on.
    pub fn parse(&mut self, input: &mut &[u8]) -> Parsed {
        loop {
            let found = match self.awaiting {
                Awaiting::Head => self.head(input),
                Awaiting::Body { bytes } => match self.body(input, bytes) {
                    0 => Some(self.finish()),
                    bytes => return self.wait(Awaiting::Body { bytes }),
                },
                Awaiting::ChunkSize => self.chunk_size(input),
                Awaiting::Chunk { bytes } => match self.body(input, bytes) {
                    0 => self.go_on(Awaiting::ChunkEnd),
                    bytes => return self.wait(Awaiting::Chunk { bytes }),
                },
                Awaiting::ChunkEnd => match input.split_off(..2) {
                    None => Some(Parsed::Incomplete),
                    Some(b"\r\n") => self.go_on(Awaiting::ChunkSize),
                    Some(_) => Some(Parsed::Malformed),
                },
                Awaiting::Trailers => self.trailers(input),
            };
            match found {
                Some(Parsed::Incomplete) if input.len() > MAX_HEAD_BYTES => {
                    return Parsed::Malformed;
                }
                Some(parsed) => return parsed,
                None => {}
            }
        }
    }

    fn head(&mut self, input: &mut &[u8]) -> Option<Parsed> {
        let mut headers = [httparse::EMPTY_HEADER; MAX_HEADERS];
        let mut head = httparse::Request::new(&mut headers);
        match head.parse(input) {
            Ok(httparse::Status::Complete(bytes)) => *input = &input[bytes..],
            Ok(httparse::Status::Partial) => return Some(Parsed::Incomplete),
            Err(_) => return Some(Parsed::Malformed),
        }
        let Some(framing) = framing(head.headers) else { return Some(Parsed::Malformed) };
        let has = |name, token: &str| {
            let mut tokens = values(head.headers, name).flat_map(|list| list.split(|&b| b == b','));
            tokens.any(|found| found.trim_ascii().eq_ignore_ascii_case(token.as_bytes()))
        };
        let key = values(head.headers, "sec-websocket-key").next();
        self.request = Request {
            method: head.method.unwrap_or_default().to_owned(),
            target: head.path.unwrap_or_default().to_owned(),
            last: head.version == Some(0) || has("connection", "close"),
            websocket_key: key.filter(|_| has("upgrade", "websocket")).map(<[u8]>::to_vec),
            ..Request::default()
        };
        self.awaiting = framing;
        (head.version == Some(1) && has("expect", "100-continue")).then_some(Parsed::Expecting)
    }

    /// Takes up to `bytes` of the body, and says how many are still to come.
    fn body(&mut self, input: &mut &[u8], bytes: u64) -> u64 {
        let (data, rest) = input.split_at(bytes.min(input.len() as u64) as usize);
        *input = rest;
        if self.request.body_bytes.saturating_add(bytes) <= self.max_body_bytes {
            self.request.body.extend_from_slice(data);
        } else {
            self.request.body = Vec::new();
        }
        self.request.body_bytes += data.len() as u64;
        bytes - data.len() as u64
    }

    fn chunk_size(&mut self, input: &mut &[u8]) -> Option<Parsed> {
        match httparse::parse_chunk_size(input) {
            Ok(httparse::Status::Complete((line, bytes))) => {
                *input = &input[line..];
                self.go_on(if bytes == 0 { Awaiting::Trailers } else { Awaiting::Chunk { bytes } })
            }
            Ok(httparse::Status::Partial) => Some(Parsed::Incomplete),
            Err(_) => Some(Parsed::Malformed),
        }
    }

    fn trailers(&mut self, input: &mut &[u8]) -> Option<Parsed> {
        Some(match httparse::parse_headers(input, &mut [httparse::EMPTY_HEADER; MAX_HEADERS]) {
            Ok(httparse::Status::Complete((bytes, _))) => {
                *input = &input[bytes..];
                self.finish()
            }
            Ok(httparse::Status::Partial) => Parsed::Incomplete,
            Err(_) => Parsed::Malformed,
        })
    }

    fn go_on(&mut self, awaiting: Awaiting) -> Option<Parsed> {
        self.awaiting = awaiting;
        None
    }

    fn wait(&mut self, awaiting: Awaiting) -> Parsed {
        self.awaiting = awaiting;
        Parsed::Incomplete
    }

    fn finish(&mut self) -> Parsed {
        self.awaiting = Awaiting::Head;
        Parsed::Request(std::mem::take(&mut self.request))
    }
}

fn values<'a>(headers: &[httparse::Header<'a>], name: &str) -> impl Iterator<Item = &'a [u8]> {
    headers.iter().filter(move |h| h.name.eq_ignore_ascii_case(name)).map(|header| header.value)
}

/// How the body is delimited, unless that is in any doubt.
fn framing(headers: &[httparse::Header<'_>]) -> Option<Awaiting> {
    let mut lengths = values(headers, "content-length");
    let mut codings = values(headers, "transfer-encoding");
    match (lengths.next(), lengths.next(), codings.next(), codings.next()) {
        (None, _, None, _) => Some(Awaiting::Body { bytes: 0 }),
        (Some(digits), None, None, _) if digits.iter().all(u8::is_ascii_digit) => {
            Some(Awaiting::Body { bytes: str::from_utf8(digits).ok()?.parse().ok()? })
        }
        (None, _, Some(coding), None) if coding.eq_ignore_ascii_case(b"chunked") => {
            Some(Awaiting::ChunkSize)
        }
        _ => None,
    }
}

/// Why a request does nothing.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Refusal {
    Bad(String),
    NotFound,
    /// With the methods that are allowed.
    WrongMethod(&'static str),
    TooLarge,
}

/// An answer.
pub enum Response {
    Json(Vec<u8>),
    Pages(Vec<u8>),
    NoContent,
    Refused(Refusal),
}

impl Response {
    /// The bytes of the head, and of the body. `last` says that the connection will close.
    pub fn encode(self, last: bool) -> (Vec<u8>, Vec<u8>) {
        let error = |message: &str| serde_json::json!({ "error": message }).to_string().into();
        let (json, mut allow) = (Some("application/json"), None);
        let (status, kind, body) = match self {
            Self::Json(body) => ("200 OK", json, body),
            Self::Pages(body) => ("200 OK", Some("application/octet-stream"), body),
            Self::NoContent => ("204 No Content", None, Vec::new()),
            Self::Refused(Refusal::Bad(why)) => ("400 Bad Request", json, error(&why)),
            Self::Refused(Refusal::NotFound) => ("404 Not Found", json, error("no such path")),
            Self::Refused(Refusal::WrongMethod(methods)) => {
                allow = Some(methods);
                ("405 Method Not Allowed", json, error("wrong method"))
            }
            Self::Refused(Refusal::TooLarge) => {
                ("413 Content Too Large", json, error("too much for one request"))
            }
        };
        let mut head = Vec::with_capacity(128);
        // Writing to a vector cannot fail.
        let _ = write!(head, "HTTP/1.1 {status}\r\n");
        if let Some(kind) = kind {
            let _ = write!(head, "content-type: {kind}\r\ncontent-length: {}\r\n", body.len());
        }
        if let Some(methods) = allow {
            let _ = write!(head, "allow: {methods}\r\n");
        }
        head.extend_from_slice(if last { b"connection: close\r\n\r\n" } else { b"\r\n" });
        (head, body)
    }
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    const PIPELINE: &[u8] = b"PUT /disk/1 HTTP/1.1\r\nContent-Length: 5\r\n\r\nhello\
        POST /work HTTP/1.1\r\nTransfer-Encoding: chunked\r\nExpect: 100-continue\r\n\r\n\
        2;x=y\r\nab\r\n3\r\ncde\r\n0\r\nTrailer: 1\r\n\r\n\
        PUT /big HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n6\r\n123456\r\n6\r\n789012\r\n0\r\n\r\n\
        GET / HTTP/1.1\r\nConnection: TE, Close\r\n\r\n";

    fn parse_all(bytes: &[u8], at_once: usize) -> Vec<Parsed> {
        let (mut parser, mut buffer, mut found) = (Parser::new(10), Vec::new(), Vec::new());
        for piece in bytes.chunks(at_once) {
            buffer.extend_from_slice(piece);
            let mut input = &buffer[..];
            loop {
                match parser.parse(&mut input) {
                    Parsed::Incomplete => break,
                    Parsed::Malformed => return vec![Parsed::Malformed],
                    parsed => found.push(parsed),
                }
            }
            buffer = input.to_vec();
        }
        found
    }

    fn request(method: &str, target: &str, body: &str, body_bytes: u64, last: bool) -> Parsed {
        let (method, target, body) = (method.into(), target.into(), body.into());
        Parsed::Request(Request { method, target, body, body_bytes, last, websocket_key: None })
    }

    #[test]
    fn requests_are_the_same_however_their_bytes_arrive() {
        let expected = [
            request("PUT", "/disk/1", "hello", 5, false),
            Parsed::Expecting,
            request("POST", "/work", "abcde", 5, false),
            request("PUT", "/big", "", 12, false),
            request("GET", "/", "", 0, true),
        ];
        for at_once in 1..=PIPELINE.len() {
            assert_eq!(parse_all(PIPELINE, at_once), expected, "{at_once} bytes at once");
        }
    }

    #[test]
    fn doubtful_framing_and_endless_heads_are_malformed() {
        let endless = format!("X: {}", "x".repeat(2 * MAX_HEAD_BYTES));
        for headers in [
            "Content-Length: 1\r\nContent-Length: 2",
            "Content-Length: +1",
            "Content-Length: 1\r\nTransfer-Encoding: chunked",
            "Transfer-Encoding: gzip",
            &endless,
        ] {
            let bytes = format!("PUT / HTTP/1.1\r\n{headers}\r\n\r\n");
            assert_eq!(parse_all(bytes.as_bytes(), 64 << 10), [Parsed::Malformed]);
        }
    }

    proptest! {
        #[test]
        fn junk_and_mutations_never_panic(
            junk in vec(any::<u8>(), 0..200),
            damage in vec((0..PIPELINE.len(), any::<u8>()), 1..6),
            at_once in 1..300_usize,
        ) {
            parse_all(&junk, at_once);
            let mut bytes = PIPELINE.to_vec();
            for (at, byte) in damage {
                bytes[at] = byte;
            }
            parse_all(&bytes, at_once);
        }
    }
}
