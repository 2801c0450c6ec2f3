//! What has lately happened to this host's machines. It is kept in memory, so recording an event costs
//! no call and no row. `api/events` reads it for streams, lists and webhooks.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::sync::Arc;

use parking_lot::Mutex;
use roost_fence::record::Record;
use roost_store::Bucket;
use roost_types::{Env, Event, EventKind, Incarnation, IncarnationId, Name, PackedLabels, Purpose};
use serde::{Deserialize, Serialize};
use tokio::sync::Notify;

use crate::fair_limit::FairLimit;
use crate::tuning::events::{BATCH_BYTES, DROPPED_BYTES, HELD, HOLD_FOR, KEPT_BYTES, KEPT_FOR};

/// Which events are wanted.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct EventFilter {
    /// Only those of this project's machines.
    pub project: Option<Name>,
    /// Only those of machines of this name.
    pub machine: Option<Name>,
    /// Only these kinds, unless it is empty.
    pub kinds: Vec<EventKind>,
    /// Only those of what E2B's API shows as a sandbox.
    pub only_sandboxes: bool,
    /// Only those of this time or later.
    pub since_unix_ms: u64,
}

/// Which of those a reader wants next.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) enum Span {
    /// About so many bytes of those after this number. The host may wait for one.
    After {
        number: u64,
        bytes: usize,
    },
    Oldest(usize),
    Newest(usize),
}

/// What one host gives a reader.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Batch {
    pub events: Vec<Arc<Event>>,
    /// Whether some that were asked for did not fit.
    pub is_cut_short: bool,
    /// The number after which to go on.
    pub next: u64,
    /// No event after that is earlier than this.
    pub next_unix_ms: u64,
    /// Whether events that may have been wanted were dropped before they were asked for.
    pub has_gap: bool,
    /// Whether the host has left, and so will record no more.
    pub is_last: bool,
}

pub(crate) struct EventLog {
    first: Incarnation,
    bucket: Bucket,
    state: Mutex<State>,
    held: FairLimit<Option<Name>>,
    /// Notified when [`EventLog::projects`] has grown.
    pub has_new_project: Notify,
}

#[derive(Default)]
struct State {
    /// Those of the latest event.
    number: u64,
    unix_ms: u64,
    /// What the operator reads: every event that one of the feeds below keeps.
    all: Feed,
    /// The events of the machines that are in no project.
    operators: Feed,
    by_project: BTreeMap<Name, Feed>,
    projects_bytes: usize,
    is_closed: bool,
}

#[derive(Default)]
struct Feed {
    entries: VecDeque<Entry>,
    bytes: usize,
    /// The number and the time of the last event that was dropped.
    dropped: (u64, u64),
    has_grown: Arc<Notify>,
}

/// A filter goes by what is beside the event, so a search holds the lock only for microseconds.
#[derive(Clone)]
struct Entry {
    name_hash: u32,
    kind: EventKind,
    is_sandbox: bool,
    event: Arc<Event>,
}

fn hash(name: &Name) -> u32 {
    BuildHasherDefault::<DefaultHasher>::default().hash_one(name) as u32
}

impl EventLog {
    pub fn new(first: Incarnation, bucket: Bucket) -> Self {
        Self {
            first,
            bucket,
            state: Mutex::default(),
            held: FairLimit::new(HELD),
            has_new_project: Notify::new(),
        }
    }

    /// Records what has happened to a machine. Unless that is a wake, it must be durable.
    pub fn record(&self, kind: EventKind, name: &Name, record: &Record) {
        let Some(machine) = record.machine() else { return };
        let event = Event {
            source: self.first.id,
            number: 0,
            unix_ms: self.bucket.unix_time_ms(),
            kind,
            machine: name.clone(),
            project: machine.profile.project.clone(),
            image: machine.settings.image.clone(),
            is_snapshot: matches!(machine.profile.purpose, Purpose::SnapshotOf(_)),
            labels: PackedLabels::within(machine.profile.labels.pairs(), usize::MAX),
            epoch: record.epoch,
            host: self.first.host.clone(),
        };
        let mut state = self.state.lock();
        if state.feed(event.project.as_ref()).entries.is_empty() {
            self.has_new_project.notify_one();
        }
        state.push(event);
    }

