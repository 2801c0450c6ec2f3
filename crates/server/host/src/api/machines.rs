//! Making, reading, changing, deleting, suspending and waking machines.

use std::sync::Arc;

use axum::Json;
use axum::extract::State;
use axum::response::{IntoResponse, Response};
use http::{HeaderMap, StatusCode};
use roost_node::{Extras, MachineInfo, MachineState, Transition};
use roost_types::tuning::PROMISED_WAIT;
use roost_types::{
    Code, Drivers, Epoch, Name, PackedMap, Pairs, Ports, Schedule, Settings, Update,
};
use serde::{Deserialize, Deserializer, Serialize};
use utoipa::openapi::{ObjectBuilder, OneOfBuilder, RefOr, Schema, Type};
use utoipa::{PartialSchema, ToSchema};

use super::Api;
use super::egress::{EgressRules, as_json, need_outbound};
use super::extract::{
    Forced, IdempotencyKey, IfEpoch, Input, MachineCall, Named, ProjectCall, Reply, epoch_in,
};
use crate::error::ErrorBody;
use crate::secrets::FirstUses;

/// What to make a machine with.
#[derive(Deserialize, Serialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct NewMachine {
    /// A DNS label, but not `api` nor one that starts with a port and a hyphen. By default, one
    /// like `brisk-vole-7k2m9q4xw0ad`. Keep to 57 characters, to leave room for `<port>-`.
    #[schema(value_type = Option<String>, pattern = "^[a-z0-9]([a-z0-9-]{0,61}[a-z0-9])?$")]
    name: Option<Name>,
    /// What it runs.
    #[schema(value_type = Option<String>, default = "probe", pattern = "^[a-z0-9]([a-z0-9-]{0,61}[a-z0-9])?$")]
    image: Option<Name>,
    /// The size of its memory. A Linux image has its own default.
    #[schema(default = 64, minimum = 1, maximum = 65536)]
    memory_mib: Option<u32>,
    /// The size of its root disk. A Linux image has its own default, which is also the least.
    #[schema(default = 64, minimum = 1, maximum = 1048576)]
    disk_mib: Option<u32>,
    /// How many processors it has. A Linux image may have its own default, and a probe uses one.
    #[schema(default = 1, minimum = 1, maximum = 32)]
    cpus: Option<u32>,
    /// How long it stays awake with nothing to do; 0 for ever.
    #[schema(default = 30000, format = "uint64", maximum = 18446744073709551615u64)]
    idle_timeout_ms: Option<u64>,
    /// Whether its process is kept, frozen, once it is idle, so that it wakes faster. By default
    /// true, but false for a probe.
    pause: Option<bool>,
    /// The name of a volume to attach.
    #[schema(value_type = Option<String>, pattern = "^[a-z0-9]([a-z0-9-]{0,61}[a-z0-9])?$")]
    volume: Option<Name>,
    /// Whether its default port, and those in `public_ports`, answer without a token.
    #[schema(default = false)]
    public: Option<bool>,
    /// The ports that `public` opens besides the default one. The agent's, 49983, cannot be one.
    #[schema(value_type = Option<Vec<Port>>, max_items = 64)]
    #[serde(default, deserialize_with = "few_ports")]
    public_ports: Option<Vec<u16>>,
    /// The port that `<name>.<domain>` reaches; `<port>-<name>.<domain>` reaches any other.
    #[schema(default = 8080, minimum = 1, maximum = 65535)]
    port: Option<u16>,
    /// Whether its guest may open connections to the internet.
    #[schema(default = false)]
    outbound: Option<bool>,
    /// A shell command that it runs at every boot, and again whenever that fails. A probe runs none.
    #[schema(min_length = 1, max_length = 1024, pattern = r"^[^\x00]*$")]
    service: Option<String>,
    /// What to find it by, in a list.
    #[schema(value_type = Option<Labels>)]
    #[serde(skip_serializing_if = "Option::is_none")]
    labels: Option<Pairs>,
    /// Rules for its outbound traffic. They need `outbound`.
    #[serde(skip_serializing_if = "Option::is_none", serialize_with = "as_json")]
    egress: Option<EgressRules>,
    /// How often it is woken with no request.
    #[schema(value_type = Option<Period>)]
    #[serde(skip_serializing_if = "Option::is_none")]
    wake_every_s: Option<u32>,
    /// Whether a Linux machine with `pause` is paused while it only waits on its own connections, or on
    /// quiet WebSockets and tunnels. Those are kept, and whatever comes on one wakes it.
    #[serde(skip_serializing_if = "Option::is_none")]
    sleep_while_waiting: Option<bool>,
    /// The variables that every command gets, of up to 16 KiB in all. They are stored encrypted.
    #[schema(value_type = Option<Variables>)]
    #[serde(skip_serializing_if = "Option::is_none")]
    env: Option<Pairs>,
}

