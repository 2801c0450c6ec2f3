//! Running a command.

use axum::Json;
use axum::response::Response;
use base64::Engine;
use http::StatusCode;
use roost_agent::protocol::process::{KEEP_AWAKE, Once, Program, Start};
use roost_agent::protocol::{BASE64, Blob};
use roost_agent_client::{Command, Excerpt, Follower};
use roost_types::{Code, Pairs, Profile};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use super::output::{CommandEvent, Encoding, MAX_OUTPUT_BYTES, Reader, midway};
use super::{GuestCall, InQuery};
use crate::api::CallRoom;
use crate::api::extract::{IdempotencyKey, IfEpoch, Input, MAX_BODY_BYTES, Named, Reply, bad};
use crate::api::machines::Variables;
use crate::error::ErrorBody;

/// The longest body of this call.
pub const MAX_EXEC_BYTES: usize = 2 << 20;
const DEFAULT_TIMEOUT_S: u32 = 60;

/// What to run. The whole may have 2 MiB.
#[derive(Deserialize, Serialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct NewCommand {
    /// A program and its arguments. No shell reads them.
    #[schema(min_items = 1)]
    argv: Option<Vec<String>>,
    /// In place of `argv`, a script of under 128 KiB for bash, in a login shell.
    script: Option<String>,
    /// Where it starts. By default, the image's `WORKDIR` or the user's home.
    cwd: Option<String>,
    /// Added to the machine's `env`.
    #[schema(value_type = Option<Variables>)]
    env: Option<Pairs>,
    /// Who it runs as. By default, the image's `USER`, or `user`, or else `root`.
    #[schema(min_length = 1, pattern = "^[^:]*$")]
    user: Option<String>,
    /// All of its input.
    stdin: Option<String>,
    /// If it still runs after so many seconds, it is killed with all that it has started; 0 for never. By
    /// default 60, but with `detach` never.
    #[schema(maximum = 4294967295u32)]
    timeout_s: Option<u32>,
    /// Answer at once, and leave it running. It sleeps and wakes with its machine.
    detach: Option<bool>,
    /// Keep the machine awake until it exits, even with nobody reading its output.
    keep_awake: Option<bool>,
    /// That of `stdin` and of the output.
    encoding: Option<Encoding>,
}

/// How a command has ended, and what it wrote.
#[derive(Serialize, ToSchema)]
pub struct CommandResult {
    pid: u32,
    /// If a signal ended it, 128 more than that signal's number.
    exit_code: i32,
    stdout: String,
    stderr: String,
    /// Whether some output is missing. Of each of the two, the first 256 KiB and the last 768 KiB are kept,
    /// or less if the host is short of room. An event stream has it all.
    truncated: bool,
    /// Whether it was killed at its `timeout_s`.
    timed_out: bool,
    /// Only if it has left a process running that still holds its output.
    #[serde(skip_serializing_if = "Option::is_none")]
    warning: Option<&'static str>,
}

/// A command that has been left running.
#[derive(Serialize, ToSchema)]
pub struct Detached {
    pid: u32,
}

/// How the document describes this call's key.
#[derive(IntoParams)]
#[into_params(names("Idempotency-Key"), parameter_in = Header)]
#[expect(dead_code, reason = "`IdempotencyKey` reads it")]
struct CommandKey(
    /// A repeat with the same key, on any host, does not run the command again, and gives its output from the
    /// start. The machine remembers its last 25,000 keys, until it reboots or goes back to saved state.
    #[param(nullable = false, min_length = 1, max_length = 255)]
    Option<String>,
);

impl NewCommand {
    fn into_start(self, once: Option<Once>) -> Reply<Start> {
        let program = match (self.argv.as_deref(), self.script) {
            (Some([cmd, args @ ..]), None) => {
                Program { cmd: cmd.clone(), args: args.into(), ..Program::default() }
            }
            (None, Some(script)) => Program::of_script(script),
            (Some([]), None) => return Err(bad("argv must name a program")),
            _ => return Err(Code::Unprocessable.because("give either `argv` or `script`").into()),
        };
        let mut envs = self.env.unwrap_or_default();
        Profile::validate_variables(envs.iter().map(|(name, value)| (&**name, &**value)))?;
        envs.extend(self.keep_awake.map(|it| (KEEP_AWAKE.into(), u8::from(it).to_string())));
        let input = self.stdin.map(|text| match self.encoding {
            Some(Encoding::Base64) => BASE64.decode(text.replace(['\r', '\n'], "")),
            _ => Ok(text.into_bytes()),
        });
        let not_base64 = |_| Code::Unprocessable.because("stdin is not Base64");
        let usual = if self.detach == Some(true) { 0 } else { DEFAULT_TIMEOUT_S };
        let timeout_s = Some(self.timeout_s.unwrap_or(usual)).filter(|it| *it > 0);
        Ok(Start {
            process: Program { envs, cwd: self.cwd, ..program },
            timeout_ms: timeout_s.map(|it| u64::from(it) * 1000),
            input: input.transpose().map_err(not_base64)?.map(Blob),
            once,
            ..Start::default()
        })
    }
}

