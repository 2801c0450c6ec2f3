//! A host that exits leaves its undelivered events in the bucket, and another takes them from there.
//!
//! Each host looks for them when it starts, and one host does for a while after any has gone. Two may take
//! the same events, which are then delivered twice.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;

use roost_fence::FenceError;
use roost_fence::undelivered::{Owed, Undelivered};
use roost_types::tuning::SHORT_PAUSE;
use roost_types::{Event, IncarnationId};

use super::{Deliveries, Inheritance};
use crate::tuning::events::{
    INHERITED_BYTES, LEAVE_EVENTS_FOR, LOOK_FOR_LEFT_EVENTS_FOR, REVIEW_INTERVAL,
};

impl Deliveries {
    /// Stops delivering, and leaves the rest for another host.
    pub(super) async fn hand_over(&self) {
        self.has_handed_over.store(true, SeqCst);
        let left = self.take_undelivered();
        let leaving = async {
            while self.fence.leave_undelivered(self.env.random(), &left).await.is_err() {
                self.env.sleep(SHORT_PAUSE).await;
            }
        };
        let events = left.events.len();
        if events > 0 && self.env.timeout(LEAVE_EVENTS_FOR, leaving).await.is_err() {
            tracing::warn!(events, "the bucket is away, so events that await webhooks are lost");
        }
    }

    fn take_undelivered(&self) -> Undelivered {
        let (mut left, mut positions) = (Undelivered::default(), BTreeMap::new());
        let subscribers = std::mem::take(&mut *self.subscribers.lock());
        for (project, subscriber) in subscribers {
            let mut by_webhook = BTreeMap::new();
            for (name, (sender, _)) in subscriber.senders {
                let position = |event: Arc<Event>| {
                    *positions.entry(event.id()).or_insert_with(|| {
                        left.events.push(event);
                        left.events.len() as u32 - 1
                    })
                };
                let events = sender.undelivered(&self.log);
                by_webhook.insert(name, Vec::from_iter(events.into_iter().map(position)));
            }
            by_webhook.retain(|_, events| !events.is_empty());
            if !by_webhook.is_empty() {
                left.owed.push(Owed { project, by_webhook });
            }
        }
        left
    }

    /// Takes what other hosts leave, for as long as this one runs. `fleet` gives this host and all that are alive.
    pub async fn take_over(
        self: &Arc<Self>,
        fleet: impl Fn() -> (IncarnationId, BTreeSet<IncarnationId>),
    ) {
        let (mut were_alive, mut look_until) = (BTreeSet::new(), self.env.now());
        let mut must_look = true;
        while !self.has_handed_over.load(SeqCst) {
            let ((me, alive), now) = (fleet(), self.env.now());
            if !were_alive.is_subset(&alive) {
                look_until = now + LOOK_FOR_LEFT_EVENTS_FOR;
            }
            must_look |= now < look_until && alive.first() == Some(&me);
            were_alive = alive;
            if must_look && self.env.formats().has_v6() {
                must_look = !self.take_all_left().await.unwrap_or(false);
            }
            self.env.sleep(REVIEW_INTERVAL).await;
        }
    }

    /// Returns whether it has taken all.
    async fn take_all_left(self: &Arc<Self>) -> Result<bool, FenceError> {
        for key in self.fence.list_undelivered().await? {
            if self.inherited_bytes() > INHERITED_BYTES {
                return Ok(false);
            }
            let Undelivered { events, owed } = match self.fence.read_undelivered(&key).await {
                Err(error @ FenceError::Unreadable { .. }) => {
                    tracing::warn!(%error, "cannot deliver the events that a host has left");
                    continue;
                }
                read => read?.unwrap_or_default(),
            };
            for Owed { project, by_webhook } in owed {
                let event_at = |position: u32| events.get(position as usize).cloned();
                let inheritance: Inheritance = (by_webhook.into_iter())
                    .map(|(name, at)| (name, at.into_iter().filter_map(event_at).collect()))
                    .collect();
                while !self.read_and_inherit(project.clone(), &inheritance).await {
                    self.env.sleep(REVIEW_INTERVAL).await;
                }
            }
            // To begin again would take the same events once more.
            while self.fence.delete_undelivered(key.clone()).await.is_err() {
                self.env.sleep(REVIEW_INTERVAL).await;
            }
        }
        Ok(true)
    }

    fn inherited_bytes(&self) -> usize {
        let subscribers = self.subscribers.lock();
        subscribers
            .values()
            .flat_map(|it| it.senders.values())
            .map(|it| it.0.inherited_bytes())
            .sum()
    }
}
