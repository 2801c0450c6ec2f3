//! The task that writes a machine's log, one entry at a time. Its jobs end in the order asked.
//!
//! It is apart from the actor so that a machine can be woken while its last sleep is uploading.

mod backlog;
mod contents;
mod edit;
mod entry;
mod jobs;
mod steps;
mod superseded;
mod untold;

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, OnceLock, Weak};

use parking_lot::Mutex;
use roost_chunks::Frozen;
use roost_fence::gc::Tenure;
use roost_fence::lease::Lease;
use roost_fence::log::{PackedWriter, Writer};
use roost_fence::record::{Machine, Record, State};
use roost_fence::wakes::Wake;
use roost_store::Class;
use roost_types::{Code, Env, Error, EventKind, Name, Position, Task};
use tokio::sync::{mpsc, oneshot};
use tokio_util::sync::CancellationToken;

use self::backlog::Backlog;
use self::contents::Moment;
pub use self::contents::{Arrived, Capture, Contents};
pub use self::edit::{
    Edit, check_room_for_checkpoint, check_share, checkpoint, checkpoints_of, keep_running,
};
use self::jobs::{Job, Jobs, Order};
use super::disks::{CommitError, RootDisk};
use super::status::StatusBoard;
use crate::admission::CommitQueue;
use crate::calls::{Detail, Report, RouteError};
use crate::machine::services::Services;
use crate::uploads::Activity;

/// Where an actor or its log writer sends an outcome.
pub type Reply<T> = oneshot::Sender<Result<T, RouteError>>;

/// Puts wakes and entries in one order.
#[derive(Default)]
struct WakeOrder {
    /// The last entry that can no longer be changed. It may still be on its way.
    last_built: Option<Position>,
    /// The wake since then. The next entry supersedes it, and so must carry its mark.
    wake: Option<Wake>,
}

impl WakeOrder {
    fn pass_mark_to(&mut self, machine: &mut Machine) {
        if let Some(wake) = self.wake.take() {
            keep_running(machine, wake.drops_timeout);
        }
    }
}

/// Why the commits that the actor has queued will not be written.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum WriterFailure {
    /// Another host has the machine.
    Fenced,
    /// Some pages cannot be saved, so the machine has to go back.
    Unsaved,
}

/// The actor's end of the log writer.
pub struct LogWriter {
    pub tenure: Tenure,
    pub backlog: Backlog,
    env: Env,
    orders: mpsc::UnboundedSender<Order>,
    queue: CommitQueue,
    /// The last capture that was queued, while any job has it.
    last_moment: Mutex<Weak<Moment>>,
    wake_order: Arc<Mutex<WakeOrder>>,
    /// Shared with every job that has been queued since the last wake.
    next_wake: Arc<OnceLock<Wake>>,
    /// Shared with every job that has been queued since the last [`LogWriter::cancel_waiting`].
    is_cancelled: Arc<AtomicBool>,
    abandoning: CancellationToken,
    deleting: CancellationToken,
    failure: tokio::sync::Mutex<mpsc::Receiver<WriterFailure>>,
    _task: Task,
}

/// Queues entries for another task than the actor. They must not build on the machine's own pages.
pub struct Submitter {
    env: Env,
    orders: mpsc::UnboundedSender<Order>,
    queue: CommitQueue,
}

impl Submitter {
    pub async fn commit(&self, contents: Contents) -> Result<Report, RouteError> {
        let (reply, replied) = oneshot::channel();
        let mut job = Job::new(contents, Edit::None, &self.queue, self.env.now());
        job.reply = Some(reply);
        drop(self.orders.send(Order::Commit(job)));
        replied.await.unwrap_or(Err(RouteError::Unanswered))
    }
}

