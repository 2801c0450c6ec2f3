//! Which checksums uploads carry, against servers that know some of them.

use std::sync::Arc;

use parking_lot::Mutex;
use roost_store::{Backend, Bucket, Condition, ETag, S3Backend, StoreError};
use roost_types::{Env, SystemRuntime};

use crate::s3::{answer, client_of, header};

/// The sums of "hello world".
const CRC32: &str = "DUoRhQ==";
const MD5: &str = "XrY7u+Ae7tCTyyK7j1rNww==";
const ETAG: &str = "etag: \"e\"\r\n";

/// Whether an upload had a CRC32, and whether it had an MD5.
type Sent = (bool, bool);

/// Makes two uploads, which must succeed. The server gives each attempt the status and headers
/// that `reply` makes of its number and its checksums.
async fn attempts(reply: fn(usize, Sent) -> (u16, &'static str)) -> Vec<Sent> {
    let seen = Arc::new(Mutex::new(Vec::new()));
    let log = seen.clone();
    let store = client_of(move |head| {
        let (crc, md5) = (header(head, "x-amz-checksum-crc32"), header(head, "content-md5"));
        assert!(crc.is_none_or(|it| it == CRC32) && md5.is_none_or(|it| it == MD5), "{head}");
        let is_signed = header(head, "authorization").unwrap().contains("x-amz-checksum-crc32");
        assert_eq!(is_signed, crc.is_some(), "{head}");
        let (mut log, sent) = (log.lock(), (crc.is_some(), md5.is_some()));
        let (status, headers) = reply(log.len(), sent);
        log.push(sent);
        answer(status, &format!("{ETAG}{headers}"), "")
    });
    for _ in 0..2 {
        store.put("k", vec!["hello".into(), " world".into()], Condition::Absent).await.unwrap();
    }
    seen.lock().clone()
}

const ECHO: (u16, &str) = (200, "x-amz-checksum-crc32: DUoRhQ==\r\n");

#[tokio::test]
async fn a_store_that_knows_crc32_is_sent_no_more_md5() {
    assert_eq!(attempts(|_, _| ECHO).await, [(true, true), (true, false)]);
}

#[tokio::test]
async fn a_store_that_ignores_crc32_is_sent_md5() {
    assert_eq!(attempts(|_, _| (200, "")).await, [(true, true), (false, true)]);
}

#[tokio::test]
async fn a_store_that_rejects_crc32_is_sent_md5() {
    let expected = [(true, true), (false, true), (false, true)];
    assert_eq!(attempts(|_, (has_crc, _)| (if has_crc { 400 } else { 200 }, "")).await, expected);
    assert_eq!(attempts(|_, (has_crc, _)| (if has_crc { 501 } else { 200 }, "")).await, expected);
}

#[tokio::test]
async fn an_upload_that_was_spoilt_is_sent_again_with_its_checksum() {
    let sent = attempts(|number, _| if number == 1 { (400, "") } else { ECHO }).await;
    assert_eq!(sent, [(true, true), (true, false), (true, false)]);
}

#[tokio::test]
async fn the_start_up_test_notices_a_store_that_ignores_checksums() {
    let deletes = Arc::new(Mutex::new(0));
    let counted = deletes.clone();
    let store: S3Backend = client_of(move |head| {
        if head.starts_with("PUT") {
            return answer(200, ETAG, "");
        }
        *counted.lock() += 1;
        answer(200, "", "<DeleteResult><Deleted><Key>k</Key></Deleted></DeleteResult>")
    });
    let bucket = Bucket::new(Env::new(SystemRuntime::current()), Arc::new(store));
    assert_eq!(bucket.accepts_spoilt_uploads().await, Ok(true));
    assert_eq!(*deletes.lock(), 1);
}

/// L1042. The server spoils the first `spoilt` uploads of one key. Gives the outcome, and its calls.
async fn put_after_the_test(
    checks: bool,
    spoilt: usize,
) -> (Result<ETag, StoreError>, Vec<String>) {
    let seen = Arc::new(Mutex::new(Vec::<String>::new()));
    let log = seen.clone();
    let store = client_of(move |head| {
        if head.contains("/test ") {
            return answer(if checks { 400 } else { 200 }, ETAG, "");
        }
        let mut log = log.lock();
        log.push(format!("{}{}", &head[..3], header(head, "if-match").unwrap_or_default()));
        let version = log.iter().filter(|it| it.starts_with("PUT")).count();
        let body = match head.starts_with("GET") {
            true if version <= spoilt => "jello",
            true => "hello",
            false => "",
        };
        answer(200, &format!("etag: {version}\r\n"), body)
    });
    assert_eq!(store.put_spoilt("test").await.expect("it speaks S3").is_err(), checks);
    let outcome = store.put("k", vec!["hello".into()], Condition::Absent).await;
    (outcome, seen.lock().clone())
}

#[tokio::test]
async fn an_upload_to_a_store_that_ignores_checksums_is_acknowledged_only_once_it_is_sound() {
    let (outcome, calls) = put_after_the_test(false, 1).await;
    assert_eq!(calls, ["PUT", "GET", "PUT1", "GET"]);
    assert_eq!(outcome, Ok(ETag("2".into())));
    assert!(matches!(put_after_the_test(false, usize::MAX).await.0, Err(StoreError::Unknown(_))));
    assert_eq!(put_after_the_test(true, 0).await.1, ["PUT"]);
}
