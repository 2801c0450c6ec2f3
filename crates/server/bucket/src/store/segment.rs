//! Segment files: appending, reading, and recovery after a crash.

use std::fs::{self, File, TryLockError};
use std::io::{self, IoSlice, IoSliceMut};
use std::ops::Range;
use std::os::unix::fs::{FileExt, OpenOptionsExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use bytes::Bytes;
use parking_lot::Mutex;
use rustix::io::{Errno, ReadWriteFlags};

use super::record::{FRAME_BYTES, Head, MAGIC, MAX_HEAD_BYTES, Place, Record};
use crate::tuning::{HEAD_GUESS_BYTES, LOCK_TIMEOUT, SCAN_BYTES};

/// Segments hold guests' memory and disks, which are for no other account to read.
const MODE: u32 = 0o600;

/// ext4 counts up to so many blocks as free, and keeps them from root too.
const EXT4_OWN_BLOCKS: u64 = 4096;

/// The directory of segments, locked against other processes.
pub(super) struct Directory {
    path: PathBuf,
    handle: File,
    next_id: AtomicU64,
}

pub(super) struct Segment {
    pub id: u64,
    file: File,
    /// Where the next record goes, or `None` once the segment is sealed, which means read-only. The
    /// writer holds this lock until the index has its records, so the index knows all of a sealed
    /// segment.
    pub end: Mutex<Option<u64>>,
}

/// A record, and where in its segment it lies.
pub(super) struct Placed {
    pub record: Record,
    pub extent: Range<u64>,
}

impl Placed {
    pub fn body(&self) -> Range<u64> {
        self.extent.end - self.record.body_bytes()..self.extent.end
    }
}

fn invalid(reason: impl ToString) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, reason.to_string())
}

impl Directory {
    pub fn open(path: &Path) -> io::Result<Self> {
        let path = std::path::absolute(path)?;
        let existing = path.ancestors().position(Path::exists).unwrap_or_default();
        fs::create_dir_all(&path)?;
        for directory in path.ancestors().take(existing + 1) {
            File::open(directory)?.sync_all()?;
        }
        let (handle, start) = (File::open(&path)?, Instant::now());
        loop {
            match handle.try_lock() {
                Ok(()) => break,
                Err(TryLockError::Error(error)) => return Err(error),
                Err(TryLockError::WouldBlock) if start.elapsed() > LOCK_TIMEOUT => {
                    return Err(io::Error::other("another `roost bucket` is using it"));
                }
                Err(TryLockError::WouldBlock) => std::thread::sleep(Duration::from_millis(10)),
            }
        }
        // A predecessor may have died between removing a segment and making that durable.
        handle.sync_all()?;
        let directory = Self { path, handle, next_id: AtomicU64::new(0) };
        let last_id = directory.segment_ids()?.into_iter().max().unwrap_or(0);
        directory.next_id.store(last_id + 1, Ordering::Relaxed);
        Ok(directory)
    }

    /// How much more this user may write. It is boundless if the file system does not say.
    pub fn free_bytes(&self) -> u64 {
        let is_root = rustix::process::geteuid().is_root();
        self.measure(|disk| {
            disk.f_bavail.max(if is_root {
                disk.f_bfree.saturating_sub(EXT4_OWN_BLOCKS)
            } else {
                0
            })
        })
    }

    /// The size of the file system, likewise.
    pub fn disk_bytes(&self) -> u64 {
        self.measure(|disk| disk.f_blocks)
    }

    fn measure(&self, blocks: impl Fn(&rustix::fs::StatVfs) -> u64) -> u64 {
        let disk = rustix::fs::fstatvfs(&self.handle).ok().filter(|it| it.f_blocks > 0);
        disk.map_or(u64::MAX, |disk| blocks(&disk).saturating_mul(disk.f_frsize))
    }

    fn path_of(&self, id: u64) -> PathBuf {
        self.path.join(format!("{id:012}.segment"))
    }

    pub fn segment_ids(&self) -> io::Result<Vec<u64>> {
        let mut ids = Vec::new();
        for entry in fs::read_dir(&self.path)? {
            let entry = entry?;
            let name = entry.file_name();
            let stem = name.to_str().and_then(|name| name.strip_suffix(".segment"));
            let id = stem.and_then(|stem| stem.parse::<u64>().ok());
            ids.extend(id.filter(|&id| self.path_of(id) == entry.path()));
        }
        Ok(ids)
    }

