//! Exchanges with the host in between, side by side with the same ones without it.

use std::time::Duration;

use httlib_hpack::Encoder;
use roost_driver::{Console, Gate};
use tokio::io::{AsyncReadExt, AsyncWriteExt, duplex};
use tokio::time::{sleep, timeout};
use tokio_rustls::TlsAcceptor;

use super::frames::*;
use super::settings::*;
use super::*;
use crate::net::ethernet::NAME_SERVER;
use crate::net::outlet::Outlet;
use crate::net::policy::Policy;

const NAME: &str = "api.test";
const GET: &str = "GET / HTTP/1.1\r\nHost: api.test\r\nx-KEY: dummy\r\n\r\n";
const EVIL: &str = "GET / HTTP/1.1\r\nHost: evil.test\r\n\r\n";
const OK: &str = "HTTP/1.1 200 Fine\r\ncontent-LENGTH: 2\r\n\r\nok";

struct Host(Arc<Authority>);

#[async_trait]
impl Secrets for Host {
    async fn authority(&self, _: &Egress) -> Result<Arc<Authority>, Error> {
        Ok(self.0.clone())
    }

    async fn set_headers(
        &self,
        _: Option<&Name>,
        _: &Egress,
        _: &Domain,
        headers: &mut HeaderMap,
    ) -> Result<(), Error> {
        headers.insert("x-key", "telltale".parse().unwrap());
        Ok(())
    }
}

#[async_trait]
impl Gate for Host {
    fn is_allowed(&self) -> bool {
        true
    }

    async fn cleared(&self) -> bool {
        true
    }
}

type Tls = TlsStream<DuplexStream>;

impl Host {
    fn new() -> Arc<Self> {
        Arc::new(Self(Authority::generate().unwrap().into()))
    }

    fn roots(&self) -> Roots {
        let mut store = RootCertStore::empty();
        store.add(pem::parse(&self.0.certificate).unwrap().into_contents().into()).unwrap();
        Roots { certificates: Vec::new(), store: store.into() }
    }

    /// Stands in for the server towards `guest`, and gives that server's end.
    fn intercept(self: &Arc<Self>, guest: DuplexStream, console: Console) -> DuplexStream {
        let (policy, (far, server)) = (Policy::default(), duplex(4096));
        policy.set_secrets(self.clone());
        assert!(policy.roots.set(self.roots()).is_ok());
        let outlet = Outlet::new(policy.into(), self.clone(), console);
        let own =
            Interception::new(Clearance::new(outlet, NAME_SERVER).into(), NAME.parse().unwrap());
        tokio::spawn(own.serve(guest, far));
        server
    }
}

/// The guest's end of a connection, and the server's.
async fn connect(is_intercepted: bool, protocol: &[u8]) -> (Tls, Tls) {
    let (host, (guest, mut server)) = (Host::new(), duplex(4096));
    if is_intercepted {
        server = host.intercept(server, Console::default());
    }
    let mut config = host.0.server_for(NAME).unwrap();
    config.alpn_protocols = vec![protocol.into()];
    let (roots, offered) = (host.roots(), config.alpn_protocols.clone());
    let accepting = TlsAcceptor::from(Arc::new(config)).accept(server);
    let (guest, server) = tokio::join!(roots.connect(NAME, offered, guest), accepting);
    (guest.unwrap(), server.unwrap().into())
}

/// Whether a guest that offers only `curve` gets a server's hello, and how many refusals that counts.
async fn offer_only(curve: u8) -> (bool, u64) {
    let (host, console, (mut guest, near)) = (Host::new(), Console::default(), duplex(4096));
    let acceptor = TlsAcceptor::from(Arc::new(host.0.server_for(NAME).unwrap()));
    let _server = tokio::spawn(acceptor.accept(host.intercept(near, console.clone())));
    // A hello of TLS 1.2 needs no key. It has one suite, one curve and three kinds of signature.
    let (start, suites) = ([22, 3, 1, 0, 67, 1, 0, 0, 63, 3, 3], [0, 0, 2, 0xc0, 0x2b, 1, 0]);
    let extensions = [0, 20, 0, 10, 0, 4, 0, 2, 0, curve, 0, 13, 0, 8, 0, 6, 4, 3, 5, 3, 8, 7];
    guest.write_all(&[&start[..], &[7; 32], &suites, &extensions].concat()).await.unwrap();
    (matches!(guest.read_u8().await, Ok(22)), console.refusals().total)
}

