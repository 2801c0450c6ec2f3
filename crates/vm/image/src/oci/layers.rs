//! Applies an image's layers, one upon another, and writes the result as one tar file.
//!
//! Each layer is read once. Names and attributes go into a tree in memory, and data into a spool.
//! As in a filesystem, names share inodes, so a hard link keeps its data when a later layer
//! replaces or removes the name that it was made from.

use std::collections::{BTreeMap, HashMap};
use std::ffi::OsStr;
use std::io::{self, Read, Write};
use std::os::unix::ffi::OsStrExt;
use std::path::{Component, Path, PathBuf};
use std::rc::Rc;

use anyhow::{Context, bail, ensure};
use roost_init::HOME;
use tar::{EntryType, Header};

use super::streams::{Allowance, Checked, Extent, Limited, Spool, decompressed};
use crate::tuning::{MAX_IMAGE_PATH_BYTES, MAX_LINKS_FOLLOWED, MAX_TEXT_BYTES, MAX_TREE_BYTES};
use roost_agent::archive::members::{self, Member, Members, Records};

/// A member of this prefix removes the name after it from the layers below.
const WHITEOUT: &[u8] = b".wh.";
/// A member of this name removes all that the layers below have in its directory.
const OPAQUE: &[u8] = b".wh..wh..opq";
/// About what a name and its inode, or a pax record, take in memory besides their texts.
const NAME_BYTES: usize = 256;
const RECORD_BYTES: usize = 512;

/// The filesystem that the layers so far make.
pub struct Layers {
    /// By relative paths that lead through no link. A directory is followed by all that it holds.
    tree: BTreeMap<PathBuf, Name>,
    spool: Spool,
    /// The number of the layer that is being applied.
    layer: usize,
    tree_bytes: usize,
    disk_bytes: u64,
    allowance: Allowance,
}

struct Name {
    /// The last layer that wrote this, or anything under it.
    layer: usize,
    inode: Rc<Inode>,
}

struct Inode {
    kind: EntryType,
    mode: u32,
    owner: (u64, u64),
    mtime: u64,
    device: (u32, u32),
    target: Vec<u8>,
    records: Records,
    data: Extent,
}

impl Layers {
    pub fn new(disk_bytes: u64, scratch: &Path) -> io::Result<Self> {
        let (spool, allowance) = (Spool::new(scratch)?, Allowance::for_disk(disk_bytes));
        Ok(Self { tree: BTreeMap::new(), spool, layer: 0, tree_bytes: 0, disk_bytes, allowance })
    }

    /// Applies the next layer, which may be compressed. `digest` is that of its plain form.
    pub fn apply(&mut self, layer: impl Read, digest: &str) -> anyhow::Result<()> {
        self.layer += 1;
        let mut allowance = std::mem::replace(&mut self.allowance, Allowance::for_disk(0));
        let mut plain = Checked::new(Limited(decompressed(layer)?, &mut allowance), digest)?;
        let mut members = Members::new(&mut plain);
        while let Some(member) = members.advance()? {
            ensure!(member.path.len() <= MAX_IMAGE_PATH_BYTES, "a path is too long");
            let path = member.path.escape_ascii().to_string();
            self.add(member, &mut members).context(path)?;
        }
        plain.finish()?;
        self.allowance = allowance;
        Ok(())
    }

    fn add(&mut self, member: Member, data: &mut impl Read) -> anyhow::Result<()> {
        let path = inside(&member.path)?;
        // As in Docker, a layer has no say about the root itself.
        let (Some(parent), Some(name)) = (path.parent(), path.file_name()) else { return Ok(()) };
        if let Some(hidden) = name.as_bytes().strip_prefix(WHITEOUT) {
            ensure!(!matches!(hidden, b"" | b"." | b".."), "this whiteout names no file");
            let is_opaque = name.as_bytes() == OPAQUE;
            let top = if is_opaque { parent.into() } else { parent.join(as_path(hidden)) };
            // This layer's own links are not followed: a directory that became one may still list what it lost.
            let above = self.resolve_below(self.layer, top.parent().unwrap_or(&top))?;
            let top = above.join(top.file_name().unwrap_or_default());
            self.remove(&top, |path, name, layer| {
                name.layer < layer && !(is_opaque && path == top)
            });
            return Ok(());
        }
        let inode = if member.header.entry_type().is_hard_link() {
            self.linked(&member.target)?
        } else {
            let mut inode = Inode::of(member)?;
            if inode.kind.is_file() {
                inode.data = self.spool.keep(data)?;
            }
            Rc::new(inode)
        };
        let parent = self.resolve(parent)?;
        self.make_directories(&parent)?;
        let path = parent.join(name);
        if !inode.kind.is_dir() {
            self.remove(&path, |_, _, _| true);
        }
        self.insert(path, inode)
    }

