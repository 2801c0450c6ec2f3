//! This client keeps two WebSockets open to its machine, and meanwhile asks it through any host
//! which epoch it is in. One socket enters at the owner, which may go on hearing from it after it
//! has lost its peers, the bucket and the machine.

use std::time::Duration;

use futures::{SinkExt, StreamExt};
use roost_client::{Client, Method, Request};
use tokio::time::{sleep, timeout};
use tokio_tungstenite::WebSocketStream;
use tokio_tungstenite::tungstenite::Message;
use tokio_tungstenite::tungstenite::handshake::client::generate_key;
use tokio_tungstenite::tungstenite::protocol::Role;

use super::{Caller, RETRY_PAUSE, create};
use crate::history::{Echo, Entry};

const IDLE_TIMEOUT_MS: u64 = 200;
/// Longer than any pause, so that a socket is still there when its host is continued.
const ECHO_TIMEOUT: Duration = Duration::from_secs(20);
const MESSAGE_BYTES: [usize; 4] = [8, 100, 4096, 70_000];
/// A socket is closed after this many messages at the latest, so that opening one is tried too.
const MAX_MESSAGES: usize = 200;

pub(super) async fn run(mut caller: Caller) {
    let name = caller.fresh_name();
    if caller.make(create(&name, None, IDLE_TIMEOUT_MS)).await.is_none() {
        return;
    }
    let client = WebSocketClient { caller, name };
    tokio::join!(client.ask(), client.keep_open(true), client.keep_open(false));
}

struct WebSocketClient {
    caller: Caller,
    name: String,
}

impl WebSocketClient {
    /// The host that ran the guest, if it answers.
    async fn owner(&self) -> Option<Client> {
        let Caller { balancer, role, .. } = &self.caller;
        let look = Request::machine(&self.name, Method::GET, "/");
        let answer = balancer.any(*role).send(&look).await.ok()?;
        let host =
            (0..balancer.count()).find(|host| answer.host() == Some(&balancer.name(*host)))?;
        balancer.is_up(host).then(|| balancer.client(host, *role))
    }

    async fn ask(&self) {
        while !self.caller.stop.is_cancelled() {
            self.owner().await;
            sleep(Duration::from_millis(rand::random_range(0..1000))).await;
        }
    }

    async fn keep_open(&self, at_owner: bool) {
        let Caller { balancer, role, stop, .. } = &self.caller;
        while !stop.is_cancelled() {
            let entry = if at_owner { self.owner().await } else { Some(balancer.any(*role)) };
            if let Some(entry) = entry {
                self.talk(&entry).await;
            }
            sleep(RETRY_PAUSE).await;
        }
    }

    /// Opens one socket, and uses it until it ends.
    async fn talk(&self, entry: &Client) -> Option<()> {
        let opening = Request::machine(&self.name, Method::GET, "/echo")
            .header("connection", "upgrade")
            .header("upgrade", "websocket")
            .header("sec-websocket-version", 13)
            .header("sec-websocket-key", generate_key());
        let (answer, stream) = entry.upgrade(&opening).await?;
        let (epoch, recorder) = (answer.epoch()?, &self.caller.balancer.recorder);
        let mut socket = WebSocketStream::from_raw_socket(stream, Role::Client, None).await;
        for _ in 0..rand::random_range(1..MAX_MESSAGES) {
            let mut bytes = vec![0u8; MESSAGE_BYTES[rand::random_range(0..MESSAGE_BYTES.len())]];
            rand::fill(&mut bytes[..]);
            let (message, sent_us) = (Message::binary(bytes), recorder.now_us());
            let echoed = timeout(ECHO_TIMEOUT, async {
                socket.send(message.clone()).await.ok()?;
                socket.next().await?.ok().filter(|it| !it.is_close())
            });
            let echoed = self.caller.stop.run_until_cancelled(echoed).await?.ok().flatten();
            let (intact, via) = (echoed.map(|it| it == message), recorder.host_name(entry.addr()));
            let (done_us, machine) = (recorder.now_us(), self.name.clone());
            recorder.add(Entry::Echo(Echo { sent_us, done_us, via, machine, epoch, intact }));
            intact?;
            sleep(Duration::from_millis(rand::random_range(0..600))).await;
        }
        socket.close(None).await.ok()
    }
}
