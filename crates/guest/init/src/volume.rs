//! The volume's filesystem, which is set up so that one `fsync` costs one bucket write.
//!
//! Each flush of the device is a bucket write, and ext4 usually sends two for a commit of its
//! journal: one before the commit block and one after. An *asynchronous* commit, for all its name,
//! still waits. It sends only the second flush, and has a checksum in place of the first.

use std::ffi::CStr;
use std::fs::{self, File, Permissions};
use std::os::unix::fs::{FileExt, MetadataExt, PermissionsExt};
use std::process::Stdio;
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{bail, ensure};
use roost_types::PAGE_BYTES;
use rustix::mount::MountFlags;

use crate::protocol::{BLANK_MARK, BLANK_MARK_PAGE};
use crate::setup::mount;

const DEVICE: &str = "/dev/vdb";
/// Where a machine has its volume.
pub const MOUNT_POINT: &str = "/volume";

/// Without `metadata_csum`, one checksum covers a whole transaction, and recovery ignores one that
/// a crash has torn. With it each block has its own, and such a transaction would fail the mount.
/// The host checks every block against its hash in any case.
const FEATURES: &str = "has_journal,^metadata_csum,^metadata_csum_seed,uninit_bg";
/// The kernel allows asynchronous commits only with `data=writeback`. A file still never shows
/// another's old blocks, because with `dioread_nolock` a block reads as zeros until it is written.
const ONE_FLUSH: &CStr = c"noinit_itable,journal_async_commit,data=writeback,dioread_nolock";
const TWO_FLUSHES: &CStr = c"noinit_itable";

/// Flags in the superblock, each as a byte of the device and a bit of that byte.
const WAS_UNMOUNTED: (usize, u8) = (0x43a, 0x01);
const HAS_ERRORS: (usize, u8) = (0x43a, 0x02);
const HAS_JOURNAL: (usize, u8) = (0x45c, 0x04);
const EXTENTS: (usize, u8) = (0x460, 0x40);
const METADATA_CSUM: (usize, u8) = (0x465, 0x04);

/// Mounts the volume, if there is one, after making a filesystem on it if it is blank.
pub fn format_and_mount() -> anyhow::Result<()> {
    let Ok(device) = File::open(DEVICE) else { return Ok(()) };
    // Should the rest fail, writes must fail too, and not land on the root disk as if they were
    // safe.
    mount("tmpfs", "tmpfs", MOUNT_POINT, MountFlags::RDONLY, c"")?;
    let read = |number: u64| {
        let mut page = [0; PAGE_BYTES];
        device.read_exact_at(&mut page, number * PAGE_BYTES as u64).map(|()| page)
    };
    let is_blank = read(0)? == [0; PAGE_BYTES] && read(BLANK_MARK_PAGE)?.starts_with(BLANK_MARK);
    if is_blank {
        format()?;
    }
    // A user may have made the filesystem in another way.
    let first = read(0)?;
    let has = |(byte, bit): (usize, u8)| first[byte] & bit != 0;
    if !has(HAS_JOURNAL) && (!has(WAS_UNMOUNTED) || has(HAS_ERRORS)) {
        // Its bitmaps may be stale, so new files could be given the blocks of old ones.
        mount(DEVICE, "ext4", MOUNT_POINT, MountFlags::NOATIME | MountFlags::RDONLY, c"")?;
        bail!(
            "{MOUNT_POINT} is read-only, since it has no journal and was not unmounted; \
             unmount it, and run `e2fsck` and `tune2fs -j` on {DEVICE}"
        );
    }
    let is_suited = has(HAS_JOURNAL) && has(EXTENTS) && !has(METADATA_CSUM);
    let options = if is_suited { ONE_FLUSH } else { TWO_FLUSHES };
    mount(DEVICE, "ext4", MOUNT_POINT, MountFlags::NOATIME, options)?;
    // A crash may have come between an earlier boot's format and this step.
    if is_blank || is_suited && is_untouched(&fs::metadata(MOUNT_POINT)?) {
        fs::set_permissions(MOUNT_POINT, Permissions::from_mode(0o1777))?;
    }
    Ok(())
}

fn format() -> anyhow::Result<()> {
    let lazily = "nodiscard,lazy_itable_init=1,lazy_journal_init=1";
    // Debian has no static build of it, so it comes with its own libraries.
    let mut tools = format!("{}/e2fsprogs", crate::HOME);
    if fs::metadata(format!("{tools}/mke2fs")).is_err() {
        // An image from before format 6 has them here.
        tools = crate::HOME.into();
    }
    let mut format = crate::command(&format!("{tools}/ld.so"));
    format.args(["--library-path", &tools, &format!("{tools}/mke2fs")]);
    format.args(["-q", "-t", "ext4", "-b", "4096", "-m", "0", "-O", FEATURES, "-E", lazily]);
    // With a terminal it might ask a question, which nobody would answer.
    let status = format.arg(DEVICE).stdin(Stdio::null()).status()?;
    ensure!(status.success(), "cannot make a filesystem on the volume");
    Ok(())
}

/// Whether a filesystem's top directory is still as mke2fs makes it by default.
fn is_untouched(top: &fs::Metadata) -> bool {
    let changed = Duration::new(top.ctime().unsigned_abs(), top.ctime_nsec() as u32);
    top.created().is_ok_and(|created| created.duration_since(UNIX_EPOCH).ok() == Some(changed))
        && (top.uid(), top.mode() & 0o7777) == (0, 0o755)
}