/// What to change. What is left out stays as it is. A machine's token may change only
/// `idle_timeout_ms` and `pause`.
#[derive(Default, PartialEq, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct MachineUpdate {
    /// The size of its memory, from its next boot.
    #[schema(minimum = 1, maximum = 65536)]
    memory_mib: Option<u32>,
    /// The size of its root disk, from its next boot. It can only grow.
    #[schema(minimum = 1, maximum = 1048576)]
    disk_mib: Option<u32>,
    /// How many processors it has, from its next boot.
    #[schema(minimum = 1, maximum = 32)]
    cpus: Option<u32>,
    /// How long it stays awake with nothing to do; 0 for ever.
    #[schema(format = "uint64", maximum = 18446744073709551615u64)]
    idle_timeout_ms: Option<u64>,
    /// Whether its process is kept, frozen, once it is idle.
    pause: Option<bool>,
    /// Whether its default port, and those in `public_ports`, answer without a token.
    public: Option<bool>,
    /// Replaces the ports that `public` opens besides the default one.
    #[schema(value_type = Option<Vec<Port>>, max_items = 64)]
    #[serde(default, deserialize_with = "few_ports")]
    public_ports: Option<Vec<u16>>,
    /// Whether its guest may have connections to the internet. False also ends those that it has.
    outbound: Option<bool>,
    /// Replaces all its rules, and cuts the connections that the new ones refuse. `{}` removes them.
    egress: Option<EgressRules>,
    /// In place of `egress`: replaces only the `headers` of its rules, and leaves what it may reach.
    #[schema(value_type = Option<BTreeMap<String, BTreeMap<String, String>>>)]
    egress_headers: Option<crate::secrets::PlainHeaders>,
    /// Replaces all its labels.
    #[schema(value_type = Option<Labels>)]
    labels: Option<Pairs>,
    /// How often it is woken with no request.
    #[schema(value_type = Option<Period>)]
    wake_every_s: Option<u32>,
    /// Whether a Linux machine with `pause` is paused while it only waits on its own connections, or on
    /// quiet WebSockets and tunnels. Those are kept, and whatever comes on one wakes it.
    sleep_while_waiting: Option<bool>,
    /// Replaces all the variables that commands get. Those that are running keep theirs.
    #[schema(value_type = Option<Variables>)]
    env: Option<Pairs>,
}

/// The limit is on the list as it was sent, repeats included, as the schema has it.
fn few_ports<'de, D: Deserializer<'de>>(from: D) -> Result<Option<Vec<u16>>, D::Error> {
    let most = Settings::MAX_PUBLIC_PORTS;
    match Option::<Vec<u16>>::deserialize(from)? {
        Some(ports) if ports.len() > most => {
            Err(serde::de::Error::custom(format!("it may have {most} ports")))
        }
        ports => Ok(ports),
    }
}

/// A TCP port.
struct Port;

impl ToSchema for Port {}

impl PartialSchema for Port {
    fn schema() -> RefOr<Schema> {
        let integer = ObjectBuilder::new().schema_type(Type::Integer);
        integer.minimum(Some(1)).maximum(Some(u16::MAX)).into()
    }
}

/// The period of a schedule.
struct Period;

impl ToSchema for Period {}

impl PartialSchema for Period {
    fn schema() -> RefOr<Schema> {
        let from = |least: u32, most: u32| {
            let integer = ObjectBuilder::new().schema_type(Type::Integer);
            integer.minimum(Some(least)).maximum(Some(most))
        };
        let period =
            OneOfBuilder::new().item(from(0, 0)).item(from(Schedule::MIN_PERIOD_S, u32::MAX));
        let meaning = "Seconds between wakes: at least 5, or 0 for never. Each wake is within a minute after \
                       a multiple of this in Unix time. The machine then stays awake for its idle timeout, \
                       and for at least a quarter of the period, up to 65 s.";
        Schema::OneOf(period.description(Some(meaning)).build()).into()
    }
}

