//! `roost image`.

use std::path::PathBuf;

use anyhow::{Context, ensure};
use http::Method;
use roost_image::recipe::Sizes;
use roost_image::{Contents, Destination, Direct, DirectFlags, Packages, Title};
use roost_types::Name;
use serde::Serialize;
use serde_json::{Value, json};

use super::api::{Api, dev_at, given_token, named, only_dev};
use super::image_builds::{Dockerfile, follow, upload};
use super::table::{Column, Output};
use super::{Flags, yes_or_no};

const COLUMNS: &[Column] = &[
    ("NAME", "name"),
    ("MEMORY MIB", "memory_mib"),
    ("DISK MIB", "disk_mib"),
    ("CPUS", "cpus"),
    ("STORED MIB", "stored_mib"),
    ("READY", "ready"),
    ("TEMPLATE", "template"),
];

/// What `roost image` can do.
#[derive(clap::Subcommand)]
pub enum Image {
    /// Make an image from one in a registry
    Pull {
        #[command(flatten)]
        new: New,
        /// As for `docker pull`, by tag or by digest
        reference: String,
        #[command(flatten)]
        login: Login,
    },
    /// Make an image from a Dockerfile, or else from Debian's packages
    ///
    /// A fleet's first image must be `base`, from Debian's packages, since its kernel is the fleet's.
    /// That needs the bucket's keys. A Dockerfile needs only a host.
    ///
    /// Debian's packages include Python, Node.js, a C compiler and git. With the name `code-interpreter-v1`
    /// the image also gets the server for E2B's `run_code`, and 1024 MiB of memory.
    Build {
        #[command(flatten)]
        new: New,
        #[command(flatten)]
        packages: Packages,
        #[command(flatten)]
        dockerfile: Dockerfile,
        #[command(flatten)]
        login: Login,
        #[command(flatten)]
        direct: DirectFlags,
    },
    /// Make an image from an OCI archive, the output of `docker save`, or a root filesystem in a tar
    /// file
    Import {
        #[command(flatten)]
        new: New,
        /// The tar file, which may be compressed
        file: PathBuf,
        #[command(flatten)]
        direct: DirectFlags,
    },
    /// Make an image of a machine as it is now, with its running programs
    Commit {
        /// The machine's name
        machine: Name,
        #[command(flatten)]
        new: New,
    },
    /// Print the log of an image's latest build, and follow it to its end
    Logs {
        /// The image's name
        #[arg(value_parser = image_name)]
        name: Name,
    },
    /// List the images
    #[command(alias = "list")]
    Ls,
    /// Delete an image, and stop any build of it; its machines keep what they need of it
    #[command(alias = "delete")]
    Rm {
        /// The image's name
        #[arg(value_parser = image_name)]
        name: Name,
    },
    /// Empty the cache of builds' steps
    Prune,
    /// Fetch the guests' kernel from Debian, to go in a package of Roost
    ///
    /// A `roost` in PREFIX/bin downloads no kernel if these files are in PREFIX/lib/roost/kernel.
    Kernel {
        /// The folder to write its files in
        dir: PathBuf,
        /// The Debian mirror
        #[arg(long, env = "ROOST_MIRROR", value_name = "URL")]
        mirror: Option<String>,
        /// Where Debian's packages are kept unpacked, as for `roost image build`
        #[arg(long, env = "ROOST_DOWNLOADS", value_name = "DIR")]
        downloads: Option<PathBuf>,
    },
}

/// What every way of making an image takes. The fields are named as in the API.
#[derive(clap::Args, Serialize)]
pub struct New {
    /// What to call the image; the E2B SDKs ask for `base` by default
    name: Name,
    /// If the name is taken, move it to the new image once that is ready
    #[arg(long, value_parser = yes_or_no())]
    replace: bool,
    /// Its machines' memory, unless they ask for another size and so boot [default: 256, or its source's]
    #[arg(long, value_name = "N")]
    memory_mib: Option<u32>,
    /// Its machines' root disk, unless they ask for a larger one and so boot [default: 2048 or more]
    #[arg(long, value_name = "N")]
    disk_mib: Option<u32>,
    /// Its machines' processors, unless they ask for another number and so boot [default: 1, or its
    /// source's]
    #[arg(long, value_name = "N")]
    cpus: Option<u32>,
}

