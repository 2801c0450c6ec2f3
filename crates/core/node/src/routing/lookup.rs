//! Reading a record from the bucket, for when the replica lacks it or may be behind.

use roost_fence::record::Record;
use roost_store::Class;
use roost_types::{Code, Error, Instant, LogName, Result};

use crate::local::LocalIncarnation;

impl LocalIncarnation {
    /// Reads what lives at `log` from the bucket, within this host's budget for that.
    pub async fn look_up(&self, log: &LogName, deadline: Instant) -> Result<Record> {
        self.allow_lookup()?;
        metrics::counter!("roost_lookups_total").increment(1);
        self.read(log, deadline).await
    }

    pub(super) fn allow_lookup(&self) -> Result<()> {
        let flood = || Code::Overloaded.because("too many requests for names that are not known");
        self.lookups.spend(self.env.now()).then_some(()).ok_or_else(flood)
    }

    /// Reads what lives at `log` from the bucket.
    pub async fn read(&self, log: &LogName, deadline: Instant) -> Result<Record> {
        let (hint, log) = (self.known_position(log), self.fence.log(log.clone()));
        let tail = self.env.timeout_at(deadline, log.tail_near(hint, Class::Waiting)).await;
        let late = |_| Code::Unavailable.because("the bucket did not answer in time");
        let tail = tail.map_err(late)??;
        let record = tail.map(|tail| tail.record);
        if let Some(record) = &record {
            self.observe(log.name(), record);
        }
        record.filter(|record| record.birth().is_some()).ok_or_else(|| not_found(log.name()))
    }
}

pub(crate) fn not_found(log: &LogName) -> Error {
    Code::NotFound.because(format!("there is no {log}"))
}
