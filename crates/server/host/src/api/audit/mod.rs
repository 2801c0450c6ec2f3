//! One line in the log for every call that may change something, runs a command or touches a guest's files: who made
//! it and from where, what it was, and its outcome.
//!
//! Of a call, only the method and the path are written, and of its answer only the names of what it made.
//! Queries, headers and bodies may hold secrets.
//!
//! A guest carries a call out even if this host is killed before it has the outcome. So a line of *intent* is written
//! before a change is sent there.

mod guest_calls;

use std::collections::BTreeMap;
use std::net::IpAddr;
use std::sync::{Arc, OnceLock};

use axum::body::{Body, HttpBody};
use axum::extract::Request;
use axum::middleware::Next;
use axum::response::Response;
use http::request::Parts;
use http::{Method, StatusCode};
use roost_node::REQUEST_DEADLINE;
use roost_types::tuning::RETRY_INTERVAL;
use roost_types::{Name, TraceId};
use serde_json::value::RawValue;
use tokio::sync::{Mutex, Semaphore};

pub use self::guest_calls::GuestCall;
use super::extract::bearer;
use super::{Api, CallRoom};
use crate::auth::{Caller, Verified};
use crate::tuning::{AUDIT_LINE_BYTES, WAITING_AUDIT_BYTES};

/// The target of these lines, by which they are collected and spared.
pub const TARGET: &str = "roost::audit";
/// The same, for the lines of intent.
pub const INTENT_TARGET: &str = "roost::intent";
/// The longest path that is written whole.
const MAX_PATH_CHARS: usize = 512;
/// The fields by which answers name what a call made. The first that is there counts.
const NAMES: [&str; 5] = ["sandboxID", "snapshotID", "templateID", "name", "id"];

/// The bytes of the lines that are waiting until their tokens can be checked.
static WAITING: Semaphore = Semaphore::const_new(WAITING_AUDIT_BYTES);
/// Anyone can cause such a check, so only one is made at a time.
static CHECKING: Mutex<()> = Mutex::const_new(());

/// Where a call has come from. It is in every call's extensions.
#[derive(Clone, Copy)]
pub struct ClientAddress(pub IpAddr);

/// All that a line says, but for who made the call.
struct Line {
    request: Option<TraceId>,
    client: Option<IpAddr>,
    /// The machine, unless the path names it.
    machine: Option<Name>,
    method: Method,
    path: String,
    made: Vec<String>,
    status: Option<StatusCode>,
    outcome: String,
}

impl Line {
    fn of<B>(call: &http::Request<B>, request: Option<TraceId>, client: Option<IpAddr>) -> Self {
        let path = call.uri().path().chars().take(MAX_PATH_CHARS).collect();
        let (machine, made, status) = Default::default();
        Self {
            request,
            client,
            machine,
            method: call.method().clone(),
            path,
            made,
            status,
            outcome: "abandoned".into(),
        }
    }

    fn note_answer<B>(&mut self, answer: &http::Response<B>) {
        let error = answer.headers().get("roost-error").and_then(|code| code.to_str().ok());
        (self.status, self.outcome) = (Some(answer.status()), error.unwrap_or("ok").into());
    }

    /// Writes that `caller` is about to change something in a guest, if that is so.
    fn write_intent(&self, caller: &Verified) {
        let Some(who) = caller.who().filter(|_| !self.method.is_safe()) else { return };
        tracing::info!(
            target: INTENT_TARGET,
            request = self.request.map(tracing::field::display),
            who,
            project = caller.project().as_ref().map(Name::as_str),
            client = self.client.map(tracing::field::display),
            machine = self.machine.as_ref().map(Name::as_str),
            method = self.method.as_str(),
            path = self.path,
            "intent"
        )
    }

    fn write_for(&self, caller: &Verified) {
        caller.who().inspect(|who| self.write(who, caller.project().as_ref()));
    }

    fn write(&self, who: &str, project: Option<&Name>) {
        tracing::info!(
            target: TARGET,
            request = self.request.map(tracing::field::display),
            who,
            project = project.map(Name::as_str),
            client = self.client.map(tracing::field::display),
            machine = self.machine.as_ref().map(Name::as_str),
            method = self.method.as_str(),
            path = self.path,
            made = (!self.made.is_empty()).then(|| self.made.join(",")),
            status = self.status.map(|it| it.as_u16()),
            outcome = self.outcome,
            "audit"
        )
    }
}

/// Who made a call.
enum Author {
    Known(Verified),
    /// The host could not tell whether this token is good.
    Unchecked(Arc<Api>, Vec<u8>),
}

/// It is in the extensions of a call that is audited, and stays empty if that has no good token.
type AuthorSlot = Arc<OnceLock<Author>>;

/// It is in those extensions too, until the line has been written.
type LineSlot = Arc<parking_lot::Mutex<Option<Line>>>;

/// Writes the line of intent of a call that is about to be sent to a guest.
pub fn note_intent(call: &http::Extensions) {
    if let Some(Author::Known(caller)) = call.get::<AuthorSlot>().and_then(|it| it.get())
        && let Some(line) = call.get::<LineSlot>()
    {
        line.lock().iter().for_each(|line| line.write_intent(caller));
    }
}

/// Writes the line of a call whose command has begun. Its answer may take longer than this host lives.
pub fn note_command(call: &http::Extensions) {
    if let Some(Author::Known(caller)) = call.get::<AuthorSlot>().and_then(|it| it.get())
        && let Some(mut line) = call.get::<LineSlot>().and_then(|it| it.lock().take())
    {
        line.note_answer(&http::Response::new(()));
        line.write_for(caller);
    }
}

