//! Offering this host's [superseded](crate::machine::superseded) guests to their machines' owners.

use std::sync::Arc;

use roost_types::{Code, Result};
use tokio::sync::Semaphore;

use super::Node;
use crate::calls::{Command, Detail};
use crate::machine::superseded::{Coming, Shelved};
use crate::tuning::background::OFFERS_AT_ONCE;
use crate::tuning::machine::{
    SUPERSEDED_AWAITED_FOR, SUPERSEDED_CAPTURE_FOR, UNCLAIMED_CHECK_INTERVAL,
};

impl Node {
    /// Offers each guest that is set aside, as many at a time as a drain moves.
    pub(crate) async fn offer_superseded_guests(self) -> std::convert::Infallible {
        let (machines, turns) =
            (self.local().machines.clone(), Arc::new(Semaphore::new(OFFERS_AT_ONCE)));
        loop {
            let (coming, node, turns) = (machines.shelf.next().await, self.clone(), turns.clone());
            self.env().spawn(async move { node.hand_over(coming, &turns).await });
        }
    }

    async fn hand_over(&self, mut coming: Coming, turns: &Semaphore) {
        let Coming { ref name, birth, epoch, ref mut shelved, .. } = coming;
        let offering = async {
            let Ok(shelved) = shelved.await else { return };
            match self.offer(&shelved, turns).await {
                Ok(()) => {
                    let epoch = shelved.guest.epoch;
                    tracing::warn!(machine = %name, %epoch, "another host took a machine, and has kept its guest as a checkpoint");
                    metrics::counter!("roost_guests_set_aside_total").increment(1);
                }
                Err(why) => self.local().machines.note_guest_lost(name, why),
            }
        };
        // A guest may wait long behind others, for its capture, for its offer and to be read. A host that
        // is back at the last moment has the time of one capture to say so.
        let reminding = async {
            loop {
                self.env().sleep(self.env().jitter(SUPERSEDED_CAPTURE_FOR / 4)).await;
                let _ = self.command(name.into(), Command::AwaitSuperseded { birth, epoch }).await;
            }
        };
        tokio::select! {
            biased;
            () = offering => {}
            () = reminding => {}
        }
    }

    /// Repeats an offer until the guest is kept, or is refused for good, or has long had no taker.
    async fn offer(&self, shelved: &Shelved, turns: &Semaphore) -> Result<()> {
        let env = self.env();
        let mut give_up_at = env.now() + SUPERSEDED_AWAITED_FOR;
        loop {
            let queued_at = env.now();
            let turn = turns.acquire().await;
            give_up_at = give_up_at + (env.now() - queued_at);
            let error = loop {
                let (from, guest) =
                    (self.local().lease.incarnation().clone(), shelved.guest.clone().into());
                let offer = Command::KeepSuperseded { from, guest };
                let report = match self.command((&shelved.name).into(), offer).await {
                    Ok(report) => report,
                    Err(error) => break error,
                };
                *self.local().machines.shelf.answered_at.lock() = env.now();
                if matches!(report.detail, Detail::Kept) {
                    return Ok(());
                }
                give_up_at = env.now() + SUPERSEDED_AWAITED_FOR;
            };
            drop(turn);
            if matches!(error.code, Code::NotFound | Code::Damaged) || env.now() >= give_up_at {
                return Err(error);
            }
            env.sleep(env.jitter(UNCLAIMED_CHECK_INTERVAL)).await;
        }
    }
}
