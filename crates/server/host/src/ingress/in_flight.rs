//! The concurrency limit on requests in flight at this host, in all and for each machine.

use std::collections::HashMap;
use std::sync::Arc;

use futures::StreamExt;
use parking_lot::Mutex;
use roost_peer::ContentStream;
use roost_types::{Code, Name, Result};

use crate::tuning::{
    CROWDED_IN_FLIGHT, CROWDED_IN_FLIGHT_PER_MACHINE, MAX_IN_FLIGHT, MAX_IN_FLIGHT_PER_MACHINE,
};

/// Counts the requests in flight.
#[derive(Clone, Default)]
pub struct InFlight(Arc<Mutex<Counts>>);

#[derive(Default)]
struct Counts {
    total: usize,
    by_machine: HashMap<Name, usize>,
}

/// Counts one request as in flight, from its arrival to the end of its response.
pub struct InFlightGuard {
    in_flight: InFlight,
    machine: Name,
}

impl InFlight {
    /// Admits one more request for `machine`, or refuses it at once.
    pub fn acquire(&self, machine: &Name) -> Result<InFlightGuard> {
        let mut counts = self.0.lock();
        if counts.total >= MAX_IN_FLIGHT {
            return Err(Code::Overloaded.because("this host has too many requests in flight"));
        }
        let most = if counts.total < CROWDED_IN_FLIGHT {
            MAX_IN_FLIGHT_PER_MACHINE
        } else {
            CROWDED_IN_FLIGHT_PER_MACHINE
        };
        let count = counts.by_machine.entry(machine.clone()).or_default();
        if *count >= most {
            return Err(Code::Overloaded.because(format!("{machine} has too many requests")));
        }
        *count += 1;
        counts.total += 1;
        Ok(InFlightGuard { in_flight: self.clone(), machine: machine.clone() })
    }

    /// How many requests are in flight.
    pub fn count(&self) -> usize {
        self.0.lock().total
    }
}

impl InFlightGuard {
    /// Keeps the request in flight until the returned stream is dropped.
    pub fn attach_to(self, pieces: ContentStream) -> ContentStream {
        let guarded = pieces.map(move |piece| {
            let _guard = &self;
            piece
        });
        guarded.boxed()
    }
}

impl Drop for InFlightGuard {
    fn drop(&mut self) {
        let mut counts = self.in_flight.0.lock();
        counts.total = counts.total.checked_sub(1).expect("every guard was counted");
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
        let in_flight = InFlight::default();
        let fill = |name: &str| -> Vec<InFlightGuard> {
            let name = name.parse().unwrap();
            std::iter::from_fn(|| in_flight.acquire(&name).ok()).collect()
        };
        let guards: Vec<_> = (0..260).map(|number| fill(&format!("m{number}"))).collect();
        let counts: Vec<_> = guards.iter().map(Vec::len).collect();
        assert_eq!(counts, [&[4096; 3][..], &[16; 256], &[0]].concat());
        drop(guards);
        assert_eq!(in_flight.count(), 0);
        assert!(in_flight.0.lock().by_machine.is_empty());
    }
}
