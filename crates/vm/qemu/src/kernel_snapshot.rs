//! Snapshots of a kernel that has started, and has not yet looked for its disks.
//!
//! Until then a boot is the same for every machine with that kernel and that hardware, and under
//! emulation that is most of it. So a host keeps the state of its first such boot, and later ones go
//! on from there. The guest has no machine until after its snapshot, so nothing of one is in it.

use std::io;
use std::sync::Arc;

use parking_lot::Mutex;
use roost_chunks::{PageRun, Space, runs_of};
use roost_init::protocol::KERNEL_STARTED;
use roost_types::PAGE_BYTES;
use tokio::sync::OnceCell;
use tokio::task::spawn_blocking;

use crate::process::{Qemu, VmConfig};
use crate::tuning::{CONSOLE_READ_INTERVAL, MAX_KERNEL_SNAPSHOT_PAGES, MAX_KERNEL_SNAPSHOTS};

pub struct KernelSnapshot {
    devices: Vec<u8>,
    /// The pages that are not zero, and their bytes.
    runs: Vec<PageRun>,
    bytes: Vec<u8>,
}

/// It is filled by the first boot, with None if a snapshot would be too large.
type Slot = Arc<OnceCell<Option<Arc<KernelSnapshot>>>>;

/// The most recently used come last.
#[derive(Default)]
pub struct KernelSnapshots(Mutex<Vec<(Key, Slot)>>);

/// The kernel, and the hardware but for the sizes of its disks.
type Key = (blake3::Hash, VmConfig);

impl KernelSnapshots {
    pub fn slot(&self, kernel: blake3::Hash, config: VmConfig) -> Slot {
        let volume_pages = config.volume_pages.map(|_| 0);
        let hardware = VmConfig { disk_pages: 0, volume_pages, ..config };
        let key = (kernel, hardware);
        let mut all = self.0.lock();
        let known = all.extract_if(.., |(its, _)| *its == key).next();
        let (key, slot) = known.unwrap_or((key, Slot::default()));
        if all.len() >= MAX_KERNEL_SNAPSHOTS {
            all.remove(0);
        }
        all.push((key, slot.clone()));
        slot
    }
}

/// Runs a new QEMU until its kernel has started, and stops it there.
pub async fn start_kernel(qemu: &Qemu) -> io::Result<()> {
    qemu.qmp.lock().await.run().await?;
    while !qemu.lifecycle.has_printed(KERNEL_STARTED) {
        tokio::time::sleep(CONSOLE_READ_INTERVAL).await;
    }
    qemu.qmp.lock().await.stop().await
}

impl KernelSnapshot {
    /// Saves a guest after [`start_kernel`], unless its memory is too large.
    pub async fn take(qemu: &Qemu) -> io::Result<Option<Arc<Self>>> {
        let devices = qemu.save_devices().await?;
        let mapping = qemu.mapping.clone();
        let copy = move || {
            let written = Vec::from_iter(mapping.scan(&Default::default())?.written.iter());
            if written.len() > MAX_KERNEL_SNAPSHOT_PAGES {
                return Ok(None);
            }
            let (mut pages, mut bytes) = (Vec::new(), Vec::new());
            mapping.read(&written, |numbers, contents| {
                for (&page, content) in numbers.iter().zip(contents) {
                    if *content != [0; PAGE_BYTES] {
                        pages.push(page);
                        bytes.extend_from_slice(content);
                    }
                }
            })?;
            mapping.check_alive()?;
            bytes.shrink_to_fit();
            Ok(Some(Arc::new(Self { devices, runs: runs_of(pages.into_iter()), bytes })))
        };
        spawn_blocking(copy).await?
    }

    /// Puts this state into a QEMU that waits to resume a guest, and into that guest's blank memory.
    pub async fn load(self: Arc<Self>, qemu: &Qemu, memory: &Space) -> io::Result<()> {
        let (snapshot, filled) = (self.clone(), memory.clone());
        let fill = move || {
            let mut rest = &snapshot.bytes[..];
            for run in &snapshot.runs {
                let pages;
                (pages, rest) = rest.split_at(run.count as usize * PAGE_BYTES);
                filled.write(run.first, pages);
            }
        };
        spawn_blocking(fill).await?;
        *qemu.files.source.lock() = Some(memory.clone());
        qemu.files.install(&self.runs);
        qemu.load_devices(self.devices.clone()).await
    }
}
