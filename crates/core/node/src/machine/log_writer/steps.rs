//! Which entry of a machine's log is written next.
//!
//! Jobs end in the order in which they were queued, but a large one takes many entries, each in a turn
//! of its own. Between them go the *errands*, which cannot wait for it:
//!
//! - A root disk whose oldest write is due is saved alone, ahead of its job.
//! - A root disk that holds too much of the host's budget is staged.
//! - Saved memory that has grown too old expires.
//!
//! The job whose capture a later disk has passed still makes its checkpoint or its fork from its own
//! moment. The record holds that moment's disk meanwhile.

use std::future::pending;

use roost_store::Class;
use roost_types::tuning::SHORT_PAUSE;
use roost_types::{Error, Instant};

use super::entry::Grant;
use super::{Contents, Job, WriterTask};
use crate::calls::Detail;
use crate::machine::disks::{CommitError, FrozenDisk};
use crate::tuning::machine::MEMORY_STEP_PAGES;
use crate::tuning::uploads::{FREE_PAGES, HANDICAP_PER_PAGE, REVIEW_INTERVAL, USUAL_STEP_PAGES};
use crate::uploads::{Activity, Turn, TurnClass};

pub(super) enum Errand {
    Flush(FrozenDisk),
    ExpireMemory,
    StageDisk,
}

/// What the next entry of a job or an errand asks of the link.
struct Need {
    class: TurnClass,
    pages: usize,
    rank: Instant,
    is_awaited: bool,
    is_hurried: bool,
}

/// A position in the queue for turns, which is kept while other entries are written.
#[derive(Default)]
struct Place(Option<Turn>);

impl Place {
    /// How many pages an entry may have, if it may be written now. Otherwise this queues for that.
    fn pages_for(&mut self, need: &Need, task: &WriterTask) -> Option<usize> {
        self.0.take_if(|turn| turn.class != need.class || need.pages <= FREE_PAGES);
        if need.pages <= FREE_PAGES {
            return Some(FREE_PAGES);
        }
        let ask = || task.services.uploads.turn(need.class, need.pages, need.rank, need.is_hurried);
        self.0.get_or_insert_with(ask).step_pages()
    }

    fn grant(&mut self, need: &Need, pages: usize) -> Grant {
        let class = match (&self.0, need.class) {
            (Some(turn), _) => turn.call_class(need.is_awaited),
            (None, _) if need.is_awaited => Class::Waiting,
            (None, TurnClass::Disk) => Class::Flush,
            // No entry is background work, since all the machine's later ones wait behind it.
            (None, _) => Class::Suspend,
        };
        Grant { turn: self.0.take(), pages, class }
    }

    async fn granted(&mut self) {
        match &mut self.0 {
            Some(turn) if !turn.has_come() => turn.granted().await,
            _ => pending().await,
        }
    }
}

