//! Gives space back: copies what is live out of mostly dead segments, and removes them.

use std::io;
use std::sync::Arc;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread::JoinHandle;
use std::time::Duration;

use super::Shared;
use super::index::Usage;
use super::lane::Writer;
use super::segment::Segment;
use crate::tuning::{BATCH_BYTES, COMPACTION_INTERVAL, MIN_OPEN_GARBAGE_BYTES, RECORDS_PER_LOCK};

/// Runs until the sender is dropped.
pub(super) fn start(shared: &Arc<Shared>) -> io::Result<(mpsc::Sender<()>, JoinHandle<()>)> {
    let (keep_going, stop) = mpsc::channel();
    let (shared, mut writer) = (shared.clone(), Writer::new(shared));
    let thread = std::thread::Builder::new().name("compact".into()).spawn(move || {
        let rest = |time| stop.recv_timeout(time) == Err(RecvTimeoutError::Timeout);
        while rest(COMPACTION_INTERVAL) {
            for usage in victims(&shared).into_iter().take_while(|_| rest(Duration::ZERO)) {
                if let Err(error) = compact(&shared, &mut writer, &usage.segment) {
                    tracing::error!(%error, id = usage.segment.id, "cannot compact a segment");
                }
            }
        }
    })?;
    Ok((keep_going, thread))
}

/// Segments that are half dead or more, cheapest first. So the disk holds at most twice what is
/// live, and no more is ever copied than is freed.
fn victims(shared: &Shared) -> Vec<Usage> {
    let half_dead = |usage: &&Usage| usage.live_bytes * 2 <= usage.total_bytes;
    let mut victims: Vec<Usage> = shared.index.read().usage().filter(half_dead).cloned().collect();
    victims.retain(|usage| {
        usage.total_bytes - usage.live_bytes >= MIN_OPEN_GARBAGE_BYTES
            || usage.segment.end.try_lock().is_some_and(|end| end.is_none())
    });
    victims.sort_by_key(|usage| usage.live_bytes);
    victims
}

/// Copies keep their sequence numbers, so they can neither beat a later write nor need its lock.
fn compact(shared: &Shared, writer: &mut Writer, segment: &Segment) -> io::Result<()> {
    *segment.end.lock() = None;
    let (records, _) = segment.scan()?;
    if records.last().map_or(0, |last| last.extent.end) != segment.size()? {
        return Err(io::Error::new(io::ErrorKind::InvalidData, "it is damaged"));
    }
    let (mut batch, mut batch_bytes) = (Vec::new(), 0);
    for placed in records.iter().filter(|placed| shared.index.read().is_live(segment, placed)) {
        batch.push((placed.record.clone(), vec![segment.read_blocking(placed.body())?.into()]));
        batch_bytes += placed.record.body_bytes();
        if batch_bytes >= BATCH_BYTES || batch.len() >= RECORDS_PER_LOCK {
            writer.commit(std::mem::take(&mut batch))?;
            batch_bytes = 0;
        }
    }
    if !batch.is_empty() {
        writer.commit(batch)?;
    }
    shared.directory.remove(segment)?;
    for records in records.chunks(RECORDS_PER_LOCK) {
        shared.index.write().forget(records);
    }
    shared.index.write().forget_segment(segment);
    Ok(())
}
