//! Getting a request to its machine's owner, whoever that is or has to become.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use roost_fence::record::Record;
use roost_fence::watch::Verdict;
use roost_gossip::Status;
use roost_model::{Code, Error, Instant, LogName, Name, Position, Result, Row, Run, RunId};
use roost_store::Class;
use serde::{Deserialize, Serialize};

use crate::Node;
use crate::backlog::Held;
use crate::this_run::ThisRun;

/// How long a forward may go unanswered before the owner's lease is looked at.
const SUSPECT_AFTER: Duration = Duration::from_millis(500);
/// How often to look again while a forward stays unanswered and gossip finds nothing wrong.
const SUSPECT_AGAIN_EVERY: Duration = Duration::from_secs(10);
/// A host that ends its own lease still answers what it was asked, within this time.
pub(crate) const LAST_ANSWERS: Duration = Duration::from_secs(1);
/// How often one request may ask the bucket where its machine is.
const LOOK_UP_EVERY: Duration = Duration::from_secs(1);
const OUTAGE_PAUSE: Duration = Duration::from_secs(1);
/// How long a request for an orphan waits for a slot to come free.
const AWAIT_SLOT_FOR: Duration = Duration::from_secs(2);

/// Something to be done at a machine's owner: a request for its address, or a call on it.
pub trait Errand: Send {
    /// What doing it gives.
    type Output: Send;

    /// Does it on this host.
    fn here(&mut self) -> impl Future<Output = Result<Self::Output, Bounce>> + Send;

    /// Has another host do it. The future is dropped if that host's lease ends meanwhile.
    fn there(&mut self, route: Route) -> impl Future<Output = Result<Self::Output, Bounce>> + Send;

    /// Whether it may be tried again, after an attempt that went unanswered.
    fn may_repeat(&self) -> bool;

    /// Whether an orphan needs a free slot for this.
    fn needs_slot(&self) -> bool {
        true
    }
}

/// The way to another host.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Route {
    /// Its peer port.
    pub owner: SocketAddr,
    /// A third host that passes the request on.
    pub via: Option<SocketAddr>,
    /// The run that is meant.
    pub run: RunId,
}

impl Route {
    pub(crate) fn to(run: &Run) -> Self {
        Self { owner: run.address, via: None, run: run.id }
    }
}

/// Why one attempt at an [`Errand`] did not succeed.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Bounce {
    /// No effect: that host is not the owner. This is what it knows instead.
    Moved(Option<Row>),
    /// No effect: that host could not be reached.
    Unreachable,
    /// It may have had effect.
    Unanswered,
    /// Final.
    Failed(Error),
    /// No effect: that host takes no more machines.
    Full,
    /// No effect, and worth trying again until the deadline.
    Later(Error),
}

impl From<Error> for Bounce {
    fn from(error: Error) -> Self {
        let may_pass = error.code.status() == 503 && error.code != Code::Damaged;
        if may_pass { Self::Later(error) } else { Self::Failed(error) }
    }
}

impl From<roost_fence::FenceError> for Bounce {
    fn from(error: roost_fence::FenceError) -> Self {
        match error {
            roost_fence::FenceError::Store(_) => Self::Later(error.into()),
            _ => Self::Failed(error.into()),
        }
    }
}

impl Node {
    /// Runs `errand` at the owner of `name`, rescuing the machine first if it has none.
    ///
    /// No attempt is begun after `deadline`.
    pub async fn dispatch<E: Errand>(
        &self,
        name: &Name,
        deadline: Instant,
        errand: &mut E,
    ) -> Result<E::Output> {
        let mut search = Search::new(name, deadline, errand.needs_slot());
        loop {
            let run = self.this_run();
            let hop = match search.next_hop(&run).await {
                Ok(hop) => hop,
                Err(error) => return Err(search.final_error(error)),
            };
            let outcome = match &hop {
                Hop::Here => errand.here().await,
                Hop::There { peer, route, .. } => {
                    run.unless_ended(*peer, errand.there(*route)).await
                }
            };
            if let Hop::There { peer, route, .. } = &hop {
                match &outcome {
                    Err(Bounce::Unreachable | Bounce::Unanswered) => run.failed_to_reach(*peer),
                    _ => run.reached(*peer, route.via),
                }
            }
            match outcome {
                Ok(output) => return Ok(output),
                Err(Bounce::Failed(error)) => return Err(search.final_error(error)),
                Err(Bounce::Unanswered) if !errand.may_repeat() => {
                    let what = format!("machine {name} or its host failed during the request");
                    return Err(Code::Interrupted.because(what));
                }
                Err(bounce) => search.learn_from(&run, &hop, bounce).await,
            }
        }
    }
}

