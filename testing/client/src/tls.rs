//! The client's side of HTTPS.

use std::path::Path;
use std::sync::Arc;

use anyhow::Context;
use hyper_rustls::ConfigBuilderExt;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, ServerName};
use rustls::{ClientConfig, RootCertStore};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio_rustls::TlsConnector;
use tokio_rustls::client::TlsStream;

/// The name that a client expects in a host's certificate, and the authorities that it trusts.
#[derive(Clone, Debug)]
pub struct Tls {
    /// What the host's certificate must be good for.
    pub name: ServerName<'static>,
    /// The authorities that are trusted, and the protocols that are offered.
    pub config: Arc<ClientConfig>,
}

impl Tls {
    /// Expects `name`, and trusts the `authorities` in a PEM file, or else those of the system.
    pub fn new(name: &str, authorities: Option<&Path>) -> anyhow::Result<Self> {
        #[allow(deprecated, reason = "it lacks only post-quantum key exchange")]
        let provider = rustls::crypto::ring::default_provider();
        let builder = ClientConfig::builder_with_provider(provider.into())
            .with_safe_default_protocol_versions()?;
        let builder = match authorities {
            None => builder.with_native_roots().context("this system trusts no authority")?,
            Some(file) => builder.with_root_certificates(
                read(file).with_context(|| format!("cannot trust {}", file.display()))?,
            ),
        };
        Ok(Self { name: name.to_owned().try_into()?, config: builder.with_no_client_auth().into() })
    }

    /// Makes the TLS handshake on `stream`.
    pub async fn connect<S: AsyncRead + AsyncWrite + Unpin>(
        &self,
        stream: S,
    ) -> std::io::Result<TlsStream<S>> {
        TlsConnector::from(self.config.clone()).connect(self.name.clone(), stream).await
    }
}

fn read(file: &Path) -> anyhow::Result<RootCertStore> {
    let mut roots = RootCertStore::empty();
    for certificate in CertificateDer::pem_file_iter(file)? {
        roots.add(certificate?)?;
    }
    anyhow::ensure!(!roots.is_empty(), "it holds no PEM certificate");
    Ok(roots)
}
