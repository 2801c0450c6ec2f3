//! Nothing that one project sends or stores ends a host, or uses up what all projects share.

use futures::future::join_all;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use crate::backups::{on_bucket, with_backup};
use crate::harness::processes::succeeds;
use crate::harness::*;
use crate::projects::project;

/// The names in a list, which is read one at a time.
async fn paged(client: &Client, kind: &str) -> Vec<String> {
    let (mut names, mut after) = (Vec::new(), Some(String::new()));
    while let Some(last) = after {
        let list = get(format!("/v1/{kind}?limit=1&after={last}"));
        let page: Value = retried(async || client.call_json(&list).await).await;
        names.extend(page[kind][0]["name"].as_str().map(String::from));
        after = page["next"].as_str().map(String::from);
    }
    names
}

#[tokio::test]
async fn the_longest_names_pass_through_gossip_forks_restarts_and_backups() {
    let (lab, keeper, empty) = tokio::join!(Lab::start(2), Lab::start(0), Lab::start(1));
    let team = "p".repeat(60);
    let client = project(&lab.client(0), &team, json!({"max_machines": 9})).await;
    let [machine, fork, volume, copy] = ["m", "n", "v", "w"].map(|it| it.repeat(63));
    client.create_volume(&volume, 16).await.unwrap();
    let largest_row = json!({"name": machine, "volume": volume, "labels": {"k": "x".repeat(508)},
        "public_ports": Vec::from_iter(60_000..60_064)});
    client.call(&post("/v1/machines").json(&largest_row)).await.unwrap();
    client.fill(&machine, Volume, 0..10, 7).await;
    client.checkpoint(&machine).await.unwrap();
    let forking = post(format!("/v1/machines/{machine}/fork"));
    client.call(&forking.json(&json!({"name": fork, "volume": copy}))).await.unwrap();
    client.suspend(&fork).await.unwrap();
    client.call(&crate::vault::create(&"s".repeat(128), "value")).await.unwrap();

    let through = |host: Client| host.with_token(client.token().unwrap());
    let has_volumes = async |client: Client, space: &str| {
        let both = [&volume, &copy].map(|it| format!("{space}{it}"));
        until("both volumes are listed", async || paged(&client, "volumes").await == both).await;
    };
    lab.converged(2).await;
    has_volumes(through(lab.client(1)), "").await;
    lab.replace_every_host().await;
    has_volumes(through(lab.client(1)), "").await;

    succeeds(&mut with_backup(&lab, &keeper, "export", "")).await;
    succeeds(&mut with_backup(&empty, &keeper, "import", "")).await;
    let operator = empty.client(0);
    has_volumes(operator.clone(), &format!("{team}__")).await;
    until("the fork is known", async || operator.machine(&fork).await.is_ok()).await;
    retried(async || operator.wake(&fork).await).await;
    operator.check(&fork, Volume, 0..10, Some(7)).await;
    for fleet in [&lab, &empty] {
        succeeds(&mut on_bucket(fleet, "fsck")).await;
    }
}

#[tokio::test]
async fn every_list_takes_or_refuses_any_cursor() {
    let (lab, team, last) = (Lab::start(1).await, "p".repeat(60), "z".repeat(63));
    let tenant = project(&lab.client(0), &team, json!({})).await;
    let document: Value = tenant.call_json(&get("/openapi.json")).await.unwrap();
    let paths = document["paths"].as_object().unwrap().keys().map(String::as_str);
    let lists = paths.filter(|it| it.starts_with("/v1/") && !it.contains('{'));
    let e2bs = ["/sandboxes", "/v2/sandboxes", "/snapshots", "/secrets", "/v2/templates"];
    let (longest, too_long) = (format!("{team}__{last}"), "z".repeat(2000));
    for list in lists.chain(e2bs) {
        for cursor in ["my_vol", "~", "%00", "%C3%A9", "a__", "../", &last, &longest, &too_long] {
            for client in [&tenant, &lab.client(0)] {
                let name = if list.starts_with("/v1/") { "after" } else { "nextToken" };
                let call = get(format!("{list}?{name}={cursor}"));
                let status = client.call(&call).await.err().map(|it| it.status().unwrap());
                assert!(status < Some(500), "{list} after {cursor}: {status:?}");
            }
        }
    }
}

