//! How a machine comes to be this host's: by being created here, or taken over.

use std::sync::Arc;
use std::time::Duration;

use roost_fence::gc::garbage;
use roost_fence::index::Intent;
use roost_fence::log::{Fenced, Log, Writer};
use roost_fence::record::{Birth, Holder, Machine, Receipt, Record, Snapshot, State};
use roost_store::{Class, Work};
use roost_types::{Code, Epoch, Incarnation, Instant, Life, LogName, Name, Settings};

use super::disks::Spaces;
use super::mailbox::Mailbox;
use super::orders::{Command, Create, Detail, Offer, Report};
use super::owner::Owner;
use super::registry::{MachineStatus, Message, Slot, Terms};
use crate::calls::{Answer, Call, RouteError};
use crate::local::LocalIncarnation;

/// How often to aim at a log again after someone else has written the position first.
const CLAIM_ATTEMPTS: usize = 4;

/// A claim that has no answer is repeated for ever, and must not keep its turn.
const LONGEST_TURN: Duration = Duration::from_secs(4);

/// What the actor of one name works with, whether or not it owns a machine of that name.
pub(super) struct ActorContext {
    pub local: Arc<LocalIncarnation>,
    pub name: Name,
    pub notice: Arc<MachineStatus>,
    pub mailbox: Mailbox,
    pub slot: Option<Slot>,
    /// The spaces of the machine just claimed, if they have been read ahead for its first wake.
    pub read_ahead: Option<Spaces>,
    /// Whether the machine just claimed lacks part of its saved state.
    pub is_damaged: bool,
}

/// How an attempt to get the machine ended, short of a bounce.
enum Arrival {
    /// It is this host's now.
    Claimed { machine: Writer, volume: Option<Box<Writer>>, wakes: bool },
    /// It had been created by this very request before.
    Repeated(Report),
}

impl ActorContext {
    /// The actor: works through `message` and all that follows it, and ends when it owns nothing.
    pub async fn act(mut self, mut message: Box<Message>) {
        loop {
            if !message.is_abandoned() {
                self.take_on(message).await;
                self.slot = None;
            }
            match self.local.machines.next_or_retire(&self.name, &self.mailbox) {
                Some(next) => message = next,
                None => return,
            }
        }
    }

    async fn take_on(&mut self, message: Box<Message>) {
        let is_create = matches!(*message, Message::Command { order: Command::Create(_), .. });
        let class = self.class_for(&message);
        match (Box::pin(self.arrive(&message)).await, *message) {
            (Ok(Arrival::Claimed { machine, volume, wakes }), message) => {
                let mut owner = Owner::new(self, machine, volume.map(|volume| *volume));
                // If this fails, the first wake tries again.
                let _ = Box::pin(owner.claim_volume(class)).await;
                // Before any message, which may be an order to suspend it.
                if wakes {
                    let _ = Box::pin(owner.wake()).await;
                }
                owner.serve(Box::new(message)).await;
            }
            (Ok(Arrival::Repeated(report)), Message::Command { reply, .. }) => {
                drop(reply.send(Ok(report)))
            }
            (Ok(Arrival::Repeated(_)), Message::Request { .. }) => {
                unreachable!("requests create nothing")
            }
            (Err(route_error), message) => {
                // A herd that came to the wrong host is sent on after one look at the bucket.
                let is_for_all = !is_create && matches!(route_error, RouteError::Moved(Some(_)));
                while is_for_all && let Some(queued) = self.mailbox.take() {
                    queued.route_error(route_error.clone());
                }
                message.route_error(route_error);
            }
        }
    }

    fn class_for(&self, message: &Message) -> Class {
        match message {
            Message::Command {
                order: Command::Take { from: None, .. } | Command::Tidy(_), ..
            } if self.mailbox.is_empty() => Class::Background,
            _ => Class::Waiting,
        }
    }

