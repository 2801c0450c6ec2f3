//! The life of a host: it takes a lease, serves, takes a new lease if that one is ended, and
//! leaves. This is also where requests, calls and datagrams enter the crate.

use std::net::SocketAddr;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, OnceLock, Weak};

use bytes::Bytes;
use futures::FutureExt;
use roost_fence::Fence;
use roost_fence::gc::DeleteQueue;
use roost_fence::lease::Lease;
use roost_gossip::{Gossip, Status};
use roost_types::tuning::SHORT_PAUSE;
use roost_types::{Code, HostName, IncarnationId, Instant, LogName, Name, Result, Row, Service};

use crate::absences::Absences;
use crate::admission::{Access, Lane, QueueTicket};
use crate::api::Node;
use crate::calls::RouteError;
use crate::cpu::CpuScheduler;
use crate::deliveries::Deliveries;
use crate::event_log::EventLog;
use crate::fair_limit::FairLimit;
use crate::host::{Config, Host, Parts};
use crate::local::LocalIncarnation;
use crate::machine::{ExitPlan, Permit};
use crate::pack_homes::Homes;
use crate::recent::Recent;
use crate::relay::Relays;
use crate::replica::Replica;
use crate::standing::{Observation, RollCaller, Standing};
use crate::tuning::admission::FORWARDED_CALLS;
use crate::tuning::background::LEAVE_BEHIND_FOR;
use crate::tuning::liveness::LAST_ANSWERS;
use crate::tuning::machine::FORGET_KILL_AFTER;
use crate::tuning::routing::NETWORK_DELAY;
use crate::{background, handler, reconcile};

impl Node {
    /// Takes a lease, however long the bucket is away, and begins to join the fleet.
    pub async fn start(config: Config, parts: Parts) -> Self {
        let env = parts.env.clone();
        let (lease, watched) = take_lease(&config, &parts, |_| {}).await;
        let gossip = Gossip::start(env.clone(), parts.network.clone(), lease.incarnation().clone());
        gossip.set_build(config.build);
        if let Some(zone) = config.zone.clone() {
            gossip.set_zone(zone);
        }
        let fence = Fence::new(env.clone(), parts.bucket.clone());
        let delete_queue = DeleteQueue::start(fence.clone());
        let replica = Arc::new(Replica::new(env.clone(), gossip.clone(), fence.clone()));
        let roll_caller = RollCaller::new(&parts, fence.clone(), gossip.clone(), lease.clone());
        let homes = Homes::new(config.address, &parts, gossip.clone());
        let relays = Relays::start(config.address, &parts);
        let events = Arc::new(EventLog::new(lease.incarnation().clone(), parts.bucket.clone()));
        let host = Arc::new(Host {
            deliveries: Deliveries::new(env.clone(), fence.clone(), events.clone()),
            absences: Absences::new(config.address, &parts, gossip.clone(), fence.clone()),
            cpu: CpuScheduler::start(
                env.clone(),
                config.starts_at_once,
                config.linux_starts_at_once,
            ),
            events,
            config,
            parts,
            fence,
            gossip,
            replica,
            delete_queue,
            roll_caller,
            homes,
            relays,
            forwarded_calls: FairLimit::new(FORWARDED_CALLS),
            counted_cpu_ms: Default::default(),
            project_checks: Default::default(),
            secret_changes: Default::default(),
            list_is_wanted: Default::default(),
            is_opening_lists: Default::default(),
            lists_are_open: Default::default(),
            cancels: Default::default(),
            kills: Recent::new(FORGET_KILL_AFTER),
            left_behind: Recent::new(LEAVE_BEHIND_FOR),
        });
        let local = LocalIncarnation::new(host, lease, None);
        watched.get_or_init(|| Arc::downgrade(&local));
        let node = Self::new(local);
        env.spawn(node.clone().live());
        let observed = node.clone();
        node.host.roll_caller.start(move || {
            let local = observed.local();
            Observation { lease: local.lease.clone(), summary: local.machines.summary() }
        });
        node.env().spawn(node.clone().watch_trust_in_tokens());
        node
    }

