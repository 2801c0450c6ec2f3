//! Listing machines, and the filters that narrow a list.

use std::sync::Arc;

use axum::Json;
use axum::extract::State;
use axum::response::{IntoResponse, Response};
use http::Uri;
use roost_node::{Filter, Found, MachineState, Node};
use roost_types::tuning::PROMISED_WAIT;
use serde::de::value::{Error as ValueError, StrDeserializer};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use super::Api;
use super::extract::{Page, ProjectCall, Reply, bad};
use super::machines::{Machine, Standing};

/// One page of machines, by name.
#[derive(Default, Serialize, ToSchema)]
pub struct Machines {
    machines: Vec<Machine>,
    /// The `after` of the next page, if there is one. A page by label may be short, and still have one.
    #[schema(required)]
    next: Option<String>,
}

/// How the document describes what [`filter_in`] reads.
#[derive(IntoParams)]
#[into_params(parameter_in = Query)]
#[expect(dead_code, reason = "serde cannot read a parameter that is repeated")]
struct Filters {
    /// Only machines with this label, as `key=value`. If it is repeated, they must have each.
    #[param(value_type = Option<Vec<LabelFilter>>, inline, nullable = false)]
    label: Vec<String>,
    /// Only machines in this state.
    #[param(pattern = "^(running|paused|asleep|orphaned|unknown)?$")]
    state: Option<String>,
    /// Only the machines of this host.
    #[param(pattern = "^[A-Za-z0-9_.-]{1,63}$")]
    host: Option<String>,
    /// Only the machines of this project. A project's token sees no others anyway.
    #[param(pattern = "^[a-z0-9]([a-z0-9-]{0,61}[a-z0-9])?$")]
    project: Option<String>,
    /// Only names that contain this.
    search: Option<String>,
    /// If it is `true`, only the Linux machines to which a reboot would give another init, agent or kernel.
    #[param(pattern = "^true$")]
    outdated: Option<String>,
}

#[derive(ToSchema)]
#[schema(pattern = r"^[^=]+=[\s\S]*$")]
#[expect(dead_code, reason = "it is only a schema")]
struct LabelFilter(String);

/// The filter in a query, or None if it asks for two values of one label, and so matches nothing.
async fn filter_in(query: &str, api: &Api, node: &Node) -> Reply<Option<Filter>> {
    let (mut filter, mut is_possible) = (Filter::default(), true);
    let parameters: Vec<(String, String)> = serde_urlencoded::from_str(query).map_err(bad)?;
    for (name, value) in parameters {
        match name.as_str() {
            // Clean-ups go by labels, so a blank one must not match every machine.
            "label" => {
                let label = value.split_once('=').filter(|(key, _)| !key.is_empty());
                let (key, value) = label.ok_or_else(|| bad("label must be `key=value`"))?;
                let before = filter.labels.insert(key.into(), value.into());
                is_possible &= before.is_none_or(|it| it == value);
            }
            // Nor must a blank here have every machine rebooted.
            "outdated" if value != "true" => return Err(bad("outdated can only be `true`")),
            "outdated" => {
                // This list is what comes straight after a new `base`.
                node.hear_of_image(&roost_image::recipe::base()).await?;
                filter.outdated_by = Some(api.latest_software(node, PROMISED_WAIT / 2).await?);
            }
            "host" | "project" if value.is_empty() => {
                return Err(bad(format!("the query parameter `{name}` has no value")));
            }
            // A client that fills in `?state=&search=` leaves blank what it has no value for.
            _ if value.is_empty() => {}
            "state" => filter.state = Some(state_named(&value)?),
            "host" => filter.host = Some(value.parse()?),
            "project" => filter.project = Some(value.parse()?),
            "search" => filter.text = value,
            _ => {}
        }
    }
    Ok(is_possible.then_some(filter))
}

fn state_named(name: &str) -> Reply<MachineState> {
    let standing = Standing::deserialize(StrDeserializer::<ValueError>::new(name));
    Ok(match standing.map_err(|error| bad(format!("state: {error}")))? {
        Standing::Running => MachineState::Running,
        Standing::Paused => MachineState::Paused,
        Standing::Asleep => MachineState::Asleep,
        Standing::Orphaned => MachineState::Orphaned,
        Standing::Unknown => MachineState::Unknown,
    })
}

/// List machines, from this host's replica, which may lag
#[utoipa::path(get, path = "/v1/machines", operation_id = "list_machines", tag = "machines",
    params(Page, Filters), responses((status = 200, description = "One page", body = Machines)))]
pub async fn list(
    State(api): State<Arc<Api>>,
    call: ProjectCall,
    page: Page,
    uri: Uri,
) -> Reply<Response> {
    let (after, limit) = page.bounds()?;
    let Some(filter) = filter_in(uri.query().unwrap_or_default(), &api, &call.node).await? else {
        return Ok(Json(Machines::default()).into_response());
    };
    let Found { machines, next } = call.node.search(filter, after, limit).await?;
    // A full page takes a millisecond or two to write out.
    let next = next.map(|name| name.to_string());
    let write = move |_| {
        let machines = machines.into_iter().map(|machine| api.describe(machine)).collect();
        Json(Machines { machines, next }).into_response()
    };
    Ok(call.node.off_thread(write).await?)
}
