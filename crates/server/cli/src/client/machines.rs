//! The commands that act on machines and their checkpoints.

use std::collections::{BTreeMap, BTreeSet};

use http::Method;
use roost_types::{Name, Pairs};
use serde_json::{Value, json};

use super::api::Api;
use super::table::{Column, Output, cell};

const MACHINE_COLUMNS: &[Column] = &[
    ("NAME", "name"),
    ("STATE", "state"),
    ("HOST", "host"),
    ("EPOCH", "epoch"),
    ("IMAGE", "image"),
    ("MEMORY MIB", "memory_mib"),
    ("CPUS", "cpus"),
    ("VOLUME", "volume"),
    ("ADDRESS", "address"),
];

/// The flag of the commands that end a guest.
#[derive(Clone, Copy, clap::Args)]
pub struct Force {
    /// Go ahead at once, like a power cut, without the files that the guest has not synced
    #[arg(long, value_parser = super::yes_or_no())]
    force: bool,
}

impl Force {
    fn query(self) -> &'static str {
        if self.force { "?force=true" } else { "" }
    }
}

/// The flags of `roost create`.
#[derive(clap::Args)]
pub struct Create {
    /// A DNS label [default: one like brisk-vole-7k2m9q4xw0ad]
    name: Option<Name>,
    /// What it runs: an image, or `probe`, which is a guest for tests
    #[arg(long, env = "ROOST_IMAGE", default_value = "base")]
    image: Name,
    #[command(flatten)]
    settings: Changeable,
    /// A volume to attach
    #[arg(long, value_name = "NAME")]
    volume: Option<Name>,
    /// The port that its plain address reaches [default: 8080]
    #[arg(long, env = "ROOST_DEFAULT_PORT", value_name = "N")]
    default_port: Option<u16>,
    /// A shell command to run at every boot, and again whenever it fails
    #[arg(long, env = "ROOST_SERVICE", value_name = "COMMAND")]
    service: Option<String>,
}

/// The settings that both `roost create` and `roost update` take.
#[derive(clap::Args, serde::Serialize)]
pub struct Changeable {
    /// The size of its memory
    #[arg(long, value_name = "N")]
    memory_mib: Option<u32>,
    /// The size of its root disk, which can later only grow
    #[arg(long, value_name = "N")]
    disk_mib: Option<u32>,
    /// How many processors it has
    #[arg(long, value_name = "N")]
    cpus: Option<u32>,
    /// How long it stays awake with nothing to do; 0 for ever
    #[arg(long, value_name = "N")]
    idle_timeout_ms: Option<u64>,
    /// Wake it every so many seconds, with no request: at least 5, or 0 for never
    #[arg(long, value_name = "N")]
    wake_every_s: Option<u32>,
    /// Pause it while it only waits on its connections, keep those, and wake it when bytes come
    #[arg(long, value_name = "BOOL", value_parser = super::yes_or_no())]
    #[arg(num_args = 0..=1, default_missing_value = "true", require_equals = true)]
    sleep_while_waiting: Option<bool>,
    /// Keep its process, frozen, once it is idle. A new machine does, unless it is a probe
    #[arg(long, value_name = "BOOL", value_parser = super::yes_or_no())]
    pause: Option<bool>,
    /// Let its default port, and those in --public-ports, answer without a token
    #[arg(long, value_name = "BOOL", value_parser = super::yes_or_no())]
    #[arg(num_args = 0..=1, require_equals = true, default_missing_value = "true")]
    public: Option<bool>,
    /// The other ports that --public opens; `none` for none
    #[arg(long, value_name = "N,…", value_parser = ports)]
    public_ports: Option<BTreeSet<u16>>,
    /// Let it open connections to the internet
    #[arg(long, value_name = "BOOL", value_parser = super::yes_or_no())]
    #[arg(num_args = 0..=1, require_equals = true, default_missing_value = "true")]
    outbound: Option<bool>,
    #[command(flatten)]
    #[serde(skip)]
    rules: super::egress::Rules,
    #[command(flatten)]
    labels: Labels,
    /// A variable that every command gets; repeat this for more. They replace all that it had; `none` for none
    #[arg(long, value_name = "NAME=VALUE", value_parser = pair_or_none)]
    #[serde(serialize_with = "merged")]
    env: Vec<Pairs>,
}

