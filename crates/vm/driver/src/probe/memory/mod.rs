//! A probe guest's memory.
//!
//! Before the guest starts, [`prefetch`] reads its working set into a file from the [`memfd_pool`],
//! which the guest maps. The [`pager`] supplies any other page through a [`userfaultfd`], and
//! copies the written pages back at a capture.

mod buffers;
mod memfd_pool;
mod pager;
mod parallel;
mod prefetch;
mod userfaultfd;

pub use self::buffers::Buffers;
pub use self::memfd_pool::MemfdPool;
pub use self::pager::{Captured, Pager};
pub use self::prefetch::{Prefetch, load_working_set};
pub use self::userfaultfd::GuestMemory;
