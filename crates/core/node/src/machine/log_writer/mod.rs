//! The task that writes a machine's log, one entry at a time and in the order asked.
//!
//! It is apart from the actor so that a machine can be woken while its last sleep is uploading.

mod contents;
mod edit;
mod give_way;
mod jobs;

use std::future::pending;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use roost_fence::gc::Tenure;
use roost_fence::lease::Lease;
use roost_fence::log::Writer;
use roost_fence::record::{Machine, Record, State};
use roost_store::Class;
use roost_types::{Code, Error, Name, PAGE_BYTES, Task};
use tokio::sync::{mpsc, oneshot};
use tokio_util::sync::CancellationToken;

pub use self::contents::{Capture, Contents};
pub use self::edit::{Edit, check_room_for_checkpoint, check_share, checkpoint, list_checkpoints};
use self::jobs::Jobs;
use super::disks::{self, CommitError, FrozenDisk, RootDisk};
use super::message::Reply;
use super::status::MachineStatus;
use crate::admission::{CommitQueue, QueuedCommit};
use crate::calls::{Detail, Report, RouteError};
use crate::machine::table::Machines;
use crate::tuning::admission::{DISK_AHEAD_AT_AGE, SLEEP_BUDGET, UNMEASURED_CAPTURE_PAGES};
use crate::tuning::machine::{LARGE_COMMIT_PAGES, MARK_TIMEOUT};

struct Job {
    contents: Contents,
    edit: Edit,
    class: Class,
    reply: Option<Reply<Report>>,
    is_cancelled: Arc<AtomicBool>,
    queued: QueuedCommit,
    /// The id of the checkpoint that this job drops, if it drops one.
    _dropped: Option<Arc<str>>,
}

/// What an entry came to.
struct Committed {
    /// The outcome of its edit.
    detail: Result<Detail, Error>,
    has_changed_pages: bool,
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
    jobs: mpsc::UnboundedSender<Box<Job>>,
    queue: CommitQueue,
    /// The ids of the checkpoints that jobs not yet done will drop. Each job keeps its own alive.
    drops: Mutex<Vec<Weak<str>>>,
    /// Shared with every job that has been queued since the last [`LogWriter::cancel_waiting`].
    is_cancelled: Arc<AtomicBool>,
    /// The writes that the last sleep's root disk has, until a newer disk is queued.
    sleeps_writes: Mutex<Option<u64>>,
    deleting: CancellationToken,
    failure: mpsc::Receiver<WriterFailure>,
    _task: Task,
}

impl LogWriter {
    pub fn start(
        machines: &Arc<Machines>,
        status: Arc<MachineStatus>,
        writer: Writer,
        lease: Lease,
    ) -> Self {
        let tenure = Tenure::new(lease);
        let (jobs, queue) = mpsc::unbounded_channel();
        let (failures, failure) = mpsc::channel(1);
        let name = writer.log().name().name.clone();
        let commits = status.commits.clone();
        let deleting = CancellationToken::new();
        let context = WriterTask {
            machines: machines.clone(),
            name,
            status,
            failures,
            tenure: tenure.clone(),
            deleting: deleting.clone(),
        };
        context.publish(writer.last(), true);
        let task = machines.env.spawn_aside(context.work(writer, queue));
        Self {
            tenure,
            jobs,
            queue: commits,
            drops: Mutex::default(),
            is_cancelled: Arc::default(),
            sleeps_writes: Mutex::default(),
            deleting,
            failure,
            _task: task,
        }
    }

    /// Refuses every job that has not begun, except a new timeout. Their pages go unsaved, so the
    /// next job must end the epoch.
    pub fn cancel_waiting(&mut self) {
        std::mem::take(&mut self.is_cancelled).store(true, SeqCst);
    }

    /// Writes the machine's tombstone, in place of every entry that has not been sent yet.
    pub async fn delete(&mut self) -> Result<Report, RouteError> {
        self.cancel_waiting();
        self.deleting.cancel();
        self.commit(Edit::Delete).await
    }

    /// Whether some job that is not done yet will drop the checkpoint `id`.
    pub fn is_dropping(&self, id: &str) -> bool {
        self.drops.lock().iter().filter_map(Weak::upgrade).any(|dropped| *dropped == *id)
    }

