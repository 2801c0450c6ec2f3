//! Webhooks: where a project's events are posted, or for the operator those of every machine.

mod client;
mod courier;

use std::sync::Arc;

use axum::Json;
use axum::extract::State;
use http::StatusCode;
use roost_node::WebhookSettings;
use roost_types::Name;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

pub use self::courier::SigningCourier;
use super::Api;
use super::events::EventType;
use super::extract::{IdempotencyKey, InPath, Input, Named, Page, ProjectCall, Reply};
use crate::error::ErrorBody;

/// What to make a webhook with.
#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct NewWebhook {
    /// A DNS label. Each project has its own names.
    #[schema(value_type = String, pattern = "^[a-z0-9]([a-z0-9-]{0,61}[a-z0-9])?$")]
    name: Name,
    /// What each event is posted to. It must be an address that guests may reach.
    #[schema(pattern = "^https?://", max_length = 2048)]
    url: String,
    /// The types that it is sent. If there are none, it is sent all.
    types: Option<Vec<EventType>>,
    /// Whether it is sent any.
    #[schema(default = true)]
    enabled: Option<bool>,
}

/// What to change. Whatever is left out stays as it is.
#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct WebhookUpdate {
    /// The events that are waiting go there too.
    #[schema(pattern = "^https?://", max_length = 2048)]
    url: Option<String>,
    /// The types that it is sent. If there are none, it is sent all.
    types: Option<Vec<EventType>>,
    /// While it is false, events are dropped.
    enabled: Option<bool>,
}

/// A webhook.
#[derive(Serialize, ToSchema)]
pub struct Webhook {
    name: String,
    url: String,
    types: Vec<EventType>,
    enabled: bool,
    /// What its posts are signed with. Only the call that makes it gives this.
    #[serde(skip_serializing_if = "Option::is_none")]
    secret: Option<String>,
    /// Only the call that reads one webhook gives this.
    #[serde(skip_serializing_if = "Option::is_none")]
    delivery: Option<Delivery>,
}

/// How the posts to a webhook are going.
#[derive(Serialize, ToSchema)]
pub struct Delivery {
    /// How many events are waiting, or are being posted.
    pending: u64,
    /// How many have been given up, or were waiting on a host that has crashed.
    given_up: u64,
    /// When a host was last lost, if one has been since the webhook was made. Its last events may have been lost too, and not counted.
    #[schema(required)]
    gap_unix_ms: Option<u64>,
    /// Why a host's latest post failed, if one's did.
    #[schema(required)]
    error: Option<String>,
}

fn describe(name: &Name, webhook: roost_node::Webhook) -> Webhook {
    let WebhookSettings { url, kinds, is_enabled: enabled, .. } = webhook.settings;
    let types = kinds.into_iter().map(EventType).collect();
    Webhook { name: name.to_string(), url, types, enabled, secret: None, delivery: None }
}

/// Each of the kinds among `types`, once.
pub fn kinds_of(types: &[EventType]) -> Vec<roost_types::EventKind> {
    let all = roost_types::EventKind::ALL.map(|it| it.0).into_iter();
    all.filter(|kind| types.iter().any(|it| it.0 == *kind)).collect()
}

/// One page of the caller's webhooks, by name.
#[derive(Serialize, ToSchema)]
pub struct Webhooks {
    webhooks: Vec<Webhook>,
    /// The `after` of the next page, if there is one.
    #[schema(required)]
    next: Option<String>,
}

/// Make a webhook
#[utoipa::path(post, path = "/v1/webhooks", operation_id = "create_webhook", tag = "events",
    params(IdempotencyKey), request_body = NewWebhook,
    responses(
        (status = 201, description = "It is durable, and is sent every later event", body = Webhook),
        (status = 409, description = "The name is taken", body = ErrorBody)))]
