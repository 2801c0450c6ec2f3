//! Images, as a host uses them. `crates/vm/image` makes them.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::future::ready;
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use roost_chunks::Manifest;
use roost_fence::image::is_hidden;
use roost_fence::record::{Birth, Image, Record, Snapshot};
use roost_store::{Class, Listed};
use roost_types::tuning::RETRY_INTERVAL;
use roost_types::{Code, Drivers, Instant, LogName, Name, Result, Settings, Shape};

use super::Node;
use crate::calls::{Command, Forked, ImageEntry};
use crate::gc::collect_deleted;
use crate::replica::not_found;
use crate::tuning::api::{IMAGES_READ_AT_ONCE, MAX_KNOWN_IMAGES};

/// An image, as the API shows it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ImageInfo {
    /// Its name.
    pub name: Name,
    /// Whose it is, unless it is the operator's.
    pub project: Option<Name>,
    /// The hardware of its snapshot. Its machines may have no smaller a root disk.
    pub shape: Shape,
    /// What it takes up in the bucket.
    pub stored_bytes: u64,
    /// False while it is being built, or if that was cut short.
    pub is_ready: bool,
    /// What it was asked for as, unless that is its name.
    pub title: Option<String>,
    /// The build that made it, unless that was before format 6.
    pub build: Option<[u8; 16]>,
}

/// The ready images that this host has read. An entry may be stale, so a new machine's owner checks it
/// after its pin has landed.
#[derive(Default)]
pub(crate) struct KnownImages(
    Mutex<BTreeMap<Name, Arc<Record>>>,
    /// See [`Node::until_a_name_is_awaited`].
    tokio::sync::Notify,
);

impl KnownImages {
    pub fn has(&self, name: &Name) -> bool {
        self.0.lock().contains_key(name)
    }

    pub fn forget(&self, name: &Name) {
        self.0.lock().remove(name);
    }
}

/// The names whose logs this host has found to end in a tombstone, each with the last object that
/// had been listed by then. Tombstones stay for good, and a list need not read them all again.
#[derive(Default)]
pub(crate) struct DeletedImages(Mutex<BTreeMap<Name, Listed>>);

impl DeletedImages {
    /// Takes out of `names` those whose logs still end as they did. All begin with `start`.
    fn remove_from(&self, start: &str, names: &mut BTreeMap<Name, Listed>) {
        let mut deleted = self.0.lock();
        deleted.retain(|name, last| {
            !name.as_str().starts_with(start) || names.get(name) == Some(last)
        });
        names.retain(|name, _| !deleted.contains_key(name));
    }
}

fn info(name: &Name, record: &Record) -> Option<ImageInfo> {
    let image = record.image().filter(|_| !is_hidden(name))?;
    let spaces = [&image.snapshot.memory, &image.snapshot.devices, &image.snapshot.disk];
    Some(ImageInfo {
        name: name.clone(),
        project: name.project(),
        shape: image.shape,
        stored_bytes: spaces.into_iter().map(Manifest::live_bytes).sum(),
        is_ready: image.is_ready,
        title: image.title.clone(),
        build: image.build,
    })
}

impl Node {
    /// The settings that a machine of this image has unless it asks for others.
    pub async fn default_settings(&self, image: &Name) -> Result<Settings> {
        let settings = Settings { image: image.clone(), ..Settings::default() };
        if settings.needs() == Drivers::NONE {
            return Ok(settings);
        }
        let image = &Box::pin(self.image_meant_by(image)).await?;
        let settings = Settings { image: image.clone(), ..settings };
        let (Image { shape, .. }, _) = self.ready_image(image, self.deadline()).await?;
        Ok(Settings { pause: Settings::pauses_by_default(image), ..settings.with_shape(shape) })
    }

