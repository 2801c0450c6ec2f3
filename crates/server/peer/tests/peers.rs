//! Hosts' peer ports talking to each other over real sockets.
#![allow(clippy::unwrap_used)]

use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::time::Duration;

use bytes::Bytes;
use futures::future::{BoxFuture, join_all};
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use roost_peer::{
    Broken, Content, Handler, Keys, Message, PeerClient, PeerPort, Piece, Receipt, Recipient,
    RequestBody,
};
use roost_types::CallError::{self, NotDelivered, Unanswered};
use roost_types::{Env, Instant, Network, Runtime, Service, SystemRuntime};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{RwLock, mpsc};

const KEY: &str = "the key of this fleet, long enough";
const NEW_KEY: &str = "the key that replaces it, as long";
const AMPLE: Duration = Duration::from_secs(60);
const BRIEF: Duration = Duration::from_secs(2);

/// The real world, on a host that was switched on earlier.
struct Older(SystemRuntime, Arc<Mutex<Duration>>);

impl Runtime for Older {
    fn now(&self) -> Instant {
        self.0.now() + *self.1.lock()
    }
    fn sleep_until(&self, deadline: Instant) -> BoxFuture<'static, ()> {
        self.0.sleep_until(deadline - *self.1.lock())
    }
    fn spawn(&self, task: BoxFuture<'static, ()>) {
        self.0.spawn(task);
    }
    fn offload(&self, work: Box<dyn FnOnce() + Send>) {
        self.0.offload(work);
    }
    fn random(&self) -> u64 {
        self.0.random()
    }
    fn unix_time_ms(&self) -> u64 {
        0
    }
}

/// Echoes, and notes what it was given.
struct Echo {
    datagrams: mpsc::UnboundedSender<Vec<u8>>,
    calls: Mutex<Vec<(Bytes, Instant)>>,
    /// Counts the bytes of endless answers. Each of those, and each request that hangs, has a
    /// clone.
    poured: Arc<AtomicUsize>,
    requester: Mutex<Option<Arc<dyn Recipient>>>,
    was_lost: Arc<Mutex<Option<bool>>>,
}

/// Notes whether the recipient of an answer was lost, when that answer is dropped.
struct Report(Arc<dyn Recipient>, Arc<Mutex<Option<bool>>>);

impl Drop for Report {
    fn drop(&mut self) {
        *self.1.lock() = Some(self.0.is_lost());
    }
}

impl Handler for Echo {
    fn on_datagram(&self, datagram: &[u8]) {
        self.datagrams.send(datagram.to_vec()).unwrap();
    }

    fn on_liveness_datagram(&self, datagram: &[u8]) {
        self.datagrams.send([b"liveness: ", datagram].concat()).unwrap();
        if datagram == b"starve" {
            let datagrams = self.datagrams.clone();
            tokio::spawn(async move { drop(datagrams.send(b"another task".into())) });
            std::thread::sleep(Duration::from_millis(10));
        }
    }

    async fn on_call(&self, _: Service, request: Bytes, deadline: Instant) -> Bytes {
        self.calls.lock().push((request.clone(), deadline));
        if request == "hang" {
            std::future::pending::<()>().await;
        }
        request
    }

    async fn on_forward(
        &self,
        request: Message,
        deadline: Instant,
        receipt: Receipt<'_>,
    ) -> Message {
        self.calls.lock().push((Bytes::new(), deadline));
        *self.requester.lock() = Some(receipt.requester());
        let poured = self.poured.clone();
        match &request.head[..] {
            b"decline" => Message::bare("declined"),
            b"hang" => std::future::pending().await,
            b"think" => {
                receipt.send();
                tokio::time::sleep(2 * BRIEF).await;
                request
            }
            b"report" => {
                let report = Report(receipt.requester(), self.was_lost.clone());
                let quiet = stream::pending().inspect(move |_| _ = &report);
                Message { content: Content::Stream(quiet.boxed()), ..request }
            }
            b"speak" => {
                let report = Report(receipt.requester(), self.was_lost.clone());
                let line = stream::iter([Ok(Piece::Data("line".into()))]).chain(stream::pending());
                let line = line.inspect(move |_| _ = (&report, poured.fetch_add(4, SeqCst)));
                Message { content: Content::Stream(line.boxed()), ..request }
            }
            b"pour" => {
                let endless = stream::repeat_with(move || {
                    poured.fetch_add(4096, SeqCst);
                    Ok(Piece::Data(Bytes::from_static(&[0; 4096])))
                });
                Message { content: Content::Stream(endless.boxed()), ..request }
            }
            _ => request,
        }
    }
}

