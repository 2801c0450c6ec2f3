//! A machine's life on its owner: waking, sleeping, and going back.

mod capture;
mod execute;
mod timeout;

use std::ops::ControlFlow::{self, Break, Continue};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::Duration;

use roost_driver::{GuestError, Launch};
use roost_fence::log::Writer;
use roost_fence::record::{Machine, Record, Resume};
use roost_store::Class;
use roost_types::{Code, Drivers, Error, Instant, Settings, Task};

use self::capture::Uncaptured;
use self::timeout::Alarm;
use super::arrival::ActorContext;
use super::disks::{Loan, Spaces, Volume};
use super::gate::{Admission, EgressGate, Permit, RequestGate, Tenure};
use super::log_writer::{self, Contents, Edit, LogWriter, Trouble};
use super::orders::{Command, Detail, Report, Urgency};
use super::registry::Message;
use crate::calls::RouteError;

/// How long an idle guest is given to pause. Requests that come meanwhile wait, and must still be in time.
const IDLE_PAUSE_LIMIT: Duration = Duration::from_secs(6);
/// How long a guest is given to start, unless giving up on it would lose something.
const START_TIMEOUT: Duration = Duration::from_secs(30);
/// How often orders that wait for room in the queue of commits look for it.
const ROOM_POLL: Duration = Duration::from_millis(20);
/// How often a running machine is looked at, at the least and at the most.
const LONGEST_NAP: Duration = Duration::from_secs(4);
const SHORTEST_NAP: Duration = Duration::from_millis(5);
/// While this many sleeps are waiting for the bucket, an idle guest is left running.
const MAX_SLEEPS_IN_FLIGHT: u32 = 2;

/// Whether the machine is still this host's.
type Step = ControlFlow<()>;

pub(super) struct Owner<'a> {
    context: &'a mut ActorContext,
    settings: Settings,
    alarm: Alarm,
    log_writer: LogWriter,
    tenure: Arc<Tenure>,
    spaces: Spaces,
    /// Whether the reads made so far were for the coming wake, which they make a cold one.
    has_read_ahead: bool,
    /// Whether a guest whose start was cut short has written to the disks in this epoch.
    has_unstarted_writes: bool,
    volume_task: Option<Task>,
    guest: Guest,
}

enum Guest {
    /// Asleep, with memory that can be resumed on these terms, or none.
    Gone(Option<Resume>),
    Running {
        gate: Arc<RequestGate>,
        look_at: Instant,
        has_new_memory: bool,
    },
}

/// Why a guest's memory has been lost.
#[derive(Clone, Copy)]
enum Loss {
    Crashed,
    /// It had not paused when the operator told its host to stop waiting.
    Killed,
    /// A commit has failed for good.
    Unsaved,
    /// It wrote to its disks and then failed to start. No client has seen those writes.
    Unstarted,
}

enum Event {
    Trouble(Trouble),
    Crashed,
    Due,
    Doomed,
    Message(Box<Message>),
}

impl<'a> Owner<'a> {
    /// Takes charge of the machine that `writer` has claimed, and of its volume if that has been.
    pub fn new(context: &'a mut ActorContext, writer: Writer, volume: Option<Writer>) -> Self {
        let machine = machine_of(writer.last());
        let settings = machine.settings.clone();
        let mut owner = Self {
            tenure: tenure(context, writer.last()),
            has_read_ahead: context.read_ahead.is_some(),
            spaces: (context.read_ahead.take())
                .unwrap_or_else(|| Spaces::open(&context.local, &settings, &machine.saved)),
            alarm: Alarm::new(&context.local, &machine.profile),
            guest: Guest::Gone(machine.saved.resume.clone()),
            log_writer: LogWriter::start(&context.local, context.notice.clone(), writer),
            has_unstarted_writes: false,
            volume_task: None,
            settings,
            context,
        };
        volume.into_iter().for_each(|volume| owner.attach(volume));
        owner
    }

