//! Starts local fleets of real processes, and injects faults into them.

mod process;
mod spec;

use std::fs::{self, File};
use std::io;
use std::net::{Ipv4Addr, SocketAddr, TcpListener};
use std::path::{Path, PathBuf};
use std::process::{Command, ExitStatus, Stdio};
use std::time::{Duration, Instant};

use futures::future::{join_all, try_join_all};
use parking_lot::Mutex;
pub use rustix::process::Signal;
use tempfile::TempDir;

use process::Process;
use roost_client::Client;
pub use spec::{BucketSpec, FleetSpec, HostSpec, ProcessSpec};

/// Listening on this port claims a loopback address, and the bucket and the hosts have the ports
/// above it. They are below the ephemeral range, so no outgoing connection takes one while its
/// process restarts.
const CLAIM_PORT: u16 = 21000;
const POLL_INTERVAL: Duration = Duration::from_millis(20);

/// One of a fleet's processes. A plain index converts to a host.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Member {
    /// The local bucket.
    Bucket,
    /// A host, counted from 0 in the order they were added.
    Host(usize),
}

impl From<usize> for Member {
    fn from(index: usize) -> Self {
        Self::Host(index)
    }
}

/// Why a process is not ready.
#[derive(Debug, thiserror::Error)]
pub enum FleetError {
    /// A file, a port or the binary could not be had.
    #[error("cannot start the fleet: {0}")]
    Io(#[from] io::Error),
    /// The process ran, and exited or stayed unhealthy.
    #[error("{name} {problem}. Its log ends:\n{log_tail}")]
    NotReady {
        /// The process.
        name: String,
        /// What became of it.
        problem: String,
        /// What it said last.
        log_tail: String,
    },
}

struct MemberState {
    name: String,
    /// The member's flags, without its name, which a restart may change.
    args: Vec<String>,
    spec: ProcessSpec,
    client: Client,
    peer_addr: Option<SocketAddr>,
    process: Option<Process>,
}

/// A running fleet. Dropping it kills every process, and so does the death of this program.
///
/// Every method takes `&self`, so that faults can overlap. Naming a member that the fleet does not
/// have is a bug, and panics.
pub struct Fleet {
    hosts: Mutex<Vec<MemberState>>,
    bucket: Option<Mutex<MemberState>>,
    spec: FleetSpec,
    dir: PathBuf,
    claim: TcpListener,
    _temporary: Option<TempDir>,
}

impl Fleet {
    /// Starts the bucket and then the hosts, and returns once all are healthy.
    pub async fn start(spec: FleetSpec) -> Result<Self, FleetError> {
        let (dir, temporary) = match &spec.dir {
            Some(dir) => (std::path::absolute(dir)?, None),
            None => {
                let temporary = TempDir::with_prefix("roost-fleet-")?;
                (temporary.path().to_owned(), Some(temporary))
            }
        };
        fs::create_dir_all(dir.join("logs"))?;
        let claim = claim_loopback_address()?;
        let hosts = Mutex::default();
        let mut fleet = Self { hosts, bucket: None, spec, dir, claim, _temporary: temporary };
        if let BucketSpec::Local(bucket) = &fleet.spec.bucket {
            fleet.bucket = Some(Mutex::new(fleet.new_bucket(bucket.clone())?));
            fleet.restart(Member::Bucket).await?;
        }
        try_join_all(fleet.spec.hosts.iter().map(|host| fleet.add_host(host.clone()))).await?;
        Ok(fleet)
    }

    /// Starts one more host, and gives its index once it is healthy.
    pub async fn add_host(&self, host: HostSpec) -> Result<usize, FleetError> {
        let index = {
            let mut hosts = self.hosts.lock();
            let state = self.new_host(hosts.len(), host)?;
            hosts.push(state);
            hosts.len() - 1
        };
        self.restart(index).await?;
        Ok(index)
    }

    /// How many hosts there are, dead ones included.
    pub fn host_count(&self) -> usize {
        self.hosts.lock().len()
    }

    /// A client of this member, with the operator's token.
    pub fn client(&self, member: impl Into<Member>) -> Client {
        self.with(member.into(), |state| state.client.clone())
    }

    /// A client of each host, dead ones included.
    pub fn clients(&self) -> Vec<Client> {
        self.hosts.lock().iter().map(|state| state.client.clone()).collect()
    }

    /// A client of the local bucket, if the fleet has one.
    pub fn bucket_client(&self) -> Option<Client> {
        self.bucket.as_ref().map(|state| state.lock().client.clone())
    }

