//! What a run of the load leaves behind.

use std::collections::BTreeMap;

use roost_client::Wake;
use serde::{Deserialize, Serialize};

/// What a request was for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Intent {
    /// To wake a sleeping machine.
    Wake,
    /// The same, as one of many sent in one instant.
    Herd,
    /// To use a machine that is awake.
    Touch,
    /// The same, and to write a page of its volume.
    VolumeWrite,
}

/// How a request was served. Hosts are indexes into [`Measurements::hosts`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Served {
    /// From when it was due to the end of its answer, through any retries.
    pub wait_us: u32,
    /// What the answer said that it waited for.
    pub wake: Wake,
    /// The host that ran the guest.
    pub host: u16,
    /// Whether it entered at another host than that, if this is known.
    pub forwarded: Option<bool>,
}

/// One request of the load.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sample {
    /// When it was due, from the end of the warm-up.
    pub due_ms: u32,
    /// How long after that the generator sent it. This is part of its wait.
    pub late_us: u32,
    /// What it was for.
    pub intent: Intent,
    /// The host that had last answered for its machine.
    pub owner: Option<u16>,
    /// `None` if it never was.
    pub served: Option<Served>,
}

/// The measurements of a run, without its warm-up.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Measurements {
    /// Every request, in no order.
    pub samples: Vec<Sample>,
    /// The names of the hosts that samples refer to.
    pub hosts: Vec<String>,
    /// How long each attempt that was not served took, in microseconds, by its error.
    pub refusals: BTreeMap<String, Vec<u32>>,
    /// Each `Server-Timing` step's durations, in microseconds, by kind of wake.
    pub steps: BTreeMap<Wake, BTreeMap<String, Vec<u32>>>,
    /// Answers that came within the measured time, whenever they were due. This and the next three
    /// go by that, so that a backlog served afterwards does not count as throughput.
    pub answered: u64,
    /// Those of them that woke a machine.
    pub woken: u64,
    /// Pages of memory and root disks written, each counted once between two sleeps.
    pub changed_pages: u64,
    /// The time that machines were within their idle timeout, summed over them.
    pub awake_s: f64,
    /// Requests that were dropped for want of a machine in the right state.
    pub unplaced: u64,
}

impl Measurements {
    /// Adds another generator's, or thread's, measurements of the same time.
    pub fn merge(&mut self, other: Self) {
        let renumbered: Vec<_> =
            other.hosts.iter().map(|name| host_number(&mut self.hosts, name)).collect();
        let renumber = |host: u16| renumbered.get(usize::from(host)).copied().unwrap_or(u16::MAX);
        self.samples.extend(other.samples.into_iter().map(|sample| Sample {
            owner: sample.owner.map(renumber),
            served: sample.served.map(|served| Served { host: renumber(served.host), ..served }),
            ..sample
        }));
        for (error, times) in other.refusals {
            self.refusals.entry(error).or_default().extend(times);
        }
        for (wake, steps) in other.steps {
            for (step, times) in steps {
                self.steps.entry(wake).or_default().entry(step).or_default().extend(times);
            }
        }
        self.answered = self.answered.saturating_add(other.answered);
        self.woken = self.woken.saturating_add(other.woken);
        self.changed_pages = self.changed_pages.saturating_add(other.changed_pages);
        self.awake_s += other.awake_s;
        self.unplaced = self.unplaced.saturating_add(other.unplaced);
    }
}

/// A host's index in `hosts`, which gains it if need be.
pub(super) fn host_number(hosts: &mut Vec<String>, name: &str) -> u16 {
    let number = hosts.iter().position(|known| known == name).unwrap_or_else(|| {
        hosts.push(name.to_owned());
        hosts.len() - 1
    });
    number as u16
}
