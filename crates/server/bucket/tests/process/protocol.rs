//! Signatures, limits, counters, and another client than ours.

use std::io::{Read, Write};
use std::net::TcpStream;
use std::path::Path;
use std::process::Command;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::future::join_all;
use roost_store::{Backend, Bucket, Condition, ConditionsError, Part, S3Backend, StoreError};
use roost_types::{Env, SystemRuntime};
use serde_json::json;

use crate::server::{KEY_ID, SECRET, Server};

#[test]
fn boto3_works() {
    let dir = tempfile::tempdir().unwrap();
    let server = Server::start(dir.path(), &[]);
    let here = Path::new(env!("CARGO_MANIFEST_DIR"));
    let pinned = here.join("../../../.tools/venv/bin/python");
    let status = Command::new(if pinned.exists() { &pinned } else { Path::new("python3") })
        .arg(here.join("tests/boto3_check.py"))
        .arg(&server.endpoint)
        .envs([("AWS_ACCESS_KEY_ID", KEY_ID), ("AWS_SECRET_ACCESS_KEY", SECRET)])
        .status();
    assert!(status.unwrap().success(), "this needs boto3, which scripts/test installs");
}

#[tokio::test]
async fn a_host_is_told_why_it_cannot_use_the_bucket() {
    let dir = tempfile::tempdir().unwrap();
    let server = Server::start(dir.path(), &[]);
    let endpoint = server.endpoint.clone();
    let reason = async |url, endpoint: &str, secret| {
        let store = S3Backend::connect_with_keys(url, Some(endpoint), KEY_ID, secret).unwrap();
        let bucket = Bucket::new(Env::new(SystemRuntime::current()), Arc::new(store));
        match bucket.test_conditions().await {
            Err(ConditionsError::Unavailable(StoreError::Unreachable(reason))) => reason,
            other => panic!("{other:?}"),
        }
    };
    assert!(reason("s3://roost", &endpoint, "wrong").await.contains("SignatureDoesNotMatch"));
    assert!(reason("s3://other", &endpoint, SECRET).await.contains("NoSuchBucket"));
    assert_eq!(server.stats()["puts"], 0);
    // A port that is bound and not listening refuses, and no other test can take it.
    let closed = tokio::net::TcpSocket::new_v4().unwrap();
    closed.bind(([127, 0, 0, 1], 0).into()).unwrap();
    let closed_endpoint = format!("http://{}", closed.local_addr().unwrap());
    assert!(reason("s3://roost", &closed_endpoint, SECRET).await.contains("refused"));
}

#[tokio::test]
async fn a_write_whose_answer_is_lost_is_unknown_and_sent_once() {
    use tokio::io::AsyncReadExt;
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let endpoint = format!("http://{}", listener.local_addr().unwrap());
    let store =
        S3Backend::connect_with_keys("s3://roost", Some(&endpoint), KEY_ID, SECRET).unwrap();
    // A second attempt would find nobody listening, and so end as unreachable.
    let hang_up = async move { listener.accept().await.unwrap().0.read_u8().await.unwrap() };
    let (outcome, _) = tokio::join!(store.put("k", vec!["x".into()], Condition::Absent), hang_up);
    assert!(matches!(outcome, Err(StoreError::Unknown(_))), "{outcome:?}");
}

#[tokio::test]
async fn the_counters_add_up() {
    let dir = tempfile::tempdir().unwrap();
    let server = Server::start(dir.path(), &[]);
    let store = server.client();
    store.put("a", vec!["12345".into()], Condition::None).await.unwrap();
    store.put("a", vec!["123".into()], Condition::None).await.unwrap();
    store.put("a", vec!["1".into()], Condition::Absent).await.unwrap_err();
    store.put("b", vec!["12".into()], Condition::Absent).await.unwrap();
    store.get("a", Part::Suffix(2)).await.unwrap();
    store.get("c", Part::Whole).await.unwrap_err();
    store.list("", None).await.unwrap();
    store.delete(&["b".into(), "c".into()]).await.unwrap();
    let expected = json!({
        "gets": 2, "puts": 4, "lists": 1, "deletes": 1, "bytes_in": 11, "bytes_out": 2,
        "refused_conditions": 1, "slow_downs": 0, "objects": 1, "stored_bytes": 3,
    });
    assert_eq!(server.stats(), expected);
}

#[tokio::test]
async fn calls_past_the_limit_are_told_to_slow_down_and_have_no_effect() {
    let dir = tempfile::tempdir().unwrap();
    let server = Server::start(dir.path(), &["--max-rps", "2"]);
    let (store, start) = (server.client(), Instant::now());
    let put = async |n: u32| {
        store.put(&n.to_string(), vec![vec![7; 1 << 20].into()], Condition::None).await
    };
    let outcomes = join_all((0..100).map(put)).await;
    let busy = outcomes.iter().filter(|outcome| **outcome == Err(StoreError::Busy)).count();
    let served = outcomes.iter().flatten().count();
    assert_eq!(served + busy, 100, "{outcomes:?}");
    assert!(served >= 2 && served as f64 <= 2.0 + 2.0 * start.elapsed().as_secs_f64(), "{served}");
    let stats = server.stats();
    assert_eq!((&stats["slow_downs"], &stats["objects"]), (&json!(busy), &json!(served)));
}

