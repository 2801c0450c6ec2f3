//! The first root disk of a stage.

use std::collections::BTreeMap;
use std::path::Path;

use anyhow::{Context, ensure};
use futures::TryStreamExt;
use futures::future::try_join_all;
use roost_fence::record::Image;
use roost_init::defaults::Defaults;
use roost_node::Node;
use roost_qemu::BOOT_AREA_MIB;
use roost_types::{Name, Shape};
use tokio::io::AsyncWriteExt;

use super::Build;
use super::disk_room::while_there_is_room;
use super::machine::{Action, Machine};
use super::stage::Point;
use crate::builder::Network;
use crate::filesystem::{self, ARCHIVE, LAYERS};
use crate::names::{Scope, Title};
use crate::recipe::Source;
use crate::records::steps::Key;
use crate::records::uploads::Upload;
use crate::registry::Pull;
use crate::tuning::{
    DEFAULT_SHAPE, DISK_PER_SOURCE, LAYERS_LOOKED_FOR, MAX_DONORS_ANCESTORS, ROOM_FOR_STEPS_MIB,
};
use crate::workshop::Stored;

/// Files that are to become a filesystem.
enum Input<'a> {
    Pull(&'a Pull),
    Upload(Upload),
    Nothing,
}

impl Build {
    /// `ends` are those of the stages before it.
    pub(super) async fn start_of(&self, source: &Source, ends: &[Point]) -> anyhow::Result<Point> {
        let titled = async |text: &str| match Title::parse(text) {
            Ok(title) => {
                self.shop.retried(|| self.shop.find_titled(&self.order.scope, &title)).await
            }
            _ => Ok(None),
        };
        match source {
            Source::Stage(earlier) => Ok(ends[*earlier].next_stage()),
            Source::Registry(reference) => self.pull(reference).await,
            Source::Image(title) | Source::ImageOrRegistry(title) => match titled(title).await? {
                Some(image) => self.begin_on(image).await,
                None if matches!(source, Source::Image(_)) => {
                    anyhow::bail!("there is no image {title}")
                }
                None => self.pull(title).await,
            },
            Source::Archive(name) => self.convert(Input::Upload(self.upload(name).await?)).await,
            Source::Scratch => self.convert(Input::Nothing).await,
            Source::Machine(name) => self.begin_on(self.copy_machine(name).await?).await,
        }
    }

    pub(super) async fn upload(&self, name: &str) -> anyhow::Result<Upload> {
        let upload =
            self.shop.retried(|| self.shop.records.upload(&self.order.scope, name)).await?;
        upload.context("its files have not been uploaded, or have expired")
    }

    async fn pull(&self, reference: &str) -> anyhow::Result<Point> {
        self.log.say(format!("Pulling {reference}"));
        let pulled = async {
            self.shop.retried(|| self.shop.base()).await?;
            let pull = Pull::begin(&self.rules, reference, self.recipe.login.as_ref()).await?;
            self.convert(Input::Pull(&pull)).await
        };
        pulled.await.with_context(|| format!("cannot pull {reference}"))
    }

    fn room_mib(&self) -> u32 {
        if self.recipe.steps() > 0 { ROOM_FOR_STEPS_MIB } else { 0 }
    }

    /// Starts from an image of the fleet's.
    async fn begin_on(&self, stored: Stored) -> anyhow::Result<Point> {
        let Image { shape: least, snapshot, .. } = &stored.image;
        let shape = self
            .order
            .sizes
            .over(Shape { disk_mib: least.disk_mib.max(self.room_mib()), ..*least });
        let least_mib = least.disk_mib;
        ensure!(shape.disk_mib >= least_mib, "it needs a disk_mib of {least_mib} or more");
        let key = Key::default().then(&("image", &snapshot.disk, shape.disk_mib));
        let mut start = Point::new(key, stored, shape, Defaults::default());
        if !self.is_plain() {
            let read = self.reach(&mut start, &mut Machine::default(), &Action::ReadDefaults).await;
            read.context("cannot build on that image")?;
        }
        Ok(start)
    }

    fn node(&self) -> Node {
        let node = self.shop.node.as_ref().expect("only a host is asked to commit a machine");
        node.clone().for_project(self.order.scope.project.clone())
    }

    /// A build's guest follows no rules, so the copy of a machine that has any reaches nothing.
    pub(super) async fn network_of(&self, machine: &Name) -> Network {
        let is_open = self.node().machine(machine.into()).await.is_ok_and(|it| {
            it.settings.outbound && it.profile.is_some_and(|profile| profile.egress.is_none())
        });
        if is_open { Network::Open } else { Network::Closed }
    }

    async fn copy_machine(&self, name: &Name) -> anyhow::Result<Stored> {
        self.log.say(format!("Saving machine {name}"));
        let (settings, snapshot) =
            self.node().checkpoint_for_image(name, self.id.simple().to_string()).await?;
        let shape = snapshot.resume.as_ref().map_or(settings.shape(), |resume| resume.shape);
        let donor = self.shop.find(&settings.image).await?;
        let first = match donor.filter(|it| it.image.ancestors < MAX_DONORS_ANCESTORS) {
            Some(donor) => Image { shape, ..donor.fork() },
            None => Image::blank(shape),
        };
        let mut builder = self.begin(first, None).await?;
        builder.store_copy(&snapshot).await?;
        // Steps and other sizes keep the root disk alone, and files that were written during the save are not on it.
        let owes_a_sync = snapshot.resume.is_some_and(|it| it.owes_a_sync());
        if !self.is_plain() || owes_a_sync && self.order.sizes.over(shape) != shape {
            builder.sync_saved_memory().await?;
        }
        builder.finish().await
    }

