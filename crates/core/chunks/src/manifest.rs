//! The manifest: one space as committed, and the root of the hashes that vouch for it.

use std::collections::BTreeMap;
use std::sync::Arc;

use roost_types::{LogName, PAGE_BYTES, Position};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::frames::Frames;
use crate::hash::Hash;
use crate::pack::{Chunk, Extent, MAX_PACK_CHUNKS, Pack, PackNumber, Place};
use crate::references::References;
use crate::{PackId, ReadError};

/// One space as committed. The default is all zeros. Cloning it is cheap.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Manifest(pub(crate) Arc<Layout>);

impl Manifest {
    /// Every object that is needed to read it, once each.
    pub fn packs(&self) -> impl Iterator<Item = PackId> + '_ {
        self.0.packs.values().map(|pack| pack.id.clone())
    }

    /// One that is all zeros, and yet keeps these packs.
    pub fn naming(packs: impl IntoIterator<Item = PackId>) -> Self {
        let references = References::default();
        let packs =
            packs.into_iter().map(|id| Pack { id, start: 0, count: 0, references, frames: None });
        Self(Arc::new(Layout { packs: (0..).zip(packs).collect(), ..Layout::default() }))
    }

    /// The same manifest, for copies of its packs that have the names which `rename` gives.
    pub fn with_packs_renamed(&self, rename: impl Fn(&PackId) -> PackId) -> Self {
        let mut layout = Layout::clone(&self.0);
        layout.packs.values_mut().for_each(|pack| pack.id = rename(&pack.id));
        Self(Arc::new(layout))
    }

    /// Whether some pages are stored as patches.
    pub fn has_patches(&self) -> bool {
        !self.0.patches.is_empty()
    }

    /// How much it holds: pages that are not zero, and its map.
    pub fn live_bytes(&self) -> u64 {
        bytes_of(self.0.packs.values().map(Pack::live))
    }

    /// How much of it lies in the packs of `log`, and so is not shared with an ancestor.
    pub fn live_bytes_in(&self, log: &LogName) -> u64 {
        bytes_of(self.0.packs.values().filter(|pack| pack.id.log == *log).map(Pack::live))
    }

    /// How much it keeps of each of its packs, live or not, before compression.
    pub fn pack_bytes(&self) -> impl Iterator<Item = (&PackId, u64)> {
        self.0.packs.values().map(|it| (&it.id, bytes_of([it.start, it.count].into_iter())))
    }

    /// How much these spaces keep of the packs of `log`, live or not, before compression. It leaves
    /// out the end of a pack if that belongs to a space which has since moved out.
    pub fn stored_bytes_in(spaces: &[&Self], log: &LogName) -> u64 {
        let mut ends: BTreeMap<&PackId, u32> = BTreeMap::new();
        for pack in spaces.iter().flat_map(|it| it.0.packs.values()).filter(|it| it.id.log == *log)
        {
            let end = ends.entry(&pack.id).or_default();
            *end = (pack.start + pack.count).max(*end);
        }
        bytes_of(ends.into_values())
    }
}

fn bytes_of(chunks: impl Iterator<Item = u32>) -> u64 {
    chunks.map(u64::from).sum::<u64>() * PAGE_BYTES as u64
}

/// What a [`Manifest`] says.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct Layout {
    pub packs: BTreeMap<PackNumber, Pack>,
    /// The page map, newest first. The first layer that has a page decides it.
    pub layers: Vec<Layer>,
    /// How pages differ from the chunks that the map names, newest first. Only format 6 has these.
    pub patches: Vec<Layer>,
    /// The chunks that list the working set.
    pub working_set: Vec<Chunk>,
    /// What to read, all at once, to wake on an empty cache. It is only a hint.
    pub wake_reads: Vec<Extent>,
    /// How many chunks compaction may still write at its own discretion. It may be negative.
    pub credit: i64,
}

/// A sorted run of the page map: a tree of chunks, written leaves first and root last.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Layer {
    pub root_hash: Hash,
    pub entries: u64,
    pub extents: Vec<Extent>,
}

impl Layer {
    pub fn places(&self) -> impl DoubleEndedIterator<Item = Place> + '_ {
        self.extents.iter().flat_map(Extent::places)
    }

    pub fn nodes(&self) -> u64 {
        self.extents.iter().map(|extent| u64::from(extent.count)).sum()
    }

    pub fn root(&self) -> Result<Chunk, ReadError> {
        let place = self.places().next_back().ok_or(ReadError::Malformed)?;
        Ok(Chunk { place, hash: self.root_hash })
    }
}

impl Layout {
    /// The pack that `place` is in.
    pub fn pack(&self, place: Place) -> Result<&Pack, ReadError> {
        let pack = self.packs.get(&place.pack).filter(|pack| place.index < pack.count);
        pack.ok_or(ReadError::Malformed)
    }

    /// The layers of its patches and of its map.
    pub fn all_layers(&self) -> impl Iterator<Item = &Layer> {
        self.patches.iter().chain(&self.layers)
    }

    /// All that it has written in each of its packs.
    pub fn whole_packs(&self) -> Vec<Extent> {
        self.packs.iter().map(|(&pack, it)| Extent { pack, first: 0, count: it.count }).collect()
    }

    /// How many chunks its patches fill.
    pub fn patch_chunks(&self) -> u64 {
        self.patches.iter().map(Layer::nodes).sum()
    }

