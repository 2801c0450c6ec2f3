//! How requests get to a running guest, and how its answers get out.

use std::any::Any;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use async_trait::async_trait;
use parking_lot::Mutex;
use roost_chunks::Chunks;
use roost_driver::{Gate, Guest};
use roost_fence::lease::Lease;
use roost_types::{Code, Env, Epoch, HostName, Instant, Life, Pairs, Profile, Result, Settings};
use serde::{Deserialize, Serialize};
use tokio::sync::Notify;
use tokio_util::sync::CancellationToken;

use super::disks::{RootDisk, Spaces};
use crate::REQUEST_DEADLINE;
use crate::calls::RouteError;

/// How long a guest may wait for the bucket with next to no progress.
const STARVED_AFTER: Duration = Duration::from_secs(3);
/// The same just after a request's deadline, while a refusal would still be in time.
const STARVED_WHEN_DUE_AFTER: Duration = Duration::from_millis(500);
const DUE_FOR: Duration = Duration::from_millis(750);
/// A healthy bucket serves thirty times as many in that time, even one after another.
const FEW_READS: u64 = 4;

/// How often an answer that is held for a late flush looks again.
const FLUSH_POLL: Duration = Duration::from_millis(50);
/// How often a request that is past its deadline checks that an answer could still be released.
const OVERDUE_CHECK: Duration = Duration::from_millis(500);
const BUSY_POLL: Duration = Duration::from_secs(1);
/// An overloaded host refuses nothing to a machine whose requests are this far apart.
const QUIET_AFTER: Duration = Duration::from_millis(250);

/// The terms on which a request asks for a machine.
#[derive(Clone, Copy, Debug)]
pub struct Admission {
    /// After this the request must not reach the guest.
    pub deadline: Instant,
    /// The port that it asks for, unless that is the default one.
    pub port: Option<u16>,
    /// What its token is good for.
    pub credential: Credential,
}

/// What a request's token says about the name that it asks for. Only the machine's owner can tell
/// whether that is enough, since a replica may show an earlier machine of the name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Credential {
    /// Nothing: the request may reach only a public port.
    None,
    /// It is good for one of the machines that have had the name.
    For(Life),
    /// It is the operator's, and good for any.
    Operator,
}

impl Credential {
    /// The life that it is limited to, if it is limited to one.
    pub fn life(self) -> Option<Life> {
        if let Self::For(life) = self { Some(life) } else { None }
    }
}

impl Admission {
    /// Whether the request may reach the machine that has these `settings`, and this `life`.
    pub(super) fn check(self, settings: &Settings, life: Life) -> Result<(), RouteError> {
        match self.credential {
            _ if settings.is_public_on(self.port) => Ok(()),
            Credential::None => Err(Code::Unauthorized.because("this port needs a Roost-Token"))?,
            credential => Ok(life.check(credential.life())?),
        }
    }
}

/// What a request waited for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Wake {
    /// Nothing: the guest was there.
    None,
    /// A new guest resumed from this host's cache alone.
    Warm,
    /// A new guest resumed, with chunks from elsewhere.
    Cold,
    /// A new guest started from its disks, with fresh memory.
    Boot,
}

impl Wake {
    /// The `Roost-Wake` header's value.
    pub const fn as_str(self) -> &'static str {
        match self {
            Self::None => "none",
            Self::Warm => "warm",
            Self::Cold => "cold",
            Self::Boot => "boot",
        }
    }
}

/// This host's right to answer for a machine in one epoch.
pub(super) struct Tenure {
    pub env: Env,
    pub lease: Lease,
    pub chunks: Chunks,
    pub epoch: Epoch,
    pub life: Life,
    pub settings: Settings,
    /// As the epoch began: only what never changes may be read from it.
    pub profile: Arc<Profile>,
    /// Set *before* the write that ends the epoch is sent.
    pub is_over: AtomicBool,
}

impl Tenure {
    /// Whether bytes that a guest with this root disk has *already* produced may leave the host now.
    fn is_clear(&self, disk: &RootDisk) -> bool {
        !self.is_over.load(SeqCst) && self.lease.is_live() && !disk.is_overdue(self.env.now())
    }

    /// Waits until then, through a lapse of the lease or a late flush. False if that is never.
    async fn cleared(&self, disk: &RootDisk) -> bool {
        while !self.is_clear(disk) {
            if self.is_over.load(SeqCst) || !self.lease.until_live().await {
                return false;
            }
            if !self.is_clear(disk) {
                self.env.sleep(FLUSH_POLL).await;
            }
        }
        true
    }
}

/// Holds a guest's own connections to the rule that its answers execute.
pub(super) struct EgressGate(pub Arc<Tenure>, pub Arc<RootDisk>);

#[async_trait]
impl Gate for EgressGate {
    async fn cleared(&self) -> bool {
        self.0.cleared(&self.1).await
    }
}

