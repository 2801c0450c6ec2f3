//! Following events as they happen, by keeping one question open at every host.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::sync::Arc;

use futures::stream::{self, BoxStream, SelectAll};
use futures::{Stream, StreamExt};
use roost_types::{Event, HostName, Incarnation, IncarnationId, Instant, Name, Result};

use super::Node;
use crate::calls::{Answer, Call, KnownAbsence};
use crate::event_log::{EventFilter, Span};
use crate::fair_limit::Portion;
use crate::tuning::events::{
    ASK_AGAIN_AFTER, CLOCK_SKEW_MS, HOLD_FOR, IDLE_INTERVAL, RESUME_OVERLAP_MS, ROUND_BYTES,
};

/// What a follower is told next. It may be nothing but the time.
#[derive(Debug, Default)]
pub struct News {
    /// A host of which some events may be missing here: it went before they were read, or the follower was too slow.
    pub gap: Option<HostName>,
    /// One host's next events, in order.
    pub events: Vec<Arc<Event>>,
    /// Whoever has had all up to here misses nothing by following again from this time.
    pub resume_unix_ms: u64,
    /// Whether this host has left, and has given all its own events. Follow on through another.
    pub is_last: bool,
}

struct Follower {
    node: Node,
    /// A host that is new to the follower is read from this filter's time, since it may have been cut off.
    filter: EventFilter,
    resume_unix_ms: u64,
    /// For each incarnation that is followed, the time before which all its events have been given.
    given: BTreeMap<IncarnationId, u64>,
    /// The incarnations that have been followed, or of whose gap the follower has been told.
    met: BTreeSet<IncarnationId>,
    /// How far each host has been read. A host keeps its events from one lease to the next.
    cursors: BTreeMap<SocketAddr, Cursor>,
    sources: SelectAll<BoxStream<'static, (Incarnation, News)>>,
    review_at: Instant,
    _place: Portion<Option<Name>>,
}

#[derive(Default)]
struct Cursor {
    /// The time before which all the host's events have been given.
    unix_ms: u64,
    /// The source and the number of the last one.
    last: Option<(IncarnationId, u64)>,
}

impl Cursor {
    /// Moves past `news`, and takes out of it what was given under the host's earlier lease.
    fn pass(&mut self, news: &mut News) {
        if let Some((source, number)) = self.last {
            news.events.retain(|it| it.source != source || it.number > number);
        }
        self.last = news.events.last().map(|it| (it.source, it.number)).or(self.last);
        self.unix_ms = news.resume_unix_ms;
    }
}

/// The time that is given for an incarnation from which nothing more will come.
const ENDED: u64 = u64::MAX;

/// A time from which to resume is a multiple of this. Only a stream's last one has a remainder, which stands
/// for the host that has just given all its events. Clients and earlier builds take nothing but a number.
const RESUME_STEP_MS: u64 = 1000;

fn remainder_for(host: IncarnationId) -> u64 {
    1 + host.0 % (RESUME_STEP_MS - 1)
}

impl Node {
    /// The events that hosts still keep, and then each as it happens. There is news at least once a second.
    pub async fn follow_events(
        &self,
        filter: EventFilter,
    ) -> Result<impl Stream<Item = News> + use<>> {
        let (filter, _place) = self.admit_reader(filter).await?;
        let (given, met, cursors, sources, review_at) = Default::default();
        let (node, resume_unix_ms) = (self.clone(), filter.since_unix_ms);
        let follower = Follower {
            node,
            filter,
            resume_unix_ms,
            given,
            met,
            cursors,
            sources,
            review_at,
            _place,
        };
        Ok(stream::unfold(follower, async |mut it| Some((it.next().await, it))))
    }
}

impl Follower {
    async fn next(&mut self) -> News {
        let (env, mut news) = (self.node.env(), News::default());
        let is_due = env.now() >= self.review_at;
        if !is_due
            && let Ok(Some((host, next))) =
                env.timeout_at(self.review_at, self.sources.next()).await
        {
            self.given.insert(host.id, next.resume_unix_ms);
            news = next;
            if news.resume_unix_ms != ENDED {
                self.cursors.entry(host.address).or_default().pass(&mut news);
            }
        } else {
            env.sleep_until(self.review_at).await;
            self.review();
        }
        let resume_unix_ms =
            if news.is_last { self.last_resume_time() } else { self.resume_unix_ms };
        News { resume_unix_ms, ..news }
    }

    /// A time that has moved on has an overlap to spare. The one that was asked for has none.
    fn last_resume_time(&self) -> u64 {
        let (time, own) = (self.resume_unix_ms, remainder_for(self.node.incarnation_id()));
        let last = time - time % RESUME_STEP_MS + own;
        let is_too_late = last > time && time == self.filter.since_unix_ms;
        last.checked_sub(RESUME_STEP_MS).filter(|_| is_too_late).unwrap_or(last)
    }

