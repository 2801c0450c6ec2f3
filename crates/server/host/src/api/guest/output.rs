//! A command's output as server-sent events.

use axum::response::Response;
use axum::response::sse::{Event, KeepAlive, Sse};
use base64::Engine;
use futures::{StreamExt, stream};
use roost_agent::protocol::BASE64;
use roost_agent_client::{Acknowledger, Command, Follower, Told};
use roost_types::tuning::PROMISED_WAIT;
use roost_types::{Code, Error};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use super::GuestCall;
use super::backlog::Backlog;
use crate::api::extract::Reply;

/// The most that an answer in JSON has of each of a command's two outputs.
pub const MAX_OUTPUT_BYTES: usize = 1 << 20;

/// How bytes are written in JSON. `text`, the default, has U+FFFD for what is not UTF-8.
#[derive(Clone, Copy, Default, PartialEq, Deserialize, Serialize, ToSchema)]
#[serde(rename_all = "lowercase")]
pub enum Encoding {
    #[default]
    Text,
    Base64,
}

impl Encoding {
    pub fn encode(self, bytes: &[u8]) -> String {
        match self {
            Self::Text => String::from_utf8_lossy(bytes).into_owned(),
            Self::Base64 => BASE64.encode(bytes),
        }
    }

    /// Takes from the end of `bytes` what cannot be encoded until more has come.
    pub fn split_off_unfinished(self, bytes: &mut Vec<u8>) -> Vec<u8> {
        let last = bytes.utf8_chunks().last().filter(|_| self == Self::Text);
        let is_unfinished =
            |it: &&[u8]| str::from_utf8(it).is_err_and(|it| it.error_len().is_none());
        let unfinished = last.map(|it| it.invalid()).filter(is_unfinished).map_or(0, <[u8]>::len);
        bytes.split_off(bytes.len() - unfinished)
    }
}

/// Who acknowledges the output of an event stream.
#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Reader {
    /// For an event stream, a random number by which the client acknowledges output, whenever an event asks it
    /// to. The machine keeps the rest for 30 s after a break. Without it, output that was on its way at a break
    /// is kept only if it is among the last 1 MiB.
    #[param(format = "uint64", maximum = 18446744073709551615u64)]
    reader: Option<u64>,
}

impl Reader {
    pub fn of(&self, command: Command) -> Command {
        Command { reader: self.reader.unwrap_or(command.reader), ..command }
    }
}

/// One event of a command's stream. Its `type` is the event's name too. An `offset` counts the bytes of both
/// outputs so far, and is where to ask for the rest.
#[derive(Serialize, ToSchema)]
#[serde(tag = "type", rename_all = "lowercase")]
pub enum CommandEvent {
    /// The first. If `offset` is more than was asked for, the output between is no longer kept.
    #[schema(title = "StartEvent")]
    Start { pid: u32, offset: u64 },
    #[schema(title = "StdoutEvent")]
    Stdout { data: String, offset: u64 },
    #[schema(title = "StderrEvent")]
    Stderr { data: String, offset: u64 },
    /// Only with `reader`: the command will soon wait, unless the client acknowledges `offset`.
    #[schema(title = "AcknowledgeEvent")]
    Acknowledge { offset: u64 },
    /// The last, if the command has ended.
    #[schema(title = "ExitEvent")]
    Exit {
        exit_code: i32,
        timed_out: bool,
        offset: u64,
        #[serde(skip_serializing_if = "Option::is_none")]
        warning: Option<&'static str>,
    },
    /// The last, if the host can follow the command no further. It may still be running.
    #[schema(title = "ErrorEvent")]
    Error { code: &'static str, message: String },
}

impl CommandEvent {
    fn name(&self) -> &'static str {
        match self {
            Self::Start { .. } => "start",
            Self::Stdout { .. } => "stdout",
            Self::Stderr { .. } => "stderr",
            Self::Acknowledge { .. } => "acknowledge",
            Self::Exit { .. } => "exit",
            Self::Error { .. } => "error",
        }
    }
}

/// The error of a call whose command has begun. No other code would admit that it has had effect.
pub fn midway(error: &anyhow::Error) -> Error {
    Code::Interrupted.because(format!("{error:#}"))
}

