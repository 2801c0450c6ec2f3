//! How a fork keeps its parent's packs from being collected.
//!
//! The parent commits a [`Share`] through its own fence: a list of packs that it will not delete.
//! Each fork then writes a *pin*, an empty object under that share. Neither side locks the other:
//!
//! - a fork writes its pin, *then* checks that the share is still open, and only then is born;
//! - the parent closes the share, *then* lists the pins, and drops the share if there are none.
//!
//! Whichever way the two race, one of them sees the other. Pins are separate objects so that the
//! parent's record, written at every sleep, does not grow with its number of forks.
//!
//! A listing can miss the end of the parent's log, and so show a share as open that has closed. So
//! before it lists the pins, the parent raises its *closing mark* to the position of a record in
//! which the share is closed. A fork reads that mark after its pin, and believes no older record.

use std::collections::BTreeSet;

use roost_chunks::PackId;
use roost_store::{Class, Condition, ETag, Part, StoreError};
use roost_types::codec::DecodeError;
use roost_types::{Kind, LogName, Name, Position};

use crate::index::Intent;
use crate::listing::CLOSING_TAG;
use crate::record::{Birth, Origin, Record, Share, Snapshot};
use crate::tuning::{LATE_PIN_INTERVAL, LATE_PIN_LOOKS};
use crate::{Fence, FenceError};

/// An open share, made by the entry at `id`, of a snapshot of what had its `birth` in `log`.
pub fn share_of(snapshot: &Snapshot, birth: Birth, log: &LogName, id: Position) -> Share {
    share_of_packs(snapshot.packs(), birth, log, id)
}

/// The same, of any `packs` that it reads.
pub fn share_of_packs(
    packs: impl Iterator<Item = PackId>,
    birth: Birth,
    log: &LogName,
    id: Position,
) -> Share {
    let packs: BTreeSet<_> = packs.collect();
    let (own, inherited): (Vec<_>, Vec<_>) = packs.iter().partition(|pack| birth.owns(log, pack));
    let packs = own.iter().map(|pack| (pack.position, pack.side)).collect();
    Share { id, open: true, packs, inherits: !inherited.is_empty() }
}

pub(crate) fn shares_prefix(LogName { kind, name }: &LogName) -> String {
    match kind {
        Kind::Machine => format!("forks/{name}/"),
        _ => format!("forks/{}.{name}/", kind.as_str()),
    }
}

fn closing_key(parent: &LogName, birth: Position) -> String {
    PackId { log: parent.clone(), position: birth, side: Some(CLOSING_TAG) }.key()
}

pub(crate) fn pins_prefix(parent: &LogName, share: Position) -> String {
    format!("{}{share}/", shares_prefix(parent))
}

/// The key of the pin that `child` holds on its `origin`.
pub fn pin_key(origin: &Origin, child: &Name, birth: Birth) -> String {
    let prefix = pins_prefix(&origin.parent, origin.share);
    format!("{prefix}{child}.{}.{:016x}", birth.position, birth.nonce)
}

/// The same for a `child` that may be an image or a volume.
pub fn pin_key_of(origin: &Origin, child: &LogName, birth: Birth) -> String {
    let key = pin_key(origin, &child.name, birth);
    if child.kind == Kind::Machine { key } else { format!("{key}.{}", child.kind.as_str()) }
}

/// The child that holds the pin at `key`.
pub fn parse_pin(key: &str) -> Option<(LogName, Birth)> {
    let mut parts = key.rsplit('/').next()?.split('.');
    let is_named = |kind: &Kind| key.rsplit('.').next() == Some(kind.as_str());
    let kind = [Kind::Image, Kind::Volume].into_iter().find(is_named).unwrap_or(Kind::Machine);
    let child = LogName { kind, name: parts.next()?.parse().ok()? };
    let position = Position::parse(parts.next()?)?;
    Some((child, Birth { position, nonce: u64::from_str_radix(parts.next()?, 16).ok()? }))
}

/// The parent and the share that the pin at `key` is on, if that parent is of this `kind`.
pub(crate) fn parse_share(key: &str, kind: Kind) -> Option<(LogName, Position)> {
    let mut parts = key.split('/').skip(1);
    let parent = LogName { kind, name: parts.next()?.rsplit('.').next()?.parse().ok()? };
    let share = Position::parse(parts.next()?)?;
    key.starts_with(&pins_prefix(&parent, share)).then_some((parent, share))
}

