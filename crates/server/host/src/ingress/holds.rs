//! The bound on requests that this host has in hand, in all and for each machine.

use std::collections::HashMap;
use std::sync::Arc;

use futures::StreamExt;
use parking_lot::Mutex;
use roost_peer::ContentStream;
use roost_types::{Code, Name, Result};

const MAX_IN_ALL: usize = 16_384;
/// Enough for a herd.
const MAX_PER_MACHINE: usize = 4096;
/// Past this many in all, the rest is kept for machines that have few requests. So it takes
/// hundreds of busy machines to crowd out a quiet one.
const CROWDED: usize = 12_288;
const MAX_PER_MACHINE_WHEN_CROWDED: usize = 16;

/// Counts the requests in hand.
#[derive(Clone, Default)]
pub struct Holds(Arc<Mutex<Counts>>);

#[derive(Default)]
struct Counts {
    in_all: usize,
    by_machine: HashMap<Name, usize>,
}

/// One request's place, from its arrival to the end of its answer.
pub struct Hold {
    holds: Holds,
    machine: Name,
}

impl Holds {
    /// A place for one more request for `machine`, or at once a refusal.
    pub fn take(&self, machine: &Name) -> Result<Hold> {
        let mut counts = self.0.lock();
        if counts.in_all >= MAX_IN_ALL {
            return Err(Code::Overloaded.because("this host has too many requests in hand"));
        }
        let most =
            if counts.in_all < CROWDED { MAX_PER_MACHINE } else { MAX_PER_MACHINE_WHEN_CROWDED };
        let count = counts.by_machine.entry(machine.clone()).or_default();
        if *count >= most {
            return Err(Code::Overloaded.because(format!("{machine} has too many requests")));
        }
        *count += 1;
        counts.in_all += 1;
        Ok(Hold { holds: self.clone(), machine: machine.clone() })
    }

    /// How many requests are in hand.
    pub fn count(&self) -> usize {
        self.0.lock().in_all
    }
}

impl Hold {
    /// Keeps the place until `flow` is dropped.
    pub fn for_the_length_of(self, flow: ContentStream) -> ContentStream {
        let held = flow.map(move |piece| {
            let _hold = &self;
            piece
        });
        held.boxed()
    }
}

impl Drop for Hold {
    fn drop(&mut self) {
        let mut counts = self.holds.0.lock();
        counts.in_all -= 1;
        match counts.by_machine.get_mut(&self.machine) {
            Some(count @ 2..) => *count -= 1,
            _ => drop(counts.by_machine.remove(&self.machine)),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_busy_machine_leaves_room_for_its_neighbours() {
        let holds = Holds::default();
        let fill = |name: &str| -> Vec<Hold> {
            let name = name.parse().unwrap();
            std::iter::from_fn(|| holds.take(&name).ok()).collect()
        };
        let held: Vec<_> = (0..260).map(|number| fill(&format!("m{number}"))).collect();
        let counts: Vec<_> = held.iter().map(Vec::len).collect();
        assert_eq!(counts, [&[4096; 3][..], &[16; 256], &[0]].concat());
        drop(held);
        assert_eq!(holds.count(), 0);
        assert!(holds.0.lock().by_machine.is_empty());
    }
}
