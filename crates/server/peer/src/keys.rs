//! The cluster key, and the TLS identity and datagram key that follow from it.

use std::num::NonZero;
use std::sync::Arc;

use ::ring::pbkdf2;
use parking_lot::Mutex;
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::client::{AlwaysResolvesClientRawPublicKeys, Resumption};
use rustls::crypto::{CryptoProvider, ring, verify_tls13_signature_with_raw_key};
use rustls::pki_types::{CertificateDer, ServerName, SubjectPublicKeyInfoDer, UnixTime};
use rustls::server::AlwaysResolvesServerRawPublicKeys;
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::sign::CertifiedKey;
use rustls::{
    CertificateError, ClientConfig, DigitallySignedStruct, DistinguishedName, Error, ServerConfig,
    SignatureScheme,
};

const MIN_KEY_CHARS: usize = 32;
/// Whoever can read the bucket sees the fingerprints, and each guess at a key costs them this much.
const FINGERPRINT_ROUNDS: NonZero<u32> = NonZero::new(100_000).expect("it is not zero");

/// What PKCS #8 puts before the seed of an Ed25519 key (RFC 8410, section 7).
const ED25519_PKCS8_PREFIX: &[u8] =
    b"\x30\x2e\x02\x01\x00\x30\x05\x06\x03\x2b\x65\x70\x04\x22\x04\x20";

/// A cluster key is too short to be trusted.
#[derive(Debug, thiserror::Error)]
#[error("a cluster key needs {MIN_KEY_CHARS} characters or more; try `openssl rand -hex 32`")]
pub struct KeyError;

/// The key that this host sends with, and all that it accepts.
///
/// To rotate, make three passes over the fleet: accept the new key, send with it, drop the old one.
pub struct Keys {
    /// One for each key. The first of these, and of `identities`, is the one to send with.
    pub(crate) datagram_secrets: Vec<[u8; 32]>,
    identities: Vec<Arc<CertifiedKey>>,
    /// The fleet that was last asked about, and its fingerprints, which are slow to compute.
    fingerprints: Mutex<Option<(String, Vec<String>)>>,
}

impl Keys {
    /// Sends with `current`, and accepts that and each of `also`.
    pub fn new(current: &str, also: &[&str]) -> Result<Self, KeyError> {
        let keys = [&[current], also].concat();
        if keys.iter().any(|key| key.chars().count() < MIN_KEY_CHARS) {
            return Err(KeyError);
        }
        Ok(Self::derive(&keys))
    }

    fn derive(keys: &[impl AsRef<[u8]>]) -> Self {
        let keys = keys.iter().map(AsRef::as_ref);
        let secret = |key| blake3::derive_key("roost peer datagrams v1", key);
        Self {
            datagram_secrets: keys.clone().map(secret).collect(),
            identities: keys.map(identity).collect(),
            fingerprints: Mutex::default(),
        }
    }

    /// The keys that the hosts of one fleet use, which no other fleet accepts even if it has the
    /// same cluster key. The prefix counts too, because a copy of a fleet has its identity.
    pub fn for_fleet(&self, fleet_id: &str, prefix: &str) -> Self {
        let fleet = format!("fleet {fleet_id} at {prefix}");
        let within = |secret| *blake3::keyed_hash(secret, fleet.as_bytes()).as_bytes();
        Self::derive(&self.datagram_secrets.iter().map(within).collect::<Vec<_>>())
    }

    /// What the fleet record shows of each key: PBKDF2, salted with the fleet's identity.
    pub fn fingerprints(&self, fleet_id: &str) -> Vec<String> {
        let fingerprint = |secret: &[u8; 32]| {
            let (mut out, salt) = ([0; 8], fleet_id.as_bytes());
            pbkdf2::derive(pbkdf2::PBKDF2_HMAC_SHA256, FINGERPRINT_ROUNDS, salt, secret, &mut out);
            format!("{:016x}", u64::from_be_bytes(out))
        };
        let compute = || (fleet_id.into(), self.datagram_secrets.iter().map(fingerprint).collect());
        let mut last = self.fingerprints.lock();
        last.take_if(|(id, _)| id != fleet_id);
        last.get_or_insert_with(compute).1.clone()
    }

