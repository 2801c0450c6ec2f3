//! The table's rows in order of key, for lists and searches.
//!
//! Blocks are in order, and the rows within a block are not. To keep those in order, each merge would
//! read several other rows' keys, and miss the processor's cache at each. A list sorts its blocks instead.

use std::collections::BTreeMap;
use std::ops::Bound::{Excluded, Unbounded};

use roost_types::Name;

use super::arena::Index;
use super::signature::Signature;

/// A block that grows to this is split.
const BLOCK_ITEMS: usize = 192;
/// A block grows by this many, where a `Vec` would double.
const SPARE_ITEMS: usize = 16;
/// The longest key: its kind, and a name that is qualified with its project.
const KEY_BYTES: usize = 1 + Name::MAX_CHARS;

/// A kind and a name. They sort as a [`roost_types::LogName`] does.
pub type Key<'a> = (u8, &'a [u8]);
pub type Item = (Index, Signature);

/// A key in place: its kind, its name, and zeros.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Bound([u8; KEY_BYTES]);

impl Bound {
    const END: Self = Self([u8::MAX; KEY_BYTES]);

    fn of((kind, name): Key) -> Self {
        let mut bytes = [0; KEY_BYTES];
        bytes[0] = kind;
        bytes[1..=name.len()].copy_from_slice(name);
        Self(bytes)
    }

    fn key(&self) -> Key<'_> {
        (self.0[0], self.0[1..].split(|&byte| byte == 0).next().unwrap_or_default())
    }
}

/// Each block is under the last key that it may hold, and holds none that the one before may.
pub struct ByKey(BTreeMap<Bound, Vec<Item>>);

impl Default for ByKey {
    fn default() -> Self {
        Self([(Bound::END, Vec::new())].into())
    }
}

impl ByKey {
    /// The blocks that may hold keys after `key`, each after the last key that it may hold.
    pub fn blocks_after(&self, key: Key) -> impl Iterator<Item = (Key<'_>, &[Item])> + use<'_> {
        self.0
            .range((Excluded(Bound::of(key)), Unbounded))
            .map(|(last, items)| (last.key(), &items[..]))
    }

    fn block_of(&mut self, key: Key) -> (&Bound, &mut Vec<Item>) {
        self.0.range_mut(Bound::of(key)..).next().expect("the last block takes any key")
    }

    pub fn insert<'a>(&mut self, key: Key, item: Item, key_at: impl Fn(Index) -> Key<'a>) {
        let (_, items) = self.block_of(key);
        if items.len() == items.capacity() {
            items.reserve_exact(SPARE_ITEMS);
        }
        items.push(item);
        if items.len() == BLOCK_ITEMS {
            items.sort_by_cached_key(|&(index, _)| key_at(index));
            let first_half: Vec<_> = items.drain(..BLOCK_ITEMS / 2).collect();
            items.shrink_to_fit();
            self.0.insert(Bound::of(key_at(first_half[BLOCK_ITEMS / 2 - 1].0)), first_half);
        }
    }

    /// Takes out the row of `key`, which is at `index`.
    pub fn remove(&mut self, key: Key, index: Index) {
        let (&last, items) = self.block_of(key);
        let place = items.iter().position(|item| item.0 == index).expect("it was inserted");
        items.swap_remove(place);
        if items.is_empty() && last != Bound::END {
            self.0.remove(&last);
        } else if items.capacity() > items.len() + 2 * SPARE_ITEMS {
            items.shrink_to_fit();
        }
    }
}
