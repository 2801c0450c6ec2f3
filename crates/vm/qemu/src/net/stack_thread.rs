//! The thread on which one guest's packets are parsed and answered, so that a panic over them ends
//! only that guest.
//!
//! A release build does not unwind: it aborts as soon as the panic hook returns. So on this thread,
//! and on no other, the hook never returns. It frees what the stack holds, reports the failure, and
//! leaves the thread parked for good.

#![allow(unsafe_code)]

use std::cell::Cell;
use std::sync::{Arc, Once, mpsc};
use std::{io, panic, thread};

use tokio::sync::oneshot;

use super::shared_stack::SharedStack;
use super::stack::Stack;

type Job = Box<dyn FnOnce(&mut Stack) + Send>;

thread_local! {
    /// Set only while this thread runs a job, and so holds the lock on this stack.
    static LOCKED: Cell<Option<(Arc<SharedStack>, oneshot::Sender<()>)>> = const { Cell::new(None) };
}

/// The thread ends when this is dropped.
pub struct StackThread(mpsc::Sender<(Job, oneshot::Sender<()>)>);

impl StackThread {
    pub fn start(shared: Arc<SharedStack>) -> io::Result<Self> {
        static HOOK: Once = Once::new();
        HOOK.call_once(install_hook);
        let (sender, jobs) = mpsc::channel::<(Job, _)>();
        thread::Builder::new().name("roost-network".into()).spawn(move || {
            for (job, on_panic) in jobs {
                let mut stack = shared.stack.lock();
                LOCKED.set(Some((shared.clone(), on_panic)));
                job(&mut stack);
                LOCKED.set(None);
            }
        })?;
        Ok(Self(sender))
    }

    /// Runs `job`, and fails if it panics. What it owns is then leaked, and a lock that it has
    /// taken stays locked. So it must own little, and lock nothing that other guests need.
    pub async fn run<T: Send + 'static>(
        &self,
        job: impl FnOnce(&mut Stack) -> T + Send + 'static,
    ) -> io::Result<T> {
        let ((on_done, done), (on_panic, panicked)) = (oneshot::channel(), oneshot::channel());
        drop(self.0.send((Box::new(move |stack| drop(on_done.send(job(stack)))), on_panic)));
        tokio::select! {
            biased;
            Ok(outcome) = done => Ok(outcome),
            Ok(()) = panicked => Err(io::Error::other("the guest's network has panicked")),
            else => Err(io::Error::other("the thread of the guest's network has ended")),
        }
    }
}

fn install_hook() {
    let report = panic::take_hook();
    panic::set_hook(Box::new(move |panic| {
        report(panic);
        let Ok(Some((shared, on_panic))) = LOCKED.try_with(Cell::take) else { return };
        tracing::error!(%panic, "a guest's packets have caused a panic, and that guest is ended");
        metrics::counter!("roost_linux_network_panics_total").increment(1);
        // SAFETY: this thread holds the lock, and since the hook never returns, neither its guard
        // nor any reference that came from the guard is used again.
        unsafe { shared.stack.force_unlock() };
        shared.stack.lock().discard();
        let _ = on_panic.send(());
        loop {
            thread::park();
        }
    }));
}
