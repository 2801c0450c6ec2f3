//! How a browser uses a link. The URL's secret is traded for a cookie of that one address, by a
//! redirect, so that no page of the guest's finds it in its own URL.
//!
//! All machines may be one site to a browser, which would then send the cookie with whatever a page of
//! another machine asks for. So the cookie counts only if the browser does not say that.

use http::header::{
    CACHE_CONTROL, CONTENT_SECURITY_POLICY, COOKIE, LOCATION, ORIGIN, REFERER, SET_COOKIE,
    UPGRADE_INSECURE_REQUESTS,
};
use http::request::Parts;
use http::{HeaderMap, HeaderValue, Method, Request, Response, StatusCode, Uri};
use roost_types::{Code, Instant, Name, Result};

use super::headers::authority_of;
use super::{Ingress, agent};
use crate::auth::Link;
use crate::body::Body;

/// What comes before the secret, in a URL's query and in a cookie.
const KEY: &str = "roost-link=";
/// With this before its name, no other machine can set a cookie for the address. It needs HTTPS.
const HOST_ONLY: &str = "__Host-";

/// The path and the query of the link that has this `secret`.
pub fn path_of_link(secret: &str) -> String {
    format!("/?{KEY}{secret}")
}

/// The secret in a URL, if that is a link.
pub fn secret_in(uri: &Uri) -> Option<&str> {
    uri.query()?.split('&').find_map(|pair| pair.strip_prefix(KEY))
}

/// Whether a request shows something that may be a link, which a starting host cannot check.
pub fn may_have_link<B>(request: &Request<B>) -> bool {
    secret_in(request.uri()).is_some() || has_cookie(request.headers())
}

pub fn has_cookie(headers: &HeaderMap) -> bool {
    !secrets_in(headers).is_empty()
}

impl Ingress {
    /// Answers a request for a link's own URL. This wakes nothing.
    pub async fn open_link(
        &self,
        address: (&Name, Option<u16>),
        uri: &Uri,
        has_tls: bool,
        deadline: Instant,
    ) -> Result<Response<Body>> {
        let secret = secret_in(uri).unwrap_or_default();
        let link =
            self.good_link(secret.as_bytes(), address, deadline).await?.ok_or_else(|| {
                let why =
                    "this link has expired, has been revoked or is not whole; ask for a new one";
                Code::Unauthorized.because(why)
            })?;
        let left_s =
            link.source.expires_unix_ms.saturating_sub(self.node.unix_time_ms()).div_ceil(1000);
        let (prefix, secure) = if has_tls { (HOST_ONLY, "; Secure") } else { ("", "") };
        let cookie = format!(
            "{prefix}{KEY}{secret}; Path=/; Max-Age={left_s}; HttpOnly; SameSite=Lax{secure}"
        );
        let response = Response::builder()
            .status(StatusCode::TEMPORARY_REDIRECT)
            .header(LOCATION, without_secret(uri))
            .header(SET_COOKIE, cookie)
            .header(CACHE_CONTROL, "no-store");
        response.body(Body::default()).map_err(|error| Code::BadRequest.because(error))
    }

    /// The link whose cookie lets `request` in, if there is one.
    pub(super) async fn link_of(
        &self,
        request: &Parts,
        address: (&Name, Option<u16>),
        deadline: Instant,
    ) -> Result<Option<Link>> {
        for secret in secrets_in(&request.headers) {
            let Some(link) = self.good_link(secret, address, deadline).await? else { continue };
            if agent::runs_commands(address.1, request) {
                return Err(Code::Forbidden.because("a link runs no commands"));
            }
            if is_from_another_origin(request) {
                let why = "a link's cookie is good only for the pages of its own address";
                return Err(Code::Forbidden.because(why));
            }
            return Ok(Some(link));
        }
        Ok(None)
    }

    async fn good_link(
        &self,
        secret: &[u8],
        address: (&Name, Option<u16>),
        deadline: Instant,
    ) -> Result<Option<Link>> {
        let link = self.tokens.read_link(&self.keyring, secret).await?;
        let Some(link) = link.filter(|link| (&link.machine, link.port) == address) else {
            return Ok(None);
        };
        Ok(link.source.stands(&self.node, true, deadline).await?.then_some(link))
    }
}

/// There may be several, since another machine can set a cookie for the whole domain.
fn secrets_in(headers: &HeaderMap) -> Vec<&[u8]> {
    let lines = headers.get_all(COOKIE).into_iter();
    let cookies = lines.flat_map(|line| line.as_bytes().split(|&byte| byte == b';'));
    let secrets = cookies.map(<[u8]>::trim_ascii).filter_map(|cookie| {
        cookie.strip_prefix(HOST_ONLY.as_bytes()).unwrap_or(cookie).strip_prefix(KEY.as_bytes())
    });
    secrets.collect()
}

