//! Checks the load's answers on threads of their own, so that checking can never delay sending.
//!
//! A machine's checker is told of its requests through one queue. A request is queued as begun
//! before it is sent, and as ended after its answer has come. That order is all that the checker
//! needs, however far behind it is.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};
use std::{io, thread};

use parking_lot::Mutex;
use tokio::sync::oneshot;

use super::guest::{MAX_REPAIR_PAGES, Repairs};
use crate::checker::{OnlineChecker, Report};
use crate::history::Exchange;

/// A judge lets work gather for this long, so that a sender seldom has to wake it.
const GATHER: Duration = Duration::from_millis(2);

type Job = Box<dyn FnOnce() + Send>;

/// The threads. They end when this and every [`Judge`] have been dropped.
pub(super) struct Judges {
    queues: Vec<mpsc::Sender<Job>>,
    assigned: AtomicUsize,
}

impl Judges {
    pub fn start(threads: usize) -> io::Result<Self> {
        let start = |number| {
            let (queue, jobs) = mpsc::channel::<Job>();
            thread::Builder::new().name(format!("judge-{number}")).spawn(move || {
                while let Ok(first) = jobs.recv() {
                    first();
                    jobs.try_iter().for_each(|job| job());
                    thread::sleep(GATHER);
                }
            })?;
            Ok(queue)
        };
        let queues = (0..threads).map(start).collect::<io::Result<_>>()?;
        Ok(Self { queues, assigned: AtomicUsize::new(0) })
    }

    /// Gives a machine's checker to one of the threads.
    pub fn assign(&self, checker: OnlineChecker) -> Judge {
        let queue = self.queues[self.assigned.fetch_add(1, Relaxed) % self.queues.len()].clone();
        let repairs = Mutex::new(Repairs { unsure: unsure(&checker), lost_memory: false });
        Judge { queue, case: Arc::new(Case { checker: checker.into(), repairs }) }
    }

    /// Waits until all that was queued before has been checked, and says how long that took.
    pub async fn catch_up(&self) -> Duration {
        let began = Instant::now();
        futures::future::join_all(self.queues.iter().map(|queue| ask(queue, || ()))).await;
        began.elapsed()
    }
}

/// The checker of one machine, as its senders see it.
pub(super) struct Judge {
    queue: mpsc::Sender<Job>,
    case: Arc<Case>,
}

struct Case {
    /// No sender takes this lock.
    checker: Mutex<OnlineChecker>,
    repairs: Mutex<Repairs>,
}

impl Judge {
    /// See [`OnlineChecker::begin`].
    pub fn begin(&self, now_us: u64) {
        let case = self.case.clone();
        submit(&self.queue, move || case.checker.lock().begin(now_us));
    }

    /// See [`OnlineChecker::end`].
    pub fn end(&self, began_us: u64, exchange: Exchange) {
        let case = self.case.clone();
        submit(&self.queue, move || {
            let mut checker = case.checker.lock();
            checker.end(began_us, &exchange);
            let (unsure, lost_memory) = (unsure(&checker), checker.take_lost_memory());
            let mut repairs = case.repairs.lock();
            *repairs = Repairs { unsure, lost_memory: repairs.lost_memory || lost_memory };
        });
    }

    /// The checker of a fork that is made now, while the machine has no request in flight.
    pub async fn fork(&self, name: &str) -> OnlineChecker {
        let (case, name) = (self.case.clone(), name.to_owned());
        ask(&self.queue, move || case.checker.lock().fork(&name)).await
    }

    /// What is left to repair, as far as the answers have been checked.
    pub fn repairs(&self) -> Repairs {
        let repairs = &mut *self.case.repairs.lock();
        let lost_memory = std::mem::take(&mut repairs.lost_memory);
        Repairs { unsure: repairs.unsure.clone(), lost_memory }
    }

    /// Looks at what has been found so far. This may wait for the checker.
    pub fn read<T>(&self, look: impl FnOnce(&Report) -> T) -> T {
        look(self.case.checker.lock().report())
    }
}

fn unsure(checker: &OnlineChecker) -> Vec<u64> {
    checker.unsure_memory().take(MAX_REPAIR_PAGES as usize).collect()
}

fn submit(queue: &mpsc::Sender<Job>, job: impl FnOnce() + Send + 'static) {
    queue.send(Box::new(job)).expect("a judge has panicked");
}

async fn ask<T: Send + 'static>(
    queue: &mpsc::Sender<Job>,
    question: impl FnOnce() -> T + Send + 'static,
) -> T {
    let (reply, answer) = oneshot::channel();
    submit(queue, move || drop(reply.send(question())));
    answer.await.expect("a judge has panicked")
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::history::{Outcome, Request, Role};

    #[tokio::test]
    async fn a_sender_does_not_wait_for_a_checker_that_is_busy() {
        let judges = Judges::start(1).unwrap();
        let judge = judges.assign(OnlineChecker::new("m"));
        let exchange = Exchange {
            sent_us: 1,
            done_us: 2,
            arrived_by: None,
            role: Role::Load,
            via: "a".into(),
            request: Request { machine: Some("m".into()), ..Request::default() },
            outcome: Outcome::Answered(Default::default()),
        };
        judge.read(|report| {
            judge.begin(1);
            judge.end(1, exchange);
            judge.repairs();
            assert_eq!(report.violations(), 0);
        });
        judges.catch_up().await;
        assert!(judge.read(Report::violations) > 0, "that answer has no status");
    }
}
