//! What the fleet spent during the measured time: the difference between two readings.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use futures::future::join_all;
use roost_client::{BucketStats, Client, Metrics};
use serde::{Deserialize, Serialize};

use super::target::Target;
use super::usage::{Processes, Usage, computer_cpu_s};

const READING_TIMEOUT: Duration = Duration::from_secs(5);

/// The fleet's running totals at one moment. What could not be read is `None`.
pub(super) struct Reading {
    at: Instant,
    metrics: Vec<Option<Metrics>>,
    bucket_stats: Option<BucketStats>,
    hosts: Vec<Option<Usage>>,
    bucket: Option<Usage>,
    generator: Option<Usage>,
    computer_cpu_s: Option<f64>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Costs {
    /// Between the readings.
    pub seconds: f64,
    /// The hosts that gave their metrics both times.
    pub hosts_read: usize,
    /// The rise of each counter, summed over those hosts.
    pub counters: Metrics,
    /// Each gauge of bytes at the end, summed likewise.
    pub gauges: Metrics,
    /// The rise of each total, but the last two as they stood at the end.
    pub bucket_stats: Option<BucketStats>,
    /// Known only if every host is a process of ours, and lived throughout.
    pub hosts_and_guests_cpu_s: Option<(f64, f64)>,
    pub bucket_cpu_s: Option<f64>,
    pub generator_cpu_s: Option<f64>,
    /// Everything on the generator's computer, strangers too.
    pub computer_cpu_s: Option<f64>,
    /// The living hosts at the end.
    pub hosts: Vec<Usage>,
}

impl Costs {
    /// The CPU time of all that is no part of the benchmark, the kernel's own threads included.
    pub fn others_cpu_s(&self) -> Option<f64> {
        let (hosts, guests) = self.hosts_and_guests_cpu_s?;
        let ours = hosts + guests + self.bucket_cpu_s? + self.generator_cpu_s?;
        Some((self.computer_cpu_s? - ours).max(0.0))
    }
}

impl Reading {
    pub async fn take(target: &Target) -> Self {
        let metrics =
            async |client: &Client| client.with_timeout(READING_TIMEOUT).metrics().await.ok();
        let stats = async {
            target.bucket.as_ref()?.client.with_timeout(READING_TIMEOUT).bucket_stats().await.ok()
        };
        let (hosts, bucket) = target.pids();
        let usage = tokio::task::spawn_blocking(move || {
            let processes = Processes::list();
            let usage = |pid: Option<u32>| processes.usage(pid?);
            (hosts.into_iter().map(usage).collect(), usage(bucket), usage(Some(std::process::id())))
        });
        let (at, computer_cpu_s) = (Instant::now(), computer_cpu_s());
        let (metrics, bucket_stats, usage) =
            tokio::join!(join_all(target.balancer.clients().iter().map(metrics)), stats, usage);
        let (hosts, bucket, generator) = usage.unwrap_or_default();
        Self { at, metrics, bucket_stats, hosts, bucket, generator, computer_cpu_s }
    }

    pub fn since(&self, start: &Self) -> Costs {
        let (mut counters, mut gauges, mut hosts_read) = (BTreeMap::new(), BTreeMap::new(), 0);
        for (start, end) in start.metrics.iter().zip(&self.metrics) {
            let (Some(start), Some(end)) = (start, end) else { continue };
            hosts_read += 1;
            for (series, value) in end.0.iter().filter(|(series, _)| series.ends_with("_bytes")) {
                *gauges.entry(series.clone()).or_default() += value;
            }
            for (series, value) in end.0.iter().filter(|(series, _)| series.contains("_total")) {
                *counters.entry(series.clone()).or_default() +=
                    value - start.0.get(series).unwrap_or(&0.0);
            }
        }
        let own_cpu_s =
            |start: Option<Usage>, end: Option<Usage>| Some(end?.own_cpu_s - start?.own_cpu_s);
        let cpu_s = start.hosts.iter().zip(&self.hosts).try_fold(
            (0.0, 0.0),
            |(hosts, guests), (&start, &end)| {
                Some((
                    hosts + own_cpu_s(start, end)?,
                    guests + end?.descendants_cpu_s - start?.descendants_cpu_s,
                ))
            },
        );
        Costs {
            seconds: (self.at - start.at).as_secs_f64(),
            hosts_read,
            counters: Metrics(counters),
            gauges: Metrics(gauges),
            bucket_stats: start.bucket_stats.zip(self.bucket_stats).map(|(start, end)| {
                BucketStats {
                    gets: end.gets.saturating_sub(start.gets),
                    puts: end.puts.saturating_sub(start.puts),
                    lists: end.lists.saturating_sub(start.lists),
                    deletes: end.deletes.saturating_sub(start.deletes),
                    bytes_in: end.bytes_in.saturating_sub(start.bytes_in),
                    bytes_out: end.bytes_out.saturating_sub(start.bytes_out),
                    refused_conditions: end
                        .refused_conditions
                        .saturating_sub(start.refused_conditions),
                    slow_downs: end.slow_downs.saturating_sub(start.slow_downs),
                    ..end
                }
            }),
            hosts_and_guests_cpu_s: cpu_s.filter(|_| !self.hosts.is_empty()),
            bucket_cpu_s: own_cpu_s(start.bucket, self.bucket),
            generator_cpu_s: own_cpu_s(start.generator, self.generator),
            computer_cpu_s: self
                .computer_cpu_s
                .zip(start.computer_cpu_s)
                .map(|(end, start)| end - start),
            hosts: self.hosts.iter().flatten().copied().collect(),
        }
    }
}
