//! The check that the bucket still has what a restore needs. A restore drops a state that may be
//! whole, so one that could only fail is refused first.

use roost_fence::FenceError;
use roost_fence::record::{Checkpoint, Record};
use roost_store::Class;
use roost_types::{Code, Instant, LogName, Name};

use super::table::Machines;
use crate::calls::{Command, RouteError};

impl Machines {
    /// Checks a restore before its owner sees it. From then on it may cut other work short, and so
    /// begin, at any moment.
    pub(super) async fn check_ahead(
        &self,
        name: &Name,
        command: &Command,
        deadline: Instant,
    ) -> Result<bool, RouteError> {
        let Command::Restore { id } = command else { return Ok(false) };
        let late = |_| Code::Unavailable.because("the bucket did not answer in time");
        let checked = self.env.timeout_at(deadline, Box::pin(self.check_restorable(name, id)));
        checked.await.map_err(late).map_err(RouteError::Failed)?
    }

    /// Fails if checkpoint `id` has lost a pack. Returns false if this host knows no such
    /// checkpoint. A checkpoint never changes, so the answer holds for as long as it exists.
    pub(super) async fn check_restorable(&self, name: &Name, id: &str) -> Result<bool, RouteError> {
        let Some(record) = self.record(name) else { return Ok(false) };
        let Some(checkpoint) = find(&record, id) else { return Ok(false) };
        let Some(pack) = self.lost_pack(&record, checkpoint).await? else { return Ok(true) };
        // It may have been deleted meanwhile, and rightly collected.
        if self.record(name).is_none_or(|record| find(&record, id).is_none()) {
            return Ok(false);
        }
        tracing::warn!(machine = %name, checkpoint = id, pack, "a checkpoint has lost a pack");
        Err(RouteError::Failed(Code::Damaged.because(format!(
            "checkpoint {id} of machine {name} needs {pack}, which the bucket has lost. Nothing was \
             restored, and `roost fsck` says what to do"
        ))))
    }

    async fn lost_pack(
        &self,
        record: &Record,
        checkpoint: &Checkpoint,
    ) -> Result<Option<String>, FenceError> {
        let (snapshot, class) = (checkpoint.snapshot.usable(), Class::Waiting);
        let Some(pack) = self.fence.first_missing(snapshot.packs().collect(), class).await? else {
            return Ok(None);
        };
        // Memory is not resumed once the volume has changed.
        if let Some(volume) = record.machine().and_then(|it| it.settings.volume.as_ref())
            && let Some(tail) = self.fence.log(LogName::volume(volume)).tail(class).await?
            && tail.record.volume().map(|it| it.writes)
                != snapshot.resume.as_ref().map(|it| it.volume_writes)
        {
            let lost = self.fence.first_missing(snapshot.disk.packs().collect(), class).await?;
            return Ok(lost.map(|pack| pack.key()));
        }
        Ok(Some(pack.key()))
    }
}

fn find<'a>(record: &'a Record, id: &str) -> Option<&'a Checkpoint> {
    record.machine()?.checkpoints.iter().find(|checkpoint| checkpoint.id == id)
}
