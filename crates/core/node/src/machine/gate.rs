//! How requests get to a running guest, and how its answers get out.

use std::any::Any;
use std::collections::VecDeque;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use parking_lot::Mutex;
use roost_driver::Guest;
use roost_fence::lease::{Lease, Renewals};
use roost_types::tuning::{ACCESS_RECHECK_INTERVAL, REQUEST_DEADLINE, RETRY_INTERVAL};
use roost_types::{Code, Epoch, HostName, Instant, Profile, Result};
use serde::{Deserialize, Serialize};
use tokio::sync::Notify;
use tokio::sync::futures::Notified;
use tokio_util::sync::CancellationToken;

use super::disks::Spaces;
use super::ownership::{Claim, ClaimWatch, Ownership};
use super::suspension::Suspension;
use crate::admission::{Access, GuestActivity, GuestGauge, Standing};
use crate::calls::RouteError;
use crate::cpu::CpuPermit;
use crate::tuning::admission::QUIET_AFTER;
use crate::tuning::machine::{
    FINISH_REQUESTS_FOR, MIN_PROGRESS_READS, OVERDUE_CHECK_INTERVAL, OVERDUE_WINDOW, STARVED_AFTER,
};

/// What a request waited for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Wake {
    /// Nothing: the guest was there.
    None,
    /// A paused guest was thawed.
    Hot,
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
            Self::Hot => "hot",
            Self::Warm => "warm",
            Self::Cold => "cold",
            Self::Boot => "boot",
        }
    }
}

/// How a guest came to run.
#[derive(Clone, Copy)]
pub(super) enum Start {
    Booted,
    /// With how many bucket reads its spaces had made before.
    Resumed {
        fetches: u64,
    },
    Thawed,
}

/// One guest, from its wake until it ends or is frozen.
///
/// If the freeze has held connections, their permits are still inside. The next gate then shares with this
/// one all that counts them and that holds their bytes back.
pub(super) struct RequestGate {
    pub guest: Arc<dyn Guest>,
    pub opened: Instant,
    /// Locked while the guest is being paused, captured or resumed.
    pub pauses: Arc<tokio::sync::Mutex<()>>,
    pub suspension: Suspension,
    ownership: Arc<Ownership>,
    spaces: Spaces,
    start: Start,
    has_answered: AtomicBool,
    are_answers_held: Arc<AtomicBool>,
    /// Notified when the gate is reopened.
    reopened: Arc<Notify>,
    activity: Arc<Mutex<Activity>>,
    /// Notified, while the gate is closed or a move is waiting, when there is one request less to wait for.
    left: Arc<Notify>,
    closed: CancellationToken,
    attachment: OnceLock<Arc<dyn Any + Send + Sync>>,
}

#[derive(Default)]
struct Activity {
    is_open: bool,
    /// When each request that is inside was let in, in that order, and how long a planned move
    /// waits for it.
    permits: VecDeque<(Instant, Duration)>,
    /// Since when a planned move has been waiting for the requests that were inside then.
    move_wanted: Option<Instant>,
    /// How many of the permits may never end by themselves, such as a WebSocket's.
    long_lived: usize,
    /// Whether those let the guest be idle.
    do_connections_wait: bool,
    last: Instant,
    /// The same, without the guest's own work.
    last_wanted: Instant,
    /// What admission control gave the wake, until the guest has done what it was woken for.
    wake_permit: Option<roost_types::Task>,
}

impl RequestGate {
    pub fn open(
        guest: Arc<dyn Guest>,
        ownership: Arc<Ownership>,
        spaces: Spaces,
        start: Start,
        permit: Option<CpuPermit>,
        holding: Option<&Self>,
    ) -> Arc<Self> {
        let opened = ownership.env.now();
        let wake_permit = permit.and_then(|it| it.while_working(&guest));
        let (are_answers_held, reopened, activity, left, closed) =
            holding.map_or_else(Default::default, |it| {
                (
                    it.are_answers_held.clone(),
                    it.reopened.clone(),
                    it.activity.clone(),
                    it.left.clone(),
                    it.closed.clone(),
                )
            });
        let mut inside = activity.lock();
        (inside.is_open, inside.last, inside.wake_permit) = (true, opened, wake_permit);
        if holding.is_none() {
            inside.last_wanted = opened;
        }
        drop(inside);
        Arc::new(Self {
            guest,
            opened,
            pauses: Arc::default(),
            suspension: Suspension::default(),
            ownership,
            spaces,
            start,
            has_answered: AtomicBool::new(false),
            are_answers_held,
            reopened,
            activity,
            left,
            closed,
            attachment: OnceLock::new(),
        })
    }

