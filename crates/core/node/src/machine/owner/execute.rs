//! What an owner does for each command.

use std::ops::ControlFlow::{Break, Continue};

use roost_types::tuning::{REQUEST_DEADLINE, SHORT_PAUSE};
use roost_types::{Code, Instant, LogName};

use super::capture::Uncaptured;
use super::reasons::Found;
use super::roll_back::Loss;
use super::{Guest, Owner, Step, machine_of};
use crate::calls::{Command, Detail, Force, ForkCleanup, Priority, Report, RouteError, Timeout};
use crate::gc::collect_deleted;
use crate::machine::context::answer_repeated_create;
use crate::machine::log_writer::{self, Contents, Edit, Reply};
use crate::machine::message::{Envelope, Message};
use crate::machine::phase::{End, EndStep, Next, Phase, SaveFor, WakeFor};
use crate::machine::shares::check_has_volume;
use crate::tuning::machine::KILL_RETRY_PAUSE;
use crate::tuning::routing::NETWORK_DELAY;

/// Sends back a restore that came before this host had its machine or its checkpoint. Its checkpoint
/// is read back when it comes again.
const UNCHECKED: RouteError = RouteError::Moved(None);

impl Owner<'_> {
    pub(super) async fn execute(
        &mut self,
        command: Command,
        envelope: Envelope,
        reply: Reply<Report>,
    ) -> Step {
        if let Err(refusal) = self.prepare_for(&command, &envelope).await {
            return answer(reply, Err(refusal));
        }
        if let Some(end) = End::of(&command) {
            return self.end_guest(end, command, envelope, reply).await;
        }
        if let Err(refusal) = self.accept(&command, &envelope) {
            return answer(reply, Err(refusal));
        }
        let (by, call) = (envelope.deadline - NETWORK_DELAY, envelope.preconditions.call);
        let edit = match command {
            Command::Create(offer) => {
                let record = self.record();
                return answer(reply, answer_repeated_create(self.context, &record, &offer.create));
            }
            Command::Take { .. } => return answer(reply, Ok(self.report())),
            Command::KeepSuperseded { from, guest } => {
                return self.keep_superseded(from, *guest, by, reply).await;
            }
            Command::Expire => self.drop_expired(),
            Command::AwaitSuperseded { birth, epoch } => self.await_longer(birth, epoch),
            Command::Wake => return self.wake_for_call(reply).await,
            Command::Release { .. } => return self.release_for(&command, by, reply).await,
            Command::Restore { .. } | Command::Delete | Command::Reboot => {
                unreachable!("it ends the guest")
            }
            Command::Kill => {
                if self.gate().is_some() {
                    self.recover(Loss::Killed).await?;
                }
                Edit::None
            }
            Command::Suspend | Command::Pause => {
                match self.sleep(suspend_for(&command, call), by).await {
                    // No client wanted that, and the host may yet keep the machine.
                    Ok(()) if call.is_none() => Edit::None,
                    Ok(()) => self.stay_asleep(matches!(command, Command::Pause)),
                    Err(why) => return self.fail_to_save(why, reply).await,
                }
            }
            Command::Flush => return self.flush(call, by, reply).await,
            Command::Checkpoint { ref id } if !self.keeps_checkpoint(id) => {
                return self.snapshot(command, call, by, reply).await;
            }
            Command::Share { checkpoint: None } | Command::ShareWithVolume { .. } => {
                return self.snapshot(command, call, by, reply).await;
            }
            Command::Checkpoint { id } => Edit::Checkpoint(id),
            Command::Share { checkpoint } => Edit::Share(checkpoint),
            // Every change that has been acknowledged is in the record, so no commit is waited for.
            Command::ListCheckpoints => return answer(reply, Ok(self.report_checkpoints())),
            Command::DropCheckpoint { id } => Edit::DropCheckpoint(id),
            Command::ForkCleanup(ForkCleanup::OfVolume(birth, step)) => {
                self.clean_up_volume(birth, *step, reply);
                return Continue(());
            }
            Command::ForkCleanup(step) => Edit::ForkCleanup(step),
            Command::SetTimeout(timeout) => match self.wake_for_timeout(timeout).await {
                Ok(()) => self.set_timeout(timeout),
                Err(refusal) => return answer(reply, Err(refusal)),
            },
            Command::Update(update) => self.edit_for(update),
            Command::SetService(command) => Edit::Service(command),
            Command::AcceptGoingBack { at_unix_ms } => Edit::AcceptGoingBack(at_unix_ms),
        };
        self.settle();
        self.log_writer.submit(Contents::None, edit, Some(reply));
        Continue(())
    }

    fn report_checkpoints(&self) -> Report {
        let detail = Detail::Checkpoints(log_writer::checkpoints_of(machine_of(&self.record())));
        Report { detail, ..self.report() }
    }

    /// Sees to the volume and the sync that `command` needs before it can begin.
    async fn prepare_for(
        &mut self,
        command: &Command,
        envelope: &Envelope,
    ) -> Result<(), RouteError> {
        self.fence_volume_for(command, envelope).await?;
        self.hold_volume_for(command, envelope).await?;
        self.wake_to_sync(command, envelope).await
    }

    fn edit_for(&mut self, update: Box<roost_types::Update>) -> Edit {
        // The mark goes first, so that a crash after the answer finds it.
        if update.idle_timeout_ms == Some(0) {
            self.mark();
        }
        let has_guest = !matches!(self.guest, super::Guest::Gone(None));
        let guest_mib = if has_guest { self.spaces.shape.memory_mib } else { 0 };
        Edit::Update(log_writer::Updating { update, guest_mib }.into())
    }

    /// Refuses a restore, a delete or a reboot before it troubles the guest.
    async fn check_ending(&self, command: &Command, envelope: &Envelope) -> Result<(), RouteError> {
        self.validate(command, envelope)?;
        if let Command::Restore { id } = command {
            // The guest is about to be killed, so earlier commands on checkpoints must be done.
            // A restore that has preempted other work found none under way. It can no longer be
            // refused as late, so it must not leave the guest answering while it waits.
            if !envelope.has_begun() {
                // The machine neither wakes nor flushes meanwhile, so this ends once its caller
                // has stopped waiting.
                let (env, by) = (&self.env, envelope.deadline + SHORT_PAUSE);
                let earlier_commits = env.timeout_at(by, self.log_writer.commit(Edit::None));
                let phase = Phase::Ending(End::Restore(id.clone()), EndStep::AwaitingCommits);
                if self.step(phase, earlier_commits).await?.is_err() {
                    return Err(self.busy_for_too_long());
                }
            }
            log_writer::checkpoint(machine_of(&self.record()), id).map_err(RouteError::Failed)?;
            if !envelope.is_checked {
                return Err(UNCHECKED);
            }
        }
        Ok(())
    }

    /// Whether a command can be carried out as things stand.
    pub(super) fn validate(
        &self,
        command: &Command,
        envelope: &Envelope,
    ) -> Result<(), RouteError> {
        let refuse = |code: Code, why: String| Err(RouteError::Failed(code.because(why)));
        let (name, epoch) = (&self.context.name, self.ownership.epoch());
        if envelope.incarnation != self.context.lease.incarnation().id {
            return Err(self.unclaimed());
        }
        envelope.preconditions.check_caller(self.ownership.life, &self.ownership.profile)?;
        if envelope.preconditions.last.is_some_and(|last| epoch > last) {
            return Err(RouteError::Moved(Some(self.report().row)));
        }
        // A repeat gets the first answer again, whatever has become of the epoch since.
        let is_repeat = matches!(command, Command::Checkpoint { id } if self.keeps_checkpoint(id));
        if !is_repeat && envelope.only_epoch(command).is_some_and(|expected| expected != epoch) {
            return refuse(Code::EpochMismatch, format!("machine {name} is in epoch {epoch}"));
        }
        if self.context.status.commits.is_full()
            && command.priority() < Priority::Reboot
            && !envelope.has_begun()
        {
            return refuse(Code::Overloaded, format!("machine {name} has too much to commit"));
        }
        match command {
            Command::Release { even_if_awake: false }
                if !self.status().is_asleep() || self.status().is_in_use() =>
            {
                refuse(Code::Unavailable, format!("machine {name} is in use"))
            }
            // An extension is let through, since it wakes the sandbox first.
            Command::SetTimeout(Timeout::In(_)) if self.is_kept_until_killed() => {
                let why = "is paused, and a timeout would destroy it; connect to it first";
                refuse(Code::Unprocessable, format!("sandbox {name} {why}"))
            }
            Command::Restore { id } if !envelope.is_checked && self.keeps_checkpoint(id) => {
                Err(UNCHECKED)
            }
            Command::ShareWithVolume { .. } => {
                check_has_volume(machine_of(&self.record()), name).map_err(RouteError::Failed)
            }
            _ => Ok(()),
        }
    }

    /// Whether it is a paused sandbox that only the lack of a timeout keeps from being deleted.
    fn is_kept_until_killed(&self) -> bool {
        // Its status says that it is awake until the pause has been committed.
        let is_running = matches!(self.guest, Guest::Running(_));
        self.timer.is_disarmed() && !is_running && self.wake_at.is_none()
    }

    /// Marks a valid command as begun, unless its caller has been told that it had no effect.
    pub(super) fn accept(&self, command: &Command, envelope: &Envelope) -> Result<(), RouteError> {
        self.validate(command, envelope)?;
        if !envelope.begin(self.env.now()) {
            return Err(self.busy_for_too_long());
        }
        if command.shows_machine(envelope.preconditions.call) {
            self.context.exposure.show();
        }
        Ok(())
    }

    /// The same for a command that would cut other work short, so that one which is sure to be refused
    /// does not. It is not begun if it has first to wait for a sync, or for the machine's second claim.
    pub(super) fn accept_to_preempt(&self, message: &Message) -> Result<(), RouteError> {
        let Message::Command { command, envelope, .. } = message else { return Ok(()) };
        match self.needs_last_sync(command, envelope.preconditions.force) {
            _ if !self.context.is_claimed() => Ok(()),
            true => self.validate(command, envelope),
            false => self.accept(command, envelope),
        }
    }

    fn busy_for_too_long(&self) -> RouteError {
        let why = format!("machine {} was busy for too long", self.context.name);
        RouteError::Failed(Code::Unavailable.because(why))
    }

    /// Notes that a client wants the machine asleep, and perhaps with no timeout.
    fn stay_asleep(&mut self, drops_timeout: bool) -> Edit {
        self.context.status.update(|it| it.suspended_in = Some(self.ownership.epoch()));
        self.wake_at = None;
        self.dismiss_alarms();
        if drops_timeout {
            self.timer.change(&self.context.machines, Timeout::Never);
            self.timeout_dropped_at = Some(self.env.now());
        }
        Edit::StayAsleep { drops_timeout }
    }

    /// Wakes a paused sandbox that an extension would otherwise destroy in its sleep. One command
    /// does both, so that neither a pause nor the loss of its caller can come between them.
    async fn wake_for_timeout(&mut self, timeout: Timeout) -> Result<(), RouteError> {
        if matches!(timeout, Timeout::InAtLeast(_)) && self.is_kept_until_killed() {
            // This is boxed to keep a sleeping machine's task small.
            Box::pin(self.wake(WakeFor::Client)).await?.touch();
        }
        Ok(())
    }

    /// Applies a new timeout at once, so that the old one cannot fire while the new one is
    /// committed.
    fn set_timeout(&mut self, timeout: Timeout) -> Edit {
        let unix_ms = self.timer.change(&self.context.machines, timeout);
        if let Guest::Running(run) = &mut self.guest {
            run.tick_at = self.env.now();
        }
        if self.is_never_idle() {
            self.mark();
        }
        Edit::Timeout(unix_ms)
    }

    /// Carries out a change of the timeout in the middle of other work.
    pub(super) fn set_timeout_beside(&self, message: Message) {
        let (command, envelope, reply) = message.into_command();
        let Command::SetTimeout(timeout) = command else { unreachable!("it sets a timeout") };
        if let Err(refusal) = self.accept(&command, &envelope) {
            return drop(reply.send(Err(refusal)));
        }
        let unix_ms = self.timer.change(&self.context.machines, timeout);
        self.log_writer.submit(Contents::None, Edit::Timeout(unix_ms), Some(reply));
    }

    /// Carries out a restore, a delete or a reboot.
    async fn end_guest(
        &mut self,
        end: End,
        command: Command,
        envelope: Envelope,
        reply: Reply<Report>,
    ) -> Step {
        if let Err(refusal) = self.check_ending(&command, &envelope).await {
            return answer(reply, Err(refusal));
        }
        let Some(reply) = self.begin_after_last_sync(&end, &command, envelope, reply).await else {
            return Continue(());
        };
        match end {
            End::Restore(id) => {
                let restored = self.roll_back(Contents::None, Edit::RollBack(Some(id))).await;
                let step = if restored.is_ok() { Continue(()) } else { Break(()) };
                drop(reply.send(restored));
                step
            }
            End::Delete => self.delete(reply).await,
            End::Reboot => self.reboot(reply).await,
            End::Release => unreachable!("a release keeps the guest's memory"),
        }
    }

    async fn reboot(&mut self, reply: Reply<Report>) -> Step {
        self.stop_answering(Next::Epoch).await;
        // The reboot's own commit has every page of the root disk that the queued ones would have
        // saved.
        self.log_writer.cancel_waiting();
        self.context.status.console.note("rebooting, as asked");
        let rebooted = self.keep_disk_and(Edit::ForgetMemory).await;
        let has_failed = rebooted.is_err();
        drop(reply.send(rebooted));
        if has_failed { self.recover(Loss::Unsaved).await } else { Continue(()) }
    }

    pub(super) async fn release(&mut self, by: Instant, reply: Reply<Report>) -> Step {
        let by = self.context.machines.in_time_for_exit(by);
        match self.sleep(SaveFor::Move, by).await {
            Ok(()) => {}
            Err(Uncaptured::Refused(refusal)) => return answer(reply, Err(refusal)),
            Err(Uncaptured::Unwanted) => unreachable!("only an idle sleep gives way to a request"),
            Err(Uncaptured::Crashed) => self.recover(Loss::Crashed).await?,
        }
        let stays_awake = self.reason_to_run(Found::Nothing).is_some();
        let detail = if stays_awake { Detail::WakeIt } else { Detail::None };
        // Answers that the guest has already given get out while its state is uploaded.
        self.settle();
        let uploading = Phase::Ending(End::Release, EndStep::AwaitingCommits);
        let uploaded = self.step(uploading, self.log_writer.commit(Edit::None)).await;
        // Another host has taken the machine, so that state is to be set aside.
        if matches!(uploaded, Ok(Err(RouteError::Unanswered))) {
            return Break(());
        }
        self.stop_answering(Next::Release).await;
        let unseen_since = self.context.exposure.hand_on();
        let heir = self.context.machines.moves.heir_of(&self.context.name);
        let released = self.log_writer.commit(Edit::Release { unseen_since, heir }).await;
        if heir.is_some() && !self.context.machines.is_draining() {
            self.context.machines.handed_on.insert(self.context.name.clone(), (), self.env.now());
        }
        let released = released.map(|report| Report { detail, ..report });
        while stays_awake
            && let Some((_, _, reply)) = self.next_to_join(Phase::Ended(Next::Release))
        {
            drop(reply.send(released.clone()));
        }
        drop(reply.send(released));
        Break(())
    }

    /// Deletes the machine at its timeout. If that has to be put off, the timer fires again.
    pub(super) async fn time_out(&mut self) -> Step {
        let by = self.env.now() + REQUEST_DEADLINE;
        if self.last_sync(&End::Delete, &Command::Delete, Force::AfterAMinute, by).await.is_ok() {
            return self.delete(tokio::sync::oneshot::channel().0).await;
        }
        // A guest that cannot be resumed is refused at once.
        self.env.sleep(KILL_RETRY_PAUSE).await;
        Continue(())
    }

    async fn delete(&mut self, reply: Reply<Report>) -> Step {
        self.stop_answering(Next::Tombstone { drops_state: self.status().is_awake() }).await;
        let (log, birth) = (LogName::machine(&self.context.name), machine_of(&self.record()).birth);
        let deleted = self.log_writer.delete().await;
        self.enter(Phase::Ended(Next::Nothing));
        if deleted.is_ok() {
            collect_deleted(&self.env, &self.context.machines.fence, log, birth.position);
        }
        // The slot is free by the time that the caller hears.
        self.context.slot = None;
        drop(reply.send(deleted));
        Break(())
    }
}

/// A suspend that is no client's `call` comes from the host, as it exits or resigns.
fn suspend_for(command: &Command, call: Option<u64>) -> SaveFor {
    match (command, call) {
        (_, None) => SaveFor::Departure,
        (Command::Pause, _) => SaveFor::Pause,
        _ => SaveFor::Suspend,
    }
}

pub(super) fn answer(reply: Reply<Report>, outcome: Result<Report, RouteError>) -> Step {
    drop(reply.send(outcome));
    Continue(())
}
