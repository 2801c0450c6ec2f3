//! The durations and limits of this crate.

use std::time::Duration;

/// Events that are older than this, after a stall, are dropped and epoll is asked again, since
/// their clients may have gone.
pub const MAX_EVENT_AGE: Duration = Duration::from_millis(100);
/// The size of a connection's first read.
pub const MIN_READ_BYTES: usize = 8 << 10;
/// The size to which its reads grow while a large body arrives.
pub const MAX_READ_BYTES: usize = 256 << 10;
/// The longest request head.
pub const MAX_HEAD_BYTES: usize = 512 << 10;
/// The most headers in a request.
pub const MAX_HEADERS: usize = 128;
/// The most that one request may send or fetch. It is held whole, so that it is from one moment.
pub const MAX_BODY_BYTES: u64 = 1 << 30;
/// The longest body of `POST /work` that even the smallest machine takes.
pub const MAX_WORK_BODY_BYTES: u64 = 16 << 20;
/// How many messages one WebSocket echoes before the other connections are served.
pub const MESSAGES_PER_POLL: usize = 64;
