//! What a panic ends: the whole process, unless it is over one guest's bytes or in one client's call.
//!
//! A host with one dead task is worse than a dead host, since the fleet knows how to rescue from
//! that. But a tenant that found a panic in a parser could end one host after another.
//! So the build unwinds, and a hook aborts before any unwinding that this module would not catch.

use std::cell::Cell;
use std::future::poll_fn;
use std::io;
use std::panic::{self, AssertUnwindSafe};
use std::pin::pin;

use roost_types::Code;

/// What a panic of the code that is running would end.
#[derive(Clone, Copy)]
enum Ends {
    Process,
    Guest,
    /// One call, unless it holds more locks than it began with. It shares their state with others.
    Call {
        locks: usize,
    },
}

thread_local! {
    static ENDS: Cell<Ends> = const { Cell::new(Ends::Process) };
}

/// Makes every panic that is not contained abort this process, once it has been reported.
pub fn abort_unless_contained() {
    let report = panic::take_hook();
    panic::set_hook(Box::new(move |panic| {
        report(panic);
        match ENDS.get() {
            Ends::Guest => {}
            Ends::Call { locks } if parking_lot::held() <= locks => {}
            Ends::Call { .. } | Ends::Process => std::process::abort(),
        }
    }));
}

fn catch<T>(ends: Ends, work: impl FnOnce() -> T) -> Option<T> {
    let outer = ENDS.replace(ends);
    let outcome = panic::catch_unwind(AssertUnwindSafe(work));
    ENDS.set(outer);
    outcome.ok()
}

/// Runs `work`, and fails if it panics. Locks are not poisoned, so it must change nothing that
/// other guests use, and after a failure its caller must give up whatever it was changing.
pub fn contain<T>(work: impl FnOnce() -> T) -> io::Result<T> {
    catch(Ends::Guest, work).ok_or_else(|| {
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

/// Runs a part of one API call or build, and fails if it panics while it holds no lock.
pub fn contain_call<T>(work: impl FnOnce() -> T) -> roost_types::Result<T> {
    catch(Ends::Call { locks: parking_lot::held() }, work).ok_or_else(|| {
        tracing::error!("a call or a build has caused a panic, which was contained");
        metrics::counter!("roost_call_panics_contained_total").increment(1);
        Code::Interrupted.because("this has met a bug in Roost; the host's log says where")
    })
}

/// As [`contain_call`], for each poll of `work`. The tasks that it starts are not contained.
pub async fn contain_call_async<T>(work: impl Future<Output = T>) -> roost_types::Result<T> {
    let mut work = pin!(work);
    poll_fn(|context| contain_call(|| work.as_mut().poll(context))?.map(Ok)).await
}

/// Runs a part of contained code that changes what other guests use, and so must not unwind.
pub fn uncontained<T>(work: impl FnOnce() -> T) -> T {
    let outer = ENDS.replace(Ends::Process);
    let outcome = work();
    ENDS.set(outer);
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
            let (mutex, shared) = (parking_lot::Mutex::new(()), parking_lot::RwLock::new(()));
            let unlocked = || (drop((mutex.lock(), mutex.try_lock(), shared.read())), bug());
            assert!(contain_call_async(async { unlocked() }).now_or_never().unwrap().is_err());
            match &*case {
                "under a mutex" => drop(contain_call(|| (mutex.lock(), bug()))),
                "while writing" => drop(contain_call(|| (shared.write(), bug()))),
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
        for case in
            ["afterwards", "in shared code", "on another thread", "under a mutex", "while writing"]
        {
            assert_eq!(end_of(case), (None, Some(libc::SIGABRT)), "{case}");
        }
    }
}
