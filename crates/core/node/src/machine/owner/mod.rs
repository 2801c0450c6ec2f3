//! A machine's life on its owner. The owner selects one event at a time, and handles it.
//!
//! It rests in one of three [`Phase`]s: asleep, paused or running. Work that waits for the guest is a
//! series of steps, each a phase of its own, in which `events` goes on reading the mailbox.

mod adopt;
mod alarm;
mod capture;
mod dormancy;
mod end_run;
mod events;
mod execute;
mod fence_volume;
mod finish_requests;
mod flush;
mod flush_schedule;
mod fork_volume;
mod keep_running;
mod last_sync;
mod offer;
mod pause;
mod periodic_sync;
mod reasons;
mod reclaim;
mod roll_back;
mod sleepers_sync;
mod stager;
mod staging;
mod supersede;
mod sync;
mod sync_progress;
mod tick;
mod timer;
mod waiting;
mod wake;

use std::collections::VecDeque;
use std::ops::ControlFlow;
use std::ops::ControlFlow::{Break, Continue};
use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use parking_lot::Mutex;
use roost_fence::log::Writer;
use roost_fence::record::{Machine, Record, Resume};
use roost_types::tuning::REQUEST_DEADLINE;
use roost_types::{Env, Epoch, Instant, Settings, Task};

use self::alarm::Alarms;
use self::events::Event;
use self::fence_volume::Unfenced;
use self::flush_schedule::FlushSchedule;
use self::offer::Offer;
use self::periodic_sync::PeriodicSync;
use self::roll_back::{Damage, Loss};
use self::timer::Timer;
use super::context::ActorContext;
use super::disks::Spaces;
use super::gate::RequestGate;
use super::log_writer::{LogWriter, WriterFailure, checkpoint};
use super::message::Message;
use super::ownership::{Claim, Ownership};
use super::phase::{Phase, StartStep, WakeFor};
use super::recovery_point::RecoveryPoint;
use super::sealed;
use super::status::Status;
use super::stopped_guest::Provenance;
use super::transfer::Arrival;
use crate::admission::{PausedGuest, WakeHistory};
use crate::calls::{Detail, Report};

/// Whether the owner still has the machine.
type Step = ControlFlow<()>;

pub(super) struct Owner<'a> {
    context: &'a mut ActorContext,
    env: Env,
    timer: Timer,
    log_writer: LogWriter,
    ownership: Arc<Ownership>,
    spaces: Spaces,
    /// Whether the takeover prefetched for the coming wake. Those reads make that wake a cold one.
    was_prefetched: bool,
    /// Whether a guest whose start was cut short has written to the disks in this epoch.
    has_unstarted_writes: bool,
    /// The epoch in which a damaged machine was taken, only to be restored or deleted.
    damaged_in: Option<Epoch>,
    /// This is boxed to keep a sleeping machine's task small.
    damage: Option<Box<Damage>>,
    /// Whether the last guest that was let start did not.
    has_failed_start: bool,
    /// How many starts have been cut short since one last ran to its end.
    starts_cut_short: u32,
    /// The latest calls that have had a long sync, and when each sync began.
    synced_calls: VecDeque<(u64, Instant)>,
    /// The offer of the machine to a host that can resume its memory, if one has been made.
    offer: Option<Offer>,
    /// When the operator's move last ended in a loss, until the next has been told so.
    failed_move_at: Option<Instant>,
    /// When a client's pause last removed the timeout.
    timeout_dropped_at: Option<Instant>,
    volume_task: Option<Task>,
    /// This is boxed to keep a sleeping machine's task small.
    unfenced: Option<Box<Unfenced>>,
    guest: Guest,
    /// When to wake a machine that is to keep running, if it has no running guest.
    wake_at: Option<Instant>,
    /// This is boxed to keep a sleeping machine's task small.
    last_crash: Option<Box<keep_running::Crash>>,
    alarms: Alarms,
    history: WakeHistory,
    /// When the guest was last saved because the lease was at risk.
    saved_ahead_at: Instant,
    /// That of the last capture.
    provenance: Provenance,
    /// The earlier owners' guests that are being read.
    arrivals: Vec<Arrival>,
}

