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

use crate::tuning::{
    DISK_TIMEOUT, DISK_TIMEOUT_STEPS, MAX_DISK_REST, MAX_SLOW_DISK_TIME, REST_PER_DISK_DELAY,
    SLOW_DISK_CALL,
};

type Job = Box<dyn FnOnce() + Send>;

/// A few threads, which end when this is dropped.
pub(super) struct Workers {
    /// Each caller waits for its job, and none is added while one is late. That bounds the queue.
    jobs: mpsc::Sender<Job>,
    /// How many jobs are late, or have lately been.
    late: Arc<AtomicUsize>,
    /// How long the latest jobs have taken, as far back as all were slow.
    slow_time: Mutex<Duration>,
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
        Ok(Self { jobs, late: Arc::default(), slow_time: Mutex::default() })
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
        let timed = move || drop(sender.send((Instant::now(), job(), Instant::now())));
        self.jobs.send(Box::new(timed)).ok()?;
        let step = DISK_TIMEOUT / DISK_TIMEOUT_STEPS;
        let in_time = (0..DISK_TIMEOUT_STEPS).find_map(|_| output.recv_timeout(step).ok());
        let Some((started, output, ended)) = in_time else {
            self.rest_until(move || {
                let ended = output.recv().map_or(began, |(.., ended)| ended);
                ended + ((ended - began) * REST_PER_DISK_DELAY).min(MAX_DISK_REST)
            });
            return None;
        };
        if self.has_stayed_slow(ended - started) {
            self.rest();
        }
        Some(output)
    }

    /// Records how long a job took. A disk that is never quite late would otherwise hold up the
    /// callers' threads all the time.
    fn has_stayed_slow(&self, took: Duration) -> bool {
        let mut slow_time = self.slow_time.lock();
        let total = std::mem::take(&mut *slow_time) + took.min(DISK_TIMEOUT);
        if took > SLOW_DISK_CALL && total <= MAX_SLOW_DISK_TIME {
            *slow_time = total;
        }
        took > SLOW_DISK_CALL && total > MAX_SLOW_DISK_TIME
    }

    /// Leaves the disk alone for the longest time.
    pub fn rest(&self) {
        let end = Instant::now() + MAX_DISK_REST;
        self.rest_until(move || end);
    }

    /// Leaves the disk alone until `wait` has returned, and then until the time that it gives. So
    /// rests that wait for a thread do not add up.
    fn rest_until(&self, wait: impl FnOnce() -> Instant + Send + 'static) {
        let late = self.late.clone();
        late.fetch_add(1, Relaxed);
        let _ = self.jobs.send(Box::new(move || {
            std::thread::sleep(wait().saturating_duration_since(Instant::now()));
            late.fetch_sub(1, Relaxed);
        }));
    }
}
