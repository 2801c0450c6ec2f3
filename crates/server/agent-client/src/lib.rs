//! Runs commands and moves files in a Linux machine, by calling its agent through a host. The API's calls
//! on commands and files and MCP's tools are both made of this.
//!
//! | module | does |
//! | --- | --- |
//! | `client` | sends requests with one token, and repeats those that had no effect |
//! | `intake` | reads what an agent sends, within bounds and within its reader's room |
//! | `agent` | makes one call on a machine's agent |
//! | `command` | starts a command, attaches to one, and kills one |
//! | `follower` | reads a command's output to its end, across moves and outages |
//! | `files` | reads, writes, lists and removes |
//! | `excerpt` | keeps the beginning and the end of a long output |
//!
//! Root in a guest can replace its agent, so every answer is bounded and none is trusted. A guest keeps the agent
//! that it was booted with, so each call says what it does with an older one.

mod agent;
mod client;
mod command;
mod excerpt;
mod files;
mod follower;
mod intake;

pub use self::agent::{Agent, code_of};
pub use self::client::{Client, InDoubt, Refusal, Transport, Unreached, is_in_doubt, success};
pub use self::command::Command;
pub use self::excerpt::Excerpt;
pub use self::follower::{Acknowledger, Beginning, Ending, Follower, Told};
pub use self::intake::{Room, charged_to, whole};
