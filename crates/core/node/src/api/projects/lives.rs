//! Making and deleting projects, so that a new one has nothing of an earlier one of its name.
//!
//! | A delete | and so |
//! | --- | --- |
//! | 1. marks the record | A create reads that after it has written its intent record, and takes the mark off. |
//! | 2. looks in the bucket for what the project has | It finds every create that missed the mark. |
//! | 3. closes the project, if the mark is still there | Nothing more is born in it. |
//! | 4. revokes its tokens, and writes its webhooks and secrets empty | A call reads such a record before it checks the project, so its write is refused however late it lands. |
//! | 5. frees the name | That is given out again once every host refuses the old tokens. |
//!
//! A mark holds nothing up, so a delete that dies before step 3 has had no effect.

use std::future::ready;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use roost_fence::image::{HIDDEN, is_hidden};
use roost_fence::project::{Project, ProjectLife, Quotas, Stage};
use roost_store::Class;
use roost_types::{Code, Error, Name, Result};

use super::{Node, no_project};
use crate::tuning::events::CLOCK_SKEW_MS;

#[roost_types::boxed]
impl Node {
    /// The life of the caller's project, as the bucket has it. None for the operator. This refuses a call
    /// whose project or token has ended since it began.
    pub async fn project_life(&self) -> Result<Option<ProjectLife>> {
        let Some(name) = self.project() else { return Ok(None) };
        Ok(Some(self.open_project(name).await?.life()))
    }

    /// Cancels any delete of a project that has yet to be decided, or fails if this `life` is over. Call
    /// it after writing something for which a later delete would be refused.
    pub async fn keep_project(&self, name: &Name, life: ProjectLife) -> Result<()> {
        self.in_time(self.host.project_checks.keep(&self.host.fence, name, Some(life))).await
    }

    /// Refuses a project that does not exist, is being deleted, or is not the one that the caller's token
    /// was made for.
    pub(in crate::api) async fn open_project(&self, name: &Name) -> Result<Project> {
        let project = self.read_project(name).await?;
        if project.stage != Stage::Open {
            return Err(no_project(name));
        }
        self.check_token_is_of(project.life()).await?;
        Ok(project)
    }

    /// Makes a project, in a fleet that has no builds.
    pub async fn create_project(
        &self,
        name: &Name,
        quotas: Quotas,
        idempotency_key: Option<&str>,
    ) -> Result<()> {
        self.create_project_with(name, quotas, idempotency_key, ready(Ok(()))).await
    }

    /// Makes a project. If the name has been used, `clear` first removes what builds have left under it.
    pub async fn create_project_with(
        &self,
        name: &Name,
        quotas: Quotas,
        idempotency_key: Option<&str>,
        clear: impl Future<Output = Result<()>>,
    ) -> Result<()> {
        name.validate_for_project()?;
        if is_hidden(name) {
            return Err(Code::NameTaken
                .because(format!("names that begin with {HIDDEN} are kept for builds")));
        }
        let request = self.request_id(idempotency_key, &("project", name, quotas));
        let found = self.in_time(self.host.fence.read_project(name, Class::Waiting)).await?;
        let mut freed_unix_ms = 0;
        if let Some((deleted, _)) = found.filter(|(it, _)| it.stage == Stage::Deleted) {
            freed_unix_ms = deleted.freed_unix_ms;
            self.check_revocations_are_known(name, freed_unix_ms).await?;
            self.in_time(clear).await?;
        }
        let create = |last: Option<Project>| match last {
            Some(last) if last.stage == Stage::Open && last.request == request => Ok(last),
            Some(last) if (last.stage, last.freed_unix_ms) != (Stage::Deleted, freed_unix_ms) => {
                Err(Code::NameTaken.because(format!("there is already a project {name}")))
            }
            _ => Ok(Project {
                request,
                revision: last.map_or(0, |it| it.revision),
                stage: Stage::Open,
                delete_mark: None,
                quotas,
                machines: [].into(),
                volumes: [].into(),
                freed_unix_ms,
                made_in: None,
            }),
        };
        let freed_unix_ms = self.change_project(name, create).await?.freed_unix_ms;
        // Until then, its events would be taken for those of the last project of this name.
        if let early_ms @ 1.. = freed_unix_ms.saturating_sub(self.unix_time_ms()) {
            let then = self.env().now() + Duration::from_millis(early_ms.min(2 * CLOCK_SKEW_MS));
            self.env().sleep_until(then.min(self.deadline())).await;
        }
        Ok(())
    }