    /// The stored name of the caller's project's image `name` if that is ready, or else of the operator's.
    async fn image_meant_by(&self, name: &Name) -> Result<Name> {
        if self.project.is_none() {
            return name.validate_unqualified().map(|()| name.clone());
        }
        let (own, deadline) = (LogName::image(&self.stored_name(name)?), self.deadline());
        // Most projects have no such image, and to find that out must not use up the budget for lookups.
        let is_ready = match self.host.gossip.get(&own) {
            Some(_) => self.ready_image(&own.name, deadline).await.map(|_| true),
            None => (self.host.replica.read(&own, deadline).await)
                .map(|record| record.image().is_some_and(|image| image.is_ready)),
        };
        match is_ready {
            Ok(true) => Ok(own.name),
            Err(error) if !matches!(error.code, Code::NotFound | Code::Unprocessable) => Err(error),
            _ => Ok(name.unqualified()),
        }
    }

    /// Makes this host read `image` from the bucket when it next needs it.
    pub fn forget_image(&self, image: &Name) {
        self.state.images.forget(image);
        self.state.images.forget(&image.within(self.project()));
    }

    /// An image, as the bucket has it. A project's hides the operator's of the same name.
    pub async fn image(&self, name: &Name) -> Result<ImageInfo> {
        match self.stored_image(&self.stored_name(name)?).await {
            Err(error) if error.code == Code::NotFound && self.project.is_some() => {
                self.stored_image(&name.unqualified()).await
            }
            own => own.map(|image| self.as_shown(image)),
        }
    }

    fn as_shown(&self, image: ImageInfo) -> ImageInfo {
        ImageInfo { name: self.shown_name(&image.name), ..image }
    }

    async fn stored_image(&self, name: &Name) -> Result<ImageInfo> {
        match self.stored_image_now(name).await {
            Ok(image) if !image.is_ready => {}
            Err(error) if error.code == Code::NotFound => {}
            found => return found,
        }
        self.until_moved(name, self.deadline()).await?;
        self.stored_image_now(name).await
    }

    /// Waits for as long as `name` is passing to another image.
    async fn until_moved(&self, name: &Name, deadline: Instant) -> Result<()> {
        let moved = async {
            while self.local().fence.is_name_moving(name).await? {
                self.note_name_awaited();
                self.env().sleep(RETRY_INTERVAL).await;
            }
            Ok(())
        };
        let late = |_| Code::Unavailable.because(format!("image {name} is being replaced"));
        self.env().timeout_at(deadline, Box::pin(moved)).await.map_err(late)?
    }

    async fn stored_image_now(&self, name: &Name) -> Result<ImageInfo> {
        let log = LogName::image(name);
        let record = self.local().replica.look_up(&log, self.deadline()).await?;
        info(name, &record).ok_or_else(|| not_found(&log))
    }

    /// Every image that the caller may use, by name, as the bucket has them.
    pub async fn images(&self) -> Result<Vec<ImageInfo>> {
        self.images_beginning("").await
    }

    /// Those whose names begin with `start`.
    pub async fn images_beginning(&self, start: &str) -> Result<Vec<ImageInfo>> {
        let Some(project) = &self.project else { return self.stored_images(start, |_| true).await };
        let own_start = format!("{}{start}", project.space());
        let (operators, own) = futures::try_join!(
            self.stored_images(start, |name| name.project().is_none()),
            self.stored_images(&own_start, |_| true)
        )?;
        let mut by_name = BTreeMap::new();
        by_name.extend(
            operators.into_iter().chain(own).map(|it| (it.name.unqualified(), self.as_shown(it))),
        );
        Ok(by_name.into_values().collect())
    }

    /// The images whose stored names begin with `start`, and are `wanted`.
    pub(super) async fn stored_images(
        &self,
        start: &str,
        wanted: fn(&Name) -> bool,
    ) -> Result<Vec<ImageInfo>> {
        let (local, deadline, deleted) =
            (self.local(), self.deadline(), &self.state.deleted_images);
        local.replica.budgets.spend_host_lookup(self.env().now())?;
        let read = |(name, last): (Name, Listed)| {
            let local = &local;
            async move {
                match local.replica.read(&LogName::image(&name), deadline).await {
                    Ok(record) => return Ok(info(&name, &record)),
                    Err(error) if error.code == Code::NotFound => {
                        deleted.0.lock().insert(name, last);
                    }
                    Err(error) if error.code == Code::Damaged => {}
                    Err(error) => return Err(error),
                }
                Ok(None)
            }
        };
        let listed = async {
            let mut names = local.fence.image_names(start).await?;
            deleted.remove_from(start, &mut names);
            names.retain(|name, _| wanted(name));
            let images = stream::iter(names).map(read).buffered(IMAGES_READ_AT_ONCE);
            images.try_filter_map(|image| ready(Ok(image))).try_collect().await
        };
        let late = |_| Code::Unavailable.because("the bucket is not answering");
        self.env().timeout_at(deadline, listed).await.map_err(late)?
    }

