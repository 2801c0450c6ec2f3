//! The fleet record: the one object that says whose prefix this is, and in which format.
//!
//! Whoever comes first creates it, and everyone checks it before writing anything else.

mod member;
mod stopped;

use roost_store::{Class, Condition, ETag, Part, StoreError};
use roost_types::codec::DecodeError;
use roost_types::{FleetFormat, Formats, HostName, Kind};
use serde::{Deserialize, Serialize};

pub use self::member::{FleetMember, Raise};
use crate::tuning::CLAIM_ATTEMPTS;
use crate::{Fence, FenceError, json};

/// Where the fleet record is, under the fleet's prefix.
pub const KEY: &str = "fleet.json";
const VERSION: u8 = 1;
const LEASES_READ_AT_ONCE: usize = 16;

/// The fleet record as stored. It is JSON, so that an operator and every later release can read it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FleetRecord {
    version: u8,
    /// The fleet's identity: random, and never changed.
    pub id: String,
    /// The format that hosts write.
    pub format: FleetFormat,
    /// Set while a host checks whether every other can read the next format.
    raising: bool,
    /// Differs in every write, so that no ETag ever comes back.
    revision: u64,
    /// Fingerprints of the cluster keys of the host that started last: the key that it sends with,
    /// and then the others that it accepts. There are none until a first host has started.
    pub keys: Vec<String>,
    /// The processors that guests under KVM boot on, as `--cpu-model` takes them. A host uses the first
    /// that it can run. A fleet that was founded before format 7 has no such list, unless it has asked for one.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub cpu_models: Option<Vec<String>>,
}

/// Why a process may not use a prefix. Each message says what to do.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages are the documentation")]
pub enum FleetError {
    #[error("{0:?} holds no fleet, and has a stray space or a comment in it. Check --bucket")]
    StrayText(String),
    #[error(transparent)]
    Fence(#[from] FenceError),
    #[error("there is no {KEY} here, so no fleet has used this prefix. Check --bucket")]
    Absent,
    #[error(
        "this prefix holds a fleet's data but no {KEY}. Either it is from before Roost 0.2.0, and \
         cannot be read, or {KEY} has been deleted. Use an empty prefix, or put {KEY} back as \
         docs/internals/formats.md describes. If another fleet's prefix lies in one of the folders \
         that this one would use, only an empty prefix will do"
    )]
    Unmarked,
    #[error(
        "this prefix lies inside another fleet's, in its folder {0}/. Check --bucket, and use a \
         prefix of its own"
    )]
    Nested(String),
    #[error(
        "{KEY} has been deleted, or replaced by another fleet's or by an old copy, since this host \
         started. Find out why before you start the host again"
    )]
    Replaced,
    #[error(
        "this prefix belongs to a fleet with another cluster key. Check --bucket and \
         ROOST_CLUSTER_KEY. If the fleet's key is lost or must be replaced at once, stop every host \
         and run `roost fleet set-key` with the new one"
    )]
    OtherKey,
    #[error(
        "this host and the one that started last would not accept each other's cluster key, so a \
         pass of the rotation has been skipped. Every host must have a key in \
         ROOST_CLUSTER_KEY_ALSO before any has it in ROOST_CLUSTER_KEY: see SECURITY.md. If every \
         host has stopped, `roost fleet set-key` changes the key in one step"
    )]
    SkippedPass,
    #[error(
        "the fleet writes format {fleet}, and this process reads only up to format {max}. A format \
         never goes back: run a newer release of Roost, with no --max-format below {fleet}"
    )]
    FormatTooNew { fleet: FleetFormat, max: FleetFormat },
    #[error(
        "the fleet writes format {format}, and host {host}, of an earlier release, is still running. \
         This build runs only beside hosts of format {oldest} or later. Stop every old host and try \
         again: the format is then raised, and the fleet keeps all of its data",
        oldest = FleetFormat::OLDEST
    )]
    OldHostRunning { host: HostName, format: FleetFormat },
    #[error(
        "host {0} is still running. Stop every host first, or rotate the key as SECURITY.md says"
    )]
    HostRunning(HostName),
}

impl FleetError {
    /// Whether the bucket merely failed to answer, or someone else wrote first.
    pub fn is_transient(&self) -> bool {
        matches!(self, Self::Fence(FenceError::Store(_)))
    }
}

impl From<StoreError> for FleetError {
    fn from(error: StoreError) -> Self {
        Self::Fence(error.into())
    }
}

