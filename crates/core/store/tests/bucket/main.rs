//! The bucket handle against stores that misbehave, in virtual time.
#![allow(clippy::unwrap_used)]

mod budget;
mod conditions;
mod distant;
mod stampede;
