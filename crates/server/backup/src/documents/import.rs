//! Adds an export's documents and tokens to a fleet, which may be running.
//!
//! The fleet's own record of a thing always wins, even the record of its deletion. So an import loses nothing,
//! brings back no revoked token or deleted secret, and can be repeated.

use std::collections::{BTreeMap, BTreeSet};
use std::future::ready;

use anyhow::{Context, bail};
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use roost_fence::document::Change;
use roost_fence::index::Intent;
use roost_fence::log::Fenced;
use roost_fence::project::{Project, Stage};
use roost_fence::record::{State, Token};
use roost_fence::secret::{self, Secret};
use roost_fence::sources::Sources;
use roost_fence::tuning::CLAIM_ATTEMPTS;
use roost_fence::usage::{HostUsage, Spent};
use roost_fence::webhooks::{Webhook, Webhooks};
use roost_fence::{Fence, FenceError};
use roost_types::{Code, Env, HostName, LogName, Name, Position};

use super::{Documents, ProjectCopy, Space, TokenCopy, title};
use crate::tuning::{CLAIM_TIMEOUT, CLASS, ITEMS_AT_ONCE};

/// The usage of another fleet is kept as that of one host, whose name is this and that fleet's identity.
const FOREIGN_USAGE: &str = "_imported.";

pub struct Restorer<'a> {
    env: &'a Env,
    fence: &'a Fence,
    documents: &'a Documents,
    /// The fleet's records of the projects that may be given things.
    open: BTreeMap<&'a Name, Project>,
    /// What is different in the fleet, and has been left so.
    left_alone: Mutex<BTreeSet<String>>,
    /// The identities of the exported fleet and of this one.
    fleets: [&'a str; 2],
}

/// A project's name, and its record in the fleet. None is the operator.
type Owner<'a> = Option<(&'a Name, &'a Project)>;

/// Whether two records of one fleet are of the same project.
fn is_same(ours: &Project, theirs: &Project) -> bool {
    (ours.request, ours.life(), ours.stage) == (theirs.request, theirs.life(), theirs.stage)
}

async fn for_each<T>(
    things: impl IntoIterator<Item = T>,
    work: impl AsyncFn(T) -> anyhow::Result<()>,
) -> anyhow::Result<()> {
    stream::iter(things).map(|it| work(it)).buffer_unordered(ITEMS_AT_ONCE).try_collect().await
}

