//! Projects: who may see what, how much they may have, and what they have used.
//!
//! A handle from [`Node::for_project`] sees only one project, in every call that is made through it.
//! Its commands carry the project to the machine's owner, which has the last word. Its volumes, images
//! and tokens are stored under [qualified names](Name::within), so it cannot name another's.
//! `journal/decisions/projects.md` gives the reasons.

mod census;
mod holdings;
mod in_use;
mod ledger;
mod lives;
mod meter;
mod packs;
mod quotas;
mod readings;
mod unknown_makers;
mod usage;

use futures::{StreamExt, TryStreamExt, stream};
use roost_fence::document::Change;
use roost_fence::project::{Project, ProjectLife, Quotas, Stage};
use roost_store::Class;
use roost_types::{Code, Error, Kind, LogName, Name, Result, Row};

pub(super) use self::packs::{by_commit, kept_packs, union};
pub(super) use self::quotas::Reserved;
pub(crate) use self::unknown_makers::project_of_key;
pub use self::usage::ProjectUsage;
use super::Node;
use crate::admission::{Credential, Standing};
use crate::project_checks::no_project;
use crate::tuning::api::PROJECT_READS_AT_ONCE;

/// What a host keeps about projects.
#[derive(Default)]
pub(crate) struct Projects {
    queues: quotas::Queues,
    meter: meter::Meter,
    sources: unknown_makers::KnownSources,
    readings: readings::Readings,
}

/// A project, as the API shows it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ProjectInfo {
    /// Its name.
    pub name: Name,
    /// Its limits.
    pub quotas: Quotas,
    /// Which project of its name it is.
    pub life: ProjectLife,
}

#[roost_types::boxed]
impl Node {
    /// The same handle, confined to `project` if that is given.
    pub fn for_project(self, project: Option<Name>) -> Self {
        Self { project, ..self }
    }

    /// The same handle, for a call that came with the project's token that has this `id`.
    pub fn for_token(self, id: Name) -> Self {
        Self { project: id.project(), token: Some(id), ..self }
    }

    /// The project that this handle is confined to. None for the operator's.
    pub fn project(&self) -> Option<&Name> {
        self.project.as_ref()
    }

    /// The id of the project's token that the call came with. None for the operator's.
    pub fn callers_token(&self) -> Option<&Name> {
        self.token.as_ref()
    }

    /// What the volume, image or token that the caller calls `name` is stored under. The operator reaches a
    /// project's by its qualified name.
    pub fn stored_name(&self, name: &Name) -> Result<Name> {
        match (&self.project, name.project()) {
            (None, _) => Ok(name.clone()),
            (Some(own), Some(other)) if *own != other => {
                Err(Code::NotFound.because(format!("project {own} has nothing named {name}")))
            }
            (own, _) => Ok(name.within(own.as_ref())),
        }
    }

    /// The reverse of [`Node::stored_name`].
    pub fn shown_name(&self, stored: &Name) -> Name {
        if self.project.is_some() { stored.unqualified() } else { stored.clone() }
    }

    /// What `credential` counts as in the limits on requests for `machine`, by this host's own record of it or
    /// else by the replica. A life that neither shows to be over is believed, until the owner checks it.
    pub fn standing_at(&self, machine: &Name, credential: Credential) -> Standing {
        let is_refused = || {
            let record = credential.life().and_then(|_| self.local().machines.record(machine));
            let checked = match record.as_ref().and_then(|it| it.machine()) {
                Some(own) => Some(credential.check(own.life(), own.profile.project.as_ref())),
                None => (self.host.gossip.get(&LogName::machine(machine)).as_ref())
                    .and_then(Row::machine)
                    .map(|it| credential.check(it.life_as_sandbox(), it.project.as_ref())),
            };
            matches!(checked, Some(Err(refusal)) if !refusal.code.is_retryable())
        };
        match credential {
            Credential::Operator => Standing::Holder,
            Credential::For(_) | Credential::Project(_) if !is_refused() => Standing::Holder,
            _ => Standing::Stranger,
        }
    }

    /// Up to `limit` rows of the caller's volumes or tokens, by name.
    pub(super) fn rows_in_space(&self, kind: Kind, after: Option<&Name>, limit: usize) -> Vec<Row> {
        let Some(project) = &self.project else { return self.host.gossip.list(kind, after, limit) };
        let after = after.map_or_else(|| project.space(), |it| it.within(Some(project)));
        let mut rows = self.host.gossip.list(kind, Some(&after), limit);
        rows.retain(|row| row.name().project() == self.project);
        rows
    }

    /// A project's quotas, as the bucket has them.
    pub async fn quotas(&self, name: &Name) -> Result<Quotas> {
        Ok(self.read_project(name).await?.quotas)
    }

    /// Up to `limit` projects by name, as the bucket has them.
    pub async fn projects(&self, after: Option<&Name>, limit: usize) -> Result<Vec<ProjectInfo>> {
        let mut names = self.in_time(self.local().fence.project_names()).await?;
        names.retain(|name| Some(name) > after);
        let read = |name: Name| async move {
            match self.read_project(&name).await {
                Err(error) if error.code == Code::NotFound => None,
                read => {
                    Some(read.map(|it| ProjectInfo { name, quotas: it.quotas, life: it.life() }))
                }
            }
        };
        let all = stream::iter(names).map(read).buffered(PROJECT_READS_AT_ONCE);
        all.filter_map(std::future::ready).take(limit).try_collect().await
    }

    /// Changes a project's quotas. A lower one takes nothing away, and only refuses more.
    pub async fn update_quotas(
        &self,
        name: &Name,
        change: impl Fn(Quotas) -> Quotas,
    ) -> Result<Quotas> {
        let update = |last: Option<Project>| {
            let last =
                last.filter(|it| it.stage != Stage::Deleted).ok_or_else(|| no_project(name))?;
            let mut next = Project { quotas: change(last.quotas), ..last };
            if !next.quotas.need_ledgers() {
                (next.machines, next.volumes) = Default::default();
            }
            Ok(next)
        };
        Ok(self.change_project(name, update).await?.quotas)
    }

    async fn read_project(&self, name: &Name) -> Result<Project> {
        let read = self.in_time(self.local().fence.read_project(name, Class::Waiting)).await?;
        read.map(|it| it.0).filter(|it| it.stage != Stage::Deleted).ok_or_else(|| no_project(name))
    }

    /// Replaces a project's record with what `change` makes of it. That may be given its own result.
    async fn change_project(
        &self,
        name: &Name,
        change: impl Fn(Option<Project>) -> Result<Project>,
    ) -> Result<Project> {
        let mut has_written = false;
        let apply = |last: Option<Project>| {
            let write_if_new = |next: Project| {
                if Some(&next) == last.as_ref() {
                    return Change::Keep(next);
                }
                has_written = true;
                Change::Write(next.clone(), next)
            };
            std::future::ready(change(last.clone()).map(write_if_new))
        };
        let outcome =
            self.in_time(self.host.fence.project(name, Class::Waiting).update(apply)).await;
        match outcome {
            Err(error) if has_written && error.code.is_retryable() => {
                Err(error.after_possible_effect())
            }
            outcome => outcome,
        }
    }

    pub(super) async fn in_time<T, E: Into<Error>>(
        &self,
        work: impl Future<Output = Result<T, E>>,
    ) -> Result<T> {
        let late = |_| Code::Unavailable.because("the bucket did not answer in time");
        self.env().timeout_at(self.deadline(), work).await.map_err(late)?.map_err(Into::into)
    }
}
