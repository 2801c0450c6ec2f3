//! A sleep that is still being uploaded, when its machine has woken and written to its root disk.
//!
//! No entry overtakes another, so on a narrow link those writes could pass their minute. But their
//! flush would void the sleep's memory as soon as that had landed. So the upload is given up, and the
//! flush is written in its place. That leaves the saved state that the two would have left, and only
//! then is a caller told that the sleep is saved. The pages of memory wait for the next capture.
//!
//! The sleep's own root disk may be late too, if the link was not known to be narrow at first. That
//! disk is then flushed, and the upload begins again.
//!
//! A machine that keeps writing would have every sleep give way, and none would ever land. So once one
//! has, the memory is staged in steps until a sleep lands. Giving way then wastes one step at most.

use std::future::pending;
use std::time::Duration;

use bytes::Bytes;
use roost_chunks::Staged;
use roost_fence::log::Writer;
use roost_store::Class;
use roost_types::{Instant, PAGE_BYTES};
use tokio::sync::MutexGuard;

use super::jobs::Jobs;
use super::{Contents, Edit, WriterTask};
use crate::admission::QueuedCommit;
use crate::machine::disks::{CommitError, FrozenDisk};
use crate::tuning::admission::{
    DISK_AHEAD_AT_AGE, FLUSH_BUDGET, FLUSH_BUDGET_INTERVAL, MIN_SLEEP_STEP_PAGES, SLEEP_MOVES_FOR,
    SLEEP_STEP_TIME, SMALL_ENTRY_BYTES, UNMEASURED_CAPTURE_PAGES,
};

impl WriterTask {
    /// Commits a sleep, or else a later root disk that voids it.
    pub(super) async fn save_large_sleep(
        &self,
        writer: &mut Writer,
        sleep: &mut Contents,
        class: Class,
        jobs: &mut Jobs,
        is_disk_saved: bool,
    ) -> Result<(), CommitError> {
        let Contents::All(capture) = sleep else { unreachable!("it is a sleep") };
        let own = capture.disk.clone();
        let mut is_disk_saved = is_disk_saved || own.frozen.unsaved_pages() == 0;
        let later = loop {
            let step = self.next_step(sleep, jobs);
            // The last pack of a step cannot give way, so it must not queue behind whole sleeps.
            let (contents, class) = step.as_ref().map_or((&*sleep, class), |it| (it, Class::Flush));
            let (mut later, began) = (None, self.machines.env.now());
            if step.is_some() && self.is_disk_late(&own, is_disk_saved, jobs) {
                later = jobs.disk_newer_than(&own);
            } else {
                let give_way = async { later = self.disk_at_risk(&own, is_disk_saved, jobs).await };
                match self.commit(writer, contents, Edit::None, class, give_way).await {
                    Err(CommitError::GaveWay) => {
                        let known = self.step_pages().or(jobs.step_pages);
                        jobs.step_pages = known.or(Some(UNMEASURED_CAPTURE_PAGES));
                    }
                    Ok(_) if step.is_some() => {
                        let now = self.machines.env.now();
                        self.status.progress.note_pack(true, now);
                        if self.step_pages().is_none() {
                            jobs.step_pages = jobs.step_pages.map(|it| grown(it, now - began));
                        }
                        continue;
                    }
                    outcome => {
                        jobs.step_pages = None;
                        return outcome.map(drop);
                    }
                }
            }
            // A later disk voids the sleep only if it differs from this one, which so goes first.
            if !std::mem::replace(&mut is_disk_saved, true) {
                self.flush(writer, &own).await?;
            }
            if let Some(later) = later {
                break later;
            }
        };
        if self.flush(writer, &later).await? {
            let Contents::All(capture) = sleep else { unreachable!("it is a sleep") };
            capture.is_void = true;
            jobs.void_sleeps_before(&later);
        }
        // If the guest wrote only what the disk had, the upload begins again. It then gives way no
        // more, or it might never end.
        self.commit(writer, sleep, Edit::None, class, pending()).await.map(drop)
    }

    /// Waits until a write cannot wait for the link any longer. Returns the later moment of the
    /// sleep's `disk` that is queued, or none if only that disk itself is to go ahead.
    async fn disk_at_risk(
        &self,
        disk: &FrozenDisk,
        is_saved: bool,
        jobs: &mut Jobs,
    ) -> Option<FrozenDisk> {
        let (env, mut upload) = (&self.machines.env, Upload::default());
        loop {
            env.sleep(FLUSH_BUDGET_INTERVAL).await;
            // In an outage the disk would land no sooner. One commit cannot fill a wide link.
            let is_moving = upload.keeps_moving(self.status.progress.moved_at(), env.now());
            if (is_moving || self.step_pages().is_some()) && self.is_disk_late(disk, is_saved, jobs)
            {
                return jobs.disk_newer_than(disk);
            }
        }
    }