/// Whether a page of another origin has made this request, other than by sending its user here.
fn is_from_another_origin(request: &Parts) -> bool {
    let header = |name: &str| request.headers.get(name).map(|it| it.as_bytes());
    let is_get = request.method == Method::GET;
    if let Some(site) = header("sec-fetch-site") {
        let is_visit = is_get && header("sec-fetch-dest") == Some(b"document");
        return !is_visit
            && !may_be_visit_or_frame(request)
            && !matches!(site, b"same-origin" | b"none");
    }
    // Browsers say less over plain HTTP, and of WebSockets.
    let is_foreign = |url: &[u8]| {
        let (url, own) = (Uri::try_from(url), authority_of(&request.uri, &request.headers));
        !url.is_ok_and(|url| url.authority().zip(own).is_some_and(|(its, own)| *its == own))
    };
    let is_visit = is_get && request.headers.contains_key(UPGRADE_INSECURE_REQUESTS);
    let referer = header(REFERER.as_str()).filter(|_| !is_visit);
    header(ORIGIN.as_str()).or(referer).is_some_and(is_foreign)
}

/// Whether another origin's page has opened this address, by way of the address's own service worker.
/// A browser then no longer says whether that was in a frame, so the answer has to forbid one.
pub fn may_be_visit_or_frame(request: &Parts) -> bool {
    let header = |name: &str| request.headers.get(name).map(|it| it.as_bytes());
    request.method == Method::GET
        && header("sec-fetch-mode") == Some(b"navigate")
        && header("sec-fetch-dest") == Some(b"empty")
        && matches!(header("sec-fetch-site"), Some(b"same-site" | b"cross-site"))
}

/// A browser holds a page to every one of its policies, so the guest's own cannot lift this.
pub fn forbid_frames(headers: &mut HeaderMap) {
    headers.append(CONTENT_SECURITY_POLICY, HeaderValue::from_static("frame-ancestors 'self'"));
}

/// Where a link leads. A path that began with two slashes would name another server.
fn without_secret(uri: &Uri) -> String {
    let pairs = uri.query().unwrap_or_default().split('&').filter(|pair| !pair.starts_with(KEY));
    let query = Vec::from_iter(pairs).join("&");
    let mark = if query.is_empty() { "" } else { "?" };
    format!("/{}{mark}{query}", uri.path().trim_start_matches(['/', '\\']))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_link_leads_to_its_own_path_at_its_own_address() {
        for (link, expected) in [
            ("/?roost-link=x", "/"),
            ("/a/b?c=1&roost-link=x&d&roost-link=y", "/a/b?c=1&d"),
            ("//elsewhere.example/?roost-link=x", "/elsewhere.example/"),
            ("/\\elsewhere.example?roost-link=x", "/elsewhere.example"),
        ] {
            assert_eq!(without_secret(&link.parse().unwrap()), expected);
        }
    }

    #[test]
    fn another_origin_may_only_send_its_user_here() {
        for (method, lines, is_refused) in [
            ("POST", "", false),
            ("POST", "origin=http://a.run:7", false),
            ("POST", "origin=http://b.run:7", true),
            ("GET", "origin=null", true),
            ("GET", "referer=http://a.run:7/page", false),
            ("GET", "referer=http://b.run:7/page", true),
            ("GET", "referer=http://b.run:7/page upgrade-insecure-requests=1", false),
            ("POST", "origin=null sec-fetch-site=same-origin", false),
            ("GET", "sec-fetch-site=same-site sec-fetch-dest=script", true),
            ("GET", "sec-fetch-site=same-site sec-fetch-dest=iframe", true),
            ("GET", "sec-fetch-site=cross-site sec-fetch-dest=document", false),
            ("POST", "sec-fetch-site=same-site sec-fetch-dest=document", true),
            ("GET", "sec-fetch-site=same-site sec-fetch-dest=empty sec-fetch-mode=navigate", false),
            ("POST", "sec-fetch-site=same-site sec-fetch-dest=empty sec-fetch-mode=navigate", true),
            ("GET", "sec-fetch-site=same-site sec-fetch-dest=empty sec-fetch-mode=no-cors", true),
            ("GET", "sec-fetch-site=same-site sec-fetch-dest=iframe sec-fetch-mode=navigate", true),
        ] {
            let headers = lines.split(' ').filter_map(|line| line.split_once('='));
            let request = Request::builder().method(method).header("host", "a.run:7");
            let request = headers.fold(request, |it, (name, value)| it.header(name, value));
            let (request, ()) = request.body(()).unwrap().into_parts();
            assert_eq!(is_from_another_origin(&request), is_refused, "{method} {lines}");
        }
    }
}
