//! Checks that a registry has sent what it was asked for.

use anyhow::{Context, bail, ensure};
use oci_spec::image::{Digest, DigestAlgorithm};
use ring::digest::{SHA256, SHA384, SHA512};

/// The digest of `bytes`, as registries make it.
pub fn of(bytes: &[u8]) -> String {
    format!("sha256:{}", hex::encode(ring::digest::digest(&SHA256, bytes)))
}

/// Compares the bytes that it is given with a digest.
pub struct Check {
    expected: Digest,
    hasher: ring::digest::Context,
}

impl Check {
    /// A digest that this accepts is safe in a URL.
    pub fn against(digest: &str) -> anyhow::Result<Self> {
        let expected: Digest = digest.parse().ok().context("a digest is malformed")?;
        let algorithm = match expected.algorithm() {
            DigestAlgorithm::Sha256 => &SHA256,
            DigestAlgorithm::Sha384 => &SHA384,
            DigestAlgorithm::Sha512 => &SHA512,
            _ => bail!("a digest is of an unknown kind"),
        };
        Ok(Self { expected, hasher: ring::digest::Context::new(algorithm) })
    }

    pub fn update(&mut self, bytes: &[u8]) {
        self.hasher.update(bytes);
    }

    pub fn finish(self) -> anyhow::Result<()> {
        let (expected, found) = (self.expected.digest(), hex::encode(self.hasher.finish()));
        ensure!(found == expected, "Invalid digest: expected {expected}, and got {found}");
        Ok(())
    }
}
