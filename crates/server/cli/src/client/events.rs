//! `roost events`.

use std::collections::BTreeSet;
use std::io::{self, Write};
use std::time::{Duration, Instant, UNIX_EPOCH};

use anyhow::{Context, ensure};
use futures::TryStreamExt;
use http::Method;
use http::header::{ACCEPT, AUTHORIZATION};
use http_body_util::BodyExt;
use roost_types::Name;
use serde_json::Value;
use tokio::io::AsyncBufReadExt;
use tokio::time::{sleep, timeout};
use tokio_util::io::StreamReader;

use super::api::Api;
use super::table::{Output, cell};
use super::yes_or_no;
use crate::tuning::{EVENTS_RECONNECT_PAUSE, EVENTS_SILENCE_TIMEOUT};

/// The arguments of `roost events`.
#[derive(clap::Args, serde::Serialize)]
pub struct Events {
    /// Only this machine's
    machine: Option<Name>,
    /// Only this project's [default: the token's own, or for the operator all]
    #[arg(long, value_name = "NAME")]
    project: Option<Name>,
    /// Print each new event as it happens, until interrupted. With --json, each is one line
    #[arg(long, short, env = "ROOST_FOLLOW", value_parser = yes_or_no())]
    #[serde(skip)]
    follow: bool,
    /// Begin at this time, in milliseconds since 1970
    #[arg(long, env = "ROOST_SINCE_UNIX_MS", value_name = "N")]
    since_unix_ms: Option<u64>,
    /// How many of the latest to list, up to 1000
    #[arg(long, env = "ROOST_LIMIT", value_name = "N", default_value_t = 100)]
    limit: u32,
}

pub async fn run(api: &Api, output: Output, asked: Events) -> anyhow::Result<()> {
    let path =
        |asked: &Events| serde_urlencoded::to_string(asked).map(|it| format!("/v1/events?{it}"));
    if asked.follow {
        let path = path(&Events { limit: 1, ..asked })?;
        return Follower {
            output,
            path,
            resume_unix_ms: None,
            printed: BTreeSet::new(),
            heard_at: Instant::now(),
        }
        .run(api)
        .await;
    }
    let answer = api.call(Method::GET, &path(&asked)?, None).await?;
    let items = |key: &str| answer[key].as_array().into_iter().flatten();
    for host in items("unreachable") {
        eprintln!("warning: host {} did not answer, so its events are missing", cell(host));
    }
    let heading = line(["TIME", "TYPE", "MACHINE", "EPOCH", "HOST"].map(String::from));
    output.say(&answer, items("events").fold(heading, |text, event| text + "\n" + &describe(event)))
}

fn line([time, kind, machine, epoch, host]: [String; 5]) -> String {
    format!("{time:24}  {kind:20}  {machine:24}  {epoch:5}  {host}")
}

fn describe(event: &Value) -> String {
    let time = UNIX_EPOCH + Duration::from_millis(event["unix_ms"].as_u64().unwrap_or(0));
    let [kind, machine, epoch, host] =
        ["type", "machine", "epoch", "host"].map(|it| cell(&event[it]));
    line([humantime::format_rfc3339_millis(time).to_string(), kind, machine, epoch, host])
}

/// Prints each event once, though its stream is resumed on one host after another.
struct Follower {
    output: Output,
    path: String,
    resume_unix_ms: Option<u64>,
    /// The times and ids of the events that a resumed stream would bring again.
    printed: BTreeSet<(u64, String)>,
    heard_at: Instant,
}

impl Follower {
    async fn run(mut self, api: &Api) -> anyhow::Result<()> {
        loop {
            // A list finds a host that answers, and says what is wrong with the call if anything is.
            api.call(Method::GET, &self.path, None).await?;
            match self.read_stream(api).await {
                Ok(unprinted) if unprinted.kind() == io::ErrorKind::BrokenPipe => return Ok(()),
                Ok(unprinted) => return Err(unprinted.into()),
                Err(error)
                    if self.heard_at.elapsed() > EVENTS_SILENCE_TIMEOUT + api.retry_timeout() =>
                {
                    return Err(error);
                }
                Err(error) => tracing::debug!("following again: {error:#}"),
            }
            sleep(EVENTS_RECONNECT_PAUSE).await;
        }
    }

    /// Fails when the stream ends. If printing fails first, this gives the reason for that.
    async fn read_stream(&mut self, api: &Api) -> anyhow::Result<io::Error> {
        let (host, token) = api.entrance()?;
        let mut request =
            host.request(&Method::GET, &self.path).header(ACCEPT, "text/event-stream");
        if let Some(unix_ms) = self.resume_unix_ms {
            request = request.header("last-event-id", unix_ms);
        }
        let request =
            request.header(AUTHORIZATION, format!("Bearer {token}")).body(Default::default())?;
        let answer = timeout(EVENTS_SILENCE_TIMEOUT, host.send(request)).await??;
        ensure!(answer.status().is_success(), "the stream was refused with {}", answer.status());
        let mut lines =
            StreamReader::new(answer.into_body().into_data_stream().map_err(io::Error::other))
                .lines();
        loop {
            let line = timeout(EVENTS_SILENCE_TIMEOUT, lines.next_line())
                .await??
                .context("the stream has ended")?;
            if let Some(id) = line.strip_prefix("id: ") {
                let unix_ms = *self.resume_unix_ms.insert(id.parse()?);
                self.printed = self.printed.split_off(&(unix_ms, String::new()));
            } else if let Some(data) = line.strip_prefix("data: ") {
                let event: Value = serde_json::from_str(data)?;
                let key = event["unix_ms"].as_u64().zip(event["id"].as_str().map(String::from));
                let text = if self.output.json { data } else { &describe(&event) };
                if key.is_none_or(|key| self.printed.insert(key))
                    && let Err(error) = writeln!(io::stdout(), "{text}")
                {
                    return Ok(error);
                }
            }
            self.heard_at = Instant::now();
        }
    }
}
