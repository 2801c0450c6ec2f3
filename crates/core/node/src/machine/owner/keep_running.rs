//! Keeping a machine running, although its guest crashes, or its host moves it, exits, resigns or crashes.
//!
//! The machine's record has a mark for this, and whichever host owns it next wakes it unasked. That
//! may be the same host. A host that saves such a guest sets the mark in the same entry. One that
//! crashes cannot, so the mark is also written ahead, once in each run of a guest that has to stay
//! awake. It stays until the machine next sleeps, or is rebooted or restored. A call that wakes the
//! machine or gives it a timeout is answered after the mark. A request that wakes it is not, since a warm
//! wake calls the bucket for nothing. [`roost_fence::wakes`] stands in for the mark meanwhile.
//!
//! The entry that sets the mark also removes a timeout that came before the run. So the timeout of
//! a marked machine is always that of the run which the next owner carries on.

use std::ops::ControlFlow::Continue;
use std::time::Duration;

use futures::future::join_all;
use roost_fence::wakes::Wake;
use roost_types::{Incarnation, Instant};
use tokio::sync::oneshot;

use super::execute::answer;
use super::reasons::Found;
use super::{Guest, Owner, Run, Step, machine_of};
use crate::calls::{Call, Peers, Report, Route};
use crate::machine::context::ActorContext;
use crate::machine::gate::RequestGate;
use crate::machine::log_writer::{Contents, Edit, Reply};
use crate::machine::phase::WakeFor;
use crate::machine::sealed::is_sealed;
use crate::tuning::machine::{
    ASK_BUSY_TIMEOUT, BUSY_GUEST_INTERVAL, CRASH_LOOP_WITHIN, FAILED_WAKE_RETRY_AFTER,
    MARK_AT_LATEST_AFTER, MARK_TIMEOUT, MARK_WHEN_QUIET_FOR, RESTART_AFTER, UNASKED_WAKE_INTERVAL,
};
use crate::tuning::routing::NETWORK_DELAY;

/// The last loss of a guest on this owner.
pub(super) struct Crash {
    at: Instant,
    /// How long after it the machine is woken. This doubles while crashes follow each other.
    pause: Duration,
    /// When a client last used that guest, until the next one starts. A guest must not get past its
    /// project's cap by crashing.
    pub last_wanted: Option<Instant>,
    had_job: bool,
}

/// What is known of a guest's jobs, for when it has crashed and can no longer be asked.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Job {
    /// It has said that it has one.
    Seen,
    /// The mark does not say what it is for, and so may stand for one.
    IfMarked,
    /// It was started only to replace a crashed guest that had shown none. To go by the mark again would
    /// make each crash the reason for the next wake.
    Unlikely,
}

impl Job {
    pub fn at_wake(why: WakeFor, last_crash: Option<&Crash>) -> Self {
        let had_none = last_crash.is_some_and(|it| it.last_wanted.is_some() && !it.had_job);
        if why == WakeFor::CarryingOn && had_none { Self::Unlikely } else { Self::IfMarked }
    }
}

