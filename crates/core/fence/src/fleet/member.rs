//! What a host does about the fleet record once it has joined: it checks the record around every
//! lease that it takes, and helps to raise the format.
//!
//! The format may rise only if every holder of a lease reads the next one, and an old host may be
//! starting at that very moment. So each side writes first and then looks at what the other wrote:
//!
//! | the host that raises | a host that starts |
//! | --- | --- |
//! | sets `raising` in the record | creates its lease, which says what it reads |
//! | reads every lease | reads the record, and clears `raising` if it cannot follow |
//! | raises the format, unless the record has changed | gives its lease up if the format has risen |

use std::collections::BTreeSet;
use std::sync::Arc;

use futures::{StreamExt, stream};
use parking_lot::Mutex;
use roost_store::{Class, ETag, StoreError};
use roost_types::codec::DecodeError;
use roost_types::{FleetFormat, HostName, Incarnation, IncarnationId};
use tokio::sync::watch;

use super::{FleetError, FleetRecord, KEY, LEASES_READ_AT_ONCE};
use crate::lease::{Lease, LeaseState};
use crate::tuning::OBJECT_FAILURES;
use crate::{Fence, FenceError};

/// A process that the fleet record has admitted.
#[derive(Clone)]
pub struct FleetMember {
    fence: Fence,
    id: Arc<str>,
    keys: Arc<[String]>,
    last_seen: Arc<Mutex<(FleetRecord, ETag)>>,
    refusal: watch::Sender<Option<FleetError>>,
}

/// How an attempt to raise the format came out.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Raise {
    /// The fleet is now at this format.
    Reached(FleetFormat),
    /// This host holds a lease or may take another, and does not read the next format.
    HeldBackBy(HostName),
}

impl FleetMember {
    pub(super) fn new(fence: Fence, seen: (FleetRecord, ETag), keys: Vec<String>) -> Self {
        let (id, format) = (seen.0.id.as_str().into(), seen.0.format);
        let (last_seen, refusal) = (Arc::new(Mutex::new(seen)), watch::Sender::default());
        let member = Self { fence, id, keys: keys.into(), last_seen, refusal };
        member.adopt(format);
        member
    }

    /// The fleet's identity.
    pub fn fleet_id(&self) -> &str {
        &self.id
    }

    /// Takes a lease with `acquire`, if the record admits this host both before and after.
    ///
    /// It waits for as long as the bucket is away. If the host is refused it never returns, and
    /// [`FleetMember::refusal`] does.
    pub async fn take_lease(&self, acquire: impl Future<Output = Lease>) -> Lease {
        let refusal = match self.confirm().await {
            Err(refusal) => refusal,
            Ok(()) => {
                let lease = acquire.await;
                let Err(refusal) = self.confirm().await else { return lease };
                lease.resign().await;
                refusal
            }
        };
        self.refusal.send_replace(Some(refusal));
        std::future::pending().await
    }

    /// Completes once the record has refused this host a lease. The process must then exit.
    pub async fn refusal(&self) -> FleetError {
        let mut refusals = self.refusal.subscribe();
        let refusal = refusals.wait_for(Option::is_some).await.ok().and_then(|it| it.clone());
        refusal.expect("the sender is in `self`, and has sent a refusal")
    }

    /// The processor that `choose` takes from the fleet's list, or else names itself, which adds it to the
    /// list. None if the fleet has no list, unless this `may_begin` one. It waits while the bucket is away.
    pub async fn choose_cpu_model(
        &self,
        may_begin: bool,
        choose: impl AsyncFn(Vec<String>) -> Option<String>,
    ) -> Result<Option<String>, FleetError> {
        let (mut seen, mut failures) = (Ok(self.last_seen.lock().clone()), 0);
        loop {
            let attempt = async {
                let (mut record, etag) = seen?;
                if may_begin {
                    record.cpu_models.get_or_insert_default();
                }
                let Some(models) = &mut record.cpu_models else { return Ok(None) };
                let chosen = choose(models.clone()).await;
                if let Some(new) = chosen.as_ref().filter(|it| !models.contains(it)) {
                    models.push(new.clone());
                    *self.last_seen.lock() = self.fence.write_fleet(record, Some(etag)).await?;
                }
                Ok::<_, FleetError>(chosen)
            };
            match attempt.await {
                // Another host may have named one meanwhile, which then comes first.
                Err(error) if error.is_transient() => self.fence.back_off(failures).await,
                outcome => return outcome,
            }
            (seen, failures) = (self.read(Class::Waiting).await, failures + 1);
        }
    }

