//! `roost image`.

use anyhow::Context;
use http::Method;
use roost_image::Make;
use roost_types::Name;
use serde_json::json;

use super::Flags;
use super::api::{Api, dev_at, given_token, named, only_dev};
use super::table::{Column, Output};

const COLUMNS: &[Column] = &[
    ("NAME", "name"),
    ("MEMORY MIB", "memory_mib"),
    ("DISK MIB", "disk_mib"),
    ("CPUS", "cpus"),
    ("STORED MIB", "stored_mib"),
    ("READY", "ready"),
];

/// What `roost image` can do.
#[derive(clap::Subcommand)]
pub enum Image {
    #[command(flatten)]
    Make(Make),
    /// List the images
    #[command(alias = "list")]
    Ls,
    /// Delete an image; its machines keep what they need of it
    #[command(alias = "delete")]
    Rm {
        /// The image's name
        name: Name,
    },
}

pub async fn run(api: &Api, output: Output, command: Image) -> anyhow::Result<()> {
    match command {
        Image::Make(_) => unreachable!("it needs no host, and so was begun before one was found"),
        Image::Ls => output.table(&api.list("images").await?, "images", COLUMNS),
        Image::Rm { name } => {
            api.call(Method::DELETE, &format!("/v1/images/{name}"), None).await?;
            output.say(&json!({"deleted": name}), format_args!("image {name} is deleted"))
        }
    }
}

/// Makes an image, in the fleet that the flags name and in no other.
pub(super) async fn make(flags: &Flags, command: Make) -> anyhow::Result<()> {
    let urls = named(&flags.url);
    let (destination, fleet_id) = match command.destination()? {
        Some(destination) if urls.is_empty() => (destination, None),
        Some(destination) => (destination, fleet_id(flags).await),
        None if urls.is_empty() => {
            let dev = only_dev(given_token().as_deref());
            (dev.context("give --bucket, or start `roost dev`")?.bucket, None)
        }
        None => {
            let why = "an image is written straight to its fleet's bucket, and --url names only \
                       hosts: give --bucket too, with its keys in the environment";
            (dev_at(&urls)?.context(why)?.bucket, None)
        }
    };
    let name = command.run(&destination, fleet_id.as_deref()).await?;
    let next = format_args!("image {name} is ready: roost create --image {name}");
    Output { json: flags.json }.say(&json!({"name": name}), next)
}

/// The identity of the fleet at `--url`, if that answers. An image may be made before any host runs.
async fn fleet_id(flags: &Flags) -> Option<String> {
    let api = Api::find(&flags.url, flags.ca_cert.as_deref(), 0).ok()?;
    let hosts = api.call(Method::GET, "/v1/hosts", None).await.ok()?;
    Some(hosts["fleet"].as_str()?.to_owned())
}
