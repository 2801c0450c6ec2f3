//! Creating a machine on this host.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use parking_lot::Mutex;
use roost_fence::index::Intent;
use roost_fence::log::{Fenced, Log};
use roost_fence::record::{Birth, ForkAnswer, Holder, Machine, Receipt, Record, State};
use roost_store::Class;
use roost_types::{Code, Kind};

use super::context::{Acquired, ActorContext, answer_repeated_create, lapsed};
use super::message::Envelope;
use crate::calls::{Create, Forked, Offer, RouteError};
use crate::ranking::{can_resume, may_run};

impl ActorContext {
    pub(super) async fn create(
        &mut self,
        log: &Log,
        Offer { create, since }: &Offer,
        envelope: &Envelope,
    ) -> Result<Acquired, RouteError> {
        if !self.machines.is_in_good_standing() {
            // The answer is not `Full`, because this host has room and will soon be allowed to use
            // it.
            return Err(RouteError::Moved(None));
        }
        let admitted = self.machines.host.parts.bucket.limiter().admit_create().await;
        let busy =
            |_| Code::Overloaded.because("more machines are asked for than can be made in time");
        let _permit = admitted.map_err(busy).map_err(RouteError::Failed)?;
        let mut has_slot = self.take_slot(true);
        if has_slot.is_ok() && !self.machines.is_slot_spare().await {
            (self.slot, has_slot) = (None, Err(RouteError::Full));
        }
        // Most names are new, so the first attempt skips reading the log. If that guess is wrong,
        // only an intent record is written.
        let is_guessing = AtomicBool::new(
            has_slot.is_ok()
                && create.settings.volume.is_none()
                && create.life.is_none()
                && self.machines.gossip().get(log.name()).is_none(),
        );
        let volume_refusal = Mutex::new(None);
        log.retry_claim(|| async {
            let (stamp, tail) = match is_guessing.swap(false, Relaxed) {
                true => (None, None),
                false => (
                    self.machines.gossip().get(log.name()).map(|row| row.stamp),
                    log.tail_near(*since, Class::Create).await?,
                ),
            };
            let last = tail.as_ref().map(|tail| &tail.record);
            if let Some(last) = last.filter(|last| last.machine().is_some()) {
                self.machines.replica.observe(log.name(), last);
                return answer_repeated_create(self, last, create)
                    .map(Box::new)
                    .map(Acquired::Repeated)
                    .map(Ok);
            }
            if let Some(tail) = &tail
                && log.has_tombstone_of(create.call, tail, *since).await?
            {
                let why = format!("{} was created, and has been deleted since", log.name());
                return Err(RouteError::Failed(Code::Interrupted.because(why)));
            }
            Record::next_life(last).check_unborn(create.life)?;
            volume_refusal.lock().take().map_or(has_slot.clone(), Err)?;
            if let Err(Fenced) = Box::pin(log.pad_past(last, stamp, Class::Create)).await? {
                return Ok(Err(Fenced));
            }
            match self.write_birth(log, last, create, envelope).await {
                // The volume may have gone to an earlier copy of this very request.
                Err(RouteError::Failed(error))
                    if matches!(error.code, Code::VolumeAttached | Code::NameTaken) =>
                {
                    *volume_refusal.lock() = Some(RouteError::Failed(error));
                    Ok(Err(Fenced))
                }
                outcome => outcome,
            }
        })
        .await
    }

