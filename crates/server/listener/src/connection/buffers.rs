//! Buffer accounting: the limits on the memory that this host keeps for clients' connections.
//!
//! One request or response can keep only a little waiting, but a client may send thousands, finish
//! none and read none. So each connection has two accounts: one for responses that it has not read
//! yet, and one for itself and what it has sent. When the accounts of a kind together exceed their
//! budget, the connections that keep the most are cut off.

use std::pin::Pin;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::task::{Context, Poll};

use bytes::Bytes;
use http::{HeaderMap, HeaderValue, Request, Response};
use http_body::{Frame, SizeHint};
use parking_lot::Mutex;
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;

use super::guessing::{WatchedClient, WatchedPiece};
use super::holder::{Holder, in_order_of_loss};
use super::limit::Connection;
use crate::body::{Body, BoxError, is_open_ended};
use crate::tuning::{
    BODY_READ_BYTES, CUT_ONE_PART_IN, HEADER_BYTES, MAX_RECEIVED_BYTES, MAX_UNREAD_BYTES,
    PIECE_OVERHEAD_BYTES, REQUEST_BYTES, UPSTREAM_BYTES,
};

/// The budget for what this process's clients have yet to read.
pub static SEND_BUFFERS: BufferBudget = BufferBudget::new(MAX_UNREAD_BYTES);
/// The budget for their connections, and for what they have sent. It is no fault of a long poll or
/// a quiet stream to be old, and a flood's connections can always be new.
pub static RECEIVE_BUFFERS: BufferBudget = BufferBudget::by_size_alone(MAX_RECEIVED_BYTES);

/// A limit on buffered bytes, and the accounts that are charged against it.
pub struct BufferBudget {
    max_bytes: usize,
    /// Whether bytes count for more, the longer they have been kept.
    counts_time: bool,
    bytes: AtomicUsize,
    accounts: Mutex<Vec<Weak<BufferAccount>>>,
}

/// What one connection has of a budget.
pub struct BufferAccount {
    /// Tells whose account it is. All that have none count as one holder's.
    connection: Weak<Connection>,
    budget: &'static BufferBudget,
    usage: Mutex<Usage>,
    cut: CancellationToken,
}

struct Usage {
    charges: usize,
    most_charges: usize,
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
        Self {
            max_bytes,
            counts_time: true,
            bytes: AtomicUsize::new(0),
            accounts: Mutex::new(Vec::new()),
        }
    }

    /// A budget in which old bytes count for no more than new ones.
    pub const fn by_size_alone(max_bytes: usize) -> Self {
        let mut budget = Self::new(max_bytes);
        budget.counts_time = false;
        budget
    }

    pub fn open_account(&'static self) -> Arc<BufferAccount> {
        self.open_account_of(Weak::new())
    }

    /// Opens an account that is counted with the others of the same token.
    pub fn open_account_of(&'static self, connection: Weak<Connection>) -> Arc<BufferAccount> {
        let usage = Mutex::new(Usage {
            charges: 0,
            most_charges: 0,
            is_stream: false,
            bytes: Some(0),
            since: Instant::now(),
        });
        let account = Arc::new(BufferAccount {
            connection,
            budget: self,
            usage,
            cut: CancellationToken::new(),
        });
        let mut accounts = self.accounts.lock();
        if accounts.len() == accounts.capacity() {
            accounts.retain(|account| account.strong_count() > 0);
            let open = accounts.len();
            accounts.reserve(open);
        }
        accounts.push(Arc::downgrade(&account));
        account
    }

    /// Cuts off connections until the rest fit. Whoever holds the most loses its worst, again and
    /// again.
    fn make_room(&self) {
        let (accounts, now) = (self.accounts.lock(), Instant::now());
        if self.bytes.load(Relaxed) <= self.max_bytes {
            return;
        }
        let score = |account: Arc<BufferAccount>| {
            let usage = account.usage.lock();
            let (bytes, waited) = (usage.bytes.filter(|bytes| *bytes > 0)?, now - usage.since);
            drop(usage);
            let weight = if self.counts_time { waited.as_millis() + 1000 } else { 1 };
            Some(((bytes as u128 * weight, waited), bytes, account))
        };
        let mut ranked: Vec<_> =
            accounts.iter().filter_map(Weak::upgrade).filter_map(score).collect();
        ranked.sort_unstable_by_key(|(score, ..)| *score);
        let with_holder = |(_, bytes, account): (_, _, Arc<BufferAccount>)| {
            (account.connection.upgrade().map_or(Holder::MAX, |it| it.holder()), bytes, account)
        };
        for account in in_order_of_loss(ranked.into_iter().map(with_holder).collect()) {
            if self.bytes.load(Relaxed) <= self.max_bytes - self.max_bytes / CUT_ONE_PART_IN {
                break;
            }
            account.close();
            metrics::counter!("roost_connections_cut_total").increment(1);
            account.cut.cancel();
        }
    }
}

