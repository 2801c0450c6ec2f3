//! Taking over a machine that has no owner, or whose owner's lease has ended.

use futures::future::join3;
use roost_fence::FenceError;
use roost_fence::gc::garbage;
use roost_fence::index::Intent;
use roost_fence::log::{Fenced, Log, Tail, Writer};
use roost_fence::record::{Machine, Record, Snapshot, State};
use roost_store::{Class, Work};
use roost_types::tuning::{REQUEST_DEADLINE, SHORT_PAUSE};
use roost_types::{
    Code, Epoch, EventKind, Incarnation, IncarnationId, Instant, LogName, Name, Row, Task, WentBack,
};

use super::context::{ActorContext, lapsed};
use super::disks::Spaces;
use super::log_writer::keep_running;
use super::message::{Envelope, Message};
use super::table::Slot;
use super::{sealed, superseded};
use crate::absences::host_is_away;
use crate::admission::refuse_start;
use crate::calls::{Answer, Call, Command, Detail, RouteError};
use crate::cpu::{Class as JobClass, Cost, Job, takeover_deadline};
use crate::tuning::admission::MAX_TAKEOVER_PERMIT_TIME;
use crate::tuning::api::LONGEST_UPLOAD;
use crate::tuning::background::MIN_BORROWED_BYTES;

/// What a successful takeover gives its actor.
pub(super) struct Takeover {
    pub machine: Writer,
    /// The machine's slot, unless the actor had one already.
    pub slot: Option<Slot>,
    /// The machine's spaces, if they are being prefetched for its first wake.
    pub prefetched: Option<Spaces>,
    /// Whether the machine lacks part of its saved state.
    pub is_damaged: bool,
    /// Whether it was another host's when that host's lease ended.
    pub is_rescued: bool,
    /// The epoch of an awaited guest, if nobody has seen anything of a later one.
    pub unseen_since: Option<Epoch>,
    /// The owner that it was taken from, if that may return with its guest.
    pub away: Option<IncarnationId>,
}

impl ActorContext {
    /// Has a live owner release the machine, once there is a slot for it here.
    ///
    /// If its guest is to go on running, returns the epoch that follows the release.
    pub(super) async fn request_release(
        &mut self,
        from: &Incarnation,
        even_if_awake: bool,
        envelope: &Envelope,
    ) -> Result<Option<Epoch>, RouteError> {
        let (mut deadline, asked) = (envelope.deadline, envelope.preconditions);
        self.take_slot(true)?;
        let _moving = self.machines.moves.under_way.token();
        let (env, began) = (&self.machines.env, self.machines.env.now());
        let report = loop {
            let (name, command) = (self.name.clone(), Command::Release { even_if_awake });
            let (if_epoch, life) = (asked.only, asked.life);
            let call = Call::Command { name, command, if_epoch, life, attempt: None };
            match self.machines.detector().call(from, call, deadline).await? {
                Answer::Report(report) => break report,
                // The release goes on, and only its answer says whether to wake the machine.
                Answer::Working if env.now() - began < LONGEST_UPLOAD => {
                    deadline = env.now() + REQUEST_DEADLINE;
                }
                _ => return Ok(None),
            }
        };
        if asked.only.is_some() {
            envelope.begin(began);
        }
        self.machines.gossip().learn(report.row);
        Ok(matches!(report.detail, Detail::WakeIt).then(|| report.epoch.next()))
    }

    /// Waits until this host's CPU has time for the takeover, if the machine's host is lost.
    async fn await_cpu_for_takeover(&self, log: &Log, deadline: Instant) {
        let (machines, gossip) = (&self.machines, self.machines.gossip());
        let owner = gossip.get(log.name()).and_then(|row| row.machine()?.owner);
        let Some(owner) = owner.filter(|&owner| gossip.has_ended(owner)) else { return };
        let call = machines.host.parts.bucket.limiter().call_latency();
        let by = takeover_deadline(machines.env.now(), gossip.missed_at(owner), deadline, call);
        drop(machines.host.cpu.admit(Job::new(JobClass::Takeover, Cost::Calls, by)).await);
    }

