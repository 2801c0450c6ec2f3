//! What builds keep in the bucket besides images, so that any host can answer for any build.
//!
//! | key, under `builds/` | what it holds |
//! | --- | --- |
//! | `records/<id>` | a [`BuildRecord`] |
//! | `untidy/<id>` | nothing. It is there while the build may have left something behind |
//! | `bids/<name>` | the [`bids`] of the builds that may yet give their image this name |
//! | `latest/<name>` | the id of the build whose state an image's name shows |
//! | `logs/<id>/<line>` | the lines of a build's [`log`], from that one on |
//! | `steps/<scope>/<key>` | one of the cached [`steps`] |
//! | `files/<scope>/<name>`, `parts/<id>/<number>` | one of the [`uploads`], and its bytes |
//!
//! All but the parts are JSON. No ready image depends on any of them.

pub mod bids;
pub mod log;
pub mod steps;
pub mod uploads;

use roost_fence::{FenceError, json};
use roost_node::ProjectLife;
use roost_store::{Bucket, Class, Condition, ETag, Part, StoreError};
use roost_types::{Code, IncarnationId, Name, Result};
use serde::de::{DeserializeOwned, Error};
use serde::{Deserialize, Deserializer, Serialize};
use uuid::Uuid;

use crate::names::{Scope, Title};
use crate::recipe::Sizes;
use crate::tuning::UPDATE_ATTEMPTS;

const CLASS: Class = Class::Waiting;

/// What a build is to make.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Order {
    /// Whose it is.
    pub scope: Scope,
    /// What its image is to be called. There is at least one.
    #[serde(deserialize_with = "some_titles")]
    pub titles: Vec<Title>,
    /// Whether it may take those from other images.
    pub replaces: bool,
    /// The sizes that were asked for.
    pub sizes: Sizes,
}

fn some_titles<'de, D: Deserializer<'de>>(stored: D) -> Result<Vec<Title>, D::Error> {
    let titles = Some(Vec::deserialize(stored)?).filter(|titles| !titles.is_empty());
    titles.ok_or_else(|| D::Error::custom("a build has a title"))
}

impl Order {
    /// What the image of its first title is stored under.
    pub fn name(&self) -> Name {
        self.scope.name_of(&self.titles[0])
    }

    pub(crate) fn names(&self) -> Vec<Name> {
        self.titles.iter().map(|title| self.scope.name_of(title)).collect()
    }
}

/// How a build is getting on. It has neither the build's recipe nor its passwords.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct BuildRecord {
    /// It is of version 7, and so says when the build was asked for.
    pub id: Uuid,
    /// What it is to make.
    pub order: Order,
    /// How far it has got.
    pub phase: Phase,
    /// When its host last wrote this, by the bucket's clock.
    pub updated_unix_ms: u64,
    /// How many lines its log has up to the end of each stored piece.
    pub(crate) log_ends: Vec<usize>,
    /// The uploads that go when it ends.
    pub(crate) uploads: Vec<String>,
    /// The machine that it makes a checkpoint of, which goes too.
    pub(crate) checkpoint_of: Option<Name>,
    /// False if an older release wrote it, which makes no [`bids`] and leaves out the rest too.
    #[serde(default)]
    pub(crate) has_bids: bool,
    /// The host that is at work on it, unless a command is.
    pub(crate) builder: Option<IncarnationId>,
    /// Which of the projects that have had its project's name has ordered it.
    pub(crate) project_life: Option<ProjectLife>,
}

/// A build goes through these in order, and may fail in any.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Phase {
    /// It has no recipe yet.
    Waiting,
    /// A host is at work on it. If that falls silent, the build has failed.
    Building,
    /// This hidden image is ready, and is being given its names. Any host can finish that.
    Naming(Name),
    /// It has made its image.
    Ready,
    /// It has made none.
    Failed(Failure),
}

/// Why a build failed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Failure {
    /// For a person.
    pub message: String,
    /// As in a [`log::Line`].
    pub step: Option<String>,
}

impl Phase {
    pub(crate) fn failed(message: &str) -> Self {
        Self::Failed(Failure { message: message.into(), step: None })
    }

    /// Whether a host is at work on it.
    pub fn is_under_way(&self) -> bool {
        matches!(self, Self::Building | Self::Naming(_))
    }
}

/// When an id was made.
pub fn date_of(id: Uuid) -> u64 {
    (id.as_u128() >> 80) as u64
}

/// The objects under `builds/`. Calls to the bucket are boxed, since their futures are large and a
/// handler holds many.
#[derive(Clone)]
pub struct Records {
    bucket: Bucket,
}

fn failed(error: StoreError) -> roost_types::Error {
    match error {
        StoreError::Unknown(_) => Code::Interrupted.because(error),
        _ => FenceError::Store(error).into(),
    }
}

fn whole_key(key: &str) -> String {
    format!("builds/{key}")
}

