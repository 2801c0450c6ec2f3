//! What scenarios ask of the fleet and of the history, to judge their own pass conditions.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use tokio::time::sleep;

use crate::history::{Exchange, Role};
use crate::nemesis::Rig;

const REST: Duration = Duration::from_secs(12);
const MAX_RESTS: usize = 8;

/// Each machine's host and epoch.
#[derive(Clone)]
pub struct Owners(pub BTreeMap<String, (String, u64)>);

impl Owners {
    pub fn on(&self, host: &str) -> Vec<String> {
        self.0.iter().filter(|(_, owner)| owner.0 == host).map(|(name, _)| name.clone()).collect()
    }

    /// The machines that have another host or epoch `later`.
    pub fn changed(&self, later: &Self) -> Vec<String> {
        let changed = self.0.iter().filter(|(name, owner)| later.0.get(*name) != Some(owner));
        changed.map(|(name, _)| name.clone()).collect()
    }
}

impl Rig {
    pub async fn owners(&self) -> anyhow::Result<Owners> {
        let machines = self.balancer.any(Role::Other).machines().await?.into_iter();
        Ok(Owners(machines.map(|it| (it.name, (it.host.unwrap_or_default(), it.epoch))).collect()))
    }

    /// The owners, once they have stopped changing. A new fleet may be uneven by chance, and the
    /// moves that even it out look to a client just like takeovers.
    pub async fn owners_at_rest(&self) -> anyhow::Result<Owners> {
        let mut before = self.owners().await?;
        for _ in 0..MAX_RESTS {
            sleep(REST).await;
            let after = self.owners().await?;
            if before.changed(&after).is_empty() {
                return Ok(after);
            }
            before = after;
        }
        anyhow::bail!("machines go on changing owners, though there has been no fault")
    }

    /// The requests to machines' addresses that were sent in `window_us` and have ended.
    pub fn requests(&self, window_us: Range<u64>) -> Vec<Exchange> {
        let wanted = |it: &&Exchange| {
            window_us.contains(&it.sent_us) && it.request.machine.is_some() && !it.request.anonymous
        };
        self.recorder.read(|history| history.exchanges.iter().filter(wanted).cloned().collect())
    }
}

pub fn machine(exchange: &Exchange) -> &str {
    exchange.request.machine.as_deref().unwrap_or_default()
}

/// Whether it was neither served nor turned away as the caller's own mistake.
pub fn failed(exchange: &&Exchange) -> bool {
    exchange.status().is_none_or(|status| status >= 500)
}

/// Whether it was neither served nor refused as retryable.
pub fn failed_badly(exchange: &&Exchange) -> bool {
    exchange.success().is_none() && !matches!(exchange.status(), Some(502 | 503))
}

/// How many there are, and the first.
pub fn count_and_first<T: std::fmt::Display>(items: &[T]) -> String {
    items.first().map_or("none".to_owned(), |first| format!("{}, such as {first}", items.len()))
}

/// The value below which `share` of `values` lie; none if there are none.
pub fn percentile(mut values: Vec<u64>, share: f64) -> Option<u64> {
    values.sort_unstable();
    let rank = (values.len() as f64 * share).ceil() as usize;
    values.get(rank.saturating_sub(1)).copied()
}
