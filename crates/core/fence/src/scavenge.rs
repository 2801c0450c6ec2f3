//! A pass over every log, for what has landed in a deleted life since it was last swept.
//!
//! A write may land however late, and its writer may be gone. The life has no intent record by then,
//! so only a listing of all the logs leads to it.

use std::collections::BTreeSet;

use roost_chunks::PackId;
use roost_store::Class;
use roost_types::{Kind, LogName, Position};

use crate::index::{Intent, Shard};
use crate::listing::{MAY_FENCE_TAG, fence_entries};
use crate::tuning::SCAVENGE_PAGE_INTERVAL;
use crate::{Fence, FenceError};

impl Fence {
    /// Sweeps each deleted life that has more than its fence entries, and no intent record.
    ///
    /// `seems_alive` is only a hint, which spares reading the logs of what lives.
    pub async fn scavenge(&self, seems_alive: impl Fn(&LogName) -> bool) -> Result<(), FenceError> {
        let class = Class::Background;
        let intents = self.intents(&Shard::all().collect(), class).await?;
        // A token's log has only fence entries.
        for kind in [Kind::Machine, Kind::Volume, Kind::Image] {
            let (prefix, mut after) = (format!("{}s/", kind.as_str()), None::<String>);
            let mut objects = Vec::new();
            loop {
                let page = self.bucket.list(&prefix, after.as_deref(), class).await?;
                objects.extend(page.objects.iter().filter_map(|it| PackId::parse(&it.key)));
                // The last log may go on in the next page.
                let open = objects.last().filter(|_| page.more).map(|last| last.log.clone());
                let whole = objects.iter().take_while(|it| Some(&it.log) != open.as_ref()).count();
                for of_one_log in objects[..whole].chunk_by(|a, b| a.log == b.log) {
                    // One log that cannot be read must not keep the pass from the others.
                    let is_alive = seems_alive(&of_one_log[0].log);
                    let scavenging = self.scavenge_log(of_one_log, is_alive, &intents);
                    if let Err(error) = Box::pin(scavenging).await {
                        tracing::debug!(log = %of_one_log[0].log, %error, "cannot scavenge");
                    }
                }
                objects.drain(..whole);
                match page.objects.last() {
                    Some(last) if page.more => after = Some(last.key.clone()),
                    _ => break,
                }
                self.env.sleep(SCAVENGE_PAGE_INTERVAL).await;
            }
        }
        Ok(())
    }

    async fn scavenge_log(
        &self,
        objects: &[PackId],
        is_alive: bool,
        intents: &[Intent],
    ) -> Result<(), FenceError> {
        let (log, fences) = (self.log(objects[0].log.clone()), fence_entries(objects));
        // A life with an intent record has an owner or a collector. One that forks still read keeps
        // that record, while later lives of its name come and go.
        let last = intents[..intents.partition_point(|it| it.log <= *log.name())].last();
        let tended = last.filter(|it| is_alive && it.log == *log.name()).map(|it| it.position);
        let is_stray = |it: &&PackId| match it.side {
            _ if tended.is_some_and(|from| it.position >= from) => false,
            None => !fences.contains(&it.position),
            Some(tag) => tag != MAY_FENCE_TAG,
        };
        let next_fence = |stray: &PackId| fences.range(stray.position..).next().copied();
        let ends: BTreeSet<Position> =
            objects.iter().filter(is_stray).filter_map(next_fence).collect();
        let mut lives = BTreeSet::new();
        for end in ends {
            let record = log.read_if_sound(end, Class::Background).await?;
            lives.extend(record.and_then(|record| log.life_of(&record)));
        }
        for life in lives.iter().filter(|life| intents.binary_search(life).is_err()) {
            self.sweep(life).await?;
        }
        Ok(())
    }
}
