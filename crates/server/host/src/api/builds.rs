//! The calls that make images: pulls, Dockerfiles, imports and commits.

use std::sync::Arc;

use axum::Json;
use axum::body::Body;
use axum::extract::{Query, State};
use bytes::Bytes;
use futures::{Stream, TryStreamExt};
use http::{StatusCode, Uri};
use roost_image::recipe::{Original, Recipe, Sizes, Source};
use roost_image::{Builds, Order, Title, Uuid, dockerfile};
use roost_node::Node;
use roost_types::{Code, Drivers, Name, Pairs, Result};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use super::Api;
use super::extract::{InPath, Input, ProjectCall, Reply, bad, turn_to_upload};
use super::images::{BuildState, Image};

/// How many lines of a log one answer has at most.
const MAX_LINES: usize = 1000;

/// A body that may have a whole recipe in it.
pub type LongInput<T> = Input<T, { roost_image::MAX_RECIPE_BYTES }>;

/// An image to make. It needs just one of `from`, `dockerfile`, `archive` and `machine`.
#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct NewImage {
    /// A DNS label.
    #[schema(value_type = String, pattern = "^[a-z0-9]([a-z0-9-]{0,61}[a-z0-9])?$")]
    name: Name,
    /// An OCI reference to pull, by tag or by digest.
    from: Option<String>,
    /// The text of a Dockerfile to build.
    dockerfile: Option<String>,
    /// An upload to import: a root filesystem, an OCI archive or the output of `docker save`.
    archive: Option<String>,
    /// A machine to copy as it is now, with its memory.
    #[schema(value_type = Option<String>, pattern = "^[a-z0-9]([a-z0-9-]{0,61}[a-z0-9])?$")]
    machine: Option<Name>,
    /// For a private registry.
    username: Option<String>,
    /// It is used for this build only, and is neither stored nor logged.
    password: Option<String>,
    /// The registry that those two are for, if the Dockerfile names several.
    registry: Option<String>,
    /// Values for the Dockerfile's `ARG`s.
    #[schema(value_type = Option<std::collections::BTreeMap<String, String>>)]
    build_args: Option<Pairs>,
    /// The Dockerfile's stage to build, if not its last.
    target: Option<String>,
    /// An upload for each `COPY` or `ADD` from the context, in the stages that are built. Each is a
    /// tar file in which every source is in a numbered directory of its own.
    files: Option<Vec<String>>,
    /// Run every step, even if the cache has it.
    no_cache: Option<bool>,
    /// If the name is taken, move it to the new image once that is ready.
    replace: Option<bool>,
    /// By default that of the image or the machine that it is made from, or else 256.
    #[schema(minimum = 1, maximum = 65536)]
    memory_mib: Option<u32>,
    /// By default 2,048, or more for a large image or one with steps.
    #[schema(minimum = 1, maximum = 1048576)]
    disk_mib: Option<u32>,
    /// By default that of the image or the machine that it is made from, or else 1.
    #[schema(minimum = 1, maximum = 32)]
    cpus: Option<u32>,
}

fn unfit(why: impl std::fmt::Display) -> roost_types::Error {
    Code::Unprocessable.because(why)
}

impl NewImage {
    fn order(&self, builds: &Builds) -> Order {
        let Self { memory_mib, disk_mib, cpus, .. } = *self;
        let sizes = Sizes { memory_mib, disk_mib, cpus, more_disk_mib: 0 };
        let (titles, replaces) = (vec![Title::from(&self.name)], self.replace == Some(true));
        builds.order_of(titles, replaces, sizes)
    }

    fn recipe(self, machine: Option<Original>) -> Result<Recipe> {
        let has_arguments = self.build_args.as_ref().is_some_and(|it| !it.is_empty());
        if self.dockerfile.is_none() && (has_arguments || self.target.is_some()) {
            return Err(unfit("build_args and target are for a dockerfile"));
        }
        let mut recipe = match (self.from, self.dockerfile, self.archive, machine) {
            (Some(reference), None, None, None) => Recipe::of(Source::Registry(reference)),
            (None, Some(text), None, None) => dockerfile::parse(
                &text,
                &self.build_args.unwrap_or_default(),
                self.target.as_deref(),
            )
            .map_err(|error| {
                unfit(format!("cannot use the Dockerfile: {:.2000}", format!("{error:#}")))
            })?,
            (None, None, Some(upload), None) => Recipe::of(Source::Archive(upload)),
            (None, None, None, Some(machine)) => Recipe::of(Source::Machine(machine)),
            _ => return Err(unfit("give just one of from, dockerfile, archive and machine")),
        };
        let (files, copies) = (self.files.unwrap_or_default(), recipe.contexts().count());
        if files.len() != copies {
            return Err(unfit(format!(
                "files must have {copies}: one for each copy from the context"
            )));
        }
        recipe.contexts().zip(files).for_each(|((_, upload), name)| *upload = name);
        match (self.username, self.password) {
            (Some(user), Some(password)) => recipe.log_in(self.registry, user, password)?,
            (None, None) => {}
            _ => return Err(unfit("give both a username and a password, or neither")),
        }
        Ok(Recipe { skips_cache: self.no_cache == Some(true), ..recipe })
    }
}

