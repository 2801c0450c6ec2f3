//! What is done once at each boot.

use std::ffi::CStr;
use std::fs::{self, File, Permissions};
use std::io::{Seek, SeekFrom};
use std::os::unix::fs::{FileExt, PermissionsExt, symlink};

use anyhow::Context;
use roost_types::PAGE_BYTES;
use rustix::mount::{MountFlags, MountPropagationFlags};

use crate::defaults::Defaults;
use crate::first_boot::Unprepared;
use crate::protocol::{GUEST, HOST};
use crate::supplies::Supplies;
use crate::{hosts, modules, programs, report, run_directory, sys, volume};

/// While any process holds a `flock` on this, the machine does not count as idle.
pub const AWAKE_LOCK: &str = "/run/roost/awake";
/// The same, for the agent alone. It would have to wait for [`AWAKE_LOCK`] while a program held
/// that exclusively, and the machine could fall asleep as the lock changed hands.
pub const AGENT_AWAKE_LOCK: &str = "/run/roost/agent-awake";
pub(crate) const ROOT_DEVICE: &str = "/dev/vda";
/// Where ext4's superblock has its count of blocks. The largest disk needs only these 32 bits.
const BLOCK_COUNT_AT: u64 = 0x404;
/// The account that commands run as, unless they ask for another.
pub const USER: &str = "user";

/// Files in memory cannot be dropped or killed, so together they must leave room for programs.
const FILESYSTEMS: [(&str, &str, &CStr); 8] = [
    ("proc", "/proc", c""),
    ("sysfs", "/sys", c""),
    // Without this option, each command waits for the kernel's next grace period to enter its
    // cgroup.
    ("cgroup2", "/sys/fs/cgroup", c"favordynmods"),
    ("devtmpfs", "/dev", c""),
    ("devpts", "/dev/pts", c"gid=5,mode=620,ptmxmode=666"),
    ("mqueue", "/dev/mqueue", c""),
    ("tmpfs", "/dev/shm", c"mode=1777,size=50%"),
    ("tmpfs", "/run", c"mode=755,size=10%"),
];

const KERNEL_SETTINGS: [(&str, &str); 11] = [
    // The host connects to 127.0.0.1, and so reaches servers that listen only there.
    ("net/ipv4/conf/all/route_localnet", "1"),
    ("net/ipv4/ip_unprivileged_port_start", "0"),
    // What is still in the guest's cache is not covered by the host's flushes, so keep that short.
    ("vm/dirty_expire_centisecs", "200"),
    ("vm/dirty_writeback_centisecs", "200"),
    // A writer is slowed to what the bucket takes. With a larger cache a sync would take minutes on a
    // narrow link, and the machine would have to stop answering meanwhile.
    ("vm/dirty_bytes", "8388608"),
    ("vm/dirty_background_bytes", "4194304"),
    // Without this, the kernel would let other tasks run while init is parked.
    ("kernel/sched_rt_runtime_us", "-1"),
    // The highest that the kernel allows, so that the cgroups' limits are the ones that count. The first
    // refresh draws a process id below it.
    ("kernel/pid_max", "4194304"),
    // Listing every process on the console would stall the guest for seconds at each kill.
    ("vm/oom_dump_tasks", "0"),
    // These two would otherwise run within a second of every wake.
    ("vm/compaction_proactiveness", "0"),
    ("vm/stat_interval", "60"),
];

const ROOT_DISK_SETTINGS: [(&str, &str); 3] = [
    // The host queues the disk's requests, so the guest need not sort or throttle them. An emulated
    // guest would translate the code for that again at every sleep.
    ("scheduler", "none"),
    ("wbt_lat_usec", "0"),
    // The host saves this disk as it was at one moment, with every write that it has answered. So a
    // flush does nothing, and each commit of the journal would wait for two. A volume needs its flushes.
    ("write_cache", "write through"),
];

