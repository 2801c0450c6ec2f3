//! The commands that a machine is running, or remembers.

use axum::Json;
use axum::response::Response;
use http::StatusCode;
use roost_agent::protocol::process::POLLER;
use roost_agent_client::{Acknowledger, Command, Follower, Told};
use roost_types::Code;
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use super::output::{CommandEvent, Encoding, MAX_OUTPUT_BYTES, Reader};
use super::{GuestCall, InQuery};
use crate::api::extract::{IfEpoch, InPath, Input, Named, Reply, blank_or_number};
use crate::error::ErrorBody;

/// A command that was started through any of the APIs, or by `roost exec`.
#[derive(Serialize, ToSchema)]
pub struct Process {
    pid: u32,
    /// Its program and its arguments.
    argv: Vec<String>,
    /// Where it was told to start, if anywhere.
    #[schema(required)]
    cwd: Option<String>,
    running: bool,
    /// Null while it runs.
    #[schema(required)]
    exit_code: Option<i32>,
    /// Whether it was killed at its timeout.
    timed_out: bool,
    /// When it began, by the guest's clock. An older agent does not say.
    #[schema(required)]
    started_unix_ms: Option<u64>,
    /// How much it has written. An older agent does not say.
    #[schema(required)]
    output_bytes: Option<u64>,
}

/// A machine's commands, oldest first.
#[derive(Serialize, ToSchema)]
pub struct Processes {
    processes: Vec<Process>,
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Path)]
pub struct WithPid {
    /// The command's process id.
    #[param(maximum = 4294967295u32)]
    pid: u32,
}

/// Which part of a command's output is wanted, and how.
#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct FromOffset {
    /// How many bytes to leave out: the last `offset` that the client was given.
    #[param(default = 0, format = "uint64", maximum = 18446744073709551615u64)]
    #[serde(default, deserialize_with = "blank_or_number")]
    offset: Option<u64>,
    #[param(inline)]
    encoding: Option<Encoding>,
}

/// What a command has written so far.
#[derive(Serialize, ToSchema)]
pub struct ProcessOutput {
    pid: u32,
    stdout: String,
    stderr: String,
    /// Where to ask for the rest. It counts the bytes of both outputs.
    offset: u64,
    /// Whether this begins later than was asked, since a machine keeps only a command's last 1 MiB.
    truncated: bool,
    /// Null until it has ended, and this answer has the last of its output.
    #[schema(required)]
    exit_code: Option<i32>,
    /// Whether it was killed at its timeout.
    timed_out: bool,
}

/// How much of a command's output a reader has.
#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Acknowledgement {
    /// The `reader` of its event stream.
    #[schema(format = "uint64", maximum = 18446744073709551615u64)]
    reader: u64,
    #[schema(format = "uint64", maximum = 18446744073709551615u64)]
    offset: u64,
    /// Whether it wants no more, so that the command need not wait for it.
    leaving: Option<bool>,
}

/// List a machine's commands
#[utoipa::path(get, path = "/v1/machines/{name}/processes", operation_id = "list_processes",
    tag = "commands", params(Named, IfEpoch),
    responses((status = 200, description = "Those that are running, and the last that have ended. An older agent gives only the first", body = Processes)))]
pub async fn list(call: GuestCall) -> Reply<Response> {
    let all = call.attend(call.agent(None).await?.processes(true)).await?;
    let mut states = all.states.into_iter();
    let processes = all.processes.into_iter().map(|listed| {
        let (state, program) = (states.next(), listed.config);
        let end = state.as_ref().and_then(|it| it.end.as_ref());
        Process {
            pid: listed.pid,
            argv: [program.cmd].into_iter().chain(program.args).collect(),
            cwd: program.cwd,
            running: end.is_none(),
            exit_code: end.map(|it| it.shell_code()),
            timed_out: end.is_some_and(|it| it.timed_out),
            started_unix_ms: state.as_ref().map(|it| it.started_unix_ms),
            output_bytes: state.as_ref().map(|it| it.written),
        }
    });
    Ok(call.answer(Json(Processes { processes: processes.collect() })))
}

/// Read a command's output
#[utoipa::path(get, path = "/v1/machines/{name}/processes/{pid}/output", operation_id = "read_output",
    tag = "commands", params(Named, WithPid, FromOffset, Reader, IfEpoch),
    responses(
        (status = 200, description = "What it has written so far. With `Accept: text/event-stream`, the rest too as it comes",
            content((ProcessOutput = "application/json"), (CommandEvent = "text/event-stream"))),
        (status = 422, description = "It has not written that much, or the machine is a probe", body = ErrorBody)))]
