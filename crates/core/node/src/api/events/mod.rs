//! Telling a project what happens to its machines. Each host keeps its own events, and a reader asks all
//! hosts. `journal/decisions/events.md` gives the reasons.

mod follow;
mod webhooks;

use std::sync::Arc;
use std::time::Duration;

use futures::{Stream, StreamExt, stream};
use roost_gossip::{Member, Status};
use roost_types::tuning::SHORT_PAUSE;
use roost_types::{Code, Event, HostName, Incarnation, Name, Result};

pub use self::follow::News;
use super::Node;
use crate::absences::Presence;
use crate::calls::{Answer, Call, Route};
use crate::deliveries::Courier;
use crate::event_log::{EventFilter, Span};
use crate::fair_limit::{FairLimit, Portion};
use crate::handler::execute;
use crate::rate_limit::RateLimit;
use crate::tuning::events::{
    ABSENCE_ROUNDS, ABSENCE_SOURCES, ANSWER_TIMEOUT, HOSTS_ASKED_AT_ONCE, QUESTIONS, READERS,
};

/// The limits on the streams and lists that a host serves.
pub(crate) struct Readers {
    places: FairLimit<Option<Name>>,
    questions: RateLimit,
}

impl Default for Readers {
    fn default() -> Self {
        Self { places: FairLimit::new(READERS), questions: QUESTIONS.into() }
    }
}

/// Events that hosts still keep.
#[derive(Debug, Default)]
pub struct EventList {
    /// Oldest first.
    pub events: Vec<Arc<Event>>,
    /// The hosts that did not answer, and whose events are therefore missing.
    pub unreachable: Vec<HostName>,
    /// Whether it is worth asking again soon, because one of those has not had its time to return.
    pub awaits_a_host: bool,
}

#[roost_types::boxed]
impl Node {
    /// Up to `count` events: the newest, or if not `is_newest` the oldest. Large labels make for fewer.
    pub async fn events(
        &self,
        filter: EventFilter,
        count: usize,
        is_newest: bool,
    ) -> Result<EventList> {
        let (filter, _place) = self.admit_reader(filter).await?;
        let span = if is_newest { Span::Newest(count) } else { Span::Oldest(count) };
        let sign = if is_newest { -1 } else { 1 };
        let rank =
            |it: &Arc<Event>| [it.unix_ms, it.source.0, it.number].map(|n| sign * i128::from(n));
        let (mut list, mut cuts) = (EventList::default(), Vec::new());
        let mut answers = std::pin::pin!(self.ask_all(Call::Events(filter.into(), span)));
        let absent = self.host.absences.look_for_all().await;
        while let Some((host, answer)) = answers.next().await {
            let Some(Answer::Events(batch)) = answer else {
                list.unreachable.push(host.host);
                continue;
            };
            cuts.extend(batch.events.last().filter(|_| batch.is_cut_short).map(rank));
            list.events.extend(batch.events);
            list.events.sort_by_key(rank);
            list.events.truncate(count);
        }
        list.awaits_a_host = !list.unreachable.is_empty();
        for Incarnation { id, host, .. } in absent {
            list.awaits_a_host |= self.host.absences.presence(id) == Presence::MayReturn;
            list.unreachable.push(host);
        }
        if let Some(cut) = cuts.into_iter().min() {
            list.events.retain(|it| rank(it) <= cut);
        }
        list.events.sort_by_key(|it| (it.unix_ms, it.epoch, it.number));
        Ok(list)
    }

    /// Delivers this host's events to webhooks, and those that others have left, for as long as it runs.
    pub async fn deliver_events(self, courier: impl Courier) {
        let fleet = || {
            let alive = self.hosts_with_events().into_iter().filter(|it| it.status != Status::Dead);
            (self.incarnation_id(), alive.map(|it| it.incarnation.id).collect())
        };
        let deliveries = &self.host.deliveries;
        futures::join!(
            deliveries.clone().run(Box::new(courier)),
            deliveries.take_over(fleet),
            deliveries.keep_tallies(|| (self.incarnation_id(), self.host.gossip.member_count())),
            self.learn_of_absences(),
        );
    }

