//! The guest's one loop: its connections and its host, under one epoll.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::io::{self, Write};
use std::mem::MaybeUninit;
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::time::Instant;

use roost_types::PAGE_BYTES;
use rustix::event::epoll::{self, CreateFlags, EventData, EventFlags};
use rustix::io::Errno;

use crate::call;
use crate::channel::{Assignment, Sizes};
use crate::connection::{Connection, Wait};
use crate::host::{HostChannel, VolumeVersion};
use crate::machine::Machine;
use crate::memory::Memory;
use crate::tuning::MAX_EVENT_AGE;
use crate::websocket::Echo;

/// The host's key in the epoll. Connections count up from it.
const HOST: u64 = 0;

enum Peer {
    Http(Box<Connection>),
    Echo(Box<Echo>),
}

impl Peer {
    fn stream(&self) -> &UnixStream {
        match self {
            Self::Http(connection) => connection.stream(),
            Self::Echo(echo) => echo.stream(),
        }
    }
}

struct Server<'a> {
    machine: Machine<'a>,
    epoll: OwnedFd,
    /// Bounded by the limit on descriptors: past it, the kernel closes a new connection.
    peers: BTreeMap<u64, (Peer, Wait)>,
    last_key: u64,
    /// Answers that waited for this much of the volume have been let go.
    released: VolumeVersion,
}

/// Runs one machine, until the host has gone.
pub fn run(
    host_channel: HostChannel,
    memory: &mut Memory,
    first: OwnedFd,
) -> io::Result<Infallible> {
    let epoll = epoll::create(CreateFlags::empty())?;
    epoll::add(&epoll, &host_channel, EventData::new_u64(HOST), EventFlags::IN)?;
    let mut host_channel = warm_up(host_channel)?;
    let (assignment, layout, frames) = host_channel.launch()?;
    memory.lay_out(&layout, frames)?;
    // The name is only for `ps`.
    let _ = rustix::thread::set_name(c"roost-probe");
    let machine = Machine::new(host_channel, memory.bytes(), assignment)?;
    let mut server = Server {
        machine,
        epoll,
        peers: BTreeMap::new(),
        last_key: HOST,
        released: VolumeVersion::default(),
    };
    server.admit(first);
    let mut events = [MaybeUninit::uninit(); 64];
    loop {
        server.obey()?;
        let ready = match epoll::wait(&server.epoll, &mut events, None) {
            Err(Errno::INTR) => continue,
            ready => ready?.0,
        };
        // The host first: a request may read the channel itself, and leave nothing there to hear.
        if ready.iter().any(|event| event.data.u64() == HOST) {
            server.machine.host_channel.listen()?;
        }
        let heard = Instant::now();
        for event in ready {
            let (key, flags) = (event.data.u64(), event.flags);
            if flags.contains(EventFlags::HUP) {
                // Its client has been told that it failed, so it must not take effect later.
                server.peers.remove(&key);
            } else {
                server.advance(key)?;
            }
            if heard.elapsed() > MAX_EVENT_AGE {
                break;
            }
        }
    }
}

/// Serves one request on memory of its own. A fork has to fault in each page of its code and heap,
/// and a guest that was started ahead of need can do that before anyone is waiting.
fn warm_up(host_channel: HostChannel) -> io::Result<HostChannel> {
    const REQUEST: &[u8] = b"POST /work HTTP/1.1\r\ncontent-length: 87\r\n\r\n\
        {\"read\":[{\"space\":\"memory\",\"page\":16}],\"write\":[{\"space\":\"memory\",\"page\":16,\"seed\":1}]}";
    const PAGES: usize = 17;
    let sizes = Sizes { memory_pages: PAGES as u64, disk_pages: 0, volume_pages: 0 };
    let name = "ready".parse().map_err(io::Error::other)?;
    let mut memory = vec![0; PAGES * PAGE_BYTES];
    let mut machine =
        Machine::new(host_channel, &mut memory, Assignment { name, boot: false, sizes })?;
    let (mut client, stream) = UnixStream::pair()?;
    client.write_all(REQUEST)?;
    Connection::new(stream, call::max_body_bytes(sizes)).advance(&mut machine)?;
    Ok(machine.host_channel)
}

impl Server<'_> {
    /// Acts on all that the host has said. More may be heard on the way.
    fn obey(&mut self) -> io::Result<()> {
        loop {
            if let Some(socket) = self.machine.host_channel.accept() {
                self.admit(socket);
            } else if self.machine.host_channel.pause_wanted() {
                self.pause()?;
            } else if self.released < self.machine.host_channel.durable() {
                self.released = self.machine.host_channel.durable();
                let held = self.peers.iter().filter(|(_, (_, wait))| *wait == Wait::Durable);
                for key in held.map(|(key, _)| *key).collect::<Vec<_>>() {
                    self.advance(key)?;
                }
            } else {
                return Ok(());
            }
        }
    }

    fn admit(&mut self, socket: OwnedFd) {
        self.last_key += 1;
        let key = self.last_key;
        // If the kernel will watch no more, this connection closes and the others go on.
        if epoll::add(&self.epoll, &socket, EventData::new_u64(key), EventFlags::IN).is_ok() {
            let max_body_bytes = call::max_body_bytes(self.machine.sizes);
            let connection = Box::new(Connection::new(socket.into(), max_body_bytes));
            self.peers.insert(key, (Peer::Http(connection), Wait::Readable));
        }
    }

    /// The guest may never run again, so answers that waited for the volume go out first.
    fn pause(&mut self) -> io::Result<()> {
        self.machine.host_channel.finish_syncs()?;
        for (peer, wait) in self.peers.values_mut() {
            if let (Peer::Http(connection), Wait::Durable) = (peer, wait) {
                connection.send(self.machine.host_channel.durable());
            }
        }
        self.machine.host_channel.pause()
    }

    fn advance(&mut self, key: u64) -> io::Result<()> {
        let Some((mut peer, before)) = self.peers.remove(&key) else { return Ok(()) };
        let (wait, events) = loop {
            let wait = match &mut peer {
                Peer::Http(connection) => connection.advance(&mut self.machine)?,
                Peer::Echo(echo) => echo.advance(),
            };
            match wait {
                Wait::Readable => break (wait, EventFlags::IN),
                Wait::Writable => break (wait, EventFlags::OUT),
                Wait::Durable => break (wait, EventFlags::empty()),
                Wait::Closed => return Ok(()),
                Wait::Upgraded => {
                    if let Peer::Http(connection) = peer {
                        let (stream, early) = connection.into_parts();
                        peer = Peer::Echo(Box::new(Echo::new(stream, early)));
                    }
                }
            }
        };
        if wait != before {
            epoll::modify(&self.epoll, peer.stream(), EventData::new_u64(key), events)?;
        }
        self.peers.insert(key, (peer, wait));
        Ok(())
    }
}
