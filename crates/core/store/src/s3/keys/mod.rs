//! The keys that sign calls to the bucket, and the thread that keeps them fresh.
//!
//! `object_store` asks a provider in the middle of a call, with every other call waiting behind it,
//! and fails them all if the provider fails. A lease cannot wait for that. So one thread asks, and
//! calls use the latest keys that it got. Only the bucket judges whether those are still good.

mod file;
mod source;

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use async_trait::async_trait;
use object_store::CredentialProvider;
use object_store::aws::AwsCredential;
use tokio::sync::watch;
use tokio::time::Instant;

pub use self::source::KeySource;
use super::ConnectError;
use crate::StoreError;
use crate::tuning::{KEYS_INTERVAL, KEYS_TIMEOUT, MAX_KEYS_INTERVAL};

/// Keys, or why there are none.
type Fetched = Result<Arc<AwsCredential>, String>;

/// Something that is asked for keys every [`KEYS_INTERVAL`].
#[async_trait]
trait Provider: Send {
    /// What that interval grows to in trouble, since a whole fleet may be asking one provider.
    const MAX_INTERVAL: Duration = MAX_KEYS_INTERVAL;

    /// The keys to use now. After `were_denied`, they must not come from a cache.
    async fn fetch(&mut self, were_denied: bool) -> Fetched;
}

/// The bucket's keys. Clones share them.
#[derive(Clone)]
pub struct Keys {
    source: Arc<KeySource>,
    /// None until the provider has been asked once. No error ever replaces keys.
    latest: watch::Receiver<Option<Fetched>>,
    were_denied: Arc<AtomicBool>,
}

impl std::fmt::Debug for Keys {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        formatter.debug_struct("Keys").field("source", &self.source).finish_non_exhaustive()
    }
}

impl Keys {
    /// This process's keys, from where its environment says. The first call starts fetching them.
    pub fn of_process() -> Result<Self, ConnectError> {
        static KEYS: OnceLock<Result<Keys, ConnectError>> = OnceLock::new();
        KEYS.get_or_init(|| Self::from_variables(|name| std::env::var(name).ok())).clone()
    }

    /// Keys from where these variables say. They are kept fresh until the last clone is dropped.
    pub fn from_variables(variable: impl Fn(&str) -> Option<String>) -> Result<Self, ConnectError> {
        source::choose(&|name| variable(name).filter(|value| !value.is_empty()))
            .map_err(ConnectError::Settings)
    }

    /// Keys that are never renewed.
    pub fn fixed(key_id: String, secret_key: String, token: Option<String>) -> Self {
        let source = Arc::new(KeySource::Environment { are_temporary: token.is_some() });
        let keys = Arc::new(AwsCredential { key_id, secret_key, token });
        Self { source, latest: watch::channel(Some(Ok(keys))).1, were_denied: Arc::default() }
    }

    /// The provider gets a thread and a runtime to itself, since reading a file may block.
    fn refreshed(source: KeySource, provider: impl Provider + 'static) -> Result<Self, String> {
        let (keys, refreshing) = Self::with_refresher(source, provider);
        let thread = std::thread::Builder::new().name("bucket-keys".into());
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build();
        runtime
            .and_then(|runtime| thread.spawn(move || runtime.block_on(refreshing)))
            .map_err(|error| format!("cannot start the thread that fetches keys: {error}"))?;
        Ok(keys)
    }

    fn with_refresher(
        source: KeySource,
        provider: impl Provider,
    ) -> (Self, impl Future<Output = ()>) {
        let ((publish, latest), were_denied) = (watch::channel(None), Arc::default());
        let refreshing = refresh(source.to_string(), provider, publish, Arc::clone(&were_denied));
        (Self { source: source.into(), latest, were_denied }, refreshing)
    }

    /// Where they come from.
    pub fn source(&self) -> &KeySource {
        &self.source
    }

    /// Waits for the provider's first answer, and says why if there are no keys.
    pub async fn check(&self) -> Result<(), String> {
        self.awaited().await.map(drop)
    }

    async fn awaited(&self) -> Fetched {
        if let Some(keys) = self.current() {
            return Ok(keys);
        }
        let first =
            self.latest.clone().wait_for(Option::is_some).await.ok().and_then(|it| it.clone());
        first.unwrap_or_else(|| Err("the thread that fetches keys has ended".into()))
    }

