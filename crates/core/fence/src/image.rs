//! An image's log, which has three entries that matter: the claim of the name, the fence entry that
//! makes it ready, and the tombstone.
//!
//! A new machine is a [`fork`](crate::fork) of its image. A ready image never changes, so all of it
//! is one share, which is open for as long as nothing follows that fence entry.
//!
//! An image may be a fork of another image, too. That is how the steps of a build, and images with
//! the same layers, share their packs. A build works in *hidden* images, and gives its result a
//! name by making a fork that has no packs of its own.

mod names;

use std::collections::BTreeSet;
use std::sync::OnceLock;

use roost_chunks::PackId;
use roost_store::{Class, Condition, StoreError};
use roost_types::{Epoch, Instant, LogName, Name, Position, Shape};

pub use self::names::{NameState, NamesPage};
use crate::fork::{pin_key_of, share_of};
use crate::index::Intent;
use crate::inheritance::is_inherited;
use crate::log::{Fenced, Log, Writer};
use crate::record::{Birth, Image, Origin, Record, State, Tombstone};
use crate::usage::is_uncounted_copy;
use crate::{Fence, FenceError};

const CLASS: Class = Class::Waiting;

/// The names of hidden images begin with this. No other name sorts before them, so a listing can
/// skip them all.
pub const HIDDEN: &str = "0---";

/// Whether an image of this name is a part of a build, which no client sees.
pub fn is_hidden(name: &Name) -> bool {
    name.as_str().starts_with(HIDDEN)
}

/// The build that `log` is a hidden image of.
fn build_of(log: &LogName) -> Option<[u8; 16]> {
    let (build, _number) = log.name.as_str().strip_prefix(HIDDEN)?.split_once('-')?;
    u128::from_str_radix(build, 16).ok().map(u128::to_be_bytes)
}

/// Makes `id` into that of a build of `project`, by replacing some of its random bits. The packs of a
/// machine then show whose they are, even when its image has been deleted.
pub fn build_id_of(project: &Name, mut id: [u8; 16]) -> [u8; 16] {
    id[12..].copy_from_slice(&blake3::hash(project.as_str().as_bytes()).as_bytes()[..4]);
    id
}

/// Whether the name of `pack` shows that `project` has stored it, for an image.
pub fn is_built_by(project: &Name, pack: &PackId) -> bool {
    match build_of(&pack.log) {
        Some(build) => build_id_of(project, build) == build,
        None => pack.log.name.project().as_ref() == Some(project) && !is_uncounted_copy(pack),
    }
}

impl Image {
    /// One that holds nothing yet. [`Fence::begin_image_as`] gives it its birth.
    pub fn blank(shape: Shape) -> Self {
        let birth = Birth { position: Position::default(), nonce: 0 };
        Self::new(birth, shape, Default::default(), false)
    }

    /// One that begins as a copy of this, which is ready in `log`.
    pub fn fork(&self, log: &LogName) -> Self {
        let (parent, ancestors) = (Some(self.origin(log)), self.ancestors.saturating_add(1));
        let read = BTreeSet::from_iter(self.snapshot.packs().filter_map(|it| build_of(&it.log)));
        let projects_builds = read.into_iter().filter(|it| self.is_projects(log, it)).collect();
        let snapshot = self.snapshot.clone();
        Self { snapshot, parent, ancestors, projects_builds, ..Self::blank(self.shape) }
    }

    /// Whether the project that has this image in `log` has stored `pack`, and not the operator.
    pub fn counts_for(&self, log: &LogName, pack: &PackId) -> bool {
        log.name.project().is_some_and(|project| {
            build_of(&pack.log).is_some_and(|it| self.is_projects(log, &it))
                || is_built_by(&project, pack)
        })
    }

    /// An older release's image lists no builds, but it is a fork of the one that made it.
    fn is_projects(&self, log: &LogName, build: &[u8; 16]) -> bool {
        let parent = self.parent.as_ref().filter(|_| log.name.project().is_some());
        self.projects_builds.contains(build)
            || parent.and_then(|it| build_of(&it.parent)) == Some(*build)
    }

