//! Structs that can gain fields without a new format.
//!
//! Postcard does not describe itself, so a plain struct can never change. One that is declared with
//! [`tagged!`](crate::tagged!) is its *fixed* fields, in order, and then a list of its *tagged* fields:
//! for each its name, whether it is required, and its bytes. A tagged field that has its default
//! value is left out, so to declare one changes no existing bytes.
//!
//! | A field that is | read by a build that does not know it | written in a format that lacks it |
//! | --- | --- | --- |
//! | `ignorable` | is kept in [`Unknown`], and written back unchanged | is written all the same |
//! | `required` | is [`DecodeError::UnknownField`] | is [`NeedsNewerFormat`] |
//!
//! Formats up to 5 have no list at all. Whether there is one depends on the version byte of the outermost
//! value, and serde cannot hand such a fact down, nor can postcard hand a custom error up. So both
//! travel in a thread-local, which is set only for the length of one call.

use std::cell::{Cell, RefCell};

use bytes::Bytes;
use serde::de::{DeserializeOwned, Error as _, SeqAccess};
use serde::ser::SerializeStruct;
use serde::{Deserialize, Serialize};

use crate::FleetFormat;
use crate::codec::{DecodeError, NeedsNewerFormat};

/// Whether the structs in an encoding have their lists of tagged fields.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Tags {
    /// They have none, as up to format 5.
    Absent,
    /// Each has one, even if it is empty.
    Present,
    /// The same, but the only required fields are those of [`FleetFormat::OLDEST`].
    OfOldest,
}

impl Tags {
    /// What the structs of `format` may have.
    pub fn of(format: FleetFormat) -> Self {
        if format < FleetFormat::NEWEST { Self::OfOldest } else { Self::Present }
    }
}

/// The required fields that hosts of [`FleetFormat::OLDEST`] know. Any other waits for the newest
/// format. Add to this only when the oldest format is raised.
const REQUIRED_IN_OLDEST: &[(&str, &[&str])] = &[
    ("AwaitedGuest", &["arrived"]),
    ("Create", &["image", "volume"]),
    ("Image", &["parent"]),
    ("Machine", &["awaited", "held", "mark"]),
    (
        "Profile",
        &["egress", "encrypted_environment", "project", "sleep_while_waiting", "wake_every_s"],
    ),
    ("Resume", &["is_unsynced"]),
    ("Tombstone", &["next_mark"]),
    (
        "Update",
        &[
            "egress",
            "egress_headers",
            "environment",
            "labels",
            "sleep_while_waiting",
            "wake_every_s",
        ],
    ),
    ("Volume", &["is_provisional", "origin", "shares"]),
];

/// Whether the encoding that is under way on this thread has a place for this required field.
fn has_place_for(of: &str, field: &str) -> bool {
    match TAGS.get() {
        Some(Tags::Absent) => false,
        Some(Tags::OfOldest) => {
            REQUIRED_IN_OLDEST.iter().any(|(name, fields)| *name == of && fields.contains(&field))
        }
        Some(Tags::Present) | None => true,
    }
}

thread_local! {
    /// None outside [`encode`] and [`decode`], as when a request is hashed. A list is then written
    /// only if it has something in it, so that a new field changes no hash until it is used.
    static TAGS: Cell<Option<Tags>> = const { Cell::new(None) };
    /// The required field that could not be written or read.
    static REFUSED: RefCell<Option<String>> = const { RefCell::new(None) };
}

/// Runs `codec`, and returns with its outcome the required field that it stopped at, if any.
fn with<T>(tags: Tags, codec: impl FnOnce() -> T) -> (T, Option<String>) {
    let outer = TAGS.replace(Some(tags));
    REFUSED.set(None);
    let outcome = codec();
    TAGS.set(outer);
    (outcome, REFUSED.take())
}

/// The `version` byte, and then `value` as postcard.
pub fn encode(
    version: u8,
    tags: Tags,
    value: &impl Serialize,
) -> Result<Vec<u8>, NeedsNewerFormat> {
    match with(tags, || postcard::to_extend(value, vec![version])) {
        (_, Some(field)) => Err(NeedsNewerFormat(field)),
        (bytes, None) => Ok(bytes.expect("encoding into memory cannot fail")),
    }
}

