//! Rotations, losses and imports of data keys.

use rand::SeedableRng;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use roost_store::{Bucket, Condition, MemoryBackend};
use roost_types::SystemRuntime;

use super::*;

fn fleet() -> (Env, Bucket) {
    let env = Env::new(SystemRuntime::current());
    (env.clone(), Bucket::new(env, Arc::new(MemoryBackend::default())))
}

async fn host((env, bucket): &(Env, Bucket), cluster_keys: &str) -> Arc<Keyring> {
    let (fence, keys) = (Fence::new(env.clone(), bucket.clone()), cluster_keys.split(' '));
    let keyring = Keyring::new(env.clone(), fence, "fleet", keys.map(String::from).collect());
    keyring.clone().start().await;
    keyring
}

async fn reads(host: &Keyring, text: &Encrypted) -> bool {
    host.decrypt("a test", text).await.unwrap().as_deref() == Some("text")
}

#[tokio::test]
async fn a_rotation_keeps_every_text_and_leaves_the_old_cluster_key_nothing() {
    let fleet = fleet();
    let (first, rival) = tokio::join!(host(&fleet, "old"), host(&fleet, "old"));
    let early = first.encrypt("a test", "text").await.unwrap();
    assert_eq!((early.text_bytes(), early.key()), (4, rival.newest().await.unwrap().id));
    assert_eq!(first.decrypt("another use", &early).await, Ok(None));
    host(&fleet, "old new").await;
    let second = host(&fleet, "new old").await;
    let third = host(&fleet, "new").await;
    let late = third.encrypt("a test", "text").await.unwrap();
    assert_ne!(late.key(), early.key());
    assert!(reads(&third, &early).await && reads(&second, &late).await);
    assert!(!reads(&first, &late).await && !reads(&*host(&fleet, "old").await, &early).await);
}

#[tokio::test]
async fn a_lost_cluster_key_costs_only_its_texts_and_those_only_until_it_is_found() {
    let fleet = fleet();
    let early = host(&fleet, "lost").await.encrypt("a test", "text").await.unwrap();
    let next = host(&fleet, "new").await;
    let late = next.encrypt("a test", "text").await.unwrap();
    assert!(!reads(&next, &early).await);
    host(&fleet, "new lost").await;
    let last = host(&fleet, "new").await;
    assert!(reads(&last, &early).await && reads(&last, &late).await);
}

/// A fleet of one host, and the values of its machines.
struct Site {
    id: String,
    store: (Env, Bucket),
    fence: Fence,
    cluster_key: String,
    values: Vec<Encrypted>,
    /// All that its backup has been given.
    exported_keys: Vec<WrappedKey>,
}

impl Site {
    async fn new(id: &str) -> Self {
        let store = fleet();
        let fence = Fence::new(store.0.clone(), store.1.clone());
        let (cluster_key, values, exported_keys) = Default::default();
        let mut site = Self { id: id.into(), store, fence, cluster_key, values, exported_keys };
        site.set_key(format!("first-of-{id}")).await;
        site
    }

    /// Returns the cluster key before.
    async fn set_key(&mut self, key: String) -> String {
        let record = serde_json::json!({
            "version": 1, "id": self.id, "format": 6, "raising": false, "revision": 1, "keys": [key],
        });
        let (at, body) = (roost_fence::fleet::KEY, vec![record.to_string().into()]);
        self.store.1.put(at, body, Condition::None, Class::Waiting).await.unwrap();
        std::mem::replace(&mut self.cluster_key, key)
    }

    fn keyring(&self, keys: &[&String]) -> Arc<Keyring> {
        let keys = keys.iter().map(|it| it.to_string()).collect();
        Keyring::new(self.store.0.clone(), self.fence.clone(), &self.id, keys)
    }

    async fn start(&self, also: &[&String]) -> Arc<Keyring> {
        let keyring = self.keyring(&[&[&self.cluster_key], also].concat());
        keyring.clone().start().await;
        keyring
    }

    async fn stored(&self) -> WrappedKeys {
        self.fence.read_keys(Class::Waiting).await.unwrap().0
    }

    async fn opened_by(&self, key: &String) -> Vec<u64> {
        let (keyring, stored) = (self.keyring(&[key]), self.stored().await);
        let opened = keyring.loader.lock().await.unwrap_all(&stored).await;
        opened.iter().map(|(key, _)| key.id).collect()
    }

    /// Returns the data keys that the retired cluster key has opened.
    async fn rotate(&mut self, new: String) -> Vec<u64> {
        self.start(&[&new]).await;
        let old = self.set_key(new).await;
        self.start(&[&old]).await;
        let retired = self.opened_by(&old).await;
        self.start(&[]).await;
        assert!(self.opened_by(&old).await.is_empty());
        retired
    }

    async fn export(&mut self) -> (String, Vec<Encrypted>) {
        let stored = self.stored().await;
        self.exported_keys
            .extend(self.values.iter().flat_map(|it| stored.copies_of(it.key())).cloned());
        (self.cluster_key.clone(), self.values.clone())
    }

    async fn lose_keys(&self) {
        self.store.1.delete(&[roost_fence::data_keys::KEY.into()], Class::Waiting).await.unwrap();
    }
}

#[derive(Clone, Copy, Debug)]
enum Step {
    Encrypt,
    Rotate,
    Export,
    Import,
    /// An import whose machines are deleted before any host is given their cluster key.
    Drill,
    LoseBucket,
    LoseClusterKey,
    RewriteAsAnEarlierBuild,
}

