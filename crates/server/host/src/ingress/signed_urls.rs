//! E2B's `download_url` and `upload_url`. An SDK signs them by itself, with a hash that covers the
//! sandbox's access token. A host can make that token again, so it stores nothing.
//!
//! When all sandboxes share the API's URL, such a URL does not even name its sandbox. The host then
//! tries the token of every sandbox in its replica. Nor does it say which of a project's tokens fetched
//! that access token, so the host tries those too. Its machine tokens sign nothing, but the replica does not
//! tell them apart. So when there are too many to try, the host reads from the bucket which they are.

use std::collections::BTreeMap;
use std::sync::Arc;

use base64::prelude::{BASE64_STANDARD_NO_PAD, Engine};
use constant_time_eq::constant_time_eq;
use http::{HeaderValue, Method, Request, Uri};
use ring::digest::SHA256;
use roost_node::{MAX_PROJECT_TOKENS, Node};
use roost_types::{Code, Error, Instant, Life, Name, Result};
use serde::Deserialize;
use tokio::sync::{Mutex, Semaphore};

use super::Ingress;
use crate::auth::{Source, Tokens};
use crate::tuning::{
    MAX_FURTHER_SIGNATURES, MAX_SIGNED_QUERY_BYTES, MAX_WAITING_SIGNED_URLS, SIGNERS_ALWAYS_TRIED,
};

/// It may have no other field, since the agent has some that the signature does not cover.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SignedUrl {
    #[serde(default)]
    path: String,
    #[serde(default)]
    username: String,
    signature: String,
    /// In seconds since 1970.
    signature_expiration: Option<u64>,
    #[serde(skip)]
    is_upload: bool,
}

/// Anyone can cause a search, so only one runs at a time.
pub struct Searches {
    waiting: Semaphore,
    turn: Arc<Mutex<()>>,
}

impl Default for Searches {
    fn default() -> Self {
        Self { waiting: Semaphore::new(MAX_WAITING_SIGNED_URLS), turn: Arc::default() }
    }
}

fn refused() -> Error {
    Code::Unauthorized.because(
        "the URL's signature is wrong; it must be made for a sandbox that E2B's API created, \
         by a client that has the operator's token or a project's",
    )
}

impl SignedUrl {
    /// Reads a request's URL, if that is signed.
    pub fn of<B>(request: &Request<B>) -> Option<Result<Self>> {
        Self::read(request.method(), request.uri())
    }

    fn read(method: &Method, uri: &Uri) -> Option<Result<Self>> {
        let query = uri.query().filter(|_| uri.path() == "/files")?;
        query.split('&').find(|pair| pair.starts_with("signature="))?;
        if query.len() > MAX_SIGNED_QUERY_BYTES {
            let why = format!("a signed URL's query may have {MAX_SIGNED_QUERY_BYTES} bytes");
            return Some(Err(Code::TooLarge.because(why)));
        }
        let url =
            serde_urlencoded::from_str(query).map_err(|error| Code::BadRequest.because(error));
        Some(url.map(|url| Self { is_upload: method != Method::GET, ..url }))
    }

    /// Makes the test of whether a token has signed it.
    fn verifier(&self) -> impl Fn(&str) -> bool + Send + use<> {
        let operation = if self.is_upload { "write" } else { "read" };
        let mut start = ring::digest::Context::new(&SHA256);
        start.update(format!("{}:{operation}:{}:", self.path, self.username).as_bytes());
        let end = self.signature_expiration.map(|at| format!(":{at}")).unwrap_or_default();
        let hash = self.signature.strip_prefix("v1_").map(|it| BASE64_STANDARD_NO_PAD.decode(it));
        let hash = hash.and_then(std::result::Result::ok).unwrap_or_default();
        move |token| {
            let mut whole = start.clone();
            whole.update(token.as_bytes());
            whole.update(end.as_bytes());
            constant_time_eq(whole.finish().as_ref(), &hash)
        }
    }
}

/// A sandbox, and the access token for it that has signed a URL.
type Signer = (Name, String);

/// Looks for the signer of one URL.
struct Search<F> {
    node: Node,
    tokens: Arc<Tokens>,
    has_signed: F,
}

impl<F: Fn(&str) -> bool> Search<F> {
    fn try_one(&self, sandbox: &Name, life: Life, source: Option<&Source>) -> Option<Signer> {
        let mut tokens = self.tokens.signers().map(|it| it.of_sandbox_named(sandbox, life, source));
        tokens.find(|token| (self.has_signed)(token)).map(|token| (sandbox.clone(), token))
    }

    /// Up to `limit` tokens of `project`, or of any. Those that expire last come first, since the
    /// machine tokens among them sign nothing, and do not outlast the tokens that made them.
    fn sources(&self, project: Option<Name>, limit: usize) -> Vec<Source> {
        let mut tokens = self.node.clone().for_project(project).tokens(None, limit);
        tokens.retain(|token| token.id.project().is_some());
        tokens.retain(|token| self.node.is_projects_token(&token.id) != Some(false));
        tokens.sort_by_key(|token| std::cmp::Reverse(token.expires_unix_ms));
        tokens.into_iter().map(Source::from).collect()
    }

    fn in_sandbox(&self, sandbox: &Name, limit: usize) -> Option<Signer> {
        let life = self.node.shown_life_of(sandbox);
        self.try_one(sandbox, life, None).or_else(|| {
            let project = match self.node.shown_project_of(sandbox) {
                Some(None) => return None,
                shown => shown.flatten(),
            };
            let mut sources = self.sources(project, limit).into_iter().chain([Source::OPERATOR]);
            sources.find_map(|it| self.try_one(sandbox, life, Some(&it)))
        })
    }

