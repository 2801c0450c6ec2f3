//! Checking a template's upload against the hash that is its name.
//!
//! That hash covers the step as well as the files, so only a build can check it. A step is cached under
//! the hash that its files really have, and only an upload that matches is offered to other tokens.

use std::io::{self, BufRead, BufReader, Read};

use bytes::{Buf, Bytes};
use futures::TryStreamExt;
use ring::digest::{Context, SHA256};
use roost_types::Shape;
use rustix::fs::FileType;
use tar::EntryType;
use tokio::sync::mpsc;

use super::Build;
use crate::records::uploads::Upload;
use crate::tuning::{MAX_TEXT_BYTES, READ_BYTES, UNPACKED_DISKS};

impl Build {
    /// The upload of this `name`, and what stands for its files in the cache.
    pub(super) async fn checked_upload(
        &self,
        name: &str,
        heading: &str,
        shape: Shape,
    ) -> anyhow::Result<(Upload, String)> {
        let upload = self.upload(name).await?;
        if upload.is_checked {
            return Ok((upload, name.into()));
        }
        let ((sender, parts), heading) = (mpsc::channel(1), heading.to_owned());
        let most_bytes = (u64::from(shape.disk_mib) << 20) * UNPACKED_DISKS;
        let hash = move || files_hash(&heading, Parts(parts, Bytes::new()), most_bytes);
        let hash = tokio::task::spawn_blocking(hash);
        let mut stored = self.shop.read_upload(&upload);
        while let Some(part) = stored.try_next().await?
            && sender.send(part).await.is_ok()
        {}
        drop(sender);
        // If it cannot be read, the step that unpacks it says why.
        let hash = hash.await?.unwrap_or_else(|_| upload.id.to_string());
        let (records, matches) = (&self.shop.records, hash == name);
        self.shop
            .retried(|| records.note_checked(&self.order.scope, name, upload.id, matches))
            .await?;
        Ok((upload, hash))
    }
}

/// The parts that are yet to come, and the rest of the last.
struct Parts(mpsc::Receiver<Bytes>, Bytes);

impl Read for Parts {
    fn read(&mut self, out: &mut [u8]) -> io::Result<usize> {
        if self.1.is_empty() {
            self.1 = self.0.blocking_recv().unwrap_or_default();
        }
        (&mut self.1).reader().read(out)
    }
}

/// It fails once it has given as many bytes as it has been allowed.
struct Rationed<'a, R>(R, &'a std::cell::Cell<u64>);

impl<R: Read> Read for Rationed<'_, R> {
    fn read(&mut self, out: &mut [u8]) -> io::Result<usize> {
        let count = self.0.read(out)?;
        self.1.set(self.1.get().checked_sub(count as u64).ok_or(io::ErrorKind::FileTooLarge)?);
        Ok(count)
    }
}

/// The hash that E2B's SDKs give the files in `tar`, which may be gzipped. It leaves out dates and owners.
fn files_hash(heading: &str, tar: impl Read, mut most_bytes: u64) -> io::Result<String> {
    let (mut tar, mut hash) = (BufReader::new(tar), Context::new(&SHA256));
    let tar: Box<dyn Read> = match tar.fill_buf()?.starts_with(&[0x1f, 0x8b]) {
        true => Box::new(flate2::bufread::MultiGzDecoder::new(tar)),
        false => Box::new(tar),
    };
    hash.update(heading.as_bytes());
    // A member's headers are read into memory, whatever length they claim.
    let (ration, mut piece) = (MAX_TEXT_BYTES.into(), vec![0; READ_BYTES as usize]);
    for entry in tar::Archive::new(Rationed(tar, &ration)).entries()? {
        let mut entry = entry?;
        let bytes = entry.size().saturating_add(MAX_TEXT_BYTES - ration.get());
        most_bytes = most_bytes.checked_sub(bytes).ok_or(io::ErrorKind::FileTooLarge)?;
        let (path, target) = (entry.path_bytes(), entry.link_name_bytes().unwrap_or_default());
        let (kind, size) = match entry.header().entry_type() {
            EntryType::Directory => (FileType::Directory, String::new()),
            EntryType::Symlink => (FileType::Symlink, target.len().to_string()),
            EntryType::Regular => (FileType::RegularFile, entry.size().to_string()),
            other => (FileType::Unknown, format!("{other:?}")),
        };
        hash.update(path.strip_suffix(b"/").unwrap_or(&path));
        hash.update(
            format!("{}{size}", kind.as_raw_mode() | entry.header().mode()? & 0o7777).as_bytes(),
        );
        hash.update(&target);
        ration.set(entry.size());
        while let count @ 1.. = entry.read(&mut piece)? {
            hash.update(&piece[..count]);
        }
        ration.set(MAX_TEXT_BYTES);
    }
    Ok(hex::encode(hash.finish()))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::dockerfile::context::header;

    #[test]
    fn a_gzipped_tar_file_has_the_hash_that_e2b_gives_its_files_unless_it_unpacks_to_too_much() {
        let mut tar =
            tar::Builder::new(flate2::write::GzEncoder::new(Vec::new(), Default::default()));
        tar.append_data(&mut header(EntryType::Directory, 0o755, 0), "site/", &[][..]).unwrap();
        tar.append_data(&mut header(EntryType::Regular, 0o644, 5), "site/a", &b"hello"[..])
            .unwrap();
        tar.append_link(&mut header(EntryType::Symlink, 0o777, 0), "site/b", "a").unwrap();
        let tar = tar.into_inner().unwrap().finish().unwrap();
        let hashed = ["COPY site www", "site16877", "site/a331885hello", "site/b414711a"].concat();
        let expected = hex::encode(ring::digest::digest(&SHA256, hashed.as_bytes()));
        assert_eq!(files_hash("COPY site www", &tar[..], 1 << 20).unwrap(), expected);
        assert!(files_hash("COPY site www", &tar[..], 1024).is_err());
    }
}
