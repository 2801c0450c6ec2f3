//! The queue of a machine's commits. A capture that has not begun to upload gives way to a later
//! one that can stand in for it.

use std::collections::VecDeque;
use std::sync::atomic::AtomicBool;
use std::sync::{Arc, OnceLock};

use roost_fence::log::PackedWriter;
use roost_fence::wakes::Wake;
use roost_types::{Instant, PAGE_BYTES, Settings};
use tokio::sync::{mpsc, oneshot};

use super::backlog::Change;
use super::contents::Moment;
use super::{Contents, Edit, Reply};
use crate::admission::{CommitQueue, QueuedCommit, UploadPermit};
use crate::calls::Report;
use crate::machine::disks::{FrozenDisk, RootDisk};
use crate::machine::services::Services;

/// A commit that has been asked for. It may take several entries.
pub(super) struct Job {
    pub contents: Contents,
    pub edit: Edit,
    pub reply: Option<Reply<Report>>,
    /// Whether a caller is waiting for it, though not for its reply.
    pub is_awaited: bool,
    pub is_cancelled: Arc<AtomicBool>,
    /// The first wake since it was queued. This job must not take that one's mark away.
    pub later_wake: Arc<OnceLock<Wake>>,
    pub queued: QueuedCommit,
    pub queued_at: Instant,
    /// The last capture before it, if it is to keep that and the saved state may not have it.
    pub moment: Option<Arc<Moment>>,
    /// Keeps its edit in the backlog.
    pub change: Option<Arc<Change>>,
    /// The later changes of settings that share its entry, and so its outcome.
    pub merged: Vec<Job>,
}

/// What the actor sends to the log writer.
pub(super) enum Order {
    Commit(Box<Job>),
    Follow(Arc<RootDisk>),
    Pack(oneshot::Sender<PackedWriter>),
}

/// The writer's end of the queue.
pub(super) struct Jobs {
    arriving: mpsc::UnboundedReceiver<Order>,
    /// Jobs that have been looked at and not yet taken. They come before those still arriving.
    waiting: VecDeque<Box<Job>>,
    /// A root disk that has been announced, and that the writer has yet to follow.
    next_disk: Option<Arc<RootDisk>>,
    /// Who is waiting for a copy of the writer.
    pub wants_writer: Option<oneshot::Sender<PackedWriter>>,
}

impl Jobs {
    pub fn new(arriving: mpsc::UnboundedReceiver<Order>) -> Self {
        Self { arriving, waiting: VecDeque::new(), next_disk: None, wants_writer: None }
    }

    /// Waits for an order. This can be cut short. The task is dropped with the actor's end.
    pub async fn await_order(&mut self) {
        match self.arriving.recv().await {
            Some(order) => self.file(order),
            None => std::future::pending().await,
        }
    }

    /// Looks at all the orders that have arrived, and returns the new root disk if one has been announced.
    pub fn take_orders(&mut self) -> Option<Arc<RootDisk>> {
        while let Ok(order) = self.arriving.try_recv() {
            self.file(order);
        }
        self.next_disk.take()
    }

    fn file(&mut self, order: Order) {
        match order {
            Order::Commit(job) => self.push(job),
            Order::Follow(disk) => self.next_disk = Some(disk),
            Order::Pack(reply) => self.wants_writer = Some(reply),
        }
    }

    pub fn push(&mut self, job: Box<Job>) {
        self.waiting.push_back(job);
    }

    pub fn is_empty(&self) -> bool {
        self.waiting.is_empty()
    }

    pub fn iter(&self) -> impl Iterator<Item = &Job> {
        self.waiting.iter().map(|job| &**job)
    }

    /// Whether a caller is waiting for one of them, and so for the job that is under way.
    pub fn is_any_awaited(&self) -> bool {
        self.iter().any(Job::has_caller)
    }

    /// Takes the first job, which there must be, once it may be written.
    pub async fn next(&mut self, services: &Services, commits: &CommitQueue) -> Box<Job> {
        let mut job = self.receive().await;
        if job.is_sleep() {
            let permit = Box::pin(self.defer(&mut job, services, commits)).await;
            job.queued.begin_upload(permit, services.env.now());
        }
        self.merge_forks(&mut job);
        job
    }

    async fn receive(&mut self) -> Box<Job> {
        loop {
            match self.waiting.pop_front() {
                Some(job) => return job,
                None => self.await_order().await,
            }
        }
    }

