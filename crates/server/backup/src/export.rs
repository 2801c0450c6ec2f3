//! Copies items out of a fleet that is running, without a write to its bucket or a lock.
//!
//! A log's last entry is a consistent state, but its owner may collect that entry's packs at any
//! moment. So an export works in rounds. It reads the entry and copies the packs that the backup
//! lacks. If one is gone it reads the log again, and then has only the newer packs to copy. A round
//! that misses nothing ends it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use anyhow::{Context, anyhow, bail};
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use roost_chunks::{Manifest, PackId};
use roost_fence::index::Shard;
use roost_fence::record::Record;
use roost_fence::{Fence, FenceError};
use roost_store::{Bucket, Condition, StoreError};
use roost_types::{Env, Kind, LogName};

use crate::backup::Backup;
use crate::check::Checker;
use crate::item::{self, Item};
use crate::progress::Progress;
use crate::tuning::{CLASS, MAX_ROUNDS, PACKS_AT_ONCE};

/// A fleet, and what is to be exported of it.
pub struct Source {
    pub fleet_id: String,
    fence: Fence,
    began_unix_ms: u64,
    logs: BTreeSet<LogName>,
}

impl Source {
    /// Finds the `chosen` logs, or all if none is chosen.
    pub async fn open(
        env: &Env,
        bucket: Bucket,
        chosen: BTreeSet<LogName>,
    ) -> anyhow::Result<Self> {
        let fence = Fence::new(env.clone(), bucket.clone());
        let fleet = fence.check_fleet(|_| Vec::new()).await.context("cannot read the bucket")?;
        let fleet = fleet.context("no fleet has used this prefix. Check --bucket")?;
        let began_unix_ms = bucket.unix_time_ms();
        let mut source = Self { fleet_id: fleet.id, fence, began_unix_ms, logs: chosen };
        for log in &source.logs {
            let item = source.last_record(log).await?.and_then(|it| Item::new(log.clone(), it));
            item.with_context(|| format!("there is no {log}, so nothing was exported"))?;
        }
        if source.logs.is_empty() {
            let intents = source.fence.intents(&Shard::all().collect(), CLASS).await?;
            let logs = intents.into_iter().map(|intent| intent.log);
            source.logs = logs.filter(|log| item::KINDS.contains(&log.kind)).collect();
        }
        Ok(source)
    }

    /// Adds an export to `backup`. Whatever fails is left out of it, and makes this an error.
    pub async fn export(&self, backup: &Backup) -> anyhow::Result<()> {
        let mut exporter = Exporter {
            source: self,
            backup,
            previous: BTreeMap::new(),
            copies: Mutex::default(),
            checker: Checker::new(&backup.bucket),
            progress: Progress::new(),
        };
        // Without the last catalog, the only loss is that every chunk is verified again.
        if let Some(last) = backup.last_export()
            && let Ok(catalog) = backup.catalog(last).await
        {
            exporter.previous = catalog.items;
        }
        let (mut items, mut problems) = (BTreeMap::new(), Vec::new());
        // A volume goes with its machine, so only those that are left over are copied alone.
        for (what, are_volumes) in [("Machines and images", false), ("Volumes", true)] {
            let is_due = |log: &&LogName| {
                (log.kind == Kind::Volume) == are_volumes && !items.contains_key(*log)
            };
            let copy = async |log| (log, crate::retried(async || exporter.copy(log).await).await);
            for (log, copied) in
                exporter.progress.step(what, self.logs.iter().filter(is_due).map(copy)).await
            {
                match copied {
                    Ok(copied) => add(&mut items, copied),
                    Err(error) => problems.push(format!("{log}: {error:#}")),
                }
            }
        }
        let items = Vec::from_iter(items.values());
        if items.is_empty() {
            crate::ensure_none(&problems, "nothing was exported")?;
        }
        let number = backup.add_export(self.began_unix_ms, &items).await?;
        println!("export {number}: {}; {} copied", item::count(&items), exporter.progress.copied());
        crate::ensure_none(&problems, &format!("these are not in export {number}"))
    }

    async fn last_record(&self, log: &LogName) -> Result<Option<Record>, FenceError> {
        let log = self.fence.log(log.clone());
        for _ in 1..MAX_ROUNDS {
            match log.tail(CLASS).await {
                Err(FenceError::Store(StoreError::Busy)) => {}
                tail => return Ok(tail?.map(|tail| tail.record)),
            }
        }
        Err(StoreError::Busy.into())
    }

