//! Talks with a running guest: serves its disks, and pauses it. Nothing that the guest says is
//! believed until it has been checked.

use std::convert::Infallible;
use std::os::fd::OwnedFd;
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use roost_chunks::PageRun;
use roost_probe::channel::{Device, Inbox, MAX_TRANSFER_PAGES, ToGuest, ToHost};
use roost_types::PAGE_BYTES;
use tokio::sync::{Notify, mpsc, oneshot};

use super::Failure;
use super::channel::Channel;
use crate::Disk;

/// Messages waiting to be sent. A reply may have 4 MiB, and a guest may have stopped reading.
const OUTBOX_MESSAGES: usize = 4;

/// A message, and the descriptor that goes with it.
pub type Letter = (ToGuest, Option<OwnedFd>);

/// A machine's block devices.
pub struct Disks {
    pub disk: Arc<dyn Disk>,
    pub volume: Option<Arc<dyn Disk>>,
}

impl Disks {
    /// The device, if it has all of `runs` and they fit in one message.
    fn holding(&self, device: Device, runs: &[PageRun]) -> Result<&dyn Disk, Failure> {
        let disk = match device {
            Device::Disk => &self.disk,
            Device::Volume => self.volume.as_ref().ok_or_else(|| misbehaved("it has no volume"))?,
        };
        let inside = |run: &PageRun| run.count > 0 && run.end() <= disk.pages();
        if !runs.iter().all(inside) || pages_in(runs) > MAX_TRANSFER_PAGES.into() {
            return Err(misbehaved("it named pages that it may not"));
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
pub struct Conversation {
    channel: Channel,
    disks: Disks,
    outbox: mpsc::Sender<Letter>,
    sync_wanted: Notify,
    /// Shared by futures of one task; the lock is never contended.
    state: Mutex<State>,
}

impl Conversation {
    /// Also returns what [`Conversation::run`] is to send.
    pub fn new(channel: Channel, disks: Disks) -> (Self, mpsc::Receiver<Letter>) {
        let (outbox, letters) = mpsc::channel(OUTBOX_MESSAGES);
        let (sync_wanted, state) = Default::default();
        (Self { channel, disks, outbox, sync_wanted, state }, letters)
    }

    /// For others to send messages through.
    pub fn outbox(&self) -> mpsc::Sender<Letter> {
        self.outbox.clone()
    }

    /// Carries on until the guest can go no further. The other calls need this to be running.
    pub async fn run(
        &self,
        inbox: Inbox,
        letters: mpsc::Receiver<Letter>,
    ) -> Result<Infallible, Failure> {
        tokio::select! {
            biased;
            failure = self.listen(inbox) => failure,
            failure = self.sync() => failure,
            failure = self.post(letters) => failure,
        }
    }

    /// Returns once the guest is at rest, with no disk call in flight.
    pub async fn pause(&self) -> Result<(), Failure> {
        let (pausing, paused) = oneshot::channel();
        self.state.lock().pausing = Some(pausing);
        self.say(ToGuest::Pause).await?;
        paused.await.map_err(|_| Failure::Exited)
    }

    /// Ends a pause.
    pub async fn resume(&self) -> Result<(), Failure> {
        self.state.lock().paused = false;
        self.say(ToGuest::Resume).await
    }

    async fn say(&self, message: ToGuest) -> Result<(), Failure> {
        self.outbox.send((message, None)).await.map_err(|_| Failure::Exited)
    }

    async fn post(&self, mut letters: mpsc::Receiver<Letter>) -> Result<Infallible, Failure> {
        loop {
            let (message, descriptor) = letters.recv().await.ok_or(Failure::Exited)?;
            let Err(error) = self.channel.send(&message, descriptor).await else { continue };
            match error.raw_os_error() {
                // Too many descriptors are on their way. That connection closes, and no more.
                Some(libc::ETOOMANYREFS) => {}
                Some(libc::EPIPE | libc::ECONNRESET) => return Err(Failure::Exited),
                _ => return Err(error.into()),
            }
        }
    }

    async fn listen(&self, mut inbox: Inbox) -> Result<Infallible, Failure> {
        loop {
            let message = self.channel.receive(&mut inbox, None).await?;
            if self.state.lock().paused {
                return Err(misbehaved("it spoke while paused"));
            }
            match message {
                ToHost::Read(device, runs) => self.read(device, runs).await?,
                ToHost::Write(device, first, data) => self.write(device, first, &data).await?,
                ToHost::Barrier => self.say(ToGuest::Reply(Bytes::new())).await?,
                ToHost::Sync => {
                    if std::mem::replace(&mut self.state.lock().syncing, true) {
                        return Err(misbehaved("it asked for two syncs at once"));
                    }
                    self.sync_wanted.notify_one();
                }
                ToHost::Paused => {
                    let mut state = self.state.lock();
                    let pausing = state.pausing.take().filter(|_| !state.syncing);
                    let _ = pausing.ok_or_else(|| misbehaved("it paused out of turn"))?.send(());
                    state.paused = true;
                }
                ToHost::Born(_) | ToHost::Stillborn { .. } => {
                    return Err(misbehaved("it was born twice"));
                }
            }
        }
    }

    async fn read(&self, device: Device, runs: Vec<(u64, u32)>) -> Result<(), Failure> {
        let runs: Vec<_> =
            runs.into_iter().map(|(first, count)| PageRun { first, count }).collect();
        let disk = self.disks.holding(device, &runs)?;
        let mut pages = vec![0; pages_in(&runs) as usize * PAGE_BYTES];
        disk.read(&runs, &mut pages).await?;
        self.say(ToGuest::Reply(pages.into())).await
    }

    async fn write(&self, device: Device, first: u64, data: &[u8]) -> Result<(), Failure> {
        if !data.len().is_multiple_of(PAGE_BYTES) {
            return Err(misbehaved("it wrote part of a page"));
        }
        let run = PageRun { first, count: (data.len() / PAGE_BYTES) as u32 };
        Ok(self.disks.holding(device, &[run])?.write(first, data).await?)
    }

    /// Apart from [`Conversation::listen`], so that the guest works on while the bucket is written.
    async fn sync(&self) -> Result<Infallible, Failure> {
        loop {
            self.sync_wanted.notified().await;
            self.disks.holding(Device::Volume, &[])?.sync().await?;
            self.state.lock().syncing = false;
            self.say(ToGuest::Synced).await?;
        }
    }
}

fn pages_in(runs: &[PageRun]) -> u64 {
    runs.iter().map(|run| u64::from(run.count)).sum()
}

fn misbehaved(how: &str) -> Failure {
    Failure::Misbehaved(how.to_owned())
}

#[cfg(test)]
mod tests;
