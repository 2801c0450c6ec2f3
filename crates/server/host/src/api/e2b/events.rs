//! Sandboxes' events and webhooks, as E2B has them.

use std::sync::Arc;

use axum::extract::{Query, State};
use axum::routing::get;
use axum::{Json, Router};
use base64::Engine;
use base64::engine::general_purpose::STANDARD_NO_PAD;
use http::{Request, StatusCode, Uri, request};
use ring::digest::{SHA256, digest};
use roost_node::{EventFilter, Node, Webhook, WebhookSettings};
use roost_types::{Code, Event, EventKind, Name};
use serde::Deserialize;
use serde_json::{Value, json};

use super::templates::date;
use crate::api::Api;
use crate::api::events::{EventType, MAX_LIMIT, labels_of};
use crate::api::extract::{InPath, Input, Named, ProjectCall, Reply, bad};
use crate::api::webhooks::{WebhookUpdate, kinds_of};

/// Each kind that E2B has, with its type and its label there.
const TYPES: [(EventKind, &str, &str); 6] = [
    (EventKind::Created, "sandbox.lifecycle.created", "create"),
    (EventKind::Woke, "sandbox.lifecycle.resumed", "resume"),
    (EventKind::Slept, "sandbox.lifecycle.paused", "pause"),
    (EventKind::Updated, "sandbox.lifecycle.updated", "update"),
    (EventKind::Checkpointed, "sandbox.lifecycle.checkpointed", "checkpoint"),
    (EventKind::Deleted, "sandbox.lifecycle.killed", "kill"),
];
/// E2B's own limit.
const MAX_PAGE: usize = 100;
const MAX_TEXT_BYTES: usize = 1024;

pub fn routes() -> Router<Arc<Api>> {
    let of_all = async |call: ProjectCall, uri: Uri| list(&call.node, None, &uri).await;
    let of_one = async |call: ProjectCall, InPath(Named { name }), uri: Uri| {
        list(&call.node, Some(name), &uri).await
    };
    Router::new()
        .route("/events/sandboxes", get(of_all))
        .route("/events/sandboxes/{name}", get(of_one))
        .route("/events/webhooks", get(list_webhooks).post(create_webhook))
        .route(
            "/events/webhooks/{name}",
            get(show_webhook).patch(update_webhook).delete(delete_webhook),
        )
}

/// The types that `names` stand for. No names stand for all.
fn types_of(names: &[String]) -> Reply<Vec<EventType>> {
    let all = TYPES.map(|it| it.1);
    if let Some(other) = names.iter().find(|name| !all.contains(&name.as_str())) {
        return Err(bad(format!("{other:?} is not one of {}", all.join(", "))));
    }
    let chosen =
        TYPES.iter().filter(|it| names.is_empty() || names.iter().any(|name| name == it.1));
    Ok(chosen.map(|it| EventType(it.0)).collect())
}

fn type_and_label(kind: EventKind) -> (Option<&'static str>, Option<&'static str>) {
    TYPES.iter().find(|it| it.0 == kind).map(|it| (it.1, it.2)).unzip()
}

fn uuid(number: u128) -> String {
    let hex = format!("{number:032x}");
    [&hex[..8], &hex[8..12], &hex[12..16], &hex[16..20], &hex[20..]].join("-")
}

fn team(project: Option<&Name>) -> &str {
    project.map_or("", Name::as_str)
}

/// E2B's lists have one spelling of these `fields`, and its webhooks another.
fn describe(event: &Event, version: &str, fields: [&str; 6]) -> Value {
    let Event { machine, image, epoch, .. } = event;
    let (kind, timestamp) = (type_and_label(event.kind).0, date(event.unix_ms));
    let mut all =
        json!({"version": version, "id": uuid(event.id()), "type": kind, "timestamp": timestamp});
    let data = json!({"sandbox_metadata": labels_of(event)});
    let values = [
        data,
        json!(machine),
        json!(format!("{machine}-{epoch}")),
        json!(team(event.project.as_ref())),
        json!(image.unqualified()),
        json!(""),
    ];
    fields.into_iter().zip(values).for_each(|(field, value)| all[field] = value);
    all
}

/// Finishes the post of an event to the webhook `id`.
pub fn sign(
    post: request::Builder,
    id: &Name,
    secret: &str,
    event: &Event,
) -> http::Result<Request<String>> {
    let fields = [
        "event_data",
        "sandbox_id",
        "sandbox_execution_id",
        "sandbox_team_id",
        "sandbox_template_id",
        "sandbox_build_id",
    ];
    let mut body = describe(event, "v2", fields);
    (body["event_category"], body["event_label"]) =
        ("lifecycle".into(), type_and_label(event.kind).1.into());
    let body = body.to_string();
    post.header("e2b-webhook-id", id.as_str())
        .header("e2b-delivery-id", uuid(rand::random()))
        .header("e2b-signature-version", "v1")
        .header(
            "e2b-signature",
            STANDARD_NO_PAD.encode(digest(&SHA256, [secret, &body].concat().as_bytes())),
        )
        .body(body)
}