    /// Whether a sleep is waiting, and `disk` has been written since, but nothing is queued that the
    /// sleep could give way to.
    pub fn lacks_disk_behind_sleep(&self, disk: &RootDisk) -> bool {
        let writes = *self.sleeps_writes.lock();
        self.queue.has_sleeps() && writes.is_some_and(|writes| disk.writes() > writes)
    }

    /// Queues an entry. One that would change nothing is not written, but is still answered only
    /// after all earlier ones.
    pub fn submit(&self, contents: Contents, edit: Edit, reply: Option<Reply<Report>>) {
        let bytes =
            (!matches!(contents, Contents::None)).then(|| contents.unsaved_pages() * PAGE_BYTES);
        let is_sleep = matches!(&contents, Contents::All(capture) if capture.is_sleep);
        if let Some(disk) = contents.disk() {
            let mut writes = self.sleeps_writes.lock();
            *writes = Some(disk.writes).filter(|it| is_sleep || *writes == Some(*it));
        }
        // No entry is background work, since all the machine's later ones wait behind it.
        let class = match reply {
            Some(_) => Class::Waiting,
            None if is_sleep || bytes.is_none() => Class::Suspend,
            None => Class::Flush,
        };
        let queued = self.queue.push(bytes, is_sleep);
        let is_cancelled = self.is_cancelled.clone();
        let mut dropped = None;
        if let Edit::DropCheckpoint(id) = &edit {
            let mut drops = self.drops.lock();
            drops.retain(|id| id.strong_count() > 0);
            drops.push(Arc::downgrade(dropped.insert(Arc::from(id.as_str()))));
        }
        let job = Job { contents, edit, class, reply, is_cancelled, queued, _dropped: dropped };
        // If the log writer has stopped, dropping the reply says so.
        drop(self.jobs.send(Box::new(job)));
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

    pub async fn failure(&mut self) -> WriterFailure {
        self.failure.recv().await.unwrap_or(WriterFailure::Fenced)
    }

    /// Forgets failures that concerned spaces which the actor has since replaced.
    pub fn clear_failures(&mut self) {
        while self.failure.try_recv().is_ok() {}
    }
}

impl Drop for LogWriter {
    fn drop(&mut self) {
        self.tenure.end();
    }
}

/// The task that takes jobs from the queue and writes them.
struct WriterTask {
    machines: Arc<Machines>,
    name: Name,
    status: Arc<MachineStatus>,
    failures: mpsc::Sender<WriterFailure>,
    tenure: Tenure,
    /// Cancelled once a tombstone is waiting to be written.
    deleting: CancellationToken,
}

impl WriterTask {
    async fn work(self, mut writer: Writer, queue: mpsc::UnboundedReceiver<Box<Job>>) {
        let progress = self.status.progress.clone();
        writer.set_failure_observer(move || progress.note_failure());
        // Once a commit has failed, nothing that builds on its pages may be saved or acknowledged.
        let mut must_roll_back = false;
        let mut jobs = Jobs::new(queue);
        while let Some(job) = jobs.next(&self.machines, &self.status.commits).await {
            let Job { mut contents, edit, class, reply, is_cancelled, mut queued, _dropped } = *job;
            let answer = |outcome| {
                if let Some(reply) = reply {
                    drop(reply.send(outcome));
                }
            };
            // A new timeout builds on no pages, and the old one could kill the rebooted machine.
            let is_spared = matches!(edit, Edit::Timeout(_)) && !self.deleting.is_cancelled();
            if is_cancelled.load(SeqCst) && !is_spared {
                answer(Err(match (preempted(&self.name), edit) {
                    // The sleep before it may have removed the timeout.
                    (RouteError::Later(why), Edit::StayAsleep { drops_timeout: true }) => {
                        RouteError::Failed(why.after_possible_effect())
                    }
                    (refusal, _) => refusal,
                }));
                continue;
            }
            if matches!(edit, Edit::Release | Edit::Delete) {
                return answer(Box::pin(self.resign(writer, &edit)).await);
            }
            if must_roll_back && !matches!(edit, Edit::RollBack(_) | Edit::ForgetMemory) {
                answer(Err(RouteError::Failed(self.lost_state("an earlier commit failed"))));
                continue;
            }
            must_roll_back = false;
            let outcome = Box::pin(self.save(
                &mut writer,
                &mut contents,
                edit,
                class,
                &mut queued,
                &mut jobs,
            ))
            .await;
            // A sleep that was not saved must not be shown as one that was.
            self.status.is_epoch_ending.fetch_or(outcome.is_err(), SeqCst);
            if matches!(outcome, Err(CommitError::Fenced(_))) {
                self.status.has_fenced_sleep.store(self.status.commits.has_sleeps(), SeqCst);
            }
            drop((contents, queued));
            self.status.progress.end_commit(outcome.is_ok(), self.machines.env.now());
            match outcome {
                Ok(detail) => answer(match detail {
                    Ok(detail) => Ok(self.status.report(&self.name, writer.last(), detail)),
                    Err(refusal) => Err(RouteError::Failed(refusal)),
                }),
                Err(CommitError::Abandoned) => answer(Err(preempted(&self.name))),
                Err(CommitError::Fenced(_)) => {
                    tracing::error!(machine = %self.name, "the bucket refused a commit");
                    return answer(Err(RouteError::Unanswered));
                }
                Err(error) => {
                    tracing::error!(machine = %self.name, %error, "cannot save");
                    must_roll_back = true;
                    let _ = self.failures.try_send(WriterFailure::Unsaved);
                    answer(Err(RouteError::Failed(self.lost_state(error))));
                }
            }
        }
    }