/// One guest, from its wake to its end.
pub(super) struct RequestGate {
    pub guest: Arc<dyn Guest>,
    pub opened: Instant,
    /// Locked while the guest is being paused, captured or resumed.
    pub pauses: Arc<tokio::sync::Mutex<()>>,
    tenure: Arc<Tenure>,
    spaces: Spaces,
    /// How many bucket reads the spaces had made before the wake; none for a boot.
    fetches_before: Option<u64>,
    activity: Mutex<Activity>,
    went_quiet: Notify,
    closed: CancellationToken,
    attachment: OnceLock<Arc<dyn Any + Send + Sync>>,
}

struct Activity {
    is_open: bool,
    passes: u32,
    /// Passes that may never end by themselves, such as a WebSocket's.
    lingering: u32,
    last: Instant,
}

impl RequestGate {
    pub fn open(
        guest: Arc<dyn Guest>,
        tenure: Arc<Tenure>,
        spaces: Spaces,
        fetches_before: Option<u64>,
    ) -> Arc<Self> {
        let opened = tenure.env.now();
        Arc::new(Self {
            guest,
            opened,
            pauses: Arc::default(),
            tenure,
            spaces,
            fetches_before,
            activity: Mutex::new(Activity { is_open: true, passes: 0, lingering: 0, last: opened }),
            went_quiet: Notify::new(),
            closed: CancellationToken::new(),
            attachment: OnceLock::new(),
        })
    }

    /// Lets in a request that `waited` for the wake or not, unless the gate has been shut.
    pub fn enter(
        self: &Arc<Self>,
        admission: Admission,
        waited: Option<Duration>,
    ) -> Option<Result<Permit, RouteError>> {
        if let Err(route_error) = admission.check(&self.tenure.settings, self.tenure.life) {
            return Some(Err(route_error));
        }
        let mut activity = self.activity.lock();
        activity.is_open.then(|| {
            activity.passes += 1;
            let deadline = admission.deadline;
            Ok(Permit { gate: self.clone(), deadline, waited, lingers: AtomicBool::new(false) })
        })
    }

    /// Whether no request has ended lately.
    pub fn is_quiet(&self, now: Instant) -> bool {
        now - self.activity.lock().last > QUIET_AFTER
    }

    /// Counts as activity.
    pub fn touch(&self) {
        self.activity.lock().last = self.tenure.env.now();
    }

    /// Shuts the gate if nothing has happened for `timeout`, or else says when that could next be.
    /// A guest that says that it is busy is asked again later.
    pub async fn shut_if_idle(&self, timeout: Duration) -> Result<(), Instant> {
        let now = self.tenure.env.now();
        let check = |activity: &Activity| {
            let idle_at = if activity.passes > 0 { now } else { activity.last } + timeout;
            if idle_at > now || activity.passes > 0 { Err(idle_at) } else { Ok(()) }
        };
        check(&self.activity.lock())?;
        if self.guest.is_busy().await {
            return Err(now + BUSY_POLL);
        }
        let mut activity = self.activity.lock();
        check(&activity)?;
        activity.is_open = false;
        Ok(())
    }

    /// Shuts the gate, and gives the requests inside up to `grace` to finish.
    pub async fn shut(&self, grace: Duration) {
        self.activity.lock().is_open = false;
        let quiet = async {
            loop {
                let went_quiet = self.went_quiet.notified();
                if self.activity.lock().is_vacant() {
                    break;
                }
                went_quiet.await;
            }
        };
        let _ = self.tenure.env.timeout(grace, quiet).await;
    }

    /// Lets requests in again, after a sleep that was abandoned.
    pub fn reopen(&self) {
        let mut activity = self.activity.lock();
        activity.is_open = !self.closed.is_cancelled();
    }

    /// Whether any request is inside.
    pub fn is_in_use(&self) -> bool {
        self.activity.lock().passes > 0
    }

    /// Ends the guest and everything that is talking to it.
    pub async fn slam(&self) {
        self.closed.cancel();
        self.activity.lock().is_open = false;
        self.guest.kill().await;
    }

    fn change_activity(&self, change: impl FnOnce(&mut Activity)) {
        let mut activity = self.activity.lock();
        change(&mut activity);
        activity.last = self.tenure.env.now();
        if !activity.is_open && activity.is_vacant() {
            self.went_quiet.notify_waiters();
        }
    }
}

impl Activity {
    fn is_vacant(&self) -> bool {
        self.passes == self.lingering
    }
}

/// One request's hold on a running guest. The machine stays awake until it is dropped.
pub struct Permit {
    gate: Arc<RequestGate>,
    deadline: Instant,
    waited: Option<Duration>,
    lingers: AtomicBool,
}

impl Permit {
    /// The guest.
    pub fn guest(&self) -> &Arc<dyn Guest> {
        &self.gate.guest
    }

    /// A value that lives as long as this guest, such as connections to it. Always the same type.
    pub fn attachment<T: Any + Default + Send + Sync>(&self) -> Arc<T> {
        let attachment = self.gate.attachment.get_or_init(|| Arc::new(T::default()));
        attachment.clone().downcast().expect("a guest has one type of attachment")
    }

