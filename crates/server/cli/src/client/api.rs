//! Finding a fleet, and calling it until it gives a final answer.

use std::cell::Cell;

use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use bytes::Bytes;
use http::header::{AUTHORIZATION, CONTENT_TYPE, RETRY_AFTER};
use http::{HeaderName, Method, Request, Response, StatusCode};
use http_body_util::BodyExt;
use roost_types::{Code, Name};
use serde_json::{Value, json};

use super::entrance::{Body, Entrance, full, is_unsent};
use crate::dev::DevFleet;
use crate::tuning::{CALL_TIMEOUT, MIN_RETRY_PAUSE};

/// One fleet's API.
pub struct Api {
    hosts: Vec<Entrance>,
    /// Calls stay with one host while it answers, because a host always shows its own writes.
    current: Cell<usize>,
    token: String,
    retry_timeout: Duration,
}

/// What to do after an attempt that may have had effect.
#[derive(Clone, Copy, PartialEq, Eq)]
enum InDoubt {
    Repeat,
    /// Others may have built on that effect since, and a repeat would destroy their work.
    Stop,
}

impl Api {
    /// The fleet at `urls` or, with none, that of a running `roost dev`.
    pub fn find(urls: &[String], ca_cert: Option<&Path>, retry_s: u32) -> anyhow::Result<Self> {
        let (mut urls, mut token) = (named(urls), given_token());
        if urls.is_empty() {
            let dev = only_dev(token.as_deref())?;
            (urls, token) = (dev.urls, token.or(Some(dev.token)));
        }
        let token = match token {
            Some(token) => token,
            None => dev_at(&urls)?.context("set ROOST_TOKEN to the fleet's token")?.token,
        };
        let mut hosts = Vec::new();
        for url in &urls {
            let found = Entrance::resolve(url, ca_cert);
            hosts.extend(found.with_context(|| format!("cannot use the URL {url}"))?);
        }
        Ok(Self {
            hosts,
            current: Cell::new(0),
            token,
            retry_timeout: Duration::from_secs(retry_s.into()),
        })
    }

    /// The host that last answered, and the token, for requests that stream.
    pub fn entrance(&self) -> anyhow::Result<(&Entrance, &str)> {
        Ok((self.host(self.current.get())?, &self.token))
    }

    /// Has the next request go to another host, unless some other request has left `host` already.
    pub fn leave(&self, host: &Entrance) {
        if self.host(self.current.get()).is_ok_and(|it| std::ptr::eq(it, host)) {
            self.current.update(|index| (index + 1) % self.hosts.len());
        }
    }

    /// Every address of the fleet.
    pub fn hosts(&self) -> &[Entrance] {
        &self.hosts
    }

    fn host(&self, index: usize) -> anyhow::Result<&Entrance> {
        self.hosts.get(index).context("the URL has no address")
    }

    /// How long to keep trying.
    pub fn retry_timeout(&self) -> Duration {
        self.retry_timeout
    }

    /// Makes one call, and gives the answer's JSON. Unless it is a GET, it is repeated only while
    /// it is known to have had no effect.
    pub async fn call(
        &self,
        method: Method,
        path: &str,
        body: Option<Value>,
    ) -> anyhow::Result<Value> {
        let in_doubt = if method == Method::GET { InDoubt::Repeat } else { InDoubt::Stop };
        self.call_with(in_doubt, method, path, body).await
    }

    /// Like [`Api::call`], for a call that can undo nothing, however often and late it is repeated.
    pub async fn call_repeatable(
        &self,
        method: Method,
        path: &str,
        body: Option<Value>,
    ) -> anyhow::Result<Value> {
        self.call_with(InDoubt::Repeat, method, path, body).await
    }

    /// The final answer to a GET that has these `headers` too.
    pub async fn get_with(
        &self,
        path: &str,
        headers: &[(HeaderName, String)],
    ) -> anyhow::Result<Response<Bytes>> {
        let request = |host: &Entrance, _| {
            let mut request = self.request(host, &Method::GET, path, &new_key(), None)?;
            for (name, value) in headers {
                request.headers_mut().insert(name, value.try_into()?);
            }
            Ok(request)
        };
        Ok(self.final_answer(InDoubt::Repeat, request).await?.0)
    }

