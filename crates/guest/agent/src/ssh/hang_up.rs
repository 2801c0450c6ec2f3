//! Hanging a session up, so that no process which survives that takes it for the end of its input.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use rustix::fs::{Mode, OFlags};
use rustix::process::{Pid, Signal, kill_process, kill_process_group};

use crate::commands::Pipe;

struct Process {
    directory: PathBuf,
    pid: i32,
    parent: i32,
    group: i32,
    session: i32,
    ignores_hang_up: bool,
    catches_hang_up: bool,
}

/// Signals the session of `leader`, and returns the pipes that carry its input on and lose a writer by that, to be
/// kept open.
///
/// Programs such as `timeout` make a process group of their own. `su -c` even makes a session, which is
/// signalled too if such a pipe is its input, since it would wait for ever.
///
/// No part of a job under `nohup` is signalled. If a part caught the signal, as `sudo` does, nothing would tell
/// whether its output had then ended early.
pub fn hang_up(leader: Pid) -> Vec<Pipe> {
    let entries = fs::read_dir("/proc").into_iter().flatten().flatten();
    let processes = entries.filter_map(|entry| Process::at(entry.path()));
    let all = BTreeMap::from_iter(processes.map(|it| (it.pid, it)));
    let ignoring = all.values().filter(|it| it.ignores_hang_up);
    let nohup_inputs = BTreeSet::from_iter(ignoring.filter_map(|it| it.pipe(0)));
    let (immune, mut spared): (Vec<_>, Vec<_>) =
        all.values().partition(|it| it.is_under_nohup(&all, &nohup_inputs));
    let carriers = carriers_of_input(&all);
    let (mut groups, mut cut) = (BTreeMap::<_, BTreeSet<_>>::new(), BTreeMap::new());
    loop {
        let is_reached = |it: &mut &Process| {
            it.session == leader.as_raw_pid()
                || groups.contains_key(&it.group)
                || it.pipe(0).is_some_and(|name| cut.contains_key(&name))
        };
        let reached = Vec::from_iter(spared.extract_if(.., is_reached));
        if reached.is_empty() {
            break;
        }
        for process in reached {
            groups.entry(process.group).or_default().insert(process.pid);
            let pipes = written_pipes(&process.directory).filter(|it| carriers.contains(&it.0));
            cut.extend(pipes.filter_map(|(name, link)| Some((name, open(&link)?))));
        }
    }
    // The newest group comes first, so that it does not see an older one finish.
    for (group, members) in groups.into_iter().rev() {
        if immune.iter().any(|it| it.group == group) {
            for member in members.into_iter().filter_map(Pid::from_raw) {
                let _ = kill_process(member, Signal::HUP);
            }
        } else if let Some(group) = Pid::from_raw(group) {
            let _ = kill_process_group(group, Signal::HUP);
        }
    }
    cut.into_values().collect()
}

/// The pipes that lie downstream of this server, each of which is the standard input of some process. That
/// leaves out the pipe of `$(command)`, whose end a shell must see before it runs a trap.
fn carriers_of_input(all: &BTreeMap<i32, Process>) -> BTreeSet<PathBuf> {
    let mut readers = Vec::from_iter(all.values().filter_map(|it| Some((it.pipe(0)?, it))));
    let (mut carriers, mut writers) = (BTreeSet::new(), vec![Path::new("/proc/self")]);
    while let Some(writer) = writers.pop() {
        let written = BTreeMap::from_iter(written_pipes(writer));
        for (name, reader) in readers.extract_if(.., |it| written.contains_key(&it.0)) {
            carriers.insert(name);
            writers.push(&reader.directory);
        }
    }
    carriers
}

impl Process {
    fn at(directory: PathBuf) -> Option<Self> {
        let stat = fs::read(directory.join("stat")).ok()?;
        let after_name = stat.rsplit(|byte| *byte == b')').next()?;
        let fields = Vec::from_iter(str::from_utf8(after_name).ok()?.split_whitespace());
        // The numbers are those of proc_pid_stat(5).
        let field = |number: usize| fields.get(number - 3)?.parse::<i32>().ok();
        let [ignores_hang_up, catches_hang_up] =
            [field(33)?, field(34)?].map(|signals| signals & 1 << (libc::SIGHUP - 1) != 0);
        let pid = directory.file_name()?.to_str()?.parse().ok()?;
        let (parent, group, session) = (field(4)?, field(5)?, field(6)?);
        Some(Self { directory, pid, parent, group, session, ignores_hang_up, catches_hang_up })
    }

    fn pipe(&self, descriptor: u8) -> Option<PathBuf> {
        self.directory.join(format!("fd/{descriptor}")).read_link().ok().filter(|it| is_pipe(it))
    }

    /// Whether it ignores a hang-up, or an ancestor below this server and init does. A handler hides that
    /// the signal was ignored, so one that has a handler counts if it feeds one of `nohup_inputs`.
    fn is_under_nohup(&self, all: &BTreeMap<i32, Self>, nohup_inputs: &BTreeSet<PathBuf>) -> bool {
        let feeds_nohup = |it: &Self| it.pipe(1).is_some_and(|name| nohup_inputs.contains(&name));
        let line = std::iter::successors(Some(self), |it| all.get(&it.parent)).take(all.len());
        let tops = [1, std::process::id().cast_signed()];
        line.take_while(|it| !tops.contains(&it.pid))
            .any(|it| it.ignores_hang_up || it.catches_hang_up && feeds_nohup(it))
    }
}

/// The name of each pipe that a process has open for writing, and the link that leads to it.
fn written_pipes(directory: &Path) -> impl Iterator<Item = (PathBuf, PathBuf)> + use<> {
    let links = fs::read_dir(directory.join("fd")).into_iter().flatten().flatten();
    let named = links.filter_map(|link| Some((link.path().read_link().ok()?, link.path())));
    // The mode of such a link says how its file was opened.
    let is_written = |it: fs::Metadata| it.permissions().mode() & 0o200 != 0;
    named.filter(move |(name, link)| is_pipe(name) && link.symlink_metadata().is_ok_and(is_written))
}

fn is_pipe(name: &Path) -> bool {
    name.to_string_lossy().starts_with("pipe:")
}

fn open(link: &Path) -> Option<Pipe> {
    let flags = OFlags::WRONLY | OFlags::NONBLOCK | OFlags::NOCTTY | OFlags::CLOEXEC;
    Pipe::new(rustix::fs::open(link, flags, Mode::empty()).ok()?).ok()
}
