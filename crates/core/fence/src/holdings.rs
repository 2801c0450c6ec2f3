//! What each of projects' machines amounts to, as its owner has measured it.
//!
//! Each incarnation lists its own. An entry only repeats what a log said at one position, so a list that is
//! lost or damaged costs reads of those logs and nothing else.

use std::collections::BTreeMap;
use std::sync::Arc;

use roost_store::{Class, Condition, ETag, Part, StoreError};
use roost_types::codec::{DecodeError, Format};
use roost_types::{Epoch, IncarnationId, Name, Position};
use serde::{Deserialize, Serialize};

use crate::usage::SharedPacks;
use crate::{Fence, FenceError};

/// What the keys of the lists begin with.
pub const PREFIX: &str = "holdings/";

/// One machine, as of one entry of its log.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Holding {
    /// Its name.
    pub name: Name,
    /// The entry that was measured.
    pub position: Position,
    /// Its epoch there.
    pub epoch: Epoch,
    /// Whether the list's incarnation owned it when the list was written.
    pub is_owned: bool,
    /// The most memory that it can run with.
    pub memory_mib: u32,
    /// What no other machine keeps.
    pub own_bytes: u64,
    /// What it may share with other machines.
    #[serde(skip)]
    pub shared: Arc<SharedPacks>,
}

/// One project's part of a list. Forks of one moment name the same set of shared packs.
#[derive(Default, Serialize, Deserialize)]
struct Section {
    machines: Vec<(Holding, usize)>,
    sets: Vec<SharedPacks>,
}

impl Format for Section {
    const NAME: &str = "a project's holdings";
    const VERSION: u8 = Holdings::VERSION;
}

/// One incarnation's list. Each project's part stays encoded until it is asked for, since a reader keeps
/// the lists of the whole fleet.
#[derive(Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Holdings(BTreeMap<Name, Vec<u8>>);

impl Format for Holdings {
    const NAME: &str = "a list of holdings";
    const VERSION: u8 = 1;
}

impl Holdings {
    /// The list of these machines, each of which comes with its project.
    pub fn new(machines: impl IntoIterator<Item = (Name, Holding)>) -> Self {
        let mut sections = BTreeMap::<Name, (Section, BTreeMap<_, _>)>::new();
        for (project, machine) in machines {
            let (section, numbers) = sections.entry(project).or_default();
            let set = *numbers.entry(machine.shared.clone()).or_insert_with(|| {
                section.sets.push((*machine.shared).clone());
                section.sets.len() - 1
            });
            section.machines.push((machine, set));
        }
        Self(sections.into_iter().map(|(project, (it, _))| (project, it.encode())).collect())
    }

    /// The projects that have a machine in it.
    pub fn projects(&self) -> impl Iterator<Item = &Name> {
        self.0.keys()
    }

    /// The machines of `project`.
    pub fn of(&self, project: &Name) -> impl Iterator<Item = Holding> + use<> {
        let section = self.0.get(project).and_then(|it| Section::decode(it).ok());
        let Section { machines, sets } = section.unwrap_or_default();
        let sets = Vec::from_iter(sets.into_iter().map(Arc::new));
        let shared = move |set: usize| sets.get(set).cloned().unwrap_or_default();
        machines.into_iter().map(move |(it, set)| Holding { shared: shared(set), ..it })
    }

    /// Every machine, with its project.
    pub fn all(&self) -> impl Iterator<Item = (Name, Holding)> {
        self.projects().flat_map(|project| self.of(project).map(|it| (project.clone(), it)))
    }

    /// About how many bytes it takes.
    pub fn size(&self) -> usize {
        self.0.values().map(Vec::len).sum()
    }

    fn seal(&self) -> Vec<u8> {
        let mut bytes = self.encode();
        bytes.extend(blake3::hash(&bytes).as_bytes());
        bytes
    }

    fn parse(bytes: &[u8]) -> Result<Self, DecodeError> {
        match bytes.split_last_chunk::<{ blake3::OUT_LEN }>() {
            Some((body, digest)) if blake3::hash(body) == *digest => Self::decode(body),
            _ => Err(DecodeError::Malformed(Self::NAME)),
        }
    }
}

/// The incarnation whose list has this key.
pub fn holder_at(key: &str) -> Option<IncarnationId> {
    key.strip_prefix(PREFIX)?.parse().ok()
}

fn key(holder: IncarnationId) -> String {
    format!("{PREFIX}{holder}")
}

#[roost_types::boxed]
impl Fence {
    /// The list of `holder`, if it has one.
    pub async fn read_holdings(
        &self,
        holder: IncarnationId,
        class: Class,
    ) -> Result<Option<(Holdings, ETag)>, FenceError> {
        let object = match self.bucket.get(&key(holder), Part::Whole, class).await {
            Err(StoreError::NotFound) => return Ok(None),
            object => object?,
        };
        let list = Holdings::parse(&object.bytes).map_err(|it| self.unreadable(key(holder), it))?;
        Ok(Some((list, object.etag)))
    }

    /// Replaces the list of `holder`.
    pub async fn write_holdings(
        &self,
        holder: IncarnationId,
        list: &Holdings,
        condition: Condition,
    ) -> Result<(), FenceError> {
        self.bucket.put(&key(holder), vec![list.seal().into()], condition, Class::Flush).await?;
        Ok(())
    }

    /// Removes the list of `holder`.
    pub async fn delete_holdings(&self, holder: IncarnationId) -> Result<(), FenceError> {
        Ok(self.bucket.delete(&[key(holder)], Class::Background).await?)
    }

    /// Every incarnation that has a list, with that list's version if the store tells it.
    pub async fn holdings_versions(
        &self,
        class: Class,
    ) -> Result<BTreeMap<IncarnationId, Option<ETag>>, FenceError> {
        let objects = self.bucket.list_all(PREFIX, class).await?;
        Ok(objects.into_iter().filter_map(|it| Some((holder_at(&it.key)?, it.etag))).collect())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_machine_takes_under_40_bytes_and_no_damage_is_taken_for_a_list() {
        let shared = Arc::new(SharedPacks::from_iter((0..20).map(|it| (!it, 1 << 20))));
        let machine = |number: u64| Holding {
            name: format!("m{number:019}").parse().unwrap(),
            position: Position { generation: 9, index: 5000 },
            epoch: Epoch(9),
            is_owned: true,
            memory_mib: 2048,
            own_bytes: (1 << 30) + number,
            shared: shared.clone(),
        };
        let machines = Vec::from_iter((0..4000).map(|it| ("acme".parse().unwrap(), machine(it))));
        let mut bytes = Holdings::new(machines.clone()).seal();
        assert!(bytes.len() < 40 * 4000, "{}", bytes.len());
        assert!(Holdings::parse(&bytes).unwrap().all().eq(machines));
        bytes[1000] ^= 1;
        assert!(Holdings::parse(&bytes).is_err() && Holdings::parse(&[]).is_err());
    }
}