    /// Holds a sleep back until admission control lets it go, or until it is needed: by a job
    /// behind it, by its root disk, or by a guest that has woken from it. A later sleep replaces it,
    /// and keeps its place.
    async fn defer(
        &mut self,
        sleep: &mut Box<Job>,
        services: &Services,
        commits: &CommitQueue,
    ) -> UploadPermit {
        let (env, limiter) = (&services.env, services.host.parts.bucket.limiter());
        let mut admitted = std::pin::pin!(commits.admit_upload(env, limiter));
        loop {
            let Contents::All(capture) = &sleep.contents else { unreachable!("it is a sleep") };
            let mut later = tokio::select! {
                biased;
                later = self.receive() => later,
                permit = &mut admitted => return permit,
                () = capture.spaces.disk.recovery.commit_due() => break,
                () = capture.spaces.disk.account.until_asked() => break,
            };
            if !later.is_sleep() {
                self.waiting.push_front(later);
                break;
            }
            if let Contents::All(newer) = &mut later.contents {
                newer.is_first |= capture.is_first;
            }
            *sleep = later;
            metrics::counter!("roost_sleeps_replaced_total").increment(1);
        }
        UploadPermit::default()
    }

    /// The oldest root disk that is not saved yet, of the job that is `under_way` or a later one, if it
    /// may be saved before the jobs ahead of it end.
    pub fn disk_to_go_ahead<'a>(&'a self, under_way: Option<&'a Job>) -> Option<&'a FrozenDisk> {
        for job in under_way.into_iter().chain(self.iter()) {
            match job.contents.disk() {
                Some(disk) if !disk.is_durable() => return Some(disk),
                _ if job.is_barrier() => return None,
                _ => {}
            }
        }
        None
    }

    /// Changes of settings that are waiting in a row share the entry of `job`, which is the first of them. They
    /// could otherwise come faster than the bucket takes entries. One that `is_cancelled`, or that cannot be
    /// made to these `settings`, ends the row.
    pub fn merge_settings(
        &mut self,
        job: &mut Job,
        mut settings: Settings,
        is_cancelled: impl Fn(&Job) -> bool,
    ) {
        let mut can_be_made = |job: &Job| match &job.edit {
            _ if !job.edit.is_setting() || is_cancelled(job) => false,
            Edit::Update { update, .. } => {
                update.apply(&settings).map(|new| settings = new).is_ok()
            }
            _ => true,
        };
        if can_be_made(job) {
            let count = self.iter().take_while(|later| can_be_made(later)).count();
            job.merged.extend(self.waiting.drain(..count).map(|later| *later));
        }
    }

    /// Forks of the present that are waiting in a row all take the last one's moment, which came
    /// after each was asked for, so that they cost one entry between them.
    fn merge_forks(&mut self, job: &mut Job) {
        let (Contents::All(capture), Edit::Share(None)) = (&mut job.contents, &job.edit) else {
            return;
        };
        let is_fork = |later: &&mut Box<Job>| matches!(later.edit, Edit::Share(None));
        for later in self.waiting.iter_mut().take_while(is_fork) {
            if let Contents::All(mut newer) = std::mem::replace(&mut later.contents, Contents::None)
            {
                newer.is_first |= capture.is_first;
                *capture = newer;
            }
        }
        for later in self.waiting.iter_mut().take_while(is_fork) {
            later.moment = Some(capture.moment.clone());
        }
    }
}

impl Job {
    /// A job that nobody waits for, and that cannot be cancelled.
    pub fn new(contents: Contents, edit: Edit, commits: &CommitQueue, now: Instant) -> Box<Self> {
        let has_pages = !matches!(contents, Contents::None);
        let bytes = has_pages.then(|| contents.queued_pages() * PAGE_BYTES);
        let is_sleep = matches!(&contents, Contents::All(capture) if capture.is_sleep);
        Box::new(Self {
            queued: commits.push(bytes, is_sleep),
            queued_at: now,
            contents,
            edit,
            reply: None,
            is_awaited: false,
            is_cancelled: Arc::default(),
            later_wake: Arc::default(),
            moment: None,
            change: None,
            merged: Vec::new(),
        })
    }

    /// Ends it, and returns whom to answer. It is no longer counted by the time that they hear.
    pub fn into_replies(self) -> Vec<Reply<Report>> {
        self.reply.into_iter().chain(self.merged.into_iter().filter_map(|it| it.reply)).collect()
    }

    /// Whether a caller is waiting for it. Only a host waits for a superseded guest, and that is in no hurry.
    pub fn has_caller(&self) -> bool {
        self.is_awaited || self.reply.is_some() && !matches!(self.contents, Contents::Superseded(_))
    }

    /// Whether it makes a checkpoint or a fork of the present.
    pub fn keeps_its_moment(&self) -> bool {
        matches!(self.edit, Edit::Checkpoint(_) | Edit::Share(None) | Edit::ShareWithVolume { .. })
    }

    /// Whether it ends the epoch, so that nothing may pass it.
    fn is_barrier(&self) -> bool {
        self.edit.begins_epoch() || matches!(self.edit, Edit::Release { .. } | Edit::Delete)
    }

    /// Whether it only saves a guest that has ended. A caller who waits for that queues another
    /// job behind it.
    fn is_sleep(&self) -> bool {
        matches!((&self.contents, &self.edit, &self.reply),
            (Contents::All(capture), Edit::None, None) if capture.is_sleep)
    }
}
