//! Reading the bucket's index: to rebuild the replica from nothing, to find what a host created but
//! died before telling anyone, and to clear tombstones.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::future::try_join_all;
use parking_lot::Mutex;
use roost_fence::FenceError;
use roost_fence::index::{BirthOutcome, Intent, Shard};
use roost_fence::record::{State, Tombstone};
use roost_store::Class;
use roost_types::{Instant, Kind, LogName, Position, Row, Value};

use super::registers::ShardSnapshots;
use crate::local::LocalIncarnation;
use crate::rate_limit::RateLimit;

const AUDIT_EVERY: Duration = Duration::from_secs(20);
/// Time for hosts that start together to meet, and so to agree on who has which shard.
const FIRST_AUDIT_AFTER: Duration = Duration::from_secs(4);
const POLL: Duration = Duration::from_millis(100);
/// Up to this many hosts, one listing of the whole index is cheaper than one for each shard.
const SMALL_FLEET: usize = 16;
/// A tombstone that forks still read is looked at less often. The last of them clears it anyway.
const REVISIT_AFTER: Duration = Duration::from_secs(120);
/// How long a birth may be pending before it is made impossible.
const PENDING_FOR: Duration = Duration::from_secs(15);
/// A look is two or three bucket calls.
const FLEET_LOOKS_PER_S: usize = 3000;
const SHARDS: usize = 256;
/// Collecting a token is about a dozen bucket calls.
const FLEET_COLLECTIONS_PER_S: usize = 50;
const LEAST_COLLECTIONS_PER_S: usize = 1;
const LOOKS_AT_ONCE: usize = 64;
/// The replica is gone through a page at a time, so that requests are not kept waiting.
const ROWS_AT_ONCE: usize = 200;
const BETWEEN_PAGES: Duration = Duration::from_millis(10);
/// The search for ghosts goes through the replica, so a large one is searched less often.
const GHOST_PAUSE_A_ROW: Duration = Duration::from_millis(1);
/// How long others are given to report their shards, when a small fleet starts together.
const AWAIT_OTHERS_FOR: Duration = Duration::from_millis(500);
/// A chain of deleted parents is followed this far at once.
const MAX_ANCESTORS: usize = 1000;

/// Audits this host's shards for as long as it runs.
pub async fn keep(local: Arc<LocalIncarnation>) {
    let audit = Audit::new(&local, Class::Background);
    while !local.gossip().is_caught_up() {
        local.env.sleep(POLL).await;
    }
    // A large fleet that has lost every replica rebuilds them by this first audit.
    let mut pause =
        if local.membership.live_hosts() > SMALL_FLEET { FIRST_AUDIT_AFTER } else { AUDIT_EVERY };
    let mut ghosts_due = local.env.now();
    let mut registers = ShardSnapshots::default();
    loop {
        local
            .env
            .sleep_coarsely(local.env.jitter(std::mem::replace(&mut pause, AUDIT_EVERY)))
            .await;
        if local.lease.is_live() {
            let shards = audit.shards();
            match audit.intents(&shards).await {
                Ok((own, _)) => {
                    registers
                        .tend(&local, &shards, &own, local.membership.live_hosts() > SMALL_FLEET)
                        .await;
                    let began = local.env.now();
                    if began >= ghosts_due {
                        audit.lay_ghosts(Kind::Volume, &own).await;
                        audit.lay_ghosts(Kind::Token, &own).await;
                        ghosts_due = began + GHOST_PAUSE_A_ROW * local.gossip().stats().rows as u32;
                    }
                    audit.look_at(own).await;
                    audit.collect_tokens().await;
                }
                Err(error) => {
                    tracing::debug!(%error, "cannot read the index");
                    pause = FIRST_AUDIT_AFTER;
                }
            }
        }
    }
}

/// Brings the replica up to the bucket, when no peer has done so yet.
///
/// A large fleet does not wait for that: each host audits its own shards, gossip brings the rest,
/// and a request meanwhile looks its machine up. The first few hosts cannot know that they will be
/// a large fleet, so they give up when they find out.
pub async fn rebuild(local: &Arc<LocalIncarnation>) -> Result<(), FenceError> {
    let is_large = async {
        while local.membership.live_hosts() <= SMALL_FLEET {
            local.env.sleep(POLL).await;
        }
    };
    tokio::select! {
        biased;
        () = is_large => Ok(()),
        outcome = read_everything(local) => outcome,
    }
}

