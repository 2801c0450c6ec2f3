//! A pool of memfds that hold working sets. The host reads a set straight into one and checks it
//! there, and the guest maps each run in its place, so a page is copied only once. The files are
//! reused, so a wake allocates no page and a sleep frees none.
//!
//! A file has no name, and the guest's descriptor is read-only: nobody can change what was checked.
//!
//! The host needs a file in its own page tables only while it fills it. Adding the pages to those
//! tables and removing them takes a quarter as long as filling them, so both are done when no wake
//! is waiting.

#![allow(unsafe_code)]

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd};
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use roost_chunks::prefetch::WorkingSet;
use roost_types::PAGE_BYTES;
use rustix::fs::MemfdFlags;
use rustix::mm::{Advice, MapFlags, ProtFlags};
use tokio::sync::{Semaphore, SemaphorePermit};

use crate::tuning::{
    MAX_CONCURRENT_FILLS, MAX_IDLE_FILES, MAX_IDLE_PAGES, RESERVE_PAGES, SURPLUS_PAGES,
    SWEEP_INTERVAL,
};

const FILE_BYTES: usize = WorkingSet::MAX_PAGES * PAGE_BYTES;

/// One pool for all of a host's guests.
pub struct MemfdPool {
    fills: Semaphore,
    idle: Mutex<Vec<PooledFile>>,
    /// Files that have been filled, and are still in this process's page tables.
    filled: Mutex<Vec<Weak<Mapping>>>,
}

/// A sparse file, and where this process has it mapped.
struct Mapping {
    read_only: File,
    address: usize,
}

impl Mapping {
    fn new() -> io::Result<Self> {
        let file = rustix::fs::memfd_create(c"working-set", MemfdFlags::CLOEXEC)?;
        rustix::fs::ftruncate(&file, FILE_BYTES as u64)?;
        let read_only = File::open(format!("/proc/self/fd/{}", file.as_raw_fd()))?;
        let (access, anywhere) = (ProtFlags::READ | ProtFlags::WRITE, std::ptr::null_mut());
        // SAFETY: the kernel chooses the address, so nothing is replaced.
        let at =
            unsafe { rustix::mm::mmap(anywhere, FILE_BYTES, access, MapFlags::SHARED, &file, 0)? };
        let mapping = Self { read_only, address: at as usize };
        mapping.advise(0..WorkingSet::MAX_PAGES, Advice::LinuxNoHugepage);
        Ok(mapping)
    }

    fn at(&self, page: usize) -> *mut u8 {
        (self.address + page * PAGE_BYTES) as *mut u8
    }

    /// Only for advice that changes no contents, and that nothing depends on.
    fn advise(&self, pages: Range<usize>, advice: Advice) {
        // SAFETY: the pages are within the mapping, and it is shared, so even those that are
        // dropped from the page tables keep their bytes.
        let _ = unsafe {
            rustix::mm::madvise(self.at(pages.start).cast(), pages.len() * PAGE_BYTES, advice)
        };
    }
}

impl Drop for Mapping {
    fn drop(&mut self) {
        // SAFETY: nothing borrows it any more.
        let _ = unsafe { rustix::mm::munmap(self.at(0).cast(), FILE_BYTES) };
    }
}

/// A file, and the sole right to change it.
struct PooledFile {
    mapping: Arc<Mapping>,
    /// Pages from this one on are holes.
    held_pages: usize,
    /// Pages from this one on are zeros.
    used_pages: usize,
    /// Pages before this one were entered in the page tables ahead of need.
    ready_pages: usize,
    lent_since_sweep: bool,
}

impl PooledFile {
    fn new() -> io::Result<Self> {
        let mapping = Arc::new(Mapping::new()?);
        Ok(Self { mapping, held_pages: 0, used_pages: 0, ready_pages: 0, lent_since_sweep: false })
    }

    /// Adds pages to this process's page tables with one call, in place of a fault for each.
    fn populate(&self, pages: Range<usize>) {
        if pages.end > self.ready_pages {
            let first = pages.start.max(self.ready_pages);
            self.mapping.advise(first..pages.end, Advice::LinuxPopulateRead);
        }
    }

    /// Zeroes what the last machine left beyond the pages that are about to be overwritten.
    fn fit(&mut self, pages: usize) {
        if self.used_pages > pages {
            self.populate(pages..self.used_pages);
            // SAFETY: the pages are within the mapping, and `&mut` shows that none is borrowed.
            unsafe {
                self.mapping.at(pages).write_bytes(0, (self.used_pages - pages) * PAGE_BYTES)
            };
        }
        (self.held_pages, self.used_pages) = (self.held_pages.max(pages), pages);
    }

