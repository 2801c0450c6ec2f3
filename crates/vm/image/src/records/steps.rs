//! The cache of builds' steps. It leads from the hash of all that went into a root disk to an image
//! which has that disk.

use roost_types::{Name, Result};
use serde::{Deserialize, Serialize};

use crate::names::Scope;
use crate::workshop::{Stored, Workshop};
use roost_init::defaults::Defaults;

/// The hash of a step, and of all the steps before it.
#[derive(Clone, Copy, Default, Serialize)]
pub struct Key([u8; 32]);

impl Key {
    /// The key of what `step` makes of this.
    pub fn then(self, step: &impl Serialize) -> Self {
        let json = serde_json::to_vec(step).expect("a step is plain data");
        Self(blake3::keyed_hash(&self.0, &json).into())
    }

    /// The key of its object.
    pub fn within(self, scope: &Scope) -> String {
        format!("steps/{}/{}", scope.folder(), hex::encode(self.0))
    }
}

/// One entry of the cache.
#[derive(Clone, Serialize, Deserialize)]
pub struct CachedStep {
    pub image: Name,
    /// Tells that image from later ones of its name.
    pub build: Option<[u8; 16]>,
    /// What the image takes up, if it is a hidden one that is kept for this entry and goes with it.
    pub owned_bytes: Option<u64>,
    pub used_unix_ms: u64,
    /// What the image's commands get.
    pub defaults: Defaults,
}

impl Workshop {
    /// The image that `key` leads to, if it is still there. It then counts as used.
    pub(crate) async fn cached(
        &self,
        scope: &Scope,
        key: Key,
    ) -> Result<Option<(Stored, Defaults)>> {
        let key = key.within(scope);
        if let (Some(step), version) = self.records.get_with_version::<CachedStep>(&key).await?
            && let Some(stored) = self.find(&step.image).await?
            && stored.image.build == step.build
        {
            let step = CachedStep { used_unix_ms: self.records.now_unix_ms(), ..step };
            self.records.swap(&key, version, &step).await?;
            return Ok(Some((stored, step.defaults)));
        }
        Ok(None)
    }

    /// Puts `step` at `key`, in place of any other entry and of the image that was kept for that.
    pub(crate) async fn cache(&self, key: &str, step: &CachedStep) -> Result<()> {
        let (old, version) = self.records.get_with_version::<CachedStep>(key).await?;
        if let Some(old) = old.filter(|old| old.owned_bytes.is_some() && old.image != step.image) {
            // Another build may be about to go on from it, so it is left to the sweep.
            let used_unix_ms = self.records.now_unix_ms();
            let key = format!("{SUPERSEDED}{}", old.image);
            self.records.put(&key, &CachedStep { used_unix_ms, ..old }).await?;
        }
        // If a rival has won, this step's image goes when its build is tidied.
        self.records.swap(key, version, step).await.map(drop)
    }
}

/// Where entries wait to be removed, once others have their keys.
pub const SUPERSEDED: &str = "steps/_superseded/";