/// To the API, a sandbox's access token is no token.
fn is_for_api(caller: &Verified) -> bool {
    matches!(caller.caller(), Caller::Operator | Caller::Tenant(_) | Caller::Project(_))
}

/// Notes the `caller` of a call, if that is audited.
pub fn note_caller(call: &Parts, caller: &Verified) {
    if let Some(slot) = call.extensions.get::<AuthorSlot>().filter(|_| is_for_api(caller)) {
        slot.get_or_init(|| Author::Known(caller.clone()));
    }
}

/// Notes that a call is refused because its token cannot be checked now, as on a host that is starting.
pub fn note_unchecked(call: &Parts, api: &Arc<Api>) {
    if let Some((slot, token)) = call.extensions.get::<AuthorSlot>().zip(bearer(&call.headers)) {
        slot.get_or_init(|| Author::Unchecked(api.clone(), token.to_vec()));
    }
}

/// Carries out a call, and writes its line. A call that was refused for want of a token gets none, or
/// anyone could fill the log.
pub async fn record(mut call: Request, next: Next) -> Response {
    // A tunnel is opened by a GET, and anything may be done through it.
    let is_tunnel = call.headers().contains_key(http::header::UPGRADE);
    let reads_guest = matches!(
        Vec::from_iter(call.uri().path().splitn(6, '/'))[..],
        ["", "v1", "machines", _, "files"] | ["", "v1", "machines", _, "processes", _]
    );
    if call.method().is_safe() && !is_tunnel && !reads_guest {
        return next.run(call).await;
    }
    let client = call.extensions().get().map(|it: &ClientAddress| it.0);
    let line = LineSlot::new(Some(Line::of(&call, TraceId::current(), client)).into());
    let author = AuthorSlot::default();
    call.extensions_mut().insert(author.clone());
    call.extensions_mut().insert(line.clone());
    let room = call.extensions().get::<Arc<CallRoom>>().cloned();
    let (answer, made) = read_names(next.run(call).await).await;
    let Some(mut line) = line.lock().take().map(|it| Line { made, ..it }) else { return answer };
    // No client gets the answer to a call that was cut short, and it says nothing of what the guest does.
    if !room.is_some_and(|it| it.was_abandoned()) {
        line.note_answer(&answer);
    }
    let is_signed = answer.status().is_success() && !line.method.is_safe();
    match author.get() {
        Some(Author::Known(caller)) => line.write_for(caller),
        Some(Author::Unchecked(api, token)) => write_once_checked(api.clone(), token.clone(), line),
        None if is_signed => line.write("signed-url", None),
        None => {}
    }
    answer
}

/// Writes a line as soon as the host can tell that `token` is good.
fn write_once_checked(api: Arc<Api>, token: Vec<u8>, line: Line) {
    let Ok(room) = WAITING.try_acquire_many((token.len() + AUDIT_LINE_BYTES) as u32) else {
        return;
    };
    api.env.clone().spawn(async move {
        let (_room, env) = (room, &api.env);
        let caller = loop {
            let _turn = CHECKING.lock().await;
            let checking =
                api.tokens.verify(Some(&token), api.node.get(), env.now() + REQUEST_DEADLINE);
            match Box::pin(checking).await {
                Ok(caller) => break caller,
                Err(error) if error.code.is_retryable() => env.sleep(RETRY_INTERVAL).await,
                Err(_) => return,
            }
        };
        if is_for_api(&caller) {
            line.write_for(&caller);
        }
    });
}

/// The same answer, and the names of what it says was made.
async fn read_names(answer: Response) -> (Response, Vec<String>) {
    let has_made = matches!(answer.status(), StatusCode::CREATED | StatusCode::ACCEPTED);
    if !has_made || answer.body().size_hint().exact().is_none() {
        return (answer, Vec::new());
    }
    let (head, body) = answer.into_parts();
    let body = axum::body::to_bytes(body, usize::MAX).await.unwrap_or_default();
    let names = str::from_utf8(&body).map(names_in).unwrap_or_default();
    (Response::from_parts(head, Body::from(body)), names)
}

/// Other fields are left as text. Parsed, the labels of a thousand forks could take 500 MB.
fn names_in(json: &str) -> Vec<String> {
    let Ok(fields) = serde_json::from_str::<BTreeMap<String, &RawValue>>(json) else {
        let items: Vec<&RawValue> = serde_json::from_str(json).unwrap_or_default();
        return items.iter().flat_map(|it| names_in(it.get())).collect();
    };
    let text_of = |field: &&str| Some(fields.get(*field)?.get());
    match NAMES.iter().filter_map(text_of).find_map(|it| serde_json::from_str(it).ok()) {
        Some(name) => vec![name],
        None => ["machines", "sandbox"].iter().filter_map(text_of).flat_map(names_in).collect(),
    }
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    #[test]
    fn an_audit_line_names_each_thing_that_a_call_made_and_no_secret() {
        for (answer, expected) in [
            (json!({"id": "a", "token": "secret", "machines": ["vole"]}), &["a"][..]),
            (json!({"machines": [{"name": "a"}, {"name": "b"}]}), &["a", "b"]),
            (json!([{"sandbox": {"sandboxID": "a", "templateID": "base"}}, {"error": {}}]), &["a"]),
            (json!({"url": "https://secret"}), &[]),
        ] {
            assert_eq!(names_in(&answer.to_string()), expected);
        }
    }
}
