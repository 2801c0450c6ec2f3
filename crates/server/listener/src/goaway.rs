//! Ends a connection in HTTP/2 whose client reads nothing after a GOAWAY, as Python's httpx does.
//!
//! hyper's own shutdown is a GOAWAY, a PING, the rest of the responses and another GOAWAY, so such a client
//! would fail its open requests, or else its next. It gets one GOAWAY instead, when no stream is open.
//! That names the last stream which was read, and the client sends any later one again on a new connection.

use std::future::poll_fn;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::task::Poll;

use roost_types::tuning::TICK;
use tokio::io::{AsyncWrite, AsyncWriteExt};
use tokio::time::{sleep, timeout};

use crate::idle::ClientState;
use crate::tuning::{HOLD_NEW_STREAMS_FOR, IDLE_TIMEOUT};

/// httpx is known by its first `WINDOW_UPDATE`, since the SDKs that use it replace its `User-Agent`.
pub const HTTPX_WINDOW_INCREMENT: usize = 1 << 24;

/// Completes once the connection `is_quiet`. Requests that overlap might never let it be, so at first it
/// `holds_new_streams`. Poll this after each poll of the connection, which alone can make it quiet.
pub async fn until_quiet(is_quiet: impl Fn() -> bool, holds_new_streams: &AtomicBool) {
    let quiet = || poll_fn(|_| if is_quiet() { Poll::Ready(()) } else { Poll::Pending });
    holds_new_streams.store(true, Relaxed);
    if timeout(HOLD_NEW_STREAMS_FOR, quiet()).await.is_err() {
        holds_new_streams.store(false, Relaxed);
        // Nothing else would have the connection read again.
        tokio::task::yield_now().await;
        quiet().await;
    }
}

/// Writes the GOAWAY, and waits until the client's kernel has it.
pub async fn send(
    mut io: impl AsyncWrite + Unpin,
    last_stream: u32,
    client: impl Fn() -> ClientState,
) {
    const HEADER: &[u8] = b"\0\0\x08\x07\0\0\0\0\0";
    const NO_ERROR: &[u8] = &[0; 4];
    let written = async {
        io.write_all(&[HEADER, &last_stream.to_be_bytes(), NO_ERROR].concat()).await?;
        io.shutdown().await
    };
    drop(timeout(IDLE_TIMEOUT, written).await);
    while client().is_receiving {
        sleep(TICK).await;
    }
}
