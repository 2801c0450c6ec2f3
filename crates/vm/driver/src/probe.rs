//! The driver for the `probe` image: each guest is a process.
//!
//! The [`nursery`] makes blank processes, which know nothing of any machine, and [`spares`] keeps a
//! few ready. A start takes one, which maps its [`frames`] while [`preload`] fills them with the
//! working set. Then one task, the [`supervisor`], looks after the guest until it is gone, and the
//! [`pager`] supplies any other page through a userfaultfd.

mod buffers;
mod channel;
mod connection;
mod conversation;
mod frames;
mod kernel;
mod nursery;
mod pager;
mod preload;
mod process;
mod spares;
mod supervisor;

use std::sync::Arc;

use async_trait::async_trait;
use roost_chunks::prefetch::{History, WorkingSet};
use roost_chunks::{ReadError, Space};
use roost_probe::channel::{self as protocol, Assignment, MAPPED_PAGES, Sizes, ToGuest};
use roost_types::Settings;
use roost_types::codec::Format;
use serde::{Deserialize, Serialize};

use self::buffers::Buffers;
use self::conversation::Disks;
use self::frames::FramePool;
use self::nursery::{Blank, Nursery};
use self::pager::Pager;
use self::preload::Preload;
use self::spares::Spares;
use crate::{DiskError, Driver, Guest, GuestError, Launch};

/// Runs `probe` guests. It needs Linux 6.7, and no privilege.
pub struct ProbeDriver {
    nursery: Arc<Nursery>,
    spares: Option<Spares>,
    frames: Arc<FramePool>,
    buffers: Arc<Buffers>,
}

impl ProbeDriver {
    /// Makes the driver, and tries a guest out, so that a kernel which lacks something is reported
    /// now and not at the first request.
    pub async fn new() -> Result<Self, GuestError> {
        let nursery = Arc::new(Nursery::new()?);
        let blank = nursery.hatch().await?;
        let tried = blank.memory.try_out();
        blank.process.kill().await;
        tried.map_err(|error| {
            GuestError::Unsupported(format!(
                "a guest's memory cannot be inspected ({error}); Roost needs Linux 6.7 or later, \
                 /proc, and kernel.yama.ptrace_scope of 0 or 1"
            ))
        })?;
        Ok(Self { nursery, spares: None, frames: FramePool::new(), buffers: Arc::default() })
    }

    /// Keeps this many guests started ahead of need. Each still runs one machine, once.
    #[must_use]
    pub fn with_spares(self, count: usize) -> Self {
        Self { spares: Some(Spares::keep(count, self.nursery.clone())), ..self }
    }

    async fn blank(&self) -> Result<Blank, GuestError> {
        if let Some(blank) = self.spares.as_ref().and_then(Spares::take) {
            return Ok(blank);
        }
        metrics::counter!("roost_guest_forks_awaited_total").increment(1);
        self.nursery.hatch().await
    }

    /// A guest that has been told its machine and has its working set, or none if that is lost.
    async fn prepare(
        &self,
        assignment: &Assignment,
        memory: &Space,
        working_set: WorkingSet,
    ) -> Result<Option<(Blank, Arc<Preload>)>, GuestError> {
        let blank = self.blank().await?;
        let preload =
            Preload::new(memory.clone(), working_set, &self.frames).map_err(unavailable)?;
        // It touches no saved memory before its first request, so it can map the frames meanwhile.
        let launch = protocol::frame(&ToGuest::Launch(assignment.clone(), preload.layout()));
        let sent = blank.channel.send_bytes(&launch, Some(preload.frames.descriptor())).await;
        sent.map_err(unavailable)?;
        Ok(forgive(preload.fill(&self.buffers).await)?.map(|()| (blank, preload)))
    }
}

#[async_trait]
impl Driver for ProbeDriver {
    async fn start(&self, launch: Launch) -> Result<Arc<dyn Guest>, GuestError> {
        let Launch { name, settings, memory, disk, volume, resume, outbound: _, console } = launch;
        if settings.image.as_str() != Settings::PROBE_IMAGE {
            return Err(GuestError::Unsupported(format!("no driver runs {}", settings.image)));
        }
        if !(1..=MAPPED_PAGES).contains(&memory.pages()) {
            return Err(GuestError::Unsupported(format!("{} pages of memory", memory.pages())));
        }
        let state = resume.as_deref().map(DeviceState::decode).transpose();
        let state = state.map_err(|error| GuestError::Unsupported(error.to_string()))?;
        let sizes = Sizes {
            memory_pages: memory.pages(),
            disk_pages: disk.pages(),
            volume_pages: volume.as_ref().map_or(0, |volume| volume.pages()),
        };
        let assignment = Assignment { name: name.clone(), boot: state.is_none(), sizes };
        let history = state.map(|state| state.history).unwrap_or_default();

        let mut working_set =
            forgive(preload::recall(&memory, &history).await)?.unwrap_or_default();
        let (blank, preload) = loop {
            // The second time round there is nothing to read, and so nothing to lose.
            let working_set = std::mem::take(&mut working_set);
            if let Some(prepared) = self.prepare(&assignment, &memory, working_set).await? {
                break prepared;
            }
        };
        let Blank { process, memory, channel, inbox, connection } = blank;
        let pager = Pager::new(memory, preload, self.buffers.clone());

        let disks = Disks { disk, volume };
        let parts = supervisor::Parts { name, console, process, channel, inbox, pager, disks };
        Ok(Arc::new(supervisor::start(parts, connection, self.nursery.clone())))
    }
}

/// A probe has no devices. What it saves beside its memory is how to wake it quickly.
#[derive(Serialize, Deserialize)]
struct DeviceState {
    history: History,
}

impl Format for DeviceState {
    const NAME: &'static str = "a probe's device state";
    const VERSION: u8 = 1;
}

/// Why a guest that nobody asked to stop cannot go on.
#[derive(Debug, thiserror::Error)]
enum Failure {
    #[error("it exited")]
    Exited,
    #[error("it broke the rules of its channel: {0}")]
    Misbehaved(String),
    #[error("a page of its memory cannot be had: {0}")]
    Memory(#[from] roost_chunks::ReadError),
    #[error("its disk failed: {0}")]
    Disk(#[from] DiskError),
    #[error("a system call on it failed: {0}")]
    System(#[from] std::io::Error),
}

/// What was read ahead, if it could be. A lost page is no reason to refuse a guest that may never
/// want it.
fn forgive<T>(read: Result<T, ReadError>) -> Result<Option<T>, GuestError> {
    match read {
        Ok(read) => Ok(Some(read)),
        Err(error) if error.is_retryable() => Err(error.into()),
        Err(error) => {
            tracing::warn!(%error, "a working set cannot be read; its guest starts without it");
            Ok(None)
        }
    }
}

/// Whether the kernel is merely short of something.
fn is_shortage(error: &std::io::Error) -> bool {
    matches!(error.raw_os_error(), Some(libc::EAGAIN | libc::EMFILE | libc::ENFILE | libc::ENOMEM))
}

fn unavailable(error: impl ToString) -> GuestError {
    GuestError::Unavailable(error.to_string())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn fixtures() {
        use roost_fixtures::{Kept, check_format};

        check_format::<DeviceState>("probe-device-state", Kept::Stored);
    }
}
