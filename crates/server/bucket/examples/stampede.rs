//! Eight hosts' limiters, a thousand cold starts and eight leases, against a running bucket that
//! was started with `--max-rps 1000 --get-ms 25 --put-ms 50`.
//!
//!     cargo run --release -p roost-bucket --example stampede -- http://127.0.0.1:9000

use std::cell::Cell;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::future::{join, join_all};
use roost_store::{Bucket, Class, Condition, Part, S3Backend, StoreError};
use roost_types::{Env, SystemRuntime};

const HOSTS: usize = 8;
const MACHINES: usize = 1000;
/// Calls side by side in each step of a rescue and a cold wake.
const STEPS: [usize; 6] = [1, 1, 1, 1, 1, 4];

#[tokio::main]
async fn main() -> anyhow::Result<()> {
    let (endpoint, mut buckets) = (std::env::args().nth(1), Vec::new());
    for _ in 0..HOSTS {
        let store = S3Backend::connect("s3://roost/stampede", endpoint.as_deref())?;
        buckets.push(Bucket::new(Env::new(SystemRuntime::current()), Arc::new(store)));
    }
    buckets[0].test_conditions().await?;
    let (start, asleep) = (Instant::now(), Cell::new(MACHINES));

    let wakes = (0..MACHINES).map(async |machine| {
        let bucket = &buckets[machine % HOSTS];
        let read = async |_| {
            while bucket.get("k", Part::Whole, Class::Waiting).await == Err(StoreError::Busy) {}
        };
        for calls in STEPS {
            join_all((0..calls).map(read)).await;
        }
        asleep.set(asleep.get() - 1);
        start.elapsed()
    });
    let leases = buckets.iter().enumerate().map(async |(host, bucket)| {
        let (mut sent, mut failed) = (0, 0);
        while asleep.get() > 0 {
            let key = format!("lease/{host}");
            failed +=
                u32::from(bucket.put(&key, vec![], Condition::None, Class::Lease).await.is_err());
            sent += 1;
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
        (failed, sent)
    });

    let (mut wakes, leases) = join(join_all(wakes), join_all(leases)).await;
    wakes.sort();
    println!("wakes: median {:.1?}, last {:.1?}", wakes[MACHINES / 2], wakes[MACHINES - 1]);
    println!("each host's renewals (failed, sent): {leases:?}");
    Ok(())
}