/// A machine's labels.
pub struct Labels;

impl ToSchema for Labels {}

impl PartialSchema for Labels {
    fn schema() -> RefOr<Schema> {
        let text = || ObjectBuilder::new().schema_type(Type::String);
        let labels = ObjectBuilder::new().property_names(Some(text().pattern(Some("^[^=]+$"))));
        let labels = labels.description(Some("Strings by key, of up to 16 KiB in all."));
        labels.additional_properties(Some(text())).into()
    }
}

/// Environment variables.
pub struct Variables;

impl ToSchema for Variables {}

impl PartialSchema for Variables {
    fn schema() -> RefOr<Schema> {
        let text = |pattern| ObjectBuilder::new().schema_type(Type::String).pattern(Some(pattern));
        let variables = ObjectBuilder::new().property_names(Some(text(r"^[^=\x00]+$")));
        let variables = variables.description(Some("Environment variables, by name."));
        variables.additional_properties(Some(text(r"^[^\x00]*$"))).into()
    }
}

impl NewMachine {
    /// Which it has of the fields that its hash leaves out when they are absent. A new one goes last.
    fn optional_fields(&self) -> [bool; 5] {
        [
            self.labels.is_some(),
            self.egress.is_some(),
            self.wake_every_s.is_some(),
            self.sleep_while_waiting.is_some(),
            self.env.is_some(),
        ]
    }

    fn settings(&self, default: Settings) -> Settings {
        Settings {
            image: default.image,
            memory_mib: self.memory_mib.unwrap_or(default.memory_mib),
            disk_mib: self.disk_mib.unwrap_or(default.disk_mib),
            cpus: self.cpus.unwrap_or(default.cpus),
            idle_timeout_ms: self.idle_timeout_ms.unwrap_or(default.idle_timeout_ms),
            pause: self.pause.unwrap_or(default.pause),
            volume: self.volume.clone(),
            public: self.public.unwrap_or(default.public),
            public_ports: self.public_ports.iter().flatten().copied().collect(),
            port: self.port.unwrap_or(default.port),
            outbound: self.outbound.unwrap_or(default.outbound),
            sketch: default.sketch,
        }
    }
}

/// A machine: its settings, and how it stands. Its sizes are those of its next boot.
#[derive(Serialize, ToSchema)]
pub struct Machine {
    name: String,
    /// Whose it is. This is left out if it is the operator's.
    #[serde(skip_serializing_if = "Option::is_none")]
    project: Option<String>,
    image: String,
    memory_mib: u32,
    disk_mib: u32,
    cpus: u32,
    idle_timeout_ms: u64,
    wake_every_s: u32,
    /// It is left out if it is false, and from a list.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    sleep_while_waiting: Option<bool>,
    pause: bool,
    #[schema(required)]
    volume: Option<String>,
    public: bool,
    public_ports: Vec<u16>,
    /// True for a public sandbox made through E2B's API: every port but the agent's is open.
    all_ports_public: bool,
    port: u16,
    outbound: bool,
    /// Its rules for outbound traffic, if it has any. Only a create, an update and a read of the one
    /// machine show them.
    #[serde(skip_serializing_if = "Option::is_none")]
    egress: Option<EgressRules>,
    /// The names in its `env`, if it has any. Only an update and a read of the one machine show them, and no
    /// call shows their values.
    #[serde(skip_serializing_if = "Option::is_none")]
    env_names: Option<Vec<String>>,
    /// A list, or a call such as `wake`, may leave these out if they take more than 512 bytes, or
    /// while the fleet's format is below 6.
    #[schema(value_type = Option<Labels>)]
    #[serde(skip_serializing_if = "Option::is_none")]
    labels: Option<PackedMap>,
    /// The `Host` that reaches it, through any host. It never changes.
    address: String,
    /// Only if its name has over 57 characters: says that `<port>-<name>` cannot reach all its ports.
    #[serde(skip_serializing_if = "Option::is_none")]
    warning: Option<String>,
    state: Standing,
    /// Its owner, if it has one.
    #[schema(required)]
    host: Option<String>,
    /// Rises whenever it changes owner or goes back to saved state.
    epoch: u64,
    /// The earliest epoch from which it has come to this one by moves alone. A client that last saw an earlier
    /// epoch may have lost writes. Only a read of the one machine shows this.
    #[serde(skip_serializing_if = "Option::is_none")]
    unbroken_since_epoch: Option<u64>,
    /// Only in the answer to a fork or a restore. False if it will boot from its disks, without the
    /// processes that were running: it is a fork that lacks its parent's volume, or its volume has been
    /// written since the checkpoint, or there is no saved memory that a host can resume. A restore
    /// may leave this out while the fleet's format is below 6.
    #[serde(skip_serializing_if = "Option::is_none")]
    memory_kept: Option<bool>,
    /// When its guest or its host was lost, so that it may have gone back to saved state. This is
    /// shown until 120 s after its next suspend, checkpoint or fork, or until a restore or E2B's
    /// `connect`. Lists do not show it.
    #[serde(skip_serializing_if = "Option::is_none")]
    went_back_unix_ms: Option<u64>,
    /// Whether its memory was last saved under software emulation, which does not isolate a guest. The
    /// answer to a create or a fork leaves this out, and so does a machine with no saved Linux memory.
    #[serde(skip_serializing_if = "Option::is_none")]
    emulated: Option<bool>,
    /// If it had to boot because no host could resume its memory, the checkpoint that keeps that memory.
    /// A list may leave this out.
    #[serde(skip_serializing_if = "Option::is_none")]
    unresumed_checkpoint: Option<String>,
    /// If it was taken from a host that then returned, the newest checkpoint that keeps the guest which it
    /// had there. A list may leave this out.
    #[serde(skip_serializing_if = "Option::is_none")]
    superseded_checkpoint: Option<String>,
    /// Which build of init and the agent its guest or its saved memory runs. It is left out if the machine
    /// is to boot, or was booted by a host of format 6.
    #[serde(skip_serializing_if = "Option::is_none")]
    agent: Option<String>,
    /// The release of that guest's kernel. A list may leave this out.
    #[serde(skip_serializing_if = "Option::is_none")]
    kernel: Option<String>,
    /// Whether a reboot would give it another init, agent or kernel. Only a read of one Linux machine shows
    /// this, from format 7.
    #[serde(skip_serializing_if = "Option::is_none")]
    outdated: Option<bool>,
}