    /// The URL of the object store, and the `s3://` URL of the fleet's place in it.
    pub fn bucket_location(&self) -> (String, String) {
        match &self.spec.bucket {
            BucketSpec::Outside { endpoint, url } => (endpoint.clone(), url.clone()),
            BucketSpec::Local(_) => {
                (format!("http://{}", self.client(Member::Bucket).addr()), "s3://roost".into())
            }
        }
    }

    /// A `roost` command that works on the fleet's bucket, such as `fsck`.
    pub fn on_bucket(&self, words: &[&str]) -> tokio::process::Command {
        let ((endpoint, url), spec) = (self.bucket_location(), self.spec());
        let mut command = tokio::process::Command::new(&spec.binary);
        command.args(words).args(["--bucket", &url, "--bucket-endpoint", &endpoint]);
        command.env("AWS_ACCESS_KEY_ID", &spec.access_key_id);
        command.env("AWS_SECRET_ACCESS_KEY", &spec.secret_access_key);
        command
    }

    /// What it was started with.
    pub fn spec(&self) -> &FleetSpec {
        &self.spec
    }

    /// Where its files are.
    pub fn dir(&self) -> &Path {
        &self.dir
    }

    /// A host's present name.
    pub fn name(&self, host: usize) -> String {
        self.with(host.into(), |state| state.name.clone())
    }

    /// The host that has this name now.
    pub fn index_of(&self, name: &str) -> Option<usize> {
        self.hosts.lock().iter().position(|state| state.name == name)
    }

    /// Where a host listens to its peers.
    pub fn peer_addr(&self, host: usize) -> SocketAddr {
        self.with(host.into(), |state| state.peer_addr).expect("every host has a peer address")
    }

    /// A host's cache, whatever its name.
    pub fn cache_dir(&self, host: usize) -> PathBuf {
        self.dir.join("cache").join(host.to_string())
    }

    /// Where a member's output goes, across restarts and names.
    pub fn log_path(&self, member: impl Into<Member>) -> PathBuf {
        self.dir.join("logs").join(match member.into() {
            Member::Bucket => "bucket.log".to_owned(),
            Member::Host(index) => format!("host-{index}.log"),
        })
    }

    /// The last lines of a member's log.
    pub fn log_tail(&self, member: impl Into<Member>, lines: usize) -> String {
        let log = fs::read(self.log_path(member)).unwrap_or_default();
        let log = String::from_utf8_lossy(&log);
        let all: Vec<_> = log.lines().collect();
        all[all.len().saturating_sub(lines)..].join("\n")
    }

    /// A member's process, unless it has exited.
    pub fn pid(&self, member: impl Into<Member>) -> Option<u32> {
        self.with(member.into(), |state| {
            let process = state.process.as_mut()?;
            process.exit_status().is_none().then(|| process.pid())
        })
    }

    /// How a member's last process ended, if it has.
    pub fn exit_status(&self, member: impl Into<Member>) -> Option<ExitStatus> {
        self.with(member.into(), |state| state.process.as_mut()?.exit_status())
    }

    /// Sends a signal, such as [`Signal::STOP`] or [`Signal::CONT`], to a member but not to its
    /// guests.
    pub fn signal(&self, member: impl Into<Member>, signal: Signal) {
        self.with(member.into(), |state| {
            state.process.as_mut().map(|process| process.signal(signal))
        });
    }

    /// `kill -9`; returns once the process is gone.
    pub async fn kill(&self, member: impl Into<Member>) {
        let member = member.into();
        self.signal(member, Signal::KILL);
        self.wait_exit(member, self.spec.ready_timeout).await;
    }

    /// [`Fleet::kill`] for a member's children too, as when its computer is lost. Nothing is left
    /// to tell its peers, who must wait for its lease to run out.
    pub async fn cut_power(&self, member: impl Into<Member>) {
        let member = member.into();
        self.with(member, |state| state.process.as_mut().map(Process::kill_family));
        self.wait_exit(member, self.spec.ready_timeout).await;
    }

    /// SIGTERM; gives the exit status, or `None` if the process still runs after `timeout`.
    pub async fn terminate(
        &self,
        member: impl Into<Member>,
        timeout: Duration,
    ) -> Option<ExitStatus> {
        let member = member.into();
        self.signal(member, Signal::TERM);
        self.wait_exit(member, timeout).await
    }

    /// Waits for a member to exit; `None` if it still runs after `timeout`.
    pub async fn wait_exit(
        &self,
        member: impl Into<Member>,
        timeout: Duration,
    ) -> Option<ExitStatus> {
        let (member, started) = (member.into(), Instant::now());
        while self.pid(member).is_some() && started.elapsed() < timeout {
            tokio::time::sleep(POLL_INTERVAL).await;
        }
        self.exit_status(member)
    }

