//! `roost webhook`.

use http::Method;
use roost_types::Name;
use serde_json::json;

use super::api::Api;
use super::table::{Column, Output};
use super::yes_or_no;

const COLUMNS: &[Column] =
    &[("NAME", "name"), ("ENABLED", "enabled"), ("URL", "url"), ("TYPES", "types")];

/// What `roost webhook` can do.
#[derive(clap::Subcommand)]
pub enum Webhook {
    /// Create a webhook, and print the secret that its posts are signed with, this once
    Create {
        /// A DNS label
        name: Name,
        /// What each event is posted to
        #[arg(value_name = "URL")]
        to: String,
        /// Only these types, such as machine.created,machine.deleted [default: all]
        #[arg(long, value_name = "TYPE", value_delimiter = ',')]
        types: Vec<String>,
    },
    /// List the webhooks
    #[command(alias = "list")]
    Ls,
    /// Show one webhook, and how the posts to it are going
    Show {
        /// The webhook's name
        name: Name,
    },
    /// Change a webhook
    Update {
        /// The webhook's name
        name: Name,
        /// What each event is posted to, those that are waiting too
        #[arg(value_name = "URL")]
        to: Option<String>,
        /// Only these types, or with no value all
        #[arg(long, value_name = "TYPE", value_delimiter = ',', num_args = 0..=1)]
        types: Option<Vec<String>>,
        /// While this is false, its events are dropped
        #[arg(long, env = "ROOST_ENABLED", value_name = "BOOL", value_parser = yes_or_no())]
        enabled: Option<bool>,
    },
    /// Delete a webhook
    #[command(alias = "delete")]
    Rm {
        /// The webhook's name
        name: Name,
    },
}

pub async fn run(api: &Api, output: Output, command: Webhook) -> anyhow::Result<()> {
    let path = |name: &Name| format!("/v1/webhooks/{name}");
    match command {
        Webhook::Create { name, to, types } => {
            let body = json!({"name": name, "url": to, "types": types});
            output.fields(&api.call_repeatable(Method::POST, "/v1/webhooks", Some(body)).await?)
        }
        Webhook::Ls => output.table(&api.list("webhooks").await?, "webhooks", COLUMNS),
        Webhook::Show { name } => output.fields(&api.call(Method::GET, &path(&name), None).await?),
        Webhook::Update { name, to, types, enabled } => {
            let body = json!({"url": to, "types": types, "enabled": enabled});
            output.fields(&api.call_repeatable(Method::PATCH, &path(&name), Some(body)).await?)
        }
        Webhook::Rm { name } => {
            api.call(Method::DELETE, &path(&name), None).await?;
            output.say(&json!({"deleted": name}), format_args!("webhook {name} is deleted"))
        }
    }
}
