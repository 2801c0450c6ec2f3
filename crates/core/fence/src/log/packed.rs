//! A [`Writer`] in as little memory as will hold it, for a log that may not be written for long.

use roost_chunks::PackId;
use roost_types::LogName;
use roost_types::codec::tagged::{self, Tags};

use super::Writer;
use crate::Fence;
use crate::record::{Base, Record};

/// All that a [`Writer`] knows, except whose log it writes.
pub struct PackedWriter {
    /// These bytes never leave the process, so they have every field, whatever the fleet's format.
    last: Box<[u8]>,
    base: Option<Box<Base>>,
    is_marked_early: bool,
    share_mark: Option<Box<PackId>>,
}

impl Writer {
    /// A copy of this writer. Only one of the two can commit, since that fences the other.
    pub fn pack(&self) -> PackedWriter {
        let last = tagged::encode(0, Tags::Present, &self.last).expect("every field has a place");
        PackedWriter {
            last: last[1..].into(),
            base: self.last.base.map(Box::new),
            is_marked_early: self.is_marked_early,
            share_mark: self.share_mark.clone().map(Box::new),
        }
    }
}

impl PackedWriter {
    /// The last entry that the writer committed.
    pub fn last(&self) -> Record {
        let last = tagged::decode(Record::NAME, Tags::Present, &self.last);
        Record { base: self.base.as_deref().copied(), ..last.expect("this process encoded it") }
    }

    /// The writer again, of the log that it had, which is `name`.
    pub fn unpack(&self, fence: &Fence, name: LogName) -> Writer {
        Writer {
            log: fence.log(name),
            last: self.last(),
            in_doubt: None,
            is_hedged: false,
            observer: None,
            is_marked_early: self.is_marked_early,
            share_mark: self.share_mark.as_deref().cloned(),
        }
    }
}
