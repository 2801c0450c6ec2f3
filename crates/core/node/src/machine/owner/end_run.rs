//! Ending a guest's run for good on this host, by a move, a restore, a reboot, a delete or a timeout.
//!
//! All of them begin with [`Owner::end_run`], which makes durable whatever is to outlive the guest, and says
//! whether it could. None may report success after a loss.

use std::ops::ControlFlow::{Break, Continue};

use roost_types::tuning::{REQUEST_DEADLINE, SHORT_PAUSE};
use roost_types::{Code, IncarnationId, Instant, LogName};

use super::capture::Uncaptured;
use super::execute::{UNCHECKED, answer};
use super::reasons::Found;
use super::roll_back::Loss;
use super::{Owner, Step, machine_of};
use crate::calls::{Command, Detail, Force, Report, RouteError};
use crate::gc::collect_deleted;
use crate::machine::log_writer::{self, Contents, Edit, Reply};
use crate::machine::message::Envelope;
use crate::machine::phase::{End, EndStep, Next, Phase, SaveFor, SaveStep};
use crate::tuning::machine::{IDLE_PAUSE_TIMEOUT, KILL_RETRY_PAUSE};
use crate::tuning::routing::NETWORK_DELAY;
use crate::tuning::uploads::QUICK_ROUND;

/// What has become of the state that was to outlive a run.
#[must_use]
pub(super) enum RunEnd {
    /// It is safe, except for what the caller has given up by [`Force`].
    Saved,
    /// Some is lost, so the machine has to go back.
    Lost(Loss),
}

