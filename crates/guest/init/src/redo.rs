//! Finishes an upload that a crash has cut short while it was overwriting a file in place.
//!
//! Before the first byte is overwritten, the agent leaves a *record* at the top of that file's disk: a file
//! with all the new contents, and an attribute that names the old one's inode. Only root can set such an
//! attribute. The record is removed before the upload is answered, and init carries out any that it finds.

use std::fs::{self, File, Permissions};
use std::io::{self, ErrorKind, Seek};
use std::os::fd::{AsRawFd, FromRawFd};
use std::os::unix::fs::{FileExt, MetadataExt, PermissionsExt, fchown};
use std::path::{Path, PathBuf};

use rustix::fs::{
    AtFlags, CWD, Mode, OFlags, XattrFlags, flistxattr, fremovexattr, fsetxattr, lgetxattr, linkat,
};
use rustix::io::Errno;
use serde::{Deserialize, Serialize};

use crate::{report, setup, volume};

/// How many records a disk can have. They have fixed names, since a large directory is slow to list.
pub const MAX_RECORDS: usize = 8;
const ATTRIBUTE: &str = "trusted.roost.redo";
/// ext4 keeps all of a file's attributes in one block.
const MAX_ATTRIBUTE_BYTES: usize = 4096;
/// Where ext4's superblock counts its mounts.
const MOUNT_COUNT_AT: u64 = 0x434;
const DISKS: [Disk; 2] = [
    Disk { top: "/", device: setup::ROOT_DEVICE },
    Disk { top: volume::MOUNT_POINT, device: volume::DEVICE },
];

struct Disk {
    top: &'static str,
    device: &'static str,
}

impl Disk {
    fn places(&self) -> impl Iterator<Item = PathBuf> + use<> {
        let top = Path::new(self.top);
        (0..MAX_RECORDS).map(|number| top.join(format!(".roost-upload-redo-{number}")))
    }

    fn holds(&self, file: &fs::Metadata) -> bool {
        fs::metadata(self.device).is_ok_and(|it| it.rdev() == file.dev())
            && fs::metadata(self.top).is_ok_and(|it| it.dev() == file.dev())
    }

    /// How often it has been mounted, if it is a volume. Only that can go to a machine whose init knows
    /// nothing of records, where the file may be written again.
    fn mounts(&self) -> io::Result<u16> {
        let mut count = [0; 2];
        if self.device == volume::DEVICE {
            File::open(self.device)?.read_exact_at(&mut count, MOUNT_COUNT_AT)?;
        }
        Ok(u16::from_le_bytes(count))
    }
}

#[derive(Serialize, Deserialize)]
struct Intent {
    target: Handle,
    mounts: u16,
}

impl Intent {
    fn save(&self, contents: &File) -> io::Result<()> {
        fsetxattr(contents, ATTRIBUTE, &serde_json::to_vec(self)?, XattrFlags::empty())?;
        contents.sync_all()
    }
}

/// An overwrite that will be finished after a crash.
pub struct Record(PathBuf);

impl Record {
    /// Records that `target` is to hold `contents`, which has no name. There is no record for a file that is
    /// on neither the root disk nor the volume.
    pub fn leave(contents: &mut File, target: &File) -> io::Result<Option<Self>> {
        let metadata = target.metadata()?;
        let Some(disk) = DISKS.iter().find(|it| it.holds(&metadata)) else { return Ok(None) };
        // Contents that could not be renamed over a mount point have had a name, and can never have another.
        if !is_on_mount_of(contents, disk.top)? || !is_on_mount_of(target, disk.top)? {
            let flags = OFlags::TMPFILE | OFlags::RDWR | OFlags::CLOEXEC;
            let copy = rustix::fs::open(disk.top, flags, Mode::empty())?.into();
            overwrite(&copy, contents)?;
            *contents = copy;
        }
        make_private(contents)?;
        Intent { target: Handle::of(target)?, mounts: disk.mounts()? }.save(contents)?;
        let own = format!("/proc/self/fd/{}", contents.as_raw_fd());
        for place in disk.places() {
            match linkat(CWD, &own, CWD, &place, AtFlags::SYMLINK_FOLLOW) {
                Err(Errno::EXIST) => continue,
                linked => linked?,
            }
            sync_directory_of(&place).inspect_err(|_| drop(fs::remove_file(&place)))?;
            return Ok(Some(Self(place)));
        }
        Err(io::Error::other(format!("{} has too many files named .roost-upload-redo-*", disk.top)))
    }