impl FleetRecord {
    /// Whether a process with these `formats` can read the fleet's data.
    pub fn check_format(&self, formats: &Formats) -> Result<(), FleetError> {
        let (fleet, max) = (self.format, formats.max());
        if fleet > max { Err(FleetError::FormatTooNew { fleet, max }) } else { Ok(()) }
    }

    /// Whether a host with these `keys` and the host that started last can hear each other.
    fn check_keys(&self, keys: &[String]) -> Result<(), FleetError> {
        let (Some(ours), Some(theirs)) = (keys.first(), self.keys.first()) else { return Ok(()) };
        if self.keys.contains(ours) && keys.contains(theirs) {
            Ok(())
        } else if keys.iter().any(|key| self.keys.contains(key)) {
            Err(FleetError::SkippedPass)
        } else {
            Err(FleetError::OtherKey)
        }
    }
}

#[roost_types::boxed]
impl Fence {
    /// Refuses a bucket's `url` under which a slip would found a second fleet beside the one that was
    /// meant. A fleet that lives there already is accepted.
    pub async fn check_prefix(&self, url: &str) -> Result<(), FleetError> {
        if roost_store::has_stray_text(url) && self.check_fleet(|_| Vec::new()).await?.is_none() {
            return Err(FleetError::StrayText(url.into()));
        }
        Ok(())
    }

    /// The fleet record. None means that no fleet has used this prefix.
    pub async fn read_fleet(&self, class: Class) -> Result<Option<FleetRecord>, FenceError> {
        Ok(self.read_tagged_fleet(class).await?.map(|(record, _)| record))
    }

    /// Checks, without writing, that this process can read the fleet and has its key. None is an
    /// empty prefix.
    pub async fn check_fleet(
        &self,
        fingerprints: impl Fn(&str) -> Vec<String>,
    ) -> Result<Option<FleetRecord>, FleetError> {
        let Some((record, _)) = self.find_fleet().await? else { return Ok(None) };
        record.check_keys(&fingerprints(&record.id))?;
        Ok(Some(record))
    }

    /// Joins the fleet that has this prefix, or founds one if the prefix is empty. From then on
    /// this process writes the fleet's format. One that is too old for that is raised first, if its
    /// hosts have stopped.
    ///
    /// `fingerprints` gives those of the caller's cluster keys, for a fleet's identity. A tool that
    /// talks to no host has none.
    pub async fn join_fleet(
        &self,
        fingerprints: impl Fn(&str) -> Vec<String>,
    ) -> Result<FleetMember, FleetError> {
        self.join_or_found(fingerprints, Some(&[])).await
    }

    /// The same, but a fleet that this founds begins with these [`FleetRecord::cpu_models`].
    pub async fn join_or_found(
        &self,
        fingerprints: impl Fn(&str) -> Vec<String>,
        cpu_models: Option<&[String]>,
    ) -> Result<FleetMember, FleetError> {
        for _ in 0..CLAIM_ATTEMPTS {
            let (record, etag) = match self.find_fleet().await? {
                Some((record, etag)) => (record, Some(etag)),
                None => (self.new_fleet(cpu_models), None),
            };
            let keys = fingerprints(&record.id);
            record.check_keys(&keys)?;
            let current = match etag {
                Some(etag) if record.format < FleetFormat::OLDEST => {
                    match self.raise_to_oldest((record, etag)).await {
                        Ok(()) => continue,
                        Err(FleetError::Fence(FenceError::Store(error))) => Err(error),
                        Err(refusal) => return Err(refusal),
                    }
                }
                Some(etag) if keys.is_empty() || keys == record.keys => Ok((record, etag)),
                etag => self.write_fleet(FleetRecord { keys: keys.clone(), ..record }, etag).await,
            };
            match current {
                // The next read shows who won, or whether the write landed.
                Err(StoreError::Refused | StoreError::Unknown(_)) => {}
                current => return Ok(FleetMember::new(self.clone(), current?, keys)),
            }
        }
        Err(StoreError::Busy.into())
    }

    /// A new fleet has no older host to wait for, so it begins at its founder's newest format.
    fn new_fleet(&self, cpu_models: Option<&[String]>) -> FleetRecord {
        let id = format!("{:016x}{:016x}", self.env.random(), self.env.random());
        let format = self.env.formats().max();
        let cpu_models = cpu_models.map(Vec::from);
        let keys = Vec::new();
        FleetRecord { version: VERSION, id, format, raising: false, revision: 0, keys, cpu_models }
    }

