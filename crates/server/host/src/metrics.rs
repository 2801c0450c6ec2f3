//! The host's metrics, as Prometheus reads them.

use std::time::Duration;

use metrics::Histogram;
use metrics_exporter_prometheus::{Matcher, PrometheusBuilder, PrometheusHandle};
use roost_node::Wake;
use roost_types::Code;

const WAIT: &str = "roost_request_wait_seconds";
const WAKES: [Wake; 5] = [Wake::None, Wake::Hot, Wake::Warm, Wake::Cold, Wake::Boot];
const RARE_EVENTS: [&str; 10] = [
    "roost_captures_abandoned_total",
    "roost_connections_evicted_total",
    "roost_host_stalls_total",
    "roost_lease_lapses_total",
    "roost_leases_ended_total",
    "roost_leases_lost_total",
    "roost_requests_shed_total",
    "roost_unreadable_objects_total",
    "roost_unsynced_kills_total",
    "roost_wakes_refused_total",
];

/// From a request to a running guest up to the deadline.
const SECONDS: [f64; 18] = [
    0.000_1, 0.000_25, 0.000_5, 0.001, 0.001_5, 0.002_5, 0.005, 0.007_5, 0.01, 0.025, 0.05, 0.1,
    0.25, 0.5, 1.0, 2.5, 5.0, 10.0,
];

/// Starts recording for the whole process. A metric that is named before this is lost.
pub fn install() -> anyhow::Result<PrometheusHandle> {
    let builder = PrometheusBuilder::new();
    let handle = builder
        .set_buckets_for_metric(Matcher::Suffix("_seconds".into()), &SECONDS)?
        .install_recorder()?;
    metrics::describe_histogram!(
        WAIT,
        "From a request's arrival at this host to the head of the guest's answer, by kind of wake"
    );
    metrics::gauge!("roost_build_info", "build" => crate::build_name::build_name()).set(1);
    start_at_zero();
    Ok(handle)
}

/// Shows the rare events that alerts watch for before the first of them, which `increase` would
/// miss.
fn start_at_zero() {
    let zero = |name: &'static str, labels: &[(&'static str, &'static str)]| {
        metrics::counter!(name, labels).increment(0);
    };
    for name in RARE_EVENTS {
        zero(name, &[]);
    }
    for code in [Code::Unavailable, Code::Overloaded, Code::Interrupted] {
        zero("roost_errors_total", &[("code", code.as_str())]);
    }
    for why in ["crashed", "damaged", "killed", "taken", "unresumable", "unsaved", "unstarted"] {
        zero("roost_guests_lost_total", &[("why", why)]);
    }
    for accel in ["kvm", "tcg"] {
        zero("roost_linux_starts_total", &[("accel", accel)]);
    }
    for reason in ["cut_off", "slow"] {
        zero("roost_resignations_total", &[("reason", reason)]);
    }
    for outcome in ["busy", "unreachable", "unknown"] {
        let labels = [("operation", "put"), ("class", "lease"), ("outcome", outcome)];
        zero("roost_bucket_calls_total", &labels);
    }
    metrics::gauge!("roost_orphans_waiting").set(0);
}

/// Brings the process's own use up to date, its guests apart, under Prometheus's usual names.
pub fn read_process() {
    let cpu = rustix::time::clock_gettime(rustix::time::ClockId::ProcessCPUTime);
    metrics::gauge!("process_cpu_seconds_total").set(cpu.tv_sec as f64 + cpu.tv_nsec as f64 / 1e9);
    let status = std::fs::read_to_string("/proc/self/status").unwrap_or_default();
    let resident = status.lines().find_map(|line| line.strip_prefix("VmRSS:")?.strip_suffix("kB"));
    if let Some(kib) = resident.and_then(|kib| kib.trim().parse::<f64>().ok()) {
        metrics::gauge!("process_resident_memory_bytes").set(kib * 1024.0);
    }
}

/// How long answered requests waited, by what they waited for.
pub struct WaitHistograms([Histogram; WAKES.len()]);

impl WaitHistograms {
    /// Names the histograms, so that they show before the first request.
    pub fn register() -> Self {
        Self(WAKES.map(|wake| metrics::histogram!(WAIT, "wake" => wake.as_str())))
    }

    /// Notes a response.
    pub fn record(&self, wake: Wake, waited: Duration) {
        self.0[wake as usize].record(waited);
    }
}
