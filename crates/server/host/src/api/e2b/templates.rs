//! Finding, listing, tagging and deleting templates. Each tag of a template is an image of its own.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use axum::Json;
use axum::extract::{Query, State};
use chrono::{DateTime, SecondsFormat};
use futures::{StreamExt, TryStreamExt, stream};
use http::{StatusCode, Uri};
use roost_image::{DEFAULT_TAG, Phase, Title, Uuid, date_of};
use roost_node::{ImageInfo, Node};
use roost_types::{Code, Name, Result};
use serde::Deserialize;
use serde_json::{Value, json};

use super::sandboxes::ENVD_VERSION;
use super::snapshots;
use crate::api::Api;
use crate::api::extract::{InPath, Input, ProjectCall, Reply, bad};

/// How many of a template's tags are deleted at once.
const DELETES_AT_ONCE: usize = 64;

pub fn date(unix_ms: u64) -> String {
    let date = DateTime::from_timestamp_millis(unix_ms.cast_signed()).unwrap_or_default();
    date.to_rfc3339_opts(SecondsFormat::Millis, true)
}

pub fn status_of(phase: &Phase) -> &'static str {
    match phase {
        Phase::Waiting => "waiting",
        Phase::Building | Phase::Naming(_) => "building",
        Phase::Ready => "ready",
        Phase::Failed(_) => "error",
    }
}

fn title_of(image: &ImageInfo) -> Title {
    image
        .title
        .as_deref()
        .and_then(|it| Title::parse(it).ok())
        .unwrap_or_else(|| Title::from(&image.name))
}

fn build_of(image: &ImageInfo) -> Uuid {
    Uuid::from_bytes(image.build.unwrap_or_default())
}

fn no_template(title: &Title) -> roost_types::Error {
    Code::NotFound.because(format!("template {title} not found"))
}

/// The ready images of one template. There is at least one.
struct Template(Vec<ImageInfo>);

impl Template {
    async fn find(node: &Node, title: &Title) -> Result<Self> {
        let mut images = node.images_beginning(&title.start_of_tags()).await?;
        match node.image(&title.template_name()).await {
            Err(error) if error.code == Code::NotFound => {}
            image => images.insert(0, image?),
        }
        images.retain(|image| image.is_ready);
        if images.is_empty() { Err(no_template(title)) } else { Ok(Self(images)) }
    }

    /// The builds that its tags stand for, newest first.
    fn builds(&self) -> Vec<Value> {
        let mut builds = BTreeMap::<Uuid, Vec<&ImageInfo>>::new();
        self.0.iter().for_each(|image| builds.entry(build_of(image)).or_default().push(image));
        let describe = |(id, images): (Uuid, Vec<&ImageInfo>)| {
            json!({
                "buildID": id,
                "status": "ready",
                "createdAt": date(date_of(id)),
                "updatedAt": date(date_of(id)),
                "cpuCount": images[0].shape.cpus,
                "memoryMB": images[0].shape.memory_mib,
                "diskSizeMB": images[0].shape.disk_mib,
                "envdVersion": ENVD_VERSION,
                "tags": Vec::from_iter(images.iter().map(|image| title_of(image).tag)),
            })
        };
        builds.into_iter().rev().map(describe).collect()
    }

    /// It has the fields of all E2B's schemas for a template.
    fn describe(&self) -> Value {
        let (builds, title) = (self.builds(), title_of(&self.0[0]));
        let has_default =
            |it: &&Value| it["tags"].as_array().is_some_and(|it| it.contains(&json!(DEFAULT_TAG)));
        let default = builds.iter().find(has_default);
        let mut all = default.unwrap_or(&builds[0]).clone();
        let own = json!({
            "templateID": title.template_name(),
            "names": [&title.template],
            "aliases": [&title.template],
            "public": false,
            "isDefault": false,
            "createdBy": null,
            "lastSpawnedAt": null,
            "spawnCount": 0,
            "buildCount": builds.len(),
            "buildStatus": "ready",
            "builds": builds,
        });
        own.as_object().into_iter().flatten().for_each(|(name, value)| all[name] = value.clone());
        default.inspect(|&build| all["defaultBuild"] = build.clone());
        all
    }
}

/// The image or the snapshot that `title` means. In a tag's place it may have the id of a build that
/// some tag stands for. That build is then returned too, since the tag may move on.
pub async fn name_meant(node: &Node, title: &Title) -> Result<(Name, Option<[u8; 16]>)> {
    let Ok(build) = title.tag.parse::<Uuid>() else { return Ok((title.name(), None)) };
    let Template(images) = Box::pin(Template::find(node, title)).await?;
    // The default tag comes first, and is the likeliest to move.
    let Some(image) = images.into_iter().rfind(|image| build_of(image) == build) else {
        return Ok((title.name(), None));
    };
    // This host may remember the tag's earlier build.
    node.forget_image(&image.name);
    Ok((image.name, Some(build.into_bytes())))
}

/// All of them, in one page.
pub async fn list(call: ProjectCall) -> Reply<Json<Vec<Value>>> {
    let mut templates = BTreeMap::<Name, Vec<_>>::new();
    for image in call.node.images_beginning("").await?.into_iter().filter(|it| it.is_ready) {
        templates.entry(title_of(&image).template_name()).or_default().push(image);
    }
    Ok(Json(templates.into_values().map(|images| Template(images).describe()).collect()))
}

pub async fn show(call: ProjectCall, InPath(name): InPath<String>) -> Reply<Json<Value>> {
    Ok(Json(Template::find(&call.node, &Title::parse(&name)?).await?.describe()))
}

