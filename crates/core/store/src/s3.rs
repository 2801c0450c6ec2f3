//! S3, or anything that speaks its protocol, through `object_store`.
#![allow(clippy::disallowed_methods, reason = "the simulator has a backend of its own")]

mod addresses;
mod answers;
mod checksums;
mod counted;
mod etags;
mod keys;
mod signing;
mod transport;

use std::error::Error;
use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::{Arc, OnceLock};

use async_trait::async_trait;
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt};
use object_store::aws::{AmazonS3, AmazonS3Builder, AmazonS3ConfigKey};
use object_store::list::{PaginatedListOptions, PaginatedListStore};
use object_store::path::Path;
use object_store::{GetOptions, GetRange, ObjectStore, PutMode, PutOptions, RetryConfig};

pub use self::addresses::is_address_of;
use self::checksums::Upload;
pub use self::keys::{KeySource, Keys};
use crate::tuning::READ_BACK_ATTEMPTS;
use crate::{
    Backend, Condition, ETag, MAX_PAGE_OBJECTS, Object, Page, Part, PartialBody, Progress,
    StoreError,
};

const DEFAULT_REGION: &str = "us-east-1";
/// Stands for the bucket's name in an endpoint, which is then not added to the path.
const BUCKET_IN_ENDPOINT: &str = "{bucket}";

/// A bucket, or a prefix within one, on an S3 server.
#[derive(Clone)]
pub struct S3Backend {
    store: AmazonS3,
    /// Empty, or ends in `/`.
    prefix: String,
    last_date: transport::LastDate,
    /// What goes along with each call to the transport: a [`Progress`], or nothing.
    extensions: http::Extensions,
    page_objects: usize,
    /// Set if the store has been sent a spoilt upload, and has not refused it.
    checks_uploads_itself: Arc<AtomicBool>,
    /// Set by the first `If-Match` that the store takes.
    etag_form: Arc<OnceLock<etags::Form>>,
}

/// The bucket's address or credentials are wrong on their face.
#[derive(Clone, Debug, thiserror::Error)]
pub enum ConnectError {
    /// The bucket's URL is malformed.
    #[error("the bucket must be given as s3://BUCKET or s3://BUCKET/PREFIX, not as `{0}`")]
    Url(String),
    /// The endpoint is malformed.
    #[error("the bucket's endpoint must be an http:// or https:// URL, not `{0}`")]
    Endpoint(String),
    /// The `AWS_…` environment variables do not fit together.
    #[error("the bucket's settings in the environment are wrong: {0}")]
    Settings(String),
}

impl S3Backend {
    /// A client for `s3://BUCKET[/PREFIX]`, with the region and credentials of the usual AWS
    /// environment. Nothing is sent to the bucket until the first call.
    pub fn connect(url: &str, endpoint: Option<&str>) -> Result<Self, ConnectError> {
        Self::connect_to_one_of(1, url, endpoint)
    }

    /// The same, for one of several `servers`, among which the kept connections are shared out.
    pub fn connect_to_one_of(
        servers: usize,
        url: &str,
        endpoint: Option<&str>,
    ) -> Result<Self, ConnectError> {
        Self::build(AmazonS3Builder::from_env(), Keys::of_process()?, servers, url, endpoint)
    }

    /// Like [`S3Backend::connect`], but with these keys, and only the region from the environment.
    pub fn connect_with_keys(
        url: &str,
        endpoint: Option<&str>,
        access_key_id: &str,
        secret_access_key: &str,
    ) -> Result<Self, ConnectError> {
        let keys = Keys::fixed(access_key_id.into(), secret_access_key.into(), None);
        Self::connect_with(url, endpoint, keys)
    }

    /// Like [`S3Backend::connect_with_keys`], for keys from any source.
    pub fn connect_with(
        url: &str,
        endpoint: Option<&str>,
        keys: Keys,
    ) -> Result<Self, ConnectError> {
        let mut builder = AmazonS3Builder::new();
        if let Some(region) =
            AmazonS3Builder::from_env().get_config_value(&AmazonS3ConfigKey::Region)
        {
            builder = builder.with_region(region);
        }
        Self::build(builder, keys, 1, url, endpoint)
    }

