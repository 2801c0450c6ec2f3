//! What a backup holds. Nothing in it is ever deleted or replaced.
//!
//! | key | what |
//! | --- | --- |
//! | `backup.json` | whose backup this is |
//! | `<kind>s/<name>/<position>[.<tag>]` | the chunks of a pack, under the name that [`crate::copier`] gave it |
//! | `keys/<id>/<hash>[.<number>]` | a [data key](crate::keys), as it was wrapped at one time |
//! | `notes/<hash>` | the [`Notes`] on the catalog that has this hash, which are written before it |
//! | `documents/<hash>` | its [`Documents`], if it has any, which are written before it too |
//! | `exports/<number>` | a catalog, which is written once all of its packs are there and verified |

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Context, bail, ensure};
use bytes::Bytes;
use roost_chunks::PackId;
use roost_fence::json;
use roost_fence::record::Record;
use roost_store::{Backend, Bucket, Condition, Part, StoreError};
use roost_types::codec::Format;
use roost_types::{FleetFormat, Formats, LogName};
use serde::{Deserialize, Serialize};

use crate::documents::Documents;
use crate::item::{self, Item};
use crate::tuning::CLASS;

pub const MARKER_KEY: &str = "backup.json";
const MARKER_VERSION: u8 = 1;
const EXPORTS: &str = "exports/";

#[derive(Serialize, Deserialize)]
struct Marker {
    version: u8,
    /// The keys of packs mean something only within one fleet.
    fleet: String,
}

/// A catalog as it is stored, before a BLAKE3 hash of it. Each record has a version of its own.
#[derive(Serialize, Deserialize)]
struct StoredCatalog {
    began_unix_ms: u64,
    records: Vec<(LogName, Bytes)>,
}

impl Format for StoredCatalog {
    const NAME: &'static str = "an export's catalog";
    const VERSION: u8 = 1;
}

/// For each data key, the hashes of its copies.
pub type KeyHashes = BTreeMap<u64, Vec<String>>;

/// What a catalog has no place for, if earlier builds are to read it. Their exports have no notes.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Notes {
    /// It is random, so that an export knows its own notes.
    #[serde(default)]
    pub nonce: u64,
    /// The data keys, as they were wrapped at the export.
    pub keys: KeyHashes,
    /// What the fleet had, and the export could not copy.
    pub left_out: Vec<LogName>,
    /// The processors that the fleet had named, on which its memory was saved.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub cpu_models: Option<Vec<String>>,
    /// The size of its documents, if it has any.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub documents_bytes: Option<u64>,
}

/// What one export holds.
pub struct Catalog {
    pub number: u64,
    /// By the clock of the fleet's bucket.
    pub began_unix_ms: u64,
    pub items: BTreeMap<LogName, Item>,
    /// The error says that they are damaged, which keeps nothing from being restored.
    pub notes: Result<Notes, String>,
    /// Names its notes and its documents.
    hash: blake3::Hash,
}

/// Where a backup is.
pub enum Place {
    Bucket(Bucket),
    /// It is read like a bucket, and written directly. A write may have to sync all that came
    /// before it, and is never lost on its way, so it has no timeout.
    File(Bucket, Arc<dyn Backend>),
}

impl Place {
    fn bucket(&self) -> &Bucket {
        let (Self::Bucket(bucket) | Self::File(bucket, _)) = self;
        bucket
    }

    async fn create(&self, key: &str, bytes: Bytes) -> Result<bool, StoreError> {
        let written = match self {
            Self::Bucket(bucket) => bucket.put(key, vec![bytes], Condition::Absent, CLASS).await,
            Self::File(_, file) => file.put(key, vec![bytes], Condition::Absent).await,
        };
        match written {
            Err(StoreError::Refused) => Ok(false),
            written => written.map(|_| true),
        }
    }
}

/// A backup, and what it held when it was opened.
pub struct Backup {
    place: Place,
    pub fleet_id: String,
    /// The size of each pack.
    pub packs: BTreeMap<PackId, u64>,
    /// The size of each catalog.
    exports: BTreeMap<u64, u64>,
}

impl Backup {
    /// Opens a backup of that fleet, or begins one in a place that is empty.
    pub async fn open_for(place: Place, fleet_id: &str) -> anyhow::Result<Self> {
        if place.bucket().list("", None, CLASS).await?.objects.is_empty() {
            let marker = Marker { version: MARKER_VERSION, fleet: fleet_id.to_owned() };
            place.create(MARKER_KEY, json::encode(&marker).into()).await?;
        }
        let backup = Self::open(place).await?;
        ensure!(backup.fleet_id == fleet_id, "it is another fleet's backup. Choose a new place");
        Ok(backup)
    }

