//! What a machine may reach, for the uploads that its guests have left on this host.

use std::sync::Arc;

use parking_lot::Mutex;
use roost_fence::record::{Machine, Record};
use roost_types::egress::Egress;
use roost_types::tuning::{ACCESS_RECHECK_INTERVAL, REQUEST_DEADLINE};
use roost_types::{Env, Instant, Life, LogName, Name, Position, Result};

use crate::replica::Replica;

/// It follows the commits of one life of a machine, and outlasts its stay on this host.
pub(super) struct LastRules {
    pub life: Life,
    known: Mutex<Known>,
}

#[derive(Default)]
struct Known {
    position: Position,
    outbound: bool,
    rules: Option<Arc<Egress>>,
    read_at: Option<Instant>,
    /// Whether the last read failed, or found the machine gone. It may have missed a change.
    is_in_doubt: bool,
    is_final: bool,
}

impl LastRules {
    pub fn new(life: Life) -> Self {
        Self { life, known: Mutex::default() }
    }

    pub fn get(&self) -> Option<Arc<Egress>> {
        let known = self.known.lock();
        Egress::in_effect(known.outbound, known.rules.clone())
    }

    /// Takes the rules in `record`, if that is a newer one of this life.
    pub fn note(&self, record: &Record) {
        let mut known = self.known.lock();
        if let Some(machine) = self.machine_in(record)
            && record.position >= known.position
        {
            (known.position, known.outbound) = (record.position, machine.settings.outbound);
            known.rules.clone_from(&machine.profile.egress);
        }
    }

    fn machine_in<'a>(&self, record: &'a Record) -> Option<&'a Machine> {
        record.machine().filter(|it| it.life() == self.life)
    }

    /// Says whether this host ends the machine's life, and so has seen its last commit.
    pub fn set_final(&self, is_final: bool) {
        self.known.lock().is_final = is_final;
    }

    /// The rules after [`Self::catch_up`]. They allow nothing if that could not learn them.
    pub fn as_read(&self) -> Option<Arc<Egress>> {
        let known = self.known.lock();
        let is_sure = known.is_final || !known.is_in_doubt;
        Egress::in_effect(known.outbound && is_sure, known.rules.clone())
    }

    /// Reads what another owner has committed. All of the machine's uploads share these reads.
    pub async fn catch_up(&self, name: &Name, replica: &Replica, env: &Env) {
        let now = env.now();
        {
            let mut known = self.known.lock();
            let is_fresh = known.read_at.is_some_and(|at| now < at + ACCESS_RECHECK_INTERVAL / 2);
            if is_fresh || known.is_final {
                return;
            }
            known.read_at = Some(now);
        }
        self.note_read(replica.read(&LogName::machine(name), now + REQUEST_DEADLINE).await);
    }

    fn note_read(&self, read: Result<Record>) {
        let record = read.ok().filter(|it| self.machine_in(it).is_some());
        if let Some(record) = &record {
            self.note(record);
        }
        self.known.lock().is_in_doubt = record.is_none();
    }
}

#[cfg(test)]
mod tests {
    use roost_types::{Code, Epoch};

    use super::*;

    /// S1431.
    #[test]
    fn a_host_that_cannot_read_the_rules_allows_nothing_unless_it_deleted_the_machine() {
        for code in [Code::NotFound, Code::Unavailable] {
            for is_final in [false, true] {
                let rules = LastRules::new(Life(Epoch(1)));
                rules.known.lock().outbound = true;
                assert!(rules.as_read().is_none());
                rules.set_final(is_final);
                rules.note_read(Err(code.because("no record")));
                assert!(rules.as_read() == Egress::in_effect(is_final, None));
            }
        }
    }
}
