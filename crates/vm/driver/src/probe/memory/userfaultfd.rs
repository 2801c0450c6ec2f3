//! The system calls that reach into a guest's memory. None of them ever waits for the guest.

#![allow(unsafe_code)]

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::fd::OwnedFd;

use linux_raw_sys::general::{
    UFFD_EVENT_PAGEFAULT, UFFD_PAGEFAULT_FLAG_WRITE, UFFDIO_COPY_MODE_DONTWAKE,
    UFFDIO_COPY_MODE_WP, uffdio_copy, uffdio_range, uffdio_writeprotect,
};
use linux_raw_sys::ioctl::{UFFDIO_COPY, UFFDIO_WAKE, UFFDIO_WRITEPROTECT};
use roost_chunks::prefetch::Placement;
use roost_chunks::{PageRun, PageSet};
use roost_probe::channel::ProcessInfo;
use roost_types::PAGE_BYTES;
use rustix::io::Errno;
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;

use crate::probe::sys::{ioctl, watch};
use crate::write_tracking::{self, PAGE_IS_FILE, PAGE_IS_WRITTEN};

const PAGE: u64 = PAGE_BYTES as u64;
const UFFDIO_WRITEPROTECT_MODE_WP: u64 = 1;

/// The guest waits for a page.
#[derive(Clone, Copy, Debug)]
pub struct Fault {
    /// Not checked against the size of the memory.
    pub page: u64,
    pub write: bool,
}

/// What the guest's page tables say.
#[derive(Default)]
pub struct Usage {
    /// Pages written since they were mapped or last protected.
    pub written: PageSet,
    /// Those, and staged pages that have been read.
    pub used: PageSet,
}

/// A guest's memory, seen from the host.
pub struct GuestMemory {
    process: ProcessInfo,
    userfaultfd: AsyncFd<OwnedFd>,
}

impl GuestMemory {
    pub fn new(process: ProcessInfo, userfaultfd: OwnedFd) -> io::Result<Self> {
        Ok(Self { process, userfaultfd: watch(userfaultfd, Interest::READABLE)? })
    }

    /// Makes, on an unassigned guest, each kind of call that a capture will need.
    pub fn self_test(&self) -> io::Result<()> {
        let mut page = [0; PAGE_BYTES];
        self.supply(Placement::Mapped, 0, &page)?;
        self.usage(std::slice::from_ref(&(0..1)))?;
        self.read(&[PageRun { first: 0, count: 1 }], &mut page)
    }

    /// The next fault.
    pub async fn fault(&self) -> io::Result<Fault> {
        // A `uffd_msg`: the kind of event in the first word, then flags, then the address.
        let mut message = [0; 32];
        loop {
            tokio::task::coop::consume_budget().await;
            let mut ready = self.userfaultfd.readable().await?;
            // The guest has one thread, so no second fault can be queued, and asking would cost a
            // system call. A later one raises a new event.
            ready.clear_ready();
            match rustix::io::read(&self.userfaultfd, &mut message) {
                Ok(_) if u32::from(message[0]) == UFFD_EVENT_PAGEFAULT => break,
                Ok(_) | Err(Errno::AGAIN) => {}
                Err(errno) => return Err(errno.into()),
            }
        }
        let word = |index: usize| u64::from_ne_bytes(message.as_chunks().0[index]);
        let page = word(2).wrapping_sub(self.process.memory_at) / PAGE;
        Ok(Fault { page, write: word(1) & u64::from(UFFD_PAGEFAULT_FLAG_WRITE) != 0 })
    }

