//! Checks every answer of one machine.
//!
//! Requests overlap, and their answers arrive in any order. But each answer carries an epoch and a
//! counter, which give the order that the guest took them in, so the ledger replays them in that
//! order against its own copy of the pages. A request that got no answer is a *doubt*: it may
//! explain a counter that was skipped, and then the pages that it wrote are unsure.

mod pages;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::{Duration, Instant};

use super::tally::{Findings, Setback};
use pages::{Comparison, Pages, Place, places};
use roost_client::probe::{Space, Status, Work, Write};

/// A request reaches the guest within this long of arriving, or never.
pub(super) const DELIVERY_LIMIT: Duration = Duration::from_secs(10);
/// How many wakes back the pages are remembered. A sleep's upload may still be under way when the
/// next wake begins, so one would not do.
const REMEMBERED_WAKES: usize = 4;

/// Taken before a request is sent, and handed back with what came of it.
pub(super) struct Ticket {
    tick: u64,
    sent: Instant,
    /// The highest epoch that had answered by then.
    least_epoch: u64,
}

/// A guest's answer to `/work`.
#[derive(Clone)]
pub(super) struct Reply {
    pub status: Status,
    pub host: String,
    pub epoch: u64,
    pub woke: bool,
}

pub(super) enum Outcome {
    Answered(Reply),
    NoEffect,
    MayHaveEffect,
}

#[derive(Clone)]
struct Waiting {
    work: Work,
    reply: Reply,
    sent: Instant,
    answered_tick: u64,
}

#[derive(Clone)]
struct Doubt {
    writes: Vec<Write>,
    expires: Instant,
}

/// The guest as of the last answer replayed.
#[derive(Clone, Default)]
struct Guest {
    /// The epoch and its host; `None` before a new machine's or a fork's first answer.
    tenure: Option<(u64, String)>,
    boot_id: Option<String>,
    counter: u64,
    /// Memory may not go back before this: it was acknowledged as saved, or the volume changed.
    least_counter: u64,
    /// Whether memory was saved and no disk was ever written, so that there is no cause to boot.
    must_resume: bool,
}

#[derive(Clone, Default)]
pub(super) struct Ledger {
    name: String,
    guest: Guest,
    pages: Pages,
    tick: u64,
    highest_epoch: u64,
    in_flight: BTreeSet<u64>,
    /// Answers that overtook an earlier one, by epoch, counter and tick.
    waiting: BTreeMap<(u64, u64, u64), Waiting>,
    doubts: Vec<Doubt>,
    /// The counter before each of the last few wakes.
    wakes: VecDeque<u64>,
    lost_memory: bool,
}

impl Ledger {
    pub fn new(name: &str) -> Self {
        Self { name: name.to_owned(), ..Self::default() }
    }

    /// The ledger of a fork of this machine, which must have no request in flight.
    pub fn fork(&self, name: &str) -> Self {
        let guest = Guest { tenure: None, ..self.guest.clone() };
        Self { guest, pages: self.pages.clone(), ..Self::new(name) }
    }

    /// A suspend was acknowledged, with no request in flight.
    pub fn suspended(&mut self) {
        self.guest.least_counter = self.guest.counter;
        self.guest.must_resume = true;
        self.pages.seal(self.guest.counter);
    }

    /// The pages of memory that answers cannot be checked against until they are written again.
    pub fn unsure_memory(&self) -> impl Iterator<Item = u64> {
        self.pages.unsure_memory()
    }

    /// Whether the machine has booted again, and so lost its data, since this was last asked.
    pub fn take_lost_memory(&mut self) -> bool {
        std::mem::take(&mut self.lost_memory)
    }

    pub fn begin(&mut self, now: Instant) -> Ticket {
        self.tick += 1;
        self.in_flight.insert(self.tick);
        Ticket { tick: self.tick, sent: now, least_epoch: self.highest_epoch }
    }

    pub fn finish(
        &mut self,
        ticket: Ticket,
        work: Work,
        outcome: Outcome,
        now: Instant,
        found: &mut Findings,
    ) {
        self.tick += 1;
        self.in_flight.remove(&ticket.tick);
        let wrote_disks = work.write.iter().any(|write| write.space != Space::Memory);
        self.guest.must_resume &= !wrote_disks || matches!(outcome, Outcome::NoEffect);
        match outcome {
            Outcome::NoEffect => {}
            Outcome::MayHaveEffect => {
                self.doubts.push(Doubt { writes: work.write, expires: now + DELIVERY_LIMIT });
            }
            Outcome::Answered(reply) if reply.epoch < ticket.least_epoch => {
                let (epoch, least) = (reply.epoch, ticket.least_epoch);
                found.wrong(&self.name, format!("epoch {epoch} answered after epoch {least} had"));
            }
            Outcome::Answered(reply) => {
                self.highest_epoch = self.highest_epoch.max(reply.epoch);
                let order = (reply.epoch, reply.status.counter, self.tick);
                let waiting = Waiting { work, reply, sent: ticket.sent, answered_tick: self.tick };
                self.waiting.insert(order, waiting);
            }
        }
        while let Some(next) = self.next_in_order() {
            self.replay(next, found);
        }
    }

