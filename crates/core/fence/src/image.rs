//! An image's log, which has three entries that matter: the claim of the name, the fence entry that
//! makes it ready, and the tombstone.
//!
//! A new machine is a [`fork`](crate::fork) of its image. A ready image never changes, so all of it
//! is one share, which is open for as long as nothing follows that fence entry.

use std::collections::BTreeMap;
use std::sync::OnceLock;

use roost_store::{Class, Listed, StoreError};
use roost_types::{Epoch, Instant, Kind, LogName, Name, Position, Shape};

use crate::fork::share_of;
use crate::log::{Fenced, Writer};
use crate::record::{Image, Origin, Record, State, Tombstone};
use crate::{Fence, FenceError};

const CLASS: Class = Class::Waiting;

impl Image {
    /// Its tombstone.
    pub fn tombstone(&self, log: &LogName) -> Tombstone {
        let share = share_of(&self.snapshot, self.birth, log, self.birth.position);
        Tombstone::new(Some(self.birth), vec![share], None)
    }

    /// What its machines pin.
    pub fn origin(&self, log: &LogName) -> Origin {
        Origin {
            parent: log.clone(),
            parent_birth: self.birth.position,
            share: self.birth.position,
        }
    }
}

impl Fence {
    /// Claims a name for a new image, unless a ready image has it. An unfinished one is deleted,
    /// which fences its builder out.
    pub async fn begin_image(
        &self,
        name: &Name,
        shape: Shape,
    ) -> Result<Option<Writer>, FenceError> {
        let log = self.log(LogName::image(name));
        log.retry_claim(|| async {
            let last = log.tail(CLASS).await?.map(|tail| tail.record);
            match last.as_ref().and_then(|last| Some((last, last.image()?))) {
                Some((_, image)) if image.is_ready => Ok(Ok(None)),
                Some((last, image)) => {
                    let tombstone = State::Tombstone(image.tombstone(log.name()));
                    // Whoever wins, the next attempt reads what became of the name.
                    let _ = log.claim(Some(last), last.epoch, tombstone, CLASS).await;
                    Ok(Err(Fenced))
                }
                None => {
                    let snapshot = Default::default();
                    let image = |birth| Image::new(birth, shape, snapshot, false);
                    let state = |birth| State::Image(Box::new(image(birth)));
                    Ok(log.claim_for_birth(last.as_ref(), state, CLASS).await?.map(Some))
                }
            }
        })
        .await
    }

    /// Deletes the image that has this name before `deadline`, and returns its tombstone. However
    /// long that takes, it spares any later image of the name. The packs stay for as long as a
    /// machine has them pinned.
    pub async fn delete_image(
        &self,
        name: &Name,
        deadline: Instant,
    ) -> Result<Option<Record>, FenceError> {
        let (log, meant) = (self.log(LogName::image(name)), OnceLock::new());
        log.retry_claim(|| async {
            let Some(tail) = log.tail(CLASS).await? else { return Ok(Ok(None)) };
            let Some(image) = tail.record.image() else { return Ok(Ok(None)) };
            if meant.get().is_none() && self.env.now() >= deadline {
                return Err(StoreError::Busy.into());
            }
            if *meant.get_or_init(|| image.birth) != image.birth {
                return Ok(Ok(None));
            }
            let tombstone = State::Tombstone(image.tombstone(log.name()));
            let claimed = log.claim(Some(&tail.record), Epoch::default(), tombstone, CLASS).await;
            Ok(claimed.map(|writer| Some(writer.last().clone())))
        })
        .await
    }

    /// Every name that an image has or has had, with the last object in its log.
    pub async fn image_names(&self) -> Result<BTreeMap<Name, Listed>, FenceError> {
        let listed = self.bucket.list_all(&format!("{}s/", Kind::Image.as_str()), CLASS).await?;
        let named = |it: Listed| Some((it.key.split('/').nth(1)?.parse().ok()?, it));
        let mut names = BTreeMap::new();
        names.extend(listed.into_iter().filter_map(named));
        Ok(names)
    }

    /// Whether the image that was ready at this `birth` has no tombstone yet.
    pub async fn image_lives(
        &self,
        log: &LogName,
        birth: Position,
        class: Class,
    ) -> Result<bool, FenceError> {
        // The birth and the fence entry each end a generation, and a tombstone is never deleted.
        let tombstone = Position { generation: birth.generation + 2, index: 0 };
        Ok(self.log(log.clone()).read(tombstone, class).await?.is_none())
    }
}
