//! The cache's file as a [`Medium`] whose callers never wait long, whatever the disk does.

use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::Duration;
use std::{fs, io};

use parking_lot::{Mutex, RwLock};

use super::blocks::Block;
use super::file::{CacheFile, blocks_within};
use super::folder::Folder;
use super::index::Label;
use super::label::Calendar;
use super::medium::Medium;
use super::workers::Workers;
use crate::Page;
use crate::tuning::{DISK_READERS, DISK_WRITERS};

/// Where a cache is kept, and how much it may keep for how long.
#[derive(Clone, Debug)]
pub struct CacheConfig {
    /// Its directory, which is made if need be.
    pub dir: PathBuf,
    /// Whose it is. It begins with what the last cache of this name left in the directory.
    pub host: String,
    /// The most that its file may hold.
    pub max_bytes: u64,
    /// Whether it also keeps to a share of the disk's free space, and shrinks as that does.
    pub shares_disk: bool,
    /// A chunk is erased within this time of its last use.
    pub keep: Duration,
}

/// Only its workers wait for the disk. A disk that is slow to write may still be quick to read.
pub(super) struct FileMedium {
    pub disk: Arc<Disk>,
    readers: Workers,
    writers: Workers,
}

pub(super) struct Disk {
    pub folder: Folder,
    pub calendar: Calendar,
    /// None while the file cannot be made. The lock is never held across a wait for the disk.
    open: RwLock<Option<Arc<CacheFile>>>,
    /// How many blocks its share of the disk had when that was last measured, if it keeps to one.
    share: Option<AtomicU32>,
    /// One thread at a time makes a new file.
    renewing: Mutex<()>,
    /// A test holds this to stall the disk.
    #[cfg(test)]
    pub gate: Arc<RwLock<()>>,
}

impl Disk {
    /// The file, for a caller that may wait for the disk.
    pub fn current(&self) -> Option<Arc<CacheFile>> {
        #[cfg(test)]
        drop(self.gate.read());
        self.open.read().clone()
    }

    pub fn measure_share(&self, file: &CacheFile) {
        if let Some(share) = &self.share
            && let Ok(bytes) = file.share_of_disk()
        {
            share.store(blocks_within(bytes), Relaxed);
        }
    }

    /// See [`CacheFile::read_resident`].
    fn read_resident(&self, blocks: &[Block], pages: &mut [&mut Page]) -> Vec<usize> {
        // A clone could turn out to be the last, and closing a deleted file waits for the disk.
        let open = self.open.read();
        #[cfg(test)]
        let open = open.as_ref().filter(|_| !self.gate.is_locked_exclusive());
        match open.as_ref() {
            Some(file) => file.read_resident(blocks, pages),
            None => Vec::from_iter(0..blocks.len()),
        }
    }

    fn write(&self, blocks: &[Block], pages: &[Page], labels: &[Label]) -> Option<Vec<bool>> {
        let file = self.current()?;
        let written = file.write(blocks, pages, &self.calendar.encode(blocks, labels));
        // Many hosts together could fill a disk between two rounds of their janitors.
        self.measure_share(&file);
        Some(written)
    }

    fn is_intact(&self) -> bool {
        self.open.read().as_ref().is_some_and(|open| open.is_intact())
    }

    /// Makes a new file if there is none, and removes the `lost` one.
    fn renew(&self, lost: Option<Arc<CacheFile>>) {
        let _alone = self.renewing.lock();
        if let Some(lost) = &lost {
            let _ = fs::remove_file(&lost.path);
        }
        if self.current().is_none() {
            let created = self.folder.create().and_then(|file| CacheFile::new(file, 0));
            *self.open.write() = created.ok().map(Arc::new);
        }
    }
}

impl FileMedium {
    pub fn open(config: &CacheConfig, calendar: Calendar) -> io::Result<Self> {
        let folder = Folder::new(&config.dir, &config.host);
        let inherited = folder.inherit().and_then(|it| CacheFile::new(it, config.max_bytes).ok());
        let open = inherited.map_or_else(|| CacheFile::new(folder.create()?, 0), Ok);
        let cache = config.dir.display();
        let open = open
            .inspect_err(|error| tracing::error!(%cache, %error, "going without a cache on disk"))
            .ok()
            .map(Arc::new);
        let disk = Disk {
            folder,
            calendar,
            open: RwLock::new(open.clone()),
            share: config.shares_disk.then(AtomicU32::default),
            renewing: Mutex::default(),
            #[cfg(test)]
            gate: Arc::default(),
        };
        open.inspect(|file| disk.measure_share(file));
        Ok(Self {
            disk: Arc::new(disk),
            readers: Workers::start("cache-read", DISK_READERS)?,
            writers: Workers::start("cache-write", DISK_WRITERS)?,
        })
    }
}

impl Medium for FileMedium {
    fn read(&self, blocks: &[Block], pages: &mut [&mut Page]) -> bool {
        let left = self.disk.read_resident(blocks, pages);
        if left.is_empty() {
            return true;
        }
        let (disk, blocks) = (self.disk.clone(), Vec::from_iter(left.iter().map(|&at| blocks[at])));
        match self.readers.run(move || disk.current().map(|open| open.read(&blocks))).flatten() {
            Some(Ok(read)) => {
                left.iter().zip(&read).for_each(|(&at, read)| pages[at].copy_from_slice(read));
                true
            }
            Some(Err(_)) => {
                self.readers.rest();
                false
            }
            None => false,
        }
    }

    fn write(&self, blocks: &[Block], pages: &[&Page], labels: Vec<Label>) -> Vec<bool> {
        let (disk, owned) = (self.disk.clone(), blocks.to_vec());
        let pages: Vec<Page> = pages.iter().map(|page| **page).collect();
        let written = self.writers.run(move || disk.write(&owned, &pages, &labels));
        written.flatten().unwrap_or_else(|| vec![false; blocks.len()])
    }

    fn is_readable(&self) -> bool {
        !self.readers.is_resting()
    }

    fn is_writable(&self) -> bool {
        !self.writers.is_resting() && self.disk.open.read().is_some()
    }

    fn share(&self) -> Block {
        self.disk.share.as_ref().map_or(Block::MAX, |share| share.load(Relaxed))
    }

    fn renew_if_lost(&self) -> bool {
        if self.disk.is_intact() || self.writers.is_resting() {
            return false;
        }
        // Closing a large deleted file takes a while, so that is left to a worker too.
        let lost = self.disk.open.write().take_if(|open| !open.is_intact());
        let (disk, was_lost) = (self.disk.clone(), lost.is_some());
        self.writers.run(move || disk.renew(lost));
        was_lost
    }
}
