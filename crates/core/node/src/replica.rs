//! This host's replica of the fleet's rows, and lookups in the bucket for what the replica lacks.
//!
//! The replica is a CRDT that gossip keeps, and it may lag by any amount. So it says where to look,
//! and only the bucket can say that a name does not exist.

use std::collections::BTreeMap;

use futures::future::join_all;
use parking_lot::Mutex;
use roost_fence::log::{Fenced, Log, Tail};
use roost_fence::record::Record;
use roost_fence::{Fence, FenceError};
use roost_gossip::Gossip;
use roost_store::Class;
use roost_types::{Code, Env, Error, Instant, Kind, LogName, Name, Position, Result, Row, Value};

use crate::fair_limit::FairLimit;
use crate::gc::collect_deleted;
use crate::rate_limit::RateLimit;
use crate::tuning::api::{COMPUTATIONS, TOKEN_LOOKUPS_AT_ONCE};
use crate::tuning::machine::BIRTH_TAKES;
use crate::tuning::reconcile::ROWS_PER_PAGE;
use crate::tuning::routing::{
    ANONYMOUS_WAITS, FLEET_LOOKUPS, HOST_LOOKUPS, MOVE_LOOKUPS, RECHECKS, RECHECKS_SHARED_BY,
};

pub(crate) struct Replica {
    env: Env,
    gossip: Gossip,
    fence: Fence,
    pub budgets: LookupBudgets,
    /// Searches take turns by project, so that lists leave most of the host's cores to its requests.
    pub computations: FairLimit<Option<Name>>,
}

/// Limits what calls for unknown or unreachable machines can cost. The tunables explain each limit.
pub(crate) struct LookupBudgets {
    host: RateLimit,
    fleet: RateLimit,
    rechecks: RateLimit,
    anonymous_waits: RateLimit,
    moves: Mutex<BTreeMap<u64, RateLimit>>,
}

impl Replica {
    pub fn new(env: Env, gossip: Gossip, fence: Fence) -> Self {
        let budgets = LookupBudgets {
            host: HOST_LOOKUPS.into(),
            fleet: FLEET_LOOKUPS.into(),
            rechecks: RECHECKS.into(),
            anonymous_waits: ANONYMOUS_WAITS.into(),
            moves: Mutex::default(),
        };
        Self { env, gossip, fence, budgets, computations: FairLimit::new(COMPUTATIONS) }
    }

    /// Whether the machine in `row` is known to be free for anyone to take.
    pub fn is_orphan(&self, row: &Row) -> bool {
        row.machine().is_some_and(|m| m.owner.is_none_or(|owner| self.gossip.has_ended(owner)))
    }

    /// How far `log` has got at the least.
    pub fn known_position(&self, log: &LogName) -> Position {
        self.gossip.get(log).map(|row| row.stamp).unwrap_or_default()
    }

    /// Brings the replica up to a record that was read from the bucket, and returns its row.
    ///
    /// A live owner publishes its own rows. Any other writer may have died before it could, so this
    /// host publishes the row for it.
    pub fn observe(&self, log: &LogName, record: &Record) -> Row {
        let row = record.row(log);
        let is_news = match (self.gossip.get(log), &row.value) {
            (None, Value::Gone) => false,
            (None, _) => true,
            // Only its stamp tells one image of a name from the next.
            (Some(known), Value::Image) => known.stamp < row.stamp,
            (Some(known), _) => known.stamp < row.stamp && known.value != row.value,
        };
        if is_news && row.machine().is_some() && !self.is_orphan(&row) {
            self.gossip.learn(row.clone());
        } else if is_news {
            self.gossip.publish(row.clone());
        }
        row
    }

    /// Publishes `value` in place of a `known` row that the bucket has lost. The later row wins, so
    /// this one's stamp is just past the lost one's, and is no entry's position.
    pub fn overrule(&self, known: Row, value: Value) {
        let index = known.stamp.index + u64::from(value != known.value);
        self.gossip.publish(Row { stamp: Position { index, ..known.stamp }, value, ..known });
    }