    /// The record of a fleet whose format this process can use, or None if the prefix is empty.
    #[roost_types::boxed]
    async fn find_fleet(&self) -> Result<Option<(FleetRecord, ETag)>, FleetError> {
        let (record, etag) = match self.read_tagged_fleet(Class::Waiting).await? {
            Some(found) => found,
            None if !self.holds_data().await? => {
                return self.check_ancestors().await.map(|()| None);
            }
            // A host that won the race may have written that data since, but after the record.
            None => self.read_tagged_fleet(Class::Waiting).await?.ok_or(FleetError::Unmarked)?,
        };
        record.check_format(self.env.formats())?;
        Ok(Some((record, etag)))
    }

    /// Only Roost's own folders count, because other fleets' prefixes may lie under this one.
    async fn holds_data(&self) -> Result<bool, StoreError> {
        let prefixes: Vec<_> = folders_of_originals().map(|folder| format!("{folder}/")).collect();
        let pages = prefixes.iter().map(|prefix| self.bucket.list(prefix, None, Class::Waiting));
        let pages = futures::future::try_join_all(pages).await?;
        Ok(pages.iter().any(|page| !page.objects.is_empty()))
    }

    /// Fails if this prefix lies in one of the folders of a fleet further up.
    async fn check_ancestors(&self) -> Result<(), FleetError> {
        let ancestors = std::iter::successors(self.bucket.parent(), |(bucket, _)| bucket.parent());
        for (bucket, folder) in ancestors {
            if folders().any(|own| own == folder) {
                match bucket.get(KEY, Part::Whole, Class::Waiting).await {
                    Ok(_) => return Err(FleetError::Nested(folder)),
                    Err(StoreError::NotFound) => {}
                    // Credentials may well be limited to this prefix.
                    Err(error) => {
                        tracing::warn!(%error, folder, "cannot look for a fleet above this prefix");
                    }
                }
            }
        }
        Ok(())
    }

    /// Replaces the version tagged `etag`, or creates the record if there is no tag.
    async fn write_fleet(
        &self,
        mut record: FleetRecord,
        etag: Option<ETag>,
    ) -> Result<(FleetRecord, ETag), StoreError> {
        record.revision += 1;
        let body = json::encode(&record);
        let condition = etag.map_or(Condition::Absent, Condition::Matches);
        let etag = self.bucket.put(KEY, vec![body.into()], condition, Class::Waiting).await?;
        Ok((record, etag))
    }

    async fn read_tagged_fleet(
        &self,
        class: Class,
    ) -> Result<Option<(FleetRecord, ETag)>, FenceError> {
        let object = match self.bucket.get(KEY, Part::Whole, class).await {
            Err(StoreError::NotFound) => return Ok(None),
            object => object?,
        };
        match parse(&object.bytes) {
            Ok(record) => Ok(Some((record, object.etag))),
            Err(cause) => Err(FenceError::Unreadable { key: KEY.into(), cause }),
        }
    }
}

/// The folders under its prefix in which a fleet keeps its data.
pub fn folders() -> impl Iterator<Item = String> {
    folders_of_originals().chain(["usage-copies", "holdings", "sources"].map(String::from))
}

/// The others only describe what is in these, so by themselves they are no sign of a fleet's data.
fn folders_of_originals() -> impl Iterator<Item = String> {
    let logs = Kind::ALL.map(|kind| format!("{}s", kind.as_str()));
    logs.into_iter().chain(
        [
            "leases",
            "index",
            "forks",
            "registers",
            "notices",
            "projects",
            "secrets",
            "tallies",
            "undelivered",
            "usage",
            "webhooks",
            "written",
            "builds",
        ]
        .map(String::from),
    )
}

fn parse(bytes: &[u8]) -> Result<FleetRecord, DecodeError> {
    #[derive(Deserialize)]
    struct Versioned {
        version: u8,
    }
    let what = "the fleet record";
    match serde_json::from_slice(bytes) {
        Ok(Versioned { version: found }) if found != VERSION => {
            Err(DecodeError::Version { what, found, known: VERSION })
        }
        _ => json::decode(bytes).ok_or(DecodeError::Malformed(what)),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn fixtures() {
        roost_fixtures::check_json::<FleetRecord>("fleet-record");
        roost_fixtures::check_json::<crate::lease::LeaseRecord>("lease");
    }
}
