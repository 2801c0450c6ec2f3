//! Reading the packs that many machines share, an image's or a parent's, through a peer.
//!
//! After a mass failover every host wants the same packs in the same second. So hashing gives each
//! such pack a *home*, which reads it from the bucket and holds what it read for a few seconds. A
//! home is only a cache: its bytes are checked like any others, and if it fails the bucket is read.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::{BoxFuture, Shared, join_all};
use roost_store::Class;
use roost_types::{LogName, PAGE_BYTES};
use serde::{Deserialize, Serialize};
use tokio::sync::oneshot;

use super::Chunks;
use crate::PackId;
use crate::prefetch::LastHost;
use crate::tuning::{HOLD_FOR_PEERS, MAX_HELD_BYTES, SHARED_BLOCK_BYTES};

/// A read of a pack that one host asks another to make.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PackRead {
    /// The pack.
    pub id: PackId,
    /// The bytes of its object.
    pub bytes: Range<u64>,
    /// Whether a request is waiting for them.
    pub is_awaited: bool,
}

/// The way to the homes of shared packs.
pub trait PackHomes: Send + Sync {
    /// Has the pack's home call [`Chunks::read_as_home`]. With None, the caller reads the bucket.
    fn read(&self, read: PackRead) -> BoxFuture<'_, Option<Bytes>>;

    /// The host from which the machine of this `log` has lately come.
    fn last_host_of(&self, _log: &LogName) -> LastHost {
        LastHost::default()
    }
}

/// Whose spaces a [`Chunks`] is for. Every pack that another log wrote counts as shared.
pub(crate) struct Sharing {
    log: LogName,
    homes: Arc<dyn PackHomes>,
}

/// What a home has read lately, or is reading, oldest first.
#[derive(Default)]
pub(crate) struct HeldReads(VecDeque<HeldRead>);

#[derive(Clone)]
struct HeldRead {
    read: PackRead,
    /// The bytes stop short where the object ends.
    outcome: Shared<oneshot::Receiver<Bytes>>,
}

impl HeldRead {
    fn serves(&self, read: &PackRead) -> bool {
        // A waiting request must not queue behind a read of a lesser class.
        self.read.id == read.id && (self.read.is_awaited || !read.is_awaited || self.is_done())
    }

    fn is_done(&self) -> bool {
        self.outcome.clone().now_or_never().is_some()
    }
}

impl HeldReads {
    /// Drops old reads until there is room for so many bytes. One that is in flight must stay.
    fn make_room(&mut self, bytes: u64) -> bool {
        let size = |held: &HeldRead| held.read.bytes.end - held.read.bytes.start;
        let mut total = bytes.saturating_add(self.0.iter().map(size).sum());
        self.0.retain(|held| {
            let goes = total > MAX_HELD_BYTES && held.is_done();
            total -= if goes { size(held) } else { 0 };
            !goes
        });
        total <= MAX_HELD_BYTES
    }
}

impl Chunks {
    /// The same source, for the spaces of `log`. It reads other logs' packs through their homes.
    pub fn for_log(&self, log: LogName, homes: Arc<dyn PackHomes>) -> Self {
        Self(self.0.clone(), Some(Arc::new(Sharing { log, homes })))
    }

    /// Whose spaces it is for, if it has been told.
    pub(crate) fn log(&self) -> Option<&LogName> {
        self.1.as_ref().map(|sharing| &sharing.log)
    }

    pub(crate) fn last_host(&self) -> LastHost {
        self.1.as_ref().map(|it| it.homes.last_host_of(&it.log)).unwrap_or_default()
    }

    pub(super) fn without_homes(&self) -> Self {
        Self(self.0.clone(), None)
    }

    /// These bytes of a pack, if it is shared and its home gives them.
    pub(super) async fn ask_home(
        &self,
        id: &PackId,
        bytes: Range<u64>,
        class: Class,
    ) -> Option<Bytes> {
        let sharing = self.1.as_ref().filter(|sharing| sharing.log != id.log)?;
        let is_awaited = class == Class::Waiting;
        sharing.homes.read(PackRead { id: id.clone(), bytes, is_awaited }).await
    }

    /// Gives the bytes from the reads that this host holds, and reads the bucket for the rest. None
    /// if it has no room or the bucket fails. The reads go on if the caller gives up.
    #[roost_types::boxed]
    pub async fn read_as_home(&self, read: &PackRead) -> Option<Bytes> {
        let parts = self.hold(read)?;
        let outcomes = join_all(parts.iter().map(|(held, _)| held.outcome.clone())).await;
        let mut pieces = Vec::new();
        for ((held, part), outcome) in parts.iter().zip(outcomes) {
            let (bytes, at) = (outcome.ok()?, |it| (it - held.read.bytes.start) as usize);
            pieces.push(bytes.slice_ref(bytes.get(at(part.start)..at(part.end))?));
        }
        Some(if pieces.len() == 1 { pieces.remove(0) } else { pieces.concat().into() })
    }

    /// Divides a read between held reads, and starts those that are missing, in whole blocks.
    fn hold(&self, read: &PackRead) -> Option<Vec<(HeldRead, Range<u64>)>> {
        let (mut reads, mut parts) = (self.0.held_reads.lock(), Vec::new());
        let Range { start: mut next, end } = read.bytes;
        while next < end {
            let usable = reads.0.iter().filter(|it| it.serves(read) && it.read.bytes.end > next);
            let held = match usable.min_by_key(|it| it.read.bytes.start) {
                Some(held) if held.read.bytes.start <= next => held.clone(),
                later => {
                    let limit = later.map_or(u64::MAX, |it| it.read.bytes.start);
                    let last = end.checked_next_multiple_of(SHARED_BLOCK_BYTES)?.min(limit);
                    let bytes = next - next % SHARED_BLOCK_BYTES..last;
                    reads.make_room(bytes.end - bytes.start).then_some(())?;
                    let held = self.start_held_read(PackRead { bytes, ..read.clone() });
                    reads.0.push_back(held.clone());
                    held
                }
            };
            let part = next..end.min(held.read.bytes.end);
            next = part.end;
            parts.push((held, part));
        }
        Some(parts)
    }

    fn start_held_read(&self, read: PackRead) -> HeldRead {
        let (sender, receiver) = oneshot::channel();
        let held = HeldRead { read: read.clone(), outcome: receiver.shared() };
        let (chunks, outcome) = (self.clone(), held.outcome.downgrade());
        self.0.env.spawn(async move {
            let class = if read.is_awaited { Class::Waiting } else { Class::Background };
            let count = (read.bytes.end - read.bytes.start) as usize / PAGE_BYTES;
            if let Ok(bytes) = chunks.read_bucket(&read.id, read.bytes, count, class).await {
                let _ = sender.send(bytes);
                chunks.0.env.sleep(HOLD_FOR_PEERS).await;
            }
            if let Some(outcome) = outcome.and_then(|it| it.upgrade()) {
                chunks.0.held_reads.lock().0.retain(|held| !held.outcome.ptr_eq(&outcome));
            }
        });
        held
    }
}
