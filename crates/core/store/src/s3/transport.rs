//! The HTTP client under `object_store`, and the one place that decides what a failure means.
//!
//! `object_store`'s own errors blur what Roost must tell apart: a 409 and a 412 are both "already
//! exists", a missing bucket is a missing object, and the status of a 503 is not exposed. So the
//! failure is classified here, and travels up as the cause of `object_store`'s error.

use std::sync::{Arc, OnceLock};
use std::time::{Instant, SystemTime, UNIX_EPOCH};

use async_trait::async_trait;
use bytes::Bytes;
use http::{HeaderMap, Method, StatusCode};
use http_body_util::{BodyExt, Limited};
use hyper_rustls::{HttpsConnector, HttpsConnectorBuilder};
use hyper_util::client::legacy::{self, Client, connect};
use hyper_util::rt::{TokioExecutor, TokioTimer};
use object_store::ClientOptions;
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpRequestBody,
    HttpResponse, HttpResponseBody, HttpService,
};
use parking_lot::Mutex;

use super::addresses::Dialer;
use super::checksums::{Checksums, Upload};
use super::counted::Counted;
use super::signing::{Signer, are_far_apart};
use super::{Keys, answers, causes};
use crate::tuning::{
    BUFFER_BYTES, IDLE_TIMEOUT, MAX_DOCUMENT_BYTES, MAX_IDLE_CONNECTIONS, MAX_KEYS_BYTES,
    MIN_IDLE_CONNECTIONS,
};
use crate::{Progress, StoreError};

/// The `Date` of the latest successful answer, in milliseconds of Unix time.
pub(super) type LastDate = Arc<Mutex<Option<u64>>>;

#[derive(Debug)]
pub(super) struct Connector {
    /// How many servers this host has a client for.
    pub servers: usize,
    pub last_date: LastDate,
    pub keys: Keys,
    /// The region that calls are signed for.
    pub region: String,
}

impl HttpConnector for Connector {
    fn connect(&self, _options: &ClientOptions) -> object_store::Result<HttpClient> {
        let idle = (MAX_IDLE_CONNECTIONS / self.servers).max(MIN_IDLE_CONNECTIONS);
        Ok(HttpClient::new(Transport {
            pools: Pools::new(idle),
            last_date: self.last_date.clone(),
            signer: Signer::new(self.keys.clone()),
            region: self.region.clone(),
            checksums: Checksums::default(),
        }))
    }
}

/// Makes the client that asks for a role's keys.
#[derive(Debug)]
pub(super) struct ProviderConnector;

impl HttpConnector for ProviderConnector {
    fn connect(&self, _options: &ClientOptions) -> object_store::Result<HttpClient> {
        Ok(HttpClient::new(ProviderTransport(Pools::new(0))))
    }
}

#[derive(Debug)]
struct ProviderTransport(Pools);

#[async_trait]
impl HttpService for ProviderTransport {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let (head, body) = self.0.exchange(request).await.map_err(as_cause)?.into_parts();
        let body = read_body(body, MAX_KEYS_BYTES).await.map_err(as_cause)?;
        if !head.status.is_success() {
            let reason = reason(head.status, &String::from_utf8_lossy(&body));
            return Err(as_cause(StoreError::Unreachable(reason)));
        }
        Ok(HttpResponse::from_parts(head, body.into()))
    }
}

fn as_cause(verdict: StoreError) -> HttpError {
    HttpError::new(HttpErrorKind::Unknown, verdict)
}

async fn read_body(body: HttpResponseBody, max_bytes: usize) -> Result<Bytes, StoreError> {
    let body = Limited::new(body, max_bytes).collect().await;
    Ok(body.map_err(|error| StoreError::Unknown(error.to_string()))?.to_bytes())
}

type Outgoing = Counted<HttpRequestBody>;
type SecureClient = Client<HttpsConnector<Dialer>, Outgoing>;

