//! What hosts need of any store. Under `scripts/with-seaweedfs` these run on that server.

use std::sync::Arc;

use bytes::Bytes;
use futures::future::join_all;
use futures::{StreamExt, stream};
use roost_store::{Backend, Bucket, Class, Condition, ETag, Part, S3Backend, StoreError};
use roost_types::{Env, SystemRuntime};

use crate::server::{KEY_ID, SECRET, Server};

struct Subject {
    store: Arc<S3Backend>,
    own: Option<(Server, tempfile::TempDir)>,
}

impl Subject {
    fn start() -> Self {
        let url = format!("s3://roost/contract/{:x}", rand::random::<u64>());
        if let Ok(address) = std::env::var("ROOST_TEST_S3") {
            let store = S3Backend::connect(&url, Some(&format!("http://{address}"))).unwrap();
            return Self { store: store.into(), own: None };
        }
        let dir = tempfile::tempdir().unwrap();
        let server = Server::start(dir.path(), &[]);
        let store = S3Backend::connect_with_keys(&url, Some(&server.endpoint), KEY_ID, SECRET);
        Self { store: store.unwrap().into(), own: Some((server, dir)) }
    }

    fn bucket(&self) -> Bucket {
        Bucket::new(Env::new(SystemRuntime::current()), self.store.clone())
    }
}

#[tokio::test]
async fn the_start_up_test_passes_and_leaves_nothing() {
    let subject = Subject::start();
    subject.bucket().test_conditions().await.unwrap();
    assert_eq!(subject.store.list("", None).await.unwrap().objects, []);
}

#[tokio::test]
async fn an_upload_that_is_spoilt_on_its_way_is_refused_and_leaves_nothing() {
    let subject = Subject::start();
    subject.store.put("k", vec!["whole".into()], Condition::None).await.unwrap();
    let outcome = subject.store.put_spoilt("k").await.unwrap();
    assert!(
        matches!(&outcome, Err(StoreError::Unreachable(why)) if why.contains("400")),
        "{outcome:?}"
    );
    assert_eq!(subject.store.get("k", Part::Whole).await.unwrap().bytes, "whole");
    assert_eq!(subject.bucket().accepts_spoilt_uploads().await, Ok(false));
}

#[tokio::test]
async fn reads_give_the_part_asked_for() {
    let subject = Subject::start();
    let (store, pieces) = (&subject.store, vec!["hello".into(), Bytes::new(), " world".into()]);
    let etag = store.put("k", pieces, Condition::Absent).await.unwrap();
    assert_eq!(etag, ETag("\"5eb63bbbe01eeed093cb22bb8f5acdc3\"".into()));
    for (part, expected) in [
        (Part::Whole, "hello world"),
        (Part::Range(1..4), "ell"),
        (Part::Range(6..99), "world"),
        (Part::Suffix(3), "rld"),
        (Part::Suffix(99), "hello world"),
    ] {
        let object = store.get("k", part).await.unwrap();
        assert_eq!((object.bytes, object.size, &object.etag), (expected.into(), 11, &etag));
    }
    assert!(matches!(store.get("k", Part::Range(11..12)).await, Err(StoreError::Unreachable(_))));
    assert_eq!(store.get("none", Part::Suffix(9)).await, Err(StoreError::NotFound));
    assert_eq!(store.put("none", vec![], Condition::Matches(etag)).await, Err(StoreError::Refused));

    let large: Bytes = (0..3_000_000u32).map(|at| (at % 251) as u8).collect();
    store.put("large", vec![large.clone()], Condition::None).await.unwrap();
    let object = store.get("large", Part::Range(7..2_900_000)).await.unwrap();
    assert!(object.bytes == large[7..2_900_000]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn every_race_has_one_winner() {
    let subject = Subject::start();
    // SeaweedFS can take a second for each racer.
    let count = if subject.own.is_some() { 32 } else { 8 };
    let round = async |round: u32| {
        let (key, mut condition) = (format!("race/{round}"), Condition::Absent);
        for heat in 0..2 {
            // Small bodies and large ones, which take different ways to the disk.
            let body = |racer: usize| {
                Bytes::from(format!("{heat} {racer} ").repeat(1 + racer % 2 * 10_000))
            };
            let racers = (0..count)
                .map(|racer| subject.store.put(&key, vec![body(racer)], condition.clone()));
            let mut outcomes: Vec<_> = join_all(racers).await.into_iter().enumerate().collect();
            outcomes.retain(|(_, outcome)| *outcome != Err(StoreError::Refused));
            let [(winner, Ok(etag))] = &outcomes[..] else {
                panic!("not one winner: {outcomes:?}")
            };
            let object = subject.store.get(&key, Part::Whole).await.unwrap();
            assert!(object.bytes == body(*winner) && object.etag == *etag);
            condition = Condition::Matches(object.etag);
        }
    };
    stream::iter(0..25).for_each_concurrent(9, round).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn lists_are_paged_in_order_and_deletes_are_batched() {
    let subject = Subject::start();
    let keys: Vec<String> = (0..1100).map(|n| format!("log/{:02}/{n:04}.x", n / 500)).collect();
    let neighbours = ["loe/a".to_owned(), "log2/a".to_owned()];
    stream::iter(keys.iter().chain(&neighbours))
        .for_each_concurrent(32, async |key| {
            subject.store.put(key, vec!["abc".into()], Condition::Absent).await.unwrap();
        })
        .await;
    let first = subject.store.list("log/", None).await.unwrap();
    assert_eq!((first.objects.len(), first.more, first.objects[0].size), (1000, true, 3));
    let last = subject.store.list("log/02/", Some(&keys[1097])).await.unwrap();
    assert_eq!((last.objects.len(), last.more, &last.objects[0].key), (2, false, &keys[1098]));

    let bucket = subject.bucket();
    let names = async |prefix| -> Vec<String> {
        let all = bucket.list_all(prefix, Class::Waiting).await.unwrap();
        all.into_iter().map(|listed| listed.key).collect()
    };
    assert_eq!(names("log/").await, keys);
    subject.store.delete(&[&keys[..], &["never/there".into()]].concat()).await.unwrap();
    assert_eq!(names("").await, neighbours);
}
