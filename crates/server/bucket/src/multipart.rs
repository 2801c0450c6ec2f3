//! Uploads in parts. The parts are objects in a store of their own, so they are as durable as any.

use http::HeaderMap;
use md5::{Digest, Md5};
use s3s::dto::CompletedPart;
use s3s::{S3Result, s3_error};

use crate::body::{Received, reserve};
use crate::checksums;
use crate::store::{Attributes, Condition, Content, Entry, Object, Query, Store};

const MAX_PARTS: i32 = 10_000;

/// `<id>/` holds an upload's key and attributes, and `<id>/<number>` each part.
pub(crate) struct Uploads(Store);

impl Uploads {
    pub fn new(store: Store) -> Self {
        Self(store)
    }

    pub async fn begin(&self, key: String, attributes: Attributes) -> S3Result<String> {
        let id = format!("{:032x}", rand::random::<u128>());
        let mut content = Content::default();
        content.push(key.into());
        self.0.put(&format!("{id}/"), content, String::new(), attributes, Condition::None).await?;
        Ok(id)
    }

    /// The attributes that the upload began with, if it is one for this key.
    pub async fn find(&self, id: &str, key: &str) -> S3Result<Attributes> {
        match self.0.get(&format!("{id}/")) {
            Some(upload) if read_whole(&upload).await? == key.as_bytes() => {
                Ok(upload.meta.attributes.clone())
            }
            _ => Err(s3_error!(NoSuchUpload)),
        }
    }

    pub async fn add(&self, id: &str, number: i32, part: Received) -> S3Result<()> {
        if !(1..=MAX_PARTS).contains(&number) {
            return Err(s3_error!(InvalidArgument, "Parts are numbered from 1 to {MAX_PARTS}."));
        }
        let key = format!("{id}/{number}");
        Ok(self
            .0
            .put(&key, part.content, part.etag, Attributes::default(), Condition::None)
            .await?)
    }

    /// Joins the parts, and checks them and the whole against the checksums that their client has
    /// listed or put in `headers`. As on S3, the ETag is the MD5 of their MD5s, and their count.
    pub async fn join(
        &self,
        id: &str,
        parts: &[CompletedPart],
        headers: HeaderMap,
    ) -> S3Result<Received> {
        if parts.is_empty() || !parts.is_sorted_by(|a, b| a.part_number < b.part_number) {
            return Err(s3_error!(InvalidPartOrder));
        }
        let find = |part: &CompletedPart| {
            let found = self.0.get(&format!("{id}/{}", part.part_number?))?;
            (part.e_tag.as_ref()?.value() == found.meta.etag).then_some(found)
        };
        let found: Option<Vec<Object>> = parts.iter().map(find).collect();
        let found = found.ok_or_else(|| s3_error!(InvalidPart))?;
        let memory = reserve(found.iter().map(|part| part.meta.size).sum()).await?;
        let (mut content, mut md5) = (Content::default(), Md5::new());
        for (part, listed) in found.iter().zip(parts) {
            md5.update(hex::decode(&part.meta.etag).unwrap_or_default());
            let bytes = read_whole(part).await?;
            checksums::verify(std::slice::from_ref(&bytes), &checksums::of_part(listed)?)?;
            content.push(bytes);
        }
        let verified = checksums::verify(content.pieces(), &checksums::of_whole(headers))?;
        let etag = format!("{}-{}", hex::encode(md5.finalize()), parts.len());
        Ok(Received { content, etag, verified, memory })
    }

    pub async fn end(&self, id: &str) -> S3Result<()> {
        let prefix = format!("{id}/");
        let query = Query { prefix: &prefix, delimiter: "", after: "", limit: usize::MAX };
        let keys = self.0.list(&query).entries.iter().map(Entry::name).map(Into::into).collect();
        Ok(self.0.delete(keys).await?)
    }
}

async fn read_whole(object: &Object) -> S3Result<bytes::Bytes> {
    object.read(0..object.meta.size).await.map_err(s3s::S3Error::internal_error)
}
