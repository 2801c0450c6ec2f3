//! What an owner does for each order.

use std::ops::ControlFlow::{Break, Continue};
use std::time::Duration;

use roost_types::{Code, Instant};

use super::capture::Uncaptured;
use super::{Guest, Loss, Owner, Step, has_checkpoint, machine_of};
use crate::Timeout;
use crate::calls::RouteError;
use crate::machine::arrival::answer_repeated_create;
use crate::machine::log_writer::{self, Contents, Edit};
use crate::machine::orders::{Command, Detail, Report, Urgency};
use crate::machine::registry::{Reply, Terms};

/// How long before a call's deadline the wait for its guest ends, so that the refusal is in time.
const REFUSE_AHEAD: Duration = Duration::from_millis(250);

/// How long a guest has to write its caches to its disks before a reboot. A hung one never does.
const SYNC_BEFORE_REBOOT: Duration = Duration::from_secs(2);

impl Owner<'_> {
    pub(super) async fn execute(
        &mut self,
        order: Command,
        terms: Terms,
        reply: Reply<Report>,
    ) -> Step {
        if let Err(refusal) = self.accept(&order, &terms).await {
            return answer(reply, Err(refusal));
        }
        let by = terms.deadline - REFUSE_AHEAD;
        let edit = match order {
            Command::Create(offer) => {
                let record = self.record();
                return answer(reply, answer_repeated_create(self.context, &record, &offer.create));
            }
            Command::Take { .. } => return answer(reply, Ok(self.report())),
            Command::Wake => {
                let woken = self.wake().await.map(|gate| gate.touch());
                return answer(reply, woken.map(|()| self.report()));
            }
            Command::Restore { id } => {
                let restored = self.go_back(Contents::None, Edit::GoBack(Some(id))).await;
                let step = if restored.is_ok() { Continue(()) } else { Break(()) };
                drop(reply.send(restored));
                return step;
            }
            Command::Release { .. } => return self.release(by, reply).await,
            Command::Delete => return self.delete(reply).await,
            Command::Reboot => return self.reboot(reply).await,
            Command::Kill => {
                if matches!(self.guest, Guest::Running { .. }) {
                    self.recover(Loss::Killed).await?;
                }
                Edit::None
            }
            Command::Suspend => match self.sleep(by).await {
                Ok(()) => {
                    *self.context.notice.suspended_in.lock() = Some(self.tenure.epoch);
                    Edit::None
                }
                Err(why) => return self.fail_to_save(why, reply).await,
            },
            Command::Flush => return self.flush(by, reply).await,
            Command::Checkpoint { id } if !has_checkpoint(self.context, &id) => {
                return self.snapshot(Edit::Checkpoint(id), by, reply).await;
            }
            Command::Share { checkpoint: None } => {
                return self.snapshot(Edit::Share(None), by, reply).await;
            }
            Command::Checkpoint { id } => Edit::Checkpoint(id),
            Command::Share { checkpoint } => Edit::Share(checkpoint),
            Command::ListCheckpoints => Edit::ListCheckpoints,
            Command::DropCheckpoint { id } => Edit::DropCheckpoint(id),
            Command::Tidy(step) => Edit::Tidy(step),
            Command::SetTimeout(timeout) => self.set_timeout(timeout),
        };
        self.log_writer.submit(Contents::None, edit, Some(reply));
        Continue(())
    }

    /// Refuses an order while that still has no effect, or else begins it.
    async fn accept(&self, order: &Command, terms: &Terms) -> Result<(), RouteError> {
        self.vet(order, terms)?;
        if let Command::Restore { id } = order {
            // The guest is about to be killed, so earlier orders on checkpoints must be done.
            let _ =
                self.unless_overtaken(Urgency::Restore, self.log_writer.commit(Edit::None)).await?;
            log_writer::checkpoint(machine_of(&self.record()), id).map_err(RouteError::Failed)?;
        }
        self.begin(terms)
    }

    /// Whether an order can be carried out as things stand.
    pub(super) fn vet(&self, order: &Command, terms: &Terms) -> Result<(), RouteError> {
        let refuse = |code: Code, why: String| Err(RouteError::Failed(code.because(why)));
        let (name, epoch) = (&self.context.name, self.tenure.epoch);
        self.tenure.life.check(terms.epochs.life)?;
        if terms.epochs.last.is_some_and(|last| epoch > last) {
            return Err(RouteError::Moved(Some(self.report().row)));
        }
        // A repeat gets the first answer again, whatever has become of the epoch since.
        let is_repeat =
            matches!(order, Command::Checkpoint { id } if has_checkpoint(self.context, id));
        if !is_repeat && terms.epochs.only.is_some_and(|expected| expected != epoch) {
            return refuse(Code::EpochMismatch, format!("machine {name} is in epoch {epoch}"));
        }
        if self.log_writer.is_swamped() && order.urgency() < Urgency::Reboot && !terms.has_begun() {
            return refuse(Code::Overloaded, format!("machine {name} has too much to commit"));
        }
        match order {
            Command::Release { even_if_awake: false } if self.report().is_awake => {
                refuse(Code::Unavailable, format!("machine {name} is awake"))
            }
            _ => Ok(()),
        }
    }

    /// From here on the order may have effect, unless its caller has been told that it had none.
    pub(super) fn begin(&self, terms: &Terms) -> Result<(), RouteError> {
        if terms.begin(self.context.local.env.now()) {
            return Ok(());
        }
        let why = format!("machine {} was busy for too long", self.context.name);
        Err(RouteError::Failed(Code::Unavailable.because(why)))
    }

    /// The new timeout counts at once, so that the old one cannot strike while this is committed.
    fn set_timeout(&mut self, timeout: Timeout) -> Edit {
        let local = &self.context.local;
        self.alarm.change(local, timeout);
        if let Guest::Running { look_at, .. } = &mut self.guest {
            *look_at = local.env.now();
        }
        Edit::Timeout(self.alarm.unix_ms)
    }

    async fn flush(&mut self, by: Instant, reply: Reply<Report>) -> Step {
        if let Guest::Running { gate, .. } = &self.guest {
            let writing = self.context.local.env.timeout_at(by, gate.guest.flush_caches());
            let written =
                self.unless_overtaken(Urgency::Ordinary, self.while_flushing(writing)).await;
            match written {
                Ok(Ok(Ok(()))) => {}
                Ok(Ok(Err(_gone))) => return self.fail_to_save(Uncaptured::Crashed, reply).await,
                Ok(Err(_late)) => return answer(reply, Err(self.too_busy())),
                Err(overtaken) => return answer(reply, Err(overtaken)),
            }
        }
        self.log_writer.submit(Contents::Disk(self.spaces.disk.freeze()), Edit::None, Some(reply));
        Continue(())
    }

    async fn reboot(&mut self, reply: Reply<Report>) -> Step {
        if let Guest::Running { gate, .. } = &self.guest {
            // Whatever comes of this, the reboot goes ahead.
            let writing =
                self.context.local.env.timeout(SYNC_BEFORE_REBOOT, gate.guest.flush_caches());
            let _ = self.unless_overtaken(Urgency::Reboot, writing).await;
        }
        self.stop_answering().await;
        // The reboot's own commit has every page of the root disk that these would have saved.
        self.log_writer.cancel_waiting();
        self.context.notice.console.note("rebooting, as asked");
        let rebooted = self.keep_disk_and(Edit::ForgetMemory).await;
        let has_failed = rebooted.is_err();
        drop(reply.send(rebooted));
        if has_failed { self.recover(Loss::Unsaved).await } else { Continue(()) }
    }

    async fn release(&mut self, by: Instant, reply: Reply<Report>) -> Step {
        let stays_awake =
            matches!(self.guest, Guest::Running { .. }) && self.settings.idle_timeout().is_none();
        let detail = if stays_awake { Detail::WakeIt } else { Detail::None };
        match self.sleep(by).await {
            Ok(()) => {}
            Err(Uncaptured::Refused(refusal)) => return answer(reply, Err(refusal)),
            Err(Uncaptured::Crashed) => self.recover(Loss::Crashed).await?,
        }
        // Answers that the guest has already given get out while its state is uploaded.
        let _ = self.log_writer.commit(Edit::None).await;
        self.stop_answering().await;
        let released = self.log_writer.commit(Edit::Release).await;
        drop(reply.send(released.map(|report| Report { detail, ..report })));
        Break(())
    }

    pub(super) async fn delete(&mut self, reply: Reply<Report>) -> Step {
        self.stop_answering().await;
        self.log_writer.cancel_waiting();
        let birth = machine_of(&self.record()).birth;
        let deleted = self.log_writer.commit(Edit::Delete).await;
        if deleted.is_ok() {
            self.context
                .local
                .collect_deleted(roost_types::LogName::machine(&self.context.name), birth.position);
        }
        // The slot is free by the time that the caller hears.
        self.context.slot = None;
        drop(reply.send(deleted));
        Break(())
    }
}

fn answer(reply: Reply<Report>, outcome: Result<Report, RouteError>) -> Step {
    drop(reply.send(outcome));
    Continue(())
}
