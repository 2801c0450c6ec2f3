//! One QEMU process, and the tasks that serve it. Until it is given a machine it holds nothing of
//! one.

mod config;
mod control_groups;
mod passing_on;
mod qmp;
mod share;
mod turns;

use std::io;
use std::os::fd::{AsFd, OwnedFd};
use std::process::Stdio;
use std::sync::{Arc, OnceLock};

use roost_driver::{Console, Disk, GuestError, Launch};
use rustix::process::Pid;
use serde_json::json;
use tokio::io::{AsyncBufReadExt, AsyncReadExt, BufReader, Interest};
use tokio::net::UnixStream;
use tokio::process::{ChildStderr, Command};
use tokio::sync::{Notify, SetOnce};
use tokio::task::JoinSet;
use tokio::time::{Instant, timeout_at};
use tokio_util::sync::{CancellationToken, DropGuard};

pub use self::config::VmConfig;
pub use self::control_groups::ControlGroups;
use self::passing_on::Child;
pub use self::passing_on::PassedProcess;
use self::qmp::Qmp;
use self::share::Share;
use crate::boot::{AREA_PAGES, Boot};
use crate::jail;
use crate::limits::Rates;
use crate::memory::{FuseFiles, Mapping, STATE};
use crate::nbd::Export;
use crate::net::Network;
use crate::platform::Installed;
use crate::tuning::{CONSOLE_READ_BYTES, CONSOLE_READ_INTERVAL, FULL_SHARE_CPU_TIME};

/// Dropping it kills the process.
pub struct Qemu {
    pub qmp: Arc<tokio::sync::Mutex<Qmp>>,
    pub files: Arc<FuseFiles>,
    pub mapping: Arc<Mapping>,
    pub network: Network,
    pub lifecycle: Lifecycle,
    pub config: VmConfig,
    pub pid: u32,
    /// The host's end of the console, for writing.
    keyboard: std::os::unix::net::UnixStream,
    disks: [Arc<SetOnce<Arc<dyn Disk>>>; 2],
    /// Copies of the host's ends of QMP, standard error, FUSE, the disk, the volume and the network.
    ends: Vec<OwnedFd>,
    _stop_when_dropped: DropGuard,
}

/// How a process is ended, and what is known of its end.
#[derive(Clone, Default)]
pub struct Lifecycle {
    pub stop: CancellationToken,
    /// Cancelled once the process is reaped, and its disks are no longer used.
    pub gone: CancellationToken,
    /// Notified whenever the guest is frozen.
    pub frozen: Arc<Notify>,
    /// Notified to have the process sent SIGCONT.
    pub must_continue: Arc<Notify>,
    /// What this process has printed, its guest included.
    console: Console,
    /// The machine's console, which gets a copy of that output once a machine is assigned.
    machines_console: Arc<OnceLock<Console>>,
}

impl Lifecycle {
    fn print(&self, bytes: &[u8]) {
        [&self.console]
            .into_iter()
            .chain(self.machines_console.get())
            .for_each(|it| it.write(bytes));
    }

    pub fn has_printed(&self, text: &str) -> bool {
        String::from_utf8_lossy(&self.console.read()).contains(text)
    }