    /// Lets in a request that `waited` for the wake or not, unless the gate has been closed.
    pub fn enter(
        self: &Arc<Self>,
        access: Access,
        waited: Option<Duration>,
    ) -> Option<Result<Permit, RouteError>> {
        let (life, profile) = (self.ownership.life, &self.ownership.profile);
        let claim = self.ownership.claim();
        if let Err(error) =
            self.ownership.with_settings(|it| access.check(it, life, profile, claim.epoch))?
        {
            return Some(Err(error));
        }
        let mut activity = self.activity.lock();
        activity.is_open.then(|| {
            let entered = self.ownership.env.now();
            activity.permits.push_back((entered, FINISH_REQUESTS_FOR));
            let deadline = access.deadline;
            let public_access = Some(access).filter(|access| !access.has_token_for(life, profile));
            Ok(Permit {
                gate: self.clone(),
                claim,
                entered,
                deadline,
                public_access,
                waited,
                patience: FINISH_REQUESTS_FOR,
                is_long_lived: false,
                is_activity: true,
                has_answer_begun: AtomicBool::new(false),
            })
        })
    }

    pub fn disk_in_use(&self) -> roost_chunks::InUse {
        self.spaces.disk.in_use()
    }

    pub fn watch_claim(&self) -> ClaimWatch {
        ClaimWatch(self.ownership.clone())
    }

    pub fn is_claimed_under(&self, lease: &Lease) -> bool {
        self.ownership.claim.lock().lease.incarnation().id == lease.incarnation().id
    }

    /// Whether no request has ended lately.
    pub fn is_quiet(&self, now: Instant) -> bool {
        now - self.activity.lock().last > QUIET_AFTER
    }

    /// Restarts the idle timeout.
    pub fn touch(&self) {
        self.change_activity(|_| {});
    }

    /// Restarts the idle timeout for work that the guest does by itself.
    pub fn note_own_work(&self) {
        let now = self.ownership.env.now();
        self.change(false, |activity| (activity.last, activity.wake_permit) = (now, None));
    }

    /// Whether no client has had a request or a connection here for so long.
    pub fn is_unwanted_for(&self, time: Duration) -> bool {
        let activity = self.activity.lock();
        activity.permits.is_empty() && self.ownership.env.now() >= activity.last_wanted + time
    }

    /// When a client last had a request or a connection here.
    pub fn last_wanted(&self) -> Instant {
        let activity = self.activity.lock();
        if activity.permits.is_empty() { activity.last_wanted } else { self.ownership.env.now() }
    }

    /// Takes that time over from the guest whose run this one carries on.
    pub fn set_last_wanted(&self, at: Instant) {
        self.activity.lock().last_wanted = at;
    }

    /// Says whether the guest may be idle while long-lived requests are inside.
    pub fn let_connections_wait(&self, do_they: bool) {
        self.activity.lock().do_connections_wait = do_they;
    }

    /// When the guest will have been idle for `timeout`, unless it has been already.
    pub fn check_idle(&self, timeout: Duration) -> Result<(), Instant> {
        self.activity.lock().check_idle(timeout, self.ownership.env.now())
    }

    /// Closes the gate if nothing had happened for `timeout` at `then`, nor has since. Otherwise it
    /// says when that could next be.
    pub fn close_if_idle(&self, timeout: Duration, then: Instant) -> Result<(), Instant> {
        let mut activity = self.activity.lock();
        activity.check_idle(timeout, then)?;
        activity.is_open = false;
        Ok(())
    }

