//! The simulator replays exactly, and can fail.

use std::collections::BTreeSet;

use roost_sim::simulate;
use roost_types::Safeguard;

#[test]
fn a_seed_replays_exactly_and_no_two_are_alike() {
    let run = |seed| {
        let outcome = simulate(seed, None);
        (outcome.fingerprint, outcome.simulated, outcome.counts)
    };
    let first: Vec<_> = (0..12).map(run).collect();
    // Backwards, so that nothing that one run leaves behind in the process goes unnoticed.
    let mut again: Vec<_> = (0..12).rev().map(run).collect();
    again.reverse();
    assert_eq!(first, again);
    assert_eq!(first.iter().map(|run| run.0).collect::<BTreeSet<_>>().len(), 12);
}

/// Demands that seeds which pass with the safeguard break one of `promises` without it.
fn is_caught(removed: Safeguard, promises: &[&str]) {
    let shows_it = |&seed: &u64| {
        let violation = simulate(seed, Some(removed)).violation;
        violation.is_some_and(|it| promises.contains(&it.promise))
    };
    let seed = (0..500).find(shows_it).expect("the planted bug went unnoticed");
    assert_eq!(simulate(seed, None).violation, None);
}

#[test]
fn a_missing_fence_is_caught() {
    is_caught(Safeguard::Fence, &["one-host"]);
}

#[test]
fn a_missing_lease_check_is_caught() {
    is_caught(Safeguard::LeaseCheck, &["epoch-order"]);
}

#[test]
fn an_acknowledgement_before_the_commit_is_caught() {
    is_caught(Safeguard::DurableAck, &["volume-durable"]);
}
