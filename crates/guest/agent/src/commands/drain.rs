//! How long a command's output is read after its own process has exited.
//!
//! Two kinds of process may still hold it. A *filter*, as in `exec > >(tee log)`, has yet to pass on the
//! command's last lines, and will then end. A server in the background may write for ever.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::PathBuf;
use std::time::Duration;

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::fs::{Mode, OFlags};
use tokio::time::{Instant, timeout};

use crate::tuning::{
    DRAIN_SILENCE, DRAIN_TIMEOUT, FILTER_TIMEOUT, MAX_FILTER_CANDIDATES, MAX_FILTERED_BYTES,
    MAX_OUTPUT_BYTES, URGENT_DRAIN_TIMEOUT,
};

/// One pipe of a command that has exited.
pub struct Drain<F> {
    /// See [`unread_by_filters`].
    look: F,
    unread_bytes: Option<u64>,
    /// The least that it has been. Only a new low is progress, since that cannot go on for ever.
    least_unread_bytes: u64,
    /// The time spent in [`Self::next`]. No other counts, so a slow client costs no output.
    waited: Duration,
    /// What `waited` was at the last progress.
    progress_at: Duration,
    /// What it will be at the next look, if output keeps coming. A look costs far more than a read.
    look_at: Duration,
    bytes: usize,
    /// How many of them had come when a filter was last seen.
    filtered_bytes: usize,
}

#[derive(Debug, PartialEq)]
pub enum Late {
    Output(Vec<u8>),
    End,
    /// The pipe is still open, and is waited for no longer.
    Held,
}

impl<F: Fn() -> Option<u64>> Drain<F> {
    pub fn new(look: F) -> Self {
        let unread_bytes = look();
        Self {
            look,
            unread_bytes,
            least_unread_bytes: unread_bytes.unwrap_or(u64::MAX),
            waited: Duration::ZERO,
            progress_at: Duration::ZERO,
            look_at: DRAIN_TIMEOUT,
            bytes: 0,
            filtered_bytes: 0,
        }
    }

    /// `read` gives nothing at the pipe's end.
    pub async fn next<R: Future<Output = Vec<u8>>>(
        &mut self,
        read: impl Fn() -> R,
        is_urgent: impl Fn() -> bool,
    ) -> Late {
        let mut is_silent = false;
        while self.goes_on(is_silent) {
            // What the command itself has left in the pipe is read in any case.
            if (is_silent || self.waited >= URGENT_DRAIN_TIMEOUT) && is_urgent() {
                break;
            }
            let began = Instant::now();
            let outcome = timeout(DRAIN_SILENCE, read()).await;
            self.count_since(began);
            match outcome {
                Ok(bytes) if bytes.is_empty() => return Late::End,
                Ok(bytes) => {
                    self.bytes += bytes.len();
                    return Late::Output(bytes);
                }
                Err(_) => is_silent = true,
            }
        }
        Late::Held
    }

    fn count_since(&mut self, began: Instant) {
        // After a longer wait the whole guest has stood still.
        self.waited += began.elapsed().min(DRAIN_SILENCE);
    }

    fn goes_on(&mut self, is_silent: bool) -> bool {
        let has_room = self.bytes - self.filtered_bytes < MAX_OUTPUT_BYTES;
        if !is_silent && has_room && self.waited < self.look_at {
            return true;
        }
        let began = Instant::now();
        let before = std::mem::replace(&mut self.unread_bytes, (self.look)());
        self.count_since(began);
        self.filtered_bytes = self.bytes;
        if let Some(least) = self.unread_bytes.filter(|it| *it < self.least_unread_bytes) {
            (self.least_unread_bytes, self.progress_at) = (least, self.waited);
        }
        let [soonest, end] = [DRAIN_TIMEOUT, FILTER_TIMEOUT].map(|it| self.progress_at + it);
        self.look_at = (self.waited + DRAIN_SILENCE).clamp(soonest, end);
        // The last lines of a filter that has just ended may still be in the pipe.
        before.or(self.unread_bytes).is_some()
            && self.waited < end
            && self.bytes < MAX_FILTERED_BYTES
    }
}

/// How much input the filters among `processes` have yet to read, if there are any. A filter reads a pipe that
/// has no writer left, unless that is the command's own input, or a server has it too.
pub fn unread_by_filters(processes: &[u32], input_inode: Option<u64>) -> Option<u64> {
    let mut readers = BTreeMap::<u64, Vec<u32>>::new();
    for &pid in processes.iter().take(MAX_FILTER_CANDIDATES) {
        if let Some(pipe) =
            inode_behind(input_of(pid), "pipe").filter(|it| Some(*it) != input_inode)
        {
            readers.entry(pipe).or_default().push(pid);
        }
    }
    readers.values().filter_map(|it| unread_by_filter(it)).reduce(|a, b| a + b)
}

/// `readers` all have the same pipe as their input.
fn unread_by_filter(readers: &[u32]) -> Option<u64> {
    let readers = || readers.iter().copied();
    let unread = readers().find_map(left_in_spent_input).filter(|_| !readers().any(listens))?;
    // It may be `cat list | work &`, which takes input for hours. So its progress does not prolong the wait.
    Some(if readers().all(may_be_in_background) { 0 } else { unread })
}

fn input_of(pid: u32) -> PathBuf {
    format!("/proc/{pid}/fd/0").into()
}

fn inode_behind(descriptor: PathBuf, kind: &str) -> Option<u64> {
    let name = descriptor.read_link().ok()?;
    name.to_str()?.strip_prefix(kind)?.strip_prefix(":[")?.strip_suffix(']')?.parse().ok()
}

