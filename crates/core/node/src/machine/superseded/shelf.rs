//! The superseded guests that this host has, and the limits on their way in and out.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use roost_chunks::Frozen;
use roost_fence::record::Birth;
use roost_types::{Epoch, Instant, Name};
use tokio::sync::{Semaphore, mpsc, oneshot};
use tokio_util::task::TaskTracker;
use tokio_util::task::task_tracker::TaskTrackerToken;

use crate::calls::{Answer, PagesWanted, RouteError, Superseded};
use crate::machine::Machines;
use crate::tuning::machine::{MAX_URGENT_FLUSH_PAGES, SUPERSEDED_PIECE_PAGES};

pub(crate) struct Shelf {
    /// The memory, device state and root disk of each guest that is on offer.
    pages: Mutex<BTreeMap<(Name, Epoch), [Frozen; 3]>>,
    to_offer: mpsc::UnboundedSender<Coming>,
    unoffered: tokio::sync::Mutex<mpsc::UnboundedReceiver<Coming>>,
    /// Each guest holds a token, from when its machine is found taken until it is kept or lost.
    guests: TaskTracker,
    /// A guest and its copy exist together for a moment, so they are captured one at a time.
    pub(in crate::machine) capturing: tokio::sync::Mutex<()>,
    /// The pages of other hosts' guests that this one may have read and not committed.
    pub(in crate::machine) room: Semaphore,
    /// When an owner last answered an offer.
    pub answered_at: Mutex<Instant>,
}

/// A guest whose machine has been found taken.
pub(crate) struct Coming {
    pub name: Name,
    pub birth: Birth,
    pub epoch: Epoch,
    /// Has it once it is captured, unless there is nothing to hand over.
    pub shelved: oneshot::Receiver<Shelved>,
    _counted: TaskTrackerToken,
}

/// A guest that is on offer until this is dropped.
pub(crate) struct Shelved {
    pub name: Name,
    pub guest: Superseded,
    machines: Arc<Machines>,
}

impl Default for Shelf {
    fn default() -> Self {
        let (to_offer, unoffered) = mpsc::unbounded_channel();
        Self {
            pages: Mutex::default(),
            to_offer,
            unoffered: unoffered.into(),
            guests: TaskTracker::new(),
            capturing: Default::default(),
            answered_at: Mutex::default(),
            room: Semaphore::new(MAX_URGENT_FLUSH_PAGES),
        }
    }
}

impl Shelf {
    /// How many guests are neither kept nor lost yet.
    pub fn count(&self) -> usize {
        self.guests.len()
    }

    /// Notes a guest that has yet to be captured, and returns where to send it then.
    pub(in crate::machine) fn expect(
        &self,
        name: Name,
        birth: Birth,
        epoch: Epoch,
    ) -> oneshot::Sender<Shelved> {
        let ((sender, shelved), _counted) = (oneshot::channel(), self.guests.token());
        drop(self.to_offer.send(Coming { name, birth, epoch, shelved, _counted }));
        sender
    }

    /// The next guest that is to be offered.
    pub async fn next(&self) -> Coming {
        self.unoffered.lock().await.recv().await.expect("the shelf has a sender")
    }

    /// Answers an owner that is reading a guest's changed pages.
    pub fn read(&self, wanted: &PagesWanted) -> Result<Answer, RouteError> {
        let key = (wanted.name.clone(), wanted.epoch);
        let space = self.pages.lock().get(&key).and_then(|it| it.get(wanted.space).cloned());
        let space = space.ok_or(RouteError::Moved(None))?;
        let pages = space.changed_pages().skip(wanted.skip).take(SUPERSEDED_PIECE_PAGES);
        let copy = |(page, bytes)| (page, Bytes::copy_from_slice(bytes));
        Ok(Answer::Pages(pages.map(copy).collect()))
    }
}

impl Machines {
    pub(in crate::machine) fn shelve(
        self: &Arc<Self>,
        name: Name,
        guest: Superseded,
        pages: [Frozen; 3],
    ) -> Shelved {
        self.shelf.pages.lock().insert((name.clone(), guest.epoch), pages);
        Shelved { name, guest, machines: self.clone() }
    }

    /// Records a guest or an unsaved sleep that is lost, because another host has its machine.
    pub(crate) fn note_guest_lost(&self, name: &Name, why: impl std::fmt::Display) {
        tracing::warn!(machine = %name, %why, "lost a guest; another host took its machine");
        metrics::counter!("roost_guests_lost_total", "why" => "taken").increment(1);
        self.note_taken();
    }
}

impl Drop for Shelved {
    fn drop(&mut self) {
        self.machines.shelf.pages.lock().remove(&(self.name.clone(), self.guest.epoch));
    }
}
