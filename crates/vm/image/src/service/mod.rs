//! Builds, as a host's API sees them: beginning one, asking after it, and giving it up.
//!
//! A build runs on the host that was asked for it, on threads of its own. [`supervision`] keeps its
//! record up to date and gives its image a name, and [`sweep`] removes what has expired.

pub(crate) mod supervision;
mod sweep;
#[cfg(test)]
mod tests;

use std::sync::Arc;

use bytes::Bytes;
use futures::future::BoxFuture;
use futures::{FutureExt, Stream, StreamExt, TryStreamExt, stream};
use roost_fence::record::Image;
use roost_store::ETag;
use roost_types::{Code, Drivers, Name, Result};
use tokio::runtime::Handle;
use tokio::sync::Semaphore;
use uuid::Uuid;

use crate::build::{Build, begin_hidden};
use crate::names::{Scope, Title};
use crate::recipe::{Recipe, Sizes, Source};
use crate::records::log::{Line, Log};
use crate::records::{BuildRecord, Order, Phase, date_of, no_build};
use crate::registry::Rules;
use crate::tuning::{
    BUILDS_AT_ONCE, KEEP_RECORDS_FOR, MAX_BUILDS_PER_HOST, MAX_TITLES, READS_AT_ONCE,
};
use crate::workshop::{Stored, Workshop};

/// One host's part in the fleet's builds.
#[derive(Clone)]
pub struct Builds {
    /// Whose builds, uploads and cached steps this handle is about. The operator's sees all builds.
    scope: Scope,
    shop: Arc<Workshop>,
    rules: Rules,
    threads: Handle,
    /// Each has a permit for every build that may be running, or waiting to.
    running: Arc<Semaphore>,
    accepted: Arc<Semaphore>,
}

fn latest_key(name: &Name) -> String {
    format!("latest/{name}")
}

impl Builds {
    /// All that takes long is done on `threads`.
    pub fn new(shop: Workshop, rules: Rules, threads: Handle) -> Self {
        let [running, accepted] =
            [BUILDS_AT_ONCE, MAX_BUILDS_PER_HOST].map(|it| Semaphore::new(it).into());
        Self { scope: Scope::default(), shop: shop.into(), rules, threads, running, accepted }
    }

    /// The same handle, confined to `project` if that is given.
    pub fn for_project(self, project: Option<Name>) -> Self {
        Self { scope: Scope { project }, ..self }
    }

    fn sees(&self, build: &BuildRecord) -> bool {
        self.scope.project.is_none() || self.scope == build.order.scope
    }

    /// An order of this handle's own.
    pub fn order_of(&self, titles: Vec<Title>, replaces: bool, sizes: Sizes) -> Order {
        Order { scope: self.scope.clone(), titles, replaces, sizes }
    }

    fn require_format(&self) -> Result<()> {
        Ok(self.shop.env.formats().require_v6("making an image through a host")?)
    }

    /// Records a build that is to get its recipe later.
    pub async fn order(&self, order: Order) -> Result<BuildRecord> {
        self.check_order(&order).await?;
        self.shop.record_order(order).await
    }

    async fn check_order(&self, order: &Order) -> Result<()> {
        self.require_format()?;
        if order.titles.len() > MAX_TITLES {
            return Err(Code::TooLarge.because(format!("a build may have {MAX_TITLES} tags")));
        }
        order.titles.iter().try_for_each(|title| title.validate_for_image())?;
        order.sizes.validate()?;
        self.check_name(order, None).await.map(drop)
    }

    /// Refuses an order whose name is taken. Returns the version of that name's `latest`.
    async fn check_name(&self, order: &Order, own: Option<Uuid>) -> Result<Option<ETag>> {
        let (title, name) = (&order.titles[0], order.name());
        let (latest, version) = self.shop.records.get_with_version(&latest_key(&name)).await?;
        if order.replaces {
            return Ok(version);
        }
        // The build is looked at first, so that one which ends meanwhile is seen in its image.
        let other = self.read_if(latest.filter(|&latest| Some(latest) != own)).await?;
        let why = match other.is_some_and(|other| other.phase.is_under_way()) {
            true => format!("an image {title} is already being made"),
            false if self.shop.find(&name).await?.is_none() => return Ok(version),
            false => format!("there is already an image {title}; `replace` moves its name"),
        };
        Err(Code::NameTaken.because(why))
    }

