//! Saved moments of a machine: keeping them, going back to them, and starting new machines from
//! them.

use std::sync::Arc;

use axum::Json;
use axum::extract::State;
use axum::response::Response;
use http::StatusCode;
use roost_node::{CheckpointInfo, Extras, NewForks};
use roost_types::{Code, Name, Pairs};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use super::Api;
use super::extract::{Forced, IdempotencyKey, IfEpoch, InPath, Input, MachineCall, Named, Reply};
use super::machines::{Labels, Machine, Variables, at_epoch, of_save};
use crate::error::ErrorBody;

/// A machine's memory and root disk at one moment.
#[derive(Serialize, ToSchema)]
pub struct Checkpoint {
    id: String,
    /// When it was made, by the bucket's clock.
    created_unix_ms: u64,
}

impl From<CheckpointInfo> for Checkpoint {
    fn from(checkpoint: CheckpointInfo) -> Self {
        Self { id: checkpoint.id, created_unix_ms: checkpoint.created_unix_ms }
    }
}

/// A machine's checkpoints, oldest first.
#[derive(Serialize, ToSchema)]
pub struct Checkpoints {
    checkpoints: Vec<Checkpoint>,
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Path)]
pub struct Identified {
    /// The checkpoint's id.
    id: String,
}

/// Where to go back to.
#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Restore {
    /// A checkpoint's id.
    checkpoint: String,
}

/// What to fork, and under which name.
#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Fork {
    /// The new machine's name. By default, one like `brisk-vole-7k2m9q4xw0ad`.
    #[schema(value_type = Option<String>, pattern = "^[a-z0-9]([a-z0-9-]{0,61}[a-z0-9])?$")]
    name: Option<Name>,
    /// In place of `name`, how many to make, all from one moment. After a 502, a repeat with the same
    /// `Idempotency-Key` makes the rest, or else gets a final error that names those which exist.
    #[schema(minimum = 1, maximum = 1000)]
    count: Option<u32>,
    /// A checkpoint's id. By default, the machine as it is now.
    checkpoint: Option<String>,
    /// The name of a new volume, which the fork gets. It is a copy of the parent's volume as that is now,
    /// even with `checkpoint`, and lets the fork keep its memory. A machine's token may not ask for one.
    #[schema(value_type = Option<String>, pattern = "^[a-z0-9]([a-z0-9-]{0,61}[a-z0-9])?$")]
    volume: Option<Name>,
    /// By default, its parent's. A machine's token may not give others.
    #[schema(value_type = Option<Labels>)]
    labels: Option<Pairs>,
    /// Added to its parent's `env`, for the commands that start from now on.
    #[schema(value_type = Option<Variables>)]
    env: Option<Pairs>,
}

/// What a fork has made.
#[derive(Serialize, ToSchema)]
#[serde(untagged)]
pub enum Forked {
    /// Without `count`.
    One(Box<Machine>),
    /// With `count`.
    Many { machines: Vec<Machine> },
}

/// Make a checkpoint
#[utoipa::path(post, path = "/v1/machines/{name}/checkpoints", operation_id = "create_checkpoint",
    tag = "checkpoints", params(Named, IfEpoch, IdempotencyKey),
    responses((status = 201, description = "Memory and root disk are durable", body = Checkpoint,
        links(("restore" = (operation_id = "restore", parameters(("name" = "$request.path.name")),
            request_body = json!({"checkpoint": "$response.body#/id"})))))))]
pub async fn create(call: MachineCall, IdempotencyKey(key): IdempotencyKey) -> Reply<Response> {
    let checkpoint = call.node.checkpoint(call.target(), key.as_deref()).await?;
    let (epoch, body) = (checkpoint.epoch, Json(Checkpoint::from(checkpoint)));
    Ok(of_save(&call, at_epoch(epoch, (StatusCode::CREATED, body))))
}

/// List a machine's checkpoints
#[utoipa::path(get, path = "/v1/machines/{name}/checkpoints", operation_id = "list_checkpoints",
    tag = "checkpoints", params(Named, IfEpoch),
    responses((status = 200, description = "All of them", body = Checkpoints)))]
