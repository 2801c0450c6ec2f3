//! Carries the data keys that machines' environments and headers are encrypted under. They stay wrapped
//! under their fleet's cluster key, so neither command needs that, and a backup gives nothing away.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use roost_fence::Fence;
use roost_fence::data_keys::{self, WrappedKey};
use roost_store::Part;

use crate::backup::{Backup, Catalog, KeyHashes};
use crate::item::Item;
use crate::tuning::CLASS;

fn needed_by(items: &[&Item]) -> BTreeSet<u64> {
    let machines = items.iter().filter_map(|item| item.record.machine());
    machines.flat_map(|machine| machine.profile.data_keys()).collect()
}

fn folder_of(id: u64) -> String {
    format!("keys/{id:016x}/")
}

/// A line for each of `items` that needs one of the keys which have `faults`.
fn problems(items: &[&Item], faults: &BTreeMap<u64, String>) -> Vec<String> {
    let problem = |item: &&Item| {
        let fault = needed_by(&[item]).iter().find_map(|id| faults.get(id))?;
        Some(format!("{}: {fault}", item.log))
    };
    items.iter().filter_map(problem).collect()
}

/// Adds the keys of `items` to `backup`, as they are wrapped now. Returns their hashes, and a line for
/// each item whose key the fleet has lost.
pub async fn export(
    fence: &Fence,
    backup: &Backup,
    items: &[&Item],
) -> anyhow::Result<(KeyHashes, Vec<String>)> {
    let (needed, mut hashes, mut faults) = (needed_by(items), KeyHashes::new(), BTreeMap::new());
    if needed.is_empty() {
        return Ok(Default::default());
    }
    let (stored, _) = match fence.read_keys(CLASS).await {
        Err(error) if error.is_damage() => Default::default(),
        read => read?,
    };
    for id in needed {
        if !stored.has(id) {
            faults.insert(id, format!("{} is damaged, or lacks the key {id:016x}", data_keys::KEY));
        }
        for key in stored.copies_of(id) {
            hashes.entry(id).or_default().push(write(backup, key).await?);
        }
    }
    Ok((hashes, problems(items, &faults)))
}

/// Returns the copy's hash once it has been read back. A damaged copy stays, and the next gets a number.
async fn write(backup: &Backup, key: &WrappedKey) -> anyhow::Result<String> {
    let bytes = Bytes::from(serde_json::to_vec(key)?);
    let hash = blake3::hash(&bytes).to_string();
    let first = folder_of(key.id) + &hash;
    let earlier = backup.bucket().list_all(&first, CLASS).await?.len();
    for number in 0..=earlier {
        let name = if number == 0 { first.clone() } else { format!("{first}.{number}") };
        backup.create(&name, bytes.clone()).await?;
        if backup.holds(&name, &bytes).await? {
            return Ok(hash);
        }
    }
    anyhow::bail!("the backup does not give back what was written to it")
}

/// What a backup has of the keys that some items need.
#[derive(Default)]
struct Found {
    /// Each key, under every cluster key that it has been exported with.
    sound: Vec<WrappedKey>,
    /// What is wrong with each key that is not as the export left it.
    faults: BTreeMap<u64, String>,
}

async fn read(backup: &Backup, catalog: &Catalog, items: &[&Item]) -> anyhow::Result<Found> {
    let mut found = Found::default();
    for id in needed_by(items) {
        let (folder, mut listed, mut sound) = (folder_of(id), Vec::new(), BTreeSet::new());
        for object in backup.bucket().list_all(&folder, CLASS).await? {
            let hash = String::from_iter(object.key[folder.len()..].split('.').take(1));
            let bytes = backup.bucket().get(&object.key, Part::Whole, CLASS).await?.bytes;
            if blake3::hash(&bytes).to_string() == hash {
                found.sound.push(serde_json::from_slice(&bytes)?);
                sound.insert(hash.clone());
            }
            listed.push(hash);
        }
        // Without notes, any of the copies may be the one that the export's cluster key opens.
        let wanted = catalog.notes.as_ref().ok().and_then(|it| it.keys.get(&id)).unwrap_or(&listed);
        if let Some(hash) = wanted.iter().find(|hash| !sound.contains(*hash)) {
            found.faults.insert(id, format!("its data key, {folder}{hash}, is missing or damaged"));
        } else if sound.is_empty() {
            found.faults.insert(id, format!("its data key is missing from {folder}"));
        }
    }
    Ok(found)
}

/// A line for each of `items` whose key the backup lacks, or has damaged.
pub async fn check(
    backup: &Backup,
    catalog: &Catalog,
    items: &[&Item],
) -> anyhow::Result<Vec<String>> {
    Ok(problems(items, &read(backup, catalog, items).await?.faults))
}

/// Gives the fleet every sound copy of the keys of `items`, and returns what [`check`] would.
pub async fn import(
    fence: &Fence,
    backup: &Backup,
    catalog: &Catalog,
    items: &[&Item],
) -> anyhow::Result<Vec<String>> {
    let Found { sound, faults } = read(backup, catalog, items).await?;
    if !sound.is_empty() {
        fence.import_keys(&sound).await?;
    }
    Ok(problems(items, &faults))
}
