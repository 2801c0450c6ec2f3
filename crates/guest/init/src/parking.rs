//! Parking: the guest's one processor spins here, above every other task, while it is saved. So
//! every copy of it wakes in this loop, and nothing else runs until it has been refreshed.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicU8, AtomicU64};
use std::time::{Duration, Instant};

use roost_types::PAGE_BYTES;
use roost_types::codec::Format;

use crate::protocol::Refresh;
use crate::protocol::mailbox::{EMPTY, LETTER_BYTES, POSTED};

/// How long the host has to stop the guest. The clock stands still from then on.
const LIMIT: Duration = Duration::from_secs(1);
const SPINS_PER_LOOK_AT_THE_CLOCK: usize = 10_000;
const FRAME_NUMBER: u64 = (1 << 55) - 1;

/// As [`crate::protocol::mailbox`] lays it out.
#[repr(C, align(4096))]
struct Mailbox {
    state: AtomicU64,
    length: AtomicU8,
    letter: [AtomicU8; LETTER_BYTES],
}

static MAILBOX: Mailbox = Mailbox {
    state: AtomicU64::new(EMPTY),
    length: AtomicU8::new(0),
    letter: [const { AtomicU8::new(0) }; LETTER_BYTES],
};

/// Puts the ticket in the mailbox, and says in which physical page that is. The page cannot move
/// while no other task runs.
pub fn open(ticket: u64, page_table: &File) -> io::Result<u64> {
    MAILBOX.state.store(ticket, SeqCst);
    let (page, mut entry) = (std::ptr::from_ref(&MAILBOX).addr() / PAGE_BYTES, [0; 8]);
    page_table.read_exact_at(&mut entry, 8 * page as u64)?;
    Ok(u64::from_le_bytes(entry) & FRAME_NUMBER)
}

/// Spins until the host has posted a letter, or has taken too long to stop the guest.
pub fn wait(ticket: u64) -> Option<Refresh> {
    let (began, is_posted) = (Instant::now(), || MAILBOX.state.load(SeqCst) == POSTED);
    while !(0..SPINS_PER_LOOK_AT_THE_CLOCK).any(|_| is_posted()) {
        // In one step, since the guest may be stopped anywhere: if the host saw the ticket, it posts.
        let leave = || MAILBOX.state.compare_exchange(ticket, EMPTY, SeqCst, SeqCst).is_ok();
        if began.elapsed() > LIMIT && leave() {
            return None;
        }
    }
    let letter = MAILBOX.letter.each_ref().map(|byte| byte.load(SeqCst));
    Refresh::decode(letter.get(..MAILBOX.length.load(SeqCst).into())?).ok()
}

/// Tells the host that its letter has been acted on.
pub fn close() {
    MAILBOX.state.store(EMPTY, SeqCst);
}
