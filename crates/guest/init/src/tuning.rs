//! The durations and limits of this crate. `journal/decisions/guest-limits.md` has the
//! measurements.

use std::time::Duration;

use rustix::event::Timespec;

// The boot.

/// How many of an image's directories in `/run` are made again. They take memory.
pub const MAX_RUN_DIRECTORIES: usize = 1000;

// The agent.

/// How many of the host's connections may wait while the agent is busy or is being restarted.
pub const AGENT_BACKLOG: i32 = 1024;
/// The pause before an agent that has died is started again.
pub const AGENT_RESTART_DELAY: Duration = Duration::from_millis(200);

// The machine's service.

/// The longest call from the host, which is one that declares a service.
pub const MAX_CALL_BYTES: usize = 4 * roost_types::Profile::MAX_SERVICE_CHARS + 64;
/// The pause before a service that has failed is started again. It doubles at each failure, until
/// the service has run for as long as the longest pause.
pub const MIN_RESTART_DELAY: Duration = Duration::from_millis(100);
pub const MAX_RESTART_DELAY: Duration = Duration::from_secs(5);
/// How long a service that is no longer wanted has after each SIGTERM.
pub const STOP_TIMEOUT: Duration = Duration::from_secs(5);
/// How often init looks whether such a service has ended.
pub const STOP_CHECK_INTERVAL: Duration = Duration::from_millis(20);

// The freeze before a guest is ended.

/// How long after the host's last call the commands run on. It repeats that twice a second.
pub const THAW_AFTER: Duration = Duration::from_secs(2);
/// How long the sync waits for the commands to stop. One may be stuck in the kernel.
pub const FREEZE_TIMEOUT: Duration = Duration::from_secs(1);
pub const FREEZE_CHECK_INTERVAL: Duration = Duration::from_millis(2);

// Parking.

/// How long the host has to stop a parked guest. The guest's clock stands still from then on.
pub const PARK_TIMEOUT: Duration = Duration::from_secs(1);
/// How often a parked guest checks its mailbox between two readings of the clock.
pub const SPINS_PER_CLOCK_READ: usize = 10_000;

// The cgroups.

/// The kernel keeps one part in this many of the memory.
pub const KERNEL_SHARE: u64 = 64;
/// The agent keeps one part in this many, and divides that among its buffers.
pub const AGENT_SHARE: u64 = 16;
/// It has no use for more than this.
pub const MAX_AGENT_BYTES: u64 = 64 << 20;
/// At boot the kernel counts this much as available that it cannot give: caches of its own that
/// stay in use. Init's and the agent's code is in the RAM disk, and so is not counted to begin with.
pub const OVERCOUNTED_BYTES: u64 = 13 << 20;
/// The kernel reports free memory to the host in whole blocks of this size.
pub const REPORTED_BLOCK_BYTES: u64 = 2 << 20;
/// One command may have a process or a thread for each this much memory. That many small processes
/// fit, so a fork bomb meets this limit first, and other commands lose nothing to it.
pub const BYTES_PER_TASK: u64 = 768 << 10;
/// All commands together may have the processes of this many that are each at their limit.
pub const FULL_COMMANDS: u64 = 4;
/// The most descriptors that one process may have.
pub const MAX_OPEN_FILES: u64 = 1 << 16;

// Beside a fork bomb, the command that is to end it must still be able to start.
const _: () = assert!(FULL_COMMANDS > 1);

// The out-of-memory killer.

/// The commands are out of memory when they are at their limit, and their caches are smaller than
/// one part in this many of that limit.
pub const CACHE_SHARE: u64 = 12;
/// Caches of this size are enough in any guest to hold the code that is running.
pub const MAX_CACHE_BYTES: u64 = 64 << 20;
/// The most that the agent holds for one command: its cgroup, its pipes, its newest output and its
/// client's connection.
pub const AGENT_BYTES_PER_COMMAND: u64 = 256 << 10;
/// The pause after each check. Commands that only read or write large files reach their limit all
/// the time.
pub const OOM_CHECK_INTERVAL: Duration = Duration::from_millis(50);
/// The size of the inode and the directory entry of an open socket or pipe, which the kernel counts
/// as reclaimable although it cannot drop them.
pub const PINNED_BYTES_PER_FILE: u64 = 1 << 10;
/// A shell's table of descriptors has this size even when nearly all of it is unused.
pub const USUAL_DESCRIPTORS: u64 = 256;
/// How long a killed process is given to close its sockets.
pub const EXIT_TIMEOUT: Timespec = Timespec { tv_sec: 10, tv_nsec: 0 };
