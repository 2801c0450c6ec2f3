//! JSON with a checksum, which a reader that does not know of it passes over.
//!
//! An object has it as a last field, `checksum`. Any other value has no place for a field, so it is
//! [wrapped](encode) in an object. Up to format 6 it is followed by a line of blanks and tabs instead, one
//! for each bit. JSON that ends in neither is taken as it is, because earlier builds and operators write that.

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

const FIELD: &[u8] = br#","checksum":""#;
const DIGITS: usize = 16;
const BLANKS: usize = 64;

/// The bytes of `value`, with their checksum.
pub fn encode(value: &impl Serialize) -> Vec<u8> {
    let json = serde_json::to_vec(value).expect("it is plain data");
    match json.ends_with(b"}") && json != b"{}" {
        true => with_checksum(&json, 1),
        false => encode_at_depth(&Wrapped { wrapped: value }, 1),
    }
}

#[derive(Serialize, Deserialize)]
struct Wrapped<T> {
    wrapped: T,
}

/// The same, with the field in the object that the last `depth` braces end.
pub(crate) fn encode_at_depth(value: &impl Serialize, depth: usize) -> Vec<u8> {
    with_checksum(&serde_json::to_vec(value).expect("it is plain data"), depth)
}

/// `json`, which has no checksum yet, with one at `depth`.
pub(crate) fn with_checksum(json: &[u8], depth: usize) -> Vec<u8> {
    match json.strip_suffix(&b"}".repeat(depth)[..]).filter(|open| !open.ends_with(b"{")) {
        Some(open) => [open, FIELD, &digits(json), b"\"", &json[open.len()..]].concat(),
        None => [json, b"\n", &blanks(json)].concat(),
    }
}

/// The value in `bytes`, unless they are damaged.
pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Option<T> {
    let value = match bytes.starts_with(br#"{"wrapped":"#) {
        true => serde_json::from_slice(bytes).map(|Wrapped { wrapped }| wrapped),
        false => serde_json::from_slice(bytes),
    };
    value.ok().filter(|_| matches_checksum(bytes) != Some(false))
}

/// None if there is no checksum.
pub(crate) fn matches_checksum(bytes: &[u8]) -> Option<bool> {
    if let Some(([json @ .., b'\n'], line)) = bytes.split_last_chunk::<BLANKS>()
        && line.trim_ascii().is_empty()
    {
        return Some(blanks(json) == *line);
    }
    let (open, braces) = bytes.split_at(bytes.iter().rposition(|&byte| byte != b'}')? + 1);
    let (open, found) = open.strip_suffix(b"\"")?.split_last_chunk()?;
    Some(digits(&[open.strip_suffix(FIELD)?, braces].concat()) == *found)
}

fn digits(json: &[u8]) -> [u8; DIGITS] {
    *blake3::hash(json).to_hex().as_bytes().first_chunk().expect("a hash is longer")
}

fn blanks(json: &[u8]) -> [u8; BLANKS] {
    let hash = *blake3::hash(json).as_bytes();
    std::array::from_fn(|bit| if hash[bit / 8] >> (bit % 8) & 1 == 0 { b' ' } else { b'\t' })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::document::Versioned;

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    struct Quota {
        name: String,
        most: Option<u64>,
    }

    fn check<T: Serialize + DeserializeOwned + PartialEq>(value: T, depth: usize) {
        let (sound, bare) = (encode_at_depth(&value, depth), serde_json::to_vec(&value).unwrap());
        assert!(serde_json::from_slice::<T>(&sound).unwrap() == value);
        assert!(decode::<T>(&sound).unwrap() == value && decode::<T>(&bare).unwrap() == value);
        for bit in 0..8 * sound.len() {
            let mut damaged = sound.clone();
            damaged[bit / 8] ^= 1 << (bit % 8);
            let is_safe = decode::<T>(&damaged).is_none_or(|read| read == value);
            assert!(is_safe, "{}", damaged.escape_ascii());
        }
    }

    #[test]
    fn a_list_has_its_checksum_in_a_field() {
        let list = vec![7];
        let mut bytes = encode(&list);
        assert!(bytes.starts_with(br#"{"wrapped":[7],"checksum":""#));
        assert_eq!(decode(&bytes), Some(list));
        bytes[12] = b'8';
        assert_eq!(decode::<Vec<u8>>(&bytes), None);
    }

    #[test]
    fn no_flipped_bit_changes_a_value_and_readers_and_writers_need_not_know_of_checksums() {
        let quota = || Quota { name: "acme".into(), most: Some(1) };
        check(quota(), 1);
        check(Versioned::V1(quota()), 2);
        check(vec![quota()], 1);
        check("an id".to_owned(), 1);
        check(7, 1);
        check((), 1);
    }
}
