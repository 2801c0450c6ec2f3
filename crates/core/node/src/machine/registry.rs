//! The way in to the actors, and the slots that they take up.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering::SeqCst};
use std::sync::{Arc, OnceLock};

use parking_lot::Mutex;
use roost_driver::Console;
use roost_fence::record::{Machine, Record};
use roost_gossip::Summary;
use roost_types::{Code, Drivers, Epoch, Instant, Life, LogName, Name, Safeguard};
use tokio::sync::oneshot;

use super::arrival;
use super::gate::{Admission, Permit, RequestGate};
use super::mailbox::{self, Mailbox};
use super::orders::{Command, Detail, Report, Urgency};
use super::queued::QueuedBytes;
use super::sleeps::Sleeps;
use super::turnstile::Turnstile;
use crate::Config;
use crate::calls::{Answer, RouteError};
use crate::local::LocalIncarnation;

/// How many names a host may be working on beyond the machines that it has slots for.
const MAX_ARRIVALS: usize = 2048;

pub(crate) struct Machines {
    slots: u32,
    drivers: Drivers,
    inner: Mutex<Inner>,
    pub(super) turnstile: Turnstile,
    pub(super) sleeps: Sleeps,
    pub(super) queued: QueuedBytes,
    /// Tells a host that is leaving to wait no longer for its busy guests.
    pub stop_waiting: tokio::sync::Notify,
}

#[derive(Default)]
struct Inner {
    actors: BTreeMap<Name, Handle>,
    slots_taken: u32,
    running: u32,
    on_probation: bool,
    draining: bool,
    /// It is draining so as to exit, and its slots will probably be back soon.
    leaving: bool,
    /// The process is about to exit: nothing may be woken.
    closing: bool,
}

struct Handle {
    mailbox: mailbox::Sender,
    notice: Arc<MachineStatus>,
}

/// What an actor shows to the rest of the host.
#[derive(Default)]
pub(super) struct MachineStatus {
    /// The last commit, for as long as this host owns the machine.
    pub record: Mutex<Option<Arc<Record>>>,
    pub gate: Mutex<Option<Arc<RequestGate>>>,
    /// Sleeps that are not in the bucket yet.
    pub sleeps_in_flight: AtomicU32,
    /// Whether the epoch has ended on this host, and the bucket has yet to hear of that.
    pub is_epoch_ending: AtomicBool,
    /// Whether a guest is being started. Its process may exist, though it has no gate yet.
    pub is_starting: AtomicBool,
    /// Whether a large commit is being uploaded.
    pub is_uploading: AtomicBool,
    /// The last epoch in which a client asked for a suspend.
    pub suspended_in: Mutex<Option<Epoch>>,
    pub console: Console,
}

pub(super) type Reply<T> = oneshot::Sender<Result<T, RouteError>>;

pub(super) enum Message {
    Request { admission: Admission, arrived: Instant, reply: Reply<Permit> },
    Command { order: Command, terms: Terms, reply: Reply<Report> },
}

/// The epochs in which an order may be carried out.
#[derive(Clone, Copy, Default)]
pub(crate) struct Epochs {
    /// The client's condition. In any other it is refused.
    pub only: Option<Epoch>,
    /// In a later one it is sent back, to be given again if it is still wanted.
    pub last: Option<Epoch>,
    /// The machine that the caller's token is for. Another of the same name refuses the order.
    pub life: Option<Life>,
}

/// The conditions that come with an order.
pub(super) struct Terms {
    pub epochs: Epochs,
    pub arrived: Instant,
    pub deadline: Instant,
    /// Set once, by whoever is first: to true by the actor as it begins to have effect, or to false
    /// by the caller as it gives up.
    has_begun: Arc<OnceLock<bool>>,
}

impl Terms {
    /// False if it is too late: the caller may have been told that the order had no effect.
    pub fn begin(&self, now: Instant) -> bool {
        *self.has_begun.get_or_init(|| now < self.deadline)
    }

