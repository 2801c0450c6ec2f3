//! Runs and sets of page numbers.

use std::collections::BTreeMap;
use std::ops::Range;

use serde::{Deserialize, Serialize};

const WORD_PAGES: u64 = u64::BITS as u64;
const BLOCK_WORDS: u64 = 8;

/// Neighbouring pages.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct PageRun {
    /// The first page's number.
    pub first: u64,
    /// How many there are.
    pub count: u32,
}

impl PageRun {
    /// The same pages, in runs of at most `longest`.
    pub fn split(
        runs: impl IntoIterator<Item = Range<u64>>,
        longest: u64,
    ) -> impl Iterator<Item = Self> {
        runs.into_iter().flat_map(move |run| {
            let piece = move |first| Self { first, count: longest.min(run.end - first) as u32 };
            run.step_by(longest as usize).map(piece)
        })
    }

    /// The page after the last.
    pub fn end(&self) -> u64 {
        self.first.saturating_add(self.count.into())
    }

    /// The pages' numbers.
    pub fn pages(&self) -> Range<u64> {
        self.first..self.end()
    }
}

/// The bits of 512 pages. A guest's pages come in clumps, so a search of the set serves many words.
type Block = [u64; BLOCK_WORDS as usize];

/// A sparse bitmap, whose cost follows what is in it and not the size of the memory.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(from = "Words", into = "Words")]
pub struct PageSet(BTreeMap<u64, Block>);

/// A set as it is sent: the words that are not zero, by their numbers.
type Words = BTreeMap<u64, u64>;

impl From<Words> for PageSet {
    fn from(words: Words) -> Self {
        let mut set = Self::default();
        words.into_iter().for_each(|(word, bits)| *set.word_mut(word) = bits);
        set
    }
}

impl From<PageSet> for Words {
    fn from(set: PageSet) -> Self {
        set.words().collect()
    }
}

impl PageSet {
    fn words(&self) -> impl Iterator<Item = (u64, u64)> {
        let words = self.0.iter().flat_map(|(block, words)| (block * BLOCK_WORDS..).zip(*words));
        words.filter(|(_, bits)| *bits != 0)
    }

    fn word_mut(&mut self, word: u64) -> &mut u64 {
        &mut self.0.entry(word / BLOCK_WORDS).or_default()[(word % BLOCK_WORDS) as usize]
    }

    /// Adds a run.
    pub fn insert(&mut self, pages: Range<u64>) {
        let mut first = pages.start;
        while first < pages.end {
            let (word, bit) = (first / WORD_PAGES, first % WORD_PAGES);
            let count = (WORD_PAGES - bit).min(pages.end - first);
            *self.word_mut(word) |= u64::MAX >> (WORD_PAGES - count) << bit;
            first += count;
        }
    }

    /// Whether `page` is in it.
    pub fn contains(&self, page: u64) -> bool {
        let word = page / WORD_PAGES;
        let bits = self.0.get(&(word / BLOCK_WORDS)).map(|it| it[(word % BLOCK_WORDS) as usize]);
        bits.is_some_and(|bits| bits >> (page % WORD_PAGES) & 1 == 1)
    }

    /// How many pages it has.
    pub fn len(&self) -> usize {
        self.0.values().flatten().map(|bits| bits.count_ones() as usize).sum()
    }

    /// Whether it has none.
    pub fn is_empty(&self) -> bool {
        self.words().next().is_none()
    }

    /// Its pages, ascending.
    pub fn iter(&self) -> impl Iterator<Item = u64> + use<> {
        self.runs().into_iter().flatten()
    }

    /// Adds all that is in `other`.
    pub fn add(&mut self, other: &Self) {
        for (block, theirs) in &other.0 {
            let ours = self.0.entry(*block).or_default();
            *ours = std::array::from_fn(|at| ours[at] | theirs[at]);
        }
    }

    /// The pages that are not in `other`.
    pub fn without(&self, other: &Self) -> Self {
        self.masked(other, |theirs| !theirs)
    }

    /// The pages that are in `other` too.
    pub fn within(&self, other: &Self) -> Self {
        self.masked(other, |theirs| theirs)
    }

    /// Keeps of each word what `mask` makes of the same word of `other`.
    fn masked(&self, other: &Self, mask: impl Fn(u64) -> u64) -> Self {
        let kept = |(block, ours): (&u64, &Block)| -> (u64, Block) {
            let theirs = other.0.get(block).copied().unwrap_or_default();
            (*block, std::array::from_fn(|at| ours[at] & mask(theirs[at])))
        };
        Self(self.0.iter().map(kept).filter(|(_, words)| *words != Block::default()).collect())
    }

