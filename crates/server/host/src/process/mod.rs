//! The host process, from its flags to its exit.

pub mod args;
mod boost;
mod builds;
mod cache;
pub mod cluster_key;
pub mod crash_monitor;
pub mod descriptors;
mod drivers;
mod exit;
mod handles;
mod in_place;
mod join;
pub(crate) mod liveness_thread;
mod memory;
pub mod plaintext;
mod signals;
mod supervisor;
mod vault;

use std::net::SocketAddr;
use std::num::NonZero;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use anyhow::Context;
use bytes::Bytes;
use futures::FutureExt;
use metrics_exporter_prometheus::PrometheusHandle;
use roost_chunks::Chunks;
use roost_driver::Driver;
use roost_listener::{Closing, PollClock, tls};
use roost_node::{Config, Node, Parts};
use roost_peer::{Handler, Message, PeerClient, PeerSockets, Receipt};
use roost_qemu::{Inheritance, Policy};
use roost_store::Bucket;
use roost_types::{Env, Instant, Service, SystemRuntime};
use tokio::runtime::{Builder, Handle, Runtime};
use tokio_util::task::TaskTracker;

use self::args::{Args, Secrets, check_advertised};
use self::crash_monitor::CrashMonitor;
use self::descriptors::{grow_descriptor_table, max_client_connections, raise_descriptor_limit};
use self::drivers::{HostDrivers, outbound_policy};
use self::exit::Exit;
use self::in_place::{Binary, Step, Upgrades};
use self::join::join;
use self::signals::Signals;
use crate::api::{self, Api};
use crate::auth::Tokens;
use crate::dispatch::{Dispatcher, LateRequests, OwnHost, RequestLog, admin};
use crate::ingress::{Entrance, Ingress};
use crate::tuning::{
    DEFAULT_THREADS, LINUX_STARTS_PER_CORE, MAINTENANCE_INTERVAL, MAX_STARTS_AT_ONCE,
};

/// Runs a host until SIGTERM or SIGINT, or until another binary takes its place. That would lose the lines
/// which are waiting to be logged, so `flush_log` is called first.
pub fn run(args: Args, flush_log: &dyn Fn()) -> anyhow::Result<()> {
    check_advertised(args.peer_listen, args.peer_advertise)?;
    if args.tls_cert.is_none() && !args.encrypted_elsewhere {
        plaintext::check(args.listen)?;
    }
    let secrets = Secrets::from_environment()?;
    let inheritance = match args.restart_step {
        Some(Step::Check) => {
            outbound_policy(&args)?;
            return in_place::check_guests(args.accel.unwrap_or_default());
        }
        Some(Step::Inherit) => Some(in_place::inherit()?),
        None => None,
    };
    grow_descriptor_table();
    let cores = cores();
    let threads = args.threads.map_or(DEFAULT_THREADS.min(cores), |threads| threads.get().into());
    let runtime = serving_runtime(threads)?;
    // Commits are put together and uploaded on threads of their own. But a host that is held to one
    // thread is one of many on its computer, and takes no more.
    let commits = (threads > 1).then(|| {
        let mut builder = Builder::new_multi_thread();
        builder.worker_threads(threads / 2).max_blocking_threads(cores.clamp(2, 8));
        roost_driver::build_runtime(builder.thread_name("roost-commit"))
    });
    let commits = commits.transpose()?;
    let aside = commits.as_ref().unwrap_or(&runtime).handle().clone();
    let liveness = liveness_thread::start()?;
    let served = roost_qemu::run_beside_parent(|| {
        runtime.block_on(serve(args, secrets, inheritance, aside, liveness))
    });
    let outcome =
        served.and_then(|next| next.iter().inspect(|_| flush_log()).try_for_each(Binary::run));
    runtime.shutdown_background();
    commits.into_iter().for_each(Runtime::shutdown_background);
    outcome
}

fn serving_runtime(threads: usize) -> std::io::Result<Runtime> {
    let mut builder = Builder::new_multi_thread();
    if threads == 1 {
        builder = Builder::new_current_thread();
        // Tasks that another thread has woken would otherwise get one poll in 31, and wait without
        // bound on a busy host. With several threads, tokio tunes this by itself.
        builder.global_queue_interval(2);
    }
    builder.worker_threads(threads).max_blocking_threads(cores().clamp(2, 8));
    roost_driver::build_runtime(builder.thread_name("roost-host"))
}

fn cores() -> usize {
    std::thread::available_parallelism().map_or(1, NonZero::get)
}

fn environment(aside: Handle, liveness: Handle) -> std::io::Result<Env> {
    let runtime = SystemRuntime::current().with_aside(aside).with_liveness(liveness);
    let runtime = runtime.with_clients_work(builds::THREADS.handle().clone());
    let env = Env::new(runtime).with_may_starve(liveness_thread::may_starve());
    boost::start(&env)?;
    Ok(env)
}

