//! Reads a running fleet's documents and tokens.

use std::collections::{BTreeMap, BTreeSet};

use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use roost_chunks::PackId;
use roost_fence::index::Shard;
use roost_fence::project::{self, Project, Stage};
use roost_fence::record::{State, Token};
use roost_fence::{Fence, FenceError, secret, usage, webhooks};
use roost_store::Bucket;
use roost_types::{Kind, LogName, Name, Position};

use super::{Documents, ProjectCopy, Space, TokenCopy};
use crate::export::Source;
use crate::tuning::{CLASS, ITEMS_AT_ONCE};

/// Reads one thing at a time, and notes those that are damaged.
#[derive(Default)]
struct Damage(Mutex<BTreeSet<String>>);

impl Damage {
    async fn read_each<K: Ord + Clone, T>(
        &self,
        keys: impl IntoIterator<Item = K>,
        read: impl AsyncFn(K) -> Result<Option<T>, FenceError>,
    ) -> Result<BTreeMap<K, T>, FenceError> {
        let one = async |key: K| match read(key.clone()).await {
            Err(error) if error.is_damage() => {
                self.0.lock().insert(error.to_string());
                Ok(None)
            }
            found => found.map(|it| Some((key, it?))),
        };
        let found: Vec<_> =
            stream::iter(keys).map(one).buffer_unordered(ITEMS_AT_ONCE).try_collect().await?;
        Ok(found.into_iter().flatten().collect())
    }
}

impl Documents {
    /// Each is as of some moment during the call.
    pub async fn read(source: &Source, fence: &Fence, bucket: &Bucket) -> Result<Self, FenceError> {
        let (damage, mut documents) = (Damage::default(), Self::default());
        // A mark is written after its document, and so is listed before it.
        let mut lost = fence.marked_documents(CLASS).await?;
        let folders = [project::PREFIX, secret::PREFIX, webhooks::PREFIX, usage::PREFIX];
        lost.retain(|key| folders.iter().any(|folder| key.starts_with(folder)));
        let mut keys = BTreeSet::new();
        for folder in folders {
            keys.extend(bucket.list_all(folder, CLASS).await?.into_iter().map(|it| it.key));
        }
        damage.0.lock().extend(lost.difference(&keys).map(|key| format!("{key} is missing")));
        let under = |folder| keys.iter().filter(move |key| key.starts_with(folder));

        let open = async |name: Name| {
            let record = fence.read_project(&name, CLASS).await?.map(|(record, _)| record);
            Ok(record.filter(|record| record.stage == Stage::Open))
        };
        let before = damage.read_each(fence.project_names().await?, open).await?;
        let mut spaces = BTreeMap::<Option<Name>, Space>::new();
        let token = async |id: Name| read_token(source, bucket, &id).await;
        for (id, token) in damage.read_each(token_ids(fence, bucket).await?, token).await? {
            spaces.entry(id.project()).or_default().tokens.insert(id, token);
        }
        let secret = async |key: &String| fence.read_secret(key, CLASS).await;
        for (key, secret) in damage.read_each(under(secret::PREFIX), secret).await? {
            let folder = key.rsplit_once('/').map_or("", |(folder, _)| folder);
            if let Some(project) = webhooks::project_of(secret::PREFIX, folder) {
                spaces.entry(project).or_default().secrets.push(secret);
            }
        }
        let owners =
            under(webhooks::PREFIX).flat_map(|it| webhooks::project_of(webhooks::PREFIX, it));
        let webhooks = async |of: Option<Name>| fence.webhooks(of.as_ref(), CLASS).read().await;
        for (project, (webhooks, _)) in damage.read_each(owners, webhooks).await? {
            spaces.entry(project).or_default().webhooks = webhooks.by_name;
        }
        // A project that was deleted and made anew meanwhile must not get the tokens of the one before.
        let unchanged = async |name: Name| {
            let sources = fence.read_sources(&name, CLASS).await?;
            let record = open(name.clone()).await?.filter(|it| it.life() == before[&name].life());
            Ok(record.map(|it| (Project { delete_mark: None, ..it }, sources)))
        };
        for (name, (record, sources)) in damage.read_each(before.keys().cloned(), unchanged).await?
        {
            let space = spaces.remove(&Some(name.clone())).unwrap_or_default();
            documents.projects.insert(name, ProjectCopy { record, sources, space });
        }
        documents.operator = spaces.remove(&None).unwrap_or_default();

        let hosts = under(usage::PREFIX).flat_map(|key| usage::host_of(usage::PREFIX, key));
        let spent = async |host| Ok(fence.read_usage(&host, CLASS).await?.map(|it| it.0.spent));
        documents.usage = damage.read_each(hosts, spent).await?;
        documents.usage.retain(|_, spent| !spent.is_empty());
        documents.left_out = Vec::from_iter(damage.0.into_inner());
        Ok(documents)
    }
}

/// The tokens that the index has, and those whose logs have no tombstone. The bucket may have lost either.
async fn token_ids(fence: &Fence, bucket: &Bucket) -> Result<BTreeSet<Name>, FenceError> {
    let mut ids = BTreeSet::new();
    for object in bucket.list_all("tokens/", CLASS).await? {
        match PackId::parse(&object.key).filter(|it| it.side.is_none()) {
            Some(entry) if entry.position == Position::default() => ids.insert(entry.log.name),
            Some(entry) => ids.remove(&entry.log.name),
            None => continue,
        };
    }
    let indexed = fence.intents(&Shard::all().collect(), CLASS).await?.into_iter();
    ids.extend(indexed.filter(|it| it.log.kind == Kind::Token).map(|it| it.log.name));
    Ok(ids)
}

async fn read_token(
    source: &Source,
    bucket: &Bucket,
    id: &Name,
) -> Result<Option<TokenCopy>, FenceError> {
    let last = source.last_record(&LogName::token(id)).await?;
    let Some(State::Token(token)) = last.map(|it| it.state) else { return Ok(None) };
    let Token { machines, lives, expires_unix_ms, maker, .. } = *token;
    let copy = TokenCopy { machines, lives, expires_unix_ms, maker };
    Ok((bucket.unix_time_ms() < expires_unix_ms).then_some(copy))
}
