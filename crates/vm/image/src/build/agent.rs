//! Runs commands in a build's machine, through its agent. Nothing that comes back is trusted.

use std::sync::Arc;

use anyhow::{Context, bail, ensure};
use bytes::Bytes;
use http::Request;
use http::header::{AUTHORIZATION, CONTENT_TYPE, HOST};
use http_body_util::Full;
use hyper_util::rt::TokioIo;
use roost_agent::protocol::process::{Event, EventMessage, Output};
use roost_agent::protocol::{Envelopes, STREAM_TYPE, envelope};
use roost_driver::panics::contain_call_async;
use roost_driver::{Guest, GuestError, Stream};
use roost_types::tuning::SHORT_PAUSE;
use roost_types::{Pairs, Settings};
use serde_json::json;
use tokio::sync::Notify;
use tokio_util::task::AbortOnDropHandle;

use crate::records::log::{Log, plain};
use crate::tuning::{MAX_LINE_BYTES, MAX_SETTINGS_BYTES};

pub const STEPS: &str = include_str!("steps.sh");
/// `root:` in Base64.
const AS_ROOT: &str = "Basic cm9vdDo=";

/// A guest, and the log that gets what its commands print.
#[derive(Clone)]
pub struct Agent {
    pub guest: Arc<dyn Guest>,
    pub log: Arc<Log>,
}

impl Agent {
    /// Connects to a port, once something listens there.
    pub async fn connect(&self, port: u16) -> Result<Stream, GuestError> {
        loop {
            match self.guest.connect(Some(port)).await {
                Err(GuestError::NoSuchPort(_)) => tokio::time::sleep(SHORT_PAUSE).await,
                connected => return connected,
            }
        }
    }

    /// Runs a command with the guest's defaults, and with `more` variables.
    pub async fn run(&self, words: &[String], more: &Pairs) -> anyhow::Result<()> {
        self.run_and_tell(words, more, &Notify::new()).await
    }

    /// The same, and tells `begun` once the command has its process.
    pub async fn run_and_tell(
        &self,
        words: &[String],
        more: &Pairs,
        begun: &Notify,
    ) -> anyhow::Result<()> {
        self.call(words, more, false, Some(begun), &mut |line| self.log.output(line)).await
    }

    /// Runs a command whose output nobody wants.
    pub async fn run_quietly(&self, words: &[String], more: &Pairs) -> anyhow::Result<()> {
        self.call(words, more, false, None, &mut |_| {}).await
    }

    /// Runs one of the functions in `steps.sh`, and returns the last line that it printed. Its
    /// warnings go to the log.
    #[roost_types::boxed]
    pub async fn own(&self, function: &str, arguments: &[&str]) -> anyhow::Result<Vec<u8>> {
        // With `-p`, bash takes no start-up file and no options from the image's variables.
        let start = ["/.roost/bin/bash", "-p", "-c", STEPS, "roost", function];
        let words = Vec::from_iter(start.iter().chain(arguments).map(|&word| word.to_owned()));
        let variables = [
            ("LC_ALL".into(), "C".into()),
            ("NAME_SERVER".into(), roost_init::protocol::HOST.to_string()),
        ];
        let mut last = Vec::new();
        let mut on_line = |line: &[u8]| match line.starts_with(b"warning: ") {
            true => self.log.output(line),
            false => last = line.into(),
        };
        match self.call(&words, &variables.into(), true, None, &mut on_line).await {
            Err(_) if !last.is_empty() => {
                bail!(plain(&String::from_utf8_lossy(&last), MAX_LINE_BYTES))
            }
            ran => ran.map(|()| last),
        }
    }

    #[roost_types::boxed]
    async fn call(
        &self,
        words: &[String],
        variables: &Pairs,
        as_root: bool,
        begun: Option<&Notify>,
        on_line: &mut (dyn FnMut(&[u8]) + Send),
    ) -> anyhow::Result<()> {
        let stream = TokioIo::new(self.connect(Settings::AGENT_PORT).await?);
        let (mut sender, connection) = hyper::client::conn::http1::handshake(stream).await?;
        let _connection = AbortOnDropHandle::new(tokio::spawn(contain_call_async(connection)));
        let mut process = json!({"cmd": words[0], "args": words[1..], "envs": variables});
        let mut request = Request::post("/process.Process/Start").header(HOST, "localhost");
        if as_root {
            request = request.header(AUTHORIZATION, AS_ROOT);
            // A step may have removed the image's own directory.
            process["cwd"] = "/".into();
        }
        let body = Full::<Bytes>::new(envelope(&json!({"process": process, "stdin": false})));
        let answer = sender.send_request(request.header(CONTENT_TYPE, STREAM_TYPE).body(body)?);
        let mut events = Envelopes::new(answer.await.context("its machine has ended")?.into_body());
        let mut unended = [Vec::new(), Vec::new()];
        loop {
            let message =
                events.next::<EventMessage>().await.map_err(|it| anyhow::anyhow!(it.message))?;
            let (unended, bytes) = match message.context("its machine has ended")?.event {
                Event::Data(Output::Stderr(bytes)) => (&mut unended[0], bytes.0),
                Event::Data(Output::Stdout(bytes) | Output::Pty(bytes)) => {
                    (&mut unended[1], bytes.0)
                }
                Event::End(end) => {
                    unended.iter().filter(|line| !line.is_empty()).for_each(|line| on_line(line));
                    ensure!(end.exited, "{}", end.status);
                    ensure!(end.exit_code == 0, "it exited with {}", end.exit_code);
                    return Ok(());
                }
                Event::Start { .. } => {
                    begun.into_iter().for_each(Notify::notify_one);
                    continue;
                }
                _ => continue,
            };
            for piece in bytes.split_inclusive(|&byte| byte == b'\n') {
                unended.extend_from_slice(piece);
                if piece.ends_with(b"\n") || unended.len() > MAX_SETTINGS_BYTES {
                    on_line(&std::mem::take(unended));
                }
            }
        }
    }
}
