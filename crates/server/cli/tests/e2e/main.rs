//! Roost from the outside: real processes, sockets and files.
//!
//! Each test has a fleet of its own. Its object store is a `roost bucket`, or the server at
//! `ROOST_TEST_S3` (see `scripts/with-seaweedfs`).

#![allow(clippy::unwrap_used, reason = "helpers fail a test by panicking")]

mod harness;

mod addresses;
mod admin;
mod api;
mod backups;
mod bad_input;
mod balancers;
mod bucket_keys;
mod busy_guests;
mod cache;
mod checkpoints;
mod collection;
mod command_line;
mod conditions;
mod crash_monitor;
mod damage;
mod damage_of_every_kind;
mod dashboard;
mod deadlines;
mod derived_tokens;
mod dev;
mod doctor;
mod egress;
mod events;
mod fleet;
mod fleet_doctor;
mod floods;
mod forks;
mod front_door;
mod fsck;
mod full_bucket;
mod full_link;
mod guests;
mod hoarding;
mod hostile_guests;
mod https;
mod labels;
mod links;
mod linux;
mod lost_logs;
mod mcp;
mod moves;
mod new_bucket;
mod odd_clients;
mod outages;
mod overload;
mod paused_guests;
mod pauses;
mod peer_port;
mod projects;
mod recoveries;
mod repeats;
mod rescue;
mod restores;
mod second_claim;
mod secrets;
mod sleep;
mod slow_bucket;
mod starting;
mod streams;
mod tenants;
mod tokens;
mod tunnels;
mod updates;
mod upgrade;
mod vanished_hosts;
mod vault;
mod volumes;
mod watching;
mod witnesses;
mod zones;