    /// The projects that have events here, and None for the operator if there are any at all.
    pub fn projects(&self) -> BTreeSet<Option<Name>> {
        let state = self.state.lock();
        let feeds = state
            .by_project
            .iter()
            .map(|(name, feed)| (Some(name), feed))
            .chain([(None, &state.all)]);
        feeds.filter(|it| !it.1.entries.is_empty()).map(|it| it.0.cloned()).collect()
    }

    /// What is notified of each event of `project`.
    pub fn has_grown(&self, project: Option<&Name>) -> Arc<Notify> {
        self.state.lock().feed(project).has_grown.clone()
    }

    /// The [`Event::source`] of all its events.
    pub fn source(&self) -> IncarnationId {
        self.first.id
    }

    pub fn now_unix_ms(&self) -> u64 {
        self.bucket.unix_time_ms()
    }

    /// Earlier events are too old to keep.
    pub fn oldest_unix_ms(&self) -> u64 {
        self.now_unix_ms().saturating_sub(KEPT_FOR.as_millis() as u64)
    }

    /// Tells readers that they will miss nothing when this host goes.
    pub fn close(&self) {
        let mut state = self.state.lock();
        state.is_closed = true;
        state.by_project.values().chain([&state.all]).for_each(|it| it.has_grown.notify_waiters());
    }

    /// Drops the events that are too old.
    pub fn expire(&self) {
        let oldest = self.oldest_unix_ms();
        let State { all, operators, by_project, projects_bytes, .. } = &mut *self.state.lock();
        all.drop_while(|_, event| event.unix_ms < oldest);
        operators.drop_while(|_, event| event.unix_ms < oldest);
        for feed in by_project.values_mut() {
            *projects_bytes -= feed.drop_while(|_, event| event.unix_ms < oldest);
        }
    }

    /// Reads events. If those after a number are wanted and there are none, it waits some seconds for one.
    pub async fn answer(&self, env: &Env, filter: &EventFilter, span: Span) -> Batch {
        let has_grown = self.has_grown(filter.project.as_ref());
        let has_grown = has_grown.notified();
        let batch = self.read(filter, span);
        let has_news = !batch.events.is_empty() || batch.has_gap || batch.is_last;
        let may_wait = !has_news && matches!(span, Span::After { .. });
        let Some(_held) = may_wait.then(|| self.held.acquire(filter.project.clone(), 1)).flatten()
        else {
            return batch;
        };
        let _ = env.timeout(HOLD_FOR, has_grown).await;
        self.read(filter, span)
    }

    pub fn read(&self, filter: &EventFilter, span: Span) -> Batch {
        let now_unix_ms = self.bucket.unix_time_ms();
        self.state.lock().read(filter, span, now_unix_ms)
    }
}

impl State {
    fn feed(&mut self, project: Option<&Name>) -> &mut Feed {
        project.map_or(&mut self.all, |it| self.by_project.entry(it.clone()).or_default())
    }

    fn push(&mut self, mut event: Event) {
        (self.number, self.unix_ms) = (self.number + 1, self.unix_ms.max(event.unix_ms));
        (event.number, event.unix_ms) = (self.number, self.unix_ms);
        let is_sandbox =
            !event.is_snapshot && event.image.as_str() != roost_types::Settings::PROBE_IMAGE;
        let entry = Entry {
            name_hash: hash(&event.machine),
            kind: event.kind,
            is_sandbox,
            event: event.into(),
        };
        if let Some(project) = &entry.event.project {
            self.projects_bytes += entry.event.bytes();
            self.feed(Some(project)).push(entry.clone());
        } else {
            self.operators.push(entry.clone());
        }
        self.all.push(entry);
        while self.operators.bytes > KEPT_BYTES {
            self.operators.shorten(&mut self.all);
        }
        // The project that has the most loses its oldest, so a busy one costs the others nothing.
        while self.projects_bytes > KEPT_BYTES {
            let largest =
                self.by_project.values_mut().max_by_key(|it| it.bytes).expect("one has them");
            self.projects_bytes -= largest.shorten(&mut self.all);
        }
    }