fn hash_of(value: &impl Serialize) -> u64 {
    let hash = blake3::hash(&serde_json::to_vec(value).expect("it is plain data"));
    u64::from_le_bytes(*hash.as_bytes().first_chunk().expect("a hash is longer"))
}

/// Run a command in a Linux machine
///
/// The command goes on if its client leaves, until its timeout, and the call follows a machine that moves. A
/// plain answer is silent until the command ends, so behind a load balancer use an event stream for a long one.
#[utoipa::path(post, path = "/v1/machines/{name}/exec", operation_id = "exec", tag = "commands",
    params(Named, IfEpoch, CommandKey, Reader), request_body = NewCommand,
    responses(
        (status = 200, description = "It has ended. With `Accept: text/event-stream` it has begun, and each event's data is a `CommandEvent`",
            content((CommandResult = "application/json"), (CommandEvent = "text/event-stream"))),
        (status = 201, description = "With `detach`: it has begun", body = Detached),
        (status = 422, description = "Nothing was run. The machine is a probe, or has no such program, directory or user. Or the key is another command's, or that of one whose result is no longer kept", body = ErrorBody)))]
pub async fn run(
    call: GuestCall,
    IdempotencyKey(key): IdempotencyKey,
    InQuery(reader): InQuery<Reader>,
    Input(new): Input<NewCommand, MAX_EXEC_BYTES>,
) -> Reply<Response> {
    // A fork has its parent's keys in its memory, and an older agent knows nothing of lives.
    let key = key.map(|key| hash_of(&(call.visit.call.target().name, key)));
    let once = key.map(|key| Once { key, fingerprint: hash_of(&new) as u32, life: None });
    let (user, detach, encoding) = (new.user.clone(), new.detach, new.encoding.unwrap_or_default());
    let start = new.into_start(once)?;
    let command = reader.of(Command::new(call.agent(user).await?, key));
    if detach == Some(true) {
        let pid = call.attend(command.detach(start)).await?;
        return Ok(call.answer((StatusCode::CREATED, Json(Detached { pid }))));
    }
    let follower = call.follow(command.start(start), &reader).await?;
    crate::api::audit::note_command(&call.extensions);
    if call.wants_events {
        return Ok(call.stream(follower, encoding));
    }
    let result = CallRoom::while_attended(&call.extensions, collect(&call, follower, encoding));
    Ok(call.answer(Json(result.await?)))
}

async fn collect(
    call: &GuestCall,
    mut follower: Follower,
    encoding: Encoding,
) -> roost_types::Result<CommandResult> {
    let (mut outputs, mut room) = ([MAX_BODY_BYTES; 2].map(Excerpt::new), Vec::new());
    let keep = |bytes: &[u8], is_stderr| {
        let output = &mut outputs[usize::from(is_stderr)];
        while output.max_bytes < MAX_OUTPUT_BYTES
            && output.whole_bytes().is_some_and(|it| it + bytes.len() > output.max_bytes)
            && let Ok(more) = call.visit.room_for(output.max_bytes)
        {
            room.push(more);
            output.max_bytes *= 2;
        }
        output.push(bytes);
    };
    let end = follower.collect(keep).await.map_err(|error| midway(&error))?;
    let truncated =
        follower.beginning.offset > 0 || outputs.iter().any(|it| it.whole_bytes().is_none());
    let [stdout, stderr] = outputs.map(|it| encoding.encode(&it.into_bytes()));
    let (pid, exit_code, timed_out) = (follower.beginning.pid, end.exit_code, end.timed_out);
    Ok(CommandResult { pid, exit_code, stdout, stderr, truncated, timed_out, warning: end.warning })
}