    /// Deletes an image of the caller's own. Its machines are not affected.
    pub async fn delete_image(&self, name: &Name) -> Result<()> {
        self.delete_image_born(name, None).await
    }

    /// The same, but with a `birth` it spares any other image of the name.
    pub async fn delete_image_born(&self, name: &Name, birth: Option<Birth>) -> Result<()> {
        let name = &self.stored_name(name)?;
        let (local, log) = (self.local(), LogName::image(name));
        let deadline = self.deadline();
        let deleted = async move {
            let tombstone = local
                .fence
                .delete_image_born(&log.name, birth, deadline)
                .await?
                .ok_or_else(|| not_found(&log))?;
            local.gossip().publish(tombstone.row(&log));
            if let roost_fence::record::State::Tombstone(tombstone) = tombstone.state {
                tombstone.birth.into_iter().for_each(|birth| {
                    collect_deleted(&local.env, &local.fence, log.clone(), birth.position)
                });
            }
            Ok(())
        };
        self.or_delete_damaged(self.see_through(deleted).await, LogName::image(name), deadline)
            .await
    }

    /// Completes once something here has had to wait for a name that is passing to another image. The
    /// host that was moving it may have died, and this one should then finish that.
    pub async fn until_a_name_is_awaited(&self) {
        self.state.images.1.notified().await;
    }

    /// See [`Node::until_a_name_is_awaited`].
    pub fn note_name_awaited(&self) {
        self.state.images.1.notify_one();
    }

    /// Tells the fleet of an image that has been made here.
    pub fn announce_image(&self, name: &Name, ready: &Record) {
        self.host.gossip.publish(ready.row(&LogName::image(name)));
    }

    /// Makes a checkpoint of this `id`, and returns as much of it as a machine with no volume can use.
    /// Its packs stay until the checkpoint or the machine is deleted.
    pub async fn checkpoint_for_image(
        &self,
        name: &Name,
        id: String,
    ) -> Result<(Settings, Snapshot)> {
        let report = self.command(name.into(), Command::Checkpoint { id: id.clone() }).await?;
        self.refuse_if_gone_back(name, self.date_if_news(report.went_back))?;
        let log = LogName::machine(name);
        let record = self.local().replica.read(&log, self.deadline()).await?;
        let machine = record.machine().ok_or_else(|| not_found(&log))?;
        let kept = machine.checkpoints.iter().find(|checkpoint| checkpoint.id == id);
        let snapshot =
            &kept.ok_or_else(|| Code::NotFound.because("its checkpoint was deleted"))?.snapshot;
        let snapshot = match machine.settings.volume {
            None => snapshot.usable(),
            // The checkpoint had a sync, so its disk lacks only what was written during this call.
            Some(_) => snapshot.without_memory(),
        };
        Ok((machine.settings.clone(), snapshot))
    }

