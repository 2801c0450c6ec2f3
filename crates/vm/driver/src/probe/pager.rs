//! Moves pages between a machine's saved memory and its running guest: those outside the working set
//! when it faults, and the written ones back when it is captured.

use std::convert::Infallible;
use std::io;
use std::ops::Range;
use std::sync::{Arc, LazyLock};
use std::time::{Duration, Instant};

use metrics::{Counter, counter};
use parking_lot::Mutex;
use roost_chunks::prefetch::{History, Placement, Readahead};
use roost_chunks::{PageRun, PageSet, ReadError, Space, runs_of};
use roost_types::PAGE_BYTES;

use super::Failure;
use super::buffers::{BATCH_PAGES, Buffer, Buffers};
use super::kernel::{Fault, GuestMemory};
use super::preload::Preload;
use crate::crew;

/// Scanning this many empty page-table entries costs about as much as another system call.
const SCAN_GAP_PAGES: u64 = 64;
/// A fault that comes this soon after the last is part of a burst.
const BURST_GAP: Duration = Duration::from_micros(200);
/// The pause before a read that failed for a passing reason is made again.
const RETRY_AFTER: Duration = Duration::from_millis(250);

static FAULTS: LazyLock<Counter> = LazyLock::new(|| counter!("roost_guest_faults_total"));
static SAVED: LazyLock<Counter> = LazyLock::new(|| counter!("roost_guest_pages_saved_total"));

/// What the host has done to a guest's memory.
#[derive(Default)]
struct Ledger {
    /// The pages that the guest has been given. It can have no others.
    given: PageSet,
    /// The pages that it is known to have used, beyond those that its page tables now show.
    used: PageSet,
    readahead: Readahead,
}

impl Ledger {
    fn window_for(&self, page: u64, memory_pages: u64) -> Range<u64> {
        const { assert!(Readahead::MAX_WINDOW_PAGES <= BATCH_PAGES as u64) };
        self.readahead.window_for(page, &self.given, memory_pages)
    }

    fn note_fault(&mut self, page: u64, window: Range<u64>) {
        self.given.insert(window.clone());
        self.used.insert(page..page + 1);
        self.readahead.advance(window);
    }
}

/// The pages that a capture has saved, and what it has learnt.
pub struct Saved {
    written: PageSet,
    pub history: History,
}

/// Pages one guest's memory.
pub struct Pager {
    memory: GuestMemory,
    space: Space,
    preload: Arc<Preload>,
    buffers: Arc<Buffers>,
    /// Faults and captures take turns in one task; the lock is never contended.
    ledger: Mutex<Ledger>,
}

impl Pager {
    /// Takes over a guest that has been given `preload`.
    pub fn new(memory: GuestMemory, preload: Arc<Preload>, buffers: Arc<Buffers>) -> Self {
        let ledger = Mutex::new(Ledger { given: preload.pages(), ..Ledger::default() });
        Self { memory, space: preload.space.clone(), preload, buffers, ledger }
    }

    /// Supplies each page that the guest finds missing, until one cannot be had.
    pub async fn serve_faults(&self) -> Result<Infallible, Failure> {
        let mut expected_within = Duration::ZERO;
        loop {
            let idle_since = Instant::now();
            let fault = crew::expect_within(expected_within, self.memory.fault()).await?;
            let is_burst = idle_since.elapsed() < BURST_GAP;
            expected_within = if is_burst { BURST_GAP } else { Duration::ZERO };
            if fault.page >= self.space.pages() {
                return Err(Failure::Misbehaved("it reached outside its memory".into()));
            }
            FAULTS.increment(1);
            self.serve(fault).await?;
        }
    }

    async fn serve(&self, Fault { page, write }: Fault) -> Result<(), Failure> {
        let wanted = self.ledger.lock().window_for(page, self.space.pages());
        let (window, mut buffer) = loop {
            match self.read(page, &wanted).await {
                // The bucket is away. The guest stalls until it is back, or until it is killed.
                Err(error) if error.is_retryable() => tokio::time::sleep(RETRY_AFTER).await,
                read => break read?,
            }
        };
        // A guest that writes will show which neighbours it used by writing them too.
        let placement = if write { Placement::Mapped } else { Placement::Staged };
        let data = buffer.pages((window.end - window.start) as usize);
        self.memory.supply(placement, window.start, data)?;
        self.memory.wake(page)?;
        self.ledger.lock().note_fault(page, window);
        Ok(())
    }

    /// Reads `page`, and with it the rest of `window` unless that would delay or fail the guest.
    async fn read(
        &self,
        page: u64,
        window: &Range<u64>,
    ) -> Result<(Range<u64>, Buffer), ReadError> {
        let count = (window.end - window.start) as usize;
        let all = [PageRun { first: window.start, count: count as u32 }];
        let one = [PageRun { first: page, count: 1 }];
        let mut buffer = self.buffers.lend();
        if self.space.read_cached(&all, buffer.pages(count)) {
            return Ok((window.clone(), buffer));
        }
        let ahead = self.ledger.lock().readahead.ahead_of(page, self.space.pages());
        if let Some(ahead) = ahead
            && self.space.warm(ahead).await.is_ok()
            && self.space.read_cached(&all, buffer.pages(count))
        {
            return Ok((window.clone(), buffer));
        }
        if !self.space.read_cached(&one, buffer.pages(1)) {
            match self.space.read(&all, buffer.pages(count)).await {
                Ok(()) => return Ok((window.clone(), buffer)),
                Err(error) if error.is_retryable() => return Err(error),
                Err(_) => self.space.read(&one, buffer.pages(1)).await?,
            }
        }
        Ok((page..page + 1, buffer))
    }

    /// Writes a paused guest's changed pages, and its next working set, to its space. They go on
    /// counting as changed until [`Pager::forget`], so this may be dropped or repeated.
    pub async fn save(&self) -> io::Result<Saved> {
        let spans = self.ledger.lock().given.spans(SCAN_GAP_PAGES);
        let usage = self.memory.usage(&spans)?;
        let mut buffer = self.buffers.lend();
        let mut pages = usage.written.runs().into_iter().flatten().peekable();
        while pages.peek().is_some() {
            let runs = runs_of(pages.by_ref().take(BATCH_PAGES));
            let count = runs.iter().map(|run| run.count as usize).sum();
            self.memory.read(&runs, buffer.pages(count))?;
            let mut data = &*buffer.pages(count);
            for run in runs {
                let (changed, rest) = data.split_at(run.count as usize * PAGE_BYTES);
                self.space.write(run.first, changed);
                data = rest;
            }
            SAVED.increment(count as u64);
            if pages.peek().is_some() {
                tokio::task::yield_now().await;
            }
        }

        let mut ledger = self.ledger.lock();
        usage.used.runs().into_iter().for_each(|run| ledger.used.insert(run));
        let (runs, history) =
            self.preload.working_set.learn(&ledger.used, self.space.pages()).save();
        self.space.set_working_set(runs);
        Ok(Saved { written: usage.written, history })
    }

    /// Makes saved pages count as unchanged. Only a guest that is to run on needs this.
    pub fn forget(&self, saved: &Saved) -> io::Result<()> {
        saved.written.runs().iter().try_for_each(|run| self.memory.protect(run))
    }
}
