//! Carries the data keys of secrets, webhooks, and machines' environments and headers. They stay wrapped
//! under their fleet's cluster key, so neither command needs that, and a backup gives nothing away.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use roost_fence::Fence;
use roost_fence::data_keys::{self, WrappedKey};
use roost_store::Part;

use crate::backup::{Backup, Catalog, KeyHashes};
use crate::documents::Documents;
use crate::item::Item;
use crate::tuning::CLASS;

/// What has encrypted values, each with the ids of its data keys.
pub type Users = Vec<(String, BTreeSet<u64>)>;

pub fn users(items: &[&Item], documents: &Documents) -> Users {
    let of_machine = |item: &&Item| {
        Some((item.log.to_string(), item.record.machine()?.profile.data_keys().collect()))
    };
    items.iter().filter_map(of_machine).chain(documents.users_of_keys()).collect()
}

pub fn needed_by(users: &Users) -> BTreeSet<u64> {
    users.iter().flat_map(|(_, ids)| ids).copied().collect()
}

fn folder_of(id: u64) -> String {
    format!("keys/{id:016x}/")
}

/// A line for each of `users` that needs one of the keys which have `faults`.
fn problems(users: &Users, faults: &BTreeMap<u64, String>) -> Vec<String> {
    let problem = |(user, ids): &(String, BTreeSet<u64>)| {
        Some(format!("{user}: {}", ids.iter().find_map(|id| faults.get(id))?))
    };
    users.iter().filter_map(problem).collect()
}

/// Adds the keys of `users` to `backup`, as they are wrapped now. Returns their hashes, and a line for
/// each user whose key the fleet has lost.
pub async fn export(
    fence: &Fence,
    backup: &Backup,
    users: &Users,
) -> anyhow::Result<(KeyHashes, Vec<String>)> {
    let (needed, mut hashes, mut faults) = (needed_by(users), KeyHashes::new(), BTreeMap::new());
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
    Ok((hashes, problems(users, &faults)))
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

/// What a backup has of the keys that some users need.
#[derive(Default)]
struct Found {
    /// Each key, under every cluster key that it has been exported with.
    sound: Vec<WrappedKey>,
    /// What is wrong with each key that is not as the export left it.
    faults: BTreeMap<u64, String>,
}

async fn read(backup: &Backup, catalog: &Catalog, users: &Users) -> anyhow::Result<Found> {
    let mut found = Found::default();
    for id in needed_by(users) {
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

/// A line for each of `users` whose key the backup lacks, or has damaged.
pub async fn check(
    backup: &Backup,
    catalog: &Catalog,
    users: &Users,
) -> anyhow::Result<Vec<String>> {
    Ok(problems(users, &read(backup, catalog, users).await?.faults))
}

/// Gives the fleet every sound copy of the keys of `users`, and returns what [`check`] would.
pub async fn import(
    fence: &Fence,
    backup: &Backup,
    catalog: &Catalog,
    users: &Users,
) -> anyhow::Result<Vec<String>> {
    let Found { sound, faults } = read(backup, catalog, users).await?;
    if !sound.is_empty() {
        fence.import_keys(&sound).await?;
    }
    Ok(problems(users, &faults))
}
