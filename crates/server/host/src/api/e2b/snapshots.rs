//! Forks and snapshots. E2B's snapshots outlive their sandboxes, as a checkpoint would not, so a
//! snapshot is a fork that is left asleep.

use std::sync::Arc;

use axum::Json;
use axum::extract::State;
use futures::future::join_all;
use http::{HeaderMap, StatusCode};
use roost_node::{Extras, MachineInfo, Node, Target};
use roost_types::{Code, Name, OnTimeout, Purpose, Result, Settings};
use serde::Deserialize;
use serde_json::{Value, json};

use super::sandboxes::{self, DEFAULT_TIMEOUT_S};
use super::{profile_of, refuse_any};
use crate::api::Api;
use crate::api::extract::{Call, InPath, Input, MachineCall, Reply};

/// E2B's own limit.
const MAX_FORKS: u32 = 20;

#[derive(Deserialize)]
pub struct Forks {
    timeout: Option<u32>,
    count: Option<u32>,
}

pub async fn fork(
    State(api): State<Arc<Api>>,
    _may_create: Call,
    call: MachineCall,
    headers: HeaderMap,
    Input(forks): Input<Forks>,
) -> Reply<(StatusCode, Json<Vec<Value>>)> {
    let count = forks.count.unwrap_or(1);
    Settings::validate_size("count", count, 1..=MAX_FORKS)?;
    sandboxes::find(&call.node, call.target()).await?;
    let timeout_s = Some(forks.timeout.unwrap_or(DEFAULT_TIMEOUT_S));
    let extras = Extras { purpose: Purpose::Sandbox, timeout_s, ..Extras::default() };
    // Several forks are all of one moment, which a checkpoint holds still meanwhile.
    let moment = match count {
        1 => None,
        _ => Some(call.node.checkpoint(call.target(), None).await?.id),
    };
    let one = async |_| match call
        .node
        .fork_with(call.target(), None, moment.clone(), &extras, None)
        .await
    {
        Ok((machine, _)) => {
            sandboxes::start(&call.node, &machine).await;
            json!({"sandbox": api.introduce(&machine, &headers)})
        }
        Err(error) => json!({"error": {"code": error.code.status(), "message": error.message}}),
    };
    let made = join_all((0..count).map(one)).await;
    if let Some(id) = moment
        && let Err(error) = call.node.delete_checkpoint(call.target(), id.clone()).await
    {
        tracing::warn!(machine = %call.target().name, id, %error, "a fork's checkpoint may be left");
    }
    Ok((StatusCode::CREATED, Json(made)))
}

#[derive(Deserialize)]
pub struct NewSnapshot {
    name: Option<String>,
    memory: Option<bool>,
}

pub async fn create(
    State(api): State<Arc<Api>>,
    _may_create: Call,
    call: MachineCall,
    Input(new): Input<NewSnapshot>,
) -> Reply<(StatusCode, Json<Value>)> {
    refuse_any([(new.memory == Some(false), "snapshots without memory")])?;
    let name =
        untagged(&new.name.unwrap_or_else(|| format!("snapshot-{:016x}", api.env.random())))?;
    let parent = sandboxes::find(&call.node, call.target()).await?;
    let extras = Extras {
        purpose: Purpose::SnapshotOf(parent.name),
        on_timeout: Some(OnTimeout::Sleep),
        public: Some(false),
        ..Extras::default()
    };
    let (snapshot, _) = call.node.fork_with(call.target(), Some(name), None, &extras, None).await?;
    Ok((StatusCode::CREATED, Json(describe(&snapshot))))
}

pub async fn delete(call: Call, InPath(name): InPath<String>) -> Reply<StatusCode> {
    let name = untagged(&name)?;
    find(&call.node, (&name).into()).await?;
    call.node.delete((&name).into()).await?;
    Ok(StatusCode::NO_CONTENT)
}

pub fn describe(snapshot: &MachineInfo) -> Value {
    json!({"snapshotID": snapshot.name, "names": [snapshot.name]})
}

/// The name of a template or a snapshot, which has no tag but E2B's default one.
pub fn untagged(template: &str) -> Result<Name> {
    let name = template.strip_suffix(":default").unwrap_or(template);
    refuse_any([(name.contains(':'), "tags")])?;
    name.parse()
}

/// The machine, if it is a snapshot.
pub async fn find(node: &Node, target: Target<'_>) -> Result<MachineInfo> {
    let machine = node.machine(target).await?;
    match profile_of(&machine)?.purpose {
        Purpose::SnapshotOf(_) => Ok(machine),
        _ => Err(Code::NotFound.because(format!("{} is not a snapshot", target.name))),
    }
}
