//! Whose a connection is, and who loses one when the host has too many.

use std::collections::HashMap;
use std::hash::{BuildHasher, RandomState};
use std::sync::LazyLock;

use roost_types::Name;

/// Who sent a request. Connections whose identities hash alike count as one holder's.
pub trait Identity: std::hash::Hash {
    /// Whether it has shown no genuine token.
    fn is_anonymous(&self) -> bool;
}

/// A keyed hash of an [`Identity`]. If that is of a project, the upper half is the project's hash.
pub type Holder = u64;
/// The holder of every connection that has shown no genuine token.
pub const ANONYMOUS: Holder = 0;
const PROJECT_BITS: Holder = Holder::MAX << 32;

pub fn holder_of(caller: &impl Identity, project: Option<Name>) -> Holder {
    static HASHER: LazyLock<RandomState> = LazyLock::new(RandomState::new);
    let own = HASHER.hash_one(caller);
    project.map_or(own, |it| HASHER.hash_one(it)) & PROJECT_BITS | own & !PROJECT_BITS
}

/// Orders things as they would go if, again and again, the largest holder in the largest project lost
/// its worst. They come with their holders and sizes, the best first.
pub fn in_order_of_loss<T>(mut things: Vec<(Holder, usize, T)>) -> impl Iterator<Item = T> {
    // Each ranks by what its holder, and then its project, would have if all the worse ones were gone.
    for bits in [Holder::MAX, PROJECT_BITS] {
        let mut held = HashMap::<Holder, usize>::new();
        let mut ranked = Vec::from_iter(things.into_iter().map(|thing| {
            let sum = held.entry(thing.0 & bits).or_default();
            *sum += thing.1;
            (*sum, thing)
        }));
        ranked.sort_by_key(|(sum, _)| *sum);
        things = ranked.into_iter().map(|(_, thing)| thing).collect();
    }
    things.into_iter().rev().map(|(.., thing)| thing)
}

#[cfg(test)]
mod tests {
    use super::*;

    impl Identity for u32 {
        fn is_anonymous(&self) -> bool {
            false
        }
    }

    #[test]
    fn the_largest_project_loses_first_and_within_it_the_largest_token() {
        let thing = |token: u32, project: Option<&str>| {
            (holder_of(&token, project.map(|it| it.parse().unwrap())), 1, token)
        };
        // The operator's token is 0, and has the oldest. A project has ten on 1, and one on each of 30 more.
        let tokens = [1; 10].into_iter().chain(2..32).map(|it| thing(it, Some("acme")));
        let lost = Vec::from_iter(in_order_of_loss(tokens.chain([thing(0, None); 5]).collect()));
        assert_eq!(lost[..9], [1; 9]);
        assert_eq!(lost.iter().position(|token| *token == 0), Some(35));
    }
}
