//! The winning row of each key, kept small: every host holds one for every machine in the fleet.

use std::collections::BTreeMap;
use std::ops::Bound;
use std::sync::Arc;

use hashbrown::HashTable;
use roost_model::{Epoch, Kind, LogName, Name, Position, Row, RunId, Value};

use super::entry::Claim;
use crate::hash;
use crate::message::Seq;

/// Where a row is in the table. It is used again once the row is removed.
pub type Index = u32;

/// A row, and which entry of which author it came in, in 64 bytes.
pub struct Held {
    name: Name,
    kind: Kind,
    generation: u32,
    index: u64,
    pub claim: Claim,
    pub author: RunId,
    pub seq: Seq,
    epoch: Epoch,
    /// With the epoch taken out, so that one host's machines that were made alike share it.
    pub value: Arc<Value>,
}

impl Held {
    pub fn key(&self) -> LogName {
        LogName { kind: self.kind, name: self.name.clone() }
    }

    pub fn stamp(&self) -> Position {
        Position { generation: self.generation, index: self.index }
    }

    pub fn is_gone(&self) -> bool {
        matches!(*self.value, Value::Gone)
    }

    pub fn is_by_owner(&self) -> bool {
        is_owned_by(&self.value, self.author)
    }

    pub fn row(&self) -> Row {
        let mut value = Value::clone(&self.value);
        if let Value::Machine(machine) = &mut value {
            machine.epoch = self.epoch;
        }
        Row { key: self.key(), stamp: self.stamp(), value }
    }
}

pub fn is_owned_by(value: &Value, run: RunId) -> bool {
    matches!(value, Value::Machine(machine) if machine.owner == Some(run))
}

/// Rows by key.
#[derive(Default)]
pub struct Table {
    slots: Vec<Option<Held>>,
    free: Vec<Index>,
    /// For looking a key up, which every request does. With each name's hash at hand, growing does
    /// not visit every row while the requests wait.
    by_hash: HashTable<(u32, Index)>,
    /// For listing, by kind. Gone rows are left out, so that a list never wades through them.
    by_name: [BTreeMap<Name, Index>; Kind::ALL.len()],
    /// Every value that a row has.
    values: HashTable<Arc<Value>>,
}

impl Table {
    pub fn len(&self) -> usize {
        self.by_hash.len()
    }

    pub fn gone_count(&self) -> usize {
        self.len() - self.by_name.iter().map(BTreeMap::len).sum::<usize>()
    }

    pub fn at(&self, index: Index) -> Option<&Held> {
        self.slots.get(index as usize)?.as_ref()
    }

    pub fn get(&self, key: &LogName) -> Option<&Held> {
        self.at(self.find(key)?)
    }

    fn find(&self, key: &LogName) -> Option<Index> {
        let hash = name_hash(&key.name);
        let is_it = |&(other, index): &(u32, Index)| {
            other == hash
                && self.at(index).is_some_and(|held| held.kind == key.kind && held.name == key.name)
        };
        self.by_hash.find(widen(hash), is_it).map(|&(_, index)| index)
    }

    /// The rows of one kind that are not Gone, by name.
    pub fn after(&self, kind: Kind, after: Option<&Name>) -> impl Iterator<Item = &Held> {
        let start = after.map_or(Bound::Unbounded, Bound::Excluded);
        let names = self.by_name[kind as usize].range::<Name, _>((start, Bound::Unbounded));
        names.filter_map(|(_, &index)| self.at(index))
    }

    /// Adds a row whose key is not in the table.
    pub fn insert(&mut self, row: Row, claim: Claim, author: RunId, seq: Seq) -> Index {
        let Row { key: LogName { kind, name }, stamp, mut value } = row;
        let epoch = match &mut value {
            Value::Machine(machine) => std::mem::take(&mut machine.epoch),
            _ => Epoch::default(),
        };
        let held = Held {
            name,
            kind,
            generation: stamp.generation,
            index: stamp.index,
            claim,
            author,
            seq,
            epoch,
            value: self.share(value),
        };
        let index = self.free.pop().unwrap_or_else(|| {
            self.slots.push(None);
            (self.slots.len() - 1) as Index
        });
        if !held.is_gone() {
            self.by_name[kind as usize].insert(held.name.clone(), index);
        }
        let hash = name_hash(&held.name);
        self.by_hash.insert_unique(widen(hash), (hash, index), |&(hash, _)| widen(hash));
        self.slots[index as usize] = Some(held);
        index
    }

    pub fn remove(&mut self, key: &LogName) -> Option<Held> {
        let index = self.find(key)?;
        self.by_hash.find_entry(widen(name_hash(&key.name)), |it| it.1 == index).ok()?.remove();
        self.by_name[key.kind as usize].remove(&key.name);
        self.free.push(index);
        let held = self.slots[index as usize].take()?;
        if Arc::strong_count(&held.value) == 2
            && let Ok(last) =
                self.values.find_entry(hash::value(&held.value), |it| Arc::ptr_eq(it, &held.value))
        {
            last.remove();
        }
        Some(held)
    }

    fn share(&mut self, value: Value) -> Arc<Value> {
        let shared =
            self.values.entry(hash::value(&value), |it| **it == value, |it| hash::value(it));
        shared.or_insert_with(|| Arc::new(value)).get().clone()
    }
}

fn name_hash(name: &Name) -> u32 {
    hash::text(name.as_str()) as u32
}

/// The hash table reads both ends of a hash.
fn widen(hash: u32) -> u64 {
    u64::from(hash) << 32 | u64::from(hash)
}