    fn insert(&mut self, path: PathBuf, inode: Rc<Inode>) -> anyhow::Result<()> {
        ensure!(path.as_os_str().len() <= MAX_IMAGE_PATH_BYTES, "the path is too long");
        let records = inode.records.iter().map(|(k, v)| RECORD_BYTES + k.len() + v.len());
        self.tree_bytes +=
            NAME_BYTES + path.as_os_str().len() + inode.target.len() + records.sum::<usize>();
        ensure!(self.tree_bytes <= MAX_TREE_BYTES, "the image has too many files");
        self.tree.insert(path, Name { layer: self.layer, inode });
        Ok(())
    }

    /// Removes those names at or under `top` that `goes` picks. It is told the present layer.
    fn remove(&mut self, top: &Path, goes: impl Fn(&Path, &Name, usize) -> bool) {
        let under = self.tree.range(top.to_owned()..).take_while(|(it, _)| it.starts_with(top));
        let going = under.filter(|(path, name)| goes(path, name, self.layer));
        for path in Vec::from_iter(going.map(|(path, _)| path.clone())) {
            self.tree.remove(&path);
        }
    }

    /// A layer need not list the directories that its members are in.
    fn make_directories(&mut self, deepest: &Path) -> anyhow::Result<()> {
        for path in deepest.ancestors().filter(|path| path.parent().is_some()) {
            match self.tree.get_mut(path) {
                Some(name) if name.inode.kind.is_dir() => name.layer = self.layer,
                Some(_) => bail!("{path:?} is not a directory"),
                None => self.insert(path.into(), Rc::new(Inode::directory()))?,
            }
        }
        Ok(())
    }

    /// The inode that a hard link to `target` shares.
    fn linked(&self, target: &[u8]) -> anyhow::Result<Rc<Inode>> {
        let target = inside(target)?;
        let parent = self.resolve(target.parent().unwrap_or(&target))?;
        let name = self.tree.get(&parent.join(target.file_name().unwrap_or_default()));
        let inode = name.map(|name| name.inode.clone()).filter(|inode| !inode.kind.is_dir());
        inode.with_context(|| format!("it is a hard link to {target:?}, which is not a file"))
    }

    /// Follows the symbolic links in `path` as the guest would, and so never out of the root.
    fn resolve(&self, path: &Path) -> anyhow::Result<PathBuf> {
        self.resolve_below(usize::MAX, path)
    }

    /// The same, for only the links of the layers below `layer`.
    fn resolve_below(&self, layer: usize, path: &Path) -> anyhow::Result<PathBuf> {
        let (mut reached, mut followed) = (PathBuf::new(), 0);
        let mut rest = Vec::from_iter(path.components().rev());
        while let Some(component) = rest.pop() {
            match component {
                Component::RootDir => reached.clear(),
                Component::ParentDir => drop(reached.pop()),
                Component::Normal(name) => {
                    reached.push(name);
                    let inode =
                        self.tree.get(&reached).filter(|it| it.layer < layer).map(|it| &it.inode);
                    if let Some(link) = inode.filter(|inode| inode.kind.is_symlink()) {
                        followed += 1;
                        ensure!(followed <= MAX_LINKS_FOLLOWED, "its links go round in a loop");
                        reached.pop();
                        rest.extend(as_path(&link.target).components().rev());
                    }
                }
                Component::CurDir | Component::Prefix(_) => {}
            }
        }
        Ok(reached)
    }

    /// What a short file says. One that is not there is empty.
    pub fn text(&self, path: &str) -> anyhow::Result<String> {
        let data = self.tree.get(&self.resolve(path.as_ref())?).map(|name| name.inode.data);
        let mut bytes = Vec::new();
        self.spool.open(data.unwrap_or_default()).take(MAX_TEXT_BYTES).read_to_end(&mut bytes)?;
        Ok(String::from_utf8_lossy(&bytes).into())
    }

