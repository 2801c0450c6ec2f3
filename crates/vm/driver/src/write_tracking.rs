//! Tells which pages another process has written, by asynchronous write-protection (Linux 6.7).
//!
//! A userfaultfd of that process lets pages be protected. At the next write the kernel lifts that
//! by itself, whoever makes that write, and a scan of the page tables shows where it has.

#![allow(unsafe_code)]

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::fd::AsRawFd;
use std::os::unix::fs::FileExt;

pub use linux_raw_sys::general::{PAGE_IS_FILE, PAGE_IS_PRESENT, PAGE_IS_WRITTEN};
use linux_raw_sys::general::{
    PAGE_IS_SWAPPED, PM_SCAN_CHECK_WPASYNC, PM_SCAN_WP_MATCHING, UFFD_API, UFFD_FEATURE_WP_ASYNC,
    UFFDIO_REGISTER_MODE_WP, page_region, pm_scan_arg, uffdio_api, uffdio_range, uffdio_register,
};
use linux_raw_sys::ioctl::{UFFDIO_API, UFFDIO_REGISTER};

use crate::probe::sys::ioctl;

const PAGEMAP_SCAN: u32 = rustix::ioctl::opcode::read_write::<pm_scan_arg>(b'f', 16);

/// Has a new userfaultfd track these addresses, for as long as any copy of it is open. No page is
/// protected yet.
pub fn begin(userfaultfd: impl AsRawFd, addresses: Range<u64>) -> io::Result<()> {
    let (features, mode) = (UFFD_FEATURE_WP_ASYNC.into(), UFFDIO_REGISTER_MODE_WP.into());
    let range = uffdio_range { start: addresses.start, len: addresses.end - addresses.start };
    let mut api = uffdio_api { api: UFFD_API.into(), features, ioctls: 0 };
    let mut register = uffdio_register { range, mode, ioctls: 0 };
    // SAFETY: each argument is the structure that its request takes, and holds no pointer of ours.
    unsafe {
        ioctl(&userfaultfd, UFFDIO_API, &mut api)?;
        ioctl(&userfaultfd, UFFDIO_REGISTER, &mut register).map(drop)
    }
}

/// Makes pages count as not written.
pub fn protect(pagemap: &File, addresses: Range<u64>) -> io::Result<()> {
    walk(pagemap, addresses, PM_SCAN_WP_MATCHING, [0, 0], &mut [], |_, _| ())
}

/// Shows `visit` each run of tracked `addresses` that is in the page tables and has every flag of
/// `required`, with those of its flags that are `wanted`. [`PAGE_IS_FILE`] takes several times as long as
/// the others, since it is not in the page tables. Call [`check_alive`] before trusting what it has not found.
pub fn scan(
    pagemap: &File,
    addresses: Range<u64>,
    required: u32,
    wanted: u32,
    visit: impl FnMut(Range<u64>, u32),
) -> io::Result<()> {
    let regions = &mut [page_region { start: 0, end: 0, categories: 0 }; 256];
    walk(pagemap, addresses, 0, [required, wanted], regions, visit)
}

fn walk(
    pagemap: &File,
    Range { mut start, end }: Range<u64>,
    action: u32,
    [required, wanted]: [u32; 2],
    regions: &mut [page_region],
    mut visit: impl FnMut(Range<u64>, u32),
) -> io::Result<()> {
    while start < end {
        let mut scan = pm_scan_arg {
            size: size_of::<pm_scan_arg>() as u64,
            flags: (PM_SCAN_CHECK_WPASYNC | action).into(),
            start,
            end,
            walk_end: 0,
            vec: if regions.is_empty() { 0 } else { regions.as_mut_ptr() as u64 },
            vec_len: regions.len() as u64,
            max_pages: 0,
            category_inverted: 0,
            category_mask: required.into(),
            // "Written" only means "not protected", which is true of a hole as well.
            category_anyof_mask: (PAGE_IS_PRESENT | PAGE_IS_SWAPPED).into(),
            return_mask: wanted.into(),
        };
        // SAFETY: the kernel writes to `scan`, and to at most `vec_len` of `regions`.
        let found = unsafe { ioctl(pagemap, PAGEMAP_SCAN, &mut scan) }?;
        regions[..found].iter().for_each(|it| visit(it.start..it.end, it.categories as u32));
        start = scan.walk_end;
    }
    Ok(())
}

/// Fails if what has been read of a process may be wrong. A dying process's pages vanish one by one,
/// but only after its pagemap begins to read as empty.
pub fn check_alive(pagemap: &File) -> io::Result<()> {
    pagemap.read_exact_at(&mut [0; 8], 0)
}