impl Owner<'_> {
    /// Saves what `end` keeps. If this is refused, the machine carries on with all that it had.
    async fn end_run(
        &mut self,
        end: &End,
        force: Force,
        by: Instant,
    ) -> Result<RunEnd, RouteError> {
        match end {
            End::Release => self.last_save(by).await,
            End::Restore(_) | End::Reboot | End::Delete => self.last_sync(end, force, by).await,
        }
    }

    /// Has the machine go back after a `loss`, and only then tells the caller, who may look at once.
    async fn report_loss(&mut self, loss: Loss, reply: Reply<Report>) -> Step {
        let step = self.recover(loss).await;
        let how = if matches!(loss, Loss::Crashed) { "crashed" } else { "could not be saved" };
        let why = format!("machine {} {how}, and has gone back to saved state", self.context.name);
        drop(reply.send(Err(RouteError::Failed(Code::Interrupted.because(why)))));
        step
    }

    /// Commits all of the machine's state, for its next owner.
    async fn last_save(&mut self, mut by: Instant) -> Result<RunEnd, RouteError> {
        // The guest's requests would otherwise wait for all those commits too.
        if self.gate().is_some() && self.context.status.commits.is_long() {
            let phase = Phase::Saving(SaveFor::Move, SaveStep::Staging);
            self.step(phase, self.log_writer.until_settled()).await?;
            by = by.max(self.env.now() + IDLE_PAUSE_TIMEOUT);
        }
        match self.sleep(SaveFor::Move, self.context.machines.in_time_for_exit(by)).await {
            Ok(()) if self.has_unstarted_writes => return Ok(RunEnd::Lost(Loss::Unstarted)),
            Ok(()) => {}
            Err(Uncaptured::Refused(refusal)) => return Err(refusal),
            Err(Uncaptured::Unwanted) => unreachable!("only an idle sleep gives way to a request"),
            Err(Uncaptured::Crashed) => return Ok(RunEnd::Lost(Loss::Crashed)),
        }
        // Answers that the guest has already given get out while its state is uploaded.
        self.settle();
        let uploading = Phase::Ending(End::Release, EndStep::AwaitingCommits);
        let committed = async {
            tokio::select! {
                biased;
                committed = self.log_writer.commit(Edit::None) => Some(committed),
                () = self.until_outage() => None,
            }
        };
        let Some(committed) = self.step(uploading, committed).await? else {
            let why = format!("machine {} stays, since the bucket is away", self.context.name);
            return Err(RouteError::Failed(Code::Unavailable.because(why)));
        };
        match committed {
            Ok(_) => Ok(RunEnd::Saved),
            Err(RouteError::Failed(_)) => Ok(RunEnd::Lost(Loss::Unsaved)),
            Err(refusal) => Err(refusal),
        }
    }

    /// Completes if the bucket stops answering while somebody needs the machine. No release has been sent,
    /// so it can be woken here from the state that is on its way, as after any sleep.
    async fn until_outage(&self) {
        let (machines, progress) = (&self.context.machines, &self.context.status.progress);
        loop {
            let moved_at = progress.moved_at();
            self.env.sleep(QUICK_ROUND).await;
            let may_stay = || self.env.now() < machines.exit_times(None).stops_by;
            if (self.wake_at.is_some() || self.has_waiting_request())
                && progress.moved_at() == moved_at
                && !machines.is_bucket_answering().await
                && progress.moved_at() == moved_at
                && may_stay()
            {
                return;
            }
        }
    }

    /// Saves the machine, and leaves it without an owner, for its `heir` if it has one.
    pub(super) async fn release(
        &mut self,
        heir: Option<IncarnationId>,
        by: Instant,
        reply: Reply<Report>,
    ) -> Step {
        match self.end_run(&End::Release, Force::Never, by).await {
            Ok(RunEnd::Saved) => {}
            Ok(RunEnd::Lost(loss)) => return self.report_loss(loss, reply).await,
            // Another host has taken the machine, so its state is to be set aside.
            Err(RouteError::Unanswered) => return Break(()),
            Err(refusal) => return answer(reply, Err(refusal)),
        }
        let stays_awake = self.reason_to_run(Found::Nothing).is_some();
        let detail = if stays_awake { Detail::WakeIt } else { Detail::None };
        let is_suspended = self.is_suspended();
        self.stop_answering(Next::Release).await;
        let unseen_since = self.context.exposure.hand_on();
        let release = Edit::Release { unseen_since, heir, is_suspended };
        let released = self.log_writer.commit(release).await;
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

    /// Carries out a restore, a delete or a reboot. It is begun only after the guest's last sync, so a caller
    /// that has stopped waiting has had no effect. A long sync serves the repeat that is waiting at its end.
    pub(super) async fn end_guest(
        &mut self,
        end: End,
        command: Command,
        envelope: Envelope,
        reply: Reply<Report>,
    ) -> Step {
        if let Err(refusal) = self.check_ending(&command, &envelope).await {
            return answer(reply, Err(refusal));
        }
        let by = envelope.deadline - NETWORK_DELAY;
        match self.end_run(&end, envelope.preconditions.force, by).await {
            Ok(RunEnd::Saved) => {}
            Ok(RunEnd::Lost(loss)) => return self.report_loss(loss, reply).await,
            Err(refusal) => {
                let step = EndStep::Unsynced { call: envelope.preconditions.call };
                while let Some((_, _, repeat)) = self.next_to_join(Phase::Ending(end.clone(), step))
                {
                    drop(repeat.send(Err(refusal.clone())));
                }
                return answer(reply, Err(refusal));
            }
        }
        let Some(reply) = self.begin_or_join(&end, &command, envelope, reply) else {
            self.gate().inspect(|gate| gate.reopen());
            return Continue(());
        };
        match end {
            End::Restore(id) => {
                let restored =
                    self.roll_back_or_delete(Contents::None, Edit::RollBack(Some(id))).await?;
                let step = if restored.is_ok() { Continue(()) } else { Break(()) };
                drop(reply.send(restored));
                step
            }
            End::Delete => self.delete(reply).await,
            End::Reboot => self.reboot(reply).await,
            End::Release => unreachable!("a release keeps the guest's memory"),
        }
    }

    /// Begins `command`, or else a repeat of it that is waiting. Returns whom to answer, if it is to be
    /// carried out.
    fn begin_or_join(
        &self,
        end: &End,
        command: &Command,
        mut envelope: Envelope,
        mut reply: Reply<Report>,
    ) -> Option<Reply<Report>> {
        loop {
            if envelope.has_begun() || !reply.is_closed() {
                // A resume may have begun another epoch.
                match self.accept(command, &envelope) {
                    Ok(()) => return Some(reply),
                    Err(refusal) => drop(reply.send(Err(refusal))),
                }
            }
            (_, envelope, reply) =
                self.next_to_join(Phase::Ending(end.clone(), EndStep::Synced))?;
        }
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

    async fn reboot(&mut self, reply: Reply<Report>) -> Step {
        self.stop_answering(Next::Epoch).await;
        // The reboot's own commit has every page of the root disk that the queued ones would have
        // saved.
        self.log_writer.cancel_waiting();
        self.context.status.console.note("rebooting, as asked");
        let rebooted = self.keep_disk_and(Edit::ForgetMemory).await?;
        let has_failed = rebooted.is_err();
        drop(reply.send(rebooted));
        if has_failed { self.recover(Loss::Unsaved).await } else { Continue(()) }
    }

    /// Deletes the machine at its timeout. If that has to be put off, the timer fires again.
    pub(super) async fn time_out(&mut self) -> Step {
        let (by, nobody) = (self.env.now() + REQUEST_DEADLINE, tokio::sync::oneshot::channel().0);
        match self.end_run(&End::Delete, Force::AfterAMinute, by).await {
            Ok(RunEnd::Saved) => self.delete(nobody).await,
            Ok(RunEnd::Lost(loss)) => self.report_loss(loss, nobody).await,
            // A guest that cannot be resumed is refused at once.
            Err(_) => {
                self.env.sleep(KILL_RETRY_PAUSE).await;
                Continue(())
            }
        }
    }

    pub(super) async fn delete(&mut self, reply: Reply<Report>) -> Step {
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