/// Returns the binary that is to run in this one's place, if any.
async fn serve(
    args: Args,
    secrets: Secrets,
    inheritance: Option<Inheritance>,
    aside: Handle,
    liveness: Handle,
) -> anyhow::Result<Option<Binary>> {
    let (mut signals, upgrades) = (Signals::catch()?, Upgrades::watch()?);
    let limit = max_client_connections(raise_descriptor_limit());
    let metrics = crate::metrics::install()?;
    let env = environment(aside, liveness)?.with_max_format(args.max_format);
    let files = args.tls_cert.clone().zip(args.tls_key.clone());
    let tls = files.map(|(chain, key)| tls::acceptor(&env, chain, key)).transpose()?;
    let poll_clock = PollClock::start(&env)?;
    let (clients, sockets) = listen(&args)?;
    let policy = Arc::new(outbound_policy(&args)?);
    let (bucket, chunks, drivers) = assemble(&args, &env, policy.clone()).await?;
    drivers.inherit(inheritance);
    tracing::info!(host = %args.name, listen = %clients.local_addr()?, peers = %sockets.address(), "starting");

    let tokens = Arc::new(secrets.tokens);
    let api = api(&args, &env, tokens.clone(), metrics.clone())?;
    let dispatcher = dispatcher(&args, &env, poll_clock, &api);
    api.set_own_host(OwnHost(Arc::downgrade(&dispatcher)));
    let closing = Closing::default();
    let (balancers, handler) = (args.proxy_protocol_from.clone(), dispatcher.clone());
    let serving = roost_listener::serve(clients, tls, balancers, handler, limit, closing.clone());
    let serving = tokio::spawn(serving).map(drop).boxed().shared();

    let unusable = || format!("cannot use {}", args.bucket);
    let (fleet, keys) = tokio::select! {
        joined = join(&env, &bucket, &args.bucket, &secrets.key, &drivers, args.restart_step.is_some()) => joined.with_context(unusable)?,
        () = signals.next() => return Ok(None),
    };
    let prefix = roost_store::prefix_of(&args.bucket)?;
    tokens.join_fleet(fleet.fleet_id(), &prefix);
    let keys = keys.for_fleet(fleet.fleet_id(), &prefix);
    let port = sockets.with_keys(env.clone(), &keys)?;
    let (network, driver) = (port.peer_client(), drivers.clone());
    let parts = Parts { env: env.clone(), bucket, fleet: fleet.clone(), network, chunks, driver };
    let (vault, keys_read) = vault::prepare(&parts, &secrets.key);
    let builds = builds::prepare(&args, &parts, policy.clone(), drivers.clone());
    let config = config(&args, port.address(), &*parts.driver);
    let node = tokio::select! {
        node = Node::start(config, parts) => node,
        refusal = fleet.refusal() => return Err(refusal).with_context(unusable),
        () = signals.next() => return Ok(None),
    };
    let vault = vault(&node, &policy);
    let peers = port.peer_client();
    let ingress = Arc::new(Ingress::new(
        env.clone(),
        node.clone(),
        peers.clone(),
        tokens,
        vault.keyring.clone(),
        dispatcher.uploads.clone(),
    ));
    env.spawn(maintain(env.clone(), peers, ingress.clone(), drivers, policy.clone(), metrics));
    env.spawn(port.serve(Arc::new(Peers { node: node.clone(), ingress: ingress.clone() })));
    dispatcher.ingress.get_or_init(|| ingress);
    keys_read.await;
    api.open(node.clone(), builds(node.clone()), vault, policy.clone());

    let mut monitor = CrashMonitor::new(&node, &args.bucket, args.bucket_endpoint.as_deref())?;
    let upgrade = tokio::select! {
        biased;
        never = monitor.keep_running(&env, &node) => match never {},
        // The host has lost its lease and may not take another, so it has nothing to hand over.
        refusal = fleet.refusal() => return Err(refusal).with_context(unusable),
        () = signals.next() => None,
        binary = upgrades.next() => Some(binary),
    };
    supervisor::extend_stop_timeout(&env);
    api.leave();
    let (args, dispatcher, node) = (&args, &*dispatcher, &node);
    let exit = Exit { node, api: &api, dispatcher, policy, signals, args, closing, serving };
    let Some(binary) = upgrade else { return Ok(exit.leave().await.map(|()| None)?) };
    Ok(exit.prepare_for(binary).await?)
}

fn listen(args: &Args) -> anyhow::Result<(tokio::net::TcpListener, PeerSockets)> {
    let clients = roost_peer::socket::listen(args.listen)
        .with_context(|| format!("cannot listen on {} (--listen)", args.listen))?;
    let sockets = PeerSockets::bind(args.peer_listen, args.peer_advertise)
        .with_context(|| format!("cannot listen on {} (--peer-listen)", args.peer_listen))?;
    Ok((clients, sockets))
}

