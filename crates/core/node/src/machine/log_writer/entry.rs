//! Writing one entry of a machine's log. `steps` decides which.

use std::collections::BTreeSet;
use std::sync::Arc;

use roost_chunks::{Frozen, Manifest, PackId};
use roost_fence::record::{Machine, Snapshot, State};
use roost_store::Class;
use roost_types::{Error, EventKind, PAGE_BYTES};

use super::untold::Untold;
use super::{Capture, Contents, Edit, Job, WriterTask};
use crate::calls::Detail;
use crate::machine::disks::{self, CommitError, DiskPages, FrozenDisk, Packed};
use crate::machine::{schedule, superseded};
use crate::tuning::machine::MARK_TIMEOUT;
use crate::uploads::{Part, Turn, TurnClass, Upload};

/// An entry that has its pages, and is about to be written.
pub(super) struct Entry {
    pub machine: Machine,
    pub packed: Packed,
    /// What the root disk's space moves to, if it has pages in this entry.
    disk: Option<Manifest>,
    memory_pages: usize,
    class: Class,
    upload: Upload,
    /// Whether it is the last of a sleep that no wake has followed.
    ends_sleep: bool,
    /// It is kept until the entry has landed.
    _turn: Option<Turn>,
}

/// What goes into an entry.
#[derive(Default)]
pub(super) struct Pages<'a> {
    pub memory: Vec<&'a Frozen>,
    pub disk: Option<&'a Frozen>,
}

/// The right to upload an entry's pages. One that has next to none needs no turn.
pub(super) struct Grant {
    pub turn: Option<Turn>,
    /// How many pages the entry may have.
    pub pages: usize,
    pub class: Class,
}

impl WriterTask {
    /// Uploads a step of `memory`, which changes nothing that a crash would resume.
    pub(super) async fn stage_memory(
        &mut self,
        memory: &Frozen,
        grant: Grant,
    ) -> Result<(), CommitError> {
        let step = memory.step(grant.pages);
        let mut entry = self.pack(Pages { memory: vec![&step], disk: None }, grant).await?;
        entry.machine.saved.staged = entry.packed.manifests[0].clone();
        entry.upload.part = Part::StepOfMemory;
        self.append(entry, &Edit::None, "staging").await
    }

    /// Uploads a step of the root disk. The machine's saved disk stays as it is, and so does the
    /// memory that goes with it.
    pub(super) async fn stage_disk(&mut self, grant: Grant) -> Result<(), CommitError> {
        let step = self.disk().step(grant.pages);
        let mut entry = self.pack(Pages { memory: Vec::new(), disk: Some(&step) }, grant).await?;
        entry.upload.part = Part::StepOfDisk;
        self.append(entry, &Edit::None, "staging").await
    }

    /// Saves a root disk alone, ahead of the job that it belongs to.
    pub(super) async fn flush_ahead(
        &mut self,
        disk: &FrozenDisk,
        grant: Grant,
    ) -> Result<(), CommitError> {
        let (mut entry, manifest) = self.pack_with_disk(Vec::new(), disk, grant).await?;
        entry.machine.saved.set_disk(manifest);
        self.append(entry, &Edit::None, "flush").await?;
        disk.mark_durable();
        Ok(())
    }

    /// Keeps a crash from resuming the saved memory.
    pub(super) async fn expire_memory(&mut self, grant: Grant) -> Result<(), CommitError> {
        let mut entry = self.pack(Pages::default(), grant).await?;
        entry.machine.saved.resume = None;
        self.append(entry, &Edit::None, "record").await
    }

    /// Writes a job's last entry, which has its edit. Its pages are saved even if the edit is refused.
    pub(super) async fn finish(
        &mut self,
        job: &Job,
        grant: Grant,
    ) -> Result<Result<Detail, Error>, CommitError> {
        let (mut entry, captured) = match &job.contents {
            Contents::None => (self.pack(Pages::default(), grant).await?, None),
            Contents::Staged(memory) => {
                return self.stage_memory(memory, grant).await.map(|()| Ok(Detail::None));
            }
            Contents::Superseded(arrived) => return self.keep_superseded(arrived, grant).await,
            Contents::Disk(disk) => {
                let (mut entry, manifest) = self.pack_with_disk(Vec::new(), disk, grant).await?;
                if !disk.is_overtaken() {
                    entry.machine.saved.set_disk(manifest);
                }
                (entry, None)
            }
            Contents::All(capture) => {
                let (entry, snapshot) = self.pack_capture(capture, grant).await?;
                (entry, Some(snapshot))
            }
        };
        let moment = captured.as_ref().or(job.moment.as_ref().and_then(|it| Some(&it.get()?.0)));
        let moment = moment.unwrap_or(&entry.machine.saved).clone();
        let now_unix_ms = self.services.host.parts.bucket.unix_time_ms();
        let mut apply = |job: &Job| {
            let detail = job.edit.apply(&mut entry.machine, &moment, &self.writer, now_unix_ms);
            if let Some(wake) = job.later_wake.get() {
                super::keep_running(&mut entry.machine, wake.drops_timeout);
            }
            detail
        };
        let detail = apply(job);
        let mut edit = if detail.is_ok() { &job.edit } else { &Edit::None };
        for later in &job.merged {
            apply(later).expect("only changes that can be made are merged");
            edit = edit.or_later(&later.edit);
        }
        self.append(entry, edit, job.contents.label()).await?;
        job.contents.mark_durable(self.machine().saved.resume.is_some());
        if let (Some(snapshot), Contents::All(capture)) = (captured, &job.contents) {
            capture.moment.get_or_init(|| (snapshot, capture.disk.clone()));
        }
        Ok(detail)
    }

