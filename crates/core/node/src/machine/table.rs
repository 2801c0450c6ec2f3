//! The table of this host's actors, and the slots that their machines take up.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::FutureExt;
use parking_lot::{Mutex, RwLock};
use roost_fence::Fence;
use roost_fence::lease::Lease;
use roost_gossip::{Gossip, Summary};
use roost_types::tuning::SHORT_PAUSE;
use roost_types::{Code, Drivers, Env, IncarnationId, Instant, Name};
use tokio_util::task::TaskTracker;

use super::awake_caps::AwakeCaps;
use super::dormant::Dormant;
use super::exit_plan::ExitPlan;
use super::mailbox::{self, Mailbox};
use super::message::Message;
use super::moves::Moves;
use super::restore_checks::Checks;
use super::sample::Sample;
use super::services::Services;
use super::status::{Status, StatusBoard};
use super::superseded::Shelf;
use crate::admission::{CommitQueue, FleetSlots, GuestMemory, HostCommits, OrphanCount};
use crate::calls::RouteError;
use crate::host::Host;
use crate::liveness::FailureDetector;
use crate::ranking::ThisHost;
use crate::recent::Recent;
use crate::replica::Replica;
use crate::standing::Standing;
use crate::tuning::admission::MAX_SPARE_ACTORS;
use crate::tuning::background::KEEP_PLACE_FOR;
use crate::uploads::{SaveProgress, Uploads};

/// The machines that this host owns, and what their actors share. They outlive its leases.
pub(crate) struct Machines {
    pub(super) host: Arc<Host>,
    pub(super) env: Env,
    pub(super) fence: Fence,
    pub(super) replica: Arc<Replica>,
    pub(super) services: Arc<Services>,
    /// The failure detector of the host's latest incarnation.
    detector: RwLock<Arc<FailureDetector>>,
    /// Tells the actors that they may be able to claim their machines again.
    pub(super) rejoined: tokio::sync::Notify,
    /// Sleeping machines queue here to be claimed again.
    pub(super) reclaim_queue: tokio::sync::Mutex<()>,
    orphan_count: tokio::sync::Mutex<Option<OrphanCount>>,
    /// Each delete, reboot and restore holds a token until its answer has been checked against the lease.
    pub(super) unanswered: TaskTracker,
    pub(super) checks: Checks,
    pub shelf: Shelf,
    pub moves: Moves,
    /// The machines that it has just released for an heir.
    pub(super) handed_on: Recent<Name, ()>,
    pub(super) sample: Mutex<Sample>,
    pub(super) awake_caps: AwakeCaps,
    pub(super) slots: u32,
    pub(super) drivers: Drivers,
    pub(super) inner: Mutex<Inner>,
    /// The last incarnation that saved its machines and resigned.
    given_up: Mutex<Option<IncarnationId>>,
    pub(super) guest_memory: GuestMemory,
    commits: HostCommits,
    /// Each move of a running machine holds a token, from when its memory is copied ahead.
    pub(super) movers: TaskTracker,
}

/// How far a host is on its way out. Only a drain can be undone.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum HostPhase {
    #[default]
    Serving,
    /// It offers its machines to others, and takes none.
    Draining,
    /// It is draining so as to exit, and its slots will probably be back soon.
    Leaving,
    /// The process is about to exit, so nothing may be woken.
    Closing,
    /// It has saved all its machines.
    Saved,
}

#[derive(Default)]
pub(super) struct Inner {
    pub actors: BTreeMap<Name, Handle>,
    /// A machine that is here may have an actor too, which is ending or has yet to take it over.
    pub dormant: BTreeMap<Name, (Arc<Dormant>, Slot)>,
    slots_taken: u32,
    running: u32,
    /// The host is saving its machines so as to end its lease: nothing may be claimed or woken.
    resigning: bool,
    pub phase: HostPhase,
    is_restarting: bool,
    /// When this drain or this exit began.
    pub vacating_since: Option<Instant>,
    pub exit_plan: Option<ExitPlan>,
    /// Whether the operator has told its exit to stop waiting.
    pub is_hurried: bool,
    /// How many machines with unsaved state other hosts have taken since this one began to leave.
    taken_while_leaving: usize,
    /// How many machines have gone back since then, because a commit failed for good.
    unsaved_while_leaving: usize,
}

/// An actor that is in the table, and has yet to be started.
pub(super) struct NewActor {
    pub status: Arc<StatusBoard>,
    pub mailbox: Mailbox,
    pub first: Box<Message>,
}

pub(super) struct Handle {
    mailbox: mailbox::Sender,
    pub status: Arc<StatusBoard>,
}

/// One of this host's slots, until it is dropped.
pub(super) struct Slot {
    machines: Arc<Machines>,
    /// Whether the host had none to give, and lent this one for a delete.
    pub is_extra: bool,
}

