//! Looking at processes through `/proc`, and running the `roost` command.

use std::fs;
use std::path::Path;
use std::process::{Output, Stdio};

use rustix::process::{Pid, kill_process};
use tokio::process::Command;

use super::{ROOST, Signal, TEST_TIMEOUT, until};

/// Whether a process exists at all, even as a zombie.
pub fn exists(pid: u32) -> bool {
    Path::new(&format!("/proc/{pid}")).exists()
}

/// Whether a process has not yet exited. Reaping an orphan is up to `init`, not to Roost.
pub fn is_alive(pid: u32) -> bool {
    status_field(pid, "State").is_some_and(|state| !state.starts_with(['Z', 'X']))
}

/// Sends SIGSTOP and waits for it to take hold. `kill` returns at once, and each thread runs on
/// until the kernel gets to it.
pub async fn freeze(pid: u32) {
    signal(pid, Signal::STOP);
    until("every thread has stopped", async || {
        let threads = fs::read_dir(format!("/proc/{pid}/task")).unwrap();
        let mut ids = threads.filter_map(|entry| entry.ok()?.file_name().to_str()?.parse().ok());
        ids.all(|id| status_field(id, "State").is_none_or(|state| state.starts_with('T')))
    })
    .await;
}

pub fn descends_from(pid: u32, ancestor: u32) -> bool {
    let parent = |&pid: &u32| status_field(pid, "PPid")?.parse().ok();
    std::iter::successors(Some(pid), parent).skip(1).any(|pid| pid == ancestor)
}

pub fn children(parent: u32) -> Vec<u32> {
    let entries = fs::read_dir("/proc").unwrap();
    let pids = entries.filter_map(|entry| entry.ok()?.file_name().to_str()?.parse().ok());
    pids.filter(|&pid| status_field(pid, "PPid") == Some(parent.to_string())).collect()
}

pub fn signal(pid: u32, signal: Signal) {
    kill_process(Pid::from_raw(pid as i32).unwrap(), signal).unwrap();
}

fn status_field(pid: u32, field: &str) -> Option<String> {
    let status = fs::read_to_string(format!("/proc/{pid}/status")).ok()?;
    let value = status.lines().find_map(|line| line.strip_prefix(field)?.strip_prefix(':'))?;
    Some(value.trim().to_owned())
}

/// `roost` with these words, and an environment in which it finds only the `roost dev`s that were
/// given the same `scratch`.
pub fn roost(scratch: &Path, words: &str) -> Command {
    let mut command = Command::new(ROOST);
    command.args(words.split_whitespace()).env_clear().env("TMPDIR", scratch).current_dir(scratch);
    // Most fleets here have no image.
    command.env("ROOST_IMAGE", "probe");
    command.env("AWS_EC2_METADATA_DISABLED", "true").stdin(Stdio::null()).kill_on_drop(true);
    command
}

/// Runs a command that must succeed, and gives what it printed.
pub async fn succeeds(command: &mut Command) -> String {
    let output = finish(command).await;
    assert!(output.status.success(), "{command:?}: {}", String::from_utf8_lossy(&output.stderr));
    String::from_utf8(output.stdout).unwrap()
}

/// Runs a command that must fail without crashing, and gives its complaint.
pub async fn fails(command: &mut Command) -> String {
    let output = finish(command).await;
    let complaint = String::from_utf8(output.stderr).unwrap();
    assert!(matches!(output.status.code(), Some(1 | 2)), "{command:?}: {}", output.status);
    assert!(complaint.contains("error: "), "{command:?}: {complaint}");
    complaint
}

async fn finish(command: &mut Command) -> Output {
    let output = tokio::time::timeout(TEST_TIMEOUT, command.output()).await;
    output.unwrap_or_else(|_| panic!("{command:?} did not end")).unwrap()
}