    /// Roughly what it costs a wake to use it: pages to enter, to clear, and to allocate.
    fn work_for(&self, pages: usize) -> usize {
        pages.saturating_sub(self.ready_pages)
            + 2 * self.used_pages.saturating_sub(pages)
            + 4 * pages.saturating_sub(self.held_pages)
    }

    /// Whether the file is small enough for a set of this size. A much larger one would waste
    /// memory.
    fn suits(&self, pages: usize) -> bool {
        self.held_pages <= 2 * pages + SURPLUS_PAGES
    }
}

async fn keep_sweeping(pool: Weak<MemfdPool>) {
    loop {
        tokio::time::sleep(SWEEP_INTERVAL).await;
        let Some(pool) = pool.upgrade() else { return };
        pool.unmap_filled();
        free(pool.sweep());
    }
}

/// To free thousands of pages takes milliseconds, so it is done on another thread.
fn free(files: Vec<PooledFile>) {
    if let (false, Ok(runtime)) = (files.is_empty(), tokio::runtime::Handle::try_current()) {
        runtime.spawn_blocking(|| drop(files));
    }
}

impl MemfdPool {
    pub fn new() -> Arc<Self> {
        let pool = Arc::new(Self {
            fills: Semaphore::new(MAX_CONCURRENT_FILLS),
            idle: Mutex::default(),
            filled: Mutex::default(),
        });
        tokio::spawn(keep_sweeping(Arc::downgrade(&pool)));
        pool
    }

    /// Takes out the files that are not worth keeping.
    fn sweep(&self) -> Vec<PooledFile> {
        let (mut idle, mut pages) = (self.idle.lock(), 0);
        idle.sort_by_key(|file| file.held_pages);
        let is_unwanted = |file: &mut PooledFile| {
            pages += file.held_pages;
            !std::mem::take(&mut file.lent_since_sweep) && pages > RESERVE_PAGES
        };
        idle.extract_if(.., is_unwanted).collect()
    }

    /// The file that is the least work for a set of this size.
    fn take(&self, pages: usize) -> io::Result<PooledFile> {
        let mut idle = self.idle.lock();
        let fitting = (0..idle.len()).filter(|&at| idle[at].suits(pages));
        let found =
            fitting.min_by_key(|&at| idle[at].work_for(pages)).map(|at| idle.swap_remove(at));
        drop(idle);
        found.map_or_else(PooledFile::new, Ok)
    }

    fn put(&self, file: PooledFile) {
        let mut idle = self.idle.lock();
        let idle_pages: usize = idle.iter().map(|idle| idle.held_pages).sum();
        if idle.len() < MAX_IDLE_FILES && idle_pages + file.held_pages <= MAX_IDLE_PAGES {
            return idle.push(file);
        }
        drop(idle);
        free(vec![file]);
    }

    /// Room for a working set, to be filled in pieces of `piece_pages`. Until then a piece may hold
    /// another machine's pages.
    pub fn lend(self: &Arc<Self>, pages: usize, piece_pages: usize) -> io::Result<WorkingSetFile> {
        assert!(pages <= WorkingSet::MAX_PAGES);
        let mut file = self.take(pages)?;
        file.fit(pages);
        file.lent_since_sweep = true;
        let pieces = (0..pages.div_ceil(piece_pages)).map(|_| Mutex::new(false)).collect();
        Ok(WorkingSetFile { file: Some(file), piece_pages, pieces, pool: self.clone() })
    }

    /// Takes filled files out of this process's page tables: they are guests' memory, not the
    /// host's.
    fn unmap_filled(&self) {
        let filled = std::mem::take(&mut *self.filled.lock());
        for mapping in filled.iter().filter_map(Weak::upgrade) {
            mapping.advise(0..WorkingSet::MAX_PAGES, Advice::LinuxDontNeed);
        }
    }

    /// Makes a file ready for a set of about this size, and a new one if none is idle.
    fn make_ready(&self, pages: usize) {
        let is_ready = |file: &PooledFile| file.ready_pages > pages / 2 && file.suits(pages);
        if !(1..=RESERVE_PAGES).contains(&pages) || self.idle.lock().iter().any(is_ready) {
            return;
        }
        // A wake that meets the same trouble will report it.
        let Ok(mut file) = self.take(pages) else { return };
        file.held_pages = file.held_pages.max(pages);
        file.populate(0..file.held_pages);
        (file.ready_pages, file.lent_since_sweep) = (file.held_pages, true);
        self.put(file);
    }
}