/// Reads what [`encode`] wrote after the version byte. `what` names it in an error.
pub fn decode<T: DeserializeOwned>(
    what: &'static str,
    tags: Tags,
    body: &[u8],
) -> Result<T, DecodeError> {
    match with(tags, || read_whole(body)) {
        (_, Some(field)) => Err(DecodeError::UnknownField { what, field }),
        (value, None) => value.ok_or(DecodeError::Malformed(what)),
    }
}

fn read_whole<T: DeserializeOwned>(bytes: &[u8]) -> Option<T> {
    match postcard::take_from_bytes(bytes) {
        Ok((value, [])) => Some(value),
        _ => None,
    }
}

/// The ignorable fields of a struct that a later build wrote, and this one only carries along.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Unknown(Box<[Field]>);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Field {
    name: String,
    is_required: bool,
    bytes: Bytes,
}

/// A struct that was declared with [`tagged!`](crate::tagged!). The fixtures go through its fields.
pub trait Tagged {
    /// The struct's name.
    const NAME: &'static str;

    /// Shows `visitor` each of the tagged fields.
    fn visit_fields(visitor: &mut impl FieldVisitor);
}

/// See [`Tagged::visit_fields`].
pub trait FieldVisitor {
    /// Takes note of one field, of type `T`.
    fn visit<T: Serialize + DeserializeOwned>(&mut self, name: &'static str, is_required: bool);
}

/// One struct's tagged fields, in order of name. Only [`tagged!`](crate::tagged!) uses it.
#[doc(hidden)]
pub struct List {
    of: &'static str,
    fields: Vec<Field>,
}

impl List {
    pub fn new(of: &'static str, unknown: &Unknown) -> Self {
        Self { of, fields: unknown.0.to_vec() }
    }

    pub fn put<T: Default + PartialEq + Serialize, E: serde::ser::Error>(
        &mut self,
        name: &str,
        is_required: bool,
        value: &T,
    ) -> Result<(), E> {
        if *value == T::default() {
            return Ok(());
        }
        if is_required && !has_place_for(self.of, name) {
            REFUSED.set(Some(format!("{}.{name}", self.of)));
            return Err(E::custom("a required field has no place"));
        }
        if TAGS.get() != Some(Tags::Absent) {
            let bytes = postcard::to_stdvec(value).map_err(E::custom)?.into();
            self.fields.push(Field { name: name.to_owned(), is_required, bytes });
        }
        Ok(())
    }

    pub fn write<S: SerializeStruct>(mut self, mut fixed: S) -> Result<S::Ok, S::Error> {
        if TAGS.get().map_or(!self.fields.is_empty(), |tags| tags != Tags::Absent) {
            self.fields.sort_by(|a, b| a.name.cmp(&b.name));
            fixed.serialize_field("tagged", &self.fields)?;
        }
        fixed.end()
    }

    pub fn read<'de, A: SeqAccess<'de>>(of: &'static str, rest: &mut A) -> Result<Self, A::Error> {
        let has_list = TAGS.get().is_some_and(|tags| tags != Tags::Absent);
        let fields: Vec<Field> = if has_list { next(rest)? } else { Vec::new() };
        if !fields.is_sorted_by(|a, b| a.name < b.name) {
            return Err(A::Error::custom("tagged fields are out of order"));
        }
        Ok(Self { of, fields })
    }

    pub fn take<T: Default + DeserializeOwned, E: serde::de::Error>(
        &mut self,
        name: &str,
    ) -> Result<T, E> {
        let is_known = |field: &Field| !field.is_required || has_place_for(self.of, name);
        let Some(index) = self.fields.iter().position(|it| it.name == name && is_known(it)) else {
            return Ok(T::default());
        };
        read_whole(&self.fields.remove(index).bytes).ok_or_else(|| E::custom(name))
    }

    pub fn into_unknown<E: serde::de::Error>(self) -> Result<Unknown, E> {
        if let Some(Field { name, .. }) = self.fields.iter().find(|field| field.is_required) {
            REFUSED.set(Some(format!("{}.{}", self.of, name.escape_debug())));
            return Err(E::custom("a required field is not known"));
        }
        Ok(Unknown(self.fields.into()))
    }
}

#[doc(hidden)]
pub fn next<'de, T: Deserialize<'de>, A: SeqAccess<'de>>(fields: &mut A) -> Result<T, A::Error> {
    fields.next_element()?.ok_or_else(|| A::Error::custom("a field is missing"))
}

