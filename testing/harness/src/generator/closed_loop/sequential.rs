//! A sequential client is the only client of a few machines, and does one thing at a time. Every
//! request reads all that it ever wrote to memory and the root disk, so the checker can replay it.

use std::time::Duration;

use rand::random_bool;
use roost_client::probe::{Read, Space, Work, Write};
use roost_client::{Answer, Method, Request};
use serde_json::{Value, json};
use tokio::time::{Instant, sleep};

use super::{
    Caller, RETRY_PAUSE, create, fresh_seed, is_doubtful, keyed, linux, on_machine, read_pages,
    settings,
};
use crate::checker::Promise;

/// Far apart, so that they fall in different parts of whatever maps pages to chunks.
const PAGES: [u64; 8] = [16, 17, 511, 512, 1024, 4099, 9000, 16383];
pub const VOLUME_PAGES: u64 = 16;
/// Each request of unknown fate multiplies the states that the checker must consider.
const MAX_WORK_IN_DOUBT: usize = 2;
const WORK_DOUBT: Duration = Duration::from_secs(13);
const MAX_FORKS: usize = 2;
const MAX_CHECKPOINTS: usize = 2;
/// How long a volume may seem attached, on a host that lags, after its machine was deleted.
const DETACH_TIMEOUT: Duration = Duration::from_secs(40);

/// The promises differ with what was changed since the last save, so clients differ in that.
#[derive(Clone, Copy)]
struct Profile {
    idle_timeout_ms: u64,
    disk_share: f64,
    /// None for a machine without a volume.
    volume_share: Option<f64>,
    call_share: f64,
}

const fn profile(idle_timeout_ms: u64, disk: f64, volume: Option<f64>, calls: f64) -> Profile {
    Profile { idle_timeout_ms, disk_share: disk, volume_share: volume, call_share: calls }
}

pub const KINDS: usize = 8;
const PROFILES: [Profile; KINDS] = [
    // Never saved but by its host's own flushes.
    profile(0, 0.7, None, 0.0),
    // Only memory changes, so it must always be resumed.
    profile(0, 0.0, None, 0.1),
    // A volume write is nearly always in flight.
    profile(0, 0.2, Some(0.9), 0.0),
    profile(0, 0.1, Some(0.05), 0.2),
    profile(2000, 0.5, None, 0.2),
    // Asleep, or on the way there, at about every other request.
    profile(200, 0.5, None, 0.05),
    profile(200, 0.1, Some(0.3), 0.15),
    profile(1000, 0.05, Some(0.6), 0.1),
];

struct Machine {
    name: String,
    has_volume: bool,
    epoch: Option<u64>,
    checkpoints: Vec<String>,
    doubts: Vec<Instant>,
}

impl Machine {
    fn new(name: String, has_volume: bool) -> Self {
        Self { name, has_volume, epoch: None, checkpoints: Vec::new(), doubts: Vec::new() }
    }
}

pub(super) struct Sequential {
    caller: Caller,
    profile: Profile,
    all_calls: bool,
    is_linux: bool,
    volume: Option<String>,
    volume_writes: u64,
    /// Its own machine, then the forks.
    machines: Vec<Machine>,
}

pub fn read_everything() -> Work {
    let reads = |space| PAGES.map(|page| Read { space, page, count: 1 });
    Work { read: [reads(Space::Memory), reads(Space::Disk)].concat(), write: Vec::new() }
}

pub(super) async fn run(caller: Caller, index: usize, all_calls: bool) {
    let mut client = Sequential::new(caller, index, all_calls).await;
    let name = client.caller.fresh_name();
    if let Some(machine) = client.create(name).await {
        client.machines.push(machine);
        client.watch().await;
    }
}

impl Sequential {
    async fn new(mut caller: Caller, index: usize, all_calls: bool) -> Self {
        let profile = PROFILES[index % KINDS];
        let volume = match profile.volume_share {
            Some(_) => caller.make_volume().await,
            None => None,
        };
        let machines = Vec::new();
        Self { caller, profile, all_calls, is_linux: false, volume, volume_writes: 0, machines }
    }