    /// Its tombstone.
    pub fn tombstone(&self, log: &LogName) -> Tombstone {
        let share = share_of(&self.snapshot, self.birth, log, self.birth.position);
        Tombstone::new(Some(self.birth), vec![share], self.parent.clone())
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

/// Why an image was not begun.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum NotBegun {
    /// A ready image has its name.
    #[error("there is already an image of that name")]
    NameTaken,
    /// The image that it was to be a fork of has been deleted.
    #[error("the image that it starts from has been deleted meanwhile")]
    ParentGone,
}

#[roost_types::boxed]
impl Fence {
    /// Claims a name for a new image, unless a ready image has it. An unfinished one is deleted,
    /// which fences its builder out.
    pub async fn begin_image(
        &self,
        name: &Name,
        shape: Shape,
    ) -> Result<Option<Writer>, FenceError> {
        Ok(self.begin_image_as(name, &Image::blank(shape)).await?.ok())
    }

    /// The same, for an image that begins as `first`.
    pub async fn begin_image_as(
        &self,
        name: &Name,
        first: &Image,
    ) -> Result<Result<Writer, NotBegun>, FenceError> {
        assert!(!first.is_ready, "an image is made ready by a fence entry of its own");
        let log = self.log(LogName::image(name));
        log.retry_claim(|| async {
            let last = log.tail(CLASS).await?.map(|tail| tail.record);
            match last.as_ref().and_then(|last| Some((last, last.image()?))) {
                Some((_, image)) if image.is_ready => Ok(Ok(Err(NotBegun::NameTaken))),
                Some((last, image)) => {
                    let tombstone = State::Tombstone(image.tombstone(log.name()));
                    // Whoever wins, the next attempt reads what became of the name.
                    let _ = log.claim(Some(last), last.epoch, tombstone, CLASS).await;
                    Ok(Err(Fenced))
                }
                None => self.write_image_birth(&log, last.as_ref(), first).await,
            }
        })
        .await
    }

    /// Begins an image after `last`, where nothing lives, unless the log has gone on. As for a machine,
    /// the pin comes first, then the look at the parent, and then the birth.
    pub async fn write_image_birth(
        &self,
        log: &Log,
        last: Option<&Record>,
        first: &Image,
    ) -> Result<Result<Result<Writer, NotBegun>, Fenced>, FenceError> {
        let position = last.map(Record::next).unwrap_or_default();
        let birth = Birth { position, nonce: self.env.random() };
        self.write_intent(&Intent { log: log.name().clone(), position }, CLASS).await?;
        if let Some(origin) = &first.parent {
            let pin = pin_key_of(origin, log.name(), birth);
            self.bucket.put(&pin, Vec::new(), Condition::None, CLASS).await?;
            if !self.image_lives(&origin.parent, origin.parent_birth, CLASS).await? {
                // No other attempt has this birth, and so none relies on the pin.
                self.bucket.delete(&[pin], CLASS).await?;
                return Ok(Ok(Err(NotBegun::ParentGone)));
            }
        }
        let state = State::Image(Box::new(Image { birth, ..first.clone() }));
        Ok(log.claim(last, Epoch::default(), state, CLASS).await.map(Ok))
    }

    /// Makes an image ready. Its pin then asks only for the packs that it has kept of its parent's.
    pub async fn finish_image(&self, writer: Writer, image: Image) -> Result<Record, Fenced> {
        let (log, birth, parent) = (writer.log().name().clone(), image.birth, image.parent.clone());
        let (had, mut packs) =
            (writer.last().packs(&log), BTreeSet::from_iter(image.snapshot.packs()));
        assert!(packs.is_subset(&had), "a fence entry brings no packs");
        let state = State::Image(Box::new(Image { is_ready: true, ..image }));
        let record = writer.resign(state, CLASS).await?;
        packs.retain(|pack| is_inherited(pack, &log, birth));
        if let Some(origin) = parent
            && let Err(error) = self.narrow_own_pin(&origin, &log, birth, packs).await
        {
            tracing::warn!(%log, %error, "an image will keep all of the one that it was made from");
        }
        Ok(record)
    }

    /// Deletes the image that has this name before `deadline`, and returns its tombstone. However
    /// long that takes, it spares any later image of the name. The packs stay for as long as a
    /// machine has them pinned.
    pub async fn delete_image(
        &self,
        name: &Name,
        deadline: Instant,
    ) -> Result<Option<Record>, FenceError> {
        let log = self.log(LogName::image(name));
        let meant = OnceLock::new();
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
