//! The generator: every request that a benchmark, a soak or a trial sends to a machine.
//!
//! The [open loop](open_loop) is the reference load, which sends each request when it is due. The
//! [closed loop](closed_loop) is a set of clients that each wait for one answer before they send
//! the next request; they make the API calls and use the kinds of request that the load does not.
//! Both reach the fleet through one [`Balancer`].

mod balancer;
pub mod closed_loop;
mod linux;
pub mod open_loop;

pub use balancer::{Balancer, HostState};
pub use linux::Service;
