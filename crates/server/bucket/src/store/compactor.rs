//! Gives space back: copies what is live out of segments, and removes them.
//!
//! By itself it takes only those that are mostly dead. For a write that lacks room it takes any.

use std::cmp::Reverse;
use std::io;
use std::sync::Arc;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread::JoinHandle;
use std::time::Duration;

use tokio::sync::oneshot;

use super::Shared;
use super::index::Usage;
use super::lane::Writer;
use super::room::share_bytes;
use super::segment::{Placed, Segment};
use crate::tuning::{
    BATCH_BYTES, COMPACTION_INTERVAL, MIN_OPEN_GARBAGE_BYTES, RECORDS_PER_LOCK, SMALL_BYTES,
};

/// How many free bytes a write needs, and where to say whether garbage has been removed.
type Request = (u64, oneshot::Sender<bool>);

/// Its thread runs until this is dropped.
pub(super) struct Compactor(mpsc::Sender<Request>);

impl Compactor {
    pub fn start(shared: &Arc<Shared>) -> io::Result<(Self, JoinHandle<()>)> {
        let ((sender, requests), shared) = (mpsc::channel(), shared.clone());
        let thread = std::thread::Builder::new().name("compact".into());
        Ok((Self(sender), thread.spawn(move || serve(&shared, &requests))?))
    }

    /// Has one segment compacted, if that is a step towards `free_bytes`. Returns whether one was.
    pub async fn make_room(&self, free_bytes: u64) -> bool {
        let (done, outcome) = oneshot::channel();
        drop(self.0.send((free_bytes, done)));
        outcome.await.unwrap_or(false)
    }
}

/// Small objects are kept apart, so that renewals leave no garbage where it takes much room to reclaim.
struct Writers {
    small: Writer,
    large: Writer,
}

fn serve(shared: &Arc<Shared>, requests: &mpsc::Receiver<Request>) {
    let mut writers = Writers {
        small: Writer::new(shared, shared.small_segment_bytes()),
        large: Writer::new(shared, shared.segment_bytes),
    };
    let mut rest = COMPACTION_INTERVAL;
    loop {
        let first = match requests.recv_timeout(rest) {
            Err(RecvTimeoutError::Disconnected) => return,
            received => received.ok(),
        };
        let waiting = Vec::from_iter(first.into_iter().chain(requests.try_iter()));
        let mut victims = half_dead(shared);
        victims.retain(has_room_for_copy(shared));
        if let Some(wanted) = waiting.iter().map(|request| request.0).min() {
            victims.extend(in_the_way_of(shared, wanted));
        }
        let has_gained = victims.into_iter().any(|usage| {
            let id = usage.segment.id;
            let outcome = compact(shared, &mut writers, &usage.segment)
                .inspect_err(|error| tracing::error!(%error, id, "cannot compact a segment"));
            // Each copy that fails can leave an empty segment, whose removal gains nothing.
            outcome.is_ok() && usage.garbage_bytes() > 0
        });
        waiting.into_iter().for_each(|(_, done)| _ = done.send(has_gained));
        rest = if has_gained { Duration::ZERO } else { COMPACTION_INTERVAL };
    }
}

/// A copy that failed halfway would only have used up the last room. It takes a little more than what
/// is live, for its marks and for the writes that are under way.
fn has_room_for_copy(shared: &Shared) -> impl Fn(&Usage) -> bool {
    let (free, share) = (shared.directory.free_bytes(), share_bytes(shared));
    move |usage| usage.live_bytes + usage.live_bytes.min(share) <= free
}

/// The segments that have garbage, most first, if without it `wanted` bytes would be free.
fn in_the_way_of(shared: &Shared, wanted: u64) -> Vec<Usage> {
    let free = shared.directory.free_bytes();
    let has_room = has_room_for_copy(shared);
    let can_gain = |usage: &&Usage| usage.garbage_bytes() > 0 && has_room(usage);
    let mut victims = Vec::from_iter(shared.index.read().usage().filter(can_gain).cloned());
    let garbage: u64 = victims.iter().map(Usage::garbage_bytes).sum();
    if garbage < share_bytes(shared).max(wanted.saturating_sub(free)) {
        return Vec::new();
    }
    victims.sort_by_key(|usage| Reverse(usage.garbage_bytes()));
    victims
}

/// Segments that are half dead or more, cheapest first. So the disk holds at most twice what is
/// live, and no more is ever copied than is freed.
fn half_dead(shared: &Shared) -> Vec<Usage> {
    let half_dead = |usage: &&Usage| usage.live_bytes * 2 <= usage.total_bytes;
    let mut victims: Vec<Usage> = shared.index.read().usage().filter(half_dead).cloned().collect();
    victims.retain(|usage| {
        usage.garbage_bytes() >= MIN_OPEN_GARBAGE_BYTES
            || usage.segment.end.try_lock().is_some_and(|end| end.is_none())
    });
    victims.sort_by_key(|usage| usage.live_bytes);
    victims
}

/// Copies keep their sequence numbers, so they can neither beat a later write nor need its lock.
fn compact(shared: &Shared, writers: &mut Writers, segment: &Segment) -> io::Result<()> {
    *segment.end.lock() = None;
    let (records, _) = segment.scan()?;
    if records.last().map_or(0, |last| last.extent.end) != segment.size()? {
        return Err(io::Error::new(io::ErrorKind::InvalidData, "it is damaged"));
    }
    let is_live = |placed: &&Placed| shared.index.read().is_live(segment, placed);
    let is_small = |placed: &&Placed| placed.record.body_bytes() <= SMALL_BYTES;
    let live = || records.iter().filter(is_live);
    copy(segment, live().filter(is_small), &mut writers.small)?;
    copy(segment, live().filter(|placed| !is_small(placed)), &mut writers.large)?;
    shared.directory.remove(segment)?;
    for records in records.chunks(RECORDS_PER_LOCK) {
        shared.index.write().forget(records);
    }
    shared.index.write().forget_segment(segment);
    Ok(())
}

fn copy<'a>(
    segment: &Segment,
    records: impl Iterator<Item = &'a Placed>,
    writer: &mut Writer,
) -> io::Result<()> {
    let (mut batch, mut batch_bytes) = (Vec::new(), 0);
    for placed in records {
        batch.push((placed.record.clone(), vec![segment.read_blocking(placed.body())?.into()]));
        batch_bytes += placed.record.body_bytes();
        if batch_bytes >= BATCH_BYTES.min(writer.segment_bytes) || batch.len() >= RECORDS_PER_LOCK {
            writer.commit(std::mem::take(&mut batch))?;
            batch_bytes = 0;
        }
    }
    if batch.is_empty() { Ok(()) } else { writer.commit(batch) }
}
