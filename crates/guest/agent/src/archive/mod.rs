//! The program with which a build copies files into its machine, and from one machine to another.
//! BusyBox's `tar` and `chown` would drop extended attributes, such as file capabilities, and large owners.

pub mod members;
mod own_files;
pub mod pack;
#[cfg(test)]
mod tests;
mod unpack;
pub mod zstd;

use std::fs;
use std::io::{self, BufReader, BufWriter, Read};
use std::os::unix::fs::{chroot, lchown};
use std::path::Path;

use anyhow::Context;
use flate2::bufread::MultiGzDecoder;
use lzma_rust2::XzReader;
use rustix::fs::{XattrFlags, lgetxattr, lsetxattr};
use walkdir::WalkDir;

use self::own_files::OwnFiles;

const BUFFER_BYTES: usize = 256 << 10;
/// Linux's limit on the value of an extended attribute, and on the list of a file's.
const MAX_ATTRIBUTE_BYTES: usize = 64 << 10;
/// What the key of a pax record begins with, if that holds an extended attribute.
const ATTRIBUTE_KEY: &[u8] = b"SCHILY.xattr.";

/// Does what `arguments` say. The flags of `unpack` mean what they do to `tar`.
pub fn run(arguments: &[&str]) -> anyhow::Result<()> {
    match *arguments {
        ["pack", directory, ref bare_root @ ..] => {
            let output = fs::File::from(rustix::io::dup(io::stdout())?);
            let own =
                bare_root.first().map(|it| OwnFiles::in_root(it.as_ref())).unwrap_or_default();
            pack::pack(directory.as_ref(), &own, BufWriter::with_capacity(BUFFER_BYTES, output))
        }
        ["unpack", directory, flags] => {
            // No path and no link in the archive can then lead out of the directory.
            chroot(directory).and_then(|()| std::env::set_current_dir("/"))?;
            let input = BufReader::with_capacity(BUFFER_BYTES, io::stdin().lock());
            let (root, keeps_dates) = (Path::new("/"), !flags.contains('m'));
            match flags.contains('z') {
                true => unpack::unpack(MultiGzDecoder::new(input), root, keeps_dates),
                false => unpack::unpack(input, root, keeps_dates),
            }
        }
        ["chown", uid, gid, path] => give_away(path.as_ref(), uid.parse()?, gid.parse()?),
        ["unxz", path] => print(XzReader::new(BufReader::new(fs::File::open(path)?), true)),
        ["unzstd", path] => print(zstd::Decoder::new(BufReader::new(fs::File::open(path)?))),
        _ => anyhow::bail!("this is run by a build, and not by hand"),
    }
}

/// Copies a decompressed stream to the output.
fn print(stream: impl Read) -> anyhow::Result<()> {
    let mut output = fs::File::from(rustix::io::dup(io::stdout())?);
    let mut stream = BufReader::with_capacity(BUFFER_BYTES, stream);
    Ok(io::copy(&mut stream, &mut output).map(drop)?)
}

/// Changes the owner of a tree, and puts back the set-id bits and capabilities that Linux then clears.
fn give_away(tree: &Path, uid: u32, gid: u32) -> anyhow::Result<()> {
    const CAPABILITIES: &str = "security.capability";
    let mut value = vec![0; MAX_ATTRIBUTE_BYTES];
    for entry in WalkDir::new(tree).follow_root_links(false) {
        let entry = entry?;
        let (path, before) = (entry.path(), entry.metadata()?);
        let capabilities = lgetxattr(path, CAPABILITIES, &mut value[..]);
        lchown(path, Some(uid), Some(gid)).with_context(|| path.display().to_string())?;
        if before.is_file() {
            fs::set_permissions(path, before.permissions())?;
        }
        if let Ok(length) = capabilities {
            lsetxattr(path, CAPABILITIES, &value[..length], XattrFlags::empty())?;
        }
    }
    Ok(())
}