    /// An answer's turn has come when it follows on from the last, or when every request that
    /// could come before it is over: those that were sent before it was answered.
    fn next_in_order(&mut self) -> Option<Waiting> {
        let first = self.waiting.first_entry()?;
        let (epoch, counter, _) = *first.key();
        let follows = self.guest.tenure.as_ref().is_some_and(|tenure| tenure.0 == epoch)
            && counter.checked_sub(1) == Some(self.guest.counter);
        let unrivalled =
            self.in_flight.first().is_none_or(|tick| *tick > first.get().answered_tick);
        (follows || unrivalled).then(|| first.remove())
    }

    fn replay(&mut self, Waiting { work, reply, sent, .. }: Waiting, found: &mut Findings) {
        let Reply { status, host, epoch, .. } = &reply;
        let before = status.counter.saturating_sub(1);
        let mut verdict = self.reach(&reply, before, found);
        if status.name != self.name {
            verdict = Err(format!("answered as {}", status.name));
        }
        // A write to a volume can land without the counter showing it.
        if !self.doubts.is_empty() {
            self.pages.doubt(self.doubted().filter(|place| place.0 == Space::Volume).collect());
        }
        match (verdict, self.pages.compare(&work.read, status.digest.as_deref())) {
            (Ok(()), Comparison::Equal) => found.right += 1,
            (Ok(()), Comparison::Undecided) => found.undecided += 1,
            (Ok(()), Comparison::Different { expected }) => {
                let (digest, counter) = (&status.digest, status.counter);
                let place = format!("counter {counter}, epoch {epoch}, on {host}");
                found.wrong(&self.name, format!("digest {digest:?}, not {expected} ({place})"));
            }
            (Err(problem), _) => {
                found.wrong(&self.name, format!("{problem} (epoch {epoch}, on {host})"))
            }
        }
        if reply.woke {
            self.wakes.push_back(before);
            if self.wakes.len() > REMEMBERED_WAKES {
                self.wakes.pop_front();
                self.pages.forget_through(self.wakes[0]);
            }
        }
        self.pages.write(&work.write, status.counter);
        if work.write.iter().any(|write| write.space == Space::Volume) {
            self.guest.least_counter = status.counter;
        }
        self.doubts.retain(|doubt| doubt.expires > sent);
        self.guest.counter = status.counter;
        self.guest.boot_id = Some(reply.status.boot_id);
        self.guest.tenure = Some((reply.epoch, reply.host));
    }

    /// Brings the pages to where the guest says it was, just before `reply`, and says whether it
    /// was allowed to be there.
    fn reach(&mut self, reply: &Reply, before: u64, found: &mut Findings) -> Result<(), String> {
        let Guest { tenure, boot_id, counter, least_counter, must_resume } = self.guest.clone();
        let rebooted = boot_id.is_some_and(|known| known != reply.status.boot_id);
        let went_back = rebooted || before < counter;
        let doubts = self.doubts.len() as u64;
        let new_epoch = tenure.as_ref().is_none_or(|(epoch, _)| *epoch != reply.epoch);
        if rebooted {
            self.pages.boot();
            self.wakes.clear();
            self.lost_memory = true;
            self.guest.least_counter = 0;
            self.guest.must_resume = false;
        } else if went_back || new_epoch {
            self.pages.go_back(before);
            self.wakes.retain(|counter| *counter <= before);
            // It may have gone back further, and then taken some of the doubts.
            self.pages.doubt_after(before.saturating_sub(doubts).max(least_counter));
        }
        let skipped = before.saturating_sub(if rebooted { 0 } else { counter });
        if skipped > 0 || new_epoch {
            self.pages.doubt(self.doubted().collect());
        }
        let now = reply.status.counter;
        match tenure {
            Some((_, host)) if !new_epoch && host != reply.host => {
                Err(format!("{host} had this epoch"))
            }
            _ if now == 0 => Err("the counter is 0 after work".into()),
            _ if rebooted && !new_epoch => Err("booted again within an epoch".into()),
            _ if rebooted && must_resume => Err("booted, though its disks had not changed".into()),
            _ if went_back && !new_epoch => Err(format!("counter {now} after {counter}")),
            _ if !rebooted && before < least_counter => {
                Err(format!("went back to counter {before}, but {least_counter} was durable"))
            }
            _ if skipped > doubts => {
                Err(format!("counter {now} skips {skipped}, with {doubts} requests unanswered"))
            }
            Some((_, host)) if new_epoch => {
                found.new_epochs += 1;
                found
                    .setbacks
                    .extend(went_back.then(|| Setback { machine: self.name.clone(), host }));
                Ok(())
            }
            _ => Ok(()),
        }
    }

    fn doubted(&self) -> impl Iterator<Item = Place> {
        let writes = self.doubts.iter().flat_map(|doubt| &doubt.writes);
        writes.flat_map(|write| places(write.space, write.page, write.count))
    }
}