    /// Closes the gate, and gives the requests inside up to `grace` to finish.
    pub async fn close(&self, grace: Duration) {
        self.activity.lock().is_open = false;
        let _ = self.ownership.env.timeout(grace, self.until(Activity::is_drained)).await;
    }

    /// Closes the gate, and waits until each request inside has finished or been there for `age`.
    pub async fn close_until_all_are(&self, age: Duration) {
        let env = &self.ownership.env;
        self.activity.lock().is_open = false;
        loop {
            let left = self.left.notified();
            let Some((youngest, _)) = self.activity.lock().permits.back().copied() else { return };
            if env.timeout_at(youngest + age, left).await.is_err() {
                return;
            }
        }
    }

    /// Waits for the requests that were inside when a move was first wanted, and lets others in
    /// meanwhile. The move has `waited` so long already.
    pub async fn await_earlier_requests(&self, waited: Duration) {
        let env = &self.ownership.env;
        let since = *self.activity.lock().move_wanted.get_or_insert(env.now());
        self.until(|activity| !activity.holds_move_up(since, waited, env.now())).await;
        self.activity.lock().move_wanted = None;
    }

    /// Closes the gate, and waits for the requests that hold up a move which has `waited` so long.
    pub async fn close_for_move(&self, waited: Duration) {
        self.activity.lock().is_open = false;
        let (env, closed) = (&self.ownership.env, self.ownership.env.now());
        self.until(|activity| !activity.holds_move_up(closed, waited, env.now())).await;
    }

    async fn until(&self, holds: impl Fn(&Activity) -> bool) {
        loop {
            let left = self.left.notified();
            if holds(&self.activity.lock()) {
                return;
            }
            left.await;
        }
    }

    /// Lets no more of any answer leave until the gate is reopened.
    pub fn hold_answers(&self) {
        self.are_answers_held.store(true, SeqCst);
    }

    /// Lets requests in again, after a flush, or a sleep or a last sync that was abandoned.
    pub fn reopen(&self) {
        self.suspension.set(false);
        self.are_answers_held.store(false, SeqCst);
        self.reopened.notify_waiters();
        let mut activity = self.activity.lock();
        activity.is_open = !self.closed.is_cancelled();
    }

    /// Whether any request is inside.
    pub fn is_in_use(&self) -> bool {
        !self.activity.lock().permits.is_empty()
    }

    /// Whether any request has been inside since `then`.
    pub fn was_used_since(&self, then: Instant) -> bool {
        let activity = self.activity.lock();
        !activity.permits.is_empty() || activity.last >= then
    }

    /// Ends everything that is talking to the guest, and closes the gate for good.
    pub fn shut(&self) {
        self.closed.cancel();
        self.activity.lock().is_open = false;
    }

    /// Ends the guest too.
    pub async fn kill_guest(&self) {
        self.shut();
        self.guest.kill().await;
    }

    fn change_activity(&self, change: impl FnOnce(&mut Activity)) {
        self.change(true, change);
    }

    fn change(&self, is_activity: bool, change: impl FnOnce(&mut Activity)) {
        let mut activity = self.activity.lock();
        change(&mut activity);
        if is_activity {
            activity.wake_permit = None;
            activity.last = self.ownership.env.now();
            activity.last_wanted = activity.last;
        }
        if !activity.is_open || activity.move_wanted.is_some() {
            self.left.notify_waiters();
        }
    }
}

impl Activity {
    fn check_idle(&self, timeout: Duration, now: Instant) -> Result<(), Instant> {
        let is_in_use =
            if self.do_connections_wait { !self.is_drained() } else { !self.permits.is_empty() };
        let idle_at = if is_in_use { now } else { self.last } + timeout;
        if idle_at > now || is_in_use { Err(idle_at) } else { Ok(()) }
    }

    /// Whether a move that has `waited` so long must wait on, for a request that was in `by` then.
    fn holds_move_up(&self, by: Instant, waited: Duration, now: Instant) -> bool {
        let mut earlier = self.permits.iter().take_while(|(entered, _)| *entered <= by);
        waited < FINISH_REQUESTS_FOR
            && earlier.any(|&(entered, patience)| waited.min(now - entered) < patience)
    }

