//! Measuring what projects' machines use on this host, and adding that to its record in the bucket.
//!
//! It samples, so neither a request nor a wake does anything for it.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use roost_fence::FenceError;
use roost_fence::usage::{Held, HostUsage, Spent};
use roost_store::Class;
use roost_types::tuning::SHORT_PAUSE;
use roost_types::{IncarnationId, Name, Result};

use super::Node;
use super::holdings::OwnList;
use crate::machine::ClaimWatch;
use crate::tuning::api::{LAST_USAGE_WRITTEN_WITHIN, USAGE_SAMPLED_EVERY, USAGE_WRITTEN_EVERY};

/// Only hosts of one name add to one record.
const ADDITIONS_REMEMBERED: usize = 64;

#[derive(Default)]
pub(super) struct Meter {
    /// By machine.
    unsettled: Mutex<BTreeMap<Name, Unsettled>>,
    /// What has been used since the last addition was begun.
    fresh: Mutex<BTreeMap<Name, Spent>>,
    writer: tokio::sync::Mutex<Writer>,
}

/// What a guest has used since its claim was last seen to be live. It may yet turn out that another host
/// has run the machine meanwhile, and has counted that time.
struct Unsettled {
    project: Name,
    spent: Spent,
    claim: ClaimWatch,
}

impl Meter {
    /// Counts what was used under the claims that are live, and drops what was under those that were lost.
    fn settle(&self) {
        self.unsettled.lock().retain(|_, it| {
            // A claim that has been abandoned is not renewed, so this is asked first.
            let (is_abandoned, is_live) = (it.claim.is_abandoned(), it.claim.is_live());
            if is_live {
                *self.fresh.lock().entry(it.project.clone()).or_default() += it.spent;
            }
            !is_live && !is_abandoned
        });
    }
}

#[derive(Default)]
struct Writer {
    /// An addition, with its id, that is sent again until it is known to have landed.
    in_doubt: Option<(u64, BTreeMap<Name, Spent>)>,
    /// What the record was last told that this host has, and under which incarnation.
    held: BTreeMap<Name, Held>,
    holder: Option<IncarnationId>,
}

#[roost_types::boxed]
impl Node {
    /// Keeps this host's record and its list, for as long as the host runs. It writes nothing while no project
    /// has a machine here.
    pub async fn meter_usage(self) {
        let write = async {
            let mut list = OwnList::default();
            loop {
                self.env().sleep(USAGE_WRITTEN_EVERY).await;
                let held = self.list_holdings(&mut list).await;
                // A host of the same name may have written at the same moment.
                if self.write_usage(Some(&held)).await.is_err()
                    && let Err(error) = self.write_usage(Some(&held)).await
                {
                    tracing::warn!(%error, "cannot record projects' usage yet");
                }
                self.follow_leftovers(&mut list).await;
            }
        };
        futures::join!(self.sample_usage(), write, self.sweep_usage());
    }

    async fn sample_usage(&self) {
        let mut last = self.env().now();
        loop {
            self.env().sleep(USAGE_SAMPLED_EVERY).await;
            self.note_missing_hosts();
            let now = self.env().now();
            // While a host is stopped, its guests serve nobody.
            let passed = (now - std::mem::replace(&mut last, now)).min(5 * USAGE_SAMPLED_EVERY);
            let mut counted = self.host.counted_cpu_ms.lock();
            counted.retain(|_, (guest, _)| guest.strong_count() > 0);
            let meter = &self.state.projects.meter;
            for running in self.local().machines.running_for_projects() {
                let (name, guest) = (running.name, running.guest);
                let (ms, this) = (|time: Duration| time.as_millis() as u64, Arc::downgrade(&guest));
                let before =
                    counted.get(&name).filter(|it| it.0.ptr_eq(&this)).map_or(0, |it| it.1);
                let cpu_ms = guest.usage().map_or(0, |it| ms(it.cpu_time)).saturating_sub(before);
                counted.insert(name.clone(), (this, before + cpu_ms));
                let (claim, mut spent) = (running.claim, Spent { awake_ms: ms(passed), cpu_ms });
                let mut unsettled = meter.unsettled.lock();
                if let Some(earlier) = unsettled.remove(&name).filter(|it| it.claim.is_same(&claim))
                {
                    spent += earlier.spent;
                }
                unsettled.insert(name, Unsettled { project: running.project, spent, claim });
            }
            meter.settle();
        }
    }

    /// Adds all that this host has yet to record, as it exits.
    pub async fn write_last_usage(&self) {
        self.state.projects.meter.settle();
        let writing = async {
            // The first write may only repeat an addition that was in doubt.
            let mut writes =
                1 + usize::from(self.state.projects.meter.writer.lock().await.in_doubt.is_some());
            while writes > 0 {
                match self.write_usage(None).await {
                    Ok(()) => writes -= 1,
                    Err(_) => self.env().sleep(SHORT_PAUSE).await,
                }
            }
        };
        if self.env().timeout(LAST_USAGE_WRITTEN_WITHIN, writing).await.is_err() {
            tracing::warn!("cannot record projects' latest usage");
        }
    }

    /// Adds to this host's usage record what it lacks, and what is `held` now if that has been measured. If that
    /// fails, the next call does it.
    async fn write_usage(&self, held: Option<&BTreeMap<Name, Held>>) -> Result<()> {
        let mut writer = self.state.projects.meter.writer.lock().await;
        let (holder, held) = (self.local().id(), held.unwrap_or(&writer.held).clone());
        if writer.in_doubt.is_none() {
            let fresh = std::mem::take(&mut *self.state.projects.meter.fresh.lock());
            let is_same_holder = held.is_empty() || Some(holder) == writer.holder;
            if fresh.is_empty() && held == writer.held && is_same_holder {
                return Ok(());
            }
            writer.in_doubt = Some((self.env().random(), fresh));
        }
        let addition = writer.in_doubt.as_ref().expect("it has just been set");
        self.in_time(self.add_usage(addition, holder, held.clone())).await?;
        (writer.in_doubt, writer.held, writer.holder) = (None, held, Some(holder));
        Ok(())
    }

    async fn add_usage(
        &self,
        (id, more): &(u64, BTreeMap<Name, Spent>),
        holder: IncarnationId,
        held: BTreeMap<Name, Held>,
    ) -> Result<(), FenceError> {
        let (fence, host) = (&self.host.fence, &self.host.config.host);
        let (record, etag) = fence.read_usage(host, Class::Flush).await?.unzip();
        let mut record = HostUsage { holder: Some(holder), held, ..record.unwrap_or_default() };
        if !record.additions.contains(id) {
            record.additions.drain(..record.additions.len().saturating_sub(ADDITIONS_REMEMBERED));
            record.additions.push(*id);
            for (project, &spent) in more {
                *record.spent.entry(project.clone()).or_default() += spent;
            }
        }
        Ok(fence.write_usage(host, &record, etag).await.map(drop)?)
    }
}
