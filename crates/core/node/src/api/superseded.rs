//! Offering this host's [superseded](crate::machine::superseded) guests to their machines' owners.

use std::sync::Arc;

use roost_types::{Code, Result};
use tokio::sync::Semaphore;

use super::Node;
use crate::calls::{Command, Detail};
use crate::machine::superseded::Shelved;
use crate::tuning::background::DRAIN_AT_ONCE;
use crate::tuning::machine::{SUPERSEDED_AWAITED_FOR, UNCLAIMED_CHECK_INTERVAL};

impl Node {
    /// Offers each guest that is set aside, as many at a time as a drain moves.
    pub(crate) async fn offer_superseded_guests(self) -> std::convert::Infallible {
        let (machines, turns) =
            (self.local().machines.clone(), Arc::new(Semaphore::new(DRAIN_AT_ONCE)));
        loop {
            let (shelved, node, turns) = (machines.shelf.next().await, self.clone(), turns.clone());
            self.env().spawn(async move {
                match node.offer(&shelved, &turns).await {
                    Ok(()) => {
                        let (machine, epoch) = (&shelved.name, shelved.guest.epoch);
                        tracing::warn!(%machine, %epoch, "another host took a machine, and has kept its guest as a checkpoint");
                        metrics::counter!("roost_guests_set_aside_total").increment(1);
                    }
                    Err(why) => node.local().machines.note_guest_lost(&shelved.name, why),
                }
            });
        }
    }

    /// Repeats an offer until the guest is kept, or is refused for good, or has long had no taker.
    async fn offer(&self, shelved: &Shelved, turns: &Semaphore) -> Result<()> {
        let env = self.env();
        let mut give_up_at = env.now() + SUPERSEDED_AWAITED_FOR;
        loop {
            let turn = turns.acquire().await;
            let error = loop {
                let (from, guest) =
                    (self.local().lease.incarnation().clone(), shelved.guest.clone().into());
                match self
                    .command((&shelved.name).into(), Command::KeepSuperseded { from, guest })
                    .await
                {
                    Ok(report) if matches!(report.detail, Detail::Kept) => return Ok(()),
                    Ok(_) => give_up_at = env.now() + SUPERSEDED_AWAITED_FOR,
                    Err(error) => break error,
                }
            };
            drop(turn);
            if matches!(error.code, Code::NotFound | Code::Damaged) || env.now() >= give_up_at {
                return Err(error);
            }
            env.sleep(env.jitter(UNCLAIMED_CHECK_INTERVAL)).await;
        }
    }
}