#[roost_types::boxed]
impl Fence {
    /// Pins `origin` for a `child` that is about to be born. False if the share has closed.
    pub async fn pin(
        &self,
        origin: &Origin,
        child: &Name,
        birth: Birth,
        class: Class,
    ) -> Result<bool, FenceError> {
        let child = &LogName::machine(child);
        self.pin_checked_by(origin, child, birth, class, || self.is_open(origin, class)).await
    }

    /// The same, where `check` gives the outcome of a [`Fence::is_open`] that some host begins only after
    /// `check` has been called.
    pub async fn pin_checked_by<F: Future<Output = Result<bool, FenceError>>>(
        &self,
        origin: &Origin,
        child: &LogName,
        birth: Birth,
        class: Class,
        check: impl FnOnce() -> F,
    ) -> Result<bool, FenceError> {
        let pin = pin_key_of(origin, child, birth);
        self.bucket.put(&pin, Vec::new(), Condition::None, class).await?;
        let is_open = check().await?;
        if !is_open {
            self.env.spawn(self.clone().remove_late_pins(origin.clone()));
        }
        Ok(is_open)
    }

    /// Nobody may look at a closed share's pins again. But a late pin cannot simply be removed:
    /// another attempt at the same birth may have come in time, and rely on it.
    async fn remove_late_pins(self, origin: Origin) {
        for _ in 0..LATE_PIN_LOOKS {
            self.env.sleep(LATE_PIN_INTERVAL).await;
            if self.is_pinned(&origin.parent, origin.share).await == Ok(false) {
                return;
            }
        }
    }

    /// Whether new forks could still be made from `origin` at some moment during the call.
    pub async fn is_open(&self, origin: &Origin, class: Class) -> Result<bool, FenceError> {
        if origin.parent.kind == Kind::Image {
            return self.image_lives(&origin.parent, origin.parent_birth, class).await;
        }
        let mark = self.closing_mark(&origin.parent, origin.parent_birth, class).await?;
        let from = mark.map_or(origin.share, |(closed, _)| closed.max(origin.share));
        let Some(tail) = self.log(origin.parent.clone()).tail_from(from, class).await? else {
            self.check_closing_mark(&origin.parent, origin.parent_birth, class).await?;
            return Ok(false);
        };
        let (parent, Some(birth)) = (&tail.record, tail.record.birth()) else { return Ok(false) };
        let share = parent.shares().iter().find(|share| share.id == origin.share && share.open);
        if let Some(grandparent) = parent.origin()
            && share.is_some_and(|share| share.inherits)
        {
            self.note_forks_in(pin_key_of(grandparent, &origin.parent, birth));
        }
        Ok(share.is_some())
    }

    /// Gives a body to the pin of a machine that is being forked in its turn. Should that machine's
    /// log be lost, its pin would otherwise look like that of a birth which never landed.
    fn note_forks_in(&self, pin: String) {
        self.leave_evidence(move |fence| {
            let (key, class) = (pin.clone(), Class::Suspend);
            async move {
                let found = fence.bucket.get(&key, Part::Whole, class).await?;
                if found.size == 0 {
                    let only = Condition::Matches(found.etag);
                    fence.bucket.put(&key, vec!["forked".into()], only, class).await?;
                }
                Ok(())
            }
        });
    }

    /// Whether the forks of a `child` whose log has been lost may still rely on its pin.
    async fn has_forks_since(&self, child: &LogName, birth: Birth) -> Result<bool, FenceError> {
        let shares = self.pinned_shares(child, Class::Background).await?;
        Ok(shares.range(birth.position..).next().is_some())
    }

    /// Fails if the closing mark of what was born at `birth` names a record that `parent` has not
    /// reached. A mark is written only after its record.
    pub async fn check_closing_mark(
        &self,
        parent: &LogName,
        birth: Position,
        class: Class,
    ) -> Result<(), FenceError> {
        let Some((closed, _)) = self.closing_mark(parent, birth, class).await? else {
            return Ok(());
        };
        let log = self.log(parent.clone());
        match log.tail(class).await?.map(|tail| tail.record.position) {
            Some(end) if end < closed && log.ends_at(end, class).await? => {
                let cause = DecodeError::Malformed("a closing mark");
                Err(self.unreadable(closing_key(parent, birth), cause))
            }
            _ => Ok(()),
        }
    }

