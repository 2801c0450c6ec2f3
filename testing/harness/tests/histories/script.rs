//! Writes histories: a pretend machine `m` answers one request a second, and a test makes it lie.

use std::collections::BTreeMap;

use roost_client::probe::{digest_hex, page_sum};
use roost_harness::checker::Promise;
use roost_harness::history::{
    Answer, Content, Echo, Exchange, Fault, FaultKind, History, Outcome, Request, Role, SECOND_US,
};
use serde_json::{Value, json};

#[derive(Clone, Default)]
pub struct Guest {
    pub boot: u64,
    pub counter: u64,
    /// The seeds of pages 16 and 17, by space.
    pub pages: BTreeMap<(&'static str, u64), u64>,
}

pub struct Script {
    pub history: History,
    pub now_us: u64,
    pub role: Role,
    pub via: &'static str,
    pub name: &'static str,
    pub host: &'static str,
    pub epoch: u64,
    pub wake: &'static str,
    pub guest: Guest,
    pub volume: Content,
    pub image: &'static str,
    /// The pages that work reads.
    pub reads: Vec<(&'static str, u64)>,
}

impl Script {
    pub fn empty(role: Role) -> Self {
        let (history, guest, volume) = (History::default(), Guest::default(), Content::Zero);
        let (via, name, host, wake) = ("entry", "m", "a", "warm");
        Self {
            history,
            now_us: 0,
            role,
            via,
            name,
            host,
            epoch: 1,
            wake,
            guest,
            volume,
            image: "probe",
            reads: Vec::new(),
        }
    }

    /// A machine that has answered once; with the volume `v` if asked.
    pub fn new(role: Role, volume: bool) -> Self {
        let mut script = Self::empty(role);
        script.create("m", volume.then_some("v"));
        script.work(&[]);
        script
    }

    pub fn wait(&mut self, seconds: u64) {
        self.now_us += seconds * SECOND_US;
    }

    fn add(&mut self, request: Request, answer: Answer) -> &mut Exchange {
        let (sent_us, done_us) = (self.now_us + SECOND_US / 2, self.now_us + SECOND_US);
        let (role, via, outcome) = (self.role, self.via.to_owned(), Outcome::Answered(answer));
        self.now_us = done_us;
        self.history.exchanges.push(Exchange {
            sent_us,
            done_us,
            arrived_by: None,
            role,
            via,
            request,
            outcome,
        });
        self.history.exchanges.last_mut().expect("just added")
    }

    pub fn api(&mut self, line: &str, body: Value, answer: Value) -> &mut Exchange {
        let (method, path) = line.split_once(' ').expect("a method and a path");
        let (method, path, body) = (method.into(), path.into(), body.to_string());
        let epoch = Some(self.epoch);
        let answer = Answer { status: 200, epoch, body: answer.to_string(), ..Answer::default() };
        self.add(Request { method, path, body, ..Request::default() }, answer)
    }

    pub fn create(&mut self, name: &str, volume: Option<&str>) -> &mut Exchange {
        let answer = json!({"address": format!("{name}.localhost"), "image": self.image});
        self.api("POST /v1/machines", json!({"name": name, "volume": volume}), answer)
    }

    pub fn delete(&mut self, name: &str) -> &mut Exchange {
        self.api(&format!("DELETE /v1/machines/{name}"), json!({}), json!({}))
    }

    pub fn call(&mut self, verb: &str) -> &mut Exchange {
        let body = json!({"checkpoint": (verb == "restore").then_some("c"), "name": "child"});
        self.api(&format!("POST /v1/machines/m/{verb}"), body, json!({"id": "c"}))
    }

    pub fn list(&mut self, names: &[&str]) {
        let machines: Vec<_> = names.iter().map(|name| json!({"name": name})).collect();
        self.api("GET /v1/machines", json!({}), json!({"machines": machines, "next": null}));
    }

    fn ask_guest(
        &mut self,
        method: &str,
        path: &str,
        body: String,
        answer: Answer,
    ) -> &mut Exchange {
        let (machine, method, path) = (Some(self.name.into()), method.into(), path.into());
        let (host, epoch, wake) =
            (Some(self.host.into()), Some(self.epoch), Some(self.wake.into()));
        let answer = Answer { status: 200, host, epoch, wake, timing: Some("x".into()), ..answer };
        self.add(Request { machine, method, path, body, ..Request::default() }, answer)
    }

