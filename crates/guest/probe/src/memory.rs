//! The guest's memory image: the working set, mapped from a file, and around it a mapping whose
//! pages the host supplies through a userfaultfd.

#![allow(unsafe_code)]

use std::os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd};

use linux_raw_sys::general::{
    UFFD_API, UFFD_FEATURE_MISSING_SHMEM, UFFD_FEATURE_WP_ASYNC, UFFD_FEATURE_WP_HUGETLBFS_SHMEM,
    UFFD_USER_MODE_ONLY, UFFDIO_REGISTER_MODE_MISSING, UFFDIO_REGISTER_MODE_WP, uffdio_api,
    uffdio_range, uffdio_register,
};
use linux_raw_sys::ioctl::{UFFDIO_API, UFFDIO_REGISTER};
use roost_types::PAGE_BYTES;
use rustix::fs::MemfdFlags;
use rustix::io::Errno;
use rustix::mm::{Advice, MapFlags, ProtFlags, UserfaultfdFlags};

use crate::channel::{Layout, MAPPED_PAGES, Step};
use crate::zygote::last_errno;

const MAPPED_BYTES: usize = MAPPED_PAGES as usize * PAGE_BYTES;

/// Two mappings of one empty file, which last as long as the process.
pub struct Memory {
    image: *mut u8,
    staging: *mut u8,
    /// Held although only the host uses it. When the last copy closes, the kernel fills missing
    /// pages with zeros; with this one open, a guest whose host has gone waits to be killed.
    userfaultfd: OwnedFd,
}

impl Memory {
    /// Maps the memory, with no page in it.
    pub fn map() -> Result<Self, (Step, Errno)> {
        if rustix::param::page_size() != PAGE_BYTES {
            return Err((Step::PageSize, Errno::INVAL));
        }
        let (image, staging) = map_twice().map_err(|errno| (Step::Map, errno))?;
        // Faults from user mode only: all that the kernel allows without privilege. So no system
        // call may be given a pointer into the image.
        let flags = UserfaultfdFlags::from_bits_retain(UFFD_USER_MODE_ONLY);
        // SAFETY: a userfaultfd has no effect until a range is registered.
        let userfaultfd = unsafe { rustix::mm::userfaultfd(flags | UserfaultfdFlags::NONBLOCK) }
            .map_err(|errno| (Step::Userfaultfd, errno))?;
        let memory = Self { image, staging, userfaultfd };
        memory.watch().map_err(|errno| (Step::WriteTracking, errno))?;
        Ok(memory)
    }

    /// The addresses of the image and of the staging area.
    pub fn addresses(&self) -> (u64, u64) {
        (self.image as u64, self.staging as u64)
    }

    /// The descriptor through which pages are supplied.
    pub fn userfaultfd(&self) -> BorrowedFd<'_> {
        self.userfaultfd.as_fd()
    }

    /// The image. Touching a page that is not there yet waits for the host.
    pub fn bytes(&mut self) -> &mut [u8] {
        // SAFETY: the mapping is this long and is never unmapped. The host fills the working set
        // before the first request, and later only pages that are missing, so no byte changes after
        // this process has seen it.
        unsafe { std::slice::from_raw_parts_mut(self.image, MAPPED_BYTES) }
    }

    /// Maps the working set's file over the image. The file need not have been filled yet.
    pub fn lay_out(&mut self, layout: &Layout, frames: OwnedFd) -> Result<(), Errno> {
        let place = |&(first, count): &(u64, u32)| {
            if first.saturating_add(count.into()) > MAPPED_PAGES {
                return Err(Errno::INVAL);
            }
            let at = self.image.wrapping_add(first as usize * PAGE_BYTES);
            Ok((at.cast(), count as usize * PAGE_BYTES))
        };
        let flags = MapFlags::PRIVATE | MapFlags::FIXED | MapFlags::NORESERVE;
        let (access, mut offset) = (ProtFlags::READ | ProtFlags::WRITE, 0);
        for run in &layout.runs {
            let (at, bytes) = place(run)?;
            // SAFETY: this is inside the image, of which nothing is borrowed.
            unsafe { rustix::mm::mmap(at, bytes, access, flags, &frames, offset)? };
            offset += bytes as u64;
        }
        // This also keeps the kernel from mapping a touched page's neighbours, which would seem
        // used.
        self.register(self.image, UFFDIO_REGISTER_MODE_MISSING | UFFDIO_REGISTER_MODE_WP)?;
        for run in &layout.sure {
            let (at, bytes) = place(run)?;
            // It fails for a page that the host has not filled yet, which is then entered when
            // touched.
            // SAFETY: the advice changes no contents.
            let _ = unsafe { rustix::mm::madvise(at, bytes, Advice::LinuxPopulateRead) };
        }
        Ok(())
    }

    fn watch(&self) -> Result<(), Errno> {
        let features =
            UFFD_FEATURE_MISSING_SHMEM | UFFD_FEATURE_WP_HUGETLBFS_SHMEM | UFFD_FEATURE_WP_ASYNC;
        let mut api = uffdio_api { api: UFFD_API.into(), features: features.into(), ioctls: 0 };
        // SAFETY: the argument is the structure that this request takes.
        if unsafe { libc::ioctl(self.userfaultfd.as_raw_fd(), UFFDIO_API as _, &raw mut api) } != 0
        {
            return Err(last_errno());
        }
        self.register(self.image, UFFDIO_REGISTER_MODE_MISSING | UFFDIO_REGISTER_MODE_WP)?;
        self.register(self.staging, UFFDIO_REGISTER_MODE_MISSING)
    }

    fn register(&self, mapping: *mut u8, mode: u32) -> Result<(), Errno> {
        let range = uffdio_range { start: mapping as u64, len: MAPPED_BYTES as u64 };
        let mut register = uffdio_register { range, mode: mode.into(), ioctls: 0 };
        let fd = self.userfaultfd.as_raw_fd();
        // SAFETY: the argument is the structure that this request takes, and the range is a mapping
        // that nothing else uses.
        match unsafe { libc::ioctl(fd, UFFDIO_REGISTER as _, &raw mut register) } {
            0 => Ok(()),
            _ => Err(last_errno()),
        }
    }
}

fn map_twice() -> Result<(*mut u8, *mut u8), Errno> {
    let file = rustix::fs::memfd_create(c"memory", MemfdFlags::CLOEXEC)?;
    rustix::fs::ftruncate(&file, MAPPED_BYTES as u64)?;
    let map = |sharing| {
        let (access, flags) = (ProtFlags::READ | ProtFlags::WRITE, sharing | MapFlags::NORESERVE);
        // SAFETY: the kernel chooses the address, so nothing is replaced.
        let at = unsafe {
            rustix::mm::mmap(std::ptr::null_mut(), MAPPED_BYTES, access, flags, &file, 0)?
        };
        // A huge page would fill the holes around a page with zeros. A kernel that refuses this
        // advice has no huge pages.
        // SAFETY: the advice changes no contents.
        let _ = unsafe { rustix::mm::madvise(at, MAPPED_BYTES, Advice::LinuxNoHugepage) };
        Ok::<_, Errno>(at.cast())
    };
    Ok((map(MapFlags::PRIVATE)?, map(MapFlags::SHARED)?))
}
