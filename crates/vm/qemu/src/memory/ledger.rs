//! What the host knows of a guest's memory from one capture to the next.

use std::io;

use roost_chunks::{Hash, PageSet, Space, hash_pages};

use super::residency::Residency;
use super::{FuseFiles, Mapping};
use crate::platform::cores;
use crate::tuning::{
    BATCH_PAGES, MAX_IDLE_COPIES, MAX_RUNNING_COPIES, MAX_SAVERS, PAGES_PER_SAVER,
};

#[derive(Default)]
pub struct Ledger {
    /// The hash of each page that QEMU has copied, as of when it was last saved, by page. The
    /// machine's memory holds those same bytes.
    saved: Vec<(u64, Hash)>,
    /// The pages that have been saved since the last capture, and those that were for that one.
    changed: PageSet,
    last_changed: PageSet,
    /// The page from which [`Ledger::copy_ahead`] goes on.
    next_ahead: u64,
    /// The pages that were in QEMU's page tables at the last capture.
    mapped: PageSet,
    /// The working set that the guest was resumed with, until its first capture.
    expected: Option<PageSet>,
    /// The pages that it used until then. A boot touches far more than any wake, and leaves none.
    first_wake: PageSet,
    residency: Residency,
}

/// How a frozen guest's memory is made smaller.
pub struct Trim {
    /// The pages that stay.
    pub kept: PageSet,
    /// QEMU's own copies. They can only be dropped all together, and with every other page.
    pub copied: PageSet,
    /// Whether that is worth doing.
    pub drops_copies: bool,
}

impl Ledger {
    /// Notes that the guest is being resumed with this working set.
    pub fn expect(&mut self, pages: PageSet) {
        self.expected = Some(pages);
    }

    /// Writes about `max_pages` at most of those that a running guest has changed into `space`, and
    /// says whether that was all. It goes on from where it last stopped. This blocks.
    pub fn copy_ahead(
        &mut self,
        mapping: &Mapping,
        mut copied: Vec<u64>,
        space: &Space,
        max_pages: usize,
    ) -> io::Result<bool> {
        let passed = copied.partition_point(|page| *page < self.next_ahead);
        copied.rotate_left(passed);
        let (mut batches, mut changed) = (copied.chunks(BATCH_PAGES as usize), Vec::new());
        let outcome = loop {
            let Some(pages) = batches.next() else { break Ok(true) };
            if changed.len() >= max_pages {
                self.next_ahead = pages[0];
                break Ok(false);
            }
            match self.copy_changed(mapping, pages, space) {
                Ok(more) => changed.extend(more),
                Err(error) => break Err(error),
            }
        };
        self.note_changed(changed);
        mapping.check_alive().and(outcome)
    }

    /// Writes those of `pages` into `space` that differ from what it holds, and returns them.
    fn copy_changed(
        &self,
        mapping: &Mapping,
        pages: &[u64],
        space: &Space,
    ) -> io::Result<Vec<(u64, Hash)>> {
        let mut changed = Vec::new();
        mapping.read(pages, |pages, contents| {
            for ((&page, bytes), hash) in pages.iter().zip(contents).zip(hash_pages(contents)) {
                if self.saved.binary_search(&(page, hash)).is_err() {
                    space.write(page, bytes);
                    changed.push((page, hash));
                }
            }
        })?;
        Ok(changed)
    }

    fn note_changed(&mut self, mut changed: Vec<(u64, Hash)>) {
        self.changed.add(&changed.iter().map(|(page, _)| *page).collect());
        // The sort is stable, so of two hashes of a page the new one comes first, and stays.
        changed.append(&mut self.saved);
        changed.sort_by_key(|(page, _)| *page);
        changed.dedup_by_key(|(page, _)| *page);
        changed.shrink_to_fit();
        self.saved = changed;
    }

    /// Writes the pages that the paused guest has changed into `space`. This blocks.
    pub fn save(&mut self, mapping: &Mapping, files: &FuseFiles, space: &Space) -> io::Result<()> {
        let (mapped, copies) = mapping.scan(&files.given())?;
        let copied = Vec::from_iter(copies.iter());
        let threads = (copied.len() / PAGES_PER_SAVER).clamp(1, MAX_SAVERS.min(cores()));
        let changed = std::thread::scope(|scope| {
            let copy = |pages| self.copy_changed(mapping, pages, space);
            let mut shares = copied.chunks(copied.len().div_ceil(threads).max(1));
            let own = shares.next().unwrap_or_default();
            let start =
                |it| (it, std::thread::Builder::new().spawn_scoped(scope, move || copy(it)));
            let others: Vec<_> = shares.map(start).collect();
            let mut changed = copy(own)?;
            for (share, thread) in others {
                changed.extend(match thread {
                    Ok(thread) => thread.join().expect("copying does not panic")?,
                    // A shortage of threads must not cost the guest its life.
                    Err(_) => copy(share)?,
                });
            }
            io::Result::Ok(changed)
        })?;
        self.note_changed(changed);
        self.saved.retain(|(page, _)| copies.contains(*page));
        let mut used = files.take_used();
        self.last_changed = std::mem::take(&mut self.changed);
        used.add(&self.last_changed);
        mapping.check_alive()?;
        if let Some(expected) = self.expected.take() {
            self.residency.expect(&expected.without(&expected.without(&mapped)));
            self.first_wake = mapped.clone();
        }
        self.residency.note(used);
        self.mapped = mapped;
        Ok(())
    }

    /// The pages that a new process would need. Later wakes do not show them all, because code that
    /// has been translated is not read again.
    pub fn working_set(&self) -> PageSet {
        let mut pages = self.residency.proven();
        pages.add(&self.first_wake);
        pages
    }

    /// Decides whether a guest that has not run since [`Ledger::save`], and is about to, should be
    /// rid of its copies first. If so, returns the pages to install again, the most urgent first.
    pub fn plan_refill(&mut self) -> Option<[PageSet; 2]> {
        if self.saved.len() <= MAX_RUNNING_COPIES {
            return None;
        }
        self.saved = Vec::new();
        let mut urgent = self.working_set();
        urgent.add(&self.last_changed);
        let rest = self.mapped.without(&urgent);
        Some([urgent, rest])
    }

    /// Decides what a guest keeps that has not run since [`Ledger::save`].
    pub fn plan_trim(&mut self, may_drop_copies: bool) -> Trim {
        let kept = self.residency.choose(&self.mapped);
        let copied: PageSet = self.saved.iter().map(|(page, _)| *page).collect();
        let drops_copies = may_drop_copies && copied.without(&kept).len() > MAX_IDLE_COPIES;
        if drops_copies {
            // A forgotten hash only has its page saved again, if it is ever copied again.
            self.saved.retain(|(page, _)| kept.contains(*page));
            self.saved.shrink_to_fit();
        }
        Trim { kept, copied, drops_copies }
    }
}

impl Trim {
    /// How many pages are left afterwards.
    pub fn pages_left(&self) -> usize {
        let idle_copies = self.copied.without(&self.kept).len();
        self.kept.len() + if self.drops_copies { 0 } else { idle_copies }
    }
}