impl LogWriter {
    pub fn start(
        services: &Arc<Services>,
        status: Arc<StatusBoard>,
        writer: Writer,
        lease: Lease,
    ) -> Self {
        let tenure = Tenure::new(lease);
        let (orders, arriving) = mpsc::unbounded_channel();
        let (failures, failure) = mpsc::channel(1);
        let name = writer.log().name().name.clone();
        let commits = status.commits.clone();
        let (deleting, wake_order) = (CancellationToken::new(), Arc::<Mutex<WakeOrder>>::default());
        let abandoning = CancellationToken::new();
        let context = WriterTask {
            services: services.clone(),
            name,
            status,
            failures,
            tenure: tenure.clone(),
            abandoning: abandoning.clone(),
            deleting: deleting.clone(),
            wake_order: wake_order.clone(),
            writer,
            jobs: Jobs::new(arriving),
            disk: None,
            must_roll_back: false,
            shrinkage: 1,
        };
        // The record of a machine that has lain dormant is no news.
        if context.status.get().record.is_none() {
            context.publish(context.writer.last(), true);
        }
        let task = services.env.spawn_aside(context.work());
        Self {
            tenure,
            env: services.env.clone(),
            orders,
            queue: commits,
            backlog: Backlog::default(),
            last_moment: Mutex::default(),
            wake_order,
            next_wake: Arc::default(),
            is_cancelled: Arc::default(),
            abandoning,
            deleting,
            failure: failure.into(),
            _task: task,
        }
    }

    /// Names the root disk that later jobs are of. Call it whenever that has been opened afresh.
    pub fn follow(&self, disk: Arc<RootDisk>) {
        drop(self.orders.send(Order::Follow(disk)));
    }

    /// Has the next entry mark the machine to keep running, whatever that is written for. Returns `wake`,
    /// placed after the entry that is on its way, if one is.
    pub fn note_wake(&mut self, mut wake: Wake) -> Wake {
        let mut order = self.wake_order.lock();
        wake.after = order.last_built.unwrap_or(wake.after);
        std::mem::take(&mut self.next_wake).get_or_init(|| wake.clone());
        order.wake.insert(wake).clone()
    }

    /// Refuses every job whose last entry has not begun, except a new timeout. Their pages go unsaved, so the
    /// next job must end the epoch.
    pub fn cancel_waiting(&mut self) {
        std::mem::take(&mut self.is_cancelled).store(true, SeqCst);
    }

    /// Writes the machine's tombstone, in place of every entry that has not been sent yet, or is slow to land.
    pub async fn delete(&mut self) -> Result<Report, RouteError> {
        self.abandon();
        self.deleting.cancel();
        self.commit(Edit::Delete).await
    }

    /// Refuses every entry that has not been sent yet, and every later one but a tombstone.
    pub fn abandon(&mut self) {
        self.cancel_waiting();
        self.abandoning.cancel();
    }

    /// Waits until no entry is in doubt.
    pub async fn until_settled(&self) {
        drop(self.commit(Edit::None).await);
    }

    pub fn submitter(&self) -> Submitter {
        Submitter { env: self.env.clone(), orders: self.orders.clone(), queue: self.queue.clone() }
    }

    /// Queues an entry. One that would change nothing is not written, but is still answered only
    /// after all earlier ones.
    pub fn submit(&self, contents: Contents, edit: Edit, reply: Option<Reply<Report>>) {
        let mut job = Job::new(contents, edit, &self.queue, self.env.now());
        job.reply = reply;
        self.send(job);
    }

    /// Queues `memory` to be staged, for a save that a caller is waiting for if it `is_awaited`.
    pub fn stage(&self, memory: Frozen, is_awaited: bool) {
        let mut job = Job::new(Contents::Staged(memory), Edit::None, &self.queue, self.env.now());
        job.is_awaited = is_awaited;
        self.send(job);
    }

    fn send(&self, mut job: Box<Job>) {
        job.is_cancelled = self.is_cancelled.clone();
        job.later_wake = self.next_wake.clone();
        // A job names its moment now, since a later root disk may be saved before its turn comes.
        match &job.contents {
            Contents::All(capture) => *self.last_moment.lock() = Arc::downgrade(&capture.moment),
            _ if job.edit.ends_run() => *self.last_moment.lock() = Weak::new(),
            _ if job.keeps_its_moment() => job.moment = self.last_moment.lock().upgrade(),
            _ => {}
        }
        job.change = self.backlog.push(&job.edit);
        // If the log writer has stopped, dropping the reply says so.
        drop(self.orders.send(Order::Commit(job)));
    }

    /// Queues an entry and waits for it.
    pub async fn commit(&self, edit: Edit) -> Result<Report, RouteError> {
        self.commit_with(Contents::None, edit).await
    }

    /// Queues an entry that saves pages, and waits for it.
    pub async fn commit_with(&self, contents: Contents, edit: Edit) -> Result<Report, RouteError> {
        let (reply, replied) = oneshot::channel();
        self.submit(contents, edit, Some(reply));
        replied.await.unwrap_or(Err(RouteError::Unanswered))
    }

