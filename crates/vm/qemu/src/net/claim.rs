//! Reads which host a guest's bytes ask for: the name in a TLS hello, or in each HTTP request.
//!
//! One address may serve many domains, so an allowed address is not enough. Nothing is held back
//! here. A server acts on a name only once it has the whole line or hello, and the piece that
//! completes it is read, and judged, before it leaves. There is no I/O here.

use roost_types::egress::Domain;
use rustls::server::Acceptor;

use super::outline::{Outline, may_be_space};
use crate::tuning::MAX_CLAIM_BYTES;

/// The first bytes of TLS's records.
const RECORD_KINDS: std::ops::RangeInclusive<u8> = 0x14..=0x18;
const ALERT: u8 = 0x15;
const HANDSHAKE: u8 = 0x16;
/// The first byte of a hello, within its records.
const CLIENT_HELLO: u8 = 1;
/// No hello is shorter than its version and its random bytes.
const MIN_HELLO_BYTES: u8 = 34;
/// Records that have shown nothing else after this many bytes are taken for TLS.
const MAX_OPENING_BYTES: usize = 64;
const MALFORMED: &str = "its HTTP request is malformed, or is HTTP/2 without TLS";

/// What a connection has said of where it is going.
#[derive(Clone, Debug, Default, PartialEq)]
pub enum Claim {
    #[default]
    NothingYet,
    /// Its protocol names no host, as far as is known here.
    Nameless,
    Tls(Domain),
    Http(Domain),
    /// A server might find a name in it, and which one is not certain.
    Unclear(&'static str),
}

impl Claim {
    pub fn name(&self) -> Option<&Domain> {
        if let Self::Tls(name) | Self::Http(name) = self { Some(name) } else { None }
    }
}

/// Follows all that a guest sends on one connection.
#[derive(Default)]
pub struct ClaimReader {
    pub claim: Claim,
    state: State,
    line: Vec<u8>,
    /// The present request's head, or else the last one's.
    head: Head,
    /// How much of a body comes before the next line.
    skip_bytes: u64,
}

#[derive(Default)]
enum State {
    #[default]
    Unused,
    /// It has begun as TLS would, and so may a message that begins with its length.
    Opening,
    Hello(Box<Acceptor>),
    RequestLine,
    /// The first line is too long to keep, and only its end shows whether it is a request's.
    LongLine(Outline),
    Headers,
    ChunkSize,
    ChunkEnd,
    Trailers,
    /// Nothing that follows can change the claim.
    Settled,
}

#[derive(Default)]
struct Head {
    has_host: bool,
    length: Option<u64>,
    is_chunked: bool,
    is_http_1_0: bool,
    asks_for_websocket: bool,
}

type Read<T = ()> = Result<T, &'static str>;

impl ClaimReader {
    /// Reads the next `bytes`. None at all are the end of the guest's data.
    pub fn read(&mut self, mut bytes: &[u8]) {
        let mut outcome = if bytes.is_empty() { self.end() } else { Ok(()) };
        while outcome.is_ok() && !bytes.is_empty() {
            outcome = self.step(&mut bytes);
        }
        if let Err(why) = outcome {
            self.settle(Claim::Unclear(why));
        }
    }

    /// Whether all that has been read, if anything, is the start of a TLS hello.
    pub fn may_be_in_hello(&self) -> bool {
        match self.state {
            State::Opening => matches!(self.line[..], [HANDSHAKE] | [HANDSHAKE, 3, ..]),
            _ => matches!(self.state, State::Unused | State::Hello(_)),
        }
    }

    fn settle(&mut self, claim: Claim) {
        *self = Self { claim, state: State::Settled, ..Self::default() };
    }

    /// Some servers take the end of the data for the end of a head.
    fn end(&self) -> Read {
        match &self.state {
            State::Headers => Err(MALFORMED),
            State::RequestLine if Outline::of(&self.line).may_be_request() => Err(MALFORMED),
            State::LongLine(outline) if outline.may_be_request() => Err(MALFORMED),
            _ => Ok(()),
        }
    }

