//! The `probe` guest's arithmetic. Its pages describe themselves: `mix` can be undone, so the first
//! word of a page gives away the seed that wrote it, and the other 511 prove that it is whole.

use serde::{Deserialize, Serialize};

/// The size of a page.
pub const PAGE_BYTES: usize = 4096;
const WORDS: u64 = 512;
const STRIDE: u64 = 0x9E37_79B9_7F4A_7C15;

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
        let (found, rest) = bytes.as_chunks::<8>();
        if found.len() as u64 != WORDS || !rest.is_empty() {
            return Self::Garbage;
        }
        if bytes.iter().all(|byte| *byte == 0) {
            return Self::Zero;
        }
        let seed = unmix(unmix(u64::from_le_bytes(found[0])).wrapping_sub(offset(page, 0)));
        let whole = words(seed, page).eq(found.iter().map(|word| u64::from_le_bytes(*word)));
        if whole { Self::Seed(seed) } else { Self::Garbage }
    }
}

fn mix(z: u64) -> u64 {
    let z = (z ^ z >> 30).wrapping_mul(0xBF58_476D_1CE4_E5B9);
    let z = (z ^ z >> 27).wrapping_mul(0x94D0_49BB_1331_11EB);
    z ^ z >> 31
}

/// The constants are the inverses of `mix`'s, modulo 2^64.
fn unmix(z: u64) -> u64 {
    let z = (z ^ z >> 31 ^ z >> 62).wrapping_mul(0x3196_42B2_D24D_8EC3);
    let z = (z ^ z >> 27 ^ z >> 54).wrapping_mul(0x96DE_1B17_3F11_9089);
    z ^ z >> 30 ^ z >> 60
}

fn offset(page: u64, word: u64) -> u64 {
    page.wrapping_mul(WORDS).wrapping_add(word + 1).wrapping_mul(STRIDE)
}

fn words(seed: u64, page: u64) -> impl Iterator<Item = u64> {
    let base = mix(seed);
    (0..WORDS).map(move |word| mix(base.wrapping_add(offset(page, word))))
}

/// The sum of the words of `page` when written with `seed`.
pub fn page_sum(seed: u64, page: u64) -> u64 {
    words(seed, page).fold(0, u64::wrapping_add)
}

/// The digest of reading pages that have these sums, in order.
pub fn digest(sums: impl IntoIterator<Item = u64>) -> String {
    let digest = sums.into_iter().fold(0, |d: u64, sum| mix(d.wrapping_add(1).wrapping_add(sum)));
    format!("{digest:016x}")
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn a_page_names_its_seed_unless_damaged(seed: u64, page in 0..1u64 << 20, at in 0..PAGE_BYTES) {
            let mut bytes: Vec<u8> = words(seed, page).flat_map(u64::to_le_bytes).collect();
            prop_assert_eq!(Content::of(page, &bytes), Content::Seed(seed));
            prop_assert_eq!(Content::of(page, &bytes[..at]), Content::Garbage);
            prop_assert_ne!(Content::of(page + 1, &bytes), Content::Seed(seed));
            bytes[at] ^= 1;
            prop_assert_eq!(Content::of(page, &bytes), Content::Garbage);
        }
    }
}
