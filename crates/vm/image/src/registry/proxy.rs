//! The one way out for a download: an HTTP proxy on loopback, which lasts as long as that does.
//!
//! A registry says where its client goes next, by redirects and by the realm of its tokens.
//! So this checks the address of each connection that the client makes.

use std::convert::Infallible;
use std::io::ErrorKind;
use std::net::{Ipv4Addr, SocketAddr};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use anyhow::{Context, anyhow, bail, ensure};
use base64::Engine;
use http::header::PROXY_AUTHORIZATION;
use http::uri::Authority;
use http::{Method, Request, Response, StatusCode};
use http_body_util::{Either, Empty};
use hyper::body::{Bytes, Incoming};
use hyper::service::service_fn;
use hyper_util::rt::TokioIo;
use parking_lot::Mutex;
use roost_driver::panics::contain_call_async;
use roost_qemu::Policy;
use tokio::net::{TcpListener, TcpStream};
use tokio_util::io::InspectReader;
use tokio_util::sync::{CancellationToken, DropGuard};

use super::retries::Passing;
use crate::tuning::{CONNECT_TIMEOUT, TUNNEL_BUFFER_BYTES};

type Answer = Response<Either<Incoming, Empty<Bytes>>>;

/// Where a host's downloads may connect.
#[derive(Clone, Default)]
pub struct Rules {
    /// The rules for guests' own connections. What they allow is reached with TLS only.
    pub outbound: Arc<Policy>,
    /// Each `HOST:PORT` of `--registry-allow`.
    pub allowed: Vec<String>,
}

/// Parses a value of `--registry-allow`.
pub fn allowed_registry(text: &str) -> anyhow::Result<String> {
    let authority = text.parse::<Authority>().ok().filter(|_| !text.contains('@'));
    let server = authority.and_then(|it| Some(server(it.host(), it.port_u16()?)));
    server.context("expected HOST:PORT, as images' references have it")
}

fn server(host: &str, port: u16) -> String {
    format!("{}:{port}", host.to_ascii_lowercase())
}

fn passing(error: anyhow::Error) -> Passing {
    Passing(error, None)
}

/// The credentials of HTTP's Basic scheme.
pub fn encode_login(user: &str, password: &str) -> String {
    base64::engine::general_purpose::STANDARD.encode(format!("{user}:{password}"))
}

impl Rules {
    /// Whether the registry of a reference may be spoken to without TLS.
    pub(super) fn allows_plain(&self, registry: &str) -> bool {
        let server = allowed_registry(registry).unwrap_or_else(|_| server(registry, 80));
        self.allowed.contains(&server)
    }

    /// It connects to the very address that it has checked, whatever the name stands for by then.
    async fn connect(&self, server: &str, has_tls: bool) -> anyhow::Result<TcpStream> {
        let is_allowed = self.allowed.iter().any(|allowed| allowed == server);
        let hint = format!("unless the hosts have `--registry-allow {server}`");
        ensure!(is_allowed || has_tls, "plain HTTP to {server} is not allowed, {hint}");
        let addresses = tokio::net::lookup_host(server).await;
        let mut failure = None;
        for address in
            addresses.with_context(|| format!("cannot find {server}")).map_err(passing)?
        {
            if is_allowed || matches!(address, SocketAddr::V4(to) if self.outbound.allows(to).await)
            {
                let connected = tokio::time::timeout(CONNECT_TIMEOUT, TcpStream::connect(address));
                match connected.await.unwrap_or_else(|late| Err(late.into())) {
                    Ok(stream) => return Ok(stream),
                    Err(error) => failure = Some(error),
                }
            }
        }
        match failure {
            // A connection that stalls has used up its time.
            Some(error) if error.kind() == ErrorKind::TimedOut => {
                bail!("cannot reach {server}: it does not answer")
            }
            Some(error) => bail!(passing(anyhow!("cannot reach {server}: {error}"))),
            None => bail!("{server} has no public IPv4 address, and so is not allowed, {hint}"),
        }
    }
}

/// Dropping it ends all its connections.
pub struct Proxy {
    /// It has a password, so that no other program of this computer can open a tunnel.
    pub url: String,
    shared: Arc<Shared>,
    _running: DropGuard,
}

struct Shared {
    rules: Rules,
    authorization: blake3::Hash,
    has_heard_tls: AtomicBool,
    complaint: Mutex<Option<anyhow::Error>>,
    stop: CancellationToken,
}

