//! The files that clients send for their builds. They go into the bucket, since the host that takes
//! one need not be the host that builds.

use bytes::{Bytes, BytesMut};
use futures::{Stream, StreamExt, TryStreamExt, stream};
use roost_store::{Class, Condition, Part, StoreError};
use roost_types::{Code, Name, Result};
use serde::{Deserialize, Serialize};
use uuid::Uuid;

use super::{Records, date_of, failed, whole_key};
use crate::names::Scope;
use crate::tuning::{
    KEEP_RECORDS_FOR, MAX_SOURCE_BYTES, PART_BYTES, PARTS_AT_ONCE, UPLOAD_PART_TIMEOUT,
};
use crate::workshop::Workshop;

/// It must not hold up the calls that clients wait for.
const BULK: Class = Class::Suspend;

/// A file that has arrived whole.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Upload {
    pub id: Uuid,
    pub bytes: u64,
    /// Equal for two uploads that hold the same files.
    pub identity: String,
    /// The BLAKE3 hash of each part. Earlier builds recorded none.
    #[serde(default)]
    part_hashes: Vec<String>,
    /// The project's token that sent it under a hash.
    pub sender: Option<Name>,
    /// Whether a build has found that it matches that hash.
    #[serde(default)]
    pub is_checked: bool,
    /// Whether a build has found that it does not.
    #[serde(default)]
    pub is_mismatched: bool,
}

impl Upload {
    /// Checks its parts, as they are read in order.
    fn checker(&self) -> impl FnMut(std::io::Result<Bytes>) -> std::io::Result<Bytes> + use<> {
        let mut hashes = self.part_hashes.clone().into_iter();
        move |part| match (hashes.next(), part?) {
            (Some(hash), part) if blake3::hash(&part).to_string() != hash => {
                Err(std::io::Error::other("what was uploaded has been damaged in the bucket"))
            }
            (_, part) => Ok(part),
        }
    }

    fn parts(&self) -> Vec<String> {
        (0..self.bytes.div_ceil(PART_BYTES as u64))
            .map(|number| part_key(self.id, number))
            .collect()
    }
}

fn part_key(id: Uuid, number: u64) -> String {
    format!("parts/{id}/{number}")
}

fn file_key(scope: &Scope, name: &str) -> String {
    format!("files/{}/{}", scope.folder(), blake3::hash(name.as_bytes()))
}

impl Records {
    /// Stores `body`, and returns its name. It takes the place of no upload that has been checked.
    pub async fn receive(
        &self,
        scope: &Scope,
        name: Option<String>,
        sender: Option<Name>,
        body: impl Stream<Item = Result<Bytes>> + Unpin,
    ) -> Result<String> {
        let mut upload = Upload { id: self.new_id(), sender, ..Upload::default() };
        let mut hasher = blake3::Hasher::new();
        let store = |part: Bytes| {
            let key = whole_key(&part_key(upload.id, upload.bytes / PART_BYTES as u64));
            hasher.update(&part);
            upload.part_hashes.push(blake3::hash(&part).to_string());
            upload.bytes += part.len() as u64;
            let is_too_large = upload.bytes > MAX_SOURCE_BYTES;
            async move {
                if is_too_large {
                    let why = format!("an upload may have {} GiB", MAX_SOURCE_BYTES >> 30);
                    return Err(Code::TooLarge.because(why));
                }
                let stored = self.bucket.put(&key, vec![part], Condition::None, BULK).await;
                stored.map(drop).map_err(|error| Code::Unavailable.because(error))
            }
        };
        if let Err(error) = in_parts(body).try_for_each_concurrent(PARTS_AT_ONCE, store).await {
            // Any that stay, or land late, expire.
            let _ = self.delete(&upload.parts()).await;
            return Err(error);
        }
        upload.identity = hasher.finalize().to_string();
        let name = name.unwrap_or_else(|| upload.id.to_string());
        let key = file_key(scope, &name);
        loop {
            let (old, version) = self.get_with_version::<Upload>(&key).await?;
            if old.is_some_and(|old| old.is_checked && self.will_last(&old))
                || self.swap(&key, version, &upload).await?
            {
                return Ok(name);
            }
        }
    }

    /// Whether an upload will last for a build that begins now.
    pub fn will_last(&self, upload: &Upload) -> bool {
        !self.is_older(date_of(upload.id), KEEP_RECORDS_FOR / 2)
    }

    /// Notes whether the upload `id` matches the hash that is its `name`.
    pub async fn note_checked(
        &self,
        scope: &Scope,
        name: &str,
        id: Uuid,
        matches: bool,
    ) -> Result<()> {
        let key = file_key(scope, name);
        let (found, version) = self.get_with_version::<Upload>(&key).await?;
        let Some(upload) = found.filter(|it| it.id == id && !it.is_checked) else { return Ok(()) };
        let upload = Upload { is_checked: matches, is_mismatched: !matches, ..upload };
        self.swap(&key, version, &upload).await.map(drop)
    }

    pub async fn upload(&self, scope: &Scope, name: &str) -> Result<Option<Upload>> {
        let upload: Option<Upload> = self.get(&file_key(scope, name)).await?;
        Ok(upload.filter(|it| it.bytes <= MAX_SOURCE_BYTES))
    }

    pub async fn delete_upload(&self, scope: &Scope, name: &str) -> Result<()> {
        let Some(upload) = self.upload(scope, name).await? else { return Ok(()) };
        self.delete(&[upload.parts(), vec![file_key(scope, name)]].concat()).await
    }
}

impl Workshop {
    /// The bytes of an upload.
    pub(crate) fn read_upload(
        &self,
        upload: &Upload,
    ) -> stream::BoxStream<'_, std::io::Result<Bytes>> {
        let read = move |key: String| async move {
            let key = whole_key(&key);
            let get = || async {
                match self.records.bucket.get(&key, Part::Whole, BULK).await {
                    Err(StoreError::NotFound) => Err(Code::NotFound.because("it has expired")),
                    part => part.map(|part| part.bytes).map_err(failed),
                }
            };
            let lost = |error| format!("cannot read what was uploaded: {error}");
            self.retried(get).await.map_err(|error| std::io::Error::other(lost(error)))
        };
        stream::iter(upload.parts()).map(read).buffered(PARTS_AT_ONCE).map(upload.checker()).boxed()
    }
}

/// The same bytes, in pieces of [`PART_BYTES`] and a last that may be shorter.
fn in_parts(body: impl Stream<Item = Result<Bytes>> + Unpin) -> impl Stream<Item = Result<Bytes>> {
    stream::try_unfold((body.fuse(), Bytes::new()), |(mut body, mut rest)| async move {
        let mut part = BytesMut::new();
        let fill = async {
            loop {
                part.extend_from_slice(&rest.split_to(rest.len().min(PART_BYTES - part.len())));
                if part.len() == PART_BYTES {
                    return Result::<()>::Ok(());
                }
                let Some(more) = body.try_next().await? else { return Ok(()) };
                rest = more;
            }
        };
        let stalled = |_| Code::Unavailable.because("the upload has stalled");
        tokio::time::timeout(UPLOAD_PART_TIMEOUT, fill).await.map_err(stalled)??;
        Ok((!part.is_empty()).then(|| (part.freeze(), (body, rest))))
    })
}
