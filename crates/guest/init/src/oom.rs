//! Kills a process when the commands are nearly out of memory, sooner than the kernel would.
//!
//! A guest has no swap, so the kernel makes room by dropping programs' code from the page cache, and
//! it kills nothing while that still works. Every command then spends its time reading its own code
//! back from the disk, and this thrashing can last for minutes.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::time::Duration;

use roost_types::PAGE_BYTES;
use rustix::event::{PollFd, PollFlags, poll};
use rustix::process::Pid;

use crate::kernel;
use crate::limits::{COMMANDS, MACHINE, command_cgroups, field};

/// The commands are out of memory when they are at their limit, and less page cache is left than a
/// share of that limit. No more than the maximum is needed to hold the code that is running.
const CACHE_SHARE: u64 = 12;
const MAX_CACHE_BYTES: u64 = 64 << 20;
/// The pause after each look. Commands that only read or write large files reach their limit all the time.
const PAUSE: Duration = Duration::from_millis(50);

/// Starts to watch the commands, which may use `limit_bytes`.
pub fn watch(limit_bytes: u64) -> io::Result<()> {
    let events = File::open(format!("{MACHINE}/memory.events"))?;
    let cache_bytes = (limit_bytes / CACHE_SHARE).min(MAX_CACHE_BYTES);
    std::thread::Builder::new().spawn(move || {
        loop {
            // After a read, the file is signalled when a limit is next reached. So an idle guest has
            // no timer on this account.
            let _ = events.read_at(&mut [0; 256], 0);
            let _ = poll(&mut [PollFd::new(&events, PollFlags::PRI)], None);
            if let Some(spare_bytes) = spare_bytes().filter(|spare| *spare < cache_bytes) {
                // With some to spare, so that a command that goes on growing is looked at less often.
                free(cache_bytes + cache_bytes / 2 - spare_bytes);
            }
            std::thread::sleep(PAUSE);
        }
    })?;
    Ok(())
}

/// How much more the commands could allocate if their page cache were dropped.
fn spare_bytes() -> Option<u64> {
    let spare = |cgroup| {
        let read = |name| fs::read_to_string(format!("{cgroup}/memory.{name}")).ok();
        let number = |name| read(name)?.trim().parse::<u64>().ok();
        let stat = read("stat")?;
        let droppable = ["active_file", "inactive_file", "slab_reclaimable"];
        let droppable = droppable.iter().map(|name| field(&stat, name)).sum::<Option<u64>>()?;
        Some(number("max")?.saturating_sub(number("current")?) + droppable)
    };
    [MACHINE, COMMANDS].into_iter().filter_map(spare).min()
}

/// Kills the largest processes of the command that uses the most memory, until `bytes` are free. The
/// kernel would choose the largest process of all, which is often a server that did nothing wrong.
fn free(mut bytes: u64) {
    let total = |processes: &[(u64, Pid)]| processes.iter().map(|(size, _)| size).sum::<u64>();
    let commands: Vec<_> = command_cgroups().map(|cgroup| processes(&cgroup)).collect();
    // The memory is then in a tmpfs or in the kernel, and killing every process might not free it.
    if commands.iter().map(|it| total(it)).sum::<u64>() < bytes {
        return;
    }
    let mut processes = commands.into_iter().max_by_key(|it| total(it)).unwrap_or_default();
    processes.sort_by_key(|(size, _)| *size);
    while bytes > 0
        && let Some((size, pid)) = processes.pop()
    {
        if kernel::kill_and_free(pid).is_ok() {
            eprintln!("roost-init: out of memory: killed process {pid}, of {} KiB", size >> 10);
        }
        bytes = bytes.saturating_sub(size);
    }
}

/// Each process of a cgroup, after the bytes that it has in memory and not in any file.
fn processes(cgroup: &Path) -> Vec<(u64, Pid)> {
    let sized = |pid: &str| {
        let sizes = fs::read_to_string(format!("/proc/{pid}/statm")).ok()?;
        let mut pages = sizes.split(' ').skip(1).map(|word| word.parse::<u64>().ok());
        let (resident, in_files) = (pages.next()??, pages.next()??);
        let bytes = resident.saturating_sub(in_files) * PAGE_BYTES as u64;
        Some((bytes, Pid::from_raw(pid.parse().ok()?)?))
    };
    let members = fs::read_to_string(cgroup.join("cgroup.procs")).unwrap_or_default();
    members.lines().filter_map(sized).filter(|(bytes, _)| *bytes > 0).collect()
}
