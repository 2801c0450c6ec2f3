//! QEMU's mapping of a guest's memory, seen from outside through `/proc`.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;

use roost_chunks::{PageRun, PageSet, Space};
use roost_types::PAGE_BYTES;

use super::fuse::MEMORY;
use crate::tuning::{BATCH_PAGES, PAGEMAP_BATCH, WAKE_TRANSLATION_BYTES};

/// Bits of an entry of `pagemap`.
const PRESENT: u64 = 1 << 63;
const SWAPPED: u64 = 1 << 62;
const FROM_FILE: u64 = 1 << 61;

/// The files stay tied to the process that they were opened for, even if its id is used again.
pub struct Mapping {
    page_table: File,
    contents: File,
    totals: File,
    address: u64,
    pages: u64,
    /// Where translated code goes; nowhere under KVM.
    translations: Option<u64>,
}

impl Mapping {
    /// Finds the memory of a QEMU whose guest has not run yet.
    pub fn find(pid: u32, pages: u64) -> io::Result<Self> {
        let maps = std::fs::read_to_string(format!("/proc/{pid}/maps"))?;
        let address = (maps.lines().find(|line| line.ends_with(&MEMORY.path())))
            .and_then(|line| u64::from_str_radix(line.split_once('-')?.0, 16).ok())
            .ok_or_else(|| io::Error::other("QEMU has not mapped the guest's memory"))?;
        let page_table = File::open(format!("/proc/{pid}/pagemap"))?;
        let contents = File::options().read(true).write(true).open(format!("/proc/{pid}/mem"))?;
        let totals = File::open(format!("/proc/{pid}/smaps_rollup"))?;
        Ok(Self { page_table, contents, totals, address, pages, translations: translations(&maps) })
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

    /// QEMU's share of the pages that it has mapped, and its swap. This blocks.
    pub fn own_bytes(&self) -> io::Result<u64> {
        let mut text = [0; 2048];
        let length = self.totals.read_at(&mut text, 0)?;
        let kib = |line: &str| {
            let value = line.strip_prefix("Pss:").or_else(|| line.strip_prefix("SwapPss:"))?;
            value.split_whitespace().next()?.parse::<u64>().ok()
        };
        Ok(String::from_utf8_lossy(&text[..length]).lines().filter_map(kib).sum::<u64>() << 10)
    }

    /// Reads the first eight bytes of a page. This blocks.
    pub fn first_word(&self, page: u64) -> io::Result<u64> {
        let mut word = [0; 8];
        self.contents.read_exact_at(&mut word, self.address_of(page)?)?;
        Ok(u64::from_le_bytes(word))
    }

    /// Changes the start of a page, as if the guest had. This blocks.
    pub fn overwrite(&self, page: u64, bytes: &[u8]) -> io::Result<()> {
        assert!(bytes.len() <= PAGE_BYTES);
        self.contents.write_all_at(bytes, self.address_of(page)?)
    }

    fn address_of(&self, page: u64) -> io::Result<u64> {
        let address = (page < self.pages).then(|| self.address + page * PAGE_BYTES as u64);
        address.ok_or_else(|| io::ErrorKind::InvalidInput.into())
    }

    /// Copies every page that the paused guest has written into `space`, and returns the pages that
    /// it has used. This blocks.
    pub fn save(&self, space: &Space) -> io::Result<PageSet> {
        let (used, written) = self.scan()?;
        let mut buffer = vec![0; BATCH_PAGES as usize * PAGE_BYTES];
        for run in PageRun::split(written.runs(), BATCH_PAGES) {
            let pages = &mut buffer[..run.count as usize * PAGE_BYTES];
            self.contents.read_exact_at(pages, self.address + run.first * PAGE_BYTES as u64)?;
            space.write(run.first, pages);
        }
        // A dying process's pages vanish one by one, but only after reads like this begin to fail.
        self.page_table.read_exact_at(&mut [0; 8], 0)?;
        Ok(used)
    }

    fn scan(&self) -> io::Result<(PageSet, PageSet)> {
        let (mut used, mut written) = (PageSet::default(), PageSet::default());
        let mut entries = vec![[0; 8]; PAGEMAP_BATCH as usize];
        for first in (0..self.pages).step_by(PAGEMAP_BATCH as usize) {
            let entries = &mut entries[..PAGEMAP_BATCH.min(self.pages - first) as usize];
            let offset = (self.address / PAGE_BYTES as u64 + first) * 8;
            self.page_table.read_exact_at(entries.as_flattened_mut(), offset)?;
            for (page, entry) in (first..).zip(entries.iter().copied().map(u64::from_le_bytes)) {
                if entry & (PRESENT | SWAPPED) != 0 {
                    used.insert(page..page + 1);
                    if entry & FROM_FILE == 0 {
                        written.insert(page..page + 1);
                    }
                }
            }
        }
        Ok((used, written))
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
