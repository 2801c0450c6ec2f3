//! HTTP and HTTPS to one address of a fleet.

use std::io::{self, ErrorKind};
use std::net::{SocketAddr, ToSocketAddrs};
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::task::{self, Poll};

use anyhow::{Context, bail, ensure};
use bytes::Bytes;
use futures::future::BoxFuture;
use http::{Method, Request, Response, Uri, request};
use http_body_util::combinators::UnsyncBoxBody;
use http_body_util::{BodyExt, Full};
use hyper::body::Incoming;
use hyper_rustls::{ConfigBuilderExt, FixedServerNameResolver, HttpsConnector};
use hyper_util::client::legacy::connect::HttpConnector;
use hyper_util::client::legacy::{self, Client};
use hyper_util::rt::{TokioExecutor, TokioIo};
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;
use rustls::{ClientConfig, RootCertStore};
use tokio::net::TcpStream;
use tokio::time::{Instant, sleep, timeout};
use tower_service::Service;

use crate::tuning::{CONNECT_TIMEOUT, MAX_MISSED_PROBES, PROBE_AFTER, PROBE_INTERVAL};

/// A request's body, which may be a stream.
pub type Body = UnsyncBoxBody<Bytes, std::io::Error>;

/// A body that is in memory.
pub fn full(bytes: impl Into<Bytes>) -> Body {
    Full::new(bytes.into()).map_err(|never| match never {}).boxed_unsync()
}

/// One address at which a fleet is reached, and the connections that are kept to it.
#[derive(Clone)]
pub struct Entrance {
    pub address: SocketAddr,
    scheme: &'static str,
    http: Client<HttpsConnector<Connector>, Body>,
    /// Whether it ever has, so that the address is known to be right.
    has_answered: Arc<AtomicBool>,
    /// When its kernel last answered a probe, which then serves for every connection that waits.
    probed_at: Arc<Mutex<Option<Instant>>>,
}

impl Entrance {
    /// An entrance for each address that `url` stands for. With HTTPS, the certificate must be good
    /// for the URL's name, and come from an authority in `ca_cert` or else in the system's list.
    pub fn resolve(url: &str, ca_cert: Option<&Path>) -> anyhow::Result<Vec<Self>> {
        let uri: Uri = url.parse()?;
        ensure!(matches!(uri.path(), "" | "/"), "it must have no path");
        let host = uri.host().context("it has no host")?.trim_matches(['[', ']']);
        let (scheme, port) = match uri.scheme_str() {
            None | Some("http") => ("http", 80),
            Some("https") => ("https", 443),
            Some(_) => bail!("it must start with http:// or https://"),
        };
        #[allow(deprecated, reason = "it lacks only post-quantum key exchange")]
        let provider = rustls::crypto::ring::default_provider();
        let tls = ClientConfig::builder_with_provider(provider.into())
            .with_safe_default_protocol_versions()?;
        let tls = match (scheme, ca_cert) {
            ("http", _) => tls.with_root_certificates(RootCertStore::empty()),
            (_, None) => tls.with_native_roots().context("this system trusts no authority")?,
            (_, Some(file)) => tls.with_root_certificates(
                authorities(file).with_context(|| format!("cannot trust {}", file.display()))?,
            ),
        };
        let mut tcp = HttpConnector::new();
        tcp.set_nodelay(true);
        tcp.enforce_http(false);
        tcp.set_connect_timeout(Some(CONNECT_TIMEOUT));
        tcp.set_keepalive(Some(PROBE_AFTER));
        tcp.set_keepalive_interval(Some(PROBE_INTERVAL));
        tcp.set_keepalive_retries(Some(MAX_MISSED_PROBES));
        let name = Arc::new(FixedServerNameResolver::new(host.to_owned().try_into()?));
        let connector = HttpsConnector::new(Connector(tcp), tls.with_no_client_auth(), false, name);
        let http = Client::builder(TokioExecutor::new()).build(connector);
        let addresses = (host, uri.port_u16().unwrap_or(port)).to_socket_addrs()?;
        let at = |address| Self {
            address,
            scheme,
            http: http.clone(),
            has_answered: Arc::default(),
            probed_at: Arc::default(),
        };
        Ok(addresses.map(at).collect())
    }

    /// Begins a request to this address.
    pub fn request(&self, method: &Method, path: &str) -> request::Builder {
        Request::builder().method(method).uri(format!("{}://{}{path}", self.scheme, self.address))
    }