pub async fn output(
    call: GuestCall,
    InPath(WithPid { pid }): InPath<WithPid>,
    InQuery(FromOffset { offset, encoding }): InQuery<FromOffset>,
    InQuery(reader): InQuery<Reader>,
) -> Reply<Response> {
    let (offset, encoding) = (offset.unwrap_or(0), encoding.unwrap_or_default());
    let command = Command::with_pid(call.agent(None).await?, pid);
    if call.wants_events {
        let follower = call.follow(reader.of(command).attach(offset), &reader).await?;
        return Ok(call.stream(follower, encoding));
    }
    let mut follower =
        call.follow(Command { reader: POLLER, ..command }.attach(offset), &reader).await?;
    // A poll acknowledges nothing.
    follower.acknowledger = Acknowledger::Caller;
    let unread = follower.beginning.written.unwrap_or(0).saturating_sub(follower.offset);
    let _room = call.visit.room_for(unread.min(MAX_OUTPUT_BYTES as u64) as usize)?;
    Ok(call.answer(Json(call.attend(so_far(follower, offset, encoding)).await?)))
}

async fn so_far(
    mut follower: Follower,
    asked: u64,
    encoding: Encoding,
) -> anyhow::Result<ProcessOutput> {
    let beginning = follower.beginning;
    let too_old =
        || follower.command.agent.too_old("output in JSON, though not for an event stream");
    let written = beginning.written.ok_or_else(too_old)?;
    let until = written.min(beginning.offset.saturating_add(MAX_OUTPUT_BYTES as u64));
    let has_end = beginning.has_ended && until == written;
    let (mut outputs, mut last, mut end) = ([Vec::new(), Vec::new()], 0, None);
    while end.is_none() && (follower.offset < until || has_end && follower.offset == until) {
        match follower.next().await? {
            Told::Output(bytes, is_stderr) => {
                last = usize::from(is_stderr);
                outputs[last].extend(bytes);
            }
            Told::AcknowledgementDue => {}
            Told::End(ending) => end = Some(ending),
        }
    }
    let mut offset = follower.offset;
    if end.is_none() {
        offset -= encoding.split_off_unfinished(&mut outputs[last]).len() as u64;
    }
    let [stdout, stderr] = outputs.map(|it| encoding.encode(&it));
    Ok(ProcessOutput {
        pid: beginning.pid,
        stdout,
        stderr,
        offset,
        truncated: beginning.offset > asked,
        exit_code: end.as_ref().map(|it| it.exit_code),
        timed_out: end.is_some_and(|it| it.timed_out),
    })
}

/// Acknowledge a command's output
///
/// Only a client whose event stream has a `reader` needs this. It wakes nothing.
#[utoipa::path(post, path = "/v1/machines/{name}/processes/{pid}/acknowledge",
    operation_id = "acknowledge_output", tag = "commands", params(Named, WithPid, IfEpoch),
    request_body = Acknowledgement,
    responses((status = 204, description = "The machine need no longer keep that output")))]
pub async fn acknowledge(
    call: GuestCall,
    InPath(WithPid { pid }): InPath<WithPid>,
    Input(Acknowledgement { reader, offset, leaving }): Input<Acknowledgement>,
) -> Reply<Response> {
    let command = Command { reader, ..Command::with_pid(call.agent(None).await?, pid) };
    call.attend(command.acknowledge(offset, leaving == Some(true))).await?;
    Ok(call.answer(StatusCode::NO_CONTENT))
}

/// Kill a command, with all that it has started
#[utoipa::path(delete, path = "/v1/machines/{name}/processes/{pid}", operation_id = "kill_process",
    tag = "commands", params(Named, WithPid, IfEpoch),
    responses((status = 204, description = "They have all ended. Its output can still be read")))]
pub async fn kill(call: GuestCall, InPath(WithPid { pid }): InPath<WithPid>) -> Reply<Response> {
    let command = Command::with_pid(call.agent(None).await?, pid);
    if !call.attend(command.kill_known()).await? {
        let why = "its processes have been killed, but some have yet to end";
        return Err(Code::Interrupted.because(why).into());
    }
    Ok(call.answer(StatusCode::NO_CONTENT))
}
