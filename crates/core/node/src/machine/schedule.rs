//! What a machine's record says of its schedule. `owner/alarm.rs` acts on that.
//!
//! A wake writes nothing. So the entry of each sleep says up to when the schedule has been kept, and an
//! owner that finds a later alarm past wakes the machine at once. A crash may repeat an alarm, and loses none.

use std::sync::Arc;

use roost_fence::record::Machine;
use roost_types::{Kind, Name, Purpose, Schedule};

/// The machine's schedule. A snapshot only keeps one for its forks.
pub(super) fn of(machine: &Machine, name: &Name) -> Option<Schedule> {
    let is_snapshot = matches!(machine.profile.purpose, Purpose::SnapshotOf(_));
    Schedule::new(name, machine.profile.wake_every_s).filter(|_| !is_snapshot)
}

/// The date up to which no alarm is owed.
pub(super) fn kept_until(machine: &Machine) -> u64 {
    machine.on_schedule_unix_ms.max(machine.profile.created_unix_ms)
}

/// Whether it has not run since its import. A build that does not know the mark never clears it, but
/// only a guest that has run adds packs after the birth's position. Those that it shares with other
/// imports are in the logs of pools, whose positions say nothing of it.
pub(super) fn is_held(machine: &Machine) -> bool {
    let saved = [&machine.saved.memory, &machine.saved.devices, &machine.saved.disk];
    let mut own =
        saved.into_iter().flat_map(|it| it.packs()).filter(|it| it.log.kind == Kind::Machine);
    machine.awaits_first_call && own.all(|pack| pack.position <= machine.birth.position)
}

/// A new period begins with its next alarm, and so does one that was held.
pub(super) fn set(machine: &mut Machine, period_s: u32, now_unix_ms: u64) {
    if is_held(machine) || machine.profile.wake_every_s != period_s {
        Arc::make_mut(&mut machine.profile).wake_every_s = period_s;
        machine.on_schedule_unix_ms = now_unix_ms;
    }
    machine.awaits_first_call = false;
}

/// Notes that no alarm up to that date is owed any more.
pub(super) fn note_kept(machine: &mut Machine, name: &Name, until_unix_ms: u64) {
    if of(machine, name).is_some_and(|it| it.alarm_after(kept_until(machine)) <= until_unix_ms) {
        machine.on_schedule_unix_ms = until_unix_ms;
    }
}

#[cfg(test)]
mod tests {
    use roost_chunks::{Manifest, PackId};
    use roost_fence::record::{Birth, Receipt, RequestId, Snapshot};
    use roost_types::{Epoch, LogName, Position};

    use super::*;

    /// W3190.
    #[test]
    fn only_a_later_pack_of_its_own_ends_the_hold_on_an_imported_machines_schedule() {
        let name: Name = "vole".parse().unwrap();
        for (log, is_still_held) in
            [(LogName::image(&name), true), (LogName::machine(&name), false)]
        {
            let pack =
                PackId { log, position: Position { generation: 3, index: 0 }, side: Some(1) };
            let saved = Snapshot { disk: Manifest::naming([pack]), ..Snapshot::default() };
            let (request, host) = (RequestId([0; 16]), "host".parse().unwrap());
            let receipt =
                Receipt { request, epoch: Epoch(1), host, parent_epoch: None, settings: None };
            let birth = Birth { position: Position::default(), nonce: 1 };
            let (settings, profile) = Default::default();
            let mut machine =
                Machine::new(birth, receipt, None, settings, profile, saved, vec![], vec![], None);
            machine.awaits_first_call = true;
            assert_eq!(is_held(&machine), is_still_held);
        }
    }
}
