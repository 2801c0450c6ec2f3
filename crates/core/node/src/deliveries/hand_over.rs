//! A host that exits leaves its undelivered events in the bucket, and they stay there until an heir has delivered them.
//!
//! Each host looks for them when it starts, and a few hosts, drawn by chance, do every few seconds.
//! An heir that is wrongly taken for dead gets a successor, and some events are then delivered twice.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, Weak};

use roost_fence::FenceError;
use roost_fence::undelivered::{Owed, StaleTallies, Undelivered};
use roost_types::tuning::SHORT_PAUSE;
use roost_types::{Event, IncarnationId, Name};

use super::{Deliveries, Inheritance};
use crate::tuning::events::{
    HOSTS_THAT_LOOK, INHERITED_BYTES, LEAVE_EACH_MIB_FOR, LEAVE_EVENTS_FOR, REVIEW_INTERVAL,
};

/// An object of events whose heir this host is.
pub(super) struct Inherited {
    /// Each lives only for as long as some webhook is owed it.
    events: Vec<Weak<Event>>,
    /// By project, those that no sender has yet.
    unqueued: BTreeMap<Option<Name>, Inheritance>,
    /// Those of the host that left it, until they have been corrected.
    stale_tallies: Option<StaleTallies>,
}

impl From<Undelivered> for Inherited {
    fn from(Undelivered { events, owed, stale_tallies, .. }: Undelivered) -> Self {
        let event_at = |position: u32| events.get(position as usize).cloned();
        let inheritance = |Owed { project, by_webhook }| {
            let events_of =
                |(name, at): (_, Vec<_>)| (name, at.into_iter().filter_map(event_at).collect());
            (project, by_webhook.into_iter().map(events_of).collect())
        };
        let unqueued = owed.into_iter().map(inheritance).collect();
        Self { events: events.iter().map(Arc::downgrade).collect(), unqueued, stale_tallies }
    }
}

impl Deliveries {
    /// Stops delivering to the webhooks that it knows, and leaves the rest for another host. Returns whether that has worked.
    pub(super) async fn hand_over(&self) -> bool {
        self.has_handed_over.store(true, SeqCst);
        self.count_undelivered();
        let left = Undelivered { stale_tallies: self.stale_tallies(), ..self.take_undelivered() };
        self.leave(left).await
    }

    /// Does the same for the webhooks of which it has learnt since.
    pub(super) async fn finish_hand_over(&self) -> bool {
        if !self.leave(self.take_undelivered()).await {
            return false;
        }
        // What it had inherited and not delivered is among what it has left.
        let _ = self.env.timeout(LEAVE_EVENTS_FOR, self.delete_inherited(|_| true)).await;
        true
    }

    async fn leave(&self, left: Undelivered) -> bool {
        let leaving = async {
            while self.fence.leave_undelivered(self.env.random(), &left).await.is_err() {
                self.env.sleep(SHORT_PAUSE).await;
            }
        };
        let (events, bytes) =
            (left.events.len(), left.events.iter().map(|it| it.bytes()).sum::<usize>());
        let by = self.env.now() + LEAVE_EVENTS_FOR + LEAVE_EACH_MIB_FOR * (bytes >> 20) as u32;
        let is_needed = events > 0 || left.stale_tallies.is_some();
        if is_needed && self.env.timeout_at(by, leaving).await.is_err() {
            tracing::warn!(events, "the bucket is away, so events that await webhooks are lost");
            return false;
        }
        true
    }

    /// Deletes the objects with all of whose events this host is done.
    async fn delete_inherited(&self, is_done: impl Fn(&Weak<Event>) -> bool) {
        let keys: Vec<_> = (self.inherited.lock().iter())
            .filter(|(_, it)| it.unqueued.is_empty() && it.stale_tallies.is_none())
            .filter(|(_, it)| it.events.iter().all(&is_done))
            .map(|(key, _)| key.clone())
            .collect();
        for key in keys {
            if self.fence.delete_undelivered(key.clone()).await.is_ok() {
                self.inherited.lock().remove(&key);
            }
        }
    }

