//! `roost doctor --fleet`: times what a running fleet does with two machines of its own.

use std::cell::Cell;
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, bail, ensure};
use http::header::HOST;
use http::{HeaderName, Method};
use roost_types::{Name, Settings};
use serde_json::{Value, json};
use tokio::signal::unix::{SignalKind, signal};

use super::Flags;
use super::api::{Api, explain};
use super::table::{Column, Output};
use crate::tuning::MIN_RETRY_PAUSE;

/// Its machines have this label, and its value is `roost-doctor`.
const LABEL: &str = "made-by";
/// How often a step is timed, if it can be repeated.
const RUNS: usize = 5;
/// No run takes this long, so older machines were left by one that was killed.
const ABANDONED_AFTER: Duration = Duration::from_secs(3600);
const COLUMNS: &[Column] = &[
    ("STEP", "step"),
    ("WAKE", "wake"),
    ("RUNS", "runs"),
    ("MEDIAN_MS", "median_ms"),
    ("SLOWEST_MS", "slowest_ms"),
];

/// The flags with which `roost doctor` checks a fleet, and not this computer.
#[derive(clap::Args)]
pub struct FleetCheck {
    /// Check a running fleet instead: create, wake, fork and move a machine, print the times, and delete
    /// it. This needs the operator's token, and touches no other machine or host
    #[arg(long, env = "ROOST_FLEET", value_parser = super::yes_or_no())]
    pub fleet: bool,
    /// With --fleet, the machine's image [default: base, or probe if the fleet has no base]
    #[arg(long, env = "ROOST_FLEET_IMAGE", value_name = "NAME")]
    fleet_image: Option<Name>,
    #[command(flatten)]
    flags: Flags,
}

pub fn check_fleet(FleetCheck { fleet_image, flags, .. }: FleetCheck) -> anyhow::Result<()> {
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(async {
        let api = &Api::find(&flags.url, flags.ca_cert.as_deref(), flags.retry_s)?;
        let name = format!("doctor-{}-{:08x}", unix_time().as_secs(), rand::random::<u32>());
        let is_interrupted = &Cell::new(false);
        let mut check = Check { api, name, is_interrupted, steps: Vec::new(), made: Vec::new() };
        let kinds = [SignalKind::interrupt(), SignalKind::terminate(), SignalKind::hangup()];
        let mut signals = kinds.map(signal).into_iter().collect::<Result<Vec<_>, _>>()?;
        // A call that was given up might yet make a machine, so a signal ends the run only between calls.
        let watch = async {
            loop {
                let next = signals.iter_mut().map(|it| Box::pin(it.recv()));
                let (_, which, _) = futures::future::select_all(next).await;
                if is_interrupted.replace(true) && kinds[which] == SignalKind::interrupt() {
                    break;
                }
            }
        };
        let (outcome, cleaned) = tokio::select! {
            both = async { (check.run(fleet_image).await, check.clean_up().await) } => both,
            () = watch => bail!("interrupted twice, so its machines may be left: `roost ls --label {LABEL}=roost-doctor`"),
        };
        if !check.steps.is_empty() {
            let steps = Vec::from_iter(check.steps.iter().map(Step::summary));
            Output { json: flags.json }.table(&json!({"steps": steps}), "steps", COLUMNS)?;
        }
        cleaned.and(outcome)
    })
}

fn unix_time() -> Duration {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default()
}

/// The times of one step, in as many runs as met the same kind of wake.
struct Step {
    what: &'static str,
    wake: Option<String>,
    times: Vec<Duration>,
}

impl Step {
    fn summary(&self) -> Value {
        let mut times = self.times.clone();
        times.sort();
        let ms = |at: usize| (times[at].as_secs_f64() * 1e4).round() / 10.0;
        let (runs, Self { what, wake, .. }) = (times.len(), self);
        json!({"step": what, "wake": wake, "runs": runs, "median_ms": ms(runs / 2), "slowest_ms": ms(runs - 1)})
    }
}

struct Check<'a> {
    api: &'a Api,
    name: String,
    is_interrupted: &'a Cell<bool>,
    steps: Vec<Step>,
    /// The machines that it has asked for, whatever the answers were.
    made: Vec<String>,
}

