//! QEMU's mapping of a guest's memory, seen from outside through `/proc`.

use std::cell::Cell;
use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::fd::OwnedFd;
use std::os::unix::fs::FileExt;

use roost_chunks::{PageSet, runs_of};
use roost_driver::write_tracking::{self, PAGE_IS_FILE, PAGE_IS_PRESENT, PAGE_IS_WRITTEN};
use roost_types::PAGE_BYTES;

use super::apart;
use super::fuse::MEMORY;
use crate::tuning::{BATCH_PAGES, MAX_SAVERS, PAGES_PER_SAVER, WAKE_TRANSLATION_BYTES};

type Page = [u8; PAGE_BYTES];

thread_local! {
    /// A running guest is read one batch at a call, and new memory for each would cost as much as the reads.
    static READ_BUFFER: Cell<Vec<Page>> = const { Cell::new(Vec::new()) };
}

/// What the page tables say.
#[derive(Default)]
pub struct Scan {
    /// The pages that have been touched. Tracking keeps the kernel from mapping their neighbours.
    pub mapped: PageSet,
    /// QEMU's own copies, but for those that have not been written since they were protected.
    pub written: PageSet,
}

/// The files stay tied to the process that they were opened for, even if its id is used again.
pub struct Mapping {
    pid: u32,
    page_table: File,
    contents: File,
    status: File,
    address: u64,
    pages: u64,
    /// Where translated code goes; nowhere under KVM.
    translations: Option<u64>,
}

impl Mapping {
    /// Finds the memory of a QEMU whose guest has not run yet, or whose writes are tracked already.
    pub fn find(pid: u32, pages: u64, userfaultfd: Option<OwnedFd>) -> io::Result<Self> {
        let maps = std::fs::read_to_string(format!("/proc/{pid}/maps"))?;
        let address = (maps.lines().find(|line| line.ends_with(&MEMORY.path())))
            .and_then(|line| u64::from_str_radix(line.split_once('-')?.0, 16).ok())
            .ok_or_else(|| io::Error::other("QEMU has not mapped the guest's memory"))?;
        let page_table = File::open(format!("/proc/{pid}/pagemap"))?;
        let contents = File::options().read(true).write(true).open(format!("/proc/{pid}/mem"))?;
        let status = File::open(format!("/proc/{pid}/status"))?;
        // Only QEMU keeps this open. Closing the last copy waits for the calls of `apart`, so a host
        // that had one could not exit while such a call waited for it.
        if let Some(userfaultfd) = userfaultfd {
            write_tracking::begin(userfaultfd, address..address + pages * PAGE_BYTES as u64)?;
        }
        let translations = translations(&maps);
        Ok(Self { pid, page_table, contents, status, address, pages, translations })
    }

    /// Has the kernel provide the memory that a wake's translated code will fill, by writing back
    /// what is there. Only before the guest has run. This blocks.
    pub fn make_room_for_code(&self) -> io::Result<()> {
        let Some(start) = self.translations else { return Ok(()) };
        let mut bytes = vec![0; BATCH_PAGES as usize * PAGE_BYTES];
        for at in (start..start + WAKE_TRANSLATION_BYTES).step_by(bytes.len()) {
            self.contents.read_exact_at(&mut bytes, at)?;
            self.contents.write_all_at(&bytes, at)?;
        }
        Ok(())
    }

    /// The memory that is QEMU's alone: its private pages, swapped or not, and its page tables.
    pub fn private_bytes(&self) -> io::Result<u64> {
        let mut text = [0; PAGE_BYTES];
        let length = self.status.read_at(&mut text, 0)?;
        let kib = |line: &str| {
            let (_, value) =
                line.split_once(':').filter(|it| ["RssAnon", "VmSwap", "VmPTE"].contains(&it.0))?;
            value.split_whitespace().next()?.parse::<u64>().ok()
        };
        Ok(String::from_utf8_lossy(&text[..length]).lines().filter_map(kib).sum::<u64>() << 10)
    }

    /// Reads the eight bytes at each of these `offsets` in a page. This blocks.
    pub fn words(&self, page: u64, offsets: &[usize]) -> io::Result<Vec<u64>> {
        let start = self.address_of(page)?;
        apart::read_at(&self.contents, offsets.iter().map(|at| start + *at as u64).collect())
    }

    /// The first word, but quicker, of a page that has been written and so is QEMU's own copy.
    pub fn first_word_of_copy(&self, page: u64) -> io::Result<u64> {
        let mut word = [0; 8];
        self.contents.read_exact_at(&mut word, self.address_of(page)?)?;
        Ok(u64::from_le_bytes(word))
    }

    /// Changes the start of a page, as if the guest had. This blocks.
    pub fn overwrite(&self, page: u64, bytes: Vec<u8>) -> io::Result<()> {
        assert!(bytes.len() <= PAGE_BYTES);
        apart::write_at(&self.contents, bytes, self.address_of(page)?)
    }

