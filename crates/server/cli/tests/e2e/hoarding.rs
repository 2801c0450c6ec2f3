//! Clients that make a host hold memory or permits for them, and the others that must be served.

use bytes::Bytes;
use futures::stream::{self, FuturesUnordered};
use futures::{Stream, StreamExt};
use http_body_util::combinators::BoxBody;
use http_body_util::{BodyExt, Full, StreamBody};
use hyper::client::conn::http2::{self, SendRequest};
use hyper_util::rt::{TokioExecutor, TokioIo};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use crate::harness::*;
use crate::https::secure;

type Body = BoxBody<Bytes, std::convert::Infallible>;

/// Sends so many requests at once, on connections of their own, and gives each one's `Roost-Error`.
async fn flood<R: Fn(usize) -> http::Request<Body>>(
    client: &Client,
    count: usize,
    request: R,
) -> impl Stream<Item = String> + Unpin + use<R> {
    let (sent, mut sender) = (FuturesUnordered::new(), None::<SendRequest<Body>>);
    for number in 0..count {
        if number % 1000 == 0 {
            let stream = TokioIo::new(TcpStream::connect(client.addr()).await.unwrap());
            let (new, connection) = http2::handshake(TokioExecutor::new(), stream).await.unwrap();
            tokio::spawn(connection);
            sender = Some(new);
        }
        sent.push(tokio::spawn(sender.as_mut().unwrap().send_request(request(number))));
    }
    sent.map(|response| {
        let response = response.unwrap().unwrap();
        response.headers().get("roost-error").map_or("", |it| it.to_str().unwrap()).to_owned()
    })
}

fn call(path: &str, token: &str) -> http::request::Builder {
    http::Request::post(format!("http://api{path}"))
        .header("authorization", format!("Bearer {token}"))
}

fn resident_mib(pid: u32) -> u64 {
    let pages = std::fs::read_to_string(format!("/proc/{pid}/statm")).unwrap();
    pages.split(' ').nth(1).unwrap().parse::<u64>().unwrap() / 256
}

#[tokio::test]
async fn strangers_whose_streams_wait_for_ever_are_cut_off_before_they_fill_a_hosts_memory() {
    let lab = Lab::start(1).await;
    let issued = secure(&lab).await;
    let client = issued.client(&lab);
    client.make("vole").await;
    // The preface shuts every stream's window, and each of the frames is `GET /healthz`.
    let mut requests =
        b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\0\0\x06\x04\0\0\0\0\0\0\x04\0\0\0\0".to_vec();
    for stream in (1..2000_u32).step_by(2) {
        let fields = b"\x82\x86\x04\x08/healthz\x01\x01x";
        requests.extend([&b"\0\0\x0f\x01\x05"[..], &stream.to_be_bytes(), fields].concat());
    }
    let (tls, mut hoarders) = (issued.trusted(), Vec::new());
    while client.metrics().await.unwrap().sum("roost_connections_cut_total", "").is_none() {
        let resident_mib = resident_mib(lab.pid(0).unwrap());
        assert!(resident_mib < 1024, "{} connections took {resident_mib} MiB", hoarders.len());
        assert!(hoarders.len() < 500, "none was cut");
        let mut stream =
            tls.connect(TcpStream::connect(client.addr()).await.unwrap()).await.unwrap();
        // It may be the one that is cut.
        drop((stream.write_all(&requests).await, stream.flush().await));
        hoarders.push(stream);
    }
    client.count("vole").await.unwrap();
    issued.client(&lab).count("vole").await.unwrap();
}

#[tokio::test]
async fn a_tokens_calls_are_limited_in_number_and_in_headers_and_other_tokens_are_served() {
    let lab = Lab::start(1).await;
    let client = lab.client(0);
    let mut tokens = Vec::new();
    for name in ["vole", "pup"] {
        client.make(name).await;
        tokens.push(client.create_token(&[name], 3600).await.unwrap().token);
    }
    let waiting = |headers: usize| {
        let call = call("/v1/machines/vole/restore", &tokens[0]);
        let call = (0..headers).fold(call, |call, _| call.header("a", ""));
        call.body(BodyExt::boxed(StreamBody::new(stream::pending()))).unwrap()
    };
    let mut errors = flood(&client, 1000, |_| waiting(0)).await;
    assert_eq!(errors.next().await.unwrap(), "overloaded");
    client.with_token(&tokens[1]).wake("pup").await.unwrap();
    client.wake("vole").await.unwrap();
    assert_eq!(flood(&client, 1, |_| waiting(1000)).await.next().await.unwrap(), "too_large");
}

