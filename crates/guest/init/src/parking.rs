//! Parking: the guest's one processor spins here, above every other task, while it is saved. So
//! every copy of it wakes in this loop, and nothing else runs until it has been refreshed.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicU8, AtomicU64};
use std::time::Instant;

use roost_types::PAGE_BYTES;
use roost_types::codec::Format;

use crate::protocol::Refresh;
use crate::protocol::mailbox::{EMPTY, MESSAGE_BYTES, POSTED};
use crate::tuning::{PARK_TIMEOUT, SPINS_PER_CLOCK_READ};

const FRAME_NUMBER: u64 = (1 << 55) - 1;

/// As [`crate::protocol::mailbox`] lays it out.
#[repr(C, align(4096))]
struct Mailbox {
    state: AtomicU64,
    length: AtomicU8,
    message: [AtomicU8; MESSAGE_BYTES],
}

static MAILBOX: Mailbox = Mailbox {
    state: AtomicU64::new(EMPTY),
    length: AtomicU8::new(0),
    message: [const { AtomicU8::new(0) }; MESSAGE_BYTES],
};

/// Puts the nonce in the mailbox, and says in which physical page that is. The page cannot move
/// while no other task runs.
pub fn open(nonce: u64, page_table: &File) -> io::Result<u64> {
    MAILBOX.state.store(nonce, SeqCst);
    let (page, mut entry) = (std::ptr::from_ref(&MAILBOX).addr() / PAGE_BYTES, [0; 8]);
    page_table.read_exact_at(&mut entry, 8 * page as u64)?;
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
    MAILBOX.state.store(EMPTY, SeqCst);
}