    /// Serves, beginning with `first`, until the machine is no longer this host's.
    pub async fn serve(mut self, first: Box<Message>) {
        let mut event = Event::Message(first);
        let damaged_in = std::mem::take(&mut self.context.is_damaged).then_some(self.tenure.epoch);
        while self.handle(event).await.is_continue() {
            // The restore or delete was refused. Whoever takes the machine next will find the damage.
            if damaged_in == Some(self.tenure.epoch) {
                let _ = self.log_writer.commit(Edit::Release).await;
                break;
            }
            // A mailbox that is never empty must not keep this thread from other work.
            tokio::task::coop::consume_budget().await;
            event = self.next_event().await;
        }
        self.stop_answering().await;
        *self.context.notice.record.lock() = None;
        self.context.notice.is_epoch_ending.store(false, SeqCst);
        // This context may go on to serve a stranger's machine of the same name.
        self.context.notice.console.clear();
    }

    async fn next_event(&mut self) -> Event {
        let Self { context, guest, spaces, alarm, log_writer, .. } = self;
        let env = &context.local.env;
        let running = async {
            let Guest::Running { gate, look_at, .. } = &*guest else {
                return std::future::pending().await;
            };
            tokio::select! {
                biased;
                () = gate.guest.exited() => Event::Crashed,
                () = spaces.disk.filling() => Event::Due,
                () = env.sleep_until(*look_at) => Event::Due,
            }
        };
        let mut running = std::pin::pin!(running);
        loop {
            // An order to save a running guest stays in the mailbox until there is room for its pages.
            let is_running = matches!(guest, Guest::Running { .. });
            let [may_move, may_copy] =
                [true, false].map(|it| !is_running || log_writer.has_room(it));
            let is_ready = |message: &Message| match message {
                Message::Command { order, .. } if !message.is_abandoned() => match order {
                    Command::Suspend | Command::Release { .. } | Command::Flush => may_move,
                    Command::Checkpoint { .. } | Command::Share { checkpoint: None } => may_copy,
                    _ => true,
                },
                _ => true,
            };
            let message = async {
                let message = context.mailbox.take_if(is_ready);
                match &message {
                    Some(_) => {}
                    None if context.mailbox.is_empty() => context.mailbox.posted().await,
                    None => drop(env.timeout(ROOM_POLL, context.mailbox.posted()).await),
                }
                message
            };
            return tokio::select! {
                biased;
                trouble = log_writer.trouble() => Event::Trouble(trouble),
                () = alarm.doom(env) => Event::Doomed,
                event = &mut running => event,
                message = message => match message {
                    Some(message) => Event::Message(message),
                    None => continue,
                },
            };
        }
    }

    /// Waits for `work`, unless a more urgent order comes. That order is accepted here, so that
    /// one which is going to be refused cuts nothing short.
    async fn unless_overtaken<T>(
        &self,
        urgency: Urgency,
        work: impl Future<Output = T>,
    ) -> Result<T, RouteError> {
        let mailbox = &self.context.mailbox;
        let overtakes = |message: &Message| match message {
            // A commit that is under way may make or drop its checkpoint, so it can be neither
            // accepted nor refused yet.
            Message::Command { order: Command::Restore { id }, .. }
                if self.log_writer.is_dropping(id) || !has_checkpoint(self.context, id) =>
            {
                false
            }
            _ => message.urgency() > urgency,
        };
        let overtaken = async {
            loop {
                let Some(message) = mailbox.take_if(overtakes) else {
                    mailbox.posted().await;
                    continue;
                };
                match &*message {
                    Message::Command { order, terms, .. } if !message.is_abandoned() => {
                        match self.vet(order, terms).and_then(|()| self.begin(terms)) {
                            Ok(()) => return mailbox.put_back(message),
                            Err(refusal) => message.route_error(refusal),
                        }
                    }
                    _ => {}
                }
            }
        };
        tokio::select! {
            biased;
            done = work => Ok(done),
            () = overtaken => Err(log_writer::overtaken(&self.context.name)),
        }
    }