    /// Deletes a project, in a fleet that has no builds.
    pub async fn delete_project(&self, name: &Name) -> Result<()> {
        self.delete_project_with(name, None, || ready(Ok(())), ready(Ok(()))).await
    }

    /// Deletes a project that has no machines, volumes or images, with its tokens, webhooks and secrets.
    /// `in_use` refuses while it has a build, and `clear` removes what its builds have left.
    /// If a life is `meant`, any other project of the name is spared.
    pub async fn delete_project_with<F: Future<Output = Result<()>>>(
        &self,
        name: &Name,
        meant: Option<ProjectLife>,
        in_use: impl Fn() -> F,
        clear: impl Future<Output = Result<()>>,
    ) -> Result<()> {
        let mut project = self.read_project(name).await?;
        let life = project.life();
        if meant.is_some_and(|meant| meant != life) {
            return Err(crate::api::replaced(format!("project {name}")));
        }
        let same = |last: Option<Project>| {
            last.filter(|it| it.life() == life).ok_or_else(|| no_project(name))
        };
        while project.stage == Stage::Open && project.life() == life {
            self.refuse_if_shown_in_use(name).await?;
            // Each write draws anew. A mark that came back would hide from other deletes that it had been off.
            let fresh = || Some(self.env().random());
            let mark = |it: Project| Project { delete_mark: it.delete_mark.or_else(fresh), ..it };
            let marked = self.change_project(name, |last| same(last).map(mark)).await?;
            // A build that ends after this is seen as its image.
            self.in_time(in_use()).await?;
            self.refuse_if_in_use(name).await?;
            let close = |last: Option<Project>| {
                let mut next = last.ok_or_else(|| no_project(name))?;
                if next.stage == Stage::Open && next.delete_mark == marked.delete_mark {
                    (next.machines, next.volumes) = Default::default();
                    next.stage = Stage::Closing;
                }
                Ok(next)
            };
            project = self.change_project(name, close).await?;
        }
        match self.empty_and_free(name, life, clear).await {
            // Another delete may have finished the work.
            Err(error) => match self.read_project(name).await.map(|it| it.life() == life) {
                Ok(false) | Err(Error { code: Code::NotFound, .. }) => Ok(()),
                _ => Err(error.after_possible_effect()),
            },
            done => done,
        }
    }

    /// Each step reads what it is to remove, and then checks that the project is still closing. Otherwise
    /// a slow delete could remove what belongs to the next project of the name.
    async fn empty_and_free(
        &self,
        name: &Name,
        life: ProjectLife,
        clear: impl Future<Output = Result<()>>,
    ) -> Result<()> {
        let (fence, check) = (&self.host.fence, || self.check_closing(name, life));
        let tokens = self.in_time(fence.tokens_of(name)).await?;
        check().await?;
        let revocations = stream::iter(tokens).map(|id| self.revoke_if_standing(id));
        revocations.buffer_unordered(super::PROJECT_READS_AT_ONCE).try_collect::<()>().await?;
        self.clone().for_project(Some(name.clone())).delete_webhooks(life).await?;
        self.in_time(fence.delete_secrets_of(name, self.deadline(), check)).await?;
        self.announce_secret_change(None).await;
        check().await?;
        self.in_time(clear).await?;
        let free = |last: Option<Project>| {
            let mut next = last.ok_or_else(|| no_project(name))?;
            if (next.stage, next.life()) == (Stage::Closing, life) {
                (next.stage, next.delete_mark) = (Stage::Deleted, None);
                // Its last events may have been dated by a clock that is ahead of this one.
                next.freed_unix_ms =
                    next.freed_unix_ms.max(self.unix_time_ms() + CLOCK_SKEW_MS) + 1;
            }
            Ok(next)
        };
        self.change_project(name, free).await.map(drop)
    }

    pub(in crate::api) async fn check_closing(&self, name: &Name, life: ProjectLife) -> Result<()> {
        let project = self.read_project(name).await?;
        let is_closing = (project.stage, project.life()) == (Stage::Closing, life);
        is_closing.then_some(()).ok_or_else(|| no_project(name))
    }
}
