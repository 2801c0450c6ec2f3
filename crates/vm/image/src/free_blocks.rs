//! Finds the blocks of a root disk's ext4 filesystem that may still hold the files that were removed:
//! those that are free, those that `fallocate` has reserved and nothing has written, and those of a
//! removed file that something still holds open, such as a loop device.
//!
//! A disk has no discard, so its bitmaps are read here. They are exact only while the journal is empty,
//! as it is in a frozen filesystem. The offsets are those of Linux's `fs/ext4/ext4.h`.

use std::ops::Range;

use anyhow::{Context, ensure};
use roost_chunks::PageRun;
use roost_driver::Disk;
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
/// The same of a group that has never had an inode.
const NO_INODES: u64 = 0x1;
/// The flag of an inode whose blocks are a tree of extents. No other can have reserved any.
const HAS_EXTENTS: u64 = 0x8_0000;
/// Where an inode has the root of that tree.
const ROOT_NODE: Range<usize> = 0x28..0x64;
const NODE_MAGIC: u64 = 0xf30a;
/// The size of a node's header, and of each of its entries.
const ENTRY_BYTES: usize = 12;
/// This is added to the length of an extent that is reserved and unwritten.
const UNWRITTEN: u64 = 1 << 15;
/// A group's bitmap is one block. Some small filesystems have smaller groups.
const MAX_GROUP_BLOCKS: u64 = 8 * PAGE_BYTES as u64;
const DAMAGED: &str = "its root filesystem is damaged";

/// A filesystem that nothing writes to. A build's steps may have put anything on its disk.
pub struct Frozen<'a> {
    disk: &'a dyn Disk,
    blocks: u64,
    group_blocks: u64,
    descriptor_bytes: usize,
    /// From this block of descriptors on, each is in the first group that it describes.
    first_scattered: u64,
    group_inodes: u64,
    inode_bytes: usize,
    /// How many more blocks its files can have. This bounds the work that a damaged tree causes.
    unclaimed_blocks: u64,
}

impl<'a> Frozen<'a> {
    pub async fn open(disk: &'a dyn Disk) -> anyhow::Result<Self> {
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
        let (group_inodes, inode_bytes) = (field(0x28, 4), field(0x58, 2) as usize);
        let is_usual = inode_bytes.is_power_of_two() && (128..=PAGE_BYTES).contains(&inode_bytes);
        ensure!(is_usual && group_inodes <= MAX_GROUP_BLOCKS, DAMAGED);
        Ok(Self {
            disk,
            blocks,
            group_blocks,
            descriptor_bytes,
            first_scattered,
            group_inodes,
            inode_bytes,
            unclaimed_blocks: blocks,
        })
    }

    pub fn groups(&self) -> u64 {
        self.blocks.div_ceil(self.group_blocks)
    }

    /// The pages of the disk that may have been written and hold no data: the free blocks of `group`, and
    /// those that its inodes have reserved, or keep though they have no name. Each list is in order, and is no longer than a group.
    pub async fn unused_pages(
        &mut self,
        group: u64,
    ) -> anyhow::Result<impl Iterator<Item = Vec<u64>> + use<>> {
        let per_block = (PAGE_BYTES / self.descriptor_bytes) as u64;
        let (index, place) = (group / per_block, (group % per_block) as usize);
        let descriptors = match index == 0 || index < self.first_scattered {
            true => read(self.disk, 1 + index).await?,
            false => read(self.disk, index * per_block * self.group_blocks).await?,
        };
        let descriptor = &descriptors[place * self.descriptor_bytes..];
        let free = self.free_pages(group, descriptor).await?;
        let reserved = self.reserved_pages(descriptor).await?;
        Ok([free].into_iter().chain(reserved.into_iter().map(Vec::from_iter)))
    }

    async fn free_pages(&self, group: u64, descriptor: &[u8]) -> anyhow::Result<Vec<u64>> {
        // The largest disk needs only the low half of each number.
        let field = |at, length| number(descriptor, at, length);
        if field(0x12, 2) & NEVER_USED != 0 {
            return Ok(Vec::new());
        }
        let (bitmap, first) = (read(self.disk, field(0x0, 4)).await?, group * self.group_blocks);
        let bits = 0..self.group_blocks.min(self.blocks - first);
        let free = bits.filter(|&bit| !is_set(&bitmap, bit));
        let free = Vec::from_iter(free.map(|bit| FIRST_PAGE + first + bit));
        ensure!(free.len() as u64 == field(0xc, 2), DAMAGED);
        Ok(free)
    }

    async fn reserved_pages(&mut self, descriptor: &[u8]) -> anyhow::Result<Vec<Range<u64>>> {
        let (field, mut reserved) = (|at, length| number(descriptor, at, length), Vec::new());
        if field(0x12, 2) & NO_INODES != 0 {
            return Ok(reserved);
        }
        let bitmap = read(self.disk, field(0x4, 4)).await?;
        let per_block = (PAGE_BYTES / self.inode_bytes) as u64;
        let (mut table, mut table_at) = (Vec::new(), None);
        for index in 0..self.group_inodes {
            if is_set(&bitmap, index) {
                let block = field(0x8, 4) + index / per_block;
                if table_at.replace(block) != Some(block) {
                    table = read(self.disk, block).await?;
                }
                let inode = &table[(index % per_block) as usize * self.inode_bytes..];
                if number(inode, 0x20, 4) & HAS_EXTENTS != 0 {
                    let is_removed = number(inode, 0x1a, 2) == 0;
                    self.walk(inode[ROOT_NODE].into(), is_removed, &mut reserved).await?;
                }
            }
        }
        Ok(reserved)
    }