/// `asleep` means that the guest's process is gone and the machine's state is in the bucket.
/// `paused` means that its state is in the bucket just the same, and its process is kept, frozen.
/// `orphaned` means that it has no live owner, and `unknown` that its owner cannot be asked.
#[derive(Deserialize, Serialize, ToSchema)]
#[serde(rename_all = "lowercase")]
#[schema(as = MachineState)]
pub enum Standing {
    Running,
    Paused,
    Asleep,
    Orphaned,
    Unknown,
}

/// Marks a response with the epoch that its call acted on.
pub fn at_epoch(epoch: Epoch, answer: impl IntoResponse) -> Response {
    ([("roost-epoch", epoch.0)], answer).into_response()
}

/// Tells the client of a save if its machine had gone back. The body of a checkpoint or a fork has no
/// place for that, since a repeat gets the same one.
pub fn of_save(call: &MachineCall, answer: Response) -> Response {
    (call.node.saved_after_going_back().map(|at| [("roost-went-back", at)]), answer).into_response()
}

fn env_names(machine: &MachineInfo) -> Option<Vec<String>> {
    let profile = machine.profile.as_ref()?;
    let encrypted = profile.encrypted_environment.entries().map(|(name, _)| name);
    let names = profile.environment.pairs().map(|(name, _)| name).chain(encrypted);
    Some(Vec::from_iter(names.map(String::from))).filter(|names| !names.is_empty())
}

fn warning_about(name: &Name) -> Option<String> {
    let (chars, most) = (name.as_str().len(), Name::MAX_CHARS_WITH_PORT);
    (chars > most).then(|| {
        format!(
            "its name has {chars} characters, so <port>-<name> is too long for DNS with some ports; \
             use {most} or fewer if you need such addresses"
        )
    })
}

