//! A map that is seldom changed, and of which a host may hold thousands.

use std::collections::BTreeMap;
use std::fmt;
use std::marker::PhantomData;
use std::sync::Arc;

use serde::de::DeserializeOwned;
use serde::ser::SerializeMap;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// Values by name, in one allocation that clones share. It is encoded as a `BTreeMap` is, which would
/// take over 100 bytes of memory for each entry, however short.
#[derive(Clone, PartialEq, Eq)]
pub struct PackedMap<V = String> {
    /// Each name and its value, in order of name.
    bytes: Arc<[u8]>,
    len: usize,
    values: PhantomData<V>,
}

impl<V> PackedMap<V> {
    /// How many entries it has.
    pub fn len(&self) -> usize {
        self.len
    }

    /// Whether it has none.
    pub fn is_empty(&self) -> bool {
        self.len == 0
    }
}

impl<V: DeserializeOwned> PackedMap<V> {
    /// Each name, with a copy of its value.
    pub fn entries(&self) -> impl Iterator<Item = (&str, V)> {
        each_in(&self.bytes)
    }

    /// A copy that can be changed.
    pub fn unpack(&self) -> BTreeMap<String, V> {
        each_in(&self.bytes).collect()
    }
}

impl PackedMap {
    /// Each name and its value.
    pub fn pairs(&self) -> impl Iterator<Item = (&str, &str)> {
        each_in(&self.bytes)
    }

    /// The value of `name`.
    pub fn get(&self, name: &str) -> Option<&str> {
        self.pairs().find(|it| it.0 == name).map(|it| it.1)
    }

    /// Whether it has each of `wanted`.
    pub fn includes(&self, wanted: &BTreeMap<String, String>) -> bool {
        // Both are in order, so one pass is enough.
        let mut rest = self.pairs();
        wanted.iter().all(|(name, value)| rest.any(|it| it == (name, value)))
    }
}

/// Decodes values that were encoded one after another.
pub(crate) fn each_in<'a, T: Deserialize<'a>>(mut bytes: &'a [u8]) -> impl Iterator<Item = T> {
    std::iter::from_fn(move || {
        let (value, rest) = postcard::take_from_bytes(bytes).ok()?;
        bytes = rest;
        Some(value)
    })
}

impl<V> Default for PackedMap<V> {
    fn default() -> Self {
        Self { bytes: Arc::default(), len: 0, values: PhantomData }
    }
}

impl<V: Serialize> From<&BTreeMap<String, V>> for PackedMap<V> {
    fn from(map: &BTreeMap<String, V>) -> Self {
        if map.is_empty() {
            return Self::default();
        }
        let bytes = map.iter().try_fold(Vec::new(), |bytes, it| postcard::to_extend(&it, bytes));
        let bytes = bytes.expect("encoding into memory cannot fail").into();
        Self { bytes, len: map.len(), values: PhantomData }
    }
}

impl<V: Serialize, const N: usize> From<[(String, V); N]> for PackedMap<V> {
    fn from(entries: [(String, V); N]) -> Self {
        (&BTreeMap::from(entries)).into()
    }
}

impl<V: Serialize + DeserializeOwned> Serialize for PackedMap<V> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut map = serializer.serialize_map(Some(self.len))?;
        self.entries().try_for_each(|(name, value)| map.serialize_entry(name, &value))?;
        map.end()
    }
}

impl<'de, V: Serialize + DeserializeOwned> Deserialize<'de> for PackedMap<V> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Ok((&BTreeMap::<String, V>::deserialize(deserializer)?).into())
    }
}

impl<V: fmt::Debug + DeserializeOwned> fmt::Debug for PackedMap<V> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_map().entries(self.entries()).finish()
    }
}

#[cfg(test)]
mod tests {
    use proptest::collection::btree_map;
    use proptest::prelude::*;

    use super::*;
    use crate::Pairs;

    proptest! {
        #[test]
        fn it_is_encoded_as_the_map_that_it_was_made_from(map: Pairs) {
            let (packed, bytes) = (PackedMap::from(&map), postcard::to_stdvec(&map).unwrap());
            prop_assert_eq!(&postcard::to_stdvec(&packed).unwrap(), &bytes);
            prop_assert_eq!(&postcard::from_bytes::<PackedMap>(&bytes).unwrap(), &packed);
            prop_assert_eq!(packed.unpack(), map);
        }

        #[test]
        fn it_includes_exactly_its_subsets(
            map in btree_map("[a-d]?", "[xy]?", 0..5),
            wanted in btree_map("[a-d]?", "[xy]?", 0..3),
        ) {
            let expected = wanted.iter().all(|(name, value)| map.get(name) == Some(value));
            prop_assert_eq!(PackedMap::from(&map).includes(&wanted), expected);
        }
    }
}
