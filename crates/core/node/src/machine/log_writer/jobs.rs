//! The queue of a machine's commits. A capture that has not begun to upload gives way to a later
//! one that can stand in for it.

use std::collections::VecDeque;

use tokio::sync::mpsc;

use super::{Contents, Edit, Job};
use crate::admission::{CommitQueue, UploadPermit};
use crate::machine::disks::FrozenDisk;
use crate::machine::table::Machines;

/// The writer's end of the queue.
pub(super) struct Jobs {
    arriving: mpsc::UnboundedReceiver<Box<Job>>,
    /// Jobs that have been looked at and not yet taken. They come before those still arriving.
    waiting: VecDeque<Box<Job>>,
    /// The size of a step of staging, if the last large sleep has given way.
    pub step_pages: Option<usize>,
}

impl Jobs {
    pub fn new(arriving: mpsc::UnboundedReceiver<Box<Job>>) -> Self {
        Self { arriving, waiting: VecDeque::new(), step_pages: None }
    }

    /// The next job, once it may be written.
    pub async fn next(&mut self, machines: &Machines, commits: &CommitQueue) -> Option<Box<Job>> {
        let mut job = self.receive().await?;
        if job.is_sleep() {
            let permit = Box::pin(self.defer(&mut job, machines, commits)).await?;
            job.queued.begin_upload(permit, machines.env.now());
        }
        self.merge_forks(&mut job);
        Some(job)
    }

    async fn receive(&mut self) -> Option<Box<Job>> {
        match self.waiting.pop_front() {
            Some(job) => Some(job),
            None => self.arriving.recv().await,
        }
    }

    /// Holds a sleep back until admission control lets it go, or until it is needed: by a job
    /// behind it, by its root disk, or by a guest that has woken from it. A later sleep replaces it,
    /// and keeps its place.
    async fn defer(
        &mut self,
        sleep: &mut Box<Job>,
        machines: &Machines,
        commits: &CommitQueue,
    ) -> Option<UploadPermit> {
        let (env, limiter) = (&machines.env, machines.host.parts.bucket.limiter());
        let mut admitted = std::pin::pin!(commits.admit_upload(env, limiter));
        loop {
            let Contents::All(capture) = &sleep.contents else { unreachable!("it is a sleep") };
            let mut later = tokio::select! {
                biased;
                later = self.receive() => later?,
                permit = &mut admitted => return Some(permit),
                () = capture.spaces.disk.flush_due() => break,
                () = capture.runs.commit_due(env) => break,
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
        Some(UploadPermit::default())
    }

    /// The root disk of the first waiting job that has newer writes than a sleep's `disk`, unless
    /// a job before that one needs the sleep to be saved.
    pub fn disk_newer_than(&mut self, disk: &FrozenDisk) -> Option<FrozenDisk> {
        self.waiting.extend(std::iter::from_fn(|| self.arriving.try_recv().ok()));
        for job in &self.waiting {
            match job.contents.disk() {
                Some(later) if later.is_newer_than(disk) => return Some(later.clone()),
                _ if job.needs_saved_state() => return None,
                _ => {}
            }
        }
        None
    }

    /// Voids the waiting sleeps whose root disks are older than one that has been `committed`.
    pub fn void_sleeps_before(&mut self, committed: &FrozenDisk) {
        for job in &mut self.waiting {
            if let Contents::All(capture) = &mut job.contents {
                capture.is_void |= capture.is_sleep && committed.is_newer_than(&capture.disk);
            }
        }
    }

    /// Forks of the present that are waiting in a row all take the last one's moment, which came
    /// after each was asked for, so that they cost one entry between them.
    fn merge_forks(&mut self, job: &mut Job) {
        let (Contents::All(capture), Edit::Share(None)) = (&mut job.contents, &job.edit) else {
            return;
        };
        self.waiting.extend(std::iter::from_fn(|| self.arriving.try_recv().ok()));
        let is_fork = |later: &&mut Box<Job>| matches!(later.edit, Edit::Share(None));
        for later in self.waiting.iter_mut().take_while(is_fork) {
            if let Contents::All(mut newer) = std::mem::replace(&mut later.contents, Contents::None)
            {
                newer.is_first |= capture.is_first;
                *capture = newer;
            }
        }
    }
}

impl Job {
    /// Whether it keeps or passes on the state of its moment, so that no later disk may go first.
    fn needs_saved_state(&self) -> bool {
        matches!(self.contents, Contents::All(_)) && !self.is_sleep()
            || self.edit.begins_epoch()
            || matches!(self.edit, Edit::Checkpoint(_) | Edit::Share(None))
            || matches!(self.edit, Edit::Release | Edit::Delete)
    }

    /// Whether it only saves a guest that has ended. A caller who waits for that queues another
    /// job behind it.
    fn is_sleep(&self) -> bool {
        matches!((&self.contents, &self.edit, &self.reply),
            (Contents::All(capture), Edit::None, None) if capture.is_sleep)
    }
}
