//! The clients that wait for each answer before they send the next request.
//!
//! They make the API calls, and the kinds of request that the reference load does not. They only
//! record what they get, and the checker judges it afterwards.

mod churn;
mod final_reads;
mod linux;
mod puts;
mod races;
mod sequential;
mod tokens;
mod websockets;

use std::time::Duration;

use anyhow::Context;
use futures::FutureExt;
use futures::future::try_join_all;
use roost_client::probe::SEED_LIMIT;
use roost_client::{Answer, Method, Request};
use serde_json::{Value, json};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};
use tokio_util::sync::CancellationToken;

use crate::generator::Balancer;
use crate::generator::open_loop::{Load, Workload};
use crate::history::Role;
pub use churn::{Family, summary as churn_summary};
pub use final_reads::{final_reads, replicas_agree};
pub use linux::build_image;
use sequential::Sequential;

const WEBSOCKET_CLIENTS_PER_HOST: usize = 2;
const RACING_CLIENTS: usize = 2;
const RETRY_PAUSE: Duration = Duration::from_millis(200);
/// Longer than any trial. The load is stopped, and does not run out.
const FOR_EVER: Duration = Duration::from_secs(30 * 24 * 3600);

/// Which clients to run, beside the reference load.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Mix {
    /// None: for measurements.
    LoadOnly,
    /// Clients that PUT pages, clients that keep WebSockets open, and sequential clients that
    /// write, suspend and flush. They leave the set of machines and their epochs as they are.
    FixedMachines,
    /// Also clients that race for names and use tokens; the sequential ones make every kind of
    /// call.
    Everything,
    /// `FixedMachines`, and this many sequential clients whose machines run Linux. Those make every
    /// kind of call.
    Linux(usize),
}

pub struct Traffic {
    stop: CancellationToken,
    tasks: JoinSet<anyhow::Result<()>>,
}

impl Traffic {
    /// Makes the machines, whose names all begin with `prefix`, and starts the clients.
    pub async fn start(
        balancer: &Balancer,
        prefix: &str,
        scale: f64,
        mix: Mix,
        roost: Option<&std::path::Path>,
    ) -> anyhow::Result<Self> {
        let mut workload = Workload::reference(balancer.count(), 1.0);
        workload.machines = ((workload.machines as f64 * scale) as usize).max(20);
        workload.requests_per_s *= scale;
        workload.spin = Duration::ZERO;
        workload.name_prefix = format!("{prefix}load");
        balancer.recorder.say(format_args!("making and filling {} machines", workload.machines));
        let load = Load::prepare(workload, balancer.clone(), Default::default()).await?;

        let (stop, mut tasks) = (CancellationToken::new(), JoinSet::new());
        let token = stop.clone();
        tasks.spawn(async move {
            load.run(FOR_EVER, token).await.context("running the reference load").map(drop)
        });
        let caller = |role, name: String| {
            Caller::new(balancer, role, format!("{prefix}{name}"), stop.clone())
        };
        if mix != Mix::LoadOnly {
            for index in 0..sequential::KINDS * balancer.count() {
                let caller = caller(Role::Sequential, format!("w{index}"));
                tasks.spawn(sequential::run(caller, index, mix == Mix::Everything).map(Ok));
            }
            for index in 0..balancer.count() {
                tasks.spawn(puts::run(caller(Role::Other, format!("p{index}")), index).map(Ok));
            }
            for index in 0..WEBSOCKET_CLIENTS_PER_HOST * balancer.count() {
                tasks.spawn(websockets::run(caller(Role::Other, format!("l{index}"))).map(Ok));
            }
        }
        if let (Mix::Linux(count), Some(roost)) = (mix, roost) {
            balancer.recorder.say("making Linux machines");
            // Neighbouring kinds are alike, so a few clients take every third.
            let prepare = |index| {
                Sequential::of_linux(
                    roost,
                    caller(Role::Sequential, format!("x{index}")),
                    3 * index,
                )
            };
            for client in try_join_all((0..count).map(prepare)).await? {
                tasks.spawn(client.watch().map(Ok));
            }
        }
        if mix == Mix::Everything {
            for index in 0..RACING_CLIENTS {
                tasks.spawn(races::run(caller(Role::Other, format!("r{index}"))).map(Ok));
            }
            tasks.spawn(tokens::run(caller(Role::Other, "b".to_owned())).map(Ok));
        }
        Ok(Self { stop, tasks })
    }

    /// Returns once every request has ended.
    pub async fn stop(self) -> anyhow::Result<()> {
        self.stop.cancel();
        self.tasks.join_all().await.into_iter().collect()
    }
}

