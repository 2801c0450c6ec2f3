//! Copies items out of a fleet that is running, without a write to its bucket or a lock.
//!
//! A log's last entry is a consistent state, but its owner may collect that entry's packs at any
//! moment. So an export works in rounds. It reads the entry and copies the packs that the backup
//! lacks. If one is gone it reads the log again, and then has only the newer packs to copy. A round
//! that misses nothing ends it.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, anyhow, bail};
use futures::{StreamExt, TryStreamExt, stream};
use roost_chunks::{Manifest, PackId};
use roost_fence::image::NameState;
use roost_fence::index::{Intent, Shard};
use roost_fence::record::{Record, State};
use roost_fence::{Fence, FenceError};
use roost_store::{Bucket, StoreError};
use roost_types::tuning::{PROMISED_WAIT, RETRY_INTERVAL};
use roost_types::{Env, Kind, LogName};

use crate::backup::{Backup, Notes};
use crate::check::Checker;
use crate::copier::{BackupFailed, Copier};
use crate::documents::Documents;
use crate::item::{self, Item};
use crate::progress::Progress;
use crate::tuning::{CLASS, MAX_LISTINGS, MAX_ROUNDS, MAX_TOMBSTONE_BYTES, PACKS_AT_ONCE};

/// A fleet, and what is to be exported of it.
#[derive(Clone)]
pub struct Source {
    pub fleet_id: String,
    cpu_models: Option<Vec<String>>,
    env: Env,
    fence: Fence,
    bucket: Bucket,
    began_unix_ms: u64,
    /// Sorted.
    intents: Vec<Intent>,
    logs: BTreeSet<LogName>,
    is_whole_fleet: bool,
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
        env.formats().advance_to(fleet.format);
        bucket.read_clock(roost_fence::fleet::KEY).await.context("cannot read the bucket")?;
        let began_unix_ms = bucket.unix_time_ms();
        let shards = match chosen.is_empty() {
            true => Shard::all().collect(),
            false => chosen.iter().map(|log| Shard::of(&log.name)).collect(),
        };
        let intents = fence.intents(&shards, CLASS).await?;
        let mut source = Self {
            fleet_id: fleet.id,
            cpu_models: fleet.cpu_models,
            env: env.clone(),
            fence,
            bucket,
            began_unix_ms,
            intents,
            is_whole_fleet: chosen.is_empty(),
            logs: chosen,
        };
        for log in &source.logs {
            let item = source.settled_record(log).await?.and_then(|it| Item::new(log.clone(), it));
            item.with_context(|| format!("there is no {log}, so nothing was exported"))?;
        }
        if source.logs.is_empty() {
            source.logs = source.all_logs().await?;
        }
        Ok(source)
    }

    /// The logs that the index has, and those that hold data. The bucket may have lost either.
    async fn all_logs(&self) -> Result<BTreeSet<LogName>, StoreError> {
        let indexed = self.intents.iter().map(|intent| intent.log.clone());
        let mut logs = BTreeSet::from_iter(indexed);
        for kind in item::KINDS {
            let (prefix, mut after) = (format!("{}s/", kind.as_str()), None);
            loop {
                let mut page = self.bucket.list(&prefix, after.as_deref(), CLASS).await?;
                let large = page.objects.iter().filter(|object| object.size > MAX_TOMBSTONE_BYTES);
                logs.extend(large.filter_map(|object| Some(PackId::parse(&object.key)?.log)));
                match page.objects.pop() {
                    Some(last) if page.more => after = Some(last.key),
                    _ => break,
                }
            }
        }
        logs.retain(item::can_be_in);
        Ok(logs)
    }

    /// Adds an export to `backup`. An item that fails is left out of it, and makes this an error. If the
    /// backup fails, no export is added.
    pub async fn export(&self, backup: &Backup) -> anyhow::Result<()> {
        let progress = Progress::new();
        let mut exporter = Exporter {
            backup,
            previous: BTreeMap::new(),
            copier: Copier::new(&self.fence, &self.bucket, backup, &progress),
            checker: Checker::new(backup.bucket()),
        };
        // Without the last catalog, the only loss is that every chunk is verified again.
        if let Some(last) = backup.last_export()
            && let Ok(catalog) = backup.catalog(last).await
        {
            exporter.previous = catalog.items;
        }
        let (mut haul, mut documents) = (Haul::default(), Documents::default());
        let gone = exporter.copy_all(self, &progress, &mut haul).await?;
        if self.is_whole_fleet {
            exporter.copy_newcomers(self, gone, &progress, &mut haul).await?;
            // These are read last, so that every machine's project and secrets are among them.
            let read = async || Ok(Documents::read(self, &self.fence, &self.bucket).await?);
            documents = crate::retried(read).await.context("cannot read the fleet's projects")?;
            documents.keep_tokens_of(&Vec::from_iter(haul.items.values()));
            documents.stray_tokens.iter().for_each(|line| eprintln!("{line}"));
        } else {
            haul.failed.extend(gone.into_iter().map(|log| (log, DELETED.into())));
        }
        let items = Vec::from_iter(haul.items.values());
        let problems = haul.failed.iter().map(|(log, why)| format!("{log}: {why}"));
        let unread = documents.left_out.iter().map(|why| format!("{why}. {FSCK}"));
        let problems = Vec::from_iter(problems.chain(unread));
        if items.is_empty() && documents.is_empty() {
            crate::ensure_none(&problems, "nothing was exported")?;
        }
        let users = crate::keys::users(&items, &documents);
        let keys = crate::retried(async || crate::keys::export(&self.fence, backup, &users).await);
        let (keys, keyless) = keys.await.context("cannot copy the fleet's data keys")?;
        let (left_out, cpu_models) = (haul.failed.into_keys().collect(), self.cpu_models.clone());
        let notes = Notes { keys, left_out, cpu_models, ..Notes::default() };
        let format = self.env.formats().current();
        let number =
            backup.add_export(self.began_unix_ms, &items, &documents, &notes, format).await?;
        println!("export {number}: {}; {} copied", item::count(&items), progress.copied());
        if !documents.is_empty() {
            println!("with {}", documents.count());
        }
        let summary =
            format!("these are in export {number} without their encrypted values. {FSCK}");
        let keyless = crate::ensure_none(&keyless, &summary);
        match (crate::ensure_none(&problems, &format!("these are not in export {number}")), keyless)
        {
            (Err(left_out), Err(keyless)) => bail!("{left_out}\n{keyless}"),
            (left_out, keyless) => left_out.and(keyless),
        }
    }

    /// The same fleet, with the logs in which a birth has begun since this listing.
    async fn newcomers(&self) -> anyhow::Result<Self> {
        let intents = self.fence.intents(&Shard::all().collect(), CLASS).await?;
        let new = intents.iter().filter(|it| self.intents.binary_search(it).is_err());
        let logs = new.map(|it| it.log.clone()).filter(item::can_be_in).collect();
        Ok(Self { intents, logs, ..self.clone() })
    }

    /// The last record of a log, once its name is not passing from one image to another. Meanwhile the
    /// log has no image, and the export would lack both.
    async fn settled_record(&self, log: &LogName) -> anyhow::Result<Option<Record>> {
        let deadline = self.env.now() + PROMISED_WAIT;
        loop {
            let last = self.last_record(log).await?;
            let is_ready = last.as_ref().and_then(Record::image).is_some_and(|it| it.is_ready);
            if log.kind != Kind::Image
                || is_ready
                || self.fence.name_state(&log.name).await? == NameState::Free
            {
                return Ok(last);
            } else if self.env.now() >= deadline {
                bail!("{log} is being replaced. Try again once `roost image ls` shows it as ready");
            }
            self.env.sleep(RETRY_INTERVAL).await;
        }
    }

    /// The last record of a log. It fails if the index shows a later birth, which the log has lost.
    pub async fn last_record(&self, name: &LogName) -> Result<Option<Record>, FenceError> {
        let log = self.fence.log(name.clone());
        for _ in 1..MAX_ROUNDS {
            let last = match log.tail(CLASS).await {
                Err(FenceError::Store(StoreError::Busy)) => continue,
                tail => tail?.map(|tail| tail.record),
            };
            let end = last.as_ref().map(|last| last.position);
            let intents = &self.intents[self.intents.partition_point(|it| it.log < *name)..];
            let intents = intents.iter().take_while(|intent| intent.log == *name);
            for intent in intents.filter(|intent| Some(intent.position) > end) {
                self.fence.check_birth(intent, CLASS).await?;
            }
            if let Some(last) = &last
                && log.check_reaches_first_owner(last, CLASS).await?.is_err()
            {
                continue;
            }
            return Ok(last);
        }
        Err(StoreError::Busy.into())
    }

    /// What lives in `log` now, and its volume as of the same instant. The two logs are read in turn,
    /// until one of them has the same to export on both sides of a reading of the other.
    async fn read(&self, log: &LogName) -> anyhow::Result<Vec<Item>> {
        let (mut last, mut volume_before) = (self.settled_record(log).await?, None);
        for _ in 0..MAX_ROUNDS {
            let items = self.with_volume(log, last).await?;
            let [machine, volume] = &items[..] else { return Ok(items) };
            if machine.was_saved_with(volume)
                || volume_before.replace(volume.clone()).is_some_and(|it| it.is_same_as(volume))
            {
                return Ok(items);
            }
            last = self.last_record(log).await?;
            let again = last.clone().and_then(|it| Item::new(log.clone(), it));
            if again.is_some_and(|it| it.is_same_as(machine)) {
                return Ok(items);
            }
        }
        bail!(TOO_FAST)
    }

    /// What `last` has, and then its volume. The volume is read second, so it has every write that
    /// the machine's saved memory has seen.
    async fn with_volume(&self, log: &LogName, last: Option<Record>) -> anyhow::Result<Vec<Item>> {
        // A provisional volume is exported only together with its fork.
        let last = last.filter(|it| it.awaited_fork().is_none());
        let Some(item) = last.and_then(|it| Item::new(log.clone(), it)) else {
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
        // A machine is claimed before its volume, so it may only have been taken over meanwhile.
        if let Some(epoch) = record.as_ref().map(|it| it.epoch).filter(|&it| it > item.record.epoch)
            && let Some(now) = self.last_record(log).await?
            && now.birth() == Some(machine.birth)
            && now.epoch < epoch
        {
            bail!("its log ends before epoch {epoch}, in which it had {name}. {FSCK}");
        }
        Ok([item].into_iter().chain(record.and_then(|it| Item::new(name, it))).collect())
    }
}