/// Each is a list with commas, of which a build must have one.
#[derive(Deserialize)]
struct Filters {
    statuses: Option<String>,
    tags: Option<String>,
}

pub async fn builds(
    call: ProjectCall,
    InPath(name): InPath<String>,
    uri: Uri,
) -> Reply<Json<Vec<Value>>> {
    let Query(Filters { statuses, tags }) = Query::try_from_uri(&uri).map_err(bad)?;
    let allows = |list: &Option<String>, value: &Value| {
        list.as_ref().is_none_or(|list| list.is_empty() || list.split(',').any(|it| value == it))
    };
    let mut builds = Template::find(&call.node, &Title::parse(&name)?).await?.builds();
    builds.retain(|build| {
        allows(&statuses, &build["status"])
            && build["tags"].as_array().into_iter().flatten().any(|tag| allows(&tags, tag))
    });
    Ok(Json(builds))
}

pub async fn exists(call: ProjectCall, InPath(name): InPath<String>) -> Reply<Json<Value>> {
    let (node, title) = (&call.node, Title::parse(&name)?);
    title.validate_for_image().map_err(|_| no_template(&title))?;
    // This waits for a name that is passing to a new image.
    node.forget_image(&title.name());
    match node.default_settings(&title.name()).await {
        Err(error) if error.code != Code::Unprocessable => return Err(error.into()),
        _ if snapshots::find_own(node, &title.name()).await?.is_some() => {}
        _ => {
            let Template(images) = Template::find(node, &title).await?;
            if name.contains(':') && images.iter().all(|image| image.name != title.name()) {
                return Err(no_template(&title).into());
            }
        }
    }
    Ok(Json(json!({"templateID": title.template_name(), "public": false})))
}

pub async fn tags(call: ProjectCall, InPath(name): InPath<String>) -> Reply<Json<Vec<Value>>> {
    let Template(mut images) = Template::find(&call.node, &Title::parse(&name)?).await?;
    images.sort_by_key(|image| title_of(image).tag);
    let describe = |image: &ImageInfo| {
        let id = build_of(image);
        json!({"tag": title_of(image).tag, "buildID": id, "createdAt": date(date_of(id))})
    };
    Ok(Json(images.iter().map(describe).collect()))
}

#[derive(Deserialize)]
pub struct Tags {
    /// A call that assigns has this, and one that removes has `name`.
    target: Option<String>,
    #[serde(default)]
    name: String,
    tags: BTreeSet<String>,
}

impl Tags {
    fn titles(&self) -> Reply<(Title, Vec<Title>)> {
        let target = Title::parse(self.target.as_ref().unwrap_or(&self.name))?;
        let titles: Vec<_> =
            self.tags.iter().map(|tag| target.with_tag(tag)).collect::<Result<_>>()?;
        if titles.is_empty() { Err(bad("give at least one tag")) } else { Ok((target, titles)) }
    }
}

pub async fn assign_tags(
    State(api): State<Arc<Api>>,
    call: ProjectCall,
    Input(asked): Input<Tags>,
) -> Reply<(StatusCode, Json<Value>)> {
    let ((target, titles), builds) = (asked.titles()?, api.builds(&call.node));
    let tagging = api.in_time(&call.node, builds.order_titles(&target, titles)).await?;
    let build =
        api.see_through(&call.node, async move { builds.add_titles(tagging).await }).await?;
    Ok((StatusCode::CREATED, Json(json!({"buildID": build, "tags": asked.tags}))))
}

pub async fn remove_tags(
    State(api): State<Arc<Api>>,
    call: ProjectCall,
    Input(asked): Input<Tags>,
) -> Reply<StatusCode> {
    let (target, titles) = asked.titles()?;
    delete_some(&api, &call.node, &target, titles.iter().map(Title::name).collect()).await
}

/// Deletes a snapshot, a template with all its tags, or the one tag that `name` ends in.
pub async fn delete(
    State(api): State<Arc<Api>>,
    call: ProjectCall,
    InPath(name): InPath<String>,
) -> Reply<StatusCode> {
    let (node, title) = (&call.node, Title::parse(&name)?);
    if let Some(snapshot) = snapshots::meant_by(node, &title.name()).await? {
        node.delete((&snapshot.name).into()).await?;
        return Ok(StatusCode::NO_CONTENT);
    }
    let mut names = BTreeSet::from([title.name()]);
    if !name.contains(':') {
        // The bids are read first, so that a build which ends meanwhile is seen in its images.
        names.extend(
            api.in_time(node, api.builds(node).tags_with_bids(&title))
                .await?
                .iter()
                .map(Name::unqualified),
        );
        let mut tagged = node.images_beginning(&title.start_of_tags()).await?;
        tagged.retain(|image| image.project.as_ref() == node.project());
        names.extend(tagged.into_iter().map(|image| image.name));
    }
    delete_some(&api, node, &title, names).await
}

async fn delete_some(
    api: &Api,
    node: &Node,
    template: &Title,
    mut names: BTreeSet<Name>,
) -> Reply<StatusCode> {
    template.validate_for_image().map_err(|_| no_template(template))?;
    // To E2B's clients `base` is E2B's own, and code that tidies up must not take the fleet's kernel.
    names.remove(&roost_image::recipe::base());
    let deletes = Vec::from_iter(names.iter().map(|name| api.delete_image(node, name, None)));
    let found: Vec<_> =
        stream::iter(deletes).buffer_unordered(DELETES_AT_ONCE).try_collect().await?;
    match found.contains(&true) {
        true => Ok(StatusCode::NO_CONTENT),
        false => Err(no_template(template).into()),
    }
}
