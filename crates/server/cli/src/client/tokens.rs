//! `roost token`.

use http::Method;
use roost_types::Name;
use serde_json::json;

use super::api::Api;
use super::table::{Column, Output};

const COLUMNS: &[Column] = &[("ID", "id"), ("EXPIRES UNIX MS", "expires_unix_ms")];

/// What `roost token` can do.
#[derive(clap::Subcommand)]
pub enum Token {
    /// Make a token for some machines' addresses and calls, or for a project; it is shown only this once
    Create {
        /// The machines' names
        #[arg(required_unless_present = "project")]
        machines: Vec<Name>,
        /// In place of machines: a token that makes and uses all that this project has
        #[arg(long, value_name = "NAME", conflicts_with = "machines")]
        project: Option<Name>,
        /// How long it is good for [default: a day]
        #[arg(long, value_name = "N")]
        expires_in_s: Option<u32>,
    },
    /// List the tokens
    #[command(alias = "list")]
    Ls,
    /// Show what a token is good for
    Show {
        /// The token's id
        id: Name,
    },
    /// Revoke a token
    #[command(aliases = ["revoke", "delete"])]
    Rm {
        /// The token's id
        id: Name,
    },
}

pub async fn run(api: &Api, output: Output, command: Token) -> anyhow::Result<()> {
    match command {
        Token::Create { machines, project, expires_in_s } => {
            let machines = project.is_none().then_some(machines);
            let mut body = json!({"machines": machines, "expires_in_s": expires_in_s});
            project.inspect(|project| body["project"] = json!(project));
            output.fields(&api.call_repeatable(Method::POST, "/v1/tokens", Some(body)).await?)
        }
        Token::Ls => output.table(&api.list("tokens").await?, "tokens", COLUMNS),
        Token::Show { id } => {
            output.fields(&api.call(Method::GET, &format!("/v1/tokens/{id}"), None).await?)
        }
        Token::Rm { id } => {
            api.call_repeatable(Method::DELETE, &format!("/v1/tokens/{id}"), None).await?;
            output.say(&json!({"revoked": id}), format_args!("token {id} is revoked"))
        }
    }
}
