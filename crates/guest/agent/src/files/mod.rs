//! Files. As in E2B, a user decides where relative paths start and who owns what is made, and not
//! what is allowed: whoever may call the agent may call it as root.

pub mod attempts;
pub mod batches;
pub mod copies;
pub mod entry;
mod form;
pub mod links;
mod mounts;
pub mod overwrites;
mod packed;
mod removal;
pub mod staging;
#[cfg(test)]
mod tests;
pub mod transfer;
mod unread;
pub mod watch;

use std::ffi::OsStr;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::rc::Rc;
use std::{fs, io};

use parking_lot::{Mutex, MutexGuard};
use tokio::sync::Semaphore;

use self::entry::describe;
use self::links::follow;
use self::mounts::check_not_in_missing_volume;
use self::packed::Packed;
pub use self::removal::remove;
use crate::protocol::filesystem::{At, Entry, Found, Kind, Move, exactly, names_directory};
use crate::protocol::{Code, RpcError};
use crate::spool::Room;
use crate::tuning::{FEW_NAMES, MAX_FILE_THREADS, MAX_LISTED};
use roost_init::accounts::{Accounts, User};

/// Does `work` on another thread. A disk may wait for the bucket, and commands should not.
pub async fn in_thread_pool<T: Send + 'static>(
    work: impl FnOnce() -> Result<T, RpcError> + Send + 'static,
) -> Result<T, RpcError> {
    static THREADS: Semaphore = Semaphore::const_new(MAX_FILE_THREADS);
    let thread = THREADS.acquire().await;
    let work = move || {
        let _thread = thread;
        work()
    };
    tokio::task::spawn_blocking(work).await.map_err(|error| Code::Internal.because(error))?
}

fn at<E: Into<io::Error>>(path: &Path) -> impl Fn(E) -> RpcError {
    move |error| RpcError::of(path.display(), error)
}

fn found(user: &User, path: &Path) -> Result<Found, RpcError> {
    Ok(Found { entry: describe(user, path, &Accounts::read()).map_err(at(path))? })
}

pub fn stat(user: &User, At { path, raw, .. }: At) -> Result<Found, RpcError> {
    let path = user.resolve(exactly(&path, &raw));
    // To a client that asks whether it exists, a path through a file is just not there.
    if path.ancestors().skip(1).any(|it| follow(user, it).is_file()) {
        return Err(at(&path)(io::ErrorKind::NotFound));
    }
    found(user, &path)
}

pub fn make_directory(user: &User, At { path, raw, mode, .. }: At) -> Result<Found, RpcError> {
    let path = user.resolve(exactly(&path, &raw));
    if follow(user, &path).is_dir() {
        return Err(at(&path)(io::ErrorKind::AlreadyExists));
    }
    make_directories(user, &path)?;
    mode.map_or(Ok(()), |mode| set_directory_mode(&path, mode))?;
    found(user, &path)
}

/// It keeps the set-group-id bit that its parent may have given it.
fn set_directory_mode(path: &Path, mode: u32) -> Result<(), RpcError> {
    let inherited = path.metadata().map_err(at(path))?.permissions().mode() & 0o2000;
    fs::set_permissions(path, fs::Permissions::from_mode(inherited | mode & 0o1777))
        .map_err(at(path))
}

/// Makes `path` and its parents, where they are missing, for `user`.
fn make_directories(user: &User, path: &Path) -> Result<(), RpcError> {
    let missing: Vec<_> =
        path.ancestors().take_while(|path| !follow(user, path).is_dir()).collect();
    for path in missing.into_iter().rev() {
        check_not_in_missing_volume(path)?;
        match fs::create_dir(path) {
            Ok(()) => std::os::unix::fs::chown(path, Some(user.uid), Some(user.gid)),
            Err(_) if path.is_dir() => Ok(()),
            // It may be a link that leads nowhere. To the SDKs, `already_exists` means a directory.
            Err(_) if path.symlink_metadata().is_ok() => Err(io::ErrorKind::NotADirectory.into()),
            Err(error) => Err(error),
        }
        .map_err(at(path))?;
    }
    Ok(())
}