/// A peer port on a runtime of its own, so that dropping it is like a crash.
struct Host {
    env: Env,
    uptime: Arc<Mutex<Duration>>,
    address: SocketAddr,
    peer_client: Arc<PeerClient>,
    echo: Arc<Echo>,
    datagrams: mpsc::UnboundedReceiver<Vec<u8>>,
    runtime: Option<tokio::runtime::Runtime>,
}

impl Host {
    fn start(keys: &[&str], uptime_days: u64) -> Self {
        let mut builder = tokio::runtime::Builder::new_multi_thread();
        let runtime = builder.worker_threads(1).enable_all().build().unwrap();
        let entered = runtime.enter();
        let uptime = Arc::new(Mutex::new(Duration::from_secs(uptime_days * 86_400)));
        let env = Env::new(Older(SystemRuntime::current(), uptime.clone()));
        let keys = Keys::new(keys[0], &keys[1..]).unwrap();
        let port = PeerPort::bind(env.clone(), &keys, ([127, 0, 0, 1], 0).into(), None).unwrap();
        let (sender, datagrams) = mpsc::unbounded_channel();
        let echo = Arc::new(Echo {
            datagrams: sender,
            calls: Mutex::default(),
            poured: Arc::default(),
            was_lost: Arc::default(),
            requester: None.into(),
        });
        let (address, peer_client) = (port.address(), port.peer_client());
        runtime.spawn(port.serve(echo.clone()));
        drop(entered);
        Self { env, uptime, address, peer_client, echo, datagrams, runtime: Some(runtime) }
    }

    async fn call(&self, to: SocketAddr, text: &'static str) -> Result<Bytes, CallError> {
        self.peer_client.call(to, Service::Node, text.into(), self.env.now() + AMPLE).await
    }

    /// Forwards a request with no body.
    async fn forward(
        &self,
        to: SocketAddr,
        head: &'static str,
        within: Duration,
    ) -> Result<Message, CallError> {
        let (head, body) = (head.into(), RequestBody::Buffered(Bytes::new()));
        self.peer_client.forward(to, None, &head, &body, self.env.now() + within).await
    }

    async fn crash(mut self) {
        let runtime = self.runtime.take();
        tokio::task::spawn_blocking(move || drop(runtime)).await.unwrap();
    }
}

impl Drop for Host {
    fn drop(&mut self) {
        if let Some(runtime) = self.runtime.take() {
            runtime.shutdown_background();
        }
    }
}

/// Passes one connection on to `to`, holding what goes that way while the lock is taken.
async fn delay_line(to: SocketAddr) -> (SocketAddr, Arc<RwLock<()>>) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let (address, valve) = (listener.local_addr().unwrap(), Arc::new(RwLock::new(())));
    let held = valve.clone();
    tokio::spawn(async move {
        let (mut from_near, mut to_near) = listener.accept().await.unwrap().0.into_split();
        let (mut from_far, mut to_far) = TcpStream::connect(to).await.unwrap().into_split();
        tokio::spawn(async move {
            let mut buffer = [0; 4096];
            while let Ok(length @ 1..) = from_near.read(&mut buffer).await {
                drop(held.read().await);
                to_far.write_all(&buffer[..length]).await.unwrap();
                // The sender's giving up stays behind, or the receiver might not look at the
                // request.
                tokio::time::sleep(Duration::from_millis(100)).await;
            }
        });
        drop(tokio::io::copy(&mut from_far, &mut to_near).await);
    });
    (address, valve)
}

