//! The names that unpacking an archive must leave.
//!
//! A host unpacks in its cache directory, which an operator may delete at any time. Neither `tar` nor
//! `mke2fs` minds if files vanish between them, so the names are looked for once the filesystem is made.

use std::collections::HashSet;
use std::ffi::OsStr;
use std::fs::File;
use std::io::{self, BufRead, BufReader, BufWriter, ErrorKind, Seek, Write};
use std::os::unix::ffi::OsStrExt;
use std::path::Path;

use anyhow::ensure;
use tar::EntryType;

pub struct Inventory {
    /// Each ends with a zero. The file has no name, so it cannot be deleted with the rest.
    paths: BufWriter<File>,
    /// The hashes of the paths that have been links.
    links: HashSet<blake3::Hash>,
}

impl Inventory {
    pub fn new(scratch: &Path) -> io::Result<Self> {
        Ok(Self { paths: BufWriter::new(tempfile::tempfile_in(scratch)?), links: HashSet::new() })
    }

    /// Notes a member, by its absolute `path`. One that is reached through a link is left out, since a
    /// later member may change where that leads.
    pub fn add(&mut self, path: &[u8], kind: EntryType) -> io::Result<()> {
        let path = path.split(|&byte| byte == 0).next().unwrap_or_default();
        let mut ends = (1..path.len()).filter(|&at| path[at] == b'/');
        let is_behind_link = ends.any(|end| self.links.contains(&blake3::hash(&path[..end])));
        if kind.is_symlink() || kind.is_hard_link() {
            self.links.insert(blake3::hash(path));
        }
        let is_label = kind.as_byte() == b'V';
        if is_behind_link || is_label {
            return Ok(());
        }
        self.paths.write_all(&[path, b"\0"].concat())
    }

    /// Fails if any of them is not under `root`.
    pub fn check(self, root: &Path) -> anyhow::Result<()> {
        let mut paths = self.paths.into_inner()?;
        paths.rewind()?;
        for path in BufReader::new(paths).split(0) {
            check_exists(root, OsStr::from_bytes(&path?).as_ref())?;
        }
        Ok(())
    }
}

/// Fails if nothing under `root` has this `path`.
pub fn check_exists(root: &Path, path: &Path) -> anyhow::Result<()> {
    let found = root.join(path.strip_prefix("/").unwrap_or(path)).symlink_metadata();
    ensure!(
        found.err().is_none_or(|error| error.kind() != ErrorKind::NotFound),
        "{path:?} was deleted from the host's disk as it was unpacked; try again"
    );
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_name_that_has_gone_is_missed_unless_it_was_behind_a_link() {
        let root = tempfile::tempdir().unwrap();
        let check = || {
            let mut inventory = Inventory::new(root.path()).unwrap();
            inventory.add(b"/", EntryType::Directory).unwrap();
            inventory.add(b"/label", EntryType::new(b'V')).unwrap();
            inventory.add(b"/way", EntryType::Symlink).unwrap();
            inventory.add(b"/way/file", EntryType::Regular).unwrap();
            inventory.add(b"/way\nout", EntryType::Regular).unwrap();
            inventory.check(root.path())
        };
        std::os::unix::fs::symlink("nowhere", root.path().join("way")).unwrap();
        assert!(check().unwrap_err().to_string().starts_with(r#""/way\nout" was deleted"#));
        std::fs::write(root.path().join("way\nout"), "").unwrap();
        check().unwrap();
    }
}