impl Api {
    pub(super) fn describe(&self, machine: MachineInfo) -> Machine {
        let MachineInfo { name, settings, state, host, epoch, .. } = machine;
        Machine {
            name: name.to_string(),
            project: machine.project.map(|project| project.to_string()),
            image: settings.image.unqualified().to_string(),
            memory_mib: settings.memory_mib,
            disk_mib: settings.disk_mib,
            cpus: settings.cpus,
            idle_timeout_ms: settings.idle_timeout_ms,
            wake_every_s: machine.wake_every_s,
            sleep_while_waiting: machine.sleeps_while_waiting.then_some(true),
            pause: settings.pause,
            volume: settings.volume.map(|volume| volume.unqualified().to_string()),
            public: settings.public,
            public_ports: settings.public_ports.listed().to_vec(),
            all_ports_public: settings.public && settings.public_ports == Ports::All,
            port: settings.port,
            outbound: settings.outbound,
            egress: None,
            env_names: None,
            unbroken_since_epoch: None,
            labels: machine.labels,
            address: format!("{name}.{}", self.domain),
            warning: warning_about(&name),
            state: match state {
                MachineState::Running => Standing::Running,
                MachineState::Paused => Standing::Paused,
                MachineState::Asleep => Standing::Asleep,
                MachineState::Orphaned => Standing::Orphaned,
                MachineState::Unknown => Standing::Unknown,
            },
            host: host.map(|host| host.to_string()),
            epoch: epoch.0,
            memory_kept: machine.memory_kept,
            went_back_unix_ms: machine.went_back_unix_ms,
            emulated: machine.platform.map(|it| !it.has_kvm()),
            unresumed_checkpoint: machine.unresumed,
            superseded_checkpoint: machine.superseded,
            agent: machine.software.map(|it| hex::encode(it.agent)),
            kernel: machine.kernel_release,
            outdated: None,
        }
    }

    /// The response of a call that gives a machine with its rules.
    fn present_with(
        &self,
        status: StatusCode,
        machine: MachineInfo,
        egress: Option<EgressRules>,
    ) -> Response {
        at_epoch(machine.epoch, (status, Json(Machine { egress, ..self.describe(machine) })))
    }

    /// The response of a call that gives a machine.
    pub(super) fn present(&self, status: StatusCode, machine: MachineInfo) -> Response {
        at_epoch(machine.epoch, (status, Json(self.describe(machine))))
    }
}

/// Make a machine
#[utoipa::path(post, path = "/v1/machines", operation_id = "create_machine", tag = "machines",
    params(IdempotencyKey), request_body = NewMachine,
    responses(
        (status = 201, description = "It is durable, and boots at its first request", body = Machine),
        (status = 409, description = "The name is taken, or the volume attached", body = ErrorBody),
        (status = 422, description = "There is no such image, or it cannot run safely with this size or volume", body = ErrorBody),
        (status = 429, description = "Its project's quotas have no room for it", body = ErrorBody),
        (status = 507, description = "No slot is free", body = ErrorBody)))]
pub async fn create(
    State(api): State<Arc<Api>>,
    call: ProjectCall,
    IdempotencyKey(key): IdempotencyKey,
    Input(new): Input<NewMachine>,
) -> Reply<Response> {
    call.node.check_labels(new.labels.as_ref())?;
    let naming = call.node.naming(new.name.clone(), key.as_deref(), &("create", &new))?;
    let (naming, first_uses) = (naming.with_fields(&new.optional_fields()), FirstUses::default());
    let make = || async {
        let settings = new.settings(match &new.image {
            Some(image) => call.node.default_settings(image).await?,
            None => Settings::default(),
        });
        let rules = new.egress.clone().unwrap_or_default();
        let egress = api.store_rules(&rules, &call.node, call.node.project(), &first_uses).await?;
        let environment = new.env.clone().unwrap_or_default();
        let extras = Extras {
            encrypted_environment: api.vault()?.keyring.encrypt_environment(&environment).await?,
            environment,
            service: new.service.clone(),
            labels: new.labels.clone(),
            egress: need_outbound(egress, Some(settings.outbound))?,
            wake_every_s: new.wake_every_s,
            sleep_while_waiting: new.sleep_while_waiting,
            ..Extras::default()
        };
        call.node.create_named(&naming, settings, &extras).await
    };
    let made = call.node.with_image(new.image.as_ref(), make).await;
    let made = call.node.or_first_answer(&naming, made).await;
    let machine = api.bind_after(&call.node, first_uses, made).await?;
    // A repeat gets the first answer, though these may have been changed since.
    let machine = MachineInfo {
        sleeps_while_waiting: new.sleep_while_waiting == Some(true),
        wake_every_s: new.wake_every_s.unwrap_or(0),
        ..machine
    };
    let labels = Some((&new.labels.unwrap_or_default()).into());
    let egress = new.egress.filter(|rules| *rules != EgressRules::default());
    Ok(api.present_with(StatusCode::CREATED, MachineInfo { labels, ..machine }, egress))
}