/// Only lower bounds, which hold on any machine. The distribution has a test in virtual time.
#[tokio::test]
async fn delays_and_the_cap_on_bandwidth_apply_to_reads_and_writes() {
    let dir = tempfile::tempdir().unwrap();
    let server = Server::start(dir.path(), &["--get-ms=20", "--put-ms=40", "--max-mib-s=2"]);
    let store = server.client();
    for (size, times, least_ms) in [(1 << 20, 1, [450, 450]), (1, 20, [400, 200])] {
        let start = Instant::now();
        for _ in 0..times {
            store.put("k", vec![vec![0; size].into()], Condition::None).await.unwrap();
        }
        assert!(start.elapsed() >= Duration::from_millis(least_ms[0]), "writes of {size}");
        let start = Instant::now();
        for _ in 0..times {
            store.get("k", Part::Whole).await.unwrap();
        }
        assert!(start.elapsed() >= Duration::from_millis(least_ms[1]), "reads of {size}");
    }
}

#[test]
fn connections_that_lie_idle_keep_nobody_out() {
    let dir = tempfile::tempdir().unwrap();
    let server = Server::with_descriptors(dir.path(), 256);
    let ask = |mut stream: &TcpStream| {
        stream.write_all(b"GET /_stats HTTP/1.1\r\nHost: bucket\r\n\r\n").unwrap();
        let mut answer = Vec::new();
        while !answer.ends_with(b"}") {
            let mut byte = [0];
            stream.read_exact(&mut byte).unwrap();
            answer.extend(byte);
        }
    };
    let call = |_| {
        let stream = TcpStream::connect(server.endpoint.trim_start_matches("http://")).unwrap();
        stream.set_read_timeout(Some(Duration::from_secs(30))).unwrap();
        ask(&stream);
        stream
    };
    let hoard: Vec<_> = (0..400).map(call).collect();
    ask(&hoard[0]);
}

#[tokio::test]
async fn a_folder_that_is_past_its_limit_is_told_to_slow_down_and_others_are_not() {
    let dir = tempfile::tempdir().unwrap();
    let server = Server::start(dir.path(), &["--max-prefix-writes=1", "--max-prefix-reads=1"]);
    let store = server.client();
    let put = async |key: String| store.put(&key, Vec::new(), Condition::None).await.err();
    let busy = |errors: Vec<Option<StoreError>>| {
        assert!(errors.iter().flatten().all(|it| *it == StoreError::Busy), "{errors:?}");
        errors.iter().flatten().count()
    };
    let hot = Vec::from_iter((0..100).map(|n| format!("hot/{n}")));
    let refused = busy(join_all(hot.iter().cloned().map(put)).await);
    assert!((1..100).contains(&refused), "{refused}");
    assert_eq!(busy(join_all((0..100).map(|n| put(format!("hot/{n}/cool")))).await), 0);
    let stats = server.stats();
    assert_eq!((&stats["slow_downs"], &stats["objects"]), (&json!(refused), &json!(200 - refused)));

    let get = async |_| store.get("hot/0/cool", Part::Whole).await.err();
    let list = async |_| store.list("hot/", None).await.err();
    assert!((1..100).contains(&busy(join_all((0..100).map(get)).await)));
    assert!((1..100).contains(&busy(join_all((0..100).map(list)).await)));
    assert_eq!(store.delete(&hot).await, Err(StoreError::Busy), "the batch was partly refused");
}

#[tokio::test]
async fn racing_conditional_writes_get_409_if_that_is_wanted_and_still_have_one_winner() {
    let dir = tempfile::tempdir().unwrap();
    let server = Server::start(dir.path(), &["--conflicts", "--put-ms=100"]);
    let store = server.client();
    let mut conflicts = 0;
    for round in 0..5 {
        let key = format!("race/{round}");
        let outcomes = join_all((0..20).map(|_| store.put(&key, vec![], Condition::Absent))).await;
        let count = |error| outcomes.iter().filter(|it| it.as_ref().err() == error).count();
        let (conflict, refusal) = (StoreError::Conflict, StoreError::Refused);
        assert_eq!((count(None), count(Some(&conflict)) + count(Some(&refusal))), (1, 19));
        conflicts += count(Some(&conflict));
        assert_eq!(store.put(&key, vec![], Condition::Absent).await, Err(StoreError::Refused));
    }
    assert!(conflicts > 0);
}