/// The flags for a private registry.
#[derive(clap::Args)]
pub struct Login {
    /// For a private registry. The password comes from ROOST_REGISTRY_PASSWORD
    #[arg(long, env = "ROOST_USERNAME", value_name = "NAME")]
    username: Option<String>,
    /// The registry that they are for, if a Dockerfile names several
    #[arg(long, env = "ROOST_REGISTRY", value_name = "HOST", requires = "username")]
    registry: Option<String>,
}

impl Login {
    fn fields(self) -> anyhow::Result<Value> {
        let Some(username) = self.username else { return Ok(json!({})) };
        let password = std::env::var("ROOST_REGISTRY_PASSWORD").ok();
        let password =
            password.context("set ROOST_REGISTRY_PASSWORD to the password of --username")?;
        Ok(json!({"username": username, "password": password, "registry": self.registry}))
    }
}

/// An image's name as it is listed, such as a project's `acme__app`, or else what E2B's API calls one,
/// such as `my_app:v1`.
pub fn image_name(text: &str) -> roost_types::Result<Name> {
    text.parse().or_else(|_| Ok(Title::parse(text)?.name()))
}

pub(super) async fn run(flags: &Flags, command: Image) -> anyhow::Result<()> {
    let api = || Api::find(&flags.url, flags.ca_cert.as_deref(), flags.retry_s);
    let output = Output { json: flags.json };
    let name = match command {
        Image::Pull { new, reference, login } => {
            new.through(&api()?, [json!({"from": reference}), login.fields()?]).await?
        }
        Image::Build { new, dockerfile, login, .. } if dockerfile.is_given() => {
            let (api, login) = (api()?, login.fields()?);
            new.check_name(&api).await?;
            new.through(&api, [dockerfile.send(&api).await?, login]).await?
        }
        Image::Build { new, packages, direct, .. } => {
            new.here(flags, Contents::Debian(packages), direct).await?
        }
        Image::Import { new, file, direct } => import(flags, new, file, direct).await?,
        Image::Commit { machine, new } => {
            new.through(&api()?, [json!({"machine": machine})]).await?
        }
        Image::Logs { name } => {
            let api = api()?;
            let image = api.call(Method::GET, &format!("/v1/images/{name}"), None).await?;
            let failure = follow(&api, &image, |line| output.say(&json!(line), line)).await?;
            return failure.map_or(Ok(()), |why| Err(anyhow::anyhow!(why)));
        }
        Image::Ls => return output.table(&api()?.list("images").await?, "images", COLUMNS),
        Image::Rm { name } => {
            api()?.call(Method::DELETE, &format!("/v1/images/{name}"), None).await?;
            return output.say(&json!({"deleted": name}), format_args!("image {name} is deleted"));
        }
        Image::Kernel { dir, mirror, downloads } => {
            roost_image::fetch_kernel(&dir, mirror.as_deref(), downloads.as_deref()).await?;
            let dir = dir.display().to_string();
            return output.say(&json!({"dir": dir}), format_args!("the kernel is in {dir}"));
        }
        Image::Prune => {
            api()?.call_repeatable(Method::DELETE, "/v1/build-cache", None).await?;
            return output.say(&json!({}), "the cache of steps is being emptied");
        }
    };
    let next = format_args!("image {name} is ready: roost create --image {name}");
    output.say(&json!({"name": name}), next)
}

