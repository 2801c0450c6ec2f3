//! Writes a directory as a tar file.

use std::collections::hash_map::{Entry, HashMap};
use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{FileTypeExt, MetadataExt};
use std::path::Path;

use anyhow::Context;
use rustix::fs::{lgetxattr, llistxattr, llistxattr_query, major, minor};
use rustix::io::Errno;
use tar::{EntryType, Header, HeaderMode};
use walkdir::WalkDir;

use super::members::{self, Records};
use super::own_files::OwnFiles;
use super::{ATTRIBUTE_KEY, MAX_ATTRIBUTE_BYTES};

struct Packer<W: Write> {
    archive: tar::Builder<W>,
    /// The first name of each file that has several, by its device and inode.
    first_names: HashMap<(u64, u64), Vec<u8>>,
}

/// `directory` has a directory for each source. A source is packed even if it is among `own`, since
/// somebody has named it.
pub(super) fn pack(directory: &Path, own: &OwnFiles, output: impl Write) -> anyhow::Result<()> {
    let mut packer = Packer { archive: tar::Builder::new(output), first_names: HashMap::new() };
    let is_wanted = |entry: &walkdir::DirEntry| entry.depth() <= 2 || !own.has(entry.path());
    for entry in WalkDir::new(directory).min_depth(1).into_iter().filter_entry(is_wanted) {
        let path = entry?.into_path();
        let name = path.strip_prefix(directory)?;
        packer.add(&path, name).with_context(|| format!("cannot copy {}", name.display()))?;
    }
    Ok(packer.archive.into_inner()?.flush()?)
}

impl<W: Write> Packer<W> {
    fn add(&mut self, path: &Path, name: &Path) -> io::Result<()> {
        let (metadata, name) = (fs::symlink_metadata(path)?, name.as_os_str().as_bytes());
        if metadata.file_type().is_socket() {
            return Ok(());
        }
        // GNU's header holds numbers of any size.
        let (mut header, mut records) = (Header::new_gnu(), attributes(path, |_| true)?);
        header.set_metadata_in_mode(&metadata, HeaderMode::Complete);
        header.set_device_major(major(metadata.rdev()))?;
        header.set_device_minor(minor(metadata.rdev()))?;
        records.insert("path".into(), name.into());
        if metadata.is_symlink() {
            records.insert("linkpath".into(), fs::read_link(path)?.as_os_str().as_bytes().into());
        } else if metadata.is_file() && metadata.nlink() > 1 {
            match self.first_names.entry((metadata.dev(), metadata.ino())) {
                Entry::Vacant(unseen) => drop(unseen.insert(name.into())),
                Entry::Occupied(first) => {
                    records.insert("linkpath".into(), first.get().clone());
                    header.set_entry_type(EntryType::Link);
                    header.set_size(0);
                }
            }
        }
        append_records(&mut self.archive, &records)?;
        header.set_cksum();
        match header.entry_type().is_file() {
            true => self.archive.append(&header, File::open(path)?),
            false => self.archive.append(&header, io::empty()),
        }
    }
}

/// Adds a pax header, which describes the next member.
pub fn append_records<W: Write>(
    archive: &mut tar::Builder<W>,
    records: &Records,
) -> io::Result<()> {
    let (mut extension, records) = (Header::new_ustar(), members::encode(records));
    extension.set_entry_type(EntryType::XHeader);
    extension.set_size(records.len() as u64);
    extension.set_cksum();
    archive.append(&extension, &records[..])
}

/// Those of a file's extended attributes whose names are wanted, as pax records.
pub fn attributes(path: &Path, is_wanted: impl Fn(&[u8]) -> bool) -> io::Result<Records> {
    let mut records = Records::new();
    if matches!(llistxattr_query(path), Ok(0) | Err(Errno::OPNOTSUPP)) {
        return Ok(records);
    }
    let mut buffer = vec![0; MAX_ATTRIBUTE_BYTES];
    let length = llistxattr(path, &mut buffer[..])?;
    let names = buffer[..length].to_vec();
    for name in names.split(|&byte| byte == 0).filter(|name| !name.is_empty() && is_wanted(name)) {
        let length = lgetxattr(path, name, &mut buffer[..])?;
        records.insert([ATTRIBUTE_KEY, name].concat(), buffer[..length].into());
    }
    Ok(records)
}