impl Api {
    /// A build would end with this process.
    pub(super) fn refuse_builds_if_leaving(&self) -> Result<()> {
        match self.is_leaving.load(std::sync::atomic::Ordering::Relaxed) {
            true => Err(Code::Unavailable.because("this host is stopping; another can build it")),
            false => Ok(()),
        }
    }
}

async fn original(node: &Node, name: &Name) -> Result<Original> {
    let machine = node.machine(name.into()).await?;
    match machine.settings.needs() {
        Drivers::NONE => Err(unfit(format!("{name} is a probe, and images are of Linux machines"))),
        _ => Original::of(machine),
    }
}

/// Begin to make an image
///
/// The host that takes this call does the work. Read the image or its build until its `state` is
/// `ready` or `failed`.
#[utoipa::path(post, path = "/v1/images", operation_id = "create_image", tag = "images",
    request_body = NewImage,
    responses((status = 202, description = "It is being made", body = Image)))]
pub async fn create(
    State(api): State<Arc<Api>>,
    call: ProjectCall,
    Input(new): LongInput<NewImage>,
) -> Reply<(StatusCode, Json<Image>)> {
    api.refuse_builds_if_leaving()?;
    let machine = match &new.machine {
        Some(name) => Some(original(&call.node, name).await?),
        None => None,
    };
    let builds = api.builds(&call.node);
    let order = new.order(&builds);
    call.node.check_storage(call.node.project()).await?;
    let recipe = call.node.off_thread(move |_| new.recipe(machine)).await??;
    api.in_time(&call.node, builds.check(&order, &recipe)).await?;
    let waiting = api.in_time(&call.node, builds.order(order)).await?;
    let begin = async move { builds.start(waiting, recipe).await };
    let build = api.see_through(&call.node, begin).await?;
    Ok((StatusCode::ACCEPTED, Json(Image::during(&call.node, &build, None))))
}

/// A file that a host has taken.
#[derive(Serialize, ToSchema)]
pub struct Upload {
    /// For the `archive` or the `files` of one new image.
    id: String,
}

/// A request's body, of any length.
pub fn pieces_of(body: Body) -> impl Stream<Item = Result<Bytes>> + Unpin {
    body.into_data_stream().map_err(|_| Code::BadRequest.because("the body ended early"))
}

/// Send a file for a build
///
/// It is deleted when that build ends, or after a day.
#[utoipa::path(post, path = "/v1/uploads", operation_id = "create_upload", tag = "images",
    request_body(content = Option<String>, content_type = "application/octet-stream"),
    responses((status = 201, description = "It is in the bucket", body = Upload)))]
pub async fn upload(
    State(api): State<Arc<Api>>,
    call: ProjectCall,
    request: axum::extract::Request,
) -> Reply<(StatusCode, Json<Upload>)> {
    call.node.check_storage(call.node.project()).await?;
    let (head, body) = request.into_parts();
    turn_to_upload(&api, &head.extensions, call.node.project().cloned()).await?;
    let id = api.builds(&call.node).receive(None, None, pieces_of(body)).await?;
    Ok((StatusCode::CREATED, Json(Upload { id })))
}

/// The making of one image.
#[derive(Serialize, ToSchema)]
pub struct Build {
    id: String,
    /// The image's name.
    image: String,
    state: BuildState,
    /// Why it failed.
    #[schema(required)]
    error: Option<String>,
    /// Up to 1,000 lines of its log. There are none only if it has no more.
    log: Vec<String>,
}

/// How a build is named in a path.
#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Path)]
pub struct BuildId {
    /// An image's `build`.
    #[param(value_type = String, format = "uuid")]
    id: Uuid,
}

/// Which part of a log is wanted.
#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct LogPart {
    /// How many lines to skip.
    #[param(default = 0, minimum = 0, maximum = 4294967295u32, format = "int64")]
    #[serde(default)]
    offset: u32,
}

/// Read a build's status and its log, which are kept for a day
#[utoipa::path(get, path = "/v1/builds/{id}", operation_id = "show_build", tag = "images",
    params(BuildId, LogPart), responses((status = 200, description = "The build", body = Build)))]
pub async fn show(
    State(api): State<Arc<Api>>,
    call: ProjectCall,
    InPath(path): InPath<BuildId>,
    uri: Uri,
) -> Reply<Json<Build>> {
    let Query(LogPart { offset }) = Query::try_from_uri(&uri).map_err(bad)?;
    let build = api.in_time(&call.node, api.builds(&call.node).read(path.id)).await?;
    let builds = api.builds(&call.node);
    let lines = builds.lines(&build, offset as usize, MAX_LINES);
    let log = api.in_time(&call.node, lines).await?.into_iter().map(|line| line.text).collect();
    let ((state, error), image) =
        (BuildState::of(&build.phase), call.node.shown_name(&build.order.name()));
    Ok(Json(Build { id: build.id.to_string(), image: image.to_string(), state, error, log }))
}

/// Empty the cache of builds' steps
#[utoipa::path(delete, path = "/v1/build-cache", operation_id = "delete_build_cache", tag = "images",
    responses((status = 202, description = "It is being emptied; images keep what they need of it")))]
pub async fn prune(State(api): State<Arc<Api>>, call: ProjectCall) -> Reply<StatusCode> {
    api.in_time(&call.node, api.builds(&call.node).prune()).await?;
    Ok(StatusCode::ACCEPTED)
}