async fn until(holds: impl Fn() -> bool) {
    while !holds() {
        tokio::time::sleep(Duration::from_millis(5)).await;
    }
}

#[tokio::test]
async fn datagrams_and_calls_get_through_after_junk() {
    let (a, mut b) = (Host::start(&[KEY], 0), Host::start(&[KEY], 0));
    std::net::UdpSocket::bind("127.0.0.1:0").unwrap().send_to(&[1; 200], b.address).unwrap();
    let mut stranger = TcpStream::connect(b.address).await.unwrap();
    stranger.write_all(b"GET / HTTP/1.1\r\nroost-purpose: node\r\n\r\n").await.unwrap();
    let mut silent = TcpStream::connect(b.address).await.unwrap();

    a.peer_client.send(b.address, "news".into());
    assert_eq!(b.datagrams.recv().await.unwrap(), b"news");
    assert_eq!(a.call(b.address, "hello").await.unwrap(), "hello");
    assert_eq!(silent.read(&mut [0]).await.unwrap(), 0);
    assert_eq!(b.echo.calls.lock().len(), 1);
}

#[tokio::test]
async fn each_end_must_accept_the_others_key() {
    let steps: [&[&str]; 4] = [&[KEY], &[KEY, NEW_KEY], &[NEW_KEY, KEY], &[NEW_KEY]];
    let hosts = steps.map(|keys| Host::start(keys, 0));
    for (from, caller) in hosts.iter().enumerate() {
        for (to, callee) in hosts.iter().enumerate() {
            let expected = if from.abs_diff(to) <= 1 { Ok("hi".into()) } else { Err(NotDelivered) };
            assert_eq!(caller.call(callee.address, "hi").await, expected, "{from} to {to}");
        }
    }
}

#[tokio::test]
async fn a_crash_leaves_in_doubt_only_the_call_that_was_sent() {
    let (a, b) = (Host::start(&[KEY], 0), Host::start(&[KEY], 0));
    let address = b.address;
    let crash = async {
        until(|| !b.echo.calls.lock().is_empty()).await;
        b.crash().await;
    };
    assert_eq!(tokio::join!(a.call(address, "hang"), crash).0, Err(Unanswered));

    let c = Host::start(&[KEY], 0);
    let address = c.address;
    a.call(address, "leaves a kept connection").await.unwrap();
    c.crash().await;
    tokio::time::sleep(Duration::from_millis(200)).await;
    assert_eq!(a.call(address, "late").await, Err(NotDelivered));
}

#[tokio::test]
async fn a_deadline_arrives_on_the_receivers_clock_and_no_later() {
    let hosts = [3, 40, 0].map(|uptime_days| Host::start(&[KEY], uptime_days));
    let [a, relay, b] = &hosts;
    for via in [None, Some(relay.address)] {
        let deadline = a.env.now() + AMPLE;
        let body = RequestBody::Buffered(Bytes::new());
        a.peer_client.forward(b.address, via, &Bytes::new(), &body, deadline).await.unwrap();
        let exact = deadline - Duration::from_secs(3 * 86_400);
        let (_, given) = b.echo.calls.lock().pop().unwrap();
        assert!(given <= exact && given > exact - AMPLE / 10, "{given:?} for {exact:?}");
    }
    assert!(relay.echo.calls.lock().is_empty());
}

#[tokio::test]
async fn a_call_held_up_past_its_deadline_is_never_acted_on() {
    let (a, b) = (Host::start(&[KEY], 9), Host::start(&[KEY], 0));
    let (address, valve) = delay_line(b.address).await;
    a.call(address, "in time").await.unwrap();
    let closed = valve.write().await;
    let deadline = a.env.now() + Duration::from_millis(500);
    assert_eq!(
        a.peer_client.call(address, Service::Node, "late".into(), deadline).await,
        Err(Unanswered)
    );
    drop(closed);
    // This can only arrive behind the late one, on the one connection that the delay line takes.
    while a.call(address, "afterwards").await.is_err() {}
    let calls: Vec<_> = b.echo.calls.lock().iter().map(|call| call.0.clone()).collect();
    assert_eq!(calls, ["in time", "afterwards"]);
}

