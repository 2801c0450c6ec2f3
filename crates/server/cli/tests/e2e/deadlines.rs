//! An API call answers within 10 s of arriving, unless its data is moving. Then it is answered once
//! that data has been saved.

use std::time::{Duration, Instant};

use futures::future::join_all;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::sleep;

use crate::harness::*;

/// The promised 10 s, and a second for the test's own delays.
const IN_TIME: Duration = Duration::from_secs(11);

#[tokio::test]
async fn time_that_a_call_has_spent_before_its_last_step_counts_against_its_deadline() {
    let lab = Lab::start(1).await;
    lab.client(0).make("vole").await;
    let call_with_a_late_body = async |(call, body): (&str, &str)| {
        let (token, length) = (&lab.spec().token, body.len());
        let head = format!(
            "{call} HTTP/1.1\r\nhost: api\r\nauthorization: Bearer {token}\r\n\
             content-length: {length}\r\n\r\n"
        );
        let mut stream = TcpStream::connect(lab.client(0).addr()).await.unwrap();
        let (began, mut status) = (Instant::now(), [0; 12]);
        stream.write_all(head.as_bytes()).await.unwrap();
        sleep(Duration::from_secs(5)).await;
        stream.write_all(body.as_bytes()).await.unwrap();
        stream.read_exact(&mut status).await.unwrap();
        assert!(matches!(&status, b"HTTP/1.1 502" | b"HTTP/1.1 503"), "{call}: {status:?}");
        assert!(began.elapsed() < IN_TIME, "{call} took {:?}", began.elapsed());
    };
    lab.tap.hold_writes("machines/", Stage::Request);
    let calls = [
        ("POST /v1/machines", r#"{"name": "mole"}"#),
        ("POST /v1/machines/vole/fork", r#"{"name": "pup"}"#),
        ("PATCH /v1/machines/vole", r#"{"public": true}"#),
    ];
    join_all(calls.map(call_with_a_late_body)).await;
}

#[tokio::test]
async fn a_save_that_makes_no_progress_is_answered_in_time_and_holds_up_no_other_call() {
    let lab = Lab::start(1).await;
    let client = lab.client(0).with_timeout(Duration::from_secs(30));
    for name in ["vole", "mole"] {
        client.make(name).await;
    }
    client.fill("vole", Memory, 16..16 + 4096, 1).await;
    lab.tap.set(Mode::SmallWritesOnly("machines/vole/"));
    let calls = async {
        let began = Instant::now();
        assert_eq!(refusal(client.suspend("vole").await), 502);
        // The bucket may have taken a first small pack, and the time counts from then.
        assert!(began.elapsed() < IN_TIME + Duration::from_secs(4), "{:?}", began.elapsed());
        client.call(&get("/v1/machines/vole/checkpoints")).await.unwrap();
    };
    // Another machine's progress is none of this one's.
    let neighbour = async {
        for seed in 2.. {
            client.fill("mole", Disk, 0..1280, seed).await;
            retried(async || client.flush("mole").await).await;
            sleep(Duration::from_secs(2)).await;
        }
    };
    tokio::select! {
        () = calls => {}
        () = neighbour => {}
    }
    lab.tap.set(Mode::Normal);
    retried(async || client.suspend("vole").await).await;
    client.check("vole", Memory, 16..16 + 4096, Some(1)).await;
}

#[tokio::test]
async fn a_long_save_of_a_machine_that_keeps_writing_is_made_once_and_answered() {
    let save = async |action| {
        let lab = Lab::start(1).await;
        let client = lab.client(0).with_timeout(TEST_TIMEOUT);
        client.make("vole").await;
        // The bucket takes this in 12 s.
        let rewrite = async |seed| client.fill("vole", Disk, 0..24 << 8, seed).await;
        rewrite(1).await;
        lab.tap.set(Mode::Narrow(2));
        let keep_writing = async {
            for seed in 2.. {
                sleep(Duration::from_secs(3)).await;
                rewrite(seed).await;
            }
        };
        let call = post(format!("/v1/machines/vole/{action}"));
        tokio::select! {
            saved = client.call(&call) => drop(saved.unwrap()),
            () = keep_writing => {}
        }
    };
    join_all(["flush", "fork"].map(save)).await;
}

/// Each restore waits for a commit that does not land, and the next comes before it is refused.
#[tokio::test]
async fn calls_that_never_let_up_do_not_keep_a_machine_from_being_saved() {
    let lab = Lab::start(1).await;
    let client = lab.client(0);
    client.create(&NewMachine { idle_timeout_ms: Some(5000), ..sleepless("vole") }).await.unwrap();
    lab.tap.hold_writes("machines/vole/", Stage::Request);
    client.fill("vole", Memory, 100..116, 1).await;
    let change = update("vole", serde_json::json!({ "public": true }));
    let restores = (1..40).map(async |number| {
        sleep(Duration::from_secs(2 * number)).await;
        client.restore("vole", "mistyped").await
    });
    let is_captured =
        async || client.metrics().await.unwrap().sum("roost_unsaved_bytes", "") > Some(0.0);
    let calls = async { tokio::join!(client.send(&change), join_all(restores)) };
    tokio::select! {
        () = until("its sleep is queued", is_captured) => {}
        _ = calls => panic!("it was not put to sleep while the calls lasted"),
    }
}
