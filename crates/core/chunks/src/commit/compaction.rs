//! Compaction: which unchanged chunks a commit moves. There is no I/O here.
//!
//! There is no compactor: each commit is one bucket write anyway, and takes the live chunks of some
//! older packs with it. Three rules say which.
//!
//! 1. **Wake.** When a cold wake would take too many reads, the hot chunks of the least useful
//!    reads are gathered.
//! 2. **Space.** When the packs weigh too much for what is live in them, the sparsest are emptied.
//! 3. **Count.** When there are too many small packs, those of the commonest size are emptied.
//!
//! The first could cost any amount if the working set keeps moving, so it runs only while the
//! space has credit. The others pay for themselves, and touch only the log's own packs. All
//! three share one limit on what a commit moves, so no commit writes much more than it changed.
//!
//! The layers of the map and of patches that lie in what moves are merged into the commit's own. A
//! patched page that moves is stored whole, and so are the most patched when patches weigh too much.

use std::collections::{BTreeMap, BTreeSet};

use roost_types::LogName;

use crate::PackId;
use crate::manifest::{Layer, Layout};
use crate::map::FANOUT;
use crate::pack::{Extent, Pack, PackNumber, Place, SIDE_PACK_CHUNKS};
use crate::tuning::{
    BULK_GAP_CHUNKS, CREDIT_PERCENT, FIRST_CHANGED_CHUNKS, FIRST_CREDIT_PERCENT, GAP_CHUNKS,
    LAYER_RATIO, MAX_CREDIT_CHUNKS, MAX_MOVED_CHUNKS, MAX_PATCH_LAYERS, MAX_SETTLING_CHUNKS,
    MAX_SMALL_PACKS, MAX_UNSETTLED_READS, MAX_WASTE_RATIO, MIN_LONG_READ_CHUNKS, PATCH_CHUNKS,
    PLACES_PER_GAP_CHUNK, READ_CHUNKS, SETTLED_CHUNKS, SETTLED_READ_CHUNKS, SHARED_READ_CHUNKS,
    SMALL_PATCH_LAYER_CHUNKS, SPACE_PERCENT, TIERS, URGENT_SPACE_PERCENT, WAKE_INNER_NODES,
    WAKE_READS,
};

// A small commit and what it moves must fit in the entry, or it would take two bucket writes.
const _: () = assert!(MAX_MOVED_CHUNKS < SIDE_PACK_CHUNKS as u64);

/// What one commit moves.
#[derive(Debug, Default)]
pub(super) struct Plan {
    /// Packs to leave altogether.
    pub emptied: BTreeSet<PackNumber>,
    /// Extents whose hot chunks move, sorted.
    pub gathered: Vec<Extent>,
    /// How many of the top layers must be written anew, because they lie in those.
    pub layers: usize,
    /// The same for the layers of patches.
    pub patch_layers: usize,
    /// Whether the patches weigh too much, so that the pages with the largest move too.
    pub sheds_patches: bool,
    /// The most pages that move. A pack with more than that is emptied over several commits.
    pub max_pages: usize,
}

impl Plan {
    pub fn moves_nothing(&self) -> bool {
        self.emptied.is_empty() && self.gathered.is_empty() && !self.sheds_patches
    }

    pub fn gathers(&self, place: Place) -> bool {
        let after =
            self.gathered.partition_point(|it| (it.pack, it.first) <= (place.pack, place.index));
        self.gathered[..after].last().is_some_and(|extent| extent.contains(place))
    }
}

/// Where the chunks are that a cold wake needs, and those that it may well need.
#[derive(Clone)]
pub(super) struct HotPlaces {
    pub sure: Vec<Place>,
    pub likely: Vec<Place>,
}

