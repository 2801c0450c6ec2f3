//! Images' names: listing them, and telling one that is free from one that is passing to a new image.
//!
//! A name passes on by a tombstone, a birth and the entry that makes that ready. The first two say so
//! themselves. Older releases go by a mark beside the log, which is written and read too.

use std::collections::BTreeMap;

use roost_store::{Condition, Listed, Part, StoreError};
use roost_types::{Epoch, Kind, LogName, Name};

use super::{CLASS, HIDDEN};
use crate::log::{Fenced, Log};
use crate::record::{Record, State, Tombstone};
use crate::tuning::LONGEST_MOVE_OF_A_NAME;
use crate::{Fence, FenceError};

/// How an image's name stands at some moment.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum NameState {
    /// A ready image has it.
    Held,
    /// It is passing from one image to another, and whoever wants it should wait.
    Moving,
    /// No ready image has it.
    Free,
}

/// Part of a listing of images' logs. That is in the order of keys, where `a-b` comes before `a`.
pub struct NamesPage {
    /// Each name with the last object of its log that the page has.
    pub names: BTreeMap<Name, Listed>,
    /// Where the next page begins, if there is one.
    pub next: Option<String>,
}

impl NamesPage {
    /// The name whose log may go on in the next page.
    pub fn last_name(&self) -> Option<Name> {
        self.next.as_ref()?.split('/').next()?.parse().ok()
    }
}

fn moving_key(name: &Name) -> String {
    format!("builds/moving/{name}")
}

fn key(start: &str) -> String {
    format!("{}s/{start}", Kind::Image.as_str())
}

fn by_name(listed: Vec<Listed>) -> BTreeMap<Name, Listed> {
    let named = |it: Listed| Some((it.key.split('/').nth(1)?.parse().ok()?, it));
    let mut names = BTreeMap::new();
    names.extend(listed.into_iter().filter_map(named));
    names
}

#[roost_types::boxed]
impl Log {
    /// Writes a tombstone after `last`, unless the log has gone on. It ends any image that lives there,
    /// and shuts out every writer that has read no further.
    pub async fn end_image(
        &self,
        last: Option<&Record>,
        moving_since_unix_ms: Option<u64>,
    ) -> Result<Record, Fenced> {
        let of_image = last.and_then(Record::image).map(|image| image.tombstone(self.name()));
        let tombstone = Tombstone { moving_since_unix_ms, ..of_image.unwrap_or_default() };
        let writer = self.claim(last, Epoch::default(), State::Tombstone(tombstone), CLASS).await?;
        Ok(writer.last().clone())
    }
}

#[roost_types::boxed]
impl Fence {
    /// Tells hosts of older releases that `name` is about to pass to another image, or has.
    pub async fn mark_name_moving(&self, name: &Name, is_moving: bool) -> Result<(), StoreError> {
        let (key, date) = (moving_key(name), self.bucket.unix_time_ms().to_string());
        match is_moving {
            true => {
                self.bucket.put(&key, vec![date.into()], Condition::None, CLASS).await.map(drop)
            }
            false => self.bucket.delete(&[key], CLASS).await,
        }
    }

    /// How `name` stands, as of some moment during the call.
    pub async fn name_state(&self, name: &Name) -> Result<NameState, FenceError> {
        let marked_unix_ms = match self.bucket.get(&moving_key(name), Part::Whole, CLASS).await {
            Err(StoreError::NotFound) => None,
            mark => str::from_utf8(&mark?.bytes).ok().and_then(|it| it.parse().ok()),
        };
        let tail = self.log(LogName::image(name)).tail(CLASS).await?;
        let logged_unix_ms = match tail.map(|tail| tail.record.state) {
            Some(State::Image(image)) if image.is_ready => return Ok(NameState::Held),
            Some(State::Image(image)) => image.moving_since_unix_ms,
            Some(State::Tombstone(tombstone)) => tombstone.moving_since_unix_ms,
            _ => None,
        };
        let is_moving = marked_unix_ms.max(logged_unix_ms).is_some_and(|began_unix_ms| {
            let age_ms = self.bucket.unix_time_ms().saturating_sub(began_unix_ms);
            u128::from(age_ms) < LONGEST_MOVE_OF_A_NAME.as_millis()
        });
        Ok(if is_moving { NameState::Moving } else { NameState::Free })
    }

    /// Every name that begins with `start` and that an image has or has had, with the last object in
    /// its log.
    pub async fn image_names(&self, start: &str) -> Result<BTreeMap<Name, Listed>, FenceError> {
        Ok(by_name(self.bucket.list_all(&key(start), CLASS).await?))
    }

    /// A page of the same, without hidden images. `from` is a name, or the last page's `next`.
    pub async fn image_names_from(&self, start: &str, from: &str) -> Result<NamesPage, FenceError> {
        let past_hidden = start.is_empty().then(|| key(&format!("{HIDDEN}~")));
        let after = past_hidden.max((from > start).then(|| key(from)));
        let page = self.bucket.list(&key(start), after.as_deref(), CLASS).await?;
        let last = page.objects.last().filter(|_| page.more);
        let next = last.and_then(|it| Some(it.key.split_once('/')?.1.into()));
        Ok(NamesPage { next, names: by_name(page.objects) })
    }
}
