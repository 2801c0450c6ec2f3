//! Requests for the agent in a Linux guest. They travel like any other; this is what differs.
//!
//! The host reads the body of no agent's response but its metrics, so a hostile agent is no more than a
//! hostile guest.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use base64::Engine;
use bytes::Bytes;
use http::header::{
    AUTHORIZATION, CACHE_CONTROL, CONTENT_SECURITY_POLICY, COOKIE, X_CONTENT_TYPE_OPTIONS,
};
use http::request::Parts;
use http::{HeaderMap, HeaderName, HeaderValue, Request, Response, StatusCode};
use roost_agent::protocol::{
    BASE64, CONFIRMS_AT_CLOSE, CONFIRMS_HEADER, ENVIRONMENT_HEADER, HEARS_DOUBT_HEADER,
    LIFE_HEADER, NO_WAKE,
};
use roost_listener::guessing::{WatchedClient, is_for_output};
use roost_node::{MachineInfo, MachineState, Node, Permit, Standing, Target, Transition};
use roost_peer::{Content, Recipient};
use roost_types::{Code, Env, Instant, Name, Result, Settings};

use super::cut_off::cut_off;
use super::forward::RequestHead;
use super::headers::TOKEN;
use super::http1::{Head, Parsed, Rest, header_room};
use super::interpreter;
use crate::body::{Body, whole};
use crate::error::{Reason, add_e2b_error_fields};
use crate::secrets::Keyring;
use crate::tuning::{HEALTH_IN_DOUBT_FOR, HEALTH_POLL_INTERVAL, STREAM_TIMEOUT_MARGIN};

pub const PORT: Option<u16> = Some(Settings::AGENT_PORT);
/// Asks an agent to give the connection to a new SSH server.
pub(super) const SSH_REQUEST: &str = "GET /ssh HTTP/1.1\r\nhost: agent\r\n\r\n";
/// How the SDKs are told that a machine is missing.
pub const NO_SANDBOX: &str = "a running sandbox was not found: ";
const TRAFFIC_TOKEN: HeaderName = HeaderName::from_static("e2b-traffic-access-token");

/// The port and the machine that E2B's SDKs name in headers, when all sandboxes share the API's URL.
///
/// Only the paths of the agent and the interpreter are taken, and the API has no use for those. So no
/// header can make a guest response for a page or a call of the API, which a cache in front might
/// then give to others.
pub fn sandbox_addressed<B>(request: &Request<B>) -> Option<Result<(Option<u16>, Name)>> {
    let (headers, path) = (request.headers(), request.uri().path());
    let machine = headers.get("e2b-sandbox-id")?;
    let port = match path {
        _ if is_agents(path) => PORT,
        _ if interpreter::has_path(path) => interpreter::PORT,
        _ => return None,
    };
    if headers.get("e2b-sandbox-port").map_or(port, |it| it.to_str().ok()?.parse().ok()) != port {
        let why = "E2b-Sandbox-Port must be the agent's or the code interpreter's; other ports are \
            at <port>-<name>.<domain>";
        return Some(Err(Code::BadRequest.because(why)));
    }
    Some(String::from_utf8_lossy(machine.as_bytes()).parse().map(|machine| (port, machine)))
}

/// Whether a response is a command's stream, from an agent that may be told of doubts about it.
pub fn hears_doubt(port: Option<u16>, head: &Head) -> bool {
    is_stream_with(HEARS_DOUBT_HEADER, port, head)
}

/// Whether a response is a command's stream, from an agent that waits for confirmations of it.
pub fn hears_confirmations(port: Option<u16>, head: &Head) -> bool {
    is_stream_with(CONFIRMS_HEADER, port, head)
}

fn is_stream_with(header: &'static str, port: Option<u16>, head: &Head) -> bool {
    port == PORT
        && head.rest == Rest::ChunkLine
        && matches!(
            Parsed::from(&head.bytes, &mut header_room()),
            Ok(Some(parsed)) if parsed.items(header).next().is_some()
        )
}

/// Whether a forwarded request is a call that an agent answers with a command's output.
pub fn asks_for_output(request: &RequestHead) -> bool {
    request.port == PORT && is_for_output(path_of(request))
}

pub(super) fn path_of(request: &RequestHead) -> &str {
    let target = request.bytes.split(|byte| b" ?".contains(byte)).nth(1).unwrap_or_default();
    str::from_utf8(target).unwrap_or_default()
}

