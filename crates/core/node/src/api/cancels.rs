//! Bringing a client's cancel to whichever host serves its call. A call is known by a hash.

use std::collections::BTreeSet;
use std::net::SocketAddr;

use futures::future::join_all;
use roost_types::{Incarnation, Instant};

use super::Node;
use crate::absences::Presence;
use crate::calls::Call;
use crate::handler::call_on;
use crate::tuning::api::{CANCEL_AGAIN_AFTER, CANCEL_FOR, STATUS_TIMEOUT};

#[roost_types::boxed]
impl Node {
    /// Tells every host that `call` is cancelled. Returns false if one has not heard, and will not be told again.
    ///
    /// Those that are out of reach are told later, but only if the call `is_unique`. Otherwise that could
    /// end a later call with the same hash, so they are tried only while the client waits.
    pub async fn announce_cancel(&self, call: [u8; 16], is_unique: bool) -> bool {
        let (node, now, deadline) = (self.clone(), self.env().now(), self.deadline());
        self.host.cancels.note(call, now);
        let mut untold = self.host.absences.unaccounted_within(CANCEL_FOR);
        untold.extend(self.serving_peers().iter().map(|it| it.address));
        if self.tell_of_cancel(call, &mut untold, now).await {
            return true;
        }
        let room = is_unique.then(|| self.host.cancels.retries.clone().try_acquire_owned().ok());
        let Some(room) = room.flatten() else {
            return self.tell_of_cancel(call, &mut untold, deadline - STATUS_TIMEOUT).await;
        };
        self.env().spawn(async move {
            node.tell_of_cancel(call, &mut untold, now + CANCEL_FOR).await;
            drop(room);
        });
        true
    }

    /// Tries the `untold` hosts at least once, and `until` then. Returns whether none is left. A host
    /// is known by its address, since its calls outlast its lease.
    async fn tell_of_cancel(
        &self,
        call: [u8; 16],
        untold: &mut BTreeSet<SocketAddr>,
        until: Instant,
    ) -> bool {
        loop {
            let (local, mut peers) = (&self.local(), self.serving_peers());
            peers.retain(|it| untold.contains(&it.address));
            // One that has been paused for long counts as gone, and is told once it has a new lease.
            let absent = self.host.absences.unaccounted_within(CANCEL_FOR);
            untold.retain(|it| absent.contains(it) || peers.iter().any(|peer| peer.address == *it));
            let deadline = self.env().now() + STATUS_TIMEOUT;
            let tell = |peer| call_on(local, peer, Call::Cancelled(call), deadline);
            let answers = join_all(peers.iter().map(tell)).await;
            for (peer, _) in peers.iter().zip(answers).filter(|(_, answer)| answer.is_ok()) {
                untold.remove(&peer.address);
            }
            if untold.is_empty() || self.env().now() + CANCEL_AGAIN_AFTER > until {
                return untold.is_empty();
            }
            self.env().sleep(CANCEL_AGAIN_AFTER).await;
        }
    }

    /// The other hosts that may be serving a call.
    fn serving_peers(&self) -> Vec<Incarnation> {
        let own_address = self.local().lease.incarnation().address;
        let may_serve = |it: &Incarnation| {
            let presence = self.host.absences.presence(it.id);
            it.address != own_address && matches!(presence, Presence::Live | Presence::MayReturn)
        };
        self.host.gossip.members().into_iter().map(|it| it.incarnation).filter(may_serve).collect()
    }

    /// Completes once `call` is cancelled. If no earlier call can have had its hash, a cancel that has
    /// overtaken it counts too.
    pub fn until_cancelled(
        &self,
        call: [u8; 16],
        is_unique: bool,
    ) -> impl Future<Output = ()> + use<> {
        let (host, now) = (self.host.clone(), self.env().now());
        async move { host.cancels.until(call, (!is_unique).then_some(now), now).await }
    }
}