    pub fn has_begun(&self) -> bool {
        self.has_begun.get() == Some(&true)
    }
}

impl Message {
    pub fn urgency(&self) -> Urgency {
        match self {
            Self::Request { .. } => Urgency::Ordinary,
            Self::Command { order, .. } => order.urgency(),
        }
    }

    pub fn is_abandoned(&self) -> bool {
        match self {
            Self::Request { reply, .. } => reply.is_closed(),
            Self::Command { reply, terms, .. } => reply.is_closed() && !terms.has_begun(),
        }
    }

    /// Refuses a caller whose token is not good for `machine`.
    pub fn check_token(&self, machine: &Machine) -> Result<(), RouteError> {
        match self {
            Self::Request { admission, .. } => admission.check(&machine.settings, machine.life()),
            Self::Command { terms, .. } => Ok(machine.life().check(terms.epochs.life)?),
        }
    }

    pub fn route_error(self, route_error: RouteError) {
        match self {
            Self::Request { reply, .. } => drop(reply.send(Err(route_error))),
            Self::Command { reply, .. } => drop(reply.send(Err(route_error))),
        }
    }
}

impl MachineStatus {
    /// Whether the machine has state that is not in the bucket.
    fn is_awake(&self) -> bool {
        // In this order: each of these is raised before the one above it is lowered.
        let has_guest = self.gate.lock().is_some();
        has_guest || self.sleeps_in_flight.load(SeqCst) > 0 || self.is_epoch_ending.load(SeqCst)
    }

    fn is_asleep(&self) -> bool {
        !self.is_starting.load(SeqCst) && !self.is_awake()
    }

    pub fn report(&self, name: &Name, record: &Record, detail: Detail) -> Report {
        Report {
            row: record.row(&LogName::machine(name)),
            epoch: record.epoch,
            life: record.machine().map(Machine::life),
            host: record.machine().and_then(|m| m.owner.as_ref()).map(|owner| owner.host.clone()),
            is_awake: !self.is_asleep(),
            was_suspended: *self.suspended_in.lock() == Some(record.epoch),
            detail,
        }
    }
}

/// One of this host's slots, until it is dropped.
pub(super) struct Slot(Arc<LocalIncarnation>);

impl Slot {
    /// Takes a slot. Unless `is_needed`, the host gives one that it does not have, for a moment.
    pub fn take(local: &Arc<LocalIncarnation>, is_needed: bool) -> Result<Self, RouteError> {
        let mut inner = local.machines.inner.lock();
        let has_room = inner.slots_taken < local.machines.slots && !inner.draining;
        if inner.on_probation || inner.closing || (is_needed && !has_room) {
            return Err(RouteError::Full);
        }
        inner.slots_taken += 1;
        drop(inner);
        local.advertise();
        Ok(Self(local.clone()))
    }
}

impl Drop for Slot {
    fn drop(&mut self) {
        self.0.machines.inner.lock().slots_taken -= 1;
        if self.0.lease.is_live() {
            self.0.advertise();
        }
    }
}

impl Machines {
    pub fn new(config: &Config, drivers: Drivers, on_probation: bool) -> Self {
        let inner = Mutex::new(Inner { on_probation, ..Inner::default() });
        Self {
            slots: config.slots,
            drivers,
            inner,
            sleeps: Sleeps::default(),
            stop_waiting: Default::default(),
            queued: QueuedBytes::default(),
            turnstile: Turnstile::new(config.starts_at_once),
        }
    }

    pub fn summary(&self) -> Summary {
        let inner = self.inner.lock();
        Summary {
            slots: if inner.on_probation { 0 } else { self.slots },
            machines: inner.slots_taken,
            running: inner.running,
            draining: inner.draining,
            drivers: self.drivers,
        }
    }

