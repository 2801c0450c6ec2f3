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