impl GuestCall {
    /// Waits for the `beginning` of a command's output. After that, requests are worth repeating.
    pub async fn follow(
        &self,
        beginning: impl Future<Output = anyhow::Result<Follower>>,
        reader: &Reader,
    ) -> Reply<Follower> {
        let mut follower = self.attend(beginning).await?;
        follower.acknowledger = match (self.wants_events, reader.reader) {
            (false, _) => Acknowledger::Follower,
            (true, None) => Acknowledger::Caller,
            (true, Some(_)) => Acknowledger::Client,
        };
        follower.command.agent.client.retry_timeout = PROMISED_WAIT;
        Ok(follower)
    }

    pub fn stream(&self, follower: Follower, encoding: Encoding) -> Response {
        let first = CommandEvent::Start { pid: follower.beginning.pid, offset: follower.offset };
        let visit = self.visit.clone();
        let backlog = Backlog::new(follower, move |bytes| visit.room_for(bytes).ok());
        let events = Events { backlog, encoding, unfinished: Default::default() };
        let rest = stream::unfold(Some(events), async |events| Some(events?.next().await));
        let all = stream::iter([first]).chain(rest.flat_map(stream::iter));
        let all = all.map(|event| Event::default().event(event.name()).json_data(event));
        // A client can then tell a silent command from a host that has stopped.
        let sse = Sse::new(all).keep_alive(KeepAlive::new().interval(PROMISED_WAIT / 2));
        self.answer(([("x-accel-buffering", "no")], sse))
    }
}

struct Events {
    backlog: Backlog,
    encoding: Encoding,
    /// The beginning of a character, for each of the two outputs.
    unfinished: [Vec<u8>; 2],
}

impl Events {
    /// The next few, and itself unless they are the last.
    async fn next(mut self) -> (Vec<CommandEvent>, Option<Self>) {
        let told = self.backlog.next().await;
        let offset = self.backlog.offset;
        let last = match told {
            Ok(Told::Output(bytes, is_stderr)) => {
                let unfinished = &mut self.unfinished[usize::from(is_stderr)];
                let mut bytes = [std::mem::take(unfinished), bytes].concat();
                *unfinished = self.encoding.split_off_unfinished(&mut bytes);
                let offset = offset - unfinished.len() as u64;
                return (Vec::from_iter(self.piece(&bytes, is_stderr, offset)), Some(self));
            }
            Ok(Told::AcknowledgementDue) => {
                let held = self.unfinished.iter().map(Vec::len).max().unwrap_or(0) as u64;
                return (vec![CommandEvent::Acknowledge { offset: offset - held }], Some(self));
            }
            Ok(Told::End(end)) => {
                let (exit_code, timed_out, warning) = (end.exit_code, end.timed_out, end.warning);
                CommandEvent::Exit { exit_code, timed_out, offset, warning }
            }
            Err(error) => {
                let Error { code, message } = midway(&error);
                return (vec![CommandEvent::Error { code: code.as_str(), message }], None);
            }
        };
        let rests = self.unfinished.iter().zip([false, true]);
        let rests = rests.filter_map(|(bytes, is_stderr)| self.piece(bytes, is_stderr, offset));
        (rests.chain([last]).collect(), None)
    }

    fn piece(&self, bytes: &[u8], is_stderr: bool, offset: u64) -> Option<CommandEvent> {
        let data = (!bytes.is_empty()).then(|| self.encoding.encode(bytes))?;
        Some(match is_stderr {
            false => CommandEvent::Stdout { data, offset },
            true => CommandEvent::Stderr { data, offset },
        })
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn text_is_the_same_however_its_bytes_are_cut(text: String, junk: Vec<u8>, piece in 1..9usize) {
            let all = [text.as_bytes(), &junk, text.as_bytes()].concat();
            let (mut told, mut unfinished) = (String::new(), Vec::new());
            for piece in all.chunks(piece) {
                let mut bytes = [&unfinished, piece].concat();
                unfinished = Encoding::Text.split_off_unfinished(&mut bytes);
                told += &Encoding::Text.encode(&bytes);
            }
            prop_assert_eq!(told + &Encoding::Text.encode(&unfinished), String::from_utf8_lossy(&all));
        }
    }
}