    /// The larger steps are boxed, so that a sleeping machine's task stays small.
    async fn handle(&mut self, event: Event) -> Step {
        match event {
            Event::Trouble(Trouble::Fenced) => Break(()),
            Event::Trouble(Trouble::Unsaved) => Box::pin(self.recover(Loss::Unsaved)).await,
            Event::Crashed => Box::pin(self.recover(Loss::Crashed)).await,
            Event::Due => Box::pin(self.look_after()).await,
            Event::Doomed => Box::pin(self.delete(tokio::sync::oneshot::channel().0)).await,
            Event::Message(message) if message.is_abandoned() => Continue(()),
            Event::Message(message) => match *message {
                Message::Request { admission, arrived, reply } => {
                    drop(reply.send(Box::pin(self.admit(admission, arrived)).await));
                    Continue(())
                }
                Message::Command { order, terms, reply } => {
                    Box::pin(self.execute(order, terms, reply)).await
                }
            },
        }
    }

    async fn admit(
        &mut self,
        admission: Admission,
        arrived: Instant,
    ) -> Result<Permit, RouteError> {
        admission.check(&self.settings, self.tenure.life)?;
        let gate = self.wake().await?;
        let waited = (arrived <= gate.opened).then(|| gate.opened - arrived);
        // The end of the incarnation slams the gate, perhaps before it has stopped this task.
        gate.enter(admission, waited).unwrap_or(Err(RouteError::Moved(None)))
    }

    pub async fn wake(&mut self) -> Result<Arc<RequestGate>, RouteError> {
        // Writes that the last guest made may be lost with it, and that must not be within an epoch.
        let has_lost_volume = self.spaces.volume.as_ref().is_some_and(|volume| volume.has_failed());
        if has_lost_volume || self.has_unstarted_writes {
            Box::pin(self.go_back(Contents::None, Edit::GoBack(None)))
                .await
                .map_err(|_| RouteError::Moved(None))?;
        }
        let resume = match &self.guest {
            Guest::Running { gate, .. } => return Ok(gate.clone()),
            Guest::Gone(resume) => resume.clone(),
        };
        let local = self.context.local.clone();
        if local.machines.is_closing() {
            return Err(RouteError::Later(Code::Unavailable.because("its host is shutting down")));
        }
        self.claim_volume(Class::Waiting).await?;
        let resume = resume.filter(|resume| resume.volume_writes == self.spaces.volume_writes());
        if resume.is_none() {
            let fresh = Spaces::open(&local, &self.settings, &Default::default());
            (self.spaces.memory, self.spaces.devices) = (fresh.memory, fresh.devices);
            self.guest = Guest::Gone(None);
        }
        let fetches =
            if std::mem::take(&mut self.has_read_ahead) { 0 } else { self.spaces.fetches() };
        let fetches_before = resume.as_ref().map(|_| fetches);
        let disk_writes = self.spaces.disk_writes();
        self.context.notice.is_starting.store(true, SeqCst);
        let loan = Loan::new();
        let starting = self.start_in_turn(resume.as_ref(), &loan);
        let started = self.unless_overtaken(Urgency::Ordinary, starting).await;
        let was_overtaken = started.is_err();
        let started = started.flatten();
        if !matches!(started, Ok(Some(_))) {
            // A driver ends an abandoned guest in the background, and until then it can still write.
            loan.returned().await;
        }
        let gate = started.map(|guest| {
            let (tenure, spaces) = (self.tenure.clone(), self.spaces.clone());
            let gate = guest.map(|guest| RequestGate::open(guest, tenure, spaces, fetches_before));
            local.machines.set_gate(&self.context.notice, gate.clone());
            gate
        });
        self.context.notice.is_starting.store(false, SeqCst);
        // The guest ran before it failed, and its disks no longer go with the saved memory.
        if gate.is_err() && resume.is_some() && disk_writes != self.spaces.disk_writes() {
            self.has_unstarted_writes = true;
            // The order that overtook it is next, and ends the epoch that its caller may have named.
            if !was_overtaken {
                let _ = Box::pin(self.recover(Loss::Unstarted)).await;
            }
        }
        let Some(gate) = gate? else {
            metrics::counter!("roost_guests_lost_total", "why" => "unresumable").increment(1);
            self.go_back(Contents::None, Edit::ForgetMemory).await?;
            return Box::pin(self.wake()).await;
        };

        let first_look = self.settings.idle_timeout().map_or(LONGEST_NAP, |t| t.min(LONGEST_NAP));
        let (look_at, has_new_memory) =
            (self.alarm.no_later(gate.opened, first_look), resume.is_none());
        self.guest = Guest::Running { gate: gate.clone(), look_at, has_new_memory };
        Ok(gate)
    }

