//! The cache of builds' steps. It leads from the hash of all that went into a root disk to an image
//! which has that disk.

use roost_types::{Code, Name, Result};
use serde::{Deserialize, Serialize};
use uuid::Uuid;

use crate::names::Scope;
use crate::tuning::TRIM_USERS_AT;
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
    /// The builds that may go on from it. It is not dropped while any of them is under way.
    #[serde(default)]
    pub users: Vec<Uuid>,
    /// Whether it is leaving the cache, so that no build may begin to use it.
    #[serde(default)]
    pub is_dropped: bool,
}

impl Workshop {
    /// The image that `key` leads to, if it is still there. It is then kept until `user` has ended.
    #[roost_types::boxed]
    pub(crate) async fn cached(
        &self,
        scope: &Scope,
        key: Key,
        user: Uuid,
    ) -> Result<Option<(Stored, Defaults)>> {
        let key = &key.within(scope);
        self.retried(|| async move {
            while let (Some(mut step), version) =
                self.records.get_with_version::<CachedStep>(key).await?
                && !step.is_dropped
                && let Some(stored) = self.find_sound(&step.image).await?
                && stored.image.build == step.build
            {
                if step.users.len() >= TRIM_USERS_AT {
                    let untidy = self.records.untidy().await?;
                    step.users.retain(|it| untidy.contains(it));
                }
                step.users.push(user);
                step.used_unix_ms = self.records.now_unix_ms();
                if self.records.swap(key, version, &step).await? {
                    return Ok(Some((stored, step.defaults)));
                }
            }
            Ok(None)
        })
        .await
    }

    /// The same as [`Workshop::find`], but a damaged image counts as none, since a step can be run again.
    pub(crate) async fn find_sound(&self, name: &Name) -> Result<Option<Stored>> {
        self.find(name)
            .await
            .or_else(|it| if it.code == Code::Damaged { Ok(None) } else { Err(it) })
    }

    /// Puts `step` at `key`, in place of any other entry and of the image that was kept for that.
    pub(crate) async fn cache(&self, key: &str, step: &CachedStep) -> Result<()> {
        while !self.retried(|| self.try_to_cache(key, step)).await? {}
        Ok(())
    }

    async fn try_to_cache(&self, key: &str, step: &CachedStep) -> Result<bool> {
        let (old, version) = self.records.get_with_version::<CachedStep>(key).await?;
        // An earlier try may have landed.
        if old.is_some() && step.owned_bytes.is_some() && self.is_cached(key, &step.image).await? {
            return Ok(true);
        }
        // Other builds may be about to go on from the old one, so it is set aside for the sweep. It is
        // closed to new users first, so that the copy has them all.
        if let Some(old) = old.filter(|old| old.owned_bytes.is_some()) {
            if !old.is_dropped {
                let closed = CachedStep { is_dropped: true, ..old };
                return self.records.swap(key, version, &closed).await.map(|_| false);
            }
            let (aside, used_unix_ms) = (superseded(key, &old.image), self.records.now_unix_ms());
            self.records
                .put(&aside, &CachedStep { used_unix_ms, is_dropped: false, ..old })
                .await?;
        }
        self.records.swap(key, version, step).await
    }

    /// Whether an entry keeps the hidden `image`, which was made for `key`.
    pub(crate) async fn is_cached(&self, key: &str, image: &Name) -> Result<bool> {
        // An entry is copied to the second place before it leaves the first.
        for key in [key, &superseded(key, image)] {
            if self.records.get::<CachedStep>(key).await?.is_some_and(|it| it.image == *image) {
                return Ok(true);
            }
        }
        Ok(false)
    }
}

/// Where entries wait to be removed, by scope, once others have their keys.
pub const SUPERSEDED: &str = "steps/_superseded/";

fn superseded(key: &str, image: &Name) -> String {
    format!("{SUPERSEDED}{}/{image}", key.split('/').nth(1).unwrap_or_default())
}
