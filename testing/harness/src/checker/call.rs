//! What an exchange means: the call that it made, and whether that took effect.

pub(crate) use roost_client::probe::Space;
use serde::Deserialize;
use serde_json::Value;

use crate::history::{Answer, Content, Exchange, Outcome, Request};

/// More pages than any machine in a trial has. It bounds the work that a junk history can cause.
const MAX_RUN_PAGES: u64 = 1 << 16;

#[derive(Clone, Debug, Deserialize)]
pub(crate) struct Run {
    pub space: Space,
    pub page: u64,
    pub count: u64,
    #[serde(default)]
    pub seed: u64,
}

impl Run {
    pub fn pages(&self) -> std::ops::Range<u64> {
        self.page..self.page.saturating_add(self.count.min(MAX_RUN_PAGES))
    }
}

#[derive(Clone, Debug, Default, Deserialize)]
#[serde(default)]
pub(crate) struct Work {
    pub read: Vec<Run>,
    pub write: Vec<Run>,
}

/// What the guest says of itself.
#[derive(Clone, Debug, Deserialize)]
pub(crate) struct Reply {
    pub name: String,
    pub boot_id: String,
    pub counter: u64,
    pub digest: Option<String>,
}

#[derive(Clone, Debug)]
pub(crate) enum Call {
    /// `GET /` on a guest.
    Look,
    /// `POST /work`, or `POST /count`, which is work with no pages.
    Work(Work),
    /// `GET /{space}/{page}`.
    Read(Space, u64),
    /// `PUT /{space}/{page}` of pages that all have one seed. It does not step the counter.
    Put(Run),
    Create {
        volume: Option<String>,
    },
    Fork {
        child: String,
        checkpoint: Option<String>,
    },
    Delete,
    Status,
    Suspend,
    Wake,
    Flush,
    Checkpoint,
    ListCheckpoints,
    DeleteCheckpoint(String),
    Restore {
        checkpoint: String,
    },
    DeleteVolume(String),
    List {
        after: String,
    },
    Replica,
    Other,
}

/// Whether a request did what it asked for, as far as its client was told.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Effect {
    Done,
    Refused,
    Unknown,
}

/// An exchange, understood.
#[derive(Debug)]
pub(crate) struct Op<'r> {
    pub exchange: &'r Exchange,
    /// The machine that it concerns; for a fork, the parent.
    pub machine: Option<String>,
    pub call: Call,
    pub effect: Effect,
    pub reply: Option<Reply>,
    /// Whether an earlier exchange had the same idempotency key, so the answer may be an old one.
    pub repeat: bool,
}

impl<'r> Op<'r> {
    pub fn new(exchange: &'r Exchange, repeat: bool) -> Self {
        let request = &exchange.request;
        let (machine, call) = match &request.machine {
            Some(machine) => (Some(machine.clone()), guest_call(request)),
            None => api_call(request),
        };
        let effect = match &exchange.outcome {
            Outcome::NotSent(_) => Effect::Refused,
            Outcome::Answered(Answer { status: 101 | 200..300, .. }) => Effect::Done,
            Outcome::Answered(Answer { status: 400..500 | 503 | 507, .. }) => Effect::Refused,
            Outcome::Answered(_) | Outcome::Lost(_) => Effect::Unknown,
        };
        let reply = exchange
            .success()
            .filter(|_| matches!(call, Call::Look | Call::Work(_)))
            .and_then(|answer| serde_json::from_str(&answer.body).ok());
        Self { exchange, machine, call, effect, reply, repeat }
    }

    pub fn sent_us(&self) -> u64 {
        self.exchange.sent_us
    }

    pub fn done_us(&self) -> u64 {
        self.exchange.done_us
    }

    /// The latest that an API call can have taken effect: one of unknown fate still may.
    pub fn settled_us(&self) -> u64 {
        if self.effect == Effect::Unknown { u64::MAX } else { self.done_us() }
    }

    pub fn is_done(&self) -> bool {
        self.effect == Effect::Done
    }

    pub fn is_to_guest(&self) -> bool {
        self.exchange.request.machine.is_some()
    }

    /// Whether a guest answered this with success.
    pub fn is_served(&self) -> bool {
        self.is_to_guest() && self.is_done()
    }

    /// Whether it was served, and had to wait for a new guest.
    pub fn woke(&self) -> bool {
        self.exchange.success().is_some_and(|answer| answer.wake.as_deref() != Some("none"))
    }

