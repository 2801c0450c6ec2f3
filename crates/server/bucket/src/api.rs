//! S3's calls, in terms of the store's.

use std::sync::Arc;
use std::time::{Duration, SystemTime};

use s3s::dto::{self, ETag, ETagCondition};
use s3s::{S3, S3Error, S3ErrorCode, S3Request, S3Response, S3Result, s3_error};

use crate::body::{Declared, Received, Transfers};
use crate::multipart::Uploads;
use crate::shaping::{PrefixLimit, Shaping};
use crate::stats::Stats;
use crate::store::{Attributes, Condition, Entry, Meta, Object, Query, Store, WriteError};

/// The one bucket.
pub(crate) const BUCKET: &str = "roost";
const SLOW_DOWN: &str = "Please reduce your request rate for this prefix.";
const MAX_KEYS: i32 = 1000;
const MAX_ATTRIBUTE_BYTES: usize = 8 << 10;

#[derive(Clone)]
pub(crate) struct Api {
    pub objects: Arc<Store>,
    pub uploads: Arc<Uploads>,
    pub shaping: Arc<Shaping>,
    pub stats: Arc<Stats>,
}

type Answer<T> = S3Result<S3Response<T>>;

/// What both versions of the listing answer with.
struct Listing {
    contents: Vec<dto::Object>,
    common_prefixes: Vec<dto::CommonPrefix>,
    max_keys: i32,
    /// The last name listed, if there are more.
    next: Option<String>,
}

impl From<WriteError> for S3Error {
    fn from(error: WriteError) -> Self {
        match error {
            WriteError::Refused => s3_error!(PreconditionFailed, "The condition did not hold."),
            WriteError::Missing => no_such_key(),
            WriteError::Disk(_) => s3_error!(InternalError, "{error}"),
        }
    }
}

fn no_such_key() -> S3Error {
    s3_error!(NoSuchKey, "The specified key does not exist.")
}

fn check_bucket(name: &str) -> S3Result<()> {
    match name {
        BUCKET => Ok(()),
        _ => Err(s3_error!(NoSuchBucket, "The only bucket here is `{BUCKET}`.")),
    }
}

fn condition(
    if_match: Option<ETagCondition>,
    if_none_match: Option<ETagCondition>,
) -> S3Result<Condition> {
    match (if_match, if_none_match) {
        (None, None) => Ok(Condition::None),
        (None, Some(ETagCondition::Any)) => Ok(Condition::Absent),
        (Some(ETagCondition::Any), None) => Ok(Condition::Present),
        (Some(ETagCondition::ETag(tag)), None) => Ok(Condition::Matches(tag.into_value())),
        _ => Err(s3_error!(NotImplemented, "A write takes If-Match, or If-None-Match: *.")),
    }
}

fn attributes(content_type: Option<String>, user: Option<dto::Metadata>) -> S3Result<Attributes> {
    let user: Vec<(String, String)> = user.into_iter().flatten().collect();
    let user_bytes: usize = user.iter().map(|(name, value)| name.len() + value.len()).sum();
    if user_bytes + content_type.as_ref().map_or(0, String::len) > MAX_ATTRIBUTE_BYTES {
        return Err(s3_error!(MetadataTooLarge));
    }
    Ok(Attributes { content_type, user })
}

fn modified(meta: &Meta) -> Option<dto::Timestamp> {
    Some((SystemTime::UNIX_EPOCH + Duration::from_millis(meta.modified_unix_ms)).into())
}

fn content_type(meta: &Meta) -> Option<String> {
    Some(meta.attributes.content_type.as_deref().unwrap_or("binary/octet-stream").into())
}

impl Api {
    fn transfers(&self) -> Transfers {
        Transfers { shaping: self.shaping.clone(), stats: self.stats.clone() }
    }