/// Read a machine's status, which does not count as activity
#[utoipa::path(get, path = "/v1/machines/{name}", operation_id = "show_machine", tag = "machines",
    params(Named, IfEpoch),
    responses((status = 200, description = "From its owner, if that can be reached. A request with an epoch in the header `Roost-Moved-From` gets `Roost-Moved-To`", body = Machine,
        headers(("Roost-Suspended" = bool, description = "Whether a client has suspended it, or is stopping it. An idle sleep is no suspend. Absent if that is not known."),
            ("Roost-Life" = String, description = "The same for as long as this machine exists, and different for a later one of its name. It is a hexadecimal number, whose low 32 bits are the machine's first epoch. Absent if that is not known."),
            ("Roost-Moved-To" = u64, description = "Only if the request has an epoch in the header `Roost-Moved-From`: the latest epoch that it has reached from there by moves alone, which lose nothing.")))))]
pub async fn show(
    State(api): State<Arc<Api>>,
    call: MachineCall,
    headers: HeaderMap,
) -> Reply<Response> {
    let moved_from = epoch_in(&headers, "Roost-Moved-From")?.map(Epoch);
    let machine = call.node.machine(call.target()).await?;
    let is_suspended = match machine.state {
        _ if machine.transition == Some(Transition::Stopping) => Some(true),
        MachineState::Running | MachineState::Paused | MachineState::Asleep => {
            machine.was_suspended
        }
        MachineState::Orphaned | MachineState::Unknown => None,
    };
    let header = is_suspended.map(|it| [("roost-suspended", it.to_string())]);
    let moved_to = match moved_from {
        Some(from) => Some(call.node.moved_to(&machine, from, call.payer()).await?),
        None => None,
    };
    let moved_to = moved_to.map(|it| [("roost-moved-to", it.to_string())]);
    let life = machine.life.map(|it| [("roost-life", format!("{:x}", it.0.0))]);
    let egress = api.rules_of(&machine, &call).await?;
    let mut outdated = None;
    if machine.settings.needs() != Drivers::NONE {
        // Every command of a client begins with this call, so it does not wait for a slow bucket.
        let latest = api.latest_software(&call.node, PROMISED_WAIT / 10).await;
        outdated = latest.ok().map(|latest| machine.is_outdated(latest));
    }
    let (epoch, env_names) = (machine.epoch, env_names(&machine));
    let unbroken_since_epoch = machine.unbroken_since.map(|it| it.0);
    let machine =
        Machine { egress, env_names, outdated, unbroken_since_epoch, ..api.describe(machine) };
    Ok((header, moved_to, life, at_epoch(epoch, Json(machine))).into_response())
}

/// Change a machine's settings, which does not wake it
#[utoipa::path(patch, path = "/v1/machines/{name}", operation_id = "update_machine", tag = "machines",
    params(Named, IfEpoch), request_body = MachineUpdate,
    responses(
        (status = 200, description = "The change is durable. Sizes take effect at its next boot, and the rest at once", body = Machine),
        (status = 422, description = "The root disk would shrink, or the memory is too small to boot", body = ErrorBody)))]
pub async fn update(
    State(api): State<Arc<Api>>,
    call: MachineCall,
    Input(new): Input<MachineUpdate>,
) -> Reply<Response> {
    let allowed = MachineUpdate {
        idle_timeout_ms: new.idle_timeout_ms,
        pause: new.pause,
        ..Default::default()
    };
    if !call.may_manage() && new != allowed {
        let why = "a machine's token may change only idle_timeout_ms and pause";
        return Err(Code::Forbidden.because(why).into());
    }
    let first_uses = FirstUses::default();
    let updating = async {
        let update = new.into_update(&api, &call, &first_uses).await?;
        call.node.update(call.target(), update).await
    };
    let updated = updating.await;
    let machine = api.bind_after(&call.node, first_uses, updated).await?;
    let egress = api.rules_of(&machine, &call).await?;
    let (epoch, env_names) = (machine.epoch, env_names(&machine));
    Ok(at_epoch(epoch, Json(Machine { egress, env_names, ..api.describe(machine) })))
}

