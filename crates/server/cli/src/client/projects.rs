//! `roost project` and `roost usage`.

use http::Method;
use roost_types::Name;
use serde_json::{Map, Value, json};

use super::api::Api;
use super::table::{Column, Output, cell};
use super::yes_or_no;

const COLUMNS: &[Column] = &[
    ("NAME", "name"),
    ("MAX MACHINES", "max_machines"),
    ("MAX MEMORY MIB", "max_memory_mib"),
    ("MAX STORED MIB", "max_stored_mib"),
    ("MAX KEEP AWAKE S", "max_keep_awake_s"),
];
const USAGE_COLUMNS: &[Column] = &[
    ("PROJECT", "project"),
    ("AWAKE SECONDS", "awake_seconds"),
    ("CPU SECONDS", "cpu_seconds"),
    ("STORED BYTES", "stored_bytes"),
    ("MACHINES", "machines"),
    ("MEMORY MIB", "memory_mib"),
];

/// What `roost project` can do.
#[derive(clap::Subcommand)]
pub enum Project {
    /// Create a project; give it a token with `roost token create --project`
    Create(Settings),
    /// List the projects
    #[command(alias = "list")]
    Ls,
    /// Show a project's quotas
    Show {
        /// The project's name
        name: Name,
    },
    /// Change a project's quotas; a lower one takes nothing away
    Update(Settings),
    /// Delete a project that has no machines, volumes or images, and revoke its tokens
    #[command(alias = "delete")]
    Rm {
        /// The project's name
        name: Name,
    },
}

/// A project's name and quotas.
#[derive(clap::Args)]
pub struct Settings {
    /// A DNS label
    name: Name,
    /// How many machines it may have, asleep or awake, or `none` for no limit
    #[arg(long, value_name = "N", value_parser = quota)]
    max_machines: Option<Value>,
    /// How much memory they may have together, or `none`
    #[arg(long, value_name = "N", value_parser = quota)]
    max_memory_mib: Option<Value>,
    /// How much it may store, or `none`
    #[arg(long, value_name = "N", value_parser = quota)]
    max_stored_mib: Option<Value>,
    /// For how many seconds after its last request a guest may keep itself awake, or `none`
    #[arg(long, value_name = "N", value_parser = quota)]
    max_keep_awake_s: Option<Value>,
}

fn quota(text: &str) -> Result<Value, std::num::ParseIntError> {
    if text == "none" { Ok(Value::Null) } else { text.parse::<u32>().map(Value::from) }
}

impl Settings {
    /// The name, and the quotas that were given.
    fn split(self) -> (Name, Value) {
        let all = [
            ("max_machines", self.max_machines),
            ("max_memory_mib", self.max_memory_mib),
            ("max_stored_mib", self.max_stored_mib),
            ("max_keep_awake_s", self.max_keep_awake_s),
        ];
        let given = all.into_iter().filter_map(|(field, value)| Some((field.to_owned(), value?)));
        (self.name, Map::from_iter(given).into())
    }
}

pub async fn run(api: &Api, output: Output, command: Project) -> anyhow::Result<()> {
    let path = |name: &Name| format!("/v1/projects/{name}");
    match command {
        Project::Create(settings) => {
            let (name, mut body) = settings.split();
            body["name"] = json!(name);
            output.fields(&api.call_repeatable(Method::POST, "/v1/projects", Some(body)).await?)
        }
        Project::Ls => output.table(&api.list("projects").await?, "projects", COLUMNS),
        Project::Show { name } => output.fields(&api.call(Method::GET, &path(&name), None).await?),
        Project::Update(settings) => {
            let (name, body) = settings.split();
            output.fields(&api.call_repeatable(Method::PATCH, &path(&name), Some(body)).await?)
        }
        Project::Rm { name } => {
            api.call(Method::DELETE, &path(&name), None).await?;
            output.say(&json!({"deleted": name}), format_args!("project {name} is deleted"))
        }
    }
}

/// The arguments of `roost usage`.
#[derive(clap::Args)]
pub struct Usage {
    /// Only this project [default: the token's own, or for the operator all]
    project: Option<Name>,
    /// Print CSV, with the time of the reading on each line
    #[arg(long, env = "ROOST_CSV", value_parser = yes_or_no())]
    csv: bool,
}

pub async fn usage(api: &Api, output: Output, Usage { project, csv }: Usage) -> anyhow::Result<()> {
    let path = format!("/v1/usage?project={}", project.as_ref().map_or("", Name::as_str));
    let answer = api.call(Method::GET, &path, None).await?;
    if !csv {
        return output.table(&answer, "projects", USAGE_COLUMNS);
    }
    // Names and numbers need no quotes.
    let mut text =
        USAGE_COLUMNS.iter().fold("unix_ms".to_owned(), |line, (_, field)| line + "," + field);
    for row in answer["projects"].as_array().into_iter().flatten() {
        let start = format!("\n{}", answer["unix_ms"]);
        text +=
            &USAGE_COLUMNS.iter().fold(start, |line, (_, field)| line + "," + &cell(&row[field]));
    }
    Output { json: false }.say(&answer, text)
}
