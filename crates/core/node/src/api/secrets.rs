//! Telling every host that a secret has changed, so that none goes on using what it remembers.
//!
//! The news is only a count for each group of secrets. A host that has no lease is not told. It sets no guest's
//! headers until it has a new one, and then trusts nothing that it read before.

use std::sync::atomic::Ordering::SeqCst;

use futures::future::{join, join_all};
use roost_fence::lease::LeaseState;
use roost_gossip::{Member, Status};
use roost_store::Class;
use roost_types::{Code, IncarnationId, Result};

use super::Node;
use crate::calls::Call;
use crate::handler::call_on;
use crate::tuning::api::{STATUS_TIMEOUT, TELL_AGAIN_AFTER};

#[roost_types::boxed]
impl Node {
    /// Tells the hosts that can be reached that the secret with this `hash` may have changed, or that any may.
    pub async fn announce_secret_change(&self, hash: Option<u8>) {
        self.host.note_secret_change(hash);
        self.tell_peers(Call::SecretChanged(hash)).await;
    }

    /// The same, but it fails unless every host has been told, or has lost its lease, by the call's deadline.
    pub async fn confirm_secret_change(&self, hash: u8) -> Result<()> {
        self.host.note_secret_change(Some(hash));
        let (local, gossip) = (self.local(), &self.host.gossip);
        let tell = |id| self.tell_until_heard(id, Call::SecretChanged(Some(hash)));
        // Gossip's members do not wait for the listing, which may fail.
        let known = Vec::from_iter(gossip.statuses().into_iter().map(|(id, _)| id));
        let tell_the_rest = async {
            let leases = local.membership.list_leases(Class::Waiting).await?;
            join_all(leases.keys().copied().filter(|id| !known.contains(id)).map(tell)).await;
            Ok(())
        };
        let telling = join(join_all(known.iter().copied().map(tell)), tell_the_rest);
        let late = |_| Code::Unavailable.because("not every host has answered");
        self.env().timeout_at(self.deadline(), telling).await.map_err(late)?.1
    }

    /// Completes once the incarnation `id` has had `news`, or can no longer act.
    async fn tell_until_heard(&self, id: IncarnationId, news: Call) {
        let (local, gossip) = (&self.local(), &self.host.gossip);
        while id != local.id() && !gossip.has_ended(id) {
            if let Some(Member { incarnation, .. }) = gossip.member(id)
                && call_on(local, &incarnation, news.clone(), self.soon()).await.is_ok()
            {
                return;
            }
            let lease = self.host.fence.read_lease(id, Class::Waiting).await;
            if lease.is_ok_and(|it| it.is_none_or(|it| it.record.state == LeaseState::Ended)) {
                return;
            }
            self.env().sleep(TELL_AGAIN_AFTER).await;
        }
    }

    /// Sends `news` once to every other host, whatever comes of it.
    async fn tell_peers(&self, news: Call) {
        let (local, deadline) =
            (&self.local(), self.deadline().min(self.env().now() + STATUS_TIMEOUT));
        let news = &news;
        let tell = |member: Member| async move {
            call_on(local, &member.incarnation, news.clone(), deadline).await
        };
        let is_peer = |it: &Member| it.status != Status::Dead && it.incarnation.id != local.id();
        join_all(local.gossip().members().into_iter().filter(is_peer).map(tell)).await;
    }

    /// This changes whenever this host is told so of that secret or of another in its group, and with its lease.
    pub fn secret_changes(&self, hash: u8) -> (IncarnationId, u64) {
        (self.incarnation_id(), self.host.changes_of_secret(hash).load(SeqCst))
    }
}