    /// What a new machine with these settings starts from, unless it is a probe.
    pub(crate) async fn start_from_image(
        &self,
        settings: &Settings,
        deadline: Instant,
    ) -> Result<Option<(Forked, ImageEntry)>> {
        if settings.needs() == Drivers::NONE {
            return Ok(None);
        }
        let (name, refuse) = (&settings.image, |why| Err(Code::Unprocessable.because(why)));
        let (image, entry) = self.ready_image(name, deadline).await?;
        let least_mib = image.shape.disk_mib;
        if settings.disk_mib < least_mib {
            return refuse(format!("image {name} needs a disk_mib of {least_mib} or more"));
        }
        // The image has booted with its own sizes, whatever they are.
        if (settings.memory_mib, settings.cpus) != (image.shape.memory_mib, image.shape.cpus) {
            settings.check_memory()?;
        }
        // A host that has not been heard from yet has no slots either.
        let members = self.host.gossip.members();
        let lacks =
            |it: &roost_gossip::Summary| it.slots > 0 && !it.drivers.covers(settings.needs());
        if members.iter().all(|it| it.status == roost_gossip::Status::Dead || lacks(&it.summary)) {
            return refuse(format!(
                "no host can run image {name}: a host needs QEMU, and either working KVM or `--accel auto`, \
                 which emulates guests without isolating them. Each host's log says what it lacks"
            ));
        }
        // The image's memory fits only the hardware that it was saved on. Any other machine boots.
        let is_alike = settings.shape() == image.shape && settings.volume.is_none();
        let origin = image.origin(&LogName::image(name));
        let snapshot = if is_alike { image.snapshot } else { image.snapshot.without_memory() };
        Ok(Some((Forked { snapshot, origin, parent_epoch: Default::default() }, entry)))
    }

    /// Whether `record` is still that of the image. If an image's log is lost, the next image of its
    /// name has the same positions and keys. If it is deleted, the replica may not know, or forget.
    async fn is_still_stored(
        &self,
        log: &LogName,
        record: &Record,
        deadline: Instant,
    ) -> Result<bool> {
        let Some(birth) = record.birth() else { return Ok(false) };
        let (fence, class) = (self.local().fence.clone(), Class::Waiting);
        let (lives, log) = (fence.image_lives(log, birth.position, class), fence.log(log.clone()));
        let read = futures::future::try_join(log.read_if_sound(record.position, class), lives);
        let late = |_| Code::Unavailable.because("the bucket did not answer in time");
        let (stored, lives) = self.env().timeout_at(deadline, read).await.map_err(late)??;
        Ok(lives && stored.is_some_and(|stored| stored.nonce == record.nonce))
    }

    /// The image that has `name`. If that is passing to another image, this waits for the new one.
    async fn ready_image(&self, name: &Name, deadline: Instant) -> Result<(Image, ImageEntry)> {
        let found = self.ready_image_now(name, deadline).await;
        let is_absent = found.as_ref().is_err_and(|error| error.code == Code::Unprocessable);
        if !is_absent || self.host.gossip.get(&LogName::image(name)).is_none() {
            return found;
        }
        self.until_moved(name, deadline).await?;
        Box::pin(self.ready_image_now(name, deadline)).await
    }

    async fn ready_image_now(&self, name: &Name, deadline: Instant) -> Result<(Image, ImageEntry)> {
        let (log, known) = (LogName::image(name), &self.state.images.0);
        let stamp = self.host.gossip.get(&log).map(|row| row.stamp);
        let remembered = known.lock().get(name).filter(|it| Some(it.stamp) >= stamp).cloned();
        let record = match remembered {
            Some(record) if self.env().formats().has_v6() => Some(record),
            // An owner of format 5 cannot be asked to check it.
            Some(record) if self.is_still_stored(&log, &record, deadline).await? => Some(record),
            _ => match self.local().replica.look_up(&log, deadline).await {
                Err(error) if error.code == Code::NotFound => None,
                record => Some(Arc::new(record?)),
            },
        };
        let image = record.as_ref().and_then(|record| record.image());
        let image = image.filter(|it| it.is_ready && !is_hidden(name));
        let (Some(image), Some(record)) = (image, &record) else {
            let why = format!("there is no image {name}; `roost image` makes them");
            return Err(Code::Unprocessable.because(why));
        };
        let mut known = known.lock();
        if known.len() >= MAX_KNOWN_IMAGES {
            known.pop_first();
        }
        known.insert(name.clone(), record.clone());
        Ok((image.clone(), ImageEntry { position: record.position, nonce: record.nonce }))
    }
}
