//! The fleet that a trial starts, with all the handles by which it can be harmed.

use std::net::Ipv4Addr;
use std::path::Path;
use std::time::Duration;

use anyhow::Context;
use futures::future::join_all;
use roost_client::Tls;
use roost_launcher::{Fleet, FleetSpec, HostSpec, Member};
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep};

use crate::checker::Promise;
use crate::generator::{Balancer, HostState};
use crate::history::{FaultKind, Recorder};
use crate::nemesis::{Namespaces, Proxy};

/// Roughly S3.
const BUCKET_DELAYS: [&str; 2] = ["--get-ms=25", "--put-ms=50"];
/// So many that no host is ever full, whatever it takes over.
const SLOTS: &str = "--slots=100000";
/// A host may refuse to start while the bucket is away. No fault keeps it away for this long.
const START_TIMEOUT: Duration = Duration::from_secs(60);

pub struct Rig {
    pub fleet: Fleet,
    pub balancer: Balancer,
    pub recorder: Recorder,
    pub namespaces: Option<Namespaces>,
    /// Each host's way to the bucket; empty if they go there directly.
    pub proxies: Vec<Proxy>,
    /// Held by whoever is stopping or starting that host.
    pub host_turns: Vec<Mutex<()>>,
    pub bucket_turn: Mutex<()>,
}

impl Rig {
    /// With `tampering`, hosts reach the bucket through proxies, every other cache is a file system
    /// of its own, and half the hosts speak HTTPS. Without, nothing is in the way of a measurement.
    pub async fn start(
        binary: &Path,
        hosts: usize,
        tampering: bool,
        dir: &Path,
        namespaces: Option<Namespaces>,
        recorder: &Recorder,
    ) -> anyhow::Result<Self> {
        let mut spec = FleetSpec::new(binary, 0).host_args([SLOTS]);
        spec.dir = Some(dir.to_owned());
        let mut hub = Ipv4Addr::LOCALHOST.into();
        if let Some(namespaces) = &namespaces {
            namespaces.wire(hosts).await?;
            hub = Namespaces::HUB;
            spec.bucket = Namespaces::bucket();
        }
        let fleet = Fleet::start(spec.bucket_args(BUCKET_DELAYS)).await?;

        let (mut proxies, mut specs) = (Vec::new(), Vec::new());
        for host in 0..hosts {
            let mut spec = HostSpec::default();
            if tampering {
                let proxy = Proxy::start(hub, fleet.client(Member::Bucket).addr()).await?;
                spec.bucket_endpoint = Some(format!("http://{}", proxy.addr()));
                proxies.push(proxy);
                if host >= hosts / 2 {
                    certify(&mut spec, &dir.join(format!("tls-{host}")))?;
                }
            }
            if let Some(namespaces) = &namespaces {
                Namespaces::place(host, &mut spec);
                if tampering && Self::fillable(host) == host {
                    namespaces.mount(&fleet.cache_dir(host)).await?;
                }
            }
            specs.push(spec);
        }
        // `join_all` first polls them in order, and a host takes its index at its first poll.
        for started in join_all(specs.into_iter().map(|spec| fleet.add_host(spec))).await {
            started?;
        }
        (0..hosts).for_each(|host| recorder.name_host(fleet.client(host).addr(), fleet.name(host)));
        Ok(Self {
            balancer: Balancer::recorded(&fleet.clients(), recorder),
            fleet,
            recorder: recorder.clone(),
            namespaces,
            proxies,
            host_turns: (0..hosts).map(|_| Mutex::default()).collect(),
            bucket_turn: Mutex::default(),
        })
    }

    /// The nearest host whose cache can be filled up. The others' can be deleted, directory and
    /// all.
    pub fn fillable(host: usize) -> usize {
        host & !1
    }

    pub fn hosts(&self) -> Vec<usize> {
        (0..self.fleet.host_count()).collect()
    }

    pub fn names(&self, hosts: &[usize]) -> Vec<String> {
        hosts.iter().map(|host| self.fleet.name(*host)).collect()
    }

    /// Starts a host that is down, and lets clients in once it is healthy.
    pub async fn revive(&self, host: usize) -> anyhow::Result<()> {
        self.recorder.name_host(self.fleet.client(host).addr(), self.fleet.name(host));
        let began = Instant::now();
        while let Err(error) = self.fleet.restart(host).await {
            if began.elapsed() > START_TIMEOUT {
                return Err(error.into());
            }
            sleep(Duration::from_millis(500)).await;
        }
        self.balancer.set(host, HostState::Up);
        Ok(())
    }

    /// Restarts the bucket with these limits. The caller holds `bucket_turn`.
    pub async fn restart_bucket(&self, limits: &[&str]) -> anyhow::Result<()> {
        let start_us = self.recorder.now_us();
        self.fleet.set_args(Member::Bucket, BUCKET_DELAYS.iter().chain(limits));
        self.fleet.restart(Member::Bucket).await?;
        self.recorder.fault(FaultKind::BucketDown, Vec::new(), start_us, "bucket restarted");
        Ok(())
    }

    /// Reports any host that exits by itself, and starts it again. It ends only if that fails.
    pub async fn supervise(&self) -> anyhow::Error {
        loop {
            let start_us = self.recorder.now_us();
            sleep(Duration::from_millis(100)).await;
            for host in self.hosts() {
                let Ok(_turn) = self.host_turns[host].try_lock() else { continue };
                let Some(status) = self.fleet.exit_status(host) else { continue };
                self.balancer.set(host, HostState::Down);
                let (name, log) = (self.fleet.name(host), self.fleet.log_tail(host, 5));
                let detail = format!("{name} ended by itself ({status}). Its log ends:\n{log}");
                self.recorder.find(Promise::HostSurvives, false, detail);
                self.recorder.fault(FaultKind::Kill, vec![name], start_us, "died by itself");
                if let Err(error) = self.revive(host).await {
                    return error;
                }
            }
        }
    }

    /// Stops the hosts, so that the bucket holds still, and has `roost fsck` walk it.
    pub async fn finish(&self) -> anyhow::Result<()> {
        for host in self.hosts() {
            let detail = format!("{} at the end of the trial", self.fleet.name(host));
            self.recorder.find(Promise::HostSurvives, self.fleet.pid(host).is_some(), detail);
        }
        join_all(self.hosts().into_iter().map(|host| self.fleet.kill(host))).await;
        // The delays would only make the walk slow.
        self.fleet.set_args(Member::Bucket, [""; 0]);
        self.fleet.restart(Member::Bucket).await?;
        let output =
            self.fleet.on_bucket(&["fsck"]).output().await.context("running roost fsck")?;
        let said = String::from_utf8_lossy(&[output.stdout, output.stderr].concat()).into_owned();
        self.recorder.measure(
            Promise::BucketSound,
            output.status.success(),
            said.trim().to_owned(),
        );
        Ok(())
    }
}

/// Gives a host a certificate of its own making, in two files whose names begin with `stem`.
fn certify(host: &mut HostSpec, stem: &Path) -> anyhow::Result<()> {
    let made = rcgen::generate_simple_self_signed(["localhost".to_owned()])?;
    for (part, pem) in [("key", made.signing_key.serialize_pem()), ("cert", made.cert.pem())] {
        let file = stem.with_extension(part);
        std::fs::write(&file, pem)?;
        host.process.args.push(format!("--tls-{part}={}", file.display()));
    }
    host.tls = Some(Tls::new("localhost", Some(&stem.with_extension("cert")))?);
    Ok(())
}
