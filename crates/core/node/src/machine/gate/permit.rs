//! One request's hold on a running guest, and the checks before its answer may leave the host.

use std::any::Any;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use roost_driver::Guest;
use roost_fence::lease::Renewals;
use roost_types::tuning::{ACCESS_RECHECK_INTERVAL, REQUEST_DEADLINE, RETRY_INTERVAL};
use roost_types::{Code, Epoch, HostName, Instant, Profile, Result};
use serde::{Deserialize, Serialize};
use tokio::sync::futures::Notified;

use super::{RequestGate, Start};
use crate::admission::{Access, Standing};
use crate::calls::RouteError;
use crate::machine::ownership::Claim;
use crate::machine::suspension::Suspension;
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

/// One request's hold on a running guest. The machine stays awake until it is dropped.
pub struct Permit {
    pub(super) gate: Arc<RequestGate>,
    /// The claim when the request was let in. Its answer leaves under that one, or never.
    claim: Claim,
    entered: Instant,
    pub(super) access: Access,
    /// Whether a token let the request in, and not only that its port is public.
    has_token: bool,
    waited: Option<Duration>,
    /// How long a planned move waits for it.
    patience: Duration,
    is_long_lived: bool,
    is_activity: bool,
    has_answer_begun: AtomicBool,
}

impl Permit {
    /// For a request that the `gate` has counted as having `entered` then.
    pub(super) fn new(
        gate: Arc<RequestGate>,
        claim: Claim,
        entered: Instant,
        access: Access,
        waited: Option<Duration>,
    ) -> Self {
        Self {
            has_token: access.has_token_for(gate.ownership.life, &gate.ownership.profile),
            gate,
            claim,
            entered,
            access,
            waited,
            patience: FINISH_REQUESTS_FOR,
            is_long_lived: false,
            is_activity: true,
            has_answer_begun: AtomicBool::new(false),
        }
    }

    /// Counts a request that has waited for its turn as entering only now, unless the gate has been closed.
    pub(super) fn enter_again(&mut self) -> bool {
        let mut activity = self.gate.activity.lock();
        if activity.is_open {
            let own = activity.position((self.entered, self.patience));
            activity.permits.remove(own);
            (self.entered, self.patience) = (self.gate.ownership.env.now(), FINISH_REQUESTS_FOR);
            activity.permits.push_back((self.entered, self.patience));
        }
        activity.is_open
    }

    /// Gives the permit up, and returns what passes its request's history on to the next one.
    pub(super) fn give_up(self) -> impl FnOnce(Self) -> Self {
        let (waited, is_activity) = (self.waited, self.is_activity);
        move |mut next| {
            next.waited = waited.into_iter().chain(next.waited).reduce(|a, b| a + b);
            next.is_activity = is_activity;
            next
        }
    }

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
        if self.has_token { Standing::Holder } else { Standing::Stranger }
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
    pub(super) fn is_volume_stalled(&self) -> bool {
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
            env.sleep_until(self.access.deadline).await;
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
            env.sleep_until(self.access.deadline - STARVED_AFTER).await;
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
        let (env, due) =
            (&ownership.env, self.access.deadline..self.access.deadline + OVERDUE_WINDOW);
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
        let deadline =
            if now < self.access.deadline { self.access.deadline } else { now + REQUEST_DEADLINE };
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
        if self.has_token {
            return std::future::pending().await;
        }
        let (ownership, port) = (&self.gate.ownership, self.access.port);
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

impl Drop for Permit {
    fn drop(&mut self) {
        self.gate.change(self.is_activity, |activity| {
            let own = activity.position((self.entered, self.patience));
            activity.permits.remove(own);
            activity.long_lived -= usize::from(self.is_long_lived);
        });
    }
}
