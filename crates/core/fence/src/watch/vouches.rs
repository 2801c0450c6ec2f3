//! What a holder's witnesses say of it, to a watcher that cannot hear it. No I/O.
//!
//! A holder that its uploads hold up can say so only in heartbeats, and to a watcher that is cut off
//! it looks dead. So the witnesses that hear it *vouch* for it in their own leases, and a watcher
//! reads those before it ends the holder's. Nobody vouches for the dead.

use std::collections::BTreeMap;

use roost_types::{IncarnationId, Instant};

use crate::lease::TERM;
use crate::tuning::{ASK_WITNESSES_AHEAD, FIRST_VOUCH_LASTS, WATCH_INTERVAL};

/// This concerns one version of the holder's lease, and one silence.
#[derive(Default)]
pub(super) struct Vouches {
    asked_at: Option<Instant>,
    /// Until when the reads that are under way are waited for.
    answers_due: Instant,
    /// The latest version of each witness's lease that has vouched.
    numbers: BTreeMap<IncarnationId, u64>,
    until: Instant,
}

impl Vouches {
    /// When to read the witnesses' leases, if the holder's is to be ended at `end_at`.
    pub fn ask_at(&self, end_at: Instant, now: Instant) -> Instant {
        match self.asked_at {
            Some(asked_at) if now < self.until => asked_at + WATCH_INTERVAL,
            Some(asked_at) => (end_at - ASK_WITNESSES_AHEAD).max(asked_at + TERM),
            None => end_at - ASK_WITNESSES_AHEAD,
        }
    }

    pub fn on_asked(&mut self, now: Instant) {
        (self.asked_at, self.answers_due) = (Some(now), now + ASK_WITNESSES_AHEAD);
    }

    /// The lease of `witness` vouches for the holder, in the version with this `number`.
    pub fn on_vouch(&mut self, witness: IncarnationId, number: u64, now: Instant) {
        let lasts = match self.numbers.get(&witness) {
            None => FIRST_VOUCH_LASTS,
            Some(&known) if known < number => TERM,
            Some(_) => return,
        };
        self.numbers.insert(witness, number);
        self.until = self.until.max(now + lasts);
    }

    pub fn on_answered(&mut self) {
        self.answers_due = Instant::default();
    }

    /// The holder's lease is not to be ended before this.
    pub fn wait_until(&self) -> Instant {
        self.until.max(self.answers_due)
    }
}