    fn lost_state(&self, why: impl std::fmt::Display) -> Error {
        Code::Interrupted.because(format!("machine {} goes back to saved state: {why}", self.name))
    }

    /// Writes a job's entry. A capture that will wait long for the link has its root disk flushed
    /// first, since those writes must be in the bucket within a minute and its memory need not. A
    /// periodic flush is not split, because that would void the memory that it is meant to keep.
    async fn save(
        &self,
        writer: &mut Writer,
        contents: &mut Contents,
        edit: Edit,
        class: Class,
        queued: &mut QueuedCommit,
        jobs: &mut Jobs,
    ) -> Result<Result<Detail, Error>, CommitError> {
        let mut is_disk_saved = false;
        if class != Class::Flush
            && let Contents::All(capture) = contents
            && !capture.is_void
            && capture.disk.unsaved_pages() > 0
            && self.is_disk_at_risk(capture, writer.last())
        {
            self.flush(writer, &capture.disk).await?;
            is_disk_saved = true;
        }
        if matches!(edit, Edit::None) && contents.is_large_sleep() {
            let saving = self.save_large_sleep(writer, contents, class, jobs, is_disk_saved);
            return Box::pin(saving).await.map(|()| Ok(Detail::None));
        }
        let class = self.class_of_small_sleep(class, contents, queued);
        Ok(self.commit(writer, contents, edit, class, pending()).await?.detail)
    }

    /// Commits a root disk alone, and says whether it differs from the one before.
    async fn flush(&self, writer: &mut Writer, disk: &FrozenDisk) -> Result<bool, CommitError> {
        let disk = Contents::Disk(disk.clone());
        let committing = self.commit(writer, &disk, Edit::None, Class::Flush, pending());
        Ok(Box::pin(committing).await?.has_changed_pages)
    }

    /// Whether a write to the root disk might pass its minute if it waited for the whole capture.
    fn is_disk_at_risk(&self, capture: &Capture, last: &Record) -> bool {
        let (commits, limiter) = (&self.status.commits, self.machines.host.parts.bucket.limiter());
        let time_left = DISK_AHEAD_AT_AGE.saturating_sub(capture.disk.unflushed_for());
        // Saved memory is not voided on a guess.
        let may_guess = last.machine().is_some_and(|machine| machine.saved.resume.is_none());
        let is_large = capture.spaces.unsaved_pages() >= UNMEASURED_CAPTURE_PAGES;
        capture.is_sleep && commits.outlast(SLEEP_BUDGET, limiter)
            || commits.would_outlast(time_left, limiter).unwrap_or(may_guess && is_large)
    }