    /// Starts the guest when its turn comes, and passes the turn on if it must wait for the bucket.
    async fn start_in_turn(
        &self,
        resume: Option<&Resume>,
        loan: &Loan,
    ) -> Result<Option<Arc<dyn roost_driver::Guest>>, RouteError> {
        let local = &self.context.local;
        // Turns are for starts that keep the host's own threads busy. A microVM waits in its driver.
        if self.settings.needs() != Drivers::NONE {
            return self.start_guest(resume, loan).await;
        }
        let mut turn =
            Some(local.machines.turnstile.turn(&local.env).await.map_err(RouteError::Failed)?);
        let fetches = self.spaces.fetches();
        let mut starting = std::pin::pin!(self.start_guest(resume, loan));
        std::future::poll_fn(|context| {
            let progress = starting.as_mut().poll(context);
            turn.take_if(|_| self.spaces.fetches() != fetches);
            progress
        })
        .await
    }

    /// None if the saved memory cannot be resumed on this host.
    async fn start_guest(
        &self,
        resume: Option<&Resume>,
        loan: &Loan,
    ) -> Result<Option<Arc<dyn roost_driver::Guest>>, RouteError> {
        let local = &self.context.local;
        let (env, deadline) = (&local.env, local.env.now() + START_TIMEOUT);
        let too_late = |late| RouteError::Later(self.cannot_start(late));
        let resume = match resume {
            Some(resume) => {
                let loading = self.spaces.load_devices(env, &resume.devices);
                Some(env.timeout_at(deadline, loading).await.map_err(too_late)?)
            }
            None => None,
        };
        let resume =
            resume.transpose().map_err(|error| RouteError::Failed(self.cannot_start(error)))?;
        let (console, is_resuming) = (&self.context.notice.console, resume.is_some());
        if resume.is_none() {
            console.note(format_args!("booting, in epoch {}", self.tenure.epoch));
        }
        let launch = Launch {
            console: console.clone(),
            name: self.context.name.clone(),
            settings: self.settings.clone(),
            memory: self.spaces.memory.clone(),
            disk: loan.lend(self.spaces.disk.clone()),
            volume: self.spaces.volume.clone().map(|volume| loan.lend(volume)),
            resume,
            outbound: self
                .settings
                .outbound
                .then(|| Arc::new(EgressGate(self.tenure.clone(), self.spaces.disk.clone())) as _),
        };
        let disk_writes = self.spaces.disk_writes();
        let starting = async {
            let mut starting = local.host.parts.driver.start(launch);
            match env.timeout_at(deadline, &mut starting).await {
                // Its saved memory no longer goes with its disks, so this guest has the only copy.
                Err(_) if is_resuming && disk_writes != self.spaces.disk_writes() => {
                    Ok(starting.await)
                }
                started => started,
            }
        };
        // Each has its own limit: a guest that has started is never dropped for the other's sake.
        let (started, _) =
            futures::join!(starting, env.timeout_at(deadline, self.spaces.prefetch_disks()));
        let error = match started.map_err(too_late)? {
            Ok(guest) => return Ok(Some(guest)),
            Err(error) => error,
        };
        if let GuestError::Overloaded(why) = error {
            return Err(RouteError::Failed(Code::Overloaded.because(why)));
        }
        tracing::warn!(machine = %self.context.name, %error, "cannot start a guest");
        console.note(&error);
        match error {
            GuestError::CannotResume(_) => Ok(None),
            error if error.is_retryable() => Err(RouteError::Later(self.cannot_start(error))),
            error => Err(RouteError::Failed(self.cannot_start(error))),
        }
    }

