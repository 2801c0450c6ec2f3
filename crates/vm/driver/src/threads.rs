//! Runtimes that live through a limit on tasks.

use std::io;
use std::time::Duration;

use tokio::runtime::{Builder, Runtime};

/// Builds a runtime that always has a thread for blocking work. Tokio queues such work if it can start no
/// further thread, but panics if it has none at all, and that would end the host.
pub fn build_runtime(builder: &mut Builder) -> io::Result<Runtime> {
    let runtime = builder.thread_keep_alive(Duration::MAX).enable_all().build()?;
    drop(runtime.spawn_blocking(|| ()));
    Ok(runtime)
}