    pub(super) async fn take_over_when_admitted(
        &self,
        log: &Log,
        message: &Message,
        needs_slot: bool,
    ) -> Result<Result<Takeover, Fenced>, RouteError> {
        let Message::Request { access, .. } = message else {
            return self.take_over(log, message, needs_slot).await;
        };
        let machines = self.machines.clone();
        let turn = self.await_cpu_for_takeover(log, access.deadline);
        let admitted =
            machines.host.parts.bucket.limiter().admit_after(turn, Work::Takeover, 1).await;
        let permit = admitted.map_err(|why| RouteError::Failed(Code::Overloaded.because(why)))?;
        let mut taking = std::pin::pin!(self.take_over(log, message, needs_slot));
        let in_time = machines.env.timeout(MAX_TAKEOVER_PERMIT_TIME, &mut taking).await;
        drop(permit);
        match in_time {
            Ok(taken) => taken,
            Err(_) => taking.await,
        }
    }

    /// Claims the machine if nobody may be answering for it.
    async fn take_over(
        &self,
        log: &Log,
        message: &Message,
        needs_slot: bool,
    ) -> Result<Result<Takeover, Fenced>, RouteError> {
        let machines = self.machines.clone();
        let known = machines.gossip().get(log.name());
        let hint = known.as_ref().and_then(|row| row.machine()?.settings.volume.clone());
        // The replica usually names the owner and the volume, so those can be read beside the log.
        let read_volume = |class| self.read_volume(message, hint.as_ref(), class);
        let read_tail = |class| log.tail_as_in(known.as_ref(), class);
        let read = |class| join3(read_tail(class), self.read_lease(log, class), read_volume(class));
        let (tail, (), volume) = Box::pin(self.read_for(message, read)).await;
        let tail = tail?.ok_or(RouteError::Moved(None))?;
        let last = &tail.record;
        let moved = || RouteError::Moved(Some(machines.replica.observe(log.name(), last)));
        let machine = last.machine().ok_or_else(moved)?;
        let ahead = known.filter(|row| row.stamp > last.stamp);
        if let Err(fenced) = Box::pin(self.check_row(log, last, ahead.as_ref())).await? {
            return Ok(Err(fenced));
        }
        let vacancy = |class| machines.fence.vacancy(last, &self.lease, class);
        let vacancy = self.read_for(message, vacancy).await?.ok_or_else(moved)?;
        if let Some(owner) =
            machine.owner.as_ref().filter(|owner| owner.id != self.lease.incarnation().id)
        {
            machines.gossip().announce_ended(owner.id);
            // The claim would begin an epoch in which the command could only be sent back.
            if let Message::Command { envelope, .. } = message
                && envelope.preconditions.last.is_some_and(|it| it <= last.epoch)
            {
                return Err(moved());
            }
        }
        self.check_before_claim(message, machine, last.epoch)
            .await
            .inspect_err(|_| drop(moved()))?;
        let hinted = (hint == machine.settings.volume).then_some(volume);
        if let Err(fenced) = Box::pin(self.check_end(log, last, message, hinted)).await? {
            return Ok(Err(fenced));
        }
        let saved = machine.saved.usable();
        let is_damaged = self.check_packs(log, &tail, &saved, message).await?;
        let slot = self.slot_for(machine, needs_slot).inspect_err(|_| drop(moved()))?;
        Box::pin(self.check_can_serve(message, machine)).await.inspect_err(|_| drop(moved()))?;
        if !self.lease.is_live() {
            return Err(lapsed());
        }
        if let Some(row) = ahead
            && Box::pin(log.pad_machine_past(&vacancy, row.stamp, Class::Waiting)).await?.is_err()
        {
            return Ok(Err(Fenced));
        }

        if saved.memory.live_bytes() >= MIN_BORROWED_BYTES {
            machines.host.homes.lenders.note_takeover(&self.name, machine.owner.is_none());
        }
        let (prefetched, _awaiting_headroom) = self.prefetch_for(message, machine, &saved).unzip();
        let may_have_lost = self.may_have_lost_state(machine).await?;
        let awaits_guest = self.awaits_guest(machine);
        let state = self.claimed_state(last, machine, saved, may_have_lost, awaits_guest);
        // A claim cannot be dropped and made again, and requests may come to wait for it.
        let claimed = log.take_over(vacancy, state, Class::Waiting).await;
        if let Ok(writer) = &claimed {
            machines.host.delete_queue.discard(garbage(log.name(), writer.last(), &tail.objects));
            // More packs of a commit that was cut short may have landed since the listing.
            if tail.objects.iter().any(|it| it.position == last.next()) {
                let position = machine.birth.position;
                machines.fence.sweep_later(Intent { log: log.name().clone(), position });
            }
            self.tell_of_takeover(last, writer.last(), may_have_lost);
        }
        let (is_rescued, away) = self.last_host_of(machine, awaits_guest);
        // Only a release has this field.
        let unseen_since = awaits_guest.then_some(last.epoch).or(machine.unseen_since);
        let Ok(machine) = claimed else { return Ok(Err(Fenced)) };
        Ok(Ok(Takeover { machine, slot, prefetched, is_damaged, is_rescued, unseen_since, away }))
    }

