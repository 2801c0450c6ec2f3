//! One incarnation of a host: a lease, and what is owned under it. All of it ends with the lease.

use std::sync::Arc;

use roost_fence::Fence;
use roost_fence::lease::Lease;
use roost_fence::record::Record;
use roost_gossip::{Gossip, Member, Status, Summary};
use roost_types::{
    Code, Drivers, Env, IncarnationId, Instant, LogName, Name, Position, Result, Row, Value,
};

use crate::api::placement::Survey;
use crate::calls::Repeats;
use crate::liveness::failure_detector::FailureDetector;
use crate::machine::Machines;
use crate::node::Host;
use crate::rate_limit::RateLimit;
use crate::routing::RouteError;

const LOOKUPS_PER_S: u32 = 100;
const LOOKUP_BURST: u32 = 1000;
const FLEET_LOOKUPS_PER_S: u32 = 16_000;
const SECOND_THOUGHTS_PER_S: u32 = 2;
const SECOND_THOUGHT_BURST: u32 = 20;
const GLANCES_PER_S: u32 = 1;
const GLANCE_BURST: u32 = 12;
const REPORTS_PER_S: u32 = 10;
const REPORT_BURST: u32 = 50;
const FIRST_CHOICES: usize = 3;
const DOUBTS_PER_S: u32 = 1;
const DOUBT_BURST: u32 = 20;

pub(crate) struct LocalIncarnation {
    pub host: Arc<Host>,
    /// Its tasks end with the incarnation.
    pub env: Env,
    pub fence: Fence,
    pub lease: Lease,
    pub machines: Machines,
    pub failure_detector: FailureDetector,
    pub repeats: Repeats,
    pub last_survey: tokio::sync::Mutex<Option<Arc<Survey>>>,
    /// Keeps a flood of unknown names from becoming a flood of bucket calls.
    pub lookups: RateLimit,
    /// Paces requests' lookups when every host lacks every name, after a whole fleet was wiped.
    pub fleet_lookups: RateLimit,
    /// For looking up a machine whose owner is alive but out of reach. In a partition that is half of them.
    pub second_thoughts: RateLimit,
    /// Likewise for requests without a token that are held until gossip may have named their machine.
    pub doubts: RateLimit,
    /// Likewise for quick looks at the lease of a peer that may have crashed.
    pub glances: RateLimit,
    /// Likewise for asking others to watch a lease.
    pub reports: RateLimit,
}

impl LocalIncarnation {
    /// `on_probation` is for a host whose last incarnation was revoked. It may still be cut off, so it
    /// takes nothing until it has reached a majority; it would only be robbed again.
    pub fn new(host: Arc<Host>, lease: Lease, on_probation: bool) -> Arc<Self> {
        let env = host.parts.env.scoped();
        let local = Self {
            fence: Fence::new(env.clone(), host.parts.bucket.clone()),
            machines: Machines::new(&host.config, host.parts.driver.drivers(), on_probation),
            failure_detector: FailureDetector::default(),
            repeats: Repeats::default(),
            last_survey: Default::default(),
            lookups: RateLimit::new(LOOKUPS_PER_S, LOOKUP_BURST),
            fleet_lookups: RateLimit::new(FLEET_LOOKUPS_PER_S, FLEET_LOOKUPS_PER_S),
            second_thoughts: RateLimit::new(SECOND_THOUGHTS_PER_S, SECOND_THOUGHT_BURST),
            doubts: RateLimit::new(DOUBTS_PER_S, DOUBT_BURST),
            glances: RateLimit::new(GLANCES_PER_S, GLANCE_BURST),
            reports: RateLimit::new(REPORTS_PER_S, REPORT_BURST),
            host,
            env,
            lease,
        };
        local.advertise();
        Arc::new(local)
    }

    pub fn id(&self) -> IncarnationId {
        self.lease.incarnation().id
    }

    pub fn gossip(&self) -> &Gossip {
        &self.host.gossip
    }

    /// Stops everything that was done under the lease.
    pub async fn end(&self) {
        self.env.cancel();
        self.machines.abandon().await;
    }

    /// Tells the fleet how full this host is.
    pub fn advertise(&self) {
        let summary = self.machines.summary();
        metrics::gauge!("roost_slots").set(if summary.draining { 0 } else { summary.slots });
        metrics::gauge!("roost_machines").set(summary.machines);
        metrics::gauge!("roost_machines_running").set(summary.running);
        self.gossip().set_summary(summary);
    }