    fn step(&mut self, bytes: &mut &[u8]) -> Read {
        let begins_line = self.line.is_empty();
        match &mut self.state {
            State::Settled => *bytes = &[],
            State::Unused if matches!(bytes[0], ALERT | HANDSHAKE) => self.state = State::Opening,
            State::Unused => self.state = State::RequestLine,
            State::Opening => self.extend_opening(bytes)?,
            State::Hello(acceptor) => {
                let malformed = "its TLS hello is malformed, or older than TLS 1.2";
                acceptor.read_tls(bytes).ok().filter(|count| *count > 0).ok_or(malformed)?;
                if let Some(accepted) = acceptor.accept().map_err(|_| malformed)? {
                    self.settle(match accepted.client_hello().server_name() {
                        Some(name) => Claim::Tls(Domain::exact(name).ok_or(malformed)?),
                        None => Claim::Nameless,
                    });
                }
            }
            State::LongLine(outline) => match bytes.split_off_first() {
                Some(&byte) if byte != b'\n' => outline.push(byte),
                _ if outline.may_be_request() => return Err(MALFORMED),
                _ => self.settle(Claim::Nameless),
            },
            _ if self.skip_bytes > 0 => {
                let count = self.skip_bytes.min(bytes.len() as u64);
                (*bytes, self.skip_bytes) = (&bytes[count as usize..], self.skip_bytes - count);
            }
            State::RequestLine if begins_line && may_be_space(bytes[0]) => *bytes = &bytes[1..],
            // The first fragment of a WebSocket's compressed message begins with one of these letters,
            // and then the bit that says that it is masked.
            State::RequestLine if begins_line && b"AB".contains(&bytes[0]) => {
                self.line.extend(bytes.split_off_first());
            }
            State::RequestLine
                if self.head.asks_for_websocket
                    && matches!(self.line[..], [b'A' | b'B'])
                    && !bytes[0].is_ascii() =>
            {
                self.settle(self.claim.clone());
            }
            // No method begins so, and every other frame of a WebSocket does.
            State::RequestLine if begins_line && !bytes[0].is_ascii_graphic() => {
                match self.head.asks_for_websocket {
                    true => self.settle(self.claim.clone()),
                    false => self.meet_other_protocol()?,
                }
            }
            _ => self.extend_line(bytes)?,
        }
        Ok(())
    }

    fn extend_opening(&mut self, bytes: &mut &[u8]) -> Read {
        self.line.extend(bytes.split_off_first());
        match may_be_hello(&self.line) {
            None if self.line.len() < MAX_OPENING_BYTES => Ok(()),
            Some(false) => self.meet_other_protocol(),
            _ => {
                self.state = State::Hello(Box::default());
                let opening = std::mem::take(&mut self.line);
                self.step(&mut &opening[..])
            }
        }
    }

    fn meet_other_protocol(&mut self) -> Read {
        (self.claim == Claim::NothingYet).then(|| self.settle(Claim::Nameless)).ok_or(MALFORMED)
    }

    fn extend_line(&mut self, bytes: &mut &[u8]) -> Read {
        let _ = std::io::BufRead::read_until(bytes, b'\n', &mut self.line);
        if self.line.len() > MAX_CLAIM_BYTES {
            if !matches!((&self.state, &self.claim), (State::RequestLine, Claim::NothingYet)) {
                return Err(MALFORMED);
            }
            (self.claim, self.state) = (Claim::Nameless, State::LongLine(Outline::default()));
            let line = std::mem::take(&mut self.line);
            self.read(&line);
        } else if self.line.ends_with(b"\n") {
            let line = std::mem::take(&mut self.line);
            if matches!(self.state, State::RequestLine) && !Outline::of(&line).may_be_request() {
                return self.meet_other_protocol();
            }
            // Servers disagree on where a line ends, if it has a bare CR or LF.
            let text = line.strip_suffix(b"\r\n").filter(|it| !it.contains(&b'\r'));
            self.state = self.read_line(text.ok_or(MALFORMED)?)?;
        }
        Ok(())
    }

    fn read_line(&mut self, line: &[u8]) -> Read<State> {
        let alone = [line, b"\r\n\r\n"].concat();
        Ok(match (&self.state, line.is_empty()) {
            (State::RequestLine, _) => self.read_request_line(&alone).map(|()| State::Headers)?,
            (State::Headers, false) => self.read_header(&alone).map(|()| State::Headers)?,
            (State::Headers, true) => match self.head {
                Head { has_host: false, .. } => return Err("its HTTP request has no Host"),
                Head { is_chunked: true, length: None, is_http_1_0: false, .. } => State::ChunkSize,
                Head { is_chunked: true, .. } => return Err(MALFORMED),
                Head { length, .. } => {
                    self.skip_bytes = length.unwrap_or(0);
                    State::RequestLine
                }
            },
            (State::ChunkSize, false) => {
                let Ok(httparse::Status::Complete((_, size))) = httparse::parse_chunk_size(&alone)
                else {
                    return Err(MALFORMED);
                };
                self.skip_bytes = size;
                if size == 0 { State::Trailers } else { State::ChunkEnd }
            }
            (State::ChunkEnd, true) => State::ChunkSize,
            (State::Trailers, false) => header_in(&alone).map(|_| State::Trailers)?,
            (State::Trailers, true) => State::RequestLine,
            _ => return Err(MALFORMED),
        })
    }

