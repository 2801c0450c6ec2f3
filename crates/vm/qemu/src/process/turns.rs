//! How an emulator's threads take turns on a core. Their [share](super::share) of it stays the same.
//!
//! An emulated processor wakes QEMU's main loop whenever its guest sets a timer or sends a frame, often while
//! it holds the lock that the loop needs. If the loop then took its core, they would only switch to and fro.
//! And translated code fills a core's caches, so each change of guest has to fill them again.
//! `journal/decisions/cpu-in-the-guest.md` has the measurements.

use std::io;

use roost_driver::Priority;
use rustix::process::Pid;

use crate::sys;
use crate::tuning::EMULATED_SLICE;

/// Has neither thread preempt another when it is woken, and gives the `processor` a longer slice.
///
/// This is for a guest's only processor. Several spin while they wait for each other, so each would waste
/// its longer turn.
pub fn lengthen(main_loop: Pid, processor: Pid) -> io::Result<()> {
    sys::schedule_as_batch(main_loop)?;
    sys::schedule_as_batch(processor)?;
    Priority::of(processor)?.with_slice(EMULATED_SLICE).give_to(processor)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn policy(thread: Pid) -> i32 {
        let stat = std::fs::read_to_string(format!("/proc/{thread}/stat")).unwrap();
        stat.split(' ').nth(40).unwrap().parse().unwrap()
    }

    #[tokio::test]
    async fn an_emulators_threads_become_batch_work_and_keep_their_weight() {
        let mut sleep = tokio::process::Command::new("sleep");
        let sleep = sleep.arg("1000").kill_on_drop(true);
        let children = [(); 2].map(|()| sleep.spawn().unwrap());
        let [main_loop, processor] =
            children.each_ref().map(|it| Pid::from_raw(it.id().unwrap() as i32).unwrap());
        let usual = Priority::of(main_loop).unwrap();
        let expected = match policy(main_loop) {
            libc::SCHED_OTHER => libc::SCHED_BATCH,
            chosen => chosen,
        };
        lengthen(main_loop, processor).unwrap();
        for (thread, slice) in [(main_loop, usual.slice()), (processor, EMULATED_SLICE)] {
            let now = Priority::of(thread).unwrap();
            assert_eq!((policy(thread), now.nice()), (expected, usual.nice()));
            // Linux has no such slices before 6.12, nor for idle work.
            assert!(
                now.slice() == slice || usual.slice().is_zero() || expected == libc::SCHED_IDLE
            );
        }
    }
}
