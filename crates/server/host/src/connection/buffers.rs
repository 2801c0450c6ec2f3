//! Buffer accounting: the limit on what this host keeps for clients that have not read it yet.
//!
//! One response can keep only a little waiting, but a client may ask for thousands and read none.
//! So each connection has an account of its buffered bytes. When the accounts together exceed the
//! budget, the connection that has left the most unread for the longest is cut off.

use std::pin::Pin;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::task::{Context, Poll};

use bytes::Bytes;
use http::Response;
use http::header::CONTENT_LENGTH;
use http_body::{Frame, SizeHint};
use parking_lot::Mutex;
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;

use crate::body::{Body, BoxError};
use crate::tuning::{MAX_UNREAD_BYTES, PIECE_OVERHEAD_BYTES, UPSTREAM_BYTES};

/// The budget that all of this process's connections share.
pub static SEND_BUFFERS: BufferBudget = BufferBudget::new(MAX_UNREAD_BYTES);

/// A limit on buffered bytes, and the accounts that are charged against it.
pub struct BufferBudget {
    max_bytes: usize,
    bytes: AtomicUsize,
    accounts: Mutex<Vec<Weak<BufferAccount>>>,
}

/// What is waiting for one connection's client.
pub struct BufferAccount {
    budget: &'static BufferBudget,
    usage: Mutex<Usage>,
    cut: CancellationToken,
}

struct Usage {
    charges: usize,
    /// Whether the latest response has no stated length.
    is_stream: bool,
    /// This is None once the connection has been cut off, because its buffers are about to be
    /// freed.
    bytes: Option<usize>,
    /// When the client last took something, or had nothing to take.
    since: Instant,
}

/// Bytes that are charged to an account until this is dropped.
pub struct Charge {
    account: Arc<BufferAccount>,
    bytes: usize,
}

impl BufferBudget {
    const fn new(max_bytes: usize) -> Self {
        Self { max_bytes, bytes: AtomicUsize::new(0), accounts: Mutex::new(Vec::new()) }
    }

    pub fn open_account(&'static self) -> Arc<BufferAccount> {
        let usage = Mutex::new(Usage {
            charges: 0,
            is_stream: false,
            bytes: Some(0),
            since: Instant::now(),
        });
        let account =
            Arc::new(BufferAccount { budget: self, usage, cut: CancellationToken::new() });
        let mut accounts = self.accounts.lock();
        if accounts.len() == accounts.capacity() {
            accounts.retain(|account| account.strong_count() > 0);
            let open = accounts.len();
            accounts.reserve(open);
        }
        accounts.push(Arc::downgrade(&account));
        account
    }

    /// Cuts off the connections that have left the most unread for the longest, until the rest fit.
    fn make_room(&self) {
        let (accounts, now) = (self.accounts.lock(), Instant::now());
        let eviction_score = |account: &Arc<BufferAccount>| {
            let usage = account.usage.lock();
            usage.bytes.unwrap_or(0) as u128 * ((now - usage.since).as_millis() + 1000)
        };
        while self.bytes.load(Relaxed) > self.max_bytes
            && let Some(worst) =
                accounts.iter().filter_map(Weak::upgrade).max_by_key(eviction_score)
        {
            self.bytes.fetch_sub(worst.usage.lock().bytes.take().unwrap_or(0), Relaxed);
            metrics::counter!("roost_connections_cut_total").increment(1);
            worst.cut.cancel();
        }
    }
}

impl BufferAccount {
    pub fn charge(self: &Arc<Self>, bytes: usize) -> Charge {
        let mut usage = self.usage.lock();
        usage.charges += 1;
        if usage.bytes == Some(0) {
            usage.since = Instant::now();
        }
        let total_bytes = usage.bytes.as_mut().map_or(0, |total| {
            *total += bytes;
            self.budget.bytes.fetch_add(bytes, Relaxed) + bytes
        });
        drop(usage);
        if total_bytes > self.budget.max_bytes {
            self.budget.make_room();
        }
        Charge { account: self.clone(), bytes }
    }

