//! Finding out whether a project still has a machine, a volume or an image.
//!
//! The replica may lack any of them, but each has an intent record in the index from before its birth.

use futures::{StreamExt, TryStreamExt, stream};
use roost_fence::FenceError;
use roost_fence::index::{BirthOutcome, Intent, Shard};
use roost_gossip::Query;
use roost_store::Class;
use roost_types::tuning::REQUEST_DEADLINE;
use roost_types::{Code, Error, Kind, LogName, Name, Result, Row, Value};

use super::Node;
use crate::tuning::api::PROJECT_READS_AT_ONCE;

fn in_use(project: &Name, left: &LogName) -> Error {
    Code::ProjectInUse
        .because(format!("project {project} is not empty: delete {left}, and any others, first"))
}

fn is_of(project: &Name, row: &Row) -> bool {
    match &row.value {
        Value::Machine(machine) => machine.project.as_ref() == Some(project),
        Value::Volume { .. } => row.name().project().as_ref() == Some(project),
        _ => false,
    }
}

#[roost_types::boxed]
impl Node {
    /// Refuses if something that the replica shows in `project` is still there.
    pub(super) async fn refuse_if_shown_in_use(&self, project: &Name) -> Result<()> {
        let own = self.clone().for_project(Some(project.clone()));
        let query = Query { project: own.project.clone(), ..Query::default() };
        let machine = self.off_thread(|node| node.host.gossip.search(query, None).next()).await?;
        match machine.or_else(|| own.rows_in_space(Kind::Volume, None, 1).pop()) {
            Some(row) => self.refuse_if_it_has(project, &row.key).await,
            None => Ok(()),
        }
    }

    /// Refuses if the bucket has anything of `project`. Otherwise no birth that has its intent record by
    /// now can give it anything.
    pub(super) async fn refuse_if_in_use(&self, project: &Name) -> Result<()> {
        let mut parts = self.host.fence.list_index(Shard::all().collect(), Class::Waiting);
        while let Some(part) = self.in_time(parts.try_next()).await? {
            // The index of millions of machines takes longer to list than a call has.
            if part.shards.len() < Shard::COUNT {
                self.put_off_deadline(REQUEST_DEADLINE);
            }
            let (node, name, mut intents) = (self.clone(), project.clone(), part.intents);
            let sift = move || {
                intents.retain(|intent| node.may_be_of(&name, intent));
                intents
            };
            let check = |intent: Intent| async move {
                match self.in_time(self.may_have_landed(&intent)).await {
                    Ok(false) => Ok(()),
                    Err(error) if error.code != Code::Damaged => Err(error),
                    _ => self.refuse_if_it_has(project, &intent.log).await,
                }
            };
            let checks = stream::iter(self.env().offload(sift).await).map(check);
            checks.buffer_unordered(PROJECT_READS_AT_ONCE).try_collect::<()>().await?;
        }
        let image = self.an_image_of(project).await?;
        image.map_or(Ok(()), |it| Err(in_use(project, &LogName::image(&it.name))))
    }

    fn may_be_of(&self, project: &Name, Intent { log, position }: &Intent) -> bool {
        match log.kind {
            Kind::Machine => (self.host.gossip.get(log))
                .is_none_or(|row| row.stamp < *position || is_of(project, &row)),
            Kind::Volume => log.name.project().as_ref() == Some(project),
            Kind::Image | Kind::Token => false,
        }
    }

    /// Leaves no birth pending at `intent`, and says whether one may be alive there. A pending birth does
    /// not say whose it is, but a creator that is still at work only moves on to the next position.
    async fn may_have_landed(&self, intent: &Intent) -> Result<bool, FenceError> {
        let (fence, class) = (&self.host.fence, Class::Waiting);
        match fence.birth_outcome(intent, class).await? {
            BirthOutcome::Over(_) => return Ok(false),
            BirthOutcome::Pending => fence.abort_birth(intent, class).await?,
            BirthOutcome::Alive(_) => {}
        }
        if intent.log.kind == Kind::Volume {
            self.host.replica.settled_tail(&fence.log(intent.log.clone())).await?;
        }
        Ok(true)
    }

    async fn refuse_if_it_has(&self, project: &Name, log: &LogName) -> Result<()> {
        let row = match self.host.replica.read(log, self.deadline()).await {
            Ok(record) => Some(record.row(log)),
            // The read has brought the replica up to a delete. A row that is left has lost its log.
            Err(Error { code: Code::NotFound | Code::Damaged, .. }) => self.host.gossip.get(log),
            Err(error) => return Err(error),
        };
        if row.is_some_and(|row| is_of(project, &row)) { Err(in_use(project, log)) } else { Ok(()) }
    }
}
