//! How fast a host gives out the pages of its replica.
//!
//! Hosts that share a failing network fall behind together, and then all copy from whichever of them
//! catches up first. So members get pages at a limited rate, one member at a time. The rest are
//! declined. They keep what they have, and ask another peer in a later round, by when more have the
//! rows. A newcomer serves nothing until it has its copy, and makes only one, so it does not wait.

use std::collections::BTreeMap;
use std::time::Duration;

use parking_lot::Mutex;
use roost_types::{Env, IncarnationId, Instant};

use crate::message::{Id, Seq};
use crate::tuning::{COPY_BURST, MIN_PAGES_PER_S, NEWCOMER_FOR, ROWS_FOR_A_PAGE_PER_S};

#[derive(Default)]
pub struct CopyPace {
    /// When each was last heard from.
    newcomers: Mutex<BTreeMap<IncarnationId, Instant>>,
    /// When the pages that members have been given will have been paid for. The one call that waits for
    /// its page holds this.
    paid_until: tokio::sync::Mutex<Instant>,
}

impl CopyPace {
    pub fn note_newcomer(&self, newcomer: IncarnationId, now: Instant) {
        let mut newcomers = self.newcomers.lock();
        newcomers.retain(|_, heard| now - *heard < NEWCOMER_FOR);
        newcomers.insert(newcomer, now);
    }

    /// Waits until a host that has these `versions` may have a page of a replica of so many `rows`.
    /// False means that it is declined.
    pub async fn admit(&self, env: &Env, versions: &[(Id, Seq)], rows: usize) -> bool {
        if self.is_newcomer(versions, env.now()) {
            return true;
        }
        let Ok(mut paid_until) = self.paid_until.try_lock() else { return false };
        let per_s = MIN_PAGES_PER_S.max(rows / ROWS_FOR_A_PAGE_PER_S);
        *paid_until = env.now().max(*paid_until) + Duration::from_secs(1) / per_s as u32;
        let due = *paid_until - COPY_BURST;
        if env.now() < due {
            env.sleep_until(due).await;
        }
        true
    }

    /// A caller names itself by saying that it has all of its own entries.
    fn is_newcomer(&self, versions: &[(Id, Seq)], now: Instant) -> bool {
        let mut newcomers = self.newcomers.lock();
        versions.iter().filter(|(_, version)| *version == Seq::MAX).any(|&(id, _)| {
            let heard = newcomers.get_mut(&id.into()).filter(|heard| now - **heard < NEWCOMER_FOR);
            heard.map(|heard| *heard = now).is_some()
        })
    }
}
