//! One host's deliveries to one webhook. A machine's events go one at a time and in order, and an event
//! that is refused holds up no other machine's.
//!
//! A sender keeps none of this host's events alive. So the log's bound is the only one, and no event has
//! to wait for room here.

use std::collections::{BTreeMap, VecDeque};
use std::sync::{Arc, Weak};
use std::time::Duration;

use futures::StreamExt;
use futures::future::OptionFuture;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use roost_fence::record::RequestId;
use roost_fence::webhooks::Webhook;
use roost_types::tuning::SHORT_PAUSE;
use roost_types::{Event, Name};
use tokio::sync::{Notify, Semaphore};

use super::{Backlog, Deliveries};
use crate::event_log::{EventFilter, EventLog, Span};
use crate::tuning::events::{
    FIRST_RETRY_AFTER, MAX_RETRY_AFTER, POST_TIMEOUT, POSTS_PER_WEBHOOK, RETRIES_PER_WEBHOOK,
};

pub(super) struct Sender {
    pub project: Option<Name>,
    pub name: Name,
    webhook: Mutex<Arc<Webhook>>,
    progress: Mutex<Progress>,
    has_inherited: Notify,
    posts: Semaphore,
    /// A post that follows a failure needs one of these too, so some turns are always left for new events.
    retries: Semaphore,
    /// A post that follows the longest pause needs one of these first, and keeps it for a while if it fails. So a
    /// receiver that stays down is asked only so often, and a newer event does not wait for that.
    late_retries: Semaphore,
}

#[derive(Default)]
struct Progress {
    /// Each machine's events, in order. The first is being delivered.
    queues: BTreeMap<Name, VecDeque<Owed>>,
    /// The machines whose queues are new, and have nothing delivering them yet.
    unstarted: Vec<Name>,
    /// The number after which this host's own events have yet to be taken.
    number: u64,
    /// How many have been given up since they were last counted.
    given_up: u64,
    failure: Option<(u64, String)>,
}

enum Owed {
    /// An event in this host's log. It `is_late` once a count has found it waiting.
    Own { event: Weak<Event>, is_late: bool },
    /// One that another host has left. The bucket has it too.
    Inherited(Arc<Event>),
}

impl Owed {
    /// The event, unless the log has dropped it.
    fn get(&self) -> Option<Arc<Event>> {
        match self {
            Self::Own { event, .. } => event.upgrade(),
            Self::Inherited(event) => Some(event.clone()),
        }
    }
}

impl Sender {
    pub fn new(project: Option<Name>, name: Name, webhook: Webhook) -> Self {
        let (webhook, posts) = (Mutex::new(webhook.into()), Semaphore::new(POSTS_PER_WEBHOOK));
        let (progress, has_inherited) = Default::default();
        Self {
            project,
            name,
            webhook,
            progress,
            has_inherited,
            posts,
            retries: Semaphore::new(RETRIES_PER_WEBHOOK),
            late_retries: Semaphore::new(RETRIES_PER_WEBHOOK),
        }
    }

    /// What has been given up is not here, but in the webhook's record.
    pub fn backlog(&self) -> Backlog {
        let Progress { queues, failure, .. } = &*self.progress.lock();
        let pending = queues.values().map(|it| it.len() as u64).sum();
        Backlog { pending, given_up: 0, failure: failure.clone() }
    }

    /// Whether it has nothing left to deliver or to count.
    pub fn is_done(&self) -> bool {
        let progress = self.progress.lock();
        progress.queues.is_empty() && progress.given_up == 0
    }

    pub fn request(&self) -> RequestId {
        self.webhook.lock().request
    }

    /// How many events a crash would lose, unless the webhook keeps up, and how many have been given up since
    /// the last call.
    pub fn take_counts(&self) -> (u64, u64) {
        let mut progress = self.progress.lock();
        let (mut waiting, mut dropped, mut is_behind) = (0, 0, progress.failure.is_some());
        for queue in progress.queues.values_mut() {
            queue.retain_mut(|owed| {
                let Owed::Own { event, is_late } = owed else { return true };
                let is_kept = event.strong_count() > 0;
                *if is_kept { &mut waiting } else { &mut dropped } += 1;
                is_behind |= std::mem::replace(is_late, true);
                is_kept
            });
        }
        progress.give_up(dropped);
        (if is_behind { waiting } else { 0 }, std::mem::take(&mut progress.given_up))
    }

