//! A backup in one file: a tar archive that only grows, with a member for each object.
//!
//! A later member replaces an earlier one of the same name, as it does for `tar` itself.

use std::collections::BTreeMap;
use std::fs::{File, Permissions};
use std::io;
use std::ops::{Bound, Range};
use std::os::unix::fs::{FileExt, OpenOptionsExt, PermissionsExt};
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, ensure};
use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::Mutex;
use roost_chunks::PackId;
use roost_store::{
    Backend, Condition, ETag, Listed, MAX_PAGE_OBJECTS, Object, Page, Part, StoreError,
};
use tar::Header;

const BLOCK_BYTES: u64 = 512;
/// A backup holds the memory and the secrets of its machines, so only its owner may read it.
const MODE: u32 = 0o600;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Access {
    Read,
    Append,
}

pub struct TarFile(Arc<Archive>);

struct Archive {
    file: File,
    /// Where each member's bytes are.
    members: Mutex<BTreeMap<String, Range<u64>>>,
    /// Where the next member goes. It is locked while one is written.
    end: Mutex<u64>,
}

impl TarFile {
    /// Opens the archive. To append, it is created if it is missing, and a last member that was
    /// cut short is dropped.
    pub fn open(path: &Path, access: Access) -> anyhow::Result<Self> {
        let (appends, existed) = (access == Access::Append, path.exists());
        let file =
            File::options().read(true).write(appends).create(appends).mode(MODE).open(path)?;
        let locked = if appends { file.try_lock() } else { file.try_lock_shared() };
        locked.context("another export or import is using it")?;
        let (members, end) = scan(&file)?;
        // An archive that has no whole member may be some other file, and is not to be harmed.
        let is_ours =
            members.contains_key(crate::backup::MARKER_KEY) || file.metadata()?.len() == 0;
        ensure!(is_ours, "it is not a backup. A new backup needs a new file");
        if appends {
            file.set_len(end)?;
            if existed && end == 0 && file.metadata()?.permissions().mode() & 0o077 != 0 {
                let private = file.set_permissions(Permissions::from_mode(MODE));
                private.context("others may read it. Name a file that does not exist yet")?;
            }
            let folder = path.canonicalize()?.parent().map(File::open).transpose()?;
            folder.map_or(Ok(()), |folder| folder.sync_all())?;
        }
        Ok(Self(Arc::new(Archive { file, members: members.into(), end: end.into() })))
    }

    async fn blocking<T: Send + 'static>(
        &self,
        work: impl FnOnce(&Archive) -> io::Result<T> + Send + 'static,
    ) -> Result<T, StoreError> {
        let archive = self.0.clone();
        let outcome = tokio::task::spawn_blocking(move || work(&archive)).await;
        let outcome = outcome.unwrap_or_else(|error| Err(error.into()));
        outcome.map_err(|error| StoreError::Unreachable(error.to_string()))
    }
}

/// Finds the whole members, and where the last of them ends.
fn scan(file: &File) -> anyhow::Result<(BTreeMap<String, Range<u64>>, u64)> {
    let (length, mut members, mut end) = (file.metadata()?.len(), BTreeMap::new(), 0);
    while end + BLOCK_BYTES <= length {
        let mut block = [0; BLOCK_BYTES as usize];
        file.read_exact_at(&mut block, end)?;
        // Looking for the next header would be unsafe, since a guest's pages may hold forged ones.
        let Some((name, size)) = parse(Header::from_byte_slice(&block)) else {
            ensure!(
                end == 0,
                "it is damaged at byte {end}. A copy that is cut off there, by `truncate -s {end}`, \
                 has every export that ended before"
            );
            break;
        };
        let start = end + BLOCK_BYTES;
        if size > length || start + size.next_multiple_of(BLOCK_BYTES) > length {
            break;
        }
        members.insert(name, start..start + size);
        end = start + size.next_multiple_of(BLOCK_BYTES);
    }
    Ok((members, end))
}

fn parse(header: &Header) -> Option<(String, u64)> {
    let mut summed = header.clone();
    summed.set_cksum();
    let is_sound = header.cksum().ok()? == summed.cksum().ok()?;
    let name = String::from_utf8(header.path_bytes().into_owned()).ok()?;
    Some((name, header.size().ok()?)).filter(|_| is_sound)
}

impl Archive {
    /// Adds a member, unless it `must_be_new` and is not.
    fn append(&self, name: String, body: &[Bytes], must_be_new: bool) -> io::Result<Option<u64>> {
        let mut end = self.end.lock();
        if must_be_new && self.members.lock().contains_key(&name) {
            return Ok(None);
        }
        // A pack is synced by the catalog that names it, which is durable only after all before it.
        let commits = PackId::parse(&name).is_none();
        let size = body.iter().map(|piece| piece.len() as u64).sum();
        let mut header = Header::new_ustar();
        header.set_path(&name)?;
        header.set_size(size);
        header.set_mode(MODE);
        header.set_cksum();
        let mut bytes = header.as_bytes().to_vec();
        body.iter().for_each(|piece| bytes.extend_from_slice(piece));
        bytes.resize(bytes.len().next_multiple_of(BLOCK_BYTES as usize), 0);

        let sync = || if commits { self.file.sync_data() } else { Ok(()) };
        let written =
            sync().and_then(|()| self.file.write_all_at(&bytes, *end)).and_then(|()| sync());
        // A shorter member may come next, and the rest of this one must not be left behind it.
        written.or_else(|error| self.file.set_len(*end).and(Err(error)))?;
        let start = *end + BLOCK_BYTES;
        self.members.lock().insert(name, start..start + size);
        *end += bytes.len() as u64;
        Ok(Some(start))
    }
}

