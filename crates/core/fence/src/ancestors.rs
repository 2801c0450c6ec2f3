//! Collecting a long chain of deleted forks, many at a time.
//!
//! A tombstone names only its parent, which is let go only once that fork's pin has changed. One
//! ancestor at a time, a long chain would take hours. But a listing of all pins names the whole chain,
//! so its tombstones and their pins can be read side by side.
//!
//! That listing only says where to look. A life is judged by the pins that are listed after its
//! tombstone has been read, as in [`crate::gc`]. The one difference is that its deleted fork's pin counts
//! as it is about to be written. What that fork needs never grows, so the writes need no order.

use std::collections::{BTreeMap, BTreeSet};
use std::iter::successors;

use futures::future::{join, join_all};
use roost_chunks::PackId;
use roost_store::Class;
use tokio::sync::oneshot::{self, error::TryRecvError};

use crate::fork::{parse_pin, parse_share, pin_key_of, pins_prefix, shares_prefix};
use crate::index::{BirthOutcome, Intent};
use crate::inheritance::is_inherited;
use crate::record::{Birth, Origin};
use crate::tuning::{ANCESTORS_AT_ONCE, FEW_ANCESTORS, MAX_PINS_READ};
use crate::{Fence, FenceError};

/// A deleted fork in a chain.
struct Link<'a> {
    life: &'a Intent,
    birth: Birth,
    origin: Origin,
    /// The pins on those of its shares that have ancestors' packs, and what each reads, if that is known.
    heirs: BTreeMap<String, Option<BTreeSet<PackId>>>,
}

/// What the forks of a deleted fork need of its ancestors.
enum Need {
    Nothing,
    AtMost(BTreeSet<PackId>),
}

impl Link<'_> {
    /// None if it is not known. `fork` is the link that has just been judged.
    fn need(&self, fork: Option<&(Link, Need)>) -> Option<Need> {
        let fork = fork.map(|(it, need)| (pin_key_of(&it.origin, &it.life.log, it.birth), need));
        let mut lists = Vec::new();
        for (pin, read) in &self.heirs {
            match fork.as_ref().filter(|(its_pin, _)| its_pin == pin) {
                Some((_, Need::Nothing)) => {}
                Some((_, Need::AtMost(packs))) => lists.push(packs),
                None => lists.push(read.as_ref()?),
            }
        }
        if lists.is_empty() {
            return Some(Need::Nothing);
        }
        let is_inherited = |pack: &&PackId| is_inherited(pack, &self.life.log, self.birth);
        Some(Need::AtMost(lists.into_iter().flatten().filter(is_inherited).cloned().collect()))
    }
}

#[roost_types::boxed]
impl Fence {
    /// Collects a `parent` that a fork needs less of, if it has been deleted, and then all those that it
    /// needs less of in turn.
    pub async fn collect_ancestors(&self, parent: Intent) {
        let Some((mut parent, chain)) = self.collect_until_listed(parent).await else { return };
        loop {
            let rest = &chain[chain.iter().position(|it| *it == parent).unwrap_or(chain.len())..];
            let judged = self.judge(&rest[..rest.len().min(ANCESTORS_AT_ONCE)]).await;
            let next = match judged.is_empty() {
                true => self.collect_parent(&parent).await,
                false => self.collect_together(&judged).await,
            };
            let Some(next) = next else { return };
            parent = next;
        }
    }

    /// Collects one ancestor at a time, so a chain that ends before the pins have all been listed does not
    /// wait for that. Otherwise it returns the next to collect, and the chain.
    async fn collect_until_listed(&self, mut parent: Intent) -> Option<(Intent, Vec<Intent>)> {
        loop {
            for _ in 0..FEW_ANCESTORS {
                parent = self.collect_parent(&parent).await?;
            }
            let (from, (listed, mut chain)) = (parent.clone(), oneshot::channel());
            let list = async move {
                if let Some(chain) = self.list_chain(from, || !listed.is_closed()).await {
                    let _ = listed.send(chain);
                }
            };
            let collect = async move {
                loop {
                    match chain.try_recv() {
                        Err(TryRecvError::Empty) => parent = self.collect_parent(&parent).await?,
                        chain => return Some((parent, chain.ok())),
                    }
                }
            };
            match join(list, collect).await.1? {
                (next, Some(chain)) => return Some((next, chain)),
                (next, None) => parent = next,
            }
        }
    }

