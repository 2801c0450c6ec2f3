//! How much memory this host and its guests may still use.
//!
//! The kernel counts all its page cache as available. But the pages that a Linux guest has only read
//! are page cache too, and a guest that loses them stalls. So the part that is mapped counts as used.

use std::path::{Path, PathBuf};

use roost_driver::HostMemory;

/// Reads the computer's memory, and that of the control groups which limit this process.
pub struct MemoryGauge {
    meminfo: PathBuf,
    /// This process's control group and those above it, in version 2's hierarchy.
    groups: Vec<PathBuf>,
}

impl MemoryGauge {
    pub fn new() -> Self {
        Self::under(Path::new("/"))
    }

    fn under(root: &Path) -> Self {
        Self { meminfo: root.join("proc/meminfo"), groups: groups_with(root, "memory.max") }
    }

    /// The tightest of the limits.
    pub fn read(&self) -> Option<HostMemory> {
        let meminfo = std::fs::read_to_string(&self.meminfo).ok()?;
        let available_kib = field(&meminfo, "MemAvailable:")?;
        let mapped_kib = mapped_cache(&meminfo, "Mapped:", "Shmem:")?;
        let computer = HostMemory {
            total_bytes: field(&meminfo, "MemTotal:")? << 10,
            available_bytes: available_kib.saturating_sub(mapped_kib) << 10,
        };
        let groups = self.groups.iter().filter_map(|group| read_group(group));
        Some(groups.fold(computer, |a, b| HostMemory {
            total_bytes: a.total_bytes.min(b.total_bytes),
            available_bytes: a.available_bytes.min(b.available_bytes),
        }))
    }
}

/// This process's control group and those above it, as far as they have the `file` of a controller.
pub(super) fn groups_with(root: &Path, file: &str) -> Vec<PathBuf> {
    let own = std::fs::read_to_string(root.join("proc/self/cgroup")).unwrap_or_default();
    let own = own.lines().find_map(|line| line.strip_prefix("0::/")).unwrap_or_default();
    let groups = Path::new(own).ancestors().map(|it| root.join("sys/fs/cgroup").join(it));
    groups.filter(|group| group.join(file).exists()).collect()
}

/// None for a group without a limit.
fn read_group(group: &Path) -> Option<HostMemory> {
    let read = |file| std::fs::read_to_string(group.join(file)).ok();
    let total_bytes: u64 = read("memory.max")?.trim().parse().ok()?;
    let (used, stat) = (read("memory.current")?.trim().parse().ok()?, read("memory.stat")?);
    let cached = field(&stat, "active_file")? + field(&stat, "inactive_file")?;
    let spare = cached.saturating_sub(mapped_cache(&stat, "file_mapped", "shmem")?);
    Some(HostMemory { total_bytes, available_bytes: (total_bytes + spare).saturating_sub(used) })
}

/// The kernel's figure for mapped files includes shared memory, which was never available.
fn mapped_cache(text: &str, mapped: &str, shared: &str) -> Option<u64> {
    Some(field(text, mapped)?.saturating_sub(field(text, shared)?))
}

fn field(text: &str, name: &str) -> Option<u64> {
    text.lines().find_map(|line| line.strip_prefix(name)?.split_whitespace().next()?.parse().ok())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_limit_of_a_group_above_counts_and_its_page_cache_is_available_unless_mapped() {
        let root = tempfile::tempdir().unwrap();
        for (file, text) in [
            (
                "proc/meminfo",
                "MemTotal:  100 kB\nMemAvailable:  90 kB\nMapped: 9 kB\nShmem: 1 kB\n",
            ),
            ("proc/self/cgroup", "0::/slice/roost\n"),
            ("sys/fs/cgroup/slice/roost/memory.max", "max\n"),
            ("sys/fs/cgroup/slice/memory.max", "5000\n"),
            ("sys/fs/cgroup/slice/memory.current", "4900\n"),
            (
                "sys/fs/cgroup/slice/memory.stat",
                "shmem 50\nfile_mapped 250\ninactive_file 500\nactive_file 300\n",
            ),
        ] {
            let path = root.path().join(file);
            std::fs::create_dir_all(path.parent().unwrap()).unwrap();
            std::fs::write(path, text).unwrap();
        }
        let limited = HostMemory { total_bytes: 5000, available_bytes: 700 };
        assert_eq!(MemoryGauge::under(root.path()).read(), Some(limited));
        assert!(MemoryGauge::new().read().is_some());
    }
}
