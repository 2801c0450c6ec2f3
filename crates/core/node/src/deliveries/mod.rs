//! Delivering this host's events to webhooks. Each host delivers its own, so none has to lead.
//!
//! A host reads the webhooks only of projects that have events there, and in the background. An event
//! stays in the log meanwhile, so a webhook of which the host learns late misses nothing.

mod hand_over;
mod sender;
mod tallies;

use std::collections::BTreeMap;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, OnceLock};

use futures::{StreamExt, stream};
use parking_lot::Mutex;
use roost_fence::Fence;
use roost_fence::webhooks::{WebhookSettings, Webhooks};
use roost_store::Class;
use roost_types::tuning::SHORT_PAUSE;
use roost_types::{Env, Event, IncarnationId, Instant, Name, Task};
use serde::{Deserialize, Serialize};

use self::sender::Sender;
use crate::event_log::EventLog;
use crate::fair_limit::FairLimit;
use crate::tuning::api::PROJECT_READS_AT_ONCE;
use crate::tuning::events::{
    FINISH_POSTS_FOR, LAST_READ_FOR, POSTS, REVIEW_INTERVAL, WEBHOOKS_READ_EVERY,
};

/// Carries events to the world outside.
#[async_trait::async_trait]
pub trait Courier: Send + Sync + 'static {
    /// Posts `event` to the webhook of this `name`, or says why that has failed.
    async fn post(
        &self,
        name: &Name,
        webhook: &WebhookSettings,
        event: &Event,
    ) -> Result<(), String>;
}

/// What has yet to reach a webhook.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Backlog {
    /// How many events are waiting, or are being posted.
    pub pending: u64,
    /// How many have been given up, or lost with a host. A host answers with none, since the tallies have them.
    pub given_up: u64,
    /// When and why a host's latest post failed, if one's did.
    pub failure: Option<(u64, String)>,
}

impl std::ops::Add for Backlog {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        let (pending, given_up) = (self.pending + other.pending, self.given_up + other.given_up);
        Self { pending, given_up, failure: self.failure.max(other.failure) }
    }
}

pub(crate) struct Deliveries {
    env: Env,
    fence: Fence,
    log: Arc<EventLog>,
    courier: OnceLock<Box<dyn Courier>>,
    posts: FairLimit<Option<Name>>,
    /// By project. The operator is None.
    subscribers: Mutex<BTreeMap<Option<Name>, Subscriber>>,
    /// By key in the bucket.
    inherited: Mutex<BTreeMap<String, hand_over::Inherited>>,
    has_handed_over: AtomicBool,
    /// By project.
    counts: Mutex<BTreeMap<Option<Name>, tallies::Counts>>,
    writing_tallies: tokio::sync::Mutex<()>,
}

/// Another host's events, by the webhook that they are for.
type Inheritance = BTreeMap<Name, Vec<Arc<Event>>>;

#[derive(Default)]
struct Subscriber {
    revision: u64,
    read_again_at: Instant,
    /// Whether its webhooks have been read since the host began to hand its events over.
    is_current: bool,
    /// One has no task once its events have been handed over.
    senders: BTreeMap<Name, (Arc<Sender>, Option<Task>)>,
}

impl Deliveries {
    pub fn new(env: Env, fence: Fence, log: Arc<EventLog>) -> Arc<Self> {
        let (courier, subscribers, inherited, has_handed_over) = Default::default();
        Arc::new(Self {
            env,
            fence,
            log,
            courier,
            posts: FairLimit::new(POSTS),
            subscribers,
            inherited,
            has_handed_over,
            counts: Mutex::default(),
            writing_tallies: tokio::sync::Mutex::default(),
        })
    }

    /// Delivers for as long as the host runs.
    pub async fn run(self: Arc<Self>, courier: Box<dyn Courier>) {
        self.courier.get_or_init(|| courier);
        loop {
            let _ = self.env.timeout(REVIEW_INTERVAL, self.log.has_new_project.notified()).await;
            self.review().await;
        }
    }

