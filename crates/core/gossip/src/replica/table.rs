//! The winning row of each key, kept small: every host holds one for every machine in the fleet.
//!
//! A row is its name, its labels and about a dozen bytes in an arena. The rest of it is a shape, which it
//! shares. The indexes hold only its place in the arena, and read its key there.

use std::mem::take;

use hashbrown::HashTable;
use roost_types::{
    Epoch, IncarnationId, Kind, LogName, Name, PackedLabels, Position, Row, Sketch, Value,
};
use serde::{Deserialize, Serialize};

use super::arena::{Arena, Index};
use super::by_key::{ByKey, Item, Key};
use super::entry::Reissue;
use super::shapes::{Shape, ShapeId, Shapes};
use super::signature::Signature;
use crate::message::Seq;
use crate::search::Facts;

/// A hash table that grows reads all its rows while requests wait, so there are this many small
/// ones.
const HASH_TABLES: usize = 64;
/// Two names, labels, and every number at its largest.
const MAX_RECORD_BYTES: usize = 94 + 2 * Name::MAX_CHARS + PackedLabels::MAX_BYTES;
const _: () = assert!(Name::MAX_CHARS < 128, "`key_at` takes a name's length to be one byte");

/// What is a row's own. In the arena it is postcard, so a small number takes one byte.
#[derive(Serialize, Deserialize)]
struct Record<'a> {
    kind: Kind,
    name: &'a [u8],
    shape: ShapeId,
    seq: Seq,
    stamp: Position,
    /// A machine's epoch, or a token's expiry.
    number: u64,
    /// A machine's owner, unless that is the author. After a wipe hardly two such rows are alike.
    other_owner: Option<IncarnationId>,
    sketch: Sketch,
    /// Empty if there is none.
    volume: &'a [u8],
    created_unix_ms: u64,
    labels: &'a [u8],
}

/// A row, and which entry of which author it came in.
pub struct StoredRow<'a> {
    record: Record<'a>,
    shape: &'a Shape,
}

impl StoredRow<'_> {
    pub fn key(&self) -> LogName {
        LogName { kind: self.record.kind, name: name(self.record.name) }
    }

    pub fn stamp(&self) -> Position {
        self.record.stamp
    }

    pub fn author(&self) -> IncarnationId {
        self.shape.author
    }

    pub fn seq(&self) -> Seq {
        self.record.seq
    }

    pub fn reissue(&self) -> Reissue {
        self.shape.reissue
    }

    /// The value without a token's expiry, or a machine's epoch, volume, sketch, labels, date and
    /// any owner but the author.
    pub fn outline(&self) -> &Value {
        &self.shape.value
    }

    pub fn is_gone(&self) -> bool {
        matches!(self.outline(), Value::Gone)
    }

    pub fn is_by_owner(&self) -> bool {
        is_owned_by(self.outline(), self.author())
    }

    /// None unless it is a machine.
    pub fn facts(&self) -> Option<Facts<'_>> {
        let Value::Machine(machine) = self.outline() else { return None };
        let Record { name, sketch, labels, created_unix_ms, .. } = self.record;
        let name = str::from_utf8(name).expect("it was a name");
        let project = machine.project.as_ref();
        Some(Facts { name, settings: &machine.settings, project, sketch, labels, created_unix_ms })
    }

    pub fn row(self) -> Row {
        self.row_at(self.key())
    }

    /// The row, for a caller that has its key already.
    pub fn row_at(&self, key: LogName) -> Row {
        let (record, mut value) = (&self.record, self.outline().clone());
        match &mut value {
            Value::Machine(machine) => {
                machine.epoch = Epoch(record.number);
                machine.owner = machine.owner.or(record.other_owner);
                machine.settings.sketch = record.sketch;
                machine.labels = PackedLabels::from_bytes(record.labels);
                machine.created_unix_ms = record.created_unix_ms;
                machine.settings.volume = (!record.volume.is_empty()).then(|| name(record.volume));
            }
            Value::Token { expires_unix_ms } => *expires_unix_ms = record.number,
            Value::Gone | Value::Volume { .. } | Value::Image => {}
        }
        Row { key, stamp: record.stamp, value }
    }
}

pub fn is_owned_by(value: &Value, incarnation: IncarnationId) -> bool {
    matches!(value, Value::Machine(machine) if machine.owner == Some(incarnation))
}

/// Rows by key.
pub struct Table {
    arena: Arena,
    shapes: Shapes,
    /// For looking a key up, which every request does.
    by_hash: [HashTable<Index>; HASH_TABLES],
    /// For listing and searching. Gone rows are left out, so that a list never wades through them.
    by_key: ByKey,
    gone_count: usize,
}

