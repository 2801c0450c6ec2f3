//! Images: what Linux machines start from. `builds` has the calls that make them.

use std::collections::BTreeMap;
use std::sync::Arc;

use axum::Json;
use axum::extract::State;
use http::StatusCode;
use roost_image::{BuildRecord, Builds, Listed, Phase, Uuid, date_of};
use roost_node::{ImageInfo, Node};
use roost_types::{Code, Name, Result, Shape};
use serde::Serialize;
use utoipa::ToSchema;

use super::Api;
use super::extract::{InPath, Named, Page, ProjectCall, Reply};
use super::stamps::{Stamped, WithStamps};

/// How the making of an image stands.
#[derive(Clone, Copy, PartialEq, Serialize, ToSchema)]
#[serde(rename_all = "lowercase")]
pub enum BuildState {
    Building,
    Ready,
    Failed,
}

impl BuildState {
    /// With the reason, if it has failed.
    pub fn of(phase: &Phase) -> (Self, Option<String>) {
        match phase {
            Phase::Ready => (Self::Ready, None),
            Phase::Failed(failure) => (Self::Failed, Some(failure.message.clone())),
            _ => (Self::Building, None),
        }
    }
}

/// An image.
#[derive(Clone, Serialize, ToSchema)]
pub struct Image {
    #[schema(value_type = String)]
    name: Name,
    /// Whose it is. This is left out if it is the operator's.
    #[schema(value_type = Option<String>)]
    #[serde(skip_serializing_if = "Option::is_none")]
    project: Option<Name>,
    /// What E2B's API calls it, such as `my_app:v1`, if that is not its name.
    #[schema(required)]
    template: Option<String>,
    /// How its latest build stands. That may be one which is to replace it, or has failed to.
    state: BuildState,
    /// Why that build failed.
    #[schema(required)]
    error: Option<String>,
    /// That build's id.
    #[schema(required, value_type = Option<String>)]
    build: Option<Uuid>,
    /// A machine with this memory, this root disk, these processors and no volume starts from the
    /// image's snapshot. Any other boots.
    memory_mib: u32,
    /// Also the least that a machine may have.
    disk_mib: u32,
    cpus: u32,
    /// What it takes up in the bucket, counting what it shares with other images.
    stored_mib: u64,
    /// Whether machines can be made from it.
    ready: bool,
    /// Only in a list with `stamps`.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    stamp: Option<String>,
    #[serde(skip)]
    listed: Listed,
}

impl From<ImageInfo> for Image {
    fn from(
        ImageInfo { name, project, shape, stored_bytes, is_ready, title, build, nonce, .. }: ImageInfo,
    ) -> Self {
        let Shape { memory_mib, disk_mib, cpus } = shape;
        Self {
            name,
            project,
            template: title,
            state: if is_ready { BuildState::Ready } else { BuildState::Building },
            error: None,
            build: build.map(Uuid::from_bytes),
            memory_mib,
            disk_mib,
            cpus,
            stored_mib: stored_bytes.div_ceil(1 << 20),
            ready: is_ready,
            stamp: None,
            listed: Listed { nonce, build: None },
        }
    }
}

impl Image {
    /// What a name shows while `build` is its latest, and `stored` has it.
    pub fn during(node: &Node, build: &BuildRecord, stored: Option<Self>) -> Self {
        let unborn = || {
            let (title, shape) = (&build.order.titles[0], build.order.sizes.or_default());
            let (name, project) =
                (node.shown_name(&build.order.name()), build.order.scope.project.clone());
            let title = Some(title.to_string()).filter(|text| text != title.name().as_str());
            ImageInfo {
                name,
                project,
                shape,
                stored_bytes: 0,
                counted_packs: Default::default(),
                is_ready: false,
                title,
                build: None,
                nonce: None,
            }
            .into()
        };
        let (state, error) = BuildState::of(&build.phase);
        let (stored, build) = (stored.unwrap_or_else(unborn), Some(build.id));
        Self { state, error, build, listed: Listed { build, ..stored.listed }, ..stored }
    }
}

/// One page of images, by name.
#[derive(Serialize, ToSchema)]
pub struct Images {
    images: Vec<Image>,
    /// The `after` of the next page, if there is one.
    #[schema(required)]
    next: Option<String>,
}

/// List images, but for the built-in `probe` and those that have failed
#[utoipa::path(get, path = "/v1/images", operation_id = "list_images", tag = "images",
    params(Page, WithStamps), responses((status = 200, description = "One page", body = Images)))]
