//! Admission control: which work an owner takes on, which must wait, and which it refuses.
//!
//! | module | decides | scarce thing |
//! | --- | --- | --- |
//! | `request` | whether a request's token lets it reach a machine | |
//! | `wake_queue` | when a guest may start, thaw or go to sleep, and which requests an overloaded host sheds | CPU |
//! | `start_places` | how many Linux guests may be starting | CPU |
//! | `rescue_turns` | how many of those may be a lost host's | CPU |
//! | `rescue_pace` | how closely a lost host's takeovers, and its probes' starts, follow each other | CPU |
//! | `guest_queue` | which of the requests that wait for a busy guest are refused early | the guest's time |
//! | `guest_connections` | which request gets a connection that comes free | the guest's time |
//! | `guest_memory` | which paused guests are kept, and whether another guest has room | memory |
//! | `growth` | which running guests are halted while memory is short | memory |
//! | `spare_slots` | whether a new machine may have a slot that an orphan could need | slots |
//! | `commit_queue` | when a machine may queue another save, and when a sleep is uploaded | memory |
//!
//! Takeovers also use up the bucket, so its own limiter admits them too. Writes to
//! root disks use up the link to it, and [`crate::uploads`] admits those.

mod commit_queue;
mod growth;
mod guest_connections;
mod guest_memory;
mod guest_queue;
mod request;
mod rescue_pace;
mod rescue_turns;
mod spare_slots;
mod start_places;
mod wake_history;
mod wake_queue;

pub(crate) use commit_queue::{CommitQueue, HostCommits, QueuedCommit, UploadPermit};
pub(crate) use growth::Growth;
pub use guest_connections::GuestConnections;
pub(crate) use guest_memory::{GuestMemory, PausedGuest, holds_connections, refuse_start};
pub use guest_queue::{GuestQueue, QueueTicket};
pub use request::{Access, Credential};
pub(crate) use rescue_pace::RescuePace;
pub(crate) use rescue_turns::RescueTurns;
pub(crate) use spare_slots::{FleetSlots, OrphanCount};
pub(crate) use start_places::{StartPlaces, until_start_is_idle};
pub(crate) use wake_history::WakeHistory;
pub(crate) use wake_queue::{ExpiringPermit, WakeQueue};