    /// Refuses what could only fail. This changes nothing.
    pub async fn check(&self, order: &Order, recipe: &Recipe) -> Result<()> {
        self.check_order(order).await?;
        recipe.validate()?;
        if !self.shop.driver.drivers().covers(Drivers::LINUX) {
            let why =
                "an image is booted as it is made, and this host runs no Linux: its log says why";
            return Err(Code::Unprocessable.because(why));
        }
        match recipe.stages[0].from {
            Source::Registry(_) | Source::Archive(_) | Source::Scratch => {
                self.shop.base().await.map(drop)
            }
            _ => Ok(()),
        }
    }

    /// Begins to build a `recipe` that has been checked, unless its order has had one already.
    pub async fn start(&self, waiting: BuildRecord, mut recipe: Recipe) -> Result<BuildRecord> {
        let uploads = recipe.own_uploads();
        let checkpoint_of = match &recipe.stages[0].from {
            Source::Machine(name) => Some(name.clone()),
            _ => None,
        };
        let (shop, rules, running) = (self.shop.clone(), self.rules.clone(), self.running.clone());
        let (id, order) = (waiting.id, waiting.order.clone());
        let work = move |log: Arc<Log>| async move {
            if running.available_permits() == 0 {
                log.say("Waiting for this host's other builds");
            }
            let _turn = running.acquire().await?;
            Build { shop, rules, id, order, recipe, log, hidden_images: 0.into() }.run().await
        };
        self.launch(BuildRecord { uploads, checkpoint_of, ..waiting }, |log| work(log).boxed())
            .await
    }

    /// Begins to give the image `of` the titles of `order` too. That boots nothing, and copies nothing.
    pub async fn add_titles(&self, of: &Name, order: Order) -> Result<BuildRecord> {
        let gone = || Code::NotFound.because("there is no such image");
        let first: Image = self.shop.find(of).await?.ok_or_else(gone)?.fork();
        let (waiting, shop) = (self.order(order).await?, self.shop.clone());
        let id = waiting.id;
        let work = async move { begin_hidden(&shop, id, 0, &first).await?.finish().await };
        self.launch(waiting, |_| work.boxed()).await
    }

    async fn launch(
        &self,
        waiting: BuildRecord,
        work: impl FnOnce(Arc<Log>) -> BoxFuture<'static, anyhow::Result<Stored>>,
    ) -> Result<BuildRecord> {
        let full = |_| Code::Overloaded.because("this host has too many builds; another may not");
        let place = self.accepted.clone().try_acquire_owned().map_err(full)?;
        let (record, is_ours) = self.shop.take_order(&waiting).await?;
        if !is_ours {
            return Ok(record);
        }
        let claimed = self.claim_name(&record).await;
        let log = Arc::new(Log::new(record.id, self.shop.records.clone()));
        let work = match claimed.clone() {
            Ok(()) => work(log.clone()),
            Err(refusal) => std::future::ready(Err(refusal.into())).boxed(),
        };
        let (shop, id) = (self.shop.clone(), record.id);
        self.threads.spawn(async move {
            match shop.supervise(id, &log, work).await {
                Ok(ended) => {
                    let (image, is_ready) = (&ended.order.titles[0], ended.phase == Phase::Ready);
                    tracing::info!(build = %id, %image, is_ready, "a build has ended");
                }
                Err(error) => tracing::warn!(build = %id, %error, "a build is left to the sweep"),
            }
            drop(place);
        });
        claimed.map(|()| record)
    }

    /// Makes a build its name's latest. Of several that do not replace, only one becomes that.
    async fn claim_name(&self, build: &BuildRecord) -> Result<()> {
        let key = latest_key(&build.order.name());
        if build.order.replaces {
            return self.shop.records.put(&key, &build.id).await;
        }
        loop {
            let version = self.check_name(&build.order, Some(build.id)).await?;
            if self.shop.records.swap(&key, version, &build.id).await? {
                return Ok(());
            }
        }
    }