/// Whether a request is one with which its client could run any command. E2B's SDKs send only the traffic
/// token with their calls on contexts, so those cannot count.
pub fn runs_commands(port: Option<u16>, request: &Parts) -> bool {
    port == PORT || port == interpreter::PORT && request.uri.path() == "/execute"
}

/// Whether a request begins, joins or signals a command, or touches a file. Input and polls are too many.
pub fn is_audited(port: Option<u16>, path: &str) -> bool {
    let is_frequent = |call| {
        let polls = ["health", "metrics", "List", "GetWatcherEvents", "Acknowledge"];
        polls.contains(&call)
            || ["SendInput", "StreamInput", "CloseStdin", "Update"].contains(&call)
    };
    match port {
        PORT => !path.rsplit('/').next().is_some_and(is_frequent),
        _ => port == interpreter::PORT && path == "/execute",
    }
}

/// The client of a request, if that is such a call.
pub fn take_client(request: &mut Parts, port: Option<u16>) -> Option<Arc<dyn Recipient>> {
    Some(request.extensions.remove::<Arc<WatchedClient>>().filter(|_| port == PORT)?)
}

/// The timeout that a client has set on a command's output or on a watch. As for the agent, 0 is none.
pub fn stream_timeout(request: &Parts, port: Option<u16>) -> Option<Duration> {
    let is_stream = |path| is_for_output(path) || path == "/filesystem.Filesystem/WatchDir";
    if port != PORT || !is_stream(request.uri.path()) {
        return None;
    }
    let ms: u32 = request.headers.get("connect-timeout-ms")?.to_str().ok()?.parse().ok()?;
    (ms > 0).then(|| Duration::from_millis(ms.into()))
}

/// Cuts off a stream that outlasts its client's `timeout`. The agent ends it first, unless that end
/// is stuck behind output which the client does not read.
pub fn end_after(env: &Env, timeout: Option<Duration>, content: Content) -> Content {
    match (content, timeout) {
        (Content::Stream(pieces), Some(timeout)) => {
            let (clock, due) = (env.clone(), env.now() + timeout + STREAM_TIMEOUT_MARGIN);
            Content::Stream(cut_off(env, pieces, async move { clock.sleep_until(due).await }))
        }
        (content, _) => content,
    }
}

fn is_agents(path: &str) -> bool {
    match path.rsplit_once('/') {
        Some(("", "files" | "health")) => true,
        Some(("/process.Process" | "/filesystem.Filesystem", call)) => {
            call.bytes().all(|byte| byte.is_ascii_alphabetic())
        }
        _ => false,
    }
}

/// Makes an agent's response safe to give at the API's origin, where the dashboard keeps the
/// operator's token. Root in the guest can replace the agent. So only the headers that describe the
/// body pass, no browser may run that body, and no cache may keep it.
pub fn confine(headers: &mut HeaderMap) {
    let passes = |name: &HeaderName| {
        let name = name.as_str();
        ["roost-", "connect-", "grpc-"].iter().any(|start| name.starts_with(start))
            || matches!(name, "content-type" | "content-length" | "content-encoding")
            || matches!(name, "content-range" | "server-timing" | "retry-after")
    };
    let unsafe_names: Vec<_> = headers.keys().filter(|name| !passes(name)).cloned().collect();
    for name in unsafe_names {
        headers.remove(name);
    }
    for (name, value) in [
        (CONTENT_SECURITY_POLICY, "sandbox; default-src 'none'"),
        (X_CONTENT_TYPE_OPTIONS, "nosniff"),
        (CACHE_CONTROL, "no-store"),
    ] {
        headers.insert(name, HeaderValue::from_static(value));
    }
}

/// Keeps the API's token and cookies from the guest. A client may well send them with everything that
/// goes to the API's own URL.
pub fn drop_apis_secrets(headers: &mut HeaderMap) {
    headers.remove("x-api-key");
    headers.remove(COOKIE);
    if headers.get_all(AUTHORIZATION).iter().any(|value| !value.as_bytes().starts_with(b"Basic ")) {
        headers.remove(AUTHORIZATION);
    }
}

/// Makes E2B's tokens into Roost's, which the guest never sees. On most ports `X-Access-Token` is the
/// application's own.
pub fn adopt_token(headers: &mut HeaderMap, port: Option<u16>) {
    let is_e2bs = [PORT, interpreter::PORT].contains(&port);
    let access = is_e2bs.then(|| headers.remove("x-access-token")).flatten();
    if let Some(token) = access.or(headers.remove(TRAFFIC_TOKEN)) {
        headers.entry(TOKEN).or_insert(token);
    }
}