impl Owner<'_> {
    /// Notes that the guest is lost, and says whether the machine must run again.
    pub(super) fn note_crash(&mut self) -> bool {
        let at = self.env.now();
        let recent = self.last_crash.take().filter(|it| at < it.at + it.pause + CRASH_LOOP_WITHIN);
        let pause = recent.map_or(RESTART_AFTER.start, |it| RESTART_AFTER.end.min(2 * it.pause));
        let last_wanted = self.gate().map(|gate| gate.last_wanted());
        let run = if let Guest::Running(run) = &self.guest { Some(run) } else { None };
        let had_job = run.is_some_and(|it| it.job == Job::Seen);
        let is_marked = |run: &Run| run.is_marked || machine_of(&self.record()).keeps_running;
        let is_busy = had_job || run.is_some_and(|it| it.job == Job::IfMarked && is_marked(it));
        self.last_crash = Some(Box::new(Crash { at, pause, last_wanted, had_job }));
        self.reason_to_run(if is_busy { Found::Busy } else { Found::Nothing }).is_some()
    }

    /// Acts on that answer, once the machine has gone back to saved state.
    pub(super) fn carry_on_after_crash(&mut self, must_run: bool) {
        self.wake_at = self.last_crash.as_ref().filter(|_| must_run).map(|it| it.at + it.pause);
        self.mark_to_run(must_run);
    }

    /// Queues or takes back the mark of a machine that has no guest.
    pub(super) fn mark_to_run(&mut self, must_run: bool) {
        if must_run != machine_of(&self.record()).keeps_running {
            self.timer.begin_run(self.env.now());
            let drops_timeout = self.timer.is_unset();
            let edit = if must_run { Edit::KeepRunning { drops_timeout } } else { Edit::Unmark };
            self.log_writer.submit(Contents::None, edit, None);
        }
    }

    /// The running guest's gate, unless this run has been marked.
    fn unmarked_gate(&self) -> Option<&RequestGate> {
        match &self.guest {
            Guest::Running(Run { gate, is_marked: false, .. }) => Some(gate),
            _ => None,
        }
    }

    /// Queues the mark. No entry is written if the record has it already.
    pub(super) fn mark(&mut self) {
        if self.unmarked_gate().is_some() {
            self.run().is_marked = true;
            let drops_timeout = self.timer.is_unset();
            self.log_writer.submit(Contents::None, Edit::KeepRunning { drops_timeout }, None);
        }
    }

    /// Marks a guest that its settings or its timeout keep awake, or has a tick come when that is
    /// due. The wait keeps the bucket out of a warm wake.
    pub(super) fn mark_if_due(&mut self) {
        let Some(gate) = self.unmarked_gate() else { return };
        let (opened, now) = (gate.opened, self.env.now());
        if !self.is_never_idle() {
            return;
        }
        let due = gate.check_idle(MARK_WHEN_QUIET_FOR).err().unwrap_or(now);
        let due = due.min(opened + MARK_AT_LATEST_AFTER);
        if now >= due { self.mark() } else { self.run().tick_by(due) }
    }

    /// Tells those who may end this host's lease of a guest that has just woken and is never idle.
    pub(super) async fn tell_of_wake(&mut self) {
        if self.unmarked_gate().is_none() || !self.is_never_idle() {
            return;
        }
        let ActorContext { machines, lease, name, .. } = &*self.context;
        let (after, drops_timeout) = (self.record().position, self.timer.is_unset());
        let wake = self.log_writer.note_wake(Wake { name: name.clone(), after, drops_timeout });
        let me = lease.incarnation().id;
        machines.fence.wakes().note_own(me, wake.clone());
        let (detector, deadline) = (machines.detector(), self.env.now() + NETWORK_DELAY);
        let peers = Peers(machines.host.parts.network.clone(), self.env.clone());
        let tell = |witness: Incarnation| {
            let route = Route { owner: witness.address, via: None, incarnation: witness.id };
            peers.call(route, Call::Woken(me, wake.clone()), deadline)
        };
        let answers = join_all(detector.own_observers().into_iter().map(tell)).await;
        // Only the mark can tell one that has not heard. An earlier build never hears.
        if answers.iter().any(Result::is_err) {
            self.mark();
        }
    }

    /// Marks a guest that has just booted and is never idle, before its caller is told that it runs.
    /// A boot does not depend on the bucket, so this gives up waiting soon.
    pub(super) async fn mark_before_answering(&mut self) {
        if self.unmarked_gate().is_some() && self.is_never_idle() {
            self.mark();
            let marked = self.log_writer.commit(Edit::None);
            let _ = self.env.timeout(MARK_TIMEOUT, marked).await;
        }
    }

    /// Wakes the machine, and answers once a crash would not leave it asleep. A wake does not depend
    /// on the bucket, so the answer soon gives up waiting, and the owner does not wait at all.
    pub(super) async fn wake_for_call(&mut self, reply: Reply<Report>) -> Step {
        let outcome =
            self.wake(WakeFor::Client).await.map(|gate| gate.touch()).map(|()| self.report());
        if outcome.is_ok() {
            self.show();
        }
        let is_marked = self.unmarked_gate().is_none() && machine_of(&self.record()).keeps_running;
        if outcome.is_err() || is_marked || !self.is_never_idle() {
            return answer(reply, outcome);
        }
        self.mark();
        let (committed, is_committed) = oneshot::channel();
        self.log_writer.submit(Contents::None, Edit::None, Some(committed));
        let env = self.env.clone();
        self.env.spawn(async move {
            let _ = env.timeout(MARK_TIMEOUT, is_committed).await;
            drop(reply.send(outcome));
        });
        Continue(())
    }

    /// Marks a guest that a job keeps awake. This must come before its memory is saved, since a crash
    /// could otherwise go back to memory that has the job, and leave it asleep.
    pub(super) async fn mark_if_busy(&mut self) {
        let Guest::Running(Run { gate, is_marked, job, .. }) = &self.guest else { return };
        if *is_marked && (*job == Job::Seen || self.is_never_idle()) {
            return;
        }
        if self.env.timeout(ASK_BUSY_TIMEOUT, Found::by_asking(gate)).await == Ok(Found::Busy) {
            self.run().job = Job::Seen;
            if self.reason_to_run(Found::Busy).is_some() {
                self.mark();
            }
        }
    }

    /// Does that now and then, since a crash may come long before the idle timeout. A guest that sleeps
    /// while it waits is marked anyway, and its answers could pass for work.
    pub(super) async fn look_for_job_if_due(&mut self) {
        let (Guest::Running(run), now) = (&self.guest, self.env.now()) else { return };
        if now >= run.look_for_job_at && run.work.is_none() && !self.is_never_idle() {
            self.run().look_for_job_at = now + BUSY_GUEST_INTERVAL;
            self.mark_if_busy().await;
        }
    }

    /// Wakes the machine, or else sets a time to try again, since no client will.
    pub(super) async fn wake_unasked(&mut self) {
        // A host of an earlier build may have had a snapshot running, and have asked for this.
        if is_sealed(machine_of(&self.record())) {
            return;
        }
        let has_woken = self.context.lease.is_live()
            && self.check_may_wake().is_ok()
            && self.wake(WakeFor::CarryingOn).await.is_ok();
        self.wake_at = (!has_woken).then(|| self.next_try_to_wake());
    }

    /// When to repeat a wake that has failed, and that no client is waiting for.
    pub(super) fn next_try_to_wake(&self) -> Instant {
        let env = &self.env;
        let pause =
            if self.has_failed_start { FAILED_WAKE_RETRY_AFTER } else { UNASKED_WAKE_INTERVAL };
        env.now() + env.jitter(pause)
    }
}