    /// A build, wherever it runs. If its host has fallen silent, this host sees it to its end.
    pub async fn read(&self, id: Uuid) -> Result<BuildRecord> {
        self.read_if(Some(id)).await?.ok_or_else(|| no_build(id))
    }

    async fn read_if(&self, id: Option<Uuid>) -> Result<Option<BuildRecord>> {
        let (records, Some(id)) = (&self.shop.records, id) else { return Ok(None) };
        let record = records.build(id).await?.filter(|build| self.sees(build));
        if !record.as_ref().is_some_and(|record| records.is_abandoned(record)) {
            return Ok(record);
        }
        let take = |record: &mut BuildRecord| {
            let is_abandoned = records.is_abandoned(record);
            if is_abandoned && record.phase == Phase::Building {
                record.phase = Phase::failed("the host that was making it has stopped; try again");
            }
            is_abandoned
        };
        let (record, is_ours) = records.update(id, take).await?;
        if is_ours {
            let (shop, record) = (self.shop.clone(), record.clone());
            self.threads.spawn(async move { shop.conclude(record).await });
        }
        Ok(Some(record))
    }

    /// The last build that was begun for `name`, unless that has expired or been forgotten.
    pub async fn latest(&self, name: &Name) -> Result<Option<BuildRecord>> {
        self.read_if(self.shop.records.get(&latest_key(name)).await?).await
    }

    /// The builds that are under way anywhere, oldest first.
    pub async fn under_way(&self) -> Result<Vec<BuildRecord>> {
        let reads = Vec::from_iter(
            self.shop.records.untidy().await?.into_iter().map(|id| self.read_if(Some(id))),
        );
        let all: Vec<_> = stream::iter(reads).buffered(READS_AT_ONCE).try_collect().await?;
        Ok(all.into_iter().flatten().filter(|build| build.phase.is_under_way()).collect())
    }

    /// Stops a build, and has `name` forget it if it is still that name's latest.
    pub async fn forget(&self, name: &Name, id: Uuid) -> Result<()> {
        let (records, key) = (&self.shop.records, latest_key(name));
        let (latest, version) = records.get_with_version(&key).await?;
        let stop = |build: &mut BuildRecord| {
            let is_building = build.phase == Phase::Building;
            if is_building {
                build.phase = Phase::failed("it was deleted while it was being made");
            }
            is_building
        };
        match records.update(id, stop).await?.0.phase {
            Phase::Naming(_) => {
                Err(Code::Unavailable.because(format!("image {name} is nearly ready")))
            }
            Phase::Ready => Ok(()),
            _ if latest != Some(id) => Ok(()),
            _ => records.swap(&key, version, &()).await.map(drop),
        }
    }

    /// At most so many lines of a build's log, after the first `offset`.
    pub async fn lines(
        &self,
        build: &BuildRecord,
        offset: usize,
        most: usize,
    ) -> Result<Vec<Line>> {
        self.shop.records.lines(build, offset.min(usize::MAX - most), most).await
    }

    /// Keeps a file for a build, and returns its name: `name`, or else a new one.
    pub async fn receive(
        &self,
        name: Option<String>,
        body: impl Stream<Item = Result<Bytes>> + Send + Unpin + 'static,
    ) -> Result<String> {
        self.require_format()?;
        let (records, scope) = (self.shop.records.clone(), self.scope.clone());
        let received = self.threads.spawn(async move { records.receive(&scope, name, body).await });
        received.await.map_err(|error| Code::Unavailable.because(error))?
    }

    /// Whether there is an upload of this name, which will last for a build that begins now.
    pub async fn has_upload(&self, name: &str) -> Result<bool> {
        let records = &self.shop.records;
        let upload = records.upload(&self.scope, name).await?;
        Ok(upload.is_some_and(|it| !records.is_older(date_of(it.id), KEEP_RECORDS_FOR / 2)))
    }
}