    /// Shows every later fork of `parent` that shares have closed as in its committed `record`. Only
    /// then does a listing of such a share's pins show all that it will ever have.
    pub async fn mark_closed(&self, parent: &LogName, record: &Record) -> Result<(), FenceError> {
        let (birth, class) = (record.birth().expect("a parent lives").position, Class::Background);
        // The condition keeps a late write from lowering the mark.
        let condition = match self.closing_mark(parent, birth, class).await? {
            Some((closed, _)) if closed >= record.position => return Ok(()),
            Some((_, etag)) => Condition::Matches(etag),
            None => Condition::Absent,
        };
        let body = vec![record.position.to_string().into()];
        self.bucket.put(&closing_key(parent, birth), body, condition, class).await?;
        Ok(())
    }

    async fn closing_mark(
        &self,
        parent: &LogName,
        birth: Position,
        class: Class,
    ) -> Result<Option<(Position, ETag)>, FenceError> {
        let object = match self.bucket.get(&closing_key(parent, birth), Part::Whole, class).await {
            Err(StoreError::NotFound) => return Ok(None),
            object => object?,
        };
        // A damaged mark says nothing, and is replaced at the next closing.
        let closed = str::from_utf8(&object.bytes).ok().and_then(Position::parse);
        Ok(Some((closed.unwrap_or(birth), object.etag)))
    }

    /// Removes the pin of a `child` that will never read an ancestor's pack again.
    pub async fn unpin(
        &self,
        origin: &Origin,
        child: &LogName,
        birth: Birth,
    ) -> Result<(), FenceError> {
        Ok(self.delete_keys(vec![pin_key_of(origin, child, birth)]).await?)
    }

    /// The shares of `parent`, in any of its lives, that have pins.
    pub(crate) async fn pinned_shares(
        &self,
        parent: &LogName,
        class: Class,
    ) -> Result<BTreeSet<Position>, FenceError> {
        let pins = self.bucket.list_all(&shares_prefix(parent), class).await?;
        Ok(pins.iter().filter_map(|pin| Position::parse(pin.key.split('/').nth(2)?)).collect())
    }

    /// Whether a share of `parent` has any pin at all. This changes nothing.
    pub async fn has_pins(
        &self,
        parent: &LogName,
        share: Position,
        class: Class,
    ) -> Result<bool, FenceError> {
        Ok(!self.bucket.list(&pins_prefix(parent, share), None, class).await?.objects.is_empty())
    }

    /// Whether any fork holds, or may come to hold, a pin on a share of `parent`.
    ///
    /// Removes the pins of forks that lost their position. One that was born removes its own, and
    /// one still pending is left for the reader of the index to abort.
    pub async fn is_pinned(&self, parent: &LogName, share: Position) -> Result<bool, FenceError> {
        let class = Class::Background;
        loop {
            let page = self.bucket.list(&pins_prefix(parent, share), None, class).await?;
            for pin in page.objects {
                let Some((child, birth)) = parse_pin(&pin.key) else {
                    self.warn_of(&pin.key, "it is not a pin, and is counted as one");
                    return Ok(true);
                };
                let log = self.log(child);
                let born = match log.read(birth.position, class).await {
                    // The child was damaged, and has been deleted and collected.
                    Err(error) if error.is_filler() => {
                        self.bucket.delete(&[pin.key], class).await?;
                        continue;
                    }
                    Err(error) if error.is_damage() => return Ok(true),
                    born => born?,
                };
                match born {
                    Some(record) if record.birth() == Some(birth) => return Ok(true),
                    // It was born, so its log has been lost.
                    _ if pin.size > 0 && self.has_forks_since(log.name(), birth).await? => {
                        return Ok(true);
                    }
                    Some(_) => self.bucket.delete(&[pin.key], class).await?,
                    None => {
                        // Its creator may have died before writing the intent record.
                        self.write_intent(
                            &Intent { log: log.name().clone(), position: birth.position },
                            class,
                        )
                        .await?;
                        return Ok(true);
                    }
                }
            }
            // Every pin of this page has been removed, so the next page is now the first.
            if !page.more {
                return Ok(false);
            }
        }
    }
}