enum Hop {
    Here,
    There { peer: RunId, route: Route, is_owner: bool },
}

/// What one request has found out so far.
struct Search {
    log: LogName,
    deadline: Instant,
    needs_slot: bool,
    /// The stamp of the row that the last hop was chosen by.
    followed: Option<Position>,
    /// An owner that gossip has not heard of.
    stranger: Option<Run>,
    /// Hosts that could not take the orphan.
    declined: Vec<RunId>,
    /// Whether one of them could not be reached.
    missed_taker: bool,
    held: Option<Held>,
    no_slot_since: Option<Instant>,
    doubts_replica: bool,
    awaits_lookup: bool,
    looked_up_at: Option<Instant>,
    go_round: bool,
    setbacks: u32,
    may_have_acted: bool,
    last_error: Option<Error>,
}

impl Search {
    fn new(name: &Name, deadline: Instant, needs_slot: bool) -> Self {
        Self {
            log: LogName::machine(name),
            deadline,
            needs_slot,
            followed: None,
            stranger: None,
            declined: Vec::new(),
            missed_taker: false,
            held: None,
            no_slot_since: None,
            doubts_replica: false,
            awaits_lookup: false,
            looked_up_at: None,
            go_round: false,
            setbacks: 0,
            may_have_acted: false,
            last_error: None,
        }
    }

    /// Chooses where to try next, waiting for as long as there is nowhere.
    async fn next_hop(&mut self, run: &Arc<ThisRun>) -> Result<Hop> {
        while run.env.now() < self.deadline {
            if let Some(held) = self.held.take_if(|held| run.gossip().has_ended(held.owner)) {
                let now = run.env.now();
                run.env.sleep_until(self.deadline.min(now + held.delay(now))).await;
                continue;
            }
            if run.owns(&self.log.name) {
                return Ok(Hop::Here);
            }
            let Some(row) = self.row(run).await? else {
                self.pause(run).await;
                continue;
            };
            self.followed = Some(row.stamp);
            let hop = match row.machine().and_then(|machine| machine.owner) {
                Some(owner) if !run.gossip().has_ended(owner) => self.hop_to_owner(run, owner),
                _ => self.hop_to_taker(run)?,
            };
            match hop {
                Some(hop) => return Ok(hop),
                None => run.await_verdict().await,
            }
        }
        let name = &self.log.name;
        let late =
            || Code::Unavailable.because(format!("the host of machine {name} is not answering"));
        Err(self.last_error.take().unwrap_or_else(late))
    }

    /// The machine's row, or None if the bucket has to be asked and cannot be just now.
    ///
    /// The replica may lag by any amount, so only the bucket can say that there is no such machine.
    async fn row(&mut self, run: &ThisRun) -> Result<Option<Row>> {
        let known = run.gossip().get(&self.log).filter(|row| row.machine().is_some());
        let now = run.env.now();
        if known.is_some() && !(self.doubts_replica && self.may_look_up(now)) {
            return Ok(known);
        }
        if !run.fleet_lookups.spend_as_one_of(run.fleet_size(), now) {
            // Gossip may bring the row meanwhile. A flood is refused rather than held.
            if known.is_none() && !std::mem::replace(&mut self.awaits_lookup, true) {
                run.allow_lookup()?;
                let why = "this host has yet to learn where the machine is, and lookups are queued";
                self.last_error = Some(Code::Unavailable.because(why));
            }
            return Ok(known);
        }
        self.looked_up_at = Some(now);
        self.doubts_replica = false;
        match run.look_up(&self.log, self.deadline).await {
            Ok(record) => {
                self.stranger = record.machine().and_then(|machine| machine.owner.clone());
                Ok(Some(record.row(&self.log)))
            }
            Err(error) if error.code == Code::NotFound => Err(error),
            Err(error)
                if matches!(error.code, Code::Overloaded | Code::Damaged) && known.is_none() =>
            {
                Err(error)
            }
            Err(error) => {
                self.last_error = Some(error);
                Ok(known)
            }
        }
    }

    fn may_look_up(&self, now: Instant) -> bool {
        self.looked_up_at.is_none_or(|last| now - last > LOOK_UP_EVERY)
    }

