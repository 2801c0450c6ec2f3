//! The interface between a host and any kind of guest.

use std::any::Any;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use roost_chunks::{PageRun, ReadError, Space};
use roost_types::egress::Egress;
use roost_types::{Drivers, Name, Platform, ServiceCounts, Settings, Software};
use tokio::io::{AsyncRead, AsyncWrite};

use crate::Console;

/// A root disk or a volume, as a guest uses it.
///
/// A driver asks only for pages in range. Reads and writes may be made while a sync is waiting, and
/// any call may be dropped when the guest is stopped. Trouble that will pass is for the disk to
/// wait out: after any [`DiskError`] the driver stops the guest.
#[async_trait]
pub trait Disk: Send + Sync + 'static {
    /// Its size.
    fn pages(&self) -> u64;

    /// Whether it is known to hold nothing but zeros.
    fn is_blank(&self) -> bool {
        false
    }

    /// Fills `out` with the runs' pages, one after another.
    async fn read(&self, runs: &[PageRun], out: &mut [u8]) -> Result<(), DiskError>;

    /// Writes whole pages. It may wait, to hold back a guest that writes too fast.
    async fn write(&self, first: u64, data: &[u8]) -> Result<(), DiskError>;

    /// For a volume, returns once earlier writes are durable, however long that takes. For a root
    /// disk, at once.
    async fn sync(&self) -> Result<(), DiskError>;
}

/// Why a disk can serve its guest no longer.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
pub struct DiskError(pub String);

impl From<ReadError> for DiskError {
    fn from(error: ReadError) -> Self {
        Self(error.to_string())
    }
}

/// What a guest's own traffic to the outside must pass.
#[async_trait]
pub trait Gate: Send + Sync + 'static {
    /// Whether the machine may have such traffic at all. That can change while its guest runs.
    fn is_allowed(&self) -> bool;

    /// The machine's rules for that traffic, if it has any. They can change too.
    fn rules(&self) -> Option<Arc<Egress>> {
        None
    }

    /// The [rules in effect](Egress::in_effect) for what outlasts a guest. Unlike the two above, this
    /// follows a machine that has left the host. A deleted one keeps its last.
    async fn lasting_rules(&self) -> Option<Arc<Egress>> {
        Egress::in_effect(self.is_allowed(), self.rules())
    }

    /// The project whose secrets those rules mean, unless they mean the operator's.
    fn project(&self) -> Option<&Name> {
        None
    }

    /// Waits until bytes that the guest has *already* produced may leave. False if they never may.
    async fn cleared(&self) -> bool;
}

/// Environment variables and their values.
pub type Variables = &'static [(&'static str, &'static str)];

/// Tells the date, in milliseconds since 1970.
pub type Clock = Arc<dyn Fn() -> u64 + Send + Sync>;

/// All that a guest is started from.
pub struct Launch {
    /// The machine's name.
    pub name: Name,
    /// Its settings, with the shape that this guest is to have.
    pub settings: Settings,
    /// Its memory. The driver reads it at any time, and writes it only as it boots, in a capture and in
    /// [`Guest::copy_ahead`].
    pub memory: Space,
    /// Shows whether it is at work while it starts.
    pub cpu: crate::CpuMeter,
    /// Its root disk.
    pub disk: Arc<dyn Disk>,
    /// Its volume.
    pub volume: Option<Arc<dyn Disk>>,
    /// The device state from [`Guest::capture`]. `None` boots, and `memory` is then all zeros.
    pub resume: Option<Bytes>,
    /// The way out, for connections of its own.
    pub outbound: Option<Arc<dyn Gate>>,
    /// Where what it prints goes.
    pub console: Console,
    /// What its clock is set by, unless that is this computer's wall clock.
    pub clock: Option<Clock>,
    /// How much longer than usual a boot may take.
    pub extra_boot_time: std::time::Duration,
}

/// The memory of a host's computer, or of its control group if that has less.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct HostMemory {
    /// All of it.
    pub total_bytes: u64,
    /// How much more can be used before the kernel has to swap or kill.
    pub available_bytes: u64,
}

/// What a host and its guests use up besides memory.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct HostHandles {
    /// The file descriptors of the host's process.
    pub descriptors: Allowance,
    /// Processes and threads.
    pub tasks: Allowance,
}

/// A limit on a number of things.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Allowance {
    /// The limit.
    pub total: u64,
    /// How many more there may be.
    pub available: u64,
}

impl Allowance {
    /// A limit of `total`, of which so many are `used`.
    pub fn of(total: u64, used: u64) -> Self {
        Self { total, available: total.saturating_sub(used) }
    }
}

