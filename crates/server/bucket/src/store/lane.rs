//! Group commit: threads that take whatever writes are waiting, and sync them together.

use std::io;
use std::sync::{Arc, Weak, mpsc};
use std::thread::JoinHandle;

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::sync::oneshot;

use super::locks::KeyGuard;
use super::record::Record;
use super::segment::Segment;
use super::{Shared, WriteError};
use crate::tuning::BATCH_BYTES;

pub(super) struct Job {
    pub writes: Vec<(Record, Vec<Bytes>)>,
    /// The guards go with the job, so the keys stay locked even if the caller is dropped.
    pub guards: Vec<KeyGuard>,
}

type Queued = (Job, oneshot::Sender<Result<(), WriteError>>);

/// A queue with writers behind it. It holds one job for each connection at the most.
pub(super) struct Lane(mpsc::Sender<Queued>);

impl Lane {
    pub fn start(
        shared: &Arc<Shared>,
        name: &str,
        writers: usize,
        segment_bytes: u64,
    ) -> io::Result<(Self, Vec<JoinHandle<()>>)> {
        let (sender, queue) = mpsc::channel();
        let queue = Arc::new(Mutex::new(queue));
        let threads = (0..writers).map(|_| {
            let (writer, queue) = (Writer::new(shared, segment_bytes), queue.clone());
            std::thread::Builder::new().name(name.into()).spawn(move || writer.serve(&queue))
        });
        Ok((Self(sender), threads.collect::<io::Result<_>>()?))
    }

    /// Returns once the job's records are durable and in the index.
    pub async fn write(&self, job: Job) -> Result<(), WriteError> {
        let (done, outcome) = oneshot::channel();
        drop(self.0.send((job, done)));
        let stopped = |_| WriteError::Disk(io::Error::other("the writer has stopped").into());
        outcome.await.map_err(stopped)?
    }
}

/// Appends to one segment at a time.
pub(super) struct Writer {
    shared: Arc<Shared>,
    /// This reference is weak, or an idle writer would keep a removed segment's space.
    segment: Weak<Segment>,
    /// How large it lets a segment grow.
    pub segment_bytes: u64,
}

impl Writer {
    pub fn new(shared: &Arc<Shared>, segment_bytes: u64) -> Self {
        Self { shared: shared.clone(), segment: Weak::new(), segment_bytes }
    }

    fn serve(mut self, queue: &Mutex<mpsc::Receiver<Queued>>) {
        loop {
            let (mut writes, mut waiters, mut bytes) = (Vec::new(), Vec::new(), 0);
            {
                let queue = queue.lock();
                let Ok(first) = queue.recv() else { return };
                for (job, done) in std::iter::once(first).chain(queue.try_iter()) {
                    bytes += job.writes.iter().map(|(record, _)| record.body_bytes()).sum::<u64>();
                    writes.extend(job.writes);
                    waiters.push((job.guards, done));
                    if bytes >= BATCH_BYTES {
                        break;
                    }
                }
            }
            let outcome = self.commit(writes).map_err(|error| {
                tracing::error!(%error, "cannot write to the disk");
                WriteError::Disk(error.into())
            });
            for (guards, done) in waiters {
                drop(guards);
                drop(done.send(outcome.clone()));
            }
        }
    }

    /// Makes records durable, and only then visible.
    pub fn commit(&mut self, writes: Vec<(Record, Vec<Bytes>)>) -> io::Result<()> {
        let bytes: u64 = writes.iter().map(|(record, _)| record.disk_bytes()).sum();
        let fits = |start: &u64| *start == 0 || start + bytes <= self.segment_bytes;
        loop {
            if let Some(segment) = self.segment.upgrade() {
                let mut end = segment.end.lock();
                // The end is taken out, so that an error leaves the segment sealed.
                if let Some(start) = end.take().filter(fits) {
                    let (placed, new_end) = segment.append(start, writes)?;
                    self.shared.index.write().add(&segment, placed);
                    *end = (new_end < self.segment_bytes).then_some(new_end);
                    return Ok(());
                }
            }
            let segment = self.shared.directory.create()?;
            self.shared.index.write().add(&segment, Vec::new());
            self.segment = Arc::downgrade(&segment);
        }
    }
}