#[async_trait]
impl Backend for TarFile {
    async fn get(&self, key: &str, part: Part) -> Result<Object, StoreError> {
        let member = self.0.members.lock().get(key).cloned().ok_or(StoreError::NotFound)?;
        let size = member.end - member.start;
        let Range { start, end } = match part {
            Part::Whole => 0..size,
            Part::Range(range) => range.start.min(size)..range.end.min(size),
            Part::Suffix(length) => size.saturating_sub(length)..size,
        };
        let read = move |archive: &Archive| {
            let mut bytes = vec![0; end.saturating_sub(start) as usize];
            archive.file.read_exact_at(&mut bytes, member.start + start).map(|()| bytes.into())
        };
        Ok(Object { bytes: self.blocking(read).await?, etag: ETag(member.start.to_string()), size })
    }

    async fn put(&self, key: &str, body: Vec<Bytes>, when: Condition) -> Result<ETag, StoreError> {
        assert!(!matches!(when, Condition::Matches(_)), "nothing in a backup is updated");
        let key = key.to_owned();
        let start =
            self.blocking(move |it| it.append(key, &body, when == Condition::Absent)).await?;
        start.map(|start| ETag(start.to_string())).ok_or(StoreError::Refused)
    }

    async fn list(&self, prefix: &str, after: Option<&str>) -> Result<Page, StoreError> {
        let members = self.0.members.lock();
        let from =
            after.filter(|it| *it >= prefix).map_or(Bound::Included(prefix), Bound::Excluded);
        let mut listed = (members.range::<str, _>((from, Bound::Unbounded)))
            .take_while(|(key, _)| key.starts_with(prefix))
            .map(|(key, at)| Listed { key: key.clone(), size: at.end - at.start, etag: None });
        let objects = listed.by_ref().take(MAX_PAGE_OBJECTS).collect();
        Ok(Page { objects, more: listed.next().is_some() })
    }

    async fn delete(&self, _: &[String]) -> Result<(), StoreError> {
        unreachable!("nothing in a backup is deleted")
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::backup::MARKER_KEY;

    async fn put(file: &TarFile, key: &str, bytes: &[u8]) {
        file.put(key, vec![Bytes::copy_from_slice(bytes)], Condition::None).await.unwrap();
    }

    /// An archive whose members end at 1,024, 3,072 and 4,096 bytes.
    async fn sample(path: &Path) -> Vec<u8> {
        let file = TarFile::open(path, Access::Append).unwrap();
        put(&file, MARKER_KEY, b"{}").await;
        put(&file, &format!("machines/{}/{}", "a".repeat(63), "1".repeat(60)), &[7; 1500]).await;
        put(&file, MARKER_KEY, b"later").await;
        std::fs::read(path).unwrap()
    }

    #[tokio::test]
    async fn an_empty_file_that_becomes_a_backup_is_readable_only_by_its_owner() {
        let dir = tempfile::tempdir().unwrap();
        let path = dir.path().join("backup.tar");
        let mode = Permissions::from_mode(0o644);
        File::create(&path).unwrap().set_permissions(mode).unwrap();
        sample(&path).await;
        assert_eq!(path.metadata().unwrap().permissions().mode() & 0o777, MODE);
    }

    #[tokio::test]
    async fn an_archive_that_was_cut_short_anywhere_goes_on_and_tar_can_read_it() {
        let dir = tempfile::tempdir().unwrap();
        let path = dir.path().join("backup.tar");
        let whole = sample(&path).await;
        for length in (1024..=whole.len()).step_by(128) {
            std::fs::write(&path, &whole[..length]).unwrap();
            put(&TarFile::open(&path, Access::Append).unwrap(), "new", b"bytes").await;
            let file = TarFile::open(&path, Access::Read).unwrap();
            let listed = file.list("machines/", None).await.unwrap().objects;
            assert_eq!(listed.len(), usize::from(length >= 3072));
            assert_eq!(file.get("new", Part::Range(1..9)).await.unwrap().bytes, "ytes");
            let marker = file.get(MARKER_KEY, Part::Whole).await.unwrap().bytes;
            assert_eq!(marker, if length == 4096 { "later" } else { "{}" });
            let mut archive = tar::Archive::new(File::open(&path).unwrap());
            let last = archive.entries().unwrap().map(Result::unwrap).last().unwrap();
            assert_eq!(*last.path_bytes(), *b"new");
        }
    }

    #[tokio::test]
    async fn a_damaged_archive_another_file_and_one_in_use_are_refused_and_left_alone() {
        let dir = tempfile::tempdir().unwrap();
        let path = dir.path().join("backup.tar");
        let mut damaged = sample(&path).await;
        let reader = TarFile::open(&path, Access::Read).unwrap();
        assert!(TarFile::open(&path, Access::Append).is_err());
        drop(reader);
        // This is a digit of the second member's size.
        damaged[1024 + 126] ^= 1;
        for (bytes, why) in [
            (damaged, "at byte 1024"),
            (b"a letter".into(), "not a backup"),
            (vec![1; 9000], "not a backup"),
        ] {
            std::fs::write(&path, &bytes).unwrap();
            let error = TarFile::open(&path, Access::Append).err().unwrap();
            assert!(error.to_string().contains(why), "{error}");
            assert_eq!(std::fs::read(&path).unwrap(), bytes);
        }
    }
}
