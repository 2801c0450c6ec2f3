//! Secrets: values that hosts put into guests' HTTPS requests. No call returns one.

use std::sync::Arc;

use axum::Json;
use axum::extract::State;
use http::StatusCode;
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use super::Api;
use super::extract::{IdempotencyKey, InPath, Input, Page, ProjectCall, Reply};
use crate::error::ErrorBody;
use crate::secrets::{Changes, SecretName};

/// What to make a secret with.
#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct NewSecret {
    /// What `${secret.NAME}` calls it. Its case does not count.
    #[schema(value_type = String, pattern = "^[A-Za-z0-9_-]{1,128}$")]
    name: SecretName,
    /// Printable ASCII, since it goes into a header.
    #[schema(min_length = 1, max_length = 16384, pattern = "^[ -~]+$")]
    value: String,
    /// The only domains to which it may be sent, which may begin with `*.`. By default, those of the
    /// first rules that use it, which only this call's token or the operator may set.
    #[schema(max_items = 1000)]
    domains: Option<Vec<String>>,
}

/// What to change. What is left out stays as it is.
#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct SecretUpdate {
    /// Replaces its value.
    #[schema(min_length = 1, max_length = 16384, pattern = "^[ -~]+$")]
    value: Option<String>,
    /// Replaces the only domains to which it may be sent. To add any, give `value` too.
    #[schema(max_items = 1000)]
    domains: Option<Vec<String>>,
}

/// A secret, without its value.
#[derive(Serialize, ToSchema)]
pub struct Secret {
    name: String,
    /// The only domains to which it may be sent. A secret that an earlier release made without any has
    /// null. Its rules go on working, and only the operator may add one.
    #[schema(required)]
    domains: Option<Vec<String>>,
    /// Counts its values, from 1.
    version: u64,
    created_unix_ms: u64,
    updated_unix_ms: u64,
}

impl<M> From<roost_fence::secret::Secret<M>> for Secret {
    fn from(stored: roost_fence::secret::Secret<M>) -> Self {
        let roost_fence::secret::Secret { name, version, created_unix_ms, updated_unix_ms, .. } =
            stored;
        let domains = stored.domains.map(|all| all.iter().map(ToString::to_string).collect());
        Self { name, domains, version, created_unix_ms, updated_unix_ms }
    }
}

/// One page of secrets, by name.
#[derive(Serialize, ToSchema)]
pub struct Secrets {
    secrets: Vec<Secret>,
    /// The `after` of the next page, if there is one.
    #[schema(required)]
    next: Option<String>,
}

/// The secret that a call's path names.
#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Path)]
pub struct NamedSecret {
    /// The secret's name.
    #[param(value_type = String, pattern = "^[A-Za-z0-9_-]{1,128}$")]
    name: SecretName,
}

/// Make a secret
#[utoipa::path(post, path = "/v1/secrets", operation_id = "create_secret", tag = "secrets",
    params(IdempotencyKey), request_body = NewSecret,
    responses(
        (status = 201, description = "It is durable, and encrypted", body = Secret),
        (status = 409, description = "The name is taken", body = ErrorBody)))]
pub async fn create(
    State(api): State<Arc<Api>>,
    call: ProjectCall,
    IdempotencyKey(key): IdempotencyKey,
    Input(new): Input<NewSecret>,
) -> Reply<(StatusCode, Json<Secret>)> {
    let changes = Changes { value: Some(new.value), domains: new.domains, metadata: None };
    let made = api.vault()?.create(&call.node, &new.name, changes, false, key.as_deref()).await?;
    Ok((StatusCode::CREATED, Json(made.into())))
}

/// List the caller's own secrets, from the bucket
#[utoipa::path(get, path = "/v1/secrets", operation_id = "list_secrets", tag = "secrets",
    params(Page), responses((status = 200, description = "One page", body = Secrets)))]
pub async fn list(
    State(api): State<Arc<Api>>,
    call: ProjectCall,
    page: Page,
) -> Reply<Json<Secrets>> {
    let (secrets, next) = api
        .vault()?
        .list::<serde::de::IgnoredAny, _>(&call.node, page.after(), page.bounds()?.1, Secret::from)
        .await?;
    Ok(Json(Secrets { secrets, next }))
}

/// Read all of a secret but its value
#[utoipa::path(get, path = "/v1/secrets/{name}", operation_id = "show_secret", tag = "secrets",
    params(NamedSecret), responses((status = 200, description = "The secret", body = Secret)))]
pub async fn show(
    State(api): State<Arc<Api>>,
    call: ProjectCall,
    InPath(path): InPath<NamedSecret>,
) -> Reply<Json<Secret>> {
    Ok(Json(api.vault()?.get(&call.node, &path.name).await?.into()))
}

/// Change a secret
#[utoipa::path(patch, path = "/v1/secrets/{name}", operation_id = "update_secret", tag = "secrets",
    params(NamedSecret), request_body = SecretUpdate,
    responses((status = 200, description = "The change is durable, and every host uses it", body = Secret)))]
pub async fn update(
    State(api): State<Arc<Api>>,
    call: ProjectCall,
    InPath(path): InPath<NamedSecret>,
    Input(SecretUpdate { value, domains }): Input<SecretUpdate>,
) -> Reply<Json<Secret>> {
    let changes = Changes { value, domains, metadata: None };
    Ok(Json(api.vault()?.update(&call.node, &path.name, changes).await?.into()))
}

/// Delete a secret
#[utoipa::path(delete, path = "/v1/secrets/{name}", operation_id = "delete_secret", tag = "secrets",
    params(NamedSecret),
    responses((status = 204, description = "It is gone, and guests' requests that would have had it are refused")))]
pub async fn delete(
    State(api): State<Arc<Api>>,
    call: ProjectCall,
    InPath(path): InPath<NamedSecret>,
) -> Reply<StatusCode> {
    api.vault()?.delete(&call.node, &path.name, None).await?;
    Ok(StatusCode::NO_CONTENT)
}
