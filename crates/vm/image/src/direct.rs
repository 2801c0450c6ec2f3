//! Making an image in the `roost` command itself, which needs no host and no other image.
//!
//! This is how a fleet gets its first image, and with it a kernel: a host downloads none.

use std::fs::File;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, bail, ensure};
use roost_chunks::{Cache, Chunks};
use roost_fence::Fence;
use roost_fence::record::Image;
use roost_init::defaults::Defaults;
use roost_qemu::{Accel, BOOT_AREA_MIB, Boot, QemuDriver};
use roost_store::{Backend, Bucket, Class, S3Backend};
use roost_types::tuning::REQUEST_DEADLINE;
use roost_types::{Env, FleetFormat, Name, SystemRuntime};
use serde::{Deserialize, Serialize};

use crate::build::{begin_hidden, give_defaults};
use crate::builder::{Builder, Network};
use crate::debian::{Debian, INTERPRETER, Packages};
use crate::filesystem::{self, ARCHIVE};
use crate::names::Title;
use crate::recipe::Sizes;
use crate::records::bids::Bids;
use crate::records::log::Log;
use crate::records::{Order, Phase};
use crate::tools::Progress;
use crate::tuning::{CACHE_BYTES, INTERPRETER_DISK_MIB, INTERPRETER_MEMORY_MIB};
use crate::workshop::Workshop;

/// The flags for an image that is made here, and not by a host.
#[derive(clap::Args)]
#[command(next_help_heading = "Without a host")]
pub struct DirectFlags {
    /// The fleet's bucket, with its keys in the environment [default: a running `roost dev`'s]
    #[arg(long, env = "ROOST_BUCKET", value_name = "s3://BUCKET[/PREFIX]")]
    bucket: Option<String>,
    /// The object store, if it is not Amazon's
    #[arg(long, env = "ROOST_BUCKET_ENDPOINT", value_name = "URL")]
    bucket_endpoint: Option<String>,
    /// How the snapshot's machine is run, and so how those that start from it are
    #[arg(long, env = "ROOST_ACCEL", default_value = "auto")]
    accel: Accel,
    /// Its processor under KVM, if the hosts are given another than the fleet's
    #[arg(long, env = "ROOST_CPU_MODEL", value_name = "MODEL")]
    cpu_model: Option<roost_qemu::CpuChoice>,
    /// A kernel from `roost image kernel`, which the image's machines keep whichever the fleet has. That
    /// of `base` is the fleet's
    #[arg(long, value_name = "DIR")]
    kernel: Option<PathBuf>,
    /// The Debian mirror
    #[arg(long, env = "ROOST_MIRROR", value_name = "URL")]
    mirror: Option<String>,
    /// Where Debian's packages are kept unpacked from one image to the next; empty it for newer
    /// ones
    #[arg(long, env = "ROOST_DOWNLOADS", value_name = "DIR")]
    downloads: Option<PathBuf>,
    /// The newest format to read or write, and so that of a fleet that this founds
    #[arg(long, env = "ROOST_MAX_FORMAT", value_name = "N", default_value_t = FleetFormat::NEWEST)]
    max_format: FleetFormat,
}

/// The bucket that an image goes into.
#[derive(Clone, Serialize, Deserialize)]
pub struct Destination {
    /// `s3://BUCKET[/PREFIX]`.
    pub url: String,
    /// The object store, if it is not Amazon's.
    pub endpoint: Option<String>,
    /// The access key's id and secret, if they are not in the environment.
    pub keys: Option<(String, String)>,
}

/// What an image is made of.
pub enum Contents {
    /// Debian's packages.
    Debian(Packages),
    /// A tar file of a filesystem or of a container image.
    Archive(PathBuf),
}

/// An image that is to be made here.
pub struct Direct {
    /// What to call it.
    pub name: Name,
    /// What it is made of.
    pub contents: Contents,
    /// Its sizes.
    pub sizes: Sizes,
    /// Whether it may take its name from another image.
    pub replaces: bool,
    /// How it is made.
    pub flags: DirectFlags,
}

impl DirectFlags {
    /// The bucket that they name, if they do.
    pub fn destination(&self) -> anyhow::Result<Option<Destination>> {
        let Self { bucket, bucket_endpoint, .. } = self;
        ensure!(bucket.is_some() || bucket_endpoint.is_none(), "--bucket-endpoint needs --bucket");
        let endpoint = bucket_endpoint.clone();
        Ok(bucket.clone().map(|url| Destination { url, endpoint, keys: None }))
    }
}