#[derive(Debug)]
struct Pools {
    plain: Client<Dialer, Outgoing>,
    /// Made at first use, so that a host on a plain endpoint never loads root certificates.
    secure: OnceLock<Result<SecureClient, StoreError>>,
}

#[derive(Debug)]
struct Transport {
    pools: Pools,
    last_date: LastDate,
    signer: Signer,
    region: String,
    checksums: Checksums,
}

fn pool<C: connect::Connect + Clone>(connector: C, idle: usize) -> Client<C, Outgoing> {
    Client::builder(TokioExecutor::new())
        .pool_timer(TokioTimer::new())
        .pool_idle_timeout(IDLE_TIMEOUT)
        .pool_max_idle_per_host(idle)
        .http1_max_buf_size(BUFFER_BYTES)
        .build(connector)
}

#[allow(deprecated, reason = "ring lacks post-quantum key exchange, which S3 does not require")]
fn secure_pool() -> Result<SecureClient, StoreError> {
    let roots = HttpsConnectorBuilder::new()
        .with_provider_and_native_roots(rustls::crypto::ring::default_provider())
        .map_err(|error| StoreError::Unreachable(format!("no root certificates: {error}")))?;
    Ok(pool(roots.https_only().enable_http1().wrap_connector(Dialer), MAX_IDLE_CONNECTIONS))
}

impl Pools {
    fn new(idle: usize) -> Self {
        Self { plain: pool(Dialer, idle), secure: OnceLock::new() }
    }

    async fn exchange(&self, request: HttpRequest) -> Result<HttpResponse, StoreError> {
        let progress = request.extensions().get::<Progress>().cloned();
        let request = request.map(|body| Counted::new(body, progress.clone()));
        let sending = if request.uri().scheme_str() == Some("https") {
            self.secure.get_or_init(secure_pool).as_ref().map_err(Clone::clone)?.request(request)
        } else {
            self.plain.request(request)
        };
        let response = sending.await.map_err(|error| classify_failure(&error))?;
        let cut_short = |error| HttpError::new(HttpErrorKind::Interrupted, error);
        let response = response.map(|body| Counted::new(body, progress));
        Ok(response.map(|body| HttpResponseBody::new(body.map_err(cut_short))))
    }
}

impl Transport {
    /// A call that is denied has had no effect. If its date may be why, it is sent once more with
    /// the date of the denial, which later calls go by only if that works.
    async fn exchange_with_right_date(
        &self,
        mut request: HttpRequest,
    ) -> Result<HttpResponse, StoreError> {
        let (mut signed, mut at) = (self.signer.correct(&mut request), Instant::now());
        let mut response = self.pools.exchange(request.clone()).await?;
        if matches!(response.status().as_u16(), 400 | 401 | 403)
            && let Some(theirs) = date(response.headers())
            && are_far_apart(theirs, signed)
            && self.signer.sign(&mut request, theirs).is_some()
        {
            (signed, at) = (theirs, Instant::now());
            response = self.pools.exchange(request).await?;
        }
        if matches!(response.status().as_u16(), 200..=299 | 404 | 412) {
            self.signer.record_accepted(signed, at);
        }
        Ok(response)
    }

    /// An upload that is rejected has had no effect. It may have been spoilt on its way, or the
    /// store may not know its checksum, so it is sent once more.
    async fn exchange_with_checksum(
        &self,
        request: HttpRequest,
        upload: Upload,
    ) -> Result<HttpResponse, StoreError> {
        let attempt = |was_rejected| {
            let mut request = request.clone();
            self.checksums.add(&mut request, &upload, was_rejected);
            self.signer.sign(&mut request, SystemTime::now());
            self.exchange_with_right_date(request)
        };
        let mut response = attempt(false).await?;
        if matches!(response.status().as_u16(), 400 | 501) {
            response = attempt(true).await?;
        }
        if response.status().is_success() {
            self.checksums.record_accepted(response.headers());
        }
        Ok(response)
    }

