//! The cache's file. Any call here may wait for the disk, unless it says otherwise.
//!
//! ```text
//! | labels of blocks 0 to 255 | block 0 | … | block 255 | labels of blocks 256 to 511 | block 256 | …
//! ```
//!
//! A block and its label are written together, and nothing is ever synced. So a process may end at
//! any moment, and the next one finds all that the kernel has kept.
//!
//! The file is read with system calls and never mapped: a mapped file that someone cuts short
//! kills its reader with SIGBUS.

use std::fs::File;
use std::io;
use std::num::NonZero;
use std::ops::Range;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::PathBuf;
use std::sync::atomic::{AtomicU64, Ordering};

use roost_types::PAGE_BYTES;
use rustix::fs::{Advice, AtFlags, FallocateFlags, StatxFlags};
use rustix::io::ReadWriteFlags;

use super::blocks::{Block, GROUP_BLOCKS};
use super::label::StoredLabel;
use super::resident;
use crate::tuning::{DISK_RESERVE_ONE_IN, DISK_SHARE_ONE_IN, MAX_DISK_RESERVE_BYTES};
use crate::{Page, ZERO_PAGE};

const GROUP_PAGES: u64 = GROUP_BLOCKS as u64 + 1;

pub(super) struct CacheFile {
    file: File,
    pub path: PathBuf,
    written_bytes: AtomicU64,
    read_flags: ReadWriteFlags,
}

/// How many blocks a file of this length has.
pub(super) fn blocks_within(bytes: u64) -> Block {
    let pages = bytes / PAGE_BYTES as u64;
    Block::try_from(pages - pages.div_ceil(GROUP_PAGES)).unwrap_or(Block::MAX)
}

fn group_offset(block: Block) -> u64 {
    u64::from(block / GROUP_BLOCKS) * GROUP_PAGES * PAGE_BYTES as u64
}

fn label_offset(block: Block) -> u64 {
    group_offset(block) + u64::from(block % GROUP_BLOCKS) * size_of::<StoredLabel>() as u64
}

fn offset(block: Block) -> u64 {
    group_offset(block) + u64::from(block % GROUP_BLOCKS + 1) * PAGE_BYTES as u64
}

/// The runs of blocks that are neighbours in the file: the first of each, and its indexes in `blocks`.
fn runs(blocks: &[Block]) -> impl Iterator<Item = (Block, Range<usize>)> {
    blocks.chunk_by(|a, b| a + 1 == *b && !b.is_multiple_of(GROUP_BLOCKS)).scan(0, |end, run| {
        *end += run.len();
        Some((run[0], *end - run.len()..*end))
    })
}

impl CacheFile {
    /// Takes over a file, of which it keeps whole pages up to `max_bytes`.
    pub fn new((file, path): (File, PathBuf), max_bytes: u64) -> io::Result<Self> {
        let found_bytes = file.metadata()?.len();
        let bytes = found_bytes.min(max_bytes) / PAGE_BYTES as u64 * PAGE_BYTES as u64;
        if bytes < found_bytes {
            file.set_len(bytes)?;
        }
        // Neighbouring blocks have nothing to do with each other, so reading ahead is a waste.
        let _ = rustix::fs::fadvise(&file, 0, None, Advice::Random);
        let read_flags = resident::read_flags(&file);
        Ok(Self { file, path, written_bytes: AtomicU64::new(bytes), read_flags })
    }

    /// How many blocks it should have. This does not wait.
    pub fn blocks(&self) -> Block {
        blocks_within(self.written_bytes.load(Ordering::Acquire))
    }

    /// Asks only what the kernel knows of the open file, so this does not wait.
    pub fn is_intact(&self) -> bool {
        let written_bytes = self.written_bytes.load(Ordering::Acquire);
        let flags = AtFlags::EMPTY_PATH | AtFlags::STATX_DONT_SYNC;
        rustix::fs::statx(&self.file, "", flags, StatxFlags::NLINK | StatxFlags::SIZE)
            .is_ok_and(|it| it.stx_nlink > 0 && it.stx_size >= written_bytes)
    }

    /// How much of the disk it may have just now, if it is to share that with others.
    pub fn share_of_disk(&self) -> io::Result<u64> {
        let (disk, own_bytes) =
            (rustix::fs::fstatvfs(&self.file)?, self.file.metadata()?.blocks() * 512);
        let bytes = |blocks: u64| blocks.saturating_mul(disk.f_frsize);
        Ok(share(bytes(disk.f_blocks), bytes(disk.f_bavail), own_bytes))
    }

