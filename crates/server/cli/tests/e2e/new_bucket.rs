//! A bucket that turns calls away as a new one of S3 does: with one partition, and with 409s.

use futures::future::join_all;
use roost_client::probe::page_bytes;

use crate::harness::*;

const LIKE_S3: &[&str] = &[
    "--conflicts",
    "--one-partition",
    "--max-prefix-writes=60",
    "--max-prefix-reads=100",
    "--put-ms=20",
];
/// The first that a probe lets a client write.
const PAGE: u64 = 16;

#[tokio::test]
async fn raced_creates_have_one_winner_and_saved_memory_outlives_its_host() {
    let lab = Lab::with_bucket_flags(3, LIKE_S3).await;
    let names = Vec::from_iter((0..24).map(|number| format!("vole-{number}")));
    let make_and_save = async |(seed, name): (u64, &String)| {
        let has_won = async |host| {
            retried(async || match lab.client(host).create(&sleepless(name)).await {
                Err(error) if error.is_retryable() => Err(error),
                Ok(_) => Ok(true),
                lost => Ok(refusal(lost) != 409),
            })
            .await
        };
        // A winner that was left in doubt loses to itself when it tries again.
        assert!(join_all((0..3).map(has_won)).await.into_iter().filter(|won| *won).count() <= 1);
        let client = lab.client(0);
        retried(async || client.put_pages(name, Memory, PAGE, page_bytes(seed, PAGE)).await).await;
        retried(async || client.suspend(name).await).await;
    };
    join_all((0..).zip(&names).map(make_and_save)).await;

    let survivor = lab.destroy_owner(&names[0]).await;
    let read_back = async |(seed, name): (u64, &String)| {
        let page = retried(async || survivor.get_pages(name, Memory, PAGE, 1).await).await;
        assert!(page.body == page_bytes(seed, PAGE), "{name} has lost its memory");
    };
    join_all((0..).zip(&names).map(read_back)).await;
}
