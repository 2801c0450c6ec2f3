//! Builds, as a host's API sees them: beginning one, asking after it, and giving it up.
//!
//! A build runs on the host that was asked for it, on threads of its own. [`supervision`] keeps its
//! record up to date, [`naming`] gives its image a name, [`silence`] ends it if its host is lost, and
//! [`sweep`] removes what has expired.

mod naming;
mod projects;
mod silence;
pub(crate) mod supervision;
mod sweep;
#[cfg(test)]
mod tests;

use std::collections::BTreeSet;
use std::sync::Arc;

use bytes::Bytes;
use futures::future::BoxFuture;
use futures::{FutureExt, Stream, StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use roost_driver::panics::contain_call_async;
use roost_fence::image::NotBegun;
use roost_fence::record::Image;
use roost_node::{FairLimit, Node};
use roost_store::ETag;
use roost_types::tuning::SHORT_PAUSE;
use roost_types::{Code, Drivers, Name, Result};
use tokio::runtime::Handle;
use uuid::Uuid;

pub use self::naming::Listed;
use crate::build::{Build, begin_hidden};
use crate::names::{Scope, Title};
use crate::recipe::{Recipe, Sizes, Source};
use crate::records::log::{Line, Log};
use crate::records::{BuildRecord, Order, Phase, no_build};
use crate::registry::Rules;
use crate::supplier::Supplies;
use crate::tuning::{ACCEPTED_BUILDS, BUILD_TIMEOUT, MAX_TITLES, READS_AT_ONCE, RUNNING_BUILDS};
use crate::workshop::{Stored, Workshop};

/// One host's part in the fleet's builds.
#[derive(Clone)]
pub struct Builds {
    /// Whose builds, uploads and cached steps this handle is about. The operator's sees all builds.
    scope: Scope,
    /// The handle of the call that this one was made for.
    caller: Option<Node>,
    /// The silent builds that this host is watching.
    watched: Arc<Mutex<BTreeSet<Uuid>>>,
    shop: Arc<Workshop>,
    supplies: Arc<Supplies>,
    rules: Rules,
    threads: Handle,
    /// The builds of each project that are running, and those together with the ones that wait.
    running: Arc<FairLimit<Option<Name>>>,
    accepted: Arc<FairLimit<Option<Name>>>,
}

/// An image, and the build that is to give it more titles.
pub struct Tagging {
    of: Title,
    first: Image,
    waiting: BuildRecord,
}

fn latest_key(name: &Name) -> String {
    format!("latest/{name}")
}

impl Builds {
    /// All that takes long is done on `threads`.
    pub fn new(shop: Workshop, rules: Rules, threads: Handle) -> Self {
        let shop = Arc::new(shop.retrying_for(BUILD_TIMEOUT));
        Self {
            scope: Scope::default(),
            caller: None,
            watched: Arc::default(),
            supplies: Supplies::of(shop.clone()).into(),
            shop,
            rules,
            threads,
            running: FairLimit::new(RUNNING_BUILDS).into(),
            accepted: FairLimit::new(ACCEPTED_BUILDS).into(),
        }
    }

    /// What this host's boots get.
    pub fn supplies(&self) -> &Arc<Supplies> {
        &self.supplies
    }

    /// The same handle, confined to `project` if that is given.
    pub fn for_project(self, project: Option<Name>) -> Self {
        Self { scope: Scope { project }, ..self }
    }

    /// The same handle, for a call that is made through `node`, and confined as that is.
    pub fn for_caller(self, node: &Node) -> Self {
        Self { caller: Some(node.clone()), ..self.for_project(node.project().cloned()) }
    }

    fn sees(&self, build: &BuildRecord) -> bool {
        self.scope.project.is_none() || self.scope == build.order.scope
    }

    /// An order of this handle's own.
    pub fn order_of(&self, titles: Vec<Title>, replaces: bool, sizes: Sizes) -> Order {
        Order { scope: self.scope.clone(), titles, replaces, sizes }
    }

    /// Records a build that is to get its recipe later.
    pub async fn order(&self, order: Order) -> Result<BuildRecord> {
        self.check_order(&order).await?;
        self.shop.record_order(order, self.project_life().await?).await
    }

    async fn check_order(&self, order: &Order) -> Result<()> {
        if order.titles.len() > MAX_TITLES {
            return Err(Code::TooLarge.because(format!("a build may have {MAX_TITLES} tags")));
        }
        order.titles.iter().try_for_each(|title| title.validate_for_image())?;
        order.sizes.validate()?;
        self.check_name(order, None).await.map(drop)
    }

    /// Refuses an order whose name is taken. Returns that name's `latest`, and its version.
    async fn check_name(
        &self,
        order: &Order,
        own: Option<Uuid>,
    ) -> Result<(Option<Uuid>, Option<ETag>)> {
        let (title, name) = (&order.titles[0], order.name());
        let (latest, version) = self.shop.records.get_with_version(&latest_key(&name)).await?;
        if order.replaces {
            return Ok((latest, version));
        }
        // The build is looked at first, so that one which ends meanwhile is seen in its image.
        let other = self.read_if(latest.filter(|&latest| Some(latest) != own)).await?;
        let why = match other.is_some_and(|other| other.phase.is_under_way()) {
            true => format!("an image {title} is already being made"),
            false if self.shop.find(&name).await?.is_none() => return Ok((latest, version)),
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
            Source::Machine(machine) => Some(machine.name.clone()),
            _ => None,
        };
        let (shop, rules, running) = (self.shop.clone(), self.rules.clone(), self.running.clone());
        let (id, order) = (waiting.id, waiting.order.clone());
        let work = move |log: Arc<Log>| async move {
            let project = || order.scope.project.clone();
            let _turn = match running.acquire(project(), 1) {
                Some(turn) => turn,
                None => {
                    log.say("Waiting for this host's other builds");
                    running.wait_for(project(), 1).await
                }
            };
            Build { shop, rules, id, order, recipe, log, hidden_images: 0.into() }.run().await
        };
        self.launch(BuildRecord { uploads, checkpoint_of, ..waiting }, |log| work(log).boxed())
            .await
    }

    /// Records a build that is to give the image `of` these `titles` too.
    pub async fn order_titles(&self, of: &Title, titles: Vec<Title>) -> Result<Tagging> {
        Ok(Tagging {
            of: of.clone(),
            first: self.fork_of(of).await?,
            waiting: self.order(self.order_of(titles, true, Sizes::default())).await?,
        })
    }

    async fn fork_of(&self, title: &Title) -> Result<Image> {
        let gone = || Code::NotFound.because(format!("there is no image {title}"));
        Ok(self.shop.find_titled(&self.scope, title).await?.ok_or_else(gone)?.fork())
    }

    /// Carries a tagging out, which boots nothing and copies nothing. Returns the build that made the image.
    pub async fn add_titles(&self, Tagging { of, mut first, waiting }: Tagging) -> Result<Uuid> {
        let (builds, id, made_by) = (self.clone(), waiting.id, Arc::new(Mutex::new(Uuid::nil())));
        let tagged = made_by.clone();
        let work = async move {
            loop {
                *tagged.lock() = Uuid::from_bytes(first.build.unwrap_or_default());
                match begin_hidden(&builds.shop, id, 0, &first).await {
                    Err(error) if error.downcast_ref() == Some(&NotBegun::ParentGone) => {
                        builds.shop.env.sleep(SHORT_PAUSE).await;
                        first = builds.fork_of(&of).await?;
                    }
                    begun => return begun?.finish().await,
                }
            }
        };
        self.launch(waiting, |_| work.boxed()).await?;
        loop {
            match self.read_if(Some(id)).await?.ok_or_else(|| no_build(id))?.phase {
                Phase::Ready => return Ok(*made_by.lock()),
                Phase::Failed(failure) => return Err(Code::Interrupted.because(failure.message)),
                _ => self.shop.env.sleep(SHORT_PAUSE).await,
            }
        }
    }

    /// A caller that goes away leaves no build that this host has taken, and is not at work on.
    async fn launch(
        &self,
        waiting: BuildRecord,
        work: impl FnOnce(Arc<Log>) -> BoxFuture<'static, anyhow::Result<Stored>> + Send + 'static,
    ) -> Result<BuildRecord> {
        let builds = self.clone();
        let taken =
            tokio::spawn(contain_call_async(async move { builds.take(waiting, work).await }));
        taken.await.map_err(|error| Code::Interrupted.because(error))??
    }

    async fn take(
        &self,
        waiting: BuildRecord,
        work: impl FnOnce(Arc<Log>) -> BoxFuture<'static, anyhow::Result<Stored>>,
    ) -> Result<BuildRecord> {
        let full = || Code::Overloaded.because("this host has too many builds; another may not");
        let place =
            self.accepted.acquire(waiting.order.scope.project.clone(), 1).ok_or_else(full)?;
        let (record, is_ours) = self.shop.take_order(&waiting).await?;
        if !is_ours {
            return Ok(record);
        }
        let bided = async {
            self.keep_project_of(&record).await?;
            self.become_latest(&record).await
        };
        let bided = self.shop.kept_alive(record.id, bided).await;
        let log = Arc::new(Log::new(record.id, self.shop.records.clone()));
        let work = match bided.clone() {
            Ok(()) => {
                let (shop, record, work) = (self.shop.clone(), record.clone(), work(log.clone()));
                async move { shop.reserve_room(&record, work.await?).await }.boxed()
            }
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
        bided.map(|()| record)
    }

    /// Makes a build its name's latest, unless a later one is. Of several that do not replace, only one
    /// becomes that.
    async fn become_latest(&self, build: &BuildRecord) -> Result<()> {
        let (records, name) = (&self.shop.records, build.order.name());
        loop {
            let (latest, version) = self.check_name(&build.order, Some(build.id)).await?;
            let bids = records.bids(&name).await?;
            let mut later = bids.builds.iter().skip_while(|&&it| it != build.id);
            if bids.overtaken.contains_key(&build.id)
                || later.any(|&it| Some(it) == latest)
                || records.swap(&latest_key(&name), version, &build.id).await?
            {
                return Ok(());
            }
        }
    }

    /// A build, wherever it runs. If its host has fallen silent, this host sees it to its end.
    pub async fn read(&self, id: Uuid) -> Result<BuildRecord> {
        let (build, life) = futures::try_join!(self.read_if(Some(id)), self.project_life())?;
        let is_own =
            |it: &BuildRecord| life.zip(it.project_life).is_none_or(|(own, its)| own == its);
        build.filter(is_own).ok_or_else(|| no_build(id))
    }

    async fn read_if(&self, id: Option<Uuid>) -> Result<Option<BuildRecord>> {
        let (records, Some(id)) = (&self.shop.records, id) else { return Ok(None) };
        match records.build(id).await?.filter(|build| self.sees(build)) {
            Some(build) if self.is_silent(&build) => self.attend_to(build).await.map(Some),
            build => Ok(build),
        }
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
        sender: Option<Name>,
        body: impl Stream<Item = Result<Bytes>> + Send + Unpin + 'static,
    ) -> Result<String> {
        let (records, scope) = (self.shop.records.clone(), self.scope.clone());
        let received =
            self.threads.spawn(async move { records.receive(&scope, name, sender, body).await });
        received.await.map_err(|error| Code::Unavailable.because(error))?
    }

    /// Whether there is an upload of this name, which will last for a build that begins now. Until a
    /// build has checked it, it is there only for the `token` that sent it. One that has failed
    /// the check must be sent again.
    pub async fn has_upload(&self, name: &str, token: Option<&Name>) -> Result<bool> {
        let records = &self.shop.records;
        let upload = records.upload(&self.scope, name).await?;
        Ok(upload.is_some_and(|it| {
            records.will_last(&it)
                && !it.is_mismatched
                && (it.is_checked || it.sender.as_ref() == token)
        }))
    }
}
