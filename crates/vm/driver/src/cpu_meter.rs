//! How much CPU a guest has used, for a host that is waiting for it to start or to sync.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

type Read<T> = OnceLock<Box<dyn Fn() -> Option<T> + Send + Sync>>;

/// What the threads of a guest have had of the computer's cores, all together.
#[derive(Clone, Copy, Debug, Default)]
pub struct CoreTime {
    /// For how long they have run.
    pub used: Duration,
    /// For how long they could have run, and had no core.
    pub awaited: Duration,
    /// Whether any of them runs just now, or waits to. A wait is counted only once it is over.
    pub is_runnable: bool,
}

/// A driver connects this once the guest has a process. Clones share it.
#[derive(Clone, Default)]
pub struct CpuMeter(Arc<Readers>);

#[derive(Default)]
struct Readers {
    used: Read<Duration>,
    /// This is apart because it takes a read for each thread.
    core_time: Read<CoreTime>,
}

impl CpuMeter {
    /// Has every later reading made by `read`.
    pub fn connect(&self, read: impl Fn() -> Option<Duration> + Send + Sync + 'static) {
        self.0.used.get_or_init(|| Box::new(read));
    }

    /// The CPU time so far, if that is known.
    pub fn read(&self) -> Option<Duration> {
        self.0.used.get()?()
    }

    /// Has every later [`CpuMeter::core_time`] read by `read`.
    pub fn connect_core_time(&self, read: impl Fn() -> Option<CoreTime> + Send + Sync + 'static) {
        self.0.core_time.get_or_init(|| Box::new(read));
    }

    /// What the guest has had of the cores so far, if that is known.
    pub fn core_time(&self) -> Option<CoreTime> {
        self.0.core_time.get()?()
    }

    /// Whether the driver has got as far as giving the guest a process.
    pub fn has_process(&self) -> bool {
        self.0.core_time.get().is_some()
    }
}
