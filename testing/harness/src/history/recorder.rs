//! Writes down everything that happens in a run, on one clock.

use std::collections::HashMap;
use std::fs::File;
use std::io::{self, BufWriter, Write};
use std::net::SocketAddr;
use std::path::Path;
use std::sync::Arc;
use std::time::Instant;

use parking_lot::Mutex;
use roost_client::probe::PAGE_BYTES;
use roost_client::{self as client, Attempt, Failure, Observer};

use super::{
    Answer, Content, Entry, Exchange, Fault, FaultKind, Finding, History, Outcome, Request, Role,
    seconds,
};
use crate::checker::Promise;

/// Builds a [`History`]. Clones add to the same one. By default it is kept only in memory.
#[derive(Clone)]
pub(crate) struct Recorder {
    began: Instant,
    state: Arc<Mutex<State>>,
}

#[derive(Default)]
struct State {
    history: History,
    file: Option<BufWriter<File>>,
    failure: Option<io::Error>,
    host_names: HashMap<SocketAddr, String>,
}

impl Default for Recorder {
    fn default() -> Self {
        Self { began: Instant::now(), state: Arc::default() }
    }
}

impl Recorder {
    /// A recorder that also writes each entry to a file.
    pub fn create(path: &Path) -> io::Result<Self> {
        let recorder = Self::default();
        recorder.state.lock().file = Some(BufWriter::new(File::create(path)?));
        Ok(recorder)
    }

    pub fn finish(self) -> io::Result<History> {
        let mut state = self.state.lock();
        state.file.as_mut().map_or(Ok(()), Write::flush)?;
        state.failure.take().map_or_else(|| Ok(std::mem::take(&mut state.history)), Err)
    }

    pub fn now_us(&self) -> u64 {
        self.time_us(Instant::now())
    }

    pub fn time_us(&self, instant: Instant) -> u64 {
        u64::try_from(instant.duration_since(self.began).as_micros()).unwrap_or(u64::MAX)
    }

    /// Tells whoever is watching. It is not part of the history.
    pub fn say(&self, what: impl std::fmt::Display) {
        eprintln!("{:7.1} s  {what}", seconds(self.now_us()));
    }

    pub fn add(&self, entry: Entry) {
        let line = serde_json::to_string(&entry).map_err(io::Error::other);
        let mut state = self.state.lock();
        if let Some(file) = &mut state.file
            && let Err(error) = line.and_then(|line| writeln!(file, "{line}"))
        {
            state.failure.get_or_insert(error);
        }
        state.history.add(entry);
    }

    /// Records a fault that began at `start_us` and has just ended.
    pub fn fault(&self, kind: FaultKind, hosts: Vec<String>, start_us: u64, note: &str) {
        let (end_us, note) = (self.now_us(), note.to_owned());
        self.add(Entry::Fault(Fault { start_us, end_us, kind, hosts, machine: None, note }));
    }

    pub fn find(&self, promise: Promise, held: bool, detail: String) {
        if !held {
            self.say(format_args!("BROKEN {}: {detail}", promise.id()));
        }
        self.add(Entry::Finding(Finding { at_us: self.now_us(), promise, held, detail }));
    }

    /// Like [`Self::find`], for a figure that is worth seeing whether or not it passes.
    pub fn measure(&self, promise: Promise, held: bool, detail: String) {
        if held {
            self.say(format_args!("held {}: {detail}", promise.id()));
        }
        self.find(promise, held, detail);
    }

    /// Looks at the history so far. Every client waits meanwhile.
    pub fn read<T>(&self, look: impl FnOnce(&History) -> T) -> T {
        look(&self.state.lock().history)
    }

    pub fn name_host(&self, addr: SocketAddr, name: String) {
        self.state.lock().host_names.insert(addr, name);
    }

    pub fn host_name(&self, addr: SocketAddr) -> String {
        self.state.lock().host_names.get(&addr).cloned().unwrap_or_else(|| addr.to_string())
    }

    /// Records all that a client does. `anonymous` says that it has no token.
    pub fn observer(&self, role: Role, anonymous: bool) -> Observer {
        let this = self.clone();
        Arc::new(move |attempt: Attempt<'_>| {
            let mut exchange = this.exchange(attempt, role, this.host_name(attempt.entry));
            exchange.request.anonymous = anonymous;
            this.add(Entry::Exchange(Box::new(exchange)));
        })
    }

    /// Puts an attempt that entered at `via` in the history's terms, without recording it.
    pub fn exchange(&self, attempt: Attempt<'_>, role: Role, via: String) -> Exchange {
        let outcome = match attempt.outcome {
            Ok(answer) => Outcome::Answered(transcribe(attempt.request, answer)),
            Err(Failure::NeverSent(why)) => Outcome::NotSent(why.clone()),
            Err(Failure::NoAnswer(why)) => Outcome::Lost(why.clone()),
        };
        let headers = &attempt.request.headers;
        let header = |name| headers.iter().find(|it| it.0 == name).map(|it| it.1.clone());
        let (body, pages) = match first_page(attempt.request) {
            Some((first, _)) => {
                let pages = (first..).zip(attempt.request.body.chunks(PAGE_BYTES));
                (String::new(), pages.map(|(page, bytes)| Content::of(page, bytes)).collect())
            }
            None => (String::from_utf8_lossy(&attempt.request.body).into_owned(), Vec::new()),
        };
        let request = Request {
            machine: attempt.request.machine.clone(),
            method: attempt.request.method.to_string(),
            path: attempt.request.path.clone(),
            body,
            pages,
            key: header("idempotency-key"),
            if_epoch: header("roost-if-epoch").and_then(|epoch| epoch.parse().ok()),
            anonymous: false,
        };
        let (sent_us, done_us) = (self.time_us(attempt.sent), self.time_us(attempt.done));
        Exchange { sent_us, done_us, arrived_by: None, role, via, request, outcome }
    }
}

fn transcribe(request: &client::Request, answer: &client::Answer) -> Answer {
    let header = |name| answer.header(name).map(str::to_owned);
    let (body, pages) = match first_page(request).filter(|_| answer.status.is_success()) {
        Some((first, count)) => {
            // A body that is too short reads as garbage, not as fewer pages.
            let mut chunks = answer.body.chunks(PAGE_BYTES);
            let content = |page| Content::of(page, chunks.next().unwrap_or_default());
            (String::new(), (first..first + count).map(content).collect())
        }
        None => (String::from_utf8_lossy(&answer.body).into_owned(), Vec::new()),
    };
    Answer {
        status: answer.status.as_u16(),
        host: header("roost-host"),
        epoch: answer.epoch(),
        wake: header("roost-wake"),
        timing: header("server-timing"),
        error: header("roost-error"),
        retry_after: header("retry-after"),
        body,
        pages,
    }
}

/// If this is for a guest's `/{space}/{page}`: that page, and how many are asked for.
fn first_page(request: &client::Request) -> Option<(u64, u64)> {
    request.machine.as_ref()?;
    let (path, count) = request.path.split_once("?count=").unwrap_or((&request.path, "0"));
    Some((path.rsplit_once('/')?.1.parse().ok()?, count.parse().ok()?))
}
