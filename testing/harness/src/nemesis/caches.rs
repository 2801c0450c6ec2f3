//! Faults of a host's cache. They know nothing of its layout: any file will do.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::Context;
use rand::Rng;
use rand::rngs::StdRng;
use tokio::task::block_in_place;
use tokio::time::sleep;

use super::Death;
use crate::history::FaultKind;
use crate::nemesis::Rig;
use crate::nemesis::namespaces::shell;

/// In a big file, enough that some of the damage falls on bytes that will be read.
const MAX_WOUNDS_PER_FILE: u64 = 4096;

impl Rig {
    fn record_cache_fault(&self, host: usize, start_us: u64, note: &str) {
        self.recorder.fault(FaultKind::Cache, self.names(&[host]), start_us, note);
    }

    pub(super) fn wipe_cache(&self, host: usize) -> anyhow::Result<()> {
        let start_us = self.recorder.now_us();
        // A running host may make or remove a file meanwhile. Part of a wipe is a fault too.
        let _ = block_in_place(|| self.fleet.wipe_cache(host));
        self.record_cache_fault(host, start_us, "cache-wipe");
        Ok(())
    }

    pub(super) fn damage_cache(&self, host: usize, rng: &mut StdRng) -> anyhow::Result<()> {
        let start_us = self.recorder.now_us();
        block_in_place(|| damage(&self.fleet.cache_dir(host), rng));
        self.record_cache_fault(host, start_us, "cache-damage");
        Ok(())
    }

    pub(super) async fn roll_back_cache(&self, host: usize, by: Duration) -> anyhow::Result<()> {
        let copy = self.copy_cache(host).await?;
        sleep(by).await;
        let start_us = self.recorder.now_us();
        self.put_back(host, &copy).await?;
        self.record_cache_fault(host, start_us, "cache-rollback");
        Ok(())
    }

    pub(super) async fn fill_cache(&self, host: usize, lasts: Duration) -> anyhow::Result<()> {
        let namespaces =
            self.namespaces.as_ref().context("a full cache needs a mount namespace")?;
        let (start_us, mut names) = (self.recorder.now_us(), self.names(&[host]));
        namespaces.fill(&self.fleet.cache_dir(host)).await?;
        sleep(lasts).await;
        namespaces.make_room(&self.fleet.cache_dir(host)).await?;
        self.add_new_names(&mut names, &[host]);
        self.recorder.fault(FaultKind::Cache, names, start_us, "cache-full");
        Ok(())
    }

    pub(super) async fn crash_and_spoil(
        &self,
        host: usize,
        death: Death,
        down: Duration,
        rng: &mut StdRng,
    ) -> anyhow::Result<()> {
        let copy = self.copy_cache(host).await?;
        sleep(down / 3).await;
        let spoil = async {
            self.put_back(host, &copy).await?;
            block_in_place(|| damage(&self.fleet.cache_dir(host), rng));
            Ok(())
        };
        self.die(&[host], death, down / 2, spoil).await
    }

    /// Files come and go while a running host's cache is copied, so `cp` may complain.
    async fn copy_cache(&self, host: usize) -> anyhow::Result<PathBuf> {
        let copy = self.fleet.dir().join(format!("cache/old-{host}-{}", self.recorder.now_us()));
        let script = r#"mkdir -p "$2"; cp -a "$1/." "$2" || true"#;
        shell(script, &[&self.fleet.cache_dir(host), &copy]).await?;
        Ok(copy)
    }

    /// Overwrites in place, so that open and mapped files change too, and deletes what is newer.
    async fn put_back(&self, host: usize, copy: &Path) -> anyhow::Result<()> {
        let cache = self.fleet.cache_dir(host);
        for file in files_under(&cache) {
            if !copy.join(file.strip_prefix(&cache)?).exists() {
                let _ = fs::remove_file(file);
            }
        }
        shell(r#"cp -a "$2/." "$1" || true; rm -rf "$2""#, &[&cache, copy]).await
    }
}

fn files_under(dir: &Path) -> Vec<PathBuf> {
    let mut files = Vec::new();
    for entry in fs::read_dir(dir).into_iter().flatten().flatten() {
        match entry.file_type() {
            Ok(kind) if kind.is_dir() => files.extend(files_under(&entry.path())),
            Ok(kind) if kind.is_file() => files.push(entry.path()),
            _ => {}
        }
    }
    files.sort();
    files
}

fn damage(dir: &Path, rng: &mut StdRng) {
    for path in files_under(dir) {
        // The host may have removed it meanwhile.
        let _ = damage_file(&path, rng);
    }
}

fn damage_file(path: &Path, rng: &mut StdRng) -> io::Result<()> {
    let file = File::options().write(true).open(path)?;
    let length = file.metadata()?.len().max(1);
    match rng.random_range(0..8) {
        0 => fs::remove_file(path),
        1 => file.set_len(rng.random_range(0..length)),
        _ => (0..length.div_ceil(32 * 1024).min(MAX_WOUNDS_PER_FILE)).try_for_each(|_| {
            file.write_all_at(&rng.random::<[u8; 4]>(), rng.random_range(0..length))
        }),
    }
}