async fn run_steps(seed: u64) {
    use Step::*;
    let common = [Encrypt, Rotate, Export, Import].repeat(3);
    let steps = [&common[..], &[Drill, Drill, LoseBucket, LoseClusterKey, RewriteAsAnEarlierBuild]]
        .concat();
    let mut sites = [Site::new("a").await, Site::new("b").await, Site::new("c").await];
    let (mut chance, mut exports, mut retired) =
        (StdRng::seed_from_u64(seed), Vec::new(), Vec::new());
    let mut users = BTreeMap::new();
    for turn in 0..40 {
        let (step, at) =
            (*steps.choose(&mut chance).unwrap(), *[0, 1, 2].choose(&mut chance).unwrap());
        let (site, when): (&mut Site, _) =
            (&mut sites[at], format!("seed {seed}, turn {turn}: {step:?}"));
        match step {
            Encrypt => {
                let value = site.start(&[]).await.encrypt("a test", "text").await.unwrap();
                assert!(!retired.contains(&(at, value.key())), "{when}");
                assert_eq!(*users.entry(value.key()).or_insert(at), at, "{when}");
                site.values.push(value);
            }
            Rotate => {
                retired.extend(site.rotate(format!("key-{turn}")).await.iter().map(|&id| (at, id)))
            }
            Export => exports.push((at, site.export().await)),
            Import | Drill => {
                let Some((from, (key, values))) = exports.choose(&mut chance) else { continue };
                let mut copies = sites[*from].exported_keys.clone();
                copies.retain(|copy| values.iter().any(|it| it.key() == copy.id));
                sites[at].fence.import_keys(&copies).await.unwrap();
                if matches!(step, Import) {
                    sites[at].start(&[key]).await;
                    sites[at].values.extend(values.iter().cloned());
                }
            }
            LoseBucket => {
                site.lose_keys().await;
                site.values.clear();
            }
            LoseClusterKey => {
                site.set_key(format!("key-{turn}")).await;
                site.values.clear();
            }
            RewriteAsAnEarlierBuild => {
                let (keys, etag) = site.fence.read_keys(Class::Waiting).await.unwrap();
                let keys = WrappedKeys { current: None, opened: None, ..keys };
                site.fence.write_keys(keys, etag).await.unwrap();
            }
        }
        let reader = sites[at].keyring(&[&sites[at].cluster_key]);
        for value in &sites[at].values {
            assert!(reads(&reader, value).await, "{when}");
        }
    }
}

#[tokio::test]
async fn after_any_rotations_exports_and_imports_every_value_opens_and_no_retired_key_is_used() {
    for seed in 0..100 {
        run_steps(seed).await;
    }
}

#[tokio::test]
async fn an_import_from_before_a_rotation_gives_the_retired_cluster_key_nothing() {
    let mut site = Site::new("a").await;
    site.values.push(site.start(&[]).await.encrypt("a test", "text").await.unwrap());
    let (old, _) = site.export().await;
    site.rotate("new".into()).await;
    site.fence.import_keys(&site.exported_keys).await.unwrap();
    assert!(site.opened_by(&old).await.is_empty());
}

#[tokio::test]
async fn variables_whose_key_is_lost_are_refused_until_a_running_host_puts_it_back() {
    let site = Site::new("a").await;
    let (running, plain) = (site.start(&[]).await, [("WORK".into(), "/tmp/work".into())].into());
    let encrypted_environment = (&running.encrypt_environment(&plain).await.unwrap()).into();
    let profile = roost_types::Profile { encrypted_environment, ..Default::default() };
    site.lose_keys().await;
    let refusal = site.start(&[]).await.environment_of(&profile).await.unwrap_err();
    assert!(refusal.code == Code::Damaged && refusal.to_string().contains("WORK"), "{refusal}");
    running.reload().await.unwrap();
    assert_eq!(site.start(&[]).await.environment_of(&profile).await, Ok(plain));
}

#[tokio::test]
async fn a_copy_from_before_a_rotation_takes_no_host_back_to_the_retired_key() {
    for has_old_key in [false, true] {
        let mut site = Site::new("a").await;
        let early = site.start(&[]).await.encrypt("a test", "text").await.unwrap();
        let (old, copy) = (site.cluster_key.clone(), site.stored().await);
        site.rotate("new".into()).await;
        let running = site.keyring(&[&site.cluster_key, &old][..1 + usize::from(has_old_key)]);
        running.reload().await.unwrap();
        site.lose_keys().await;
        site.fence.write_keys(copy, None).await.unwrap();
        running.reload().await.unwrap();
        let late = running.encrypt("a test", "text").await.unwrap();
        assert_ne!(late.key(), early.key());
        assert_eq!(site.stored().await.keys.last().unwrap().id, late.key());
        let next = site.start(&[]).await;
        assert_ne!(next.newest().await.unwrap().id, early.key());
        assert!(reads(&next, &early).await && reads(&next, &late).await);
    }
}

#[tokio::test]
async fn a_lost_key_is_put_back_though_an_import_has_brought_its_retired_wrap() {
    let mut site = Site::new("a").await;
    site.values.push(site.start(&[]).await.encrypt("a test", "text").await.unwrap());
    let (old, _) = site.export().await;
    site.rotate("new".into()).await;
    let running = site.start(&[]).await;
    site.lose_keys().await;
    site.fence.import_keys(&site.exported_keys).await.unwrap();
    running.reload().await.unwrap();
    let mended = site.stored().await;
    running.reload().await.unwrap();
    assert_eq!(site.stored().await, mended);
    assert!(reads(&*site.start(&[]).await, &site.values[0]).await);
    assert!(site.opened_by(&old).await.is_empty());
}
