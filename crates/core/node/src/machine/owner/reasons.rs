//! Why a machine must run though nobody is calling it.
//!
//! [`Owner::reason_to_run`] alone decides that. An idle sleep, a move, an exit, a guest's crash and the
//! mark for a host's crash all go by it, so a reason that one of them keeps is kept by all.

use std::time::Duration;

use roost_types::Instant;

use super::{Guest, Owner, machine_of};
use crate::machine::gate::RequestGate;

/// Those that keep a guest from an idle sleep come first.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Reason {
    /// It has no idle timeout, or its timeout has yet to come.
    NeverIdle,
    /// Its schedule has woken it.
    Alarm { until: Instant },
    /// A command or a lock keeps it awake, and its project's cap allows that.
    Job,
    /// It has connections to hold, and its host has no room to keep it paused.
    NoRoomToWait,
    /// It sleeps while it waits. It may be paused, but must be woken if that process is lost.
    Connections,
    /// It was too hung to sync, so its disks may lack some of its files.
    Unsynced,
    /// It had one of the others when its guest stopped.
    CarryingOn,
}

/// What a caller has found out from the guest, which takes time.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Found {
    Nothing,
    Busy,
    Hung,
}

impl Found {
    pub async fn by_asking(gate: &RequestGate) -> Self {
        if gate.guest.is_busy().await { Self::Busy } else { Self::Nothing }
    }
}

impl Reason {
    pub fn prevents_idle_sleep(&self) -> bool {
        match self {
            Self::NeverIdle | Self::Alarm { .. } | Self::Job | Self::NoRoomToWait => true,
            Self::Connections | Self::Unsynced | Self::CarryingOn => false,
        }
    }
}

impl Owner<'_> {
    /// The first reason that holds just now.
    pub(super) fn reason_to_run(&self, found: Found) -> Option<Reason> {
        let Guest::Running(run) = &self.guest else {
            return self.wake_at.map(|_| Reason::CarryingOn);
        };
        let Some(idle_timeout) = self.idle_timeout() else { return Some(Reason::NeverIdle) };
        let alarm = self.alarms.awake_until(idle_timeout).filter(|until| self.env.now() < *until);
        if let Some(until) = alarm {
            Some(Reason::Alarm { until })
        } else if found == Found::Busy && self.may_have_job(&run.gate) {
            Some(Reason::Job)
        } else if let Some(connections) = self.connections_to_hold(&run.gate) {
            let lacks_room =
                run.crowded_out.as_ref().is_some_and(|it| self.lacks_room(it, connections));
            Some(if lacks_room { Reason::NoRoomToWait } else { Reason::Connections })
        } else {
            (found == Found::Hung).then_some(Reason::Unsynced)
        }
    }

    /// Whether a guest runs, which its settings or its timeout keep awake.
    pub(super) fn is_never_idle(&self) -> bool {
        self.reason_to_run(Found::Nothing) == Some(Reason::NeverIdle)
    }

    /// How long a running guest may be idle just now, unless that is for ever.
    pub(super) fn idle_timeout(&self) -> Option<Duration> {
        self.timer.idle_timeout(self.usual_idle_timeout(), self.env.now())
    }

    /// The same, by its settings alone. A sleep that began now would be written after every accepted change.
    pub(super) fn usual_idle_timeout(&self) -> Option<Duration> {
        machine_of(&self.accepted()).settings.idle_timeout()
    }

    /// For how long after its last request the guest may keep itself awake, if that is limited.
    pub(super) fn awake_cap(&self) -> Option<Duration> {
        let (machines, project) = (&self.context.machines, self.ownership.profile.project.as_ref());
        machines.awake_caps.get(&self.env, &machines.fence, project?)
    }

    pub(super) fn is_past_awake_cap(&self, gate: &RequestGate) -> bool {
        self.awake_cap().is_some_and(|cap| gate.is_unwanted_for(cap))
    }

    /// A client's quiet connection keeps its guest within the cap only for the sake of that connection.
    fn may_have_job(&self, gate: &RequestGate) -> bool {
        !self.is_past_awake_cap(gate)
            && self.awake_cap().is_none_or(|cap| gate.check_idle(cap).is_err())
    }
}
