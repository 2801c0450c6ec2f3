//! Runs the roll call on the liveness thread, so that a busy host answers as soon as an idle one.
//!
//! That thread must not wait for gossip's lock or the table of machines. So in each round it starts
//! a task on the threads that serve requests, to copy what it needs from them. How long that task
//! takes to run is also the measure of the host's pace, with how late the thread's own timers are.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::{Mutex, RwLock};
use roost_fence::Fence;
use roost_fence::lease::{Group, Lease, LeaseState, Renewals, Slots};
use roost_gossip::{Gossip, Summary};
use roost_store::Class;
use roost_types::codec::Format;
use roost_types::tuning::SHORT_PAUSE;
use roost_types::{Code, Env, IncarnationId, Instant, Network, Result};
use tokio::sync::{Notify, watch};

use super::Standing;
use super::cut_off::CutOff;
use super::minority::Minority;
use super::pace::{Load, Pace, Peers, Slowness, Waits};
use super::roll_call::{Message, Roll, RollCall, Turn};
use super::slots;
use crate::host::Parts;
use crate::tuning::standing::{PACE_ROUNDS, ROUND, SLOW_DELAY};

/// One host's part in the roll call, and the standing that follows from it.
pub(crate) struct RollCaller {
    env: Env,
    network: Arc<dyn Network>,
    fence: Fence,
    gossip: Gossip,
    state: Mutex<State>,
    standing: watch::Sender<Standing>,
    /// A `watch` wakes several waiters in a random order, which the simulator could not replay.
    became_cut_off: Notify,
    is_in_minority: AtomicBool,
    is_struggling: AtomicBool,
    must_shed: AtomicBool,
    may_be_replaced: AtomicBool,
    /// The peers that are resigning for being slow. The liveness thread writes only a change.
    resigning_peers: RwLock<BTreeSet<IncarnationId>>,
    /// Whether this host is.
    is_resigning: AtomicBool,
}

/// What the roll call needs to know of the host's present incarnation.
pub(crate) struct Observation {
    pub lease: Lease,
    pub summary: Summary,
}

struct State {
    roll_call: RollCall,
    cut_off: CutOff,
    minority: Minority,
    slowness: Slowness,
    lease: Lease,
    load: Load,
    /// What this host, and those that answer its calls, have room for.
    free: Slots,
    /// What another group must have room for, if this host is to resign in its favour.
    needed: Slots,
    /// When the observation that has yet to run was started, if there is one.
    observing_since: Option<Instant>,
    /// How long the last one waited to run.
    delay: Duration,
    /// How many reads of leases are under way for `cut_off`, and which for `minority` alone.
    searches: usize,
    watching: BTreeSet<IncarnationId>,
}

impl RollCaller {
    pub fn new(parts: &Parts, fence: Fence, gossip: Gossip, lease: Lease) -> Arc<Self> {
        let state = State {
            roll_call: RollCall::new(lease.incarnation().address, lease.incarnation().id),
            cut_off: CutOff::default(),
            minority: Minority::default(),
            slowness: Slowness::default(),
            lease,
            load: Load::default(),
            free: slots::UNKNOWN,
            needed: Slots::default(),
            observing_since: None,
            delay: Duration::ZERO,
            searches: 0,
            watching: BTreeSet::new(),
        };
        Arc::new(Self {
            env: parts.env.clone(),
            network: parts.network.clone(),
            fence,
            gossip,
            state: Mutex::new(state),
            standing: watch::Sender::default(),
            became_cut_off: Notify::new(),
            is_in_minority: AtomicBool::new(false),
            is_struggling: AtomicBool::new(false),
            must_shed: AtomicBool::new(false),
            may_be_replaced: AtomicBool::new(false),
            resigning_peers: RwLock::default(),
            is_resigning: AtomicBool::new(false),
        })
    }

    pub fn standing(&self) -> Standing {
        *self.standing.borrow()
    }

    /// Whether a larger group that is alive cannot reach this host.
    pub fn is_in_minority(&self) -> bool {
        self.is_in_minority.load(Relaxed)
    }

    /// Whether this host is much slower than most of the fleet.
    pub fn is_struggling(&self) -> bool {
        self.is_struggling.load(Relaxed)
    }

    /// In what share of the last few rounds this host was kept waiting for long.
    pub fn share_of_long_waits(&self) -> f32 {
        self.state.lock().slowness.long_waits() as f32 / PACE_ROUNDS as f32
    }

    /// Whether this host is so slow that it should refuse requests.
    pub fn must_shed(&self) -> bool {
        self.must_shed.load(Relaxed) || self.is_resigning_as_slow()
    }

    /// Whether some peer may be able to take this host's machines. In an outage of the bucket for
    /// all, its peers soon tell it that they are not.
    pub fn may_be_replaced(&self) -> bool {
        self.may_be_replaced.load(Relaxed)
    }

    /// Refuses a request, if this host [must](Self::must_shed).
    pub fn check_pace(&self) -> Result<()> {
        if !self.must_shed() {
            return Ok(());
        }
        metrics::counter!("roost_requests_shed_total").increment(1);
        Err(Code::Overloaded.because("this host is short of CPU; another may not be"))
    }

