//! The one planner of readahead: what else to fetch when a guest misses. There is no I/O here.
//!
//! It sees only the reads of a space that wait for the bucket, so it is the same for memory and
//! disks, and for every kind of guest. It has two rules.
//!
//! 1. **Misses that lie close together** form an *area*, which grows past each new one by as much
//!    as it has covered. That serves a sweep in either direction, several sweeps at once, and
//!    random reads of one file or one part of a heap.
//! 2. **Misses that lie anywhere** cannot be foreseen. But a round trip is time enough to move many
//!    mebibytes. So every miss earns that many, and once they add up to the page map, or to the
//!    whole space, that is fetched.
//!
//! With a [`Forecast`], neither rule waits for the misses to happen.

use std::collections::VecDeque;
use std::ops::Range;

use roost_types::Kind;

use crate::Manifest;
use crate::manifest::Layer;
use crate::pack::Pack;
use crate::tuning::{
    CLUMP_PAGES, MAX_AREAS, MAX_PREFETCH_CHUNKS, NEAR_PAGES, NEIGHBOUR_PAGES,
    PREFETCH_CHUNKS_PER_MISS, READ_CHUNKS, READAHEAD_PAGES,
};

/// What a guest's history says that it will need besides its working set.
#[derive(Clone, Debug, Default)]
pub struct Forecast {
    /// How often it will miss, if it has nothing else.
    pub misses: u64,
    /// The pages among which it is all but sure to, likeliest first.
    pub areas: Vec<Range<u64>>,
}

/// How much of a whole space is fetched.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Coverage {
    #[default]
    Nothing,
    Map,
    /// All but the pages that are still its image's. Its own programs seldom use those, and a host
    /// that has run others of the image has the ones that they do use.
    Written,
    Everything,
}

impl Coverage {
    pub fn includes(self, pack: &Pack) -> bool {
        self == Self::Everything || self == Self::Written && pack.id.log.kind != Kind::Image
    }
}

/// What one space's misses have shown since its machine woke.
#[derive(Default)]
pub(super) struct Readahead {
    pub misses: u64,
    /// A guest that has one misses in clumps, as its kernel's allocator hands out memory.
    pub forecast: Option<Forecast>,
    /// What those misses have set off by the second rule.
    pub requested: Coverage,
    /// The pages that have been missed or read ahead. The area that grew last comes first.
    areas: VecDeque<Range<u64>>,
}

impl Readahead {
    /// How many chunks to read on each side of a miss, in the same read.
    pub fn margin(&self) -> u32 {
        if self.forecast.is_some() { CLUMP_PAGES } else { NEIGHBOUR_PAGES }
    }

    /// The first rule: the pages to fetch beside the `missed` ones, with `room` for so many.
    ///
    /// A miss inside an area means nothing while that may be `on_its_way`. Otherwise the cache has
    /// lost the area, and it begins again.
    pub fn beside(&mut self, missed: Range<u64>, on_its_way: bool, room: u64) -> Range<u64> {
        let reach = |area: &Range<u64>| {
            (area.end - area.start).clamp(READAHEAD_PAGES.start, READAHEAD_PAGES.end).min(room)
        };
        let gap = |area: &Range<u64>| {
            missed.start.saturating_sub(area.end).max(area.start.saturating_sub(missed.end))
        };
        let margin = u64::from(self.margin());
        let near = self.areas.iter().position(|area| gap(area) <= NEAR_PAGES);
        let (area, ahead) = match near.and_then(|at| self.areas.remove(at)) {
            Some(area) if missed.end > area.end => {
                let end = missed.end + 2 * reach(&area);
                (area.start..end, area.end..end)
            }
            Some(area) if missed.start < area.start => {
                let start = missed.start.saturating_sub(2 * reach(&area));
                (start..area.end, start..area.start)
            }
            Some(area) if on_its_way => (area, 0..0),
            _ => (missed.start.saturating_sub(margin)..missed.end + margin, 0..0),
        };
        self.areas.push_front(area);
        self.areas.truncate(MAX_AREAS);
        ahead
    }

    /// The first rule for a forecast: its areas, once, with `room` for so many pages.
    pub fn foretold(&mut self, room: u64) -> Vec<u64> {
        let areas = self.forecast.iter_mut().flat_map(|it| std::mem::take(&mut it.areas));
        let pages = Vec::from_iter(areas.flatten().take(room as usize));
        if self.requested >= Coverage::Written { Vec::new() } else { pages }
    }

    /// The second rule: what the misses have paid for and has not been requested, with its size in
    /// chunks.
    pub fn earned(&self, manifest: &Manifest, room: u64) -> Option<(Coverage, u64)> {
        let earned = |misses: u64| match misses {
            // One miss is no pattern, and pays for one read only.
            0 | 1 => READ_CHUNKS.into(),
            misses => misses * PREFETCH_CHUNKS_PER_MISS,
        };
        let with_expected = earned(self.misses + self.forecast.as_ref().map_or(0, |it| it.misses));
        let live = |coverage: Coverage| -> u64 {
            let packs = manifest.0.packs.values().filter(|pack| coverage.includes(pack));
            packs.map(|pack| u64::from(pack.live())).sum()
        };
        let (all, map) =
            (live(Coverage::Everything), manifest.0.layers.iter().map(Layer::nodes).sum());
        let sizes = [
            (Coverage::Everything, all, earned(self.misses)),
            (Coverage::Written, all.min(live(Coverage::Written) + map), with_expected),
            (Coverage::Map, map, with_expected),
        ];
        let affordable = |&(coverage, size, earned): &(_, u64, u64)| {
            (size <= earned.min(MAX_PREFETCH_CHUNKS).min(room)).then_some((coverage, size))
        };
        sizes.iter().find_map(affordable).filter(|(coverage, _)| *coverage > self.requested)
    }
}
