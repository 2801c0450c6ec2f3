//! Builds and the life of their project. A project is not deleted under a build, and the next project
//! of its name gets nothing of its builds. An image needs room in its project before it gets a name.

use futures::future::try_join_all;
use roost_node::ProjectLife;
use roost_types::{Code, Name, Result};

use super::Builds;
use crate::build::start_of_hidden;
use crate::records::BuildRecord;
use crate::workshop::{Stored, Workshop};

/// What a build's reservation is called in its project's ledger.
fn room_of(build: &BuildRecord) -> Name {
    format!("{}0", start_of_hidden(build.id)).parse().expect("it is a hidden image's name")
}

impl Workshop {
    /// Refuses what `build` has `made` if naming it would take its project past its quota of storage.
    pub(super) async fn reserve_room(
        &self,
        build: &BuildRecord,
        made: Stored,
    ) -> anyhow::Result<Stored> {
        if let (Some(node), Some(project)) = (&self.node, &build.order.scope.project) {
            let (names, image) = (build.order.names(), made.fork());
            self.retried(|| node.reserve_for_image(project, room_of(build), &names, &image))
                .await?;
        }
        Ok(made)
    }

    /// Ends that reservation.
    pub(super) async fn release_room(&self, build: &BuildRecord) {
        if let (Some(node), Some(project)) = (&self.node, &build.order.scope.project) {
            node.release_for_image(project, room_of(build)).await;
        }
    }
}

impl Builds {
    /// The life of the caller's project. This refuses a caller whose project or token has ended.
    pub(super) async fn project_life(&self) -> Result<Option<ProjectLife>> {
        let Some(caller) = &self.caller else { return Ok(None) };
        Box::pin(caller.project_life()).await
    }

    /// Once a build is under way, this either cancels a delete of its project that has not seen it, or fails.
    pub(super) async fn keep_project_of(&self, build: &BuildRecord) -> Result<()> {
        let (Some(caller), Some(project)) = (&self.caller, &build.order.scope.project) else {
            return Ok(());
        };
        let life = match build.project_life {
            None => {
                Box::pin(caller.clone().for_project(Some(project.clone())).project_life()).await?
            }
            recorded => recorded,
        };
        Box::pin(caller.keep_project(project, life.unwrap_or_default())).await
    }

    /// Refuses while this handle's project has a build under way.
    pub async fn refuse_if_in_use(&self) -> Result<()> {
        let Some(build) = self.under_way().await?.pop() else { return Ok(()) };
        let (project, image) = (self.scope.folder(), build.order.name());
        let why =
            format!("project {project} is not empty: delete image {image}, which is being made");
        Err(Code::ProjectInUse.because(why))
    }

    /// Removes all that leads from the name of this handle's project to what its builds have left. Their
    /// records say which life they are of, and expire with their logs and the uploads' bytes.
    pub async fn clear(&self) -> Result<()> {
        assert!(self.scope.project.is_some(), "the operator's scope is never cleared");
        let (records, space, folder) =
            (&self.shop.records, self.scope.space(), self.scope.folder());
        let remove =
            |start: String| async move { records.delete(&records.list(&start).await?).await };
        let starts =
            [format!("bids/{space}"), format!("latest/{space}"), format!("files/{folder}/")];
        try_join_all(starts.map(remove)).await?;
        self.drop_steps(self.keys_of_steps().await?, |_| true).await
    }
}