async fn list(node: &Node, machine: Option<Name>, uri: &Uri) -> Reply<Json<Value>> {
    #[derive(Deserialize)]
    #[serde(rename_all = "camelCase")]
    struct Page {
        offset: Option<u32>,
        limit: Option<usize>,
        order_asc: Option<bool>,
    }
    let Query(Page { offset, limit, order_asc }) = Query::try_from_uri(uri).map_err(bad)?;
    let (offset, limit, is_newest) =
        (offset.unwrap_or(0) as usize, limit.unwrap_or(10), order_asc != Some(true));
    if !(1..=MAX_PAGE).contains(&limit) || offset + limit > MAX_LIMIT {
        return Err(bad(format!(
            "limit must be from 1 to {MAX_PAGE}, and with offset at most {MAX_LIMIT}"
        )));
    }
    let Query::<Vec<(String, String)>>(pairs) = Query::try_from_uri(uri).map_err(bad)?;
    let names = Vec::from_iter(pairs.into_iter().filter(|it| it.0 == "types").map(|it| it.1));
    let filter = EventFilter {
        machine,
        kinds: kinds_of(&types_of(&names)?),
        only_sandboxes: true,
        ..EventFilter::default()
    };
    let mut found = node.events(filter, offset + limit, is_newest).await?;
    if let Some(host) = found.unreachable.first().filter(|_| found.awaits_a_host) {
        return Err(Code::Unavailable
            .because(format!("host {host} keeps some events, and did not answer"))
            .into());
    }
    if is_newest {
        found.events.reverse();
    }
    let fields = [
        "eventData",
        "sandboxId",
        "sandboxExecutionId",
        "sandboxTeamId",
        "sandboxTemplateId",
        "sandboxBuildId",
    ];
    Ok(Json(found.events.iter().skip(offset).map(|it| describe(it, "v1", fields)).collect()))
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct Given {
    name: Option<String>,
    url: Option<String>,
    enabled: Option<bool>,
    events: Option<Vec<String>>,
    signature_secret: Option<String>,
}

impl Given {
    /// Checks it, and gives the change that it makes to a webhook's settings.
    async fn into_change(self, api: &Api) -> Reply<impl Fn(&mut WebhookSettings) + use<>> {
        let Self { name, url, enabled, events, signature_secret: mut secret } = self;
        if name.iter().chain(&secret).any(|it| !(1..=MAX_TEXT_BYTES).contains(&it.len())) {
            return Err(bad(format!(
                "name and signatureSecret must have 1 to {MAX_TEXT_BYTES} bytes"
            )));
        }
        let update = WebhookUpdate::new(url, events.as_deref().map(types_of).transpose()?, enabled);
        update.check(api).await?;
        if let Some(secret) = &mut secret {
            *secret = api.courier()?.encrypt(secret).await?;
        }
        Ok(move |settings: &mut WebhookSettings| {
            update.apply(settings);
            secret.iter().for_each(|it| settings.secret.clone_from(it));
            name.iter().for_each(|it| settings.e2b_name = Some(it.clone()));
        })
    }
}

/// None for a webhook that was made through Roost's own API.
fn describe_webhook(
    node: &Node,
    id: &Name,
    Webhook { settings, created_unix_ms, .. }: Webhook,
) -> Option<Value> {
    Some(json!({
        "id": id,
        "teamId": team(node.project()),
        "name": settings.e2b_name?,
        "createdAt": date(created_unix_ms),
        "enabled": settings.is_enabled,
        "url": settings.url,
        "events": Vec::from_iter(settings.kinds.iter().filter_map(|it| type_and_label(*it).0)),
    }))
}

async fn find(node: &Node, id: &Name) -> Reply<Value> {
    let other = || Code::NotFound.because(format!("webhook {id} is at /v1/webhooks/{id}")).into();
    describe_webhook(node, id, node.webhook(id).await?).ok_or_else(other)
}

async fn create_webhook(
    State(api): State<Arc<Api>>,
    ProjectCall { node }: ProjectCall,
    Input(given): Input<Given>,
) -> Reply<(StatusCode, Json<Option<Value>>)> {
    if [&given.name, &given.url, &given.signature_secret].contains(&&None) {
        return Err(bad("a webhook needs name, url and signatureSecret"));
    }
    let ((url, secret, e2b_name), kinds) = (Default::default(), kinds_of(&types_of(&[])?));
    let mut settings = WebhookSettings { url, kinds, is_enabled: true, secret, e2b_name };
    given.into_change(&api).await?(&mut settings);
    let id = Name::try_from(uuid(rand::random()))?;
    Ok((
        StatusCode::CREATED,
        Json(describe_webhook(&node, &id, node.create_webhook(&id, settings, None).await?)),
    ))
}

async fn list_webhooks(ProjectCall { node }: ProjectCall) -> Reply<Json<Value>> {
    let all = node.webhooks().await?.into_iter();
    Ok(Json(all.filter_map(|(id, it)| describe_webhook(&node, &id, it)).collect()))
}

async fn show_webhook(
    call: ProjectCall,
    InPath(Named { name }): InPath<Named>,
) -> Reply<Json<Value>> {
    find(&call.node, &name).await.map(Json)
}

async fn update_webhook(
    State(api): State<Arc<Api>>,
    ProjectCall { node }: ProjectCall,
    InPath(Named { name }): InPath<Named>,
    Input(given): Input<Given>,
) -> Reply<Json<Option<Value>>> {
    find(&node, &name).await?;
    let changed = node.update_webhook(&name, given.into_change(&api).await?).await?;
    Ok(Json(describe_webhook(&node, &name, changed)))
}

async fn delete_webhook(call: ProjectCall, InPath(Named { name }): InPath<Named>) -> Reply<()> {
    find(&call.node, &name).await?;
    Ok(call.node.delete_webhook(&name).await?)
}