/// About how much memory a request keeps until its response begins. Its head is kept twice: as it
/// was parsed, and as it is passed on.
pub fn request_bytes<B>(request: &Request<B>) -> usize {
    let (uri, headers) = (request.uri(), request.headers());
    let line_bytes = request.method().as_str().len()
        + uri.authority().map_or(0, |it| it.as_str().len())
        + uri.path_and_query().map_or(0, |it| it.as_str().len());
    REQUEST_BYTES + map_bytes(headers) + 2 * (line_bytes + text_bytes(headers))
}

fn map_bytes(headers: &HeaderMap) -> usize {
    (headers.capacity() + headers.len() - headers.keys_len()) * HEADER_BYTES
}

fn text_bytes(headers: &HeaderMap) -> usize {
    headers.iter().map(|(name, value)| name.as_str().len() + value.len()).sum()
}

impl BufferAccount {
    /// Counts so many bytes against this account until the charge is dropped.
    pub fn charge(self: &Arc<Self>, bytes: usize) -> Charge {
        let mut usage = self.usage.lock();
        usage.charges += 1;
        usage.most_charges = usage.most_charges.max(usage.charges);
        drop(usage);
        let mut charge = Charge { account: self.clone(), bytes: 0 };
        charge.resize(bytes);
        charge
    }

    /// The most charges that it has had at once.
    pub fn most_charges(&self) -> usize {
        self.usage.lock().most_charges
    }

    /// Whether its connection has been cut off.
    pub fn is_cut(&self) -> bool {
        self.cut.is_cancelled()
    }

    /// Stops counting it against the budget.
    pub fn close(&self) {
        self.budget.bytes.fetch_sub(self.usage.lock().bytes.take().unwrap_or(0), Relaxed);
    }

    /// Charges for a head or for trailers until HTTP/2, which queues any number, has encoded them.
    pub fn track_headers(self: &Arc<Self>, headers: &mut HeaderMap) {
        let bytes = PIECE_OVERHEAD_BYTES + map_bytes(headers) + text_bytes(headers);
        let mut charge = Some(self.charge(bytes));
        // HPACK's table keeps values, and must keep neither the charge nor the buffer that a guest's
        // head was read into. So each is a copy, and the one that has the charge is not indexed.
        for value in headers.values_mut() {
            let (bytes, is_sensitive) =
                (Bytes::copy_from_slice(value.as_bytes()), charge.is_some());
            let bytes = match charge.take() {
                Some(_charge) => Bytes::from_owner(Piece { bytes, _charge }),
                None => bytes,
            };
            *value = HeaderValue::from_maybe_shared(bytes).expect("it was a header's value");
            value.set_sensitive(is_sensitive);
        }
    }

    /// Whether some response has begun, and is not all written yet. A stream does not count:
    /// hanging up is how its client ends it, and its guest must hear of that at once.
    pub fn is_responding(&self) -> bool {
        let usage = self.usage.lock();
        usage.charges > 0 && !usage.is_stream
    }

    /// The bytes that it is charged.
    #[cfg(test)]
    pub fn bytes(&self) -> usize {
        self.usage.lock().bytes.unwrap_or(0)
    }

    /// Runs `work`, which must own the connection, and drops it if the connection is cut off.
    pub async fn unless_cut<T>(&self, work: impl Future<Output = T>) -> Option<T> {
        self.cut.run_until_cancelled(work).await
    }

