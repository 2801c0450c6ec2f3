//! Since when output on a connection may not have arrived.
//!
//! The host resets a connection to cut it off, whereas it closes that of a client that has left. A
//! doubt from the host counts as a reset. But a host that is stalled can send neither, and a guest
//! that is stalled hears neither. So a reset during a stall, or soon after, dates from its beginning.
//!
//! A host may also stall with output that its TCP has acknowledged. So a host says how much it has
//! passed on, unless it is an older one, and output that waits for that word counts as a stall too.
//! It says so once more before it closes, and output that was between the two then counts as reset.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep};

use crate::tuning::{CONFIRMATION_GRAIN, DELIVERY_TIME, STALL_CHECK_INTERVAL, STALL_TIME};

#[derive(Clone, Default)]
pub struct Reset(Arc<(Mutex<State>, Notify)>);

#[derive(Default)]
struct State {
    at: Option<Instant>,
    is_watched: bool,
    watch: Option<Watch>,
    /// When each part of the answer that the host has yet to confirm was sent, and where it ends.
    unconfirmed: VecDeque<(Instant, u64)>,
    /// Whether the host confirms all that its client has before it closes the connection.
    expects_last_confirmation: bool,
}

/// It lasts for as long as a reset could cast doubt on the last output.
struct Watch {
    sent_at: Instant,
    /// When the host was last seen to keep up.
    checked_at: Instant,
    /// When a stall began and ended, until the host has had time to doubt what was sent in it.
    stall: Option<(Instant, Instant)>,
}

/// How many bytes a socket has been given, and how many of those its other end has acknowledged.
#[derive(Clone, Copy, Default)]
pub struct Progress {
    pub written: u64,
    pub acknowledged: u64,
}

impl Watch {
    /// When the present or a recent stall began, at the earliest.
    fn stalled_at(&self) -> Option<Instant> {
        let is_late = self.checked_at.elapsed() > STALL_TIME;
        let present = is_late.then(|| self.checked_at - STALL_CHECK_INTERVAL);
        self.stall.map(|(began, _)| began).or(present)
    }

    /// Notes that the host has all that was written by the last check.
    fn keep_up(&mut self) {
        let now = Instant::now();
        if now - self.checked_at > STALL_TIME {
            self.stall = self.stalled_at().map(|began| (began, now));
        }
        self.stall.take_if(|(_, ended)| now - *ended >= DELIVERY_TIME);
        self.checked_at = now;
    }
}

impl State {
    fn get(&self) -> Option<Instant> {
        let oldest = self.unconfirmed.front().map(|&(sent_at, _)| sent_at);
        let overdue = oldest.filter(|sent_at| sent_at.elapsed() > STALL_TIME);
        let stalled_at = self.watch.as_ref().and_then(Watch::stalled_at);
        self.at.or(overdue.into_iter().chain(stalled_at).min())
    }
}

impl Reset {
    /// A stall counts too, until it has turned out to be harmless.
    pub fn get(&self) -> Option<Instant> {
        self.0.0.lock().get()
    }

    /// Whether what was sent at that time may not have arrived.
    pub fn casts_doubt_on(&self, sent_at: Instant) -> bool {
        self.get().is_some_and(|reset| reset < sent_at + DELIVERY_TIME)
    }

    /// The connection has been reset, or the host doubts that output arrives.
    pub fn set(&self) {
        let mut state = self.0.0.lock();
        state.at = state.get().or(Some(Instant::now()));
    }

    /// The connection has ended. Its client may have left because of a stall, so that stays in doubt.
    pub fn close(&self) {
        let mut state = self.0.0.lock();
        let is_cut_short = state.expects_last_confirmation && !state.unconfirmed.is_empty();
        *state = State { at: state.get().or(is_cut_short.then(Instant::now)), ..State::default() };
    }

    /// Notes that what the host has not confirmed when it closes the connection has not arrived.
    pub fn expect_last_confirmation(&self) {
        self.0.0.lock().expects_last_confirmation = true;
    }

    /// Notes that output is about to be written.
    pub fn note_output(&self) {
        let (mut state, now) = (self.0.0.lock(), Instant::now());
        if let Some(watch) = &mut state.watch {
            watch.sent_at = now;
        } else if state.is_watched {
            state.watch = Some(Watch { sent_at: now, checked_at: now, stall: None });
            self.0.1.notify_one();
        }
    }

    /// Notes that the host is to confirm the answer's body, of which so many `bytes` have now been sent.
    pub fn expect_confirmation(&self, bytes: u64) {
        let mut state = self.0.0.lock();
        if state.at.is_some() {
            return;
        }
        match state.unconfirmed.back_mut() {
            Some((sent_at, end)) if sent_at.elapsed() < CONFIRMATION_GRAIN => *end = bytes,
            _ => state.unconfirmed.push_back((Instant::now(), bytes)),
        }
    }

    /// The host says that so many `bytes` of the answer's body have reached its client's computer.
    pub fn confirm(&self, bytes: u64) {
        let unconfirmed = &mut self.0.0.lock().unconfirmed;
        while unconfirmed.pop_front_if(|(_, end)| *end <= bytes).is_some() {}
    }

    /// Looks for stalls while there is recent output. [`Self::close`] must follow.
    pub async fn watch(&self, progress: impl Fn() -> Progress) -> Infallible {
        self.0.0.lock().is_watched = true;
        loop {
            self.0.1.notified().await;
            let mut awaited = progress().written;
            while self.0.0.lock().watch.is_some() {
                sleep(STALL_CHECK_INTERVAL).await;
                let Progress { written, acknowledged } = progress();
                if acknowledged >= awaited {
                    awaited = written;
                    self.0.0.lock().watch.take_if(|watch| {
                        watch.keep_up();
                        let is_settled = watch.sent_at.elapsed() >= DELIVERY_TIME;
                        is_settled && acknowledged == written && watch.stall.is_none()
                    });
                }
            }
        }
    }
}
