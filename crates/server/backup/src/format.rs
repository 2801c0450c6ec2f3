//! Whether the hosts of a fleet's format can read all of an item.

use anyhow::ensure;
use roost_chunks::{Cache, Chunks, MemoryMedium, PageRun, Space};
use roost_fence::record::{DeviceState, Snapshot};
use roost_types::codec::NeedsNewerFormat;
use roost_types::{Env, FleetFormat, PAGE_BYTES};

use crate::backup::Backup;
use crate::item::Item;
use crate::tuning::DEVICE_CACHE_BYTES;

/// The version byte of the device state of a Linux guest that has booted under format 6.
const DEVICES_OF_FORMAT_6: u8 = 6;

/// Fails if they could not read its record, or would drop some of its memory.
pub async fn check(
    env: &Env,
    backup: &Backup,
    item: &Item,
    format: FleetFormat,
) -> anyhow::Result<()> {
    item.record.encode(format)?;
    for snapshot in item.snapshots().filter(|_| format < FleetFormat::V6) {
        let version = device_version(env, backup, snapshot).await?;
        ensure!(version != Some(DEVICES_OF_FORMAT_6), NeedsNewerFormat("its saved memory".into()));
    }
    Ok(())
}

async fn device_version(
    env: &Env,
    backup: &Backup,
    snapshot: &Snapshot,
) -> anyhow::Result<Option<u8>> {
    let pages = match snapshot.resume.as_ref().map(|resume| &resume.devices) {
        None => return Ok(None),
        Some(DeviceState::Inline(state)) => return Ok(state.first().copied()),
        Some(DeviceState::Paged { bytes }) => u64::from(*bytes).div_ceil(PAGE_BYTES as u64).max(1),
    };
    let cache = Cache::in_memory(MemoryMedium::default(), DEVICE_CACHE_BYTES);
    let chunks = Chunks::new(env.clone(), backup.bucket().clone(), cache);
    let (space, mut page) =
        (Space::open(&chunks, snapshot.devices.clone(), pages), vec![0; PAGE_BYTES]);
    space.read(&[PageRun { first: 0, count: 1 }], &mut page).await?;
    Ok(Some(page[0]))
}