/// What the rules look at.
pub(super) struct Planner<'a> {
    /// The references of overwritten pages have already been dropped from this.
    pub layout: &'a Layout,
    pub log: &'a LogName,
    /// The packs that the spaces added to the draft before this one go on referring to.
    pub shared: BTreeSet<&'a PackId>,
    /// How many chunks the commit writes in any case.
    pub fresh: u64,
    /// How many chunks fit in the entry.
    pub capacity: u64,
    /// How many pages are hot, and where the unchanged ones are.
    pub hot_pages: usize,
    pub hot_places: HotPlaces,
}

impl Planner<'_> {
    pub fn plan(self) -> Plan {
        let mut room = self.room();
        let mut plan = Plan { max_pages: room as usize, ..Plan::default() };
        let gathered = match self.layout.credit {
            0.. => self.gather(&mut plan, &mut room),
            _ => BTreeMap::new(),
        };
        self.reclaim_space(&gathered, &mut plan, &mut room);
        self.limit_small_packs(&mut plan, room);
        let eager = &self.layout.layers[..eager_layers(&self.layout.layers, self.hot_pages)];
        let deepest = eager.iter().rposition(|layer| layer.places().any(|it| plan.gathers(it)));
        let emptied = self.layers_through(|extent| plan.emptied.contains(&extent.pack));
        plan.layers = emptied.max(deepest.map_or(0, |depth| depth + 1));
        plan.sheds_patches = self.layout.patch_chunks() > PATCH_CHUNKS.end;
        plan.patch_layers = self.patch_layers(&plan);
        plan
    }

    /// The plan of a commit that moves nothing, and so need not know where the hot pages are.
    pub fn plan_no_moves(self) -> Plan {
        Plan { patch_layers: self.patch_layers(&Plan::default()), ..Plan::default() }
    }

    fn patch_layers(&self, plan: &Plan) -> usize {
        let layers = &self.layout.patches;
        let moves = |it: Place| plan.gathers(it) || plan.emptied.contains(&it.pack);
        let deepest =
            layers.iter().rposition(|layer| plan.sheds_patches || layer.places().any(moves));
        let mut count = deepest.map_or(0, |depth| depth + 1);
        count +=
            layers[count..].iter().take_while(|it| it.nodes() <= SMALL_PATCH_LAYER_CHUNKS).count();
        if layers.len() - count < MAX_PATCH_LAYERS {
            return count;
        }
        // The wake rule has not kept them few. Each is merged only with as much again, or one would
        // be copied by every commit.
        let above = |count| layers[..count].iter().map(Layer::nodes).sum::<u64>() + self.fresh;
        count += 1;
        while layers.get(count).is_some_and(|next| next.nodes() <= above(count)) {
            count += 1;
        }
        count
    }

    /// How many chunks the commit may move, by all three rules together. A commit that would fit in
    /// its entry should still do so, or it would take several bucket writes. But garbage must not
    /// pile up behind commits that all nearly fill theirs.
    fn room(&self) -> u64 {
        let most =
            if self.layout.patches.is_empty() { MAX_MOVED_CHUNKS } else { MAX_SETTLING_CHUNKS };
        let room = most.max(2 * self.fresh);
        let live: u64 = self.own_packs().map(|(_, pack)| u64::from(pack.live())).sum();
        let weight: u64 = self.own_packs().map(|(_, pack)| self.weight(pack)).sum();
        let is_urgent = (weight + self.fresh) * 100 > (live + self.fresh) * URGENT_SPACE_PERCENT;
        // An eighth of the entry is left for the map.
        match (self.capacity * 7 / 8).checked_sub(self.fresh) {
            Some(left) if !is_urgent => room.min(left),
            _ => room,
        }
    }

    fn own_packs(&self) -> impl Iterator<Item = (PackNumber, &Pack)> {
        let packs = self.layout.packs.iter().map(|(&number, pack)| (number, pack));
        // Emptying a leaked pack would not let it go.
        let can_empty = |pack: &Pack| !pack.references.is_unused() && pack.references.is_counted();
        packs.filter(move |(_, pack)| can_empty(pack) && pack.id.log == *self.log)
    }

    /// How many chunks stay in the bucket only because this space refers to the pack.
    fn weight(&self, pack: &Pack) -> u64 {
        let others = if self.shared.contains(&pack.id) { 0 } else { pack.start };
        u64::from(others + pack.count)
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

    /// Returns how many chunks it takes out of each pack.
    fn gather(&self, plan: &mut Plan, room: &mut u64) -> BTreeMap<PackNumber, u64> {
        let mut gathered = BTreeMap::new();
        // A fork's first commit may well be its last, and its cold wake is no worse than its parent's.
        if self.hot_places.sure.is_empty() || self.own_packs().next().is_none() {
            return gathered;
        }
        let eager = &self.layout.layers[..eager_layers(&self.layout.layers, self.hot_pages)];
        let layers = eager.iter().chain(&self.layout.patches);
        let mut places = self.hot_places.clone();
        places.sure.extend(layers.flat_map(Layer::places));
        let reads = cover(self.layout, places);
        let reads = match self.layout.patches.is_empty() {
            true => self.reads_to_gather(reads),
            false => unsettled_reads_to_gather(reads, self.fresh, |read| self.is_shared(read)),
        };
        for (extent, count) in reads {
            let Some(left) = room.checked_sub(count as u64) else { break };
            *room = left;
            plan.gathered.push(extent);
            *gathered.entry(extent.pack).or_default() += count as u64;
        }
        plan.gathered.sort_unstable_by_key(|extent| (extent.pack, extent.first));
        // A few cold chunks come along, rather than keep a whole pack in the bucket.
        for (number, pack) in self.own_packs() {
            let Some(&hot) = gathered.get(&number) else { continue };
            let cold = self.cost(number, pack).saturating_sub(hot);
            if cold <= hot.min(*room) {
                plan.emptied.insert(number);
                *room -= cold;
            }
        }
        gathered
    }

    /// An ancestor's chunks are shared, in the bucket and in caches, and a copy would not be.
    fn is_shared(&self, (extent, count): &(Extent, usize)) -> bool {
        let pack = self.layout.packs.get(&extent.pack);
        *count >= SHARED_READ_CHUNKS && pack.is_some_and(|pack| pack.id.log != *self.log)
    }

    fn reads_to_gather(&self, mut reads: Vec<(Extent, usize)>) -> Vec<(Extent, usize)> {
        let limit = WAKE_READS + self.hot_pages / READ_CHUNKS as usize * 2;
        let left_alone = reads.extract_if(.., |read| self.is_shared(read)).count();
        least_useful(reads, limit.saturating_sub(left_alone).max(WAKE_READS), self.fresh)
    }

    fn reclaim_space(&self, gathered: &BTreeMap<PackNumber, u64>, plan: &mut Plan, room: &mut u64) {
        let (mut live, mut weight, mut packs) = (self.fresh, self.fresh, Vec::new());
        for (number, pack) in self.own_packs() {
            live += u64::from(pack.live());
            if plan.emptied.contains(&number) {
                weight += u64::from(pack.live());
                continue;
            }
            let moved = gathered.get(&number).copied().unwrap_or(0);
            let cost = self.cost(number, pack).saturating_sub(moved);
            weight += self.weight(pack) + moved;
            packs.push((cost, self.weight(pack), number));
        }
        let limit = |percent: u64| (live * percent / 100).max(live + u64::from(GAP_CHUNKS));
        if weight <= limit(SPACE_PERCENT.end) {
            return;
        }
        packs.retain(|(cost, weight, _)| cost * 3 <= weight * 2);
        packs.sort_by(|a, b| (a.0 * b.1).cmp(&(b.0 * a.1)));
        // A pack that no commit has room for is begun by one that moves nothing else.
        let all_the_room = self.room().max(MAX_MOVED_CHUNKS);
        for (cost, pack_weight, number) in packs {
            if weight > limit(SPACE_PERCENT.start) && cost.min(all_the_room) <= *room {
                plan.emptied.insert(number);
                weight -= pack_weight - cost;
                *room = room.saturating_sub(cost);
            }
        }
    }

    /// Packs of about one size are merged, so a chunk is copied at most once for each tier.
    fn limit_small_packs(&self, plan: &mut Plan, mut room: u64) {
        let tiers = TIERS.map(|tier| -> Vec<(u64, PackNumber)> {
            (self.own_packs())
                .filter(|(it, pack)| tier.contains(&pack.live()) && !plan.emptied.contains(it))
                .map(|(number, pack)| (self.cost(number, pack), number))
                .filter(|(cost, _)| *cost <= room / 2)
                .collect()
        });
        if tiers.iter().map(Vec::len).sum::<usize>() < MAX_SMALL_PACKS {
            return;
        }
        let mut fullest = tiers.into_iter().max_by_key(Vec::len).unwrap_or_default();
        fullest.sort_unstable();
        for (cost, number) in fullest {
            let Some(left) = room.checked_sub(cost) else { return };
            plan.emptied.insert(number);
            room = left;
        }
    }
}

