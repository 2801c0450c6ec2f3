//! The check that the bucket still has what a restore needs. A restore drops a state that may be
//! whole, so its checkpoint is read back first, and refused if it is damaged.
//!
//! That may outlast a call's deadline, so it is a task of its own, which only records its verdict.
//! A call that cannot wait for it gets a 503, and the client's next call joins it. So no restore
//! lands after the deadline of a call that its client may have given up. The owner sees a restore
//! only after the check, and the guest carries on meanwhile.

use std::sync::Arc;

use parking_lot::Mutex;
use roost_chunks::{InUse, Manifest, ReadBack, ReadError};
use roost_fence::FenceError;
use roost_fence::record::{Record, Snapshot};
use roost_store::Class;
use roost_types::tuning::SHORT_PAUSE;
use roost_types::{Code, Epoch, Instant, LogName, Name};

use super::message::Preconditions;
use super::restore_checks::{Check, Checked};
use super::table::Machines;
use crate::calls::{Command, RouteError};
use crate::tuning::machine::{CHECK_KEPT_FOR, LONG_WAIT_FOR_CHECK, MAX_CHECKS_PER_MACHINE};

impl Machines {
    /// Checks a restore before its owner sees it. From then on it may cut other work short, and so
    /// begin, at any moment.
    pub(super) async fn check_ahead(
        self: &Arc<Self>,
        name: &Name,
        command: &Command,
        preconditions: Preconditions,
        deadline: Instant,
    ) -> Result<Checked, RouteError> {
        let Command::Restore { id } = command else { return Ok(Checked::No) };
        let is_refused = |record: Arc<Record>| {
            find(&record, id).is_none()
                || preconditions.only.is_some_and(|epoch| epoch != record.epoch)
                || record
                    .machine()
                    .is_some_and(|it| preconditions.check_caller(it.life(), &it.profile).is_err())
        };
        if self.record(name).is_some_and(is_refused) {
            return Ok(Checked::No);
        }
        let (call, began) = (preconditions.call, self.env.now());
        let epoch = || self.record(name).map(|record| record.epoch);
        let (first_epoch, mut check) = (epoch(), None);
        // An orphan's takeover begins an epoch too, and undoes nothing that a client has built on.
        let row = self.gossip().get(&LogName::machine(name));
        let last_epoch = first_epoch.or(row.and_then(|row| Some(row.machine()?.epoch.next())));
        // The rest of the time is for the restore itself.
        let give_up_at = began + (deadline.max(began) - began) * 2 / 3;
        // Its client may have given up, and gone on to build on a later call.
        let is_overtaken = |seen: Option<Epoch>, check: Option<&Arc<Check>>| {
            self.env.now() - began >= LONG_WAIT_FOR_CHECK
                && (seen > last_epoch || check.is_some_and(|it| *it.asked_by.lock() != call))
        };
        let mut seen = first_epoch;
        let outcome = loop {
            let ended = self.checks.ended.notified();
            check = check.or_else(|| self.join_check(name, id, call));
            let outcome = check.as_ref().and_then(|check| check.outcome.lock().clone());
            seen = seen.max(epoch());
            if first_epoch.is_some() && epoch().is_none() {
                // An epoch may have begun, and the machine have been released, since the last look.
                seen = seen.max(self.last_epoch_here(name));
                let is_overtaken = is_overtaken(seen, check.as_ref());
                return Err(if is_overtaken { overtaken(name) } else { RouteError::Moved(None) });
            }
            if outcome.is_some() || self.env.now() >= give_up_at {
                break outcome;
            }
            let _ = self.env.timeout_at(give_up_at.min(self.env.now() + SHORT_PAUSE), ended).await;
        };
        let refuse = |why: &str| {
            let why = format!("machine {name} was not restored to checkpoint {id}: {why}");
            Err(RouteError::Failed(Code::Unavailable.because(why)))
        };
        let Some(check) = check else {
            return refuse("others of its checkpoints are being read back");
        };
        *check.asked_at.lock() = self.env.now();
        if self.record(name).is_some_and(is_refused) {
            return Ok(Checked::No);
        }
        match outcome {
            None => refuse("that is still being read back from the bucket, so call again"),
            Some(Ok(Checked::Whole)) if is_overtaken(seen, Some(&check)) => Err(overtaken(name)),
            Some(Ok(Checked::Whole)) => {
                check.passed.lock().insert(call);
                Ok(Checked::Whole)
            }
            Some(outcome) => outcome,
        }
    }