    /// Packs the rest of a capture, and returns all that it holds. That becomes the machine's saved
    /// state too, but is not to be resumed if the guest has since left it behind.
    async fn pack_capture(
        &self,
        capture: &Capture,
        grant: Grant,
    ) -> Result<(Entry, Snapshot), CommitError> {
        let rest = capture.rest_of_memory(&self.machine().saved);
        let memory = rest.iter().flatten().collect();
        let (mut entry, disk) = self.pack_with_disk(memory, &capture.disk, grant).await?;
        let saved = &mut entry.machine.saved;
        if rest.is_some() {
            saved.memory = entry.packed.manifests[0].clone();
            saved.devices = entry.packed.manifests[1].clone();
        }
        let snapshot = capture.snapshot(saved, disk);
        let later_disk = std::mem::replace(saved, snapshot.clone()).disk;
        if capture.disk.is_overtaken() {
            saved.set_disk(later_disk);
        }
        saved.resume.take_if(|_| capture.date.has_expired() && capture.disk.may_go_alone());
        if saved.resume.is_some() {
            capture.date.note_landing();
        }
        if capture.is_sleep {
            let status = self.status.get();
            entry.ends_sleep = status.is_announced_awake && status.gate.is_none();
            entry.machine.keeps_running = capture.keeps_running;
            schedule::note_kept(&mut entry.machine, &self.name, capture.kept_alarms_unix_ms);
            if capture.drops_timeout {
                Arc::make_mut(&mut entry.machine.profile).timeout_unix_ms = None;
            }
        }
        if capture.is_asked_for {
            let now_unix_ms = self.services.host.parts.bucket.unix_time_ms();
            let went_back = &mut entry.machine.went_back;
            *went_back = went_back.map(|it| it.after_a_save(now_unix_ms));
        }
        Ok((entry, snapshot))
    }

    /// Packs `memory` and the rest of `disk`, and returns that disk's manifest too.
    async fn pack_with_disk(
        &self,
        memory: Vec<&Frozen>,
        disk: &FrozenDisk,
        grant: Grant,
    ) -> Result<(Entry, Manifest), CommitError> {
        match disk.pages() {
            DiskPages::Uploaded(manifest) => {
                Ok((self.pack(Pages { memory, disk: None }, grant).await?, manifest))
            }
            DiskPages::Frozen(frozen) => {
                let rest = frozen.step(usize::MAX);
                let entry = self.pack(Pages { memory, disk: Some(&rest) }, grant).await?;
                let manifest = entry.disk.clone().expect("the disk was packed");
                Ok((entry, manifest))
            }
        }
    }

    /// Takes the log's next position for these pages, and uploads those that overflow the entry.
    pub(super) async fn pack(&self, pages: Pages<'_>, grant: Grant) -> Result<Entry, CommitError> {
        let Grant { turn, class, .. } = grant;
        let turn_class = turn.as_ref().map(|turn| turn.class);
        assert!(
            pages.memory.is_empty() || turn_class != Some(TurnClass::Disk),
            "no memory takes a root disk's turn"
        );
        // The state of a guest's devices is not cut into steps.
        let stepped = pages.memory.first().copied().into_iter().chain(pages.disk);
        assert!(
            stepped.map(Frozen::unsaved_weight).sum::<usize>() <= grant.pages,
            "an entry has no more pages than its turn allows"
        );

        let memory_pages = pages.memory.first().map_or(0, |it| it.unsaved_weight());
        let spaces: Vec<&Frozen> = pages.memory.into_iter().chain(pages.disk).collect();
        let upload = self.status.progress.begin_upload(turn_class, &spaces);
        let packing = disks::pack(&self.services, &self.writer, &spaces, class, &upload);
        let packed = tokio::select! {
            biased;
            () = self.abandoning.cancelled() => return Err(CommitError::Abandoned),
            packed = packing => packed?,
        };
        let disk = pages.disk.and(packed.manifests.last()).cloned();
        let mut machine = self.machine().clone();
        self.wake_order.lock().pass_mark_to(&mut machine);
        Ok(Entry {
            machine,
            packed,
            disk,
            memory_pages,
            class,
            upload,
            ends_sleep: false,
            _turn: turn,
        })
    }