async fn read_everything(local: &Arc<LocalIncarnation>) -> Result<(), FenceError> {
    let audit = Audit::new(local, Class::Suspend);
    let (own, others) = audit.intents(&audit.shards()).await?;
    audit.look_at(own).await;
    if !audit.unexplained(others.clone()).is_empty() {
        local.env.sleep(AWAIT_OTHERS_FOR).await;
        audit.look_at(others).await;
    }
    audit.failure.into_inner().map_or(Ok(()), Err)
}

struct Audit<'a> {
    local: &'a Arc<LocalIncarnation>,
    class: Class,
    /// Intent records that were looked at and had to be left, and when.
    left: Mutex<BTreeMap<Intent, (Left, Instant)>>,
    failure: Mutex<Option<FenceError>>,
}

#[derive(Clone, Copy, PartialEq)]
enum Left {
    Pending,
    Pinned,
}

impl<'a> Audit<'a> {
    fn new(local: &'a Arc<LocalIncarnation>, class: Class) -> Self {
        Self { local, class, left: Mutex::default(), failure: Mutex::default() }
    }

    fn shards(&self) -> BTreeSet<Shard> {
        let all = (0..=u8::MAX).map(Shard);
        all.filter(|shard| self.local.gossip().is_first(&shard.prefix())).collect()
    }

    /// The intent records of `shards`, and any others that were listed along with them.
    async fn intents(
        &self,
        shards: &BTreeSet<Shard>,
    ) -> Result<(Vec<Intent>, Vec<Intent>), FenceError> {
        let Self { local, class, .. } = *self;
        let mut intents = if local.membership.live_hosts() <= SMALL_FLEET {
            local.fence.intents(None, class).await?
        } else {
            let listings = shards.iter().map(|&shard| local.fence.intents(Some(shard), class));
            try_join_all(listings).await?.concat()
        };
        intents.sort();
        self.left.lock().retain(|intent, _| intents.binary_search(intent).is_ok());
        Ok(intents.into_iter().partition(|intent| shards.contains(&intent.shard())))
    }

    /// Of `intents`, in order, those that are not the birth of something in the replica.
    fn unexplained(&self, intents: Vec<Intent>) -> Vec<Intent> {
        let now = self.local.env.now();
        let left = self.left.lock();
        let mut unexplained = Vec::new();
        for lives in intents.chunk_by(|a, b| a.log == b.log) {
            let row = self.local.gossip().get(&lives[0].log).filter(|row| row.value != Value::Gone);
            let living =
                row.as_ref().and_then(|row| lives.iter().rfind(|m| m.position <= row.stamp));
            unexplained.extend(lives.iter().filter(|&intent| Some(intent) != living).cloned());
        }
        unexplained.retain(|intent| match left.get(intent) {
            Some((Left::Pinned, since)) => now - *since > REVISIT_AFTER,
            _ => true,
        });
        unexplained
    }

    /// Looks up the volumes or tokens of this host's shards that are in the replica but not among its
    /// `intents`. Any host may delete one, so no owner's death shows that its row is in doubt.
    async fn lay_ghosts(&self, kind: Kind, intents: &[Intent]) {
        let is_ghost =
            |row: &Row| intents.binary_search_by(|intent| intent.log.cmp(&row.key)).is_err();
        for log in self.own_rows(kind, is_ghost).await {
            super::rescue::republish(self.local, log).await;
        }
    }

    /// Deletes the expired tokens of this host's shards.
    async fn collect_tokens(&self) {
        let (local, now_unix_ms) = (self.local, self.local.host.parts.bucket.unix_time_ms());
        let is_spent = |row: &Row| {
            crate::api::tokens::info(row).is_some_and(|token| token.expires_unix_ms < now_unix_ms)
        };
        let pace = RateLimit::share(
            FLEET_COLLECTIONS_PER_S,
            local.membership.live_hosts(),
            LEAST_COLLECTIONS_PER_S,
        );
        // If this fails, the next audit finds the row again.
        let collect =
            |log| async { drop(local.clone().revoke_token(log, Class::Background).await) };
        pace.for_each(
            &local.env,
            self.own_rows(Kind::Token, is_spent).await,
            LOOKS_AT_ONCE,
            collect,
        )
        .await;
    }

    /// The keys of the rows in this host's shards that are `wanted`.
    async fn own_rows(&self, kind: Kind, wanted: impl Fn(&Row) -> bool) -> Vec<LogName> {
        let gossip = self.local.gossip();
        if gossip.list(kind, None, 1).is_empty() {
            return Vec::new();
        }
        let shards = self.shards();
        let is_own = |row: &Row| {
            let intent = Intent { log: row.key.clone(), position: row.stamp };
            shards.contains(&intent.shard())
        };
        let (mut found, mut after) = (Vec::new(), None);
        while !shards.is_empty()
            && let page = gossip.list(kind, after.as_ref(), ROWS_AT_ONCE)
            && let Some(last) = page.last()
        {
            after = Some(last.name().clone());
            found.extend(page.into_iter().filter(&wanted).filter(is_own).map(|row| row.key));
            self.local.env.sleep(BETWEEN_PAGES).await;
        }
        found
    }

