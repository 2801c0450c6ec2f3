//! Tokens for single machines, and for projects.

use std::sync::Arc;

use axum::Json;
use axum::extract::State;
use http::{HeaderMap, StatusCode};
use roost_fence::record::TokenTerms;
use roost_node::TokenInfo;
use roost_types::{Code, Name};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use super::Api;
use super::extract::{IdempotencyKey, InPath, Input, Page, ProjectCall, Reply, bad, bearer};
use crate::auth::TokenRequest;
use crate::error::ErrorBody;

const DEFAULT_LIFE_S: u32 = 86_400;

/// What to make a token for: either some machines, or a project.
#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct NewToken {
    /// Names of machines. For each, the token is good for the machine that has the name now, or for
    /// the next one if the name is free and no project takes it, and only until that machine is deleted. A
    /// project may name only machines that it has.
    #[schema(value_type = Option<Vec<Label>>, min_items = 1)]
    machines: Option<Vec<Name>>,
    /// A project's name. Only the operator may make a token for a project.
    #[schema(value_type = Option<String>, pattern = "^[a-z0-9]([a-z0-9-]{0,58}[a-z0-9])?$")]
    project: Option<Name>,
    /// How long it is good for. One that a project's token makes ends with that token at the latest.
    #[schema(default = 86400, minimum = 1, format = Int64, maximum = 4294967295u32)]
    expires_in_s: Option<u32>,
}

/// A DNS label.
#[derive(ToSchema)]
#[schema(pattern = "^[a-z0-9]([a-z0-9-]{0,61}[a-z0-9])?$")]
struct Label(#[expect(dead_code, reason = "it only describes a `Name`")] String);

/// A token for a project, or for some machines' addresses and the calls on those machines.
#[derive(Serialize, ToSchema)]
pub struct Token {
    /// What to revoke it by. It is no secret.
    id: String,
    /// The secret. Only the call that made it tells it, or a repeat of that call, and it is kept nowhere.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    token: Option<String>,
    /// The project that it is for, or whose token made it.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>, nullable = false)]
    project: Option<Name>,
    /// The only machines that it is good for. A list leaves this out.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    #[schema(value_type = Option<Vec<String>>, nullable = false)]
    machines: Vec<Name>,
    /// Those of `machines` that have been deleted. It is not good for a new machine of such a name.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    #[schema(value_type = Option<Vec<String>>, nullable = false)]
    deleted_machines: Vec<Name>,
    /// When it stops being good, by the bucket's clock.
    expires_unix_ms: u64,
}

impl From<TokenInfo> for Token {
    fn from(TokenInfo { id, expires_unix_ms }: TokenInfo) -> Self {
        Self {
            id: id.to_string(),
            project: id.project(),
            token: None,
            machines: Vec::new(),
            deleted_machines: Vec::new(),
            expires_unix_ms,
        }
    }
}

/// One page of tokens, by id.
#[derive(Serialize, ToSchema)]
pub struct Tokens {
    tokens: Vec<Token>,
    /// The `after` of the next page, if there is one.
    #[schema(required)]
    next: Option<String>,
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Path)]
pub struct Identified {
    /// The token's id.
    #[param(value_type = String, pattern = "^([a-z0-9]([a-z0-9-]{0,58}[a-z0-9])?__)?[0-9a-f]{32}$")]
    id: Name,
}

/// Make a token for some machines, or for a project
#[utoipa::path(post, path = "/v1/tokens", operation_id = "create_token", tag = "tokens",
    params(IdempotencyKey), request_body = NewToken,
    responses((status = 201, description = "It is durable, and good on every host", body = Token),
        (status = 422, description = "Both `machines` and `project` were given, or neither", body = ErrorBody)))]
pub async fn create(
    State(api): State<Arc<Api>>,
    call: ProjectCall,
    headers: HeaderMap,
    IdempotencyKey(key): IdempotencyKey,
    Input(NewToken { machines, project, expires_in_s }): Input<NewToken>,
) -> Reply<(StatusCode, Json<Token>)> {
    if machines.as_ref().is_some_and(Vec::is_empty) || expires_in_s == Some(0) {
        return Err(bad("a token needs at least one machine, and at least a second to live"));
    }
    if machines.is_some() == project.is_some() {
        return Err(Code::Unprocessable.because("give either `machines` or `project`").into());
    }
    if project.is_some() && call.node.project().is_some() {
        return Err(Code::Forbidden
            .because("only the operator may make a token for a project")
            .into());
    }
    let (machines, project) =
        (machines.unwrap_or_default(), project.or(call.node.project().cloned()));
    machines.iter().try_for_each(Name::validate_unqualified)?;
    let life_ms = u64::from(expires_in_s.unwrap_or(DEFAULT_LIFE_S)) * 1000;
    api.tokens.check_room(&machines)?;
    let (bearer, asked) = (bearer(&headers), serde_json::json!([key, machines, project, life_ms]));
    let request = key.and(bearer).map(|bearer| TokenRequest::new(bearer, &asked));
    let mint = |terms: &TokenTerms| {
        let secret = request.as_ref().map_or_else(rand::random, |it| it.secret(terms.salt));
        let claimed = machines.iter().cloned().zip(terms.lives.iter().copied()).collect();
        match bearer.and_then(|token| api.tokens.info(token)) {
            Some(maker) => api.tokens.mint_under(secret, maker, claimed, terms.expires_unix_ms),
            None => api.tokens.mint(secret, project.clone(), claimed, terms.expires_unix_ms),
        }
    };
    let name = request.as_ref().map(TokenRequest::name);
    let (info, secret) = call.node.make_token(name.as_ref(), &machines, life_ms, mint).await?;
    tracing::info!(id = %info.id, ?machines, "made a token");
    Ok((StatusCode::CREATED, Json(Token { token: Some(secret), machines, ..info.into() })))
}

/// List tokens, from this host's replica, which may lag
#[utoipa::path(get, path = "/v1/tokens", operation_id = "list_tokens", tag = "tokens",
    params(Page), responses((status = 200, description = "One page", body = Tokens)))]
pub async fn list(call: ProjectCall, page: Page) -> Reply<Json<Tokens>> {
    call.node.until_lists_are_open().await?;
    let list = async |after: Option<Name>, limit| Ok(call.node.tokens(after.as_ref(), limit));
    let (tokens, next) = page.of(list, |token| &token.id).await?;
    Ok(Json(Tokens { tokens: tokens.into_iter().map(Token::from).collect(), next }))
}

/// Read what a token is good for
#[utoipa::path(get, path = "/v1/tokens/{id}", operation_id = "show_token", tag = "tokens",
    params(Identified), responses((status = 200, description = "All but its secret", body = Token)))]
pub async fn show(call: ProjectCall, InPath(path): InPath<Identified>) -> Reply<Json<Token>> {
    let (info, machines, deleted_machines) = call.node.token(&path.id).await?;
    Ok(Json(Token { machines, deleted_machines, ..info.into() }))
}

/// Revoke a token
#[utoipa::path(delete, path = "/v1/tokens/{id}", operation_id = "revoke_token", tag = "tokens",
    params(Identified),
    responses((status = 204, description = "This host refuses it now, and the others once gossip reaches them")))]
pub async fn revoke(call: ProjectCall, InPath(path): InPath<Identified>) -> Reply<StatusCode> {
    call.node.revoke_token(&path.id).await?;
    Ok(StatusCode::NO_CONTENT)
}
