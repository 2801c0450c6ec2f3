//! Checks all that is not a log: leases, pins, shard snapshots, and the documents in JSON.

use std::collections::{BTreeMap, BTreeSet};

use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use roost_fence::document::mark_of;
use roost_fence::fork::parse_pin;
use roost_fence::shard_snapshot::ShardSnapshot;
use roost_fence::{
    Fence, FenceError, data_keys, holdings, json, lease, project, secret, sources, tallies,
    undelivered, usage, webhooks,
};
use roost_store::{Bucket, Class, Part, StoreError};
use roost_types::Position;
use serde::de::IgnoredAny;

use crate::findings::foreign;
use crate::tuning::{CONCURRENCY, MAX_NAMES_SHOWN};

const BUILDS: &str = "builds/";
const UPLOADS: &str = "builds/files/";
/// The bytes of uploads, which are checked together with their records.
const PARTS: &str = "builds/parts/";

const ADVICE_ON_SOURCES: &str = "Put back a copy. Or delete it and its mark in sources/_written/, \
    and at once revoke one of the project's tokens, which ends the machine tokens that name no maker.";

/// Each data key that something is encrypted under, and what that is.
#[derive(Default)]
pub struct NeededKeys(Mutex<BTreeMap<u64, BTreeSet<String>>>);

impl NeededKeys {
    pub fn note(&self, user: &impl ToString, ids: impl IntoIterator<Item = u64>) {
        for id in ids {
            self.0.lock().entry(id).or_default().insert(user.to_string());
        }
    }

    /// A key is stored before it is used, so the keys are read after all that needs them.
    pub async fn findings(self, fence: &Fence, class: Class) -> Result<Vec<String>, FenceError> {
        let (stored, _) = match fence.read_keys(class).await {
            // That has a finding of its own.
            Err(error) if error.is_damage() => return Ok(Vec::new()),
            read => read?,
        };
        let finding = |(id, users): (u64, BTreeSet<String>)| {
            let shown = Vec::from_iter(users.iter().take(MAX_NAMES_SHOWN).cloned()).join(", ");
            format!(
                "{} has lost the data key {id:016x}, which opens the values of {shown} ({} in all). A \
                 running host that has it puts it back within 5 minutes, so restart none yet. Otherwise \
                 put back a copy, import those machines again, or set the values again.",
                data_keys::KEY,
                users.len()
            )
        };
        Ok(self.0.into_inner().into_iter().filter(|it| !stored.has(it.0)).map(finding).collect())
    }
}

/// The findings outside the logs.
pub async fn findings(
    bucket: &Bucket,
    fence: &Fence,
    needed: &NeededKeys,
    class: Class,
) -> Result<Vec<String>, FenceError> {
    // A mark is written after its document, and so is listed before it.
    let marked = fence.marked_documents(class).await?;
    let mut keys = BTreeSet::new();
    for prefix in [
        lease::PREFIX,
        "forks/",
        "registers/",
        "secrets/",
        project::PREFIX,
        sources::PREFIX,
        usage::PREFIX,
        usage::COPIES,
        holdings::PREFIX,
        webhooks::PREFIX,
        tallies::PREFIX,
        undelivered::PREFIX,
        BUILDS,
    ] {
        keys.extend(bucket.list_all(prefix, class).await?.into_iter().map(|object| object.key));
    }
    let lost = Vec::from_iter(marked.difference(&keys).map(|key| {
        if key.starts_with(sources::PREFIX) {
            return format!("{key} is missing. {ADVICE_ON_SOURCES}");
        }
        format!(
            "{key} is missing. Put back a copy, or create again what it held. To do without it, \
             delete {}.",
            mark_of(key)
        )
    }));
    keys.retain(|key| !key.starts_with(PARTS) && !key.starts_with(sources::MARKS));
    let checks = stream::iter(keys).map(|key| check(bucket, fence, needed, key, class));
    let found: Vec<_> = checks.buffered(CONCURRENCY).try_collect().await?;
    Ok(found.into_iter().flatten().chain(lost).collect())
}

