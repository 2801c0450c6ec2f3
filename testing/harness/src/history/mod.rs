//! A history: every request of a run with what became of it, and every fault.
//!
//! On disk it is JSON lines, one [`Entry`] each, the first of them a [`Header`]. All times are
//! microseconds on one monotonic clock, counted from the start of the run.

mod content;
mod recorder;

use std::fmt;

pub use roost_client::Arrival;
use serde::{Deserialize, Serialize};

use crate::checker::Promise;
pub use content::Content;
pub(crate) use recorder::Recorder;

/// The version of the format that this crate reads and writes.
pub const VERSION: u32 = 2;
/// Microseconds in a second.
pub const SECOND_US: u64 = 1_000_000;

/// One line of a history.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Entry {
    /// What was run.
    Header(Header),
    /// A request and what became of it.
    Exchange(Box<Exchange>),
    /// A message that came back on a WebSocket.
    Echo(Echo),
    /// Something done to the fleet.
    Fault(Fault),
    /// The end of all faults.
    Healed(Healed),
    /// A promise judged from something other than requests.
    Finding(Finding),
}

/// What was run.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Header {
    /// The format's version.
    pub version: u32,
    /// A line for people: scenario, seed, size.
    pub title: String,
    /// Whether every host has a free slot throughout.
    #[serde(default)]
    pub roomy: bool,
    /// What this trial could not do, such as partitions where there are no network namespaces.
    #[serde(default)]
    pub left_out: Vec<String>,
}

/// Which kind of client made a request.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Role {
    /// The reference load.
    Load,
    /// The only client of the machines that it creates. It waits for each request to end before
    /// the next, touches a few pages, and writes at most one page of the root disk at a time. Such
    /// machines are replayed step by step.
    Sequential,
    /// Anything else.
    #[default]
    Other,
}

/// One attempt at one request. A retry is another exchange.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Exchange {
    /// Taken before the first byte was sent.
    pub sent_us: u64,
    /// Taken after the last byte came, or the client gave up.
    pub done_us: u64,
    /// If no answer came: the latest that the request can have arrived at the host's computer, and
    /// how the client knows. That may be before it gave up, or long after.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub arrived_by: Option<(u64, Arrival)>,
    /// Who sent it.
    pub role: Role,
    /// The name of the host that it was sent to.
    pub via: String,
    /// What was sent.
    pub request: Request,
    /// What came back.
    pub outcome: Outcome,
}

/// What a client sent.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct Request {
    /// The machine whose address it went to; none for the API.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub machine: Option<String>,
    /// The HTTP method.
    pub method: String,
    /// The path and query.
    pub path: String,
    /// The body, unless it was pages.
    #[serde(skip_serializing_if = "String::is_empty")]
    pub body: String,
    /// What the pages held, if the body was pages.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub pages: Vec<Content>,
    /// `Idempotency-Key`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub key: Option<String>,
    /// `Roost-If-Epoch`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub if_epoch: Option<u64>,
    /// Whether the token was deliberately left out.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub anonymous: bool,
}

/// What became of a request.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Outcome {
    /// A whole answer came.
    Answered(Answer),
    /// No connection was made, so nothing was sent.
    NotSent(String),
    /// It may have been sent, and no whole answer came.
    Lost(String),
}

/// An answer, with the headers that the documents name, as they came.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct Answer {
    /// The HTTP status.
    pub status: u16,
    /// `Roost-Host`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub host: Option<String>,
    /// `Roost-Epoch`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub epoch: Option<u64>,
    /// `Roost-Wake`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub wake: Option<String>,
    /// `Server-Timing`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub timing: Option<String>,
    /// `Roost-Error`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub error: Option<String>,
    /// `Retry-After`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub retry_after: Option<String>,
    /// The body, unless it was pages.
    #[serde(skip_serializing_if = "String::is_empty")]
    pub body: String,
    /// What the pages held, if the body was pages.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub pages: Vec<Content>,
}

/// A message sent on a WebSocket, and what became of it. The socket's opening is an [`Exchange`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Echo {
    /// Taken before the first byte was sent.
    pub sent_us: u64,
    /// Taken after the last byte came, the socket ended, or the client gave up.
    pub done_us: u64,
    /// The host that the socket was opened at.
    #[serde(default)]
    pub via: String,
    /// The machine that the socket leads to.
    pub machine: String,
    /// The `Roost-Epoch` with which the socket was opened.
    pub epoch: u64,
    /// Whether what came back is what was sent. None if nothing came back.
    pub intact: Option<bool>,
}

/// Something done to the fleet, and for how long.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Fault {
    /// Taken before it began.
    pub start_us: u64,
    /// Taken after it was undone; for a kill, once the process was dead.
    pub end_us: u64,
    /// What was done.
    pub kind: FaultKind,
    /// The hosts that it was done to. For a partition, every host that lost a link.
    #[serde(default)]
    pub hosts: Vec<String>,
    /// The machine whose guest was killed; none if all the guests of `hosts` were.
    #[serde(default)]
    pub machine: Option<String>,
    /// Details for people.
    #[serde(default)]
    pub note: String,
}

