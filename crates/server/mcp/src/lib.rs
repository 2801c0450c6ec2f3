//! Roost's tools for the Model Context Protocol. Every host serves them at `/mcp`, and `roost mcp`
//! serves them on standard input and output.
//!
//! The tools are a client of the API and of machines' agents, with their caller's token. So they can
//! do no more than that token can, and each call is limited and audited like any other. They keep nothing
//! between calls, so any host answers any message.

mod over_http;
mod over_stdio;
mod tools;

pub use self::over_http::{Cancels, MAX_MESSAGE_BYTES, respond};
pub use self::over_stdio::serve_stdio;
