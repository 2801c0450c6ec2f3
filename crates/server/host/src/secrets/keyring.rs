//! The fleet's data keys.
//!
//! Records that sleep for years cannot be encrypted again. So text is encrypted under a random data key,
//! and the bucket has that key under each cluster key. A host that starts wraps every data key under just
//! the cluster keys that it was given. If that retires one, it also adds a new data key, which the retired
//! key has never opened, for all that is encrypted from then on. Nothing is encrypted under a key that
//! an import has brought, since that may have been retired.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::Arc;

use parking_lot::RwLock;
use ring::aead::{Aad, CHACHA20_POLY1305, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use ring::pbkdf2;
use roost_fence::Fence;
use roost_fence::data_keys::{Opened, WrappedKey, WrappedKeys};
use roost_qemu::Authority;
use roost_store::Class;
use roost_types::tuning::{REQUEST_DEADLINE, RETRY_INTERVAL};
use roost_types::{Code, Encrypted, Env, Instant, Result};
use serde::{Deserialize, Serialize};

use crate::tuning::{KEY_STRETCH_ROUNDS, KEYS_CHECK_INTERVAL, KEYS_RETRY_INTERVAL};

/// What a wrap holds.
#[derive(Serialize, Deserialize)]
struct DataKey {
    id: u64,
    key: [u8; 32],
    /// It is rotated with the key, since whoever has had the one has had the other.
    authority: Arc<Authority>,
}

/// The keys that this host can open.
#[derive(Clone, Default)]
struct Keys {
    by_id: BTreeMap<u64, Arc<DataKey>>,
    /// The one that it encrypts under.
    current: Option<Arc<DataKey>>,
}

impl Keys {
    fn is_current(&self, id: u64) -> bool {
        self.current.as_ref().is_some_and(|it| it.id == id)
    }

    /// A key is marked as current only when it is made, so a mark on such a one is from an old copy.
    fn has_left(&self, id: u64) -> bool {
        self.by_id.contains_key(&id) && !self.is_current(id)
    }

    /// Whether the fleet has moved on to a key that this host cannot open. Its cluster keys may then
    /// be retired, and their wraps gone on purpose.
    fn is_behind(&self, stored: &WrappedKeys) -> bool {
        let newest = stored.current.or(stored.keys.last().map(|it| it.id));
        newest.is_some_and(|id| !self.by_id.contains_key(&id))
            && self.by_id.keys().all(|id| stored.has(*id))
    }
}

pub struct Keyring {
    env: Env,
    keys: RwLock<Keys>,
    loader: tokio::sync::Mutex<Loader>,
}

impl Keyring {
    pub fn new(env: Env, fence: Fence, fleet_id: &str, cluster_keys: Vec<String>) -> Arc<Self> {
        let (fleet_id, stretched, missed) = (fleet_id.into(), HashMap::new(), HashMap::new());
        let loader = Loader { env: env.clone(), fence, fleet_id, cluster_keys, stretched, missed };
        Arc::new(Self { env, keys: RwLock::default(), loader: loader.into() })
    }

    /// Reads and wraps the keys as a host that starts does, so that no request has to wait for that. This
    /// goes on until the bucket allows it.
    pub async fn start(self: Arc<Self>) {
        loop {
            match self.load(&mut *self.loader.lock().await, true).await {
                Ok(()) => return,
                Err(error) => tracing::warn!(%error, "cannot read the fleet's data keys"),
            }
            self.env.sleep_coarsely(KEYS_RETRY_INTERVAL).await;
        }
    }

    /// Now and then puts back any key that the bucket has lost, while this host still has it.
    pub async fn keep_stored(self: Arc<Self>) {
        loop {
            self.env.sleep_coarsely(KEYS_CHECK_INTERVAL).await;
            let has_keys = self.keys.read().current.is_some();
            if has_keys && let Err(error) = self.reload().await {
                tracing::warn!(%error, "cannot read the fleet's data keys");
            }
        }
    }

    /// Encrypts `text`. It can be read again only for the same `purpose`.
    pub async fn encrypt(&self, purpose: &str, text: &str) -> Result<Encrypted> {
        let DataKey { id, key, .. } = &*self.newest().await?;
        Ok(Encrypted([&id.to_le_bytes()[..], &seal(key, purpose, text.as_bytes())].concat().into()))
    }

    /// The text, or None if its key has been lost.
    pub async fn decrypt(&self, purpose: &str, text: &Encrypted) -> Result<Option<String>> {
        let key = self.find(text.key()).await?;
        Ok(key.and_then(|it| String::from_utf8(open(&it.key, purpose, text.0.get(8..)?)?).ok()))
    }

    /// The authority that goes with the key of `text`, or else the newest.
    pub async fn authority(&self, text: Option<&Encrypted>) -> Result<Arc<Authority>> {
        if let Some(text) = text
            && let Some(key) = self.find(text.key()).await?
        {
            return Ok(key.authority.clone());
        }
        Ok(self.newest().await?.authority.clone())
    }

    async fn newest(&self) -> Result<Arc<DataKey>> {
        if self.keys.read().current.is_none() {
            self.reload().await?;
        }
        Ok(self.keys.read().current.clone().expect("a load leaves a current key"))
    }

    async fn reload(&self) -> Result<()> {
        self.in_time(async { self.load(&mut *self.loader.lock().await, false).await }).await
    }

    /// A key that is not known may have been added by another host, or by an import.
    async fn find(&self, id: u64) -> Result<Option<Arc<DataKey>>> {
        let known = || self.keys.read().by_id.get(&id).cloned();
        if let Some(key) = known() {
            return Ok(Some(key));
        }
        let finding = async {
            let (mut loader, now) = (self.loader.lock().await, self.env.now());
            let missed_at = loader.missed.get(&id).copied();
            if known().is_some() || missed_at.is_some_and(|at| now < at + KEYS_RETRY_INTERVAL) {
                return Ok(known());
            }
            match self.load(&mut loader, false).await {
                Err(error) if error.code != Code::Damaged && missed_at.is_none() => {
                    return Err(error);
                }
                _ if known().is_some() => return Ok(known()),
                _ => loader.missed.insert(id, now),
            };
            tracing::warn!(
                key = id,
                "a data key is lost, so what needs it is refused; see SECURITY.md"
            );
            Ok(None)
        };
        Box::pin(self.in_time(finding)).await
    }

    async fn in_time<T>(&self, work: impl Future<Output = Result<T>>) -> Result<T> {
        let late =
            |_| Code::Unavailable.because("the bucket did not give the fleet's keys in time");
        self.env.timeout_at(self.env.now() + REQUEST_DEADLINE / 2, work).await.map_err(late)?
    }

    async fn load(&self, loader: &mut Loader, rewraps: bool) -> Result<()> {
        let known = self.keys.read().clone();
        let loaded = loader.load(known, rewraps).await?;
        *self.keys.write() = loaded;
        Ok(())
    }
}

/// Brings the bucket's keys and this host's into agreement.
struct Loader {
    env: Env,
    fence: Fence,
    fleet_id: String,
    cluster_keys: Vec<String>,
    /// For each salt, what the cluster keys become.
    stretched: HashMap<String, Vec<[u8; 32]>>,
    /// When each key that is lost was last looked for.
    missed: HashMap<u64, Instant>,
}

impl Loader {
    async fn load(&mut self, known: Keys, rewraps: bool) -> Result<Keys> {
        loop {
            let (read, etag) = self.fence.read_keys(Class::Waiting).await?;
            let (mut stored, mut keys) = (read.clone(), known.clone());
            let went_back = stored.current.take_if(|id| known.has_left(*id)).is_some();
            let mut readable = BTreeSet::new();
            for (key, opened) in self.unwrap_all(&read).await {
                readable.insert(key.id);
                let wraps: usize = read.copies_of(key.id).map(|it| it.wraps.len()).sum();
                if rewraps && [wraps, self.cluster_keys.len()] != [opened; 2] {
                    stored.current.take_if(|id| *id == key.id && wraps > opened);
                    stored.keys.retain(|it| it.id != key.id);
                }
                keys.by_id.insert(key.id, Arc::new(key));
            }
            // A host that is behind in a rotation stays with its key, and makes none for the others.
            keys.current =
                stored.current.and_then(|id| keys.by_id.get(&id).cloned()).or(keys.current);
            if keys.current.is_none() || rewraps && stored.current.is_none() {
                let authority =
                    Authority::generate().map_err(|it| Code::Unavailable.because(it))?.into();
                let key = Arc::new(DataKey { id: rand::random(), key: rand::random(), authority });
                keys.by_id.insert(key.id, key.clone());
                (stored.current, keys.current) = (Some(key.id), Some(key));
            }
            // These are the new key, those that are to be wrapped again, and any that the bucket has lost,
            // or has only as it was before a rotation.
            let is_behind = keys.is_behind(&read);
            for key in keys.by_id.values() {
                let is_stale = went_back || !readable.contains(&key.id);
                if !stored.has(key.id) || is_stale && !is_behind {
                    stored.merge(self.wrap(key).await);
                }
            }
            if went_back {
                // A build that knows no mark encrypts under the last key.
                stored.keys.sort_by_key(|it| keys.is_current(it.id));
            }
            if rewraps {
                let (by, ids) = (self.fence.cluster_key_in_use().await, keys.by_id.keys());
                stored.opened =
                    by.ok().flatten().map(|by| Opened { by, ids: ids.copied().collect() });
            }
            if stored == read || self.fence.write_keys(stored, etag).await.is_ok() {
                return Ok(keys);
            }
            self.env.sleep(self.env.jitter(RETRY_INTERVAL)).await;
        }
    }

    async fn wrap(&mut self, key: &DataKey) -> WrappedKey {
        let (salt, plain) =
            (self.fleet_id.clone(), serde_json::to_vec(key).expect("it is plain data"));
        let wrappers = self.wrappers(&salt).await;
        let wraps = wrappers.iter().map(|it| hex::encode(seal(it, WRAP, &plain))).collect();
        WrappedKey { id: key.id, salt, wraps }
    }

    /// Each key that this host can open, and how many of its cluster keys do. Every salt is tried on
    /// every wrap, because the imports of an earlier build filed some wraps under another's salt.
    async fn unwrap_all(&mut self, stored: &WrappedKeys) -> Vec<(DataKey, usize)> {
        let salts = stored.keys.iter().map(|it| it.salt.clone());
        let salts = BTreeSet::from_iter(salts.chain([self.fleet_id.clone()]));
        let wraps =
            Vec::from_iter(stored.keys.iter().flat_map(|it| &it.wraps).flat_map(hex::decode));
        let mut found = BTreeMap::new();
        for salt in salts {
            for (cluster_key, wrapper) in self.wrappers(&salt).await.iter().enumerate() {
                let opened = wraps.iter().filter_map(|wrap| open(wrapper, WRAP, wrap));
                for key in opened.flat_map(|plain| serde_json::from_slice::<DataKey>(&plain)) {
                    found.entry(key.id).or_insert((key, BTreeSet::new())).1.insert(cluster_key);
                }
            }
        }
        found.into_values().map(|(key, cluster_keys)| (key, cluster_keys.len())).collect()
    }

    /// Whoever reads the bucket can test guesses at a cluster key on a wrap, so each is made to cost.
    async fn wrappers(&mut self, salt: &str) -> &[[u8; 32]] {
        if !self.stretched.contains_key(salt) {
            let (keys, text) = (self.cluster_keys.clone(), format!("roost data keys of {salt}"));
            let stretch = move |key: &String| {
                let mut out = [0; 32];
                pbkdf2::derive(
                    pbkdf2::PBKDF2_HMAC_SHA256,
                    KEY_STRETCH_ROUNDS,
                    text.as_bytes(),
                    key.as_bytes(),
                    &mut out,
                );
                out
            };
            let stretched = self.env.offload(move || keys.iter().map(stretch).collect()).await;
            self.stretched.insert(salt.into(), stretched);
        }
        &self.stretched[salt]
    }
}

/// The purpose for which a data key is itself encrypted.
const WRAP: &str = "a data key";

fn cipher(key: &[u8; 32]) -> LessSafeKey {
    LessSafeKey::new(UnboundKey::new(&CHACHA20_POLY1305, key).expect("the key has its length"))
}

/// A random nonce, and then `plain` encrypted, with its tag.
fn seal(key: &[u8; 32], purpose: &str, plain: &[u8]) -> Vec<u8> {
    let (nonce, mut text): ([u8; NONCE_LEN], _) = (rand::random(), plain.to_vec());
    let sealing = cipher(key).seal_in_place_append_tag(
        Nonce::assume_unique_for_key(nonce),
        Aad::from(purpose),
        &mut text,
    );
    sealing.expect("only hundreds of gigabytes are too long");
    [&nonce[..], &text].concat()
}

fn open(key: &[u8; 32], purpose: &str, sealed: &[u8]) -> Option<Vec<u8>> {
    let (nonce, text) = sealed.split_first_chunk()?;
    let (nonce, mut text) = (Nonce::assume_unique_for_key(*nonce), text.to_vec());
    Some(cipher(key).open_in_place(nonce, Aad::from(purpose), &mut text).ok()?.to_vec())
}

#[cfg(test)]
mod tests;
