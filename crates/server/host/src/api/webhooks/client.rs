//! Posts to webhooks, and only to addresses that a guest could reach. It follows no redirect.

use std::net::SocketAddr;
use std::sync::{Arc, LazyLock, OnceLock};
use std::task::{Context, Poll};

use anyhow::ensure;
use futures::future::BoxFuture;
use http::{Request, Uri};
use http_body_util::{BodyExt, Limited};
use hyper_rustls::{ConfigBuilderExt, HttpsConnector};
use hyper_util::client::legacy::Client;
use hyper_util::rt::{TokioExecutor, TokioIo, TokioTimer};
use roost_qemu::Policy;
use rustls::{ClientConfig, RootCertStore};
use tokio::io;
use tokio::net::TcpStream;
use tokio::runtime::{Builder, Runtime};
use tokio_util::task::AbortOnDropHandle;

use crate::tuning::{WEBHOOK_ANSWER_BYTES, WEBHOOK_CONNECT_TIMEOUT, WEBHOOK_IDLE_TIMEOUT};

/// A look-up blocks a thread for as long as a tenant's name server likes, and the host's own runtime has
/// few. This also keeps handshakes away from requests.
static RUNTIME: LazyLock<Runtime> = LazyLock::new(|| {
    let mut builder = Builder::new_multi_thread();
    builder.worker_threads(1).thread_name("roost-webhooks");
    roost_driver::build_runtime(&mut builder).expect("threads can be started")
});

pub struct WebhookClient {
    pub policy: Arc<Policy>,
    http: OnceLock<Client<HttpsConnector<CheckedConnector>, String>>,
}

/// The host and the port that a URL names, unless it has a login or is malformed.
pub fn server_of(uri: &Uri) -> Option<(&str, u16)> {
    let (authority, usual) =
        (uri.authority()?, if uri.scheme_str()? == "https" { 443 } else { 80 });
    let port = match authority.as_str().strip_prefix(authority.host())? {
        "" => usual,
        rest => rest.strip_prefix(':')?.parse().ok()?,
    };
    Some((authority.host().trim_matches(['[', ']']), port))
        .filter(|it| !it.0.is_empty() && port > 0)
}

pub async fn allows(policy: &Policy, address: SocketAddr) -> bool {
    matches!(address, SocketAddr::V4(to) if policy.allows(to).await)
}

pub fn refusal(host: &str) -> String {
    format!(
        "{host} has no address that guests may reach: a public one of IPv4, or one in the hosts' --outbound-allow"
    )
}

impl WebhookClient {
    pub fn new(policy: Arc<Policy>) -> Self {
        // Later the host may be at its limit of tasks.
        LazyLock::force(&RUNTIME);
        Self { policy, http: OnceLock::new() }
    }

    /// Succeeds if `request` is answered with a 2xx.
    pub async fn send(self: &Arc<Self>, request: Request<String>) -> anyhow::Result<()> {
        let client = self.clone();
        let exchange = async move {
            let (head, body) =
                client.http.get_or_init(|| client.build()).request(request).await?.into_parts();
            // The body is read only so that its connection can be used again.
            let body = Limited::new(body, WEBHOOK_ANSWER_BYTES).collect();
            let _ = tokio::time::timeout(WEBHOOK_CONNECT_TIMEOUT, body).await;
            ensure!(head.status.is_success(), "it answered {}", head.status);
            Ok(())
        };
        AbortOnDropHandle::new(RUNTIME.spawn(exchange)).await?
    }

    fn build(&self) -> Client<HttpsConnector<CheckedConnector>, String> {
        #[allow(deprecated, reason = "it lacks only post-quantum key exchange")]
        let provider = rustls::crypto::ring::default_provider();
        let tls = ClientConfig::builder_with_provider(provider.into())
            .with_safe_default_protocol_versions();
        let tls = tls.expect("the provider has them");
        let tls = tls
            .clone()
            .with_native_roots()
            .unwrap_or_else(|_| tls.with_root_certificates(RootCertStore::empty()));
        let connector = HttpsConnector::from((
            CheckedConnector(self.policy.clone()),
            tls.with_no_client_auth(),
        ));
        Client::builder(TokioExecutor::new())
            .pool_timer(TokioTimer::new())
            .pool_idle_timeout(WEBHOOK_IDLE_TIMEOUT)
            .build(connector)
    }
}

/// Connects to the very address that it has checked, whatever the name stands for by then.
#[derive(Clone)]
struct CheckedConnector(Arc<Policy>);

impl tower_service::Service<Uri> for CheckedConnector {
    type Response = TokioIo<TcpStream>;
    type Error = io::Error;
    type Future = BoxFuture<'static, io::Result<Self::Response>>;

    fn poll_ready(&mut self, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn call(&mut self, uri: Uri) -> Self::Future {
        let policy = self.0.clone();
        Box::pin(async move {
            let server = server_of(&uri).ok_or(io::ErrorKind::InvalidInput)?;
            let mut failure = io::Error::other(refusal(server.0));
            for address in tokio::net::lookup_host(server).await? {
                if allows(&policy, address).await {
                    let connected =
                        tokio::time::timeout(WEBHOOK_CONNECT_TIMEOUT, TcpStream::connect(address));
                    match connected.await.unwrap_or_else(|late| Err(late.into())) {
                        Ok(stream) => {
                            return stream.set_nodelay(true).map(|()| TokioIo::new(stream));
                        }
                        Err(error) => failure = error,
                    }
                }
            }
            Err(failure)
        })
    }
}
