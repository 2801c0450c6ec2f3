//! What a client is told must have been true at some moment of its call.

use std::collections::BTreeSet;
use std::time::Duration;

use roost_fence::lease::LeaseState;
use roost_fence::record::Record;
use roost_node::MachineInfo;
use roost_types::{Code, Epoch, Error, Kind, LogName, Name};

use super::calls::{Attempt, CallId, Effect, PROMISED_WAIT};
use super::epoch_state::Saved;
use super::projects::is_shown_to;
use super::{Oracle, Trouble, demand};
use crate::client::{Ask, Call, Failure, Reply};
use crate::executor::{ProcessId, waited_for_a_core};

/// How long after a fault has ended it may still cause a retryable error.
const AFTERMATH: Duration = Duration::from_secs(10);
/// Within how long a calm fleet takes over an orphan that nobody asks for.
const UNASKED_RESCUE: Duration = Duration::from_secs(40);

impl Oracle {
    /// The longest that a call has stood still, with no write of its guest's sync and none of these
    /// `uploads`. Otherwise it could hang for as long as the bucket does, and be excused by the last.
    fn time_without_progress<'a>(
        &'a self,
        attempt: &Attempt,
        uploads: impl IntoIterator<Item = &'a Vec<Duration>>,
    ) -> Duration {
        let steps = self.ledger.synced_at.get(&attempt.call.name).into_iter().chain(uploads);
        let mut times = Vec::from_iter(steps.flatten().copied().filter(|at| *at > attempt.began));
        times.extend([attempt.began, self.now()]);
        times.sort_unstable();
        times.windows(2).map(|pair| pair[1] - pair[0]).max().unwrap_or_default()
    }

    /// The uploads behind which the attempt's save may have had to wait its turn: those of a host that has
    /// owned the machine meanwhile, if that host's link was narrow.
    fn uploads_ahead_of(&self, attempt: &Attempt) -> impl Iterator<Item = &Vec<Duration>> {
        let records = self.records_since(&LogName::machine(&attempt.call.name), attempt.commits);
        let owners = records.into_iter().filter_map(|it| it?.machine()?.owner.as_ref());
        let hosts = BTreeSet::from_iter(owners.map(|it| self.leases[&it.id].holder));
        let was_narrow = |&host: &ProcessId| {
            self.troubles.any_since(attempt.began, |it| it == Trouble::NarrowLink(host))
        };
        hosts.into_iter().filter(was_narrow).filter_map(|host| self.ledger.uploads.get(&host))
    }

    /// When the attempt's machine was last claimed from an owner that had failed within
    /// [`PROMISED_WAIT`] of the arrival. A hand-over is no such claim.
    fn failed_over_at(&self, attempt: &Attempt) -> Option<Duration> {
        let owner = |record: &Record| Some(record.machine()?.owner.as_ref()?.id);
        self.logs.get(&attempt.log())?.windows(2).rev().find_map(|pair| {
            let (old, new, claimed) =
                (owner(&pair[0].record)?, owner(&pair[1].record)?, pair[1].at);
            let lease = &self.leases[&old];
            let lost = lease.lost_at.filter(|at| new != old && *at <= claimed)?;
            let failed = self.troubles.stopped_since(lease.holder, lost).unwrap_or(lost);
            (failed.abs_diff(attempt.began) <= PROMISED_WAIT).then_some(claimed)
        })
    }

    pub(crate) fn call_ended(&mut self, id: CallId, outcome: &Result<Reply, Failure>) {
        tracing::info!(id = id.0, ?outcome, "answer");
        self.ledger.attempts[id.0].outcome = Some(outcome.clone());
        self.ledger.attempts[id.0].ended = Some(self.now());
        let attempt = &self.ledger.attempts[id.0];
        let waited = self.now() - attempt.began;
        let was_stopped = self.troubles.any_since(attempt.began, |it| {
            it == Trouble::Paused(attempt.entry) || it == Trouble::Starved(attempt.entry)
        });
        // A call's time counts from when its data last moved, and a guest may think for as long as
        // it likes.
        let moves_data = matches!(
            attempt.call.ask,
            Ask::Suspend
                | Ask::Flush
                | Ask::Checkpoint
                | Ask::Fork { .. }
                | Ask::ForkMany { .. }
                | Ask::Reboot
        );
        let name = &attempt.call.name;
        let has_volume = |record: Option<&Record>| {
            record.and_then(Record::machine).is_some_and(|it| it.settings.volume.is_some())
        };
        let idle = match attempt.call.ask {
            _ if moves_data => {
                let uploads = self.uploads_ahead_of(attempt).chain(self.ledger.moves.get(name));
                self.time_without_progress(attempt, uploads)
            }
            // These move no data but that of the sync which a volume is owed.
            Ask::Restore(_) | Ask::Delete
                if self.ever(attempt, &LogName::machine(name), has_volume) =>
            {
                self.time_without_progress(attempt, None)
            }
            // The promise counts from when the machine has a live owner. A host counts from the arrival,
            // so only its wait for a core to refuse on may use the difference.
            Ask::Request(_) => self.failed_over_at(attempt).map_or(waited, |claimed| {
                let owned_for = self.now() - claimed.max(attempt.began);
                owned_for.max(waited.saturating_sub(waited_for_a_core()))
            }),
            _ => waited,
        };
        let is_in_time = idle <= PROMISED_WAIT || was_stopped || attempt.deliveries > 0;
        demand!(
            self,
            is_in_time,
            "answer-in-time",
            "{id:?} {:?} took {waited:?}",
            attempt.call.ask
        );
        match outcome {
            Ok(reply) => {
                self.check_epoch(id, attempt, reply);
                self.check_success(id, attempt, reply);
                self.check_success_in_project(id, attempt);
                self.note_success(id, reply);
            }
            Err(Failure::Error(error)) => {
                self.check_error(id, attempt, error);
                if let Ask::ForkMany { .. } = attempt.call.ask {
                    self.check_forks_are_named(id, attempt, error);
                }
                if attempt.lacked_room() {
                    self.check_lack_of_room(id);
                }
                if !self.is_measured {
                    self.check_causes();
                }
                self.count(if error.code.is_retryable() { "retryable errors" } else { "refusals" });
            }
            Err(Failure::NoAnswer) => {}
        }
    }

    /// Whether `holds` of the last record of `log` at some moment of the attempt.
    pub(super) fn ever(
        &self,
        attempt: &Attempt,
        log: &LogName,
        holds: impl Fn(Option<&Record>) -> bool,
    ) -> bool {
        let records = self.records_since(log, attempt.commits).into_iter();
        let exists = |it: &&Record| {
            it.birth().is_some()
                && it.awaited_fork().is_none_or(|it| self.was_born(it, attempt.commits))
        };
        records.map(|record| record.filter(exists)).any(holds)
    }

    fn check_epoch(&self, id: CallId, attempt: &Attempt, reply: &Reply) {
        let (call, epoch) = (&attempt.call, reply.epoch);
        let log = LogName::machine(&call.name);
        match call.ask {
            Ask::Create { .. } | Ask::ForkMany { .. } | Ask::CreateVolume | Ask::DeleteVolume => {
                return;
            }
            // It may come from a replica that lags.
            Ask::Status => return,
            _ => {}
        }
        // A repeated fork or checkpoint tells of the first time.
        let is_retold = matches!(call.ask, Ask::Fork { .. } | Ask::Checkpoint);
        let attempt = if is_retold { &self.ledger.attempts[attempt.first.0] } else { attempt };
        let floor = attempt.answered;
        demand!(self, epoch >= floor, "epoch-order", "{id:?} got epoch {epoch} after {floor}");
        let was = |epoch| self.ever(attempt, &log, |it| it.is_some_and(|it| it.epoch == epoch));
        demand!(self, was(epoch), "epoch-order", "{id:?} got epoch {epoch}, which was over");
        let fits = call.if_epoch.is_none_or(was);
        demand!(self, fits, "if-epoch", "{id:?} acted, but not in {:?}", call.if_epoch);
    }

    fn check_success(&self, id: CallId, attempt: &Attempt, reply: &Reply) {
        let name = &attempt.call.name;
        let first = &self.ledger.attempts[attempt.first.0];
        let epoch_state = self.epoch_states.get(&(name.clone(), reply.epoch));
        // What the guest had made when the call began, if that was in `epoch`.
        let made = |it: &Attempt, epoch| it.state.filter(|it| it.0 == epoch).map(|it| it.1);
        let (owed, saved) =
            (made(attempt, reply.epoch), epoch_state.map_or(&[][..], |it| &it.saved));
        let is_saved = owed.is_none_or(|owed| saved.iter().any(|it| it.covers(owed)));
        let is_kin = |other: &CallId| self.ledger.attempts[other.0].first == attempt.first;
        let mut caused = self.ledger.events.iter().filter(|it| it.suspects.iter().any(is_kin));
        let (promise, holds) = match &attempt.call.ask {
            Ask::Request(_) => ("address", attempt.deliveries > 0),
            Ask::Status if reply.is_asleep => ("asleep", is_saved),
            Ask::Status | Ask::Wake => return,
            Ask::Suspend => {
                let mut overtaken = epoch_state.into_iter().flat_map(|it| self.overtaken(it));
                let is_void = owed.is_some_and(|owed| overtaken.any(|it| it.covers(owed)));
                ("memory-resumed", is_saved || is_void)
            }
            Ask::Reboot => {
                let has_no_memory = saved.first().is_some_and(|it| it.memory.is_none());
                ("reboot", has_no_memory && reply.epoch > attempt.answered)
            }
            Ask::Flush => (
                "disk-flushed",
                owed.is_none_or(|owed| saved.iter().any(|it| it.root >= owed.disks.root)),
            ),
            Ask::Checkpoint => {
                let is_recent = |epoch, kept: Saved| {
                    epoch == reply.epoch && made(first, epoch).is_none_or(|it| kept.covers(it))
                };
                let id = reply.checkpoint.as_deref().unwrap_or_default();
                ("restore", self.ledger.kept(name, id, is_recent))
            }
            Ask::Restore(id) => {
                let began_with = epoch_state.map(|epoch_state| epoch_state.saved[0]);
                let is_back = self.ledger.kept(name, id, |_, kept| Some(kept) == began_with);
                ("restore", is_back && reply.epoch > attempt.answered)
            }
            Ask::Create { .. } | Ask::Fork { .. } => {
                let is_it = |name: &Name| reply.made.as_ref().is_some_and(|made| made.0 == *name);
                self.check_sole_maker(id, attempt, reply);
                (
                    "unique-name",
                    caused.any(|it| is_it(&it.name) && matches!(it.effect, Effect::Born { .. })),
                )
            }
            Ask::ForkMany { .. } => ("idempotency", self.is_one_set(attempt, reply)),
            Ask::Delete | Ask::DropCheckpoint(_) | Ask::CreateVolume | Ask::DeleteVolume => {
                ("deleted-stays", caused.next().is_some())
            }
        };
        demand!(self, holds, promise, "{id:?} {:?} got {reply:?}, untruly", attempt.call);
    }

    /// Two calls that are not repeats of each other never make the same machine.
    fn check_sole_maker(&self, id: CallId, attempt: &Attempt, reply: &Reply) {
        if self.is_measured {
            return;
        }
        for (index, other) in self.ledger.attempts.iter().enumerate() {
            let is_same = matches!(&other.outcome, Some(Ok(it)) if it.made == reply.made);
            let is_alone = !is_same || other.first == attempt.first;
            let differs = is_same && matches!(&other.outcome, Some(Ok(it)) if it != reply);
            demand!(self, !differs, "idempotency", "{id:?} got {reply:?}, unlike call {index}");
            demand!(self, is_alone, "unique-name", "{id:?} and call {index} made {:?}", reply.made);
        }
    }

    fn note_success(&mut self, id: CallId, reply: &Reply) {
        let Attempt { call, entry, first, .. } = &self.ledger.attempts[id.0];
        let (name, epoch) = reply.made.clone().unwrap_or((call.name.clone(), reply.epoch));
        let is_request = matches!(call.ask, Ask::Request(_));
        let seen = (call.name.clone(), call.ask.clone());
        if !matches!(call.ask, Ask::Status | Ask::CreateVolume | Ask::DeleteVolume) {
            let answered = self.ledger.answered.entry(name.clone()).or_default();
            *answered = epoch.max(*answered);
            if !is_request && *first == id {
                let shown = self.ledger.shown.entry((*entry, name)).or_default();
                *shown = (epoch, call.ask == Ask::Delete).max(*shown);
            }
        }
        self.epoch_was_seen(&seen.0, reply.epoch, Some(&seen.1));
        self.count(if is_request { "requests answered" } else { "calls answered" });
    }

    fn check_error(&self, id: CallId, attempt: &Attempt, error: &Error) {
        let (call, ask) = (&attempt.call, &attempt.call.ask);
        let log = attempt.log();
        let volume = match ask {
            Ask::Create { settings, .. } => {
                settings.volume.as_ref().map(|it| it.within(call.project.as_ref()))
            }
            _ => Some(call.name.clone()),
        };
        let volume = volume.as_ref();
        let is_write = matches!(ask, Ask::Request(work) if !work.is_read());
        let had_effect = is_write && attempt.deliveries > 0 && error.code.status() != 502;
        demand!(self, !had_effect, "refusal-no-effect", "{id:?} reached the guest, got {error:?}");
        let (promise, is_true) = match (error.code, ask) {
            (Code::NotFound, _) => ("never-404", self.lacked_something(attempt, &log, volume)),
            (Code::NameTaken, Ask::Fork { child, .. }) => {
                let mut logs = self
                    .copies_meant_by(attempt, &log)
                    .into_iter()
                    .chain([LogName::machine(child)]);
                ("unique-name", logs.any(|log| self.ever(attempt, &log, |it| it.is_some())))
            }
            (code @ (Code::NameTaken | Code::Unprocessable), Ask::ForkMany { count, .. }) => {
                ("idempotency", self.may_lack_its_moment(attempt, *count, code))
            }
            (Code::NameTaken, _) => ("unique-name", self.ever(attempt, &log, |it| it.is_some())),
            (Code::VolumeAttached, _) => {
                let has = |it: &Record| {
                    it.machine().is_some_and(|it| it.settings.volume.as_ref() == volume)
                };
                let mut machines = self.logs.keys().filter(|log| log.kind == Kind::Machine);
                (
                    "unique-attachment",
                    machines.any(|log| self.ever(attempt, log, |it| it.is_some_and(has))),
                )
            }
            (Code::EpochMismatch, _) => {
                ("if-epoch", self.ever(attempt, &log, |it| it.map(|it| it.epoch) != call.if_epoch))
            }
            (Code::FleetFull, Ask::ForkMany { count, .. }) => {
                ("slots", self.fewest_free_slots(attempt) < *count as usize)
            }
            (Code::FleetFull, _) => ("slots", self.fewest_free_slots(attempt) == 0),
            // `check_lack_of_room` judges these.
            (Code::QuotaExceeded, _) => return,
            (Code::Unprocessable, Ask::Fork { .. }) if call.copy.is_some() => {
                let has_none =
                    |it: &Record| it.machine().is_some_and(|it| it.settings.volume.is_none());
                ("answer-shape", self.ever(attempt, &log, |it| it.is_some_and(has_none)))
            }
            (code, _) if code.is_retryable() => {
                ("all-answer", self.is_excused(attempt, &log, code))
            }
            _ => ("answer-shape", false),
        };
        demand!(self, is_true, promise, "{id:?} {ask:?} of {} got {error:?}", call.name);
    }

    /// Whether something that the attempt names was not there for it, at some moment.
    fn lacked_something(&self, attempt: &Attempt, log: &LogName, volume: Option<&Name>) -> bool {
        let is_shown = |it: &Record| is_shown_to(&attempt.call, log, it);
        match &attempt.call.ask {
            Ask::Create { .. } => {
                let is_absent =
                    |name| self.ever(attempt, &LogName::volume(name), |it| it.is_none());
                volume.is_some_and(is_absent) || self.lacked_its_project(attempt)
            }
            Ask::CreateVolume => self.lacked_its_project(attempt),
            Ask::Restore(id) | Ask::DropCheckpoint(id) | Ask::Fork { checkpoint: Some(id), .. } => {
                let has = |it: &Record| {
                    it.machine().is_some_and(|it| it.checkpoints.iter().any(|it| it.id == *id))
                };
                self.ever(attempt, log, |it| !it.is_some_and(|it| is_shown(it) && has(it)))
            }
            _ => self.ever(attempt, log, |it| !it.is_some_and(is_shown)),
        }
    }

    /// How many slots were free throughout the attempt, on hosts that held a lease and were willing for
    /// all of it. No fault excuses a 507: it is final.
    fn fewest_free_slots(&self, attempt: &Attempt) -> usize {
        let hosts = self
            .leases
            .iter()
            .filter(|(_, lease)| lease.state == LeaseState::Held && lease.began_at < attempt.began)
            // Only a listing can show a host that has just joined, so a wrong one hides its slots.
            .filter(|(_, lease)| lease.unlisted_at.is_none_or(|at| at < attempt.began));
        // A try at a lease that timed out may land later. Its host has no more slots for that.
        let hosts = BTreeSet::from_iter(hosts.map(|(_, lease)| lease.holder));
        let was_willing =
            |host: &ProcessId| self.ledger.unwilling.get(host).is_none_or(|it| *it < attempt.began);
        let free = |host| self.slots.saturating_sub(self.most_owned_at_once(host, attempt.commits));
        hosts.into_iter().filter(was_willing).map(free).sum()
    }

    /// The most machines that `host` has had at one moment since commit number `since`, under a lease
    /// that it still holds.
    fn most_owned_at_once(&self, host: ProcessId, since: u64) -> usize {
        let is_its = |record: &Record| {
            record.machine().and_then(|it| self.holder(it.owner.as_ref()?.id)) == Some(host)
        };
        let owned_after = |number| {
            let lasts =
                self.logs.values().filter_map(|it| it.iter().rfind(|it| it.number <= number));
            lasts.filter(|it| is_its(&it.record)).count()
        };
        (since..=self.commits).map(owned_after).max().unwrap_or(0)
    }

    /// Notes that `host` is about to be told to take no machines, or has been told to take them
    /// again. Returns whether it was unwilling before.
    pub(crate) fn set_unwilling(&mut self, host: ProcessId, is_unwilling: bool) -> bool {
        let until = if is_unwilling { Duration::MAX } else { self.now() };
        self.ledger.unwilling.insert(host, until) == Some(Duration::MAX)
    }

    /// Whether a log that the attempt needs has been overloaded at `since` or later.
    fn was_overloaded(&self, attempt: &Attempt, log: &LogName, since: Duration) -> bool {
        let mut needed = vec![log.clone()];
        match &attempt.call.ask {
            Ask::Fork { child, .. } => needed.push(LogName::machine(child)),
            Ask::Create { settings, .. } => {
                needed.extend(settings.volume.iter().map(LogName::volume))
            }
            _ => {}
        }
        // A machine's new owner claims its volume, and a volume's new holder looks for its last.
        let records = needed.iter().flat_map(|log| self.records_since(log, attempt.commits));
        let partner = |record: &Record| match record.volume() {
            Some(volume) => Some(LogName::machine(&volume.holder.as_ref()?.machine)),
            None => record.machine()?.settings.volume.as_ref().map(LogName::volume),
        };
        let partners: Vec<_> = records.flatten().filter_map(partner).collect();
        let mut times =
            needed.iter().chain(&partners).filter_map(|it| self.ledger.overloaded.get(it));
        times.any(|at| *at >= since)
    }

    /// Whether the attempt is only for the epoch that its machine was in, and that epoch's lease
    /// has ended. It can then neither be carried out nor get 409.
    fn names_an_orphans_epoch(&self, attempt: &Attempt, log: &LogName) -> bool {
        let since = attempt.began.saturating_sub(UNASKED_RESCUE);
        self.ever(attempt, log, |record| {
            let record = record.filter(|it| Some(it.epoch) == attempt.call.if_epoch);
            let owner = record.and_then(|it| it.machine()?.owner.as_ref());
            owner.is_some_and(|owner| {
                let is_recent = self.leases[&owner.id].changed_at >= since
                    || self.troubles.any_since(since, |_| true);
                self.holder(owner.id).is_none() && is_recent
            })
        })
    }

    /// The host that has owned the machine ever `since`, under a lease that it still holds, if the
    /// attempt needs no host but that one and its own.
    fn steady_owner(&self, attempt: &Attempt, log: &LogName, since: Duration) -> Option<ProcessId> {
        if matches!(attempt.call.ask, Ask::Create { .. } | Ask::Fork { .. } | Ask::ForkMany { .. })
        {
            return None;
        }
        let commits = self.logs.get(log)?;
        let first = commits.partition_point(|it| it.at < since).checked_sub(1)?;
        let mut owners =
            commits[first..].iter().map(|it| Some(it.record.machine()?.owner.as_ref()?.id));
        let owner = owners.next()??;
        let holder = self.holder(owner).filter(|_| owners.all(|it| it == Some(owner)))?;
        // A dead host's lease stays held until others have ended it.
        (!self.troubles.was_killed(holder) && !self.ended_hosts.contains(&holder)).then_some(holder)
    }

    /// Whether a fault, a lack of slots, overload or a rival call accounts for a retryable error.
    fn is_excused(&self, attempt: &Attempt, log: &LogName, code: Code) -> bool {
        let is_rival = |other: &Attempt| {
            let Call { name, ask, .. } = &other.call;
            let ends_it = *name == attempt.call.name
                && matches!(ask, Ask::Delete | Ask::Reboot | Ask::Restore(_) | Ask::DeleteVolume);
            // A fork is a create of its child, and the same delete interrupts either.
            let deletes_its_child = *ask == Ask::Delete
                && match &attempt.call.ask {
                    Ask::Fork { child, .. } => child == name,
                    Ask::ForkMany { .. } => self.births_of(attempt).any(|(child, _)| child == name),
                    _ => false,
                };
            (ends_it || deletes_its_child)
                && (other.outcome.is_none() || other.began + PROMISED_WAIT >= attempt.began)
        };
        let since = attempt.began.saturating_sub(AFTERMATH);
        let earliest = since.saturating_sub(self.extra_wait_for_the_dead());
        let owner = self.steady_owner(attempt, log, earliest);
        let matters = |trouble| match (trouble, owner) {
            (Trouble::OneGuest(guest), Some(_)) => *self.name_of(guest) == attempt.call.name,
            (Trouble::Shortage, Some(_)) => false,
            (_, Some(owner)) => trouble.host().is_none_or(|it| it == owner || it == attempt.entry),
            (_, None) => true,
        };
        self.is_crowded && owner.is_none()
            || self.troubles.any_since(earliest, matters)
            || code == Code::Unavailable && self.names_an_orphans_epoch(attempt, log)
            || self.was_overloaded(attempt, log, since)
            || code == Code::Interrupted && self.ledger.attempts.iter().any(is_rival)
    }

    /// A host's list shows the effect of every call that it has answered.
    pub(crate) fn was_listed(&mut self, host: ProcessId, listed: &[MachineInfo]) {
        for ((_, name), &(epoch, is_deleted)) in
            self.ledger.shown.iter().filter(|(it, _)| it.0 == host)
        {
            let floor = if is_deleted { epoch.next() } else { epoch };
            let is_shown = match listed.iter().find(|machine| machine.name == *name) {
                Some(machine) => machine.epoch >= floor,
                None => self.was_deleted_since(name, epoch),
            };
            demand!(self, is_shown, "own-writes", "{host:?} no longer lists {name} as it answered");
        }
    }

    fn was_deleted_since(&self, name: &Name, epoch: Epoch) -> bool {
        let mut records = self.records_since(&LogName::machine(name), 0).into_iter().flatten();
        records.any(|record| record.birth().is_none() && record.epoch >= epoch)
    }
}

