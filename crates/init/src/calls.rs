//! Answering the host.

use std::fs::File;
use std::io;
use std::net::UdpSocket;
use std::sync::mpsc;

use roost_model::Name;
use roost_model::codec::Format;
use rustix::fs::{FlockOperation, flock};
use rustix::time::{ClockId, Timespec};

use crate::kernel;
use crate::protocol::{BOOTED, Call, GUEST, HOST, PORT, Reply, Request};
use crate::setup::AWAKE_LOCK;

/// Ahead of everything else, so that little can run between a resume and its refresh.
const PRIORITY: i32 = -20;

/// Starts to answer, and tells the host that the guest has booted.
pub fn serve() -> io::Result<()> {
    let socket = UdpSocket::bind((GUEST, PORT))?;
    // From here on the kernel drops what anyone else sends.
    socket.connect((HOST, PORT))?;
    let (random, awake) = (File::open("/dev/urandom")?, File::open(AWAKE_LOCK)?);

    // A sync may take long, and must not hold up the refresh after a sleep that cut it short.
    let (syncs, wanted) = mpsc::sync_channel(1);
    let replies = socket.try_clone()?;
    std::thread::Builder::new().spawn(move || {
        for number in wanted {
            rustix::fs::sync();
            reply(&replies, number, true);
        }
    })?;

    std::thread::Builder::new().spawn(move || {
        let _ = rustix::process::setpriority_process(Some(rustix::thread::gettid()), PRIORITY);
        reply(&socket, BOOTED, true);
        let (mut datagram, mut known_name) = ([0; 256], None);
        loop {
            let Ok(length) = socket.recv(&mut datagram) else { continue };
            let Ok(Request { number, call }) = Request::decode(&datagram[..length]) else {
                continue;
            };
            match call {
                Call::Refresh { unix_ns, seed, name } => {
                    let done = (kernel::reseed(&random, seed).and_then(|()| set_clock(unix_ns)))
                        .and_then(|()| rename(&mut known_name, name));
                    reply(&socket, number, done.is_ok());
                }
                Call::Sync => drop(syncs.try_send(number)),
                Call::IsBusy => reply(&socket, number, is_locked(&awake)),
            }
        }
    })?;
    Ok(())
}

fn reply(socket: &UdpSocket, number: u32, yes: bool) {
    // The host asks again.
    let _ = socket.send(&Reply { number, yes }.encode());
}

fn set_clock(unix_ns: u64) -> io::Result<()> {
    const SECOND_NS: u64 = 1_000_000_000;
    let time = Timespec { tv_sec: (unix_ns / SECOND_NS) as _, tv_nsec: (unix_ns % SECOND_NS) as _ };
    Ok(rustix::time::clock_settime(ClockId::Realtime, time)?)
}

/// Only a new machine is renamed, so a name that its user has set survives a sleep.
fn rename(known: &mut Option<Name>, name: Name) -> io::Result<()> {
    if known.as_ref() != Some(&name) {
        rustix::system::sethostname(name.as_str().as_bytes())?;
        crate::setup::write_hosts(name.as_str())?;
        *known = Some(name);
    }
    Ok(())
}

fn is_locked(file: &File) -> bool {
    let is_locked = flock(file, FlockOperation::NonBlockingLockExclusive).is_err();
    let _ = flock(file, FlockOperation::Unlock);
    is_locked
}
