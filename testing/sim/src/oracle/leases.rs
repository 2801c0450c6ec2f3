//! A lease is taken away only from a host that something is wrong with, and only after its term.

use std::time::Duration;

use roost_fence::lease::{Standing, TERM};
use roost_types::RunId;

use super::{Oracle, Trouble, demand};
use crate::executor::ProcessId;

/// How long after it has ended a fault may still cost a host its lease.
const AFTERMATH: Duration = Duration::from_secs(10);

pub struct Seen {
    pub holder: ProcessId,
    pub standing: Standing,
    /// Whether another host revoked or ended it.
    pub was_taken: bool,
    pub is_removed: bool,
    pub began_at: Duration,
    pub changed_at: Duration,
}

pub fn run_of(key: &str) -> Option<RunId> {
    key.strip_prefix("leases/")?.parse().ok()
}

impl Oracle {
    pub(super) fn lease_was_put(&mut self, run: RunId, writer: ProcessId) {
        let Some(lease) = self.reader.lease(run) else {
            return self.report("bucket-sound", format!("the lease of {run} cannot be read"));
        };
        let (now, standing, host) = (self.now(), lease.standing, lease.run.host);
        let Some(before) = self.leases.get(&run) else {
            let (was_taken, is_removed) = (false, false);
            let seen = Seen {
                holder: writer,
                standing,
                was_taken,
                is_removed,
                began_at: now,
                changed_at: now,
            };
            self.leases.insert(run, seen);
            return;
        };
        let goes_down = before.standing == Standing::Held
            || before.standing == Standing::Revoked && standing == Standing::Ended;
        demand!(self, goes_down, "one-host", "the lease of {host} came back as {standing:?}");
        let (holder, is_taken) = (before.holder, writer != before.holder);
        if is_taken {
            tracing::info!(%host, %run, ?standing, by = writer.0, "a lease is taken away");
            let since = before.changed_at.saturating_sub(AFTERMATH);
            let is_excused = before.standing == Standing::Revoked
                || self.troubles.any_since(since, |it| {
                    it.hinders(holder) || standing == Standing::Revoked && it == Trouble::Network
                });
            demand!(self, is_excused, "no-false-takeover", "{host} is healthy, but {standing:?}");
            // The fastest clock gains 2%.
            let waited = standing != Standing::Ended || now - before.changed_at >= TERM * 98 / 100;
            demand!(self, waited, "one-host", "the lease of {host} was ended within its term");
            self.count(if standing == Standing::Ended { "leases ended" } else { "leases revoked" });
        }
        let seen = self.leases.get_mut(&run).expect("it was there a moment ago");
        (seen.standing, seen.changed_at) = (standing, now);
        seen.was_taken |= is_taken;
    }

    pub(super) fn lease_was_deleted(&mut self, run: RunId) {
        let Some(seen) = self.leases.get_mut(&run) else { return };
        seen.is_removed = true;
        let has_ended = seen.standing == Standing::Ended;
        demand!(self, has_ended, "one-host", "the lease of {run} was deleted before it had ended");
    }

    /// How many leases are in the bucket.
    pub fn lease_count(&self) -> usize {
        self.leases.values().filter(|seen| !seen.is_removed).count()
    }

    /// The process that `run` is a run of, unless its lease has been revoked.
    pub fn holder(&self, run: RunId) -> Option<ProcessId> {
        self.leases.get(&run).filter(|seen| seen.standing == Standing::Held).map(|seen| seen.holder)
    }
}