#[tokio::test]
async fn a_herd_of_calls_is_answered_each_once() {
    let (a, b) = (Host::start(&[KEY], 0), Host::start(&[KEY], 0));
    let answers = join_all((0..2000).map(|_| a.call(b.address, "moo"))).await;
    assert!(answers.iter().all(|answer| answer.as_ref().unwrap() == "moo"));
    assert_eq!(b.echo.calls.lock().len(), 2000);
}

#[tokio::test]
async fn a_streamed_body_that_is_declined_can_go_elsewhere() {
    let [a, relay, b] = [0; 3].map(|days| Host::start(&[KEY], days));
    let large = Bytes::from_iter((0..3_000_000u32).map(|number| number as u8));
    for via in [None, Some(relay.address)] {
        let body = RequestBody::from(Content::Stream(Content::Whole(large.clone()).into_stream()));
        let deadline = a.env.now() + AMPLE;
        let forward = async |head: &'static str| {
            a.peer_client.forward(b.address, via, &head.into(), &body, deadline).await.unwrap()
        };
        assert_eq!(forward("decline").await.head, "declined");
        assert!(body.is_intact());

        assert!(forward("echo").await.content.collect(usize::MAX).await.unwrap() == large);
        assert!(!body.is_intact());
    }
    let echoed = a.peer_client.call(b.address, Service::Gossip, large.clone(), a.env.now() + AMPLE);
    assert!(echoed.await.unwrap() == large);
}

#[tokio::test]
async fn a_conversation_passes_through_a_relay_and_a_crash_is_not_taken_for_its_end() {
    let [a, relay, b] = [0; 3].map(|days| Host::start(&[KEY], days));
    let (say, said) = futures::channel::mpsc::unbounded();
    let (head, body) = (Bytes::new(), Content::Stream(said.boxed()).into());
    let answer =
        a.peer_client.forward(b.address, Some(relay.address), &head, &body, a.env.now() + AMPLE);
    let mut heard = answer.await.unwrap().content.into_stream();
    for piece in [Piece::Data("one".into()), Piece::Trailers("two".into())] {
        say.unbounded_send(Ok(piece.clone())).unwrap();
        assert_eq!(heard.try_next().await, Ok(Some(piece)));
    }
    b.crash().await;
    heard.try_next().await.unwrap_err();
}

#[tokio::test]
async fn an_answer_is_broken_off_when_its_sender_or_its_relay_falls_silent_and_not_when_it_is_quiet()
 {
    let [a, relay, b] = [0; 3].map(|days| Host::start(&[KEY], days));
    let ((silent_b, b_valve), (silent_relay, relay_valve)) =
        (delay_line(b.address).await, delay_line(relay.address).await);
    let (also_silent_b, other_b_valve) = delay_line(b.address).await;
    let begin = async |to, via| {
        let (head, body) = (Bytes::new(), Content::Stream(stream::pending().boxed()).into());
        let answer = a.peer_client.forward(to, via, &head, &body, a.env.now() + AMPLE).await;
        answer.unwrap().content.into_stream()
    };
    let mut quiet = begin(b.address, Some(relay.address)).await;
    let doomed = [
        begin(silent_b, None).await,
        begin(also_silent_b, Some(relay.address)).await,
        begin(b.address, Some(silent_relay)).await,
    ];
    let _closed = (b_valve.write().await, other_b_valve.write().await, relay_valve.write().await);
    let ends = join_all(doomed.map(async |mut pieces| pieces.try_next().await));
    let ends = tokio::time::timeout(Duration::from_secs(10), ends).await.unwrap();
    assert!(ends.iter().all(Result::is_err), "{ends:?}");
    tokio::time::timeout(Duration::from_secs(2), quiet.try_next()).await.unwrap_err();
}

