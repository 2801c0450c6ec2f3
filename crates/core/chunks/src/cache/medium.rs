//! Where the cache's bytes lie: a file, or memory that a test can damage.
//!
//! The file is read with system calls and never mapped: a mapped file that someone cuts short
//! kills its reader with SIGBUS.

use std::fs::{self, File, TryLockError};
use std::io::{self, IoSlice, IoSliceMut};
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use parking_lot::{Mutex, RwLock};
use roost_types::PAGE_BYTES;

pub(super) trait Medium: Send + Sync {
    /// Fills the buffers as far as it can. The caller's hashes tell whether it did.
    fn read(&self, offset: u64, buffers: &mut [IoSliceMut<'_>]);
    /// Whether all was written.
    fn write(&self, offset: u64, buffers: &[IoSlice<'_>]) -> bool;
    /// True, once, if what was written is gone. Tries to be ready for writes again.
    fn renew_if_lost(&self) -> bool;
}

/// A cache's file is named with these, and random characters between. Nothing else in its directory
/// is ever touched.
const NAME_PREFIX: &str = "roost-chunks-";
const NAME_SUFFIX: &str = ".cache";
const NAME_RANDOM_CHARS: usize = 16;

pub(super) struct FileMedium {
    dir: PathBuf,
    /// None while the file cannot be made.
    open: RwLock<Option<Arc<OpenFile>>>,
}

struct OpenFile {
    /// It is locked, which tells other hosts with the same directory that it is in use.
    file: File,
    path: PathBuf,
    /// Its device and inode, which no other file can have while this one is open.
    identity: (u64, u64),
    written_bytes: AtomicU64,
}

impl OpenFile {
    fn create(dir: &Path) -> io::Result<Self> {
        fs::create_dir_all(dir)?;
        remove_abandoned(dir);
        let mut options = File::options();
        options.read(true).write(true).create_new(true).mode(0o600);
        options.custom_flags(rustix::fs::OFlags::NOATIME.bits() as i32);
        let mut namer = tempfile::Builder::new();
        namer.prefix(NAME_PREFIX).rand_bytes(NAME_RANDOM_CHARS).suffix(NAME_SUFFIX);
        let (file, path) = namer.make_in(dir, |path| options.open(path))?.keep()?;
        // Without the lock another host may remove the file, which is noticed like any other loss.
        let _ = file.try_lock();
        // Neighbouring blocks have nothing to do with each other, so reading ahead is a waste.
        let _ = rustix::fs::fadvise(&file, 0, None, rustix::fs::Advice::Random);
        let metadata = file.metadata()?;
        let identity = (metadata.dev(), metadata.ino());
        Ok(Self { file, path, identity, written_bytes: AtomicU64::new(0) })
    }

    fn is_intact(&self) -> bool {
        let written_bytes = self.written_bytes.load(Ordering::Acquire);
        fs::metadata(&self.path)
            .is_ok_and(|it| (it.dev(), it.ino()) == self.identity && it.len() >= written_bytes)
    }
}

/// Removes the cache files in `dir` that no running host has locked.
fn remove_abandoned(dir: &Path) {
    let is_cache_name = |name: &str| {
        let random = name.strip_prefix(NAME_PREFIX).and_then(|it| it.strip_suffix(NAME_SUFFIX));
        random.is_some_and(|random| random.len() == NAME_RANDOM_CHARS)
    };
    for entry in fs::read_dir(dir).into_iter().flatten().flatten() {
        if entry.file_name().to_str().is_some_and(is_cache_name)
            && entry.file_type().is_ok_and(|kind| kind.is_file())
            && let Ok(file) = File::open(entry.path())
            && !matches!(file.try_lock(), Err(TryLockError::WouldBlock))
        {
            let _ = fs::remove_file(entry.path());
        }
    }
}

impl FileMedium {
    pub fn create(dir: PathBuf) -> io::Result<Self> {
        // That may be damage, which must not cost the host; or a slip, which must not cost the
        // file.
        if dir.is_file() {
            tracing::error!(cache = %dir.display(), "not a directory; going without a cache");
            return Ok(Self { dir, open: RwLock::new(None) });
        }
        let open = RwLock::new(Some(Arc::new(OpenFile::create(&dir)?)));
        Ok(Self { dir, open })
    }

    fn current(&self) -> Option<Arc<OpenFile>> {
        self.open.read().clone()
    }
}

impl Medium for FileMedium {
    fn read(&self, offset: u64, buffers: &mut [IoSliceMut<'_>]) {
        let Some(open) = self.current() else { return };
        let _ = match buffers {
            [buffer] => rustix::io::pread(&open.file, &mut **buffer, offset),
            _ => rustix::io::preadv(&open.file, buffers, offset),
        };
    }

    fn write(&self, offset: u64, buffers: &[IoSlice<'_>]) -> bool {
        let Some(open) = self.current() else { return false };
        let bytes = buffers.len() * PAGE_BYTES;
        let written = rustix::io::pwritev(&open.file, buffers, offset) == Ok(bytes);
        if written {
            open.written_bytes.fetch_max(offset + bytes as u64, Ordering::Release);
        }
        written
    }

    fn renew_if_lost(&self) -> bool {
        if self.current().is_some_and(|open| open.is_intact()) {
            return false;
        }
        let mut open = self.open.write();
        if open.as_ref().is_some_and(|open| open.is_intact()) {
            return false;
        }
        if let Some(lost) = &*open {
            let _ = fs::remove_file(&lost.path);
        }
        let lost = std::mem::replace(&mut *open, OpenFile::create(&self.dir).ok().map(Arc::new));
        // Closing a large deleted file takes a while, and must not hold up readers.
        drop(open);
        lost.is_some()
    }
}

/// A cache's medium in memory, with the mishaps of a disk on call. Clones share it.
#[derive(Clone, Default)]
pub struct MemoryMedium(Arc<Mutex<Memory>>);

#[derive(Default)]
struct Memory {
    bytes: Vec<u8>,
    snapshot: Vec<u8>,
    wiped: bool,
    full: bool,
}

impl MemoryMedium {
    /// As if the directory were deleted.
    pub fn wipe(&self) {
        let mut memory = self.0.lock();
        (memory.bytes, memory.wiped) = (Vec::new(), true);
    }

    /// Changes a byte in one of every 1 to 4 chunks, as `seed` decides, and tells nobody.
    pub fn damage(&self, seed: u64) {
        let [stride, skip, low, high, ..] = seed.to_le_bytes().map(usize::from);
        let mut memory = self.0.lock();
        for chunk in memory.bytes.chunks_mut(PAGE_BYTES).skip(skip % 4).step_by(stride % 4 + 1) {
            let byte = &mut chunk[(high << 8 | low) % PAGE_BYTES];
            *byte = byte.wrapping_add(1);
        }
    }

    /// Remembers the contents, for [`MemoryMedium::roll_back`].
    pub fn snapshot(&self) {
        let mut memory = self.0.lock();
        memory.snapshot = memory.bytes.clone();
    }

    /// Goes back to the last snapshot, or to nothing, and tells nobody.
    pub fn roll_back(&self) {
        let mut memory = self.0.lock();
        memory.bytes = memory.snapshot.clone();
    }

    /// While it is full, writes that would make it grow fail.
    pub fn set_full(&self, full: bool) {
        self.0.lock().full = full;
    }
}

impl Medium for MemoryMedium {
    fn read(&self, offset: u64, buffers: &mut [IoSliceMut<'_>]) {
        let memory = self.0.lock();
        let stored = memory.bytes.get(offset as usize..).unwrap_or_default();
        for (buffer, chunk) in buffers.iter_mut().zip(stored.chunks(PAGE_BYTES)) {
            buffer.copy_from_slice(chunk);
        }
    }

    fn write(&self, offset: u64, buffers: &[IoSlice<'_>]) -> bool {
        let mut memory = self.0.lock();
        let end = offset as usize + buffers.len() * PAGE_BYTES;
        if end > memory.bytes.len() {
            if memory.full {
                return false;
            }
            memory.bytes.resize(end, 0);
        }
        let stored = memory.bytes[offset as usize..].chunks_mut(PAGE_BYTES);
        stored.zip(buffers).for_each(|(chunk, buffer)| chunk.copy_from_slice(buffer));
        true
    }

    fn renew_if_lost(&self) -> bool {
        std::mem::take(&mut self.0.lock().wiped)
    }
}
