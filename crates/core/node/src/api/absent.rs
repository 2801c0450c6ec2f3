//! Calls that need no guest, on a machine whose host is away. A takeover would cost that host the guest
//! if it came back. So a read is answered from the bucket, and a change waits.

use roost_fence::record::Record;
use roost_types::tuning::TICK;
use roost_types::{Code, Epoch, Error, IncarnationId, Instant, LogName, Name, Position, Result};

use super::status::MachineInfo;
use super::{Node, Target};
use crate::absences::{Presence, host_is_away};
use crate::calls::{CheckpointInfo, Command};
use crate::machine::checkpoints_of;
use crate::replica::not_found;
use crate::tuning::routing::NETWORK_DELAY;

#[roost_types::boxed]
impl Node {
    /// Whether to send a `command` again that was refused when the replica had the entry at `known`.
    /// While the machine's host may return, this waits for that, or for its time to be over.
    pub(super) async fn outwait_absence(
        &self,
        name: &Name,
        command: &Command,
        refusal: &Error,
        known: Position,
        deadline: Instant,
    ) -> bool {
        // A rescue has later rounds.
        if command.needs_guest() || matches!(command, Command::Take { .. }) {
            return false;
        }
        let log = LogName::machine(name);
        let is_awaited = || {
            let owner = self.host.gossip.get(&log).and_then(|row| row.machine()?.owner);
            owner.is_some_and(|owner| self.host.absences.presence(owner) == Presence::MayReturn)
        };
        // A command that began any later might be cut off, and leave its caller in doubt.
        let has_time = || self.env().now() + 2 * NETWORK_DELAY < deadline;
        // Each host counts that time from when it heard, so the one that refused may wait for longer than this.
        let is_awaited_there = *refusal == host_is_away(name);
        let may_differ =
            is_awaited_there || is_awaited() || self.host.replica.known_position(&log) > known;
        if is_awaited_there && has_time() {
            self.env().sleep(TICK).await;
        }
        while is_awaited() && has_time() {
            self.env().sleep(TICK).await;
        }
        may_differ && has_time()
    }

    /// The checkpoints that the bucket has of `machine`, which the caller has been found to have a right to.
    pub(super) async fn stored_checkpoints(
        &self,
        target: Target<'_>,
        machine: &MachineInfo,
    ) -> Result<(Vec<CheckpointInfo>, Epoch)> {
        let record = self.stored_record(target, machine).await?;
        Ok((record.machine().map(checkpoints_of).unwrap_or_default(), record.epoch))
    }

    /// The checkpoint `id`, if the bucket shows that an earlier attempt has made it.
    pub(super) async fn stored_checkpoint(
        &self,
        target: Target<'_>,
        machine: &MachineInfo,
        id: &str,
    ) -> Option<CheckpointInfo> {
        let record = self.stored_record(target, machine).await.ok()?;
        let stored = record.machine()?;
        let made = checkpoints_of(stored).into_iter().find(|it| it.id == id)?;
        self.call.iter().for_each(|call| call.lock().went_back = stored.went_back);
        Some(made)
    }

    async fn stored_record(&self, target: Target<'_>, machine: &MachineInfo) -> Result<Record> {
        let log = LogName::machine(target.name);
        let record = self.host.replica.look_up(&log, self.deadline()).await?;
        let stored = record.machine().ok_or_else(|| not_found(&log))?;
        stored.life().check(machine.life).map_err(|_| not_found(&log))?;
        if target.if_epoch.is_some_and(|expected| expected != record.epoch) {
            return Err(Code::EpochMismatch.because(format!("{log} is in epoch {}", record.epoch)));
        }
        Ok(record)
    }

    /// The epoch of `name` and its owner, by the replica.
    pub fn shown_claim(&self, name: &Name) -> Option<(Epoch, Option<IncarnationId>)> {
        let row = self.host.gossip.get(&LogName::machine(name))?;
        row.machine().map(|it| (it.epoch, it.owner))
    }
}
