//! The bucket and the hosts of `roost dev`, each a child that does not outlive it.

use std::fs::{self, File};
use std::io;
use std::net::SocketAddr;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, ExitStatus, Stdio};
use std::time::Instant;

use anyhow::bail;
use http::Method;
use roost_types::tuning::{PROMISED_WAIT, SHORT_PAUSE};
use rustix::process::{self, Pid, Signal};
use tokio::time::{sleep, timeout};

use crate::client::entrance::{Body, Entrance};
use crate::tuning::{LOG_TAIL_LINES, PROCESS_TIMEOUT};

/// A child that serves HTTP. Dropping it kills it.
pub struct Process {
    pub name: String,
    pub url: String,
    pub log: PathBuf,
    child: Child,
}

/// This same program. It takes its flags from each `ROOST_<FLAG>` of this process, unless they are
/// given as arguments.
pub fn roost(subcommand: &str) -> io::Result<Command> {
    let mut command = Command::new(std::env::current_exe()?);
    command.arg(subcommand);
    Ok(command)
}

impl Process {
    /// Starts `command`, with its output in `logs`.
    ///
    /// Only the main thread may call this, because the kernel sends the parent-death signal when
    /// the *thread* that forked ends.
    #[allow(unsafe_code)]
    pub fn spawn(
        name: String,
        mut command: Command,
        listen: SocketAddr,
        logs: &Path,
    ) -> io::Result<Self> {
        let parent = process::getpid();
        let die_with_parent = move || {
            process::set_parent_process_death_signal(Some(Signal::KILL))?;
            // The parent may have died before the signal was asked for.
            (process::getppid() == Some(parent)).then_some(()).ok_or(io::ErrorKind::Other.into())
        };
        // SAFETY: between fork and exec the closure makes two system calls, and neither allocates
        // nor locks.
        unsafe { command.pre_exec(die_with_parent) };
        // The child has its own process group, so that on Ctrl-C the hosts stop before the bucket.
        command.process_group(0).arg(format!("--listen={listen}"));
        fs::create_dir_all(logs)?;
        let log = logs.join(format!("{name}.log"));
        let output = File::options().create(true).append(true).open(&log)?;
        command.stdin(Stdio::null()).stdout(output.try_clone()?).stderr(output);
        Ok(Self { name, url: format!("http://{listen}"), log, child: command.spawn()? })
    }

    pub fn pid(&self) -> u32 {
        self.child.id()
    }

    /// How it ended, if it has.
    pub fn exit_status(&mut self) -> Option<ExitStatus> {
        self.child.try_wait().ok().flatten()
    }

    /// Waits until a GET of `path` succeeds.
    pub async fn await_ready(&mut self, path: &str) -> anyhow::Result<()> {
        let (entrance, started) = (&Entrance::resolve(&self.url, None)?[0], Instant::now());
        let problem = loop {
            let request = entrance.request(&Method::GET, path).body(Body::default())?;
            let answer = timeout(PROMISED_WAIT, entrance.send(request)).await;
            // The process is checked after the call, because another process may have answered.
            if let Some(status) = self.exit_status() {
                break format!("ended ({status})");
            } else if matches!(answer, Ok(Ok(answer)) if answer.status().is_success()) {
                return Ok(());
            } else if started.elapsed() > PROCESS_TIMEOUT {
                break format!("was not ready after {PROCESS_TIMEOUT:?}");
            }
            sleep(SHORT_PAUSE).await;
        };
        let log = String::from_utf8_lossy(&fs::read(&self.log).unwrap_or_default()).into_owned();
        let lines: Vec<_> = log.lines().collect();
        let tail = lines[lines.len().saturating_sub(LOG_TAIL_LINES)..].join("\n");
        bail!("{} {problem}. Its log ends:\n{tail}", self.name)
    }

    /// Sends it SIGTERM if it is running, and says what went wrong unless it leaves in good order.
    pub async fn stop(mut self) -> Option<String> {
        // Once it has been reaped, its id may be another's.
        if self.exit_status().is_some() {
            return None;
        }
        let _ = process::kill_process(Pid::from_child(&self.child), Signal::TERM);
        let started = Instant::now();
        let how = loop {
            match self.exit_status() {
                Some(status) if status.success() => return None,
                Some(status) => break format!("ended badly ({status})"),
                None if started.elapsed() < PROCESS_TIMEOUT => sleep(SHORT_PAUSE).await,
                None => break format!("had to be killed after {PROCESS_TIMEOUT:?}"),
            }
        };
        Some(format!("{} {how}; its log is {}", self.name, self.log.display()))
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        let _ = self.child.kill().and_then(|()| self.child.wait());
    }
}
