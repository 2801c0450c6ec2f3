//! The volume's filesystem, which is set up so that one `fsync` costs one bucket write.
//!
//! Each flush of the device is a bucket write, and ext4 usually sends two for a commit of its
//! journal: one before the commit block and one after. An *asynchronous* commit, for all its name,
//! still waits. It sends only the second flush, and has a checksum in place of the first.

use std::ffi::CStr;
use std::fs::{self, File, Permissions};
use std::os::unix::fs::{FileExt, PermissionsExt};

use anyhow::ensure;
use roost_types::PAGE_BYTES;
use rustix::mount::MountFlags;

use crate::setup::mount;

const DEVICE: &str = "/dev/vdb";
pub const MOUNT_POINT: &str = "/volume";

/// Without `metadata_csum`, one checksum covers a whole transaction, and recovery ignores one that
/// a crash has torn. With it each block has its own, and such a transaction would fail the mount.
/// The host checks every block against its hash in any case.
const FEATURES: &str = "^metadata_csum,^metadata_csum_seed,uninit_bg";
/// The kernel allows asynchronous commits only with `data=writeback`. A file still never shows
/// another's old blocks, because with `dioread_nolock` a block reads as zeros until it is written.
const ONE_FLUSH: &CStr = c"noinit_itable,journal_async_commit,data=writeback,dioread_nolock";
const TWO_FLUSHES: &CStr = c"noinit_itable";

/// Features in the superblock, each as a byte of the device and a bit of that byte.
const HAS_JOURNAL: (usize, u8) = (0x45c, 0x04);
const EXTENTS: (usize, u8) = (0x460, 0x40);
const METADATA_CSUM: (usize, u8) = (0x465, 0x04);

/// Mounts the volume, if there is one, after making a filesystem on it if it is blank.
pub fn format_and_mount() -> anyhow::Result<()> {
    let Ok(device) = File::open(DEVICE) else { return Ok(()) };
    // Should the rest fail, writes must fail too, and not land on the root disk as if they were
    // safe.
    mount("tmpfs", "tmpfs", MOUNT_POINT, MountFlags::RDONLY, c"")?;
    // The superblock is here, and is the last thing that mke2fs writes.
    let mut first = [0; PAGE_BYTES];
    device.read_exact_at(&mut first, 0)?;
    if first == [0; PAGE_BYTES] {
        let lazily = "nodiscard,lazy_itable_init=1,lazy_journal_init=1";
        let mut format = crate::own_program("mke2fs");
        format.args(["-q", "-t", "ext4", "-b", "4096", "-m", "0", "-O", FEATURES, "-E", lazily]);
        ensure!(format.arg(DEVICE).status()?.success(), "cannot make a filesystem on the volume");
        device.read_exact_at(&mut first, 0)?;
    }
    // A tiny volume has no journal, and a user may have made the filesystem in another way.
    let has = |(byte, bit): (usize, u8)| first[byte] & bit != 0;
    let is_suited = has(HAS_JOURNAL) && has(EXTENTS) && !has(METADATA_CSUM);
    let options = if is_suited { ONE_FLUSH } else { TWO_FLUSHES };
    mount(DEVICE, "ext4", MOUNT_POINT, MountFlags::NOATIME, options)?;
    Ok(fs::set_permissions(MOUNT_POINT, Permissions::from_mode(0o1777))?)
}