    /// Reads everything, and then writes these pages.
    pub fn work(&mut self, writes: &[(&'static str, u64)]) -> &mut Exchange {
        let spaces =
            if self.role == Role::Sequential { &["memory", "disk"][..] } else { &["memory"] };
        let usual = spaces.iter().flat_map(|space| [(*space, 16), (*space, 17)]);
        let reads =
            if self.reads.is_empty() { usual.collect() } else { self.reads.clone() }.into_iter();
        let sum = |place: (_, u64)| match (place.0, self.volume) {
            ("volume", Content::Seed(seed)) => page_sum(seed, place.1),
            _ => self.guest.pages.get(&place).map_or(0, |seed| page_sum(*seed, place.1)),
        };
        let (digest, seed) = (digest_hex(reads.clone().map(sum)), self.now_us);
        let run = |(space, page)| json!({"space": space, "page": page, "count": 1, "seed": seed});
        let read: Vec<_> = reads.map(run).collect();
        let body =
            json!({"read": read, "write": writes.iter().copied().map(run).collect::<Vec<_>>()});
        for place in writes {
            match place.0 {
                "volume" => self.volume = Content::Seed(seed),
                _ => drop(self.guest.pages.insert(*place, seed)),
            }
        }
        self.guest.counter += 1;
        let Guest { boot, counter, .. } = self.guest;
        let reply = json!({"name": self.name, "boot_id": boot.to_string(), "counter": counter, "digest": digest});
        self.ask_guest(
            "POST",
            "/work",
            body.to_string(),
            Answer { body: reply.to_string(), ..Answer::default() },
        )
    }

    /// Work that is answered with an error, and that the guest did or did not do.
    pub fn failed_work(&mut self, writes: &[(&'static str, u64)], status: u16, handled: bool) {
        let before = (self.guest.clone(), self.volume);
        self.work(writes).outcome = error(status);
        if !handled {
            (self.guest, self.volume) = before;
        }
    }

    pub fn read_volume(&mut self) {
        let answer = Answer { pages: vec![self.volume], ..Answer::default() };
        self.ask_guest("GET", "/volume/0?count=1", String::new(), answer);
    }

    /// A `PUT` of two pages that is answered with `status`. Gives what they hold if it is written.
    pub fn put(&mut self, space: &str, status: u16) -> Content {
        let content = Content::Seed(self.now_us);
        let put = self.ask_guest("PUT", &format!("/{space}/500"), String::new(), Answer::default());
        put.request.pages = vec![content; 2];
        if status >= 400 {
            put.outcome = error(status);
        }
        content
    }

    /// A read of those two pages.
    pub fn get(&mut self, space: &str, pages: [Content; 2]) {
        let answer = Answer { pages: pages.to_vec(), ..Answer::default() };
        self.ask_guest("GET", &format!("/{space}/500?count=2"), String::new(), answer);
    }

    /// A message on a WebSocket that was opened in `epoch`.
    pub fn echo(&mut self, epoch: u64, intact: bool) -> &mut Echo {
        let (sent_us, done_us) = (self.now_us + SECOND_US / 2, self.now_us + SECOND_US);
        self.now_us = done_us;
        self.history.echoes.push(Echo {
            sent_us,
            done_us,
            machine: self.name.into(),
            via: "entry".into(),
            epoch,
            intact: Some(intact),
        });
        self.history.echoes.last_mut().expect("just added")
    }

    pub fn fault(&mut self, kind: FaultKind, host: &str, seconds: u64) {
        let (start_us, end_us) = (self.now_us + 1, self.now_us + 2 + seconds * SECOND_US);
        let (hosts, machine, note) = (vec![host.to_owned()], None, String::new());
        self.history.faults.push(Fault { start_us, end_us, kind, hosts, machine, note });
    }

    /// The machine goes on in a new epoch, on the other host, as `guest`.
    pub fn moves(&mut self, guest: Guest) {
        self.host = if self.host == "a" { "b" } else { "a" };
        self.epoch += 1;
        self.guest = guest;
    }

    pub fn crashes(&mut self, guest: Guest) {
        self.fault(FaultKind::Kill, self.host, 0);
        self.moves(guest);
    }

    /// `guest`'s root disk, with fresh memory.
    pub fn booted(&self, guest: &Guest) -> Guest {
        let mut pages = guest.pages.clone();
        pages.retain(|place, _| place.0 == "disk");
        Guest { boot: self.now_us, counter: 0, pages }
    }
}

pub fn error(status: u16) -> Outcome {
    let retryable = matches!(status, 502 | 503);
    let body =
        json!({"error": {"code": "no", "message": "no", "retryable": retryable}}).to_string();
    let (error, retry_after) = (Some("no".into()), retryable.then(|| "1".into()));
    Outcome::Answered(Answer { status, error, retry_after, body, ..Answer::default() })
}

/// `history(true)` must break `promise` and nothing else, and `history(false)` nothing at all.
#[track_caller]
pub fn tells_apart(promise: Promise, history: impl Fn(bool) -> Script) {
    let report = roost_harness::checker::check(&history(false).history);
    assert_eq!(report.broken(), [], "a false alarm:\n{report}");
    let report = roost_harness::checker::check(&history(true).history);
    assert_eq!(report.broken(), [promise], "the planted violation:\n{report}");
}