    /// Whether all that it names lies in its packs. A manifest that is not sound cannot be decoded.
    pub fn is_sound(&self) -> bool {
        let holds = |extent: &Extent| {
            let pack = self.packs.get(&extent.pack);
            extent.count > 0 && pack.is_some_and(|pack| extent.indexes().end <= pack.count)
        };
        self.packs.values().all(|pack| pack.count <= MAX_PACK_CHUNKS && pack.start < 1 << 24)
            && self.packs.values().all(|pack| pack.frames.iter().all(|it| it.fit(pack.count)))
            && self.all_layers().all(|it| !it.extents.is_empty() && it.extents.iter().all(holds))
            && self.working_set.iter().all(|chunk| self.pack(chunk.place).is_ok())
            && self.wake_reads.iter().all(holds)
    }
}

/// A manifest as it is stored. Its variant is the version of the manifest, and of the packs' bytes.
#[derive(Serialize, Deserialize)]
enum Stored {
    /// Every chunk takes 4,096 bytes of its pack.
    Uncompressed(StoredLayout),
    /// The listed packs are compressed, and the others are not.
    Compressed(StoredLayout, Vec<(PackNumber, Frames)>),
    /// The same, with layers of patches.
    Patched(StoredLayout, Vec<(PackNumber, Frames)>, Vec<Layer>),
}

#[derive(Serialize, Deserialize)]
struct StoredLayout {
    logs: Vec<LogName>,
    /// By pack number.
    packs: Vec<StoredPack>,
    layers: Vec<Layer>,
    working_set: Vec<Chunk>,
    wake_reads: Vec<Extent>,
    credit: i64,
}

/// `released` is the checksum that the pack would have if all of it were in use, less its real one.
#[derive(Serialize, Deserialize)]
enum StoredPack {
    Vacant,
    Named {
        log: usize,
        position: Position,
        side: Option<u64>,
        start: u32,
        count: u32,
        references: u32,
        released: i64,
    },
    /// The side pack written after the one before it here, and as long. A gibibyte takes up to 256.
    NextSide {
        unreferenced: i64,
        released: i64,
    },
}

fn references_of(written: u32, count: u32, released: i64) -> References {
    References {
        count,
        checksum: References::to_all(written).checksum.wrapping_sub_signed(released),
    }
}

fn next_side(previous: &Pack, references: References) -> Option<Pack> {
    let id = PackId { side: Some(previous.id.side?.wrapping_add(1)), ..previous.id.clone() };
    Some(Pack { id, start: 0, count: previous.count, references, frames: None })
}

impl From<&Layout> for Stored {
    fn from(layout: &Layout) -> Self {
        let (mut logs, mut packs, mut previous) = (Vec::new(), Vec::new(), None);
        let mut frames = Vec::new();
        for (&number, pack) in &layout.packs {
            frames.extend(pack.frames.as_deref().map(|frames| (number, frames.clone())));
            packs.resize_with(number as usize, || StoredPack::Vacant);
            let Pack { ref id, start, count, references, .. } = *pack;
            let expected = previous.replace(pack).and_then(|it| next_side(it, references));
            let References { count: references, checksum } = references;
            let released = References::to_all(count).checksum.wrapping_sub(checksum).cast_signed();
            packs.push(
                if expected.is_some_and(|it| (&it.id, it.start, it.count) == (id, start, count)) {
                    let unreferenced = i64::from(count) - i64::from(references);
                    StoredPack::NextSide { unreferenced, released }
                } else {
                    let log = logs.iter().position(|log| *log == id.log).unwrap_or_else(|| {
                        logs.push(id.log.clone());
                        logs.len() - 1
                    });
                    let (position, side) = (id.position, id.side);
                    StoredPack::Named { log, position, side, start, count, references, released }
                },
            );
        }
        let stored = StoredLayout {
            logs,
            packs,
            layers: layout.layers.clone(),
            working_set: layout.working_set.clone(),
            wake_reads: layout.wake_reads.clone(),
            credit: layout.credit,
        };
        if !layout.patches.is_empty() {
            Self::Patched(stored, frames, layout.patches.clone())
        } else if frames.is_empty() {
            Self::Uncompressed(stored)
        } else {
            Self::Compressed(stored, frames)
        }
    }
}

impl Stored {
    fn into_layout(self) -> Option<Layout> {
        let (layout, frames, patches) = match self {
            Self::Uncompressed(layout) => (layout, Vec::new(), Vec::new()),
            Self::Compressed(layout, frames) => (layout, frames, Vec::new()),
            Self::Patched(layout, frames, patches) => (layout, frames, patches),
        };
        let StoredLayout { logs, packs: stored, layers, working_set, wake_reads, credit } = layout;
        let mut packs = BTreeMap::new();
        for (number, pack) in (0..).zip(stored) {
            let pack = match pack {
                StoredPack::Vacant => continue,
                StoredPack::Named { log, position, side, start, count, references, released } => {
                    let references = references_of(count, references, released);
                    let id = PackId { log: logs.get(log)?.clone(), position, side };
                    Pack { id, start, count, references, frames: None }
                }
                StoredPack::NextSide { unreferenced, released } => {
                    let previous: &Pack = packs.last_key_value()?.1;
                    let count = i64::from(previous.count).checked_sub(unreferenced)?;
                    let references =
                        references_of(previous.count, count.try_into().ok()?, released);
                    next_side(previous, references)?
                }
            };
            packs.insert(number, pack);
        }
        for (number, frames) in frames {
            packs.get_mut(&number)?.frames = Some(Arc::new(frames));
        }
        Some(Layout { packs, layers, patches, working_set, wake_reads, credit })
            .filter(Layout::is_sound)
    }
}

impl Serialize for Manifest {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        Stored::from(&*self.0).serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Manifest {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let layout = Stored::deserialize(deserializer)?.into_layout();
        let layout = layout.ok_or_else(|| serde::de::Error::custom("an inconsistent manifest"))?;
        Ok(Self(Arc::new(layout)))
    }
}
