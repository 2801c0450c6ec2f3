//! The list of a working set's pages, as a space keeps and stores it.

use crate::tuning::{MARGIN_PAGES, MAX_WORKING_SET_PAGES, MIN_DRIFTING_PAGES};
use crate::{Page, PageRun, ReadError, ZERO_PAGE};

/// A stored list is cut off here (256 MiB), which bounds what a damaged one can ask for.
const MAX_PAGES: u64 = 65_536;
const VERSION: u8 = 1;

const _: () = assert!(MAX_WORKING_SET_PAGES as u64 <= MAX_PAGES);

/// Sorted runs that neither touch nor overlap, within the space and within [`MAX_PAGES`].
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct PageList(Vec<PageRun>);

impl PageList {
    pub fn new(mut runs: Vec<PageRun>, space_pages: u64) -> Self {
        runs.sort_unstable();
        let mut kept: Vec<PageRun> = Vec::with_capacity(runs.len());
        let mut room = MAX_PAGES;
        for run in runs {
            let first = run.first.max(kept.last().map_or(0, PageRun::end));
            let count = run.end().min(space_pages).saturating_sub(first).min(room) as u32;
            room -= u64::from(count);
            match kept.last_mut() {
                _ if count == 0 => {}
                Some(last) if last.end() == first => last.count += count,
                _ => kept.push(PageRun { first, count }),
            }
        }
        kept.shrink_to_fit();
        Self(kept)
    }

    pub fn runs(&self) -> &[PageRun] {
        &self.0
    }

    pub fn pages(&self) -> Vec<u64> {
        self.0.iter().flat_map(PageRun::pages).collect()
    }

    /// The pages that the next wake is likely to touch: these and their margins, sorted.
    pub fn hot_pages(&self, space_pages: u64) -> Vec<u64> {
        let mut pages: Vec<u64> = Vec::new();
        for run in &self.0 {
            let next = pages.last().map_or(0, |last| last + 1);
            let margin = if run.count >= MIN_DRIFTING_PAGES { MARGIN_PAGES } else { 0 };
            let first = run.first.saturating_sub(margin).max(next);
            pages.extend(first..run.end().saturating_add(margin).min(space_pages));
        }
        pages
    }

    /// Chunks that each hold a version and a list of (gap, count).
    pub fn encode(&self) -> Vec<Page> {
        let (mut chunks, mut rest) = (Vec::new(), self.runs());
        while !rest.is_empty() {
            let mut end = 0;
            let gap =
                |run: &PageRun| (run.first - std::mem::replace(&mut end, run.end()), run.count);
            let mut gaps: Vec<(u64, u32)> = rest.iter().take(2000).map(gap).collect();
            let mut chunk = ZERO_PAGE;
            while postcard::to_slice(&(VERSION, &gaps), &mut chunk).is_err() {
                gaps.truncate(gaps.len() * 3 / 4);
                chunk = ZERO_PAGE;
            }
            chunks.push(chunk);
            rest = &rest[gaps.len()..];
        }
        chunks
    }

    pub fn decode(chunks: &[Page], space_pages: u64) -> Result<Self, ReadError> {
        let mut runs = Vec::new();
        for chunk in chunks {
            let Ok((VERSION, gaps)) = postcard::from_bytes::<(u8, Vec<(u64, u32)>)>(chunk) else {
                return Err(ReadError::Malformed);
            };
            let mut end = 0u64;
            for (gap, count) in gaps {
                let run = PageRun { first: end.saturating_add(gap), count };
                end = run.end();
                runs.push(run);
            }
        }
        Ok(Self::new(runs, space_pages))
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn any_runs_become_their_set_of_pages_and_round_trip(
            runs in vec((prop_oneof![0..9_000u64, 0..1u64 << 41], 0..6u32), 0..2500),
        ) {
            let runs: Vec<_> =
                runs.iter().map(|&(first, count)| PageRun { first, count }).collect();
            let pages: BTreeSet<_> = runs.iter().flat_map(PageRun::pages).collect();
            let set = PageList::new(runs, 1 << 40);
            prop_assert!(set.pages().iter().eq(pages.range(..1 << 40)));
            prop_assert_eq!(PageList::decode(&set.encode(), 1 << 40).unwrap(), set);
        }

        #[test]
        fn junk_is_refused_or_bounded(junk in vec(any::<u8>(), 0..300)) {
            let mut chunk = ZERO_PAGE;
            chunk[0] = VERSION;
            chunk[1..=junk.len()].copy_from_slice(&junk);
            if let Ok(set) = PageList::decode(&[chunk], u64::MAX) {
                prop_assert!(set.pages().len() as u64 <= MAX_PAGES);
            }
        }
    }

    #[test]
    fn fixtures() {
        let runs = vec![PageRun { first: 3, count: 200 }, PageRun { first: 900, count: 1 }];
        let chunks = PageList::new(runs, 1000).encode();
        roost_fixtures::check_bytes("working-set", |_| chunks[0][..16].into());
    }
}
