//! Calls that outlast their deadline because their data is moving.
//!
//! The caller of such a call is told to send it again. What comes again joins the save that was
//! begun for it, since a guest that keeps writing would make every new save just as long.

use std::sync::{Arc, OnceLock};

use parking_lot::Mutex;
use roost_types::tuning::REQUEST_DEADLINE;
use roost_types::{IncarnationId, Instant};
use tokio::sync::oneshot;

use crate::calls::{Report, RouteError};
use crate::tuning::api::LONGEST_TURN_WAIT;

/// The caller's end of a command that has been posted to an actor.
pub(super) struct Posted {
    pub incarnation: IncarnationId,
    /// See [`Envelope::decided`](super::message::Envelope::decided).
    pub decided: Arc<OnceLock<bool>>,
    pub replied: oneshot::Receiver<Result<Report, RouteError>>,
}

/// A call whose caller has been told to send it again.
pub(super) struct LongCall {
    pub id: u64,
    pub told_at: Instant,
    /// The progress that it was told of. It goes on only if there is more.
    pub moved_at: Instant,
    /// Its command, if that has begun and is to be joined.
    pub begun: Option<Posted>,
}

/// One machine's long calls, between two attempts.
#[derive(Default)]
pub(super) struct LongCalls(Mutex<Vec<LongCall>>);

impl LongCalls {
    pub fn keep(&self, call: LongCall) {
        let mut calls = self.0.lock();
        calls.retain(|other| call.told_at - other.told_at < REQUEST_DEADLINE);
        calls.push(call);
    }

    pub fn take(&self, id: u64) -> Option<LongCall> {
        self.0.lock().extract_if(.., |call| call.id == id).next()
    }
}

/// When one machine's saves last got further. Clones share it.
#[derive(Clone, Default)]
pub(crate) struct SaveProgress {
    own: Arc<Mutex<Own>>,
    /// When the bucket last took a pack from this host.
    host_landed_at: Arc<Mutex<Instant>>,
}

#[derive(Default)]
struct Own {
    moved_at: Instant,
    /// Since when a large commit has been under way with no pack of it failing or landing.
    waiting_since: Option<Instant>,
    /// Whether the bucket has failed a write of the commit, and has taken none since.
    is_failing: bool,
    /// The progress of a volume whose commit must land before this one can go on.
    volume: Option<Arc<Mutex<Own>>>,
}

impl SaveProgress {
    /// The progress of another machine on the same host.
    pub fn sibling(&self) -> Self {
        Self { own: Arc::default(), host_landed_at: self.host_landed_at.clone() }
    }

    pub fn begin_large_commit(&self, now: Instant) {
        let mut own = self.own.lock();
        (own.waiting_since, own.is_failing) = (Some(now), false);
    }

    /// Says which volume the commit is waiting for, if any.
    pub fn wait_for(&self, volume: Option<&Self>) {
        self.own.lock().volume = volume.map(|volume| volume.own.clone());
    }

    pub fn note_failure(&self) {
        self.own.lock().is_failing = true;
    }

    pub fn note_pack(&self, has_landed: bool, now: Instant) {
        self.own.lock().waiting_since = has_landed.then_some(now);
        self.own.lock().is_failing = !has_landed;
        if has_landed {
            self.note_moved(now);
            *self.host_landed_at.lock() = now;
        }
    }

    /// The entry of a large commit is the last of its packs. One that is given up has moved nothing.
    pub fn end_commit(&self, has_landed: bool, now: Instant) {
        let mut own = self.own.lock();
        (own.is_failing, own.volume) = (false, None);
        if own.waiting_since.take().is_some() && has_landed {
            own.moved_at = now;
        }
    }

    pub fn note_moved(&self, now: Instant) {
        self.own.lock().moved_at = now;
    }

    /// A large commit that is only waiting its turn for the link counts as moving with the others.
    pub fn moved_at(&self) -> Instant {
        let (own, others) = (self.own.lock(), *self.host_landed_at.lock());
        let is_failing =
            own.is_failing || own.volume.as_ref().is_some_and(|it| it.lock().is_failing);
        let waiting_since = own.waiting_since.filter(|_| !is_failing);
        let in_turn = waiting_since.map(|since| others.min(since + LONGEST_TURN_WAIT));
        own.moved_at.max(in_turn.unwrap_or_default())
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn a_large_commit_that_is_given_up_is_no_progress() {
        let at = |seconds| Instant::default() + Duration::from_secs(seconds);
        let moved_at = [true, false].map(|has_landed| {
            let progress = SaveProgress::default();
            progress.begin_large_commit(at(1));
            progress.note_pack(true, at(2));
            progress.end_commit(has_landed, at(8));
            progress.moved_at()
        });
        assert_eq!(moved_at, [at(8), at(2)]);
    }

    #[test]
    fn an_entry_that_keeps_failing_is_not_waiting_its_turn_but_is_progress_when_it_lands() {
        let at = |seconds| Instant::default() + Duration::from_secs(seconds);
        let progress = SaveProgress::default();
        progress.note_pack(true, at(2));
        progress.sibling().note_pack(true, at(3));
        assert_eq!(progress.moved_at(), at(3));
        progress.note_failure();
        assert_eq!(progress.moved_at(), at(2));
        progress.end_commit(true, at(8));
        assert_eq!(progress.moved_at(), at(8));
    }

    #[test]
    fn a_commit_is_not_waiting_its_turn_while_the_volume_that_it_waits_for_is_failing() {
        let at = |seconds| Instant::default() + Duration::from_secs(seconds);
        let progress = SaveProgress::default();
        let (volume, neighbour) = (progress.sibling(), progress.sibling());
        progress.begin_large_commit(at(1));
        progress.wait_for(Some(&volume));
        neighbour.note_pack(true, at(3));
        volume.note_failure();
        assert_eq!(progress.moved_at(), at(0));
        volume.end_commit(true, at(4));
        assert_eq!(progress.moved_at(), at(3));
        progress.wait_for(None);
        volume.note_failure();
        assert_eq!(progress.moved_at(), at(3));
    }
}