impl Check<'_> {
    async fn run(&mut self, image: Option<Name>) -> anyhow::Result<()> {
        let hosts = self.api.call(Method::GET, "/v1/hosts", None).await?;
        let hosts = hosts["hosts"].as_array().into_iter().flatten();
        let can_move = hosts.filter(|it| it["status"] == "alive").count() > 1;
        let image = match image {
            Some(image) => image.to_string(),
            None if self.exists("/v1/images/base").await? => "base".into(),
            None => Settings::PROBE_IMAGE.into(),
        };
        eprintln!("timing a machine of the image {image}, from this computer");
        let (name, fork) = (self.name.clone(), format!("{}-fork", self.name));
        let path = |call: &str| format!("/v1/machines/{name}{call}");

        self.made.push(name.clone());
        let labels = json!({LABEL: "roost-doctor"});
        let new = json!({"name": name, "image": image, "pause": true, "labels": labels});
        let machine = &self.post("create", "/v1/machines", Some(new)).await?;
        self.request("first request", machine, true).await?;
        for _ in 0..RUNS {
            self.request("request while awake", machine, false).await?;
        }
        for _ in 0..RUNS {
            self.let_idle(&path(""), &machine["idle_timeout_ms"]).await?;
            self.request("request after idling", machine, false).await?;
        }
        for _ in 0..RUNS {
            self.post("suspend", &path("/suspend"), None).await?;
            self.request("request after a suspend", machine, false).await?;
        }
        self.made.push(fork.clone());
        let fork = self.post("fork", &path("/fork"), Some(json!({"name": fork}))).await?;
        self.request("first request to the fork", &fork, false).await?;
        if !can_move {
            eprintln!("the fleet has no second host, so nothing is moved");
            return Ok(());
        }
        self.post("move while awake", &path("/move"), None).await?;
        self.request("request after that move", machine, false).await?;
        self.post("suspend", &path("/suspend"), None).await?;
        self.post("move while asleep", &path("/move"), None).await?;
        self.request("wake on the new host", machine, false).await
    }

    fn note(
        &mut self,
        what: &'static str,
        wake: Option<String>,
        began: Instant,
    ) -> anyhow::Result<()> {
        let took = began.elapsed();
        match self.steps.iter_mut().find(|it| it.what == what && it.wake == wake) {
            Some(step) => step.times.push(took),
            None => self.steps.push(Step { what, wake, times: vec![took] }),
        }
        self.check_interruption()
    }

    fn check_interruption(&self) -> anyhow::Result<()> {
        ensure!(!self.is_interrupted.get(), "interrupted; its machines have been deleted");
        Ok(())
    }

    async fn post(
        &mut self,
        what: &'static str,
        path: &str,
        body: Option<Value>,
    ) -> anyhow::Result<Value> {
        let began = Instant::now();
        let answer = self.api.call_repeatable(Method::POST, path, body).await;
        let answer = answer.with_context(|| format!("the step `{what}` failed"))?;
        self.note(what, None, began).map(|()| answer)
    }

    /// Times a request that the guest itself answers. It must have kept its memory, unless it `may_boot`.
    async fn request(
        &mut self,
        what: &'static str,
        machine: &Value,
        may_boot: bool,
    ) -> anyhow::Result<()> {
        let text = |field: &str| machine[field].as_str().unwrap_or_default().to_owned();
        let (path, address) = if machine["image"] == Settings::PROBE_IMAGE {
            ("/", (HOST, text("address")))
        } else {
            ("/files?path=/proc/uptime", (HeaderName::from_static("e2b-sandbox-id"), text("name")))
        };
        let token = (HeaderName::from_static("roost-token"), self.api.entrance()?.1.to_owned());
        let began = Instant::now();
        let answer = self.api.get_with(path, &[address, token]).await;
        let answer = answer.with_context(|| format!("the step `{what}` failed"))?;
        ensure!(answer.status().is_success(), "the step `{what}` failed: {}", explain(&answer));
        let wake = answer.headers().get("roost-wake").and_then(|it| it.to_str().ok());
        self.note(what, wake.map(String::from), began)?;
        ensure!(
            may_boot || wake != Some("boot"),
            "at the step `{what}` the machine lost its memory, and booted. Run `roost doctor` on each \
             host, which compares its processor with the fleet's"
        );
        Ok(())
    }

    /// Has the machine at `path` fall asleep by itself, and then gives it its `usual` idle timeout back.
    async fn let_idle(&self, path: &str, usual: &Value) -> anyhow::Result<()> {
        let set = |ms: Value| {
            self.api.call_repeatable(Method::PATCH, path, Some(json!({"idle_timeout_ms": ms})))
        };
        set(100.into()).await?;
        let began = Instant::now();
        while self.api.call(Method::GET, path, None).await?["state"] == "running" {
            self.check_interruption()?;
            ensure!(began.elapsed() < ABANDONED_AFTER / 30, "the idle machine did not fall asleep");
            tokio::time::sleep(MIN_RETRY_PAUSE).await;
        }
        set(usual.clone()).await.map(drop)
    }

    async fn exists(&self, path: &str) -> anyhow::Result<bool> {
        Ok(self.api.get_with(path, &[]).await?.status() != http::StatusCode::NOT_FOUND)
    }

    /// Deletes its machines, and those that a run which was killed has left.
    async fn clean_up(&self) -> anyhow::Result<()> {
        if self.made.is_empty() {
            return Ok(());
        }
        let filter = [("label", format!("{LABEL}=roost-doctor"))];
        let listed = self.api.list_where("machines", &filter).await.unwrap_or_default();
        let listed = listed["machines"].as_array().into_iter().flatten();
        let is_abandoned = |name: &&str| {
            let began_s =
                name.strip_prefix("doctor-").and_then(|it| it.split('-').next()?.parse().ok());
            began_s.is_some_and(|it| {
                unix_time().saturating_sub(Duration::from_secs(it)) > ABANDONED_AFTER
            })
        };
        let abandoned = listed.filter_map(|it| it["name"].as_str()).filter(is_abandoned);
        let mut outcome = Ok(());
        for name in self.made.iter().map(String::as_str).chain(abandoned) {
            let path = format!("/v1/machines/{name}");
            if let Err(error) =
                self.api.call_repeatable(Method::DELETE, &format!("{path}?force=true"), None).await
                && self.exists(&path).await.unwrap_or(true)
            {
                outcome = Err(error.context(format!("cannot delete {name}: use `roost rm`")));
            }
        }
        outcome
    }
}
