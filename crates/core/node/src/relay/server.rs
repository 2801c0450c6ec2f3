//! Makes calls to the bucket for peers that cannot.

use std::net::SocketAddr;
use std::sync::Arc;

use bytes::Bytes;
use roost_fence::lease::Lease;
use roost_store::{Bucket, Reply, Request, StoreError};
use roost_types::codec::Format;
use roost_types::{Env, Instant, MAX_DATAGRAM_BYTES, Network};
use tokio::sync::Semaphore;

use super::message::{Answer, Call, Datagram, News};
use crate::host::Parts;
use crate::tuning::liveness::{
    RELAYED_ANSWER_COPIES, RELAYED_CALL_BYTES, RELAYED_CALLS, RELAYED_RENEWALS,
};

pub(super) struct Server {
    env: Env,
    network: Arc<dyn Network>,
    address: SocketAddr,
    bucket: Bucket,
    renewals: Arc<Semaphore>,
    calls: Semaphore,
}

impl Server {
    pub fn new(address: SocketAddr, parts: &Parts) -> Self {
        ["lease", "data"].into_iter().for_each(|kind| relayed(kind).increment(0));
        Self {
            env: parts.env.clone(),
            network: parts.network.clone(),
            address,
            bucket: parts.bucket.clone(),
            renewals: Arc::new(Semaphore::new(RELAYED_RENEWALS)),
            calls: Semaphore::new(RELAYED_CALLS as usize),
        }
    }

    /// A host whose `own` lease has lapsed may have deadlocked. It declines, since `peer` would go
    /// on to send it all its calls.
    pub fn on_probe(&self, peer: SocketAddr, id: u64, own: &Lease) {
        let news = match own.is_live() {
            true if self.bucket.can_relay() => News::Willing,
            true if self.bucket.can_relay_slowly() && self.env.formats().has_v8() => News::Slow,
            _ => News::Declined,
        };
        self.tell(peer, id, news);
    }

    /// Offers `peer` this host's services, or else those of its `own_relay`.
    pub fn offer(&self, peer: SocketAddr, own_relay: Option<SocketAddr>) {
        let relay = match self.bucket.can_relay() {
            true => Some(self.address),
            false => self.bucket.relayed_for().and(own_relay),
        };
        if let Some(relay) = relay.filter(|_| self.env.formats().has_v8()) {
            self.network.send_liveness(peer, Datagram::Offer { relay }.encode().into());
        }
    }

    /// Makes a call on the lease of `peer`.
    pub fn on_ask(self: &Arc<Self>, peer: SocketAddr, id: u64, request: Request) {
        let permit = self.renewals.clone().try_acquire_owned().ok();
        let Some(permit) = permit.filter(|_| self.bucket.may_relay(&request)) else {
            return self.tell(peer, id, News::Declined);
        };
        let server = self.clone();
        self.env.liveness().spawn(async move {
            let reply = server.bucket.relay_for_lease(request).await;
            let news = reply.map_or(News::Declined, News::Answered);
            (0..RELAYED_ANSWER_COPIES).for_each(|_| server.tell(peer, id, news.clone()));
            drop(permit);
            server.env.spawn(async { relayed("lease").increment(1) });
        });
    }

    fn tell(&self, peer: SocketAddr, id: u64, news: News) {
        let datagram = Datagram::Tell { from: self.address, id, news }.encode();
        match datagram.len() <= MAX_DATAGRAM_BYTES {
            true => self.network.send_liveness(peer, datagram.into()),
            // Only a lease that has ended or is spoilt is so large. Its holder reads it over a connection.
            false => self.tell(peer, id, News::Declined),
        }
    }

    /// This host may have been stopped with the call in hand, so it sends nothing after the `deadline`.
    pub async fn on_call(&self, call: Bytes, deadline: Instant) -> Bytes {
        let request = Call::decode(&call);
        drop(call);
        let reply = match request {
            Ok(Call(request)) => tokio::select! {
                biased;
                () = self.env.sleep_until(deadline) => {
                    StoreError::Unknown(format!("its relay {} ran out of time", self.address)).into()
                }
                reply = self.relay(request), if self.env.now() < deadline => reply,
            },
            Err(error) => StoreError::Unreachable(error.to_string()).into(),
        };
        Answer(reply).encode().into()
    }

    async fn relay(&self, request: Request) -> Reply {
        if !self.bucket.may_relay(&request) {
            return StoreError::Unreachable(format!("its relay {} declined", self.address)).into();
        }
        let weight = request.size_bytes().div_ceil(RELAYED_CALL_BYTES);
        let weight = weight.clamp(1, RELAYED_CALLS.into()) as u32;
        let Ok(_permit) = self.calls.try_acquire_many(weight) else {
            return StoreError::Busy.into();
        };
        relayed("data").increment(1);
        self.bucket.relay(request).await
    }
}

fn relayed(kind: &'static str) -> metrics::Counter {
    metrics::counter!("roost_bucket_relayed_total", "kind" => kind)
}
