//! Connects this host's lease, and its watches on others, to the network.
//!
//! All that answers a datagram here runs on the liveness thread, and asks nothing of gossip. So
//! requests and guests delay no heartbeat, no grant and no ending.

use std::collections::{BTreeSet, VecDeque};
use std::net::SocketAddr;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use roost_fence::Fence;
use roost_fence::lease::{Beat, Lease};
use roost_fence::tuning::KNOCK_TIMEOUT;
use roost_fence::watch::{Verdict, Watches};
use roost_gossip::Gossip;
use roost_types::codec::Format;
use roost_types::{Env, Incarnation, IncarnationId, Network};

use super::membership::Membership;
use super::message::Message;
use crate::relay::Relays;
use crate::tuning::liveness::{
    CHOOSE_WITNESSES_EVERY, FLEET_OBSERVATIONS, HOST_OBSERVATIONS, QUESTIONS_KEPT,
};

pub(crate) struct Heartbeats {
    liveness: Env,
    network: Arc<dyn Network>,
    lease: Lease,
    watches: Watches,
    membership: Arc<Membership>,
    /// The last few questions: about whom, and from where.
    questions: Mutex<VecDeque<(IncarnationId, SocketAddr)>>,
}

/// Why a host observes a lease.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Duty {
    /// It is among the first in that lease's ranking.
    Appointed,
    /// Those have not answered it.
    Backup,
}

impl Heartbeats {
    /// Sends heartbeats for `lease` until `env` is cancelled.
    pub fn start(
        env: &Env,
        fence: Fence,
        lease: Lease,
        gossip: Gossip,
        membership: Arc<Membership>,
        network: Arc<dyn Network>,
        relays: Arc<Relays>,
    ) -> Arc<Self> {
        let heartbeats = Arc::new_cyclic(|this: &Weak<Self>| {
            let this = this.clone();
            let on_end = move |peer| {
                gossip.announce_ended(peer);
                this.upgrade().inspect(|this| this.liveness.spawn(this.clone().report_end(peer)));
            };
            let reach = (env.clone(), network.clone(), membership.clone());
            let knock = move |holder| {
                let (env, network, membership) = reach.clone();
                Box::pin(may_be_there(env, network, membership, holder)) as _
            };
            let relays = relays.clone();
            let offer = move |holder| relays.offer(holder);
            let watches = Watches::new(env, fence, lease.clone(), knock, offer, on_end);
            let (liveness, questions) = (env.liveness(), Mutex::default());
            Self { liveness, network, lease, watches, membership, questions }
        });
        env.spawn(heartbeats.clone().choose_witnesses(env.clone(), relays));
        heartbeats.liveness.spawn(heartbeats.clone().send_heartbeats());
        heartbeats
    }

    /// Keeps the candidates to witness the lease, and the peers that may relay it, in step with gossip.
    /// This alone runs among the requests.
    async fn choose_witnesses(self: Arc<Self>, env: Env, relays: Arc<Relays>) {
        let (mut chosen, mut to_relay) = ((Vec::new(), true), (Vec::new(), Vec::new()));
        loop {
            let candidates = self.membership.candidates_to_witness();
            let has_peers = !candidates.is_empty() || self.membership.misses_a_peer();
            let first = Vec::from_iter(candidates.iter().map(|it| it.address));
            let others = self.membership.addresses_besides(&first);
            if (&first, &others) != (&to_relay.0, &to_relay.1) {
                to_relay = (first.clone(), others.clone());
                relays.set_peers(first, others);
            }
            if (&candidates, has_peers) != (&chosen.0, chosen.1) {
                chosen = (candidates.clone(), has_peers);
                self.lease.set_candidates(candidates, has_peers);
            }
            env.sleep_coarsely(CHOOSE_WITNESSES_EVERY).await;
        }
    }

    async fn send_heartbeats(self: Arc<Self>) {
        let (from, peer) = (self.me().address, self.me().id);
        loop {
            for (to, beat) in self.lease.heartbeats() {
                let message = match beat {
                    Beat::Heartbeat(heartbeat) => Message::Heartbeat { from, heartbeat },
                    // A question about itself gets an answer, and renews no grant.
                    Beat::Ping => Message::Missed { from, peer },
                };
                self.send(to, message);
            }
            self.lease.heartbeats_are_due().await;
        }
    }

    pub(super) fn me(&self) -> &Incarnation {
        self.lease.incarnation()
    }

    /// Asks the `observer` at that address about `peer`.
    pub(super) fn ask(self: &Arc<Self>, observer: SocketAddr, peer: IncarnationId) {
        let (this, from) = (self.clone(), self.me().address);
        // Sending takes a lock, which a thread that is short of CPU must never hold.
        self.liveness.spawn(async move { this.send(observer, Message::Missed { from, peer }) });
    }

    fn send(&self, to: SocketAddr, message: Message) {
        self.network.send_liveness(to, message.encode().into());
    }

    /// Tells the hosts that have lately asked about `peer`, and so have requests waiting, that its
    /// lease has ended. Gossip would take a few hops more.
    async fn report_end(self: Arc<Self>, peer: IncarnationId) {
        let askers: BTreeSet<_> =
            self.questions.lock().iter().filter(|it| it.0 == peer).map(|it| it.1).collect();
        for asker in askers {
            self.send(asker, Message::Report { peer, verdict: Verdict::Ended });
        }
    }

    /// Handles a datagram. If it is an observer's report, that is returned.
    pub(super) fn on_datagram(&self, datagram: &[u8]) -> Option<(IncarnationId, Verdict)> {
        match Message::decode(datagram).ok()? {
            Message::Heartbeat { from, heartbeat } => {
                self.send(from, Message::Grant(self.watches.on_heartbeat(heartbeat)?));
            }
            Message::HeldUp { .. } => {}
            Message::Grant(grant) => self.lease.on_grant(grant),
            Message::Missed { from, peer } => {
                let verdict = self.observe(peer, Duty::Appointed)?;
                let mut questions = self.questions.lock();
                questions.truncate(QUESTIONS_KEPT - 1);
                questions.push_front((peer, from));
                drop(questions);
                self.send(from, Message::Report { peer, verdict });
            }
            Message::Report { peer, .. } if peer == self.me().id => self.lease.on_pong(),
            Message::Report { peer, verdict } => return Some((peer, verdict)),
        }
        None
    }

    /// Observes the lease of `peer`, unless this host already observes its share of the fleet's.
    pub(super) fn observe(&self, peer: IncarnationId, duty: Duty) -> Option<Verdict> {
        if peer == self.me().id {
            return None;
        }
        let (listing, (least, most)) = (self.membership.listing(), HOST_OBSERVATIONS.into_inner());
        let share = FLEET_OBSERVATIONS.checked_div(listing.len()).unwrap_or(0).clamp(least, most);
        let limit = if duty == Duty::Backup { share / 2 } else { share };
        self.watches.observe(peer, listing.get(&peer).cloned(), limit)
    }
}

/// Whether the process of `holder` may still listen. One that was started again in its place does not
/// count. Only the threads that serve requests may ask gossip about that, and they may be late.
async fn may_be_there(
    env: Env,
    network: Arc<dyn Network>,
    membership: Arc<Membership>,
    holder: Incarnation,
) -> bool {
    let is_refused = network.is_refused(holder.address);
    let has_successor = env.run(async move { membership.has_successor(&holder) });
    let (is_refused, has_successor) =
        futures::join!(is_refused, env.timeout(KNOCK_TIMEOUT / 2, has_successor));
    !is_refused && has_successor != Ok(true)
}
