//! Which packs of a deleted machine its forks, and their forks, may still read.
//!
//! A record refers to no older pack that the record before it did not, and a fork begins with a
//! snapshot of its parent. So all that a machine and its descendants will ever inherit is in that
//! machine's first entry. As the machine replaces those pages, its owner lists in its pin the packs
//! that are left. Once the machine has been deleted, its collector lists there what its own forks
//! inherit through it.
//!
//! Each such list stays true for ever, so it may be written by anyone, in any order, however late.
//! Where there is none to be had, the whole share is kept.
//!
//! A copy of a volume, and an image that is made from another, list their packs in the same way. A
//! machine keeps all of its image.

use std::collections::BTreeSet;

use roost_chunks::PackId;
use roost_store::{Class, Condition, ETag, Listed, Part, StoreError};
use roost_types::LogName;
use roost_types::codec::Format;
use serde::{Deserialize, Serialize};

use crate::fork::{parse_pin, pin_key_of, pins_prefix};
use crate::record::{Birth, Machine, Origin, Record, Share, State, Tombstone};
use crate::tuning::MAX_PINS_READ;
use crate::{Fence, FenceError};

/// The packs that are read through one pin, at most. A machine lists none of an image's.
#[derive(Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct Inherited(BTreeSet<PackId>);

impl Format for Inherited {
    const NAME: &'static str = "a pin's list of packs";
    const VERSION: u8 = 1;
}

impl Inherited {
    /// The hash covers the key too, so that one pin's list never passes for another's.
    fn digest(key: &str, body: &[u8]) -> [u8; blake3::OUT_LEN] {
        blake3::Hasher::new().update(key.as_bytes()).update(body).finalize().into()
    }

    fn stored(&self, key: &str) -> Vec<u8> {
        let body = self.encode();
        [&body[..], &Self::digest(key, &body)].concat()
    }

    fn parse(key: &str, bytes: &[u8]) -> Option<Self> {
        let (body, digest) = bytes.split_last_chunk()?;
        (Self::digest(key, body) == *digest).then(|| Self::decode(body).ok())?
    }
}

impl Record {
    /// What the machine or the volume that lives here keeps for its forks.
    pub fn shares(&self) -> &[Share] {
        match &self.state {
            State::Machine(machine) => &machine.shares,
            State::Volume(volume) => &volume.shares,
            _ => &[],
        }
    }

    /// The share that it was forked from, while it may still read those packs.
    pub fn origin(&self) -> Option<&Origin> {
        match &self.state {
            State::Machine(machine) => machine.origin.as_ref(),
            State::Volume(volume) => volume.origin.as_ref(),
            _ => None,
        }
    }

    /// What its delete would leave.
    pub fn tombstone(&self) -> Tombstone {
        Tombstone::new(self.birth(), self.shares().to_vec(), self.origin().cloned())
    }

    /// The packs that it reads and has not written, its image's among them.
    pub fn ancestors_packs(&self, log: &LogName) -> impl Iterator<Item = PackId> {
        let of_machine = self.machine().into_iter().flat_map(Machine::needed_packs);
        let packs = of_machine.chain(self.volume().into_iter().flat_map(|it| it.data.packs()));
        packs.filter(|pack| self.birth().is_some_and(|birth| !birth.owns(log, pack)))
    }

    /// Whether it, or a fork of it, may still read an ancestor's packs. Once false, always false.
    pub fn inherits(&self, log: &LogName) -> bool {
        self.shares().iter().any(|it| it.inherits) || self.ancestors_packs(log).next().is_some()
    }

    /// The packs of others of its kind that it and its forks may still read. None if a share has some,
    /// since a share does not say which.
    pub fn inherited_packs(&self, log: &LogName) -> Option<BTreeSet<PackId>> {
        let is_known = !self.shares().iter().any(|share| share.inherits);
        is_known.then(|| self.ancestors_packs(log).filter(|it| it.log.kind == log.kind).collect())
    }
}

pub(crate) fn is_inherited(pack: &PackId, log: &LogName, birth: Birth) -> bool {
    pack.log.kind == log.kind && !birth.owns(log, pack)
}

#[roost_types::boxed]
impl Fence {
    /// Lists in the pin of a living fork its [`Machine::inherited_packs`], as of any record that has
    /// been committed. Returns whether the pin now asks for less than it did.
    pub async fn narrow_own_pin(
        &self,
        origin: &Origin,
        log: &LogName,
        birth: Birth,
        inherited: BTreeSet<PackId>,
    ) -> Result<bool, FenceError> {
        self.narrow_pin(&pin_key_of(origin, log, birth), Inherited(inherited)).await
    }

