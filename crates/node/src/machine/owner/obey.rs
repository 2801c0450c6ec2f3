//! What an owner does for each order.

use std::ops::ControlFlow::{Break, Continue};

use roost_model::Code;

use super::{CAPTURE_TIMEOUT, Guest, Owner, Step, machine_of};
use crate::Timeout;
use crate::machine::arrival::answer_repeated_create;
use crate::machine::orders::{Detail, Order, Report};
use crate::machine::registry::{Reply, Terms};
use crate::machine::scribe::{self, Contents, Edit};
use crate::route::Bounce;

impl Owner<'_> {
    pub(super) async fn obey(&mut self, order: Order, terms: Terms, reply: Reply<Report>) -> Step {
        if let Err(refusal) = self.vet(&order, &terms).await {
            drop(reply.send(Err(refusal)));
            return Continue(());
        }
        let edit = match order {
            Order::Create(offer) => {
                let record = self.record();
                return answer(reply, answer_repeated_create(self.desk, &record, &offer.create));
            }
            Order::Take { .. } => return answer(reply, Ok(self.report())),
            Order::Wake => {
                let woken = self.wake().await.map(|door| door.touch());
                return answer(reply, woken.map(|()| self.report()));
            }
            Order::Restore { id } => {
                let restored = self.go_back(Edit::GoBack(Some(id))).await;
                let step = if restored.is_ok() { Continue(()) } else { Break(()) };
                drop(reply.send(restored));
                return step;
            }
            Order::Release { .. } => return self.release(reply).await,
            Order::Delete => return self.delete(reply).await,
            Order::Suspend => return self.suspend(reply).await,
            Order::Flush => {
                if let Guest::Running { door, .. } = &self.guest {
                    self.while_flushing(door.guest.flush_caches()).await;
                }
                self.scribe.submit(
                    Contents::Disk(self.spaces.disk.freeze()),
                    Edit::None,
                    Some(reply),
                );
                return Continue(());
            }
            Order::Checkpoint { id } if !self.has_checkpoint(&id) => {
                return self.snapshot(Edit::Checkpoint(id), reply).await;
            }
            Order::Share { checkpoint: None } => {
                return self.snapshot(Edit::Share(None), reply).await;
            }
            Order::Checkpoint { id } => Edit::Checkpoint(id),
            Order::Share { checkpoint } => Edit::Share(checkpoint),
            Order::ListCheckpoints => Edit::ListCheckpoints,
            Order::DropCheckpoint { id } => Edit::DropCheckpoint(id),
            Order::Tidy(step) => Edit::Tidy(step),
            Order::SetTimeout(timeout) => self.set_timeout(timeout),
        };
        self.scribe.submit(Contents::None, edit, Some(reply));
        Continue(())
    }

    /// Refuses an order while that still has no effect.
    async fn vet(&mut self, order: &Order, terms: &Terms) -> Result<(), Bounce> {
        let refuse = |code: Code, why: String| Err(Bounce::Failed(code.because(why)));
        let (name, epoch) = (&self.desk.name, self.tenure.epoch);
        if terms.epochs.last.is_some_and(|last| epoch > last) {
            return Err(Bounce::Moved(Some(self.report().row)));
        }
        // A repeat gets the first answer again, whatever has become of the epoch since.
        let is_repeat = matches!(order, Order::Checkpoint { id } if self.has_checkpoint(id));
        if !is_repeat && terms.epochs.only.is_some_and(|expected| expected != epoch) {
            return refuse(Code::EpochMismatch, format!("machine {name} is in epoch {epoch}"));
        }
        if self.scribe.is_swamped() {
            return refuse(Code::Overloaded, format!("machine {name} has too much to commit"));
        }
        match order {
            Order::Release { even_if_awake: false } if self.report().is_awake => {
                return refuse(Code::Unavailable, format!("machine {name} is awake"));
            }
            Order::Restore { id } => {
                // The guest is about to be killed, so earlier orders on checkpoints must be done.
                let _ = self.scribe.commit(Edit::None).await;
                scribe::checkpoint(machine_of(&self.record()), id).map_err(Bounce::Failed)?;
            }
            _ => {}
        }
        if !terms.begin(self.desk.run.env.now()) {
            return refuse(Code::Unavailable, format!("machine {name} was busy for too long"));
        }
        Ok(())
    }

    fn has_checkpoint(&self, id: &str) -> bool {
        scribe::checkpoint(machine_of(&self.record()), id).is_ok()
    }

    /// The new timeout counts at once, so that the old one cannot strike while this is committed.
    fn set_timeout(&mut self, timeout: Timeout) -> Edit {
        let env = &self.desk.run.env;
        self.alarm.set(env, timeout.apply(self.alarm.unix_ms, env.unix_time_ms()));
        if let Guest::Running { look_at, .. } = &mut self.guest {
            *look_at = env.now();
        }
        Edit::Timeout(self.alarm.unix_ms)
    }

    async fn suspend(&mut self, reply: Reply<Report>) -> Step {
        // A hung guest is gone too, and the answer's higher epoch says at what cost.
        self.sleep().await?;
        self.scribe.submit(Contents::None, Edit::None, Some(reply));
        Continue(())
    }

    /// Commits the present state together with `edit`. A guest pauses only while it is captured.
    async fn snapshot(&mut self, edit: Edit, reply: Reply<Report>) -> Step {
        let mut contents = Contents::None;
        if let Guest::Running { door, .. } = &self.guest {
            let guest = door.guest.clone();
            let Some(capture) = self.capture().await else {
                let why = format!("the guest of machine {} has hung or crashed", self.desk.name);
                drop(reply.send(Err(Bounce::Failed(Code::Interrupted.because(why)))));
                return self.recover("hung").await;
            };
            contents = Contents::All(capture);
            let resumed = self.desk.run.env.timeout(CAPTURE_TIMEOUT, guest.resume()).await;
            if !matches!(resumed, Ok(Ok(()))) {
                guest.kill().await;
            }
        }
        self.scribe.submit(contents, edit, Some(reply));
        Continue(())
    }

    async fn release(&mut self, reply: Reply<Report>) -> Step {
        let stays_awake =
            matches!(self.guest, Guest::Running { .. }) && self.settings.idle_timeout().is_none();
        let detail = if stays_awake { Detail::WakeIt } else { Detail::None };
        self.sleep().await?;
        // Answers that the guest has already given get out while its state is uploaded.
        let _ = self.scribe.commit(Edit::None).await;
        self.stop_answering().await;
        let released = self.scribe.commit(Edit::Release).await;
        drop(reply.send(released.map(|report| Report { detail, ..report })));
        Break(())
    }

    pub(super) async fn delete(&mut self, reply: Reply<Report>) -> Step {
        self.stop_answering().await;
        let birth = machine_of(&self.record()).birth;
        let deleted = self.scribe.commit(Edit::Delete).await;
        if deleted.is_ok() {
            self.desk.run.bury(roost_model::LogName::machine(&self.desk.name), birth.position);
        }
        // The slot is free by the time that the caller hears.
        self.desk.slot = None;
        drop(reply.send(deleted));
        Break(())
    }
}

fn answer(reply: Reply<Report>, outcome: Result<Report, Bounce>) -> Step {
    drop(reply.send(outcome));
    Continue(())
}
