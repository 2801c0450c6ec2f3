//! Keeping the repeat of a save from standing in for an attempt whose machine has gone back.
//!
//! A save promises the writes that were acknowledged before it was sent. If its owner is lost under
//! it, so are those writes, and the next owner would gladly save what is left. A host sees
//! that of its own attempts. It cannot tell a client's repeat from a new call, so for those it goes
//! by [`WentBack`].

use roost_store::Class;
use roost_types::{
    Code, Epoch, IncarnationId, Instant, LogName, Name, Position, Result, Update, WentBack,
};

use super::status::MachineInfo;
use super::{Node, Target};
use crate::calls::{Command, Detail, Report};
use crate::tuning::api::STATUS_TIMEOUT;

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

#[roost_types::boxed]
impl Node {
    /// When a machine went back, if the clients of Roost's own API may not know.
    pub(super) fn date_if_news(&self, went_back: Option<WentBack>) -> Option<u64> {
        went_back.filter(|it| it.is_news(self.unix_time_ms())).map(|it| it.at_unix_ms)
    }

    pub(super) fn note_save(&self, report: &Report) {
        if let Some(call) = &self.call {
            call.lock().went_back = report.went_back;
        }
    }

    /// Has this call warn of a loss at that date, or of none, however long ago that was.
    pub(super) fn warn_of_going_back(&self, at_unix_ms: Option<u64>) {
        if let Some(call) = &self.call {
            call.lock().went_back = at_unix_ms.map(WentBack::at);
        }
    }

    /// Notes that the caller of a fork is being told that its `parent` `went_back`. The share cannot note
    /// that, since the fork may yet be refused. If this fails, the warning is only given for longer.
    pub(super) async fn count_as_told(&self, parent: Target<'_>, went_back: Option<WentBack>) {
        let Some(untold) = went_back.filter(|it| !it.has_been_told()) else { return };
        let update =
            Update { told_of_loss_at_unix_ms: Some(untold.at_unix_ms), ..Update::default() };
        let deadline = self.deadline().min(self.env().now() + STATUS_TIMEOUT);
        let noting = self.command_by(parent, Command::Update(update.into()), deadline);
        if let Ok(Err(error)) = self.env().timeout_at(deadline, noting).await {
            tracing::debug!(machine = %parent.name, %error, "cannot note that a loss was told");
        }
    }

    /// If this call has saved a machine that may have gone back, when it did. Its client must be told.
    pub fn saved_after_going_back(&self) -> Option<u64> {
        self.date_if_news(self.call.as_ref()?.lock().went_back)
    }

    /// The same, however long ago its clients were told, unless one of them has accepted that.
    pub fn saved_with_unaccepted_loss(&self) -> Option<u64> {
        Some(self.call.as_ref()?.lock().went_back?.at_unix_ms)
    }

    /// Fails a save of `name`, for a client that can be told in no other way that it went back.
    pub fn refuse_if_gone_back(&self, name: &Name, went_back_unix_ms: Option<u64>) -> Result<()> {
        let Some(at) = went_back_unix_ms else { return Ok(()) };
        let ago_s = self.unix_time_ms().saturating_sub(at) / 1000;
        Err(Code::Interrupted.because(format!(
            "{name} may have gone back to saved state {ago_s} s ago, when its guest or its host was \
             lost, and may lack the writes before that. Connect to it, check them, and save it again"
        )))
    }

    /// Notes that a client carries on from where `machine` went back to, if it did.
    pub async fn accept_going_back(&self, target: Target<'_>, machine: &MachineInfo) -> Result<()> {
        let Some(at_unix_ms) = machine.unaccepted_loss_unix_ms else { return Ok(()) };
        self.command(target, Command::AcceptGoingBack { at_unix_ms }).await.map(drop)
    }

    /// The latest epoch that a machine has reached from `from` by moves alone. A client that repeats
    /// a save asks this, since no host knows of all its attempts. Each epoch since then costs a read,
    /// and is charged to the budget of `payer`.
    pub async fn moved_to(&self, machine: &MachineInfo, from: Epoch, payer: u64) -> Result<Epoch> {
        if from < machine.epoch && machine.unbroken_since.is_some_and(|since| since <= from) {
            return Ok(machine.epoch);
        }
        let (local, name) = (self.local(), &machine.name);
        // An import skips epochs, and its log has no entries for those.
        let claims =
            u64::from(local.replica.known_position(&LogName::machine(name)).generation) + 1;
        let epochs = machine.epoch.0.saturating_sub(from.0).min(claims);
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