    pub(super) fn current(&self) -> Option<Arc<AwsCredential>> {
        self.latest.borrow().as_ref()?.as_ref().ok().cloned()
    }

    /// Has new keys fetched before their time. They may have been revoked, or a wrong wall clock
    /// may hide that they have expired.
    pub(super) fn record_denied(&self) {
        self.were_denied.store(true, Relaxed);
    }
}

#[async_trait]
impl CredentialProvider for Keys {
    type Credential = AwsCredential;

    async fn get_credential(&self) -> object_store::Result<Arc<AwsCredential>> {
        self.awaited().await.map_err(|why| object_store::Error::Generic {
            store: "S3",
            source: StoreError::Unreachable(why).into(),
        })
    }
}

async fn refresh<P: Provider>(
    source: String,
    mut provider: P,
    publish: watch::Sender<Option<Fetched>>,
    were_denied: Arc<AtomicBool>,
) {
    let (mut held, mut pause, mut warn_from) = (None, KEYS_INTERVAL, Instant::now());
    while !publish.is_closed() {
        let were_denied = were_denied.swap(false, Relaxed);
        let fetched = tokio::time::timeout(KEYS_TIMEOUT, provider.fetch(were_denied))
            .await
            .unwrap_or_else(|_| Err(format!("it did not answer in {KEYS_TIMEOUT:?}")))
            .and_then(fit_for_headers)
            .map_err(|why| format!("cannot get keys from {source}: {why}"));
        let is_in_trouble = were_denied || fetched.is_err();
        match fetched {
            Ok(keys) if held.as_ref() == Some(&keys) => {}
            Ok(keys) => {
                publish.send_replace(Some(Ok(keys.clone())));
                if held.replace(keys).is_some() {
                    tracing::info!(source, "the bucket's keys have been renewed");
                }
            }
            Err(error) if held.is_none() => drop(publish.send_replace(Some(Err(error)))),
            Err(_) if Instant::now() < warn_from => {}
            Err(error) => {
                tracing::warn!(error, "keeping the bucket's old keys");
                warn_from = Instant::now() + MAX_KEYS_INTERVAL;
            }
        }
        pause = if is_in_trouble { P::MAX_INTERVAL.min(pause * 3 / 2) } else { KEYS_INTERVAL };
        tokio::time::sleep(pause).await;
    }
}

fn fit_for_headers(keys: Arc<AwsCredential>) -> Fetched {
    let is_fit = |text: &String| !text.is_empty() && text.bytes().all(|it| it.is_ascii_graphic());
    if is_fit(&keys.key_id) && keys.token.iter().all(is_fit) && !keys.secret_key.is_empty() {
        return Ok(keys);
    }
    Err("a key is empty, or has a space or another character that no key has".into())
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use tokio::sync::mpsc;
    use tokio::time::sleep;

    use super::*;

    /// Gives each answer that it is sent, and hangs while there is none.
    #[async_trait]
    impl Provider for mpsc::UnboundedReceiver<Result<&'static str, &'static str>> {
        async fn fetch(&mut self, _were_denied: bool) -> Fetched {
            let key_id = self.recv().await.unwrap()?.into();
            Ok(Arc::new(AwsCredential { key_id, secret_key: "secret".into(), token: None }))
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_provider_that_hangs_fails_or_gives_junk_delays_no_call_once_there_are_keys() {
        let (answer, provider) = mpsc::unbounded_channel();
        let (keys, refreshing) = Keys::with_refresher(KeySource::InstanceRole, provider);
        tokio::spawn(refreshing);
        let error = super::super::sort(keys.get_credential().await.unwrap_err());
        assert!(matches!(&error, StoreError::Unreachable(why) if why.contains("did not answer")));

        for (given, expected) in
            [(Ok("old"), "old"), (Err("down"), "old"), (Ok("a\nb"), "old"), (Ok("new"), "new")]
        {
            answer.send(given).unwrap();
            sleep(MAX_KEYS_INTERVAL).await;
            for _ in 0..600 {
                sleep(Duration::from_millis(100)).await;
                assert_eq!(keys.get_credential().now_or_never().unwrap().unwrap().key_id, expected);
            }
        }
    }
}