    /// A client for a bucket in `region`, whatever the environment's region is.
    pub fn connect_in_region(
        url: &str,
        endpoint: Option<&str>,
        keys: Keys,
        region: &str,
    ) -> Result<Self, ConnectError> {
        Self::build(AmazonS3Builder::new().with_region(region), keys, 1, url, endpoint)
    }

    fn build(
        mut builder: AmazonS3Builder,
        keys: Keys,
        servers: usize,
        url: &str,
        endpoint: Option<&str>,
    ) -> Result<Self, ConnectError> {
        let (bucket, prefix) = parse_url(url).ok_or_else(|| ConnectError::Url(url.to_owned()))?;
        if let Some(given) = endpoint {
            let is_virtual_hosted = given.contains(BUCKET_IN_ENDPOINT);
            let (endpoint, _) = parse_endpoint(given, bucket)?;
            // This setting outranks the plain endpoint, so the environment cannot outrank us.
            builder = builder
                .with_config(AmazonS3ConfigKey::S3Endpoint, endpoint)
                .with_virtual_hosted_style_request(is_virtual_hosted);
        }
        let last_date = transport::LastDate::default();
        let region = builder.get_config_value(&AmazonS3ConfigKey::Region);
        let region = region.unwrap_or_else(|| DEFAULT_REGION.into());
        let connector = transport::Connector {
            servers,
            last_date: last_date.clone(),
            keys: keys.clone(),
            region,
        };
        let store = builder
            .with_credentials(Arc::new(keys))
            .with_http_connector(connector)
            .with_bucket_name(bucket)
            // A conditional write that is repeated can be refused because of its own first try.
            .with_retry(RetryConfig { max_retries: 0, ..RetryConfig::default() })
            // A signed body would cost a SHA-256. The transport adds a cheaper checksum.
            .with_unsigned_payload(true)
            .build()
            .map_err(|error| ConnectError::Settings(error.to_string()))?;
        let (extensions, page_objects) = (http::Extensions::new(), MAX_PAGE_OBJECTS);
        let (checks_uploads_itself, etag_form) = Default::default();
        Ok(Self {
            store,
            prefix,
            last_date,
            extensions,
            page_objects,
            checks_uploads_itself,
            etag_form,
        })
    }

    /// The same client and connections, but a page of a listing has at most so many `objects`.
    pub fn with_pages_of(&self, objects: usize) -> Self {
        Self { page_objects: objects.min(MAX_PAGE_OBJECTS), ..self.clone() }
    }

    async fn upload(&self, key: &str, upload: Upload, when: Condition) -> Result<ETag, StoreError> {
        match when {
            Condition::None => self.send(key, upload, PutMode::Overwrite).await,
            Condition::Absent => self.send(key, upload, PutMode::Create).await,
            Condition::Matches(etag) => self.replace(key, upload, etag).await,
        }
    }

    #[roost_types::boxed]
    async fn send(&self, key: &str, upload: Upload, mode: PutMode) -> Result<ETag, StoreError> {
        let payload = upload.pieces.iter().filter(|piece| !piece.is_empty()).cloned().collect();
        let mut options = PutOptions { extensions: self.extensions.clone(), ..mode.into() };
        options.extensions.insert(upload);
        match self.store.put_opts(&self.path(key)?, payload, options).await.map_err(sort) {
            Ok(written) => etag(written.e_tag),
            Err(StoreError::NotFound) => Err(StoreError::Refused),
            Err(error) => Err(error),
        }
    }

