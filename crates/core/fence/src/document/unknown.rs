//! Keeping the fields of a document that a later build has added.

use serde::Serialize;
use serde::de::DeserializeOwned;
use serde_json::Value;

use super::Versioned;
use crate::json;

/// `next`, with the fields of the `stored` document that `T` does not know. None if there are none.
///
/// Such a field may be in any object that is not within a list, and goes when its object does.
pub(super) fn carry_over<T: Serialize + DeserializeOwned>(
    stored: &[u8],
    next: &T,
) -> Option<Value> {
    let Versioned::<T>::V1(known) = json::decode(stored)?;
    let Versioned::<Value>::V1(mut stored) = serde_json::from_slice(stored).ok()?;
    stored.as_object_mut()?.remove("checksum");
    let (known, mut next) = (serde_json::to_value(known).ok()?, serde_json::to_value(next).ok()?);
    copy_unknown(stored, &known, &mut next).then_some(next)
}

/// Copies to `next` what `stored` has and `known` lacks, and says whether there was any such field.
fn copy_unknown(stored: Value, known: &Value, next: &mut Value) -> bool {
    let (Value::Object(stored), Value::Object(next)) = (stored, next) else { return false };
    let mut has_copied = false;
    for (name, value) in stored {
        has_copied |= match (known.get(&name), next.get_mut(&name)) {
            (Some(known), Some(next)) => copy_unknown(value, known, next),
            (None, None) => next.insert(name, value).is_none(),
            _ => false,
        };
    }
    has_copied
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use serde::Deserialize;
    use serde_json::json;

    use super::super::encode;
    use super::*;

    #[derive(Serialize, Deserialize)]
    struct Nest {
        eggs: u8,
    }

    #[derive(Serialize, Deserialize)]
    struct Tree {
        #[serde(default, skip_serializing_if = "Option::is_none")]
        owl: Option<u8>,
        nests: BTreeMap<String, Nest>,
    }

    #[test]
    fn an_unknown_field_is_written_back_unless_its_object_has_gone() {
        let next = Tree { owl: None, nests: [("high".into(), Nest { eggs: 2 })].into() };
        let nests = json!({"high": {"eggs": 1, "moss": 5}, "low": {"eggs": 1, "moss": 6}});
        let stored = encode(&json!({"owl": 1, "age": 90, "nests": nests}));
        let expected = json!({"age": 90, "nests": {"high": {"eggs": 2, "moss": 5}}});
        assert_eq!(carry_over(&stored, &next), Some(expected));
        assert_eq!(carry_over(&encode(&next), &next), None);
    }
}
