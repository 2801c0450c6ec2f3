//! How a host leaves without losing what its guests hold.
//!
//! Each machine has a loop of its own, so that none waits for another's guest. The loop offers the
//! machine to the hosts that could take it, and otherwise releases it with no taker. Any host can
//! then claim it at once, even one that starts later. So the lease guards nothing once the loops
//! have ended, and the host keeps it for as long as it speaks to its peers.
//!
//! A host that exits is usually back within seconds, with its cache. So a machine that can do without
//! an owner for that long is offered to nobody (`reconcile/restarts.rs`). It is served here for as long as
//! others wait for their takers, so that it has no owner only for those seconds.

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use roost_fence::lease::Lease;
use roost_fence::record::Machine;
use roost_gossip::Member;
use roost_types::tuning::{REQUEST_DEADLINE, SHORT_PAUSE};
use roost_types::{IncarnationId, Instant, Name};
use tokio::sync::Semaphore;
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;

use super::hand_over::{prepare, transfer};
use crate::calls::Command;
use crate::local::LocalIncarnation;
use crate::machine::Preconditions;
use crate::ranking::{cpu_of, is_much_busier};
use crate::tuning::background::{
    ANNOUNCE_FOR, AWAKE_REPORT_EVERY, HAND_OVER_FOR, HAND_OVER_IF_SIGNALLED_FOR, LEAVE_STEP_FOR,
    LOG_WAIT_AFTER, OFFERS_AT_ONCE, PRESSURE_GAP, RESIGN_FOR, SAME_SIGNAL_WITHIN, SAVE_FOR,
};

/// Why a host has left with guests whose state may not be in the bucket.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Unsaved {
    /// The host was told to stop waiting, and even then the bucket did not take so many machines.
    #[error("the unsaved state of {0} machine(s) is lost: the bucket did not take it in time")]
    OutOfTime(usize),
    /// So many guests had not paused when the host was told to stop waiting.
    #[error("the memory of {0} machine(s) is lost, but their disks are saved: they never paused")]
    NeverPaused(usize),
    /// The host's lease was ended, and others took so many machines before it had saved them.
    #[error("the unsaved state of {0} machine(s) is lost: other hosts took them over first")]
    Taken(usize),
    /// So many machines went back to saved state, because a commit of theirs failed for good.
    #[error("the unsaved state of {0} machine(s) is lost: it could not be committed")]
    Failed(usize),
}

/// Whether the operator has told a host that is leaving to wait no longer for its busy guests. This
/// outlasts an incarnation.
#[derive(Default)]
pub struct StopWaiting {
    leaving_since: OnceLock<Instant>,
    was_draining: OnceLock<bool>,
    told: CancellationToken,
}

impl StopWaiting {
    /// Notes a further signal, unless it comes too soon after the first to be meant as another.
    pub fn on_signal(&self, now: Instant) {
        if self.leaving_since.get().is_some_and(|since| now >= *since + SAME_SIGNAL_WITHIN) {
            tracing::warn!(
                "signalled again: once requests and hand-overs have had their time, guests that \
                 have not paused will lose their memory"
            );
            self.told.cancel();
        } else {
            tracing::info!(within = ?SAME_SIGNAL_WITHIN, "ignoring a signal so soon after the first");
        }
    }
}