    /// A copy of the log's writer, unless that has anything left to write.
    pub async fn pack(&self) -> Option<PackedWriter> {
        let (reply, packed) = oneshot::channel();
        drop(self.orders.send(Order::Pack(reply)));
        packed.await.ok()
    }

    pub async fn failure(&self) -> WriterFailure {
        self.failure.lock().await.recv().await.unwrap_or(WriterFailure::Fenced)
    }

    /// Forgets failures that concerned spaces which the actor has since replaced.
    pub fn clear_failures(&mut self) {
        while self.failure.get_mut().try_recv().is_ok() {}
    }
}

impl Drop for LogWriter {
    fn drop(&mut self) {
        self.tenure.end();
    }
}

/// The task that takes jobs from the queue and writes them.
struct WriterTask {
    services: Arc<Services>,
    name: Name,
    status: Arc<StatusBoard>,
    failures: mpsc::Sender<WriterFailure>,
    tenure: Tenure,
    /// Cancelled once a tombstone is waiting to be written, or the machine has been taken.
    abandoning: CancellationToken,
    /// Cancelled only for a tombstone, which need not know whether the entry before it landed.
    deleting: CancellationToken,
    wake_order: Arc<Mutex<WakeOrder>>,
    writer: Writer,
    jobs: Jobs,
    /// What the writer looks after between jobs. There is none from a roll-back until the actor has opened
    /// the state that it went back to.
    disk: Option<Arc<RootDisk>>,
    /// Once a commit has failed, nothing that builds on its pages may be saved or acknowledged.
    must_roll_back: bool,
    /// How many pages of memory the last entry that had any saved for each page that it uploaded.
    shrinkage: usize,
}

impl WriterTask {
    async fn work(mut self) {
        let progress = self.status.progress.clone();
        self.writer.set_failure_observer(move || progress.note_failure());
        loop {
            if let Err(error) = self.await_job().await {
                self.note_failure(&error);
                match error {
                    CommitError::Fenced(_) => return,
                    // A tombstone is on its way, and no errand matters any more.
                    CommitError::Abandoned => self.disk = None,
                    _ => {}
                }
                continue;
            }
            let mut job = self.jobs.next(&self.services, &self.status.commits).await;
            let resigns = match job.edit {
                // The next owner would take the saved state for all that the machine had.
                Edit::Release { .. } => !self.must_roll_back,
                _ => matches!(job.edit, Edit::Delete),
            };
            if resigns && !self.is_cancelled(&job) {
                let resigned = Box::pin(self.resign(&job.edit)).await;
                return job.reply.take().into_iter().for_each(|it| drop(it.send(resigned.clone())));
            }
            if job.edit.is_setting() {
                let (settings, abandoning) = (self.machine().settings.clone(), &self.abandoning);
                self.jobs.merge_settings(&mut job, settings, |it| is_cancelled(it, abandoning));
            }
            let outcome = Box::pin(self.carry_out(&job)).await;
            let is_fenced = matches!(outcome, Err(RouteError::Unanswered));
            let replies = job.into_replies();
            self.status.announce(&self.name, &self.services.host.events);
            for reply in replies {
                let report =
                    |detail| self.status.get().report(&self.name, self.writer.last(), detail);
                drop(reply.send(outcome.clone().map(report)));
            }
            if is_fenced {
                return;
            }
        }
    }

    /// Writes a job's entries, unless it is to be refused. It is unanswered only if the log is fenced.
    async fn carry_out(&mut self, job: &Job) -> Result<Detail, RouteError> {
        if self.is_cancelled(job) {
            return Err(match (preempted(&self.name), &job.edit) {
                // The sleep before it may have removed the timeout.
                (RouteError::Later(why), Edit::StayAsleep { drops_timeout: true }) => {
                    RouteError::Failed(why.after_possible_effect())
                }
                (refusal, _) => refusal,
            });
        }
        if self.must_roll_back && !job.edit.ends_run() {
            return Err(RouteError::Failed(self.lost_state("an earlier commit failed")));
        }
        self.must_roll_back = false;
        let outcome = self.save(job).await;
        self.status.progress.begin(Activity::Idle);
        match outcome.inspect_err(|error| self.note_failure(error)) {
            Ok(detail) => detail.map_err(RouteError::Failed),
            Err(CommitError::Abandoned) if self.writer.has_commit_in_doubt() => {
                let why = format!("machine {} is being deleted", self.name);
                Err(RouteError::Failed(Code::Interrupted.because(why)))
            }
            Err(CommitError::Abandoned) => Err(preempted(&self.name)),
            Err(CommitError::Fenced(_)) => Err(RouteError::Unanswered),
            Err(error) => Err(RouteError::Failed(self.lost_state(error))),
        }
    }