    /// Starts a member again on the same addresses and files, killing it first if it runs, and
    /// waits until it is healthy.
    pub async fn restart(&self, member: impl Into<Member>) -> Result<(), FleetError> {
        let member = member.into();
        self.kill(member).await;
        self.spawn(member)?;
        self.wait_ready(member).await
    }

    /// Sets the name that a host takes when it next starts.
    pub fn rename(&self, host: usize, name: &str) {
        self.with(host.into(), |state| state.name = name.to_owned());
    }

    /// Replaces the extra flags that a member takes when it next starts.
    pub fn set_args(
        &self,
        member: impl Into<Member>,
        args: impl IntoIterator<Item = impl ToString>,
    ) {
        let args = args.into_iter().map(|arg| arg.to_string()).collect();
        self.with(member.into(), |state| state.spec.args = args);
    }

    /// Replaces the `roost` that a member is when it next starts. None is the fleet's.
    pub fn set_binary(&self, member: impl Into<Member>, binary: Option<PathBuf>) {
        self.with(member.into(), |state| state.spec.binary = binary);
    }

    /// Replaces the extra environment that a member has when it next starts.
    pub fn set_env(&self, member: impl Into<Member>, env: &[(&str, &str)]) {
        let env = env.iter().map(|&(name, value)| (name.into(), value.into())).collect();
        self.with(member.into(), |state| state.spec.env = env);
    }

    /// Starts a member without waiting for it to be healthy, killing it first if it runs.
    pub fn spawn(&self, member: impl Into<Member>) -> Result<(), FleetError> {
        let member = member.into();
        let log = File::options().create(true).append(true).open(self.log_path(member))?;
        let (mut command, old) =
            self.with(member, |state| (self.command(member, state), state.process.take()));
        drop(old);
        command.stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log);
        let process = Process::spawn(command)?;
        self.with(member, |state| state.process = Some(process));
        Ok(())
    }

    /// Waits for a host's `/healthz`, or the bucket's `/_stats`.
    pub async fn wait_ready(&self, member: impl Into<Member>) -> Result<(), FleetError> {
        let (member, started) = (member.into(), Instant::now());
        let client = self.client(member).with_timeout(Duration::from_secs(5));
        let problem = loop {
            let ready = match member {
                Member::Bucket => client.bucket_stats().await.is_ok(),
                Member::Host(_) => client.is_healthy().await,
            };
            // The process is checked after the call, because on a given port another process may
            // have answered.
            if let Some(status) = self.exit_status(member) {
                break format!("ended ({status})");
            } else if ready {
                return Ok(());
            } else if started.elapsed() > self.spec.ready_timeout {
                break format!("was not ready after {:?}", self.spec.ready_timeout);
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        };
        let name = self.with(member, |state| state.name.clone());
        Err(FleetError::NotReady { name, problem, log_tail: self.log_tail(member, 20) })
    }

    /// Deletes a host's cache directory, whether or not the host is running.
    pub fn wipe_cache(&self, host: usize) -> io::Result<()> {
        // The cache is renamed first, so that a running host cannot refill it faster than it is
        // emptied.
        let doomed = TempDir::with_prefix_in("wiped-", &self.dir)?;
        match fs::rename(self.cache_dir(host), doomed.path().join("cache")) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
            // A mount point cannot be moved.
            Err(_) => fs::read_dir(self.cache_dir(host))?.try_for_each(|entry| {
                let path = entry?.path();
                if path.is_dir() { fs::remove_dir_all(path) } else { fs::remove_file(path) }
            }),
            Ok(()) => Ok(()),
        }
    }

    /// SIGTERM for all hosts at once, then for the bucket. Whatever outstays `timeout` is killed.
    ///
    /// It fails unless every host that was running has saved its machines and left in good order.
    pub async fn shut_down(self, timeout: Duration) -> anyhow::Result<()> {
        let stop = async |host| {
            let how = match self.terminate(host, timeout).await {
                Some(status) if status.success() => return None,
                Some(status) => format!("ended badly ({status})"),
                None => format!("had to be killed after {timeout:?}"),
            };
            Some(format!("{} {how}; its log is {}", self.name(host), self.log_path(host).display()))
        };
        let running = (0..self.host_count()).filter(|&host| self.pid(host).is_some());
        let failures: Vec<_> = join_all(running.map(stop)).await.into_iter().flatten().collect();
        if self.bucket.is_some() {
            self.terminate(Member::Bucket, timeout).await;
        }
        anyhow::ensure!(failures.is_empty(), failures.join("\n"));
        Ok(())
    }