    fn admit(&self, limit: &PrefixLimit, key: &str) -> S3Result<()> {
        if limit.admits(key) {
            return Ok(());
        }
        self.stats.slow_downs.add(1);
        tracing::debug!(key, "its folder is over the limit");
        Err(s3_error!(SlowDown, "{SLOW_DOWN}"))
    }

    async fn find(
        &self,
        key: &str,
        if_match: Option<ETagCondition>,
        if_none_match: Option<ETagCondition>,
    ) -> S3Result<Object> {
        self.admit(&self.shaping.prefix_reads, key)?;
        self.stats.gets.add(1);
        let object = self.shaping.reads.around(async { self.objects.get(key) }).await;
        let object = object.ok_or_else(no_such_key)?;
        let matches = |condition: ETagCondition| match condition {
            ETagCondition::Any => true,
            ETagCondition::ETag(tag) => tag.value() == object.meta.etag,
        };
        if !if_match.is_none_or(matches) {
            self.stats.refused_conditions.add(1);
            return Err(WriteError::Refused.into());
        }
        if if_none_match.is_some_and(matches) {
            return Err(S3Error::new(S3ErrorCode::NotModified));
        }
        Ok(object)
    }

    /// As on S3, a write that has arrived goes ahead even if its client has given up and gone.
    async fn change<T: Send + 'static>(
        &self,
        change: impl Future<Output = S3Result<T>> + Send + 'static,
    ) -> S3Result<T> {
        tokio::spawn(self.shaping.writes.around(change)).await.map_err(S3Error::internal_error)?
    }

    async fn write(
        &self,
        key: String,
        body: Received,
        attributes: Attributes,
        condition: Condition,
    ) -> S3Result<Option<ETag>> {
        self.admit(&self.shaping.prefix_writes, &key)?;
        self.stats.puts.add(1);
        let is_conditional = !matches!(condition, Condition::None);
        let Some(writing) = self.shaping.begin_write(&key, is_conditional) else {
            self.stats.refused_conditions.add(1);
            return Err(s3_error!(ConditionalRequestConflict, "Another write met this one."));
        };
        let api = self.clone();
        self.change(async move {
            let _writing = writing;
            let Received { content, etag, memory: _held, .. } = body;
            let outcome = api.objects.put(&key, content, etag.clone(), attributes, condition).await;
            if matches!(outcome, Err(WriteError::Refused | WriteError::Missing)) {
                api.stats.refused_conditions.add(1);
            }
            outcome?;
            Ok(Some(ETag::Strong(etag)))
        })
        .await
    }

    async fn remove(&self, keys: Vec<String>, conditional: bool) -> S3Result<()> {
        if conditional {
            return Err(s3_error!(NotImplemented, "A delete takes no condition here."));
        }
        self.stats.deletes.add(1);
        let objects = self.objects.clone();
        self.change(async move { Ok(objects.delete(keys).await?) }).await
    }

    async fn list(
        &self,
        prefix: Option<&str>,
        delimiter: Option<&str>,
        after: Option<&str>,
        max_keys: Option<i32>,
    ) -> S3Result<Listing> {
        self.admit(&self.shaping.prefix_reads, prefix.unwrap_or_default())?;
        self.stats.lists.add(1);
        let max_keys = max_keys.unwrap_or(MAX_KEYS).clamp(0, MAX_KEYS);
        let query = Query {
            prefix: prefix.unwrap_or_default(),
            delimiter: delimiter.unwrap_or_default(),
            after: after.unwrap_or_default(),
            limit: max_keys as usize,
        };
        let page = self.shaping.reads.around(async { self.objects.list(&query) }).await;
        let next = page.entries.last().filter(|_| page.more).map(|last| last.name().to_owned());
        let (mut contents, mut common_prefixes) = (Vec::new(), Vec::new());
        for entry in page.entries {
            match entry {
                Entry::Prefix(name) => {
                    common_prefixes.push(dto::CommonPrefix { prefix: Some(name) })
                }
                Entry::Object(key, meta) => contents.push(dto::Object {
                    key: Some(key),
                    size: Some(meta.size as i64),
                    e_tag: Some(ETag::Strong(meta.etag.clone())),
                    last_modified: modified(&meta),
                    ..Default::default()
                }),
            }
        }
        Ok(Listing { contents, common_prefixes, max_keys, next })
    }
}

