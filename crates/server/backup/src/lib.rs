//! `roost export` and `roost import`. Both talk only to buckets, and need no host.
//!
//! A [`backup`] is a bucket's prefix or a [`tar_file`]. It holds copies of packs, and a catalog for
//! each export that lists its [`item`]s. [`export`] adds to one with the [`copier`], [`import`] gives
//! its items new lives in a fleet, and both have [`check`] verify the chunks. [`sharing`] keeps forks
//! as small as they were. An export of a whole fleet also has its [`documents`].

mod backup;
mod check;
mod copier;
mod documents;
mod export;
mod import;
mod item;
mod keys;
mod progress;
mod sharing;
mod tar_file;
#[cfg(test)]
mod tests;
mod tuning;

use std::collections::BTreeSet;
use std::sync::Arc;

use anyhow::{Context, bail, ensure};
use roost_fence::FenceError;
use roost_store::{Backend, Bucket, Keys, S3Backend, StoreError};
use roost_types::{Env, FleetFormat, Kind, LogName, Name, SystemRuntime};

use self::backup::{Backup, Place};
use self::documents::Documents;
use self::tar_file::{Access, TarFile};

/// Copy a running fleet to a backup, or some of its machines, volumes and images
///
/// Each is copied as it was last saved, a machine together with its checkpoints and its volume.
/// With no names, so are the projects, tokens, usage, and the secrets and webhooks, still encrypted.
/// Every run adds one export to the backup, and copies only what the backup lacks. A run that is
/// interrupted loses nothing, so run it again. Nothing is written to the fleet's bucket.
#[derive(Debug, clap::Args)]
pub struct ExportArgs {
    #[command(flatten)]
    common: Common,
}

/// Restore a fleet from a backup, or some of its machines, volumes and images
///
/// The fleet may be running, stopped or not yet started. Nothing is written until every name has
/// been found free and every chunk sound, and each thing appears whole or not at all. With no names,
/// it also adds the projects, tokens, secrets, webhooks and usage that the fleet lacks. A run that is
/// interrupted loses nothing, so run it again.
#[derive(Debug, clap::Args)]
pub struct ImportArgs {
    #[command(flatten)]
    common: Common,
    /// Which of the backup's exports [default: the last]
    #[arg(long, env = "ROOST_EXPORT", value_name = "N")]
    export: Option<u64>,
    /// Restore all but this machine, volume or image, for one that is damaged or whose name is taken.
    /// It may be repeated
    #[arg(long, env = "ROOST_EXCEPT", value_name = "NAME", value_parser = log_name, value_delimiter = ',', conflicts_with = "names")]
    except: Vec<LogName>,
    /// Import nothing; list the exports, and what the chosen one holds
    #[arg(long, env = "ROOST_LIST", conflicts_with = "check")]
    list: bool,
    /// Import nothing; verify every chunk and key in the backup that an import would need
    #[arg(long, env = "ROOST_CHECK")]
    check: bool,
    /// The newest format to read or write, and so that of a fleet that this founds
    #[arg(long, env = "ROOST_MAX_FORMAT", value_name = "N", default_value_t = FleetFormat::NEWEST)]
    max_format: FleetFormat,
}

#[derive(Debug, clap::Args)]
struct Common {
    /// A file, or s3://BUCKET[/PREFIX]. Its keys are ROOST_BACKUP_ACCESS_KEY_ID and
    /// ROOST_BACKUP_SECRET_ACCESS_KEY if those are set, and otherwise the fleet's
    backup: String,
    /// A machine's name, volume/NAME or image/NAME[:TAG] [default: everything]
    #[arg(value_name = "NAME", value_parser = log_name)]
    names: Vec<LogName>,
    /// Where the fleet keeps everything: s3://BUCKET[/PREFIX]
    #[arg(long, env = "ROOST_BUCKET")]
    bucket: Option<String>,
    /// The fleet's object store, unless it is Amazon's
    #[arg(long, env = "ROOST_BUCKET_ENDPOINT", value_name = "URL")]
    bucket_endpoint: Option<String>,
    /// The backup's object store [default: the fleet's]
    #[arg(long, env = "ROOST_BACKUP_ENDPOINT", value_name = "URL")]
    backup_endpoint: Option<String>,
    /// The region of the backup's bucket [default: the fleet's, which is AWS_REGION]
    #[arg(long, env = "ROOST_BACKUP_REGION", value_name = "REGION")]
    backup_region: Option<String>,
}

