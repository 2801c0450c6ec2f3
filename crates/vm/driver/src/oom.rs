//! Tells the kernel whom to kill when memory runs out.

use std::fmt::Display;
use std::io;

/// Has the kernel kill `process` before any host. A host's death would take
/// every guest along. Among guests the largest is still chosen. This needs no privilege.
pub fn kill_first(process: impl Display) -> io::Result<()> {
    std::fs::write(format!("/proc/{process}/oom_score_adj"), "1000")
}