    /// Whether a vacant `machine` was another host's, and its owner if the claim `awaits_guest` of that.
    fn last_host_of(&self, machine: &Machine, awaits_guest: bool) -> (bool, Option<IncarnationId>) {
        let owner = machine.owner.as_ref();
        let is_another = owner.is_some_and(|it| it.host != self.lease.incarnation().host);
        (is_another, owner.filter(|_| awaits_guest).map(|it| it.id))
    }

    /// Takes a slot for `machine`, unless the actor has one.
    fn slot_for(&self, machine: &Machine, is_needed: bool) -> Result<Option<Slot>, RouteError> {
        let drivers = self.machines.host.parts.driver.drivers();
        if is_needed && !drivers.covers(machine.settings.needs()) {
            return Err(RouteError::Full);
        }
        self.slot.is_none().then(|| Slot::take(&self.machines, is_needed)).transpose()
    }

    /// Refuses a machine whose `saved` state lacks a pack. A restore and a delete have no use for that
    /// state, and are the ways out, so for them this only says whether it does.
    async fn check_packs(
        &self,
        log: &Log,
        tail: &Tail,
        saved: &Snapshot,
        message: &Message,
    ) -> Result<bool, FenceError> {
        let replaces_state =
            matches!(message.command(), Some(Command::Delete | Command::Restore { .. }));
        match self.read_for(message, |class| log.check_packs(tail, saved.packs(), class)).await {
            Err(error) if error.is_damage() && replaces_state => Ok(true),
            checked => checked.map(|()| false),
        }
    }

    fn tell_of_takeover(&self, last: &Record, claim: &Record, may_have_lost: bool) {
        self.status.update(|it| it.suspended_in = last.is_suspended().then_some(claim.epoch));
        let had_owner = last.machine().is_some_and(|it| it.owner.is_some());
        let how = if had_owner { "rescue" } else { "move" };
        metrics::counter!("roost_takeovers_total", "by" => how).increment(1);
        tracing::info!(machine = %self.name, epoch = %claim.epoch, how, "took over");
        let kind = if may_have_lost { EventKind::FailedOver } else { EventKind::Moved };
        self.machines.host.events.record(kind, &self.name, claim);
    }

    /// What this host's claim says of `machine`, which is in its `last` entry.
    fn claimed_state(
        &self,
        last: &Record,
        machine: &Machine,
        saved: Snapshot,
        may_have_lost: bool,
        awaits_guest: bool,
    ) -> State {
        let now_unix_ms = self.machines.host.parts.bucket.unix_time_ms();
        let here = self.lease.incarnation();
        let mut taken = Box::new(Machine {
            owner: Some(here.clone()),
            saved,
            held: Vec::new(),
            unseen_since: None,
            heir: None,
            suspended_in: None,
            unbroken: last.unbroken_into_next().filter(|_| !may_have_lost),
            ..machine.clone()
        });
        superseded::stop_awaiting(&mut taken, now_unix_ms);
        if awaits_guest {
            superseded::await_guest(&mut taken, machine, last.epoch, now_unix_ms);
        }
        let wake = self.machines.fence.wakes().after(&self.name, last);
        wake.inspect(|it| keep_running(&mut taken, it.drops_timeout));
        if machine.owner.is_none() {
            taken.begin_clock(&here.host, now_unix_ms);
        }
        if sealed::is_sealed(machine) {
            sealed::seal(&mut taken);
        } else if may_have_lost {
            taken.went_back = Some(WentBack::at(now_unix_ms));
        }
        State::Machine(taken)
    }

