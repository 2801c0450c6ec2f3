//! Which builds may give their image a name, and in what order.
//!
//! A build bids for each of its names when it is ordered. One that is about to name its image overtakes
//! the bids before its own, and a delete revokes them all. Every change is a conditional write, so no
//! clock decides which of two builds is the later.

use std::collections::BTreeMap;

use roost_types::{Name, Result};
use serde::{Deserialize, Serialize};
use uuid::Uuid;

use super::{CLASS, Records, date_of, failed, whole_key};
use crate::tuning::{KEEP_BIDS_FOR, MAX_BIDS};

/// The bids for one name.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Bids {
    /// It makes each version differ from all before it, so that a write which lands late is refused.
    revision: u64,
    /// The builds that may take the name, earliest first.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub builds: Vec<Uuid>,
    /// Those that may no longer take it, each with the later build that has overtaken it.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub overtaken: BTreeMap<Uuid, Uuid>,
    /// Those that a delete has revoked, until it has shut them out of the name's log.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub revoked: Vec<Uuid>,
}

impl Bids {
    /// Overtakes the bids before that of `build`, and says whether it may take the name.
    pub fn overtake(&mut self, build: Uuid) -> bool {
        let place = self.builds.iter().position(|&it| it == build);
        self.overtaken.extend(self.builds.drain(..place.unwrap_or(0)).map(|it| (it, build)));
        place.is_some()
    }

    /// Overtakes the bids of the `earlier` builds for `build`, which has none of its own.
    pub fn overtake_without_bid(&mut self, earlier: &[Uuid], build: Uuid) {
        let overtaken = self.builds.extract_if(.., |it| earlier.contains(it));
        self.overtaken.extend(overtaken.map(|it| (it, build)));
    }

    /// Whether `build` has a bid, overtaken or not.
    pub fn has(&self, build: Uuid) -> bool {
        self.builds.contains(&build) || self.overtaken.contains_key(&build)
    }

    /// Keeps the bids of the builds that `stays` picks.
    pub fn retain(&mut self, stays: impl Fn(Uuid) -> bool) {
        self.builds.retain(|&it| stays(it));
        self.overtaken.retain(|&it, _| stays(it));
    }

    /// Revokes the bid of `build`, and those before it that could still take the name.
    pub fn revoke_up_to(&mut self, build: Uuid) {
        let count = self.builds.iter().position(|&it| it == build).map_or(0, |place| place + 1);
        self.revoked.extend(self.overtaken.remove(&build).map(|_| build));
        self.revoked.extend(self.builds.drain(..count));
    }

    pub fn revoke_all(&mut self) {
        self.revoked.extend(std::mem::take(&mut self.overtaken).into_keys());
        self.revoked.append(&mut self.builds);
    }
}

fn key(start: &str) -> String {
    format!("bids/{start}")
}

impl Records {
    pub async fn bids(&self, name: &Name) -> Result<Bids> {
        Ok(self.get(&key(name.as_str())).await?.unwrap_or_default())
    }

    /// If another host writes the bids meanwhile, `change` is asked again.
    pub async fn change_bids<T>(&self, name: &Name, change: impl Fn(&mut Bids) -> T) -> Result<T> {
        let key = key(name.as_str());
        loop {
            let (found, version) = self.get_with_version::<Bids>(&key).await?;
            let found = found.unwrap_or_default();
            let mut bids = found.clone();
            let outcome = change(&mut bids);
            let revision = found.revision.wrapping_add(1);
            if bids == found || self.swap(&key, version, &Bids { revision, ..bids }).await? {
                return Ok(outcome);
            }
        }
    }

    /// Gives `build` the last bid for `name`.
    pub async fn bid(&self, name: &Name, build: Uuid) -> Result<()> {
        let add = |bids: &mut Bids| {
            bids.retain(|it| !self.is_older(date_of(it), KEEP_BIDS_FOR));
            if !bids.has(build) && !bids.revoked.contains(&build) {
                bids.builds.push(build);
            }
            let is_full = bids.builds.len() + bids.overtaken.len() > MAX_BIDS;
            if is_full && bids.overtaken.pop_first().is_none() {
                bids.builds.remove(0);
            }
        };
        self.change_bids(name, add).await
    }

    /// The names that begin with `start` and have bids.
    pub async fn names_with_bids(&self, start: &str) -> Result<Vec<Name>> {
        let mut listed =
            self.bucket.list_all(&whole_key(&key(start)), CLASS).await.map_err(failed)?;
        // The longest revision is shorter than one id.
        let longest_empty =
            roost_fence::json::encode(&Bids { revision: u64::MAX, ..Bids::default() });
        listed.retain(|it| it.size > longest_empty.len() as u64);
        Ok(listed.iter().filter_map(|it| it.key.rsplit('/').next()?.parse().ok()).collect())
    }
}
