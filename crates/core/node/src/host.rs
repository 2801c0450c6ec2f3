//! What a host is given when it starts, and what it keeps from one incarnation to the next.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::sync::{Arc, Weak};

use roost_chunks::Chunks;
use roost_driver::{Driver, Guest};
use roost_fence::Fence;
use roost_fence::fleet::FleetMember;
use roost_fence::gc::DeleteQueue;
use roost_gossip::Gossip;
use roost_store::Bucket;
use roost_types::{Env, Epoch, HostName, Name, Network, Zone};
use tokio_util::sync::CancellationToken;

use crate::absences::Absences;
use crate::calls::Priority;
use crate::cpu::CpuScheduler;
use crate::deliveries::Deliveries;
use crate::event_log::EventLog;
use crate::fair_limit::FairLimit;
use crate::kill_clock::KillClock;
use crate::pack_homes::Homes;
use crate::project_checks::ProjectChecks;
use crate::recent::Recent;
use crate::relay::Relays;
use crate::replica::Replica;
use crate::standing::RollCaller;

/// What a host is told about itself.
#[derive(Clone, Debug)]
pub struct Config {
    /// Its name.
    pub host: HostName,
    /// What tells its program from other builds.
    pub build: &'static str,
    /// What it may fail together with.
    pub zone: Option<Zone>,
    /// Where its peers reach it.
    pub address: SocketAddr,
    /// How many machines it may own.
    pub slots: u32,
    /// How many probes may be starting at once, apart from those that wait for the bucket.
    pub starts_at_once: usize,
    /// How many Linux guests may be starting, thawing or going to sleep instead.
    pub linux_starts_at_once: usize,
    /// The most memory that its paused guests may keep.
    pub paused_bytes: u64,
    /// For how long it goes on answering while the bucket is away.
    pub ride_out: roost_fence::lease::RideOut,
    /// With more orphans than this in the fleet, it claims only those that need an owner.
    pub max_sleepers_claimed: usize,
}

/// The world that a host acts on.
#[derive(Clone)]
pub struct Parts {
    /// Time, tasks and chance.
    pub env: Env,
    /// The bucket.
    pub bucket: Bucket,
    /// Its membership of the fleet, which it has already joined.
    pub fleet: FleetMember,
    /// Its peers.
    pub network: Arc<dyn Network>,
    /// Its cache, and the way to the chunks in the bucket.
    pub chunks: Chunks,
    /// Runs its guests.
    pub driver: Arc<dyn Driver>,
}

/// How much of each guest's processor time is in its project's usage. A guest keeps its process, and so
/// that time, while it is paused and through a restart in place.
type CountedCpu = parking_lot::Mutex<BTreeMap<Name, (Weak<dyn Guest>, u64)>>;

/// What all of a host's incarnations share.
pub(crate) struct Host {
    pub config: Config,
    pub parts: Parts,
    pub cpu: Arc<CpuScheduler>,
    pub fence: Fence,
    pub gossip: Gossip,
    pub replica: Arc<Replica>,
    pub delete_queue: DeleteQueue,
    pub roll_caller: Arc<RollCaller>,
    pub absences: Absences,
    pub homes: Arc<Homes>,
    pub relays: Arc<Relays>,
    pub events: Arc<EventLog>,
    pub deliveries: Arc<Deliveries>,
    pub project_checks: ProjectChecks,
    pub counted_cpu_ms: CountedCpu,
    /// The clients' calls that peers have sent here, by machine and priority.
    pub forwarded_calls: FairLimit<(Name, Priority)>,
    /// How far a kill has got, for each life of a name whose guest has to sync before it.
    pub kills: Recent<(Name, Epoch), KillClock>,
    /// Whether it has released a machine as it exits, for its next process to take back.
    pub left_behind: Recent<Name, bool>,
    /// For each group of secrets, how often this host has been told that one of them has changed.
    pub secret_changes: [AtomicU64; 32],
    /// Fires at the first call for a list that goes by the replica.
    pub list_is_wanted: CancellationToken,
    /// Whether it has looked for a predecessor that such lists must wait for.
    pub is_opening_lists: AtomicBool,
    /// Fires once such lists have what this host did before a crash.
    pub lists_are_open: CancellationToken,
    pub cancels: crate::cancels::Cancels,
}

impl Host {
    pub fn note_secret_change(&self, hash: Option<u8>) {
        let one = hash.map(|hash| std::slice::from_ref(self.changes_of_secret(hash)));
        for changes in one.unwrap_or(&self.secret_changes) {
            changes.fetch_add(1, SeqCst);
        }
    }

    pub fn changes_of_secret(&self, hash: u8) -> &AtomicU64 {
        &self.secret_changes[usize::from(hash) % self.secret_changes.len()]
    }
}
