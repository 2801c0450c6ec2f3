//! Starting, watching and stopping the processes of `roost dev`.

use std::io::{self, Write};
use std::net::{Ipv4Addr, SocketAddr, TcpListener};

use anyhow::{Context, bail, ensure};
use futures::future::{join_all, try_join_all};
use roost_image::Destination;

use super::home::Home;
use super::process::{Process, roost};
use crate::tuning::POLL_INTERVAL;

/// Listening on this port claims a loopback address, and the bucket and the peer ports have the
/// ports above it. They are below the ephemeral range, so no outgoing connection has taken one.
const CLAIM_PORT: u16 = 21000;

/// A running fleet. Dropping it kills every process.
pub struct Fleet {
    /// The hosts that have not been seen to end.
    pub hosts: Vec<Process>,
    bucket: Process,
    /// Where its bucket is, with the keys.
    pub destination: Destination,
    _claim: TcpListener,
}

impl Fleet {
    /// Starts a bucket and then a host on each of `addresses`, and returns once all are healthy.
    pub async fn start(
        home: &Home,
        addresses: &[SocketAddr],
        token: &str,
        host_flags: Vec<String>,
    ) -> anyhow::Result<Self> {
        let cluster_key = home.secret("cluster-key", "")?;
        let keys = ("roost".to_owned(), home.secret("bucket-secret", "")?);
        let bucket_keys = [("AWS_ACCESS_KEY_ID", &keys.0), ("AWS_SECRET_ACCESS_KEY", &keys.1)];
        let (claim, logs) = (claim_loopback_address()?, home.path.join("logs"));
        let own_ip = claim.local_addr()?.ip();
        let own_address = |offset: u16| SocketAddr::new(own_ip, CLAIM_PORT + offset);

        let mut command = roost("bucket")?;
        command.envs(bucket_keys).arg("--dir").arg(home.path.join("bucket"));
        let mut bucket = Process::spawn("bucket".into(), command, own_address(1), &logs)?;
        bucket.await_ready("/_stats").await?;

        let (url, mut hosts) = ("s3://roost".to_owned(), Vec::new());
        for (index, &listen) in (0..).zip(addresses) {
            let (name, mut command) = (format!("host-{index}"), roost("host")?);
            command
                .envs(bucket_keys)
                .envs([("ROOST_CLUSTER_KEY", &*cluster_key), ("ROOST_TOKEN", token)])
                .args(["--name", &name, "--bucket", &url, "--bucket-endpoint", &bucket.url])
                .arg(format!("--peer-listen={}", own_address(2 + index)))
                .arg(format!("--peer-advertise={}", own_address(2 + index)))
                .args(&host_flags)
                .arg("--cache")
                .arg(home.path.join(format!("cache/{index}")));
            hosts.push(Process::spawn(name, command, listen, &logs)?);
        }
        try_join_all(hosts.iter_mut().map(|host| host.await_ready("/healthz"))).await?;
        let destination = Destination { url, endpoint: Some(bucket.url.clone()), keys: Some(keys) };
        Ok(Self { hosts, bucket, destination, _claim: claim })
    }

    /// Reports each process that ends. The fleet carries on without a host, since killing one is
    /// what people try first, but not without its bucket or all its hosts.
    pub async fn watch(&mut self) -> anyhow::Result<()> {
        while !self.hosts.is_empty() {
            tokio::time::sleep(POLL_INTERVAL).await;
            if let Some(status) = self.bucket.exit_status() {
                bail!("the bucket ended ({status}); see {}", self.bucket.log.display());
            }
            self.hosts.retain_mut(|host| {
                let Some(status) = host.exit_status() else { return true };
                say(&format!("{} ended ({status}); its log is {}", host.name, host.log.display()));
                false
            });
        }
        bail!("every host has ended")
    }

    /// Stops all the hosts at once, and then the bucket. It fails unless every host that was
    /// running has saved its machines and left in good order.
    pub async fn shut_down(self) -> anyhow::Result<()> {
        let failures = join_all(self.hosts.into_iter().map(Process::stop)).await;
        let failures: Vec<_> = failures.into_iter().flatten().collect();
        self.bucket.stop().await;
        ensure!(failures.is_empty(), failures.join("\n"));
        Ok(())
    }
}

/// Picks an address in 127.0.0.0/8 that no other fleet has, and holds it.
fn claim_loopback_address() -> anyhow::Result<TcpListener> {
    let byte = || rand::random_range(1..=254);
    let claim = |_| TcpListener::bind((Ipv4Addr::new(127, byte(), byte(), byte()), CLAIM_PORT));
    (0..16).flat_map(claim).next().context("cannot listen on any loopback address")
}

/// Prints a line. Unlike `println!`, this survives a closed terminal, after which the machines must
/// still be saved.
pub fn say(text: &str) {
    let _ = writeln!(io::stdout(), "{text}");
}
