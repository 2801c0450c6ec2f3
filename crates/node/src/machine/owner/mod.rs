//! A machine's life on its owner: waking, sleeping, and going back.

mod obey;
mod timeout;

use std::ops::ControlFlow::{self, Break, Continue};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::Duration;

use roost_fence::log::Writer;
use roost_fence::record::{Machine, Record, Resume};
use roost_guest::{Disk, GuestError, Launch};
use roost_model::{Code, Drivers, Error, Instant, Settings, Task};
use roost_store::Class;

use self::timeout::Alarm;
use super::arrival::Desk;
use super::disks::{Spaces, Volume};
use super::door::{Admission, BackDoor, Door, Pass, Tenure};
use super::orders::{Detail, Report};
use super::registry::Mail;
use super::scribe::{Capture, Contents, Edit, Scribe, Trouble};
use crate::route::Bounce;

/// How long requests in flight are given to finish when a machine is told to sleep.
const GRACE: Duration = Duration::from_secs(3);
/// A guest that takes longer than this to pause has hung. Large guests get longer to be copied.
const CAPTURE_TIMEOUT: Duration = Duration::from_secs(4);
const CAPTURE_TIMEOUT_PER_MIB: Duration = Duration::from_millis(10);
const SHORTAGE_PAUSE: Duration = Duration::from_millis(50);
const START_TIMEOUT: Duration = Duration::from_secs(30);
/// How often a running machine is looked at, at the least and at the most.
const LONGEST_NAP: Duration = Duration::from_secs(4);
const SHORTEST_NAP: Duration = Duration::from_millis(5);
/// While this many sleeps are waiting for the bucket, an idle guest is left running.
const MAX_SLEEPS_IN_FLIGHT: u32 = 2;

/// Whether the machine is still this host's.
type Step = ControlFlow<()>;

pub(super) struct Owner<'a> {
    desk: &'a mut Desk,
    settings: Settings,
    alarm: Alarm,
    scribe: Scribe,
    tenure: Arc<Tenure>,
    spaces: Spaces,
    /// Whether the reads made so far were for the coming wake, which they make a cold one.
    has_read_ahead: bool,
    volume_task: Option<Task>,
    guest: Guest,
}

enum Guest {
    /// Asleep, with memory that can be resumed on these terms, or none.
    Gone(Option<Resume>),
    Running {
        door: Arc<Door>,
        look_at: Instant,
        has_new_memory: bool,
    },
}

enum Event {
    Trouble(Trouble),
    Crashed,
    Due,
    Doomed,
    Mail(Box<Mail>),
}

impl<'a> Owner<'a> {
    /// Takes charge of the machine that `writer` has claimed, and of its volume if that has been.
    pub fn new(desk: &'a mut Desk, writer: Writer, volume: Option<Writer>) -> Self {
        let machine = machine_of(writer.last());
        let settings = machine.settings.clone();
        let mut owner = Self {
            tenure: tenure(desk, writer.last()),
            has_read_ahead: desk.read_ahead.is_some(),
            spaces: (desk.read_ahead.take())
                .unwrap_or_else(|| Spaces::open(&desk.run, &settings, &machine.saved)),
            alarm: Alarm::new(&desk.run.env, &machine.profile),
            guest: Guest::Gone(machine.saved.resume.clone()),
            scribe: Scribe::start(&desk.run, desk.notice.clone(), writer),
            volume_task: None,
            settings,
            desk,
        };
        volume.into_iter().for_each(|volume| owner.attach(volume));
        owner
    }

    /// Serves, beginning with `first`, until the machine is no longer this host's.
    pub async fn serve(mut self, first: Box<Mail>) {
        let mut event = Event::Mail(first);
        while self.handle(event).await.is_continue() {
            event = self.next_event().await;
        }
        self.stop_answering().await;
        *self.desk.notice.record.lock() = None;
        // This desk may go on to serve a stranger's machine of the same name.
        self.desk.notice.console.clear();
    }

    async fn next_event(&mut self) -> Event {
        let running = async {
            let Guest::Running { door, look_at, .. } = &self.guest else {
                return std::future::pending().await;
            };
            tokio::select! {
                biased;
                () = door.guest.exited() => Event::Crashed,
                () = self.spaces.disk.filling() => Event::Due,
                () = self.desk.run.env.sleep_until(*look_at) => Event::Due,
            }
        };
        tokio::select! {
            biased;
            trouble = self.scribe.trouble() => Event::Trouble(trouble),
            () = self.alarm.doom(&self.desk.run.env) => Event::Doomed,
            event = running => event,
            Some(mail) = self.desk.mailbox.recv() => Event::Mail(mail),
        }
    }

