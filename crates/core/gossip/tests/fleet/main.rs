//! Whole fleets of [`roost_gossip::Gossip`] on virtual time. No limit here is one of real time.

mod copies;
mod deletion;
mod floods;
mod junk;
mod members;
mod rows;
mod search;
mod world;
