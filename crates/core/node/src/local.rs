//! One incarnation of a host: a lease, and what is owned under it. All of it ends with the lease.

use std::sync::Arc;

use roost_fence::Fence;
use roost_fence::lease::Lease;
use roost_gossip::Gossip;
use roost_types::{Code, Env, IncarnationId, Instant, Result};

use crate::calls::{LatestAttempts, Peers, RouteError};
use crate::host::Host;
use crate::liveness::{Backlog, FailureDetector, Membership};
use crate::machine::Machines;
use crate::ranking::Ranking;
use crate::replica::Replica;

/// Holds the parts of one incarnation. Each part owns its state, and none outlasts the lease.
pub(crate) struct LocalIncarnation {
    pub host: Arc<Host>,
    /// The tasks that are started through this end with the incarnation.
    pub env: Env,
    pub fence: Fence,
    pub lease: Lease,
    pub peers: Peers,
    pub replica: Replica,
    pub membership: Arc<Membership>,
    pub detector: Arc<FailureDetector>,
    pub backlog: Backlog,
    pub attempts: LatestAttempts,
    pub machines: Machines,
}

impl LocalIncarnation {
    /// `on_probation` is for a host whose last incarnation was revoked. It may still be cut off and be
    /// revoked again, so it takes no machine until it has reached a majority.
    pub fn new(host: Arc<Host>, lease: Lease, on_probation: bool) -> Arc<Self> {
        let env = host.parts.env.scoped();
        let (gossip, peers) = (&host.gossip, Peers(host.parts.network.clone()));
        let fence = Fence::new(env.clone(), host.parts.bucket.clone());
        let membership =
            Arc::new(Membership::new(lease.incarnation().id, gossip.clone(), fence.clone()));
        let local = Self {
            replica: Replica::new(env.clone(), gossip.clone(), fence.clone()),
            detector: FailureDetector::new(
                env.clone(),
                fence.clone(),
                lease.clone(),
                gossip.clone(),
                membership.clone(),
                peers.clone(),
            ),
            machines: Machines::new(&host.config, host.parts.driver.drivers(), on_probation),
            backlog: Backlog::default(),
            attempts: LatestAttempts::new(),
            membership,
            peers,
            fence,
            host,
            env,
            lease,
        };
        local.advertise();
        Arc::new(local)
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
            machines: &self.machines,
        }
    }

    /// Stops everything that was done under the lease.
    pub async fn end(&self) {
        self.env.cancel();
        self.machines.abandon().await;
    }

    /// Tells the fleet how full this host is.
    pub fn advertise(&self) {
        let summary = self.machines.summary();
        metrics::gauge!("roost_slots").set(if summary.draining { 0 } else { summary.slots });
        metrics::gauge!("roost_machines").set(summary.machines);
        metrics::gauge!("roost_machines_running").set(summary.running);
        self.gossip().set_summary(summary);
    }

    /// Sends a request back while the lease has lapsed, to wait at the host where it entered. If it
    /// waited here and the lease then ended, that host could not know that it had had no effect.
    pub fn check_lease(&self) -> Result<(), RouteError> {
        if self.lease.is_live() {
            return Ok(());
        }
        let host = &self.host.config.host;
        let why = format!("host {host} cannot renew its lease; the bucket may be unreachable");
        Err(RouteError::Later(Code::Unavailable.because(why)))
    }

    /// Waits out a lapse of the lease. Returns false if the lease ends, or `deadline` comes.
    pub async fn await_lease(&self, deadline: Instant) -> bool {
        self.env.timeout_at(deadline, self.lease.until_live()).await == Ok(true)
    }
}
