//! Roost's vocabulary. Every other crate speaks in these types, and this one depends on none of
//! them.

pub mod codec;
pub mod egress;
mod encrypted;
mod env;
mod error;
mod event;
mod formats;
mod ids;
mod labels;
mod name;
mod network;
mod packed_map;
mod platform;
mod profile;
mod rate_limit;
mod row;
mod runtime;
mod schedule;
mod settings;
mod software;
mod steady_clock;
mod trace;
pub mod tuning;
mod went_back;

pub use encrypted::Encrypted;
pub use env::{Elapsed, Env, Instant, Runtime, Safeguard, Task};
pub use error::{Code, Error, Result};
pub use event::{Event, EventKind};
pub use formats::{FleetFormat, Formats};
pub use ids::{Epoch, Incarnation, IncarnationId, Kind, Life, LogName, Position, ProjectId};
pub use labels::PackedLabels;
pub use name::{HostName, Name, Zone};
pub use network::{CallError, MAX_DATAGRAM_BYTES, Network, Service};
pub use packed_map::PackedMap;
pub use platform::{Conflict, Platform};
pub use profile::{OnTimeout, Pairs, Profile, Purpose, ServiceCounts, Sketch};
pub use rate_limit::{Rate, RateLimit};
pub use roost_boxed::boxed;
pub use row::{MachineRow, Row, Value};
#[cfg(feature = "test-hooks")]
pub use runtime::REMOVED_SAFEGUARDS;
pub use runtime::{SystemRuntime, TokioTimeRuntime};
pub use schedule::Schedule;
pub use settings::{Drivers, Ports, Settings, Shape, Update};
pub use software::{Software, SoftwareId};
pub use trace::TraceId;

/// `text` without what a file puts around one line: a byte order mark, and line endings.
pub fn one_line(text: &str) -> &str {
    text.trim_start_matches('\u{feff}').trim_end_matches(['\r', '\n'])
}

/// A PEM file without what hides a line from its parser: byte order marks, which `cat` may have put
/// anywhere, and spaces around a line.
pub fn pem_text(file: &[u8]) -> Vec<u8> {
    let text = String::from_utf8_lossy(file).replace('\u{feff}', "");
    Vec::from_iter(text.lines().map(str::trim)).join("\n").into()
}

/// The size of a page of memory or disk, and so of a chunk.
pub const PAGE_BYTES: usize = 4096;

/// How many pages make a mebibyte.
pub const PAGES_PER_MIB: u64 = (1 << 20) / PAGE_BYTES as u64;
pub use went_back::WentBack;
