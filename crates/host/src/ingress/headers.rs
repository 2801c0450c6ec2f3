//! Which machine a request names, and which headers may cross between a client and a guest.

use bytes::Bytes;
use http::header::{
    CONNECTION, COOKIE, HOST, PROXY_AUTHENTICATE, PROXY_AUTHORIZATION, TE, TRANSFER_ENCODING,
    UPGRADE,
};
use http::{HeaderMap, HeaderName, HeaderValue, Method, Request, Uri, Version};
use http_body::Frame;
use roost_model::{Code, Name, Result};

pub const TOKEN: HeaderName = HeaderName::from_static("roost-token");
pub const OWNER: HeaderName = HeaderName::from_static("roost-host");
pub const EPOCH: HeaderName = HeaderName::from_static("roost-epoch");
pub const WAKE: HeaderName = HeaderName::from_static("roost-wake");
pub const SERVER_TIMING: HeaderName = HeaderName::from_static("server-timing");

/// hyper reads at most 100 headers, and hosts add a few of their own on the way.
const MAX_HEADERS: usize = 90;
/// Half of what hosts read from each other.
const MAX_ANSWER_HEAD_BYTES: usize = 64 << 10;
const WEBSOCKET: HeaderValue = HeaderValue::from_static("websocket");

/// The machine whose address `request` is for, if it is for one.
pub fn machine_addressed<B>(request: &Request<B>, domain: &str) -> Option<Name> {
    let authority = match request.uri().authority() {
        Some(authority) => authority.as_str(),
        None => request.headers().get(HOST)?.to_str().ok()?,
    };
    let host = match authority.split_once(':') {
        Some((host, port)) if port.bytes().all(|byte| byte.is_ascii_digit()) => host,
        _ => authority,
    };
    let (label, rest) = host.strip_suffix('.').unwrap_or(host).split_once('.')?;
    rest.eq_ignore_ascii_case(domain).then(|| label.to_ascii_lowercase().parse().ok())?
}

/// Turns a client's request into the HTTP/1.1 request that the guest is to see.
pub fn prepare_request<B>(request: &mut Request<B>) -> Result<()> {
    if request.method() == Method::CONNECT {
        return Err(Code::BadRequest.because("a machine's address is not a proxy"));
    }
    if request.headers().get_all(HOST).iter().count() > 1 {
        return Err(Code::BadRequest.because("a request may have only one Host"));
    }
    let host = match request.uri().authority() {
        Some(authority) => HeaderValue::from_str(authority.as_str()).ok(),
        None => request.headers().get(HOST).cloned(),
    };
    if request.uri().authority().is_some() {
        *request.uri_mut() =
            request.uri().path_and_query().cloned().map(Uri::from).unwrap_or_default();
    }
    let version = request.version();
    let headers = request.headers_mut();
    // Only WebSockets: after an upgrade to HTTP/2, say, headers would pass unseen.
    let is_websocket = version == Version::HTTP_11 && is_websocket(headers);
    let takes_trailers = lists(headers, TE, "trailers");
    strip(headers, is_websocket);
    if let Some(host) = host {
        headers.insert(HOST, host);
    }
    if takes_trailers {
        headers.insert(TE, HeaderValue::from_static("trailers"));
    }
    if version == Version::HTTP_2 {
        join_cookies(headers);
    }
    if headers.len() > MAX_HEADERS {
        return Err(Code::TooLarge.because(format!("a request may have {MAX_HEADERS} headers")));
    }
    Ok(())
}

/// Refuses a guest's answer that the next host could not read. That host would blame this one.
pub fn check_answer(headers: &HeaderMap) -> Result<()> {
    let bytes: usize = headers.iter().map(|(name, value)| name.as_str().len() + value.len()).sum();
    if headers.len() > MAX_HEADERS || bytes > MAX_ANSWER_HEAD_BYTES {
        return Err(Code::Interrupted.because(format!(
            "a guest's answer may have {MAX_HEADERS} headers, of {MAX_ANSWER_HEAD_BYTES} bytes in all"
        )));
    }
    Ok(())
}

/// Whether these headers ask for a WebSocket, or agree to one.
pub fn is_websocket(headers: &HeaderMap) -> bool {
    lists(headers, UPGRADE, "websocket") && lists(headers, CONNECTION, "upgrade")
}

