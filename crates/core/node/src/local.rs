//! One incarnation of a host: a lease, and the work that is done under it.

use std::sync::Arc;

use roost_fence::Fence;
use roost_fence::lease::Lease;
use roost_gossip::Gossip;
use roost_types::{Env, IncarnationId};

use crate::calls::{LatestAttempts, Peers};
use crate::host::Host;
use crate::liveness::{FailureDetector, Heartbeats, Membership};
use crate::machine::Machines;
use crate::ranking::{Ranking, Survey};
use crate::replica::Replica;
use crate::routing::Searches;

/// Holds the parts of one incarnation. Each part owns its state. The fence, the replica and the
/// machines are the host's, and pass to the next incarnation. The rest ends with the lease.
pub(crate) struct LocalIncarnation {
    pub host: Arc<Host>,
    /// The tasks that are started through this end with the incarnation.
    pub env: Env,
    pub fence: Fence,
    pub lease: Lease,
    pub peers: Peers,
    pub replica: Arc<Replica>,
    pub membership: Arc<Membership>,
    pub detector: Arc<FailureDetector>,
    pub searches: Searches,
    pub attempts: LatestAttempts,
    /// Kept here so that a new incarnation never waits behind a survey of the last one.
    pub last_survey: tokio::sync::Mutex<Option<Arc<Survey>>>,
    pub machines: Arc<Machines>,
}

impl LocalIncarnation {
    /// Begins an incarnation, which inherits the machines of the `previous` one.
    pub fn new(host: Arc<Host>, lease: Lease, previous: Option<&Self>) -> Arc<Self> {
        let env = host.parts.env.scoped();
        let (gossip, peers) = (&host.gossip, Peers(host.parts.network.clone(), env.clone()));
        let (fence, replica) = (host.fence.clone(), host.replica.clone());
        let membership =
            Arc::new(Membership::new(lease.incarnation().id, gossip.clone(), fence.clone()));
        let heartbeats = Heartbeats::start(
            &env,
            fence.clone(),
            lease.clone(),
            gossip.clone(),
            membership.clone(),
            host.parts.network.clone(),
            host.relays.clone(),
        );
        let detector = FailureDetector::new(
            env.clone(),
            gossip.clone(),
            membership.clone(),
            heartbeats,
            peers.clone(),
        );
        let machines = match previous {
            None => {
                let machines =
                    Arc::new(Machines::new(host.clone(), lease.clone(), detector.clone()));
                machines.watch_memory();
                machines
            }
            Some(previous) => {
                previous.machines.rejoin(lease.clone(), detector.clone());
                previous.machines.clone()
            }
        };
        machines.advertise();
        Arc::new(Self {
            last_survey: Default::default(),
            host,
            env,
            fence,
            lease,
            peers,
            replica,
            membership,
            detector,
            searches: Searches::default(),
            attempts: LatestAttempts::new(),
            machines,
        })
    }

    pub fn id(&self) -> IncarnationId {
        self.lease.incarnation().id
    }

    pub fn gossip(&self) -> &Gossip {
        &self.host.gossip
    }

    pub fn ranking(&self) -> Ranking<'_> {
        Ranking {
            me: self.id(),
            gossip: self.gossip(),
            detector: &self.detector,
            machines: &*self.machines,
        }
    }
}