    pub fn create(&self) -> io::Result<Arc<Segment>> {
        let id = self.next_id.fetch_add(1, Ordering::Relaxed);
        let path = self.path_of(id);
        let file = File::options().read(true).write(true).create_new(true).mode(MODE).open(path)?;
        self.handle.sync_all()?;
        Ok(Arc::new(Segment { id, file, end: Mutex::new(Some(0)) }))
    }

    /// Removes a segment durably. Readers that have it open can finish.
    pub fn remove(&self, segment: &Segment) -> io::Result<()> {
        match fs::remove_file(self.path_of(segment.id)) {
            Err(error) if error.kind() != io::ErrorKind::NotFound => Err(error),
            _ => self.handle.sync_all(),
        }
    }

    /// Opens a segment as sealed, and cuts off what a crash tore. None of that was acknowledged.
    pub fn recover(&self, id: u64) -> io::Result<(Arc<Segment>, Vec<Placed>)> {
        let path = self.path_of(id);
        let file = File::options().read(true).write(true).open(&path)?;
        // Earlier releases left segments readable by all. Another user's cannot be changed.
        let _ = file.set_permissions(fs::Permissions::from_mode(MODE));
        let segment = Segment { id, file, end: Mutex::new(None) };
        let (mut records, durable_before) = segment.scan()?;
        let size = segment.size()?;
        let end_of = |records: &[Placed]| records.last().map_or(0, |last| last.extent.end);
        if segment.was_durable_at(end_of(&records), size)? {
            let (path, at) = (path.display(), end_of(&records));
            return Err(invalid(format!("{path} is damaged at byte {at}, and not by a crash")));
        }
        let unsure = records.partition_point(|placed| placed.extent.start < durable_before);
        for position in unsure..records.len() {
            if !segment.body_is_whole(&records[position])? {
                records.truncate(position);
                break;
            }
        }
        if end_of(&records) < size {
            tracing::info!(id, bytes = size - end_of(&records), "cutting off a torn write");
            segment.file.set_len(end_of(&records))?;
        }
        // After a kill, whole records may be only in the page cache, and are about to be visible.
        segment.file.sync_data()?;
        // A disk that has no room for a mark must still be read.
        if records.last().is_some_and(|last| !last.record.is_mark())
            && segment.mark_durable(end_of(&records)).is_err()
        {
            segment.file.set_len(end_of(&records))?;
        }
        records.retain(|placed| !placed.record.is_mark());
        Ok((Arc::new(segment), records))
    }
}

impl Segment {
    pub fn size(&self) -> io::Result<u64> {
        Ok(self.file.metadata()?.len())
    }

    /// Writes records at `start`, the segment's end, makes them durable, and returns them with the
    /// new end. After an error none of them is there.
    pub fn append(
        &self,
        start: u64,
        writes: Vec<(Record, Vec<Bytes>)>,
    ) -> io::Result<(Vec<Placed>, u64)> {
        let (mut pieces, mut placed, mut offset) = (Vec::new(), Vec::new(), start);
        for (record, body) in writes {
            let head = Head { durable_before: start, record };
            let frame = head.frame(Place { segment: self.id, offset });
            let end = offset + frame.len() as u64 + head.record.body_bytes();
            pieces.push(Bytes::from(frame));
            pieces.extend(body.into_iter().filter(|piece| !piece.is_empty()));
            placed.push(Placed { record: head.record, extent: offset..end });
            offset = end;
        }
        let synced = self.write_all(start, &pieces).and_then(|()| self.file.sync_data());
        let outcome = synced.and_then(|()| self.mark_durable(offset));
        if outcome.is_err()
            && let Err(error) = self.file.set_len(start).and_then(|()| self.file.sync_data())
        {
            // Records that the index does not know could come to life at the next start.
            tracing::error!(%error, "cannot take back a failed write, so cannot go on");
            std::process::abort();
        }
        Ok((placed, outcome?))
    }

    /// Says that all before `end` has been synced, so that rot there is not taken for a torn write.
    /// That needs a sync of its own, and a place that no later write can tear. Returns the new end.
    fn mark_durable(&self, end: u64) -> io::Result<u64> {
        let head = Head { durable_before: end, record: Record::mark() };
        let frame = head.frame(Place { segment: self.id, offset: end });
        self.file.write_all_at(&frame, end)?;
        self.file.sync_data()?;
        Ok(end + frame.len() as u64)
    }

