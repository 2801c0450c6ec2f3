//! One QEMU process, and the tasks that serve it. Until it is given a machine it holds nothing of one.

use std::io;
use std::os::fd::OwnedFd;
use std::process::Stdio;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use roost_driver::{Console, Disk, Launch};
use tokio::io::{AsyncReadExt, Interest};
use tokio::net::UnixStream;
use tokio::process::{Child, Command};
use tokio::sync::SetOnce;
use tokio::task::JoinSet;
use tokio_util::sync::{CancellationToken, DropGuard};

use crate::boot::{AREA_PAGES, Boot};
use crate::jail;
use crate::memory::{Files, Mapping, Source};
use crate::nbd::Export;
use crate::net::Network;
use crate::platform::Installed;
use crate::priority;
use crate::qmp::Monitor;
use crate::shape::Shape;

/// How much of the console is read at a time.
const CONSOLE_BYTES: usize = 8192;
/// The pause after each read of it, so that a guest that floods it slows only itself.
const CONSOLE_PAUSE: Duration = Duration::from_millis(2);

/// Dropping it kills the process.
pub struct Qemu {
    pub monitor: tokio::sync::Mutex<Monitor>,
    pub files: Arc<Files>,
    pub mapping: Arc<Mapping>,
    pub network: Network,
    pub life: Life,
    disks: [Arc<SetOnce<Arc<dyn Disk>>>; 2],
    _stop_when_dropped: DropGuard,
}

/// How a process is ended, and what is known of its end.
#[derive(Clone, Default)]
pub struct Life {
    pub stop: CancellationToken,
    /// Cancelled once the process is reaped, and its disks are no longer used.
    pub gone: CancellationToken,
    /// What this process has printed, its guest included.
    console: Console,
    /// Gets a copy of that, once there is a machine.
    machines_console: Arc<OnceLock<Console>>,
}

impl Life {
    /// Ends the process, and returns the lines that best tell what went wrong with it.
    pub async fn last_words(&self) -> String {
        self.stop.cancel();
        self.gone.cancelled().await;
        let console = String::from_utf8_lossy(&self.console.read()).into_owned();
        let lines: Vec<_> = console.lines().filter(|line| !line.trim().is_empty()).collect();
        // After a panic's first line come pages of registers.
        let panic = lines.iter().position(|line| line.contains("Kernel panic"));
        let end = panic.map_or(lines.len(), |at| at + 1);
        let printable =
            |line: &&str| line.chars().filter(|it| !it.is_control()).take(200).collect();
        lines[end.saturating_sub(3)..end].iter().map(printable).collect::<Vec<String>>().join(" | ")
    }
}

impl Qemu {
    /// Starts a paused QEMU, which will `boot` or else resume.
    pub async fn start(
        installed: &Installed,
        shape: Shape,
        boot: Option<Boot>,
    ) -> io::Result<Self> {
        let (monitor, qemus_monitor) = std::os::unix::net::UnixStream::pair()?;
        let (console, qemus_console) = std::os::unix::net::UnixStream::pair()?;
        let (monitor, console) = (register(monitor)?, register(console)?);
        let child = Command::new("/proc/self/exe")
            .arg0(jail::NAME)
            .arg(&installed.program)
            .args(shape.arguments(boot.as_ref().map(|_| installed.platform.counter_khz)))
            .env_clear()
            .process_group(0)
            .stdin(Stdio::from(OwnedFd::from(qemus_monitor)))
            .stdout(Stdio::from(OwnedFd::from(qemus_console.try_clone()?)))
            .stderr(Stdio::from(OwnedFd::from(qemus_console)))
            .spawn()?;
        let pid = child.id().expect("it has not been waited for");
        let life = Life::default();
        let (hand_over, servers) = tokio::sync::oneshot::channel();
        tokio::spawn(supervise(child, console, servers, life.clone()));

        let stop_when_dropped = life.stop.clone().drop_guard();
        let started = async {
            let ends = monitor.async_io(Interest::READABLE, || jail::receive(&monitor)).await?;
            let boot = boot.unwrap_or_default();
            let files = Files::serve(ends.fuse, shape.memory_pages, boot, life.stop.clone())?;
            let (network, mut servers) = (Network::default(), JoinSet::new());
            let disks = [Arc::default(), Arc::default()];
            let exports = [
                (ends.disk, AREA_PAGES, Some(shape.disk_pages - AREA_PAGES)),
                (ends.volume, 0, shape.volume_pages),
            ];
            for ((socket, first_page, pages), disk) in exports.into_iter().zip(disks.clone()) {
                if let Some(pages) = pages {
                    servers.spawn(Export { disk, first_page, pages }.serve(register(socket)?));
                }
            }
            servers.spawn(network.clone().serve(register(ends.network)?));
            drop(hand_over.send(servers));
            let monitor = Monitor::open(monitor).await?.into();
            let mapping = Mapping::find(pid, shape.memory_pages)?.into();
            let (life, _stop_when_dropped) = (life.clone(), stop_when_dropped);
            io::Result::Ok(Self {
                monitor,
                files,
                mapping,
                network,
                life,
                disks,
                _stop_when_dropped,
            })
        };
        match started.await {
            Err(error) => Err(io::Error::other(format!("{error}: {}", life.last_words().await))),
            started => started,
        }
    }

    /// Gives it its machine.
    pub fn assign(&self, launch: &Launch) {
        self.life.machines_console.get_or_init(|| launch.console.clone());
        *self.files.source.lock() = Some(Source::new(launch.memory.clone()));
        for (slot, disk) in self.disks.iter().zip([&launch.disk].into_iter().chain(&launch.volume))
        {
            let _ = slot.set(disk.clone());
        }
    }
}

fn register(socket: impl Into<OwnedFd>) -> io::Result<UnixStream> {
    let socket = std::os::unix::net::UnixStream::from(socket.into());
    socket.set_nonblocking(true)?;
    UnixStream::from_std(socket)
}

/// Ends all of it as soon as any part ends.
async fn supervise(
    mut child: Child,
    mut console: UnixStream,
    servers: tokio::sync::oneshot::Receiver<JoinSet<io::Result<()>>>,
    life: Life,
) {
    let _gone_when_dropped = life.gone.drop_guard_ref();
    let record = async {
        let mut bytes = vec![0; CONSOLE_BYTES];
        while let Ok(count @ 1..) = console.read(&mut bytes).await {
            for kept in [&life.console].into_iter().chain(life.machines_console.get()) {
                kept.write(&bytes[..count]);
            }
            tokio::time::sleep(CONSOLE_PAUSE).await;
        }
    };
    let watch = async {
        let mut servers = servers.await.unwrap_or_default();
        let pid = child.id().expect("it has not been waited for");
        let give_way = async {
            priority::lower_after(pid, priority::ALLOWANCE).await;
            std::future::pending().await
        };
        tokio::select! {
            biased;
            () = life.stop.cancelled() => {}
            status = child.wait() => tracing::debug!(?status, "QEMU has exited"),
            Some(ended) = servers.join_next() => tracing::debug!(?ended, "QEMU cannot be served"),
            () = give_way => {}
        }
        life.stop.cancel();
        // An error means that it has gone already.
        let _ = child.kill().await;
        servers.shutdown().await;
    };
    tokio::join!(record, watch);
}
