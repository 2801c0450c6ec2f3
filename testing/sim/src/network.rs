//! The peer network: datagrams that get lost, and calls that behave as they do over TCP.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use roost_node::Node;
use roost_types::CallError::{self, NotDelivered, Unanswered};
use roost_types::{Instant, Network, Runtime, Service};

use crate::bucket::{RELAYED, Relayed};
use crate::connections::{Peers, Purpose};
use crate::costs;
use crate::cpu::charge;
use crate::executor::Process;
use crate::world::{Host, World};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(1);
const RETRANSMIT_AFTER: Duration = Duration::from_millis(200);
/// How long a request may lie unread on a connection that its caller has lost.
const UNREAD_FOR_MS: u64 = 3000;

/// A way in which the network is unwell. It ends when the rule is removed.
#[derive(Clone, Debug)]
pub enum NetworkFault {
    /// Nothing gets from the first of a pair to the second.
    Cut(Vec<(SocketAddr, SocketAddr)>),
    /// The same for datagrams alone, so that gossip's view differs from the truth.
    Deaf(Vec<(SocketAddr, SocketAddr)>),
    /// The same for gossip's datagrams alone, as when they wait behind a host's requests.
    DeafToGossip(Vec<(SocketAddr, SocketAddr)>),
    /// Packets are lost, repeated and late, and some connections break.
    Lossy {
        /// How many are lost; as many are repeated.
        percent: u64,
        /// The most that one is held up.
        delay_ms: u64,
    },
}

/// What becomes of packets from one host to another.
#[derive(Default)]
struct Path {
    is_cut: bool,
    is_deaf: bool,
    is_deaf_to_gossip: bool,
    loss_percent: u64,
    delay_ms: u64,
}

/// Each fault's pairs are in order.
fn path(faults: &BTreeMap<u64, NetworkFault>, from: SocketAddr, to: SocketAddr) -> Path {
    let mut path = Path::default();
    for fault in faults.values() {
        match fault {
            NetworkFault::Cut(pairs) => path.is_cut |= pairs.binary_search(&(from, to)).is_ok(),
            NetworkFault::Deaf(pairs) => path.is_deaf |= pairs.binary_search(&(from, to)).is_ok(),
            NetworkFault::DeafToGossip(pairs) => {
                path.is_deaf_to_gossip |= pairs.binary_search(&(from, to)).is_ok();
            }
            NetworkFault::Lossy { percent, delay_ms } => {
                path.loss_percent = path.loss_percent.max(*percent);
                path.delay_ms = path.delay_ms.max(*delay_ms);
            }
        }
    }
    path
}

/// One process's end of the network.
#[derive(Clone)]
pub struct Port {
    pub world: World,
    pub process: Process,
    pub address: SocketAddr,
    pub peers: Arc<Peers>,
}

impl World {
    fn path(&self, from: SocketAddr, to: SocketAddr) -> Path {
        path(&self.network_faults.lock(), from, to)
    }

    fn latency(&self, path: &Path) -> Duration {
        self.chance.millis(0..1) + self.chance.millis(0..path.delay_ms + 1)
    }

    /// Carries part of a stream, for as long as that takes. False if the connection broke instead.
    pub(crate) async fn carry(&self, from: SocketAddr, to: SocketAddr) -> bool {
        loop {
            let path = self.path(from, to);
            if !path.is_cut && !self.chance.percent(path.loss_percent) {
                self.executor.sleep(self.latency(&path)).await;
                return true;
            }
            self.executor.sleep(RETRANSMIT_AFTER).await;
            if self.chance.percent(5) {
                return false;
            }
        }
    }
}

impl Port {
    pub fn new(world: World, process: Process, address: SocketAddr) -> Self {
        Self { world, process, address, peers: Arc::default() }
    }

    /// Whether `to` is running, and packets get there and back.
    pub fn hears_from(&self, to: SocketAddr) -> bool {
        self.is_open(to) && self.world.listener(to).is_some_and(|host| host.process.is_running())
    }

    pub(crate) fn is_open(&self, to: SocketAddr) -> bool {
        !self.world.path(self.address, to).is_cut && !self.world.path(to, self.address).is_cut
    }