    pub async fn open(place: Place) -> anyhow::Result<Self> {
        let bucket = place.bucket();
        let marker = match bucket.get(MARKER_KEY, Part::Whole, CLASS).await {
            Err(StoreError::NotFound) => bail!(
                "it has no {MARKER_KEY}, so it is not a backup. A new backup needs an empty prefix \
                 or a new file"
            ),
            marker => marker?.bytes,
        };
        let Marker { version, fleet } =
            json::decode(&marker).with_context(|| format!("{MARKER_KEY} is damaged"))?;
        ensure!(version == MARKER_VERSION, "another version of Roost made it. Use that version");
        let (mut packs, mut exports) = (BTreeMap::new(), BTreeMap::new());
        // A catalog is written after its packs and listed before them, so none of them is missed.
        for object in bucket.list_all("", CLASS).await? {
            let number = object.key.strip_prefix(EXPORTS).and_then(|it| it.parse::<u64>().ok());
            exports.extend(number.map(|number| (number, object.size)));
            packs.extend(PackId::parse(&object.key).map(|pack| (pack, object.size)));
        }
        Ok(Self { place, fleet_id: fleet, packs, exports })
    }

    pub fn bucket(&self) -> &Bucket {
        self.place.bucket()
    }

    /// Writes an object unless its key is taken, and says whether it did.
    pub async fn create(&self, key: &str, bytes: Bytes) -> Result<bool, StoreError> {
        self.place.create(key, bytes).await
    }

    /// Whether the object at `key` is there, and has these very bytes.
    pub async fn holds(&self, key: &str, bytes: &Bytes) -> Result<bool, StoreError> {
        match self.bucket().get(key, Part::Suffix(bytes.len() as u64 + 1), CLASS).await {
            Err(StoreError::NotFound) => Ok(false),
            object => Ok(object?.bytes == bytes),
        }
    }

    pub fn last_export(&self) -> Option<u64> {
        self.exports.keys().next_back().copied()
    }

    pub async fn catalog(&self, number: u64) -> anyhow::Result<Catalog> {
        let size = self.exports.get(&number);
        let size = size.with_context(|| format!("there is no export {number}. Try --list"))?;
        let bytes = self.bucket().get(&key_of(number), Part::Suffix(*size), CLASS).await?.bytes;
        let body = bytes.split_last_chunk().filter(|(body, hash)| blake3::hash(body) == **hash);
        let (body, hash) = body.with_context(|| {
            format!("the catalog of export {number} is damaged. Choose another with --export")
        })?;
        let StoredCatalog { began_unix_ms, records } = StoredCatalog::decode(body)?;
        let (mut items, formats) = (BTreeMap::new(), Formats::up_to(FleetFormat::NEWEST));
        for (log, record) in records {
            let item = Item::new(log.clone(), Record::decode(&record, &formats)?);
            items.insert(log, item.context("the catalog is malformed")?);
        }
        let hash = blake3::Hash::from(*hash);
        let key = key_of_notes(hash);
        let notes = match self.bucket().get(&key, Part::Whole, CLASS).await {
            Err(StoreError::NotFound) => Ok(Notes::default()),
            object => json::decode(&object?.bytes).ok_or(format!("{key} is damaged")),
        };
        Ok(Catalog { number, began_unix_ms, items, notes, hash })
    }

    /// The documents of an export. The inner error says that they are missing or damaged.
    pub async fn documents(&self, catalog: &Catalog) -> anyhow::Result<Result<Documents, String>> {
        let size = catalog.notes.as_ref().ok().and_then(|it| it.documents_bytes);
        let key = key_of_documents(catalog.hash);
        Ok(match self.bucket().get(&key, size.map_or(Part::Whole, Part::Suffix), CLASS).await {
            Err(StoreError::NotFound) if size.is_none() => Ok(Documents::default()),
            Err(StoreError::NotFound) => Err(format!("{key} is missing")),
            object => json::decode(&object?.bytes).ok_or(format!("{key} is damaged")),
        })
    }

