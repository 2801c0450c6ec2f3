//! Admission control: which work an owner takes on, which must wait, and which it refuses.
//!
//! | module | decides | scarce thing |
//! | --- | --- | --- |
//! | `request` | whether a request's token lets it reach a machine | |
//! | `wake_queue` | when a guest may start, and which requests an overloaded host sheds | CPU |
//! | `commit_queue` | when a machine may queue another save, and when a sleep is uploaded | memory |
//!
//! Takeovers use up only the bucket, so the bucket's own limiter admits them.

mod commit_queue;
mod request;
mod wake_queue;

pub(crate) use commit_queue::{CommitQueue, HostCommits, QueuedCommit, UploadPermit};
pub use request::{Access, Credential};
pub(crate) use wake_queue::WakeQueue;