    /// What this host can run, if it has a slot to give. One that an arrival holds may yet be free,
    /// and a host that is being restarted does not make the fleet full.
    pub fn vacancy(&self) -> Option<Drivers> {
        let has_room = self.owned().len() < self.slots as usize;
        let inner = self.inner.lock();
        (has_room && (inner.leaving || !inner.draining)).then_some(self.drivers)
    }

    pub fn is_on_probation(&self) -> bool {
        self.inner.lock().on_probation
    }

    pub fn end_probation(&self) {
        self.inner.lock().on_probation = false;
    }

    pub fn set_draining(&self, draining: bool) {
        let mut inner = self.inner.lock();
        inner.draining = draining || inner.leaving;
    }

    pub fn begin_leaving(&self) {
        let mut inner = self.inner.lock();
        (inner.draining, inner.leaving) = (true, true);
    }

    pub fn is_leaving(&self) -> bool {
        self.inner.lock().leaving
    }

    pub fn close(&self) {
        self.inner.lock().closing = true;
    }

    pub fn is_closing(&self) -> bool {
        self.inner.lock().closing
    }

    fn notice(&self, name: &Name) -> Option<Arc<MachineStatus>> {
        self.inner.lock().actors.get(name).map(|handle| handle.notice.clone())
    }

    /// The machine, if this host owns it.
    pub fn report(&self, name: &Name) -> Option<Report> {
        let notice = self.notice(name)?;
        // Before the record is read, or an epoch that ends meanwhile could be shown as asleep.
        let was_asleep = notice.is_asleep();
        let record = notice.record.lock().clone()?;
        let report =
            notice.report(name, &record, Detail::Profile(record.machine()?.profile.clone()));
        Some(Report { is_awake: report.is_awake || !was_asleep, ..report })
    }

    /// What the machine has printed, if this host owns it.
    pub fn console(&self, name: &Name, life: Life) -> Option<Vec<u8>> {
        let notice = self.notice(name)?;
        let record = notice.record.lock();
        (record.as_ref()?.machine()?.life() == life).then(|| notice.console.read())
    }

    /// Each machine that this host owns: its name, its last commit, and whether it is awake.
    pub fn owned(&self) -> Vec<(Name, Arc<Record>, bool)> {
        let inner = self.inner.lock();
        let owned = inner.actors.iter().filter_map(|(name, Handle { notice, .. })| {
            let record = notice.record.lock().clone()?;
            Some((name.clone(), record, notice.is_awake()))
        });
        owned.collect()
    }

    /// Shows or withdraws a machine's running guest.
    pub(super) fn set_gate(&self, notice: &MachineStatus, gate: Option<Arc<RequestGate>>) {
        let is_running = gate.is_some();
        let was_running = std::mem::replace(&mut *notice.gate.lock(), gate).is_some();
        let mut inner = self.inner.lock();
        inner.running = inner.running + u32::from(is_running) - u32::from(was_running);
    }

    /// The actor's next message. If there is none the actor is forgotten, so none can come any more.
    pub(super) fn next_or_retire(&self, name: &Name, mailbox: &Mailbox) -> Option<Box<Message>> {
        let mut inner = self.inner.lock();
        let message = mailbox.take();
        if message.is_none() {
            inner.actors.remove(name);
        }
        message
    }

    /// Kills every guest, once the actors have been stopped.
    pub async fn abandon(&self) {
        let actors = std::mem::take(&mut self.inner.lock().actors);
        let gates = actors.values().filter_map(|handle| handle.notice.gate.lock().clone());
        futures::future::join_all(gates.map(|gate| async move { gate.slam().await })).await;
    }
}

impl LocalIncarnation {
    pub fn owns(&self, name: &Name) -> bool {
        let notice = self.machines.notice(name);
        notice.is_some_and(|notice| notice.record.lock().is_some())
    }

