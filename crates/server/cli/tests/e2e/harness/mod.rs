//! What the tests share: a fleet to experiment on, and ways to wait and to look.

pub mod frames;
mod in_place;
mod linux;
mod probes;
pub mod processes;
mod relay;
mod tap;

use std::ops::Deref;
use std::time::{Duration, Instant};

use futures::future::join_all;
pub use roost_client::probe::Space::{Disk, Memory, Volume};
pub use roost_client::{Answer, CallError, Client, Method, NewMachine, Request, Wake};
pub use roost_launcher::{BucketSpec, Fleet, FleetSpec, HostSpec, Member, Signal};
use roost_store::{Backend, Part, S3Backend};
pub use serde_json::{Value, json};

pub use self::probes::{MARKED, Probes, sleepless};
pub use self::relay::Relay;
pub use self::tap::{Hold, Mode, Stage, Tap};

pub const ROOST: &str = env!("CARGO_BIN_EXE_roost");
/// For what has no promised time. Only a failing test waits this long.
pub const TEST_TIMEOUT: Duration = Duration::from_secs(90);
const POLL_INTERVAL: Duration = Duration::from_millis(25);

/// A fleet whose calls to the bucket pass through a [`Tap`].
pub struct Lab {
    fleet: Fleet,
    pub tap: Tap,
    /// The fleet's place in the store, not through the tap.
    pub store: S3Backend,
    _bucket: Option<Fleet>,
}

impl Deref for Lab {
    type Target = Fleet;
    fn deref(&self) -> &Fleet {
        &self.fleet
    }
}

impl Lab {
    pub async fn start(hosts: usize) -> Self {
        Self::with_flags(hosts, &[]).await
    }

    /// Returns once every host sees every other.
    pub async fn with_flags(hosts: usize, flags: &[&str]) -> Self {
        Self::on_store(std::env::var("ROOST_TEST_S3").ok(), hosts, flags).await
    }

    /// The same on the object store at this address, or else on a `roost bucket` of its own.
    pub async fn on_store(store: Option<String>, hosts: usize, flags: &[&str]) -> Self {
        Self::of(FleetSpec::new(ROOST, hosts).host_args(flags), store).await
    }

    /// The same on a `roost bucket` of its own that has these flags.
    pub async fn with_bucket_flags(hosts: usize, flags: &[&str]) -> Self {
        Self::of(FleetSpec::new(ROOST, hosts).bucket_args(flags), None).await
    }

    async fn of(mut spec: FleetSpec, store: Option<String>) -> Self {
        let (bucket, address) = match store {
            Some(address) => {
                spec.access_key_id = std::env::var("AWS_ACCESS_KEY_ID").unwrap();
                spec.secret_access_key = std::env::var("AWS_SECRET_ACCESS_KEY").unwrap();
                (None, address.parse().unwrap())
            }
            None => {
                let bucket = started(FleetSpec { hosts: Vec::new(), ..spec.clone() }).await;
                let address = bucket.client(Member::Bucket).addr();
                (Some(bucket), address)
            }
        };
        let prefix = format!("roost/{:016x}", rand::random::<u64>());
        let (url, endpoint) = (format!("s3://{prefix}"), format!("http://{address}"));
        let (id, secret) = (&spec.access_key_id, &spec.secret_access_key);
        let store = S3Backend::connect_with_keys(&url, Some(&endpoint), id, secret).unwrap();
        let tap = Tap::start(address, format!("/{prefix}/")).await;
        spec.bucket = BucketSpec::Outside { endpoint: tap.endpoint(), url };
        let lab = Self { fleet: started(spec).await, tap, store, _bucket: bucket };
        lab.acquainted().await;
        lab
    }

    /// Waits until each running host sees each running host alive.
    pub async fn acquainted(&self) {
        let running = self.running();
        for &host in &running {
            until("the hosts see each other", async || {
                let seen = self.client(host).hosts().await.unwrap().hosts;
                let alive =
                    |name: String| seen.iter().any(|h| h.name == name && h.status == "alive");
                running.iter().all(|&peer| alive(self.name(peer)))
            })
            .await;
        }
    }

