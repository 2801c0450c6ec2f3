//! The concurrency limit on requests in flight at this host, in all and for each machine.

use futures::StreamExt;
use roost_node::{FairLimit, Portion, Standing};
use roost_peer::ContentStream;
use roost_types::{Code, Name, Result};

use crate::tuning::IN_FLIGHT;

/// Counts the requests in flight. Those with no token are counted apart for each machine, so that
/// they cannot shut out its owner.
pub struct InFlight(FairLimit<(Name, Standing)>);

/// Counts one request as in flight, from its arrival to the end of its response.
pub struct InFlightGuard {
    _portion: Portion<(Name, Standing)>,
}

impl Default for InFlight {
    fn default() -> Self {
        Self(FairLimit::new(IN_FLIGHT))
    }
}

impl InFlight {
    /// Admits one more request for `machine`, or refuses it at once.
    pub fn acquire(&self, machine: &Name, standing: Standing) -> Result<InFlightGuard> {
        match self.0.acquire((machine.clone(), standing), 1) {
            Some(_portion) => Ok(InFlightGuard { _portion }),
            None if self.count() >= IN_FLIGHT.total => {
                Err(Code::Overloaded.because("this host has too many requests in flight"))
            }
            None => Err(Code::Overloaded.because(format!("{machine} has too many requests"))),
        }
    }

    /// How many requests are in flight.
    pub fn count(&self) -> usize {
        self.0.total()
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_busy_machine_leaves_room_for_its_neighbours() {
        let in_flight = InFlight::default();
        let fill = |name: &str| -> Vec<InFlightGuard> {
            let name = name.parse().unwrap();
            std::iter::from_fn(|| in_flight.acquire(&name, Standing::Holder).ok()).collect()
        };
        let guards: Vec<_> = (0..260).map(|number| fill(&format!("m{number}"))).collect();
        let counts: Vec<_> = guards.iter().map(Vec::len).collect();
        assert_eq!(counts, [&[4096; 3][..], &[16; 256], &[0]].concat());
        drop(guards);
        assert_eq!(in_flight.count(), 0);
        assert!(in_flight.0.is_empty());
    }

    #[test]
    fn strangers_leave_room_for_those_who_have_a_token() {
        let (in_flight, name) = (InFlight::default(), "vole".parse().unwrap());
        let stranger = || in_flight.acquire(&name, Standing::Stranger).ok();
        let _strangers = Vec::from_iter(std::iter::from_fn(stranger));
        assert!(in_flight.acquire(&name, Standing::Holder).is_ok());
    }
}
