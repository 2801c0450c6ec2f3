//! The calls that no library wraps.

#![allow(unsafe_code)]

use std::fs::File;
use std::io;
use std::net::{Ipv4Addr, UdpSocket};
use std::os::fd::{AsRawFd, OwnedFd};
use std::os::unix::process::CommandExt;
use std::process::Command;
use std::time::Duration;

use rustix::process::{Gid, Pid, PidfdFlags, Signal, Uid, pidfd_open, pidfd_send_signal};
use rustix::thread::{CpuSet, sched_setaffinity};

use crate::accounts::User;

const RNDADDENTROPY: libc::Ioctl = 0x4008_5203;
const RNDRESEEDCRNG: libc::Ioctl = 0x5207;
const EXT4_IOC_RESIZE_FS: libc::Ioctl = 0x4008_6610;

/// A debugger that dies while it steps through init leaves a trap behind, and the kernel would panic at init's
/// end. A handler takes that trap, and ends the stepping. The kernel forces a trap that is only ignored.
pub fn survive_traps() {
    extern "C" fn carry_on(_: libc::c_int) {}
    // SAFETY: the handler does nothing.
    unsafe { libc::signal(libc::SIGTRAP, carry_on as *const () as libc::sighandler_t) };
}

/// `rustix` has no real-time signals.
pub fn signal_group(group: rustix::process::Pid, signal: i32) -> io::Result<()> {
    // SAFETY: it takes only numbers.
    match unsafe { libc::killpg(group.as_raw_nonzero().get(), signal) } {
        0 => Ok(()),
        _ => Err(io::Error::last_os_error()),
    }
}

/// # Safety
/// `argument` must be what `request` takes.
unsafe fn ioctl<T>(on: &impl AsRawFd, request: libc::Ioctl, argument: &T) -> io::Result<()> {
    // SAFETY: the caller's promise. Every request in this module only reads its argument.
    match unsafe { libc::ioctl(on.as_raw_fd(), request, std::ptr::from_ref(argument)) } {
        0.. => Ok(()),
        _ => Err(io::Error::last_os_error()),
    }
}

/// Makes all random numbers from now on depend on `seed`.
pub fn reseed(random: &File, seed: [u8; 32]) -> io::Result<()> {
    #[repr(C)]
    struct PoolInfo {
        entropy_bits: i32,
        bytes: i32,
        seed: [u8; 32],
    }
    // SAFETY: the first takes a `rand_pool_info` followed by its bytes, and the second nothing.
    unsafe {
        ioctl(random, RNDADDENTROPY, &PoolInfo { entropy_bits: 256, bytes: 32, seed })?;
        ioctl(random, RNDRESEEDCRNG, &())
    }
}

/// Moves the wall clock forward. Unlike setting it, this is right however long the caller stalls.
pub fn step_clock(by: Duration) -> io::Result<()> {
    // SAFETY: a `timex` is all numbers.
    let mut change: libc::timex = unsafe { std::mem::zeroed() };
    change.modes = libc::ADJ_SETOFFSET;
    (change.time.tv_sec, change.time.tv_usec) = (by.as_secs() as _, by.subsec_micros().into());
    // SAFETY: the pointer outlives the call.
    match unsafe { libc::adjtimex(&raw mut change) } {
        0.. => Ok(()),
        _ => Err(io::Error::last_os_error()),
    }
}

/// Has the first channel of the PC's interval timer (PIT) count down once more, and then rest.
pub fn stop_interval_timer() -> io::Result<()> {
    #[cfg(target_arch = "x86_64")]
    {
        const COUNTER: u16 = 0x40;
        const MODE: u16 = 0x43;
        /// Channel 0, mode 0, and a count of two bytes.
        const ONE_SHOT: u8 = 0x30;
        // SAFETY: it takes only numbers.
        let permit = |on| match unsafe { libc::ioperm(COUNTER.into(), 4, on) } {
            0 => Ok(()),
            _ => Err(io::Error::last_os_error()),
        };
        permit(1)?;
        for (port, byte) in [(MODE, ONE_SHOT), (COUNTER, 0), (COUNTER, 0)] {
            // SAFETY: this thread may use the port, and the device touches no memory.
            unsafe { std::arch::asm!("out dx, al", in("dx") port, in("al") byte) };
        }
        // Every child would inherit the permission.
        permit(0)?;
    }
    Ok(())
}

/// Ties this thread to one processor, and lets nothing else run there while this thread can.
pub fn run_realtime_on(processor: usize) -> io::Result<()> {
    let mut only = CpuSet::new();
    only.set(processor);
    sched_setaffinity(None, &only)?;
    let policy = libc::SCHED_FIFO | libc::SCHED_RESET_ON_FORK;
    // SAFETY: it only reads its argument.
    match unsafe { libc::sched_setscheduler(0, policy, &libc::sched_param { sched_priority: 99 }) }
    {
        0 => Ok(()),
        _ => Err(io::Error::last_os_error()),
    }
}

