//! The guests of the Linux reference load: HTTP servers with a large heap of small objects.
//!
//! A request is the probe's `POST /work`, with an object in the place of each page, so the checker
//! judges both kinds of guest in the same way. All that a digest needs of a page is the sum of its
//! words. A server could not work that out quickly under emulation, so each write brings its sum
//! in `values`. The object keeps it sealed with a checksum of a fresh random payload and of its own
//! number. So a stale, misplaced or damaged object gives a wrong digest.

use rand::Rng;
use roost_client::probe::{FIRST_FREE_PAGE, Read, SEED_LIMIT, Space, Write, page_sum};
use roost_client::{Method, NewMachine, Request};
use serde_json::json;

use super::guest::{Guest, Plan, Repairs};
use super::workload::{GuestKind, Workload};
use crate::generator::linux::Service;

/// The image that these servers run in. It is `base` with Node added.
pub const IMAGE: &str = "reference-load";
/// Each object has a payload of 1,000 bytes.
const OBJECTS_PER_MIB: u64 = 1049;
const READS: usize = 40;
const WRITES: usize = 8;

#[derive(Clone, Copy)]
pub(super) struct Server {
    file: &'static str,
    interpreter: &'static str,
    source: &'static str,
}

impl Server {
    /// The server of the machine or parent with this number, or None if the guests are probes.
    pub fn new(kind: GuestKind, number: usize) -> Option<Self> {
        let (interpreter, file, source) = match (kind, number % 2) {
            (GuestKind::Probe, _) => return None,
            (GuestKind::Python, _) | (GuestKind::Linux, 0) => {
                ("python3", "server.py", include_str!("servers/server.py"))
            }
            (GuestKind::Node | GuestKind::Linux, _) => {
                ("node", "server.js", include_str!("servers/server.js"))
            }
            (GuestKind::Perl, _) => ("perl", "server.pl", include_str!("servers/server.pl")),
        };
        Some(Self { file, interpreter, source })
    }
}

fn objects(load: &Workload) -> u64 {
    load.fill_mib * OBJECTS_PER_MIB
}

/// An object from the hot tenth of the heap, or else from anywhere in it.
fn draw(load: &Workload, rng: &mut impl Rng) -> u64 {
    let end = if rng.random_bool(load.hot_share) { objects(load) / 10 } else { objects(load) };
    rng.random_range(FIRST_FREE_PAGE..end)
}

impl Guest for Server {
    fn settings(&self, load: &Workload) -> NewMachine {
        let (image, memory_mib) = (Some(IMAGE.into()), Some(load.memory_mib));
        NewMachine { image, memory_mib, ..NewMachine::default() }
    }

    fn service(&self, load: &Workload) -> Option<Service> {
        let Self { file, interpreter, source } = *self;
        Some(Service { file, source, command: format!("{interpreter} /{file} {}", objects(load)) })
    }

    /// A server fills its own heap when it starts.
    fn fill(&self, _: &Workload) -> Vec<Plan> {
        Vec::new()
    }

    fn plan(&mut self, load: &Workload, _waking: bool, repairs: Repairs) -> Plan {
        let (rng, space) = (&mut rand::rng(), Space::Memory);
        let read: Vec<_> =
            (0..READS).map(|_| Read { space, page: draw(load, rng), count: 1 }).collect();
        let mut written: Vec<_> = (0..WRITES).map(|_| draw(load, rng)).collect();
        written.extend(repairs.unsure);
        let attempt = move |name: &str| {
            let fresh = |space, page| Write {
                space,
                page,
                count: 1,
                seed: rand::random_range(0..SEED_LIMIT),
            };
            let mut write: Vec<_> = written.iter().map(|page| fresh(space, *page)).collect();
            let values: Vec<_> =
                write.iter().map(|it| format!("{:016x}", page_sum(it.seed, it.page))).collect();
            // This tells the checker of the line that the server appends to its log.
            write.push(fresh(Space::Disk, 0));
            let work = json!({ "read": read, "write": write, "values": values });
            Request::machine(name, Method::POST, "/work").json(&work)
        };
        Plan { attempt: Box::new(attempt), writes_volume: false, written_pages: Vec::new() }
    }

    fn final_read(&self) -> Option<Plan> {
        None
    }

    fn fork(&self) -> Box<dyn Guest> {
        Box::new(*self)
    }
}
