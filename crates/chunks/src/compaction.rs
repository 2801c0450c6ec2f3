//! What a commit carries along besides its changes. These are pure decisions; `commit` acts on them.
//!
//! There is no compactor: each commit is one bucket write anyway, and takes the live chunks of some
//! older packs with it. Three rules say which.
//!
//! 1. **Space.** When the packs weigh too much for what is live in them, the sparsest are emptied.
//! 2. **Count.** When there are too many small packs, the smallest are emptied.
//! 3. **Wake.** When a cold wake would take too many reads, the hot chunks of the least useful
//!    reads are gathered.
//!
//! The first two pay for themselves, and touch only the log's own packs. The third could cost any
//! amount if the working set keeps moving, so it runs only while the allowance is not in debt.

use std::collections::{BTreeMap, BTreeSet};

use roost_model::LogName;

use crate::fetch::{GAP_CHUNKS, READ_CHUNKS};
use crate::manifest::{Layer, Layout, Pack};
use crate::node::FANOUT;
use crate::pack::{Extent, PackNumber, Place};

/// Rule 1 starts when packs weigh this much for each 100 live chunks, and stops at the second.
const SPACE_HIGH_PERCENT: u64 = 175;
const SPACE_LOW_PERCENT: u64 = 155;
/// Garbage that is not worth a thought (256 KiB).
const SPACE_SLACK_CHUNKS: u64 = 64;
/// A pack is small if it has fewer live chunks than this.
const SMALL_PACK_CHUNKS: u32 = 256;
const MAX_SMALL_PACKS: usize = 24;
/// Rules 1 and 2 carry at most this much (3 MiB), or twice what changed. This bounds how long a
/// commit takes, and lets a small one stay one bucket write.
const CARRY_CHUNKS: u64 = 768;
/// How many reads rule 3 lets a cold wake take, besides those that its sheer size calls for.
const WAKE_READS: usize = 12;
/// Each 100 changed chunks earn this many for maps and compaction.
const ALLOWANCE_PERCENT: i64 = 135;
/// No more allowance than this can be saved up.
const MAX_ALLOWANCE_CHUNKS: i64 = 256;
/// A layer is merged into the next once it has a third of its entries.
const LAYER_RATIO: u64 = 3;

/// What one commit moves.
#[derive(Debug, Default)]
pub(crate) struct Plan {
    /// Packs to leave altogether.
    pub emptied: BTreeSet<PackNumber>,
    /// Extents whose hot chunks move, sorted.
    pub gathered: Vec<Extent>,
    /// How many of the top layers must be written anew, because they lie in those.
    pub layers: usize,
}

impl Plan {
    pub fn gathers(&self, place: Place) -> bool {
        let after =
            self.gathered.partition_point(|it| (it.pack, it.first) <= (place.pack, place.slot));
        self.gathered[..after].last().is_some_and(|extent| extent.contains(place))
    }
}

/// What the rules look at.
pub(crate) struct Survey<'a> {
    /// With the references of overwritten pages already dropped.
    pub layout: &'a Layout,
    pub log: &'a LogName,
    /// How many chunks the commit writes in any case.
    pub fresh: u64,
    /// How many pages are hot, and where the unchanged ones are.
    pub hot_pages: usize,
    pub hot_places: Vec<Place>,
}

impl Survey<'_> {
    pub fn plan(self) -> Plan {
        let mut plan = Plan::default();
        let mut room = CARRY_CHUNKS.max(2 * self.fresh);
        self.reclaim_space(&mut plan, &mut room);
        self.limit_small_packs(&mut plan, room);
        for &number in &plan.emptied {
            plan.layers = plan.layers.max(self.layers_through(|extent| extent.pack == number));
        }
        if self.layout.allowance >= 0 {
            self.gather(&mut plan);
        }
        plan
    }

    fn own_packs(&self) -> impl Iterator<Item = (PackNumber, &Pack)> {
        let packs = self.layout.packs.iter().map(|(&number, pack)| (number, pack));
        packs.filter(|(_, pack)| pack.references > 0 && pack.id.log == *self.log)
    }

    /// How many top layers it takes to include every one that has such an extent.
    fn layers_through(&self, touches: impl Fn(&Extent) -> bool) -> usize {
        let deepest = self.layout.layers.iter().rposition(|it| it.extents.iter().any(&touches));
        deepest.map_or(0, |depth| depth + 1)
    }

    /// How many chunks it takes to empty a pack, with the layers that would have to be rewritten.
    fn cost(&self, number: PackNumber, pack: &Pack) -> u64 {
        let layers = &self.layout.layers[..self.layers_through(|extent| extent.pack == number)];
        let elsewhere = layers.iter().flat_map(|it| &it.extents).filter(|it| it.pack != number);
        u64::from(pack.live()) + elsewhere.map(|extent| u64::from(extent.count)).sum::<u64>()
    }

    fn reclaim_space(&self, plan: &mut Plan, room: &mut u64) {
        let (mut live, mut weight) = (self.fresh, self.fresh);
        for (_, pack) in self.own_packs() {
            live += u64::from(pack.live());
            weight += u64::from(pack.weight());
        }
        let limit = |percent: u64| (live * percent / 100).max(live + SPACE_SLACK_CHUNKS);
        if weight <= limit(SPACE_HIGH_PERCENT) {
            return;
        }
        let mut packs: Vec<_> = (self.own_packs())
            .map(|(number, pack)| (self.cost(number, pack), u64::from(pack.weight()), number))
            .filter(|(cost, weight, _)| cost * 3 <= weight * 2)
            .collect();
        packs.sort_by(|a, b| (a.0 * b.1).cmp(&(b.0 * a.1)));
        for (cost, pack_weight, number) in packs {
            if weight > limit(SPACE_LOW_PERCENT) && cost <= *room {
                plan.emptied.insert(number);
                weight -= pack_weight - cost;
                *room -= cost;
            }
        }
    }

    fn limit_small_packs(&self, plan: &mut Plan, room: u64) {
        let small: Vec<_> = (self.own_packs())
            .filter(|(it, pack)| pack.live() < SMALL_PACK_CHUNKS && !plan.emptied.contains(it))
            .map(|(number, pack)| (self.cost(number, pack), number))
            .collect();
        plan.emptied.extend(cheapest_tier(small, MAX_SMALL_PACKS, self.fresh, room));
    }

    fn gather(mut self, plan: &mut Plan) {
        let mut places = std::mem::take(&mut self.hot_places);
        if places.is_empty() {
            return;
        }
        let eager = eager_layers(&self.layout.layers, self.hot_pages);
        let layers = self.layout.layers[..eager].iter().skip(plan.layers);
        places.extend(layers.flat_map(Layer::places));
        places.retain(|place| !plan.emptied.contains(&place.pack));
        let reads = cover(self.layout, places).into_iter().map(|(it, count)| (count as u64, it));
        let limit = WAKE_READS + self.hot_pages / READ_CHUNKS as usize * 2;
        plan.gathered = cheapest_tier(reads.collect(), limit, self.fresh, u64::MAX);
        plan.gathered.sort_unstable_by_key(|extent| (extent.pack, extent.first));
        let mut layers = self.layout.layers[..eager].iter();
        let deepest = layers.rposition(|layer| layer.places().any(|place| plan.gathers(place)));
        plan.layers = plan.layers.max(deepest.map_or(0, |depth| depth + 1));
    }
}

