//! Replays each machine of a sequential client, request by request, against every state it may be
//! in. This is where the promises about the root disk, resumed memory, restores and forks are
//! checked.

use std::collections::{BTreeMap, BTreeSet};

use super::worlds::{Boot, Moments, NOT_RESUMED, State, VolumeWrites, WRONGLY_RESUMED, World};
use crate::checker::call::{Call, Effect, Op, Space};
use crate::checker::faults::{Faults, LATE_RESTORE_US};
use crate::checker::index::Life;
use crate::checker::{Promise, Report, Violation};
use crate::history::{Content, FaultKind, Role};

/// A sequential client keeps few requests in doubt. With more, a replay ends without a verdict.
const MAX_WORLDS: usize = 50_000;
/// Under faults that were not recorded, doubt never expires, and the worlds that a single epoch
/// opens up would fill the memory before they could be counted.
const MAX_LASTING_DOUBTS: usize = 3;

/// What a checkpoint or a fork may have captured.
#[derive(Clone, Default)]
struct Capture {
    states: BTreeSet<State>,
    /// From the sending of the first attempt to the end of the last.
    asked_us: u64,
    answered_us: u64,
}

/// What a fork may start as, by its name and when it was acknowledged.
type Inheritances = BTreeMap<(String, u64), (Capture, bool)>;