    async fn convert(&self, input: Input<'_>) -> anyhow::Result<Point> {
        let base = self.shop.retried(|| self.shop.base()).await?;
        let (identity, bytes) = match &input {
            Input::Pull(pull) => (&*pull.digest, pull.bytes()),
            Input::Upload(upload) => (&*upload.identity, upload.bytes),
            Input::Nothing => ("", 0),
        };
        let for_files_mib = (((bytes * DISK_PER_SOURCE) >> 20) as u32).next_multiple_of(1024);
        let disk_mib = (for_files_mib + self.room_mib()).max(DEFAULT_SHAPE.disk_mib);
        let shape = self.order.sizes.over(Shape { disk_mib, ..DEFAULT_SHAPE });
        let programs = (base.image.birth, crate::own_programs::version());
        let key = Key::default().then(&("files", identity, shape.disk_mib, programs));
        if !self.recipe.skips_cache
            && let Some((stored, defaults)) =
                self.shop.cached(&self.order.scope, key, self.id).await?
            && stored.image.ancestors < MAX_DONORS_ANCESTORS
        {
            self.log.say("Its files are in the bucket already");
            return Ok(Point::new(key, stored, shape, defaults));
        }

        let why = "cannot take the kernel of the image `base`; `roost image build base --replace` renews it";
        let (boot, scratch) =
            (self.shop.boot_of(&base.image).await.context(why)?, self.shop.scratch()?);
        let make = async {
            self.fetch(&input, &scratch.path).await?;
            self.log.say("Making the root filesystem");
            filesystem::make(&scratch.path, &boot, shape.disk_mib - BOOT_AREA_MIB).await
        };
        let made = while_there_is_room(&scratch.path, make).await?;
        made.warning.iter().for_each(|warning| self.log.say(format!("warning: {warning}")));
        drop(scratch);
        self.shop.clear_scratch();

        self.log.say("Storing the root disk");
        let (donor, mut leads) = self.donor_for(&input).await?;
        let own_key = Some(key).filter(|_| !self.is_plain());
        let mut builder = match self.fork(&donor.unwrap_or(base), shape, own_key).await {
            // The donor may have been deleted meanwhile, and it only saves space.
            Err(_) => self.begin(Image::blank(shape), own_key).await?,
            begun => begun?,
        };
        builder.store_filesystem(&boot, made.disk).await?;
        let stored = self.keep(builder, &made.defaults).await?;
        // A plain build leaves no hidden image, so its entries lead to the one that it is about to name.
        let holder = if self.is_plain() { self.order.name() } else { stored.name.clone() };
        let entry = self.entry_for(holder, &made.defaults);
        leads.extend(self.is_plain().then_some(key));
        for lead in leads {
            self.shop.cache(&lead.within(&self.order.scope), &entry).await?;
        }
        Ok(Point::new(key, stored, shape, made.defaults))
    }

    /// Puts `input` where [`filesystem::make`] looks for it, as it is.
    async fn fetch(&self, input: &Input<'_>, workspace: &Path) -> anyhow::Result<()> {
        match input {
            Input::Pull(pull) => {
                pull.download(&workspace.join(LAYERS), |it| self.log.say(it)).await
            }
            Input::Upload(upload) => {
                let mut file = tokio::fs::File::create(workspace.join(ARCHIVE)).await?;
                let mut parts = self.shop.read_upload(upload);
                while let Some(part) = parts.try_next().await? {
                    file.write_all(&part).await.context("cannot keep it on the host's disk")?;
                }
                Ok(file.flush().await?)
            }
            // Two blocks of zeros end a tar file.
            Input::Nothing => Ok(tokio::fs::write(workspace.join(ARCHIVE), [0; 1024]).await?),
        }
    }

    /// It may be one of the operator's, since a donor lends only the chunks that a build has itself.
    async fn image_with_layer(&self, key: Key) -> roost_types::Result<Option<(Stored, Defaults)>> {
        match self.shop.cached(&self.order.scope, key, self.id).await? {
            None if self.order.scope.project.is_some() => {
                self.shop.cached(&Scope::default(), key, self.id).await
            }
            own => Ok(own),
        }
    }

    /// The image that has the most bytes of the same layers, and the keys of the layers that should
    /// lead to the new image from now on.
    async fn donor_for(&self, input: &Input<'_>) -> anyhow::Result<(Option<Stored>, Vec<Key>)> {
        let Input::Pull(pull) = input else { return Ok((None, Vec::new())) };
        let keyed = |it: &oci_client::manifest::OciDescriptor| {
            (Key::default().then(&("layer", &it.digest)), it.size)
        };
        let mut layers = Vec::from_iter(pull.layers.iter().map(keyed));
        layers.sort_by_key(|&(_, size)| -size);
        layers.truncate(LAYERS_LOOKED_FOR);
        let looks = Vec::from_iter(layers.iter().map(|it| self.image_with_layer(it.0)));
        let (mut donors, mut leads) = (BTreeMap::new(), Vec::new());
        for ((key, size), found) in layers.into_iter().zip(try_join_all(looks).await?) {
            let found = found.map(|it| it.0).filter(|it| it.image.ancestors < MAX_DONORS_ANCESTORS);
            let is_replaced = |it: &Stored| {
                self.order.titles.iter().any(|own| self.order.scope.name_of(own) == it.name)
            };
            leads.extend(found.as_ref().is_none_or(is_replaced).then_some(key));
            if let Some(donor) = found {
                donors.entry(donor.name.clone()).or_insert((0, donor)).0 += size;
            }
        }
        Ok((donors.into_values().max_by_key(|(bytes, _)| *bytes).map(|(_, donor)| donor), leads))
    }
}