/// If there are `limit` reads or more, takes those that bring least until there is room for a few
/// new ones, and then any that are small beside what has been taken. So whatever is copied lands in
/// something several times its size, and a chunk that never changes is seldom copied.
fn least_useful(mut reads: Vec<(Extent, usize)>, limit: usize, fresh: u64) -> Vec<(Extent, usize)> {
    let Some(excess) = reads.len().checked_sub(limit) else { return Vec::new() };
    reads.sort_by_key(|(_, count)| *count);
    let (mut taken, mut total) = (0, fresh as usize);
    while let Some(&(_, count)) = reads.get(taken)
        && (taken <= excess + limit / 4 || 3 * count <= total)
    {
        taken += 1;
        total += count;
    }
    reads.truncate(taken);
    reads
}

/// The wake rule for a space with patches. Its hot chunks stay in use for long, so it pays to gather
/// them into long reads, which are then *settled* until they are mostly waste. When the others are too
/// many, the smallest goes, and then each that is no larger than all that go with it.
fn unsettled_reads_to_gather(
    mut reads: Vec<(Extent, usize)>,
    fresh: u64,
    is_shared: impl Fn(&(Extent, usize)) -> bool,
) -> Vec<(Extent, usize)> {
    let is_wasteful = |(extent, count): &mut (Extent, usize)| {
        extent.count as usize - *count > (MAX_WASTE_RATIO * *count).max(MIN_LONG_READ_CHUNKS)
    };
    reads.sort_by_key(|(_, count)| *count);
    let wasteful = Vec::from_iter(reads.extract_if(.., is_wasteful));
    reads.retain(|read| read.1 < SETTLED_CHUNKS && !is_shared(read));
    let must_go = (reads.len() + 1).saturating_sub(MAX_UNSETTLED_READS);
    let mut total = fresh as usize + wasteful.iter().map(|(_, count)| count).sum::<usize>();
    let mut taken = 0;
    while let Some(&(_, count)) = reads.get(taken)
        && (taken < must_go || count <= total && must_go + wasteful.len() > 0)
    {
        taken += 1;
        total += count;
    }
    reads.truncate(taken);
    reads.extend(wasteful);
    reads
}