#[async_trait::async_trait]
impl S3 for Api {
    async fn get_object(
        &self,
        S3Request { input, .. }: S3Request<dto::GetObjectInput>,
    ) -> Answer<dto::GetObjectOutput> {
        check_bucket(&input.bucket)?;
        let object = self.find(&input.key, input.if_match, input.if_none_match).await?;
        let meta = object.meta.clone();
        let asked = input.range.map(|range| range.check(meta.size)).transpose()?;
        // A suffix of an empty object: there is no way to name the range, so all of it is sent.
        let asked = asked.filter(|range| !range.is_empty());
        let range = asked.clone().unwrap_or(0..meta.size);
        Ok(S3Response::new(dto::GetObjectOutput {
            accept_ranges: Some("bytes".into()),
            content_length: Some((range.end - range.start) as i64),
            content_range: asked.map(|r| format!("bytes {}-{}/{}", r.start, r.end - 1, meta.size)),
            content_type: content_type(&meta),
            e_tag: Some(ETag::Strong(meta.etag.clone())),
            last_modified: modified(&meta),
            metadata: Some(meta.attributes.user.iter().cloned().collect()),
            body: Some(self.transfers().send(object, range)),
            ..Default::default()
        }))
    }

    async fn head_object(
        &self,
        S3Request { input, .. }: S3Request<dto::HeadObjectInput>,
    ) -> Answer<dto::HeadObjectOutput> {
        check_bucket(&input.bucket)?;
        let meta = self.find(&input.key, input.if_match, input.if_none_match).await?.meta;
        Ok(S3Response::new(dto::HeadObjectOutput {
            accept_ranges: Some("bytes".into()),
            content_length: Some(meta.size as i64),
            content_type: content_type(&meta),
            e_tag: Some(ETag::Strong(meta.etag.clone())),
            last_modified: modified(&meta),
            metadata: Some(meta.attributes.user.iter().cloned().collect()),
            ..Default::default()
        }))
    }

    async fn put_object(
        &self,
        S3Request { input, headers, trailing_headers, .. }: S3Request<dto::PutObjectInput>,
    ) -> Answer<dto::PutObjectOutput> {
        let declared = Declared {
            length: input.content_length,
            md5_base64: input.content_md5,
            headers,
            trailers: trailing_headers,
        };
        let body = self.transfers().receive(input.body, declared).await?;
        check_bucket(&input.bucket)?;
        let condition = condition(input.if_match, input.if_none_match)?;
        let attributes = attributes(input.content_type, input.metadata)?;
        let verified = body.verified.clone();
        let e_tag = self.write(input.key, body, attributes, condition).await?;
        Ok(S3Response::with_headers(dto::PutObjectOutput { e_tag, ..Default::default() }, verified))
    }

    async fn delete_object(
        &self,
        S3Request { input, .. }: S3Request<dto::DeleteObjectInput>,
    ) -> Answer<dto::DeleteObjectOutput> {
        check_bucket(&input.bucket)?;
        self.admit(&self.shaping.prefix_writes, &input.key)?;
        self.remove(vec![input.key], input.if_match.is_some()).await?;
        Ok(S3Response::new(Default::default()))
    }

