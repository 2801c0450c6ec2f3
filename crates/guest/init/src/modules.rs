//! The kernel's modules, which are in [`HOME`]. None is loaded until it is used.

use std::fs::{self, Permissions};
use std::io;
use std::os::unix::fs::{PermissionsExt, symlink};
use std::path::{Path, PathBuf};

use anyhow::Context;
use rustix::fs::{CWD, Dev, FileType, Mode};

use crate::HOME;

/// udev opens these to every account, and keeps the other devices for root.
const OPEN_DEVICES: [&str; 2] = ["fuse", "net/tun"];

/// Where any `modprobe` looks for them.
pub fn usual_place() -> PathBuf {
    Path::new("/lib/modules").join(&*rustix::system::uname().release().to_string_lossy())
}

/// The kernel of an image from before format 6 has none.
fn exist() -> bool {
    Path::new(HOME).join("modules/modules.devname").exists()
}

/// Has the modules appear in their usual place.
pub fn link() -> anyhow::Result<()> {
    let place = usual_place();
    if place.exists() || !exist() {
        return Ok(());
    }
    fs::create_dir_all("/lib/modules")
        .and_then(|()| symlink(format!("{HOME}/modules"), place))
        .context("cannot link the kernel's modules")
}

/// Has the kernel load a module when a program asks for its filesystem, protocol or device.
pub fn load_on_demand() -> anyhow::Result<()> {
    if !exist() {
        return Ok(());
    }
    fs::write("/proc/sys/kernel/modprobe", format!("{HOME}/bin/modprobe"))?;
    // A module makes its device's file only once it is loaded, and opening that file is what loads it.
    let devices = fs::read_to_string(format!("{HOME}/modules/modules.devname"))?;
    for (name, kind, number) in devices.lines().filter_map(device) {
        make_device(name, kind, number).with_context(|| format!("cannot make /dev/{name}"))?;
    }
    Ok(())
}

/// Reads a line such as `tun net/tun c10:200`.
fn device(line: &str) -> Option<(&str, FileType, Dev)> {
    let [_, name, numbers] = line.split(' ').collect::<Vec<_>>()[..] else { return None };
    let (kind, numbers) = numbers.split_at_checked(1)?;
    let kind = if kind == "b" { FileType::BlockDevice } else { FileType::CharacterDevice };
    let (major, minor) = numbers.split_once(':')?;
    Some((name, kind, rustix::fs::makedev(major.parse().ok()?, minor.parse().ok()?)))
}

fn make_device(name: &str, kind: FileType, number: Dev) -> io::Result<()> {
    let path = PathBuf::from("/dev").join(name);
    path.parent().map_or(Ok(()), fs::create_dir_all)?;
    rustix::fs::mknodat(CWD, &path, kind, Mode::empty(), number)?;
    let mode = if OPEN_DEVICES.contains(&name) { 0o666 } else { 0o600 };
    fs::set_permissions(path, Permissions::from_mode(mode))
}
