//! The old host's part: capturing a guest whose machine has been taken, and putting it on the shelf.
//!
//! This runs apart from the machine's actor, which goes on to redirect its messages. The guest's ownership
//! is over, so it takes no request and nothing that it sends leaves the host.

use std::sync::Arc;

use bytes::Bytes;
use roost_chunks::Space;
use roost_driver::GuestError;
use roost_fence::record::{Record, Snapshot};
use roost_types::tuning::RETRY_INTERVAL;
use roost_types::{Name, PAGE_BYTES, Task};

use crate::calls::Superseded;
use crate::machine::Machines;
use crate::machine::disks::Spaces;
use crate::machine::gate::RequestGate;
use crate::machine::log_writer::LogWriter;
use crate::machine::ownership::LastCommit;
use crate::machine::stopped_guest::StoppedGuest;
use crate::machine::superseded::Shelved;
use crate::tuning::machine::{
    ASK_BUSY_TIMEOUT, FLUSH_PAUSE_TIMEOUT, MEMORY_STEP_PAGES, MOVE_UNSYNCED_AFTER,
    SUPERSEDED_AWAITED_FOR, SUPERSEDED_CAPTURE_FOR,
};

/// All that an owner has of a machine when it finds that taken.
pub(in crate::machine) struct TakenGuest {
    pub name: Name,
    pub remains: Remains,
    /// Whether the machine has to stay awake.
    pub must_run: bool,
    pub spaces: Spaces,
    /// The last commit that was known to have landed, and where a later one will show.
    pub record: Arc<Record>,
    pub later_record: LastCommit,
    pub log_writer: LogWriter,
    pub _volume_task: Option<Task>,
}

/// What there is besides the root disk.
pub(in crate::machine) enum Remains {
    Running(Arc<RequestGate>),
    /// A sleep that the bucket may lack.
    Captured(StoppedGuest),
    /// The guest has ended uncaptured.
    Nothing,
}

impl TakenGuest {
    /// Sets the guest aside, in the background.
    pub fn set_aside(self, machines: &Arc<Machines>) {
        let birth = self.record.birth().expect("an owner's record holds a machine");
        let to_offer = machines.shelf.expect(self.name.clone(), birth, self.record.epoch);
        let machines = machines.clone();
        machines.env.clone().spawn(async move {
            if let Some(shelved) = Box::pin(self.shelve(&machines)).await {
                drop(to_offer.send(shelved));
            }
        });
    }

    async fn shelve(mut self, machines: &Arc<Machines>) -> Option<Shelved> {
        let memory = match std::mem::replace(&mut self.remains, Remains::Nothing) {
            Remains::Running(gate) => {
                let memory = self.capture(machines, &gate).await;
                gate.kill_guest().await;
                memory.inspect_err(|why| machines.note_guest_lost(&self.name, why)).ok()
            }
            Remains::Captured(guest) => Some(guest),
            Remains::Nothing => None,
        };
        let (name, settling) = (self.name.clone(), self.shelve_when_settled(machines, memory));
        machines.env.timeout(SUPERSEDED_AWAITED_FOR, settling).await.unwrap_or_else(|_| {
            machines.note_guest_lost(&name, "its last commits were in doubt for too long");
            None
        })
    }