    /// A small sleep cannot give way, and the steps of large ones leave little of the link to sleeps. So
    /// it goes as a flush, if a write might be late for waiting behind the host's other commits.
    pub(super) fn class_of_small_sleep(
        &self,
        class: Class,
        contents: &Contents,
        queued: &mut QueuedCommit,
    ) -> Class {
        let limiter = self.machines.host.parts.bucket.limiter();
        let is_urgent = class == Class::Suspend
            && matches!(contents, Contents::All(capture) if capture.is_sleep)
            && self.status.commits.would_outlast(DISK_AHEAD_AT_AGE, limiter) == Some(true)
            && queued.promote();
        if is_urgent { Class::Flush } else { class }
    }

    /// An entry cannot give way once it is on its way. So on a full link, that of a sleep whose other
    /// packs have landed goes ahead of the packs of other sleeps, for as long as it has its turn.
    pub(super) async fn class_of_entry(
        &self,
        class: Class,
        contents: &Contents,
        staged: Option<&Staged>,
        pack: &[Bytes],
    ) -> (Class, Option<MutexGuard<'_, ()>>) {
        let ends_upload = staged.is_some_and(|it| it.has_side_packs)
            || matches!(contents, Contents::All(capture) if capture.is_stepped);
        if class != Class::Suspend || !ends_upload || self.step_pages().is_none() {
            return (class, None);
        }
        if pack.iter().map(Bytes::len).sum::<usize>() <= SMALL_ENTRY_BYTES {
            return (Class::Flush, None);
        }
        let limiter = self.machines.host.parts.bucket.limiter();
        let turn = self.status.commits.urgent_turn(&self.machines.env, limiter).await;
        (if turn.is_some() { Class::Flush } else { class }, turn)
    }

    /// Whether a write is old, and there is a disk that may go ahead of the sleep.
    fn is_disk_late(&self, disk: &FrozenDisk, is_saved: bool, jobs: &mut Jobs) -> bool {
        disk.unflushed_for() >= DISK_AHEAD_AT_AGE
            && self.may_give_way()
            && (!is_saved || jobs.disk_newer_than(disk).is_some())
    }

    /// A host that is giving its machines up needs every page of their memory, and has no time to
    /// upload them twice.
    fn may_give_way(&self) -> bool {
        !(self.machines.is_leaving() || self.machines.is_resigning())
    }

    /// The part of a sleep's memory that is to be staged next. Steps may leave the link short of full,
    /// so their last known size is kept.
    fn next_step(&self, sleep: &mut Contents, jobs: &Jobs) -> Option<Contents> {
        let Contents::All(capture) = sleep else { unreachable!("it is a sleep") };
        let known = jobs.step_pages.filter(|_| self.may_give_way())?;
        capture.is_stepped = true;
        capture.memory.step(self.step_pages().unwrap_or(known)).map(Contents::Staged)
    }

    /// One sleep's share of what the link carries in the time of a step, if it is full or has lately
    /// been.
    fn step_pages(&self) -> Option<usize> {
        let limiter = self.machines.host.parts.bucket.limiter();
        let pages = limiter.lately_full_link_carries(SLEEP_STEP_TIME)? as usize / PAGE_BYTES;
        Some((pages / self.status.commits.host_uploads().max(1)).max(MIN_SLEEP_STEP_PAGES))
    }
}

/// The size of the next step over a link that is not full, after one of `pages` that `took` so long.
fn grown(pages: usize, took: Duration) -> usize {
    let has_room = 2 * took < SLEEP_STEP_TIME && pages < UNMEASURED_CAPTURE_PAGES;
    if has_room { (2 * pages).min(UNMEASURED_CAPTURE_PAGES) } else { pages }
}

/// Watches an upload over a link that is not full.
#[derive(Default)]
struct Upload {
    moving_since: Option<Instant>,
}

impl Upload {
    /// Whether its packs have been landing for a while. One that only waited for an outage to end is
    /// soon done, and should not be thrown away.
    fn keeps_moving(&mut self, moved_at: Instant, now: Instant) -> bool {
        let has_moved = now < moved_at + FLUSH_BUDGET;
        self.moving_since = self.moving_since.or(Some(now)).filter(|_| has_moved);
        self.moving_since.is_some_and(|since| now >= since + SLEEP_MOVES_FOR)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn steps_grow_once_the_link_has_recovered_but_not_while_it_is_narrow() {
        let after_ten_steps = |pages_per_s: u32| {
            let took = |pages| Duration::from_secs(pages as u64) / pages_per_s;
            (0..10).fold(MIN_SLEEP_STEP_PAGES, |pages, _| grown(pages, took(pages)))
        };
        assert_eq!(after_ten_steps(100), MIN_SLEEP_STEP_PAGES);
        assert_eq!(after_ten_steps(512), 8 * MIN_SLEEP_STEP_PAGES);
        assert_eq!(after_ten_steps(50_000), UNMEASURED_CAPTURE_PAGES);
    }

    #[test]
    fn an_upload_that_keeps_moving_may_give_way_but_not_in_an_outage_or_just_after() {
        let at = |seconds| Instant::default() + Duration::from_secs(seconds);
        let mut upload = Upload::default();
        let looks = [(1, 1), (3, 4), (39, 40), (40, 50), (90, 90), (92, 92), (93, 93)];
        let verdicts = looks.map(|(moved_at, now)| upload.keeps_moving(at(moved_at), at(now)));
        assert_eq!(verdicts, [false, true, true, false, false, false, true]);
    }
}
