//! Moves pages between a machine's saved memory and its running guest: the working set before it
//! runs, other pages when it faults, and the written ones back when it is captured.

use std::convert::Infallible;
use std::io;
use std::ops::Range;
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use metrics::{Counter, counter};
use parking_lot::Mutex;
use roost_chunks::{PageRun, ReadError, Space};
use roost_model::PAGE_BYTES;
use roost_probe::channel::{Assignment, ToGuest};

use super::buffers::{BATCH_PAGES, Buffer, Buffers};
use super::channel::Channel;
use super::frames::Frames;
use super::kernel::{Fault, GuestMemory};
use super::{Failure, unavailable};
use crate::pages::PageSet;
use crate::working_set::{History, Placement, WorkingSet};
use crate::{GuestError, crew};

/// Pages read, checked and installed in one go: they stay in the core's cache throughout.
const PIECE_PAGES: usize = 32;
/// Pages brought in around a fault that follows no pattern. They cost a fraction of the fault.
const AROUND_PAGES: u64 = 8;
/// Scanning this many empty page-table entries costs about as much as another system call.
const SCAN_GAP_PAGES: u64 = 256;
/// The pause before a read that failed for a passing reason is made again.
const RETRY_AFTER: Duration = Duration::from_millis(250);

static AHEAD: LazyLock<Counter> = LazyLock::new(|| counter!("roost_guest_pages_ahead_total"));
static FAULTS: LazyLock<Counter> = LazyLock::new(|| counter!("roost_guest_faults_total"));
static SAVED: LazyLock<Counter> = LazyLock::new(|| counter!("roost_guest_pages_saved_total"));

/// What a guest is to be given before it runs.
pub struct Preload {
    space: Space,
    working_set: WorkingSet,
}

/// Brings the working set into the cache. This needs no process yet.
pub async fn preload(space: Space, history: &History) -> Result<Preload, GuestError> {
    let fetched = forgive(space.prefetch().await)?;
    let runs = if fetched { space.working_set() } else { Vec::new() };
    Ok(Preload { working_set: WorkingSet::load(&runs, history, space.pages()), space })
}

/// Installs a working set, on several threads.
struct Installer {
    memory: Arc<GuestMemory>,
    space: Space,
    buffers: Arc<Buffers>,
    plan: Vec<(u64, Placement)>,
}

impl Installer {
    /// Returns the pages that it has installed.
    async fn run(self) -> Result<PageSet, GuestError> {
        let (this, size) = (Arc::new(self), crate::knob("PIECE", PIECE_PAGES));
        let shared = this.clone();
        let outcomes = crew::share(this.plan.len().div_ceil(size), move |index| {
            let piece = shared.plan.chunks(size).nth(index).unwrap_or_default();
            shared.install_cached(piece).map(|is_done| (!is_done).then(|| piece.to_vec()))
        });
        let mut missed = Vec::new();
        for outcome in outcomes.await {
            missed.extend(outcome.map_err(unavailable)?.into_iter().flatten());
        }
        missed.sort_unstable_by_key(|(page, _)| *page);

        // The cache is damaged, or too small to have kept what was fetched.
        let mut given: PageSet = pages_of(&this.plan).collect();
        for batch in missed.chunks(BATCH_PAGES) {
            let mut buffer = this.buffers.lend();
            let data = buffer.pages(batch.len());
            if forgive(this.space.read(&runs_of(pages_of(batch)), data).await)? {
                this.supply(batch, data).map_err(unavailable)?;
            } else {
                given.subtract(&pages_of(batch).collect());
            }
        }
        AHEAD.increment(this.plan.len() as u64);
        Ok(given)
    }

    /// Does nothing unless all of `piece` is in the cache, and says whether it was.
    fn install_cached(&self, piece: &[(u64, Placement)]) -> io::Result<bool> {
        let mut buffer = self.buffers.lend();
        let data = buffer.pages(piece.len());
        if !self.space.read_cached(&runs_of(pages_of(piece)), data) {
            return Ok(false);
        }
        self.supply(piece, data).map(|()| true)
    }

    fn supply(&self, piece: &[(u64, Placement)], mut data: &[u8]) -> io::Result<()> {
        for run in piece.chunk_by(|a, b| a.0 + 1 == b.0 && a.1 == b.1) {
            let (first, placement) = run[0];
            let (pages, rest) = data.split_at(run.len() * PAGE_BYTES);
            self.memory.supply(placement, first, pages)?;
            data = rest;
        }
        Ok(())
    }
}

fn pages_of(plan: &[(u64, Placement)]) -> impl Iterator<Item = u64> {
    plan.iter().map(|(page, _)| *page)
}

/// Whether a read ahead succeeded. A lost page is no reason to refuse a guest that may never want it.
fn forgive(read: Result<(), ReadError>) -> Result<bool, GuestError> {
    match read {
        Ok(()) => Ok(true),
        Err(error) if error.is_retryable() => Err(unavailable(error)),
        Err(error) => {
            tracing::warn!(%error, "a working set cannot be read; its guest starts without it");
            Ok(false)
        }
    }
}

fn runs_of(pages: impl Iterator<Item = u64>) -> Vec<PageRun> {
    let mut runs: Vec<PageRun> = Vec::new();
    for page in pages {
        match runs.last_mut() {
            Some(run) if run.end() == page => run.count += 1,
            _ => runs.push(PageRun { first: page, count: 1 }),
        }
    }
    runs
}