    /// Has the host at `to` run `serve`, at most once, with `deadline` read on its own clock.
    ///
    /// `so_far` says what it means if the caller gives up first. A request that is under way may
    /// still arrive after that.
    pub async fn exchange<F>(
        &self,
        to: SocketAddr,
        purpose: Purpose,
        deadline: Instant,
        so_far: &mut CallError,
        serve: impl FnOnce(Arc<Host>, Node, Instant) -> F + Send + 'static,
    ) -> Result<F::Output, CallError>
    where
        F: Future<Output: Send> + Send + 'static,
    {
        let (world, from) = (self.world.clone(), self.address);
        if world.setup.hardware.is_some() {
            if !self.connect(to, purpose).await {
                return Err(NotDelivered);
            }
        } else if !world.chance.percent(70) && !self.is_open(to) {
            world.executor.sleep(CONNECT_TIMEOUT).await;
            return Err(NotDelivered);
        }
        let Some((host, node)) = world.listener(to).and_then(|it| Some((it.clone(), it.node()?)))
        else {
            let refusal =
                if self.is_open(to) { world.chance.millis(0..2) } else { CONNECT_TIMEOUT };
            world.executor.sleep(refusal).await;
            return Err(NotDelivered);
        };
        *so_far = Unanswered;
        let sent = world.now();
        self.asked(to);
        charge(costs::PEER_EXCHANGE);
        let slack = world.chance.millis(0..20);
        let deadline = host.process.reading_at(self.process.time_of(deadline)) - slack;
        let (mut sender, answer) = tokio::sync::oneshot::channel();
        // The caller's end may be reset while the other still has the request to read.
        let path = world.path(from, to);
        let is_reset = path.loss_percent > 0 && world.chance.percent(path.loss_percent / 4);
        self.world.spawn(async move {
            if is_reset {
                world.executor.sleep(world.chance.millis(0..UNREAD_FOR_MS)).await;
            }
            if !world.carry(from, to).await {
                return;
            }
            let (process, served) = (host.process.clone(), serve(host, node, deadline));
            let served = process.run(async {
                charge(costs::PEER_EXCHANGE);
                served.await
            });
            let output = tokio::select! {
                biased;
                output = served => output,
                () = async { sender.closed().await; world.carry(from, to).await; } => return,
            };
            if world.carry(to, from).await
                && let Some(output) = output
            {
                drop(sender.send(output));
            }
        });
        if is_reset {
            return Err(Unanswered);
        }
        let answer = answer.await.inspect(|_| self.heard(to));
        answer.inspect_err(|_| self.broke(to, sent)).map_err(|_| Unanswered)
    }
}

impl Port {
    /// Sends a datagram, which is for the receiver's liveness thread if `is_liveness`.
    fn send_datagram(&self, to: SocketAddr, datagram: Bytes, is_liveness: bool) {
        let world = &self.world;
        charge(costs::gossip(datagram.len()));
        let kind = if is_liveness { "bytes of heartbeats" } else { "bytes of gossip" };
        world.oracle().add(kind, datagram.len() as u64);
        let path = world.path(self.address, to);
        let is_deaf = path.is_deaf || path.is_deaf_to_gossip && !is_liveness;
        let is_lost = path.is_cut || is_deaf || world.chance.percent(path.loss_percent);
        let Some(host) = world.listener(to).filter(|_| !is_lost && !self.process.is_dead()) else {
            return;
        };
        for _ in 0..=u32::from(world.chance.percent(path.loss_percent)) {
            let (arrival, datagram) =
                (world.executor.sleep(world.latency(&path)), datagram.clone());
            let receiver = host.clone();
            let deliver = Box::pin(async move {
                arrival.await;
                charge(costs::gossip(datagram.len()));
                match receiver.node() {
                    Some(node) if is_liveness => node.on_liveness_datagram(&datagram),
                    Some(node) => node.on_datagram(&datagram),
                    None => {}
                }
            });
            if is_liveness {
                host.process.spawn_liveness(deliver);
            } else {
                host.process.spawn(deliver);
            }
        }
    }
}

#[async_trait]
impl Network for Port {
    fn send(&self, to: SocketAddr, datagram: Bytes) {
        self.send_datagram(to, datagram, false);
    }

    fn send_liveness(&self, to: SocketAddr, datagram: Bytes) {
        self.send_datagram(to, datagram, true);
    }

    async fn is_refused(&self, address: SocketAddr) -> bool {
        if *self.world.cuts_reject.lock() && self.world.path(self.address, address).is_cut {
            return true;
        }
        self.world.carry(self.address, address).await
            && self.world.listener(address).is_none()
            && self.world.carry(address, self.address).await
    }

    async fn call(
        &self,
        to: SocketAddr,
        service: Service,
        request: Bytes,
        deadline: Instant,
    ) -> Result<Bytes, CallError> {
        let caller = self.process.id();
        let relayed = Arc::new(Relayed { caller, acknowledged: Default::default() });
        let call = relayed.clone();
        // As on a real host, a call runs to its end even if its caller has gone.
        let serve = move |host: Arc<Host>, node: Node, deadline| async move {
            let (sender, answer) = tokio::sync::oneshot::channel();
            let world = host.port.world.clone();
            host.env.spawn(async move {
                let asked_bytes = request.len();
                let response = node.on_call(service, request, deadline);
                let response = match service {
                    Service::Bucket => {
                        world.oracle().count("relayed calls");
                        RELAYED.scope(call, response).await
                    }
                    Service::Gossip | Service::Node => response.await,
                };
                if service == Service::Gossip {
                    charge(costs::gossip(response.len()));
                    world.oracle().add("bytes of gossip", (asked_bytes + response.len()) as u64);
                }
                drop(sender.send(response));
            });
            answer.await
        };
        let mut so_far = NotDelivered;
        let outcome = tokio::select! {
            biased;
            outcome = self.exchange(to, Purpose::Call, deadline, &mut so_far, serve) => Some(outcome),
            () = self.process.sleep_until(deadline) => None,
        };
        let response: Bytes = outcome.unwrap_or(Err(so_far))?.map_err(|_| Unanswered)?;
        if let Some(key) = relayed.acknowledged.get() {
            self.world.oracle().was_acknowledged(key, caller);
        }
        if service == Service::Gossip {
            charge(costs::gossip(response.len()));
        }
        Ok(response)
    }
}