/// Removes what only Roost may say, and what concerns only the connection that it came on.
pub fn strip(headers: &mut HeaderMap, is_websocket: bool) {
    let named = items(headers, CONNECTION).filter_map(|item| item.parse().ok());
    let unwanted = headers.keys().filter(|name| is_roosts(name) || is_hop_by_hop(name)).cloned();
    for name in unwanted.chain(named).collect::<Vec<HeaderName>>() {
        headers.remove(name);
    }
    if is_websocket {
        headers.insert(CONNECTION, HeaderValue::from_static("upgrade"));
        headers.insert(UPGRADE, WEBSOCKET);
    }
}

/// The same for a frame of a body, if it holds trailers.
pub fn strip_trailers(mut frame: Frame<Bytes>) -> Frame<Bytes> {
    if let Some(trailers) = frame.trailers_mut() {
        strip(trailers, false);
        trailers.remove(SERVER_TIMING);
    }
    frame
}

fn is_roosts(name: &HeaderName) -> bool {
    name.as_str().starts_with("roost-")
}

fn is_hop_by_hop(name: &HeaderName) -> bool {
    matches!(
        *name,
        CONNECTION | PROXY_AUTHENTICATE | PROXY_AUTHORIZATION | TE | TRANSFER_ENCODING | UPGRADE
    ) || matches!(name.as_str(), "keep-alive" | "proxy-connection")
}

fn items(headers: &HeaderMap, name: HeaderName) -> impl Iterator<Item = &str> {
    let values = headers.get_all(name).into_iter().filter_map(|value| value.to_str().ok());
    values.flat_map(|value| value.split(',')).map(str::trim)
}

fn lists(headers: &HeaderMap, name: HeaderName, wanted: &str) -> bool {
    items(headers, name).any(|item| item.eq_ignore_ascii_case(wanted))
}

/// HTTP/2 may split the `Cookie` header, and HTTP/1.1 may not (RFC 9113, section 8.2.3).
fn join_cookies(headers: &mut HeaderMap) {
    let crumbs: Vec<&[u8]> = headers.get_all(COOKIE).iter().map(HeaderValue::as_bytes).collect();
    if crumbs.len() > 1
        && let Ok(joined) = HeaderValue::from_bytes(&crumbs.join(&b"; "[..]))
    {
        headers.insert(COOKIE, joined);
    }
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

    fn prepared(mut request: Request<()>) -> Vec<String> {
        prepare_request(&mut request).unwrap();
        let line =
            |(name, value): (_, &HeaderValue)| format!("{name}: {}", value.to_str().unwrap());
        let mut lines: Vec<_> = request.headers().iter().map(line).collect();
        lines.sort();
        [vec![request.uri().to_string()], lines].concat()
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
            ["/a?b", "accept: */*", "host: vole.localhost"]
        );
    }

    #[test]
    fn an_http2_request_becomes_an_http1_request_for_the_same_machine() {
        let headers = [("host", "other.localhost"), ("cookie", "a=1"), ("cookie", "b=2")];
        let mut request = request("http://vole.localhost:7/x", &headers);
        *request.version_mut() = Version::HTTP_2;
        assert_eq!(machine_addressed(&request, "localhost").unwrap().as_str(), "vole");
        assert_eq!(prepared(request), ["/x", "cookie: a=1; b=2", "host: vole.localhost:7"]);
    }

    #[test]
    fn trailers_cannot_forge_either() {
        let forged = [("roost-epoch", "9"), ("server-timing", "x"), ("digest", "1")];
        let frame = strip_trailers(Frame::trailers(request("/", &forged).headers().clone()));
        assert_eq!(frame.trailers_ref().unwrap().keys().collect::<Vec<_>>(), ["digest"]);
    }

    proptest! {
        #[test]
        fn junk_never_leaves_a_roost_header(
            headers in prop::collection::vec(
                ("(roost-[a-z]{0,3}|host|connection|upgrade|te|cookie)", "[ -~é]{0,20}(\\.localhost)?"),
                0..8,
            ),
        ) {
            let headers: Vec<_> = headers.iter().map(|(name, value)| (&**name, &**value)).collect();
            let mut request = request("/", &headers);
            machine_addressed(&request, "localhost");
            if prepare_request(&mut request).is_ok() {
                prop_assert!(!request.headers().keys().any(is_roosts));
            }
        }
    }
}
