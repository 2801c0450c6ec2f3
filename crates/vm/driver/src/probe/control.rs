//! The host's side of a running guest's control channel, which serves its disks and pauses it. The
//! guest is not trusted, so each of its messages is checked.

use std::convert::Infallible;
use std::os::fd::OwnedFd;
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use roost_chunks::PageRun;
use roost_probe::channel::{Device, Inbox, MAX_TRANSFER_PAGES, ToGuest, ToHost};
use roost_types::PAGE_BYTES;
use tokio::sync::{Notify, mpsc, oneshot};

use super::channel::Channel;
use super::failure::Failure;
use crate::Disk;
use crate::tuning::QUEUE_DEPTH;

/// A message, and the descriptor that goes with it.
pub type Outgoing = (ToGuest, Option<OwnedFd>);

/// A machine's block devices.
pub struct Disks {
    pub disk: Arc<dyn Disk>,
    pub volume: Option<Arc<dyn Disk>>,
}

impl Disks {
    /// The device, if it has all of `runs` and they fit in one message.
    fn checked(&self, device: Device, runs: &[PageRun]) -> Result<&dyn Disk, Failure> {
        let disk = match device {
            Device::Disk => &self.disk,
            Device::Volume => self.volume.as_ref().ok_or_else(|| violation("it has no volume"))?,
        };
        let inside = |run: &PageRun| run.count > 0 && run.end() <= disk.pages();
        if !runs.iter().all(inside) || pages_in(runs) > MAX_TRANSFER_PAGES.into() {
            return Err(violation("it named pages that it may not"));
        }
        Ok(&**disk)
    }
}

#[derive(Default)]
struct State {
    /// Told when the guest pauses, if it has been asked to.
    pausing: Option<oneshot::Sender<()>>,
    paused: bool,
    syncing: bool,
}

/// The host's side of one guest's channel.
pub struct Control {
    channel: Channel,
    disks: Disks,
    outbox: mpsc::Sender<Outgoing>,
    sync_wanted: Notify,
    /// Shared by futures of one task; the lock is never contended.
    state: Mutex<State>,
}

impl Control {
    /// Also returns what [`Control::run`] is to send.
    pub fn new(channel: Channel, disks: Disks) -> (Self, mpsc::Receiver<Outgoing>) {
        let (outbox, outgoing) = mpsc::channel(QUEUE_DEPTH);
        let (sync_wanted, state) = Default::default();
        (Self { channel, disks, outbox, sync_wanted, state }, outgoing)
    }

    /// Returns a handle through which other tasks can send messages to the guest.
    pub fn outbox(&self) -> mpsc::Sender<Outgoing> {
        self.outbox.clone()
    }

    /// Serves the channel until the guest fails. The other methods make progress only while this
    /// runs.
    pub async fn run(
        &self,
        inbox: Inbox,
        outgoing: mpsc::Receiver<Outgoing>,
    ) -> Result<Infallible, Failure> {
        tokio::select! {
            biased;
            failure = self.receive_all(inbox) => failure,
            failure = self.sync() => failure,
            failure = self.send_all(outgoing) => failure,
        }
    }

    /// Returns once the guest is at rest, with no disk call in flight.
    pub async fn pause(&self) -> Result<(), Failure> {
        let (pausing, paused) = oneshot::channel();
        self.state.lock().pausing = Some(pausing);
        self.send(ToGuest::Pause).await?;
        paused.await.map_err(|_| Failure::Exited)
    }

    /// Ends a pause.
    pub async fn resume(&self) -> Result<(), Failure> {
        self.state.lock().paused = false;
        self.send(ToGuest::Resume).await
    }

    async fn send(&self, message: ToGuest) -> Result<(), Failure> {
        self.outbox.send((message, None)).await.map_err(|_| Failure::Exited)
    }

    async fn send_all(
        &self,
        mut outgoing: mpsc::Receiver<Outgoing>,
    ) -> Result<Infallible, Failure> {
        loop {
            let (message, descriptor) = outgoing.recv().await.ok_or(Failure::Exited)?;
            let Err(error) = self.channel.send(&message, descriptor).await else { continue };
            match error.raw_os_error() {
                // Too many descriptors are on their way. That connection closes, and no more.
                Some(libc::ETOOMANYREFS) => {}
                Some(libc::EPIPE | libc::ECONNRESET) => return Err(Failure::Exited),
                _ => return Err(error.into()),
            }
        }
    }

    async fn receive_all(&self, mut inbox: Inbox) -> Result<Infallible, Failure> {
        loop {
            let message = self.channel.receive(&mut inbox, None).await?;
            if self.state.lock().paused {
                return Err(violation("it spoke while paused"));
            }
            match message {
                ToHost::Read(device, runs) => self.read(device, runs).await?,
                ToHost::Write(device, first, data) => self.write(device, first, &data).await?,
                ToHost::Barrier => self.send(ToGuest::Reply(Bytes::new())).await?,
                ToHost::Sync => {
                    if std::mem::replace(&mut self.state.lock().syncing, true) {
                        return Err(violation("it asked for two syncs at once"));
                    }
                    self.sync_wanted.notify_one();
                }
                ToHost::Paused => {
                    let mut state = self.state.lock();
                    let pausing = state.pausing.take().filter(|_| !state.syncing);
                    let _ = pausing
                        .ok_or_else(|| violation("it paused when it should not have"))?
                        .send(());
                    state.paused = true;
                }
                ToHost::Started(_) | ToHost::StartFailed { .. } => {
                    return Err(violation("it announced its start twice"));
                }
            }
        }
    }

    async fn read(&self, device: Device, runs: Vec<(u64, u32)>) -> Result<(), Failure> {
        let runs: Vec<_> =
            runs.into_iter().map(|(first, count)| PageRun { first, count }).collect();
        let disk = self.disks.checked(device, &runs)?;
        let mut pages = vec![0; pages_in(&runs) as usize * PAGE_BYTES];
        disk.read(&runs, &mut pages).await?;
        self.send(ToGuest::Reply(pages.into())).await
    }

    async fn write(&self, device: Device, first: u64, data: &[u8]) -> Result<(), Failure> {
        if !data.len().is_multiple_of(PAGE_BYTES) {
            return Err(violation("it wrote part of a page"));
        }
        let run = PageRun { first, count: (data.len() / PAGE_BYTES) as u32 };
        Ok(self.disks.checked(device, &[run])?.write(first, data).await?)
    }

    /// Runs apart from [`Control::receive_all`], so that the guest works on while the bucket is
    /// written.
    async fn sync(&self) -> Result<Infallible, Failure> {
        loop {
            self.sync_wanted.notified().await;
            self.disks.checked(Device::Volume, &[])?.sync().await?;
            self.state.lock().syncing = false;
            self.send(ToGuest::Synced).await?;
        }
    }
}

fn pages_in(runs: &[PageRun]) -> u64 {
    runs.iter().map(|run| u64::from(run.count)).sum()
}

fn violation(how: &str) -> Failure {
    Failure::ProtocolViolation(how.to_owned())
}

#[cfg(test)]
mod tests;
