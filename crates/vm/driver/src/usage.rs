//! What a guest's process costs its host.

use std::time::Duration;

use roost_types::PAGE_BYTES;

/// The unit of a process's times in `/proc`.
const TICK: Duration = Duration::from_millis(10);

/// What a process uses at one moment.
#[derive(Clone, Copy, Debug, Default)]
pub struct ProcessUsage {
    /// The CPU time of all its threads, since it started.
    pub cpu_time: Duration,
    /// How much of the computer's memory it has mapped.
    pub resident_bytes: u64,
}

impl ProcessUsage {
    /// Asks the kernel, which takes some microseconds.
    pub fn of(pid: u32) -> Option<Self> {
        let field = stat_of(pid)?;
        Some(Self {
            cpu_time: TICK * field(11)? + TICK * field(12)?,
            resident_bytes: u64::from(field(21)?) * PAGE_BYTES as u64,
        })
    }
}

/// Whether every thread of a process sleeps at this instant: none runs, or waits for a core or a page.
pub fn is_asleep(pid: u32) -> bool {
    crate::threads_of(pid).all(|thread| {
        let stat =
            std::fs::read_to_string(format!("/proc/{pid}/task/{}/stat", thread.as_raw_pid()));
        // A thread that has just ended has no file.
        stat.ok().is_none_or(|it| it.rsplit_once(") ").is_some_and(|it| it.1.starts_with('S')))
    })
}

/// Whether a process has gone, or has begun to exit. It begins before any of its files is closed.
pub(crate) fn is_ending(pid: u32) -> bool {
    stat_of(pid).and_then(|field| field(6)).is_none_or(|flags| flags & libc::PF_EXITING as u32 != 0)
}

/// The numbers in a process's `stat`, counted from the field after its program's name, which may have any text.
fn stat_of(pid: u32) -> Option<impl Fn(usize) -> Option<u32>> {
    let stat = std::fs::read_to_string(format!("/proc/{pid}/stat")).ok()?;
    Some(move |number| stat.rsplit_once(") ")?.1.split(' ').nth(number)?.parse().ok())
}
