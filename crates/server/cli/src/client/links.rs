//! `roost url`.

use std::num::NonZero;

use anyhow::Context;
use http::Method;
use roost_types::Name;
use serde_json::json;

use super::api::Api;
use super::table::Output;

/// The flags of `roost url`.
#[derive(clap::Args)]
pub struct Url {
    /// The machine's name
    machine: Name,
    /// The guest's port [default: the machine's own]
    #[arg(long, value_name = "N")]
    port: Option<NonZero<u16>>,
    /// How long the link is good for [default: an hour]
    #[arg(long, value_name = "N")]
    expires_in_s: Option<NonZero<u32>>,
}

pub async fn url(api: &Api, output: Output, flags: Url) -> anyhow::Result<()> {
    let path = format!("/v1/machines/{}/links", flags.machine);
    let body = json!({"port": flags.port, "expires_in_s": flags.expires_in_s});
    let link = api.call_repeatable(Method::POST, &path, Some(body)).await?;
    output.say(&link, link["url"].as_str().context("the answer has no URL; is this a Roost host?")?)
}