    /// Like [`Replica::read`], within this host's budget for lookups.
    #[roost_types::boxed]
    pub async fn look_up(&self, log: &LogName, deadline: Instant) -> Result<Record> {
        self.budgets.spend_host_lookup(self.env.now())?;
        metrics::counter!("roost_lookups_total").increment(1);
        self.read(log, deadline).await
    }

    /// Reads what lives at `log` from the bucket, and brings the replica up to it.
    #[roost_types::boxed]
    pub async fn read(&self, log: &LogName, deadline: Instant) -> Result<Record> {
        let (known, log) = (self.gossip.get(log), self.fence.log(log.clone()));
        let hint = known.as_ref().map(|row| row.stamp).unwrap_or_default();
        let read = async {
            let mut record = log.tail_near(hint, Class::Waiting).await?.map(|tail| tail.record);
            if let Some(copy) = record.as_ref().filter(|it| it.awaited_fork().is_some())
                && Box::pin(self.settle_copy(&log, copy, false, Class::Waiting)).await?
            {
                record = log.tail_near(hint, Class::Waiting).await?.map(|tail| tail.record);
            }
            // An owner that is running carries on, whatever its log has lost.
            let unowned = known.as_ref().filter(|it| it.value == Value::Gone || self.is_orphan(it));
            if let Some((last, row)) = record.as_ref().zip(unowned) {
                let (Ok(()) | Err(Fenced)) =
                    Box::pin(log.check_reaches(last, row, Class::Waiting)).await?;
            }
            Ok::<_, Error>(record)
        };
        let late = |_| Code::Unavailable.because("the bucket did not answer in time");
        let record = self.env.timeout_at(deadline, read).await.map_err(late)??;
        if let Some(record) = &record {
            let row = self.observe(log.name(), record);
            if let Some(lost) = known.filter(|it| record.volume().is_some() && is_lost(it, &row))
                && lost.value != row.value
            {
                self.overrule(lost, row.value);
            }
        }
        let exists = |record: &Record| record.birth().is_some() && record.awaited_fork().is_none();
        record.filter(exists).ok_or_else(|| not_found(log.name()))
    }

    /// Brings the replica up to the revocations of a deleted project's tokens.
    pub async fn read_tokens_of(&self, project: &Name, deadline: Instant) -> Result<()> {
        let mut after = project.space();
        loop {
            let mut rows = self.gossip.list(Kind::Token, Some(&after), TOKEN_LOOKUPS_AT_ONCE);
            rows.retain(|row| row.name().project().as_ref() == Some(project));
            let Some(last) = rows.last() else { return Ok(()) };
            after = last.name().clone();
            let reads = join_all(rows.iter().map(|row| self.read(&row.key, deadline))).await;
            let mut errors = reads.into_iter().filter_map(Result::err);
            errors.find(|error| error.code != Code::NotFound).map_or(Ok(()), Err)?;
        }
    }

    /// Confirms or ends the provisional volume in `last`, and tells the other hosts. False if its fork
    /// may yet be born, which this prevents if it `aborts`.
    pub async fn settle_copy(
        &self,
        log: &Log,
        last: &Record,
        aborts: bool,
        class: Class,
    ) -> Result<bool, FenceError> {
        let settled = log.settle_copy(last, aborts, class).await?;
        match &settled {
            Some(Ok(it)) if it.birth().is_some() => self.gossip.publish(it.row(log.name())),
            // A volume is provisional only in the entry of its birth.
            Some(Ok(_)) => {
                collect_deleted(&self.env, &self.fence, log.name().clone(), last.position)
            }
            Some(Err(Fenced)) | None => {}
        }
        Ok(settled.is_some())
    }

