//! When a host's lease must be live, and when it must not be.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use crate::oracle::{Trouble, demand, run_of};
use crate::world::{Host, World};

/// Within this time of a fault, every host has chosen its witnesses again and written its lease.
const RECOVERY: Duration = Duration::from_secs(10);

impl World {
    /// Whether nothing has been wrong lately.
    pub(crate) fn is_calm(&self) -> bool {
        !self.oracle().troubles.any_since(self.now().saturating_sub(RECOVERY), |_| true)
    }

    /// Demands that the hosts with witnesses can answer throughout what they promise to ride out of
    /// an outage that begins now, for as long as nothing else befalls them or their witnesses.
    pub async fn demand_ride_out(&self) -> Infallible {
        let (began, hosts) = (self.now(), self.hosts());
        let promised = |host: &Arc<Host>| {
            let node = host.node().filter(roost_node::Node::is_ready)?;
            let (oracle, id) = (self.oracle(), node.incarnation_id());
            oracle.witnesses(id).filter(|witnesses| !witnesses.is_empty())?;
            Some((host.name.clone(), node, began + oracle.promised_ride_out(id)))
        };
        let promises: Vec<_> = hosts.iter().filter_map(promised).collect();
        let is_other_fault =
            |it| !matches!(it, Trouble::Bucket(_) | Trouble::Guest | Trouble::OneGuest(_));
        while !self.oracle().troubles.any_since(began, is_other_fault)
            && !hosts.iter().any(|host| host.leaving.is_cancelled())
        {
            for (name, node, _) in promises.iter().filter(|(.., until)| self.now() < *until) {
                let (is_live, after) = (node.is_ready(), self.now() - began);
                demand!(self.oracle(), is_live, "ride-out", "{name} stopped after {after:?}");
                self.oracle().count("moments of an outage ridden out");
            }
            self.pass_ms(200).await;
        }
        std::future::pending().await
    }

    /// If the object at `key` is a lease that has just been ended, its holder must have stopped.
    pub(crate) fn demand_no_answers_under_ended_lease(&self, key: &str) {
        // A planted bug has to be found by what clients are told.
        let is_promised = self.setup.removed.is_none() && !self.setup.has_wrong_clocks();
        let Some(id) = run_of(key).filter(|_| is_promised) else { return };
        if self.oracle().holder(id).is_none() {
            let mut nodes = self.hosts().into_iter().filter_map(|host| host.node());
            let answers = nodes.any(|node| node.incarnation_id() == id && node.is_ready());
            demand!(self.oracle(), !answers, "one-host", "{id} answers under an ended lease");
        }
    }
}
