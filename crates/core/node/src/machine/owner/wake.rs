//! Starting a machine's guest, from its saved memory if that goes with its disks.

use std::fmt::Display;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::{OptionFuture, join, select};
use roost_driver::{CpuMeter, GuestError, Launch};
use roost_fence::log::Writer;
use roost_fence::record::{DeviceState, Resume};
use roost_types::tuning::REQUEST_DEADLINE;
use roost_types::{Code, Error, Instant};

use super::flush_schedule::FlushSchedule;
use super::keep_running::Job;
use super::periodic_sync::PeriodicSync;
use super::roll_back::Loss;
use super::waiting::CrowdedOut;
use super::{Guest, Owner, Run};
use crate::admission::Access;
use crate::calls::RouteError;
use crate::cpu::{self, Class, Cost, CpuPermit, rescue_deadline, until_idle};
use crate::machine::disks::{Loan, Volume};
use crate::machine::gate::{Permit, RequestGate, Start};
use crate::machine::log_writer::{Contents, Edit, preempted};
use crate::machine::message::Message;
use crate::machine::ownership::EgressGate;
use crate::machine::phase::{Phase, StartStep, WakeFor};
use crate::tuning::admission::{IDLE_START_AFTER, WORK_CHECK_INTERVAL};
use crate::tuning::machine::{MAX_BOOTS_CUT_SHORT, MAX_TICK_INTERVAL, START_TIMEOUT};

type Woken = Result<Arc<RequestGate>, RouteError>;

/// Why saved memory was not resumed.
#[derive(Clone, Copy)]
enum Unresumed {
    /// It is the machine's own, and this host cannot resume it.
    Memory,
    /// It is only its image's.
    Image,
}

