//! The processes that descend from hosts.

use std::collections::BTreeMap;
use std::fs;
use std::os::fd::OwnedFd;

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::process::{Pid, PidfdFlags, Signal, pidfd_open, pidfd_send_signal};

/// Each is held by a descriptor, so that no signal can reach a stranger who has been given its id.
pub struct Family(Vec<(u32, OwnedFd)>);

impl Family {
    /// The descendants of `roots` at this moment, parents first.
    pub fn below(roots: &[u32]) -> Self {
        let entries = fs::read_dir("/proc").into_iter().flatten().flatten();
        let mut children: BTreeMap<Option<u32>, Vec<u32>> = BTreeMap::new();
        for pid in entries.filter_map(|entry| entry.file_name().to_str()?.parse().ok()) {
            children.entry(parent_of(pid)).or_default().push(pid);
        }
        let (mut members, mut parents) = (Vec::new(), roots.to_vec());
        while let Some(parent) = parents.pop() {
            for pid in children.remove(&Some(parent)).unwrap_or_default() {
                let id = i32::try_from(pid).ok().and_then(Pid::from_raw);
                let held = id.and_then(|id| pidfd_open(id, PidfdFlags::empty()).ok());
                if let Some(held) = held.filter(|_| parent_of(pid) == Some(parent)) {
                    members.push((pid, held));
                    parents.push(pid);
                }
            }
        }
        Self(members)
    }

    pub fn signal(&self, signal: Signal) {
        for (_, held) in &self.0 {
            let _ = pidfd_send_signal(held, signal);
        }
    }

    /// Asks the descriptors: on a busy computer a dead one's id is given out again within seconds.
    pub fn living(&self) -> Vec<u32> {
        let has_exited = |held| {
            poll(&mut [PollFd::new(held, PollFlags::IN)], Some(&Timespec::default())) == Ok(1)
        };
        self.0.iter().filter(|(_, held)| !has_exited(held)).map(|(pid, _)| *pid).collect()
    }
}

impl Drop for Family {
    /// However a trial ends, it leaves none of them stopped.
    fn drop(&mut self) {
        self.signal(Signal::CONT);
    }
}

/// A process's parent; none if it is gone, or is dead and waits to be reaped.
pub fn parent_of(pid: u32) -> Option<u32> {
    let stat = fs::read_to_string(format!("/proc/{pid}/stat")).ok()?;
    let mut fields = stat.rsplit_once(") ")?.1.split(' ');
    fields.next().filter(|state| !matches!(*state, "Z" | "X"))?;
    fields.next()?.parse().ok()
}

#[cfg(test)]
mod tests {
    use std::process::{Command, id};

    use super::*;

    #[test]
    fn a_stopped_member_lives_and_a_dead_one_does_not_though_its_id_is_in_use() {
        let mut child = Command::new("sleep").arg("60").spawn().unwrap();
        let held = pidfd_open(Pid::from_child(&child), PidfdFlags::empty()).unwrap();
        let family = Family(vec![(id(), held)]);
        family.signal(Signal::STOP);
        let while_stopped = family.living();
        family.signal(Signal::KILL);
        child.wait().unwrap();
        assert_eq!((while_stopped, family.living()), (vec![id()], vec![]));
    }
}
