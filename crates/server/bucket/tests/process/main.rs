//! The bucket as a real process, reached as hosts reach it.
#![allow(clippy::unwrap_used)]

mod contract;
mod durability;
mod protocol;
mod server;