    /// Copies pages in, as not yet written. A page that is there already is left as it is.
    pub fn supply(&self, placement: Placement, first: u64, mut data: &[u8]) -> io::Result<()> {
        let (base, mode) = match placement {
            Placement::Mapped => (self.process.memory_at, UFFDIO_COPY_MODE_WP),
            Placement::Staged => (self.process.staging_at, 0),
        };
        let (mut dst, mode) = (base + first * PAGE, u64::from(mode | UFFDIO_COPY_MODE_DONTWAKE));
        while !data.is_empty() {
            let (src, len) = (data.as_ptr() as u64, data.len() as u64);
            let mut copy = uffdio_copy { dst, src, len, mode, copy: 0 };
            // SAFETY: the kernel reads `data`, and writes only to the guest and to `copy`.
            let done = match unsafe { ioctl(&self.userfaultfd, UFFDIO_COPY, &mut copy) } {
                Ok(_) => len,
                Err(_) if copy.copy > 0 => copy.copy as u64,
                Err(error) if error.kind() == io::ErrorKind::AlreadyExists => PAGE,
                Err(error) => return Err(error),
            };
            (dst, data) = (dst + done, &data[done as usize..]);
        }
        Ok(())
    }

    /// Lets a guest that waits for this page go on.
    pub fn wake(&self, page: u64) -> io::Result<()> {
        // SAFETY: the argument is the structure that this request takes, and holds no pointer of
        // ours.
        unsafe { ioctl(&self.userfaultfd, UFFDIO_WAKE, &mut self.range(&(page..page + 1))) }
            .map(drop)
    }

    /// Makes pages count as not written.
    pub fn protect(&self, pages: &Range<u64>) -> io::Result<()> {
        let mut protect =
            uffdio_writeprotect { range: self.range(pages), mode: UFFDIO_WRITEPROTECT_MODE_WP };
        // SAFETY: as in `wake`.
        unsafe { ioctl(&self.userfaultfd, UFFDIO_WRITEPROTECT, &mut protect) }.map(drop)
    }

    /// Scans the page tables for `spans`.
    pub fn usage(&self, spans: &[Range<u64>]) -> io::Result<Usage> {
        let pagemap = File::open(format!("/proc/{}/pagemap", self.process.pid))?;
        let mut usage = Usage::default();
        let page = |address: u64| (address - self.process.memory_at) / PAGE;
        for span in spans {
            write_tracking::scan(
                &pagemap,
                self.addresses(span),
                PAGE_IS_WRITTEN,
                PAGE_IS_FILE | PAGE_IS_WRITTEN,
                |run, flags| {
                    let pages = page(run.start)..page(run.end);
                    // A write makes a private copy, so a page that is still the file's was only read.
                    if flags & PAGE_IS_FILE == 0 {
                        usage.written.insert(pages.clone());
                    }
                    usage.used.insert(pages);
                },
            )?;
        }
        write_tracking::check_alive(&pagemap)?;
        Ok(usage)
    }

    /// Copies out up to 1,024 runs, which fill `out`. A missing page is an error.
    pub fn read(&self, runs: &[PageRun], out: &mut [u8]) -> io::Result<()> {
        let remote = |run: &PageRun| libc::iovec {
            iov_base: (self.process.memory_at + run.first * PAGE) as *mut libc::c_void,
            iov_len: run.count as usize * PAGE_BYTES,
        };
        let from: Vec<_> = runs.iter().map(remote).collect();
        let to = libc::iovec { iov_base: out.as_mut_ptr().cast(), iov_len: out.len() };
        // SAFETY: the kernel writes to `out` alone; the other addresses are the guest's.
        let copied = unsafe {
            libc::process_vm_readv(self.process.pid, &to, 1, from.as_ptr(), from.len() as _, 0)
        };
        match usize::try_from(copied) {
            Ok(bytes) if bytes == out.len() => Ok(()),
            Ok(_) => Err(Errno::FAULT.into()),
            Err(_) => Err(io::Error::last_os_error()),
        }
    }

    fn range(&self, pages: &Range<u64>) -> uffdio_range {
        let Range { start, end } = self.addresses(pages);
        uffdio_range { start, len: end - start }
    }

    fn addresses(&self, pages: &Range<u64>) -> Range<u64> {
        self.process.memory_at + pages.start * PAGE..self.process.memory_at + pages.end * PAGE
    }
}
