//! The memory that paused guests keep, measured from outside Roost in two ways.
//!
//! What the kernel charges to the QEMU processes is exact, but it leaves out page cache that is not
//! mapped, and whatever a host holds for its guests. So the benchmark also ends the hosts, and sees
//! how much the whole computer gets back. That misses nothing, but needs a quiet computer.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::path::Path;
use std::time::Duration;

use rustix::mm::{MapFlags, ProtFlags, mmap, munmap};
use serde::{Deserialize, Serialize};

use super::target::Target;
use super::usage::{Processes, mib};

/// The kernel takes down the guests' mounts and page tables after their processes have gone.
const RELEASE_TIME: Duration = Duration::from_secs(3);
const PROCESS_FIELDS: [&str; 5] = ["Pss_Anon", "Pss_File", "Pss_Shmem", "SwapPss", "VmPTE"];
/// These explain the total. They overlap, and need not add up to it.
const COMPUTER_FIELDS: [&str; 6] =
    ["AnonPages", "Cached", "Shmem", "PageTables", "Slab", "KernelStack"];

/// Sizes are in MiB for each paused guest. Parts have the names that `/proc` gives them.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct PausedMemory {
    pub guests: usize,
    /// The QEMUs' resident and swapped pages, with shared ones divided, and their page tables.
    pub processes_mib: f64,
    pub processes_parts: BTreeMap<String, f64>,
    /// The memory and swap that the computer got back when the hosts and their guests ended.
    pub freed_mib: f64,
    pub freed_parts: BTreeMap<String, f64>,
    /// The page cache of the hosts' cache directories, which outlasts them and so is in neither.
    pub cache_mib: f64,
}

/// Stops the hosts, whose machines must be idle. It gives `None` if no guest was paused.
pub(super) async fn stop_and_measure(target: &Target) -> anyhow::Result<Option<PausedMemory>> {
    let Some(fleet) = target.fleet() else { return Ok(None) };
    let machines = target.balancer.any_but(None).machines().await?;
    let guests = machines.iter().filter(|machine| machine.state == "paused").count();
    let (hosts, processes) = (target.pids().0, Processes::list());
    let tables: Vec<_> = (hosts.into_iter().flatten().flat_map(|host| processes.qemus(host)))
        .map(|pid| read(&format!("{pid}/smaps_rollup")) + &read(&format!("{pid}/status")))
        .collect();
    let cached: f64 = (0..fleet.host_count()).map(|it| cached_mib(&fleet.cache_dir(it))).sum();
    let (before, used_before) = (read("meminfo"), used_mib());
    target.stop_hosts().await?;
    if guests == 0 {
        return Ok(None);
    }
    tokio::time::sleep(RELEASE_TIME).await;
    let (after, used_after) = (read("meminfo"), used_mib());

    let each = |mib: f64| mib / guests as f64;
    let processes_parts =
        BTreeMap::from(PROCESS_FIELDS.map(|name| {
            (name.to_owned(), each(tables.iter().map(|table| field(table, name)).sum()))
        }));
    let fall = |name: &str| (name.to_owned(), each(field(&before, name) - field(&after, name)));
    Ok(Some(PausedMemory {
        guests,
        processes_mib: processes_parts.values().sum(),
        processes_parts,
        freed_mib: each(used_before - used_after),
        freed_parts: COMPUTER_FIELDS.map(fall).into(),
        cache_mib: each(cached),
    }))
}

fn read(file: &str) -> String {
    fs::read_to_string(format!("/proc/{file}")).unwrap_or_default()
}

fn field(table: &str, name: &str) -> f64 {
    mib(table, &format!("{name}:")).unwrap_or(0.0)
}

fn pages_to_mib(pages: usize) -> f64 {
    (pages * rustix::param::page_size()) as f64 / f64::from(1 << 20)
}

/// All the computer's memory and swap that is not free.
fn used_mib() -> f64 {
    let (table, zones) = (read("meminfo"), read("zoneinfo"));
    // Freed pages wait in a list for each processor, where `MemFree` does not count them.
    let waiting = zones.lines().filter_map(|line| line.trim().strip_prefix("count:"));
    let waiting = waiting.filter_map(|count| count.trim().parse::<usize>().ok()).sum();
    let [memory, free, swap, free_swap] =
        ["MemTotal", "MemFree", "SwapTotal", "SwapFree"].map(|name| field(&table, name));
    memory - free - pages_to_mib(waiting) + swap - free_swap
}

/// How much of a file, or of all the files under a directory, is in the page cache.
fn cached_mib(path: &Path) -> f64 {
    match fs::read_dir(path) {
        Ok(entries) => entries.flatten().map(|entry| cached_mib(&entry.path())).sum(),
        Err(_) if path.is_file() => pages_to_mib(cached_pages(path).unwrap_or(0)),
        Err(_) => 0.0,
    }
}

#[allow(unsafe_code)]
fn cached_pages(path: &Path) -> Option<usize> {
    let file = File::open(path).ok()?;
    let length = usize::try_from(file.metadata().ok()?.len()).ok()?;
    let mut pages = vec![0; length.div_ceil(rustix::param::page_size())];
    // SAFETY: the mapping is new, is never read, and is removed here. `mincore` writes one byte for
    // each of its pages, and `pages` has that many.
    unsafe {
        let anywhere = std::ptr::null_mut();
        let at = mmap(anywhere, length, ProtFlags::READ, MapFlags::SHARED, &file, 0).ok()?;
        libc::mincore(at, length, pages.as_mut_ptr());
        munmap(at, length).ok()?;
    }
    Some(pages.iter().filter(|page| **page & 1 == 1).count())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn counts_what_was_just_written_to_a_sparse_file_and_not_its_holes() {
        let dir = tempfile::tempdir().unwrap();
        let path = dir.path().join("chunks");
        fs::write(&path, vec![1; 4 << 20]).unwrap();
        File::options().write(true).open(&path).unwrap().set_len(64 << 20).unwrap();
        assert!((1.0..16.0).contains(&cached_mib(dir.path())));
    }
}
