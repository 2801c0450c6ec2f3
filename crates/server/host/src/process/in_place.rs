//! A restart in place: the process runs a new binary, and keeps its Linux guests as its children.
//!
//! To the bucket it is an exit and a start. Every machine is saved and released, and the lease is ended,
//! before the new binary runs. So nothing is lost if that fails.

use std::fs::File;
use std::io::{self, Read, Seek, Write};
use std::os::unix::fs::MetadataExt;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, ensure};
use roost_qemu::{Accel, Inheritance};
use rustix::fs::{MemfdFlags, memfd_create};
use tokio::signal::unix::{Signal, SignalKind, signal};

use crate::tuning::NEW_BINARY_CHECK_TIMEOUT;

/// What a new binary is run for.
#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum)]
pub enum Step {
    /// To show that it runs, and takes the host's flags
    Check,
    /// To go on as the host. Its standard input describes the guests
    Inherit,
}

/// The file that this host was started from.
#[derive(Clone)]
pub struct Binary(PathBuf);

impl Binary {
    /// A path is kept as it was given, since an upgrade may change a link in it.
    fn find() -> io::Result<Self> {
        let given = std::env::args_os().next().filter(|it| it.as_encoded_bytes().contains(&b'/'));
        given.map_or_else(std::env::current_exe, |it| Ok(it.into())).map(Self)
    }

    fn is_replaced(&self) -> bool {
        let id = |path: &Path| path.metadata().ok().map(|it| (it.dev(), it.ino()));
        id(&self.0) != id("/proc/self/exe".as_ref())
    }

    fn command(&self) -> Command {
        let mut command = Command::new(&self.0);
        command.args(std::env::args_os().skip(1));
        command
    }

    /// This gives a flag and not a variable, so that a release which knows neither fails.
    async fn check(&self) -> anyhow::Result<()> {
        let mut command = tokio::process::Command::from(self.command());
        let running = command.arg("--restart-step=check").kill_on_drop(true).output();
        let output = tokio::time::timeout(NEW_BINARY_CHECK_TIMEOUT, running).await??;
        let complaint = String::from_utf8_lossy(&output.stderr);
        ensure!(output.status.success(), "{}: {}", output.status, complaint.trim());
        Ok(())
    }

    /// Has this process run it, or says why not. Only the main thread may call this.
    pub fn run(&self) -> anyhow::Result<()> {
        let mut guests = File::from(memfd_create("roost-guests", MemfdFlags::CLOEXEC)?);
        guests.write_all(&roost_qemu::pass_on_kept_guests())?;
        guests.rewind()?;
        super::signals::ignore_strays();
        let error = self.command().env("ROOST_RESTART_STEP", "inherit").stdin(guests).exec();
        Err(error).with_context(|| format!("cannot run {}", self.0.display()))
    }
}

/// SIGUSR2, which counts only once a working binary has been put in this one's place.
pub struct Upgrades(Signal, Binary);

impl Upgrades {
    pub fn watch() -> io::Result<Self> {
        Ok(Self(signal(SignalKind::user_defined2())?, Binary::find()?))
    }

    pub async fn next(self) -> Binary {
        let Self(mut signal, binary) = self;
        loop {
            signal.recv().await;
            if !binary.is_replaced() {
                tracing::info!(
                    "ignoring a signal; SIGUSR2 restarts a host once its binary is replaced"
                );
            } else if let Err(error) = binary.check().await {
                tracing::error!(binary = ?binary.0, "not restarting, since the new binary fails: {error}");
            } else {
                return binary;
            }
        }
    }
}

/// Fails if the host that is trying this binary has guests which it would not run.
pub fn check_guests(accel: Accel) -> anyhow::Result<()> {
    ensure!(
        accel.may_emulate() || !roost_qemu::is_emulating(std::os::unix::process::parent_id())?,
        "this host emulates its guests, which the new binary does only with `--accel auto` or \
         `--accel tcg`: stop the host, and start it with one of those"
    );
    Ok(())
}

pub fn inherit() -> anyhow::Result<Inheritance> {
    let mut passed = Vec::new();
    io::stdin().read_to_end(&mut passed)?;
    Inheritance::take(&passed)
}