    fn cannot_start(&self, why: impl std::fmt::Display) -> Error {
        Code::Unavailable.because(format!("machine {} cannot start: {why}", self.context.name))
    }

    /// Fences the volume, unless that is done. Only then is it known whether memory can be resumed.
    pub async fn claim_volume(&mut self, class: Class) -> Result<(), RouteError> {
        let is_held = self.spaces.volume.is_some();
        if let Some(volume) = self.settings.volume.as_ref().filter(|_| !is_held) {
            let record = self.record();
            let machine = machine_of(&record);
            let writer =
                self.context.local.claim_volume(volume, machine, record.epoch, class).await?;
            self.attach(writer);
        }
        Ok(())
    }

    fn attach(&mut self, writer: Writer) {
        let (volume, task) = Volume::open(&self.context.local, writer);
        (self.spaces.volume, self.volume_task) = (Some(volume), Some(task));
    }

    /// Puts a running machine to sleep if it is idle, and flushes its root disk if that is due.
    async fn look_after(&mut self) -> Step {
        let local = &self.context.local;
        let Guest::Running { gate, look_at, .. } = &mut self.guest else { return Continue(()) };
        let now = local.env.now();
        *look_at = self.alarm.no_later(now, LONGEST_NAP);
        // With the bucket away, a sleep would only move the guest's pages into this process.
        let can_sleep = local.lease.is_live()
            && !local.machines.sleeps.is_behind(now)
            && self.log_writer.has_room(true)
            && self.context.notice.sleeps_in_flight.load(SeqCst) < MAX_SLEEPS_IN_FLIGHT;
        match self.alarm.idle_timeout(self.settings.idle_timeout(), gate.opened, now) {
            Some(timeout) if can_sleep => match gate.shut_if_idle(timeout).await {
                Ok(()) => return self.sleep_for_idleness().await,
                Err(idle_at) => *look_at = idle_at.clamp(now + SHORTEST_NAP, *look_at),
            },
            Some(_) => *look_at = now + LONGEST_NAP / 16,
            None => {}
        }
        // A flush that the bucket holds up may leave the next one overdue in the moment that it lands.
        if self.spaces.disk.needs_flush(now) {
            *look_at = (*look_at).min(now + LONGEST_NAP / 32);
        }
        self.flush_if_due();
        Continue(())
    }

    async fn sleep_for_idleness(&mut self) -> Step {
        match self.sleep(self.context.local.env.now() + IDLE_PAUSE_LIMIT).await {
            Ok(()) => {}
            Err(Uncaptured::Crashed) => return self.recover(Loss::Crashed).await,
            // It is still at work, perhaps on a request whose client has given up.
            Err(Uncaptured::Refused(_)) => {
                if let Guest::Running { look_at, .. } = &mut self.guest {
                    *look_at = self.alarm.no_later(self.context.local.env.now(), LONGEST_NAP);
                }
            }
        }
        Continue(())
    }

    fn flush_if_due(&self) {
        if self.spaces.disk.needs_flush(self.context.local.env.now()) {
            self.start_flush();
        }
    }

    fn start_flush(&self) {
        if !self.log_writer.has_pages() {
            self.log_writer.submit(Contents::Disk(self.spaces.disk.freeze()), Edit::None, None);
        }
    }

    /// Waits for the guest to do `work`, for which it may first need room on its root disk.
    async fn while_flushing<T>(&self, work: impl Future<Output = T>) -> T {
        let mut work = std::pin::pin!(work);
        loop {
            tokio::select! {
                biased;
                done = &mut work => return done,
                () = self.spaces.disk.filling() => {}
                () = self.context.local.env.sleep(LONGEST_NAP / 4) => {}
            }
            // A host that is leaving may be killed while it waits, and should then lose least.
            if self.context.local.machines.is_leaving() && self.spaces.disk.is_dirty() {
                self.start_flush();
            } else {
                self.flush_if_due();
            }
        }
    }