    /// Does the work that outlasts incarnations, until the host has left.
    async fn live(self) {
        tokio::select! {
            biased;
            () = self.clone().rejoin_when_ended() => {}
            never = self.offer_superseded_guests() => match never {},
        }
    }

    /// Runs one incarnation after another. A host that finds its lease ended keeps its guests and
    /// takes a new lease, under which each machine's actor claims its machine again.
    async fn rejoin_when_ended(self) {
        loop {
            let local = self.local();
            reconcile::start(&self, &local);
            background::start(&local);
            local.lease.over().await;
            local.env.cancel();
            if self.state.has_left.load(SeqCst) {
                return local.machines.abandon().await;
            }
            if !local.machines.has_given_up(local.id()) {
                tracing::error!(incarnation = %local.id(), "this host's lease was ended; rejoining");
                metrics::counter!("roost_leases_lost_total").increment(1);
            }
            local.machines.revive_dormant();

            let on_held = |lease: &Lease| *self.state.next_lease.lock() = Some(lease.clone());
            let (lease, watched) = tokio::select! {
                biased;
                taken = take_lease(&self.host.config, &self.host.parts, on_held) => taken,
                never = local.lease.keep_relay() => match never {},
            };
            self.host.gossip.begin_incarnation(lease.incarnation().clone());
            self.host.gossip.announce_ended(local.id());
            let next = LocalIncarnation::new(self.host.clone(), lease, Some(&local));
            watched.get_or_init(|| Arc::downgrade(&next));
            *self.state.current.write() = next.clone();
            self.state.next_lease.lock().take();
            // `end_lease` may have found the old incarnation, and nobody would end this one.
            if self.state.has_left.load(SeqCst) {
                background::resign(&next, &next.lease).await;
            }
        }
    }

    /// This host's name.
    pub fn name(&self) -> &HostName {
        &self.host.config.host
    }

    /// The incarnation whose lease it holds, or last held.
    pub fn incarnation_id(&self) -> IncarnationId {
        self.local().id()
    }

    /// The peer ports of the other hosts that are not known to be dead.
    pub fn peers(&self) -> Vec<SocketAddr> {
        let members = self.host.gossip.members().into_iter();
        let addresses = members.filter(|m| m.status != Status::Dead).map(|m| m.incarnation.address);
        addresses.filter(|&address| address != self.host.config.address).collect()
    }

    /// Whether it holds a lease, and has caught up with its peers' rows or else the bucket's.
    pub fn is_ready(&self) -> bool {
        self.local().lease.is_live() && self.host.gossip.is_caught_up()
    }

    /// Waits until it has caught up. Until then it may lack any row and any member.
    pub async fn until_caught_up(&self, deadline: Instant) -> Result<()> {
        while !self.host.gossip.is_caught_up() {
            if self.env().now() >= deadline {
                let why = "this host has not caught up with the fleet";
                return Err(Code::Unavailable.because(why));
            }
            self.env().sleep(SHORT_PAUSE).await;
        }
        Ok(())
    }

    /// Whether a larger group of hosts cannot reach it, so that it gives its machines up to them and
    /// refuses the requests for theirs. In an even split that is so of no host.
    pub fn is_cut_off(&self) -> bool {
        self.host.roll_caller.standing() == Standing::CutOff
    }

    /// Whether a larger group of hosts cannot reach it, and is alive at this moment. Clients are then
    /// better served there, whether or not that group has room for this host's machines.
    pub fn is_in_minority(&self) -> bool {
        self.host.roll_caller.is_in_minority()
    }

    /// Whether it is much slower than most of the fleet, so that clients are better served elsewhere.
    pub fn is_struggling(&self) -> bool {
        self.host.roll_caller.is_struggling()
    }