async fn assert_silent_requester_confirms_nothing(is_relayed: bool) {
    let [a, relay, b] = [0; 3].map(|days| Host::start(&[KEY], days));
    let (next, valve) = delay_line(if is_relayed { relay.address } else { b.address }).await;
    let (to, via) = if is_relayed { (b.address, Some(next)) } else { (next, None) };
    let (head, body) = (Bytes::new(), Content::Stream(stream::pending().boxed()).into());
    let _answer = a.peer_client.forward(to, via, &head, &body, a.env.now() + AMPLE).await.unwrap();
    let requester = b.echo.requester.lock().take().unwrap();
    requester.confirm().await.unwrap();
    let _closed = valve.write().await;
    let confirmed = tokio::time::timeout(BRIEF, requester.confirm()).await;
    assert!(confirmed != Ok(Ok(())), "a silent requester has confirmed");
}

#[tokio::test]
async fn a_requester_confirms_an_answer_until_it_falls_silent() {
    assert_silent_requester_confirms_nothing(false).await;
}

#[tokio::test]
async fn a_relay_confirms_only_what_the_requester_has() {
    assert_silent_requester_confirms_nothing(true).await;
}

#[tokio::test]
async fn an_answer_that_nobody_reads_is_held_back_and_holds_up_no_other() {
    let (a, b) = (Host::start(&[KEY], 0), Host::start(&[KEY], 0));
    let unread = a.forward(b.address, "pour", AMPLE).await.unwrap();
    for _ in 0..200 {
        a.call(b.address, "meanwhile").await.unwrap();
    }
    assert!(b.echo.poured.load(SeqCst) <= 256 << 10);
    assert_eq!(unread.content.into_stream().take(1000).count().await, 1000);
    until(|| Arc::strong_count(&b.echo.poured) == 1).await;
}

#[tokio::test]
async fn a_request_that_is_given_up_is_given_up_at_its_owner_too() {
    let (a, b) = (Host::start(&[KEY], 0), Host::start(&[KEY], 0));
    let is_in_hand = || Arc::strong_count(&b.echo.poured) > 1;
    tokio::select! {
        _ = a.forward(b.address, "hang", AMPLE) => panic!("it has no answer"),
        () = until(is_in_hand) => {}
    }
    until(|| !is_in_hand()).await;
}

#[tokio::test]
async fn a_peer_that_answers_pings_is_waited_for_past_the_deadline_only_if_it_has_sent_a_receipt() {
    let [a, relay, b] = [0; 3].map(|days| Host::start(&[KEY], days));
    let forward = async |head: &'static str, via| {
        let (head, body) = (head.into(), RequestBody::Buffered(Bytes::new()));
        let answer = a.peer_client.forward(b.address, via, &head, &body, a.env.now() + BRIEF);
        tokio::time::timeout(AMPLE / 4, answer).await.expect("it has no deadline").map(|it| it.head)
    };
    for via in [None, Some(relay.address)] {
        let outcomes = tokio::join!(forward("hang", via), forward("think", via));
        assert_eq!(outcomes, (Err(Unanswered), Ok("think".into())), "via {via:?}");
    }
}

#[tokio::test]
async fn a_silent_peer_is_sent_nothing_more_and_its_requests_end_together() {
    let (a, b) = (Host::start(&[KEY], 0), Host::start(&[KEY], 0));
    let (address, valve) = delay_line(b.address).await;
    a.call(address, "in time").await.unwrap();
    let _closed = valve.write().await;
    // Polled once each, so that all are sent before the peer's silence is noticed.
    let within = Duration::from_secs(2);
    let mut sent: Vec<_> = (0..20).map(|_| a.forward(address, "lost", within).boxed()).collect();
    assert!(sent.iter_mut().all(|forward| forward.now_or_never().is_none()));
    tokio::time::sleep(Duration::from_millis(100)).await;
    assert_eq!(a.call(address, "free to go elsewhere").await, Err(NotDelivered));
    // One ping after another would take a second each.
    let outcomes = tokio::time::timeout(5 * within, join_all(sent)).await.unwrap();
    assert!(outcomes.iter().all(Result::is_err) && matches!(outcomes[0], Err(Unanswered)));
}

