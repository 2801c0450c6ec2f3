//! Watching directories, for clients that keep a stream open and for those that poll.

use std::collections::{BTreeMap, VecDeque};
use std::ffi::OsStr;
use std::io::ErrorKind::{NotADirectory, NotFound};
use std::mem::MaybeUninit;
use std::os::fd::OwnedFd;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use futures::{Stream, StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use rustix::fs::inotify::{self, CreateFlags, ReadFlags, WatchFlags};
use rustix::io::Errno;
use tokio::io::unix::AsyncFd;
use tokio_util::task::AbortOnDropHandle;

use super::entry::describe;
use super::staging::TEMPORARY_PREFIX;
use super::unread::{Changes, Unread};
use super::{at, in_thread_pool, links};
use crate::protocol::filesystem::{Change, Watch, Watched, Watcher};
use crate::protocol::{Code, Empty, RpcError};
use crate::spool::Room;
use crate::tuning::MAX_POLLED_WATCHERS;
use roost_init::accounts::{Accounts, User};

const CREATE: &str = "EVENT_TYPE_CREATE";
const WRITE: &str = "EVENT_TYPE_WRITE";
const REMOVE: &str = "EVENT_TYPE_REMOVE";
const RENAME: &str = "EVENT_TYPE_RENAME";
const KINDS: [(ReadFlags, &str); 5] = [
    (ReadFlags::CREATE.union(ReadFlags::MOVED_TO), CREATE),
    (ReadFlags::MODIFY, WRITE),
    (ReadFlags::DELETE, REMOVE),
    (ReadFlags::MOVED_FROM, RENAME),
    (ReadFlags::ATTRIB, "EVENT_TYPE_CHMOD"),
];

/// One watch on a directory.
struct DirectoryWatch {
    inotify: AsyncFd<OwnedFd>,
    user: User,
    root: PathBuf,
    /// What `root` led to at first.
    identity: Option<(u64, u64)>,
    watch: Watch,
    seen: Mutex<Seen>,
    unread: Unread,
}

#[derive(Default)]
struct Seen {
    /// By the kernel's number for each.
    directories: BTreeMap<i32, PathBuf>,
    /// The kernel's number for the last rename by which an upload replaced a file.
    upload_cookie: Option<u32>,
}

impl DirectoryWatch {
    async fn open(room: &Room, user: &User, watch: Watch) -> Result<Arc<Self>, RpcError> {
        let (own, path) = (user.clone(), user.resolve(&watch.path));
        let (identity, root) = in_thread_pool(move || {
            let root = links::follow(&own, &path);
            Ok((identity_of(&root), root))
        })
        .await?;
        let inotify =
            inotify::init(CreateFlags::CLOEXEC | CreateFlags::NONBLOCK).map_err(|error| {
                RpcError::own(
                    "cannot make another watcher (see fs.inotify.max_user_instances)",
                    error,
                )
            })?;
        let inotify = crate::pollable(inotify).map_err(at(&root))?;
        let this = Arc::new(Self {
            inotify,
            user: user.clone(),
            root,
            identity,
            watch,
            seen: Mutex::default(),
            unread: Unread::new(room),
        });
        in_thread_pool(move || {
            this.add(&mut this.seen.lock(), &this.root, false)?;
            Ok(this)
        })
        .await
    }

    /// Watches `top`. If it `is_new`, what it holds was made before it could be watched.
    fn add(&self, seen: &mut Seen, top: &Path, is_new: bool) -> Result<(), RpcError> {
        let wanted = KINDS.iter().fold(0, |bits, (flags, _)| bits | flags.bits());
        let wanted = WatchFlags::from_bits_retain(wanted) | WatchFlags::ONLYDIR;
        let wanted = wanted | WatchFlags::DELETE_SELF | WatchFlags::MOVE_SELF;
        let mut unseen = vec![top.to_owned()];
        while let Some(directory) = unseen.pop() {
            let number = match inotify::add_watch(&self.inotify, &directory, wanted) {
                // It has been removed or replaced meanwhile, and its parent's watch tells of that.
                Err(Errno::NOENT | Errno::NOTDIR) if directory != self.root => continue,
                Err(Errno::NOSPC) => {
                    return Err(Code::FailedPrecondition.because(format!(
                        "cannot watch {}: the machine watches as many directories as \
                         fs.inotify.max_user_watches allows; watch fewer, or raise that",
                        directory.display()
                    )));
                }
                number => number.map_err(at(&directory))?,
            };
            let children = match self.watch.recursive.then(|| directory.read_dir()).transpose() {
                Err(error) if [NotFound, NotADirectory].contains(&error.kind()) => None,
                children => children.map_err(at(&directory))?,
            };
            for child in children.into_iter().flatten().flatten() {
                if is_new {
                    self.note(&child.path(), CREATE);
                }
                if child.file_type().is_ok_and(|kind| kind.is_dir()) {
                    unseen.push(child.path());
                }
            }
            seen.directories.insert(number, directory);
        }
        Ok(())
    }

    fn note(&self, path: &Path, kind: &'static str) {
        if !self.unread.takes_more() {
            return;
        }
        let name = path.strip_prefix(&self.root).unwrap_or(path).display().to_string();
        let name = if name.is_empty() { ".".to_owned() } else { name };
        let entry =
            self.watch.include_entry.then(|| describe(&self.user, path, &Accounts::read()).ok());
        self.unread.push(&Change { name, kind: kind.into(), entry: entry.flatten().map(Box::new) });
    }

    /// Takes in all that the kernel has to tell. That may wait for the disk.
    async fn take_in(self: &Arc<Self>) -> Result<(), RpcError> {
        let own = self.clone();
        in_thread_pool(move || {
            own.read_events();
            Ok(())
        })
        .await
    }

    fn read_events(&self) {
        let seen = &mut *self.seen.lock();
        let mut buffer = [MaybeUninit::uninit(); 4096];
        let mut events = inotify::Reader::new(&self.inotify, &mut buffer);
        let is_in_place = || identity_of(&self.root) == self.identity;
        let (mut is_adrift, mut has_overflowed) = (false, false);
        while let Ok(event) = events.next() {
            let flags = event.events();
            if flags.contains(ReadFlags::QUEUE_OVERFLOW) {
                self.unread.note_gap();
                has_overflowed = true;
            }
            if flags.contains(ReadFlags::IGNORED) {
                seen.directories.remove(&event.wd());
            }
            // No watched parent tells of the root, and the paths below it are wrong from here on.
            if flags.intersects(ReadFlags::DELETE_SELF | ReadFlags::MOVE_SELF)
                && seen.directories.get(&event.wd()) == Some(&self.root)
            {
                let kind = if flags.contains(ReadFlags::MOVE_SELF) { RENAME } else { REMOVE };
                self.end(seen, kind);
            }
            let (Some(directory), Some(name)) =
                (seen.directories.get(&event.wd()), event.file_name())
            else {
                continue;
            };
            let path = directory.join(OsStr::from_bytes(name.to_bytes()));
            if name.to_bytes().starts_with(TEMPORARY_PREFIX.as_bytes()) {
                if flags.contains(ReadFlags::MOVED_FROM) {
                    seen.upload_cookie = Some(event.cookie());
                }
                continue;
            }
            if flags.contains(ReadFlags::MOVED_TO) && seen.upload_cookie == Some(event.cookie()) {
                self.note(&path, WRITE);
                continue;
            }
            if flags.intersects(ReadFlags::MODIFY | ReadFlags::ATTRIB) && is_unnamed(&path) {
                continue;
            }
            for (_, kind) in KINDS.into_iter().filter(|(these, _)| flags.intersects(*these)) {
                self.note(&path, kind);
                if kind == CREATE && flags.contains(ReadFlags::ISDIR) && self.watch.recursive {
                    is_adrift |= !is_in_place();
                    if !is_adrift {
                        self.add(seen, &path, true).unwrap_or_else(|why| self.fail(seen, why));
                        is_adrift = !is_in_place();
                    }
                }
            }
            // The kernel would follow it out of the tree. If it comes back, it is added again.
            if flags.contains(ReadFlags::MOVED_FROM | ReadFlags::ISDIR) {
                self.forget(seen, &path);
            }
        }
        // The kernel tells nothing when an ancestor is renamed. What it does tell has come by now.
        if is_adrift && !seen.directories.is_empty() {
            self.end(seen, RENAME);
        }
        if has_overflowed && !seen.directories.is_empty() {
            self.begin_again(seen).unwrap_or_else(|why| self.fail(seen, why));
        }
    }

    /// The kernel has dropped events, so directories may have come and gone unseen.
    fn begin_again(&self, seen: &mut Seen) -> Result<(), RpcError> {
        if identity_of(&self.root) != self.identity {
            return Err(at(&self.root)(NotFound));
        }
        let before = std::mem::take(&mut seen.directories);
        let added = self.add(seen, &self.root, false);
        for number in before.into_keys().filter(|it| !seen.directories.contains_key(it)) {
            let _ = inotify::remove_watch(&self.inotify, number);
        }
        added
    }

    /// It would miss changes from now on, so it says so at every call, and frees its watches.
    fn fail(&self, seen: &mut Seen, why: RpcError) {
        self.unread.fail(why.code.because(format!("the watcher has stopped: {why}")));
        self.stop(seen);
    }

    /// Tells what has become of the root, and watches no more.
    fn end(&self, seen: &mut Seen, kind: &'static str) {
        self.note(&self.root, kind);
        self.stop(seen);
    }

    fn stop(&self, seen: &mut Seen) {
        for number in std::mem::take(&mut seen.directories).into_keys() {
            let _ = inotify::remove_watch(&self.inotify, number);
        }
    }

    /// Stops watching the directories that have left `path`. After an exchange of two, the kernel
    /// tells of the one's arrival before the other's departure, so some may have just come.
    fn forget(&self, seen: &mut Seen, path: &Path) {
        let flags = WatchFlags::MASK_ADD | WatchFlags::DELETE_SELF | WatchFlags::DONT_FOLLOW;
        let mut unwanted = Vec::new();
        seen.directories.retain(|&number, at| {
            if !at.starts_with(path) {
                return true;
            }
            // This gives the number of what is there now, and makes a watch if that has none.
            let present = inotify::add_watch(&self.inotify, &*at, flags).ok();
            unwanted.extend(present.into_iter().chain([number]));
            // `DONT_FOLLOW` holds only for the last part of a path.
            let mut way = at.ancestors().take_while(|it| *it != self.root);
            present == Some(number) && !way.any(Path::is_symlink)
        });
        for number in unwanted.into_iter().filter(|it| !seen.directories.contains_key(it)) {
            let _ = inotify::remove_watch(&self.inotify, number);
        }
    }

    async fn wait_for_events(&self) -> Result<(), RpcError> {
        self.inotify.readable().await.map_err(at(&self.root))?.clear_ready();
        Ok(())
    }
}

/// The device and the inode that `path` leads to.
fn identity_of(path: &Path) -> Option<(u64, u64)> {
    path.metadata().ok().map(|it| (it.dev(), it.ino()))
}

/// The kernel calls a file that has no name, such as an upload under way, `#` and its inode's number.
fn is_unnamed(path: &Path) -> bool {
    let number = path.file_name().and_then(|name| name.to_str()?.strip_prefix('#'));
    number.is_some_and(|it| it.parse::<u64>().is_ok()) && path.symlink_metadata().is_err()
}

/// A directory's changes, for as long as the stream is kept.
pub async fn follow(
    watchers: &Watchers,
    user: &User,
    watch: Watch,
) -> Result<impl Stream<Item = Result<Watched, RpcError>> + use<>, RpcError> {
    let directory = DirectoryWatch::open(&watchers.room, user, watch).await?;
    let batches = stream::try_unfold(directory, async |directory| {
        loop {
            let changes = directory.unread.take()?;
            if !changes.is_empty() {
                return Ok(Some((changes.one_by_one(), directory)));
            }
            directory.wait_for_events().await?;
            directory.take_in().await?;
        }
    });
    let changes = batches.try_flatten().map_ok(Watched::Filesystem);
    Ok(stream::iter([Ok(Watched::Start(Empty {}))]).chain(changes))
}

#[cfg_attr(test, derive(Default))]
pub struct Watchers {
    /// The watchers that are polled, oldest first.
    polled: Mutex<VecDeque<Polled>>,
    room: Room,
}

struct Polled {
    id: String,
    directory: Arc<DirectoryWatch>,
    _task: AbortOnDropHandle<()>,
}

impl Watchers {
    /// Their unread changes are kept in `room`.
    pub fn new(room: Room) -> Self {
        Self { polled: Mutex::default(), room }
    }

    pub async fn create(&self, user: &User, watch: Watch) -> Result<Watcher, RpcError> {
        // A count would give the same id again after the machine has gone back to saved state.
        let id = std::fs::read_to_string("/proc/sys/kernel/random/uuid")
            .map_err(|error| RpcError::own("an id for the watcher", error))?;
        let id = id.trim().to_owned();
        let directory = DirectoryWatch::open(&self.room, user, watch).await?;
        let own = directory.clone();
        let task = tokio::spawn(async move {
            while own.wait_for_events().await.is_ok() && own.take_in().await.is_ok() {}
        });
        let mut watchers = self.polled.lock();
        if watchers.len() >= MAX_POLLED_WATCHERS {
            watchers.pop_front();
        }
        watchers.push_back(Polled {
            id: id.clone(),
            directory,
            _task: AbortOnDropHandle::new(task),
        });
        Ok(Watcher { watcher_id: id })
    }

    pub async fn poll(&self, watcher: &Watcher) -> Result<Changes, RpcError> {
        let directory = {
            let watchers = self.polled.lock();
            watchers[place(&watchers, watcher)?].directory.clone()
        };
        directory.take_in().await?;
        directory.unread.take()
    }

    pub fn remove(&self, watcher: &Watcher) -> Result<Empty, RpcError> {
        let mut watchers = self.polled.lock();
        let place = place(&watchers, watcher)?;
        watchers.remove(place);
        Ok(Empty {})
    }
}

fn place(watchers: &VecDeque<Polled>, Watcher { watcher_id }: &Watcher) -> Result<usize, RpcError> {
    let place = watchers.iter().position(|polled| polled.id == *watcher_id);
    place.ok_or_else(|| Code::NotFound.because(format!("there is no watcher {watcher_id:?}")))
}

#[cfg(test)]
mod tests;