    fn position(&self, permit: (Instant, Duration)) -> usize {
        let first = self.permits.partition_point(|(entered, _)| *entered < permit.0);
        first + self.permits.range(first..).position(|it| *it == permit).expect("it is inside")
    }

    fn is_drained(&self) -> bool {
        self.permits.len() == self.long_lived
    }
}

/// One request's hold on a running guest. The machine stays awake until it is dropped.
pub struct Permit {
    gate: Arc<RequestGate>,
    /// The claim when the request was let in. Its answer leaves under that one, or never.
    claim: Claim,
    entered: Instant,
    deadline: Instant,
    /// What the request asked for, if it was let in only because that was public.
    public_access: Option<Access>,
    waited: Option<Duration>,
    /// How long a planned move waits for it.
    patience: Duration,
    is_long_lived: bool,
    is_activity: bool,
    has_answer_begun: AtomicBool,
}

impl Permit {
    /// The guest.
    pub fn guest(&self) -> &Arc<dyn Guest> {
        &self.gate.guest
    }

    /// A value that lives until this guest ends or is frozen, such as connections to it. Always the
    /// same type.
    pub fn attachment<T: Any + Default + Send + Sync>(&self) -> Arc<T> {
        let attachment = self.gate.attachment.get_or_init(|| Arc::new(T::default()));
        attachment.clone().downcast().expect("a guest has one type of attachment")
    }

    /// What tells whether the request may be tried again, even once this has been dropped.
    pub fn suspension(&self) -> Suspension {
        self.gate.suspension.clone()
    }

    /// The outcome of a request that may have reached the guest, and was cut off.
    pub fn unanswered(&self) -> RouteError {
        let RequestGate { closed, spaces, .. } = &*self.gate;
        if !closed.is_cancelled() && self.claim.lease.is_live() && !spaces.disk.recovery.is_recent()
        {
            let why = "the machine's answers are held until it can be saved, which is waiting for the \
                       bucket or for its guest. If that has hung, reboot the machine with `force`";
            return RouteError::Failed(Code::Interrupted.because(why));
        }
        self.gate.suspension.check_retry(Code::Interrupted).err().unwrap_or(RouteError::Unanswered)
    }

    /// The epoch that answers.
    pub fn epoch(&self) -> Epoch {
        self.claim.epoch
    }

    /// Which machine of its name answers.
    pub fn life(&self) -> roost_types::Life {
        self.gate.ownership.life
    }

    /// The machine's profile as of its last commit, unless the machine has left.
    pub fn profile(&self) -> Option<Arc<Profile>> {
        Some(self.gate.ownership.record.lock().as_ref()?.machine()?.profile.clone())
    }

    /// The image that the machine was made from.
    pub fn image(&self) -> Option<roost_types::Name> {
        self.gate.ownership.with_settings(|settings| settings.image.clone())
    }

    /// Keeps the request from putting off the machine's idle sleep, once it has ended.
    pub fn mark_as_no_activity(&mut self) {
        self.is_activity = false;
    }

    /// Whether a token let the request in, and not only that its port is public.
    pub fn standing(&self) -> Standing {
        if self.public_access.is_none() { Standing::Holder } else { Standing::Stranger }
    }

    /// The host that answers.
    pub fn host(&self) -> &HostName {
        &self.claim.lease.incarnation().host
    }

    /// What the request waited for. Ask once the guest has answered: pages are fetched lazily.
    pub fn wake(&self) -> Wake {
        match (self.waited, self.gate.start) {
            (None, _) => Wake::None,
            (_, Start::Booted) => Wake::Boot,
            (_, Start::Thawed) => Wake::Hot,
            (_, Start::Resumed { fetches }) if self.gate.spaces.fetches() == fetches => Wake::Warm,
            (_, Start::Resumed { .. }) => Wake::Cold,
        }
    }

