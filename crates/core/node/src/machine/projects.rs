//! Whose this host's machines are. Nothing here disturbs an actor.

use std::sync::Arc;

use roost_driver::Guest;
use roost_types::{Code, Name, ProjectId, Settings};

use super::ownership::ClaimWatch;
use super::table::Machines;
use crate::calls::RouteError;

/// The running guest of a project's machine.
pub struct RunningGuest {
    pub name: Name,
    pub project: Name,
    pub guest: Arc<dyn Guest>,
    pub claim: ClaimWatch,
}

impl Machines {
    /// Each running machine that belongs to a project, with that project and its guest.
    pub fn running_for_projects(&self) -> Vec<RunningGuest> {
        let describe = |name: Name| {
            let status = self.status(&name)?;
            let project = status.record?.machine()?.profile.project.clone()?;
            let gate = status.gate?;
            Some(RunningGuest {
                name,
                project,
                guest: gate.guest.clone(),
                claim: gate.watch_claim(),
            })
        };
        self.unsaved().into_iter().filter_map(describe).collect()
    }

    /// Refuses a caller of this `project`, if this host has a machine `name` that is not its.
    ///
    /// The actor would refuse its message too, when its turn came. But until then that would take up room
    /// which the machine's own clients need, and could cut short what the actor is waiting for.
    pub(super) fn refuse_other_projects(
        &self,
        name: &Name,
        project: Option<ProjectId>,
        is_open_to_all: impl FnOnce(&Settings) -> bool,
    ) -> Result<(), RouteError> {
        let Some(project) = project else { return Ok(()) };
        let Some(record) = self.record(name) else { return Ok(()) };
        let Some(machine) = record.machine().filter(|it| !is_open_to_all(&it.settings)) else {
            return Ok(());
        };
        let Err(refusal) = project.check(machine.profile.project.as_ref()) else { return Ok(()) };
        // The name may have passed to the caller if a tombstone is on its way, or if the machine is yet
        // to be claimed again under this lease.
        let lease = self.live_lease()?;
        if self.is_stopping(name) || machine.owner.as_ref() != Some(lease.incarnation()) {
            let why = format!("it is not yet known whose machine {name} is");
            return Err(RouteError::Later(Code::Unavailable.because(why)));
        }
        Err(RouteError::Failed(refusal))
    }
}