    /// The tail of a volume's log, once that is not provisional. A fork is given some time to be born.
    pub async fn settled_tail(&self, log: &Log) -> Result<Option<Tail>, FenceError> {
        let (class, pending) = (Class::Waiting, Mutex::new(None));
        log.retry_claim(|| async {
            let copy = match log.tail(class).await? {
                Some(tail) if tail.record.awaited_fork().is_some() => tail.record,
                tail => return Ok(Ok(tail)),
            };
            let has_waited = pending.lock().replace(copy.position) == Some(copy.position);
            if !Box::pin(self.settle_copy(log, &copy, has_waited, class)).await? {
                self.env.sleep(self.env.jitter(BIRTH_TAKES)).await;
            }
            Ok(Err(Fenced))
        })
        .await
    }
}

impl LookupBudgets {
    /// Spends this host's own budget, or refuses the call as part of a flood.
    pub fn spend_host_lookup(&self, now: Instant) -> Result<()> {
        self.spend_host_lookups(1, now)
    }

    /// The same for so many `names` at once.
    pub fn spend_host_lookups(&self, names: usize, now: Instant) -> Result<()> {
        let flood = || Code::Overloaded.because("too many requests for names that are not known");
        self.host.spend_many(names, now).then_some(()).ok_or_else(flood)
    }

    /// Spends the budget for reading so many `epochs` of a log. That of `payer` comes
    /// first, so that one tenant's flood leaves the host's to the others.
    pub fn spend_move_lookup(&self, payer: u64, epochs: u64, now: Instant) -> Result<()> {
        let mut moves = self.moves.lock();
        if !moves.contains_key(&payer) {
            moves.retain(|_, budget| !budget.is_full(now));
        }
        let budget = moves.entry(payer).or_insert_with(|| MOVE_LOOKUPS.into());
        let flood = || Code::Overloaded.because("too many questions about moves");
        let cost = epochs.clamp(1, u32::MAX.into()) as usize;
        (budget.spend_many(cost, now) && self.host.spend(now)).then_some(()).ok_or_else(flood)
    }

    /// Spends this host's share of the budget of a fleet of so many `hosts`.
    pub fn spend_fleet_lookup(&self, hosts: usize, now: Instant) -> bool {
        self.fleet.spend_many(hosts, now)
    }

    /// Spends the budget for looking up a machine whose owner is alive but out of reach.
    pub fn spend_recheck(&self, hosts: usize, now: Instant) -> bool {
        self.rechecks.spend_many(hosts.max(RECHECKS_SHARED_BY), now)
    }

    /// Spends the budget for holding a request with no token until gossip may have named its
    /// machine.
    pub fn spend_anonymous_wait(&self, now: Instant) -> bool {
        self.anonymous_waits.spend(now)
    }
}

/// Whether the entry behind a row has been lost, given that the row was `known` before `stored` was
/// read from the end of its log. A volume that is imported can have the very stamp of a lost one.
pub(crate) fn is_lost(known: &Row, stored: &Row) -> bool {
    let is_other_volume = known.key.kind == Kind::Volume && known.value != stored.value;
    known.stamp > stored.stamp || known.stamp == stored.stamp && is_other_volume
}

pub(crate) fn not_found(log: &LogName) -> Error {
    Code::NotFound.because(format!("there is no {log}"))
}

pub(crate) fn name_taken(log: &LogName) -> Error {
    Code::NameTaken.because(format!("there is already a {log}"))
}

/// Every machine in the replica, by name.
pub(crate) fn machine_rows(gossip: &Gossip, after: Option<Name>) -> impl Iterator<Item = Row> {
    rows_of(gossip, Kind::Machine, after)
}

/// Every row of one `kind`, by name. The replica is locked for only a page at a time.
pub(crate) fn rows_of(
    gossip: &Gossip,
    kind: Kind,
    mut after: Option<Name>,
) -> impl Iterator<Item = Row> {
    let pages = std::iter::from_fn(move || {
        let page = gossip.list(kind, after.as_ref(), ROWS_PER_PAGE);
        after = Some(page.last()?.name().clone());
        Some(page)
    });
    pages.flatten()
}