    /// How long it waited on this host for the guest to start.
    pub fn wake_time(&self) -> Duration {
        self.waited.unwrap_or_default()
    }

    /// Says that this request may never end by itself, as with a WebSocket. A suspend then does not
    /// wait for it.
    pub fn mark_long_lived(&mut self) {
        self.hold_moves_up_for(Duration::ZERO);
        if !std::mem::replace(&mut self.is_long_lived, true) {
            self.gate.change_activity(|activity| activity.long_lived += 1);
        }
    }

    /// Says whether this request, which has been answered, waits only for a client that is silent.
    /// Meanwhile it holds up neither a suspend nor a move.
    pub fn set_silent(&mut self, is_silent: bool) {
        if is_silent {
            self.mark_long_lived();
        } else if std::mem::take(&mut self.is_long_lived) {
            self.hold_moves_up_for(FINISH_REQUESTS_FOR);
            self.gate.change_activity(|activity| activity.long_lived -= 1);
        }
    }

    /// Has a planned move wait only so long for this request, whose answer may be endless.
    pub fn hold_moves_up_for(&mut self, patience: Duration) {
        let before = std::mem::replace(&mut self.patience, patience);
        self.gate.change_activity(|activity| {
            let own = activity.position((self.entered, before));
            activity.permits[own].1 = patience;
        });
    }

    /// Whether the guest's writes to its volume are stuck, because the bucket does not take them.
    pub fn is_volume_stalled(&self) -> bool {
        self.gate.spaces.is_volume_stalled()
    }

    /// If the bucket is away, or answers are held for it: a wait until that is over, or the guest is.
    pub fn rest_of_outage(&self) -> Option<impl Future<Output = ()> + use<>> {
        let is_well = |RequestGate { ownership, spaces, .. }: &RequestGate, claim: &Claim| {
            ownership.is_clear(claim, &spaces.disk) && claim.lease.renewals() != Renewals::Late
        };
        let (gate, claim) =
            (!is_well(&self.gate, &self.claim)).then(|| (self.gate.clone(), self.claim.clone()))?;
        Some(async move {
            while !is_well(&gate, &claim) {
                tokio::select! {
                    biased;
                    () = gate.closed.cancelled() => return,
                    () = claim.lease.over() => return,
                    () = gate.ownership.env.sleep(RETRY_INTERVAL) => {}
                }
            }
        })
    }

    /// Whether bytes that the guest has *already* produced may leave the host now.
    fn is_clear(&self) -> bool {
        self.gate.ownership.is_clear(&self.claim, &self.gate.spaces.disk)
    }

    /// Completes when the guest's answer is no longer worth waiting for.
    ///
    /// A guest may think for as long as it likes, but its client is not kept past the deadline for
    /// an answer that could not be released, or that waits for a bucket which is not keeping up.
    /// Nor may a request that `is_unread` by then be left for the guest to find later.
    pub async fn expired(&self, is_unread: impl Fn() -> bool) {
        let env = &self.gate.ownership.env;
        let unclear = async {
            env.sleep_until(self.deadline).await;
            // One check may catch an upload between two of the guest's reads, so there are two.
            if is_unread() {
                env.sleep(OVERDUE_CHECK_INTERVAL / 2).await;
                if is_unread() {
                    return;
                }
            }
            while self.is_clear() {
                env.sleep(OVERDUE_CHECK_INTERVAL).await;
            }
        };
        // Most requests are answered long before their deadline, and so pay for one timer only.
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
        let RequestGate { ownership, spaces, .. } = &*self.gate;
        let (env, due) = (&ownership.env, self.deadline..self.deadline + OVERDUE_WINDOW);
        let (mut since, mut had_progress) = (env.now(), false);
        let (mut fetches, mut commit) = (spaces.fetches(), spaces.awaited_volume_commit());
        loop {
            env.sleep(OVERDUE_CHECK_INTERVAL / 4).await;
            let (now, has_progress) = (env.now(), spaces.fetches() >= fetches + MIN_PROGRESS_READS);
            let before = std::mem::replace(&mut commit, spaces.awaited_volume_commit());
            if has_progress || !(spaces.is_being_read() || commit.is_some() && commit == before) {
                (since, fetches) = (now, spaces.fetches());
            }
            had_progress |= has_progress;
            // A long read from a healthy bucket may pause between its large fetches.
            let is_due = due.contains(&now) && !(had_progress && ownership.chunks.has_headroom());
            if now - since >= if is_due { OVERDUE_CHECK_INTERVAL } else { STARVED_AFTER } {
                return;
            }
        }
    }

