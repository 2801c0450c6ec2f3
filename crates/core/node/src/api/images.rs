//! Images, as a host uses them. `crates/vm/image` makes them.

mod list;

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use roost_chunks::Manifest;
use roost_fence::image::{NameState, is_hidden};
use roost_fence::record::{Image, Record, Snapshot, State, Tombstone};
use roost_fence::usage::SharedPacks;
use roost_types::tuning::RETRY_INTERVAL;
use roost_types::{Code, Drivers, IncarnationId, Instant, LogName, Name, Result, Settings, Shape};

pub(crate) use self::list::ListedImages;
use super::projects::{by_commit, kept_packs};
use super::{Node, Target};
use crate::calls::{Command, Forked, ImageEntry};
use crate::gc::collect_deleted;
use crate::local::LocalIncarnation;
use crate::replica::not_found;
use crate::tuning::api::MAX_KNOWN_IMAGES;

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
    /// The packs that count towards its project's usage. Other images may have them too.
    pub counted_packs: SharedPacks,
    /// False while it is being built, or if that was cut short.
    pub is_ready: bool,
    /// What it was asked for as, unless that is its name.
    pub title: Option<String>,
    /// The build that made it, unless that was before format 6.
    pub build: Option<[u8; 16]>,
    /// The nonce of its birth, which tells it from other images of its name. None until it is born.
    pub nonce: Option<u64>,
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

/// See [`ImageInfo::counted_packs`].
pub(super) fn counted_packs(name: &Name, image: &Image) -> SharedPacks {
    let (log, mut packs) = (LogName::image(name), kept_packs([&image.snapshot].into_iter()));
    packs.retain(|pack, _| image.counts_for(&log, pack));
    by_commit(packs)
}

fn info(name: &Name, record: &Record) -> Option<ImageInfo> {
    let image = record.image().filter(|_| !is_hidden(name))?;
    let spaces = [&image.snapshot.memory, &image.snapshot.devices, &image.snapshot.disk];
    Some(ImageInfo {
        counted_packs: counted_packs(name, image),
        name: name.clone(),
        project: name.project(),
        shape: image.shape,
        stored_bytes: spaces.into_iter().map(Manifest::live_bytes).sum(),
        is_ready: image.is_ready,
        title: image.title.clone(),
        build: image.build,
        nonce: Some(image.birth.nonce),
    })
}

fn announce(local: &LocalIncarnation, log: &LogName, record: &Record) {
    local.gossip().publish(record.row(log));
    if let State::Tombstone(Tombstone { birth: Some(birth), .. }) = record.state {
        collect_deleted(&local.env, &local.fence, log.clone(), birth.position);
    }
}

