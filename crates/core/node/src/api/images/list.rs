//! Lists of images. A page reads only the logs of its own rows, and only those that have changed.

use std::collections::BTreeMap;

use futures::future::ready;
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use roost_chunks::PackId;
use roost_fence::usage::SharedPacks;
use roost_store::{Class, Listed};
use roost_types::{Code, Instant, LogName, Name, Result};

use super::{ImageInfo, Node, info};
use crate::api::projects::union;
use crate::tuning::api::{IMAGES_READ_AT_ONCE, MAX_LISTED_IMAGES};

/// What lists have found under each name, if anything, with the last object of its log at the time.
#[derive(Default)]
pub(crate) struct ListedImages(Mutex<BTreeMap<Name, (Listed, Option<ImageInfo>)>>);

/// Which stored names a list is of.
#[derive(Clone, Copy)]
struct Range<'a> {
    start: &'a str,
    after: &'a str,
    has_projects: bool,
    limit: usize,
}

impl Range<'_> {
    fn has(&self, name: &Name) -> bool {
        name.as_str().starts_with(self.start)
            && name.as_str() > self.after
            && (self.has_projects || name.project().is_none())
    }
}

/// `name`, and the names that sort before it though their keys sort after its own.
fn with_prefixes(name: &Name) -> impl Iterator<Item = Name> {
    let ends = name.as_str().match_indices('-').map(|(end, _)| end);
    ends.filter_map(|end| name.as_str()[..end].parse().ok()).chain([name.clone()])
}

#[roost_types::boxed]
impl Node {
    /// Up to `limit` of the images that the caller may use, by name, as the bucket has them.
    pub async fn images(&self, after: Option<&Name>, limit: usize) -> Result<Vec<ImageInfo>> {
        let after = after.map_or("", Name::as_str);
        self.images_in(Range { start: "", after, has_projects: self.project.is_none(), limit })
            .await
    }

    /// All those whose names begin with `start`. The operator gets none of any project's.
    pub async fn images_beginning(&self, start: &str) -> Result<Vec<ImageInfo>> {
        self.images_in(Range { start, after: "", has_projects: false, limit: usize::MAX }).await
    }

    /// One of a project's own images, under its stored name.
    pub(in crate::api) async fn an_image_of(&self, project: &Name) -> Result<Option<ImageInfo>> {
        let start = project.space();
        let own = Range { start: start.as_str(), after: "", has_projects: true, limit: 1 };
        Ok(self.stored_images(own).await?.pop())
    }

    /// The images of `project`, under their stored names.
    pub(in crate::api) async fn images_of(&self, project: &Name) -> Result<Vec<ImageInfo>> {
        let start = project.space();
        let own = Range { start: start.as_str(), after: "", has_projects: true, limit: usize::MAX };
        let names = self.host.fence.image_names(own.start).await?;
        let names = names.into_iter().map(|(name, last)| (name, Some(last))).collect();
        Box::pin(self.read_listed(names, own, self.deadline())).await
    }

    /// What the images of `project` add to the operator's. What they share counts once.
    pub(in crate::api) async fn packs_of_images(&self, project: &Name) -> Result<SharedPacks> {
        Ok(union(self.images_of(project).await?.iter().map(|it| &it.counted_packs)))
    }

    async fn images_in(&self, range: Range<'_>) -> Result<Vec<ImageInfo>> {
        let Some(project) = &self.project else { return self.stored_images(range).await };
        let [start, after] =
            &[range.start, range.after].map(|it| format!("{}{it}", project.space()));
        let own = Range { start, after, has_projects: true, limit: range.limit };
        let (operators, own) =
            futures::try_join!(self.stored_images(range), self.stored_images(own))?;
        let mut by_name = BTreeMap::new();
        by_name.extend(
            operators.into_iter().chain(own).map(|it| (it.name.unqualified(), self.as_shown(it))),
        );
        Ok(by_name.into_values().take(range.limit).collect())
    }

