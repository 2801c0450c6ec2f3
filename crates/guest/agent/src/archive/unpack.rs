//! Makes the files of a tar file.

use std::collections::BTreeMap;
use std::ffi::OsStr;
use std::fs::{self, File, Permissions};
use std::io::{self, BufWriter, Read, Write};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{PermissionsExt, lchown, symlink};
use std::path::{Component, Path, PathBuf};

use anyhow::{Context, bail, ensure};
use rustix::fs::{
    AtFlags, CWD, FileType, Mode, Timespec, Timestamps, XattrFlags, lsetxattr, makedev, mknodat,
    utimensat,
};
use rustix::io::Errno;
use tar::EntryType;

use super::members::{self, Member, Members};
use super::{ATTRIBUTE_KEY, BUFFER_BYTES, MAX_ATTRIBUTE_BYTES};

/// Links are followed, so only a process whose root directory is `root` may unpack a stranger's archive.
pub(super) fn unpack(archive: impl Read, root: &Path, keeps_dates: bool) -> anyhow::Result<()> {
    let (mut archive, mut directories) = (Members::new(archive), BTreeMap::new());
    let failure = |path: &Path| format!("cannot unpack {}", path.display());
    while let Some(mut member) = archive.advance()? {
        // The oldest format has no type for a directory.
        if member.header.as_old().linkflag == [0] && member.path.ends_with(b"/") {
            member.header.set_entry_type(EntryType::Directory);
        }
        let path = under(root, &member.path);
        directories.remove(&path);
        make(&member, &path, root, &mut archive).with_context(|| failure(&path))?;
        match member.header.entry_type() {
            EntryType::Link => {}
            // What is put in it would change its date, and inherit its access list.
            EntryType::Directory => drop(directories.insert(path, member)),
            _ => describe(&member, &path, keeps_dates).with_context(|| failure(&path))?,
        }
    }
    directories.iter().try_for_each(|(path, member)| {
        describe(member, path, keeps_dates).with_context(|| failure(path))
    })
}

fn under(root: &Path, name: &[u8]) -> PathBuf {
    let parts = Path::new(OsStr::from_bytes(name)).components();
    root.components().chain(parts.filter(|part| *part != Component::RootDir)).collect()
}

/// Makes the file at `path`, in place of any that an earlier member made.
fn make(member: &Member, path: &Path, root: &Path, data: &mut impl Read) -> anyhow::Result<()> {
    let Member { header, target, records, .. } = member;
    let kind = header.entry_type();
    let is_sparse = records.keys().any(|key| key.starts_with(b"GNU.sparse."));
    ensure!(!is_sparse && !kind.is_gnu_sparse(), "make the tar file without --sparse");
    match fs::symlink_metadata(path) {
        Ok(earlier) if earlier.is_dir() && kind.is_dir() => return Ok(()),
        Ok(earlier) if earlier.is_dir() => fs::remove_dir(path)?,
        Ok(_) => fs::remove_file(path)?,
        Err(_) => fs::create_dir_all(path.parent().unwrap_or(root))?,
    }
    let node = |kind, device| mknodat(CWD, path, kind, Mode::empty(), device);
    let device = || -> io::Result<_> {
        Ok(makedev(header.device_major()?.unwrap_or(0), header.device_minor()?.unwrap_or(0)))
    };
    match kind {
        EntryType::Regular | EntryType::Continuous => {
            let mut file = BufWriter::with_capacity(BUFFER_BYTES, File::create_new(path)?);
            io::copy(data, &mut file)?;
            file.flush()?;
        }
        EntryType::Directory => fs::create_dir(path)?,
        EntryType::Symlink => symlink(OsStr::from_bytes(target), path)?,
        EntryType::Link => fs::hard_link(under(root, target), path)?,
        EntryType::Char => node(FileType::CharacterDevice, device()?)?,
        EntryType::Block => node(FileType::BlockDevice, device()?)?,
        EntryType::Fifo => node(FileType::Fifo, 0)?,
        other => bail!("it is of the unknown type {:?}", char::from(other.as_byte())),
    }
    Ok(())
}

/// Gives a file its owner first, since that clears its set-id bits and its capabilities.
fn describe(member: &Member, path: &Path, keeps_date: bool) -> anyhow::Result<()> {
    let Member { header, records, .. } = member;
    let (uid, gid) = members::owner(header, records)?;
    let id = |id: u64| u32::try_from(id).map(Some).context("its owner is too large a number");
    lchown(path, id(uid)?, id(gid)?)?;
    if !header.entry_type().is_symlink() {
        fs::set_permissions(path, Permissions::from_mode(header.mode()? & 0o7777))?;
    }
    for (key, value) in records {
        let Some(name) = key.strip_prefix(ATTRIBUTE_KEY) else { continue };
        match lsetxattr(path, name, value, XattrFlags::empty()) {
            // Linux has no attribute of that kind, such as those of macOS.
            Ok(()) | Err(Errno::OPNOTSUPP) => {}
            // A filesystem from before format 7 has one block for all of a file's attributes.
            Err(Errno::NOSPC) if name.starts_with(b"user.") && has_room(path) => {
                let (name, file) =
                    (String::from_utf8_lossy(name), path.file_name().unwrap_or_default());
                eprintln!(
                    "warning: {} is copied without {name}, which is too large",
                    file.display()
                );
            }
            Err(error) => bail!("its attribute {}: {error}", String::from_utf8_lossy(name)),
        }
    }
    if keeps_date {
        let seconds = members::mtime(header, records).unwrap_or(0);
        let time = Timespec { tv_sec: seconds as i64, tv_nsec: 0 };
        let times = Timestamps { last_access: time, last_modification: time };
        utimensat(CWD, path, &times, AtFlags::SYMLINK_NOFOLLOW)?;
    }
    Ok(())
}

/// Whether the filesystem of `path` has the blocks and the inode that the largest attribute takes.
fn has_room(path: &Path) -> bool {
    rustix::fs::statvfs(path)
        .is_ok_and(|it| it.f_ffree > 0 && it.f_bavail * it.f_frsize > MAX_ATTRIBUTE_BYTES as u64)
}