    async fn arrive(&mut self, message: &Message) -> Result<Arrival, RouteError> {
        let log = self.local.fence.log(LogName::machine(&self.name));
        let mut wake_in = None;
        let needs_slot = match message {
            Message::Command { order: Command::Create(offer), terms, .. } => {
                return self.create(&log, offer, terms).await;
            }
            Message::Command { order: Command::Release { .. } | Command::Tidy(_), .. } => {
                return Err(RouteError::Moved(None));
            }
            Message::Command {
                order: Command::Take { from: Some(from), even_if_awake },
                terms,
                ..
            } => {
                wake_in = self.invite(from, *even_if_awake, terms.deadline).await?;
                true
            }
            Message::Command { order, terms, .. } => order.needs_slot(terms.epochs.only),
            Message::Request { .. } => true,
        };
        for _ in 0..CLAIM_ATTEMPTS {
            if let Ok(machine) = self.take_over_in_turn(&log, message, needs_slot).await? {
                let wakes = wake_in == Some(machine.last().epoch);
                return Ok(Arrival::Claimed { machine, volume: None, wakes });
            }
        }
        Err(RouteError::Moved(None))
    }

    fn take_slot(&mut self, is_needed: bool) -> Result<(), RouteError> {
        if self.slot.is_none() {
            self.slot = Some(Slot::take(&self.local, is_needed)?);
        }
        Ok(())
    }

    /// Has a live owner release the machine, once there is a slot for it here.
    ///
    /// If its guest is to go on running, returns the epoch that follows the release.
    async fn invite(
        &mut self,
        from: &Incarnation,
        even_if_awake: bool,
        deadline: Instant,
    ) -> Result<Option<Epoch>, RouteError> {
        self.take_slot(true)?;
        let call = Call::command(&self.name, Command::Release { even_if_awake });
        let Answer::Report(report) = self.local.detector.call(from, call, deadline).await? else {
            return Ok(None);
        };
        self.local.gossip().learn(report.row);
        Ok(matches!(report.detail, Detail::WakeIt).then(|| report.epoch.next()))
    }

    async fn take_over_in_turn(
        &mut self,
        log: &Log,
        message: &Message,
        needs_slot: bool,
    ) -> Result<Result<Writer, Fenced>, RouteError> {
        if !matches!(message, Message::Request { .. }) {
            return self.take_over(log, message, needs_slot).await;
        }
        let local = self.local.clone();
        let admitted = local.host.parts.bucket.limiter().admit(Work::Takeover, 1).await;
        let permit = admitted.map_err(|why| RouteError::Failed(Code::Overloaded.because(why)))?;
        let mut taking = std::pin::pin!(self.take_over(log, message, needs_slot));
        let in_time = local.env.timeout(LONGEST_TURN, &mut taking).await;
        drop(permit);
        match in_time {
            Ok(taken) => taken,
            Err(_) => taking.await,
        }
    }

