//! How requests get to a running guest, and how its answers get out.
//!
//! | module | has |
//! | --- | --- |
//! | this one | the gate, which the owner opens and closes, and which knows when its guest is idle |
//! | `turn` | a request's wait for its turn at a busy guest |
//! | `permit` | a request's hold on the guest, and the checks before its answer may leave |

mod permit;
mod turn;

use std::any::Any;
use std::collections::VecDeque;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use parking_lot::Mutex;
use roost_driver::Guest;
use roost_fence::lease::Lease;
use roost_types::{Instant, Result};
use tokio::sync::Notify;
use tokio_util::sync::CancellationToken;

pub use self::permit::{Permit, Wake};
use super::disks::Spaces;
use super::ownership::{ClaimWatch, Ownership};
use super::suspension::Suspension;
use crate::admission::{Access, GuestQueue};
use crate::calls::RouteError;
use crate::cpu::CpuPermit;
use crate::tuning::admission::QUIET_AFTER;
use crate::tuning::machine::FINISH_REQUESTS_FOR;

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
    /// The guest's CPU time when the gate was opened.
    first_cpu_time: Duration,
    queue: OnceLock<Arc<GuestQueue>>,
    /// Notified when the gate is closed, for the requests that wait in the queue.
    closing: Notify,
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
            first_cpu_time: guest.cpus().and_then(|_| guest.cpu_time()).unwrap_or_default(),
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
            queue: OnceLock::new(),
            closing: Notify::new(),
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
            Ok(Permit::new(self.clone(), claim, entered, access, waited))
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

    /// Restarts the idle timeout of a guest that was woken for no request.
    pub fn touch(&self) {
        self.change_activity(|activity| activity.wake_permit = None);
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
        self.close_now();
        let _ = self.ownership.env.timeout(grace, self.until(Activity::is_drained)).await;
    }

    /// Closes the gate, and waits until each request inside has finished or been there for `age`.
    pub async fn close_until_all_are(&self, age: Duration) {
        let env = &self.ownership.env;
        self.close_now();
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
        self.close_now();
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
        self.close_now();
        self.activity.lock().wake_permit = None;
    }

    /// Lets no more requests into the guest. Those that wait for their turns go back to its owner.
    fn close_now(&self) {
        self.activity.lock().is_open = false;
        self.closing.notify_waiters();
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
