//! All that one run measured, in a form that can be saved and joined with other generators'.

use std::collections::BTreeSet;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::costs::Costs;
use super::memory::PausedMemory;
use crate::checker;
use crate::generator::open_loop::{Creation, Measurements, Workload};

/// The last byte but one is the format's version.
const HEADER: &[u8] = b"roost bench record 6\n";

#[derive(Debug, thiserror::Error)]
pub(super) enum RecordError {
    #[error("not a record of this version of `roost-test bench`")]
    Foreign,
    #[error("a damaged record: {0}")]
    Damaged(#[from] postcard::Error),
    #[error("a record of another length of time or another load")]
    Unlike,
    #[error("a record that is among the others already")]
    Twice,
}

/// Times are in microseconds.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Record {
    /// One for each generator.
    pub loads: Vec<Workload>,
    pub load_factor: f64,
    pub hosts: usize,
    pub duration: Duration,
    pub creation: Creation,
    pub measurements: Measurements,
    pub verdict: checker::Report,
    pub floor: Vec<u32>,
    pub floor_under_load: Vec<u32>,
    pub bucket_reads: Vec<u32>,
    pub bucket_writes: Vec<u32>,
    /// Of the whole fleet, and so measured by the first generator alone.
    pub costs: Option<Costs>,
    pub killed: BTreeSet<String>,
    pub caches_wiped: bool,
    /// Only the last stage has this, since measuring it ends the hosts.
    pub paused: Option<PausedMemory>,
}

impl Record {
    pub fn encode(&self) -> Result<Vec<u8>, RecordError> {
        Ok(postcard::to_extend(self, HEADER.to_vec())?)
    }

    pub fn decode(bytes: &[u8]) -> Result<Self, RecordError> {
        Ok(postcard::from_bytes(bytes.strip_prefix(HEADER).ok_or(RecordError::Foreign)?)?)
    }

    pub fn merge(&mut self, other: Self) -> Result<(), RecordError> {
        let known =
            |load: &Workload| self.loads.iter().any(|own| own.name_prefix == load.name_prefix);
        if (self.duration, self.load_factor) != (other.duration, other.load_factor) {
            return Err(RecordError::Unlike);
        } else if other.loads.iter().any(known) {
            return Err(RecordError::Twice);
        }
        self.loads.extend(other.loads);
        self.creation.from = self.creation.from.min(other.creation.from);
        self.creation.to = self.creation.to.max(other.creation.to);
        self.measurements.merge(other.measurements);
        self.verdict.merge(&other.verdict);
        self.floor.extend(other.floor);
        self.floor_under_load.extend(other.floor_under_load);
        self.bucket_reads.extend(other.bucket_reads);
        self.bucket_writes.extend(other.bucket_writes);
        self.costs = self.costs.take().or(other.costs);
        self.killed.extend(other.killed);
        self.caches_wiped |= other.caches_wiped;
        Ok(())
    }
}