/// Whether E2B would call this sandbox running. In E2B a sandbox runs until it is paused or its
/// timeout comes, so one that is only waiting to be woken after a crash or a move counts too.
///
/// A timeout is a date on the bucket's clock, so `now_unix_ms` must be one too.
pub fn counts_as_running(machine: &MachineInfo, now_unix_ms: u64) -> bool {
    let timeout_unix_ms = machine.profile.as_ref().and_then(|profile| profile.timeout_unix_ms);
    let has_time_left = timeout_unix_ms.is_some_and(|at| at > now_unix_ms);
    machine.state == MachineState::Running
        || machine.keeps_running
        || (has_time_left && machine.was_suspended == Some(false))
}

/// Whether a sleeping machine may have been running when it went back a moment ago. A warm wake writes
/// nothing, so no host knows, unless a client has suspended it since.
fn may_have_been_cut_off(machine: &MachineInfo, now_unix_ms: u64) -> bool {
    let is_recent =
        |at| Duration::from_millis(now_unix_ms.saturating_sub(at)) < HEALTH_IN_DOUBT_FOR;
    machine.transition == Some(Transition::Interrupted)
        || machine.went_back_unix_ms.is_some_and(is_recent) && machine.was_suspended != Some(true)
}

/// Responds to `/health` in the agent's place. The SDKs call it whenever a call breaks, as one does
/// at a pause, so it must not wake the machine. They take any 502 to mean that the sandbox was
/// killed, so a 502 is given only for one that is known to be paused or deleted.
pub async fn health(
    env: &Env,
    node: &Node,
    target: Target<'_>,
    deadline: Instant,
) -> Result<Response<Body>> {
    let name = target.name;
    let settled = async {
        let mut may_rescue = true;
        loop {
            let machine = node.machine(target).await.map_err(|error| match error.code {
                Code::Interrupted => Code::Unavailable.because(error.message),
                _ => error,
            })?;
            // The call that has just broken may have been cut off by this very kill or pause.
            if machine.transition == Some(Transition::Stopping) {
                env.sleep(HEALTH_POLL_INTERVAL).await;
                continue;
            }
            if counts_as_running(&machine, node.unix_time_ms()) {
                return Ok(());
            }
            if matches!(machine.state, MachineState::Asleep | MachineState::Paused) {
                return Err(if may_have_been_cut_off(&machine, node.unix_time_ms()) {
                    let why = "has just lost its host or its guest, and may have been running then";
                    Code::Unavailable.because(format!("machine {name} {why}"))
                } else {
                    Code::NotFound.because(format!("machine {name} is asleep"))
                });
            }
            // Only an owner can say that it is asleep, and an orphan that nobody asks for gets none
            // in time.
            if machine.state == MachineState::Orphaned && may_rescue {
                may_rescue = node.rescue(target).await.is_ok();
            }
            env.sleep(HEALTH_POLL_INTERVAL).await;
        }
    };
    let late = |_| {
        Code::Unavailable
            .because(format!("machine {name} is being stopped, or has no host that answers"))
    };
    env.timeout_at(deadline, settled).await.map_err(late)??;
    let mut response = Response::default();
    *response.status_mut() = StatusCode::NO_CONTENT;
    Ok(response)
}

/// Whether a request wakes its machine. One that only acknowledges a command's output must not, or
/// no machine could be suspended while a client reads much of that. Nor does one that says so.
pub fn wakes(request: &RequestHead) -> bool {
    let is_acknowledgement = request.bytes.starts_with(b"POST /process.Process/Acknowledge ");
    let says_so = || {
        request
            .bytes
            .split(|byte| *byte == b' ')
            .nth(1)
            .is_some_and(|target| target.ends_with(NO_WAKE.as_bytes()))
    };
    request.port != PORT
        || !(is_acknowledgement || says_so() || super::usage::is_asked_for(request))
}

/// Whether a call on an agent may wait for a command to read its input.
pub fn is_input(request: &RequestHead) -> bool {
    let call = request.bytes.strip_prefix(b"POST /process.Process/").unwrap_or_default();
    ["SendInput", "StreamInput", "CloseStdin"].iter().any(|name| call.starts_with(name.as_bytes()))
}

/// Whether a request makes its client a reader of a command.
pub fn reads_command(request: &RequestHead) -> bool {
    let call = || path_of(request).strip_prefix("/process.Process/");
    request.port == PORT && matches!(call(), Some("Start" | "StartOnce" | "Connect"))
}

/// Whether a call on an agent is one by which a client keeps up with a command that has begun.
pub fn is_readers(request: &RequestHead) -> bool {
    matches!(path_of(request), "/process.Process/Connect" | "/process.Process/Acknowledge")
}

