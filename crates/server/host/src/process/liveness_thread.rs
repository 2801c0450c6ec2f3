//! The thread that keeps the host's lease, however busy requests and guests keep the others.
//!
//! It has a runtime of its own. So the timers, the peer port's datagrams, and the connections to
//! the bucket that its tasks make (with their look-ups in DNS) are all driven from here.

use rustix::process::setpriority_process;
use tokio::runtime::{Builder, Handle};

use crate::tuning::LIVENESS_NICE;

/// Starts the thread, which runs until the process exits.
pub fn start() -> std::io::Result<Handle> {
    let runtime =
        Builder::new_current_thread().thread_name("roost-liveness").enable_all().build()?;
    let handle = runtime.handle().clone();
    std::thread::Builder::new().name("roost-liveness".into()).spawn(move || {
        // On Linux this applies to the one thread. It needs CAP_SYS_NICE, but even without that the
        // kernel favours a thread that mostly sleeps.
        if let Err(error) = setpriority_process(Some(rustix::thread::gettid()), LIVENESS_NICE) {
            tracing::debug!(%error, "cannot raise the priority of the liveness thread");
        }
        runtime.block_on(std::future::pending::<()>());
    })?;
    Ok(handle)
}
