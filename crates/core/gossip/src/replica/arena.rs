//! Short records, end to end, each found by four bytes.

use std::collections::BTreeMap;

/// Records begin at multiples of this, so an [`Index`] reaches 16 GiB.
const ALIGN_BYTES: usize = 4;
/// Growing takes another page, and never copies those there are.
const PAGE_BYTES: usize = 16 << 10;

/// Where a record is. It is used again once the record is removed.
#[derive(Clone, Copy, PartialEq, Eq)]
#[repr(C, packed)]
pub struct Index(u32);

/// Records that know their own lengths.
#[derive(Default)]
pub struct Arena {
    pages: Vec<Vec<u8>>,
    /// The room that removed records left, by its size. Each waits for another of that size.
    holes: BTreeMap<usize, Vec<Index>>,
}

impl Index {
    fn page_and_offset(self) -> (usize, usize) {
        let address = self.0 as usize * ALIGN_BYTES;
        (address / PAGE_BYTES, address % PAGE_BYTES)
    }
}

impl Arena {
    /// The record, and whatever follows it in its page.
    pub fn at(&self, index: Index) -> &[u8] {
        let (page, offset) = index.page_and_offset();
        &self.pages[page][offset..]
    }

    /// A record takes the room of the last that was removed, if that is the size that it needs.
    pub fn insert(&mut self, record: &[u8]) -> Index {
        let room = record.len().next_multiple_of(ALIGN_BYTES);
        let hole = self.holes.get_mut(&room).and_then(Vec::pop);
        let index = hole.unwrap_or_else(|| self.grow(room));
        let (page, offset) = index.page_and_offset();
        self.pages[page][offset..][..record.len()].copy_from_slice(record);
        index
    }

    /// The record can still be read, until another takes its room.
    pub fn remove(&mut self, index: Index, record_bytes: usize) {
        self.holes.entry(record_bytes.next_multiple_of(ALIGN_BYTES)).or_default().push(index);
    }

    fn grow(&mut self, room: usize) -> Index {
        if self.pages.last().is_none_or(|page| page.len() + room > PAGE_BYTES) {
            self.pages.push(Vec::with_capacity(PAGE_BYTES));
        }
        let page = self.pages.len() - 1;
        let offset = self.pages[page].len();
        self.pages[page].resize(offset + room, 0);
        let address = page * PAGE_BYTES + offset;
        Index(u32::try_from(address / ALIGN_BYTES).expect("the replica is smaller than 16 GiB"))
    }
}
