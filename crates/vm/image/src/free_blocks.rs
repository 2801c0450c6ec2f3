//! Finds the free blocks of a root disk's ext4 filesystem, which still hold the files that were removed.
//!
//! A disk has no discard, so its bitmaps are read here. They are exact only while the journal is empty,
//! as it is in a frozen filesystem. The offsets are those of Linux's `fs/ext4/ext4.h`.

use anyhow::{Context, ensure};
use roost_chunks::{PageRun, Space};
use roost_qemu::BOOT_AREA_MIB;
use roost_types::{PAGE_BYTES, PAGES_PER_MIB};

/// The page of a root disk that holds its filesystem's first block.
const FIRST_PAGE: u64 = BOOT_AREA_MIB as u64 * PAGES_PER_MIB;
const SUPERBLOCK_AT: usize = 1024;
const MAGIC: u64 = 0xef53;
/// Three of the features that a superblock names.
const NEEDS_RECOVERY: u64 = 0x4;
const META_GROUPS: u64 = 0x10;
const WIDE_NUMBERS: u64 = 0x80;
/// The flag of a group that has never had a file's block, and so has no bitmap.
const NEVER_USED: u64 = 0x2;
/// A group's bitmap is one block. Some small filesystems have smaller groups.
const MAX_GROUP_BLOCKS: u64 = 8 * PAGE_BYTES as u64;
const DAMAGED: &str = "its root filesystem is damaged";

/// A filesystem that nothing writes to. A build's steps may have put anything on its disk.
pub struct Frozen<'a> {
    disk: &'a Space,
    blocks: u64,
    group_blocks: u64,
    descriptor_bytes: usize,
    /// From this block of descriptors on, each is in the first group that it describes.
    first_scattered: u64,
}

impl<'a> Frozen<'a> {
    pub async fn open(disk: &'a Space) -> anyhow::Result<Self> {
        let first = read(disk, 0).await?;
        let field = |at, length| number(&first[SUPERBLOCK_AT..], at, length);
        let has = |feature| field(0x60, 4) & feature != 0;
        ensure!(field(0x38, 2) == MAGIC, DAMAGED);
        ensure!(!has(NEEDS_RECOVERY), "its root filesystem is not frozen");
        let descriptor_bytes = if has(WIDE_NUMBERS) { field(0xfe, 2) as usize } else { 32 };
        // A block and a cluster are each 1 KiB shifted by these.
        let has_pages = [field(0x18, 4), field(0x1c, 4)] == [2, 2];
        let group_blocks = field(0x20, 4);
        let is_usual = (MAX_GROUP_BLOCKS / 8..=MAX_GROUP_BLOCKS).contains(&group_blocks)
            && matches!(descriptor_bytes, 32 | 64);
        let blocks = field(0x4, 4);
        ensure!(has_pages && is_usual && FIRST_PAGE + blocks <= disk.pages(), DAMAGED);
        let first_scattered = if has(META_GROUPS) { field(0x104, 4) } else { u64::MAX };
        Ok(Self { disk, blocks, group_blocks, descriptor_bytes, first_scattered })
    }

    pub fn groups(&self) -> u64 {
        self.blocks.div_ceil(self.group_blocks)
    }

    /// The pages of the disk that are free blocks of `group` and may have been written, in order.
    pub async fn free_pages(&self, group: u64) -> anyhow::Result<Vec<u64>> {
        let per_block = (PAGE_BYTES / self.descriptor_bytes) as u64;
        let (index, place) = (group / per_block, (group % per_block) as usize);
        let descriptors = match index == 0 || index < self.first_scattered {
            true => read(self.disk, 1 + index).await?,
            false => read(self.disk, index * per_block * self.group_blocks).await?,
        };
        // The largest disk needs only the low half of each number.
        let field = |at, length| number(&descriptors[place * self.descriptor_bytes..], at, length);
        if field(0x12, 2) & NEVER_USED != 0 {
            return Ok(Vec::new());
        }
        let (bitmap, first) = (read(self.disk, field(0x0, 4)).await?, group * self.group_blocks);
        let is_free = |bit: &u64| bitmap[*bit as usize / 8] >> (bit % 8) & 1 == 0;
        let bits = (0..self.group_blocks.min(self.blocks - first)).filter(is_free);
        let free = Vec::from_iter(bits.map(|bit| FIRST_PAGE + first + bit));
        ensure!(free.len() as u64 == field(0xc, 2), DAMAGED);
        Ok(free)
    }
}

async fn read(disk: &Space, block: u64) -> anyhow::Result<Vec<u8>> {
    let first = Some(FIRST_PAGE + block).filter(|page| *page < disk.pages()).context(DAMAGED)?;
    let mut page = vec![0; PAGE_BYTES];
    disk.read_or_stall(&[PageRun { first, count: 1 }], &mut page).await?;
    Ok(page)
}

fn number(bytes: &[u8], at: usize, length: usize) -> u64 {
    bytes[at..at + length].iter().rev().fold(0, |number, &byte| number << 8 | u64::from(byte))
}
