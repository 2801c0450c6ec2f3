//! Tells when a client's connection is idle.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use tokio::time::sleep;

use crate::tuning::{IDLE_TIMEOUT, OPENING_TIMEOUT};

/// What a connection is doing. Flags that are looked at now and then are cheaper than a timer for
/// every request.
#[derive(Default)]
pub struct Activity {
    /// Whether a request has begun since the last look.
    has_request: AtomicBool,
    /// Whether a stream of HTTP/2 is open, and whether one has been since the last look.
    has_streams: AtomicBool,
    had_streams: AtomicBool,
}

impl Activity {
    pub fn note_request(&self) {
        self.has_request.store(true, Relaxed);
    }

    pub fn note_streams(&self, are_open: bool) {
        self.has_streams.store(are_open, Relaxed);
        self.had_streams.fetch_or(are_open, Relaxed);
    }

    /// Completes when the first request is late, or the connection has been unused for a period.
    ///
    /// HTTP/2 lets open streams finish after a GOAWAY, but some clients fail them at once.
    pub async fn idle(&self) {
        sleep(OPENING_TIMEOUT).await;
        let mut is_used = self.has_request.swap(false, Relaxed);
        while is_used {
            self.had_streams.store(self.has_streams.load(Relaxed), Relaxed);
            sleep(IDLE_TIMEOUT).await;
            is_used = self.has_request.swap(false, Relaxed) || self.had_streams.load(Relaxed);
        }
    }

    /// Completes once no stream has been open for a period.
    pub async fn without_streams(&self) {
        loop {
            self.had_streams.store(self.has_streams.load(Relaxed), Relaxed);
            sleep(IDLE_TIMEOUT).await;
            if !self.had_streams.load(Relaxed) {
                return;
            }
        }
    }
}