/// Makes the system ready for its first process.
pub fn system() -> anyhow::Result<()> {
    let in_run = run_directory::list();
    for (kind, path, options) in FILESYSTEMS {
        mount(kind, kind, path, MountFlags::NOSUID, options)?;
    }
    run_directory::fill(in_run);
    // systemd does this too, and containers' runtimes count on it.
    let shared = MountPropagationFlags::SHARED | MountPropagationFlags::REC;
    rustix::mount::mount_change("/", shared).context("cannot share the mounts")?;
    // The kernel has made this filesystem already, so only a remount changes its size.
    rustix::mount::mount_remount("/dev", MountFlags::NOSUID, c"size=1m").context("/dev")?;
    for (link, target) in [("fd", ""), ("stdin", "/0"), ("stdout", "/1"), ("stderr", "/2")] {
        symlink(format!("/proc/self/fd{target}"), format!("/dev/{link}"))?;
    }
    for (setting, value) in KERNEL_SETTINGS {
        fs::write(format!("/proc/sys/{setting}"), value).context(setting)?;
    }
    // Keeps the network card's IPv6 timers out of every wake. `::1` still works.
    let _ = fs::write("/proc/sys/net/ipv6/conf/eth0/disable_ipv6", "1");
    for (setting, value) in ROOT_DISK_SETTINGS {
        let _ = fs::write(format!("/sys/block/vda/queue/{setting}"), value);
    }
    // A kernel that forbids this runs all the same.
    let _ = stop_unused_timer();
    sys::bring_up("lo", None).context("cannot bring up lo")?;
    sys::bring_up("eth0", Some(GUEST)).context("cannot bring up eth0")?;
    sys::add_default_route(HOST).context("cannot add a route")?;
    fs::create_dir_all("/run/roost")?;
    File::create(AWAKE_LOCK)?.set_permissions(Permissions::from_mode(0o666))?;
    File::create(AGENT_AWAKE_LOCK)?.set_permissions(Permissions::from_mode(0o600))?;
    Ok(hosts::load()?)
}

/// QEMU's interval timer (PIT) runs from power-on, and a kernel that has no use for it leaves it so. It
/// would wake two of QEMU's threads 36 times a second, which is most of what an idle guest costs.
fn stop_unused_timer() -> std::io::Result<()> {
    let timers = fs::read_dir("/sys/devices/system/clockevents")?.flatten();
    let mut in_use = timers.flat_map(|it| fs::read_to_string(it.path().join("current_device")));
    if in_use.any(|name| name.trim() == "pit") { Ok(()) } else { sys::stop_interval_timer() }
}

/// Makes the root filesystem and the volume ready.
pub fn disks(supplies: Option<Supplies>, unprepared: Option<Unprepared>) {
    carry_on(grow_root());
    carry_on(programs::install());
    carry_on(supplies.map_or(Ok(()), Supplies::install));
    carry_on(modules::link());
    carry_on(Defaults::read().keep_path());
    carry_on(unprepared.map_or(Ok(()), Unprepared::prepare));
    carry_on(modules::load_on_demand());
    carry_on(volume::format_and_mount());
}

/// A machine whose disk is full, damaged or odd must still boot, so that it can be put right.
pub(crate) fn carry_on(step: anyhow::Result<()>) {
    step.unwrap_or_else(|error| report(format_args!("roost-init: {error:#}")));
}

pub(crate) fn mount(
    from: &str,
    kind: &str,
    at: &str,
    flags: MountFlags,
    data: &CStr,
) -> anyhow::Result<()> {
    let mounted = fs::create_dir_all(at)
        .and_then(|()| Ok(rustix::mount::mount(from, at, kind, flags, data)?));
    mounted.with_context(|| format!("cannot mount {at}"))
}

/// A machine's root disk may be larger than its image's.
fn grow_root() -> anyhow::Result<()> {
    let mut device = File::open(ROOT_DEVICE)?;
    let blocks = device.seek(SeekFrom::End(0))? / PAGE_BYTES as u64;
    let mut has = [0; 4];
    device.read_exact_at(&mut has, BLOCK_COUNT_AT)?;
    if u64::from(u32::from_le_bytes(has)) == blocks {
        return Ok(());
    }
    let remount = |options| rustix::mount::mount_remount("/", MountFlags::NOATIME, options);
    // With `noinit_itable`, the kernel would zero every new table of inodes now: 16 GiB for 1 TiB.
    // With `init_itable` it leaves that to a thread, which the second remount calls off.
    remount(c"init_itable").context("cannot remount the root filesystem")?;
    let grown = sys::grow_filesystem(&File::open("/")?, blocks);
    remount(c"noinit_itable").context("cannot remount the root filesystem")?;
    grown.context("cannot grow the root filesystem")
}