    /// Writes a tar file in which each path comes once, after its directory.
    pub fn write(self, output: impl Write) -> anyhow::Result<()> {
        let mut tar = tar::Builder::new(output);
        let (mut first_names, mut total_bytes) = (HashMap::new(), 0);
        for (path, Name { inode, .. }) in &self.tree {
            // AUFS kept its own files in directories that are named like whiteouts.
            let is_aufs = path.iter().any(|name| name.as_bytes().starts_with(WHITEOUT));
            if is_aufs || path.starts_with(HOME.trim_start_matches('/')) {
                continue;
            }
            let path = path.as_os_str().as_bytes();
            let first = match Rc::strong_count(inode) {
                1 => path,
                _ => *first_names.entry(Rc::as_ptr(inode)).or_insert(path),
            };
            let (mut header, mut records) = (inode.header()?, inode.records.clone());
            let (mut target, mut data) = (&inode.target[..], inode.data);
            if first != path {
                header.set_entry_type(EntryType::Link);
                (target, data) = (first, Extent::default());
            }
            total_bytes += data.length;
            ensure!(total_bytes <= self.disk_bytes, "its files need a larger --disk-mib");
            records.insert(b"path".into(), path.into());
            if !target.is_empty() {
                records.insert(b"linkpath".into(), target.into());
            }
            let records = members::encode(&records);
            let mut extension = Header::new_ustar();
            extension.set_entry_type(EntryType::XHeader);
            append(&mut tar, extension, records.len() as u64, &records[..])?;
            append(&mut tar, header, data.length, self.spool.open(data))?;
        }
        Ok(tar.into_inner()?.flush()?)
    }
}

fn append(
    tar: &mut tar::Builder<impl Write>,
    mut header: Header,
    size: u64,
    data: impl Read,
) -> io::Result<()> {
    header.set_size(size);
    // The real name is in a pax record, which may be of any length.
    tar.append_data(&mut header, "member", data)
}

impl Inode {
    fn of(Member { header, path, target, mut records, .. }: Member) -> anyhow::Result<Self> {
        use EntryType::{Block, Char, Continuous, Directory, Fifo, GNUSparse, Regular, Symlink};
        let is_sparse = records.keys().any(|key| key.starts_with(b"GNU.sparse."));
        let kind = header.entry_type();
        ensure!(!is_sparse && kind != GNUSparse, "a layer may not hold a sparse file");
        let kind = match kind {
            Regular if path.ends_with(b"/") => Directory,
            Regular | Continuous => Regular,
            Directory | Symlink | Char | Block | Fifo => kind,
            _ => bail!("it is of no type that a file can have"),
        };
        let target = if kind == Symlink { target } else { Vec::new() };
        let is_sound = (1..=MAX_IMAGE_PATH_BYTES).contains(&target.len()) && !target.contains(&0);
        ensure!(kind != Symlink || is_sound, "no link can have its target");
        let device = match kind {
            Char | Block => header.device_major()?.zip(header.device_minor()?).unwrap_or_default(),
            _ => (0, 0),
        };
        // Some tools leave a field blank for zero.
        let owner = members::owner(&header, &records)?;
        let mtime = members::mtime(&header, &records).unwrap_or(0);
        records.retain(|key, _| members::is_attribute(key));
        // An emptied map would keep its memory.
        let records = records.into_iter().collect();
        let (mode, data) = (header.mode()? & 0o7777, Extent::default());
        Ok(Self { kind, mode, owner, mtime, device, target, records, data })
    }

    fn directory() -> Self {
        let (owner, mtime, device, target, records, data) = Default::default();
        Self {
            kind: EntryType::Directory,
            mode: 0o755,
            owner,
            mtime,
            device,
            target,
            records,
            data,
        }
    }

    fn header(&self) -> io::Result<Header> {
        let mut header = Header::new_ustar();
        header.set_entry_type(self.kind);
        header.set_mode(self.mode);
        header.set_uid(self.owner.0);
        header.set_gid(self.owner.1);
        header.set_mtime(self.mtime);
        header.set_device_major(self.device.0)?;
        header.set_device_minor(self.device.1)?;
        Ok(header)
    }
}

fn as_path(bytes: &[u8]) -> &Path {
    Path::new(OsStr::from_bytes(bytes))
}

/// A member's path, relative to the root.
fn inside(path: &[u8]) -> anyhow::Result<PathBuf> {
    ensure!(!path.contains(&0), "its path has a zero byte");
    let mut inside = PathBuf::new();
    for component in as_path(path).components() {
        match component {
            Component::Normal(name) => inside.push(name),
            Component::ParentDir => ensure!(inside.pop(), "it leads outside the image"),
            _ => {}
        }
    }
    Ok(inside)
}