#[roost_types::boxed]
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
        let mut is_ready = Ok(false);
        if self.host.gossip.get(&own).is_none() {
            is_ready = (self.host.replica.read(&own, deadline).await)
                .map(|record| record.image().is_some_and(|image| image.is_ready));
        }
        if self.host.gossip.get(&own).is_some() {
            is_ready = self.ready_image(&own.name, deadline).await.map(|_| true);
        }
        match is_ready {
            Ok(true) => Ok(own.name),
            Err(error) if !matches!(error.code, Code::NotFound | Code::Unprocessable) => Err(error),
            _ => Ok(name.unqualified()),
        }
    }

    /// The entry that last made or deleted an image of this name, as far as the replica knows.
    pub fn image_stamp(&self, name: &Name) -> Option<roost_types::Position> {
        Some(self.host.gossip.get(&LogName::image(name))?.stamp)
    }

    /// Has the replica learn from the bucket what has this name. It can be slow to hear of an image that
    /// no host has made.
    pub async fn hear_of_image(&self, name: &Name) -> Result<()> {
        match self.host.replica.look_up(&LogName::image(name), self.deadline()).await {
            Err(error) if error.code != Code::NotFound => Err(error),
            _ => Ok(()),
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
        self.local().replica.budgets.spend_host_lookup(self.env().now())?;
        let found = self.read_image(name, self.deadline()).await?;
        found.ok_or_else(|| not_found(&LogName::image(name)))
    }

    /// What has `name` in the bucket. If that is passing to another image, this waits for the new one.
    async fn read_image(&self, name: &Name, deadline: Instant) -> Result<Option<ImageInfo>> {
        while !is_hidden(name) {
            let found = match self.local().replica.read(&LogName::image(name), deadline).await {
                Err(error) if error.code == Code::NotFound => None,
                record => info(name, &record?),
            };
            if found.as_ref().is_some_and(|it| it.is_ready) || self.is_free(name, deadline).await? {
                return Ok(found);
            }
        }
        Ok(None)
    }

    /// Whether no ready image has `name`, once it is not passing from one to another.
    async fn is_free(&self, name: &Name, deadline: Instant) -> Result<bool> {
        let settled = async {
            loop {
                match self.local().fence.name_state(name).await? {
                    NameState::Moving => self.note_name_awaited(),
                    state => return Ok(state == NameState::Free),
                }
                self.env().sleep(RETRY_INTERVAL).await;
            }
        };
        let late = |_| Code::Unavailable.because(format!("image {name} is being replaced"));
        self.env().timeout_at(deadline, Box::pin(settled)).await.map_err(late)?
    }

    /// Deletes an image of the caller's own. Its machines are not affected.
    pub async fn delete_image(&self, name: &Name) -> Result<()> {
        let name = &self.stored_name(name)?;
        let (local, log) = (self.local(), LogName::image(name));
        let deadline = self.deadline();
        let deleted = async move {
            let tombstone = local
                .fence
                .delete_image(&log.name, deadline)
                .await?
                .ok_or_else(|| not_found(&log))?;
            announce(&local, &log, &tombstone);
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

    /// Tells the fleet of an image that has been made ready here, or has been deleted.
    pub fn announce_image(&self, name: &Name, record: &Record) {
        announce(&self.local(), &LogName::image(name), record);
    }

    /// What a build's record calls the host that is at work on it.
    pub fn builder_id(&self) -> IncarnationId {
        self.local().id()
    }

    /// Whether that host's lease is known to have ended.
    pub fn has_builder_ended(&self, builder: IncarnationId) -> bool {
        self.host.gossip.has_ended(builder)
    }

    /// Makes a checkpoint of this `id`, and returns as much of it as a machine with no volume can use.
    /// Its packs stay until the checkpoint or the machine is deleted. The date is for
    /// [`Node::refuse_if_gone_back`], whose refusal, unlike an error of this call, is not to be retried.
    pub async fn checkpoint_for_image(
        &self,
        target: Target<'_>,
        id: String,
    ) -> Result<(Settings, Snapshot, Option<u64>)> {
        let report = self.command(target, Command::Checkpoint { id: id.clone() }).await?;
        let went_back_unix_ms = self.date_if_news(report.went_back);
        let log = LogName::machine(target.name);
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
        Ok((machine.settings.clone(), snapshot, went_back_unix_ms))
    }

    /// What a new machine with these settings starts from, unless it is a probe. With a `build`, it
    /// refuses an image of any other.
    pub(crate) async fn start_from_image(
        &self,
        settings: &Settings,
        build: Option<[u8; 16]>,
        deadline: Instant,
    ) -> Result<Option<(Forked, ImageEntry)>> {
        if settings.needs() == Drivers::NONE {
            return Ok(None);
        }
        let (name, refuse) = (&settings.image, |why| Err(Code::Unprocessable.because(why)));
        let (image, entry) = self.ready_image(name, deadline).await?;
        if build.is_some_and(|build| image.build.unwrap_or_default() != build) {
            return refuse(format!("image {name} is no longer of that build"));
        }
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

    /// The image that has `name`. If that is passing to another image, this waits for the new one.
    async fn ready_image(&self, name: &Name, deadline: Instant) -> Result<(Image, ImageEntry)> {
        loop {
            let found = self.ready_image_now(name, deadline).await;
            let is_absent = found.as_ref().is_err_and(|error| error.code == Code::Unprocessable);
            let may_move =
                || !is_hidden(name) && self.host.gossip.get(&LogName::image(name)).is_some();
            if !is_absent || !may_move() || self.is_free(name, deadline).await? {
                return found;
            }
        }
    }

    async fn ready_image_now(&self, name: &Name, deadline: Instant) -> Result<(Image, ImageEntry)> {
        let (log, known) = (LogName::image(name), &self.state.images.0);
        let stamp = self.host.gossip.get(&log).map(|row| row.stamp);
        let remembered = known.lock().get(name).filter(|it| Some(it.stamp) >= stamp).cloned();
        let record = match remembered {
            Some(record) => Some(record),
            None => match self.local().replica.look_up(&log, deadline).await {
                Err(error) if error.code == Code::NotFound => None,
                record => Some(Arc::new(record?)),
            },
        };
        let image = record.as_ref().and_then(|record| record.image());
        let image = image.filter(|it| it.is_ready && !is_hidden(name));
        let (Some(image), Some(record)) = (image, &record) else {
            let why = match name.as_str() {
                "base" => "there is no image base yet; `roost image build base` makes it".into(),
                _ => format!("there is no image {name}; `roost image` makes them"),
            };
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
