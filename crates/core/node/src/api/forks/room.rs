//! Reserving a fork's room in its project, before anything is asked of its parent.
//!
//! To share a parent saves it, and may take it from a host that is only stopped. A refusal promises no
//! effect, so the quotas have their say first.

use roost_types::{Kind, LogName, Name, Result, Settings};

use super::{Extras, Naming, Node, Target};
use crate::api::create::Made;

/// What each fork takes up.
pub(super) struct Cost {
    pub settings: Settings,
    pub project: Option<Name>,
    pub memory_mib: u32,
}

impl Cost {
    /// A guest is resumed with the memory that it was saved with, whatever its settings say by then.
    pub fn new(settings: Settings, project: Option<Name>, resumed_mib: u32) -> Self {
        Self { memory_mib: settings.memory_mib.max(resumed_mib), settings, project }
    }
}

#[roost_types::boxed]
impl Node {
    /// Makes one fork, unless its project has no room for it or for its copy of a volume.
    pub(in crate::api) async fn reserve_and_fork(
        &self,
        naming: &Naming,
        parent: Target<'_>,
        checkpoint: Option<String>,
        extras: &Extras,
    ) -> Result<Made> {
        let row = self.host.gossip.get(&LogName::machine(parent.name));
        let is_operators =
            row.is_some_and(|row| row.machine().is_some_and(|it| it.project.is_none()));
        if self.reserved.is_some() || is_operators && self.project.is_none() {
            return self.share_and_place(naming, parent, checkpoint, extras).await;
        }
        let Cost { settings, project, memory_mib } =
            self.cost_of_fork(parent, checkpoint.as_deref(), extras).await?;
        let (project, call) = (project.as_ref(), naming.call);
        let copy = Vec::from_iter(extras.volume.as_ref().map(|it| it.within(project)));
        let copy_mib = match settings.volume.filter(|_| project.is_some() && !copy.is_empty()) {
            Some(original) => self.size_of_volume(&original).await?,
            None => 0,
        };
        let forking = |life| {
            let node = self.having_reserved(project, life, (memory_mib, copy_mib));
            let fork =
                Box::pin(
                    async move { node.share_and_place(naming, parent, checkpoint, extras).await },
                );
            let want = (Kind::Volume, &copy[..], copy_mib);
            Box::pin(self.within_quotas(project, want, call, |_| fork, |_| true))
        };
        let want = (Kind::Machine, std::slice::from_ref(naming.name()), memory_mib);
        self.within_quotas(project, want, call, forking, |_| true).await
    }

    /// What a fork of `parent` would take up. This takes nothing over.
    pub(super) async fn cost_of_fork(
        &self,
        parent: Target<'_>,
        checkpoint: Option<&str>,
        extras: &Extras,
    ) -> Result<Cost> {
        let found = self.machine(Target { if_epoch: None, ..parent }).await?;
        let boots = found.settings.volume.is_some() && extras.volume.is_none();
        let resumed_mib = if boots { 0 } else { self.resumed_mib(parent.name, checkpoint).await? };
        Ok(Cost::new(found.settings, found.project, resumed_mib))
    }

    /// The memory that a fork of `parent` resumes with, or 0 if that is plainly within its settings.
    async fn resumed_mib(&self, parent: &Name, checkpoint: Option<&str>) -> Result<u32> {
        let log = LogName::machine(parent);
        let kept_mib =
            self.host.gossip.get(&log).and_then(|it| Some(it.machine()?.kept_memory_mib));
        if kept_mib.unwrap_or(0) == 0 {
            return Ok(0);
        }
        let record = self.host.replica.read(&log, self.deadline()).await?;
        let Some(machine) = record.machine() else { return Ok(0) };
        let Some(id) = checkpoint else {
            return Ok(machine.larger_guest_mib.max(machine.saved.memory_mib()));
        };
        let kept = machine.checkpoints.iter().find(|it| it.id == id);
        Ok(kept.map_or(0, |it| it.snapshot.memory_mib()))
    }

    async fn size_of_volume(&self, name: &Name) -> Result<u32> {
        let record = self.host.replica.read(&LogName::volume(name), self.deadline()).await?;
        Ok(record.volume().map_or(0, |it| it.size_mib))
    }
}
