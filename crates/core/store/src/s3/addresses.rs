//! The addresses of the bucket's servers, which this process keeps, and connections to them.
//!
//! A name is looked up again as it is used, so a store that moves is followed. A look-up that fails or
//! is slow leaves the last answer in use, so a running host does not need its name servers.

use std::collections::BTreeMap;
use std::io;
use std::net::{IpAddr, SocketAddr, ToSocketAddrs};
use std::task::{Context, Poll};
use std::time::Instant;

use futures::future::BoxFuture;
use futures::stream::{FuturesUnordered, StreamExt};
use hyper_util::rt::TokioIo;
use parking_lot::Mutex;
use tokio::net::TcpStream;
use tokio::sync::watch;
use tokio::time::timeout;

use crate::tuning::{
    ADDRESS_MEMORY, CONNECT_TIMEOUT, LOOKUP_INTERVAL, LOOKUP_PATIENCE, MAX_KEPT_ADDRESSES,
};

/// By name. Only the operator's settings add to these.
static SERVERS: Mutex<BTreeMap<String, Server>> = Mutex::new(BTreeMap::new());

#[derive(Clone, Default)]
struct Server(watch::Sender<Known>);

#[derive(Default)]
struct Known {
    /// The last answer that had any.
    addresses: Vec<IpAddr>,
    /// When each address was last in an answer. One answer may have only some of a store's.
    seen_at: BTreeMap<IpAddr, Instant>,
    asked_at: Option<Instant>,
    is_asking: bool,
    /// Why the last look-up failed, if it did.
    failure: Option<String>,
}

impl Known {
    fn learn(&mut self, answer: io::Result<Vec<IpAddr>>) {
        self.is_asking = false;
        self.failure = answer.as_ref().err().map(ToString::to_string);
        let Some(addresses) = answer.ok().filter(|it| !it.is_empty()) else { return };
        self.seen_at.retain(|_, at| at.elapsed() < ADDRESS_MEMORY);
        self.seen_at.extend(addresses.iter().map(|&it| (it, Instant::now())));
        while self.seen_at.len() > MAX_KEPT_ADDRESSES
            && let Some((&oldest, _)) = self.seen_at.iter().min_by_key(|it| it.1)
        {
            self.seen_at.remove(&oldest);
        }
        self.addresses = addresses;
    }
}

impl Server {
    async fn named(name: &str) -> io::Result<Self> {
        let (server, name) =
            (SERVERS.lock().entry(name.into()).or_default().clone(), name.to_owned());
        let look_up = move || Ok((name, 0).to_socket_addrs()?.map(|it| it.ip()).collect());
        server.refresh(look_up).await.map(|()| server)
    }

    /// Begins a look-up if one is due. This fails only if no address has ever been found.
    async fn refresh(
        &self,
        look_up: impl FnOnce() -> io::Result<Vec<IpAddr>> + Send + 'static,
    ) -> io::Result<()> {
        let is_due = self.0.send_if_modified(|known| {
            let is_fresh = known.asked_at.is_some_and(|at| at.elapsed() < LOOKUP_INTERVAL);
            let is_due = !known.is_asking && (!is_fresh || known.addresses.is_empty());
            if is_due {
                (known.is_asking, known.asked_at) = (true, Some(Instant::now()));
            }
            is_due
        });
        if is_due {
            // A silent name server would hold one of the runtime's few threads for blocking work.
            let known = self.0.clone();
            let ask = move || {
                let answer = look_up();
                known.send_modify(|known| known.learn(answer));
            };
            if let Err(error) = std::thread::Builder::new().name("roost-lookup".into()).spawn(ask) {
                self.0.send_modify(|known| known.learn(Err(error)));
            }
        }
        let mut known = self.0.subscribe();
        let _ = known.wait_for(|it| !it.is_asking || !it.addresses.is_empty()).await;
        let waited = known.borrow().asked_at.map(|at| at.elapsed()).unwrap_or_default();
        if let Some(patience) = LOOKUP_PATIENCE.checked_sub(waited) {
            let answered = known.wait_for(|it| !it.is_asking || it.failure.is_some());
            let _ = timeout(patience, answered).await;
        }
        let known = known.borrow();
        match known.addresses.is_empty() {
            true => Err(io::Error::other(known.failure.as_deref().unwrap_or("it has no address"))),
            false => Ok(()),
        }
    }
}

fn literal(host: &str) -> Option<IpAddr> {
    host.trim_matches(['[', ']']).parse().ok()
}