/// A guest whose processors can be stopped at any moment, and without its help, so that it takes no
/// more memory.
pub trait Haltable: Send + Sync {
    /// Tells it from the driver's other guests.
    fn id(&self) -> u64;

    /// How much of the computer's memory it has, unless it is gone. This takes some microseconds.
    fn resident_bytes(&self) -> Option<u64>;

    /// Halts it, or lets it go on with its clock set. This must not block. To every other call, a halted
    /// guest is one that has hung: it neither syncs nor parks, but its memory can be copied.
    fn set_halted(&self, is_halted: bool);
}

/// Starts guests of one kind.
#[async_trait]
pub trait Driver: Send + Sync + 'static {
    /// What it can run besides probes.
    fn drivers(&self) -> Drivers {
        Drivers::NONE
    }

    /// What it would boot a Linux guest on. This is asked often, so it must not block.
    fn platform(&self) -> Option<Platform> {
        None
    }

    /// The memory that guests run in, if that is known. This takes some microseconds.
    fn memory(&self) -> Option<HostMemory> {
        None
    }

    /// The descriptors and tasks that are left, if that is known. Near a limit this takes milliseconds.
    fn handles(&self) -> Option<HostHandles> {
        None
    }

    /// All the guests that it can halt, with those that are still starting and those of builds.
    fn haltable_guests(&self) -> Vec<Arc<dyn Haltable>> {
        Vec::new()
    }

    /// Fetches and installs the working set, and starts the guest. If this fails or is dropped, no
    /// guest is left running and the saved state is untouched.
    async fn start(&self, launch: Launch) -> Result<Arc<dyn Guest>, GuestError>;

    /// Takes the machine's guest from before the host's restart in place, if there is one.
    fn take_kept(&self, _machine: &Name) -> Option<Box<dyn KeptGuest>> {
        None
    }
}

/// A stopped guest that has outlasted its host's restart in place. Dropping it kills it.
#[async_trait]
pub trait KeptGuest: Send {
    /// Gives it, frozen, if it is stopped at the very capture that `launch` would resume.
    async fn adopt(self: Box<Self>, launch: Launch) -> Option<Arc<dyn Guest>>;
}

/// A stream of bytes both ways.
pub trait Io: AsyncRead + AsyncWrite + Send + Unpin {
    /// What is written next begins a request, which must reach the guest in this time or never. A
    /// stream on which bytes could wait holds them back, and breaks when the time is up.
    fn deliver_within(&mut self, _: Duration) {}

    /// Whether that request seems to lie untouched, on a stream that would drop it if closed.
    fn is_unread(&self) -> bool {
        false
    }

    /// How many written bytes the guest has yet to take, on a stream that may lose them once it is
    /// dropped or its guest sleeps. A flush waits until there are none, and fails if they are lost.
    fn queued_bytes(&self) -> usize {
        0
    }

    /// Makes it end in a reset, if its guest can tell that from a close.
    fn reset(&self) {}

    /// Says whether more of a request's body is to be written. While it is, whatever ends the
    /// stream resets it, so that the guest does not take a part for the whole.
    fn set_unfinished(&self, _: bool) {}

    /// Makes it one of its guest's [`LastingConnections`].
    fn mark_lasting(&self) {}
}

/// The connections that a frozen guest can keep: its own, and those that were [marked](Io::mark_lasting).
#[async_trait]
pub trait LastingConnections: Send + Sync {
    /// A count that grows whenever one of them opens, carries something or ends.
    fn traffic(&self) -> u64;

    /// Like [`Guest::hang_up`], but these connections only stand still until a resume or a thaw. If the
    /// guest ends first, they are reset.
    fn hold(&self);

    /// Whether any is being held.
    fn are_held(&self) -> bool;

    /// Completes once one that is held has something for the guest, or from it.
    async fn stirred(&self);
}

impl Io for tokio::net::UnixStream {}

/// A connection to a port of a guest.
pub type Stream = Box<dyn Io>;

/// One machine's process, which may be frozen and thawed many times. Dropping it kills it.
#[async_trait]
pub trait Guest: Any + Send + Sync {
    /// Connects to a port, or to the image's default one. Many connections may be kept open.
    async fn connect(&self, port: Option<u16>) -> Result<Stream, GuestError>;

    /// Says that an HTTP server on this port has answered, and that its next request may need a new
    /// connection. The guest may have one ready by then, which nobody has used.
    fn open_ahead(&self, _port: Option<u16>) {}

    /// What it booted on, unless its memory can be resumed anywhere.
    fn platform(&self) -> Option<Platform> {
        None
    }

    /// What its host supplied at its boot, unless it is a probe or a host of format 6 booted it.
    fn software(&self) -> Option<Software> {
        None
    }