async fn check(
    bucket: &Bucket,
    fence: &Fence,
    needed: &NeededKeys,
    key: String,
    class: Class,
) -> Result<Option<String>, FenceError> {
    if key.starts_with(lease::PREFIX) {
        let Some(incarnation) = lease::holder_at(&key) else { return Ok(Some(foreign(&key))) };
        return match fence.read_lease(incarnation, class).await {
            Err(error) if error.is_damage() => Ok(Some(format!(
                "{error}. A running host ends it after about a minute, and its machines are then \
                 taken over. If it stays, make sure that no running host has logged taking the lease \
                 {incarnation}, and then delete it."
            ))),
            read => read.map(|_| None),
        };
    }
    if let Some((read, advice)) = read_document(fence, needed, &key, class).await {
        return match read {
            Err(error) if error.is_damage() => Ok(Some(format!("{error}. {advice}"))),
            read => read.map(|()| None),
        };
    }
    if key.starts_with("forks/") {
        let Some((child, birth)) = parse_pin(&key) else { return Ok(Some(foreign(&key))) };
        // A later life of a name follows a tombstone, which stays for ever, so it is not merely unborn.
        let (log, child) = (fence.log(child.clone()), child.name);
        let is_lost =
            birth.position != Position::default() && matches!(log.tail(class).await, Ok(None));
        return Ok(is_lost.then(|| {
            format!(
                "{key} keeps packs for the fork {child}, whose log is lost. Put that log back. Or, if \
                 neither that machine nor any fork of it is wanted or running, delete this pin."
            )
        }));
    }
    if key.starts_with(UPLOADS)
        && let Some(upload) = get(bucket, &key, class).await?.and_then(|it| json::decode(&it))
    {
        return check_parts(bucket, &key, upload, class).await;
    }
    let is_json: fn(&[u8]) -> bool = |bytes| json::decode::<IgnoredAny>(bytes).is_some();
    let is_snapshot: fn(&[u8]) -> bool = |bytes| ShardSnapshot::parse(bytes).is_some();
    let (is_sound, loss) = match key.strip_prefix("registers/") {
        Some(shard) if u8::from_str_radix(shard, 16).is_ok() => (
            is_snapshot,
            "Nothing is lost, but a large fleet would be slower to list its machines after losing \
             every host",
        ),
        _ if key.starts_with(BUILDS) => {
            (is_json, "Hosts pass over it, and no ready image needs it")
        }
        _ if key.starts_with(undelivered::PREFIX) => (is_json, "Its events will reach no webhook"),
        _ => return Ok(Some(foreign(&key))),
    };
    let damaged = get(bucket, &key, class).await?.filter(|bytes| !is_sound(bytes));
    Ok(damaged.map(|_| format!("{key} cannot be read. {loss}. Delete it.")))
}

async fn get(bucket: &Bucket, key: &str, class: Class) -> Result<Option<Vec<u8>>, StoreError> {
    match bucket.get(key, Part::Whole, class).await {
        Err(StoreError::NotFound) => Ok(None),
        object => Ok(Some(object?.bytes.into())),
    }
}

/// What an upload's record says of its parts.
#[derive(serde::Deserialize)]
struct Upload {
    id: String,
    part_hashes: Vec<String>,
}

/// A part that is gone has expired, and a build that needs it says so.
async fn check_parts(
    bucket: &Bucket,
    key: &str,
    upload: Upload,
    class: Class,
) -> Result<Option<String>, FenceError> {
    for (number, hash) in upload.part_hashes.into_iter().enumerate() {
        let part = format!("{PARTS}{}/{number}", upload.id);
        if get(bucket, &part, class).await?.is_some_and(|it| blake3::hash(&it).to_string() != hash)
        {
            return Ok(Some(format!(
                "{part} is damaged, so builds that need it fail. Delete {key}."
            )));
        }
    }
    Ok(None)
}

/// Reads the document at `key`, if that is one's key, and says what to do should it be damaged.
async fn read_document(
    fence: &Fence,
    needed: &NeededKeys,
    key: &str,
    class: Class,
) -> Option<(Result<(), FenceError>, &'static str)> {
    if let Some(Ok(name)) = key.strip_prefix(project::PREFIX).map(str::parse) {
        let advice = "Delete it, and create the project again. It keeps its machines and tokens.";
        return Some((fence.read_project(&name, class).await.map(drop), advice));
    }
    if let Some(Ok(name)) = key.strip_prefix(sources::PREFIX).map(str::parse) {
        return Some((fence.read_sources(&name, class).await.map(drop), ADVICE_ON_SOURCES));
    }
    if key == data_keys::KEY {
        let advice = "Put back a copy. Or move it aside, and restart no host for 5 minutes, in which \
            running hosts write it again. Without its keys, every secret, every header in a rule and \
            every sandbox's environment is lost.";
        return Some((fence.read_keys(class).await.map(drop), advice));
    }
    if key.starts_with(secret::PREFIX) {
        let read = fence.read_secret(key, class).await;
        let read = read.map(|it| needed.note(&key, it.and_then(|it| data_keys::id_in(&it.value))));
        return Some((read, "Delete it, and create the secret again."));
    }
    let of_record = "Put its copy from usage-copies/ in its place. If there is no sound one, delete \
        it, and projects' usage falls by what it held.";
    let of_copy = "Put its original from usage/ in its place.";
    for (prefix, advice) in [(usage::PREFIX, of_record), (usage::COPIES, of_copy)] {
        if let Some(host) = usage::host_of(prefix, key) {
            return Some((fence.read_usage_under(prefix, &host, class).await.map(drop), advice));
        }
    }
    if let Some(holder) = holdings::holder_at(key) {
        let advice = "Nothing is lost, since hosts read its machines' logs instead. Delete it.";
        return Some((fence.read_holdings(holder, class).await.map(drop), advice));
    }
    if let Some(project) = webhooks::project_of(tallies::PREFIX, key) {
        let advice = "Delete it, and those webhooks' `given_up` starts again from 0. The operator's also has every webhook's last gap.";
        return Some((fence.tallies(project.as_ref(), class).read().await.map(drop), advice));
    }
    let project = webhooks::project_of(webhooks::PREFIX, key)?;
    let read = fence.webhooks(project.as_ref(), class).read().await.map(|read| {
        let all = read.iter().flat_map(|(webhooks, _)| webhooks.by_name.values());
        needed.note(&key, all.filter_map(|it| data_keys::id_in(&it.settings.secret)));
    });
    Some((read, "Delete it, and create those webhooks again."))
}
