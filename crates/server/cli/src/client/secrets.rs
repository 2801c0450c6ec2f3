//! `roost secret`.

use std::io::IsTerminal;

use anyhow::Context;
use http::Method;
use serde_json::json;

use super::api::Api;
use super::table::{Column, Output};

const COLUMNS: &[Column] = &[("NAME", "name"), ("VERSION", "version"), ("DOMAINS", "domains")];
/// More than any value, so that a host refuses a long one and an endless one is not waited for.
const MAX_INPUT_BYTES: u64 = 32 << 10;

/// What `roost secret` can do.
#[derive(clap::Subcommand)]
pub enum Secret {
    /// Create a secret, with the value on standard input
    Create(Described),
    /// Replace a secret's value with the one on standard input
    Update(Described),
    /// List the secrets, without their values
    #[command(alias = "list")]
    Ls,
    /// Delete a secret; requests that would have had it are then refused
    #[command(alias = "delete")]
    Rm {
        /// The secret's name
        #[arg(value_parser = name)]
        name: String,
    },
}

/// All of a secret but its value.
#[derive(clap::Args)]
pub struct Described {
    /// What `${secret.NAME}` calls it
    #[arg(value_parser = name)]
    name: String,
    /// The only domains to which it may be sent; a new secret without them takes those of its first rules
    #[arg(long, value_name = "DOMAIN,…", value_delimiter = ',')]
    domains: Option<Vec<String>>,
}

/// A name goes into a path.
fn name(text: &str) -> Result<String, &'static str> {
    let is_plain =
        !text.is_empty() && text.chars().all(|it| it.is_ascii_alphanumeric() || "-_".contains(it));
    is_plain.then(|| text.into()).ok_or("use letters, digits, hyphens and underscores")
}

/// A value is never an argument, which other users and the shell's history would see.
fn read_value() -> anyhow::Result<String> {
    let input = std::io::stdin();
    anyhow::ensure!(
        !input.is_terminal(),
        "give the value on standard input, from a file or a pipe"
    );
    let text = std::io::read_to_string(std::io::Read::take(input, MAX_INPUT_BYTES));
    Ok(roost_types::one_line(&text.context("cannot read the value as UTF-8")?).into())
}

pub async fn run(api: &Api, output: Output, command: Secret) -> anyhow::Result<()> {
    match command {
        Secret::Create(Described { name, domains }) => {
            let body = json!({"name": name, "value": read_value()?, "domains": domains});
            output.fields(&api.call_repeatable(Method::POST, "/v1/secrets", Some(body)).await?)
        }
        Secret::Update(Described { name, domains }) => {
            let body = json!({"value": read_value()?, "domains": domains});
            output
                .fields(&api.call(Method::PATCH, &format!("/v1/secrets/{name}"), Some(body)).await?)
        }
        Secret::Ls => output.table(&api.list("secrets").await?, "secrets", COLUMNS),
        Secret::Rm { name } => {
            api.call(Method::DELETE, &format!("/v1/secrets/{name}"), None).await?;
            output.say(&json!({"deleted": name}), format_args!("secret {name} is deleted"))
        }
    }
}
