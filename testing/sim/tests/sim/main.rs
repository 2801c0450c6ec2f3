//! Scripted scenarios under the simulator's checks, and tests of the simulator itself.

mod breakages;
mod clocks;
mod collection;
mod flushing;
mod guests;
mod hosts;
mod itself;
mod lagging;
mod large_fleets;
mod lease_hints;
mod lists;
mod outages;
mod paused;
mod peak;
mod placement;
mod platforms;
mod refusals;
mod regressions;
mod resigning;
mod script;
mod second_claim;
mod slow_bucket;
mod syncing;
mod tokens;
mod unreadable;
mod witnesses;