    /// The epoch that answers.
    pub fn epoch(&self) -> Epoch {
        self.gate.tenure.epoch
    }

    /// What every command in the machine is given.
    pub fn environment(&self) -> &Pairs {
        &self.gate.tenure.profile.environment
    }

    /// The host that answers.
    pub fn host(&self) -> &HostName {
        &self.gate.tenure.lease.incarnation().host
    }

    /// What the request waited for. Ask once the guest has answered: pages are fetched lazily.
    pub fn wake(&self) -> Wake {
        match (self.waited, self.gate.fetches_before) {
            (None, _) => Wake::None,
            (_, None) => Wake::Boot,
            (_, Some(before)) if self.gate.spaces.fetches() == before => Wake::Warm,
            _ => Wake::Cold,
        }
    }

    /// How long it waited on this host for the guest to start.
    pub fn wake_time(&self) -> Duration {
        self.waited.unwrap_or_default()
    }

    /// Says that this may never end by itself, as a WebSocket: a suspend will not wait for it.
    pub fn linger(&self) {
        if !self.lingers.swap(true, SeqCst) {
            self.gate.change_activity(|activity| activity.lingering += 1);
        }
    }

    /// Whether bytes that the guest has *already* produced may leave the host now.
    fn is_clear(&self) -> bool {
        self.gate.tenure.is_clear(&self.gate.spaces.disk)
    }

    /// Completes when the guest's answer is no longer worth waiting for.
    ///
    /// A guest may think for as long as it likes, but its client is not kept past the deadline for an
    /// answer that could not be released, or that waits for a bucket which is not keeping up.
    /// Nor may a request that `is_unread` by then be left for the guest to find later.
    pub async fn hopeless(&self, is_unread: impl Fn() -> bool) {
        let env = &self.gate.tenure.env;
        let unclear = async {
            env.sleep_until(self.deadline).await;
            // A look may catch an upload between two of the guest's reads.
            if is_unread() {
                env.sleep(OVERDUE_CHECK / 2).await;
                if is_unread() {
                    return;
                }
            }
            while self.is_clear() {
                env.sleep(OVERDUE_CHECK).await;
            }
        };
        // Most requests are answered long before, and so pay for one timer only.
        let overdue = async {
            env.sleep_until(self.deadline - STARVED_AFTER).await;
            tokio::select! {
                biased;
                () = unclear => {}
                () = Box::pin(self.starved()) => {}
            }
        };
        tokio::select! {
            biased;
            () = self.closed() => {}
            () = overdue => {}
        }
    }

    /// Completes once the guest has spent too long waiting for the bucket, and got hardly anything.
    async fn starved(&self) {
        let RequestGate { tenure, spaces, .. } = &*self.gate;
        let (env, due) = (&tenure.env, self.deadline..self.deadline + DUE_FOR);
        let (mut since, mut was_fed) = (env.now(), false);
        let (mut fetches, mut commit) = (spaces.fetches(), spaces.awaited_volume_commit());
        loop {
            env.sleep(STARVED_WHEN_DUE_AFTER / 4).await;
            let (now, is_fed) = (env.now(), spaces.fetches() >= fetches + FEW_READS);
            let before = std::mem::replace(&mut commit, spaces.awaited_volume_commit());
            if is_fed || !(spaces.is_being_read() || commit.is_some() && commit == before) {
                (since, fetches) = (now, spaces.fetches());
            }
            was_fed |= is_fed;
            // A long read from a healthy bucket may pause between its large fetches.
            let is_due = due.contains(&now) && !(was_fed && tenure.chunks.has_headroom());
            if now - since >= if is_due { STARVED_WHEN_DUE_AFTER } else { STARVED_AFTER } {
                return;
            }
        }
    }

    /// Waits until [`Permit::is_clear`], through a short lapse of the lease or a late flush.
    pub async fn cleared(&self) -> Result<()> {
        let RequestGate { tenure, spaces, .. } = &*self.gate;
        let env = &tenure.env;
        let wait = async {
            let moved = || Code::Interrupted.because("the machine has moved on meanwhile");
            tenure.cleared(&spaces.disk).await.then_some(()).ok_or_else(moved)
        };
        let now = env.now();
        let deadline = if now < self.deadline { self.deadline } else { now + REQUEST_DEADLINE };
        let late = |_| Code::Interrupted.because("the machine's host cannot reach the bucket");
        env.timeout_at(deadline, wait).await.map_err(late)?
    }

    /// Completes when the guest is being stopped.
    pub async fn closed(&self) {
        self.gate.closed.cancelled().await;
    }
}

impl Drop for Permit {
    fn drop(&mut self) {
        let lingered = *self.lingers.get_mut();
        self.gate.change_activity(|activity| {
            activity.passes -= 1;
            activity.lingering -= u32::from(lingered);
        });
    }
}