    /// `from` and those of its ancestors that are forks, nearest first. None if the listing fails.
    async fn list_chain(&self, from: Intent, is_wanted: impl Fn() -> bool) -> Option<Vec<Intent>> {
        let _turn = self.collections.listing_pins.lock().await;
        let (mut shares, mut after) = (BTreeMap::new(), None::<String>);
        loop {
            is_wanted().then_some(())?;
            let page =
                self.bucket.list("forks/", after.as_deref(), Class::Background).await.ok()?;
            shares.extend(page.objects.iter().filter_map(|pin| {
                let (log, birth) = parse_pin(&pin.key)?;
                let share = parse_share(&pin.key, log.kind)?;
                Some((Intent { log, position: birth.position }, share))
            }));
            let Some(last) = page.objects.last().filter(|_| page.more) else { break };
            after = Some(last.key.clone());
        }
        // A share belongs to the last life of its log that began before it.
        let parent_of = |life: &Intent| {
            let (log, position) = shares.remove(life)?;
            let (parent, _) = shares.range(..=Intent { log: log.clone(), position }).next_back()?;
            (parent.log == log).then(|| parent.clone())
        };
        Some(successors(Some(from), parent_of).collect())
    }

    /// Finds what each of `lives` needs, up to the first for which that cannot be told.
    async fn judge<'a>(&self, lives: &'a [Intent]) -> Vec<(Link<'a>, Need)> {
        let mut judged = Vec::new();
        for link in join_all(lives.iter().map(|life| self.read_link(life))).await {
            let Ok(Some(link)) = link else { break };
            let Some(need) = link.need(judged.last()) else { break };
            judged.push((link, need));
        }
        judged
    }

    /// None unless `life` is a deleted fork with few heirs.
    async fn read_link<'a>(&self, life: &'a Intent) -> Result<Option<Link<'a>>, FenceError> {
        let (log, class) = (&life.log, Class::Background);
        let BirthOutcome::Over(tail) = self.birth_outcome(life, class).await? else {
            return Ok(None);
        };
        let Some((_, birth, tombstone)) = self.find_tombstone(life, &tail).await? else {
            return Ok(None);
        };
        let Some(origin) = tombstone.origin.filter(|it| it.parent.kind == log.kind) else {
            return Ok(None);
        };
        let inheriting = tombstone.shares.iter().filter(|share| share.inherits);
        let prefixes = Vec::from_iter(inheriting.map(|share| pins_prefix(log, share.id)));
        let mut pins = self.bucket.list(&shares_prefix(log), None, class).await?;
        pins.objects.retain(|pin| prefixes.iter().any(|prefix| pin.key.starts_with(prefix)));
        if pins.more || pins.objects.len() > MAX_PINS_READ {
            return Ok(None);
        }
        let mut heirs = BTreeMap::new();
        for pin in pins.objects {
            let read = self.read_through_pin(log, &pin, true).await?;
            heirs.insert(pin.key, read);
        }
        Ok(Some(Link { life, birth, origin, heirs }))
    }

    /// Changes the pins of all that were `judged`, and then collects each as usual. Returns the parent of
    /// the last, if that has let go of it.
    async fn collect_together(&self, judged: &[(Link<'_>, Need)]) -> Option<Intent> {
        let changed = join_all(judged.iter().map(|(link, need)| self.change_pin(link, need))).await;
        let mut let_go = join_all(judged.iter().map(|(it, _)| self.collect_parent(it.life))).await;
        let origin = &judged.last()?.0.origin;
        let parent = Intent { log: origin.parent.clone(), position: origin.parent_birth };
        let_go.pop()?.or((changed.last() == Some(&Ok(true))).then_some(parent))
    }

    async fn change_pin(&self, link: &Link<'_>, need: &Need) -> Result<bool, FenceError> {
        let (origin, log, birth) = (&link.origin, &link.life.log, link.birth);
        match need {
            Need::Nothing => self.unpin(origin, log, birth).await.map(|()| true),
            Need::AtMost(packs) => self.narrow_own_pin(origin, log, birth, packs.clone()).await,
        }
    }
}