pub async fn list(call: MachineCall) -> Reply<Response> {
    let (checkpoints, epoch) = call.node.checkpoints(call.target()).await?;
    let checkpoints = checkpoints.into_iter().map(Checkpoint::from).collect();
    Ok(at_epoch(epoch, Json(Checkpoints { checkpoints })))
}

/// Delete a checkpoint
#[utoipa::path(delete, path = "/v1/machines/{name}/checkpoints/{id}",
    operation_id = "delete_checkpoint", tag = "checkpoints", params(Named, Identified, IfEpoch),
    responses((status = 204, description = "It is gone; forks of it are unharmed")))]
pub async fn delete(call: MachineCall, InPath(path): InPath<Identified>) -> Reply<Response> {
    Ok(at_epoch(call.node.delete_checkpoint(call.target(), path.id).await?, StatusCode::NO_CONTENT))
}

/// Take a machine back to a checkpoint
#[utoipa::path(post, path = "/v1/machines/{name}/restore", tag = "checkpoints",
    params(Named, IfEpoch, Forced), request_body = Restore,
    responses((status = 200, description = "The root disk went back, durably, and so did memory if `memory_kept` says so; the volume did not", body = Machine)))]
pub async fn restore(
    State(api): State<Arc<Api>>,
    call: MachineCall,
    forced: Forced,
    Input(restore): Input<Restore>,
) -> Reply<Response> {
    let restored = call.node.restore(call.target(), restore.checkpoint, forced.force()).await?;
    Ok(api.present(StatusCode::OK, restored))
}

/// Make a new machine from this one, copying no data
#[utoipa::path(post, path = "/v1/machines/{name}/fork", tag = "checkpoints",
    params(Named, IfEpoch, IdempotencyKey), request_body = Fork,
    responses(
        (status = 201, description = "Each is durable, and has that root disk, a volume only if `volume` asks for one, and that memory if `memory_kept` says so", body = Forked),
        (status = 422, description = "`count` was given with `name` or `volume`, or the parent has no volume to copy, or it no longer keeps the moment of a repeated call", body = ErrorBody),
        (status = 429, description = "The project's quotas have no room for all of them", body = ErrorBody),
        (status = 507, description = "Too few slots are free", body = ErrorBody)))]
pub async fn fork(
    State(api): State<Arc<Api>>,
    call: MachineCall,
    IdempotencyKey(key): IdempotencyKey,
    Input(fork): Input<Fork>,
) -> Reply<Response> {
    if fork.labels.is_some() && !call.may_manage() {
        return Err(Code::Forbidden.because("a machine's token may not set labels").into());
    }
    if fork.volume.is_some() && !call.may_manage() {
        return Err(Code::Forbidden.because("a machine's token may not make volumes").into());
    }
    if fork.volume.is_some() && fork.count.is_some() {
        let why =
            "`volume` names the copy for one fork, so leave out `count`, and make a call for each";
        return Err(Code::Unprocessable.because(why).into());
    }
    call.node.check_labels(fork.labels.as_ref())?;
    let environment = fork.env.unwrap_or_default();
    let extras = Extras {
        life: call.may_make(fork.name.as_ref())?,
        encrypted_environment: api.vault()?.keyring.encrypt_environment(&environment).await?,
        environment,
        labels: fork.labels,
        volume: fork.volume,
        ..Extras::default()
    };
    let (made, epoch) = match (fork.name, fork.count) {
        (name, None) => {
            let forking =
                call.node.fork_with(call.target(), name, fork.checkpoint, &extras, key.as_deref());
            let (child, epoch) = forking.await?;
            (Forked::One(api.describe(child).into()), epoch)
        }
        (None, Some(count)) => {
            let (parent, checkpoint) = (call.target(), fork.checkpoint.as_deref());
            let asked =
                NewForks { parent, count, checkpoint, extras: &extras, key: key.as_deref() };
            let (all, epoch) = call.node.fork_all(asked).await?;
            (Forked::Many { machines: all.into_iter().map(|it| api.describe(it)).collect() }, epoch)
        }
        (Some(_), Some(_)) => {
            return Err(Code::Unprocessable.because("give `name` or `count`, but not both").into());
        }
    };
    Ok(of_save(&call, at_epoch(epoch, (StatusCode::CREATED, Json(made)))))
}