/// If there are `limit` items or more, takes the cheapest to make room for one, and then any that
/// are small beside what has been taken. So whatever is copied lands in something several times its
/// size, and a chunk that never changes is copied only a few times in its life.
fn cheapest_tier<T>(mut items: Vec<(u64, T)>, limit: usize, fresh: u64, room: u64) -> Vec<T> {
    let Some(excess) = items.len().checked_sub(limit) else { return Vec::new() };
    items.sort_by_key(|(cost, _)| *cost);
    let (mut taken, mut total) = (Vec::new(), 0);
    for (cost, item) in items {
        let wanted = taken.len() <= excess + limit / 4 || 3 * cost <= total + fresh;
        if !wanted || total + cost > room {
            break;
        }
        taken.push(item);
        total += cost;
    }
    taken
}

/// The reads that fetch these places. A small pack is never worth two reads.
fn cover(layout: &Layout, mut places: Vec<Place>) -> Vec<(Extent, usize)> {
    places.sort_unstable();
    places.dedup();
    Extent::cover(places, READ_CHUNKS, |number| match layout.packs.get(&number) {
        Some(pack) if pack.slots <= READ_CHUNKS => READ_CHUNKS,
        _ => GAP_CHUNKS,
    })
}

/// Whether a wake reads all of a layer with this many entries, or only the nodes that it needs.
pub(crate) fn is_eager(entries: u64, hot_pages: usize) -> bool {
    entries <= 2048.max(4 * hot_pages as u64)
}

/// How many of the top layers a wake reads whole. Commits see to it that these decide every hot page.
pub(crate) fn eager_layers(layers: &[Layer], hot_pages: usize) -> usize {
    layers.iter().take_while(|layer| is_eager(layer.entries, hot_pages)).count()
}

/// Whether that many new entries should be merged with the layer below them.
pub(crate) fn should_merge(entries: usize, below: &Layer) -> bool {
    entries as u64 * LAYER_RATIO >= below.entries || below.entries + entries as u64 <= FANOUT as u64
}

/// The allowance after a commit that changed so many chunks and wrote so many in all.
pub(crate) fn settle(allowance: i64, changed: u64, written: u64, hot_pages: usize) -> i64 {
    let earned = changed as i64 * (100 + ALLOWANCE_PERCENT) / 100 - written as i64;
    // Debt beyond one gathering is forgiven, or a bad spell would leave wakes slow for long after.
    allowance.saturating_add(earned).clamp(-2 * hot_pages as i64, MAX_ALLOWANCE_CHUNKS)
}

/// What a cold wake should read at once: the working set's list, the eager layers, the upper nodes
/// of the others, and the hot chunks. If these are too scattered, the least useful reads are left out.
pub(crate) fn wake_reads(layout: &Layout, mut places: Vec<Place>, hot_pages: usize) -> Vec<Extent> {
    /// The upper nodes of a layer that maps 1.7 GiB.
    const UPPER_NODES: u64 = 64;
    let (eager, lazy) = layout.layers.split_at(eager_layers(&layout.layers, hot_pages));
    let mut map: BTreeSet<Place> = layout.working_set.iter().map(|chunk| chunk.place).collect();
    map.extend(eager.iter().flat_map(Layer::places));
    for layer in lazy {
        let upper = layer.nodes().saturating_sub(layer.entries.div_ceil(FANOUT as u64));
        map.extend(layer.places().rev().take(upper.min(UPPER_NODES) as usize));
    }
    places.extend(&map);
    let mut reads = BTreeMap::new();
    for (at, (extent, count)) in cover(layout, places).into_iter().enumerate() {
        let first = map.range(Place { pack: extent.pack, slot: extent.first }..).next();
        reads.insert((first.is_some_and(|&place| extent.contains(place)), count, at), extent);
    }
    reads.into_values().rev().take(3 * WAKE_READS + hot_pages / 128).collect()
}
