//! Keeping the repeat of a save from standing in for an attempt whose machine has gone back.
//!
//! A save promises the writes that were acknowledged before it was sent. If its owner is lost under
//! it, so are those writes, and the next owner would gladly save what is left.

use roost_store::Class;
use roost_types::{Code, Epoch, IncarnationId, Instant, LogName, Name, Position, Result};

use super::Node;
use super::status::MachineInfo;
use crate::calls::{Detail, Report};

/// The first attempt at a save that may have reached the machine's owner, and did not finish.
#[derive(Clone, Copy)]
pub(super) struct Unfinished {
    pub to: IncarnationId,
    /// The machine's epoch, by the replica. If that lags, a save may fail that need not have.
    pub epoch: Epoch,
    /// The stamp of the row that said so.
    pub stamp: Position,
    /// Whether this attempt, or a later one, went unanswered.
    pub is_unanswered: bool,
}

impl Node {
    /// The latest epoch that a machine has reached from `from` by moves alone. A client that repeats
    /// a save asks this, since no host knows of all its attempts. Each epoch since then costs a read,
    /// and is charged to the budget of `payer`.
    pub async fn moved_to(&self, machine: &MachineInfo, from: Epoch, payer: u64) -> Result<Epoch> {
        let (local, name) = (self.local(), &machine.name);
        let epochs = machine.epoch.0.saturating_sub(from.0);
        local.replica.budgets.spend_move_lookup(payer, epochs, self.env().now())?;
        let log = local.fence.log(LogName::machine(name));
        match self.env().timeout_at(self.deadline(), log.moved_to(from, Class::Waiting)).await {
            Ok(Ok(epoch)) => Ok(epoch),
            _ => Err(Code::Unavailable.because(format!("the log of machine {name} was not read"))),
        }
    }

    /// Fails unless the save in `report` has all that the `first` attempt would have saved.
    pub(super) async fn check_repeated_save(
        &self,
        name: &Name,
        first: Unfinished,
        report: &Report,
        deadline: Instant,
    ) -> Result<()> {
        let saved = match &report.detail {
            // The first attempt may have made this checkpoint.
            Detail::Checkpoints(made) => made.first().map_or(report.epoch, |it| it.epoch),
            _ => report.epoch,
        };
        // An owner that has answered every attempt would itself have reported a save that it lost.
        let owner = report.row.machine().and_then(|machine| machine.owner);
        if saved <= first.epoch || owner == Some(first.to) && !first.is_unanswered {
            return Ok(());
        }
        let log = self.local().fence.log(LogName::machine(name));
        let only_moved = log.was_released_in(first.epoch..saved, first.stamp, Class::Waiting);
        if matches!(self.env().timeout_at(deadline, only_moved).await, Ok(Ok(true))) {
            return Ok(());
        }
        Err(Code::Interrupted.because(format!(
            "machine {name} may have gone back to saved state while it was being saved: it was in \
             epoch {}, and only epoch {saved} is known to be saved",
            first.epoch
        )))
    }
}
