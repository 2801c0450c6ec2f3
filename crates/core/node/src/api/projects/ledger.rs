//! The arithmetic of quotas. It does no I/O.

use roost_fence::project::{Account, Ledger, Project, Reservation};
use roost_types::{Code, Kind, LogName, Name, Result};

/// What a call needs room for.
#[derive(Clone, Debug)]
pub(in crate::api) struct Want {
    /// Machines or volumes.
    pub kind: Kind,
    /// What it makes or resizes. A call with none only stores more, as a checkpoint does.
    pub names: Vec<Name>,
    /// The memory of each machine, or the size of each volume.
    pub mib: u32,
}

pub(super) fn ledger_of(project: &mut Project, kind: Kind) -> &mut Ledger {
    if kind == Kind::Volume { &mut project.volumes } else { &mut project.machines }
}

fn size(account: &Account) -> u64 {
    account.reservations.iter().map(|it| it.mib).fold(account.mib, u32::max).into()
}

/// What counts against a project's quotas.
#[derive(Clone, Copy, Default)]
pub(super) struct Totals {
    machines: u64,
    memory_mib: u64,
    stored_mib: u64,
}

impl Totals {
    /// `saved_mib` is what the project's machines and images take up.
    pub fn of(project: &Project, saved_mib: u64) -> Self {
        Self {
            machines: project.machines.len() as u64,
            memory_mib: project.machines.values().map(size).sum(),
            stored_mib: saved_mib + project.volumes.values().map(size).sum::<u64>(),
        }
    }

    /// Makes a `reservation` for what a call `want`s and counts it, or refuses and changes nothing. A
    /// project that is over one quota may still do what adds nothing to that.
    pub fn reserve(
        &mut self,
        (name, project): (&Name, &mut Project),
        want: &Want,
        reservation: Reservation,
    ) -> Result<()> {
        let (quotas, ledger) = (project.quotas, ledger_of(project, want.kind));
        let sizes = || want.names.iter().map(|name| ledger.get(name).map(size));
        let new = sizes().filter(Option::is_none).count() as u64;
        let mib = sizes().map(|it| u64::from(want.mib).saturating_sub(it.unwrap_or(0))).sum();
        let more = match want.kind {
            Kind::Volume => Self { stored_mib: mib, ..Self::default() },
            _ => Self { machines: new, memory_mib: mib, stored_mib: 0 },
        };
        // How much a machine or a checkpoint will store is not known, but it is something.
        let stores = more.stored_mib.max((new > 0 || want.names.is_empty()).into());
        for (field, most, used, more) in [
            ("max_machines", quotas.machines, self.machines, more.machines),
            ("max_memory_mib", quotas.memory_mib, self.memory_mib, more.memory_mib),
            ("max_stored_mib", quotas.stored_mib, self.stored_mib, stores),
        ] {
            if let Some(most) = most.filter(|&most| more > 0 && used + more > most) {
                return Err(Code::QuotaExceeded.because(format!(
                    "project {name} uses {used} of its {field} of {most}, and this needs {more} more. \
                     Delete something, or ask the operator to raise that quota"
                )));
            }
        }
        self.machines += more.machines;
        self.memory_mib += more.memory_mib;
        self.stored_mib += more.stored_mib;
        for name in &want.names {
            let reservations = &mut ledger.entry(name.clone()).or_default().reservations;
            reservations.retain(|it| it.call != reservation.call);
            reservations.push(reservation);
        }
        Ok(())
    }
}

/// Ends the reservations that `has_ended` picks. Whatever became of their calls, the account keeps their
/// sizes until it is checked against the name's log.
pub(super) fn settle(account: &mut Account, has_ended: impl Fn(&Reservation) -> bool) {
    let ended = account.reservations.extract_if(.., |it| has_ended(it));
    account.mib = ended.map(|it| it.mib).fold(account.mib, u32::max);
}

/// Ends the reservations of `call`. One that has had no effect leaves no trace.
pub(super) fn end_call(project: &mut Project, want: &Want, call: u64, has_had_effect: bool) {
    let ledger = ledger_of(project, want.kind);
    for name in &want.names {
        let Some(account) = ledger.get_mut(name) else { continue };
        if has_had_effect {
            settle(account, |it| it.call == call);
        } else {
            account.reservations.retain(|it| it.call != call);
        }
        if *account == Account::default() {
            ledger.remove(name);
        }
    }
}

/// Those names in `wants` that count for something already, apart from calls that are under way.
pub(super) fn with_accounts(project: &mut Project, wants: &[&Want]) -> Vec<LogName> {
    let mut found = Vec::new();
    for &Want { kind, names, .. } in wants {
        let ledger = ledger_of(project, *kind);
        let counted = names.iter().filter(|&name| ledger.get(name).is_some_and(|it| it.mib > 0));
        found.extend(counted.map(|name| LogName { kind: *kind, name: name.clone() }));
    }
    found.sort();
    found.dedup();
    found
}
