//! Keeps a request from reaching a guest late. There is no I/O here.
//!
//! A frame that has left for QEMU cannot be called back, and a guest that is stopped, starved or
//! waiting for a page would find it whenever it ran again. So a request's bytes stay on this side
//! until the guest's kernel has just answered something, and are not sent again after their time.

use std::time::Duration;

use smoltcp::time::Instant;

use crate::tuning::PING_INTERVAL;

/// A request of which the guest has acknowledged nothing yet.
pub struct Delivery {
    due: Instant,
    /// The ping that the guest must answer first, and when next to send it.
    ping: Option<(u32, Instant)>,
    /// What has been put in the connection's queue, with what was there already.
    queued_bytes: usize,
    /// How much of that is from before this request.
    earlier_bytes: usize,
}

/// What a delivery needs now.
#[derive(Debug, PartialEq, Eq)]
pub enum Step {
    /// Do nothing before this time.
    Wait(Instant),
    /// Send the ping of this number.
    Ping(u32),
    /// The guest has the request's first bytes.
    Delivered,
    /// Reset the connection.
    Expired,
}

impl Delivery {
    pub fn new(now: Instant, within: Duration, ping: Option<u32>, queue_bytes: usize) -> Self {
        Self {
            due: now + within.into(),
            ping: ping.map(|number| (number, now)),
            queued_bytes: queue_bytes,
            earlier_bytes: queue_bytes,
        }
    }

    pub fn may_write(&self, now: Instant) -> bool {
        self.ping.is_none() && now < self.due
    }

    pub fn wrote(&mut self, bytes: usize) {
        self.queued_bytes += bytes;
    }

    /// Notes that the guest has answered a ping, and returns whether it was this delivery's.
    pub fn on_pong(&mut self, number: u32) -> bool {
        self.ping.take_if(|(ours, _)| *ours == number).is_some()
    }

    /// `queue_bytes` is what the guest has yet to acknowledge.
    pub fn step(&mut self, now: Instant, queue_bytes: usize) -> Step {
        if self.queued_bytes.saturating_sub(queue_bytes) > self.earlier_bytes {
            return Step::Delivered;
        }
        match &mut self.ping {
            _ if now >= self.due => Step::Expired,
            Some((number, at)) if *at <= now => {
                *at = now + PING_INTERVAL.into();
                Step::Ping(*number)
            }
            Some((_, at)) => Step::Wait(self.due.min(*at)),
            None => Step::Wait(self.due),
        }
    }
}