impl WriterTask {
    /// Writes all the entries of a job, and the errands that fall due meanwhile.
    pub(super) async fn save(&mut self, job: &Job) -> Result<Result<Detail, Error>, CommitError> {
        let (mut own_place, mut errands_place) = (Place::default(), Place::default());
        let mut has_staged_disk = false;
        loop {
            self.take_orders();
            if self.is_cancelled(job) {
                return Err(CommitError::Abandoned);
            }
            // The memory is tied to the volume by its count of writes. If those writes were lost,
            // later ones could reach the same count with other contents.
            let volume = job.contents.awaited_volume()?;
            let need = self.need_of(job);
            let own = volume.is_none().then(|| own_place.pages_for(&need, self)).flatten();
            let may_finish = need.pages <= FREE_PAGES || !self.would_hold_up_a_disk(job);
            let last = own.map(|pages| self.pages_of_last_entry(job, pages));
            if let Some(pages) = last.filter(|&pages| may_finish && job.contents.fits(pages)) {
                drop(errands_place);
                return Box::pin(self.finish(job, own_place.grant(&need, pages))).await;
            }

            // The steps of a flush do all that an errand for its disk would, and in the same queue.
            let is_flush = matches!(job.contents, Contents::Disk(_));
            let errand = self.errand(Some(job));
            let errand = errand.filter(|it| !is_flush || matches!(it, Errand::ExpireMemory));
            // A job alternates with the staging of its disk, but waits for any other errand.
            let is_staging = matches!(errand, Some(Errand::StageDisk));
            if let Some(pages) = own.filter(|_| errand.is_none() || is_staging && has_staged_disk) {
                // A disk's turn that came during this step would keep the other disks waiting for it.
                (errands_place, has_staged_disk) = (Place::default(), false);
                Box::pin(self.step(job, own_place.grant(&need, pages))).await?;
            } else if self.try_errand(errand, &mut errands_place).await? {
                has_staged_disk = is_staging;
            } else {
                self.status.progress.begin(match &volume {
                    Some((volume, _)) => Activity::AwaitingVolume(volume.uploads.clone()),
                    None => Activity::AwaitingTurn,
                });
                let volume_landed = async {
                    let Some((volume, writes)) = &volume else { return pending().await };
                    drop(volume.until_durable(*writes).await);
                };
                tokio::select! {
                    biased;
                    () = own_place.granted() => {}
                    () = errands_place.granted() => {}
                    () = volume_landed => {}
                    () = self.until_news() => {}
                }
            }
        }
    }

    /// How many pages the last entry of `job` may have, in a turn for so many `pages`. Turns are sized by the
    /// bytes that land, and memory mostly shrinks to a part of its size. A sleep that will fit then is one write.
    fn pages_of_last_entry(&self, job: &Job, pages: usize) -> usize {
        let is_sleep = matches!(&job.contents, Contents::All(capture) if capture.is_sleep);
        match is_sleep && pages >= USUAL_STEP_PAGES {
            // A wrong guess must not hold the link for long.
            true => pages.max((self.shrinkage * USUAL_STEP_PAGES).min(MEMORY_STEP_PAGES / 2)),
            false => pages,
        }
    }

    /// Whether a root disk is due, which the last entry of `job` would not save. That entry may take as long
    /// as any other step.
    fn would_hold_up_a_disk(&self, job: &Job) -> bool {
        job.contents.disk().is_none_or(FrozenDisk::is_durable)
            && self.late_disk(Some(job)).is_some()
    }

    /// The root disk that has to be saved ahead of its job, while `job` is under way.
    fn late_disk<'a>(&'a self, job: Option<&'a Job>) -> Option<&'a FrozenDisk> {
        self.disk.as_ref().filter(|disk| disk.recovery.is_disk_late())?;
        self.jobs.disk_to_go_ahead(job).filter(|disk| disk.may_go_alone())
    }

    /// Runs errands until a job has been queued.
    pub(super) async fn await_job(&mut self) -> Result<(), CommitError> {
        let mut place = Place::default();
        loop {
            self.take_orders();
            let errand = self.errand(None);
            let is_idle = errand.is_none() && self.jobs.is_empty() && !self.must_roll_back;
            if let Some(reply) = self.jobs.wants_writer.take().filter(|_| is_idle) {
                drop(reply.send(self.writer.pack()));
            }
            if !self.jobs.is_empty() {
                return Ok(());
            }
            if !Box::pin(self.try_errand(errand, &mut place)).await? {
                tokio::select! {
                    biased;
                    () = place.granted() => {}
                    () = self.until_news() => {}
                }
            }
        }
    }

