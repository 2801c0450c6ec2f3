//! What projects' machines have used. Each host adds to the record of its name, so use outlives hosts.

use std::collections::BTreeMap;

use roost_chunks::PackId;
use roost_store::{Class, ETag, StoreError};
use roost_types::{Epoch, HostName, IncarnationId, Kind, Name};
use serde::{Deserialize, Serialize};

use crate::{Fence, FenceError};

/// What the keys of usage records begin with.
pub const PREFIX: &str = "usage/";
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
    /// The machines that hosts of this name have, or had last.
    #[serde(default)]
    pub machines: BTreeMap<Name, ListedMachine>,
    /// What they may share with other machines. Forks of one moment have the same item here.
    #[serde(default)]
    pub shared: Vec<SharedPacks>,
    /// The part of `held` that is not in `machines`. None if that is all of it.
    #[serde(default)]
    pub unlisted: Option<BTreeMap<Name, Held>>,
}

/// The bytes of each commit's packs, by a hash of its log and its position.
pub type SharedPacks = BTreeMap<u64, u64>;

/// What one machine stores.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ListedMachine {
    /// Whose it is.
    pub project: Name,
    /// The owner that measured it.
    pub holder: IncarnationId,
    /// Its epoch then. Of several entries for one name, that of the highest counts.
    pub epoch: Epoch,
    /// What no other machine keeps.
    pub own_bytes: u64,
    /// Its index in [`HostUsage::shared`].
    pub shared: usize,
    /// Since when it has been seen to have another owner.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub moved_unix_ms: Option<u64>,
}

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

/// The host whose record has this key.
pub fn host_of(key: &str) -> Option<HostName> {
    key.strip_prefix(PREFIX)?.strip_suffix(SUFFIX)?.parse().ok()
}

impl Fence {
    /// The record of `host`, if it has one.
    pub async fn read_usage(
        &self,
        host: &HostName,
        class: Class,
    ) -> Result<Option<(HostUsage, ETag)>, FenceError> {
        self.read_document(format!("{PREFIX}{host}{SUFFIX}"), "a usage record", class).await
    }

    /// Replaces the record of `host` that was `read`. After any error it may have landed.
    pub async fn write_usage(
        &self,
        host: &HostName,
        usage: &HostUsage,
        read: Option<ETag>,
    ) -> Result<ETag, StoreError> {
        self.write_document(format!("{PREFIX}{host}{SUFFIX}"), usage, read, Class::Flush).await
    }

    /// Every host that has a record, with that record's version if the store tells it.
    pub async fn usage_versions(&self) -> Result<Vec<(HostName, Option<ETag>)>, FenceError> {
        let objects = self.bucket.list_all(PREFIX, Class::Waiting).await?;
        Ok(objects.into_iter().filter_map(|it| Some((host_of(&it.key)?, it.etag))).collect())
    }
}

#[cfg(test)]
mod tests {
    #[test]
    fn fixtures() {
        roost_fixtures::check_json::<super::HostUsage>("usage");
    }
}
