//! A host's client for the bucket.
//!
//! A [`Backend`] makes one attempt at one call. A [`Bucket`] is what the rest of the host uses: it
//! passes every call through the host's [`Limiter`], times attempts out, and retries those that are
//! safe to retry.

mod admission;
mod backend;
mod bucket;
mod call;
mod clock;
mod conditions;
pub mod fake;
mod health;
mod limiter;
mod memory;
mod meters;
mod queue_ahead;
mod relay;
mod s3;
mod timeouts;
mod tuning;

use std::sync::Arc;

use roost_types::Env;

pub use backend::{
    Backend, Condition, ETag, Listed, MAX_PAGE_OBJECTS, Object, Page, Part, PartialBody, Progress,
    StoreError,
};
pub use bucket::Bucket;
pub use conditions::ConditionsError;
pub use limiter::{Class, Limiter, LinkState, Overloaded, Permit, Speculative, Work};
pub use memory::MemoryBackend;
pub use relay::{Relay, Reply, Request, Response};
pub use s3::{
    ConnectError, KeySource, Keys, S3Backend, has_stray_text, is_address_of, prefix_of, servers_of,
};
pub use tuning::{LEASE_CALL_TIMEOUT, MAX_PREFETCH_BYTES, SLOW_CALL};

/// Makes a client for an `s3://` URL at an endpoint, or at Amazon's if none is given.
type Connect = fn(&Env, &str, Option<&str>) -> Result<Arc<dyn Backend>, ConnectError>;

/// What a test build has put in place of [`connect`].
#[cfg(feature = "test-hooks")]
pub static CONNECT_HOOK: std::sync::OnceLock<Connect> = std::sync::OnceLock::new();

/// Makes a client for `url` at `endpoint`, or at Amazon's if none is given.
pub fn connect(
    env: &Env,
    url: &str,
    endpoint: Option<&str>,
) -> Result<Arc<dyn Backend>, ConnectError> {
    let connect: Connect = |_, url, endpoint| Ok(Arc::new(S3Backend::connect(url, endpoint)?));
    #[cfg(feature = "test-hooks")]
    let connect = CONNECT_HOOK.get().unwrap_or(&connect);
    connect(env, url, endpoint)
}