    /// Fills the pages that the kernel has in memory, and returns the indexes of the others. This
    /// does not wait.
    pub fn read_resident(&self, blocks: &[Block], pages: &mut [&mut Page]) -> Vec<usize> {
        let left = runs(blocks).filter(|(first, run)| {
            !resident::read(&self.file, self.read_flags, offset(*first), &mut pages[run.clone()])
        });
        left.flat_map(|(_, run)| run).collect()
    }

    pub fn read(&self, blocks: &[Block]) -> io::Result<Vec<Page>> {
        let mut pages = vec![ZERO_PAGE; blocks.len()];
        // The disk then works on all the runs at once.
        runs(blocks).skip(1).for_each(|(first, run)| self.will_need(offset(first), run.len()));
        for (first, run) in runs(blocks) {
            self.file.read_at(pages[run].as_flattened_mut(), offset(first))?;
        }
        Ok(pages)
    }

    /// The labels of these blocks, which begin with a group.
    pub fn read_labels(&self, blocks: Range<Block>) -> Vec<StoredLabel> {
        let mut labels = vec![StoredLabel::default(); blocks.len()];
        let firsts = blocks.step_by(GROUP_BLOCKS as usize);
        firsts.clone().for_each(|first| self.will_need(label_offset(first), 1));
        for (first, labels) in firsts.zip(labels.chunks_mut(GROUP_BLOCKS as usize)) {
            // Blocks whose labels cannot be read hold nothing.
            let _ = self.file.read_at(labels.as_flattened_mut(), label_offset(first));
        }
        labels
    }

    fn will_need(&self, offset: u64, pages: usize) {
        let bytes = NonZero::new((pages * PAGE_BYTES) as u64);
        let _ = rustix::fs::fadvise(&self.file, offset, bytes, Advice::WillNeed);
    }

    /// Says of each page whether it was written.
    pub fn write(&self, blocks: &[Block], pages: &[Page], labels: &[StoredLabel]) -> Vec<bool> {
        let mut written = vec![false; blocks.len()];
        for (first, run) in runs(blocks) {
            if self.write_at(pages[run.clone()].as_flattened(), offset(first)) {
                self.write_at(labels[run.clone()].as_flattened(), label_offset(first));
                written[run].fill(true);
            }
        }
        written
    }

    pub fn write_labels(&self, blocks: &[Block], labels: &[StoredLabel]) {
        for (first, run) in runs(blocks) {
            self.write_at(labels[run].as_flattened(), label_offset(first));
        }
    }

    fn write_at(&self, bytes: &[u8], offset: u64) -> bool {
        let outcome = rustix::io::pwritev(&self.file, &[io::IoSlice::new(bytes)], offset);
        if outcome == Ok(bytes.len()) {
            self.written_bytes.fetch_max(offset + bytes.len() as u64, Ordering::Release);
        }
        outcome == Ok(bytes.len())
    }

    /// Gives the blocks back to the filesystem, or overwrites them if that cannot punch holes.
    pub fn erase(&self, blocks: &[Block]) -> io::Result<()> {
        self.write_labels(blocks, &vec![StoredLabel::default(); blocks.len()]);
        let punch = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
        for (first, run) in runs(blocks) {
            let (start, bytes) = (offset(first), run.len() * PAGE_BYTES);
            match rustix::fs::fallocate(&self.file, punch, start, bytes as u64) {
                Err(rustix::io::Errno::OPNOTSUPP) => {
                    self.file.write_all_at(&vec![0; bytes], start)?
                }
                outcome => outcome?,
            }
        }
        Ok(())
    }
}

/// A cache's share of a disk, given what is free there and what the cache has already. However many
/// caches keep to theirs, they leave the reserve free.
pub(super) fn share(disk_bytes: u64, free_bytes: u64, own_bytes: u64) -> u64 {
    let reserve_bytes = (disk_bytes / DISK_RESERVE_ONE_IN).min(MAX_DISK_RESERVE_BYTES);
    free_bytes.saturating_add(own_bytes).saturating_sub(reserve_bytes) / DISK_SHARE_ONE_IN
}