/// Resolves `path`, unless it is spelt as only a directory can be. A second file that was put "into" it would
/// replace the first.
fn place_for_file(user: &User, path: &Path) -> Result<PathBuf, RpcError> {
    if names_directory(path) {
        let why = format!("{} must name a file, and not a directory", path.display());
        return Err(Code::InvalidArgument.because(why));
    }
    Ok(user.resolve(path))
}

pub fn rename(user: &User, Move { source, destination }: Move) -> Result<Found, RpcError> {
    let source = user.resolve(&source);
    let destination = match source.symlink_metadata().map_err(at(&source))?.is_dir() {
        true => user.resolve(&destination),
        false => place_for_file(user, destination.as_ref())?,
    };
    make_directories(user, destination.parent().unwrap_or(&destination))?;
    check_not_in_missing_volume(&destination)?;
    fs::rename(&source, &destination).map_err(at(&destination))?;
    found(user, &destination)
}

/// Gives a [`crate::protocol::filesystem::Listing`] in JSON.
pub fn list(user: &User, At { path, raw, depth, .. }: At, room: &Room) -> Result<Packed, RpcError> {
    let (accounts, mut json, mut count) = (Accounts::read(), Packed::new(room), 0);
    json.push(br#"{"entries":["#)?;
    let (path, mut unseen) = (user.resolve(exactly(&path, &raw)), Unseen::default());
    unseen.add(user, &path, 1).map_err(at(&path))?;
    while let Some(Child { directory, name, level }) = unseen.children.pop() {
        let path = directory.join(&*name);
        if count + unseen.children.len() >= MAX_LISTED {
            let why = format!("a listing may have {MAX_LISTED} entries");
            return Err(Code::InvalidArgument.because(why));
        }
        let entry = match describe(user, &path, &accounts) {
            // It has gone meanwhile.
            Err(error) if error.kind() == io::ErrorKind::NotFound => continue,
            entry => entry.map_err(at(&path))?,
        };
        if level < depth && matches!(entry, Entry { kind: Kind::Directory, is_symlink: false, .. })
        {
            drop(unseen.add(user, &path, level + 1));
        }
        if count > 0 {
            json.push(b",")?;
        }
        json.push(&serde_json::to_vec(&entry).expect("an entry is plain data"))?;
        count += 1;
    }
    json.push(b"]}")?;
    Ok(json)
}

/// What has yet to be listed, the last first.
#[derive(Default)]
struct Unseen {
    children: Vec<Child>,
    turn: Option<MutexGuard<'static, ()>>,
}

/// A whole path for each would take several times the memory.
struct Child {
    directory: Rc<Path>,
    name: Box<OsStr>,
    level: u32,
}

impl Drop for Unseen {
    /// The allocator would keep the names' memory for this thread, and the next listing may have another.
    #[allow(unsafe_code)]
    fn drop(&mut self) {
        if self.turn.is_some() {
            self.children = Vec::new();
            // SAFETY: it only gives free memory back to the kernel.
            unsafe { libc::malloc_trim(0) };
        }
    }
}

impl Unseen {
    /// Adds what a directory holds, each with `level`.
    fn add(&mut self, user: &User, directory: &Path, level: u32) -> io::Result<()> {
        static MANY_NAMES: Mutex<()> = Mutex::new(());
        let (before, shared) = (self.children.len(), Rc::<Path>::from(directory));
        let mut entries = fs::read_dir(follow(user, directory))?.take(MAX_LISTED + 1 - before);
        let added = entries.try_for_each(|entry| {
            if self.children.len() >= FEW_NAMES && self.turn.is_none() {
                self.turn = Some(MANY_NAMES.lock());
            }
            let name = entry?.file_name().into();
            self.children.push(Child { directory: shared.clone(), name, level });
            Ok(())
        });
        self.children[before..].sort_unstable_by(|a, b| b.name.cmp(&a.name));
        added
    }
}
