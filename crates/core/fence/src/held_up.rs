//! The wait for a holder whose renewal is behind its own uploads, in a fleet of format 5.
//!
//! A build of that format relays no renewal. Its holders say in their heartbeats that they are held
//! up, and its witnesses wait for those that say so. This does both for as long as such a build may
//! be in the fleet, and goes when format 5 does. To end a lease later is always safe.

use roost_store::{Bucket, LEASE_CALL_TIMEOUT};
use roost_types::{Env, Instant};

use crate::lease::TERM;
use crate::tuning::MAX_RECORDED_RIDE_OUT;

/// Whether a holder whose renewal is late should say so: its uploads are still landing.
pub(crate) fn should_say(env: &Env, bucket: &Bucket) -> bool {
    let is_recent = |landed_at| env.now() < landed_at + LEASE_CALL_TIMEOUT;
    !env.formats().has_v6() && bucket.upload_landed_at().is_some_and(is_recent)
}

/// When a witness last heard a holder say so.
#[derive(Default)]
pub(crate) struct HeldUp(Option<Instant>);

impl HeldUp {
    pub fn on_heard(&mut self, now: Instant) {
        self.0 = Some(now);
    }

    /// Puts off the end of the ride-out of a version that has stood `since` then.
    pub fn put_off(&self, ride_out_ends: Instant, since: Instant) -> Instant {
        let until = self.0.map(|at| (at + TERM).min(since + MAX_RECORDED_RIDE_OUT));
        ride_out_ends.max(until.unwrap_or_default())
    }
}