fn left_in_spent_input(pid: u32) -> Option<u64> {
    let flags = OFlags::RDONLY | OFlags::NONBLOCK | OFlags::NOCTTY | OFlags::CLOEXEC;
    let pipe = rustix::fs::open(input_of(pid), flags, Mode::empty()).ok()?;
    let mut polled = [PollFd::new(&pipe, PollFlags::IN)];
    poll(&mut polled, Some(&Timespec::default())).ok()?;
    polled[0].revents().contains(PollFlags::HUP).then(|| rustix::io::ioctl_fionread(&pipe).ok())?
}

/// Whether it has a TCP port open for clients.
fn listens(pid: u32) -> bool {
    const LISTENING: &str = "0A";
    let descriptors = fs::read_dir(format!("/proc/{pid}/fd")).into_iter().flatten().flatten();
    let own = BTreeSet::from_iter(descriptors.filter_map(|it| inode_behind(it.path(), "socket")));
    let is_own_listener = |line: &str| match Vec::from_iter(line.split_whitespace())[..] {
        [_, _, _, LISTENING, _, _, _, _, _, inode, ..] => {
            inode.parse().is_ok_and(|it| own.contains(&it))
        }
        _ => false,
    };
    let table = |name| fs::read_to_string(format!("/proc/{pid}/net/{name}")).unwrap_or_default();
    !own.is_empty() && ["tcp", "tcp6"].into_iter().any(|it| table(it).lines().any(is_own_listener))
}

/// A shell has what it starts with `&` ignore SIGINT. But a filter inherits that from a script that is started so.
fn may_be_in_background(pid: u32) -> bool {
    let status = fs::read(format!("/proc/{pid}/status")).unwrap_or_default();
    let status = String::from_utf8_lossy(&status);
    let ignored = status.lines().find_map(|line| line.strip_prefix("SigIgn:"));
    let ignored = ignored.and_then(|it| u64::from_str_radix(it.trim(), 16).ok());
    ignored.is_none_or(|it| it & 1 << (libc::SIGINT - 1) != 0)
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use futures::FutureExt;

    use super::*;

    /// How many of `count` pieces of 32 KiB, which come `gap_ms` apart, are passed on, and what follows them.
    /// `look` is told how many are still to come.
    async fn passed(count: u64, gap_ms: u64, look: fn(u64) -> Option<u64>) -> (u64, Late) {
        let (began, sent) = (Instant::now(), Cell::new(0));
        let read = || async {
            if sent.get() == count {
                return Vec::new();
            }
            tokio::time::sleep_until(began + Duration::from_millis((sent.get() + 1) * gap_ms))
                .await;
            sent.update(|it| it + 1);
            vec![0; 32 << 10]
        };
        let mut drain = Drain::new(|| look(count - sent.get()));
        loop {
            match drain.next(read, || false).await {
                Late::Output(_) => {}
                last => return (sent.get(), last),
            }
        }
    }

    /// How long a job that is like a filter, and prints every `gap_ms`, is waited for. A look takes 20 ms.
    async fn held_ms(gap_ms: u64, urgent_from_ms: u128) -> u128 {
        let (began, sent) = (Instant::now(), Cell::new(0));
        let read = || async {
            tokio::time::sleep_until(began + Duration::from_millis((sent.get() + 1) * gap_ms))
                .await;
            sent.update(|it| it + 1);
            vec![0; 1 << 10]
        };
        let mut drain = Drain::new(|| {
            tokio::time::advance(Duration::from_millis(20)).now_or_never();
            Some(0)
        });
        let is_urgent = || began.elapsed().as_millis() >= urgent_from_ms;
        while drain.next(read, is_urgent).await != Late::Held {}
        began.elapsed().as_millis()
    }

    #[tokio::test(start_paused = true)]
    async fn a_job_gets_ten_seconds_in_all_however_often_it_prints() {
        for gap_ms in [1, 100, 99_000] {
            let held = held_ms(gap_ms, u128::MAX).await;
            assert!((10_000..10_400).contains(&held), "{gap_ms}: {held}");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn an_urgent_end_waits_for_no_job_but_takes_what_is_in_the_pipe() {
        for gap_ms in [1, 100, 99_000] {
            let held = held_ms(gap_ms, 1000).await;
            assert!((1000..1300).contains(&held), "{gap_ms}: {held}");
        }
        let mut drain = Drain::new(|| None);
        for _ in 0..3 {
            assert_eq!(drain.next(|| async { vec![1] }, || true).await, Late::Output(vec![1]));
        }
        assert_eq!(drain.next(|| async { Vec::new() }, || true).await, Late::End);
    }

    #[tokio::test(start_paused = true)]
    async fn a_filter_is_heard_out_and_nothing_is_waited_for_without_end() {
        assert_eq!(passed(100, 3000, Some).await, (100, Late::End), "a slow filter");
        assert_eq!(passed(1, 9000, |_| Some(0)).await, (1, Late::End), "one that sorts");
        assert_eq!(passed(1000, 0, |_| Some(0)).await, (1000, Late::End), "much");
        assert_eq!(passed(10, 100, |_| None).await, (10, Late::End), "a job's last lines");
        assert_eq!(passed(1, 300, |_| None).await, (0, Late::Held), "a silent server");
        assert_eq!(passed(999, 100, |_| None).await, (20, Late::Held), "one that logs");
        assert_eq!(passed(999, 0, |_| None).await, (32, Late::Held), "one that floods");
        assert_eq!(passed(999, 100, |_| Some(0)).await, (100, Late::Held), "one like a filter");
        assert_eq!(passed(99_999, 0, |_| Some(0)).await.1, Late::Held, "which floods");
        assert_eq!(
            passed(999, 100, |it| Some(it % 3)).await.1,
            Late::Held,
            "or keeps starting them"
        );
    }
}
