//! Ending an epoch on this host, and beginning the next one from saved state.

use std::ops::ControlFlow;
use std::ops::ControlFlow::{Break, Continue};
use std::sync::atomic::Ordering::SeqCst;

use roost_chunks::ReadError;
use roost_fence::record::Resume;
use roost_types::Instant;

use super::{Guest, Owner, Step, machine_of, ownership};
use crate::calls::{Report, RouteError};
use crate::machine::disks::Spaces;
use crate::machine::log_writer::{Contents, Edit};
use crate::machine::phase::{Next, Phase};
use crate::machine::stopped_guest::Provenance;
use crate::tuning::machine::DAMAGE_RETRY_AFTER;

/// Why a guest's memory has been lost.
#[derive(Clone, Copy)]
pub(super) enum Loss {
    Crashed,
    /// The guest had not paused when the operator told its host to stop waiting.
    Killed,
    /// A commit has failed for good.
    Unsaved,
    /// The guest wrote to its disks and then failed to start. No client has seen those writes.
    Unstarted,
}

/// The outcome of the commit that begins a new epoch, unless a delete has overtaken that.
type RolledBack = ControlFlow<(), Result<Report, RouteError>>;

/// The damaged or missing pack that ended the last guest.
pub(super) struct Damage {
    pub error: ReadError,
    /// A boot needs no saved memory.
    pub is_in_memory: bool,
    /// Until when no guest that could meet it is started.
    pub until: Instant,
}