    /// Nothing more leaves this host in the present epoch.
    async fn stop_answering(&mut self) {
        self.tenure.is_over.store(true, SeqCst);
        self.context.notice.is_epoch_ending.store(true, SeqCst);
        if let Guest::Running { gate, .. } = std::mem::replace(&mut self.guest, Guest::Gone(None)) {
            gate.slam().await;
            self.context.local.machines.set_gate(&self.context.notice, None);
        }
    }

    /// Begins a new epoch after a guest has been lost. What it wrote to its root disk is kept if it can be.
    async fn recover(&mut self, loss: Loss) -> Step {
        let (why, keeps_disk) = match loss {
            Loss::Crashed => ("crashed", true),
            Loss::Killed => ("killed", true),
            Loss::Unsaved => ("unsaved", false),
            Loss::Unstarted => ("unstarted", false),
        };
        tracing::warn!(machine = %self.context.name, why, "lost a guest; going back to saved state");
        metrics::counter!("roost_guests_lost_total", "why" => why).increment(1);
        let console = &self.context.notice.console;
        console.note(format_args!("the guest was lost ({why}); going back to saved state"));
        let has_recovered = keeps_disk && self.keep_disk_and(Edit::GoBack(None)).await.is_ok()
            || self.go_back(Contents::None, Edit::GoBack(None)).await.is_ok();
        if has_recovered { Continue(()) } else { Break(()) }
    }

    /// Begins a new epoch with every write that the guest has made to its root disk. If there are any
    /// since memory was saved, the commit drops that memory.
    async fn keep_disk_and(&mut self, edit: Edit) -> Result<Report, RouteError> {
        // Only a guest that is gone has made its last write.
        self.stop_answering().await;
        self.go_back(Contents::Disk(self.spaces.disk.freeze()), edit).await
    }

    /// Begins a new epoch, from a checkpoint or else from the last commit and `contents`.
    async fn go_back(&mut self, contents: Contents, edit: Edit) -> Result<Report, RouteError> {
        self.stop_answering().await;
        let committing = self.log_writer.commit_with(contents, edit);
        let (report, ()) = futures::join!(committing, self.spaces.settle_volume());
        let report = report?;
        self.log_writer.clear_trouble();
        self.has_unstarted_writes = false;
        let record = self.record();
        let saved = &machine_of(&record).saved;
        let volume = self.spaces.volume.take().filter(|volume| !volume.has_failed());
        self.spaces = Spaces { volume, ..Spaces::open(&self.context.local, &self.settings, saved) };
        self.guest = Guest::Gone(saved.resume.clone());
        self.tenure = tenure(self.context, &record);
        self.alarm = Alarm::new(&self.context.local, &machine_of(&record).profile);
        Ok(report)
    }

    fn record(&self) -> Arc<Record> {
        self.context.notice.record.lock().clone().expect("an owner has a record")
    }

    fn report(&self) -> Report {
        self.context.notice.report(&self.context.name, &self.record(), Detail::None)
    }
}

fn has_checkpoint(context: &ActorContext, id: &str) -> bool {
    let record = context.notice.record.lock();
    log_writer::checkpoint(machine_of(record.as_ref().expect("an owner has a record")), id).is_ok()
}

fn machine_of(record: &Record) -> &Machine {
    record.machine().expect("an owner's record holds a machine")
}

fn tenure(context: &ActorContext, record: &Record) -> Arc<Tenure> {
    Arc::new(Tenure {
        env: context.local.env.clone(),
        lease: context.local.lease.clone(),
        chunks: context.local.host.parts.chunks.clone(),
        epoch: record.epoch,
        life: machine_of(record).life(),
        settings: machine_of(record).settings.clone(),
        profile: machine_of(record).profile.clone(),
        is_over: AtomicBool::new(false),
    })
}
