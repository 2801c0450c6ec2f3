//! The UDP server that answers the host's calls.

use std::fs::File;
use std::io::{self, Read};
use std::net::UdpSocket;
use std::num::NonZeroU64;
use std::time::{Duration, UNIX_EPOCH};

use roost_types::Name;
use roost_types::codec::Format;
use rustix::fs::{FlockOperation, flock};
use rustix::time::{ClockId, Timespec};

use crate::protocol::{BOOTED, Call, GUEST, HOST, LISTENING, PARKS, PORT, Refresh, Reply, Request};
use crate::service::Supervisor;
use crate::setup::{AGENT_AWAKE_LOCK, AWAKE_LOCK};
use crate::start_script::StartScript;
use crate::syncing::Syncer;
use crate::tuning::MAX_CALL_BYTES;
use crate::{hosts, parking, sys};

/// Takes init's port, on which only the host is heard.
pub fn listen() -> io::Result<UdpSocket> {
    let socket = UdpSocket::bind((GUEST, PORT))?;
    // From here on the kernel drops what anyone else sends.
    socket.connect((HOST, PORT))?;
    Ok(socket)
}

/// Asks the host for a first refresh, and applies it.
pub fn await_refresh(socket: &UdpSocket) -> io::Result<Refresher> {
    let mut refresher = Refresher { random: File::open("/dev/urandom")?, known_name: None };
    reply(socket, LISTENING, 1);
    loop {
        if let Some(Request { number, call: Call::Refresh(refresh) }) = receive(socket) {
            refresher.apply(refresh, set_clock)?;
            reply(socket, number, 1);
            return Ok(refresher);
        }
    }
}

fn receive(socket: &UdpSocket) -> Option<Request> {
    let mut datagram = [0; MAX_CALL_BYTES];
    let length = socket.recv(&mut datagram).ok()?;
    Request::decode(&datagram[..length]).ok()
}

/// Starts to answer, and tells the host that the guest has booted.
pub fn serve(
    socket: UdpSocket,
    mut refresher: Refresher,
    mut script: StartScript,
    service: Supervisor,
) -> io::Result<()> {
    let awake = [File::open(AWAKE_LOCK)?, File::open(AGENT_AWAKE_LOCK)?];

    let replies = socket.try_clone()?;
    let mut syncer = Syncer::start(move |number, value| reply(&replies, number, value))?;

    // A page that had to be read from the disk would let others run before the reseeding.
    sys::keep_resident()?;
    let page_table = File::open("/proc/self/pagemap")?;
    std::thread::Builder::new().spawn(move || {
        // Init offers to park only if it can keep every other task from running.
        let holders = parking::claim_processors();
        reply(&socket, BOOTED, if holders.is_ok() { PARKS } else { 1 });
        let holders = holders.unwrap_or_default();
        let mut last_nonce = None;
        loop {
            let Some(Request { number, call }) = receive(&socket) else { continue };
            match call {
                Call::Refresh(it) => {
                    reply(&socket, number, refresher.apply(it, advance_clock).is_ok().into());
                }
                Call::Sync => syncer.sync(number),
                Call::SyncRoot => syncer.sync_root(number),
                Call::Freeze => syncer.freeze_and_sync(number),
                Call::Service(command) => {
                    if service.declare(command) {
                        reply(&socket, number, 1);
                    }
                }
                Call::IsBusy => reply(&socket, number, awake.iter().any(is_locked).into()),
                // A repeated call is read only after the wake, and must not park the guest again.
                Call::Park { nonce } if last_nonce.replace(nonce) == Some(nonce) => {}
                Call::Park { nonce } => {
                    let page = parking::open(nonce, &holders, &page_table).ok();
                    reply(&socket, number, page.unwrap_or(0));
                    let refresh = page.and_then(|_| parking::wait(nonce));
                    let _ = refresh.map(|it| refresher.apply(it, set_clock));
                    parking::close();
                    syncer.thaw();
                }
            }
            if script.take_if_due(refresher.name()) {
                service.run_start_script();
            }
        }
    })?;
    Ok(())
}

pub struct Refresher {
    random: File,
    known_name: Option<Name>,
}

impl Refresher {
    /// The name that the host last gave the guest.
    pub fn name(&self) -> Option<&Name> {
        self.known_name.as_ref()
    }

    /// The seed comes first: the rest may block, and so let others run.
    fn apply(
        &mut self,
        Refresh { unix_ns, seed, name }: Refresh,
        change_clock: fn(u64) -> io::Result<()>,
    ) -> io::Result<()> {
        sys::reseed(&self.random, seed)?;
        change_clock(unix_ns)?;
        // Renaming may need a lock that a task on another processor has.
        parking::release_processors();
        // Root may have hidden those files, and the rest must be done all the same.
        let _ = move_process_ids();
        rename(&mut self.known_name, name)
    }
}

/// Has process ids go on from a random number. A machine that has gone back to saved state would
/// otherwise give out again the ids by which clients still know the commands that it has lost.
fn move_process_ids() -> io::Result<()> {
    let mut random = [0; 8];
    File::open("/dev/urandom")?.read_exact(&mut random)?;
    let limit = std::fs::read_to_string("/proc/sys/kernel/pid_max")?;
    let limit: NonZeroU64 = limit.trim().parse().map_err(io::Error::other)?;
    let last = u64::from_le_bytes(random) % limit;
    std::fs::write("/proc/sys/kernel/ns_last_pid", last.to_string())
}

fn reply(socket: &UdpSocket, number: u32, value: u64) {
    // If the reply is lost, the host asks again.
    let _ = socket.send(&Reply { number, value }.encode());
}

/// This is for when no program has run since the host read its clock.
fn set_clock(unix_ns: u64) -> io::Result<()> {
    const SECOND_NS: u64 = 1_000_000_000;
    let time = Timespec { tv_sec: (unix_ns / SECOND_NS) as _, tv_nsec: (unix_ns % SECOND_NS) as _ };
    Ok(rustix::time::clock_settime(ClockId::Realtime, time)?)
}

/// A datagram may have waited for any time while programs ran, so it never sets the clock back.
fn advance_clock(unix_ns: u64) -> io::Result<()> {
    let now = UNIX_EPOCH.elapsed().unwrap_or_default();
    Duration::from_nanos(unix_ns).checked_sub(now).map_or(Ok(()), sys::step_clock)
}

/// Only a new machine is renamed, so a name that its user has set survives a sleep.
fn rename(known: &mut Option<Name>, name: Name) -> io::Result<()> {
    if known.as_ref() != Some(&name) {
        rustix::system::sethostname(name.as_str().as_bytes())?;
        hosts::rename(name.as_str())?;
        *known = Some(name);
    }
    Ok(())
}

fn is_locked(file: &File) -> bool {
    let is_locked = flock(file, FlockOperation::NonBlockingLockExclusive).is_err();
    let _ = flock(file, FlockOperation::Unlock);
    is_locked
}
