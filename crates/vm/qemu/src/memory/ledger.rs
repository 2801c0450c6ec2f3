//! What the host knows of a guest's memory from one capture to the next.

use std::io;

use roost_chunks::{Hash, PageSet, Space, hash_pages};

use super::residency::Residency;
use super::{FuseFiles, Mapping};
use crate::tuning::MAX_IDLE_COPIES;

#[derive(Default)]
pub struct Ledger {
    /// The hash of each page that QEMU had copied at the last capture, by page. The machine's
    /// memory holds those same bytes.
    saved: Vec<(u64, Hash)>,
    /// The pages that were in QEMU's page tables then.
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

    /// Writes the pages that the paused guest has changed into `space`. This blocks.
    pub fn save(&mut self, mapping: &Mapping, files: &FuseFiles, space: &Space) -> io::Result<()> {
        let (mapped, copied) = mapping.scan(&files.given())?;
        let (mut saved, mut used) = (Vec::with_capacity(copied.len()), files.take_used());
        mapping.read(&copied, |pages, contents| {
            for ((&page, bytes), hash) in pages.iter().zip(contents).zip(hash_pages(contents)) {
                if self.saved.binary_search(&(page, hash)).is_err() {
                    space.write(page, bytes);
                    used.insert(page..page + 1);
                }
                saved.push((page, hash));
            }
        })?;
        mapping.check_alive()?;
        if let Some(expected) = self.expected.take() {
            self.residency.expect(&expected.without(&expected.without(&mapped)));
            self.first_wake = mapped.clone();
        }
        self.residency.note(used);
        (self.saved, self.mapped) = (saved, mapped);
        Ok(())
    }

    /// The pages that a new process would need. Later wakes do not show them all, because code that
    /// has been translated is not read again.
    pub fn working_set(&self) -> PageSet {
        let mut pages = self.residency.proven();
        pages.add(&self.first_wake);
        pages
    }

    /// Decides what a guest keeps that has not run since [`Ledger::save`].
    pub fn plan_trim(&mut self) -> Trim {
        let kept = self.residency.choose(&self.mapped);
        let copied: PageSet = self.saved.iter().map(|(page, _)| *page).collect();
        let drops_copies = copied.without(&kept).len() > MAX_IDLE_COPIES;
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
