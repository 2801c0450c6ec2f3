//! Making, reading, connecting to, pausing and killing sandboxes.

use std::sync::Arc;

use axum::Json;
use axum::extract::State;
use axum::response::{IntoResponse, Response};
use http::header::HOST;
use http::uri::Authority;
use http::{HeaderMap, StatusCode};
use roost_image::Title;
use roost_node::{Extras, Force, MachineInfo, MachineState, Naming, Node, Target, Timeout};
use roost_types::{Code, Error, Name, OnTimeout, Pairs, Profile, Purpose, Result, Settings};
use serde::Deserialize;
use serde::de::IgnoredAny;
use serde_json::{Value, json};

use super::network::{self, Access, Network};
use super::templates::{date, name_meant};
use super::{profile_of, refuse_any, snapshots, unsupported};
use crate::api::Api;
use crate::api::extract::{IdempotencyKey, Input, MachineCall, ProjectCall, Reply, bearer};
use crate::auth::Source;
use crate::error::error_response_as;
use crate::ingress::agent::counts_as_running;
use crate::secrets::FirstUses;

/// The SDKs choose their features by this version of E2B's own agent.
pub const ENVD_VERSION: &str = "0.6.4";
/// E2B's default.
pub const DEFAULT_TIMEOUT_S: u32 = 300;

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct NewSandbox {
    #[serde(rename = "templateID")]
    template: String,
    timeout: Option<u32>,
    #[serde(rename = "memoryMB")]
    memory_mib: Option<u32>,
    // Killing at the timeout, which `false` asks for, is off by default. It frees the sandbox's
    // slot and its bytes in the bucket; that was not measured. It is off because it destroys work,
    // where a sleep keeps it. Ask for it for a sandbox whose state nobody will want. See
    // journal/decisions/e2b.md.
    auto_pause: Option<bool>,
    #[serde(rename = "allow_internet_access")]
    outbound: Option<bool>,
    network: Option<Network>,
    metadata: Option<Pairs>,
    env_vars: Option<Pairs>,
    volume_mounts: Option<Vec<Mount>>,
    cpu_count: Option<u32>,
    auto_pause_memory: Option<bool>,
    paused_retention_seconds: Option<IgnoredAny>,
    mcp: Option<IgnoredAny>,
    iam: Option<IgnoredAny>,
}

#[derive(Deserialize)]
struct Mount {
    name: Name,
    path: String,
}

/// Where a guest has its volume.
const VOLUME_PATH: &str = "/volume";

impl NewSandbox {
    fn check(&self) -> Result<()> {
        refuse_any([
            (self.auto_pause_memory == Some(false), "pausing without memory"),
            (self.paused_retention_seconds.is_some(), "paused retention"),
            (self.mcp.is_some(), "the MCP gateway"),
            (self.iam.is_some(), "IAM tokens"),
        ])
    }

    fn volume(&self) -> Result<Option<Name>> {
        match self.volume_mounts.as_deref().unwrap_or_default() {
            [] => Ok(None),
            [Mount { name, path }] if path == VOLUME_PATH => Ok(Some(name.clone())),
            _ => Err(unsupported("mounts other than one volume at /volume")),
        }
    }

    fn extras(&self, outbound: bool) -> Extras {
        // The SDKs send `false` only if their caller asked in so many words for a kill.
        let is_doomed = self.auto_pause == Some(false);
        Extras {
            purpose: Purpose::Sandbox,
            labels: Some(self.metadata.clone().unwrap_or_default()),
            environment: self.env_vars.clone().unwrap_or_default(),
            timeout_s: Some(self.timeout.unwrap_or(DEFAULT_TIMEOUT_S)),
            on_timeout: Some(if is_doomed { OnTimeout::Delete } else { OnTimeout::Sleep }),
            public: Some(
                self.network.as_ref().is_some_and(|it| it.allow_public_traffic == Some(true)),
            ),
            outbound: Some(outbound),
            replaces_headers: self.network.as_ref().is_some_and(Network::has_rules),
            ..Extras::default()
        }
    }

    async fn make(&self, api: &Api, node: &Node, key: Option<&str>) -> Result<MachineInfo> {
        let title = Title::parse(&self.template)?;
        let meant = name_meant(node, &title).await?;
        match self.make_of(&title, meant.clone(), api, node, key).await {
            // The tag that stood for a build has moved on, but another may still stand for it.
            Err(error) if error.code == Code::Unprocessable && meant.1.is_some() => {
                self.make_of(&title, name_meant(node, &title).await?, api, node, key).await
            }
            made => made,
        }
    }