/// One guest's file. It must outlive the guest, and then goes back to its pool.
pub struct WorkingSetFile {
    file: Option<PooledFile>,
    piece_pages: usize,
    /// Whether each is filled. Its lock guards its pages too.
    pieces: Vec<Mutex<bool>>,
    pool: Arc<MemfdPool>,
}

impl WorkingSetFile {
    fn file(&self) -> &PooledFile {
        self.file.as_ref().expect("it is taken only when this is dropped")
    }

    /// What the guest maps.
    pub fn descriptor(&self) -> BorrowedFd<'_> {
        self.file().mapping.read_only.as_fd()
    }

    /// Which of the file's pages a piece is.
    pub fn pages_of(&self, piece: usize) -> Range<usize> {
        piece * self.piece_pages..self.file().used_pages.min((piece + 1) * self.piece_pages)
    }

    /// The pieces that nobody has filled yet.
    pub fn unfilled(&self) -> Vec<usize> {
        (0..self.pieces.len()).filter(|&piece| !*self.pieces[piece].lock()).collect()
    }

    /// Waits for a permit to fill, which must not be held while waiting for the bucket.
    pub async fn fill_permit(&self) -> Option<SemaphorePermit<'_>> {
        self.pool.fills.acquire().await.ok()
    }

    /// Has `writer` fill a piece, and say whether it could, unless the piece is filled already.
    pub fn fill(&self, piece: usize, writer: impl FnOnce(&mut [u8]) -> bool) {
        let (mut is_filled, pages) = (self.pieces[piece].lock(), self.pages_of(piece));
        if *is_filled {
            return;
        }
        let (at, bytes) = (self.file().mapping.at(pages.start), pages.len() * PAGE_BYTES);
        self.file().populate(pages);
        // SAFETY: the pages are within the mapping, and the lock keeps other threads off them.
        *is_filled = writer(unsafe { std::slice::from_raw_parts_mut(at, bytes) });
    }

    /// Says that this process is done with the pages for now. They leave its page tables within
    /// seconds.
    pub fn release(&self) {
        self.pool.filled.lock().push(Arc::downgrade(&self.file().mapping));
    }

    /// Returns the pool's upkeep, which no wake should wait for: unmapping the files that have been
    /// released, and preparing one for the next wake.
    pub fn background(&self) -> impl FnOnce() + Send + use<> {
        let (pool, pages) = (self.pool.clone(), self.file().used_pages);
        move || {
            pool.unmap_filled();
            pool.make_ready(pages);
        }
    }
}

impl Drop for WorkingSetFile {
    fn drop(&mut self) {
        let Some(file) = self.file.take() else { return };
        self.pool.put(PooledFile { ready_pages: 0, ..file });
    }
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::FileExt;

    use super::*;

    #[tokio::test]
    async fn large_files_that_nobody_uses_are_freed() {
        let pool = MemfdPool::new();
        drop([300, 300, 9000].map(|pages| pool.lend(pages, 32).unwrap()));
        let swept = || Vec::from_iter(pool.sweep().iter().map(|file| file.held_pages));
        assert_eq!([swept(), swept(), swept()], [vec![], vec![9000], vec![]]);
    }

    #[tokio::test]
    async fn a_guest_can_neither_write_its_file_nor_find_the_last_machine_in_it() {
        let pool = MemfdPool::new();
        for (mark, pages) in (1..).zip([0, 20, 0, 50, 120, 300, 290, 295, 240, 400, 600, 500]) {
            let lent = pool.lend(pages, 32).unwrap();
            assert!(pool.idle.lock().is_empty(), "the same file serves each time");
            for piece in lent.unfilled() {
                lent.fill(piece, |bytes| (bytes.fill(mark), true).1);
            }
            lent.release();
            pool.unmap_filled();
            let file = File::from(lent.descriptor().try_clone_to_owned().unwrap());
            let mut seen = vec![0xFF; 1024 * PAGE_BYTES];
            file.read_exact_at(&mut seen, 0).unwrap();
            let (own, rest) = seen.split_at(pages * PAGE_BYTES);
            assert!(own.iter().all(|&byte| byte == mark) && rest.iter().all(|&byte| byte == 0));
            assert!(file.write_at(&[1], 0).is_err() && file.set_len(0).is_err());
            drop(lent);
            pool.make_ready(pages * usize::from(mark % 2));
        }
    }
}