impl Slot {
    /// Takes a slot. If the caller is about to delete the machine, a slot is not `is_needed`, and
    /// the host may briefly go over its limit.
    pub fn take(machines: &Arc<Machines>, is_needed: bool) -> Result<Self, RouteError> {
        let mut inner = machines.inner.lock();
        let has_room = inner.slots_taken < machines.slots && inner.phase == HostPhase::Serving;
        let may_claim =
            machines.is_in_good_standing() && !inner.resigning && inner.phase < HostPhase::Closing;
        if !may_claim || (is_needed && !has_room) {
            return Err(RouteError::Full);
        }
        inner.slots_taken += 1;
        drop(inner);
        machines.advertise();
        Ok(Self { machines: machines.clone(), is_extra: !has_room })
    }
}

impl Drop for Slot {
    fn drop(&mut self) {
        self.machines.inner.lock().slots_taken -= 1;
        if self.machines.lease().is_live() {
            self.machines.advertise();
        }
    }
}

impl ThisHost for Machines {
    fn summary(&self) -> Summary {
        self.summary()
    }

    fn is_in_good_standing(&self) -> bool {
        self.is_in_good_standing()
    }
}

impl Machines {
    pub fn new(host: Arc<Host>, lease: Lease, detector: Arc<FailureDetector>) -> Self {
        let env = host.parts.env.scoped();
        let uploads = Uploads::new(host.parts.env.clone(), host.parts.bucket.limiter().clone());
        let lease = RwLock::new(lease);
        Self {
            services: Arc::new(Services { env: env.clone(), host: host.clone(), uploads, lease }),
            env,
            fence: host.fence.clone(),
            replica: host.replica.clone(),
            detector: RwLock::new(detector),
            rejoined: Default::default(),
            reclaim_queue: Default::default(),
            orphan_count: Default::default(),
            unanswered: TaskTracker::new(),
            awake_caps: AwakeCaps::new(),
            checks: Checks::default(),
            shelf: Shelf::default(),
            moves: Moves::new(),
            handed_on: Recent::new(KEEP_PLACE_FOR),
            sample: Mutex::default(),
            slots: host.config.slots,
            drivers: host.parts.driver.drivers(),
            inner: Mutex::default(),
            given_up: Mutex::default(),
            commits: HostCommits::default(),
            movers: TaskTracker::new(),
            guest_memory: GuestMemory::new(host.parts.env.clone(), host.config.paused_bytes),
            host,
        }
    }

    /// Passes the machines to a new incarnation.
    pub fn rejoin(&self, lease: Lease, detector: Arc<FailureDetector>) {
        self.set_resigning(false);
        *self.detector.write() = detector;
        *self.services.lease.write() = lease;
        self.rejoined.notify_waiters();
    }

    /// The host's latest lease. A machine may have been claimed under an earlier one.
    pub(super) fn lease(&self) -> Lease {
        self.services.lease.read().clone()
    }

    pub(super) fn detector(&self) -> Arc<FailureDetector> {
        self.detector.read().clone()
    }

    /// Whether machines may be claimed again just now. Even a host that is cut off or leaving does
    /// that, so as to save them.
    pub(super) fn may_claim(&self) -> bool {
        self.lease().is_live()
    }

    pub(super) fn gossip(&self) -> &Gossip {
        &self.host.gossip
    }

    /// Tells the fleet how full this host is.
    pub fn advertise(&self) {
        let summary = self.summary();
        metrics::gauge!("roost_slots").set(if summary.draining { 0 } else { summary.slots });
        metrics::gauge!("roost_machines").set(summary.machines);
        metrics::gauge!("roost_machines_running").set(summary.running);
        self.gossip().set_summary(summary);
    }

    /// The lease under which a request arrives. While that has lapsed, the request is sent back to
    /// wait at the host where it entered. If it waited here and the lease then ended, that host
    /// could not know that it had had no effect.
    pub fn live_lease(&self) -> Result<Lease, RouteError> {
        let lease = self.lease();
        if lease.is_live() {
            return Ok(lease);
        }
        let host = &self.host.config.host;
        let why = format!("host {host} cannot renew its lease; the bucket may be unreachable");
        Err(RouteError::Later(Code::Unavailable.because(why)))
    }

    /// Waits out a lapse of the lease. Returns false if the lease ends, or `deadline` comes.
    pub async fn await_lease(&self, deadline: Instant) -> bool {
        self.env.timeout_at(deadline, self.lease().until_live()).await == Ok(true)
    }