    /// The larger steps are boxed, so that a sleeping machine's task stays small.
    async fn handle(&mut self, event: Event) -> Step {
        match event {
            Event::Trouble(Trouble::Fenced) => Break(()),
            Event::Trouble(Trouble::Unsaved) => Box::pin(self.recover("unsaved")).await,
            Event::Crashed => Box::pin(self.recover("crashed")).await,
            Event::Due => Box::pin(self.look_after()).await,
            Event::Doomed => Box::pin(self.delete(tokio::sync::oneshot::channel().0)).await,
            Event::Mail(mail) if mail.is_abandoned() => Continue(()),
            Event::Mail(mail) => match *mail {
                Mail::Request { admission, arrived, reply } => {
                    drop(reply.send(Box::pin(self.admit(admission, arrived)).await));
                    Continue(())
                }
                Mail::Order { order, terms, reply } => {
                    Box::pin(self.obey(order, terms, reply)).await
                }
            },
        }
    }

    async fn admit(&mut self, admission: Admission, arrived: Instant) -> Result<Pass, Bounce> {
        admission.check(self.settings.public)?;
        let door = self.wake().await?;
        let waited = (arrived <= door.opened).then(|| door.opened - arrived);
        // The end of the run slams the door, perhaps before it has stopped this task.
        door.enter(admission, waited).unwrap_or(Err(Bounce::Moved(None)))
    }

    pub async fn wake(&mut self) -> Result<Arc<Door>, Bounce> {
        // Writes that the last guest made may be lost with it, and that must not be within an epoch.
        if self.spaces.volume.as_ref().is_some_and(|volume| volume.has_failed()) {
            Box::pin(self.go_back(Edit::GoBack(None))).await.map_err(|_| Bounce::Moved(None))?;
        }
        let resume = match &self.guest {
            Guest::Running { door, .. } => return Ok(door.clone()),
            Guest::Gone(resume) => resume.clone(),
        };
        let run = self.desk.run.clone();
        if run.machines.is_closing() {
            return Err(Bounce::Later(Code::Unavailable.because("its host is shutting down")));
        }
        self.claim_volume(Class::Waiting).await?;
        let resume = resume.filter(|resume| resume.volume_writes == self.spaces.volume_writes());
        if resume.is_none() {
            let fresh = Spaces::open(&run, &self.settings, &Default::default());
            (self.spaces.memory, self.spaces.devices) = (fresh.memory, fresh.devices);
            self.guest = Guest::Gone(None);
        }
        let fetches =
            if std::mem::take(&mut self.has_read_ahead) { 0 } else { self.spaces.fetches() };
        let fetches_before = resume.as_ref().map(|_| fetches);
        let disk_writes = self.spaces.disk_writes();
        let started = self.start_in_turn(resume.as_ref()).await;
        // The guest ran before it failed, and its disks no longer go with the saved memory.
        if started.is_err() && resume.is_some() && disk_writes != self.spaces.disk_writes() {
            let _ = Box::pin(self.recover("unstarted")).await;
        }
        let Some(guest) = started? else {
            metrics::counter!("roost_guests_lost_total", "why" => "unresumable").increment(1);
            self.go_back(Edit::ForgetMemory).await?;
            return Box::pin(self.wake()).await;
        };

        let door = Door::open(guest, self.tenure.clone(), self.spaces.clone(), fetches_before);
        run.machines.set_door(&self.desk.notice, Some(door.clone()));
        let first_look = self.settings.idle_timeout().map_or(LONGEST_NAP, |t| t.min(LONGEST_NAP));
        let (look_at, has_new_memory) =
            (self.alarm.no_later(door.opened, first_look), resume.is_none());
        self.guest = Guest::Running { door: door.clone(), look_at, has_new_memory };
        Ok(door)
    }

