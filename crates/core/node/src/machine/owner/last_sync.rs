//! The sync before a reboot, a restore or a delete, each of which drops the guest's memory.
//!
//! A long one outlasts its call, and the caller is told to ask again. None of the three may be done
//! twice, so each is carried out only for a caller who is waiting when the sync ends.

use roost_types::Instant;
use roost_types::tuning::REQUEST_DEADLINE;

use super::capture::Uncaptured;
use super::sync::SyncFor;
use super::{Guest, Owner};
use crate::calls::{Command, Report, RouteError};
use crate::machine::message::{Message, Reply};
use crate::tuning::routing::NETWORK_DELAY;

impl Owner<'_> {
    /// Has the guest sync what outlives `command`. Returns whom to answer, if the command is to be
    /// carried out.
    pub(super) async fn prepare_to_end(
        &mut self,
        command: &Command,
        by: Instant,
        mut reply: Reply<Report>,
    ) -> Option<Reply<Report>> {
        let purpose = match command {
            Command::Reboot => SyncFor::Reboot,
            Command::Delete => SyncFor::Delete,
            _ => SyncFor::Restore,
        };
        match self.last_sync(purpose, by).await {
            Err(refusal) => {
                drop(reply.send(Err(refusal)));
                return None;
            }
            Ok(false) => return Some(reply),
            Ok(true) => {}
        }
        while reply.is_closed() {
            let Some(repeat) = self.take_waiting_repeat(command) else {
                self.reopen_gate();
                return None;
            };
            reply = repeat;
        }
        Some(reply)
    }

    /// Leaves the gate closed unless it fails. Returns whether there is a guest that could carry
    /// on.
    pub(super) async fn last_sync(
        &mut self,
        purpose: SyncFor,
        mut by: Instant,
    ) -> Result<bool, RouteError> {
        let can_carry_on = self.can_carry_on();
        if purpose != SyncFor::Reboot {
            if self.settings().volume.is_none() {
                return Ok(false);
            }
            if self.wake_for_last_sync(by).await && can_carry_on {
                return Err(self.short_of_cpu());
            }
        }
        let Guest::Running { gate, .. } = &self.guest else { return Ok(false) };
        if !can_carry_on {
            by = by.max(gate.opened + REQUEST_DEADLINE);
        }
        // The sync could miss what a request writes from now on, so no client may hear of that.
        gate.close(NETWORK_DELAY).await;
        gate.hold_answers();
        match self.sync(gate, purpose, by).await {
            Err(Uncaptured::Refused(refusal)) if can_carry_on => {
                gate.reopen();
                Err(refusal)
            }
            _ => Ok(can_carry_on),
        }
    }

    /// A host that has no slot for the machine cannot keep it, and so cannot refuse.
    pub(super) fn can_carry_on(&self) -> bool {
        !self.context.slot.as_ref().is_some_and(|slot| slot.is_extra)
    }

    fn reopen_gate(&self) {
        if let Guest::Running { gate, .. } = &self.guest {
            gate.reopen();
        }
    }

    /// Begins the first command in the mailbox that asks for the same as `first`, and can be
    /// carried out.
    fn take_waiting_repeat(&self, first: &Command) -> Option<Reply<Report>> {
        let is_repeat = |message: &Message| match (message, first) {
            (
                Message::Command { command: Command::Restore { id }, .. },
                Command::Restore { id: first },
            ) => id == first,
            (Message::Command { command, .. }, _) => matches!(
                (command, first),
                (Command::Reboot, Command::Reboot) | (Command::Delete, Command::Delete)
            ),
            _ => false,
        };
        loop {
            let message = self.context.mailbox.take_if(is_repeat)?;
            let Message::Command { command, envelope, reply } = *message else {
                unreachable!("it is a command")
            };
            match self.validate(&command, &envelope).and_then(|()| self.begin(&envelope)) {
                Ok(()) => return Some(reply),
                Err(refusal) => drop(reply.send(Err(refusal))),
            }
        }
    }
}
