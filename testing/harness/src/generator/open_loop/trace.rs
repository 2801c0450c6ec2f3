//! What became of one request that had trouble, attempt by attempt, so that it can be explained.

use std::net::SocketAddr;
use std::time::{Duration, Instant};

use serde::Serialize;

use super::machine::{Attempts, DELIVERY_LIMIT, words};

/// Longer than the rescue of a machine should take.
const SLOW: Duration = Duration::from_secs(4);
/// Of a long row of quick refusals, only so many at each end are told.
const ENDS: usize = 4;

/// Why a request's trace is told, the gravest reason first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum Trouble {
    /// An attempt had neither an answer nor a refusal in the promised time.
    Overdue,
    /// It was not served.
    Never,
    /// It was served, but more than 10 s after it was due.
    Late,
    /// It was served in time, but slowly.
    Slow,
    /// It was served soon, but not at its first attempt.
    Retried,
}

impl Trouble {
    pub(super) fn of(due: Instant, attempts: &Attempts) -> Option<Self> {
        match &attempts.served {
            _ if attempts.refusals.iter().any(|it| it.overdue().is_some()) => Some(Self::Overdue),
            None => Some(Self::Never),
            Some(success) if success.done - due > DELIVERY_LIMIT => Some(Self::Late),
            Some(success) if success.done - due > SLOW => Some(Self::Slow),
            Some(_) => (!attempts.refusals.is_empty()).then_some(Self::Retried),
        }
    }
}

/// One request. Moments are in Unix seconds.
#[derive(Debug, Serialize)]
pub struct Trace {
    machine: String,
    /// The host that had last answered for the machine.
    owner: Option<String>,
    due: f64,
    attempts: Vec<Attempt>,
}

#[derive(Debug, Serialize)]
struct Attempt {
    entry: SocketAddr,
    sent: f64,
    took_ms: u128,
    /// Not known of the one that was served.
    connecting_ms: Option<u128>,
    overdue: Option<&'static str>,
    label: String,
    words: String,
}

impl Trace {
    pub(super) fn new(
        machine: &str,
        owner: Option<&str>,
        unix: impl Fn(Instant) -> Duration,
        due: Instant,
        attempts: &Attempts,
    ) -> Self {
        let unix_s = |at| unix(at).as_millis() as f64 / 1e3;
        let middle = ENDS..attempts.refusals.len().saturating_sub(ENDS);
        let refusals = attempts.refusals.iter().enumerate();
        let refused = refusals
            .filter(|(nth, refusal)| !middle.contains(nth) || refusal.took > SLOW)
            .map(|(_, refusal)| Attempt {
                entry: refusal.entry,
                sent: unix_s(refusal.sent),
                took_ms: refusal.took.as_millis(),
                connecting_ms: Some(refusal.connecting.as_millis()),
                overdue: refusal.overdue(),
                label: refusal.label.clone(),
                words: refusal.words.clone(),
            });
        let served = attempts.served.iter().map(|success| Attempt {
            entry: success.entry,
            sent: unix_s(success.sent),
            took_ms: (success.done - success.sent).as_millis(),
            connecting_ms: None,
            overdue: None,
            label: "served".into(),
            words: words(&success.answer),
        });
        Self {
            machine: machine.into(),
            owner: owner.map(Into::into),
            due: unix_s(due),
            attempts: refused.chain(served).collect(),
        }
    }
}