    /// Starts the guest when its turn comes, and passes the turn on if it must wait for the bucket.
    async fn start_in_turn(
        &self,
        resume: Option<&Resume>,
    ) -> Result<Option<Arc<dyn roost_guest::Guest>>, Bounce> {
        let run = &self.desk.run;
        // Turns are for starts that keep the host's own threads busy. A microVM waits in its driver.
        if self.settings.needs() != Drivers::NONE {
            return self.start_guest(resume).await;
        }
        let mut turn = Some(run.machines.turnstile.turn(&run.env).await.map_err(Bounce::Failed)?);
        let fetches = self.spaces.fetches();
        let mut starting = std::pin::pin!(self.start_guest(resume));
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
    ) -> Result<Option<Arc<dyn roost_guest::Guest>>, Bounce> {
        let run = &self.desk.run;
        let (env, deadline) = (&run.env, run.env.now() + START_TIMEOUT);
        let too_late = |late| Bounce::Later(self.cannot_start(late));
        let resume = match resume {
            Some(resume) => {
                let loading = self.spaces.load_devices(env, &resume.devices);
                Some(env.timeout_at(deadline, loading).await.map_err(too_late)?)
            }
            None => None,
        };
        let resume =
            resume.transpose().map_err(|error| Bounce::Failed(self.cannot_start(error)))?;
        let console = &self.desk.notice.console;
        if resume.is_none() {
            console.note(format_args!("booting, in epoch {}", self.tenure.epoch));
        }
        let launch = Launch {
            console: console.clone(),
            name: self.desk.name.clone(),
            settings: self.settings.clone(),
            memory: self.spaces.memory.clone(),
            disk: self.spaces.disk.clone(),
            volume: self.spaces.volume.clone().map(|volume| volume as Arc<dyn Disk>),
            resume,
            outbound: self
                .settings
                .outbound
                .then(|| Arc::new(BackDoor(self.tenure.clone(), self.spaces.disk.clone())) as _),
        };
        // Each has its own limit: a guest that has started is never dropped for the other's sake.
        let (started, _) = futures::join!(
            env.timeout_at(deadline, run.host.parts.driver.start(launch)),
            env.timeout_at(deadline, self.spaces.prefetch_disks())
        );
        let error = match started.map_err(too_late)? {
            Ok(guest) => return Ok(Some(guest)),
            Err(error) => error,
        };
        if let GuestError::Overloaded(why) = error {
            return Err(Bounce::Failed(Code::Overloaded.because(why)));
        }
        tracing::warn!(machine = %self.desk.name, %error, "cannot start a guest");
        console.note(&error);
        match error {
            GuestError::CannotResume(_) => Ok(None),
            error if error.is_retryable() => Err(Bounce::Later(self.cannot_start(error))),
            error => Err(Bounce::Failed(self.cannot_start(error))),
        }
    }

    fn cannot_start(&self, why: impl std::fmt::Display) -> Error {
        Code::Unavailable.because(format!("machine {} cannot start: {why}", self.desk.name))
    }

    /// Fences the volume, unless that is done. Only then is it known whether memory can be resumed.
    pub async fn claim_volume(&mut self, class: Class) -> Result<(), Bounce> {
        let is_held = self.spaces.volume.is_some();
        if let Some(volume) = self.settings.volume.as_ref().filter(|_| !is_held) {
            let record = self.record();
            let birth = machine_of(&record).birth;
            let writer = self.desk.run.claim_volume(volume, birth, record.epoch, class).await?;
            self.attach(writer);
        }
        Ok(())
    }

    fn attach(&mut self, writer: Writer) {
        let (volume, task) = Volume::open(&self.desk.run, writer);
        (self.spaces.volume, self.volume_task) = (Some(volume), Some(task));
    }

