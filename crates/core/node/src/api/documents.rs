//! Has the documents that an earlier build wrote given their checksums and marks.

use std::collections::BTreeSet;

use roost_fence::document::SeenDocuments;
use roost_types::Instant;

use super::Node;
use crate::tuning::background::{
    DOCUMENTS_CHECK_EVERY, DOCUMENTS_PAUSE_FACTOR, DOCUMENTS_RETRY_AFTER,
};
use crate::tuning::reconcile::POLL_INTERVAL;

#[roost_types::boxed]
impl Node {
    /// One host goes through the documents now and then. An earlier build drops a checksum whenever it
    /// writes, so that is also done when a host has left, which may have been the last such one.
    pub async fn protect_documents(self) {
        let (env, gossip) = (self.env(), &self.host.gossip);
        let (mut seen, mut due, mut hosts) =
            (SeenDocuments::default(), Instant::default(), BTreeSet::new());
        loop {
            if gossip.is_first("documents") {
                let members = gossip.members().into_iter().map(|it| it.incarnation.id);
                let before = std::mem::replace(
                    &mut hosts,
                    members.filter(|&id| !gossip.has_ended(id)).collect(),
                );
                let began = env.now();
                if due <= began || !before.is_subset(&hosts) {
                    due = match self.host.fence.protect_documents(&mut seen).await {
                        Ok(()) => env.now() + DOCUMENTS_CHECK_EVERY,
                        Err(error) => {
                            tracing::debug!(%error, "cannot give every document a checksum yet");
                            env.now() + DOCUMENTS_RETRY_AFTER
                        }
                    };
                    let pause = (env.now() - began) * DOCUMENTS_PAUSE_FACTOR;
                    env.sleep(pause.min(DOCUMENTS_CHECK_EVERY)).await;
                }
            } else {
                (seen, due) = Default::default();
            }
            env.sleep_coarsely(POLL_INTERVAL).await;
        }
    }
}
