//! A pass over every log, for what has landed in a deleted life since it was last swept, and for
//! what an abandoned import has uploaded.
//!
//! A write may land however late, and its writer may be gone. The life has no intent record by then,
//! and an import has none until it has uploaded everything. So only a listing of all the logs leads
//! to them.
//!
//! That listing also shows the fence entries of every name that was ever deleted. So once it is long, it
//! is made only when there is a reason.

use std::collections::{BTreeMap, BTreeSet};

use futures::TryStreamExt;
use parking_lot::Mutex;
use roost_chunks::PackId;
use roost_store::{Class, MAX_PAGE_OBJECTS};
use roost_types::{Instant, Kind, LogName, Position};

use crate::fork::shares_prefix;
use crate::import_pool::is_pool;
use crate::index::{Intent, Shard};
use crate::listing::{MAY_FENCE_TAG, fence_entries, is_mark};
use crate::log::{Fenced, Log, Tail};
use crate::record::{Record, State};
use crate::tuning::{
    IMPORT_EXPIRY, IMPORT_EXPIRY_PER_PACK, SCAVENGE_PAGE_INTERVAL, SHORT_PASS_PAGES,
};
use crate::{Fence, FenceError};

/// The uploads that the last pass found waiting for their birth. Listings give no dates, so an
/// upload's age is counted from when this host first saw it.
#[derive(Default)]
pub(crate) struct StalledImports(Mutex<BTreeMap<Intent, Stalled>>);

struct Stalled {
    /// Its packs, and the pins on it if it is a pool.
    objects: usize,
    /// When it was first seen with so many.
    since: Instant,
    last_seen: Instant,
}

impl StalledImports {
    fn has_expired(&self, upload: &Intent, packs: usize, pins: usize, now: Instant) -> bool {
        let (mut uploads, objects) = (self.0.lock(), packs + pins);
        let since =
            uploads.get(upload).filter(|it| it.objects == objects).map_or(now, |it| it.since);
        uploads.insert(upload.clone(), Stalled { objects, since, last_seen: now });
        now - since > IMPORT_EXPIRY + IMPORT_EXPIRY_PER_PACK * packs as u32
    }
}

#[roost_types::boxed]
impl Log {
    /// Deletes what an import has uploaded to the position of `entry`, if that is a tombstone which
    /// took the place of a birth. No life can have those `objects` then.
    pub async fn delete_aborted_upload(
        &self,
        entry: &Record,
        objects: &[PackId],
    ) -> Result<(), FenceError> {
        if !matches!(&entry.state, State::Tombstone(tombstone) if tombstone.birth.is_none()) {
            return Ok(());
        }
        let is_left = |it: &&PackId| it.position == entry.position && is_side_pack(it);
        self.fence.delete(&Vec::from_iter(objects.iter().filter(is_left).cloned())).await
    }
}

fn is_side_pack(object: &PackId) -> bool {
    object.side.is_some() && !is_mark(object)
}

impl Fence {
    /// Sweeps each deleted life that has more than its fence entries, and no intent record.
    ///
    /// `seems_alive` is only a hint, which spares reading the logs of what lives. It returns whether
    /// the pass is worth repeating in any case: it was short, or some import's upload has yet to expire.
    pub async fn scavenge(
        &self,
        seems_alive: impl Fn(&LogName) -> bool,
    ) -> Result<bool, FenceError> {
        let (class, began, mut listed) = (Class::Background, self.env.now(), 0);
        let intents = self.unusual_intents(&seems_alive).await?;
        // A token's log has only fence entries.
        for kind in [Kind::Machine, Kind::Volume, Kind::Image] {
            let (prefix, mut after) = (format!("{}s/", kind.as_str()), None::<String>);
            let mut objects = Vec::new();
            loop {
                let page = self.bucket.list(&prefix, after.as_deref(), class).await?;
                objects.extend(page.objects.iter().filter_map(|it| PackId::parse(&it.key)));
                listed += page.objects.len();
                // The last log may go on in the next page.
                let open = objects.last().filter(|_| page.more).map(|last| last.log.clone());
                let whole = objects.iter().take_while(|it| Some(&it.log) != open.as_ref()).count();
                for of_one_log in objects[..whole].chunk_by(|a, b| a.log == b.log) {
                    // One log that cannot be read must not keep the pass from the others.
                    let is_alive = seems_alive(&of_one_log[0].log);
                    let scavenging = self.scavenge_log(of_one_log, is_alive, &intents);
                    if let Err(error) = Box::pin(scavenging).await {
                        tracing::debug!(log = %of_one_log[0].log, %error, "cannot scavenge");
                    }
                }
                objects.drain(..whole);
                match page.objects.last() {
                    Some(last) if page.more => after = Some(last.key.clone()),
                    _ => break,
                }
                self.env.sleep(SCAVENGE_PAGE_INTERVAL).await;
            }
        }
        let mut uploads = self.stalled_imports.0.lock();
        uploads.retain(|_, upload| upload.last_seen >= began);
        Ok(listed <= SHORT_PASS_PAGES * MAX_PAGE_OBJECTS || !uploads.is_empty())
    }