/// Has `command` run as `user`, once the earlier steps before its `exec` are done.
pub fn become_on_exec(command: &mut Command, user: &User) {
    let (uid, gid) = (Uid::from_raw(user.uid), Gid::from_raw(user.gid));
    let groups: Vec<_> = user.groups.iter().copied().map(Gid::from_raw).chain([gid]).collect();
    let become_user = move || {
        rustix::thread::set_thread_groups(&groups)?;
        rustix::thread::set_thread_gid(gid)?;
        Ok(rustix::thread::set_thread_uid(uid)?)
    };
    // SAFETY: between fork and exec this only makes system calls: it allocates and locks nothing.
    unsafe { command.pre_exec(become_user) };
}

/// Keeps each page of this process in memory once it has been used.
pub fn keep_resident() -> io::Result<()> {
    lock_memory(libc::MCL_CURRENT | libc::MCL_FUTURE)
}

/// Keeps in memory only the pages that are mapped already, so that the heap can still give memory
/// back. With no swap, only pages of files can be dropped anyway.
pub fn keep_code_resident() -> io::Result<()> {
    lock_memory(libc::MCL_CURRENT)
}

fn lock_memory(which: libc::c_int) -> io::Result<()> {
    // SAFETY: it takes only flags.
    match unsafe { libc::mlockall(which | libc::MCL_ONFAULT) } {
        0 => Ok(()),
        _ => Err(io::Error::last_os_error()),
    }
}

/// Kills a process and frees its memory now, since among many busy ones it might not get to exit
/// for a long time. Returns its pidfd.
pub fn kill_and_free(pid: Pid) -> io::Result<OwnedFd> {
    let process = pidfd_open(pid, PidfdFlags::empty())?;
    pidfd_send_signal(&process, Signal::KILL)?;
    // SAFETY: it takes a descriptor and flags. If it fails, the memory is freed when the process
    // exits.
    unsafe { libc::syscall(libc::SYS_process_mrelease, process.as_raw_fd(), 0) };
    Ok(process)
}

/// Grows the mounted ext4 filesystem that `directory` is on.
pub fn grow_filesystem(directory: &File, blocks: u64) -> io::Result<()> {
    // SAFETY: it takes a 64-bit count.
    unsafe { ioctl(directory, EXT4_IOC_RESIZE_FS, &blocks) }
}

/// Brings an interface up. With an address it is a link to one peer, which needs no ARP.
pub fn bring_up(interface: &str, address: Option<Ipv4Addr>) -> io::Result<()> {
    let socket = UdpSocket::bind((Ipv4Addr::UNSPECIFIED, 0))?;
    // SAFETY: all zeros is a valid `ifreq`.
    let mut request: libc::ifreq = unsafe { std::mem::zeroed() };
    request.ifr_name.iter_mut().zip(interface.bytes()).for_each(|(to, from)| *to = from as _);
    let mut flags = libc::IFF_UP;
    if let Some(address) = address {
        request.ifr_ifru.ifru_addr = socket_address(address);
        // SAFETY: it takes an `ifreq`.
        unsafe { ioctl(&socket, libc::SIOCSIFADDR as _, &request) }?;
        flags |= libc::IFF_NOARP;
    }
    request.ifr_ifru.ifru_flags = flags as _;
    // SAFETY: so does this.
    unsafe { ioctl(&socket, libc::SIOCSIFFLAGS as _, &request) }
}

/// Sends everything by way of `gateway`.
pub fn add_default_route(gateway: Ipv4Addr) -> io::Result<()> {
    let socket = UdpSocket::bind((Ipv4Addr::UNSPECIFIED, 0))?;
    // SAFETY: all zeros is a valid `rtentry`.
    let mut route: libc::rtentry = unsafe { std::mem::zeroed() };
    route.rt_dst = socket_address(Ipv4Addr::UNSPECIFIED);
    route.rt_genmask = route.rt_dst;
    route.rt_gateway = socket_address(gateway);
    route.rt_flags = libc::RTF_UP | libc::RTF_GATEWAY;
    // SAFETY: it takes an `rtentry`, whose one pointer may be null.
    unsafe { ioctl(&socket, libc::SIOCADDRT as _, &route) }
}

fn socket_address(address: Ipv4Addr) -> libc::sockaddr {
    let mut sa_data = [0; 14];
    // After the port.
    sa_data[2..6].copy_from_slice(&address.octets().map(|octet| octet as _));
    libc::sockaddr { sa_family: libc::AF_INET as _, sa_data }
}
