//! The client's side of a build that a host runs: sending it files, and following its log.

use std::io::{self, BufWriter, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::Context as _;
use bytes::Bytes;
use futures::{StreamExt, stream};
use http::Method;
use http::header::AUTHORIZATION;
use http_body_util::{BodyExt, StreamBody};
use hyper::body::Frame;
use roost_image::dockerfile::{self, context::Context};
use roost_types::Pairs;
use serde_json::{Value, json};
use tokio::sync::mpsc;

use super::api::{Api, json_of};
use super::yes_or_no;
use crate::tuning::{BUILD_POLL_INTERVAL, UPLOAD_PIECE_BYTES};

/// The flags for a Dockerfile.
#[derive(clap::Args)]
pub struct Dockerfile {
    /// The Dockerfile, or - for standard input [default: the one in CONTEXT, if that is given]
    #[arg(short, long, env = "ROOST_FILE", value_name = "FILE")]
    file: Option<PathBuf>,
    /// The directory that its COPY reads [default: the current one]
    context: Option<PathBuf>,
    /// A value for one of its ARGs; a bare NAME takes that of the environment
    #[arg(long, env = "ROOST_BUILD_ARG", value_name = "NAME=VALUE")]
    build_arg: Vec<String>,
    /// The stage to build [default: its last]
    #[arg(long, env = "ROOST_TARGET", value_name = "STAGE")]
    target: Option<String>,
    /// Run every step, even if the cache has it
    #[arg(long, env = "ROOST_NO_CACHE", value_parser = yes_or_no())]
    no_cache: bool,
}

impl Dockerfile {
    pub fn is_given(&self) -> bool {
        self.file.is_some()
            || self.context.is_some()
            || self.target.is_some()
            || !self.build_arg.is_empty()
    }

    /// Sends the files that it copies, and returns its fields for the call that builds it.
    pub async fn send(self, api: &Api) -> anyhow::Result<Value> {
        let root = self.context.unwrap_or_else(|| ".".into());
        let file = self.file.unwrap_or_else(|| root.join("Dockerfile"));
        let unusable = || format!("cannot use {}", file.display());
        let text = match file == Path::new("-") {
            true => dockerfile::read_text(io::stdin()),
            false => dockerfile::read_text(std::fs::File::open(&file).with_context(unusable)?),
        };
        let (text, target) = (text.with_context(unusable)?, self.target);
        let pair = |given: String| match given.split_once('=') {
            Some((name, value)) => Some((name.into(), value.into())),
            None => std::env::var(&given).ok().map(|value| (given, value)),
        };
        let arguments = Pairs::from_iter(self.build_arg.into_iter().filter_map(pair));
        let mut recipe =
            dockerfile::parse(&text, &arguments, target.as_deref()).with_context(unusable)?;
        let (context, mut files) = (Arc::new(Context::open(&root, &file)?), Vec::new());
        for (patterns, _) in recipe.contexts() {
            eprintln!("Sending {}", patterns.join(" "));
            let (context, patterns) = (context.clone(), patterns.to_vec());
            files.push(upload(api, move |to| context.pack(&patterns, to)).await?);
        }
        let no_cache = self.no_cache;
        Ok(json!({
            "dockerfile": text,
            "build_args": arguments,
            "target": target,
            "files": files,
            "no_cache": no_cache,
        }))
    }
}

/// Hands what is written to a request's body. None says that the body is whole.
struct Pieces(mpsc::Sender<Option<Bytes>>);

impl Write for Pieces {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let sent = self.0.blocking_send(Some(Bytes::copy_from_slice(bytes)));
        sent.map(|()| bytes.len()).map_err(|_| io::ErrorKind::BrokenPipe.into())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// Sends what `write` writes, and returns the upload's id.
pub async fn upload(
    api: &Api,
    write: impl FnOnce(&mut dyn Write) -> anyhow::Result<()> + Send + 'static,
) -> anyhow::Result<Value> {
    // A stream cannot be repeated, so a call that can be finds a host that answers.
    api.call(Method::GET, "/v1/tokens?limit=1", None).await?;
    let (sender, mut pieces) = mpsc::channel(4);
    let writing = tokio::task::spawn_blocking(move || {
        let mut to = BufWriter::with_capacity(UPLOAD_PIECE_BYTES, Pieces(sender.clone()));
        match write(&mut to).and_then(|()| Ok(to.flush()?)) {
            Ok(()) => drop(sender.blocking_send(None)),
            Err(error) if !sender.is_closed() => return Err(error),
            // The request has ended, and its outcome says why.
            Err(_) => {}
        }
        Ok(())
    });
    let cut_short = stream::iter([Err(io::ErrorKind::UnexpectedEof.into())]);
    let pieces = stream::poll_fn(move |context| pieces.poll_recv(context)).map(Ok).chain(cut_short);
    let pieces = pieces
        .scan((), |(), piece: io::Result<Option<Bytes>>| std::future::ready(piece.transpose()));
    let body = StreamBody::new(pieces.map(|piece| piece.map(Frame::data))).boxed_unsync();
    let (host, token) = api.entrance()?;
    let request =
        host.request(&Method::POST, "/v1/uploads").header(AUTHORIZATION, format!("Bearer {token}"));
    let (head, body) = match host.send(request.body(body)?).await {
        Ok(answer) => answer.into_parts(),
        Err(error) => return writing.await?.and(Err(error.context("cannot send the files"))),
    };
    Ok(json_of(&http::Response::from_parts(head, body.collect().await?.to_bytes()))?["id"].take())
}

/// Gives `show` each line of the log of an image's build, until that has ended. Returns why the build has
/// failed, if it has. An error says nothing of the build.
pub async fn follow(
    api: &Api,
    image: &Value,
    show: impl Fn(&str) -> anyhow::Result<()>,
) -> anyhow::Result<Option<String>> {
    let (id, mut offset) = (image["build"].as_str().context("no host made that image")?, 0);
    loop {
        let build =
            api.call(Method::GET, &format!("/v1/builds/{id}?offset={offset}"), None).await?;
        let lines = build["log"].as_array().map_or(&[][..], Vec::as_slice);
        lines.iter().filter_map(Value::as_str).try_for_each(&show)?;
        offset += lines.len();
        match build["state"].as_str() {
            _ if !lines.is_empty() => {}
            Some("building") => tokio::time::sleep(BUILD_POLL_INTERVAL).await,
            Some("ready") => return Ok(None),
            _ => return Ok(Some(build["error"].as_str().unwrap_or("it failed").into())),
        }
    }
}