    fn read(&mut self, filter: &EventFilter, span: Span, now_unix_ms: u64) -> Batch {
        self.unix_ms = self.unix_ms.max(now_unix_ms);
        let (end, is_closed) = ((self.number, self.unix_ms), self.is_closed);
        let (after, count, mut room) = match span {
            Span::After { number, bytes } => (number, usize::MAX, bytes.min(BATCH_BYTES)),
            Span::Oldest(count) | Span::Newest(count) => (0, count, BATCH_BYTES),
        };
        let is_past = |(number, unix_ms)| number <= after || unix_ms < filter.since_unix_ms;
        let (feed, name_hash) =
            (self.feed(filter.project.as_ref()), filter.machine.as_ref().map(hash));
        let first = feed.entries.partition_point(|it| is_past((it.event.number, it.event.unix_ms)));
        let mut wanted = feed.entries.range(first..).filter(|it| {
            name_hash.is_none_or(|hash| hash == it.name_hash)
                && (filter.kinds.is_empty() || filter.kinds.contains(&it.kind))
                && (it.is_sandbox || !filter.only_sandboxes)
                && filter.machine.as_ref().is_none_or(|name| *name == it.event.machine)
        });
        let is_backwards = matches!(span, Span::Newest(_));
        let in_order =
            std::iter::from_fn(|| if is_backwards { wanted.next_back() } else { wanted.next() });
        let (mut events, mut cut) = (Vec::new(), None);
        for Entry { event, .. } in in_order.take(count) {
            if room == 0 {
                cut = Some((event.number - 1, event.unix_ms));
                break;
            }
            room = room.saturating_sub(event.bytes());
            events.push(event.clone());
        }
        let ((next, next_unix_ms), is_cut_short) = (cut.unwrap_or(end), cut.is_some());
        let (has_gap, is_last) = (!is_past(feed.dropped), is_closed && !is_cut_short);
        Batch { events, is_cut_short, next, next_unix_ms, has_gap, is_last }
    }
}

impl Feed {
    fn push(&mut self, entry: Entry) {
        self.bytes += entry.event.bytes();
        self.entries.push_back(entry);
        self.has_grown.notify_waiters();
    }

    /// Drops some of the oldest events, here and from the feed of `all`. Returns their size.
    fn shorten(&mut self, all: &mut Self) -> usize {
        let left = self.bytes.saturating_sub(DROPPED_BYTES).max(self.bytes / 2);
        let Some(first) = self.entries.front().map(|it| it.event.clone()) else { return 0 };
        let bytes = self.drop_while(|bytes, _| bytes > left);

        let start = all.entries.partition_point(|it| it.event.number < first.number);
        let end = all.entries.partition_point(|it| it.event.number <= self.dropped.0);
        let mut kept = start;
        for place in start..end {
            if all.entries[place].event.project != first.project {
                all.entries.swap(kept, place);
                kept += 1;
            }
        }
        all.entries.drain(kept..end);
        (all.bytes, all.dropped) = (all.bytes - bytes, all.dropped.max(self.dropped));
        bytes
    }