/// Sends the head of a call that is to have a body of `bytes`, and nothing more.
async fn stalled(client: &Client, call: &str, bytes: usize) -> TcpStream {
    let head = format!(
        "{call} HTTP/1.1\r\nHost: api.localhost\r\nAuthorization: Bearer {}\r\n\
         Content-Type: application/json\r\nAccept: application/json, text/event-stream\r\n\
         Expect: 100-continue\r\nContent-Length: {bytes}\r\n\r\n",
        client.token().unwrap()
    );
    let mut socket = TcpStream::connect(client.addr()).await.unwrap();
    socket.write_all(head.as_bytes()).await.unwrap();
    socket
}

/// Whether the host has begun to read the body of a [`stalled`] call, and has not refused it.
async fn is_taken(call: &TcpStream) -> bool {
    let mut start = [0; 12];
    call.peek(&mut start).await.unwrap();
    &start == b"HTTP/1.1 100"
}

async fn two_projects(lab: &Lab) -> (Client, Client) {
    let operator = lab.client(0);
    tokio::join!(project(&operator, "greedy", json!({})), project(&operator, "modest", json!({})))
}

#[tokio::test]
async fn one_projects_slow_uploads_hold_up_nobody_elses() {
    let lab = Lab::start(1).await;
    let ((greedy, modest), mut held) = (two_projects(&lab).await, Vec::new());
    for number in 0..40 {
        held.push(stalled(&greedy, "POST /v1/uploads", 1 << 20).await);
        assert!(number >= 8 || is_taken(&held[number]).await);
    }
    for client in [modest, lab.client(0)] {
        client.call(&post("/v1/uploads").body("ten bytes.")).await.unwrap();
    }
}

#[tokio::test]
async fn a_projects_uploads_to_a_signed_url_are_not_the_operators() {
    // It takes 192 connections.
    let (lab, _) = crate::floods::cramped_host().await;
    let (greedy, _) = two_projects(&lab).await;
    let offer: Value = greedy.call_json(&get("/templates/app/files/abc")).await.unwrap();
    let call = format!("PUT /{}", offer["url"].as_str().unwrap().splitn(4, '/').last().unwrap());
    let mut operators = stalled(&lab.client(0), "POST /v1/uploads", 1).await;
    assert!(is_taken(&operators).await);
    let mut held = Vec::new();
    for number in 0..250 {
        held.push(stalled(&greedy, &call, 0).await);
        held[number].readable().await.unwrap();
    }
    operators.write_all(b"x").await.unwrap();
    let mut heard = Vec::new();
    while !String::from_utf8_lossy(&heard).contains("201 Created") {
        assert!(operators.read_buf(&mut heard).await.unwrap() > 0, "the operator's call was cut");
    }
}

#[tokio::test]
async fn a_project_gets_no_more_room_for_calls_by_making_more_tokens() {
    let lab = Lab::start(1).await;
    let ((greedy, modest), mut held) = (two_projects(&lab).await, Vec::new());
    let token = async |number| {
        let name = format!("vole-{number}");
        greedy.create(&NewMachine::named(&name)).await.unwrap();
        greedy.with_token(&greedy.create_token(&[&name], 600).await.unwrap().token)
    };
    let mut tokens = join_all((0..120).map(token)).await;
    for bytes in [4_000_000, 200_000, 10] {
        while let Some(token) = tokens.pop() {
            let call = stalled(&token, "POST /mcp", bytes).await;
            if !is_taken(&call).await {
                break;
            }
            held.push(call);
        }
    }
    let machine = json!({"labels": {"note": "x".repeat(10_000)}});
    modest.call(&post("/v1/machines").json(&machine)).await.unwrap();
}

