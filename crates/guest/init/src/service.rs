//! Keeps the machine's service running: the shell command that its user has declared.

use std::process::Stdio;
use std::sync::{Arc, Mutex};
use std::time::Instant;
use std::{fs, io};

use rustix::process::{Pid, Signal, WaitId, WaitIdOptions, WaitOptions};
use serde::{Deserialize, Serialize};

use crate::accounts::Accounts;
use crate::cgroups::{self, SERVICE};
use crate::defaults::Defaults;
use crate::queue::{self, Receiver, Sender};
use crate::tuning::{MAX_RESTART_DELAY, MIN_RESTART_DELAY, STOP_CHECK_INTERVAL, STOP_TIMEOUT};
use crate::{console, report};

/// The handle of the thread that starts and stops the service.
#[derive(Clone)]
pub struct Supervisor {
    events: Arc<Sender<Event>>,
    /// The service's first process. This is locked while one is started, because the standard
    /// library panics if another thread reaps a child whose `exec` has failed.
    leader: Arc<Mutex<Option<Pid>>>,
}

#[derive(Serialize, Deserialize)]
enum Event {
    Declared(Option<String>),
    StartScriptIsDue,
    Ended { pid: i32, code: Option<i32>, signal: Option<i32> },
}

impl Supervisor {
    pub fn start() -> io::Result<Self> {
        let (events, arriving) = queue::new()?;
        let supervisor = Self { events: Arc::new(events), leader: Arc::default() };
        let own = supervisor.clone();
        std::thread::Builder::new().spawn(move || own.supervise(&arriving))?;
        Ok(supervisor)
    }

    /// Replaces the service, unless it is this one already. This does not wait, and is false if too many
    /// replacements do.
    pub fn declare(&self, command: Option<String>) -> bool {
        self.events.try_send(&Event::Declared(command))
    }

    /// Starts `/etc/rc.local`, before any service that is declared later.
    pub fn run_start_script(&self) {
        self.events.send(&Event::StartScriptIsDue);
    }

    /// Waits until any child of init has ended, and reaps it.
    pub fn reap_a_child(&self) -> Option<Pid> {
        let _ = rustix::process::waitid(WaitId::All, WaitIdOptions::EXITED | WaitIdOptions::NOWAIT);
        let mut leader = self.leader.lock().ok()?;
        let (pid, status) = rustix::process::wait(WaitOptions::NOHANG).ok()??;
        let was_leader = leader.take_if(|leader| *leader == pid).is_some();
        // The supervisor may need the lock before it can make room in its queue.
        drop(leader);
        if was_leader {
            let (code, signal) = (status.exit_status(), status.terminating_signal());
            self.events.send(&Event::Ended { pid: pid.as_raw_pid(), code, signal });
        }
        Some(pid)
    }

    fn supervise(&self, events: &Receiver<Event>) {
        let (mut wanted, mut running, mut start_at) = (None, None::<(Pid, Instant)>, None);
        let mut delay = MIN_RESTART_DELAY;
        loop {
            let wait = start_at.map(|at: Instant| at - Instant::now());
            let failure = match (events.receive(wait), running) {
                (Some(Event::Declared(command)), _) if command != wanted => {
                    ask_to_end(
                        running.take().map(|(leader, _)| leader),
                        stop_signal(wanted.as_deref()),
                    );
                    stop();
                    start_at = command.is_some().then(Instant::now);
                    (wanted, delay) = (command, MIN_RESTART_DELAY);
                    continue;
                }
                (Some(Event::Ended { pid, code, signal }), Some((leader, began)))
                    if pid == leader.as_raw_pid() =>
                {
                    running = None;
                    if Instant::now() - began >= MAX_RESTART_DELAY {
                        delay = MIN_RESTART_DELAY;
                    }
                    match (code, signal) {
                        (Some(0), _) => continue,
                        (Some(code), _) => format!("exited with {code}"),
                        (None, signal) => format!("got signal {}", signal.unwrap_or_default()),
                    }
                }
                (Some(Event::StartScriptIsDue), _) => {
                    let _no_reaping = self.leader.lock();
                    crate::start_script::run();
                    continue;
                }
                (None, _) if start_at.is_some() => {
                    match self.spawn(wanted.as_deref().unwrap_or_default()) {
                        Ok(leader) => {
                            (running, start_at) = (Some((leader, Instant::now())), None);
                            continue;
                        }
                        Err(error) => format!("cannot start: {error}"),
                    }
                }
                _ => continue,
            };
            report(format_args!("roost-init: the service {failure}; it starts again in {delay:?}"));
            stop();
            start_at = Some(Instant::now() + delay);
            delay = MAX_RESTART_DELAY.min(2 * delay);
        }
    }

    fn spawn(&self, script: &str) -> io::Result<Pid> {
        let user = Accounts::read().user(None).ok_or(io::ErrorKind::NotFound)?;
        let mut command = crate::command(&crate::programs::or_own_shell("/bin/sh"));
        command.args(["-c", script]).stdin(Stdio::null());
        let image = Defaults::read();
        command.envs(user.environment()).envs(&image.environment);
        // Root may have removed the device, and the service then writes where init would.
        if let Ok(console) = console::open() {
            command.stdout(console.try_clone()?).stderr(console);
        }
        command.current_dir(image.directory_for(&user));
        // If the agent removes the cgroup while it is still empty, this fails and is tried again.
        cgroups::confine_to(&mut command, SERVICE.as_ref())?;
        crate::become_on_exec(&mut command, &user);
        let mut leader = self.leader.lock().map_err(|_| io::ErrorKind::Other)?;
        Ok(*leader.insert(Pid::from_child(&command.spawn()?)))
    }
}

/// Kills all the service's processes, so that none keeps its port.
fn stop() {
    // This fails if the cgroup is gone, and then so are they.
    let _ = fs::write(format!("{SERVICE}/cgroup.kill"), "1");
    await_their_end();
}

/// An image's `STOPSIGNAL` is meant for its own program.
fn stop_signal(script: Option<&str>) -> i32 {
    let own = format!("{}/{}", crate::HOME, crate::programs::ENTRYPOINT);
    let runs_own = script.filter(|it| it.contains(&own));
    runs_own.and_then(|_| Defaults::read().stop_signal).unwrap_or(libc::SIGTERM)
}

/// Sends `signal` to the group of the service's `leader`, which may want to end the others in its own way.
/// Those outside that group get SIGTERM only once they would otherwise be killed. If the leader is lost its
/// number may be another's, and they all get that at once.
fn ask_to_end(leader: Option<Pid>, signal: i32) {
    let asked = leader.filter(|it| crate::sys::signal_group(*it, signal).is_ok());
    if asked.is_some() {
        await_their_end();
    }
    let processes = fs::read_to_string(format!("{SERVICE}/cgroup.procs")).unwrap_or_default();
    let mut rest = processes
        .lines()
        .filter_map(|line| Pid::from_raw(line.parse().ok()?))
        .filter(|pid| rustix::process::getpgid(Some(*pid)).is_ok_and(|group| Some(group) != asked))
        .peekable();
    if rest.peek().is_some() {
        for pid in rest {
            let _ = rustix::process::kill_process(pid, Signal::TERM);
        }
        await_their_end();
    }
}

fn await_their_end() {
    let has_any = || {
        let events = fs::read_to_string(format!("{SERVICE}/cgroup.events"));
        events.is_ok_and(|events| cgroups::field(&events, "populated") == Some(1))
    };
    let began = Instant::now();
    while has_any() && began.elapsed() < STOP_TIMEOUT {
        std::thread::sleep(STOP_CHECK_INTERVAL);
    }
}
