//! The host process, from its flags to its exit.

use std::num::NonZero;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use anyhow::Context;
use bytes::Bytes;
use metrics_exporter_prometheus::PrometheusHandle;
use roost_chunks::{Cache, Chunks};
use roost_fence::Fence;
use roost_fence::FenceError;
use roost_fence::fleet::{FleetError, FleetMember};
use roost_node::{Config, Node, Parts};
use roost_peer::{Handler, Keys, Message, PeerClient, PeerSockets};
use roost_qemu::Policy;
use roost_store::{Bucket, ConditionsError};
use roost_types::{Env, Instant, Service, SystemRuntime};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::runtime::Handle;
use tokio::signal::unix::{Signal, SignalKind, signal};
use tokio_util::sync::CancellationToken;

use crate::api::Api;
use crate::args::{Args, Secrets, check_advertised};
use crate::crash_monitor::CrashMonitor;
use crate::drivers::{HostDrivers, outbound_policy};
use crate::front::Front;
use crate::ingress::Ingress;
use crate::logbook::Logbook;
use crate::stall::PollClock;
use crate::{api, listener, meters};

/// Handing work to another thread costs more than most requests do, so more would be slower.
const DEFAULT_THREADS: usize = 2;
/// More would only take turns on the threads that serve requests, and hold those up.
const MAX_STARTS_AT_ONCE: usize = 4;
/// Room for a thousand running guests and their clients. It costs the kernel 128 KiB.
const DESCRIPTOR_TABLE: u64 = 16_384;
const MAX_CLIENT_CONNECTIONS: u64 = 32_768;
/// How long a bucket that is only just starting is waited for.
const BUCKET_PATIENCE: Duration = Duration::from_secs(15);
const BUCKET_RETRY: Duration = Duration::from_millis(200);
const TENDING: Duration = Duration::from_secs(1);
/// How long a host that has left the fleet goes on answering its peers, so that none of their
/// requests crosses with its exit. It is time for the news to reach them.
const FAREWELL: Duration = Duration::from_millis(500);

/// Runs a host until SIGTERM or SIGINT.
pub fn run(args: Args) -> anyhow::Result<()> {
    check_advertised(args.peer_listen, args.peer_advertise)?;
    let secrets = Secrets::from_environment()?;
    grow_descriptor_table();
    let cores = cores();
    let threads = args.threads.map_or(DEFAULT_THREADS.min(cores), |threads| threads.get().into());
    let mut builder = if threads == 1 {
        tokio::runtime::Builder::new_current_thread()
    } else {
        tokio::runtime::Builder::new_multi_thread()
    };
    let runtime = builder
        .worker_threads(threads)
        .max_blocking_threads(cores.clamp(2, 8))
        .thread_name("roost-host")
        .enable_all()
        .build()?;
    // Commits are put together and uploaded on threads of their own. But a host that is held to one
    // thread is one of many on its computer, and takes no more.
    let commits = (threads > 1).then(|| {
        let mut builder = tokio::runtime::Builder::new_multi_thread();
        builder.worker_threads(threads / 2).max_blocking_threads(cores.clamp(2, 8));
        builder.thread_name("roost-commit").enable_all().build()
    });
    let commits = commits.transpose()?;
    let aside = commits.as_ref().unwrap_or(&runtime).handle().clone();
    let outcome = runtime.block_on(serve(args, secrets, aside));
    runtime.shutdown_background();
    commits.into_iter().for_each(tokio::runtime::Runtime::shutdown_background);
    outcome
}

fn cores() -> usize {
    std::thread::available_parallelism().map_or(1, NonZero::get)
}