    async fn confirm(&self) -> Result<(), FleetError> {
        let mut failures = 0;
        loop {
            match self.confirm_once(failures).await {
                Err(error) if error.is_transient() => self.fence.back_off(failures).await,
                // Nobody can change the keys or the format of a record that is spoilt, so this host
                // goes on by what it last read.
                Err(FleetError::Fence(
                    error @ FenceError::Unreadable { cause: DecodeError::Malformed(_), .. },
                )) => {
                    self.fence.warn_of(KEY, error);
                    return Ok(());
                }
                outcome => return outcome,
            }
            failures += 1;
        }
    }

    async fn confirm_once(&self, failures: u32) -> Result<(), FleetError> {
        let (record, etag) = match self.read(Class::Waiting).await {
            Err(FleetError::Fence(FenceError::Store(error))) if failures >= OBJECT_FAILURES => {
                self.last_seen_if_unchanged(error).await?
            }
            found => found?,
        };
        record.check_keys(&self.keys)?;
        if record.raising && record.format == self.fence.env.formats().max() {
            self.fence.write_fleet(FleetRecord { raising: false, ..record }, Some(etag)).await?;
        }
        Ok(())
    }

    /// For a store that fails the record's reads with `error`, and may serve all else. No ETag of
    /// the record ever comes back, so a listing can show that it has not changed.
    async fn last_seen_if_unchanged(
        &self,
        error: StoreError,
    ) -> Result<(FleetRecord, ETag), StoreError> {
        let (record, etag) = self.last_seen.lock().clone();
        let listed = self.fence.bucket.list(KEY, None, Class::Waiting).await?.objects;
        if !listed.iter().any(|it| it.key == KEY && it.etag.as_ref() == Some(&etag)) {
            return Err(error);
        }
        self.fence.warn_of(KEY, error);
        Ok((record, etag))
    }

    /// Reads the record, and from now on writes the format that it names.
    pub async fn follow_format(&self) -> Result<(), FleetError> {
        self.read(Class::Background).await.map(drop)
    }

    async fn read(&self, class: Class) -> Result<(FleetRecord, ETag), FleetError> {
        let found = self.fence.read_tagged_fleet(class).await?;
        let found = found.filter(|(it, _)| it.id == *self.id && it.format >= FleetFormat::OLDEST);
        let (record, etag) = found.ok_or(FleetError::Replaced)?;
        record.check_format(self.fence.env.formats())?;
        self.adopt(record.format);
        *self.last_seen.lock() = (record.clone(), etag.clone());
        Ok((record, etag))
    }

    fn adopt(&self, format: FleetFormat) {
        metrics::gauge!("roost_fleet_format").set(format.0);
        if self.fence.env.formats().advance_to(format) {
            tracing::info!(%format, "writing the fleet's format");
        }
    }

    /// Raises the fleet's format by one, if this host and every other holder of a lease reads that.
    ///
    /// `heard_of` are the incarnations that gossip knows, whose leases are read even if a listing
    /// omits them. A lease that has ended counts too if its holder `may_rejoin`.
    pub async fn raise_format(
        &self,
        heard_of: &[IncarnationId],
        may_rejoin: impl Fn(&Incarnation) -> bool,
    ) -> Result<Raise, FleetError> {
        let (mut record, mut etag) = self.read(Class::Background).await?;
        let next = record.format.next();
        if next > self.fence.env.formats().max() {
            return Ok(Raise::Reached(record.format));
        }
        if !record.raising {
            let raising = FleetRecord { raising: true, ..record };
            (record, etag) = self.fence.write_fleet(raising, Some(etag)).await?;
        }
        if let Some(host) = self.holder_below(next, heard_of, may_rejoin).await? {
            return Ok(Raise::HeldBackBy(host));
        }
        let raised = FleetRecord { format: next, raising: false, ..record };
        let written = self.fence.write_fleet(raised, Some(etag)).await?;
        *self.last_seen.lock() = written;
        self.adopt(next);
        Ok(Raise::Reached(next))
    }

    /// A host that has a lease or may take another, and which does not read `format`.
    async fn holder_below(
        &self,
        format: FleetFormat,
        heard_of: &[IncarnationId],
        may_rejoin: impl Fn(&Incarnation) -> bool,
    ) -> Result<Option<HostName>, FenceError> {
        let mut incarnations = BTreeSet::from_iter(self.fence.leases(Class::Background).await?);
        incarnations.extend(heard_of);
        let read = |incarnation| self.fence.read_lease(incarnation, Class::Background);
        let mut leases = stream::iter(incarnations).map(read).buffered(LEASES_READ_AT_ONCE);
        while let Some(lease) = leases.next().await {
            let Some(lease) = lease?.map(|lease| lease.record) else { continue };
            if lease.max_format < format
                && (lease.state != LeaseState::Ended || may_rejoin(&lease.incarnation))
            {
                return Ok(Some(lease.incarnation.host));
            }
        }
        Ok(None)
    }
}
