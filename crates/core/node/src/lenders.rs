//! Borrows a machine's chunks from the cache of its last host: before a move, and for a while after.
//!
//! A machine that is asked for while its host restarts wakes elsewhere, on its working set from the
//! bucket. The rest of it is ten times as large, and can wait until that host is back.

use std::net::SocketAddr;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::BoxFuture;
use metrics::counter;
use roost_chunks::Hash;
use roost_chunks::prefetch::{LastHost, Lender};
use roost_gossip::{Gossip, Member, Status};
use roost_types::{Env, HostName, Incarnation, Instant, LogName, Name};

use crate::calls::{Answer, Call, Peers, Route};
use crate::recent::Recent;
use crate::tuning::background::{BORROW_AFTER_MOVE_FOR, LEND_TO_RUNNING_WITHIN};
use crate::tuning::reconcile::RETURN_WITHIN;

pub(crate) struct Lenders {
    me: SocketAddr,
    env: Env,
    gossip: Gossip,
    peers: Peers,
    /// Where each machine has lately come from, and until when that host may be restarting.
    last_hosts: Recent<Name, (HostName, Instant)>,
}

impl Lenders {
    pub fn new(me: SocketAddr, peers: Peers, gossip: Gossip) -> Self {
        let (env, last_hosts) = (peers.1.clone(), Recent::new(BORROW_AFTER_MOVE_FOR));
        Self { me, env, gossip, peers, last_hosts }
    }

    /// The way to the cache of `host`, which is given up on unless each call is answered `within` this.
    pub fn of(&self, host: &Incarnation, within: Duration) -> Box<dyn Lender> {
        Box::new(PeerCache { peers: self.peers.clone(), route: Route::to(host), within })
    }

    /// Notes whose the machine was, before this host's claim replaces its row. Only a host that has
    /// released it is expected back.
    pub fn note_takeover(&self, name: &Name, was_released: bool) {
        let last = self.gossip.author_of(&LogName::machine(name)).map(|it| it.incarnation);
        if let Some(last) = last.filter(|it| it.address != self.me) {
            let now = self.env.now();
            let awaited_until = if was_released { now + RETURN_WITHIN } else { now };
            self.last_hosts.insert(name.clone(), (last.host, awaited_until), now);
        }
    }

    pub fn last_host_of(&self, name: &Name) -> LastHost {
        let Some((host, awaited_until)) = self.last_hosts.get(name, self.env.now()) else {
            return LastHost::default();
        };
        let is_it = |it: &Member| it.incarnation.host == host && it.status == Status::Alive;
        let member = self.gossip.members().into_iter().find(is_it);
        LastHost {
            lender: member.map(|it| self.of(&it.incarnation, LEND_TO_RUNNING_WITHIN)),
            is_awaited: self.env.now() < awaited_until,
        }
    }
}

struct PeerCache {
    peers: Peers,
    route: Route,
    within: Duration,
}

impl Lender for PeerCache {
    fn lend(&self, hashes: Vec<Hash>) -> BoxFuture<'_, Option<Bytes>> {
        let Self { peers, route, within } = self;
        let answer = peers.call(*route, Call::Lend(hashes), peers.1.now() + *within);
        let bytes = |answer| {
            let Ok(Answer::Pack(Some(bytes))) = answer else { return None };
            counter!("roost_chunks_borrowed_bytes_total").increment(bytes.len() as u64);
            Some(bytes)
        };
        answer.map(bytes).boxed()
    }
}
