//! Volumes: disks that outlive machines, and keep every acknowledged write.

use axum::Json;
use http::StatusCode;
use roost_node::VolumeInfo;
use roost_types::Name;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::extract::{IdempotencyKey, InPath, Input, Named, Page, ProjectCall, Reply};
use super::stamps::{Stamped, WithStamps};
use crate::error::ErrorBody;

/// What to make a volume with.
#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct NewVolume {
    /// A DNS label.
    #[schema(value_type = String, pattern = "^[a-z0-9]([a-z0-9-]{0,61}[a-z0-9])?$")]
    name: Name,
    #[schema(minimum = 1, maximum = 1048576)]
    size_mib: u32,
}

/// A volume.
#[derive(Serialize, ToSchema)]
pub struct Volume {
    name: String,
    size_mib: u32,
    /// The machine that it is attached to.
    #[schema(required)]
    machine: Option<String>,
    /// Only in a list with `stamps`.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    stamp: Option<String>,
}

impl From<VolumeInfo> for Volume {
    fn from(volume: VolumeInfo) -> Self {
        let machine = volume.machine.map(|machine| machine.to_string());
        Self { name: volume.name.to_string(), size_mib: volume.size_mib, machine, stamp: None }
    }
}

/// One page of volumes, by name.
#[derive(Serialize, ToSchema)]
pub struct Volumes {
    volumes: Vec<Volume>,
    /// The `after` of the next page, if there is one.
    #[schema(required)]
    next: Option<String>,
}

/// Make a volume
#[utoipa::path(post, path = "/v1/volumes", operation_id = "create_volume", tag = "volumes",
    params(IdempotencyKey), request_body = NewVolume,
    responses(
        (status = 201, description = "It is durable, and all zeros", body = Volume),
        (status = 409, description = "The name is taken", body = ErrorBody),
        (status = 429, description = "Its project's quota has no room for it", body = ErrorBody)))]
pub async fn create(
    call: ProjectCall,
    IdempotencyKey(key): IdempotencyKey,
    Input(new): Input<NewVolume>,
) -> Reply<(StatusCode, Json<Volume>)> {
    let volume = call.node.create_volume(new.name, new.size_mib, key.as_deref()).await?;
    Ok((StatusCode::CREATED, Json(volume.into())))
}

/// List volumes, from this host's replica, which may lag
#[utoipa::path(get, path = "/v1/volumes", operation_id = "list_volumes", tag = "volumes",
    params(Page, WithStamps), responses((status = 200, description = "One page", body = Volumes)))]
pub async fn list(call: ProjectCall, page: Page, stamps: WithStamps) -> Reply<Json<Volumes>> {
    let list = async |after: Option<Name>, limit| call.node.volumes(after.as_ref(), limit).await;
    let (volumes, next) = page.of(list, |volume| &volume.name).await?;
    let show =
        |it: VolumeInfo| Volume { stamp: it.stamp.and_then(|at| stamps.show(&at)), ..it.into() };
    Ok(Json(Volumes { volumes: volumes.into_iter().map(show).collect(), next }))
}

/// Read a volume's status
#[utoipa::path(get, path = "/v1/volumes/{name}", operation_id = "show_volume", tag = "volumes",
    params(Named), responses((status = 200, description = "The volume", body = Volume)))]
pub async fn show(call: ProjectCall, InPath(path): InPath<Named>) -> Reply<Json<Volume>> {
    Ok(Json(call.node.volume(&path.name).await?.into()))
}

/// Delete a volume
#[utoipa::path(delete, path = "/v1/volumes/{name}", operation_id = "delete_volume", tag = "volumes",
    params(Stamped),
    responses(
        (status = 204, description = "It is gone"),
        (status = 409, description = "It is attached to a machine", body = ErrorBody)))]
pub async fn delete(call: ProjectCall, InPath(path): InPath<Stamped>) -> Reply<StatusCode> {
    match path.split()? {
        (name, Some(stamp)) => call.node.delete_listed_volume(&name, stamp).await?,
        (name, None) => call.node.delete_volume(&name).await?,
    }
    Ok(StatusCode::NO_CONTENT)
}