impl Owner<'_> {
    pub(super) async fn admit(
        &mut self,
        access: Access,
        arrived: Instant,
    ) -> Result<Permit, RouteError> {
        let ownership = &self.ownership;
        access.check(&self.settings(), ownership.life, &ownership.profile, ownership.epoch())?;
        if !access.wakes && self.gate().is_none() {
            return Err(RouteError::Failed(Code::Unavailable.because("the machine is asleep")));
        }
        let is_woken = self.gate().is_none();
        let gate = self.wake(WakeFor::Client).await?;
        // A probe loses no work by a late mark.
        if is_woken && gate.guest.runs_any_server() {
            self.tell_of_wake().await;
        }
        let waited = (arrived <= gate.opened).then(|| gate.opened - arrived);
        // A host that has shut down closes the gate, perhaps before it has stopped this task.
        gate.enter(access, waited).unwrap_or(Err(RouteError::Moved(None)))
    }

    /// Whether the last guest's writes may be lost. Nothing may be lost within an epoch.
    pub(super) fn must_go_back(&self) -> bool {
        self.has_unstarted_writes || self.spaces.volume.as_ref().is_some_and(|it| it.has_failed())
    }

    pub(super) async fn wake(&mut self, why: WakeFor) -> Woken {
        if self.must_go_back() {
            Box::pin(self.roll_back(Contents::None, Edit::RollBack(None)))
                .await
                .map_err(|_| RouteError::Moved(None))?;
        }
        if let Some(gate) = self.gate() {
            return Ok(gate.clone());
        }
        self.check_may_wake()?;
        let thawed = self.thaw(why).await;
        self.settle();
        match thawed? {
            Some(gate) => Ok(gate),
            None => self.wake_new_guest(why).await,
        }
    }

    fn prepare_boot(&mut self) -> Result<(), RouteError> {
        // The entry that lowers its memory would tell its project's quota that it has no larger guest.
        let is_a_projects = super::machine_of(&self.record()).profile.project.is_some();
        if is_a_projects && self.log_writer.backlog.lowers_memory(self.settings().memory_mib) {
            return Err(RouteError::Later(Code::Unavailable.because("it is being resized")));
        }
        self.spaces.prepare_boot(
            &self.context.machines.services,
            &self.context.name,
            &self.settings(),
        );
        self.guest = Guest::Gone(None);
        Ok(())
    }

    async fn wake_new_guest(&mut self, why: WakeFor) -> Woken {
        let Guest::Gone(resume) = &self.guest else { unreachable!("the machine is asleep") };
        let (resume, machines) = (resume.clone(), self.context.machines.clone());
        if let Some(damage) = &self.damage
            && (resume.is_some() || !damage.is_in_memory)
            && machines.env.now() < damage.until
        {
            let what = if damage.is_in_memory { "saved memory" } else { "root disk or volume" };
            let why = format!("the machine's {what} cannot be read: {}", damage.error);
            return Err(RouteError::Failed(Code::Damaged.because(why)));
        }
        self.claim_volume().await?;
        // The machine counts as asleep during that claim, so its host may have gone on to leave.
        self.check_may_wake()?;
        let resume = resume.filter(|resume| resume.volume_writes == self.spaces.volume_writes());
        if resume.is_none() {
            self.prepare_boot()?;
        } else {
            self.offer_before_boot()?;
        }
        let fetches =
            if std::mem::take(&mut self.was_prefetched) { 0 } else { self.spaces.fetches() };
        let start = if resume.is_some() { Start::Resumed { fetches } } else { Start::Booted };
        let disk_writes = self.spaces.disk_writes();
        resume.as_ref().inspect(|it| self.recovery().note_resuming(it));
        let (loan, began) = (Loan::new(), self.env.now());
        let starting = self.start_when_admitted(resume.as_ref(), &loan);
        let started = self.await_start(why, starting).await;
        let was_preempted = started.is_err();
        let started = started.flatten();
        match &started {
            _ if was_preempted => self.starts_cut_short = self.starts_cut_short.saturating_add(1),
            Err(RouteError::Failed(error)) if error.code == Code::Overloaded => {}
            started => (self.has_failed_start, self.starts_cut_short) = (started.is_err(), 0),
        }
        if !matches!(started, Ok(Ok(_))) {
            // A driver ends an abandoned guest in the background, and until then it can still
            // write.
            loan.returned().await;
            self.spaces.unseal();
        }
        // A guest that boots writes files long before it is up.
        if let (Ok(Ok((guest, _))), None) = (&started, &resume) {
            self.recovery().begin_run(&**guest, began);
        }
        let gate = started
            .map(|guest| guest.map(|(guest, permit)| self.open_gate(guest, why, start, permit)));
        self.settle();
        // The guest ran before it failed, and its disks no longer go with the saved memory.
        if gate.is_err() && resume.is_some() && disk_writes != self.spaces.disk_writes() {
            self.has_unstarted_writes = true;
            // The command that preempted it is next, and ends the epoch that its caller may have
            // named.
            if !was_preempted {
                let _ = Box::pin(self.recover(Loss::Unstarted)).await;
            }
        }
        let gate = match gate? {
            Ok(gate) => gate,
            Err(unresumed) => return Box::pin(self.boot_instead(unresumed, why)).await,
        };
        if resume.is_none() {
            self.mark_before_answering().await;
        }
        Ok(gate)
    }

    /// Waits for a guest to start, unless a command preempts that or a kill can wait no longer.
    async fn await_start<F: Future>(
        &self,
        why: WakeFor,
        start: F,
    ) -> Result<F::Output, RouteError> {
        // Commands that keep coming must leave a boot the chance to succeed after all.
        let is_futile = self.has_failed_start && self.starts_cut_short < MAX_BOOTS_CUT_SHORT;
        let step = match self.guest {
            Guest::Gone(None) => StartStep::Booting { is_futile },
            _ => StartStep::Resuming { owes_sync: self.owes_a_sync() },
        };
        let start = self.step(Phase::Starting(why, step), start);
        let WakeFor::LastSync { force, .. } = why else { return start.await };
        self.unless_forced(force, std::pin::pin!(start))
            .await
            .unwrap_or_else(|| Err(preempted(&self.context.name)))
    }

    async fn boot_instead(&mut self, of: Unresumed, why: WakeFor) -> Woken {
        let edit = match of {
            Unresumed::Memory => {
                metrics::counter!("roost_guests_lost_total", "why" => "unresumable").increment(1);
                Edit::SetMemoryAside
            }
            Unresumed::Image => Edit::ForgetMemory,
        };
        self.roll_back(Contents::None, edit).await?;
        self.wake(why).await
    }

    pub(super) fn check_may_wake(&self) -> Result<(), RouteError> {
        let why = match &self.context.machines {
            machines if machines.is_closing() => "its host is shutting down",
            machines if machines.is_resigning() => {
                "its host is cut off or too slow, and is giving it up"
            }
            _ => return Ok(()),
        };
        Err(RouteError::Later(Code::Unavailable.because(why)))
    }

    /// Lets requests in to a guest that has begun to run.
    pub(super) fn open_gate(
        &mut self,
        guest: Arc<dyn roost_driver::Guest>,
        why: WakeFor,
        start: Start,
        permit: Option<CpuPermit>,
    ) -> Arc<RequestGate> {
        let (ownership, spaces) = (self.ownership.clone(), self.spaces.clone());
        let holding =
            if let Guest::Paused { holding, .. } = &self.guest { holding.as_deref() } else { None };
        let gate = RequestGate::open(guest, ownership, spaces, start, permit, holding);
        self.history.note_wake(gate.opened);
        self.context.is_rescued = false;
        self.wake_at = None;
        if why != WakeFor::CarryingOn {
            self.timer.begin_run(gate.opened);
        }
        let job = Job::at_wake(why, self.last_crash.as_deref());
        let last_wanted = self.last_crash.as_mut().and_then(|it| it.last_wanted.take());
        last_wanted.filter(|_| why == WakeFor::CarryingOn).inspect(|&at| gate.set_last_wanted(at));
        let first_tick =
            self.usual_idle_timeout().map_or(MAX_TICK_INTERVAL, |t| t.min(MAX_TICK_INTERVAL));
        let (tick_at, has_new_memory) =
            (self.timer.next_tick(gate.opened, first_tick), matches!(start, Start::Booted));
        let recovery = self.recovery().clone();
        recovery.note_woken(&*gate.guest);
        recovery.begin_run(&*gate.guest, gate.opened);
        self.guest = Guest::Running(Run {
            gate: gate.clone(),
            tick_at: if recovery.is_recent() { tick_at } else { gate.opened },
            awaits_commit: false,
            has_new_memory,
            move_stager: None,
            is_marked: false,
            job,
            look_for_job_at: gate.opened,
            leaving_since: None,
            move_asked: None,
            flushes: FlushSchedule::new(gate.opened, self.spaces.volume_writes()),
            work: None,
            crowded_out: CrowdedOut::of(&self.guest),
            syncs: PeriodicSync::start(&self.env, &gate.guest, &recovery),
        });
        self.settle();
        self.mark_if_due();
        self.declare_service();
        gate
    }

    /// Waits until the host's CPU has time for a thaw or a start, and gives up if no request is left by then.
    pub(super) async fn admit_wake(&self, class: Class) -> Result<CpuPermit, RouteError> {
        let cpu = &self.context.machines.host.cpu;
        let permit = cpu.admit(self.wake_job(class)).await.map_err(RouteError::Failed)?;
        let is_waiting = |it: &Message| it.starts_guest() && !it.is_abandoned();
        let has_gone = self.waker.as_ref().is_some_and(|it| it.is_closed());
        // A rescue's clients have waited longest, and are the likeliest to be between two tries.
        if has_gone && class != Class::Rescue && !self.context.mailbox.has(is_waiting) {
            return Err(RouteError::Failed(Code::Overloaded.because("the request has gone")));
        }
        Ok(permit)
    }

    fn wake_job(&self, class: Class) -> cpu::Job {
        let (host, now) = (&self.context.machines.host, self.env.now());
        let deadline = match class {
            Class::Rescue => rescue_deadline(now, host.parts.bucket.limiter().call_latency()),
            _ => now + REQUEST_DEADLINE,
        };
        cpu::Job {
            project: self.ownership.profile.project.clone(),
            rested: self.history.asleep_for(now).unwrap_or(Duration::MAX),
            ..cpu::Job::new(class, Cost::of(self.settings().needs()), deadline)
        }
    }

    /// Starts the guest once admission control allows. What runs during a start is its tenant's to
    /// choose, and may never end. So a start gives its permit back once it stops computing. A probe
    /// does that at its first wait for the bucket, and a microVM, which computes between reads, at a long one.
    async fn start_when_admitted(
        &self,
        resume: Option<&Resume>,
        loan: &Loan,
    ) -> Result<Result<(Arc<dyn roost_driver::Guest>, Option<CpuPermit>), Unresumed>, RouteError>
    {
        let is_probe = Cost::of(self.settings().needs()) == Cost::Thread;
        let class = match resume {
            _ if self.has_failed_start => Class::Retry,
            _ if self.context.is_rescued && (is_probe || resume.is_some()) => Class::Rescue,
            None => Class::Boot,
            Some(_) => Class::Resume,
        };
        let machines = &self.context.machines;
        if !is_probe {
            machines.host.cpu.check(&self.wake_job(class)).map_err(RouteError::Failed)?;
        }
        let resume = self.load_devices(resume).await?;
        let mut permit = Some(self.admit_wake(class).await?);
        machines.admit_start(&self.context.name, &self.settings()).map_err(RouteError::Failed)?;
        let (fetches, cpu) = (self.spaces.fetches(), CpuMeter::default());
        let at_rest = || cpu.read().zip(Some(self.spaces.fetches()));
        let in_a_read = || at_rest().filter(|_| self.spaces.is_being_read());
        let mut idle = std::pin::pin!(select(
            Box::pin(until_idle(&machines.env, IDLE_START_AFTER, at_rest)),
            Box::pin(until_idle(&machines.env, WORK_CHECK_INTERVAL, in_a_read)),
        ));
        let mut starting = std::pin::pin!(self.start_guest(resume, loan, &cpu));
        let started = std::future::poll_fn(|context| {
            let progress = starting.as_mut().poll(context);
            permit.take_if(|_| match is_probe {
                true => self.spaces.fetches() != fetches,
                false => idle.as_mut().poll(context).is_ready(),
            });
            progress
        });
        Ok(started.await?.map(|guest| (guest, permit)))
    }

    /// Gives the state of the devices, with which a microVM's working set is fetched. That takes no place
    /// for the CPU, so a bucket that is slow holds up no wake that can do without it.
    async fn load_devices(&self, resume: Option<&Resume>) -> Result<Option<Bytes>, RouteError> {
        self.spaces.forget_damage();
        let Some(resume) = resume else { return Ok(None) };
        let (spaces, is_probe) = (&self.spaces, Cost::of(self.settings().needs()) == Cost::Thread);
        let is_paged = matches!(resume.devices, DeviceState::Paged { .. });
        let ahead = (is_paged || !is_probe)
            .then(|| join(spaces.memory.prefetch(), spaces.prefetch_disks()));
        let loading = join(spaces.load_devices(&resume.devices), OptionFuture::from(ahead));
        let loaded = self.env.timeout(START_TIMEOUT, loading).await;
        let (loaded, _) = loaded.map_err(|late| self.cannot_start(late, RouteError::Later))?;
        loaded.map(Some).map_err(|error| self.cannot_start(error, RouteError::Failed))
    }

    /// Starts the guest, unless the saved memory cannot be resumed on this host.
    async fn start_guest(
        &self,
        resume: Option<Bytes>,
        loan: &Loan,
        cpu: &CpuMeter,
    ) -> Result<Result<Arc<dyn roost_driver::Guest>, Unresumed>, RouteError> {
        let machines = &self.context.machines;
        let (env, deadline) = (&machines.env, machines.env.now() + START_TIMEOUT);
        let too_late = |late| self.cannot_start(late, RouteError::Later);
        let (console, is_resuming) = (&self.context.status.console, resume.is_some());
        if resume.is_none() {
            console.note(format_args!("booting, in epoch {}", self.ownership.epoch()));
        }
        let launch = self.launch(resume, loan, cpu);
        let disk_writes = self.spaces.disk_writes();
        let starting = async {
            let mut starting = machines.host.parts.driver.start(launch);
            match env.timeout_at(deadline, &mut starting).await {
                // The guest has written to its disks, so the saved memory no longer goes with them
                // and this guest has the only copy.
                Err(_) if is_resuming && !self.spaces.seal_if_unwritten(disk_writes) => {
                    Ok(starting.await)
                }
                started => started,
            }
        };
        // The two have separate timeouts, so that a slow prefetch never ends a guest that has
        // started.
        let (started, _) =
            futures::join!(starting, env.timeout_at(deadline, self.spaces.prefetch_disks()));
        let error = match started.map_err(too_late)? {
            Ok(guest) => return Ok(Ok(guest)),
            Err(error) => error,
        };
        if let GuestError::Overloaded(why) = error {
            return Err(RouteError::Failed(Code::Overloaded.because(why)));
        }
        tracing::warn!(machine = %self.context.name, %error, "cannot start a guest");
        console.note(&error);
        match error {
            GuestError::CannotResume(_) if self.spaces.damage().is_none() => {
                Ok(Err(Unresumed::Memory))
            }
            GuestError::StaleImage(_) if self.spaces.damage().is_none() => {
                Ok(Err(Unresumed::Image))
            }
            GuestError::Damaged(damage) => Err(self.refuse_as_damaged(damage)),
            error if error.is_retryable() => Err(self.cannot_start(error, RouteError::Later)),
            error => Err(self.cannot_start(error, RouteError::Failed)),
        }
    }

    pub(super) fn launch(&self, resume: Option<Bytes>, loan: &Loan, cpu: &CpuMeter) -> Launch {
        let bucket = self.context.machines.host.parts.bucket.clone();
        Launch {
            clock: Some(Arc::new(move || bucket.unix_time_ms())),
            console: self.context.status.console.clone(),
            name: self.context.name.clone(),
            settings: self.settings().with_shape(self.spaces.shape),
            memory: self.spaces.memory.clone(),
            cpu: cpu.clone(),
            disk: loan.lend(self.spaces.disk.clone()),
            volume: self.spaces.volume.clone().map(|volume| loan.lend(volume)),
            resume,
            outbound: Some(Arc::new(EgressGate {
                ownership: self.ownership.clone(),
                disk: Arc::downgrade(&self.spaces.disk),
                name: self.context.name.clone(),
                host: self.context.machines.services.host.clone(),
                last_rules: self.context.status.last_rules(self.ownership.life),
            })),
            extra_boot_time: Duration::ZERO,
        }
    }

    /// A driver sees only that its guest failed, so the spaces are asked whether a pack was why.
    fn cannot_start(&self, why: impl Display, refusal: fn(Error) -> RouteError) -> RouteError {
        let why = format!("machine {} cannot start: {why}", self.context.name);
        match self.spaces.damage() {
            Some(damage) => self.refuse_as_damaged(damage),
            None => refusal(Code::Unavailable.because(why)),
        }
    }

    fn refuse_as_damaged(&self, damage: impl Display) -> RouteError {
        // A host without its lease may have lost the machine to one that has collected the pack.
        let code = if self.context.lease.is_live() { Code::Damaged } else { Code::Unavailable };
        let why = format!("machine {} cannot start: {damage}", self.context.name);
        RouteError::Failed(code.because(why))
    }

    pub(super) fn attach(&mut self, writer: Writer) {
        let (volume, task) =
            Volume::open(&self.context.machines.services, writer, self.log_writer.tenure.clone());
        self.context.status.update(|it| it.volume = Arc::downgrade(&volume));
        (self.spaces.volume, self.volume_task, self.unfenced) = (Some(volume), Some(task), None);
    }
}
