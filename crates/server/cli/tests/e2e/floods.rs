//! One client that sends too much, and the others that must not notice.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::time::Instant;

use bytes::Bytes;
use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use http_body_util::{BodyExt, Empty};
use hyper::client::conn::http2::{self, SendRequest};
use hyper_util::rt::{TokioExecutor, TokioIo};
use serde_json::{Value, json};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use crate::harness::*;

async fn multiplexed(client: &Client) -> SendRequest<Empty<Bytes>> {
    let stream = TokioIo::new(TcpStream::connect(client.addr()).await.unwrap());
    let (sender, connection) = http2::handshake(TokioExecutor::new(), stream).await.unwrap();
    tokio::spawn(connection);
    sender
}

async fn status(mut sender: SendRequest<Empty<Bytes>>, machine: String, token: String) -> u16 {
    let request = http::Request::get(format!("http://{machine}.localhost/"));
    let request = request.header("roost-token", token).body(Empty::new()).unwrap();
    sender.send_request(request).await.unwrap().status().as_u16()
}

#[tokio::test]
async fn a_flood_of_unknown_names_with_a_good_token_reaches_the_bucket_within_a_budget() {
    let lab = Lab::start(1).await;
    let (client, token) = (lab.client(0), &lab.spec().token);
    client.make("vole").await;
    let (sender, started) = (multiplexed(&client).await, Instant::now());
    let (mut sent, mut refused, mut calls) = (0, 0, Vec::new());
    while refused < 2000 {
        let names = (sent..sent + 500).map(|number| format!("m{number}"));
        let flood = join_all(names.map(|name| status(sender.clone(), name, token.clone())));
        let (statuses, counted) = tokio::join!(flood, client.count("vole"));
        counted.unwrap();
        assert!(statuses.iter().all(|status| matches!(status, 404 | 503)), "{statuses:?}");
        refused += statuses.iter().filter(|&&status| status == 503).count();
        sent += 500;
        // The budget is a burst of 1,000, and then 100 a second.
        calls.extend(lab.tap.take_calls("machines/m").into_iter().map(|call| call.key));
        let budget = 1000.0 + 100.0 * started.elapsed().as_secs_f64();
        // A listing that times out is sent again, which is not another look.
        let unrepeated = calls.len() as f64 - failed_listings(&client).await;
        let looks = unrepeated.max(BTreeSet::from_iter(&calls).len() as f64);
        assert!(looks <= budget, "{looks} looks for {sent} names");
    }
}

