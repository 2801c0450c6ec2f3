//! Projects, and their quotas. These calls are only the operator's.

use std::sync::Arc;

use axum::Json;
use axum::extract::State;
use http::StatusCode;
use roost_node::{ProjectInfo, Quotas};
use roost_types::Name;
use serde::{Deserialize, Deserializer, Serialize};
use utoipa::ToSchema;

use super::Api;
use super::extract::{Call, IdempotencyKey, InPath, Input, Named, Page, Reply};
use super::stamps::{Stamped, WithStamps};
use crate::error::ErrorBody;

/// What to make a project with. A quota that is left out is no limit.
#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct NewProject {
    /// A DNS label of up to 60 characters.
    #[schema(value_type = String, pattern = "^[a-z0-9]([a-z0-9-]{0,58}[a-z0-9])?$")]
    name: Name,
    /// How many machines it may have, sleeping ones and E2B's snapshots included.
    #[schema(minimum = 0, format = Int64, maximum = 4294967295u32)]
    max_machines: Option<u32>,
    /// The most that their `memory_mib` may add up to.
    #[schema(minimum = 0, format = Int64, maximum = 4294967295u32)]
    max_memory_mib: Option<u32>,
    /// How much it may store. Its volumes count at their full sizes.
    #[schema(minimum = 0, format = Int64, maximum = 4294967295u32)]
    max_stored_mib: Option<u32>,
    /// For how many seconds after its last request a guest may keep itself awake. A change holds within a minute.
    #[schema(minimum = 0, format = Int64, maximum = 4294967295u32)]
    max_keep_awake_s: Option<u32>,
}

/// The quotas to change. One that is left out stays as it is, and null removes one.
#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct ProjectUpdate {
    /// How many machines it may have, sleeping ones and E2B's snapshots included.
    #[schema(value_type = Option<u32>, minimum = 0, format = Int64, maximum = 4294967295u32)]
    #[serde(default, deserialize_with = "given")]
    max_machines: Option<Option<u32>>,
    /// The most that their `memory_mib` may add up to.
    #[schema(value_type = Option<u32>, minimum = 0, format = Int64, maximum = 4294967295u32)]
    #[serde(default, deserialize_with = "given")]
    max_memory_mib: Option<Option<u32>>,
    /// How much it may store. Its volumes count at their full sizes.
    #[schema(value_type = Option<u32>, minimum = 0, format = Int64, maximum = 4294967295u32)]
    #[serde(default, deserialize_with = "given")]
    max_stored_mib: Option<Option<u32>>,
    /// For how many seconds after its last request a guest may keep itself awake. A change holds within a minute.
    #[schema(value_type = Option<u32>, minimum = 0, format = Int64, maximum = 4294967295u32)]
    #[serde(default, deserialize_with = "given")]
    max_keep_awake_s: Option<Option<u32>>,
}

/// Tells a null from a field that is left out.
fn given<'de, D: Deserializer<'de>>(from: D) -> Result<Option<Option<u32>>, D::Error> {
    Option::deserialize(from).map(Some)
}

/// A project and its quotas. Null is no limit.
#[derive(Serialize, ToSchema)]
pub struct Project {
    name: String,
    #[schema(required)]
    max_machines: Option<u64>,
    #[schema(required)]
    max_memory_mib: Option<u64>,
    #[schema(required)]
    max_stored_mib: Option<u64>,
    #[schema(required)]
    max_keep_awake_s: Option<u64>,
    /// Only in a list with `stamps`.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    stamp: Option<String>,
}

impl Project {
    fn new(name: &Name, quotas: Quotas) -> Self {
        Self {
            name: name.to_string(),
            max_machines: quotas.machines,
            max_memory_mib: quotas.memory_mib,
            max_stored_mib: quotas.stored_mib,
            max_keep_awake_s: quotas.keep_awake_s,
            stamp: None,
        }
    }
}

/// One page of projects, by name.
#[derive(Serialize, ToSchema)]
pub struct Projects {
    projects: Vec<Project>,
    /// The `after` of the next page, if there is one.
    #[schema(required)]
    next: Option<String>,
}