    fn read_request_line(&mut self, alone: &[u8]) -> Read {
        let mut request = httparse::Request::new(&mut []);
        request.parse(alone).map_err(|_| MALFORMED)?;
        self.head = Head { is_http_1_0: request.version == Some(0), ..Head::default() };
        match request.path.ok_or(MALFORMED)? {
            target if target.starts_with('/') || target == "*" => Ok(()),
            target => {
                self.meet_host(target.parse::<http::Uri>().map_err(|_| MALFORMED)?.authority())
            }
        }
    }

    fn read_header(&mut self, alone: &[u8]) -> Read {
        let httparse::Header { name, value } = header_in(alone)?;
        match name.to_ascii_lowercase().as_str() {
            "host" => {
                self.head.has_host = true;
                self.meet_host(value.try_into().ok().as_ref())?;
            }
            "content-length"
                if self.head.length.is_none() && value.iter().all(u8::is_ascii_digit) =>
            {
                self.head.length =
                    Some(String::from_utf8_lossy(value).parse().map_err(|_| MALFORMED)?);
            }
            "transfer-encoding"
                if !self.head.is_chunked && value.eq_ignore_ascii_case(b"chunked") =>
            {
                self.head.is_chunked = true;
            }
            "content-length" | "transfer-encoding" => return Err(MALFORMED),
            "upgrade" => self.head.asks_for_websocket = value.eq_ignore_ascii_case(b"websocket"),
            _ => {}
        }
        Ok(())
    }

    fn meet_host(&mut self, host: Option<&http::uri::Authority>) -> Read {
        let host = host.filter(|it| !it.as_str().contains('@')).ok_or(MALFORMED)?;
        let claim = Claim::Http(Domain::exact(host.host()).ok_or("its Host is not a domain")?);
        if self.claim != Claim::NothingYet && self.claim != claim {
            return Err("it names a second host on one connection");
        }
        self.claim = claim;
        Ok(())
    }
}

fn header_in(alone: &[u8]) -> Read<httparse::Header<'_>> {
    let mut room = [httparse::EMPTY_HEADER];
    httparse::parse_headers(alone, &mut room).map_err(|_| MALFORMED)?;
    Ok(room[0])
}

