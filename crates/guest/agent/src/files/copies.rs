//! How far each `roost cp` has come. This is in the guest's memory, so it goes back whenever the
//! root disk does, and moves with the machine otherwise. An epoch would not tell the two apart.

use std::collections::VecDeque;

use parking_lot::Mutex;

use crate::protocol::process::Place;
use crate::protocol::{Code, RpcError};
use crate::tuning::{MAX_CONFIRMED_COPIES, MAX_COPIES};

#[derive(Default)]
pub struct Copies(Mutex<Known>);

/// In each list, the copy that made a call last comes last.
#[derive(Default)]
struct Known {
    /// Those that may make more calls. One that has failed stays here.
    open: VecDeque<Place>,
    /// Those that can only repeat their last call.
    confirmed: VecDeque<Place>,
    has_forgotten: bool,
}

impl Known {
    fn done_by(&self, client: u64) -> u64 {
        let mut all = self.confirmed.iter().chain(&self.open);
        all.rfind(|it| it.client == client).map_or(0, |it| it.offset)
    }

    fn note(&mut self, Place { client, offset }: Place, is_last: bool) {
        // A call that was given up may end after its repeat.
        let offset = self.done_by(client).max(offset.saturating_add(1));
        for list in [&mut self.open, &mut self.confirmed] {
            list.iter().rposition(|it| it.client == client).and_then(|at| list.remove(at));
        }
        let (list, most) = match is_last {
            true => (&mut self.confirmed, MAX_CONFIRMED_COPIES),
            false => (&mut self.open, MAX_COPIES),
        };
        if list.len() == most {
            list.pop_front();
            self.has_forgotten |= !is_last;
        }
        list.push_back(Place { client, offset });
    }
}

impl Copies {
    /// Makes `call`, which may be the one that `is_last`, unless the machine has forgotten one that came before it.
    pub async fn in_turn<T>(
        &self,
        place: Option<Place>,
        is_last: bool,
        call: impl Future<Output = Result<T, RpcError>>,
    ) -> Result<T, RpcError> {
        let Some(place) = place else { return call.await };
        if place.offset > 0 && self.0.lock().done_by(place.client) < place.offset {
            let or = match self.0.lock().has_forgotten {
                true => format!(", or {MAX_COPIES} others have begun since its last call"),
                false => String::new(),
            };
            let why =
                format!("the machine has gone back to saved state during the copy{or}; copy again");
            return Err(Code::DataLoss.because(why));
        }
        let answer = call.await?;
        self.0.lock().note(place, is_last);
        Ok(answer)
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    fn call(copies: &Copies, client: u64, offset: u64, is_last: bool) -> Result<(), String> {
        let calling = copies.in_turn(Some(Place { client, offset }), is_last, async { Ok(()) });
        calling.now_or_never().unwrap().map_err(|error| error.message)
    }

    /// W3251.
    #[test]
    fn a_slow_copy_outlasts_any_number_of_finished_ones() {
        let copies = Copies::default();
        call(&copies, 0, 0, false).unwrap();
        for client in 1..=MAX_COPIES as u64 + 1 {
            for (offset, is_last) in [(0, false), (1, true), (1, true)] {
                call(&copies, client, offset, is_last).unwrap();
            }
        }
        assert!(call(&copies, 0, 2, false).unwrap_err().ends_with("during the copy; copy again"));
        call(&copies, 0, 1, false).unwrap();
    }

    #[test]
    fn a_copy_that_was_crowded_out_is_told_that_it_may_have_been() {
        let copies = Copies::default();
        (0..=MAX_COPIES as u64).for_each(|client| call(&copies, client, 0, false).unwrap());
        assert!(call(&copies, 0, 1, false).unwrap_err().contains("others have begun"));
        call(&copies, 1, 1, false).unwrap();
    }
}