#[tokio::test]
async fn a_peer_that_is_slow_to_read_is_not_burdened_with_a_new_connection() {
    let (a, b) = (Host::start(&[KEY], 0), Host::start(&[KEY], 0));
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let (address, to) = (listener.local_addr().unwrap(), b.address);
    let accept = async {
        let mut near = listener.accept().await.unwrap().0;
        let mut far = TcpStream::connect(to).await.unwrap();
        tokio::spawn(async move { tokio::io::copy_bidirectional(&mut near, &mut far).await });
    };
    tokio::join!(a.call(address, "in time"), accept).0.unwrap();
    let (release, held) = std::sync::mpsc::channel::<()>();
    let (has_begun, begun) = tokio::sync::oneshot::channel();
    b.runtime.as_ref().unwrap().spawn(async move { (has_begun.send(()), held.recv()) });
    begun.await.unwrap();
    assert!(a.forward(address, "unread", Duration::from_millis(100)).await.is_err());
    assert_eq!(a.call(address, "free to go elsewhere").await, Err(NotDelivered));
    drop(release);
    a.call(address, "in time again").await.unwrap();
    assert!(listener.accept().now_or_never().is_none());
}

/// P2160. The far end's buffer is full, so its kernel acknowledges no more, as if it had no time to.
#[tokio::test]
async fn a_peer_whose_kernel_is_late_is_not_burdened_with_a_new_connection() {
    let (a, b) = (Host::start(&[KEY], 0), Host::start(&[KEY], 0));
    let socket = tokio::net::TcpSocket::new_v4().unwrap();
    socket.set_recv_buffer_size(4096).unwrap();
    socket.bind(([127, 0, 0, 1], 0).into()).unwrap();
    let listener = socket.listen(8).unwrap();
    let address = listener.local_addr().unwrap();
    let mut first = a.call(address, "in time").boxed();
    let mut near = tokio::select! {
        accepted = listener.accept() => accepted.unwrap().0,
        outcome = &mut first => panic!("{outcome:?} came from nowhere"),
    };
    let mut far = TcpStream::connect(b.address).await.unwrap();
    tokio::select! {
        outcome = first => drop(outcome.unwrap()),
        _ = tokio::io::copy_bidirectional(&mut near, &mut far) => panic!("the connection ended"),
    }
    let (began, head) = (a.env.now(), Bytes::new());
    let body = RequestBody::Buffered(vec![0; 100_000].into());
    let deadline = began + Duration::from_millis(100);
    assert!(a.peer_client.forward(address, None, &head, &body, deadline).await.is_err());
    assert_eq!(a.call(address, "free to go elsewhere").await, Err(NotDelivered));
    let has_dialled = listener.accept().now_or_never().is_some();
    // On a busy computer the test may take so long that a dial is due.
    assert!(
        !has_dialled
            || a.env.now() - began
                >= Duration::from_millis(roost_peer::REQUEST_ACK_TIMEOUT_MS.into())
    );
}

/// P2160.
#[tokio::test]
async fn a_peer_that_takes_seconds_over_every_handshake_is_reached_after_a_few() {
    let (a, b) = (Host::start(&[KEY], 0), Host::start(&[KEY], 0));
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let (address, to) = (listener.local_addr().unwrap(), b.address);
    tokio::spawn(async move {
        while let Ok((mut near, _)) = listener.accept().await {
            tokio::spawn(async move {
                tokio::time::sleep(roost_peer::HANDSHAKE_TIMEOUT * 5 / 2).await;
                let mut far = TcpStream::connect(to).await.unwrap();
                tokio::io::copy_bidirectional(&mut near, &mut far).await
            });
        }
    });
    assert_eq!(a.call(address, "not held up").await, Err(NotDelivered));
    let reached = async { while a.call(address, "at last").await.is_err() {} };
    tokio::time::timeout(AMPLE, reached).await.expect("every handshake was given up");
}