    fn address_of(&self, page: u64) -> io::Result<u64> {
        let address = (page < self.pages).then(|| self.address + page * PAGE_BYTES as u64);
        address.ok_or_else(|| io::ErrorKind::InvalidInput.into())
    }

    /// Reads QEMU's own copies of pages, and shows them to `visit` a batch at a time. This blocks.
    pub fn read(&self, pages: &[u64], mut visit: impl FnMut(&[u64], &[Page])) -> io::Result<()> {
        let mut buffer = READ_BUFFER.take();
        buffer.resize(BATCH_PAGES as usize, [0; PAGE_BYTES]);
        for batch in pages.chunks(buffer.len()) {
            self.read_batch(batch, buffer[..batch.len()].as_flattened_mut())?;
            visit(batch, &buffer[..batch.len()]);
        }
        READ_BUFFER.set(buffer);
        Ok(())
    }

    fn read_batch(&self, pages: &[u64], mut out: &mut [u8]) -> io::Result<()> {
        pages.iter().try_for_each(|&page| self.address_of(page).map(drop))?;
        let runs = runs_of(pages.iter().copied());
        let runs = Vec::from_iter(runs.iter().map(|run| self.addresses(run.pages())));
        if crate::sys::read_process(self.pid, &runs, out) {
            // That call names QEMU by its id, which passes to no other process while QEMU lives.
            return self.check_alive();
        }
        // A sandbox may forbid it. The file takes a call for each run, and copies each page twice.
        for Range { start, end } in runs {
            let (run, rest) = out.split_at_mut((end - start) as usize);
            self.contents.read_exact_at(run, start)?;
            out = rest;
        }
        Ok(())
    }

    /// How many page faults QEMU has had. The first write to a page since its capture is one.
    pub fn faults(&self) -> Option<u64> {
        let stat = std::fs::read_to_string(format!("/proc/{}/stat", self.pid)).ok()?;
        let field = |at| stat.rsplit_once(") ")?.1.split(' ').nth(at)?.parse::<u64>().ok();
        Some(field(7)? + field(9)?)
    }

    /// Fails if QEMU is dying, so that what has been read may be wrong.
    pub fn check_alive(&self) -> io::Result<()> {
        write_tracking::check_alive(&self.page_table)
    }

    /// Makes pages from a scan count as not written. This blocks.
    pub fn protect(&self, pages: &[u64]) -> io::Result<()> {
        // Protecting all of memory in one call would have KVM drop all of its own page tables.
        let protect = |pages| write_tracking::protect(&self.page_table, self.addresses(pages));
        runs_of(pages.iter().copied()).iter().try_for_each(|run| protect(run.pages()))
    }

    /// Scans a guest in which the `copies` are known to be QEMU's own. This blocks.
    pub fn scan(&self, copies: &PageSet) -> io::Result<Scan> {
        // A write makes a private copy, so a page that is still the file's was only read. The kernel is slow
        // to tell those, so where most pages are known, it is asked only about the others.
        let is_mostly_known = copies.len() >= PAGES_PER_SAVER * MAX_SAVERS;
        let wanted = PAGE_IS_PRESENT | PAGE_IS_WRITTEN;
        let mut scan = self
            .scan_range(0..self.pages, wanted | if is_mostly_known { 0 } else { PAGE_IS_FILE })?;
        if is_mostly_known {
            let unknown = scan.written.without(copies);
            scan.written.subtract(&unknown);
            for span in unknown.spans(BATCH_PAGES / 4) {
                scan.written.add(&self.scan_range(span, wanted | PAGE_IS_FILE)?.written);
            }
        }
        self.check_alive().map(|()| scan)
    }

    fn scan_range(&self, pages: Range<u64>, wanted: u32) -> io::Result<Scan> {
        let mut scan = Scan::default();
        write_tracking::scan(&self.page_table, self.addresses(pages), 0, wanted, |run, flags| {
            let pages = self.pages_at(run);
            if flags & (PAGE_IS_WRITTEN | PAGE_IS_FILE) == PAGE_IS_WRITTEN {
                scan.written.insert(pages.clone());
            }
            if flags & PAGE_IS_PRESENT != 0 {
                scan.mapped.insert(pages);
            }
        })?;
        Ok(scan)
    }

    fn pages_at(&self, addresses: Range<u64>) -> Range<u64> {
        let page = |at| (at - self.address) / PAGE_BYTES as u64;
        page(addresses.start)..page(addresses.end)
    }

    fn addresses(&self, pages: Range<u64>) -> Range<u64> {
        let address = |page| self.address + page * PAGE_BYTES as u64;
        address(pages.start)..address(pages.end)
    }
}

/// The one large mapping that can be both written and run.
fn translations(maps: &str) -> Option<u64> {
    maps.lines().find_map(|line| {
        let (start, end) = line.split_once(" rwxp ")?.0.split_once('-')?;
        let [start, end] = [start, end].map(|it| u64::from_str_radix(it, 16).ok());
        start.filter(|start| end >= Some(start + WAKE_TRANSLATION_BYTES))
    })
}