/// The flag that gives a machine its labels.
#[derive(clap::Args)]
pub struct Labels {
    /// A label to find it by; repeat this for more. They replace all that it had; `none` for none
    #[arg(long, value_name = "KEY=VALUE", value_parser = pair_or_none)]
    label: Vec<Pairs>,
}

impl serde::Serialize for Labels {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        merged(&self.label, serializer)
    }
}

/// The pairs of a flag that may be repeated, or null if it was not given.
fn merged<S: serde::Serializer>(all: &[Pairs], serializer: S) -> Result<S::Ok, S::Error> {
    let pairs = || all.iter().flatten().collect::<BTreeMap<_, _>>();
    serde::Serialize::serialize(&(!all.is_empty()).then(pairs), serializer)
}

fn pair_or_none(text: &str) -> Result<Pairs, &'static str> {
    match text.split_once('=') {
        Some((key, value)) => Ok([(key.into(), value.into())].into()),
        None if text == "none" => Ok(Pairs::new()),
        None => Err("it must be KEY=VALUE, or `none`"),
    }
}

/// The flags of `roost ls`.
#[derive(clap::Args)]
pub struct Filter {
    /// Only machines with this label; repeat this for more, and they must have each
    #[arg(long, value_name = "KEY=VALUE")]
    label: Vec<String>,
    /// Only machines in this state
    #[arg(long, env = "ROOST_STATE")]
    #[arg(value_parser = ["running", "paused", "asleep", "orphaned", "unknown"])]
    state: Option<String>,
    /// Only the machines of this host
    #[arg(long, env = "ROOST_HOST", value_name = "NAME")]
    host: Option<String>,
    /// Only the machines of this project
    #[arg(long, value_name = "NAME")]
    project: Option<String>,
    /// Only the Linux machines to which a reboot would give another init, agent or kernel
    #[arg(long)]
    outdated: bool,
}

/// The arguments of `roost fork`.
#[derive(clap::Args, serde::Serialize)]
pub struct Fork {
    /// The machine to copy
    #[serde(skip)]
    parent: Name,
    /// The new machine's name [default: one like brisk-vole-7k2m9q4xw0ad]
    name: Option<Name>,
    /// Make this many, up to 1000, all from one moment
    #[arg(long, env = "ROOST_COUNT", value_name = "N", conflicts_with = "name")]
    count: Option<u32>,
    /// The checkpoint to start from [default: now]
    #[arg(long, env = "ROOST_CHECKPOINT", value_name = "ID")]
    checkpoint: Option<Name>,
    /// Give it a new volume of this name, a copy of the other's as that is now. No data is copied
    #[arg(long, value_name = "NAME", conflicts_with = "count")]
    volume: Option<Name>,
    #[command(flatten)]
    labels: Labels,
    /// A variable that its commands get besides the other's; repeat this for more
    #[arg(long, value_name = "NAME=VALUE", value_parser = pair_or_none)]
    #[serde(serialize_with = "merged")]
    env: Vec<Pairs>,
}

fn ports(text: &str) -> Result<BTreeSet<u16>, std::num::ParseIntError> {
    text.split(',').filter(|_| text != "none").map(str::parse).collect()
}

/// What `roost service` can do.
#[derive(clap::Subcommand)]
pub enum Service {
    /// Have a machine run a command now, at every boot, and again whenever it fails
    Set {
        /// The machine's name
        machine: Name,
        /// A shell command, in quotes. It replaces the one that the machine has
        command: String,
    },
    /// Print a machine's service
    Show {
        /// The machine's name
        machine: Name,
    },
    /// Stop a machine's service, and start it no more
    #[command(alias = "delete")]
    Rm {
        /// The machine's name
        machine: Name,
    },
}

/// What `roost checkpoint` can do.
#[derive(clap::Subcommand)]
pub enum Checkpoint {
    /// Save a machine's memory and root disk as they are now, and print the checkpoint's id
    Create {
        /// The machine's name
        machine: Name,
    },
    /// List a machine's checkpoints
    #[command(alias = "list")]
    Ls {
        /// The machine's name
        machine: Name,
    },
    /// Delete a checkpoint
    #[command(alias = "delete")]
    Rm {
        /// The machine's name
        machine: Name,
        /// The checkpoint's id
        id: Name,
    },
}

