//! What the host knows of a guest's memory from one capture to the next.

use std::io;

use roost_chunks::{PageSet, Space};

use super::residency::Residency;
use super::{FuseFiles, Mapping};

#[derive(Default)]
pub struct Ledger {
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
}

impl Ledger {
    /// Notes that the guest is being resumed with this working set.
    pub fn expect(&mut self, pages: PageSet) {
        self.expected = Some(pages);
    }

    /// Writes the pages that the paused guest has changed into `space`. This blocks.
    pub fn save(&mut self, mapping: &Mapping, files: &FuseFiles, space: &Space) -> io::Result<()> {
        mapping.write_back()?;
        let (mapped, mut used) = (mapping.scan(&files.given())?, files.take_used());
        for (page, bytes) in std::mem::take(&mut *files.written.lock()) {
            space.write(page, &bytes);
            used.insert(page..page + 1);
        }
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

    /// Decides what a guest keeps that has not run since [`Ledger::save`].
    pub fn plan_trim(&mut self) -> Trim {
        Trim { kept: self.residency.choose(&self.mapped) }
    }
}