    async fn stored_images(&self, range: Range<'_>) -> Result<Vec<ImageInfo>> {
        let (local, deadline) = (self.local(), self.deadline());
        local.replica.budgets.spend_host_lookup(self.env().now())?;
        let listed = async {
            let (mut found, mut from) = (Vec::new(), range.after.to_owned());
            let mut unread = BTreeMap::new();
            while found.len() < range.limit {
                let page = local.fence.image_names_from(range.start, &from).await?;
                let last = page.last_name();
                unread.extend(page.names.into_iter().map(|(name, listed)| (name, Some(listed))));
                let cut_short = last.as_ref().and_then(|last| unread.remove_entry(last));
                let whole = std::mem::replace(&mut unread, cut_short.into_iter().collect());
                found.extend(self.read_listed(whole, range, deadline).await?);
                let Some(next) = page.next else { break };
                let skipped = last.and_then(|it| it.project()).filter(|_| !range.has_projects);
                from = skipped.map_or(next, |project| format!("{}~", project.space()));
            }
            let late = unread.keys().flat_map(with_prefixes).map(|name| (name, None)).collect();
            found.extend(self.read_listed(late, range, deadline).await?);
            found.sort_by(|a, b| a.name.cmp(&b.name));
            found.dedup_by(|a, b| a.name == b.name);
            found.truncate(range.limit);
            Ok(found)
        };
        let late = |_| Code::Unavailable.because("the bucket is not answering");
        self.env().timeout_at(deadline, listed).await.map_err(late)?
    }

    /// The first images in `range` that have any of these names. One whose log is damaged is left out.
    async fn read_listed(
        &self,
        mut names: BTreeMap<Name, Option<Listed>>,
        range: Range<'_>,
        deadline: Instant,
    ) -> Result<Vec<ImageInfo>> {
        names.retain(|name, _| range.has(name));
        let read = |(name, last): (Name, Option<Listed>)| async move {
            let found = match last {
                Some(last) => self.image_ending_in(&name, last, deadline).await,
                None => Box::pin(self.read_image(&name, deadline)).await,
            };
            found.or_else(|error| if error.code == Code::Damaged { Ok(None) } else { Err(error) })
        };
        let images = stream::iter(names).map(read).buffered(IMAGES_READ_AT_ONCE);
        images.try_filter_map(|image| ready(Ok(image))).take(range.limit).try_collect().await
    }

    async fn image_ending_in(
        &self,
        name: &Name,
        last: Listed,
        deadline: Instant,
    ) -> Result<Option<ImageInfo>> {
        let remembered = &self.state.listed_images.0;
        if let Some((_, image)) = remembered.lock().get(name).filter(|it| it.0 == last) {
            return Ok(image.clone());
        }
        let image = match Box::pin(self.ready_at(name, &last)).await {
            None => Box::pin(self.read_image(name, deadline)).await?,
            ready => ready,
        };
        // If a log is lost, only their versions tell the next image's objects from the last one's.
        if image.as_ref().is_none_or(|it| it.is_ready && last.etag.is_some()) {
            let mut remembered = remembered.lock();
            if remembered.len() >= MAX_LISTED_IMAGES {
                remembered.pop_last();
            }
            remembered.insert(name.clone(), (last, image.clone()));
        }
        Ok(image)
    }

    /// The image that is ready in the entry `last`. If the replica agrees that the log ends there, that
    /// takes one read and no more listings.
    async fn ready_at(&self, name: &Name, last: &Listed) -> Option<ImageInfo> {
        let (log, position) = (LogName::image(name), PackId::parse(&last.key)?.position);
        self.host.gossip.get(&log).filter(|row| row.stamp == position)?;
        let record = self.local().fence.log(log).read(position, Class::Waiting).await.ok()??;
        info(name, &record).filter(|image| image.is_ready)
    }
}