impl<'a> Restorer<'a> {
    pub fn new(
        env: &'a Env,
        fence: &'a Fence,
        documents: &'a Documents,
        fleets: [&'a str; 2],
    ) -> Self {
        let (open, left_alone) = Default::default();
        Self { env, fence, documents, open, left_alone, fleets }
    }

    /// Brings all that machines need, before they arrive.
    pub async fn bring_all_but_tokens(&mut self) -> anyhow::Result<()> {
        let open = Mutex::new(BTreeMap::new());
        for_each(&self.documents.projects, async |(name, copy)| {
            let record = crate::retried(async || self.bring_project(name, copy).await).await;
            let record = record.with_context(|| format!("project {name}"))?;
            open.lock().extend(record.map(|record| (name, record)));
            Ok(())
        })
        .await?;
        self.open = open.into_inner();
        let secrets = self
            .spaces()
            .flat_map(|(owner, space, _)| space.secrets.iter().map(move |secret| (owner, secret)));
        for_each(secrets, async |(owner, secret)| {
            let title = title("secret", owner.map(|it| it.0), &secret.name);
            crate::retried(async || self.bring_secret(owner, secret, &title).await)
                .await
                .context(title.clone())
        })
        .await?;
        let with_webhooks = self.spaces().filter(|it| it.2 && !it.1.webhooks.is_empty());
        for_each(with_webhooks, async |(owner, space, _)| {
            crate::retried(async || self.bring_webhooks(owner, &space.webhooks).await).await
        })
        .await?;
        for_each(self.usage(), async |(host, spent)| {
            crate::retried(async || Ok(self.raise_usage(&host, &spent).await?)).await
        })
        .await
    }

    /// These come last, so that no tenant takes a name that the import still needs.
    /// The machines that are `renewed` have other lives than the export's tokens are for.
    pub async fn bring_tokens(&self, renewed: &BTreeSet<Name>) -> anyhow::Result<()> {
        self.documents.stray_tokens.iter().for_each(|line| self.leave(line.clone()));
        let own = self.spaces().filter(|(_, _, is_own)| *is_own);
        let tokens = own.flat_map(|(owner, it, _)| it.tokens.iter().map(move |it| (owner, it)));
        for_each(tokens, async |(owner, (id, token))| {
            for name in token.machines.iter().filter(|it| renewed.contains(*it)) {
                self.leave(format!(
                    "token {id} does not open machine {name}, which counts as a new one here"
                ));
            }
            let bring = crate::retried(async || self.bring_token(owner, id, token).await);
            let outcome = self.env.timeout(CLAIM_TIMEOUT, bring).await.ok();
            let outcome = outcome.context("the bucket took no write to its log");
            outcome.flatten().with_context(|| format!("token {id}"))
        })
        .await
    }

    pub fn print_outcome(&self) {
        let left_alone = self.left_alone.lock();
        if !self.documents.is_empty() {
            let exceptions = if left_alone.is_empty() { "" } else { ", apart from these:" };
            println!("the fleet has the export's {}{exceptions}", self.documents.count());
        }
        left_alone.iter().for_each(|line| println!("  {line}"));
    }

    /// Each space that may be given things, and whether its owner is the very one that was exported.
    fn spaces(&self) -> impl Iterator<Item = (Owner<'_>, &'a Space, bool)> {
        let projects = self.open.iter().map(|(&name, record)| {
            let copy = &self.documents.projects[name];
            (Some((name, record)), &copy.space, self.is_exported(record, &copy.record))
        });
        [(None, &self.documents.operator, true)].into_iter().chain(projects)
    }

    /// Whether `ours` is the very project that the export has as `theirs`. One script sends the same request
    /// to two fleets, so a project is also known by the fleet that it was made in.
    fn is_exported(&self, ours: &Project, theirs: &Project) -> bool {
        let [exported, own] = self.fleets;
        let made_in = [(ours, own), (theirs, exported)]
            .map(|(project, fleet)| project.made_in.as_deref().unwrap_or(fleet));
        is_same(ours, theirs) && (exported == own || made_in[0] == made_in[1])
    }

    fn leave(&self, line: String) {
        self.left_alone.lock().insert(line);
    }

    /// Returns the fleet's record of the project, if that is open.
    async fn bring_project(
        &self,
        name: &Name,
        copy: &ProjectCopy,
    ) -> anyhow::Result<Option<Project>> {
        name.validate_for_project()?;
        let document = self.fence.project(name, CLASS).with_attempts(CLAIM_ATTEMPTS);
        let found = document.read().await?.map(|(record, _)| record);
        // Without this list, a machine token whose maker has been revoked might work again.
        if found.is_none_or(|it| self.is_exported(&it, &copy.record))
            && copy.sources != Sources::default()
        {
            let sources = self.fence.sources(name, CLASS).with_attempts(CLAIM_ATTEMPTS);
            sources.update(|last| ready(unless_there(last, &copy.sources))).await?;
        }
        let made_in = copy.record.made_in.clone().or_else(|| Some(self.fleets[0].into()));
        let new = Project { made_in, ..copy.record.clone() };
        let record = document.update(|last| ready(unless_there(last, &new))).await?;
        if record.stage != Stage::Open {
            self.leave(format!(
                "project {name} has been deleted here, and stays so. If you create it again, it has \
                 its machines back"
            ));
        } else if !self.is_exported(&record, &copy.record) {
            self.leave(format!(
                "project {name} is another one here. It has the imported machines and secrets, but not \
                 the export's quotas, tokens or webhooks"
            ));
        }
        Ok(Some(record).filter(|record| record.stage == Stage::Open))
    }

    /// Fails once a delete of the project has begun, which may miss what is written afterwards.
    async fn check_open(&self, owner: Owner<'_>) -> roost_types::Result<()> {
        let Some((name, record)) = owner else { return Ok(()) };
        match self.fence.read_project(name, CLASS).await? {
            Some((now, _)) if is_same(&now, record) => Ok(()),
            _ => Err(Code::NotFound.because(format!("project {name} has been deleted meanwhile"))),
        }
    }

    async fn bring_secret(
        &self,
        owner: Owner<'_>,
        secret: &Secret,
        title: &str,
    ) -> anyhow::Result<()> {
        let is_name = (1..=secret::MAX_NAME_CHARS).contains(&secret.name.len());
        anyhow::ensure!(
            is_name && secret.name.chars().all(secret::is_in_names),
            "it has no valid name"
        );
        let key = secret::key_of(owner.map(|it| it.0), &secret.name);
        if self.fence.is_secret_deleted(&key).await? {
            self.leave(format!("{title} has been deleted here, and stays so"));
            return Ok(());
        }
        let (deadline, check) = (self.env.now() + CLAIM_TIMEOUT, || self.check_open(owner));
        let add = |last: Option<Secret>| Ok(last.or_else(|| Some(secret.clone())));
        if self.fence.change_secret(&key, deadline, check, add).await?.as_ref() != Some(secret) {
            self.leave(format!("{title} is different here, and stays so"));
        }
        Ok(())
    }

    async fn bring_webhooks(
        &self,
        owner: Owner<'_>,
        copies: &BTreeMap<Name, Webhook>,
    ) -> anyhow::Result<()> {
        let project = owner.map(|it| it.0);
        let merge = async |last: Option<Webhooks>| {
            self.check_open(owner).await?;
            // A webhook leaves no trace of its deletion, but its own fleet's record once had it.
            let may_add = last.is_none() || self.fleets[0] != self.fleets[1];
            let (before, mut next) = (last.clone(), last.unwrap_or_default());
            for (name, copy) in copies.iter().filter(|_| may_add) {
                next.by_name.entry(name.clone()).or_insert_with(|| copy.clone());
            }
            anyhow::Ok(match before.filter(|before| *before == next) {
                Some(_) => Change::Keep(next.by_name),
                None => Change::Write(next.clone(), next.by_name),
            })
        };
        let document = self.fence.webhooks(project, CLASS).with_attempts(CLAIM_ATTEMPTS);
        let now = document.update(merge).await?;
        for (name, _) in copies.iter().filter(|(name, copy)| now.get(*name) != Some(copy)) {
            let how = if now.contains_key(name) { "is different" } else { "has been deleted" };
            self.leave(format!("{} {how} here, and stays so", title("webhook", project, name)));
        }
        Ok(())
    }

    /// The records that the fleet is to have. Another fleet's hosts may have the same names as this one's.
    fn usage(&self) -> BTreeMap<HostName, BTreeMap<Name, Spent>> {
        let [exported, own] = self.fleets.map(|id| {
            let name = format!("{FOREIGN_USAGE}{}", &blake3::hash(id.as_bytes()).to_hex()[..16]);
            name.parse::<HostName>().expect("it has only what a host's name may have")
        });
        let mut records = BTreeMap::<_, BTreeMap<Name, Spent>>::new();
        for (host, spent) in self.documents.usage.iter().filter(|(host, _)| **host != own) {
            let keeps_name = exported == own || host.as_str().starts_with(FOREIGN_USAGE);
            let record = records.entry(if keeps_name { host } else { &exported }.clone());
            let record = record.or_default();
            spent.iter().for_each(|(name, &more)| *record.entry(name.clone()).or_default() += more);
        }
        records
    }

    /// The amounts only rise, so to take the higher of each counts nothing twice.
    async fn raise_usage(
        &self,
        host: &HostName,
        spent: &BTreeMap<Name, Spent>,
    ) -> Result<(), FenceError> {
        let (last, version) = self.fence.read_usage(host, CLASS).await?.unzip();
        let mut next: HostUsage = last.clone().unwrap_or_default();
        for (project, least) in spent {
            let Spent { awake_ms, cpu_ms } = next.spent.entry(project.clone()).or_default();
            (*awake_ms, *cpu_ms) = (least.awake_ms.max(*awake_ms), least.cpu_ms.max(*cpu_ms));
        }
        if last.as_ref() != Some(&next) {
            self.fence.write_usage(host, &next, version).await?;
        }
        Ok(())
    }

    async fn bring_token(
        &self,
        owner: Owner<'_>,
        id: &Name,
        copy: &TokenCopy,
    ) -> anyhow::Result<()> {
        let log = self.fence.log(LogName::token(id));
        let state = |birth| {
            let TokenCopy { machines, lives, expires_unix_ms, maker } = copy.clone();
            State::Token(
                Token { maker, lives, ..Token::new(birth, machines, expires_unix_ms) }.into(),
            )
        };
        if log.tail(CLASS).await?.is_none() {
            let (Ok(_) | Err(Fenced)) = log.claim_for_birth(None, state, CLASS).await?;
        }
        let last = log.tail(CLASS).await?.context("its log has gone")?.record;
        if last.birth().is_none() {
            self.leave(format!("token {id} has been revoked here, and stays so"));
            return Ok(());
        }
        // A delete of the project may have missed it, and it would then open the next of that name.
        if let Err(error) = self.check_open(owner).await {
            if error.code == Code::NotFound {
                let (Ok(_) | Err(Fenced)) = log.claim_for_deletion(&last, CLASS).await?;
            }
            bail!(error);
        }
        let intent = Intent { log: log.name().clone(), position: Position::default() };
        Ok(self.fence.write_birth_note(&intent, CLASS).await?)
    }
}

/// Writes `copy` only where there is no document, and gives what is there then.
fn unless_there<T: Clone>(last: Option<T>, copy: &T) -> Result<Change<T, T>, FenceError> {
    Ok(last.map_or_else(|| Change::Write(copy.clone(), copy.clone()), Change::Keep))
}
