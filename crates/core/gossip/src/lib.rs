//! What every host knows of the fleet: who is in it, who owns what, and who should act on a key.
//!
//! All of it is a hint. Gossip says where to look; the bucket says who won.
//!
//! - `membership` runs SWIM (the `foca` crate), and `roster` keeps its verdicts.
//! - `fates` holds what the bucket showed of incarnations that are over, which no verdict can undo.
//! - `replica` holds the winning row of every key, and how far it has followed each author.
//! - `protocol` pushes fresh rows and repairs what the push missed. It does no I/O.
//! - `driver` gives the protocol its clock and network, and [`Gossip`] is the handle on it all.

mod driver;
mod fates;
mod handle;
mod hash;
mod membership;
mod message;
mod meters;
mod protocol;
mod replica;
mod roster;

pub use handle::{Gossip, Stats};
pub use roster::{Member, Status, Summary};
