//! Measures a running bucket through the hosts' own client, with a lease-sized writer beside.
//!
//!     cargo run --release -p roost-bucket --example hammer -- http://127.0.0.1:9000

use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures::future::{join, try_join_all};
use rand::Rng;
use roost_store::{Backend, Bucket, Class, Condition, Part, S3Backend};
use roost_types::{Env, SystemRuntime};

const PHASE: Duration = Duration::from_secs(3);
const CLIENTS: usize = 128;
const HOSTS: usize = 400;

#[derive(Clone)]
enum Call {
    Put(Bytes),
    Get(u64),
}

/// Calls without pause. Each put replaces one of a few objects, so the compactor works too.
async fn client(store: Arc<S3Backend>, name: usize, call: Call) -> anyhow::Result<Vec<Duration>> {
    let (start, mut waits) = (Instant::now(), Vec::new());
    while start.elapsed() < PHASE {
        let sent = Instant::now();
        match &call {
            Call::Put(body) => {
                let key = format!("k/{name}/{}", waits.len() % 8);
                store.put(&key, vec![body.clone()], Condition::None).await?;
            }
            Call::Get(bytes) => {
                drop(store.get(&format!("k/{name}/0"), Part::Suffix(*bytes)).await?)
            }
        }
        waits.push(sent.elapsed());
    }
    Ok(waits)
}

fn summary(mut waits: Vec<Duration>) -> String {
    waits.sort();
    let at = |percent: usize| waits[(waits.len() - 1) * percent / 100];
    format!("p50 {:.1?} p99 {:.1?} max {:.1?}", at(50), at(99), at(100))
}

fn noise(size: usize) -> Bytes {
    let mut bytes = vec![0; size];
    rand::rng().fill(&mut bytes[..]);
    bytes.into()
}

#[tokio::main(worker_threads = 8)]
async fn main() -> anyhow::Result<()> {
    let endpoint = std::env::args().nth(1);
    let connect = || S3Backend::connect("s3://roost/hammer", endpoint.as_deref()).map(Arc::new);

    let start = Instant::now();
    let hosts = (0..HOSTS).map(async |_| {
        Bucket::new(Env::new(SystemRuntime::current()), connect()?).test_conditions().await?;
        anyhow::Ok(start.elapsed())
    });
    println!("{HOSTS} start-up tests at once: {}", summary(try_join_all(hosts).await?));

    let store = connect()?;
    for (name, call) in [
        ("put 4 KiB", Call::Put(noise(4 << 10))),
        ("put 200 KiB", Call::Put(noise(200 << 10))),
        ("get 4 KiB", Call::Get(4 << 10)),
        ("get 200 KiB", Call::Get(200 << 10)),
    ] {
        let start = Instant::now();
        let clients = (0..CLIENTS).map(|n| tokio::spawn(client(store.clone(), n, call.clone())));
        let lease = client(store.clone(), CLIENTS, Call::Put(noise(100)));
        let (clients, lease) = join(try_join_all(clients), lease).await;
        let waits = clients?.into_iter().collect::<anyhow::Result<Vec<_>>>()?.concat();
        let per_s = waits.len() as f64 / start.elapsed().as_secs_f64();
        println!("{name}: {per_s:.0}/s, {}; a lease: {}", summary(waits), summary(lease?));
    }

    let bucket = Bucket::new(Env::new(SystemRuntime::current()), store);
    let listed = bucket.list_all("k/", Class::Background).await?;
    let keys: Vec<String> = listed.into_iter().map(|object| object.key).collect();
    Ok(bucket.delete(&keys, Class::Background).await?)
}