    /// The index, sorted, without the logs that seem alive and have only the intent record of a first life.
    /// Those are nearly all.
    async fn unusual_intents(
        &self,
        seems_alive: impl Fn(&LogName) -> bool,
    ) -> Result<Vec<Intent>, FenceError> {
        let is_usual = |of_one_log: &[Intent]| matches!(of_one_log, [only] if only.position == Position::default() && seems_alive(&only.log));
        let (mut parts, mut unusual) =
            (self.list_index(Shard::all().collect(), Class::Background), Vec::new());
        while let Some(part) = parts.try_next().await? {
            let logs = part.intents.chunk_by(|a, b| a.log == b.log);
            unusual.extend(logs.filter(|it| !is_usual(it)).flatten().cloned());
            self.env
                .sleep(SCAVENGE_PAGE_INTERVAL * (part.intents.len() / MAX_PAGE_OBJECTS) as u32)
                .await;
        }
        unusual.sort();
        Ok(unusual)
    }

    async fn scavenge_log(
        &self,
        objects: &[PackId],
        is_alive: bool,
        intents: &[Intent],
    ) -> Result<(), FenceError> {
        let (log, fences) = (self.log(objects[0].log.clone()), fence_entries(objects));
        // A life with an intent record has an owner or a collector. One that forks still read keeps
        // that record, while later lives of its name come and go.
        let last = intents[..intents.partition_point(|it| it.log <= *log.name())].last();
        let last = last.filter(|it| it.log == *log.name()).map(|it| it.position);
        let tended = is_alive.then(|| last.unwrap_or_default());
        let is_stray = |it: &&PackId| match it.side {
            _ if tended.is_some_and(|from| it.position >= from) => false,
            None => !fences.contains(&it.position),
            Some(tag) => tag != MAY_FENCE_TAG,
        };
        let next_fence = |stray: &PackId| fences.range(stray.position..).next().copied();
        let ends: BTreeSet<Position> =
            objects.iter().filter(is_stray).filter_map(next_fence).collect();
        let mut lives = BTreeSet::new();
        for end in ends {
            let Some(record) = log.read_if_sound(end, Class::Background).await? else { continue };
            log.delete_aborted_upload(&record, objects).await?;
            lives.extend(log.life_of(&record));
        }
        for life in lives.iter().filter(|life| intents.binary_search(life).is_err()) {
            self.sweep(life).await?;
        }
        if is_pool(log.name()) && (is_alive || last.is_some()) {
            self.expire_pool(&log, objects.len()).await?;
        }
        if is_alive { Ok(()) } else { self.expire_import(objects).await }
    }

    /// Deletes a pool that has long had no new fork, since its import has been abandoned.
    async fn expire_pool(&self, log: &Log, packs: usize) -> Result<(), FenceError> {
        let Some(Tail { record, .. }) = log.tail(Class::Background).await? else { return Ok(()) };
        let Some(image) = record.image() else { return Ok(()) };
        let pins = self.bucket.list_all(&shares_prefix(log.name()), Class::Background).await?;
        let pool = Intent { log: log.name().clone(), position: image.birth.position };
        if self.stalled_imports.has_expired(&pool, packs, pins.len(), self.env.now()) {
            let (Ok(()) | Err(Fenced)) = self.delete_pool(log, &record).await?;
            self.give_notice().await;
        }
        Ok(())
    }

    /// If a log's `objects` end with side packs that have long had no entry, puts a tombstone where
    /// their birth would go. The next pass deletes them. An import that was only slow is refused its
    /// position, and uploads again, so the clock decides nothing but how much is wasted.
    async fn expire_import(&self, objects: &[PackId]) -> Result<(), FenceError> {
        let Some(PackId { log, position, .. }) = objects.last().cloned() else { return Ok(()) };
        let last = Vec::from_iter(objects.iter().filter(|object| object.position == position));
        let upload = Intent { log, position };
        if last.iter().all(|object| is_side_pack(object))
            && self.stalled_imports.has_expired(&upload, last.len(), 0, self.env.now())
        {
            self.abort_birth(&upload, Class::Background).await?;
        }
        Ok(())
    }
}