#[tokio::test]
async fn costly_recipes_and_lists_take_little_memory_and_stop_no_other_projects_machine() {
    let lab = Lab::start(1).await;
    let (greedy, modest) = two_projects(&lab).await;
    modest.make("vole").await;
    let letters = || ('a'..='z').chain('A'..='Z').chain('0'..='9');
    let keys = letters().flat_map(|first| letters().map(move |it| format!("{first}{it}")));
    let pairs = Value::from_iter(keys.map(|key| (key, "")));
    for number in 0..200 {
        let secret = json!({"name": format!("s{number}"), "value": "x", "metadata": pairs});
        greedy.call(&post("/secrets").json(&secret)).await.unwrap();
    }
    let before_mib = peak_mib(&lab);

    let (long, pattern) = ("a".repeat(1000), "a".repeat(300));
    let dockerfiles = [
        format!("ARG A={long} P=*{pattern}b\nARG {}\nFROM a", "B=${A#$P} ".repeat(20_000)),
        format!("ARG A={}\nFROM a\nARG {}", long.repeat(100), "A ".repeat(10_000)),
    ];
    let costly = async |number: usize| {
        let image = json!({"name": "app", "dockerfile": dockerfiles[number % 2]});
        assert_eq!(refusal(greedy.call(&post("/v1/images").json(&image)).await), 422);
        retried(async || greedy.call(&get(["/v1/secrets", "/secrets"][number % 2])).await).await;
    };
    tokio::join!(join_all((0..8).map(costly)), async {
        for seed in 1..4 {
            modest.mark("vole", seed).await;
            modest.suspend("vole").await.unwrap();
            modest.check_mark("vole", seed).await;
        }
    });
    assert!(
        peak_mib(&lab) < before_mib + 256,
        "it grew from {before_mib} to {} MiB",
        peak_mib(&lab)
    );
}

#[tokio::test]
async fn a_list_by_label_has_short_pages_if_its_machines_have_thousands_of_labels() {
    let lab = Lab::start(1).await;
    let client = lab.client(0);
    let labels = Value::from_iter((0..3000).map(|number| (format!("{number:x}"), "")));
    let parent = json!({"name": "vole", "labels": labels});
    client.call(&post("/v1/machines").json(&parent)).await.unwrap();
    client.call(&post("/v1/machines/vole/fork").json(&json!({"count": 29}))).await.unwrap();
    lab.converged(30).await;
    let (mut sizes, mut after) = (Vec::new(), Some(String::new()));
    while let Some(last) = after {
        let list = get(format!("/v1/machines?label=a%3D&after={last}"));
        let page: Value = client.call_json(&list).await.unwrap();
        sizes.push(page["machines"].as_array().unwrap().len());
        after = page["next"].as_str().map(String::from);
    }
    assert_eq!(sizes, [22, 8]);
}

#[tokio::test]
async fn streams_of_events_keep_none_of_their_projects_turns_for_lists() {
    let lab = Lab::start(1).await;
    let (client, mut streams) = (project(&lab.client(0), "acme", json!({})).await, Vec::new());
    let head = format!(
        "GET /v1/events HTTP/1.1\r\nHost: api.localhost\r\nAuthorization: Bearer {}\r\n\
         Accept: text/event-stream\r\n\r\n",
        client.token().unwrap()
    );
    for _ in 0..10 {
        let (mut stream, mut start) = (TcpStream::connect(client.addr()).await.unwrap(), [0; 12]);
        stream.write_all(head.as_bytes()).await.unwrap();
        stream.read_exact(&mut start).await.unwrap();
        assert_eq!(&start, b"HTTP/1.1 200");
        streams.push(stream);
    }
    client.machines().await.unwrap();
}

/// The most memory that the first host has had.
pub fn peak_mib(lab: &Lab) -> u64 {
    let status = std::fs::read_to_string(format!("/proc/{}/status", lab.pid(0).unwrap()));
    let after = status.unwrap().split_once("VmHWM:").unwrap().1.to_owned();
    after.split_whitespace().next().unwrap().parse::<u64>().unwrap() >> 10
}
