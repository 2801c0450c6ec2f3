//! One build: from a [`Recipe`] to a hidden image that is ready.
//!
//! ```text
//! a source ──► step ──► step ──► a booted guest        each is a hidden image, and a fork of the last
//! ```
//!
//! [`sources`] makes the first root disk of each stage. [`stage`] works out what each step comes to,
//! and looks for that in the cache. [`machine`] runs those that are not there.

mod agent;
mod disk_room;
mod files_hash;
mod machine;
mod sources;
mod stage;
mod start;

use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

use roost_driver::Guest;
use roost_fence::image::{HIDDEN, NotBegun};
use roost_fence::record::Image;
use roost_types::Shape;
use uuid::Uuid;

use self::agent::Agent;
use self::stage::{Point, in_login_shell};
use crate::builder::{Builder, Network};
use crate::recipe::{Recipe, Source, Start};
use crate::records::Order;
use crate::records::log::Log;
use crate::records::steps::{CachedStep, Key};
use crate::registry::Rules;
use crate::workshop::{Stored, Workshop};
use roost_init::defaults::Defaults;

pub struct Build {
    pub shop: Arc<Workshop>,
    pub rules: Rules,
    pub id: Uuid,
    pub order: Order,
    pub recipe: Recipe,
    pub log: Arc<Log>,
    pub hidden_images: AtomicU32,
}

/// What the names of a build's hidden images begin with.
pub fn start_of_hidden(build: Uuid) -> String {
    format!("{HIDDEN}{}-", build.simple())
}

/// Begins a build's hidden image of this number.
pub async fn begin_hidden(
    shop: &Arc<Workshop>,
    build: Uuid,
    number: u32,
    first: &Image,
) -> anyhow::Result<Builder> {
    Builder::begin(shop, &format!("{}{number}", start_of_hidden(build)).parse()?, first).await
}

/// Gives the guest that is to be saved its defaults, and the directories of their `VOLUME`s.
pub async fn give_defaults(
    guest: Arc<dyn Guest>,
    log: Arc<Log>,
    defaults: &Defaults,
) -> anyhow::Result<()> {
    let agent = Agent { guest, log };
    if !defaults.volumes.is_empty() {
        agent.own("make_volumes", &Vec::from_iter(defaults.volumes.iter().map(|it| &**it))).await?;
    }
    agent.own("set_defaults", &[&machine::json_of(defaults)?]).await.map(drop)
}

impl Build {
    /// A panic over its recipe, or over what a registry or its guest answers, fails only this build.
    pub async fn run(&self) -> anyhow::Result<Stored> {
        self.recipe.warnings.iter().for_each(|it| self.log.say(format!("warning: {it}")));
        let run = || roost_driver::panics::contain_call_async(Box::pin(self.run_stages()));
        match run().await? {
            // The cache keeps its steps for it, but a named image may be replaced before it is forked.
            Err(error) if error.downcast_ref() == Some(&NotBegun::ParentGone) => {
                self.log.say("Beginning again, since an image that it starts from has gone");
                run().await?
            }
            outcome => outcome,
        }
    }

    async fn run_stages(&self) -> anyhow::Result<Stored> {
        let (mut ends, mut steps_before) = (Vec::<Point>::new(), 0);
        let mut of_source = Defaults::default();
        for stage in &self.recipe.stages {
            self.log.enter("base");
            let start = self.start_of(&stage.from, &ends).await?;
            let why = "an image that it starts from has ONBUILD, which Roost does not support";
            anyhow::ensure!(!(stage.is_dockers && start.defaults.has_triggers), why);
            of_source.clone_from(&start.defaults);
            ends.push(self.run_steps(start, &stage.steps, steps_before, &ends).await?);
            steps_before += stage.steps.len();
        }
        self.log.enter("finalize");
        self.finish(ends.pop().expect("a recipe has a stage"), of_source).await
    }

    /// Whether it only converts its source. Nothing is then kept for the cache but its own image.
    fn is_plain(&self) -> bool {
        self.recipe.steps() == 0 && self.recipe.start.is_none()
    }