pub async fn create(api: &Api, output: Output, create: Create) -> anyhow::Result<()> {
    let mut body = json!(create.settings);
    (body["name"], body["image"]) = (json!(create.name), json!(create.image));
    (body["volume"], body["port"]) = (json!(create.volume), json!(create.default_port));
    body["service"] = json!(create.service);
    create.settings.rules.add_to(&mut body, api, None).await?;
    let machine =
        api.call_repeatable(Method::POST, "/v1/machines", Some(without_nulls(body))).await?;
    repeat_warning(&machine);
    output.fields(&machine)
}

fn repeat_warning(machine: &Value) {
    if let Some(warning) = machine.get("warning") {
        eprintln!("warning: {}", cell(warning));
    }
}

pub async fn update(
    api: &Api,
    output: Output,
    name: &Name,
    settings: Changeable,
) -> anyhow::Result<()> {
    let (path, mut body) = (format!("/v1/machines/{name}"), without_nulls(json!(settings)));
    settings.rules.add_to(&mut body, api, Some(name)).await?;
    output.fields(&api.call(Method::PATCH, &path, Some(body)).await?)
}

pub async fn list(api: &Api, output: Output, filter: Filter) -> anyhow::Result<()> {
    let mut query = Vec::from_iter(filter.label.into_iter().map(|label| ("label", label)));
    query.extend(filter.state.map(|state| ("state", state)));
    query.extend(filter.host.map(|host| ("host", host)));
    query.extend(filter.project.map(|project| ("project", project)));
    query.extend(filter.outdated.then(|| ("outdated", "true".into())));
    output.table(&api.list_where("machines", &query).await?, "machines", MACHINE_COLUMNS)
}

pub async fn show(api: &Api, output: Output, name: &Name) -> anyhow::Result<()> {
    output.fields(&api.call(Method::GET, &format!("/v1/machines/{name}"), None).await?)
}

pub async fn logs(api: &Api, output: Output, name: &Name) -> anyhow::Result<()> {
    let console = api.call(Method::GET, &format!("/v1/machines/{name}/console"), None).await?;
    let text = spelled_out(console["text"].as_str().unwrap_or_default());
    output.say(&console, format_args!("{}", text.trim_end()))
}

pub async fn processes(api: &Api, output: Output, name: &Name) -> anyhow::Result<()> {
    let mut answer = api.call(Method::GET, &format!("/v1/machines/{name}/processes"), None).await?;
    let all = answer.get_mut("processes").and_then(Value::as_array_mut).filter(|_| !output.json);
    for process in all.into_iter().flatten() {
        let words = Vec::from_iter(process["argv"].as_array().into_iter().flatten().map(cell));
        let line = spelled_out(&words.join(" ")).replace(['\n', '\t'], " ");
        process["argv"] = String::from_iter(line.chars().take(100)).into();
        process["running"] = if process["running"] == true { "running" } else { "ended" }.into();
    }
    let columns =
        [("PID", "pid"), ("STATE", "running"), ("EXIT", "exit_code"), ("COMMAND", "argv")];
    output.table(&answer, "processes", &columns)
}

pub async fn kill(api: &Api, output: Output, name: &Name, pid: u32) -> anyhow::Result<()> {
    api.call(Method::DELETE, &format!("/v1/machines/{name}/processes/{pid}"), None).await?;
    output.say(&json!({"killed": pid}), format_args!("{pid} has ended, with all that it started"))
}

/// A guest may print anything, so what would command the terminal is spelled out instead.
fn spelled_out(printed: &str) -> String {
    let mut text = String::new();
    for character in printed.chars() {
        match character {
            '\r' => {}
            '\n' | '\t' => text.push(character),
            _ if character.is_control() => text.extend(character.escape_unicode()),
            _ => text.push(character),
        }
    }
    text
}

pub async fn wake(api: &Api, output: Output, name: &Name) -> anyhow::Result<()> {
    let path = format!("/v1/machines/{name}/wake");
    let answer = api.call_repeatable(Method::POST, &path, None).await?;
    output.say(&answer, format_args!("{name} is running"))
}