    /// A machine, and whether a client has suspended it, if its host says.
    pub async fn machine(&self, name: &Name) -> anyhow::Result<(Value, Option<bool>)> {
        let (path, key) = (format!("/v1/machines/{name}"), new_key());
        let request = |host: &Entrance, _| self.request(host, &Method::GET, &path, &key, None);
        let (answer, _) = self.final_answer(InDoubt::Repeat, request).await?;
        let is_suspended = answer.headers().get("roost-suspended").map(|it| it == "true");
        Ok((json_of(&answer)?, is_suspended))
    }

    /// Posts a call that saves the machine `name` as it is now.
    ///
    /// If the machine goes back between two attempts, the second would save it without the writes
    /// that the first was for. So a repeat succeeds only in the epoch in which the call began, or
    /// in one that the machine has reached from there by moves alone.
    pub async fn save(
        &self,
        name: &Name,
        path: &str,
        body: Option<Value>,
    ) -> anyhow::Result<Value> {
        let machine = self.call(Method::GET, &format!("/v1/machines/{name}"), None).await?;
        // In any other state, each earlier write is either durable or lost already.
        let may_lose = matches!(machine["state"].as_str(), Some("running" | "unknown"));
        let began_in = machine["epoch"].as_u64().filter(|_| may_lose);
        let (key, pinned) = (new_key(), Cell::new(None));
        loop {
            let request = |host: &Entrance, was_sent: bool| {
                // Even a 503 counts, since that attempt may have waited for an owner that was lost.
                pinned.update(|it| it.or(began_in.filter(|_| was_sent)));
                let mut request = self.request(host, &Method::POST, path, &key, body.as_ref())?;
                if let Some(epoch) = pinned.get() {
                    request.headers_mut().insert("roost-if-epoch", epoch.into());
                }
                Ok(request)
            };
            let (answer, _) = self.final_answer(InDoubt::Repeat, request).await?;
            if answer.headers().contains_key("roost-went-back") {
                eprintln!(
                    "warning: {name} has lost its guest or its host, and may have gone back to saved \
                     state. What is saved may lack the writes before that."
                );
            }
            let Some(epoch) = pinned.get() else { return json_of(&answer) };
            let is_refused =
                answer.headers().get("roost-error").is_some_and(|it| it == "epoch_mismatch");
            // A checkpoint or a fork that an earlier attempt made is given whatever its epoch.
            let is_later = answer.status().is_success() && epoch_of(&answer) > Some(epoch);
            if !is_refused && !is_later {
                return json_of(&answer);
            }
            let made = match is_later {
                true => format!(
                    ", and what the call has made is of a later one: {}",
                    names_in(&json_of(&answer)?)
                ),
                false => String::new(),
            };
            let doubt = format!(
                "{name} may have gone back to saved state while it was being saved, and lost its \
                 latest writes: it is no longer in epoch {epoch}{made}"
            );
            let moved_to = self.moved_to(name, epoch).await.context(doubt.clone())?;
            ensure!(moved_to > Some(epoch), doubt);
            pinned.set(moved_to);
        }
    }

    /// The latest epoch that a machine has reached from `from` by moves alone, if its host says.
    async fn moved_to(&self, name: &Name, from: u64) -> anyhow::Result<Option<u64>> {
        let (path, key) = (format!("/v1/machines/{name}"), new_key());
        let request = |host: &Entrance, _| {
            let mut request = self.request(host, &Method::GET, &path, &key, None)?;
            request.headers_mut().insert("roost-moved-from", from.into());
            Ok(request)
        };
        let (answer, _) = self.final_answer(InDoubt::Repeat, request).await?;
        json_of(&answer)?;
        Ok(answer.headers().get("roost-moved-to").and_then(|it| it.to_str().ok()?.parse().ok()))
    }

