//! Keeps a guest that is faulting on the same core as the thread that serves its faults.
//!
//! The two take turns, but the scheduler does not know that, and gives each a core of its own.
//! Every fault then wakes two idle cores, which takes several times as long as the page does. So
//! both threads are pinned to one core, for a time so short that a bad choice of core costs little.

use std::collections::BTreeSet;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, OnceLock};

use parking_lot::Mutex;
use rustix::thread::{CpuSet, Pid, gettid, sched_getaffinity, sched_getcpu, sched_setaffinity};
use tokio::runtime::Handle;

use crate::tuning::PIN_TIME;

/// The cores that have a guest pinned to them. Two on one core could not be moved apart.
static TAKEN: Mutex<BTreeSet<usize>> = Mutex::new(BTreeSet::new());

#[derive(Default)]
pub struct Pinning {
    /// The thread that runs the guest's only processor. With several, one that ran on the pinned
    /// core would hold up the faults of the others.
    pub processor: OnceLock<Pid>,
    is_pinned: Arc<AtomicBool>,
}

impl Pinning {
    /// Pins the `faulting` thread and this one, if that is of use and they are not pinned already.
    /// A thread that this one starts meanwhile would stay on that core for good.
    pub fn on_fault(&self, faulting: u32, runtime: &Handle) {
        let is_processor = |thread: &&Pid| thread.as_raw_pid() as u32 == faulting;
        let Some(&processor) = self.processor.get().filter(is_processor) else { return };
        if !self.is_pinned.load(SeqCst)
            && let Some(pin) = Pin::new([processor, gettid()], sched_getcpu())
        {
            let is_pinned = self.is_pinned.clone();
            is_pinned.store(true, SeqCst);
            runtime.spawn(async move {
                tokio::time::sleep(PIN_TIME).await;
                drop(pin);
                is_pinned.store(false, SeqCst);
            });
        }
    }
}

/// Threads that are held to one core until this is dropped.
struct Pin {
    core: usize,
    /// Each with the cores that it had before.
    threads: Vec<(Pid, CpuSet)>,
}

impl Pin {
    fn new(threads: [Pid; 2], core: usize) -> Option<Self> {
        if core >= CpuSet::MAX_CPU || !TAKEN.lock().insert(core) {
            return None;
        }
        let (mut pin, mut only) = (Self { core, threads: Vec::new() }, CpuSet::new());
        only.set(core);
        for thread in threads {
            let before = sched_getaffinity(Some(thread)).ok().filter(|it| it.is_set(core))?;
            sched_setaffinity(Some(thread), &only).ok()?;
            pin.threads.push((thread, before));
        }
        Some(pin)
    }
}

impl Drop for Pin {
    fn drop(&mut self) {
        for (thread, before) in &self.threads {
            // This fails only for a thread that has ended.
            let _ = sched_setaffinity(Some(*thread), before);
        }
        TAKEN.lock().remove(&self.core);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_processor_and_its_server_share_a_core_and_then_get_all_theirs_back() {
        let mut guest = tokio::process::Command::new("sleep");
        let guest = guest.arg("1000").kill_on_drop(true).spawn().unwrap();
        let id = guest.id().unwrap();
        let processor = Pid::from_raw(id as i32).unwrap();
        let cores = || [Some(processor), None].map(|it| sched_getaffinity(it).unwrap());
        let (before, runtime) = (cores(), Handle::current());
        let pinning = Pinning { processor: processor.into(), ..Pinning::default() };

        pinning.on_fault(std::process::id(), &runtime);
        assert_eq!(cores(), before, "the fault was another thread's");
        // This runtime has one thread, so the pin cannot end before the test waits.
        (0..2).for_each(|_| pinning.on_fault(id, &runtime));
        let [guests, servers] = cores();
        assert!(guests == servers && guests.count() == 1);
        assert!(Pin::new([processor; 2], sched_getcpu()).is_none(), "the core is taken");

        while pinning.is_pinned.load(SeqCst) {
            tokio::time::sleep(PIN_TIME).await;
        }
        assert!(cores() == before && TAKEN.lock().is_empty());
    }
}
