//! Keeps a future that wakes itself from waking another thread.
//!
//! hyper passes a request's body from one part of a connection's future to another through a
//! channel, and so wakes the task that is running. tokio takes that for a task that yields, and
//! wakes an idle thread to steal it. That costs about as much as the rest of the request.

use std::future::poll_fn;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU8, Ordering::SeqCst};
use std::task::{Context, Poll, Wake, Waker};

use futures::task::AtomicWaker;

/// A future that wakes itself more often than this in a row does mean to yield.
const MAX_POLLS: usize = 3;

const IDLE: u8 = 0;
const POLLING: u8 = 1;
const WOKEN_WHILE_POLLING: u8 = 2;

#[derive(Default)]
struct Alarm {
    state: AtomicU8,
    task: AtomicWaker,
}

impl Wake for Alarm {
    fn wake(self: Arc<Self>) {
        self.wake_by_ref();
    }

    fn wake_by_ref(self: &Arc<Self>) {
        if self.state.compare_exchange(POLLING, WOKEN_WHILE_POLLING, SeqCst, SeqCst) == Err(IDLE) {
            self.task.wake();
        }
    }
}

/// Runs `future`. If it is woken while it is being polled, it is polled again on the spot.
pub async fn unstirred<F: Future>(future: F) -> F::Output {
    let (mut future, alarm) = (pin!(future), Arc::new(Alarm::default()));
    let waker = Waker::from(alarm.clone());
    poll_fn(|context| {
        alarm.task.register(context.waker());
        for _ in 0..MAX_POLLS {
            alarm.state.store(POLLING, SeqCst);
            let outcome = future.as_mut().poll(&mut Context::from_waker(&waker));
            if alarm.state.swap(IDLE, SeqCst) == POLLING || outcome.is_ready() {
                return outcome;
            }
        }
        context.waker().wake_by_ref();
        Poll::Pending
    })
    .await
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    fn waking_itself(mut times: usize) -> impl Future<Output = ()> {
        poll_fn(move |context| {
            let Some(fewer) = times.checked_sub(1) else { return Poll::Ready(()) };
            times = fewer;
            context.waker().wake_by_ref();
            Poll::Pending
        })
    }

    #[tokio::test]
    async fn a_few_wakes_cost_no_turn_and_many_are_not_lost() {
        assert!(unstirred(waking_itself(MAX_POLLS - 1)).now_or_never().is_some());
        assert!(unstirred(waking_itself(MAX_POLLS)).now_or_never().is_none());
        unstirred(waking_itself(100)).await;
        unstirred(tokio::task::spawn_blocking(|| ())).await.unwrap();
    }
}