const FSCK: &str = "`roost fsck` says what to do";
const DELETED: &str = "it was deleted before its turn";
const FORKED_AWAY: &str =
    "it was forked and deleted as the export ended, so its forks are missing too. Export again";
const TOO_FAST: &str = "it changes faster than it can be copied. Suspend it, or try again later";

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

/// What an export has copied so far, and why it could not copy the rest.
#[derive(Default)]
struct Haul {
    items: BTreeMap<LogName, Item>,
    failed: BTreeMap<LogName, String>,
}

struct Exporter<'a> {
    backup: &'a Backup,
    /// The items of the export before this one.
    previous: BTreeMap<LogName, Item>,
    copier: Copier<'a>,
    checker: Checker<'a>,
}

impl Exporter<'_> {
    /// Copies the logs of `source`, and returns those in which nothing lives.
    async fn copy_all(
        &self,
        source: &Source,
        progress: &Progress,
        haul: &mut Haul,
    ) -> anyhow::Result<BTreeSet<LogName>> {
        let mut empty = BTreeSet::new();
        // A volume goes with its machine, so only those that are left over are copied alone.
        for (what, are_volumes) in [("Machines and images", false), ("Volumes", true)] {
            let is_due = |log: &&LogName| match log.kind {
                Kind::Volume => are_volumes && !haul.items.contains_key(*log),
                _ => !are_volumes,
            };
            let copy =
                async |log| (log, crate::retried(async || self.copy(source, log).await).await);
            let outcomes = progress.step(what, source.logs.iter().filter(is_due).map(copy)).await;
            for (log, copied) in outcomes {
                match copied {
                    Ok(copied) if copied.is_empty() => drop(empty.insert(log.clone())),
                    Ok(copied) => add(&mut haul.items, copied),
                    Err(error) if error.is::<BackupFailed>() => {
                        return Err(error.context("nothing was exported"));
                    }
                    Err(error) => drop(haul.failed.insert(log.clone(), format!("{error:#}"))),
                }
            }
        }
        Ok(empty)
    }

    /// Copies what has been born since `first` was listed. A machine that was deleted before its turn
    /// may live on in a fork, which that listing lacked or had as `empty`. The same may befall the fork.
    async fn copy_newcomers(
        &self,
        first: &Source,
        mut empty: BTreeSet<LogName>,
        progress: &Progress,
        haul: &mut Haul,
    ) -> anyhow::Result<()> {
        let (mut source, mut missed) = (first.clone(), BTreeSet::new());
        for _ in 1..MAX_LISTINGS {
            source = crate::retried(async || source.newcomers().await).await?;
            missed.clone_from(&source.logs);
            source.logs.append(&mut empty);
            empty = self.copy_all(&source, progress, haul).await?;
            missed.retain(|log| empty.contains(log));
            if missed.is_empty() {
                break;
            }
        }
        // A busy fleet always has some of these. Data lives on only where a share is kept for forks.
        for log in missed {
            let last = crate::retried(async || Ok(source.last_record(&log).await?)).await?;
            match last.map(|it| it.state) {
                Some(State::Tombstone(it)) if !it.shares.is_empty() => {
                    haul.failed.insert(log, FORKED_AWAY.into());
                }
                _ => eprintln!("{log} came or went as the export ended, and is not in it"),
            }
        }
        Ok(())
    }

    /// Copies and verifies what lives in `log`, with its volume. What it gives names the copies.
    async fn copy(&self, source: &Source, log: &LogName) -> anyhow::Result<Vec<Item>> {
        let mut failed_before = BTreeSet::new();
        for _ in 0..MAX_ROUNDS {
            let items = source.read(log).await?;
            let mut failed = BTreeSet::from_iter(items.iter().flat_map(Item::packs));
            let copies = self.copy_packs(&failed).await?;
            failed.retain(|pack| !copies.contains_key(pack));
            if failed.is_empty() {
                let rename = |item: &Item| item.with_packs_renamed(|pack| copies[pack].clone());
                let (items, mut bad) = (Vec::from_iter(items.iter().map(rename)), BTreeSet::new());
                for item in &items {
                    bad.extend(self.bad_copies(item).await?);
                }
                if bad.is_empty() {
                    return Ok(items);
                }
                for (pack, copy) in copies.iter().filter(|(_, copy)| bad.contains(copy)) {
                    self.copier.doubt(pack, copy).await;
                    failed.insert(pack.clone());
                }
            }
            // A pack that is still needed after it went missing was not collected.
            if let Some(pack) = failed.intersection(&failed_before).next() {
                bail!("{pack} is missing or damaged in the fleet's bucket. {FSCK}");
            }
            failed_before = failed;
        }
        bail!(TOO_FAST)
    }

    /// Returns the name of the copy of each pack that was not gone.
    async fn copy_packs(
        &self,
        packs: &BTreeSet<PackId>,
    ) -> anyhow::Result<BTreeMap<PackId, PackId>> {
        let mut packs = Vec::from_iter(packs);
        // The newest are the soonest to be collected.
        packs.sort_by_key(|pack| std::cmp::Reverse(pack.position));
        let copies = stream::iter(packs).map(async |pack| {
            anyhow::Ok(self.copier.copy(pack).await?.map(|copy| (pack.clone(), copy)))
        });
        let copies: Vec<_> = copies.buffer_unordered(PACKS_AT_ONCE).try_collect().await?;
        Ok(copies.into_iter().flatten().collect())
    }

    /// Verifies `item`, but for what the export before verified of this same life, if its packs are
    /// still there.
    async fn bad_copies(&self, item: &Item) -> anyhow::Result<BTreeSet<PackId>> {
        let before = self.previous.get(&item.log);
        let before = before.filter(|before| before.record.birth() == item.record.birth());
        let is_whole = |it: &Manifest| it.packs().all(|pack| self.backup.packs.contains_key(&pack));
        let trusted = Vec::from_iter(before.into_iter().flat_map(Item::manifests).filter(is_whole));
        let now = item.current_manifests();
        for manifest in before.into_iter().flat_map(Item::current_manifests).filter(is_whole) {
            if !now.contains(&manifest) {
                self.checker.trust(&manifest).await?;
            }
        }
        self.checker.bad_packs(item, &trusted).await
    }
}