    async fn delete_objects(
        &self,
        S3Request { input, .. }: S3Request<dto::DeleteObjectsInput>,
    ) -> Answer<dto::DeleteObjectsOutput> {
        check_bucket(&input.bucket)?;
        let dto::Delete { objects, quiet } = input.delete;
        if objects.len() > MAX_KEYS as usize {
            return Err(s3_error!(MalformedXML, "One call deletes {MAX_KEYS} keys at the most."));
        }
        let is_conditional = objects.iter().any(|object| object.e_tag.is_some());
        // As on S3, each key counts against its own folder, and is refused by itself.
        let (objects, refused): (Vec<_>, Vec<_>) = (objects.into_iter())
            .partition(|object| self.admit(&self.shaping.prefix_writes, &object.key).is_ok());
        let keys = objects.iter().map(|object| object.key.clone()).collect();
        self.remove(keys, is_conditional).await?;
        let errors = refused.into_iter().map(|object| dto::Error {
            key: Some(object.key),
            code: Some(S3ErrorCode::SlowDown.as_str().into()),
            message: Some(SLOW_DOWN.into()),
            ..Default::default()
        });
        let errors = Some(errors.collect());
        let deleted = objects
            .into_iter()
            .map(|object| dto::DeletedObject { key: Some(object.key), ..Default::default() });
        let deleted = (quiet != Some(true)).then(|| deleted.collect());
        Ok(S3Response::new(dto::DeleteObjectsOutput { deleted, errors, ..Default::default() }))
    }

    async fn list_objects_v2(
        &self,
        S3Request { input, .. }: S3Request<dto::ListObjectsV2Input>,
    ) -> Answer<dto::ListObjectsV2Output> {
        check_bucket(&input.bucket)?;
        let decode = |token: &String| {
            let name = hex::decode(token).ok().and_then(|name| String::from_utf8(name).ok());
            name.ok_or_else(|| s3_error!(InvalidArgument, "The continuation token is not ours."))
        };
        let resumed = input.continuation_token.as_ref().map(decode).transpose()?;
        let after = resumed.as_deref().or(input.start_after.as_deref());
        let listing = self
            .list(input.prefix.as_deref(), input.delimiter.as_deref(), after, input.max_keys)
            .await?;
        Ok(S3Response::new(dto::ListObjectsV2Output {
            name: Some(input.bucket),
            prefix: Some(input.prefix.unwrap_or_default()),
            delimiter: input.delimiter,
            start_after: input.start_after,
            continuation_token: input.continuation_token,
            max_keys: Some(listing.max_keys),
            key_count: Some((listing.contents.len() + listing.common_prefixes.len()) as i32),
            is_truncated: Some(listing.next.is_some()),
            next_continuation_token: listing.next.map(hex::encode),
            contents: Some(listing.contents),
            common_prefixes: Some(listing.common_prefixes),
            ..Default::default()
        }))
    }

    async fn list_objects(
        &self,
        S3Request { input, .. }: S3Request<dto::ListObjectsInput>,
    ) -> Answer<dto::ListObjectsOutput> {
        check_bucket(&input.bucket)?;
        let (prefix, delimiter) = (input.prefix.as_deref(), input.delimiter.as_deref());
        let listing = self.list(prefix, delimiter, input.marker.as_deref(), input.max_keys).await?;
        Ok(S3Response::new(dto::ListObjectsOutput {
            name: Some(input.bucket),
            prefix: Some(input.prefix.unwrap_or_default()),
            delimiter: input.delimiter,
            marker: Some(input.marker.unwrap_or_default()),
            max_keys: Some(listing.max_keys),
            is_truncated: Some(listing.next.is_some()),
            next_marker: listing.next,
            contents: Some(listing.contents),
            common_prefixes: Some(listing.common_prefixes),
            ..Default::default()
        }))
    }

    async fn create_multipart_upload(
        &self,
        S3Request { input, .. }: S3Request<dto::CreateMultipartUploadInput>,
    ) -> Answer<dto::CreateMultipartUploadOutput> {
        check_bucket(&input.bucket)?;
        self.stats.puts.add(1);
        let attributes = attributes(input.content_type, input.metadata)?;
        let id = self.shaping.writes.around(self.uploads.begin(input.key.clone(), attributes));
        Ok(S3Response::new(dto::CreateMultipartUploadOutput {
            upload_id: Some(id.await?),
            bucket: Some(input.bucket),
            key: Some(input.key),
            ..Default::default()
        }))
    }

