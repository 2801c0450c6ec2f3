//! Where the agent keeps all data whose size others choose: output, input, listings and changes.
//!
//! A spool is a run of bytes that grows at its end. It stays in memory while its [`Room`] has pages to
//! spare, so that an agent with little to do never waits for a disk. When the room runs out, the spool
//! moves its pages to a file that has no name. Nobody waits for room, since whoever had it might be
//! waiting for them.

use std::collections::VecDeque;
use std::fs::File;
use std::io;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::Path;
use std::sync::Arc;

use bytes::Bytes;
use futures::{Stream, stream};
use parking_lot::Mutex;
use rustix::fs::OFlags;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::task::spawn_blocking;

use crate::tuning::{PAGE_BYTES, WIDE_PIECE_BYTES};
use crate::window::Window;

/// The memory that some spools share.
#[derive(Clone)]
pub struct Room {
    /// It has a permit for each page.
    pages: Arc<Semaphore>,
    max_pages: usize,
    /// Where the files are made.
    directory: Arc<Path>,
}

impl Room {
    pub fn new(max_bytes: usize, directory: &Path) -> Self {
        let max_pages = max_bytes / PAGE_BYTES;
        Self { pages: Arc::new(Semaphore::new(max_pages)), max_pages, directory: directory.into() }
    }

    /// A spool that keeps all that it is given.
    pub fn spool(&self) -> Spool {
        self.ring(usize::MAX / PAGE_BYTES, 0)
    }

    /// A spool whose beginning is dropped as it grows, so that it never has more than `max_pages`. Its
    /// newest `own_pages` need no room.
    pub fn ring(&self, max_pages: usize, own_pages: usize) -> Spool {
        let permits = self.pages.clone().try_acquire_many_owned(0).expect("it is never closed");
        let (dropped, spilled, pages, tail, file) = Default::default();
        Spool(Arc::new(Shared {
            room: self.clone(),
            max_pages,
            own_pages,
            state: Mutex::new(State { dropped, spilled, pages, permits, tail, file }),
            spilling: Mutex::default(),
        }))
    }

    #[cfg(test)]
    pub fn used_bytes(&self) -> usize {
        (self.max_pages - self.pages.available_permits()) * PAGE_BYTES
    }
}

#[cfg(test)]
impl Default for Room {
    fn default() -> Self {
        Self::new(16 << 20, &std::env::temp_dir())
    }
}

/// Clones are the same spool.
#[derive(Clone)]
pub struct Spool(Arc<Shared>);

struct Shared {
    room: Room,
    max_pages: usize,
    own_pages: usize,
    state: Mutex<State>,
    spilling: Mutex<()>,
}

/// In order, a spool has pages that are dropped, pages in the file, pages in memory, and a tail.
struct State {
    /// The number of the first page that is kept.
    dropped: usize,
    /// The number of the first page that is in memory.
    spilled: usize,
    pages: VecDeque<Bytes>,
    permits: OwnedSemaphorePermit,
    tail: Vec<u8>,
    file: Option<Arc<File>>,
}

impl Drop for State {
    /// Freeing a file's blocks may wait for the disk.
    fn drop(&mut self) {
        if let (Some(file), Ok(runtime)) = (self.file.take(), tokio::runtime::Handle::try_current())
        {
            runtime.spawn_blocking(|| drop(file));
        }
    }
}

impl Spool {
    pub fn length(&self) -> u64 {
        let state = self.0.state.lock();
        ((state.spilled + state.pages.len()) * PAGE_BYTES + state.tail.len()) as u64
    }

    /// Adds to it, in memory. [`Self::settle`] must follow before much more is added.
    pub fn push(&self, mut bytes: &[u8]) {
        let state = &mut *self.0.state.lock();
        while !bytes.is_empty() {
            let (first, rest) = bytes.split_at(bytes.len().min(PAGE_BYTES - state.tail.len()));
            state.tail.reserve_exact(first.len());
            state.tail.extend_from_slice(first);
            if state.tail.len() == PAGE_BYTES {
                state.pages.push_back(std::mem::take(&mut state.tail).into());
            }
            bytes = rest;
        }
    }