    /// The CPU time that it has used, if that is known. This takes some microseconds.
    fn cpu_time(&self) -> Option<Duration> {
        None
    }

    /// How many processors it has, if it can tell when it [is idle](Guest::is_idle).
    fn cpus(&self) -> Option<u32> {
        None
    }

    /// Whether it is free to run at this instant, and has nothing to do. This takes some tens of microseconds.
    fn is_idle(&self) -> bool {
        false
    }

    /// What its process uses, unless that is gone.
    fn usage(&self) -> Option<crate::ProcessUsage> {
        None
    }

    /// Whether it has been [halted](Haltable::set_halted).
    fn is_halted(&self) -> bool {
        false
    }

    /// Whether the connections that it has left are to be kept for clients with a token.
    fn is_crowded(&self) -> bool {
        false
    }

    /// Whether its ports may have servers that are not Roost's own.
    fn runs_any_server(&self) -> bool {
        false
    }

    /// How long a connection may be kept with nothing to do, unless that is for ever.
    fn idle_connection_limit(&self) -> Option<Duration> {
        None
    }

    /// Has the guest keep this shell command running from now on, in place of any other. This is
    /// called at every wake, so it must cost next to nothing if the guest knows already.
    fn declare_service(&self, _command: Option<&str>, _counts: ServiceCounts) {}

    /// Begins whatever its machine's egress rules need inside the guest. This too is called at every wake.
    fn follow_rules(&self) {}

    /// Waits until that is done, and gives the variables that a new command needs for it.
    async fn prepare_for_command(&self) -> Variables {
        &[]
    }

    /// Whether the guest may have asked not to be taken for idle. This takes a short, bounded
    /// time.
    async fn is_busy(&self) -> bool {
        false
    }

    /// Whether it holds writes to its disks back in its memory.
    fn has_caches(&self) -> bool {
        false
    }

    /// Has the guest write what it has cached to its disks, however long that takes. A capture does
    /// not wait for this, and its disks are of use without its memory only if this came first.
    async fn flush_caches(&self) -> Result<(), GuestError> {
        Ok(())
    }

    /// Like [`Guest::flush_caches`], but if another filesystem is slow, only the root disk is waited for.
    async fn flush_root_cache(&self) -> Result<(), GuestError> {
        self.flush_caches().await
    }

    /// Whether its last capture, or else the one that it was resumed from, may hold files that the disks
    /// lack. A program can write one between any sync and the pause, and only the guest can tell that none has.
    fn was_saved_with_cached_files(&self) -> bool {
        false
    }

    /// Like [`Guest::flush_caches`], for a guest that is then killed. Its programs may be kept from
    /// writing more. If it is not killed after all, they soon run on by themselves.
    async fn flush_caches_to_end(&self) -> Result<(), GuestError> {
        self.flush_caches().await
    }

    /// The guest is about to sleep: closes its connections, if it would otherwise wake with them.
    /// Returns whether it has. It takes new ones again after a resume or a thaw.
    fn hang_up(&self) -> bool {
        false
    }

    /// Those of its connections that it can keep while it is frozen, if it can keep any.
    fn lasting_connections(&self) -> Option<&dyn LastingConnections> {
        None
    }

    /// Pauses the guest with no disk call in flight, writes the pages that have changed since the
    /// start or the last capture into its memory, sets the working set, and returns the device
    /// state. The guest stays paused, at a point from which no two copies draw the same random numbers.
    ///
    /// This waits for as long as the guest is busy. The caller may drop it at any point, and then
    /// kills or resumes the guest, which has lost nothing. After a capture that failed or was
    /// dropped, the memory may hold pages of two moments, and must not be saved until another has
    /// succeeded.
    async fn capture(&self) -> Result<Bytes, GuestError>;

    /// A [`Guest::capture`] of a guest that has to leave its host, which does not wait long for that point.
    /// It also says whether the guest got there.
    async fn capture_anyway(&self) -> Result<(Bytes, bool), GuestError> {
        Ok((self.capture().await?, true))
    }

    /// Whether a flush of its root disk should save its memory too. A guest that writes to its disk
    /// unasked could otherwise never be resumed after a crash.
    fn flushes_memory(&self) -> bool {
        false
    }

    /// Writes about `max_pages` at most of the pages that have changed into its memory, while the
    /// guest runs. Returns whether a capture would now find no more than that. The memory is then
    /// of no one moment, as after a capture that failed.
    async fn copy_ahead(&self, _max_pages: usize) -> Result<bool, GuestError> {
        Ok(true)
    }

    /// The same, however much has changed. [`Guest::copy_ahead`] may refuse what is not worth its cost,
    /// but a host that has no memory for a whole capture has no other way.
    async fn copy_ahead_anyway(&self, max_pages: usize) -> Result<bool, GuestError> {
        self.copy_ahead(max_pages).await
    }

