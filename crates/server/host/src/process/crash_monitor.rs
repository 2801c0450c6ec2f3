//! A second, idle process that outlives a crashed host by a moment, to end its lease.
//!
//! Peers cannot tell a dead host from a slow one, so they wait out a term. This computer's kernel
//! can tell. Nothing rests on the crash monitor: if it dies too, or fails, the term is waited out.
//!
//! Its standard input is the host's pidfd. Its standard output is a socket, on which it is told of
//! [wakes](roost_fence::wakes).

use std::convert::Infallible;
use std::io;
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::net::UnixDatagram;
use std::os::unix::process::CommandExt;
use std::process::{Child, Command, Stdio};

use anyhow::Context;
use roost_fence::Fence;
use roost_fence::wakes::Wakes;
use roost_node::Node;
use roost_store::Bucket;
use roost_types::{Env, IncarnationId, SystemRuntime};
use rustix::event::{PollFd, PollFlags, poll};
use rustix::process::{PidfdFlags, getpid, pidfd_open};

use crate::tuning::{CRASH_MONITOR_TIMEOUT, MAINTENANCE_INTERVAL};

const NAME: &str = "roost-monitor";

/// The host's handle on its crash monitor, which is killed when this is dropped.
pub struct CrashMonitor {
    /// The bucket and, if there is one, its endpoint.
    bucket: Vec<String>,
    /// The end on which wakes arrive. Those that come between two monitors wait in it.
    wakes: UnixDatagram,
    running: Option<(IncarnationId, Child)>,
}

impl CrashMonitor {
    pub fn new(node: &Node, bucket: &str, endpoint: Option<&str>) -> io::Result<Self> {
        let bucket = std::iter::once(bucket).chain(endpoint).map(Into::into).collect();
        let (sender, wakes) = UnixDatagram::pair()?;
        sender.set_nonblocking(true).and(wakes.set_nonblocking(true))?;
        node.fence().wakes().set_crash_monitor(move |owner, wake| {
            drop(sender.send(&serde_json::to_vec(&(owner, wake)).expect("it is plain data")));
        });
        Ok(Self { bucket, wakes, running: None })
    }

    /// Keeps a crash monitor running for each incarnation of `node` in turn.
    pub async fn keep_running(&mut self, env: &Env, node: &Node) -> Infallible {
        loop {
            self.ensure_running(node.incarnation_id());
            env.sleep_coarsely(MAINTENANCE_INTERVAL).await;
        }
    }

    /// Makes sure that a crash monitor is waiting to end the lease of `incarnation`.
    fn ensure_running(&mut self, incarnation: IncarnationId) {
        if let Some((watched, child)) = &mut self.running
            && *watched == incarnation
            && matches!(child.try_wait(), Ok(None))
        {
            return;
        }
        self.stop();
        match self.spawn(incarnation) {
            Ok(child) => self.running = Some((incarnation, child)),
            Err(error) => tracing::warn!(%error, "cannot start the crash monitor"),
        }
    }

    fn spawn(&self, incarnation: IncarnationId) -> io::Result<Child> {
        Command::new("/proc/self/exe")
            .arg0(NAME)
            .arg(incarnation.to_string())
            .args(&self.bucket)
            // It needs the bucket's keys, and none of the fleet's.
            .env_clear()
            .envs(
                std::env::vars_os()
                    .filter(|(name, _)| !name.as_encoded_bytes().starts_with(b"ROOST_")),
            )
            .stdin(pidfd_open(getpid(), PidfdFlags::empty())?)
            .stdout(OwnedFd::from(self.wakes.try_clone()?))
            .stderr(Stdio::null())
            .process_group(0)
            .spawn()
    }

    fn stop(&mut self) {
        if let Some((_, mut child)) = self.running.take() {
            drop(child.kill().and_then(|()| child.wait()));
        }
    }
}

impl Drop for CrashMonitor {
    fn drop(&mut self) {
        self.stop();
    }
}

/// If this process was started as a crash monitor, runs as one and exits.
pub fn main_if_crash_monitor() {
    let mut arguments = std::env::args_os();
    if arguments.next().is_some_and(|name| name == NAME) {
        let outcome = monitor(arguments.filter_map(|argument| argument.into_string().ok()));
        std::process::exit(outcome.is_err().into());
    }
}

fn monitor(mut arguments: impl Iterator<Item = String>) -> anyhow::Result<()> {
    let incarnation: IncarnationId = arguments.next().context("no incarnation")?.parse()?;
    let (bucket, endpoint) = (arguments.next().context("no bucket")?, arguments.next());
    // Keys are kept fresh from now on, so that ending the lease waits for no provider.
    roost_store::Keys::of_process()?;
    let socket = io::stdout().as_fd().try_clone_to_owned()?.into();
    let wakes = wakes_until_death(io::stdin(), &socket)?;
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(async {
        let env = Env::new(SystemRuntime::current());
        let backend = roost_store::connect(&env, &bucket, endpoint.as_deref())?;
        let fence = Fence::new(env.clone(), Bucket::new(env, backend));
        wakes.of(incarnation).into_iter().for_each(|it| fence.wakes().note(incarnation, it));
        Ok(tokio::time::timeout(CRASH_MONITOR_TIMEOUT, fence.end_lease_of_dead(incarnation))
            .await??)
    })
}

/// A pidfd becomes readable when the last thread of its process has exited, and at no other time.
/// So the host cannot send another byte; a pipe would say only that it had closed one.
fn wakes_until_death(host: impl AsFd, socket: &UnixDatagram) -> anyhow::Result<Wakes> {
    let (wakes, mut bytes) = (Wakes::default(), [0; 1024]);
    loop {
        let mut watched = [PollFd::new(&host, PollFlags::IN), PollFd::new(socket, PollFlags::IN)];
        rustix::io::retry_on_intr(|| poll(&mut watched, None))?;
        while let Ok(length) = socket.recv(&mut bytes) {
            let (owner, wake) = serde_json::from_slice(&bytes[..length])?;
            wakes.note(owner, wake);
        }
        if watched[0].revents().contains(PollFlags::IN) {
            return Ok(wakes);
        }
        anyhow::ensure!(watched[0].revents().is_empty(), "the host cannot be watched");
    }
}