    async fn make_of(
        &self,
        title: &Title,
        (template, build): (Name, Option<[u8; 16]>),
        api: &Api,
        node: &Node,
        key: Option<&str>,
    ) -> Result<MachineInfo> {
        let access = self.network.as_ref().unwrap_or(&Network::default()).access(self.outbound)?;
        let extras = self.extras(access.outbound);
        refuse_any([(template.as_str() == Settings::PROBE_IMAGE, "`probe` as a template")])?;
        let what =
            ("sandbox", title.name(), self.memory_mib, self.cpu_count, self.volume()?, &extras);
        let naming = node.naming(None, key, &(what, &access))?.of_build(build);
        let first_uses = FirstUses::default();
        let make = || async {
            let egress =
                api.store_rules(&access.rules(), node, node.project(), &first_uses).await?;
            let encrypted_environment =
                api.vault()?.keyring.encrypt_environment(&extras.environment).await?;
            let extras = Extras { egress, encrypted_environment, ..extras.clone() };
            self.make_from(&template, node, &naming, extras, &access).await
        };
        let made = node.with_image(Some(&template), make).await;
        api.bind_after(node, first_uses, node.or_first_answer(&naming, made).await).await
    }

    /// Makes it from the image, or else from the snapshot, that `template` names.
    async fn make_from(
        &self,
        template: &Name,
        node: &Node,
        naming: &Naming,
        extras: Extras,
        access: &Access,
    ) -> Result<MachineInfo> {
        let usual = node.default_settings(template).await;
        let snapshot = match &usual {
            Ok(_) if node.has_heard_of(template) => snapshots::meant_by(node, template).await?,
            Err(no_image) if no_image.code == Code::Unprocessable => {
                snapshots::find_own(node, template).await?
            }
            _ => None,
        };
        let Some(snapshot) = snapshot else {
            let usual = usual?;
            let memory_mib = self.memory_mib.unwrap_or(usual.memory_mib);
            let cpus = self.cpu_count.unwrap_or(usual.cpus);
            let settings = Settings { memory_mib, cpus, volume: self.volume()?, ..usual };
            return node.create_named(naming, settings, &extras).await;
        };
        refuse_any([
            (self.volume()?.is_some(), "a volume on a sandbox made from a snapshot"),
            (self.memory_mib.is_some_and(|mib| mib != snapshot.settings.memory_mib), "resizing"),
            (self.cpu_count.is_some_and(|cpus| cpus != snapshot.settings.cpus), "resizing"),
        ])?;
        let extras = Extras { outbound: access.outbound_over_a_snapshot(), ..extras };
        Ok(node.fork_named(naming, template.into(), None, &extras).await?.0)
    }
}

impl Api {
    /// What a client needs in order to work in `machine`. The tokens in it end with `source`.
    pub(super) fn introduce(&self, machine: &MachineInfo, headers: &HeaderMap) -> Value {
        let key = bearer(headers).unwrap_or_default();
        let source = &self.tokens.source_of(Some(key)).unwrap_or(Source::OPERATOR);
        // The life is known of every machine that has been made, or found to be a sandbox.
        let token = self.tokens.for_sandbox(machine, key, source);
        json!({
            "sandboxID": machine.name,
            "templateID": machine.settings.image.unqualified(),
            "alias": machine.settings.image.unqualified(),
            "clientID": "roost",
            "envdVersion": ENVD_VERSION,
            "envdAccessToken": token,
            "trafficAccessToken": self.tokens.for_traffic(machine, source),
            "domain": domain_with_port(&self.domain, headers),
            "cpuCount": machine.settings.cpus,
            "memoryMB": machine.settings.memory_mib,
        })
    }