    /// Waits until the running hosts' replicas are equal, and list so many machines.
    pub async fn converged(&self, machines: u64) {
        let clients: Vec<_> = self.running().into_iter().map(|host| self.client(host)).collect();
        until("the replicas agree", async || {
            let replicas = join_all(clients.iter().map(Client::replica)).await;
            let replicas: Vec<_> = replicas.into_iter().map(Result::unwrap).collect();
            replicas.iter().all(|each| each.machines == machines && *each == replicas[0])
        })
        .await;
    }

    pub fn running(&self) -> Vec<usize> {
        (0..self.host_count()).filter(|&host| self.pid(host).is_some()).collect()
    }

    /// The host that owns a machine.
    pub async fn owner(&self, name: &str) -> usize {
        let machine = self.client(self.running()[0]).machine(name).await.unwrap();
        self.index_of(&machine.host.expect("the machine has an owner")).unwrap()
    }

    /// A client of some running host other than this one.
    pub fn besides(&self, host: usize) -> Client {
        self.client(self.running().into_iter().find(|&other| other != host).unwrap())
    }

    /// Kills a machine's owner and wipes its cache; gives a client of a survivor.
    pub async fn destroy_owner(&self, name: &str) -> Client {
        let owner = self.owner(name).await;
        self.cut_power(owner).await;
        self.wipe_cache(owner).unwrap();
        self.besides(owner)
    }

    /// Stops a host, and waits until the bucket shows that the others have ended its lease.
    pub async fn stop_past_its_lease(&self, host: usize) {
        processes::freeze(self.pid(host).unwrap()).await;
        until("its lease has ended", async || {
            for (key, _) in self.objects("leases/").await {
                let Ok(lease) = self.store.get(&key, Part::Whole).await else { continue };
                let lease: Value = serde_json::from_slice(&lease.bytes).unwrap();
                if lease["incarnation"]["host"] == self.name(host) && lease["state"] != "ended" {
                    return false;
                }
            }
            true
        })
        .await;
    }

    /// Lets a stopped host run, and waits until `name` is its own in a later epoch than `epoch`.
    /// Nothing asks for the machine meanwhile, since another host would then take it.
    pub async fn resume_and_reclaim(&self, host: usize, name: &str, epoch: u64) {
        self.signal(host, Signal::CONT);
        until("it has claimed the machine again", async || {
            let machine = self.client(host).machine(name).await;
            machine.is_ok_and(|it| it.epoch > epoch && it.state != "unknown")
        })
        .await;
        assert_eq!(self.owner(name).await, host);
    }

    /// Kills every host, wipes every cache, and starts hosts with new names.
    pub async fn replace_every_host(&self) {
        let hosts = || 0..self.host_count();
        join_all(hosts().map(|host| self.cut_power(host))).await;
        for host in hosts() {
            self.wipe_cache(host).unwrap();
            self.rename(host, &format!("new-{}", self.name(host)));
        }
        hosts().for_each(|host| self.spawn(host).unwrap());
        for host in hosts() {
            self.wait_ready(host).await.unwrap_or_else(|error| panic!("{error}"));
        }
    }

    /// The keys and sizes of this fleet's objects under `prefix`, from the store itself.
    pub async fn objects(&self, prefix: &str) -> Vec<(String, u64)> {
        let mut all: Vec<(String, u64)> = Vec::new();
        loop {
            let after = all.last().map(|(key, _)| key.as_str());
            let page = self.store.list(prefix, after).await.unwrap();
            all.extend(page.objects.into_iter().map(|object| (object.key, object.size)));
            if !page.more {
                return all;
            }
        }
    }

    /// Waits until the bucket says that a new machine with no idle timeout, which has been woken, is
    /// to keep running. Its owner says so in the background, and ends with a progress mark.
    pub async fn await_keeps_running(&self, name: &str) {
        let is_mark = |(key, _): &(String, u64)| key.ends_with(".0000000000000000");
        let is_said = async || self.objects(&format!("machines/{name}/")).await.iter().any(is_mark);
        until("the bucket says that it is to keep running", is_said).await;
    }

