//! What an owner does for each command.

use std::ops::ControlFlow::{Break, Continue};
use std::sync::atomic::Ordering::SeqCst;

use roost_types::tuning::{REQUEST_DEADLINE, SHORT_PAUSE};
use roost_types::{Code, Instant};

use super::capture::Uncaptured;
use super::roll_back::Loss;
use super::sync::SyncFor;
use super::{Guest, Owner, Step, machine_of};
use crate::calls::{Command, Detail, Force, Priority, Report, RouteError, Timeout};
use crate::gc::collect_deleted;
use crate::machine::context::answer_repeated_create;
use crate::machine::log_writer::{self, Contents, Edit};
use crate::machine::message::{Envelope, Message, Reply};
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
        if let Err(refusal) = self.fence_volume_for(&command, &envelope).await {
            return answer(reply, Err(refusal));
        }
        if let Err(refusal) = self.wake_to_sync(&command, &envelope).await {
            return answer(reply, Err(refusal));
        }
        if command.ends_guest() {
            return self.end_guest(command, envelope, reply).await;
        }
        if let Err(refusal) =
            self.validate(&command, &envelope).and_then(|()| self.begin(&envelope))
        {
            return answer(reply, Err(refusal));
        }
        let (by, call) = (envelope.deadline - NETWORK_DELAY, envelope.preconditions.call);
        let status = self.context.status.clone();
        let is_clients_suspend =
            matches!(command, Command::Suspend | Command::Pause) && call.is_some();
        let _stopping = is_clients_suspend.then(|| status.begin_stopping());
        let edit = match command {
            Command::Create(offer) => {
                let record = self.record();
                return answer(reply, answer_repeated_create(self.context, &record, &offer.create));
            }
            Command::Take { .. } => return answer(reply, Ok(self.report())),
            Command::Wake => return self.wake_for_call(reply).await,
            Command::Release { .. } => return self.release(by, reply).await,
            Command::Restore { .. } | Command::Delete | Command::Reboot => {
                unreachable!("it ends the guest")
            }
            Command::Kill => {
                if matches!(self.guest, Guest::Running { .. }) {
                    self.recover(Loss::Killed).await?;
                }
                Edit::None
            }
            Command::Suspend | Command::Pause => {
                match self.sleep(suspend_for(&command, call), by).await {
                    // No client wanted that, and the host may yet keep the machine.
                    Ok(_) if call.is_none() => Edit::None,
                    Ok(_) => self.stay_asleep(matches!(command, Command::Pause)),
                    Err(why) => return self.fail_to_save(why, reply).await,
                }
            }
            Command::Flush => return self.flush(call, by, reply).await,
            Command::Checkpoint { id } if !self.keeps_checkpoint(&id) => {
                return self.snapshot(Edit::Checkpoint(id), call, by, reply).await;
            }
            Command::Share { checkpoint: None } => {
                return self.snapshot(Edit::Share(None), call, by, reply).await;
            }
            Command::Checkpoint { id } => Edit::Checkpoint(id),
            Command::Share { checkpoint } => Edit::Share(checkpoint),
            // Every change that has been acknowledged is in the record, so no commit is waited for.
            Command::ListCheckpoints => {
                let detail = log_writer::list_checkpoints(machine_of(&self.record()));
                return answer(reply, Ok(Report { detail, ..self.report() }));
            }
            Command::DropCheckpoint { id } => Edit::DropCheckpoint(id),
            Command::ForkCleanup(step) => Edit::ForkCleanup(step),
            Command::SetTimeout(timeout) => self.set_timeout(timeout),
            Command::Update(update) => Edit::Update(update),
            Command::SetService(command) => Edit::Service(command),
            Command::AcceptGoingBack { at_unix_ms } => Edit::AcceptGoingBack(at_unix_ms),
        };
        self.log_writer.submit(Contents::None, edit, Some(reply));
        Continue(())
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
                let (env, by) = (&self.context.machines.env, envelope.deadline + SHORT_PAUSE);
                let earlier_commits = env.timeout_at(by, self.log_writer.commit(Edit::None));
                if self.unless_preempted(Priority::Restore, earlier_commits).await?.is_err() {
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
        self.ownership.life.check(envelope.preconditions.life)?;
        if envelope.preconditions.last.is_some_and(|last| epoch > last) {
            return Err(RouteError::Moved(Some(self.report().row)));
        }
        // A repeat gets the first answer again, whatever has become of the epoch since.
        let is_repeat = matches!(command, Command::Checkpoint { id } if self.keeps_checkpoint(id));
        if !is_repeat && envelope.preconditions.only.is_some_and(|expected| expected != epoch) {
            return refuse(Code::EpochMismatch, format!("machine {name} is in epoch {epoch}"));
        }
        if self.context.status.commits.is_full()
            && command.priority() < Priority::Reboot
            && !envelope.has_begun()
        {
            return refuse(Code::Overloaded, format!("machine {name} has too much to commit"));
        }
        match command {
            Command::Release { even_if_awake: false } if self.report().is_awake => {
                refuse(Code::Unavailable, format!("machine {name} is awake"))
            }
            Command::Restore { id } if !envelope.is_checked && self.keeps_checkpoint(id) => {
                Err(UNCHECKED)
            }
            _ => Ok(()),
        }
    }

    /// Marks the command as begun, unless its caller has been told that it had no effect.
    pub(super) fn begin(&self, envelope: &Envelope) -> Result<(), RouteError> {
        let has_begun = envelope.begin(self.context.machines.env.now());
        has_begun.then_some(()).ok_or_else(|| self.busy_for_too_long())
    }

    fn busy_for_too_long(&self) -> RouteError {
        let why = format!("machine {} was busy for too long", self.context.name);
        RouteError::Failed(Code::Unavailable.because(why))
    }

    /// Notes that a client wants the machine asleep, and perhaps with no timeout.
    fn stay_asleep(&mut self, drops_timeout: bool) -> Edit {
        *self.context.status.suspended_in.lock() = Some(self.ownership.epoch());
        self.wake_at = None;
        if drops_timeout {
            self.timer.change(&self.context.machines, Timeout::Never);
            // One that was left here would land later, and delete the paused machine.
            while self.context.mailbox.take_if(Message::is_unawaited_timeout).is_some() {}
        }
        Edit::StayAsleep { drops_timeout }
    }

    /// Applies a new timeout at once, so that the old one cannot fire while the new one is
    /// committed.
    fn set_timeout(&mut self, timeout: Timeout) -> Edit {
        let machines = &self.context.machines;
        let unix_ms = self.timer.change(machines, timeout);
        if let Guest::Running { tick_at, .. } = &mut self.guest {
            *tick_at = machines.env.now();
        }
        if self.is_never_idle() {
            self.mark();
        }
        Edit::Timeout(unix_ms)
    }

    /// Carries out the changes of timeout that are waiting. An upload can keep other commands out
    /// for minutes, and the old timeout would then kill a machine whose user has put it off.
    pub(super) fn take_timeouts(&self) {
        let is_wanted =
            |it: &Message| matches!(it, Message::Command { command: Command::SetTimeout(_), .. });
        while self.context.is_claimed()
            && self.unfenced.is_none()
            && let Some(message) = self.context.mailbox.take_if(is_wanted)
        {
            let Message::Command {
                command: command @ Command::SetTimeout(timeout),
                envelope,
                reply,
            } = *message
            else {
                unreachable!("it sets a timeout")
            };
            match self.validate(&command, &envelope).and_then(|()| self.begin(&envelope)) {
                Ok(()) => {
                    let unix_ms = self.timer.change(&self.context.machines, timeout);
                    self.log_writer.submit(Contents::None, Edit::Timeout(unix_ms), Some(reply));
                }
                Err(refusal) => drop(reply.send(Err(refusal))),
            }
        }
    }

    /// Waits for all that has been queued to be committed.
    async fn await_commits(&self) {
        let mut committed = std::pin::pin!(self.log_writer.commit(Edit::None));
        loop {
            tokio::select! {
                biased;
                _ = &mut committed => return,
                () = self.context.mailbox.posted() => self.take_timeouts(),
            }
        }
    }

    /// Carries out a restore, a delete or a reboot.
    async fn end_guest(
        &mut self,
        command: Command,
        envelope: Envelope,
        reply: Reply<Report>,
    ) -> Step {
        if let Err(refusal) = self.check_ending(&command, &envelope).await {
            return answer(reply, Err(refusal));
        }
        let status = self.context.status.clone();
        let _stopping = matches!(command, Command::Delete).then(|| status.begin_stopping());
        let Some(reply) = self.begin_after_last_sync(&command, envelope, reply).await else {
            return Continue(());
        };
        match command {
            Command::Restore { id } => {
                let restored = self.roll_back(Contents::None, Edit::RollBack(Some(id))).await;
                let step = if restored.is_ok() { Continue(()) } else { Break(()) };
                drop(reply.send(restored));
                step
            }
            Command::Delete => self.delete(reply).await,
            _ => self.reboot(reply).await,
        }
    }

    async fn reboot(&mut self, reply: Reply<Report>) -> Step {
        self.stop_answering().await;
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
        let mut stays_awake =
            matches!(self.guest, Guest::Running { .. }) && self.settings().idle_timeout().is_none();
        match self.sleep(SyncFor::Move, by).await {
            // It must not be left asleep, since its disks may lack some of its files.
            Ok(is_hung) => stays_awake |= is_hung,
            Err(Uncaptured::Refused(refusal)) => return answer(reply, Err(refusal)),
            Err(Uncaptured::Crashed) => self.recover(Loss::Crashed).await?,
        }
        stays_awake |= self.wake_at.is_some();
        let detail = if stays_awake { Detail::WakeIt } else { Detail::None };
        // Answers that the guest has already given get out while its state is uploaded.
        self.take_timeouts();
        self.await_commits().await;
        self.stop_answering().await;
        let released = self.log_writer.commit(Edit::Release).await;
        let released = released.map(|report| Report { detail, ..report });
        // After a long sync or upload, the taker that has to wake the machine has asked again.
        let is_repeat = |it: &Message| {
            stays_awake && matches!(it, Message::Command { command: Command::Release { .. }, .. })
        };
        while let Some(repeat) = self.context.mailbox.take_if(is_repeat) {
            let Message::Command { reply, .. } = *repeat else { unreachable!("it is a command") };
            drop(reply.send(released.clone()));
        }
        drop(reply.send(released));
        Break(())
    }

    /// Deletes the machine at its timeout. If that has to be put off, the timer fires again.
    pub(super) async fn time_out(&mut self) -> Step {
        let by = self.context.machines.env.now() + REQUEST_DEADLINE;
        let status = self.context.status.clone();
        let _stopping = status.begin_stopping();
        if self.last_sync(&Command::Delete, Force::AfterAMinute, by).await.is_ok() {
            return self.delete(tokio::sync::oneshot::channel().0).await;
        }
        // A guest that cannot be resumed is refused at once.
        self.context.machines.env.sleep(KILL_RETRY_PAUSE).await;
        Continue(())
    }

    async fn delete(&mut self, reply: Reply<Report>) -> Step {
        let status = self.context.status.clone();
        status.is_deleting_unsaved.store(status.is_awake(), SeqCst);
        self.stop_answering().await;
        let birth = machine_of(&self.record()).birth;
        let deleted = self.log_writer.delete().await;
        status.is_deleting_unsaved.store(false, SeqCst);
        if deleted.is_ok() {
            let machines = &self.context.machines;
            collect_deleted(
                &machines.env,
                &machines.fence,
                roost_types::LogName::machine(&self.context.name),
                birth.position,
            );
        }
        // The slot is free by the time that the caller hears.
        self.context.slot = None;
        drop(reply.send(deleted));
        Break(())
    }
}

/// A suspend that is no client's `call` comes from the host, as it exits or resigns.
fn suspend_for(command: &Command, call: Option<u64>) -> SyncFor {
    match (command, call) {
        (_, None) => SyncFor::Departure,
        (Command::Pause, _) => SyncFor::Pause,
        _ => SyncFor::Save,
    }
}

pub(super) fn answer(reply: Reply<Report>, outcome: Result<Report, RouteError>) -> Step {
    drop(reply.send(outcome));
    Continue(())
}