async fn import(
    flags: &Flags,
    new: New,
    file: PathBuf,
    direct: DirectFlags,
) -> anyhow::Result<Name> {
    if direct.destination()?.is_some() {
        return new.here(flags, Contents::Archive(file), direct).await;
    }
    let api = Api::find(&flags.url, flags.ca_cert.as_deref(), flags.retry_s)?;
    // Hosts need a `base` of this release for its kernel. A `roost dev` can do without one.
    let has_kernel = async || image(&api, "base").await.is_some_and(|it| !it["build"].is_null());
    if dev_bucket(flags).is_ok() && !has_kernel().await {
        return new.here(flags, Contents::Archive(file), direct).await;
    }
    let mut archive =
        std::fs::File::open(&file).with_context(|| format!("cannot use {}", file.display()))?;
    new.check_name(&api).await?;
    eprintln!("Sending {}", file.display());
    let sent = upload(&api, move |to| Ok(std::io::copy(&mut archive, to).map(drop)?)).await?;
    new.through(&api, [json!({"archive": sent})]).await
}

/// The image of this name, if it is known to be ready.
async fn image(api: &Api, name: &str) -> Option<Value> {
    let image = api.call(Method::GET, &format!("/v1/images/{name}"), None).await;
    image.ok().filter(|image| image["ready"] == true)
}

/// The bucket of the `roost dev` that the flags mean.
fn dev_bucket(flags: &Flags) -> anyhow::Result<Destination> {
    let urls = named(&flags.url);
    if urls.is_empty() {
        let dev = only_dev(given_token().as_deref());
        return Ok(dev.context("give --bucket, or start `roost dev`")?.bucket);
    }
    let why = "an image of Debian's packages is written straight to its fleet's bucket, and --url \
               names only hosts: give --bucket too, with its keys in the environment";
    Ok(dev_at(&urls)?.context(why)?.bucket)
}

impl New {
    /// Saves sending files for an image that the host would refuse.
    async fn check_name(&self, api: &Api) -> anyhow::Result<()> {
        let Self { name, replace, .. } = self;
        let is_free = *replace || image(api, name.as_str()).await.is_none();
        ensure!(is_free, "there is already an image {name}; --replace moves its name");
        Ok(())
    }

    /// Has a host make the image, with `more` fields in the call, and shows its progress.
    async fn through<const N: usize>(self, api: &Api, more: [Value; N]) -> anyhow::Result<Name> {
        let (mut body, name) = (json!(self), self.name);
        for (field, value) in more.iter().filter_map(Value::as_object).flatten() {
            body[field] = value.clone();
        }
        let image = api.call(Method::POST, "/v1/images", Some(body)).await?;
        let show = |line: &str| {
            eprintln!("{line}");
            Ok(())
        };
        let goes_on = format!("the build goes on, and `roost image logs {name}` shows it");
        let failure = tokio::select! {
            ended = follow(api, &image, show) => {
                ended.with_context(|| format!("{goes_on}, but it cannot be followed just now"))?
            }
            _ = tokio::signal::ctrl_c() => anyhow::bail!("interrupted; {goes_on}"),
        };
        match failure {
            Some(why) => anyhow::bail!("cannot make image {name}: {why}"),
            None => Ok(name),
        }
    }

    /// Makes the image in this process, in the fleet that the flags name and in no other.
    async fn here(
        self,
        flags: &Flags,
        contents: Contents,
        direct: DirectFlags,
    ) -> anyhow::Result<Name> {
        let (destination, fleet_id) = match direct.destination()? {
            Some(destination) if named(&flags.url).is_empty() => (destination, None),
            Some(destination) => (destination, fleet_id(flags).await),
            None => (dev_bucket(flags)?, None),
        };
        let Self { name, replace: replaces, memory_mib, disk_mib, cpus } = self;
        let sizes = Sizes { memory_mib, disk_mib, cpus, more_disk_mib: 0 };
        let direct = Direct { name, contents, sizes, replaces, flags: direct };
        direct.run(&destination, fleet_id.as_deref()).await.map(|()| direct.name)
    }
}

/// The identity of the fleet at `--url`, if that answers. An image may be made before any host runs.
async fn fleet_id(flags: &Flags) -> Option<String> {
    let api = Api::find(&flags.url, flags.ca_cert.as_deref(), 0).ok()?;
    let hosts = api.call(Method::GET, "/v1/hosts", None).await.ok()?;
    Some(hosts["fleet"].as_str()?.to_owned())
}
