//! Finds owners for the machines of dead hosts, and live authors for their other rows.
//!
//! A machine that is asked for does not wait for this: the request takes it over at once. Either
//! way only ownership moves, and no memory or disk is read.
//!
//! A lost host's machines are left alone for a while (`delays`), and for longer if it is back and has
//! yet to claim them. Those that a host released as it exited wait for it to restart (`restarts`). After
//! a large loss, or while slots are short, most are left until they are asked for (`sleepers`).
//!
//! A machine that was refused as damaged is left alone too. Its log may be on its way back, and
//! nothing shows when the last entry has arrived.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

use parking_lot::Mutex;
use roost_types::tuning::TICK;
use roost_types::{Code, Instant, Name, Position, Row, Task};

use super::delays::{self, due_at, has_headroom, is_held_back, owner_of};
use super::reconciler::{Lookup, Reconciler};
use super::restarts::{Awaited, is_released};
use super::sleepers::{Need, Sleepers};
use crate::api::Node;
use crate::calls::{Call, Command, RouteError};
use crate::handler::call_on;
use crate::local::LocalIncarnation;
use crate::rate_limit::{RateLimit, give_way};
use crate::tuning::reconcile::{
    FLEET_RESCUES_PER_S, HOST_RESCUES_PER_S, LEASE_READ_TIMEOUT, LONGEST_SECOND_CLAIM,
    LOOKUPS_AT_ONCE, POLL_INTERVAL, REPAIR_DELAY, RESCUE_DEADLINE, RESCUE_DELAY,
    RESCUE_INTERVAL_PER_ROW, RESCUE_ROUND, RESCUE_ROUND_PER_PAUSE,
};

/// Rescues this host's share of the orphans, for as long as the incarnation lasts.
pub(super) async fn run(node: Node, local: Arc<LocalIncarnation>, reconciler: Arc<Reconciler>) {
    let (mut waiting, mut checked, mut pass) = (BTreeSet::new(), BTreeSet::new(), Pass::default());
    let (mut adoption, damaged) = (Adoption::default(), Damaged::default());
    let (mut awaited, mut pause) = (Awaited::default(), POLL_INTERVAL);
    let sleepers = Arc::new(Sleepers::new(local.clone()));
    loop {
        let paused_at = local.env.now();
        local.env.sleep_coarsely(local.env.jitter(pause.min(RESCUE_DELAY / 4))).await;
        give_way(&local.env).await;
        local.host.absences.update().await;
        if !local.lease.is_live() {
            continue;
        }
        let (rows, of_dead_authors) = share_of_dead_authors_rows(&local, &mut awaited).await;
        let (mut rows, others): (Vec<_>, _) =
            rows.into_iter().partition(|it| it.machine().is_some());
        adoption.begin(&local, &reconciler, others, of_dead_authors);
        let (host, known, least) = (local.clone(), sleepers.clone(), sleepers.least_need_met());
        let (mut orphans, unwanted, own_rows) =
            local.env.offload(move || orphans_in_own_rows(&host, &known, least)).await;
        pause = POLL_INTERVAL.max(RESCUE_INTERVAL_PER_ROW * own_rows as u32);
        let awaits_fleet = awaited.awaits_fleet(&local, orphans.iter().any(is_released)).await;
        let is_restarting = local.machines.summary().is_restarting();
        let is_left_behind = |row: &Row| {
            is_restarting || local.host.left_behind.get(row.name(), local.env.now()) == Some(true)
        };
        orphans.retain(|row| !(is_released(row) && (awaits_fleet || is_left_behind(row))));
        rows.extend(orphans);
        delays::read_leases(&local, &rows).await;
        // This host may have written such a row while the owner lived, and then missed the delete.
        let unwanted = BTreeSet::from_iter(unwanted.into_iter().map(|row| row.key));
        reconciler.enqueue(unwanted.difference(&waiting).cloned());
        waiting = unwanted;
        damaged.lock().retain(|_, until| local.env.now() < *until);
        let in_fleet = of_dead_authors.max(local.gossip().unowned());
        let limit = rate_limit(&local, rows.len(), pass.len(), in_fleet);
        let (mut delayed, rows): (Vec<_>, _) =
            rows.into_iter().partition(|row| is_held_back(&local, row));
        let rescue = |row| rescue(&node, &local, &reconciler, &damaged, row);
        let (rows, now) = (sleepers.most_pressing_first(rows), local.env.now());
        let ends = now + RESCUE_ROUND.min((now - paused_at) * RESCUE_ROUND_PER_PAUSE);
        if least == Need::Nothing {
            pass.go_on(&local, &limit, rows, ends, rescue).await;
        } else {
            let claims =
                RateLimit::share(*FLEET_RESCUES_PER_S.end(), local.membership.live_hosts(), 0);
            let attend = |row| rescue_if_needy(&local, &sleepers, least, &claims, row, rescue);
            pass.go_on(&local, &sleepers.rate_limit(), rows, ends, attend).await;
        }
        // After a large loss each is read once, when its delay is over.
        delayed.retain(|_| least != Need::Tidying);
        check_delayed(&local, &reconciler, &limit, delayed, &mut checked, ends).await;
    }
}