    /// The epoch in which this host let go of the machine, unless the replica shows its next owner.
    fn last_epoch_here(&self, name: &Name) -> Option<Epoch> {
        let (row, here) =
            (self.gossip().get(&LogName::machine(name))?, self.lease().incarnation().id);
        row.machine().filter(|it| it.owner.is_none_or(|owner| owner == here)).map(|it| it.epoch)
    }

    /// Joins or begins the check of checkpoint `id`, unless its machine has too many under way.
    fn join_check(
        self: &Arc<Self>,
        name: &Name,
        id: &str,
        call: Option<u64>,
    ) -> Option<Arc<Check>> {
        let (key, mut checks) = ((name.clone(), id.to_owned()), self.checks.all.lock());
        if let Some(check) = checks.get(&key).filter(|check| check.serves(call)) {
            (*check.asked_at.lock(), *check.asked_by.lock()) = (self.env.now(), call);
            return Some(check.clone());
        }
        let its = checks.range((name.clone(), String::new())..).take_while(|it| it.0.0 == *name);
        if its.filter(|(_, check)| check.is_under_way()).count() >= MAX_CHECKS_PER_MACHINE {
            return None;
        }
        let check = Arc::new(Check {
            outcome: Mutex::default(),
            asked_at: Mutex::new(self.env.now()),
            asked_by: Mutex::new(call),
            passed: Mutex::default(),
        });
        checks.insert(key.clone(), check.clone());
        drop(checks);
        self.env.spawn(self.clone().run_check(key, check.clone()));
        Some(check)
    }

    /// Carries `check` out, and keeps it if it passes, until nobody has asked for it for a while.
    async fn run_check(self: Arc<Self>, key: (Name, String), check: Arc<Check>) {
        let forgotten = async || {
            let forget_at = || *check.asked_at.lock() + CHECK_KEPT_FOR;
            while self.env.now() < forget_at() {
                self.env.sleep_until(forget_at()).await;
            }
        };
        let outcome = tokio::select! {
            biased;
            outcome = Box::pin(self.check_restorable(&key.0, &key.1)) => outcome,
            () = forgotten() => Ok(Checked::No),
        };
        let end = || {
            *check.outcome.lock() = Some(outcome.clone());
            self.checks.ended.notify_waiters();
        };
        if outcome == Ok(Checked::Whole) {
            end();
            forgotten().await;
        }
        let mut checks = self.checks.all.lock();
        if checks.get(&key).is_some_and(|it| Arc::ptr_eq(it, &check)) {
            checks.remove(&key);
        }
        drop(checks);
        end();
    }

    /// Fails if checkpoint `id` is damaged.
    async fn check_restorable(&self, name: &Name, id: &str) -> Result<Checked, RouteError> {
        let reader = &ReadBack::new(&self.host.parts.chunks);
        let log = self.fence.log(LogName::machine(name));
        // An orphan is checked before it is taken, so that a refusal leaves it where it was.
        let record = match self.record(name) {
            Some(record) => record,
            None => match log.tail(Class::Waiting).await?.map(|tail| tail.record) {
                Some(last) if self.is_vacant(&last).await? => Arc::new(last),
                _ => return Ok(Checked::No),
            },
        };
        let Some(snapshot) = find(&record, id) else { return Ok(Checked::No) };
        let Some(damage) = self.damage_of(name, &record, &snapshot.usable(), reader).await? else {
            return Ok(Checked::Whole);
        };
        // It may have been deleted meanwhile, and rightly collected.
        let last = match log.tail(Class::Waiting).await {
            Err(error) if error.is_damage() => None,
            tail => tail?.map(|tail| Arc::new(tail.record)),
        };
        let mut latest = last.into_iter().chain(self.record(name));
        if latest.any(|it| it.position >= record.position && find(&it, id) != Some(snapshot)) {
            return Ok(Checked::No);
        }
        tracing::warn!(machine = %name, checkpoint = id, %damage, "a checkpoint is damaged");
        Err(RouteError::Failed(Code::Damaged.because(format!(
            "checkpoint {id} of machine {name} cannot be read: {damage}. Nothing was restored, and \
             `roost fsck` says what to do"
        ))))
    }

