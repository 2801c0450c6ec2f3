//! The files that Roost has added to a stage, so that it could boot. A copy of the stage leaves them out.

use std::collections::HashSet;
use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use roost_init::HOME;
use roost_init::first_boot::untouched_additions;

/// They are known by device and inode, since a copy finds them through bind mounts.
#[derive(Default)]
pub(super) struct OwnFiles(HashSet<(u64, u64)>);

fn identity(path: &Path) -> Option<(u64, u64)> {
    fs::symlink_metadata(path).ok().map(|it| (it.dev(), it.ino()))
}

impl OwnFiles {
    /// `root` is this guest's root filesystem, with nothing mounted in it.
    pub fn in_root(root: &Path) -> Self {
        let under_root = |path: &Path| root.join(path.strip_prefix("/").unwrap_or(path));
        let added = untouched_additions().iter().map(|it| under_root(it)).collect();
        Self::among(&under_root(HOME.as_ref()), added)
    }

    /// All of `home`, and each of `added` but a directory that holds anything else.
    pub fn among(home: &Path, mut added: Vec<PathBuf>) -> Self {
        let mut own = Self(identity(home).into_iter().collect());
        added.sort();
        for path in added.iter().rev() {
            let entries = fs::read_dir(path).into_iter().filter(|_| !path.is_symlink());
            if entries.flatten().flatten().all(|entry| own.has(&entry.path())) {
                own.0.extend(identity(path));
            }
        }
        own
    }

    pub fn has(&self, path: &Path) -> bool {
        !self.0.is_empty() && identity(path).is_some_and(|it| self.0.contains(&it))
    }
}
