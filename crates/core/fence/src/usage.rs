//! What projects' machines have used. Each host adds to the record of its name, so use outlives hosts.
//!
//! The times are nowhere else, so each record has a copy, which is read if the record is damaged.

use std::collections::BTreeMap;

use roost_chunks::PackId;
use roost_store::{Class, Condition, ETag, StoreError};
use roost_types::{HostName, IncarnationId, Kind, Name};
use serde::{Deserialize, Serialize};

use crate::document::{self, Contents, Version};
use crate::{Fence, FenceError};

/// What the keys of usage records begin with.
pub const PREFIX: &str = "usage/";
/// What the keys of their copies begin with.
pub const COPIES: &str = "usage-copies/";
/// A host may be named `..`, which some stores would take for a step in a path.
const SUFFIX: &str = ".json";

/// What has been used on the hosts of one name.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct HostUsage {
    /// The ids of the latest additions, the newest last. One that is sent again is not added twice.
    pub additions: Vec<u64>,
    /// Each project's running totals.
    pub spent: BTreeMap<Name, Spent>,
    /// The incarnation that wrote it last.
    pub holder: Option<IncarnationId>,
    /// The machines that it owns, by project.
    pub held: BTreeMap<Name, Held>,
}

impl HostUsage {
    fn has_all_times_of(&self, other: &Self) -> bool {
        other.spent.iter().all(|(project, theirs)| {
            let ours = self.spent.get(project).copied().unwrap_or_default();
            ours.awake_ms >= theirs.awake_ms && ours.cpu_ms >= theirs.cpu_ms
        })
    }
}

/// The bytes of each commit's packs, by a hash of its log and its position.
pub type SharedPacks = BTreeMap<u64, u64>;

/// Amounts that only rise.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Spent {
    /// For how long machines have been awake, added up.
    pub awake_ms: u64,
    /// How much of processors' time their guests have had.
    pub cpu_ms: u64,
}

/// Amounts as of one moment.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Held {
    /// How many machines there are.
    pub machines: u64,
    /// The memory in their settings.
    pub memory_mib: u64,
    /// What is stored.
    pub stored_bytes: u64,
}

impl std::ops::AddAssign for Spent {
    fn add_assign(&mut self, more: Self) {
        self.awake_ms += more.awake_ms;
        self.cpu_ms += more.cpu_ms;
    }
}

impl std::ops::AddAssign for Held {
    fn add_assign(&mut self, more: Self) {
        self.machines += more.machines;
        self.memory_mib += more.memory_mib;
        self.stored_bytes += more.stored_bytes;
    }
}

/// An import puts all that an item reads into the item's own log. Its copies of what counted for no
/// project have tags that begin with these bits, which go with them into forks and later backups.
const UNCOUNTED_COPY: u64 = 0x1a_6e5c;
const FREE_TAG_BITS: u32 = 40;

/// Makes a random `tag` into that of such a copy.
pub fn uncounted_tag(tag: u64) -> u64 {
    (UNCOUNTED_COPY << FREE_TAG_BITS) | (tag % (1 << FREE_TAG_BITS))
}

pub(crate) fn is_uncounted_copy(pack: &PackId) -> bool {
    pack.side.is_some_and(|tag| tag >> FREE_TAG_BITS == UNCOUNTED_COPY)
}

/// Whether a machine that reads `pack` counts for it, which it does unless that is its image's.
pub fn counts_for_machine(pack: &PackId) -> bool {
    pack.log.kind != Kind::Image && !is_uncounted_copy(pack)
}

/// The host whose record, or whose copy, has this key under `prefix`.
pub fn host_of(prefix: &str, key: &str) -> Option<HostName> {
    key.strip_prefix(prefix)?.strip_suffix(SUFFIX)?.parse().ok()
}

fn key(prefix: &str, host: &HostName) -> String {
    format!("{prefix}{host}{SUFFIX}")
}

impl Contents for HostUsage {
    const WHAT: &'static str = "a usage record";
}

#[roost_types::boxed]
impl Fence {
    /// The record of `host` or its copy, whichever `prefix` says.
    pub async fn read_usage_under(
        &self,
        prefix: &str,
        host: &HostName,
        class: Class,
    ) -> Result<Option<(HostUsage, Version)>, FenceError> {
        self.document(key(prefix, host), class).read().await
    }

    /// The record of `host`, if it has one. A damaged one gives its copy's contents with its own version, so
    /// that the next write mends it.
    pub async fn read_usage(
        &self,
        host: &HostName,
        class: Class,
    ) -> Result<Option<(HostUsage, Version)>, FenceError> {
        let read = self.document(key(PREFIX, host), class).fetch().await?;
        match read {
            None => Ok(None),
            Some((Ok(record), etag)) => Ok(Some((record, etag))),
            Some((Err(damage), etag)) => match self.read_usage_under(COPIES, host, class).await {
                Ok(Some((copy, _))) => Ok(Some((copy, etag))),
                Err(error) if !error.is_damage() => Err(error),
                _ => Err(damage),
            },
        }
    }

    /// Replaces the record of `host` that was `read`, and its copy. After any error either may have landed.
    ///
    /// Both are sent at once, since an exiting host has little time.
    pub async fn write_usage(
        &self,
        host: &HostName,
        usage: &HostUsage,
        read: Option<Version>,
    ) -> Result<Version, StoreError> {
        let document = self.document(key(PREFIX, host), Class::Flush);
        let record = document.write(usage.clone(), read);
        let (record, copy) =
            futures::join!(record, self.write_usage_copy(host, usage, Condition::None));
        copy.and(record)
    }

    /// Brings the copy up to a `record` that was read, since hosts of an earlier release keep none.
    pub async fn copy_usage(&self, host: &HostName, record: &HostUsage) -> Result<(), FenceError> {
        let (key, class) = (key(COPIES, host), Class::Background);
        let condition = match self.document::<HostUsage>(key, class).fetch().await? {
            Some((Ok(copy), _)) if copy.has_all_times_of(record) => return Ok(()),
            Some((_, version)) => Condition::Matches(version.etag),
            None => Condition::Absent,
        };
        Ok(self.write_usage_copy(host, record, condition).await?)
    }

    async fn write_usage_copy(
        &self,
        host: &HostName,
        usage: &HostUsage,
        condition: Condition,
    ) -> Result<(), StoreError> {
        let body = vec![document::encode(usage).into()];
        self.bucket.put(&key(COPIES, host), body, condition, Class::Flush).await.map(drop)
    }

    /// Every host that has a record, with that record's version if the store tells it.
    pub async fn usage_versions(
        &self,
        class: Class,
    ) -> Result<BTreeMap<HostName, Option<ETag>>, FenceError> {
        let objects = self.bucket.list_all(PREFIX, class).await?.into_iter();
        Ok(objects.filter_map(|it| Some((host_of(PREFIX, &it.key)?, it.etag))).collect())
    }
}

#[cfg(test)]
mod tests {
    #[test]
    fn fixtures() {
        roost_fixtures::check_json::<super::HostUsage>("usage");
    }
}