    /// Stops the senders that are running, and gives what they owe.
    fn take_undelivered(&self) -> Undelivered {
        let (mut left, mut positions) = (Undelivered::default(), BTreeMap::new());
        for (project, subscriber) in self.subscribers.lock().iter_mut() {
            let mut by_webhook = BTreeMap::new();
            for (name, (sender, task)) in &mut subscriber.senders {
                if task.take().is_none() {
                    continue;
                }
                let position = |event: Arc<Event>| {
                    *positions.entry(event.id()).or_insert_with(|| {
                        left.events.push(event);
                        left.events.len() as u32 - 1
                    })
                };
                // Copies that were inherited from several objects would multiply at each restart.
                let (mut events, mut seen) = (sender.undelivered(&self.log), BTreeSet::new());
                events.retain(|event| seen.insert(event.id()));
                by_webhook.insert(name.clone(), Vec::from_iter(events.into_iter().map(position)));
            }
            by_webhook.retain(|_, events| !events.is_empty());
            if !by_webhook.is_empty() {
                left.owed.push(Owed { project: project.clone(), by_webhook });
            }
        }
        left
    }

    /// Takes what other hosts leave, for as long as this one runs. `fleet` gives this host and all that are alive.
    pub async fn take_over(
        self: &Arc<Self>,
        fleet: impl Fn() -> (IncarnationId, BTreeSet<IncarnationId>),
    ) {
        let mut must_look = true;
        while !self.has_handed_over.load(SeqCst) {
            let (me, alive) = fleet();
            must_look |= self.env.random() % (alive.len().max(1) as u64) < HOSTS_THAT_LOOK;
            if must_look {
                let is_anothers = |heir| heir != me && alive.contains(&heir);
                must_look = !self.take_all_left(me, is_anothers).await.unwrap_or(false);
            }
            futures::join!(self.queue_inherited(), self.correct_stale_tallies());
            let is_delivered =
                |event: &Weak<_>| event.strong_count() == 0 && !self.has_handed_over.load(SeqCst);
            self.delete_inherited(is_delivered).await;
            self.env.sleep(REVIEW_INTERVAL).await;
        }
    }

    /// Returns whether it has taken all.
    async fn take_all_left(
        self: &Arc<Self>,
        me: IncarnationId,
        is_anothers: impl Fn(IncarnationId) -> bool,
    ) -> Result<bool, FenceError> {
        for key in self.fence.list_undelivered().await? {
            if self.inherited_bytes() > INHERITED_BYTES {
                return Ok(false);
            }
            let read = match self.fence.read_undelivered(&key).await {
                Err(error @ FenceError::Unreadable { .. }) => {
                    tracing::warn!(%error, "cannot deliver the events that a host has left");
                    continue;
                }
                read => read?,
            };
            let Some((mut left, version)) = read else { continue };
            if left.heir.replace(me).is_some_and(&is_anothers)
                || self.inherited.lock().contains_key(&key)
            {
                continue;
            }
            self.fence.claim_undelivered(&key, &left, version).await?;
            self.inherited.lock().insert(key, left.into());
        }
        Ok(true)
    }

    /// Gives inherited events to their senders. Those of a project whose webhooks cannot be read wait.
    async fn queue_inherited(self: &Arc<Self>) {
        let unqueued: Vec<_> = self
            .inherited
            .lock()
            .iter()
            .map(|(key, it)| (key.clone(), it.unqueued.clone()))
            .collect();
        for (key, by_project) in unqueued {
            for (project, inheritance) in by_project {
                if self.read_and_inherit(project.clone(), &inheritance).await {
                    self.inherited.lock().get_mut(&key).map(|it| it.unqueued.remove(&project));
                }
            }
        }
    }

    /// Takes the inherited events out of the tallies of the hosts that left them, where they would count as lost.
    async fn correct_stale_tallies(&self) {
        let stale: Vec<_> = (self.inherited.lock().iter())
            .filter_map(|(key, it)| Some((key.clone(), it.stale_tallies.clone()?)))
            .collect();
        for (key, StaleTallies { source, projects }) in stale {
            let mut is_done = true;
            for project in projects {
                let cleared = self.fence.clear_waiting(project.as_ref(), source).await;
                is_done &= cleared.err().is_none_or(|error| error.is_damage());
            }
            if is_done && let Some(inherited) = self.inherited.lock().get_mut(&key) {
                inherited.stale_tallies = None;
            }
        }
    }

    fn inherited_bytes(&self) -> usize {
        let inherited = self.inherited.lock();
        inherited
            .values()
            .flat_map(|it| &it.events)
            .filter_map(Weak::upgrade)
            .map(|it| it.bytes())
            .sum()
    }
}