impl MachineUpdate {
    /// Checks its rules, and encrypts what is to be stored so.
    async fn into_update(
        self,
        api: &Api,
        call: &MachineCall,
        first_uses: &FirstUses,
    ) -> roost_types::Result<Update> {
        let egress = match &self.egress {
            Some(rules) => Some(need_outbound(
                api.store_rules_for(rules, call, first_uses).await?,
                self.outbound,
            )?),
            None => None,
        };
        let egress_headers = match self.egress_headers {
            Some(_) if egress.is_some() => {
                let why = "give either `egress` or `egress_headers`, not both";
                return Err(Code::Unprocessable.because(why));
            }
            headers @ Some(_) => {
                let rules = EgressRules { headers, ..EgressRules::default() };
                Some(api.store_rules_for(&rules, call, first_uses).await?.headers)
            }
            None => None,
        };
        let environment = match &self.env {
            Some(plain) => Some(api.vault()?.keyring.encrypt_environment(plain).await?),
            None => None,
        };
        Ok(Update {
            environment,
            memory_mib: self.memory_mib,
            disk_mib: self.disk_mib,
            cpus: self.cpus,
            idle_timeout_ms: self.idle_timeout_ms,
            pause: self.pause,
            public: self.public,
            public_ports: self.public_ports.map(Ports::from_iter),
            outbound: self.outbound,
            labels: self.labels,
            egress,
            egress_headers,
            wake_every_s: self.wake_every_s,
            sleep_while_waiting: self.sleep_while_waiting,
            ..Update::default()
        })
    }
}

/// Delete a machine
#[utoipa::path(delete, path = "/v1/machines/{name}", operation_id = "delete_machine", tag = "machines",
    params(Named, IfEpoch, Forced),
    responses((status = 204, description = "It is gone; its volume is detached and kept")))]
pub async fn delete(call: MachineCall, forced: Forced) -> Reply<Response> {
    let epoch = call.node.delete_with(call.target(), forced.force()).await?;
    Ok(at_epoch(epoch, StatusCode::NO_CONTENT))
}

/// Put a machine to sleep
#[utoipa::path(post, path = "/v1/machines/{name}/suspend", tag = "machines",
    params(Named, IfEpoch),
    responses((status = 200, description = "Memory and disks are durable, and the guest is gone", body = Machine)))]
pub async fn suspend(State(api): State<Arc<Api>>, call: MachineCall) -> Reply<Response> {
    Ok(of_save(&call, api.present(StatusCode::OK, call.node.suspend(call.target()).await?)))
}

/// Wake a machine
#[utoipa::path(post, path = "/v1/machines/{name}/wake", tag = "machines",
    params(Named, IfEpoch), responses((status = 200, description = "It runs", body = Machine)))]
pub async fn wake(State(api): State<Arc<Api>>, call: MachineCall) -> Reply<Response> {
    Ok(api.present(StatusCode::OK, call.node.wake(call.target()).await?))
}

/// Save a machine's root disk
#[utoipa::path(post, path = "/v1/machines/{name}/flush", tag = "machines",
    params(Named, IfEpoch),
    responses((status = 200, description = "The root disk is durable", body = Machine)))]
pub async fn flush(State(api): State<Arc<Api>>, call: MachineCall) -> Reply<Response> {
    Ok(of_save(&call, api.present(StatusCode::OK, call.node.flush(call.target()).await?)))
}

/// Reboot a machine
#[utoipa::path(post, path = "/v1/machines/{name}/reboot", tag = "machines",
    params(Named, IfEpoch, Forced),
    responses((status = 200, description = "It has a new epoch and keeps its disks, and its next request boots it with fresh memory", body = Machine)))]
pub async fn reboot(
    State(api): State<Arc<Api>>,
    call: MachineCall,
    forced: Forced,
) -> Reply<Response> {
    Ok(api.present(StatusCode::OK, call.node.reboot(call.target(), forced.force()).await?))
}

/// The last 32 KiB of a machine's console. They are in its host's memory, and do not move with it.
#[derive(Serialize, ToSchema)]
pub struct Console {
    /// Whatever the guest chose to print, and the host's own lines, which start with `[roost]`.
    text: String,
}

/// Read a machine's console, which does not count as activity
#[utoipa::path(get, path = "/v1/machines/{name}/console", tag = "machines",
    params(Named, IfEpoch), responses((status = 200, description = "From its owner", body = Console)))]
pub async fn console(call: MachineCall) -> Reply<Response> {
    let (bytes, epoch) = call.node.console(call.target()).await?;
    Ok(at_epoch(epoch, Json(Console { text: String::from_utf8_lossy(&bytes).into_owned() })))
}