/// Whether a lenient server might take `records` for the start of a TLS hello, once they show that.
/// Some servers ignore a record's version, and skip warnings and empty records.
fn may_be_hello(mut records: &[u8]) -> Option<bool> {
    let (mut message, mut is_first) = (Vec::new(), true);
    while RECORD_KINDS.contains(records.first()?) {
        let (&[kind, _, _, high, low], rest) = records.split_first_chunk()?;
        let length = usize::from(u16::from_be_bytes([high, low]));
        let (content, rest) = rest.split_at(length.min(rest.len()));
        match kind {
            HANDSHAKE => message.extend_from_slice(content),
            ALERT if length == 2 => {}
            _ => return Some(!is_first),
        }
        match message[..] {
            [CLIENT_HELLO, 0, 0, ..MIN_HELLO_BYTES, ..] => break,
            [CLIENT_HELLO, _, _, _, ..] => return Some(true),
            [] | [CLIENT_HELLO, ..] => (records, is_first) = (rest, false),
            _ => break,
        }
    }
    Some(false)
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use proptest::prelude::*;

    use super::*;

    const GOOD: &str = "GET / HTTP/1.1\r\nHost: good.test:80\r\n\r\n";
    const EVIL: &str = "GET / HTTP/1.1\r\nHost: evil.test\r\n\r\n";

    /// What `bytes` claim, which must not depend on the pieces in which they come.
    fn claim_of(bytes: impl AsRef<[u8]>) -> Claim {
        let [whole, in_pieces] = [usize::MAX, 1].map(|size| {
            let mut reader = ClaimReader::default();
            bytes.as_ref().chunks(size).chain([&[][..]]).for_each(|piece| reader.read(piece));
            reader.claim
        });
        assert_eq!(whole, in_pieces);
        whole
    }

    fn good() -> Domain {
        "good.test".parse().unwrap()
    }

    fn post(rest: &str) -> String {
        format!("POST / HTTP/1.1\r\nhOST: GOOD.test\r\n{rest}")
    }

    #[allow(deprecated, reason = "this build has only one provider")]
    fn hello(name: &'static str) -> Vec<u8> {
        let config =
            rustls::ClientConfig::builder().with_root_certificates(rustls::RootCertStore::empty());
        let config = Arc::new(config.with_no_client_auth());
        let mut bytes = Vec::new();
        let mut client = rustls::ClientConnection::new(config, name.try_into().unwrap()).unwrap();
        client.write_tls(&mut bytes).unwrap();
        bytes
    }

    #[test]
    fn a_hello_gives_its_name_even_when_it_is_split_over_records() {
        let whole = hello("good.test");
        let records =
            whole[5..].chunks(7).map(|it| [&whole[..3], &[0, it.len() as u8], it].concat());
        assert_eq!(claim_of(records.collect::<Vec<_>>().concat()), Claim::Tls(good()));
        assert_eq!(claim_of(whole), Claim::Tls(good()));
        assert_eq!(claim_of(hello("203.0.113.2")), Claim::Nameless);
    }

    #[test]
    fn bodies_and_websockets_may_hold_anything() {
        let length = EVIL.len();
        for requests in [
            format!("{GOOD}\r\n{GOOD}"),
            post(&format!("Content-Length: {length}\r\n\r\n{EVIL}{GOOD}")),
            post(&format!(
                "Transfer-Encoding: chunked\r\n\r\n{length:x}\r\n{EVIL}\r\n0\r\na: b\r\n\r\n{GOOD}"
            )),
            post(&format!("Upgrade: websocket\r\n\r\n\x02{EVIL}")),
        ] {
            assert_eq!(claim_of(&requests), Claim::Http(good()), "{requests}");
        }
    }

    #[test]
    fn a_websocket_may_begin_with_a_fragment_of_a_compressed_message() {
        let upgrade = post("Upgrade: websocket\r\n\r\n");
        for start in [b"A\x83\n", b"B\xfe\n"] {
            assert_eq!(claim_of([upgrade.as_bytes(), start].concat()), Claim::Http(good()));
        }
        assert!(matches!(claim_of(upgrade + &EVIL.replace("GET", "ACL")), Claim::Unclear(_)));
    }

    #[test]
    fn no_request_for_another_host_hides_behind_one_for_a_good_host() {
        for requests in [
            format!("{GOOD}{EVIL}"),
            format!("{GOOD}\0{EVIL}"),
            post("Host: evil.test\r\n\r\n"),
            post("Host : evil.test\r\n\r\n"),
            post(" .evil.test\r\n\r\n"),
            post("A: b\rHost: evil.test\r\n\r\n"),
            post("Host: evil.test"),
            post(&format!("Upgrade: websocket\r\n\r\n{EVIL}")),
            post(&format!("Content-Length: 0\r\nContent-Length: 99\r\n\r\n{EVIL}")),
            post(&format!(
                "Content-Length: 99\r\nTransfer-Encoding: chunked\r\n\r\n0\r\n\r\n{EVIL}"
            )),
            post(&format!("Transfer-Encoding: chunked\r\n\r\n0\r\n{EVIL}")),
            GOOD.replace("/ ", "http://evil.test/ "),
            GOOD.replace("good", "evil.test@good"),
            EVIL.replace(' ', "\t"),
            EVIL.replace("/ ", &format!("/{} ", "a".repeat(MAX_CLAIM_BYTES))),
            "GET http://evil.test/\r\n".into(),
            "GET / HTTP/1.0\r\n\r\n".into(),
            "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n".into(),
        ] {
            assert!(matches!(claim_of(&requests), Claim::Unclear(_)), "{requests}");
        }
    }

    #[test]
    fn other_protocols_name_nothing() {
        for start in ["SSH-2.0-OpenSSH_9.2\r\n", "\0\0\0\x08", "GET key\n", &"x".repeat(1 << 17)] {
            assert_eq!(claim_of(start), Claim::Nameless);
        }
    }

    /// S1316.
    #[test]
    fn no_request_hides_behind_a_long_line_or_an_odd_method() {
        let long = "a".repeat(MAX_CLAIM_BYTES);
        for request in [
            EVIL.replace("Host", &format!("X: {long}\r\nHost")),
            EVIL.replace("GET /", &format!("M-SEARCH /{long}")),
            EVIL.replace("GET /", &format!("GET\x0b/{long}")),
            EVIL.replace("GET", &long),
            EVIL.replace("1.1", &format!("1.{long}")),
            format!("GET /{long} HTTP/1.0"),
            format!("GET http://evil.test/{long}\r\n"),
            EVIL.replace("GET", "<13>web: GET"),
            EVIL.replace("GET", "<13>web: GET").replace("\r\n", "\r") + "\n",
            "<13>web: GET / HTTP/1.1\nA: b\r hOST : evil.test".into(),
            "<13>web: GET / HTTP/1.0\r\n\r\n".into(),
            "<13>web: GET http://evil.test/ HTTP/1.0\n".into(),
            "<13> / HTTP/1.0\n".into(),
        ] {
            assert!(matches!(claim_of(&request), Claim::Unclear(_)), "{request:.60}");
        }
    }

    /// P1317.
    #[test]
    fn a_long_first_line_that_is_no_request_names_nothing() {
        assert_eq!(claim_of(format!("SET k {}\r\n", "x".repeat(200_000))), Claim::Nameless);
    }

    /// P1318.
    #[test]
    #[should_panic(expected = "it is taken for HTTP")]
    fn known_bug_a_line_of_syslog_that_ends_like_a_request_names_nothing() {
        assert_eq!(claim_of("<13>web: GET /a HTTP/1.1\n"), Claim::Nameless, "it is taken for HTTP");
    }

    /// P1318.
    #[test]
    #[should_panic(expected = "it is taken for HTTP")]
    fn known_bug_a_line_of_json_that_quotes_a_request_names_nothing() {
        let line = "{\"req\":\"GET / HTTP/1.1\",\"body\":\"x\"}\n";
        assert_eq!(claim_of(line), Claim::Nameless, "it is taken for HTTP");
    }

    /// P1318.
    #[test]
    #[should_panic(expected = "it is taken for HTTP")]
    fn known_bug_memcacheds_get_of_a_url_names_nothing() {
        assert_eq!(claim_of("get https://a.test/\r\n"), Claim::Nameless, "it is taken for HTTP");
    }

    #[test]
    fn a_message_that_begins_with_its_length_is_not_taken_for_tls() {
        for length in (0..8).flat_map(|high| [ALERT, HANDSHAKE].map(|low| [low, high, 0, 0])) {
            for id in 0..1000u32 {
                let head = [length, id.to_le_bytes(), [0; 4], 2013u32.to_le_bytes()];
                assert_eq!(claim_of(head.as_flattened()), Claim::Nameless, "{head:?}");
            }
        }
    }

    #[test]
    fn no_hello_that_a_lenient_server_would_read_passes_for_another_protocol() {
        let (whole, evil) = (hello("evil.test"), Claim::Tls("evil.test".parse().unwrap()));
        for (major, size) in [0, 1, 3, 4, 0xff].into_iter().flat_map(|it| [(it, 1), (it, 255)]) {
            let record = |kind, it: &[u8]| [&[kind, major, 1, 0, it.len() as u8], it].concat();
            let records =
                Vec::from_iter(whole[5..].chunks(size).flat_map(|it| record(HANDSHAKE, it)));
            for skipped in [record(HANDSHAKE, &[]), record(ALERT, &[1, 90])] {
                for count in [0, 1, 20] {
                    let claim = claim_of([skipped.repeat(count), records.clone()].concat());
                    let is_judged = claim == evil || matches!(claim, Claim::Unclear(_));
                    assert!(is_judged, "{claim:?} after {count} of {skipped:?}");
                }
            }
        }
    }

    proptest! {
        #[test]
        fn mutated_openings_never_panic(is_tls: bool, at: prop::sample::Index, junk: Vec<u8>) {
            let mut bytes = if is_tls { hello("good.test") } else { GOOD.repeat(2).into() };
            let at = at.index(bytes.len());
            bytes.splice(at..=at, junk);
            ClaimReader::default().read(&bytes);
        }
    }
}