enum Guest {
    /// The machine is asleep. It has memory to resume unless this is None.
    Gone(Option<Resume>),
    /// The guest is frozen at the capture that `resume` is from. It is only a cache of that.
    Paused {
        resume: Resume,
        paused: PausedGuest,
        /// Its last gate, if it has connections that are held.
        holding: Option<Arc<RequestGate>>,
    },
    Running(Run),
}

/// A guest from its wake until it ends or is frozen.
struct Run {
    gate: Arc<RequestGate>,
    tick_at: Instant,
    /// Whether a tick is due as soon as its queued pages have landed.
    awaits_commit: bool,
    has_new_memory: bool,
    /// Whether the mark that has the next owner wake it has been queued.
    is_marked: bool,
    job: keep_running::Job,
    look_for_job_at: Instant,
    /// When a drain or an exit first tried to save it.
    leaving_since: Option<Instant>,
    /// From the first to the last of the operator's latest calls to move it.
    move_asked: Option<std::ops::Range<Instant>>,
    flushes: FlushSchedule,
    /// The rounds that have been staged for a move.
    move_stager: Option<Box<stager::Stager>>,
    /// What it had done by the last tick, if it sleeps while it waits.
    work: Option<Box<waiting::Work>>,
    /// Set if it was thawed only because its host had no room to keep it paused.
    crowded_out: Option<Box<waiting::CrowdedOut>>,
    /// Set if it has a cache.
    syncs: Option<PeriodicSync>,
}

impl Run {
    /// Has the next tick come `at` that time, if not before.
    fn tick_by(&mut self, at: Instant) {
        self.tick_at = self.tick_at.min(at);
    }
}

impl<'a> Owner<'a> {
    /// Owns the machine that `writer` has claimed, and its volume if that has been claimed too.
    pub fn new(
        context: &'a mut ActorContext,
        writer: Writer,
        volume: Option<Writer>,
        wakes: bool,
    ) -> Self {
        let to_wake = Phase::Starting(WakeFor::CarryingOn, StartStep::Claimed);
        transition(context, if wakes { to_wake } else { Phase::Asleep }, &Guest::Gone(None));
        let machine = machine_of(writer.last());
        let mut owner = Self {
            env: context.machines.env.clone(),
            ownership: ownership(context, writer.last()),
            was_prefetched: context.prefetched.is_some(),
            spaces: (context.prefetched.take()).unwrap_or_else(|| {
                Spaces::open(
                    &context.machines.services,
                    &context.name,
                    &machine.settings,
                    &machine.saved,
                )
            }),
            timer: Timer::new(&context.machines, &machine.profile),
            guest: Guest::Gone(machine.saved.resume.clone()),
            provenance: Provenance::of(&machine.saved),
            arrivals: Vec::new(),
            wake_at: machine.keeps_running.then(|| context.machines.env.now()),
            unfenced: (machine.settings.volume.is_some())
                .then(|| Box::new(Unfenced::new(context.machines.env.now()))),
            damaged_in: std::mem::take(&mut context.is_damaged).then_some(writer.last().epoch),
            log_writer: LogWriter::start(
                &context.machines.services,
                context.status.clone(),
                writer,
                context.lease.clone(),
            ),
            has_unstarted_writes: false,
            damage: None,
            has_failed_start: false,
            starts_cut_short: 0,
            synced_calls: VecDeque::new(),
            offer: None,
            failed_move_at: None,
            timeout_dropped_at: None,
            volume_task: None,
            last_crash: None,
            alarms: Alarms::default(),
            history: WakeHistory::default(),
            saved_ahead_at: Instant::default(),
            context,
        };
        owner.log_writer.follow(owner.spaces.disk.clone());
        volume.into_iter().for_each(|volume| owner.attach(volume));
        owner
    }

