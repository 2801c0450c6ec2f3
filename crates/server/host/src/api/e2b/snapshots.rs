//! Forks and snapshots. E2B's snapshots outlive their sandboxes, as a checkpoint would not, so a
//! snapshot is a fork that its owner never runs or changes.

use std::sync::Arc;

use axum::Json;
use axum::extract::State;
use futures::{StreamExt, stream};
use http::{HeaderMap, StatusCode};
use roost_node::{Extras, MAX_FORKS, MachineInfo, NewForks, Node, Target};
use roost_types::{Code, Name, OnTimeout, Profile, Purpose, Result, Settings};
use serde::Deserialize;
use serde_json::{Value, json};

use super::sandboxes::{self, DEFAULT_TIMEOUT_S};
use super::unsupported::is_fixed_under_templates;
use super::{profile_of, refuse_any};
use crate::api::Api;
use crate::api::extract::{IdempotencyKey, Input, MachineCall, ProjectCall, Reply};

/// How many forks are started at once.
const STARTS_AT_ONCE: usize = 256;
/// What a template's name may end in, and still mean the same.
pub const DEFAULT_TAG: &str = ":default";

#[derive(Deserialize)]
pub struct Forks {
    timeout: Option<u32>,
    count: Option<u32>,
}

pub async fn fork(
    State(api): State<Arc<Api>>,
    _may_create: ProjectCall,
    call: MachineCall,
    headers: HeaderMap,
    IdempotencyKey(key): IdempotencyKey,
    Input(forks): Input<Forks>,
) -> Reply<(StatusCode, Json<Vec<Value>>)> {
    let count = forks.count.unwrap_or(1);
    Settings::validate_size("count", count, 1..=MAX_FORKS)?;
    let (node, parent) = (&call.node, call.target());
    let timeout_s = Some(forks.timeout.unwrap_or(DEFAULT_TIMEOUT_S));
    let extras = Extras { purpose: Purpose::Sandbox, timeout_s, ..Extras::default() };
    let asked = NewForks { parent, count, checkpoint: None, extras: &extras, key: key.as_deref() };
    let made = match node.fork_each(asked, check_parent(node, parent, true).await).await {
        Ok(made) => made,
        // E2B tells for each fork what is no fault of their parent's.
        Err(error) if error.code == Code::FleetFull => vec![Err(error); count as usize],
        Err(error) => return Err(error.into()),
    };
    let starts =
        Vec::from_iter(made.iter().flatten().map(|it| sandboxes::start(node, it, key.is_some())));
    stream::iter(starts).buffer_unordered(STARTS_AT_ONCE).collect::<()>().await;
    let show = |made: Result<MachineInfo>| match made {
        Ok(machine) => json!({"sandbox": api.introduce(&machine, &headers)}),
        Err(error) => json!({"error": {"code": error.code.status(), "message": error.message}}),
    };
    let made = made.into_iter().map(show).collect();
    Ok((StatusCode::CREATED, Json(made)))
}

#[derive(Deserialize)]
pub struct NewSnapshot {
    name: Option<String>,
    memory: Option<bool>,
}

pub async fn create(
    _may_create: ProjectCall,
    call: MachineCall,
    IdempotencyKey(key): IdempotencyKey,
    Input(new): Input<NewSnapshot>,
) -> Reply<(StatusCode, Json<Value>)> {
    let (node, parent) = (&call.node, call.target());
    let naming = |name| node.naming(name, key.as_deref(), &("snapshot", parent.name));
    let name = match &new.name {
        Some(name) => untagged(name)?,
        None => format!("snapshot-{}", naming(None)?.name()).parse()?,
    };
    let naming = naming(Some(name))?;
    let made = async {
        check_parent(node, parent, new.memory != Some(false)).await?;
        if new.name.is_some() {
            refuse_an_images_name(node, naming.name()).await?;
        }
        let extras = Extras {
            purpose: Purpose::SnapshotOf(parent.name.clone()),
            on_timeout: Some(OnTimeout::Sleep),
            public: Some(false),
            ..Extras::default()
        };
        Ok(node.fork_named(&naming, parent, None, &extras).await?.0)
    };
    let snapshot = node.or_first_answer(&naming, made.await).await?;
    Ok((StatusCode::CREATED, Json(describe(&snapshot))))
}

/// Refuses a fork or a snapshot that would not have the memory that its caller wants. Memory is of no
/// use without its volume, and E2B's calls can neither name a copy of that nor tell that it was dropped.
async fn check_parent(node: &Node, parent: Target<'_>, wants_memory: bool) -> Result<()> {
    let has_volume = sandboxes::find(node, parent).await?.settings.volume.is_some();
    let with_volume = "keeping the processes of a sandbox that has a volume, in a fork or a snapshot. \
        Make a snapshot with mode=\"filesystem\", or copy the volume with `roost fork --volume`";
    refuse_any([
        (wants_memory && has_volume, with_volume),
        (!wants_memory && !has_volume, "snapshots without memory"),
    ])
}

/// A template's name is an image's or a snapshot's, so the two cannot share one.
async fn refuse_an_images_name(node: &Node, name: &Name) -> Result<()> {
    match node.image(name).await {
        Err(error) if error.code != Code::NotFound => Err(error),
        Err(_) if name.as_str() != Settings::PROBE_IMAGE => Ok(()),
        _ => Err(Code::NameTaken.because(format!("there is an image named {name}"))),
    }
}

/// The SDKs put the id in paths, so one that would make a fixed path is spelled with its tag.
pub fn describe(MachineInfo { name, .. }: &MachineInfo) -> Value {
    let tag = if is_fixed_under_templates(name) { DEFAULT_TAG } else { "" };
    let id = format!("{name}{tag}");
    json!({"snapshotID": id, "names": [id]})
}

/// The name of a snapshot, which has no tag but E2B's default one.
pub fn untagged(template: &str) -> Result<Name> {
    let name = template.strip_suffix(DEFAULT_TAG).unwrap_or(template);
    refuse_any([(name.contains(':'), "tags on snapshots")])?;
    name.parse()
}

/// The caller's own snapshot of this name, if there is one. The operator can see a project's too, but
/// the project chose that name and what is behind it, so it is none of the operator's templates.
pub async fn find_own(node: &Node, name: &Name) -> Result<Option<MachineInfo>> {
    let machine = match node.machine(name.into()).await {
        Err(error) if error.code == Code::NotFound => return Ok(None),
        found => found?,
    };
    let Profile { purpose, project, .. } = profile_of(&machine)?;
    let is_own = matches!(purpose, Purpose::SnapshotOf(_)) && project.as_ref() == node.project();
    Ok(is_own.then_some(machine))
}

/// The snapshot that a template's `name` means, if any. It comes before the operator's image, as a
/// project's image would. This refuses to choose between it and an image of the caller's own.
pub async fn meant_by(node: &Node, name: &Name) -> Result<Option<MachineInfo>> {
    let Some(snapshot) = find_own(node, name).await? else { return Ok(None) };
    match node.image(name).await {
        Ok(image) if image.is_ready && image.project.as_ref() == node.project() => {
            let why = format!(
                "{name} is both an image and a snapshot; delete one, with `roost image rm` or `roost rm`"
            );
            Err(Code::NameTaken.because(why))
        }
        Err(error) if error.code != Code::NotFound => Err(error),
        _ => Ok(Some(snapshot)),
    }
}
