//! `roost egress`, and the flags that give a machine its rules.

use http::Method;
use roost_types::Name;
use serde_json::{Value, json};

use super::api::Api;
use super::table::{Column, Output};

const REFUSAL_COLUMNS: &[Column] =
    &[("DESTINATION", "destination"), ("COUNT", "count"), ("REASON", "reason")];

/// A machine's rules.
#[derive(clap::Args)]
#[group(id = "rules", multiple = true)]
pub struct Rules {
    /// Let it reach only these domains, which may begin with `*.`, and CIDRs. This and --deny
    /// turn `outbound` on, and replace all the rules that it had
    #[arg(long, value_name = "DOMAIN|CIDR,…", value_delimiter = ',')]
    allow: Option<Vec<String>>,
    /// Let it reach all but these CIDRs
    #[arg(long, value_name = "CIDR,…", value_delimiter = ',')]
    deny: Option<Vec<String>>,
    /// Set a header on its HTTPS requests to a domain; repeat this for more. The value may contain
    /// `${secret.NAME}`. By itself this replaces only the headers, and allows nothing
    #[arg(long, value_name = "'DOMAIN=NAME: VALUE'", value_parser = header)]
    #[arg(hide_env_values = true)]
    header: Vec<[String; 3]>,
}

fn header(text: &str) -> Result<[String; 3], &'static str> {
    let advice = "write it like 'api.example.com=Authorization: Bearer ${secret.NAME}'";
    let (domain, header) = text.split_once('=').ok_or(advice)?;
    let (name, value) = header.split_once(':').ok_or(advice)?;
    Ok([domain, name, value].map(|it| it.trim().into()))
}

impl Rules {
    /// Puts any rules into the `body` of a create, or of an update of `machine`.
    pub async fn add_to(
        &self,
        body: &mut Value,
        api: &Api,
        machine: Option<&Name>,
    ) -> anyhow::Result<()> {
        for (field, list) in [("allow", &self.allow), ("deny", &self.deny)] {
            if let Some(list) = list {
                body["egress"][field] = list.iter().map(|it| it.trim()).collect();
                body["outbound"] = body["outbound"].as_bool().unwrap_or(true).into();
            }
        }
        let has_lists = body.get("egress").is_some();
        if !self.header.is_empty() && !has_lists {
            let present = match machine {
                Some(name) => api.call(Method::GET, &format!("/v1/machines/{name}"), None).await?,
                None => Value::Null,
            };
            anyhow::ensure!(
                body["outbound"] == true || present["outbound"] == true,
                "--header allows nothing, and the machine has no network: add --allow with the \
                 domains that it may reach"
            );
        }
        for [domain, name, value] in &self.header {
            let headers = match machine {
                Some(_) if !has_lists => &mut body["egress_headers"],
                _ => &mut body["egress"]["headers"],
            };
            headers[domain][name] = value.as_str().into();
        }
        Ok(())
    }
}

/// What `roost egress` can do.
#[derive(clap::Subcommand)]
pub enum Egress {
    /// Replace a machine's rules, and cut the connections that they refuse
    #[command(mut_group("rules", |group| group.required(true)))]
    Set {
        /// The machine's name
        machine: Name,
        #[command(flatten)]
        rules: Rules,
    },
    /// Print a machine's rules
    Show {
        /// The machine's name
        machine: Name,
    },
    /// List what a machine has been refused, since it came to its present host
    Refusals {
        /// The machine's name
        machine: Name,
    },
    /// Remove a machine's rules; with `outbound` it then reaches the whole internet
    #[command(alias = "delete")]
    Rm {
        /// The machine's name
        machine: Name,
    },
}

pub async fn run(api: &Api, output: Output, command: Egress) -> anyhow::Result<()> {
    let (method, machine, body) = match command {
        Egress::Set { machine, rules } => {
            let mut body = json!({});
            rules.add_to(&mut body, api, Some(&machine)).await?;
            (Method::PATCH, machine, Some(body))
        }
        Egress::Show { machine } => (Method::GET, machine, None),
        Egress::Rm { machine } => (Method::PATCH, machine, Some(json!({"egress": {}}))),
        Egress::Refusals { machine } => {
            let path = format!("/v1/machines/{machine}/refusals");
            return output.table(
                &api.call(Method::GET, &path, None).await?,
                "refusals",
                REFUSAL_COLUMNS,
            );
        }
    };
    let mut answer = api.call(method, &format!("/v1/machines/{machine}"), body).await?;
    let mut rules = answer["egress"].take();
    rules["outbound"] = answer["outbound"].take();
    output.fields(&rules)
}
