//! Requests for the agent in a Linux guest. They travel like any other; this is what differs.
//!
//! The host never reads what an agent answers, so a hostile one is no more than a hostile guest.

use base64::Engine;
use bytes::Bytes;
use http::header::AUTHORIZATION;
use http::{HeaderMap, Response, StatusCode};
use roost_agent::protocol::{BASE64, ENVIRONMENT_HEADER};
use roost_model::{Code, Name, Pairs, Result, Settings};
use roost_node::{MachineState, Node};

use super::headers::TOKEN;
use super::ticket::Ticket;
use crate::body::{Body, whole};
use crate::refusal::{Reason, refusal_for_e2b};

pub const PORT: Option<u16> = Some(Settings::AGENT_PORT);

/// The machine and port that E2B's SDKs name in headers, when all sandboxes have one URL.
pub fn sandbox_addressed(headers: &HeaderMap) -> Option<Result<(Option<u16>, Name)>> {
    let machine = String::from_utf8_lossy(headers.get("e2b-sandbox-id")?.as_bytes()).parse();
    let port =
        headers.get("e2b-sandbox-port").map_or(PORT, |port| port.to_str().ok()?.parse().ok());
    Some(match port {
        None | Some(0) => Err(Code::BadRequest.because("E2b-Sandbox-Port must be a port's number")),
        port => machine.map(|machine| (port, machine)),
    })
}

/// Makes E2B's token into Roost's, which the guest never sees. Nor does it see the API's token,
/// which a client may well send with everything that goes to the API's own URL.
pub fn adopt_token(headers: &mut HeaderMap) {
    headers.remove("x-api-key");
    if headers.get_all(AUTHORIZATION).iter().any(|value| !value.as_bytes().starts_with(b"Basic ")) {
        headers.remove(AUTHORIZATION);
    }
    if let Some(token) = headers.remove("x-access-token") {
        headers.entry(TOKEN).or_insert(token);
    }
}

/// Answers `/health` in the agent's place. The SDKs ask it whenever a stream breaks, as one does at
/// a pause, so it must not wake the machine.
pub async fn health(node: &Node, machine: &Name) -> Result<Response<Body>> {
    if node.machine(machine.into()).await?.state != MachineState::Running {
        return Err(Code::NotFound.because(format!("machine {machine} is asleep")));
    }
    let mut response = Response::default();
    *response.status_mut() = StatusCode::NO_CONTENT;
    Ok(response)
}

/// A request's head. One that starts a command is given its machine's environment.
pub fn with_environment(Ticket { port, head, .. }: &Ticket, environment: &Pairs) -> Bytes {
    if *port != PORT || !head.starts_with(b"POST /process.Process/Start") {
        return head.clone();
    }
    let json = serde_json::to_vec(environment).expect("it is plain data");
    let last = format!("\r\n{ENVIRONMENT_HEADER}: {}\r\n\r\n", BASE64.encode(json));
    [head.strip_suffix(b"\r\n\r\n").unwrap_or(head), last.as_bytes()].concat().into()
}

/// Words one of Roost's own errors for the SDKs. To them a 404 would be a missing file or process:
/// a missing sandbox is a 502 that says "was not found".
pub fn reword(mut response: Response<Body>) -> Response<Body> {
    if response.status() == StatusCode::NOT_FOUND
        && let Some(Reason { message, .. }) = response.extensions_mut().get_mut()
    {
        *message = format!("a running sandbox was not found: {message}");
        *response.status_mut() = StatusCode::BAD_GATEWAY;
    }
    refusal_for_e2b(response, whole)
}