    fn write_all(&self, mut offset: u64, pieces: &[Bytes]) -> io::Result<()> {
        let mut slices: Vec<IoSlice> = pieces.iter().map(|piece| IoSlice::new(piece)).collect();
        let mut rest = &mut slices[..];
        while !rest.is_empty() {
            match rustix::io::pwritev(&self.file, rest, offset) {
                Ok(0) => return Err(io::ErrorKind::WriteZero.into()),
                Ok(written) => {
                    offset += written as u64;
                    IoSlice::advance_slices(&mut rest, written);
                }
                Err(Errno::INTR) => {}
                Err(error) => return Err(error.into()),
            }
        }
        Ok(())
    }

    /// Reads from the page cache on the spot, and from the disk on another thread.
    pub async fn read(self: &Arc<Self>, range: Range<u64>) -> io::Result<Bytes> {
        let mut bytes = vec![0; (range.end - range.start) as usize];
        let buffers = &mut [IoSliceMut::new(&mut bytes)];
        let cached = rustix::io::preadv2(&self.file, buffers, range.start, ReadWriteFlags::NOWAIT);
        let cached = cached.unwrap_or(0);
        if cached == bytes.len() {
            return Ok(bytes.into());
        }
        let segment = self.clone();
        let rest = move || {
            segment.file.read_exact_at(&mut bytes[cached..], range.start + cached as u64)?;
            Ok(bytes.into())
        };
        tokio::task::spawn_blocking(rest).await?
    }

    pub fn read_blocking(&self, range: Range<u64>) -> io::Result<Vec<u8>> {
        let mut bytes = vec![0; (range.end - range.start) as usize];
        self.file.read_exact_at(&mut bytes, range.start)?;
        Ok(bytes)
    }

    /// The records up to the first that is cut short or has a bad head, and the last durable mark.
    pub fn scan(&self) -> io::Result<(Vec<Placed>, u64)> {
        let size = self.size()?;
        let (mut records, mut durable_before, mut offset) = (Vec::new(), 0, 0);
        loop {
            let mut bytes = self.read_blocking(offset..size.min(offset + HEAD_GUESS_BYTES))?;
            let Some(frame_bytes) = Head::frame_bytes(&bytes) else { break };
            let body_offset = offset + frame_bytes as u64;
            if frame_bytes > bytes.len() {
                bytes = self.read_blocking(offset..size.min(body_offset))?;
            }
            let Some(head) = Head::unframe(&bytes, Place { segment: self.id, offset }) else {
                break;
            };
            let head = head.map_err(invalid)?;
            durable_before = head.durable_before;
            let end = body_offset.saturating_add(head.record.body_bytes());
            if end > size {
                break;
            }
            records.push(Placed { record: head.record, extent: offset..end });
            offset = end;
        }
        Ok((records, durable_before))
    }

    fn body_is_whole(&self, placed: &Placed) -> io::Result<bool> {
        let (body, mut crc) = (placed.body(), crc32fast::Hasher::new());
        for start in body.clone().step_by(SCAN_BYTES as usize) {
            crc.update(&self.read_blocking(start..body.end.min(start + SCAN_BYTES))?);
        }
        Ok(placed.record.meta.as_ref().is_none_or(|meta| meta.crc32 == crc.finalize()))
    }

    /// Whether some later record says that the bytes at `offset` had been made durable.
    fn was_durable_at(&self, offset: u64, size: u64) -> io::Result<bool> {
        for start in (offset..size).step_by(SCAN_BYTES as usize) {
            let end = start + SCAN_BYTES + (FRAME_BYTES + MAX_HEAD_BYTES) as u64;
            let window = self.read_blocking(start..size.min(end))?;
            let says_so = |at: usize| {
                let place = Place { segment: self.id, offset: start + at as u64 };
                let head = Head::unframe(&window[at..], place);
                matches!(head, Some(Ok(head)) if head.durable_before > offset)
            };
            if memchr::memmem::find_iter(&window, MAGIC).any(says_so) {
                return Ok(true);
            }
        }
        Ok(false)
    }
}