/// Runs `roost export`.
pub fn export(ExportArgs { common }: ExportArgs) -> anyhow::Result<()> {
    tokio::runtime::Runtime::new()?.block_on(async {
        let env = Env::new(SystemRuntime::current());
        let source =
            export::Source::open(&env, common.fleet_bucket(&env)?, common.chosen()).await?;
        let place = common.backup_place(&env, Access::Append)?;
        let (Place::Bucket(bucket) | Place::File(bucket, _)) = &place;
        let (bucket, backup) = (bucket.clone(), Backup::open_for(place, &source.fleet_id));
        let backup = backup.await.map_err(|error| common.unusable(&error))?;
        // Unless the store refuses this, every later write is read back.
        let _ = bucket.accepts_spoilt_uploads().await;
        source.export(&backup).await
    })
}

/// Runs `roost import`.
pub fn import(args: ImportArgs) -> anyhow::Result<()> {
    let ImportArgs { common, export, except, list, check, max_format } = args;
    tokio::runtime::Runtime::new()?.block_on(async {
        let env = Env::new(SystemRuntime::current()).with_max_format(max_format);
        let backup = Backup::open(common.backup_place(&env, Access::Read)?).await;
        let backup = backup.map_err(|error| common.unusable(&error))?;
        let last = backup.last_export().context("no export has finished. Run it again")?;
        let catalog = backup.catalog(export.unwrap_or(last)).await?;
        let items = catalog.leave_out(catalog.choose(&common.chosen())?, &except)?;
        let mut documents = Ok(Documents::default());
        if common.names.is_empty() {
            catalog.print_gaps();
            documents = retried(async || backup.documents(&catalog).await).await?;
        }
        let (damage, mut documents) =
            (documents.as_ref().err().cloned(), documents.unwrap_or_default());
        if !except.is_empty() {
            documents.keep_tokens_of(&items);
        }
        for why in &documents.left_out {
            eprintln!("export {} lacks something: {why}. Try another --export", catalog.number);
        }
        if list {
            backup.print_exports().await;
            println!("\nexport {} holds:", catalog.number);
            items.iter().for_each(|item| println!("{}", item.log));
            if !documents.is_empty() {
                println!("{}", documents.count());
            }
        } else if check {
            import::check_backup(&backup, &items).await?;
            let users = keys::users(&items, &documents);
            let mut problems =
                retried(async || keys::check(&backup, &catalog, &users).await).await?;
            problems
                .extend(catalog.notes.as_ref().err().cloned().into_iter().chain(damage.clone()));
            ensure_none(&problems, "the backup's chunks are sound, but it has other damage")?;
            println!("export {}: {}; every chunk is sound", catalog.number, item::count(&items));
        } else {
            let bucket = common.fleet_bucket(&env)?;
            let fence = roost_fence::Fence::new(env.clone(), bucket.clone());
            fence.check_prefix(common.fleet_url()?).await.context("cannot use the bucket")?;
            import::run(&env, bucket, &backup, &catalog, &items, &documents).await?;
        }
        damage.map_or(Ok(()), |damage| {
            bail!("{damage}, so this export has no projects, tokens, secrets, webhooks or usage")
        })
    })
}

impl Common {
    fn chosen(&self) -> BTreeSet<LogName> {
        self.names.iter().cloned().collect()
    }

