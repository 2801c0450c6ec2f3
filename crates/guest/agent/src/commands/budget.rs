//! The limit on the output that is kept for all commands together.
//!
//! Each command may keep 1 MiB, and a small guest cannot afford that for all of them. Past the limit
//! the commands that keep the most lose their oldest output, unless a client is waited for to take it.

use std::sync::Arc;

use parking_lot::Mutex;

use super::output_log::{OutputLog, WeakLog};
use crate::protocol::process::PIECE_OVERHEAD_BYTES;
use crate::tuning::{MAX_OUTPUT_BYTES, OUTPUT_SHARE};

#[derive(Clone)]
pub struct Budget(Arc<Mutex<State>>);

struct State {
    max_bytes: usize,
    logs: Vec<WeakLog>,
    /// How much has been written since the logs were last added up.
    unchecked_bytes: usize,
}

impl Default for Budget {
    fn default() -> Self {
        Self::new(crate::memory_bytes() / OUTPUT_SHARE)
    }
}

impl Budget {
    pub fn new(max_bytes: usize) -> Self {
        Self(Arc::new(Mutex::new(State { max_bytes, logs: Vec::new(), unchecked_bytes: 0 })))
    }

    /// Makes a log that counts against the limit.
    pub fn open_log(&self) -> OutputLog {
        let (log, mut state) = (OutputLog::new(), self.0.lock());
        state.logs.retain(|log| log.upgrade().is_some());
        state.logs.push(log.downgrade());
        log
    }

    /// Notes that so much is about to be written to a log.
    pub fn charge(&self, bytes: usize) {
        let mut state = self.0.lock();
        state.unchecked_bytes += bytes + PIECE_OVERHEAD_BYTES;
        if state.unchecked_bytes < MAX_OUTPUT_BYTES {
            return;
        }
        state.unchecked_bytes = 0;
        let mut logs: Vec<_> = state.logs.iter().filter_map(WeakLog::upgrade).collect();
        logs.sort_by_cached_key(OutputLog::memory_bytes);
        // What a small log leaves of its share goes to the larger ones.
        let mut room = state.max_bytes;
        for (done, log) in logs.iter().enumerate() {
            log.shrink_to(room / (logs.len() - done));
            room = room.saturating_sub(log.memory_bytes());
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;
    use crate::commands::Reset;
    use crate::protocol::process::{Output, Reading};

    #[tokio::test]
    async fn all_logs_together_keep_to_the_limit_and_only_unwanted_output_of_the_largest_goes() {
        let budget = Budget::new(16 << 20);
        let fill = |log: OutputLog, pieces| {
            for _ in 0..pieces {
                budget.charge(32 << 10);
                log.write(Output::Stdout, &[0; 32 << 10]).now_or_never().unwrap();
            }
            log
        };
        let read = |log: &OutputLog| log.read(None, Reading::Acknowledged, &Reset::default());
        let (small, attached) = (fill(budget.open_log(), 2), budget.open_log());
        let _reader = read(&attached).unwrap();
        let attached = fill(attached, 32);
        let large: Vec<_> = (0..160).map(|_| fill(budget.open_log(), 32)).collect();
        let bytes: usize = large.iter().map(OutputLog::memory_bytes).sum();
        assert!((12 << 20..18 << 20).contains(&bytes), "{bytes}");
        let has_gap = [&small, &attached, &large[0]].map(|log| read(log).unwrap().dropped > 0);
        assert_eq!(has_gap, [false, false, true]);
    }

    #[tokio::test]
    #[should_panic(expected = "less than 1 MiB was kept")]
    async fn known_bug_each_command_keeps_its_last_mib_however_many_there_are() {
        let budget = Budget::new((256 << 20) / OUTPUT_SHARE);
        let logs = [(); 80].map(|()| budget.open_log());
        for log in &logs {
            for _ in 0..MAX_OUTPUT_BYTES / (32 << 10) {
                budget.charge(32 << 10);
                log.write(Output::Stdout, &[0; 32 << 10]).await;
            }
        }
        let reader = logs[0].read(None, Reading::Silent, &Reset::default()).unwrap();
        assert_eq!(reader.dropped, 0, "less than 1 MiB was kept");
    }
}
