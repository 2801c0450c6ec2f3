//! E2B's secrets, which are the same as those of `/v1/secrets`.

use std::num::NonZero;
use std::sync::Arc;

use axum::Json;
use axum::extract::{Query, State};
use axum::response::{IntoResponse, Response};
use http::{StatusCode, Uri};
use roost_fence::secret::Secret;
use roost_node::Node;
use roost_types::{Code, Pairs, Result};
use serde::Deserialize;
use serde_json::{Value, json};

use super::templates::date;
use crate::api::Api;
use crate::api::extract::{IdempotencyKey, InPath, Input, ProjectCall, Reply, bad};
use crate::secrets::{Changes, SecretName, placeholder};

/// What only ids begin with. An id ends in its secret's name, by which it is found.
const ID_PREFIX: &str = "sec_";
const MAX_PAGE: usize = 100;

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct NewSecret {
    name: String,
    value: String,
    metadata: Option<Pairs>,
    randomized_placeholder: Option<bool>,
}

#[derive(Deserialize)]
pub struct SecretUpdate {
    value: String,
    metadata: Option<Pairs>,
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct Options {
    limit: Option<NonZero<usize>>,
    #[serde(default)]
    next_token: String,
    include_placeholder: Option<bool>,
}

fn describe(secret: &Secret, shows_placeholder: bool) -> Value {
    let mut shown = json!({
        "secretID": format!("{ID_PREFIX}{}_{}", secret.id, secret.name),
        "name": secret.name.to_ascii_lowercase(),
        "currentVersion": secret.version,
        "metadata": secret.metadata,
        "createdAt": date(secret.created_unix_ms),
        "updatedAt": date(secret.updated_unix_ms),
        "randomizedPlaceholder": secret.handle.is_some(),
    });
    if shows_placeholder {
        shown["placeholder"] = placeholder(secret).into();
    }
    shown
}

/// The name in a path, and the rest of the id if it is one.
fn parse(path: &str) -> Result<(SecretName, Option<&str>)> {
    let by_id = path.strip_prefix(ID_PREFIX).and_then(|it| it.split_once('_'));
    let (id, name) = by_id.map_or((None, path), |(id, name)| (Some(id), name));
    Ok((name.parse().map_err(|_| Code::NotFound.because("there is no such secret"))?, id))
}

/// The name that a path means, by itself or by an id.
async fn name_in(path: &str, api: &Api, node: &Node) -> Result<SecretName> {
    match parse(path)? {
        (name, Some(id)) if api.vault()?.get(node, &name).await?.id != id => Err(name.not_found()),
        (name, _) => Ok(name),
    }
}

pub async fn create(
    State(api): State<Arc<Api>>,
    call: ProjectCall,
    IdempotencyKey(key): IdempotencyKey,
    Input(new): Input<NewSecret>,
) -> Reply<(StatusCode, Json<Value>)> {
    let name: SecretName = new.name.to_ascii_lowercase().parse()?;
    if name.as_str().starts_with(ID_PREFIX) {
        return Err(bad(format!("only ids begin with {ID_PREFIX}: choose another name")));
    }
    let changes = Changes { value: Some(new.value), metadata: new.metadata, domains: None };
    let has_handle = new.randomized_placeholder == Some(true);
    let made = api.vault()?.create(&call.node, &name, changes, has_handle, key.as_deref()).await?;
    Ok((StatusCode::CREATED, Json(describe(&made, true))))
}

pub async fn list(State(api): State<Arc<Api>>, call: ProjectCall, uri: Uri) -> Reply<Response> {
    let Query(Options { limit, next_token, .. }) = Query::try_from_uri(&uri).map_err(bad)?;
    let limit = limit.map_or(MAX_PAGE, |it| it.get().min(MAX_PAGE));
    let shown = |it| super::as_text(&describe(&it, true));
    let (secrets, next) = api.vault()?.list(&call.node, &next_token, limit, shown).await?;
    Ok((next.map(|it| [("x-next-token", it)]), Json(secrets)).into_response())
}

pub async fn show(
    State(api): State<Arc<Api>>,
    call: ProjectCall,
    InPath(path): InPath<String>,
    uri: Uri,
) -> Reply<Json<Value>> {
    let Query(Options { include_placeholder, .. }) = Query::try_from_uri(&uri).map_err(bad)?;
    let secret = api.vault()?.get(&call.node, &name_in(&path, &api, &call.node).await?).await?;
    Ok(Json(describe(&secret, include_placeholder != Some(false))))
}

pub async fn update(
    State(api): State<Arc<Api>>,
    call: ProjectCall,
    InPath(path): InPath<String>,
    Input(new): Input<SecretUpdate>,
) -> Reply<Json<Value>> {
    let changes = Changes { value: Some(new.value), metadata: new.metadata, domains: None };
    let name = name_in(&path, &api, &call.node).await?;
    Ok(Json(describe(&api.vault()?.update(&call.node, &name, changes).await?, false)))
}

pub async fn delete(
    State(api): State<Arc<Api>>,
    call: ProjectCall,
    InPath(path): InPath<String>,
) -> Reply<StatusCode> {
    let (name, id) = parse(&path)?;
    api.vault()?.delete(&call.node, &name, id).await?;
    Ok(StatusCode::NO_CONTENT)
}