    /// Serves, beginning with `first`, until the machine is dormant or no longer this host's.
    pub async fn serve(mut self, first: Box<Message>) {
        // If this fails, the owner tries again, and refuses clients' commands meanwhile.
        if self.env.now() >= self.context.left_alone_until() {
            let _ = Box::pin(self.claim_volume()).await;
        }
        Box::pin(self.adopt_kept_guest()).await;
        // The wake comes before any message, since one of those may be a command to suspend.
        if self.status().phase != Phase::Asleep {
            Box::pin(self.wake_unasked()).await;
            self.settle();
        }
        // Its clients' calls have been waiting for the move or the failover.
        if self.ownership.epoch() > self.ownership.life.0 {
            self.timer.note_outage(self.env.now()..self.env.now());
        }
        let mut event = Event::Message(first);
        loop {
            let is_message = matches!(event, Event::Message(_));
            if self.handle(event).await.is_break() {
                break;
            }
            self.settle();
            // The restore or delete was refused. Whoever takes the machine next will find the
            // damage, and will have a slot for it. A guest that was resumed to sync is saved again.
            let is_extra = self.context.slot.as_ref().is_some_and(|slot| slot.is_extra);
            if is_extra || self.damaged_in == Some(self.ownership.epoch()) {
                let by = self.env.now() + REQUEST_DEADLINE;
                if Box::pin(self.release(None, by, tokio::sync::oneshot::channel().0))
                    .await
                    .is_break()
                {
                    break;
                }
                self.settle();
            }
            // A mailbox that is never empty must not keep this thread from other work.
            tokio::task::coop::consume_budget().await;
            event = self.next_event(is_message).await;
        }
        let console = self.context.status.console.clone();
        match self.context.machines.dormant(&self.context.name) {
            None => Box::pin(self.let_go()).await,
            Some(_) => self.enter(Phase::Unowned),
        }
        // This actor may go on to serve another user's machine of the same name.
        console.clear();
    }

    /// Handles one event. The larger futures are boxed, to keep a sleeping machine's task small.
    async fn handle(&mut self, event: Event) -> Step {
        match event {
            Event::WriterFailure(WriterFailure::Fenced) => Break(()),
            Event::WriterFailure(WriterFailure::Unsaved) => {
                Box::pin(self.recover(Loss::Unsaved)).await
            }
            Event::Crashed => Box::pin(self.recover(Loss::Crashed)).await,
            Event::PausedGuestGone => {
                Box::pin(self.drop_paused_guest()).await;
                Continue(())
            }
            Event::Updated => Box::pin(self.follow_settings()).await,
            Event::Tick { was_uploading } => Box::pin(self.tick(was_uploading)).await,
            Event::LeaseAtRisk => Box::pin(self.save_ahead()).await,
            Event::TimedOut => Box::pin(self.time_out()).await,
            Event::WakeDue => {
                Box::pin(self.wake_unasked()).await;
                Continue(())
            }
            Event::Alarm(schedule) => {
                Box::pin(self.ring(schedule)).await;
                Continue(())
            }
            Event::ReclaimDue => Box::pin(self.reclaim()).await,
            Event::VolumeClaimDue => {
                Box::pin(self.retry_volume_claim()).await;
                Continue(())
            }
            Event::DormancyDue(dormant) => {
                let ActorContext { machines, name, slot, .. } = self.context;
                if machines.insert_dormant(name, *dormant, slot) { Break(()) } else { Continue(()) }
            }
            Event::Message(message) if message.is_abandoned() => Continue(()),
            Event::Message(message) if !self.context.is_claimed() => {
                Box::pin(self.reclaim_for(message)).await
            }
            Event::Message(message) => Box::pin(self.handle_message(*message)).await,
        }
    }

    async fn handle_message(&mut self, message: Message) -> Step {
        let checked = sealed::check(&message, &self.context.name, machine_of(&self.record()));
        match (checked, message) {
            (Err(refusal), message) => message.refuse(refusal),
            (Ok(()), Message::Request { access, arrived, reply }) => {
                drop(reply.send(Box::pin(self.admit(access, arrived)).await));
            }
            (Ok(()), Message::Command { command, envelope, reply }) => {
                return Box::pin(self.execute(command, envelope, reply)).await;
            }
        }
        Continue(())
    }

    fn enter(&self, phase: Phase) {
        transition(self.context, phase, &self.guest);
    }

    /// Enters the phase in which the owner rests with the guest that it has.
    fn settle(&self) {
        self.enter(match self.guest {
            Guest::Gone(_) => Phase::Asleep,
            Guest::Paused { .. } => Phase::Paused,
            Guest::Running(_) => Phase::Running,
        });
    }

