//! The cgroups that keep a guest reachable whatever its commands use up.
//!
//! ```text
//! /sys/fs/cgroup     init, and the kernel's own threads
//!   machine          all the memory but a reserve for the kernel
//!     agent
//!     commands       that, less a reserve for the agent
//!       0, 1, …      one for each command, with a share of the processor and of the processes
//!       service      the same for the machine's service
//! ```
//!
//! A process stays in its command's cgroup when it leaves its session or outlives its parent, so a
//! daemon is limited too. Only root can move one out.

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::fd::AsFd;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::Context;
use roost_types::PAGE_BYTES;
use rustix::fs::{Mode, OFlags};
use rustix::process::{Resource, Rlimit, setrlimit};

use crate::tuning::{
    AGENT_SHARE, BYTES_PER_TASK, FULL_COMMANDS, KERNEL_SHARE, MAX_AGENT_BYTES, MAX_OPEN_FILES,
    OVERCOUNTED_BYTES, REPORTED_BLOCK_BYTES,
};

pub(crate) const ROOT: &str = "/sys/fs/cgroup";
pub(crate) const MACHINE: &str = "/sys/fs/cgroup/machine";
const AGENT: &str = "/sys/fs/cgroup/machine/agent";
pub(crate) const COMMANDS: &str = "/sys/fs/cgroup/machine/commands";
/// It holds every process that the machine's service has started.
pub const SERVICE: &str = "/sys/fs/cgroup/machine/commands/service";

/// What differs between the agent and a command.
#[derive(Clone, Copy)]
struct ProcessLimits {
    oom_score_adj: &'static str,
    open_files: u64,
}

/// The kernel kills the agent last. At -1000 it would never do so, and would panic instead if the
/// agent itself had used the memory up. The agent holds several descriptors for each command.
const FOR_AGENT: ProcessLimits =
    ProcessLimits { oom_score_adj: "-999", open_files: MAX_OPEN_FILES };
/// Programs that call `select` cannot use more descriptors. The others may raise their limit.
const FOR_COMMAND: ProcessLimits = ProcessLimits { oom_score_adj: "0", open_files: 1024 };

/// How much of a guest's memory its commands must leave to the agent.
pub fn agent_reserve_bytes(memory_bytes: u64) -> u64 {
    (memory_bytes / AGENT_SHARE).min(MAX_AGENT_BYTES)
}

/// Makes the cgroups, and returns how many bytes of memory the commands may use.
pub(crate) fn set_up() -> anyhow::Result<u64> {
    let [memory, events, zones] =
        ["/proc/meminfo", "/proc/vmstat", "/proc/zoneinfo"].map(fs::read_to_string);
    let (memory, events, zones) = (memory?, events?, zones?);
    let bytes = |name| field(&memory, name).map(|kib| kib << 10).context(name);
    let reported = being_reported_bytes(bytes("MemFree:")?, &events, &zones).unwrap_or(0);
    let (total, available) = (bytes("MemTotal:")?, bytes("MemAvailable:")? + reported);
    // A very small guest must still be able to run a command.
    let for_machine =
        available.saturating_sub(OVERCOUNTED_BYTES + total / KERNEL_SHARE).max(available / 2);
    let for_commands = for_machine.saturating_sub(agent_reserve_bytes(total));
    let tasks = for_commands / BYTES_PER_TASK * FULL_COMMANDS;

    for cgroup in [MACHINE, AGENT, COMMANDS] {
        fs::create_dir(cgroup)?;
    }
    let settings = [
        (ROOT, "cgroup.subtree_control", "+cpu +memory +pids".into()),
        (MACHINE, "cgroup.subtree_control", "+cpu +memory +pids".into()),
        // Memory is counted for all commands together: the page cache outlives a command, and would
        // keep its memory cgroup from being freed.
        (COMMANDS, "cgroup.subtree_control", "+cpu +pids".into()),
        (MACHINE, "memory.max", for_machine.to_string()),
        (COMMANDS, "memory.max", for_commands.to_string()),
        (COMMANDS, "pids.max", tasks.to_string()),
        ("/proc/sys/kernel", "threads-max", (2 * tasks).max(1024).to_string()),
        // Open files count as memory, which is limited already.
        ("/proc/sys/fs", "file-max", i64::MAX.to_string()),
    ];
    for (directory, name, value) in settings {
        fs::write(Path::new(directory).join(name), value).context(name)?;
    }
    // The limit for each user is lifted, since one who had reached it could start no command to end
    // the others.
    setrlimit(Resource::Nproc, Rlimit { current: None, maximum: None })?;
    Ok(for_commands)
}

/// How much free memory the kernel is reporting to the host just now. That can be 128 MiB, and it does
/// not count as free meanwhile. But it does not count as allocated either.
fn being_reported_bytes(free_bytes: u64, vmstat: &str, zoneinfo: &str) -> Option<u64> {
    let sum = |text: &str, start: &str| -> u64 {
        let lines = text.lines().filter(|line| line.trim_start().starts_with(start));
        lines.filter_map(|line| line.split_whitespace().nth(1)?.parse::<u64>().ok()).sum()
    };
    // Each processor keeps a count of pages at hand, which are neither free nor allocated.
    let taken_pages = sum(vmstat, "pgalloc_") + sum(zoneinfo, "count:");
    let untaken_pages = field(vmstat, "pgfree")?.checked_sub(taken_pages)?;
    let missing = (untaken_pages * PAGE_BYTES as u64).checked_sub(free_bytes)?;
    // The three files are of slightly different moments.
    Some((missing + REPORTED_BLOCK_BYTES / 2) / REPORTED_BLOCK_BYTES * REPORTED_BLOCK_BYTES)
}

