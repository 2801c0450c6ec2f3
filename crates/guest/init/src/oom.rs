//! Kills a process when the commands are nearly out of memory, sooner than the kernel would.
//!
//! A guest has no swap, so the kernel makes room by dropping programs' code from the page cache,
//! and it kills nothing while that still works. Every command then spends its time reading its own
//! code back from the disk, and this thrashing can last for minutes.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;

use rustix::event::{PollFd, PollFlags, poll};
use rustix::process::Pid;

use crate::cgroups::{COMMANDS, MACHINE, command_cgroups, field};
use crate::tuning::{
    AGENT_BYTES_PER_COMMAND, CACHE_SHARE, EXIT_TIMEOUT, MAX_CACHE_BYTES, OOM_CHECK_INTERVAL,
    PINNED_BYTES_PER_FILE, USUAL_DESCRIPTORS,
};
use crate::{report, sys};

/// Starts to watch the commands, which may use `limit_bytes`.
pub fn watch(limit_bytes: u64) -> io::Result<()> {
    let events = File::open(format!("{MACHINE}/memory.events"))?;
    let cache_bytes = (limit_bytes / CACHE_SHARE).min(MAX_CACHE_BYTES);
    std::thread::Builder::new().spawn(move || {
        loop {
            // After a read, the file is signalled when a limit is next reached. So an idle guest
            // has no timer on this account.
            let _ = events.read_at(&mut [0; 256], 0);
            let _ = poll(&mut [PollFd::new(&events, PollFlags::PRI)], None);
            if let Some(available_bytes) =
                available_bytes().filter(|available| *available < cache_bytes)
            {
                // A margin is freed too, so that a command that goes on growing is checked less
                // often.
                free(cache_bytes + cache_bytes / 2 - available_bytes);
            }
            std::thread::sleep(OOM_CHECK_INTERVAL);
        }
    })?;
    Ok(())
}

/// The number in one of a cgroup's `memory.*` files.
fn memory_number(cgroup: &str, name: &str) -> Option<u64> {
    fs::read_to_string(format!("{cgroup}/memory.{name}")).ok()?.trim().parse().ok()
}

/// How much more the commands could allocate if their caches were dropped.
fn available_bytes() -> Option<u64> {
    let files = fs::read_to_string("/proc/sys/fs/file-nr").ok()?;
    let pinned = files.split_whitespace().next()?.parse::<u64>().ok()? * PINNED_BYTES_PER_FILE;
    let available = |cgroup| {
        let stat = fs::read_to_string(format!("{cgroup}/memory.stat")).ok()?;
        let page_cache = field(&stat, "active_file")? + field(&stat, "inactive_file")?;
        let slab = field(&stat, "slab_reclaimable")?.saturating_sub(pinned);
        // The kernel lets socket buffers take a cgroup past its limit.
        let room = memory_number(cgroup, "max")? + page_cache + slab;
        Some(room.saturating_sub(memory_number(cgroup, "current")?))
    };
    let own = available(COMMANDS)?;
    // The agent may outgrow its reserve. The commands answer only for what it holds on their account.
    let theirs = command_cgroups().count() as u64 * AGENT_BYTES_PER_COMMAND;
    Some(available(MACHINE).map_or(own, |left| left.clamp(own.saturating_sub(theirs), own)))
}

/// Kills the largest processes of the command that uses the most memory, until `bytes` are free.
/// The kernel would choose the largest process of all, which is often a server that did nothing
/// wrong.
fn free(mut bytes: u64) {
    let mut commands: Vec<_> = command_cgroups().map(|cgroup| processes(&cgroup)).collect();
    attribute_kernel_memory(&mut commands);
    let total = |processes: &[Process]| processes.iter().map(Process::bytes).sum::<u64>();
    // The memory is then in a tmpfs or the like, and killing every process might not free it.
    if commands.iter().map(|it| total(it)).sum::<u64>() < bytes {
        return;
    }
    let mut processes = commands.into_iter().max_by_key(|it| total(it)).unwrap_or_default();
    processes.sort_by_key(Process::bytes);
    while bytes > 0
        && let Some(process) = processes.pop().filter(|it| it.bytes() > 0)
    {
        if let Ok(pidfd) = sys::kill_and_free(process.pid) {
            let (pid, kib) = (process.pid, process.bytes() >> 10);
            report(format_args!("roost-init: out of memory: killed process {pid}, of {kib} KiB"));
            // Its buffers are freed only as it exits. Until then another would be blamed for them.
            if process.kernel_bytes > 0 {
                let _ = poll(&mut [PollFd::new(&pidfd, PollFlags::IN)], Some(&EXIT_TIMEOUT));
            }
        }
        bytes = bytes.saturating_sub(process.bytes());
    }
}

/// A process, and the memory that killing it would free.
struct Process {
    pid: Pid,
    anonymous_bytes: u64,
    /// How far its table of descriptors has grown past the usual size.
    extra_descriptors: u64,
    /// An estimate of what the kernel holds for those descriptors.
    kernel_bytes: u64,
}

impl Process {
    fn read(pid: &str) -> Option<Self> {
        // Until its `exec`, a new command shares the memory of the agent or of init, which are one
        // program. To kill it would free none of that.
        let program = |pid| fs::read_link(format!("/proc/{pid}/exe")).ok();
        if program(pid).is_some_and(|it| Some(it) == program("self")) {
            return None;
        }
        let status = fs::read_to_string(format!("/proc/{pid}/status")).ok()?;
        Some(Self {
            pid: Pid::from_raw(pid.parse().ok()?)?,
            anonymous_bytes: field(&status, "RssAnon:")? << 10,
            extra_descriptors: field(&status, "FDSize:")?.saturating_sub(USUAL_DESCRIPTORS),
            kernel_bytes: 0,
        })
    }

    fn bytes(&self) -> u64 {
        self.anonymous_bytes + self.kernel_bytes
    }
}

fn processes(cgroup: &Path) -> Vec<Process> {
    let members = fs::read_to_string(cgroup.join("cgroup.procs")).unwrap_or_default();
    members.lines().filter_map(Process::read).collect()
}

/// The kernel counts sockets, pipes and their buffers only for all commands together. This divides
/// that memory among the processes that have many descriptors, in proportion to their numbers.
fn attribute_kernel_memory(commands: &mut [Vec<Process>]) {
    let stat = fs::read_to_string(format!("{COMMANDS}/memory.stat")).unwrap_or_default();
    let bytes = |name| field(&stat, name).unwrap_or(0);
    let unrelated = bytes("slab_reclaimable") + bytes("pagetables") + bytes("kernel_stack");
    let held = bytes("sock") + bytes("kernel").saturating_sub(unrelated);
    let descriptors: u64 = commands.iter().flatten().map(|it| it.extra_descriptors).sum();
    for process in commands.iter_mut().flatten() {
        process.kernel_bytes = held * process.extra_descriptors / descriptors.max(1);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_process_that_still_runs_this_program_is_not_blamed_for_its_memory() {
        assert!(Process::read(&std::process::id().to_string()).is_none());
        assert!(Process::read(&std::os::unix::process::parent_id().to_string()).is_some());
    }
}