    /// A client whose machine runs Linux, and already serves the probe's calls.
    pub async fn of_linux(
        roost: &std::path::Path,
        caller: Caller,
        index: usize,
    ) -> anyhow::Result<Self> {
        let mut client = Self { is_linux: true, ..Self::new(caller, index, true).await };
        let (name, volume) = (client.caller.fresh_name(), client.volume.as_deref());
        let settings = settings(&name, volume, client.profile.idle_timeout_ms);
        linux::make_probe(roost, &mut client.caller, &name, settings).await?;
        client.machines.push(Machine::new(name, volume.is_some()));
        Ok(client)
    }

    /// Goes on until the trial ends.
    pub async fn watch(mut self) {
        let busy = self.profile.volume_share.is_some_and(|share| share > 0.8);
        while !self.caller.stop.is_cancelled() && !self.machines.is_empty() {
            sleep(Duration::from_millis(rand::random_range(0..if busy { 60 } else { 400 }))).await;
            let which =
                if random_bool(0.7) { 0 } else { rand::random_range(0..self.machines.len()) };
            if random_bool(self.profile.call_share) {
                self.call(which).await;
            } else {
                self.visit(which).await;
            }
        }
    }

    async fn create(&mut self, name: String) -> Option<Machine> {
        let request = keyed(create(&name, self.volume.as_deref(), self.profile.idle_timeout_ms));
        let began = Instant::now();
        loop {
            let answer = self.caller.insist(&request).await?;
            if answer.status.is_success() {
                break;
            } else if began.elapsed() > DETACH_TIMEOUT {
                let detail = format!("{name} and {:?} are free, and yet: {answer}", self.volume);
                self.caller.balancer.recorder.find(Promise::UniqueAttachment, false, detail);
                return None;
            }
            sleep(RETRY_PAUSE).await;
        }
        if rand::random() {
            self.caller.send(&request).await;
        }
        Some(Machine::new(name, self.volume.is_some()))
    }

    /// One request to the guest; and a look at the volume if the epoch has changed.
    async fn visit(&mut self, which: usize) {
        let machine = &mut self.machines[which];
        machine.doubts.retain(|since| since.elapsed() < WORK_DOUBT);
        let (name, has_volume) = (machine.name.clone(), machine.has_volume);
        let may_work = machine.doubts.len() < MAX_WORK_IN_DOUBT;
        let request = match rand::random_range(0..20) {
            0 => read_pages(&name, "disk", 511, 2),
            1 if has_volume => read_pages(&name, "volume", 0, VOLUME_PAGES),
            2.. if may_work => Request::work(&name, &self.work(has_volume)),
            _ => Request::machine(&name, Method::GET, "/"),
        };
        let answer = self.caller.send(&request).await;
        let machine = &mut self.machines[which];
        if request.method == Method::POST && answer.as_ref().is_none_or(is_undecided) {
            machine.doubts.push(Instant::now());
        }
        let epoch = answer.filter(|it| it.status.is_success()).and_then(|it| it.epoch());
        if epoch > machine.epoch {
            machine.epoch = epoch;
            if has_volume {
                self.caller.send(&read_pages(&name, "volume", 0, VOLUME_PAGES)).await;
            }
        }
    }

    fn work(&mut self, has_volume: bool) -> Work {
        let write = |space, page| Write { space, page, count: 1, seed: fresh_seed() };
        let any_page = || PAGES[rand::random_range(0..PAGES.len())];
        let mut work = read_everything();
        work.write.push(write(Space::Memory, any_page()));
        if random_bool(self.profile.disk_share) {
            work.write.push(write(Space::Disk, any_page()));
        }
        if has_volume && random_bool(self.profile.volume_share.unwrap_or_default()) {
            // In turn, so that a write that was lost is not overwritten before it is missed.
            self.volume_writes += 1;
            work.write.push(write(Space::Volume, self.volume_writes % VOLUME_PAGES));
        }
        work
    }

