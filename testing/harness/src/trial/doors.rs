//! The hosts that clients may use just now: a trial's load balancer.

use std::sync::Arc;
use std::time::Duration;

use crate::checker::record::Role;
use crate::generator::Entries;
use parking_lot::Mutex;
use rand::seq::IndexedRandom;
use roost_client::Client;

use crate::trial::recorder::Recorder;

/// Long enough past Roost's 10 s to tell an answer that is late from one that never comes.
const PATIENCE: Duration = Duration::from_secs(13);

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Door {
    Open,
    /// The host is stopped. The load still goes there, to be answered when it is continued; a
    /// client that waits for each answer would be stuck just when it has most to see.
    Stuck,
    Closed,
}

#[derive(Clone)]
pub struct Doors {
    pub recorder: Recorder,
    /// The reference load's view of the same hosts.
    pub entries: Entries,
    clients: Arc<[Client]>,
    states: Arc<Mutex<Vec<Door>>>,
}

impl Doors {
    pub fn new(clients: &[Client], recorder: &Recorder) -> Self {
        let observed = |it: &Client| {
            it.with_timeout(PATIENCE).with_observer(recorder.observer(Role::Load, false))
        };
        let clients: Arc<[Client]> = clients.iter().map(observed).collect();
        let states = Arc::new(Mutex::new(vec![Door::Open; clients.len()]));
        let entries = Entries::new(clients.to_vec());
        Self { recorder: recorder.clone(), entries, clients, states }
    }

    pub fn count(&self) -> usize {
        self.clients.len()
    }

    pub fn name(&self, host: usize) -> String {
        self.recorder.host_name(self.clients[host].addr())
    }

    pub fn set(&self, host: usize, door: Door) {
        self.states.lock()[host] = door;
        let usable = self.hosts(|door| door != Door::Closed);
        self.entries.set(usable.into_iter().map(|host| self.clients[host].clone()).collect());
    }

    pub fn is_open(&self, host: usize) -> bool {
        self.states.lock()[host] == Door::Open
    }

    /// The hosts whose door is `wanted`; all of them if there is none, so that clients keep trying.
    fn hosts(&self, wanted: impl Fn(Door) -> bool) -> Vec<usize> {
        let states = self.states.lock();
        let hosts: Vec<_> = (0..states.len()).filter(|host| wanted(states[*host])).collect();
        if hosts.is_empty() { (0..states.len()).collect() } else { hosts }
    }

    pub fn client(&self, host: usize, role: Role) -> Client {
        self.clients[host].with_observer(self.recorder.observer(role, false))
    }

    /// A client of some host that is open, or now and then of one that is stuck.
    pub fn any(&self, role: Role) -> Client {
        let risk_it = rand::random_ratio(1, 20);
        let hosts = self.hosts(|door| door == Door::Open || risk_it && door == Door::Stuck);
        self.client(hosts.choose(&mut rand::rng()).copied().unwrap_or_default(), role)
    }

    pub fn anonymous(&self) -> Client {
        self.any(Role::Other)
            .without_token()
            .with_observer(self.recorder.observer(Role::Other, true))
    }
}