    /// Puts a running machine to sleep if it is idle, and flushes its root disk if that is due.
    async fn look_after(&mut self) -> Step {
        let run = &self.desk.run;
        let Guest::Running { door, look_at, .. } = &mut self.guest else { return Continue(()) };
        let now = run.env.now();
        *look_at = self.alarm.no_later(now, LONGEST_NAP);
        // With the bucket away, a sleep would only move the guest's pages into this process.
        let can_sleep = run.lease.is_live()
            && !run.machines.sleeps.is_behind(now)
            && self.desk.notice.sleeps_in_flight.load(SeqCst) < MAX_SLEEPS_IN_FLIGHT;
        match self.alarm.idle_timeout(self.settings.idle_timeout(), door.opened, now) {
            Some(timeout) if can_sleep => match door.shut_if_idle(timeout).await {
                Ok(()) => return self.sleep().await,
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

    fn flush_if_due(&self) {
        if self.spaces.disk.needs_flush(self.desk.run.env.now()) && !self.scribe.has_pages() {
            self.scribe.submit(Contents::Disk(self.spaces.disk.freeze()), Edit::None, None);
        }
    }

    /// Waits for the guest to do `work`, for which it may first need room on its root disk.
    async fn while_flushing<T>(&self, work: impl Future<Output = T>) -> T {
        let mut work = std::pin::pin!(work);
        loop {
            tokio::select! {
                biased;
                done = &mut work => return done,
                () = self.spaces.disk.filling() => self.flush_if_due(),
                () = self.desk.run.env.sleep(LONGEST_NAP / 4) => self.flush_if_due(),
            }
        }
    }

    /// Pauses the guest and takes its state, which is committed when its turn comes.
    async fn capture(&mut self) -> Option<Box<Capture>> {
        let Guest::Running { door, has_new_memory, .. } = &mut self.guest else { return None };
        let (guest, is_first) = (door.guest.clone(), std::mem::take(has_new_memory));
        let run = &self.desk.run;
        let bucket_traffic = || self.spaces.bucket_traffic(self.scribe.has_pages());
        let limit = CAPTURE_TIMEOUT + CAPTURE_TIMEOUT_PER_MIB * self.settings.memory_mib;
        let mut capturing = std::pin::pin!(async {
            loop {
                match self.while_flushing(guest.capture()).await {
                    // The host is short of something. The guest is well, and must not be lost.
                    Err(error) if error.is_retryable() => run.env.sleep(SHORTAGE_PAUSE).await,
                    captured => return captured,
                }
            }
        });
        let devices = loop {
            let began = run.env.now();
            let (traffic, copied) = (bucket_traffic(), self.spaces.memory.writes());
            match run.env.timeout(limit, &mut capturing).await {
                Ok(captured) => break captured.ok()?,
                // A guest that is waiting for the bucket has not hung.
                Err(_) if run.lease.live_since().is_none_or(|since| since > began) => {}
                Err(_) if traffic.is_none() || traffic != bucket_traffic() => {}
                // Nor has one whose pages are being copied, however slowly a busy host does that.
                Err(_) if copied != self.spaces.memory.writes() => {}
                Err(_) => return None,
            }
        };
        let devices = self.spaces.store_devices(devices)?;
        let resume = Resume { devices, volume_writes: self.spaces.volume_writes() };
        Some(Capture::new(&self.spaces, resume, is_first))
    }

    /// Ends the guest, if there is one, and queues its state.
    async fn sleep(&mut self) -> Step {
        let Guest::Running { door, .. } = &self.guest else { return Continue(()) };
        let door = door.clone();
        door.shut(GRACE).await;
        door.guest.hang_up();
        let Some(mut capture) = self.capture().await else { return self.recover("hung").await };
        let run = &self.desk.run;
        capture.sleep = Some(run.machines.sleeps.begin(&self.desk.notice, run.env.now()));
        self.guest = Guest::Gone(Some(capture.resume.clone()));
        door.slam().await;
        self.desk.run.machines.set_door(&self.desk.notice, None);
        self.scribe.submit(Contents::All(capture), Edit::None, None);
        metrics::counter!("roost_sleeps_total").increment(1);
        Continue(())
    }

    /// Nothing more leaves this host in the present epoch.
    async fn stop_answering(&mut self) {
        self.tenure.is_over.store(true, SeqCst);
        if let Guest::Running { door, .. } = std::mem::replace(&mut self.guest, Guest::Gone(None)) {
            door.slam().await;
            self.desk.run.machines.set_door(&self.desk.notice, None);
        }
    }

    async fn recover(&mut self, why: &'static str) -> Step {
        tracing::warn!(machine = %self.desk.name, why, "lost a guest; going back to saved state");
        metrics::counter!("roost_guests_lost_total", "why" => why).increment(1);
        let console = &self.desk.notice.console;
        console.note(format_args!("the guest was lost ({why}); going back to saved state"));
        if self.go_back(Edit::GoBack(None)).await.is_ok() { Continue(()) } else { Break(()) }
    }

    /// Begins a new epoch, from a checkpoint or else from the last commit.
    async fn go_back(&mut self, edit: Edit) -> Result<Report, Bounce> {
        self.stop_answering().await;
        let (report, ()) = futures::join!(self.scribe.commit(edit), self.spaces.settle_volume());
        let report = report?;
        self.scribe.clear_trouble();
        let record = self.record();
        let saved = &machine_of(&record).saved;
        let volume = self.spaces.volume.take().filter(|volume| !volume.has_failed());
        self.spaces = Spaces { volume, ..Spaces::open(&self.desk.run, &self.settings, saved) };
        self.guest = Guest::Gone(saved.resume.clone());
        self.tenure = tenure(self.desk, &record);
        self.alarm = Alarm::new(&self.desk.run.env, &machine_of(&record).profile);
        Ok(report)
    }

    fn record(&self) -> Arc<Record> {
        self.desk.notice.record.lock().clone().expect("an owner has a record")
    }

    fn report(&self) -> Report {
        self.desk.notice.report(&self.desk.name, &self.record(), Detail::None)
    }
}

fn machine_of(record: &Record) -> &Machine {
    record.machine().expect("an owner's record holds a machine")
}

fn tenure(desk: &Desk, record: &Record) -> Arc<Tenure> {
    Arc::new(Tenure {
        env: desk.run.env.clone(),
        lease: desk.run.lease.clone(),
        chunks: desk.run.host.parts.chunks.clone(),
        epoch: record.epoch,
        is_public: machine_of(record).settings.public,
        profile: machine_of(record).profile.clone(),
        is_over: AtomicBool::new(false),
    })
}