impl Records {
    pub fn new(bucket: Bucket) -> Self {
        Self { bucket }
    }

    pub fn now_unix_ms(&self) -> u64 {
        self.bucket.unix_time_ms()
    }

    /// Whether `date` was more than `age` ago.
    pub fn is_older(&self, date_unix_ms: u64, age: std::time::Duration) -> bool {
        u128::from(self.now_unix_ms().saturating_sub(date_unix_ms)) > age.as_millis()
    }

    pub fn new_id(&self) -> Uuid {
        uuid::Builder::from_unix_timestamp_millis(self.now_unix_ms(), &rand::random()).into_uuid()
    }

    /// An object and its version. One that is damaged has a version, and no value.
    pub async fn get_with_version<T: DeserializeOwned>(
        &self,
        key: &str,
    ) -> Result<(Option<T>, Option<ETag>)> {
        match Box::pin(self.bucket.get(&whole_key(key), Part::Whole, CLASS)).await {
            Ok(object) => Ok((json::decode(&object.bytes), Some(object.etag))),
            Err(StoreError::NotFound) => Ok((None, None)),
            Err(error) => Err(FenceError::Store(error).into()),
        }
    }

    pub async fn get<T: DeserializeOwned>(&self, key: &str) -> Result<Option<T>> {
        Ok(self.get_with_version(key).await?.0)
    }

    pub async fn put(&self, key: &str, value: &impl Serialize) -> Result<()> {
        self.write(key, value, Condition::None).await.map(drop)
    }

    /// Writes an object if it is still of this `version`, or still absent, and says whether it was.
    pub async fn swap(
        &self,
        key: &str,
        version: Option<ETag>,
        to: &impl Serialize,
    ) -> Result<bool> {
        self.write(key, to, version.map_or(Condition::Absent, Condition::Matches)).await
    }

    async fn write(&self, key: &str, value: &impl Serialize, only: Condition) -> Result<bool> {
        let json = json::encode(value);
        match Box::pin(self.bucket.put(&whole_key(key), vec![json.into()], only, CLASS)).await {
            Err(StoreError::Refused) => Ok(false),
            written => written.map(|_| true).map_err(failed),
        }
    }

    /// The keys that begin with `start`.
    pub async fn list(&self, start: &str) -> Result<Vec<String>> {
        let listed =
            Box::pin(self.bucket.list_all(&whole_key(start), CLASS)).await.map_err(failed)?;
        Ok(listed.iter().filter_map(|it| Some(it.key.split_once('/')?.1.into())).collect())
    }

    pub async fn delete(&self, keys: &[String]) -> Result<()> {
        let keys = Vec::from_iter(keys.iter().map(|key| whole_key(key)));
        self.bucket.delete(&keys, CLASS).await.map_err(failed)
    }

    pub async fn build(&self, id: Uuid) -> Result<Option<BuildRecord>> {
        Ok(self.get::<BuildRecord>(&format!("records/{id}")).await?.filter(|it| it.id == id))
    }

    /// Changes a build's record, unless `change` says not to. Returns the record, and whether it was
    /// changed. If another host writes it meanwhile, `change` is asked again.
    pub async fn update(
        &self,
        id: Uuid,
        change: impl Fn(&mut BuildRecord) -> bool,
    ) -> Result<(BuildRecord, bool)> {
        /// The nonce shows a write that landed, though its answer was lost and its repeat refused.
        #[derive(Serialize, Deserialize)]
        struct Written {
            #[serde(flatten)]
            record: BuildRecord,
            nonce: Option<u64>,
        }
        let (key, nonce) = (format!("records/{id}"), Some(rand::random()));
        for _ in 0..UPDATE_ATTEMPTS {
            let (found, version) = self.get_with_version::<Written>(&key).await?;
            let mut found = found.filter(|it| it.record.id == id).ok_or_else(|| no_build(id))?;
            if found.nonce == nonce || !change(&mut found.record) {
                return Ok((found.record, found.nonce == nonce));
            }
            (found.record.updated_unix_ms, found.nonce) = (self.now_unix_ms(), nonce);
            match self.swap(&key, version, &found).await {
                Ok(true) => return Ok((found.record, true)),
                Err(error) if error.code != Code::Interrupted => return Err(error),
                Ok(false) | Err(_) => {}
            }
        }
        Err(Code::Interrupted.because(format!("the record of build {id} could not be written")))
    }

    /// The builds that may be under way, or may have left something behind.
    pub async fn untidy(&self) -> Result<Vec<Uuid>> {
        Ok(self.list("untidy/").await?.iter().filter_map(|key| id_in(key)).collect())
    }
}

/// The id that follows a key's kind.
pub fn id_in(key: &str) -> Option<Uuid> {
    key.split('/').nth(1)?.parse().ok()
}

pub fn no_build(id: Uuid) -> roost_types::Error {
    Code::NotFound.because(format!("there is no build {id}"))
}
