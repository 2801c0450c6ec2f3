//! Changes to the fleet record that need hosts to have stopped: a new key in one step, and the
//! upgrade of a fleet whose format this build no longer writes.
//!
//! A silent host may only be frozen, so its lease is revoked. It then needs a new one, for which
//! the record refuses it.

use futures::{StreamExt, TryStreamExt, stream};
use roost_store::{Class, ETag};
use roost_types::{FleetFormat, HostName, IncarnationId};

use super::{FleetError, FleetRecord, LEASES_READ_AT_ONCE};
use crate::lease::{LeaseRecord, LeaseState, LeaseVersion, TERM};
use crate::tuning::{WATCH_INTERVAL, renewal_interval};
use crate::{Fence, FenceError};

#[roost_types::boxed]
impl Fence {
    /// Replaces the fleet's keys, whatever they were, unless a host is renewing its lease.
    pub async fn set_fleet_keys(
        &self,
        fingerprints: impl Fn(&str) -> Vec<String>,
    ) -> Result<(), FleetError> {
        let (record, etag) = self.find_fleet().await?.ok_or(FleetError::Absent)?;
        self.silent_holders(|_| true, FleetError::HostRunning).await?;
        let keys = fingerprints(&record.id);
        self.write_fleet(FleetRecord { keys, ..record }, Some(etag)).await?;
        // This listing follows the write, so a lease that it lacks is checked against the new keys.
        Ok(self.revoke_all(self.leases(Class::Waiting).await?).await?)
    }

    /// Raises a fleet's format to [`FleetFormat::OLDEST`], unless a host that does not read that is
    /// running. It takes the same steps as [a running fleet](super::member) does, one format at a
    /// time, because an old host may be starting and knows no others.
    pub(super) async fn raise_to_oldest(
        &self,
        (mut record, mut etag): (FleetRecord, ETag),
    ) -> Result<(), FleetError> {
        let format = record.format;
        let running = |host| FleetError::OldHostRunning { host, format };
        let is_old = |lease: &LeaseRecord| {
            lease.max_format < FleetFormat::OLDEST && lease.state == LeaseState::Held
        };
        self.revoke_all(self.silent_holders(is_old, running).await?).await?;
        while record.format < FleetFormat::OLDEST {
            let raising = FleetRecord { raising: true, ..record };
            (record, etag) = self.write_fleet(raising, Some(etag)).await?;
            if let Some(lease) = self.open_leases(is_old).await?.pop() {
                return Err(running(lease.record.incarnation.host));
            }
            let raised = FleetRecord { format: record.format.next(), raising: false, ..record };
            (record, etag) = self.write_fleet(raised, Some(etag)).await?;
        }
        tracing::info!(from = %format, to = %record.format, "raised the format of a stopped fleet");
        Ok(())
    }

    /// The holders of the open leases that `counts` accepts, once each has missed its renewal. If
    /// one of them shows life instead, the error is `running` with its name.
    async fn silent_holders(
        &self,
        counts: impl Fn(&LeaseRecord) -> bool + Copy,
        running: impl Fn(HostName) -> FleetError,
    ) -> Result<Vec<IncarnationId>, FleetError> {
        let before = self.open_leases(counts).await?;
        let intervals = before.iter().map(|lease| renewal_interval(lease.record.ride_out()) + TERM);
        let until = self.env.now() + intervals.max().unwrap_or_default();
        loop {
            let is_last_look = self.env.now() >= until;
            let mut leases = self.open_leases(counts).await?.into_iter();
            if let Some(renewed) = leases.find(|lease| !before.contains(lease)) {
                return Err(running(renewed.record.incarnation.host));
            }
            if is_last_look {
                return Ok(before.iter().map(|lease| lease.record.incarnation.id).collect());
            }
            self.env.sleep(WATCH_INTERVAL).await;
        }
    }

    async fn revoke_all(&self, holders: Vec<IncarnationId>) -> Result<(), FenceError> {
        let revocations = stream::iter(holders).map(async |holder| {
            match self.revoke(holder).await {
                // The holder of a lease that cannot be read ends it by itself.
                Ok(()) | Err(FenceError::Unreadable { .. }) => Ok(()),
                Err(error) => Err(error),
            }
        });
        revocations.buffered(LEASES_READ_AT_ONCE).try_collect().await
    }

    /// The leases that have not ended, and that `counts` accepts. One that cannot be read is being
    /// renewed by nobody.
    async fn open_leases(
        &self,
        counts: impl Fn(&LeaseRecord) -> bool,
    ) -> Result<Vec<LeaseVersion>, FenceError> {
        let read = async |incarnation| match self.read_lease(incarnation, Class::Waiting).await {
            Err(FenceError::Unreadable { .. }) => Ok(None),
            lease => lease,
        };
        let incarnations = stream::iter(self.leases(Class::Waiting).await?);
        let leases: Vec<_> =
            incarnations.map(read).buffered(LEASES_READ_AT_ONCE).try_collect().await?;
        let leases = leases.into_iter().flatten();
        Ok(leases.filter(|it| it.record.state != LeaseState::Ended && counts(&it.record)).collect())
    }
}