    fn request(
        &self,
        host: &Entrance,
        method: &Method,
        path: &str,
        key: &str,
        body: Option<&Value>,
    ) -> http::Result<Request<Body>> {
        host.request(method, path)
            .header(AUTHORIZATION, format!("Bearer {}", self.token))
            .header("idempotency-key", key)
            .header(CONTENT_TYPE, "application/json")
            .body(full(body.map_or_else(String::new, Value::to_string)))
    }

    async fn call_with(
        &self,
        in_doubt: InDoubt,
        method: Method,
        path: &str,
        body: Option<Value>,
    ) -> anyhow::Result<Value> {
        let key = new_key();
        let request = |host: &Entrance, _| self.request(host, &method, path, &key, body.as_ref());
        let (answer, maybe_done_before) = self.final_answer(in_doubt, request).await?;
        let status = answer.status();
        let deleted_before =
            maybe_done_before && method == Method::DELETE && status == StatusCode::NOT_FOUND;
        if deleted_before || status.is_success() && answer.body().is_empty() {
            return Ok(json!({}));
        }
        json_of(&answer)
    }

    /// Every page of `GET /v1/{kind}`, as one.
    pub async fn list(&self, kind: &str) -> anyhow::Result<Value> {
        self.list_where(kind, &[]).await
    }

    /// The same, narrowed by the parameters in `filter`.
    pub async fn list_where(&self, kind: &str, filter: &[(&str, String)]) -> anyhow::Result<Value> {
        let query = serde_urlencoded::to_string([&[("limit", "1000".into())], filter].concat())?;
        let (mut all, mut path) = (Vec::new(), format!("/v1/{kind}?{query}"));
        loop {
            let mut page = self.call(Method::GET, &path, None).await?;
            let items = page.get_mut(kind).and_then(Value::as_array_mut);
            all.append(items.context("the answer has no list; is this a Roost host?")?);
            let Some(next) = page["next"].as_str() else { return Ok(json!({ kind: all })) };
            path = format!("/v1/{kind}?{query}&after={next}");
        }
    }

    /// The first answer that is not "try again", and whether an earlier attempt may have had
    /// effect. `request` is told whether an earlier attempt was sent.
    async fn final_answer(
        &self,
        in_doubt: InDoubt,
        request: impl Fn(&Entrance, bool) -> http::Result<Request<Body>>,
    ) -> anyhow::Result<(Response<Bytes>, bool)> {
        let started = Instant::now();
        let (mut reached, mut maybe_done, mut attempts) = (false, false, 0);
        // Other calls move `current` too, so this one keeps its own place, and tries every host.
        let (mut was_sent, mut index) = (false, self.current.get());
        loop {
            let (host, mut pause) = (self.host(index)?, MIN_RETRY_PAUSE);
            let outcome = exchange(host, request(host, was_sent)?).await;
            was_sent |= !outcome.as_ref().is_err_and(is_unsent);
            let problem = match outcome {
                Ok(answer) if !is_retryable(&answer) => return Ok((answer, maybe_done)),
                Ok(answer) => {
                    reached = true;
                    maybe_done |= answer.status() == StatusCode::BAD_GATEWAY;
                    let asked_s = answer
                        .headers()
                        .get(RETRY_AFTER)
                        .and_then(|it| it.to_str().ok()?.parse().ok());
                    pause = pause.max(Duration::from_secs(asked_s.unwrap_or(0)));
                    explain(&answer)
                }
                Err(error) if is_unsent(&error) => {
                    reached |= host.may_come_back(&error);
                    format!("cannot reach {}: {}", host.address, error.root_cause())
                }
                Err(error) => {
                    (reached, maybe_done) = (true, true);
                    format!("no answer from {}: {}", host.address, error.root_cause())
                }
            };
            ensure!(
                !maybe_done || in_doubt == InDoubt::Repeat,
                "{problem}; the call may have had effect, so look before you repeat it"
            );
            attempts += 1;
            if attempts >= self.hosts.len() && (!reached || started.elapsed() >= self.retry_timeout)
            {
                let doubt = if maybe_done { "; the call may have had effect" } else { "" };
                bail!("{problem}{doubt}");
            }
            tracing::debug!(problem, "trying again");
            index = (index + 1) % self.hosts.len();
            self.current.set(index);
            if attempts % self.hosts.len() == 0 {
                tokio::time::sleep(pause.min(self.retry_timeout)).await;
            }
        }
    }
}