pub async fn list(
    State(api): State<Arc<Api>>,
    call: ProjectCall,
    page: Page,
    stamps: WithStamps,
) -> Reply<Json<Images>> {
    let under_way = api.in_time(&call.node, api.builds(&call.node).under_way()).await?;
    let list = async |after: Option<Name>, limit| {
        let stored = call.node.images(after.as_ref(), limit).await?.into_iter();
        let mut all = BTreeMap::from_iter(stored.map(|it| (it.name.clone(), Image::from(it))));
        for build in under_way {
            let stored = all.remove(&call.node.shown_name(&build.order.name()));
            let image = Image::during(&call.node, &build, stored);
            all.insert(image.name.clone(), image);
        }
        let later = all.into_values().filter(|image| Some(&image.name) > after.as_ref());
        Ok(later.take(limit).map(|it| Image { stamp: stamps.show(&it.listed), ..it }).collect())
    };
    let (images, next) = page.of(list, |image: &Image| &image.name).await?;
    Ok(Json(Images { images, next }))
}

/// Read an image's status
#[utoipa::path(get, path = "/v1/images/{name}", operation_id = "show_image", tag = "images",
    params(Named), responses((status = 200, description = "The image", body = Image)))]
pub async fn show(
    State(api): State<Arc<Api>>,
    call: ProjectCall,
    InPath(path): InPath<Named>,
) -> Reply<Json<Image>> {
    // The build is read first, so that one which is ready is shown with the image that it made.
    let name = call.node.stored_name(&path.name)?;
    let build = api.in_time(&call.node, api.builds(&call.node).latest(&name)).await?;
    let stored = match call.node.image(&path.name).await {
        Err(error) if error.code != Code::NotFound => return Err(error.into()),
        stored => stored.map(Image::from),
    };
    let begun_unix_ms = stored.as_ref().ok().and_then(|it| it.build).map_or(0, date_of);
    let is_news = |build: &BuildRecord| match build.phase {
        Phase::Failed(_) => build.updated_unix_ms >= begun_unix_ms,
        _ => build.phase.is_under_way(),
    };
    Ok(Json(match build.filter(is_news) {
        Some(build) => Image::during(&call.node, &build, stored.ok()),
        None => stored?,
    }))
}

/// Delete an image, and stop any build of it
#[utoipa::path(delete, path = "/v1/images/{name}", operation_id = "delete_image", tag = "images",
    params(Stamped),
    responses((status = 204, description = "It is gone; its machines keep what they need of it")))]
pub async fn delete(
    State(api): State<Arc<Api>>,
    call: ProjectCall,
    InPath(path): InPath<Stamped>,
) -> Reply<StatusCode> {
    let (name, listed) = path.split()?;
    match api.delete_image(&call.node, &name, listed).await? {
        true => Ok(StatusCode::NO_CONTENT),
        false => Err(Code::NotFound.because(format!("there is no image {name}")).into()),
    }
}

impl Api {
    /// The builds, confined as `node` is.
    /// What a reboot would give a Linux machine, unless it takes longer than this to find out.
    pub(super) async fn latest_software(
        &self,
        node: &Node,
        patience: std::time::Duration,
    ) -> roost_types::Result<roost_types::SoftwareId> {
        self.builds(node).supplies().latest(patience).await
    }

    pub(super) fn builds(&self, node: &Node) -> Builds {
        let all = self.builds.get().expect("the API gets its builds before its node");
        all.clone().for_caller(node)
    }

    /// Waits for reads of the bucket for as long as the call may.
    pub(super) async fn in_time<T>(
        &self,
        node: &Node,
        reads: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        let late = |_| Code::Unavailable.because("the bucket did not answer in time");
        self.env.timeout_at(node.deadline(), reads).await.map_err(late)?
    }

    /// The same for writes, which are seen to their end, and of which some may land though others fail.
    pub(super) async fn see_through<T: Send + 'static>(
        &self,
        node: &Node,
        writes: impl Future<Output = Result<T>> + Send + 'static,
    ) -> Result<T> {
        let writes = roost_driver::panics::contain_call_async(writes);
        let writes =
            async { tokio::spawn(writes).await.map_err(|it| Code::Interrupted.because(it))?? };
        self.in_time(node, writes).await.map_err(|error| match error.code {
            Code::Unavailable => error.after_possible_effect(),
            _ => error,
        })
    }

    /// Says whether there was an image, or a build of one.
    pub(super) async fn delete_image(
        &self,
        node: &Node,
        name: &Name,
        only: Option<Listed>,
    ) -> Result<bool> {
        let (builds, name, deadline) =
            (self.builds(node), node.stored_name(name)?, node.deadline());
        self.see_through(node, async move { builds.delete_only(&name, only, deadline).await }).await
    }
}
