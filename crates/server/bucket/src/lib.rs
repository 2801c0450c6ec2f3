//! `roost bucket`: a local object store that speaks S3's protocol.
//!
//! `server` takes connections and `s3s` checks signatures. `api` turns S3's calls into those of a
//! `store`, which owns the disk. `shaping` makes it all as slow as it was asked to be.

mod api;
mod body;
mod checksums;
mod multipart;
mod server;
mod shaping;
mod stats;
mod store;
mod tuning;

use std::net::SocketAddr;
use std::num::NonZeroU32;
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::Context;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::signal::unix::{SignalKind, signal};

use crate::api::Api;
use crate::multipart::Uploads;
use crate::server::Server;
use crate::shaping::Shaping;
use crate::store::Store;
use crate::tuning::{EXPECTED_DESCRIPTORS, MAX_BLOCKING_THREADS, MAX_THREADS};

/// Run a local object store: S3's protocol, path style, with one bucket named `roost`.
///
/// Requests must be signed with AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY from the environment.
#[derive(Clone, Debug, clap::Args)]
pub struct Args {
    /// The address to serve on
    #[arg(long, env = "ROOST_LISTEN", value_name = "ADDR", value_parser = resolve)]
    pub listen: SocketAddr,
    /// Where the objects are kept
    #[arg(long, env = "ROOST_DIR")]
    pub dir: PathBuf,
    // The two delays and the limits below are off by default. They make this server behave like
    // a distant store, so that a test or a benchmark meets late writes and throttling. They gain no
    // speed, and are off because they only slow it. Turn them on to measure or to test hosts. See
    // journal/decisions/bucket-server.md.
    /// Add this median delay to reads and lists; the 99th percentile is 4 times as long
    #[arg(long, env = "ROOST_GET_MS", value_name = "N", default_value_t = 0)]
    pub get_ms: u32,
    /// Add this median delay to writes and deletes; the 99th percentile is 4 times as long
    #[arg(long, env = "ROOST_PUT_MS", value_name = "N", default_value_t = 0)]
    pub put_ms: u32,
    /// Answer 503 SlowDown past this many calls a second
    #[arg(long, env = "ROOST_MAX_RPS", value_name = "N")]
    pub max_rps: Option<NonZeroU32>,
    /// Move at most this many MiB a second, in and out together
    #[arg(long, env = "ROOST_MAX_MIB_S", value_name = "N")]
    pub max_mib_s: Option<NonZeroU32>,
    /// Answer 503 SlowDown past this many writes and deletes a second in one folder; S3's figure for a
    /// prefix is 3500
    #[arg(long, env = "ROOST_MAX_PREFIX_WRITES", value_name = "N")]
    pub max_prefix_writes: Option<NonZeroU32>,
    /// Answer 503 SlowDown past this many reads and lists a second in one folder; S3's figure for a
    /// prefix is 5500
    #[arg(long, env = "ROOST_MAX_PREFIX_READS", value_name = "N")]
    pub max_prefix_reads: Option<NonZeroU32>,
    /// Count all folders together against those two limits, as S3 does until it has split a new bucket
    #[arg(long, env = "ROOST_ONE_PARTITION")]
    pub one_partition: bool,
    /// Answer 409 to a conditional write while another write to its key is under way, as S3 may
    #[arg(long, env = "ROOST_CONFLICTS")]
    pub conflicts: bool,
}

fn resolve(address: &str) -> std::io::Result<SocketAddr> {
    let first = std::net::ToSocketAddrs::to_socket_addrs(address)?.next();
    first.ok_or_else(|| std::io::ErrorKind::AddrNotAvailable.into())
}

fn secret(name: &str) -> anyhow::Result<String> {
    let value = std::env::var(name).ok().filter(|value| !value.is_empty());
    value.with_context(|| format!("set {name}: the bucket serves only requests signed with it"))
}

/// Serves until SIGTERM or SIGINT.
pub fn run(args: Args) -> anyhow::Result<()> {
    let auth = s3s::auth::SimpleAuth::from_single(
        secret("AWS_ACCESS_KEY_ID")?,
        secret("AWS_SECRET_ACCESS_KEY")?,
    );
    // Every segment stays open, and every host keeps connections.
    let maximum = getrlimit(Resource::Nofile).maximum;
    if let Err(error) = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum }) {
        tracing::warn!(%error, "cannot raise the limit on open files");
    }
    // Once there are threads, each doubling of the table of descriptors stalls them for some 20 ms.
    let highest = maximum.unwrap_or(u64::MAX).min(EXPECTED_DESCRIPTORS).saturating_sub(1);
    drop(rustix::io::fcntl_dupfd_cloexec(std::io::stderr(), highest as i32));

    let open = |name: &str| {
        let dir = args.dir.join(name);
        Store::open(&dir).with_context(|| format!("cannot open {}", dir.display()))
    };
    let api = Api {
        objects: Arc::new(open("objects")?),
        uploads: Arc::new(Uploads::new(open("uploads")?)),
        shaping: Arc::new(Shaping::new(&args)),
        stats: Arc::default(),
    };

    let threads = std::thread::available_parallelism().map_or(1, usize::from).min(MAX_THREADS);
    let runtime = tokio::runtime::Builder::new_multi_thread()
        .worker_threads(threads)
        .max_blocking_threads(MAX_BLOCKING_THREADS)
        .enable_all()
        .build()?;
    runtime.block_on(async {
        let (mut terminate, mut interrupt) =
            (signal(SignalKind::terminate())?, signal(SignalKind::interrupt())?);
        let listener = server::listen(args.listen)
            .with_context(|| format!("cannot listen on {}", args.listen))?;
        println!("serving s3://{} on http://{}", api::BUCKET, listener.local_addr()?);
        // All that was acknowledged is on disk already, so there is nothing to finish.
        tokio::select! {
            () = Server::new(api, auth).serve(listener) => {}
            _ = terminate.recv() => {}
            _ = interrupt.recv() => {}
        }
        Ok(())
    })
}