/// The machines that have had their turn. A pass over many takes several rounds, each of which begins
/// with those that have become pressing since. So none waits for the rest, or for one that keeps failing.
#[derive(Default)]
struct Pass(BTreeSet<(Name, Position)>);

impl Pass {
    fn len(&self) -> usize {
        self.0.len()
    }

    /// Begins `work` for each of `rows` that has yet to have its turn, until the round `ends`.
    async fn go_on<F: Future<Output = ()>>(
        &mut self,
        local: &LocalIncarnation,
        limit: &RateLimit,
        rows: Vec<Row>,
        ends: Instant,
        work: impl Fn(Row) -> F,
    ) {
        let at_once = if local.env.stretch() > 1 { 1 } else { LOOKUPS_AT_ONCE / 2 };
        let mut rows = rows.into_iter();
        limit
            .for_each(&local.env, new_rows(local, &mut rows, &mut self.0, ends), at_once, work)
            .await;
        if rows.next().is_none() {
            self.0.clear();
        }
    }
}

/// Gives those of `rows` that have not been `seen`, until the round `ends`.
fn new_rows(
    local: &LocalIncarnation,
    rows: &mut std::vec::IntoIter<Row>,
    seen: &mut BTreeSet<(Name, Position)>,
    ends: Instant,
) -> impl Iterator<Item = Row> + Send {
    std::iter::from_fn(move || {
        let is_new = |row: &Row| seen.insert((row.name().clone(), row.stamp));
        (local.env.now() < ends).then(|| rows.find(is_new))?
    })
}

/// Checks each of the rows that are `delayed` against the bucket, once. An owner may have deleted a
/// machine and told nobody, and that should not wait as long.
async fn check_delayed(
    local: &LocalIncarnation,
    reconciler: &Reconciler,
    limit: &RateLimit,
    delayed: Vec<Row>,
    checked: &mut BTreeSet<(Name, Position)>,
    round_ends: Instant,
) {
    // No machine's rescue waits for these checks.
    let Some(due) = delayed.iter().filter_map(|row| due_at(local, row)).min() else {
        return checked.clear();
    };
    let verify = |row: Row| async move {
        if is_current(local, &row) && has_headroom(local) {
            reconciler.enqueue([Lookup::verify(row.key)]);
        }
    };
    let mut rows = delayed.into_iter();
    let unchecked = new_rows(local, &mut rows, checked, due.min(round_ends));
    limit.for_each(&local.env, unchecked, 1, verify).await;
}

/// Reads the record of `row`, and has it rescued if it needs an owner for `least` or more.
async fn rescue_if_needy<F: Future<Output = ()>>(
    local: &LocalIncarnation,
    sleepers: &Sleepers,
    least: Need,
    claims: &RateLimit,
    row: Row,
    rescue: impl Fn(Row) -> F,
) {
    give_way(&local.env).await;
    // A dead author's row of a machine that has a live owner needs only a new author.
    if is_current(local, &row)
        && has_headroom(local)
        && (!local.replica.is_orphan(&row) || sleepers.need(&row).await >= Some(least))
    {
        local.env.sleep_until(claims.reserve(local.env.now())).await;
        rescue(row).await;
    }
}