const P_384: u8 = 24;
const P_521: u8 = 25;

#[tokio::test]
async fn a_handshake_that_the_host_refuses_is_counted() {
    let unassigned = 200;
    assert_eq!([offer_only(P_384).await, offer_only(unassigned).await], [(true, 0), (false, 1)]);
}

/// P1319.
#[tokio::test]
#[should_panic(expected = "P-521 is refused")]
async fn known_bug_a_guest_may_offer_only_p_521() {
    assert!(offer_only(P_521).await.0, "P-521 is refused");
}

/// What one side got, and whether that ended with `close_notify`.
type Seen = (Vec<u8>, bool);

async fn talk(tls: Tls, delay_s: u64, bytes: &[u8], notifies: bool) -> Seen {
    let ((mut from, mut to), mut got) = (tokio::io::split(tls), Vec::new());
    let sending = async {
        sleep(Duration::from_secs(delay_s)).await;
        let _ = (to.write_all(bytes).await, to.flush().await);
        sleep(Duration::from_secs(delay_s)).await;
    };
    let reading = async {
        while let Ok(1..) = from.read_buf(&mut got).await {}
        std::future::pending().await
    };
    tokio::select! {
        () = sending => {}
        () = reading => {}
    }
    let mut tls = from.unsplit(to);
    let _ = if notifies { tls.shutdown().await } else { tls.get_mut().0.shutdown().await };
    let end = timeout(Duration::from_secs(60), tls.read_to_end(&mut got)).await.unwrap();
    (got, end.is_ok())
}

/// The guest sends all that it has and ends its data, and then the server does. Gives what each saw.
async fn exchange(
    is_intercepted: bool,
    asked: &[u8],
    answered: &[u8],
    notifies: bool,
) -> (Seen, Seen) {
    let protocol = if asked.starts_with(PREFACE) { HTTP_2 } else { HTTP_1 };
    let (guest, server) = connect(is_intercepted, protocol).await;
    tokio::join!(talk(guest, 0, asked, notifies), talk(server, 1, answered, notifies))
}

fn text(seen: &Seen) -> String {
    String::from_utf8_lossy(&seen.0).into()
}

fn post(rest: &str) -> String {
    format!("POST /é?a|b HTTP/1.1\r\nb: 1\r\nx-KEY: dummy\r\nhOST: API.test:443\r\nB: 2\r\n{rest}")
}

