//! `roost image`.

use anyhow::Context;
use http::Method;
use roost_image::Make;
use roost_types::Name;
use serde_json::json;

use super::api::{Api, only_dev};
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
        Image::Make(command) => make(output, command).await,
        Image::Ls => output.table(&api.list("images").await?, "images", COLUMNS),
        Image::Rm { name } => {
            api.call(Method::DELETE, &format!("/v1/images/{name}"), None).await?;
            output.say(&json!({"deleted": name}), format_args!("image {name} is deleted"))
        }
    }
}

pub async fn make(output: Output, command: Make) -> anyhow::Result<()> {
    let destination = match command.destination() {
        Some(destination) => destination,
        None => only_dev(None).ok().context("give --bucket, or start `roost dev`")?.bucket,
    };
    let name = command.run(&destination).await?;
    let next = format_args!("image {name} is ready: roost create --image {name}");
    output.say(&json!({"name": name}), next)
}
