//! Faults of the network and of the bucket.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::Context;
use rand::Rng;
use rand::rngs::StdRng;
use roost_launcher::{Member, Signal};
use tokio::time::{Instant, sleep};

use super::Mode;
use crate::history::FaultKind;
use crate::nemesis::Rig;

/// Every link between two groups of hosts, both ways.
pub fn between(left: &[usize], right: &[usize]) -> Vec<(usize, usize)> {
    left.iter().flat_map(|a| right.iter().flat_map(|b| [(*a, *b), (*b, *a)])).collect()
}

impl Rig {
    /// Cuts `links` for as long as `meanwhile` takes. Cuts with different notes may overlap.
    pub async fn split<T>(
        &self,
        note: &str,
        links: &[(usize, usize)],
        meanwhile: impl Future<Output = T>,
    ) -> anyhow::Result<T> {
        let namespaces = self.namespaces.as_ref().context("partitions need network namespaces")?;
        let hosts: BTreeSet<_> = links.iter().flat_map(|(from, to)| [*from, *to]).collect();
        let hosts = Vec::from_iter(hosts);
        let (start_us, mut names) = (self.recorder.now_us(), self.names(&hosts));
        let table = note.replace(['-', ' '], "_");
        namespaces.cut(&table, links).await?;
        let result = meanwhile.await;
        namespaces.mend(&table, links).await?;
        self.add_new_names(&mut names, &hosts);
        self.recorder.fault(FaultKind::Partition, names, start_us, note);
        Ok(result)
    }

    /// Sets a host's proxy to `mode` for as long as `meanwhile` takes.
    pub async fn tamper<T>(
        &self,
        note: &str,
        host: usize,
        mode: Mode,
        meanwhile: impl Future<Output = T>,
    ) -> anyhow::Result<T> {
        let proxy = self.proxies.get(host).context("this scenario has no proxies")?;
        let (start_us, mut names) = (self.recorder.now_us(), self.names(&[host]));
        proxy.set(mode);
        let result = meanwhile.await;
        proxy.set(Mode::Pass);
        self.add_new_names(&mut names, &[host]);
        self.recorder.fault(FaultKind::BucketCut, names, start_us, note);
        Ok(result)
    }

    /// Most leases live through this, so hosts must settle writes of unknown fate and carry on.
    pub(super) async fn flicker(&self, lasts: Duration, rng: &mut StdRng) -> anyhow::Result<()> {
        let (start_us, mut names) = (self.recorder.now_us(), self.names(&self.hosts()));
        let began = Instant::now();
        while began.elapsed() < lasts {
            for proxy in &self.proxies {
                let faults = [Mode::Cut, Mode::Hold, Mode::Mute];
                proxy.set(faults.get(rng.random_range(0..12)).copied().unwrap_or(Mode::Pass));
            }
            sleep(Duration::from_millis(rng.random_range(20..400))).await;
        }
        self.proxies.iter().for_each(|proxy| proxy.set(Mode::Pass));
        self.add_new_names(&mut names, &self.hosts());
        self.recorder.fault(FaultKind::BucketCut, names, start_us, "flaky-links");
        Ok(())
    }

    /// A host may come back under another name while a fault lasts.
    pub(super) fn add_new_names(&self, names: &mut Vec<String>, hosts: &[usize]) {
        names.extend(self.names(hosts));
        names.sort();
        names.dedup();
    }

    pub(super) async fn pause_bucket(&self, lasts: Duration) -> anyhow::Result<()> {
        let _turn = self.bucket_turn.lock().await;
        let start_us = self.recorder.now_us();
        self.fleet.signal(Member::Bucket, Signal::STOP);
        sleep(lasts).await;
        self.fleet.signal(Member::Bucket, Signal::CONT);
        self.recorder.fault(FaultKind::BucketDown, Vec::new(), start_us, "bucket-pause");
        Ok(())
    }

    pub(super) async fn kill_bucket(&self, lasts: Duration) -> anyhow::Result<()> {
        let _turn = self.bucket_turn.lock().await;
        let start_us = self.recorder.now_us();
        self.fleet.kill(Member::Bucket).await;
        sleep(lasts).await;
        self.fleet.restart(Member::Bucket).await?;
        self.recorder.fault(FaultKind::BucketDown, Vec::new(), start_us, "bucket-kill");
        Ok(())
    }

    /// Runs the bucket with the flags in `limits` for as long as `meanwhile` takes.
    pub async fn throttle_bucket<T>(
        &self,
        limits: &[&str],
        meanwhile: impl Future<Output = T>,
    ) -> anyhow::Result<T> {
        let _turn = self.bucket_turn.lock().await;
        let start_us = self.recorder.now_us();
        self.restart_bucket(limits).await?;
        let result = meanwhile.await;
        self.restart_bucket(&[]).await?;
        self.recorder.fault(FaultKind::BucketSlow, Vec::new(), start_us, &limits.join(" "));
        Ok(result)
    }
}