async fn serve(args: Args, secrets: Secrets, aside: Handle) -> anyhow::Result<()> {
    let mut signals = Signals::catch()?;
    // Each may need one more to reach its guest. The rest are for peers, guests and the bucket.
    let max_connections = MAX_CLIENT_CONNECTIONS.min(raise_descriptor_limit() / 8 * 3) as usize;
    let metrics = meters::install()?;
    let env = Env::new(SystemRuntime::current().with_aside(aside)).with_max_format(args.max_format);
    let files = args.tls_cert.clone().zip(args.tls_key.clone());
    let tls = files.map(|(chain, key)| crate::tls::acceptor(&env, chain, key)).transpose()?;
    let poll_clock = PollClock::start(&env)?;
    let clients = roost_peer::socket::listen(args.listen)
        .with_context(|| format!("cannot listen on {} (--listen)", args.listen))?;
    let sockets = PeerSockets::bind(args.peer_listen, args.peer_advertise)
        .with_context(|| format!("cannot listen on {} (--peer-listen)", args.peer_listen))?;
    let policy = Arc::new(outbound_policy(&args));
    let (bucket, chunks, driver) = assemble(&args, &env, policy.clone()).await?;
    tracing::info!(host = %args.name, listen = %clients.local_addr()?, peers = %sockets.address(), "starting");

    let tokens = Arc::new(secrets.tokens);
    let api = Arc::new(Api::new(env.clone(), args.domain.clone(), tokens.clone(), metrics.clone()));
    let front = Arc::new(Front {
        env: env.clone(),
        domain: args.domain,
        poll_clock,
        logbook: Logbook::new(env.clone()),
        api: api::router(api.clone()),
        ingress: OnceLock::new(),
    });
    let stop = CancellationToken::new();
    let serving =
        tokio::spawn(listener::serve(clients, tls, front.clone(), max_connections, stop.clone()));

    let unusable = || format!("cannot use {}", args.bucket);
    let fleet = tokio::select! {
        fleet = join(&env, &bucket, &secrets.keys) => fleet.with_context(unusable)?,
        () = signals.next() => return Ok(()),
    };
    let keys = secrets.keys.for_fleet(fleet.fleet_id(), &roost_store::prefix_of(&args.bucket)?);
    let port = sockets.with_keys(env.clone(), &keys)?;
    let network = port.peer_client();
    let parts = Parts { env: env.clone(), bucket, fleet: fleet.clone(), network, chunks, driver };
    let starts_at_once = (2 * cores()).min(MAX_STARTS_AT_ONCE);
    let config =
        Config { host: args.name, address: port.address(), slots: args.slots, starts_at_once };
    let node = tokio::select! {
        node = Node::start(config, parts) => node,
        refusal = fleet.refusal() => return Err(refusal).with_context(unusable),
        () = signals.next() => return Ok(()),
    };
    let ingress = Arc::new(Ingress::new(env.clone(), node.clone(), port.peer_client(), tokens));
    env.spawn(maintain(
        env.clone(),
        node.clone(),
        port.peer_client(),
        ingress.clone(),
        policy,
        metrics,
    ));
    env.spawn(port.serve(Arc::new(Peers { node: node.clone(), ingress: ingress.clone() })));
    front.ingress.get_or_init(|| ingress);
    api.open(node.clone());

    let mut crash_monitor = CrashMonitor::new(&args.bucket, args.bucket_endpoint.as_deref());
    loop {
        crash_monitor.appoint(node.incarnation_id());
        tokio::select! {
            () = env.sleep_coarsely(TENDING) => {}
            // It has lost its lease and may not take another, so it has nothing to hand over.
            refusal = fleet.refusal() => return Err(refusal).with_context(unusable),
            () = signals.next() => break,
        }
    }
    // Further signals are ignored. A terminal and a supervisor may well send one each, and to
    // obey the second would lose the memory of every machine that had not yet been saved.
    tracing::info!("handing over every machine");
    api.leave();
    let outcome = node.shut_down().await;
    env.sleep(FAREWELL).await;
    stop.cancel();
    serving.await?;
    tracing::info!("stopped");
    Ok(outcome?)
}

async fn assemble(
    args: &Args,
    env: &Env,
    policy: Arc<Policy>,
) -> anyhow::Result<(Bucket, Chunks, Arc<HostDrivers>)> {
    let connect = || roost_store::connect(env, &args.bucket, args.bucket_endpoint.as_deref());
    let bucket = Bucket::new(env.clone(), connect()?).with_leases_through(connect()?);
    let cache = Cache::on_disk(&args.cache, u64::from(args.cache_mib.get()) << 20)
        .with_context(|| format!("cannot keep a cache in {}", args.cache.display()))?;
    let chunks = Chunks::new(env.clone(), bucket.clone(), cache);
    let driver = Arc::new(HostDrivers::new(args, policy).await?);
    Ok((bucket, chunks, driver))
}

