//! `/etc/rc.local`, which runs once after a boot.
//!
//! A build saves its guest's disk at a moment of its own choosing, so it would keep the script's work half
//! done. The script therefore waits until the guest has a machine. Only an image that has
//! `/etc/rc.ready` runs it before its snapshot, since the build then knows when the work is done.

use std::io;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use roost_types::Name;

use crate::protocol::Role;
use crate::{cgroups, report};

const SCRIPT: &str = "/etc/rc.local";
const READY_SCRIPT: &str = "/etc/rc.ready";

/// Whether the script has yet to run. Only [`StartScript::find`] reads the disk.
pub struct StartScript {
    is_waiting: bool,
    tells_when_ready: bool,
}

impl StartScript {
    pub fn find() -> Self {
        let ready = std::fs::metadata(READY_SCRIPT);
        Self {
            is_waiting: Path::new(SCRIPT).exists(),
            tells_when_ready: ready.is_ok_and(|it| it.permissions().mode() & 0o111 != 0),
        }
    }

    /// Says whether to run it now that the guest has this name. That is true at most once.
    pub fn take_if_due(&mut self, name: Option<&Name>) -> bool {
        let is_due = self.is_waiting
            && name.is_some_and(|name| match Role::of(name) {
                None => true,
                Some(Role::Image) => self.tells_when_ready,
                Some(Role::Helper) => false,
            });
        self.is_waiting &= !is_due;
        is_due
    }
}

/// Starts the script. No other thread may reap a child meanwhile.
pub fn run() {
    let spawn = || {
        let mut script = crate::command(SCRIPT);
        let cgroup = Path::new(cgroups::COMMANDS).join("rc.local");
        match cgroups::confine_to(&mut script, &cgroup).and_then(|()| script.spawn()) {
            // The agent has removed the cgroup while that was still empty.
            Err(_) if !cgroup.exists() && Path::new(cgroups::COMMANDS).exists() => None,
            spawned => Some(spawned.map(drop)),
        }
    };
    // It does so only as it starts a command, so no more often than clients can be waiting.
    let spawned = std::iter::repeat_with(spawn).take(crate::tuning::AGENT_BACKLOG as usize);
    let outcome = spawned.flatten().next().unwrap_or(Err(io::ErrorKind::ResourceBusy.into()));
    if let Err(error) = outcome {
        report(format_args!("roost-init: cannot run {SCRIPT}: {error}"));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_script_runs_once_and_in_a_build_only_if_it_tells_when_it_is_done() {
        let vole: Name = "vole".parse().unwrap();
        let names =
            [Role::Helper.name(0), Role::Image.name(0), Role::Image.name(1), vole.clone(), vole];
        for (tells_when_ready, at) in [(false, 3), (true, 1)] {
            let mut script = StartScript { is_waiting: true, tells_when_ready };
            let runs = (0..names.len()).filter(|&it| script.take_if_due(Some(&names[it])));
            assert_eq!(Vec::from_iter(runs), [at]);
        }
    }
}
