//! How this host is doing: its pressure, and whether it has settled.

use std::collections::BTreeSet;

use roost_gossip::Condition;

use super::phase::{Phase, StartStep};
use super::sample::Sample;
use super::table::Machines;
use crate::tuning::background::PRESSURE_STEP;

impl Machines {
    /// The last sample, unless a move has begun since.
    pub(super) fn condition(&self, has_machines_to_give: bool) -> Condition {
        let last = self.sample.lock().condition;
        let has_moves = has_machines_to_give || !self.moves.under_way.is_empty();
        Condition { is_settled: last.is_settled && !has_moves, ..last }
    }

    /// Measures the host, and tells the fleet if much has changed.
    pub fn sample_condition(&self) {
        // A core that a hypervisor has withheld looks free from inside.
        let cpu = self.host.cpu.pressure().max(self.host.roll_caller.share_of_long_waits());
        let summary = self.summary();
        let slots = (summary.machines as f32 / summary.slots.max(1) as f32).min(1.0);
        let resources = [("cpu", cpu), ("memory", self.guest_memory.pressure()), ("slots", slots)];
        for (resource, pressure) in resources {
            metrics::gauge!("roost_host_pressure", "resource" => resource).set(pressure);
        }
        let resuming = self
            .names_where(|it| matches!(it.phase, Phase::Starting(_, StartStep::Resuming { .. })));
        let (resuming, mut last) = (BTreeSet::from_iter(resuming), self.sample.lock());
        let most = resources.into_iter().map(|it| it.1).fold(0.0, f32::max);
        let cpu = last.cpu + (cpu - last.cpu) / 3.0;
        let condition = Condition {
            pressure: coarsely(most, last.condition.pressure),
            cpu: coarsely(cpu, last.condition.cpu),
            // A busy host is always restoring some machine. One that spans two samples has had to wait.
            is_settled: self.gossip().is_caught_up()
                && self.moves.under_way.is_empty()
                && resuming.is_disjoint(&last.resuming),
        };
        *last = Sample { condition, cpu, resuming };
        drop(last);
        if self.lease().is_live() {
            self.advertise();
        }
    }
}

/// A `share` in percent. That stays as it `was` until it is most of a step off, so that a steady host has
/// nothing to gossip.
fn coarsely(share: f32, was: u8) -> u8 {
    let (percent, step) = (100.0 * share.clamp(0.0, 1.0), f32::from(PRESSURE_STEP));
    let is_near = (percent - f32::from(was)).abs() < 0.8 * step;
    if is_near { was } else { ((percent / step).round() * step) as u8 }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_pressure_that_wavers_between_two_steps_is_reported_once() {
        let mut was = 0;
        let reported = [0.02, 0.52, 0.53, 0.51, 0.53, 0.56, 1.7, 0.0].map(|share| {
            was = coarsely(share, was);
            was
        });
        assert_eq!(reported, [0, 50, 50, 50, 50, 55, 100, 0]);
    }
}