    /// Reads back the `upload` that has landed as `etag`, and replaces it if it was spoilt. It has had an
    /// effect by now, so the outcome of any failure is unknown.
    async fn read_back(
        &self,
        key: &str,
        upload: Upload,
        mut etag: ETag,
    ) -> Result<ETag, StoreError> {
        let (sent, mut why) = (upload.pieces.concat(), "it is spoilt".to_owned());
        for _ in 0..READ_BACK_ATTEMPTS {
            let outcome = match self.get(key, Part::Whole).await {
                Ok(found) if found.bytes == sent => return Ok(found.etag),
                Ok(found) if found.etag == etag => {
                    tracing::warn!(key, "an upload was spoilt on its way, and is sent again");
                    self.upload(key, upload.clone(), Condition::Matches(found.etag)).await
                }
                // Another writer has replaced or deleted it, so nobody will read it.
                Ok(_) | Err(StoreError::NotFound) => return Ok(etag),
                Err(error) => Err(error),
            };
            match outcome {
                Ok(replacement) => etag = replacement,
                Err(error) => why = error.to_string(),
            }
        }
        Err(StoreError::Unknown(format!("an upload cannot be read back: {why}")))
    }

    fn path(&self, key: &str) -> Result<Path, StoreError> {
        let key = format!("{}{key}", self.prefix);
        // Parsing drops a slash at either end, which would make this the key of another object.
        let path = Path::parse(&key).ok().filter(|path| path.as_ref() == key);
        path.ok_or_else(|| StoreError::Unreachable(format!("{key:?} is not a key that Roost uses")))
    }
}

/// The prefix in `s3://BUCKET[/PREFIX]`, however it is spelled: empty, or ending in `/`.
pub fn prefix_of(url: &str) -> Result<String, ConnectError> {
    parse_url(url).map(|(_, prefix)| prefix).ok_or_else(|| ConnectError::Url(url.to_owned()))
}

/// Whether `url` has what a file of settings may leave in a value: a comment, or a space around a part.
pub fn has_stray_text(url: &str) -> bool {
    url.split('/').any(|part| part != part.trim())
        || url.split_whitespace().any(|word| word.starts_with('#'))
}

/// The hosts of the endpoints that are given for `url`, in `endpoints` or else in the AWS environment.
pub fn servers_of(url: &str, endpoints: Option<&str>) -> Result<Vec<String>, ConnectError> {
    servers_in(&AmazonS3Builder::from_env(), url, endpoints)
}

fn servers_in(
    environment: &AmazonS3Builder,
    url: &str,
    endpoints: Option<&str>,
) -> Result<Vec<String>, ConnectError> {
    let (bucket, _) = parse_url(url).ok_or_else(|| ConnectError::Url(url.to_owned()))?;
    let given = endpoints
        .map(String::from)
        .or_else(|| environment.get_config_value(&AmazonS3ConfigKey::S3Endpoint))
        .or_else(|| environment.get_config_value(&AmazonS3ConfigKey::Endpoint));
    let each = given.iter().flat_map(|list| list.split(','));
    each.map(|given| parse_endpoint(given, bucket).map(|(_, host)| host)).collect()
}

/// The endpoint's URL with the `bucket`'s name filled in, and its host.
fn parse_endpoint(given: &str, bucket: &str) -> Result<(String, String), ConnectError> {
    let endpoint = given.trim_end_matches('/').replace(BUCKET_IN_ENDPOINT, bucket);
    let uri = endpoint.parse::<http::Uri>().unwrap_or_default();
    match (uri.scheme_str(), uri.host()) {
        (Some("http" | "https"), Some(host)) if !endpoint.contains(',') => {
            Ok((endpoint, host.into()))
        }
        _ => Err(ConnectError::Endpoint(given.to_owned())),
    }
}

/// The bucket's name, and the prefix of every key.
fn parse_url(url: &str) -> Option<(&str, String)> {
    let rest = url.strip_prefix("s3://")?;
    let (bucket, prefix) = rest.split_once('/').unwrap_or((rest, ""));
    let plain = |byte: u8| byte.is_ascii_alphanumeric() || b"-._".contains(&byte);
    if bucket.is_empty() || !bucket.bytes().all(plain) {
        return None;
    }
    let prefix = Path::parse(prefix).ok()?;
    Some((bucket, if prefix.as_ref().is_empty() { String::new() } else { format!("{prefix}/") }))
}