    /// Until this has returned, a crash may undo later writes to the file.
    pub fn remove(self) -> io::Result<()> {
        match fs::remove_file(&self.0) {
            Err(error) if error.kind() != ErrorKind::NotFound => Err(error),
            _ => sync_directory_of(&self.0),
        }
    }
}

/// A link cannot be made from one mount to another, though both be of one disk.
fn is_on_mount_of(file: &File, path: &str) -> io::Result<bool> {
    let mount = |file: &File| {
        let wanted = rustix::fs::StatxFlags::MNT_ID;
        rustix::fs::statx(file, "", AtFlags::EMPTY_PATH, wanted).map(|it| it.stx_mnt_id)
    };
    Ok(mount(file)? == mount(&File::open(path)?)?)
}

/// The file may have been given the owner and the attributes of the one that it was to replace.
fn make_private(file: &File) -> io::Result<()> {
    let mut names = [0; MAX_ATTRIBUTE_BYTES];
    let length = flistxattr(file, &mut names).unwrap_or(0);
    for name in names[..length].split(|byte| *byte == 0) {
        let _ = fremovexattr(file, name);
    }
    fchown(file, Some(0), Some(0))?;
    file.set_permissions(Permissions::from_mode(0o600))
}

fn sync_directory_of(path: &Path) -> io::Result<()> {
    File::open(path.parent().unwrap_or(path))?.sync_all()
}

/// Makes `target`, which has just been opened, hold `contents`.
pub fn overwrite(mut target: &File, mut contents: &File) -> io::Result<()> {
    contents.rewind()?;
    let length = io::copy(&mut contents, &mut target)?;
    target.set_len(length)
}

/// The work that a crash, or an agent that has died, has left. No agent may run while it is done.
pub(crate) fn unfinished() -> Vec<impl FnOnce()> {
    let places = DISKS.iter().flat_map(|disk| disk.places().map(move |place| (disk, place)));
    let work = places.filter_map(|(disk, place)| {
        let mut json = [0; MAX_ATTRIBUTE_BYTES];
        let length = lgetxattr(&place, ATTRIBUTE, &mut json).ok()?;
        let intent = serde_json::from_slice(&json[..length]).ok()?;
        Some(move || {
            // A record that stayed might undo later writes.
            if let Err(error) = finish(disk, &place, intent).and(Record(place).remove()) {
                report(format_args!("roost-init: cannot finish an upload: {error}"));
            }
        })
    });
    work.collect()
}

fn finish(disk: &Disk, place: &Path, Intent { mut target, mounts }: Intent) -> io::Result<()> {
    let (contents, now) = (File::open(place)?, disk.mounts()?);
    if now.wrapping_sub(mounts) > 1 {
        return Err(io::Error::other("another machine has had the volume since"));
    }
    let file = target.open(&contents)?;
    // This boot may be cut short too.
    Intent { target, mounts: now }.save(&contents)?;
    overwrite(&file, &contents)?;
    file.sync_all()
}

/// The kernel's `file_handle`, which finds an inode under whatever names it has, and never a later one.
#[derive(Serialize, Deserialize)]
#[repr(C)]
struct Handle {
    length: u32,
    kind: i32,
    bytes: [u8; Handle::BYTES],
}

#[allow(unsafe_code)]
impl Handle {
    /// ext4's has an inode's number and its generation.
    const BYTES: usize = 8;

    fn of(file: &File) -> io::Result<Self> {
        let mut this = Self { length: Self::BYTES as u32, kind: 0, bytes: [0; Self::BYTES] };
        let (fd, handle, mut mount) = (file.as_raw_fd(), (&raw mut this).cast(), 0);
        // SAFETY: the handle has the kernel's layout, and room for as many bytes as it says.
        match unsafe {
            libc::name_to_handle_at(fd, c"".as_ptr(), handle, &raw mut mount, libc::AT_EMPTY_PATH)
        } {
            0 => Ok(this),
            _ => Err(io::Error::last_os_error()),
        }
    }

    /// Opens it for writing. `neighbour` is any file on its disk.
    fn open(&mut self, neighbour: &File) -> io::Result<File> {
        self.length = self.length.min(Self::BYTES as u32);
        let (handle, flags) = (std::ptr::from_mut(self).cast(), libc::O_WRONLY | libc::O_CLOEXEC);
        // SAFETY: the handle is as above, and nothing else owns the new descriptor.
        unsafe {
            match libc::open_by_handle_at(neighbour.as_raw_fd(), handle, flags) {
                -1 => Err(io::Error::last_os_error()),
                fd => Ok(File::from_raw_fd(fd)),
            }
        }
    }
}