    async fn upload_part(
        &self,
        S3Request { input, headers, trailing_headers, .. }: S3Request<dto::UploadPartInput>,
    ) -> Answer<dto::UploadPartOutput> {
        let declared = Declared {
            length: input.content_length,
            md5_base64: input.content_md5,
            headers,
            trailers: trailing_headers,
        };
        let part = self.transfers().receive(input.body, declared).await?;
        check_bucket(&input.bucket)?;
        self.admit(&self.shaping.prefix_writes, &input.key)?;
        self.stats.puts.add(1);
        self.uploads.find(&input.upload_id, &input.key).await?;
        let (e_tag, verified) = (Some(ETag::Strong(part.etag.clone())), part.verified.clone());
        let adding = self.uploads.add(&input.upload_id, input.part_number, part);
        self.shaping.writes.around(adding).await?;
        Ok(S3Response::with_headers(
            dto::UploadPartOutput { e_tag, ..Default::default() },
            verified,
        ))
    }

    async fn complete_multipart_upload(
        &self,
        S3Request { input, headers, .. }: S3Request<dto::CompleteMultipartUploadInput>,
    ) -> Answer<dto::CompleteMultipartUploadOutput> {
        check_bucket(&input.bucket)?;
        let condition = condition(input.if_match, input.if_none_match)?;
        let attributes = self.uploads.find(&input.upload_id, &input.key).await?;
        let parts = input.multipart_upload.and_then(|upload| upload.parts).unwrap_or_default();
        let body = self.uploads.join(&input.upload_id, &parts, headers).await?;
        let e_tag = self.write(input.key.clone(), body, attributes, condition).await?;
        self.uploads.end(&input.upload_id).await?;
        Ok(S3Response::new(dto::CompleteMultipartUploadOutput {
            bucket: Some(input.bucket),
            key: Some(input.key),
            e_tag,
            ..Default::default()
        }))
    }

    async fn abort_multipart_upload(
        &self,
        S3Request { input, .. }: S3Request<dto::AbortMultipartUploadInput>,
    ) -> Answer<dto::AbortMultipartUploadOutput> {
        check_bucket(&input.bucket)?;
        self.stats.deletes.add(1);
        self.uploads.find(&input.upload_id, &input.key).await?;
        self.shaping.writes.around(self.uploads.end(&input.upload_id)).await?;
        Ok(S3Response::new(Default::default()))
    }

    async fn head_bucket(
        &self,
        request: S3Request<dto::HeadBucketInput>,
    ) -> Answer<dto::HeadBucketOutput> {
        check_bucket(&request.input.bucket).map(|()| S3Response::new(Default::default()))
    }

    /// Making the bucket that exists succeeds, as it does in S3's first region.
    async fn create_bucket(
        &self,
        request: S3Request<dto::CreateBucketInput>,
    ) -> Answer<dto::CreateBucketOutput> {
        check_bucket(&request.input.bucket).map(|()| S3Response::new(Default::default()))
    }

    async fn get_bucket_location(
        &self,
        request: S3Request<dto::GetBucketLocationInput>,
    ) -> Answer<dto::GetBucketLocationOutput> {
        check_bucket(&request.input.bucket).map(|()| S3Response::new(Default::default()))
    }

    async fn list_buckets(
        &self,
        _request: S3Request<dto::ListBucketsInput>,
    ) -> Answer<dto::ListBucketsOutput> {
        let bucket = dto::Bucket {
            name: Some(BUCKET.into()),
            creation_date: Some(SystemTime::UNIX_EPOCH.into()),
            ..Default::default()
        };
        let buckets = Some(vec![bucket]);
        Ok(S3Response::new(dto::ListBucketsOutput { buckets, ..Default::default() }))
    }
}
