//! What an owner does for each command.

use std::ops::ControlFlow::Continue;

use roost_fence::record::Record;
use roost_types::Code;

use super::capture::Uncaptured;
use super::roll_back::Loss;
use super::{Guest, Owner, Step, machine_of};
use crate::calls::{Command, Detail, ForkCleanup, Priority, Report, RouteError, Timeout};
use crate::machine::context::answer_repeated_create;
use crate::machine::disposition::Kind;
use crate::machine::log_writer::{self, Contents, Edit, Reply};
use crate::machine::message::{Envelope, Message, check_command};
use crate::machine::phase::{End, Phase, SaveFor, WakeFor};
use crate::machine::transfer::Arrival;
use crate::tuning::routing::NETWORK_DELAY;

/// Sends back a restore that came before this host had its machine or its checkpoint. Its checkpoint
/// is read back when it comes again.
pub(super) const UNCHECKED: RouteError = RouteError::Moved(None);

impl Owner<'_> {
    pub(super) async fn execute(
        &mut self,
        command: Command,
        envelope: Envelope,
        reply: Reply<Report>,
    ) -> Step {
        if let Err(why) = self.prepare_for(&command, &envelope).await {
            return self.fail_to_save(why, reply).await;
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
            Command::Release { .. } => {
                return self.release_for(&command, envelope.preconditions.only, by, reply).await;
            }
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
    ) -> Result<(), Uncaptured> {
        self.fence_volume_for(command, envelope).await?;
        self.hold_volume_for(command, envelope).await?;
        self.sync_sleeper(command, envelope).await
    }

    fn edit_for(&mut self, update: Box<roost_types::Update>) -> Edit {
        // The mark goes first, so that a crash after the answer finds it.
        if update.idle_timeout_ms == Some(0) {
            self.mark();
        }
        let has_guest = !matches!(self.guest, super::Guest::Gone(None));
        let guest_mib = if has_guest { self.spaces.shape.memory_mib } else { 0 };
        Edit::Update { update: update.into(), guest_mib }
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
        // A later life can have begun, and so be worth waiting for, only once this one's delete has been sent.
        let refusal = |error: roost_types::Error| match self.status().phase {
            Phase::Ended(_) => error.into(),
            _ => RouteError::Failed(error),
        };
        let (life, profile) = (self.ownership.life, &self.ownership.profile);
        envelope.preconditions.check_caller(life, profile).map_err(refusal)?;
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
            _ if matches!(Kind::of(Some(command)), Kind::Edit | Kind::Snapshot) => {
                self.check_edit(command)
            }
            _ => Ok(()),
        }
    }

    /// Refuses a command whose edit the log writer would. An earlier change may have landed unheard, or may
    /// never land. So the refusal is final only if it holds whichever of them have.
    fn check_edit(&self, command: &Command) -> Result<(), RouteError> {
        let name = &self.context.name;
        let check = |record: &Record| check_command(command, name, machine_of(record));
        let Err(refusal) = check(&self.accepted()) else { return Ok(()) };
        // A superseded guest becomes a checkpoint by entries of its own.
        let may_arrive =
            refusal.code == Code::NotFound && !self.arrivals.iter().all(Arrival::is_over);
        if !may_arrive && !self.log_writer.backlog.ever(|| self.record(), |it| check(it).is_ok()) {
            return Err(RouteError::Failed(refusal));
        }
        let why =
            format!("machine {name} is saving an earlier change that conflicts with this one");
        Err(RouteError::Later(Code::Unavailable.because(why)))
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
        if command.shows_machine(envelope.preconditions.call) && !self.awaits_guest(command) {
            self.show();
        }
        Ok(())
    }

    /// Whether `command` may yet be refused for its guest's sake. If so, it shows the machine only once it has
    /// what it needs of that.
    fn awaits_guest(&self, command: &Command) -> bool {
        match command {
            Command::Checkpoint { id } => !self.keeps_checkpoint(id),
            Command::SetTimeout(timeout) => self.wakes_for(*timeout),
            command => matches!(command, Command::Wake) || command.is_save(),
        }
    }

    /// Notes that a client's call is to be acknowledged, so that no superseded guest may undo it.
    pub(super) fn show(&self) {
        self.context.exposure.show();
    }

    /// The same for a command that would cut other work short, so that one which is sure to be refused
    /// does not. It is not begun if it has first to wait for a sync, or for the machine's second claim.
    pub(super) fn accept_to_preempt(&self, message: &Message) -> Result<(), RouteError> {
        let Message::Command { command, envelope, .. } = message else { return Ok(()) };
        match End::of(command)
            .is_some_and(|end| self.needs_last_sync(&end, envelope.preconditions.force))
        {
            _ if !self.context.is_claimed() => Ok(()),
            true => self.validate(command, envelope),
            false => self.accept(command, envelope),
        }
    }

    pub(super) fn busy_for_too_long(&self) -> RouteError {
        let why = format!("machine {} was busy for too long", self.context.name);
        RouteError::Failed(Code::Unavailable.because(why))
    }

    /// Notes that a client wants the machine asleep, and perhaps with no timeout.
    fn stay_asleep(&mut self, drops_timeout: bool) -> Edit {
        self.show();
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
        if self.wakes_for(timeout) {
            // This is boxed to keep a sleeping machine's task small.
            Box::pin(self.wake(WakeFor::Client)).await?.touch();
            self.show();
        }
        Ok(())
    }

    fn wakes_for(&self, timeout: Timeout) -> bool {
        matches!(timeout, Timeout::InAtLeast(_)) && self.is_kept_until_killed()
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
        self.show();
        let unix_ms = self.timer.change(&self.context.machines, timeout);
        self.log_writer.submit(Contents::None, Edit::Timeout(unix_ms), Some(reply));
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