/// Joins the fleet, waiting for a bucket that is only just starting.
async fn join(env: &Env, bucket: &Bucket, keys: &Keys) -> anyhow::Result<FleetMember> {
    let give_up = env.now() + BUCKET_PATIENCE;
    let mut has_warned = false;
    loop {
        let error = match try_join(env, bucket, keys).await {
            Ok(fleet) => return Ok(fleet),
            Err(error) => error,
        };
        let is_away = matches!(error.downcast_ref(), Some(ConditionsError::Unavailable(_)));
        if !is_away || env.now() >= give_up {
            return Err(error);
        }
        if !std::mem::replace(&mut has_warned, true) {
            tracing::warn!(%error, "waiting for the bucket");
        }
        env.sleep(env.jitter(BUCKET_RETRY)).await;
    }
}

/// Writes nothing to another fleet's prefix, and leaves nothing in a store that fails its test.
async fn try_join(env: &Env, bucket: &Bucket, keys: &Keys) -> anyhow::Result<FleetMember> {
    let fence = Fence::new(env.clone(), bucket.clone());
    fence.check_fleet(|id| keys.fingerprints(id)).await.map_err(with_advice)?;
    bucket.test_conditions().await?;
    fence.join_fleet(|id| keys.fingerprints(id)).await.map_err(with_advice)
}

/// Gives a failed call to the bucket the message that says which settings to check.
fn with_advice(error: FleetError) -> anyhow::Error {
    match error {
        FleetError::Fence(FenceError::Store(error)) => ConditionsError::Unavailable(error).into(),
        error => error.into(),
    }
}

async fn maintain(
    env: Env,
    node: Node,
    peer_client: Arc<PeerClient>,
    ingress: Arc<Ingress>,
    policy: Arc<Policy>,
    metrics: PrometheusHandle,
) {
    let held = metrics::gauge!("roost_requests_held");
    loop {
        let peers = node.peers();
        peer_client.maintain(&peers);
        policy.set_peers(&peers);
        held.set(ingress.held() as f64);
        // Without this, samples would pile up for as long as nobody reads `/metrics`.
        metrics.run_upkeep();
        env.sleep_coarsely(TENDING).await;
    }
}

/// The kernel doubles a process's table of descriptors when it is full. Once there are threads, that
/// stalls each one that opens anything for some 20 ms, and just when a herd arrives.
fn grow_descriptor_table() {
    let highest = DESCRIPTOR_TABLE.min(raise_descriptor_limit()).saturating_sub(1);
    // If this fails, the table grows on demand.
    drop(rustix::io::fcntl_dupfd_cloexec(std::io::stderr(), highest as i32));
}

/// Raises the limit on open files as far as is allowed, and returns it.
pub fn raise_descriptor_limit() -> u64 {
    let Rlimit { maximum, .. } = getrlimit(Resource::Nofile);
    if let Err(error) = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum }) {
        tracing::warn!(%error, "cannot raise the limit on open files");
    }
    getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX)
}

struct Signals {
    terminate: Signal,
    interrupt: Signal,
}

impl Signals {
    fn catch() -> std::io::Result<Self> {
        let terminate = signal(SignalKind::terminate())?;
        Ok(Self { terminate, interrupt: signal(SignalKind::interrupt())? })
    }

    async fn next(&mut self) {
        tokio::select! {
            _ = self.terminate.recv() => {}
            _ = self.interrupt.recv() => {}
        }
    }
}

/// Where what arrives on the peer port goes.
struct Peers {
    node: Node,
    ingress: Arc<Ingress>,
}

impl Handler for Peers {
    fn on_datagram(&self, datagram: &[u8]) {
        self.node.on_datagram(datagram);
    }

    async fn on_call(&self, service: Service, request: Bytes, deadline: Instant) -> Bytes {
        self.node.on_call(service, request, deadline).await
    }

    async fn on_forward(&self, request: Message, deadline: Instant) -> Message {
        self.ingress.receive(request, deadline).await
    }
}
