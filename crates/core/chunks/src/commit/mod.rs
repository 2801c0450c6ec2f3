//! A commit: the packs that it writes, and what happens once it has landed.
//!
//! A [`Draft`] has `prepare` work out each space's new manifest. That finds the `changes`, asks
//! `compaction` which old chunks to move, has the `packer` give every chunk a place, and has `recount`
//! check the counts of references. The `writer` turns the chunks into bytes, and uploads those that
//! overflow the entry.

mod changes;
mod compaction;
mod packer;
mod prepare;
mod recount;
mod whole;
mod writer;

use bytes::Bytes;
use roost_store::Class;
use roost_types::{LogName, Position};

use self::prepare::{Outcome, prepare};
use self::writer::PackWriter;
use crate::hash::Hash;
use crate::pack::Chunk;
use crate::{Chunks, DraftError, Frozen, Manifest, PackId, Space};

/// One commit of one or more spaces. Dropping it loses nothing, and stops its uploads.
pub struct Draft {
    writer: PackWriter,
    advances: Vec<Advance>,
}

/// A space's part in a commit.
#[derive(Clone, Debug)]
pub struct Added {
    /// What the entry's record should hold for it.
    pub manifest: Manifest,
    /// Whether any page differs from the last commit. The manifest may differ even if none does.
    pub changed: bool,
}

/// A commit that is ready to be written. Dropping it loses nothing.
#[must_use = "call `committed` once the entry has landed"]
pub struct Staged {
    /// The bytes of the entry's body and of its side packs.
    pub bytes: usize,
    chunks: Chunks,
    advances: Vec<Advance>,
}

struct Advance {
    space: Space,
    manifest: Manifest,
    moment: u64,
    serial: u64,
    superseded: Vec<Hash>,
    hot: Vec<Chunk>,
}

impl Draft {
    /// An empty draft of the entry at `position`. Its bucket calls are of this `class`; one of
    /// [`Class::Waiting`] never waits for a read only to compact.
    pub fn new(chunks: &Chunks, log: LogName, position: Position, class: Class) -> Self {
        let writer = PackWriter::new(chunks, PackId { log, position, side: None }, class);
        Self { writer, advances: Vec::new() }
    }

    /// Has each side pack sent again until it lands, so that one which fails does not waste those
    /// that have landed. The draft then lasts as long as an outage does.
    pub fn keep_trying(mut self) -> Self {
        self.writer.keeps_trying = true;
        self
    }

    /// Tells `observer` of each attempt at a side pack, and of its bytes if it landed.
    pub fn observed_by(mut self, observer: impl Fn(Option<usize>) + Send + Sync + 'static) -> Self {
        self.writer.observer = Some(std::sync::Arc::new(observer));
        self
    }

    /// Adds a space, once. Add the one that changes most first: a space knows how much of a shared
    /// pack lies before its own part, and moves out when that is much.
    #[roost_types::boxed]
    pub async fn add(&mut self, frozen: &Frozen) -> Result<Added, DraftError> {
        let earlier = self.advances.iter().flat_map(|it| it.manifest.0.packs.values());
        let shared = earlier.map(|pack| &pack.id).collect();
        let Outcome { manifest, changed, superseded, hot } =
            prepare(&mut self.writer, frozen, shared).await?;
        let (space, moment, serial) = (frozen.space.clone(), frozen.moment, frozen.serial);
        self.advances.push(Advance {
            space,
            manifest: manifest.clone(),
            moment,
            serial,
            superseded,
            hot,
        });
        Ok(Added { manifest, changed })
    }

    /// Waits until the side packs are durable. Unlike [`Draft::finish`], this can be cut short, and
    /// the draft then abandoned.
    pub async fn uploaded(&mut self) -> Result<(), DraftError> {
        self.writer.await_uploads(0).await
    }

    /// Gives the draft up. Returns its side packs, which nothing will ever refer to.
    pub async fn abandon(self) -> Vec<PackId> {
        self.writer.abandon().await
    }

    /// Waits until the side packs are durable. The entry's object must begin with these bytes.
    pub async fn finish(self) -> Result<(Vec<Bytes>, Staged), DraftError> {
        let (bytes, chunks) = (self.writer.bytes, self.writer.chunks.clone());
        Ok((self.writer.finish().await?, Staged { bytes, chunks, advances: self.advances }))
    }
}

impl Staged {
    /// Moves the spaces to their new manifests, once the entry has landed. The packs that those
    /// manifests dropped may be deleted only after this.
    pub fn committed(self) {
        for Advance { space, manifest, moment, serial, superseded, hot } in self.advances {
            space.advance(manifest.clone(), moment, serial);
            self.chunks.0.cache.supersede(&superseded);
            space.node_cache().forget(&superseded);
            if !hot.is_empty() {
                space.node_cache().refresh_in(&self.chunks.0.cache);
            }
            space.background().keep_cached(manifest, hot);
        }
    }
}
