//! The second claim: keeping a machine, with its running guest, after the host's lease has been ended.
//!
//! A host that takes a machine over writes a fence entry where the old owner's next commit would
//! go, and no such entry is ever deleted. So if that next commit lands, nobody has taken the
//! machine, nobody else has answered for it, and what this host has is still the machine's state.
//! The second claim is therefore the owner's next commit, which names the new incarnation and the next
//! epoch. It queues behind the host's earlier commits, and so settles those that were in doubt.

use std::ops::ControlFlow::{Break, Continue};

use roost_types::Code;

use super::roll_back::Loss;
use super::{Owner, Step};
use crate::calls::RouteError;
use crate::machine::context::ActorContext;
use crate::machine::log_writer::Edit;
use crate::machine::message::Message;
use crate::machine::ownership::Claim;
use crate::tuning::machine::{SLEEPING_RECLAIM_INTERVAL, UNCLAIMED_CHECK_INTERVAL};

impl ActorContext {
    /// Completes once the machine's lease has ended, and it should be claimed again or given up.
    pub(super) async fn reclaim_due(&self) {
        self.lease.over().await;
        // This is boxed to keep a sleeping machine's task small.
        Box::pin(self.await_turn()).await;
    }

    async fn await_turn(&self) {
        let machines = &self.machines;
        loop {
            let rejoined = machines.rejoined.notified();
            if self.is_superseded() || machines.may_claim() && !self.is_claimed() {
                break;
            }
            let _ = machines.env.timeout(UNCLAIMED_CHECK_INTERVAL, rejoined).await;
        }
        // A sleeping machine has only a warm cache to lose, so those are claimed at a steady rate.
        if self.status.get().is_asleep() && !self.is_superseded() {
            let _turn = machines.reclaim_queue.lock().await;
            machines.env.sleep(SLEEPING_RECLAIM_INTERVAL).await;
        }
    }

    /// Whether the machine was claimed under the host's latest lease.
    pub(super) fn is_claimed(&self) -> bool {
        self.lease.incarnation().id == self.machines.lease().incarnation().id
    }

    fn is_superseded(&self) -> bool {
        let record = self.status.get().record;
        record.is_some_and(|record| self.machines.is_superseded(&self.name, &record))
    }
}

impl Owner<'_> {
    /// Claims the machine and then its volume under the host's latest lease, if the host may.
    pub(super) async fn reclaim(&mut self) -> Step {
        if self.context.is_superseded() {
            return Break(());
        }
        if !self.context.machines.may_claim() {
            return Continue(());
        }
        self.drop_paused_guest().await;
        self.settle();
        let lease = self.context.machines.lease();
        self.context.status.update(|it| it.claimant = Some(lease.incarnation().id));
        let epoch = match self.log_writer.commit(Edit::Reclaim(lease.incarnation().clone())).await {
            Ok(report) => report.epoch,
            Err(RouteError::Unanswered) => return Break(()),
            // An earlier commit has failed. The machine goes back first, and is claimed afterwards.
            Err(_) => return Continue(()),
        };
        self.timer.note_outage(self.context.lease.renewed_at()..self.env.now());
        self.context.lease = lease.clone();
        self.log_writer.tenure.continue_under(lease.clone());
        let has_guest = self.gate().is_some();
        // If the machine is asleep, its next wake finds out that the volume was lost.
        if let Some(volume) = &self.spaces.volume
            && volume.reclaim(epoch).await.is_err()
            && has_guest
        {
            return self.recover(Loss::Unsaved).await;
        }
        *self.ownership.claim.lock() = Claim { lease, epoch };
        let state = if has_guest { "running" } else { "asleep" };
        metrics::counter!("roost_reclaims_total", "state" => state).increment(1);
        tracing::info!(machine = %self.context.name, %epoch, state, "claimed again");
        Continue(())
    }

    /// Claims the machine at once, for a `message` that then waits in the mailbox. If another host
    /// has the machine, the actor finds the message there and redirects it.
    pub(super) async fn reclaim_for(&mut self, message: Box<Message>) -> Step {
        if !self.context.machines.may_claim() && !self.context.is_superseded() {
            message.refuse(self.unclaimed());
            return Continue(());
        }
        self.context.mailbox.put_back(message);
        self.reclaim().await
    }

    /// The answer to a message that came under another lease than the machine's.
    pub(super) fn unclaimed(&self) -> RouteError {
        let why = format!(
            "the host of machine {} lost its lease, and has yet to claim it again",
            self.context.name
        );
        RouteError::Later(Code::Unavailable.because(why))
    }
}
