//! The CPU time and memory of processes, from the kernel.
//!
//! A guest lives for less than one of `/proc`'s 10 ms ticks, so a living process is read from its
//! CPU clock. The dead are in their parent's total, which is summed exactly and rounded only once.

use std::collections::HashMap;
use std::fs;

use serde::{Deserialize, Serialize};

/// What a process has used so far.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Usage {
    pub own_cpu_s: f64,
    /// Its descendants, living or reaped.
    pub descendants_cpu_s: f64,
    pub resident_mib: f64,
    pub peak_resident_mib: f64,
}

/// The process table at one moment.
pub(super) struct Processes {
    children: HashMap<u32, Vec<u32>>,
}

impl Processes {
    pub fn list() -> Self {
        let mut children = HashMap::<_, Vec<_>>::new();
        for entry in fs::read_dir("/proc").into_iter().flatten().flatten() {
            if let Some(pid) = entry.file_name().to_str().and_then(|name| name.parse().ok())
                && let Some((parent, _)) = stat(pid)
            {
                children.entry(parent).or_default().push(pid);
            }
        }
        Self { children }
    }

    /// `None` if the process is gone.
    pub fn usage(&self, pid: u32) -> Option<Usage> {
        let status = fs::read_to_string(format!("/proc/{pid}/status")).ok()?;
        Some(Usage {
            own_cpu_s: cpu_s(pid)?,
            descendants_cpu_s: self.descendants_cpu_s(pid),
            resident_mib: mib(&status, "VmRSS:")?,
            peak_resident_mib: mib(&status, "VmHWM:")?,
        })
    }

    /// The QEMUs that descend from `pid`.
    pub fn qemus(&self, pid: u32) -> Vec<u32> {
        if fs::read_to_string(format!("/proc/{pid}/comm")).is_ok_and(|it| it.starts_with("qemu")) {
            return vec![pid];
        }
        self.children.get(&pid).into_iter().flatten().flat_map(|it| self.qemus(*it)).collect()
    }

    fn descendants_cpu_s(&self, pid: u32) -> f64 {
        let children = self.children.get(&pid).into_iter().flatten();
        let living: f64 = children
            .filter_map(|child| Some(cpu_s(*child)? + self.descendants_cpu_s(*child)))
            .sum();
        living + stat(pid).map_or(0.0, |(_, reaped_cpu_s)| reaped_cpu_s)
    }
}

/// A field of a table in `/proc` that is given in kB.
pub(super) fn mib(table: &str, field: &str) -> Option<f64> {
    let kib = table.lines().find_map(|line| line.strip_prefix(field))?;
    Some(kib.trim_end_matches("kB").trim().parse::<f64>().ok()? / 1024.0)
}

/// The CPU time that the whole computer has spent other than idle, time stolen by a hypervisor
/// included.
pub(super) fn computer_cpu_s() -> Option<f64> {
    let stat = fs::read_to_string("/proc/stat").ok()?;
    let fields: Vec<_> = stat.lines().next()?.split_whitespace().collect();
    let busy = [1, 2, 3, 6, 7, 8].into_iter().map(|field| fields.get(field)?.parse::<u64>().ok());
    Some(busy.sum::<Option<u64>>()? as f64 / rustix::param::clock_ticks_per_second() as f64)
}

/// A process's parent, and the CPU time of the children that it has reaped.
fn stat(pid: u32) -> Option<(u32, f64)> {
    let stat = fs::read_to_string(format!("/proc/{pid}/stat")).ok()?;
    let fields: Vec<_> = stat.rsplit_once(')')?.1.split_whitespace().collect();
    let number = |field: usize| fields.get(field)?.parse::<u64>().ok();
    let ticks = number(13)? + number(14)?;
    Some((number(1)? as u32, ticks as f64 / rustix::param::clock_ticks_per_second() as f64))
}

#[allow(unsafe_code)]
fn cpu_s(pid: u32) -> Option<f64> {
    let (mut clock, mut time) = (0, libc::timespec { tv_sec: 0, tv_nsec: 0 });
    // SAFETY: each call writes only through its pointer, which is to a local of the right type.
    let read = unsafe {
        libc::clock_getcpuclockid(pid as libc::pid_t, &mut clock) == 0
            && libc::clock_gettime(clock, &mut time) == 0
    };
    read.then_some(time.tv_sec as f64 + time.tv_nsec as f64 / 1e9)
}

#[cfg(test)]
mod tests {
    use std::io::{BufRead, BufReader};
    use std::process::{Command, Stdio};

    use super::*;

    #[test]
    fn counts_descendants_that_have_died() {
        // The subshell spins until its CPU limit of one second ends it.
        let script = "(ulimit -t 1; while :; do :; done); echo; read line";
        let mut shell = Command::new("sh");
        shell
            .args(["-c", script])
            .stdin(Stdio::piped())
            .stdout(Stdio::piped())
            .stderr(Stdio::null());
        let mut shell = shell.spawn().unwrap();
        BufReader::new(shell.stdout.take().unwrap()).read_line(&mut String::new()).unwrap();
        let usage = Processes::list().usage(shell.id()).unwrap();
        shell.wait().unwrap();
        assert!(usage.descendants_cpu_s > 0.5 && usage.own_cpu_s < 0.5, "{usage:?}");
    }
}