/// The number after `name`, in one of the kernel's files that have a name and a number on each
/// line.
pub fn field(text: &str, name: &str) -> Option<u64> {
    let mut lines = text.lines().map(str::split_whitespace);
    lines
        .find_map(|mut words| words.next().filter(|first| *first == name).and(words.next()))?
        .parse()
        .ok()
}

/// The cgroup of each command that runs, or that has left processes behind.
pub(crate) fn command_cgroups() -> impl Iterator<Item = PathBuf> {
    let entries = fs::read_dir(COMMANDS).into_iter().flatten().flatten();
    entries.filter(|entry| entry.file_type().is_ok_and(|kind| kind.is_dir())).map(|it| it.path())
}

/// Makes `command` start as the agent.
pub(crate) fn protect(command: &mut Command) -> io::Result<()> {
    enter_on_exec(command, Path::new(AGENT), FOR_AGENT)
}

/// Makes `command` start in a cgroup of its own, with none of the agent's protection.
///
/// It must be spawned before the next call, which removes the cgroups that are empty. It must still
/// be root at that point, so this comes before any `pre_exec` that changes its user.
pub fn confine(command: &mut Command) -> io::Result<Cgroup> {
    // The kernel refuses to remove a cgroup that has a process.
    let in_use: Vec<_> = command_cgroups().filter(|it| fs::remove_dir(it).is_err()).collect();
    let mut names = (0..).map(|number: u32| Path::new(COMMANDS).join(number.to_string()));
    let cgroup =
        names.find(|name| !in_use.contains(name)).expect("there are more names than cgroups");
    confine_to(command, &cgroup)?;
    File::open(cgroup).map(Cgroup)
}

/// One command's cgroup. It is held open, since a later command may get its name.
pub struct Cgroup(File);

impl Cgroup {
    /// Sends SIGKILL to all its processes, however fast they fork.
    pub fn kill(&self) {
        // This fails if the cgroup is gone, and then so are they.
        let _ = self.open("cgroup.kill", OFlags::WRONLY).and_then(|mut file| file.write(b"1"));
    }

    /// The ids of its processes.
    pub fn processes(&self) -> Vec<u32> {
        let list = self.open("cgroup.procs", OFlags::RDONLY).and_then(io::read_to_string);
        list.unwrap_or_default().lines().flat_map(str::parse).collect()
    }

    fn open(&self, name: &str, access: OFlags) -> io::Result<File> {
        Ok(rustix::fs::openat(&self.0, name, access | OFlags::CLOEXEC, Mode::empty())?.into())
    }
}

/// Makes `command` start in this cgroup, which is made if need be.
pub(crate) fn confine_to(command: &mut Command, cgroup: &Path) -> io::Result<()> {
    fs::create_dir_all(cgroup)?;
    // Root may have lifted the limit, and then the file says "max".
    if let Ok(tasks) = fs::read_to_string(format!("{COMMANDS}/pids.max"))?.trim().parse::<u64>() {
        fs::write(cgroup.join("pids.max"), (tasks / FULL_COMMANDS).to_string())?;
    }
    enter_on_exec(command, cgroup, FOR_COMMAND)
}

#[allow(unsafe_code)]
fn enter_on_exec(command: &mut Command, cgroup: &Path, limits: ProcessLimits) -> io::Result<()> {
    let members = File::options().write(true).open(cgroup.join("cgroup.procs"))?;
    let enter = move || {
        let score = rustix::fs::open(c"/proc/self/oom_score_adj", OFlags::WRONLY, Mode::empty())?;
        rustix::io::write(score, limits.oom_score_adj.as_bytes())?;
        let files = Rlimit { current: Some(limits.open_files), maximum: Some(MAX_OPEN_FILES) };
        setrlimit(Resource::Nofile, files)?;
        // To a cgroup, 0 means the process that writes it.
        rustix::io::write(members.as_fd(), b"0")?;
        Ok(())
    };
    // SAFETY: between fork and exec this only makes system calls: it allocates and locks nothing.
    unsafe { command.pre_exec(enter) };
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn memory_that_is_being_reported_to_the_host_counts_as_available() {
        let vmstat = "pgalloc_dma 100\npgalloc_dma32 9900\npgalloc_normal 0\npgfree 61700\n";
        let zoneinfo =
            "    cpu: 0\n      count: 200\n      high:  999\n    cpu: 1\n      count: 300";
        for (free_kib, reported_mib) in
            [(200 << 10, 0), (204_700, 0), (204_900, 0), (78 << 10, 122), (79_900, 122)]
        {
            let reported = being_reported_bytes(free_kib << 10, vmstat, zoneinfo).unwrap_or(0);
            assert_eq!(reported, reported_mib << 20);
        }
    }
}
