//! A request's wait for its turn at a busy guest.
//!
//! The guest knows nothing of a request that only waits in the host. So such a request holds up no move, save or
//! restore: when the gate closes, it goes back to the machine's owner, and from there to whichever guest comes next.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use roost_driver::Guest;
use roost_types::{Code, Name};

use super::{Permit, RequestGate};
use crate::admission::{GuestActivity, GuestGauge, GuestQueue, Lane, QueueTicket, Standing};
use crate::calls::RouteError;
use crate::machine::Machines;
use crate::machine::disks::Spaces;
use crate::machine::ownership::Ownership;
use crate::tuning::admission::EVICTION_INTERVAL;

impl Machines {
    /// See [`Node::await_turn`](crate::Node::await_turn).
    pub async fn await_turn(
        self: &Arc<Self>,
        name: &Name,
        mut permit: Permit,
        lane: Lane,
    ) -> Result<(Permit, QueueTicket), RouteError> {
        loop {
            let (access, is_stranger) = (permit.access, permit.standing() == Standing::Stranger);
            let lane = if is_stranger { Lane::STRANGERS } else { lane };
            let ticket = permit.gate.queue().join(lane, access.port, access.deadline);
            if !ticket.is_waiting() || Box::pin(permit.wait_for(&ticket)).await? {
                return Ok((permit, ticket));
            }
            drop(ticket);
            permit.suspension().check_retry(Code::Unavailable)?;
            let carry_over = permit.give_up();
            permit = carry_over(Box::pin(self.admit(name, access)).await?);
        }
    }
}

impl Permit {
    /// Says whether the turn of `ticket` has come before the gate was closed.
    async fn wait_for(&mut self, ticket: &QueueTicket) -> Result<bool, RouteError> {
        let gate = self.gate.clone();
        let (closing, began) = (gate.closing.notified(), gate.ownership.env.now());
        if !gate.activity.lock().is_open {
            return Ok(false);
        }
        self.hold_moves_up_for(Duration::ZERO);
        let turn = tokio::select! {
            biased;
            () = closing => return Ok(false),
            () = self.closed() => return Ok(false),
            turn = ticket.turn() => turn,
            never = self.make_room(ticket), if gate.spaces.volume.is_some() => match never {},
        };
        let waited = gate.ownership.env.now() - began;
        metrics::histogram!("roost_guest_queue_wait_seconds").record(waited);
        turn.map(|()| self.enter_again()).map_err(RouteError::Failed)
    }

    /// Writes to a stalled volume would fill a lane, and shut out the requests that need no
    /// bucket. The host cannot tell the two apart, so each newcomer then evicts the oldest.
    async fn make_room(&self, ticket: &QueueTicket) -> Infallible {
        loop {
            if self.is_volume_stalled() {
                ticket.evict_oldest();
            }
            self.gate.ownership.env.sleep(EVICTION_INTERVAL).await;
        }
    }

    /// Completes when a request that the guest has must make room for another.
    pub async fn evicted(&self, ticket: &QueueTicket) {
        loop {
            ticket.eviction().await;
            if self.is_volume_stalled() {
                return;
            }
        }
    }
}

impl RequestGate {
    fn queue(&self) -> &Arc<GuestQueue> {
        self.queue.get_or_init(|| {
            let (guest, ownership) = (self.guest.clone(), self.ownership.clone());
            let gauge = Gauge { guest, ownership, spaces: self.spaces.clone() };
            GuestQueue::new(self.ownership.env.clone(), Arc::new(gauge), self.first_cpu_time)
        })
    }
}

struct Gauge {
    guest: Arc<dyn Guest>,
    ownership: Arc<Ownership>,
    spaces: Spaces,
}

impl GuestGauge for Gauge {
    fn cpus(&self) -> Option<u32> {
        self.guest.cpus()
    }

    fn cpu_time(&self) -> Duration {
        self.guest.cpu_time().unwrap_or_default()
    }

    fn activity(&self) -> GuestActivity {
        // A guest whose answers are being held is idle, but has no use for more requests.
        let is_clear = self.ownership.is_clear(&self.ownership.claim(), &self.spaces.disk);
        match is_clear && self.guest.is_idle() {
            true if self.spaces.is_being_read() => GuestActivity::Reading,
            true => GuestActivity::Idle,
            false => GuestActivity::Busy,
        }
    }
}