/// An error and its causes, outermost first.
fn causes<'a>(error: &'a (dyn Error + 'static)) -> impl Iterator<Item = &'a (dyn Error + 'static)> {
    std::iter::successors(Some(error), |&error| error.source())
}

/// Digs out the transport's verdict.
fn verdict(error: &object_store::Error) -> Option<&StoreError> {
    causes(error).find_map(|cause| cause.downcast_ref())
}

/// Without a verdict, nothing is known.
fn sort(error: object_store::Error) -> StoreError {
    verdict(&error).cloned().unwrap_or_else(|| StoreError::Unknown(error.to_string()))
}

fn etag(tag: Option<String>) -> Result<ETag, StoreError> {
    tag.map(ETag).ok_or_else(|| StoreError::Unknown("the answer has no ETag".into()))
}

#[async_trait]
impl Backend for S3Backend {
    async fn get(&self, key: &str, part: Part) -> Result<Object, StoreError> {
        let (is_whole, is_suffix) = (part == Part::Whole, matches!(part, Part::Suffix(_)));
        let range = match part {
            Part::Whole => None,
            Part::Range(range) => Some(GetRange::Bounded(range)),
            Part::Suffix(length) => Some(GetRange::Suffix(length)),
        };
        let options =
            GetOptions { range, extensions: self.extensions.clone(), ..GetOptions::default() };
        let mut found = match self.store.get_opts(&self.path(key)?, options).await {
            // An empty object has no suffix. Some stores then answer 416, and others answer 200,
            // which the client turns into an error of its own.
            Err(error) if is_suffix && verdict(&error).is_none_or(transport::is_past_the_end) => {
                let whole = self.get(key, Part::Whole).await?;
                return if whole.size == 0 { Ok(whole) } else { Err(sort(error)) };
            }
            found => found.map_err(sort)?,
        };
        let (etag, size) = (etag(found.meta.e_tag.take())?, found.meta.size);
        let due_bytes = found.range.end - found.range.start;
        let bytes = found.bytes().await.map_err(sort)?;
        answers::check_length(bytes.len() as u64, due_bytes)?;
        if is_whole {
            answers::check_whole_object(&bytes, &etag)?;
        }
        Ok(Object { bytes, etag, size })
    }

    async fn stream(
        &self,
        key: &str,
        range: Range<u64>,
        to: &PartialBody,
    ) -> Result<(), StoreError> {
        let options = GetOptions { range: Some(GetRange::Bounded(range)), ..GetOptions::default() };
        let found = match self.store.get_opts(&self.path(key)?, options).await.map_err(sort) {
            // The object has been cut short. That is damage for the reader to find, and no outage.
            Err(error) if transport::is_past_the_end(&error) => return Ok(()),
            found => found?,
        };
        let due_bytes = to.bytes() + (found.range.end - found.range.start);
        let pieces = found.into_stream().map_ok(|piece| to.push(piece));
        pieces.try_collect::<()>().await.map_err(sort)?;
        answers::check_length(to.bytes(), due_bytes)
    }

    async fn put(
        &self,
        key: &str,
        body: Vec<Bytes>,
        condition: Condition,
    ) -> Result<ETag, StoreError> {
        let upload = Upload { pieces: body, is_to_be_spoilt: false };
        let copy = self.checks_uploads_itself.load(SeqCst).then(|| upload.clone());
        let etag = self.upload(key, upload, condition).await?;
        match copy {
            Some(upload) => Box::pin(self.read_back(key, upload, etag)).await,
            None => Ok(etag),
        }
    }

    async fn put_spoilt(&self, key: &str) -> Option<Result<ETag, StoreError>> {
        let upload = Upload { pieces: vec!["spoilt".into()], is_to_be_spoilt: true };
        let outcome = self.upload(key, upload, Condition::None).await;
        let is_refused = matches!(outcome, Err(StoreError::Unreachable(_)));
        self.checks_uploads_itself.store(!is_refused, SeqCst);
        Some(outcome)
    }

    async fn list(&self, prefix: &str, after: Option<&str>) -> Result<Page, StoreError> {
        let prefix = format!("{}{prefix}", self.prefix);
        let mut options = PaginatedListOptions {
            offset: after.map(|after| format!("{}{after}", self.prefix)),
            max_keys: Some(self.page_objects),
            extensions: self.extensions.clone(),
            ..PaginatedListOptions::default()
        };
        // S3 may send an empty page that is not the last, and our caller could not go on from it.
        loop {
            let mut page =
                self.store.list_paginated(Some(&prefix), options.clone()).await.map_err(sort)?;
            let listing = page.result.extensions.remove();
            let answers::Listing { mut objects, token } =
                listing.ok_or_else(|| answers::unclear("not with a listing"))?;
            if objects.iter().any(|object| !object.key.starts_with(&prefix)) {
                return Err(answers::unclear("with the listing of another prefix"));
            }
            // Consoles and some stores mark a folder with an empty object.
            objects.retain(|object| object.size > 0 || !object.key.ends_with('/'));
            objects.iter_mut().for_each(|object| object.key.replace_range(..self.prefix.len(), ""));
            if !objects.is_empty() || token.is_none() {
                return Ok(Page { objects, more: token.is_some() });
            }
            options.page_token = token;
        }
    }

    async fn delete(&self, keys: &[String]) -> Result<(), StoreError> {
        let paths = keys.iter().map(|key| self.path(key)).collect::<Result<Vec<_>, _>>()?;
        let deletions = self.store.delete_stream(futures::stream::iter(paths).map(Ok).boxed());
        deletions.try_for_each(|_| async { Ok(()) }).await.map_err(sort)
    }

    fn counting_in(&self, progress: &Progress) -> Option<Arc<dyn Backend>> {
        let mut counting = self.clone();
        counting.extensions.insert(progress.clone());
        Some(Arc::new(counting))
    }

    fn parent(&self) -> Option<(Arc<dyn Backend>, String)> {
        let path = self.prefix.strip_suffix('/')?;
        let (prefix, folder) = path.split_at(path.rfind('/').map_or(0, |slash| slash + 1));
        Some((Arc::new(Self { prefix: prefix.into(), ..self.clone() }), folder.into()))
    }

    fn wants_bare_etags(&self) -> bool {
        self.etag_form.get() == Some(&etags::Form::Bare)
    }

    fn last_date_unix_ms(&self) -> Option<u64> {
        *self.last_date.lock()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn urls_name_a_bucket_and_perhaps_a_prefix() {
        assert_eq!(parse_url("s3://roost"), Some(("roost", String::new())));
        assert_eq!(parse_url("s3://roost/"), Some(("roost", String::new())));
        assert_eq!(parse_url("s3://roost/a/b"), Some(("roost", "a/b/".into())));
        assert_eq!(parse_url("s3://roost/a/"), Some(("roost", "a/".into())));
        for bad in ["roost", "s3://", "s3:///a", "http://roost", "s3://a b", "s3://roost/a/../b"] {
            assert_eq!(parse_url(bad), None, "{bad}");
        }
    }

    #[test]
    fn an_endpoint_needs_a_scheme() {
        let outcome = S3Backend::connect_with_keys("s3://roost", Some("localhost:9000"), "a", "b");
        assert!(matches!(outcome, Err(ConnectError::Endpoint(_))));
    }

    #[test]
    fn the_server_is_known_however_its_endpoint_is_given() {
        let (none, url) = (AmazonS3Builder::new(), "s3://roost/a");
        let servers = |environment, flag| servers_in(environment, url, flag);
        assert_eq!(servers(&none, Some("http://{bucket}.s3.test:1/")).unwrap(), ["roost.s3.test"]);
        assert!(servers(&none, Some("s3.test")).is_err());
        let general = none.clone().with_endpoint("https://all.test");
        assert_eq!(servers(&general, None).unwrap(), ["all.test"]);
        let both = general.clone().with_config(AmazonS3ConfigKey::S3Endpoint, "https://s3.test");
        assert_eq!(servers(&both, None).unwrap(), ["s3.test"]);
        assert_eq!(servers(&both, Some("http://flag.test")).unwrap(), ["flag.test"]);
    }
}