    /// All that E2B shows of a sandbox, but its token.
    pub(super) fn detail(&self, node: &Node, machine: &MachineInfo) -> Result<Value> {
        let (profile, now_unix_ms) = (profile_of(machine)?, node.unix_time_ms());
        let MachineInfo { name, settings, .. } = machine;
        let mounts = settings
            .volume
            .iter()
            .map(|name| json!({"name": name.unqualified(), "path": VOLUME_PATH}));
        let on_timeout = if profile.on_timeout == OnTimeout::Delete { "kill" } else { "pause" };
        Ok(json!({
            "sandboxID": name,
            "templateID": settings.image.unqualified(),
            "alias": settings.image.unqualified(),
            "clientID": "roost",
            "envdVersion": ENVD_VERSION,
            "domain": self.domain,
            "cpuCount": settings.cpus,
            "memoryMB": settings.memory_mib,
            "diskSizeMB": settings.disk_mib,
            "state": state_name(machine, now_unix_ms)?,
            "startedAt": date(profile.created_unix_ms),
            "endAt": date(profile.timeout_unix_ms.unwrap_or(now_unix_ms)),
            "metadata": profile.labels,
            "allowInternetAccess": settings.outbound,
            "network": {"allowPublicTraffic": settings.public},
            "lifecycle": {"onTimeout": on_timeout, "autoResume": true},
            "volumeMounts": mounts.collect::<Vec<_>>(),
            "pausedRetentionSeconds": null,
            "expiresAt": null,
        }))
    }
}

/// What `get_host` is to end in. A client that has reached the API at a port of the fleet's domain
/// reaches machines at that port too. One that came by another name may have passed a balancer by.
fn domain_with_port(domain: &str, headers: &HeaderMap) -> String {
    let called = headers.get(HOST).and_then(|host| Authority::try_from(host.as_bytes()).ok());
    let is_domain = |host: &str| {
        host.strip_prefix("api.").unwrap_or(host).eq_ignore_ascii_case(domain)
            || domain == "localhost"
    };
    match called.filter(|it| is_domain(it.host())).and_then(|it| it.port_u16()) {
        Some(port) => format!("{domain}:{port}"),
        None => domain.into(),
    }
}

/// E2B has no word for a state that is not known, so a call that needs one is refused.
pub fn state_name(machine: &MachineInfo, now_unix_ms: u64) -> Result<&'static str> {
    // A client counts on a paused sandbox's being kept, and a pause removes the timeout. So one that
    // nobody has suspended runs until its timeout has killed it, however late its next owner is.
    let kills = |it: &Profile| it.on_timeout == OnTimeout::Delete && it.timeout_unix_ms.is_some();
    let awaits_its_kill =
        machine.was_suspended == Some(false) && machine.profile.as_deref().is_some_and(kills);
    if awaits_its_kill || counts_as_running(machine, now_unix_ms) {
        Ok("running")
    } else if machine.state == MachineState::Unknown {
        Err(Code::Unavailable.because(format!("the host of {} cannot be reached", machine.name)))
    } else {
        Ok("paused")
    }
}

/// The machine, if it is one that E2B would call a sandbox. This is not activity.
pub async fn find(node: &Node, target: Target<'_>) -> Result<MachineInfo> {
    let machine = node.machine(target).await?;
    let not =
        |what| Err(Code::NotFound.because(format!("{} is {what}, not a sandbox", target.name)));
    if machine.settings.image.as_str() == Settings::PROBE_IMAGE {
        return not("a probe");
    }
    if matches!(profile_of(&machine)?.purpose, Purpose::SnapshotOf(_)) {
        return not("a snapshot");
    }
    Ok(machine)
}

/// A new sandbox is expected to run. It exists whether or not this works, and any request wakes it.
/// The wake must not outlast the call, or it could undo a pause that the client asks for next.
///
/// A call that `may_be_repeat` must not wake a sandbox that has been paused since it was made.
pub async fn start(node: &Node, machine: &MachineInfo, may_be_repeat: bool) {
    let started: Result<()> = async {
        let target = Target { life: machine.life, ..(&machine.name).into() };
        if !may_be_repeat || counts_as_running(&node.machine(target).await?, node.unix_time_ms()) {
            node.wake(target).await?;
        }
        Ok(())
    }
    .await;
    if let Err(error) = started {
        tracing::warn!(machine = %machine.name, %error, "cannot start a new sandbox yet");
    }
}

pub async fn create(
    State(api): State<Arc<Api>>,
    call: ProjectCall,
    headers: HeaderMap,
    IdempotencyKey(key): IdempotencyKey,
    Input(new): Input<NewSandbox>,
) -> Reply<(StatusCode, Json<Value>)> {
    new.check()?;
    let machine = new.make(&api, &call.node, key.as_deref()).await?;
    start(&call.node, &machine, key.is_some()).await;
    Ok((StatusCode::CREATED, Json(api.introduce(&machine, &headers))))
}

