//! Admission control: which work an owner takes on, which must wait, and which it refuses.
//!
//! | module | decides | scarce thing |
//! | --- | --- | --- |
//! | `request` | whether a request's token and conditions let it reach a machine | |
//! | `guest_limit` | how many requests a guest is given at once | the guest's time |
//! | `guest_queue` | which of the requests that wait for that goes next | the guest's time |
//! | `guest_connections` | which request gets a connection that comes free | the guest's time |
//! | `guest_memory` | which paused guests are kept, and whether another guest has room | memory, descriptors and tasks |
//! | `growth` | which running guests are halted while memory is short | memory |
//! | `spare_slots` | whether a new machine may have a slot that an orphan could need | slots |
//! | `commit_queue` | when a machine may queue another save, and when a sleep is uploaded | memory |
//!
//! [`crate::cpu`] admits the work that needs the host's CPU.
//! Takeovers also use up the bucket, so its own limiter admits them too. Writes to
//! root disks use up the link to it, and [`crate::uploads`] admits those.

mod commit_queue;
mod growth;
mod guest_connections;
mod guest_limit;
mod guest_memory;
mod guest_queue;
mod handles;
mod request;
mod spare_slots;
mod wake_history;

pub(crate) use commit_queue::{CommitQueue, HostCommits, QueuedCommit, UploadPermit};
pub(crate) use growth::Growth;
pub use guest_connections::GuestConnections;
pub(crate) use guest_memory::{GuestMemory, PausedGuest, holds_connections, refuse_start};
pub(crate) use guest_queue::{GuestActivity, GuestGauge, GuestQueue};
pub use guest_queue::{Lane, QueueTicket};
pub use request::{Access, Conditions, Credential, Standing};
pub(crate) use spare_slots::{FleetSlots, OrphanCount};
pub(crate) use wake_history::WakeHistory;
