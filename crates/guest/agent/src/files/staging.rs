//! Replacing a file whole, or not at all.
//!
//! The new contents are written to a file that has no name, so nothing is left of them if an upload
//! breaks off, the disk fills or the machine crashes. That file then takes the old one's place.

use std::fs::{self, File};
use std::io::{self, ErrorKind, Seek};
use std::os::fd::AsRawFd;
use std::os::unix::fs::{MetadataExt, OpenOptionsExt, fchown};
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use rustix::fs::{
    AtFlags, CWD, FallocateFlags, Mode, OFlags, PROC_SUPER_MAGIC, XattrFlags, fallocate, fgetxattr,
    flistxattr, fremovexattr, fsetxattr, linkat, statfs,
};
use rustix::io::Errno;

use super::entry::MAX_ATTRIBUTE_BYTES;
use super::links::MAX_LINKS;
use super::overwrites::Overwrites;
use crate::spool::unnamed_file;

/// A file needs a name before it can be renamed over another. It has one like this for a moment.
pub const TEMPORARY_PREFIX: &str = ".roost-upload-";

type Sync = fn(&File) -> io::Result<()>;

/// The new contents of a file.
pub struct Staged {
    /// Where they are to be written.
    pub file: File,
    /// The path to replace, which is not a symbolic link, unless it is in /proc.
    target: PathBuf,
    /// The file that was there, which is open neither for reading nor for writing.
    old: Option<File>,
    /// Whether `file` can take the target's place.
    is_beside: bool,
}

impl Staged {
    /// Opens the file that is to be replaced, for writing if it can. A program that is running cannot be
    /// written, but another can take its name.
    pub fn open_old(path: &Path, flags: OFlags) -> io::Result<File> {
        let open = |access: OFlags| {
            rustix::fs::open(path, access | flags | OFlags::CLOEXEC, Mode::empty())
        };
        match open(OFlags::WRONLY) {
            Err(Errno::TXTBSY) => Ok(open(OFlags::RDONLY)?.into()),
            opened => Ok(opened?.into()),
        }
    }

    /// `old` is the file at `path`, if there is one, from [`Self::open_old`].
    pub fn new(path: &Path, old: Option<File>) -> io::Result<Self> {
        let target = follow_links(std::path::absolute(path)?, Path::to_owned)?;
        let beside = unnamed_file(directory_of(&target))
            .and_then(|file| old.iter().try_for_each(|old| inherit(&file, old)).map(|()| file));
        let must_copy = |error: &io::Error| match error.kind() {
            // Such filesystems as /proc have no files without names.
            ErrorKind::Unsupported => true,
            // The right to write a file does not bring the right to make another like it.
            ErrorKind::PermissionDenied | ErrorKind::ReadOnlyFilesystem => old.is_some(),
            _ => false,
        };
        let (file, is_beside) = match beside {
            Err(error) if must_copy(&error) => (unnamed_file(&std::env::temp_dir())?, false),
            file => (file?, true),
        };
        // A program could not be started while it was open for writing.
        let old = old.map(|old| reopen(&old, OFlags::PATH)).transpose()?;
        Ok(Self { file, target, old, is_beside })
    }

    /// Whether there was no file to replace.
    pub(super) fn is_new(&self) -> bool {
        self.old.is_none()
    }

    /// Another file with no name, on the same filesystem as its own.
    pub(super) fn another_file(&self) -> io::Result<File> {
        match self.is_beside {
            true => unnamed_file(directory_of(&self.target)),
            false => unnamed_file(&std::env::temp_dir()),
        }
    }

    /// Puts the contents in place, durably. `describe` gives a file its owner, mode and metadata.
    pub fn commit(self, describe: impl Fn(&File) -> io::Result<()>) -> io::Result<()> {
        self.commit_with(describe, File::sync_all)
    }

    /// The same, for a caller that syncs the whole disk both before and after.
    pub fn commit_between_syncs(
        self,
        describe: impl Fn(&File) -> io::Result<()>,
    ) -> io::Result<()> {
        self.commit_with(describe, |_| Ok(()))
    }

    fn commit_with(self, describe: impl Fn(&File) -> io::Result<()>, sync: Sync) -> io::Result<()> {
        // It has no name at all if it was replaced or removed meanwhile.
        let has_other_names = match &self.old {
            // A program that is running keeps its other names, as it would after `mv`.
            Some(old) => {
                old.metadata()?.nlink() > 1
                    && reopen(old, OFlags::WRONLY).err() != Some(Errno::TXTBSY)
            }
            None => false,
        };
        if self.is_beside && !has_other_names {
            describe(&self.file)?;
            // Otherwise a crash could leave the name without the contents.
            sync(&self.file)?;
            match self.take_name() {
                // The target is a mount point.
                Err(error) if error.kind() == ErrorKind::ResourceBusy => {}
                taken => return taken.and_then(|()| self.announce(sync).map_err(midway)),
            }
        }
        self.copy_in_place(describe)
    }

