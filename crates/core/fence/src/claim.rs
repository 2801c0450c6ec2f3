//! The claims that begin and end a life, and the loop that repeats a claim which a rival has
//! beaten.

use roost_store::{Class, StoreError};
use roost_types::{Code, Epoch, Life, LogName, Position};

use crate::FenceError;
use crate::index::Intent;
use crate::log::{Fenced, Log, Writer};
use crate::record::{Birth, Record, State, Tombstone};
use crate::tuning::CLAIM_ATTEMPTS;

/// Rivals wrote the log's next entry first, every time that this host tried to.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0} is contended")]
pub struct Contended(pub LogName);

impl From<Contended> for FenceError {
    fn from(_: Contended) -> Self {
        StoreError::Busy.into()
    }
}

impl From<Contended> for roost_types::Error {
    fn from(contended: Contended) -> Self {
        Code::Unavailable.because(contended)
    }
}

#[roost_types::boxed]
impl Log {
    /// Repeats `attempt` for as long as it is fenced, up to a limit.
    ///
    /// Each attempt must read the tail afresh, since a rival's entry may change what should be
    /// done.
    pub async fn retry_claim<T, E, F>(&self, mut attempt: impl FnMut() -> F) -> Result<T, E>
    where
        E: From<Contended>,
        F: Future<Output = Result<Result<T, Fenced>, E>>,
    {
        for _ in 0..CLAIM_ATTEMPTS {
            if let Ok(done) = attempt().await? {
                return Ok(done);
            }
        }
        Err(Contended(self.name().clone()).into())
    }

    /// Makes sure that a birth after `last`, where nothing lives, would land past `stamp`. If not,
    /// it adds tombstones and returns `Fenced`, so that the caller reads the tail again.
    ///
    /// Only a log that has been lost ends before its row's stamp. The replica keeps the later of two
    /// rows, so it would go on showing the lost life. No position is skipped, since a rival's birth
    /// could land there.
    pub async fn pad_past(
        &self,
        last: Option<&Record>,
        stamp: Option<Position>,
        class: Class,
    ) -> Result<Result<(), Fenced>, FenceError> {
        let is_behind =
            |last: Option<&Record>| Some(last.map(Record::next).unwrap_or_default()) <= stamp;
        if !is_behind(last) {
            return Ok(Ok(()));
        }
        self.fence.check_births(self.name(), class).await?;
        let (epoch, mut last) = (last.map_or(Epoch::default(), |last| last.epoch), last.cloned());
        while is_behind(last.as_ref()) {
            let tombstone = State::Tombstone(Tombstone::default());
            let Ok(writer) = self.claim(last.as_ref(), epoch, tombstone, class).await else {
                break;
            };
            last = Some(writer.last().clone());
        }
        Ok(Err(Fenced))
    }

    /// The life that a token is for, if it is made now: that of the machine which has the name, or
    /// else of the next to have it. `hint` is as for [`Log::tail_near`].
    ///
    /// A free name gets a tombstone that reserves the next machine's mark.
    pub async fn life_for_token(&self, hint: Position, class: Class) -> Result<Life, FenceError> {
        self.retry_claim(|| async move {
            let tail = self.tail_near(hint, class).await?;
            let last = tail.as_ref().map(|tail| &tail.record);
            if let Some(machine) = last.and_then(Record::machine) {
                return Ok(Ok(machine.life()));
            }
            if last.and_then(Record::next_mark).is_some() {
                return Ok(Ok(Record::next_life(last)));
            }
            // The tombstone would hide that a machine which was born there has been lost.
            self.fence.check_births(self.name(), class).await?;
            let next_mark = Some(self.fence.env.random() as u32);
            let state = State::Tombstone(Tombstone { next_mark, ..Tombstone::default() });
            let epoch = last.map_or(Epoch::default(), |last| last.epoch);
            let claimed = self.claim(last, epoch, state, class).await;
            Ok(claimed.map(|writer| Record::next_life(Some(writer.last()))))
        })
        .await
    }

    /// Begins the life of a volume, an image or a token after `last`, where nothing lives.
    pub async fn claim_for_birth(
        &self,
        last: Option<&Record>,
        state: impl FnOnce(Birth) -> State,
        class: Class,
    ) -> Result<Result<Writer, Fenced>, FenceError> {
        let birth = self.announce_birth(last, class).await?;
        Ok(self.claim(last, Epoch::default(), state(birth), class).await)
    }

    /// The first half of that: writes the intent record.
    pub async fn announce_birth(
        &self,
        last: Option<&Record>,
        class: Class,
    ) -> Result<Birth, FenceError> {
        assert!(last.and_then(Record::birth).is_none(), "{} is alive", self.name());
        let position = last.map(Record::next).unwrap_or_default();
        self.fence.write_intent(&Intent { log: self.name().clone(), position }, class).await?;
        Ok(Birth { position, nonce: self.fence.env.random() })
    }

    /// Ends the life of the volume or the token in `last`.
    ///
    /// No host owns these, so no host's death would show that their rows are in doubt. The intent
    /// record leads the reconciler to the tombstone if this host dies before it has told anyone.
    pub async fn claim_for_deletion(
        &self,
        last: &Record,
        class: Class,
    ) -> Result<Result<Writer, Fenced>, FenceError> {
        let intent = Intent { log: self.name().clone(), position: last.next() };
        self.fence.write_intent(&intent, class).await?;
        Ok(self.claim(Some(last), last.epoch, State::Tombstone(last.tombstone()), class).await)
    }
}