/// Makes this host the author of dead hosts' rows that are not machines. There may be very many, so
/// this is a task apart, which no machine waits for.
#[derive(Default)]
struct Adoption {
    is_running: Arc<AtomicBool>,
    _task: Option<Task>,
}

impl Adoption {
    /// Goes through `rows`, out of about `in_fleet`, unless the last pass is still under way.
    fn begin(
        &mut self,
        local: &Arc<LocalIncarnation>,
        reconciler: &Arc<Reconciler>,
        rows: Vec<Row>,
        in_fleet: usize,
    ) {
        if rows.is_empty() || self.is_running.swap(true, SeqCst) {
            return;
        }
        let limit = rate_limit(local, rows.len(), 0, in_fleet);
        let (env, is_running) = (&local.env, self.is_running.clone());
        let (local, reconciler) = (local.clone(), reconciler.clone());
        self._task = Some(env.spawn_owned(async move {
            let (local, reconciler) = (&local, &reconciler);
            let adopt = |row: Row| async move {
                give_way(&local.env).await;
                if is_current(local, &row) && has_headroom(local) {
                    reconciler.enqueue([row.key]);
                }
            };
            limit.for_each(&local.env, rows, 1, adopt).await;
            is_running.store(false, SeqCst);
        }));
    }
}

/// The rows whose machines were refused as damaged, and until when they are left alone.
type Damaged = Mutex<BTreeMap<(Name, Position), Instant>>;

/// This host's rate, when it has `rows` to rescue out of about `in_fleet`, and has `done` so many.
/// Hosts that come back rank first for all that they had, so the fleet's rate is shared out by work.
fn rate_limit(local: &LocalIncarnation, rows: usize, done: usize, in_fleet: usize) -> RateLimit {
    let (hosts, (least, most)) = (local.membership.live_hosts(), FLEET_RESCUES_PER_S.into_inner());
    let share_per_s = HOST_RESCUES_PER_S.min(most * rows / in_fleet.max(rows).max(1));
    let needed_per_s = (rows + done).div_ceil(RESCUE_DEADLINE.as_secs() as usize);
    RateLimit::share(least, hosts, share_per_s.max(needed_per_s))
}

/// The rows whose authors' leases have ended and for which this host ranks first, and how many such
/// authors' rows there are in all. It pauses after each author, so that requests are not held up.
async fn share_of_dead_authors_rows(
    local: &LocalIncarnation,
    awaited: &mut Awaited,
) -> (Vec<Row>, usize) {
    let (gossip, mut share, mut count) = (local.gossip(), Vec::new(), 0);
    let dead = gossip.ended_authors();
    // Perhaps only this host has these, and the host that ranks first for them may never see them.
    for row in dead.iter().flat_map(|&author| gossip.rows_after_gap(author)) {
        gossip.publish(row);
    }
    for author in dead {
        let gossip = gossip.clone();
        let divide = move || {
            let mut rows = gossip.rows_by(author);
            let counts = (rows.len(), rows.iter().filter(|row| is_released(row)).count());
            rows.retain(|row| gossip.is_first(row.name().as_str()));
            (rows, counts)
        };
        let (mut rows, (all, released)) = local.env.offload(divide).await;
        count += all;
        if released > 0 && awaited.awaits_host(local, author, released) {
            rows.retain(|row| !is_released(row));
            count -= released;
        }
        share.extend(rows);
        local.env.sleep(RESCUE_INTERVAL_PER_ROW / 10 * all as u32).await;
    }
    (share, count)
}

