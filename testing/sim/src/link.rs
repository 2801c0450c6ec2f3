//! Each host's link to the bucket. It is infinitely wide until it is narrowed. It then carries the
//! real bytes of the host's calls at a rate, which may change while they wait. Answers are not
//! held up, since they come the other way.

use std::collections::{BTreeMap, VecDeque};
use std::sync::{Arc, Weak};
use std::time::Duration;

use tokio::sync::oneshot;

use crate::executor::ProcessId;
use crate::world::World;

/// A link carries this much at a time. A new rate applies from the next piece.
const PIECE_BYTES: u64 = 32 << 10;

/// The least rate with which flushes are promised to be timely.
const FLOOR_KIB_PER_S: u64 = 2 << 10;
/// They are not promised either if a link falls below one part in so many of what it was carrying.
const GREATEST_FALL: u64 = 4;
/// What a link was carrying is the most that it took in any `STRETCH` of the last `RECENT`.
const STRETCH: Duration = Duration::from_secs(2);
const RECENT: Duration = Duration::from_secs(6);

/// What a narrow link is like.
#[derive(Clone, Copy, Debug)]
pub struct NarrowLink {
    /// Its rate.
    pub kib_per_s: u64,
    /// How calls share it.
    pub queue: Queue,
    /// So many bytes pass at once before the rate applies, as through a shaper that has saved up.
    pub burst_bytes: u64,
}

impl NarrowLink {
    /// A link with no burst.
    pub const fn new(kib_per_s: u64, queue: Queue) -> Self {
        Self { kib_per_s, queue, burst_bytes: 0 }
    }
}

/// How calls share a narrow link.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Queue {
    /// Every call waits for all of those before it, in a buffer that has no bound. A call that is
    /// in the buffer arrives even if its caller has given up or died.
    InOrder,
    /// The same, but a call of up to 64 KiB does not wait.
    LargeInOrder,
    /// Calls take turns, as TCP connections do, and one of a single packet does not wait. A call
    /// ends when its caller gives up.
    InTurns,
}

impl Queue {
    fn lets_pass(self, bytes: u64) -> bool {
        match self {
            Self::InOrder => false,
            Self::LargeInOrder => bytes <= 64 << 10,
            Self::InTurns => bytes <= 1500,
        }
    }
}

/// A call that is waiting for a link, or is part of the way through it.
struct Transfer {
    bytes_left: u64,
    caller: Weak<()>,
    arrival: oneshot::Sender<()>,
}

/// The links of all hosts.
#[derive(Default)]
pub struct Links {
    /// By the id of the fault. The narrowest of a host's applies.
    pub narrowings: BTreeMap<u64, (ProcessId, NarrowLink)>,
    /// A host has an entry for as long as a task is carrying its calls.
    queues: BTreeMap<ProcessId, VecDeque<Transfer>>,
    /// When each of a host's recent writes reached the bucket, and its bytes.
    carried: BTreeMap<ProcessId, VecDeque<(Duration, u64)>>,
}

impl Links {
    pub fn note_arrival(&mut self, host: ProcessId, bytes: u64, now: Duration) {
        let carried = self.carried.entry(host).or_default();
        while carried.pop_front_if(|(at, _)| *at + RECENT < now).is_some() {}
        carried.push_back((now, bytes));
    }

    /// Whether the link of `host` still keeps to the floor, if it becomes like `link` now.
    pub fn keeps_to_floor(&self, host: ProcessId, link: NarrowLink, now: Duration) -> bool {
        let carried = self.carried.get(&host).into_iter().flatten();
        let recent = carried.filter(|(at, _)| *at + RECENT >= now);
        let bytes_from = |from: Duration| -> u64 {
            let stretch = recent.clone().filter(|(at, _)| (from..from + STRETCH).contains(at));
            stretch.map(|(_, bytes)| bytes).sum()
        };
        let most_bytes = recent.clone().map(|(at, _)| bytes_from(*at)).max().unwrap_or(0);
        let carried_kib_per_s = (most_bytes.max(link.burst_bytes) >> 10) / STRETCH.as_secs();
        link.kib_per_s >= FLOOR_KIB_PER_S.max(carried_kib_per_s / GREATEST_FALL)
    }

    fn narrowest(&mut self, host: ProcessId) -> Option<&mut NarrowLink> {
        let own = self.narrowings.values_mut().filter(|(process, _)| *process == host);
        own.map(|(_, link)| link).min_by_key(|link| link.kib_per_s)
    }

    /// Passes on the call that has just been carried to its end, if one has, and takes the next
    /// piece. Returns the time that this piece needs, unless no call is left.
    fn next_piece(&mut self, host: ProcessId) -> Option<Duration> {
        let link = self.narrowest(host).copied();
        let queue = self.queues.get_mut(&host).expect("only its own task removes a queue");
        if link.is_some_and(|link| link.queue == Queue::InTurns) {
            queue.retain(|transfer| transfer.caller.strong_count() > 0);
            queue.rotate_left(usize::from(queue.front().is_some_and(|it| it.bytes_left > 0)));
        }
        while let Some(next) = queue.front_mut() {
            if let Some(link) = link.filter(|_| next.bytes_left > 0) {
                let bytes = next.bytes_left.min(PIECE_BYTES);
                next.bytes_left -= bytes;
                return Some(Duration::from_secs(bytes) / (link.kib_per_s << 10) as u32);
            }
            let _ = queue.pop_front().map(|done| done.arrival.send(()));
        }
        self.queues.remove(&host);
        None
    }
}

impl World {
    /// Puts a call on the link of `host`, unless it need not wait. The receiver is told when the
    /// call is through, and is closed if it never will be. The caller keeps `caller` while it waits.
    pub(crate) fn send_over_link(
        &self,
        host: ProcessId,
        bytes: u64,
        caller: &Arc<()>,
    ) -> Option<oneshot::Receiver<()>> {
        let mut links = self.links.lock();
        let link = links.narrowest(host)?;
        let is_in_burst = link.burst_bytes > 0 && link.burst_bytes >= bytes;
        link.burst_bytes = link.burst_bytes.saturating_sub(bytes);
        if is_in_burst || link.queue.lets_pass(bytes) {
            return None;
        }
        self.oracle().count("calls that waited for a link");
        if !links.queues.contains_key(&host) {
            self.spawn(self.clone().carry_calls(host, self.now()));
        }
        let (arrival, arrived) = oneshot::channel();
        let transfer = Transfer { bytes_left: bytes, caller: Arc::downgrade(caller), arrival };
        links.queues.entry(host).or_default().push_back(transfer);
        Some(arrived)
    }

    /// The link keeps its own time, so a late poll of this task costs none of its rate.
    async fn carry_calls(self, host: ProcessId, mut free_at: Duration) {
        loop {
            let Some(time) = self.links.lock().next_piece(host) else { return };
            free_at += time;
            self.executor.sleep_until(free_at).await;
        }
    }
}