    /// Drops the pages before this one, which nobody may be reading.
    pub fn drop_before(&self, page: usize) {
        let mut state = self.0.state.lock();
        state.dropped = state.dropped.max(page);
        self.release_before(&mut state, page);
    }

    fn release_before(&self, state: &mut State, page: usize) {
        let count = page.saturating_sub(state.spilled);
        state.pages.drain(..count);
        state.spilled += count;
        if state.pages.len() < state.pages.capacity() / 4 {
            state.pages.shrink_to_fit();
        }
        let needed = state.pages.len().saturating_sub(self.0.own_pages);
        drop(state.permits.split(state.permits.num_permits().saturating_sub(needed)));
    }

    /// Takes room for what it has in memory, and says whether there was enough.
    pub fn fits(&self) -> bool {
        let mut state = self.0.state.lock();
        let covered = self.0.own_pages + state.permits.num_permits();
        let lacking = state.pages.len().saturating_sub(covered) as u32;
        let more = self.0.room.pages.clone().try_acquire_many_owned(lacking);
        more.map(|more| state.permits.merge(more)).is_ok()
    }

    /// Makes it fit its room. If the disk takes nothing it stays whole, and too large.
    pub async fn settle(&self) -> io::Result<()> {
        if self.fits() { Ok(()) } else { self.spill_elsewhere().await }
    }

    /// The same, for a thread that may wait.
    pub fn settle_here(&self) -> io::Result<()> {
        if self.fits() { Ok(()) } else { self.spill() }
    }

    /// It will not grow again, so it leaves a room that is filling to those that will.
    pub async fn retire(&self) {
        let Room { pages, max_pages, .. } = &self.0.room;
        let has_room = self.0.state.lock().permits.num_permits() > 0;
        if has_room && pages.available_permits() < max_pages / 2 {
            drop(self.spill_elsewhere().await);
        }
    }

    async fn spill_elsewhere(&self) -> io::Result<()> {
        let own = self.clone();
        spawn_blocking(move || own.spill()).await?
    }

    fn spill(&self) -> io::Result<()> {
        let _turn = self.0.spilling.lock();
        let file = self.0.state.lock().file.clone();
        let file = file.map_or_else(|| unnamed_file(&self.0.room.directory).map(Arc::new), Ok)?;
        self.0.state.lock().file = Some(file.clone());
        loop {
            let state = self.0.state.lock();
            let (first, place) = (state.spilled, state.spilled % self.0.max_pages);
            let count =
                state.pages.len().min(WIDE_PIECE_BYTES / PAGE_BYTES).min(self.0.max_pages - place);
            if count == 0 {
                return Ok(());
            }
            if first + count - state.dropped > self.0.max_pages {
                return Err(io::ErrorKind::FileTooLarge.into());
            }
            let piece = Vec::from_iter(state.pages.range(..count).map(|page| &page[..])).concat();
            drop(state);
            file.write_all_at(&piece, (place * PAGE_BYTES) as u64)?;
            self.release_before(&mut self.0.state.lock(), first + count);
        }
    }

    /// Up to `most` bytes from `offset` on, and none only at the end. If `offset` and `most` are whole
    /// pages, so is any answer that does not reach the end.
    pub async fn read(&self, offset: u64, most: usize) -> io::Result<Bytes> {
        let (page, skipped) = (offset as usize / PAGE_BYTES, offset as usize % PAGE_BYTES);
        let place = page % self.0.max_pages;
        let (file, pages) = {
            let state = self.0.state.lock();
            assert!(page >= state.dropped, "what is read has not been dropped");
            if let Some(first) = page.checked_sub(state.spilled) {
                let all = state.pages.iter().map(|page| &page[..]).chain([&state.tail[..]]);
                let some = all.skip(first).take((skipped + most).div_ceil(PAGE_BYTES));
                let bytes = Bytes::from(Vec::from_iter(some).concat());
                return Ok(bytes.slice(skipped.min(bytes.len())..bytes.len().min(skipped + most)));
            }
            let file = state.file.clone().expect("pages that are not in memory are in the file");
            (file, (state.spilled - page).min(self.0.max_pages - place))
        };
        let mut piece = vec![0; most.min(pages * PAGE_BYTES - skipped)];
        let at = (place * PAGE_BYTES + skipped) as u64;
        spawn_blocking(move || file.read_exact_at(&mut piece, at).map(|()| piece.into())).await?
    }

