//! Which machine a request names, and which headers may cross between a client and a guest.

use std::net::IpAddr;

use bytes::Bytes;
use http::header::{
    CONNECTION, CONTENT_LENGTH, COOKIE, EXPECT, HOST, PROXY_AUTHENTICATE, PROXY_AUTHORIZATION,
    SET_COOKIE, TE, TRANSFER_ENCODING, UPGRADE,
};
use http::request::Parts;
use http::{HeaderMap, HeaderName, HeaderValue, Method, Request, StatusCode, Uri, Version};
use roost_types::{Code, Name, Result};

use super::client::{Client, FORWARDED_FOR, FORWARDED_HOST, FORWARDED_PROTO, is_a_proxys};
use super::forward::Framing;
use super::http1::{Parsed, header_room, items_of};
use crate::tuning::{MAX_HEAD_BYTES, MAX_HEADERS};

pub const TOKEN: HeaderName = HeaderName::from_static("roost-token");
pub const OWNER: HeaderName = HeaderName::from_static("roost-host");
pub const EPOCH: HeaderName = HeaderName::from_static("roost-epoch");
pub const WAKE: HeaderName = HeaderName::from_static("roost-wake");
pub const SERVER_TIMING: HeaderName = HeaderName::from_static("server-timing");

/// How many headers hosts add to a response.
const OWN_HEADERS: usize = 6;

/// The name, and perhaps the port, by which a request has come here.
pub fn authority_of<'a>(uri: &'a Uri, headers: &'a HeaderMap) -> Option<&'a str> {
    match uri.authority() {
        Some(authority) => Some(authority.as_str()),
        None => headers.get(HOST)?.to_str().ok(),
    }
}

/// The machine whose address `request` is for, if it is for one.
pub fn machine_addressed<B>(request: &Request<B>, domain: &str) -> Option<Name> {
    let authority = authority_of(request.uri(), request.headers())?;
    let host = match authority.split_once(':') {
        Some((host, port)) if port.bytes().all(|byte| byte.is_ascii_digit()) => host,
        _ => authority,
    };
    let (label, rest) = host.strip_suffix('.').unwrap_or(host).split_once('.')?;
    let is_address = rest.eq_ignore_ascii_case(domain) && !label.eq_ignore_ascii_case(Name::API);
    is_address.then(|| label.to_ascii_lowercase().parse().ok())?
}

/// Writes the HTTP/1.1 head that the guest is to see, for a body of `length` if that is known.
///
/// hyper has checked that no part holds a line's end, nor the first line's parts a space. Only
/// this function says how the body is framed, so a request cannot be read in two ways.
pub fn write_request_head(
    request: &Parts,
    length: Option<u64>,
    client: Client,
) -> Result<(Bytes, Framing)> {
    let Parts { method, uri, version, headers, .. } = request;
    if method == Method::CONNECT {
        return Err(Code::BadRequest.because("a machine's address is not a proxy"));
    }
    if is_coded(items(headers, TRANSFER_ENCODING)) {
        return Err(Code::BadRequest.because("the only Transfer-Encoding is `chunked`"));
    }
    let mut hosts = headers.get_all(HOST).into_iter().map(HeaderValue::as_bytes);
    let (host, None) = (hosts.next(), hosts.next()) else {
        return Err(Code::BadRequest.because("a request may have only one Host"));
    };
    let mut head = Lines(Vec::with_capacity(512));
    let path = Some(uri.path()).filter(|path| !path.is_empty()).unwrap_or("/");
    let [mark, query] = uri.query().map_or(["", ""], |query| ["?", query]);
    for part in [method.as_str(), " ", path, mark, query, " HTTP/1.1\r\n"] {
        head.0.extend_from_slice(part.as_bytes());
    }
    let host = uri.authority().map(|authority| authority.as_str().as_bytes()).or(host);
    host.into_iter().for_each(|host| head.add("host", host));
    let count = head.add_all(headers, *version == Version::HTTP_2);
    head.add_client(client, host, headers);
    if lists(headers, TE, "trailers") {
        head.add("te", b"trailers");
    }
    let framing = match length {
        _ if super::grpc::is_call(*version, headers) => Framing::Http2,
        // Only WebSockets: after an upgrade to HTTP/2, say, headers would pass unseen.
        Some(0) if *version == Version::HTTP_11 && is_websocket(headers) => Framing::WebSocket,
        Some(length) => Framing::Length(length),
        None => Framing::Chunked,
    };
    match framing {
        Framing::WebSocket => head.add("connection: upgrade\r\nupgrade", b"websocket"),
        Framing::Http2 | Framing::Tunnel => {}
        Framing::Length(0) if !headers.contains_key(CONTENT_LENGTH) => {}
        Framing::Length(length) => {
            head.add("content-length", itoa::Buffer::new().format(length).as_bytes());
        }
        Framing::Chunked => head.add("transfer-encoding", b"chunked"),
    }
    if count >= MAX_HEADERS || head.0.len() > MAX_HEAD_BYTES {
        let limits = format!("{MAX_HEADERS} headers, of {MAX_HEAD_BYTES} bytes in all");
        return Err(Code::TooLarge.because(format!("a request may have {limits}")));
    }
    Ok((head.end(), framing))
}

