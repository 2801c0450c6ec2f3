//! The calls of OCI's distribution protocol that a pull needs, with their logins.
//!
//! A project may name any registry, and so its own. Every answer is therefore read up to a limit, and
//! only into types that skip what they have no use for.

use anyhow::{Context, anyhow, bail, ensure};
use http::header::{ACCEPT, AUTHORIZATION, WWW_AUTHENTICATE};
use http::{HeaderValue, StatusCode};
use http_auth::ChallengeParser;
use oci_client::Reference;
use parking_lot::Mutex;
use reqwest::{Client, RequestBuilder, Response, Url};
use serde::Deserialize;

use super::proxy::{Proxy, Rules, encode_login};
use super::retries::{Passing, broken, pause_asked_by, retried};
use super::{Login, client};
use crate::records::log::plain;
use crate::tuning::{MAX_LINE_BYTES, MAX_SHORT_ANSWER_BYTES};

/// One repository of a registry.
pub struct Session {
    proxy: Proxy,
    client: Client,
    /// It ends in `/v2/`.
    root: Url,
    repository: String,
    login: Option<Login>,
    authorization: Mutex<Option<HeaderValue>>,
}

impl Session {
    /// This calls nothing yet. A `login` for another registry is not used.
    pub async fn new(
        rules: &Rules,
        reference: &Reference,
        login: Option<&Login>,
    ) -> anyhow::Result<Self> {
        let proxy = Proxy::start(rules.clone()).await?;
        Ok(Self {
            client: client(&proxy)?,
            proxy,
            root: format!("https://{}/v2/", reference.resolve_registry()).parse()?,
            repository: reference.repository().into(),
            login: login.filter(|login| login.registry == reference.registry()).cloned(),
            authorization: Mutex::default(),
        })
    }

    /// Speaks TLS, unless the registry does not and `allows_plain`. Logs in if it asks for that here.
    pub async fn open(&mut self, allows_plain: bool) -> anyhow::Result<()> {
        if allows_plain && self.retried(|| self.lacks_tls()).await? {
            self.root.set_scheme("http").expect("one scheme of the web can replace the other");
        }
        let greet = || async {
            let answer = send(self.client.get(self.root.clone())).await?;
            if self.is_challenge(&answer) { self.log_in(&answer).await } else { Ok(()) }
        };
        self.retried(greet).await
    }

    /// A registry that cannot be reached has not shown that it lacks TLS.
    async fn lacks_tls(&self) -> anyhow::Result<bool> {
        let answer = self.client.get(self.root.clone()).send().await;
        let lacks_tls = answer.is_err_and(|it| it.is_connect()) && !self.proxy.has_heard_tls();
        self.proxy.take_complaint().map_or(Ok(lacks_tls), Err)
    }

    /// See [`retried`]. The error has no password in it.
    pub async fn retried<T, F>(&self, attempt: impl Fn() -> F) -> anyhow::Result<T>
    where
        F: Future<Output = anyhow::Result<T>>,
    {
        retried(&self.proxy, attempt).await.map_err(|error| {
            anyhow!(plain(&self.without_password(format!("{error:#}")), MAX_LINE_BYTES))
        })
    }

    /// A registry may have put the password in its answer.
    fn without_password(&self, text: String) -> String {
        match self.login.as_ref().filter(|login| !login.password.is_empty()) {
            Some(Login { user, password, .. }) => {
                text.replace(&encode_login(user, password), "…").replace(password, "…")
            }
            None => text,
        }
    }

    /// Begins to read a `path` of the repository. A registry may ask for a login at any call, as when
    /// only some of its images are private, or when a token has expired.
    pub async fn get(&self, path: &str, types: &[&str]) -> anyhow::Result<Response> {
        let ask = || {
            let request = self.client.get(format!("{}{}/{path}", self.root, self.repository));
            let authorization = self.authorization.lock().clone().map(|it| (AUTHORIZATION, it));
            send(
                request
                    .header(ACCEPT, types.join(", "))
                    .headers(authorization.into_iter().collect()),
            )
        };
        let mut answer = ask().await?;
        if self.is_challenge(&answer) {
            self.log_in(&answer).await?;
            answer = ask().await?;
        }
        self.successful(answer).await
    }