impl Owner<'_> {
    /// Ends the guest, and lets nothing more leave this host in the present epoch.
    pub(super) async fn stop_answering(&mut self, next: Next) {
        self.ownership.is_over.store(true, SeqCst);
        self.drop_paused_guest().await;
        if let Guest::Running(run) = std::mem::replace(&mut self.guest, Guest::Gone(None)) {
            run.gate.kill_guest().await;
        }
        self.enter(Phase::Ended(next));
    }

    /// Begins a new epoch after a guest has been lost. What it wrote to its root disk is kept if it
    /// can be.
    pub(super) async fn recover(&mut self, loss: Loss) -> Step {
        let damage = self.spaces.damage().filter(|_| matches!(loss, Loss::Crashed));
        let is_in_memory = self.spaces.memory.damage().is_some();
        let (why, keeps_disk) = match loss {
            Loss::Crashed if damage.is_some() => ("damaged", true),
            Loss::Crashed => ("crashed", true),
            Loss::Killed => ("killed", true),
            Loss::Unsaved => ("unsaved", false),
            Loss::Unstarted => ("unstarted", false),
        };
        tracing::warn!(machine = %self.context.name, why, "lost a guest; going back to saved state");
        metrics::counter!("roost_guests_lost_total", "why" => why).increment(1);
        // A guest whose volume has failed ends, and so looks as if it had crashed.
        let has_lost_volume = self.spaces.volume.as_ref().is_some_and(|it| it.has_failed());
        if matches!(loss, Loss::Unsaved) || has_lost_volume {
            self.context.machines.note_unsaved();
        }
        let console = &self.context.status.console;
        console.note(format_args!("the guest was lost ({why}); going back to saved state"));
        let must_run = self.note_crash();
        // A guest that was resumed unsynced has not started until it has synced, and nobody has seen its writes.
        let disk = &self.spaces.disk;
        let keeps_disk = keeps_disk && (!disk.is_dirty() || disk.freeze().may_go_alone());
        let mut has_recovered = false;
        if keeps_disk {
            has_recovered = self.keep_disk_and(Edit::RollBack(None)).await?.is_ok();
        }
        has_recovered = has_recovered
            || match loss {
                // Its caller is in the middle of a wake, and goes on with that.
                Loss::Unstarted => self.roll_back(Contents::None, Edit::RollBack(None)).await,
                _ => self.roll_back_or_delete(Contents::None, Edit::RollBack(None)).await?,
            }
            .is_ok();
        let until = self.env.now() + DAMAGE_RETRY_AFTER;
        self.damage = damage.map(|error| Box::new(Damage { error, is_in_memory, until }));
        if !has_recovered {
            return Break(());
        }
        self.carry_on_after_crash(must_run);
        Continue(())
    }

    /// Begins a new epoch with every write that the guest has made to its root disk. If there are
    /// any since memory was saved, the commit drops that memory.
    pub(super) async fn keep_disk_and(&mut self, edit: Edit) -> RolledBack {
        // Only a guest that is gone has made its last write.
        self.stop_answering(Next::Epoch).await;
        self.roll_back_or_delete(Contents::Disk(self.spaces.disk.freeze()), edit).await
    }

    /// Begins a new epoch, from a checkpoint or else from the last commit and `contents`.
    pub(super) async fn roll_back(
        &mut self,
        contents: Contents,
        edit: Edit,
    ) -> Result<Report, RouteError> {
        self.stop_answering(Next::Epoch).await;
        let is_restore = matches!(edit, Edit::RollBack(Some(_)));
        let committed = self.commit_epoch(contents, edit).await;
        self.open_epoch(committed, is_restore).await
    }

    /// The same, but a delete need not wait for that. A full bucket takes a tombstone and no pages.
    pub(super) async fn roll_back_or_delete(
        &mut self,
        contents: Contents,
        edit: Edit,
    ) -> RolledBack {
        self.stop_answering(Next::Epoch).await;
        let is_restore = matches!(edit, Edit::RollBack(Some(_)));
        let waited = tokio::select! {
            biased;
            committed = self.commit_epoch(contents, edit) => Ok(committed),
            reply = self.overtaking_delete() => Err(reply),
        };
        match waited {
            Ok(committed) => Continue(self.open_epoch(committed, is_restore).await),
            Err(reply) => {
                let _ = Box::pin(self.delete(reply)).await;
                Break(())
            }
        }
    }

    async fn commit_epoch(&self, contents: Contents, edit: Edit) -> Result<Report, RouteError> {
        let committing = self.log_writer.commit_with(contents, edit);
        // The next guest must read only what is durable. A volume that fails is claimed afresh.
        futures::join!(committing, self.spaces.settle_volume()).0
    }

    /// Opens the saved state for the epoch that has been `committed`.
    async fn open_epoch(
        &mut self,
        committed: Result<Report, RouteError>,
        is_restore: bool,
    ) -> Result<Report, RouteError> {
        self.settle();
        let report = committed?;
        self.log_writer.clear_failures();
        (self.has_unstarted_writes, self.damage) = (false, None);
        let record = self.record();
        self.wake_at = machine_of(&record).keeps_running.then(|| self.env.now());
        let saved = &machine_of(&record).saved;
        let volume = self.spaces.volume.take().filter(|volume| !volume.has_failed());
        self.spaces = Spaces {
            volume,
            ..Spaces::open(
                &self.context.machines.services,
                &self.context.name,
                &self.settings(),
                saved,
            )
        };
        (self.guest, self.provenance) = (Guest::Gone(saved.resume.clone()), Provenance::of(saved));
        self.ownership = ownership(self.context, &record);
        self.log_writer.follow(self.spaces.disk.clone());
        self.timer.load(&self.context.machines, &machine_of(&record).profile);
        let has_memory = if is_restore { Some(self.has_usable_memory().await) } else { None };
        Ok(Report { has_memory, ..report })
    }

    /// Whether the next wake will find saved memory that goes with the disks.
    async fn has_usable_memory(&mut self) -> bool {
        let Guest::Gone(Some(Resume { volume_writes, .. })) = self.guest else { return false };
        // A volume that has failed has to be claimed again to tell how far it got.
        Box::pin(self.claim_volume()).await.is_ok() && volume_writes == self.spaces.volume_writes()
    }
}