    /// Waits until bytes that the guest has already produced may leave the host, through a short
    /// lapse of the lease, a late flush or a last sync that is given up.
    pub async fn cleared(&self) -> Result<()> {
        let RequestGate { ownership, spaces, .. } = &*self.gate;
        let env = &ownership.env;
        let reopened = self.gate.reopened.notified();
        if self.gate.are_answers_held.load(SeqCst) {
            Box::pin(self.outlast_hold(reopened)).await?;
        }
        let now = env.now();
        let deadline = if now < self.deadline { self.deadline } else { now + REQUEST_DEADLINE };
        let late = |_| Code::Interrupted.because("the machine's host cannot reach the bucket");
        let wait = ownership.cleared(&self.claim, &spaces.disk);
        let is_clear = env.timeout_at(deadline, wait).await.map_err(late)?;
        if !is_clear || self.gate.are_answers_held.load(SeqCst) && self.gate.closed.is_cancelled() {
            return Err(Code::Interrupted.because("the machine has moved on meanwhile"));
        }
        self.has_answer_begun.store(true, SeqCst);
        if !self.gate.has_answered.swap(true, SeqCst) {
            self.gate.activity.lock().wake_permit = None;
            spaces.note_answer();
        }
        Ok(())
    }

    /// Waits until a last sync has been given up. Another may have begun by then, but that one
    /// covers what the guest had written.
    async fn outlast_hold(&self, reopened: Notified<'_>) -> Result<()> {
        // A client that has heard nothing waits only for as long as a refusal usually takes.
        let overdue = async {
            match self.has_answer_begun.load(SeqCst) {
                true => std::future::pending().await,
                false => self.gate.ownership.env.sleep(REQUEST_DEADLINE).await,
            }
        };
        tokio::select! {
            biased;
            () = self.closed() => {}
            () = reopened => return Ok(()),
            () = overdue => {}
        }
        Err(Code::Interrupted.because("the machine's guest is about to be ended"))
    }

    /// Completes when the request was let in only because its port was public, and that is no
    /// longer so.
    pub async fn made_private(&self) {
        let Some(Access { port, .. }) = self.public_access else {
            return std::future::pending().await;
        };
        let ownership = &self.gate.ownership;
        while ownership.with_settings(|settings| settings.is_public_on(port)) != Some(false) {
            ownership.env.sleep_coarsely(ACCESS_RECHECK_INTERVAL).await;
        }
    }

    /// Completes when the guest is being stopped, or the lease has ended.
    pub async fn closed(&self) {
        tokio::select! {
            biased;
            () = self.gate.closed.cancelled() => {}
            () = self.claim.lease.over() => {}
        }
    }
}

impl GuestGauge for Permit {
    fn cpus(&self) -> Option<u32> {
        self.gate.guest.cpus()
    }

    fn cpu_time(&self) -> Duration {
        self.gate.guest.cpu_time().unwrap_or_default()
    }

    fn activity(&self) -> GuestActivity {
        // A guest whose answers are being held is idle, but has no use for more requests.
        match self.is_clear() && self.gate.guest.is_idle() {
            true if self.gate.spaces.is_being_read() => GuestActivity::Reading,
            true => GuestActivity::Idle,
            false => GuestActivity::Busy,
        }
    }
}

impl Drop for Permit {
    fn drop(&mut self) {
        self.gate.change(self.is_activity, |activity| {
            let own = activity.position((self.entered, self.patience));
            activity.permits.remove(own);
            activity.long_lived -= usize::from(self.is_long_lived);
        });
    }
}