impl Destination {
    fn connect(&self, env: &Env) -> anyhow::Result<Arc<dyn Backend>> {
        let Self { url, endpoint, keys } = self;
        Ok(match keys {
            Some((id, secret)) => {
                Arc::new(S3Backend::connect_with_keys(url, endpoint.as_deref(), id, secret)?)
            }
            None => roost_store::connect(env, url, endpoint.as_deref())?,
        })
    }
}

impl Direct {
    /// Makes the image, telling its progress on standard error. With a `fleet_id`, the bucket must be
    /// that fleet's.
    pub async fn run(
        &self,
        destination: &Destination,
        fleet_id: Option<&str>,
    ) -> anyhow::Result<()> {
        let name = &self.name;
        Title::from(name).validate_for_image()?;
        self.sizes().validate()?;
        let env = Env::new(SystemRuntime::current()).with_max_format(self.flags.max_format);
        let bucket = Bucket::new(env.clone(), destination.connect(&env)?);
        let fence = Fence::new(env.clone(), bucket.clone());
        fence.check_prefix(&destination.url).await.context("cannot use the bucket")?;
        if let Some(fleet_id) = fleet_id {
            let fleet = fence.read_fleet(Class::Waiting).await.context("cannot use the bucket")?;
            ensure!(
                fleet.is_some_and(|fleet| fleet.id == fleet_id),
                "--url names one fleet and --bucket another, so no image was made"
            );
        }
        let driver = QemuDriver::with(
            self.flags.accel,
            self.flags.cpu_model,
            Arc::default(),
            Default::default(),
        )
        .context("an image is booted as it is made, which cannot be done here")?;
        driver.boot_with(Arc::new(crate::Supplies::default()));
        // It talks to no host, so it needs no cluster key, but it must write the fleet's format.
        let fleet = fence.join_fleet(|_| Vec::new()).await.context("cannot use the bucket")?;
        driver.take_processor_from(&fleet).await.context("cannot use the bucket")?;

        let scratch = tempfile::Builder::new().prefix("roost-image-").tempdir()?;
        let cache = Cache::on_disk(scratch.path().join("cache"), CACHE_BYTES)?;
        let (chunks, work) =
            (Chunks::new(env.clone(), bucket.clone(), cache), scratch.path().join("work"));
        let shop = Arc::new(Workshop::new(env, bucket, chunks, Arc::new(driver), work, None));
        let made = match shop.find(name).await.context("cannot use the bucket")? {
            _ if self.replaces => self.replace(&shop, scratch.path()).await,
            None => self.make(&shop, scratch.path()).await.with_context(|| self.failure()),
            Some(_) => bail!("there is already an image {name}; --replace moves its name"),
        };
        fence.give_notice().await;
        made
    }

    fn failure(&self) -> String {
        format!("cannot make image {}", self.name)
    }

    fn sizes(&self) -> Sizes {
        let mut sizes = self.sizes;
        if self.name.as_str() == INTERPRETER {
            sizes.memory_mib.get_or_insert(INTERPRETER_MEMORY_MIB);
            sizes.disk_mib.get_or_insert(INTERPRETER_DISK_MIB);
        }
        sizes
    }

    /// Builds under the image's own name.
    async fn make(&self, shop: &Arc<Workshop>, scratch: &Path) -> anyhow::Result<()> {
        let (id, earlier) = (shop.records.new_id(), shop.idle_bidders(&self.name).await?);
        let first =
            Image { build: Some(id.into_bytes()), ..Image::blank(self.sizes().or_default()) };
        let mut builder = Builder::begin(shop, &self.name, &first).await?;
        let overtake = |bids: &mut Bids| bids.overtake_without_bid(&earlier, id);
        let filled = async {
            self.fill(shop, &mut builder, scratch).await?;
            anyhow::Ok(shop.retried(|| shop.records.change_bids(&self.name, overtake)).await?)
        };
        if let Err(error) = filled.await {
            // If the tombstone cannot be written, the next image of this name writes it.
            let _ = tokio::time::timeout(REQUEST_DEADLINE, builder.abandon()).await;
            return Err(error);
        }
        builder.finish().await.map(drop)
    }