    fn hop_to_owner(&mut self, run: &Arc<ThisRun>, owner: RunId) -> Option<Hop> {
        if owner == run.id() {
            return Some(Hop::Here);
        }
        let (verdict, detour) = run.concern(owner);
        let (address, seems_dead) = match (run.gossip().member(owner), &self.stranger) {
            (Some(member), _) => (member.run.address, member.status == Status::Dead),
            // Most likely it died before this host began, and another run has its address.
            (None, _) if verdict != Verdict::Renewing && run.is_unmet(owner) => {
                run.suspect(owner);
                self.hold(run, owner);
                return None;
            }
            (None, Some(stranger)) if stranger.id == owner => (stranger.address, false),
            (None, _) => {
                run.suspect(owner);
                self.doubts_replica = true;
                return None;
            }
        };
        // A request that is sent to a dead host may have to be refused, where one that is held
        // until its lease has spoken can still be served.
        let is_predecessor = address == run.host.config.address;
        if is_predecessor
            || verdict == Verdict::Silent
            || seems_dead && verdict != Verdict::Renewing
        {
            run.suspect(owner);
            self.hold(run, owner);
            return None;
        }
        // A host that has left is about to exit, with whatever it is passing on.
        let detour = detour.filter(|detour| run.third_hosts(owner).contains(detour));
        let via = detour.or_else(|| self.go_round.then(|| run.third_host(owner)).flatten());
        Some(Hop::There {
            peer: owner,
            route: Route { owner: address, via, run: owner },
            is_owner: true,
        })
    }

    fn hold(&mut self, run: &ThisRun, owner: RunId) {
        // A request that was in the dead host's hands until the end has done its waiting.
        if !run.gossip().has_ended(owner) {
            self.held.get_or_insert_with(|| run.lookout.backlog.hold(owner, run.env.now()));
        }
    }

    fn hop_to_taker(&mut self, run: &ThisRun) -> Result<Option<Hop>> {
        let name = &self.log.name;
        match run.takers(name).find(|taker| !self.declined.contains(&taker.run.id)) {
            Some(taker) if taker.run.id != run.id() => {
                let route = Route::to(&taker.run);
                Ok(Some(Hop::There { peer: taker.run.id, route, is_owner: false }))
            }
            Some(_) => Ok(Some(Hop::Here)),
            None if !self.needs_slot && !self.declined.contains(&run.id()) => Ok(Some(Hop::Here)),
            None => {
                let now = run.env.now();
                let why = run.why_no_taker(name, std::mem::take(&mut self.missed_taker));
                let error = Code::Unavailable.because(format!("machine {name} is safe, but {why}"));
                if now - *self.no_slot_since.get_or_insert(now) > AWAIT_SLOT_FOR {
                    return Err(error);
                }
                self.last_error = Some(error);
                self.declined.clear();
                Ok(None)
            }
        }
    }

    async fn learn_from(&mut self, run: &Arc<ThisRun>, hop: &Hop, bounce: Bounce) {
        self.may_have_acted |= bounce == Bounce::Unanswered;
        match (bounce, hop) {
            (Bounce::Moved(Some(row)), _) if Some(row.stamp) > self.followed => {
                run.gossip().learn(row);
                return;
            }
            (Bounce::Full, Hop::Here) => self.declined.push(run.id()),
            (
                bounce @ (Bounce::Full | Bounce::Unreachable | Bounce::Unanswered),
                Hop::There { peer, is_owner: false, .. },
            ) => {
                self.missed_taker |= bounce != Bounce::Full;
                return self.declined.push(*peer);
            }
            (Bounce::Unreachable | Bounce::Unanswered, Hop::There { peer, route, .. }) => {
                self.hold(run, *peer);
                self.go_round = route.via.is_none();
                // If it lives, it may have handed the machine on without our hearing.
                let now = run.env.now();
                self.doubts_replica = self.doubts_replica
                    || run.concern(*peer).0 == Verdict::Renewing
                        && self.may_look_up(now)
                        && run.second_thoughts.spend(now);
            }
            (Bounce::Moved(Some(row)), Hop::There { peer, is_owner: true, .. })
                if row.machine().is_some_and(|machine| machine.owner == Some(*peer)) =>
            {
                // Another run has the owner's address, and reads the bucket each time it is asked.
                run.suspect(*peer);
                self.hold(run, *peer);
                let until = self.deadline.min(run.env.now() + LOOK_UP_EVERY);
                while run.env.now() < until && !run.gossip().has_ended(*peer) {
                    run.await_verdict().await;
                }
                return;
            }
            (Bounce::Moved(_) | Bounce::Full, hop) => {
                // Perhaps another run now has the owner's address.
                if let Hop::There { peer, is_owner: true, .. } = hop {
                    run.suspect(*peer);
                }
                self.doubts_replica = true;
            }
            (Bounce::Later(error), hop) => {
                self.last_error = Some(error);
                if let Hop::There { peer, .. } = hop {
                    run.suspect(*peer);
                }
                // With the bucket away for all, held requests must not keep asking.
                run.await_lease(self.deadline.min(run.env.now() + OUTAGE_PAUSE)).await;
            }
            _ => {}
        }
        self.pause(run).await;
    }