/// Declares a struct that can gain fields, and implements serde's traits for it. See
/// [the module](crate::codec::tagged).
///
/// The first block has the fixed fields, which never change. The second has the tagged fields, whose
/// types need `Default` and `PartialEq`. A tagged field's name is stored, so it never changes either,
/// and nor does its type. Call a field `ignorable` only if nothing goes wrong when a host acts
/// without it, keeps it while it changes the other fields, or drops it. A field that refers to a pack
/// is always `required`.
///
/// `new` takes the fixed fields. Use it or `..` rather than a full literal, which each new field
/// would break.
#[macro_export]
macro_rules! tagged {
    (@is_required required) => { true };
    (@is_required ignorable) => { false };
    (
        $(#[$attribute:meta])*
        $vis:vis struct $name:ident {
            $($(#[$fixed_attribute:meta])* pub $fixed:ident: $fixed_type:ty,)+
        } tagged {
            $($(#[$attributes:meta])* $kind:ident $field:ident: $type:ty,)*
        }
    ) => {
        $(#[$attribute])*
        $vis struct $name {
            $($(#[$fixed_attribute])* pub $fixed: $fixed_type,)+
            $($(#[$attributes])* pub $field: $type,)*
            /// What a later build has added.
            pub unknown: $crate::codec::tagged::Unknown,
        }

        #[allow(dead_code, clippy::too_many_arguments)]
        impl $name {
            /// One whose tagged fields all have their defaults.
            pub fn new($($fixed: $fixed_type),+) -> Self {
                Self { $($fixed,)+ $($field: Default::default(),)* unknown: Default::default() }
            }
        }

        impl $crate::codec::tagged::Tagged for $name {
            const NAME: &'static str = stringify!($name);

            fn visit_fields(_visitor: &mut impl $crate::codec::tagged::FieldVisitor) {
                $(_visitor.visit::<$type>(stringify!($field), $crate::tagged!(@is_required $kind));)*
            }
        }

        impl ::serde::Serialize for $name {
            fn serialize<S: ::serde::Serializer>(
                &self,
                serializer: S,
            ) -> ::std::result::Result<S::Ok, S::Error> {
                use ::serde::ser::SerializeStruct;
                #[allow(unused_mut)]
                let mut list = $crate::codec::tagged::List::new(stringify!($name), &self.unknown);
                $(let is_required = $crate::tagged!(@is_required $kind);
                list.put::<_, S::Error>(stringify!($field), is_required, &self.$field)?;)*
                let count = [$(stringify!($fixed)),+].len();
                let mut fixed = serializer.serialize_struct(stringify!($name), count)?;
                $(fixed.serialize_field(stringify!($fixed), &self.$fixed)?;)+
                list.write(fixed)
            }
        }

        impl<'de> ::serde::Deserialize<'de> for $name {
            fn deserialize<D: ::serde::Deserializer<'de>>(
                deserializer: D,
            ) -> ::std::result::Result<Self, D::Error> {
                struct Visitor;

                impl<'de> ::serde::de::Visitor<'de> for Visitor {
                    type Value = $name;

                    fn expecting(&self, f: &mut ::std::fmt::Formatter<'_>) -> ::std::fmt::Result {
                        f.write_str(stringify!($name))
                    }

                    fn visit_seq<A: ::serde::de::SeqAccess<'de>>(
                        self,
                        mut fields: A,
                    ) -> ::std::result::Result<$name, A::Error> {
                        $(let $fixed = $crate::codec::tagged::next(&mut fields)?;)+
                        #[allow(unused_mut)]
                        let mut list = $crate::codec::tagged::List::read(stringify!($name), &mut fields)?;
                        $(let $field = list.take::<_, A::Error>(stringify!($field))?;)*
                        let unknown = list.into_unknown::<A::Error>()?;
                        Ok($name { $($fixed,)+ $($field,)* unknown })
                    }
                }

                let fields = &[$(stringify!($fixed),)+ "tagged"];
                deserializer.deserialize_struct(stringify!($name), fields, Visitor)
            }
        }
    };
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Formats;
    use crate::codec::Versions;

    mod earlier {
        crate::tagged! {
            #[derive(Clone, Debug, PartialEq)]
            pub struct Nest {
                pub eggs: u8,
            } tagged {
                ignorable height: u32,
            }
        }
    }

    crate::tagged! {
        #[derive(Clone, Debug, PartialEq)]
        struct Nest {
            pub eggs: u8,
        } tagged {
            ignorable height: u32,
            required guard: Option<String>,
            ignorable colour: String,
        }
    }

    fn bytes(tags: Tags, nests: &impl Serialize) -> Vec<u8> {
        encode(1, tags, nests).unwrap().split_off(1)
    }

    #[test]
    fn a_tagged_field_changes_no_bytes_until_it_is_set() {
        let earlier = earlier::Nest { height: 7, ..earlier::Nest::new(3) };
        let later = Nest { height: 7, ..Nest::new(3) };
        assert_eq!(bytes(Tags::Present, &earlier), b"\x03\x01\x06height\x00\x01\x07");
        assert_eq!(bytes(Tags::Present, &later), bytes(Tags::Present, &earlier));
        assert_eq!(bytes(Tags::Present, &Nest::new(3)), [3, 0]);
    }

    #[test]
    fn an_unknown_ignorable_field_survives_a_rewrite_by_an_earlier_build() {
        let later = vec![Nest { colour: "blue".into(), ..Nest::new(3) }];
        let mut read: Vec<earlier::Nest> =
            decode("nests", Tags::Present, &bytes(Tags::Present, &later)).unwrap();
        (read[0].eggs, read[0].height) = (4, 9);
        let expected = vec![Nest { eggs: 4, height: 9, ..later[0].clone() }];
        assert_eq!(decode("nests", Tags::Present, &bytes(Tags::Present, &read)), Ok(expected));
    }

    #[test]
    fn an_unknown_required_field_is_an_error_that_names_it() {
        let later = bytes(Tags::Present, &vec![Nest { guard: Some("owl".into()), ..Nest::new(3) }]);
        let error = DecodeError::UnknownField { what: "nests", field: "Nest.guard".into() };
        assert_eq!(decode::<Vec<earlier::Nest>>("nests", Tags::Present, &later), Err(error));
    }

    #[test]
    fn without_tags_an_ignorable_field_is_left_out_and_a_required_one_is_refused() {
        assert_eq!(bytes(Tags::Absent, &Nest { height: 7, ..Nest::new(3) }), [3]);
        assert_eq!(decode("a nest", Tags::Absent, &[3]), Ok(Nest::new(3)));
        let guarded = [Nest { guard: Some("owl".into()), ..Nest::new(3) }];
        assert_eq!(encode(1, Tags::Absent, &guarded), Err(NeedsNewerFormat("Nest.guard".into())));
    }

    #[test]
    fn a_new_required_field_waits_for_the_newest_format_and_tells_its_reader_of_the_rise() {
        let versions = Versions { name: "a nest", untagged: None, tagged: 1 };
        let (oldest, newest) = (FleetFormat::OLDEST, FleetFormat::NEWEST);
        let (lagging, held_back) = (Formats::up_to(newest), Formats::up_to(oldest));
        let blue = Nest { colour: "blue".into(), ..Nest::new(3) };
        let read = versions.decode(&versions.encode(&blue, oldest).unwrap(), &lagging);
        assert_eq!((read, lagging.current()), (Ok(blue), oldest));

        let guarded = Nest { guard: Some("owl".into()), ..Nest::new(3) };
        assert_eq!(versions.encode(&guarded, oldest), Err(NeedsNewerFormat("Nest.guard".into())));
        let bytes = versions.encode(&guarded, newest).unwrap();
        let unknown = DecodeError::UnknownField { what: "a nest", field: "Nest.guard".into() };
        assert_eq!(versions.decode::<Nest>(&bytes, &held_back), Err(unknown));
        let read: Nest = versions.decode(&bytes, &lagging).unwrap();
        assert_eq!(versions.encode(&read, lagging.current()), Ok(bytes));
    }

    #[test]
    fn the_bytes_that_are_hashed_change_only_when_a_tagged_field_is_set() {
        assert_eq!(postcard::to_stdvec(&Nest::new(3)).unwrap(), [3]);
        assert_ne!(postcard::to_stdvec(&Nest { height: 7, ..Nest::new(3) }).unwrap(), [3]);
    }

    #[test]
    fn a_repeated_or_overlong_tagged_field_is_malformed() {
        let twice = b"\x03\x02\x06height\x00\x01\x07\x06height\x00\x01\x07".as_slice();
        for junk in [twice, b"\x03\x01\x06height\x00\x02\x07\x07"] {
            let read = decode::<Nest>("a nest", Tags::Present, junk);
            assert_eq!(read, Err(DecodeError::Malformed("a nest")));
        }
    }
}
