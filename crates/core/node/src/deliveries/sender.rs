//! One host's deliveries to one webhook. A machine's events go one at a time and in order, and an event
//! that is refused holds up no other machine's.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use roost_fence::webhooks::Webhook;
use roost_types::tuning::SHORT_PAUSE;
use roost_types::{Event, Name};
use tokio::sync::{Notify, Semaphore};

use super::{Backlog, Deliveries};
use crate::event_log::{EventFilter, EventLog, Span};
use crate::tuning::events::{
    FIRST_RETRY_AFTER, MAX_RETRY_AFTER, PENDING_BYTES, POST_TIMEOUT, POSTS_PER_WEBHOOK,
};

pub(super) struct Sender {
    project: Option<Name>,
    name: Name,
    webhook: Mutex<Arc<Webhook>>,
    progress: Mutex<Progress>,
    has_inherited: Notify,
    posts: Semaphore,
}

#[derive(Default)]
struct Progress {
    /// The events that are being delivered, in the order in which they were taken.
    pending: VecDeque<Arc<Event>>,
    /// What other hosts have left. It is taken next.
    inherited: VecDeque<Arc<Event>>,
    /// The number after which this host's own events have yet to be taken.
    number: u64,
    given_up: u64,
    failure: Option<(u64, String)>,
}

impl Sender {
    pub fn new(project: Option<Name>, name: Name, webhook: Webhook) -> Self {
        let (webhook, posts) = (Mutex::new(webhook.into()), Semaphore::new(POSTS_PER_WEBHOOK));
        let (progress, has_inherited) = Default::default();
        Self { project, name, webhook, progress, has_inherited, posts }
    }

    pub fn backlog(&self) -> Backlog {
        let Progress { pending, inherited, given_up, failure, .. } = &*self.progress.lock();
        let pending = (pending.len() + inherited.len()) as u64;
        Backlog { pending, given_up: *given_up, failure: failure.clone() }
    }

    /// Takes on another host's events, unless they were for an earlier webhook of this name.
    pub fn inherit(&self, events: &[Arc<Event>]) {
        let since_unix_ms = self.webhook.lock().since_unix_ms;
        let own = events.iter().filter(|it| it.unix_ms >= since_unix_ms);
        self.progress.lock().inherited.extend(own.cloned());
        self.has_inherited.notify_one();
    }

    /// All that the webhook has yet to get, for a sender that is being stopped.
    pub fn undelivered(&self, log: &EventLog) -> VecDeque<Arc<Event>> {
        while !self.take(log, usize::MAX).is_empty() {}
        self.progress.lock().pending.clone()
    }

    /// Makes about so many `bytes` of events pending, and gives those.
    fn take(&self, log: &EventLog, mut bytes: usize) -> Vec<Arc<Event>> {
        let (filter, mut progress, mut events) = (self.filter(), self.progress.lock(), Vec::new());
        while bytes > 0
            && let Some(event) = progress.inherited.pop_front()
        {
            bytes = bytes.saturating_sub(event.bytes());
            events.push(event);
        }
        if bytes > 0 {
            let batch = log.read(&filter, Span::After { number: progress.number, bytes });
            let is_first = std::mem::replace(&mut progress.number, batch.next) == 0;
            if batch.has_gap && !is_first {
                progress.give_up();
            }
            events.extend(batch.events);
        }
        progress.pending.extend(events.iter().cloned());
        events
    }

    /// Takes new settings, unless the webhook has been replaced or disabled in between.
    pub fn adopt(&self, new: &Webhook) -> bool {
        let old = std::mem::replace(&mut *self.webhook.lock(), new.clone().into());
        (old.request, old.since_unix_ms) == (new.request, new.since_unix_ms)
    }

    fn filter(&self) -> EventFilter {
        let Webhook { since_unix_ms, settings, .. } = &**self.webhook.lock();
        EventFilter {
            project: self.project.clone(),
            machine: None,
            kinds: settings.kinds.clone(),
            only_sandboxes: settings.e2b_name.is_some(),
            since_unix_ms: *since_unix_ms,
        }
    }

    pub async fn run(self: Arc<Self>, all: Arc<Deliveries>) {
        let has_grown = all.log.has_grown(self.project.as_ref());
        // For each machine that has an event on its way, those that wait behind it.
        let mut queues = BTreeMap::<Name, VecDeque<Arc<Event>>>::new();
        let (mut delivering, mut pending_bytes) = (FuturesUnordered::new(), 0);
        loop {
            let has_grown = has_grown.notified();
            for event in self.take(&all.log, PENDING_BYTES.saturating_sub(pending_bytes)) {
                pending_bytes += event.bytes();
                if let Some(queue) = queues.get_mut(&event.machine) {
                    queue.push_back(event);
                } else {
                    queues.insert(event.machine.clone(), VecDeque::new());
                    delivering.push(self.deliver(&all, event));
                }
            }
            tokio::select! {
                biased;
                Some(done) = delivering.next() => {
                    pending_bytes -= done.bytes();
                    self.progress.lock().finish(&done);
                    match queues.get_mut(&done.machine).and_then(VecDeque::pop_front) {
                        Some(next) => delivering.push(self.deliver(&all, next)),
                        None => drop(queues.remove(&done.machine)),
                    }
                }
                () = has_grown => {}
                () = self.has_inherited.notified() => {}
            }
        }
    }

    /// Posts `event` until it is taken or too old, and gives it back.
    async fn deliver(&self, all: &Deliveries, event: Arc<Event>) -> Arc<Event> {
        let mut pause = FIRST_RETRY_AFTER;
        while event.unix_ms >= all.log.oldest_unix_ms() {
            let turn = self.posts.acquire().await;
            let failure = Box::pin(self.post(all, &event)).await.err();
            let outcome = if failure.is_none() { "delivered" } else { "failed" };
            metrics::counter!("roost_webhook_posts_total", "outcome" => outcome).increment(1);
            self.progress.lock().failure = failure.clone().map(|why| (all.log.now_unix_ms(), why));
            if failure.is_none() {
                return event;
            }
            // A failure keeps its turn for a while, so that a receiver which is down is asked only so often.
            all.env.sleep(FIRST_RETRY_AFTER).await;
            drop(turn);
            all.env.sleep(pause - FIRST_RETRY_AFTER).await;
            pause = MAX_RETRY_AFTER.min(pause * 2);
        }
        self.progress.lock().give_up();
        event
    }

    async fn post(&self, all: &Deliveries, event: &Event) -> Result<(), String> {
        let _room = loop {
            match all.posts.acquire(self.project.clone(), 1) {
                Some(room) => break room,
                None => all.env.sleep(SHORT_PAUSE).await,
            }
        };
        let (courier, webhook) =
            (all.courier.get().ok_or("the host is starting")?, self.webhook.lock().clone());
        let posted =
            all.env.timeout(POST_TIMEOUT, courier.post(&self.name, &webhook.settings, event)).await;
        posted.map_err(|_| format!("it did not answer in {} s", POST_TIMEOUT.as_secs()))?
    }
}

impl Progress {
    fn finish(&mut self, event: &Arc<Event>) {
        let position = self.pending.iter().position(|it| Arc::ptr_eq(it, event));
        self.pending.remove(position.expect("it was pending"));
    }

    fn give_up(&mut self) {
        self.given_up += 1;
        metrics::counter!("roost_webhook_events_given_up_total").increment(1);
    }
}
