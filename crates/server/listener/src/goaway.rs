//! Ends a connection in HTTP/2 whose client reads nothing after a GOAWAY, as Python's httpx does.
//!
//! hyper's own shutdown is a GOAWAY, a PING, the rest of the responses and another GOAWAY, so such a client
//! would fail its open requests, or else its next. It gets one GOAWAY instead, when no stream is open.
//!
//! It reads only while it waits for a response. So if it makes one request at a time, the GOAWAY goes with
//! the end of a response. Otherwise it gets a moment to write the requests that it has begun. The
//! GOAWAY says that those were not read, and it sends them again on a new connection.

use std::future::poll_fn;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::task::Poll;

use roost_types::tuning::TICK;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::time::{sleep, timeout};

use crate::idle::ClientState;
use crate::tuning::{HOLD_NEW_STREAMS_FOR, NUDGE_INTERVAL, SILENT_NUDGES};

/// httpx is known by its first `WINDOW_UPDATE`, since the SDKs that use it replace its `User-Agent`.
pub const HTTPX_WINDOW_INCREMENT: usize = 1 << 24;

/// How far a connection has got towards its GOAWAY.
#[derive(Default)]
pub struct Ending {
    pub has_begun: AtomicBool,
    /// Whether hyper is given no more input than its open streams need.
    pub holds_new_streams: AtomicBool,
}

impl Ending {
    /// Completes once the connection `is_quiet`. Requests that overlap might never let it be, so new
    /// ones are held at first.
    pub async fn until_quiet(&self, is_quiet: impl Fn() -> bool) {
        self.has_begun.store(true, Relaxed);
        self.holds_new_streams.store(true, Relaxed);
        if timeout(HOLD_NEW_STREAMS_FOR, until(&is_quiet)).await.is_err() {
            self.holds_new_streams.store(false, Relaxed);
            // Nothing else would have the connection read again.
            tokio::task::yield_now().await;
            until(is_quiet).await;
        }
    }
}

/// Waits for something that only a poll of the connection can change. Poll this after each of those.
pub async fn until(holds: impl Fn() -> bool) {
    poll_fn(|_| if holds() { Poll::Ready(()) } else { Poll::Pending }).await;
}

/// Writes the `rest` of the last response and the GOAWAY, and waits until the client's kernel has them.
pub async fn send(
    mut io: impl AsyncRead + AsyncWrite + Unpin,
    rest: &[u8],
    last_stream: u32,
    client: impl Fn() -> ClientState,
) {
    const HEADER: &[u8] = b"\0\0\x08\x07\0\0\0\0\0";
    const NO_ERROR: &[u8] = &[0; 4];
    if rest.is_empty() {
        drop(timeout(HOLD_NEW_STREAMS_FOR, until_silent(&mut io)).await);
    }
    // TLS is read record by record, and only a short write is sure to be one record.
    let (most, end) = rest.split_at(rest.len().saturating_sub(1 << 10));
    let written = async {
        io.write_all(most).await?;
        io.write_all(&[end, HEADER, &last_stream.to_be_bytes(), NO_ERROR].concat()).await?;
        io.shutdown().await
    };
    if written.await.is_ok() {
        while client().is_receiving {
            sleep(TICK).await;
        }
    }
}

/// Discards the requests that the client writes, until all of them wait for their responses. They take
/// turns to read, and one that has been answered fails if it gets its turn after the GOAWAY. So the
/// client is nudged with frames that mean nothing.
async fn until_silent(mut io: impl AsyncRead + AsyncWrite + Unpin) -> std::io::Result<()> {
    // A client must ignore a frame of an unknown type, and this type has been given no meaning.
    const UNKNOWN_FRAME: &[u8] = b"\0\0\0\x0b\0\0\0\0\0";
    let (mut room, mut nudges) = (vec![0; 8 << 10], 0);
    while nudges < SILENT_NUDGES {
        match timeout(NUDGE_INTERVAL, io.read(&mut room)).await.ok().transpose()? {
            Some(0) => break,
            Some(_) => nudges = 0,
            None => {
                io.write_all(UNKNOWN_FRAME).await?;
                io.flush().await?;
                nudges += 1;
            }
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn nudges_are_no_error_to_a_client_whose_window_is_as_wide_as_can_be() {
        const SETTINGS: &[u8] = b"\0\0\0\x04\0\0\0\0\0";
        const WIDEST_WINDOW: &[u8] = b"\0\0\x04\x08\0\0\0\0\0\x7f\xff\0\0";
        let (near, mut far) = tokio::io::duplex(8 << 10);
        let (_sender, client) = h2::client::handshake(near).await.unwrap();
        far.write_all(&[SETTINGS, WIDEST_WINDOW].concat()).await.unwrap();
        let client = timeout(Duration::from_secs(60), client);
        let (ended, nudged) = tokio::join!(client, until_silent(&mut far));
        assert!(ended.is_err(), "the client gave up: {ended:?}");
        nudged.unwrap();
    }
}
