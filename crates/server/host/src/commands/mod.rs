//! The commands that share a host's settings, and run without one.

pub mod doctor;
pub mod fleet;