    async fn look_at(&self, intents: Vec<Intent>) {
        // By shard, since hashing gives some hosts of a large fleet four and others none.
        let shards: BTreeSet<_> = intents.iter().map(Intent::shard).collect();
        let pace = RateLimit::share(
            0,
            self.local.membership.live_hosts(),
            FLEET_LOOKS_PER_S * shards.len().max(1) / SHARDS,
        );
        let look = |intent: Intent| async move {
            match self.look(&intent).await {
                Ok(()) => {}
                // The fence has warned of it.
                Err(error) if error.is_damage() => {}
                Err(error) => *self.failure.lock() = Some(error),
            }
        };
        pace.for_each(&self.local.env, self.unexplained(intents), LOOKS_AT_ONCE, look).await;
    }

    /// If `intent` is a delete's, clears the life that it ended, and so that life's intent record. Were
    /// only that one left, it would vouch for the row of any host that this one fails to tell.
    async fn clear_what_ended_at(&self, intent: &Intent) -> Result<(), FenceError> {
        let fence = &self.local.fence;
        let entry =
            fence.log(intent.log.clone()).read_if_sound(intent.position, self.class).await?;
        if let Some(State::Tombstone(Tombstone { birth: Some(birth), .. })) =
            entry.map(|it| it.state)
        {
            let born = Intent { log: intent.log.clone(), position: birth.position };
            if let BirthOutcome::Over(tail) = fence.birth_outcome(&born, self.class).await? {
                fence.collect_life(&born, &tail).await?;
            }
        }
        Ok(())
    }

    async fn look(&self, intent: &Intent) -> Result<(), FenceError> {
        let local = self.local;
        match local.fence.birth_outcome(intent, self.class).await? {
            BirthOutcome::Alive(tail) => {
                // A live owner will have written the same row; a dead one never will.
                local.gossip().publish(tail.record.row(&intent.log));
            }
            BirthOutcome::Over(tail) => {
                local.replica.observe(&intent.log, &tail.record);
                if intent.log.kind != Kind::Machine && local.gossip().is_caught_up() {
                    self.clear_what_ended_at(intent).await?;
                }
                if local.gossip().is_caught_up()
                    && !local.clear_tombstones(intent.clone(), tail).await?
                {
                    self.left.lock().insert(intent.clone(), (Left::Pinned, local.env.now()));
                }
            }
            BirthOutcome::Pending => {
                let now = local.env.now();
                let since =
                    self.left.lock().entry(intent.clone()).or_insert((Left::Pending, now)).1;
                if now - since > PENDING_FOR {
                    local.fence.check_birth(intent, self.class).await?;
                    local.fence.abort_birth(intent, self.class).await?;
                }
            }
        }
        Ok(())
    }
}

impl LocalIncarnation {
    /// Begins to collect what was just deleted. If that is cut short, an audit finishes it.
    pub fn collect_deleted(self: &Arc<Self>, log: LogName, birth: Position) {
        let (local, intent) = (self.clone(), Intent { log, position: birth });
        self.env.spawn(async move {
            if let Ok(BirthOutcome::Over(tail)) =
                local.fence.birth_outcome(&intent, Class::Background).await
            {
                let tombstone = tail.record.birth().is_none().then_some(tail.record.position);
                let log = intent.log.clone();
                // Forks keep its intent record, which would vouch for a row from before the delete.
                if let (Ok(false), Some(position)) =
                    (local.clear_tombstones(intent, tail).await, tombstone)
                {
                    let _ = local
                        .fence
                        .write_intent(&Intent { log, position }, Class::Background)
                        .await;
                }
            }
        });
    }

    /// Clears a tombstone, and those of the ancestors that only it was keeping. Returns whether the
    /// first is finished.
    async fn clear_tombstones(
        &self,
        intent: Intent,
        tail: roost_fence::log::Tail,
    ) -> Result<bool, FenceError> {
        let mut cleared = self.fence.collect_life(&intent, &tail).await?;
        let is_done = cleared.done;
        for _ in 0..MAX_ANCESTORS {
            let Some(parent) = cleared.parent.take() else { break };
            // The replica cannot say: the parent's name may be another machine's by now.
            if let BirthOutcome::Over(tail) =
                self.fence.birth_outcome(&parent, Class::Background).await?
            {
                cleared = self.fence.collect_life(&parent, &tail).await?;
            }
        }
        Ok(is_done)
    }
}
