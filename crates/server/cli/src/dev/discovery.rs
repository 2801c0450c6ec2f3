//! How other commands find a running `roost dev`.
//!
//! Each one keeps a file in a folder that only its user can enter, and holds a lock on it. The
//! kernel drops the lock when the process dies, so a file left by a crash is known to be stale.

use std::fs::{self, DirBuilder, File, TryLockError};
use std::io::{self, Write};
use std::os::unix::fs::{DirBuilderExt, MetadataExt};
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use serde::{Deserialize, Serialize};
use tempfile::NamedTempFile;

/// What a running `roost dev` tells other commands.
#[derive(Serialize, Deserialize)]
pub struct DevFleet {
    /// Its `--dir`, as an absolute path.
    pub dir: PathBuf,
    /// Its hosts.
    pub urls: Vec<String>,
    /// The operator's token.
    pub token: String,
    /// Its bucket.
    pub bucket: roost_image::Destination,
}

impl DevFleet {
    /// The default `--dir` of the fleet that has run in `folder`, or else nearest above it.
    pub fn home_above(folder: &Path) -> Option<PathBuf> {
        let mut homes = folder.ancestors().map(|it| it.join(super::DEFAULT_DIR));
        homes.find(|it| it.join("cluster-key").exists())?.canonicalize().ok()
    }

    /// Whether it has made its token itself, so that the token names this fleet alone.
    pub fn has_own_token(&self) -> bool {
        fs::read_to_string(self.dir.join("token")).is_ok_and(|it| it.trim() == self.token)
    }

    /// Lets other commands find this fleet, until the result is dropped.
    pub fn register(&self) -> anyhow::Result<NamedTempFile> {
        let folder = folder();
        DirBuilder::new().recursive(true).mode(0o700).create(&folder)?;
        check_private(&folder)?;
        let mut file = NamedTempFile::with_prefix_in("dev-", &folder)?;
        file.as_file().lock()?;
        file.write_all(&serde_json::to_vec(self)?)?;
        Ok(file)
    }

    /// The fleets that this user is running.
    pub fn running() -> anyhow::Result<Vec<Self>> {
        let folder = folder();
        let entries = match fs::read_dir(&folder) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(Vec::new()),
            other => other.with_context(|| format!("cannot read {}", folder.display()))?,
        };
        check_private(&folder)?;
        Ok(entries.filter_map(|entry| Self::read_if_held(&entry.ok()?.path())).collect())
    }

    fn read_if_held(path: &Path) -> Option<Self> {
        let file = File::open(path).ok()?;
        let held = matches!(file.try_lock_shared(), Err(TryLockError::WouldBlock));
        held.then(|| serde_json::from_reader(io::BufReader::new(file)).ok())?
    }
}

fn folder() -> PathBuf {
    std::env::temp_dir().join(format!("roost-{}", rustix::process::geteuid().as_raw()))
}

/// The folder's name is easy to guess, so another user may have made it first.
fn check_private(folder: &Path) -> anyhow::Result<()> {
    let found = fs::symlink_metadata(folder)?;
    let ours = found.is_dir() && found.uid() == rustix::process::geteuid().as_raw();
    ensure!(ours && found.mode() & 0o077 == 0, "{} is not private to you", folder.display());
    Ok(())
}