    /// Builds as a host would, so that the hosts clear up if this command dies.
    #[roost_types::boxed]
    async fn replace(&self, shop: &Arc<Workshop>, scratch: &Path) -> anyhow::Result<()> {
        let titles = vec![Title::from(&self.name)];
        let order = Order { titles, replaces: true, sizes: self.sizes(), ..Order::default() };
        let taken = async { shop.take_order(&shop.record_order(order, None).await?).await };
        let id = taken.await.with_context(|| self.failure())?.0.id;
        let work = async {
            let first =
                Image { build: Some(id.into_bytes()), ..Image::blank(self.sizes().or_default()) };
            let mut builder = begin_hidden(shop, id, 0, &first).await?;
            self.fill(shop, &mut builder, scratch).await?;
            builder.finish().await
        };
        let ended = shop.supervise(id, &Log::new(id, shop.records.clone()), work).await;
        let name = &self.name;
        let unknown =
            || format!("cannot tell how the build has ended, and {name} may yet be replaced");
        match ended.with_context(unknown)?.phase {
            Phase::Failed(failure) => Err(anyhow::anyhow!(failure.message).context(self.failure())),
            _ => Ok(()),
        }
    }

    #[roost_types::boxed]
    async fn fill(
        &self,
        shop: &Workshop,
        builder: &mut Builder,
        scratch: &Path,
    ) -> anyhow::Result<()> {
        let progress = Progress::default();
        let filled = async {
            let defaults = self.store_disk(shop, builder, scratch, &progress).await?;
            let step = progress.step("Booting");
            // A command does not know which addresses guests must be kept from.
            let guest = builder.boot(Network::Closed).await?;
            builder.note_boot_reads(&*guest).await?;
            if !defaults.volumes.is_empty() {
                let log = Arc::new(Log::new(shop.records.new_id(), shop.records.clone()));
                give_defaults(guest.clone(), log, &defaults).await?;
            }
            drop(step);
            let _step = progress.step("Saving a snapshot");
            builder.save_guest(guest).await.map(drop)
        };
        tokio::select! {
            filled = filled => filled,
            _ = tokio::signal::ctrl_c() => bail!("interrupted"),
        }
    }

    async fn store_disk(
        &self,
        shop: &Workshop,
        builder: &mut Builder,
        scratch: &Path,
        progress: &Progress,
    ) -> anyhow::Result<Defaults> {
        let debian = Debian {
            mirror: self.flags.mirror.as_deref(),
            downloads: self.flags.downloads.as_deref().unwrap_or(scratch),
            progress,
        };
        let archive = async {
            match &self.contents {
                Contents::Debian(packages) => debian.root_filesystem(&self.name, packages).await,
                Contents::Archive(file) => Ok(file.clone()),
            }
        };
        let boot = async {
            if let Some(folder) = &self.flags.kernel {
                let boot = crate::packaged_kernel::read(folder)?;
                let boot = boot.with_context(|| format!("there is no {}", folder.display()))?;
                return Ok(Boot { is_images_own: self.name != crate::recipe::base(), ..boot });
            }
            match crate::packaged_kernel::installed()? {
                Some(boot) => Ok(boot),
                None => debian.boot().await,
            }
        };
        let (archive, boot) = tokio::try_join!(archive, boot)?;
        let (step, workspace) = (progress.step("Making the root filesystem"), shop.scratch()?);
        let unusable = format!("cannot use {}", archive.display());
        // The archive may be a pipe, or a file that cannot be read without a capability.
        let copy = workspace.path.join(ARCHIVE);
        let copying = move || std::io::copy(&mut File::open(archive)?, &mut File::create(copy)?);
        tokio::task::spawn_blocking(copying).await?.context(unusable.clone())?;
        let size_mib = self.sizes().or_default().disk_mib - BOOT_AREA_MIB;
        let made = filesystem::make(&workspace.path, &boot, size_mib).await.context(unusable)?;
        made.warning.iter().for_each(|warning| step.suspend(|| eprintln!("warning: {warning}")));
        drop(step);
        let _step = progress.step("Storing the root disk");
        builder.store_filesystem(&boot, made.disk).await.map(|()| made.defaults)
    }
}
