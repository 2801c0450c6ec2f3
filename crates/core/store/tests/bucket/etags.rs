//! The form of the ETag in `If-Match`, against servers that want one or the other.

use std::sync::Arc;

use parking_lot::Mutex;
use roost_store::{Backend, Condition, ETag, StoreError};

use crate::s3::{answer, client_of, header};

/// Makes writes on these `etags`, to an object whose ETag is `"e"`. Returns whether each landed, and
/// every `If-Match` that was sent.
async fn replace(etags: &[&str], holds: fn(&str) -> bool) -> (Vec<bool>, Vec<String>) {
    let seen = Arc::new(Mutex::new(Vec::new()));
    let log = seen.clone();
    let store = client_of(move |head| {
        let sent = header(head, "if-match").inspect(|tag| log.lock().push(tag.to_string()));
        answer(if sent.is_none_or(holds) { 200 } else { 412 }, "etag: \"e\"\r\n", "")
    });
    let mut landed = Vec::new();
    for etag in etags {
        let outcome = store.put("k", vec![], Condition::Matches(ETag(etag.to_string()))).await;
        assert!(matches!(outcome, Ok(_) | Err(StoreError::Refused)), "{outcome:?}");
        landed.push(outcome.is_ok());
    }
    (landed, seen.lock().clone())
}

const CURRENT: &str = "\"e\"";
const STALE: &str = "\"old\"";

#[tokio::test]
async fn a_store_that_refuses_its_own_etag_in_quotes_is_sent_it_bare() {
    let (landed, sent) = replace(&[STALE, CURRENT, CURRENT, STALE], |tag| tag == "e").await;
    assert_eq!(landed, [false, true, true, false]);
    assert_eq!(sent, [STALE, CURRENT, CURRENT, "e", "e", "old"]);
}

#[tokio::test]
async fn a_store_that_would_ignore_a_bare_etag_is_never_sent_one() {
    let (landed, sent) = replace(&[STALE, CURRENT, STALE], |tag| tag != STALE).await;
    assert_eq!(landed, [false, true, false]);
    assert_eq!(sent, [STALE, CURRENT, STALE]);
}
