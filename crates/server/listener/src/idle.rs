//! Tells when a client's connection is idle.

use std::future::pending;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use http::HeaderMap;
use tokio::time::{Instant, sleep};

use super::goaway::HTTPX_WINDOW_INCREMENT;
use super::pings::Pings;
use crate::tuning::{
    IDLE_TIMEOUT, OPENING_TIMEOUT, QUIET_BEFORE_GOAWAY, STRANGER_CHECK_INTERVAL,
    STRANGER_PING_TIMEOUT,
};

/// What is known of a client beside its bytes.
#[derive(Clone, Copy, Default)]
pub struct ClientState {
    pub is_anonymous: bool,
    /// Whether the kernel has yet to deliver something to it. If that stalls and the client is
    /// anonymous, TCP ends the connection.
    pub is_receiving: bool,
}

/// What a connection is doing. Flags that are looked at now and then are cheaper than a timer for
/// every request.
#[derive(Default)]
pub struct Activity {
    /// Whether a request has begun since the last look.
    has_request: AtomicBool,
    /// Whether a stream of HTTP/2 is open, and whether one has been since the last look.
    has_streams: AtomicBool,
    had_streams: AtomicBool,
    /// Whether a request has begun or HTTP/2 has got further since the last look for that.
    has_progress: AtomicBool,
    /// Whether the client would fail its open streams at a GOAWAY.
    is_goaway_held_back: AtomicBool,
    reads_nothing_after_goaway: AtomicBool,
    has_http2_request: AtomicBool,
}

/// Whether a request comes from E2B's JavaScript SDK on undici 7, which takes a graceful GOAWAY for
/// a failure. Its calls to an agent name no runtime, but undici 8 is the first to accept `zstd`.
fn fails_streams_at_goaway(headers: &HeaderMap) -> bool {
    let text = |name| headers.get(name).and_then(|it| it.to_str().ok()).unwrap_or_default();
    let is_sdk = text("lang") == "js" || text("user-agent").starts_with("e2b-js-sdk/");
    is_sdk && !text("accept-encoding").contains("zstd")
}

impl Activity {
    pub fn note_request(&self) {
        self.has_request.store(true, Relaxed);
        self.note_progress();
    }

    pub fn note_progress(&self) {
        self.has_progress.store(true, Relaxed);
    }

    pub fn note_streams(&self, are_open: bool) {
        self.has_streams.store(are_open, Relaxed);
        self.had_streams.fetch_or(are_open, Relaxed);
    }

    pub fn has_streams(&self) -> bool {
        self.has_streams.load(Relaxed)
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

    pub fn note_http2_request(&self, headers: &HeaderMap) {
        self.has_http2_request.store(true, Relaxed);
        self.is_goaway_held_back.fetch_or(fails_streams_at_goaway(headers), Relaxed);
    }

    /// Whether a request in HTTP/2 has ever come.
    pub fn has_http2_request(&self) -> bool {
        self.has_http2_request.load(Relaxed)
    }

    /// The client has widened the connection's window by so much, before its first request.
    pub fn note_first_window(&self, increment: usize) {
        self.reads_nothing_after_goaway.store(increment == HTTPX_WINDOW_INCREMENT, Relaxed);
    }

    pub fn reads_nothing_after_goaway(&self) -> bool {
        self.reads_nothing_after_goaway.load(Relaxed)
    }

    /// Completes when a GOAWAY would fail no stream. The client is served as ever until then, even
    /// if that is until this host exits.
    pub async fn ready_for_goaway(&self, client: impl Fn() -> ClientState) {
        if self.is_goaway_held_back.load(Relaxed) {
            self.without_streams(QUIET_BEFORE_GOAWAY, client).await;
        }
    }

    /// Completes once no stream has been open for `period`, and the client has got all of the last.
    /// What it sends to a closed socket draws a reset, which would drop the rest.
    pub async fn without_streams(&self, period: Duration, client: impl Fn() -> ClientState) {
        loop {
            self.had_streams.store(self.has_streams.load(Relaxed), Relaxed);
            sleep(period).await;
            if !self.had_streams.load(Relaxed) && !client().is_receiving {
                return;
            }
        }
    }

    /// Completes once an anonymous client of HTTP/2 has made no progress for a period, and has then
    /// left a PING unanswered. TCP cannot tell when it is a stream's window that is shut.
    pub async fn silent_stranger(&self, pings: &Pings, client: impl Fn() -> ClientState) {
        let (mut progress_at, mut pinged_at) = (Instant::now(), None::<Instant>);
        loop {
            sleep(STRANGER_CHECK_INTERVAL).await;
            let ClientState { is_anonymous: true, is_receiving } = client() else {
                return pending().await;
            };
            if self.has_progress.swap(false, Relaxed) || is_receiving {
                (progress_at, pinged_at) = (Instant::now(), None);
            } else if pinged_at.is_some_and(|at| at.elapsed() >= STRANGER_PING_TIMEOUT) {
                return;
            } else if pinged_at.is_none() && progress_at.elapsed() >= IDLE_TIMEOUT {
                pings.send();
                pinged_at = Some(Instant::now());
            }
        }
    }
}
