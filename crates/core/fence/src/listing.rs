//! Listing a log, and what the keys show without any of the objects being read.
//!
//! A listing is sure to show only what exists from its beginning to its end. It can miss both the
//! last entry, if that is deleted meanwhile, and the one that replaced it.
//!
//! **Stored data** is safe from that with no clock.
//!
//! - Whoever claims a log knows that its writer's [`Tenure`](crate::gc::Tenure) is over. So an entry
//!   later than all that the writer may delete stays until a fence entry follows it. One listing can
//!   miss both of those, but the next shows the fence entry. So a claim is confirmed by two.
//! - A fork believes no record that is older than its parent's closing mark: see [`crate::fork`].
//!
//! **A reader that only answers,** as for a status or an export, may list while the writer is at
//! work. So entries are also deleted late, and a reader times its listings.
//!
//! - Every entry stays for [`DELETE_DELAY`] after it has been replaced. So a listing that took less
//!   shows the entry that was last when it began.
//! - So a slower listing can miss the end only if a batch of deletes is made up while it runs. A
//!   writer makes few of those in a [`DELETE_WINDOW`]. Anyone else deletes only what a fence entry
//!   follows, and the next listing shows that entry. So one of [`SLOW_LISTINGS`] reaches the end.

use std::collections::BTreeSet;

use roost_chunks::PackId;
use roost_store::{Class, StoreError};
use roost_types::{Instant, Position};

use crate::FenceError;
use crate::log::Log;
use crate::tuning::{CONFIRMING_LISTINGS, DELETE_DELAY, DELETE_WINDOW, SLOW_LISTINGS, held_for};

/// The side tag of a progress mark. Like any side pack, it shows that the entry before it landed.
pub(crate) const PROGRESS_TAG: u64 = 0;
/// The side tag of an empty object which says that the damaged entry at its position may be a fence
/// entry.
pub(crate) const MAY_FENCE_TAG: u64 = 1;
/// The side tag, at a machine's birth, of its closing mark.
pub(crate) const CLOSING_TAG: u64 = 2;

#[roost_types::boxed]
impl Log {
    /// Every entry and side pack at `from` or later, in order. If the log is being written, its
    /// last entries may be missing.
    pub async fn objects(&self, from: Position, class: Class) -> Result<Vec<PackId>, FenceError> {
        Ok(self.list(from, class).await?.0)
    }

    /// The same, and certain to reach the entry that was last when the call began. It takes at
    /// least so many `listings`.
    pub(crate) async fn objects_to_end(
        &self,
        mut from: Position,
        listings: usize,
        class: Class,
    ) -> Result<Vec<PackId>, FenceError> {
        let (mut objects, mut beginnings) = (Vec::<PackId>::new(), Vec::new());
        while beginnings.len() < 2 * SLOW_LISTINGS {
            let (listed, began) = self.list(from, class).await?;
            objects.retain(|object| object.position <= from);
            objects.extend(listed);
            objects.sort();
            objects.dedup();
            beginnings.push(began);
            let were_within = |count: usize, delay| {
                let first = beginnings.iter().nth_back(count - 1);
                first.is_some_and(|&first| self.fence.env.now() < first + held_for(delay))
            };
            let is_timely =
                were_within(1, DELETE_DELAY) || were_within(SLOW_LISTINGS, DELETE_WINDOW);
            if is_timely && beginnings.len() >= listings {
                return Ok(objects);
            }
            // Only the end is in doubt, and a long history may be what took the time.
            from = last_entry(&objects).unwrap_or(from);
        }
        Err(StoreError::Busy.into())
    }

    /// Whether the entry at `position` was the end of the log when the call began.
    pub(crate) async fn ends_at(
        &self,
        position: Position,
        class: Class,
    ) -> Result<bool, FenceError> {
        Ok(last_entry(&self.objects_to_end(position, CONFIRMING_LISTINGS, class).await?)
            == Some(position))
    }

    #[roost_types::boxed]
    async fn list(
        &self,
        from: Position,
        class: Class,
    ) -> Result<(Vec<PackId>, Instant), FenceError> {
        // A listing begins after the key that it is given, and this sorts just before `from`.
        let (prefix, key) = (self.name().prefix(), self.entry(from).key());
        let before = (from != Position::default()).then(|| &key[..key.len() - 1]);
        let (listed, began) = self.fence.bucket.list_rest_timed(&prefix, before, class).await?;
        let objects = listed.iter().filter_map(|object| PackId::parse(&object.key));
        Ok((objects.filter(|object| object.position >= from).collect(), began))
    }
}

/// The last entry of each generation, which is its fence entry if it has one yet, and any damaged
/// entry that may be a fence entry.
pub fn fence_entries(objects: &[PackId]) -> BTreeSet<Position> {
    let entries: BTreeSet<_> =
        objects.iter().filter(|object| object.side.is_none()).map(|entry| entry.position).collect();
    let mut generation = None;
    let is_last =
        |position: &Position| generation.replace(position.generation) != Some(position.generation);
    let damaged = objects.iter().filter(|object| object.side == Some(MAY_FENCE_TAG));
    entries.into_iter().rev().filter(is_last).chain(damaged.map(|tag| tag.position)).collect()
}

/// Whether `object` is one of the marks that [`crate::damage`] and [`crate::fork`] leave among a
/// log's side packs.
pub fn is_mark(object: &PackId) -> bool {
    matches!(object.side, Some(PROGRESS_TAG | MAY_FENCE_TAG | CLOSING_TAG))
}

pub(crate) fn last_entry(objects: &[PackId]) -> Option<Position> {
    objects.iter().filter(|object| object.side.is_none()).map(|entry| entry.position).max()
}
