//! Writes down everything that happens in a trial, on one clock.

use std::collections::HashMap;
use std::fs::File;
use std::io::{self, BufWriter, Write};
use std::net::SocketAddr;
use std::path::Path;
use std::sync::Arc;
use std::time::Instant;

use crate::checker::probe::{Content, PAGE_BYTES};
use crate::checker::record::{
    Answer, Entry, Exchange, Fault, FaultKind, Finding, Outcome, Request, Role, seconds,
};
use crate::checker::{Promise, Record};
use parking_lot::Mutex;
use roost_client::{self as client, Attempt, Failure, Observer};

#[derive(Clone)]
pub struct Recorder {
    began: Instant,
    book: Arc<Mutex<Book>>,
}

struct Book {
    record: Record,
    file: BufWriter<File>,
    failure: Option<io::Error>,
    host_names: HashMap<SocketAddr, String>,
}

impl Recorder {
    pub fn create(path: &Path) -> io::Result<Self> {
        let file = BufWriter::new(File::create(path)?);
        let book =
            Book { record: Record::default(), file, failure: None, host_names: HashMap::new() };
        Ok(Self { began: Instant::now(), book: Arc::new(Mutex::new(book)) })
    }

    pub fn finish(self) -> io::Result<Record> {
        let mut book = self.book.lock();
        book.file.flush()?;
        book.failure.take().map_or_else(|| Ok(std::mem::take(&mut book.record)), Err)
    }

    pub fn now_us(&self) -> u64 {
        self.time_us(Instant::now())
    }

    fn time_us(&self, instant: Instant) -> u64 {
        u64::try_from(instant.duration_since(self.began).as_micros()).unwrap_or(u64::MAX)
    }

    /// Tells whoever is watching. It is not part of the record.
    pub fn say(&self, what: impl std::fmt::Display) {
        eprintln!("{:7.1} s  {what}", seconds(self.now_us()));
    }

    pub fn add(&self, entry: Entry) {
        let line = serde_json::to_string(&entry).map_err(io::Error::other);
        let mut book = self.book.lock();
        if let Err(error) = line.and_then(|line| writeln!(book.file, "{line}")) {
            book.failure.get_or_insert(error);
        }
        book.record.add(entry);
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

    /// Looks at the record so far. Every client waits meanwhile.
    pub fn read<T>(&self, look: impl FnOnce(&Record) -> T) -> T {
        look(&self.book.lock().record)
    }

    pub fn name_host(&self, addr: SocketAddr, name: String) {
        self.book.lock().host_names.insert(addr, name);
    }

    pub fn host_name(&self, addr: SocketAddr) -> String {
        self.book.lock().host_names.get(&addr).cloned().unwrap_or_else(|| addr.to_string())
    }

    /// Records all that a client does. `anonymous` says that it has no token.
    pub fn observer(&self, role: Role, anonymous: bool) -> Observer {
        let this = self.clone();
        Arc::new(move |attempt: Attempt<'_>| {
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
                anonymous,
            };
            let (sent_us, done_us) = (this.time_us(attempt.sent), this.time_us(attempt.done));
            let via = this.host_name(attempt.entry);
            let exchange = Exchange { sent_us, done_us, role, via, request, outcome };
            this.add(Entry::Exchange(Box::new(exchange)));
        })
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
