//! The start of a boot, in the initial RAM disk.
//!
//! The host adds this program to the RAM disk of whichever kernel it boots. The file stays in the
//! guest's memory, and so is saved with that. A resumed guest therefore runs the code that it booted
//! with, on any host.

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::chroot;
use std::path::Path;

use anyhow::Context;
use rustix::mount::{MountFlags, mount_move};
use rustix::termios::{LocalModes, OptionalActions, tcgetattr, tcsetattr};

use crate::programs::IN_RAM_DISK;
use crate::protocol::{KERNEL_STARTED, MODULES, Offer};
use crate::setup::{ROOT_DEVICE, mount};

/// Waits until the guest has a machine, and then makes that machine's disk the root. Returns what the
/// host offers.
pub fn leave() -> anyhow::Result<Option<Offer>> {
    let [early @ .., disks] = MODULES.map(|name| File::open(Path::new("/").join(name)).ok());
    early.iter().flatten().try_for_each(load)?;
    // The other files would take memory for as long as the guest runs.
    for file in fs::read_dir("/")?.flatten().filter(|it| it.file_name() != IN_RAM_DISK) {
        let _ = fs::remove_file(file.path());
    }
    mount("dev", "devtmpfs", "/dev", MountFlags::empty(), c"")?;
    let line = await_machine().context("cannot use the console")?;
    disks.iter().try_for_each(load)?;
    mount(ROOT_DEVICE, "ext4", "/root", MountFlags::NOATIME, c"noinit_itable")?;
    std::env::set_current_dir("/root")?;
    mount_move(".", "/")?;
    chroot(".").and_then(|()| std::env::set_current_dir("/"))?;
    Ok(Offer::from_line(&line))
}

fn load(module: &File) -> anyhow::Result<()> {
    rustix::system::finit_module(module, c"", 0).context("cannot load a module of the kernel")
}

/// The host may take a snapshot here, from which other machines' boots go on.
fn await_machine() -> io::Result<String> {
    let usual = tcgetattr(io::stdin())?;
    let mut silent = usual.clone();
    silent.local_modes.remove(LocalModes::ECHO);
    tcsetattr(io::stdin(), OptionalActions::Now, &silent)?;
    writeln!(io::stdout(), "{KERNEL_STARTED}")?;
    let mut line = String::new();
    io::stdin().read_line(&mut line)?;
    tcsetattr(io::stdin(), OptionalActions::Now, &usual)?;
    Ok(line)
}