pub(super) fn check(lives: &[Life<'_>], faults: &Faults<'_>, report: &mut Report) {
    let mut inheritances = Inheritances::new();
    for life in lives.iter().filter(|life| life.birth.exchange.role == Role::Sequential) {
        check_suspends(life, faults, report);
        let Some(mut replay) = Replay::new(life, faults, &inheritances) else {
            report.unreplayed.push(life.name.to_owned());
            continue;
        };
        for (index, op) in life.ops.iter().enumerate() {
            let is_birth = op.claims() == Some(life.name);
            if !is_birth && !replay.step(op, &life.ops[index..], &mut inheritances, report) {
                break;
            }
        }
    }
}

/// Whether a machine's status says that its state is in the bucket.
fn is_saved(machine: &serde_json::Value) -> bool {
    machine["state"] == "asleep" || machine["state"] == "paused"
}

/// The request after a suspend, or after a status of `asleep`, has to start a new guest, and after
/// one of `paused` at least to thaw the old one, which it may do only in the same epoch.
///
/// That is so unless a stray request got there first. A move or a rescue leaves it asleep. But
/// during a fault the request itself may wake it on one host and be served on the next.
fn check_suspends(life: &Life<'_>, faults: &Faults<'_>, report: &mut Report) {
    let mut stray_until_us = 0;
    for pair in life.ops.windows(2) {
        let [suspend, next] = pair else { continue };
        let is_undisturbed = || faults.during(next.sent_us(), next.done_us()).next().is_none();
        let is_asleep = match suspend.call {
            Call::Status => is_saved(&suspend.json()),
            Call::Suspend => true,
            _ => false,
        };
        let is_same_epoch = match suspend.call {
            Call::Status => suspend.json()["epoch"].as_u64() == next.epoch(),
            _ => suspend.epoch() == next.epoch(),
        };
        if !suspend.is_done() {
            stray_until_us = stray_until_us.max(faults.deadline_us(suspend).max(suspend.done_us()));
        } else if is_asleep
            && (is_same_epoch || is_undisturbed())
            && stray_until_us < suspend.sent_us()
            && let Some(answer) = next.exchange.success().filter(|_| next.is_to_guest())
        {
            let may_thaw = is_same_epoch
                && matches!(suspend.call, Call::Status)
                && suspend.json()["state"] == "paused";
            let wake = answer.wake.as_deref();
            let was_gone = wake != Some("none") && (wake != Some("hot") || may_thaw);
            report.judge(Promise::SuspendSleeps, was_gone, || {
                Violation::shown_by("the guest was still there", &[suspend, next])
            });
        }
    }
}

struct Replay<'a, 'h> {
    life: &'a Life<'h>,
    faults: &'a Faults<'h>,
    moments: Moments,
    worlds: Vec<World>,
    /// Work and restores of unknown fate that may yet happen.
    pending: Vec<&'h Op<'h>>,
    /// By idempotency key while in the making, then checkpoints by id as well.
    captures: BTreeMap<String, Capture>,
    volume: VolumeWrites,
    boot_ids: BTreeSet<String>,
    epoch: Option<u64>,
    /// The last request that the guest answered.
    last_answer: &'h Op<'h>,
    /// The promises that the next look at the machine's state puts to the test.
    at_stake: BTreeSet<Promise>,
}

impl<'a, 'h> Replay<'a, 'h> {
    fn new(life: &'a Life<'h>, faults: &'a Faults<'h>, forks: &Inheritances) -> Option<Self> {
        let mut replay = Self {
            life,
            faults,
            moments: Moments::default(),
            worlds: Vec::new(),
            pending: Vec::new(),
            captures: BTreeMap::new(),
            volume: VolumeWrites::default(),
            boot_ids: BTreeSet::new(),
            epoch: None,
            last_answer: life.birth,
            at_stake: BTreeSet::new(),
        };
        replay.worlds = if life.is_fork() {
            let (capture, had_volume) = forks.get(&(life.name.to_owned(), life.birth.done_us()))?;
            replay.at_stake.insert(Promise::Fork);
            replay.begin_from(capture, life.birth, *had_volume, *had_volume)
        } else {
            vec![replay.moments.begin(State::default(), life.birth, None)]
        };
        Some(replay)
    }

    /// Takes one operation, which is the first of `rest`. False if there is no use in going on.
    fn step(
        &mut self,
        op: &'h Op<'h>,
        rest: &[&Op<'_>],
        forks: &mut Inheritances,
        report: &mut Report,
    ) -> bool {
        if op.effect == Effect::Refused {
            return true;
        }
        if let Some(epoch) = op.epoch() {
            if self.epoch > Some(epoch) {
                return false;
            }
            self.worlds = self.reach(epoch, op, rest);
            self.epoch = Some(epoch);
        }
        self.note_volume_write(op);
        let acted = op.epoch().is_some();
        match &op.call {
            Call::Work(_) | Call::Restore { .. } if !op.is_done() => self.pending.push(op),
            Call::Look | Call::Work(_) | Call::Read(..) if acted => return self.look(op, report),
            Call::Flush if acted => {
                self.worlds.iter_mut().for_each(|world| self.moments.flush_as_asked(world, op))
            }
            Call::Suspend if acted => self.save(op),
            Call::Status if self.fell_asleep(op) => self.save(op),
            Call::Checkpoint => {
                let capture = self.capture(op, rest);
                if let Some(id) = op.json()["id"].as_str() {
                    self.captures.entry(id.to_owned()).or_insert(capture);
                }
                if acted {
                    self.save(op);
                }
            }
            Call::Restore { .. } => {
                self.worlds = self.restored(op);
                self.at_stake = BTreeSet::from([Promise::Restore]);
            }
            Call::Fork { child, checkpoint } => {
                let capture = match checkpoint {
                    Some(id) => self.captures.get(id).cloned(),
                    None => Some(self.capture(op, rest)),
                };
                let inheritance = capture.map(|capture| (capture, self.life.volume().is_some()));
                forks.extend(inheritance.map(|it| ((child.clone(), op.done_us()), it)));
            }
            _ => {}
        }
        let is_swamped = self.pending.len() > MAX_LASTING_DOUBTS
            && self.faults.0.iter().any(|fault| fault.kind == FaultKind::Unknown);
        let can_go_on = !is_swamped && (1..MAX_WORLDS).contains(&self.worlds.len());
        report.unreplayed.extend((!can_go_on).then(|| self.life.name.to_owned()));
        can_go_on
    }

    /// Whether a status says that all that the guest has answered is in the bucket. No fault
    /// excuses saying so untruly.
    fn fell_asleep(&self, status: &Op<'_>) -> bool {
        let (machine, last) = (status.json(), self.last_answer);
        is_saved(&machine)
            && machine["epoch"].as_u64().is_some_and(|epoch| last.epoch() == Some(epoch))
            && last.epoch() == self.epoch
    }

    fn save(&mut self, op: &Op<'_>) {
        self.worlds.iter_mut().for_each(|world| self.moments.save(world, op));
    }

    fn note_volume_write(&mut self, op: &Op<'_>) {
        if op.writes(Space::Volume).next().is_some() {
            let latest_us = if op.is_done() { op.done_us() } else { self.faults.deadline_us(op) };
            self.volume.possible_us = self.volume.possible_us.max(Some(latest_us));
            if op.is_done() {
                self.volume.acknowledged_us = Some(op.sent_us());
            }
        }
    }

    /// The worlds that `op` may find in `epoch`. Each epoch on the way may have begun with a crash,
    /// but a second crash leads nowhere new unless a pending request was handled in between.
    fn reach(&mut self, epoch: u64, op: &Op<'_>, rest: &[&Op<'_>]) -> Vec<World> {
        let (faults, since_us) = (self.faults, self.last_answer.sent_us());
        self.pending.retain(|pending| match pending.call {
            Call::Work(_) => faults.deadline_us(pending) >= since_us,
            _ => pending.done_us().saturating_add(LATE_RESTORE_US) >= since_us,
        });
        let mut worlds = self.worlds.clone();
        // Before the first answer there may have been any number of epochs.
        let risen = self.epoch.map_or(u64::MAX, |last| epoch.saturating_sub(last));
        let testing = self.epoch.is_some() && self.at_stake.is_empty();
        let keeps_disk = faults.hit_only_guests(since_us, op.done_us());
        let machine = op.machine.as_deref().unwrap_or_default();
        let calm_us =
            self.life.is_linux().then(|| faults.memory_flushed_from_us(machine, op.done_us()));
        for _ in 0..risen.min(1 + self.pending.len() as u64) {
            let mut next = Vec::new();
            for restore in self.pending.clone() {
                next.extend(self.restored(restore));
            }
            // An unlawful world is kept only to be recognised, so it need not crash again.
            for mut world in self.handle_pending(worlds, op, None) {
                if keeps_disk {
                    self.moments.flush(&mut world);
                }
                match world.charge {
                    None => next.extend(self.moments.crash(&world, since_us, self.volume, calm_us)),
                    Some(_) => next.push(world),
                }
            }
            worlds = self.moments.distinct(next);
        }
        let next_reply = rest.iter().copied().find(|next| next.reply.is_some());
        let worlds =
            self.handle_pending(worlds, op, next_reply.filter(|next| next.epoch() == Some(epoch)));
        if risen > 0 && testing {
            self.at_stake.extend(worlds.iter().filter_map(|world| Some(world.charge?.0)));
            self.at_stake.insert(Promise::DiskMoment);
        }
        // Linux writes to its volume as it boots.
        let may_boot = |world: &World| {
            world.charge.is_none() && !matches!(self.moments.state(world).boot, Boot::Id(_))
        };
        if self.life.is_linux() && self.life.volume().is_some() && worlds.iter().any(may_boot) {
            self.volume.possible_us = self.volume.possible_us.max(Some(op.done_us()));
        }
        worlds
    }

    /// Adds the worlds in which the guest handles some of the pending work, in any order.
    ///
    /// Eight requests have 109,601 orders. So orders that end in the same state make one world, and
    /// if the guest's next reply is known, with no crash before it, those that it would rule out are
    /// never made.
    fn handle_pending(
        &mut self,
        worlds: Vec<World>,
        before: &Op<'_>,
        next_reply: Option<&Op<'_>>,
    ) -> Vec<World> {
        let mut all = Vec::new();
        for world in worlds {
            let mut latest = vec![world];
            while !latest.is_empty() && all.len() < MAX_WORLDS {
                let mut next = Vec::new();
                for world in &latest {
                    let state = self.moments.state(world);
                    if next_reply.is_none_or(|op| self.pending_work_may_lead(state, op)) {
                        next.extend(self.handle_one(world, before));
                    }
                }
                all.extend(std::mem::replace(&mut latest, self.moments.distinct(next)));
            }
            all.extend(latest);
        }
        all
    }

    /// The worlds in which the guest of `world` has handled one more pending request.
    fn handle_one(&mut self, world: &World, before: &Op<'_>) -> Vec<World> {
        let is_left = |op: &&&Op<'_>| op.work().is_some() && !world.handled.contains(&op.sent_us());
        let handle = |op: &&Op<'_>| {
            let mut world = self.moments.work(world, op, before.sent_us());
            world.handled.insert(op.sent_us());
            world
        };
        self.pending.iter().filter(is_left).map(handle).collect()
    }

    /// Whether one or more pending requests could take `state` to the boot and the counter of the
    /// reply to `op`.
    fn pending_work_may_lead(&self, state: &State, op: &Op<'_>) -> bool {
        let counter = state.counter + u64::from(op.work().is_some());
        let counters = counter + 1..=counter + self.pending.len() as u64;
        op.reply.as_ref().is_some_and(|reply| {
            self.is_same_boot(state, &reply.boot_id) && counters.contains(&reply.counter)
        })
    }

    /// The owner's answer does not say when, or in which epoch, a repeated call or a fork made its
    /// capture, so whatever the machine may have been until its next answer will do.
    fn capture(&mut self, op: &Op<'_>, rest: &[&Op<'_>]) -> Capture {
        let next_epoch = rest.iter().find_map(|op| op.epoch()).unwrap_or(u64::MAX);
        let at_stake = self.at_stake.clone();
        let (mut worlds, now) = (self.reach(next_epoch, op, rest), self.worlds.clone());
        self.at_stake = at_stake;
        worlds.extend(self.handle_pending(now, op, None));
        let key = op.exchange.request.key.clone().unwrap_or_else(|| op.sent_us().to_string());
        let fresh = Capture { asked_us: op.sent_us(), ..Capture::default() };
        let capture = self.captures.entry(format!("key {key}")).or_insert(fresh);
        let lawful = worlds.iter().filter(|world| world.charge.is_none());
        capture.states.extend(lawful.map(|world| self.moments.state(world).resumed()));
        capture.answered_us = op.done_us();
        capture.clone()
    }

    /// The worlds after `op`, if it is a restore of a known checkpoint.
    fn restored(&mut self, op: &Op<'_>) -> Vec<World> {
        let Call::Restore { checkpoint } = &op.call else { return Vec::new() };
        let Some(capture) = self.captures.get(checkpoint).cloned() else { return Vec::new() };
        // One of unknown fate may have come before the volume was changed.
        let must_boot = op.is_done() && self.volume.surely_after(capture.answered_us);
        self.begin_from(&capture, op, must_boot, self.volume.maybe_after(capture.asked_us))
    }

    fn begin_from(
        &mut self,
        from: &Capture,
        op: &Op<'_>,
        must_boot: bool,
        may_boot: bool,
    ) -> Vec<World> {
        let mut worlds = Vec::new();
        for state in &from.states {
            if let Boot::Id(id) = &state.boot {
                self.boot_ids.insert(id.clone());
            }
            let resumed = must_boot.then_some(WRONGLY_RESUMED);
            let booted = (!may_boot).then_some(NOT_RESUMED);
            worlds.push(self.moments.begin(state.clone(), op, resumed));
            worlds.push(self.moments.begin(state.booted(), op, booted));
        }
        worlds
    }

    /// Keeps the worlds that agree with the guest's answer to `op`, and moves them past it.
    fn look(&mut self, op: &'h Op<'h>, report: &mut Report) -> bool {
        let mut worlds = std::mem::take(&mut self.worlds);
        worlds.retain(|world| self.agrees(self.moments.state(world), op));
        let worlds = self.moments.distinct(worlds);
        let evidence = |what| Violation::shown_by(what, &[self.last_answer, op]);
        let Some(likeliest) = worlds.first() else {
            let what = "memory and root disk are in no state that the machine can be in";
            report.violated(self.blame(op), evidence(what));
            return false;
        };
        if let Some((promise, what)) = likeliest.charge {
            report.violated(promise, evidence(what));
            return false;
        }
        if op.work().is_some_and(|work| work.read.iter().any(|run| run.space == Space::Disk)) {
            report.held(Promise::NothingLost);
            std::mem::take(&mut self.at_stake).into_iter().for_each(|it| report.held(it));
        }
        for mut world in worlds {
            let state = self.moments.state(&world);
            if let Some(reply) = op.reply.as_ref().filter(|_| !matches!(state.boot, Boot::Id(_))) {
                let seen = State { boot: Boot::Id(reply.boot_id.clone()), ..state.clone() };
                world = self.moments.advance(&world, seen, op.sent_us());
            }
            if op.work().is_some() {
                world = self.moments.work(&world, op, op.done_us());
            }
            self.worlds.push(world);
        }
        self.boot_ids.extend(op.reply.iter().map(|reply| reply.boot_id.clone()));
        self.last_answer = op;
        true
    }

    fn agrees(&self, state: &State, op: &Op<'_>) -> bool {
        if let (Call::Read(space, first), Some(answer)) = (&op.call, op.exchange.success()) {
            let Some(seeds) = state.pages(*space) else { return true };
            let expected = |page| seeds.get(&page).map_or(Content::Zero, |s| Content::Seed(*s));
            return (*first..u64::MAX).zip(&answer.pages).all(|(page, it)| *it == expected(page));
        }
        let Some(reply) = &op.reply else { return false };
        self.is_same_boot(state, &reply.boot_id)
            && reply.counter == state.counter + u64::from(op.work().is_some())
            && (reply.digest.is_none() || state.digest(op).is_none_or(|d| Some(d) == reply.digest))
    }

    fn is_same_boot(&self, state: &State, boot_id: &str) -> bool {
        match &state.boot {
            Boot::Fresh => !self.boot_ids.contains(boot_id),
            Boot::Unseen => true,
            Boot::Id(id) => id == boot_id,
        }
    }

    /// The promise that an answer from no world at all breaks.
    fn blame(&self, op: &Op<'_>) -> Promise {
        let resumed = op.reply.as_ref().is_some_and(|it| self.boot_ids.contains(&it.boot_id));
        let begun =
            [Promise::Restore, Promise::Fork].into_iter().find(|p| self.at_stake.contains(p));
        match begun {
            Some(promise) => promise,
            None if self.at_stake.is_empty() => Promise::NothingLost,
            None if resumed => Promise::MemoryWithDisks,
            None => Promise::DiskMoment,
        }
    }
}
