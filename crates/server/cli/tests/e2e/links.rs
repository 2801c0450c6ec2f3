//! Links, which open a private port in a browser.

use std::path::Path;

use tokio::io::AsyncReadExt;
use tokio::process::Command;
use tokio::time::timeout;

use crate::harness::processes::succeeds;
use crate::harness::*;

fn new_link(machine: &str, fields: Value) -> Request {
    post(format!("/v1/machines/{machine}/links")).json(&fields)
}

/// Makes a link, opens it at `address`, and returns the cookie that a browser would then send.
pub async fn cookie_of(maker: &Client, machine: &str, address: &str, fields: Value) -> String {
    let link: Value = maker.call_json(&new_link(machine, fields)).await.unwrap();
    let origin = format!("http://{address}.localhost:{}", maker.addr().port());
    let path = link["url"].as_str().unwrap().strip_prefix(&origin).unwrap();
    let opening = Request::machine(address, Method::GET, path);
    let answer = maker.without_token().send(&opening).await.unwrap();
    assert_eq!((answer.status.as_u16(), answer.header("location")), (307, Some("/")));
    answer.header("set-cookie").unwrap().split(';').next().unwrap().to_owned()
}

pub async fn status_with(client: &Client, cookie: &str, address: &str) -> u16 {
    let visit = Request::machine(address, Method::GET, "/").header("cookie", cookie);
    client.without_token().send(&visit).await.unwrap().status.as_u16()
}

/// Opens a WebSocket, and returns what completes when that has been ended.
async fn open_echo(client: &Client, cookie: &str) -> impl Future<Output = ()> + use<> {
    let request = as_websocket(Request::machine("vole", Method::GET, "/echo"));
    let (_, mut socket) =
        client.without_token().upgrade(&request.header("cookie", cookie)).await.unwrap();
    async move { drop(timeout(TEST_TIMEOUT, socket.read_u8()).await.unwrap().unwrap_err()) }
}

#[tokio::test]
async fn a_link_opens_one_port_of_one_machine_on_any_host_and_nothing_else() {
    let lab = Lab::start(2).await;
    let (operator, other) = (lab.client(0), lab.client(1));
    for name in ["vole", "mole"] {
        operator.make(name).await;
    }
    lab.converged(2).await;
    let cookie = cookie_of(&operator, "vole", "vole", json!({"port": 8080})).await;
    assert_eq!(operator.machine("vole").await.unwrap().state, "asleep");
    assert_eq!(status_with(&other, &format!("roost-link=junk; {cookie}"), "vole").await, 200);
    for address in ["mole", "9090-vole", "49983-vole"] {
        assert_eq!(status_with(&other, &cookie, address).await, 401, "{address}");
    }
    assert_eq!(status_with(&other, &cookie[..cookie.len() - 2], "vole").await, 401);
    let as_token = other.with_token(cookie.split_once('=').unwrap().1);
    assert_eq!(refusal(as_token.machine("vole").await), 401);
    assert_eq!(refusal(as_token.status("vole").await), 401);

    operator.delete("vole").await.unwrap();
    operator.make("vole").await;
    assert_eq!(status_with(&operator, &cookie, "vole").await, 403);
}

#[tokio::test]
async fn a_link_and_its_websockets_end_when_it_expires_or_its_token_is_revoked() {
    let lab = Lab::start(1).await;
    let operator = lab.client(0);
    operator.make("vole").await;
    operator.wake("vole").await.unwrap();
    let made = operator.create_token(&["vole"], 600).await.unwrap();
    let (tenant, token) = (operator.with_token(&made.token), format!("/v1/tokens/{}", made.id));
    let link: Value = tenant.call_json(&new_link("vole", json!({}))).await.unwrap();
    let shown: Value = operator.call_json(&get(&token)).await.unwrap();
    assert_eq!(link["expires_unix_ms"], shown["expires_unix_ms"]);

    let revoked = cookie_of(&tenant, "vole", "vole", json!({})).await;
    let revoked_ends = open_echo(&operator, &revoked).await;
    let brief = cookie_of(&operator, "vole", "vole", json!({"expires_in_s": 8})).await;
    let brief_ends = open_echo(&operator, &brief).await;
    operator.call(&delete(token)).await.unwrap();
    assert_eq!(status_with(&operator, &revoked, "vole").await, 401);
    tokio::join!(revoked_ends, brief_ends);
    assert_eq!(status_with(&operator, &brief, "vole").await, 401);
}

#[tokio::test]
async fn a_link_that_could_not_work_is_refused() {
    let lab = Lab::start(1).await;
    let (operator, long) = (lab.client(0), "v".repeat(60));
    operator.make(&long).await;
    for (machine, fields, status) in [
        ("nobody", json!({}), 404),
        (&long, json!({"port": 0}), 400),
        (&long, json!({"port": 65536}), 400),
        (&long, json!({"expires_in_s": 0}), 400),
        (&long, json!({"port": 49983}), 422),
        (&long, json!({"port": 3000}), 422),
    ] {
        assert_eq!(refusal(operator.call(&new_link(machine, fields)).await), status);
    }
}

/// Under either domain the machines are one site. A browser takes only the first for a secure one, and
/// so says more of each request there.
#[tokio::test]
async fn in_a_browser_a_link_opens_its_machine_and_another_machines_page_cannot_use_it() {
    for domain in ["fleet.localhost", "fleet.test"] {
        let lab = Lab::with_flags(1, &["--domain", domain]).await;
        lab.client(0).make("vole").await;
        lab.client(0)
            .create(&NewMachine { public: Some(true), ..sleepless("mole") })
            .await
            .unwrap();
        let url = succeeds(&mut lab.cli("url vole --expires-in-s 600")).await;
        let here = Path::new(env!("CARGO_MANIFEST_DIR"));
        let mut browse = Command::new(here.join("../../../.tools/venv/bin/python"));
        browse.arg(here.join("tests/e2e/links.py")).kill_on_drop(true);
        succeeds(browse.arg(url.trim()).arg(lab.client(0).addr().ip().to_string())).await;
    }
}
