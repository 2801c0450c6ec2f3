//! What a panic ends: the whole process, unless it is in code that handles one guest's bytes.
//!
//! A host with one dead task is worse than a dead host, since the fleet knows how to rescue from
//! that. But a guest that found a panic in a parser could end its host, and then each next owner.
//! So the build unwinds, and a hook aborts before any unwinding that [`contain`] would not catch.

use std::cell::Cell;
use std::future::poll_fn;
use std::io;
use std::panic::{self, AssertUnwindSafe};
use std::pin::pin;

thread_local! {
    static IS_CONTAINED: Cell<bool> = const { Cell::new(false) };
}

/// Makes every panic that is not contained abort this process, once it has been reported.
pub fn abort_unless_contained() {
    let report = panic::take_hook();
    panic::set_hook(Box::new(move |panic| {
        report(panic);
        if !IS_CONTAINED.get() {
            std::process::abort();
        }
    }));
}

/// Runs `work`, and fails if it panics. Locks are not poisoned, so it must change nothing that
/// other guests use, and after a failure its caller must give up whatever it was changing.
pub fn contain<T>(work: impl FnOnce() -> T) -> io::Result<T> {
    let was_contained = IS_CONTAINED.replace(true);
    let outcome = panic::catch_unwind(AssertUnwindSafe(work));
    IS_CONTAINED.set(was_contained);
    outcome.map_err(|_| {
        tracing::error!("a guest's bytes have caused a panic, which was contained");
        metrics::counter!("roost_guest_panics_contained_total").increment(1);
        io::Error::other("the guest's bytes have caused a panic")
    })
}

/// As [`contain`], for each poll of `work`.
pub async fn contain_async<T>(work: impl Future<Output = io::Result<T>>) -> io::Result<T> {
    let mut work = pin!(work);
    poll_fn(|context| contain(|| work.as_mut().poll(context))?).await
}

/// Runs a part of contained code that changes what other guests use, and so must not unwind.
pub fn uncontained<T>(work: impl FnOnce() -> T) -> T {
    let was_contained = IS_CONTAINED.replace(false);
    let outcome = work();
    IS_CONTAINED.set(was_contained);
    outcome
}

#[cfg(test)]
mod tests {
    use std::os::unix::process::ExitStatusExt;

    use futures::FutureExt;

    use super::*;

    fn bug() -> io::Result<()> {
        panic!("a bug");
    }

    /// Each case runs in a child, since the hook is the whole process's.
    #[test]
    fn only_a_contained_panic_is_survived() {
        if let Ok(case) = std::env::var("CASE_OF_PANIC") {
            let no_core = rustix::process::Rlimit { current: Some(0), maximum: Some(0) };
            rustix::process::setrlimit(rustix::process::Resource::Core, no_core).unwrap();
            abort_unless_contained();
            assert!(contain(bug).is_err());
            assert!(contain(|| (contain(|| ()), uncontained(|| ()), bug())).is_err());
            assert!(contain_async(async { bug() }).now_or_never().unwrap().is_err());
            assert!(
                contain_async(std::future::pending::<io::Result<()>>()).now_or_never().is_none()
            );
            match &*case {
                "afterwards" => drop(panic::catch_unwind(bug)),
                "in shared code" => drop(contain(|| uncontained(bug))),
                "on another thread" => drop(contain(|| std::thread::spawn(bug).join())),
                _ => {}
            }
            return;
        }
        let end_of = |case| {
            let mut child = std::process::Command::new(std::env::current_exe().unwrap());
            let status = child.arg("only_a_contained_panic").env("CASE_OF_PANIC", case).status();
            status.map(|status| (status.code(), status.signal())).unwrap()
        };
        assert_eq!(end_of("contained"), (Some(0), None));
        for case in ["afterwards", "in shared code", "on another thread"] {
            assert_eq!(end_of(case), (None, Some(libc::SIGABRT)), "{case}");
        }
    }
}