/// The reads that fetch these places. A small pack is never worth two reads. The more places there
/// are, the less a few unwanted chunks add, and so the wider are the gaps that a read spans. A few
/// chunks that are only likely are not worth a read.
fn cover(layout: &Layout, places: HotPlaces) -> Vec<(Extent, usize)> {
    let HotPlaces { mut sure, likely: mut places } = places;
    sure.sort_unstable();
    places.extend(&sure);
    places.sort();
    places.dedup();
    let gap = (places.len() as u32 / PLACES_PER_GAP_CHUNK).clamp(GAP_CHUNKS, BULK_GAP_CHUNKS);
    let longest = if layout.patches.is_empty() { READ_CHUNKS } else { SETTLED_READ_CHUNKS };
    let mut reads = Extent::cover(places, longest, |number| match layout.packs.get(&number) {
        Some(pack) if pack.count <= READ_CHUNKS => READ_CHUNKS,
        _ => gap,
    });
    reads.retain(|(extent, count)| {
        let first = sure.partition_point(|it| (it.pack, it.index) < (extent.pack, extent.first));
        *count >= MIN_LONG_READ_CHUNKS
            || sure.get(first).is_some_and(|&place| extent.contains(place))
    });
    reads
}

/// Whether a wake reads all of a layer with this many entries, or only the nodes that it needs.
pub(super) fn is_eager(entries: u64, hot_pages: usize) -> bool {
    entries <= 2048.max(4 * hot_pages as u64)
}