    /// Its first `length` bytes, in pieces for `window`.
    pub fn into_pieces(self, length: u64, window: Window) -> impl Stream<Item = io::Result<Bytes>> {
        stream::try_unfold((self, window, 0), move |(this, window, offset)| async move {
            if offset >= length {
                return Ok(None);
            }
            let piece = this.read(offset, window.piece_bytes(length - offset)).await?;
            let offset = offset + piece.len() as u64;
            Ok(Some((piece, (this, window, offset))))
        })
    }

    /// Exactly `length` bytes from `offset` on.
    pub async fn read_exactly(&self, offset: u64, length: usize) -> io::Result<Vec<u8>> {
        let mut bytes = Vec::with_capacity(length);
        while bytes.len() < length {
            let most = WIDE_PIECE_BYTES.min(length - bytes.len());
            match self.read(offset + bytes.len() as u64, most).await? {
                piece if piece.is_empty() => return Err(io::ErrorKind::UnexpectedEof.into()),
                piece => bytes.extend_from_slice(&piece),
            }
        }
        Ok(bytes)
    }
}

/// A new file in `directory`. Nothing is left of it once it is closed, or after a crash.
pub fn unnamed_file(directory: &Path) -> io::Result<File> {
    let flags = OFlags::TMPFILE.bits().cast_signed();
    File::options().read(true).write(true).custom_flags(flags).open(directory)
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn pattern(from: usize, to: usize) -> Vec<u8> {
        (from..to).map(|n| (n % 251) as u8).collect()
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(64))]
        #[test]
        fn rings_that_share_a_room_stay_within_it_and_give_back_what_they_keep(
            room_pages in 0..12usize,
            pushes in prop::collection::vec((0..3usize, 0..4 * PAGE_BYTES), 1..40),
        ) {
            let room = Room::new(room_pages * PAGE_BYTES, &std::env::temp_dir());
            let rings = [(); 3].map(|()| room.ring(9, 1));
            tokio::runtime::Builder::new_current_thread().build().unwrap().block_on(async {
                for (which, bytes) in pushes {
                    let (ring, from) = (&rings[which], rings[which].length() as usize);
                    ring.push(&pattern(from, from + bytes));
                    let first = ((from + bytes) / PAGE_BYTES).saturating_sub(9);
                    ring.drop_before(first);
                    ring.settle().await.unwrap();
                    let held: usize = rings.iter().map(|it| it.0.state.lock().pages.len()).sum();
                    assert!(held <= room_pages + rings.len());
                    let start = (first * PAGE_BYTES + 7).min(from + bytes);
                    let kept = ring.read_exactly(start as u64, from + bytes - start).await.unwrap();
                    assert!(kept == pattern(start, from + bytes));
                }
            });
            drop(rings);
            prop_assert_eq!(room.used_bytes(), 0);
        }
    }

    #[tokio::test]
    async fn a_spool_needs_no_disk_while_it_fits_and_loses_nothing_if_it_has_none() {
        let spool = Room::new(2 * PAGE_BYTES, "/dev/missing".as_ref()).spool();
        spool.push(&pattern(0, 3 * PAGE_BYTES - 1));
        spool.settle().await.unwrap();
        spool.push(&pattern(3 * PAGE_BYTES - 1, 3 * PAGE_BYTES));
        spool.settle().await.unwrap_err();
        assert!(spool.read_exactly(0, 3 * PAGE_BYTES).await.unwrap() == pattern(0, 3 * PAGE_BYTES));
    }
}