    fn take_name(&self) -> io::Result<()> {
        let own = path_of(&self.file);
        let link = |path: &Path| linkat(CWD, &own, CWD, path, AtFlags::SYMLINK_FOLLOW);
        match link(&self.target) {
            Err(Errno::EXIST) => {}
            linked => return Ok(linked?),
        }
        let name = format!("{TEMPORARY_PREFIX}{}", self.file.metadata()?.ino());
        let temporary = self.target.with_file_name(name);
        link(&temporary)?;
        fs::rename(&temporary, &self.target).inspect_err(|_| drop(fs::remove_file(&temporary)))
    }

    /// Makes the name durable, and has whoever watches it see what a plain write would show.
    fn announce(&self, sync: Sync) -> io::Result<()> {
        let own = self.file.metadata()?;
        let flags = (OFlags::NOFOLLOW | OFlags::NONBLOCK | OFlags::NOCTTY).bits().cast_signed();
        // Another program may have replaced or removed the file already.
        if let Ok(named) = File::options().write(true).custom_flags(flags).open(&self.target)
            && named.metadata()?.ino() == own.ino()
        {
            named.set_permissions(own.permissions())?;
            named.set_modified(SystemTime::now())?;
        }
        sync(&File::open(directory_of(&self.target))?)
    }

    /// For a file that must keep its inode. Only a crash during this copy can tear it.
    fn copy_in_place(mut self, describe: impl Fn(&File) -> io::Result<()>) -> io::Result<()> {
        let mut old = match &self.old {
            Some(old) => reopen(old, OFlags::WRONLY)?,
            None => File::create_new(&self.target)?,
        };
        let length = self.file.metadata()?.len();
        let overwrites = Overwrites::of(&old)?;
        let turn = overwrites.begin()?;
        // If there is no room, that must show before the first byte is overwritten.
        if let Err(full @ (Errno::NOSPC | Errno::DQUOT)) =
            fallocate(&old, FallocateFlags::KEEP_SIZE, 0, length)
        {
            // This gives back the room that was found.
            old.set_len(old.metadata()?.len())?;
            return Err(full.into());
        }
        describe(&old)?;
        self.file.rewind()?;
        match io::copy(&mut self.file, &mut old) {
            // A file in /proc or /sys refuses a value that it does not take.
            Err(error) if old.stream_position().is_ok_and(|it| it == 0) => return Err(error),
            copied => copied.and_then(|_| old.set_len(length)).map_err(midway)?,
        }
        drop(turn);
        match old.sync_all() {
            // Such filesystems as /proc have nothing to sync, and the write has taken effect.
            Err(error) if Errno::from_io_error(&error) == Some(Errno::INVAL) => Ok(()),
            synced => synced.map_err(midway),
        }
    }
}

/// The error of a file that has begun to change. Its own kind might pass for a refusal.
fn midway(error: io::Error) -> io::Error {
    io::Error::other(format!("it may have been changed: {error}"))
}

fn path_of(file: &File) -> PathBuf {
    format!("/proc/self/fd/{}", file.as_raw_fd()).into()
}

fn reopen(file: &File, flags: OFlags) -> rustix::io::Result<File> {
    Ok(rustix::fs::open(path_of(file), flags | OFlags::CLOEXEC, Mode::empty())?.into())
}

fn directory_of(path: &Path) -> &Path {
    path.parent().unwrap_or(path)
}

/// Where `path` leads, even if nothing is there. `reach` gives a path by which to look at a directory.
pub(super) fn follow_links(
    mut path: PathBuf,
    reach: impl Fn(&Path) -> PathBuf,
) -> io::Result<PathBuf> {
    for _ in 0..=MAX_LINKS {
        match path.read_link() {
            // A link such as /proc/self/fd/1 leads to an open file, and not to the path that it shows.
            Ok(_) if statfs(reach(directory_of(&path)))?.f_type == PROC_SUPER_MAGIC => {
                return Ok(path);
            }
            Ok(target) => path = directory_of(&path).join(target),
            Err(_) => return Ok(path),
        }
    }
    Err(Errno::LOOP.into())
}

/// Gives `new` the owner, the mode and the extended attributes of `old`, among which is its access list.
fn inherit(new: &File, old: &File) -> io::Result<()> {
    let metadata = old.metadata()?;
    fchown(new, Some(metadata.uid()), Some(metadata.gid()))?;
    // The directory may have given it a list.
    let _ = fremovexattr(new, "system.posix_acl_access");
    let (mut names, mut value) = ([0; MAX_ATTRIBUTE_BYTES], [0; MAX_ATTRIBUTE_BYTES]);
    let length = flistxattr(old, &mut names).unwrap_or(0);
    for name in names[..length].split(|byte| *byte == 0).filter(|name| !name.is_empty()) {
        let length = fgetxattr(old, name, &mut value)?;
        fsetxattr(new, name, &value[..length], XattrFlags::empty())?;
    }
    new.set_permissions(metadata.permissions())
}