/// Make a project
#[utoipa::path(post, path = "/v1/projects", operation_id = "create_project", tag = "projects",
    params(IdempotencyKey), request_body = NewProject,
    responses(
        (status = 201, description = "It is durable", body = Project),
        (status = 409, description = "The name is taken", body = ErrorBody)))]
pub async fn create(
    State(api): State<Arc<Api>>,
    call: Call,
    IdempotencyKey(key): IdempotencyKey,
    Input(new): Input<NewProject>,
) -> Reply<(StatusCode, Json<Project>)> {
    let quotas = Quotas {
        machines: new.max_machines.map(u64::from),
        memory_mib: new.max_memory_mib.map(u64::from),
        stored_mib: new.max_stored_mib.map(u64::from),
        keep_awake_s: new.max_keep_awake_s.map(u64::from),
    };
    let builds = api.builds(&call.node).for_project(Some(new.name.clone()));
    call.node.create_project_with(&new.name, quotas, key.as_deref(), builds.clear()).await?;
    Ok((StatusCode::CREATED, Json(Project::new(&new.name, quotas))))
}

/// List projects
#[utoipa::path(get, path = "/v1/projects", operation_id = "list_projects", tag = "projects",
    params(Page, WithStamps), responses((status = 200, description = "One page", body = Projects)))]
pub async fn list(call: Call, page: Page, stamps: WithStamps) -> Reply<Json<Projects>> {
    let list = async |after: Option<Name>, limit| call.node.projects(after.as_ref(), limit).await;
    let (projects, next) = page.of(list, |project| &project.name).await?;
    let show = |it: ProjectInfo| Project {
        stamp: stamps.show(&it.life),
        ..Project::new(&it.name, it.quotas)
    };
    Ok(Json(Projects { projects: projects.into_iter().map(show).collect(), next }))
}

/// Read a project's quotas
#[utoipa::path(get, path = "/v1/projects/{name}", operation_id = "show_project", tag = "projects",
    params(Named), responses((status = 200, description = "The project", body = Project)))]
pub async fn show(call: Call, InPath(Named { name }): InPath<Named>) -> Reply<Json<Project>> {
    Ok(Json(Project::new(&name, call.node.quotas(&name).await?)))
}

/// Change a project's quotas
#[utoipa::path(patch, path = "/v1/projects/{name}", operation_id = "update_project", tag = "projects",
    params(Named), request_body = ProjectUpdate,
    responses((status = 200, description = "They hold on every host at once. A lower one takes nothing away", body = Project)))]
pub async fn update(
    call: Call,
    InPath(Named { name }): InPath<Named>,
    Input(new): Input<ProjectUpdate>,
) -> Reply<Json<Project>> {
    let or = |given: Option<Option<u32>>, old| given.map_or(old, |it| it.map(u64::from));
    let change = |old: Quotas| Quotas {
        machines: or(new.max_machines, old.machines),
        memory_mib: or(new.max_memory_mib, old.memory_mib),
        stored_mib: or(new.max_stored_mib, old.stored_mib),
        keep_awake_s: or(new.max_keep_awake_s, old.keep_awake_s),
    };
    Ok(Json(Project::new(&name, call.node.update_quotas(&name, change).await?)))
}

/// Delete a project
#[utoipa::path(delete, path = "/v1/projects/{name}", operation_id = "delete_project", tag = "projects",
    params(Stamped),
    responses(
        (status = 204, description = "It is gone, and its tokens are revoked. Its usage is kept"),
        (status = 409, description = "It has machines, volumes or images", body = ErrorBody)))]
pub async fn delete(
    State(api): State<Arc<Api>>,
    call: Call,
    InPath(path): InPath<Stamped>,
) -> Reply<StatusCode> {
    let (name, life) = path.split()?;
    let builds = api.builds(&call.node).for_project(Some(name.clone()));
    call.node
        .delete_project_with(&name, life, || builds.refuse_if_in_use(), builds.clear())
        .await?;
    Ok(StatusCode::NO_CONTENT)
}
