//! How a command's output is laid out in a spool.
//!
//! Each page is a row of runs: a byte for the channel, two for the length, and that many bytes of
//! output. Zeros fill the rest. So a page can be read alone, and memory holds only where each begins.

use std::collections::VecDeque;
use std::io;

use bytes::Bytes;

use crate::protocol::Blob;
use crate::protocol::process::{Output, extend_checksum};
use crate::spool::{Room, Spool};
use crate::tuning::{MAX_OUTPUT_PAGES, OWN_OUTPUT_PAGES, PAGE_BYTES, PIPE_READ_BYTES};

pub const RUN_HEAD_BYTES: usize = 3;

/// Where a command wrote.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Channel {
    Stdout = 1,
    Stderr,
    Pty,
}

impl Channel {
    pub fn carrying(self, bytes: Vec<u8>) -> Output {
        match self {
            Self::Stdout => Output::Stdout(Blob(bytes)),
            Self::Stderr => Output::Stderr(Blob(bytes)),
            Self::Pty => Output::Pty(Blob(bytes)),
        }
    }
}

/// A place in the output. Offsets count the bytes of all channels together.
#[derive(Clone, Copy, Default)]
pub struct Mark {
    pub offset: u64,
    /// The checksum of all before it.
    pub checksum: u32,
}

impl Mark {
    fn advance(&mut self, bytes: &[u8]) {
        self.offset += bytes.len() as u64;
        self.checksum = extend_checksum(self.checksum, bytes);
    }
}

pub struct Pages {
    /// It has the pages that are full.
    pub spool: Spool,
    /// The spool's number for the first page that is kept.
    first: usize,
    /// Where each page that is kept begins. The last is the open one.
    starts: VecDeque<Mark>,
    open: Vec<u8>,
    /// Where in the open page its last run begins.
    last_run: usize,
    /// The offset of the first byte that is kept.
    oldest: u64,
    end: Mark,
}

impl Pages {
    pub fn new(room: &Room) -> Self {
        // Each of two channels may have read once more before the command is made to wait.
        let beyond = 2 * (PIPE_READ_BYTES / (PAGE_BYTES - RUN_HEAD_BYTES) + 2);
        let spool = room.ring(MAX_OUTPUT_PAGES + beyond, OWN_OUTPUT_PAGES);
        let (first, open, last_run, oldest, end) = Default::default();
        Self { spool, first, starts: [end].into(), open, last_run, oldest, end }
    }

    pub fn oldest(&self) -> u64 {
        self.oldest
    }

    pub fn written(&self) -> u64 {
        self.end.offset
    }

    /// Writes to one channel share a run, so that their number does not limit what is kept.
    pub fn append(&mut self, channel: Channel, mut bytes: &[u8]) {
        while !bytes.is_empty() {
            if self.open.get(self.last_run) != Some(&(channel as u8)) {
                self.last_run = self.open.len();
                self.open.extend([channel as u8, 0, 0]);
            }
            let (now, later) = bytes.split_at(bytes.len().min(PAGE_BYTES - self.open.len()));
            self.open.extend_from_slice(now);
            self.end.advance(now);
            let length = (self.open.len() - self.last_run - RUN_HEAD_BYTES) as u16;
            self.open[self.last_run + 1..][..2].copy_from_slice(&length.to_le_bytes());
            if self.open.len() + RUN_HEAD_BYTES >= PAGE_BYTES {
                self.open.resize(PAGE_BYTES, 0);
                self.spool.push(&std::mem::take(&mut self.open));
                self.starts.push_back(self.end);
            }
            bytes = later;
        }
    }

    /// Where the newest so many pages begin, of which the open one is the first.
    pub fn start_of_last(&self, pages: usize) -> u64 {
        self.starts[self.starts.len().saturating_sub(pages)].offset
    }

    /// Where the oldest page ends, unless that is the open one.
    pub fn end_of_first(&self) -> Option<u64> {
        self.starts.get(1).map(|start| start.offset)
    }

    pub fn drop_before(&mut self, offset: u64) {
        self.oldest = self.oldest.max(offset);
        while self.end_of_first().is_some_and(|end| end <= offset) {
            self.starts.pop_front();
            self.first += 1;
            self.spool.drop_before(self.first);
        }
    }

    /// Reads the output from `offset` on, which must be kept meanwhile, from about `most` bytes of pages.
    pub fn read(
        &self,
        offset: u64,
        most: usize,
    ) -> impl Future<Output = io::Result<Excerpt>> + use<> {
        let page = self.starts.partition_point(|start| start.offset <= offset) - 1;
        let open = (page + 1 == self.starts.len()).then(|| Bytes::copy_from_slice(&self.open));
        let (spool, at, mark) = (self.spool.clone(), self.first + page, self.starts[page]);
        async move {
            let pages = match open {
                Some(open) => open,
                None => {
                    spool.read((at * PAGE_BYTES) as u64, most.next_multiple_of(PAGE_BYTES)).await?
                }
            };
            let mut excerpt = Excerpt { pages, position: 0, run: None, start: mark };
            while excerpt.start.offset < offset {
                let (_, run) = excerpt.peek().ok_or(io::ErrorKind::InvalidData)?;
                let skipped = run.slice(..run.len().min((offset - excerpt.start.offset) as usize));
                excerpt.start.advance(&skipped);
                excerpt.run = excerpt.run.take().map(|(it, run)| (it, run.slice(skipped.len()..)));
            }
            Ok(excerpt)
        }
    }
}

/// Some pages, and how far they have been read.
#[derive(Default)]
pub struct Excerpt {
    pages: Bytes,
    /// Where in them the next run begins.
    position: usize,
    /// What is left of the run before that.
    run: Option<(Channel, Bytes)>,
    /// Where its first byte of output is.
    pub start: Mark,
}

impl Excerpt {
    fn peek(&mut self) -> Option<(Channel, Bytes)> {
        while self.run.as_ref().is_none_or(|(_, run)| run.is_empty()) {
            let channel = match self.pages.get(self.position)? {
                1 => Channel::Stdout,
                2 => Channel::Stderr,
                3 => Channel::Pty,
                _ => {
                    self.position = (self.position + 1).next_multiple_of(PAGE_BYTES);
                    continue;
                }
            };
            let length = u16::from_le_bytes(*self.pages[self.position + 1..].first_chunk()?);
            let start = self.position + RUN_HEAD_BYTES;
            self.position = start + usize::from(length);
            let run = self.pages.get(start..self.position)?;
            self.run = Some((channel, self.pages.slice_ref(run)));
        }
        self.run.clone()
    }

    /// The next bytes that were written to one channel.
    pub fn take(&mut self) -> Option<(Channel, Vec<u8>)> {
        let (channel, mut runs) = (self.peek()?.0, Vec::new());
        while let Some((_, run)) = self.peek().filter(|(next, _)| *next == channel) {
            runs.push(run);
            self.run = None;
        }
        if self.peek().is_none() {
            *self = Self::default();
        }
        Some((channel, runs.concat()))
    }
}
