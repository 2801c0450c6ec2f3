//! A jail for the programs that unpack a stranger's archive.
//!
//! They see the system's programs, read-only, and what is in one workspace. Each entry of the
//! workspace is a mount of its own, so no link can be made between two of them, and none can be
//! replaced by a link that would mislead the caller afterwards.

use std::convert::Infallible;
use std::ffi::OsString;
use std::fs;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::Command;

use anyhow::Context;
use rustix::mount;
use rustix::thread::{self, CapabilitiesSecureBits};

use super::{STAGE, enter_namespaces, enter_stage, is_real_root, make_mount_point, set_stage};
use crate::sys;

/// The program name (`argv[0]`) under which a binary is to become this jailer.
pub const NAME: &str = "roost-tool-jail";
/// What a shell, `fakeroot` and `mke2fs` need, beyond what QEMU does.
const MORE_SYSTEM: [&str; 4] = ["/bin", "/sbin", "/etc/alternatives", "/etc/mke2fs.conf"];
const SEARCH_PATH: &str = "/usr/local/sbin:/usr/local/bin:/usr/sbin:/usr/bin:/sbin:/bin";

/// Runs `program` with no network, environment or capability. It finds the entries of `workspace`
/// in its root directory, and can write nowhere else.
pub fn jailed(program: &str, workspace: &Path) -> Command {
    let mut jailer = Command::new("/proc/self/exe");
    jailer.arg0(NAME).arg(program).current_dir(workspace).env_clear().env("PATH", SEARCH_PATH);
    jailer
}

pub fn run(arguments: Vec<OsString>) -> anyhow::Result<Infallible> {
    sys::close_inherited();
    enter_namespaces(is_real_root()?).context("cannot make namespaces")?;
    set_stage(&MORE_SYSTEM)?;
    // The stage may cover the workspace's path, but the working directory stays where it was.
    for entry in fs::read_dir(".")? {
        let name = entry?.file_name();
        let inside = Path::new(STAGE).join(&name);
        make_mount_point(Path::new(&name), &inside)?;
        mount::mount_bind(&name, &inside).context("cannot share the workspace")?;
    }
    enter_stage()?;
    // Root stays the owner of the workspace, but loses its capabilities at `exec` as others do.
    thread::set_capabilities_secure_bits(
        CapabilitiesSecureBits::NO_ROOT | CapabilitiesSecureBits::NO_ROOT_LOCKED,
    )?;
    thread::clear_ambient_capability_set()?;
    thread::set_no_new_privs(true)?;
    sys::confine_signals();
    let (program, arguments) = arguments.split_first().context("there is no program to run")?;
    Err(Command::new(program).args(arguments).exec())
        .with_context(|| format!("cannot run {}; is it installed?", program.display()))
}
