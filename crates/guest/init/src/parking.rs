//! Parking: every processor of the guest spins here, above every other task, while it is saved. So
//! every copy of it wakes in these loops, and nothing else runs until it has been refreshed.
//!
//! The thread that answers the host has the first processor, and watches the mailbox. Each other
//! processor has a [`Holder`], which sleeps until it is asked to spin.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicU8, AtomicU64};
use std::thread::Thread;
use std::time::Instant;

use roost_types::PAGE_BYTES;
use roost_types::codec::Format;

use crate::protocol::Refresh;
use crate::protocol::mailbox::{
    CACHE_AT, CACHE_IS_EMPTY, CACHE_MAY_HAVE_FILES, EMPTY, MESSAGE_BYTES, POSTED,
};
use crate::tuning::{PARK_TIMEOUT, SPINS_PER_CLOCK_READ};
use crate::{activity, sys};

const FRAME_NUMBER: u64 = (1 << 55) - 1;

/// As [`crate::protocol::mailbox`] lays it out.
#[repr(C, align(4096))]
struct Mailbox {
    state: AtomicU64,
    length: AtomicU8,
    message: [AtomicU8; MESSAGE_BYTES],
    cache: AtomicU64,
}

const _: () = assert!(std::mem::offset_of!(Mailbox, cache) == CACHE_AT);

static MAILBOX: Mailbox = Mailbox {
    state: AtomicU64::new(EMPTY),
    length: AtomicU8::new(0),
    message: [const { AtomicU8::new(0) }; MESSAGE_BYTES],
    cache: AtomicU64::new(CACHE_MAY_HAVE_FILES),
};

/// The nonce of the call for which the holders are to spin, or else [`EMPTY`].
static HOLD_FOR: AtomicU64 = AtomicU64::new(EMPTY);

/// A thread that can keep one processor from all other tasks.
pub struct Holder {
    thread: Thread,
    /// The last nonce for which it has begun to spin.
    holds_for: Arc<AtomicU64>,
}

/// Gives the first processor to this thread, and starts a holder for each of the others.
pub fn claim_processors() -> io::Result<Vec<Holder>> {
    let processors = rustix::thread::sched_getaffinity(None)?.count() as usize;
    let holders = (1..processors).map(Holder::start).collect();
    sys::run_realtime_on(0).and(holders)
}

impl Holder {
    fn start(processor: usize) -> io::Result<Self> {
        let holds_for = Arc::new(AtomicU64::new(EMPTY));
        let shown = holds_for.clone();
        // If it cannot have its processor it never shows a nonce, and so the guest never parks.
        let hold = move || -> io::Result<()> {
            sys::run_realtime_on(processor)?;
            loop {
                match HOLD_FOR.load(SeqCst) {
                    EMPTY => std::thread::park(),
                    nonce => {
                        shown.store(nonce, SeqCst);
                        // This has no timeout. After a resume the first processor may wait for a
                        // page for any time, while the guest's clock runs.
                        while HOLD_FOR.load(SeqCst) == nonce {}
                    }
                }
            }
        };
        Ok(Self { thread: std::thread::Builder::new().spawn(hold)?.thread().clone(), holds_for })
    }
}

/// Lets the other processors run their tasks again.
pub fn release_processors() {
    HOLD_FOR.store(EMPTY, SeqCst);
}

/// Once every processor is held, puts the nonce in the mailbox and says in which physical page that
/// is. The page cannot move while no other task runs.
pub fn open(nonce: u64, holders: &[Holder], page_table: &File) -> io::Result<u64> {
    HOLD_FOR.store(nonce, SeqCst);
    holders.iter().for_each(|holder| holder.thread.unpark());
    let began = Instant::now();
    while holders.iter().any(|holder| holder.holds_for.load(SeqCst) != nonce) {
        if began.elapsed() > PARK_TIMEOUT {
            return Err(io::ErrorKind::TimedOut.into());
        }
    }
    MAILBOX.state.store(nonce, SeqCst);
    let (page, mut entry) = (std::ptr::from_ref(&MAILBOX).addr() / PAGE_BYTES, [0; 8]);
    page_table.read_exact_at(&mut entry, 8 * page as u64)?;
    let cache = if activity::is_cache_empty() { CACHE_IS_EMPTY } else { CACHE_MAY_HAVE_FILES };
    MAILBOX.cache.store(cache, SeqCst);
    Ok(u64::from_le_bytes(entry) & FRAME_NUMBER)
}

/// Spins until the host has posted a refresh, or has taken too long to stop the guest.
pub fn wait(nonce: u64) -> Option<Refresh> {
    let (began, is_posted) = (Instant::now(), || MAILBOX.state.load(SeqCst) == POSTED);
    while !(0..SPINS_PER_CLOCK_READ).any(|_| is_posted()) {
        // The exchange is atomic, since the guest may be stopped anywhere: if the host saw the
        // nonce, it posts.
        let leave = || MAILBOX.state.compare_exchange(nonce, EMPTY, SeqCst, SeqCst).is_ok();
        if began.elapsed() > PARK_TIMEOUT && leave() {
            return None;
        }
    }
    let message = MAILBOX.message.each_ref().map(|byte| byte.load(SeqCst));
    Refresh::decode(message.get(..MAILBOX.length.load(SeqCst).into())?).ok()
}

/// Tells the host that its refresh has been acted on.
pub fn close() {
    release_processors();
    MAILBOX.state.store(EMPTY, SeqCst);
}