    /// Notes that this host has begun to save its machines so as to resign, or has stopped.
    pub fn set_resigning(&self, is_resigning: bool) {
        self.is_resigning.store(is_resigning, Relaxed);
    }

    fn is_resigning_as_slow(&self) -> bool {
        self.is_resigning.load(Relaxed) && self.standing() == Standing::Slow
    }

    /// Whether `peer` has said that it is resigning for being slow. It needs all its time for that.
    pub fn is_resigning(&self, peer: IncarnationId) -> bool {
        self.resigning_peers.read().contains(&peer)
    }

    fn pace(&self, state: &State) -> Pace {
        if !self.is_resigning_as_slow() {
            return state.slowness.pace(state.load);
        }
        Pace::Resigning { machines: state.load.machines, incarnation: state.lease.incarnation().id }
    }

    fn note_resigning_peers(&self, roll_call: &RollCall) {
        let peers = roll_call.resigning();
        if *self.resigning_peers.read() != peers {
            *self.resigning_peers.write() = peers;
        }
    }

    /// Tells of each change in this host's standing.
    pub fn subscribe(&self) -> watch::Receiver<Standing> {
        self.standing.subscribe()
    }

    /// Returns if this host comes to be cut off, with the host at `peer` on the other side. If it is
    /// cut off already, its roll call may be older than the way by which it has reached that host.
    pub async fn await_cut_from(&self, peer: SocketAddr) {
        if self.standing() != Standing::CutOff {
            // Nearly every call is over before this, and so never joins the waiters.
            self.env.sleep(ROUND).await;
            let cut_off = self.became_cut_off.notified();
            if self.standing() != Standing::CutOff {
                cut_off.await;
            }
            if !self.state.lock().roll_call.reaches(peer) {
                return;
            }
        }
        std::future::pending().await
    }

    /// Answers a datagram, if it is one of the roll call's. A host to which no connection can be
    /// made is out of reach though its datagrams arrive, so they are dropped.
    pub fn on_datagram(&self, datagram: &[u8]) {
        let Ok(message) = Message::decode(datagram) else { return };
        let (Message::Call { from, .. } | Message::Answer { from, .. }) = message;
        if self.network.is_heard_but_blocked(from) {
            return;
        }
        let mut state = self.state.lock();
        let pace = self.pace(&state);
        if let Some((to, answer)) = state.roll_call.receive(message, pace) {
            self.note_resigning_peers(&state.roll_call);
            drop(state);
            self.network.send_liveness(to, answer.encode().into());
        }
    }

    /// Begins the rounds, which go on for as long as the process does.
    pub fn start(self: &Arc<Self>, observe: impl Fn() -> Observation + Send + Sync + 'static) {
        let (this, observe) = (self.clone(), Arc::new(observe));
        self.env.liveness().spawn(async move {
            loop {
                let stall = this.await_round().await;
                let now = this.env.now();
                this.round(now, stall);
                if *this.state.lock().observing_since.get_or_insert(now) == now {
                    let (observer, observe) = (this.clone(), observe.clone());
                    this.env.spawn(async move {
                        let delay = observer.measure_delay(now).await;
                        observer.take_in(delay, observe());
                    });
                }
            }
        });
    }

    /// Sleeps for a round, and says by how much its timer was late. After a stall it sets several
    /// timers, so as to miss none that is long. An idle host would spend too much on that.
    async fn await_round(&self) -> Duration {
        let step = if self.state.lock().slowness.has_stalled() { SLOW_DELAY / 4 } else { ROUND };
        let (mut now, mut stall) = (self.env.now(), Duration::ZERO);
        let end = now + ROUND;
        while now < end {
            let due = end.min(now + step);
            self.env.sleep_until(due).await;
            now = self.env.now().max(due);
            stall = stall.max(now - due);
        }
        stall
    }

