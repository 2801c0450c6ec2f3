//! A host's decisions. Its clock, network, bucket and guests are parameters, so this very code runs
//! both in `roost host` and under the simulator.
//!
//! | module | decides |
//! | --- | --- |
//! | `routing` | where a request should go, and what to do when that fails |
//! | `admission` | which work an owner takes on, which must wait, and which it refuses |
//! | `machine` | one machine's life on its owner: being acquired, waking, sleeping and committing |
//! | `placement` | which host gets a new machine, and whether the fleet is full |
//! | `failure_detector` | whether another host is dead, slow or cut off |
//! | `api`, `console`, `create`, `damaged`, `images`, `profiles`, `tokens`, `volumes` | what the API's calls do |
//! | `reconcile` | which rows to read from the bucket again, which orphans to rescue, what is garbage |
//! | `background` | what else nobody is waiting for: draining, balance, raising the format |

mod admission;
mod api;
mod background;
mod calls;
mod handler;
mod host;
mod liveness;
mod local;
mod machine;
mod node;
mod ranking;
mod rate_limit;
mod recent;
mod reconcile;
mod replica;
mod routing;
mod tuning;

pub use admission::{Admission, Credential};
pub use api::images::ImageInfo;
pub use api::tokens::TokenInfo;
pub use api::volumes::VolumeInfo;
pub use api::{
    CheckpointInfo, Extras, HostInfo, HostStatus, MachineInfo, MachineState, Node, Target, Timeout,
};
pub use background::Unsaved;
pub use calls::{Route, RouteError};
pub use host::{Config, Parts};
pub use machine::{Permit, Wake};
pub use rate_limit::RateLimit;
pub use roost_types::tuning::REQUEST_DEADLINE;
pub use routing::RoutedCall;