    /// If it `may_ask`, it fails with the tokens whose kinds it needs to know in order to try all the rest.
    fn everywhere(&self, may_ask: bool) -> Result<Option<Signer>, Vec<Name>> {
        let mut sandboxes = BTreeMap::<Name, Vec<(Name, Life)>>::new();
        for (sandbox, life, project) in self.node.linux_machines() {
            if let found @ Some(_) = self.try_one(&sandbox, life, None) {
                return Ok(found);
            }
            if let Some(project) = project {
                if let found @ Some(_) = self.try_one(&sandbox, life, Some(&Source::OPERATOR)) {
                    return Ok(found);
                }
                sandboxes.entry(project).or_default().push((sandbox, life));
            }
        }
        let with_sources =
            |(project, own)| (self.sources(Some(project), 2 * MAX_PROJECT_TOKENS), own);
        let mut projects: Vec<(_, Vec<_>)> = sandboxes.into_iter().map(with_sources).collect();
        // The smallest come first, so that no project can use up the tries of one that needs fewer.
        projects.sort_by_key(|(sources, own)| sources.len() * own.len());
        let pairs = |skipped, most| {
            projects.iter().flat_map(move |(sources, own)| {
                let sources = sources.iter().skip(skipped).take(most);
                sources.flat_map(move |source| {
                    own.iter().map(move |(sandbox, life)| (sandbox, *life, source))
                })
            })
        };
        let try_pair = |(sandbox, life, source)| self.try_one(sandbox, life, Some(source));
        let (mut tries, mut of_small_projects, mut unknown) = (0, 0, Vec::new());
        for (sources, own) in &projects {
            let further = sources.len().saturating_sub(SIGNERS_ALWAYS_TRIED) * own.len();
            tries += further;
            if tries <= MAX_FURTHER_SIGNATURES {
                of_small_projects = tries;
            } else if may_ask && further > 0 {
                let ids = sources.iter().flat_map(|it| &it.ids);
                unknown.extend(ids.filter(|id| self.node.is_projects_token(id).is_none()).cloned());
            }
        }
        let most = if unknown.is_empty() { MAX_FURTHER_SIGNATURES } else { of_small_projects };
        let further = pairs(SIGNERS_ALWAYS_TRIED, usize::MAX).take(most);
        match pairs(0, SIGNERS_ALWAYS_TRIED).chain(further).find_map(try_pair) {
            None if !unknown.is_empty() => Err(unknown),
            found => Ok(found),
        }
    }
}

impl Ingress {
    /// The sandbox that a URL was signed for, which may be `named` by its address, and the token that
    /// the request is to go on with.
    pub async fn redeem(
        &self,
        url: SignedUrl,
        named: Option<Name>,
        deadline: Instant,
    ) -> Result<(Name, HeaderValue)> {
        if url.signature_expiration.is_some_and(|at| at < self.node.unix_time_ms() / 1000) {
            return Err(Code::Unauthorized.because("the URL's signature has expired"));
        }
        let (node, tokens) = (self.node.clone(), self.tokens.clone());
        let search = Search { node, tokens, has_signed: url.verifier() };
        let found = match named {
            Some(name) => match search.in_sandbox(&name, SIGNERS_ALWAYS_TRIED) {
                None => {
                    self.in_turn(move || search.in_sandbox(&name, MAX_FURTHER_SIGNATURES), deadline)
                        .await?
                }
                found => found,
            },
            None => Box::pin(self.search_everywhere(search, deadline)).await?,
        };
        let (name, token) = found.ok_or_else(refused)?;
        Ok((name, token.try_into().expect("a token is plain text")))
    }

    async fn search_everywhere(
        &self,
        search: Search<impl Fn(&str) -> bool + Send + 'static>,
        deadline: Instant,
    ) -> Result<Option<Signer>> {
        match self.in_turn(move || (search.everywhere(true), search), deadline).await? {
            (Ok(found), _) => Ok(found),
            (Err(unknown), search) => {
                self.node.read_kinds_of_tokens(unknown, deadline).await?;
                self.in_turn(move || search.everywhere(false).ok().flatten(), deadline).await
            }
        }
    }

    async fn in_turn<T: Send + 'static>(
        &self,
        search: impl FnOnce() -> T + Send + 'static,
        deadline: Instant,
    ) -> Result<T> {
        let busy = || Code::Overloaded.because("this host is checking too many signed URLs");
        let _waiting = self.searches.waiting.try_acquire().map_err(|_| busy())?;
        let turn = self.env.timeout_at(deadline, self.searches.turn.clone().lock_owned()).await;
        let turn = turn.map_err(|_| busy())?;
        // The search keeps its turn even if its client leaves.
        Ok(self.env.offload_for_client(move || (&turn, search()).1).await)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_signature_covers_the_path_the_user_the_operation_and_the_expiry() {
        let hash = ring::digest::digest(&SHA256, b"a b:read:root:token:99");
        let signature = format!("v1_{}", BASE64_STANDARD_NO_PAD.encode(hash)).replace('+', "%2B");
        let good = format!(
            "/files?path=a%20b&username=root&signature={signature}&signature_expiration=99"
        );
        let holds = |method, url: &str, token| {
            let url = SignedUrl::read(&method, &url.parse().unwrap()).unwrap();
            url.is_ok_and(|url| url.verifier()(token))
        };
        assert!(holds(Method::GET, &good, "token"));
        assert!(!holds(Method::GET, &good, "other") && !holds(Method::POST, &good, "token"));
        for (old, new) in [
            ("a%20b", "c"),
            ("=root", "=user"),
            ("=99", "=999"),
            ("&signature_expiration=99", ""),
            ("=99", "=99&path=c"),
            ("=99", "=99&raw=Yw"),
        ] {
            assert!(!holds(Method::GET, &good.replace(old, new), "token"), "{new}");
        }
    }
}