#[tokio::test]
async fn a_peer_is_not_blocked_once_its_old_connection_is_heard_again() {
    let (a, b) = (Host::start(&[KEY], 0), Host::start(&[KEY], 0));
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let (address, to) = (listener.local_addr().unwrap(), b.address);
    // The listener is dropped, so every later dial fails.
    let accept = async move {
        let mut near = listener.accept().await.unwrap().0;
        let mut far = TcpStream::connect(to).await.unwrap();
        tokio::spawn(async move { tokio::io::copy_bidirectional(&mut near, &mut far).await });
    };
    tokio::join!(a.call(address, "in time"), accept).0.unwrap();
    let (release, held) = std::sync::mpsc::channel::<()>();
    let (has_begun, begun) = tokio::sync::oneshot::channel();
    b.runtime.as_ref().unwrap().spawn(async move { (has_begun.send(()), held.recv()) });
    begun.await.unwrap();
    while !a.peer_client.is_heard_but_blocked(address) {
        // Dials begin once a ping is so old that its acknowledgement counts for nothing.
        *a.uptime.lock() += AMPLE;
        assert!(a.forward(address, "unread", Duration::from_millis(200)).await.is_err());
        a.peer_client.maintain(&[address]);
    }
    drop(release);
    let is_cleared = until(|| {
        a.peer_client.maintain(&[address]);
        !a.peer_client.is_heard_but_blocked(address)
    });
    tokio::time::timeout(AMPLE / 3, is_cleared).await.expect("no dial will ever clear it");
}

#[tokio::test]
async fn a_host_that_lags_gives_a_handshake_longer() {
    let (a, b) = (Host::start(&[KEY], 0), Host::start(&[KEY], 0));
    a.env.set_lag(Duration::from_secs(1));
    let (has_begun, begun) = tokio::sync::oneshot::channel();
    let stall =
        async move { (has_begun.send(()), std::thread::sleep(Duration::from_millis(1500))) };
    b.runtime.as_ref().unwrap().spawn(stall);
    begun.await.unwrap();
    assert_eq!(a.call(b.address, "late").await.unwrap(), "late");
}

#[tokio::test]
async fn a_peer_that_has_long_seemed_dead_keeps_its_connection() {
    let (a, b) = (Host::start(&[KEY], 0), Host::start(&[KEY], 0));
    // The line takes one connection, and refuses any other.
    let (address, _valve) = delay_line(b.address).await;
    a.call(address, "alive").await.unwrap();
    for host in [&a, &b] {
        *host.uptime.lock() += AMPLE;
    }
    a.peer_client.maintain(&[]);
    assert_eq!(a.call(address, "only slow").await.unwrap(), "only slow");
}

#[tokio::test]
async fn a_call_does_not_fail_for_an_attempt_that_began_before_it() {
    let (a, b) = (Host::start(&[KEY], 0), Host::start(&[KEY], 0));
    // The first connection is swallowed, as in a partition. Later ones get through.
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap();
    a.peer_client.maintain(&[address]);
    let _swallowed = listener.accept().await.unwrap();
    tokio::spawn(async move {
        let mut near = listener.accept().await.unwrap().0;
        let mut far = TcpStream::connect(b.address).await.unwrap();
        drop(tokio::io::copy_bidirectional(&mut near, &mut far).await);
        drop(b);
    });
    assert_eq!(a.call(address, "healed").await.unwrap(), "healed");
}

/// The other task may be the one that renews the lease.
#[tokio::test]
async fn a_backlog_of_datagrams_does_not_hold_up_the_other_tasks_of_a_starved_thread() {
    let (a, mut b) = (Host::start(&[KEY], 0), Host::start(&[KEY], 0));
    // The first datagram makes the two known to each other.
    for count in [1, 10] {
        (0..count).for_each(|_| a.peer_client.send_liveness(b.address, "starve".into()));
        for _ in 0..count {
            assert_eq!(b.datagrams.recv().await.unwrap(), b"liveness: starve");
            assert_eq!(b.datagrams.recv().await.unwrap(), b"another task");
        }
    }
}