    pub fn summary(&self) -> Summary {
        let inner = self.inner.lock();
        let has_machines_to_give = inner.phase >= HostPhase::Draining && inner.slots_taken > 0;
        Summary {
            slots: self.slots,
            machines: inner.slots_taken,
            running: inner.running,
            draining: inner.phase >= HostPhase::Draining || !self.is_in_good_standing(),
            spare_mib: if inner.is_restarting {
                Summary::RESTARTING
            } else {
                self.guest_memory.spare_mib()
            },
            drivers: self.drivers,
            platform: self.host.parts.driver.platform(),
            condition: Some(self.condition(has_machines_to_give)),
        }
    }

    /// Whether the orphans can do without the slot that has just been taken here for a new machine.
    pub(super) async fn is_slot_spare(&self) -> bool {
        self.gossip().is_caught_up() && self.fleet_slots().are_spare(self.drivers, 0, None).await
    }

    /// Whether a new machine that `needs` these drivers would find a slot if `owner` were dead.
    pub async fn has_slot_without(&self, owner: IncarnationId, needs: Drivers) -> bool {
        self.fleet_slots().are_spare(needs, 1, Some(owner)).await
    }

    /// Whether the orphans, if there are any, leave slots for so many new machines.
    pub async fn orphans_leave(&self, wanted: usize, needs: Drivers) -> bool {
        self.gossip().unowned() == 0 || self.fleet_slots().are_spare(needs, wanted, None).await
    }

    /// How many slots are free on the hosts that take machines, going by the replica.
    pub fn free_slots_in_fleet(&self) -> usize {
        self.fleet_slots().free_slots(Drivers::NONE, &Default::default())
    }