pub async fn create(
    State(api): State<Arc<Api>>,
    call: ProjectCall,
    IdempotencyKey(key): IdempotencyKey,
    Input(NewWebhook { name, url, types, enabled }): Input<NewWebhook>,
) -> Reply<(StatusCode, Json<Webhook>)> {
    if name.project().is_some() {
        return Err(super::extract::bad("a webhook's name must be a DNS label"));
    }
    let courier = api.courier()?;
    courier.check_url(&url).await?;
    let secret = courier.encrypt(&courier::new_secret()).await?;
    let (kinds, is_enabled) = (kinds_of(&types.unwrap_or_default()), enabled.unwrap_or(true));
    let settings = WebhookSettings { url, kinds, is_enabled, secret, e2b_name: None };
    let made = call.node.create_webhook(&name, settings, key.as_deref()).await?;
    let secret =
        courier.decrypt(&made.settings.secret).await.map_err(|it| it.after_possible_effect())?;
    Ok((StatusCode::CREATED, Json(Webhook { secret: Some(secret), ..describe(&name, made) })))
}

/// List webhooks
#[utoipa::path(get, path = "/v1/webhooks", operation_id = "list_webhooks", tag = "events",
    params(Page), responses((status = 200, description = "One page", body = Webhooks)))]
pub async fn list(call: ProjectCall, page: Page) -> Reply<Json<Webhooks>> {
    let list = async |after: Option<Name>, limit| {
        let all = call.node.webhooks().await?.into_iter();
        Ok(all.filter(|(name, _)| Some(name) > after.as_ref()).take(limit).collect())
    };
    let (found, next) = page.of(list, |it: &(Name, roost_node::Webhook)| &it.0).await?;
    let webhooks = found.into_iter().map(|(name, it)| describe(&name, it)).collect();
    Ok(Json(Webhooks { webhooks, next }))
}

/// Read a webhook, and how the posts to it are going
#[utoipa::path(get, path = "/v1/webhooks/{name}", operation_id = "show_webhook", tag = "events",
    params(Named), responses((status = 200, description = "The webhook", body = Webhook)))]
pub async fn show(
    call: ProjectCall,
    InPath(Named { name }): InPath<Named>,
) -> Reply<Json<Webhook>> {
    let webhook = call.node.webhook(&name).await?;
    let roost_node::Backlog { pending, given_up, failure } =
        call.node.webhook_backlog(&name).await?;
    let gap_unix_ms = call.node.webhook_gap(&webhook).await?;
    let delivery = Some(Delivery { pending, given_up, gap_unix_ms, error: failure.map(|it| it.1) });
    Ok(Json(Webhook { delivery, ..describe(&name, webhook) }))
}

/// Change a webhook
#[utoipa::path(patch, path = "/v1/webhooks/{name}", operation_id = "update_webhook", tag = "events",
    params(Named), request_body = WebhookUpdate,
    responses((status = 200, description = "It is durable. A host that is cut off follows within a minute", body = Webhook)))]
pub async fn update(
    State(api): State<Arc<Api>>,
    call: ProjectCall,
    InPath(Named { name }): InPath<Named>,
    Input(new): Input<WebhookUpdate>,
) -> Reply<Json<Webhook>> {
    new.check(&api).await?;
    Ok(Json(describe(&name, call.node.update_webhook(&name, |it| new.apply(it)).await?)))
}

impl WebhookUpdate {
    pub fn new(url: Option<String>, types: Option<Vec<EventType>>, enabled: Option<bool>) -> Self {
        Self { url, types, enabled }
    }

    pub async fn check(&self, api: &Api) -> roost_types::Result<()> {
        let Some(url) = &self.url else { return Ok(()) };
        api.courier()?.check_url(url).await
    }

    pub fn apply(&self, settings: &mut WebhookSettings) {
        self.url.iter().for_each(|url| settings.url.clone_from(url));
        self.types.iter().for_each(|types| settings.kinds = kinds_of(types));
        settings.is_enabled = self.enabled.unwrap_or(settings.is_enabled);
    }
}

/// Delete a webhook
#[utoipa::path(delete, path = "/v1/webhooks/{name}", operation_id = "delete_webhook", tag = "events",
    params(Named), responses((status = 204, description = "It is gone, with the events that were waiting for it")))]
pub async fn delete(call: ProjectCall, InPath(Named { name }): InPath<Named>) -> Reply<StatusCode> {
    call.node.delete_webhook(&name).await?;
    Ok(StatusCode::NO_CONTENT)
}