/// How many of the top layers a wake reads whole. Commits see to it that these decide every hot
/// page.
pub(super) fn eager_layers(layers: &[Layer], hot_pages: usize) -> usize {
    layers.iter().take_while(|layer| is_eager(layer.entries, hot_pages)).count()
}

/// Whether that many new entries should be merged with the layer below them.
pub(super) fn should_merge(entries: usize, below: &Layer) -> bool {
    entries as u64 * LAYER_RATIO >= below.entries || below.entries + entries as u64 <= FANOUT as u64
}

/// The credit after a commit that changed so many chunks and wrote so many in all.
pub(super) fn next_credit(credit: i64, changed: u64, written: u64, hot_pages: usize) -> i64 {
    let first = changed.min(FIRST_CHANGED_CHUNKS);
    let percent = first * FIRST_CREDIT_PERCENT + (changed - first) * CREDIT_PERCENT;
    let earned = (changed + percent / 100) as i64 - written as i64;
    // Debt beyond one gathering is forgiven, or a bad spell would leave wakes slow for long after.
    credit.saturating_add(earned).clamp(-2 * hot_pages as i64, MAX_CREDIT_CHUNKS)
}

/// What a cold wake should read after a commit that has not looked for the hot chunks: what it would
/// have read before, and all of the new packs.
pub(super) fn wake_reads_after(old: &Layout, new: &Layout) -> Vec<Extent> {
    let kept = old.wake_reads.iter().copied().filter(|it| new.packs.contains_key(&it.pack));
    let added = new.packs.iter().filter(|(number, _)| !old.packs.contains_key(number));
    kept.chain(added.map(|(&pack, it)| Extent { pack, first: 0, count: it.count })).collect()
}

/// What a cold wake should read at once: the working set's list, the eager layers, the upper nodes
/// of the others, and the hot chunks. If these are too scattered, the least useful reads are left
/// out.
pub(super) fn wake_reads(layout: &Layout, mut places: HotPlaces, hot_pages: usize) -> Vec<Extent> {
    let (eager, lazy) = layout.layers.split_at(eager_layers(&layout.layers, hot_pages));
    let mut map: BTreeSet<Place> = layout.working_set.iter().map(|chunk| chunk.place).collect();
    map.extend(eager.iter().chain(&layout.patches).flat_map(Layer::places));
    for layer in lazy {
        let upper = layer.nodes().saturating_sub(layer.entries.div_ceil(FANOUT as u64));
        map.extend(layer.places().rev().take(upper.min(WAKE_INNER_NODES) as usize));
    }
    places.sure.extend(&map);
    let mut reads = BTreeMap::new();
    for (at, (extent, count)) in cover(layout, places).into_iter().enumerate() {
        let first = map.range(Place { pack: extent.pack, index: extent.first }..).next();
        reads.insert((first.is_some_and(|&place| extent.contains(place)), count, at), extent);
    }
    reads.into_values().rev().take(3 * WAKE_READS + hot_pages / 128).collect()
}
