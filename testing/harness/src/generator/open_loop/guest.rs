//! What the load asks of a machine, which depends on the kind of guest in it.
//!
//! The rest of the open loop decides when a request goes, and to which machine, and knows nothing
//! of what is in it. The checker needs only that an answer carries the machine's name, a boot id
//! and a counter.

use roost_client::probe::{SEED_LIMIT, Space, Work, Write};
use roost_client::{NewMachine, Request};

use super::working_set::WorkingSet;
use super::workload::Workload;
use crate::generator::linux::Service;

const FILL_PAGES_PER_REQUEST: u64 = 16_384;
/// The most that one request writes to make unsure pages sure, or to refill a booted machine.
pub(super) const MAX_REPAIR_PAGES: u64 = 512;

/// One request, before it is sent.
pub(super) struct Plan {
    /// Makes each attempt, given the machine's name.
    pub attempt: Box<dyn FnMut(&str) -> Request + Send>,
    pub writes_volume: bool,
    /// The pages of memory that it is known to write.
    pub written_pages: Vec<u32>,
}

/// What a fault has left to repair, so that later answers can be checked.
pub(super) struct Repairs {
    /// Some pages of memory that no digest can be checked against until they are written again.
    pub unsure: Vec<u64>,
    /// Whether the machine has booted again, and so lost its data, since the last request.
    pub lost_memory: bool,
}

/// One machine's guest, as the load knows it.
pub(super) trait Guest: Send {
    /// The image and the size of a machine for this guest.
    fn settings(&self, load: &Workload) -> NewMachine;
    /// The program to install in a new machine, if it needs one.
    fn service(&self, _: &Workload) -> Option<Service> {
        None
    }
    /// The requests that give a new machine its data.
    fn fill(&self, load: &Workload) -> Vec<Plan>;
    /// The next request of the load.
    fn plan(&mut self, load: &Workload, waking: bool, repairs: Repairs) -> Plan;
    /// A request that reads what the load wrote to the disks, if it wrote anything.
    fn final_read(&self) -> Option<Plan>;
    /// The guest of a fork of this machine.
    fn fork(&self) -> Box<dyn Guest>;
}

/// The `probe` image.
#[derive(Clone)]
pub(super) struct Probe {
    working_set: WorkingSet,
    /// Data that is still to be written again after a boot.
    refill: Vec<Write>,
}

impl Probe {
    pub fn new(working_set: WorkingSet) -> Self {
        Self { working_set, refill: Vec::new() }
    }
}

impl Guest for Probe {
    fn settings(&self, load: &Workload) -> NewMachine {
        NewMachine { memory_mib: Some(load.memory_mib), ..NewMachine::default() }
    }

    fn fill(&self, load: &Workload) -> Vec<Plan> {
        let writes = self.working_set.fill(load, FILL_PAGES_PER_REQUEST);
        let batches = writes.chunks((FILL_PAGES_PER_REQUEST / writes[0].count).max(1) as usize);
        batches.map(|write| Work { read: Vec::new(), write: write.to_vec() }.into()).collect()
    }

    /// After a fault a request also rewrites pages, so that later answers can be checked and the
    /// working set is data again.
    fn plan(&mut self, load: &Workload, waking: bool, repairs: Repairs) -> Plan {
        let (rng, set) = (&mut rand::rng(), &mut self.working_set);
        let mut work = if waking { set.wake(load, rng) } else { set.touch(load, rng) };
        if repairs.lost_memory {
            self.refill = set.fill(load, MAX_REPAIR_PAGES);
        }
        let mut room = MAX_REPAIR_PAGES;
        while room > 0
            && let Some(write) = self.refill.pop()
        {
            room = room.saturating_sub(write.count);
            work.write.push(write);
        }
        let rewrite = |page| Write { space: Space::Memory, page, count: 1, seed: 0 };
        work.write.extend(repairs.unsure.into_iter().take(room as usize).map(rewrite));
        work.into()
    }

    fn final_read(&self) -> Option<Plan> {
        Some(Work { read: self.working_set.disks()?.into(), write: Vec::new() }.into())
    }

    fn fork(&self) -> Box<dyn Guest> {
        Box::new(self.clone())
    }
}

impl From<Work> for Plan {
    fn from(mut work: Work) -> Self {
        let in_memory = work.write.iter().filter(|write| write.space == Space::Memory);
        let pages = in_memory.flat_map(|write| write.page..write.page + write.count);
        Self {
            written_pages: pages.map(|page| page as u32).collect(),
            writes_volume: work.write.iter().any(|write| write.space == Space::Volume),
            attempt: Box::new(move |name| {
                // The seeds are fresh for a retry too, so that no two writes are alike.
                work.write.iter_mut().for_each(|it| it.seed = rand::random_range(0..SEED_LIMIT));
                Request::work(name, &work)
            }),
        }
    }
}