    async fn is_vacant(&self, last: &Record) -> Result<bool, FenceError> {
        Ok(self.fence.vacancy(last, &self.lease(), Class::Waiting).await?.is_some())
    }

    /// What is wrong with the part of `snapshot` that a restore would use, if anything.
    async fn damage_of(
        &self,
        name: &Name,
        record: &Record,
        snapshot: &Snapshot,
        reader: &ReadBack,
    ) -> Result<Option<ReadError>, FenceError> {
        let (disk_in_use, nothing) = (self.disk_in_use(name, record), InUse::default());
        let memory = [&snapshot.memory, &snapshot.devices];
        let disk = [&snapshot.disk];
        let (disk, memory) = futures::join!(
            self.read_back(&disk, &disk_in_use, reader),
            self.read_back(&memory, &nothing, reader)
        );
        let (disk, memory) = (disk?, memory?);
        if disk.is_some() || memory.is_none() {
            return Ok(disk);
        }
        // Memory is not resumed once the volume has changed.
        if let Some(volume) = record.machine().and_then(|it| it.settings.volume.as_ref())
            && let Some(tail) = self.fence.log(LogName::volume(volume)).tail(Class::Waiting).await?
            && tail.record.volume().map(|it| it.writes)
                != snapshot.resume.as_ref().map(|it| it.volume_writes)
        {
            return Ok(None);
        }
        Ok(memory)
    }

    async fn read_back(
        &self,
        manifests: &[&Manifest],
        in_use: &InUse,
        reader: &ReadBack,
    ) -> Result<Option<ReadError>, FenceError> {
        // A listing shows a lost pack at once, even one that is not going to be read.
        let packs = manifests.iter().flat_map(|manifest| manifest.packs()).collect();
        if let Some(pack) = self.fence.first_missing(packs, Class::Waiting).await? {
            return Ok(Some(ReadError::Missing(pack)));
        }
        let reads = Vec::from_iter(manifests.iter().map(|it| reader.check(it, in_use)));
        match futures::future::try_join_all(reads).await {
            Err(ReadError::Unavailable(error)) => Err(error.into()),
            read => Ok(read.err()),
        }
    }

    /// What the root disk of the machine in `record` depends on now, as far as that is known.
    fn disk_in_use(&self, name: &Name, record: &Record) -> InUse {
        let status = self.status(name);
        if let Some(gate) = status.as_ref().and_then(|status| status.gate.as_ref()) {
            return gate.disk_in_use();
        }
        let is_saved = status.is_none_or(|status| status.is_asleep());
        let saved = record.machine().filter(|_| is_saved).map(|it| it.saved.disk.clone());
        InUse { manifest: saved.unwrap_or_default(), ..InUse::default() }
    }
}

/// The answer to a restore that a later call has overtaken. It is no 503, which a client would repeat
/// unasked, on top of the later call's work.
pub(crate) fn overtaken(name: &Name) -> RouteError {
    let why = format!("a later call has overtaken this restore of machine {name}");
    RouteError::Failed(Code::Interrupted.because(why))
}

fn find<'a>(record: &'a Record, id: &str) -> Option<&'a Snapshot> {
    let mut checkpoints = record.machine()?.checkpoints.iter();
    checkpoints.find(|checkpoint| checkpoint.id == id).map(|checkpoint| &checkpoint.snapshot)
}