/// A client that confirms nothing, and may be lost.
struct Mute(bool);

impl Recipient for Mute {
    fn confirm(&self) -> BoxFuture<'static, Result<(), Broken>> {
        std::future::pending().boxed()
    }

    fn is_lost(&self) -> bool {
        self.0
    }
}

#[tokio::test]
async fn a_client_that_is_lost_is_told_from_one_that_has_left_through_a_relay_too() {
    let [a, relay, b] = [0; 3].map(|days| Host::start(&[KEY], days));
    for (via, is_lost) in
        [None, Some(relay.address)].into_iter().flat_map(|it| [(it, false), (it, true)])
    {
        let (client, head) = (Arc::new(Mute(is_lost)), Bytes::from("report"));
        let (body, deadline) = (Content::Whole(Bytes::new()).into(), a.env.now() + AMPLE);
        let answer =
            a.peer_client.forward_for(Some(client), b.address, via, &head, &body, deadline);
        let mut pieces = answer.await.unwrap().content.into_stream();
        let confirmed = b.echo.requester.lock().take().unwrap().confirm();
        tokio::select! {
            _ = pieces.next() => panic!("it is quiet"),
            _ = confirmed => panic!("the client has confirmed nothing"),
            () = tokio::time::sleep(BRIEF / 10) => {}
        }
        drop(pieces);
        until(|| b.echo.was_lost.lock().is_some()).await;
        assert_eq!(b.echo.was_lost.lock().take(), Some(is_lost), "{via:?}");
    }
}

#[tokio::test]
async fn output_that_is_between_two_hosts_when_its_client_leaves_is_in_doubt_and_no_other() {
    let [a, relay, b] = [0; 3].map(|days| Host::start(&[KEY], days));
    for (via, is_read) in
        [None, Some(relay.address)].into_iter().flat_map(|it| [(it, false), (it, true)])
    {
        let (client, head) = (Arc::new(Mute(false)), Bytes::from("speak"));
        let (body, deadline) = (Content::Whole(Bytes::new()).into(), a.env.now() + AMPLE);
        let answer =
            a.peer_client.forward_for(Some(client), b.address, via, &head, &body, deadline);
        let mut pieces = answer.await.unwrap().content.into_stream();
        until(|| b.echo.poured.swap(0, SeqCst) > 0).await;
        if is_read {
            pieces.next().await.unwrap().unwrap();
        }
        drop(pieces);
        until(|| b.echo.was_lost.lock().is_some()).await;
        assert_eq!(b.echo.was_lost.lock().take(), Some(!is_read), "{via:?}");
    }
}

#[tokio::test]
async fn connections_beyond_those_kept_ready_last_only_while_they_are_used() {
    let (a, b) = (Host::start(&[KEY], 0), Host::start(&[KEY], 0));
    // Each line takes one connection, so a call through it shows whether that was kept.
    let lines = join_all([(); 4].map(async |()| delay_line(b.address).await.0)).await;
    let are_kept = async |lines: &[SocketAddr]| {
        let outcomes = join_all(lines.iter().map(|&line| a.call(line, "still there"))).await;
        outcomes.iter().flatten().count()
    };
    let pass = |time| [&a, &b].map(|host| *host.uptime.lock() += time);
    assert_eq!(are_kept(&lines).await, 4);
    a.peer_client.maintain_some(&lines, 2);
    assert_eq!(are_kept(&lines).await, 4);

    pass(10 * AMPLE);
    assert_eq!(are_kept(&lines[..1]).await, 1);
    a.peer_client.maintain_some(&lines, 2);
    assert_eq!((are_kept(&lines[..1]).await, are_kept(&lines[1..]).await), (1, 1));
}
