//! What a machine may reach, for the uploads that its guests have left on this host.

use std::sync::Arc;

use parking_lot::Mutex;
use roost_fence::record::{Machine, Record};
use roost_types::egress::Egress;
use roost_types::tuning::{ACCESS_RECHECK_INTERVAL, REQUEST_DEADLINE};
use roost_types::{Code, Env, Instant, Life, LogName, Name, Position};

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
    is_deleted: bool,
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

    /// Reads what another owner has committed. All of the machine's uploads share these reads.
    pub async fn catch_up(&self, name: &Name, replica: &Replica, env: &Env) {
        let now = env.now();
        {
            let mut known = self.known.lock();
            let is_fresh = known.read_at.is_some_and(|at| now < at + ACCESS_RECHECK_INTERVAL / 2);
            if is_fresh || known.is_deleted {
                return;
            }
            known.read_at = Some(now);
        }
        match replica.read(&LogName::machine(name), now + REQUEST_DEADLINE).await {
            Ok(record) if self.machine_in(&record).is_some() => self.note(&record),
            Err(error) if error.code != Code::NotFound => {}
            _ => self.known.lock().is_deleted = true,
        }
    }
}
