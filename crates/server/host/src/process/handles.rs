//! How many more descriptors and tasks this host and its guests may have.

use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use roost_driver::{Allowance, HostHandles};
use rustix::process::{Resource, getrlimit, getuid};

use super::memory::groups_with;

/// Once process ids have wrapped, the kernel gives out none below this.
const RESERVED_PROCESS_IDS: u64 = 300;

/// Reads this process's limits, and those of the kernel and the control groups above it.
pub struct HandleGauge {
    proc: PathBuf,
    groups: Vec<PathBuf>,
}

impl HandleGauge {
    pub fn new() -> Self {
        Self::under(Path::new("/"))
    }

    fn under(root: &Path) -> Self {
        Self { proc: root.join("proc"), groups: groups_with(root, "pids.max") }
    }

    pub fn read(&self) -> Option<HostHandles> {
        // The size of this directory is the number of open descriptors.
        let open = std::fs::metadata(self.proc.join("self/fd")).ok()?.len();
        let descriptors = Allowance::of(getrlimit(Resource::Nofile).current?, open);
        Some(HostHandles { descriptors, tasks: self.tasks()? })
    }

    /// The limit that has least left.
    fn tasks(&self) -> Option<Allowance> {
        let load = std::fs::read_to_string(self.proc.join("loadavg")).ok()?;
        let everywhere: u64 = load.split([' ', '/']).nth(4)?.parse().ok()?;
        let of_kernel = |name| number_in(&self.proc.join("sys/kernel").join(name));
        // A count of some tasks goes through every process, so it is made only near its limit.
        let of_some = |limit: u64, user| {
            let used = if everywhere < limit / 2 { everywhere } else { self.count_tasks(user) };
            Allowance::of(limit, used)
        };
        let user = Some(getuid()).filter(|it| !it.is_root()).map(|it| it.as_raw());
        let limits = [
            of_kernel("threads-max").map(|limit| Allowance::of(limit, everywhere)),
            of_kernel("pid_max").map(|it| of_some(it.saturating_sub(RESERVED_PROCESS_IDS), None)),
            user.and(getrlimit(Resource::Nproc).current).map(|limit| of_some(limit, user)),
        ];
        let of_groups = self.groups.iter().map(|group| {
            let [limit, used] = ["pids.max", "pids.current"].map(|it| number_in(&group.join(it)));
            Some(Allowance::of(limit?, used?))
        });
        limits.into_iter().chain(of_groups).flatten().min_by_key(|it| it.available)
    }

    /// Those in this namespace of process ids, or only those of one `user`.
    fn count_tasks(&self, user: Option<u32>) -> u64 {
        let entries = std::fs::read_dir(&self.proc).into_iter().flatten().flatten();
        let processes = entries.filter(|it| it.file_type().is_ok_and(|kind| kind.is_dir()));
        let threads = processes.filter_map(|it| std::fs::metadata(it.path().join("task")).ok());
        let counted = threads.filter(|it| user.is_none_or(|user| it.uid() == user));
        // The directory has two links of its own, and one for each thread.
        counted.map(|it| it.nlink().saturating_sub(2)).sum()
    }
}

/// None for a limit that says `max`.
fn number_in(file: &Path) -> Option<u64> {
    std::fs::read_to_string(file).ok()?.trim().parse().ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_limit_on_tasks_that_has_least_left_counts() {
        let root = tempfile::tempdir().unwrap();
        let write = |file: &str, text: &str| {
            let path = root.path().join(file);
            std::fs::create_dir_all(path.parent().unwrap()).unwrap();
            std::fs::write(path, text).unwrap();
        };
        write("proc/loadavg", "0.10 0.20 0.30 2/10 999\n");
        write("proc/sys/kernel/pid_max", "4194304\n");
        write("proc/self/cgroup", "0::/pod/roost\n");
        write("sys/fs/cgroup/pod/roost/pids.max", "max\n");
        write("sys/fs/cgroup/pod/pids.max", "2048\n");
        write("sys/fs/cgroup/pod/pids.current", "2000\n");
        let gauge = HandleGauge::under(root.path());
        assert_eq!(gauge.tasks(), Some(Allowance { total: 2048, available: 48 }));
        write("proc/sys/kernel/pid_max", "330\n");
        assert_eq!(gauge.tasks(), Some(Allowance { total: 30, available: 20 }));
    }

    #[test]
    fn this_processs_descriptors_and_threads_are_counted() {
        let gauge = HandleGauge::new();
        let _files = [(); 100].map(|()| std::fs::File::open("/dev/null").unwrap());
        let Allowance { total, available } = gauge.read().unwrap().descriptors;
        assert!(total - available >= 100 && gauge.count_tasks(Some(getuid().as_raw())) >= 2);
    }
}