    /// Claims the machine if nobody may be answering for it.
    async fn take_over(
        &mut self,
        log: &Log,
        message: &Message,
        needs_slot: bool,
    ) -> Result<Result<Writer, Fenced>, RouteError> {
        let (local, class) = (self.local.clone(), self.class_for(message));
        // The replica usually names the owner, so its lease can be read beside the log.
        let read_lease = async {
            let owner = local.gossip().get(log.name()).and_then(|row| row.machine()?.owner);
            if let Some(owner) = owner.filter(|&owner| local.gossip().has_ended(owner)) {
                let _ = local.fence.lease_end(owner, class).await;
            }
        };
        let (tail, ()) = futures::join!(log.tail(class), read_lease);
        let tail = tail?.ok_or(RouteError::Moved(None))?;
        let last = &tail.record;
        let moved = || RouteError::Moved(Some(local.replica.observe(log.name(), last)));
        let machine = last.machine().ok_or_else(moved)?;
        let vacancy = local.fence.vacancy(last, &local.lease, self.class_for(message)).await?;
        let vacancy = vacancy.ok_or_else(moved)?;
        if let Some(owner) = machine.owner.as_ref().filter(|owner| owner.id != local.id()) {
            local.gossip().announce_ended(owner.id);
        }
        // The owner checks too, but a refusal should leave the machine where it is.
        message.check_token(machine).inspect_err(|_| drop(moved()))?;
        // A restore and a delete have no use for the saved state, and are the ways out if it is damaged.
        let replaces_state = matches!(
            message,
            Message::Command { order: Command::Delete | Command::Restore { .. }, .. }
        );
        let checked =
            log.check_packs(&tail, machine.saved.usable().packs(), self.class_for(message)).await;
        let is_damaged = match checked {
            Err(error) if error.is_damage() && replaces_state => true,
            checked => checked.map(|()| false)?,
        };
        if needs_slot && !local.host.parts.driver.drivers().covers(machine.settings.needs()) {
            drop(moved());
            return Err(RouteError::Full);
        }
        self.take_slot(needs_slot).inspect_err(|_| drop(moved()))?;
        if !local.lease.is_live() {
            return Err(lapsed());
        }

        let (owner, saved) = (Some(local.lease.incarnation().clone()), machine.saved.usable());
        let read_ahead = self.read_ahead_for(message, &machine.settings, &saved);
        let state = State::Machine(Box::new(Machine { owner, saved, ..machine.clone() }));
        let claimed = log.take_over(vacancy, state, self.class_for(message)).await;
        if let Ok(writer) = &claimed {
            (self.read_ahead, self.is_damaged) = (read_ahead, is_damaged);
            local.host.delete_queue.discard(garbage(log.name(), writer.last(), &tail.objects));
            let how = if machine.owner.is_some() { "rescue" } else { "move" };
            metrics::counter!("roost_takeovers_total", "by" => how).increment(1);
            tracing::info!(machine = %self.name, epoch = %writer.last().epoch, how, "took over");
        }
        Ok(claimed)
    }

    /// Begins to read what a waiting request's wake will need, beside the claim and not after it.
    /// This only fills the cache, so it needs no right to the machine. But the claim may be refused,
    /// and so it is not done when the bucket is short of room.
    fn read_ahead_for(
        &self,
        message: &Message,
        settings: &Settings,
        saved: &Snapshot,
    ) -> Option<Spaces> {
        let local = &self.local;
        let wakes = matches!(message, Message::Request { .. });
        (wakes && local.host.parts.bucket.limiter().has_headroom(Work::Takeover)).then(|| {
            let spaces = Spaces::open(local, settings, saved);
            local.env.spawn(spaces.clone().prefetch());
            spaces
        })
    }

    async fn create(
        &mut self,
        log: &Log,
        Offer { create, since }: &Offer,
        terms: &Terms,
    ) -> Result<Arrival, RouteError> {
        if self.local.machines.is_on_probation() {
            // Not `Full`: it has room, and will soon be allowed to use it.
            return Err(RouteError::Moved(None));
        }
        let has_slot = self.take_slot(true);
        // Most names are new. Nothing but an intent record is written if that guess is wrong.
        let mut is_guessing = has_slot.is_ok()
            && create.settings.volume.is_none()
            && create.life.is_none()
            && self.local.gossip().get(log.name()).is_none();
        let mut volume_refusal = None;
        for _ in 0..CLAIM_ATTEMPTS {
            let tail = match std::mem::take(&mut is_guessing) {
                true => None,
                false => log.tail_near(*since, Class::Waiting).await?,
            };
            let last = tail.as_ref().map(|tail| &tail.record);
            if let Some(last) = last.filter(|last| last.machine().is_some()) {
                self.local.replica.observe(log.name(), last);
                return answer_repeated_create(self, last, create).map(Arrival::Repeated);
            }
            if let Some(tail) = &tail
                && log.has_tombstone_of(create.call, tail, *since).await?
            {
                let why = format!("{} was created, and has been deleted since", log.name());
                return Err(RouteError::Failed(Code::Interrupted.because(why)));
            }
            Record::next_life(last).check(create.life)?;
            volume_refusal.take().map_or(has_slot.clone(), Err)?;
            match self.give_birth(log, last, create, terms).await {
                Ok(Ok(arrival)) => return Ok(arrival),
                Ok(Err(Fenced)) => {}
                // The volume may have gone to an earlier copy of this very request.
                Err(RouteError::Failed(error)) if error.code == Code::VolumeAttached => {
                    volume_refusal = Some(RouteError::Failed(error));
                }
                Err(route_error) => return Err(route_error),
            }
        }
        Err(RouteError::Later(Code::Unavailable.because(format!("{} is contended", log.name()))))
    }

