//! A time in which no command was started.
//!
//! It may have been an outage of the bucket, in which a host takes a command's end and cannot pass it on. The
//! agent cannot tell, so the readers of all that ended then are given their time to come back once it is over.

use std::ops::Range;

use roost_types::tuning::REQUEST_DEADLINE;
use tokio::time::Instant;

use crate::tuning::RETURN_TIMEOUT;

#[derive(Default)]
pub struct Lull {
    last_start: Option<Instant>,
    latest: Option<Range<Instant>>,
}

impl Lull {
    /// Gives the latest one, if its readers may yet come back.
    pub fn note_start(&mut self) -> Option<Range<Instant>> {
        let now = Instant::now();
        // A host holds an end for this long before it gives that up.
        if let Some(last) = self.last_start.replace(now).filter(|it| now - *it >= REQUEST_DEADLINE)
        {
            self.latest = Some(last..now);
        }
        self.latest.clone().filter(|it| now - it.end < RETURN_TIMEOUT)
    }
}
