//! What happens to machines, as a list or as a stream of server-sent events.

use std::convert::Infallible;
use std::fmt::Write;
use std::sync::Arc;

use axum::Json;
use axum::body::Body;
use axum::extract::{Query, State};
use axum::response::{IntoResponse, Response};
use futures::channel::mpsc;
use futures::{SinkExt, Stream, StreamExt};
use http::header::{ACCEPT, CACHE_CONTROL, CONTENT_TYPE};
use http::{HeaderMap, Uri};
use roost_node::{EventFilter, News, Node, REQUEST_DEADLINE};
use roost_types::tuning::ACCESS_RECHECK_INTERVAL;
use roost_types::{EventKind, Instant, Name, PackedLabels, Pairs};
use serde::{Deserialize, Serialize};
use serde_json::json;
use utoipa::openapi::{ObjectBuilder, RefOr, Schema, Type};
use utoipa::{IntoParams, PartialSchema, ToSchema};

use super::Api;
use super::extract::{ProjectCall, Reply, bad, bearer};
use crate::auth::Caller;
use crate::tuning::{EVENTS_KEEPALIVE_INTERVAL, EVENTS_UNREAD_TIMEOUT};

const EVENT_STREAM: &str = "text/event-stream";
const DEFAULT_LIMIT: usize = 100;
pub const MAX_LIMIT: usize = 1000;

/// What has happened to a machine.
#[derive(Clone, Copy, Serialize, Deserialize)]
#[serde(into = "&str", try_from = "String")]
pub struct EventType(pub EventKind);

impl From<EventType> for &str {
    fn from(EventType(kind): EventType) -> Self {
        kind.as_str()
    }
}

impl TryFrom<String> for EventType {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        let found = EventKind::ALL.into_iter().find(|it| it.1 == text).map(|it| Self(it.0));
        found
            .ok_or_else(|| format!("a type is one of {}", EventKind::ALL.map(|it| it.1).join(", ")))
    }
}

impl PartialSchema for EventType {
    fn schema() -> RefOr<Schema> {
        let names = EventKind::ALL.map(|it| it.1);
        let about = Some("What has happened to a machine.");
        ObjectBuilder::new()
            .schema_type(Type::String)
            .enum_values(Some(names))
            .description(about)
            .into()
    }
}

impl ToSchema for EventType {}

/// One thing that has happened to one machine.
#[derive(Serialize, ToSchema)]
pub struct Event {
    /// An event that comes twice has the same id.
    id: String,
    r#type: EventType,
    /// When its host recorded it.
    unix_ms: u64,
    machine: String,
    /// Null for the operator's machines.
    #[schema(required)]
    project: Option<String>,
    /// The machine's epoch afterwards.
    epoch: u64,
    /// Its owner.
    host: String,
    #[schema(value_type = std::collections::BTreeMap<String, String>)]
    labels: Pairs,
}

impl From<&roost_types::Event> for Event {
    fn from(event: &roost_types::Event) -> Self {
        Self {
            id: format!("{:032x}", event.id()),
            r#type: EventType(event.kind),
            unix_ms: event.unix_ms,
            machine: event.machine.to_string(),
            project: event.project.as_ref().map(Name::to_string),
            epoch: event.epoch.0,
            host: event.host.to_string(),
            labels: labels_of(event),
        }
    }
}

pub fn labels_of(event: &roost_types::Event) -> Pairs {
    let pairs = PackedLabels::pairs_in(event.labels.as_bytes());
    pairs.map(|(key, value)| (key.into(), value.into())).collect()
}

/// The latest events that hosts still keep.
#[derive(Serialize, ToSchema)]
pub struct Events {
    /// Oldest first.
    events: Vec<Event>,
    /// The hosts that did not answer, and whose events are therefore missing.
    unreachable: Vec<String>,
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Which {
    /// By default a token's own project, and for the operator every machine.
    #[param(value_type = Option<String>, nullable = false, pattern = "^[a-z0-9]([a-z0-9-]{0,61}[a-z0-9])?$")]
    project: Option<Name>,
    /// Only those of machines of this name.
    #[param(value_type = Option<String>, nullable = false, pattern = "^[a-z0-9]([a-z0-9-]{0,61}[a-z0-9])?$")]
    machine: Option<Name>,
    /// Only those of this time or later. By default a stream begins now.
    #[param(format = "uint64", maximum = 18446744073709551615u64)]
    since_unix_ms: Option<u64>,
    /// How many a list may have.
    #[param(minimum = 1, maximum = 1000, default = 100)]
    #[serde(default, deserialize_with = "super::extract::blank_or_number")]
    limit: Option<u64>,
}

/// List what has lately happened to machines, or follow that with `Accept: text/event-stream`
#[utoipa::path(get, path = "/v1/events", operation_id = "list_events", tag = "events", params(Which),
    responses((status = 200,
        description = "The list, or else server-sent events that each have an `Event` as their data",
        content((Events = "application/json"), (String = "text/event-stream")))))]