    /// Adds the pages of the unwritten extents in the tree that begins with `node`, or all if it `is_removed`.
    async fn walk(
        &mut self,
        mut node: Vec<u8>,
        is_removed: bool,
        found: &mut Vec<Range<u64>>,
    ) -> anyhow::Result<()> {
        let mut unread = Vec::new();
        loop {
            let (entries, is_leaf) = (number(&node, 2, 2) as usize, number(&node, 6, 2) == 0);
            ensure!(number(&node, 0, 2) == NODE_MAGIC, DAMAGED);
            for entry in node.as_chunks::<ENTRY_BYTES>().0[1..].iter().take(entries) {
                let blocks = match number(entry, 4, 2) {
                    _ if !is_leaf => 1,
                    length @ ..=UNWRITTEN if is_removed => length,
                    length => length.saturating_sub(UNWRITTEN),
                };
                self.unclaimed_blocks =
                    self.unclaimed_blocks.checked_sub(blocks).context(DAMAGED)?;
                if !is_leaf {
                    unread.push(number(entry, 4, 4));
                } else if blocks > 0 {
                    let first = number(entry, 8, 4);
                    ensure!(first + blocks <= self.blocks, DAMAGED);
                    found.push(FIRST_PAGE + first..FIRST_PAGE + first + blocks);
                }
            }
            let Some(block) = unread.pop() else { return Ok(()) };
            node = read(self.disk, block).await?;
        }
    }
}

fn is_set(bitmap: &[u8], bit: u64) -> bool {
    bitmap[bit as usize / 8] >> (bit % 8) & 1 == 1
}

async fn read(disk: &dyn Disk, block: u64) -> anyhow::Result<Vec<u8>> {
    let first = Some(FIRST_PAGE + block).filter(|page| *page < disk.pages()).context(DAMAGED)?;
    let mut page = vec![0; PAGE_BYTES];
    disk.read(&[PageRun { first, count: 1 }], &mut page).await?;
    Ok(page)
}

fn number(bytes: &[u8], at: usize, length: usize) -> u64 {
    bytes[at..at + length].iter().rev().fold(0, |number, &byte| number << 8 | u64::from(byte))
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;
    use std::process::Command;

    use roost_driver::DiskError;

    use super::*;

    struct Filesystem(Vec<u8>);

    #[async_trait::async_trait]
    impl Disk for Filesystem {
        fn pages(&self) -> u64 {
            FIRST_PAGE + (self.0.len() / PAGE_BYTES) as u64
        }

        async fn read(&self, runs: &[PageRun], out: &mut [u8]) -> Result<(), DiskError> {
            let start = (runs[0].first - FIRST_PAGE) as usize * PAGE_BYTES;
            out.copy_from_slice(&self.0[start..][..out.len()]);
            Ok(())
        }

        async fn write(&self, _: u64, _: &[u8]) -> Result<(), DiskError> {
            unreachable!("it is only read")
        }

        async fn sync(&self) -> Result<(), DiskError> {
            Ok(())
        }
    }

    /// `sparse` has so many extents that its tree has a second level. `held` is removed and still open.
    const MAKE: &str = r#"set -e; PATH=$PATH:/usr/sbin:/sbin
        yes removed | head -c 4000000 >removed; yes kept | head -c 409600 >kept
        head -c 40960 removed >held
        mke2fs -q -t ext4 -b 4096 disk 32M
        { printf '%s\n' 'write kept kept' 'write held held' 'unlink held' 'sif <13> links_count 0' \
            'write removed removed' 'rm removed' 'write /dev/null swap' \
            'fallocate swap 0 299' 'write /dev/null sparse'
          for at in $(seq 0 40 760); do echo "fallocate sparse $at $((at + 19))"; done
        } | debugfs -w disk >/dev/null 2>&1"#;

    /// S1613 and S1951.
    #[tokio::test]
    async fn a_removed_files_blocks_are_found_though_fallocate_has_reserved_them() {
        let folder = tempfile::tempdir().unwrap();
        let made = Command::new("sh").args(["-c", MAKE]).current_dir(&folder).status().unwrap();
        assert!(made.success());
        let disk = Filesystem(std::fs::read(folder.path().join("disk")).unwrap());
        let mut filesystem = Frozen::open(&disk).await.unwrap();
        let lists = Vec::from_iter(filesystem.unused_pages(0).await.unwrap());
        let holding = |word: &[u8]| {
            let pages = (FIRST_PAGE..).zip(disk.0.chunks(PAGE_BYTES));
            BTreeSet::from_iter(
                pages
                    .filter(|it| it.1[..16].windows(word.len()).any(|it| it == word))
                    .map(|it| it.0),
            )
        };
        let unused = BTreeSet::from_iter(lists.concat());
        let (removed, kept) = (holding(b"removed\n"), holding(b"kept\n"));
        assert!(removed.len() > 900 && removed.is_subset(&unused));
        assert!(kept.len() == 100 && kept.is_disjoint(&unused));
        assert_eq!(lists[1..].concat().len(), 10 + 300 + 20 * 20);
    }
}
