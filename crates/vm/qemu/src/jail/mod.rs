//! The few steps between the host's `spawn` and QEMU's first instruction, which take away all that
//! QEMU does not need.
//!
//! It is left with no network, no environment, no capability and a read-only view of the system's
//! libraries. Its machine is one FUSE mount and three sockets, whose other ends go to the host.
//! As QEMU is loaded, `preload.rs` sends the host a userfaultfd. QEMU then adds its own seccomp filter.

mod failed_writes;
mod huge_pages;
mod tool;

use std::convert::Infallible;
use std::fs::{self, File};
use std::io;
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, AsRawFd, OwnedFd};
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::Command;

use anyhow::{Context, ensure};
use rustix::mount::{self, MountFlags, MountPropagationFlags, UnmountFlags};
use rustix::net::{self, AddressFamily, SocketFlags, SocketType};
use rustix::process::{self, Gid, Resource, Rlimit, Signal, Uid};
use rustix::thread;

pub use self::failed_writes::run_e2fsprogs;
pub use self::tool::{enter_tool_jail, jailed};
use crate::tuning::{MAX_QEMU_DESCRIPTORS, MAX_QEMU_THREADS};
use crate::{passing, sys};

/// The program name (`argv[0]`) under which a binary is to become the jailer.
pub const NAME: &str = "roost-jail";
/// Where QEMU sees the FUSE mount.
pub const FILES: &str = "/machine";
/// In QEMU's arguments, each of these stands for a descriptor.
pub const DISK_FD: &str = "{disk}";
pub const VOLUME_FD: &str = "{volume}";
pub const NETWORK_FD: &str = "{network}";
pub const KVM_FD: &str = "{kvm}";

/// What QEMU may read.
const SYSTEM: [&str; 5] = ["/usr", "/lib", "/lib64", "/etc/ld.so.cache", "/dev/null"];
/// The library that is loaded into QEMU, and where QEMU sees it.
const PRELOAD: &[u8] = include_bytes!(concat!(env!("OUT_DIR"), "/libpreload.so"));
const PRELOAD_PATH: &str = "/preload.so";
/// The new root is put together on top of a directory that every system has.
const STAGE: &str = "/tmp";
const INERT: MountFlags = MountFlags::NOSUID.union(MountFlags::NODEV);
/// Under a host that is root, each QEMU has a user of its own: this plus its process id.
const FIRST_USER_ID: u32 = 0x7000_0000;
/// Under any other, it is the one user of a namespace of its own.
const INNER_ID: u32 = 1000;

/// The host's ends of what the jailer makes.
pub struct HostEnds {
    pub fuse: OwnedFd,
    pub disk: OwnedFd,
    pub volume: OwnedFd,
    pub network: OwnedFd,
}

/// Jails this process and becomes QEMU, never to return, if it was started for that.
///
/// A binary that runs Linux guests calls this first in `main`, before any thread exists.
pub fn main_if_jailer() {
    let mut arguments = std::env::args_os();
    let Err(error) = match arguments.next().unwrap_or_default().to_str() {
        Some(NAME) => run(arguments.map(|it| it.to_string_lossy().into_owned()).collect()),
        _ => return,
    };
    eprintln!("{NAME}: {error:#}");
    std::process::exit(1);
}

/// Says why no jail can be made on this host, if that is so.
pub fn self_test() -> anyhow::Result<()> {
    let (_ours, theirs) = std::os::unix::net::UnixStream::pair()?;
    let mut jailer = Command::new("/proc/self/exe");
    let output = jailer.arg0(NAME).arg("/usr/bin/true").stdin(OwnedFd::from(theirs)).output()?;
    ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr).trim());
    Ok(())
}

fn run(mut arguments: Vec<String>) -> anyhow::Result<Infallible> {
    let host = process::getppid();
    sys::close_inherited();
    roost_driver::oom::kill_first("self").context("cannot set oom_score_adj")?;
    let mut bind = |placeholder, fd: &dyn AsRawFd| {
        let number = fd.as_raw_fd().to_string();
        arguments.iter_mut().for_each(|it| *it = it.replace(placeholder, &number));
    };
    let kvm = std::env::args().any(|it| it.contains(KVM_FD));
    let kvm = kvm.then(|| rustix::fs::open("/dev/kvm", rustix::fs::OFlags::RDWR, 0.into()));
    let kvm = kvm.transpose().context("cannot open /dev/kvm")?;
    kvm.iter().for_each(|kvm| bind(KVM_FD, kvm));

    let is_root = is_real_root()?;
    let (user, group) = enter_namespaces(is_root).context("cannot make namespaces")?;
    let fuse = change_root(user, group)?;
    let (mut for_host, mut for_qemu) = (vec![OwnedFd::from(fuse)], Vec::new());
    for placeholder in [DISK_FD, VOLUME_FD, NETWORK_FD] {
        let (hosts, qemus) =
            net::socketpair(AddressFamily::UNIX, SocketType::STREAM, SocketFlags::empty(), None)?;
        bind(placeholder, &qemus);
        for_host.push(hosts);
        for_qemu.push(qemus);
    }
    let sent = passing::send(io::stdin(), &Vec::from_iter(for_host.iter().map(AsFd::as_fd)));
    sent.context("cannot reach the host")?;
    drop(for_host);

    if is_root {
        let (user, group) = (Uid::from_raw(user), Gid::from_raw(group));
        thread::set_thread_groups(&[])?;
        thread::set_thread_res_gid(group, group, group)?;
        thread::set_thread_res_uid(user, user, user)?;
    }
    limit_resources(is_root).context("cannot lower its limits")?;
    thread::set_no_new_privs(true)?;
    huge_pages::forbid().context("cannot turn huge pages off")?;
    sys::confine_signals();
    // The death signal is set only now, since a change of user clears it.
    process::set_parent_process_death_signal(Some(Signal::KILL))?;
    ensure!(process::getppid() == host, "the host has gone");
    let (qemu, arguments) = arguments.split_first().context("there is no program to run")?;
    Err(Command::new(qemu).args(arguments).exec()).with_context(|| format!("cannot run {qemu}"))
}