    /// What machines and volumes take up in the bucket.
    pub async fn stored_bytes(&self) -> u64 {
        let (machines, volumes) = (self.objects("machines/").await, self.objects("volumes/").await);
        machines.iter().chain(&volumes).map(|(_, size)| size).sum()
    }

    /// A counter that a host shows only once it has risen, summed over the running hosts.
    pub async fn total_so_far(&self, metric: &str) -> f64 {
        let of = async |host| self.client(host).metrics().await.unwrap().sum(metric, "");
        join_all(self.running().into_iter().map(of)).await.into_iter().flatten().sum()
    }

    /// A counter, summed over the running hosts.
    pub async fn total(&self, metric: &str) -> f64 {
        let mut total = 0.0;
        for host in self.running() {
            let metrics = self.client(host).metrics().await.unwrap();
            total += metrics.sum(metric, "").unwrap_or_else(|| panic!("there is no {metric}"));
        }
        total
    }
}

async fn started(spec: FleetSpec) -> Fleet {
    Fleet::start(spec).await.unwrap_or_else(|error| panic!("{error}"))
}

/// Waits for a condition.
pub async fn until(what: &str, holds: impl AsyncFnMut() -> bool) {
    until_within(TEST_TIMEOUT, what, holds).await;
}

/// Waits for a condition that has a promised time.
pub async fn until_within(limit: Duration, what: &str, mut holds: impl AsyncFnMut() -> bool) {
    let started = Instant::now();
    while !holds().await {
        assert!(started.elapsed() < limit, "waited {limit:?} in vain until {what}");
        tokio::time::sleep(POLL_INTERVAL.max(started.elapsed() / 50)).await;
    }
}

/// Repeats a call while its error is retryable, as a client does after a fault.
pub async fn retried<T>(mut call: impl AsyncFnMut() -> Result<T, CallError>) -> T {
    let started = Instant::now();
    loop {
        match call().await {
            Ok(result) => return result,
            Err(error) => {
                assert!(error.is_retryable() && started.elapsed() < TEST_TIMEOUT, "{error}")
            }
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

/// Checks that an answer is one of Roost's own errors, in the documented shape, and gives its
/// status.
#[track_caller]
pub fn error_status(answer: &Answer) -> u16 {
    let status = answer.status.as_u16();
    let error = answer.error().unwrap_or_else(|| panic!("not Roost's own error: {answer}"));
    assert_eq!(answer.error_code(), Some(error.code.as_str()));
    assert!(!error.message.is_empty());
    assert_eq!(error.retryable, matches!(status, 502 | 503), "{answer}");
    if error.retryable {
        assert!(answer.retry_after().unwrap() <= Duration::from_secs(2));
    }
    status
}

/// The status of the error that a call must end in.
#[track_caller]
pub fn refusal<T: std::fmt::Debug>(result: Result<T, CallError>) -> u16 {
    match result {
        Err(CallError::Refused(answer)) => error_status(&answer),
        other => panic!("expected a refusal, got {other:?}"),
    }
}

pub fn get(path: impl Into<String>) -> Request {
    Request::api(Method::GET, path)
}

pub fn post(path: impl Into<String>) -> Request {
    Request::api(Method::POST, path)
}

/// The call that changes a machine's settings.
pub fn update(name: &str, settings: Value) -> Request {
    Request::api(Method::PATCH, format!("/v1/machines/{name}")).json(&settings)
}

pub fn delete(path: impl Into<String>) -> Request {
    Request::api(Method::DELETE, path)
}

/// Makes `request` ask for a WebSocket.
pub fn as_websocket(request: Request) -> Request {
    let request = request.header("connection", "upgrade").header("upgrade", "websocket");
    request
        .header("sec-websocket-version", 13)
        .header("sec-websocket-key", "AAAAAAAAAAAAAAAAAAAAAA==")
}