    /// Writes one entry. The contents are saved even if the edit is refused. Nothing is written if
    /// `give_way` completes while its packs are being uploaded.
    async fn commit(
        &self,
        writer: &mut Writer,
        contents: &Contents,
        edit: Edit,
        class: Class,
        give_way: impl Future<Output = ()>,
    ) -> Result<Committed, CommitError> {
        let progress = &self.status.progress;
        if contents.unsaved_pages() >= LARGE_COMMIT_PAGES {
            progress.begin_large_commit(self.machines.env.now());
        }
        if let Contents::All(capture) = contents {
            // The memory is tied to the volume by its count of writes. If those writes were lost,
            // later ones could reach the same count with other contents.
            if let Some(volume) = &capture.spaces.volume {
                progress.wait_for(Some(&volume.uploads));
                self.unless_deleted(volume.until_durable(capture.resume.volume_writes)).await??;
                progress.wait_for(None);
            }
        }
        let before = writer.last().machine().expect("a machine's writer holds a machine");
        let frozen = contents.to_pack(&before.saved);
        let (added, pack, staged) = match frozen.is_empty() {
            true => (Vec::new(), Vec::new(), None),
            false => {
                let drafting =
                    disks::draft(&self.machines, writer, &frozen, class, progress, give_way);
                let (added, pack, staged) = self.unless_deleted(drafting).await??;
                (added, pack, Some(staged))
            }
        };

        let has_changed_pages = added.iter().any(|added| added.changed);
        let mut machine = before.clone();
        contents.apply(&mut machine.saved, added);
        if let Contents::All(capture) = contents
            && capture.is_sleep
        {
            machine.keeps_running = capture.keeps_running;
            if capture.drops_timeout {
                Arc::make_mut(&mut machine.profile).timeout_unix_ms = None;
            }
        }
        let detail =
            edit.apply(&mut machine, writer, self.machines.host.parts.bucket.unix_time_ms());
        let is_new_epoch = edit.begins_epoch() && detail.is_ok();
        if staged.is_some() || is_new_epoch || machine != *before {
            let epoch = if is_new_epoch { writer.last().epoch.next() } else { writer.last().epoch };
            let (class, _turn) = self.class_of_entry(class, contents, staged.as_ref(), &pack).await;
            let dropped = writer.append(pack, epoch, State::Machine(machine.into()), class).await?;
            staged.into_iter().for_each(roost_chunks::Staged::committed);
            self.machines.host.delete_queue.discard_dropped(dropped, writer.last(), &self.tenure);
            self.publish(writer.last(), is_new_epoch);
            if matches!(edit, Edit::Service(_)) {
                self.status.updated.notify_one();
            }
            metrics::counter!("roost_commits_total", "of" => contents.label()).increment(1);
            // The next sleep drops this entry, and must still be one write.
            if matches!(edit, Edit::KeepRunning { .. }) {
                let marking = writer.mark_progress_early();
                let _ = self.machines.env.timeout(MARK_TIMEOUT, marking).await;
            }
        }
        contents.mark_durable();
        Ok(Committed { detail, has_changed_pages })
    }

    /// Waits for `work` that prepares an entry. The write of the entry itself must never be
    /// abandoned, because its outcome decides at which position the tombstone goes.
    async fn unless_deleted<T>(&self, work: impl Future<Output = T>) -> Result<T, CommitError> {
        tokio::select! {
            biased;
            () = self.deleting.cancelled() => Err(CommitError::Abandoned),
            done = work => Ok(done),
        }
    }

    async fn resign(&self, writer: Writer, edit: &Edit) -> Result<Report, RouteError> {
        let machine = writer.last().machine().expect("a machine's writer holds a machine");
        let state = match edit {
            Edit::Delete => State::Tombstone(machine.tombstone()),
            _ => State::Machine(Box::new(Machine { owner: None, ..machine.clone() })),
        };
        // Other hosts act on the entry as soon as it lands, however late this host hears of that.
        // So this host stops showing the machine as its own first.
        *self.status.record.lock() = None;
        self.tenure.end();
        let record =
            writer.resign(state, Class::Waiting).await.map_err(|_| RouteError::Unanswered)?;
        let report = self.status.report(&self.name, &record, Detail::None);
        self.machines.gossip().publish(report.row.clone());
        Ok(report)
    }

    fn publish(&self, record: &Record, is_new_epoch: bool) {
        *self.status.record.lock() = Some(Arc::new(record.clone()));
        if is_new_epoch {
            self.status.is_epoch_ending.store(false, SeqCst);
        }
        let is_updated = !is_new_epoch && record.stamp == record.position;
        if is_updated {
            self.status.updated.notify_one();
        }
        if is_new_epoch || is_updated {
            self.machines.gossip().publish(record.row(&roost_types::LogName::machine(&self.name)));
        }
    }
}

/// The answer to a call that a command of higher priority has preempted. The router tries the call
/// again later.
pub fn preempted(name: &Name) -> RouteError {
    let why = format!("machine {name} is being deleted, rebooted, restored or repaired");
    RouteError::Later(Code::Unavailable.because(why))
}
