//! Bringing a machine's pages to its next host while its guest is still on the last one.
//!
//! A guest that resumes without its pages waits for the bucket at every turn, and its requests pile
//! up. This only fills a cache, so it needs no right to the machine, and may fail.

use roost_store::Class;
use roost_types::tuning::REQUEST_DEADLINE;
use roost_types::{Instant, LogName, Name};

use super::table::Machines;
use crate::calls::{Answer, Call};
use crate::tuning::background::{FETCH_AHEAD_AGAIN_AFTER, FETCH_AHEAD_FOR, MIN_BORROWED_BYTES};

impl Machines {
    /// The call that has a taker fetch this host's machine, if that is of use, and until when the move
    /// may wait for it.
    pub fn fetch_before_move(&self, name: &Name, even_if_awake: bool) -> Option<(Call, Instant)> {
        let (record, now, name) = (self.record(name)?, self.env.now(), name.clone());
        let gate = self.status(&name).and_then(|status| status.gate);
        if gate.is_some() && !even_if_awake {
            return None;
        }
        let memory = record.machine()?.saved.latest_memory();
        let until = match gate {
            _ if memory.live_bytes() < MIN_BORROWED_BYTES => return None,
            Some(_) => self.fetching_since() + FETCH_AHEAD_FOR,
            // Sleeping machines leave the running ones some of the time that an exit has.
            None if self.is_leaving() => self.fetching_since() + FETCH_AHEAD_FOR / 2,
            None => now + REQUEST_DEADLINE,
        };
        Some((Call::Borrow { name, wants_all: gate.is_some() }, until))
    }

    /// When this host's moves began to wait. Those of one drain share their time, so that it ends when
    /// it should.
    fn fetching_since(&self) -> Instant {
        let (mut began, now) = (self.fetching_ahead_since.lock(), self.env.now());
        began.take_if(|began| now - *began > FETCH_AHEAD_AGAIN_AFTER);
        *began.get_or_insert(now)
    }

    /// Borrows the working set of another host's machine from that host, or all its memory. A call
    /// that runs out of time is made again, and goes on from what is cached by then.
    pub async fn borrow_ahead(&self, name: &Name, wants_all: bool, deadline: Instant) -> Answer {
        let borrow = async {
            let tail =
                self.fence.log(LogName::machine(name)).tail(Class::Background).await.ok()??;
            let machine = tail.record.machine()?;
            let (homes, saved) = (&self.host.homes, &machine.saved);
            let lender = homes.lenders.of(machine.owner.as_ref()?, REQUEST_DEADLINE);
            let (chunks, lender) = (homes.chunks_for(name), &*lender);
            chunks.borrow(&saved.devices, lender, false).await?;
            chunks.borrow(&saved.disk, lender, false).await?;
            chunks.borrow(saved.latest_memory(), lender, wants_all).await
        };
        let outcome = self.env.timeout_at(deadline, Box::pin(borrow)).await;
        outcome.map_or(Answer::Working, |_| Answer::Done)
    }
}