    /// What lives in `log` now, and then its volume. The volume is read second, so it has every
    /// write that the machine's saved memory has seen.
    async fn read(&self, log: &LogName) -> anyhow::Result<Vec<Item>> {
        let Some(item) = self.last_record(log).await?.and_then(|it| Item::new(log.clone(), it))
        else {
            return Ok(Vec::new());
        };
        let (Some(machine), Some(name)) = (item.record.machine(), item.volume()) else {
            return Ok(vec![item]);
        };
        let record = self.last_record(&name).await?;
        let held = record.as_ref().and_then(Record::volume).filter(|volume| {
            volume.holder.as_ref().is_some_and(|holder| holder.birth == machine.birth)
        });
        let Some(volume) = held else {
            let now = self.last_record(log).await?;
            return match now.and_then(|it| it.birth()) == Some(machine.birth) {
                true => Err(anyhow!("{name} is not attached to it. {FSCK}")),
                false => Ok(Vec::new()),
            };
        };
        machine.check_volume(volume).map_err(|why| anyhow!("{name} is behind: {why}. {FSCK}"))?;
        Ok([item].into_iter().chain(record.and_then(|it| Item::new(name, it))).collect())
    }
}

const FSCK: &str = "`roost fsck` says what to do";

/// Adds an item and its volume. If the volume went from one machine to another during the export,
/// the first machine has been deleted, and is left out.
fn add(items: &mut BTreeMap<LogName, Item>, copied: Vec<Item>) {
    if let [_, volume] = &copied[..]
        && let Some(other) = items.get(&volume.log)
    {
        if other.record.position > volume.record.position {
            return;
        }
        items.retain(|_, item| item.volume().as_ref() != Some(&volume.log));
    }
    items.extend(copied.into_iter().map(|item| (item.log.clone(), item)));
}

struct Exporter<'a> {
    source: &'a Source,
    backup: &'a Backup,
    /// The items of the export before this one.
    previous: BTreeMap<LogName, Item>,
    /// Whether the backup has each pack that has been wanted. Forks wait for one copy of it.
    copies: Mutex<BTreeMap<PackId, Arc<tokio::sync::Mutex<bool>>>>,
    checker: Checker<'a>,
    progress: Progress,
}

impl Exporter<'_> {
    /// Copies and verifies what lives in `log`, with its volume.
    async fn copy(&self, log: &LogName) -> anyhow::Result<Vec<Item>> {
        let mut failed_before = BTreeSet::new();
        for _ in 0..MAX_ROUNDS {
            let items = self.source.read(log).await?;
            let mut failed = self.copy_packs(&items).await?;
            if failed.is_empty() {
                for item in &items {
                    failed.extend(self.checker.bad_packs(item, &self.trusted(item)).await?);
                }
                for pack in &failed {
                    *self.is_copied(pack).lock().await = false;
                }
            }
            if failed.is_empty() {
                return Ok(items);
            }
            // A pack that is still needed after it went missing was not collected.
            if let Some(pack) = failed.intersection(&failed_before).next() {
                bail!("{pack} is missing or damaged in the fleet's bucket. {FSCK}");
            }
            failed_before = failed;
        }
        bail!("it changes faster than it can be copied. Suspend it, or try again later")
    }

    /// Returns the packs that were gone.
    async fn copy_packs(&self, items: &[Item]) -> anyhow::Result<BTreeSet<PackId>> {
        let mut packs = Vec::from_iter(items.iter().flat_map(Item::packs));
        // The newest are the soonest to be collected.
        packs.sort_by_key(|pack| std::cmp::Reverse(pack.position));
        let copies = stream::iter(packs).map(async |pack| {
            let is_copied = self.copy_pack(&pack).await?;
            anyhow::Ok((!is_copied).then_some(pack))
        });
        let gone: Vec<_> = copies.buffer_unordered(PACKS_AT_ONCE).try_collect().await?;
        Ok(gone.into_iter().flatten().collect())
    }

    async fn copy_pack(&self, pack: &PackId) -> anyhow::Result<bool> {
        let mut is_copied = self.is_copied(pack).lock_owned().await;
        if !*is_copied && let Some(bytes) = self.source.fence.read_pack(pack, CLASS).await? {
            let (key, size) = (pack.key(), bytes.len());
            let written = self.backup.bucket.put(&key, vec![bytes], Condition::None, CLASS).await;
            written.context("cannot write to the backup")?;
            self.progress.add_copied(size);
            *is_copied = true;
        }
        Ok(*is_copied)
    }

    fn is_copied(&self, pack: &PackId) -> Arc<tokio::sync::Mutex<bool>> {
        let at_first = || Arc::new(self.backup.packs.contains_key(pack).into());
        self.copies.lock().entry(pack.clone()).or_insert_with(at_first).clone()
    }

    /// The manifests that the export before verified for this same life, if their packs are still
    /// there. A chunk in their parts that is in use now was in use then.
    fn trusted(&self, item: &Item) -> Vec<Manifest> {
        let before = self.previous.get(&item.log);
        let before = before.filter(|before| before.record.birth() == item.record.birth());
        let is_whole = |it: &Manifest| it.packs().all(|pack| self.backup.packs.contains_key(&pack));
        before.into_iter().flat_map(Item::manifests).filter(is_whole).collect()
    }
}