    pub fn host(&self) -> Option<&'r str> {
        self.exchange.success()?.host.as_deref()
    }

    /// The epoch that acted, where the answer must have come from the owner just now. A status may
    /// come from a replica, and the documents do not say whose epoch a fork's answer carries.
    pub fn epoch(&self) -> Option<u64> {
        use Call::{Checkpoint, Flush, Restore, Suspend, Wake};
        let by_owner = matches!(self.call, Suspend | Wake | Flush | Checkpoint | Restore { .. });
        self.exchange.success()?.epoch.filter(|_| self.is_to_guest() || by_owner && !self.repeat)
    }

    pub fn work(&self) -> Option<&Work> {
        match &self.call {
            Call::Work(work) => Some(work),
            _ => None,
        }
    }

    /// The pages of `space` that this writes, each with its seed.
    pub fn writes(&self, space: Space) -> impl Iterator<Item = (u64, u64)> {
        let runs = match &self.call {
            Call::Work(work) => work.write.as_slice(),
            Call::Put(run) => std::slice::from_ref(run),
            _ => &[],
        };
        runs.iter()
            .filter(move |run| run.space == space)
            .flat_map(|run| run.pages().map(|page| (page, run.seed)))
    }

    /// The name that this tries to claim.
    pub fn claims(&self) -> Option<&str> {
        match &self.call {
            Call::Create { .. } => self.machine.as_deref(),
            Call::Fork { child, .. } => Some(child),
            _ => None,
        }
    }

    /// The answer's body; null if there is none or it is not JSON.
    pub fn json(&self) -> Value {
        let answer = self.exchange.answer();
        answer.and_then(|answer| serde_json::from_str(&answer.body).ok()).unwrap_or_default()
    }
}

fn split(path: &str) -> (Vec<&str>, &str) {
    let (path, query) = path.split_once('?').unwrap_or((path, ""));
    (path.split('/').filter(|part| !part.is_empty()).collect(), query)
}

fn guest_call(request: &Request) -> Call {
    match (request.method.as_str(), split(&request.path).0.as_slice()) {
        ("GET", []) => Call::Look,
        ("POST", ["count"]) => Call::Work(Work::default()),
        ("POST", ["work"]) => serde_json::from_str(&request.body).map_or(Call::Other, Call::Work),
        (method, [space, page]) => {
            let (space, count) =
                (serde_json::from_value((*space).into()), request.pages.len() as u64);
            match (method, space, page.parse(), request.pages.first()) {
                ("GET", Ok(space), Ok(page), _) => Call::Read(space, page),
                ("PUT", Ok(space), Ok(page), Some(&Content::Seed(seed))) => {
                    Call::Put(Run { space, page, count, seed })
                }
                _ => Call::Other,
            }
        }
        _ => Call::Other,
    }
}

fn api_call(request: &Request) -> (Option<String>, Call) {
    let body: Value = serde_json::from_str(&request.body).unwrap_or_default();
    let field = |name: &str| body[name].as_str().map(str::to_owned);
    let (parts, query) = split(&request.path);
    match (request.method.as_str(), parts.as_slice()) {
        ("POST", ["v1", "machines"]) => (field("name"), Call::Create { volume: field("volume") }),
        ("GET", ["v1", "machines"]) => {
            let after = query.split('&').find_map(|pair| pair.strip_prefix("after="));
            (None, Call::List { after: after.unwrap_or_default().to_owned() })
        }
        ("GET", ["v1", "replica"]) => (None, Call::Replica),
        ("DELETE", ["v1", "volumes", name]) => (None, Call::DeleteVolume((*name).to_owned())),
        (method, ["v1", "machines", name, rest @ ..]) => {
            let call = match (method, rest, field("name"), field("checkpoint")) {
                ("GET", [], ..) => Call::Status,
                ("DELETE", [], ..) => Call::Delete,
                ("POST", ["suspend"], ..) => Call::Suspend,
                ("POST", ["wake"], ..) => Call::Wake,
                ("POST", ["flush"], ..) => Call::Flush,
                ("POST", ["checkpoints"], ..) => Call::Checkpoint,
                ("GET", ["checkpoints"], ..) => Call::ListCheckpoints,
                ("DELETE", ["checkpoints", id], ..) => Call::DeleteCheckpoint((*id).to_owned()),
                ("POST", ["restore"], _, Some(checkpoint)) => Call::Restore { checkpoint },
                ("POST", ["fork"], Some(child), checkpoint) => Call::Fork { child, checkpoint },
                _ => Call::Other,
            };
            (Some((*name).to_owned()), call)
        }
        _ => (None, Call::Other),
    }
}
