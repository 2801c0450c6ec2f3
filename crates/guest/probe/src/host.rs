//! The guest's end of the channel: its disks, and what the host has asked of it.

use std::io;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};

use bytes::Bytes;

use crate::channel::{self, Assignment, Device, Inbox, Layout, ToGuest, ToHost};

/// A point in the volume's history: how many requests had written to it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct VolumeVersion(u64);

/// The channel to the host. Every call blocks, and any error means that the host has gone.
pub struct HostChannel {
    socket: OwnedFd,
    inbox: Inbox,
    launch: Option<(Assignment, Layout)>,
    reply: Option<Bytes>,
    arrivals: Vec<OwnedFd>,
    pause_wanted: bool,
    paused: bool,
    written: VolumeVersion,
    syncing: Option<VolumeVersion>,
    durable: VolumeVersion,
}

impl HostChannel {
    /// Takes over a blocking socket.
    pub fn new(socket: OwnedFd) -> Self {
        Self {
            socket,
            inbox: Inbox::default(),
            launch: None,
            reply: None,
            arrivals: Vec::new(),
            pause_wanted: false,
            paused: false,
            written: VolumeVersion::default(),
            syncing: None,
            durable: VolumeVersion::default(),
        }
    }

    /// Waits to be told which machine to run, and to be given the file of its working set.
    pub fn launch(&mut self) -> io::Result<(Assignment, Layout, OwnedFd)> {
        let (assignment, layout) = self.wait_for(|host_channel| host_channel.launch.take())?;
        if self.arrivals.is_empty() {
            return Err(io::ErrorKind::InvalidData.into());
        }
        Ok((assignment, layout, self.arrivals.remove(0)))
    }

    /// Reads runs of pages, one after another.
    pub fn read(&mut self, device: Device, runs: Vec<(u64, u32)>) -> io::Result<Bytes> {
        self.send(&ToHost::Read(device, runs))?;
        self.wait_for(|host_channel| host_channel.reply.take())
    }

    /// Writes pages, without waiting for the host to have done it.
    pub fn write(&mut self, device: Device, first: u64, data: Bytes) -> io::Result<()> {
        self.send(&ToHost::Write(device, first, data))
    }

    /// Waits until the host has made every write so far.
    pub fn barrier(&mut self) -> io::Result<()> {
        self.send(&ToHost::Barrier)?;
        self.wait_for(|host_channel| host_channel.reply.take()).map(drop)
    }

    /// Has the volume's writes so far made durable, without waiting. All requests that write while
    /// one sync is under way share the next.
    pub fn sync(&mut self) -> io::Result<()> {
        self.written.0 += 1;
        self.start_sync()
    }

    /// The volume as it is now.
    pub fn written(&self) -> VolumeVersion {
        self.written
    }

    /// The volume as a crash would leave it, at the least.
    pub fn durable(&self) -> VolumeVersion {
        self.durable
    }

    /// A connection that the host has opened, and that nobody serves yet.
    pub fn accept(&mut self) -> Option<OwnedFd> {
        self.arrivals.pop()
    }

    /// Whether the host waits for [`HostChannel::pause`].
    pub fn pause_wanted(&self) -> bool {
        self.pause_wanted
    }

    /// Waits until every write to the volume is durable.
    pub fn finish_syncs(&mut self) -> io::Result<()> {
        self.wait_for(|host_channel| host_channel.syncing.is_none().then_some(()))
    }

    /// Tells the host that the guest is at rest, and stays so until it is resumed.
    pub fn pause(&mut self) -> io::Result<()> {
        self.pause_wanted = false;
        self.paused = true;
        self.send(&ToHost::Paused)?;
        self.wait_for(|host_channel| (!host_channel.paused).then_some(()))
    }

    /// Waits for bytes from the host, and takes note of every message in them.
    pub fn listen(&mut self) -> io::Result<()> {
        match channel::receive(&self.socket, self.inbox.room(), &mut self.arrivals)? {
            0 => return Err(io::ErrorKind::UnexpectedEof.into()),
            bytes => self.inbox.received(bytes),
        }
        while let Some(message) = self.inbox.take().map_err(io::Error::other)? {
            match message {
                ToGuest::Launch(assignment, layout) => self.launch = Some((assignment, layout)),
                ToGuest::Connect => {}
                ToGuest::Reply(data) => self.reply = Some(data),
                ToGuest::Synced => {
                    self.durable = self.syncing.take().unwrap_or(self.durable);
                    self.start_sync()?;
                }
                ToGuest::Pause => self.pause_wanted = true,
                ToGuest::Resume => self.paused = false,
            }
        }
        Ok(())
    }

    fn start_sync(&mut self) -> io::Result<()> {
        if self.syncing.is_some() || self.durable == self.written {
            return Ok(());
        }
        self.syncing = Some(self.written);
        self.send(&ToHost::Sync)
    }

    fn wait_for<T>(&mut self, found: impl Fn(&mut Self) -> Option<T>) -> io::Result<T> {
        loop {
            if let Some(value) = found(self) {
                return Ok(value);
            }
            self.listen()?;
        }
    }

    fn send(&self, message: &ToHost) -> io::Result<()> {
        let frame = channel::frame(message);
        let mut sent = 0;
        while sent < frame.len() {
            sent += channel::send(&self.socket, &frame[sent..], &[])?;
        }
        Ok(())
    }
}

impl AsFd for HostChannel {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.socket.as_fd()
    }
}