    fn gate(&self) -> Option<&Arc<RequestGate>> {
        if let Guest::Running(run) = &self.guest { Some(&run.gate) } else { None }
    }

    fn run(&mut self) -> &mut Run {
        let Guest::Running(run) = &mut self.guest else { unreachable!("no guest is running") };
        run
    }

    fn recovery(&self) -> &Arc<RecoveryPoint> {
        &self.spaces.disk.recovery
    }

    fn status(&self) -> Status {
        self.context.status.get()
    }

    /// The last commit.
    fn record(&self) -> Arc<Record> {
        self.context.status.last_commit.lock().clone().expect("an owner has a record")
    }

    /// The record as it will be once every change that has been accepted is durable.
    fn accepted(&self) -> Arc<Record> {
        self.log_writer.backlog.over(|| self.record())
    }

    /// Whether a client has suspended the machine, and nothing has woken it since.
    fn is_suspended(&self) -> bool {
        self.status().suspended_in == Some(self.ownership.epoch())
    }

    /// Whether the checkpoint exists, and no queued commit will drop it.
    fn keeps_checkpoint(&self, id: &str) -> bool {
        // In the other order, a drop could be finished between the two questions.
        !self.log_writer.backlog.drops(id) && checkpoint(machine_of(&self.record()), id).is_ok()
    }

    fn settings(&self) -> Settings {
        machine_of(&self.record()).settings.clone()
    }

    fn report(&self) -> Report {
        self.status().report(&self.context.name, &self.record(), Detail::None)
    }
}

/// Makes every change of phase, and publishes it together with the `guest` that goes with it.
fn transition(context: &ActorContext, next: Phase, guest: &Guest) {
    let gate = if let Guest::Running(run) = guest { Some(&run.gate) } else { None };
    let (name, is_frozen) = (&context.name, matches!(guest, Guest::Paused { .. }));
    let has_its_guest = match next {
        Phase::Running | Phase::Saving(..) => gate.is_some(),
        Phase::Paused | Phase::Starting(_, StartStep::Thawing) => is_frozen,
        Phase::Ending(..) => true,
        _ => matches!(guest, Guest::Gone(_)),
    };
    assert!(has_its_guest, "machine {name} has the wrong guest for {next:?}");
    let was_running = context.status.update(|status| {
        let (last, was_running) = (&status.phase, status.gate.is_some());
        if *last != next {
            assert!(last.may_become(&next), "machine {name} cannot go from {last:?} to {next:?}");
            tracing::debug!(machine = %name, from = ?last, to = ?next, "changed phase");
        }
        match next {
            Phase::Saving(..) => {}
            Phase::Unowned => *status = Status::default(),
            Phase::Ended(_) => status.is_epoch_ending = true,
            _ => (status.has_staged, status.has_awaited_requests) = (false, false),
        }
        if let (Some(last), None) = (&status.gate, gate) {
            status.note_run(last.opened, context.machines.env.now());
        }
        status.suspended_in.take_if(|_| next == Phase::Running);
        (status.phase, status.gate, status.is_frozen) = (next, gate.cloned(), is_frozen);
        status.holds_connections = matches!(guest, Guest::Paused { holding: Some(_), .. });
        was_running
    });
    if was_running != gate.is_some() {
        context.status.copy_ahead.lock().upgrade().inspect(|it| it.done.cancel());
        context.machines.count_running(gate.is_some());
        context.status.announce(name, &context.machines.host.events);
    }
}

fn machine_of(record: &Record) -> &Machine {
    record.machine().expect("an owner's record holds a machine")
}

fn ownership(context: &ActorContext, record: &Record) -> Arc<Ownership> {
    *context.status.exposure.lock() = context.exposure.clone();
    Arc::new(Ownership {
        env: context.machines.env.clone(),
        claim: Mutex::new(Claim { lease: context.lease.clone(), epoch: record.epoch }),
        chunks: context.machines.host.homes.chunks_for(&context.name),
        life: machine_of(record).life(),
        record: context.status.last_commit.clone(),
        profile: machine_of(record).profile.clone(),
        is_over: AtomicBool::new(false),
        exposure: context.exposure.clone(),
    })
}
