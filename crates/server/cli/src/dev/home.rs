//! The folder in which `roost dev` keeps a fleet between runs.

use std::fs::{self, File, TryLockError};
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, bail};
use tempfile::NamedTempFile;

/// A fleet's folder, which no other `roost dev` can use while this exists.
pub struct Home {
    /// Its absolute path.
    pub path: PathBuf,
    _lock: File,
}

impl Home {
    /// Makes the folder if need be, and claims it.
    pub fn claim(dir: &Path) -> anyhow::Result<Self> {
        let unusable = || format!("cannot use {} as the fleet's folder", dir.display());
        fs::create_dir_all(dir).with_context(unusable)?;
        let path = dir.canonicalize().with_context(unusable)?;
        let lock = File::open(&path).with_context(unusable)?;
        match lock.try_lock() {
            Ok(()) => Ok(Self { path, _lock: lock }),
            Err(TryLockError::WouldBlock) => bail!(
                "another `roost dev` is running in {}; stop it, or choose another --dir",
                path.display()
            ),
            Err(TryLockError::Error(error)) => Err(error).with_context(unusable),
        }
    }

    /// The secret of this name, made on first use with `prefix`, and readable only by this user.
    pub fn secret(&self, name: &str, prefix: &str) -> anyhow::Result<String> {
        let path = self.path.join(name);
        match fs::read_to_string(&path) {
            Ok(text) if !text.trim().is_empty() => return Ok(text.trim().to_owned()),
            Ok(_) => bail!("{} is empty; remove it, or choose another --dir", path.display()),
            Err(error) if error.kind() != io::ErrorKind::NotFound => {
                return Err(error).with_context(|| format!("cannot read {}", path.display()));
            }
            Err(_) => {}
        }
        let secret = format!("{prefix}{}", hex::encode(rand::random::<[u8; 24]>()));
        // A temporary file has mode 0600 from the start.
        let mut file = NamedTempFile::new_in(&self.path)?;
        writeln!(file, "{secret}")?;
        file.as_file().sync_all()?;
        file.persist_noclobber(&path)
            .with_context(|| format!("cannot write {}", path.display()))?;
        Ok(secret)
    }
}
