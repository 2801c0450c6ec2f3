//! Whether anybody can have seen a machine since it was taken from a silent host.
//!
//! Until somebody has, the superseded guest is still the machine that its clients know, and it is restored.
//! An answer writes nothing to the bucket, so only the owner knows. It tells the next owner in a release, and
//! an owner that is lost counts as having been seen.

use std::sync::Arc;

use parking_lot::Mutex;
use roost_types::Epoch;

/// Clones share it. The default is that of a machine which has been seen.
#[derive(Clone, Default)]
pub struct Exposure(Option<Arc<Mutex<State>>>);

#[derive(Clone, Copy, PartialEq)]
enum State {
    /// Nothing has been seen of the epochs after this one.
    UnseenSince(Epoch),
    Seen,
    /// The owner has acted on that, so nothing of those epochs may be seen any more.
    Withdrawn,
}

impl Exposure {
    pub fn new(unseen_since: Option<Epoch>) -> Self {
        Self(unseen_since.map(|epoch| Arc::new(Mutex::new(State::UnseenSince(epoch)))))
    }

    pub fn unseen_since(&self) -> Option<Epoch> {
        if let State::UnseenSince(epoch) = *self.0.as_ref()?.lock() { Some(epoch) } else { None }
    }

    /// Notes that an answer, a packet or a client's call is about to show the machine. Returns whether it may.
    pub fn show(&self) -> bool {
        let Some(mut state) = self.0.as_ref().map(|it| it.lock()) else { return true };
        if *state != State::Withdrawn {
            *state = State::Seen;
        }
        *state == State::Seen
    }

    /// Lets nothing more be shown here, and returns what to tell the next owner.
    pub fn hand_on(&self) -> Option<Epoch> {
        self.unseen_since().filter(|&epoch| self.withdraw(epoch, || true))
    }

    /// Lets nothing be shown any more, if nothing has been since `epoch` and the caller is `able` to undo the rest.
    pub fn withdraw(&self, epoch: Epoch, able: impl FnOnce() -> bool) -> bool {
        let Some(mut state) = self.0.as_ref().map(|it| it.lock()) else { return false };
        let is_withdrawn = *state == State::UnseenSince(epoch) && able();
        if is_withdrawn {
            *state = State::Withdrawn;
        }
        is_withdrawn
    }
}
