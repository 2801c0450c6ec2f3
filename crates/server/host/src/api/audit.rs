//! One line in the log for every call that may change something: who made it, what it was, and its outcome.
//!
//! Of a call, only the method and the path are written, and of its answer only the names of what it made.
//! Queries, headers and bodies may hold secrets.

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};

use axum::body::{Body, HttpBody};
use axum::extract::Request;
use axum::middleware::Next;
use axum::response::Response;
use http::StatusCode;
use http::request::Parts;
use roost_node::REQUEST_DEADLINE;
use roost_types::tuning::RETRY_INTERVAL;
use roost_types::{Name, TraceId};
use serde_json::value::RawValue;
use tokio::sync::{Mutex, Semaphore};

use super::Api;
use super::extract::bearer;
use crate::auth::Caller;
use crate::tuning::{AUDIT_LINE_BYTES, WAITING_AUDIT_BYTES};

/// The target of these lines, by which they are collected and spared.
pub const TARGET: &str = "roost::audit";
/// The longest path that is written whole.
const MAX_PATH_CHARS: usize = 512;
/// The fields by which answers name what a call made. The first that is there counts.
const NAMES: [&str; 5] = ["sandboxID", "snapshotID", "templateID", "name", "id"];

/// The bytes of the lines that are waiting until their tokens can be checked.
static WAITING: Semaphore = Semaphore::const_new(WAITING_AUDIT_BYTES);
/// Anyone can cause such a check, so only one is made at a time.
static CHECKING: Mutex<()> = Mutex::const_new(());

/// Who made a call.
enum Author {
    /// `operator`, or a token's id and project.
    Known(String, Option<Name>),
    /// The host could not tell whether this token is good.
    Unchecked(Arc<Api>, Vec<u8>),
}

/// It is in the extensions of a call that is audited, and stays empty if that has no good token.
type AuthorSlot = Arc<OnceLock<Author>>;

fn author_of(api: &Api, caller: &Caller, token: &[u8]) -> Option<(String, Option<Name>)> {
    match caller {
        Caller::Operator => Some(("operator".to_owned(), None)),
        Caller::Tenant(_) | Caller::Project(_) => {
            api.tokens.info(token).map(|token| (token.id.to_string(), token.id.project()))
        }
        _ => None,
    }
}

/// Notes the `caller` of a call, if that is audited.
pub fn note_caller(call: &Parts, api: &Api, caller: &Caller) {
    if let Some((slot, token)) = call.extensions.get::<AuthorSlot>().zip(bearer(&call.headers))
        && let Some((who, project)) = author_of(api, caller, token)
    {
        slot.get_or_init(|| Author::Known(who, project));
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
    if call.method().is_safe() && !call.headers().contains_key(http::header::UPGRADE) {
        return next.run(call).await;
    }
    let (method, author) = (call.method().clone(), AuthorSlot::default());
    let path = String::from_iter(call.uri().path().chars().take(MAX_PATH_CHARS));
    call.extensions_mut().insert(author.clone());
    let (answer, made) = read_names(next.run(call).await).await;
    let (request, status) = (TraceId::current(), answer.status());
    let is_signed = status.is_success() && !method.is_safe();
    let error = answer.headers().get("roost-error").cloned();
    let write = move |who: &str, project: Option<&Name>| {
        tracing::info!(
            target: TARGET,
            request = request.map(tracing::field::display),
            who,
            project = project.map(Name::as_str),
            method = method.as_str(),
            path,
            made = (!made.is_empty()).then(|| made.join(",")),
            status = status.as_u16(),
            outcome = error.as_ref().and_then(|code| code.to_str().ok()).unwrap_or("ok"),
            "audit"
        )
    };
    match author.get() {
        Some(Author::Known(who, project)) => write(who, project.as_ref()),
        Some(Author::Unchecked(api, token)) => {
            write_once_checked(api.clone(), token.clone(), write)
        }
        None if is_signed => write("signed-url", None),
        None => {}
    }
    answer
}

/// Writes a line as soon as the host can tell that `token` is good.
fn write_once_checked(
    api: Arc<Api>,
    token: Vec<u8>,
    write: impl FnOnce(&str, Option<&Name>) + Send + 'static,
) {
    let Ok(room) = WAITING.try_acquire_many((token.len() + AUDIT_LINE_BYTES) as u32) else {
        return;
    };
    api.env.clone().spawn(async move {
        let (_room, env) = (room, &api.env);
        let caller = loop {
            let _turn = CHECKING.lock().await;
            let checking =
                api.tokens.identify(Some(&token), api.node.get(), env.now() + REQUEST_DEADLINE);
            match Box::pin(checking).await {
                Ok(caller) => break caller,
                Err(error) if error.code.is_retryable() => env.sleep(RETRY_INTERVAL).await,
                Err(_) => return,
            }
        };
        if let Some((who, project)) = author_of(&api, &caller, &token) {
            write(&who, project.as_ref());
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