/// Releases every machine, for however long a guest is busy or the bucket is away. Only machines
/// that are saved are given up on, unless the operator tells the host to `stop` waiting.
pub async fn vacate(local: &Arc<LocalIncarnation>, stop: &StopWaiting) -> Result<(), Unsaved> {
    let (env, machines) = (&local.env, &local.machines);
    let departure = Departure {
        local,
        stop,
        since: *stop.leaving_since.get_or_init(|| env.now()),
        is_for_good: *stop.was_draining.get_or_init(|| machines.is_draining()),
        offers: Semaphore::new(OFFERS_AT_ONCE),
        releases: Semaphore::new(OFFERS_AT_ONCE),
        preparing: TaskTracker::new(),
        are_prepared: CancellationToken::new(),
        offers_are_over: CancellationToken::new(),
        out_of_time: CancellationToken::new(),
        stages: Mutex::default(),
        never_paused: Mutex::default(),
    };
    machines.begin_leaving();
    machines.advertise();
    tokio::select! {
        biased;
        never = departure.see_all_off() => match never {},
        () = departure.until_done() => {}
        () = machines.until_exit_stage(|it| it.saved_by) => machines.close(),
    }
    // Nothing else has the guests whose machines were taken, so this lasts while their owners read them.
    // It is cut short if sleepers are left here, which others can have only once the lease has ended.
    let (began, is_empty) = (env.now(), machines.summary().machines == 0);
    let since = || if is_empty { began.max(*machines.shelf.answered_at.lock()) } else { began };
    let until = || {
        machines
            .exit_plan()
            .map_or(since() + HAND_OVER_FOR, |it| it.saved_by.min(since() + HAND_OVER_FOR))
    };
    let is_given_up = || env.now() >= until() || stop.told.is_cancelled();
    while machines.shelf.count() > 0 && !is_given_up() {
        env.sleep(SHORT_PAUSE).await;
    }
    let (never_paused, failed) = (*departure.never_paused.lock(), machines.unsaved_while_leaving());
    match (machines.unsaved().len(), machines.taken_while_leaving() + machines.shelf.count()) {
        (0, 0) if never_paused > 0 => Err(Unsaved::NeverPaused(never_paused)),
        (0, 0) if failed > 0 => Err(Unsaved::Failed(failed)),
        (0, 0) => Ok(()),
        (0, taken) => Err(Unsaved::Taken(taken)),
        (machines, _) => Err(Unsaved::OutOfTime(machines)),
    }
}

/// Ends this process's last `lease`, which is that of `local` or the one after it, and tells the fleet.
pub async fn resign(local: &Arc<LocalIncarnation>, lease: &Lease) {
    tokio::select! {
        biased;
        () = end_last_lease(local, lease) => {}
        () = local.machines.until_exit_stage(|it| it.gone_by) => {}
    }
}

async fn end_last_lease(local: &Arc<LocalIncarnation>, lease: &Lease) {
    let _ = local.env.timeout(LEAVE_STEP_FOR, local.machines.await_answers()).await;
    lease.mark_as_last();
    let ended = async {
        match local.machines.has_saved_all() {
            true => lease.hand_over().await,
            false => lease.resign().await,
        }
    };
    if local.env.timeout(RESIGN_FOR, ended).await.is_ok() {
        local.gossip().announce_ended(lease.incarnation().id);
        local.host.parts.env.sleep(ANNOUNCE_FOR).await;
    }
}

/// What the loops of a leaving host's machines share.
struct Departure<'a> {
    local: &'a Arc<LocalIncarnation>,
    stop: &'a StopWaiting,
    since: Instant,
    /// Whether the operator had drained the host, and so wants all its machines elsewhere.
    is_for_good: bool,
    offers: Semaphore,
    /// The release of a sleeping machine with no taker takes one.
    releases: Semaphore,
    /// Each costly move holds a token until its taker is ready for it.
    preparing: TaskTracker,
    /// Fires the first time that none does.
    are_prepared: CancellationToken,
    offers_are_over: CancellationToken,
    /// Fires when the exit's deadline leaves guests no more time to pause.
    out_of_time: CancellationToken,
    /// The machines whose loops are running.
    stages: Mutex<BTreeMap<Name, Stage>>,
    /// How many guests have been ended unsaved.
    never_paused: Mutex<usize>,
}

/// Why a machine is still here.
#[derive(Clone, Copy, PartialEq)]
enum Stage {
    /// It is asleep, or no attempt to release it has ended yet.
    Begun,
    /// Its guest has requests to finish. That wait ends by itself, so it costs no guest its memory.
    FinishingRequests,
    /// The lease has lapsed, so its guest could not be asked to pause.
    AwaitingLease,
    /// Its guest has had its chance to pause. That is busy, or the bucket is slow.
    Overdue,
}