    fn round(self: &Arc<Self>, now: Instant, stall: Duration) {
        let mut guard = self.state.lock();
        let state = &mut *guard;
        let delay = state.observing_since.map_or(state.delay, |since| now - since);
        state.slowness.record(Waits { delay, stall });
        self.must_shed.store(state.slowness.must_shed(), Relaxed);
        self.env.set_lag(state.slowness.lag());
        let renewals = state.lease.renewals();
        state.slowness.set_renewals(renewals);
        let pace = self.pace(state);
        let has_taker = state.roll_call.room(pace).has_prompt_host();
        self.may_be_replaced.store(has_taker || !state.roll_call.is_in_majority(), Relaxed);
        // A host whose writes do not land could show no group, so it leaves the calling to another.
        if !state.lease.is_live() && renewals != Renewals::TooSlow {
            return state.slowness.on_lapse(now, state.lease.lapsed_in_outage_for());
        }
        let turn = state.roll_call.tick(pace);
        self.note_resigning_peers(&state.roll_call);
        state.cut_off.on_round(now, &state.roll_call);
        let (room, fleet) = (state.roll_call.room(pace), state.roll_call.fleet());
        let peers = Peers { room, fleet, resigning: self.resigning_peers.read().len() as u32 };
        let is_struggling = state.slowness.is_slower_than(peers, self.is_struggling());
        if self.is_struggling.swap(is_struggling, Relaxed) != is_struggling && is_struggling {
            tracing::warn!(
                ?delay,
                ?stall,
                "this host is much slower than most, so its health check fails"
            );
        }
        let lot = if is_struggling { self.env.random() } else { 0 };
        state.slowness.on_round(now, state.load, peers, lot);
        let is_searching = state.searches == 0 && matches!(turn, Turn::Call { .. });
        self.read_leases(now, state, is_searching);
        self.conclude(state);
        match turn {
            Turn::Follow => state.lease.publish(None),
            Turn::Wait => {}
            Turn::Call { calls, group, is_news } => {
                if is_news {
                    state.lease.publish(group.map(|it| Group { free: Some(state.free), ..it }));
                }
                drop(guard);
                metrics::counter!("roost_roll_calls_total").increment(1);
                for (to, call) in calls {
                    self.network.send_liveness(to, call.encode().into());
                }
            }
        }
    }

    /// The longer of this task's wait since it was `started`, and its wait after a timer. The first
    /// is often nothing even on a starved computer, since the liveness thread has just left a core.
    async fn measure_delay(&self, started: Instant) -> Duration {
        let began = self.env.now();
        self.env.sleep(SHORT_PAUSE).await;
        (began - started).max(self.env.now() - (began + SHORT_PAUSE))
    }

    fn take_in(&self, delay: Duration, Observation { lease, summary }: Observation) {
        metrics::histogram!("roost_scheduling_delay_seconds").record(delay);
        let mut members = self.gossip.members();
        members.retain(|member| !self.gossip.has_ended(member.incarnation.id));
        // Of the incarnations at one address, the last to be inserted stays.
        members.sort_by_key(|member| std::cmp::Reverse(member.status));
        let roll: Roll = members
            .iter()
            .map(|member| (member.incarnation.address, member.incarnation.id))
            .collect();
        let free_slots = summary.slots.saturating_sub(summary.machines);
        let load = Load {
            machines: summary.machines,
            free_slots: (!summary.draining).then_some(free_slots),
        };
        let me = lease.incarnation().clone();
        let may_resign = !self.state.lock().roll_call.is_in_majority();
        let linux = if may_resign { slots::linux_machines(&self.gossip, me.id) } else { 0 };
        let mut state = self.state.lock();
        state.roll_call.set_roll(me.id, roll);
        members.retain(|member| state.roll_call.has_answered(&member.incarnation));
        state.free = slots::free(&summary, &members);
        state.needed = Slots { all: slots::needed(me.address, &summary, &members), linux };
        (state.lease, state.load, state.delay, state.observing_since) = (lease, load, delay, None);
    }

    /// Begins the reads of this round. The search for a group with room goes by its own reads alone.
    fn read_leases(self: &Arc<Self>, now: Instant, state: &mut State, is_searching: bool) {
        let mut searched = Vec::new();
        if is_searching {
            searched = state.cut_off.leases_to_read(&state.roll_call);
        }
        let mut watched = state.minority.on_round(now, &state.roll_call, is_searching);
        watched.retain(|holder| !searched.contains(holder) && state.watching.insert(*holder));
        state.searches += searched.len();
        for &holder in searched.iter().chain(&watched) {
            self.env.spawn(self.clone().read_lease(holder, searched.contains(&holder)));
        }
    }

    async fn read_lease(self: Arc<Self>, holder: IncarnationId, is_search: bool) {
        let began = self.env.now();
        let read = self.fence.read_lease(holder, Class::Waiting).await;
        let read = read.map(|found| found.filter(|it| it.record.state != LeaseState::Ended));
        if let Ok(None) = read {
            self.gossip.announce_ended(holder);
        }
        let state = &mut *self.state.lock();
        if is_search {
            state.searches -= 1;
        } else {
            state.watching.remove(&holder);
        }
        let Ok(found) = read else { return };
        let (now, lease) = (self.env.now(), found.map(|found| found.record));
        state.minority.on_lease(began, now, &state.roll_call, holder, lease.as_ref());
        if is_search {
            // A host that resigned in favour of a group without room would leave its machines with none.
            let group = lease.and_then(|it| it.group).filter(|it| it.may_have(state.needed));
            state.cut_off.on_lease(now, &state.roll_call, holder, group);
        }
        self.conclude(state);
    }

    fn conclude(&self, state: &State) {
        self.is_in_minority.store(state.minority.holds(), Relaxed);
        let standing = match state.cut_off.standing() {
            Standing::Good => state.slowness.standing(),
            standing => standing,
        };
        let is_new =
            self.standing.send_if_modified(|was| std::mem::replace(was, standing) != standing);
        if is_new && standing == Standing::CutOff {
            self.became_cut_off.notify_waiters();
        }
    }
}