    fn fleet_slots(&self) -> FleetSlots<'_> {
        let (env, gossip, me) = (&self.env, self.gossip(), self.lease().incarnation().id);
        FleetSlots { env, gossip, me, own: self, orphan_count: &self.orphan_count }
    }

    /// Whether this host is neither cut off nor slow. If it is either, it claims no machine.
    pub fn is_in_good_standing(&self) -> bool {
        self.host.roll_caller.standing() == Standing::Good
    }

    pub fn set_resigning(&self, resigning: bool) {
        self.inner.lock().resigning = resigning;
        self.host.roll_caller.set_resigning(resigning);
    }

    /// Gives up the machines of the present lease, which are all saved. None is claimed again.
    pub fn give_up(&self) {
        *self.given_up.lock() = Some(self.lease().incarnation().id);
    }

    pub fn has_given_up(&self, incarnation: IncarnationId) -> bool {
        *self.given_up.lock() == Some(incarnation)
    }

    pub fn is_resigning(&self) -> bool {
        self.inner.lock().resigning
    }

    /// Whether this host has been told to offer its machines to others.
    pub fn is_draining(&self) -> bool {
        self.inner.lock().phase >= HostPhase::Draining
    }

    pub fn set_draining(&self, draining: bool) {
        let mut inner = self.inner.lock();
        match (inner.phase, draining) {
            (HostPhase::Serving, true) => {
                (inner.phase, inner.vacating_since) = (HostPhase::Draining, Some(self.env.now()));
            }
            (HostPhase::Draining, false) => {
                (inner.phase, inner.vacating_since) = Default::default()
            }
            _ => {}
        }
    }

    pub fn begin_leaving(&self) {
        let mut inner = self.inner.lock();
        if inner.phase < HostPhase::Leaving {
            (inner.phase, inner.vacating_since) = (HostPhase::Leaving, Some(self.env.now()));
        }
    }

    /// Says whether requests for the machines that this host releases should wait for its next binary.
    pub fn set_restarting(&self, is_restarting: bool) {
        self.inner.lock().is_restarting = is_restarting;
        self.advertise();
    }

    pub fn is_leaving(&self) -> bool {
        self.inner.lock().phase >= HostPhase::Leaving
    }

    /// Notes that another host has taken a machine whose state this one had not saved.
    pub(super) fn note_taken(&self) {
        let mut inner = self.inner.lock();
        inner.taken_while_leaving += usize::from(inner.phase >= HostPhase::Leaving);
    }

    pub fn taken_while_leaving(&self) -> usize {
        self.inner.lock().taken_while_leaving
    }

    /// Notes that a machine goes back, because a commit has failed for good.
    pub(super) fn note_unsaved(&self) {
        let mut inner = self.inner.lock();
        inner.unsaved_while_leaving += usize::from(inner.phase >= HostPhase::Leaving);
    }

    pub fn unsaved_while_leaving(&self) -> usize {
        self.inner.lock().unsaved_while_leaving
    }

    pub fn close(&self) {
        let phase = &mut self.inner.lock().phase;
        *phase = HostPhase::Closing.max(*phase);
    }

    pub fn note_all_saved(&self) {
        self.inner.lock().phase = HostPhase::Saved;
    }

    pub fn has_saved_all(&self) -> bool {
        self.inner.lock().phase == HostPhase::Saved
    }

    pub fn is_closing(&self) -> bool {
        self.inner.lock().phase >= HostPhase::Closing
    }

    pub(super) fn dormant(&self, name: &Name) -> Option<Arc<Dormant>> {
        Some(self.inner.lock().dormant.get(name)?.0.clone())
    }

    /// Takes a machine and its `slot` from its actor, unless its lease has lapsed. The dormant machines
    /// may then have been revived already, for the end of that lease.
    pub(super) fn insert_dormant(&self, name: &Name, it: Dormant, slot: &mut Option<Slot>) -> bool {
        let mut inner = self.inner.lock();
        let is_live = it.lease.is_live() && it.lease.over().now_or_never().is_none();
        let Some(slot) = slot.take_if(|_| is_live) else { return false };
        inner.dormant.insert(name.clone(), (Arc::new(it), slot));
        true
    }

    /// Gives a dormant machine's slot to its new actor, which already shows its record.
    pub(super) fn remove_dormant(&self, name: &Name) -> Option<Slot> {
        let mut inner = self.inner.lock();
        let (_, slot) = inner.dormant.remove(name)?;
        Some(slot)
    }

    /// What the machine's actor shows, if it has one.
    pub(super) fn status(&self, name: &Name) -> Option<Status> {
        Some(self.board(name)?.get())
    }

    pub(super) fn board(&self, name: &Name) -> Option<Arc<StatusBoard>> {
        self.inner.lock().actors.get(name).map(|handle| handle.status.clone())
    }

    /// Waits for the answers to commands that end a guest, since a host may be waiting only for
    /// that to end its lease.
    pub async fn await_answers(&self) {
        while !self.unanswered.is_empty() {
            self.env.sleep(SHORT_PAUSE).await;
        }
    }

    /// Has each running guest saved, unless it has been since the lease came to be at risk.
    pub fn save_ahead(&self) {
        let inner = self.inner.lock();
        let running = inner.actors.values().filter(|it| it.status.get().gate.is_some());
        running.for_each(|it| it.status.lease_is_at_risk.notify_one());
    }

    /// Counts a guest that has begun to run, or else one that has stopped.
    pub(super) fn count_running(&self, has_begun: bool) {
        let running = &mut self.inner.lock().running;
        *running = if has_begun { *running + 1 } else { *running - 1 };
    }

    /// Posts to the actor of `name`. If there is none, this enters one in the table, and returns
    /// what the caller must start it with.
    pub(super) fn post_or_insert(
        &self,
        name: &Name,
        message: Box<Message>,
    ) -> Result<Option<NewActor>, RouteError> {
        let mut inner = self.inner.lock();
        if let Some(handle) = inner.actors.get(name) {
            return handle.mailbox.post(message).map(|()| None);
        }
        let is_full =
            inner.actors.len() + inner.dormant.len() >= self.slots as usize + MAX_SPARE_ACTORS;
        if is_full && !inner.dormant.contains_key(name) {
            return Err(Code::Overloaded.because("too many machines are arriving at this host"))?;
        }
        let (status, mailbox) = (self.new_board(), Mailbox::default());
        inner
            .actors
            .insert(name.clone(), Handle { mailbox: mailbox.sender(), status: status.clone() });
        Ok(Some(NewActor { status, mailbox, first: message }))
    }

    fn new_board(&self) -> Arc<StatusBoard> {
        let (commits, uploads) = (CommitQueue::new(self.commits.clone()), &self.services.uploads);
        Arc::new(StatusBoard::new(commits, SaveProgress::new(uploads)))
    }

    /// Gives the actor of `name`, which owns no machine, another board.
    pub(super) fn renew_board(&self, name: &Name) -> Arc<StatusBoard> {
        let board = self.new_board();
        if let Some(handle) = self.inner.lock().actors.get_mut(name) {
            handle.status = board.clone();
        }
        board
    }

    /// The actor's next message. If there is none, the actor leaves the table, so that none can
    /// come any more.
    pub(super) fn next_or_retire(&self, name: &Name, mailbox: &Mailbox) -> Option<Box<Message>> {
        let mut inner = self.inner.lock();
        let message = mailbox.take();
        if message.is_none() {
            inner.actors.remove(name);
        }
        message
    }

    /// Stops every actor and kills every guest, for a host that has shut down.
    pub async fn abandon(&self) {
        self.env.cancel();
        let _dormant = std::mem::take(&mut self.inner.lock().dormant);
        let actors = std::mem::take(&mut self.inner.lock().actors);
        let gates = actors.values().filter_map(|handle| handle.status.get().gate);
        futures::future::join_all(gates.map(|gate| async move { gate.kill_guest().await })).await;
    }
}