/// Of the rows that this host has published for machines with no live owner, those that are still to be
/// seen to and that some host has room for, those that none has room for, and how many there are in all.
/// If gossip does not know some machine's owner, the failure detector is told.
fn orphans_in_own_rows(
    local: &Arc<LocalIncarnation>,
    sleepers: &Sleepers,
    least: Need,
) -> (Vec<Row>, Vec<Row>, usize) {
    let gossip = local.gossip();
    let (orphans, others): (Vec<_>, Vec<_>) =
        gossip.rows_for_others().into_iter().partition(|row| local.replica.is_orphan(row));
    let all = orphans.len();
    let (orphans, unwanted): (Vec<_>, Vec<_>) = (sleepers.next_batch(orphans, least).into_iter())
        .partition(|row| local.ranking().takers(row.name()).next().is_some());
    let waiting = if least == Need::Duty { all } else { unwanted.len() };
    metrics::gauge!("roost_orphans_waiting").set(waiting as f64);

    // An owner's lease may have been removed so long ago that gossip has forgotten it. Only one is
    // reported in a round, because after a whole fleet's restart every host has rows of every one.
    let owners = others.iter().filter_map(owner_of);
    let unknown: Vec<_> = owners.filter(|&owner| gossip.member(owner).is_none()).collect();
    if let Some(chosen) = (local.env.random() as usize).checked_rem(unknown.len()) {
        local.detector.suspect(unknown[chosen]);
    }
    (orphans, unwanted, all)
}

async fn rescue(
    node: &Node,
    local: &Arc<LocalIncarnation>,
    reconciler: &Reconciler,
    damaged: &Damaged,
    row: Row,
) {
    give_way(&local.env).await;
    // While requests are queueing for the bucket, the row is left for a later round.
    if !is_current(local, &row) || !has_headroom(local) {
        return;
    }
    let id = (row.name().clone(), row.stamp);
    let is_due = local.replica.is_orphan(&row)
        && !is_held_back(local, &row)
        && !damaged.lock().contains_key(&id);
    if is_due
        && local.ranking().takers(row.name()).next().is_some()
        && !is_being_claimed_again(local, &row).await
    {
        let take = Command::Take { from: None, even_if_awake: false };
        // The call would follow the machine to a later owner, and wait for it if that has stopped.
        let outcome = tokio::select! {
            biased;
            outcome = node.command(row.name().into(), take) => outcome.map(drop),
            () = until_it_has_another_owner(local, &row) => Ok(()),
        };
        if let Err(error) = outcome {
            tracing::debug!(machine = %row.name(), %error, "cannot rescue yet");
            if error.code == Code::Damaged {
                damaged.lock().insert(id, local.env.now() + REPAIR_DELAY);
            }
        }
    }
    // If no new owner has replaced the row, this host becomes its author, so that it stays listed.
    // The row is read from the bucket first, because its author may have deleted it before dying.
    if is_current(local, &row) {
        reconciler.enqueue([row.key]);
    }
}

async fn until_it_has_another_owner(local: &LocalIncarnation, row: &Row) {
    let owner = || local.gossip().get(&row.key).as_ref().and_then(owner_of);
    while owner().is_none_or(|owner| Some(owner) == owner_of(row)) {
        local.env.sleep_coarsely(TICK).await;
    }
}

/// Whether the machine's host is back, and says that it still has it. Its second claim can wait
/// behind a long upload, and a rescue would throw that away.
async fn is_being_claimed_again(local: &Arc<LocalIncarnation>, row: &Row) -> bool {
    let now = local.env.now();
    let may_wait = due_at(local, row).is_some_and(|end| now < end + LONGEST_SECOND_CLAIM);
    let owner = owner_of(row).filter(|_| may_wait).and_then(|owner| local.gossip().member(owner));
    let Some(host) = owner.and_then(|it| local.membership.successor(&it.incarnation)) else {
        return false;
    };
    let status = Call::Status { name: row.name().clone() };
    let answer = call_on(local, &host, status, now + LEASE_READ_TIMEOUT).await;
    matches!(answer, Err(RouteError::Moved(None)))
}

fn is_current(local: &LocalIncarnation, row: &Row) -> bool {
    local.gossip().get(&row.key).is_some_and(|now| now.stamp == row.stamp)
}