/// Makes the API, and serves its admin port if it has one.
fn api(
    args: &Args,
    env: &Env,
    tokens: Arc<Tokens>,
    metrics: PrometheusHandle,
) -> anyhow::Result<Arc<Api>> {
    let api = Api::new(env.clone(), args.domain.clone(), tokens, metrics);
    let api = api.with_tls(args.tls_cert.is_some()).with_admin_port(args.admin_listen.is_some());
    let api = Arc::new(api);
    if let Some(address) = args.admin_listen {
        let listener = roost_peer::socket::listen(address)
            .with_context(|| format!("cannot listen on {address} (--admin-listen)"))?;
        env.spawn(admin::serve(env.clone(), listener, api::admin_router(api.clone())));
    }
    Ok(api)
}

fn dispatcher(
    args: &Args,
    env: &Env,
    poll_clock: Arc<PollClock>,
    api: &Arc<Api>,
) -> Arc<Dispatcher> {
    Arc::new(Dispatcher {
        env: env.clone(),
        domain: args.domain.clone(),
        entrance: Entrance {
            has_tls: args.tls_cert.is_some(),
            trusted_proxies: args.trusted_proxies.clone(),
        },
        poll_clock,
        request_log: RequestLog::new(env.clone()),
        api: api::router(api.clone()),
        is_leaving: api.is_leaving.clone(),
        finite_requests: TaskTracker::new(),
        late_requests: LateRequests::default(),
        uploads: TaskTracker::new(),
        ingress: OnceLock::new(),
    })
}

fn config(args: &Args, address: SocketAddr, driver: &dyn Driver) -> Config {
    let a_quarter = || driver.memory().map_or(0, |memory| memory.total_bytes / 4);
    Config {
        host: args.name.clone(),
        build: crate::build_name::build_name(),
        zone: args.zone.clone(),
        address,
        slots: args.slots,
        starts_at_once: (2 * cores()).min(MAX_STARTS_AT_ONCE),
        linux_starts_at_once: LINUX_STARTS_PER_CORE * cores(),
        paused_bytes: args.paused_mib.map_or_else(a_quarter, |mib| u64::from(mib) << 20),
        ride_out: roost_fence::lease::RideOut::new(
            args.ride_out_s.map(Duration::from_secs),
            args.zone.is_some(),
        ),
        max_sleepers_claimed: roost_node::MAX_SLEEPERS_CLAIMED,
    }
}

async fn assemble(
    args: &Args,
    env: &Env,
    policy: Arc<Policy>,
) -> anyhow::Result<(Bucket, Chunks, Arc<HostDrivers>)> {
    let connect = || roost_store::connect(env, &args.bucket, args.bucket_endpoint.as_deref());
    let bucket = Bucket::new(env.clone(), connect()?).with_leases_through(connect()?);
    let driver = Arc::new(HostDrivers::new(args, policy).await?);
    let chunks = Chunks::new(env.clone(), bucket.clone(), cache::open(args, &*driver)?);
    Ok((bucket, chunks, driver))
}

async fn maintain(
    env: Env,
    peer_client: Arc<PeerClient>,
    ingress: Arc<Ingress>,
    drivers: Arc<HostDrivers>,
    policy: Arc<Policy>,
    metrics: PrometheusHandle,
) {
    let held = metrics::gauge!("roost_requests_held");
    loop {
        let peers = ingress.node().peers();
        peer_client.maintain(&peers);
        policy.set_peers(&peers);
        drivers.end_kept_guests(|machine| ingress.node().is_deleted_or_elsewhere(machine));
        held.set(ingress.in_flight() as f64);
        // Without this, samples would pile up for as long as nobody reads `/metrics`.
        metrics.run_upkeep();
        env.sleep_coarsely(MAINTENANCE_INTERVAL).await;
    }
}

/// Gives what arrives on the peer port to the node or to the ingress.
struct Peers {
    node: Node,
    ingress: Arc<Ingress>,
}

impl Handler for Peers {
    fn on_datagram(&self, datagram: &[u8]) {
        self.node.on_datagram(datagram);
    }

    fn on_liveness_datagram(&self, datagram: &[u8]) {
        self.node.on_liveness_datagram(datagram);
    }

    async fn on_call(&self, service: Service, request: Bytes, deadline: Instant) -> Bytes {
        self.node.on_call(service, request, deadline).await
    }

    async fn on_forward(
        &self,
        request: Message,
        deadline: Instant,
        receipt: Receipt<'_>,
    ) -> Message {
        self.ingress.serve_peer(request, deadline, receipt).await
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

    use super::*;

    #[test]
    fn one_serving_thread_gives_tasks_from_other_threads_an_equal_turn() {
        let (runtime, polls) = (serving_runtime(1).unwrap(), Arc::new(AtomicUsize::new(0)));
        let counted = polls.clone();
        runtime.spawn(std::future::poll_fn(move |context| {
            counted.fetch_add(1, Relaxed);
            context.waker().wake_by_ref();
            std::task::Poll::<()>::Pending
        }));
        (0..100).for_each(|_| drop(runtime.spawn(async {})));
        let waited = runtime.block_on(runtime.spawn(async move { polls.load(Relaxed) })).unwrap();
        assert!(waited <= 200, "a hundred of them waited for {waited} polls");
    }
}
