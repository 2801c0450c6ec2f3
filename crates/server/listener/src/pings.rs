//! Finds out, by a PING's round trip, whether a client of HTTP/2 has more to say, and whether output
//! reached it before it reset its stream.
//!
//! hyper has no call that sends a PING, so the frame is written between hyper's own. hyper ignores
//! the acknowledgement.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::task::Waker;

use futures::task::AtomicWaker;
use parking_lot::Mutex;
use tokio::sync::watch;

use crate::tuning::{MAX_STREAMS_PER_CONNECTION, MAX_UNANSWERED_PINGS};

pub const FRAME: &[u8] = b"\0\0\x08\x06\0\0\0\0\0any more";

/// A client may answer a PING ahead of the frames that it has queued, but will have sent those
/// before the next PING comes.
const ROUND_TRIPS: usize = 2;

/// How many PINGs a connection has carried to its client, hyper's too, and how many were answered.
#[derive(Clone, Copy, Default, PartialEq)]
pub struct Counts {
    pub sent: u64,
    pub answered: u64,
}

/// One connection's PINGs.
#[derive(Default)]
pub struct Pings {
    is_wanted: AtomicBool,
    writer: AtomicWaker,
    counts: watch::Sender<Counts>,
    /// Each piece that is to have a PING behind it holds a copy.
    pieces: Arc<()>,
    /// The numbers of the latest PINGs that were unanswered when the stream just ahead of them was reset.
    crossed: Mutex<BTreeSet<u64>>,
}

impl Pings {
    /// Completes once hyper has acted on all that the client has sent or queued by now. Awaited in
    /// a request's own future, it never completes if that includes a reset of the request.
    pub async fn hear_out(&self) {
        let mut counts = self.counts.subscribe();
        for _ in 0..ROUND_TRIPS {
            let sent = counts.borrow().sent;
            self.send();
            drop(counts.wait_for(|counts| counts.answered > sent).await);
        }
        // hyper looks for a reset only when the request's future is pending.
        tokio::task::yield_now().await;
    }

    /// Has a PING written soon.
    pub(super) fn send(&self) {
        self.is_wanted.store(true, SeqCst);
        self.writer.wake();
    }

    /// While this is kept, hyper's writes wait for its flush, so that a PING can go with them. One that
    /// came in a packet of its own might find that its client had read the piece and left.
    pub(super) fn expect_piece(&self) -> Arc<()> {
        self.pieces.clone()
    }

    pub(super) fn may_follow(&self) -> bool {
        Arc::strong_count(&self.pieces) > 1 || self.is_wanted.load(SeqCst)
    }

    /// Has a PING written behind what hyper is writing, unless too many are out. Returns the next one's
    /// number.
    pub(super) fn follow_piece(&self) -> u64 {
        let Counts { sent, answered } = *self.counts.borrow();
        if sent < answered + MAX_UNANSWERED_PINGS {
            self.send();
        }
        sent
    }

    /// Whether the client had reset a stream before the data just ahead of this PING reached it.
    pub(super) fn has_crossed(&self, number: u64) -> bool {
        self.crossed.lock().contains(&number)
    }

    pub(super) fn note_crossed(&self, number: u64) {
        let mut crossed = self.crossed.lock();
        crossed.insert(number);
        if crossed.len() > MAX_STREAMS_PER_CONNECTION as usize {
            crossed.pop_first();
        }
    }

    /// Whether to write a PING now. `writer` is woken when the next is wanted.
    pub(super) fn take_wanted(&self, writer: &Waker) -> bool {
        self.writer.register(writer);
        self.is_wanted.swap(false, SeqCst)
    }

    pub(super) fn note_sent(&self) {
        self.counts.send_modify(|counts| counts.sent += 1);
    }

    /// hyper has acted on every frame before so many more answers.
    pub(super) fn note_answers(&self, answers: u64) {
        self.counts.send_modify(|counts| counts.answered += answers);
    }
}
