//! The secret of a token whose create may be repeated.
//!
//! A repeat must get the same text, and no text is stored. So the secret is derived from the caller's own
//! token and its request, which the bucket lacks, and from a salt, which only the bucket has.

use roost_types::Name;

/// A create of a token that came with an `Idempotency-Key`.
pub struct TokenRequest([u8; 32]);

impl TokenRequest {
    /// The request that the holder of `bearer` has made. `asked` has its key and all that it asks for.
    pub fn new(bearer: &[u8], asked: &serde_json::Value) -> Self {
        let key = blake3::derive_key("roost token requests v1", bearer);
        Self(blake3::keyed_hash(&key, asked.to_string().as_bytes()).into())
    }

    /// What the bucket knows it by.
    pub fn name(&self) -> Name {
        super::id_of(&self.0)
    }

    /// The secret of the token that it gets with `salt`.
    pub fn secret(&self, salt: u128) -> [u8; 16] {
        let hash = blake3::keyed_hash(&self.0, &salt.to_le_bytes());
        *hash.as_bytes().first_chunk().expect("a hash is longer")
    }
}