    pub(crate) fn client_config(&self) -> Arc<ClientConfig> {
        let identity = AlwaysResolvesClientRawPublicKeys::new(self.identities[0].clone());
        let mut config = ClientConfig::builder_with_provider(provider())
            .with_protocol_versions(&[&rustls::version::TLS13])
            .expect("ring speaks TLS 1.3")
            .dangerous()
            .with_custom_certificate_verifier(self.verifier())
            .with_client_cert_resolver(Arc::new(identity));
        config.resumption = Resumption::disabled();
        Arc::new(config)
    }

    pub(crate) fn server_config(&self) -> Arc<ServerConfig> {
        let identity = AlwaysResolvesServerRawPublicKeys::new(self.identities[0].clone());
        let mut config = ServerConfig::builder_with_provider(provider())
            .with_protocol_versions(&[&rustls::version::TLS13])
            .expect("ring speaks TLS 1.3")
            .with_client_cert_verifier(self.verifier())
            .with_cert_resolver(Arc::new(identity));
        config.send_tls13_tickets = 0;
        Arc::new(config)
    }

    fn verifier(&self) -> Arc<SameFleet> {
        let public_keys = self.identities.iter().flat_map(|key| key.cert.clone()).collect();
        Arc::new(SameFleet { public_keys, provider: provider() })
    }
}

// Deprecated for its lack of post-quantum key exchange; it needs no build tool but a C compiler.
#[allow(deprecated)]
fn provider() -> Arc<CryptoProvider> {
    // The default would choose P-384, which makes a handshake several times dearer.
    Arc::new(CryptoProvider { kx_groups: vec![ring::kx_group::X25519], ..ring::default_provider() })
}

/// Every host derives the same key pair, and shows its public half bare (RFC 7250). A certificate
/// would add only dates, and so a need for wall clocks.
fn identity(cluster_key: &[u8]) -> Arc<CertifiedKey> {
    let seed = blake3::derive_key("roost peer identity v1", cluster_key);
    let pkcs8 = [ED25519_PKCS8_PREFIX, &seed].concat();
    let key = ring::sign::any_eddsa_type(&pkcs8.into()).expect("any 32 bytes are a seed");
    let public = key.public_key().expect("an Ed25519 key has a public half").to_vec();
    Arc::new(CertifiedKey::new(vec![public.into()], key))
}

/// Accepts a peer that proves that it holds one of the derived key pairs.
#[derive(Debug)]
struct SameFleet {
    public_keys: Vec<CertificateDer<'static>>,
    provider: Arc<CryptoProvider>,
}

impl SameFleet {
    fn recognise(&self, shown: &CertificateDer<'_>) -> Result<(), Error> {
        let known = self.public_keys.iter().any(|key| key == shown);
        known.then_some(()).ok_or(CertificateError::UnknownIssuer.into())
    }
}

/// The two verifier traits ask for the same methods under the same names.
macro_rules! signature_methods {
    () => {
        fn verify_tls12_signature(
            &self,
            _: &[u8],
            _: &CertificateDer<'_>,
            _: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            Err(rustls::PeerIncompatible::Tls12NotOffered.into())
        }

        fn verify_tls13_signature(
            &self,
            message: &[u8],
            key: &CertificateDer<'_>,
            signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            let key = SubjectPublicKeyInfoDer::from(key.as_ref());
            let algorithms = &self.provider.signature_verification_algorithms;
            verify_tls13_signature_with_raw_key(message, &key, signature, algorithms)
        }

        fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
            vec![SignatureScheme::ED25519]
        }

        fn requires_raw_public_keys(&self) -> bool {
            true
        }
    };
}

impl ServerCertVerifier for SameFleet {
    fn verify_server_cert(
        &self,
        shown: &CertificateDer<'_>,
        _: &[CertificateDer<'_>],
        _: &ServerName<'_>,
        _: &[u8],
        _: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        self.recognise(shown).map(|()| ServerCertVerified::assertion())
    }

    signature_methods!();
}

impl ClientCertVerifier for SameFleet {
    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &[]
    }

    fn verify_client_cert(
        &self,
        shown: &CertificateDer<'_>,
        _: &[CertificateDer<'_>],
        _: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        self.recognise(shown).map(|()| ClientCertVerified::assertion())
    }

    signature_methods!();
}
