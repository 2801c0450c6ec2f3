//! Halts the guests that go on growing once their host is into its reserve.
//!
//! Half of what is left is shared out equally, and a guest that has grown by more than its share since the
//! shortage began is halted until that is over. So guests that only serve their requests run on, and all of
//! them together cannot use the reserve up. `background/shortage.rs` then makes room.

use std::collections::BTreeMap;
use std::sync::Arc;

use roost_driver::Haltable;

/// The guests that have been seen in the present shortage, by their ids.
#[derive(Default)]
pub(crate) struct Growth(BTreeMap<u64, Watched>);

struct Watched {
    guest: Arc<dyn Haltable>,
    /// The least that it has had in this shortage.
    least_bytes: u64,
    is_halted: bool,
}

impl Growth {
    /// Measures the `guests` of a host that is short, and has only `available_bytes` left.
    pub fn check(&mut self, guests: Vec<Arc<dyn Haltable>>, available_bytes: u64) {
        let share = available_bytes / 2 / guests.len().max(1) as u64;
        let mut earlier = std::mem::take(&mut self.0);
        for guest in guests {
            let (id, bytes) = (guest.id(), guest.resident_bytes());
            let new = Watched { guest, least_bytes: u64::MAX, is_halted: false };
            let watched = self.0.entry(id).or_insert(earlier.remove(&id).unwrap_or(new));
            let Some(bytes) = bytes.filter(|_| !watched.is_halted) else { continue };
            watched.least_bytes = watched.least_bytes.min(bytes);
            if bytes - watched.least_bytes > share {
                metrics::counter!("roost_guests_halted_total").increment(1);
                watched.is_halted = true;
                watched.guest.set_halted(true);
            }
        }
    }
}

impl Drop for Growth {
    fn drop(&mut self) {
        self.0.values().for_each(|it| it.guest.set_halted(false));
    }
}
