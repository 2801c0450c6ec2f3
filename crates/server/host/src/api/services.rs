//! A machine's service: the command that its guest keeps running.

use axum::Json;
use axum::response::Response;
use roost_types::Code;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::extract::{IfEpoch, Input, MachineCall, Named, Reply};
use super::machines::at_epoch;

/// What a machine is to keep running.
#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct NewService {
    /// A shell command that it runs at every boot, and again whenever that fails. A probe runs none.
    #[schema(min_length = 1, max_length = 1024, pattern = r"^[^\x00]*$")]
    command: String,
}

/// What a machine keeps running.
#[derive(Serialize, ToSchema)]
pub struct Service {
    /// A shell command, or null if it has none.
    #[schema(required)]
    command: Option<String>,
}

/// Read a machine's service, which does not wake it
#[utoipa::path(get, path = "/v1/machines/{name}/service", operation_id = "show_service",
    tag = "machines", params(Named, IfEpoch),
    responses((status = 200, description = "From its owner, or else from the bucket", body = Service)))]
pub async fn show(call: MachineCall) -> Reply<Response> {
    let machine = call.node.machine(call.target()).await?;
    let why = "neither the machine's host nor the bucket can be reached";
    let profile = machine.profile.ok_or_else(|| Code::Unavailable.because(why))?;
    Ok(at_epoch(machine.epoch, Json(Service { command: profile.service.clone() })))
}

/// Give a machine a service, in place of any that it has
#[utoipa::path(put, path = "/v1/machines/{name}/service", operation_id = "set_service",
    tag = "machines", params(Named, IfEpoch), request_body = NewService,
    responses((status = 200, description = "It is durable. The guest starts it now, or at its next wake", body = Service)))]
pub async fn set(call: MachineCall, Input(new): Input<NewService>) -> Reply<Response> {
    let command = Some(new.command);
    let epoch = call.node.set_service(call.target(), command.clone()).await?;
    Ok(at_epoch(epoch, Json(Service { command })))
}

/// Remove a machine's service
#[utoipa::path(delete, path = "/v1/machines/{name}/service", operation_id = "delete_service",
    tag = "machines", params(Named, IfEpoch),
    responses((status = 200, description = "It is durable. The guest stops it now, or at its next wake", body = Service)))]
pub async fn delete(call: MachineCall) -> Reply<Response> {
    let epoch = call.node.set_service(call.target(), None).await?;
    Ok(at_epoch(epoch, Json(Service { command: None })))
}