/// A core dump would put the guest's memory on this computer's disk. Threads are counted by user, so
/// they can be limited here only for a QEMU that `has_own_user`.
fn limit_resources(has_own_user: bool) -> io::Result<()> {
    let threads = has_own_user.then_some((Resource::Nproc, MAX_QEMU_THREADS));
    let limits = [(Resource::Core, 0), (Resource::Nofile, MAX_QEMU_DESCRIPTORS)];
    for (resource, most) in limits.into_iter().chain(threads) {
        let most = Some(process::getrlimit(resource).maximum.map_or(most, |it| it.min(most)));
        process::setrlimit(resource, Rlimit { current: most, maximum: most })?;
    }
    Ok(())
}

/// The root of a container does not count, since it may have no other users to become.
fn is_real_root() -> io::Result<bool> {
    let has_every_user = fs::read_to_string("/proc/self/uid_map")?.trim().ends_with("4294967295");
    Ok(process::geteuid().is_root() && has_every_user)
}

/// Returns the user and group that QEMU will have. Neither is root, so `exec` drops all
/// capabilities.
fn enter_namespaces(is_root: bool) -> io::Result<(u32, u32)> {
    let (user, group) = (process::geteuid().as_raw(), process::getegid().as_raw());
    sys::unshare(!is_root)?;
    if is_root {
        let id = FIRST_USER_ID + std::process::id();
        return Ok((id, id));
    }
    fs::write("/proc/self/setgroups", "deny")?;
    fs::write("/proc/self/uid_map", format!("{INNER_ID} {user} 1"))?;
    fs::write("/proc/self/gid_map", format!("{INNER_ID} {group} 1"))?;
    Ok((INNER_ID, INNER_ID))
}

/// Returns the FUSE connection.
fn change_root(user: u32, group: u32) -> anyhow::Result<File> {
    let fuse = File::options().read(true).write(true).open("/dev/fuse");
    let fuse = fuse.context("cannot open /dev/fuse")?;
    set_stage(&[])?;
    fs::write(format!("{STAGE}{PRELOAD_PATH}"), PRELOAD)?;
    fs::create_dir_all(format!("{STAGE}/etc"))?;
    fs::write(format!("{STAGE}/etc/ld.so.preload"), PRELOAD_PATH)?;
    let files = format!("{STAGE}{FILES}");
    fs::create_dir(&files)?;
    let options = format!("fd={},rootmode=40000,user_id={user},group_id={group}", fuse.as_raw_fd());
    let options = std::ffi::CString::new(options)?;
    mount::mount("roost", &files, "fuse", INERT | MountFlags::NOEXEC, options.as_c_str())
        .context("cannot mount FUSE")?;
    enter_stage()?;
    Ok(fuse)
}

/// Begins the new root, with a read-only view of [`SYSTEM`] and of `more`.
fn set_stage(more: &[&str]) -> anyhow::Result<()> {
    process::umask(0o022.into());
    mount::mount_change("/", MountPropagationFlags::PRIVATE | MountPropagationFlags::REC)?;
    mount::mount("jail", STAGE, "tmpfs", INERT, c"mode=755")?;
    for path in SYSTEM.iter().chain(more).filter(|path| Path::new(path).exists()) {
        share(path).with_context(|| format!("cannot share {path}"))?;
    }
    Ok(())
}

/// Makes the stage the root, and lets go of the old one.
fn enter_stage() -> anyhow::Result<()> {
    std::env::set_current_dir(STAGE)?;
    process::pivot_root(".", ".").context("cannot change root")?;
    mount::unmount(".", UnmountFlags::DETACH)?;
    Ok(mount::mount_remount("/", INERT | MountFlags::BIND | MountFlags::RDONLY, "")?)
}

fn share(path: &str) -> io::Result<()> {
    let inside = format!("{STAGE}{path}");
    Path::new(&inside).parent().map(fs::create_dir_all).transpose()?;
    if let Ok(target) = fs::read_link(path) {
        return std::os::unix::fs::symlink(target, inside);
    }
    make_mount_point(Path::new(path), Path::new(&inside))?;
    mount::mount_bind_recursive(path, &inside)?;
    sys::make_read_only(&inside)
}

fn make_mount_point(source: &Path, at: &Path) -> io::Result<()> {
    if source.is_dir() { fs::create_dir(at) } else { File::create(at).map(drop) }
}

/// Takes the messages between the jailer's and QEMU's greeting. Each program in the jail sends a
/// userfaultfd as it is loaded, so if a script starts QEMU, only the last is QEMU's.
pub async fn receive_userfaultfd(socket: &tokio::net::UnixStream) -> io::Result<OwnedFd> {
    let receive = || match net::recv(socket, &mut [MaybeUninit::uninit()], net::RecvFlags::PEEK)? {
        (([0], _), _) => passing::receive(socket).map(Some),
        _ => Ok(None),
    };
    let mut last = None;
    while let Some([next]) = socket.async_io(tokio::io::Interest::READABLE, receive).await? {
        last = Some(next);
    }
    last.ok_or_else(|| io::Error::other("QEMU has not started, or does not load glibc"))
}

/// Takes the jailer's one message from the socket that is its standard input.
pub fn receive(socket: impl AsFd) -> io::Result<HostEnds> {
    let [fuse, disk, volume, network] = passing::receive(socket)?;
    Ok(HostEnds { fuse, disk, volume, network })
}