    /// Whether the last owner of a vacant `machine` may yet return with a guest. This goes by the end of its
    /// lease, which has been read already, and so holds no takeover up.
    fn awaits_guest(&self, machine: &Machine) -> bool {
        let fence = &self.machines.fence;
        let may_have_one = |owner: &Incarnation| {
            owner.address != self.lease.incarnation().address
                && fence.seen_end(owner.id).is_none_or(|it| !it.is_handed_over() && !it.is_last())
        };
        !sealed::is_sealed(machine) && machine.owner.as_ref().is_some_and(may_have_one)
    }

    /// Whether the last owner of a vacant `machine` may have had more of it than the bucket has. A
    /// warm wake writes nothing, so that may be so even if it was asleep at its last commit.
    async fn may_have_lost_state(&self, machine: &Machine) -> Result<bool, RouteError> {
        let Some(owner) = &machine.owner else { return Ok(false) };
        if owner.id == self.lease.incarnation().id {
            return Ok(true);
        }
        let end = self.machines.fence.lease_end(owner.id, Class::Waiting).await?;
        Ok(end.is_none_or(|end| end.tells_of_a_crash()))
    }

    /// Sends the call to the live owner, if there is one, in a row that is `ahead` of its log. The
    /// entry that made it the owner has been lost, so no claim would fence it. Otherwise this
    /// refuses a machine that the row shows to be damaged.
    async fn check_row(
        &self,
        log: &Log,
        last: &Record,
        ahead: Option<&Row>,
    ) -> Result<Result<(), Fenced>, RouteError> {
        let Some(row) = ahead else { return Ok(Ok(())) };
        let owner = row.machine().and_then(|machine| machine.owner);
        if let Some(owner) = owner.filter(|&owner| owner != self.lease.incarnation().id)
            && self.machines.fence.lease_end(owner, Class::Waiting).await?.is_none()
        {
            return Err(RouteError::Moved(Some(row.clone())));
        }
        Ok(log.check_reaches(last, row, Class::Waiting).await?)
    }

    /// Reads the lease of the owner that the replica names, if that is said to have ended.
    async fn read_lease(&self, log: &Log, class: Class) {
        let gossip = self.machines.gossip();
        let owner = gossip.get(log.name()).and_then(|row| row.machine()?.owner);
        if let Some(owner) = owner.filter(|&owner| gossip.has_ended(owner)) {
            let _ = self.machines.fence.lease_end(owner, class).await;
        }
    }

    /// A recent entry of the log of `volume`. A delete needs none, since it is the way out of any loss.
    async fn read_volume(
        &self,
        message: &Message,
        volume: Option<&Name>,
        class: Class,
    ) -> Result<Option<Record>, FenceError> {
        match (volume, message) {
            (None, _) | (_, Message::Command { command: Command::Delete, .. }) => Ok(None),
            (Some(name), _) => {
                self.machines.fence.log(LogName::volume(name)).recent_entry(class).await
            }
        }
    }

    /// Refuses a machine that its intent record or its volume shows to have lost its end, unless it is
    /// to be deleted. The volume may have been `read` already.
    async fn check_end(
        &self,
        log: &Log,
        last: &Record,
        message: &Message,
        read: Option<Result<Option<Record>, FenceError>>,
    ) -> Result<Result<(), Fenced>, FenceError> {
        if !matches!(message, Message::Command { command: Command::Delete, .. })
            && log.check_reaches_first_owner(last, Class::Waiting).await?.is_err()
        {
            return Ok(Err(Fenced));
        }
        let name = last.machine().and_then(|machine| machine.settings.volume.as_ref());
        let volume = match read {
            Some(read) => read?,
            None => self.read_for(message, |class| self.read_volume(message, name, class)).await?,
        };
        let Some(volume) = volume else { return Ok(Ok(())) };
        log.check_reaches_volume(last, &volume, Class::Waiting).await
    }

