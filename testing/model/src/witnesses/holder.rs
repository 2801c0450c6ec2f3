//! What the holder of the lease knows, and when it may answer.

use super::{Rule, Timing, WITNESSES, Witnesses, World, members};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Holder {
    /// The ticks since it sent its last acknowledged write, up to the world's ride-out.
    pub age: u8,
    /// The age up to which grants count.
    pub ride_out: u8,
    /// The witnesses of that write, and of every write that it has sent since.
    pub needed: Witnesses,
    /// For how many more ticks each witness's grant counts.
    pub grants: [u8; WITNESSES],
    /// Whether it has resigned or crashed.
    pub has_stopped: bool,
}

impl Holder {
    pub fn new(world: &World, witnesses: Witnesses) -> Self {
        Self {
            age: 0,
            ride_out: world.ride_out_with(witnesses),
            needed: witnesses,
            grants: [0; WITNESSES],
            has_stopped: false,
        }
    }

    pub fn is_answering(&self, world: &World) -> bool {
        let is_in_ride_out = self.age < self.ride_out || !world.upholds(Rule::RideOutEnds);
        !self.has_stopped && (self.age < world.term || is_in_ride_out && self.has_grants(world))
    }

    pub fn has_grants(&self, world: &World) -> bool {
        let needed = members(self.needed).count();
        let held = members(self.needed).filter(|&witness| self.grants[witness] > 0).count();
        if world.upholds(Rule::AllWitnesses) { held == needed } else { 2 * held > needed }
    }

    pub fn is_write_due(&self, world: &World, timing: Timing) -> bool {
        let is_early = world.upholds(Rule::WriteBeforeGrantExpires);
        let overdue = if is_early { timing.grant_overdue } else { world.term };
        let is_missing = |witness: usize| world.term - self.grants[witness] >= overdue;
        // A write that names no witnesses may have landed, even if an older one named some.
        let is_unwitnessed = self.ride_out == world.ride_out_with(0);
        let misses_grant = is_unwitnessed || members(self.needed).any(is_missing);
        self.age >= timing.interval || self.age >= timing.grant_overdue && misses_grant
    }

    /// From now on the bucket may hold a version that names `witnesses`.
    pub fn send_write(&mut self, world: &World, witnesses: Witnesses) {
        if world.upholds(Rule::WitnessesInDoubt) {
            self.needed |= witnesses;
        }
        if world.upholds(Rule::ShortestRideOut) {
            self.ride_out = self.ride_out.min(world.ride_out_with(witnesses));
        }
    }

    /// No earlier write can land now, since each was conditional on a version that is gone.
    pub fn hear_answer(&mut self, world: &World, witnesses: Witnesses, age: u8) {
        self.age = if world.upholds(Rule::CountWriteFromSend) { age } else { 0 };
        self.ride_out = world.ride_out_with(witnesses);
        self.needed = witnesses;
    }

    pub fn tick(&mut self, world: &World) {
        self.age = world.ride_out.min(self.age + 1);
        self.grants = self.grants.map(|left| left.saturating_sub(1));
    }
}
