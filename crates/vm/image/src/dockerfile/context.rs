//! A build's context on the client's computer: which of its files a `COPY` takes, as a tar file.
//!
//! The tar file has no dates and no owners. So the same files always make the same bytes, and a
//! cached step is found by their hash.

use std::collections::HashMap;
use std::ffi::OsString;
use std::fs::{self, File};
use std::io::{self, Read, Write};
use std::os::unix::fs::{FileTypeExt, MetadataExt};
use std::path::{Component, Path, PathBuf};

use anyhow::{Context as _, ensure};
use roost_agent::archive::pack::{append_records, attributes};
use tar::{EntryType, Header};

use super::patterns::Pattern;
use super::read_text;
use crate::tuning::MAX_LINKS_FOLLOWED;

/// A directory, less what its `.dockerignore` leaves out.
pub struct Context {
    root: PathBuf,
    rules: Vec<Rule>,
}

struct Rule {
    pattern: Pattern,
    /// Whether it brings back what earlier rules left out.
    is_exception: bool,
}

/// The first name in a tar file of each file that has several, by its device and inode.
type FirstNames = HashMap<(u64, u64), PathBuf>;

/// A path from the root, without `.` and `..`. It cannot lead out of the root.
pub(crate) fn normal(path: &Path) -> PathBuf {
    let mut normal = PathBuf::new();
    for component in path.components() {
        match component {
            Component::Normal(name) => normal.push(name),
            Component::ParentDir => drop(normal.pop()),
            _ => {}
        }
    }
    normal
}

impl Context {
    /// The directory `root`, with the rules that are beside `dockerfile`, or else its own.
    pub fn open(root: &Path, dockerfile: &Path) -> anyhow::Result<Self> {
        ensure!(root.is_dir(), "the context, {}, is not a directory", root.display());
        let files = [dockerfile.with_added_extension("dockerignore"), root.join(".dockerignore")];
        let mut rules = Vec::new();
        if let Some(file) = files.iter().find(|file| file.exists()) {
            let unusable = || format!("cannot use {}", file.display());
            let text =
                read_text(File::open(file).with_context(unusable)?).with_context(unusable)?;
            let lines = text.lines().filter(|it| !it.starts_with('#'));
            for line in lines.map(str::trim).filter(|line| !line.is_empty()) {
                let path = Path::new(line.strip_prefix('!').unwrap_or(line).trim());
                // Such a rule is about files outside the context.
                if path.starts_with("..") {
                    continue;
                }
                let pattern =
                    Pattern::parse(&normal(path).to_string_lossy()).with_context(unusable)?;
                rules.push(Rule { pattern, is_exception: line.starts_with('!') });
            }
        }
        Ok(Self { root: root.into(), rules })
    }

    /// Writes a tar file in which each match of `patterns` is in a numbered directory. This blocks.
    pub fn pack(&self, patterns: &[String], output: impl Write) -> anyhow::Result<()> {
        let (mut tar, mut first_names, mut count) =
            (tar::Builder::new(output), FirstNames::new(), 0);
        for text in patterns {
            let found = self.find(text)?;
            let may_lack = text.contains(['*', '?', '[']);
            ensure!(may_lack || !found.is_empty(), "the context has no {text}, or ignores it");
            for (name, path) in found {
                let to = Path::new(&format!("{count:08}")).join(name);
                self.append(&mut tar, &mut first_names, &path, &to)?;
                count += 1;
            }
        }
        Ok(tar.into_inner()?.flush()?)
    }

    /// The name of each match, and the path that it leads to.
    fn find(&self, text: &str) -> anyhow::Result<Vec<(OsString, PathBuf)>> {
        let mut found = vec![("context".into(), PathBuf::new())];
        for wanted in &normal(text.as_ref()) {
            let wanted = Pattern::parse(&wanted.to_string_lossy().replace("**", "*"))?;
            for (_, directory) in std::mem::take(&mut found) {
                for name in self.names_in(&directory)? {
                    let path = directory.join(&name);
                    if wanted.matches(&name.to_string_lossy()) && self.has(&path)? {
                        let path = self.resolve(&path, &mut 0)?;
                        found.extend(self.has(&path)?.then_some((name, path)));
                    }
                }
            }
        }
        Ok(found)
    }

