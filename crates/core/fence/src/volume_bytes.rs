//! What a project's volumes take up in the bucket.
//!
//! Fence entries stay for ever and have no pages. So they count for nothing in the earlier lives of a name.
//! A deleted volume counts only while a copy keeps its packs, and so does the pool of imported copies.

use std::collections::BTreeMap;

use futures::{StreamExt, TryFutureExt, TryStreamExt, stream};
use parking_lot::Mutex;
use roost_chunks::PackId;
use roost_store::Class;
use roost_types::{Kind, LogName, Name, Position};

use crate::listing::{fence_entries, is_mark, last_entry};
use crate::record::State;
use crate::tuning::{MAX_VOLUME_ENDS_REMEMBERED, VOLUME_ENDS_READ_AT_ONCE};
use crate::{Fence, FenceError, import_pool};

/// The last entry that was read of each volume's log, and whether it is a tombstone.
#[derive(Default)]
pub(crate) struct VolumeEnds(Mutex<BTreeMap<LogName, (Position, bool)>>);

#[roost_types::boxed]
impl Fence {
    /// What the volumes that `project` has now take up.
    pub async fn bytes_of_volumes(&self, project: &Name) -> Result<u64, FenceError> {
        let mut logs = BTreeMap::<LogName, BTreeMap<PackId, u64>>::new();
        let pools = format!("{}s/{}", Kind::Image.as_str(), import_pool::volumes_of(project));
        let pools = self.bucket.list_all(&pools, Class::Waiting).err_into();
        let (own, pools) = futures::try_join!(self.objects_of(project, Kind::Volume), pools)?;
        for object in own.into_iter().chain(pools) {
            if let Some(id) = PackId::parse(&object.key) {
                logs.entry(id.log.clone()).or_default().insert(id, object.size);
            }
        }
        let each = stream::iter(logs).map(|(log, sizes)| self.bytes_of_volume(log, sizes));
        let each: Vec<u64> = each.buffer_unordered(VOLUME_ENDS_READ_AT_ONCE).try_collect().await?;
        Ok(each.into_iter().sum())
    }

    async fn bytes_of_volume(
        &self,
        log: LogName,
        mut sizes: BTreeMap<PackId, u64>,
    ) -> Result<u64, FenceError> {
        let objects = Vec::from_iter(sizes.keys().cloned());
        let Some(last) = last_entry(&objects) else { return Ok(0) };
        let is_deleted = self.is_tombstone(&log, last).await?;
        let earlier_fences = fence_entries(&objects).into_iter().filter(|&it| it < last);
        for position in earlier_fences.chain(is_deleted.then_some(last)) {
            sizes.remove(&PackId { log: log.clone(), position, side: None });
        }
        let bytes = sizes.into_iter().filter(|it| !is_mark(&it.0)).map(|it| it.1).sum();
        let is_garbage =
            is_deleted && bytes > 0 && self.pinned_shares(&log, Class::Waiting).await?.is_empty();
        Ok(if is_garbage { 0 } else { bytes })
    }

    async fn is_tombstone(&self, log: &LogName, position: Position) -> Result<bool, FenceError> {
        let known = self.volume_ends.0.lock().get(log).copied();
        if let Some((_, is_tombstone)) = known.filter(|it| it.0 == position) {
            return Ok(is_tombstone);
        }
        let read = self.log(log.clone()).read_if_sound(position, Class::Waiting).await?;
        let Some(record) = read else { return Ok(false) };
        let is_tombstone = matches!(record.state, State::Tombstone(_));
        let mut ends = self.volume_ends.0.lock();
        if ends.len() >= MAX_VOLUME_ENDS_REMEMBERED {
            ends.pop_last();
        }
        ends.insert(log.clone(), (position, is_tombstone));
        Ok(is_tombstone)
    }
}