    /// Begins to follow the hosts that are new, and moves on the time from which to resume.
    fn review(&mut self) {
        self.review_at = self.node.env().now() + IDLE_INTERVAL;
        self.given.retain(|_, given| *given != ENDED);
        for host in self.node.hosts_with_events().into_iter().map(|it| it.incarnation) {
            if !self.given.contains_key(&host.id) {
                self.follow(host);
            }
        }
        self.tell_of_missed_hosts();
        let absent = self.node.host.absences.unaccounted_for();
        let unread = absent.iter().map(|host| self.read_until(host));
        let behind = self.given.values().copied().chain(unread).min().unwrap_or(0);
        let safe = behind.saturating_sub(RESUME_OVERLAP_MS);
        self.resume_unix_ms = self.resume_unix_ms.max(safe - safe % RESUME_STEP_MS);
        let oldest_unix_ms = self.node.host.events.oldest_unix_ms();
        self.cursors.retain(|_, cursor| cursor.unix_ms >= oldest_unix_ms);
    }

    /// Gives a gap for each host that has gone since the time that the stream was asked for, and was never read.
    fn tell_of_missed_hosts(&mut self) {
        for KnownAbsence { holder, unix_ms, .. } in self.node.host.absences.all() {
            let was_read = self.filter.since_unix_ms % RESUME_STEP_MS == remainder_for(holder.id);
            if self.met.insert(holder.id) && !was_read && unix_ms > self.filter.since_unix_ms {
                // The time from which to resume stays where it is until the gap has been given.
                self.given.insert(holder.id, self.filter.since_unix_ms);
                let news = News {
                    gap: Some(holder.host.clone()),
                    resume_unix_ms: ENDED,
                    ..News::default()
                };
                self.sources.push(stream::iter([(holder, news)]).boxed());
            }
        }
    }

    fn read_until(&self, host: &Incarnation) -> u64 {
        let read = self.cursors.get(&host.address).map_or(0, |cursor| cursor.unix_ms);
        read.max(self.filter.since_unix_ms)
    }

    fn follow(&mut self, host: Incarnation) {
        // It may be a new process, whose dates are a little behind those of the last.
        let since_unix_ms =
            self.read_until(&host).saturating_sub(CLOCK_SKEW_MS).max(self.filter.since_unix_ms);
        self.given.insert(host.id, since_unix_ms);
        self.met.insert(host.id);
        let source = Source {
            node: self.node.clone(),
            host,
            filter: EventFilter { since_unix_ms, ..self.filter.clone() },
            number: 0,
            ask_at: Some(Instant::default()),
            is_whole: false,
        };
        let next = async |mut it: Source| Some(((it.host.clone(), it.next().await?), it));
        self.sources.push(stream::unfold(source, next).boxed());
    }
}

/// One host, as it is followed.
struct Source {
    node: Node,
    host: Incarnation,
    filter: EventFilter,
    number: u64,
    /// None once the host has gone.
    ask_at: Option<Instant>,
    /// Whether it has said that it will have no more.
    is_whole: bool,
}

impl Source {
    /// The host's next answer. One that cannot be reached is asked until it is known to have gone.
    async fn next(&mut self) -> Option<News> {
        let (env, gossip) = (self.node.env(), &self.node.host.gossip);
        loop {
            env.sleep_until(self.ask_at?).await;
            self.ask_at = Some(env.now() + IDLE_INTERVAL);
            let span = Span::After {
                number: self.number,
                bytes: ROUND_BYTES / gossip.member_count().max(1),
            };
            let call = Call::Events(self.filter.clone().into(), span);
            if let Some(Answer::Events(batch)) = self.node.ask(&self.host, call, HOLD_FOR).await {
                if batch.next > self.number {
                    self.ask_at = Some(env.now() + ASK_AGAIN_AFTER);
                }
                (self.number, self.is_whole) = (batch.next, batch.is_last);
                let gap = batch.has_gap.then(|| self.host.host.clone());
                let is_last = batch.is_last && self.host.id == self.node.local().id();
                return Some(News {
                    gap,
                    events: batch.events,
                    resume_unix_ms: batch.next_unix_ms,
                    is_last,
                });
            }
            if gossip.has_ended(self.host.id) || gossip.member(self.host.id).is_none() {
                self.ask_at = None;
                let gap = (!self.is_whole).then(|| self.host.host.clone());
                return Some(News { gap, resume_unix_ms: ENDED, ..News::default() });
            }
        }
    }
}
