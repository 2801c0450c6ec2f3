//! How much CPU a guest has used, for a host that is waiting for it to start.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

type Read = Box<dyn Fn() -> Option<Duration> + Send + Sync>;

/// A driver connects this once the guest has a process. Clones share it.
#[derive(Clone, Default)]
pub struct CpuMeter(Arc<OnceLock<Read>>);

impl CpuMeter {
    /// Has every later reading made by `read`.
    pub fn connect(&self, read: impl Fn() -> Option<Duration> + Send + Sync + 'static) {
        self.0.get_or_init(|| Box::new(read));
    }

    /// The CPU time so far, if that is known.
    pub fn read(&self) -> Option<Duration> {
        self.0.get()?()
    }
}