    /// Follows links as if the context were the root of all files.
    fn resolve(&self, path: &Path, followed: &mut usize) -> anyhow::Result<PathBuf> {
        let mut reached = PathBuf::new();
        for component in path.components() {
            let next = normal(&reached.join(component));
            reached = match fs::read_link(self.root.join(&next)) {
                Ok(target) => {
                    *followed += 1;
                    ensure!(
                        *followed <= MAX_LINKS_FOLLOWED,
                        "the link {next:?} leads round in a loop"
                    );
                    self.resolve(&reached.join(target), followed)?
                }
                Err(_) => next,
            };
        }
        Ok(reached)
    }

    /// They are sorted, and there are none unless `directory` is one.
    fn names_in(&self, directory: &Path) -> anyhow::Result<Vec<OsString>> {
        let directory = self.root.join(directory);
        if !fs::symlink_metadata(&directory).is_ok_and(|it| it.is_dir()) {
            return Ok(Vec::new());
        }
        let list = || fs::read_dir(&directory)?.map(|it| Ok(it?.file_name())).collect();
        let names: io::Result<Vec<_>> = list();
        let mut names = names.with_context(|| format!("cannot read {}", directory.display()))?;
        names.sort();
        Ok(names)
    }

    /// Whether `path` is there, and it or something under it is not ignored.
    fn has(&self, path: &Path) -> anyhow::Result<bool> {
        let paths =
            || path.ancestors().filter(|it| it.parent().is_some()).map(Path::to_string_lossy);
        let applies = |rule: &Rule| paths().any(|it| rule.pattern.matches(&it));
        let last = self.rules.iter().rposition(applies).filter(|&at| !self.rules[at].is_exception);
        let Some(last) = last else {
            return Ok(fs::symlink_metadata(self.root.join(path)).is_ok());
        };
        let may_apply_below = |rule: &Rule| {
            let start = &rule.pattern.start;
            let directory = format!("{}/", path.display());
            rule.is_exception && (start.starts_with(&directory) || directory.starts_with(start))
        };
        if self.rules[last..].iter().any(may_apply_below) {
            for name in self.names_in(path)? {
                if self.has(&path.join(name))? {
                    return Ok(true);
                }
            }
        }
        Ok(false)
    }

    fn append<W: Write>(
        &self,
        tar: &mut tar::Builder<W>,
        first_names: &mut FirstNames,
        path: &Path,
        to: &Path,
    ) -> anyhow::Result<()> {
        let file = self.root.join(path);
        append_one(tar, first_names, &file, to)
            .with_context(|| format!("cannot send {}", file.display()))?;
        for name in self.names_in(path)? {
            if self.has(&path.join(&name))? {
                self.append(tar, first_names, &path.join(&name), &to.join(name))?;
            }
        }
        Ok(())
    }
}

/// Sockets and devices are left out.
fn append_one<W: Write>(
    tar: &mut tar::Builder<W>,
    first_names: &mut FirstNames,
    file: &Path,
    to: &Path,
) -> io::Result<()> {
    let metadata = fs::symlink_metadata(file)?;
    let header = |kind, size| header(kind, metadata.mode() & 0o7777, size);
    if metadata.is_file() && metadata.nlink() > 1 {
        let first =
            first_names.entry((metadata.dev(), metadata.ino())).or_insert_with(|| to.into());
        if first != to {
            return tar.append_link(&mut header(EntryType::Link, 0), to, first);
        }
    }
    if metadata.is_dir() || metadata.is_file() {
        // Like owners, the others name this computer's accounts or its security policy.
        let records =
            attributes(file, |name| name == b"security.capability" || name.starts_with(b"user."))?;
        if !records.is_empty() {
            append_records(tar, &records)?;
        }
    }
    if metadata.is_dir() {
        tar.append_data(&mut header(EntryType::Directory, 0), to, io::empty())?;
    } else if metadata.is_symlink() {
        tar.append_link(&mut header(EntryType::Symlink, 0), to, fs::read_link(file)?)?;
    } else if metadata.file_type().is_fifo() {
        tar.append_data(&mut header(EntryType::Fifo, 0), to, io::empty())?;
    } else if metadata.is_file() {
        let mut data = File::open(file)?.take(metadata.len());
        tar.append_data(&mut header(EntryType::Regular, metadata.len()), to, &mut data)?;
        if data.limit() > 0 {
            return Err(io::Error::other("it shrank as it was read"));
        }
    }
    Ok(())
}

/// The header of a file of root's that has no date.
pub(crate) fn header(kind: EntryType, mode: u32, size: u64) -> Header {
    let mut header = Header::new_gnu();
    header.set_entry_type(kind);
    header.set_mode(mode);
    header.set_size(size);
    header.set_uid(0);
    header.set_gid(0);
    header
}