    /// Takes on another host's events, unless they were for an earlier webhook of this name.
    pub fn inherit(&self, events: &[Arc<Event>]) {
        let since_unix_ms = self.webhook.lock().since_unix_ms;
        let own = events.iter().filter(|it| it.unix_ms >= since_unix_ms);
        let mut progress = self.progress.lock();
        own.for_each(|event| progress.push(&event.machine, Owed::Inherited(event.clone())));
        self.has_inherited.notify_one();
    }

    /// All that the webhook has yet to get, for a sender that is being stopped.
    pub fn undelivered(&self, log: &EventLog) -> Vec<Arc<Event>> {
        self.catch_up(log);
        self.progress.lock().queues.values().flatten().filter_map(Owed::get).collect()
    }

    /// Queues all that is new in the log.
    fn catch_up(&self, log: &EventLog) {
        let (filter, mut progress) = (self.filter(), self.progress.lock());
        loop {
            let batch =
                log.read(&filter, Span::After { number: progress.number, bytes: usize::MAX });
            let is_first = std::mem::replace(&mut progress.number, batch.next) == 0;
            progress.give_up((batch.has_gap && !is_first).into());
            for it in &batch.events {
                progress.push(&it.machine, Owed::Own { event: Arc::downgrade(it), is_late: false });
            }
            if !batch.is_cut_short {
                return;
            }
        }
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
        let mut delivering = FuturesUnordered::new();
        loop {
            let has_grown = has_grown.notified();
            self.catch_up(&all.log);
            let unstarted = std::mem::take(&mut self.progress.lock().unstarted);
            delivering.extend(unstarted.into_iter().map(|machine| self.deliver(&all, machine)));
            tokio::select! {
                biased;
                Some(()) = delivering.next() => {}
                () = has_grown => {}
                () = self.has_inherited.notified() => {}
            }
        }
    }

    /// Posts each event of `machine` until it is taken or is no longer kept.
    async fn deliver(&self, all: &Deliveries, machine: Name) {
        let mut pause = None::<Duration>;
        loop {
            let longest = pause.filter(|it| *it == MAX_RETRY_AFTER);
            let late = OptionFuture::from(longest.map(|_| self.late_retries.acquire())).await;
            let retry = OptionFuture::from(pause.map(|_| self.retries.acquire())).await;
            let turn = self.posts.acquire().await;
            let Some(event) = self.progress.lock().first(&machine, all.log.oldest_unix_ms()) else {
                return;
            };
            let failure = Box::pin(self.post(all, &event)).await.err();
            let outcome = if failure.is_none() { "delivered" } else { "failed" };
            metrics::counter!("roost_webhook_posts_total", "outcome" => outcome).increment(1);
            self.progress.lock().failure = failure.clone().map(|why| (all.log.now_unix_ms(), why));
            if failure.is_none() {
                self.progress.lock().queues.get_mut(&machine).and_then(VecDeque::pop_front);
                pause = None;
                continue;
            }
            drop((event, turn, retry));
            all.env.sleep(FIRST_RETRY_AFTER).await;
            drop(late);
            let next = pause.map_or(FIRST_RETRY_AFTER, |last| MAX_RETRY_AFTER.min(last * 2));
            all.env.sleep(*pause.insert(next) - FIRST_RETRY_AFTER).await;
        }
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
    fn push(&mut self, machine: &Name, owed: Owed) {
        if !self.queues.contains_key(machine) {
            self.unstarted.push(machine.clone());
        }
        self.queues.entry(machine.clone()).or_default().push_back(owed);
    }

    /// The next event of `machine` that is still worth a try. If there is none, its queue is removed.
    fn first(&mut self, machine: &Name, oldest_unix_ms: u64) -> Option<Arc<Event>> {
        while let Some(owed) = self.queues.get(machine)?.front() {
            if let Some(event) = owed.get().filter(|it| it.unix_ms >= oldest_unix_ms) {
                return Some(event);
            }
            self.queues.get_mut(machine)?.pop_front();
            self.give_up(1);
        }
        self.queues.remove(machine);
        None
    }

    fn give_up(&mut self, events: u64) {
        if events > 0 {
            self.given_up += events;
            metrics::counter!("roost_webhook_events_given_up_total").increment(events);
        }
    }
}
