//! Roost from the outside. This crate depends on none of the system's crates: it knows the public
//! interface and nothing else, so what it checks is what a user can rely on.

pub mod bench;
pub mod client;
pub mod fleet;
pub mod generator;
pub mod probe;
pub mod soak;

pub use bench::{Args, run};