    /// Ends the process, and returns the lines that best tell what went wrong with it.
    pub async fn kill_and_diagnose(&self) -> String {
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
    /// The CPU time that the process has had.
    pub fn time_used(&self) -> Option<std::time::Duration> {
        share::time_used(self.pid)
    }

    pub fn cpu_time(&self) -> Option<std::time::Duration> {
        Some(self.usage()?.cpu_time)
    }

    /// See [`Guest::is_idle`](roost_driver::Guest::is_idle).
    pub fn is_idle(&self) -> bool {
        self.qmp.try_lock().is_ok_and(|qmp| qmp.lets_guest_run())
            && roost_driver::is_asleep(self.pid)
    }

    /// What its process uses, unless that is gone.
    pub fn usage(&self) -> Option<roost_driver::ProcessUsage> {
        roost_driver::ProcessUsage::of(self.pid).filter(|_| !self.lifecycle.gone.is_cancelled())
    }

    /// Starts a paused QEMU, which will `boot` or else resume.
    #[roost_types::boxed]
    pub async fn start(
        installed: &Installed,
        config: VmConfig,
        boot: Option<Boot>,
    ) -> io::Result<Self> {
        let (qmp, qemus_qmp) = std::os::unix::net::UnixStream::pair()?;
        let (console, qemus_console) = std::os::unix::net::UnixStream::pair()?;
        let keyboard = console.try_clone()?;
        let (qmp, console) = (register(qmp)?, register(console)?);
        let arguments = config.arguments(boot.as_ref().map(|_| installed.counter_khz));
        let command = jailed_qemu(installed, arguments, qemus_qmp.into(), qemus_console.into());
        let mut child = crate::parent::spawn(command).await?;
        let errors = child.stderr.take().expect("it is a pipe");
        let errors_copy = errors.as_fd().try_clone_to_owned();
        let (pid, child) = (child.id().expect("it has not been waited for"), Child::Started(child));
        let lifecycle = Lifecycle::default();
        let (hand_over, servers) = tokio::sync::oneshot::channel();
        let share = Share::new(pid, config, installed.limits.groups.clone());
        tokio::spawn(supervise(child, share, console, errors, servers, lifecycle.clone()));

        let stop_when_dropped = lifecycle.stop.clone().drop_guard();
        let started = async {
            let ends = qmp.async_io(Interest::READABLE, || jail::receive(&qmp)).await?;
            let copies = passing_on::copy_ends(&qmp, &errors_copy?, &ends)?;
            let boot = boot.unwrap_or_default();
            let files =
                FuseFiles::serve(ends.fuse, config.memory_pages, boot, lifecycle.stop.clone())?;
            let (network, disks) = Default::default();
            let sockets = [ends.disk, ends.volume, ends.network];
            let servers = serve(sockets, &disks, &network, config, installed.limits.rates, true)?;
            drop(hand_over.send(servers));
            let tracker = jail::receive_userfaultfd(&qmp).await?;
            let mut qmp = Qmp::open(qmp).await?;
            if installed.current_version().await.map_err(io::Error::other)? != config.qemu {
                return Err(io::Error::other("QEMU has just been upgraded"));
            }
            if crate::platform::cores() > 1
                && let [only] = qmp.processor_threads().await?[..]
            {
                files.pinning.processor.get_or_init(|| only);
                if let Some(main_loop) = Pid::from_raw(pid as i32).filter(|_| !config.under_kvm) {
                    // Where this is not allowed, the guest only takes more CPU time.
                    let _ = turns::lengthen(main_loop, only);
                }
            }
            let mapping = Mapping::find(pid, config.memory_pages, Some(tracker))?.into();
            let (lifecycle, _stop_when_dropped) = (lifecycle.clone(), stop_when_dropped);
            io::Result::Ok(Self {
                qmp: Arc::new(qmp.into()),
                files,
                mapping,
                network,
                lifecycle,
                config,
                pid,
                keyboard,
                disks,
                ends: copies,
                _stop_when_dropped,
            })
        };
        match started.await {
            Err(error) => {
                Err(io::Error::other(format!("{error}: {}", lifecycle.kill_and_diagnose().await)))
            }
            started => started,
        }
    }

    /// The state of a stopped guest's processors and devices.
    pub async fn save_devices(&self) -> io::Result<Vec<u8>> {
        self.files.state.lock().clear();
        // For all its name, this is QEMU's one way to save all but memory.
        let to = json!({"filename": STATE.path(), "live": false});
        self.qmp.lock().await.call("xen-save-devices-state", to).await?;
        Ok(std::mem::take(&mut self.files.state.lock()))
    }

    /// Begins to load such a state, into a process that has not had a guest.
    pub async fn load_devices(&self, state: Vec<u8>) -> io::Result<()> {
        *self.files.state.lock() = state;
        let from = json!({"uri": format!("file:{}", STATE.path())});
        self.qmp.lock().await.call("migrate-incoming", from).await.map(drop)
    }

    /// Types a line on the console.
    pub fn type_line(&self, line: &str) -> io::Result<()> {
        io::Write::write_all(&mut &self.keyboard, format!("{line}\n").as_bytes())
    }

    /// Waits for a step of a boot. If that fails or is late, this ends the process and says why.
    pub async fn boot_step<T>(
        &self,
        deadline: Instant,
        step: impl Future<Output = io::Result<T>>,
    ) -> Result<T, GuestError> {
        let outcome = self.lifecycle.stop.run_until_cancelled(timeout_at(deadline, step)).await;
        if let Some(Ok(Ok(done))) = outcome {
            return Ok(done);
        }
        let console = self.lifecycle.kill_and_diagnose().await;
        let why = if console.is_empty() { "its console is empty" } else { &console };
        Err(GuestError::Unsupported(format!("it did not boot: {why}")))
    }

    /// Waits until what the guest has written to its volume is durable, or never will be.
    pub async fn settle_volume(&self) {
        if let Some(volume) = self.disks[1].get() {
            let _ = volume.sync().await;
        }
    }

    /// Connects the process to a machine's memory, disks and console.
    pub fn assign(&self, launch: &Launch) {
        self.lifecycle.machines_console.get_or_init(|| launch.console.clone());
        *self.files.source.lock() = Some(launch.memory.clone());
        if self.config.under_kvm {
            tokio::spawn(qmp::watch_health(Arc::downgrade(&self.qmp), self.lifecycle.stop.clone()));
        }
        let pid = self.pid;
        launch.cpu.connect(move || share::time_used(pid));
        for (slot, disk) in self.disks.iter().zip([&launch.disk].into_iter().chain(&launch.volume))
        {
            let _ = slot.set(disk.clone());
        }
    }
}

/// Serves a QEMU its disks and its network.
fn serve(
    [disk, volume, frames]: [OwnedFd; 3],
    disks: &[Arc<SetOnce<Arc<dyn Disk>>>; 2],
    network: &Network,
    config: VmConfig,
    rates: Rates,
    is_new: bool,
) -> io::Result<JoinSet<io::Result<()>>> {
    let (mut servers, throttles) = (JoinSet::new(), rates.for_disks());
    let exports = [
        (disk, AREA_PAGES, Some(config.disk_pages - AREA_PAGES)),
        (volume, 0, config.volume_pages),
    ];
    for ((socket, first_page, pages), disk) in exports.into_iter().zip(disks.clone()) {
        if let Some(pages) = pages {
            let export = Export { disk, first_page, pages, throttles: throttles.clone() };
            servers.spawn(export.serve(register(socket)?, is_new));
        }
    }
    servers.spawn(network.clone().serve(register(frames)?, rates.for_network()));
    Ok(servers)
}

fn jailed_qemu(
    installed: &Installed,
    arguments: Vec<String>,
    qmp: OwnedFd,
    console: OwnedFd,
) -> Command {
    let mut command = Command::new("/proc/self/exe");
    command.arg0(jail::NAME).arg(&installed.program).args(arguments).env_clear().process_group(0);
    command.stdin(qmp).stdout(console).stderr(Stdio::piped());
    command
}

fn register(socket: impl Into<OwnedFd>) -> io::Result<UnixStream> {
    let socket = std::os::unix::net::UnixStream::from(socket.into());
    socket.set_nonblocking(true)?;
    UnixStream::from_std(socket)
}

/// Adds QEMU's own messages to the console, but for a warning that it gives whenever a guest frees memory.
/// That is about the memory file's other users, and there are none.
async fn record_errors(errors: ChildStderr, lifecycle: &Lifecycle) {
    let (mut errors, mut line) = (BufReader::new(errors), Vec::new());
    while let Ok(1..) =
        (&mut errors).take(CONSOLE_READ_BYTES as u64).read_until(b'\n', &mut line).await
    {
        if !String::from_utf8_lossy(&line).contains("Discarding RAM in private file mappings") {
            lifecycle.print(&line);
        }
        line.clear();
        lifecycle.stop.run_until_cancelled(tokio::time::sleep(CONSOLE_READ_INTERVAL)).await;
    }
}

/// Records the console, and ends the process and its servers as soon as any of them ends.
async fn supervise(
    mut child: Child,
    share: impl Future<Output = io::Result<Share>>,
    mut console: UnixStream,
    errors: ChildStderr,
    servers: tokio::sync::oneshot::Receiver<JoinSet<io::Result<()>>>,
    lifecycle: Lifecycle,
) {
    let _gone_when_dropped = lifecycle.gone.drop_guard_ref();
    let errors = record_errors(errors, &lifecycle);
    let record = async {
        let mut bytes = vec![0; CONSOLE_READ_BYTES];
        while let Ok(count @ 1..) = console.read(&mut bytes).await {
            lifecycle.print(&bytes[..count]);
            tokio::time::sleep(CONSOLE_READ_INTERVAL).await;
        }
    };
    let watch = async {
        let share = share.await;
        let mut servers = servers.await.unwrap_or_default();
        let deprioritize = async {
            if let Ok(share) = &share {
                share.lower_while_busy(FULL_SHARE_CPU_TIME, &lifecycle.frozen).await;
            }
            std::future::pending().await
        };
        tokio::select! {
            biased;
            () = lifecycle.stop.cancelled() => {}
            status = child.wait_continuing(&lifecycle.must_continue) => tracing::debug!(?status, "QEMU has exited"),
            Some(ended) = servers.join_next() => tracing::debug!(?ended, "QEMU cannot be served"),
            () = deprioritize => {}
        }
        lifecycle.stop.cancel();
        // An error means that it has gone already.
        let _ = child.kill().await;
        servers.shutdown().await;
    };
    tokio::join!(record, errors, watch);
}
