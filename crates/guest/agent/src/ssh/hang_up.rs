//! Hanging a session up, so that no process which survives that takes it for the end of its input.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use rustix::fs::{Mode, OFlags};
use rustix::process::{Pid, Signal, kill_process_group};

use crate::commands::Pipe;

struct Process {
    directory: PathBuf,
    group: i32,
    session: i32,
    ignores_hang_up: bool,
}

/// Signals the session of `leader`, and returns the pipes that lose a writer by that, to be kept open.
///
/// Programs such as `timeout` make a process group of their own. `su -c` even makes a session, which is
/// signalled too if such a pipe is its input, since it would wait for ever.
pub fn hang_up(leader: Pid) -> Vec<Pipe> {
    let entries = fs::read_dir("/proc").into_iter().flatten().flatten();
    let mut spared = Vec::from_iter(entries.filter_map(|entry| Process::at(entry.path())));
    let own = BTreeMap::from_iter(pipes_of("/proc/self".as_ref()));
    let (mut groups, mut cut) = (BTreeSet::new(), BTreeMap::new());
    loop {
        let is_reached = |it: &mut Process| {
            it.session == leader.as_raw_pid()
                || groups.contains(&it.group)
                || it.directory.join("fd/0").read_link().is_ok_and(|name| cut.contains_key(&name))
        };
        let reached = Vec::from_iter(spared.extract_if(.., is_reached));
        if reached.is_empty() {
            break;
        }
        groups.extend(reached.iter().map(|it| it.group));
        // One that ignores the signal goes on to the true end of its output.
        let ending = reached.iter().filter(|it| !it.ignores_hang_up);
        let pipes =
            ending.flat_map(|it| pipes_of(&it.directory)).filter(|it| !own.contains_key(&it.0));
        cut.extend(pipes.filter_map(|(name, link)| Some((name, open_if_written(&link)?))));
    }
    // The newest group comes first, so that it does not see an older one finish.
    for group in groups.into_iter().rev().filter_map(Pid::from_raw) {
        let _ = kill_process_group(group, Signal::HUP);
    }
    cut.into_values().collect()
}

impl Process {
    fn at(directory: PathBuf) -> Option<Self> {
        let stat = fs::read(directory.join("stat")).ok()?;
        let after_name = stat.rsplit(|byte| *byte == b')').next()?;
        let fields = Vec::from_iter(str::from_utf8(after_name).ok()?.split_whitespace());
        // The numbers are those of proc_pid_stat(5).
        let field = |number: usize| fields.get(number - 3)?.parse::<i32>().ok();
        let ignores_hang_up = field(33)? & 1 << (libc::SIGHUP - 1) != 0;
        Some(Self { group: field(5)?, session: field(6)?, ignores_hang_up, directory })
    }
}

/// The name of each pipe that a process has open, and the link that leads to it.
fn pipes_of(directory: &Path) -> impl Iterator<Item = (PathBuf, PathBuf)> + use<> {
    let links = fs::read_dir(directory.join("fd")).into_iter().flatten().flatten();
    let named = links.filter_map(|link| Some((link.path().read_link().ok()?, link.path())));
    named.filter(|(name, _)| name.to_string_lossy().starts_with("pipe:"))
}

/// The mode of such a link says how its file was opened.
fn open_if_written(link: &Path) -> Option<Pipe> {
    link.symlink_metadata().ok().filter(|it| it.permissions().mode() & 0o200 != 0)?;
    let flags = OFlags::WRONLY | OFlags::NONBLOCK | OFlags::NOCTTY | OFlags::CLOEXEC;
    Pipe::new(rustix::fs::open(link, flags, Mode::empty()).ok()?).ok()
}