    pub async fn admit(
        self: &Arc<Self>,
        name: &Name,
        admission: Admission,
    ) -> Result<Permit, RouteError> {
        let arrived = self.env.now();
        self.check_lease()?;
        if !self.env.upholds(Safeguard::QuietActivity) {
            self.gossip_activity(name);
        }
        let gate = self.machines.notice(name).and_then(|notice| notice.gate.lock().clone());
        if let Some(gate) = gate
            && let Some(pass) = gate.enter(admission, None)
        {
            // A request that is refused has still kept its machine awake: a wake would cost more.
            let pass = pass?;
            let is_quiet = || gate.is_quiet(arrived);
            self.machines.turnstile.check_request(arrived, is_quiet).map_err(RouteError::Failed)?;
            return Ok(pass);
        }
        let (reply, replied) = oneshot::channel();
        self.post(name, Message::Request { admission, arrived, reply })?;
        match self.env.timeout_at(admission.deadline, replied).await {
            Ok(reply) => reply.unwrap_or(Err(RouteError::Moved(None))),
            Err(_) => {
                let late = format!("machine {name} did not wake in time");
                Err(RouteError::Failed(Code::Unavailable.because(late)))
            }
        }
    }

    /// What Roost must not do, so that a test build can show why: write a row for each request.
    fn gossip_activity(&self, name: &Name) {
        if let Some(mut row) = self.gossip().get(&LogName::machine(name)) {
            row.stamp.index += 1;
            self.gossip().publish(row);
        }
    }

    pub async fn order(
        self: &Arc<Self>,
        name: &Name,
        order: Command,
        epochs: Epochs,
        deadline: Instant,
    ) -> Result<Answer, RouteError> {
        self.check_lease()?;
        let may_repeat = order.may_repeat();
        let decided = Arc::new(OnceLock::new());
        let terms = Terms { epochs, arrived: self.env.now(), deadline, has_begun: decided.clone() };
        let (reply, replied) = oneshot::channel();
        self.post(name, Message::Command { order, terms, reply })?;

        let outcome = self.env.timeout_at(deadline, replied).await;
        let has_begun = *decided.get_or_init(|| false);
        let is_uploading =
            || self.machines.notice(name).is_some_and(|n| n.is_uploading.load(SeqCst));
        let late = || format!("machine {name} is waiting for the bucket or for its guest");
        match outcome {
            Ok(Ok(Ok(report))) if self.await_lease(deadline).await => {
                Ok(Answer::Report(Box::new(report)))
            }
            Ok(Ok(Err(route_error))) => Err(route_error),
            Ok(Err(_)) if !has_begun => Err(RouteError::Moved(None)),
            Ok(_) => Err(RouteError::Unanswered),
            Err(_) if (may_repeat || !has_begun) && self.lease.is_live() && is_uploading() => {
                Ok(Answer::Working)
            }
            Err(_) if has_begun => Err(RouteError::Failed(Code::Interrupted.because(late()))),
            Err(_) => Err(RouteError::Failed(Code::Unavailable.because(late()))),
        }
    }

    /// Posts to the actor of `name`, starting one if there is none.
    fn post(self: &Arc<Self>, name: &Name, message: Message) -> Result<(), RouteError> {
        let overloaded = |what| RouteError::Failed(Code::Overloaded.because(what));
        let mut inner = self.machines.inner.lock();
        if let Some(handle) = inner.actors.get(name) {
            return handle.mailbox.post(Box::new(message));
        }
        if inner.actors.len() >= self.machines.slots as usize + MAX_ARRIVALS {
            return Err(overloaded("too many machines are arriving at this host"));
        }
        let mailbox = Mailbox::default();
        let notice = Arc::new(MachineStatus::default());
        inner
            .actors
            .insert(name.clone(), Handle { mailbox: mailbox.sender(), notice: notice.clone() });
        drop(inner);
        let context = arrival::ActorContext {
            local: self.clone(),
            name: name.clone(),
            notice,
            mailbox,
            slot: None,
            read_ahead: None,
            is_damaged: false,
        };
        self.env.spawn(context.act(Box::new(message)));
        Ok(())
    }
}
