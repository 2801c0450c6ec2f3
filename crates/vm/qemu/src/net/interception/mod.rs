//! Stands between a guest and an HTTPS server, to set the headers that the machine's rules give.
//!
//! The server's certificate is checked first, and the guest then gets the version of HTTP that the server
//! chose. Both ends here are pipes. [`relay`](super::relay) carries their bytes, under the machine's
//! lease and rules.
//!
//! But for those headers, each side is to see what the other sent, and how that ended. So the host is
//! neither an HTTP server nor a client here: it edits requests' heads as they go by.

mod flow;
mod frames;
mod http1;
mod http2;
mod request;
mod settings;

use std::io;
use std::sync::Arc;

use async_trait::async_trait;
use http::HeaderMap;
use roost_types::egress::{Domain, Egress};
use roost_types::{Error, Name};
use rustls::pki_types::{CertificateDer, ServerName};
use rustls::{ClientConfig, RootCertStore};
use tokio::io::DuplexStream;
use tokio_rustls::{LazyConfigAcceptor, TlsConnector, TlsStream};

use self::flow::{End, Flow, malformed};
use self::request::Field;
use super::authority::{Authority, provider};
use super::clearance::Clearance;

const HTTP_2: &[u8] = b"h2";
const HTTP_1: &[u8] = b"http/1.1";

/// What a host knows and its guests must not.
#[async_trait]
pub trait Secrets: Send + Sync {
    /// The authority that a guest with these rules is to trust.
    async fn authority(&self, rules: &Egress) -> Result<Arc<Authority>, Error>;

    /// Sets the `headers` that the rules of a machine of `project` give to a request for `host`.
    async fn set_headers(
        &self,
        project: Option<&Name>,
        rules: &Egress,
        host: &Domain,
        headers: &mut HeaderMap,
    ) -> Result<(), Error>;
}

/// The authorities that the host itself trusts.
pub struct Roots {
    pub certificates: Vec<CertificateDer<'static>>,
    store: Arc<RootCertStore>,
}

impl Roots {
    /// Those in `SSL_CERT_FILE`, or else the system's. This blocks.
    pub fn load() -> Self {
        let found = rustls_native_certs::load_native_certs();
        found
            .errors
            .iter()
            .for_each(|error| tracing::warn!(%error, "cannot read root certificates"));
        let (certificates, mut store) = (found.certs, RootCertStore::empty());
        store.add_parsable_certificates(certificates.clone());
        Self { certificates, store: store.into() }
    }

    async fn connect(
        &self,
        name: &str,
        protocols: Vec<Vec<u8>>,
        far: DuplexStream,
    ) -> anyhow::Result<TlsStream<DuplexStream>> {
        let config = ClientConfig::builder_with_provider(provider())
            .with_safe_default_protocol_versions()?;
        let mut config = config.with_root_certificates(self.store.clone()).with_no_client_auth();
        config.alpn_protocols = protocols;
        let name = ServerName::try_from(name.to_owned())?;
        Ok(TlsConnector::from(Arc::new(config)).connect(name, far).await?.into())
    }
}

/// One connection to `name`.
pub struct Interception {
    clearance: Arc<Clearance>,
    name: Domain,
}

impl Interception {
    pub fn new(clearance: Arc<Clearance>, name: Domain) -> Self {
        Self { clearance, name }
    }

    /// Carries both directions, and ends each pipe when its data ends. It need not return then. If it
    /// fails, both sides must be reset.
    pub async fn serve(self, guest: DuplexStream, far: DuplexStream) -> io::Result<()> {
        let (guest, far) = self.shake_hands(guest, far).await.map_err(io::Error::other)?;
        let is_http_2 = far.lock().get_ref().1.alpn_protocol() == Some(HTTP_2);
        let (out, back) = (Flow::new(&guest, &far), Flow::new(&far, &guest));
        let served = match is_http_2 {
            true => http2::serve(&self, out, back).await,
            false => http1::serve(&self, out, back).await,
        };
        served.map_err(|error| match error.kind() {
            io::ErrorKind::InvalidData => self.clearance.refuse(error),
            _ => error,
        })
    }

    async fn shake_hands(
        &self,
        guest: DuplexStream,
        far: DuplexStream,
    ) -> anyhow::Result<(End, End)> {
        let (outlet, name) = (&self.clearance.outlet, self.name.as_str());
        let hello = LazyConfigAcceptor::new(Default::default(), guest).await?;
        let is_offered = |it: &&[u8]| {
            hello.client_hello().alpn().is_some_and(|mut all| all.any(|one| one == *it))
        };
        let offered =
            Vec::from_iter([HTTP_2, HTTP_1].into_iter().filter(is_offered).map(Vec::from));
        let far = outlet.policy.roots().await.connect(name, offered, far).await;
        let far = far.map_err(|why| {
            self.clearance.refuse(format_args!("its host's TLS with that server failed: {why}"))
        })?;
        let rules = outlet.gate.rules().unwrap_or_default();
        let authority = outlet.policy.secrets().await.authority(&rules).await;
        let mut config = authority.map_err(|why| self.clearance.refuse(why))?.server_for(name)?;
        config.alpn_protocols.extend(far.get_ref().1.alpn_protocol().map(Vec::from));
        let guest = hello.into_stream(config.into()).await.map_err(|why| match why.kind() {
            io::ErrorKind::InvalidData => {
                self.clearance.refuse(format_args!("its TLS with its host failed: {why}"))
            }
            _ => why,
        })?;
        Ok((End::new(guest.into()), End::new(far)))
    }

    /// Gives its headers to a request that has passed [`request::check`].
    async fn set_headers(&self, fields: &mut Vec<Field>) -> Result<(), Error> {
        let given = request::to_map(fields)?;
        let set = self.clearance.set_headers(&self.name, &given).await?;
        request::apply(fields, &given, &set);
        Ok(())
    }
}

/// Some servers add a request's trailers to its headers.
fn check_trailers(fields: &[Field]) -> io::Result<()> {
    let are_fit = request::to_map(fields).is_ok_and(|it| !it.contains_key("host"));
    are_fit.then_some(()).ok_or_else(|| malformed("its request's trailers are malformed"))
}

#[cfg(test)]
mod tests;