    async fn shelve_when_settled(
        self,
        machines: &Arc<Machines>,
        mut memory: Option<StoppedGuest>,
    ) -> Option<Shelved> {
        // A commit in doubt may have landed before the claim, which then keeps only what that one names.
        self.log_writer.until_settled().await;
        let record = self.later_record.lock().clone().unwrap_or(self.record);
        let machine = record.machine().expect("an owner's record holds a machine");
        // If the guest's last writes to the volume were refused, the new owner's could reach the same count.
        if let (Some(StoppedGuest { resume, .. }), Some(volume)) = (&memory, &self.spaces.volume)
            && volume.until_durable(resume.volume_writes).await.is_err()
        {
            machines.note_guest_lost(&self.name, "it wrote to its volume afterwards");
            memory = None;
        }

        let resume = memory.as_ref().map(|it| &it.resume);
        let mut spaces = self.spaces.own();
        if resume.is_none() {
            spaces[..2].iter_mut().for_each(|it| *it = it.emptied());
        }
        let has_new_memory = spaces[..2].iter().any(|it| it.unsaved_pages() > 0)
            || resume.is_some()
                && (resume, spaces[0].manifest())
                    != (machine.saved.resume.as_ref(), machine.saved.memory.clone());
        if !has_new_memory && !self.spaces.disk.is_dirty() {
            return None;
        }
        let base = match (memory, spaces.each_ref().map(Space::manifest)) {
            (Some(guest), manifests) => guest.snapshot(manifests),
            (None, [_, _, disk]) => Snapshot { disk, ..Snapshot::default() },
        };
        let guest = Superseded {
            birth: machine.birth,
            epoch: record.epoch,
            base,
            pages: spaces.each_ref().map(Space::pages),
            changed_pages: spaces.each_ref().map(Space::unsaved_pages),
            working_set: spaces[0].working_set(),
            service_counts: machine.profile.service_counts,
            went_back: machine.went_back,
            must_run: self.must_run,
            unknown: Default::default(),
        };
        Some(machines.shelve(self.name, guest, spaces.each_ref().map(Space::freeze)))
    }

    async fn capture(
        &mut self,
        machines: &Machines,
        gate: &RequestGate,
    ) -> Result<StoppedGuest, GuestError> {
        let (env, guest) = (&machines.env, &gate.guest);
        // Once the new owner writes to the volume, the memory is of no use, and nor are the files in it.
        let (began, syncing) = (env.now(), env.timeout(MOVE_UNSYNCED_AFTER, guest.flush_caches()));
        let synced_at = (syncing.await == Ok(Ok(()))).then_some(began);
        self.must_run |= env.timeout(ASK_BUSY_TIMEOUT, guest.is_busy()).await == Ok(true);

        let mut turn = Some(machines.shelf.capturing.lock().await);
        let began = env.now();
        let mut capturing = std::pin::pin!(self.pause_and_copy(machines, gate));
        let captured = loop {
            let copied = self.spaces.memory.writes();
            match env.timeout(FLUSH_PAUSE_TIMEOUT, &mut capturing).await {
                Ok(captured) => break captured,
                Err(_) if env.now() - began >= SUPERSEDED_CAPTURE_FOR => {
                    break Err(GuestError::unavailable("it has not paused, or no copy of it fits"));
                }
                // A guest that does not pause, or is waiting for room, must not hold the others up.
                Err(_) => drop(turn.take_if(|_| self.spaces.memory.writes() == copied)),
            }
        };
        let too_large = || GuestError::unavailable("its device state is too large");
        StoppedGuest::new(gate, &self.spaces, captured?, synced_at).ok_or_else(too_large)
    }

    async fn pause_and_copy(
        &self,
        machines: &Machines,
        gate: &RequestGate,
    ) -> Result<(Bytes, bool), GuestError> {
        let (guest, memory) = (&gate.guest, &self.spaces.memory);
        // Nothing uploads this disk any more, and a guest cannot pause while its write waits for that.
        self.spaces.disk.lift_budget();
        // What the guest has changed must fit beside it, or the kernel would kill some other guest.
        while let Some(pages) = room_for_copy(machines, memory)
            && !guest.copy_ahead_anyway(pages.saturating_sub(memory.unsaved_weight())).await?
        {
            machines.env.sleep(RETRY_INTERVAL).await;
        }
        let _pause = gate.pauses.lock().await;
        guest.hang_up();
        loop {
            match guest.capture_anyway().await {
                Err(error) if error.is_retryable() => machines.env.sleep(RETRY_INTERVAL).await,
                captured => return captured,
            }
        }
    }
}

/// How many pages of `memory` may be copied, unless all would fit. Half of what is available is left for other guests.
fn room_for_copy(machines: &Machines, memory: &Space) -> Option<usize> {
    let available = machines.host.parts.driver.memory()?.available_bytes;
    let pages = (available as usize / PAGE_BYTES / 2).max(MEMORY_STEP_PAGES);
    ((pages as u64) < memory.pages()).then_some(pages)
}
