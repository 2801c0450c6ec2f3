//! The S3 client against a server whose clock differs from this computer's.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use roost_store::{Backend, Condition, S3Backend};

use crate::s3::{answer, client_of, header};

const DATE: &str = "date: Sat, 01 Jan 2000 00:00:00 GMT\r\netag: \"e\"\r\n";

/// A client of a server that says that 2000 has just begun, and how many calls it has refused.
fn client_of_one_that(accepts: fn(&str) -> bool) -> (S3Backend, Arc<AtomicUsize>) {
    let refusals = Arc::new(AtomicUsize::new(0));
    let counted = refusals.clone();
    let client = client_of(move |head| {
        if accepts(head) {
            return answer(200, DATE, "");
        }
        counted.fetch_add(1, Relaxed);
        answer(403, DATE, "<Error><Code>RequestTimeTooSkewed</Code></Error>")
    });
    (client, refusals)
}

fn is_signed_in_2000(head: &str) -> bool {
    header(head, "x-amz-date").unwrap().starts_with("20000101T00")
        && header(head, "authorization").unwrap().contains("id/20000101/")
}

#[tokio::test]
async fn a_host_whose_clock_is_wrong_signs_with_the_buckets_time() {
    let (store, refusals) = client_of_one_that(is_signed_in_2000);
    for _ in 0..3 {
        store.put("a", vec!["a".into()], Condition::Absent).await.unwrap();
    }
    assert_eq!(refusals.load(Relaxed), 1);
}

#[tokio::test]
async fn a_gateways_wrong_date_does_not_spoil_good_signatures() {
    let (store, refusals) =
        client_of_one_that(|head| !is_signed_in_2000(head) && !head.contains("denied"));
    store.put("denied", vec!["a".into()], Condition::Absent).await.unwrap_err();
    let before = refusals.load(Relaxed);
    for _ in 0..3 {
        store.put("a", vec!["a".into()], Condition::Absent).await.unwrap();
    }
    assert_eq!(refusals.load(Relaxed), before);
}
