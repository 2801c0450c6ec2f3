//! A host's decisions. Its clock, network, bucket and guests are parameters, so this very code runs
//! both in `roost host` and under the simulator.
//!
//! | module | decides |
//! | --- | --- |
//! | `routing` | where a request should go, and what to do when that fails |
//! | `machine` | one machine's life on its owner: arriving, waking, sleeping, committing, leaving |
//! | `placement` | which host gets a new machine, and whether the fleet is full |
//! | `failure_detector` | whether another host is dead, slow or cut off |
//! | `api`, `console`, `create`, `damaged`, `images`, `profiles`, `tokens`, `volumes` | what the API's calls do |
//! | `background` | what nobody is waiting for: rescue, balance, collection |

mod allowance;
mod api;
mod background;
mod backlog;
mod calls;
mod console;
mod create;
mod damaged;
mod failure_detector;
mod images;
mod local;
mod machine;
mod names;
mod node;
mod placement;
mod profiles;
mod recent;
mod routing;
mod tokens;
mod volumes;

pub use allowance::RateLimit;
pub use api::{CheckpointInfo, HostInfo, HostStatus, MachineInfo, MachineState, Target};
pub use background::Unsaved;
pub use images::ImageInfo;
pub use machine::{Admission, Credential, Permit, Wake};
pub use node::{Config, Node, Parts};
pub use profiles::{Extras, Timeout};
pub use roost_types::tuning::REQUEST_DEADLINE;
pub use routing::{Route, RouteError, RoutedCall};
pub use tokens::TokenInfo;
pub use volumes::VolumeInfo;