    /// The store's advice names the fleet's setting of the region, which is not the one to change.
    fn unusable(&self, error: &anyhow::Error) -> anyhow::Error {
        let why = format!("{error:#}").replace("set AWS_REGION=", "give --backup-region ");
        anyhow::anyhow!("cannot use {}: {why}", self.backup)
    }

    fn fleet_url(&self) -> anyhow::Result<&str> {
        self.bucket.as_deref().context("give the fleet's --bucket")
    }

    fn fleet_bucket(&self, env: &Env) -> anyhow::Result<Bucket> {
        let url = self.fleet_url()?;
        Ok(Bucket::new(
            env.clone(),
            roost_store::connect(env, url, self.bucket_endpoint.as_deref())?,
        ))
    }

    fn backup_place(&self, env: &Env, access: Access) -> anyhow::Result<Place> {
        let url = &self.backup;
        let endpoint = self.backup_endpoint.as_deref().or(self.bucket_endpoint.as_deref());
        let key = |name| std::env::var(format!("ROOST_BACKUP_{name}")).ok();
        let keys = match (key("ACCESS_KEY_ID"), key("SECRET_ACCESS_KEY")) {
            _ if !url.contains("://") => {
                let file = TarFile::open(url.as_ref(), access);
                let file = Arc::new(file.with_context(|| format!("cannot use {url}"))?);
                return Ok(Place::File(Bucket::new(env.clone(), file.clone()), file));
            }
            (Some(id), Some(secret)) => Some(Keys::fixed(id, secret, None)),
            (None, None) => None,
            _ => bail!("set both ROOST_BACKUP_ACCESS_KEY_ID and ROOST_BACKUP_SECRET_ACCESS_KEY"),
        };
        let backend: Arc<dyn Backend> = match (keys, &self.backup_region) {
            (keys, Some(region)) => {
                let keys = keys.map_or_else(Keys::of_process, Ok)?;
                Arc::new(S3Backend::connect_in_region(url, endpoint, keys, region)?)
            }
            (Some(keys), None) => Arc::new(S3Backend::connect_with(url, endpoint, keys)?),
            (None, None) => roost_store::connect(env, url, endpoint)?,
        };
        Ok(Place::Bucket(Bucket::new(env.clone(), backend)))
    }
}

fn log_name(text: &str) -> anyhow::Result<LogName> {
    let (word, name) = text.split_once('/').unwrap_or((Kind::Machine.as_str(), text));
    let kind = item::KINDS.into_iter().find(|kind| kind.as_str() == word);
    let kind = kind.context("it must be a machine's name, volume/NAME or image/NAME")?;
    let name = match name.parse() {
        Err(_) if kind == Kind::Image => image_name(name)?,
        name => name?,
    };
    Ok(LogName { kind, name })
}

/// What an image is stored under, given its title, such as `my_app:v1` or a project's `acme__app:v1`.
fn image_name(text: &str) -> anyhow::Result<Name> {
    let in_project = text.split_once("__").and_then(|(project, title)| {
        let project = project.parse().ok().filter(|it: &Name| it.validate_for_project().is_ok());
        Some((Some(project?), title))
    });
    let (project, title) = in_project.unwrap_or((None, text));
    Ok(roost_image::Title::parse(title)?.name().within(project.as_ref()))
}

/// Repeats `work` a few times if a bucket fails it. Each attempt goes on from where the last stopped.
async fn retried<T>(work: impl AsyncFn() -> anyhow::Result<T>) -> anyhow::Result<T> {
    for _ in 1..tuning::ATTEMPTS {
        match work().await {
            Err(error) if error.is::<StoreError>() => {}
            Err(error) if matches!(error.downcast_ref(), Some(FenceError::Store(_))) => {}
            outcome => return outcome,
        }
    }
    work().await
}

/// Fails with `summary` and a line for each of `problems`, if there are any.
fn ensure_none(problems: &[String], summary: &str) -> anyhow::Result<()> {
    ensure!(problems.is_empty(), "{summary}:\n  {}", problems.join("\n  "));
    Ok(())
}