    /// Begins a hidden image, which is for the cache if it has a `key`.
    async fn begin(&self, first: Image, key: Option<Key>) -> anyhow::Result<Builder> {
        let title = key.map(|key| key.within(&self.order.scope));
        let mut first = Image { title, build: Some(self.id.into_bytes()), ..first };
        match self.order.scope.project {
            Some(_) => first.projects_builds.push(self.id.into_bytes()),
            None => first.projects_builds.clear(),
        }
        begin_hidden(&self.shop, self.id, self.hidden_images.fetch_add(1, Relaxed), &first).await
    }

    /// The same, for one that begins with the root disk of `parent`.
    async fn fork(
        &self,
        parent: &Stored,
        shape: Shape,
        key: Option<Key>,
    ) -> anyhow::Result<Builder> {
        let snapshot = parent.image.snapshot.without_memory();
        self.begin(Image { shape, snapshot, ..parent.fork() }, key).await
    }

    /// Makes a hidden image ready, and puts it in the cache if it was begun for that.
    async fn keep(&self, builder: Builder, defaults: &Defaults) -> anyhow::Result<Stored> {
        let stored = builder.finish().await?;
        if let Some(key) = &stored.image.title {
            let log = roost_types::LogName::image(&stored.name);
            let owned_bytes = Some(stored.image.snapshot.disk.live_bytes_in(&log));
            let step = CachedStep { owned_bytes, ..self.entry_for(stored.name.clone(), defaults) };
            self.shop.cache(key, &step).await?;
        }
        Ok(stored)
    }

    /// An entry of the cache that leads to an image of this build, and does not keep that.
    fn entry_for(&self, image: roost_types::Name, defaults: &Defaults) -> CachedStep {
        CachedStep {
            image,
            build: Some(self.id.into_bytes()),
            owned_bytes: None,
            used_unix_ms: self.shop.records.now_unix_ms(),
            defaults: defaults.clone(),
            users: vec![self.id],
            is_dropped: false,
        }
    }

    /// Boots the last root disk with the image's own sizes, and saves the guest.
    async fn finish(&self, mut end: Point, of_source: Defaults) -> anyhow::Result<Stored> {
        let (mut builder, guest);
        if self.is_plain()
            && let Source::Machine(machine) = &self.recipe.stages[0].from
        {
            builder = self.begin_commit(&end).await?;
            let has_memory;
            (guest, has_memory) = builder.resume_or_boot(self.network_of(machine).await).await?;
            if !has_memory {
                self.log.say("The image has the machine's files, but not its running programs");
            }
        } else {
            self.log.say("Booting");
            builder = self.fork(&end.stored, end.shape, None).await?;
            guest = builder.boot(Network::Open).await?;
            builder.note_boot_reads(&*guest).await?;
        }
        let agent = Agent { guest: guest.clone(), log: self.log.clone() };
        if let Some(Start { script: Some(script), .. }) = &self.recipe.start {
            (end.defaults.entrypoint, end.defaults.command) = (Vec::new(), in_login_shell(script));
        }
        if !self.is_plain() || !end.defaults.volumes.is_empty() {
            give_defaults(guest.clone(), self.log.clone(), &end.defaults).await?;
        }
        if let Some(launch) = &self.launch_in(&agent, end.defaults, of_source).await? {
            builder.during(launch.run(&agent)).await?;
        }
        self.log.say("Saving a snapshot");
        if !builder.save_guest(guest).await? {
            self.log.say(
                "The machine has an older agent, so the image shows its last commands, with their \
                 variables and output; reboot the machine and commit it again to leave them out",
            );
        }
        builder.finish().await
    }

    /// A machine's memory fits only its own sizes, so an image with others has just its files.
    async fn begin_commit(&self, end: &Point) -> anyhow::Result<Builder> {
        if end.shape == end.stored.image.shape {
            return self.begin(end.stored.fork(), None).await;
        }
        self.fork(&end.stored, end.shape, None).await
    }
}
