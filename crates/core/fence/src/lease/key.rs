//! Where a lease is kept. `testing/model/src/lease_keys.rs` checks these rules.
//!
//! A store limits the writes to each prefix, so leases are *spread* over sixteen folders. Those that
//! were taken before format 6 are *flat*, all in one. A missing lease counts as ended, so a reader looks
//! under every key that the lease could have. Its id narrows those down: only odd ids are spread, but
//! some flat ones are odd too.

use roost_types::{Env, IncarnationId};

/// What the key of every lease starts with.
pub const PREFIX: &str = "leases/";

/// Which of its two possible keys a lease has.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Layout {
    /// `leases/<incarnation>`
    Flat,
    /// `leases/<its first digit>/<incarnation>`
    Spread,
}

impl Layout {
    /// The key of the lease of `incarnation`.
    pub fn key(self, incarnation: IncarnationId) -> String {
        match self {
            Self::Flat => format!("{PREFIX}{incarnation}"),
            Self::Spread => format!("{PREFIX}{:x}/{incarnation}", incarnation.0 >> 60),
        }
    }

    /// Wherever the lease of `incarnation` could be, the likeliest first.
    pub(crate) fn possible(incarnation: IncarnationId) -> &'static [Self] {
        if may_be_spread(incarnation) { &[Self::Spread, Self::Flat] } else { &[Self::Flat] }
    }
}

/// The id of a new incarnation, whose lease is to be spread.
pub(super) fn draw_id(env: &Env) -> IncarnationId {
    IncarnationId(env.random() | 1)
}

fn may_be_spread(incarnation: IncarnationId) -> bool {
    incarnation.0 & 1 == 1
}

/// Whose lease is at `key`, if that is the key of a lease.
pub fn holder_at(key: &str) -> Option<IncarnationId> {
    let incarnation = key.strip_prefix(PREFIX)?.rsplit('/').next()?.parse().ok()?;
    let is_spread = may_be_spread(incarnation) && key == Layout::Spread.key(incarnation);
    (is_spread || key == Layout::Flat.key(incarnation)).then_some(incarnation)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_key_that_a_reader_would_look_under_is_that_of_a_lease() {
        let (odd, even) = (IncarnationId(0xa000_0000_0000_0001), IncarnationId(2));
        assert_eq!(holder_at("leases/a/a000000000000001"), Some(odd));
        assert_eq!(holder_at("leases/a000000000000001"), Some(odd));
        assert_eq!(holder_at("leases/0000000000000002"), Some(even));
        for key in ["leases/0/0000000000000002", "leases/b/a000000000000001", "leases/2", "leases/"]
        {
            assert_eq!(holder_at(key), None, "{key}");
        }
    }
}