/// What all but the reference load have in common: they make things, and see their calls through.
struct Caller {
    balancer: Balancer,
    role: Role,
    prefix: String,
    stop: CancellationToken,
    names_made: u64,
    /// When a call last ended without saying whether it had effect.
    last_doubt: Option<Instant>,
}

impl Caller {
    /// Longer than a call can wait in a stopped host or a proxy, and then take effect.
    const DOUBT: Duration = Duration::from_secs(30);

    fn new(balancer: &Balancer, role: Role, prefix: String, stop: CancellationToken) -> Self {
        Self { balancer: balancer.clone(), role, prefix, stop, names_made: 0, last_doubt: None }
    }

    fn fresh_name(&mut self) -> String {
        self.names_made += 1;
        format!("{}-{}", self.prefix, self.names_made)
    }

    /// Whether an earlier call may yet take effect. A late create would undo a delete, and a late
    /// delete the next machine of that name; both would be lawful, and leave nothing to check.
    fn in_doubt(&self) -> bool {
        self.last_doubt.is_some_and(|when| when.elapsed() < Self::DOUBT)
    }

    /// One attempt, at any host.
    async fn send(&mut self, request: &Request) -> Option<Answer> {
        let answer = self.balancer.any(self.role).send(request).await.ok();
        if request.machine.is_none() && is_doubtful(answer.as_ref()) {
            self.last_doubt = Some(Instant::now());
        }
        answer
    }

    /// Repeats a request until its answer is final; none if the trial ends first.
    async fn insist(&mut self, request: &Request) -> Option<Answer> {
        loop {
            match self.send(request).await {
                Some(answer) if !answer.is_retryable() => return Some(answer),
                _ if self.stop.is_cancelled() => return None,
                _ => sleep(RETRY_PAUSE).await,
            }
        }
    }

    /// Makes something under an idempotency key, and half the time asks again.
    async fn make(&mut self, request: Request) -> Option<Answer> {
        let request = keyed(request);
        let answer = self.insist(&request).await.filter(|answer| answer.status.is_success())?;
        if rand::random() {
            self.send(&request).await;
        }
        Some(answer)
    }

    async fn make_volume(&mut self) -> Option<String> {
        let name = self.fresh_name();
        let body = json!({"name": name, "size_mib": 32});
        let answer = self.insist(&Request::api(Method::POST, "/v1/volumes").json(&body)).await?;
        // A 409 is our own earlier attempt.
        matches!(answer.status.as_u16(), 201 | 409).then_some(name)
    }
}

fn is_doubtful(answer: Option<&Answer>) -> bool {
    answer.is_none_or(|answer| answer.status.as_u16() == 502)
}

pub(super) fn keyed(request: Request) -> Request {
    request.header("idempotency-key", format!("{:032x}", rand::random::<u128>()))
}

pub fn create(name: &str, volume: Option<&str>, idle_timeout_ms: u64) -> Request {
    Request::api(Method::POST, "/v1/machines").json(&settings(name, volume, idle_timeout_ms))
}

fn settings(name: &str, volume: Option<&str>, idle_timeout_ms: u64) -> Value {
    // Half the machines pause. The name decides which, so that a repeated create asks the same.
    let pause = name.bytes().fold(0u8, |sum, byte| sum ^ byte).is_multiple_of(2);
    let mut body = json!({"name": name, "idle_timeout_ms": idle_timeout_ms, "pause": pause});
    if let Some(volume) = volume {
        body["volume"] = volume.into();
    }
    body
}

fn on_machine(method: Method, name: &str, rest: &str) -> Request {
    Request::api(method, format!("/v1/machines/{name}{rest}"))
}

fn read_pages(name: &str, space: &str, first: u64, count: u64) -> Request {
    Request::machine(name, Method::GET, format!("/{space}/{first}?count={count}"))
}

/// A seed that no other write has, so that a page names the write that filled it.
pub fn fresh_seed() -> u64 {
    rand::random_range(0..SEED_LIMIT)
}

/// Repeats a request, at any host, until it succeeds or `timeout` ends.
pub async fn until_served(
    balancer: &Balancer,
    request: &Request,
    timeout: Duration,
) -> Option<Answer> {
    let began = Instant::now();
    loop {
        match balancer.any(Role::Other).send(request).await {
            Ok(answer) if answer.status.is_success() => return Some(answer),
            Ok(answer) if !answer.is_retryable() => return None,
            _ if began.elapsed() > timeout => return None,
            failed => {
                let asked = failed.ok().and_then(|answer| answer.retry_after());
                sleep(asked.unwrap_or(RETRY_PAUSE).max(RETRY_PAUSE)).await;
            }
        }
    }
}