/// The forks or the checkpoint that an `answer` tells of. A host chooses their names, which the user has
/// no other way to learn.
fn names_in(answer: &Value) -> String {
    let all = answer["machines"].as_array().map_or(std::slice::from_ref(answer), Vec::as_slice);
    let names = all.iter().filter_map(|it| it["name"].as_str().or(it["id"].as_str()));
    Vec::from_iter(names).join(", ")
}

/// A key for every attempt at one call, so that a lost response does not make a second machine.
fn new_key() -> String {
    hex::encode(rand::random::<[u8; 16]>())
}

/// The JSON of an answer that is a success.
pub fn json_of(answer: &Response<Bytes>) -> anyhow::Result<Value> {
    ensure!(answer.status().is_success(), explain(answer));
    serde_json::from_slice(answer.body()).context("the answer is not JSON; is this a Roost host?")
}

/// The epoch that an answer names.
pub fn epoch_of<B>(answer: &Response<B>) -> Option<u64> {
    answer.headers().get("roost-epoch")?.to_str().ok()?.parse().ok()
}

/// Sends a request once, and reads its whole answer. That has `host` among its extensions.
async fn exchange(host: &Entrance, request: Request<Body>) -> anyhow::Result<Response<Bytes>> {
    let answer = async {
        let (mut head, body) = host.send(request).await?.into_parts();
        head.extensions.insert(host.clone());
        Ok(Response::from_parts(head, body.collect().await?.to_bytes()))
    };
    tokio::time::timeout(CALL_TIMEOUT, answer).await?
}

/// Whether Roost itself refused with 502 or 503. A closed port has been waited for already, and is more
/// likely the wrong one. Damage lasts until an operator has repaired it.
pub fn is_retryable<B>(answer: &Response<B>) -> bool {
    let lasting = [Code::PortClosed, Code::Damaged].map(Code::as_str);
    answer.headers().get("roost-error").is_some_and(|code| lasting.iter().all(|it| code != it))
        && matches!(answer.status().as_u16(), 502 | 503)
}

/// What is wrong, by an answer that is no success.
pub fn explain(answer: &Response<Bytes>) -> String {
    let error = &serde_json::from_slice::<Value>(answer.body()).unwrap_or_default()["error"];
    match (error["message"].as_str(), error["code"].as_str()) {
        (Some(message), Some(code)) if answer.headers().contains_key("roost-error") => {
            format!("{message} ({code})")
        }
        _ => format!("the answer was {}; is this a Roost host?", answer.status()),
    }
}

/// The URLs that `--url` names. An empty variable names none.
pub fn named(urls: &[String]) -> Vec<String> {
    urls.iter().filter(|url| !url.is_empty()).cloned().collect()
}

/// The token in the environment.
pub fn given_token() -> Option<String> {
    std::env::var("ROOST_TOKEN").ok().filter(|token| !token.is_empty())
}

/// The `roost dev` that the user must mean. The token and then the working directory decide; a guess
/// could delete a machine in the wrong fleet.
pub fn only_dev(token: Option<&str>) -> anyhow::Result<DevFleet> {
    let mut running = DevFleet::running()?;
    let here = std::env::current_dir().ok();
    let own = here.as_deref().and_then(DevFleet::home_above);
    let same_token = |dev: &DevFleet| Some(dev.token.as_str()) == token;
    let same_place =
        |dev: &DevFleet| dev.dir.parent() == here.as_deref() || Some(&dev.dir) == own.as_ref();
    // A token that was exported is that of every fleet which was started with it.
    let is_given = |dev: &DevFleet| same_token(dev) && dev.has_own_token();
    if let Some(own) = own.as_deref().map(std::path::Path::display)
        && !running.is_empty()
        && !running.iter().any(|dev| same_place(dev) || is_given(dev))
    {
        bail!(
            "the fleet in {own} is not running: start `roost dev` there, or set ROOST_URL to another"
        );
    }
    for clue in [&same_token as &dyn Fn(&DevFleet) -> bool, &same_place] {
        if running.iter().any(clue) {
            running.retain(clue);
        }
    }
    if running.len() > 1 {
        let urls: Vec<_> = running.iter().flat_map(|dev| dev.urls.first().cloned()).collect();
        bail!("several fleets are running; set ROOST_URL to one of {}", urls.join(", "));
    }
    running.pop().context("no fleet found: start `roost dev`, or set ROOST_URL and ROOST_TOKEN")
}

