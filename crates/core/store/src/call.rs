//! One call to the bucket: which limit it waits for, and how long it is given.

use std::time::Duration;

use crate::limiter::Folder;
use crate::meters::Operation;
use crate::timeouts::usual_allowance;
use crate::tuning::{
    MAX_BACKGROUND_WAIT, MAX_REQUEST_WAIT, READ_TIMEOUT, SMALL_CALL_BYTES, TINY_CALL_BYTES,
};
use crate::{Class, PartialBody, Progress, Work};

#[derive(Clone, Copy)]
pub(crate) struct Call<'a> {
    pub operation: Operation,
    pub folder: Folder,
    pub class: Class,
    /// How much it will move, if that is known.
    pub size_bytes: u64,
    /// Shows how far a streamed read has got.
    pub received: Option<&'a PartialBody>,
    /// Shows how far any other call has got, if that can be seen.
    pub progress: Option<&'a Progress>,
    /// Whether it may be sent again after an attempt that had no clear answer.
    pub is_repeatable: bool,
}

impl<'a> Call<'a> {
    pub fn new(operation: Operation, key: &str, class: Class, size_bytes: u64) -> Self {
        let (folder, is_repeatable) = (Folder::of(operation, key), operation != Operation::Put);
        Self { operation, folder, class, size_bytes, received: None, progress: None, is_repeatable }
    }

    pub fn counted_in(self, progress: &'a Progress) -> Self {
        Self { progress: Some(progress), ..self }
    }

    pub fn progress_bytes(self) -> u64 {
        self.received.map_or(0, PartialBody::bytes) + self.progress.map_or(0, Progress::bytes)
    }

    /// Whether it takes a while on a narrow link, and cannot resume if it is cut off.
    pub fn is_transfer(self) -> bool {
        self.size_bytes > TINY_CALL_BYTES && self.received.is_none() && self.class != Class::Lease
    }

    pub fn is_upload(self) -> bool {
        self.is_transfer() && self.operation == Operation::Put
    }

    /// The concurrency limit that it waits for, if any.
    pub fn work(self) -> Option<Work> {
        match (self.operation, self.size_bytes > SMALL_CALL_BYTES) {
            _ if !self.is_transfer() => None,
            (Operation::Put, true) => Some(Work::Upload),
            (Operation::Put, false) => Some(Work::SmallUpload),
            (_, is_large) => is_large.then_some(Work::Download),
        }
    }

    /// The class in which it queues for the rate limit. A transfer has its room on the link by
    /// then, which more urgent ones may be waiting for. A flush needs many bytes but few calls, so
    /// here it takes no turns from requests.
    pub fn queueing_class(self) -> Class {
        match self.class {
            Class::Flush => Class::Suspend,
            Class::Background if self.work().is_some() => Class::Suspend,
            class => class,
        }
    }

    /// For how long it may queue and be retried. An attempt in flight is not cut short by this.
    pub fn max_wait(self) -> Duration {
        match self.class {
            Class::Lease | Class::Waiting | Class::Create => MAX_REQUEST_WAIT,
            Class::Flush | Class::Suspend | Class::Background => MAX_BACKGROUND_WAIT,
        }
    }

    pub fn timeout(self, failures: u32, doublings: u32) -> Duration {
        let base = match self.operation {
            Operation::Get | Operation::List => READ_TIMEOUT,
            Operation::Put | Operation::Delete => 2 * READ_TIMEOUT,
        };
        base * (1 << failures) + usual_allowance(self.size_bytes) * (1 << doublings)
    }
}
