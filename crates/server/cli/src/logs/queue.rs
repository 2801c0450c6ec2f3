//! The lines that a server has logged, and that its reader has yet to take.
//!
//! A host that waited for that reader would lose its lease, so a thread of its own writes the lines, in
//! order, and they are dropped past a bound. Audit lines and errors each have a bound of their own. Other
//! lines are dropped as soon as a little is waiting, so a slow reader's time goes to those two as well.

use std::collections::VecDeque;
use std::io::{self, Write};
use std::sync::{Arc, Condvar, Mutex, MutexGuard};

use tracing::{Level, Metadata};
use tracing_subscriber::fmt::MakeWriter;

use crate::tuning::{LEAVE_TIMEOUT, MAX_WAITING_LOG_BYTES};

#[derive(Clone, Copy, PartialEq)]
enum Kind {
    Audit,
    Error,
    Other,
}

/// Takes lines from any thread, and never waits for their reader.
#[derive(Clone, Default)]
pub struct Queue(Arc<(Mutex<Waiting>, Condvar)>);

#[derive(Default)]
struct Waiting {
    lines: VecDeque<(Kind, Vec<u8>)>,
    /// By kind, with the line that is being written.
    bytes: [usize; 3],
}

impl Waiting {
    fn total(&self) -> usize {
        self.bytes.iter().sum()
    }

    fn has_room_for(&self, kind: Kind) -> bool {
        match kind {
            Kind::Audit | Kind::Error => self.bytes[kind as usize] < MAX_WAITING_LOG_BYTES,
            Kind::Other => self.total() < MAX_WAITING_LOG_BYTES / 16,
        }
    }
}

const NO_PANIC: &str = "nothing panics while it holds this lock";

impl Queue {
    /// Starts the thread that writes to `output`.
    pub fn start(output: impl Write + Send + 'static) -> io::Result<Self> {
        let queue = Self::default();
        let own = queue.clone();
        std::thread::Builder::new().name("log".into()).spawn(move || own.write_to(output))?;
        Ok(queue)
    }

    fn lock(&self) -> MutexGuard<'_, Waiting> {
        self.0.0.lock().expect(NO_PANIC)
    }

    fn changed(&self) -> &Condvar {
        &self.0.1
    }

    fn write_to(&self, mut output: impl Write) {
        let mut waiting = self.lock();
        loop {
            while let Some((kind, line)) = waiting.lines.pop_front() {
                drop(waiting);
                // A reader that has gone leaves nobody to tell.
                drop(output.write_all(&line));
                waiting = self.lock();
                waiting.bytes[kind as usize] -= line.len();
            }
            self.changed().notify_all();
            waiting = self.changed().wait(waiting).expect(NO_PANIC);
        }
    }

    fn push(&self, kind: Kind, line: &[u8]) {
        let mut waiting = self.lock();
        if waiting.has_room_for(kind) {
            waiting.bytes[kind as usize] += line.len();
            waiting.lines.push_back((kind, line.to_vec()));
            drop(waiting);
            self.changed().notify_all();
        } else {
            drop(waiting);
            let kind = ["audit", "error", "other"][kind as usize];
            metrics::counter!("roost_log_lines_dropped_total", "kind" => kind).increment(1);
        }
    }

    /// Gives the reader a moment to take what is waiting. If it needs more, audit lines and errors go first.
    pub fn flush(&self) {
        let wait = |waiting| {
            let is_busy = |it: &mut Waiting| it.total() > 0;
            self.changed().wait_timeout_while(waiting, LEAVE_TIMEOUT, is_busy).expect(NO_PANIC).0
        };
        let mut waiting = wait(self.lock());
        waiting.lines.make_contiguous().sort_by_key(|(kind, _)| *kind == Kind::Other);
        drop(wait(waiting));
    }
}

/// The logger writes each line whole, in one call.
pub struct Line<'a>(&'a Queue, Kind);

impl Write for Line<'_> {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        self.0.push(self.1, line);
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl<'a> MakeWriter<'a> for Queue {
    type Writer = Line<'a>;

    fn make_writer(&'a self) -> Line<'a> {
        Line(self, Kind::Other)
    }

    fn make_writer_for(&'a self, event: &Metadata) -> Line<'a> {
        match (event.target(), *event.level()) {
            (roost_host::AUDIT_TARGET | roost_host::INTENT_TARGET, _) => Line(self, Kind::Audit),
            (_, Level::ERROR) => Line(self, Kind::Error),
            _ => self.make_writer(),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::io::{BufRead, BufReader};

    use super::*;

    #[test]
    fn no_flood_of_other_lines_costs_an_audit_line_or_an_error_while_nobody_reads() {
        let (reader, writer) = io::pipe().unwrap();
        let queue = Queue::start(writer).unwrap();
        let logger = tracing_subscriber::fmt().with_writer(queue.clone()).finish();
        let filler = "x".repeat(1000);
        tracing::subscriber::with_default(logger, || {
            for _ in 0..5000 {
                tracing::warn!(filler, "noise");
                tracing::info!(target: roost_host::AUDIT_TARGET, "done");
                tracing::error!("broken");
            }
            tracing::error!("last");
        });
        let lines = BufReader::new(reader).lines().map(Result::unwrap);
        let lines = Vec::from_iter(lines.take_while(|it| !it.contains("last")));
        let count = |word| lines.iter().filter(|it| it.contains(word)).count();
        assert_eq!((count("done"), count("broken")), (5000, 5000));
        assert!((1..2000).contains(&count("noise")) && lines[0].contains("noise"));
    }

    #[test]
    fn each_kind_of_line_is_bounded_and_a_flood_of_errors_leaves_room_for_audit_lines() {
        let (queue, line) = (Queue::default(), vec![0; MAX_WAITING_LOG_BYTES / 4]);
        for kind in [Kind::Error, Kind::Audit, Kind::Other] {
            (0..5).for_each(|_| queue.push(kind, &line));
        }
        assert_eq!(queue.lock().bytes, [MAX_WAITING_LOG_BYTES, MAX_WAITING_LOG_BYTES, 0]);
    }
}