impl Proxy {
    pub async fn start(rules: Rules) -> anyhow::Result<Self> {
        // The clients of this proxy can be given a provider in no other way.
        #[allow(deprecated, reason = "it lacks only post-quantum key exchange")]
        let _ = rustls::crypto::ring::default_provider().install_default();
        let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).await?;
        let password = hex::encode(rand::random::<[u8; 16]>());
        let url = format!("http://roost:{password}@{}", listener.local_addr()?);
        let authorization = format!("Basic {}", encode_login("roost", &password));
        let (has_heard_tls, complaint, stop) = Default::default();
        let authorization = blake3::hash(authorization.as_bytes());
        let shared = Arc::new(Shared { rules, authorization, has_heard_tls, complaint, stop });
        shared.spawn(shared.clone().serve(listener));
        Ok(Self { url, _running: shared.stop.clone().drop_guard(), shared })
    }

    /// Whether a server has answered in TLS, well or not.
    pub fn has_heard_tls(&self) -> bool {
        self.shared.has_heard_tls.load(Relaxed)
    }

    /// Why it has refused or cut off a connection, of which its client knows only that it failed.
    pub fn take_complaint(&self) -> Option<anyhow::Error> {
        self.shared.complaint.lock().take()
    }
}

impl Shared {
    fn spawn(&self, task: impl Future<Output: Send> + Send + 'static) {
        tokio::spawn(self.stop.clone().run_until_cancelled_owned(contain_call_async(task)));
    }

    async fn serve(self: Arc<Self>, listener: TcpListener) {
        while let Ok((stream, _)) = listener.accept().await {
            let shared = self.clone();
            let service = service_fn(move |request| shared.clone().answer(request));
            let http = hyper::server::conn::http1::Builder::new();
            drop(stream.set_nodelay(true));
            self.spawn(http.serve_connection(TokioIo::new(stream), service).with_upgrades());
        }
    }

    async fn answer(self: Arc<Self>, mut request: Request<Incoming>) -> Result<Answer, Infallible> {
        let given = request.headers_mut().remove(PROXY_AUTHORIZATION);
        let is_ours = given.is_some_and(|it| blake3::hash(it.as_bytes()) == self.authorization);
        // A client drops the password at a redirect in plain HTTP, which reaches only allowed servers.
        if !is_ours && request.method() == Method::CONNECT {
            return Ok(empty(StatusCode::PROXY_AUTHENTICATION_REQUIRED));
        }
        Ok(self.forward(request).await.unwrap_or_else(|error| {
            self.complaint.lock().get_or_insert(error);
            empty(StatusCode::BAD_GATEWAY)
        }))
    }

    async fn forward(self: &Arc<Self>, mut request: Request<Incoming>) -> anyhow::Result<Answer> {
        let (uri, is_tunnel) = (request.uri().clone(), request.method() == Method::CONNECT);
        let server = server(uri.host().unwrap_or_default(), uri.port_u16().unwrap_or(80));
        let (stream, shared) = (self.rules.connect(&server, is_tunnel).await?, self.clone());
        stream.set_nodelay(true)?;
        let mut stream =
            InspectReader::new(stream, move |bytes: &[u8]| shared.note_received(bytes));
        if is_tunnel {
            self.spawn(async move {
                let mut client = TokioIo::new(hyper::upgrade::on(request).await.ok()?);
                let size = TUNNEL_BUFFER_BYTES;
                tokio::io::copy_bidirectional_with_sizes(&mut client, &mut stream, size, size)
                    .await
                    .ok()
            });
            return Ok(empty(StatusCode::OK));
        }
        let (mut sender, connection) =
            hyper::client::conn::http1::handshake(TokioIo::new(stream)).await?;
        self.spawn(connection);
        *request.uri_mut() = uri.path_and_query().map_or("/", |it| it.as_str()).parse()?;
        let answer = sender.send_request(request).await;
        Ok(answer
            .with_context(|| format!("{server} gave no answer"))
            .map_err(passing)?
            .map(Either::Left))
    }

    fn note_received(&self, bytes: &[u8]) {
        // So begins a handshake's record, or an alert's.
        self.has_heard_tls.fetch_or(matches!(bytes, [21 | 22, 3, ..]), Relaxed);
    }
}

fn empty(status: StatusCode) -> Answer {
    let mut answer = Response::new(Either::Right(Empty::new()));
    *answer.status_mut() = status;
    answer
}
