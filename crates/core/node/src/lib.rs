//! Everything that a host decides. Its clock, network, bucket and guests are parameters
//! ([`Parts`]), so this same code runs in `roost host` and under the simulator.
//!
//! Gossip says where to look, hashing says who should try, and the bucket says who won.
//!
//! # Where things happen
//!
//! **A wake.** A request enters at any host, through [`Node::dispatch`]. `routing/router.rs` finds
//! the machine's owner in the replica and sends the request there. On the owner, [`Node::admit`]
//! (`machine/dispatch.rs`) finds no running guest and posts to the machine's actor. The actor waits
//! in `cpu`, resumes the guest from its last capture in `machine/owner/wake.rs`,
//! and gives the request a [`Permit`] to pass `machine/gate`.
//!
//! **A failover.** The router holds requests for an owner that does not answer, and
//! that owner's witnesses miss its heartbeats (`liveness/heartbeats.rs`). After a term of silence
//! one of them ends its lease in the bucket, and gossip spreads the news. The router then sends each
//! request to the best host in the machine's `ranking`, where `machine/takeover.rs` confirms the
//! lease's end and claims the machine's log in a higher epoch. That claim fences the old owner.
//! If the old owner was only stopped, `machine/owner/reclaim.rs` keeps the machines that no request
//! has asked for. Otherwise `reconcile/rescue.rs` takes them over after a while.
//!
//! **A garbage collection.** After each commit, `machine/log_writer` gives the objects that the
//! machine no longer needs to the delete queue ([`roost_fence::gc`]). After a delete, `gc.rs`
//! collects all that no fork has pinned. If a host dies midway, `reconcile/index_scan.rs` finds the
//! intent record that was left, and `reconcile/garbage.rs` finishes. `background/shares.rs`
//! releases what living machines kept for forks that are gone.
//!
//! # Modules
//!
//! Each uses only those in its own row or below it, which `scripts/check-layers` checks.
//!
//! | module | is |
//! | --- | --- |
//! | `node` | the life of a host: taking a lease, rejoining, shutting down |
//! | `background` | draining, resigning, leaving, balancing, and raising the fleet's format |
//! | `reconcile` | keeping the replica in step with the bucket, and finding owners for orphans |
//! | `api` | the API's calls, as methods of [`Node`] |
//! | `routing`, `handler`, `local` | getting a request or a command to its machine's owner, carrying out the calls that reach this host, and this host's incarnation, which the machines outlive |
//! | `machine` | a machine's life on its owner: create, takeover, wake, sleep, commit |
//! | `admission` | which requests, guests and commits there is room for |
//! | `uploads` | whose pages go to the bucket next |
//! | `ranking`, `zones` | which hosts should take a machine, and whether they have room for a whole zone's |
//! | `liveness` | whether another host is dead |
//! | `host`, `relay`, `absences`, `pack_homes`, `lenders`, `share_checks`, `standing` | what a host is given and keeps for life: its way to the bucket through a peer, its share of the packs that many machines read, its machines' last hosts, and whether it is cut off or slow |
//! | `cpu` | which thaw, start, takeover, create, sleep or move gets the host's CPU next |
//! | `replica`, `gc` | lookups in the bucket, and collecting what was deleted |
//! | `project_checks` | keeping a project from being deleted under a create |
//! | `cancels` | the calls that clients have lately cancelled |
//! | `calls` | the messages between hosts |
//! | `deliveries`, `event_log` | sending this host's events to webhooks, and keeping them |
//! | `kill_clock` | when a kill stops waiting for its guest's sync |
//! | `tuning`, `rate_limit`, `fair_limit`, `recent` | durations, limits and rates, the limiters, and a map whose entries expire |

mod absences;
mod admission;
mod api;
mod background;
mod calls;
mod cancels;
mod cpu;
mod deliveries;
mod event_log;
mod fair_limit;
mod gc;
mod handler;
mod host;
mod kill_clock;
mod lenders;
mod liveness;
mod local;
mod machine;
mod node;
mod pack_homes;
mod project_checks;
mod ranking;
mod rate_limit;
mod recent;
mod reconcile;
mod relay;
mod replica;
mod routing;
mod share_checks;
mod standing;
mod tuning;
mod uploads;
mod zones;

pub use admission::{
    Access, Conditions, Credential, GuestConnections, Lane, QueueTicket, Standing,
};
pub use api::events::{EventList, News};
pub use api::{
    Extras, Filter, Found, HostInfo, HostStatus, ImageInfo, MachineInfo, MachineState, Naming,
    NewForks, Node, Order, Place, ProjectInfo, ProjectUsage, Target, TokenInfo, VolumeInfo,
    replaced, time_to_refuse,
};
pub use background::Unsaved;
pub use calls::{CheckpointInfo, Force, Route, RouteError, Timeout, Transition, Usage, ZoneRoom};
pub use deliveries::{Backlog, Courier};
pub use event_log::EventFilter;
pub use fair_limit::{FairLimit, Portion, Quota};
pub use host::{Config, Parts};
pub use machine::{ExitPlan, Permit, Suspension, Wake};
pub use rate_limit::RateLimit;
pub use roost_fence::project::{ProjectLife, Quotas};
pub use roost_fence::webhooks::{Webhook, WebhookSettings};
pub use roost_gossip::Query;
pub use roost_types::tuning::REQUEST_DEADLINE;
pub use routing::RoutedCall;
pub use tuning::api::{MAX_FORKS, MAX_OWNERS_ASKED, MAX_PROJECT_TOKENS, OWNERS_ASKED_AT_ONCE};
pub use tuning::background::SAME_SIGNAL_WITHIN;
pub use tuning::machine::FINISH_REQUESTS_FOR;
pub use tuning::reconcile::MAX_SLEEPERS_CLAIMED;
pub use zones::ask_for_zones;