    fn with<T>(&self, member: Member, act: impl FnOnce(&mut MemberState) -> T) -> T {
        match member {
            Member::Bucket => act(&mut self.bucket.as_ref().expect("a local bucket").lock()),
            Member::Host(index) => act(&mut self.hosts.lock()[index]),
        }
    }

    fn own_addr(&self, given: Option<SocketAddr>, offset: usize) -> io::Result<SocketAddr> {
        let port = u16::try_from(usize::from(CLAIM_PORT) + offset).map_err(io::Error::other)?;
        Ok(given.unwrap_or(SocketAddr::new(self.claim.local_addr()?.ip(), port)))
    }

    fn new_bucket(&self, spec: ProcessSpec) -> io::Result<MemberState> {
        let listen = self.own_addr(spec.listen, 1)?;
        let dir = self.dir.join("bucket");
        fs::create_dir_all(&dir)?;
        let args =
            vec!["bucket".into(), format!("--listen={listen}"), format!("--dir={}", dir.display())];
        let client = Client::new(listen);
        Ok(MemberState {
            name: "the bucket".into(),
            args,
            spec,
            client,
            peer_addr: None,
            process: None,
        })
    }

    fn new_host(&self, index: usize, host: HostSpec) -> io::Result<MemberState> {
        let listen = self.own_addr(host.process.listen, 2 + 2 * index)?;
        let peer_addr = self.own_addr(host.peer_listen, 3 + 2 * index)?;
        let (endpoint, url) = self.bucket_location();
        let mut args = vec![
            "host".into(),
            format!("--listen={listen}"),
            format!("--peer-listen={peer_addr}"),
            format!("--bucket={url}"),
            format!("--bucket-endpoint={}", host.bucket_endpoint.unwrap_or(endpoint)),
            format!("--cache={}", self.cache_dir(index).display()),
        ];
        args.extend(self.spec.host_args.iter().cloned());
        let client = Client::new(listen).with_token(&self.spec.token);
        Ok(MemberState {
            name: host.name.unwrap_or_else(|| format!("host-{index}")),
            args,
            spec: host.process,
            client: host.tls.map_or(client.clone(), |tls| client.with_tls(tls)),
            peer_addr: Some(peer_addr),
            process: None,
        })
    }

    fn command(&self, member: Member, state: &MemberState) -> Command {
        let binary = state.spec.binary.as_ref().unwrap_or(&self.spec.binary);
        let mut command = match state.spec.prefix.split_first() {
            None => Command::new(binary),
            Some((program, rest)) => {
                let mut command = Command::new(program);
                command.args(rest).arg(binary);
                command
            }
        };
        for (name, _) in std::env::vars_os() {
            if name.to_str().is_some_and(is_meant_for_the_launcher) {
                command.env_remove(name);
            }
        }
        command
            .args(&state.args)
            .args(&state.spec.args)
            .env("AWS_EC2_METADATA_DISABLED", "true")
            .env("AWS_ACCESS_KEY_ID", &self.spec.access_key_id)
            .env("AWS_SECRET_ACCESS_KEY", &self.spec.secret_access_key);
        if member != Member::Bucket {
            command
                .args(["--name", &state.name])
                // A flag outranks this, and a build that has no such setting ignores it.
                .env("ROOST_ACCEL", "auto")
                .env("ROOST_CLUSTER_KEY", &self.spec.cluster_key)
                .env("ROOST_TOKEN", &self.spec.token);
        }
        command.envs(self.spec.env.iter().chain(&state.spec.env).cloned());
        command
    }
}

impl Drop for Fleet {
    fn drop(&mut self) {
        let hosts = 0..self.host_count();
        // All are killed at once. Each process is then reaped by its own `drop`.
        hosts.clone().for_each(|host| self.signal(host, Signal::KILL));
        if std::thread::panicking() {
            // A test has failed, and the logs are about to go with their directory.
            for host in hosts {
                eprintln!("--- the log of {} ends:\n{}", self.name(host), self.log_tail(host, 30));
            }
        }
    }
}

/// Every flag can be set as `ROOST_<FLAG>`, and the launcher's flags are not its children's.
fn is_meant_for_the_launcher(variable: &str) -> bool {
    variable.starts_with("ROOST_")
        && !matches!(variable, "ROOST_LOG" | "ROOST_LOG_FORMAT" | "ROOST_SABOTAGE")
}

/// Picks an address in 127.0.0.0/8 that no other fleet has, and holds it.
fn claim_loopback_address() -> io::Result<TcpListener> {
    let attempt = || {
        let byte = || rand::random_range(1..=254);
        TcpListener::bind((Ipv4Addr::new(127, byte(), byte(), byte()), CLAIM_PORT))
    };
    (0..16).fold(attempt(), |claim, _| claim.or_else(|_| attempt()))
}
