//! A project's record. It is never removed, since a delete has no condition, and could land late.

use std::collections::{BTreeMap, BTreeSet};

use roost_chunks::PackId;
use roost_store::{Class, Listed};
use roost_types::{Kind, Name};
use serde::{Deserialize, Serialize};

use crate::document::{Change, Contents, Document, Version};
use crate::record::RequestId;
use crate::tuning::CLAIM_ATTEMPTS;
use crate::{Fence, FenceError};

/// What the keys of projects' records begin with.
pub const PREFIX: &str = "projects/";

/// A project.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Project {
    /// The request that made it.
    pub request: RequestId,
    /// Counts the writes, so that no version comes twice and a late write is always refused.
    pub revision: u64,
    /// Whether it still exists.
    pub stage: Stage,
    /// A random number, from when a delete began to look whether it is empty. Whoever makes something in
    /// it takes this off, and the delete then has to look again.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub delete_mark: Option<u64>,
    /// Its limits.
    pub quotas: Quotas,
    /// The memory of its machines. This is kept only while it has a quota.
    pub machines: Ledger,
    /// The same for the sizes of its volumes.
    pub volumes: Ledger,
    /// When a project of this name was last deleted, or else 0.
    #[serde(default)]
    pub freed_unix_ms: u64,
    /// If it was imported, the identity of the fleet that it was made in.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub made_in: Option<String>,
}

impl Project {
    /// Which of the projects that have had its name it is, or else the next will be.
    pub fn life(&self) -> ProjectLife {
        ProjectLife(self.freed_unix_ms)
    }
}

/// Tells apart the projects that have had one name. It rises, and the first has the default.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ProjectLife(pub u64);

/// How far a project's deletion has got.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Stage {
    /// It has not begun.
    Open,
    /// The project gets nothing new, and its tokens are being revoked.
    Closing,
    /// Its name is free.
    Deleted,
}

/// A project's limits. None is no limit.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Quotas {
    /// How many machines it may have.
    pub machines: Option<u64>,
    /// How much memory they may have together.
    pub memory_mib: Option<u64>,
    /// How much it may store.
    pub stored_mib: Option<u64>,
    /// For how long after its last request a guest may keep itself awake.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub keep_awake_s: Option<u64>,
}

impl Quotas {
    /// Whether any of them needs the project's things to be counted.
    pub fn need_ledgers(&self) -> bool {
        self.machines.or(self.memory_mib).or(self.stored_mib).is_some()
    }
}

/// Whatever may count against a quota. It errs on the high side, since a delete does not write here.
pub type Ledger = BTreeMap<Name, Account>;

/// What one name counts for: the largest of these sizes.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Account {
    /// No less than the size of what has the name, apart from the calls that are under way.
    pub mib: u32,
    /// Those calls.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub reservations: Vec<Reservation>,
}

/// Room that is kept for a call.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reservation {
    /// Tells it from other calls. Its lower half is the [`crate::record::Birth::call`] of what it makes.
    pub call: u64,
    /// The size that it asks for.
    pub mib: u32,
    /// When it counts as ended, if its host has not said so by then.
    pub until_unix_ms: u64,
}

impl Contents for Project {
    const WHAT: &'static str = "a project's record";

    fn revision(&mut self) -> Option<&mut u64> {
        Some(&mut self.revision)
    }
}

#[roost_types::boxed]
impl Fence {
    /// The record of the project `name`.
    pub fn project(&self, name: &Name, class: Class) -> Document<'_, Project> {
        self.document(format!("{PREFIX}{name}"), class)
    }

    /// Its contents, if there has ever been such a project.
    pub async fn read_project(
        &self,
        name: &Name,
        class: Class,
    ) -> Result<Option<(Project, Version)>, FenceError> {
        self.project(name, class).read().await
    }

    /// Reads the record of the project `name`, and takes off the mark of any delete.
    pub async fn keep_project(&self, name: &Name) -> Result<Option<Project>, FenceError> {
        let unmark = |last: Option<Project>| async move {
            Ok(match last {
                Some(it) if it.stage == Stage::Open && it.delete_mark.is_some() => {
                    let kept = Project { delete_mark: None, ..it };
                    Change::Write(kept.clone(), Some(kept))
                }
                last => Change::Keep(last),
            })
        };
        self.project(name, Class::Waiting).with_attempts(CLAIM_ATTEMPTS).update(unmark).await
    }

    /// The names that projects have had, in order.
    pub async fn project_names(&self) -> Result<Vec<Name>, FenceError> {
        let objects = self.bucket.list_all(PREFIX, Class::Waiting).await?;
        Ok(objects.iter().filter_map(|it| it.key.strip_prefix(PREFIX)?.parse().ok()).collect())
    }

    pub(crate) async fn objects_of(
        &self,
        project: &Name,
        kind: Kind,
    ) -> Result<Vec<Listed>, FenceError> {
        let prefix = format!("{}s/{}", kind.as_str(), project.space());
        Ok(self.bucket.list_all(&prefix, Class::Waiting).await?)
    }

    /// What all the logs of one `kind` that `project` has ever had take up in the bucket.
    pub async fn bytes_of(&self, project: &Name, kind: Kind) -> Result<u64, FenceError> {
        Ok(self.objects_of(project, kind).await?.iter().map(|object| object.size).sum())
    }

    /// The tokens of `project` that may stand. A token's birth is its log's first entry, and nothing but
    /// a tombstone follows that.
    pub async fn tokens_of(&self, project: &Name) -> Result<BTreeSet<Name>, FenceError> {
        let mut standing = BTreeSet::new();
        for object in self.objects_of(project, Kind::Token).await? {
            match PackId::parse(&object.key).filter(|it| it.side.is_none()) {
                Some(entry) if entry.position == Default::default() => {
                    standing.insert(entry.log.name)
                }
                Some(entry) => standing.remove(&entry.log.name),
                None => continue,
            };
        }
        Ok(standing)
    }
}

#[cfg(test)]
mod tests {
    #[test]
    fn fixtures() {
        roost_fixtures::check_json::<super::Project>("project");
    }
}