    /// Whether the replica says that a machine is deleted, or that a host at another address owns it.
    pub fn is_deleted_or_elsewhere(&self, name: &Name) -> bool {
        let gossip = &self.host.gossip;
        let (is_caught_up, row) = (gossip.is_caught_up(), gossip.get(&LogName::machine(name)));
        let Some(machine) = row.as_ref().and_then(Row::machine) else {
            return is_caught_up && row.is_some();
        };
        let owner = machine.owner.and_then(|owner| gossip.member(owner));
        is_caught_up && owner.is_some_and(|it| it.incarnation.address != self.host.config.address)
    }

    /// How many of its machines have slept for so long that they have no task.
    pub fn dormant_machines(&self) -> usize {
        self.local().machines.count_dormant()
    }

    /// Brings up to date the gauges of what this host's machines hold in the bucket.
    pub fn measure_storage(&self) {
        let storage = self.local().machines.storage();
        let live: u64 = storage.iter().map(|it| it.live_bytes).sum();
        let stored: u64 = storage.iter().map(|it| it.stored_bytes).sum();
        metrics::gauge!("roost_machines_dormant").set(self.dormant_machines() as f64);
        metrics::gauge!("roost_chunks_live_bytes").set(live as f64);
        metrics::gauge!("roost_chunks_stored_bytes").set(stored as f64);
    }

    /// Whether the replica says that a `port` of `name` needs no token. Its owner checks again.
    ///
    /// The bucket is never asked, since anyone may ask this. For a name that the replica lacks, the
    /// answer is None until the replica has caught up. Within a budget it is also None until
    /// `hold_until`, in case the machine is brand new. A request begins with None for that, and
    /// keeps it between its tries.
    pub fn is_public(
        &self,
        name: &Name,
        port: Option<u16>,
        hold_until: &mut Option<Instant>,
    ) -> Option<bool> {
        let (now, gossip) = (self.env().now(), &self.host.gossip);
        if let Some(machine) = gossip.get(&LogName::machine(name)).as_ref().and_then(Row::machine) {
            return Some(machine.settings.is_public_on(port));
        }
        let until = || {
            if self.local().replica.budgets.spend_anonymous_wait(now) {
                now + NETWORK_DELAY
            } else {
                now
            }
        };
        (gossip.is_caught_up() && now >= *hold_until.get_or_insert_with(until)).then_some(false)
    }

    /// Refuses a client's request as it enters, if this host is too short of CPU to see it through
    /// in time. The client can try another host, and this one can spend its time on saving.
    pub fn check_pace(&self) -> Result<()> {
        self.host.roll_caller.check_pace()
    }

    /// Holds a request until its machine runs on this host, taking the machine over and waking it
    /// if need be.
    pub async fn admit(&self, name: &Name, access: Access) -> Result<Permit, RouteError> {
        self.local().machines.admit(name, access).await
    }

    /// Holds a request that has its `permit` until the guest has room for it in this `lane`. If the guest
    /// is replaced meanwhile, the permit that is returned is for its successor.
    pub async fn await_turn(
        &self,
        name: &Name,
        permit: Permit,
        lane: Lane,
    ) -> Result<(Permit, QueueTicket), RouteError> {
        self.local().machines.await_turn(name, permit, lane).await
    }

    /// Completes once this host has heard that the lease of `incarnation` has ended, and no sooner
    /// than a moment from now: what a host sent just before it ended its own lease may be on its
    /// way.
    pub async fn lease_ended(&self, incarnation: IncarnationId) {
        loop {
            self.env().sleep_coarsely(LAST_ANSWERS).await;
            if self.host.gossip.has_ended(incarnation) {
                return;
            }
        }
    }

    /// Takes a datagram from a peer.
    pub fn on_datagram(&self, datagram: &[u8]) {
        self.host.gossip.on_datagram(datagram);
    }