    /// Writes an entry whose record has had `edit`, unless it would change nothing.
    pub(super) async fn append(
        &mut self,
        entry: Entry,
        edit: &Edit,
        label: &'static str,
    ) -> Result<(), CommitError> {
        let Entry { mut machine, packed, disk, memory_pages, class, upload, ends_sleep, _turn } =
            entry;
        if let Some(staged) = packed.staged.as_ref().filter(|_| memory_pages > 0) {
            self.shrinkage = memory_pages * PAGE_BYTES / staged.bytes.max(1);
        }
        let root = self.disk.as_ref().filter(|_| !edit.ends_run());
        let manifests = root.map(|root| root.manifests(disk.as_ref())).unwrap_or_default();
        let without_memory =
            root.filter(|_| machine.saved.resume.is_none()).map(|it| it.recovery.clone());
        without_memory.iter().for_each(|it| it.note_dropping_memory());
        machine.held = self.packs_to_hold(&machine.saved.disk, &manifests);
        superseded::stop_awaiting(&mut machine, self.services.host.parts.bucket.unix_time_ms());
        machine.larger_guest_mib = edit.larger_guest_mib(self.machine(), &machine);
        let (last, is_new_epoch) = (self.writer.last(), edit.begins_epoch());
        if matches!(edit, Edit::Reclaim(_)) {
            machine.unbroken = last.unbroken_into_next();
        }
        let is_needed = {
            // The actor may be on another thread, and have woken the machine since this was packed.
            let mut order = self.wake_order.lock();
            order.pass_mark_to(&mut machine);
            let is_needed = packed.staged.is_some() || is_new_epoch || machine != *self.machine();
            order.last_built = Some(if is_needed { last.next() } else { last.position });
            is_needed
        };
        if is_needed {
            machine.awaits_first_call &= schedule::is_held(self.machine());
            let epoch = if is_new_epoch { last.epoch.next() } else { last.epoch };
            let bytes = packed.body.iter().map(bytes::Bytes::len).sum();
            let event = edit.event(self.machine(), &machine);
            let state = State::Machine(machine.into());
            let untold = event
                .or(ends_sleep.then_some(EventKind::Slept))
                .map(|kind| Untold::new(&self.services, &self.writer, kind, epoch, state.clone()));
            // A delete waits a little for this entry, since its caller otherwise cannot be told the outcome.
            let overtaken = async {
                self.deleting.cancelled().await;
                self.services.env.sleep(MARK_TIMEOUT).await;
            };
            let dropped = tokio::select! {
                biased;
                dropped = self.writer.append(packed.body, epoch, state, class) => dropped?,
                () = overtaken => return Err(CommitError::Abandoned),
            };
            untold.into_iter().for_each(Untold::dismiss);
            packed.staged.into_iter().for_each(roost_chunks::Staged::committed);
            upload.landed(bytes);
            let last = self.writer.last();
            self.services.host.delete_queue.discard_dropped(dropped, last, &self.tenure);
            if let Some(kind) = event {
                self.services.host.events.record(kind, &self.name, last);
            }
            self.publish(last, is_new_epoch);
            if matches!(edit, Edit::Service(_) | Edit::Update { .. }) {
                self.status.updated.notify_one();
            }
            metrics::counter!("roost_commits_total", "of" => label).increment(1);
            // The next sleep drops this entry, and must still be one write.
            if matches!(edit, Edit::KeepRunning { .. }) {
                let marking = self.writer.mark_progress_early();
                let _ = self.services.env.timeout(MARK_TIMEOUT, marking).await;
            }
        }
        without_memory.iter().for_each(|it| it.note_memory_dropped());
        if disk.is_some() {
            self.disk().note_uploaded();
        }
        self.disk.take_if(|_| edit.ends_run());
        Ok(())
    }

    /// The packs that `others` need, and `saved` does not. A disk that was passed before the fleet's
    /// format could hold it has lost some, and no job wants it.
    fn packs_to_hold(&self, saved: &Manifest, others: &[Manifest]) -> Vec<PackId> {
        let others = others.iter().filter(|other| *other != saved);
        let mut packs: BTreeSet<_> = others.flat_map(Manifest::packs).collect();
        if !packs.is_empty() {
            saved.packs().for_each(|pack| _ = packs.remove(&pack));
            let kept: BTreeSet<_> = self.machine().needed_packs().collect();
            let (log, position) = (self.writer.log().name(), self.writer.last().next());
            packs.retain(|it| kept.contains(it) || it.log == *log && it.position == position);
        }
        packs.into_iter().collect()
    }
}
