//! What the host knows of a guest's memory from one capture to the next.
//!
//! A page is protected and *then* read, so a write is either in what is saved or shows at the next
//! scan. Protection does not stop KVM from writing to a page that it holds for a nested guest. So a
//! guest that may be running one is left unprotected, and its changes are found by hashing.
//!
//! Half of the pages that a wake writes end as they were, as when a count rises and falls. Those that the
//! last wake wrote too are found by hashing, and are not saved again.

use std::collections::BTreeMap;
use std::io;

use parking_lot::Mutex;
use roost_chunks::{Hash, PageSet, Space, hash_pages};

use super::Mapping;
use super::freed::Freed;
use super::pagemap::Scan;
use super::residency::Residency;
use crate::platform::cores;
use crate::tuning::{BATCH_PAGES, MAX_SAVERS, MIN_TRIM_PAGES, PAGES_PER_SAVER};

/// After an error of any method, changes may have been missed, and the guest must be ended.
#[derive(Default, serde::Serialize, serde::Deserialize)]
pub struct Ledger {
    /// The pages that were last saved without being protected, each with the hash of what the
    /// machine's memory holds.
    unprotected: BTreeMap<u64, Hash>,
    /// The same for some of the pages that were written before the last capture, or have been since.
    #[serde(skip)]
    recent: BTreeMap<u64, Hash>,
    /// The pages that have been written since the last capture, as far as they have been copied.
    changed: PageSet,
    /// QEMU's count of page faults at the last capture.
    #[serde(skip)]
    faults: Option<u64>,
    /// The page from which [`Ledger::copy_ahead`] goes on.
    next_ahead: u64,
    /// The pages in QEMU's page tables at the last capture, and those that were its own copies.
    mapped: PageSet,
    copies: PageSet,
    pub residency: Residency,
}

/// From where and to where changed pages are copied.
#[derive(Clone, Copy)]
pub struct Saving<'a> {
    pub mapping: &'a Mapping,
    pub space: &'a Space,
    pub freed: &'a Mutex<Freed>,
    /// Whether every later write will go through QEMU's page tables.
    pub may_protect: bool,
}

/// A page that has been written, and that the machine's memory now has, with its hash if that was needed.
type Saved = (u64, Option<Hash>);

/// How a frozen guest's memory can be made smaller.
pub struct Trim {
    /// The pages that it has, and those that stay.
    pub resident: PageSet,
    pub kept: PageSet,
    /// QEMU's own copies can only be dropped all together, and with every other page.
    pub drops_copies: bool,
    pub freed_pages: usize,
}

impl Ledger {
    /// Takes the pages that the guest has freed out of its machine's memory. Call this before a scan.
    pub fn discard_freed(&mut self, saving: Saving, is_stopped: bool) {
        let freed = saving.freed.lock().take(is_stopped);
        let count = saving.space.discard(&freed);
        metrics::counter!("roost_linux_pages_freed_total").increment(count as u64);
        if freed.is_empty() {
            return;
        }
        for hashes in [&mut self.unprotected, &mut self.recent] {
            hashes.retain(|page, _| !freed.contains(*page));
        }
        for pages in [&mut self.changed, &mut self.mapped, &mut self.copies] {
            pages.subtract(&freed);
        }
    }

    /// A guess at the most pages that have been written since the last capture, which takes no scan.
    pub fn guess_written(&self, mapping: &Mapping) -> Option<usize> {
        Some(mapping.faults()?.checked_sub(self.faults?)? as usize)
    }

    /// This blocks.
    pub fn scan(&self, saving: Saving) -> io::Result<Scan> {
        let mut copies = self.copies.clone();
        copies.add(&self.changed);
        saving.mapping.scan(&copies)
    }

    /// Saves pages that a running guest has `written`, up to a weight of about `max_pages`, and says
    /// whether that was all. It goes on from where it last stopped. This blocks.
    pub fn copy_ahead(
        &mut self,
        saving: Saving,
        mut written: Vec<u64>,
        max_pages: usize,
    ) -> io::Result<bool> {
        let passed = written.partition_point(|page| *page < self.next_ahead);
        written.rotate_left(passed);
        let before = saving.space.written_weight();
        let mut batches = written.chunks(BATCH_PAGES as usize).peekable();
        while let Some(pages) =
            batches.next_if(|_| saving.space.written_weight() - before < max_pages)
        {
            let freed = saving.freed.lock();
            let in_use = Vec::from_iter(pages.iter().copied().filter(|it| !freed.contains(*it)));
            let saved = self.copy(saving, &in_use)?;
            self.note_saved(saved, saving);
        }
        self.next_ahead = batches.peek().map_or(self.next_ahead, |pages| pages[0]);
        saving.mapping.check_alive().map(|()| batches.peek().is_none())
    }

