//! Files in memory that hold working sets. The host reads a set straight into one and checks it
//! there, and the guest maps each run in its place. So a page is copied once. The files are used
//! again, so a wake allocates no page and a sleep frees none.
//!
//! A file has no name, and the guest's descriptor is read-only: nobody can change what was checked.

#![allow(unsafe_code)]

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd};
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use roost_model::PAGE_BYTES;
use rustix::fs::MemfdFlags;
use rustix::mm::{Advice, MapFlags, ProtFlags};

use crate::working_set::MAX_PAGES;

const FILE_BYTES: usize = MAX_PAGES * PAGE_BYTES;
/// The most that is kept for later wakes: 128 MiB, in 32 files.
const IDLE_PAGES: usize = 2 * MAX_PAGES;
const IDLE_FILES: usize = 32;
/// This often, idle files are freed down to 8 MiB, unless they have been lent since the last time.
const SWEEP_EVERY: Duration = Duration::from_secs(5);
const SWEPT_DOWN_TO_PAGES: usize = 2048;
/// To clear a page is cheaper than to free it and allocate it again, but only so many are kept.
const SURPLUS_PAGES: usize = 64;

/// One pool for all of a host's guests.
pub struct FramePool(Mutex<Vec<Mapping>>);

/// A sparse file, and where this process has it mapped.
struct Mapping {
    read_only: File,
    address: usize,
    /// Pages from this one on are holes.
    held_pages: usize,
    /// Pages from this one on are zeros.
    used_pages: usize,
    lent_since_sweep: bool,
}

impl Mapping {
    fn new() -> io::Result<Self> {
        let file = rustix::fs::memfd_create(c"frames", MemfdFlags::CLOEXEC)?;
        rustix::fs::ftruncate(&file, FILE_BYTES as u64)?;
        let read_only = File::open(format!("/proc/self/fd/{}", file.as_raw_fd()))?;
        let (access, anywhere) = (ProtFlags::READ | ProtFlags::WRITE, std::ptr::null_mut());
        // SAFETY: the kernel chooses the address, so nothing is replaced.
        let at =
            unsafe { rustix::mm::mmap(anywhere, FILE_BYTES, access, MapFlags::SHARED, &file, 0)? };
        let mapping = Self {
            read_only,
            address: at as usize,
            held_pages: 0,
            used_pages: 0,
            lent_since_sweep: false,
        };
        // A kernel that refuses this has no huge pages.
        let _ = mapping.advise(0..MAX_PAGES, Advice::LinuxNoHugepage);
        Ok(mapping)
    }

    fn at(&self, page: usize) -> *mut u8 {
        (self.address + page * PAGE_BYTES) as *mut u8
    }

    /// Only for advice that changes no contents.
    fn advise(&self, pages: Range<usize>, advice: Advice) -> rustix::io::Result<()> {
        // SAFETY: the pages are within the mapping, and it is shared, so even those that are dropped
        // from the page tables keep their bytes.
        unsafe {
            rustix::mm::madvise(self.at(pages.start).cast(), pages.len() * PAGE_BYTES, advice)
        }
    }

    /// Leaves nothing of the last machine's beyond the pages that are about to be overwritten.
    fn fit(&mut self, pages: usize) -> io::Result<()> {
        if self.held_pages > pages + SURPLUS_PAGES {
            let bytes = (self.held_pages - pages) * PAGE_BYTES;
            // SAFETY: the pages are within the mapping, and `&mut` shows that none is borrowed.
            unsafe { rustix::mm::madvise(self.at(pages).cast(), bytes, Advice::LinuxRemove)? };
            self.held_pages = pages;
        } else if self.used_pages > pages {
            let _ = self.advise(pages..self.used_pages, Advice::LinuxPopulateRead);
            // SAFETY: likewise.
            unsafe { self.at(pages).write_bytes(0, (self.used_pages - pages) * PAGE_BYTES) };
        }
        (self.held_pages, self.used_pages) = (self.held_pages.max(pages), pages);
        Ok(())
    }
}

impl Drop for Mapping {
    fn drop(&mut self) {
        // SAFETY: nothing borrows it any more.
        let _ = unsafe { rustix::mm::munmap(self.at(0).cast(), FILE_BYTES) };
    }
}

async fn keep_sweeping(pool: Weak<FramePool>) {
    loop {
        tokio::time::sleep(SWEEP_EVERY).await;
        let Some(pool) = pool.upgrade() else { return };
        free(pool.sweep());
    }
}

/// To free thousands of pages takes milliseconds, so it is done on another thread.
fn free(mappings: Vec<Mapping>) {
    if let (false, Ok(runtime)) = (mappings.is_empty(), tokio::runtime::Handle::try_current()) {
        runtime.spawn_blocking(|| drop(mappings));
    }
}

impl FramePool {
    pub fn new() -> Arc<Self> {
        let pool = Arc::new(Self(Mutex::default()));
        tokio::spawn(keep_sweeping(Arc::downgrade(&pool)));
        pool
    }

    /// Takes out the files that are not worth keeping.
    fn sweep(&self) -> Vec<Mapping> {
        let (mut idle, mut pages) = (self.0.lock(), 0);
        idle.sort_by_key(|mapping| mapping.held_pages);
        let is_unwanted = |mapping: &mut Mapping| {
            pages += mapping.held_pages;
            !std::mem::take(&mut mapping.lent_since_sweep) && pages > SWEPT_DOWN_TO_PAGES
        };
        idle.extract_if(.., is_unwanted).collect()
    }

