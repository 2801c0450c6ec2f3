//! What the guest's mounts forbid: removing one, and writing where a volume is missing.

use std::ffi::OsString;
use std::os::unix::ffi::OsStringExt;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::{fs, io};

use roost_init::VOLUME_MOUNT_POINT;

use crate::protocol::{Code, RpcError};

/// The absolute path of `path` itself, with no link among the directories that lead to it.
fn locate(path: &Path) -> io::Result<PathBuf> {
    match path.parent().zip(path.file_name()) {
        Some((parent, name)) => Ok(parent.canonicalize()?.join(name)),
        None => path.canonicalize(),
    }
}

/// Refuses a directory that is a mount point or holds one. Its removal would erase what is mounted
/// there, and only then fail.
pub fn check_removable(directory: &Path) -> Result<(), RpcError> {
    let table = "/proc/self/mountinfo";
    let table = fs::read(table).map_err(|error| RpcError::own(table, error))?;
    let directory = locate(directory).map_err(super::at(directory))?;
    let Some(mount) = mount_points(&table).find(|it| it.starts_with(&directory)) else {
        return Ok(());
    };
    let (directory, mount) = (directory.display(), mount.display());
    let why = format!("{directory} cannot be deleted, since {mount} is a mount point");
    Err(Code::InvalidArgument.because(why))
}

/// The fifth field of each line, in which a backslash and three octal digits stand for a byte.
fn mount_points(table: &[u8]) -> impl Iterator<Item = PathBuf> {
    let lines = table.split(|byte| *byte == b'\n');
    lines.filter_map(|line| line.split(|byte| *byte == b' ').nth(4)).map(|field| {
        let mut parts = field.split(|byte| *byte == b'\\');
        let mut path = parts.next().unwrap_or_default().to_vec();
        for (digits, rest) in parts.filter_map(|it| it.split_at_checked(3)) {
            path.push(digits.iter().fold(0, |byte: u8, digit| byte << 3 | digit & 7));
            path.extend(rest);
        }
        OsString::from_vec(path).into()
    })
}

/// Refuses to make `path` under `/volume` while that is on the root disk. Its client would take the
/// answer to mean that it is durable.
pub fn check_not_in_missing_volume(path: &Path) -> Result<(), RpcError> {
    check_not_in_unmounted(VOLUME_MOUNT_POINT.as_ref(), path)
}

fn check_not_in_unmounted(volume: &Path, path: &Path) -> Result<(), RpcError> {
    let disk_of = |path: &Path| path.metadata().map(|it| it.dev()).ok();
    let around = volume.parent().and_then(disk_of);
    let is_stray = |path: PathBuf| {
        path.starts_with(volume) && path.ancestors().skip(1).find_map(disk_of) == around
    };
    if disk_of(volume).is_some_and(|it| Some(it) != around) || !locate(path).is_ok_and(is_stray) {
        return Ok(());
    }
    let (path, volume) = (path.display(), volume.display());
    let why = format!(
        "the machine has no volume at {volume}, so {path} would not survive a crash; \
         use another path, or a machine with a volume"
    );
    Err(Code::FailedPrecondition.because(why))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_mount_point_is_found_by_any_path_and_with_any_name() {
        let table = b"1 0 8:1 / / rw - ext4 /dev/a rw\n2 1 0:5 / /a\\040b\\134 rw - tmpfs x rw\n";
        assert!(mount_points(table).eq(["/", "/a b\\"].map(PathBuf::from)));
        let home = tempfile::tempdir().unwrap();
        std::os::unix::fs::symlink("/", home.path().join("top")).unwrap();
        for path in ["/", "/proc", "/proc/sys/..", "top/proc"] {
            let refusal = check_removable(&home.path().join(path)).unwrap_err();
            assert_eq!(refusal.code, Code::InvalidArgument, "{path}");
        }
        check_removable(home.path()).unwrap();
    }

    #[test]
    fn nothing_is_made_where_a_volume_is_missing_by_whatever_path() {
        let home = tempfile::tempdir().unwrap();
        let home = home.path().canonicalize().unwrap();
        let is_refused =
            |path| check_not_in_unmounted(&home.join("volume"), &home.join(path)).is_err();
        assert!(is_refused("volume"));
        fs::create_dir_all(home.join("volume/old")).unwrap();
        std::os::unix::fs::symlink("volume/old", home.join("link")).unwrap();
        assert!(["volume/new", "volume/old/new", "link/new"].into_iter().all(is_refused));
        assert!(!["volumes", "volume/../new", "link"].into_iter().any(is_refused));
        check_not_in_unmounted("/proc".as_ref(), "/proc/new".as_ref()).unwrap();
    }
}
