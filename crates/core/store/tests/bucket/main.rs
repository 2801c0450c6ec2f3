//! The bucket handle against stores that misbehave, in virtual time.
#![allow(clippy::unwrap_used)]

mod checksums;
mod conditions;
mod distant;
mod etags;
mod folders;
mod keys;
mod limiter;
mod narrow;
mod s3;
mod signing;
mod stampede;