/// Writes the trailers that the guest is to see.
pub fn write_trailers(trailers: &HeaderMap) -> Bytes {
    let mut lines = Lines(Vec::new());
    lines.add_all(trailers, false);
    lines.end()
}

struct Lines(Vec<u8>);

impl Lines {
    fn extend<const N: usize>(&mut self, parts: [&[u8]; N]) {
        for part in parts {
            self.0.extend_from_slice(part);
        }
    }

    fn add(&mut self, name: &str, value: &[u8]) {
        self.extend([name.as_bytes(), b": ", value, b"\r\n"]);
    }

    /// Says who the client is, and how it has come. A trusted proxy's own word goes first.
    fn add_client(&mut self, client: Client, host: Option<&[u8]>, headers: &HeaderMap) {
        let believed = client.is_trusted.then_some(headers);
        let said = |name| {
            believed.into_iter().flat_map(move |it| it.get_all(name)).map(HeaderValue::as_bytes)
        };
        let scheme = if client.has_tls { "https" } else { "http" };
        self.add(FORWARDED_PROTO, said(FORWARDED_PROTO).next().unwrap_or(scheme.as_bytes()));
        if let Some(host) = said(FORWARDED_HOST).next().or(host) {
            self.add(FORWARDED_HOST, host);
        }
        self.extend([FORWARDED_FOR.as_bytes(), b": "]);
        said(FORWARDED_FOR).for_each(|earlier| self.extend([earlier, b", "]));
        match client.address {
            // This is on the hot path, where `Display` is slow.
            IpAddr::V4(address) => {
                for (octet, end) in address.octets().into_iter().zip([".", ".", ".", "\r\n"]) {
                    self.extend([itoa::Buffer::new().format(octet).as_bytes(), end.as_bytes()]);
                }
            }
            IpAddr::V6(address) => self.extend([address.to_string().as_bytes(), b"\r\n"]),
        }
    }

    /// Adds the headers that a client may send its guest, and returns how many they were.
    fn add_all(&mut self, headers: &HeaderMap, is_http2: bool) -> usize {
        let private = private(items(headers, CONNECTION));
        let mut count = 0;
        // HTTP/2 may split the `Cookie` header, and HTTP/1.1 may not (RFC 9113, section 8.2.3).
        let mut crumbs = Vec::new();
        for (name, value) in headers {
            if is_http2 && name == COOKIE {
                crumbs.push(value.as_bytes());
            } else if may_cross(name)
                && !matches!(*name, HOST | EXPECT)
                && !is_a_proxys(name)
                && !private.contains(name)
            {
                self.add(name.as_str(), value.as_bytes());
                count += 1;
            }
        }
        if !crumbs.is_empty() {
            self.add("cookie", &crumbs.join(&b"; "[..]));
        }
        count
    }

    fn end(mut self) -> Bytes {
        self.0.extend_from_slice(b"\r\n");
        self.0.into()
    }
}

/// What a client is to see of the head of its guest's response.
pub fn read_response_head(bytes: &Bytes) -> Option<(StatusCode, HeaderMap)> {
    let mut room = header_room();
    let head = Parsed::from(bytes, &mut room).ok()??;
    if is_coded(head.items("transfer-encoding")) {
        return None;
    }
    let status = StatusCode::from_u16(head.status).ok()?;
    let mut headers = read_all(bytes, head.headers, &private(head.items("connection")))?;
    if status == StatusCode::SWITCHING_PROTOCOLS {
        headers.insert(CONNECTION, HeaderValue::from_static("upgrade"));
        headers.insert(UPGRADE, HeaderValue::from_static("websocket"));
    } else if let Some(length) = head.length().ok()?
        && status != StatusCode::NO_CONTENT
    {
        headers.insert(CONTENT_LENGTH, length.into());
    }
    Some((status, headers))
}

