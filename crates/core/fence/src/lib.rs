//! The bucket's side of ownership. Gossip says where to look and hashing says who should try; the
//! code here lets the bucket say who won.
//!
//! | key | what | module |
//! | --- | --- | --- |
//! | `fleet.json` | whose prefix this is, and in which format | [`fleet`] |
//! | `leases/<x>/<incarnation>` | one incarnation of one host; stops stale *answers* | [`lease`], [`watch`], [`takeover`] |
//! | `<kind>s/<name>/<position>` | an entry of a numbered log; stops stale *writes* | [`log`] |
//! | `index/<x>/<y>/<kind>.<name>.<position>` | something was, or is being, born there | [`index`] |
//! | `registers/<xy>` | the rows of one shard of the index, lately | [`shard_snapshot`] |
//! | `notices/<whose>` | changes when the hosts should look for what gossip will not bring | [`notice`] |
//! | `forks/<parent>/<share>/<child>…` | a fork needs its parent's packs | [`fork`] |
//! | `projects/<name>` | a project's quotas, and what counts against them | [`project`] |
//! | `sources/<project>` | the keys that may have made the tokens which name no maker | [`sources`] |
//! | `secrets/keys`, `secrets/of/<project>/<name>` | the fleet's data keys, and a project's secret | [`data_keys`], [`secret`] |
//! | `usage/<host>`, `usage-copies/<host>` | what each project's machines have used on the hosts of one name | [`usage`] |
//! | `holdings/<incarnation>` | what each of projects' machines amounts to | [`holdings`] |
//! | `webhooks/<project>` | where a project's events are sent | [`webhooks`] |
//! | `tallies/<project>` | how many events its webhooks have not taken | [`tallies`] |
//! | `undelivered/<id>` | the events that an exiting host had yet to send | [`undelivered`] |
//! | `written/<key>` | the mark that a document which is never removed has been written | [`document`] |
//!
//! [`gc`] removes what none of them needs any longer, and [`damage`] notices what was lost.

mod ancestors;
pub mod claim;
pub mod damage;
pub mod data_keys;
mod delete_batches;
mod delete_queue;
pub mod document;
mod entry;
mod evidence;
pub mod fleet;
pub mod fork;
pub mod gc;
pub mod holdings;
pub mod image;
pub mod import_pool;
pub mod index;
mod inheritance;
pub mod json;
pub mod lease;
pub mod listing;
pub mod log;
pub mod notice;
mod packs;
pub mod project;
pub mod record;
mod scavenge;
pub mod secret;
pub mod shard_snapshot;
pub mod sources;
mod sweep;
pub mod takeover;
pub mod tallies;
pub mod tuning;
pub mod undelivered;
pub mod usage;
mod volume_bytes;
pub mod volume_copy;
pub mod wakes;
pub mod watch;
pub mod webhooks;

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;

use roost_store::{Bucket, StoreError};
use roost_types::codec::DecodeError;
use roost_types::tuning::SHORT_PAUSE;
use roost_types::{Code, Env, LogName};

/// A host's handle on the leases and logs in the bucket.
#[derive(Clone)]
pub struct Fence {
    env: Env,
    bucket: Bucket,
    collections: Arc<gc::Collections>,
    delete_batches: Arc<delete_batches::DeleteBatches>,
    evidence: Arc<evidence::Evidence>,
    /// See [`Fence::least_index_size`].
    least_index_size: Arc<AtomicUsize>,
    recent_intents: Arc<notice::RecentIntents>,
    seen_ends: Arc<takeover::SeenEnds>,
    volume_ends: Arc<volume_bytes::VolumeEnds>,
    stalled_imports: Arc<scavenge::StalledImports>,
    sweeps: Arc<sweep::Sweeps>,
    throttled: Arc<damage::Throttled>,
    wakes: Arc<wakes::Wakes>,
    warnings: Arc<damage::Warnings>,
}

impl Fence {
    /// The leases and logs in `bucket`.
    pub fn new(env: Env, bucket: Bucket) -> Self {
        Self {
            env,
            bucket,
            collections: Arc::default(),
            delete_batches: Arc::default(),
            evidence: Arc::default(),
            least_index_size: Arc::default(),
            recent_intents: Arc::default(),
            seen_ends: Arc::default(),
            volume_ends: Arc::default(),
            stalled_imports: Arc::default(),
            sweeps: Arc::default(),
            throttled: Arc::default(),
            wakes: Arc::default(),
            warnings: Arc::default(),
        }
    }

    /// The wakes that this process has been told of.
    pub fn wakes(&self) -> &wakes::Wakes {
        &self.wakes
    }

    /// Waits before trying the bucket again, for longer after more `failures`.
    async fn back_off(&self, failures: u32) {
        let pause = SHORT_PAUSE * (1 << failures.min(4));
        self.env.sleep(self.env.jitter(pause)).await;
    }
}

/// Why the bucket could not say what was asked.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum FenceError {
    /// The call failed, and may be tried again.
    #[error(transparent)]
    Store(#[from] StoreError),
    /// The object is damaged or from another version of Roost. Nothing is done on a guess.
    #[error("{key} cannot be read: {cause}")]
    Unreadable {
        /// The object.
        key: String,
        /// What is wrong with it.
        cause: DecodeError,
    },
    /// A document's mark shows that it was written, and it is never removed.
    #[error("{key} is missing")]
    Missing {
        /// The document.
        key: String,
    },
    /// The bucket shows that the log had objects which it no longer has.
    #[error("{log} has lost data: {evidence}")]
    Incomplete {
        /// The log.
        log: LogName,
        /// What shows it.
        evidence: String,
    },
}

impl From<FenceError> for roost_types::Error {
    fn from(error: FenceError) -> Self {
        match error {
            FenceError::Store(StoreError::Busy) => Code::Overloaded.because(error),
            FenceError::Unreadable { cause: DecodeError::Malformed(_), .. }
            | FenceError::Missing { .. }
            | FenceError::Incomplete { .. } => Code::Damaged.because(format!(
                "{error}. The bucket is damaged, and `roost fsck` says what to do"
            )),
            _ => Code::Unavailable.because(error),
        }
    }
}