    /// Like [`Guest::copy_ahead_anyway`], but it copies however few pages have changed, if that makes the
    /// next capture much shorter. Returns their weight.
    async fn copy_changes(&self, _max_pages: usize) -> Result<usize, GuestError> {
        Ok(0)
    }

    /// A [`Guest::capture`] that nobody has asked for, of a guest that will run on. It does nothing
    /// that can be left out. It fails rather than save a state whose copy would draw the random
    /// numbers that this guest is about to.
    async fn capture_briefly(&self) -> Result<Bytes, GuestError> {
        self.capture().await
    }

    /// Sends its process SIGCONT, in case somebody has stopped that.
    fn continue_process(&self) {}

    /// Lets the guest run on after a capture. It does nothing to one that is not paused. Connections may be
    /// opened once it has first been polled.
    async fn resume(&self) -> Result<(), GuestError>;

    /// Keeps a guest that has just been captured, as a cache of that capture. Until it is thawed it
    /// uses no CPU, makes no [`Disk`] call, writes nothing to its memory and sends nothing.
    ///
    /// The machine's requests wait for this, so slow work belongs in the background.
    /// After an error the caller kills the guest, which has lost nothing.
    async fn freeze(&self) -> Result<(), GuestError> {
        Ok(())
    }

    /// How much of the computer's memory a frozen guest keeps. This may fall while it is frozen,
    /// and is asked often, so it must not block.
    fn frozen_bytes(&self) -> u64;

    /// How much of that [`Guest::shrink`] would give back. This must not block either.
    fn spare_bytes(&self) -> u64 {
        0
    }

    /// Has a frozen guest give back its spare memory in the background, at some cost to its next
    /// wake. [`Guest::frozen_bytes`] falls at once. A guest that then cannot do it ends.
    fn shrink(&self) {}

    /// Lets a frozen guest run on, with its clock set, and returns once it takes connections.
    ///
    /// After an error the caller kills the guest, and resumes the capture in a new one. That costs
    /// an epoch only if this guest has written to its disks meanwhile.
    async fn thaw(&self) -> Result<(), GuestError> {
        self.resume().await
    }

    /// Returns once the guest is gone and will make no more [`Disk`] calls, whatever its state.
    async fn kill(&self);

    /// Completes when the guest is gone, for whatever reason.
    async fn exited(&self);
}

/// What went wrong, by what the caller should do.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum GuestError {
    /// A shortage that will pass: the bucket is away, or the host is out of processes or
    /// descriptors. Nothing was changed. Try again.
    #[error("the guest cannot be run just now: {0}")]
    Unavailable(String),
    /// Too many others are waiting for the same thing. Nothing was changed. Try again, but not at
    /// once.
    #[error("the guest cannot be run just now: {0}")]
    Overloaded(String),
    /// This host cannot run this machine, and trying again will not help: an unknown image or
    /// device state, or a kernel that lacks something. Nothing was changed.
    #[error("this host cannot run the guest: {0}")]
    Unsupported(String),
    /// The bucket has lost or spoilt a pack that the guest needs, so no host can run it. Nothing was
    /// changed.
    #[error("{0}")]
    Damaged(String),
    /// The saved memory is of no use on this host, but the guest could boot. Nothing was changed.
    #[error("its memory cannot be resumed here: {0}")]
    CannotResume(String),
    /// The same, of memory that is still its image's. So a boot costs the machine only time.
    #[error("its image's snapshot is not used here: {0}")]
    StaleImage(String),
    /// Nothing listens on that port. The guest is well.
    #[error("nothing in the guest listens on port {0}")]
    NoSuchPort(u16),
    /// The guest has ended, and what it had not saved is lost.
    #[error("the guest has ended")]
    Gone,
}

impl GuestError {
    /// An [`Unavailable`](Self::Unavailable) with this cause.
    pub fn unavailable(cause: impl ToString) -> Self {
        Self::Unavailable(cause.to_string())
    }

    /// Whether the same call may succeed later.
    pub fn is_retryable(&self) -> bool {
        matches!(self, Self::Unavailable(_) | Self::Overloaded(_))
    }
}

/// Why a guest's working set could not be read ahead.
impl From<ReadError> for GuestError {
    fn from(error: ReadError) -> Self {
        match error {
            ReadError::Overloaded(_) => Self::Overloaded(error.to_string()),
            _ if error.is_retryable() => Self::Unavailable(error.to_string()),
            _ if error.is_damage() => Self::Damaged(error.to_string()),
            _ => Self::Unsupported(error.to_string()),
        }
    }
}
