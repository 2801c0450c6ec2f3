//! When a kill stops waiting for its guest's sync. There is no I/O here.
//!
//! E2B's kill and a kill at a timeout have no `force`, and must still end a hung guest. So the guest
//! is given a minute in which it is free to sync, and longer while its sync is moving data.

use std::time::Duration;

use roost_types::Instant;

use crate::tuning::machine::{FORCE_KILL_AFTER, SYNC_STALLED_AFTER, SYNC_STEP_PAGES};

/// How far one machine's kill has got, over all its attempts.
#[derive(Clone, Copy, Default)]
pub(crate) struct KillClock {
    /// For how long the guest has been free to sync.
    waited: Duration,
    /// When it was last looked at, if it was free then.
    free_at: Option<Instant>,
    /// How many pages it has written towards its sync.
    pages: u64,
    moving_until: Instant,
}

/// What is seen of a guest at one moment of an attempt.
#[derive(Clone, Copy)]
pub(crate) struct Look {
    pub now: Instant,
    /// When its host last lacked a live lease. In an outage this is `now`.
    pub lapsed_at: Instant,
    /// The same for its last wait for the bucket, to write or to read.
    pub held_back_at: Instant,
    /// When its uploads last got further.
    pub uploaded_at: Instant,
    /// How many pages it has written since the attempt's last look.
    pub new_pages: u64,
    /// A guest that writes more than this is not emptying its cache.
    pub max_pages: u64,
}

impl KillClock {
    /// Counts the time since the last look, and says whether the kill is to be forced.
    pub fn is_up(&mut self, look: Look) -> bool {
        let Look { now, lapsed_at, held_back_at, uploaded_at, new_pages, max_pages } = look;
        let is_held_back = held_back_at >= now;
        let is_stuck = lapsed_at >= now || is_held_back && now >= uploaded_at + SYNC_STALLED_AFTER;
        if !is_stuck {
            if self.pages % SYNC_STEP_PAGES + new_pages >= SYNC_STEP_PAGES {
                self.moving_until = now + SYNC_STALLED_AFTER;
            }
            self.pages += new_pages;
        }
        // A guest must not be able to put its end off for ever by keeping the link full.
        let is_flooding = self.pages > max_pages;
        let is_free = !is_stuck && (!is_held_back || is_flooding);
        if let Some(since) = self.free_at.filter(|_| is_free) {
            let since = if is_flooding { since } else { since.max(held_back_at) };
            self.waited += now - since.max(lapsed_at);
        }
        self.free_at = is_free.then_some(now);
        is_free && self.waited >= FORCE_KILL_AFTER && (is_flooding || now >= self.moving_until)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// In which second of an hour a kill is forced, if `change` says how each differs from a quiet one.
    fn forced_in(change: impl Fn(u64, &mut Look)) -> Option<u64> {
        let (mut clock, long_ago) = (KillClock::default(), Instant::default());
        (0..3600).find(|&second| {
            let mut look = Look {
                now: long_ago + Duration::from_secs(100 + second),
                lapsed_at: long_ago,
                held_back_at: long_ago,
                uploaded_at: long_ago,
                new_pages: 0,
                max_pages: 200 * SYNC_STEP_PAGES,
            };
            change(second, &mut look);
            clock.is_up(look)
        })
    }

    #[test]
    fn a_kills_minute_counts_only_the_time_in_which_its_guest_could_sync() {
        assert_eq!(forced_in(|_, _| {}), Some(60));
        let lapse = |second, look: &mut Look| {
            look.lapsed_at = if second < 500 { look.now } else { look.lapsed_at };
        };
        assert_eq!(forced_in(lapse), Some(560));
        let logs_while_stuck = |second, look: &mut Look| {
            if second < 500 {
                (look.held_back_at, look.new_pages) = (look.now, SYNC_STEP_PAGES);
            }
        };
        assert_eq!(forced_in(logs_while_stuck), Some(560));
    }

    #[test]
    fn a_guest_that_writes_without_end_puts_its_kill_off_only_so_far() {
        for (fills_the_link, expected) in [(false, 200), (true, 260)] {
            let flood = |_, look: &mut Look| {
                (look.new_pages, look.uploaded_at) = (SYNC_STEP_PAGES, look.now);
                look.held_back_at = if fills_the_link { look.now } else { look.held_back_at };
            };
            assert_eq!(forced_in(flood), Some(expected));
        }
    }
}
