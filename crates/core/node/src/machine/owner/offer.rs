//! Offering a machine to a host that can resume its memory, before this one would boot it.
//!
//! A host takes such a machine only while it knows of no better one, as when it is among the first
//! of a fleet to start. By the time that the machine is asked for, there may be one.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;

use roost_gossip::Member;
use roost_types::tuning::REQUEST_DEADLINE;
use roost_types::{Code, Name};

use super::Owner;
use crate::calls::{Answer, Call, Command, RouteError};
use crate::machine::table::Machines;
use crate::ranking::Ranking;
use crate::tuning::machine::{OFFER_INTERVAL, OFFERS_BEFORE_BOOT};

/// An offer that runs beside the actor, which must be free to release the machine.
pub(super) struct Offer {
    has_ended: Arc<AtomicBool>,
}

impl Owner<'_> {
    /// Puts a wake off while a host that can resume the memory may yet take the machine.
    pub(super) fn offer_before_boot(&mut self) -> Result<(), RouteError> {
        let (machines, name) = (&self.context.machines, &self.context.name);
        if self.offer.take_if(|offer| offer.has_ended.load(SeqCst)).is_some() {
            return Ok(());
        }
        if self.offer.is_none() {
            if takers(machines, name).is_empty() {
                return Ok(());
            }
            let has_ended = Arc::<AtomicBool>::default();
            self.offer = Some(Offer { has_ended: has_ended.clone() });
            let offering = offer(machines.clone(), name.clone());
            machines.env.spawn(async move {
                offering.await;
                has_ended.store(true, SeqCst);
            });
        }
        let why = format!("machine {name} is moving to a host that can resume its memory");
        Err(RouteError::Later(Code::Unavailable.because(why)))
    }
}

fn takers(machines: &Machines, name: &Name) -> Vec<Member> {
    let (me, detector) = (machines.lease().incarnation().id, machines.detector());
    let ranking = Ranking { me, gossip: machines.gossip(), detector: &detector, machines };
    ranking.takers_for_its_memory(name)
}

/// Asks each taker in turn, until the machine has gone.
async fn offer(machines: Arc<Machines>, name: Name) {
    for attempt in 0..OFFERS_BEFORE_BOOT {
        let takers = takers(&machines, &name);
        if takers.is_empty() || !machines.has_state_of(&name) {
            return;
        }
        let taker = &takers[attempt % takers.len()].incarnation;
        let from = Some(machines.lease().incarnation().clone());
        let call = Call::command(&name, Command::Take { from, even_if_awake: false });
        match machines.detector().call(taker, call, machines.env.now() + REQUEST_DEADLINE).await {
            Ok(Answer::Report(report)) => return machines.gossip().learn(report.row),
            outcome => tracing::debug!(machine = %name, ?outcome, "cannot hand over"),
        }
        machines.env.sleep(machines.env.jitter(OFFER_INTERVAL)).await;
    }
}