/// What the host has done to a guest's memory.
#[derive(Default)]
struct Ledger {
    /// The pages that the guest has been given. It can have no others.
    given: PageSet,
    /// The pages that it is known to have used, beyond those that its page tables now show.
    used: PageSet,
    /// The pages brought in for the last fault.
    window: Range<u64>,
}

impl Ledger {
    /// The pages to bring in for a fault on `page`: some around it, and twice as many each time
    /// that the guest runs off their end. None but `page` itself has been given before.
    fn window_for(&self, page: u64, memory_pages: u64) -> Range<u64> {
        let doubled = (2 * (self.window.end - self.window.start)).clamp(1, BATCH_PAGES as u64);
        let (below, above) = if page == self.window.end {
            (0, doubled.max(AROUND_PAGES) - 1)
        } else if page + 1 == self.window.start {
            (doubled.max(AROUND_PAGES) - 1, 0)
        } else {
            (0, AROUND_PAGES - 1)
        };
        let missing = |page: &u64| !self.given.contains(*page);
        let below = (page.saturating_sub(below)..page).rev().take_while(missing).count();
        let above = (page + 1..memory_pages.min(page + 1 + above)).take_while(missing).count();
        page - below as u64..page + 1 + above as u64
    }
}

/// The pages that a capture has saved, and what it has learnt.
pub struct Saved {
    written: PageSet,
    pub history: History,
}

/// Pages one guest's memory.
pub struct Pager {
    memory: Arc<GuestMemory>,
    space: Space,
    working_set: WorkingSet,
    buffers: Arc<Buffers>,
    /// Faults and captures take turns in one task; the lock is never contended.
    ledger: Mutex<Ledger>,
    _frames: Option<Arc<Frames>>,
}

impl Pager {
    /// Installs the working set in a blank guest.
    pub async fn start(
        memory: GuestMemory,
        Preload { space, working_set }: Preload,
        buffers: Arc<Buffers>,
    ) -> Result<Self, GuestError> {
        let (memory, plan) = (Arc::new(memory), working_set.plan().collect());
        let installer = Installer {
            memory: memory.clone(),
            space: space.clone(),
            buffers: buffers.clone(),
            plan,
        };
        let ledger = Mutex::new(Ledger { given: installer.run().await?, ..Ledger::default() });
        Ok(Self { memory, space, working_set, buffers, ledger, _frames: None })
    }

    /// Has a blank guest map the working set from a file, while that is being filled.
    #[allow(unsafe_code)]
    pub async fn start_mapped(
        memory: GuestMemory,
        Preload { space, working_set }: Preload,
        buffers: Arc<Buffers>,
        channel: &Channel,
        assignment: Assignment,
    ) -> Result<Self, GuestError> {
        let plan: Arc<[_]> = working_set.plan().collect();
        let frames = Arc::new(Frames::lend(plan.len()).map_err(unavailable)?);
        let pairs = |runs: Vec<PageRun>| runs.iter().map(|run| (run.first, run.count)).collect();
        let sure = plan.iter().filter(|(_, how)| *how == Placement::Mapped).map(|(page, _)| *page);
        let (runs, sure) = (pairs(runs_of(pages_of(&plan))), pairs(runs_of(sure)));
        let file = frames.descriptor().map_err(unavailable)?;
        let launch = ToGuest::LaunchMapped { assignment, runs, sure };
        channel.send(&launch, Some(file)).await.map_err(unavailable)?;

        let shared = (plan.clone(), frames.clone(), space.clone());
        let cached = crew::share(plan.len().div_ceil(PIECE_PAGES), move |index| {
            let (plan, frames, space) = &shared;
            let piece = plan.chunks(PIECE_PAGES).nth(index).unwrap_or_default();
            // SAFETY: each piece is done once, and the guest has had no request yet.
            let data = unsafe { frames.pages(index * PIECE_PAGES, piece.len()) };
            space.read_cached(&runs_of(pages_of(piece)), data)
        });
        if cached.await.contains(&false) {
            // SAFETY: every piece is over.
            let data = unsafe { frames.pages(0, plan.len()) };
            space.read(&runs_of(pages_of(&plan)), data).await.map_err(unavailable)?;
        }
        let ledger = Mutex::new(Ledger { given: pages_of(&plan).collect(), ..Ledger::default() });
        let memory = Arc::new(memory);
        Ok(Self { memory, space, working_set, buffers, ledger, _frames: Some(frames) })
    }

    /// Supplies each page that the guest finds missing, until one cannot be had.
    pub async fn serve_faults(&self) -> Result<Infallible, Failure> {
        loop {
            let fault = self.memory.fault().await?;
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

        let mut ledger = self.ledger.lock();
        ledger.given.insert(window.clone());
        ledger.used.insert(page..page + 1);
        ledger.window = window;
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
        let (runs, history) = self.working_set.learn(&ledger.used, self.space.pages()).save();
        self.space.set_working_set(runs);
        Ok(Saved { written: usage.written, history })
    }

    /// Makes saved pages count as unchanged. Only a guest that is to run on needs this.
    pub fn forget(&self, saved: &Saved) -> io::Result<()> {
        saved.written.runs().iter().try_for_each(|run| self.memory.protect(run))
    }
}