pub async fn show(State(api): State<Arc<Api>>, call: MachineCall) -> Reply<Json<Value>> {
    let machine = find(&call.node, call.target()).await?;
    let mut detail = api.detail(&call.node, &machine)?;
    network::describe(
        api.rules_of(&machine, &call).await?.unwrap_or_default(),
        &mut detail["network"],
    );
    Ok(Json(detail))
}

pub async fn kill(call: MachineCall) -> Reply<StatusCode> {
    find(&call.node, call.target()).await?;
    call.node.delete_with(call.target(), Force::AfterAMinute).await?;
    Ok(StatusCode::NO_CONTENT)
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct Connect {
    timeout: Option<u32>,
    memory: Option<bool>,
    #[serde(rename = "memoryMB")]
    memory_mib: Option<u32>,
    cpu_count: Option<u32>,
}

pub async fn connect(
    State(api): State<Arc<Api>>,
    call: MachineCall,
    headers: HeaderMap,
    Input(connect): Input<Connect>,
) -> Reply<Json<Value>> {
    let machine = find(&call.node, call.target()).await?;
    refuse_any([
        (connect.memory == Some(false), "rebooting on resume"),
        (connect.memory_mib.is_some_and(|mib| mib != machine.settings.memory_mib), "resizing"),
        (connect.cpu_count.is_some_and(|cpus| cpus != machine.settings.cpus), "resizing"),
    ])?;
    // A machine that came through Roost's own API keeps to its idle timeout, unless told otherwise.
    let usual = profile_of(&machine)?.purpose.is_sandbox().then_some(DEFAULT_TIMEOUT_S);
    // Both steps are sent at once, or the second would undo a pause that came during the first.
    let extending = async {
        let seconds = connect.timeout.or(usual)?;
        Some(call.node.set_timeout(call.target(), Timeout::InAtLeast(seconds)).await)
    };
    // Only the answer to the wake is sure to come from after a takeover.
    let waking = async {
        let woken = call.node.wake(call.target()).await?;
        call.node.accept_going_back(call.target(), &woken).await.map_err(after_a_step)
    };
    let (extended, woken) = tokio::join!(extending, waking);
    of_both_steps(extended, woken)?;
    Ok(Json(api.introduce(&machine, &headers)))
}

/// How a connect went, which may have had no timeout to extend.
fn of_both_steps(extended: Option<Result<()>>, woken: Result<()>) -> Result<()> {
    match (extended, woken) {
        (None, woken) | (Some(Ok(())), woken @ Ok(())) => woken,
        (Some(Err(one)), Err(other)) if ![one.code, other.code].contains(&Code::Interrupted) => {
            Err(other)
        }
        (Some(Err(error)), _) | (_, Err(error)) => Err(after_a_step(error)),
    }
}

/// The error of a call of which another step may have had effect. That is of no account if the
/// sandbox is gone.
fn after_a_step(error: Error) -> Error {
    if error.code == Code::NotFound { error } else { error.after_possible_effect() }
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct Pause {
    memory: Option<bool>,
    require_healthy_guest: Option<bool>,
}

pub async fn pause(call: MachineCall, Input(pause): Input<Pause>) -> Reply<Response> {
    refuse_any([
        (pause.memory == Some(false), "pausing without memory"),
        (pause.require_healthy_guest == Some(true), "a strict pause"),
    ])?;
    let (node, target) = (&call.node, call.target());
    let machine = find(node, target).await?;
    let &Profile { timeout_unix_ms, on_timeout, .. } = profile_of(&machine)?;
    // A timeout that kills can outlast its time only while an earlier pause is still removing it.
    let is_spent = |at| at <= node.unix_time_ms() && on_timeout != OnTimeout::Delete;
    let is_saved = matches!(machine.state, MachineState::Asleep | MachineState::Paused);
    // The SDKs take a 409 for success.
    let is_whole = is_saved && machine.unaccepted_loss_unix_ms.is_none();
    if is_whole && !machine.keeps_running && timeout_unix_ms.is_none_or(is_spent) {
        let why = "it is paused already";
        return Ok(error_response_as(StatusCode::CONFLICT, "paused", why, false).into_response());
    }
    // As in E2B, a paused sandbox is kept until it is killed.
    node.pause(target).await?;
    // It is paused even so, or its timeout might destroy what is left.
    node.refuse_if_gone_back(target.name, node.saved_with_unaccepted_loss())?;
    Ok(StatusCode::NO_CONTENT.into_response())
}

#[derive(Deserialize)]
pub struct NewTimeout {
    timeout: u32,
}

pub async fn set_timeout(call: MachineCall, Input(new): Input<NewTimeout>) -> Reply<StatusCode> {
    find(&call.node, call.target()).await?;
    call.node.set_timeout(call.target(), Timeout::In(new.timeout)).await?;
    Ok(StatusCode::NO_CONTENT)
}

#[cfg(test)]
mod tests {
    use roost_types::Epoch;

    use super::*;

    #[test]
    fn the_domain_has_the_calls_port_only_if_the_call_came_to_that_domain() {
        for (domain, host, expected) in [
            ("localhost", "127.0.0.1:7070", "localhost:7070"),
            ("example.com", "api.example.com:8443", "example.com:8443"),
            ("example.com", "api.example.com", "example.com"),
            ("example.com", "10.0.0.1:7070", "example.com"),
        ] {
            let headers = HeaderMap::from_iter([(HOST, host.parse().unwrap())]);
            assert_eq!(domain_with_port(domain, &headers), expected);
        }
    }

    #[test]
    fn a_sandbox_whose_owner_cannot_be_asked_is_not_called_running_on_a_guess() {
        let state_with = |timeout_unix_ms, was_suspended| {
            let machine = MachineInfo {
                platform: None,
                unresumed: None,
                superseded: None,
                software: None,
                kernel_release: None,
                labels: None,
                wake_every_s: 0,
                sleeps_while_waiting: false,
                project: None,
                name: "vole".parse().unwrap(),
                settings: Settings::default(),
                state: MachineState::Unknown,
                was_suspended,
                transition: None,
                keeps_running: false,
                host: None,
                epoch: Epoch(1),
                unbroken_since: None,
                life: None,
                memory_kept: None,
                went_back_unix_ms: None,
                unaccepted_loss_unix_ms: None,
                profile: Some(Profile { timeout_unix_ms, ..Profile::default() }.into()),
            };
            state_name(&machine, 1000).map_err(|error| error.code)
        };
        assert_eq!(state_with(Some(2000), Some(false)), Ok("running"));
        assert_eq!(state_with(None, Some(false)), Err(Code::Unavailable));
        assert_eq!(state_with(Some(2000), None), Err(Code::Unavailable));
    }

    #[test]
    fn a_sandbox_that_its_timeout_is_about_to_kill_is_not_called_paused() {
        use OnTimeout::{Delete, Sleep};

        for state in [MachineState::Orphaned, MachineState::Asleep] {
            for (on_timeout, timeout_unix_ms, was_suspended, expected) in [
                (Delete, Some(500), false, "running"),
                (Delete, None, false, "paused"),
                (Delete, Some(2000), true, "paused"),
                (Sleep, Some(500), false, "paused"),
            ] {
                let profile = Profile { timeout_unix_ms, on_timeout, ..Profile::default() };
                let machine = MachineInfo {
                    platform: None,
                    unresumed: None,
                    superseded: None,
                    software: None,
                    kernel_release: None,
                    labels: None,
                    wake_every_s: 0,
                    sleeps_while_waiting: false,
                    project: None,
                    name: "vole".parse().unwrap(),
                    settings: Settings::default(),
                    state,
                    was_suspended: Some(was_suspended),
                    transition: None,
                    keeps_running: false,
                    host: None,
                    epoch: Epoch(1),
                    life: None,
                    unbroken_since: None,
                    memory_kept: None,
                    went_back_unix_ms: None,
                    unaccepted_loss_unix_ms: None,
                    profile: Some(profile.into()),
                };
                assert_eq!(state_name(&machine, 1000), Ok(expected), "{machine:?}");
            }
        }
    }

    #[test]
    fn a_connect_is_refused_as_without_effect_only_if_neither_step_had_any() {
        use Code::{Interrupted, NotFound, Unavailable};

        let step = |code: Option<Code>| code.map_or(Ok(()), |code| Err(code.because("of a test")));
        for (extended, woken, expected) in [
            (None, None, None),
            (None, Some(Unavailable), Some(Interrupted)),
            (Some(Unavailable), None, Some(Interrupted)),
            (Some(Interrupted), Some(Unavailable), Some(Interrupted)),
            (Some(Unavailable), Some(Unavailable), Some(Unavailable)),
            (None, Some(NotFound), Some(NotFound)),
        ] {
            let outcome = of_both_steps(Some(step(extended)), step(woken));
            assert_eq!(outcome.err().map(|it| it.code), expected, "{extended:?}, {woken:?}");
        }
    }
}