impl Default for Table {
    fn default() -> Self {
        Self {
            arena: Arena::default(),
            shapes: Shapes::default(),
            by_hash: std::array::from_fn(|_| HashTable::new()),
            by_key: ByKey::default(),
            gone_count: 0,
        }
    }
}

impl Table {
    pub fn len(&self) -> usize {
        self.by_hash.iter().map(HashTable::len).sum()
    }

    pub fn has_rows_for_others(&self, author: IncarnationId) -> bool {
        self.shapes.has_any_for_others(author)
    }

    pub fn gone_count(&self) -> usize {
        self.gone_count
    }

    /// The row at an index that [`Table::insert`] gave, and that has not been removed.
    pub fn at(&self, index: Index) -> StoredRow<'_> {
        let (record, _) = read(&self.arena, index);
        StoredRow { shape: self.shapes.get(record.shape), record }
    }

    pub fn get(&self, key: &LogName) -> Option<StoredRow<'_>> {
        let key = key_of(key);
        let (table, hash) = place(key);
        let index = self.by_hash[table].find(hash, |&it| key_at(&self.arena, it) == key)?;
        Some(self.at(*index))
    }

    /// The rows of one kind that are not Gone, by name.
    pub fn after(&self, kind: Kind, after: Option<&Name>) -> impl Iterator<Item = StoredRow<'_>> {
        let start = (kind as u8, after.map_or("", Name::as_str).as_bytes());
        let later = self.by_key.blocks_after(start).flat_map(move |(_, items)| {
            let keyed = items.iter().map(|&(index, _)| (key_at(&self.arena, index), index));
            let mut later = Vec::from_iter(keyed.filter(|&(key, _)| key > start));
            later.sort_unstable_by_key(|&(key, _)| key);
            later
        });
        later.take_while(move |(key, _)| key.0 == start.0).map(|(_, index)| self.at(index))
    }

    /// The blocks that have the machines after `after`, among other rows. Each comes with the last name
    /// that it may have, until the machines end.
    pub fn machine_blocks(&self, after: &str) -> impl Iterator<Item = (&[Item], Option<&[u8]>)> {
        let blocks = self.by_key.blocks_after((Kind::Machine as u8, after.as_bytes()));
        blocks.map(|((kind, last), items)| (items, (kind == Kind::Machine as u8).then_some(last)))
    }

    /// Adds a row, and says which entry of which author it has replaced, if any.
    pub fn insert(
        &mut self,
        row: Row,
        reissue: Reissue,
        author: IncarnationId,
        seq: Seq,
    ) -> (Index, Option<(IncarnationId, Seq)>) {
        let Row { key: log, stamp, mut value } = row;
        let (mut signature, mut labels, mut created_unix_ms) = Default::default();
        let (number, other_owner, sketch, volume) = match &mut value {
            Value::Machine(it) => {
                signature = Signature::of(it, seq);
                (labels, created_unix_ms) = (take(&mut it.labels), take(&mut it.created_unix_ms));
                (
                    take(&mut it.epoch).0,
                    it.owner.take_if(|owner| *owner != author),
                    take(&mut it.settings.sketch),
                    it.settings.volume.take(),
                )
            }
            Value::Token { expires_unix_ms } => {
                (take(expires_unix_ms), None, Sketch::default(), None)
            }
            Value::Gone | Value::Volume { .. } | Value::Image => Default::default(),
        };
        let (is_gone, key) = (value == Value::Gone, key_of(&log));
        let record = Record {
            kind: log.kind,
            name: key.1,
            shape: self.shapes.hold(Shape { author, reissue, value }),
            seq,
            stamp,
            number,
            other_owner,
            sketch,
            volume: volume.as_ref().map_or("", Name::as_str).as_bytes(),
            created_unix_ms,
            // A later release may send more. This host then asks their owner for them.
            labels: Some(labels.as_bytes())
                .filter(|it| it.len() <= PackedLabels::MAX_BYTES)
                .unwrap_or_default(),
        };
        let mut buffer = [0; MAX_RECORD_BYTES];
        let bytes = postcard::to_slice(&record, &mut buffer).expect("the buffer fits any record");
        let replaced = self.remove(&log);
        let index = self.arena.insert(bytes);
        let (arena, (table, hash)) = (&self.arena, place(key));
        self.by_hash[table].insert_unique(hash, index, |&it| place(key_at(arena, it)).1);
        if is_gone {
            self.gone_count += 1;
        } else {
            self.by_key.insert(key, (index, signature), |it| key_at(arena, it));
        }
        (index, replaced)
    }

    /// Removes a key's row, and says which entry of which author it came in.
    pub fn remove(&mut self, key: &LogName) -> Option<(IncarnationId, Seq)> {
        let (arena, key) = (&self.arena, key_of(key));
        let (table, hash) = place(key);
        let (index, _) =
            self.by_hash[table].find_entry(hash, |&it| key_at(arena, it) == key).ok()?.remove();
        let (Record { shape, seq, .. }, record_bytes) = read(arena, index);
        let Shape { author, ref value, .. } = *self.shapes.get(shape);
        match value {
            Value::Gone => self.gone_count -= 1,
            _ => self.by_key.remove(key, index),
        }
        self.shapes.release(shape);
        self.arena.remove(index, record_bytes);
        Some((author, seq))
    }
}