    /// Writes all that must exist before a birth, and then the birth.
    async fn give_birth(
        &self,
        log: &Log,
        last: Option<&Record>,
        create: &Create,
        terms: &Terms,
    ) -> Result<Result<Arrival, Fenced>, RouteError> {
        let (local, class) = (&self.local, Class::Waiting);
        let position = last.map(Record::next).unwrap_or_default();
        let birth = Birth::attempt(position, create.call, local.env.random());
        let Life(epoch) = Record::next_life(last);

        let intent = Intent { log: log.name().clone(), position };
        let marked = async { Ok(local.fence.write_intent(&intent, class).await?) };
        let pinned = async {
            match &create.forked {
                Some(fork) if !local.fence.pin(&fork.origin, &self.name, birth, class).await? => {
                    Err(RouteError::Failed(
                        Code::Unavailable.because("the parent changed during the fork"),
                    ))
                }
                _ => Ok(()),
            }
        };
        futures::try_join!(marked, pinned)?;
        let mut volume = None;
        if let Some(name) = &create.settings.volume {
            let holder = Holder { machine: self.name.clone(), birth };
            volume = Some(Box::new(local.reserve_volume(name, holder, epoch).await?));
        }
        // On every attempt: once the caller has given up it may create the machine elsewhere, and
        // delete it again. A birth aimed before then can only find its position taken.
        if !local.lease.is_live() {
            return Err(lapsed());
        }
        let now = local.env.now();
        if now >= terms.deadline || !terms.begin(now) {
            return Err(RouteError::Failed(Code::Unavailable.because("the bucket was too slow")));
        }

        let owner = local.lease.incarnation().clone();
        let machine = Machine {
            birth,
            receipt: Receipt {
                request: create.request,
                epoch,
                host: owner.host.clone(),
                parent_epoch: create.forked.as_ref().map(|fork| fork.parent_epoch),
            },
            owner: Some(owner),
            settings: create.settings.clone(),
            profile: create.profile.clone(),
            saved: create.forked.as_ref().map(|fork| fork.snapshot.clone()).unwrap_or_default(),
            checkpoints: Vec::new(),
            shares: Vec::new(),
            origin: create.forked.as_ref().map(|fork| fork.origin.clone()),
        };
        let claimed = log.claim(last, epoch, State::Machine(Box::new(machine)), class).await;
        Ok(claimed.map(|machine| Arrival::Claimed { machine, volume, wakes: false }))
    }
}

fn lapsed() -> RouteError {
    RouteError::Later(Code::Unavailable.because("the new host's lease has lapsed"))
}

/// The first answer again if `create` is what made the machine in `record`, or else a refusal.
pub(super) fn answer_repeated_create(
    context: &ActorContext,
    record: &Record,
    create: &Create,
) -> Result<Report, RouteError> {
    if let Some(machine) = record.machine() {
        machine.life().check(create.life)?;
    }
    match record.machine() {
        Some(Machine { receipt, birth, .. }) if receipt.request == create.request => {
            let created = Detail::Created { receipt: receipt.clone(), call: birth.call() };
            Ok(context.notice.report(&context.name, record, created))
        }
        _ => Err(RouteError::Failed(crate::replica::name_taken(&LogName::machine(&context.name)))),
    }
}