    /// The owner checks too, but a refused caller must not make the machine move. Its last host may
    /// only have been stopped, and would lose the guest.
    async fn check_before_claim(
        &self,
        message: &Message,
        machine: &Machine,
        epoch: Epoch,
    ) -> Result<(), RouteError> {
        let name = &self.name;
        // This host's own held requests must not bring back a machine that its heir is about to claim.
        let is_handed_on = self.machines.handed_on.get(name, self.machines.env.now()).is_some();
        let is_anothers = machine.heir.is_some_and(|it| it != self.lease.incarnation().id);
        if is_handed_on && is_anothers && machine.owner.is_none() {
            return Err(RouteError::Moved(None));
        }
        sealed::check(message, name, machine)?;
        message.check(name, machine, epoch)?;
        if !Self::cannot_wait(message, machine) && self.may_lose_guest(machine).await {
            return Err(RouteError::Failed(host_is_away(name)));
        }
        Ok(())
    }

    /// The same for the refusals that come from this host's state, which is looked at last.
    async fn check_can_serve(
        &self,
        message: &Message,
        machine: &Machine,
    ) -> Result<(), RouteError> {
        let (now, memory) = (self.machines.env.now(), &self.machines.guest_memory);
        // A later call would have to make the same reads again, and could be late in its turn.
        let is_wanted = |it: &Message| !it.is_late(now) && Self::cannot_wait(it, machine);
        let is_late = message.is_late(now) && !self.mailbox.has(is_wanted);
        let lacks_memory = message.starts_guest() && !memory.has_room_for(&machine.settings);
        if !((is_late || lacks_memory) && self.may_lose_guest(machine).await) {
            return Ok(());
        }
        Err(RouteError::Failed(if is_late { host_is_away(&self.name) } else { refuse_start() }))
    }

    /// Whether a claim could cost the last owner of `machine` its guest.
    async fn may_lose_guest(&self, machine: &Machine) -> bool {
        let Some(owner) = &machine.owner else { return false };
        Box::pin(self.machines.host.absences.may_return(owner)).await
    }

    /// Whether `message` takes `machine` even from a host that may return.
    fn cannot_wait(message: &Message, machine: &Machine) -> bool {
        match message.command() {
            // The claim would begin a new epoch, in which a call that names this one could only be refused.
            _ if message.only_epoch(machine).is_some() => false,
            _ if message.repeats_checkpoint(machine) => false,
            // To refuse an extension could cost the whole machine, and not only its guest.
            Some(Command::SetTimeout(_)) => machine.profile.timeout_unix_ms.is_some(),
            // A snapshot has no guest to lose.
            Some(command) => command.needs_guest() || sealed::is_sealed(machine),
            // Even one that names this epoch does, since its client learns of the failover from the refusal.
            None => true,
        }
    }

    /// Prefetches what the wake that follows will need, while the claim is being written. This
    /// only fills the cache, so it needs no right to the machine. The claim may be refused, so a
    /// bucket with no headroom is spared these reads. They begin once it has some, unless the task has
    /// been dropped by then.
    fn prefetch_for(
        &self,
        message: &Message,
        machine: &Machine,
        saved: &Snapshot,
    ) -> Option<(Spaces, Task)> {
        let (machines, settings) = (&self.machines, &machine.settings);
        let is_request = |it: &Message| matches!(it, Message::Request { .. });
        let is_move = matches!(message.command(), Some(Command::Take { from: Some(_), .. }));
        let wakes = is_request(message)
            || is_move && (machine.keeps_running || self.mailbox.has(is_request));
        wakes.then(|| {
            let spaces = Spaces::open(&machines.services, &self.name, settings, saved);
            let (env, limiter) =
                (machines.env.clone(), machines.host.parts.bucket.limiter().clone());
            let prefetch = spaces.clone().prefetch();
            let awaiting_headroom = machines.env.spawn_owned(async move {
                while !limiter.has_headroom(Work::Takeover) {
                    env.sleep(SHORT_PAUSE).await;
                }
                env.spawn(prefetch);
            });
            (spaces, awaiting_headroom)
        })
    }
}