    /// Sends a request, and never repeats one that has begun to leave.
    pub async fn send(&self, request: Request<Body>) -> anyhow::Result<Response<Incoming>> {
        let is_read = request.method() == Method::GET;
        let answer = tokio::select! {
            biased;
            answer = self.http.request(request) => answer?,
            () = self.vanished(is_read) => bail!("the host has stopped answering"),
        };
        self.has_answered.store(true, Relaxed);
        Ok(answer)
    }

    /// Whether a connection that failed with `error` is worth trying again. If it was refused at an
    /// address that has never answered, the URL is more likely wrong than the host restarting.
    pub fn may_come_back(&self, error: &anyhow::Error) -> bool {
        self.has_answered.load(Relaxed) || is_unreachable(error)
    }

    /// Completes once the host's kernel answers no more. TCP sends no keepalive probes while a request
    /// is unacknowledged, and its own timeout for that would also end an upload that a guest is slow
    /// to read. So the probes are new connections, and a refusal is an answer too.
    ///
    /// The kernel answers for a stopped process too, so a read has the host itself probed. Any other
    /// call waits, since the host would carry it out on continuing, after its user had gone on.
    pub async fn vanished(&self, is_read: bool) {
        let probed_at = || self.probed_at.lock().expect("nothing panics with it");
        let probe = || async {
            if is_read {
                let request = self.request(&Method::GET, "/healthz").body(Body::default())?;
                self.http.request(request).await?;
            } else if probed_at().is_none_or(|at| at.elapsed() >= PROBE_AFTER) {
                TcpStream::connect(self.address).await?;
                *probed_at() = Some(Instant::now());
            }
            anyhow::Ok(())
        };
        let mut missed_probes = 0;
        while missed_probes < MAX_MISSED_PROBES {
            if missed_probes == 0 {
                sleep(PROBE_AFTER).await;
            }
            missed_probes = match timeout(CONNECT_TIMEOUT, probe()).await {
                Ok(Err(error)) if is_unreachable(&error) => {
                    // Such an error comes at once, and the way may soon be back.
                    sleep(PROBE_INTERVAL).await;
                    missed_probes + 1
                }
                Ok(_) => 0,
                Err(_) => missed_probes + 1,
            };
        }
    }
}

/// Makes connections that end in a reset. After an orderly close the kernel would go on sending a
/// request that was given up, which could then take effect after its user had looked and gone on.
#[derive(Clone)]
struct Connector(HttpConnector);

impl Service<Uri> for Connector {
    type Response = TokioIo<TcpStream>;
    type Error = Box<dyn std::error::Error + Send + Sync>;
    type Future = BoxFuture<'static, Result<Self::Response, Self::Error>>;

    fn poll_ready(&mut self, context: &mut task::Context<'_>) -> Poll<Result<(), Self::Error>> {
        self.0.poll_ready(context).map_err(Into::into)
    }

    fn call(&mut self, uri: Uri) -> Self::Future {
        let connecting = self.0.call(uri);
        Box::pin(async move {
            let stream = connecting.await?;
            stream.inner().set_zero_linger()?;
            Ok(stream)
        })
    }
}

/// Whether [`Entrance::send`] failed before any of the request had left.
pub fn is_unsent(error: &anyhow::Error) -> bool {
    error.downcast_ref().is_some_and(legacy::Error::is_connect)
}

/// Whether it failed because the host, or the way to it, is down for now.
fn is_unreachable(error: &anyhow::Error) -> bool {
    error.chain().filter_map(|cause| cause.downcast_ref()).any(|it| is_silence(it) || is_drop(it))
}

/// A balancer that has no host accepts a connection, and then ends it without a word.
fn is_drop(error: &io::Error) -> bool {
    use ErrorKind::{BrokenPipe, ConnectionAborted, ConnectionReset, UnexpectedEof};
    // A handshake's error is wrapped in another, whose `source` skips it.
    let wrapped = error.get_ref().and_then(|inner| inner.downcast_ref());
    matches!(error.kind(), UnexpectedEof | ConnectionReset | ConnectionAborted | BrokenPipe)
        || wrapped.is_some_and(is_drop)
}

fn is_silence(error: &io::Error) -> bool {
    use ErrorKind::{HostUnreachable, NetworkUnreachable, TimedOut};
    matches!(error.kind(), TimedOut | HostUnreachable | NetworkUnreachable)
}

fn authorities(file: &Path) -> anyhow::Result<RootCertStore> {
    let mut roots = RootCertStore::empty();
    for certificate in CertificateDer::pem_slice_iter(&roost_types::pem_text(&std::fs::read(file)?))
    {
        roots.add(certificate?)?;
    }
    ensure!(!roots.is_empty(), "it holds no PEM certificate");
    Ok(roots)
}