    /// Asks a few peers which hosts went before this one started. Gossip and the bucket forget those long
    /// before they lose their events.
    async fn learn_of_absences(&self) {
        let (env, mut answers) = (self.env(), 0);
        for round in 0..ABSENCE_ROUNDS {
            let mut peers = self.hosts_with_events();
            peers.retain(|it| {
                it.status == Status::Alive && it.incarnation.id != self.incarnation_id()
            });
            peers.sort_by_cached_key(|_| env.random());
            peers.truncate(ABSENCE_SOURCES);
            for peer in peers {
                if let Some(Answer::Absences(known)) =
                    self.ask(&peer.incarnation, Call::Absences, Duration::ZERO).await
                {
                    self.host.absences.learn(known);
                    answers += 1;
                }
            }
            if answers >= ABSENCE_SOURCES {
                return;
            }
            env.sleep(SHORT_PAUSE * (1 << round)).await;
        }
    }

    /// Gives that a few seconds to catch up, before the host exits. Another host delivers the rest.
    /// Unless this comes before [`Node::end_lease`], webhooks show a gap.
    pub async fn finish_deliveries(&self) {
        self.host.deliveries.catch_up().await;
        self.hand_deliveries_over().await;
    }

    /// The same with no wait, for a host whose machines are waiting for its next binary, or which is short of time.
    pub async fn hand_deliveries_over(&self) {
        // The rest of an exit's time is for ending the lease.
        let counted_by = self.local().machines.exit_plan().map(|it| it.saved_by);
        if self.host.deliveries.finish(self.incarnation_id(), counted_by).await {
            self.local().lease.mark_as_owing_no_events();
        }
    }

    /// Confines `filter` to what the caller may see, and gives the caller a place.
    async fn admit_reader(
        &self,
        mut filter: EventFilter,
    ) -> Result<(EventFilter, Portion<Option<Name>>)> {
        if let Some(own) = self.project() {
            let asked = filter.project.get_or_insert_with(|| own.clone());
            if asked != own {
                return Err(
                    Code::NotFound.because(format!("this token is for project {own}, not {asked}"))
                );
            }
        }
        let place = self.take_readers_place()?;
        if let Some(project) = &filter.project {
            // Earlier events are those of an earlier project of the same name.
            let freed_unix_ms = self.open_project(project).await?.freed_unix_ms;
            filter.since_unix_ms = filter.since_unix_ms.max(freed_unix_ms);
        }
        Ok((filter, place))
    }

    fn take_readers_place(&self) -> Result<Portion<Option<Name>>> {
        let full = || {
            let why = format!(
                "a host serves a project up to {} streams and lists of events at once",
                READERS.each
            );
            Code::Overloaded.because(why)
        };
        self.state.readers.places.acquire(self.project.clone(), 1).ok_or_else(full)
    }

    /// The members whose leases are not known to have ended.
    fn hosts_with_events(&self) -> Vec<Member> {
        let mut members = self.host.gossip.members();
        members.retain(|it| !self.host.gossip.has_ended(it.incarnation.id));
        members
    }

    /// Makes `call` on every host, and gives each one's answer, if that comes before the deadline.
    fn ask_all(&self, call: Call) -> impl Stream<Item = (Incarnation, Option<Answer>)> {
        let (mut hosts, deadline) = (self.hosts_with_events(), self.deadline());
        hosts.sort_by_key(|it| it.status != Status::Alive);
        let ask = move |Member { incarnation, .. }| {
            let call = call.clone();
            async move {
                let answer = self
                    .env()
                    .timeout_at(deadline, self.ask(&incarnation, call, Duration::ZERO))
                    .await;
                (incarnation, answer.ok().flatten())
            }
        };
        stream::iter(hosts).map(ask).buffer_unordered(HOSTS_ASKED_AT_ONCE)
    }

    /// Makes a call that `host` may `hold` for so long. So its slowness is no reason to suspect it.
    async fn ask(&self, host: &Incarnation, call: Call, hold: Duration) -> Option<Answer> {
        let (env, local) = (self.env(), self.local());
        let wait = self.state.readers.questions.charge(1, env.now());
        if !wait.is_zero() {
            env.sleep(wait).await;
        }
        let deadline = env.now() + hold + ANSWER_TIMEOUT;
        match host.id == local.id() {
            true => Box::pin(execute(&local, call, deadline)).await.ok(),
            false => local.peers.call(Route::to(host), call, deadline).await.ok(),
        }
    }
}
