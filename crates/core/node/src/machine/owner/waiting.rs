//! Pausing a guest that only waits on its connections, for a machine that has `sleep_while_waiting`.
//!
//! Its WebSockets and tunnels then keep it awake only while they carry something, and so do its own
//! connections and its use of the processor. Its idle pause holds those connections in place of ending
//! them, and whatever comes on one thaws it.
//!
//! They live only as long as the frozen process. So such a pause is saved with the mark that has the
//! machine keep running: if the process is lost, the guest is woken, and finds its connections reset.
//!
//! A guest could so keep itself awake for ever. Past its project's cap on that, it sleeps as any other does.

use std::future::pending;
use std::time::Duration;

use roost_driver::LastingConnections;
use roost_types::Instant;

use super::{Guest, Owner, machine_of};
use crate::admission::PausedGuest;
use crate::machine::gate::RequestGate;
use crate::tuning::machine::{MAX_TICK_INTERVAL, MIN_WORK_CPU_TIME, WORK_ONE_PART_IN};

/// How much a guest had done by some time.
#[derive(Clone, Copy)]
pub(super) struct Work {
    at: Instant,
    traffic: u64,
    cpu_time: Duration,
    syncs: [Option<Instant>; 2],
}

impl Work {
    fn has_grown_since(&self, earlier: &Self) -> bool {
        // A sync that the host has asked for must not pass for work, however short the time around it is.
        let least = if self.syncs == earlier.syncs { Duration::ZERO } else { MAX_TICK_INTERVAL };
        let idling = MIN_WORK_CPU_TIME.max(least.max(self.at - earlier.at) / WORK_ONE_PART_IN);
        self.traffic != earlier.traffic || self.cpu_time > earlier.cpu_time + idling
    }
}

/// A paused guest that had to be thawed for want of room.
pub(super) struct CrowdedOut {
    /// The least that it keeps while it is frozen.
    bytes: u64,
    traffic: u64,
}

impl CrowdedOut {
    pub fn of(guest: &Guest) -> Option<Box<Self>> {
        let Guest::Paused { paused, .. } = guest else { return None };
        let bytes = paused.lacked_bytes()?;
        Some(Box::new(Self { bytes, traffic: paused.guest.lasting_connections()?.traffic() }))
    }
}

impl Owner<'_> {
    /// The connections that an idle pause would hold, if it would hold any that there are.
    pub(super) fn connections_to_hold<'a>(
        &self,
        gate: &'a RequestGate,
    ) -> Option<&'a dyn LastingConnections> {
        let waits = machine_of(&self.accepted()).profile.sleep_while_waiting && self.may_pause();
        gate.guest.lasting_connections().filter(|_| waits && !self.is_past_awake_cap(gate))
    }

    /// Whether another pause would only be crowded out again. After any traffic it is tried anyway, since
    /// the connections may have ended.
    pub(super) fn lacks_room(
        &self,
        last: &CrowdedOut,
        connections: &dyn LastingConnections,
    ) -> bool {
        connections.traffic() == last.traffic
            && !self.context.machines.guest_memory.can_hold(last.bytes)
    }

    /// Restarts the idle timeout if the guest has done more than wait since the last tick. No request
    /// may ever come for a guest that works by itself, so a crash must not leave it asleep.
    pub(super) fn note_work(&mut self) {
        let Guest::Running(super::Run { gate, syncs, .. }) = &self.guest else { return };
        let work = self.connections_to_hold(gate).map(|connections| Work {
            at: self.env.now(),
            traffic: connections.traffic(),
            cpu_time: gate.guest.cpu_time().unwrap_or_default(),
            syncs: syncs.as_ref().map(|it| it.stamp()).unwrap_or_default(),
        });
        let run = self.run();
        let earlier = std::mem::replace(&mut run.work, work.map(Box::new));
        run.gate.let_connections_wait(work.is_some());
        if work.is_some_and(|work| earlier.is_none_or(|it| work.has_grown_since(&it))) {
            run.gate.note_own_work();
            self.mark();
        }
    }

    /// Completes when a `paused` guest has to run for its connections' sake.
    pub(super) async fn thaw_due(&self, paused: &PausedGuest) {
        let is_holding = matches!(self.guest, Guest::Paused { holding: Some(_), .. });
        let connections = paused.guest.lasting_connections().filter(|_| is_holding);
        let Some((connections, not_before)) = connections.zip(self.wake_at) else {
            return pending().await;
        };
        self.env.sleep_until(not_before).await;
        tokio::select! {
            biased;
            () = connections.stirred() => {}
            () = paused.crowded_out() => {}
        }
    }
}
