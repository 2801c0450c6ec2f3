//! The directories of one watcher, and what the kernel's events mean for it.

use std::collections::BTreeMap;
use std::ffi::OsStr;
use std::io::ErrorKind::{NotADirectory, NotFound};
use std::os::fd::OwnedFd;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use roost_init::accounts::{Accounts, User};
use rustix::fs::inotify::{self, Event, ReadFlags, WatchFlags};
use rustix::io::Errno;
use tokio::io::unix::AsyncFd;

use crate::files::at;
use crate::files::entry::describe;
use crate::files::staging::TEMPORARY_PREFIX;
use crate::files::unread::Unread;
use crate::protocol::filesystem::{Change, Watch};
use crate::protocol::{Code, RpcError};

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

/// Every method may wait for the disk.
pub struct Tree {
    inotify: Arc<AsyncFd<OwnedFd>>,
    user: User,
    root: PathBuf,
    /// What `root` led to at first.
    identity: Option<(u64, u64)>,
    watch: Watch,
    pub unread: Arc<Unread>,
    /// By the number of the kernel's watch, which all trees that have the directory share.
    directories: BTreeMap<i32, PathBuf>,
    /// The watches that this tree has given up, and that another may still need.
    pub released: Vec<i32>,
    /// The kernel's number for the last rename by which an upload replaced a file.
    upload_cookie: Option<u32>,
    /// Whether `root` has been found to lead elsewhere.
    is_adrift: bool,
}

impl Tree {
    /// It watches nothing until [`Self::start`].
    pub fn new(
        inotify: Arc<AsyncFd<OwnedFd>>,
        user: User,
        root: PathBuf,
        watch: Watch,
        unread: Arc<Unread>,
    ) -> Self {
        let (directories, released, upload_cookie, is_adrift) = Default::default();
        let identity = identity_of(&root);
        Self {
            inotify,
            user,
            root,
            identity,
            watch,
            unread,
            directories,
            released,
            upload_cookie,
            is_adrift,
        }
    }

    pub fn start(&mut self) -> Result<(), RpcError> {
        self.add(&self.root.clone(), false).inspect_err(|_| self.stop())
    }

    pub fn has(&self, number: i32) -> bool {
        self.directories.contains_key(&number)
    }

    pub fn has_stopped(&self) -> bool {
        self.directories.is_empty()
    }

    pub fn is_adrift(&self) -> bool {
        self.is_adrift && !self.has_stopped()
    }

    fn is_in_place(&self) -> bool {
        identity_of(&self.root) == self.identity
    }

    /// Watches `top`. If it `is_new`, what it holds was made before it could be watched.
    fn add(&mut self, top: &Path, is_new: bool) -> Result<(), RpcError> {
        let wanted = KINDS.iter().fold(0, |bits, (flags, _)| bits | flags.bits());
        let wanted = WatchFlags::from_bits_retain(wanted) | WatchFlags::ONLYDIR;
        // Replacing the mask of a watch that another tree has would drop its events meanwhile.
        let wanted =
            wanted | WatchFlags::DELETE_SELF | WatchFlags::MOVE_SELF | WatchFlags::MASK_ADD;
        let mut unseen = vec![top.to_owned()];
        while let Some(directory) = unseen.pop() {
            let number = match inotify::add_watch(&*self.inotify, &directory, wanted) {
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
            self.directories.insert(number, directory.clone());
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

    /// The event may be about a directory that only other trees have.
    pub fn apply(&mut self, event: &Event) {
        let flags = event.events();
        if flags.contains(ReadFlags::QUEUE_OVERFLOW) && !self.has_stopped() {
            self.unread.note_gap();
            self.begin_again().unwrap_or_else(|why| self.fail(why));
        }
        if flags.contains(ReadFlags::IGNORED) {
            self.directories.remove(&event.wd());
        }
        // No watched parent tells of the root, and the paths below it are wrong from here on.
        if flags.intersects(ReadFlags::DELETE_SELF | ReadFlags::MOVE_SELF)
            && self.directories.get(&event.wd()) == Some(&self.root)
        {
            self.end(if flags.contains(ReadFlags::MOVE_SELF) { RENAME } else { REMOVE });
        }
        let (Some(directory), Some(name)) = (self.directories.get(&event.wd()), event.file_name())
        else {
            return;
        };
        let path = directory.join(OsStr::from_bytes(name.to_bytes()));
        if name.to_bytes().starts_with(TEMPORARY_PREFIX.as_bytes()) {
            if flags.contains(ReadFlags::MOVED_FROM) {
                self.upload_cookie = Some(event.cookie());
            }
            return;
        }
        if flags.contains(ReadFlags::MOVED_TO) && self.upload_cookie == Some(event.cookie()) {
            return self.note(&path, WRITE);
        }
        if flags.intersects(ReadFlags::MODIFY | ReadFlags::ATTRIB) && is_unnamed(&path) {
            return;
        }
        for (_, kind) in KINDS.into_iter().filter(|(these, _)| flags.intersects(*these)) {
            self.note(&path, kind);
            if kind == CREATE && flags.contains(ReadFlags::ISDIR) && self.watch.recursive {
                self.is_adrift |= !self.is_in_place();
                if !self.is_adrift {
                    self.add(&path, true).unwrap_or_else(|why| self.fail(why));
                    self.is_adrift = !self.is_in_place();
                }
            }
        }
        // The kernel would follow it out of the tree. If it comes back, it is added again.
        if flags.contains(ReadFlags::MOVED_FROM | ReadFlags::ISDIR) {
            self.forget(&path);
        }
    }

    /// The kernel tells nothing when an ancestor is renamed, so that is the cause if it has told no other.
    pub fn end_adrift(&mut self) {
        if self.is_adrift() {
            self.end(RENAME);
        }
    }

    /// The kernel has dropped events, so directories may have come and gone unseen.
    fn begin_again(&mut self) -> Result<(), RpcError> {
        if !self.is_in_place() {
            return Err(at(&self.root)(NotFound));
        }
        self.stop();
        self.start()
    }

    /// It would miss changes from now on, so it says so at every call, and frees its watches.
    fn fail(&mut self, why: RpcError) {
        self.unread.fail(why.code.because(format!("the watcher has stopped: {why}")));
        self.stop();
    }

    /// Tells what has become of the root, and watches no more.
    fn end(&mut self, kind: &'static str) {
        self.note(&self.root, kind);
        self.stop();
    }

    pub fn stop(&mut self) {
        self.released.extend(std::mem::take(&mut self.directories).into_keys());
    }

    /// Stops watching the directories that have left `path`. After an exchange of two, the kernel
    /// tells of the one's arrival before the other's departure, so some may have just come.
    fn forget(&mut self, path: &Path) {
        let flags = WatchFlags::MASK_ADD | WatchFlags::DELETE_SELF | WatchFlags::DONT_FOLLOW;
        self.directories.retain(|&number, at| {
            if !at.starts_with(path) {
                return true;
            }
            // This gives the number of what is there now, and makes a watch if that has none.
            let present = inotify::add_watch(&*self.inotify, &*at, flags).ok();
            self.released.extend(present.into_iter().chain([number]));
            // `DONT_FOLLOW` holds only for the last part of a path.
            let mut way = at.ancestors().take_while(|it| *it != self.root);
            present == Some(number) && !way.any(Path::is_symlink)
        });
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
