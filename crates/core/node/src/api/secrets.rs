//! Telling every host that a secret has changed, so that none goes on using what it remembers.
//!
//! The news is only a count for each group of secrets. A host that misses it finds the change when it next
//! reads the bucket.

use std::sync::atomic::Ordering::SeqCst;

use futures::future::join_all;
use roost_gossip::{Member, Status};

use super::Node;
use crate::calls::Call;
use crate::handler::call_on;
use crate::tuning::api::STATUS_TIMEOUT;

impl Node {
    /// Tells the hosts that can be reached that the secret with this `hash` may have changed, or that any may.
    pub async fn announce_secret_change(&self, hash: Option<u8>) {
        self.host.note_secret_change(hash);
        self.tell_peers(Call::SecretChanged(hash)).await;
    }

    /// Sends `news` once to every other host, whatever comes of it.
    pub(super) async fn tell_peers(&self, news: Call) {
        let (local, deadline) =
            (&self.local(), self.deadline().min(self.env().now() + STATUS_TIMEOUT));
        let news = &news;
        let tell = |member: Member| async move {
            call_on(local, &member.incarnation, news.clone(), deadline).await
        };
        let is_peer = |it: &Member| it.status != Status::Dead && it.incarnation.id != local.id();
        join_all(local.gossip().members().into_iter().filter(is_peer).map(tell)).await;
    }

    /// A number that rises whenever this host is told so of that secret, or of another in its group.
    pub fn secret_changes(&self, hash: u8) -> u64 {
        self.host.changes_of_secret(hash).load(SeqCst)
    }
}
