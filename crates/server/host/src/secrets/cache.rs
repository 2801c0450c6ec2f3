//! The secrets that this host has used lately, so that a guest's request costs no call to the bucket.
//!
//! The host that changes a secret tells all the others before it confirms that. In case it fails to, each
//! secret is also read again in the background, and is not used once it is too old. And it is read again for
//! each new rule, whose project may have taken the name of one that was deleted meanwhile.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;

use futures::StreamExt;
use parking_lot::Mutex;
use roost_fence::Fence;
use roost_fence::secret::Secret;
use roost_fence::tuning::SECRET_CALLS_AT_ONCE;
use roost_node::Node;
use roost_store::Class;
use roost_types::tuning::REQUEST_DEADLINE;
use roost_types::{Code, Encrypted, IncarnationId, Pairs, Result};
use tokio::time::{Instant, sleep, timeout};

use crate::tuning::{
    FORGET_SECRET_AFTER, MAX_CACHED_SECRETS, MAX_RULES_PER_SECRET, MAX_SECRET_AGE,
    SECRET_REFRESH_INTERVAL,
};

pub struct Cache {
    node: Node,
    fence: Fence,
    /// By their records' keys.
    entries: Mutex<HashMap<String, Entry>>,
}

struct Entry {
    secret: Option<Arc<Secret>>,
    /// When the read began, and how many changes this host had been told of by then.
    read_at: Instant,
    changes: (IncarnationId, u64),
    used_at: Instant,
    /// The rules that are known to be older than the read.
    rules: HashSet<blake3::Hash>,
}

/// What hosts call a secret when they tell each other that it has changed.
pub fn hash_of(key: &str) -> u8 {
    blake3::hash(key.as_bytes()).as_bytes()[0]
}

impl Cache {
    pub fn start(node: Node, fence: Fence) -> Arc<Self> {
        let cache = Arc::new(Self { node, fence, entries: Mutex::default() });
        tokio::spawn(cache.clone().keep_fresh());
        cache
    }

    /// The secret whose record is at `key`, if there is one. No two settings of a `rule` are encrypted alike.
    pub async fn get(&self, key: &str, rule: &Encrypted) -> Result<Option<Arc<Secret>>> {
        let rule = blake3::hash(&rule.0);
        if let Some(entry) = self.entries.lock().get_mut(key) {
            entry.used_at = Instant::now();
            if entry.changes == self.node.secret_changes(hash_of(key))
                && entry.read_at.elapsed() < MAX_SECRET_AGE
                && entry.rules.contains(&rule)
            {
                return Ok(entry.secret.clone());
            }
        }
        self.read(key.into(), Some(rule)).await
    }

    /// Has the secret at `key` read again at its next use.
    pub fn forget(&self, key: &str) {
        self.entries.lock().remove(key);
    }

    pub fn node(&self) -> &Node {
        &self.node
    }

    async fn read(&self, key: String, rule: Option<blake3::Hash>) -> Result<Option<Arc<Secret>>> {
        let (read_at, changes) = (Instant::now(), self.node.secret_changes(hash_of(&key)));
        let reading = timeout(REQUEST_DEADLINE / 2, self.fence.read_secret(&key, Class::Waiting));
        let late = |_| Code::Unavailable.because("the bucket did not give a secret in time");
        // No request needs the metadata, which may take far more memory than the value.
        let kept = |secret: Secret| Arc::new(Secret { metadata: Pairs::new(), ..secret });
        let secret = reading.await.map_err(late)??.map(kept);
        let mut entries = self.entries.lock();
        if entries.len() > MAX_CACHED_SECRETS {
            entries.retain(|_, _| rand::random());
        }
        let new =
            || Entry { secret: None, read_at, changes, used_at: read_at, rules: HashSet::new() };
        let entry = entries.entry(key).or_insert_with(new);
        if entry.read_at <= read_at {
            (entry.secret, entry.read_at, entry.changes) = (secret.clone(), read_at, changes);
        }
        if entry.rules.len() >= MAX_RULES_PER_SECRET {
            entry.rules.clear();
        }
        entry.rules.extend(rule);
        Ok(secret)
    }

    async fn keep_fresh(self: Arc<Self>) {
        let own = &*self;
        loop {
            sleep(SECRET_REFRESH_INTERVAL).await;
            own.entries.lock().retain(|_, it| it.used_at.elapsed() < FORGET_SECRET_AFTER);
            let keys = Vec::from_iter(own.entries.lock().keys().cloned());
            let read = |key| async move { drop(own.read(key, None).await) };
            futures::stream::iter(keys).for_each_concurrent(SECRET_CALLS_AT_ONCE, read).await;
        }
    }
}