async fn failed_listings(client: &Client) -> f64 {
    let metrics = retried(async || client.metrics().await).await;
    let count = |outcome| {
        metrics.sum("roost_bucket_calls_total", &format!(r#"operation="list",outcome="{outcome}""#))
    };
    ["busy", "unreachable", "unknown"].into_iter().filter_map(count).sum()
}

#[tokio::test]
async fn machines_that_are_swamped_do_not_starve_their_neighbour() {
    let lab = Lab::start(1).await;
    let (client, token) = (lab.client(0), &lab.spec().token);
    client.make("quiet").await;
    // These guests answer nothing, so what they are sent piles up: more than a host holds in all.
    let busy = ["busy-a", "busy-b", "busy-c", "busy-d"];
    for name in busy {
        client.make(name).await;
        processes::freeze(client.status(name).await.unwrap().0.pid).await;
    }
    let mut flood = FuturesUnordered::new();
    for name in busy.repeat(5) {
        let sender = multiplexed(&client).await;
        let one = |_| tokio::spawn(status(sender.clone(), name.into(), token.clone()));
        flood.extend((0..1000).map(one));
    }
    while flood.len() > 16_384 {
        assert_eq!(flood.next().await.unwrap().unwrap(), 503);
        if flood.len() % 250 == 0 {
            client.count("quiet").await.unwrap();
        }
    }
    client.suspend("quiet").await.unwrap();
    assert_eq!(client.count("quiet").await.unwrap().0.counter, 15);
}

#[tokio::test]
async fn connections_that_dawdle_hold_nobody_else_up() {
    let lab = Lab::start(1).await;
    let client = lab.client(0);
    client.make("vole").await;
    // Together these promise more bytes than a host keeps for all the bodies that it has in hand.
    let head = format!(
        "PUT /memory/16 HTTP/1.1\r\nHost: vole.localhost\r\nRoost-Token: {}\r\n\
         Content-Length: 131072\r\n\r\nx",
        lab.spec().token
    );
    let mut dawdlers = Vec::new();
    for (address, text) in
        [(client.addr(), &*head), (client.addr(), "GET /"), (lab.peer_addr(0), "")]
    {
        for _ in 0..280 {
            let mut stream = TcpStream::connect(address).await.unwrap();
            stream.write_all(text.as_bytes()).await.unwrap();
            dawdlers.push(stream);
        }
    }
    let newcomer = lab.client(lab.add_host(HostSpec::default()).await.unwrap());
    newcomer.make("pup").await;
    for (seed, client) in [(1, &client), (2, &newcomer)] {
        client.mark("pup", seed).await;
        client.check_mark("pup", seed).await;
    }
}

#[tokio::test]
async fn strangers_cannot_lock_a_host_by_taking_every_connection() {
    let lab = Lab::start(0).await;
    // With so few descriptors, it takes 384 connections.
    let mut spec = HostSpec::default();
    spec.process.prefix =
        ["sh", "-c", r#"ulimit -n 1024 && exec "$0" "$@""#].map(Into::into).into();
    let client = lab.client(lab.add_host(spec).await.unwrap());
    client.make("vole").await;
    let mut squatters = Vec::new();
    for number in 0..800 {
        let mut stream = TcpStream::connect(client.addr()).await.unwrap();
        stream.write_all(b"GET /healthz HTTP/1.1\r\nHost: x\r\n\r\nGET /hea").await.unwrap();
        let answered = stream.read(&mut [0; 512]).await;
        assert!(matches!(answered, Ok(1..)), "connection {number} was turned away");
        squatters.push(stream);
    }
    Client::new(client.addr()).with_token(&lab.spec().token).count("vole").await.unwrap();
}

/// A host that may have only 512 descriptors, with a public machine.
pub async fn cramped_host() -> (Lab, Client) {
    let lab = Lab::start(0).await;
    let mut spec = HostSpec::default();
    spec.process.prefix = ["sh", "-c", r#"ulimit -n 512 && exec "$0" "$@""#].map(Into::into).into();
    let client = lab.client(lab.add_host(spec).await.unwrap());
    client.create(&NewMachine { public: Some(true), ..sleepless("vole") }).await.unwrap();
    (lab, client)
}

/// Opens more connections than the host has descriptors, and says `opening` on each. All the while
/// the host must serve new connections, start guests, and keep a token holder's WebSocket open.
async fn squat(lab: &Lab, client: &Client, address: SocketAddr, opening: &[u8]) {
    let mut kept = TcpStream::connect(client.addr()).await.unwrap();
    let head = format!("{WEBSOCKET}Roost-Token: {}\r\n\r\n", lab.spec().token);
    kept.write_all(head.as_bytes()).await.unwrap();
    assert!(kept.read(&mut [0; 4096]).await.unwrap() > 0);

    let mut squatters = Vec::new();
    for round in 0..7 {
        // This one is slow to send its request, and is younger than most of the strangers.
        let mut slow = TcpStream::connect(client.addr()).await.unwrap();
        for _ in 0..100 {
            let mut stream = TcpStream::connect(address).await.unwrap();
            stream.write_all(opening).await.unwrap();
            if !opening.is_empty() {
                let heard =
                    tokio::time::timeout(TEST_TIMEOUT, stream.read(&mut [0; 512])).await.is_ok();
                assert!(heard, "connection {} was never accepted", squatters.len());
            }
            squatters.push(stream);
        }
        slow.write_all(b"GET /healthz HTTP/1.1\r\nHost: x\r\n\r\n").await.unwrap();
        assert!(slow.read(&mut [0; 512]).await.unwrap() > 0);
        let newcomer = Client::new(client.addr()).with_token(&lab.spec().token);
        let name = format!("pup-{round}");
        newcomer.make(&name).await;
        newcomer.count(&name).await.unwrap();
    }
    let log = std::fs::read_to_string(lab.log_path(0)).unwrap();
    assert!(!log.contains("Too many open files"), "{log}");
    kept.write_all(b"\x81\x81\0\0\0\0x").await.unwrap();
    let mut echo = [0; 3];
    kept.read_exact(&mut echo).await.unwrap();
    assert_eq!(&echo, b"\x81\x01x");
}

const WEBSOCKET: &str = "GET /echo HTTP/1.1\r\nHost: vole.localhost\r\nConnection: upgrade\r\n\
    Upgrade: websocket\r\nSec-WebSocket-Version: 13\r\nSec-WebSocket-Key: dGhlIHNhbXBsZSBub25jZQ==\r\n";

/// These never answer the ping that a graceful close of HTTP/2 waits for.
#[tokio::test]
async fn idle_http2_connections_with_no_token_cannot_lock_a_host() {
    let (lab, client) = cramped_host().await;
    let preface = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\0\0\0\x04\0\0\0\0\0";
    let get_root = b"\0\0\x06\x01\x05\0\0\0\x01\x82\x86\x84\x01\x01x";
    squat(&lab, &client, client.addr(), &[&preface[..], get_root].concat()).await;
}

/// Each connection shows a genuine token once, in a call that is refused, and then says no more.
#[tokio::test]
async fn idle_http2_connections_with_one_token_cannot_lock_a_host() {
    let (lab, client) = cramped_host().await;
    let bearer = format!("Bearer {}", client.create_token(&["vole"], 3600).await.unwrap().token);
    // In HPACK: `GET /v1/hosts`, and an `Authorization` whose length takes two bytes.
    let fields = b"\x82\x86\x04\x09/v1/hosts\x01\x01x\x0f\x08\x7f";
    let head = [&fields[..], &[i8::try_from(bearer.len() - 127).unwrap() as u8], bearer.as_bytes()];
    let head = head.concat();
    let preface = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\0\0\0\x04\0\0\0\0\0";
    let frame = [&(head.len() as u32).to_be_bytes()[1..], b"\x01\x05\0\0\0\x01", &head].concat();
    squat(&lab, &client, client.addr(), &[&preface[..], &frame].concat()).await;
    let refused = client.metrics().await.unwrap().sum("roost_errors_total", "forbidden");
    assert!(refused.unwrap() > 500.0, "the token was not recognised");
}

#[tokio::test]
async fn a_project_with_a_token_for_each_connection_cannot_have_the_operators_closed() {
    let (lab, client) = cramped_host().await;
    client.call(&post("/v1/projects").json(&json!({"name": "acme"}))).await.unwrap();
    let key: Value =
        client.call_json(&post("/v1/tokens").json(&json!({"project": "acme"}))).await.unwrap();
    let acme = client.with_token(key["token"].as_str().unwrap());
    acme.make("mole").await;
    let open = async |machine: &str, token: &str| {
        let mut socket = TcpStream::connect(client.addr()).await.unwrap();
        let head = format!("{}Roost-Token: {token}\r\n\r\n", WEBSOCKET.replace("vole", machine));
        socket.write_all(head.as_bytes()).await.unwrap();
        assert!(socket.read(&mut [0; 4096]).await.unwrap() > 0);
        socket
    };
    let (mut tokens, mut squatters) = (Vec::new(), Vec::new());
    for _ in 0..300 {
        tokens.push(retried(async || acme.create_token(&["mole"], 3600).await).await.token);
    }
    let mut kept = open("vole", &lab.spec().token).await;
    for token in &tokens {
        squatters.push(open("mole", token).await);
    }
    kept.write_all(b"\x81\x81\0\0\0\0x").await.unwrap();
    kept.read_exact(&mut [0; 3]).await.unwrap();
    let oldest =
        tokio::time::timeout(TEST_TIMEOUT, squatters[0].read_to_end(&mut Vec::new())).await.is_ok();
    assert!(oldest, "the host never reached its limit");
}

#[tokio::test]
async fn idle_websockets_to_a_public_machine_cannot_lock_a_host() {
    let (lab, client) = cramped_host().await;
    squat(&lab, &client, client.addr(), format!("{WEBSOCKET}\r\n").as_bytes()).await;
}

#[tokio::test]
async fn silent_connections_to_either_port_cannot_lock_a_host() {
    let (lab, client) = cramped_host().await;
    squat(&lab, &client, lab.peer_addr(0), b"").await;
    let (lab, client) = cramped_host().await;
    squat(&lab, &client, client.addr(), b"").await;
}

#[tokio::test]
async fn a_client_that_leaves_too_much_unread_is_cut_off_and_one_that_pauses_is_not() {
    let lab = Lab::start(2).await;
    lab.client(0).make("vole").await;
    let entry = lab.besides(lab.owner("vole").await);
    let pages = |count: u32| {
        let request = http::Request::get(format!("http://vole.localhost/disk/0?count={count}"));
        request.header("roost-token", &lab.spec().token).body(Empty::new()).unwrap()
    };
    let paused = multiplexed(&entry).await.send_request(pages(1000)).await.unwrap();

    // Each of these can keep 100 kB of the host's for as long as it likes: 400 MB in all.
    let (mut unread, mut hoarders) = (Vec::new(), Vec::new());
    for _ in 0..4 {
        let mut hoarder = multiplexed(&entry).await;
        for _ in 0..20 {
            unread.extend(join_all((0..50).map(|_| hoarder.send_request(pages(25)))).await);
        }
        hoarders.push(hoarder);
    }
    until("one is cut off", async || hoarders.iter().any(SendRequest::is_closed)).await;
    assert_eq!(paused.collect().await.unwrap().to_bytes().len(), 1000 * 4096);
}

#[tokio::test]
async fn forks_with_a_key_keep_to_the_budget_for_lookups() {
    use futures::StreamExt;

    let lab = Lab::start(1).await;
    let operator = lab.client(0);
    operator.make("gone").await;
    let tenant = operator.with_token(&operator.create_token(&["gone"], 3600).await.unwrap().token);
    operator.delete("gone").await.unwrap();
    let fork = post("/v1/machines/gone/fork").header("idempotency-key", "key");
    let fork = fork.json(&json!({"name": "gone"}));
    let listings = || {
        let calls = lab.tap.take_calls("machines/gone/");
        calls.iter().filter(|call| call.key.ends_with('/')).count() as f64
    };
    listings();
    for _ in 0..100 {
        assert_eq!(refusal(tenant.machine("gone").await), 404);
    }
    let per_lookup = listings() / 100.0;
    let began = std::time::Instant::now();
    let ask = async |_| assert!(matches!(refusal(tenant.call(&fork).await), 404 | 503));
    futures::stream::iter(0..5000).for_each_concurrent(16, ask).await;
    let lookups = listings() / per_lookup;
    let allowed = 1.25 * (1000.0 + 100.0 * began.elapsed().as_secs_f64());
    assert!((1.0..=allowed).contains(&lookups), "{lookups} lookups, where {allowed} are allowed");
}

#[tokio::test]
async fn a_flood_of_questions_about_one_machines_moves_has_a_budget_and_spares_another_machines() {
    let lab = Lab::start(1).await;
    let client = lab.client(0);
    tokio::join!(client.make("vole"), client.make("other"));
    let ask = async |name: &str| {
        let request = get(format!("/v1/machines/{name}")).header("roost-moved-from", 0);
        client.send(&request).await.unwrap()
    };
    let (started, mut answered) = (Instant::now(), 0);
    for _ in 0..300 {
        let answer = ask("vole").await;
        match answer.header("roost-moved-to") {
            Some(_) => answered += 1,
            None => assert_eq!(answer.error_code(), Some("overloaded")),
        }
    }
    // The budget is a burst of 32, and then 2 a second.
    let budget = 32.0 + 2.0 * started.elapsed().as_secs_f64();
    assert!(answered >= 32 && f64::from(answered) <= budget, "{answered} were answered");
    assert!(ask("other").await.header("roost-moved-to").is_some());
    until("it is answered again", async || ask("vole").await.header("roost-moved-to").is_some())
        .await;
}

#[tokio::test]
async fn a_token_spends_no_budget_of_another_that_names_the_same_machine() {
    let lab = Lab::start(1).await;
    for name in ["a", "b", "c"] {
        lab.client(0).make(name).await;
    }
    let mut tenants = Vec::new();
    for names in [["a", "b"], ["a", "c"]] {
        let token = lab.client(0).create_token(&names, 600).await.unwrap();
        tenants.push(lab.client(0).with_token(&token.token));
    }
    let is_answered = async |tenant: usize, name: &str| {
        let request = get(format!("/v1/machines/{name}")).header("roost-moved-from", 0);
        tenants[tenant].send(&request).await.unwrap().header("roost-moved-to").is_some()
    };
    for _ in 0..3 {
        for _ in 0..40 {
            is_answered(0, "b").await;
        }
        assert!(is_answered(1, "c").await);
    }
}

#[tokio::test]
async fn the_machines_of_one_token_share_that_budget() {
    let lab = Lab::start(1).await;
    let names = ["a", "b", "c", "d"];
    for name in names {
        lab.client(0).make(name).await;
    }
    let token = lab.client(0).create_token(&names, 600).await.unwrap();
    let tenant = lab.client(0).with_token(&token.token);
    let (started, mut answered) = (Instant::now(), 0);
    for name in names.iter().cycle().take(200) {
        let request = get(format!("/v1/machines/{name}")).header("roost-moved-from", 0);
        let answer = tenant.send(&request).await.unwrap();
        answered += u32::from(answer.header("roost-moved-to").is_some());
    }
    let budget = 32.0 + 2.0 * started.elapsed().as_secs_f64();
    assert!(answered >= 32 && f64::from(answered) <= budget, "{answered} were answered");
}