    async fn pause(&mut self, run: &ThisRun) {
        let pause = run.env.jitter(Duration::from_millis(2 << self.setbacks.min(6)));
        self.setbacks += 1;
        run.env.sleep_until(self.deadline.min(run.env.now() + pause)).await;
    }

    fn final_error(&self, error: Error) -> Error {
        if self.may_have_acted { error.after_possible_effect() } else { error }
    }
}

impl ThisRun {
    /// Waits for a forward to `peer` for as long as its lease lasts.
    pub async fn unless_ended<T>(
        self: &Arc<Self>,
        peer: RunId,
        forward: impl Future<Output = Result<T, Bounce>>,
    ) -> Result<T, Bounce> {
        let ended = async {
            let mut suspect_at = self.env.now();
            let status = || self.gossip().member(peer).map(|member| member.status);
            let mut is_doubted = false;
            loop {
                if is_doubted || self.is_silent(peer) {
                    self.await_verdict().await;
                } else {
                    self.env.sleep(SUSPECT_AFTER).await;
                }
                // Most hosts of a large fleet watch no lease, and have only gossip to go by.
                is_doubted = status() != Some(Status::Alive);
                match status() {
                    _ if self.gossip().has_ended(peer) => break,
                    Some(Status::Alive) if self.env.now() < suspect_at => continue,
                    Some(Status::Dead) => self.failed_to_reach(peer),
                    _ => self.suspect(peer),
                }
                suspect_at = self.env.now() + SUSPECT_AGAIN_EVERY;
            }
            if self.gossip().member(peer).is_some_and(|member| member.summary.draining) {
                self.env.sleep(LAST_ANSWERS).await;
            }
        };
        tokio::select! {
            biased;
            outcome = forward => outcome,
            () = ended => Err(Bounce::Unanswered),
        }
    }

    /// The live hosts other than this one and `peer`.
    fn third_hosts(&self, peer: RunId) -> Vec<SocketAddr> {
        let mut others = self.gossip().members();
        others.retain(|m| m.status == Status::Alive && m.run.id != peer && m.run.id != self.id());
        others.into_iter().map(|member| member.run.address).collect()
    }

    pub fn third_host(&self, peer: RunId) -> Option<SocketAddr> {
        let others = self.third_hosts(peer);
        Some(others[(self.env.random() as usize).checked_rem(others.len())?])
    }

    /// Reads what lives at `log` from the bucket, within this host's budget for that.
    pub async fn look_up(&self, log: &LogName, deadline: Instant) -> Result<Record> {
        self.allow_lookup()?;
        metrics::counter!("roost_lookups_total").increment(1);
        self.read(log, deadline).await
    }

    fn allow_lookup(&self) -> Result<()> {
        let flood = || Code::Overloaded.because("too many requests for names that are not known");
        self.lookups.spend(self.env.now()).then_some(()).ok_or_else(flood)
    }

    /// Reads what lives at `log` from the bucket.
    pub async fn read(&self, log: &LogName, deadline: Instant) -> Result<Record> {
        let (hint, log) = (self.known_position(log), self.fence.log(log.clone()));
        let tail = self.env.timeout_at(deadline, log.tail_near(hint, Class::Waiting)).await;
        let late = |_| Code::Unavailable.because("the bucket did not answer in time");
        let tail = tail.map_err(late)??;
        let record = tail.map(|tail| tail.record);
        if let Some(record) = &record {
            self.observe(log.name(), record);
        }
        record.filter(|record| record.birth().is_some()).ok_or_else(|| not_found(log.name()))
    }
}

pub(crate) fn not_found(log: &LogName) -> Error {
    Code::NotFound.because(format!("there is no {log}"))
}