    /// Room for a working set, to be filled in pieces of `piece_pages`. Until then a piece may hold
    /// another machine's pages.
    pub fn lend(self: &Arc<Self>, pages: usize, piece_pages: usize) -> io::Result<Frames> {
        assert!(pages <= MAX_PAGES);
        let mut idle = self.0.lock();
        // To cut down a much larger file would take longer than to make one.
        let fitting =
            (0..idle.len()).filter(|&at| idle[at].held_pages <= 2 * pages + SURPLUS_PAGES);
        let nearest = fitting.min_by_key(|&at| idle[at].used_pages.abs_diff(pages));
        let found = nearest.map(|at| idle.swap_remove(at));
        drop(idle);
        let mut mapping = found.map_or_else(Mapping::new, Ok)?;
        mapping.fit(pages)?;
        mapping.lent_since_sweep = true;
        let pieces = (0..pages.div_ceil(piece_pages)).map(|_| Mutex::new(false)).collect();
        Ok(Frames { mapping: Some(mapping), piece_pages, pieces, home: self.clone() })
    }
}

/// One guest's file. It must outlive the guest, and then goes back to its pool.
pub struct Frames {
    mapping: Option<Mapping>,
    piece_pages: usize,
    /// Whether each is filled. Its lock guards its pages too.
    pieces: Vec<Mutex<bool>>,
    home: Arc<FramePool>,
}

impl Frames {
    fn mapping(&self) -> &Mapping {
        self.mapping.as_ref().expect("it is taken only when this is dropped")
    }

    /// What the guest maps.
    pub fn descriptor(&self) -> BorrowedFd<'_> {
        self.mapping().read_only.as_fd()
    }

    /// How many pieces it has.
    pub fn pieces(&self) -> usize {
        self.pieces.len()
    }

    /// Which of the file's pages a piece is.
    pub fn pages_of(&self, piece: usize) -> Range<usize> {
        piece * self.piece_pages..self.mapping().used_pages.min((piece + 1) * self.piece_pages)
    }

    /// The pieces that nobody has filled yet.
    pub fn unfilled(&self) -> Vec<usize> {
        (0..self.pieces()).filter(|&piece| !*self.pieces[piece].lock()).collect()
    }

    /// Has `writer` fill a piece, and say whether it could, unless the piece is filled already.
    pub fn fill(&self, piece: usize, writer: impl FnOnce(&mut [u8]) -> bool) {
        let (mut is_filled, pages) = (self.pieces[piece].lock(), self.pages_of(piece));
        if *is_filled {
            return;
        }
        let (at, bytes) = (self.mapping().at(pages.start), pages.len() * PAGE_BYTES);
        // One call in place of a fault for each page.
        let _ = self.mapping().advise(pages, Advice::LinuxPopulateRead);
        // SAFETY: the pages are within the mapping, and the lock keeps other threads off them.
        *is_filled = writer(unsafe { std::slice::from_raw_parts_mut(at, bytes) });
    }

    /// Takes the pages out of this process's page tables: they are the guest's memory, not the host's.
    pub fn disown(&self) {
        let _ = self.mapping().advise(0..self.mapping().held_pages, Advice::LinuxDontNeed);
    }
}

impl Drop for Frames {
    fn drop(&mut self) {
        let Some(mapping) = self.mapping.take() else { return };
        let mut idle = self.home.0.lock();
        let idle_pages: usize = idle.iter().map(|idle| idle.held_pages).sum();
        if idle.len() < IDLE_FILES && idle_pages + mapping.held_pages <= IDLE_PAGES {
            return idle.push(mapping);
        }
        drop(idle);
        free(vec![mapping]);
    }
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::FileExt;

    use super::*;

    #[tokio::test]
    async fn large_files_that_nobody_uses_are_freed() {
        let pool = FramePool::new();
        drop([300, 300, 9000].map(|pages| pool.lend(pages, 32).unwrap()));
        let swept = || Vec::from_iter(pool.sweep().iter().map(|mapping| mapping.held_pages));
        assert_eq!([swept(), swept(), swept()], [vec![], vec![9000], vec![]]);
    }

    #[tokio::test]
    async fn a_guest_can_neither_write_its_file_nor_find_the_last_machine_in_it() {
        let pool = FramePool::new();
        for (mark, pages) in (1..).zip([300, 290, 295, 240, 120, 50, 0, 20, 400]) {
            let frames = pool.lend(pages, 32).unwrap();
            assert!(pool.0.lock().is_empty(), "the same file serves each time");
            for piece in frames.unfilled() {
                frames.fill(piece, |bytes| (bytes.fill(mark), true).1);
            }
            frames.disown();
            let file = File::from(frames.descriptor().try_clone_to_owned().unwrap());
            let mut seen = vec![0xFF; 512 * PAGE_BYTES];
            file.read_exact_at(&mut seen, 0).unwrap();
            let (own, rest) = seen.split_at(pages * PAGE_BYTES);
            assert!(own.iter().all(|&byte| byte == mark) && rest.iter().all(|&byte| byte == 0));
            assert!(file.write_at(&[1], 0).is_err() && file.set_len(0).is_err());
        }
    }
}