#[cfg(test)]
mod tests {
    use roost_types::Settings;

    use super::*;
    use crate::{Chance, Setup, Work, World, name};

    /// A request arrives, and its machine's owner is paused after `paused_s`. The request is refused after
    /// `refused_s`, with no wait for a core. Gives the promise that this breaks, and whether the claim counted.
    fn refuse_after_a_failover(paused_s: u64, refused_s: u64) -> (Option<&'static str>, bool) {
        let mut has_counted = false;
        let setup = Setup { hosts: 3, ..Setup::default() };
        let outcome = World::run(Chance::new(0), setup, async |world| {
            world.gather().await;
            let create = Ask::Create { settings: Settings::default(), is_named: true };
            world.call(create.of(&name("m"))).await.expect("it is free");
            let record = world.oracle().tail(&LogName::machine(&name("m"))).cloned();
            let owner = record.and_then(|it| it.machine()?.owner.clone()).expect("it has one");
            let (owner, others): (Vec<_>, Vec<_>) =
                world.hosts().into_iter().partition(|it| it.name == owner.host);
            let (request, began) = (Ask::Request(Work::Read).of(&name("m")), world.now());
            let after = |seconds| began + Duration::from_secs(seconds);
            let id = world.oracle().call_began(&request, others[0].process.id());
            world.executor.sleep_until(after(paused_s)).await;
            let _paused = world.pause(&owner[0]);
            world.call_at(&others[0], request).await.expect("it fails over");
            assert!(world.now() < after(refused_s));
            world.executor.sleep_until(after(refused_s)).await;
            let mut oracle = world.oracle();
            let claimed = oracle.failed_over_at(&oracle.ledger.attempts[id.0]);
            has_counted = claimed.is_some_and(|at| after(refused_s) - at < PROMISED_WAIT);
            assert_eq!(waited_for_a_core(), Duration::ZERO);
            oracle.call_ended(id, &Err(Failure::Error(Code::Unavailable.because("made up"))));
        });
        (outcome.violation.map(|it| it.promise), has_counted)
    }

    #[test]
    fn a_failover_excuses_no_late_refusal_that_did_not_wait_for_a_core() {
        assert_eq!(refuse_after_a_failover(1, 9), (None, true));
        assert_eq!(refuse_after_a_failover(1, 12), (Some("answer-in-time"), true));
    }

    #[test]
    fn a_failover_does_not_count_for_a_request_that_was_late_before_it() {
        assert_eq!(refuse_after_a_failover(11, 20), (Some("answer-in-time"), false));
    }
}