#[tokio::test]
async fn calls_that_wait_for_their_token_to_be_looked_up_end_when_their_client_hangs_up() {
    let lab = Lab::start(1).await;
    // Only the bucket can tell the host that a token with its own key's tag is another fleet's. It
    // is in format 2 that the cluster key made the tag.
    let other = Fleet::start(FleetSpec::new(ROOST, 1)).await.unwrap();
    other.client(0).make("vole").await;
    let token = other.client(0).create_token(&["vole"], 3600).await.unwrap().token;
    let claims = &token["e2b_".len()..token.len() - 2 * blake3::OUT_LEN];
    let key = blake3::derive_key("roost token tags v1", lab.spec().cluster_key.as_bytes());
    let token = format!("e2b_{claims}{}", blake3::keyed_hash(&key, &hex::decode(claims).unwrap()));
    let bearer = format!("Bearer {token}");
    let length = u8::try_from(bearer.len()).unwrap();
    let length = if length < 127 { vec![length] } else { vec![127, length - 127] };
    let fields = [b"\x82\x86\x04\x09/v1/hosts\x01\x01x\x0f\x08", &length[..], bearer.as_bytes()];
    let mut requests = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\0\0\0\x04\0\0\0\0\0".to_vec();
    for stream in (1..2000_u32).step_by(2) {
        let length = (fields.concat().len() as u32).to_be_bytes();
        requests
            .extend([&length[1..], b"\x01\x05", &stream.to_be_bytes(), &fields.concat()].concat());
    }
    // This one has no token, so its answer comes once the others have been read.
    requests.extend(b"\0\0\x0f\x01\x05\0\0\x08\x01\x82\x86\x04\x08/nowhere\x01\x01x");

    let lookups = lab.tap.hold_reads("tokens/");
    let before_mib = resident_mib(lab.pid(0).unwrap());
    for _ in 0..40 {
        let mut stream = TcpStream::connect(lab.client(0).addr()).await.unwrap();
        stream.write_all(&requests).await.unwrap();
        let mut frame = [0; 9];
        while frame[3] != 1 {
            stream.read_exact(&mut frame).await.unwrap();
            let length = u16::from_be_bytes([frame[1], frame[2]]);
            stream.read_exact(&mut vec![0; length.into()]).await.unwrap();
        }
        stream.set_zero_linger().unwrap();
        let grown_mib = resident_mib(lab.pid(0).unwrap()).saturating_sub(before_mib);
        assert!(grown_mib < 200, "calls whose clients have gone took {grown_mib} MiB");
    }
    lookups.caught_one().await;
}

#[tokio::test]
async fn calls_that_wait_for_some_machines_leave_their_owner_permits_for_the_rest() {
    let lab = Lab::start(1).await;
    for name in ["busy-0", "busy-1", "busy-2", "quiet"] {
        lab.client(0).make(name).await;
        lab.client(0).count(name).await.unwrap();
    }
    let entry = lab.client(lab.add_host(HostSpec::default()).await.unwrap());
    lab.converged(4).await;
    for name in ["busy-0", "busy-1", "busy-2"] {
        processes::freeze(entry.status(name).await.unwrap().0.pid).await;
    }
    // These are more calls than a peer port serves at once.
    let suspend = |number| {
        let path = format!("/v1/machines/busy-{}/suspend", number % 3);
        call(&path, &lab.spec().token).body(Body::default()).unwrap()
    };
    let errors: Vec<_> = flood(&entry, 9000, suspend).await.take(5000).collect().await;
    let refused = errors.iter().filter(|error| *error == "overloaded").count();
    assert_eq!(refused, 5000, "the others kept their permits until their deadline");
    entry.checkpoint("quiet").await.unwrap();
}

#[tokio::test]
async fn bodies_that_wait_for_one_machine_leave_room_for_its_neighbours() {
    let lab = Lab::start(1).await;
    let owner = lab.client(0);
    owner.make("busy").await;
    owner.make("quiet").await;
    owner.count("quiet").await.unwrap();
    let pid = owner.status("busy").await.unwrap().0.pid;
    let entries = (0..5).map(|_| async { lab.add_host(HostSpec::default()).await.unwrap() });
    let entries = futures::future::join_all(entries).await;
    lab.converged(2).await;
    processes::freeze(pid).await;
    let body = Bytes::from(vec![0; 128 << 10]);
    let put = |_| {
        let request = http::Request::put("http://busy.localhost/memory/16");
        let request = request.header("roost-token", &lab.spec().token);
        request.body(Full::new(body.clone()).boxed()).unwrap()
    };
    let mut floods = Vec::new();
    for &entry in &entries {
        floods.push(flood(&lab.client(entry), 250, put).await);
    }
    stream::select_all(floods).next().await;
    let write = Request::machine("quiet", Method::PUT, "/memory/16").body(body.clone());
    lab.client(entries[0]).call(&write).await.unwrap();
}

#[tokio::test]
async fn strangers_whose_requests_wait_in_a_guest_do_not_shut_out_its_owner() {
    let lab = Lab::start(1).await;
    let client = lab.client(0);
    client.create(&NewMachine { public: Some(true), ..sleepless("vole") }).await.unwrap();
    client.count("vole").await.unwrap();
    let head =
        b"PUT /memory/16 HTTP/1.1\r\nHost: vole.localhost\r\nContent-Length: 1048576\r\n\r\nx";
    let mut strangers = Vec::new();
    for _ in 0..128 {
        strangers.push(TcpStream::connect(client.addr()).await.unwrap());
        strangers.last_mut().unwrap().write_all(head).await.unwrap();
    }
    until("the host has them all", async || lab.total("roost_requests_held").await >= 128.0).await;
    client.count("vole").await.unwrap();
}