    /// What must stay for the `pinned` shares of the deleted life that had its `birth` in `log`.
    /// Also returns whether its own pin on `origin` now asks for less than it did.
    pub(crate) async fn keep_for_forks(
        &self,
        log: &LogName,
        birth: Birth,
        pinned: &[&Share],
        origin: Option<&Origin>,
    ) -> Result<(BTreeSet<PackId>, bool), FenceError> {
        let origin = origin.filter(|origin| origin.parent.kind == log.kind);
        let (mut kept, mut inherited) = (BTreeSet::new(), Some(BTreeSet::new()));
        for share in pinned {
            let passes_on = share.inherits && origin.is_some();
            let read = self.read_through(log, share, passes_on).await?;
            let is_read = |pack: &PackId| read.as_ref().is_none_or(|read| read.contains(pack));
            kept.extend(share.packs(log).filter(is_read));
            if passes_on {
                inherited = inherited.zip(read).map(|(all, more)| &all | &more);
            }
        }
        let passes_on = pinned.iter().any(|share| share.inherits);
        let Some((origin, mut inherited)) = origin.zip(inherited).filter(|_| passes_on) else {
            return Ok((kept, false));
        };
        inherited.retain(|pack| is_inherited(pack, log, birth));
        let key = pin_key_of(origin, log, birth);
        Ok((kept, self.narrow_pin(&key, Inherited(inherited)).await?))
    }

    /// All that the forks of a closed share may read. None if that is not known, or, unless
    /// `passes_on`, if it includes all of the share's own packs anyway.
    async fn read_through(
        &self,
        parent: &LogName,
        share: &Share,
        passes_on: bool,
    ) -> Result<Option<BTreeSet<PackId>>, FenceError> {
        let class = Class::Background;
        let page = self.bucket.list(&pins_prefix(parent, share.id), None, class).await?;
        // Whoever has just removed a pin collects this share next. A list written now would only set
        // off a slower pass up the chain, ahead of that collector.
        if page.more || !(1..=MAX_PINS_READ).contains(&page.objects.len()) {
            return Ok(None);
        }
        let mut packs = BTreeSet::new();
        for pin in page.objects {
            let Some(read) = self.read_through_pin(parent, &pin, passes_on).await? else {
                return Ok(None);
            };
            packs.extend(read);
        }
        Ok(Some(packs))
    }

    /// The same for one `pin`.
    pub(crate) async fn read_through_pin(
        &self,
        parent: &LogName,
        pin: &Listed,
        passes_on: bool,
    ) -> Result<Option<BTreeSet<PackId>>, FenceError> {
        let holder = parse_pin(&pin.key).filter(|(child, _)| child.kind == parent.kind);
        let Some((child, birth)) = holder else { return Ok(None) };
        let log = self.log(child);
        let born = match log.read(birth.position, Class::Background).await {
            Ok(Some(born)) => born,
            Err(error) if !error.is_damage() => return Err(error),
            // It may yet be born, or nobody can tell with what.
            Ok(None) | Err(_) => return Ok(None),
        };
        if born.birth() != Some(birth) {
            // A pin with a body is of a machine that was born, so its log has been lost.
            return Ok((pin.size == 0).then(BTreeSet::new));
        }
        let is_redacted = matches!(born.state, State::Redacted(_));
        if (is_redacted || pin.size > 0)
            && let Some((Some(Inherited(listed)), _)) = self.read_pin(&pin.key).await?
        {
            return Ok(Some(listed));
        }
        Ok((passes_on && !is_redacted).then(|| born.packs(log.name())))
    }

    /// None if the pin has gone. One that is empty, damaged or of a later version has no list.
    async fn read_pin(&self, key: &str) -> Result<Option<(Option<Inherited>, ETag)>, FenceError> {
        match self.bucket.get(key, Part::Whole, Class::Background).await {
            Ok(pin) => Ok(Some((Inherited::parse(key, &pin.bytes), pin.etag))),
            Err(StoreError::NotFound) => Ok(None),
            Err(error) => Err(error.into()),
        }
    }

    /// Writes `inherited` into a pin, unless that already asks for no more.
    async fn narrow_pin(&self, key: &str, inherited: Inherited) -> Result<bool, FenceError> {
        let Some((before, etag)) = self.read_pin(key).await? else { return Ok(false) };
        if before.is_some_and(|before| before.0.is_subset(&inherited.0)) {
            return Ok(false);
        }
        // The condition keeps a late write from bringing back a pin that has been removed.
        let body = vec![inherited.stored(key).into()];
        match self.bucket.put(key, body, Condition::Matches(etag), Class::Background).await {
            Ok(_) => Ok(true),
            Err(StoreError::Refused) => Ok(false),
            Err(error) => Err(error.into()),
        }
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use roost_types::Position;

    use super::*;

    proptest! {
        #[test]
        fn junk_and_damage_are_never_taken_for_a_list_of_packs(
            junk: Vec<u8>,
            at: prop::sample::Index,
            flip in 1..=u8::MAX,
        ) {
            let log = LogName::machine(&"vole".parse().unwrap());
            let list = Inherited([PackId { log, position: Position::default(), side: None }].into());
            let mut bytes = list.stored("pin");
            prop_assert_eq!(Inherited::parse("pin", &bytes), Some(list));
            prop_assert_eq!(Inherited::parse("another", &bytes), None);
            *at.get_mut(&mut bytes) ^= flip;
            prop_assert_eq!(Inherited::parse("pin", &bytes), None);
            prop_assert_eq!(Inherited::parse("pin", &junk), None);
        }
    }

    #[test]
    fn fixtures() {
        roost_fixtures::check_format::<Inherited>("pin", roost_fixtures::Kept::Stored);
    }
}