    /// Whether some response has begun, and is not all written yet. A stream does not count:
    /// hanging up is how its client ends it, and its guest must hear of that at once.
    pub fn is_responding(&self) -> bool {
        let usage = self.usage.lock();
        usage.charges > 0 && !usage.is_stream
    }

    /// Runs `work`, which must own the connection, and drops it if the connection is cut off.
    pub async fn unless_cut<T>(&self, work: impl Future<Output = T>) -> Option<T> {
        self.cut.run_until_cancelled(work).await
    }

    /// Wraps a response so that each piece of its body is charged until it has been written.
    pub fn track(self: &Arc<Self>, response: Response<Body>) -> Response<AccountedBody> {
        self.usage.lock().is_stream = http_body::Body::size_hint(response.body()).exact().is_none()
            && !response.headers().contains_key(CONTENT_LENGTH);
        response.map(|body| AccountedBody { body, upstream: self.charge(0) })
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        let mut usage = self.account.usage.lock();
        (usage.charges, usage.since) = (usage.charges - 1, Instant::now());
        if let Some(bytes) = &mut usage.bytes {
            *bytes = bytes.checked_sub(self.bytes).expect("every charge was counted");
            self.account.budget.bytes.fetch_sub(self.bytes, Relaxed);
        }
    }
}

/// A response body whose pieces are charged to an account. [`BufferAccount::track`] makes it.
pub struct AccountedBody {
    body: Body,
    /// The charge for what may be queued on its way here. It is zero while the body waits for the
    /// guest.
    upstream: Charge,
}

struct Piece {
    bytes: Bytes,
    _charge: Charge,
}

impl AsRef<[u8]> for Piece {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

impl http_body::Body for AccountedBody {
    type Data = Bytes;
    type Error = BoxError;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context,
    ) -> Poll<Option<Result<Frame<Bytes>, BoxError>>> {
        let Self { body, upstream } = &mut *self;
        let polled = Pin::new(&mut *body).poll_frame(context);
        let bytes = if polled.is_ready() && !body.is_end_stream() { UPSTREAM_BYTES } else { 0 };
        if bytes != upstream.bytes {
            *upstream = upstream.account.charge(bytes);
        }
        polled.map_ok(|frame| {
            frame.map_data(|bytes| {
                let _charge = upstream.account.charge(bytes.len() + PIECE_OVERHEAD_BYTES);
                Bytes::from_owner(Piece { bytes, _charge })
            })
        })
    }

    fn is_end_stream(&self) -> bool {
        self.body.is_end_stream()
    }

    fn size_hint(&self) -> SizeHint {
        self.body.size_hint()
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use futures::{FutureExt, StreamExt, stream};
    use http_body_util::{BodyExt, StreamBody};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_client_that_has_stopped_reading_is_cut_before_a_slow_one_or_one_that_waits() {
        static ROOM_FOR_TWO: BufferBudget = BufferBudget::new(3 * UPSTREAM_BYTES);
        let accounts = [(); 4].map(|()| ROOM_FOR_TWO.open_account());
        let response = |account: &Arc<BufferAccount>, pieces| {
            let piece = || Ok::<_, BoxError>(Frame::data(Bytes::from("piece")));
            let pieces = stream::repeat_with(piece).take(pieces).chain(stream::pending());
            account.track(Response::new(crate::body::boxed(StreamBody::new(pieces)))).into_body()
        };
        let [mut waiting, mut slow, mut stopped, mut newcomer] =
            [0, 1, 2, 3].map(|nth| response(&accounts[nth], if nth == 0 { 1 } else { 9 }));
        drop(waiting.frame().await);
        assert!(waiting.frame().now_or_never().is_none());
        let unread = (slow.frame().await, stopped.frame().await);
        tokio::time::sleep(Duration::from_secs(5)).await;
        drop(unread.0);
        let more = (slow.frame().await, newcomer.frame().await);

        assert_eq!(
            accounts.each_ref().map(|account| account.cut.is_cancelled()),
            [false, false, true, false]
        );
        drop((waiting, slow, stopped, newcomer, unread.1, more));
        assert_eq!(ROOM_FOR_TWO.bytes.load(Relaxed), 0);
        assert!(accounts.iter().all(|account| account.usage.lock().charges == 0));
    }
}