/// What a client is to see of the trailers of its guest's response.
pub fn read_trailers(bytes: &Bytes) -> Option<HeaderMap> {
    // HTTP/2 limits their size and not their number, and counts each for 32 bytes more than it has.
    let lines = bytes.split(|&byte| byte == b'\n').count().min(MAX_HEAD_BYTES / 32);
    match httparse::parse_headers(bytes, &mut vec![httparse::EMPTY_HEADER; lines]) {
        Ok(httparse::Status::Complete((_, headers))) => read_all(bytes, headers, &[]),
        _ => None,
    }
}

/// Takes out of a guest's answer each cookie that would also be sent to other names under `domain`.
pub fn drop_shared_cookies(headers: &mut HeaderMap, domain: &str) {
    let cookies = || headers.get_all(SET_COOKIE).into_iter();
    if cookies().any(|it| is_shared(it, domain)) {
        let kept = Vec::from_iter(cookies().filter(|it| !is_shared(it, domain)).cloned());
        headers.remove(SET_COOKIE);
        headers.extend(kept.into_iter().map(|it| (SET_COOKIE, it)));
    }
}

/// Whether any `Domain` of `cookie` is `domain` or above it. One that is not a plain name counts too, since
/// clients differ in how they decode it.
fn is_shared(cookie: &HeaderValue, domain: &str) -> bool {
    let covers = |scope: &str| {
        let is_plain = scope.bytes().all(|it| it.is_ascii_alphanumeric() || b".-_".contains(&it));
        let below = domain.strip_suffix(scope.trim_matches('.'));
        !is_plain || below.is_some_and(|it| it.is_empty() || it.ends_with('.'))
    };
    let text = String::from_utf8_lossy(cookie.as_bytes()).to_ascii_lowercase();
    let mut attributes = text.split(';').skip(1).filter_map(|it| it.split_once('='));
    attributes.any(|(name, value)| name.trim() == "domain" && covers(value.trim()))
}

fn read_all(
    bytes: &Bytes,
    headers: &[httparse::Header],
    private: &[HeaderName],
) -> Option<HeaderMap> {
    let mut map = HeaderMap::with_capacity(headers.len() + OWN_HEADERS);
    for header in headers {
        let name = HeaderName::from_bytes(header.name.as_bytes()).ok()?;
        if may_cross(&name) && !private.contains(&name) {
            map.append(name, HeaderValue::from_maybe_shared(bytes.slice_ref(header.value)).ok()?);
        }
    }
    Some(map)
}

/// Whether a header may pass between a client and a guest. Roost's own may not, nor those that
/// frame a body, nor hop-by-hop headers.
fn may_cross(name: &HeaderName) -> bool {
    let text = name.as_str();
    !(text.starts_with("roost-")
        || matches!(text, "keep-alive" | "proxy-connection")
        || matches!(*name, CONNECTION | CONTENT_LENGTH | TE | TRANSFER_ENCODING | UPGRADE)
        || matches!(*name, PROXY_AUTHENTICATE | PROXY_AUTHORIZATION))
}

/// The hop-by-hop headers that the items of `Connection` name.
fn private<'a>(items: impl Iterator<Item = &'a [u8]>) -> Vec<HeaderName> {
    items.filter_map(|item| HeaderName::from_bytes(item).ok()).filter(may_cross).collect()
}

/// Whether a body with these transfer codings is still encoded once its chunks have been joined.
/// Their header does not cross, so the other side would take the encoded bytes for the content.
fn is_coded<'a>(codings: impl Iterator<Item = &'a [u8]>) -> bool {
    let mut codings = codings.filter(|it| !it.is_empty() && !it.eq_ignore_ascii_case(b"identity"));
    codings.next().is_some_and(|it| !it.eq_ignore_ascii_case(b"chunked"))
        || codings.next().is_some()
}

fn is_websocket(headers: &HeaderMap) -> bool {
    lists(headers, UPGRADE, "websocket") && lists(headers, CONNECTION, "upgrade")
}

fn items(headers: &HeaderMap, name: HeaderName) -> impl Iterator<Item = &[u8]> {
    headers.get_all(name).into_iter().flat_map(|value| items_of(value.as_bytes()))
}

