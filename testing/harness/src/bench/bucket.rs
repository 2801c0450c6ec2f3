//! How long one read and one write of the bucket take, as a host would see them.

use std::time::Instant;

use anyhow::Context;
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use object_store::aws::{AwsAuthorizer, AwsCredential};
use object_store::client::HttpRequestBody;
use roost_client::probe::page_bytes;
use roost_client::{Client, Method, Request};

/// Enough to know the median of the bucket's log-normal delay to about 3%.
const OBJECTS: usize = 512;
const AT_ONCE: usize = 32;

/// A `roost bucket`, and the keys to it.
pub(super) struct Bucket {
    pub client: Client,
    pub credential: AwsCredential,
}

impl Bucket {
    /// Writes, reads and deletes objects of one page. Gives the reads' and the writes'
    /// microseconds.
    pub async fn measure(&self) -> anyhow::Result<(Vec<u32>, Vec<u32>)> {
        let folder = format!("/roost/bench-{:016x}", rand::random::<u64>());
        let writes = self.time(Method::PUT, &folder, page_bytes(1, 0).into()).await?;
        let reads = self.time(Method::GET, &folder, Bytes::new()).await?;
        self.time(Method::DELETE, &folder, Bytes::new()).await?;
        Ok((reads, writes))
    }

    async fn time(&self, method: Method, folder: &str, body: Bytes) -> anyhow::Result<Vec<u32>> {
        let call = async |object| {
            let request = self.sign(
                Request::api(method.clone(), format!("{folder}/{object}")).body(body.clone()),
            )?;
            let started = Instant::now();
            self.client.call(&request).await.with_context(|| format!("{method} on the bucket"))?;
            Ok(started.elapsed().as_micros() as u32)
        };
        stream::iter(0..OBJECTS).map(call).buffer_unordered(AT_ONCE).try_collect().await
    }

    fn sign(&self, mut request: Request) -> anyhow::Result<Request> {
        let mut signed = http::Request::builder()
            .method(&request.method)
            .uri(format!("http://{}{}", self.client.addr(), request.path))
            .body(HttpRequestBody::from(request.body.clone()))?;
        AwsAuthorizer::new(&self.credential, "s3", "us-east-1").try_authorize(&mut signed, None)?;
        for (name, value) in signed.headers() {
            request = request.header(name.as_str(), value.to_str()?);
        }
        Ok(request)
    }
}