    /// Turns a request back during a lapse of the lease, to be held by the host that it entered at.
    /// Were it held here and the lease then ended, that host could not know that it had no effect.
    pub fn check_lease(&self) -> Result<(), RouteError> {
        if self.lease.is_live() {
            return Ok(());
        }
        let host = &self.host.config.host;
        let why = format!("host {host} cannot renew its lease; the bucket may be unreachable");
        Err(RouteError::Later(Code::Unavailable.because(why)))
    }

    /// Waits out a lapse of the lease. False if it is over, or `deadline` has come.
    pub async fn await_lease(&self, deadline: Instant) -> bool {
        self.env.timeout_at(deadline, self.lease.until_live()).await == Ok(true)
    }

    /// Whether the machine in `row` is known to be free for anyone to take.
    pub fn is_orphan(&self, row: &Row) -> bool {
        row.machine().is_some_and(|m| m.owner.is_none_or(|owner| self.gossip().has_ended(owner)))
    }

    /// How far `log` has got at the least, going by the replica.
    pub fn known_position(&self, log: &LogName) -> Position {
        self.gossip().get(log).map(|row| row.stamp).unwrap_or_default()
    }

    /// Brings the replica up to a record that was read from the bucket, and returns its row.
    ///
    /// A live owner speaks for itself. Otherwise whoever wrote the record may have died before
    /// telling anyone, so this host does.
    pub fn observe(&self, log: &LogName, record: &Record) -> Row {
        let row = record.row(log);
        let known = self.gossip().get(log);
        let is_news = match (&known, &row.value) {
            (None, Value::Gone) => false,
            (None, _) => true,
            (Some(known), _) => known.stamp < row.stamp && known.value != row.value,
        };
        if is_news && row.machine().is_some() && !self.is_orphan(&row) {
            self.gossip().learn(row.clone());
        } else if is_news {
            self.gossip().publish(row.clone());
        }
        row
    }

    /// The hosts that seem able to take `name`, best first.
    pub fn takers(&self, name: &Name) -> impl Iterator<Item = Member> {
        self.willing(name).filter(|member| has_room(&member.summary))
    }

    /// The hosts that could run the machine `name` if they had room, best first.
    pub fn willing(&self, name: &Name) -> impl Iterator<Item = Member> {
        self.willing_with(name, self.needs_of(name))
    }

    /// The drivers that the machine `name` needs, going by the replica.
    pub fn needs_of(&self, name: &Name) -> Drivers {
        let row = self.gossip().get(&LogName::machine(name));
        row.and_then(|row| Some(row.machine()?.settings.needs())).unwrap_or_default()
    }

    /// The hosts that seem alive, not draining, and to have these drivers, in `name`'s rendezvous order.
    pub fn willing_with(&self, name: &Name, needs: Drivers) -> impl Iterator<Item = Member> {
        // Most callers want only the first, and the whole order of a large fleet costs ten times as much.
        let rest = std::iter::once_with(|| self.gossip().rank(name.as_str()));
        let first = self.gossip().rank_top(name.as_str(), FIRST_CHOICES);
        let seen: Vec<_> = first.iter().map(|member| member.incarnation.id).collect();
        let rest = rest.flatten().filter(move |member| !seen.contains(&member.incarnation.id));
        first.into_iter().chain(rest).filter_map(move |mut member| {
            if member.incarnation.id == self.id() {
                member.summary = self.machines.summary();
            } else if member.status != Status::Alive || self.is_silent(member.incarnation.id) {
                return None;
            }
            (!member.summary.draining && member.summary.drivers.covers(needs)).then_some(member)
        })
    }

    /// Runs writes to the bucket to their end, even if the caller cannot wait that long. They need no
    /// lease, so they outlast this incarnation too.
    pub async fn see_through<T: Send + 'static>(
        &self,
        work: impl Future<Output = Result<T>> + Send + 'static,
    ) -> Result<T> {
        let (sender, receiver) = tokio::sync::oneshot::channel();
        self.host.parts.env.spawn(async move { drop(sender.send(work.await)) });
        match self.env.timeout(crate::REQUEST_DEADLINE, receiver).await {
            Ok(Ok(outcome)) => outcome,
            _ => Err(Code::Interrupted.because("the bucket did not answer in time")),
        }
    }
}

pub(crate) fn has_room(summary: &Summary) -> bool {
    summary.machines < summary.slots
}
