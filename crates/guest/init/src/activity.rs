//! Whether any program has run since the last sync began. If none has, the cache holds no file.
//!
//! The kernel's counts of dirty pages are inexact, and leave the journal out. Its counts of CPU time are
//! exact for every task that is not running, and none is while the guest is parked.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::sync::Mutex;

use crate::cgroups::{self, ROOT};

/// The CPU times at the start of the last sync that has ended.
static SYNCED: Mutex<Option<CpuTimes>> = Mutex::new(None);

/// The statistics of each cgroup at the top, and the microseconds that they showed. A runtime for
/// containers makes cgroups of its own there.
struct CpuTimes(Vec<(File, u64)>);

impl CpuTimes {
    fn read() -> Option<Self> {
        let entries = fs::read_dir(ROOT).ok()?.flatten();
        let cgroups = entries.filter(|it| it.file_type().is_ok_and(|kind| kind.is_dir()));
        let files = cgroups.map(|it| File::open(it.path().join("cpu.stat")).ok());
        let times = files.map(|file| file.and_then(|it| cpu_time(&it).map(|time| (it, time))));
        times.collect::<Option<Vec<_>>>().filter(|it| !it.is_empty()).map(Self)
    }
}

fn cpu_time(statistics: &File) -> Option<u64> {
    let mut text = [0; 64];
    let length = statistics.read_at(&mut text, 0).ok()?;
    cgroups::field(str::from_utf8(&text[..length]).ok()?, "usage_usec")
}

/// Runs a `sync` of every filesystem.
pub fn note_sync(sync: impl FnOnce()) {
    let times = CpuTimes::read();
    sync();
    if let Ok(mut synced) = SYNCED.lock() {
        *synced = times;
    }
}

/// Call this while every processor is held. It never waits, which would let a program run.
pub fn is_cache_empty() -> bool {
    let is_unchanged = |it: &CpuTimes| it.0.iter().all(|(file, at)| cpu_time(file) == Some(*at));
    SYNCED.try_lock().is_ok_and(|synced| synced.as_ref().is_some_and(is_unchanged))
}
