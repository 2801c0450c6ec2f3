//! The probe's arithmetic: what a seed writes, and the digest of what was read.

use roost_types::PAGE_BYTES;

const WORDS_PER_PAGE: u64 = PAGE_BYTES as u64 / 8;

fn mix(z: u64) -> u64 {
    let z = (z ^ z >> 30).wrapping_mul(0xBF58_476D_1CE4_E5B9);
    let z = (z ^ z >> 27).wrapping_mul(0x94D0_49BB_1331_11EB);
    z ^ z >> 31
}

/// Fills `pages`, of which the first has the number `first`, from a seed.
pub fn fill(pages: &mut [u8], first: u64, seed: u64) {
    let base = mix(seed);
    for (word, number) in pages.as_chunks_mut().0.iter_mut().zip(first * WORDS_PER_PAGE + 1..) {
        *word = mix(base.wrapping_add(number.wrapping_mul(0x9E37_79B9_7F4A_7C15))).to_le_bytes();
    }
}

/// The digest of the pages read so far.
#[derive(Clone, Copy, Default)]
pub struct Digest(pub u64);

impl Digest {
    /// Takes in whole pages.
    pub fn add(&mut self, pages: &[u8]) {
        for page in pages.as_chunks::<PAGE_BYTES>().0 {
            let words = page.as_chunks().0.iter().map(|word| u64::from_le_bytes(*word));
            self.0 = mix(words.fold(self.0.wrapping_add(1), u64::wrapping_add));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The figures come from a separate implementation of the published formulas.
    #[test]
    fn pages_and_digests_follow_the_published_formulas() {
        let mut pages = vec![0; 2 * PAGE_BYTES];
        fill(&mut pages, 100, 42);
        assert_eq!(pages[..8], 0x38EF_3349_C12D_6895_u64.to_le_bytes());
        let mut digest = Digest::default();
        digest.add(&pages);
        digest.add(&[0; PAGE_BYTES]);
        assert_eq!(digest.0, 0xA8AB_59F8_9CED_6BF6);
    }
}
