//! Reading and writing many small things in one call, for `roost cp`. A call for each would cost several
//! times what the file does, and two syncs.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, ErrorKind, Read, Write};
use std::os::unix::fs::{MetadataExt, OpenOptionsExt, lchown, symlink};
use std::path::Path;

use roost_init::accounts::User;
use roost_types::Pairs;

use super::links::follow;
use super::staging::TEMPORARY_PREFIX;
use super::transfer::{describe, open_to_read, set_owner_and_mode, stage};
use super::{at, check_not_in_missing_volume, make_directories, set_directory_mode};
use crate::protocol::filesystem::{Batch, Contents, Item, Paths};
use crate::protocol::{Blob, Code, Empty, RpcError};
use crate::tuning::FEW_NAMES;

/// Makes each item, durably. A file that is there already is replaced as [`stage`] says, and only once its new
/// contents are on the disk.
pub fn write(user: &User, Batch { items }: Batch) -> Result<Empty, RpcError> {
    check_count(items.len())?;
    let (mut disks, mut replacements, mut last_parent) = (BTreeMap::new(), Vec::new(), None);
    for Item { path, mode, contents } in items {
        let path = user.resolve(path.as_path());
        let parent = path.parent().unwrap_or(&path);
        if last_parent.as_deref() != Some(parent) {
            make_directories(user, parent)?;
            check_not_in_missing_volume(&path)?;
            let directory = File::open(follow(user, parent)).map_err(at(parent))?;
            disks.insert(directory.metadata().map_err(at(parent))?.dev(), directory);
            last_parent = Some(parent.to_owned());
        }
        match contents {
            Contents::File(Blob(bytes)) => match create(user, &path, mode, &bytes) {
                Err(error) if error.kind() == ErrorKind::AlreadyExists => {
                    let mut staged = stage(user, &path, Some(mode))?;
                    staged.file.write_all(&bytes).map_err(at(&path))?;
                    // A link may have led to another disk.
                    let file = staged.file.try_clone().map_err(at(&path))?;
                    disks.entry(file.metadata().map_err(at(&path))?.dev()).or_insert(file);
                    replacements.push((staged, path, mode));
                }
                created => created.map_err(at(&path))?,
            },
            Contents::Link(target) => link(user, &path, target.as_path()).map_err(at(&path))?,
            Contents::Directory(_) if follow(user, &path).is_dir() => {}
            Contents::Directory(_) => {
                make_directories(user, &path)?;
                set_directory_mode(&path, mode)?;
            }
            _ => return Err(Code::InvalidArgument.because("a batch cannot make that")),
        }
    }
    let sync = || {
        disks.values().try_for_each(rustix::fs::syncfs).map_err(|it| RpcError::of("the disk", it))
    };
    if !replacements.is_empty() {
        sync()?;
    }
    for (staged, path, mode) in replacements {
        let owner = staged.is_new().then_some(user);
        let describe = |file: &File| describe(file, owner, Some(mode), &Pairs::new());
        staged.commit_between_syncs(describe).map_err(at(&path))?;
    }
    sync().map(|()| Empty {})
}

fn check_count(count: usize) -> Result<(), RpcError> {
    let too_many =
        || Code::InvalidArgument.because(format!("a batch may have {} items", Batch::MAX_ITEMS));
    (count <= Batch::MAX_ITEMS).then_some(()).ok_or_else(too_many)
}

fn create(user: &User, path: &Path, mode: u32, bytes: &[u8]) -> io::Result<()> {
    let mut file = File::options().write(true).create_new(true).mode(mode & 0o777).open(path)?;
    let written =
        set_owner_and_mode(&file, Some(user), Some(mode)).and_then(|()| file.write_all(bytes));
    written.inspect_err(|_| drop(fs::remove_file(path)))
}

fn link(user: &User, path: &Path, target: &Path) -> io::Result<()> {
    replace_with_link(path, target)?;
    lchown(path, Some(user.uid), Some(user.gid))
}

/// Makes `path` a link to `target`, in place of anything there but a directory.
pub fn replace_with_link(path: &Path, target: &Path) -> io::Result<()> {
    match symlink(target, path) {
        Err(error) if error.kind() == ErrorKind::AlreadyExists => {}
        made => return made,
    }
    let name = format!("{TEMPORARY_PREFIX}link-{}", rustix::thread::gettid().as_raw_pid());
    let temporary = path.with_file_name(name);
    symlink(target, &temporary)?;
    fs::rename(&temporary, path).inspect_err(|_| drop(fs::remove_file(&temporary)))
}

/// Reads the first of `paths`, and as many of the others as fit in a batch.
pub fn read(user: &User, Paths { paths }: Paths) -> Result<Batch, RpcError> {
    check_count(paths.len())?;
    let (mut items, mut bytes) = (Vec::new(), 0);
    for path in paths {
        let (mode, contents) = read_one(&user.resolve(path.as_path()))?;
        let item = Item { path, mode, contents };
        bytes += item.bytes();
        items.push(item);
        if bytes >= Batch::FULL_BYTES {
            break;
        }
    }
    Ok(Batch { items })
}

fn read_one(path: &Path) -> Result<(u32, Contents), RpcError> {
    let metadata = path.symlink_metadata().map_err(at(path))?;
    let contents = if metadata.is_symlink() {
        Contents::Link(Blob::of_path(path.read_link().map_err(at(path))?))
    } else if metadata.is_dir() {
        let entries = fs::read_dir(path).map_err(at(path))?.take(FEW_NAMES + 1);
        let names: io::Result<Vec<_>> =
            entries.map(|it| Ok(Blob::of_path(it?.file_name()))).collect();
        let names = names.map_err(at(path))?;
        if names.len() > FEW_NAMES { Contents::LargeDirectory } else { Contents::Directory(names) }
    } else if !metadata.is_file() {
        Contents::Special
    } else if metadata.len() > Batch::MAX_FILE_BYTES {
        Contents::LargeFile
    } else {
        let mut bytes = Vec::with_capacity(metadata.len() as usize + 1);
        let count = open_to_read(path)?.take(Batch::MAX_FILE_BYTES + 1).read_to_end(&mut bytes);
        let has_grown = count.map_err(at(path))? as u64 > Batch::MAX_FILE_BYTES;
        if has_grown { Contents::LargeFile } else { Contents::File(Blob(bytes)) }
    };
    Ok((metadata.mode() & 0o777, contents))
}
