//! The streamable HTTP transport.
//!
//! rmcp checks a message and makes its answer, but sends nothing until then. A client or a proxy takes a long
//! silence for a failure, and a host notices a hang-up only once it has sent a head. So the waiting is done here.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::BoxFuture;
use futures::{FutureExt, StreamExt, stream};
use http::header::{CACHE_CONTROL, CONTENT_TYPE};
use http::{Request, Response, StatusCode};
use http_body::Frame;
use http_body_util::combinators::UnsyncBoxBody;
use http_body_util::{BodyExt, Full, StreamBody};
use rmcp::transport::streamable_http_server::session::never::NeverSessionManager;
use rmcp::transport::{StreamableHttpServerConfig, StreamableHttpService};
use roost_agent_client::Client;
use serde::Deserialize;
use serde_json::value::RawValue;
use tokio::time::{sleep, timeout};

use crate::tools::Tools;

/// The longest message that a host takes.
pub const MAX_MESSAGE_BYTES: usize = 4 << 20;
/// A tree of JSON takes many times the memory of its text.
const MAX_MESSAGE_VALUES: usize = 10_000;
/// Python's HTTP client gives up after 5 s of silence, unless it is told otherwise.
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(2);
const SESSION_HEADER: &str = "mcp-session-id";

type Answer = Response<UnsyncBoxBody<Bytes, Infallible>>;

/// How a cancel that comes as a message of its own reaches the host that serves its call.
pub trait Cancels: Sync {
    /// Tells every host that `call` is cancelled, or gives false if some may never hear. `is_unique` says that
    /// no other call can have that name.
    fn announce(&self, call: &str, is_unique: bool) -> BoxFuture<'_, bool>;

    /// Completes once this host is told so.
    fn heard(&self, call: &str, is_unique: bool) -> BoxFuture<'static, ()>;
}

/// As much of a message as decides how it is answered.
#[derive(Default, Deserialize)]
#[serde(default)]
struct Outline<'a> {
    #[serde(borrow)]
    id: Option<&'a RawValue>,
    method: String,
    params: Params<'a>,
}

#[derive(Default, Deserialize)]
#[serde(default, rename_all = "camelCase")]
struct Params<'a> {
    name: String,
    #[serde(borrow)]
    request_id: Option<&'a RawValue>,
}

/// How an answer is sent whose head goes before it is known.
struct Framing {
    content_type: &'static str,
    keepalive: &'static str,
    around: [&'static str; 2],
}

/// If this breaks off, the official client fails only the one call. But it takes no event of over 1 MiB.
const EVENTS: Framing =
    Framing { content_type: "text/event-stream", keepalive: ":\n\n", around: ["data: ", "\n\n"] };
const JSON: Framing =
    Framing { content_type: "application/json", keepalive: "\n", around: ["", ""] };

/// Answers one request, whose token has been checked.
pub async fn respond(client: Client, request: Request<Bytes>, cancels: &dyn Cancels) -> Answer {
    let message = request.body().clone();
    let Outline { id, method, params } = serde_json::from_slice(&message).unwrap_or_default();
    let (token, session) = (client.token.clone(), request.headers().get(SESSION_HEADER).cloned());
    let name_of =
        |id: Option<&RawValue>| format!("{:?}", (&token, &session, id.map(RawValue::get)));
    let tools = Tools::new(client);
    let (began, stop) = (tools.began.clone(), tools.stop.clone());
    let is_run = method == "tools/call" && params.name == "run";
    let cancelled = is_run.then(|| cancels.heard(&name_of(id), session.is_some()));
    let mut answering = Box::pin(async move {
        let mut answering = std::pin::pin!(answer(tools, request));
        let Some(cancelled) = cancelled else { return answering.await };
        tokio::select! {
            biased;
            () = cancelled => stop.cancel(),
            answer = &mut answering => return answer,
        }
        answering.await
    });
    // A message that reaches no tool may need another status than 200.
    let patience = if is_run { Duration::ZERO } else { KEEPALIVE_INTERVAL };
    let mut answer = tokio::select! {
        biased;
        () = began.cancelled().then(|()| sleep(patience)) => {
            return kept_alive(answering, if is_run { &EVENTS } else { &JSON });
        }
        answer = &mut answering => answer,
    };
    match &*method {
        _ if !answer.status().is_success() => {}
        // No host keeps it. It only tells this client's calls from those of others that have the same token.
        "initialize" => {
            let session = format!("{:032x}", rand::random::<u128>());
            answer.headers_mut().insert(SESSION_HEADER, session.try_into().expect("it is digits"));
        }
        "notifications/cancelled" => {
            let is_told = cancels.announce(&name_of(params.request_id), session.is_some()).await;
            if !is_told {
                let why = "not every host has heard of the cancel; send it again";
                answer = Response::new(Full::from(why).boxed_unsync());
                *answer.status_mut() = StatusCode::SERVICE_UNAVAILABLE;
            }
        }
        _ => {}
    }
    answer
}

/// To drop this cancels the tool.
async fn answer(tools: Tools, request: Request<Bytes>) -> Answer {
    // A page that rebinds its name to a host gains nothing, since it has no token.
    let settings = StreamableHttpServerConfig::default()
        .disable_allowed_hosts()
        .with_legacy_session_mode(false)
        .with_json_response(true)
        .with_max_request_body_bytes(MAX_MESSAGE_BYTES)
        .with_max_request_body_values(MAX_MESSAGE_VALUES);
    let sessions = Arc::<NeverSessionManager>::default();
    let service = StreamableHttpService::new(move || Ok(tools.clone()), sessions, settings);
    service.handle(request.map(Full::new)).await.map(BodyExt::boxed_unsync)
}

fn kept_alive(answering: BoxFuture<'static, Answer>, framing: &'static Framing) -> Answer {
    let Framing { content_type, keepalive, around: [before, after] } = *framing;
    let rest = stream::unfold(Some(answering), move |answering| async move {
        let mut answering = answering?;
        let Ok(answer) = timeout(KEEPALIVE_INTERVAL, &mut answering).await else {
            return Some((keepalive.into(), Some(answering)));
        };
        let Ok(json) = answer.into_body().collect().await;
        Some(([before.as_bytes(), &json.to_bytes(), after.as_bytes()].concat().into(), None))
    });
    let pieces = stream::iter([Bytes::from(keepalive)]).chain(rest);
    Response::builder()
        .header(CONTENT_TYPE, content_type)
        .header(CACHE_CONTROL, "no-cache, no-transform")
        .header("x-accel-buffering", "no")
        .body(StreamBody::new(pieces.map(|piece| Ok(Frame::data(piece)))).boxed_unsync())
        .expect("its headers are fixed")
}