    /// Writes all that must exist before a birth, and then the birth.
    async fn write_birth(
        &self,
        log: &Log,
        last: Option<&Record>,
        create: &Create,
        envelope: &Envelope,
    ) -> Result<Result<Acquired, Fenced>, RouteError> {
        let (machines, class) = (&self.machines, Class::Create);
        let position = last.map(Record::next).unwrap_or_default();
        let birth = Birth::for_call(position, create.call, machines.env.random());
        let epoch = Record::next_epoch(last);

        let intent = Intent { log: log.name().clone(), position };
        let marked = async { Ok(machines.fence.write_intent(&intent, class).await?) };
        let pinned = async {
            let Some(Forked { origin, .. }) = &create.forked else { return Ok(()) };
            let check =
                || machines.host.homes.shares.is_open(&machines.fence, origin, create.image);
            if machines.fence.pin_checked_by(origin, log.name(), birth, class, check).await? {
                return Ok(());
            }
            Err(RouteError::Failed(Code::Unavailable.because("the parent changed during the fork")))
        };
        futures::try_join!(marked, pinned)?;
        let mut volume = None;
        if let Some(name) = &create.settings.volume {
            let holder = Holder { machine: self.name.clone(), birth };
            if let Some(copy) = &create.volume {
                Box::pin(machines.copy_volume(name, copy, (holder, create.request))).await?;
            } else {
                let reserved = machines.reserve_volume(name, holder, &create.settings, epoch);
                volume = Some(Box::new(reserved.await?));
            }
        }
        if let Some(project) = &create.profile.project {
            let checks = &machines.host.project_checks;
            Box::pin(checks.keep(&machines.fence, project, create.project_life)).await?;
        }
        // The deadline is checked on every attempt. Once the caller has given up, it may create the
        // machine elsewhere and delete it again. A birth whose position was chosen before then will
        // find that position taken.
        if !self.lease.is_live() {
            return Err(lapsed());
        }
        let now = machines.env.now();
        if now >= envelope.deadline || !envelope.begin(now) {
            return Err(RouteError::Failed(Code::Unavailable.because("the bucket was too slow")));
        }

        let machine = self.newborn(create, last, birth);
        let claimed = log.claim(last, epoch, State::Machine(Box::new(machine)), class).await;
        if let Ok(writer) = &claimed {
            machines.host.events.record(roost_types::EventKind::Created, &self.name, writer.last());
        }
        Ok(claimed.map(|machine| Acquired::Claimed {
            machine: Box::new(machine),
            volume,
            wakes: false,
        }))
    }

    /// The machine that `create` asks for, as it is at its `birth` after `last`.
    fn newborn(&self, create: &Create, last: Option<&Record>, birth: Birth) -> Machine {
        let (machines, epoch) = (&self.machines, Record::next_epoch(last));
        let owner = self.lease.incarnation().clone();
        let receipt = Receipt {
            request: create.request,
            epoch,
            host: owner.host.clone(),
            parent_epoch: create.forked.as_ref().map(|fork| fork.parent_epoch),
            settings: None,
        };
        let mut machine = Machine::new(
            birth,
            receipt,
            Some(owner),
            create.settings.clone(),
            create.profile.clone(),
            create.forked.as_ref().map(|fork| fork.snapshot.clone()).unwrap_or_default(),
            Vec::new(),
            Vec::new(),
            create.forked.as_ref().map(|fork| fork.origin.clone()),
        );
        // A token that forks its machine is good for the fork, whoever's project that is in.
        machine.mark = create.life.and(last).and_then(Record::next_mark);
        machine.last_sibling.clone_from(&create.last_sibling);
        machine.request_fields = create.request_fields;
        if machine.origin.as_ref().is_some_and(|it| it.parent.kind == Kind::Machine) {
            let (saved, here) = (&machine.saved, &machine.receipt.host);
            let may_take = |host: &_| may_run(host, Some(here));
            machine.fork_answer = Some(ForkAnswer {
                is_memory_kept: saved.resume.is_some()
                    && can_resume(machines.gossip(), &machine.settings, saved.platform, may_take),
                parent_went_back_unix_ms: create.parent_went_back_unix_ms,
            });
        }
        // A sandbox runs from its birth, so its first wake has no mark to write and wait for.
        let now_unix_ms = machines.host.parts.bucket.unix_time_ms();
        machine.keeps_running = create.profile.purpose.is_sandbox()
            && create.profile.timeout_unix_ms.is_some_and(|at| at > now_unix_ms);
        machine
    }
}
