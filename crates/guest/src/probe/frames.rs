//! Paging by mapping files: the working set is read straight into a file in memory, of which the
//! guest maps each run in its place. Files are used again, so a wake allocates no page.

#![allow(unsafe_code)]

use std::io;
use std::os::fd::OwnedFd;

use parking_lot::Mutex;
use roost_model::PAGE_BYTES;
use rustix::fs::MemfdFlags;
use rustix::mm::{MapFlags, ProtFlags};

use crate::working_set::MAX_PAGES;

const MAPPED_BYTES: usize = MAX_PAGES * PAGE_BYTES;
const KEPT_FILES: usize = 32;

static IDLE: Mutex<Vec<(OwnedFd, usize)>> = Mutex::new(Vec::new());

/// A file, and the address at which this process has it mapped.
pub struct Frames(Option<(OwnedFd, usize)>);

impl Frames {
    /// A file of exactly this many pages, which hold anything.
    pub fn lend(pages: usize) -> io::Result<Self> {
        let idle = IDLE.lock().pop();
        let (file, at) = match idle {
            Some(idle) => idle,
            None => {
                let file = rustix::fs::memfd_create(c"frames", MemfdFlags::CLOEXEC)?;
                let (access, any) = (ProtFlags::READ | ProtFlags::WRITE, std::ptr::null_mut());
                // SAFETY: the kernel chooses the address, so nothing is replaced.
                let at = unsafe {
                    rustix::mm::mmap(any, MAPPED_BYTES, access, MapFlags::SHARED, &file, 0)?
                };
                (file, at as usize)
            }
        };
        rustix::fs::ftruncate(&file, (pages * PAGE_BYTES) as u64)?;
        Ok(Self(Some((file, at))))
    }

    pub fn descriptor(&self) -> io::Result<OwnedFd> {
        self.0.as_ref().expect("it is taken only when dropped").0.try_clone()
    }

    /// # Safety
    ///
    /// The pages must be in the file, and nobody else may be using them.
    #[allow(clippy::mut_from_ref)]
    pub unsafe fn pages(&self, first: usize, count: usize) -> &mut [u8] {
        let at = self.0.as_ref().expect("it is taken only when dropped").1 + first * PAGE_BYTES;
        // SAFETY: the caller's promise.
        unsafe { std::slice::from_raw_parts_mut(at as *mut u8, count * PAGE_BYTES) }
    }
}

impl Drop for Frames {
    fn drop(&mut self) {
        let (mut idle, Some((file, at))) = (IDLE.lock(), self.0.take()) else { return };
        if idle.len() < KEPT_FILES {
            return idle.push((file, at));
        }
        // SAFETY: nothing borrows the mapping any more.
        let _ = unsafe { rustix::mm::munmap(at as *mut _, MAPPED_BYTES) };
    }
}
