//! Following a user's link in a directory such as `/tmp` or `/volume`.
//!
//! In a sticky directory that is open to all, the kernel follows a link at the end of a path only for
//! the link's owner, or if the directory has the same owner (`fs.protected_symlinks`). That binds root
//! too, and so the agent. Here the same rule is applied for the call's user, so another account still
//! cannot aim a call with such a link.

use std::ffi::OsStr;
use std::io::ErrorKind;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use roost_init::accounts::User;
use rustix::fs::{Mode, OFlags, fstat, open, readlinkat};

/// As many as the kernel follows.
pub const MAX_LINKS: usize = 40;
const STICKY_AND_OPEN: u32 = 0o1002;

/// A path by which the agent reaches what `user` reaches by `path`. Nearly always it is the same.
pub fn follow(user: &User, path: &Path) -> PathBuf {
    let mut path = path.to_owned();
    for _ in 0..MAX_LINKS {
        let is_refused = path.metadata().is_err_and(|it| it.kind() == ErrorKind::PermissionDenied);
        let Some(target) = is_refused.then(|| target_for(user, &path)).flatten() else { break };
        path = target;
    }
    path
}

/// Where the link at `path` leads, if `user` may follow it.
fn target_for(user: &User, path: &Path) -> Option<PathBuf> {
    // The owner and the target are read from one descriptor, since the link may be replaced meanwhile.
    let link = open(path, OFlags::PATH | OFlags::NOFOLLOW | OFlags::CLOEXEC, Mode::empty()).ok()?;
    let (owner, target) = (fstat(&link).ok()?.st_uid, readlinkat(&link, "", Vec::new()).ok()?);
    let parent = path.parent()?;
    let directory = parent.join(".").metadata().ok()?;
    let is_shared = directory.mode() & STICKY_AND_OPEN == STICKY_AND_OPEN;
    (owner == user.uid || owner == directory.uid() || !is_shared)
        .then(|| parent.join(OsStr::from_bytes(target.as_bytes())).components().collect())
}