    fn need_of(&self, job: &Job) -> Need {
        let pages = job.contents.unsaved_weight();
        let is_awaited = job.has_caller() || self.jobs.is_any_awaited();
        let class = match job.contents {
            Contents::Disk(_) => return self.need_of_disk(pages, job.reply.is_some()),
            _ if is_awaited => TurnClass::AwaitedMemory,
            _ => TurnClass::Memory,
        };
        let handicap = HANDICAP_PER_PAGE * u32::try_from(pages).unwrap_or(u32::MAX);
        let is_hurried = self.disk.as_ref().is_some_and(|it| it.recovery.is_memory_ageing());
        Need { class, pages, rank: job.queued_at + handicap, is_awaited, is_hurried }
    }

    /// The disk with the oldest write goes first.
    fn need_of_disk(&self, pages: usize, is_awaited: bool) -> Need {
        let rank = self.disk().recovery.dirty_since().unwrap_or_else(|| self.services.env.now());
        Need { class: TurnClass::Disk, pages, rank, is_awaited, is_hurried: false }
    }

    /// Writes an entry of a job that is not its last.
    async fn step(&mut self, job: &Job, grant: Grant) -> Result<(), CommitError> {
        match job.contents.memory().filter(|memory| memory.unsaved_weight() > 0) {
            Some(memory) => self.stage_memory(memory, grant).await,
            None => self.stage_disk(grant).await,
        }
    }

    /// The most pressing errand, while `job` is under way.
    fn errand(&self, job: Option<&Job>) -> Option<Errand> {
        let root = self.disk.as_ref().filter(|_| !self.must_roll_back)?;
        if let Some(disk) = self.late_disk(job) {
            return Some(Errand::Flush(disk.clone()));
        }
        // Without a live lease the guest answers nothing, so its memory falls no further behind its answers.
        if root.recovery.memory_expires_at().is_some_and(|at| self.services.env.now() >= at)
            && self.services.lease.read().is_live()
        {
            return Some(Errand::ExpireMemory);
        }
        root.account.is_asked().then_some(Errand::StageDisk)
    }

    /// Writes one entry for the `errand` if it has its turn, and says whether it did.
    async fn try_errand(
        &mut self,
        errand: Option<Errand>,
        place: &mut Place,
    ) -> Result<bool, CommitError> {
        let Some(errand) = errand else {
            *place = Place::default();
            return Ok(false);
        };
        let unsaved_weight = match &errand {
            Errand::Flush(disk) => disk.unsaved_weight(),
            Errand::ExpireMemory => 0,
            Errand::StageDisk => self.disk().pages_to_upload(),
        };
        let need = self.need_of_disk(unsaved_weight, false);
        let Some(pages) = place.pages_for(&need, self) else { return Ok(false) };
        let grant = place.grant(&need, pages);
        let _counted = self.status.commits.count_upload(self.services.env.now());
        let fits = unsaved_weight <= pages;
        match errand {
            Errand::Flush(disk) if fits => Box::pin(self.flush_ahead(&disk, grant)).await?,
            Errand::Flush(_) | Errand::StageDisk => Box::pin(self.stage_disk(grant)).await?,
            Errand::ExpireMemory => Box::pin(self.expire_memory(grant)).await?,
        }
        Ok(true)
    }

    /// Waits for something that may call for an errand, or change what a job needs.
    async fn until_news(&mut self) {
        let env = &self.services.env;
        let (now, disk) = (env.now(), self.disk.as_ref().filter(|_| !self.must_roll_back));
        let of_the_run = async {
            let Some(disk) = disk else { return pending().await };
            // A disk that is queued may fall due.
            let review_at = disk.is_being_flushed().then(|| now + REVIEW_INTERVAL);
            let times = [review_at, disk.recovery.memory_expires_at()];
            let timer = async {
                let Some(at) = times.into_iter().flatten().min() else { return pending().await };
                env.sleep_until(at.max(now + SHORT_PAUSE)).await;
            };
            tokio::select! {
                biased;
                () = disk.account.asked() => {}
                () = disk.recovery.changed() => {}
                () = timer => {}
            }
        };
        tokio::select! {
            biased;
            () = self.jobs.await_order() => {}
            () = of_the_run => {}
        }
    }
}
