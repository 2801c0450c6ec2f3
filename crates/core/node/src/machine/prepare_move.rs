//! The taker's part in preparing a move.
//!
//! A move costs its taker a restore, and a guest that resumes without its pages or without a core keeps
//! its requests waiting. So the machine runs on where it is until the taker has a place for that work, and
//! has borrowed its pages. The taker keeps the place until the guest has caught up, and so sets the pace.
//!
//! All of this only fills a cache and keeps time. It needs no right to the machine, and may fail.

use std::sync::Arc;
use std::time::Duration;

use roost_store::Class;
use roost_types::tuning::{REQUEST_DEADLINE, SHORT_PAUSE};
use roost_types::{Drivers, Instant, LogName, Name, Row};

use super::moves::Expected;
use super::table::Machines;
use crate::calls::{Answer, Call};
use crate::cpu::until_idle;
use crate::tuning::admission::WORK_CHECK_INTERVAL;
use crate::tuning::background::{HAND_OVER_FOR, KEEP_PLACE_FOR, MIN_BORROWED_BYTES};

#[roost_types::boxed]
impl Machines {
    /// Whether a restore of this host's machine costs enough to be prepared for.
    pub fn is_costly_to_move(&self, name: &Name) -> bool {
        self.record(name).as_ref().and_then(|it| it.machine()).is_some_and(|it| {
            it.settings.needs() != Drivers::NONE
                || it.saved.latest_memory().live_bytes() >= MIN_BORROWED_BYTES
        })
    }

    /// Whether the machine runs, or will probably be asked for within seconds.
    pub fn is_in_demand(&self, name: &Name) -> bool {
        self.status(name).is_some_and(|it| it.gate.is_some() || it.is_in_demand(self.env.now()))
    }

    /// The call that has a taker prepare for this host's machine, if that is of use. It is not for one
    /// that has slept for so long that it is dormant.
    pub fn call_to_prepare(&self, name: &Name) -> Option<Call> {
        let call = || Call::Borrow { name: name.clone(), wants_all: self.is_in_demand(name) };
        (self.dormant(name).is_none() && self.is_costly_to_move(name)).then(call)
    }

    /// Answers that call once this host is ready for the machine. Until then its owner is soon told to call
    /// again, which shows that it still wants to. The machine keeps its turn.
    pub async fn prepare_for(
        self: &Arc<Self>,
        name: &Name,
        is_in_demand: bool,
        deadline: Instant,
    ) -> Answer {
        let (expected, _call) = {
            let mut all = self.moves.expected.lock();
            let expected = all.entry(name.clone()).or_insert_with(|| {
                let expected = Arc::<Expected>::default();
                self.env.spawn(self.clone().expect(name.clone(), is_in_demand, expected.clone()));
                expected
            });
            (expected.clone(), expected.calls.token())
        };
        let answer_by = deadline.min(self.env.now() + KEEP_PLACE_FOR / 2);
        let ready = self.env.timeout_at(answer_by, expected.is_ready.cancelled()).await;
        ready.map_or(Answer::Working, |()| Answer::Done)
    }

    /// Waits for a place, borrows the machine's pages, and keeps the place until its guest has caught up.
    async fn expect(self: Arc<Self>, name: Name, is_in_demand: bool, expected: Arc<Expected>) {
        let (env, token) = (&self.env, self.moves.under_way.token());
        let row = self.gossip().get(&LogName::machine(&name));
        let needs =
            row.as_ref().and_then(Row::machine).map_or(Drivers::NONE, |it| it.settings.needs());
        let prepared = async {
            let place = self.host.cpu.admit_move(needs).await;
            self.borrow(&name, is_in_demand).await;
            place
        };
        // Its owner has stopped asking, and has either given up or handed it over unprepared.
        let unwanted = async {
            let mut wanted_at = env.now();
            while env.now() < wanted_at + KEEP_PLACE_FOR && !self.has_state_of(&name) {
                env.sleep(KEEP_PLACE_FOR / 4).await;
                wanted_at = if expected.calls.is_empty() { wanted_at } else { env.now() };
            }
        };
        let place = tokio::select! {
            biased;
            place = prepared => Some(place),
            () = unwanted => None,
        };
        expected.is_ready.cancel();
        let took = match place {
            Some(_) if is_in_demand => self.until_caught_up(&name).await,
            _ => None,
        };
        self.moves.expected.lock().remove(&name);
        drop(token);
        if let Some(took) = took {
            env.sleep(rest_after(took, self.host.cpu.pressure())).await;
        }
    }

    /// Waits for the machine to come, to start and to work off the requests that have waited for it. Those
    /// take longest when this host can least afford the next move, so only a request's whole time limits them.
    /// Returns how long the guest took for that, if it was asked for.
    async fn until_caught_up(&self, name: &Name) -> Option<Duration> {
        let env = &self.env;
        self.within(REQUEST_DEADLINE, || self.board(name).is_some()).await;
        self.await_arrival(name, env.now() + HAND_OVER_FOR).await;
        let board = self.board(name).filter(|_| self.has_state_of(name))?;
        board.update(|it| it.note_demand(env.now()));
        self.within(KEEP_PLACE_FOR, || self.is_starting(name) || self.is_running(name)).await;
        let began = env.now();
        self.within(REQUEST_DEADLINE, || !self.is_starting(name)).await;
        let gate = board.get().gate?;
        // A request may stay for reasons of its own, such as a long poll.
        let sample = || Some((gate.guest.cpu_time().unwrap_or_default(), 0));
        let answered = async {
            // The requests that woke the guest have yet to enter.
            env.sleep(SHORT_PAUSE).await;
            self.within(REQUEST_DEADLINE, || !gate.is_in_use()).await;
        };
        tokio::select! {
            biased;
            () = answered => {}
            () = until_idle(env, 2 * WORK_CHECK_INTERVAL, sample) => {}
        }
        Some(env.now() - began)
    }

    async fn within(&self, limit: Duration, holds: impl Fn() -> bool + Send + Sync) {
        let give_up_at = self.env.now() + limit;
        while !holds() && self.env.now() < give_up_at {
            self.env.sleep(SHORT_PAUSE).await;
        }
    }

    /// Borrows the working set of another host's machine from that host, or all its memory.
    async fn borrow(&self, name: &Name, wants_all: bool) -> Option<()> {
        let tail = self.fence.log(LogName::machine(name)).tail(Class::Background).await.ok()??;
        let machine = tail.record.machine()?;
        let (homes, saved) = (&self.host.homes, &machine.saved);
        let lender = homes.lenders.of(machine.owner.as_ref()?, REQUEST_DEADLINE);
        let (chunks, lender) = (homes.chunks_for(name), &*lender);
        chunks.borrow(&saved.devices, lender, false).await?;
        chunks.borrow(&saved.disk, lender, false).await?;
        chunks.borrow(saved.latest_memory(), lender, wants_all).await
    }
}

/// How long a taker keeps its place after a guest that `took` so long to catch up. A new emulator pays again
/// for each other kind of request, and for its first sleep. That work comes later, and has only the spare CPU.
fn rest_after(took: Duration, pressure: f32) -> Duration {
    took.mul_f32(2.0 * pressure / (1.0 - pressure).max(0.1)).min(REQUEST_DEADLINE)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_busy_taker_rests_between_two_moves() {
        let rests = [0.0, 0.5, 1.0].map(|pressure| rest_after(Duration::from_secs(1), pressure));
        assert_eq!(rests, [Duration::ZERO, Duration::from_secs(2), REQUEST_DEADLINE]);
    }
}