    /// Wraps a response so that each piece of its body is charged until it has been written.
    pub fn track(self: &Arc<Self>, response: Response<Body>) -> Response<AccountedBody> {
        self.usage.lock().is_stream = is_open_ended(&response);
        response.map(|body| AccountedBody { body, upstream: self.charge(0), client: None })
    }
}

impl Charge {
    /// Makes it a charge of this many bytes.
    pub fn resize(&mut self, bytes: usize) {
        let (before, budget) = (std::mem::replace(&mut self.bytes, bytes), self.account.budget);
        if bytes == before {
            return;
        }
        let mut usage = self.account.usage.lock();
        if usage.bytes == Some(0) {
            usage.since = Instant::now();
        }
        let Some(held) = &mut usage.bytes else { return };
        *held = *held + bytes - before;
        if bytes < before {
            budget.bytes.fetch_sub(before - bytes, Relaxed);
        } else if budget.bytes.fetch_add(bytes - before, Relaxed) + bytes - before
            > budget.max_bytes
        {
            drop(usage);
            budget.make_room();
        }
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
    client: Option<WatchedClient>,
}

impl AccountedBody {
    /// Has `client` told of each piece, and of when that has been written.
    pub fn report_to(&mut self, client: Option<WatchedClient>) {
        self.client = client;
    }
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
    type Data = WatchedPiece;
    type Error = BoxError;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context,
    ) -> Poll<Option<Result<Frame<WatchedPiece>, BoxError>>> {
        let Self { body, upstream, client } = &mut *self;
        let polled = Pin::new(&mut *body).poll_frame(context);
        let bytes = if polled.is_ready() && !body.is_end_stream() { UPSTREAM_BYTES } else { 0 };
        if bytes != upstream.bytes {
            *upstream = upstream.account.charge(bytes);
        }
        polled.map_ok(|mut frame| {
            frame.trailers_mut().into_iter().for_each(|it| upstream.account.track_headers(it));
            frame.map_data(|bytes| {
                // A short piece would keep the whole buffer that it was read into.
                let is_short = bytes.len() < BODY_READ_BYTES;
                let bytes = if is_short { Bytes::copy_from_slice(&bytes) } else { bytes };
                let _charge = upstream.account.charge(bytes.len() + PIECE_OVERHEAD_BYTES);
                WatchedPiece::new(Bytes::from_owner(Piece { bytes, _charge }), client.as_ref())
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
    use http::Extensions;
    use http_body_util::{BodyExt, StreamBody};

    use super::*;
    use crate::connection::Connections;
    use crate::connection::limit::tests::Caller;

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

    #[tokio::test(start_paused = true)]
    async fn a_flood_of_new_connections_does_not_get_a_small_old_one_cut() {
        static BUDGET: BufferBudget = BufferBudget::by_size_alone(MAX_RECEIVED_BYTES);
        let long_poll = BUDGET.open_account().charge(40 << 10);
        tokio::time::sleep(Duration::from_secs(60)).await;
        let flood = (0..4000).map(|_| BUDGET.open_account().charge(320 << 10));
        let flood: Vec<_> = flood.collect();
        assert!(flood.iter().any(|it| it.account.cut.is_cancelled()));
        assert!(!long_poll.account.cut.is_cancelled());
    }

    #[tokio::test]
    async fn the_token_that_holds_the_most_is_cut_though_another_has_the_largest_connection() {
        static BUDGET: BufferBudget = BufferBudget::new(1000);
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let stream = tokio::net::TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        let (operators, mut request) = (Connections::new(1).admit(stream), Extensions::new());
        operators.attach(&mut request);
        Connection::attribute(&request, &Caller::Operator, || None);
        let large = BUDGET.open_account_of(Arc::downgrade(&operators)).charge(400);
        let small: Vec<_> = (0..500).map(|_| BUDGET.open_account().charge(10)).collect();
        assert!(!large.account.cut.is_cancelled());
        assert!(small.iter().filter(|it| !it.account.cut.is_cancelled()).count() <= 60);
    }
}
