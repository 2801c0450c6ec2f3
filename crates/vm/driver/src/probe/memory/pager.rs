//! The userfaultfd handler. It supplies the pages outside the working set when the guest faults on
//! them, and copies the written pages back to the machine's saved memory at a capture.

use std::convert::Infallible;
use std::io;
use std::ops::Range;
use std::sync::{Arc, LazyLock};
use std::time::{Duration, Instant};

use metrics::{Counter, counter};
use parking_lot::Mutex;
use roost_chunks::prefetch::{History, Placement};
use roost_chunks::{PageRun, PageSet, ReadError, Space, runs_of};
use roost_types::PAGE_BYTES;

use super::buffers::{Buffer, Buffers};
use super::parallel;
use super::prefetch::Prefetch;
use super::userfaultfd::{Fault, GuestMemory, Usage};
use crate::probe::failure::Failure;
use crate::tuning::{BATCH_PAGES, FAULT_AROUND_PAGES, FAULT_BURST_GAP, SCAN_GAP_PAGES};

static FAULTS: LazyLock<Counter> = LazyLock::new(|| counter!("roost_guest_faults_total"));
static SAVED: LazyLock<Counter> = LazyLock::new(|| counter!("roost_guest_pages_saved_total"));

/// What the pager knows about each of a guest's pages.
#[derive(Default)]
struct PageState {
    /// The pages that the guest has been given. It can have no others.
    given: PageSet,
    /// The pages that it is known to have used, beyond those that its page tables now show.
    used: PageSet,
    /// Pages that were written and count as unwritten, because [`Pager::copy_ahead`] did not finish.
    uncopied: PageSet,
    /// The pages that it was given for its last fault.
    window: Range<u64>,
}

impl PageState {
    /// The pages to give the guest for a fault on `page`: some around it, and twice as many each
    /// time that it runs off their end. This saves faults. What to fetch is for the space to plan.
    fn window_for(&self, page: u64, memory_pages: u64) -> Range<u64> {
        let doubled = 2 * (self.window.end - self.window.start);
        let more = doubled.clamp(FAULT_AROUND_PAGES, BATCH_PAGES as u64) - 1;
        let (below, above) = match page {
            _ if page == self.window.end => (0, more),
            _ if page + 1 == self.window.start => (more, 0),
            _ => (0, FAULT_AROUND_PAGES - 1),
        };
        let missing = |page: &u64| !self.given.contains(*page);
        let below = (page.saturating_sub(below)..page).rev().take_while(missing).count();
        let above = (page + 1..memory_pages.min(page + 1 + above)).take_while(missing).count();
        page - below as u64..page + 1 + above as u64
    }

    fn note_fault(&mut self, page: u64, window: Range<u64>) {
        self.given.insert(window.clone());
        self.used.insert(page..page + 1);
        self.window = window;
    }
}

/// The pages that a capture has saved, and what it has learnt.
pub struct Captured {
    written: PageSet,
    pub history: History,
}

/// Pages one guest's memory.
pub struct Pager {
    memory: GuestMemory,
    space: Space,
    prefetch: Arc<Prefetch>,
    buffers: Arc<Buffers>,
    /// Faults and captures take turns in one task; the lock is never contended.
    state: Mutex<PageState>,
}

impl Pager {
    /// Takes over a guest that has been given `prefetch`.
    pub fn new(memory: GuestMemory, prefetch: Arc<Prefetch>, buffers: Arc<Buffers>) -> Self {
        let state = Mutex::new(PageState { given: prefetch.pages(), ..PageState::default() });
        Self { memory, space: prefetch.space.clone(), prefetch, buffers, state }
    }

    /// Supplies each page that the guest finds missing, until one cannot be had.
    pub async fn serve_faults(&self) -> Result<Infallible, Failure> {
        let mut expected_within = Duration::ZERO;
        loop {
            let idle_since = Instant::now();
            let fault = parallel::spin_for(expected_within, self.memory.fault()).await?;
            let is_burst = idle_since.elapsed() < FAULT_BURST_GAP;
            expected_within = if is_burst { FAULT_BURST_GAP } else { Duration::ZERO };
            if fault.page >= self.space.pages() {
                return Err(Failure::ProtocolViolation("it reached outside its memory".into()));
            }
            FAULTS.increment(1);
            self.serve(fault).await?;
        }
    }

    async fn serve(&self, Fault { page, write }: Fault) -> Result<(), Failure> {
        let wanted = self.state.lock().window_for(page, self.space.pages());
        let (window, mut buffer) = self.read(page, &wanted).await?;
        // A guest that writes will show which neighbours it used by writing them too.
        let placement = if write { Placement::Mapped } else { Placement::Staged };
        let data = buffer.pages((window.end - window.start) as usize);
        self.memory.supply(placement, window.start, data)?;
        self.memory.wake(page)?;
        self.state.lock().note_fault(page, window);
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
        if !self.space.read_cached(&one, buffer.pages(1)) {
            if self.space.read_or_stall(&all, buffer.pages(count)).await.is_ok() {
                return Ok((window.clone(), buffer));
            }
            self.space.read_or_stall(&one, buffer.pages(1)).await?;
        }
        Ok((page..page + 1, buffer))
    }

    /// Writes a paused guest's changed pages, and its next working set, to its space. They go on
    /// counting as changed until [`Pager::mark_clean`], so this may be dropped or repeated.
    pub async fn save(&self) -> io::Result<Captured> {
        let usage = self.usage()?;
        self.copy(&usage.written).await?;

        let mut state = self.state.lock();
        state.used.add(&usage.used);
        state.uncopied = PageSet::default();
        let (runs, history) =
            self.prefetch.working_set.learn(&state.used, self.space.pages()).save();
        self.space.set_working_set(runs);
        Ok(Captured { written: usage.written, history })
    }

    /// See [`Guest::copy_ahead`](crate::Guest::copy_ahead).
    pub async fn copy_ahead(&self, max_pages: usize) -> io::Result<bool> {
        let written = self.usage()?.written;
        if written.len() <= max_pages {
            return Ok(true);
        }
        let pages = PageSet::from_iter(written.iter().take(max_pages));
        self.state.lock().used.add(&pages);
        self.state.lock().uncopied.add(&pages);
        // This comes first, so that a page which is written during its copy counts as changed.
        pages.runs().iter().try_for_each(|run| self.memory.protect(run))?;
        self.copy(&pages).await?;
        self.state.lock().uncopied.subtract(&pages);
        Ok(false)
    }

    fn usage(&self) -> io::Result<Usage> {
        let state = self.state.lock();
        let mut usage = self.memory.usage(&state.given.spans(SCAN_GAP_PAGES))?;
        usage.written.add(&state.uncopied);
        Ok(usage)
    }

    async fn copy(&self, pages: &PageSet) -> io::Result<()> {
        let mut buffer = self.buffers.lend();
        let mut pages = pages.runs().into_iter().flatten().peekable();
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
        Ok(())
    }

    /// The size of the pages that the guest has been given.
    pub fn given_bytes(&self) -> u64 {
        let runs = self.state.lock().given.runs();
        runs.iter().map(|run| (run.end - run.start) * PAGE_BYTES as u64).sum()
    }

    /// Makes saved pages count as unchanged. Only a guest that is to run on needs this.
    pub fn mark_clean(&self, captured: &Captured) -> io::Result<()> {
        captured.written.runs().iter().try_for_each(|run| self.memory.protect(run))
    }
}