    /// Takes out all that is in `other`.
    pub fn subtract(&mut self, other: &Self) {
        for (block, theirs) in &other.0 {
            if let Some(ours) = self.0.get_mut(block) {
                *ours = std::array::from_fn(|at| ours[at] & !theirs[at]);
            }
        }
    }

    /// The set as ascending runs.
    pub fn runs(&self) -> Vec<Range<u64>> {
        self.spans(0)
    }

    /// Ascending ranges that cover the set, and also any gap of up to `gap_pages`.
    pub fn spans(&self, gap_pages: u64) -> Vec<Range<u64>> {
        let mut spans: Vec<Range<u64>> = Vec::new();
        for (word, mut bits) in self.words() {
            while bits != 0 {
                let skipped = bits.trailing_zeros();
                let count = (bits >> skipped).trailing_ones();
                bits &= u64::MAX.unbounded_shl(skipped + count);
                let first = word * WORD_PAGES + u64::from(skipped);
                match spans.last_mut() {
                    Some(last) if first - last.end <= gap_pages => {
                        last.end = first + u64::from(count);
                    }
                    _ => spans.push(first..first + u64::from(count)),
                }
            }
        }
        spans
    }
}

impl FromIterator<u64> for PageSet {
    fn from_iter<Pages: IntoIterator<Item = u64>>(pages: Pages) -> Self {
        const BLOCK_PAGES: u64 = BLOCK_WORDS * WORD_PAGES;
        let (mut set, mut pages) = (Self::default(), pages.into_iter().peekable());
        // Pages mostly come in order, and each search of the map costs more than a page does.
        while let Some(block) = pages.peek().map(|page| page / BLOCK_PAGES) {
            let words = set.0.entry(block).or_default();
            while let Some(page) = pages.next_if(|page| page / BLOCK_PAGES == block) {
                words[(page % BLOCK_PAGES / WORD_PAGES) as usize] |= 1 << (page % WORD_PAGES);
            }
        }
        set
    }
}

/// Ascending pages as runs.
pub fn runs_of(pages: impl Iterator<Item = u64>) -> Vec<PageRun> {
    let mut runs: Vec<PageRun> = Vec::new();
    for page in pages {
        match runs.last_mut() {
            Some(run) if run.end() == page => run.count += 1,
            _ => runs.push(PageRun { first: page, count: 1 }),
        }
    }
    runs
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn it_behaves_as_a_set(
            added in vec((0..900_u64, 0..200_u64), 0..8),
            removed in vec(0..900_u64, 0..40),
        ) {
            let (mut set, mut model) = (PageSet::default(), BTreeSet::new());
            for (first, count) in added {
                set.insert(first..first + count);
                model.extend(first..first + count);
            }
            let (whole, taken) = (set.clone(), removed.iter().copied().collect());
            set.subtract(&taken);
            let mut joined = whole.without(&set);
            prop_assert!(joined.iter().eq(whole.within(&taken).iter()));
            joined.add(&whole.without(&taken));
            prop_assert!(joined.iter().eq(whole.iter()) && joined.len() == model.len());
            model.retain(|page| !removed.contains(page));
            prop_assert!((0..1200).all(|page| set.contains(page) == model.contains(&page)));
            prop_assert!(set.runs().into_iter().flatten().eq(model.iter().copied()));
            prop_assert!(set.runs().windows(2).all(|pair| pair[0].end < pair[1].start));
            let spans = set.spans(9);
            prop_assert!(model.iter().all(|page| spans.iter().any(|span| span.contains(page))));
            prop_assert!(spans.windows(2).all(|pair| pair[1].start - pair[0].end > 9));
        }
    }

    /// A host that restarts in place passes its guests' sets to the next binary.
    #[test]
    fn it_is_sent_as_its_words() {
        let (pages, words) = ([1, 64, 70_000], Words::from([(0, 2), (1, 1), (1093, 1 << 48)]));
        let sent = postcard::to_allocvec(&PageSet::from_iter(pages)).unwrap();
        assert_eq!(sent, postcard::to_allocvec(&words).unwrap());
        assert!(postcard::from_bytes::<PageSet>(&sent).unwrap().iter().eq(pages));
    }
}