    fn note_failure(&mut self, error: &CommitError) {
        // A sleep that was not saved must not be shown as one that was.
        self.status.update(|it| it.is_epoch_ending = true);
        match error {
            CommitError::Abandoned => {}
            CommitError::Fenced(_) => {
                tracing::error!(machine = %self.name, "the bucket refused a commit");
                self.status.update(|it| it.has_unsaved_sleep = self.status.commits.has_sleeps());
            }
            error => {
                tracing::error!(machine = %self.name, %error, "cannot save");
                self.must_roll_back = true;
                let _ = self.failures.try_send(WriterFailure::Unsaved);
            }
        }
    }

    fn is_cancelled(&self, job: &Job) -> bool {
        is_cancelled(job, &self.abandoning)
    }

    fn take_orders(&mut self) {
        if let Some(disk) = self.jobs.take_orders() {
            self.status.progress.set_disk(&disk.account);
            self.disk = Some(disk);
        }
    }

    fn disk(&self) -> &RootDisk {
        self.disk.as_ref().expect("the actor names a root disk before it queues any of its pages")
    }

    fn machine(&self) -> &Machine {
        self.writer.last().machine().expect("a machine's writer holds a machine")
    }

    fn lost_state(&self, why: impl std::fmt::Display) -> Error {
        Code::Interrupted.because(format!("machine {} goes back to saved state: {why}", self.name))
    }

    async fn resign(self, edit: &Edit) -> Result<Report, RouteError> {
        self.status.set_rules_final(matches!(edit, Edit::Delete));
        // Other hosts act on the entry as soon as it lands, however late this host hears of that.
        // So this host stops showing the machine as its own first.
        let last = self.status.update(|it| it.record.take());
        self.tenure.end();
        let resigned = match *edit {
            Edit::Release { unseen_since, heir, is_suspended } => {
                let released = Machine {
                    owner: None,
                    held: Vec::new(),
                    unseen_since,
                    heir,
                    suspended_in: is_suspended.then_some(self.writer.last().epoch),
                    ..self.machine().clone()
                };
                self.writer.resign(State::Machine(released.into()), Class::Waiting).await
            }
            _ => self.writer.delete(Class::Waiting).await,
        };
        let Ok(record) = resigned else {
            self.status.set_rules_final(false);
            return Err(RouteError::Unanswered);
        };
        let report = self.status.get().report(&self.name, &record, Detail::None);
        self.services.host.gossip.publish(report.row.clone());
        if let (Edit::Delete, Some(last)) = (edit, last) {
            self.services.host.events.record(EventKind::Deleted, &self.name, &last);
        }
        Ok(report)
    }

    fn publish(&self, record: &Record, is_new_epoch: bool) {
        let shown = Arc::new(record.clone());
        self.status.update(|it| {
            // A suspend holds for as long as nothing is lost, and so through a second claim.
            if it.suspended_in.is_some_and(|epoch| epoch >= record.unbroken_since()) {
                it.suspended_in = Some(record.epoch);
            }
            it.record = Some(shown);
            it.is_epoch_ending &= !is_new_epoch;
        });
        let is_updated = !is_new_epoch && record.stamp == record.position;
        if is_updated {
            self.status.updated.notify_one();
        }
        if is_new_epoch || is_updated {
            self.services
                .host
                .gossip
                .publish(record.row(&roost_types::LogName::machine(&self.name)));
        }
    }
}

/// A new timeout builds on no pages, and the old one could kill the rebooted machine. So it is spared, unless
/// the writer is `abandoning` everything.
fn is_cancelled(job: &Job, abandoning: &CancellationToken) -> bool {
    let is_spared = matches!(job.edit, Edit::Timeout(_)) && !abandoning.is_cancelled();
    job.is_cancelled.load(SeqCst) && !is_spared
}

/// The answer to a call that a command of higher priority has preempted. The router tries the call
/// again later.
pub fn preempted(name: &Name) -> RouteError {
    let why = format!("machine {name} is being deleted, rebooted, restored or repaired");
    RouteError::Later(Code::Unavailable.because(why))
}
