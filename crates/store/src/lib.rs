//! A host's way to the bucket.
//!
//! A [`Backend`] makes one attempt at one call. A [`Bucket`] is what the rest of the host uses: it
//! shares the store between [`Class`]es of work, times attempts out, and repeats what is safe to.

mod backend;
mod bucket;
mod budget;
mod conditions;
mod memory;
mod meters;
mod pace;
mod s3;
mod sluice;
mod spread;

pub use backend::{
    Backend, Condition, ETag, Inflow, Listed, MAX_PAGE_OBJECTS, Object, Page, Part, StoreError,
};
pub use bucket::Bucket;
pub use budget::Class;
pub use conditions::ConditionsError;
pub use memory::MemoryBackend;
pub use s3::{ConnectError, S3Backend};
pub use sluice::{Sluice, Swamped, Turn, Widths};
pub use spread::connect;
