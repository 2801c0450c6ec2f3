//! Keeps builds' scratch files from filling the filesystem of the host's cache.
//!
//! A small archive may unpack to four times the disk that its build asks for, and a disk may have 1 TiB.

use std::io;
use std::path::Path;

use anyhow::ensure;

use crate::tuning::{DISK_CHECK_INTERVAL, SPARE_DISK_BYTES};

/// Does `work`, which writes to `directory`, and gives it up if that filesystem is nearly full.
pub async fn while_there_is_room<T>(
    directory: &Path,
    work: impl Future<Output = anyhow::Result<T>>,
) -> anyhow::Result<T> {
    watch(|| Ok(rustix::fs::statvfs(directory).map(|it| it.f_bavail * it.f_frsize)?), work).await
}

async fn watch<T>(
    free_bytes: impl Fn() -> io::Result<u64>,
    work: impl Future<Output = anyhow::Result<T>>,
) -> anyhow::Result<T> {
    // A host whose disk is nearly full anyway can still make a small image.
    let (spared, mut work) = (SPARE_DISK_BYTES.min(free_bytes()? / 2), Box::pin(work));
    loop {
        if let Ok(outcome) = tokio::time::timeout(DISK_CHECK_INTERVAL, &mut work).await {
            return outcome;
        }
        ensure!(free_bytes()? >= spared, "the host's disk has no room for its files");
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;
    use std::time::Duration;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn unpacking_is_given_up_before_the_disk_is_full() {
        for (free_mib, needed_mib, fits) in
            [(9000, 7000, true), (9000, 1 << 20, false), (500, 200, true), (500, 1 << 20, false)]
        {
            let free = Cell::new(free_mib << 20);
            let unpack = async {
                for _ in 0..needed_mib {
                    free.set(free.get() - (1 << 20));
                    tokio::time::sleep(Duration::from_millis(1)).await;
                }
                Ok(())
            };
            assert_eq!(watch(|| Ok(free.get()), unpack).await.is_ok(), fits);
            assert!(free.get() > 100 << 20);
        }
    }
}