    /// Drops the oldest event for as long as it `must_go`, given the feed's size. Returns their size.
    fn drop_while(&mut self, must_go: impl Fn(usize, &Event) -> bool) -> usize {
        let before = self.bytes;
        while let Some(Entry { event, .. }) =
            self.entries.front().filter(|it| must_go(self.bytes, &it.event))
        {
            self.bytes -= event.bytes();
            self.dropped = self.dropped.max((event.number, event.unix_ms));
            self.entries.pop_front();
        }
        if self.entries.len() < self.entries.capacity() / 4 {
            self.entries.shrink_to_fit();
        }
        before - self.bytes
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn push(state: &mut State, project: &str, unix_ms: u64) {
        state.push(Event {
            source: roost_types::IncarnationId(1),
            number: 0,
            unix_ms,
            kind: EventKind::Woke,
            machine: "vole".parse().unwrap(),
            project: project.parse().ok(),
            image: "base".parse().unwrap(),
            is_snapshot: false,
            labels: PackedLabels::default(),
            epoch: roost_types::Epoch(1),
            host: "host".parse().unwrap(),
        });
    }

    fn of(project: &str) -> EventFilter {
        EventFilter { project: project.parse().ok(), ..EventFilter::default() }
    }

    #[test]
    fn a_busy_project_loses_only_its_own_events_and_only_who_missed_them_is_told() {
        let mut state = State::default();
        push(&mut state, "quiet", 0);
        (0..100_000).for_each(|ms| push(&mut state, "busy", ms));
        assert!(state.projects_bytes.max(state.all.bytes) <= KEPT_BYTES);
        let mut read = |filter, number| {
            let batch = state.read(&filter, Span::After { number, bytes: 1 }, 0);
            (batch.events.len(), batch.has_gap)
        };
        assert_eq!([read(of("quiet"), 0), read(of("busy"), 0)], [(1, false), (1, true)]);
        let lately = EventFilter { since_unix_ms: 99_000, ..of("busy") };
        assert_eq!([read(of("busy"), 99_000), read(lately, 0)], [(1, false); 2]);
    }

    #[test]
    fn small_batches_give_each_event_once_and_no_time_goes_back_though_the_clock_does() {
        let (mut state, mut seen, mut next) = (State::default(), Vec::new(), (0, 0));
        for ms in [50, 40, 60, 10, 70, 0, 0, 0, 0, 0] {
            if ms > 0 {
                ["own", "other", "own"].into_iter().for_each(|it| push(&mut state, it, ms));
            }
            let batch = state.read(&of("own"), Span::After { number: next.0, bytes: 1 }, ms + 5);
            assert!(batch.events.iter().all(|it| it.unix_ms >= next.1));
            seen.extend(batch.events.iter().map(|it| it.number));
            next = (batch.next, batch.next_unix_ms);
        }
        assert_eq!(seen, [1, 3, 4, 6, 7, 9, 10, 12, 13, 15]);
    }

    #[test]
    fn the_operator_reads_just_what_is_kept_for_each_project_and_for_itself() {
        let mut state = State::default();
        for ms in 0..300_000 {
            let often = if ms % 3 == 0 { "busy" } else { "busier" };
            push(&mut state, ["", "quiet"].get(ms as usize % 10_000).unwrap_or(&often), ms);
        }
        let numbers = |feed: &Feed| Vec::from_iter(feed.entries.iter().map(|it| it.event.number));
        let feeds = state.by_project.values().chain([&state.operators]);
        assert!(BTreeSet::from_iter(feeds.flat_map(numbers)).into_iter().eq(numbers(&state.all)));
        let oldest = state.read(&EventFilter::default(), Span::Oldest(4), 0).events;
        assert_eq!(Vec::from_iter(oldest.iter().map(|it| it.number)), [1, 2, 10_001, 10_002]);

        (0..100_000).for_each(|_| push(&mut state, "", 0));
        assert!(state.operators.bytes <= KEPT_BYTES && state.all.bytes <= 2 * KEPT_BYTES);
        assert_eq!(state.read(&EventFilter::default(), Span::Oldest(1), 0).events[0].number, 2);
    }
}