/// Whether a call on an agent is an upload of files.
pub fn is_upload(request: &RequestHead) -> bool {
    ["POST /files?", "POST /files "].iter().any(|start| request.bytes.starts_with(start.as_bytes()))
}

/// Whether a request starts a command or runs code.
pub fn takes_environment(request: &RequestHead, permit: &Permit) -> bool {
    let is_start = request.port == PORT
        && (request.bytes.starts_with(b"POST /process.Process/Start")
            || request.bytes == SSH_REQUEST);
    // The interpreter takes no call without that header, so a public sandbox runs no stranger's code.
    is_start || interpreter::is_call(request) && permit.standing() == Standing::Holder
}

/// The head of such a request, with its machine's environment.
pub async fn with_environment(
    request: &RequestHead,
    permit: &Permit,
    keyring: &Keyring,
) -> Result<Bytes> {
    let gone = || Code::Unavailable.because("the machine has just left this host");
    let own = keyring.environment_of(&*permit.profile().ok_or_else(gone)?).await?;
    let image = permit.image();
    let mut environment = BTreeMap::from([
        ("E2B_SANDBOX", "true"),
        ("E2B_SANDBOX_ID", request.machine.as_str()),
        ("E2B_TEMPLATE_ID", image.as_ref().map_or("", Name::as_str)),
    ]);
    // At the first level Debian's `.bash_logout` clears the console. That fails, and replaces a script's exit code.
    if path_of(request).starts_with("/process.Process/") {
        environment.insert("SHLVL", "1");
    }
    environment.extend(permit.guest().prepare_for_command().await.iter().copied());
    environment.extend(own.iter().map(|(name, value)| (&**name, &**value)));
    let json = serde_json::to_vec(&environment).expect("it is plain data");
    let head = with_header(&request.bytes, ENVIRONMENT_HEADER, &BASE64.encode(json));
    Ok(match request.bytes.starts_with(b"POST /process.Process/StartOnce ") {
        true => with_header(&head, LIFE_HEADER, &permit.life().0.0.to_string()),
        false => head,
    })
}

/// The head of a call for a command's output, with the offer to confirm what is passed on of that.
pub fn offering_confirmations(head: &[u8]) -> Bytes {
    with_header(head, CONFIRMS_HEADER, CONFIRMS_AT_CLOSE)
}

fn with_header(head: &[u8], name: &str, value: &str) -> Bytes {
    let last = format!("\r\n{name}: {value}\r\n\r\n");
    [head.strip_suffix(b"\r\n\r\n").unwrap_or(head), last.as_bytes()].concat().into()
}

/// Words one of Roost's own errors for the SDKs. To them a 404 would be a missing file or process:
/// a missing sandbox is a 502 that says "was not found".
pub fn reword(mut response: Response<Body>) -> Response<Body> {
    if response.status() == StatusCode::NOT_FOUND
        && let Some(Reason { message, .. }) = response.extensions_mut().get_mut()
    {
        *message = format!("{NO_SANDBOX}{message}");
        *response.status_mut() = StatusCode::BAD_GATEWAY;
    }
    add_e2b_error_fields(response, whole)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_command_is_audited_once_however_much_it_writes() {
        assert!(is_audited(PORT, "/process.Process/Start"));
        assert!(!is_audited(PORT, "/process.Process/Acknowledge"));
    }

    #[test]
    fn only_an_agent_that_expects_a_doubt_is_sent_one() {
        let hears = |port, line: &str| {
            let head = format!("HTTP/1.1 200 OK\r\ntransfer-encoding: chunked\r\n{line}\r\n");
            hears_doubt(port, &Head::take(&mut head.as_str().into(), false).unwrap().unwrap())
        };
        let line = format!("{HEARS_DOUBT_HEADER}: 1\r\n");
        assert_eq!([hears(PORT, &line), hears(PORT, ""), hears(None, &line)], [true, false, false]);
    }

    #[test]
    fn only_an_agent_that_has_accepted_confirmations_is_sent_them() {
        let hears = |name: &str| {
            let head =
                format!("HTTP/1.1 200 OK\r\ntransfer-encoding: chunked\r\n{name}: 1\r\n\r\n");
            hears_confirmations(
                PORT,
                &Head::take(&mut head.as_str().into(), false).unwrap().unwrap(),
            )
        };
        assert_eq!([hears(CONFIRMS_HEADER), hears(HEARS_DOUBT_HEADER)], [true, false]);
    }
}