/// The kinds of fault, told apart by what they excuse.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum FaultKind {
    /// A host got SIGKILL, or died by itself.
    Kill,
    /// A host was stopped with SIGSTOP.
    Pause,
    /// A host got SIGTERM.
    Terminate,
    /// A host was drained.
    Drain,
    /// A guest got SIGKILL, or all that descends from a host did.
    KillGuest,
    /// A guest was stopped with SIGSTOP, and so seemed busy. That excuses no loss of state.
    StopGuest,
    /// A host's cache was wiped, damaged, rolled back or filled up.
    Cache,
    /// Links between hosts were cut.
    Partition,
    /// Some hosts' traffic with the bucket was cut or held up.
    BucketCut,
    /// The bucket was paused or killed.
    BucketDown,
    /// The bucket was throttled.
    BucketSlow,
    /// Faults were injected from outside and not recorded: anything may have happened.
    Unknown,
}

/// From here on nothing is wrong with the fleet.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Healed {
    /// When the last fault had been undone.
    pub at_us: u64,
    /// The hosts that are up.
    pub hosts: Vec<String>,
}

/// A promise judged by the trial from what requests do not show: processes, counters, `fsck`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Finding {
    /// When.
    pub at_us: u64,
    /// Which promise.
    pub promise: Promise,
    /// Whether it held.
    pub held: bool,
    /// What was measured.
    pub detail: String,
}

/// A whole history.
#[derive(Clone, Debug, Default)]
pub struct History {
    /// What was run.
    pub header: Header,
    /// Every request, in any order.
    pub exchanges: Vec<Exchange>,
    /// Every message echoed, in any order.
    pub echoes: Vec<Echo>,
    /// Every fault, in any order.
    pub faults: Vec<Fault>,
    /// The end of the faults, if the trial got that far.
    pub healed: Option<Healed>,
    /// What the trial judged itself.
    pub findings: Vec<Finding>,
}

/// Why a history cannot be read.
#[derive(Debug, thiserror::Error)]
pub enum ParseError {
    /// A line is not an entry.
    #[error("line {line} of the history: {source}")]
    Line {
        /// Counted from 1.
        line: usize,
        /// What is wrong with it.
        source: serde_json::Error,
    },
    /// The header is missing, or is of another version.
    #[error("the history is of version {0} (0: it has no header); this program reads {VERSION}")]
    Version(u32),
}

impl History {
    /// Reads a history from its JSON lines.
    pub fn parse(text: &str) -> Result<Self, ParseError> {
        let mut history = Self::default();
        for (line, text) in (1..).zip(text.lines()) {
            let entry = serde_json::from_str(text);
            history.add(entry.map_err(|source| ParseError::Line { line, source })?);
            if history.header.version != VERSION {
                break;
            }
        }
        match history.header.version {
            VERSION => Ok(history),
            other => Err(ParseError::Version(other)),
        }
    }

    /// Adds an entry.
    pub fn add(&mut self, entry: Entry) {
        match entry {
            Entry::Header(header) => self.header = header,
            Entry::Exchange(exchange) => self.exchanges.push(*exchange),
            Entry::Echo(echo) => self.echoes.push(echo),
            Entry::Fault(fault) => self.faults.push(fault),
            Entry::Healed(healed) => self.healed = Some(healed),
            Entry::Finding(finding) => self.findings.push(finding),
        }
    }
}

impl Exchange {
    /// The answer, if a whole one came.
    pub fn answer(&self) -> Option<&Answer> {
        match &self.outcome {
            Outcome::Answered(answer) => Some(answer),
            Outcome::NotSent(_) | Outcome::Lost(_) => None,
        }
    }

    /// The answer, if it is a success.
    pub fn success(&self) -> Option<&Answer> {
        self.answer().filter(|answer| matches!(answer.status, 101 | 200..300))
    }

    /// The answer's status.
    pub fn status(&self) -> Option<u16> {
        self.answer().map(|answer| answer.status)
    }

    /// How long the client waited.
    pub fn wait_us(&self) -> u64 {
        self.done_us.saturating_sub(self.sent_us)
    }
}

/// A time in a history, in seconds.
pub fn seconds(time_us: u64) -> f64 {
    time_us as f64 / SECOND_US as f64
}

impl fmt::Display for Exchange {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Request { machine, method, path, body, .. } = &self.request;
        let (sent, done) = (seconds(self.sent_us), seconds(self.done_us));
        let machine = machine.as_deref().unwrap_or_default();
        write!(
            f,
            "{sent:.3}-{done:.3} s via {}: {method} {machine}{path} {body:.60} -> ",
            self.via
        )?;
        match &self.outcome {
            Outcome::NotSent(why) => write!(f, "not sent: {why}"),
            Outcome::Lost(why) => {
                write!(f, "no answer: {why}")?;
                self.arrived_by.map_or(Ok(()), |(by_us, how)| {
                    write!(f, "; arrived by {:.3} s or never ({how:?})", seconds(by_us))
                })
            }
            Outcome::Answered(answer) => {
                write!(f, "{}", answer.status)?;
                if let Some(epoch) = answer.epoch {
                    write!(f, " epoch {epoch}")?;
                }
                if let (Some(host), Some(wake)) = (&answer.host, &answer.wake) {
                    write!(f, " on {host} (wake: {wake})")?;
                }
                write!(f, " {:.200}", answer.body.trim_end())
            }
        }
    }
}