/// The running `roost dev` that serves all of `urls`. Its secrets are used for no other URL.
pub fn dev_at(urls: &[String]) -> anyhow::Result<Option<DevFleet>> {
    let plain = |url: &String| url.trim_end_matches('/').replace("//localhost:", "//127.0.0.1:");
    let serves_all = |dev: &DevFleet| urls.iter().all(|url| dev.urls.contains(&plain(url)));
    Ok(DevFleet::running()?.into_iter().find(serves_all))
}

#[cfg(test)]
mod tests {
    use socket2::{Domain, Socket, Type};
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    use tokio::net::TcpListener;

    use super::*;

    #[tokio::test]
    async fn calls_that_find_a_host_gone_at_once_all_go_on_to_the_next() {
        let living = TcpListener::bind("127.0.0.1:0").await.unwrap();
        // A socket that does not listen refuses connections, and keeps its port.
        let gone = Socket::new(Domain::IPV4, Type::STREAM, None).unwrap();
        gone.bind(&std::net::SocketAddr::from(([127, 0, 0, 1], 0)).into()).unwrap();
        let hosts = [gone.local_addr().unwrap().as_socket().unwrap(), living.local_addr().unwrap()]
            .map(|address| {
                Entrance::resolve(&format!("http://{address}"), None).unwrap().remove(0)
            });
        tokio::spawn(async move {
            while let Ok((mut stream, _)) = living.accept().await {
                assert!(stream.read(&mut [0; 1024]).await.unwrap() > 0);
                let answer = b"HTTP/1.1 204 No Content\r\nconnection: close\r\n\r\n";
                stream.write_all(answer).await.unwrap();
            }
        });
        let (current, token, retry_timeout) = Default::default();
        let api = Api { hosts: hosts.into(), current, token, retry_timeout };
        let call = || api.call(Method::GET, "/", None);
        tokio::try_join!(call(), call()).unwrap();
        assert_eq!(api.current.get(), 1);
    }

    #[tokio::test]
    async fn a_connection_that_is_dropped_in_its_handshake_is_tried_again() {
        let balancer = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let authority = tempfile::NamedTempFile::new().unwrap();
        let made = rcgen::generate_simple_self_signed(["roost".into()]).unwrap();
        std::fs::write(&authority, made.cert.pem()).unwrap();
        let url = format!("https://{}", balancer.local_addr().unwrap());
        // With some of the greeting unread, a close is a reset.
        for read_bytes in [1, 4096] {
            let hosts = Entrance::resolve(&url, Some(authority.path())).unwrap();
            let (current, token) = Default::default();
            let api = Api { hosts, current, token, retry_timeout: Duration::MAX };
            let drop_two = async {
                for _ in 0..2 {
                    let (mut stream, _) = balancer.accept().await.unwrap();
                    drop(stream.read(&mut vec![0; read_bytes]).await);
                }
            };
            tokio::select! {
                outcome = api.call(Method::POST, "/", None) => panic!("it gave up: {outcome:?}"),
                () = drop_two => {}
            }
        }
    }

    #[test]
    fn a_doubtful_save_names_the_forks_or_the_checkpoint_that_it_has_made() {
        assert_eq!(names_in(&json!({"machines": [{"name": "a"}, {"name": "b"}]})), "a, b");
        assert_eq!(names_in(&json!({"name": "a"})), "a");
        assert_eq!(names_in(&json!({"id": "1f"})), "1f");
    }
}
