//! A probe's pages describe themselves. Its `mix` can be undone, so the first word of a page gives
//! away the seed that wrote it, and the other 511 prove that it is whole.

use roost_client::probe::{GOLDEN, PAGE_BYTES, PAGE_WORDS, page_bytes};
use serde::{Deserialize, Serialize};

/// What a page was found to hold.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Content {
    /// Never written.
    Zero,
    /// Exactly what a write with this seed leaves.
    Seed(u64),
    /// Torn, misplaced or corrupt.
    Garbage,
}

impl Content {
    /// Works out what `bytes`, read from page number `page`, are.
    pub fn of(page: u64, bytes: &[u8]) -> Self {
        let Some(first) = bytes.first_chunk() else { return Self::Garbage };
        let offset = page.wrapping_mul(PAGE_WORDS).wrapping_add(1).wrapping_mul(GOLDEN);
        let seed = unmix(unmix(u64::from_le_bytes(*first)).wrapping_sub(offset));
        if bytes == [0; PAGE_BYTES] {
            Self::Zero
        } else if bytes == page_bytes(seed, page) {
            Self::Seed(seed)
        } else {
            Self::Garbage
        }
    }
}

/// The constants are the inverses of `mix`'s, modulo 2^64.
fn unmix(z: u64) -> u64 {
    let z = (z ^ z >> 31 ^ z >> 62).wrapping_mul(0x3196_42B2_D24D_8EC3);
    let z = (z ^ z >> 27 ^ z >> 54).wrapping_mul(0x96DE_1B17_3F11_9089);
    z ^ z >> 30 ^ z >> 60
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn a_page_names_its_seed_unless_damaged(seed: u64, page in 0..1u64 << 20, at in 0..PAGE_BYTES) {
            let mut bytes = page_bytes(seed, page);
            prop_assert_eq!(Content::of(page, &bytes), Content::Seed(seed));
            prop_assert_eq!(Content::of(page, &bytes[..at]), Content::Garbage);
            prop_assert_ne!(Content::of(page + 1, &bytes), Content::Seed(seed));
            bytes[at] ^= 1;
            prop_assert_eq!(Content::of(page, &bytes), Content::Garbage);
        }
    }
}