/// Whether the bucket's server `host` has `address`, or has lately had it.
pub async fn is_address_of(host: &str, address: IpAddr) -> io::Result<bool> {
    match literal(host) {
        Some(own) => Ok(own.to_canonical() == address),
        None => Ok(Server::named(host).await?.0.borrow().seen_at.contains_key(&address)),
    }
}

/// Connects to whichever answers first. All have been tried by the time half of the timeout is gone,
/// and no attempt is given up for a later one.
async fn race(addresses: Vec<SocketAddr>) -> io::Result<TcpStream> {
    let head_start = CONNECT_TIMEOUT / 2 / addresses.len().max(1) as u32;
    let (mut untried, mut attempts) = (addresses.into_iter(), FuturesUnordered::new());
    let racing = async {
        let mut failure = io::ErrorKind::AddrNotAvailable.into();
        loop {
            attempts.extend(untried.next().map(TcpStream::connect));
            match timeout(head_start, attempts.next()).await {
                Ok(Some(Ok(stream))) => return Ok(stream),
                Ok(Some(Err(error))) => failure = error,
                Ok(None) => return Err(failure),
                Err(_) => {}
            }
        }
    };
    timeout(CONNECT_TIMEOUT, racing).await?
}

/// Makes the HTTP client's connections.
#[derive(Clone, Debug)]
pub(super) struct Dialer;

impl tower_service::Service<http::Uri> for Dialer {
    type Response = TokioIo<TcpStream>;
    type Error = io::Error;
    type Future = BoxFuture<'static, io::Result<Self::Response>>;

    fn poll_ready(&mut self, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn call(&mut self, uri: http::Uri) -> Self::Future {
        Box::pin(async move {
            let host = uri.host().ok_or(io::ErrorKind::InvalidInput)?;
            let usual_port = if uri.scheme_str() == Some("https") { 443 } else { 80 };
            let port = uri.port_u16().unwrap_or(usual_port);
            let addresses = match literal(host) {
                Some(address) => vec![address],
                None => Server::named(host).await?.0.borrow().addresses.clone(),
            };
            let addresses = addresses.into_iter().map(|it| SocketAddr::new(it, port)).collect();
            let stream = race(addresses).await?;
            stream.set_nodelay(true)?;
            Ok(TokioIo::new(stream))
        })
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use tokio::net::{TcpListener, TcpSocket};

    use super::*;

    #[tokio::test]
    async fn a_name_keeps_its_addresses_while_look_ups_hang_or_fail_and_follows_a_change() {
        let [old, new] = [1, 2].map(|it| IpAddr::from([127, 0, 0, it]));
        let server = Server::default();
        let settled = async || {
            server.0.subscribe().wait_for(|it| !it.is_asking).await.unwrap();
            server.0.send_modify(|it| it.asked_at = None);
            server.0.borrow().addresses.clone()
        };
        assert!(server.refresh(|| Err(io::ErrorKind::TimedOut.into())).await.is_err());
        server.refresh(move || Ok(vec![old])).await.unwrap();
        assert_eq!(settled().await, [old]);

        let (silence, end) = std::sync::mpsc::channel();
        let refreshing = server.refresh(move || end.recv().map_err(io::Error::other));
        timeout(Duration::from_secs(30), refreshing).await.unwrap().unwrap();
        drop(silence);
        assert_eq!(settled().await, [old]);

        server.refresh(move || Ok(vec![new])).await.unwrap();
        assert_eq!(settled().await, [new]);
        assert!(server.0.borrow().seen_at.keys().eq(&[old, new]));
    }

    #[tokio::test]
    async fn the_one_address_that_answers_is_found_behind_those_that_refuse_or_are_silent() {
        let [refusing, silent] = [(); 2].map(|()| TcpSocket::new_v4().unwrap());
        let mut addresses = Vec::from([&refusing, &silent].map(|socket| {
            socket.bind(([127, 0, 0, 1], 0).into()).unwrap();
            socket.local_addr().unwrap()
        }));
        // A listener whose queue is full drops what comes.
        let _full = (silent.listen(0).unwrap(), TcpStream::connect(addresses[1]).await.unwrap());
        let server = TcpListener::bind("127.0.0.1:0").await.unwrap();
        addresses.push(server.local_addr().unwrap());
        assert_eq!(race(addresses.clone()).await.unwrap().peer_addr().unwrap(), addresses[2]);
    }
}