#[tokio::test(start_paused = true)]
async fn in_http_1_both_sides_see_the_same_bytes_and_ends_but_for_the_header() {
    let (large, chunked) = ("x".repeat(300_000), "Transfer-Encoding: chunked\r\n\r\n");
    let chunks = format!("{chunked}2;a=\"b\"\r\nhi\r\n0\r\nX-Sum: 17\r\n\r\n");
    let upgrade = post("Upgrade: websocket\r\n\r\n");
    for (asked, answered) in [
        (GET.repeat(3), OK.repeat(3)),
        (GET.into(), format!("HTTP/1.0 200 OK\r\n\r\n{large}")),
        (GET.into(), format!("HTTP/1.1 200 OK\r\n{}\r\n", "A: b\r\n".repeat(120))),
        (GET.into(), format!("HTTP/1.1 200 OK\r\nA: {large}\r\n\r\n")),
        (GET.into(), "HTTP/1.1 200\nno colon\nContent-Length: 1, 1\n\nx".into()),
        (GET.into(), format!("HTTP/1.1 200 OK\r\n{chunked}ff\r\ncut")),
        (GET.into(), "HTTP/1.1 20".into()),
        (String::new(), "HTTP/1.1 408 Timeout\r\n\r\n".into()),
        (post(&format!("{}\r\n", "A: b\r\n".repeat(120))), OK.into()),
        (post(&chunks) + GET, format!("HTTP/1.1 200 OK\r\n{chunks}{OK}")),
        (post(&format!("Content-Length: 300000\r\n\r\n{large}{GET}")), OK.repeat(2)),
        (post("Content-Length: 9\r\n\r\ncut"), "HTTP/1.1 413 Early\r\n\r\n".into()),
        (
            post("Expect: 100-continue\r\n\r\n"),
            format!("HTTP/1.1 100\r\n\r\nHTTP/1.1 103\r\n\r\n{OK}"),
        ),
        (format!("{upgrade}Any\0thing"), "HTTP/1.1 101 Go\r\n\r\nat all".into()),
        (format!("{upgrade}{GET}"), OK.repeat(2)),
    ] {
        for notifies in [true, false] {
            let run = |it| exchange(it, asked.as_bytes(), answered.as_bytes(), notifies);
            let (with, mut without) = (run(true).await, run(false).await);
            without.1.0 = text(&without.1).replace("dummy", "telltale").into();
            assert!(with == without, "{notifies} {asked:.200?} {answered:.200?}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_sloppy_request_arrives_in_its_strict_spelling() {
    let strict = "GET / HTTP/1.0\r\nA: b c\r\nHost: api.test\r\nX-Key: telltale\r\n\r\n";
    for sloppy in [
        "\r\nGET  /\tHTTP/1.0\nA:b c\nHost : api.test \n\n",
        "GET / HTTP/1.0\r\nA: b\r\n\tc\r\n\r\n",
    ] {
        let (guest, server) = exchange(true, sloppy.as_bytes(), OK.as_bytes(), true).await;
        assert_eq!([text(&guest), text(&server)], [OK, strict]);
    }
}

#[tokio::test(start_paused = true)]
async fn in_http_1_a_request_for_another_site_or_of_unclear_length_is_refused_in_its_turn() {
    for (second, status) in [
        (EVIL.into(), 403),
        (GET.replace("GET", "trace"), 403),
        (GET.replace("/ ", "https://evil.test/ "), 403),
        (GET.replace("api", "evil.test@api"), 403),
        (post("Host : evil.test\r\n\r\n"), 403),
        (post("A: b\nHost: evil.test\r\n\r\n"), 403),
        (post("Host: api.test\r\n .evil.test\r\n\r\n"), 403),
        (post("A: b\rHost: evil.test\r\n\r\n"), 400),
        (post("Content-Length: 0\r\nContent-Length: 99\r\n\r\n"), 400),
        (post("Content-Length: +9\r\n\r\n"), 400),
        (post("Transfer-Encoding: chunked, identity\r\n\r\n"), 400),
        (post(&"A: b\r\n".repeat(30_000)), 400),
        (String::from_utf8_lossy(PREFACE).into(), 400),
    ] {
        let first = post("Upgrade: websocket\r\n\r\n");
        let (guest, server) =
            exchange(true, (first.clone() + &second).as_bytes(), OK.as_bytes(), true).await;
        assert!(text(&guest).starts_with(&format!("{OK}HTTP/1.1 {status}")), "{second:.200?}");
        assert_eq!(text(&server), first.replace("dummy", "telltale"));
    }
}

#[tokio::test(start_paused = true)]
async fn nothing_passes_unchecked_behind_a_bad_chunk_or_an_upgrade_to_http_2() {
    let chunked = |rest| format!("Transfer-Encoding: chunked\r\n\r\n{rest}");
    for start in
        [chunked("0\r\n"), chunked("1\r\nx"), chunked("ff;\"\r\n"), "Upgrade: h2c\r\n\r\n".into()]
    {
        let asked = post(&start) + EVIL;
        let (_, server) = exchange(true, asked.as_bytes(), b"HTTP/1.1 101\r\n\r\n", true).await;
        assert!(!server.1 && !text(&server).contains("evil"), "{start:?}");
    }
}

fn head(authority: &str, more: &[(&str, &str)]) -> Vec<Field> {
    let first =
        [(":method", "POST"), (":scheme", "https"), (":path", "/"), (":authority", authority)];
    first.iter().chain(more).map(|&(name, value)| (name.into(), value.into())).collect()
}

fn headers(stream: u32, fields: Vec<Field>) -> Vec<u8> {
    Block { stream, ends_stream: false, priority: Vec::new(), fields }.written(None).unwrap()
}

fn opening() -> Vec<u8> {
    [PREFACE, &frame(SETTINGS, 0, 0, &[0, 2, 0, 0, 0, 0])].concat()
}

#[tokio::test(start_paused = true)]
async fn in_http_2_both_sides_see_the_same_frames_and_ends_but_for_the_header() {
    let (ping, goaway, unknown) =
        (frame(6, 0, 0, &[1; 8]), frame(7, 0, 0, &[0; 8]), frame(99, 9, 9, b"?"));
    let trailers = Block {
        stream: 1,
        ends_stream: true,
        priority: vec![0; 5],
        fields: vec![("a".into(), "b".into())],
    };
    let rest = [
        frame(DATA, PADDED, 1, &[2, b'h', b'i', 0, 0]),
        trailers.written(None).unwrap(),
        frame(WINDOW_UPDATE, 0, 1, &[0, 0, 1, 0]),
        frame(RST_STREAM, 0, 1, &[0, 0, 0, 7]),
        ping,
        goaway,
        unknown,
    ]
    .concat();
    let long = "x".repeat(40_000);
    let asked = |key| {
        let fields = head(NAME, &[("x-key", key), ("content-length", "2"), ("long", &long)]);
        [opening(), headers(1, fields), rest.clone()].concat()
    };
    let answered = [&frame(SETTINGS, 0, 0, &[]), &rest, &rest[..12]].concat();
    for notifies in [true, false] {
        let with = exchange(true, &asked("dummy"), &answered, notifies).await;
        assert!(with == exchange(false, &asked("telltale"), &answered, notifies).await);
    }
}

#[tokio::test(start_paused = true)]
async fn in_http_2_the_server_hears_nothing_of_a_refused_stream_and_the_next_one_passes() {
    for refused in [
        head("evil.test", &[]),
        head(NAME, &[(":authority", "evil.test")]),
        head(NAME, &[("a", "b"), (":authority", "evil.test")]),
        head(NAME, &[("Host", "evil.test")]),
        head(NAME, &[("a", "b\r\nhost: evil.test")]),
        head(NAME, &[("transfer-encoding", "chunked")]),
    ] {
        let good = headers(3, head(NAME, &[("x-key", "telltale")]));
        let (data, reset) = (frame(DATA, 0, 1, b"hi"), frame(RST_STREAM, 0, 1, &[0; 4]));
        let asked = [opening(), headers(1, refused), data, reset, good.clone()].concat();
        let (mut guest, mut server) = connect(true, HTTP_2).await;
        server.write_all(&frame(SETTINGS, 0, 0, &[])).await.unwrap();
        guest.read_exact(&mut [0; HEAD_BYTES]).await.unwrap();
        let (guest, server) =
            tokio::join!(talk(guest, 0, &asked, true), talk(server, 1, b"", true));
        assert_eq!(server.0, [opening(), good].concat());
        assert!(text(&guest).contains("roost-error"));
        assert!(guest.0.ends_with(&frame(WINDOW_UPDATE, 0, 0, &[0, 0, 0, 2])));
    }
}

#[tokio::test(start_paused = true)]
async fn in_http_2_a_refused_upload_gets_both_windows_back_until_it_ends() {
    let (more, last) = (frame(DATA, 0, 1, b"hi"), frame(DATA, END_STREAM, 1, b"!"));
    let asked = [opening(), headers(1, head("evil.test", &[])), more, last].concat();
    let (guest, server) = exchange(true, &asked, &frame(SETTINGS, 0, 0, &[]), true).await;
    let refund = |(stream, bytes)| frame(WINDOW_UPDATE, 0, stream, &[0, 0, 0, bytes]);
    assert!(guest.0.ends_with(&[(1, 2), (0, 2), (0, 1)].map(refund).concat()));
    assert_eq!(server, (opening(), true));
}

#[tokio::test(start_paused = true)]
async fn in_http_2_a_wrong_length_ends_only_its_own_stream() {
    let fields = || head(NAME, &[("x-key", "telltale"), ("content-length", "3")]);
    let last = |fields| {
        Block { stream: 1, ends_stream: true, priority: Vec::new(), fields }.written(None).unwrap()
    };
    let (settings, next) = (frame(SETTINGS, 0, 0, &[]), headers(3, fields()));
    let ping = |flags| frame(PING, flags, 0, b"\xffrst\0\0\0\x01");
    let around = |middle| [opening(), headers(1, fields()), middle, next.clone()].concat();
    for (wrong, dropped) in [
        (frame(DATA, END_STREAM, 1, b""), None),
        (frame(DATA, END_STREAM, 1, b"hi"), Some(2)),
        (frame(DATA, 0, 1, b"evil"), Some(4)),
        (last(vec![("a".into(), "b".into())]), None),
    ] {
        let late = frame(DATA, 0, 1, b"late");
        let answered = [settings.clone(), late.clone(), ping(ACK)].concat();
        let (guest, server) = exchange(true, &around(wrong), &answered, true).await;
        assert_eq!(server, (around([frame(RST_STREAM, 0, 1, &CANCEL), ping(0)].concat()), true));
        let refund = dropped.map_or(Vec::new(), |it| frame(WINDOW_UPDATE, 0, 0, &[0, 0, 0, it]));
        let reset = frame(RST_STREAM, 0, 1, &PROTOCOL_ERROR);
        assert_eq!(guest, ([settings.clone(), refund, late, reset].concat(), true));
    }
    let bodiless = [opening(), last(fields()), next.clone()].concat();
    let (guest, server) = exchange(true, &bodiless, &settings, true).await;
    assert!(text(&guest).contains("roost-error"));
    assert_eq!(server, ([opening(), next].concat(), true));
}

#[tokio::test(start_paused = true)]
async fn in_http_2_a_bad_header_block_breaks_the_connection() {
    let mut bomb = Vec::new();
    Encoder::default()
        .encode((b"a".to_vec(), vec![b'x'; 4000], Encoder::WITH_INDEXING), &mut bomb)
        .unwrap();
    bomb.extend([0xbe; 9000]);
    for bad in [
        [headers(1, head(NAME, &[])), headers(1, head("evil.test", &[]))].concat(),
        frame(CONTINUATION, END_HEADERS, 1, b"evil"),
        frame(HEADERS, END_HEADERS, 1, &[0xff]),
        frame(HEADERS, END_HEADERS | PADDED, 1, &[9]),
        frame(HEADERS, END_HEADERS, 1, &bomb),
    ] {
        let (_, server) = exchange(true, &[opening(), bad].concat(), b"", true).await;
        assert!(!server.1 && !text(&server).contains("evil"));
    }
}

#[tokio::test(start_paused = true)]
async fn a_real_clients_compressed_headers_reach_a_real_server_as_they_were() {
    use hyper_util::rt::{TokioExecutor, TokioIo};
    let (guest, server) = connect(true, HTTP_2).await;
    let echo = hyper::service::service_fn(|request: http::Request<_>| async move {
        let mut answer = http::Response::new(String::new());
        *answer.headers_mut() = request.into_parts().0.headers;
        io::Result::Ok(answer)
    });
    let serving = hyper::server::conn::http2::Builder::new(TokioExecutor::new());
    tokio::spawn(serving.serve_connection(TokioIo::new(server), echo));
    let shaking = hyper::client::conn::http2::handshake(TokioExecutor::new(), TokioIo::new(guest));
    let (mut client, connection) = shaking.await.unwrap();
    tokio::spawn(connection);
    // Each byte's code ends at each offset within a byte.
    for (length, last) in (0..8).flat_map(|length| (b'!'..=255).map(move |last| (length, last))) {
        let value = [&b"aaaaaaaa"[..length], &[last][..usize::from(last != 0x7f)]].concat();
        let request = http::Request::get("https://api.test/").header("a", &*value);
        let answer = client.send_request(request.body(String::new()).unwrap()).await.unwrap();
        assert_eq!(answer.headers()["a"].as_bytes(), value);
        assert_eq!(answer.headers()["x-key"], "telltale");
    }
}

#[tokio::test(start_paused = true)]
async fn a_servers_settings_pass_unless_they_invite_heads_that_the_host_cannot_check() {
    let others = Vec::from_iter((2..300).flat_map(|id| setting(id, 1 << 20)));
    let settings = |table_bytes, is_binary| {
        let own =
            [setting(HEADER_TABLE_SIZE, table_bytes), setting(TRUE_BINARY_METADATA, is_binary)];
        frame(SETTINGS, 0, 0, &[own.as_flattened(), &others].concat())
    };
    let answered = [settings(1 << 20, 1), settings(1024, 1)].concat();
    let (guest, _) = exchange(true, &opening(), &answered, true).await;
    assert_eq!(guest, ([settings(MAX_TABLE_BYTES, 0), settings(1024, 0)].concat(), true));
}

#[tokio::test(start_paused = true)]
async fn the_server_is_given_a_size_of_table_when_the_guest_gives_one_even_in_a_refused_request() {
    let request = |stream, name, table_bytes| {
        let fields = head(name, &[("x-key", "telltale")]);
        let block = Block { stream, ends_stream: true, priority: vec![0; 5], fields };
        block.written(table_bytes).unwrap()
    };
    for bytes in [0, 1024, MAX_TABLE_BYTES] {
        for first in [
            request(3, NAME, Some(bytes)),
            [request(1, "evil.test", Some(bytes)), request(3, NAME, None)].concat(),
        ] {
            let around = |first| [opening(), first, request(5, NAME, None)].concat();
            let (_, server) =
                exchange(true, &around(first), &frame(SETTINGS, 0, 0, &[]), true).await;
            assert_eq!(server, (around(request(3, NAME, Some(0))), true));
        }
    }
}

#[tokio::test(start_paused = true)]
async fn the_hosts_own_answer_keeps_to_the_guests_table_and_window() {
    const SIZE_0: u8 = 0x20;
    let small = [setting(HEADER_TABLE_SIZE, 0), setting(INITIAL_WINDOW_SIZE, 9)];
    let asked = [PREFACE, &frame(SETTINGS, 0, 0, small.as_flattened())].concat();
    let frames = [
        frame(SETTINGS, 0, 0, &[]),
        frame(SETTINGS, ACK, 0, &[]),
        frame(HEADERS, END_HEADERS, 1, &[SIZE_0, 0x88]),
    ];
    for (count, gives_size) in [(1, false), (2, true), (3, false)] {
        let (mut guest, mut server) = connect(true, HTTP_2).await;
        let mut answered = frames[..count].concat();
        guest.write_all(&asked).await.unwrap();
        server.read_exact(&mut asked.clone()).await.unwrap();
        server.write_all(&answered).await.unwrap();
        guest.read_exact(&mut answered).await.unwrap();
        let refused = headers(3, head("evil.test", &[]));
        let ((got, _), _) =
            tokio::join!(talk(guest, 0, &refused, true), talk(server, 1, b"", true));
        assert_eq!(got[3..5], [HEADERS, END_HEADERS | END_STREAM]);
        assert_eq!(got[HEAD_BYTES] == SIZE_0, gives_size, "after {count} frames");
    }
}