    /// Takes a liveness datagram from a peer. It must be called on the liveness thread.
    pub fn on_liveness_datagram(&self, datagram: &[u8]) {
        let local = self.local();
        local.detector.on_datagram(datagram);
        self.host.relays.on_datagram(datagram, &local.lease);
        self.host.roll_caller.on_datagram(datagram);
    }

    /// Answers a call from a peer.
    pub async fn on_call(&self, service: Service, request: Bytes, deadline: Instant) -> Bytes {
        match service {
            Service::Gossip => self.host.gossip.on_call(request).await,
            Service::Node => handler::answer(&self.local(), &request, deadline).await,
            Service::Bucket => self.host.relays.on_call(request, deadline).await,
        }
    }

    /// Hands running machines over with their memory, and releases the rest. It waits for as long
    /// as a guest is busy or the bucket is away. The host can still forward requests afterwards,
    /// and keeps its lease until [`Node::end_lease`], unless that would keep a machine from others.
    pub async fn shut_down(&self) -> Result<(), background::Unsaved> {
        let outcome = loop {
            let local = self.local();
            // If the lease is ended meanwhile, the guests are saved under the next one.
            let rejoined = async {
                local.lease.over().await;
                while self.incarnation_id() == local.id() {
                    self.env().sleep(SHORT_PAUSE).await;
                }
            };
            tokio::select! {
                biased;
                () = rejoined => {}
                outcome = background::vacate(&local, &self.state.stop_waiting) => break outcome,
            }
        };
        self.host.events.close();
        let machines = &self.local().machines;
        if outcome.is_ok() {
            machines.note_all_saved();
        }
        if machines.summary().machines > 0 {
            self.end_lease().await;
        }
        outcome
    }

    /// Has [`Node::shut_down`] and [`Node::end_lease`] be over `within` so long from now, whatever that
    /// costs. A later call changes nothing.
    pub fn plan_exit(&self, within: std::time::Duration) -> ExitPlan {
        self.local().machines.plan_exit(within)
    }

    /// Tells the fleet that this host will be back in a moment. Call [`Node::shut_down`] next.
    pub async fn promise_to_restart(&self) {
        background::promise_to_restart(self.local()).await;
    }

    /// Ends the lease for good, once the host has shut down and has forwarded its last call. Until
    /// then the fleet's format cannot rise past what this host reads.
    pub async fn end_lease(&self) {
        if !self.state.has_left.swap(true, SeqCst) {
            // Its next lease may be held already, and the process may be gone before it has come to use that.
            let next = self.state.next_lease.lock().clone();
            let local = self.local();
            background::resign(&local, next.as_ref().unwrap_or(&local.lease)).await;
        }
    }

    /// Has [`Node::shut_down`] end the guests that have not paused, and save their disks. This takes
    /// effect once the host has logged that it is waiting for them. It is ignored in the first
    /// seconds of the shutdown.
    pub fn stop_waiting_for_guests(&self) {
        self.state.stop_waiting.on_signal(self.env().now());
    }
}

/// Takes a lease, and returns it with a cell for its incarnation. The lease is kept only while
/// calls into that incarnation return, so a host that has deadlocked is replaced. `on_held` is
/// told of it while the fleet's record has yet to admit it.
async fn take_lease(
    config: &Config,
    parts: &Parts,
    on_held: impl FnOnce(&Lease),
) -> (Lease, Arc<OnceLock<Weak<LocalIncarnation>>>) {
    let watched = Arc::new(OnceLock::<Weak<LocalIncarnation>>::new());
    let cell = watched.clone();
    let check_progress = move || {
        if let Some(local) = cell.get().and_then(Weak::upgrade) {
            local.machines.advertise();
        }
    };
    let fence = Fence::new(parts.env.clone(), parts.bucket.clone());
    let acquire =
        fence.acquire_lease(config.host.clone(), config.address, config.ride_out, check_progress);
    let lease = parts.fleet.take_lease(acquire.inspect(on_held)).await;
    tracing::info!(host = %config.host, incarnation = %lease.incarnation().id, "took a lease");
    (lease, watched)
}
