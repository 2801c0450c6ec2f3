//! HTTPS for clients, with a certificate that is renewed by replacing its files.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, ensure};
use parking_lot::RwLock;
use roost_types::{Env, pem_text};
use rustls::ServerConfig;
use rustls::crypto::CryptoProvider;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use rustls::server::{ClientHello, ResolvesServerCert};
use rustls::sign::CertifiedKey;
use tokio_rustls::TlsAcceptor;

use crate::tuning::CERTIFICATE_RELOAD_INTERVAL;

/// The certificate that new connections are shown.
#[derive(Debug)]
struct Certificate {
    chain_file: PathBuf,
    key_file: PathBuf,
    current: RwLock<Arc<CertifiedKey>>,
}

/// Accepts connections with the certificate in these files, as they change from now on.
pub fn acceptor(env: &Env, chain_file: PathBuf, key_file: PathBuf) -> anyhow::Result<TlsAcceptor> {
    let current = RwLock::new(read(&chain_file, &key_file)?);
    let certificate = Arc::new(Certificate { chain_file, key_file, current });
    env.spawn(keep_current(env.clone(), certificate.clone()));
    let mut config = ServerConfig::builder_with_provider(provider().into())
        .with_safe_default_protocol_versions()?
        .with_no_client_auth()
        .with_cert_resolver(certificate);
    config.alpn_protocols = ["h2", "http/1.1", "http/1.0"].map(Vec::from).into();
    Ok(Arc::new(config).into())
}

#[allow(deprecated, reason = "it lacks only post-quantum key exchange, and is easier to build")]
fn provider() -> CryptoProvider {
    rustls::crypto::ring::default_provider()
}

fn read(chain_file: &Path, key_file: &Path) -> anyhow::Result<Arc<CertifiedKey>> {
    let (chain_name, key_name) = (chain_file.display(), key_file.display());
    let chain = std::fs::read(chain_file).map_err(Into::into).and_then(|pem| parse_chain(&pem));
    let chain = chain.with_context(|| format!("cannot read {chain_name} (--tls-cert)"))?;
    ensure!(!chain.is_empty(), "{chain_name} (--tls-cert) holds no PEM certificate");
    let pem =
        std::fs::read(key_file).with_context(|| format!("cannot read {key_name} (--tls-key)"))?;
    // The parser's own complaint would quote the key.
    let key = PrivateKeyDer::from_pem_slice(&pem_text(&pem)).ok();
    let key = key.with_context(|| format!("{key_name} (--tls-key) holds no PEM private key"))?;
    let certified = CertifiedKey::from_der(chain, key, &provider());
    Ok(certified.with_context(|| format!("{key_name} is not the key of {chain_name}"))?.into())
}

fn parse_chain(pem: &[u8]) -> anyhow::Result<Vec<CertificateDer<'static>>> {
    let pem = &pem_text(pem);
    // The parser takes the first few bytes of a `BEGIN` line for a comment.
    let last = pem.trim_ascii_end().rsplit(|byte| *byte == b'\n').next().unwrap_or_default();
    ensure!(last.is_empty() || !b"-----BEGIN ".starts_with(last), "it is cut short");
    Ok(CertificateDer::pem_slice_iter(pem).collect::<Result<_, _>>()?)
}

/// Reloads the certificate. The two files cannot be replaced atomically, so a pair that does not
/// match is ignored.
async fn keep_current(env: Env, certificate: Arc<Certificate>) {
    let is_unusable = metrics::gauge!("roost_tls_files_unusable");
    let mut has_warned = false;
    loop {
        env.sleep(CERTIFICATE_RELOAD_INTERVAL).await;
        let files = certificate.clone();
        let found = env.offload(move || read(&files.chain_file, &files.key_file)).await;
        is_unusable.set(u8::from(found.is_err()));
        let was_unusable = std::mem::replace(&mut has_warned, found.is_err());
        match found {
            Ok(found) if found.cert != certificate.current.read().cert => {
                tracing::info!("serving a new certificate");
                *certificate.current.write() = found;
            }
            Err(error) if !was_unusable => tracing::warn!("keeping the old certificate: {error:#}"),
            _ => {}
        }
    }
}

impl ResolvesServerCert for Certificate {
    fn resolve(&self, _: ClientHello<'_>) -> Option<Arc<CertifiedKey>> {
        Some(self.current.read().clone())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_certificate_is_lost_to_a_byte_order_mark_or_an_indent() {
        let one = "-----BEGIN CERTIFICATE-----\nAAAA\n-----END CERTIFICATE-----\n";
        for other in [format!("\u{feff}{one}"), format!("  {}", one.replace('\n', " \r\n  "))] {
            assert_eq!(parse_chain([one, &other].concat().as_bytes()).unwrap().len(), 2);
        }
    }

    #[test]
    fn a_chain_that_is_cut_anywhere_in_its_second_certificate_is_refused() {
        let one = "-----BEGIN CERTIFICATE-----\nAAAA\n-----END CERTIFICATE-----\n";
        let two = one.repeat(2);
        for end in one.len() + 1..two.len() - 1 {
            assert!(parse_chain(&two.as_bytes()[..end]).is_err(), "{}", &two[..end]);
        }
        assert_eq!(parse_chain((two + "a comment\n\n").as_bytes()).unwrap().len(), 2);
    }
}