    /// Drops what is too old, and reads the webhooks that are due.
    async fn review(self: &Arc<Self>) {
        self.log.expire();
        let (mut projects, now) = (self.log.projects(), self.env.now());
        {
            let mut subscribers = self.subscribers.lock();
            subscribers.retain(|project, it| {
                projects.contains(project) || it.senders.values().any(|it| !it.0.is_done())
            });
            projects.extend(subscribers.keys().cloned());
            let is_due = |it: &_| subscribers.get(it).is_none_or(|it| it.read_again_at <= now);
            projects.retain(is_due);
        }
        stream::iter(projects)
            .for_each_concurrent(PROJECT_READS_AT_ONCE, |it| self.read_webhooks(it))
            .await;
    }

    /// Reads a project's webhooks, and goes by them from now on. If that fails, a review does it again.
    pub async fn read_webhooks(self: &Arc<Self>, project: Option<Name>) {
        self.read_and_inherit(project, &Inheritance::new()).await;
    }

    /// The same, which also gives them the events that another host has left. Returns whether it has.
    async fn read_and_inherit(self: &Arc<Self>, project: Option<Name>, left: &Inheritance) -> bool {
        let read = self.fence.webhooks(project.as_ref(), Class::Flush).read().await;
        let mut subscribers = self.subscribers.lock();
        if self.has_handed_over.load(SeqCst) && !left.is_empty() {
            return false;
        }
        let subscriber = subscribers.entry(project.clone()).or_default();
        subscriber.read_again_at =
            self.env.now() + if read.is_ok() { WEBHOOKS_READ_EVERY } else { REVIEW_INTERVAL };
        let Ok(read) = read else { return false };
        // Another read may have overtaken this one. A record that is gone has been deleted by hand.
        let Webhooks { revision, by_name } = read.map(|it| it.0).unwrap_or_default();
        if std::mem::replace(&mut subscriber.revision, revision) > revision {
            subscriber.read_again_at = self.env.now();
            return false;
        }
        subscriber.is_current = true;
        let mut old = std::mem::take(&mut subscriber.senders);
        for (name, webhook) in by_name.into_iter().filter(|it| it.1.settings.is_enabled) {
            let events = left.get(&name).map_or(&[][..], Vec::as_slice);
            let kept = old.remove(&name).filter(|it| it.0.adopt(&webhook));
            let sender = kept.inspect(|it| it.0.inherit(events)).unwrap_or_else(|| {
                let sender = Arc::new(Sender::new(project.clone(), name.clone(), webhook));
                sender.inherit(events);
                (sender.clone(), Some(self.env.spawn_owned(sender.run(self.clone()))))
            });
            subscriber.senders.insert(name, sender);
        }
        true
    }

    pub fn backlog(&self, project: &Option<Name>, name: &Name) -> Backlog {
        let subscribers = self.subscribers.lock();
        let sender = subscribers.get(project).and_then(|it| it.senders.get(name));
        sender.filter(|it| it.1.is_some()).map(|it| it.0.backlog()).unwrap_or_default()
    }

    /// Reads the webhooks of every project that has events here. Returns whether that has worked.
    async fn read_all_webhooks(self: &Arc<Self>) -> bool {
        self.subscribers
            .lock()
            .values_mut()
            .for_each(|it| (it.read_again_at, it.is_current) = (Instant::default(), false));
        let _ = self.env.timeout(LAST_READ_FOR, self.review()).await;
        let is_current = |it: &_| self.subscribers.lock().get(it).is_some_and(|it| it.is_current);
        self.log.projects().iter().all(is_current)
    }

    /// Gives the webhooks that are not failing a little time.
    pub async fn catch_up(&self) {
        let is_moving = |(sender, _): &(Arc<Sender>, _)| {
            let backlog = sender.backlog();
            backlog.pending > 0 && backlog.failure.is_none()
        };
        let by = self.env.now() + FINISH_POSTS_FOR;
        while self.env.now() < by
            && self.subscribers.lock().values().any(|it| it.senders.values().any(is_moving))
        {
            self.env.sleep(SHORT_PAUSE).await;
        }
    }

    /// Leaves the events that webhooks have yet to get for another host, and then records its counts, unless
    /// that would take past `counted_by`. Returns whether no event is lost uncounted.
    pub async fn finish(self: &Arc<Self>, me: IncarnationId, counted_by: Option<Instant>) -> bool {
        // The host may not have been told of a new webhook, and may have time for only one call to the bucket.
        let (has_left, knows_all) = futures::join!(self.hand_over(), self.read_all_webhooks());
        let has_left = has_left && self.finish_hand_over().await;
        self.write_last_tallies(me, has_left, counted_by).await && has_left && knows_all
    }
}