pub async fn list(
    State(api): State<Arc<Api>>,
    ProjectCall { node }: ProjectCall,
    headers: HeaderMap,
    uri: Uri,
) -> Reply<Response> {
    let Query(Which { project, machine, since_unix_ms, limit }) =
        Query::try_from_uri(&uri).map_err(bad)?;
    let since =
        |since_unix_ms| EventFilter { project, machine, since_unix_ms, ..EventFilter::default() };
    if headers
        .get(ACCEPT)
        .and_then(|it| it.to_str().ok())
        .is_some_and(|it| it.contains(EVENT_STREAM))
    {
        let resumed = headers.get("last-event-id").map(|it| it.to_str().ok()?.parse().ok());
        let resumed = resumed.map(|it| {
            it.ok_or_else(|| bad("Last-Event-ID must be from an `id:` line of this stream"))
        });
        let from = resumed.transpose()?.or(since_unix_ms).unwrap_or_else(|| node.unix_time_ms());
        let news = node.follow_events(since(from)).await?;
        let (sender, text) = mpsc::channel(0);
        let token = bearer(&headers).unwrap_or_default().to_vec();
        let feeding = api.env.spawn_owned(feed(api.clone(), node, token, news, sender));
        let body = Body::from_stream(text.map(move |text| (&feeding, Ok::<_, Infallible>(text)).1));
        let unbuffered = [("x-accel-buffering", "no")];
        return Ok(([(CONTENT_TYPE, EVENT_STREAM), (CACHE_CONTROL, "no-store")], unbuffered, body)
            .into_response());
    }
    let limit @ 1..=MAX_LIMIT = limit.map_or(DEFAULT_LIMIT, |it| it as usize) else {
        return Err(bad(format!("limit must be from 1 to {MAX_LIMIT}; a stream has no limit")));
    };
    let found = node.events(since(since_unix_ms.unwrap_or(0)), limit, true).await?;
    let events = found.events.iter().map(|it| Event::from(&**it)).collect();
    Ok(Json(Events {
        events,
        unreachable: found.unreachable.iter().map(ToString::to_string).collect(),
    })
    .into_response())
}

/// Writes `news` to a client, until that stops reading or its `token` is no longer known to be good.
async fn feed(
    api: Arc<Api>,
    node: Node,
    token: Vec<u8>,
    news: impl Stream<Item = News>,
    mut client: mpsc::Sender<String>,
) {
    let (env, mut news) = (&api.env, std::pin::pin!(news));
    let (mut checked_at, mut write_by) = (env.now(), Instant::default());
    // The first news always goes out, since it tells the client where to resume.
    let first = futures::stream::iter(news.next().await);
    let mut news = std::pin::pin!(first.chain(news.take_until(api.end_of_following.cancelled())));
    while let Some(News { gap, events, resume_unix_ms, is_last }) = news.next().await {
        if env.now() >= checked_at + ACCESS_RECHECK_INTERVAL {
            let caller =
                api.tokens.identify(Some(&token), Some(&node), env.now() + REQUEST_DEADLINE);
            let Ok(Caller::Operator | Caller::Project(_)) = caller.await else { return };
            checked_at = env.now();
        }
        if gap.is_none() && events.is_empty() && env.now() < write_by && !is_last {
            continue;
        }
        let gap =
            gap.map(|host| json!({"type": "gap", "unix_ms": node.unix_time_ms(), "host": host}));
        let mut text = String::new();
        for data in gap.into_iter().chain(events.iter().map(|it| json!(Event::from(&**it)))) {
            let _ = write!(text, "data: {data}\n\n");
        }
        let _ = write!(text, "id: {resume_unix_ms}\n\n");
        let Ok(Ok(())) = env.timeout(EVENTS_UNREAD_TIMEOUT, client.send(text)).await else {
            return;
        };
        if is_last {
            return;
        }
        write_by = env.now() + EVENTS_KEEPALIVE_INTERVAL;
    }
}
