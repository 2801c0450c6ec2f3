//! What every host knows of the fleet: who is in it, who owns what, and who should act on a key.
//! All of it is a hint. Gossip says where to look, and the bucket says who won.
//!
//! # The replica is a CRDT
//!
//! Every host holds a *replica* with one row for each machine, volume, image and token. The replica
//! is a delta-state CRDT (a conflict-free replicated data type): a last-write-wins map. "Last" goes
//! by a row's stamp, which is a position in that key's log in the bucket, and never by a clock.
//! Merging is commutative, associative and idempotent, so hosts that have received the same rows
//! show the same replica, in whatever order and however often the rows arrived. A deletion is a
//! tombstone, which is a row whose value is `Gone`.
//!
//! The incarnation that publishes a row is its *author*, and numbers its entries from 1. A host
//! keeps a *version vector*, which says for each author up to which entry it has received
//! everything. Two hosts compare their vectors to find what one of them lacks.
//!
//! # Modules
//!
//! | module | does |
//! | --- | --- |
//! | `swim` | detects failures with SWIM (the `foca` crate) |
//! | `members` | keeps each member's status, and ranks the members by rendezvous hashing |
//! | `departures` | records the leases that the bucket showed to be over, which SWIM cannot undo |
//! | `replica` | holds the CRDT and its version vector |
//! | `search` | finds machines by label, owner and state, reading few of the other rows |
//! | `protocol` | pushes new entries, and runs anti-entropy to fetch those that a push missed |
//! | `compression` | makes datagrams and pages smaller, and sends several datagrams as one |
//! | `driver` | gives the protocol, which does no I/O, its clock and its network |
//! | `handle` | is [`Gossip`], through which the rest of a host uses all this |

mod changes;
mod compression;
mod condition;
mod copy_pace;
mod departures;
mod driver;
mod handle;
mod hash;
mod members;
mod message;
mod meters;
mod protocol;
mod replica;
mod search;
mod swim;
mod tuning;

pub use changes::Changes;
pub use condition::Condition;
pub use handle::{Gossip, Stats};
pub use members::{Member, Status, Summary};
pub use search::{Among, Query, Search};
