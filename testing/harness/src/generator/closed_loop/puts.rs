//! These clients overwrite one span of pages in each space with `PUT`, and read it back. Two share
//! a machine, so that a `PUT` which is delivered twice can land on top of the other's.

use std::time::Duration;

use rand::seq::IndexedRandom;
use roost_client::probe::page_bytes;
use roost_client::{Method, Request};
use tokio::time::sleep;

use super::{Caller, create, fresh_seed, read_pages};

const FIRST_PAGE: u64 = 500;
/// A body that one read of a socket brings whole, and two that must be streamed.
const SPAN_PAGES: [u64; 3] = [2, 20, 80];
const IDLE_TIMEOUTS_MS: [u64; 2] = [100, 0];

pub(super) async fn run(mut caller: Caller, index: usize) {
    let (name, volume) = (caller.fresh_name(), caller.make_volume().await);
    let idle_timeout_ms = IDLE_TIMEOUTS_MS[index % IDLE_TIMEOUTS_MS.len()];
    if caller.make(create(&name, volume.as_deref(), idle_timeout_ms)).await.is_some() {
        let pages = SPAN_PAGES[index % SPAN_PAGES.len()];
        tokio::join!(put_and_read(&caller, &name, pages), put_and_read(&caller, &name, pages));
    }
}

async fn put_and_read(caller: &Caller, name: &str, pages: u64) {
    while !caller.stop.is_cancelled() {
        sleep(Duration::from_millis(rand::random_range(0..500))).await;
        let space = ["memory", "disk", "volume"].choose(&mut rand::rng()).unwrap_or(&"memory");
        let seed = fresh_seed();
        let body: Vec<_> =
            (FIRST_PAGE..FIRST_PAGE + pages).map(|it| page_bytes(seed, it)).collect();
        let put = Request::machine(name, Method::PUT, format!("/{space}/{FIRST_PAGE}"));
        let read = read_pages(name, space, FIRST_PAGE, pages);
        // The first read sees what a crash left, before that is overwritten.
        for request in [&read, &put.body(body.concat()), &read] {
            let _ = caller.balancer.any(caller.role).send(request).await;
        }
    }
}
