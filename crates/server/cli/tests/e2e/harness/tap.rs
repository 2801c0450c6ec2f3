//! A proxy between the hosts and the object store. It lets a test see each call, and delay a write
//! for as long as a network might, on any S3 server.

use std::net::SocketAddr;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use http::{Method, Request, Response, StatusCode};
use http_body_util::{BodyExt, Full};
use hyper::body::Incoming;
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper_util::client::legacy::Client;
use hyper_util::client::legacy::connect::HttpConnector;
use hyper_util::rt::{TokioExecutor, TokioIo};
use parking_lot::Mutex;
use tokio::net::TcpListener;
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;

use super::until;

/// How the store appears to the hosts.
#[derive(Clone, Copy, Default, PartialEq)]
pub enum Mode {
    #[default]
    Normal,
    /// Connections close with no answer, and the store hears nothing.
    Away,
    /// Every write takes this much longer.
    Slow(Duration),
    /// Large writes pass one at a time, at so many MiB a second.
    Narrow(u32),
    /// A write of over 1 MiB fails if its key begins so, as at a gateway with a limit on bodies. So
    /// does every pack after the first that fits, since a host that finds its link slow makes all so small.
    SmallWritesOnly(&'static str),
    /// After so many bytes, it carries 2 MiB a second. Calls wait in order, in a queue with no bound.
    NarrowAfter(usize),
    /// Like a store that ignores conditions, it never says that one failed.
    Careless,
    /// Its answers are dated this far ahead, as if every host's clock were so far behind.
    Ahead(Duration),
    /// Every listing of the leases lacks the first of them.
    OmitsALease,
    /// Every read and listing under this prefix gets 403.
    Unreadable(&'static str),
    /// So does every read, but no listing.
    OnlyListable(&'static str),
    /// Every read and listing under this prefix is told to slow down.
    Throttled(&'static str),
    /// Every write under this prefix gets 403.
    Unwritable(&'static str),
    /// Every delete gets 403.
    Undeletable,
    /// The next write of a page or more under this prefix has one bit flipped.
    SpoilsOne(&'static str),
    /// Every write is answered with this status, S3 error code and message.
    Refusing(u16, &'static str, &'static str),
    /// Session tokens are numbers, and those below this one have expired.
    TokensFrom(u32),
}

/// Where a held write waits.
#[derive(Clone, Copy, PartialEq)]
pub enum Stage {
    /// On its way to the store.
    Request,
    /// Applied by the store, which the host has yet to hear.
    Answer,
}

/// One call, as it arrived.
#[derive(Clone, Debug)]
pub struct Call {
    pub method: Method,
    /// Below the fleet's prefix; for a listing, the prefix listed.
    pub key: String,
}

/// Which of the calls under a prefix are held.
enum Quarry {
    Writes,
    /// The first write, and every repeat of it.
    OneWrite(OnceLock<Bytes>),
    Reads,
    /// Listings of exactly that prefix.
    Listings,
}

/// Calls that are being held up.
pub struct Hold {
    prefix: String,
    quarry: Quarry,
    stage: Stage,
    release: CancellationToken,
    /// The store's answer to each write caught, once there is one.
    caught: Mutex<Vec<Option<StatusCode>>>,
}

#[derive(Default)]
struct State {
    mode: Mode,
    calls: Vec<Call>,
    hold: Option<Arc<Hold>>,
    /// When a narrow link will have carried all that it has been sent.
    free_at: Option<Instant>,
    /// Whether [`Mode::SmallWritesOnly`] has let its one pack through.
    has_passed_a_pack: bool,
}

impl State {
    fn is_too_large(&mut self, bytes: usize) -> bool {
        bytes > 1 << 20 || bytes > 1 << 16 && std::mem::replace(&mut self.has_passed_a_pack, true)
    }

    /// When a call of this size will have got through, if the link is narrow.
    fn queue(&mut self, bytes: usize) -> Option<Instant> {
        let Mode::NarrowAfter(quick_bytes) = &mut self.mode else { return None };
        *quick_bytes = quick_bytes.saturating_sub(bytes);
        if *quick_bytes == 0 {
            let time = Duration::from_secs_f64(bytes as f64 / f64::from(2 << 20));
            self.free_at = self.free_at.max(Some(Instant::now())).map(|at| at + time);
        }
        self.free_at
    }
}

#[derive(Clone)]
pub struct Tap {
    address: SocketAddr,
    store: SocketAddr,
    root: String,
    client: Client<HttpConnector, Full<Bytes>>,
    state: Arc<Mutex<State>>,
    link: Arc<tokio::sync::Mutex<()>>,
}

impl Tap {
    /// `root` is the path of the fleet's keys, such as `/bucket/prefix/`.
    pub async fn start(store: SocketAddr, root: String) -> Self {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let mut connector = HttpConnector::new();
        connector.set_nodelay(true);
        let client = Client::builder(TokioExecutor::new()).build(connector);
        let address = listener.local_addr().unwrap();
        let tap =
            Self { address, store, root, client, state: Arc::default(), link: Arc::default() };
        tokio::spawn(tap.clone().serve(listener));
        tap
    }

    /// Another tap in front of this one, for a host that has a link of its own.
    pub async fn branch(&self) -> Self {
        Self::start(self.address, self.root.clone()).await
    }

    pub fn endpoint(&self) -> String {
        format!("http://{}", self.address)
    }

    pub fn set(&self, mode: Mode) {
        self.state.lock().mode = mode;
    }

    /// The calls under `prefix` since the last time that any were taken.
    pub fn take_calls(&self, prefix: &str) -> Vec<Call> {
        let calls = std::mem::take(&mut self.state.lock().calls);
        calls.into_iter().filter(|call| call.key.starts_with(prefix)).collect()
    }

    /// Holds every write under `prefix` from now until [`Tap::stop_catching`].
    pub fn hold_writes(&self, prefix: &str, stage: Stage) -> Arc<Hold> {
        self.hold(prefix, Quarry::Writes, stage)
    }

    /// Holds the next write under `prefix`, however often it is sent again, and no other.
    pub fn hold_next_write(&self, prefix: &str, stage: Stage) -> Arc<Hold> {
        self.hold(prefix, Quarry::OneWrite(OnceLock::new()), stage)
    }

    /// Holds every read under `prefix` from now until [`Tap::stop_catching`].
    pub fn hold_reads(&self, prefix: &str) -> Arc<Hold> {
        self.hold(prefix, Quarry::Reads, Stage::Request)
    }

    /// Holds every scan of the index from now until [`Tap::stop_catching`].
    ///
    /// A scan that finds something deleted begins a second collection of it. That outlasts the first,
    /// and so would delete whatever a test then puts at the same keys.
    pub fn hold_scans(&self) -> Arc<Hold> {
        self.hold("index/", Quarry::Listings, Stage::Request)
    }

    fn hold(&self, prefix: &str, quarry: Quarry, stage: Stage) -> Arc<Hold> {
        let (release, caught) = Default::default();
        let hold = Arc::new(Hold { prefix: prefix.to_owned(), quarry, stage, release, caught });
        self.state.lock().hold = Some(hold.clone());
        hold
    }

    /// Lets later writes through. Those already caught stay held.
    pub fn stop_catching(&self) {
        self.state.lock().hold = None;
    }

    async fn serve(self, listener: TcpListener) {
        loop {
            let (stream, _) = listener.accept().await.unwrap();
            stream.set_nodelay(true).unwrap();
            let tap = self.clone();
            // A task for each call: a write goes on even if its sender has given up or died.
            let service = service_fn(move |request| {
                let relayed = tokio::spawn(tap.clone().relay(request));
                async { relayed.await? }
            });
            tokio::spawn(http1::Builder::new().serve_connection(TokioIo::new(stream), service));
        }
    }

    async fn relay(self, request: Request<Incoming>) -> anyhow::Result<Response<Full<Bytes>>> {
        let (mut head, body) = request.into_parts();
        let mut body = body.collect().await?.to_bytes();
        let call = Call { method: head.method.clone(), key: self.key(&head.uri) };
        let (mode, hold) = {
            let mut state = self.state.lock();
            state.calls.push(call.clone());
            (state.mode, state.hold.clone().filter(|hold| hold.catches(&call, &body)))
        };
        anyhow::ensure!(mode != Mode::Away);
        if matches!(mode, Mode::TokensFrom(first) if session_token(&head.headers) < Some(first)) {
            return refusal(400, "<Code>ExpiredToken</Code>");
        }
        let through_at = self.state.lock().queue(body.len());
        if let Some(at) = through_at {
            tokio::time::sleep_until(at).await;
        }
        if let (Mode::Slow(delay), &Method::PUT) = (mode, &call.method) {
            tokio::time::sleep(delay).await;
        }
        if let (Mode::Narrow(mib_per_s), true) = (mode, body.len() > 1 << 16) {
            let _turn = self.link.lock().await;
            tokio::time::sleep(Duration::from_secs(body.len() as u64) / (mib_per_s << 20)).await;
        }
        if matches!(mode, Mode::SmallWritesOnly(of) if call.key.starts_with(of))
            && self.state.lock().is_too_large(body.len())
        {
            return Ok(Response::builder().status(500).body(Full::default())?);
        }
        if is_throttled(mode, &call) {
            return refusal(503, "<Code>SlowDown</Code>");
        }
        if is_denied(mode, &call) {
            return refusal(403, "<Code>AccessDenied</Code>");
        }
        if let (Mode::Refusing(status, code, why), &Method::PUT) = (mode, &call.method) {
            return refusal(status, &format!("<Code>{code}</Code><Message>{why}</Message>"));
        }
        if matches!(mode, Mode::SpoilsOne(of) if call.key.starts_with(of) && body.len() >= 4096) {
            self.set(Mode::Normal);
            let mut spoilt = body.to_vec();
            spoilt[body.len() / 4] ^= 1;
            body = spoilt.into();
        }
        // The Host header stays as it is, since it is signed.
        head.uri = format!("http://{}{}", self.store, head.uri).parse()?;
        let send = async { self.client.request(Request::from_parts(head, Full::new(body))).await };
        let answer = match hold {
            Some(hold) => hold.delay(send).await?,
            None => send.await?,
        };
        if mode == Mode::Careless && answer.status() == StatusCode::PRECONDITION_FAILED {
            return Ok(Response::builder().header("etag", "\"0\"").body(Full::default())?);
        }
        let (mut head, body) = answer.into_parts();
        if let Mode::Ahead(by) = mode {
            let date = httpdate::fmt_http_date(std::time::SystemTime::now() + by);
            head.headers.insert(http::header::DATE, date.parse()?);
        }
        let mut body = body.collect().await?.to_bytes();
        if mode == Mode::OmitsALease && call.key == "leases/" {
            let listing = std::str::from_utf8(&body)?;
            if let Some((before, _)) = listing.split_once("<Contents>")
                && let Some((_, after)) = listing.split_once("</Contents>")
            {
                body = [before, after].concat().into();
                head.headers.remove(http::header::CONTENT_LENGTH);
            }
        }
        Ok(Response::from_parts(head, Full::new(body)))
    }

    fn key(&self, uri: &http::Uri) -> String {
        let mut query = uri.query().unwrap_or_default().split('&');
        let path = match query.find_map(|pair| pair.strip_prefix("prefix=")) {
            Some(listed) => format!("/roost/{}", listed.replace("%2F", "/")),
            None => uri.path().to_owned(),
        };
        path.strip_prefix(&self.root).unwrap_or(&path).to_owned()
    }
}

fn session_token(headers: &http::HeaderMap) -> Option<u32> {
    headers.get("x-amz-security-token")?.to_str().ok()?.parse().ok()
}

fn refusal(status: u16, elements: &str) -> anyhow::Result<Response<Full<Bytes>>> {
    Ok(Response::builder().status(status).body(Full::from(format!("<Error>{elements}</Error>")))?)
}

impl Hold {
    fn catches(&self, call: &Call, body: &Bytes) -> bool {
        call.key.starts_with(&self.prefix)
            && match &self.quarry {
                Quarry::Writes => call.method == Method::PUT,
                Quarry::OneWrite(first) => {
                    call.method == Method::PUT && first.get_or_init(|| body.clone()) == body
                }
                Quarry::Reads => call.method == Method::GET,
                Quarry::Listings => call.method == Method::GET && call.key == self.prefix,
            }
    }

    /// Waits until a write is held.
    pub async fn caught_one(&self) {
        let is_held =
            |status: &Option<StatusCode>| self.stage == Stage::Request || status.is_some();
        until("a write is held", async || self.caught.lock().iter().any(is_held)).await;
    }

    /// Lets the held writes go on, and gives the store's answers to them.
    pub async fn release(&self) -> Vec<StatusCode> {
        self.release.cancel();
        until("the store answers", async || self.caught.lock().iter().all(Option::is_some)).await;
        self.caught.lock().iter().flatten().copied().collect()
    }

    async fn delay<E>(
        &self,
        send: impl Future<Output = Result<Response<Incoming>, E>>,
    ) -> Result<Response<Incoming>, E> {
        let index = {
            let mut caught = self.caught.lock();
            caught.push(None);
            caught.len() - 1
        };
        if self.stage == Stage::Request {
            self.release.cancelled().await;
        }
        let answer = send.await?;
        self.caught.lock()[index] = Some(answer.status());
        self.release.cancelled().await;
        Ok(answer)
    }
}

fn is_denied(mode: Mode, call: &Call) -> bool {
    matches!(mode, Mode::Unreadable(of) if call.key.starts_with(of) && call.method == Method::GET)
        || matches!(mode, Mode::OnlyListable(of) if call.key.starts_with(of) && call.key != of && call.method == Method::GET)
        || mode == Mode::Undeletable && [Method::DELETE, Method::POST].contains(&call.method)
        || matches!(mode, Mode::Unwritable(of) if call.key.starts_with(of) && call.method == Method::PUT)
}

fn is_throttled(mode: Mode, call: &Call) -> bool {
    matches!(mode, Mode::Throttled(of) if call.key.starts_with(of) && call.method == Method::GET)
}