    /// One life-cycle call; none if it did not go through.
    async fn call(&mut self, which: usize) -> Option<()> {
        let Machine { name, epoch, .. } = &self.machines[which];
        let post = |verb| on_machine(Method::POST, name, verb);
        let request = match rand::random_range(0..if self.all_calls { 20 } else { 11 }) {
            0..3 => post("/suspend"),
            3..6 => post("/flush"),
            6 => post("/wake"),
            7 => on_machine(Method::GET, name, ""),
            8 => post("/flush").header("roost-if-epoch", (*epoch)?),
            9 => post("/suspend").header("roost-if-epoch", epoch.as_ref()?.checked_sub(1)?),
            10..13 => return self.checkpoint(which).await,
            13..16 => return self.restore(which).await,
            16..19 => return self.fork(which).await,
            // A new machine would not have the program that answers.
            _ if self.is_linux => return None,
            _ => return self.start_over().await,
        };
        self.caller.send(&request).await.map(drop)
    }

    async fn checkpoint(&mut self, which: usize) -> Option<()> {
        let machine = &mut self.machines[which];
        self.caller.send(&on_machine(Method::GET, &machine.name, "/checkpoints")).await;
        if machine.checkpoints.len() >= MAX_CHECKPOINTS && !self.caller.in_doubt() {
            let oldest = format!("/checkpoints/{}", machine.checkpoints.remove(0));
            self.caller.send(&on_machine(Method::DELETE, &machine.name, &oldest)).await;
        }
        let answer =
            self.caller.make(on_machine(Method::POST, &machine.name, "/checkpoints")).await?;
        machine.checkpoints.push(answer.json::<Value>().ok()?["id"].as_str()?.to_owned());
        Some(())
    }

    fn any_checkpoint(&self, which: usize) -> Option<&String> {
        rand::seq::IndexedRandom::choose(&self.machines[which].checkpoints[..], &mut rand::rng())
    }

    async fn restore(&mut self, which: usize) -> Option<()> {
        let body = json!({"checkpoint": self.any_checkpoint(which)?});
        let request = on_machine(Method::POST, &self.machines[which].name, "/restore").json(&body);
        self.caller.send(&request).await;
        self.visit(which).await;
        Some(())
    }

    async fn fork(&mut self, which: usize) -> Option<()> {
        if self.machines.len() > MAX_FORKS {
            if self.caller.in_doubt() {
                return None;
            }
            let oldest = self.machines.remove(1);
            return self
                .caller
                .insist(&on_machine(Method::DELETE, &oldest.name, ""))
                .await
                .map(drop);
        }
        let child = self.caller.fresh_name();
        let mut body = json!({"name": child});
        if let Some(checkpoint) = self.any_checkpoint(which).filter(|_| rand::random()) {
            body["checkpoint"] = checkpoint.as_str().into();
        }
        let parent = &self.machines[which].name;
        self.caller.make(on_machine(Method::POST, parent, "/fork").json(&body)).await?;
        self.machines.push(Machine::new(child, false));
        Some(())
    }

    /// Deletes its own machine, which the forks must outlive, and gives the volume to a new one.
    /// If that fails the client has nothing left to do.
    async fn start_over(&mut self) -> Option<()> {
        if self.caller.in_doubt() {
            return None;
        }
        let mut machines = std::mem::take(&mut self.machines);
        let mut name = machines[0].name.clone();
        self.caller.insist(&on_machine(Method::DELETE, &name, "")).await?;
        self.caller.send(&Request::machine(&name, Method::GET, "/")).await;
        if self.caller.in_doubt() || rand::random() {
            name = self.caller.fresh_name();
        }
        machines[0] = self.create(name).await?;
        self.machines = machines;
        Some(())
    }
}

/// A guest's own failure, such as a volume write that was not acknowledged, decides nothing either.
fn is_undecided(answer: &Answer) -> bool {
    is_doubtful(Some(answer)) || answer.status.is_server_error() && answer.error_code().is_none()
}
