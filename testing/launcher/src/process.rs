//! A child process that outlives neither its handle nor this program.

use std::os::unix::process::CommandExt;
use std::process::{Child, Command, ExitStatus};
use std::sync::{LazyLock, mpsc};
use std::{fs, io};

use rustix::process::{self, Pid, Signal};

pub(super) struct Process(Child);

type Order = (Command, mpsc::SyncSender<io::Result<Child>>);

/// The kernel sends the parent-death signal when the *thread* that forked ends, so every child is
/// forked by one thread that lives as long as the program.
static PARENT_THREAD: LazyLock<mpsc::SyncSender<Order>> = LazyLock::new(|| {
    let (orders, queue) = mpsc::sync_channel::<Order>(0);
    std::thread::spawn(move || {
        for (mut command, reply) in queue {
            let _ = reply.send(command.spawn());
        }
    });
    orders
});

impl Process {
    #[allow(unsafe_code)]
    pub fn spawn(mut command: Command) -> io::Result<Self> {
        let parent = process::getpid();
        let die_with_parent = move || {
            process::set_parent_process_death_signal(Some(Signal::KILL))?;
            // The parent may have died before the signal was asked for.
            if process::getppid() == Some(parent) {
                Ok(())
            } else {
                Err(io::ErrorKind::Other.into())
            }
        };
        // SAFETY: between fork and exec the closure makes two system calls, and neither allocates
        // nor locks.
        unsafe { command.pre_exec(die_with_parent) };
        // The child has its own process group, so that on Ctrl-C the launcher decides who stops
        // first.
        command.process_group(0);
        let (reply, spawned) = mpsc::sync_channel(1);
        PARENT_THREAD.send((command, reply)).map_err(|_| io::ErrorKind::BrokenPipe)?;
        spawned.recv().map_err(io::Error::other)?.map(Self)
    }

    pub fn pid(&self) -> u32 {
        self.0.id()
    }

    pub fn exit_status(&mut self) -> Option<ExitStatus> {
        self.0.try_wait().ok().flatten()
    }

    /// Does nothing once the process has been reaped, when its id may be another's.
    pub fn signal(&mut self, signal: Signal) {
        if self.exit_status().is_none() {
            let _ = process::kill_process(Pid::from_child(&self.0), signal);
        }
    }

    /// Kills the process and its children together, so that none of them sees another die.
    pub fn kill_family(&mut self) {
        // While it is stopped it reaps no child, so no child's id can become a stranger's.
        self.signal(Signal::STOP);
        if self.exit_status().is_none() {
            let threads = fs::read_dir(format!("/proc/{}/task", self.pid())).into_iter().flatten();
            let lists = threads.flatten().map(|it| fs::read_to_string(it.path().join("children")));
            for list in lists.flatten() {
                for child in
                    list.split_whitespace().filter_map(|id| Pid::from_raw(id.parse().ok()?))
                {
                    let _ = process::kill_process(child, Signal::KILL);
                }
            }
        }
        self.signal(Signal::KILL);
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        self.signal(Signal::KILL);
        let _ = self.0.wait();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn outlives_the_thread_that_asked_for_it_but_not_its_handle() {
        let mut sleep = Command::new("sleep");
        sleep.arg("600");
        let mut child = std::thread::spawn(|| Process::spawn(sleep).unwrap()).join().unwrap();
        std::thread::sleep(std::time::Duration::from_millis(50));
        assert_eq!(child.exit_status(), None);
        let pid = Pid::from_child(&child.0);
        drop(child);
        assert!(process::test_kill_process(pid).is_err());
    }
}