    /// Writes a catalog of `items`, and returns its number. Its records are in the `format` of their
    /// fleet, so that each of that fleet's hosts can import them.
    pub async fn add_export(
        &self,
        began_unix_ms: u64,
        items: &[&Item],
        documents: &Documents,
        notes: &Notes,
        format: FleetFormat,
    ) -> anyhow::Result<u64> {
        let encode =
            |item: &&Item| anyhow::Ok((item.log.clone(), item.record.encode(format)?.into()));
        let records = items.iter().map(encode).collect::<Result<_, _>>()?;
        let mut catalog = StoredCatalog { began_unix_ms, records };
        let documents = (!documents.is_empty()).then(|| Bytes::from(json::encode(documents)));
        let documents_bytes = documents.as_ref().map(|it| it.len() as u64);
        let notes = Notes { nonce: rand::random(), documents_bytes, ..notes.clone() };
        let notes = Bytes::from(json::encode(&notes));
        // Whoever writes the notes has the catalog's bytes to itself, and so can tell them from another
        // export's. An earlier date makes other bytes, and everything is still as of after that date.
        let bytes = loop {
            let bytes = catalog.encode();
            let hash = blake3::hash(&bytes);
            if self.claim(&key_of_notes(hash), &notes).await? {
                if let Some(documents) = &documents {
                    let is_written = self.claim(&key_of_documents(hash), documents).await?;
                    ensure!(is_written, "the backup does not give back what was written to it");
                }
                break Bytes::from([&bytes, &hash.as_bytes()[..]].concat());
            }
            catalog.began_unix_ms = catalog.began_unix_ms.wrapping_sub(1);
        };
        let mut number = self.last_export().unwrap_or(0) + 1;
        while !self.claim(&key_of(number), &bytes).await? {
            number += 1;
        }
        Ok(number)
    }

    /// Writes `bytes`, which nobody else has, unless another has taken the key. Says whether they are there.
    async fn claim(&self, key: &str, bytes: &Bytes) -> anyhow::Result<bool> {
        let write =
            async || Ok(self.create(key, bytes.clone()).await? || self.holds(key, bytes).await?);
        crate::retried(write).await
    }

    pub async fn print_exports(&self) {
        for &number in self.exports.keys() {
            match self.catalog(number).await {
                Ok(Catalog { began_unix_ms, items, .. }) => {
                    let began = UNIX_EPOCH + Duration::from_millis(began_unix_ms);
                    let began = humantime::format_rfc3339_seconds(began);
                    println!(
                        "{number:>4}  {began}  {}",
                        item::count(&Vec::from_iter(items.values()))
                    );
                }
                Err(error) => println!("{number:>4}  {error:#}"),
            }
        }
    }
}

impl Catalog {
    /// Says what the fleet had and this export lacks, so that nobody takes it for the whole.
    pub fn print_gaps(&self) {
        let number = self.number;
        match &self.notes {
            Err(damage) => {
                eprintln!("{damage}, so export {number} may not have all that it should")
            }
            Ok(notes) => notes.left_out.iter().for_each(|log| {
                eprintln!("{log} could not be copied into export {number}. Try another --export");
            }),
        }
    }

    /// The items that have these names, with their volumes, or all of them if there are no names.
    pub fn choose(&self, names: &BTreeSet<LogName>) -> anyhow::Result<Vec<&Item>> {
        let mut names =
            if names.is_empty() { self.items.keys().cloned().collect() } else { names.clone() };
        names.extend(Vec::from_iter(names.iter().filter_map(|log| self.items.get(log)?.volume())));
        let find = |log: &LogName| {
            let number = self.number;
            (self.items.get(log))
                .with_context(|| format!("export {number} has no {log}. Try --list"))
        };
        names.iter().map(find).collect()
    }

    /// `items` without those that have these names, and without the machines whose volumes have.
    pub fn leave_out<'a>(
        &self,
        mut items: Vec<&'a Item>,
        names: &[LogName],
    ) -> anyhow::Result<Vec<&'a Item>> {
        if let Some(log) = names.iter().find(|log| !self.items.contains_key(log)) {
            anyhow::bail!("export {} has no {log}. Try --list", self.number);
        }
        items.retain(|item| !names.contains(&item.log));
        items.retain(|item| {
            let volume = item.volume().filter(|volume| names.contains(volume));
            volume.inspect(|it| eprintln!("{} is left out with its {it}", item.log)).is_none()
        });
        Ok(items)
    }
}

fn key_of_notes(catalog: blake3::Hash) -> String {
    format!("notes/{catalog}")
}

fn key_of_documents(catalog: blake3::Hash) -> String {
    format!("documents/{catalog}")
}

fn key_of(number: u64) -> String {
    format!("{EXPORTS}{number:08}")
}

#[cfg(test)]
mod tests {
    use roost_fixtures::{Kept, check_format, check_json};

    use super::*;

    #[test]
    fn fixtures() {
        check_json::<Marker>("backup-marker");
        check_json::<Notes>("backup-notes");
        check_format::<StoredCatalog>("backup-catalog", Kept::Stored);
    }
}
