//! Gleaning: fetching the rest of a space behind a guest that keeps missing.
//!
//! Nobody can foresee pages that are chosen at random, and each one costs the guest a round trip or
//! two. But a round trip is time enough to move many mebibytes. So every miss earns that many, and
//! once they add up to the map, or to the whole space, it is fetched in the background.

use std::sync::Arc;
use std::time::Duration;

use metrics::counter;
use roost_model::PAGE_BYTES;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::fetch::Source;
use crate::manifest::Layer;
use crate::map::{MapReader, Memo, overlay};
use crate::{Cache, Manifest, ReadError};

/// What a miss earns (64 MiB): about what a 10 Gbit/s link carries while it waits for a leaf
/// of the map and then for its page.
const CHUNKS_PER_MISS: u64 = 16_384;
/// But one miss is no pattern, and earns only this (2 MiB).
const FIRST_MISS_CHUNKS: u64 = 512;
/// Nothing larger than this (160 MiB) is gleaned, and a host gleans twice as much at a time.
const MOST_CHUNKS: u64 = 40_960;
/// Gleaning that evicts keeps its share of the host's allowance for this long afterwards. A host
/// whose cache is too small would otherwise fetch the same spaces over and over at full speed.
const EVICTING_PAUSE: Duration = Duration::from_secs(4);

/// How much of a space has been asked for.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
enum Reach {
    #[default]
    Nothing,
    Map,
    Everything,
}

/// One space's misses since its machine woke.
#[derive(Default)]
pub(crate) struct Misses {
    count: u64,
    reach: Reach,
}

/// Bounds what all of a host's spaces glean at once.
pub(crate) struct Allowance(Arc<Semaphore>);

impl Default for Allowance {
    fn default() -> Self {
        Self(Arc::new(Semaphore::new(2 * MOST_CHUNKS as usize)))
    }
}

/// A fetch that has been earned, and that the host has room for.
pub(crate) struct Gleaning {
    reach: Reach,
    evicts: bool,
    _share: OwnedSemaphorePermit,
}

impl Misses {
    /// So many misses earn the most.
    pub const MANY: u64 = MOST_CHUNKS.div_ceil(CHUNKS_PER_MISS);

    /// Counts misses, and says what to fetch now, if anything.
    pub fn add(
        &mut self,
        misses: u64,
        manifest: &Manifest,
        cache: &Cache,
        host: &Allowance,
    ) -> Option<Gleaning> {
        self.count += misses;
        let (unused, expendable) = cache.room_in_chunks();
        let earned = if self.count == 1 { FIRST_MISS_CHUNKS } else { self.count * CHUNKS_PER_MISS };
        let earned = earned.min(MOST_CHUNKS).min(unused.max(expendable));
        let sizes = [
            (Reach::Everything, manifest.live_bytes() / PAGE_BYTES as u64),
            (Reach::Map, manifest.0.layers.iter().map(Layer::nodes).sum()),
        ];
        let (reach, chunks) = sizes.into_iter().find(|(_, chunks)| *chunks <= earned)?;
        if reach <= self.reach {
            return None;
        }
        let _share = host.0.clone().try_acquire_many_owned(chunks as u32).ok()?;
        self.reach = reach;
        Some(Gleaning { reach, evicts: chunks > unused, _share })
    }
}

impl Gleaning {
    /// Fills the cache. Whatever this fails to bring still comes on demand.
    pub async fn run(self, source: Source<'_>) {
        counter!("roost_chunks_gleanings_total").increment(1);
        let outcome = match self.reach {
            Reach::Everything => glean_pages(source).await,
            _ => glean_map(source).await,
        };
        if let Err(error) = outcome {
            tracing::debug!(%error, "could not fetch the rest of a space");
        }
        if self.evicts {
            source.chunks.0.env.sleep(EVICTING_PAUSE).await;
        }
    }
}

/// Only the nodes above the leaves are parsed, so this holds little however large the map is.
async fn glean_map(source: Source<'_>) -> Result<(), ReadError> {
    let memo = Memo::default();
    let map = MapReader::new(source, &memo);
    let mut leaves = Vec::new();
    for layer in &source.layout.layers {
        leaves.extend(map.leaves(layer).await?);
    }
    source.glean(leaves).await
}

async fn glean_pages(source: Source<'_>) -> Result<(), ReadError> {
    glean_map(source).await?;
    let memo = Memo::default();
    let map = MapReader::new(source, &memo);
    let mut view = Vec::new();
    for layer in &source.layout.layers {
        view = overlay(view, map.entries(layer).await?.0);
    }
    source.glean(view.into_iter().filter_map(|(_, chunk)| chunk).collect()).await
}
