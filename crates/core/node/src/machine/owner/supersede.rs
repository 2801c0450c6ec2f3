//! What an owner does about [superseded](crate::machine::superseded) guests: its own, when it finds its machine
//! taken, and that of an earlier owner, when it is offered one.

use std::ops::ControlFlow::{Break, Continue};
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use roost_fence::index::Intent;
use roost_fence::record::{Birth, Checkpoint};
use roost_types::{Code, Epoch, Incarnation, Instant, LogName};

use super::execute::answer;
use super::{Guest, Owner, Step, machine_of};
use crate::calls::{Detail, Report, RouteError, Superseded};
use crate::machine::log_writer::{Contents, Edit, Reply};
use crate::machine::phase::{Next, Phase};
use crate::machine::stopped_guest::StoppedGuest;
use crate::machine::superseded::{self, Exposure};
use crate::machine::transfer::{Arrival, Remains, TakenGuest};

impl Owner<'_> {
    /// Ends this host's ownership of a machine that it has released, deleted or lost.
    pub(super) async fn let_go(mut self) {
        let status = self.status();
        let Some(record) = status.record.clone().filter(|_| status.is_awake()) else {
            self.stop_answering(Next::Nothing).await;
            return self.enter(Phase::Unowned);
        };
        let (machines, name) = (self.context.machines.clone(), self.context.name.clone());
        // Its state may be half uploaded.
        let position = machine_of(&record).birth.position;
        machines.fence.sweep_later(Intent { log: LogName::machine(&name), position });

        self.ownership.is_over.store(true, SeqCst);
        self.log_writer.abandon();
        let must_run = self.wake_at.is_some() || self.gate().is_some() && self.note_crash();
        self.drop_paused_guest().await;
        let remains = match std::mem::replace(&mut self.guest, Guest::Gone(None)) {
            Guest::Running(run) => {
                run.gate.shut();
                Remains::Running(run.gate)
            }
            Guest::Gone(Some(resume)) if !self.has_unstarted_writes => {
                Remains::Captured(StoppedGuest { resume, provenance: self.provenance.clone() })
            }
            Guest::Gone(_) | Guest::Paused { .. } => Remains::Nothing,
        };
        self.enter(Phase::Ended(Next::Nothing));
        self.enter(Phase::Unowned);
        // The guest and the log writer live on, and must not show in what this actor does next.
        let board = std::mem::replace(&mut self.context.status, machines.renew_board(&name));
        let guest = TakenGuest {
            name,
            remains,
            must_run,
            spaces: self.spaces,
            record,
            later_record: board.last_commit.clone(),
            log_writer: self.log_writer,
            _volume_task: self.volume_task,
        };
        guest.set_aside(&machines);
    }

    /// Answers the offer of a `guest`, which its host repeats until the answer names the checkpoint.
    pub(super) async fn keep_superseded(
        &mut self,
        from: Incarnation,
        mut guest: Superseded,
        by: Instant,
        reply: Reply<Report>,
    ) -> Step {
        let record = self.record();
        self.arrivals.retain(|it| !it.is_over() && (it.epoch != guest.epoch || it.from == from.id));
        match superseded::check_offer(machine_of(&record), &guest) {
            Err(refusal) => return answer(reply, Err(RouteError::Failed(refusal))),
            Ok(Some(kept)) => return self.take_back(kept, &guest, reply).await,
            Ok(None) => {}
        }
        self.context.spare_for_longer();
        let epoch = guest.epoch;
        if !self.arrivals.iter().any(|it| it.epoch == epoch) {
            // The count of a volume's writes never goes back, so that memory could never be resumed.
            if guest
                .base
                .resume
                .as_ref()
                .is_some_and(|it| it.volume_writes < self.spaces.volume_writes())
            {
                guest.base = guest.base.without_memory();
                guest.changed_pages[..2].fill(0);
            }
            let (context, log) = (&self.context, self.log_writer.submitter());
            self.arrivals.push(Arrival::begin(&context.machines, &context.name, from, guest, log));
        }
        let arrival = self.arrivals.iter().find(|it| it.epoch == epoch).expect("it has begun");
        let (outcome, env, report) = (arrival.outcome.clone(), self.env.clone(), self.report());
        self.env.spawn(async move {
            drop(reply.send(match env.timeout((by - env.now()) / 2, outcome).await {
                Ok(Ok(Err(error))) => Err(RouteError::Failed(error)),
                _ => Ok(report),
            }));
        });
        Continue(())
    }

    /// Restores the checkpoint that has `guest`, if nobody has seen anything of a later epoch.
    async fn take_back(
        &mut self,
        kept: &Checkpoint,
        guest: &Superseded,
        reply: Reply<Report>,
    ) -> Step {
        let is_kept = |report| Report { detail: Detail::Kept, ..report };
        let exposure = self.context.exposure.clone();
        let knows_volume = self.settings().volume.is_none() || self.spaces.volume.is_some();
        let may_restore = exposure.unseen_since() == Some(kept.epoch)
            && knows_volume
            && self.keeps_checkpoint(&kept.id);
        let Some(resume) = kept.snapshot.resume.as_ref().filter(|_| may_restore) else {
            return answer(reply, Ok(is_kept(self.report())));
        };
        // A request that is in the guest is not cut off. It may yet end with no answer.
        if self.gate().is_some_and(|it| it.close_if_idle(Duration::ZERO, self.env.now()).is_err()) {
            let why = Code::Unavailable.because("its machine has a request to finish");
            return answer(reply, Err(RouteError::Later(why)));
        }
        if !exposure.withdraw(kept.epoch, || self.spaces.seal_volume_at(resume.volume_writes)) {
            self.gate().inspect(|gate| gate.reopen());
            return answer(reply, Ok(is_kept(self.report())));
        }
        self.context.exposure = Exposure::default();
        let console = &self.context.status.console;
        console.note(format_args!("an earlier host has returned; going on from {}", kept.id));
        let edit = Edit::TakeBack { id: kept.id.clone(), went_back: guest.went_back };
        let Ok(report) = self.roll_back(Contents::None, edit).await else { return Break(()) };
        self.spaces.unseal();
        tracing::info!(machine = %self.context.name, epoch = %report.epoch, "took a superseded guest back");
        metrics::counter!("roost_guests_taken_back_total").increment(1);
        if guest.must_run {
            self.mark_to_run(true);
            self.wake_at = Some(self.env.now());
        }
        answer(reply, Ok(is_kept(report)))
    }

    /// The entry that gives the guest of `epoch` more time, unless that was another machine's.
    pub(super) fn await_longer(&self, birth: Birth, epoch: Epoch) -> Edit {
        let is_its_own = machine_of(&self.record()).birth == birth;
        if is_its_own { Edit::AwaitSuperseded(epoch) } else { Edit::None }
    }

    /// Drops the checkpoints of superseded guests that have had their time. Any entry drops the overdue guests.
    pub(super) fn drop_expired(&self) -> Edit {
        let (record, now_unix_ms) =
            (self.record(), self.context.machines.host.parts.bucket.unix_time_ms());
        for (kept, at_unix_ms) in superseded::expiries(&machine_of(&record).checkpoints) {
            if at_unix_ms <= now_unix_ms && self.keeps_checkpoint(&kept.id) {
                self.log_writer.submit(Contents::None, Edit::DropCheckpoint(kept.id.clone()), None);
            }
        }
        Edit::None
    }
}
