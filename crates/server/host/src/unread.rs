//! The bound on what this host keeps for clients that have not read it yet.
//!
//! One answer can keep only a little waiting, but a client may ask for thousands and read none. So
//! each connection runs a tab. When the tabs come to too much, the worst connection is cut.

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

/// Some 700 long answers to clients that are slower than their guests.
pub static UNREAD: Unread = Unread::new(256 << 20);
/// What may gather on its way from another host, behind a piece that a client has not taken.
pub const BEHIND_BYTES: usize = roost_peer::WINDOW_BYTES as usize;
/// What a piece costs beside its bytes, so that tiny ones are bounded too.
const PIECE_OVERHEAD_BYTES: usize = 1 << 10;

/// All the tabs.
pub struct Unread {
    max_bytes: usize,
    bytes: AtomicUsize,
    tabs: Mutex<Vec<Weak<Tab>>>,
}

/// What is waiting for one connection's client.
pub struct Tab {
    all: &'static Unread,
    owed: Mutex<Owed>,
    cut: CancellationToken,
}

struct Owed {
    charges: usize,
    /// Whether the latest answer has no stated length.
    is_stream: bool,
    /// None once it has been cut: what it holds is about to be freed.
    bytes: Option<usize>,
    /// When the client last took something, or had nothing to take.
    since: Instant,
}

/// Bytes on a tab, until this is dropped.
pub struct Charge {
    tab: Arc<Tab>,
    bytes: usize,
}

impl Unread {
    const fn new(max_bytes: usize) -> Self {
        Self { max_bytes, bytes: AtomicUsize::new(0), tabs: Mutex::new(Vec::new()) }
    }

    pub fn open_tab(&'static self) -> Arc<Tab> {
        let owed = Mutex::new(Owed {
            charges: 0,
            is_stream: false,
            bytes: Some(0),
            since: Instant::now(),
        });
        let tab = Arc::new(Tab { all: self, owed, cut: CancellationToken::new() });
        let mut tabs = self.tabs.lock();
        if tabs.len() == tabs.capacity() {
            tabs.retain(|tab| tab.strong_count() > 0);
            let open = tabs.len();
            tabs.reserve(open);
        }
        tabs.push(Arc::downgrade(&tab));
        tab
    }

    /// Cuts those that have left the most unread for the longest, until the rest fit.
    fn make_room(&self) {
        let (tabs, now) = (self.tabs.lock(), Instant::now());
        let guilt = |tab: &Arc<Tab>| {
            let owed = tab.owed.lock();
            owed.bytes.unwrap_or(0) as u128 * ((now - owed.since).as_millis() + 1000)
        };
        while self.bytes.load(Relaxed) > self.max_bytes
            && let Some(worst) = tabs.iter().filter_map(Weak::upgrade).max_by_key(guilt)
        {
            self.bytes.fetch_sub(worst.owed.lock().bytes.take().unwrap_or(0), Relaxed);
            metrics::counter!("roost_connections_cut_total").increment(1);
            worst.cut.cancel();
        }
    }
}

impl Tab {
    pub fn charge(self: &Arc<Self>, bytes: usize) -> Charge {
        let mut owed = self.owed.lock();
        owed.charges += 1;
        if owed.bytes == Some(0) {
            owed.since = Instant::now();
        }
        let in_all = owed.bytes.as_mut().map_or(0, |owed| {
            *owed += bytes;
            self.all.bytes.fetch_add(bytes, Relaxed) + bytes
        });
        drop(owed);
        if in_all > self.all.max_bytes {
            self.all.make_room();
        }
        Charge { tab: self.clone(), bytes }
    }

    /// Whether some answer has begun, and is not all written yet. A stream does not count: hanging
    /// up is how its client ends it, and its guest must hear of that at once.
    pub fn is_answering(&self) -> bool {
        let owed = self.owed.lock();
        owed.charges > 0 && !owed.is_stream
    }

    /// Does `work`, which must own the connection, unless that is cut first.
    pub async fn unless_cut<T>(&self, work: impl Future<Output = T>) -> Option<T> {
        self.cut.run_until_cancelled(work).await
    }

    /// An answer each of whose pieces is on this tab until it has been written.
    pub fn meter(self: &Arc<Self>, answer: Response<Body>) -> Response<Metered> {
        self.owed.lock().is_stream = http_body::Body::size_hint(answer.body()).exact().is_none()
            && !answer.headers().contains_key(CONTENT_LENGTH);
        answer.map(|body| Metered { body, behind: self.charge(0) })
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        let mut owed = self.tab.owed.lock();
        (owed.charges, owed.since) = (owed.charges - 1, Instant::now());
        if let Some(owed) = &mut owed.bytes {
            *owed -= self.bytes;
            self.tab.all.bytes.fetch_sub(self.bytes, Relaxed);
        }
    }
}

/// See [`Tab::meter`].
pub struct Metered {
    body: Body,
    /// Nothing while it is the client that waits for the guest.
    behind: Charge,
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

impl http_body::Body for Metered {
    type Data = Bytes;
    type Error = BoxError;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context,
    ) -> Poll<Option<Result<Frame<Bytes>, BoxError>>> {
        let Self { body, behind } = &mut *self;
        let polled = Pin::new(&mut *body).poll_frame(context);
        let bytes = if polled.is_ready() && !body.is_end_stream() { BEHIND_BYTES } else { 0 };
        if bytes != behind.bytes {
            *behind = behind.tab.charge(bytes);
        }
        polled.map_ok(|frame| {
            frame.map_data(|bytes| {
                let _charge = behind.tab.charge(bytes.len() + PIECE_OVERHEAD_BYTES);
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
        static ROOM_FOR_TWO: Unread = Unread::new(3 * BEHIND_BYTES);
        let tabs = [(); 4].map(|()| ROOM_FOR_TWO.open_tab());
        let answer = |tab: &Arc<Tab>, pieces| {
            let piece = || Ok::<_, BoxError>(Frame::data(Bytes::from("piece")));
            let pieces = stream::repeat_with(piece).take(pieces).chain(stream::pending());
            tab.meter(Response::new(crate::body::boxed(StreamBody::new(pieces)))).into_body()
        };
        let [mut waiting, mut slow, mut stopped, mut newcomer] =
            [0, 1, 2, 3].map(|nth| answer(&tabs[nth], if nth == 0 { 1 } else { 9 }));
        drop(waiting.frame().await);
        assert!(waiting.frame().now_or_never().is_none());
        let unread = (slow.frame().await, stopped.frame().await);
        tokio::time::sleep(Duration::from_secs(5)).await;
        drop(unread.0);
        let more = (slow.frame().await, newcomer.frame().await);

        assert_eq!(tabs.each_ref().map(|tab| tab.cut.is_cancelled()), [false, false, true, false]);
        drop((waiting, slow, stopped, newcomer, unread.1, more));
        assert_eq!(ROOM_FOR_TWO.bytes.load(Relaxed), 0);
        assert!(tabs.iter().all(|tab| tab.owed.lock().charges == 0));
    }
}