    async fn send(&self, mut request: HttpRequest) -> Result<HttpResponse, StoreError> {
        let response = match request.extensions_mut().remove() {
            Some(upload) => self.exchange_with_checksum(request, upload).await?,
            None => self.exchange_with_right_date(request).await?,
        };
        let status = response.status();
        if status.is_success() {
            *self.last_date.lock() = date_unix_ms(response.headers());
            return Ok(response);
        }
        if matches!(status.as_u16(), 400 | 401 | 403) {
            self.signer.keys.record_denied();
        }
        let (head, body) = response.into_parts();
        let body = read_body(body, BUFFER_BYTES).await.unwrap_or_default();
        Err(match (classify_response(status, &body), region_named(&head, &body)) {
            (StoreError::Unreachable(_), Some(region)) if region != self.region => {
                StoreError::Unreachable(format!(
                    "it is in {region} and not in {}, so set AWS_REGION={region}",
                    self.region
                ))
            }
            (error, _) => error,
        })
    }
}

/// The bucket's region, if this may be the answer to a call that was meant for another.
fn region_named(head: &http::response::Parts, body: &[u8]) -> Option<String> {
    let body = String::from_utf8_lossy(body);
    let header = || head.headers.get("x-amz-bucket-region")?.to_str().ok();
    let region = match (head.status.as_u16(), element(&body, "Code")) {
        (301 | 307, _)
        | (400, Some("AuthorizationHeaderMalformed" | "IllegalLocationConstraintException")) => {
            header().or(element(&body, "Region"))?
        }
        _ => return None,
    };
    let is_plain = region.bytes().all(|byte| byte.is_ascii_alphanumeric() || byte == b'-');
    (is_plain && (1..=64).contains(&region.len())).then(|| region.into())
}

/// What a call to the bucket asks for.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Asked {
    Object,
    Write,
    Listing,
    Deletion,
}

impl Asked {
    fn by(request: &HttpRequest) -> Option<Self> {
        let query = request.uri().query().unwrap_or_default();
        match *request.method() {
            Method::GET if query.split('&').any(|it| it == "list-type=2") => Some(Self::Listing),
            Method::GET => Some(Self::Object),
            Method::PUT => Some(Self::Write),
            Method::POST => Some(Self::Deletion),
            _ => None,
        }
    }

    /// Passes on a successful answer only if it is one to such a call.
    async fn check(self, response: HttpResponse) -> Result<HttpResponse, StoreError> {
        if self == Self::Object {
            return match response.status() {
                StatusCode::OK | StatusCode::PARTIAL_CONTENT => Ok(response),
                _ => Err(answers::unclear("not with the object")),
            };
        }
        let (mut head, body) = response.into_parts();
        let mut body = read_body(body, MAX_DOCUMENT_BYTES).await?;
        match self {
            Self::Object | Self::Write => answers::check_write(&body)?,
            Self::Deletion => answers::check_deletion(&body)?,
            // `object_store` fails a whole listing for one odd key, so the listing goes past it.
            Self::Listing => {
                head.extensions.insert(answers::parse_listing(&body)?);
                body = "<ListBucketResult/>".into();
            }
        }
        Ok(HttpResponse::from_parts(head, body.into()))
    }
}

#[async_trait]
impl HttpService for Transport {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let asked = Asked::by(&request);
        let outcome = match (self.send(request).await, asked) {
            (Ok(response), Some(asked)) => asked.check(response).await,
            // These say something only about one object.
            (
                Err(error @ (StoreError::NotFound | StoreError::Refused)),
                Some(Asked::Listing | Asked::Deletion),
            ) => Err(StoreError::Unknown(format!("it gave an answer that does not fit: {error}"))),
            (outcome, _) => outcome,
        };
        outcome.map_err(as_cause)
    }
}

