//! The hosts that requests enter at.

use std::net::SocketAddr;
use std::sync::Arc;

use parking_lot::{Mutex, RwLock};
use rand::seq::IndexedRandom;

use roost_client::Client;

/// What a load balancer would know. Clones share one list, which may change under a running load.
#[derive(Clone)]
pub struct Entries(Arc<RwLock<Arc<[Client]>>>);

impl Entries {
    /// Enters at these hosts, of which there must be at least one.
    pub fn new(clients: Vec<Client>) -> Self {
        assert!(!clients.is_empty(), "a load needs a host to enter at");
        Self(Arc::new(RwLock::new(clients.into())))
    }

    /// Enters at these hosts from now on. An empty list is ignored: requests then fail, as they should.
    pub fn set(&self, clients: Vec<Client>) {
        if !clients.is_empty() {
            *self.0.write() = clients.into();
        }
    }

    /// The present list.
    pub fn all(&self) -> Arc<[Client]> {
        self.0.read().clone()
    }

    /// One at random.
    pub fn any(&self) -> Client {
        choose(&self.all(), None)
    }
}

/// The same hosts over connections of one thread's own, so that no answer has to cross threads.
pub(super) struct OwnEntries {
    shared: Entries,
    /// The list that was copied, and the copy.
    copy: Mutex<(Arc<[Client]>, Vec<Client>)>,
}

impl OwnEntries {
    pub fn new(shared: &Entries) -> Self {
        Self { shared: shared.clone(), copy: Mutex::default() }
    }

    /// One at random, and if possible not the one that has just failed.
    pub fn any_but(&self, failed: Option<SocketAddr>) -> Client {
        let (latest, mut copy) = (self.shared.all(), self.copy.lock());
        if !Arc::ptr_eq(&latest, &copy.0) {
            let own = |client: &Client| {
                let kept = copy.1.iter().find(|kept| kept.addr() == client.addr());
                // The ledger counts on a request arriving before it is given up, or never.
                client
                    .with_resets()
                    .with_connections_of(kept.unwrap_or(&Client::new(client.addr())))
            };
            let clients = latest.iter().map(own).collect();
            *copy = (latest, clients);
        }
        choose(&copy.1, failed)
    }

    /// Makes room for new connections. Each host's have stayed as many as they were at their most.
    pub fn close_spares(&self) {
        self.copy.lock().1.iter().for_each(Client::close_spares);
    }
}

fn choose(clients: &[Client], failed: Option<SocketAddr>) -> Client {
    let mut two = clients.choose_multiple(&mut rand::rng(), 2);
    two.find(|client| Some(client.addr()) != failed).unwrap_or(&clients[0]).clone()
}
