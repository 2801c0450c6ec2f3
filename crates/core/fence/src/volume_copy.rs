//! The copy of a volume that a fork takes with it.
//!
//! A copy reads its parent's packs under a share and a pin, [as a machine does](crate::fork). But it
//! and its fork are born in two logs, and must exist together or not at all. So the copy is born first,
//! as *provisional*, and the fork's birth decides for both: a provisional volume exists if and only if
//! its holder's birth has landed. Whoever finds one may write that outcome into its log, and all who do
//! so write the same.

use roost_chunks::Manifest;
use roost_store::Class;
use roost_types::{Epoch, LogName};
use serde::{Deserialize, Serialize};

use crate::index::Intent;
use crate::log::{Fenced, Log};
use crate::record::{Birth, Holder, Origin, Record, RequestId, State, Volume};
use crate::{Fence, FenceError};

/// What a copy of a volume starts from.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct VolumeCopy {
    /// Its size.
    pub size_mib: u32,
    /// Its contents.
    pub data: Manifest,
    /// It carries on its parent's count, which is what ties saved memory to those contents.
    pub writes: u64,
    /// The share that keeps them.
    pub origin: Origin,
}

impl Record {
    /// The fork that decides whether this volume exists, if it is provisional.
    pub fn awaited_fork(&self) -> Option<&Holder> {
        self.volume().filter(|volume| volume.is_provisional)?.holder.as_ref()
    }
}

impl Fence {
    /// Whether the birth of `fork` has landed, or never will. None while it still could.
    async fn was_born(&self, fork: &Holder, class: Class) -> Result<Option<bool>, FenceError> {
        match self.log(LogName::machine(&fork.machine)).read(fork.birth.position, class).await {
            // A machine there was damaged, and has been deleted. Its volume is kept.
            Err(error) if error.is_filler() => Ok(Some(true)),
            entry => Ok(entry?.map(|entry| entry.birth() == Some(fork.birth))),
        }
    }

    /// The same, after making a birth that is pending impossible.
    async fn decide_birth(&self, fork: &Holder, class: Class) -> Result<Option<bool>, FenceError> {
        let intent = Intent { log: LogName::machine(&fork.machine), position: fork.birth.position };
        if self.is_given_up(&intent, class).await? {
            return Ok(Some(false));
        }
        self.abort_birth(&intent, class).await?;
        self.was_born(fork, class).await
    }
}

#[roost_types::boxed]
impl Log {
    /// Begins a provisional volume for `fork` after `last`, where nothing lives. False if the share of
    /// `copy` has closed.
    pub async fn claim_as_copy(
        &self,
        last: Option<&Record>,
        copy: VolumeCopy,
        (fork, request): (Holder, RequestId),
        class: Class,
    ) -> Result<Result<bool, Fenced>, FenceError> {
        assert!(last.and_then(Record::birth).is_none(), "{} is alive", self.name());
        let (fence, VolumeCopy { size_mib, data, writes, origin }) = (&self.fence, copy);
        let position = last.map(Record::next).unwrap_or_default();
        let birth = Birth { position, nonce: fence.env.random() };
        let intent = Intent { log: self.name().clone(), position };
        let check = || fence.is_open(&origin, class);
        let pinned = fence.pin_checked_by(&origin, self.name(), birth, class, check);
        if !futures::try_join!(fence.write_intent(&intent, class), pinned)?.1 {
            return Ok(Ok(false));
        }
        let volume = Volume::new(birth, request, size_mib, Some(fork), data, writes);
        let volume = Box::new(Volume { origin: Some(origin), is_provisional: true, ..volume });
        Ok(self.claim(last, Epoch::default(), State::Volume(volume), class).await.map(|_| true))
    }

    /// Confirms or ends the provisional volume in `last`, and returns the entry that does so. None if
    /// its fork may yet be born, which this prevents if it `aborts`.
    pub async fn settle_copy(
        &self,
        last: &Record,
        aborts: bool,
        class: Class,
    ) -> Result<Option<Result<Record, Fenced>>, FenceError> {
        let (volume, fork) = last.volume().zip(last.awaited_fork()).expect("it is provisional");
        let was_born = match self.fence.was_born(fork, class).await? {
            None if aborts => self.fence.decide_birth(fork, class).await?,
            known => known,
        };
        let claimed = match was_born {
            None => return Ok(None),
            Some(false) => self.claim_for_deletion(last, class).await?,
            // Its fork's owner has to claim it before writing to it, so this takes it from nobody.
            Some(true) => {
                let confirmed = Box::new(Volume { is_provisional: false, ..volume.clone() });
                self.claim(Some(last), last.epoch, State::Volume(confirmed), class).await
            }
        };
        Ok(Some(claimed.map(|writer| writer.last().clone())))
    }
}