/// Suspends or flushes a machine. `outcome` says what is then true of it.
pub async fn save(
    api: &Api,
    output: Output,
    name: &Name,
    action: &str,
    outcome: &str,
) -> anyhow::Result<()> {
    let answer = api.save(name, &format!("/v1/machines/{name}/{action}"), None).await?;
    output.say(&answer, format_args!("{name} {outcome}"))
}

pub async fn reboot(api: &Api, output: Output, name: &Name, force: Force) -> anyhow::Result<()> {
    let path = format!("/v1/machines/{name}/reboot{}", force.query());
    let answer = api.call(Method::POST, &path, None).await?;
    output.say(&answer, format_args!("{name} will boot at its next request"))
}

pub async fn remove(api: &Api, output: Output, names: &[Name], force: Force) -> anyhow::Result<()> {
    for name in names {
        api.call(Method::DELETE, &format!("/v1/machines/{name}{}", force.query()), None).await?;
        output.say(&json!({"deleted": name}), format_args!("{name} is deleted"))?;
    }
    Ok(())
}

pub async fn service(api: &Api, output: Output, command: Service) -> anyhow::Result<()> {
    let (method, machine, body) = match command {
        Service::Set { machine, command } => {
            (Method::PUT, machine, Some(json!({"command": command})))
        }
        Service::Show { machine } => (Method::GET, machine, None),
        Service::Rm { machine } => (Method::DELETE, machine, None),
    };
    output.fields(&api.call(method, &format!("/v1/machines/{machine}/service"), body).await?)
}

pub async fn checkpoint(api: &Api, output: Output, command: Checkpoint) -> anyhow::Result<()> {
    let path = |machine: &Name| format!("/v1/machines/{machine}/checkpoints");
    match command {
        Checkpoint::Create { machine } => {
            let answer = api.save(&machine, &path(&machine), None).await?;
            output.say(&answer, cell(&answer["id"]))
        }
        Checkpoint::Ls { machine } => {
            let answer = api.call(Method::GET, &path(&machine), None).await?;
            output.table(&answer, "checkpoints", &[("ID", "id")])
        }
        Checkpoint::Rm { machine, id } => {
            api.call(Method::DELETE, &format!("{}/{id}", path(&machine)), None).await?;
            output.say(&json!({"deleted": id}), format_args!("checkpoint {id} is deleted"))
        }
    }
}

pub async fn restore(
    api: &Api,
    output: Output,
    machine: &Name,
    id: &Name,
    force: Force,
) -> anyhow::Result<()> {
    let path = format!("/v1/machines/{machine}/restore{}", force.query());
    let answer = api.call(Method::POST, &path, Some(json!({"checkpoint": id}))).await?;
    warn_of_a_boot(&answer, "its volume has been written since the checkpoint");
    output.say(&answer, format_args!("{machine} is back at checkpoint {id}"))
}

pub async fn fork(api: &Api, output: Output, fork: Fork) -> anyhow::Result<()> {
    let (body, Fork { parent, checkpoint, .. }) = (without_nulls(json!(fork)), &fork);
    let path = format!("/v1/machines/{parent}/fork");
    let answer = match checkpoint {
        Some(_) if fork.volume.is_none() => {
            api.call_repeatable(Method::POST, &path, Some(body)).await?
        }
        _ => api.save(parent, &path, Some(body)).await?,
    };
    let usual_cause = match fork.volume {
        Some(_) => "the volume has been written since that memory was saved",
        None => "its parent has a volume, of which --volume would give it a copy",
    };
    warn_of_a_boot(answer.pointer("/machines/0").unwrap_or(&answer), usual_cause);
    repeat_warning(&answer);
    match fork.count {
        Some(_) => output.table(&answer, "machines", MACHINE_COLUMNS),
        None => output.fields(&answer),
    }
}

/// Tells the user if a fork or a restore has left a machine without its processes.
fn warn_of_a_boot(answer: &Value, usual_cause: &str) {
    if answer["memory_kept"] == false {
        eprintln!(
            "warning: {} will boot from its disks, without the processes that were running. Either \
             {usual_cause}, or there is no saved memory that a host can resume.",
            cell(&answer["name"])
        );
    }
}

/// Leaves out what the user left out, so that the defaults are the host's.
fn without_nulls(mut body: Value) -> Value {
    if let Some(fields) = body.as_object_mut() {
        fields.retain(|_, value| !value.is_null());
    }
    body
}