/// A record, and how many bytes it takes.
fn read(arena: &Arena, index: Index) -> (Record<'_>, usize) {
    let bytes = arena.at(index);
    let (record, rest) = postcard::take_from_bytes(bytes).expect("the table wrote it");
    (record, bytes.len() - rest.len())
}

/// A record begins with its kind and the length of its name, which take a byte each.
fn key_at(arena: &Arena, index: Index) -> Key<'_> {
    let bytes = arena.at(index);
    (bytes[0], &bytes[2..2 + usize::from(bytes[1])])
}

fn key_of(key: &LogName) -> Key<'_> {
    (key.kind as u8, key.name.as_str().as_bytes())
}

/// A key's hash table, and its hash there. A table reads only the ends of a hash.
fn place((_, name): Key) -> (usize, u64) {
    let hash = xxhash_rust::xxh3::xxh3_64(name);
    ((hash >> 32) as usize % HASH_TABLES, hash)
}

pub fn name(bytes: &[u8]) -> Name {
    str::from_utf8(bytes).ok().and_then(|text| text.parse().ok()).expect("it was a name")
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use rand::rngs::Xoshiro256PlusPlus;
    use rand::{RngExt, SeedableRng};
    use roost_types::{MachineRow, Settings};

    use super::*;

    /// Numbers of every length, and names from the shortest to the longest.
    fn any_row(random: &mut Xoshiro256PlusPlus) -> Row {
        let mut number = || random.random::<u64>() >> random.random_range(0..64);
        let name = |it: u64| {
            let plain = format!("{:x>1$}", it % 1500, [1, 20, 63][it as usize % 3]);
            let project = "p".repeat(Name::MAX_PROJECT_CHARS);
            if it.is_multiple_of(2) { plain } else { format!("{project}__{plain}") }.parse()
        };
        let settings = Settings {
            volume: name(number()).ok().filter(|_| number() % 2 == 0),
            sketch: Sketch::of_snapshots(name(number()).ok().as_ref()),
            idle_timeout_ms: number() % 50,
            ..Settings::default()
        };
        let label = ("key".to_owned(), "v".repeat(number() as usize % 600));
        let machine = MachineRow {
            labels: PackedLabels::if_small::<String>([label]),
            created_unix_ms: number(),
            ..MachineRow::new(Epoch(number()), Some(IncarnationId(1)), settings, None)
        };
        let (kind, value) = match number() % 8 {
            0 => (Kind::Machine, Value::Gone),
            1 => (Kind::Volume, Value::Volume { size_mib: number() as u32 }),
            2 => (Kind::Token, Value::Token { expires_unix_ms: number() }),
            3 => (Kind::Image, Value::Image),
            _ => (Kind::Machine, Value::Machine(machine)),
        };
        let stamp = Position { generation: number() as u32, index: number() };
        Row { key: LogName { kind, name: name(number()).unwrap() }, stamp, value }
    }

    #[test]
    fn it_holds_what_a_plain_map_would_while_it_fills_and_empties() {
        let mut random = Xoshiro256PlusPlus::seed_from_u64(1);
        let (mut table, mut map) =
            (Table::default(), BTreeMap::<LogName, (Row, IncarnationId, Seq)>::new());
        for step in 0..60_000 {
            let (row, author, seq) =
                (any_row(&mut random), IncarnationId(step % 3), u64::MAX >> (step % 64));
            let key = row.key.clone();
            let stored = table.get(&key).map(|it| (it.author(), it.seq(), it.row()));
            assert_eq!(stored.map(|(author, seq, row)| (row, author, seq)).as_ref(), map.get(&key));
            let (old, expected) = if step / 15_000 % 2 == 0 {
                let old = table.insert(row.clone(), 0, author, seq).1;
                (old, map.insert(key.clone(), (row, author, seq)))
            } else {
                (table.remove(&key), map.remove(&key))
            };
            assert_eq!(old, expected.map(|(_, author, seq)| (author, seq)));
            if step % 500 == 0 {
                let listed = map.values().map(|it| &it.0).filter(|row| row.value != Value::Gone);
                assert_eq!(table.len() - table.gone_count(), listed.clone().count());
                let later = listed.filter(|row| row.key.kind == key.kind && row.key > key).cloned();
                assert!(table.after(key.kind, Some(&key.name)).map(StoredRow::row).eq(later));
            }
        }
    }
}