    /// A server that the registry has redirected to may not say where the password goes.
    fn is_challenge(&self, answer: &Response) -> bool {
        answer.status() == StatusCode::UNAUTHORIZED && answer.url().origin() == self.root.origin()
    }

    async fn log_in(&self, challenge: &Response) -> anyhow::Result<()> {
        let authorization = match (self.token_url(challenge)?, &self.login) {
            (Some(url), _) => format!("Bearer {}", self.token(url).await?),
            (None, Some(login)) => format!("Basic {}", encode_login(&login.user, &login.password)),
            (None, None) => return Ok(()),
        };
        let mut authorization = HeaderValue::try_from(authorization).ok().context(BAD_TOKEN)?;
        authorization.set_sensitive(true);
        *self.authorization.lock() = Some(authorization);
        Ok(())
    }

    /// Where a token for this repository is to be had, if the registry wants one.
    fn token_url(&self, answer: &Response) -> anyhow::Result<Option<Url>> {
        let headers = answer.headers().get_all(WWW_AUTHENTICATE).into_iter();
        let mut challenges =
            headers.filter_map(|it| it.to_str().ok()).flat_map(ChallengeParser::new).flatten();
        let Some(bearer) = challenges.find(|it| it.scheme.eq_ignore_ascii_case("bearer")) else {
            return Ok(None);
        };
        let parameter = |wanted| {
            let found = bearer.params.iter().find(|(name, _)| name.eq_ignore_ascii_case(wanted));
            found.map(|(_, value)| value.to_unescaped())
        };
        let Some(realm) = parameter("realm") else { return Ok(None) };
        let scope = ("scope", format!("repository:{}:pull", self.repository));
        let query = [scope].into_iter().chain(parameter("service").map(|it| ("service", it)));
        Url::parse_with_params(&realm, query).map(Some).context("the registry's realm is malformed")
    }

    async fn token(&self, url: Url) -> anyhow::Result<String> {
        #[derive(Deserialize)]
        struct Granted {
            token: Option<String>,
            access_token: Option<String>,
        }
        let mut request = self.client.get(url);
        if let Some(login) = &self.login {
            request = request.basic_auth(&login.user, Some(&login.password));
        }
        let answer = self.successful(send(request).await?).await?;
        let json = whole(answer, MAX_SHORT_ANSWER_BYTES).await?;
        let granted = serde_json::from_slice::<Granted>(&json).ok();
        granted.and_then(|it| it.token.or(it.access_token)).context(BAD_TOKEN)
    }

    async fn successful(&self, answer: Response) -> anyhow::Result<Response> {
        let status = answer.status();
        match (status.as_u16(), &self.login) {
            (200..300, _) => return Ok(answer),
            (401, Some(_)) => bail!("the registry refuses this username and password"),
            (401, None) => {
                bail!("the registry has no such image, or wants a username and a password for it")
            }
            _ => {}
        }
        let pause = pause_asked_by(&answer);
        let error =
            match message_in(&whole(answer, MAX_SHORT_ANSWER_BYTES).await.unwrap_or_default()) {
                none if none.is_empty() => anyhow!("the registry answers {status}"),
                message => anyhow!("the registry answers {status}, with the message: {message}"),
            };
        Err(if pause.is_some() { Passing(error, pause).into() } else { error })
    }
}

const BAD_TOKEN: &str = "the registry's token is malformed";

/// What the body of an error says.
fn message_in(body: &[u8]) -> String {
    #[derive(Deserialize)]
    struct Errors {
        errors: Vec<Error>,
    }
    #[derive(Deserialize)]
    struct Error {
        message: String,
    }
    let first =
        serde_json::from_slice(body).ok().and_then(|Errors { errors }| errors.into_iter().next());
    first.map_or_else(|| String::from_utf8_lossy(body).into(), |it| it.message)
}

async fn send(request: RequestBuilder) -> anyhow::Result<Response> {
    request.send().await.map_err(broken)
}

/// Reads a body that is to be kept in memory.
pub async fn whole(mut answer: Response, max_bytes: u64) -> anyhow::Result<Vec<u8>> {
    let mut body = Vec::new();
    while let Some(piece) = answer.chunk().await.map_err(broken)? {
        ensure!((body.len() + piece.len()) as u64 <= max_bytes, "the server's answer is too long");
        body.extend_from_slice(&piece);
    }
    Ok(body)
}