fn lists(headers: &HeaderMap, name: HeaderName, wanted: &str) -> bool {
    items(headers, name).any(|item| item.eq_ignore_ascii_case(wanted.as_bytes()))
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn request(uri: &str, headers: &[(&str, &str)]) -> Request<()> {
        let builder = Request::get(uri);
        headers
            .iter()
            .fold(builder, |builder, (name, value)| builder.header(*name, value.as_bytes()))
            .body(())
            .unwrap()
    }

    const CLIENT: Client = Client {
        address: IpAddr::V4(std::net::Ipv4Addr::new(192, 0, 2, 7)),
        has_tls: false,
        is_trusted: false,
    };

    /// The lines of the head, but for those that tell of the client.
    fn prepared(request: Request<()>) -> Vec<String> {
        lines_from(CLIENT, request)
            .into_iter()
            .filter(|it| !it.starts_with("x-forwarded-"))
            .collect()
    }

    fn lines_from(client: Client, request: Request<()>) -> Vec<String> {
        let (head, _) = write_request_head(&request.into_parts().0, Some(0), client).unwrap();
        let text = str::from_utf8(&head).unwrap().strip_suffix("\r\n\r\n").unwrap();
        let mut lines: Vec<_> = text.split("\r\n").map(String::from).collect();
        lines.sort();
        lines
    }

    #[test]
    fn only_a_name_directly_under_the_domain_is_an_address() {
        let addressed = |host| machine_addressed(&request("/", &[("host", host)]), "kestrel.run");
        for host in ["vole.kestrel.run", "Vole.KESTREL.run:7070", "vole.kestrel.run.:80"] {
            assert_eq!(addressed(host).unwrap().as_str(), "vole", "{host}");
        }
        for host in
            ["kestrel.run", "a.b.kestrel.run", "vole.kestrel.runs", ".kestrel.run", "[::1]:7"]
        {
            assert_eq!(addressed(host), None, "{host}");
        }
    }

    #[test]
    fn the_guest_sees_nothing_of_roosts_or_of_the_connections() {
        let headers = [
            ("Host", "vole.localhost"),
            ("Roost-Token", "secret"),
            ("ROOST-Ticket", "forged"),
            ("Connection", "Upgrade, X-Private, Host"),
            ("Upgrade", "h2c"),
            ("X-Private", "1"),
            ("Keep-Alive", "5"),
            ("Accept", "*/*"),
        ];
        assert_eq!(
            prepared(request("/a?b", &headers)),
            ["GET /a?b HTTP/1.1", "accept: */*", "host: vole.localhost"]
        );
    }

    #[test]
    fn an_http2_request_becomes_an_http1_request_for_the_same_machine() {
        let headers = [("host", "other.localhost"), ("cookie", "a=1"), ("cookie", "b=2")];
        let mut request = request("http://vole.localhost:7/x", &headers);
        *request.version_mut() = Version::HTTP_2;
        assert_eq!(machine_addressed(&request, "localhost").unwrap().as_str(), "vole");
        assert_eq!(
            prepared(request),
            ["GET /x HTTP/1.1", "cookie: a=1; b=2", "host: vole.localhost:7"]
        );
    }

    #[test]
    fn only_a_trusted_proxy_may_say_who_the_client_is() {
        let told = |client| {
            let headers = [
                ("host", "vole.run"),
                ("forwarded", "for=10.0.0.1"),
                ("x-forwarded-for", "10.0.0.1"),
                ("x-forwarded-for", "10.0.0.2"),
                ("x_forwarded_for", "10.0.0.3"),
                ("x-forwarded_host", "forged.example"),
                ("x-forwarded-host", "shop.example"),
                ("x-forwarded-proto", "https"),
            ];
            lines_from(client, request("/", &headers))[1..].join("; ").replace("x-forwarded-", "")
        };
        assert_eq!(told(CLIENT), "host: vole.run; for: 192.0.2.7; host: vole.run; proto: http");
        assert_eq!(
            told(Client { address: "::1".parse().unwrap(), has_tls: true, ..CLIENT }),
            "host: vole.run; for: ::1; host: vole.run; proto: https"
        );
        assert_eq!(
            told(Client { is_trusted: true, ..CLIENT }),
            "host: vole.run; for: 10.0.0.1, 10.0.0.2, 192.0.2.7; host: shop.example; proto: https"
        );
    }

    #[test]
    fn a_cookie_is_shared_if_any_spelling_of_its_domain_covers_the_fleets() {
        for (cookie, expected) in [
            ("a=1; Path=/", false),
            ("domain=vms.kestrel.run", false),
            ("a=1; Domain=", false),
            ("a=1; Domain=.vole.vms.kestrel.run", false),
            ("a=1; Domain=shop.example", false),
            ("a=1; Domain=strel.run", false),
            ("a=1; Domain=vms.kestrel.run", true),
            ("a=é;\tdOMAIN = .VMS.kestrel.run. ; Secure", true),
            ("a=1; Domain=vole.vms.kestrel.run; Domain=kestrel.run", true),
            ("a=1; Domain=%6Bestrel.run", true),
            ("a=1; Domain=\"kestrel.run\"", true),
        ] {
            let value = HeaderValue::from_bytes(cookie.as_bytes()).unwrap();
            assert_eq!(is_shared(&value, "vms.kestrel.run"), expected, "{cookie}");
        }
    }

    #[test]
    fn trailers_cannot_forge_either() {
        let forged = [("roost-epoch", "9"), ("server-timing", "x"), ("digest", "1")];
        let written = write_trailers(request("/", &forged).headers());
        assert_eq!(written, "server-timing: x\r\ndigest: 1\r\n\r\n");
        let read = read_trailers(&[b"Roost-Epoch: 9\r\n", &written[..]].concat().into()).unwrap();
        assert_eq!(read.keys().collect::<Vec<_>>(), ["server-timing", "digest"]);
    }

    #[test]
    fn a_body_does_not_cross_without_its_transfer_coding() {
        for (codings, crosses) in [
            ("Chunked", true),
            ("identity", true),
            ("gzip", false),
            ("gzip, chunked", false),
            ("chunked, chunked", false),
        ] {
            let (request, ()) = request("/", &[("transfer-encoding", codings)]).into_parts();
            assert_eq!(write_request_head(&request, None, CLIENT).is_ok(), crosses, "{codings}");
            let response = format!("HTTP/1.1 200 OK\r\nTransfer-Encoding: {codings}\r\n\r\n");
            assert_eq!(read_response_head(&response.into()).is_some(), crosses, "{codings}");
        }
    }

    fn junk_headers() -> impl Strategy<Value = Vec<(String, String)>> {
        let name =
            "(roost-[a-z]{0,3}|host|connection|upgrade|te|cookie|content-length|transfer-encoding)";
        let value = "([ -~é]{0,20}(\\.localhost)?|chunked|content-length|7|websocket|upgrade)";
        prop::collection::vec((name, value), 0..8)
    }

    proptest! {
        #[test]
        fn a_clients_junk_leaves_one_head_with_one_framing_and_no_roost_header(
            headers in junk_headers(),
            length: Option<u64>,
        ) {
            let headers: Vec<_> = headers.iter().map(|(name, value)| (&**name, &**value)).collect();
            let request = request("/", &headers);
            machine_addressed(&request, "localhost");
            if let Ok((head, _)) = write_request_head(&request.into_parts().0, length, CLIENT) {
                let mut room = [httparse::EMPTY_HEADER; 16];
                let mut read = httparse::Request::new(&mut room);
                prop_assert_eq!(read.parse(&head), Ok(httparse::Status::Complete(head.len())));
                let count = |start| read.headers.iter().filter(|it| it.name.starts_with(start)).count();
                prop_assert_eq!(count("roost-"), 0);
                prop_assert_eq!(count("transfer-encoding"), usize::from(length.is_none()));
                prop_assert!(count("content-length") <= usize::from(length.is_some()));
            }
        }

        #[test]
        fn a_guests_junk_never_leaves_a_roost_header(headers in junk_headers(), junk: Vec<u8>) {
            let lines: String = headers.iter().map(|(name, value)| format!("{name}: {value}\r\n")).collect();
            let head = read_response_head(&format!("HTTP/1.1 200 OK\r\n{lines}\r\n").into()).map(|it| it.1);
            for read in [head, read_trailers(&format!("{lines}\r\n").into())].iter().flatten() {
                prop_assert!(read.keys().all(|name| !name.as_str().starts_with("roost-")));
            }
            drop((read_response_head(&junk.clone().into()), read_trailers(&junk.into())));
        }
    }
}
