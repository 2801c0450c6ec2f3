//! Describing a file, and the metadata that clients keep in its extended attributes.

use std::fs::File;
use std::io;
use std::os::fd::AsRawFd;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::{Duration, UNIX_EPOCH};

use roost_types::Pairs;
use rustix::fs::{FileType, XattrFlags, fremovexattr, fsetxattr, getxattr, listxattr};

use super::links::follow;
use crate::protocol::filesystem::{Entry, Kind, spell};
use roost_init::accounts::{Accounts, User};

const ATTRIBUTE_PREFIX: &str = "user.e2b.";
/// All of a file's attributes fit in one block of its file system.
pub const MAX_ATTRIBUTE_BYTES: usize = 4096;
/// The end of the year 9999, after which RFC 3339 has no dates.
const LAST_SECOND: i64 = 253_402_300_799;

pub fn describe(user: &User, path: &Path, accounts: &Accounts) -> io::Result<Entry> {
    let own = path.symlink_metadata()?;
    let reached = if own.is_symlink() { follow(user, path) } else { path.to_owned() };
    let kind = match if own.is_symlink() { reached.metadata() } else { Ok(own.clone()) } {
        Ok(target) if target.is_dir() => Kind::Directory,
        Ok(_) => Kind::File,
        Err(_) => Kind::BrokenLink,
    };
    let target = own.is_symlink().then(|| path.canonicalize().or_else(|_| path.read_link()));
    let modified = Duration::new(own.mtime().clamp(0, LAST_SECOND) as u64, own.mtime_nsec() as u32);
    Ok(Entry {
        name: name_of(path),
        raw: path.file_name().and_then(|name| spell(name.as_ref()).1),
        kind,
        path: path.display().to_string(),
        size: own.len(),
        mode: own.mode() & 0o777,
        permissions: mode_letters(own.mode()),
        owner: accounts.user_name(own.uid()),
        group: accounts.group_name(own.gid()),
        modified_time: humantime::format_rfc3339(UNIX_EPOCH + modified).to_string(),
        is_symlink: own.is_symlink(),
        symlink_target: target.and_then(Result::ok).map(|target| target.display().to_string()),
        metadata: metadata(&reached),
    })
}

/// A file's kind and its nine permission bits, as `ls -l` writes them.
pub fn mode_letters(mode: u32) -> String {
    let letter = match FileType::from_raw_mode(mode) {
        FileType::RegularFile => '-',
        FileType::Directory => 'd',
        FileType::Symlink => 'l',
        FileType::Fifo => 'p',
        FileType::Socket => 's',
        FileType::BlockDevice => 'b',
        _ => 'c',
    };
    let allowed =
        |(bit, letter): (usize, _)| if mode & (0o400_u32 >> bit) == 0 { '-' } else { letter };
    [letter].into_iter().chain("rwxrwxrwx".char_indices().map(allowed)).collect()
}

pub fn name_of(path: &Path) -> String {
    path.file_name().unwrap_or(path.as_os_str()).display().to_string()
}

fn metadata(path: &Path) -> Pairs {
    let mut names = [0; MAX_ATTRIBUTE_BYTES];
    let length = listxattr(path, &mut names).unwrap_or(0);
    let pair = |name| {
        let name = std::str::from_utf8(name).ok()?;
        let key = name.strip_prefix(ATTRIBUTE_PREFIX)?;
        let mut value = [0; MAX_ATTRIBUTE_BYTES];
        let length = getxattr(path, name, &mut value).ok()?;
        Some((key.to_owned(), String::from_utf8_lossy(&value[..length]).into_owned()))
    };
    names[..length].split(|byte| *byte == 0).filter_map(pair).collect()
}

/// Replaces the metadata of `file`, which need not have a name.
pub fn set_metadata(file: &File, new: &Pairs) -> io::Result<()> {
    for key in metadata(format!("/proc/self/fd/{}", file.as_raw_fd()).as_ref()).keys() {
        fremovexattr(file, format!("{ATTRIBUTE_PREFIX}{key}"))?;
    }
    for (key, value) in new {
        fsetxattr(file, format!("{ATTRIBUTE_PREFIX}{key}"), value.as_bytes(), XattrFlags::empty())?;
    }
    Ok(())
}
