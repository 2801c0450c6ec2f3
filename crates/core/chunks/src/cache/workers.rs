//! Threads that wait for the cache's disk, so that no other thread does for long.
//!
//! A failing disk does not answer until the kernel gives up on it, and the cache's callers include
//! the threads that serve requests.
#![allow(clippy::disallowed_methods, reason = "the simulator's caches are in memory")]

use std::io;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use parking_lot::Mutex;

use crate::tuning::{DISK_TIMEOUT, DISK_TIMEOUT_STEPS, MAX_DISK_REST, REST_PER_DISK_DELAY};

type Job = Box<dyn FnOnce() + Send>;

/// A few threads, which end when this is dropped.
pub(super) struct Workers {
    /// Each caller waits for its job, and none is added while one is late. That bounds the queue.
    jobs: mpsc::Sender<Job>,
    /// How many jobs are late, or have lately been.
    late: Arc<AtomicUsize>,
}

impl Workers {
    pub fn start(name: &str, threads: usize) -> io::Result<Self> {
        let (jobs, queue) = mpsc::channel::<Job>();
        let queue = Arc::new(Mutex::new(queue));
        for _ in 0..threads {
            let queue = queue.clone();
            let next = move || queue.lock().recv().ok();
            let work = move || std::iter::from_fn(next).for_each(|job| job());
            std::thread::Builder::new().name(name.into()).spawn(work)?;
        }
        Ok(Self { jobs, late: Arc::default() })
    }

    /// Whether the disk is being left alone, so that [`Workers::run`] fails at once.
    pub fn is_resting(&self) -> bool {
        self.late.load(Relaxed) > 0
    }

    /// The job's output, unless it is late. It may then still have its effect, at any time.
    pub fn run<T: Send + 'static>(&self, job: impl FnOnce() -> T + Send + 'static) -> Option<T> {
        if self.is_resting() {
            return None;
        }
        let (sender, output) = mpsc::sync_channel(1);
        let began = Instant::now();
        self.jobs.send(Box::new(move || drop(sender.send(job())))).ok()?;
        let step = DISK_TIMEOUT / DISK_TIMEOUT_STEPS;
        if let Some(output) = (0..DISK_TIMEOUT_STEPS).find_map(|_| output.recv_timeout(step).ok()) {
            return Some(output);
        }
        self.rest_after(move || {
            drop(output.recv());
            (began.elapsed() * REST_PER_DISK_DELAY).min(MAX_DISK_REST)
        });
        None
    }

    /// Leaves the disk alone until `wait` has returned, and then for as long as it says.
    pub fn rest_after(&self, wait: impl FnOnce() -> Duration + Send + 'static) {
        let late = self.late.clone();
        late.fetch_add(1, Relaxed);
        let _ = self.jobs.send(Box::new(move || {
            std::thread::sleep(wait());
            late.fetch_sub(1, Relaxed);
        }));
    }
}
