//! The entries that commit a [superseded](crate::machine::superseded) guest. They leave the machine's own
//! state alone, so one that fails costs the present guest nothing.

use std::collections::BTreeSet;

use roost_fence::record::Snapshot;
use roost_types::{Code, Error};

use super::Arrived;
use super::entry::{Grant, Pages};
use super::{Edit, WriterTask};
use crate::calls::Detail;
use crate::machine::disks::CommitError;
use crate::machine::superseded;

impl WriterTask {
    /// Commits as many of the pages that have `arrived` as the `grant` allows. The last make the checkpoint.
    pub(super) async fn keep_superseded(
        &mut self,
        arrived: &Arrived,
        grant: Grant,
    ) -> Result<Result<Detail, Error>, CommitError> {
        let Arrived { guest, spaces, .. } = arrived;
        match superseded::check_offer(self.machine(), guest) {
            Ok(None) => {}
            Ok(Some(_)) => return Ok(Err(Code::Unavailable.because("it has been kept already"))),
            Err(refusal) => return Ok(Err(refusal)),
        }
        // A pack that any record has dropped may be deleted at any moment.
        let held = BTreeSet::from_iter(self.machine().needed_packs());
        let mut manifests = spaces.each_ref().map(|(space, _)| space.manifest());
        if let Some(pack) = manifests.iter().flat_map(|it| it.packs()).find(|it| !held.contains(it))
        {
            return Ok(Err(Code::Damaged.because(format!("it needs {pack}, which was not kept"))));
        }

        let is_last = arrived.is_all && arrived.unsaved_weight() <= grant.pages;
        let (mut room, mut steps) = (grant.pages, Vec::new());
        for (at, (_, frozen)) in spaces.iter().enumerate() {
            let step = frozen.step(room);
            let has_working_set = is_last && at == 0 && guest.base.resume.is_some();
            room -= step.unsaved_weight();
            steps.extend((step.unsaved_weight() > 0 || has_working_set).then_some((at, step)));
        }
        let pages = Pages { memory: steps.iter().map(|(_, step)| step).collect(), disk: None };
        let mut entry = match self.pack(pages, grant).await {
            Err(CommitError::Damaged(error)) => return Ok(Err(Code::Damaged.because(error))),
            entry => entry?,
        };
        for ((at, _), manifest) in steps.iter().zip(&entry.packed.manifests) {
            manifests[*at] = manifest.clone();
        }
        let [memory, devices, disk] = manifests;
        let snapshot = Snapshot { memory, devices, disk, ..Snapshot::default() };
        let now_unix_ms = self.services.host.parts.bucket.unix_time_ms();
        let note = if is_last { superseded::keep } else { superseded::note_step };
        note(&mut entry.machine, guest, snapshot, now_unix_ms);
        let edit = if is_last { Edit::KeepSuperseded } else { Edit::None };
        self.append(entry, &edit, "superseded").await.map(|()| Ok(Detail::None))
    }
}