impl Departure<'_> {
    /// Runs the loop of each machine, and of each that was still being made or taken at first.
    async fn see_all_off(&self) -> std::convert::Infallible {
        let mut loops = FuturesUnordered::new();
        loop {
            let mut owned = self.local.machines.owned();
            owned.retain(|(name, ..)| !self.stages.lock().contains_key(name));
            // The sleepers must find the moves that they are to wait for.
            owned.sort_by_cached_key(|(name, ..)| !self.local.machines.is_in_demand(name));
            for (name, ..) in owned {
                self.stages.lock().insert(name.clone(), Stage::Begun);
                loops.push(self.see_off(name));
            }
            let run = async {
                while loops.next().await.is_some() {}
                std::future::pending::<()>().await;
            };
            let _ = self.local.env.timeout(SHORT_PAUSE, run).await;
            self.keep_time();
        }
    }

    /// Tells the loops of the stages that have come.
    fn keep_time(&self) {
        let (machines, now) = (&self.local.machines, self.local.env.now());
        let (plan, is_told) = (machines.exit_plan(), self.stop.told.is_cancelled());
        if !self.awaits_takers() {
            self.are_prepared.cancel();
        }
        if is_told {
            machines.hurry_requests(self.since);
        }
        if is_told && now >= self.since + HAND_OVER_IF_SIGNALLED_FOR
            || plan.is_some_and(|it| now >= it.offers_by)
        {
            self.offers_are_over.cancel();
        }
        if plan.is_some_and(|it| now >= it.paused_by) {
            self.out_of_time.cancel();
        }
    }

    /// Whether some machine stays only until its taker is ready for it.
    fn awaits_takers(&self) -> bool {
        let has_time = self.local.env.now() < self.prepared_by() && !self.stop.told.is_cancelled();
        has_time && !self.preparing.is_empty()
    }

    /// Until when machines may stay for the sake of a smoother move.
    fn prepared_by(&self) -> Instant {
        self.local.machines.exit_plan().map_or(self.since + HAND_OVER_FOR, |it| it.prepared_by)
    }

    /// The loop of one machine.
    async fn see_off(&self, name: Name) {
        let (env, machines) = (&self.local.env, &self.local.machines);
        let mut stage = Stage::Begun;
        while machines.has_state_of(&name) {
            let must_end = async {
                tokio::select! {
                    biased;
                    () = self.stop.told.cancelled(), if stage == Stage::Overdue => {}
                    () = self.out_of_time.cancelled() => {}
                }
                if !machines.is_running(&name) || !self.local.lease.is_live() {
                    std::future::pending().await
                }
            };
            stage = tokio::select! {
                biased;
                () = must_end => self.end_guest(&name).await,
                stage = self.try_to_release(&name) => stage,
            };
            self.stages.lock().insert(name.clone(), stage);
            env.sleep(SHORT_PAUSE).await;
        }
        self.stages.lock().remove(&name);
    }

    /// One attempt to hand the machine over, or else to leave it without an owner.
    async fn try_to_release(&self, name: &Name) -> Stage {
        let (local, began) = (self.local, self.local.env.now());
        if !local.lease.is_live() {
            return Stage::AwaitingLease;
        }
        if self.leave_behind(name).await {
            return Stage::Begun;
        }
        let preparing = local.machines.is_costly_to_move(name).then(|| self.preparing.token());
        let _mover = self.copy_ahead(name).await;
        match local.machines.summary().is_restarting() {
            true => drop(preparing),
            false => self.offer(name, preparing).await,
        }
        if local.machines.has_state_of(name) && !local.machines.was_put_off(name, began) {
            let _turn = match local.machines.is_running(name) {
                true => None,
                false => Some(self.releases.acquire().await),
            };
            self.command(name, Command::Release { even_if_awake: true }).await;
        }
        match local.machines.was_put_off(name, began) {
            true => Stage::FinishingRequests,
            false if local.lease.is_live() => Stage::Overdue,
            false => Stage::AwaitingLease,
        }
    }

    /// Tries to release the machine with no taker, if it can wait for this host to restart. Returns
    /// false if it cannot, as when it has been woken meanwhile.
    async fn leave_behind(&self, name: &Name) -> bool {
        let (local, machines) = (self.local, &self.local.machines);
        let has_taker =
            || !machines.summary().is_restarting() && local.ranking().takers(name).next().is_some();
        let can_wait = || {
            let has_duties = |it: &Machine| {
                it.keeps_running
                    || it.profile.timeout_unix_ms.is_some()
                    || it.profile.wake_every_s > 0
            };
            machines.report(name).is_some_and(|report| !report.is_awake)
                && machines.record(name).is_some_and(|it| !it.machine().is_some_and(has_duties))
                && !(machines.is_in_demand(name) && machines.is_costly_to_move(name) && has_taker())
        };
        if self.is_for_good || !can_wait() {
            return false;
        }
        if !machines.summary().is_restarting() {
            self.are_prepared.cancelled().await;
        }
        let _turn = self.releases.acquire().await;
        if can_wait() {
            local.host.left_behind.insert(name.clone(), true, local.env.now());
            self.command(name, Command::Release { even_if_awake: false }).await;
        }
        let waits = !machines.has_state_of(name) || can_wait();
        local.host.left_behind.insert(name.clone(), waits, local.env.now());
        waits
    }

    /// Lets the guest serve on while most of its memory is uploaded. Pages that change again make the
    /// exit longer, and a host may be killed for that. So this is done only at first, only if another
    /// host can go on serving the guest, and while the operator is content to wait.
    async fn copy_ahead(&self, name: &Name) -> Option<impl Send> {
        let until = self.prepared_by();
        self.local.ranking().takers(name).next().filter(|_| self.local.env.now() < until)?;
        tokio::select! {
            biased;
            () = self.stop.told.cancelled() => None,
            () = self.local.env.sleep_until(until) => None,
            mover = self.local.machines.copy_ahead(name) => mover,
        }
    }

    /// Offers the machine to the hosts that could take it, if there are any. Takers that do not
    /// answer must not keep it from being saved, so the time for this is limited.
    async fn offer(&self, name: &Name, mut preparing: Option<impl Send>) {
        let (local, env, machines) = (self.local, &self.local.env, &self.local.machines);
        // Moves that have waited in vain for their takers do not all go at one moment. Sleepers stop
        // waiting early, so that there is time to offer them all.
        let (third, is_in_demand) =
            ((self.prepared_by() - self.since) / 3, machines.is_in_demand(name));
        let prepared_by = match is_in_demand {
            true => self.prepared_by() - third.mul_f64(env.random() as f64 / u64::MAX as f64),
            false => self.since + third,
        };
        let mut until = (self.since + HAND_OVER_FOR).max(self.prepared_by());
        if machines.is_running(name) || is_in_demand && preparing.is_some() {
            until = until.max(env.now().max(prepared_by) + REQUEST_DEADLINE);
        }
        let offered = async {
            let _turn = self.offers.acquire().await;
            let mut failed = Vec::new();
            while let Some(taker) = self.taker(name, &failed) {
                let (began, _promise) =
                    (env.now(), machines.moves.promise(name, taker.incarnation.id));
                let is_there = tokio::select! {
                    biased;
                    () = self.stop.told.cancelled() => true,
                    () = env.sleep_until(prepared_by) => true,
                    is_there = prepare(local, name, &taker, prepared_by) => is_there,
                    () = self.until_swamped(name, &taker, &failed) => continue,
                };
                if is_there {
                    preparing = None;
                    transfer(local, name, &taker, true).await;
                }
                failed.push(taker.incarnation.id);
                // A machine that was put off is no fault of the taker's, and others should have their turn.
                if !machines.owns(name) || machines.was_put_off(name, began) {
                    break;
                }
            }
        };
        if env.now() < until && local.ranking().takers(name).next().is_some() {
            tokio::select! {
                biased;
                () = self.offers_are_over.cancelled() => {}
                _ = env.timeout_at(until, offered) => {}
            }
        }
    }

    /// Completes once a costly machine's `taker` is so busy that it would not be chosen.
    async fn until_swamped(&self, name: &Name, taker: &Member, failed: &[IncarnationId]) {
        loop {
            self.local.env.sleep_coarsely(AWAKE_REPORT_EVERY).await;
            if !self.candidates(name, failed).iter().any(|it| it.incarnation == taker.incarnation) {
                return;
            }
        }
    }

    /// The takers of a machine that have not `failed`, best first. A host whose cores are nearly full
    /// would never work off a moved guest's backlog, so it is left out while another has much more room.
    fn candidates(&self, name: &Name, failed: &[IncarnationId]) -> Vec<Member> {
        let mut takers = self.local.ranking().takers_of_a_move(name);
        takers.retain(|it| !failed.contains(&it.incarnation.id));
        if self.local.machines.is_costly_to_move(name) {
            let ranking = self.local.ranking();
            let able = takers
                .iter()
                .filter(|it| it.summary.condition.is_some() && ranking.fits_well(name, it));
            let least = able.map(|it| cpu_of(&it.summary)).min().unwrap_or(100);
            takers.retain(|it| !is_much_busier(&it.summary, least.max(100 - 2 * PRESSURE_GAP)));
        }
        takers
    }

    /// The best of those. In a rolling restart every other host is about to leave too, so one that has
    /// restarted already comes first, for as long as it has less than its share.
    fn taker(&self, name: &Name, failed: &[IncarnationId]) -> Option<Member> {
        let (local, gossip, takers) =
            (self.local, self.local.gossip(), self.candidates(name, failed));
        if self.is_for_good || !local.machines.is_costly_to_move(name) {
            return takers.into_iter().next();
        }
        let owns = |id| gossip.owned_by(id) as f64;
        let slots = takers.iter().map(|it| it.summary.slots as f64).sum::<f64>();
        let owned = takers.iter().map(|it| owns(it.incarnation.id)).sum::<f64>() + owns(local.id());
        let fullness = |it: &Member| {
            let id = it.incarnation.id;
            (owns(id) + local.machines.moves.promised_to(id) as f64) / it.summary.slots as f64
        };
        let (restarted, ranking) = (gossip.newcomers(), local.ranking());
        let suitable = takers.iter().filter(|it| {
            restarted.contains(&it.incarnation.id)
                && fullness(it) < owned / slots
                && ranking.fits_well(name, it)
        });
        suitable.min_by(|a, b| fullness(a).total_cmp(&fullness(b))).or(takers.first()).cloned()
    }

    /// Ends a guest that has not paused, since it would die with its host and lose what it wrote to
    /// disk.
    async fn end_guest(&self, name: &Name) -> Stage {
        self.local.machines.close();
        *self.never_paused.lock() += 1;
        while self.local.machines.is_running(name) {
            self.command(name, Command::Kill).await;
            self.local.env.sleep(SHORT_PAUSE).await;
        }
        Stage::Overdue
    }

    async fn command(&self, name: &Name, command: Command) {
        let (machines, deadline) = (&self.local.machines, self.local.env.now() + REQUEST_DEADLINE);
        let _ = machines.send_command(name, command, Preconditions::default(), deadline).await;
    }

    /// Completes once no machine is left, or the host gives up on those that are. Nothing can be
    /// woken or claimed here afterwards.
    async fn until_done(&self) {
        let (env, machines) = (&self.local.env, &self.local.machines);
        let (mut left, mut moved_at) = (machines.summary().machines, env.now());
        let (mut give_up_at, mut warn_at) = (env.now() + SAVE_FOR, env.now() + LOG_WAIT_AFTER);
        loop {
            let (now, unsaved) = (env.now(), machines.unsaved());
            let was_left = std::mem::replace(&mut left, machines.summary().machines);
            let is_starting = self.stages.lock().keys().any(|name| machines.is_starting(name));
            if left < was_left || is_starting || !unsaved.is_empty() || self.awaits_takers() {
                moved_at = now;
            }
            // The end of the lease frees saved machines too, so their releases are not worth a
            // long wait. But a wake or a claim may have begun just before the host closed.
            if left == 0 || now >= moved_at + LEAVE_STEP_FOR {
                if machines.is_closing() {
                    return;
                }
                machines.close();
                moved_at = now;
                continue;
            }
            let is_in = |name, stage| self.stages.lock().get(name) == Some(&stage);
            if unsaved.iter().any(|name| is_in(name, Stage::FinishingRequests)) {
                (give_up_at, warn_at) = (now + SAVE_FOR, now + LOG_WAIT_AFTER);
            } else if !self.stop.told.is_cancelled() {
                give_up_at = now + SAVE_FOR;
            } else if now >= give_up_at {
                return machines.close();
            }
            if now >= warn_at && unsaved.iter().any(|name| !is_in(name, Stage::Begun)) {
                warn_at = now + HAND_OVER_FOR;
                self.warn_of(&unsaved);
            }
            env.sleep(SHORT_PAUSE).await;
        }
    }

    fn warn_of(&self, unsaved: &[Name]) {
        tracing::warn!(
            machines = ?Vec::from_iter(unsaved.iter().map(Name::as_str)),
            lease_is_live = self.local.lease.is_live(),
            "waiting for guests to pause and for the bucket to take their state. Reboot or delete \
             a machine that has hung, or signal this host again to give up their memory"
        );
    }
}