    /// Saves the pages that the stopped guest has changed. This blocks.
    pub fn save(&mut self, saving: Saving) -> io::Result<()> {
        self.discard_freed(saving, true);
        let scan = self.scan(saving)?;
        let saved = self.copy_in_parallel(saving, &Vec::from_iter(scan.written.iter()))?;
        saving.mapping.check_alive()?;
        self.note_saved(saved, saving);
        if saving.may_protect {
            self.unprotected.clear();
        }
        let mut used = std::mem::take(&mut self.changed);
        self.recent.retain(|page, _| used.contains(*page));
        self.copies.add(&used);
        used.add(&scan.mapped.without(&self.mapped));
        self.residency.note(used);
        (self.mapped, self.faults) = (scan.mapped, saving.mapping.faults());
        Ok(())
    }

    fn copy_in_parallel(&self, saving: Saving, pages: &[u64]) -> io::Result<Vec<Saved>> {
        if pages.len() < 2 * PAGES_PER_SAVER {
            return self.copy(saving, pages);
        }
        let threads = (pages.len() / PAGES_PER_SAVER).min(MAX_SAVERS).min(cores());
        std::thread::scope(|scope| {
            let copy = move |pages| self.copy(saving, pages);
            let mut shares = pages.chunks(pages.len().div_ceil(threads));
            let own = shares.next().unwrap_or_default();
            let start =
                |it| (it, std::thread::Builder::new().spawn_scoped(scope, move || copy(it)));
            let others: Vec<_> = shares.map(start).collect();
            let mut saved = copy(own)?;
            for (share, thread) in others {
                saved.extend(match thread {
                    Ok(thread) => thread.join().expect("copying does not panic")?,
                    // A shortage of threads must not cost the guest its life.
                    Err(_) => copy(share)?,
                });
            }
            Ok(saved)
        })
    }

    /// Saves `pages`, but for those that a hash shows to be unchanged.
    fn copy(&self, saving: Saving, pages: &[u64]) -> io::Result<Vec<Saved>> {
        let (Saving { mapping, space, may_protect, .. }, mut saved) = (saving, Vec::new());
        if may_protect {
            mapping.protect(pages)?;
        }
        metrics::counter!("roost_linux_pages_read_total").increment(pages.len() as u64);
        let has_room = self.recent.len().max(pages.len()) < PAGES_PER_SAVER;
        mapping.read(pages, |pages, contents| {
            let needs_hashes = !may_protect
                || !self.unprotected.is_empty()
                || has_room
                || pages.iter().any(|page| self.recent.contains_key(page));
            let mut hashes = needs_hashes.then(|| hash_pages(contents)).into_iter().flatten();
            for (&page, bytes) in pages.iter().zip(contents) {
                let hash = hashes.next();
                let is_in =
                    |hashes: &BTreeMap<_, _>| hash.is_some() && hashes.get(&page) == hash.as_ref();
                if !is_in(&self.unprotected) {
                    saved.push((page, hash));
                    if !is_in(&self.recent) {
                        space.write(page, bytes);
                    }
                }
            }
        })?;
        Ok(saved)
    }

    fn note_saved(&mut self, saved: Vec<Saved>, saving: Saving) {
        self.changed.add(&saved.iter().map(|(page, _)| *page).collect());
        for (page, hash) in saved {
            self.unprotected.remove(&page);
            self.recent.remove(&page);
            match hash {
                Some(hash) if !saving.may_protect => self.unprotected.insert(page, hash),
                Some(hash) if self.recent.len() < PAGES_PER_SAVER => self.recent.insert(page, hash),
                _ => None,
            };
        }
    }

    pub fn copies(&self) -> &PageSet {
        &self.copies
    }

    /// Plans for a guest that has not run since [`Ledger::save`], and has these pages `cached`.
    pub fn plan_trim(&self, cached: &PageSet, may_drop_copies: bool) -> Trim {
        let mut resident = cached.clone();
        resident.add(&self.copies);
        let kept = self.residency.choose(&resident);
        let drops_copies = may_drop_copies && self.copies.without(&kept).len() >= MIN_TRIM_PAGES;
        let freed_pages = match drops_copies {
            true => cached.len() + self.copies.len() - kept.len(),
            false => cached.without(&kept).len(),
        };
        Trim { resident, kept, drops_copies, freed_pages }
    }

    pub fn note_trim(&mut self, trim: &Trim) {
        if trim.drops_copies {
            (self.unprotected, self.mapped, self.copies) = Default::default();
            self.residency.begin_census();
        } else {
            self.mapped = self.mapped.within(&trim.kept);
            self.mapped.add(&self.copies);
        }
    }
}
