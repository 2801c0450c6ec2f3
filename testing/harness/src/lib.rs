//! Tests of real fleets. This crate depends on none of the host's crates: it knows the public
//! interface and nothing else, so what it checks is what a user can rely on.
//!
//! The `generator` sends requests, the `nemesis` injects faults, a [`history`] records both, and
//! the [`checker`] judges what came back. [`bench`](mod@bench), [`soak`] and [`trial`] are the
//! three commands that put them together.

pub mod bench;
pub mod checker;
mod generator;
pub mod history;
mod nemesis;
pub mod soak;
pub mod trial;

pub use nemesis::{Namespaces, between};

use std::path::PathBuf;

use anyhow::ensure;

/// The flag that says which build of Roost to test.
#[derive(Clone, Debug, clap::Args)]
struct Binary {
    /// The `roost` binary to run fleets of, which may be an older build [default: the one beside
    /// this program]
    #[arg(long, env = "ROOST_BINARY")]
    binary: Option<PathBuf>,
}

impl Binary {
    fn path(&self) -> anyhow::Result<PathBuf> {
        let path = match &self.binary {
            Some(path) => std::path::absolute(path)?,
            None => std::env::current_exe()?.with_file_name("roost"),
        };
        ensure!(path.is_file(), "there is no {}: build it, or give --binary", path.display());
        Ok(path)
    }
}
