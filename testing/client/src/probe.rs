//! The `probe` guest's requests, answers and arithmetic, worked out apart from the guest's own
//! code.

use serde::{Deserialize, Serialize};

/// The size of a page in every space.
pub const PAGE_BYTES: usize = 4096;
/// Memory pages below this one are the guest's own.
pub const FIRST_FREE_PAGE: u64 = 16;
/// Seeds stay below this, so that JSON carries them exactly in any language.
pub const SEED_LIMIT: u64 = 1 << 53;
/// The 64-bit words in a page.
pub const PAGE_WORDS: u64 = 512;
/// What is added to the input of [`mix`] from one word to the next.
pub const GOLDEN: u64 = 0x9E37_79B9_7F4A_7C15;

/// One of a machine's three rows of pages.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Space {
    /// The memory image.
    Memory,
    /// The root disk.
    Disk,
    /// The attached volume.
    Volume,
}

impl Space {
    /// Its name in paths and JSON.
    pub fn as_str(self) -> &'static str {
        match self {
            Self::Memory => "memory",
            Self::Disk => "disk",
            Self::Volume => "volume",
        }
    }
}

/// Consecutive pages to read.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Read {
    /// Where they are.
    pub space: Space,
    /// The first of them.
    pub page: u64,
    /// How many.
    pub count: u64,
}

/// Consecutive pages to fill from a seed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Write {
    /// Where they are.
    pub space: Space,
    /// The first of them.
    pub page: u64,
    /// How many.
    pub count: u64,
    /// Below [`SEED_LIMIT`].
    pub seed: u64,
}

/// The body of `POST /work`: reads in order, then writes.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Work {
    /// What goes into the digest.
    pub read: Vec<Read>,
    /// What is written afterwards.
    pub write: Vec<Write>,
}

/// The answer to `GET /`, `POST /count` and `POST /work`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Status {
    /// The machine's own name.
    pub name: String,
    /// Made at boot and kept in memory.
    pub boot_id: String,
    /// Counts `/count` and `/work` since boot.
    pub counter: u64,
    /// The guest's process, as its host sees it.
    pub pid: u32,
    /// Of the pages read; only from `/work`.
    #[serde(default)]
    pub digest: Option<String>,
}

/// The scrambler under both page contents and digests.
pub fn mix(z: u64) -> u64 {
    let z = (z ^ (z >> 30)).wrapping_mul(0xBF58_476D_1CE4_E5B9);
    let z = (z ^ (z >> 27)).wrapping_mul(0x94D0_49BB_1331_11EB);
    z ^ (z >> 31)
}

fn words(seed: u64, page: u64) -> impl Iterator<Item = u64> {
    let before = mix(seed).wrapping_add(page.wrapping_mul(PAGE_WORDS).wrapping_mul(GOLDEN));
    (1..=PAGE_WORDS).map(move |i| mix(before.wrapping_add(i.wrapping_mul(GOLDEN))))
}

/// What `page` holds once it is written with `seed`.
pub fn page_bytes(seed: u64, page: u64) -> Vec<u8> {
    words(seed, page).flat_map(u64::to_le_bytes).collect()
}

/// The sum of the words of [`page_bytes`]. It is all that a digest needs, so remember this and
/// not the page. A page never written sums to 0.
pub fn page_sum(seed: u64, page: u64) -> u64 {
    words(seed, page).fold(0, u64::wrapping_add)
}

/// The digest of pages with these sums, read in this order.
pub fn digest(sums: impl IntoIterator<Item = u64>) -> u64 {
    sums.into_iter().fold(0, |digest: u64, sum| mix(digest.wrapping_add(1).wrapping_add(sum)))
}

/// [`digest`] as the guest prints it.
pub fn digest_hex(sums: impl IntoIterator<Item = u64>) -> String {
    format!("{:016x}", digest(sums))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn sum_of_bytes(page: &[u8]) -> u64 {
        let words = page.as_chunks::<8>().0.iter().map(|word| u64::from_le_bytes(*word));
        words.fold(0, u64::wrapping_add)
    }

    /// The expected values come from the published formulas, evaluated in Python.
    #[test]
    fn agrees_with_the_published_formulas() {
        assert_eq!(page_sum(7, 20), 0x2f9828acffd35069);
        assert_eq!(sum_of_bytes(&page_bytes(7, 20)), page_sum(7, 20));
        assert_eq!(digest_hex([page_sum(7, 20), 0, page_sum(7, 21)]), "68810c45a7983216");
    }
}