fn date(headers: &HeaderMap) -> Option<SystemTime> {
    httpdate::parse_http_date(headers.get(http::header::DATE)?.to_str().ok()?).ok()
}

fn date_unix_ms(headers: &HeaderMap) -> Option<u64> {
    Some(date(headers)?.duration_since(UNIX_EPOCH).ok()?.as_millis() as u64)
}

fn classify_failure(error: &legacy::Error) -> StoreError {
    let reason = causes(error).last().map(ToString::to_string).unwrap_or_default();
    if error.is_connect() { StoreError::Unreachable(reason) } else { StoreError::Unknown(reason) }
}

/// Whether a read failed because its range begins past the end of the object.
pub(super) fn is_past_the_end(error: &StoreError) -> bool {
    matches!(error, StoreError::Unreachable(reason) if reason.starts_with("it answered 416"))
}

fn element<'a>(body: &'a str, name: &str) -> Option<&'a str> {
    let (_, rest) = body.split_once(&format!("<{name}>"))?;
    Some(rest.split_once(&format!("</{name}>"))?.0.trim())
}

fn reason(status: StatusCode, body: &str) -> String {
    let code = element(body, "Code").unwrap_or_default();
    let reason = format!("it answered {status} {code:.64}").trim_end().to_owned();
    // Clients may be shown the reason, and the message of a denial names the operator's account.
    match element(body, "Message").filter(|_| !matches!(status.as_u16(), 401 | 403)) {
        Some(message) => format!("{reason}: {:.200}", message.replace(char::is_control, " ")),
        None => reason,
    }
}

/// Believes a bare status only as far as a proxy in front of the store could be believed.
fn classify_response(status: StatusCode, body: &[u8]) -> StoreError {
    let body = String::from_utf8_lossy(body);
    let (code, reason) = (element(&body, "Code").unwrap_or_default(), || reason(status, &body));
    match (status.as_u16(), code) {
        (404, "NoSuchKey") => StoreError::NotFound,
        (412 | 304, _) => StoreError::Refused,
        (409, _) => StoreError::Conflict,
        (429, _) | (503, "SlowDown") => StoreError::Busy,
        (408 | 499, _) => StoreError::Unknown(reason()),
        (300..=499 | 501, _) => StoreError::Unreachable(reason()),
        _ => StoreError::Unknown(reason()),
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn classify(status: u16, code: &str) -> StoreError {
        let body = format!("<Error><Code>{code}</Code></Error>");
        classify_response(StatusCode::from_u16(status).unwrap(), body.as_bytes())
    }

    #[test]
    fn only_a_clear_answer_means_no_effect() {
        assert_eq!(classify(404, "NoSuchKey"), StoreError::NotFound);
        assert_eq!(classify(412, "PreconditionFailed"), StoreError::Refused);
        assert_eq!(classify(409, "ConditionalRequestConflict"), StoreError::Conflict);
        assert_eq!(classify(503, "SlowDown"), StoreError::Busy);
        for (status, code) in [(404, "NoSuchBucket"), (404, ""), (403, "AccessDenied"), (301, "")] {
            assert!(matches!(classify(status, code), StoreError::Unreachable(_)), "{status}");
        }
        for (status, code) in [(500, "InternalError"), (502, ""), (503, ""), (504, ""), (408, "")] {
            assert!(matches!(classify(status, code), StoreError::Unknown(_)), "{status}");
        }
    }

    proptest! {
        #[test]
        fn junk_after_a_server_error_leaves_the_outcome_unknown(
            before: Vec<u8>,
            code: Vec<u8>,
            cut: prop::sample::Index,
        ) {
            let body = [&before[..], b"<Code>", &code, b"</Code>"].concat();
            let body = &body[..cut.index(body.len() + 1)];
            let error = classify_response(StatusCode::SERVICE_UNAVAILABLE, body);
            prop_assert!(matches!(error, StoreError::Unknown(_)));
        }
    }
}
